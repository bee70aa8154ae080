//! A seeded simulation of a whole cluster that runs the production node code.
//!
//! [`run_scenario`] starts a [`Cluster`] on simulated clocks, disks and links, and runs a script
//! that sends traffic and injects [`Fault`]s. It then ends the faults, checks that the cluster
//! recovers and drains, and checks the whole history. [`run_seed`] draws the parameters and the
//! script from a seed. Every violation is a panic, and the same seed repeats it.
//!
//! `docs/internals/testing.md` lists the checks and explains how to debug a seed.

mod archive;
mod byzantine;
mod chain;
mod client;
mod cluster;
mod delegated_traffic;
mod events;
mod faults;
mod finality_times;
mod history;
mod liveness;
mod member_changes;
mod message_faults;
mod monitor;
mod operator;
mod random_archive;
mod random_scenario;
mod reconfiguration;
mod settlement;
mod sites;
mod stored_blocks;
mod test_peer;
mod traffic;

use rubicon_runtime::simulate;
use rubicon_types::Hash;

pub use archive::{ArchiveDirectory, assert_blocks_match, assert_states_restore};
pub use byzantine::Misbehavior;
pub use chain::{ChainParameters, TestChain, derive_controller_key};
pub use client::{Clients, PaymentIndex};
pub use cluster::{Cluster, ClusterState};
pub use events::EventCounts;
pub use faults::Fault;
pub use finality_times::{FinalityTimes, Samples};
pub use history::History;
pub use member_changes::MemberChange;
pub use random_scenario::run_seed;
pub use test_peer::{Flood, TestPeer};
pub use traffic::Traffic;

/// What a successful run did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// Covers every delivered message, with its time.
    pub digest: Hash,
    /// The simulated duration.
    pub duration_ms: u64,
    /// The number of final shard blocks.
    pub block_count: u64,
    /// The number of executed messages.
    pub message_count: u64,
    /// How often each log event, fault and client answer occurred.
    pub events: EventCounts,
}

/// Runs `script` against a new cluster, and then checks liveness and safety.
///
/// # Panics
///
/// Panics if a node panics or a check fails.
pub fn run_scenario(
    seed: u64,
    parameters: ChainParameters,
    script: impl AsyncFnOnce(&Cluster),
) -> Report {
    simulate(seed, |context| async move {
        let (cluster, _log_guard) = Cluster::start(context, TestChain::new(parameters));
        script(&cluster).await;
        liveness::check_recovery(&cluster).await;
        let audit = history::check_safety(&cluster).await;
        Report {
            digest: cluster.history.get_digest(),
            duration_ms: cluster.get_elapsed_ms(),
            block_count: audit.blocks,
            message_count: audit.messages,
            events: cluster.events.get_counts(),
        }
    })
}
