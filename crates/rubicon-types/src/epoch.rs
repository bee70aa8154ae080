//! Epochs, and the approvals with which the validators of one epoch start the next.
//!
//! An [`EpochStart`] names the id of the epoch before it, and the first epoch's id is the chain id.
//! An approval is therefore valid for one position in the history of one chain.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Approval, BaseConfig, EpochConfig, Hash, RecoveryTerms, SecretKey, approval::ApprovalSubject,
    compute_quorum, get_rules_version, is_old_version, stored_start::StoredStart,
};

const APPROVAL_NAMESPACE: &[u8] = b"rubicon/epoch-approval";
const PENDING_APPROVAL_NAMESPACE: &[u8] = b"rubicon/pending-epoch-approval";

/// The maximum of [`EpochStart::count_entries`].
pub const MAX_START_ENTRIES: usize = 4096;

/// A run of master blocks under one [`EpochConfig`]. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Epoch {
    /// What every vote of the epoch signs: the hash of its [`EpochStart`], or the chain id.
    pub id: Hash,
    /// The configuration.
    pub config: Arc<BaseConfig>,
    /// The height of the master block that the epoch's first block follows.
    pub parent_height: u64,
    /// The hash of that block.
    pub parent_hash: Hash,
    /// The height of the *base*, on which consensus builds. It is the parent, except after an [`Upgrade`].
    pub base_height: u64,
    /// The hash of the base.
    pub base_hash: Hash,
}

impl Epoch {
    /// The epoch's number.
    pub fn number(&self) -> u32 {
        self.config.epoch
    }
}

/// Why an epoch starts.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum StartReason {
    /// An earlier release moved the stopped chain to protocol version 2 or 3.
    Migration,
    /// Operators chose the parent after a disaster. Nodes use no data from before that choice.
    Recovery,
    /// Consensus ended the previous epoch with the parent, to apply an approved change. Nodes keep running.
    Reconfiguration,
    /// `rubicon upgrade` converted the stopped chain. Every final block stays, and nodes get new stores.
    Upgrade,
}

impl StartReason {
    /// Whether a node must not use the store that it had before such a start.
    pub fn replaces_stores(self) -> bool {
        matches!(self, Self::Recovery | Self::Upgrade)
    }
}

/// The result of converting a chain to the current protocol version (`journal/decisions/epochs/version-boundary.md`).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Upgrade {
    /// The height of the last master block that the upgrade has built. The approvals make it final.
    pub base_height: u64,
    /// The hash of that block.
    pub base_hash: Hash,
    /// Indexed by shard.
    pub state_roots: Vec<StateRoots>,
}

/// The roots of one shard's accounts, directly before and after their conversion.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct StateRoots {
    /// In the shard's last old header.
    pub old: Hash,
    /// In its conversion block.
    pub new: Hash,
}

/// Ends an epoch at a master block, and defines the next epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "StoredStart", into = "StoredStart")]
pub struct EpochStart {
    /// The [`Epoch::id`] of the epoch that ends.
    pub previous_id: Hash,
    /// Why it ends.
    pub reason: StartReason,
    /// The new epoch's configuration.
    pub config: Arc<EpochConfig>,
    /// The height of the last master block of the earlier epochs.
    pub parent_height: u64,
    /// The hash of that block, or the chain id at height 0.
    pub parent_hash: Hash,
    /// The hashes, ascending, of known finalized master blocks below `parent_height` that are not
    /// ancestors of the parent.
    pub dropped_blocks: Vec<Hash>,
    /// What else a recovery drops and restricts.
    pub recovery: RecoveryTerms,
    /// Present only with [`StartReason::Upgrade`].
    pub upgrade: Option<Upgrade>,
}

/// An [`EpochStart`] with the signatures of a quorum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApprovedEpochStart {
    /// What was approved.
    pub start: EpochStart,
    /// The approvals, in strictly ascending validator order. A reconfiguration has none.
    pub approvals: Vec<Approval>,
    /// Only in a reconfiguration: the proof that the parent is final and names `start.config`. The
    /// `FinalityVerifier` of `rubicon-master` checks it.
    #[serde(default, with = "hex", skip_serializing_if = "Vec::is_empty")]
    pub finality: Vec<u8>,
}

impl BorshSerialize for ApprovedEpochStart {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        borsh::to_writer(&mut *writer, &(&self.start, &self.approvals))?;
        match self.start.reason {
            StartReason::Reconfiguration => borsh::to_writer(writer, &self.finality),
            _ => Ok(()),
        }
    }
}

impl BorshDeserialize for ApprovedEpochStart {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (start, approvals) = BorshDeserialize::deserialize_reader(reader)?;
        let mut approved = Self::new(start, approvals);
        if approved.start.reason == StartReason::Reconfiguration {
            approved.finality = BorshDeserialize::deserialize_reader(reader)?;
        }
        Ok(approved)
    }
}

/// An [`EpochStart`] cannot follow the epoch before it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the start of epoch {epoch} is invalid: {reason}")]
pub struct EpochError {
    /// The number of the epoch that would start.
    pub epoch: u32,
    /// The failed check, with its values.
    pub reason: String,
}

impl EpochStart {
    /// The id of the new epoch. It commits to every field, and so to all earlier epochs.
    pub fn hash(&self) -> Hash {
        Hash::of_value("rubicon/epoch-start", self)
    }

    /// The number of `dropped_blocks`, and of values in `recovery`.
    pub fn count_entries(&self) -> usize {
        self.dropped_blocks.len() + self.recovery.count_entries()
    }

    /// The new epoch.
    pub fn to_epoch(&self) -> Epoch {
        let (base_height, base_hash) = match &self.upgrade {
            Some(upgrade) => (upgrade.base_height, upgrade.base_hash),
            None => (self.parent_height, self.parent_hash),
        };
        Epoch {
            id: self.hash(),
            config: Arc::new(self.config.as_ref().into()),
            parent_height: self.parent_height,
            parent_hash: self.parent_hash,
            base_height,
            base_hash,
        }
    }

    /// Signs as `validator`. The caller must approve at most one start per `previous_id`.
    pub fn approve(&self, validator: u16, key: &SecretKey) -> Approval {
        (self.to_subject(APPROVAL_NAMESPACE)).sign_approval(validator, key)
    }

    /// Whether the validator of `previous` that `approval` names has signed this start.
    #[must_use]
    pub fn verify_approval(&self, previous: &Epoch, approval: &Approval) -> bool {
        self.verify_signature(APPROVAL_NAMESPACE, previous, approval)
    }

    /// Signs that `validator` is willing to [approve](Self::approve). Such a signature starts no epoch.
    pub fn approve_pending(&self, validator: u16, key: &SecretKey) -> Approval {
        (self.to_subject(PENDING_APPROVAL_NAMESPACE)).sign_approval(validator, key)
    }

    /// Like [`Self::verify_approval`], for a signature of [`Self::approve_pending`].
    #[must_use]
    pub fn verify_pending_approval(&self, previous: &Epoch, approval: &Approval) -> bool {
        self.verify_signature(PENDING_APPROVAL_NAMESPACE, previous, approval)
    }

    fn verify_signature(
        &self,
        namespace: &'static [u8],
        previous: &Epoch,
        approval: &Approval,
    ) -> bool {
        let subject = self.to_subject(namespace);
        (subject.verify_signatures(&previous.config.validators, &[*approval])).is_ok()
    }

    fn to_subject(&self, namespace: &'static [u8]) -> ApprovalSubject {
        ApprovalSubject {
            namespace,
            hash: self.hash(),
        }
    }

    /// Checks that this start may follow `previous`, apart from its approvals.
    pub fn validate(&self, previous: &Epoch) -> Result<(), EpochError> {
        let fail = |reason| Err(self.create_error(reason));
        if self.previous_id != previous.id || self.config.epoch != previous.number() + 1 {
            return fail(format!(
                "previous_id is {}; expected the successor of epoch {} with id {}",
                self.previous_id,
                previous.number(),
                previous.id
            ));
        }
        // A recovery may go back further, if no state of the previous epoch has survived.
        if (self.parent_height < previous.base_height && self.reason != StartReason::Recovery)
            || (self.parent_height == previous.base_height
                && self.parent_hash != previous.base_hash)
        {
            return fail(format!(
                "its parent at height {} does not extend the previous epoch's parent at height {}",
                self.parent_height, previous.base_height
            ));
        }
        self.check_version(previous).or_else(fail)?;
        if self.config.shards.len() != previous.config.shards.len() {
            return fail(format!(
                "it has {} shards; expected {}",
                self.config.shards.len(),
                previous.config.shards.len()
            ));
        }
        if self.count_entries() > MAX_START_ENTRIES || !self.dropped_blocks.is_sorted() {
            return fail(format!(
                "dropped_blocks must be ascending, and have at most {MAX_START_ENTRIES} entries together with recovery"
            ));
        }
        (self.config.money.validate_change(&previous.config.money))
            .or_else(|error| fail(error.0))?;
        self.config.validate().or_else(|error| fail(error.0))
    }

    /// The version never decreases, and exactly an upgrade leads from an old one to the current one.
    fn check_version(&self, previous: &Epoch) -> Result<(), String> {
        let (version, previous_version) = (
            self.config.protocol_version,
            previous.config.protocol_version,
        );
        if get_rules_version(version) < get_rules_version(previous_version) {
            return Err(format!(
                "it has protocol_version {version}; expected at least {previous_version}"
            ));
        }
        let is_upgrade = is_old_version(previous_version) && !is_old_version(version);
        if is_upgrade != (self.reason == StartReason::Upgrade)
            || is_upgrade != self.upgrade.is_some()
        {
            return Err(format!(
                "its reason {:?} or its field upgrade does not fit a change of protocol_version from {previous_version} to {version}",
                self.reason
            ));
        }
        match &self.upgrade {
            Some(upgrade)
                if upgrade.base_height <= self.parent_height
                    || upgrade.state_roots.len() != self.config.shards.len()
                    || self.count_entries() > 0 =>
            {
                Err("an upgrade needs a base above its parent, one entry of state_roots per shard, and neither dropped_blocks nor recovery".into())
            }
            _ => Ok(()),
        }
    }

    /// Names this start and the failed check.
    pub fn create_error(&self, reason: String) -> EpochError {
        EpochError {
            epoch: self.config.epoch,
            reason,
        }
    }
}

impl ApprovedEpochStart {
    /// An upgrade or a recovery.
    pub fn new(start: EpochStart, approvals: Vec<Approval>) -> Self {
        Self {
            start,
            approvals,
            finality: Vec::new(),
        }
    }

    /// Returns the new epoch if it may follow `previous` and a quorum of that epoch approved it.
    pub fn verify(&self, previous: &Epoch) -> Result<Epoch, EpochError> {
        self.verify_approvals(previous)?;
        self.start.validate(previous)?;
        Ok(self.start.to_epoch())
    }

    /// Checks that a quorum of `previous` has approved this upgrade or recovery.
    pub fn verify_approvals(&self, previous: &Epoch) -> Result<(), EpochError> {
        let Self {
            start, approvals, ..
        } = self;
        let quorum = compute_quorum(previous.config.validators.len());
        if start.reason == StartReason::Reconfiguration
            || (start
                .to_subject(APPROVAL_NAMESPACE)
                .verify_quorum(&previous.config.validators, approvals))
            .is_err()
        {
            return Err(start.create_error(format!(
                "it lacks valid approvals of {quorum} distinct validators of epoch {}",
                previous.number()
            )));
        }
        Ok(())
    }
}
