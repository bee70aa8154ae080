//! The payments executor: debits, credits, fees, sequence numbers, closing and forwarding.
//!
//! [`rubicon_types::Outcome`] and [`rubicon_types::TransferKind`] state the rules, and
//! `docs/protocol.md` has the formats. This crate has no I/O, clock or async code.

mod account;
mod executor;
mod opening;
mod v1;

pub use account::{Account, ForwardingRule};
pub use executor::{Payments, declare_work, list_credits};
pub use opening::OpeningRule;
pub use rubicon_types::{CREDIT_WORK, DEBIT_WORK};

/// The engine of a payments shard.
pub type PaymentsEngine = rubicon_collator::Engine<Payments>;
/// The state of a payments shard.
pub type PaymentsState = rubicon_collator::ShardState<Payments>;
/// A block of a payments shard.
pub type PaymentsBlock = rubicon_collator::Block<Payments>;
