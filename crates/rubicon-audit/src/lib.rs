//! Checks a record of final blocks and client answers against the chain's promises.
//!
//! The audit replays each shard serially with its own implementation of the payment rules. It
//! shares only the data types with the node, and no planning or execution code.
//!
//! Online: create an [`Audit`], call [`Audit::add_entry`] as data arrives, then pass the result
//! of [`Audit::finish`], from every machine, to [`merge_summaries`]. Offline: [`audit_record`].
//! `docs/reference/audit.md` lists the checks and describes the record format.

mod account_table;
mod answers;
mod audit;
mod bounces;
mod delegation;
mod entry;
mod ledger;
mod outbox;
mod position;
mod record;
mod schedule;
mod shard;
mod state_root;
mod summary;
mod violation;

pub use audit::{Audit, AuditConfig, audit_record};
pub use entry::{AnswerStatus, ClientAnswer, Entry};
pub use position::ShardPosition;
pub use record::RecordError;
pub use summary::{AuditReport, ShardSummary, merge_summaries};
pub use violation::{Violation, ViolationKind};
