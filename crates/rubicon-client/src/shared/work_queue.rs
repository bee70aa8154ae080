//! The input of a task that runs only while it has work, so that it keeps no idle client alive.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tokio::sync::Notify;

/// Its length is bounded by the calls that wait for its items.
#[derive(Debug)]
pub(super) struct WorkQueue<T> {
    /// `None` while no worker exists.
    items: Mutex<Option<Vec<T>>>,
    pushed: Notify,
}

impl<T> Default for WorkQueue<T> {
    fn default() -> Self {
        Self {
            items: Mutex::new(None),
            pushed: Notify::new(),
        }
    }
}

impl<T> WorkQueue<T> {
    /// Appends `items`. If no worker exists, returns a new one, which the caller must run.
    pub fn push_items(self: &Arc<Self>, items: impl IntoIterator<Item = T>) -> Option<Worker<T>> {
        let mut guard = self.lock_items();
        let worker = guard.is_none().then(|| Worker(Some(self.clone())));
        let queued = guard.get_or_insert_default();
        let was_empty = queued.is_empty();
        queued.extend(items);
        drop(guard);
        if was_empty {
            self.pushed.notify_one();
        }
        worker
    }

    fn lock_items(&self) -> MutexGuard<'_, Option<Vec<T>>> {
        self.items.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The only consumer of a queue. Dropping it, as a runtime's shutdown does, drops the queued items.
pub(super) struct Worker<T>(Option<Arc<WorkQueue<T>>>);

impl<T> Worker<T> {
    /// Waits for at least one item, and takes all. Cancel-safe.
    pub async fn receive_items(&self) -> Vec<T> {
        let queue = self.0.as_ref().expect("the worker has not finished");
        loop {
            match queue.lock_items().as_mut().map(std::mem::take) {
                Some(items) if !items.is_empty() => return items,
                _ => {}
            }
            queue.pushed.notified().await;
        }
    }

    /// Ends this worker if the queue is empty, and returns whether it did.
    pub fn try_finish(&mut self) -> bool {
        let close_queue = |queue: &mut Arc<WorkQueue<T>>| {
            (queue.lock_items().take_if(|items| items.is_empty())).is_some()
        };
        self.0.take_if(close_queue).is_some()
    }
}

impl<T> Drop for Worker<T> {
    fn drop(&mut self) {
        if let Some(queue) = &self.0 {
            queue.lock_items().take();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn queue_has_one_worker_whenever_it_has_items() {
        let queue = Arc::new(WorkQueue::default());
        let mut first = queue.push_items([1]).unwrap();
        assert!(queue.push_items([2]).is_none() && !first.try_finish());
        assert_eq!(first.receive_items().await, [1, 2]);
        assert!(first.try_finish());
        let second = queue.push_items([3]).unwrap();
        drop(first);
        assert!(queue.push_items([4]).is_none());
        drop(second);
        assert_eq!(queue.push_items([5]).unwrap().receive_items().await, [5]);
    }
}
