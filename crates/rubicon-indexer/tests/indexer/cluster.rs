//! A mock replica and collator on loopback, with a real archiver and real indexers.

use std::{
    collections::{BTreeSet, HashMap},
    path::Path,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::{StreamExt, stream};
use rubicon_archive::{
    Archive, ArchiveConfig, Archiver, History, OpeningStateLoader,
    protocol::{Answer, HistoryRequest},
};
use rubicon_client::{
    Client,
    proto::{
        self,
        rubicon_server::{Rubicon, RubiconServer},
    },
};
use rubicon_indexer::{DEFAULT_PARTITION_DURATION, Indexer, IndexerConfig};
use rubicon_ledger::PaymentsApplication;
use rubicon_master::{FinalMasterBlock, StateProof};
use rubicon_network::{Channel, Identity, Network};
use rubicon_runtime::Runtime;
use rubicon_types::{
    ApprovedEpochStart, Genesis, Hash, NodeEntry, NodeId, Role, SecretKey, ShardSet, Topology,
    decode, encode,
};
use tempfile::TempDir;
use tokio::{net::TcpListener, sync::oneshot, task::JoinSet};
use tonic::{
    Request, Response, Status,
    codegen::BoxStream,
    transport::{Server, server::TcpIncoming},
};

/// What the replica serves.
#[derive(Default)]
pub struct Replica {
    pub master_blocks: Vec<Arc<FinalMasterBlock>>,
    pub state: Option<StateProof>,
    /// Encoded shard blocks by hash.
    pub blocks: HashMap<Hash, Vec<u8>>,
    pub epoch_starts: Vec<ApprovedEpochStart>,
    /// Master blocks up to this height are pruned.
    pub pruned_height: u64,
    /// If set, each request for a shard block adds its height here, and is answered as pending.
    pub withheld_heights: Option<BTreeSet<u64>>,
}

impl Replica {
    fn answer_request(&mut self, request: HistoryRequest) -> Vec<u8> {
        let epoch = self
            .epoch_starts
            .last()
            .map_or(1, |approved| approved.start.config.epoch);
        match request {
            HistoryRequest::EpochStarts => encode(&(epoch, Answer::Found(&self.epoch_starts))),
            HistoryRequest::MasterBlocks { height } => encode(&(
                epoch,
                match self.master_blocks.get(height as usize - 1) {
                    _ if height <= self.pruned_height => Answer::Absent {
                        next_height: self.pruned_height + 1,
                    },
                    Some(block) => Answer::Found(vec![block]),
                    None => Answer::Pending,
                },
            )),
            HistoryRequest::MasterState => encode(&(
                epoch,
                self.state.as_ref().map_or(Answer::Pending, Answer::Found),
            )),
            HistoryRequest::Block { hash, height, .. } => {
                if let Some(heights) = &mut self.withheld_heights {
                    heights.insert(height);
                    return encode(&(epoch, Answer::<()>::Pending));
                }
                let absent = Answer::Absent {
                    next_height: height + 1,
                };
                encode(&(epoch, self.blocks.get(&hash).map_or(absent, Answer::Found)))
            }
            HistoryRequest::Snapshot { .. } | HistoryRequest::BlockChunk { .. } => {
                encode(&(epoch, Answer::<()>::Pending))
            }
        }
    }
}

/// A collator that has pruned everything.
struct MockCollator(Arc<Mutex<Replica>>);

type Reply<T> = Result<Response<T>, Status>;

#[tonic::async_trait]
impl Rubicon for MockCollator {
    async fn get_status(&self, _: Request<proto::GetStatusRequest>) -> Reply<proto::PaymentResult> {
        let status = proto::PaymentStatus::Pruned.into();
        Ok(Response::new(proto::PaymentResult {
            status,
            ..Default::default()
        }))
    }

    async fn get_settlement(
        &self,
        _: Request<proto::GetSettlementRequest>,
    ) -> Reply<proto::GetSettlementResponse> {
        Err(Status::out_of_range("pruned"))
    }

    async fn export_blocks(
        &self,
        _: Request<proto::ExportBlocksRequest>,
    ) -> Reply<BoxStream<proto::ExportedBlock>> {
        Err(Status::out_of_range("pruned"))
    }

    async fn watch_routing(
        &self,
        _: Request<proto::WatchRoutingRequest>,
    ) -> Reply<BoxStream<proto::MasterSummary>> {
        let summaries = stream::repeat(self.0.clone()).then(async |replica| {
            tokio::time::sleep(Duration::from_millis(20)).await;
            let replica = replica.lock().unwrap();
            Ok(proto::MasterSummary::from_proof(
                replica.master_blocks.len() as u64,
                replica.state.as_ref(),
            ))
        });
        Ok(Response::new(summaries.boxed()))
    }
}

/// Serves `service` on loopback until `tasks` is dropped, and returns its URL.
pub async fn serve_api(tasks: &mut JoinSet<()>, service: impl Rubicon) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let incoming = TcpIncoming::from(listener).with_nodelay(Some(true));
    let server = Server::builder().serve_with_incoming(RubiconServer::new(service), incoming);
    tasks.spawn(async { server.await.unwrap() });
    url
}

pub struct Cluster {
    pub genesis: Arc<Genesis>,
    pub replica: Arc<Mutex<Replica>>,
    pub archive_directory: TempDir,
    load_opening_state: OpeningStateLoader,
    runtime: Runtime,
    topology: Arc<Topology>,
    archiver_network: Network,
    indexer_network: Network,
    collator_url: String,
    _tasks: JoinSet<()>,
}

impl Cluster {
    pub async fn start(genesis: Genesis, load_opening_state: OpeningStateLoader) -> Self {
        let (runtime, shards) = (Runtime::for_tokio(1), ShardSet::all(genesis.shard_count()));
        let roles = [
            Role::Verifier {
                validator: 0,
                shards,
                runs_consensus: true,
            },
            Role::Archiver { shards: None },
            Role::Indexer { shards: None },
        ];
        let (mut nodes, mut endpoints) = (Vec::new(), Vec::new());
        for (index, role) in (0..).zip(roles) {
            let (listener, secret_key) = (
                TcpListener::bind("127.0.0.1:0").await.unwrap(),
                SecretKey::from_seed(&[index; 32]),
            );
            nodes.push(NodeEntry {
                peer_address: listener.local_addr().unwrap().to_string(),
                ..NodeEntry::new(format!("node-{index}"), role, secret_key.public_key())
            });
            let (chain_id, local_id) = (genesis.compute_chain_id(), NodeId(index.into()));
            endpoints.push((
                Identity {
                    chain_id,
                    local_id,
                    secret_key,
                },
                listener,
            ));
        }
        let topology = Arc::new(Topology::new(nodes));
        let [replica_network, archiver_network, indexer_network] = std::array::from_fn(|_| {
            let (identity, listener) = endpoints.remove(0);
            Network::from_listener(&runtime, identity, &topology, listener).unwrap()
        });
        let (replica, mut tasks) = (Arc::<Mutex<Replica>>::default(), JoinSet::new());
        let (served, mut comparisons) =
            (replica.clone(), replica_network.serve(Channel::Comparison));
        tasks.spawn(async move {
            while let Some((_, _, responder)) = comparisons.recv().await {
                // The validator is synced, and has no conflicting block.
                responder.respond(rubicon_types::encode(&(true, None::<()>)).into());
            }
        });
        let (validator, mut positions) = (replica.clone(), replica_network.serve(Channel::Epoch));
        tasks.spawn(async move {
            while let Some((_, payload, responder)) = positions.recv().await {
                // The request for an epoch's id, and for the head's height and time.
                let (_, epoch): (u8, u32) = decode(&payload).unwrap();
                let starts = &validator.lock().unwrap().epoch_starts;
                let start = (starts.iter()).find(|approved| approved.start.config.epoch == epoch);
                let id = start.map(|approved| approved.start.hash());
                responder.respond(encode(&(id, 0_u64, 0_u64)).into());
            }
        });
        tasks.spawn(async move {
            let mut requests = replica_network.serve(Channel::History);
            while let Some((_, payload, responder)) = requests.recv().await {
                responder.respond(
                    served
                        .lock()
                        .unwrap()
                        .answer_request(decode(&payload).unwrap())
                        .into(),
                );
            }
        });
        Self {
            genesis: Arc::new(genesis),
            collator_url: serve_api(&mut tasks, MockCollator(replica.clone())).await,
            replica,
            archive_directory: TempDir::new().unwrap(),
            load_opening_state,
            runtime,
            topology,
            archiver_network,
            indexer_network,
            _tasks: tasks,
        }
    }

    fn open_archive(&self) -> Archive {
        let config = ArchiveConfig::Directory(self.archive_directory.path().to_owned());
        Archive::open(&config, self.genesis.compute_chain_id()).unwrap()
    }

    pub fn create_history(&self) -> History<PaymentsApplication> {
        let (runtime, network) = (self.runtime.clone(), self.indexer_network.clone());
        History::new(
            PaymentsApplication,
            runtime,
            network,
            self.genesis.clone(),
            self.topology.clone(),
            Some(self.open_archive()),
        )
    }

    /// Archives every block, and prunes them from the replica. Call it at most once.
    pub async fn archive_and_prune(&self) {
        let archiver = Archiver::start(
            PaymentsApplication,
            self.runtime.clone(),
            self.archiver_network.clone(),
            self.genesis.clone(),
            self.topology.clone(),
            self.open_archive(),
            self.load_opening_state.clone(),
        );
        let (history, height) = (self.create_history(), self.get_height());
        wait_until(async || {
            history
                .reader()
                .read_progress()
                .await
                .unwrap()
                .contains(&height)
                .then_some(())
        })
        .await;
        archiver.stop().await;
        self.prune_replica();
    }

    pub fn prune_replica(&self) {
        let mut replica = self.replica.lock().unwrap();
        replica.pruned_height = replica.master_blocks.len() as u64;
        replica.blocks.clear();
    }

    pub fn get_height(&self) -> u64 {
        self.replica.lock().unwrap().master_blocks.len() as u64
    }

    /// The configuration of an indexer that keeps everything.
    pub fn create_config(&self, data_directory: &Path) -> IndexerConfig {
        IndexerConfig {
            runtime: self.runtime.clone(),
            data_directory: data_directory.to_owned(),
            shards: ShardSet::all(self.genesis.shard_count()),
            retention: None,
            partition_duration: DEFAULT_PARTITION_DURATION,
            load_opening_state: self.load_opening_state.clone(),
        }
    }

    /// A direct client of the collator and of `indexers`, each a URL and its shards.
    pub fn create_client(&self, indexers: &[(String, ShardSet)]) -> Client {
        let chain_info = proto::ChainInfo {
            genesis_json: serde_json::to_string(&self.genesis).unwrap(),
            collator_urls: vec![self.collator_url.clone(); self.genesis.config.collators.len()],
            indexer_urls: indexers.iter().map(|(url, _)| url.clone()).collect(),
            indexer_shards: indexers.iter().map(|(_, shards)| shards.0).collect(),
            ..Default::default()
        };
        Client::from_chain_info(chain_info).unwrap()
    }

    /// Starts an indexer without an API, and waits until it has the replica's blocks.
    pub async fn start_indexer(&self, config: IndexerConfig) -> RunningIndexer {
        let (shards, indexer) = (
            config.shards,
            Indexer::open(config, self.create_history()).unwrap(),
        );
        let ((shutdown, stopped), follower, mut tasks) =
            (oneshot::channel(), indexer.clone(), JoinSet::new());
        tasks.spawn(async move {
            follower
                .follow_chain(async { stopped.await.unwrap_or(()) })
                .await
                .unwrap()
        });
        let running = RunningIndexer {
            indexer,
            shards,
            shutdown,
            tasks,
        };
        running.wait_for_height(self.get_height()).await;
        running
    }

    /// Starts an indexer with an API, and returns it with a client.
    pub async fn connect_indexer(&self, config: IndexerConfig) -> (RunningIndexer, Client) {
        let mut running = self.start_indexer(config).await;
        let client = self.create_client(&[running.serve_api().await]);
        (running, client)
    }
}

/// Dropping it stops the indexer without a checkpoint.
pub struct RunningIndexer {
    pub indexer: Indexer,
    shards: ShardSet,
    shutdown: oneshot::Sender<()>,
    tasks: JoinSet<()>,
}

impl RunningIndexer {
    pub async fn serve_api(&mut self) -> (String, ShardSet) {
        (
            serve_api(&mut self.tasks, self.indexer.clone()).await,
            self.shards,
        )
    }

    pub async fn wait_for_height(&self, master_height: u64) {
        wait_until(async || (self.indexer.get_master_height() >= master_height).then_some(()))
            .await;
    }

    /// Writes a checkpoint. Without an API, the directory is then unlocked.
    pub async fn stop(mut self) {
        self.shutdown.send(()).unwrap();
        self.tasks.join_next().await.unwrap().unwrap();
    }
}

/// Polls `check` until it returns a value, for at most a minute.
pub async fn wait_until<T>(check: impl AsyncFn() -> Option<T>) -> T {
    let poll = async {
        loop {
            if let Some(value) = check().await {
                return value;
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll)
        .await
        .expect("the condition did not hold within a minute")
}
