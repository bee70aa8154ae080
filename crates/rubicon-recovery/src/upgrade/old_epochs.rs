//! How far the old logs have come: their epochs, and the last block that may be final.
//!
//! A quorum logs a block's notarization before it finalizes the block. So every quorum of approvers
//! includes an honest validator that has logged the notarization of each final block. Simplex
//! notarizes only descendants of a final block in higher views, so the highest view's drops none.

use anyhow::{Context, Result, ensure};
use rubicon_master::{
    ConsensusVerifier, Finality, FinalityVerifier, Proposal, QuorumCertificate, VoteSubject,
};
use rubicon_store::RecordKey;
use rubicon_types::{ApprovedEpochStart, Epoch, Genesis, Hash, StartReason};

use super::{
    old_format::{OldMasterBlock, decode_checkpoint, decode_master_record},
    old_logs::{OldKind, OldLogs},
};
use crate::notarized::get_proposal;

/// Logs can hold a block with its own finalization or a descendant's, so this many heights are compared.
const COMPARED_BLOCK_COUNT: usize = 16;

impl OldLogs {
    /// Adds the logged epoch starts to `finality`, and that of a final block which ends its epoch.
    pub fn add_epoch_starts(&self, genesis: &Genesis, finality: &FinalityVerifier) -> Result<()> {
        let keys = self.list_master_keys(OldKind::EpochStarts, 0..=u64::MAX);
        for payload in keys.flat_map(|key| self.iter_payloads(key)).flatten() {
            let starts: Vec<ApprovedEpochStart> =
                decode_master_record(&payload).unwrap_or_default();
            finality.add_epoch_starts(&starts)?;
        }
        for (_, block) in self.list_last_final_blocks(genesis) {
            if block.is_final(finality) {
                let epoch = finality.get_epoch(block.summary.epoch);
                let start = epoch.and_then(|epoch| block.to_epoch_start(epoch));
                finality.add_epoch_starts(start.as_slice())?;
            }
        }
        Ok(())
    }

    /// Fails if a process has halted at a fork that no recovery in `finality` follows.
    pub fn check_no_fork(&self, finality: &FinalityVerifier) -> Result<()> {
        let log_key = (self.list_master_keys(OldKind::EpochStarts, 0..=u64::MAX)).next_back();
        let log_epoch = log_key.map_or(0, |key| key.height as u32);
        let is_resolved = (finality.iter_starts_after(log_epoch))
            .any(|approved| approved.start.reason == StartReason::Recovery);
        ensure!(
            is_resolved || !self.has_record(OldKind::ForkEvidence),
            "it shows a fork; run `rubicon recover` of the release that wrote it"
        );
        Ok(())
    }

    /// Whether any store has a record of the master chain with `kind`.
    pub fn has_record(&self, kind: OldKind) -> bool {
        self.list_master_keys(kind, 0..=u64::MAX).next().is_some()
    }

    /// The proposal of the highest view that a quorum of `epoch` has notarized or finalized.
    pub fn find_last_proposal(&self, genesis: &Genesis, epoch: &Epoch) -> Option<Proposal> {
        let verifier = ConsensusVerifier::new(epoch);
        let verify = |certificate: QuorumCertificate| {
            get_proposal(&certificate).filter(|_| verifier.verify_certificate(&certificate))
        };
        let logged = (self.list_view_keys(OldKind::Certificate, epoch).rev()).find_map(|key| {
            self.find_record(key, |payload| verify(decode_master_record(&payload)?))
        });
        let last_blocks = self.list_last_final_blocks(genesis).into_iter();
        let finalized = last_blocks.filter_map(|(key, block)| {
            let proposal = verify(Finality::decode(&block.get_proof()).ok()?.finalization)?;
            self.find_record(key, |payload| {
                (decode_final_block(genesis, key, &payload)? == block).then_some(proposal)
            })
        });
        finalized.chain(logged).max_by_key(|proposal| proposal.view)
    }

    /// The highest view of `epoch` in which the owner of the only store has voted to finalize, or 0.
    /// Release 0.4.0 could drop a notarization from its log, and still cast that vote.
    pub fn read_finalize_vote_view(&self, epoch: &Epoch) -> Result<u64> {
        for key in self.list_view_keys(OldKind::Vote, epoch).rev() {
            for payload in self.iter_payloads(key) {
                let vote = (payload.as_deref().and_then(decode_master_record))
                    .with_context(|| format!("its vote of view {} is damaged", key.height))?;
                if let VoteSubject::Finalize(proposal) = vote {
                    return Ok(proposal.view);
                }
            }
        }
        Ok(0)
    }

    /// Whether the only store, of release 0.3.0, may lack a finalize vote above `view`, because that
    /// release had not yet recovered from a lost disk.
    pub fn has_lost_v1_votes(&self, view: u64) -> bool {
        let keys = self.list_master_keys(OldKind::VotingStatus, 0..=u64::MAX);
        let last_payload = keys.flat_map(|key| self.iter_payloads(key)).last();
        last_payload.is_some_and(|payload| {
            let status: Option<(Option<u64>, u64, u64, u64)> =
                payload.as_deref().and_then(decode_master_record);
            status.is_none_or(|(unconfirmed_view, _, finalize_floor, _)| {
                finalize_floor > view || unconfirmed_view.is_some_and(|other| other <= view)
            })
        })
    }

    /// The unverified final blocks of the highest heights, each with the key of its record.
    pub fn list_last_final_blocks(&self, genesis: &Genesis) -> Vec<(RecordKey, OldMasterBlock)> {
        let mut blocks = Vec::new();
        for (kind, count) in [
            (OldKind::FinalBlock, COMPARED_BLOCK_COUNT),
            (OldKind::Checkpoint, 1),
        ] {
            for key in self.list_master_keys(kind, 0..=u64::MAX).rev().take(count) {
                let payloads = self.iter_payloads(key).flatten();
                let decode = |payload: bytes::Bytes| decode_final_block(genesis, key, &payload);
                blocks.extend(payloads.filter_map(decode).map(|block| (key, block)));
            }
        }
        blocks.dedup();
        blocks
    }

    /// The keys of `kind` whose heights are views of `epoch`. Release 0.3.0 named no epoch in them.
    fn list_view_keys(
        &self,
        kind: OldKind,
        epoch: &Epoch,
    ) -> impl DoubleEndedIterator<Item = RecordKey> {
        let hash = if epoch.number() == 0 {
            Hash::ZERO
        } else {
            epoch.id
        };
        (self.list_master_keys(kind, 0..=u64::MAX)).filter(move |key| key.hash == hash)
    }
}

/// The block in the record of a final block or a checkpoint.
pub(super) fn decode_final_block(
    genesis: &Genesis,
    key: RecordKey,
    payload: &[u8],
) -> Option<OldMasterBlock> {
    OldMasterBlock::new(match key.kind == OldKind::Checkpoint as u8 {
        true => decode_checkpoint(payload, &genesis.config)?.0,
        false => decode_master_record(payload)?,
    })
}
