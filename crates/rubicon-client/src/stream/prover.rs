//! The task that turns a lane's answers into proved results.
//!
//! A response's own evidence usually decides all of its payments. The others are looked up on every
//! server, beside the remaining results.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use rubicon_ledger::SignedPayment;
use rubicon_types::{decode, encode};
use tokio::{sync::mpsc, time::Instant};

use super::{Capacity, EvidenceBudget, ResultBatch, Submission};
use crate::{
    Client,
    evidence::VerifiedEvidence,
    proto::{PaymentResult, PaymentStatus, Reason, SubmitResponse, WaitLevel},
    settlement::Settler,
    status::Lookup,
};
use rubicon_api::Refusal;

const MAX_CONCURRENT_LOOKUPS: usize = 64;
/// A payment that has queued for longer is not looked up.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(5);
/// Keeps a gateway's responses below the 4 MiB that gRPC clients accept by default.
const MAX_RESULTS_PER_BATCH: usize = 4096;

/// One response of a server.
pub(super) struct Answers {
    /// Each submission with its refusal, or `None` if the server reported any other status.
    pub reports: Vec<(Submission, Option<Refusal>)>,
    pub evidence: Bytes,
    pub capacity: Capacity,
}

/// What is kept of a submission until its result is delivered.
#[derive(Clone, Copy)]
struct Ticket {
    tag: u64,
    byte_count: usize,
    wait_level: WaitLevel,
}

pub(super) struct Prover {
    client: Client,
    results: mpsc::UnboundedSender<ResultBatch>,
    /// What the payments without a delivered result occupy.
    capacity: Capacity,
    evidence_budget: EvidenceBudget,
    settler: Settler<Ticket>,
    queued_lookups: VecDeque<(Ticket, SignedPayment, Instant)>,
    lookups: FuturesUnordered<BoxFuture<'static, (Ticket, Lookup)>>,
}

impl Prover {
    pub fn new(
        client: Client,
        results: mpsc::UnboundedSender<ResultBatch>,
        evidence_budget: EvidenceBudget,
    ) -> Self {
        Self {
            settler: Settler::new(client.clone()),
            client,
            results,
            capacity: Capacity::default(),
            evidence_budget,
            queued_lookups: VecDeque::new(),
            lookups: FuturesUnordered::new(),
        }
    }

    /// Ends once `answers` is closed and every result delivered, or the results' receiver is dropped.
    pub async fn run(mut self, mut answers: mpsc::Receiver<Answers>) {
        let mut is_open = true;
        while is_open || !self.lookups.is_empty() || !self.settler.is_empty() {
            tokio::select! {
                answers = answers.recv(), if is_open => match answers {
                    Some(answers) => {
                        let verified = verify_evidence(&self.client, &answers.evidence).await;
                        self.apply_answers(answers, verified);
                    }
                    None => is_open = false,
                },
                Some((ticket, lookup)) = self.lookups.next() => self.apply_lookup(ticket, lookup),
                settled = self.settler.receive_results() => self.deliver_results(settled, Bytes::new()),
                () = self.results.closed() => return,
            }
            self.start_lookups();
        }
    }

    fn apply_answers(&mut self, answers: Answers, verified: Option<VerifiedEvidence>) {
        self.capacity.merge(answers.capacity);
        let (mut results, now) = (Vec::new(), Instant::now());
        let mut tickets = Vec::with_capacity(answers.reports.len());
        let mut encodings = Vec::with_capacity(answers.reports.len());
        for (submission, refusal) in answers.reports {
            let ticket = Ticket {
                tag: submission.tag,
                byte_count: submission.count_bytes(),
                wait_level: submission.wait_level,
            };
            if let Some(refusal) = refusal {
                results.push((ticket, refusal.into()));
                continue;
            }
            tickets.push(ticket);
            encodings.push(submission.payment);
        }
        let payments = SignedPayment::decode_many(self.client.chain_id(), encodings);
        for (ticket, payment) in tickets.into_iter().zip(payments) {
            let Ok(payment) = payment else {
                results.push((ticket, PaymentResult::from_refusal(Reason::Malformed)));
                continue;
            };
            match verified
                .as_ref()
                .and_then(|verified| verified.decide_payment(&payment))
            {
                Some(result) => results.extend(self.apply_decision(ticket, &payment, result)),
                None => self.queued_lookups.push_back((ticket, payment, now)),
            }
        }
        self.deliver_results(
            results,
            verified.map(|_| answers.evidence).unwrap_or_default(),
        );
    }

    /// Returns the result, unless it has to wait for the payment's credits.
    fn apply_decision(
        &mut self,
        ticket: Ticket,
        payment: &SignedPayment,
        result: PaymentResult,
    ) -> Option<(Ticket, PaymentResult)> {
        if result.status() == PaymentStatus::Debited && ticket.wait_level == WaitLevel::Settled {
            self.settler.add_debit(ticket, payment, result);
            return None;
        }
        Some((ticket, result))
    }

    fn start_lookups(&mut self) {
        let mut unproved = Vec::new();
        while self.lookups.len() < MAX_CONCURRENT_LOOKUPS
            && let Some((ticket, payment, queued_at)) = self.queued_lookups.pop_front()
        {
            if queued_at.elapsed() > MAX_QUEUE_TIME {
                unproved.push((ticket, PaymentResult::report_unproved()));
                continue;
            }
            let client = self.client.clone();
            self.lookups.push(Box::pin(async move {
                (ticket, client.prove_submission(&payment).await)
            }));
        }
        self.deliver_results(unproved, Bytes::new());
    }

    fn apply_lookup(&mut self, ticket: Ticket, lookup: Lookup) {
        match lookup {
            Lookup::Decided(decision) => {
                let result = self.apply_decision(ticket, &decision.payment, decision.result);
                self.deliver_results(Vec::from_iter(result), encode(&decision.evidence).into());
            }
            Lookup::Undecided(result) => self.deliver_results(vec![(ticket, result)], Bytes::new()),
        }
    }

    fn deliver_results(&mut self, results: Vec<(Ticket, PaymentResult)>, evidence: Bytes) {
        let mut remaining = results.into_iter();
        while remaining.len() > 0 {
            let mut byte_count = 0;
            let results =
                remaining
                    .by_ref()
                    .take(MAX_RESULTS_PER_BATCH)
                    .map(|(ticket, mut result)| {
                        if result.status() == PaymentStatus::Unknown {
                            // A stream's clients expect a refusal whenever they have to resend.
                            result.set_status(PaymentStatus::Refused);
                        }
                        byte_count += ticket.byte_count;
                        PaymentResult {
                            index: ticket.tag,
                            id: Bytes::new(),
                            ..result
                        }
                    });
            let mut response = SubmitResponse {
                results: results.collect(),
                evidence: Bytes::new(),
            };
            let excess_bytes = evidence.len().saturating_sub(byte_count);
            let reservation = self.evidence_budget.reserve_bytes(excess_bytes);
            if reservation.is_some() {
                response.evidence = evidence.clone();
            }
            let capacity = self.capacity.split(byte_count);
            let epoch = self.client.get_restart_epoch();
            let _ = self.results.send((response, epoch, capacity, reservation));
        }
    }
}

async fn verify_evidence(client: &Client, evidence: &[u8]) -> Option<VerifiedEvidence> {
    if evidence.is_empty() {
        return None;
    }
    client
        .verify_with(|verifier| verifier.verify_evidence(&decode(evidence)?))
        .await
        .ok()
}
