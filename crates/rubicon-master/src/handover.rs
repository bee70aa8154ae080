//! The rules by which consensus ends an epoch.
//!
//! A revision *prepares* the next epoch. Once its members have stated that they are synced, a block
//! with an [`EpochEnd`] *activates* it. The state after that block has the new configuration, so no
//! block of the old epoch can follow.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{
    BaseConfig, ConfigChange, ConfigError, Epoch, EpochConfig, Genesis, JoinedProcesses, MemberSet,
    Membership, PublicKey, ShardSet, SignedConfigChange, compute_quorum,
};

use crate::{Committees, MasterState, RunId, STALE_MASTER_REF_MS, SyncStatement, bls};

/// How far the shards' reading may pass an epoch's end before its members are disconnected. Until
/// then they can learn that their data is no longer needed.
const RELEASE_MARGIN_BLOCKS: u64 = 8;

/// The changes of members that the master state tracks.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Handover {
    /// The processes that joined after the genesis.
    pub joined: JoinedProcesses,
    /// The configuration of the next epoch, if the last revision has prepared one.
    pub pending: Option<Arc<EpochConfig>>,
    /// The members of the last epoch that consensus ended, and the height of its last block.
    pub previous: Option<(MemberSet, u64)>,
}

/// Makes a master block the last of its epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochEnd {
    /// The prepared configuration. It is repeated here, so that the block alone defines the next epoch.
    pub config: Arc<EpochConfig>,
    /// The statements of the next epoch's members, in ascending `member_key` order.
    pub statements: Vec<SyncStatement>,
}

impl EpochEnd {
    /// Whether the consensus process of `member_key` signed a statement in the run `run_id`. If so,
    /// no earlier run of that process can have seen the next epoch.
    pub fn includes_run(&self, member_key: &PublicKey, run_id: RunId) -> bool {
        (self.statements.iter())
            .any(|entry| entry.member_key == *member_key && entry.run_id == Some(run_id))
    }
}

/// Whether each member of the next epoch, by index, has stated that all its processes are synced.
struct SyncedMembers {
    validators: Vec<bool>,
    collators: Vec<bool>,
}

impl SyncedMembers {
    fn new(next: &MemberSet, statements: &[SyncStatement]) -> Self {
        let mut claims: BTreeMap<_, (ShardSet, bool)> = BTreeMap::new();
        for statement in statements {
            let (shards, runs_consensus) = claims.entry(statement.member_key).or_default();
            shards.0 |= statement.shards.0;
            *runs_consensus |= statement.run_id.is_some();
        }
        let list_synced = |keys: &[PublicKey], runs_consensus| {
            let is_synced = |key| claims.get(key) == Some(&(next.list_shards(key), runs_consensus));
            keys.iter().map(is_synced).collect()
        };
        Self {
            validators: list_synced(&next.validators, true),
            collators: list_synced(&next.collators, false),
        }
    }

    fn has_quorum(&self, validators: impl ExactSizeIterator<Item = u16>) -> bool {
        let quorum = compute_quorum(validators.len());
        validators
            .filter(|&index| self.validators[usize::from(index)])
            .count()
            >= quorum
    }

    fn find_collator(&self, collators: &[u16]) -> Option<u16> {
        (collators.iter().copied()).find(|&index| self.collators[usize::from(index)])
    }
}

impl MasterState {
    /// The current, joining and leaving members.
    pub fn get_membership(&self) -> Membership {
        let Handover {
            joined,
            pending,
            previous,
        } = &*self.handover;
        let retained_height = self.retain_from_master_height();
        let previous = (previous.as_ref())
            .filter(|(_, height)| retained_height <= height + RELEASE_MARGIN_BLOCKS);
        Membership {
            epoch: self.config.epoch,
            master_height: self.height,
            joined: joined.clone(),
            current: MemberSet::from(&*self.config),
            next: pending.as_deref().map(MemberSet::from),
            previous: previous.map(|(members, _)| members.clone()),
            is_previous_released: previous.is_some_and(|(_, height)| retained_height > *height),
        }
    }

    /// Checks that the next block of `epoch` may include `signed`, and that a quorum has approved it.
    pub fn verify_change(
        &self,
        genesis: &Genesis,
        epoch: &Epoch,
        signed: &SignedConfigChange,
    ) -> Result<(), ConfigError> {
        signed.verify(genesis, epoch, &self.revisions)?;
        self.prepare_handover(&epoch.config, &signed.change)?;
        verify_new_bls_keys(&signed.change)
    }

    /// Checks that the next block could include `change`, if a quorum approved it.
    pub fn check_change(&self, change: &ConfigChange) -> Result<(), ConfigError> {
        self.prepare_handover(&self.config, change)?;
        verify_new_bls_keys(change)
    }

    /// Validates `change` for an epoch with `config`, and returns the handover after it.
    pub(crate) fn prepare_handover(
        &self,
        config: &BaseConfig,
        change: &ConfigChange,
    ) -> Result<Handover, ConfigError> {
        change.validate_after(config, &self.revisions)?;
        let mut handover = Handover::clone(&self.handover);
        let leaving = self.get_membership().previous.unwrap_or_default();
        (handover.joined).admit_processes(
            &leaving,
            &change.previous,
            &change.next,
            &change.processes,
        )?;
        handover.pending = (change.starts_epoch())
            .then(|| Arc::new(change.create_epoch_config(&config.to_unrevised_config())));
        Ok(handover)
    }

    /// Whether the next block may include `statement`, if its signature is valid.
    pub fn accepts_statement(&self, statement: &SyncStatement) -> bool {
        let key = &statement.member_key;
        let has_member = |config: &Arc<EpochConfig>| {
            config.collators.contains(key)
                || (config.validators.iter()).any(|keys| keys.signing_key == *key)
        };
        self.handover.pending.as_ref().is_some_and(has_member)
            && statement.revision == self.revisions.count()
            && (statement.run_id.is_some() || !statement.shards.is_empty())
            && statement.master_height <= self.height
            && !(self.clock).is_older_than(statement.master_height, STALE_MASTER_REF_MS)
    }

    /// Checks that the next block, of the epoch with `config`, may have `end`. It verifies no signature.
    pub(crate) fn check_epoch_end(
        &self,
        config: &BaseConfig,
        end: &EpochEnd,
    ) -> Result<(), String> {
        if self.handover.pending.as_ref() != Some(&end.config) || config.epoch != self.config.epoch
        {
            return Err(format!(
                "no revision has prepared this configuration of epoch {}",
                end.config.epoch
            ));
        }
        self.check_statements(&end.statements)?;
        let (current, next) = (MemberSet::from(config), MemberSet::from(&*end.config));
        let synced = SyncedMembers::new(&next, &end.statements);
        for (role, keys, are_synced) in [
            ("validator", &next.validators, &synced.validators),
            ("collator", &next.collators, &synced.collators),
        ] {
            let needs_data = |key| {
                !current.contains_key(key)
                    || next.list_shards(key).0 & !current.list_shards(key).0 != 0
            };
            if let Some(index) = (keys.iter().zip(are_synced))
                .position(|(key, is_synced)| !is_synced && needs_data(key))
            {
                return Err(format!("{role} {index} of the next epoch is not synced"));
            }
        }
        if !synced.has_quorum(0..next.validators.len() as u16) {
            return Err("no quorum of the next epoch's validators is synced".into());
        }
        let unready_shard = next.shards.iter().position(|shard| {
            !synced.has_quorum(shard.committee.iter().copied())
                || synced.find_collator(&shard.collators).is_none()
        });
        unready_shard.map_or(Ok(()), |shard| {
            Err(format!(
                "shard {shard} lacks a synced collator or a synced quorum"
            ))
        })
    }

    fn check_statements(&self, statements: &[SyncStatement]) -> Result<(), String> {
        let has_overlap = |entries: &[SyncStatement]| {
            (entries.iter().enumerate())
                .any(|(index, entry)| entries[..index].iter().any(|other| other.overlaps(entry)))
        };
        if !statements.is_sorted_by_key(|entry| entry.member_key)
            || (statements.chunk_by(|left, right| left.member_key == right.member_key))
                .any(has_overlap)
        {
            return Err(
                "the sync statements overlap, or are not in ascending member_key order".into(),
            );
        }
        let refused_index = (statements.iter()).position(|entry| !self.accepts_statement(entry));
        refused_index.map_or(Ok(()), |index| {
            Err(format!(
                "sync statement {index} is stale, empty or not from a member"
            ))
        })
    }

    /// Switches to the configuration of the checked `end`. An owner that still serves its shard keeps its term.
    pub(crate) fn activate_epoch(&mut self, end: &EpochEnd) {
        let (current, next) = (
            MemberSet::from(&*self.config),
            MemberSet::from(&*end.config),
        );
        let synced = SyncedMembers::new(&next, &end.statements);
        for (entry, assignment) in self.shards.iter_mut().zip(&next.shards) {
            let renumber = |collator: u16| {
                (next.find_collator(current.collators.get(usize::from(collator))?))
                    .filter(|index| assignment.collators.contains(index))
            };
            let successor = synced
                .find_collator(&assignment.collators)
                .expect("check_epoch_end found a synced collator");
            entry.renumber_collators(renumber, successor, self.clock.now_ms());
        }
        let handover = Arc::make_mut(&mut self.handover);
        (handover.pending, handover.previous) = (None, Some((current, self.height)));
        self.config = Arc::new(end.config.as_ref().into());
    }
}

/// Verifies the proofs of possession that no earlier check has covered.
fn verify_new_bls_keys(
    ConfigChange { previous, next, .. }: &ConfigChange,
) -> Result<(), ConfigError> {
    let is_new =
        |keys: &&_| next.vote_scheme != previous.vote_scheme || !previous.validators.contains(keys);
    match bls::verify_possession(&Vec::from_iter(
        next.validators.iter().filter(is_new).cloned(),
    )) {
        true => Ok(()),
        // This names the validator.
        false => Committees::verify_possession(next),
    }
}
