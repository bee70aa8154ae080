//! Connecting to a chain, and choosing the server for each call.

use std::sync::Arc;

use futures::{StreamExt, stream::FuturesUnordered};
use rubicon_api::credential::BearerToken;
use rubicon_master::MasterState;
use rubicon_types::{Genesis, Hash, ShardId};
use tokio::sync::{OnceCell, Semaphore};
use tonic::Code;

use crate::{
    ClientError, READ_TIMEOUT, RoutingReceiver, Verifier,
    age::is_recent,
    collators::Collators,
    evidence::MasterPosition,
    export::FallbackServer,
    feed::SharedBlocks,
    hedging::EVIDENCE_TIMEOUT,
    proto::{ChainInfo, GetChainInfoRequest, MasterSummary},
    routing::{Routing, StateWatch},
    sequences::SequenceAllocators,
    server::{Server, is_protocol_error},
    shared::SharedQueues,
    stream::Predecessors,
};

/// The API URL of a default devnet.
pub const DEFAULT_API_URL: &str = "http://127.0.0.1:7700";

/// A connection to one chain. Clones share their connections and routing.
///
/// A client either sends everything to one gateway ([`connect`](Self::connect)), or goes straight
/// to the collators and follows owner changes ([`connect_direct`](Self::connect_direct)). Every
/// method works in both modes, and must be called inside a Tokio runtime.
#[derive(Clone, Debug)]
pub struct Client(Arc<ClientState>, ReadOptions);

#[derive(Clone, Copy, Debug, Default)]
struct ReadOptions {
    is_stale_allowed: bool,
}

#[derive(Debug)]
struct ClientState {
    chain_info: ChainInfo,
    genesis: Arc<Genesis>,
    chain_id: Hash,
    verifier: Verifier,
    /// Set unless the client is direct.
    gateway: Option<Arc<Server>>,
    indexers: Vec<Arc<Server>>,
    routing: Routing,
    /// Set once a direct client has waited for its first recent master state.
    first_state_wait: OnceCell<()>,
    /// By shard, so that a stalled shard delays no other.
    call_limits: Vec<CallLimits>,
    /// By shard.
    predecessors: Vec<Predecessors>,
    /// By shard.
    fallback_servers: Vec<FallbackServer>,
    sequence_allocators: SequenceAllocators,
    shared_queues: SharedQueues,
    feed_blocks: SharedBlocks,
}

/// Bounds the calls in flight that fetch one shard's evidence for submitted payments.
#[derive(Debug)]
pub(crate) struct CallLimits {
    pub lookups: Semaphore,
    pub settlements: Semaphore,
    pub last_probe: crate::settlement::SharedProbe,
}

impl Default for CallLimits {
    fn default() -> Self {
        Self {
            lookups: Semaphore::new(16),
            settlements: Semaphore::new(16),
            last_probe: Default::default(),
        }
    }
}

/// Where a shard's payments go during one ownership term.
#[derive(Debug)]
pub(crate) struct Route {
    pub server: Arc<Server>,
    /// `None` for a gateway.
    term: Option<(ShardId, u64)>,
}

impl Client {
    /// Connects to the gateway at `url`, and sends every call through it. The genesis is that
    /// gateway's, unless [`pin_chain`](Self::pin_chain) checks it.
    pub async fn connect(url: &str) -> Result<Self, ClientError> {
        let gateway = Arc::new(Server::new(url)?);
        Self::build(fetch_chain_info(&gateway).await?, Some(gateway), None)
    }

    /// Learns the deployment from the first of `urls` (gateways or collators) that answers with the
    /// genesis of `chain_id`, and then talks straight to the collators and indexers. Every result is
    /// verified against that genesis, so a Byzantine server can delay results, but not change them.
    ///
    /// # Errors
    ///
    /// Fails if no server describes `chain_id`, and names each server's error. The code is
    /// `UNAVAILABLE` if any server was unreachable.
    pub async fn connect_direct(
        urls: &[impl AsRef<str>],
        chain_id: &Hash,
    ) -> Result<Self, ClientError> {
        let connect = async |url: &str| {
            let chain_info = fetch_chain_info(&Server::new(url)?).await?;
            Self::from_chain_info(chain_info)
                .and_then(|client| client.pin_chain(chain_id))
                .map_err(|error| ClientError::new(error.code, format!("{url}: {}", error.message)))
        };
        let mut attempts =
            FuturesUnordered::from_iter(urls.iter().map(|url| connect(url.as_ref())));
        let (mut code, mut messages) = (Code::InvalidArgument, Vec::new());
        while let Some(attempt) = attempts.next().await {
            match attempt {
                Ok(client) => return Ok(client),
                Err(error) => {
                    if code != Code::Unavailable {
                        code = error.code;
                    }
                    messages.push(error.message);
                }
            }
        }
        if messages.is_empty() {
            messages.push("urls is empty".to_owned());
        }
        Err(ClientError::new(code, messages.join("; ")))
    }

    /// Fails if no client can connect to `url`, whatever answers there.
    pub fn check_url(url: &str) -> Result<(), ClientError> {
        // The form does not depend on the scheme, and `https` would load this machine's certificates.
        Server::new(&url.replacen("https://", "http://", 1)).map(drop)
    }

    /// Creates a direct client without contacting any server. The caller must trust the genesis in `chain_info`.
    pub fn from_chain_info(chain_info: ChainInfo) -> Result<Self, ClientError> {
        Self::build(chain_info, None, None)
    }

    /// Returns a new client of the same chain and servers, which sends the read `token` with each call.
    /// It shares no state with this one, so apply a checkpoint afterwards.
    pub fn with_token(&self, token: &str) -> Result<Self, ClientError> {
        let token = Some(token.parse::<BearerToken>()?);
        let create_server = |gateway: &Arc<Server>| Server::with_token(&gateway.url, token.clone());
        let gateway = self.0.gateway.as_ref().map(create_server).transpose()?;
        Self::build(self.0.chain_info.clone(), gateway.map(Arc::new), token)
    }

    fn build(
        chain_info: ChainInfo,
        gateway: Option<Arc<Server>>,
        token: Option<BearerToken>,
    ) -> Result<Self, ClientError> {
        let genesis = Genesis::from_json(chain_info.genesis_json.as_bytes())
            .map_err(ClientError::from_response)?;
        let (collators, indexers) = match &gateway {
            Some(gateway) => (Collators::default(), vec![gateway.clone()]),
            None => (
                Collators::new(&chain_info, &genesis, token.clone())?,
                create_servers(&chain_info.indexer_urls, token.as_ref())?,
            ),
        };
        let genesis = Arc::new(genesis);
        let verifier = Verifier::new(genesis.clone());
        Ok(Self(
            Arc::new(ClientState {
                chain_id: genesis.compute_chain_id(),
                routing: Routing::new(
                    gateway.clone(),
                    collators,
                    indexers.clone(),
                    verifier.clone(),
                ),
                verifier,
                predecessors: genesis
                    .shards
                    .iter()
                    .map(|_| Predecessors::default())
                    .collect(),
                fallback_servers: Vec::from_iter(genesis.shards.iter().map(|_| Default::default())),
                sequence_allocators: SequenceAllocators::default(),
                shared_queues: SharedQueues::new(genesis.shard_count()),
                feed_blocks: SharedBlocks::default(),
                call_limits: genesis
                    .shards
                    .iter()
                    .map(|_| CallLimits::default())
                    .collect(),
                genesis,
                chain_info,
                gateway,
                indexers,
                first_state_wait: OnceCell::new(),
            }),
            ReadOptions::default(),
        ))
    }

    /// Returns a clone whose reads of accounts and of the supply accept a state that is over 30 s
    /// old by the local clock, if `is_stale_allowed`. By default they fail with `UNAVAILABLE`.
    #[must_use]
    pub fn allow_stale(&self, is_stale_allowed: bool) -> Self {
        Self(self.0.clone(), ReadOptions { is_stale_allowed })
    }

    pub(crate) fn is_stale_allowed(&self) -> bool {
        self.1.is_stale_allowed
    }

    /// Fails unless the chain has the id `expected`. The id is the hash of the genesis, against
    /// which every result is verified, so no server has to be trusted afterwards.
    pub fn pin_chain(self, expected: &Hash) -> Result<Self, ClientError> {
        if self.chain_id() != expected {
            let message = format!(
                "the server's chain_id is {}; expected {expected}",
                self.chain_id()
            );
            return Err(ClientError::new(Code::InvalidArgument, message));
        }
        Ok(self)
    }

    /// The genesis that the server reported; see [`pin_chain`](Self::pin_chain).
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.0.genesis
    }

    /// The hash of the genesis.
    pub fn chain_id(&self) -> &Hash {
        &self.0.chain_id
    }

    /// Verifies proofs against [`genesis`](Self::genesis).
    pub fn verifier(&self) -> &Verifier {
        &self.0.verifier
    }

    /// The genesis and the deployment's API URLs, as they were when this client connected.
    pub fn chain_info(&self) -> &ChainInfo {
        &self.0.chain_info
    }

    /// Like [`chain_info`](Self::chain_info), with the collators of the newest verified master state.
    pub fn describe_chain(&self) -> ChainInfo {
        let mut chain_info = self.0.chain_info.clone();
        let list_collators = |state: Arc<MasterState>| {
            let keys = &state.config.collators;
            ((0..).zip(keys))
                .map(|(index, key)| {
                    let server = self.0.routing.collators().find_server(keys, index)?;
                    Some((server.url.clone(), bytes::Bytes::copy_from_slice(&key.0)))
                })
                .collect()
        };
        if let Some(collators) = self.get_cached_state().and_then(list_collators) {
            (chain_info.collator_urls, chain_info.collator_keys) = collators;
        }
        chain_info
    }

    /// The number of shards.
    pub fn shard_count(&self) -> u8 {
        self.0.genesis.shard_count()
    }

    /// Subscribes to the verified final master state: each shard's owner, height and backlog.
    pub fn watch_routing(&self) -> RoutingReceiver {
        self.0.routing.watch_summaries()
    }

    /// The newest master summary. It covers every result that this client has returned.
    pub async fn get_summary(&self) -> Result<Arc<MasterSummary>, ClientError> {
        self.watch_routing();
        Ok(Arc::new(MasterSummary::from_state(
            &*self.get_state().await?,
            false,
        )))
    }

    /// A master state at least as new as every block that this client has verified.
    pub async fn get_state(&self) -> Result<Arc<MasterState>, ClientError> {
        self.verifier().check_fork()?;
        if self.is_direct() {
            // The first collator to answer may replay an old state.
            let wait_for_recent_state = async || {
                let mut states = self.watch_states();
                let recent_state = states.wait_for_state(|state| is_recent(state.time_ms));
                drop(tokio::time::timeout(EVIDENCE_TIMEOUT, recent_state).await);
            };
            self.0
                .first_state_wait
                .get_or_init(wait_for_recent_state)
                .await;
        }
        let position = self.verifier().get_newest_position();
        let state = tokio::time::timeout(READ_TIMEOUT, self.wait_for_state(position)).await;
        state.map_err(|_| {
            let message = format!(
                "no server proved master height {} or later within {READ_TIMEOUT:?}",
                position.height
            );
            ClientError::new(Code::Unavailable, message)
        })
    }

    /// The newest master state that this client has verified.
    pub(crate) fn get_cached_state(&self) -> Option<Arc<MasterState>> {
        self.0.routing.get_state()
    }

    /// Waits without limit for a master state at or after `position`.
    pub(crate) async fn wait_for_state(&self, position: MasterPosition) -> Arc<MasterState> {
        let is_current = |state: &MasterState| MasterPosition::from(state) >= position;
        match self.0.routing.get_state().filter(|state| is_current(state)) {
            Some(state) => state,
            None => self.watch_states().wait_for_state(is_current).await,
        }
    }

    /// Subscribes to master states. A gateway's client follows them only while it needs them.
    pub(crate) fn watch_states(&self) -> StateWatch {
        if self.is_direct() {
            self.watch_routing();
        }
        self.0.routing.watch_states()
    }

    /// Converts a shard index from a request, checking its range.
    pub fn parse_shard(&self, index: u32) -> Result<ShardId, ClientError> {
        match u8::try_from(index) {
            Ok(shard) if shard < self.shard_count() => Ok(ShardId(shard)),
            _ => Err(ClientError::new(
                Code::InvalidArgument,
                format!("shard is {index}; expected 0 to {}", self.shard_count() - 1),
            )),
        }
    }

    pub(crate) fn is_direct(&self) -> bool {
        self.0.gateway.is_none()
    }

    pub(crate) fn routing(&self) -> &Routing {
        &self.0.routing
    }

    pub(crate) fn get_predecessors(&self, shard: ShardId) -> Predecessors {
        // A gateway's client has one lane for all shards.
        self.0.predecessors[if self.is_direct() { shard.index() } else { 0 }].clone()
    }

    pub(crate) fn sequence_allocators(&self) -> &SequenceAllocators {
        &self.0.sequence_allocators
    }

    pub(crate) fn shared_queues(&self) -> &SharedQueues {
        &self.0.shared_queues
    }

    pub(crate) fn get_feed_blocks(&self) -> &SharedBlocks {
        &self.0.feed_blocks
    }

    pub(crate) fn get_fallback_server(&self, shard: ShardId) -> &FallbackServer {
        &self.0.fallback_servers[shard.index()]
    }

    pub(crate) fn get_call_limits(&self, shard: ShardId) -> &CallLimits {
        &self.0.call_limits[shard.index()]
    }

    pub(crate) fn list_master_sources(&self) -> Vec<Arc<Server>> {
        self.0.routing.list_sources()
    }

    pub(crate) fn list_history_servers(&self) -> Result<&[Arc<Server>], ClientError> {
        match self.0.indexers.as_slice() {
            [] => Err(ClientError::new(
                Code::Unimplemented,
                "history needs an indexer, and this deployment has none",
            )),
            servers => Ok(servers),
        }
    }

    /// The servers that hold `shard`, the owner first.
    pub(crate) fn list_shard_servers(&self, shard: ShardId) -> Vec<Arc<Server>> {
        if let Some(gateway) = &self.0.gateway {
            return vec![gateway.clone()];
        }
        self.watch_routing();
        let state = self.get_cached_state();
        let config = state
            .as_ref()
            .map_or(self.get_base_config(), |state| &state.config);
        let owner = state
            .as_ref()
            .map(|state| state.shards[shard.index()].owner);
        let mut indexes = config.shards[shard.index()].collators.clone();
        indexes.sort_by_key(|&index| Some(index) != owner);
        let find_server = |index| {
            self.0
                .routing
                .collators()
                .find_server(&config.collators, index)
        };
        let servers = Vec::from_iter(indexes.into_iter().filter_map(find_server));
        match servers.is_empty() {
            // The known epoch is older than the description, so any collator may hold the shard.
            true => self.list_master_sources(),
            false => servers,
        }
    }

    /// Waits until the owner of `shard` is known.
    pub(crate) async fn resolve_route(&self, shard: ShardId) -> Route {
        if let Some(gateway) = &self.0.gateway {
            return Route {
                server: gateway.clone(),
                term: None,
            };
        }
        let find_owner = |state: &MasterState| {
            (self.0.routing.collators())
                .find_server(&state.config.collators, state.shards[shard.index()].owner)
        };
        let state = self
            .watch_states()
            .wait_for_state(|state| find_owner(state).is_some())
            .await;
        Route {
            server: find_owner(&state).expect("the owner has a URL"),
            term: Some((shard, get_term(&state, shard))),
        }
    }

    /// Completes when the ownership term of `route` has ended.
    pub(crate) async fn wait_for_route_change(&self, route: &Route) {
        let Some((shard, term)) = route.term else {
            return std::future::pending().await;
        };
        self.watch_states()
            .wait_for_state(|state| get_term(state, shard) != term)
            .await;
    }
}

fn get_term(state: &MasterState, shard: ShardId) -> u64 {
    state.shards[shard.index()].term
}

fn create_servers(
    urls: &[String],
    token: Option<&BearerToken>,
) -> Result<Vec<Arc<Server>>, ClientError> {
    urls.iter()
        .map(|url| Server::with_token(url, token.cloned()).map(Arc::new))
        .collect()
}

async fn fetch_chain_info(server: &Server) -> Result<ChainInfo, ClientError> {
    let mut stub = server.get_call_stub();
    let call = stub.get_chain_info(GetChainInfoRequest {});
    let reason = match tokio::time::timeout(READ_TIMEOUT, call).await {
        Ok(Ok(response)) => return Ok(response.into_inner()),
        Ok(Err(status)) if is_protocol_error(&status) => format!(
            "{}; the server must speak HTTP/2, and a proxy must forward gRPC (grpc_pass in nginx)",
            ClientError::from(status)
        ),
        Ok(Err(status)) => ClientError::from(status).message,
        Err(_) => format!("no response within {READ_TIMEOUT:?}"),
    };
    Err(ClientError::new(
        Code::Unavailable,
        format!("cannot reach the API at {}: {reason}", server.url),
    ))
}
