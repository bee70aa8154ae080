//! The arguments that the commands which call the API share.

use std::path::PathBuf;

use anstream::eprintln;
use anyhow::Result;
use rubicon_client::{Client, DEFAULT_API_URL, is_key_file_exposed, read_key_file};
use rubicon_types::{Hash, SecretKey};

/// Where the API is.
#[derive(clap::Args)]
pub struct ApiArguments {
    /// The gateway's URL
    #[arg(long, value_name = "URL", default_value = DEFAULT_API_URL)]
    api: String,
    /// Refuse a server of any other chain. Without it, results are verified against the genesis
    /// that the server reports
    #[arg(long, value_name = "HEX", env = "RUBICON_CHAIN_ID")]
    pub chain_id: Option<Hash>,
}

impl ApiArguments {
    /// Connects, and runs `command` to its end on a new runtime.
    pub fn run_command(&self, command: impl AsyncFnOnce(Client) -> Result<()>) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()?;
        runtime.block_on(async { command(self.connect().await?).await })
    }

    async fn connect(&self) -> Result<Client> {
        let client = Client::connect(&self.api).await?;
        Ok(match &self.chain_id {
            Some(chain_id) => client.pin_chain(chain_id)?,
            None => client,
        })
    }
}

/// The paying account.
#[derive(clap::Args)]
pub struct KeyArguments {
    /// The account's key file
    #[arg(long, value_name = "KEY_FILE")]
    pub from: PathBuf,
}

impl KeyArguments {
    /// Reads the key.
    pub fn read_key(&self) -> Result<SecretKey> {
        let key = read_key_file(&self.from)?;
        if is_key_file_exposed(&self.from) {
            let path = self.from.display();
            eprintln!("warning: other users can access the key file; run: chmod 600 {path}");
        }
        Ok(key)
    }
}
