//! The order in which checked batches are accepted.
//!
//! That is the order of their start, which keeps each sender's order across connections. Only an
//! express batch overtakes others, and it has none of their senders (`journal/decisions/admission/express-checks.md`).

use std::collections::VecDeque;

use futures::{StreamExt, future::BoxFuture, stream::FuturesOrdered};
use rubicon_shard::mempool::get_sender_key;
use rubicon_types::Address;

/// The running checks, each with a result of type `T`.
pub(crate) struct RunningChecks<T> {
    express_batches: FuturesOrdered<BoxFuture<'static, T>>,
    batches: FuturesOrdered<BoxFuture<'static, T>>,
    /// The [keys](get_sender_key) of the senders of each of `batches`.
    sender_keys: VecDeque<Vec<u64>>,
}

impl<T> RunningChecks<T> {
    pub fn new() -> Self {
        Self {
            express_batches: FuturesOrdered::new(),
            batches: FuturesOrdered::new(),
            sender_keys: VecDeque::new(),
        }
    }

    /// The number of batches, without the express ones.
    pub fn batch_count(&self) -> usize {
        self.batches.len()
    }

    /// Removes and returns the `items` that may not be in an express batch.
    pub fn extract_conflicts<I>(
        &self,
        items: &mut Vec<I>,
        get_sender: impl Fn(&I) -> Address,
    ) -> Vec<I> {
        let get_key = |item: &I| get_sender_key(&get_sender(item));
        let mut free_keys = foldhash::HashSet::from_iter(items.iter().map(get_key));
        for key in self.sender_keys.iter().flatten() {
            free_keys.remove(key);
        }
        (items.extract_if(.., |item| !free_keys.contains(&get_key(item)))).collect()
    }

    pub fn push_batch(&mut self, senders: &[Address], batch: BoxFuture<'static, T>) {
        (self.sender_keys).push_back(senders.iter().map(get_sender_key).collect());
        self.batches.push_back(batch);
    }

    /// Adds a batch from which [`Self::extract_conflicts`] has just removed the conflicts.
    pub fn push_express_batch(&mut self, batch: BoxFuture<'static, T>) {
        self.express_batches.push_back(batch);
    }

    /// Returns the next result, or `None` at once if no check is running. It is cancel-safe.
    pub async fn receive_result(&mut self) -> Option<T> {
        // A later batch may have the senders of an express batch, so all wait for that.
        if !self.express_batches.is_empty() {
            return self.express_batches.next().await;
        }
        let result = self.batches.next().await;
        self.sender_keys.pop_front();
        result
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::sync::oneshot;

    use super::*;

    fn create_address(sender: &u8) -> Address {
        Address([*sender; 32])
    }

    fn create_batch() -> (oneshot::Sender<u8>, BoxFuture<'static, u8>) {
        let (sender, receiver) = oneshot::channel();
        (sender, receiver.map(Result::unwrap).boxed())
    }

    #[test]
    fn express_batch_overtakes_earlier_batches_and_is_not_overtaken() {
        let mut checks = RunningChecks::new();
        let [
            (first, first_batch),
            (express, express_batch),
            (last, last_batch),
        ] = [(); 3].map(|()| create_batch());
        checks.push_batch(&[], first_batch);
        checks.push_express_batch(express_batch);
        checks.push_batch(&[], last_batch);
        let mut poll_result = || checks.receive_result().now_or_never().flatten();
        last.send(2).unwrap();
        assert_eq!(poll_result(), None);
        express.send(1).unwrap();
        assert_eq!([(); 2].map(|()| poll_result()), [Some(1), None]);
        first.send(0).unwrap();
        assert_eq!([(); 2].map(|()| poll_result()), [Some(0), Some(2)]);
    }

    #[test]
    fn sender_conflicts_until_its_batch_is_received() {
        let mut checks = RunningChecks::new();
        for sender in [1, 2] {
            checks.push_batch(&[create_address(&sender)], async { 0 }.boxed());
        }
        for (expected_conflicts, expected_rest) in
            [(vec![2, 1, 2], vec![3]), (vec![2, 2], vec![1, 3])]
        {
            let mut senders = vec![2, 1, 3, 2];
            let conflicts = checks.extract_conflicts(&mut senders, create_address);
            assert_eq!((conflicts, senders), (expected_conflicts, expected_rest));
            checks.receive_result().now_or_never().unwrap();
        }
    }
}
