//! How to run a workload. The doc comments are the command line's help.

use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, ensure};
use rubicon_types::ShardSet;

use crate::WalletOptions;

/// The settings of [`run_workload`](crate::run_workload).
#[derive(Clone, Debug, clap::Args)]
pub struct RunOptions {
    /// Write the audit's inputs to this directory, for `rubicon audit`.
    #[arg(long, value_name = "DIR")]
    pub record: Option<PathBuf>,
    /// Send each shard's due payments together at multiples of this interval.
    #[arg(long, value_name = "MS", default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=1000))]
    pub batch_interval_ms: u64,
    /// Abort the set-up or the drain after this long without progress.
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    pub timeout_s: u64,
    /// Let the audit verify the signature of one in this many payments.
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub audit_signature_interval: u64,

    /// Keep the cluster's data and logs here, replacing an earlier bench's [default: a temporary directory].
    #[arg(
        long,
        value_name = "DIR",
        conflicts_with = "api",
        help_heading = "Local cluster"
    )]
    pub data_dir: Option<PathBuf>,
    /// Pin the servers to this many cores.
    #[arg(
        long,
        value_name = "N",
        conflicts_with = "api",
        help_heading = "Local cluster"
    )]
    pub server_cores: Option<NonZeroUsize>,
    /// The size to which each server prunes its log.
    #[arg(
        long,
        value_name = "MIB",
        conflicts_with = "api",
        help_heading = "Local cluster"
    )]
    pub disk_budget_mib: Option<NonZeroU64>,
    /// Also run an indexer.
    #[arg(long, conflicts_with = "api", help_heading = "Local cluster")]
    pub indexer: bool,
    /// Also run an archiver, with an archive in the data directory.
    #[arg(long, conflicts_with = "api", help_heading = "Local cluster")]
    pub archiver: bool,

    /// Use the running test chain with this gateway or collator. May be repeated; the first one
    /// decides the chain id.
    #[arg(long, value_name = "URL", help_heading = "Running cluster")]
    pub api: Vec<String>,
    /// Submit through this gateway instead of straight to the collators. May be repeated; the
    /// sender shards then take the gateways in turn.
    #[arg(
        long,
        value_name = "URL",
        requires = "api",
        help_heading = "Running cluster"
    )]
    pub gateway: Vec<String>,
    /// Drive and audit only the sender shards whose number modulo COUNT is INDEX, and write a
    /// partial report for `rubicon bench-merge`.
    #[arg(long, value_name = "INDEX/COUNT", requires_all = ["api", "start_at_ms"], help_heading = "Running cluster")]
    pub part: Option<Part>,
    /// Start the first phase at this Unix time [default: when set-up is done].
    #[arg(long, value_name = "UNIX_MS", value_parser = clap::value_parser!(u64).range(..1 << 44), help_heading = "Running cluster")]
    pub start_at_ms: Option<u64>,
    /// Do not inject the workload's faults, because something else does; still report resume times.
    #[arg(long, help_heading = "Running cluster")]
    pub external_faults: bool,
    /// How far the servers' clocks may be ahead of this machine's, for the audit.
    #[arg(long, value_name = "MS", default_value_t = 250, value_parser = clap::value_parser!(u64).range(..1 << 32), help_heading = "Running cluster")]
    pub max_clock_skew_ms: u64,

    /// How independent wallets send the load instead of streams.
    #[command(flatten)]
    pub wallet_options: WalletOptions,
}

/// One generator machine's share of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    index: u8,
    count: u8,
}

impl Part {
    /// The only part of a run that is not split.
    pub(crate) const WHOLE: Self = Self { index: 0, count: 1 };

    /// Returns whether shard or process `number` belongs to this part.
    pub(crate) fn contains(self, number: usize) -> bool {
        number % usize::from(self.count) == usize::from(self.index)
    }

    pub(crate) fn list_shards(self, shard_count: u8) -> ShardSet {
        (ShardSet::all(shard_count).iter())
            .filter(|shard| self.contains(shard.index()))
            .collect()
    }
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (index, count) = text
            .split_once('/')
            .context("expected INDEX/COUNT, such as 0/4")?;
        let (index, count) = (index.parse()?, count.parse()?);
        ensure!(
            index < count,
            "INDEX is {index}; expected less than COUNT, {count}"
        );
        Ok(Self { index, count })
    }
}
