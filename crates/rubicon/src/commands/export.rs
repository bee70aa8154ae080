//! `rubicon export`: prints a shard's final blocks as JSON Lines.

use rubicon_client::{json::BlockJson, proto::ExportBlocksRequest};

use crate::client_arguments::ApiArguments;
use crate::output::print_json;

/// The arguments of `rubicon export`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The shard
    #[arg(long, value_name = "N")]
    shard: u32,
    /// The first height. Blocks start at 1
    #[arg(long, value_name = "HEIGHT", default_value_t = 1)]
    from: u64,
    /// The last height [default: the current one]
    #[arg(long, value_name = "HEIGHT")]
    to: Option<u64>,
    /// Keep printing new blocks
    #[arg(long)]
    follow: bool,
    /// Leave out the groups and the position
    #[arg(long)]
    headers_only: bool,
    #[command(flatten)]
    api: ApiArguments,
}

/// Prints one block per line.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    arguments.api.run_command(async |client| {
        let mut blocks = client.export_blocks(ExportBlocksRequest {
            shard: arguments.shard,
            from_height: arguments.from,
            to_height: arguments.to,
            follow: arguments.follow,
            headers_only: arguments.headers_only,
        });
        while let Some(block) = blocks.recv().await? {
            print_json(&BlockJson::new(
                client.chain_id(),
                client.shard_count(),
                &block,
            )?)?;
        }
        Ok(())
    })
}
