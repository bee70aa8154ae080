//! Carries single payments of many clients on one stream per shard.
//!
//! A call per payment would hold one of a collator's limited HTTP/2 streams until settlement.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use rubicon_client::{
    Client, ClientError, Code, PaymentSender, ResultReceiver, StreamOptions, Submission,
    proto::{PaymentResult, WaitLevel},
};
use rubicon_types::SignedPayment;
use tokio::sync::oneshot;

const MAX_UNANSWERED_BYTES: u32 = 16 << 20;

/// The callers that wait for a result, by tag.
#[derive(Default)]
struct Waiters {
    next_tag: u64,
    senders: HashMap<u64, oneshot::Sender<PaymentResult>>,
}

/// Removes a caller that stopped waiting.
struct Registration<'a> {
    waiters: &'a Mutex<Waiters>,
    tag: u64,
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.waiters.lock().senders.remove(&self.tag);
    }
}

pub(crate) struct Multiplexer {
    client: Client,
    /// One stream per shard, so that a stalled shard cannot use up the others' capacity.
    streams: Vec<tokio::sync::Mutex<Option<PaymentSender>>>,
    waiters: Arc<Mutex<Waiters>>,
}

impl Multiplexer {
    pub fn new(client: &Client) -> Self {
        Self {
            client: client.clone(),
            streams: (0..client.shard_count()).map(|_| None.into()).collect(),
            waiters: Arc::default(),
        }
    }

    /// Returns the payment's first result, as its collator reports it. It waits without limit for an owner.
    pub async fn submit_payment(
        &self,
        payment: &SignedPayment,
        wait_level: WaitLevel,
    ) -> Result<PaymentResult, ClientError> {
        let (result_sender, result) = oneshot::channel();
        let registration = self.register_waiter(result_sender);
        let submission = Submission {
            wait_level,
            ..Submission::new(registration.tag, payment)
        };
        let shard = payment.sender().shard(self.client.shard_count());
        (self.streams[shard.index()].lock().await)
            .get_or_insert_with(|| self.open_stream())
            .send_to_shard(shard, vec![submission])
            .await?;
        result
            .await
            .map_err(|error| ClientError::new(Code::Internal, error.to_string()))
    }

    fn register_waiter(&self, sender: oneshot::Sender<PaymentResult>) -> Registration<'_> {
        let mut waiters = self.waiters.lock();
        let tag = waiters.next_tag;
        waiters.next_tag += 1;
        waiters.senders.insert(tag, sender);
        Registration {
            waiters: &self.waiters,
            tag,
        }
    }

    fn open_stream(&self) -> PaymentSender {
        let (sender, receiver) = self.client.open_stream(StreamOptions {
            max_unanswered_bytes: MAX_UNANSWERED_BYTES,
            // Results that wait for an indexer must not hold the capacity that all callers share.
            confirms_unpaid: false,
            ..StreamOptions::default()
        });
        tokio::spawn(dispatch_results(receiver, self.waiters.clone()));
        sender
    }
}

async fn dispatch_results(mut receiver: ResultReceiver, waiters: Arc<Mutex<Waiters>>) {
    while let Some(results) = receiver.recv().await {
        let mut waiters = waiters.lock();
        for result in results {
            if let Some(sender) = waiters.senders.remove(&result.index) {
                let _ = sender.send(PaymentResult { index: 0, ..result });
            }
        }
    }
}
