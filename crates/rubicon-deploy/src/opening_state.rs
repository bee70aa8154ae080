//! The shards' opening accounts and their snapshots.

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rubicon_engine::{AccountOf, Application, MemoryAddresses, ShardState};
use rubicon_ledger::{Account, PaymentsState, TestAccounts};
use rubicon_node::get_snapshot_path;
use rubicon_types::{AccountState, Address, Hash, Header, ShardId, ShardSet};

use crate::{ChainSpec, OpeningAccounts, files, list_test_indexes};

/// Test addresses derived per task.
const CHUNK_LENGTH: usize = 1 << 14;
/// Shards are built at the same time up to this many accounts, which bounds the memory.
const MAX_CONCURRENT_ACCOUNTS: u64 = 32_000_000;

/// What the genesis records about a shard's opening state.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OpeningState {
    pub state_root: Hash,
    pub account_count: u64,
    pub supply: u64,
}

/// The opening states, by shard, of a chain that runs an application other than payments.
#[derive(Clone, Debug)]
pub struct ApplicationStates(Vec<(OpeningState, Vec<u8>)>);

impl ChainSpec {
    /// Makes this a chain of the application `A`, whose only opening accounts are `accounts`. It has
    /// no gateway or indexer, because those serve payments. Call it after setting `shard_count`.
    pub fn with_accounts<A: Application>(
        self,
        accounts: impl IntoIterator<Item = (Address, AccountOf<A>)>,
    ) -> Result<Self> {
        self.validate()?;
        let (mut by_shard, mut encoding) = (vec![Vec::new(); self.shard_count.into()], Vec::new());
        for (address, account) in accounts {
            encoding.clear();
            account.write_to(&mut encoding);
            ensure!(
                encoding.len() as u64 <= A::MAX_ACCOUNT_BYTES,
                "account {address} has {} bytes; MAX_ACCOUNT_BYTES is {}",
                encoding.len(),
                A::MAX_ACCOUNT_BYTES
            );
            by_shard[address.shard(self.shard_count).index()].push((address, account));
        }
        let states = (0..)
            .map(ShardId)
            .zip(by_shard)
            .map(|(shard, accounts)| encode_state::<A>(shard, accounts));
        Ok(Self {
            application_states: Some(ApplicationStates(states.collect::<Result<_>>()?)),
            gateway_count: 0,
            indexer_count: 0,
            ..self
        })
    }
}

fn encode_state<A: Application>(
    shard: ShardId,
    mut accounts: Vec<(Address, AccountOf<A>)>,
) -> Result<(OpeningState, Vec<u8>)> {
    accounts.sort_unstable_by_key(|(address, _)| *address);
    let mut balances = accounts
        .iter()
        .map(|(_, account)| A::summarize_account(account).balance);
    let supply = (balances.try_fold(0, u64::checked_add))
        .with_context(|| format!("the balances of shard {shard} exceed {}", u64::MAX))?;
    let store = Arc::new(MemoryAddresses::default());
    let state = ShardState::<A::Executor>::from_accounts(shard, accounts, store)?;
    let mut snapshot = Vec::new();
    state.capture_snapshot().write_to(&mut snapshot)?;
    Ok((OpeningState::new(state.final_header(), supply), snapshot))
}

impl OpeningState {
    fn new(header: &Header, supply: u64) -> Self {
        Self {
            state_root: header.state_root,
            account_count: header.account_count,
            supply,
        }
    }
}

impl ApplicationStates {
    /// Fails if `spec` has another shard count, or also has accounts of the payments application.
    pub(crate) fn validate(&self, spec: &ChainSpec) -> Result<()> {
        ensure!(
            self.0.len() == usize::from(spec.shard_count),
            "shard_count is {}; with_accounts was called for {} shards",
            spec.shard_count,
            self.0.len()
        );
        ensure!(
            spec.test_account_count == 0 && spec.opening_balances.is_empty(),
            "test_account_count and opening_balances apply only to the payments application"
        );
        Ok(())
    }

    fn write_snapshots(&self, shards: ShardSet, directory: &Path) -> Result<()> {
        shards.iter().try_for_each(|shard| {
            files::write_atomically(&get_snapshot_path(directory, shard), |writer| {
                writer.write_all(&self.0[shard.index()].1)
            })
        })
    }
}

/// Builds the states of `built_shards`, and writes the snapshots of `written_shards` to `directory`.
pub(crate) fn build_opening_states(
    spec: &ChainSpec,
    built_shards: ShardSet,
    written_shards: ShardSet,
    directory: &Path,
) -> Result<Vec<Option<OpeningState>>> {
    if let Some(states) = &spec.application_states {
        states.write_snapshots(written_shards, directory)?;
        return Ok(states.0.iter().map(|(state, _)| Some(*state)).collect());
    }
    let (opening, accounts) = (OpeningAccounts::from(spec), TestAccounts::new(spec.seed));
    let account_count = u32::try_from(spec.test_account_count)?;
    let indexes = list_test_indexes(&accounts, account_count, spec.shard_count, built_shards);
    let table = accounts.create_address_table(account_count);
    let build_shard = |shard: ShardId| {
        let mut balances = vec![(Address::default(), 0); indexes[shard.index()].len()];
        let index_chunks = indexes[shard.index()].par_chunks(CHUNK_LENGTH);
        (balances.par_chunks_mut(CHUNK_LENGTH).zip(index_chunks)).for_each(
            |(balances, indexes)| {
                let accounts = table.derive_addresses(indexes).into_iter().zip(indexes);
                for (balance, (address, index)) in balances.iter_mut().zip(accounts) {
                    *balance = (address, opening.get_test_balance(*index));
                }
            },
        );
        balances.extend(opening.iter_listed_balances(shard, spec.shard_count));
        balances.par_sort_unstable_by_key(|&(address, _)| address);
        for pair in balances.windows(2) {
            ensure!(
                pair[0].0 != pair[1].0,
                "account {} has two opening balances",
                pair[0].0
            );
        }
        let path = written_shards
            .contains(shard)
            .then(|| get_snapshot_path(directory, shard));
        build_state(shard, &balances, path.as_deref())
    };
    let shard_account_count = (spec.test_account_count / u64::from(spec.shard_count)).max(1);
    let wave_length = (MAX_CONCURRENT_ACCOUNTS / shard_account_count).max(1) as usize;
    let mut states = vec![None; spec.shard_count.into()];
    for shards in Vec::from_iter(built_shards.iter()).chunks(wave_length) {
        let built = shards.par_iter().map(|shard| build_shard(*shard));
        for (shard, state) in shards.iter().zip(built.collect::<Result<Vec<_>>>()?) {
            states[shard.index()] = Some(state);
        }
    }
    Ok(states)
}

fn build_state(
    shard: ShardId,
    balances: &[(Address, u64)],
    snapshot_path: Option<&Path>,
) -> Result<OpeningState> {
    let accounts = balances
        .iter()
        .map(|&(address, balance)| (address, Account::new(balance)));
    let state = PaymentsState::from_genesis_accounts(shard, accounts);
    if let Some(path) = snapshot_path {
        files::write_atomically(path, |writer| state.capture_snapshot().write_to(writer))?;
    }
    let supply = balances.iter().map(|&(_, balance)| balance).sum();
    Ok(OpeningState::new(state.final_header(), supply))
}
