//! The notarizations and votes that a validator logged under protocol version 1.

use std::{collections::BTreeMap, iter, sync::Arc};

use borsh::BorshDeserialize;
use rubicon_master::{Finality, MasterBlock, QuorumCertificate, VoteSubject};
use rubicon_store::{Location, RecordKey, Store};
use rubicon_types::Hash;

use super::branch::{Branch, find_block_hash};
use crate::{
    head::Head,
    record::{RecordKind, read_record},
};

#[derive(BorshDeserialize)]
struct VotingStatus {
    /// Until the run started voting: the view that its log had reached by itself.
    unconfirmed_view: Option<u64>,
    _notarize_floor: u64,
    /// The highest view that may have a finalize vote which a lost disk held.
    finalize_floor: u64,
    _nullify_floor: u64,
}

#[derive(Default)]
pub(super) struct Journal {
    certificates: Vec<QuorumCertificate>,
    blocks: BTreeMap<Hash, Arc<MasterBlock>>,
    /// The highest view of a notarization, a finalization or an own finalize vote.
    pub highest_view: u64,
    /// Whether a finalize vote of this validator may be missing.
    pub is_incomplete: bool,
}

impl Journal {
    /// Reads the records that `head` has not made obsolete.
    pub async fn read(store: &Store, records: &[(RecordKey, Location)], head: &Head) -> Self {
        let list_above = |kind: RecordKind, floor| {
            let records = kind.select_records(records);
            records.filter(|(height, _)| *height > floor).collect()
        };
        let mut journal = Self::default();
        journal.certificates = journal
            .read_records(store, list_above(RecordKind::Certificate, head.view))
            .await;
        let blocks: Vec<Arc<MasterBlock>> = journal
            .read_records(store, list_above(RecordKind::Proposal, head.state.height))
            .await;
        journal.blocks = blocks
            .into_iter()
            .map(|block| (block.hash(), block))
            .collect();
        let votes: Vec<VoteSubject> = journal
            .read_records(store, list_above(RecordKind::Vote, head.view))
            .await;
        journal.highest_view = (journal.certificates.iter())
            .map(|certificate| &certificate.subject)
            .chain(&votes)
            .filter(|subject| find_block_hash(subject).is_some())
            .fold(head.view, |view, subject| view.max(subject.view()));

        let last_status = RecordKind::VotingStatus.select_records(records).last();
        let statuses = journal.read_records::<VotingStatus>(store, Vec::from_iter(last_status));
        if let Some(status) = statuses.await.pop() {
            journal.is_incomplete |= status.finalize_floor > journal.highest_view
                || (status.unconfirmed_view).is_some_and(|view| view <= journal.highest_view);
        }
        journal
    }

    async fn read_records<T: BorshDeserialize>(
        &mut self,
        store: &Store,
        records: Vec<(u64, Location)>,
    ) -> Vec<T> {
        let mut values = Vec::new();
        for (_, location) in &records {
            values.extend(read_record(store, *location).await);
        }
        self.is_incomplete |= values.len() < records.len();
        values
    }

    /// The branch that ends at `head`, and that of each logged certificate, as far as it is logged.
    pub fn list_branches(&self, head: &Head) -> impl Iterator<Item = Branch> {
        let finality = (head.block.as_ref()).and_then(|block| Finality::decode(&block.proof).ok());
        iter::once(finality.map(|finality| finality.finalization))
            .chain(self.certificates.iter().cloned().map(Some))
            .map(|certificate| self.create_branch(certificate))
    }

    fn create_branch(&self, certificate: Option<QuorumCertificate>) -> Branch {
        let tip = (certificate.as_ref())
            .and_then(|certificate| self.blocks.get(&find_block_hash(&certificate.subject)?));
        let ancestry = iter::successors(tip, |block| self.blocks.get(&block.parent_hash));
        let mut blocks: Vec<_> = ancestry.cloned().collect();
        blocks.reverse();
        Branch {
            certificate,
            blocks,
        }
    }
}
