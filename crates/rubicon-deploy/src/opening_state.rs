//! The shards' opening accounts and their snapshots.

use std::{io, path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rubicon_engine::{AccountOf, AddressStore, Application, MemoryAddresses, ShardState};
use rubicon_ledger::{Account, AddressTable, PaymentsState, TestAccounts};
use rubicon_node::get_snapshot_path;
use rubicon_types::{AccountState, Address, Hash, Header, ShardId, ShardSet};

use crate::{ChainSpec, OpeningAccounts, files, list_test_indexes};

/// Shards are built at the same time up to this many accounts, which bounds their memory to 10 GB.
const MAX_CONCURRENT_ACCOUNTS: u64 = 256_000_000;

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
    let table = Arc::new(accounts.create_address_table(account_count));
    let mut indexes = list_test_indexes(&table, account_count, spec.shard_count, built_shards);
    let build_shard = |(shard, test_indexes): (ShardId, Vec<u32>)| {
        let other_balances = opening.list_other_balances(shard, spec.shard_count);
        let store = Arc::new(OpeningAddresses {
            listed: other_balances
                .into_iter()
                .map(|(address, _)| address)
                .collect(),
            test_indexes,
            table: table.clone(),
        });
        let (test_indexes, mut supply) = (store.test_indexes.iter().copied(), 0);
        let accounts = (opening.iter_balances(shard, spec.shard_count, &table, test_indexes))
            .inspect(|(_, balance)| supply += balance)
            .map(|(address, balance)| (address, Account::new(balance)));
        let state = PaymentsState::from_accounts(shard, accounts, store.clone())
            .context("an account has two opening balances")?;
        if written_shards.contains(shard) {
            files::write_atomically(&get_snapshot_path(directory, shard), |writer| {
                state.capture_snapshot().write_to(writer)
            })?;
        }
        Ok((shard, OpeningState::new(state.final_header(), supply)))
    };
    let shard_account_count = (spec.test_account_count / u64::from(spec.shard_count)).max(1);
    let wave_length = (MAX_CONCURRENT_ACCOUNTS / shard_account_count).max(1) as usize;
    let mut states = vec![None; spec.shard_count.into()];
    for shards in Vec::from_iter(built_shards.iter()).chunks(wave_length) {
        let take_indexes = |shard: &ShardId| (*shard, std::mem::take(&mut indexes[shard.index()]));
        let wave = Vec::from_iter(shards.iter().map(take_indexes));
        let built: Result<Vec<_>> = wave.into_par_iter().map(build_shard).collect();
        for (shard, state) in built? {
            states[shard.index()] = Some(state);
        }
    }
    Ok(states)
}

/// The addresses of a shard's opening state. It derives those of test accounts again at each read,
/// so it takes 4 bytes for each instead of 32.
#[derive(Debug)]
struct OpeningAddresses {
    listed: Vec<Address>,
    test_indexes: Vec<u32>,
    table: Arc<AddressTable>,
}

impl AddressStore for OpeningAddresses {
    fn write_addresses(&self, _: u32, _: &[Address]) -> io::Result<()> {
        Ok(())
    }

    fn read_addresses(&self, indexes: &[u32], output: &mut [Address]) {
        let find_test_index =
            |index: u32| (self.test_indexes).get((index as usize).checked_sub(self.listed.len())?);
        let test_indexes = indexes.iter().filter_map(|&index| find_test_index(index));
        let derived = (self.table).derive_addresses(&Vec::from_iter(test_indexes.copied()));
        let mut derived = derived.into_iter();
        for (&index, address) in indexes.iter().zip(output) {
            let found = match find_test_index(index) {
                Some(_) => derived.next(),
                None => self.listed.get(index as usize).copied(),
            };
            *address = found.unwrap_or_default();
        }
    }
}
