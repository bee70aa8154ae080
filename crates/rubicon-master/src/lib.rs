//! The master chain's rules: which shard blocks are final, who owns each shard, and which
//! destinations are congested. This crate has no I/O, clock or async code.
//!
//! 1. Each verifier process signs one [`TickVote`] over its [`StoredBlocks`] with a [`VoteSigner`].
//! 2. The leader and other collectors keep verified tick votes and the owners' headers in a [`Mempool`].
//!    If a block is late to become final, they send its owner a [`SupportReport`].
//! 3. The leader's mempool says when to propose a [`MasterBlock`] and what goes in it.
//! 4. A validator accepts the proposal if [`MasterState::apply`] succeeds and [`Committees`] accepts
//!    its signatures, and once it has stored the [`OptimisticBlocks`] itself. A follower of final blocks needs only the former.
//! 5. Collators derive [`Congestion`] from the final [`MasterState`], and enforce it with a [`Throttle`].

mod bitmap;
mod block;
mod bls;
mod collector;
mod committees;
mod compact_block;
mod congestion;
mod consensus_vote;
mod epoch_end_proof;
mod exclusions;
mod finality;
mod fork;
mod forwarders;
mod handover;
mod live_time;
mod mempool;
mod outages;
mod owner_event;
mod ownership;
mod pending_shard;
mod proposal_time;
mod readiness;
mod recent_headers;
mod redraw;
mod round_trip;
mod state;
mod state_proof;
mod statement_pool;
mod stored_blocks;
mod sync_statement;
mod throttle;
mod tick_timer;
mod tick_vote;
mod tick_vote_pool;
mod timing;
mod upgrade;
mod vote;

pub use bitmap::{Bitmap, SignerSet};
pub use block::{BlockSummary, FinalMasterBlock, FinalityProof, HeaderProof, MasterBlock};
pub use collector::VoteCollector;
pub use committees::{CertificateError, Committees};
pub use compact_block::CompactBlock;
pub use congestion::{Congested, Congestion, CongestionReason, ForwarderLookup};
pub use consensus_vote::{ConsensusVerifier, Proposal, QuorumCertificate, VoteSubject};
pub use epoch_end_proof::create_reconfiguration_start;
pub use exclusions::{
    Exclusions, LAST_UPDATE_OFFSET, LatenessReport, MAX_REPORTING_VALIDATORS, ScheduleUpdate,
    WINDOW_VIEW_COUNT, find_updated_window,
};
pub use finality::{Finality, FinalityError, FinalityVerifier};
pub use fork::{ForkDetector, ForkEvidence, ProvenBlock};
pub use forwarders::ForwarderTable;
pub use handover::{EpochEnd, Handover};
pub use live_time::LiveClock;
pub use mempool::{Mempool, OptimisticBlocks};
pub use outages::{MAX_ANCESTOR_TIMES, MAX_OUTAGES, Outages};
pub use owner_event::{OwnerEvent, SupportReport};
pub use ownership::{Failover, OVERLOAD_TIMEOUT_MS, ReadinessEffect, STALE_MASTER_REF_MS};
pub use readiness::{OwnerFault, Readiness};
pub use recent_headers::{RecentHeader, RecentHeaders};
pub use redraw::{SeedShare, create_seed_share, extend_committee, redraw_committees};
pub use round_trip::RoundTripEstimator;
pub use rubicon_types::compute_quorum;
pub use state::{MAX_HEADERS_PER_SHARD, MasterState, ShardEntry, TransitionError};
pub use state_proof::StateProof;
pub use stored_blocks::StoredBlocks;
pub use sync_statement::{RunId, SyncStatement};
pub use throttle::Throttle;
pub use tick_timer::TickTimer;
pub use tick_vote::{BlockKey, BlockSet, BundledVote, TickVote, TickVoteBundle};
pub use timing::{TIMING, Timing};
pub use upgrade::OldChainEnd;
pub use vote::{Certificate, CertifiedHeader, Vote, VoteSigner, derive_validator_keys};
