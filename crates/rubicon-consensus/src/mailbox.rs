//! The queue through which other tasks reach the machine.

use commonware_cryptography::blake3::Digest;
use rubicon_master::{OwnerEvent, VoteSigner};
use tokio::sync::{mpsc, oneshot};

use crate::machine::{CallId, Event, Reply};

const MAX_QUEUED_INPUTS: usize = 4096;

pub(crate) enum Input {
    Event(Event),
    /// An event that the driver gives a [`CallId`], and the receiver of its reply.
    Call(Box<dyn FnOnce(CallId) -> Event + Send>, Caller),
    /// The receiver of this collator's [`OwnerEvent`]s from now on.
    OwnerSubscribed(mpsc::Sender<OwnerEvent>),
    /// This verifier votes for shard blocks from now on, in each epoch in which it is a member.
    VoterStarted(Box<VoteSigner>),
}

/// Waits for a [`Reply`], in the type that the engine needs.
pub(crate) enum Caller {
    Verdict(oneshot::Sender<bool>),
    Proposal(oneshot::Sender<Digest>),
}

impl Caller {
    pub fn is_cancelled(&self) -> bool {
        match self {
            Self::Verdict(sender) => sender.is_closed(),
            Self::Proposal(sender) => sender.is_closed(),
        }
    }

    pub fn send_reply(self, reply: Reply) {
        match (self, reply) {
            (Self::Verdict(sender), Reply::Verdict(verdict)) => drop(sender.send(verdict)),
            (Self::Proposal(sender), Reply::Proposal(hash)) => drop(sender.send(Digest(hash.0))),
            _ => unreachable!("{reply:?} does not have the type of its call"),
        }
    }
}

#[derive(Clone)]
pub(crate) struct Mailbox(mpsc::Sender<Input>);

impl Mailbox {
    pub fn new() -> (Self, mpsc::Receiver<Input>) {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_INPUTS);
        (Self(sender), receiver)
    }

    /// Drops `input` if the queue is full. That can cost a view or a tick, but not safety.
    pub fn send_input(&self, input: Input) {
        if let Err(mpsc::error::TrySendError::Full(_)) = self.0.try_send(input) {
            tracing::warn!(MAX_QUEUED_INPUTS, "master chain event dropped");
        }
    }

    /// Like [`Self::send_input`].
    pub fn send_event(&self, event: impl Into<Event>) {
        self.send_input(Input::Event(event.into()));
    }

    /// Waits for space in the queue.
    pub async fn deliver_event(&self, event: Event) {
        drop(self.0.send(Input::Event(event)).await);
    }

    /// Waits for space in the queue, and returns the receiver of the reply. Dropping that cancels the call.
    pub async fn start_call<T, E: Into<Event>>(
        &self,
        create_caller: fn(oneshot::Sender<T>) -> Caller,
        create_event: impl FnOnce(CallId) -> E + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        let input = Input::Call(
            Box::new(|call| create_event(call).into()),
            create_caller(sender),
        );
        drop(self.0.send(input).await);
        receiver
    }

    /// Makes a call, and waits for its [`Reply::Verdict`].
    pub async fn request_verdict(
        &self,
        create_event: impl FnOnce(CallId) -> Event + Send + 'static,
    ) -> bool {
        self.start_call(Caller::Verdict, create_event).await.await == Ok(true)
    }
}
