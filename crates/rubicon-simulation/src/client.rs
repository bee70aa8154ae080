//! Clients: one ordered stream per shard, and a status poller. They check that a final answer
//! never changes.
//!
//! They order, resend and prove payments with the SDK's [`SendQueue`] and [`Verifier`].
//! They call admission directly, so they also reach a former owner that is cut off from its peers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use rubicon_admission::{Admission, PaymentQuery, ResultBatch};
use rubicon_audit::{AnswerStatus, ClientAnswer};
use rubicon_client::evidence::{CreditTracker, Evidence, VerifiedEvidence};
use rubicon_client::proto::{PaymentResult, PaymentStatus, Reason};
use rubicon_client::{Predecessors, SendQueue, Submission, Verifier};
use rubicon_ledger::{PaymentsApplication, SignedPayment};
use rubicon_types::{Address, ShardId, TICK_MS, decode};

use crate::{Cluster, TestChain, Traffic};

pub(crate) const CALL_TIMEOUT: Duration = Duration::from_millis(500);
pub(crate) const FLUSH_INTERVAL_MS: u64 = 40;
/// A stream with outstanding payments and no result for this long is replaced.
const STREAM_TIMEOUT_MS: u64 = 3_000;
const MIN_RETRY_DELAY_MS: u64 = 300;
const STATUS_POLL_INTERVAL_MS: u64 = 100;

/// Identifies a submitted payment.
pub type PaymentIndex = usize;

/// The submitted payments and their answers.
pub struct Clients {
    pub(crate) state: Mutex<ClientState>,
    pub(crate) verifier: Verifier,
    /// The debited payments that await their credits.
    pub(crate) credits: Mutex<CreditTracker<PaymentIndex>>,
}

#[derive(Default)]
pub(crate) struct ClientState {
    pub(crate) payments: Vec<TrackedPayment>,
    pub(crate) next_sequences: BTreeMap<Address, u64>,
    pub(crate) traffic: Option<Traffic>,
    /// The furthest that any node's clock has been ahead of the clients'.
    pub(crate) max_clock_offset_ms: u64,
    /// The payments that await a result on a stream.
    unanswered: BTreeSet<PaymentIndex>,
    /// Those of them that are in no send queue, with the earliest time to queue each.
    unqueued: BTreeMap<PaymentIndex, u64>,
}

pub(crate) struct TrackedPayment {
    payment: SignedPayment,
    shard: ShardId,
    is_forged: bool,
    /// The final answer, and when it first arrived.
    answer: Option<(PaymentResult, u64)>,
}

impl TrackedPayment {
    /// Returns the result that `verified` proves, which must have the status of `reported`.
    fn derive_result(
        &self,
        reported: &PaymentResult,
        verified: &VerifiedEvidence,
    ) -> Option<PaymentResult> {
        let proved = verified.decide_payment(&self.payment)?;
        assert_eq!(
            proved.status(),
            reported.status(),
            "payment {}",
            self.payment.id()
        );
        Some(proved)
    }

    pub(crate) fn record_answer(&mut self, result: &PaymentResult, received_at_ms: u64) {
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
    pub(crate) fn new(chain: &TestChain) -> Self {
        Self {
            state: Mutex::default(),
            verifier: Verifier::new(chain.genesis.clone()),
            credits: Mutex::new(CreditTracker::new(chain.parameters.shard_count)),
        }
    }

    /// Returns the final answer to a payment, if it has one.
    pub fn get_answer(&self, index: PaymentIndex) -> Option<PaymentStatus> {
        self.state.lock().payments[index]
            .answer
            .as_ref()
            .map(|(result, _)| result.status())
    }

    /// Returns the number of payments that have `status` as their final answer.
    pub fn count_answers(&self, status: PaymentStatus) -> usize {
        let state = self.state.lock();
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
        self.credits.lock().is_empty() && self.state.lock().unanswered.is_empty()
    }

    /// Sends an earlier payment again, unless it still awaits a result.
    pub fn resend_payment(&self, index: PaymentIndex) {
        let mut state = self.state.lock();
        if state.unanswered.insert(index) {
            state.unqueued.insert(index, 0);
        }
    }

    /// Moves the payments of `shard` that are due at `now_ms` to `queue`.
    fn queue_payments(&self, shard: ShardId, queue: &mut SendQueue, now_ms: u64) {
        // Even shards cover the SDK's default of `resends_under_load`, and odd ones its opposite.
        let is_retained = shard.0.is_multiple_of(2);
        let ClientState {
            payments, unqueued, ..
        } = &mut *self.state.lock();
        let is_due =
            |index: &usize, due_ms: &mut u64| payments[*index].shard == shard && *due_ms <= now_ms;
        for (index, _) in unqueued.extract_if(.., is_due) {
            queue.push_submission(
                Submission::new(index as u64, &payments[index].payment),
                is_retained,
            );
        }
    }

    fn verify_evidence(&self, evidence: &Evidence) -> VerifiedEvidence {
        (self.verifier.verify_evidence(evidence)).expect("the server is honest")
    }

    pub(crate) fn add_payment(
        &self,
        chain: &TestChain,
        payment: SignedPayment,
        is_forged: bool,
    ) -> PaymentIndex {
        let mut state = self.state.lock();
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
        state.unanswered.insert(index);
        state.unqueued.insert(index, 0);
        index
    }

    pub(crate) fn list_answers(&self, shard: ShardId) -> Vec<ClientAnswer> {
        let state = self.state.lock();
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
        let state = self.state.lock();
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
            .iter()
            .take(3)
            .map(describe_payment)
            .collect();
        format!(
            "all credits are decided: {}; {} unanswered payments: {oldest:#?}",
            self.credits.lock().is_empty(),
            state.unanswered.len()
        )
    }
}

impl Cluster {
    pub(crate) fn start_clients(&self) {
        for shard in self.chain.list_shards() {
            let cluster = self.clone();
            self.runtime.spawn("client", async move {
                let mut queue = SendQueue::new(cluster.chain.chain_id, Predecessors::default());
                // Random choices could try one silent collator many times in a row.
                for turn in cluster.draw_number(0..=255) as usize.. {
                    cluster.run_stream(shard, turn, &mut queue).await;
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
    pub(crate) fn choose_admission(
        &self,
        shard: ShardId,
    ) -> Option<Admission<PaymentsApplication>> {
        let node = self.get_node(self.choose_item(&self.chain.list_collators(shard)))?;
        node.admissions.find_admission(shard)
    }

    /// Sends the unanswered payments of `shard` in order to the collator whose `turn` it is, and returns when the stream fails.
    async fn run_stream(&self, shard: ShardId, turn: usize, queue: &mut SendQueue) -> Option<()> {
        let (runtime, collators) = (&self.runtime, self.chain.list_collators(shard));
        let collator = collators[turn % collators.len()];
        let admission = self.get_node(collator)?.admissions.find_admission(shard)?;
        let (mut sender, mut receiver) = runtime
            .timeout(CALL_TIMEOUT, admission.open_session(0))
            .await?
            .ok()?;
        queue.start_call();
        let (mut sent_count, mut in_flight) = (0, BTreeSet::new());
        let (mut last_progress_ms, mut last_round_ms) = (runtime.now_ms(), runtime.now_ms());
        while runtime.now_ms() < last_progress_ms + STREAM_TIMEOUT_MS {
            self.clients.queue_payments(shard, queue, runtime.now_ms());
            if !queue.has_held() || runtime.now_ms() >= last_round_ms + TICK_MS {
                queue.start_round();
                last_round_ms = runtime.now_ms();
            }
            while queue.has_unsent() {
                let request = queue.take_request();
                in_flight.extend((sent_count..).take(request.payments.len()));
                sent_count += request.payments.len() as u64;
                runtime
                    .timeout(CALL_TIMEOUT, sender.submit_request(request))
                    .await?
                    .ok()?;
            }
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
            let verified = self.clients.verify_evidence(&evidence);
            if in_flight.is_empty() || !results.is_empty() {
                last_progress_ms = runtime.now_ms();
            }
            for result in results {
                assert!(
                    in_flight.remove(&result.index),
                    "submission {} has a second result: {result:?}",
                    result.index
                );
                self.events.count_event(format!(
                    "result {:?} {:?}",
                    result.status(),
                    result.reason()
                ));
                if let Some(submission) = queue.apply_result(&result) {
                    self.handle_result(submission.tag as usize, &result, &verified);
                }
            }
        }
        None
    }

    /// Handles a result that the send queue has passed on, as a caller of the SDK would.
    fn handle_result(
        &self,
        index: PaymentIndex,
        result: &PaymentResult,
        verified: &VerifiedEvidence,
    ) {
        let now_ms = self.runtime.now_ms();
        let mut state = self.clients.state.lock();
        let tracked = &mut state.payments[index];
        // An honest collator's report must be true even if its evidence is missing.
        tracked.record_answer(result, now_ms);
        let is_answered = match (result.status(), result.reason()) {
            (PaymentStatus::Refused, Reason::BadSignature) => {
                // A listed signer may have been replaced. The audit checks those that blocks contain.
                assert!(
                    tracked.is_forged
                        || tracked.payment.has_signer_list()
                        || tracked.payment.action().get_delegated_counter().is_some(),
                    "payment {} has a valid signature",
                    tracked.payment.id()
                );
                true
            }
            (PaymentStatus::Refused, reason) => {
                tracing::info!(?reason, "payment refused");
                false
            }
            (status, _) => match tracked.derive_result(result, verified) {
                Some(proved) if status == PaymentStatus::Debited => {
                    tracked.record_answer(&proved, now_ms);
                    self.clients
                        .credits
                        .lock()
                        .add_debit(index, &tracked.payment, proved);
                    true
                }
                proved => proved.is_some() || !status.is_final(),
            },
        };
        if is_answered {
            state.unanswered.remove(&index);
        } else {
            let delay_ms = MIN_RETRY_DELAY_MS.max(result.retry_after_ms.into());
            state.unqueued.insert(index, now_ms + delay_ms);
        }
    }

    /// Asks owners and standbys about random payments, mostly recent ones.
    async fn poll_statuses(self) {
        loop {
            self.sleep_ms(STATUS_POLL_INTERVAL_MS).await;
            let payment_count = self.clients.state.lock().payments.len() as u64;
            let max_age = self.choose_item(&[50, 500, u64::MAX]).min(payment_count);
            if max_age > 0 {
                self.poll_status((payment_count - self.draw_number(1..=max_age)) as usize)
                    .await;
            }
        }
    }

    async fn poll_status(&self, index: PaymentIndex) -> Option<()> {
        let (payment, shard) = {
            let tracked = &self.clients.state.lock().payments[index];
            (tracked.payment.clone(), tracked.shard)
        };
        let query = if self.draw_percent(50) {
            PaymentQuery::Id(*payment.id())
        } else {
            PaymentQuery::Payment(payment)
        };
        let admission = self.choose_admission(shard)?;
        let result = self
            .runtime
            .timeout(CALL_TIMEOUT, admission.prove_status(&query))
            .await?
            .ok()?;
        let evidence = decode(&result.evidence).unwrap_or_default();
        let verified = self.clients.verify_evidence(&evidence);
        let tracked = &mut self.clients.state.lock().payments[index];
        tracked.record_answer(&result, self.runtime.now_ms());
        // An expired payment's sequence number can be used while its sender's account is being read.
        let needs_proof = matches!(
            result.status(),
            PaymentStatus::Debited | PaymentStatus::Failed | PaymentStatus::Superseded
        );
        assert!(
            tracked.derive_result(&result, &verified).is_some() || !needs_proof,
            "{result:?} has no evidence"
        );
        Some(())
    }
}
