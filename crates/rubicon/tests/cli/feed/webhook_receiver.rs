//! A webhook receiver that checks signatures, and follows the rules of `docs/integration/feed.md`.

use std::{
    collections::HashSet,
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard},
};

use aws_lc_rs::hmac;
use axum::{
    Router,
    http::{HeaderMap, StatusCode},
    routing::post,
};
use base64::{Engine, prelude::BASE64_STANDARD};
use serde_json::Value;
use tokio::{net::TcpListener, runtime::Runtime};

use crate::common::parse_json;

const MAX_BODY_BYTES: usize = 20_000;
const KEY: &[u8; 24] = b"the receiver's own bytes";

/// What the receiver has stored. It survives a kill.
#[derive(Default)]
pub struct Store {
    pub entries: Vec<Value>,
    entry_ids: HashSet<String>,
    message_ids: HashSet<String>,
    pub retraction_count: usize,
    pub request_count: usize,
    /// Makes it store a message, but never answer.
    pub is_silent: bool,
}

impl Store {
    fn apply_message(&mut self, message: &Value) {
        if message["type"] == "entries.retracted" {
            let max_height = message["data"]["above_master_height"].as_u64();
            (self.entries).retain(|entry| entry["master_height"].as_u64() <= max_height);
            self.entry_ids = (self.entries.iter().map(|entry| entry["id"].to_string())).collect();
            self.retraction_count += 1;
            return;
        }
        for entry in message["data"]["entries"].as_array().unwrap() {
            if self.entry_ids.insert(entry["id"].to_string()) {
                self.entries.push(entry.clone());
            }
        }
    }
}

pub struct WebhookReceiver {
    address: SocketAddr,
    store: Arc<Mutex<Store>>,
    runtime: Option<Runtime>,
}

async fn handle_request(store: &Mutex<Store>, headers: HeaderMap, body: String) -> StatusCode {
    let get_header = |name: &str| headers[name].to_str().unwrap();
    let (id, time_s) = (get_header("webhook-id"), get_header("webhook-timestamp"));
    let key = hmac::Key::new(hmac::HMAC_SHA256, KEY);
    let tag = hmac::sign(&key, format!("{id}.{time_s}.{body}").as_bytes());
    let expected = format!("v1,{}", BASE64_STANDARD.encode(tag));
    if !(get_header("webhook-signature").split(' ')).any(|signature| signature == expected) {
        return StatusCode::UNAUTHORIZED;
    }
    if body.len() > MAX_BODY_BYTES {
        return StatusCode::PAYLOAD_TOO_LARGE;
    }
    let is_silent = {
        let mut store = store.lock().unwrap();
        store.request_count += 1;
        if store.request_count.is_multiple_of(7) {
            return StatusCode::SERVICE_UNAVAILABLE;
        }
        if store.message_ids.insert(id.to_owned()) {
            store.apply_message(&parse_json(&body));
        }
        store.is_silent
    };
    if is_silent {
        std::future::pending::<()>().await;
    }
    StatusCode::NO_CONTENT
}

impl WebhookReceiver {
    /// Starts a receiver that refuses every seventh request.
    pub fn create() -> Self {
        let mut receiver = Self {
            address: ([127, 0, 0, 1], 0).into(),
            store: Arc::default(),
            runtime: None,
        };
        receiver.start();
        receiver
    }

    pub fn start(&mut self) {
        let (runtime, store) = (Runtime::new().unwrap(), self.store.clone());
        let listener = runtime.block_on(TcpListener::bind(self.address)).unwrap();
        self.address = listener.local_addr().unwrap();
        let handler = async move |headers, body| handle_request(&store, headers, body).await;
        let router = Router::new().route("/hook", post(handler));
        runtime.spawn(async { axum::serve(listener, router).await });
        self.runtime = Some(runtime);
    }

    /// Closes its port and its connections.
    pub fn kill(&mut self) {
        self.runtime = None;
    }

    pub fn lock_store(&self) -> MutexGuard<'_, Store> {
        self.store.lock().unwrap()
    }

    /// The `webhook` field of a receiver.
    pub fn describe_sink(&self) -> String {
        let url = format!("http://{}/hook", self.address);
        format!(
            "webhook = {{ url = '{url}', secret_file = 'secrets', max_body_bytes = {MAX_BODY_BYTES} }}"
        )
    }

    /// The contents of that `secret_file`, in which the receiver's secret follows a retired one.
    pub fn encode_secrets() -> String {
        let format_line = |key| format!("whsec_{}\n", BASE64_STANDARD.encode(key));
        [&[7; 24], KEY].map(format_line).concat()
    }
}
