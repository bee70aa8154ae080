//! `rubicon export`: prints a shard's final blocks as JSON Lines, or writes Parquet.

use std::path::PathBuf;

use rubicon_client::{json::BlockJson, proto::ExportBlocksRequest};

use crate::client_arguments::ApiArguments;
use crate::output::print_json;
use crate::parquet_export::export_archive;

/// The arguments of `rubicon export`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The shard [default with --parquet: all]
    #[arg(long, value_name = "N", required_unless_present = "parquet")]
    shard: Option<u8>,
    /// The first height. Blocks start at 1
    #[arg(long, value_name = "HEIGHT", requires = "shard", default_value_t = 1)]
    from: u64,
    /// The last height [default: the current one]
    #[arg(long, value_name = "HEIGHT", requires = "shard")]
    to: Option<u64>,
    /// Keep printing new blocks
    #[arg(long)]
    follow: bool,
    /// Leave out the groups and the position
    #[arg(long)]
    headers_only: bool,
    /// Write one row per executed message or transfer to this file, from the archive
    #[arg(long, value_name = "FILE", requires = "config", conflicts_with_all = ["follow", "headers_only"])]
    parquet: Option<PathBuf>,
    /// An archiver's config.toml, which names the archive and the genesis
    #[arg(long, value_name = "FILE", requires = "parquet")]
    config: Option<PathBuf>,
    #[command(flatten)]
    api: ApiArguments,
}

/// Prints one block per line, or writes the Parquet file.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    if let (Some(output_path), Some(config_path)) = (&arguments.parquet, &arguments.config) {
        let heights = arguments.from..=arguments.to.unwrap_or(u64::MAX);
        return export_archive(
            config_path,
            arguments.api.chain_id,
            arguments.shard,
            heights,
            output_path,
        );
    }
    arguments.api.run_command(async |client| {
        let mut blocks = client.export_blocks(ExportBlocksRequest {
            shard: arguments.shard.expect("clap requires --shard").into(),
            from_height: arguments.from,
            to_height: arguments.to,
            follow: arguments.follow,
            headers_only: arguments.headers_only,
            ..ExportBlocksRequest::default()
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
