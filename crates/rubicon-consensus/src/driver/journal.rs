//! A validator's log records above the last finalization: what a restart must not contradict.

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_master::{Finality, MasterBlock, QuorumCertificate};
use rubicon_store::{Location, Pruner, RecordKey, Store};
use rubicon_types::Hash;

use crate::{
    committed::CommittedChain,
    head::Head,
    machine::{JournalRecord, Recovery, VoteFloors, VotingStatus},
    record::{RecordKind, decode_record, encode_record, read_record},
    schedule::compute_entered_view,
};

/// The journal of the epoch in which the process runs, if it is a validator in that epoch.
pub(crate) type SharedJournal = Arc<Mutex<Option<Journal>>>;

/// Copies the records of `journal` forward whenever the log is pruned.
pub(crate) async fn run_journal_pruning(
    chain: Arc<CommittedChain>,
    journal: SharedJournal,
    store: Store,
    mut pruner: Pruner,
) {
    loop {
        // The copies go to the current segment, which therefore stays.
        let segment = pruner.wait_for_request().await.min(store.current_segment());
        journal.lock().iter().for_each(Journal::copy_forward);
        if store.sync().await.is_err() || chain.is_halted() {
            return;
        }
        pruner.release(segment);
    }
}

pub(crate) struct Journal {
    store: Store,
    /// Views count from 1 in each epoch, so every key names the epoch.
    epoch_id: Hash,
    /// The records that pruning must copy forward, each with its view or height.
    live_records: BTreeSet<(RecordKind, u64, Bytes)>,
    has_unreadable_record: bool,
}

impl Journal {
    /// Reads the epoch's records that `head` has not made obsolete.
    pub async fn open(
        store: Store,
        records: &[(RecordKey, Location)],
        head: &Head,
        epoch_id: Hash,
    ) -> (Self, Recovery) {
        let records = records.iter().filter(|(key, _)| key.hash == epoch_id);
        let records = &records.copied().collect::<Vec<_>>();
        let mut journal = Self {
            has_unreadable_record: false,
            epoch_id,
            store,
            live_records: BTreeSet::new(),
        };
        let mut certificates: Vec<QuorumCertificate> = journal
            .load_records(records, RecordKind::Certificate, head.view)
            .await;
        let finality = (head.block.as_ref()).and_then(|block| Finality::decode(&block.proof).ok());
        let finalization = finality.map(|finality| finality.finalization);
        certificates.extend(finalization.filter(|entry| entry.subject.view() == head.view));
        certificates.sort_by_key(|certificate| (certificate.subject.view(), certificate.subject));
        let votes = journal
            .load_records(records, RecordKind::Vote, head.view)
            .await;
        let blocks = journal
            .load_records(records, RecordKind::Proposal, head.state.height)
            .await;
        let status = journal.load_status(records).await;
        let entered_view = (certificates.iter())
            .map(|certificate| compute_entered_view(&certificate.subject))
            .max()
            .unwrap_or(u64::from(status.is_some()));
        if journal.has_unreadable_record {
            // A failure fails the store, whose next sync then stops every vote.
            let _ = journal.store.mark_incomplete().await;
        }
        let is_damaged = journal.has_unreadable_record || !journal.store.list_damage().is_empty();
        let status = (status.unwrap_or_default()).begin_run(entered_view, is_damaged);
        journal.replace_status(status);
        let recovery = Recovery {
            certificates,
            votes,
            blocks,
            entered_view,
            status,
        };
        (journal, recovery)
    }

    async fn load_status(&mut self, records: &[(RecordKey, Location)]) -> Option<VotingStatus> {
        let (_, location) = RecordKind::VotingStatus.select_records(records).last()?;
        let status = read_record(&self.store, location).await;
        self.has_unreadable_record |= status.is_none();
        status
    }

    fn replace_status(&mut self, status: VotingStatus) {
        self.live_records
            .retain(|(kind, ..)| *kind != RecordKind::VotingStatus);
        self.append(RecordKind::VotingStatus, 0, &status);
    }

    /// Logs that `floors` and the records so far account for every earlier vote.
    pub fn record_voting_start(&mut self, floors: VoteFloors) {
        self.replace_status(VotingStatus {
            unconfirmed_view: None,
            floors,
        });
    }

    /// Reads the records of `kind` whose view or height is above `floor`.
    async fn load_records<T: BorshSerialize + BorshDeserialize>(
        &mut self,
        records: &[(RecordKey, Location)],
        kind: RecordKind,
        floor: u64,
    ) -> Vec<T> {
        let mut values = Vec::new();
        for (height, location) in kind.select_records(records) {
            if height <= floor {
                continue;
            }
            match read_record(&self.store, location).await {
                Some(value) => {
                    if self.track_record(kind, height, encode_record(&value)) {
                        values.push(value);
                    }
                }
                None => self.has_unreadable_record = true,
            }
        }
        values
    }

    /// Returns whether the record is new.
    fn track_record(&mut self, kind: RecordKind, height: u64, payload: Bytes) -> bool {
        self.live_records.insert((kind, height, payload))
    }

    /// Appends a record unless the log already holds it. It is durable after the next sync.
    pub fn append_record(&mut self, record: &JournalRecord) {
        match record {
            JournalRecord::Block(block) => self.append(RecordKind::Proposal, block.height, block),
            JournalRecord::Certificate(certificate) => {
                self.append(
                    RecordKind::Certificate,
                    certificate.subject.view(),
                    certificate,
                );
            }
            JournalRecord::Vote(subject) => self.append(RecordKind::Vote, subject.view(), subject),
        }
    }

    fn append(&mut self, kind: RecordKind, height: u64, value: &impl BorshSerialize) {
        let payload = encode_record(value);
        if self.track_record(kind, height, payload.clone()) {
            self.write_record(kind, height, payload);
        }
    }

    fn write_record(&self, kind: RecordKind, height: u64, payload: Bytes) {
        let key = RecordKey {
            hash: self.epoch_id,
            ..kind.create_key(height)
        };
        self.store.append(key, payload);
    }

    /// Stops tracking the records that `head`, which is already in the log, has made obsolete.
    pub fn release_records(&mut self, head: &Head) {
        self.live_records.retain(|(kind, height, _)| match kind {
            RecordKind::VotingStatus => true,
            RecordKind::Proposal => *height > head.state.height,
            _ => *height > head.view,
        });
    }

    /// The notarized blocks above the head, with their ancestors.
    pub fn list_blocks(&self) -> impl Iterator<Item = MasterBlock> {
        (self.live_records.iter())
            .filter(|(kind, ..)| *kind == RecordKind::Proposal)
            .filter_map(|(.., payload)| decode_record(payload))
    }

    /// Appends a copy of each live record.
    pub fn copy_forward(&self) {
        for (kind, height, payload) in &self.live_records {
            self.write_record(*kind, *height, payload.clone());
        }
    }
}
