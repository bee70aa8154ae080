//! Proves accounts and their absence, and holds the state's lock only briefly for it.

use std::{collections::BTreeSet, time::Duration};

use rubicon_api::evidence::{AccountEntry, AccountEvidence};
use rubicon_engine::{Application, Executor, ShardState};
use rubicon_types::{AccountState, Address, Header};

use crate::{
    error::EvidenceError,
    evidence::{ByteBudget, READ_TIMEOUT},
    handle::Admission,
};

/// The accounts that one response proves while it holds the state's lock.
const MAX_PROVED_ACCOUNTS: usize = 1024;
/// The addresses of an absence proof that are read under one lock. Only a shard of over 7 million
/// accounts, or a bucket that someone has filled on purpose, needs a second step.
const STEP_ADDRESS_COUNT: usize = 2048;
/// The time between two steps. It limits long proofs to 16 MB per second and shard.
const STEP_DELAY: Duration = Duration::from_millis(4);

impl<A: Application> Admission<A> {
    /// Proves the account `address`, or its absence, in the newest final state.
    pub(crate) async fn prove_account(
        &self,
        address: Address,
    ) -> Result<AccountEvidence, EvidenceError> {
        let evidence = self
            .prove_accounts([address].into(), ByteBudget(usize::MAX))
            .await?;
        match evidence.accounts.is_empty() {
            true => self.prove_in_steps(address).await,
            false => Ok(evidence),
        }
    }

    /// Proves the first of `addresses` that fit `budget` and need one step each, in the newest final state.
    pub(crate) async fn prove_accounts(
        &self,
        addresses: BTreeSet<Address>,
        mut budget: ByteBudget,
    ) -> Result<AccountEvidence, EvidenceError> {
        let read_accounts = |state: &ShardState<A::Executor>, master_height| {
            let accounts = (addresses.into_iter().take(MAX_PROVED_ACCOUNTS))
                .map_while(|address| Some((address, prove_in_one_step(state, &address)?)))
                .take_while(|entry| budget.reserve_item(entry))
                .collect();
            (accounts, state.final_header().clone(), master_height)
        };
        let read = self.context.shard.read_state(read_accounts).await;
        let (accounts, header, master_height) = read.ok_or_else(|| self.describe_lag())?;
        self.add_header_proof(accounts, &header, master_height)
            .await
    }

    /// Proves those of `addresses` that exist in the newest final state.
    pub(crate) async fn prove_existing_accounts(
        &self,
        addresses: BTreeSet<Address>,
    ) -> Result<AccountEvidence, EvidenceError> {
        let read_accounts = |state: &ShardState<A::Executor>, master_height| {
            let accounts = (addresses.into_iter())
                .filter_map(|address| Some((address, prove_presence(state, &address)?)))
                .collect();
            (accounts, state.final_header().clone(), master_height)
        };
        let read = self.context.shard.read_state(read_accounts).await;
        let (accounts, header, master_height) = read.ok_or_else(|| self.describe_lag())?;
        self.add_header_proof(accounts, &header, master_height)
            .await
    }

    /// Builds a long absence proof, and releases the state's lock between its steps.
    async fn prove_in_steps(&self, address: Address) -> Result<AccountEvidence, EvidenceError> {
        let (runtime, shard) = (&self.context.runtime, &self.context.shard);
        let permit = self.long_proofs.acquire_proof_permit(self.client_id);
        let guard = runtime.timeout(READ_TIMEOUT, permit).await;
        let _guard = guard.ok_or(EvidenceError::Busy(shard.shard()))?;
        let start_proof = |state: &ShardState<A::Executor>, master_height| {
            // The account may have been created meanwhile.
            let entry = prove_in_one_step(state, &address)
                .ok_or_else(|| state.start_absence_proof(&address));
            (entry, state.final_header().clone(), master_height)
        };
        let read = shard.read_state(start_proof).await;
        let (entry, header, master_height) = read.ok_or_else(|| self.describe_lag())?;
        let entry = match entry {
            Ok(entry) => entry,
            Err(mut proof) => loop {
                let _step_guard = self.long_proofs.acquire_step_lock().await;
                runtime.sleep(STEP_DELAY).await;
                let state = (shard.lock_state().await)
                    .filter(|state| state.final_header().height >= header.height)
                    .ok_or_else(|| self.describe_lag())?;
                if state.extend_absence_proof(&mut proof, STEP_ADDRESS_COUNT) {
                    break AccountEntry::Absent(proof.finish());
                }
            },
        };
        self.add_header_proof(vec![(address, entry)], &header, master_height)
            .await
    }

    async fn add_header_proof(
        &self,
        accounts: Vec<(Address, AccountEntry)>,
        header: &Header,
        master_height: u64,
    ) -> Result<AccountEvidence, EvidenceError> {
        let block = match header.height {
            0 => None,
            _ => Some(self.prove_header(header, master_height).await?),
        };
        Ok(AccountEvidence { block, accounts })
    }
}

fn prove_presence<E: Executor>(state: &ShardState<E>, address: &Address) -> Option<AccountEntry> {
    let mut bytes = Vec::new();
    state.get_final_account(address)?.write_to(&mut bytes);
    Some(AccountEntry::Present(
        bytes,
        state.prove_final_account(address)?,
    ))
}

/// Returns `None` for an absent account whose bucket has over [`STEP_ADDRESS_COUNT`] addresses.
fn prove_in_one_step<E: Executor>(
    state: &ShardState<E>,
    address: &Address,
) -> Option<AccountEntry> {
    if let Some(entry) = prove_presence(state, address) {
        return Some(entry);
    }
    let mut proof = state.start_absence_proof(address);
    let is_complete = state.extend_absence_proof(&mut proof, STEP_ADDRESS_COUNT);
    is_complete.then(|| AccountEntry::Absent(proof.finish()))
}
