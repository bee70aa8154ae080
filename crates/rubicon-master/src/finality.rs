//! Offline verification of a [`FinalityProof`], from the genesis through every known epoch.
//!
//! A block is final if more than two thirds of its epoch's validators voted to finalize it or one
//! of its descendants, or approved an epoch start that follows it or one of its descendants.

use std::{
    collections::BTreeSet,
    iter,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{
    ApprovedEpochStart, Checkpoint, DecodeError, Epoch, EpochError, EpochStart, Genesis, Hash,
    SecretKey, StartReason, compute_quorum, decode, encode,
};

use crate::{
    BlockSummary, ConsensusVerifier, FinalMasterBlock, FinalityProof, Proposal, ProvenBlock,
    QuorumCertificate, VoteSubject, epoch_end_proof::verify_start_signatures,
    outages::set_branch_tag,
};

/// The first byte of a proof that holds a [`Finality`].
const FINALIZATION_FORMAT: u8 = 1;
/// The first byte of a proof that holds the descendants up to the parent of an epoch.
const EPOCH_START_FORMAT: u8 = 2;
/// The first byte of a proof that only the evidence of a fork has: the starts of another branch, and
/// a proof in their epochs.
pub(crate) const OTHER_STARTS_FORMAT: u8 = 3;
const START_PAGE_BYTES: usize = 1 << 20;

/// The decoded content of a [`FinalityProof`] by consensus votes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Finality {
    /// The chain from the proven block's child to the block that `finalization` names. Empty if
    /// it names the proven block.
    pub descendants: Vec<BlockSummary>,
    /// A certificate with a [`VoteSubject::Finalize`] subject.
    pub finalization: QuorumCertificate,
}

impl Finality {
    /// Encodes the proof, prefixed with its format version.
    pub fn encode(&self) -> FinalityProof {
        FinalityProof(encode(&(FINALIZATION_FORMAT, self)))
    }

    /// Decodes `proof` without verifying it.
    pub fn decode(proof: &FinalityProof) -> Result<Self, DecodeError> {
        match proof.0.split_first() {
            Some((&FINALIZATION_FORMAT, content)) => decode(content),
            other => Err(DecodeError(format!(
                "finality proof has format version {:?}; expected {FINALIZATION_FORMAT}",
                other.map(|(version, _)| version)
            ))),
        }
    }
}

impl FinalityProof {
    /// Proves a block that only an epoch start made final. `descendants` lead from its child to
    /// that epoch's parent or base, and are empty for that block itself.
    pub fn from_epoch_start(descendants: Vec<BlockSummary>) -> Self {
        Self(encode(&(EPOCH_START_FORMAT, descendants)))
    }
}

/// A proof does not show that a master block is final.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FinalityError {
    /// The proof cannot be decoded.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    /// The hash chain does not lead from the block to a finalized one.
    #[error("the proof does not link master block {block_hash} to a finalization")]
    Unlinked {
        /// The hash of the block to prove.
        block_hash: Hash,
    },
    /// The state is not the one that the block commits to.
    #[error("the state is not the result of master block {block_hash}")]
    WrongState {
        /// The block's hash.
        block_hash: Hash,
    },
    /// The verifier lacks the start of an epoch. The proof may verify once it has been added.
    #[error("the start of epoch {epoch} is unknown")]
    UnknownEpoch {
        /// The epoch's number.
        epoch: u32,
    },
    /// The block is outside its epoch, whatever that epoch's validators have signed.
    #[error("master block {height} of epoch {epoch} was dropped by the start of another epoch")]
    Dropped {
        /// The block's epoch.
        epoch: u32,
        /// The block's height.
        height: u64,
    },
    /// The finalization lacks a quorum of valid signatures.
    #[error("the finalization of view {view} lacks {quorum} valid signatures")]
    InvalidCertificate {
        /// The finalization's view.
        view: u64,
        /// The number of signatures required.
        quorum: usize,
    },
}

/// Verifies finality proofs against a genesis and the epoch starts that follow from it.
///
/// Clones share their epochs: a start that is added to one is known to all.
#[derive(Clone, Debug)]
pub struct FinalityVerifier(Arc<EpochNode>);

/// An element of an append-only list.
#[derive(Debug)]
struct EpochNode {
    epoch: Epoch,
    /// The time of the epoch's parent, if a reconfiguration started the epoch.
    activation_time_ms: Option<u64>,
    next: OnceLock<(ApprovedEpochStart, Box<EpochNode>)>,
}

impl EpochNode {
    fn new(epoch: Epoch, activation_time_ms: Option<u64>) -> Self {
        Self {
            epoch,
            activation_time_ms,
            next: OnceLock::new(),
        }
    }
}

impl FinalityVerifier {
    /// Creates the verifier of the chain that `genesis` defines. It knows only the first epoch.
    pub fn new(genesis: &Genesis) -> Self {
        Self(Arc::new(EpochNode::new(genesis.first_epoch(), None)))
    }

    /// A verifier of the branch that continues a known epoch with `starts`, unless they are invalid.
    pub fn create_branch(&self, starts: &[ApprovedEpochStart]) -> Option<Self> {
        let previous = self.get_epoch(starts.first()?.start.config.epoch.checked_sub(1)?)?;
        let branch = Self(Arc::new(EpochNode::new(previous.clone(), None)));
        branch.add_epoch_starts(starts).ok().map(|()| branch)
    }

    /// The epoch with `number`, if it is known.
    pub fn get_epoch(&self, number: u32) -> Option<&Epoch> {
        self.find_node(number).map(|node| &node.epoch)
    }

    /// Whether the epoch of `start` is known with another start.
    pub fn has_other_start(&self, start: &EpochStart) -> bool {
        (self.get_epoch(start.config.epoch)).is_some_and(|epoch| epoch.id != start.hash())
    }

    /// The known epochs, oldest first.
    pub fn iter_epochs(&self) -> impl Iterator<Item = &Epoch> {
        self.iter_nodes().map(|node| &node.epoch)
    }

    /// The newest known epoch.
    pub fn latest_epoch(&self) -> &Epoch {
        self.iter_epochs().last().unwrap_or(&self.0.epoch)
    }

    /// The epoch of the chain's master block at `height`, if it has one there.
    pub fn find_epoch_at(&self, height: u64) -> &Epoch {
        (self
            .iter_epochs()
            .filter(|epoch| epoch.parent_height < height)
            .last())
        .unwrap_or(&self.0.epoch)
    }

    /// Whether a later recovery has gone back below the parent of `epoch`.
    pub fn is_undone(&self, epoch: &Epoch) -> bool {
        (self.iter_starts_after(epoch.number()))
            .any(|approved| approved.start.parent_height < epoch.parent_height)
    }

    /// The known *restart epochs*, oldest first: the first epoch, and those that a migration, an
    /// upgrade or a recovery started. Only their starts can drop a final block or reuse a height.
    pub fn iter_restart_epochs(&self) -> impl Iterator<Item = &Epoch> {
        (self
            .iter_nodes()
            .filter(|node| node.activation_time_ms.is_none()))
        .map(|node| &node.epoch)
    }

    /// The epoch that an upgrade has started, if one is known. No replica has a block up to its parent.
    pub fn find_upgrade_epoch(&self) -> Option<&Epoch> {
        (self.iter_epochs()).find(|epoch| epoch.base_height > epoch.parent_height)
    }

    /// The last of [`Self::iter_restart_epochs`].
    pub fn latest_restart_epoch(&self) -> &Epoch {
        self.iter_restart_epochs().last().unwrap_or(&self.0.epoch)
    }

    /// The time of the first known reconfiguration after `epoch` that is not undone. No master block of `epoch` is later.
    pub fn find_end_time_ms(&self, epoch: u32) -> Option<u64> {
        (self.iter_nodes().filter(|node| node.epoch.number() > epoch))
            .find_map(|node| (node.activation_time_ms).filter(|_| !self.is_undone(&node.epoch)))
    }

    /// Adds the start of the next epoch, if `block` is the last block of a known one.
    pub fn add_epoch_end(&self, block: &FinalMasterBlock) -> Result<(), EpochError> {
        let start =
            (self.get_epoch(block.block.epoch)).and_then(|epoch| block.to_epoch_start(epoch));
        self.add_epoch_starts(start.as_slice())
    }

    /// The starts from that of `first_epoch`, until they exceed 1 MiB.
    pub fn list_start_page(&self, first_epoch: u32) -> Vec<&ApprovedEpochStart> {
        let mut byte_count = 0;
        self.iter_starts()
            .filter(|approved| approved.start.config.epoch >= first_epoch)
            .take_while(|approved| {
                let has_space = byte_count <= START_PAGE_BYTES;
                byte_count += borsh::object_length(approved).unwrap_or(0);
                has_space
            })
            .collect()
    }

    /// The start of every known epoch after the first, oldest first.
    pub fn list_epoch_starts(&self) -> Vec<ApprovedEpochStart> {
        self.iter_starts().cloned().collect()
    }

    /// The known epochs, in the format of a file.
    pub fn create_checkpoint(&self) -> Checkpoint {
        let latest = self.latest_epoch();
        let mut epoch_starts = self.list_epoch_starts();
        // Another thread may have added a start meanwhile.
        epoch_starts.retain(|approved| approved.start.config.epoch <= latest.number());
        Checkpoint {
            format_version: Checkpoint::FORMAT_VERSION,
            chain_id: self.0.epoch.id,
            epoch: latest.number(),
            epoch_id: latest.id,
            epoch_starts,
            state_proof: Vec::new(),
        }
    }

    /// The start of each known epoch above `epoch`, oldest first.
    pub fn iter_starts_after(&self, epoch: u32) -> impl Iterator<Item = &ApprovedEpochStart> {
        (self.iter_starts()).filter(move |approved| approved.start.config.epoch > epoch)
    }

    /// Verifies and adds `starts`, which are in ascending order. Known ones are skipped.
    ///
    /// # Errors
    ///
    /// Fails at the first start that is invalid, follows an unknown epoch or differs from the known
    /// start of its epoch. Those before it stay added.
    pub fn add_epoch_starts(&self, starts: &[ApprovedEpochStart]) -> Result<(), EpochError> {
        for approved in starts {
            let epoch = approved.start.config.epoch;
            let fail = |reason: String| Err(EpochError { epoch, reason });
            let Some(previous) = epoch
                .checked_sub(1)
                .and_then(|number| self.find_node(number))
            else {
                return fail("the epoch before it is unknown".into());
            };
            if (previous.next.get()).is_some_and(|(known, _)| known.start == approved.start) {
                continue;
            }
            verify_start_signatures(approved, &previous.epoch)?;
            approved.start.validate(&previous.epoch)?;
            let time_ms = ProvenBlock::from_epoch_start(approved)
                .filter(|_| approved.start.reason == StartReason::Reconfiguration)
                .map(|parent| parent.summary.time_ms);
            let node = Box::new(EpochNode::new(approved.start.to_epoch(), time_ms));
            let (known, node) = previous.next.get_or_init(|| (approved.clone(), node));
            if known.start != approved.start {
                return fail(format!(
                    "it conflicts with the approved start {}",
                    node.epoch.id
                ));
            }
        }
        Ok(())
    }

    /// Whether a quorum of the latest epoch has ended it with `approved`, which may have a protocol
    /// version that this program cannot validate.
    pub fn is_signed_successor(&self, approved: &ApprovedEpochStart) -> bool {
        let latest = self.latest_epoch();
        approved.start.previous_id == latest.id && verify_start_signatures(approved, latest).is_ok()
    }

    /// Whether a known epoch start excludes the block from the chain: the block is past the end of
    /// its epoch, before its beginning, or on an abandoned fork, as its hash, time or branch tag shows.
    pub fn is_dropped(&self, summary: &BlockSummary) -> bool {
        (self.iter_starts()).any(|approved| self.drops_block(&approved.start, summary))
    }

    /// Whether operators have dropped the block. Only a recovery drops a block that was final.
    pub fn is_abandoned(&self, summary: &BlockSummary) -> bool {
        self.iter_starts().any(|ApprovedEpochStart { start, .. }| {
            start.reason == StartReason::Recovery && self.drops_block(start, summary)
        })
    }

    /// Whether recoveries have dropped the block although it is later than all that their signers
    /// knew, so that no plan has listed its payments.
    pub fn is_unknowingly_abandoned(&self, summary: &BlockSummary) -> bool {
        let starts = (self.iter_starts_after(summary.epoch)).map(|approved| &approved.start);
        self.is_abandoned(summary)
            && !self.is_retired(summary.epoch)
            && (starts.filter(|start| start.reason == StartReason::Recovery)).all(|start| {
                (start.recovery.knowledge)
                    .is_some_and(|known| known.known_until_ms < summary.time_ms)
            })
    }

    /// Whether the fault model no longer excludes a forged block of `epoch`. A quorum of it or of a
    /// later epoch, which can finalize a descendant, may then consist of validators that have left and
    /// as many as may be faulty in the latest epoch.
    pub fn is_retired(&self, epoch: u32) -> bool {
        let latest = self.latest_epoch();
        if epoch >= latest.number() {
            return false;
        }
        let current_keys =
            BTreeSet::from_iter(latest.config.validators.iter().map(|keys| keys.signing_key));
        let faulty_count = current_keys.len() - compute_quorum(current_keys.len());
        (self.iter_epochs())
            .filter(|signer| (epoch..latest.number()).contains(&signer.number()))
            .any(|Epoch { config, .. }| {
                let former = (config.validators.iter())
                    .filter(|keys| !current_keys.contains(&keys.signing_key));
                former.count() + faulty_count >= compute_quorum(config.validators.len())
            })
    }

    /// Checks that `final_block.proof` proves `final_block.block`.
    pub fn verify_block(&self, final_block: &FinalMasterBlock) -> Result<(), FinalityError> {
        self.verify_proof(&final_block.block.summarize(), &final_block.proof)
    }

    /// Checks that `proof` proves the master block with `summary`.
    pub fn verify_proof(
        &self,
        summary: &BlockSummary,
        proof: &FinalityProof,
    ) -> Result<(), FinalityError> {
        // If current validators signed such a block, it remains valid as the evidence of a fork.
        let is_late = (self.find_end_time_ms(summary.epoch))
            .is_some_and(|end_time_ms| summary.time_ms > end_time_ms);
        if self.is_dropped(summary) || (is_late && self.is_retired(summary.epoch)) {
            return Err(FinalityError::Dropped {
                epoch: summary.epoch,
                height: summary.height,
            });
        }
        self.verify_signatures(summary, proof)
    }

    /// Like [`Self::verify_proof`], even for a block that an epoch start excludes.
    pub fn verify_signatures(
        &self,
        summary: &BlockSummary,
        proof: &FinalityProof,
    ) -> Result<(), FinalityError> {
        let unlinked = || FinalityError::Unlinked {
            block_hash: summary.hash(),
        };
        let get_epoch = |epoch| {
            self.get_epoch(epoch)
                .ok_or(FinalityError::UnknownEpoch { epoch })
        };
        if let Some((&EPOCH_START_FORMAT, content)) = proof.0.split_first() {
            let descendants: Vec<_> = decode(content)?;
            let tip = find_tip(summary, &descendants).ok_or_else(unlinked)?;
            let is_approved = get_epoch(tip.epoch)?.base_hash == tip.hash()
                || get_epoch(tip.epoch.saturating_add(1))?.parent_hash == tip.hash();
            return is_approved.then_some(()).ok_or_else(unlinked);
        }
        let Finality {
            descendants,
            finalization,
        } = Finality::decode(proof)?;
        let tip = find_tip(summary, &descendants).ok_or_else(unlinked)?;
        if !matches!(finalization.subject, VoteSubject::Finalize(proposal) if proposal.block_hash == tip.hash())
        {
            return Err(unlinked());
        }
        let verifier = ConsensusVerifier::new(get_epoch(tip.epoch)?);
        if !verifier.verify_certificate(&finalization) {
            return Err(FinalityError::InvalidCertificate {
                view: finalization.subject.view(),
                quorum: verifier.quorum(),
            });
        }
        Ok(())
    }

    /// Whether `proof` proves the block on any branch that no recovery has dropped. Another start
    /// excludes a final block only if the chain has forked.
    pub fn is_final_on_any_branch(&self, summary: &BlockSummary, proof: &FinalityProof) -> bool {
        !self.is_abandoned(summary) && self.verify_signatures(summary, proof).is_ok()
    }

    /// Proves `block_hash` final in `view` with the votes of `keys`, the secrets of the first
    /// validators of the latest epoch. For tests and mock chains, which hold every key.
    pub fn sign_proof(&self, keys: &[SecretKey], view: u64, block_hash: Hash) -> FinalityProof {
        let subject = VoteSubject::Finalize(Proposal {
            view,
            parent_view: view.saturating_sub(1),
            block_hash,
        });
        let verifier = ConsensusVerifier::new(self.latest_epoch());
        let signatures = (0..).zip(keys.iter().map(|key| verifier.sign_vote(key, &subject)));
        let finalization = QuorumCertificate {
            subject,
            signatures: signatures.collect(),
        };
        let finality = Finality {
            descendants: Vec::new(),
            finalization,
        };
        finality.encode()
    }

    fn drops_block(&self, start: &EpochStart, summary: &BlockSummary) -> bool {
        if summary.epoch >= start.config.epoch {
            return summary.epoch == start.config.epoch && summary.height <= start.parent_height;
        }
        summary.height > start.parent_height
            || (summary.height == start.parent_height && summary.hash() != start.parent_hash)
            || (start.recovery.ancestor_times.iter().copied()).any(|(height, time_ms)| {
                height.cmp(&summary.height) != time_ms.cmp(&summary.time_ms)
            })
            || start.dropped_blocks.binary_search(&summary.hash()).is_ok()
            || self.has_other_branch_tag(start, summary)
    }

    /// Whether the block follows another resumption than the kept chain of `start` has at its height.
    fn has_other_branch_tag(&self, start: &EpochStart, summary: &BlockSummary) -> bool {
        let resumptions = start.recovery.resumptions.iter().copied();
        let Some((_, time_ms)) = resumptions
            .take_while(|(height, _)| *height <= summary.height)
            .last()
        else {
            return false;
        };
        // In protocol version 4, the last block of an epoch has no tag, and the next start names it.
        set_branch_tag(summary.state_hash, time_ms) != summary.state_hash
            && (self.get_epoch(summary.epoch)).is_some_and(|epoch| epoch.config.has_v4_rules())
            && (self.iter_epochs()).all(|epoch| epoch.parent_hash != summary.hash())
    }

    fn iter_nodes(&self) -> impl Iterator<Item = &EpochNode> {
        iter::successors(Some(&*self.0), |node| Some(&*node.next.get()?.1))
    }

    pub(crate) fn iter_starts(&self) -> impl Iterator<Item = &ApprovedEpochStart> {
        self.iter_nodes()
            .filter_map(|node| Some(&node.next.get()?.0))
    }

    fn find_node(&self, number: u32) -> Option<&EpochNode> {
        self.iter_nodes().find(|node| node.epoch.number() == number)
    }
}

/// The last block of the hash chain from `summary` through `descendants`, unless it is broken.
fn find_tip<'a>(
    summary: &'a BlockSummary,
    descendants: &'a [BlockSummary],
) -> Option<&'a BlockSummary> {
    descendants.iter().try_fold(summary, |parent, child| {
        // An earlier epoch at the tip would let retired keys finalize the blocks of a later one.
        let is_linked = child.parent_hash == parent.hash()
            && child.epoch >= parent.epoch
            && child.height.checked_sub(1) == Some(parent.height);
        is_linked.then_some(child)
    })
}
