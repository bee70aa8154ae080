//! Checks evidence against the genesis.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use rubicon_api::{ClientError, Code};
use rubicon_ledger::{Account, SignedPayment};
use rubicon_master::{
    BlockSummary, FinalityError, FinalityProof, FinalityVerifier, ForkDetector, ForkEvidence,
    MasterState, ProvenBlock, StateProof,
};
use rubicon_types::{
    AccountState, Address, ApprovedEpochStart, ByteReader, CreditSet, DecodeError, EpochError,
    Genesis, Hash, Header, OutcomeLeaf, ShardId, encode,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    AccountEntry, AccountEvidence, Evidence, HeaderEvidence, OutcomeEvidence, SettlementEvidence,
    VerifiedEvidence,
};
use crate::legacy::verify_outcomes;

/// How many finality proofs are remembered, so that the shards of one master block share a check.
const MAX_CACHED_PROOFS: usize = 256;
/// How far a shard block's time may exceed that of its epoch's end. It is far above the error of a leader's clock.
const MAX_HEADER_LEAD_MS: u64 = 60_000;

/// Evidence does not show what it should.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// It is malformed, altered or about something else.
    #[error("invalid proof: {0}")]
    Invalid(String),
    /// It may verify once the start of this epoch has been added.
    #[error("invalid proof: the start of epoch {0} is unknown")]
    UnknownEpoch(u32),
    /// The validators have finalized conflicting master blocks, so nothing is final.
    #[error("{0}")]
    Fork(String),
}

impl ProofError {
    pub(crate) fn from_reason(reason: impl ToString) -> Self {
        Self::Invalid(reason.to_string())
    }
}

impl From<ProofError> for ClientError {
    fn from(error: ProofError) -> Self {
        Self::new(Code::DataLoss, error.to_string())
    }
}

impl From<DecodeError> for ProofError {
    fn from(error: DecodeError) -> Self {
        Self::from_reason(error)
    }
}

impl From<FinalityError> for ProofError {
    fn from(error: FinalityError) -> Self {
        match error {
            FinalityError::UnknownEpoch { epoch } => Self::UnknownEpoch(epoch),
            other => Self::from_reason(other),
        }
    }
}

pub(crate) fn check_condition(
    condition: bool,
    describe: impl FnOnce() -> String,
) -> Result<(), ProofError> {
    match condition {
        true => Ok(()),
        false => Err(ProofError::Invalid(describe())),
    }
}

/// A final shard block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ClaimedBlock {
    /// The shard.
    pub shard: u8,
    /// The height.
    pub height: u64,
    /// The master block that made it final.
    pub master_height: u64,
    /// Its tick, in Unix milliseconds. A proof says nothing about later blocks.
    pub chain_time_ms: u64,
}

impl ClaimedBlock {
    pub(crate) fn new(header: &Header, master_height: u64) -> Self {
        Self {
            shard: header.shard.0,
            height: header.height,
            master_height,
            chain_time_ms: header.chain_time_ms,
        }
    }
}

/// An account after a final block.
#[derive(Clone, Debug)]
pub struct ProvedAccount<T = Account> {
    /// The account's address.
    pub address: Address,
    /// `None` if it does not exist.
    pub account: Option<T>,
    /// The block.
    pub block: ClaimedBlock,
}

/// A master block's position in the chain. A recovery can reuse heights, so the epoch comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct MasterPosition {
    pub epoch: u32,
    pub height: u64,
    pub time_ms: u64,
}

impl From<&MasterState> for MasterPosition {
    fn from(state: &MasterState) -> Self {
        Self {
            epoch: state.config.epoch,
            height: state.height,
            time_ms: state.time_ms,
        }
    }
}

/// Checks evidence against one genesis, without any network access.
///
/// Clones share the epochs and master blocks that they have verified. After two conflicting final
/// blocks, every check fails until a recovery drops one of them.
#[derive(Clone, Debug)]
pub struct Verifier {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) chain_id: Hash,
    finality: FinalityVerifier,
    verified: Arc<Mutex<VerifiedBlocks>>,
}

#[derive(Debug, Default)]
struct VerifiedBlocks {
    /// Each covers a block and its proof, because the proof may be passed on in a receipt.
    proof_hashes: VecDeque<Hash>,
    forks: ForkDetector,
    newest: MasterPosition,
}

impl Verifier {
    /// Trusts the validators that `genesis` names, and the epochs that they approve.
    pub fn new(genesis: Arc<Genesis>) -> Self {
        Self {
            chain_id: genesis.compute_chain_id(),
            finality: FinalityVerifier::new(&genesis),
            genesis,
            verified: Arc::default(),
        }
    }

    /// The known epochs.
    pub fn finality(&self) -> &FinalityVerifier {
        &self.finality
    }

    /// Adds the untrusted `starts`, up to a recovery that was proposed before a verified block.
    pub(crate) fn add_received_starts(
        &self,
        starts: &[ApprovedEpochStart],
    ) -> Result<(), EpochError> {
        let newest_time_ms = self.lock_verified().forks.get_newest_time_ms();
        for approved in starts {
            let start = &approved.start;
            if self.finality.get_epoch(start.config.epoch).is_none()
                && start.is_proposed_before(newest_time_ms)
            {
                return Err(start.create_error(format!(
                    "it is a recovery that was proposed before the verified master block with time_ms {newest_time_ms}, as in a drill"
                )));
            }
            self.finality
                .add_epoch_starts(std::slice::from_ref(approved))?;
        }
        Ok(())
    }

    /// Fails if this verifier has seen conflicting final master blocks.
    pub fn check_fork(&self) -> Result<(), ProofError> {
        match self.lock_verified().forks.get_evidence(&self.finality) {
            Some(fork) => Err(ProofError::Fork(fork.to_string())),
            None => Ok(()),
        }
    }

    /// The evidence of the fork that this verifier has seen, for [`Self::restore_fork`] in a later run.
    pub fn encode_fork(&self) -> Option<Vec<u8>> {
        let evidence = self.lock_verified().forks.get_evidence(&self.finality)?;
        Some(evidence.encode_with_starts(&self.finality))
    }

    /// Adopts the result of [`Self::encode_fork`]. Every check then fails until a recovery is known.
    pub fn restore_fork(&self, bytes: &[u8]) -> Result<(), ProofError> {
        let evidence = ForkEvidence::decode_with_starts(bytes, &self.finality)
            .map_err(ProofError::from_reason)?;
        let _ = (self.lock_verified().forks).observe_evidence(&self.finality, evidence);
        Ok(())
    }

    /// The encoded [`StateProof`] of the highest master state that this verifier has verified.
    pub(crate) fn encode_newest_state(&self) -> Option<Vec<u8>> {
        Some(encode(&self.lock_verified().forks.prove_newest_state()?))
    }

    pub(crate) fn get_newest_position(&self) -> MasterPosition {
        let (newest, epoch) = (
            self.lock_verified().newest,
            self.finality.latest_epoch().number(),
        );
        // The start of a reconfiguration proves that its epoch has a final state.
        match newest.epoch < epoch && self.finality.latest_restart_epoch().number() < epoch {
            true => MasterPosition {
                epoch,
                height: 0,
                ..newest
            },
            false => newest,
        }
    }

    /// Returns the master state that `proof` shows to be final.
    pub fn verify_state(&self, proof: StateProof) -> Result<Arc<MasterState>, ProofError> {
        let block = ProvenBlock::from(proof.clone());
        let state = proof.verify_state(&self.finality)?;
        self.observe_block(block)?;
        Ok(state)
    }

    /// Returns what `evidence` shows. It fails if any part is invalid.
    pub fn verify_evidence(&self, evidence: &Evidence) -> Result<VerifiedEvidence, ProofError> {
        let (mut leaves, mut accounts) = (Vec::new(), Vec::new());
        let mut max_lifetime_ms = None;
        for outcomes in &evidence.outcomes {
            let block = self.verify_leaves(outcomes)?;
            leaves.extend(outcomes.leaves.iter().map(|(_, leaf)| (*leaf, block)));
            if self
                .finality
                .is_retired(outcomes.block.inclusion.summary.epoch)
            {
                max_lifetime_ms = Some(self.genesis.config.max_payment_lifetime_ms);
            }
        }
        for entries in &evidence.accounts {
            accounts.extend(self.verify_accounts(entries)?);
        }
        if !evidence.payment.is_empty() {
            let payment = SignedPayment::decode(&self.chain_id, evidence.payment.clone().into())?;
            leaves
                .iter_mut()
                .for_each(|(leaf, _)| complete_v1_leaf(leaf, &payment));
        }
        Ok(VerifiedEvidence::new(leaves, accounts, max_lifetime_ms))
    }

    /// Checks that a final block has the leaves of `outcomes`.
    pub fn verify_leaves(&self, outcomes: &OutcomeEvidence) -> Result<ClaimedBlock, ProofError> {
        let block = self.verify_header(&outcomes.block)?;
        let is_valid = verify_outcomes(&outcomes.block.header, &outcomes.leaves, &outcomes.nodes);
        check_condition(is_valid, || {
            format!(
                "block {} of shard {} does not have these outcomes",
                block.height, block.shard
            )
        })?;
        Ok(block)
    }

    /// Returns the accounts of `evidence`, in order.
    pub fn verify_accounts<T: AccountState>(
        &self,
        evidence: &AccountEvidence,
    ) -> Result<Vec<ProvedAccount<T>>, ProofError> {
        let Some((first_address, _)) = evidence.accounts.first() else {
            return Ok(Vec::new());
        };
        let (header, block) = self.verify_account_header(first_address, evidence.block.as_ref())?;
        let header = &header;
        check_condition(!header.format.is_old(), || {
            format!(
                "block {} of shard {} has an old format; until the chain runs `rubicon upgrade`, use the client of its release",
                block.height, block.shard
            )
        })?;
        let verify_entry = |(address, entry): &(Address, AccountEntry)| {
            let (is_valid, encoding) = match entry {
                AccountEntry::Present(encoding, proof) => {
                    (proof.verify(header, address, encoding), Some(encoding))
                }
                AccountEntry::Absent(proof) => (proof.verify(header, address), None),
            };
            check_condition(is_valid && header.shard == self.get_shard(address), || {
                format!("the block's state does not have this value of account {address}")
            })?;
            Ok(ProvedAccount {
                address: *address,
                account: encoding.map(|bytes| decode_account(bytes)).transpose()?,
                block,
            })
        };
        evidence.accounts.iter().map(verify_entry).collect()
    }

    /// The final header of the shard of `address` in `evidence`, or without any that of the genesis.
    pub(crate) fn verify_account_header(
        &self,
        address: &Address,
        evidence: Option<&HeaderEvidence>,
    ) -> Result<(Header, ClaimedBlock), ProofError> {
        let shard = self.get_shard(address);
        let Some(evidence) = evidence else {
            let header = self.genesis.get_header(shard);
            let block = ClaimedBlock::new(&header, 0);
            return Ok((header, block));
        };
        check_condition(evidence.header.shard == shard, || {
            format!("the block's state does not have this value of account {address}")
        })?;
        Ok((evidence.header.clone(), self.verify_header(evidence)?))
    }

    /// Returns the logical times of the bounced `credits`, ascending. Their recipients are in `shard`.
    /// If `credits.lts` is empty, as for a debit of protocol version 1, only their execution is checked.
    pub fn verify_settlement(
        &self,
        shard: ShardId,
        credits: &CreditSet,
        evidence: &SettlementEvidence,
    ) -> Result<Vec<u64>, ProofError> {
        let master_height = self.verify_header(&evidence.block)?.master_height;
        // Otherwise the keys of an earlier epoch could decide the credits of a later one.
        check_condition(master_height > credits.source.master_height, || {
            format!(
                "the settlement proof ends at master height {master_height}; expected one above the debit's {}",
                credits.source.master_height
            )
        })?;
        let (header, blocks) = (&evidence.block.header, &evidence.proof.blocks);
        check_condition(
            header.shard == shard && blocks.last().is_some_and(|last| last.header == *header),
            || format!("the settlement proof does not end at a final block of shard {shard}"),
        )?;
        check_condition(blocks[0].bounces == Default::default(), || {
            "the first block of the settlement proof has bounces".to_owned()
        })?;
        let last_key = credits.source.get_key(u32::MAX);
        let is_executed = |recipient| header.progress.is_executed(recipient, &last_key);
        if credits.lts.is_empty() && credits.recipients.iter().all(is_executed) {
            return Ok(Vec::new());
        }
        evidence
            .proof
            .verify(credits)
            .map_err(ProofError::from_reason)
    }

    /// Checks that the header of `evidence` is final.
    pub fn verify_header(&self, evidence: &HeaderEvidence) -> Result<ClaimedBlock, ProofError> {
        let (header, summary) = (&evidence.header, &evidence.inclusion.summary);
        check_condition(evidence.inclusion.verify(header), || {
            format!(
                "master block {} does not list this block {} of shard {}",
                summary.height, header.height, header.shard
            )
        })?;
        self.verify_finality(summary, &evidence.finality)?;
        let end_time_ms = self
            .finality
            .find_end_time_ms(summary.epoch)
            .unwrap_or(u64::MAX);
        check_condition(
            header.chain_time_ms <= end_time_ms.saturating_add(MAX_HEADER_LEAD_MS),
            || {
                format!(
                    "block {} of shard {} has chain_time_ms {}, but epoch {} had ended by {end_time_ms}",
                    header.height, header.shard, header.chain_time_ms, summary.epoch
                )
            },
        )?;
        Ok(ClaimedBlock::new(header, summary.height))
    }

    /// Checks that the master block with `summary` is final.
    pub fn verify_finality(
        &self,
        summary: &BlockSummary,
        finality: &FinalityProof,
    ) -> Result<(), ProofError> {
        let proof_hash = Hash::of_value("rubicon/verified-proof", &(summary, finality));
        let is_cached = self.lock_verified().proof_hashes.contains(&proof_hash);
        if !is_cached || self.finality.is_dropped(summary) {
            self.finality.verify_proof(summary, finality)?;
            self.observe_block(ProvenBlock {
                summary: summary.clone(),
                finality: finality.clone(),
                state: None,
            })?;
            let proof_hashes = &mut self.lock_verified().proof_hashes;
            proof_hashes.push_front(proof_hash);
            proof_hashes.truncate(MAX_CACHED_PROOFS);
        }
        self.check_fork()
    }

    pub(crate) fn get_shard(&self, address: &Address) -> ShardId {
        address.shard(self.genesis.shard_count())
    }

    fn observe_block(&self, block: ProvenBlock) -> Result<(), ProofError> {
        let BlockSummary {
            epoch,
            height,
            time_ms,
            ..
        } = block.summary;
        let mut verified = self.lock_verified();
        (verified.forks.observe_block(&self.finality, block))
            .map_err(|fork| ProofError::Fork(fork.to_string()))?;
        verified.newest = verified.newest.max(MasterPosition {
            epoch,
            height,
            time_ms,
        });
        Ok(())
    }

    fn lock_verified(&self) -> MutexGuard<'_, VerifiedBlocks> {
        self.verified.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn decode_account<T: AccountState>(bytes: &[u8]) -> Result<T, DecodeError> {
    let mut reader = ByteReader::new(bytes);
    let account = T::read_from(&mut reader)?;
    reader.expect_end().map(|()| account)
}

/// A leaf of protocol version 1 has only an id. If that is `payment`'s, it implies the sender and
/// one sequence number.
fn complete_v1_leaf(leaf: &mut OutcomeLeaf, payment: &SignedPayment) {
    if leaf.lt == 0 && leaf.id == *payment.id() {
        leaf.sender = payment.sender();
        (leaf.first_sequence, leaf.next_sequence) = (payment.sequence(), payment.sequence() + 1);
    }
}
