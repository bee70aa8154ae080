//! Collators that a test controls call by call.

// Each test binary uses a different part.
#![allow(dead_code)]

pub mod evidence;

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::Bytes;
use futures::StreamExt;
use rubicon_client::proto::{
    ChainInfo, ExportBlocksRequest, ExportedBlock, GetAccountRequest, GetAccountResponse,
    GetAccountsRequest, GetAccountsResponse, GetChainInfoRequest, GetMasterBlockRequest,
    GetMasterBlockResponse, GetSettlementRequest, GetSettlementResponse, GetStatementRequest,
    GetStatusRequest, MasterSummary, PaymentResult, PaymentStatus, Reason, StatementPage,
    SubmitPaymentRequest, SubmitRequest, SubmitResponse, WatchAccountRequest, WatchRoutingRequest,
    rubicon_server::{Rubicon, RubiconServer},
};
use rubicon_ledger::{Action, PaymentContent, SignedPayment};
use rubicon_master::{FinalMasterBlock, FinalityVerifier, MasterBlock, MasterState, StateProof};
use rubicon_types::{
    EpochConfig, Genesis, GenesisShard, PublicKey, SecretKey, ShardAssignment, ValidatorKeys,
};
use tokio::sync::{Mutex, mpsc, watch};
use tokio_stream::wrappers::{UnboundedReceiverStream, WatchStream};
use tonic::{
    Request, Response, Status, Streaming,
    codegen::BoxStream,
    transport::{Server, server::TcpIncoming},
};

const TEST_TIMEOUT: Duration = Duration::from_secs(20);

type Reply<T> = Result<Response<T>, Status>;
pub type Responder<T> = mpsc::UnboundedSender<Result<T, Status>>;

/// Fails the test instead of hanging it.
pub async fn wait_for<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future)
        .await
        .expect("timed out")
}

/// The calls of one method, in arrival order.
pub struct Calls<Q, T>(
    mpsc::UnboundedSender<(Q, Responder<T>)>,
    Mutex<mpsc::UnboundedReceiver<(Q, Responder<T>)>>,
);

impl<Q, T: Send + 'static> Calls<Q, T> {
    fn new() -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        Self(sender, Mutex::new(receiver))
    }

    fn add_call(&self, request: Request<Q>) -> BoxStream<T> {
        let (responder, responses) = mpsc::unbounded_channel();
        assert!(self.0.send((request.into_inner(), responder)).is_ok());
        UnboundedReceiverStream::new(responses).boxed()
    }

    async fn wait_for_response(&self, request: Request<Q>) -> Reply<T> {
        let response = self.add_call(request).next().await;
        (response.unwrap_or(Err(Status::unavailable("dropped")))).map(Response::new)
    }

    pub async fn accept_call(&self) -> (Q, Responder<T>) {
        wait_for(self.1.lock().await.recv()).await.unwrap()
    }
}

/// Answers the next call of a method.
pub async fn answer_call<Q, T: Send + 'static>(calls: &Calls<Q, T>, response: T) {
    assert!(calls.accept_call().await.1.send(Ok(response)).is_ok());
}

/// Answers every status read of `server` with `result`, until the runtime ends.
pub fn answer_statuses(server: &Arc<Collator>, result: PaymentResult) {
    let server = server.clone();
    tokio::spawn(async move {
        while let Some((_, responder)) = server.statuses.1.lock().await.recv().await {
            let _ = responder.send(Ok(result.clone()));
        }
    });
}

/// Answers every payment of the next `Submit` call of `server` with `status`, without evidence.
pub async fn answer_payments(server: &Collator, status: PaymentStatus) {
    let (mut requests, responder) = server.submissions.accept_call().await;
    let mut indexes = 0..;
    while let Ok(Some(request)) = requests.message().await {
        let count = request.payments.len();
        send_results(
            &responder,
            &Vec::from_iter(indexes.by_ref().take(count)),
            status,
        );
    }
}

pub fn create_result(status: PaymentStatus) -> PaymentResult {
    PaymentResult {
        status: status.into(),
        ..PaymentResult::default()
    }
}

pub fn get_sender_key() -> SecretKey {
    SecretKey::from_seed(&[1; 32])
}

/// A payment without credits, which is settled once it is debited.
pub fn create_payment(sequence: u64) -> SignedPayment {
    sign_action(sequence, Action::Close, 1)
}

/// A payment of `transfer_count` transfers, whose credits the mock chain never executes.
pub fn create_transfers(sequence: u64, transfer_count: usize) -> SignedPayment {
    let recipient = rubicon_ledger::Recipient {
        address: get_validator_key().address(),
        amount: 1,
    };
    sign_action(
        sequence,
        Action::Transfers(vec![recipient; transfer_count]),
        1,
    )
}

pub fn sign_action(sequence: u64, action: Action, expires_at_ms: u64) -> SignedPayment {
    let key = get_sender_key();
    let content = PaymentContent {
        sender: key.address(),
        sequence,
        allow_gaps: false,
        uses_key_sequence: false,
        nonce: None,
        max_fee: None,
        expires_at_ms,
        reference: Vec::new(),
        action,
    };
    content
        .sign(&create_genesis().compute_chain_id(), &key)
        .unwrap()
}

pub struct Collator {
    pub summary: watch::Sender<MasterSummary>,
    pub chain_infos: Calls<GetChainInfoRequest, ChainInfo>,
    pub submissions: Calls<Streaming<SubmitRequest>, SubmitResponse>,
    pub payments: Calls<SubmitPaymentRequest, PaymentResult>,
    pub master_blocks: Calls<GetMasterBlockRequest, GetMasterBlockResponse>,
    pub exports: Calls<ExportBlocksRequest, ExportedBlock>,
    pub accounts: Calls<GetAccountRequest, GetAccountResponse>,
    pub account_batches: Calls<GetAccountsRequest, GetAccountsResponse>,
    pub statements: Calls<GetStatementRequest, StatementPage>,
    pub subscriptions: Calls<WatchAccountRequest, StatementPage>,
    pub settlements: Calls<GetSettlementRequest, GetSettlementResponse>,
    pub statuses: Calls<GetStatusRequest, PaymentResult>,
}

impl Collator {
    /// Publishes a master state in which the shard has `height`, `owner` and `term`.
    pub fn publish_summary(&self, height: u64, owner: u16, term: u64) {
        let state = create_state(height, owner, term);
        let block = finalize_state(&state, &get_validator_key());
        self.summary.send_replace(create_summary(state, &block));
    }
}

pub fn get_validator_key() -> SecretKey {
    SecretKey::from_seed(&[7; 32])
}

/// A time near the test's start that rises with `master_height`.
pub fn get_master_time_ms(master_height: u64) -> u64 {
    static START_TIME_MS: LazyLock<u64> = LazyLock::new(rubicon_client::get_unix_time_ms);
    *START_TIME_MS + master_height
}

/// A master state at `height`, whose shard has `height`, `owner` and `term`.
pub fn create_state(height: u64, owner: u16, term: u64) -> MasterState {
    let mut state = MasterState::genesis(&create_genesis());
    (state.height, state.time_ms) = (height, get_master_time_ms(height));
    let entry = &mut state.shards[0];
    (entry.header.height, entry.owner, entry.term) = (height, owner, term);
    state
}

/// A block that commits to `state`, with a finalization signed by `key`.
pub fn finalize_state(state: &MasterState, key: &SecretKey) -> FinalMasterBlock {
    let block = MasterBlock {
        epoch: state.config.epoch,
        height: state.height,
        time_ms: state.time_ms,
        state_hash: state.hash(),
        ..MasterBlock::default()
    };
    let verifier = FinalityVerifier::new(&create_genesis());
    let proof = verifier.sign_proof(std::slice::from_ref(key), block.height, block.hash());
    FinalMasterBlock { block, proof }
}

/// The message that claims `state` to be the result of `block`.
pub fn create_summary(mut state: MasterState, block: &FinalMasterBlock) -> MasterSummary {
    state.block_hash = block.block.hash();
    let height = state.height;
    MasterSummary::from_proof(height, Some(&StateProof::new(Arc::new(state), block)))
}

#[tonic::async_trait]
impl Rubicon for Collator {
    async fn submit(
        &self,
        request: Request<Streaming<SubmitRequest>>,
    ) -> Reply<BoxStream<SubmitResponse>> {
        Ok(Response::new(self.submissions.add_call(request)))
    }

    async fn export_blocks(
        &self,
        request: Request<ExportBlocksRequest>,
    ) -> Reply<BoxStream<ExportedBlock>> {
        Ok(Response::new(self.exports.add_call(request)))
    }

    async fn watch_account(
        &self,
        request: Request<WatchAccountRequest>,
    ) -> Reply<BoxStream<StatementPage>> {
        Ok(Response::new(self.subscriptions.add_call(request)))
    }

    async fn get_chain_info(&self, request: Request<GetChainInfoRequest>) -> Reply<ChainInfo> {
        self.chain_infos.wait_for_response(request).await
    }

    async fn submit_payment(&self, request: Request<SubmitPaymentRequest>) -> Reply<PaymentResult> {
        self.payments.wait_for_response(request).await
    }

    async fn get_master_block(
        &self,
        request: Request<GetMasterBlockRequest>,
    ) -> Reply<GetMasterBlockResponse> {
        self.master_blocks.wait_for_response(request).await
    }

    async fn get_account(&self, request: Request<GetAccountRequest>) -> Reply<GetAccountResponse> {
        self.accounts.wait_for_response(request).await
    }

    async fn get_accounts(
        &self,
        request: Request<GetAccountsRequest>,
    ) -> Reply<GetAccountsResponse> {
        self.account_batches.wait_for_response(request).await
    }

    async fn get_settlement(
        &self,
        request: Request<GetSettlementRequest>,
    ) -> Reply<GetSettlementResponse> {
        self.settlements.wait_for_response(request).await
    }

    async fn get_statement(&self, request: Request<GetStatementRequest>) -> Reply<StatementPage> {
        self.statements.wait_for_response(request).await
    }

    async fn get_status(&self, request: Request<GetStatusRequest>) -> Reply<PaymentResult> {
        self.statuses.wait_for_response(request).await
    }

    async fn watch_routing(
        &self,
        _: Request<WatchRoutingRequest>,
    ) -> Reply<BoxStream<MasterSummary>> {
        Ok(Response::new(
            WatchStream::new(self.summary.subscribe()).map(Ok).boxed(),
        ))
    }
}

/// Reads payments from a `Submit` call until `count` have arrived.
pub async fn read_payments(requests: &mut Streaming<SubmitRequest>, count: usize) -> Vec<Bytes> {
    let mut payments = Vec::new();
    while payments.len() < count {
        payments.extend(
            wait_for(requests.message())
                .await
                .unwrap()
                .unwrap()
                .payments,
        );
    }
    payments
}

/// Answers the payments at the stream `indexes` with `status`.
pub fn send_results(responder: &Responder<SubmitResponse>, indexes: &[u64], status: PaymentStatus) {
    let results = indexes.iter().map(|&index| PaymentResult {
        index,
        ..create_result(status)
    });
    responder
        .send(Ok(SubmitResponse {
            results: results.collect(),
            ..SubmitResponse::default()
        }))
        .unwrap();
}

/// Acts as an owner that refuses the first of two `payments` as congested, and executes their resends.
/// It requires that the second names the first each time, so that it cannot overtake it.
pub async fn refuse_then_execute(
    requests: &mut Streaming<SubmitRequest>,
    responder: &Responder<SubmitResponse>,
    payments: &[SignedPayment; 2],
) {
    let mut read_both = async || {
        let mut received = Vec::new();
        while received.len() < 2 {
            let request = wait_for(requests.message()).await.unwrap().unwrap();
            let min_next_sequences = request
                .min_next_sequences
                .into_iter()
                .chain(std::iter::repeat(0));
            received.extend(request.payments.into_iter().zip(min_next_sequences));
        }
        let [first, second] = payments
            .each_ref()
            .map(|payment| payment.as_bytes().clone());
        assert_eq!(received, [(first, 0), (second, payments[0].sequence() + 1)]);
    };
    read_both().await;
    let refusals = (0..).zip([Reason::DestinationCongested, Reason::SequenceGap]);
    let results = refusals
        .map(|(index, reason)| PaymentResult {
            index,
            ..PaymentResult::from_refusal(reason)
        })
        .collect();
    responder
        .send(Ok(SubmitResponse {
            results,
            ..SubmitResponse::default()
        }))
        .unwrap();
    read_both().await;
    for (index, payment) in (2..).zip(payments) {
        responder
            .send(Ok(evidence::prove_execution(index, payment)))
            .unwrap();
    }
}

/// Starts a chain of one shard at height 1: collator 0 owns it, and collator 1 stands by.
pub fn start_collators() -> (ChainInfo, [Arc<Collator>; 2]) {
    let mut collator_urls = Vec::new();
    let collators = std::array::from_fn(|_| {
        let collator = Arc::new(Collator {
            summary: watch::Sender::default(),
            chain_infos: Calls::new(),
            submissions: Calls::new(),
            payments: Calls::new(),
            master_blocks: Calls::new(),
            exports: Calls::new(),
            accounts: Calls::new(),
            account_batches: Calls::new(),
            statements: Calls::new(),
            subscriptions: Calls::new(),
            settlements: Calls::new(),
            statuses: Calls::new(),
        });
        collator.publish_summary(1, 0, 0);
        let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
        collator_urls.push(format!("http://{}", incoming.local_addr().unwrap()));
        let service = RubiconServer::from_arc(collator.clone());
        tokio::spawn(Server::builder().serve_with_incoming(service, incoming));
        collator
    });
    let genesis = create_genesis();
    let chain_info = ChainInfo {
        chain_id: genesis.compute_chain_id().0.to_vec().into(),
        shard_count: 1,
        genesis_json: serde_json::to_string(&genesis).unwrap(),
        collator_urls,
        ..ChainInfo::default()
    };
    (chain_info, collators)
}

pub fn create_genesis() -> Genesis {
    Genesis {
        name: "mock".to_owned(),
        is_test_chain: true,
        config: EpochConfig {
            validators: vec![ValidatorKeys {
                signing_key: get_validator_key().public_key(),
                bls_key: [0; 96],
                bls_proof: [0; 48],
            }],
            collators: vec![PublicKey([1; 32]), PublicKey([2; 32])],
            shards: vec![ShardAssignment {
                collators: vec![0, 1],
                committee: vec![0],
            }],
            ..EpochConfig::new(0)
        },
        shards: vec![GenesisShard::default()],
    }
}
