//! An epoch's configuration, without access to the values that a revision may have replaced.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    EpochConfig, Limits, MoneyConfig, PublicKey, ShardAssignment, ShardSet, ValidatorKeys,
    VoteScheme,
};

/// The [`EpochConfig`] with which an epoch started, in the same encoding. The public fields hold for
/// the whole epoch. The others are read through [`Revisions`](crate::Revisions), so they cannot be stale:
///
/// ```
/// use rubicon_types::{BaseConfig, EpochConfig, Revisions};
/// let base = BaseConfig::from(&EpochConfig::new(1));
/// assert_eq!(Revisions::default().revise_config(&base, 0).fee, 1);
/// ```
///
/// ```compile_fail
/// use rubicon_types::{BaseConfig, EpochConfig};
/// assert_eq!(BaseConfig::from(&EpochConfig::new(1)).fee, 1);
/// ```
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "`EpochConfig` documents the fields")]
pub struct BaseConfig {
    pub epoch: u32,
    pub protocol_version: u32,
    pub(crate) fee: u64,
    pub max_payment_lifetime_ms: u64,
    free_account_count: u64,
    min_opening_amount: u64,
    pub execution_rounds: u32,
    pub(crate) limits: Limits,
    pub vote_scheme: VoteScheme,
    pub validators: Vec<ValidatorKeys>,
    pub collators: Vec<PublicKey>,
    pub shards: Vec<ShardAssignment>,
    pub(crate) money: MoneyConfig,
}

/// Clones every field of `$source` into a `$target`.
macro_rules! convert_config {
    ($source:ident => $target:ident) => {
        $target {
            epoch: $source.epoch,
            protocol_version: $source.protocol_version,
            fee: $source.fee,
            max_payment_lifetime_ms: $source.max_payment_lifetime_ms,
            free_account_count: $source.free_account_count,
            min_opening_amount: $source.min_opening_amount,
            execution_rounds: $source.execution_rounds,
            limits: $source.limits.clone(),
            vote_scheme: $source.vote_scheme,
            validators: $source.validators.clone(),
            collators: $source.collators.clone(),
            shards: $source.shards.clone(),
            money: $source.money.clone(),
        }
    };
}

impl From<&EpochConfig> for BaseConfig {
    fn from(config: &EpochConfig) -> Self {
        convert_config!(config => Self)
    }
}

impl BaseConfig {
    /// The configuration before any revision. Use it only for an epoch start, or for an engine that
    /// decodes and applies blocks, and never plans or executes one.
    pub fn to_unrevised_config(&self) -> EpochConfig {
        convert_config!(self => EpochConfig)
    }

    /// See [`EpochConfig::create_successor`].
    pub fn create_successor(&self) -> EpochConfig {
        self.to_unrevised_config().create_successor()
    }

    /// See [`is_old_version`](crate::is_old_version).
    pub fn has_old_version(&self) -> bool {
        crate::is_old_version(self.protocol_version)
    }

    /// Whether the rules of protocol version 4 apply.
    pub fn has_v4_rules(&self) -> bool {
        crate::get_rules_version(self.protocol_version) >= 4
    }

    /// The shards of which collator `index` is the preferred owner or a standby.
    pub fn list_collator_shards(&self, index: u16) -> ShardSet {
        ShardSet::all(self.shard_count())
            .iter()
            .filter(|shard| self.shards[shard.index()].collators.contains(&index))
            .collect()
    }

    /// The number of shards.
    pub fn shard_count(&self) -> u8 {
        self.shards.len() as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[test]
    fn conversion_keeps_the_encoding_and_every_field() {
        let config = EpochConfig {
            collators: vec![PublicKey([1; 32])],
            ..EpochConfig::new(2)
        };
        let base = BaseConfig::from(&config);
        assert_eq!(encode(&base), encode(&config));
        assert_eq!(base.to_unrevised_config(), config);
    }
}
