//! Prints a workload's load per shard, as `rubicon genesis --shard-weights` takes it.

use anyhow::{Context, Result};
use rubicon_bench::{Workload, estimate_shard_weights};

fn main() -> Result<()> {
    let path = std::env::args_os()
        .nth(1)
        .context("usage: shard_weights WORKLOAD.toml")?;
    let weights = estimate_shard_weights(&Workload::read_file(path.as_ref())?)?;
    let texts: Vec<String> = weights.iter().map(u64::to_string).collect();
    println!("{}", texts.join(","));
    Ok(())
}
