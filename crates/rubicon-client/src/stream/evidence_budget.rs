//! Bounds by how much the evidence of a stream's unread results exceeds the size of their payments.
//!
//! Further results lose their evidence, which `GetStatus` still has.

use std::{any::Any, fmt, sync::Arc};

use tokio::sync::Semaphore;

const MAX_EXCESS_BYTES: usize = 4 << 20;

/// Bytes of a budget, which are returned when this is dropped.
pub type Reservation = Box<dyn Any + Send>;

/// Clones share the budget.
#[derive(Clone)]
pub(super) struct EvidenceBudget {
    capacity: Arc<Semaphore>,
    /// Reserves the same bytes in a budget that the stream shares with others.
    pub reserve_shared: Option<Arc<dyn Fn(usize) -> Option<Reservation> + Send + Sync>>,
}

impl EvidenceBudget {
    pub fn reserve_bytes(&self, byte_count: usize) -> Option<Reservation> {
        let permit = (self.capacity.clone())
            .try_acquire_many_owned(byte_count.try_into().ok()?)
            .ok()?;
        Some(match &self.reserve_shared {
            Some(reserve_shared) => Box::new((permit, reserve_shared(byte_count)?)),
            None => Box::new(permit),
        })
    }
}

impl Default for EvidenceBudget {
    fn default() -> Self {
        Self {
            capacity: Arc::new(Semaphore::new(MAX_EXCESS_BYTES)),
            reserve_shared: None,
        }
    }
}

impl fmt::Debug for EvidenceBudget {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.capacity.fmt(formatter)
    }
}
