//! `rubicon replay`.

use std::{num::NonZeroUsize, path::PathBuf};

use anstream::println;
use rubicon_ledger::PaymentsApplication;
use rubicon_types::ShardId;

#[derive(clap::Args)]
pub struct Arguments {
    /// A devnet's or a node's directory. A collator's holds only its own shards' slices.
    #[arg(long)]
    data_dir: PathBuf,
    /// The block's shard.
    #[arg(long)]
    shard: u8,
    /// The block's height.
    #[arg(long)]
    height: u64,
    /// The threads that run the block's slots.
    #[arg(long, default_value = "1")]
    threads: NonZeroUsize,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments {
        data_dir,
        shard,
        height,
        threads,
    } = arguments;
    let config_paths = rubicon_deploy::list_config_paths(&data_dir)?;
    let report = rubicon_node::replay_block(
        PaymentsApplication,
        &config_paths,
        ShardId(shard),
        height,
        threads.get(),
    )
    .await?;
    let header = &report.header;
    println!(
        "identical: shard {shard} height {height} hash {} ({} externals, {} internal messages, {} record bytes)",
        header.hash(),
        header.external_count,
        header.internal_count,
        report.record_bytes
    );
    Ok(())
}
