//! Carries single payments of many clients on one stream per shard, until they are debited.
//!
//! A call per payment would hold one of a collator's limited HTTP/2 streams. Callers wait for
//! settlement outside the stream, so a stalled recipient cannot use up its capacity.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_client::{
    Client, ClientError, Code, PaymentSender, ResultReceiver, StreamOptions, Submission,
    proto::{PaymentResult, PaymentStatus, Reason, WaitLevel},
};
use rubicon_ledger::SignedPayment;
use rubicon_types::{ShardId, TICK_MS};
use tokio::sync::watch;

use crate::{
    stream_shares::{Claim, StreamShares},
    submit_stream::PAYMENT_OVERHEAD_BYTES,
};

const MAX_UNANSWERED_BYTES: u32 = 16 << 20;

/// The payments on the streams. Callers that send the same bytes share one entry.
struct Submissions {
    next_tag: u64,
    payments: HashMap<u64, (Bytes, ShardId, Claim)>,
    /// By shard.
    shares: Vec<StreamShares>,
    results: HashMap<Bytes, watch::Sender<PaymentResult>>,
}

impl Submissions {
    fn new(shard_count: u8) -> Self {
        let create_shares = |_| StreamShares::new(MAX_UNANSWERED_BYTES as usize);
        Self {
            next_tag: 0,
            payments: HashMap::new(),
            shares: (0..shard_count).map(create_shares).collect(),
            results: HashMap::new(),
        }
    }

    /// Returns `None` if `claim` exceeds its share of the stream of `shard`.
    fn add_payment(
        &mut self,
        payment: &Bytes,
        shard: ShardId,
        claim: Claim,
    ) -> Option<(u64, watch::Receiver<PaymentResult>)> {
        if !self.shares[shard.index()].add_claim(&claim) {
            return None;
        }
        let (sender, receiver) = watch::channel(PaymentResult::default());
        self.next_tag += 1;
        self.payments
            .insert(self.next_tag, (payment.clone(), shard, claim));
        self.results.insert(payment.clone(), sender);
        Some((self.next_tag, receiver))
    }

    fn remove_payment(&mut self, tag: u64) -> Option<watch::Sender<PaymentResult>> {
        let (payment, shard, claim) = self.payments.remove(&tag)?;
        self.shares[shard.index()].remove_claim(&claim);
        self.results.remove(&payment)
    }
}

/// Removes a payment whose caller stopped waiting before it was on the stream.
struct UnsentPayment<'a> {
    submissions: &'a Mutex<Submissions>,
    tag: u64,
}

impl Drop for UnsentPayment<'_> {
    fn drop(&mut self) {
        self.submissions.lock().remove_payment(self.tag);
    }
}

pub(crate) struct Multiplexer {
    client: Client,
    /// One stream per shard, so that a stalled shard cannot use up the others' capacity.
    streams: Vec<tokio::sync::Mutex<Option<PaymentSender>>>,
    submissions: Arc<Mutex<Submissions>>,
}

impl Multiplexer {
    pub fn new(client: &Client) -> Self {
        Self {
            client: client.clone(),
            streams: (0..client.shard_count()).map(|_| None.into()).collect(),
            submissions: Arc::new(Submissions::new(client.shard_count()).into()),
        }
    }

    /// Returns the first result of the payment of `client_id`, at most `DEBITED`. It waits without
    /// limit for an owner.
    pub async fn submit_payment(
        &self,
        payment: &SignedPayment,
        client_id: u64,
    ) -> Result<PaymentResult, ClientError> {
        let Some(mut result) = self.send_once(payment, client_id).await? else {
            return Ok(PaymentResult {
                retry_after_ms: 2 * TICK_MS as u32,
                ..PaymentResult::from_refusal(Reason::Overloaded)
            });
        };
        (result.changed().await)
            .map_err(|error| ClientError::new(Code::Internal, error.to_string()))?;
        Ok(result.borrow().clone())
    }

    async fn send_once(
        &self,
        payment: &SignedPayment,
        client_id: u64,
    ) -> Result<Option<watch::Receiver<PaymentResult>>, ClientError> {
        let shard = payment.sender().shard(self.client.shard_count());
        let mut stream = self.streams[shard.index()].lock().await;
        if let Some(result) = self.submissions.lock().results.get(payment.as_bytes()) {
            return Ok(Some(result.subscribe()));
        }
        let claim = Claim {
            client: (client_id >> 32) as u32,
            sender: payment.sequence_owner(),
            byte_count: payment.as_bytes().len() + PAYMENT_OVERHEAD_BYTES,
        };
        let Some((tag, result)) =
            self.submissions
                .lock()
                .add_payment(payment.as_bytes(), shard, claim)
        else {
            return Ok(None);
        };
        let unsent = UnsentPayment {
            submissions: &self.submissions,
            tag,
        };
        let submission = Submission {
            wait_level: WaitLevel::Debited,
            client: client_id,
            ..Submission::new(tag, payment)
        };
        (stream.get_or_insert_with(|| self.open_stream()))
            .send_to_shard(shard, vec![submission])
            .await?;
        std::mem::forget(unsent);
        Ok(Some(result))
    }

    fn open_stream(&self) -> PaymentSender {
        let (sender, receiver) = self.client.open_stream(StreamOptions {
            max_unanswered_bytes: MAX_UNANSWERED_BYTES,
            resends_under_load: false,
            ..StreamOptions::default()
        });
        tokio::spawn(dispatch_results(receiver, self.submissions.clone()));
        sender
    }
}

async fn dispatch_results(mut receiver: ResultReceiver, submissions: Arc<Mutex<Submissions>>) {
    while let Some(results) = receiver.recv().await {
        let mut submissions = submissions.lock();
        for mut result in results {
            if result.reason() == Reason::Unavailable {
                // Only a stream reports missing evidence as a refusal.
                result.set_status(PaymentStatus::Unknown);
            }
            if let Some(sender) = submissions.remove_payment(result.index) {
                sender.send_replace(PaymentResult { index: 0, ..result });
            }
        }
    }
}
