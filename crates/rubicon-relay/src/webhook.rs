//! Delivers pages in the format of Standard Webhooks, one message at a time.

use std::{
    fs::{self, File, TryLockError},
    io,
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use aws_lc_rs::hmac;
use base64::{Engine, prelude::BASE64_STANDARD};
use reqwest::{
    Url,
    header::{CONTENT_TYPE, RETRY_AFTER},
    redirect::Policy,
};
use rubicon_client::{Bytes, get_unix_time_ms, proto::FeedPage, statement_text::format_time};
use tokio::task::spawn_blocking;

use crate::{
    delivery::{Retries, Sink},
    entry_arrays::EntryArray,
};

const SECRET_PREFIX: &str = "whsec_";
const MIN_SECRET_BYTES: usize = 24;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// Room for a message's type, timestamp and brackets.
const ENVELOPE_BYTES: usize = 128;
/// How much of a response is read, so that its connection can be reused.
const MAX_RESPONSE_BYTES: usize = 64 << 10;

pub(crate) struct WebhookConfig {
    pub url: Url,
    /// Each signs every message, so that a receiver can change its secret without a failure.
    pub secrets: Vec<Secret>,
    pub max_body_bytes: usize,
}

pub(crate) struct Secret(hmac::Key);

impl Secret {
    /// The error does not quote `text`.
    pub fn parse(text: &str) -> Result<Self> {
        let decode = |digits| BASE64_STANDARD.decode(digits).ok();
        let bytes = (text.strip_prefix(SECRET_PREFIX).and_then(decode))
            .with_context(|| format!("expected {SECRET_PREFIX} and a secret in Base64"))?;
        ensure!(
            bytes.len() >= MIN_SECRET_BYTES,
            "the secret has {} bytes; expected at least {MIN_SECRET_BYTES}",
            bytes.len()
        );
        Ok(Self(hmac::Key::new(hmac::HMAC_SHA256, &bytes)))
    }

    fn sign_message(&self, id: &str, time_s: u64, body: &[u8]) -> String {
        let mut context = hmac::Context::with_key(&self.0);
        context.update(format!("{id}.{time_s}.").as_bytes());
        context.update(body);
        format!("v1,{}", BASE64_STANDARD.encode(context.sign()))
    }
}

fn encode_body(event_type: &str, time_ms: u64, data: &str) -> Bytes {
    let timestamp = format_time(time_ms);
    format!(r#"{{"type":"{event_type}","timestamp":"{timestamp}","data":{data}}}"#).into()
}

pub(crate) struct WebhookSink {
    name: String,
    config: WebhookConfig,
    http: reqwest::Client,
    cursor_path: PathBuf,
    /// A second relay could replace the cursor with one that lacks delivered entries.
    _lock: File,
}

impl WebhookSink {
    pub fn new(name: &str, config: WebhookConfig, cursor_path: PathBuf) -> Result<Self> {
        let lock_path = cursor_path.with_extension("lock");
        let lock = (fs::create_dir_all(lock_path.parent().unwrap_or(&lock_path)))
            .and_then(|()| File::create(&lock_path))
            .with_context(|| format!("cannot create {}", lock_path.display()))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another relay holds {}", lock_path.display()),
            outcome => outcome?,
        }
        let http = reqwest::Client::builder()
            .timeout(REQUEST_TIMEOUT)
            .redirect(Policy::none())
            .user_agent(concat!("rubicon-relay/", env!("CARGO_PKG_VERSION")));
        Ok(Self {
            name: name.to_owned(),
            config,
            http: http.build()?,
            cursor_path,
            _lock: lock,
        })
    }

    /// Repeats the message until the receiver accepts it.
    async fn send_message(&self, body: Bytes) {
        // With a hash of the body, entries that return after a retraction would look like a repeated message.
        let id = format!("msg_{:032x}", rand::random::<u128>());
        let mut retries = Retries::new(&self.name);
        while let Err((error, min_delay)) = self.post_message(&id, body.clone()).await {
            retries.wait_after_failure(&error, min_delay).await;
        }
    }

    /// The error comes with the delay that the receiver asks for.
    async fn post_message(&self, id: &str, body: Bytes) -> Result<(), (anyhow::Error, Duration)> {
        let time_s = get_unix_time_ms() / 1000;
        let secrets = self.config.secrets.iter();
        let signatures = Vec::from_iter(secrets.map(|key| key.sign_message(id, time_s, &body)));
        let request = (self.http.post(self.config.url.clone()))
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", time_s)
            .header("webhook-signature", signatures.join(" "))
            .body(body);
        // A URL can hold a credential.
        let mut response =
            (request.send().await).map_err(|error| (error.without_url().into(), Duration::ZERO))?;
        let mut byte_count = 0;
        while byte_count < MAX_RESPONSE_BYTES
            && let Ok(Some(chunk)) = response.chunk().await
        {
            byte_count += chunk.len();
        }
        if response.status().is_success() {
            return Ok(());
        }
        let delay_s = (response.headers().get(RETRY_AFTER))
            .and_then(|value| value.to_str().ok()?.parse().ok());
        Err((
            anyhow!("the receiver answered {}", response.status()),
            Duration::from_secs(delay_s.unwrap_or(0)),
        ))
    }
}

impl Sink for WebhookSink {
    async fn load_cursor(&mut self) -> Result<Bytes> {
        let cursor = match tokio::fs::read_to_string(&self.cursor_path).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Bytes::new()),
            Err(error) => Err(error.into()),
            // An empty cursor would start a new feed, and skip entries.
            Ok(text) if text.trim().is_empty() => Err(anyhow!("the file is empty")),
            Ok(text) => hex::decode(text.trim()).map_err(anyhow::Error::from),
        };
        let describe_file = || format!("cannot read {}", self.cursor_path.display());
        Ok(cursor.with_context(describe_file)?.into())
    }

    fn get_max_array_bytes(&self) -> usize {
        self.config.max_body_bytes.saturating_sub(ENVELOPE_BYTES)
    }

    /// The cursor is stored first, so that a recovery retracts even a page that a crash interrupted.
    /// It resumes before the page, which the next page's cursor acknowledges.
    async fn deliver_page(&mut self, page: FeedPage, arrays: Vec<EntryArray>) -> Result<()> {
        let path = self.cursor_path.clone();
        let cursor = hex::encode(&page.retry_cursor);
        let store_cursor = spawn_blocking(move || {
            rubicon_api::write_atomically(&path, |file| writeln!(file, "{cursor}"))
                .with_context(|| format!("cannot write {}", path.display()))
        });
        store_cursor.await??;
        if let Some(master_height) = page.retract_above_master_height {
            let data = format!(r#"{{"above_master_height":{master_height}}}"#);
            (self.send_message(encode_body("entries.retracted", get_unix_time_ms(), &data))).await;
        }
        for EntryArray { json, time_ms } in arrays {
            let data = format!(r#"{{"entries":{json}}}"#);
            (self.send_message(encode_body("entries.added", time_ms, &data))).await;
        }
        Ok(())
    }
}
