//! A collator's side of the client API: it admits payments to a shard and answers for them.
//!
//! [`Admission`] is one actor per shard, on the owner and on its standbys. It has no transport and
//! runs in the seeded simulator. [`CollatorService`] puts gRPC on top of it.
//!
//! | Module | Step |
//! |---|---|
//! | `session` | Decodes a client's payments, and buffers its results |
//! | `queue` | Shares capacity between clients and senders, and sheds what has waited too long |
//! | `capacity` | Decides how much work a tick may admit, and when to flush |
//! | `check` | Reads the senders' final state, and verifies signatures in batches |
//! | `funds` | Reserves each pooled payment's cost from its sender's balance |
//! | `pool` | Orders each sender's payments, and remembers who waits for them |
//! | `window` | Knows the outcomes of recent final blocks, fed by `follower` |
//! | `evidence` | Proves outcomes, accounts and settlement, with the trees in `outcome_cache` |
//!
//! `docs/overload.md` describes the behaviour under load.

mod actor;
mod answers;
mod capacity;
mod check;
mod evidence;
mod follower;
mod funds;
mod handle;
mod hash_chain;
mod intake;
mod outcome_cache;
mod pool;
mod queue;
mod service;
mod session;
#[cfg(test)]
mod test_payments;
mod window;

pub use evidence::{EvidenceError, EvidenceRequest};
pub use handle::{Admission, PaymentQuery};
pub use service::{CollatorService, describe_chain};
pub use session::{AdmissionError, ResultBatch, SessionReceiver, SessionSender};
pub use window::OUTCOME_WINDOW_MS;
