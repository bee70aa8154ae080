//! The table of every peer message, with the limits that [`crate::gate`] enforces before decoding.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::channel::{
    ChannelPolicy,
    EpochScope::{AnyEpoch, SameEpoch},
    Lane::{self, Bulk, Control},
    Routing::{Direct, Relayed},
    Senders::{
        All, Archivers, Collators, Holders, Indexers, Readers, Replicas, Validators, Verifiers,
    },
};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

macro_rules! declare_channels {
    ($($(#[$doc:meta])+ $name:ident: $senders:expr, $lane:expr, $routing:expr, $epoch_scope:expr,
        $max_bytes:expr, $message_cost_us:expr, $kib_cost_us:expr, $budget_ms_per_s:expr;)+) => {
        /// One kind of peer message. Its index in this list identifies it on the wire.
        #[derive(
            Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
        )]
        pub enum Channel {
            $($(#[$doc])+ $name,)+
        }

        impl Channel {
            /// Every channel.
            pub const ALL: &[Self] = &[$(Self::$name),+];

            /// Returns this channel's row of the table.
            pub const fn get_policy(self) -> ChannelPolicy {
                match self {
                    $(Self::$name => ChannelPolicy {
                        senders: $senders,
                        lane: $lane,
                        routing: $routing,
                        epoch_scope: $epoch_scope,
                        max_bytes: $max_bytes,
                        message_cost_us: $message_cost_us,
                        kib_cost_us: $kib_cost_us,
                        budget_ms_per_s: $budget_ms_per_s,
                    },)+
                }
            }
        }
    };
}

impl Channel {
    pub(crate) const fn get_lane(self) -> Lane {
        self.get_policy().lane
    }
}

// Columns: senders, lane, routing, epoch_scope, max_bytes, message_cost_us, kib_cost_us, budget_ms_per_s.
// Append new rows, and add them to `docs/internals/network.md`; a test compares the two.
declare_channels! {
    /// Master proposals, votes and certificates.
    Consensus: Validators, Control, Relayed, SameEpoch, 8 * MIB, 100, 3, 50;
    /// The Simplex engine's requests for missing certificates, and its responses.
    Resolver: Validators, Control, Direct, SameEpoch, 128 * KIB, 100, 3, 20;
    /// Probes, recovery queries and requests for master proposals.
    ValidatorRequest: Validators, Control, Direct, AnyEpoch, KIB, 50, 2, 20;
    /// Readiness statements, to the leader.
    Submission: Collators, Control, Direct, SameEpoch, MIB, 100, 10, 50;
    /// Each new final master block, from a provider to its subscribers.
    FinalBlock: Validators, Control, Direct, SameEpoch, 8 * MIB, 2_000, 4, 50;
    /// Subscriptions to final master blocks, and requests for them.
    Provider: All, Control, Direct, AnyEpoch, KIB, 30, 2, 50;
    /// Master proposals, finalizations and nullifications, to collators.
    Leader: Validators, Control, Relayed, SameEpoch, 8 * MIB, 100, 4, 50;
    /// Tick votes from verifiers, and headers from owners, to the leader.
    Tick: Replicas, Control, Direct, SameEpoch, 64 * KIB, 50, 20, 30;
    /// A collector's report of the votes for one late block, to its owner.
    Support: Validators, Control, Direct, SameEpoch, KIB, 50, 2, 30;
    /// The evidence of a fork.
    Fork: All, Control, Relayed, AnyEpoch, 8 * MIB, 5_000, 10, 10;
    /// A starting validator's request for the newest final block of a witness.
    WitnessReport: Validators, Control, Direct, AnyEpoch, KIB, 200, 2, 10;
    /// The newest final block of an archiver or indexer, which a validator compares with its chain.
    Comparison: Readers, Control, Direct, AnyEpoch, MIB, 2_000, 4, 10;
    /// Requests for a chain clock.
    Clock: All, Control, Direct, AnyEpoch, KIB, 20, 2, 5;
    /// Requests for epoch starts, and for the state that names the members.
    Epoch: All, Control, Direct, AnyEpoch, KIB, 50, 2, 10;
    /// An approved change of the configuration, to validators.
    ConfigChange: All, Control, Relayed, SameEpoch, MIB, 5_000, 10, 25;
    /// A shard proposal followed by its last batch's signature hints and that batch, from the owner to the other replicas.
    Batch: Collators, Bulk, Relayed, AnyEpoch, MIB + 192 * KIB, 30, 2, 500;
    /// A shard proposal without a new batch.
    Proposal: Collators, Control, Direct, AnyEpoch, 64 * KIB, 20, 4, 50;
    /// A verifier's grant of work, to its shards' collators.
    Grant: Verifiers, Control, Direct, AnyEpoch, KIB, 20, 2, 5;
    /// Liveness probes to a shard's owner, and its replies.
    Probe: Replicas, Control, Direct, AnyEpoch, KIB, 10, 2, 20;
    /// A standby's requests for failover votes, and the verifiers' votes.
    Failover: Replicas, Control, Direct, SameEpoch, KIB, 20, 2, 30;
    /// A verifier's report on its disk and its unarchived blocks, to the other replicas.
    Storage: Holders, Control, Direct, AnyEpoch, KIB, 20, 2, 5;
    /// Requests for batches, final shard blocks, slices and snapshots.
    ShardData: Holders, Bulk, Direct, AnyEpoch, 64 * KIB, 20, 1, 500;
    /// Requests for final data, to a replica.
    History: Readers, Bulk, Direct, AnyEpoch, KIB, 20, 1, 500;
    /// What an archiver has stored, to the replicas.
    ArchiveProgress: Archivers, Control, Direct, AnyEpoch, MIB, 100, 4, 20;
    /// Requests for an archiver's state.
    ArchiverReport: Indexers, Control, Direct, AnyEpoch, KIB, 10, 1, 100;
    /// Requests for archive objects, and the history of a 0.3.0 indexer, to an archiver.
    ArchiveObject: Readers, Bulk, Direct, AnyEpoch, 64 * MIB, 50, 1, 500;
    /// A replica's statement that it is ready for the next epoch, to the leader.
    SyncStatement: Holders, Control, Direct, SameEpoch, KIB, 50, 2, 10;
    /// A block that a verifier process has stored, to its validator's consensus process.
    StoredBlock: Verifiers, Control, Direct, SameEpoch, 64 * KIB, 100, 4, 30;
    /// Requests for the account indexes of a batch's recipients, to a verifier of all shards.
    AccountIndexes: Collators, Bulk, Direct, AnyEpoch, 289 * KIB, 50, 40, 150;
    /// A verifier's notice that it could not resolve a batch's indexes, to the owner.
    IndexFailure: Replicas, Control, Direct, AnyEpoch, KIB, 20, 2, 5;
}
