//! The budget for large answers: exported blocks, statement pages and long proofs.
//!
//! It is apart from the budget for requests and payments, so that one block can have all of it, and
//! so that readers of large answers can only evict each other.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use parking_lot::Mutex;
use rubicon_api::response_budget::ResponseBudget;
use tonic::Status;

use crate::{
    Caller, Limit, Permit,
    shares::{Capacity, Priority},
};

/// A stream has the source of a chunk and its successor in memory too.
pub(crate) const COPY_COUNT: usize = 3;
/// The size from which a message counts as large.
pub(crate) const MIN_LARGE_BYTES: usize = 128 << 10;

/// One request's charge, which follows its largest message. It lasts until the request ends, because
/// a gRPC encoder or decoder keeps its buffer for that long.
pub(crate) struct LargeAnswer {
    client_id: u32,
    permit: Mutex<Permit>,
    is_exceeded: AtomicBool,
}

impl LargeAnswer {
    pub fn create_limit(max_mib: usize) -> Limit {
        Limit::with_capacity(
            "large_answers_mib",
            max_mib,
            Capacity::from_total(max_mib << 20),
        )
    }

    /// Equal readers do not evict each other while they make progress, or none would finish.
    pub fn new(caller: &Caller) -> Arc<Self> {
        let limit = &caller.connection.port.large_answers;
        Arc::new(Self {
            client_id: caller.client_id(),
            permit: limit
                .create_empty_permit(caller, Priority::Subscription)
                .into(),
            is_exceeded: AtomicBool::new(false),
        })
    }
}

impl ResponseBudget for LargeAnswer {
    fn client_id(&self) -> u32 {
        self.client_id
    }

    fn charge_message(&self, byte_count: usize) -> Result<(), Status> {
        match byte_count {
            ..MIN_LARGE_BYTES => Ok(()),
            _ => (self.permit.lock().grow_to(COPY_COUNT * byte_count))
                .inspect_err(|_| self.is_exceeded.store(true, Ordering::Relaxed)),
        }
    }

    fn is_exceeded(&self) -> bool {
        self.is_exceeded.load(Ordering::Relaxed)
    }
}
