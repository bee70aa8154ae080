//! The parameters that hold for one epoch.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Limits, MAX_SHARDS, MoneyConfig, PublicKey, block_size};

/// The only protocol version that this program runs. `rubicon upgrade` converts a chain of an earlier one.
pub const PROTOCOL_VERSION: u32 = 5;

/// The version whose rules apply in `protocol_version`. Test chains of releases 0.5.0 and 0.6.0 had
/// a second number for theirs.
pub fn get_rules_version(protocol_version: u32) -> u32 {
    match protocol_version {
        1_000_000 => 3,
        1_000_004 => 4,
        version => version,
    }
}

/// Whether only an earlier release runs `protocol_version`.
pub fn is_old_version(protocol_version: u32) -> bool {
    get_rules_version(protocol_version) < PROTOCOL_VERSION
}

/// The signature scheme of failover votes.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum VoteScheme {
    /// A list of Ed25519 signatures: the least CPU for small validator sets.
    Ed25519,
    /// One aggregate BLS12-381 signature: constant size.
    Bls,
}

/// A validator's public keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorKeys {
    /// Signs master consensus votes, and shard votes under [`VoteScheme::Ed25519`].
    pub signing_key: PublicKey,
    /// The compressed G2 key that signs shard votes under [`VoteScheme::Bls`].
    #[serde(with = "hex")]
    pub bls_key: [u8; 96],
    /// The proof of possession of `bls_key`.
    #[serde(with = "hex")]
    pub bls_proof: [u8; 48],
}

/// Who builds and who verifies the blocks of one shard.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct ShardAssignment {
    /// Indexes into [`EpochConfig::collators`]: the preferred owner, then the standbys.
    pub collators: Vec<u16>,
    /// Indexes into [`EpochConfig::validators`], ascending.
    pub committee: Vec<u16>,
}

/// The members, rules and limits of one epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochConfig {
    /// The epoch's number.
    pub epoch: u32,
    /// Selects the formats and rules of the epoch's blocks.
    pub protocol_version: u32,
    /// The fee per transfer, until a [`Revision`](crate::Revision) replaces it.
    #[serde(with = "crate::exact_u64")]
    pub fee: u64,
    /// How far `expires_at_ms` may be ahead of chain time.
    #[serde(with = "crate::exact_u64")]
    pub max_payment_lifetime_ms: u64,
    /// The number of accounts in a shard up to which a credit of any amount opens one.
    #[serde(with = "crate::exact_u64")]
    pub free_account_count: u64,
    /// The smallest credit that opens an account at `free_account_count`. It doubles with each
    /// further eighth of that count.
    #[serde(with = "crate::exact_u64")]
    pub min_opening_amount: u64,
    /// Chained BLAKE3 calls per message, standing in for a contract VM.
    pub execution_rounds: u32,
    /// The limits on a shard block, until a [`Revision`](crate::Revision) replaces them.
    pub limits: Limits,
    /// The scheme of failover votes.
    pub vote_scheme: VoteScheme,
    /// The validator set. All of them run master consensus.
    pub validators: Vec<ValidatorKeys>,
    /// The collators' keys, which are also their network identities.
    pub collators: Vec<PublicKey>,
    /// The assignments, indexed by shard.
    pub shards: Vec<ShardAssignment>,
    /// The issuer, the fee account, the currency and the controllers.
    pub money: MoneyConfig,
}

/// An [`EpochConfig`] is unsafe or unusable.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ConfigError(pub String);

impl EpochConfig {
    /// The default of [`max_payment_lifetime_ms`](Self::max_payment_lifetime_ms): 24 hours.
    pub const DEFAULT_MAX_PAYMENT_LIFETIME_MS: u64 = 86_400_000;

    /// The default of [`free_account_count`](Self::free_account_count): 1.28 billion on 64 shards.
    pub const DEFAULT_FREE_ACCOUNT_COUNT: u64 = 20_000_000;
    /// The default of [`min_opening_amount`](Self::min_opening_amount).
    pub const DEFAULT_MIN_OPENING_AMOUNT: u64 = 10_000;

    /// Epoch 1 with the default parameters and no members. A block engine needs no more.
    pub fn new(shard_count: u8) -> Self {
        Self {
            epoch: 1,
            protocol_version: PROTOCOL_VERSION,
            fee: 1,
            max_payment_lifetime_ms: Self::DEFAULT_MAX_PAYMENT_LIFETIME_MS,
            free_account_count: Self::DEFAULT_FREE_ACCOUNT_COUNT,
            min_opening_amount: Self::DEFAULT_MIN_OPENING_AMOUNT,
            execution_rounds: 0,
            limits: Limits::default(),
            vote_scheme: VoteScheme::Ed25519,
            validators: Vec::new(),
            collators: Vec::new(),
            shards: vec![ShardAssignment::default(); shard_count.into()],
            money: MoneyConfig::default(),
        }
    }

    /// The next epoch, with the same members and parameters.
    pub fn create_successor(&self) -> Self {
        Self {
            epoch: self.epoch + 1,
            ..self.clone()
        }
    }

    /// The number of shards.
    pub fn shard_count(&self) -> u8 {
        self.shards.len() as u8
    }

    /// Checks the protocol version, the members, and that every valid block fits a peer's message.
    /// A genesis and an epoch start must both pass it.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let fail = |reason: String| Err(ConfigError(reason));
        let versions = match self.epoch {
            0 => 1..=1,
            _ => 2..=PROTOCOL_VERSION,
        };
        if !versions.contains(&get_rules_version(self.protocol_version)) {
            return fail(format!(
                "epoch {} has protocol_version {}; this program supports {} to {}",
                self.epoch,
                self.protocol_version,
                versions.start(),
                versions.end()
            ));
        }
        self.validate_members()?;
        self.money.validate()?;
        if self.vote_scheme == VoteScheme::Ed25519 {
            let sizes = self.shards.iter().map(|shard| shard.committee.len());
            block_size::check_ed25519_master_block_size(
                self.shard_count(),
                sizes.max().unwrap_or(0),
            )?;
        }
        block_size::check_block_size(&self.limits, self.execution_rounds)
    }

    fn validate_members(&self) -> Result<(), ConfigError> {
        let fail = |reason: String| Err(ConfigError(reason));
        let mut keys = BTreeSet::new();
        if let Some(index) = self
            .validators
            .iter()
            .position(|validator| !keys.insert(validator.signing_key.0))
        {
            return fail(format!(
                "validators[{index}].signing_key is also that of an earlier validator"
            ));
        }
        if !(1..=usize::from(MAX_SHARDS)).contains(&self.shards.len()) {
            return fail(format!(
                "shards has {} entries; expected 1 to {MAX_SHARDS}",
                self.shards.len()
            ));
        }
        for (index, shard) in self.shards.iter().enumerate() {
            let is_in_range = |indexes: &[u16], count: usize| {
                indexes
                    .iter()
                    .max()
                    .is_some_and(|&maximum| usize::from(maximum) < count)
            };
            if !is_in_range(&shard.collators, self.collators.len()) {
                return fail(format!(
                    "shards[{index}].collators is empty or names an unknown collator"
                ));
            }
            if !is_in_range(&shard.committee, self.validators.len())
                || !shard.committee.is_sorted_by(|left, right| left < right)
            {
                return fail(format!(
                    "shards[{index}].committee must list known validators in ascending order"
                ));
            }
        }
        Ok(())
    }
}
