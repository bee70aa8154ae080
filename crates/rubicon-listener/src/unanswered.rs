//! Accounts for the payments of one `Submit` stream that have no result yet.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tonic::Status;

use crate::{Caller, Permit, WorkGuard};

/// While a stream has unanswered payments, its caller counts as busy and is charged for them.
/// Clones share the count.
#[derive(Clone)]
pub struct UnansweredPayments(Arc<StreamBacklog>);

struct StreamBacklog {
    caller: Caller,
    state: Mutex<State>,
    answered: Notify,
}

struct State {
    payment_count: usize,
    byte_count: usize,
    permit: Permit,
    work: Option<WorkGuard>,
}

impl UnansweredPayments {
    /// Starts counting for a stream of the [current caller](Caller::current).
    pub fn new() -> Result<Self, Status> {
        let caller = Caller::current();
        let state = State {
            payment_count: 0,
            byte_count: 0,
            permit: caller.reserve_bytes(0)?,
            work: None,
        };
        Ok(Self(Arc::new(StreamBacklog {
            caller,
            state: state.into(),
            answered: Notify::new(),
        })))
    }

    /// Adds `payment_count` payments, which keep `byte_count` bytes until they are answered.
    ///
    /// If the byte budget refuses them, it waits for earlier results, and fails if none is due. While
    /// the port drains it never returns, so that the stream's accepted payments can finish.
    pub async fn add_payments(
        &self,
        payment_count: usize,
        byte_count: usize,
    ) -> Result<(), Status> {
        if self.0.caller.connection.port.is_draining() {
            return std::future::pending().await;
        }
        while payment_count > 0 && !self.try_add_payments(payment_count, byte_count)? {
            self.0.answered.notified().await;
        }
        Ok(())
    }

    fn try_add_payments(&self, payment_count: usize, byte_count: usize) -> Result<bool, Status> {
        let state = &mut *self.0.state.lock();
        match state.permit.resize(state.byte_count + byte_count) {
            Ok(()) => {}
            Err(_) if state.payment_count > 0 => return Ok(false),
            Err(refusal) => return Err(refusal),
        }
        state.payment_count += payment_count;
        state.byte_count += byte_count;
        state.work.get_or_insert_with(|| self.0.caller.begin_work());
        Ok(true)
    }

    /// Removes `result_count` payments, each of the average size.
    pub fn remove_payments(&self, result_count: usize) {
        let state = &mut *self.0.state.lock();
        let remaining_count = state.payment_count.saturating_sub(result_count);
        state.byte_count = state.byte_count * remaining_count / state.payment_count.max(1);
        state.payment_count = remaining_count;
        state.permit.shrink_to(state.byte_count);
        state.work.take_if(|_| remaining_count == 0);
        self.0.answered.notify_one();
    }
}
