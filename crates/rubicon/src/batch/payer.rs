//! Pays a batch in rounds. A row gets a new payment only after a proof has ruled out its last.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, bail, ensure};
use indicatif::ProgressBar;
use rubicon_client::{
    Client, StreamOptions, Submission,
    json::ResultJson,
    proto::{PaymentResult, PaymentStatus},
};
use rubicon_ledger::{Account, AccountSigner, Action, PaymentContent, Recipient, SignedPayment};
use rubicon_types::Address;
use tokio::time::Instant;

use super::{
    history::History,
    journal::{Attempt, Journal},
};
use crate::spreadsheet::Row;

const PAYMENTS_PER_REQUEST: usize = 1024;
const MAX_UNANSWERED_BYTES: u32 = 16 << 20;
/// Random, so that equal rows of two concurrent batches do not share a payment id.
const LIFETIME_MS: std::ops::Range<u64> = 240_000..300_000;
const MIN_ROUND_DELAY_MS: u32 = 50;

pub struct Payer<'a> {
    pub client: &'a Client,
    pub signer: &'a AccountSigner,
    pub rows: &'a [Row],
    pub journal: Journal,
    pub history: History,
    pub progress: ProgressBar,
    /// How long to go on without a row settling.
    pub timeout: Duration,
}

/// The answers of a round that were not final.
#[derive(Default)]
struct Undecided {
    last_answer: Option<PaymentResult>,
    retry_after_ms: u32,
}

impl Payer<'_> {
    /// Returns once every row has settled, bounced or failed.
    pub async fn pay_rows(&mut self) -> Result<()> {
        let settled_count = self.journal.state().count_rows(PaymentStatus::Settled);
        self.progress.set_position(settled_count as u64);
        let mut deadline = Instant::now() + self.timeout;
        // A row that fails for lack of funds is tried again by the next run, not in a loop.
        let mut is_signed_by_this_run = vec![false; self.rows.len()];
        loop {
            let mut indexes =
                self.select_rows(|attempt| attempt.is_none_or(|attempt| attempt.is_unpaid()));
            indexes.retain(|&index| {
                !(is_signed_by_this_run[index] && self.has_status(index, PaymentStatus::Failed))
            });
            for &index in &indexes {
                is_signed_by_this_run[index] = true;
            }
            self.sign_rows(indexes).await?;
            let mut indexes = self.select_rows(|attempt| {
                attempt.is_some_and(|attempt| attempt.status == PaymentStatus::Unknown)
            });
            if indexes.is_empty() {
                return Ok(());
            }
            indexes.sort_by_key(|&index| {
                self.journal.attempts()[index].map(|attempt| attempt.sequence)
            });
            self.history.record_signing(self.journal.state())?;
            let undecided = self.send_rows(indexes, &mut deadline).await?;
            if Instant::now() >= deadline {
                let answer = ResultJson::from(&undecided.last_answer.unwrap_or_default());
                bail!("no row settled for {:?}: {}", self.timeout, answer.message);
            }
            if undecided.last_answer.is_some() {
                let delay_ms = undecided.retry_after_ms.max(MIN_ROUND_DELAY_MS);
                tokio::time::sleep(Duration::from_millis(delay_ms.into())).await;
            }
        }
    }

    fn select_rows(&self, predicate: impl Fn(Option<Attempt>) -> bool) -> Vec<usize> {
        let attempts = self.journal.attempts();
        (0..attempts.len())
            .filter(|&index| predicate(attempts[index]))
            .collect()
    }

    fn has_status(&self, index: usize, status: PaymentStatus) -> bool {
        self.journal.attempts()[index].is_some_and(|attempt| attempt.status == status)
    }

    /// Checks the balance, and journals a new sequence number for each of the rows.
    async fn sign_rows(&mut self, indexes: Vec<usize>) -> Result<()> {
        if indexes.is_empty() {
            return Ok(());
        }
        let sender = self.signer.address();
        let account = self.client.allow_stale(true).get_account(&sender).await?;
        let config = self.client.fetch_config().await?;
        // The journal binds the batch to its signers, so wrong keys must fail before it is written.
        ensure!(
            !account.exists
                || self
                    .signer
                    .can_sign_for(&Account::from_bytes(&account.account)?),
            "the keys of --from are not enough of the current keys of {sender}"
        );
        let get_cost =
            |&index: &usize| u128::from(self.rows[index].amount) + u128::from(config.fee);
        let cost: u128 = indexes.iter().map(get_cost).sum();
        ensure!(
            cost <= account.balance.into(),
            "the {} unpaid rows cost {cost} with fees, but the balance of {sender} is {}",
            indexes.len(),
            account.balance
        );
        let first_sequence = (self.journal.attempts().iter().flatten())
            .filter(|attempt| attempt.status == PaymentStatus::Unknown)
            .map(|attempt| attempt.sequence.saturating_add(1))
            .fold(account.next_sequence, u64::max);
        let lifetime_ms = rand::random_range(LIFETIME_MS).min(config.max_payment_lifetime_ms / 2);
        let expires_at_ms = self.client.estimate_time_ms().await + lifetime_ms;
        self.journal
            .record_signed(indexes, first_sequence, expires_at_ms)
    }

    /// Sends the rows' payments in order, and journals their results as they arrive.
    async fn send_rows(
        &mut self,
        indexes: Vec<usize>,
        deadline: &mut Instant,
    ) -> Result<Undecided> {
        let (mut sender, mut receiver) = self.client.open_stream(StreamOptions {
            max_unanswered_bytes: MAX_UNANSWERED_BYTES,
            ..StreamOptions::default()
        });
        let (client, signer, rows) = (self.client, self.signer, self.rows);
        let attempts = self.journal.attempts().to_vec();
        let send_all = async move {
            for chunk in indexes.chunks(PAYMENTS_PER_REQUEST) {
                let submissions = chunk.iter().map(|&index| {
                    let attempt = attempts[index].expect("a selected row has an attempt");
                    Ok(Submission::new(
                        index as u64,
                        &sign_row(client, signer, &rows[index], &attempt)?,
                    ))
                });
                sender.send(submissions.collect::<Result<_>>()?).await?;
                tokio::task::yield_now().await;
            }
            Ok(())
        };
        let receive_all = async {
            let mut undecided = Undecided::default();
            loop {
                let Ok(results) = tokio::time::timeout_at(*deadline, receiver.recv()).await else {
                    bail!("no row settled for {:?}", self.timeout);
                };
                let Some(results) = results else {
                    return Ok(undecided);
                };
                if self.record_results(results, &mut undecided)? > 0 {
                    *deadline = Instant::now() + self.timeout;
                }
            }
        };
        Ok(tokio::try_join!(send_all, receive_all)?.1)
    }

    /// Returns the number of settled rows.
    fn record_results(
        &mut self,
        results: Vec<PaymentResult>,
        undecided: &mut Undecided,
    ) -> Result<usize> {
        let mut finished: BTreeMap<PaymentStatus, Vec<usize>> = BTreeMap::new();
        for result in results {
            let (index, status) = (result.index as usize, result.status());
            if status.is_final() && status != PaymentStatus::Debited {
                finished.entry(status).or_default().push(index);
                continue;
            }
            undecided.retry_after_ms = undecided.retry_after_ms.max(result.retry_after_ms);
            undecided.last_answer.get_or_insert(result);
        }
        let settled_count = finished.get(&PaymentStatus::Settled).map_or(0, Vec::len);
        self.progress.inc(settled_count as u64);
        for (status, indexes) in finished {
            self.journal.record_finished(indexes, status)?;
        }
        Ok(settled_count)
    }
}

/// The payment of `row` under `attempt`. With `allow_gaps`, one refused row blocks no other.
pub fn create_content(sender: Address, row: &Row, attempt: &Attempt) -> PaymentContent {
    PaymentContent {
        sender,
        sequence: attempt.sequence,
        allow_gaps: true,
        uses_key_sequence: false,
        max_fee: None,
        expires_at_ms: attempt.expires_at_ms,
        reference: row.reference.clone().into_bytes(),
        action: Action::Transfers(vec![Recipient {
            address: row.recipient,
            amount: row.amount,
        }]),
    }
}

fn sign_row(
    client: &Client,
    signer: &AccountSigner,
    row: &Row,
    attempt: &Attempt,
) -> Result<SignedPayment> {
    Ok(signer.sign_content(
        client.chain_id(),
        &create_content(signer.address(), row, attempt),
    )?)
}
