//! The gRPC service of a collator.

mod proofs;
mod streams;
mod submit;

use std::sync::Arc;

use rubicon_api::{
    parse_field,
    proto::{self, payment_locator::Hint, rubicon_server::Rubicon},
};
use rubicon_consensus::MasterChain;
use rubicon_engine::{Application, Executor};
use rubicon_listener::{Caller, Limit, ReadAccess};
use rubicon_replica::ReadError;
use rubicon_types::{Address, Genesis, Hash, Role, ShardId, Topology};
use tokio::sync::{Semaphore, watch};
use tonic::{Request, Response, Status, Streaming, codegen::BoxStream};

use crate::{Admission, AdmissionError, Admissions, OUTCOME_WINDOW_MS, PaymentQuery};

/// Concurrent WatchRouting streams.
const MAX_WATCHERS: usize = 4096;
/// Concurrent ExportBlocks streams.
const MAX_EXPORTS: usize = 64;
/// Blocks that are loaded for an export at the same time. Their size is known only afterwards.
const MAX_RUNNING_EXPORTS: usize = 3;
/// Concurrent status, settlement, account and master block reads.
const MAX_READS: usize = 1024;

/// Serves the client API for the shards that a collator owns or stands by for.
pub struct CollatorService<A: Application> {
    chain_id: Hash,
    shard_count: u8,
    chain_info: proto::ChainInfo,
    master: MasterChain,
    topology: watch::Receiver<Arc<Topology>>,
    shards: Admissions<A>,
    watchers: Limit,
    exports: Limit,
    running_exports: Arc<Semaphore>,
    reads: Limit,
}

/// Describes a deployment to clients.
pub fn describe_chain(genesis: &Genesis, topology: &Topology) -> proto::ChainInfo {
    let mut chain_info = proto::ChainInfo {
        chain_id: genesis.compute_chain_id().0.to_vec().into(),
        shard_count: genesis.shard_count().into(),
        genesis_json: serde_json::to_string(genesis).expect("a genesis has only string keys"),
        gateway_urls: (topology.nodes.iter())
            .filter(|node| node.role == Role::Gateway)
            .filter_map(|node| node.api_url.clone())
            .collect(),
        indexer_urls: (topology.nodes.iter())
            .filter(|node| matches!(node.role, Role::Indexer { .. }))
            .filter_map(|node| node.api_url.clone())
            .collect(),
        indexer_shards: (topology.iter().filter(|(_, node)| node.api_url.is_some()))
            .map(|(id, _)| topology.list_indexed_shards(id, genesis.shard_count()).0)
            .filter(|shards| *shards != 0)
            .collect(),
        member_sites: (topology.list_member_sites(genesis).into_iter())
            .map(|(key, site)| proto::MemberSite {
                member_key: key.0.to_vec().into(),
                site,
            })
            .collect(),
        outcome_window_ms: OUTCOME_WINDOW_MS,
        test_topology_json: match genesis.is_test_chain {
            true => serde_json::to_string(topology).expect("a topology has only string keys"),
            false => String::new(),
        },
        ..proto::ChainInfo::default()
    };
    describe_collators(&mut chain_info, topology);
    chain_info
}

fn describe_collators(chain_info: &mut proto::ChainInfo, topology: &Topology) {
    (chain_info.collator_urls, chain_info.collator_keys) = (0..=u16::MAX)
        .map_while(|index| topology.get_node(topology.find_collator(index)?))
        .map(|node| {
            (
                node.api_url.clone().unwrap_or_default(),
                node.public_key.0.to_vec().into(),
            )
        })
        .unzip();
}

impl<A: Application> CollatorService<A> {
    /// Publishes a test chain's funded accounts in its `ChainInfo`.
    pub fn with_test_accounts(mut self, json: String) -> Self {
        self.chain_info.test_accounts_json = json;
        self
    }

    /// Creates the service over the admission actor of each of the collator's shards.
    pub fn new(
        genesis: &Genesis,
        topology: watch::Receiver<Arc<Topology>>,
        master: MasterChain,
        shards: Admissions<A>,
    ) -> Self {
        let chain_info = describe_chain(genesis, &topology.borrow());
        Self {
            chain_id: genesis.compute_chain_id(),
            shard_count: genesis.shard_count(),
            chain_info,
            topology,
            master,
            shards,
            watchers: Limit::new("max_subscriptions", MAX_WATCHERS),
            exports: Limit::new("max_exports", MAX_EXPORTS),
            running_exports: Arc::new(Semaphore::new(MAX_RUNNING_EXPORTS)),
            reads: Limit::new("max_reads", MAX_READS),
        }
    }

    fn find_shard(&self, shard: u32) -> Result<Admission<A>, Status> {
        if shard >= self.shard_count.into() {
            return Err(Status::invalid_argument(format!(
                "shard is {shard}; the chain has {} shards",
                self.shard_count
            )));
        }
        let admission = self.shards.find_admission(ShardId(shard as u8));
        admission.ok_or_else(|| {
            Status::failed_precondition(format!("this collator does not follow shard {shard}"))
        })
    }

    fn find_synced_shard(&self, shard: u32) -> Result<Admission<A>, Status> {
        let admission = self.find_shard(shard)?;
        let is_synced = admission.shard().watch_status().borrow().is_synced;
        match is_synced {
            true => Ok(admission),
            false => Err(AdmissionError::NotSynced(admission.shard().shard()).into()),
        }
    }

    fn get_shard_number(&self, address: &Address) -> u32 {
        address.shard(self.shard_count).0.into()
    }

    /// Returns the status of the located payment, from the first shard that knows it.
    async fn locate_payment(
        &self,
        locator: Option<proto::PaymentLocator>,
        include_evidence: bool,
    ) -> Result<proto::PaymentResult, Status> {
        let locator = locator.unwrap_or_default();
        let parse_id = || parse_hash_field("id", &locator.id).map(|id| PaymentQuery::Id(Hash(id)));
        let (query, shard) = match locator.hint {
            None => (parse_id()?, None),
            Some(Hint::Shard(shard)) => (parse_id()?, Some(shard)),
            Some(Hint::Sender(sender)) => (
                parse_id()?,
                Some(self.get_shard_number(&Address(parse_hash_field("sender", &sender)?))),
            ),
            Some(Hint::Payment(bytes)) => {
                let payment = A::decode_external(&self.chain_id, bytes)
                    .map_err(|error| Status::invalid_argument(error.to_string()))?;
                let shard = self.get_shard_number(&A::Executor::get_sender(&payment));
                (PaymentQuery::Payment(payment), Some(shard))
            }
        };
        let candidates = match shard {
            Some(shard) => vec![self.find_shard(shard)?],
            None => self.shards.list_admissions(),
        };
        let mut located = Err(Status::failed_precondition(
            "this collator follows no shard",
        ));
        for admission in candidates {
            let admission = admission.with_client(Caller::current().original_client_id());
            let result = match include_evidence {
                true => admission.prove_status(&query).await?,
                false => admission.get_status(&query).await?,
            };
            let is_known = result.status() != proto::PaymentStatus::Unknown;
            located = Ok(result);
            if is_known {
                break;
            }
        }
        located
    }
}

fn parse_hash_field(name: &str, bytes: &[u8]) -> Result<[u8; 32], Status> {
    parse_field(name, bytes).map_err(|error| Status::invalid_argument(error.to_string()))
}

impl From<AdmissionError> for Status {
    fn from(error: AdmissionError) -> Self {
        match error {
            AdmissionError::NotOwner(_) => Self::failed_precondition(error.to_string()),
            AdmissionError::SlowReader(_) => Self::resource_exhausted(error.to_string()),
            AdmissionError::NotSynced(_) | AdmissionError::Closed => {
                Self::unavailable(error.to_string())
            }
        }
    }
}

fn describe_read_error(shard: ShardId, height: u64, error: &ReadError) -> Status {
    let message = format!("cannot read shard {shard} at height {height}: {error}");
    match error {
        ReadError::Pruned => Status::out_of_range(message),
        _ => Status::unavailable(message),
    }
}

type Reply<T> = Result<Response<T>, Status>;

#[tonic::async_trait]
impl<A: Application> Rubicon for CollatorService<A> {
    async fn submit(
        &self,
        request: Request<Streaming<proto::SubmitRequest>>,
    ) -> Reply<BoxStream<proto::SubmitResponse>> {
        self.open_submit_stream(request).await.map(Response::new)
    }

    async fn submit_payment(
        &self,
        request: Request<proto::SubmitPaymentRequest>,
    ) -> Reply<proto::PaymentResult> {
        self.submit_one_payment(request).await.map(Response::new)
    }

    async fn get_status(
        &self,
        request: Request<proto::GetStatusRequest>,
    ) -> Reply<proto::PaymentResult> {
        let _permit = self.reads.acquire_permit()?;
        let (access, request) = (ReadAccess::authenticate_caller()?, request.into_inner());
        let needs_evidence = request.include_evidence || !access.allows_all();
        let mut result = self.locate_payment(request.locator, needs_evidence).await?;
        access.check_evidence(&result.evidence)?;
        if !request.include_evidence {
            result.evidence.clear();
        }
        Ok(Response::new(result))
    }

    async fn get_settlement(
        &self,
        request: Request<proto::GetSettlementRequest>,
    ) -> Reply<proto::GetSettlementResponse> {
        self.read_settlement(request.into_inner())
            .await
            .map(Response::new)
    }

    async fn get_account(
        &self,
        request: Request<proto::GetAccountRequest>,
    ) -> Reply<proto::GetAccountResponse> {
        ReadAccess::authorize_account(&request.get_ref().address)?;
        self.read_account(request.into_inner())
            .await
            .map(Response::new)
    }

    async fn get_accounts(
        &self,
        request: Request<proto::GetAccountsRequest>,
    ) -> Reply<proto::GetAccountsResponse> {
        for address in &request.get_ref().addresses {
            ReadAccess::authorize_account(address)?;
        }
        self.read_accounts(request.into_inner())
            .await
            .map(Response::new)
    }

    async fn get_chain_info(
        &self,
        _: Request<proto::GetChainInfoRequest>,
    ) -> Reply<proto::ChainInfo> {
        let mut chain_info = self.chain_info.clone();
        let topology = self.topology.borrow().clone();
        describe_collators(&mut chain_info, &topology);
        Ok(Response::new(chain_info))
    }

    async fn get_epoch_starts(
        &self,
        request: Request<proto::GetEpochStartsRequest>,
    ) -> Reply<proto::GetEpochStartsResponse> {
        if self.master.has_unconfirmed_recovery() {
            return Err(Status::unavailable(
                "this collator has not yet reached the validators of its last recovery",
            ));
        }
        let starts = rubicon_types::encode(
            &self
                .master
                .finality()
                .list_start_page(request.get_ref().first_epoch),
        )
        .into();
        Ok(Response::new(proto::GetEpochStartsResponse { starts }))
    }

    async fn get_stall_reasons(
        &self,
        _: Request<proto::GetStallReasonsRequest>,
    ) -> Reply<proto::GetStallReasonsResponse> {
        let reasons = self.master.list_stall_reasons();
        Ok(Response::new(proto::GetStallReasonsResponse { reasons }))
    }

    async fn submit_config_change(
        &self,
        request: Request<proto::SubmitConfigChangeRequest>,
    ) -> Reply<proto::SubmitConfigChangeResponse> {
        let signed = rubicon_types::decode(&request.get_ref().change)
            .map_err(|error| Status::invalid_argument(format!("change is malformed: {error}")))?;
        (self.master.submit_config_change(signed))
            .map_err(|error| Status::invalid_argument(error.0))?;
        Ok(Response::new(proto::SubmitConfigChangeResponse {}))
    }

    async fn watch_routing(
        &self,
        request: Request<proto::WatchRoutingRequest>,
    ) -> Reply<BoxStream<proto::MasterSummary>> {
        self.open_routing_stream(request.into_inner())
            .map(Response::new)
    }

    async fn export_blocks(
        &self,
        request: Request<proto::ExportBlocksRequest>,
    ) -> Reply<BoxStream<proto::ExportedBlock>> {
        let access = ReadAccess::authorize_export(request.get_ref().headers_only)?;
        let blocks = self.open_export_stream(request.into_inner())?;
        Ok(Response::new(Box::pin(access.limit_stream(blocks))))
    }

    async fn get_master_block(
        &self,
        request: Request<proto::GetMasterBlockRequest>,
    ) -> Reply<proto::GetMasterBlockResponse> {
        let _permit = self.reads.acquire_permit()?;
        let newest_height = self.master.get_state().height;
        let height = request.into_inner().height.unwrap_or(newest_height);
        if !(1..=newest_height).contains(&height) {
            return Err(Status::not_found(format!(
                "master height is {height}; final blocks are 1 to {newest_height}"
            )));
        }
        let block = self.fetch_master_block(height).await?;
        Ok(Response::new(proto::GetMasterBlockResponse {
            height,
            block: rubicon_types::encode(&*block).into(),
        }))
    }
}
