//! Reads of accounts and master blocks, verified before they are returned.

use std::{
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use bytes::Bytes;
use rubicon_master::{FinalMasterBlock, MasterState};
use rubicon_types::{AccountState, Address, ShardId, TICK_MS, decode};

use crate::{
    Client, ClientError, Code,
    age::{check_age, is_recent},
    evidence::{AccountEvidence, ClaimedBlock, MasterPosition, ProvedAccount},
    get_unix_time_ms,
    hedging::{EVIDENCE_TIMEOUT, call_for_evidence, repeat_attempts},
    proto::{GetAccountRequest, GetAccountResponse, GetMasterBlockRequest, GetMasterBlockResponse},
    server::{Server, Stub},
};

/// Of the response, only `proof`, `header` and the encoding of an existing account are verified.
pub(crate) type AccountAnswer<T> = (ProvedAccount<T>, GetAccountResponse);

impl Client {
    /// Reads an account, or its absence, with a verified proof. The state is at least as new as
    /// every master block that this client has verified, so it reflects every returned result.
    /// It is at most 30 s old; see [`allow_stale`](Self::allow_stale).
    pub async fn get_account(&self, address: &Address) -> Result<GetAccountResponse, ClientError> {
        let (proved, response) =
            (self.read_in_batch(address, || self.fetch_account(address))).await?;
        let account = proved.account.as_ref();
        Ok(GetAccountResponse {
            exists: account.is_some(),
            balance: account.map_or(0, |account| account.balance),
            next_sequence: account.map_or(0, |account| account.next_sequence),
            available: account.map_or(0, |account| {
                account.compute_available(proved.block.chain_time_ms)
            }),
            is_frozen: account.is_some_and(|account| account.is_frozen()),
            is_closed: account.is_some_and(|account| account.is_closed()),
            account: account.map(|_| response.account).unwrap_or_default(),
            shard: proved.block.shard.into(),
            height: proved.block.height,
            master_height: proved.block.master_height,
            chain_time_ms: proved.block.chain_time_ms,
            proof: response.proof,
            header: response.header,
        })
    }

    /// Like [`get_account`](Self::get_account), for an application whose accounts have the type `T`.
    pub async fn get_account_state<T: AccountState>(
        &self,
        address: &Address,
    ) -> Result<ProvedAccount<T>, ClientError> {
        Ok(self.fetch_account(address).await?.0)
    }

    async fn fetch_account<T: AccountState>(
        &self,
        address: &Address,
    ) -> Result<AccountAnswer<T>, ClientError> {
        let mut answer = self.fetch_newest_account(address).await?;
        let block = answer.0.block;
        if self.is_stale_allowed() || check_age(&block, get_unix_time_ms()).is_ok() {
            return Ok(answer);
        }
        // A chain that has just resumed may be about to make the shard's next block.
        let mut states = self.watch_states();
        let next_block = states.wait_for_state(|state| {
            state.shards[usize::from(block.shard)].header.height > block.height
        });
        if tokio::time::timeout(EVIDENCE_TIMEOUT, next_block)
            .await
            .is_ok()
        {
            answer = self.fetch_newest_account(address).await?;
        }
        check_age(&answer.0.block, get_unix_time_ms()).map(|()| answer)
    }

    async fn fetch_newest_account<T: AccountState>(
        &self,
        address: &Address,
    ) -> Result<AccountAnswer<T>, ClientError> {
        let shard = address.shard(self.shard_count());
        let has_verified_block = self.verifier().get_newest_position() != MasterPosition::default();
        let known_state = match self.is_direct() || has_verified_block {
            true => Some(self.get_state().await?),
            false => None,
        };
        let servers = self.list_shard_servers(shard);
        repeat_attempts(&servers, || {
            self.ask_replicas(&servers, address, known_state.as_deref())
        })
        .await
    }

    /// Returns the first recent answer of `servers`, or else the newest.
    async fn ask_replicas<T: AccountState>(
        &self,
        servers: &[Arc<Server>],
        address: &Address,
        known_state: Option<&MasterState>,
    ) -> Result<AccountAnswer<T>, ClientError> {
        let old_answers = Mutex::new(Vec::new());
        let outcome = call_for_evidence(servers, |stub| async {
            let answer = self.ask_account(stub, address, known_state).await?;
            if is_recent(answer.0.block.chain_time_ms) {
                return Ok(answer);
            }
            (old_answers.lock().unwrap_or_else(PoisonError::into_inner)).push(answer);
            Err(ClientError::new(Code::Unavailable, "the state is old"))
        })
        .await;
        outcome.or_else(|error| {
            let answers = (old_answers.into_inner()).unwrap_or_else(PoisonError::into_inner);
            (answers
                .into_iter()
                .max_by_key(|answer| answer.0.block.height))
            .ok_or(error)
        })
    }

    async fn ask_account<T: AccountState>(
        &self,
        mut stub: Stub,
        address: &Address,
        known_state: Option<&MasterState>,
    ) -> Result<AccountAnswer<T>, ClientError> {
        let shard = address.shard(self.shard_count());
        let request = GetAccountRequest {
            address: Bytes::copy_from_slice(&address.0),
            include_proof: true,
            // This client judges the age by its own clock.
            allow_stale: true,
            reader_height: known_state.and_then(|state| self.get_reader_height(state, shard)),
        };
        let mut response = stub.get_account(request).await?.into_inner();
        let evidence = AccountEvidence::from_response(address, &response).map_err(|error| {
            ClientError::new(
                Code::Unavailable,
                format!("account {address} came without a proof: {error}"),
            )
        })?;
        let proved = self
            .verify_with(|verifier| verifier.verify_accounts(&evidence))
            .await?
            .remove(0);
        if let Some(state) = known_state {
            check_account_block(&evidence, &proved.block, state)?;
        }
        response.header = evidence.block.as_ref().map(Into::into);
        Ok((proved, response))
    }

    /// The height of `shard` in `state`, if this client follows the master chain closely enough to name it.
    pub(crate) fn get_reader_height(&self, state: &MasterState, shard: ShardId) -> Option<u64> {
        let is_following = (self.routing().get_time_sample())
            .is_some_and(|sample| sample.get_age() <= Duration::from_millis(TICK_MS));
        (self.is_direct() && is_following).then_some(state.shards[shard.index()].header.height)
    }

    /// Fetches and verifies the final master block at `height`, or the newest. It is `OUT_OF_RANGE`
    /// only if no server may still have the block.
    pub async fn get_master_block(
        &self,
        height: Option<u64>,
    ) -> Result<GetMasterBlockResponse, ClientError> {
        let mut servers = self.list_master_sources();
        if self.is_direct() && height.is_some() {
            servers.extend_from_slice(self.list_history_servers().unwrap_or_default());
        }
        repeat_attempts(&servers, || {
            call_for_evidence(&servers, |stub| self.ask_master_block(stub, height))
        })
        .await
    }

    async fn ask_master_block(
        &self,
        mut stub: Stub,
        height: Option<u64>,
    ) -> Result<GetMasterBlockResponse, ClientError> {
        let block = stub
            .get_master_block(GetMasterBlockRequest { height })
            .await?
            .into_inner()
            .block;
        let proved_height = self
            .verify_with(|verifier| {
                let verify = || {
                    let FinalMasterBlock { block, proof } = decode(&block)?;
                    verifier.verify_finality(&block.summarize(), &proof)?;
                    Ok(block.height)
                };
                verify().or_else(|error| {
                    verifier
                        .verify_old_master_block(&block)
                        .unwrap_or(Err(error))
                })
            })
            .await?;
        if height.is_some_and(|height| height != proved_height) {
            return Err(ClientError::from_response(format!(
                "the master block has height {proved_height}"
            )));
        }
        Ok(GetMasterBlockResponse {
            height: proved_height,
            block,
        })
    }
}

/// Fails unless `block`, which `evidence` proves, is at least as new as its shard's block in `state`.
pub(crate) fn check_account_block(
    evidence: &AccountEvidence,
    block: &ClaimedBlock,
    state: &MasterState,
) -> Result<(), ClientError> {
    let known_header = &state.shards[usize::from(block.shard)].header;
    if block.height < known_header.height {
        let message = format!(
            "the server's state is at height {}; expected at least {}",
            block.height, known_header.height
        );
        return Err(ClientError::new(Code::Unavailable, message));
    }
    // An old epoch's keys can sign a block of any height, so a later epoch's state must name it.
    if let Some(proved) = &evidence.block
        && proved.inclusion.summary.epoch < state.config.epoch
        && proved.header != *known_header
    {
        let message = format!(
            "the server's state is from before epoch {}",
            state.config.epoch
        );
        return Err(ClientError::new(Code::Unavailable, message));
    }
    Ok(())
}
