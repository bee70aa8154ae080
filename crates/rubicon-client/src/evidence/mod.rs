//! The evidence that servers send, and the rules that derive results from it. No I/O.
//!
//! Anyone may serve evidence. A [`Verifier`] turns it into [`VerifiedEvidence`], which decide a payment in its
//! sender's shard, and a [`CreditTracker`] then decides its credits. `docs/integration/proofs.md` has the rules
//! and the layouts.

mod credits;
mod verified;
mod verifier;

pub use credits::{CreditQuery, CreditTracker};
pub use rubicon_api::evidence::*;
pub use verified::VerifiedEvidence;
pub use verifier::{ClaimedBlock, ProofError, ProvedAccount, Verifier};
pub(crate) use verifier::{MasterPosition, check_condition};
