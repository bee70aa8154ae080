//! A two-shard chain built with the real engine, and mock collators that serve it on loopback.

use std::{
    path::Path,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::stream;
use rubicon_client::{
    Client,
    proto::{
        self,
        rubicon_server::{Rubicon, RubiconServer},
    },
};
use rubicon_collator::{BlockInputs, InboundQueue, InboundSlice, Segment};
use rubicon_indexer::Indexer;
use rubicon_master::{
    Certificate, CertifiedHeader, FinalMasterBlock, FinalityVerifier, MasterBlock, MasterState,
    SignerSet, StateProof, derive_validator_keys,
};
use rubicon_payments::{Account, Payments, PaymentsBlock, PaymentsEngine, PaymentsState};
use rubicon_types::{
    Action, Address, EpochConfig, Genesis, GenesisShard, Limits, PaymentContent, PublicKey,
    Recipient, SecretKey, ShardAssignment, ShardId, SignedPayment, TICK_MS, derive_account_key,
    encode,
};
use tokio::{net::TcpListener, sync::watch, task::JoinSet};
use tonic::{
    Request, Response, Status,
    codegen::BoxStream,
    transport::{Server, server::TcpIncoming},
};

pub const SHARD_COUNT: u8 = 2;
const FUNDED_COUNT: u64 = 8;

pub fn get_key(index: u64) -> SecretKey {
    derive_account_key(1, index)
}

pub fn get_address(index: u64) -> Address {
    get_key(index).address()
}

pub fn create_transfers(recipients: &[(u64, u64)]) -> Action {
    let create_recipient = |&(index, amount)| Recipient {
        address: get_address(index),
        amount,
    };
    Action::Transfers(recipients.iter().map(create_recipient).collect())
}

/// What the collators serve. Every master block finalizes one block of each shard.
#[derive(Default)]
pub struct History {
    pub master_blocks: Vec<FinalMasterBlock>,
    /// The routing message of each master block.
    summaries: Vec<proto::MasterSummary>,
    /// By height, then shard.
    pub traces: Vec<Vec<bytes::Bytes>>,
    /// Shard blocks up to this height are pruned.
    pub pruned_height: u64,
    /// How long an export takes to find that a block is pruned.
    pub pruned_answer_delay: Duration,
    /// The export of this shard fails with `UNAVAILABLE`.
    pub unreachable_shard: Option<u32>,
    /// How long each block takes to export, given its shard and whether the standby serves it.
    pub get_export_delay: Option<fn(u32, bool) -> Duration>,
    /// The answer to every request for a receipt.
    pub receipt: Option<proto::Receipt>,
    /// Changes each trace that the standby serves.
    pub damage_trace: Option<fn(&mut [u8])>,
}

#[derive(Clone)]
struct MockCollator {
    is_standby: bool,
    chain_info: proto::ChainInfo,
    history: Arc<Mutex<History>>,
    height: watch::Receiver<u64>,
}

#[tonic::async_trait]
impl Rubicon for MockCollator {
    async fn get_chain_info(
        &self,
        _: Request<proto::GetChainInfoRequest>,
    ) -> Result<Response<proto::ChainInfo>, Status> {
        Ok(Response::new(self.chain_info.clone()))
    }

    async fn get_status(
        &self,
        _: Request<proto::GetStatusRequest>,
    ) -> Result<Response<proto::PaymentResult>, Status> {
        Ok(Response::new(proto::PaymentResult {
            status: proto::PaymentStatus::Pruned.into(),
            ..Default::default()
        }))
    }

    async fn get_receipt(
        &self,
        _: Request<proto::GetReceiptRequest>,
    ) -> Result<Response<proto::Receipt>, Status> {
        let receipt = self.history.lock().unwrap().receipt.clone();
        receipt
            .map(Response::new)
            .ok_or_else(|| Status::out_of_range("the payment is older than the outcome window"))
    }

    async fn watch_routing(
        &self,
        _: Request<proto::WatchRoutingRequest>,
    ) -> Result<Response<BoxStream<proto::MasterSummary>>, Status> {
        let mut heights = self.height.clone();
        heights.mark_changed();
        Ok(Response::new(Box::pin(stream::unfold(
            (heights, Arc::clone(&self.history)),
            async |(mut heights, history)| {
                heights.changed().await.ok()?;
                let summary = history.lock().unwrap().summaries.last().cloned();
                Some((Ok(summary.unwrap_or_default()), (heights, history)))
            },
        ))))
    }

    async fn get_master_block(
        &self,
        request: Request<proto::GetMasterBlockRequest>,
    ) -> Result<Response<proto::GetMasterBlockResponse>, Status> {
        let height = request.get_ref().height();
        let block = encode(&self.history.lock().unwrap().master_blocks[height as usize - 1]).into();
        Ok(Response::new(proto::GetMasterBlockResponse {
            height,
            block,
        }))
    }

    async fn export_blocks(
        &self,
        request: Request<proto::ExportBlocksRequest>,
    ) -> Result<Response<BoxStream<proto::ExportedBlock>>, Status> {
        let proto::ExportBlocksRequest {
            shard, from_height, ..
        } = request.into_inner();
        let blocks = stream::try_unfold(
            (self.clone(), from_height),
            move |(mut collator, height)| async move {
                if collator
                    .height
                    .wait_for(|&tip| tip >= height)
                    .await
                    .is_err()
                {
                    return Ok(None);
                }
                let history = Arc::clone(&collator.history);
                let delay = {
                    let history = history.lock().unwrap();
                    let export_delay = (history.get_export_delay)
                        .map(|get_delay| get_delay(shard, collator.is_standby));
                    history.pruned_answer_delay * u32::from(height <= history.pruned_height)
                        + export_delay.unwrap_or_default()
                };
                tokio::time::sleep(delay).await;
                let history = history.lock().unwrap();
                if history.unreachable_shard == Some(shard) {
                    return Err(Status::unavailable("the shard is unreachable"));
                }
                if height <= history.pruned_height {
                    return Err(Status::out_of_range("the block is pruned"));
                }
                let mut trace = history.traces[height as usize - 1][shard as usize].to_vec();
                if let Some(damage_trace) = history.damage_trace.filter(|_| collator.is_standby) {
                    damage_trace(&mut trace);
                }
                let block = proto::ExportedBlock {
                    shard,
                    height,
                    trace: trace.into(),
                    ..Default::default()
                };
                Ok(Some((block, (collator, height + 1))))
            },
        );
        Ok(Response::new(Box::pin(blocks)))
    }
}

async fn bind_listener() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, url)
}

async fn serve(listener: TcpListener, service: impl Rubicon) {
    let incoming = TcpIncoming::from(listener).with_nodelay(Some(true));
    Server::builder()
        .serve_with_incoming(RubiconServer::new(service), incoming)
        .await
        .unwrap();
}

fn create_genesis(states: &[PaymentsState], validator: &SecretKey) -> Genesis {
    let describe_shard = |state: &PaymentsState| GenesisShard {
        state_root: state.final_header().state_root,
        account_count: state.final_header().account_count,
        supply: 0,
    };
    Genesis {
        name: "mock".to_owned(),
        is_test_chain: true,
        config: EpochConfig {
            // An account takes 500 credits per block, in several groups.
            limits: Limits {
                max_account_work: 2000,
                max_slot_work: 1200,
                ..Limits::default()
            },
            validators: vec![derive_validator_keys(validator)],
            collators: vec![PublicKey([1; 32]), PublicKey([2; 32])],
            shards: vec![
                ShardAssignment {
                    collators: vec![0, 1],
                    committee: vec![0]
                };
                states.len()
            ],
            ..EpochConfig::new(0)
        },
        shards: states.iter().map(describe_shard).collect(),
    }
}

pub struct MockChain {
    pub chain_info: proto::ChainInfo,
    pub history: Arc<Mutex<History>>,
    genesis: Genesis,
    validator: SecretKey,
    shards: Vec<(PaymentsState, InboundQueue)>,
    pool: Vec<SignedPayment>,
    sequence: u64,
    height: watch::Sender<u64>,
    _servers: JoinSet<()>,
}

impl MockChain {
    pub async fn start() -> Self {
        let create_state = |shard| {
            let local = (0..FUNDED_COUNT)
                .map(get_address)
                .filter(|address| address.shard(SHARD_COUNT) == shard);
            PaymentsState::from_genesis_accounts(
                shard,
                local.map(|address| (address, Account::new(1_000_000))),
            )
        };
        let states: Vec<_> = (0..SHARD_COUNT).map(ShardId).map(create_state).collect();
        let validator = get_key(1000);
        let genesis = create_genesis(&states, &validator);
        let listeners = [bind_listener().await, bind_listener().await];
        let chain_info = proto::ChainInfo {
            chain_id: genesis.compute_chain_id().0.to_vec().into(),
            shard_count: SHARD_COUNT.into(),
            genesis_json: serde_json::to_string(&genesis).unwrap(),
            collator_urls: listeners.iter().map(|(_, url)| url.clone()).collect(),
            ..Default::default()
        };
        let (history, height, mut servers) =
            (Arc::default(), watch::Sender::new(0), JoinSet::new());
        for ((listener, _), is_standby) in listeners.into_iter().zip([false, true]) {
            let (chain_info, history) = (chain_info.clone(), Arc::clone(&history));
            servers.spawn(serve(
                listener,
                MockCollator {
                    is_standby,
                    chain_info,
                    history,
                    height: height.subscribe(),
                },
            ));
        }
        let shards = states
            .into_iter()
            .map(|state| (state, InboundQueue::new()))
            .collect();
        Self {
            chain_info,
            history,
            genesis,
            validator,
            shards,
            pool: Vec::new(),
            sequence: 0,
            height,
            _servers: servers,
        }
    }

    pub fn get_height(&self) -> u64 {
        *self.height.borrow()
    }

    /// Signs a payment that can run in the next three blocks. Its reference is its sequence number.
    pub fn sign(&mut self, sender: u64, action: Action) -> SignedPayment {
        self.sequence += 1;
        let content = PaymentContent {
            sender: get_address(sender),
            sequence: self.sequence,
            allow_gaps: true,
            expires_at_ms: (self.get_height() + 3) * TICK_MS,
            reference: self.sequence.to_string().into(),
            action,
        };
        content
            .sign(&self.genesis.compute_chain_id(), &get_key(sender))
            .unwrap()
    }

    pub fn submit(&mut self, sender: u64, action: Action) -> SignedPayment {
        let payment = self.sign(sender, action);
        // The second copy is rejected, and must not appear in any answer.
        self.pool.extend([payment.clone(), payment.clone()]);
        payment
    }

    pub fn run_ticks(&mut self, count: usize) {
        (0..count).for_each(|_| self.run_tick());
    }

    fn run_tick(&mut self) {
        let height = self.get_height() + 1;
        let (mut blocks, mut traces) = (Vec::new(), Vec::new());
        for (shard, (state, queue)) in (0..).map(ShardId).zip(&mut self.shards) {
            let engine = PaymentsEngine::new(
                Payments::new(&self.genesis.config),
                shard,
                &self.genesis.config,
            );
            let externals = self
                .pool
                .extract_if(.., |payment| payment.sender().shard(SHARD_COUNT) == shard)
                .collect();
            let inputs = BlockInputs {
                chain_time_ms: height * TICK_MS,
                master_ref: height - 1,
                externals,
            };
            let block = engine.build_block(state, &inputs, queue, None).unwrap();
            traces.push(
                engine
                    .trace_block(state.final_header(), state.final_position(), &block, queue)
                    .unwrap(),
            );
            state.finalize_oldest();
            blocks.push(block);
        }
        for (shard, (_, queue)) in (0..).map(ShardId).zip(&mut self.shards) {
            let get_slice = |block: &PaymentsBlock| {
                Some(InboundSlice::new(
                    block.header.shard,
                    height,
                    block.diff.get_slice(shard)?.clone(),
                ))
            };
            queue.insert(
                height,
                Arc::new(Segment {
                    slices: blocks.iter().filter_map(get_slice).collect(),
                }),
            );
        }
        let certificate = Certificate::Ed25519 {
            signers: SignerSet::new(1, [0]),
            signatures: Vec::new(),
        };
        let certify = |block: PaymentsBlock| CertifiedHeader {
            header: block.header,
            certificate: certificate.clone(),
            certified_at_ms: 0,
        };
        let mut state = MasterState::genesis(&self.genesis);
        (state.height, state.time_ms) = (height, rubicon_client::get_unix_time_ms());
        for (entry, block) in state.shards.iter_mut().zip(&blocks) {
            entry.header = block.header.clone();
        }
        let block = MasterBlock {
            epoch: state.config.epoch,
            height,
            time_ms: height * TICK_MS,
            state_hash: state.hash(),
            headers: blocks.into_iter().map(certify).collect(),
            ..MasterBlock::default()
        };
        let proof = FinalityVerifier::new(&self.genesis).sign_proof(
            std::slice::from_ref(&self.validator),
            height,
            block.hash(),
        );
        let mut history = self.history.lock().unwrap();
        state.block_hash = block.hash();
        let final_block = FinalMasterBlock { block, proof };
        let state_proof = StateProof::new(Arc::new(state), &final_block);
        (history.summaries).push(proto::MasterSummary::from_proof(height, Some(&state_proof)));
        history.master_blocks.push(final_block);
        history.traces.push(traces);
        self.height.send_replace(height);
    }
}

/// An indexer that follows a mock chain, and an SDK client that knows both.
pub struct RunningIndexer {
    pub indexer: Indexer,
    pub client: Client,
    _tasks: JoinSet<()>,
}

impl RunningIndexer {
    pub async fn start(chain: &MockChain, directory: &Path) -> Self {
        let running = Self::start_unsynced(chain, directory).await;
        running.wait_until_synced(chain).await;
        running
    }

    pub async fn start_unsynced(chain: &MockChain, directory: &Path) -> Self {
        let (listener, url) = bind_listener().await;
        let chain_info = proto::ChainInfo {
            indexer_urls: vec![url],
            ..chain.chain_info.clone()
        };
        let indexer = Indexer::open(directory, chain_info.clone()).unwrap();
        let (mut tasks, follower) = (JoinSet::new(), indexer.clone());
        tasks.spawn(serve(listener, indexer.clone()));
        tasks.spawn(async move { follower.follow_chain().await.unwrap() });
        Self {
            indexer,
            client: Client::from_chain_info(chain_info).unwrap(),
            _tasks: tasks,
        }
    }

    pub async fn wait_until_synced(&self, chain: &MockChain) {
        wait_until(|| (self.indexer.get_master_height() == chain.get_height()).then_some(())).await;
    }
}

/// Polls `check` until it returns a value, for at most a minute.
pub async fn wait_until<T>(check: impl Fn() -> Option<T>) -> T {
    for _ in 0..12_000 {
        if let Some(value) = check() {
            return value;
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    panic!("the condition did not hold within a minute");
}
