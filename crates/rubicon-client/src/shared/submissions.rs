//! Carries the single payments of a direct client on one stream per shard, until they are debited.
//!
//! Credits are awaited outside the stream, so that a stalled recipient cannot use up its capacity.

use std::{
    hash::{BuildHasher, RandomState},
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use hashbrown::HashTable;
use rubicon_ledger::SignedPayment;
use rubicon_types::{ShardId, TICK_MS};
use slab::Slab;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep_until},
};

use super::{
    settlements::Debit,
    stream_shares::{Claim, StreamShares},
    work_queue::Worker,
};
use crate::{
    Client, StreamOptions, Submission,
    proto::{PaymentResult, PaymentStatus, Reason, WaitLevel},
};

const MAX_UNANSWERED_BYTES: u32 = 16 << 20;
/// What an unanswered payment occupies besides its encoding.
const PAYMENT_OVERHEAD_BYTES: usize = 256;
/// How long payments are collected after a batch. The first one after a pause does not wait.
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// How long an unused stream stays open.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// The last answer about a payment, which its caller returns at its deadline. Clones share it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Progress(Arc<Mutex<Option<PaymentResult>>>);

impl Progress {
    pub fn set_result(&self, result: PaymentResult) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = Some(result);
    }

    pub fn take_result(&self) -> Option<PaymentResult> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).take()
    }
}

/// One call that waits for a payment. It is woken once, with the result of its `wait_level`.
#[derive(Debug)]
pub(crate) struct Waiter {
    pub wait_level: WaitLevel,
    pub progress: Progress,
    pub result: oneshot::Sender<PaymentResult>,
}

#[derive(Debug)]
pub(super) struct QueuedPayment {
    payment: SignedPayment,
    client_id: u64,
    waiter: Waiter,
}

impl Client {
    /// Queues `payment` of the gateway's client `client_id`, or 0, for the stream of its shard.
    pub(crate) fn queue_payment(&self, payment: SignedPayment, client_id: u64, waiter: Waiter) {
        let shard = payment.sender().shard(self.shard_count());
        let queued = QueuedPayment {
            payment,
            client_id,
            waiter,
        };
        if let Some(worker) = self.shared_queues().payments[shard.index()].push_items([queued]) {
            tokio::spawn(run_stream(self.clone(), shard, worker));
        }
    }
}

async fn run_stream(client: Client, shard: ShardId, mut worker: Worker<QueuedPayment>) {
    let (mut sender, mut receiver) = client.open_stream(StreamOptions {
        max_unanswered_bytes: MAX_UNANSWERED_BYTES,
        resends_under_load: false,
        ..StreamOptions::default()
    });
    let (mut unanswered, mut next_batch_time) = (UnansweredPayments::new(), Instant::now());
    loop {
        let receive_batch = async {
            // An elapsed timer would still wait for the next millisecond.
            if Instant::now() < next_batch_time {
                sleep_until(next_batch_time).await;
            }
            worker.receive_items().await
        };
        tokio::select! {
            queued = receive_batch => {
                next_batch_time = Instant::now() + BATCH_INTERVAL;
                let submissions = queued.into_iter().filter_map(|queued| unanswered.add_payment(queued));
                // The shares are below the stream's limit, so this does not wait.
                if sender.send_to_shard(shard, submissions.collect()).await.is_err() {
                    return;
                }
            }
            Some((results, epoch)) = receiver.recv_with_epoch() => {
                let mut debits = Vec::new();
                results.into_iter().for_each(|result| unanswered.apply_result(result, &mut debits));
                client.queue_debits(debits, epoch);
            }
            () = tokio::time::sleep(IDLE_TIMEOUT), if unanswered.entries.is_empty() => {
                if worker.try_finish() {
                    return;
                }
            }
        }
    }
}

struct Entry {
    payment: SignedPayment,
    /// The hash of the payment's bytes in `tags`.
    hash: u64,
    claim: Claim,
    waiters: Vec<Waiter>,
}

/// The payments on one stream, by tag. Callers that send the same bytes share one entry.
struct UnansweredPayments {
    entries: Slab<Entry>,
    tags: HashTable<usize>,
    hasher: RandomState,
    shares: StreamShares,
}

impl UnansweredPayments {
    fn new() -> Self {
        Self {
            entries: Slab::new(),
            tags: HashTable::new(),
            hasher: RandomState::new(),
            shares: StreamShares::new(MAX_UNANSWERED_BYTES as usize),
        }
    }

    /// Returns what to send, unless the payment is on the stream already or exceeds its share.
    fn add_payment(&mut self, queued: QueuedPayment) -> Option<Submission> {
        let QueuedPayment {
            payment,
            client_id,
            waiter,
        } = queued;
        let hash = self.hasher.hash_one(payment.as_bytes());
        let is_copy = |tag: &usize| self.entries[*tag].payment.as_bytes() == payment.as_bytes();
        if let Some(tag) = self.tags.find(hash, is_copy) {
            let waiters = &mut self.entries[*tag].waiters;
            if waiters.len() == waiters.capacity() {
                waiters.retain(|waiter| !waiter.result.is_closed());
                waiters.reserve(waiters.len());
            }
            waiters.push(waiter);
            return None;
        }
        let claim = Claim {
            client: (client_id >> 32) as u32,
            sender: payment.sequence_owner(),
            byte_count: payment.as_bytes().len() + PAYMENT_OVERHEAD_BYTES,
        };
        if !self.shares.add_claim(&claim) {
            let _ = waiter.result.send(PaymentResult {
                retry_after_ms: 2 * TICK_MS as u32,
                ..PaymentResult::from_refusal(Reason::Overloaded)
            });
            return None;
        }
        let tag = self.entries.vacant_key();
        (self.tags).insert_unique(hash, tag, |tag| self.entries[*tag].hash);
        let submission = Submission {
            wait_level: WaitLevel::Debited,
            client: client_id,
            ..Submission::new(tag as u64, &payment)
        };
        self.entries.insert(Entry {
            payment,
            hash,
            claim,
            waiters: vec![waiter],
        });
        Some(submission)
    }

    /// Answers the callers of `result`, and adds those that wait for its credits to `debits`.
    fn apply_result(&mut self, mut result: PaymentResult, debits: &mut Vec<Debit>) {
        let tag = std::mem::take(&mut result.index) as usize;
        let entry = self.entries.remove(tag);
        let occupied = self.tags.find_entry(entry.hash, |other| *other == tag);
        occupied.expect("each entry has its tag").remove();
        self.shares.remove_claim(&entry.claim);
        if result.reason() == Reason::Unavailable {
            // Only a stream reports missing evidence as a refusal.
            result.set_status(PaymentStatus::Unknown);
        }
        for waiter in entry.waiters {
            debits.extend(waiter.apply_result(&entry.payment, result.clone()));
        }
    }
}

impl Waiter {
    /// Answers the caller with `result`, unless it is a debit whose credits the caller waits for.
    pub(super) fn apply_result(
        self,
        payment: &SignedPayment,
        result: PaymentResult,
    ) -> Option<Debit> {
        if result.status() != PaymentStatus::Debited || self.wait_level == WaitLevel::Debited {
            let _ = self.result.send(result);
            return None;
        }
        self.progress.set_result(result.clone());
        Some(Debit::new(payment.clone(), result, self.result))
    }
}
