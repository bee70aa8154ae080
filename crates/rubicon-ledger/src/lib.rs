//! The formats and rules of payments. The feature `executor` adds their execution by the engine.
//!
//! [`Outcome`] and [`TransferKind`] state the rules, and
//! `docs/reference/block-format.md` has the formats. This crate has no I/O, clock or async code.

// A new action, outcome or balance kind must fail to compile wherever it is not handled.
#![deny(
    clippy::wildcard_enum_match_arm,
    clippy::match_wildcard_for_single_variants
)]

mod account;
mod action;
#[cfg(feature = "executor")]
mod application;
#[cfg(feature = "executor")]
mod codec;
mod content;
mod control;
mod cost;
mod counter;
#[cfg(feature = "executor")]
mod executor;
mod extension;
mod external_groups;
mod fee_pool;
mod grant;
mod hold;
mod keys;
#[cfg(feature = "executor")]
mod opening;
mod outcome;
mod payment;
mod posting;
mod public_keys;
mod record_slots;
mod rules;
#[cfg(feature = "executor")]
mod signatures;
mod test_accounts;
mod test_actions;
mod trace;
mod transfer;
mod verdict;
mod verified_trace;

pub use account::Account;
pub use action::{Action, ActionKind, GrantTerms, HoldTerms, MAX_TRANSFERS, Recipient};
#[cfg(feature = "executor")]
pub use application::PaymentsApplication;
pub use content::PaymentContent;
pub use control::{Controllers, Freeze};
pub use cost::{compute_size_bounds, declare_work};
pub use counter::{Counter, Denial, KeyCounter};
#[cfg(feature = "executor")]
pub use executor::{Payments, list_credits};
pub use extension::{Closed, Digest, ForwardingRule, Issuance, MAX_ACCOUNT_BYTES};
pub use external_groups::verify_external_groups;
pub use fee_pool::get_fee_pool;
pub use grant::{Grant, GrantScope, GrantUsage, MAX_GRANTS};
pub use hold::{Hold, MAX_HOLD_DURATION_S, MAX_HOLDS};
pub use keys::{AccountSigner, KeySet, MAX_KEYS};
#[cfg(feature = "executor")]
pub use opening::OpeningRule;
pub use outcome::Outcome;
pub use payment::{
    MAX_PAYMENT_BYTES, MAX_REFERENCE_BYTES, PAYMENT_NAMESPACE, SignedPayment, decode_payments,
    encode_payments, verify_payments, verify_payments_with_library,
};
pub use posting::{Asset, BalanceKind, ExecutedMessage, Posting};
pub use public_keys::{InvalidPublicKey, check_public_key};
pub use rubicon_types::{CREDIT_WORK, DEBIT_WORK, MAX_FORWARD_HOPS};
pub use rules::{MAX_GAP_SEQUENCE, RuleError, check_recipient, has_small_order};
pub use test_accounts::{AddressTable, TestAccounts, TestSigner, find_public_key};
pub use test_actions::RandomActions;
pub use trace::{create_outcome_leaf, list_bounces};
pub use transfer::{FULL_SHARE_BASIS_POINTS, Transfer, TransferKind};
pub use verdict::{Verdict, decide_displaced, decide_payment, is_expired_unused};
pub use verified_trace::{VerifiedTrace, verify_trace};

/// The engine of a payments shard.
#[cfg(feature = "executor")]
pub type PaymentsEngine = rubicon_engine::Engine<Payments>;
/// The state of a payments shard.
#[cfg(feature = "executor")]
pub type PaymentsState = rubicon_engine::ShardState<Payments>;
/// A block of a payments shard.
#[cfg(feature = "executor")]
pub type PaymentsBlock = rubicon_engine::Block<Payments>;
