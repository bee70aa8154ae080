//! The interface of a shard's admission actor.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_api::proto::{PaymentResult, PaymentStatus};
use rubicon_consensus::MasterChain;
use rubicon_engine::{Application, Executor, ExternalOf, ExternalSummary};
use rubicon_replica::ShardHandle;
use rubicon_runtime::Runtime;
use rubicon_types::{Genesis, Hash};
use tokio::sync::{mpsc, oneshot};

use crate::{
    actor::{Actor, Command, Lookup, LookupKey},
    check::read_final_state,
    context::AdmissionContext,
    dispatcher::describe_resolution,
    error::AdmissionError,
    forwarders::SharedForwarders,
    long_proof_queue::LongProofQueue,
    outcome_cache::OutcomeCache,
    outcome_window::Resolution,
    session::{ResultQueue, SessionReceiver},
    submitter::SessionSender,
};

const MAILBOX_CAPACITY: usize = 64;
/// How long a query waits for the window to load the blocks that decide it.
const UNDECIDED_RETRY_DELAY: Duration = Duration::from_millis(20);
const UNDECIDED_RETRY_COUNT: usize = 25;

/// The payment that a status query is about.
#[derive(Clone, Debug)]
pub enum PaymentQuery<X> {
    /// Finds pending and executed payments.
    Id(Hash),
    /// Also finds out that a payment is expired, superseded or pruned.
    Payment(X),
}

/// Admits payments to one shard while this collator owns it, and answers queries at any time.
#[derive(Clone)]
pub struct Admission<A: Application> {
    pub(crate) context: Arc<AdmissionContext<A>>,
    pub(crate) outcome_cache: Arc<Mutex<OutcomeCache>>,
    pub(crate) long_proofs: Arc<LongProofQueue>,
    /// The client for which this handle reads.
    pub(crate) client_id: u32,
    commands: mpsc::Sender<Command<ExternalOf<A>>>,
}

impl<A: Application> Admission<A> {
    /// Starts the actor, which runs until the replica stops.
    pub(crate) fn start(
        runtime: Runtime,
        genesis: Arc<Genesis>,
        shard: ShardHandle<A>,
        master: MasterChain,
        forwarders: Arc<SharedForwarders>,
    ) -> Self {
        let (commands, mailbox) = mpsc::channel(MAILBOX_CAPACITY);
        let context = Arc::new(AdmissionContext {
            chain_id: genesis.compute_chain_id(),
            config: master.epoch().config.clone(),
            runtime,
            genesis,
            shard,
            master,
            forwarders,
        });
        (context.shard).spawn_task("admission", Actor::new(context.clone()).run(mailbox));
        Self {
            context,
            outcome_cache: Arc::default(),
            long_proofs: Arc::default(),
            client_id: 0,
            commands,
        }
    }

    /// Returns a handle whose long absence proofs take turns with those of other values of `client_id`.
    #[must_use]
    pub fn with_client(self, client_id: u32) -> Self {
        Self { client_id, ..self }
    }

    /// The shard's replica.
    pub fn shard(&self) -> &ShardHandle<A> {
        &self.context.shard
    }

    /// Opens a session, which lasts for the current ownership term. Sessions with the same
    /// `connection` get one fair share of the capacity together. Its upper 32 bits identify the client.
    pub async fn open_session(
        &self,
        connection: u64,
    ) -> Result<(SessionSender<A>, SessionReceiver), AdmissionError> {
        let result_queue = ResultQueue::new();
        let receiver = SessionReceiver(result_queue.clone());
        let (session, is_full) = self
            .call_actor(|reply| Command::Open {
                connection,
                result_queue: result_queue.clone(),
                reply,
            })
            .await?;
        Ok((
            SessionSender {
                context: self.context.clone(),
                commands: self.commands.clone(),
                session,
                result_queue,
                is_full,
                next_index: 0,
            },
            receiver,
        ))
    }

    /// Returns what is known about a payment now.
    pub async fn get_status(
        &self,
        query: &PaymentQuery<ExternalOf<A>>,
    ) -> Result<PaymentResult, AdmissionError> {
        let lookup = self.look_up_payment(query).await?;
        Ok(self.describe_lookup(query, &lookup))
    }

    pub(crate) fn describe_lookup(
        &self,
        query: &PaymentQuery<ExternalOf<A>>,
        lookup: &Lookup,
    ) -> PaymentResult {
        let mut result = describe_resolution(
            self.context.shard.shard(),
            lookup.resolution,
            &lookup.last_block,
        );
        if lookup.is_pending && result.status() == PaymentStatus::Unknown {
            result.set_status(PaymentStatus::Pending);
        }
        let id = match query {
            PaymentQuery::Id(id) => *id,
            PaymentQuery::Payment(external) => A::Executor::get_id(external),
        };
        result.id = Bytes::copy_from_slice(&id.0);
        result
    }

    pub(crate) async fn look_up_payment(
        &self,
        query: &PaymentQuery<ExternalOf<A>>,
    ) -> Result<Lookup, AdmissionError> {
        let not_synced = AdmissionError::NotSynced(self.context.shard.shard());
        for _ in 0..UNDECIDED_RETRY_COUNT {
            let key = self.create_lookup_key(query).await.ok_or(not_synced)?;
            let lookup = self
                .call_actor(|reply| Command::LookUp { key, reply })
                .await?;
            if lookup.resolution != Resolution::Undecided {
                return Ok(lookup);
            }
            self.context.runtime.sleep(UNDECIDED_RETRY_DELAY).await;
        }
        Err(not_synced)
    }

    /// Returns `None` if the replica has no usable state.
    async fn create_lookup_key(&self, query: &PaymentQuery<ExternalOf<A>>) -> Option<LookupKey> {
        let external = match query {
            PaymentQuery::Id(id) => return Some(LookupKey::Id(*id)),
            PaymentQuery::Payment(external) => external,
        };
        let (summary, mut next_sequence) = (ExternalSummary::new::<A>(external), None);
        let state_block = read_final_state(&self.context.shard, |state| {
            let account = state.get_final_account(&A::Executor::get_sender(external));
            let account = account.as_ref();
            next_sequence = account.map(|account| A::get_next_sequence(account, external));
            account.is_some()
        })
        .await?;
        Some(LookupKey::External {
            summary,
            state_block,
            next_sequence,
        })
    }

    async fn call_actor<T>(
        &self,
        create_command: impl FnOnce(
            oneshot::Sender<Result<T, AdmissionError>>,
        ) -> Command<ExternalOf<A>>,
    ) -> Result<T, AdmissionError> {
        let (reply, response) = oneshot::channel();
        // A command that cannot be sent is dropped with `reply`.
        drop(self.commands.send(create_command(reply)).await);
        response.await.map_err(|_| AdmissionError::Closed)?
    }
}
