//! Identifiers, messages, headers and proofs of the Rubicon chain, with their canonical encodings.
//!
//! Payments and slices have a hand-written, zero-copy layout. Everything else is encoded with
//! [Borsh](https://borsh.io). This crate has no I/O, clock or async code.

pub mod absence;
mod address;
mod block_size;
mod bounce;
mod encoding;
mod epoch;
mod epoch_config;
pub mod exact_u64;
mod genesis;
mod hash;
mod header;
mod keys;
mod limits;
pub mod merkle;
mod outcome;
mod outcome_leaf;
mod payment;
mod position;
mod rules;
mod settlement;
mod shard;
mod slice;
pub mod state_tree;
mod test_accounts;
mod topology;
mod trace;
mod transfer;
pub mod v1;

pub use absence::AbsenceProof;
pub use address::{Address, AddressError};
pub use bounce::{Bounce, BounceList, BounceProof};
pub use encoding::{ByteReader, DecodeError, decode, encode};
pub use epoch::{
    Approval, ApprovedEpochStart, Epoch, EpochError, EpochStart, MAX_DROPPED_BLOCKS, StartReason,
    compute_quorum,
};
pub use epoch_config::{
    ConfigError, EpochConfig, PROTOCOL_VERSION, ShardAssignment, ValidatorKeys, VoteScheme,
};
pub use genesis::{GENESIS_FORMAT_VERSION, Genesis, GenesisError, GenesisShard};
pub use hash::Hash;
pub use header::Header;
pub use keys::{
    PublicKey, SecretKey, Signature, SignatureCheck, derive_account_key, verify_signatures,
};
pub use limits::{CREDIT_WORK, DEBIT_WORK, Limits};
pub use outcome::Outcome;
pub use outcome_leaf::{
    Charge, OutcomeLeaf, Verdict, build_outcome_tree, decide_displaced, is_expired_unused,
    verify_outcomes,
};
pub use payment::{
    Action, MAX_PAYMENT_BYTES, MAX_REFERENCE_BYTES, MAX_TRANSFERS, PAYMENT_NAMESPACE,
    PaymentContent, Recipient, SignedPayment, decode_payments, encode_payments, verify_payments,
};
pub use position::{
    CongestedAccount, ForwardingEdge, OpenRange, ProcessingPosition, Progress, QueueKey,
};
pub use rules::{MAX_GAP_SEQUENCE, RuleError};
pub use settlement::{
    CreditSet, SearchStep, SettlementBlock, SettlementError, SettlementProof, SettlementSearch,
    SourceBlock,
};
pub use shard::{MAX_SHARDS, ShardId, ShardSet};
pub use slice::{MAX_PAYLOAD_BYTES, Message, QueueDiff, Slice, SliceBuilder, SliceProof};
pub use test_accounts::{TestAccounts, TestSigner};
pub use topology::{NodeEntry, NodeId, Role, Topology};
pub use trace::{BlockTrace, TraceEvent, TraceReader, TraceWriter, TracedMessage, TracedSource};
pub use transfer::{FULL_SHARE_BASIS_POINTS, MAX_FORWARD_HOPS, Transfer, TransferKind};

/// The block interval. Ticks are the multiples of this value on the wall clock.
pub const TICK_MS: u64 = 600;

/// The maximum number of blocks that a shard may build beyond its last final block.
pub const MAX_UNFINALIZED_BLOCKS: usize = 4;
