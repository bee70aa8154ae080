//! Recognizes rows that another file has paid.
//!
//! A journal is found through its file's name, so a copy of the file has none, or an outdated
//! one. The history is found through the sender and the rows, and has a line for every time that
//! a journal signed payments for them.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rubicon_types::{Address, Hash};
use serde::{Deserialize, Serialize};

use crate::{
    journal::JournalState, json_log::JsonLog, output::format_time, spreadsheet::Row,
    state_directory::StateDirectory,
};

const FORMAT_VERSION: u32 = 1;
const SUBDIRECTORY: &str = "batches";

/// A journal has signed payments.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Signing {
    format_version: u32,
    pub chain_id: Hash,
    file: String,
    started_at_ms: Option<u64>,
    /// [`JournalState::get_journal_id`].
    journal_id: Option<u64>,
    /// The journal's number of signings.
    signing_count: u64,
    /// The expiry of the journal's newest signing, which tells diverged copies apart. Releases up
    /// to 0.5.0 omit it.
    expires_at_ms: Option<u64>,
}

impl Signing {
    /// Whether the journal in `state` has this signing.
    fn is_in_journal(&self, state: &JournalState) -> bool {
        let index = (self.signing_count as usize).saturating_sub(1);
        (state.signings.get(index)).is_some_and(|terms| {
            (self.expires_at_ms).is_none_or(|expires_at_ms| expires_at_ms == terms.expires_at_ms)
        })
    }

    /// The error for paying the same rows from another journal.
    pub fn create_repeat_error(&self) -> anyhow::Error {
        anyhow!(
            "{}. To finish or review that batch, run it from that path. To pay everyone again, add --repeat",
            self.describe()
        )
    }

    /// Says when and from which file the rows were paid.
    pub fn describe(&self) -> String {
        let time = self.started_at_ms.map_or("earlier".to_owned(), |time_ms| {
            format!("at {}", format_time(time_ms))
        });
        format!(
            "the same rows were paid, fully or in part, from {} {time}",
            self.file
        )
    }
}

/// The locked history of one sender's set of rows.
pub struct History {
    log: JsonLog<Signing>,
    signings: Vec<Signing>,
    chain_id: Hash,
    file: String,
}

impl History {
    /// Opens or creates the history of `rows`, which were read from `file`.
    pub fn open(
        directory: &StateDirectory,
        chain_id: Hash,
        sender: &Address,
        rows: &[Row],
        file: &Path,
    ) -> Result<Self> {
        let path = directory
            .create_subdirectory(SUBDIRECTORY)?
            .join(compute_file_name(sender, rows));
        let (log, mut signings) =
            JsonLog::<Signing>::open(&path).with_context(|| path.display().to_string())?;
        for Signing { format_version, .. } in &signings {
            ensure!(
                *format_version == FORMAT_VERSION,
                "{}: format_version is {format_version}; expected {FORMAT_VERSION}",
                path.display()
            );
        }
        signings.retain(|signing| signing.chain_id == chain_id);
        Ok(Self {
            log,
            signings,
            chain_id,
            file: file.display().to_string(),
        })
    }

    /// Reads the last signing of `rows`, on `chain_id` or else on any chain, and changes nothing.
    pub fn read_last_signing(
        directory: &StateDirectory,
        sender: &Address,
        rows: &[Row],
        chain_id: Option<Hash>,
    ) -> Result<Option<Signing>> {
        let path = directory
            .get_subdirectory(SUBDIRECTORY)?
            .join(compute_file_name(sender, rows));
        Ok(JsonLog::<Signing>::read_entries(&path)
            .with_context(|| path.display().to_string())?
            .into_iter()
            .rfind(|signing| chain_id.is_none_or(|id| id == signing.chain_id)))
    }

    /// Fails if paying from a journal in `state` could pay a row for a second time, unless the
    /// journal is new to the history and `is_repeat`. A journal that has signed can be new too,
    /// because a run can end between the two writes.
    pub fn check_journal(&self, state: &JournalState, is_repeat: bool) -> Result<()> {
        let is_own = |signing: &&Signing| signing.journal_id == state.get_journal_id();
        let mut own_signings = self.signings.iter().rev().filter(is_own).peekable();
        if own_signings.peek().is_none() {
            if let Some(signing) = self.signings.last().filter(|_| !is_repeat) {
                return Err(signing.create_repeat_error());
            }
        } else if let Some(signing) = own_signings.find(|signing| !signing.is_in_journal(state)) {
            bail!(
                "the journal is an outdated copy: {}. Use that file's newest journal",
                signing.describe()
            );
        }
        Ok(())
    }

    /// Durably records the journal's newest signing, if any. Call it before sending those payments.
    pub fn record_signing(&mut self, state: &JournalState) -> Result<()> {
        let Some(terms) = state.signings.last() else {
            return Ok(());
        };
        let signing = Signing {
            format_version: FORMAT_VERSION,
            chain_id: self.chain_id,
            file: self.file.clone(),
            started_at_ms: state.started_at_ms,
            journal_id: state.get_journal_id(),
            signing_count: state.signings.len() as u64,
            expires_at_ms: Some(terms.expires_at_ms),
        };
        if self.signings.last() != Some(&signing) {
            self.log.append(&signing)?;
            self.signings.push(signing);
        }
        Ok(())
    }
}

/// Does not depend on the order of `rows`, so that a sorted copy is recognized too.
fn compute_file_name(sender: &Address, rows: &[Row]) -> PathBuf {
    let mut payouts = super::list_payouts(rows);
    payouts.sort_unstable();
    format!(
        "{}.jsonl",
        Hash::of_value("rubicon/batch-history", &(sender, payouts))
    )
    .into()
}
