//! Pays a batch in rounds. Each first proves what the chain has decided, then checks the keys, the
//! fee and the balance for the remaining rows, and sends them.

use std::{collections::BTreeMap, path::Path, time::Duration};

use anyhow::{Result, bail, ensure};
use futures::StreamExt;
use indicatif::ProgressBar;
use rubicon_client::{
    Client, ClientError, StreamOptions, Submission,
    json::{PaymentJson, ResultJson},
    proto::{PaymentLocator, PaymentResult, PaymentStatus},
};
use rubicon_ledger::{MAX_GAP_SEQUENCE, RuleError};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{
    history::History,
    payments::{RowPayments, SignatureSource},
    results::write_results,
};
use crate::{
    journal::{Attempt, Journal, Step, Terms},
    output::print_json,
    sender_state::{SenderState, list_recovery_epochs},
};

const PAYMENTS_PER_REQUEST: usize = 1024;
const MAX_UNANSWERED_BYTES: u32 = 16 << 20;
const MAX_CONCURRENT_LOOKUPS: usize = 32;
/// Random, so that equal rows of batches with different state directories seldom share a payment id.
const LIFETIME_MS: std::ops::Range<u64> = 240_000..300_000;
const MIN_ROUND_DELAY_MS: u32 = 50;
/// After this long without a result, the payer checks whether the remaining rows can still be paid.
const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// A row's index, and one of its attempts.
type RowAttempt = (usize, Attempt);

pub struct Payer<'a> {
    pub client: &'a Client,
    pub payments: RowPayments<'a>,
    pub journal: Journal,
    pub history: History,
    pub results_path: &'a Path,
    /// The highest fee of one row.
    pub max_fee: u64,
    pub progress: ProgressBar,
    /// How long to go on without a row settling.
    pub timeout: Duration,
    pub last_progress: Instant,
    /// The newest answer that was not final.
    pub last_answer: PaymentResult,
}

/// The rows that are not done, by their next [`Step`].
#[derive(Default)]
struct Plan {
    to_prove: Vec<RowAttempt>,
    to_resend: Vec<RowAttempt>,
    /// Each row's index, and the sequence number that it must keep.
    to_sign: Vec<(usize, Option<u64>)>,
}

impl Plan {
    fn list_unpaid_rows(&self) -> impl Iterator<Item = usize> {
        (self.to_resend.iter().map(|(index, _)| *index))
            .chain(self.to_sign.iter().map(|(index, _)| *index))
    }
}

impl Payer<'_> {
    /// Returns once every row has settled, bounced or failed, or has been printed for `--prepare`.
    pub async fn pay_rows(&mut self) -> Result<()> {
        loop {
            let sender = self.fetch_sender().await?;
            self.journal
                .record_recoveries(&list_recovery_epochs(self.client))?;
            let settled_count = self.journal.state().count_rows(PaymentStatus::Settled);
            self.progress.set_position(settled_count as u64);
            let plan = self.create_plan(&sender);
            let has_unpaid_rows = plan.list_unpaid_rows().next().is_some();
            if plan.to_prove.is_empty() && !has_unpaid_rows {
                return Ok(());
            }
            self.check_deadline()?;
            let mut final_count = self.prove_attempts(&plan.to_prove).await?;
            if final_count == 0 && has_unpaid_rows {
                self.check_plan(&plan, &sender)?;
                self.sign_rows(plan.to_sign, &sender).await?;
                self.history.record_signing(self.journal.state())?;
                let attempts = self.create_plan(&sender).to_resend;
                if let SignatureSource::Deferred { .. } = self.payments.source {
                    return self.print_attempts(&attempts);
                }
                final_count = self.send_attempts(&attempts).await?;
            }
            if final_count == 0 {
                let delay_ms = self.last_answer.retry_after_ms.max(MIN_ROUND_DELAY_MS);
                sleep(Duration::from_millis(delay_ms.into()).min(self.timeout)).await;
            }
        }
    }

    pub fn write_results(&self) -> Result<()> {
        write_results(self.results_path, &self.payments, self.journal.state())
    }

    async fn fetch_sender(&self) -> Result<SenderState> {
        loop {
            match SenderState::fetch(self.client, self.payments.sender).await {
                Err(error)
                    if error.downcast_ref().is_some_and(ClientError::is_retryable)
                        && self.check_deadline().is_ok() =>
                {
                    sleep(STALL_CHECK_INTERVAL).await
                }
                outcome => return outcome,
            }
        }
    }

    fn check_deadline(&self) -> Result<()> {
        ensure!(
            self.last_progress.elapsed() < self.timeout,
            "no row settled for {:?}: {}",
            self.timeout,
            ResultJson::from(&self.last_answer).message
        );
        Ok(())
    }

    fn create_plan(&self, sender: &SenderState) -> Plan {
        let (state, mut plan) = (self.journal.state(), Plan::default());
        for index in 0..self.payments.rows.len() {
            let can_resend = |attempt: &Attempt| {
                let terms = state.get_terms(attempt);
                match self.payments.source {
                    SignatureSource::Deferred { .. } => {
                        attempt.signing_index >= state.earlier_signing_count
                    }
                    _ => {
                        terms
                            .max_fee
                            .is_none_or(|max_fee| max_fee >= sender.config.fee)
                            && self.payments.can_sign(index, attempt.sequence, terms)
                    }
                }
            };
            match state.plan_row(
                index,
                sender.account.next_sequence,
                sender.chain_time_ms,
                can_resend,
            ) {
                Step::Done => {}
                Step::Prove(attempt) => plan.to_prove.push((index, attempt)),
                Step::Resend(attempt) => plan.to_resend.push((index, attempt)),
                Step::Replace(sequence) => plan.to_sign.push((index, Some(sequence))),
                Step::Sign => plan.to_sign.push((index, None)),
            }
        }
        plan.to_prove.sort_by_key(|(_, attempt)| attempt.sequence);
        plan.to_resend.sort_by_key(|(_, attempt)| attempt.sequence);
        plan
    }

    /// Fails if the unpaid rows of `plan` cannot all be paid.
    fn check_plan(&self, plan: &Plan, sender: &SenderState) -> Result<()> {
        let indexes = Vec::from_iter(plan.list_unpaid_rows());
        if indexes.is_empty() {
            return Ok(());
        }
        if let Some((index, attempt)) = plan.to_resend.first() {
            let terms = self.journal.state().get_terms(attempt);
            sender.check_signers(&self.payments.create_unsigned(
                *index,
                attempt.sequence,
                terms,
            )?)?;
        }
        let fee = sender.config.fee;
        sender.check_fee(fee, self.max_fee)?;
        let get_cost =
            |&index: &usize| i128::from(self.payments.rows[index].amount) + i128::from(fee);
        let subject = format!("the {} remaining rows", indexes.len());
        sender.check_balance(&subject, indexes.iter().map(get_cost).sum())
    }

    /// Journals a payment for each of `rows`, and lists it as `unknown` in the results file.
    async fn sign_rows(
        &mut self,
        rows: Vec<(usize, Option<u64>)>,
        sender: &SenderState,
    ) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let config = &sender.config;
        let (lifetime_ms, min_sequence) = match *self.payments.source {
            SignatureSource::Keys(_) => (
                rand::random_range(LIFETIME_MS).min(config.max_payment_lifetime_ms / 2),
                0,
            ),
            SignatureSource::Deferred {
                lifetime_ms,
                min_sequence,
                ..
            } => (lifetime_ms, min_sequence),
            SignatureSource::Files(_) => bail!(
                "for {} rows, the files have no payment that can still execute. Prepare and sign the batch again",
                rows.len()
            ),
        };
        sender.check_lifetime(lifetime_ms)?;
        let terms = Terms {
            expires_at_ms: self.client.estimate_time_ms().await + lifetime_ms,
            max_fee: Some(self.max_fee),
            nonce: Some(rand::random()),
            signers: self.payments.source.list_signers(),
        };
        let first_sequence = (self.journal.state().find_free_sequence())
            .max(sender.account.next_sequence)
            .max(min_sequence);
        let mut free_sequences = first_sequence..u64::MAX;
        let rows = Vec::from_iter(rows.into_iter().map(|(index, sequence)| {
            (
                index,
                sequence
                    .or_else(|| free_sequences.next())
                    .unwrap_or(u64::MAX),
            )
        }));
        if let Some(&(index, sequence)) = rows.iter().max_by_key(|(_, sequence)| sequence) {
            ensure!(
                sequence <= MAX_GAP_SEQUENCE,
                RuleError::SequenceJump(sequence)
            );
            let last_payment = self.payments.create_unsigned(index, sequence, &terms)?;
            last_payment.check_rules()?;
            sender.check_signers(&last_payment)?;
        }
        self.journal.record_signing(terms, rows)?;
        self.write_results()
    }

    fn print_attempts(&self, attempts: &[RowAttempt]) -> Result<()> {
        attempts.iter().try_for_each(|(index, attempt)| {
            let terms = self.journal.state().get_terms(attempt);
            let content = self
                .payments
                .create_content(*index, attempt.sequence, terms);
            print_json(&PaymentJson::prepare_content(
                &self.payments.chain_id,
                &content,
                terms.signers.clone(),
            )?)
        })
    }

    /// Journals the results of decided `attempts`, and returns how many were final. A resend gets
    /// its original result, and is faster than a status query.
    async fn prove_attempts(&mut self, attempts: &[RowAttempt]) -> Result<usize> {
        let (client, payments) = (self.client, self.payments);
        let signings = &self.journal.state().signings.clone();
        let (signed, unsigned): (Vec<_>, Vec<_>) = attempts.iter().partition(|(index, attempt)| {
            let terms = &signings[attempt.signing_index];
            payments.can_sign(*index, attempt.sequence, terms)
        });
        let mut final_count = self.send_attempts(&signed).await?;
        let mut lookups = futures::stream::iter(unsigned)
            .map(|(index, attempt): RowAttempt| async move {
                let payment = payments.create_unsigned(
                    index,
                    attempt.sequence,
                    &signings[attempt.signing_index],
                )?;
                // The next round repeats a query that failed.
                let result = client
                    .get_status(&PaymentLocator::from_payment(&payment))
                    .await;
                Ok(((index, attempt), result.unwrap_or_default()))
            })
            .buffer_unordered(MAX_CONCURRENT_LOOKUPS)
            .ready_chunks(PAYMENTS_PER_REQUEST);
        while let Ok(Some(results)) =
            timeout_at(self.last_progress + self.timeout, lookups.next()).await
        {
            final_count += self.record_results(results.into_iter().collect::<Result<_>>()?)?;
        }
        Ok(final_count)
    }

    /// Sends `attempts` in order, journals their results, and returns how many were final.
    async fn send_attempts(&mut self, attempts: &[RowAttempt]) -> Result<usize> {
        let (mut sender, mut receiver) = self.client.open_stream(StreamOptions {
            max_unanswered_bytes: MAX_UNANSWERED_BYTES,
            ..StreamOptions::default()
        });
        let (payments, signings) = (self.payments, self.journal.state().signings.clone());
        let send_all = async move {
            let mut tags = 0..;
            for chunk in attempts.chunks(PAYMENTS_PER_REQUEST) {
                let submissions = chunk.iter().zip(&mut tags).map(|((index, attempt), tag)| {
                    let terms = &signings[attempt.signing_index];
                    Ok(Submission::new(
                        tag,
                        &payments.create_signed(*index, attempt.sequence, terms)?,
                    ))
                });
                sender.send(submissions.collect::<Result<_>>()?).await?;
                tokio::task::yield_now().await;
            }
            drop(sender);
            std::future::pending().await
        };
        let receive_all = async {
            let mut final_count = 0;
            loop {
                match timeout(STALL_CHECK_INTERVAL, receiver.recv()).await {
                    Ok(Some(results)) => {
                        let results = results
                            .into_iter()
                            .map(|result| (attempts[result.index as usize], result));
                        final_count += self.record_results(results.collect())?;
                        receiver.check_failure()?;
                    }
                    Ok(None) => return Ok(final_count),
                    // A collator holds unfunded payments without an answer. The next round names the cause.
                    Err(_) if self.is_blocked().await => return Ok(final_count),
                    Err(_) => self.check_deadline()?,
                }
            }
        };
        tokio::select! {
            failure = send_all => failure,
            outcome = receive_all => outcome,
        }
    }

    async fn is_blocked(&self) -> bool {
        (SenderState::fetch(self.client, self.payments.sender).await).is_ok_and(|sender| {
            self.check_plan(&self.create_plan(&sender), &sender)
                .is_err()
        })
    }

    /// Returns the number of final results.
    fn record_results(&mut self, results: Vec<(RowAttempt, PaymentResult)>) -> Result<usize> {
        let mut finished: BTreeMap<_, Vec<usize>> = BTreeMap::new();
        for ((index, attempt), result) in results {
            let status = result.status();
            match status.is_final() && status != PaymentStatus::Debited {
                true => finished
                    .entry((attempt.signing_index, status))
                    .or_default()
                    .push(index),
                false => self.last_answer = result,
            }
        }
        let final_count = finished.values().map(Vec::len).sum();
        for ((signing_index, status), indexes) in finished {
            if status == PaymentStatus::Settled {
                self.progress.inc(indexes.len() as u64);
            }
            if status.is_debited() || signing_index < self.journal.state().earlier_signing_count {
                self.last_progress = Instant::now();
            }
            self.journal
                .record_finished(signing_index, indexes, status)?;
        }
        Ok(final_count)
    }
}
