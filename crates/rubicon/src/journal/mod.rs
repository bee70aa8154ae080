//! The durable record that lets a repeated command pay nobody twice.
//!
//! A journal has one row per payout of a batch, or a single row for an idempotency key. Each payment
//! of a row, an *attempt*, is synced before it is sent. [`JournalState::plan_row`] has the rules: a
//! row gets a new sequence number only after proofs have ruled out all of its attempts.

mod entry;
#[cfg(test)]
mod tests;

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rubicon_client::{get_unix_time_ms, proto::PaymentStatus};
use rubicon_types::{Address, Hash};

pub use self::entry::{BatchIdentity, FORMAT_VERSION, RecoveryEpoch, StoredPayment, Terms};
use self::entry::{Entry, NONCE_FORMAT_VERSION};
use crate::json_log::JsonLog;

/// One payment of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    /// The index into [`JournalState::signings`].
    pub signing_index: usize,
    pub sequence: u64,
    /// `Unknown` until the result is final.
    pub status: PaymentStatus,
}

/// What a row needs next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Nothing: it is debited, or it failed in this run.
    Done,
    /// The proof of this attempt's result, which final blocks have decided.
    Prove(Attempt),
    /// Sending this attempt again.
    Resend(Attempt),
    /// A payment with this sequence number, which an undecided attempt also has. At most one of
    /// the two can execute.
    Replace(u64),
    /// A payment with a new sequence number.
    Sign,
}

/// What a journal's entries amount to.
#[derive(Default)]
pub struct JournalState {
    /// `None` for an idempotency key.
    identity: Option<BatchIdentity>,
    format_version: u32,
    original_signers: Vec<Address>,
    /// Every recovery that a run has seen. The results were proved after the last one.
    recovery_epochs: Vec<RecoveryEpoch>,
    /// The number of signings by earlier runs.
    pub earlier_signing_count: usize,
    /// When a batch's first payment was signed.
    pub started_at_ms: Option<u64>,
    pub signings: Vec<Terms>,
    /// For an idempotency key: the payment of each signing.
    pub payments: Vec<StoredPayment>,
    /// Each row's attempts, oldest first.
    rows: Vec<Vec<Attempt>>,
}

/// A locked journal.
pub struct Journal {
    log: JsonLog<Entry>,
    state: JournalState,
}

impl Journal {
    /// Opens or creates a journal. The parameters are those of [`JournalState::read`].
    pub fn open(path: &Path, identity: Option<BatchIdentity>, signers: &[Address]) -> Result<Self> {
        let (log, entries) = JsonLog::open(path)?;
        let mut state = JournalState::from_entries(identity, signers, entries)?;
        // A row is signed again only on a proof that this process has verified, never on a line
        // of a file. A single payment's report needs the proof of a debit too.
        for attempts in &mut state.rows {
            let last_sequence = attempts.last().map(|attempt| attempt.sequence);
            for attempt in attempts {
                let needs_proof = match attempt.status.is_debited() {
                    true => identity.is_none(),
                    false => Some(attempt.sequence) == last_sequence,
                };
                if needs_proof {
                    attempt.status = PaymentStatus::Unknown;
                }
            }
        }
        let mut journal = Self { log, state };
        if !journal.state.signings.is_empty() {
            journal.write_header(FORMAT_VERSION, journal.state.started_at_ms)?;
        }
        Ok(journal)
    }

    pub fn state(&self) -> &JournalState {
        &self.state
    }

    /// Durably assigns a sequence number to each row index of `rows`. Call it before sending.
    pub fn record_signing(&mut self, terms: Terms, rows: Vec<(usize, u64)>) -> Result<()> {
        // Until something is signed, the file has no header, and the batch may still be edited.
        let started_at_ms = self.state.started_at_ms.unwrap_or_else(get_unix_time_ms);
        let format_version = terms.nonce.map_or(FORMAT_VERSION, |_| NONCE_FORMAT_VERSION);
        self.write_header(format_version, Some(started_at_ms))?;
        self.append_entry(Entry::Signing { terms, rows })
    }

    /// Durably adds an attempt to the only row. Call it before sending.
    pub fn record_payment(&mut self, payment: StoredPayment) -> Result<()> {
        self.append_entry(Entry::Payment(payment.into()))
    }

    /// Durably records a final status.
    pub fn record_finished(
        &mut self,
        signing_index: usize,
        row_indexes: Vec<usize>,
        status: PaymentStatus,
    ) -> Result<()> {
        self.append_entry(Entry::Finished {
            status: status.as_str_name().to_owned(),
            signing_index: Some(signing_index),
            row_indexes,
        })
    }

    /// Discards every result if the last of `epochs`, which are the chain's recoveries, is new to the journal.
    pub fn record_recoveries(&mut self, epochs: &[RecoveryEpoch]) -> Result<()> {
        (self.state.list_new_recoveries(epochs)?.into_iter())
            .try_for_each(|epoch| self.append_entry(Entry::Recovered(epoch)))
    }

    fn write_header(&mut self, format_version: u32, started_at_ms: Option<u64>) -> Result<()> {
        match self.state.identity {
            Some(identity) if self.state.format_version < format_version => {
                self.append_entry(Entry::Batch {
                    format_version,
                    identity,
                    started_at_ms,
                    original_signers: self.state.original_signers.clone(),
                })
            }
            _ => Ok(()),
        }
    }

    fn append_entry(&mut self, entry: Entry) -> Result<()> {
        self.log
            .append(&entry)
            .context("cannot write the journal")?;
        self.state.apply_entry(entry)
    }
}

impl JournalState {
    /// Reads the journal of the batch `identity`, or of an idempotency key, and changes nothing.
    /// A batch of format version 2 needs the `signers` that began it, as it has only their hash.
    pub fn read(path: &Path, identity: Option<BatchIdentity>, signers: &[Address]) -> Result<Self> {
        Self::from_entries(identity, signers, JsonLog::read_entries(path)?)
    }

    fn from_entries(
        identity: Option<BatchIdentity>,
        signers: &[Address],
        entries: Vec<Entry>,
    ) -> Result<Self> {
        let mut state = Self {
            identity,
            original_signers: find_original_signers(&entries, signers)?,
            rows: vec![Vec::new(); identity.map_or(1, |identity| identity.row_count)],
            ..Self::default()
        };
        (entries.into_iter()).try_for_each(|entry| state.apply_entry(entry))?;
        state.earlier_signing_count = state.signings.len();
        Ok(state)
    }

    /// What row `index` needs, if its sender has `next_sequence` at `chain_time_ms`.
    ///
    /// A failed row is unpaid, like an expired one. Each failure costs a fee, so the next run
    /// tries it again, not this one.
    pub fn plan_row(
        &self,
        index: usize,
        next_sequence: u64,
        chain_time_ms: u64,
        can_resend: impl Fn(&Attempt) -> bool,
    ) -> Step {
        let attempts = self.rows[index].iter().copied().rev();
        let has_just_failed = |attempt: Attempt| {
            attempt.status == PaymentStatus::Failed
                && attempt.signing_index >= self.earlier_signing_count
        };
        let mut open =
            (attempts.clone()).filter(|attempt| attempt.status == PaymentStatus::Unknown);
        let is_decided = |attempt: &Attempt| {
            attempt.sequence < next_sequence
                || self.get_terms(attempt).expires_at_ms < chain_time_ms
        };
        if attempts.clone().any(|attempt| attempt.status.is_debited()) {
            Step::Done
        } else if let Some(attempt) = open.clone().find(is_decided) {
            Step::Prove(attempt)
        } else if let Some(attempt) = open.clone().find(can_resend) {
            Step::Resend(attempt)
        } else if let Some(attempt) = open.next() {
            Step::Replace(attempt.sequence)
        } else if attempts.clone().any(has_just_failed) {
            Step::Done
        } else {
            Step::Sign
        }
    }

    pub fn get_terms(&self, attempt: &Attempt) -> &Terms {
        &self.signings[attempt.signing_index]
    }

    /// The first payment's expiry, which is random. Copies of a journal share it.
    pub fn get_journal_id(&self) -> Option<u64> {
        self.signings.first().map(|terms| terms.expires_at_ms)
    }

    /// The maximum fee of the newest signing.
    pub fn get_max_fee(&self) -> Option<u64> {
        self.signings.last()?.max_fee
    }

    /// The lowest sequence number above those of all undecided attempts.
    pub fn find_free_sequence(&self) -> u64 {
        (self.rows.iter().flatten())
            .filter(|attempt| attempt.status == PaymentStatus::Unknown)
            .fold(0, |free, attempt| {
                free.max(attempt.sequence.saturating_add(1))
            })
    }

    /// Every attempt, with its row's index.
    pub fn list_attempts(&self) -> impl Iterator<Item = (usize, &Attempt)> {
        (self.rows.iter().enumerate())
            .flat_map(|(index, attempts)| attempts.iter().map(move |attempt| (index, attempt)))
    }

    /// The attempt that gives each row its status: the debited one, or else the newest undecided
    /// one, or else the newest.
    pub fn list_results(&self) -> impl Iterator<Item = Option<Attempt>> {
        self.rows.iter().map(|attempts| {
            (attempts.iter().copied()).max_by_key(|attempt| {
                (
                    attempt.status.is_debited(),
                    attempt.status == PaymentStatus::Unknown,
                )
            })
        })
    }

    /// The number of rows with `status`.
    pub fn count_rows(&self, status: PaymentStatus) -> usize {
        let attempts = self.list_results().flatten();
        attempts.filter(|attempt| attempt.status == status).count()
    }

    /// Those of a server's recoveries, `epochs`, that the journal lacks. Fails if the server is on a
    /// branch that a recorded recovery has ended. Numbers cannot show that: a recovery from an old
    /// backup has a lower one than its predecessor.
    pub fn list_new_recoveries(&self, epochs: &[RecoveryEpoch]) -> Result<Vec<RecoveryEpoch>> {
        if let Some((recorded, earlier)) = self.recovery_epochs.split_last() {
            // Release 0.5.0 recorded only the number of the last recovery.
            let is_current = |last: &RecoveryEpoch| {
                !earlier.contains(last)
                    && (recorded.epoch_id.is_some() || last.epoch >= recorded.epoch)
            };
            ensure!(
                epochs.last().is_some_and(is_current),
                "the server does not know the recovery that started epoch {}",
                recorded.epoch
            );
        }
        let is_new = |epoch: &RecoveryEpoch| !self.recovery_epochs.contains(epoch);
        Ok(epochs.iter().copied().filter(is_new).collect())
    }

    /// Discards the results from before the recovery that started `epoch`.
    pub fn apply_recovery(&mut self, epoch: RecoveryEpoch) {
        self.recovery_epochs.push(epoch);
        for attempt in self.rows.iter_mut().flatten() {
            attempt.status = PaymentStatus::Unknown;
        }
    }

    fn apply_entry(&mut self, entry: Entry) -> Result<()> {
        match entry {
            Entry::Batch {
                format_version,
                identity,
                started_at_ms,
                ..
            } => {
                self.set_format_version(format_version)?;
                let expected = self.identity.context("the journal belongs to a batch")?;
                if let Some(difference) = expected.find_difference(&identity) {
                    bail!(
                        "this file was already paid, fully or in part, {difference}. First restore the file \
                         and the arguments, and finish that run: until then, any of its rows may be paid. \
                         To pay new rows, save only those under a new file name"
                    );
                }
                self.started_at_ms = started_at_ms;
            }
            Entry::Signed {
                first_sequence,
                expires_at_ms,
                row_indexes,
            } => {
                let terms = Terms {
                    expires_at_ms,
                    max_fee: None,
                    nonce: None,
                    signers: self.original_signers.clone(),
                };
                self.add_signing(
                    terms,
                    row_indexes.into_iter().zip(first_sequence..=u64::MAX),
                )?;
            }
            Entry::Signing { terms, rows } => self.add_signing(terms, rows)?,
            Entry::Payment(stored) => {
                self.set_format_version(stored.format_version)?;
                let payment = &stored.payment;
                let terms = Terms {
                    expires_at_ms: payment.expires_at_ms,
                    max_fee: payment.max_fee.map(|fee| fee.0),
                    nonce: payment.nonce.map(|nonce| nonce.0),
                    signers: payment.signers.iter().map(|signer| signer.key).collect(),
                };
                // A new number follows the proof that rules out the last attempt, which has no entry.
                if let Some(last) = self.rows[0].last_mut()
                    && last.status == PaymentStatus::Unknown
                    && last.sequence != payment.sequence
                {
                    last.status = PaymentStatus::Superseded;
                }
                self.add_signing(terms, [(0, payment.sequence)])?;
                self.payments.push(*stored);
            }
            Entry::Finished {
                status,
                signing_index,
                row_indexes,
            } => {
                let status =
                    PaymentStatus::from_str_name(&status).context("a status is unknown")?;
                for index in row_indexes {
                    let attempt =
                        (self.rows.get_mut(index).into_iter().flatten()).rfind(|attempt| {
                            signing_index.is_none_or(|index| index == attempt.signing_index)
                        });
                    attempt.context("a finished row was never signed")?.status = status;
                }
            }
            Entry::Recovered(epoch) => self.apply_recovery(epoch),
        }
        Ok(())
    }

    fn add_signing(
        &mut self,
        terms: Terms,
        rows: impl IntoIterator<Item = (usize, u64)>,
    ) -> Result<()> {
        for (index, sequence) in rows {
            let attempts = (self.rows.get_mut(index)).context("a row index is out of range")?;
            attempts.reserve_exact(1);
            attempts.push(Attempt {
                signing_index: self.signings.len(),
                sequence,
                status: PaymentStatus::Unknown,
            });
        }
        self.signings.push(terms);
        Ok(())
    }

    fn set_format_version(&mut self, format_version: u32) -> Result<()> {
        ensure!(
            (1..=NONCE_FORMAT_VERSION).contains(&format_version),
            "format_version is {format_version}; expected 1 to {NONCE_FORMAT_VERSION}"
        );
        self.format_version = format_version;
        Ok(())
    }
}

/// The signers of the [`Entry::Signed`] entries. With other signers, a rerun would compute other
/// ids, find them superseded by the first run's payments, and pay again.
fn find_original_signers(entries: &[Entry], signers: &[Address]) -> Result<Vec<Address>> {
    let (mut expected_hash, mut candidates) = (None, vec![signers]);
    for entry in entries {
        if let Entry::Batch {
            identity,
            original_signers,
            ..
        } = entry
        {
            expected_hash = expected_hash.or(identity.signers_hash);
            candidates.push(original_signers);
        }
    }
    let Some(expected_hash) = expected_hash else {
        return Ok(Vec::new());
    };
    (candidates.into_iter().map(<[Address]>::to_vec))
        .find(|signers| Hash::of_value("rubicon/batch-signers", signers) == expected_hash)
        .context(
            "release 0.4.0 paid this file, fully or in part, with other keys. Run it once with those \
             keys, even if they were replaced; after that, the account's current keys can finish it",
        )
}
