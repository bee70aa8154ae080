//! The relay's configuration file.

use std::{
    collections::BTreeSet,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use rubicon_client::{AccountSet, Address, statement_text::parse_time};
use serde::Deserialize;

use crate::{
    postgres::PostgresConfig,
    webhook::{Secret, WebhookConfig},
};

/// With the suffixes of the other tables and indexes, it fits PostgreSQL's 63 bytes.
const MAX_NAME_LENGTH: usize = 40;
/// Below the default limits of common web frameworks.
const DEFAULT_MAX_BODY_BYTES: usize = 64 << 10;

/// A checked configuration, with the contents of the files that it names.
pub struct RelayConfig {
    /// Where `/health` and `/metrics` are served.
    pub admin_listen_address: Option<SocketAddr>,
    pub(crate) state_directory: PathBuf,
    pub(crate) receivers: Vec<Receiver>,
}

pub(crate) struct Receiver {
    pub name: String,
    pub accounts: AccountSet,
    pub since_ms: Option<u64>,
    pub sink: SinkConfig,
}

pub(crate) enum SinkConfig {
    Webhook(WebhookConfig),
    Postgres(Box<PostgresConfig>),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ConfigFile {
    admin_listen_address: Option<SocketAddr>,
    state_directory: Option<PathBuf>,
    receivers: Vec<ReceiverTable>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ReceiverTable {
    name: String,
    #[serde(default)]
    accounts: Vec<Address>,
    accounts_file: Option<PathBuf>,
    #[serde(default)]
    all_accounts: bool,
    since: Option<String>,
    webhook: Option<WebhookTable>,
    postgres: Option<PostgresTable>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WebhookTable {
    url: String,
    secret_file: PathBuf,
    max_body_bytes: Option<usize>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PostgresTable {
    url: String,
    password_file: Option<PathBuf>,
    table: Option<String>,
}

fn read_text(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// A name is part of a file name or of SQL statements.
fn check_name(field: &str, name: &str) -> Result<()> {
    let is_allowed = |byte: u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_');
    ensure!(
        (1..=MAX_NAME_LENGTH).contains(&name.len()) && name.bytes().all(is_allowed),
        "{field} is {name:?}; expected 1 to {MAX_NAME_LENGTH} of the characters a-z, 0-9 and _"
    );
    Ok(())
}

impl RelayConfig {
    /// Reads the file at `path`. The paths in it are relative to its directory.
    pub fn read(path: &Path) -> Result<Self> {
        let text = read_text(path)?;
        Self::parse(&text, path.parent().unwrap_or(path))
            .with_context(|| format!("in {}", path.display()))
    }

    fn parse(text: &str, directory: &Path) -> Result<Self> {
        let file: ConfigFile = toml::from_str(text)?;
        ensure!(!file.receivers.is_empty(), "receivers is empty");
        let (mut names, mut receivers) = (BTreeSet::new(), Vec::new());
        for table in file.receivers {
            let name = table.name.clone();
            ensure!(
                names.insert(name.clone()),
                "two receivers have the name {name:?}"
            );
            let receiver = table.resolve(directory);
            receivers.push(receiver.with_context(|| format!("receiver {name:?}"))?);
        }
        let state_directory = file.state_directory.unwrap_or("relay-state".into());
        Ok(Self {
            admin_listen_address: file.admin_listen_address,
            state_directory: directory.join(state_directory),
            receivers,
        })
    }
}

impl ReceiverTable {
    fn resolve(mut self, directory: &Path) -> Result<Receiver> {
        check_name("name", &self.name)?;
        let has_accounts = !self.accounts.is_empty() || self.accounts_file.is_some();
        ensure!(
            has_accounts != self.all_accounts,
            "expected either all_accounts = true, or accounts or accounts_file"
        );
        if let Some(path) = &self.accounts_file {
            let path = directory.join(path);
            let addresses = AccountSet::parse_lines(&read_text(&path)?);
            (self.accounts).extend(addresses.with_context(|| format!("in {}", path.display()))?);
        }
        let sink = match (self.webhook, self.postgres) {
            (Some(table), None) => SinkConfig::Webhook(table.resolve(directory)?),
            (None, Some(table)) => {
                SinkConfig::Postgres(table.resolve(directory, &self.name)?.into())
            }
            _ => bail!("expected exactly one of webhook and postgres"),
        };
        Ok(Receiver {
            accounts: match self.all_accounts {
                true => AccountSet::ALL,
                false => AccountSet::new(self.accounts)?,
            },
            since_ms: (self.since.as_deref().map(parse_time).transpose()).context("since")?,
            name: self.name,
            sink,
        })
    }
}

impl WebhookTable {
    fn resolve(self, directory: &Path) -> Result<WebhookConfig> {
        let url: reqwest::Url = self.url.parse().context("webhook.url")?;
        ensure!(
            matches!(url.scheme(), "http" | "https"),
            "webhook.url has the scheme {:?}; expected http or https",
            url.scheme()
        );
        let path = directory.join(self.secret_file);
        let secrets = (read_text(&path)?.split_whitespace().map(Secret::parse))
            .collect::<Result<Vec<_>>>()
            .with_context(|| format!("in {}", path.display()))?;
        ensure!(!secrets.is_empty(), "{} has no secret", path.display());
        Ok(WebhookConfig {
            url,
            secrets,
            max_body_bytes: self.max_body_bytes.unwrap_or(DEFAULT_MAX_BODY_BYTES),
        })
    }
}

impl PostgresTable {
    fn resolve(self, directory: &Path, receiver_name: &str) -> Result<PostgresConfig> {
        let mut connection: tokio_postgres::Config = self.url.parse().context("postgres.url")?;
        if let Some(path) = self.password_file {
            connection.password(read_text(&directory.join(path))?.trim_end_matches(['\r', '\n']));
        }
        let table = self.table.unwrap_or(receiver_name.to_owned());
        check_name("postgres.table", &table)?;
        Ok(PostgresConfig { connection, table })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn invalid_receivers_are_refused_with_their_cause() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("short"), "whsec_AAAA\n").unwrap();
        fs::write(directory.path().join("accounts"), "\nnonsense\n").unwrap();
        let postgres = "postgres = { url = 'host=127.0.0.1' }";
        let valid = format!("name = 'shop'\nall_accounts = true\n{postgres}\n");
        let parse = |fields: &str| {
            RelayConfig::parse(&format!("[[receivers]]\n{fields}"), directory.path())
        };
        assert!(parse(&valid).is_ok());
        let webhook = "webhook = { url = 'http://127.0.0.1', secret_file = 'short' }";
        for (fields, expected) in [
            (valid.replace("shop", "../shop"), "name is \"../shop\""),
            (valid.replace(" }", ", table = 'a\"b' }"), "postgres.table"),
            (valid.replace("true", "false"), "either all_accounts"),
            (
                valid.replace("all_accounts = true", "accounts_file = 'accounts'"),
                "accounts: line 2:",
            ),
            (valid.replace(postgres, ""), "exactly one of"),
            (valid.replace(postgres, webhook), "has 3 bytes"),
            (
                valid.replace(postgres, &webhook.replace("http", "ftp")),
                "scheme \"ftp\"",
            ),
            (
                format!("{valid}since = 'yesterday'"),
                "since: expected a date",
            ),
            (format!("{valid}[[receivers]]\n{valid}"), "two receivers"),
        ] {
            let message = format!("{:#}", parse(&fields).err().unwrap());
            assert!(message.contains(expected), "{message}");
        }
    }
}
