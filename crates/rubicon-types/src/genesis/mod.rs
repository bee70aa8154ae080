//! The parameters that define a chain.

mod file;
mod v1;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BlockFormat, Epoch, EpochConfig, Hash, Header, ShardId};
use file::GenesisFile;

/// The format of a new genesis. A chain with format 1 begins in epoch 0, any other in epoch 1.
pub const GENESIS_FORMAT_VERSION: u32 = crate::PROTOCOL_VERSION;

/// One shard's opening state.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GenesisShard {
    /// The Merkle root of the opening accounts.
    pub state_root: Hash,
    /// The number of opening accounts.
    pub account_count: u64,
    /// The sum of the opening balances.
    pub supply: u64,
}

/// A chain's opening state and first epoch. Stored as JSON; its hash is the chain id.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(try_from = "GenesisFile", into = "GenesisFile")]
pub struct Genesis {
    /// A label for people.
    pub name: String,
    /// Whether keys are derived from a seed. Only such a chain allows fault hooks.
    pub is_test_chain: bool,
    /// The configuration of the first epoch. Later epochs have their own.
    pub config: EpochConfig,
    /// The opening states, indexed by shard.
    pub shards: Vec<GenesisShard>,
}

/// A genesis file is unreadable or inconsistent.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid genesis: {0}")]
pub struct GenesisError(pub String);

impl Genesis {
    /// Parses and validates a genesis file.
    pub fn from_json(json: &[u8]) -> Result<Self, GenesisError> {
        let genesis: Self =
            serde_json::from_slice(json).map_err(|error| GenesisError(error.to_string()))?;
        genesis.validate()?;
        Ok(genesis)
    }

    /// The version of the file format, which is the first epoch's protocol version.
    pub fn format_version(&self) -> u32 {
        self.config.protocol_version
    }

    /// Computes the chain id. This hashes the whole genesis, so callers keep the result.
    pub fn compute_chain_id(&self) -> Hash {
        match self.format_version() {
            v1::FORMAT_VERSION => v1::compute_chain_id(self),
            version => Hash::of_value("rubicon/genesis", &(version, self)),
        }
    }

    /// The epoch in which the chain begins. Its id and its parent's hash are the chain id.
    pub fn first_epoch(&self) -> Epoch {
        let chain_id = self.compute_chain_id();
        Epoch {
            id: chain_id,
            config: Arc::new((&self.config).into()),
            parent_height: 0,
            parent_hash: chain_id,
            base_height: 0,
            base_hash: chain_id,
        }
    }

    /// The number of shards.
    pub fn shard_count(&self) -> u8 {
        self.shards.len() as u8
    }

    /// The header at height 0 of `shard`.
    pub fn get_header(&self, shard: ShardId) -> Header {
        let entry = &self.shards[shard.index()];
        Header {
            format: match crate::is_old_version(self.config.protocol_version) {
                true => BlockFormat::V1,
                false => BlockFormat::V5,
            },
            ..Header::genesis(shard, entry.state_root, entry.account_count)
        }
    }

    /// Checks the first epoch's configuration and the total supply.
    pub fn validate(&self) -> Result<(), GenesisError> {
        let (config, fail) = (&self.config, |reason: String| Err(GenesisError(reason)));
        config.validate().map_err(|error| GenesisError(error.0))?;
        if config.epoch > 1 || config.shards.len() != self.shards.len() {
            return fail(format!(
                "config has epoch {} and {} shards; expected epoch 0 or 1 and {} shards",
                config.epoch,
                config.shards.len(),
                self.shards.len()
            ));
        }
        match (self.sum_supply(), config.money.issuer) {
            (None, _) => fail(format!("the total supply exceeds {}", u64::MAX)),
            (Some(supply), Some(issuer)) if issuer.genesis_supply != supply => fail(format!(
                "money.issuer.genesis_supply is {}; expected {supply}",
                issuer.genesis_supply
            )),
            _ => Ok(()),
        }
    }

    /// The sum of the opening balances. `None` if it exceeds 64 bits, which no valid genesis does.
    pub fn sum_supply(&self) -> Option<u64> {
        (self.shards.iter()).try_fold(0u64, |sum, shard| sum.checked_add(shard.supply))
    }
}
