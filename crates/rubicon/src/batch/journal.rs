//! The durable record that lets a rerun of a batch pay nobody twice.
//!
//! A row's payment is determined by the row, a sequence number and an expiry. Those two are synced
//! to the journal before the payment is sent, so a rerun resends the same payment and learns its
//! result.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rubicon_client::{get_unix_time_ms, proto::PaymentStatus};
use rubicon_types::{Address, Hash};
use serde::{Deserialize, Serialize};

use crate::json_log::JsonLog;

/// Version 1 lacks `notes_hash` and `started_at_ms`.
const FORMAT_VERSION: u32 = 2;

/// What a journal belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchIdentity {
    /// `None` only in a dry run, which does not connect.
    pub chain_id: Option<Hash>,
    pub sender: Address,
    /// Covers the signers, if the payments name them. With other signers, a rerun would compute other
    /// ids, find them superseded by the first run's payments, and pay again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signers_hash: Option<Hash>,
    pub rows_hash: Hash,
    pub row_count: usize,
    pub notes_hash: Option<Hash>,
}

/// The newest payment that was signed for a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    pub sequence: u64,
    pub expires_at_ms: u64,
    /// `Unknown` until the result is final.
    pub status: PaymentStatus,
}

impl Attempt {
    /// Whether the payment has not moved its amount, and never will.
    pub fn is_unpaid(&self) -> bool {
        matches!(
            self.status,
            PaymentStatus::Failed | PaymentStatus::Expired | PaymentStatus::Superseded
        )
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Entry {
    Batch {
        format_version: u32,
        identity: BatchIdentity,
        started_at_ms: Option<u64>,
    },
    /// The rows were signed with consecutive sequence numbers.
    Signed {
        first_sequence: u64,
        expires_at_ms: u64,
        row_indexes: Vec<usize>,
    },
    /// The rows' newest payments have this final status.
    Finished {
        status: String,
        row_indexes: Vec<usize>,
    },
}

/// What a journal's entries amount to.
pub struct BatchState {
    identity: BatchIdentity,
    /// When the first payment was signed.
    pub started_at_ms: Option<u64>,
    /// The first payment's expiry, which is random. Copies of a journal share it.
    pub journal_id: Option<u64>,
    /// How many times rows were signed.
    pub signing_count: u64,
    /// Each row's newest attempt.
    pub attempts: Vec<Option<Attempt>>,
}

/// The locked journal of a batch.
pub struct Journal {
    log: JsonLog<Entry>,
    state: BatchState,
}

impl Journal {
    /// Opens or creates the journal of the batch `identity`.
    pub fn open(path: &Path, identity: BatchIdentity) -> Result<Self> {
        let (log, entries) = JsonLog::open(path)?;
        let mut state = BatchState::from_entries(identity, &entries)?;
        // A row is signed again only on a proof that this process has verified, never on a line
        // of a file. Version 1 also recorded unproved results.
        for attempt in state.attempts.iter_mut().flatten() {
            if attempt.is_unpaid() {
                attempt.status = PaymentStatus::Unknown;
            }
        }
        Ok(Self { log, state })
    }

    pub fn state(&self) -> &BatchState {
        &self.state
    }

    /// Each row's newest attempt.
    pub fn attempts(&self) -> &[Option<Attempt>] {
        &self.state.attempts
    }

    /// Durably assigns new payments to rows. Call it before sending them.
    pub fn record_signed(
        &mut self,
        row_indexes: Vec<usize>,
        first_sequence: u64,
        expires_at_ms: u64,
    ) -> Result<()> {
        // Until something is signed, the file stays empty and the batch may still be edited.
        if self.state.signing_count == 0 {
            self.append_entry(&Entry::Batch {
                format_version: FORMAT_VERSION,
                identity: self.state.identity,
                started_at_ms: Some(get_unix_time_ms()),
            })?;
        }
        self.append_entry(&Entry::Signed {
            first_sequence,
            expires_at_ms,
            row_indexes,
        })?;
        Ok(self.log.sync()?)
    }

    /// Records a final status. Losing it only costs a resend, so it is not synced.
    pub fn record_finished(
        &mut self,
        row_indexes: Vec<usize>,
        status: PaymentStatus,
    ) -> Result<()> {
        let status = status.as_str_name().to_owned();
        self.append_entry(&Entry::Finished {
            status,
            row_indexes,
        })
    }

    fn append_entry(&mut self, entry: &Entry) -> Result<()> {
        self.log.append(entry).context("cannot write the journal")?;
        self.state.apply_entry(entry)
    }
}

impl BatchState {
    /// Reads the journal at `path`, if there is one, and changes nothing.
    pub fn read(path: &Path, identity: BatchIdentity) -> Result<Self> {
        Self::from_entries(identity, &JsonLog::read_entries(path)?)
    }

    fn from_entries(identity: BatchIdentity, entries: &[Entry]) -> Result<Self> {
        let mut state = Self {
            identity,
            started_at_ms: None,
            journal_id: None,
            signing_count: 0,
            attempts: vec![None; identity.row_count],
        };
        entries
            .iter()
            .try_for_each(|entry| state.apply_entry(entry))?;
        Ok(state)
    }

    /// The number of rows whose newest attempt has `status`.
    pub fn count_rows(&self, status: PaymentStatus) -> usize {
        let attempts = self.attempts.iter().flatten();
        attempts.filter(|attempt| attempt.status == status).count()
    }

    fn apply_entry(&mut self, entry: &Entry) -> Result<()> {
        match entry {
            Entry::Batch {
                format_version,
                identity,
                started_at_ms,
            } => {
                ensure!(
                    (1..=FORMAT_VERSION).contains(format_version),
                    "format_version is {format_version}; expected 1 to {FORMAT_VERSION}"
                );
                self.check_identity(identity)?;
                self.started_at_ms = *started_at_ms;
            }
            Entry::Signed {
                first_sequence,
                expires_at_ms,
                row_indexes,
            } => {
                self.journal_id.get_or_insert(*expires_at_ms);
                self.signing_count += 1;
                for (offset, &index) in (0..).zip(row_indexes) {
                    *self
                        .attempts
                        .get_mut(index)
                        .context("a row index is out of range")? = Some(Attempt {
                        sequence: first_sequence.saturating_add(offset),
                        expires_at_ms: *expires_at_ms,
                        status: PaymentStatus::Unknown,
                    });
                }
            }
            Entry::Finished {
                status,
                row_indexes,
            } => {
                let status = PaymentStatus::from_str_name(status).context("a status is unknown")?;
                for &index in row_indexes {
                    let attempt = self.attempts.get_mut(index).and_then(Option::as_mut);
                    attempt.context("a finished row was never signed")?.status = status;
                }
            }
        }
        Ok(())
    }

    fn check_identity(&self, recorded: &BatchIdentity) -> Result<()> {
        let expected = &self.identity;
        let differ = |left: Option<Hash>, right| {
            left.zip(right)
                .is_some_and(|(left, right): (Hash, Hash)| left != right)
        };
        let difference = match recorded {
            _ if differ(recorded.chain_id, expected.chain_id) => "on another chain",
            _ if recorded.sender != expected.sender => "from another account",
            _ if recorded.signers_hash != expected.signers_hash => "with other keys",
            _ if recorded.rows_hash != expected.rows_hash => "with other rows",
            _ if differ(recorded.notes_hash, expected.notes_hash) => {
                "with other text in its titles or extra columns"
            }
            _ => return Ok(()),
        };
        bail!(
            "this file was already paid, fully or in part, {difference}. To finish that run, restore \
             the file and the arguments. To pay new rows, save only those under a new file name"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDENTITY: BatchIdentity = BatchIdentity {
        chain_id: Some(Hash([1; 32])),
        sender: Address([2; 32]),
        signers_hash: None,
        rows_hash: Hash([3; 32]),
        row_count: 3,
        notes_hash: Some(Hash([4; 32])),
    };

    #[test]
    fn reopening_restores_attempts_and_drops_a_torn_line() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        let mut journal = Journal::open(&path, IDENTITY).unwrap();
        journal.record_signed(vec![0, 2], 40, 9000).unwrap();
        journal
            .record_finished(vec![2], PaymentStatus::Settled)
            .unwrap();
        assert!(
            Journal::open(&path, IDENTITY).is_err(),
            "the file is locked"
        );
        let expected = journal.attempts().to_vec();
        drop(journal);
        let torn = std::fs::read_to_string(&path).unwrap() + "{\"signed\":{\"first_seq";
        std::fs::write(&path, torn).unwrap();

        assert_eq!(Journal::open(&path, IDENTITY).unwrap().attempts(), expected);
        let contents = std::fs::read_to_string(&path).unwrap();
        assert_eq!(
            contents.lines().skip(1).collect::<Vec<_>>(),
            [
                r#"{"signed":{"first_sequence":40,"expires_at_ms":9000,"row_indexes":[0,2]}}"#,
                r#"{"finished":{"status":"PAYMENT_STATUS_SETTLED","row_indexes":[2]}}"#,
            ]
        );
    }

    #[test]
    fn version_1_journal_opens_and_its_unpaid_rows_need_a_new_proof() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        let identity = serde_json::json!({
            "chain_id": IDENTITY.chain_id, "sender": IDENTITY.sender, "rows_hash": IDENTITY.rows_hash, "row_count": 3
        });
        let lines = [
            &format!(r#"{{"batch":{{"format_version":1,"identity":{identity}}}}}"#),
            r#"{"signed":{"first_sequence":40,"expires_at_ms":9000,"row_indexes":[0,2]}}"#,
            r#"{"finished":{"status":"PAYMENT_STATUS_SUPERSEDED","row_indexes":[0]}}"#,
            r#"{"finished":{"status":"PAYMENT_STATUS_SETTLED","row_indexes":[2]}}"#,
        ];
        std::fs::write(&path, lines.join("\n") + "\n").unwrap();
        let create_attempt = |sequence, status| {
            Some(Attempt {
                sequence,
                expires_at_ms: 9000,
                status,
            })
        };
        assert_eq!(
            Journal::open(&path, IDENTITY).unwrap().attempts(),
            [
                create_attempt(40, PaymentStatus::Unknown),
                None,
                create_attempt(41, PaymentStatus::Settled)
            ]
        );
    }

    #[test]
    fn edited_rows_are_refused_only_after_signing() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("journal");
        let edited = BatchIdentity {
            rows_hash: Hash::ZERO,
            ..IDENTITY
        };
        drop(Journal::open(&path, edited).unwrap());
        Journal::open(&path, IDENTITY)
            .unwrap()
            .record_signed(vec![0], 0, 1)
            .unwrap();
        let message = Journal::open(&path, edited).err().unwrap().to_string();
        assert!(message.contains("with other rows"), "{message}");
    }
}
