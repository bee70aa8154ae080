//! The arguments that the commands which call the API share.

use std::path::PathBuf;

use anstream::eprintln;
use anyhow::{Result, bail};
use rubicon_client::{AccountSigner, Client, DEFAULT_API_URL, is_key_file_exposed, read_key_file};
use rubicon_types::{Address, Currency, Hash, SecretKey};

use crate::spreadsheet::parse_amount;
use crate::{
    chain_pins::ChainPin,
    checkpoint_file::{
        CheckpointArguments, EpochMismatch, find_mismatch, load_checkpoint, save_new_epochs,
    },
    output::print_warning,
    state_directory::StateDirectory,
};

/// Where the API is.
#[derive(clap::Args)]
pub struct ApiArguments {
    /// The gateway's URL
    #[arg(long, value_name = "URL", env = "RUBICON_API", default_value = DEFAULT_API_URL)]
    api: String,
    /// Refuse a server of any other chain [default: the chain that the address served at its first
    /// use; any chain for a loopback address]
    #[arg(long, value_name = "HEX", env = "RUBICON_CHAIN_ID")]
    pub chain_id: Option<Hash>,
    /// The read token, for a deployment with private statements. Other users of this machine can see a flag
    #[arg(
        long,
        value_name = "TOKEN",
        env = "RUBICON_TOKEN",
        hide_env_values = true
    )]
    token: Option<String>,
    #[command(flatten)]
    checkpoint: CheckpointArguments,
    #[command(flatten)]
    state: StateDirectory,
}

impl ApiArguments {
    /// Connects, and runs `command` to its end on a new runtime.
    pub fn run_command<T>(&self, command: impl AsyncFnOnce(Client) -> Result<T>) -> Result<T> {
        self.run_with_threads(1, command)
    }

    /// Like [`run_command`](Self::run_command), with `thread_count` worker threads.
    pub fn run_with_threads<T>(
        &self,
        thread_count: usize,
        command: impl AsyncFnOnce(Client) -> Result<T>,
    ) -> Result<T> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(thread_count)
            .enable_all()
            .build()?;
        let pin = ChainPin::new(&self.state, &self.api)?;
        let client = runtime.block_on(self.connect(&pin))?;
        let (verifier, path) = (
            client.verifier().clone(),
            pin.locate_checkpoint(client.chain_id()),
        );
        if let Some(path) = path.as_ref().filter(|path| path.exists()) {
            load_checkpoint(&verifier, path)?;
            let path = path.display();
            match runtime.block_on(find_mismatch(&client)) {
                Some(EpochMismatch::Conflict(text)) => bail!("{text}, delete {path}"),
                Some(EpochMismatch::Missing(text)) => {
                    print_warning(format_args!("{text}, delete {path}"))
                }
                None => {}
            }
        }
        let save_epochs = || {
            let save = |path| rubicon_node::save_epochs(verifier.finality(), path);
            if let Some(Err(error)) = path.as_deref().map(save) {
                print_warning(format_args!("cannot save the chain's epochs: {error:#}"));
            }
        };
        let result = runtime.block_on(async {
            tokio::select! {
                result = command(client) => result,
                // A command that follows the chain ends only by a signal.
                never = save_new_epochs(&verifier, || { save_epochs(); true }) => match never {},
            }
        });
        save_epochs();
        result
    }

    /// Connects, and returns the chain's currency, if it declares one.
    pub fn fetch_currency(&self) -> Result<Option<Currency>> {
        self.run_command(async |client| Ok(client.fetch_config().await?.money.currency))
    }

    /// Parses the value of `--amount`. It connects only if `text` has a currency code.
    pub fn parse_amount(&self, text: &str) -> Result<u64> {
        parse_amount(text, 1, &|| self.fetch_currency())
    }

    async fn connect(&self, pin: &ChainPin<'_>) -> Result<Client> {
        let mut client = Client::connect(&self.api).await?;
        if let Some(token) = self.token.as_deref().filter(|token| !token.is_empty()) {
            client = client.with_token(token)?;
        }
        self.checkpoint.apply_checkpoint(client.verifier())?;
        if let Some(chain_id) = &self.chain_id {
            let client = client.pin_chain(chain_id)?;
            return pin.pin_first_chain(chain_id).map(|()| client);
        }
        pin.pin_first_chain(client.chain_id())?;
        pin.check_chain(client.chain_id()).map(|()| client)
    }
}

/// The chain for which a command without network access may sign.
#[derive(clap::Args)]
pub struct ChainArguments {
    /// Refuse a file of any other chain
    #[arg(long, value_name = "HEX", env = "RUBICON_CHAIN_ID")]
    chain_id: Option<Hash>,
}

impl ChainArguments {
    /// Fails if another chain than `chain_id` is pinned.
    pub fn check_chain(&self, chain_id: &Hash) -> Result<()> {
        match self.chain_id.filter(|pinned_id| pinned_id != chain_id) {
            Some(pinned_id) => bail!("the file's chain_id is {chain_id}; expected {pinned_id}"),
            None => Ok(()),
        }
    }
}

/// How old the state that a command reads may be.
#[derive(clap::Args)]
pub struct AgeArguments {
    /// Accept a state that is over 30 s old by this machine's clock
    #[arg(long)]
    pub allow_stale: bool,
}

/// The paying account and its keys.
#[derive(clap::Args)]
pub struct KeyArguments {
    /// A key file. Repeat it for an account that needs several signatures
    #[arg(long, value_name = "KEY_FILE", required = true)]
    pub from: Vec<PathBuf>,
    /// The paying account, if it has replaced its keys or granted to this key [default: the address of the only key]
    #[arg(long, value_name = "ADDRESS")]
    pub account: Option<Address>,
}

impl KeyArguments {
    /// Reads the keys.
    pub fn read_signer(&self) -> Result<AccountSigner> {
        let keys = read_keys(&self.from)?;
        let account = match (self.account, &keys[..]) {
            (Some(account), _) => account,
            (None, [key]) => key.address(),
            (None, _) => bail!(
                "--from is given {} times; name the paying account with --account",
                keys.len()
            ),
        };
        Ok(AccountSigner::new(account, keys))
    }
}

/// Reads the key files at `paths`.
pub fn read_keys(paths: &[PathBuf]) -> Result<Vec<SecretKey>> {
    let read_key = |path: &PathBuf| {
        let key = read_key_file(path)?;
        if is_key_file_exposed(path) {
            let path = path.display();
            eprintln!("warning: other users can access the key file; run: chmod 600 {path}");
        }
        Ok(key)
    };
    paths.iter().map(read_key).collect()
}
