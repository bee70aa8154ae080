//! The externals of one ownership term, from their arrival until a final block contains them.
//!
//! An external passes through three states, and one window limits all that have left the first.
//!
//! | State | Order | Left by |
//! |---|---|---|
//! | Queued: unchecked | Fair among clients, connections and senders | [`Mempool::poll_check`], as far as the window allows; or shedding |
//! | Accepted: signature and funds checked | By each sender's sequence numbers | Its release, usually at once |
//! | Ready | The order of execution | [`Mempool::take_batch`] |
//!
//! Only queued externals wait for capacity, so overload costs no signature checks and cannot reorder
//! what has been accepted.

mod bounds;
mod candidate;
mod flush;
mod funds;
mod pool;
mod queue;
mod senders;
mod shared_funds;
#[cfg(test)]
mod tests;

pub use candidate::{
    Batching, Candidate, Chunk, ConnectionId, Rejection, SessionId, SubmissionId, get_sender_key,
};
pub use funds::{Coverage, Funding};
pub use pool::Mempool;
pub use queue::FullFlag;
