//! Clients: one ordered stream per shard, and a status poller. They check that a final answer
//! never changes.
//!
//! They call admission directly, so they also reach a former owner that is cut off from its peers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use rubicon_admission::{Admission, PaymentQuery, ResultBatch};
use rubicon_audit::{AnswerStatus, ClientAnswer};
use rubicon_client::evidence::Evidence;
use rubicon_client::proto::{PaymentResult, PaymentStatus, Reason};
use rubicon_ledger::SignedPayment;
use rubicon_types::{Address, ShardId, decode};

use crate::{Cluster, TestChain, Traffic, proofs};

const CALL_TIMEOUT: Duration = Duration::from_millis(500);
const FLUSH_INTERVAL_MS: u64 = 40;
/// A stream with outstanding payments and no result for this long is replaced.
const STREAM_TIMEOUT_MS: u64 = 3_000;
const MIN_RETRY_DELAY_MS: u64 = 300;
const STATUS_POLL_INTERVAL_MS: u64 = 100;

/// Identifies a submitted payment.
pub type PaymentIndex = usize;

/// The submitted payments and their answers.
#[derive(Default)]
pub struct Clients(pub(crate) Mutex<ClientState>);

#[derive(Default)]
pub(crate) struct ClientState {
    pub(crate) payments: Vec<TrackedPayment>,
    pub(crate) next_sequences: BTreeMap<Address, u64>,
    pub(crate) traffic: Option<Traffic>,
    /// The furthest that any node's clock has been ahead of the clients'.
    pub(crate) max_clock_offset_ms: u64,
    /// The payments that await a result on a stream, with the earliest time to send each.
    unanswered: BTreeMap<PaymentIndex, u64>,
    /// The debited payments that await their credits.
    unsettled: BTreeMap<PaymentIndex, PaymentResult>,
}

pub(crate) struct TrackedPayment {
    payment: SignedPayment,
    shard: ShardId,
    is_forged: bool,
    /// The final answer, and when it first arrived.
    answer: Option<(PaymentResult, u64)>,
}

impl TrackedPayment {
    /// Returns whether `evidence` decides the payment. If so, it must agree with `result`, which
    /// gets its logical time.
    fn check_evidence(&self, result: &mut PaymentResult, evidence: &Evidence) -> bool {
        let Some((status, lt)) = proofs::derive_status(evidence, &self.payment) else {
            return false;
        };
        assert_eq!(status, result.status(), "payment {}", self.payment.id());
        result.logical_time = lt;
        true
    }

    fn record_answer(&mut self, result: &PaymentResult, received_at_ms: u64) {
        use PaymentStatus::{Bounced, Debited, Expired, Failed, Settled, Superseded};
        let status = result.status();
        if !matches!(
            status,
            Debited | Settled | Bounced | Failed | Expired | Superseded
        ) {
            return;
        }
        if let Some((previous, _)) = &self.answer {
            let is_consistent = match (previous.status(), status) {
                (Debited | Settled, Debited | Settled)
                | (Debited | Bounced, Debited | Bounced)
                | (Failed, Failed) => {
                    (previous.height, previous.master_height, previous.reason)
                        == (result.height, result.master_height, result.reason)
                }
                (previous_status, _) => previous_status == status,
            };
            assert!(
                is_consistent,
                "the final answer to payment {} changed from {previous:?} to {result:?}",
                self.payment.id()
            );
            if previous.status() != Debited {
                return;
            }
        }
        self.answer = Some((result.clone(), received_at_ms));
    }
}

impl Clients {
    /// Returns the final answer to a payment, if it has one.
    pub fn get_answer(&self, index: PaymentIndex) -> Option<PaymentStatus> {
        self.0.lock().payments[index]
            .answer
            .as_ref()
            .map(|(result, _)| result.status())
    }

    /// Returns the number of payments that have `status` as their final answer.
    pub fn count_answers(&self, status: PaymentStatus) -> usize {
        let state = self.0.lock();
        let answers = state
            .payments
            .iter()
            .filter_map(|tracked| tracked.answer.as_ref());
        answers
            .filter(|(result, _)| result.status() == status)
            .count()
    }

    /// Returns whether no payment awaits a result.
    pub fn is_idle(&self) -> bool {
        let state = self.0.lock();
        state.unanswered.is_empty() && state.unsettled.is_empty()
    }

    /// Sends an earlier payment again, unless it still awaits a result.
    pub fn resend_payment(&self, index: PaymentIndex) {
        self.0.lock().unanswered.entry(index).or_default();
    }

    pub(crate) fn add_payment(
        &self,
        chain: &TestChain,
        payment: SignedPayment,
        is_forged: bool,
    ) -> PaymentIndex {
        let mut state = self.0.lock();
        let (index, shard) = (
            state.payments.len(),
            payment.sender().shard(chain.parameters.shard_count),
        );
        state.payments.push(TrackedPayment {
            payment,
            shard,
            is_forged,
            answer: None,
        });
        state.unanswered.insert(index, 0);
        index
    }

    pub(crate) fn list_answers(&self, shard: ShardId) -> Vec<ClientAnswer> {
        let state = self.0.lock();
        let convert_answer = |tracked: &TrackedPayment| {
            if tracked.is_forged {
                return Some(ClientAnswer::new(
                    &tracked.payment,
                    AnswerStatus::Forged,
                    u64::MAX,
                ));
            }
            let (result, received_at_ms) = tracked.answer.as_ref()?;
            let status = match result.status() {
                PaymentStatus::Failed => AnswerStatus::Failed,
                PaymentStatus::Expired => AnswerStatus::Expired,
                PaymentStatus::Superseded => AnswerStatus::Superseded,
                PaymentStatus::Settled => AnswerStatus::Settled,
                PaymentStatus::Bounced => AnswerStatus::Bounced,
                _ => AnswerStatus::Debited,
            };
            Some(ClientAnswer::new(
                &tracked.payment,
                status,
                received_at_ms + state.max_clock_offset_ms,
            ))
        };
        state
            .payments
            .iter()
            .filter(|tracked| tracked.shard == shard)
            .filter_map(convert_answer)
            .collect()
    }

    pub(crate) fn describe_unanswered(&self) -> String {
        let state = self.0.lock();
        let describe_payment = |index: &PaymentIndex| {
            let TrackedPayment {
                payment,
                shard,
                answer,
                ..
            } = &state.payments[*index];
            let (sequence, expires_at_ms) = (payment.sequence(), payment.expires_at_ms());
            format!(
                "payment {index} of shard {shard}: sequence {sequence}, expires at {expires_at_ms}, {answer:?}"
            )
        };
        let oldest: Vec<_> = state
            .unanswered
            .keys()
            .chain(state.unsettled.keys())
            .take(3)
            .map(describe_payment)
            .collect();
        format!(
            "{} unanswered payments: {oldest:#?}",
            state.unanswered.len() + state.unsettled.len()
        )
    }
}

impl Cluster {
    pub(crate) fn start_clients(&self) {
        for shard in self.chain.list_shards() {
            let cluster = self.clone();
            self.runtime.spawn("client", async move {
                loop {
                    cluster.run_stream(shard).await;
                    cluster.sleep_ms(FLUSH_INTERVAL_MS).await;
                }
            });
        }
        self.runtime
            .spawn("settlement", self.clone().settle_payments());
        self.runtime
            .spawn("status_poller", self.clone().poll_statuses());
        self.runtime
            .spawn("traffic", self.clone().generate_traffic());
    }

    /// Returns the admission of a random collator of `shard`, if that collator is running.
    pub(crate) fn choose_admission(&self, shard: ShardId) -> Option<Admission> {
        let node = self.get_node(self.choose_item(&self.chain.list_collators(shard)))?;
        node.admissions
            .into_iter()
            .find(|admission| admission.shard().shard() == shard)
    }

    /// Sends the unanswered payments of `shard` in order, and returns when the stream fails.
    async fn run_stream(&self, shard: ShardId) -> Option<()> {
        let runtime = &self.runtime;
        let admission = self.choose_admission(shard)?;
        let (mut sender, mut receiver) = runtime
            .timeout(CALL_TIMEOUT, admission.open_session(0))
            .await?
            .ok()?;
        let (mut sent, mut in_flight) = (Vec::new(), BTreeSet::new());
        let mut last_progress_ms = runtime.now_ms();
        while runtime.now_ms() < last_progress_ms + STREAM_TIMEOUT_MS {
            let mut batch = Vec::new();
            {
                let state = self.clients.0.lock();
                for (index, send_at_ms) in &state.unanswered {
                    let tracked = &state.payments[*index];
                    if tracked.shard == shard
                        && *send_at_ms <= runtime.now_ms()
                        && in_flight.insert(*index)
                    {
                        sent.push(*index);
                        batch.push(tracked.payment.as_bytes().clone());
                    }
                }
            }
            runtime
                .timeout(CALL_TIMEOUT, sender.submit_payments(batch))
                .await?
                .ok()?;
            let results = runtime
                .timeout(
                    Duration::from_millis(FLUSH_INTERVAL_MS),
                    receiver.receive_results(),
                )
                .await;
            let ResultBatch {
                results,
                evidence_request,
            } = results.transpose().ok()?.flatten().unwrap_or_default();
            let evidence = runtime
                .timeout(CALL_TIMEOUT, admission.prove_results(evidence_request))
                .await?;
            proofs::assert_valid(&evidence);
            if in_flight.is_empty() || !results.is_empty() {
                last_progress_ms = runtime.now_ms();
            }
            for result in results {
                let index = sent[result.index as usize];
                assert!(
                    in_flight.remove(&index),
                    "submission {} has a second result: {result:?}",
                    result.index
                );
                self.handle_result(index, result, &evidence);
            }
        }
        None
    }

    fn handle_result(&self, index: PaymentIndex, mut result: PaymentResult, evidence: &Evidence) {
        self.events.count_event(format!(
            "result {:?} {:?}",
            result.status(),
            result.reason()
        ));
        let now_ms = self.runtime.now_ms();
        let mut state = self.clients.0.lock();
        let tracked = &mut state.payments[index];
        tracked.record_answer(&result, now_ms);
        // Another payment in the same batch may supersede a refused one.
        let is_proved = result.status() != PaymentStatus::Refused
            && tracked.check_evidence(&mut result, evidence);
        let is_bad_signature = result.reason() == Reason::BadSignature;
        assert!(
            tracked.is_forged || !is_bad_signature,
            "payment {} has a valid signature",
            tracked.payment.id()
        );
        let is_debited = result.status() == PaymentStatus::Debited;
        if (result.status() == PaymentStatus::Refused && !is_bad_signature)
            || (is_debited && !is_proved)
        {
            state.unanswered.insert(
                index,
                now_ms + MIN_RETRY_DELAY_MS.max(result.retry_after_ms.into()),
            );
        } else {
            state.unanswered.remove(&index);
            state
                .unsettled
                .extend(is_debited.then_some((index, result)));
        }
    }

    async fn settle_payments(self) {
        loop {
            self.sleep_ms(FLUSH_INTERVAL_MS).await;
            let indexes: Vec<_> = self.clients.0.lock().unsettled.keys().copied().collect();
            futures::future::join_all(indexes.into_iter().map(|index| self.settle_payment(index)))
                .await;
        }
    }

    async fn settle_payment(&self, index: PaymentIndex) -> Option<()> {
        let (payment, mut result) = {
            let state = self.clients.0.lock();
            (
                state.payments[index].payment.clone(),
                state.unsettled[&index].clone(),
            )
        };
        result.set_status(self.prove_credits(&payment, &result, CALL_TIMEOUT).await?);
        self.events
            .count_event(format!("result {:?} None", result.status()));
        let mut state = self.clients.0.lock();
        state.payments[index].record_answer(&result, self.runtime.now_ms());
        state.unsettled.remove(&index).map(drop)
    }

    /// Asks owners and standbys about random payments, mostly recent ones.
    async fn poll_statuses(self) {
        loop {
            self.sleep_ms(STATUS_POLL_INTERVAL_MS).await;
            let payment_count = self.clients.0.lock().payments.len() as u64;
            let max_age = self.choose_item(&[50, 500, u64::MAX]).min(payment_count);
            if max_age > 0 {
                self.poll_status((payment_count - self.draw_number(1..=max_age)) as usize)
                    .await;
            }
        }
    }

    async fn poll_status(&self, index: PaymentIndex) -> Option<()> {
        let (payment, shard) = {
            let tracked = &self.clients.0.lock().payments[index];
            (tracked.payment.clone(), tracked.shard)
        };
        let query = if self.draw_percent(50) {
            PaymentQuery::Id(*payment.id())
        } else {
            PaymentQuery::Payment(payment)
        };
        let admission = self.choose_admission(shard)?;
        let mut result = self
            .runtime
            .timeout(CALL_TIMEOUT, admission.prove_status(&query))
            .await?
            .ok()?;
        let evidence = decode(&result.evidence).unwrap_or_default();
        proofs::assert_valid(&evidence);
        let tracked = &mut self.clients.0.lock().payments[index];
        tracked.record_answer(&result, self.runtime.now_ms());
        // An expired payment's sequence number can be used while its sender's account is being read.
        let needs_proof = matches!(
            result.status(),
            PaymentStatus::Debited | PaymentStatus::Failed | PaymentStatus::Superseded
        );
        assert!(
            tracked.check_evidence(&mut result, &evidence) || !needs_proof,
            "{result:?} has no evidence"
        );
        Some(())
    }
}
