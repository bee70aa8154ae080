//! Detection of final master blocks that cannot be on one chain.

use std::{collections::BTreeMap, fmt, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{ApprovedEpochStart, DecodeError, StartReason, decode, encode};

use crate::{
    BlockSummary, FinalMasterBlock, FinalityProof, FinalityVerifier, MasterState, StateProof,
    finality::OTHER_STARTS_FORMAT,
};

const EVIDENCE_FORMAT_VERSION: u8 = 1;
const MAX_REMEMBERED_BLOCKS: usize = 256;

/// A final master block, reduced to what proves its position in a chain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvenBlock {
    /// The block.
    pub summary: BlockSummary,
    /// The evidence of its finality.
    pub finality: FinalityProof,
    /// The state after it, which shows conflicts with distant blocks too.
    pub state: Option<Arc<MasterState>>,
}

impl From<&FinalMasterBlock> for ProvenBlock {
    fn from(block: &FinalMasterBlock) -> Self {
        Self::new(block.block.summarize(), block.proof.clone())
    }
}

impl ProvenBlock {
    /// A block without its state.
    pub fn new(summary: BlockSummary, finality: FinalityProof) -> Self {
        Self {
            summary,
            finality,
            state: None,
        }
    }

    /// Whether the block is final and commits to `state`.
    pub fn is_valid(&self, verifier: &FinalityVerifier) -> bool {
        self.commits_to_state() && verifier.verify_proof(&self.summary, &self.finality).is_ok()
    }

    fn commits_to_state(&self) -> bool {
        (self.state.iter()).all(|state| state.hash() == self.summary.state_hash)
    }

    /// Whether the block can be off the chain without a new fault: retired keys may have forged it, or it
    /// is below the parent of a recovery, whose start need not list every abandoned block.
    fn may_be_off_chain(&self, verifier: &FinalityVerifier) -> bool {
        verifier.is_retired(self.summary.epoch)
            || verifier
                .iter_starts_after(self.summary.epoch)
                .any(|approved| {
                    approved.start.reason == StartReason::Recovery
                        && self.summary.height < approved.start.parent_height
                })
    }

    /// Whether the two blocks cannot be on one chain.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.excludes_block(other) || other.excludes_block(self)
    }

    /// Whether this block's fields show that `other` is not on its chain.
    fn excludes_block(&self, other: &Self) -> bool {
        let (own, summary) = (&self.summary, &other.summary);
        // On one chain, time rises strictly with height.
        let is_misordered = |height: u64, time_ms: u64| {
            height.cmp(&summary.height) != time_ms.cmp(&summary.time_ms)
        };
        let has_foreign_outage = |state: &Arc<MasterState>| {
            (state.outages.0.iter()).any(|entry| is_misordered(entry.height, entry.time_ms))
                || (other.state.iter())
                    .any(|other| other.outages.lacks_outage_of(other.height, &state.outages))
        };
        (own.height == summary.height && own != summary)
            || (own.height.checked_sub(1) == Some(summary.height)
                && own.parent_hash != summary.hash())
            || is_misordered(own.height, own.time_ms)
            || self.state.iter().any(has_foreign_outage)
    }
}

/// Two final master blocks of which neither descends from the other.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub struct ForkEvidence {
    /// The block that the first process to notice already knew.
    pub known: ProvenBlock,
    /// The block that it refused. It repeats `known` if the other branch is an upgrade's start, which
    /// has only the hash of its parent. If both branches have started an epoch, its proof
    /// [carries its own starts](Self::find_other_start).
    pub conflicting: ProvenBlock,
}

impl fmt::Display for ForkEvidence {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe = |block: &ProvenBlock| {
            format!(
                "{} at height {}",
                block.summary.hash(),
                block.summary.height
            )
        };
        let other = match self.known.summary == self.conflicting.summary {
            true => "the start of the next epoch".to_owned(),
            false => describe(&self.known),
        };
        let block = describe(&self.conflicting);
        write!(
            formatter,
            "the chain has forked: final master block {block} conflicts with {other}"
        )
    }
}

impl ForkEvidence {
    /// A reconfiguration or an upgrade that excludes the final block `known` is the other branch of a fork.
    pub fn find_conflicting_start(
        verifier: &FinalityVerifier,
        known: &ProvenBlock,
    ) -> Option<Self> {
        let approved = (verifier.iter_starts_after(known.summary.epoch).next())
            .filter(|_| verifier.is_dropped(&known.summary))?;
        let evidence = Self {
            known: known.clone(),
            conflicting: ProvenBlock::from_epoch_start(approved).unwrap_or_else(|| known.clone()),
        };
        (!evidence.is_resolved(verifier)).then_some(evidence)
    }

    /// The unverified evidence that the branch of `other`, which has the epoch `starts`, has started
    /// an epoch in another way than that of `verifier` and `known`.
    pub fn find_other_start(
        verifier: &FinalityVerifier,
        known: ProvenBlock,
        other: ProvenBlock,
        starts: &[ApprovedEpochStart],
    ) -> Option<Self> {
        let index =
            (starts.iter()).position(|approved| verifier.has_other_start(&approved.start))?;
        let finality = encode(&(OTHER_STARTS_FORMAT, &starts[index..], other.finality));
        let conflicting = ProvenBlock::new(other.summary, FinalityProof(finality));
        Some(Self { known, conflicting })
    }

    /// The starts and the proof that [`Self::find_other_start`] has given `conflicting`.
    fn decode_other_starts(&self) -> Option<(Vec<ApprovedEpochStart>, FinalityProof)> {
        decode((self.conflicting.finality.0).strip_prefix(&[OTHER_STARTS_FORMAT])?).ok()
    }

    /// Encodes the evidence, prefixed with its format version.
    pub fn encode(&self) -> Vec<u8> {
        encode(&(EVIDENCE_FORMAT_VERSION, self))
    }

    /// Decodes evidence without verifying it.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.split_first() {
            Some((&EVIDENCE_FORMAT_VERSION, content)) => decode(content),
            _ => Err(DecodeError(format!(
                "fork evidence has format version {:?}; expected {EVIDENCE_FORMAT_VERSION}",
                bytes.first()
            ))),
        }
    }

    /// Encodes the evidence after the epoch starts of `verifier`, without which it does not verify.
    pub fn encode_with_starts(&self, verifier: &FinalityVerifier) -> Vec<u8> {
        encode(&(verifier.list_epoch_starts(), self.encode()))
    }

    /// The inverse of [`Self::encode_with_starts`]. It adds the starts to `verifier`, and fails unless
    /// the evidence is valid or resolved.
    pub fn decode_with_starts(
        bytes: &[u8],
        verifier: &FinalityVerifier,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let (starts, evidence): (Vec<ApprovedEpochStart>, Vec<u8>) = decode(bytes)?;
        verifier.add_epoch_starts(&starts)?;
        let evidence = Self::decode(&evidence)?;
        match evidence.verify(verifier) || evidence.is_resolved(verifier) {
            true => Ok(evidence),
            false => Err("it does not prove a fork of this chain".into()),
        }
    }

    /// Whether both blocks are final, they conflict, and no recovery has resolved that.
    #[must_use]
    pub fn verify(&self, verifier: &FinalityVerifier) -> bool {
        // The other branch may be an epoch start, which excludes the block.
        let is_signed = |block: &ProvenBlock| {
            block.commits_to_state()
                && verifier
                    .verify_signatures(&block.summary, &block.finality)
                    .is_ok()
        };
        if let Some((starts, proof)) = self.decode_other_starts() {
            // An approved plan may have been abandoned, so only a final block shows a second branch.
            let summary = &self.conflicting.summary;
            return (starts.first()).is_some_and(|first| {
                verifier.has_other_start(&first.start) && summary.epoch >= first.start.config.epoch
            }) && !self.is_resolved(verifier)
                && is_signed(&self.known)
                && (verifier.create_branch(&starts))
                    .is_some_and(|branch| branch.verify_proof(summary, &proof).is_ok());
        }
        // Only the start shows that a block is past the end of its epoch.
        let is_past_end = Self::find_conflicting_start(verifier, &self.known)
            .is_some_and(|evidence| evidence.conflicting.summary == self.conflicting.summary);
        (is_past_end || self.known.conflicts_with(&self.conflicting))
            && !self.is_resolved(verifier)
            && is_signed(&self.known)
            && is_signed(&self.conflicting)
    }

    /// Whether a recovery has already chosen between the two branches, or retired keys signed one.
    pub fn is_resolved(&self, verifier: &FinalityVerifier) -> bool {
        if let Some((starts, _)) = self.decode_other_starts()
            && let Some(first) = starts.first()
        {
            let common_epoch = first.start.config.epoch.saturating_sub(1);
            // A recovery that was proposed before a block of this branch is a drill's.
            return first.start.is_proposed_before(self.known.summary.time_ms)
                || verifier.is_retired(common_epoch)
                || (verifier.iter_starts_after(common_epoch))
                    .any(|approved| approved.start.reason == StartReason::Recovery);
        }
        [&self.known, &self.conflicting]
            .iter()
            .any(|block| verifier.is_abandoned(&block.summary) || block.may_be_off_chain(verifier))
    }
}

/// Compares each final block with those seen before. After a conflict it refuses every block,
/// until the verifier learns of a recovery that chooses between the two.
#[derive(Debug, Default)]
pub struct ForkDetector {
    /// The highest blocks, without their states, by height.
    blocks: BTreeMap<u64, ProvenBlock>,
    /// The highest block that came with its state.
    newest_state: Option<ProvenBlock>,
    evidence: Option<Arc<ForkEvidence>>,
    /// The latest epoch whose dropped blocks have been removed.
    epoch: u32,
}

impl ForkDetector {
    /// The evidence of a fork that no known recovery has resolved.
    pub fn get_evidence(&self, verifier: &FinalityVerifier) -> Option<Arc<ForkEvidence>> {
        (self.evidence.clone()).filter(|evidence| !evidence.is_resolved(verifier))
    }

    /// The `time_ms` of the highest block, or 0.
    pub fn get_newest_time_ms(&self) -> u64 {
        (self.blocks.last_key_value()).map_or(0, |(_, block)| block.summary.time_ms)
    }

    /// The highest block that came with its state.
    pub fn prove_newest_state(&self) -> Option<StateProof> {
        StateProof::from_block(self.newest_state.clone()?)
    }

    /// Records a block that the caller has verified. Blocks may come in any order, with gaps.
    ///
    /// # Errors
    ///
    /// Returns the evidence if this or an earlier block conflicted with a known one. A conflicting
    /// block from before a recovery is only refused: [`Self::get_evidence`] stays `None`.
    pub fn observe_block(
        &mut self,
        verifier: &FinalityVerifier,
        mut block: ProvenBlock,
    ) -> Result<(), Arc<ForkEvidence>> {
        self.remove_dropped_blocks(verifier);
        if let Some(evidence) = self.get_evidence(verifier) {
            return Err(evidence);
        }
        if verifier.is_dropped(&block.summary) {
            self.evidence = ForkEvidence::find_conflicting_start(verifier, &block).map(Arc::new);
            return self.evidence.clone().map_or(Ok(()), Err);
        }
        if let Some(known) = self.find_conflict(verifier, &block).cloned() {
            let conflicting = block;
            let evidence = Arc::new(ForkEvidence { known, conflicting });
            return Err(Arc::clone(self.evidence.insert(evidence)));
        }
        let height = block.summary.height;
        if block.state.is_some()
            && (self.newest_state.iter()).all(|newest| newest.summary.height < height)
        {
            self.newest_state = Some(block.clone());
        }
        block.state = None;
        self.blocks.insert(height, block);
        if self.blocks.len() > MAX_REMEMBERED_BLOCKS {
            self.blocks.pop_first();
        }
        Ok(())
    }

    /// Adopts evidence from a disk or a peer, unless it is invalid.
    ///
    /// # Errors
    ///
    /// Returns the evidence that now applies, if there is any.
    pub fn observe_evidence(
        &mut self,
        verifier: &FinalityVerifier,
        evidence: ForkEvidence,
    ) -> Result<(), Arc<ForkEvidence>> {
        if self.get_evidence(verifier).is_none() && evidence.verify(verifier) {
            self.evidence = Some(Arc::new(evidence));
        }
        self.get_evidence(verifier).map_or(Ok(()), Err)
    }

    fn find_conflict(
        &self,
        verifier: &FinalityVerifier,
        block: &ProvenBlock,
    ) -> Option<&ProvenBlock> {
        let height = block.summary.height;
        let candidates = [
            self.blocks.range(height..).next().map(|(_, above)| above),
            self.blocks
                .range(..height)
                .next_back()
                .map(|(_, below)| below),
            self.newest_state.as_ref(),
        ];
        // An abandoned block that was once observed must not exclude the recovered chain.
        candidates.into_iter().flatten().find(|known| {
            known.conflicts_with(block)
                && (!known.may_be_off_chain(verifier) || block.may_be_off_chain(verifier))
        })
    }

    fn remove_dropped_blocks(&mut self, verifier: &FinalityVerifier) {
        let epoch = verifier.latest_epoch().number();
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            if let Some(evidence) = (self.blocks.values())
                .find_map(|block| ForkEvidence::find_conflicting_start(verifier, block))
            {
                self.evidence = Some(Arc::new(evidence));
            }
            (self.blocks).retain(|_, block| !verifier.is_dropped(&block.summary));
            (self.newest_state).take_if(|block| verifier.is_dropped(&block.summary));
        }
    }
}
