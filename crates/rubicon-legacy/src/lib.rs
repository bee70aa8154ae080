//! Reads the data of protocol versions 1 to 4, which releases up to 0.6.0 wrote.
//!
//! The formats here are frozen, and `docs/reference/legacy-formats.md` specifies them. Nothing executes a
//! message, applies a master block or checks a signature. Only [`view`] names a format of the live
//! protocol, so the others cannot change with it.
//!
//! | To read | Use |
//! |---|---|
//! | A shard's accounts | [`read_final_state`] |
//! | A shard block and its slices | [`Block`]; from a replica's log, [`LoggedBlock`] and [`LoggedSlice`] |
//! | What a block did, message by message | [`trace_block`], [`verify_trace`] |
//! | A master block or state | [`master`] |
//! | A receipt or balance proof | [`proof`] |

mod application;
mod block;
mod config;
mod header;
mod log;
pub mod master;
pub mod payments;
mod planner;
pub mod proof;
mod record;
mod slice;
mod state;
mod trace;
pub mod view;

pub use application::{Application, External};
pub use block::Block;
pub use config::{Config, Limits, Revision, Rules};
pub use header::{Header, OpenRange, Position, Progress, QueueKey};
pub use log::{LoggedBlock, LoggedSlice};
pub use planner::{InboundQueue, InboundSlice, PlanError};
pub use record::Record;
pub use slice::{Message, Slice};
pub use state::{State, StateReader, read_final_state, read_snapshot_header};
pub use trace::{VerifiedTrace, trace_block, verify_trace};

use rubicon_types::DecodeError;

/// The newest protocol version that this crate reads.
pub const LAST_PROTOCOL_VERSION: u32 = 4;

type Result<T, E = DecodeError> = std::result::Result<T, E>;

fn check_condition(condition: bool, describe: impl FnOnce() -> String) -> Result<()> {
    match condition {
        true => Ok(()),
        false => Err(DecodeError(describe())),
    }
}
