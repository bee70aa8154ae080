//! The durable record that lets a rerun of a batch pay nobody twice.
//!
//! A row's payment is determined by the row, a sequence number and an expiry. Those two are synced
//! to the journal before the payment is sent, so a rerun resends the same payment and learns its
//! result. The file is JSON Lines, append-only, and locked while it is open.

use std::{
    fs::{File, TryLockError},
    io::{Read, Write},
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use rubicon_client::proto::PaymentStatus;
use rubicon_types::{Address, Hash};
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;

/// What a journal belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchIdentity {
    pub chain_id: Hash,
    pub sender: Address,
    pub rows_hash: Hash,
    pub row_count: usize,
}

/// The newest payment that was signed for a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    pub sequence: u64,
    pub expires_at_ms: u64,
    /// `Unknown` until the result is final.
    pub status: PaymentStatus,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Entry {
    Batch {
        format_version: u32,
        identity: BatchIdentity,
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

pub struct Journal {
    file: File,
    identity: BatchIdentity,
    attempts: Vec<Option<Attempt>>,
}

impl Journal {
    /// Opens or creates the journal of the batch `identity`.
    pub fn open(path: &Path, identity: BatchIdentity) -> Result<Self> {
        let mut file = File::options()
            .read(true)
            .append(true)
            .create(true)
            .open(path)?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another process is paying this batch"),
            outcome => outcome?,
        }
        let mut contents = Vec::new();
        file.read_to_end(&mut contents)?;
        // A line without its end was never synced, so nothing in it was sent.
        contents.truncate(
            contents
                .iter()
                .rposition(|&byte| byte == b'\n')
                .map_or(0, |index| index + 1),
        );
        file.set_len(contents.len() as u64)?;
        // A complete line may still be unsynced if its writer was killed.
        file.sync_all()?;
        let path = std::path::absolute(path)?;
        File::open(path.parent().unwrap_or(&path))?.sync_all()?;
        let attempts = vec![None; identity.row_count];
        let mut journal = Self {
            file,
            identity,
            attempts,
        };
        for (index, line) in contents.split_inclusive(|&byte| byte == b'\n').enumerate() {
            let entry = serde_json::from_slice(line)
                .with_context(|| format!("line {} is damaged", index + 1))?;
            journal.apply_entry(&entry)?;
        }
        Ok(journal)
    }

    /// Each row's newest attempt.
    pub fn attempts(&self) -> &[Option<Attempt>] {
        &self.attempts
    }

    /// Durably assigns new payments to rows. Call it before sending them.
    pub fn record_signed(
        &mut self,
        row_indexes: Vec<usize>,
        first_sequence: u64,
        expires_at_ms: u64,
    ) -> Result<()> {
        // Until something is signed, the file stays empty and the batch may still be edited.
        if self.file.metadata()?.len() == 0 {
            self.append_entry(&Entry::Batch {
                format_version: FORMAT_VERSION,
                identity: self.identity,
            })?;
        }
        self.append_entry(&Entry::Signed {
            first_sequence,
            expires_at_ms,
            row_indexes,
        })?;
        Ok(self.file.sync_data()?)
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
        let mut line = serde_json::to_vec(entry)?;
        line.push(b'\n');
        self.file
            .write_all(&line)
            .context("cannot write the journal")?;
        self.apply_entry(entry)
    }

    fn apply_entry(&mut self, entry: &Entry) -> Result<()> {
        match entry {
            Entry::Batch {
                format_version,
                identity,
            } => {
                ensure!(
                    *format_version == FORMAT_VERSION,
                    "format_version is {format_version}; expected {FORMAT_VERSION}"
                );
                self.check_identity(identity)?;
            }
            Entry::Signed {
                first_sequence,
                expires_at_ms,
                row_indexes,
            } => {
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
        let difference = match recorded {
            _ if *recorded == self.identity => return Ok(()),
            _ if recorded.chain_id != self.identity.chain_id => "on another chain",
            _ if recorded.sender != self.identity.sender => "from another account",
            _ => "with other rows",
        };
        bail!(
            "this file was already paid, fully or in part, {difference}. To finish that run, restore \
             the file. To pay new rows, save only those under a new file name"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDENTITY: BatchIdentity = BatchIdentity {
        chain_id: Hash([1; 32]),
        sender: Address([2; 32]),
        rows_hash: Hash([3; 32]),
        row_count: 3,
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
        journal.file.write_all(b"{\"signed\":{\"first_seq").unwrap();
        let expected = journal.attempts.clone();
        drop(journal);

        assert_eq!(Journal::open(&path, IDENTITY).unwrap().attempts, expected);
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
