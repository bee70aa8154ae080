//! Changes of a running chain's configuration.
//!
//! A quorum approves a [`ConfigChange`], a master block includes it, and the master state keeps it
//! as a [`Revision`]. A shard block uses the last revision at or below its parent's `master_ref`.
//! The parent thus fixes the rules before the block starts, and no change invalidates a built block.
//!
//! A revision sets the fee, the block limits, the opening rule and the monetary configuration. A change
//! of the members or the protocol version also prepares the next epoch.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Approval, BaseConfig, ConfigError, Epoch, EpochConfig, Genesis, Hash, Limits, MemberProcess,
    MoneyConfig, SecretKey, approval::ApprovalSubject, compute_quorum, epoch_change,
};

const APPROVAL_NAMESPACE: &[u8] = b"rubicon/config-change-approval";

/// The maximum number of revisions of one chain. It bounds the size of the master state.
pub const MAX_REVISIONS: u32 = 1024;

/// The values that one master block has set.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Revision {
    /// The height of that master block.
    pub master_height: u64,
    /// Replaces [`EpochConfig::fee`].
    pub fee: u64,
    /// Replaces [`EpochConfig::limits`].
    pub limits: Limits,
    /// Replaces [`EpochConfig::money`].
    pub money: MoneyConfig,
    /// Replaces [`EpochConfig::free_account_count`] and [`EpochConfig::min_opening_amount`]. Only a
    /// revision of protocol version 2 lacks it.
    pub opening_rule: Option<(u64, u64)>,
    /// The time of that master block; 0 if it precedes protocol version 5.
    pub time_ms: u64,
}

/// A fee that was in force until a revision replaced it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplacedFee {
    /// See [`EpochConfig::fee`].
    pub fee: u64,
    /// That revision's [`time_ms`](Revision::time_ms).
    pub replaced_at_ms: u64,
}

/// Every revision of a chain, oldest first. They stay in force in later epochs.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Revisions(Vec<Revision>);

impl FromIterator<Revision> for Revisions {
    fn from_iter<T: IntoIterator<Item = Revision>>(revisions: T) -> Self {
        Self(Vec::from_iter(revisions))
    }
}

impl Revisions {
    /// The number of revisions, which is also the number of the last one.
    pub fn count(&self) -> u32 {
        self.0.len() as u32
    }

    /// The revision with `number`, counted from 1.
    pub fn get_revision(&self, number: u32) -> Option<&Revision> {
        self.0.get(number.checked_sub(1)? as usize)
    }

    /// The last revision at or below `master_height`.
    pub fn find_revision(&self, master_height: u64) -> Option<&Revision> {
        (self.0.iter()).rfind(|revision| revision.master_height <= master_height)
    }

    /// `config` with the values of the last revision at or below `master_height`.
    pub fn revise_config(&self, config: &BaseConfig, master_height: u64) -> EpochConfig {
        let mut config = config.to_unrevised_config();
        if let Some(revision) = self.find_revision(master_height) {
            (config.fee, config.limits) = (revision.fee, revision.limits.clone());
            config.money = revision.money.clone();
            if let Some(rule) = revision.opening_rule {
                (config.free_account_count, config.min_opening_amount) = rule;
            }
        }
        config
    }

    /// The fees before the one of [`Self::revise_config`], oldest first.
    pub fn list_replaced_fees(&self, config: &BaseConfig, master_height: u64) -> Vec<ReplacedFee> {
        let mut fee = config.fee;
        (self
            .0
            .iter()
            .take_while(|revision| revision.master_height <= master_height))
        .map(|revision| ReplacedFee {
            fee: std::mem::replace(&mut fee, revision.fee),
            replaced_at_ms: revision.time_ms,
        })
        .collect()
    }

    /// The `limits` of [`Self::revise_config`], without a copy.
    pub fn find_limits<'a>(&'a self, config: &'a BaseConfig, master_height: u64) -> &'a Limits {
        (self.find_revision(master_height)).map_or(&config.limits, |revision| &revision.limits)
    }

    /// The highest value that one limit has had, in `config` or in any revision.
    pub fn find_max_limit<T: Ord>(&self, config: &BaseConfig, get_limit: fn(&Limits) -> T) -> T {
        let values = self.0.iter().map(|revision| get_limit(&revision.limits));
        values.fold(get_limit(&config.limits), T::max)
    }

    /// Adds the next revision.
    pub fn push(&mut self, revision: Revision) {
        self.0.push(revision);
    }

    /// Adds the `change` in the master block at `master_height` and `time_ms`, unless it is already here.
    pub fn record_change(&mut self, master_height: u64, time_ms: u64, change: &ConfigChange) {
        if change.revision > self.count() {
            self.0.push(change.to_revision(master_height, time_ms));
        }
    }
}

/// What validators sign to change the configuration of a running chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConfigChange {
    /// The [`Epoch::id`] of the only epoch that can include the change.
    pub epoch_id: Hash,
    /// The number of the revision that the change creates.
    pub revision: u32,
    /// The configuration in force. The chain checks it, so an offline signer can trust the difference.
    pub previous: EpochConfig,
    /// The configuration that replaces it. Its `epoch` is one higher if the change starts an epoch.
    pub next: EpochConfig,
    /// The processes of the members that join. Encoded only if the change starts an epoch.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub processes: Vec<MemberProcess>,
}

impl BorshSerialize for ConfigChange {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let fields = (self.epoch_id, self.revision, &self.previous, &self.next);
        borsh::to_writer(&mut *writer, &fields)?;
        match self.starts_epoch() {
            true => borsh::to_writer(writer, &self.processes),
            false => Ok(()),
        }
    }
}

impl BorshDeserialize for ConfigChange {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (epoch_id, revision, previous, next) = BorshDeserialize::deserialize_reader(reader)?;
        let mut change = Self {
            epoch_id,
            revision,
            previous,
            next,
            processes: Vec::new(),
        };
        if change.starts_epoch() {
            change.processes = BorshDeserialize::deserialize_reader(reader)?;
        }
        Ok(change)
    }
}

impl ConfigChange {
    /// The change after `revisions` in `epoch`, with `next` still equal to `previous`.
    pub fn new(epoch: &Epoch, revisions: &Revisions) -> Self {
        let previous = revisions.revise_config(&epoch.config, u64::MAX);
        Self {
            epoch_id: epoch.id,
            revision: revisions.count() + 1,
            next: previous.clone(),
            previous,
            processes: Vec::new(),
        }
    }

    /// Whether the change prepares the next epoch. Only such a change can set the members or the vote scheme.
    pub fn starts_epoch(&self) -> bool {
        self.next.epoch != self.previous.epoch
    }

    /// `config` with those fields of `next` that only a new epoch can set.
    pub fn create_epoch_config(&self, config: &EpochConfig) -> EpochConfig {
        let next = self.next.clone();
        EpochConfig {
            epoch: next.epoch,
            protocol_version: next.protocol_version,
            vote_scheme: next.vote_scheme,
            validators: next.validators,
            collators: next.collators,
            shards: next.shards,
            ..config.clone()
        }
    }

    /// The revision that results if the master block at `master_height` and `time_ms` includes this change.
    pub fn to_revision(&self, master_height: u64, time_ms: u64) -> Revision {
        Revision {
            master_height,
            time_ms,
            fee: self.next.fee,
            limits: self.next.limits.clone(),
            money: self.next.money.clone(),
            opening_rule: Some((self.next.free_account_count, self.next.min_opening_amount)),
        }
    }

    /// What an approval signs. It commits to every field.
    pub fn hash(&self) -> Hash {
        Hash::of_value("rubicon/config-change", self)
    }

    fn to_subject(&self) -> ApprovalSubject {
        ApprovalSubject {
            namespace: APPROVAL_NAMESPACE,
            hash: self.hash(),
        }
    }

    /// Checks that `next` is valid as a genesis would be, and that a running chain can adopt it.
    pub fn validate(&self) -> Result<(), ConfigError> {
        self.next.validate()?;
        let (previous, next) = (&self.previous, &self.next);
        next.money.validate_change(&previous.money)?;
        let mut supported = EpochConfig {
            fee: next.fee,
            limits: next.limits.clone(),
            money: next.money.clone(),
            ..previous.clone()
        };
        if self.starts_epoch() {
            epoch_change::check_successor(previous, next)?;
            supported = self.create_epoch_config(&supported);
        } else if self.create_epoch_config(previous) != *previous || !self.processes.is_empty() {
            return Err(ConfigError(format!(
                "next.epoch is {}; expected {} in a change of validators, collators, shards, committees, vote_scheme or protocol_version",
                next.epoch,
                u64::from(next.epoch) + 1
            )));
        }
        next.limits.check_payment_fits(next.execution_rounds)?;
        supported.free_account_count = next.free_account_count;
        supported.min_opening_amount = next.min_opening_amount;
        // No header commits to the groups of externals, so an indexer could not detect these two.
        supported.limits.max_group_slots = previous.limits.max_group_slots;
        supported.limits.max_slot_work = previous.limits.max_slot_work;
        let differences = [
            (
                "max_group_slots or max_slot_work",
                next.limits != supported.limits,
            ),
            (
                "max_payment_lifetime_ms or execution_rounds",
                *next != supported,
            ),
        ];
        match differences.iter().find(|(_, is_changed)| *is_changed) {
            Some((name, _)) => Err(ConfigError(format!(
                "this version cannot change {name} on a running chain"
            ))),
            None => Ok(()),
        }
    }

    /// Checks that the change is valid and directly follows `revisions`, in an epoch with `config`.
    pub fn validate_after(
        &self,
        config: &BaseConfig,
        revisions: &Revisions,
    ) -> Result<(), ConfigError> {
        let (revision, expected) = (self.revision, revisions.count() + 1);
        if revision != expected {
            return Err(ConfigError(format!(
                "the change creates revision {revision}; the chain's next revision is {expected}"
            )));
        }
        if revision > MAX_REVISIONS {
            return Err(ConfigError(format!(
                "the chain has reached the limit of {MAX_REVISIONS} revisions"
            )));
        }
        if self.previous != revisions.revise_config(config, u64::MAX) {
            return Err(ConfigError(
                "the change's previous configuration is not the one in force".into(),
            ));
        }
        self.validate()?;
        // Ranges that opened under a higher limit stay in the commit record until they close.
        let mut bound = self.next.clone();
        let range_count = revisions.find_max_limit(config, |limits| limits.max_open_ranges);
        bound.limits.max_open_ranges = range_count.max(bound.limits.max_open_ranges);
        bound
            .validate()
            .map_err(|error| ConfigError(format!("with {range_count} ranges still open, {error}")))
    }
}

/// A [`ConfigChange`] with the approvals so far.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedConfigChange {
    /// What was approved.
    pub change: ConfigChange,
    /// The approvals, in strictly ascending validator order.
    pub approvals: Vec<Approval>,
}

impl From<ConfigChange> for SignedConfigChange {
    fn from(change: ConfigChange) -> Self {
        let approvals = Vec::new();
        Self { change, approvals }
    }
}

impl SignedConfigChange {
    /// The number of approvals that the change needs.
    pub fn quorum(&self) -> usize {
        compute_quorum(self.change.previous.validators.len())
    }

    /// Adds the approval of the validator that has `key`.
    pub fn sign_with_key(&mut self, key: &SecretKey) -> Result<(), ConfigError> {
        let (public_key, validators) = (key.public_key(), &self.change.previous.validators);
        let index = (validators.iter()).position(|keys| keys.signing_key == public_key);
        let index = index.ok_or_else(|| {
            ConfigError(format!(
                "the key {} is not that of a validator",
                Hash(public_key.0)
            ))
        })?;
        self.add_approval(self.change.to_subject().sign_approval(index as u16, key));
        Ok(())
    }

    /// Adds `approval` without verifying it, in place of any other of its validator.
    pub fn add_approval(&mut self, approval: Approval) {
        match (self.approvals).binary_search_by_key(&approval.validator, |held| held.validator) {
            Ok(index) => self.approvals[index] = approval,
            Err(index) => self.approvals.insert(index, approval),
        }
    }

    /// Checks that the approvals are valid signatures of distinct validators, however few.
    pub fn verify_signatures(&self) -> Result<(), ConfigError> {
        (self
            .change
            .to_subject()
            .verify_signatures(&self.change.previous.validators, &self.approvals))
        .map_err(ConfigError)
    }

    /// Checks that a quorum of `epoch` has approved the change, and that it may follow `revisions`.
    pub fn verify(
        &self,
        genesis: &Genesis,
        epoch: &Epoch,
        revisions: &Revisions,
    ) -> Result<(), ConfigError> {
        if self.change.epoch_id != epoch.id {
            return Err(ConfigError(format!(
                "the change is for another chain or epoch: epoch_id is {}; expected {}",
                self.change.epoch_id, epoch.id
            )));
        }
        // This also shows that `previous` lists the epoch's validators.
        self.change.validate_after(&epoch.config, revisions)?;
        if let Some((issuer, supply)) = self.change.next.money.issuer.zip(genesis.sum_supply())
            && issuer.genesis_supply != supply
        {
            return Err(ConfigError(format!(
                "money.issuer.genesis_supply is {}; expected {supply}",
                issuer.genesis_supply
            )));
        }
        (self
            .change
            .to_subject()
            .verify_quorum(&epoch.config.validators, &self.approvals))
        .map_err(ConfigError)
    }
}
