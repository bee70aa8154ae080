//! The task that runs the [`MasterMachine`]: it passes on events, and starts the actions.

use std::{
    collections::BTreeSet,
    future::poll_fn,
    sync::Arc,
    task::{self, Poll},
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream, FuturesUnordered},
};
use rubicon_master::OwnerEvent;
use rubicon_network::Channel;
use tokio::sync::mpsc;

use crate::{
    chain::Chain,
    machine::{Action, Event, MasterMachine, Now},
    mailbox::Input,
};

/// The most inputs that one source supplies before the others have a turn and the machine decides.
const MAX_BATCH_SIZE: usize = 64;
/// The network does not announce a change of reachability, so it is sampled within these intervals.
const MIN_SAMPLE_INTERVAL_MS: u64 = 5;
const MAX_SAMPLE_INTERVAL_MS: u64 = 100;

pub(crate) struct Driver {
    chain: Arc<Chain>,
    machine: MasterMachine,
    sources: Vec<BoxStream<'static, Input>>,
    /// The started actions. Each ends with an event, or without one.
    completions: FuturesUnordered<BoxFuture<'static, Option<Event>>>,
    owner_events: Option<mpsc::Sender<OwnerEvent>>,
    sampled_at_ms: u64,
    unreachable_validators: BTreeSet<u16>,
}

impl Driver {
    pub fn start(chain: &Arc<Chain>, mut inputs: mpsc::Receiver<Input>) {
        let heads = stream::unfold(chain.watch_state(), |mut states| async {
            states.changed().await.ok().map(|()| ((), states))
        });
        let source = Arc::clone(chain);
        let driver = Self {
            chain: Arc::clone(chain),
            machine: MasterMachine::new(Arc::clone(&chain.node.members), chain.get_head()),
            sources: vec![
                stream::poll_fn(move |task| inputs.poll_recv(task)).boxed(),
                (heads.map(move |()| Input::Event(Event::HeadChanged(source.get_head())))).boxed(),
            ],
            completions: FuturesUnordered::new(),
            owner_events: None,
            sampled_at_ms: 0,
            unreachable_validators: BTreeSet::new(),
        };
        chain.node.runtime.spawn("master_machine", driver.run());
    }

    async fn run(mut self) {
        while !self.chain.is_halted() {
            while let Some(action) = self.machine.poll_action() {
                self.start_action(action);
            }
            let node = &self.chain.node;
            let deadline_ms = self.machine.get_deadline_ms().unwrap_or(u64::MAX);
            let delay_ms = deadline_ms.saturating_sub(node.monotonic_ms());
            let delay = Duration::from_millis(delay_ms.min(MAX_SAMPLE_INTERVAL_MS));
            let mut timer = node.runtime.sleep(delay);
            poll_fn(|task| match self.poll_inputs(task) {
                true => Poll::Ready(()),
                false => timer.poll_unpin(task),
            })
            .await;
            self.sample_reachability();
            self.handle_event(Event::Timeout);
        }
    }

    /// Passes on what has arrived from every source. Returns whether there was anything.
    fn poll_inputs(&mut self, task: &mut task::Context<'_>) -> bool {
        let mut has_input = false;
        while let Poll::Ready(Some(event)) = self.completions.poll_next_unpin(task) {
            has_input = true;
            event.into_iter().for_each(|event| self.handle_event(event));
        }
        // The task's cooperative budget may end before the last source's turn.
        self.sources.rotate_left(1);
        for index in 0..self.sources.len() {
            for _ in 0..MAX_BATCH_SIZE {
                let Poll::Ready(Some(input)) = self.sources[index].poll_next_unpin(task) else {
                    break;
                };
                has_input = true;
                self.handle_input(input);
            }
        }
        has_input
    }

    fn handle_input(&mut self, input: Input) {
        match input {
            Input::Event(event) => self.handle_event(event),
            Input::OwnerSubscribed(sender) => self.subscribe_owner(sender),
        }
    }

    fn handle_event(&mut self, event: Event) {
        let node = &self.chain.node;
        let now = Now {
            chain_ms: node.runtime.now_ms(),
            monotonic_ms: node.monotonic_ms(),
        };
        self.machine.handle_event(now, event);
    }

    /// Acknowledgements are read only while the owners keep up with the events that they cause.
    fn subscribe_owner(&mut self, sender: mpsc::Sender<OwnerEvent>) {
        let channel = Channel::Acknowledgement;
        let inbox = self.chain.node.network.register(channel);
        let inputs = stream::unfold(
            (inbox, sender.clone()),
            move |(mut inbox, sender)| async move {
                drop(sender.reserve().await);
                let (origin, payload) = inbox.recv().await?;
                let event = Event::MessageReceived(channel, origin, payload);
                Some((Input::Event(event), (inbox, sender)))
            },
        );
        self.sources.push(inputs.fuse().boxed());
        self.owner_events = Some(sender);
    }

    fn sample_reachability(&mut self) {
        let node = &self.chain.node;
        if node.monotonic_ms() < self.sampled_at_ms + MIN_SAMPLE_INTERVAL_MS {
            return;
        }
        self.sampled_at_ms = node.monotonic_ms();
        let validators = 0..node.members.validator_nodes.len() as u16;
        let unreachable = BTreeSet::from_iter(validators.filter(|&peer| !node.is_reachable(peer)));
        if unreachable != self.unreachable_validators {
            self.unreachable_validators.clone_from(&unreachable);
            self.handle_event(Event::ReachabilityChanged(unreachable));
        }
    }

    fn start_action(&mut self, action: Action) {
        let node = &self.chain.node;
        match action {
            Action::Send(channel, recipients, payload) => {
                for recipient in recipients {
                    node.network.send(recipient, channel, payload.clone());
                }
            }
            Action::Multicast(channel, recipients, payload) => {
                node.network.multicast(&recipients, channel, payload);
            }
            Action::Compute(priority, job) => {
                let job = node.runtime.compute(priority, job);
                self.completions.push(job.map(Some).boxed());
            }
            Action::NotifyOwner(event) => {
                if let Some(sender) = &self.owner_events
                    && let Err(mpsc::error::TrySendError::Full(event)) = sender.try_send(event)
                {
                    let sender = sender.clone();
                    let send = async move { sender.send(event).await.ok().and(None) };
                    self.completions.push(send.boxed());
                }
            }
            Action::RecordStep(step, ticks_ms) => {
                (ticks_ms.into_iter()).for_each(|tick_ms| node.record_step(step, tick_ms));
            }
        }
    }
}
