//! The parameters that define a chain.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, Header, Limits, MAX_SHARDS, PublicKey, ShardId, ShardSet};

/// The version of the genesis format.
pub const GENESIS_FORMAT_VERSION: u32 = 1;

/// The signature scheme of shard votes and certificates.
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

/// One shard's assignments and opening state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisShard {
    /// Indexes into [`Genesis::collators`]: the preferred owner, then the standbys.
    pub collators: Vec<u16>,
    /// Indexes into [`Genesis::validators`], ascending.
    pub committee: Vec<u16>,
    /// The Merkle root of the opening accounts.
    pub state_root: Hash,
    /// The number of opening accounts.
    pub account_count: u64,
    /// The sum of the opening balances.
    pub supply: u64,
}

/// Everything that cannot change during a chain's life. Stored as JSON; its hash is the chain id.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// [`GENESIS_FORMAT_VERSION`].
    pub format_version: u32,
    /// A label for people.
    pub name: String,
    /// Whether keys are derived from a seed. Only such a chain allows fault hooks.
    pub is_test_chain: bool,
    /// The fee per transfer.
    pub fee: u64,
    /// How far `expires_at_ms` may be ahead of chain time.
    pub max_payment_lifetime_ms: u64,
    /// Chained BLAKE3 calls per message, standing in for a contract VM.
    pub execution_rounds: u32,
    /// The limits on a shard block.
    pub limits: Limits,
    /// The scheme of shard certificates.
    pub vote_scheme: VoteScheme,
    /// The validator set. All of them run master consensus.
    pub validators: Vec<ValidatorKeys>,
    /// The collators' keys, which are also their network identities.
    pub collators: Vec<PublicKey>,
    /// The shards.
    pub shards: Vec<GenesisShard>,
}

/// A genesis file is unreadable or inconsistent.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid genesis: {0}")]
pub struct GenesisError(pub String);

impl Genesis {
    /// The default of [`max_payment_lifetime_ms`](Self::max_payment_lifetime_ms): 24 hours.
    pub const DEFAULT_MAX_PAYMENT_LIFETIME_MS: u64 = 86_400_000;

    /// Parses and validates a genesis file.
    pub fn from_json(json: &[u8]) -> Result<Self, GenesisError> {
        let genesis: Self =
            serde_json::from_slice(json).map_err(|error| GenesisError(error.to_string()))?;
        genesis.validate()?;
        Ok(genesis)
    }

    /// Computes the chain id. This hashes the whole genesis, so callers keep the result.
    pub fn compute_chain_id(&self) -> Hash {
        Hash::of_value("rubicon/genesis", self)
    }

    /// The number of shards.
    pub fn shard_count(&self) -> u8 {
        self.shards.len() as u8
    }

    /// The header at height 0 of `shard`.
    pub fn get_header(&self, shard: ShardId) -> Header {
        let entry = &self.shards[shard.index()];
        Header::genesis(shard, entry.state_root, entry.account_count)
    }

    /// The shards of which collator `index` is the preferred owner or a standby.
    pub fn list_collator_shards(&self, index: u16) -> ShardSet {
        ShardSet::all(self.shard_count())
            .iter()
            .filter(|shard| self.shards[shard.index()].collators.contains(&index))
            .collect()
    }

    /// Checks the version, counts, indexes and total supply.
    pub fn validate(&self) -> Result<(), GenesisError> {
        let fail = |reason: String| Err(GenesisError(reason));
        if self.format_version != GENESIS_FORMAT_VERSION {
            return fail(format!(
                "format_version is {}; expected {GENESIS_FORMAT_VERSION}",
                self.format_version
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
        match self
            .shards
            .iter()
            .try_fold(0u64, |sum, shard| sum.checked_add(shard.supply))
        {
            Some(_) => Ok(()),
            None => fail(format!("the total supply exceeds {}", u64::MAX)),
        }
    }
}
