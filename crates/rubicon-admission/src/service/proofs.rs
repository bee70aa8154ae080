//! Account reads and receipts, with the proofs that a client checks against the genesis.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use rubicon_client::evidence::AccountEntry;
use rubicon_client::proto::{self, PaymentStatus};
use rubicon_master::FinalMasterBlock;
use rubicon_payments::Account;
use rubicon_replica::{FinalBlock, ShardHandle};
use rubicon_runtime::Priority;
use rubicon_types::{Address, Header, encode};
use tonic::Status;

use super::{CollatorService, describe_read_error, parse_hash_field};
use crate::{
    EvidenceError,
    answers::describe_execution,
    settlement::{get_last_key, is_settled},
    window::Resolution,
};

const MASTER_BLOCK_TIMEOUT: Duration = Duration::from_secs(2);

async fn read_block(shard: &ShardHandle, height: u64) -> Result<Arc<FinalBlock>, Status> {
    let block = shard.read_final_block(height).await;
    block.map_err(|error| describe_read_error(shard.shard(), height, &error))
}

impl From<EvidenceError> for Status {
    fn from(error: EvidenceError) -> Self {
        match error {
            EvidenceError::Incomplete(_) => Self::not_found(error.to_string()),
            EvidenceError::Pruned(_) => Self::out_of_range(error.to_string()),
            EvidenceError::Unavailable(message) => Self::unavailable(message),
        }
    }
}

impl CollatorService {
    pub(super) async fn fetch_master_block(
        &self,
        height: u64,
    ) -> Result<Arc<FinalMasterBlock>, Status> {
        let start_height = self.master.get_state().height;
        let block = self.master.fetch_block(height, MASTER_BLOCK_TIMEOUT).await;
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

    async fn prove_header(
        &self,
        header: &Header,
        master_height: u64,
    ) -> Result<proto::FinalHeader, Status> {
        let master = self.fetch_master_block(master_height).await?;
        let index = master
            .block
            .headers
            .iter()
            .position(|certified| certified.header == *header);
        index
            .and_then(|_| {
                Some((&rubicon_client::evidence::HeaderEvidence::prove(&master, header)?).into())
            })
            .ok_or_else(|| {
                Status::internal(format!(
                    "master block {master_height} does not list shard {} at height {}",
                    header.shard, header.height
                ))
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
            .prove_current_account(address)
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
                let account = Account::from_bytes(&bytes).expect("the state encoded the account");
                response.exists = true;
                response.balance = account.balance;
                response.next_sequence = account.next_sequence;
                response.is_closed = account.is_closed();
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

    pub(super) async fn build_receipt(
        &self,
        locator: Option<proto::PaymentLocator>,
    ) -> Result<proto::Receipt, Status> {
        let _permit = self.proofs.acquire_permit()?;
        let (admission, query, _) = self.locate_payment(locator, false).await?;
        let shard = admission.shard();
        let execution = match admission.look_up_payment(&query).await?.resolution {
            Resolution::Executed(execution) => execution,
            Resolution::Pruned => {
                return Err(Status::out_of_range(format!(
                    "payment {} is older than the outcome window",
                    query.id()
                )));
            }
            _ => {
                return Err(Status::not_found(format!(
                    "no final block in the outcome window executed payment {}",
                    query.id()
                )));
            }
        };
        let source = read_block(shard, execution.block.height).await?;
        let payment = &source.block.externals[execution.index];
        let state = self.master.get_state();
        let key = get_last_key(shard.shard(), &execution.block);
        let settled_at =
            is_settled(&state, payment, &key).then_some(state.height.max(key.master_height));
        let mut result = describe_execution(shard.shard(), &execution, settled_at);
        result.id = Bytes::copy_from_slice(&payment.id().0);

        let mut destinations = Vec::new();
        if result.status() == PaymentStatus::Settled {
            let shards: BTreeSet<u32> = payment
                .recipients()
                .map(|recipient| self.get_shard_number(&recipient.address))
                .collect();
            for entry in shards
                .into_iter()
                .map(|shard| &state.shards[shard as usize])
            {
                destinations.push(self.prove_header(&entry.header, entry.finalized_at).await?);
            }
        }
        let block = source.block.clone();
        let siblings = admission
            .0
            .runtime
            .compute(Priority::Background, move || {
                block.prove_outcomes(&[execution.index as u32])
            })
            .await;
        Ok(proto::Receipt {
            evidence: Default::default(),
            result: Some(result),
            payment: payment.as_bytes().clone(),
            outcome_proof: encode(&(
                execution.index as u32,
                source.block.get_outcome_leaf(execution.index),
                siblings,
            ))
            .into(),
            source: Some(
                self.prove_header(&source.block.header, execution.block.master_height)
                    .await?,
            ),
            destinations,
        })
    }
}
