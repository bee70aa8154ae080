//! A collator's side of the client API: it admits payments to a shard and answers for them.
//!
//! [`Admission`] is one actor per shard, on the owner and on its standbys. It has no transport and
//! runs in the seeded simulator. [`CollatorService`] puts gRPC on top of it.
//!
//! | Module | Step |
//! |---|---|
//! | `submitter` | Decodes a client's externals, for the queue of [`rubicon_shard::mempool`] |
//! | `pipeline` | Runs the checks that the mempool asks for, and passes it final outcomes |
//! | `filter` | Refuses by rules, expiry and back-pressure, before any signature is checked |
//! | `check` | Reads the senders' final state, and verifies signatures in batches |
//! | `outcome_window` | Knows the outcomes of recent final blocks, fed by `follower` |
//! | `dispatcher`, `session` | Create results, and buffer them for each client |
//! | `evidence`, `account_proofs` | Prove outcomes, accounts and settlement, with the trees in `outcome_cache` |
//!
//! `docs/operations/overload.md` describes the behaviour under load.

mod account_proofs;
mod actor;
mod admissions;
mod check;
mod context;
mod dispatcher;
mod error;
mod evidence;
mod evidence_request;
mod expiring_runs;
mod fifo_multimap;
mod filter;
mod follower;
mod forwarders;
mod handle;
mod key_changes;
mod long_proof_queue;
mod outcome_cache;
mod outcome_window;
mod pipeline;
mod refusal;
mod resend_rules;
mod running_checks;
mod service;
mod session;
mod shard_floods;
mod submitter;
#[cfg(test)]
mod test_payments;

pub use admissions::Admissions;
pub use error::{AdmissionError, EvidenceError};
pub use evidence_request::EvidenceRequest;
pub use handle::{Admission, PaymentQuery};
pub use rubicon_replica::OUTCOME_WINDOW_MS;
pub use service::{CollatorService, describe_chain};
pub use session::{ResultBatch, SessionReceiver};
pub use submitter::SessionSender;
