//! `rubicon relay`

use std::{path::PathBuf, thread::available_parallelism};

use anyhow::Result;
use rubicon_relay::{RelayConfig, run_relay};

use crate::client_arguments::ApiArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The TOML file that lists the receivers
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    api: ApiArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let config = RelayConfig::read(&arguments.config)?;
    let thread_count = available_parallelism().map_or(1, usize::from);
    (arguments.api).run_with_threads(thread_count, async |client| {
        tokio::spawn(rubicon_node::start_tool_telemetry(
            config.admin_listen_address,
        )?);
        run_relay(client, config).await
    })
}
