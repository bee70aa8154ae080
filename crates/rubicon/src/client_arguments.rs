//! The arguments that the commands which call the API share.

use std::path::PathBuf;

use anstream::eprintln;
use anyhow::Result;
use rubicon_client::{Client, DEFAULT_API_URL, is_key_file_exposed, read_key_file};
use rubicon_types::SecretKey;

/// Where the API is.
#[derive(clap::Args)]
pub struct ApiArguments {
    /// The gateway's URL
    #[arg(long, value_name = "URL", default_value = DEFAULT_API_URL)]
    api: String,
}

impl ApiArguments {
    /// Connects, and runs `command` to its end on a new runtime.
    pub fn run_command(&self, command: impl AsyncFnOnce(Client) -> Result<()>) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()?;
        runtime.block_on(async { command(Client::connect(&self.api).await?).await })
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
