//! The tasks that all single calls of a client share, so that each call costs as much as a batched one.

mod accounts;
mod settlements;
mod stream_shares;
mod submissions;
mod work_queue;

use std::sync::Arc;

pub(crate) use self::submissions::{Progress, Waiter};
use self::{
    accounts::AccountReads, settlements::Debit, submissions::QueuedPayment, work_queue::WorkQueue,
};

/// The inputs of a client's shared tasks.
#[derive(Debug)]
pub(crate) struct SharedQueues {
    /// By shard, so that a stalled shard cannot use up the others' capacity.
    payments: Vec<Arc<WorkQueue<QueuedPayment>>>,
    debits: Arc<WorkQueue<Debit>>,
    /// By shard.
    accounts: Vec<AccountReads>,
}

impl SharedQueues {
    pub fn new(shard_count: u8) -> Self {
        Self {
            payments: (0..shard_count).map(|_| Arc::default()).collect(),
            debits: Arc::default(),
            accounts: (0..shard_count).map(|_| AccountReads::default()).collect(),
        }
    }
}
