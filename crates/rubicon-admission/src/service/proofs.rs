//! Reads of accounts, settlement and master blocks, with the proofs that a client checks.

use std::{collections::BTreeSet, sync::Arc};

use rubicon_api::{
    evidence::{AccountEntry, MAX_BATCH_ACCOUNTS},
    proto,
};
use rubicon_engine::{AccountOf, Application};
use rubicon_listener::Caller;
use rubicon_master::FinalMasterBlock;
use rubicon_types::{AccountState, Address, ByteReader, encode};
use tonic::Status;

use super::{CollatorService, parse_hash_field};
use crate::{EvidenceError, evidence::READ_TIMEOUT};

impl From<EvidenceError> for Status {
    fn from(error: EvidenceError) -> Self {
        match error {
            EvidenceError::Busy(_) => Self::resource_exhausted(error.to_string()),
            EvidenceError::Incomplete(_) => Self::not_found(error.to_string()),
            EvidenceError::Pruned(_) => Self::out_of_range(error.to_string()),
            EvidenceError::Unavailable(message) => Self::unavailable(message),
        }
    }
}

impl<A: Application> CollatorService<A> {
    pub(super) async fn fetch_master_block(
        &self,
        height: u64,
    ) -> Result<Arc<FinalMasterBlock>, Status> {
        let start_height = self.master.get_state().height;
        let block = self.master.fetch_block(height, READ_TIMEOUT).await;
        block.ok_or_else(|| {
            let message = format!("no reachable node has master block {height}");
            // An indexer makes a permanent gap of a pruned block. Only new final blocks show that
            // the validators, which may have it, were reachable.
            match self.master.get_state().height > start_height {
                true => Status::out_of_range(message),
                false => Status::unavailable(message),
            }
        })
    }

    pub(super) async fn read_account(
        &self,
        request: proto::GetAccountRequest,
    ) -> Result<proto::GetAccountResponse, Status> {
        let _permit = self.reads.acquire_permit()?;
        let address = Address(parse_hash_field("address", &request.address)?);
        let shard = self.get_shard_number(&address);
        let mut evidence = self
            .find_synced_shard(shard)?
            .with_client(Caller::current().original_client_id())
            .prove_current_account(address, request.reader_height)
            .await?;
        let mut response = proto::GetAccountResponse {
            shard,
            ..Default::default()
        };
        if let Some(block) = &evidence.block {
            (response.height, response.master_height) =
                (block.header.height, block.master_height());
        }
        let proof = match evidence.accounts.remove(0).1 {
            AccountEntry::Absent(proof) => encode(&proof),
            AccountEntry::Present(bytes, proof) => {
                let account = AccountOf::<A>::read_from(&mut ByteReader::new(&bytes));
                let account =
                    A::summarize_account(&account.expect("the state encoded the account"));
                response.exists = true;
                response.balance = account.balance;
                response.next_sequence = account.next_sequence;
                response.is_closed = account.is_closed;
                response.account = bytes.into();
                encode(&proof)
            }
        };
        if request.include_proof {
            response.proof = proof.into();
            response.header = evidence.block.as_ref().map(Into::into);
        }
        Ok(response)
    }

    pub(super) async fn read_accounts(
        &self,
        request: proto::GetAccountsRequest,
    ) -> Result<proto::GetAccountsResponse, Status> {
        let _permit = self.reads.acquire_permit()?;
        let addresses: BTreeSet<_> = (request.addresses.iter())
            .map(|bytes| parse_hash_field("address", bytes).map(Address))
            .collect::<Result<_, _>>()?;
        let shards = BTreeSet::from_iter(
            addresses
                .iter()
                .map(|address| self.get_shard_number(address)),
        );
        let (Some(&shard), 1, ..=MAX_BATCH_ACCOUNTS) =
            (shards.first(), shards.len(), addresses.len())
        else {
            return Err(Status::invalid_argument(format!(
                "addresses has {} accounts of {} shards; expected 1 to {MAX_BATCH_ACCOUNTS} of one shard",
                addresses.len(),
                shards.len()
            )));
        };
        let admission = self.find_synced_shard(shard)?;
        admission.wait_until_current(request.reader_height).await?;
        let evidence = admission.prove_existing_accounts(addresses).await?;
        Ok(proto::GetAccountsResponse {
            evidence: encode(&evidence).into(),
        })
    }

    pub(super) async fn read_settlement(
        &self,
        request: proto::GetSettlementRequest,
    ) -> Result<proto::GetSettlementResponse, Status> {
        let _permit = self.reads.acquire_permit()?;
        let (_, credits) = request
            .parse(self.shard_count)
            .map_err(|error| Status::invalid_argument(error.to_string()))?;
        let evidence = self
            .find_synced_shard(request.shard)?
            .prove_settlement(credits)
            .await?;
        Ok(proto::GetSettlementResponse {
            evidence: encode(&evidence).into(),
        })
    }
}
