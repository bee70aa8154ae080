//! Groups of tasks that end together.

use std::{future::poll_fn, pin::pin, sync::Arc, task::Poll};

use parking_lot::RwLock;
use tokio::sync::Notify;

/// The tasks that were spawned through one result of [`Runtime::create_scope`](crate::Runtime::create_scope).
#[derive(Clone, Default)]
pub struct TaskScope(Arc<ScopeState>);

#[derive(Default)]
struct ScopeState {
    /// Each task holds a read lock while it is polled.
    is_cancelled: RwLock<bool>,
    cancellation: Notify,
}

impl TaskScope {
    /// Ends every task of the scope, including those that are spawned later. It blocks until their
    /// current polls have returned, so no task observes that another has ended.
    ///
    /// A call from one of those tasks deadlocks.
    pub fn cancel_tasks(&self) {
        *self.0.is_cancelled.write() = true;
        self.0.cancellation.notify_waiters();
    }

    pub(crate) async fn run_task(self, task: impl Future<Output = ()>) {
        let (mut task, mut cancellation) = (pin!(task), pin!(self.0.cancellation.notified()));
        poll_fn(|context| {
            let is_cancelled = self.0.is_cancelled.read();
            match *is_cancelled || cancellation.as_mut().poll(context).is_ready() {
                true => Poll::Ready(()),
                false => task.as_mut().poll(context),
            }
        })
        .await;
    }
}
