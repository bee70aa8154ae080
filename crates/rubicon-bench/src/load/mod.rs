//! The seeded, open-loop load: who pays whom, how much, and when.
//!
//! This module has no I/O or clock. Each sender shard has its own [`ShardGenerator`] and random
//! streams, so the load does not depend on how the shards are divided among threads or machines.

mod arrivals;
mod captures;
mod duplicates;
mod estimates;
mod generator;
mod population;
mod ranking;
mod sampler;
mod traffic;
mod zipf_ranks;

use rand::SeedableRng;
use rubicon_types::Hash;

pub use estimates::estimate_shard_weights;
pub(crate) use estimates::list_busy_senders;
pub(crate) use generator::{ShardGenerator, Submission, SubmissionKind, Tag};
pub(crate) use population::Population;
pub use traffic::Traffic;

type Random = rand::rngs::Xoshiro256PlusPlus;

/// Creates the random stream that `seed`, `purpose` and `index` name.
fn create_random(seed: u64, purpose: &str, index: u64) -> Random {
    Random::from_seed(Hash::of_value("rubicon/bench", &(seed, purpose, index)).0)
}
