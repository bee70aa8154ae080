//! The JSON layout of a genesis, which all formats share.

use serde::{Deserialize, Serialize};

use super::{GENESIS_FORMAT_VERSION, Genesis, GenesisShard, v1};
use crate::{
    EpochConfig, Hash, Limits, MoneyConfig, PublicKey, ShardAssignment, ValidatorKeys, VoteScheme,
};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct GenesisFile {
    format_version: u32,
    name: String,
    is_test_chain: bool,
    #[serde(with = "crate::exact_u64")]
    fee: u64,
    #[serde(with = "crate::exact_u64")]
    max_payment_lifetime_ms: u64,
    /// Absent from format 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    accounts: Option<AccountRules>,
    /// Absent from format 1.
    #[serde(default, skip_serializing_if = "MoneyConfig::is_empty")]
    money: MoneyConfig,
    execution_rounds: u32,
    limits: Limits,
    vote_scheme: VoteScheme,
    validators: Vec<ValidatorKeys>,
    collators: Vec<PublicKey>,
    shards: Vec<ShardEntry>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct AccountRules {
    #[serde(with = "crate::exact_u64")]
    free_account_count: u64,
    #[serde(with = "crate::exact_u64")]
    min_opening_amount: u64,
}

/// Epoch 0 ignores these values and passes them on to epoch 1, so they must never change.
const MIGRATED_ACCOUNT_RULES: AccountRules = AccountRules {
    free_account_count: 1_500_000,
    min_opening_amount: 10_000,
};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ShardEntry {
    collators: Vec<u16>,
    committee: Vec<u16>,
    state_root: Hash,
    #[serde(with = "crate::exact_u64")]
    account_count: u64,
    #[serde(with = "crate::exact_u64")]
    supply: u64,
}

impl From<Genesis> for GenesisFile {
    fn from(genesis: Genesis) -> Self {
        let (format_version, config) = (genesis.format_version(), genesis.config);
        let create_entry = |(assignment, shard): (ShardAssignment, GenesisShard)| ShardEntry {
            collators: assignment.collators,
            committee: assignment.committee,
            state_root: shard.state_root,
            account_count: shard.account_count,
            supply: shard.supply,
        };
        let shards = config.shards.into_iter().zip(genesis.shards);
        Self {
            format_version,
            name: genesis.name,
            is_test_chain: genesis.is_test_chain,
            fee: config.fee,
            max_payment_lifetime_ms: config.max_payment_lifetime_ms,
            accounts: (format_version != v1::FORMAT_VERSION).then_some(AccountRules {
                free_account_count: config.free_account_count,
                min_opening_amount: config.min_opening_amount,
            }),
            money: config.money,
            execution_rounds: config.execution_rounds,
            limits: config.limits,
            vote_scheme: config.vote_scheme,
            validators: config.validators,
            collators: config.collators,
            shards: shards.map(create_entry).collect(),
        }
    }
}

impl TryFrom<GenesisFile> for Genesis {
    type Error = String;

    fn try_from(file: GenesisFile) -> Result<Self, String> {
        let (epoch, protocol_version, accounts) = match (file.format_version, file.accounts) {
            (v1::FORMAT_VERSION, None) if file.money.is_empty() => (0, 1, MIGRATED_ACCOUNT_RULES),
            (version @ 2..=GENESIS_FORMAT_VERSION, Some(accounts)) => (1, version, accounts),
            (version, _) => {
                return Err(format!(
                    "format_version is {version}; expected 1 without the fields `accounts` and `money`, or 2 to {GENESIS_FORMAT_VERSION} with `accounts`"
                ));
            }
        };
        let split_entry = |entry: ShardEntry| {
            let assignment = ShardAssignment {
                collators: entry.collators,
                committee: entry.committee,
            };
            let shard = GenesisShard {
                state_root: entry.state_root,
                account_count: entry.account_count,
                supply: entry.supply,
            };
            (assignment, shard)
        };
        let (assignments, shards) = file.shards.into_iter().map(split_entry).unzip();
        Ok(Self {
            name: file.name,
            is_test_chain: file.is_test_chain,
            config: EpochConfig {
                epoch,
                protocol_version,
                fee: file.fee,
                max_payment_lifetime_ms: file.max_payment_lifetime_ms,
                free_account_count: accounts.free_account_count,
                min_opening_amount: accounts.min_opening_amount,
                execution_rounds: file.execution_rounds,
                limits: file.limits,
                vote_scheme: file.vote_scheme,
                validators: file.validators,
                collators: file.collators,
                shards: assignments,
                money: file.money,
            },
            shards,
        })
    }
}
