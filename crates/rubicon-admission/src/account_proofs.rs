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
/// A larger bucket is one that someone has filled on purpose. Its absence proofs are rate-limited.
const MAX_SHORT_BUCKET_BYTES: usize = 16 << 10;
const STEP_BYTES: usize = 64 << 10;
/// The delay for each [`STEP_BYTES`] of a long proof. It limits long proofs to 16 MB per second and shard.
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
            true => self.prove_after_delay(address).await,
            false => Ok(evidence),
        }
    }

    /// Proves the first of `addresses` that fit `budget` and need no long proof, in the newest final state.
    pub(crate) async fn prove_accounts(
        &self,
        addresses: BTreeSet<Address>,
        mut budget: ByteBudget,
    ) -> Result<AccountEvidence, EvidenceError> {
        let read_accounts = |state: &ShardState<A::Executor>, master_height| {
            let accounts = (addresses.into_iter().take(MAX_PROVED_ACCOUNTS))
                .map_while(|address| {
                    Some((
                        address,
                        prove_entry(state, &address, MAX_SHORT_BUCKET_BYTES)?,
                    ))
                })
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

    /// Builds a long absence proof, after a delay in proportion to its size.
    async fn prove_after_delay(&self, address: Address) -> Result<AccountEvidence, EvidenceError> {
        let (runtime, shard) = (&self.context.runtime, &self.context.shard);
        let permit = self.long_proofs.acquire_proof_permit(self.client_id);
        let guard = runtime.timeout(READ_TIMEOUT, permit).await;
        let _guard = guard.ok_or(EvidenceError::Busy(shard.shard()))?;
        let read = shard.read_state(|state, _| state.estimate_bucket_bytes(&address));
        let bucket_bytes = read.await.ok_or_else(|| self.describe_lag())?;
        for _ in 0..bucket_bytes.div_ceil(STEP_BYTES) {
            let _step_guard = self.long_proofs.acquire_step_lock().await;
            runtime.sleep(STEP_DELAY).await;
        }
        let read_entry = |state: &ShardState<A::Executor>, master_height| {
            let entry = prove_entry(state, &address, usize::MAX)?;
            Some((entry, state.final_header().clone(), master_height))
        };
        let read = shard.read_state(read_entry).await.flatten();
        let (entry, header, master_height) = read.ok_or_else(|| self.describe_lag())?;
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

/// Returns `None` for an absent account whose bucket exceeds `max_bucket_bytes`, and if a stored address is damaged.
fn prove_entry<E: Executor>(
    state: &ShardState<E>,
    address: &Address,
    max_bucket_bytes: usize,
) -> Option<AccountEntry> {
    prove_presence(state, address).or_else(|| {
        let is_short = state.estimate_bucket_bytes(address) <= max_bucket_bytes;
        (is_short.then(|| state.prove_final_absence(address))?).map(AccountEntry::Absent)
    })
}
