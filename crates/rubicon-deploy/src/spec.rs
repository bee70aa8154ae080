//! The parameters from which a chain is generated.

use std::{collections::BTreeSet, path::Path};

use anyhow::{Context, Result, ensure};
use rubicon_types::{
    Address, EpochConfig, Issuer, Limits, MAX_SHARDS, MoneyConfig, ShardId, ShardSet, VoteScheme,
};

use crate::{ApplicationStates, KeySource, OpeningAccounts, files};

/// Ed25519 lists cost less CPU than BLS aggregates, but above this committee size they add over
/// 90 KB to a master block that moves 64 shards. See `journal/decisions/consensus/shard-certificates.md`.
const MAX_ED25519_COMMITTEE_SIZE: u16 = 32;

const MAX_PROCESS_COUNT: usize = 10_000;

/// The limit on the sum of all balances, which leaves headroom for sums in reports and audits.
const MAX_SUPPLY: u64 = 1 << 63;

/// Everything that determines a genesis and its processes, apart from the hosts.
#[derive(Clone, Debug)]
pub struct ChainSpec {
    /// The chain's label.
    pub name: String,
    /// Selects the committees, the test accounts and, under [`KeySource::Seed`], the keys.
    pub seed: u64,
    /// 1 to 64.
    pub shard_count: u8,
    /// The number of validators.
    pub validator_count: u16,
    /// Validators per shard. A smaller committee divides the re-execution among the validators. The default,
    /// `None`, is all of them, because a faulty third of one committee breaks the guarantees. Set it only
    /// if no validator can carry the whole load (`journal/measurements/five-million.md`).
    pub committee_size: Option<u16>,
    /// The processes over which each validator spreads its shards. Some may get none.
    pub verifiers_per_validator: u16,
    /// If not empty, validator N and process N of each other role are in site N modulo their number.
    /// Otherwise each process is in its host's site.
    pub sites: Vec<String>,
    /// See [`Topology::read_token_keys`](rubicon_types::Topology::read_token_keys).
    pub read_token_keys: Vec<Address>,
    /// The number of gateways.
    pub gateway_count: u16,
    /// The number of indexers.
    pub indexer_count: u16,
    /// The number of groups into which the indexers split the shards.
    pub indexer_group_count: u8,
    /// The number of archivers. A deployment with two copies of the archive may need more.
    pub archiver_count: u16,
    /// The number of groups into which the archivers split the shards.
    pub archiver_group_count: u8,
    /// Each shard's relative load, for spreading shards over verifiers. Empty means equal.
    pub shard_weights: Vec<u64>,
    /// `None` selects Ed25519 for committees of up to 32, and BLS above.
    pub vote_scheme: Option<VoteScheme>,
    /// The fee per transfer.
    pub fee: u64,
    /// See [`EpochConfig::free_account_count`].
    pub free_account_count: u64,
    /// See [`EpochConfig::min_opening_amount`].
    pub min_opening_amount: u64,
    /// The issuer, fee account and currency. Set the issuer with [`set_issuer`](Self::set_issuer).
    pub money: MoneyConfig,
    /// Chained hash calls per message.
    pub execution_rounds: u32,
    /// The block limits.
    pub limits: Limits,
    /// Where the processes' keys come from.
    pub keys: KeySource,
    /// The number of funded accounts of `TestAccounts::new(seed)`. Test chains only.
    pub test_account_count: u64,
    /// Each test account's balance. `None` divides 2^62 among them.
    pub test_account_balance: Option<u64>,
    /// The indexes of the test accounts that also share [`OpeningAccounts::BUSY_SUPPLY`].
    pub busy_test_accounts: BTreeSet<u32>,
    /// Further funded accounts.
    pub opening_balances: Vec<(Address, u64)>,
    /// The accounts of another application than payments; see [`with_accounts`](Self::with_accounts).
    pub application_states: Option<ApplicationStates>,
}

impl ChainSpec {
    /// A test chain with seed-derived keys, one gateway, indexer and archiver, and no accounts.
    pub fn for_test_chain(seed: u64, shard_count: u8, validator_count: u16) -> Self {
        Self {
            name: "test".into(),
            seed,
            shard_count,
            validator_count,
            committee_size: None,
            verifiers_per_validator: 1,
            sites: Vec::new(),
            read_token_keys: Vec::new(),
            gateway_count: 1,
            indexer_count: 1,
            indexer_group_count: 1,
            archiver_count: 1,
            archiver_group_count: 1,
            shard_weights: Vec::new(),
            vote_scheme: None,
            fee: 1,
            free_account_count: EpochConfig::DEFAULT_FREE_ACCOUNT_COUNT,
            min_opening_amount: EpochConfig::DEFAULT_MIN_OPENING_AMOUNT,
            execution_rounds: 0,
            money: MoneyConfig::default(),
            limits: Limits::default(),
            keys: KeySource::Seed,
            test_account_count: 0,
            test_account_balance: None,
            busy_test_accounts: BTreeSet::new(),
            opening_balances: Vec::new(),
            application_states: None,
        }
    }

    /// Names the issuer, and opens its account, so that it can mint on a chain without money.
    /// Call it after setting the accounts and their balances.
    pub fn set_issuer(&mut self, address: Address) {
        if !self
            .opening_balances
            .iter()
            .any(|(listed, _)| *listed == address)
        {
            self.opening_balances.push((address, 0));
        }
        self.money.issuer = Some(Issuer {
            address,
            genesis_supply: self.sum_supply().try_into().unwrap_or(u64::MAX),
        });
    }

    fn sum_supply(&self) -> u128 {
        let balances = self
            .opening_balances
            .iter()
            .map(|&(_, balance)| u128::from(balance));
        let busy_count = self.busy_test_accounts.len() as u64;
        let busy_balance = OpeningAccounts::BUSY_SUPPLY
            .checked_div(busy_count)
            .unwrap_or(0);
        u128::from(busy_count * busy_balance)
            + u128::from(self.test_account_count) * u128::from(self.get_test_account_balance())
            + balances.sum::<u128>()
    }

    /// The effective committee size.
    pub fn get_committee_size(&self) -> u16 {
        self.committee_size.unwrap_or(self.validator_count)
    }

    /// The effective balance of a test account.
    pub(crate) fn get_test_account_balance(&self) -> u64 {
        self.test_account_balance
            .unwrap_or(OpeningAccounts::SHARED_SUPPLY / self.test_account_count.max(1))
    }

    /// One collator per shard, and a second for a single shard's standby.
    pub(crate) fn get_collator_count(&self) -> u16 {
        u16::from(self.shard_count).max(2)
    }

    /// The site that `sites` gives the validator, or the process of another role, with `index`.
    pub(crate) fn get_site(&self, index: usize) -> Option<&str> {
        Some(&self.sites[index.checked_rem(self.sites.len())?])
    }

    pub(crate) fn get_shard_weight(&self, shard: ShardId) -> u64 {
        self.shard_weights.get(shard.index()).copied().unwrap_or(1)
    }

    pub(crate) fn sum_shard_weights(&self, shards: ShardSet) -> f64 {
        shards
            .iter()
            .map(|shard| self.get_shard_weight(shard) as f64)
            .sum()
    }

    pub(crate) fn get_vote_scheme(&self) -> VoteScheme {
        self.vote_scheme.unwrap_or(match self.get_committee_size() {
            ..=MAX_ED25519_COMMITTEE_SIZE => VoteScheme::Ed25519,
            _ => VoteScheme::Bls,
        })
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let Self {
            shard_count,
            validator_count,
            verifiers_per_validator,
            ..
        } = *self;
        let committee_size = self.get_committee_size();
        ensure!(
            (1..=MAX_SHARDS).contains(&shard_count),
            "shards is {shard_count}; expected 1 to {MAX_SHARDS}"
        );
        ensure!(validator_count > 0, "validators is 0; expected at least 1");
        ensure!(
            (1..=validator_count).contains(&committee_size),
            "committee_size is {committee_size}; expected 1 to {validator_count}"
        );
        ensure!(
            verifiers_per_validator > 0,
            "verifiers_per_validator is 0; expected at least 1"
        );
        let process_count = usize::from(validator_count) * usize::from(verifiers_per_validator)
            + usize::from(self.get_collator_count())
            + usize::from(self.gateway_count)
            + usize::from(self.indexer_count)
            + usize::from(self.archiver_count);
        for (role, count, group_count) in [
            ("indexer", self.indexer_count, self.indexer_group_count),
            ("archiver", self.archiver_count, self.archiver_group_count),
        ] {
            let max_count = count.clamp(1, shard_count.into());
            ensure!(
                (1..=max_count).contains(&group_count.into()),
                "{role}_shard_groups is {group_count}; expected 1 to {max_count}, since each group needs a shard and an {role}"
            );
        }
        ensure!(
            process_count <= MAX_PROCESS_COUNT,
            "the chain has {process_count} processes; the limit is {MAX_PROCESS_COUNT}"
        );
        let weight_count = self.shard_weights.len();
        ensure!(
            weight_count == 0 || weight_count == usize::from(shard_count),
            "shard_weights has {weight_count} entries; expected {shard_count}"
        );
        ensure!(
            self.test_account_count == 0 || self.keys == KeySource::Seed,
            "anyone can derive the keys of test accounts, so only a test chain may have them"
        );
        let (account_count, max_count) = (self.test_account_count, u64::from(u32::MAX));
        ensure!(
            account_count <= max_count,
            "accounts is {account_count}; the limit is {max_count}"
        );
        if let Some(&index) = self.busy_test_accounts.last() {
            ensure!(
                u64::from(index) < account_count,
                "busy_test_accounts has index {index}; expected less than {account_count}"
            );
        }
        let supply = self.sum_supply();
        ensure!(
            supply <= MAX_SUPPLY.into(),
            "the total supply is {supply}; the limit is {MAX_SUPPLY}"
        );
        (self.application_states.iter()).try_for_each(|states| states.validate(self))
    }
}

/// Reads a TOML file with the limits that differ from the defaults.
pub fn read_limits_file(path: &Path) -> Result<Limits> {
    let values: toml::Table = files::read_toml(path)?;
    let mut table = toml::Table::try_from(Limits::default())?;
    table.extend(values.clone());
    let parse_limits = || {
        let mut limits: Limits = table.try_into()?;
        limits.fit_work_shares(|name| values.contains_key(name));
        limits.check_queue_progress()?;
        anyhow::Ok(limits)
    };
    parse_limits().with_context(|| format!("{} is invalid", path.display()))
}
