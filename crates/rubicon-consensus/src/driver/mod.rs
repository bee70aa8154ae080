//! The task that runs the [`MasterMachine`]: it passes on events, and starts the actions.

mod consensus;
mod journal;
mod recovery_query;

use std::{
    collections::{BTreeMap, BTreeSet},
    future::poll_fn,
    sync::Arc,
    task::{self, Poll},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt, Stream, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream, FuturesUnordered},
};
use rubicon_master::{OwnerEvent, RunId, TIMING, VoteSigner};
use rubicon_network::{Channel, Lane, Receiver, Responder};
use rubicon_store::{Location, RecordKey, Store};
use rubicon_types::{MonotonicMs, NodeId, SecretKey};
use tokio::sync::mpsc;

use crate::{
    ancestry::fetch_ancestor,
    chain::Chain,
    head::Head,
    machine::{Action, CallId, ConsensusEvent, Event, MasterMachine, UpdatePurpose, UpdateRequest},
    mailbox::{Caller, Input},
    message::{ProviderRequest, Update},
};
use consensus::ConsensusDriver;
pub(crate) use journal::{SharedJournal, run_journal_pruning};
use recovery_query::start_recovery_query;

/// The most inputs that one source supplies before the others have a turn and the machine decides.
const MAX_BATCH_SIZE: usize = 64;
/// A turn also ends once its messages have this size, so that decoding them delays no vote for long.
const MAX_BATCH_BYTES: usize = 512 << 10;
/// The network does not announce a change of reachability, so it is sampled within these intervals.
const MIN_SAMPLE_INTERVAL_MS: u64 = 5;
const MAX_SAMPLE_INTERVAL_MS: u64 = 100;
/// Applies instead to a validator, which abandons an unreachable leader.
const MAX_VALIDATOR_SAMPLE_INTERVAL_MS: u64 = 50;

/// What a process needs to be a validator in any epoch that lists its key.
pub(crate) struct ValidatorParts {
    pub key: SecretKey,
    pub run_id: RunId,
    pub store: Store,
    pub journal: SharedJournal,
    /// The master chain's records at the start of this run.
    pub records: Vec<(RecordKey, Location)>,
}

/// The connection to the process's replicas, which each epoch's driver passes to the next.
pub(crate) struct ReplicaLink {
    inputs: mpsc::Receiver<Input>,
    signer: Option<VoteSigner>,
    owner_events: Option<mpsc::Sender<OwnerEvent>>,
}

impl ReplicaLink {
    pub fn new(inputs: mpsc::Receiver<Input>) -> Self {
        Self {
            inputs,
            signer: None,
            owner_events: None,
        }
    }
}

pub(crate) struct Driver {
    pub chain: Arc<Chain>,
    pub machine: MasterMachine,
    /// Each with its channel, if the machine can suspend reading it.
    sources: Vec<(Option<Channel>, BoxStream<'static, Delivery>)>,
    /// The started actions. Each ends with an event, or without one.
    completions: FuturesUnordered<BoxFuture<'static, Option<Event>>>,
    callers: BTreeMap<CallId, Caller>,
    call_count: u64,
    pub replicas: ReplicaLink,
    /// The unpublished head after the epoch's last block.
    pub last_head: Option<Head>,
    consensus: Option<ConsensusDriver>,
    /// What the machine was last told, and when the reachability was sampled.
    is_log_complete: bool,
    unreachable_validators: BTreeSet<u16>,
    sampled_at_ms: MonotonicMs,
}

enum Delivery {
    Input(Input),
    ValidatorRequest((NodeId, Bytes, Responder)),
}

fn create_stream<T>(receiver: Receiver<T>) -> impl Stream<Item = T> {
    let receive = |mut receiver: Receiver<T>| async { Some((receiver.recv().await?, receiver)) };
    stream::unfold(receiver, receive).fuse()
}

impl Driver {
    /// Builds the machine of the epoch of `chain`. Until [`Self::run`], only
    /// [`Self::apply_event`] runs it.
    pub fn new(
        chain: &Arc<Chain>,
        mut inputs: mpsc::Receiver<Input>,
        replicas: ReplicaLink,
    ) -> Self {
        let (node, members) = (&chain.node, &chain.node.members);
        let inputs = stream::poll_fn(move |task| inputs.poll_recv(task)).map(Delivery::Input);
        let mut driver = Self {
            chain: Arc::clone(chain),
            machine: MasterMachine::new(
                Arc::clone(members),
                chain.get_head(),
                node.read_clocks(),
                node.runtime.thread_count(),
                node.runtime.random_u64(),
            ),
            sources: vec![(None, inputs.boxed())],
            completions: FuturesUnordered::new(),
            callers: BTreeMap::new(),
            call_count: 0,
            replicas,
            last_head: None,
            consensus: None,
            is_log_complete: false,
            unreachable_validators: BTreeSet::new(),
            sampled_at_ms: MonotonicMs::ZERO,
        };
        driver.register_channel(Channel::Fork);
        if members.local_validator.is_none() {
            driver.register_channel(Channel::FinalBlock);
        }
        if members.collator_nodes.contains(&members.local_id) {
            driver.register_channel(Channel::Leader);
        }
        if members.local_validator.is_some() {
            for channel in [
                Channel::Consensus,
                Channel::StoredBlock,
                Channel::Tick,
                Channel::Submission,
                Channel::ConfigChange,
                Channel::SyncStatement,
            ] {
                driver.register_channel(channel);
            }
        }
        if chain.is_clock_set() {
            driver.handle_event(Event::ClockSet);
        }
        if let Some(signer) = driver.replicas.signer.take() {
            driver.start_voter(signer);
        }
        if let Some(sender) = driver.replicas.owner_events.take() {
            driver.subscribe_owner(sender);
        }
        node.network.set_epoch(members.epoch.number());
        driver
    }

    /// Handles `event`, and starts the actions that follow from it.
    pub fn apply_event(&mut self, event: Event) {
        self.handle_event(event);
        while let Some(action) = self.machine.poll_action() {
            self.start_action(action);
        }
    }

    /// Recovers this validator's votes in the epoch, and starts its engine. It needs a recovery query
    /// unless the epoch has provably begun during this run.
    pub async fn join_consensus(&mut self, parts: &ValidatorParts) {
        let ValidatorParts {
            key,
            run_id,
            store,
            journal,
            records,
        } = parts;
        let (consensus, recovery) =
            ConsensusDriver::start(&self.chain, store.clone(), Arc::clone(journal), records).await;
        self.consensus = Some(consensus);
        let is_first_run = self.chain.get_head().block.is_some_and(|last| {
            last.block.height == self.chain.node.members.epoch.parent_height
                && (last.block.epoch_end.iter())
                    .any(|end| end.includes_run(&key.public_key(), *run_id))
        });
        if !is_first_run {
            start_recovery_query(&self.chain, store.clone(), &recovery);
        }
        let requests = create_stream(self.chain.node.network.serve(Channel::ValidatorRequest));
        (self.sources).push((None, requests.map(Delivery::ValidatorRequest).boxed()));
        self.handle_event(Event::ValidatorStarted(Box::new((key.clone(), recovery))));
        if is_first_run {
            self.apply_event(ConsensusEvent::FirstRunProved.into());
        }
    }

    /// Runs the machine until [`Self::last_head`] is set. Cancel safe.
    pub async fn run(&mut self) {
        loop {
            self.apply_event(Event::Timeout);
            if self.last_head.is_some() {
                return;
            }
            let mut timer = self.create_timer();
            // The timer comes last, so that a process that was paused first reads what has
            // arrived meanwhile.
            poll_fn(|task| match self.poll_inputs(task) {
                true => Poll::Ready(()),
                false => timer.poll_unpin(task),
            })
            .await;
        }
    }

    fn create_timer(&self) -> BoxFuture<'static, ()> {
        let (node, deadline_ms) = (&self.chain.node, self.machine.get_deadline_ms());
        let max_delay_ms = match self.consensus {
            Some(_) => MAX_VALIDATOR_SAMPLE_INTERVAL_MS,
            None => MAX_SAMPLE_INTERVAL_MS,
        };
        let delay_ms =
            (deadline_ms.unwrap_or(MonotonicMs::MAX)).saturating_sub(node.monotonic_ms());
        (node.runtime).sleep(Duration::from_millis(delay_ms.min(max_delay_ms)))
    }

    fn register_channel(&mut self, channel: Channel) {
        let messages = create_stream(self.chain.node.network.register(channel));
        self.add_messages(channel, messages);
    }

    fn add_messages(
        &mut self,
        channel: Channel,
        messages: impl Stream<Item = (NodeId, Bytes)> + Send + 'static,
    ) {
        let deliveries = messages.map(move |(origin, payload)| {
            Delivery::Input(Input::Event(Event::MessageReceived(
                channel, origin, payload,
            )))
        });
        self.sources.push((Some(channel), deliveries.boxed()));
    }

    /// Passes on what has arrived from every source. Returns whether there was anything.
    fn poll_inputs(&mut self, task: &mut task::Context<'_>) -> bool {
        let mut has_input = self.sample_conditions();
        while let Poll::Ready(Some(event)) = self.completions.poll_next_unpin(task) {
            has_input = true;
            event.into_iter().for_each(|event| self.handle_event(event));
        }
        for _ in 0..MAX_BATCH_SIZE {
            let Poll::Ready(Some(input)) = self.replicas.inputs.poll_recv(task) else {
                break;
            };
            has_input = true;
            self.handle_delivery(Delivery::Input(input));
        }
        // The task's cooperative budget may end before the last source's turn.
        self.sources.rotate_left(1);
        for index in 0..self.sources.len() {
            let mut byte_count = 0;
            for _ in 0..MAX_BATCH_SIZE {
                let (channel, source) = &mut self.sources[index];
                if byte_count >= MAX_BATCH_BYTES
                    || channel.is_some_and(|channel| !self.machine.is_reading(channel))
                {
                    break;
                }
                let Poll::Ready(Some(delivery)) = source.poll_next_unpin(task) else {
                    break;
                };
                has_input = true;
                if let Delivery::Input(Input::Event(Event::MessageReceived(.., payload))) =
                    &delivery
                {
                    byte_count += payload.len();
                }
                self.handle_delivery(delivery);
            }
        }
        has_input
    }

    /// Passes on the changes that nothing announces. Returns whether there were any.
    fn sample_conditions(&mut self) -> bool {
        let cancelled_calls = self
            .callers
            .extract_if(.., |_, caller| caller.is_cancelled());
        let mut events = Vec::from_iter(
            cancelled_calls.map(|(call, _)| ConsensusEvent::CallCancelled(call).into()),
        );
        let is_complete = (self.chain.store.as_ref()).is_some_and(|store| !store.is_incomplete());
        if std::mem::replace(&mut self.is_log_complete, is_complete) != is_complete {
            events.push(Event::LogCompletenessChanged(is_complete));
        }
        let (node, now_ms) = (&self.chain.node, self.chain.node.monotonic_ms());
        if now_ms >= self.sampled_at_ms + MIN_SAMPLE_INTERVAL_MS {
            self.sampled_at_ms = now_ms;
            let validators = 0..node.members.validator_nodes.len() as u16;
            let unreachable =
                BTreeSet::from_iter(validators.filter(|&peer| !node.is_reachable(peer)));
            if unreachable != self.unreachable_validators {
                self.unreachable_validators.clone_from(&unreachable);
                events.push(Event::ReachabilityChanged(unreachable));
            }
        }
        let has_events = !events.is_empty();
        events
            .into_iter()
            .for_each(|event| self.handle_event(event));
        has_events
    }

    fn handle_delivery(&mut self, delivery: Delivery) {
        match delivery {
            Delivery::Input(Input::Event(event)) => self.handle_event(event),
            Delivery::Input(Input::Call(create_event, caller)) => {
                self.call_count += 1;
                self.callers.insert(CallId(self.call_count), caller);
                self.handle_event(create_event(CallId(self.call_count)));
            }
            Delivery::Input(Input::OwnerSubscribed(sender)) => self.subscribe_owner(sender),
            Delivery::Input(Input::VoterStarted(signer)) => self.start_voter(*signer),
            Delivery::ValidatorRequest((origin, payload, responder)) => {
                let now = self.chain.node.read_clocks();
                if let Some(response) = self.machine.answer_request(now, origin, &payload) {
                    responder.respond(response.into());
                }
            }
        }
    }

    fn handle_event(&mut self, event: Event) {
        (self.machine).handle_event(self.chain.node.read_clocks(), event);
    }

    fn start_voter(&mut self, signer: VoteSigner) {
        let epoch_signer = signer.for_epoch(&self.chain.node.members.epoch);
        self.handle_event(Event::VoterStarted(Box::new(epoch_signer)));
        self.replicas.signer = Some(signer);
    }

    /// Support reports are read only while the owners keep up with the events that they cause.
    fn subscribe_owner(&mut self, sender: mpsc::Sender<OwnerEvent>) {
        self.replicas.owner_events = Some(sender.clone());
        let messages = create_stream(self.chain.node.network.register(Channel::Support));
        let messages =
            messages.then(move |message| sender.clone().reserve_owned().map(|_| message));
        self.add_messages(Channel::Support, messages);
    }

    fn start_action(&mut self, action: Action) {
        let (chain, node) = (&self.chain, &self.chain.node);
        match action {
            Action::Send(channel, recipients, payload) => {
                for recipient in recipients {
                    node.network.send(recipient, channel, payload.clone());
                }
            }
            Action::Multicast(channel, recipients, payload) => {
                node.network.multicast(&recipients, channel, payload);
            }
            Action::Connect(peer) => node.network.connect(peer, Lane::Control),
            Action::Mute(channel, origin, reason) => node.network.mute(origin, channel, &reason),
            Action::Compute(priority, job) => {
                let job = node.runtime.compute(priority, job);
                self.completions.push(job.map(Some).boxed());
            }
            Action::Reply(call, reply) => {
                if let Some(caller) = self.callers.remove(&call) {
                    caller.send_reply(reply);
                }
            }
            Action::NotifyOwner(event) => {
                if let Some(sender) = &self.replicas.owner_events
                    && let Err(mpsc::error::TrySendError::Full(event)) = sender.try_send(event)
                {
                    let sender = sender.clone();
                    let send = async move { sender.send(event).await.ok().and(None) };
                    self.completions.push(send.boxed());
                }
            }
            Action::Commit(head) => {
                chain.store_head(&head);
                if let Some(consensus) = &self.consensus {
                    consensus.lock_journal().release_records(&head);
                }
            }
            Action::EndEpoch(head) => self.last_head = Some(head),
            Action::PublishProposedHeight(height) => {
                chain.proposed_height.send_replace(height);
            }
            Action::MarkSynced => chain.mark_synced(),
            Action::Halt(evidence) => chain.store_evidence(evidence),
            Action::FetchUpdate(request) => {
                let fetch = fetch_update(Arc::clone(chain), request);
                self.completions.push(fetch.map(Some).boxed());
            }
            Action::FetchAncestor(request) => {
                let chain = Arc::clone(chain);
                self.completions.push(Box::pin(async move {
                    let (provider, state) =
                        (request.update_request.provider, &request.checkpoint.state);
                    let ancestor =
                        fetch_ancestor(&chain, provider, request.height, state.height).await;
                    Some(Event::AncestorFetched(request, ancestor.map(Box::new)))
                }));
            }
            Action::RecordStep(step, ticks_ms) => {
                (ticks_ms.into_iter()).for_each(|tick_ms| chain.record_step(step, tick_ms));
            }
            Action::ChargeSignatureChecks(count) => node.charge_signature_checks(count),
            Action::Consensus(action) => {
                let consensus = self
                    .consensus
                    .as_ref()
                    .expect("join_consensus started the validator");
                self.completions.extend(consensus.start_action(action));
            }
        }
    }
}

async fn fetch_update(chain: Arc<Chain>, request: UpdateRequest) -> Event {
    let (node, provider) = (&chain.node, request.provider);
    let message = ProviderRequest::Update {
        height: request.height,
        block_hash: request.block_hash,
        is_subscribing: matches!(
            request.purpose,
            UpdatePurpose::Subscription {
                is_subscribing: true,
                ..
            }
        ),
    };
    let response: Option<Update> = (node.request(
        provider,
        Channel::Provider,
        message,
        Duration::from_millis(TIMING.block_response_timeout_ms),
    ))
    .await;
    if let Some(update) = &response {
        (chain.wait_reasons.lock()).record_report(
            provider,
            update.wait_reason,
            node.monotonic_ms(),
        );
    }
    Event::UpdateFetched(request, response.map(Box::new))
}
