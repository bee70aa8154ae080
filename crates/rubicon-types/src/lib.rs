//! Identifiers, messages, headers and proofs of the Rubicon chain, with their canonical encodings.
//!
//! Slices have a hand-written, zero-copy layout. Everything else is encoded with
//! [Borsh](https://borsh.io). This crate has no I/O, clock or async code.

pub mod absence;
mod account_state;
mod address;
mod address_filter;
mod approval;
mod base_config;
pub mod batch_hash;
pub mod bits;
mod block_size;
mod bounce;
mod checkpoint;
mod dalek_batch;
mod digits;
mod encoding;
mod epoch;
mod epoch_change;
mod epoch_config;
pub mod exact_u64;
mod extensions;
mod genesis;
mod hash;
mod header;
mod keys;
mod limits;
mod membership;
pub mod merkle;
mod money;
mod monotonic;
mod outcome_leaf;
mod position;
mod recent_cache;
mod recovery_terms;
mod revision;
mod settlement;
mod shard;
mod signature_hints;
mod slice;
pub mod state_tree;
mod stored_start;
mod topology;
mod trace;
pub mod varint;

pub use absence::AbsenceProof;
pub use account_state::{AccountParts, AccountState, PlainAccount, skip_account_change};
pub use address::{Address, AddressError};
pub use address_filter::{AddressDigest, AddressFilter};
pub use approval::{Approval, compute_quorum};
pub use base_config::BaseConfig;
pub use block_size::SizeBounds;
pub use bounce::{Bounce, BounceList, BounceProof};
pub use checkpoint::Checkpoint;
pub use encoding::{ByteReader, DecodeError, decode, encode};
pub use epoch::{
    ApprovedEpochStart, Epoch, EpochError, EpochStart, MAX_START_ENTRIES, StartReason, StateRoots,
    Upgrade,
};
pub use epoch_change::compute_max_turnover;
pub use epoch_config::{
    ConfigError, EpochConfig, PROTOCOL_VERSION, ShardAssignment, ValidatorKeys, VoteScheme,
    get_rules_version, is_old_version,
};
pub use extensions::{Extension, ExtensionEntry, Extensions};
pub use genesis::{GENESIS_FORMAT_VERSION, Genesis, GenesisError, GenesisShard};
pub use hash::Hash;
pub use header::{BlockFormat, Header};
pub use keys::{
    PublicKey, SecretKey, Signature, SignatureCheck, derive_account_key, verify_signatures,
    verify_signatures_with_library,
};
pub use limits::{CREDIT_WORK, DEBIT_WORK, Limits};
pub use membership::{JoinedProcesses, MAX_JOINED_PROCESSES, MemberProcess, MemberSet, Membership};
pub use money::{ControllerKeys, Currency, Issuer, MoneyConfig, format_amount};
pub use monotonic::{Monotonic, MonotonicMs, MonotonicUs};
pub use outcome_leaf::{
    Charge, OutcomeLeaf, build_outcome_tree, hash_outcome_leaves, verify_outcomes,
};
pub use position::{
    CongestedAccount, ForwardingEdge, OpenRange, ProcessingPosition, Progress, ProgressFilters,
    QueueKey,
};
pub use recent_cache::RecentCache;
pub use recovery_terms::{BlockCoverage, RecoveryTerms, ResendRule, SenderFilter, SignerKnowledge};
pub use revision::{
    ConfigChange, MAX_REVISIONS, ReplacedFee, Revision, Revisions, SignedConfigChange,
};
pub use settlement::{
    CreditSet, SearchStep, SettlementBlock, SettlementError, SettlementProof, SettlementSearch,
    SourceBlock,
};
pub use shard::{MAX_SHARDS, ShardId, ShardSet};
pub use signature_hints::{
    compute_signature_hints, find_forged_signatures, verify_hinted_signatures,
};
pub use slice::{
    MAX_PAYLOAD_BYTES, Message, QueueDiff, Slice, SliceBuilder, SliceProof, hash_inbound_messages,
};
pub use topology::{
    DEFAULT_SITE, MemberStatus, NodeEntry, NodeId, Placement, Role, SiteId, Topology,
    check_site_name,
};
pub use trace::{BlockTrace, TraceEvent, TraceReader, TraceWriter, TracedMessage, TracedSource};

/// The block interval. Ticks are the multiples of this value on the wall clock.
pub const TICK_MS: u64 = 600;

/// The maximum number of blocks that a shard may build beyond its last final block.
pub const MAX_UNFINALIZED_BLOCKS: usize = 4;

/// A credit that has been forwarded this many times is kept whole by its receiver.
pub const MAX_FORWARD_HOPS: u8 = 8;
