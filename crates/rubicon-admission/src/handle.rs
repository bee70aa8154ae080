//! The interface of a shard's admission actor.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_api::proto::{PaymentResult, PaymentStatus};
use rubicon_consensus::MasterChain;
use rubicon_ledger::{Payments, PaymentsApplication, SignedPayment};
use rubicon_replica::ShardHandle;
use rubicon_runtime::Runtime;
use rubicon_types::{EpochConfig, Genesis, Hash, encode};
use tokio::sync::{mpsc, oneshot};

use crate::{
    actor::{Actor, Command},
    answers::describe_resolution,
    check::read_final_state,
    evidence::EvidenceError,
    outcome_cache::OutcomeCache,
    session::{AdmissionError, Outbox, SessionReceiver, SessionSender},
    window::{BlockSummary, Resolution},
};

const MAILBOX_CAPACITY: usize = 64;
/// How long a query waits for the window to load the blocks that decide it.
const UNDECIDED_RETRY_DELAY: Duration = Duration::from_millis(20);
const UNDECIDED_RETRY_COUNT: usize = 25;

/// The payment that a status query is about.
#[derive(Clone, Debug)]
pub enum PaymentQuery {
    /// Finds pending and executed payments.
    Id(Hash),
    /// Also finds out that a payment is expired, superseded or pruned.
    Payment(SignedPayment),
}

impl PaymentQuery {
    /// The payment's id.
    pub fn id(&self) -> &Hash {
        match self {
            Self::Id(id) => id,
            Self::Payment(payment) => payment.id(),
        }
    }
}

/// The actor's reply to a query.
pub(crate) struct Lookup {
    pub resolution: Resolution,
    pub is_pending: bool,
    pub last_block: BlockSummary,
}

pub(crate) struct Shared {
    pub runtime: Runtime,
    pub genesis: Arc<Genesis>,
    /// The configuration of the epoch in which the process runs.
    pub config: Arc<EpochConfig>,
    pub chain_id: Hash,
    pub shard: ShardHandle<PaymentsApplication>,
    pub master: MasterChain,
    pub outcome_cache: Mutex<OutcomeCache>,
    pub executor: Payments,
    commands: mpsc::Sender<Command>,
}

impl Shared {
    pub fn declare_work(&self, payment: &SignedPayment) -> u64 {
        self.executor.declare_work(payment)
    }
}

/// Admits payments to one shard while this collator owns it, and answers queries at any time.
#[derive(Clone)]
pub struct Admission(pub(crate) Arc<Shared>);

impl Admission {
    /// Starts the actor, which runs until the process ends.
    pub fn start(
        runtime: Runtime,
        genesis: Arc<Genesis>,
        shard: ShardHandle<PaymentsApplication>,
        master: MasterChain,
    ) -> Self {
        let (commands, mailbox) = mpsc::channel(MAILBOX_CAPACITY);
        let shared = Arc::new(Shared {
            chain_id: genesis.compute_chain_id(),
            executor: Payments::new(&master.epoch().config),
            config: master.epoch().config.clone(),
            runtime,
            genesis,
            shard,
            master,
            outcome_cache: Mutex::default(),
            commands,
        });
        shared
            .runtime
            .spawn("admission", Actor::new(shared.clone()).run(mailbox));
        Self(shared)
    }

    /// The shard's replica.
    pub fn shard(&self) -> &ShardHandle<PaymentsApplication> {
        &self.0.shard
    }

    /// Opens a session, which lasts for the current ownership term. Sessions with the same
    /// `connection` get one fair share of the capacity together. Its upper 32 bits identify the client.
    pub async fn open_session(
        &self,
        connection: u64,
    ) -> Result<(SessionSender, SessionReceiver), AdmissionError> {
        let outbox = Outbox::new();
        let receiver = SessionReceiver(outbox.clone());
        let (session, is_full) = self
            .call_actor(|reply| Command::Open {
                connection,
                outbox: outbox.clone(),
                reply,
            })
            .await?;
        Ok((
            SessionSender {
                admission: self.clone(),
                session,
                outbox,
                is_full,
                next_index: 0,
            },
            receiver,
        ))
    }

    /// Returns what is known about a payment now.
    pub async fn get_status(&self, query: &PaymentQuery) -> Result<PaymentResult, AdmissionError> {
        let lookup = self.look_up_payment(query).await?;
        Ok(self.describe_lookup(query, &lookup))
    }

    /// Like [`get_status`](Self::get_status), with the evidence of a final status.
    pub async fn prove_status(&self, query: &PaymentQuery) -> Result<PaymentResult, EvidenceError> {
        let lookup = self.look_up_payment(query).await?;
        let result = self.describe_lookup(query, &lookup);
        let evidence = match (query, lookup.resolution) {
            (_, Resolution::Open { .. } | Resolution::Pruned) => return Ok(result),
            (PaymentQuery::Payment(payment), resolution) => {
                self.prove_resolution(payment, resolution).await?
            }
            (PaymentQuery::Id(_), Resolution::Executed(execution)) => {
                let source = self.read_block(execution.block.height).await?;
                let payment = &source.block.externals[execution.index];
                let mut evidence = self.prove_resolution(payment, lookup.resolution).await?;
                evidence.payment = payment.as_bytes().to_vec();
                evidence
            }
            (PaymentQuery::Id(_), _) => return Ok(result),
        };
        Ok(PaymentResult {
            evidence: encode(&evidence).into(),
            ..result
        })
    }

    fn describe_lookup(&self, query: &PaymentQuery, lookup: &Lookup) -> PaymentResult {
        let mut result =
            describe_resolution(self.0.shard.shard(), lookup.resolution, &lookup.last_block);
        if lookup.is_pending && result.status() == PaymentStatus::Unknown {
            result.set_status(PaymentStatus::Pending);
        }
        result.id = Bytes::copy_from_slice(&query.id().0);
        result
    }

    async fn look_up_payment(&self, query: &PaymentQuery) -> Result<Lookup, AdmissionError> {
        let not_synced = AdmissionError::NotSynced(self.0.shard.shard());
        for _ in 0..UNDECIDED_RETRY_COUNT {
            let mut next_sequence = None;
            let mut state_block = BlockSummary::default();
            if let PaymentQuery::Payment(payment) = query {
                let state = read_final_state(&self.0.shard, |state| {
                    let account = state.get_final_account(&payment.sender());
                    next_sequence = account.map(|account| account.next_sequence);
                })
                .await;
                state_block = state.ok_or(not_synced)?;
            }
            let query = query.clone();
            let lookup = self
                .call_actor(|reply| Command::LookUp {
                    query,
                    state_block,
                    next_sequence,
                    reply,
                })
                .await?;
            if lookup.resolution != Resolution::Undecided {
                return Ok(lookup);
            }
            self.0.runtime.sleep(UNDECIDED_RETRY_DELAY).await;
        }
        Err(not_synced)
    }

    pub(crate) async fn send_command(&self, command: Command) -> Result<(), AdmissionError> {
        self.0
            .commands
            .send(command)
            .await
            .map_err(|_| AdmissionError::Closed)
    }

    async fn call_actor<T>(
        &self,
        create_command: impl FnOnce(oneshot::Sender<Result<T, AdmissionError>>) -> Command,
    ) -> Result<T, AdmissionError> {
        let (reply, response) = oneshot::channel();
        self.send_command(create_command(reply)).await?;
        response.await.map_err(|_| AdmissionError::Closed)?
    }
}
