//! The queue through which other tasks reach the machine.

use rubicon_master::OwnerEvent;
use tokio::sync::mpsc;

use crate::machine::Event;

const MAX_QUEUED_INPUTS: usize = 4096;

pub(crate) enum Input {
    Event(Event),
    /// The receiver of this collator's [`OwnerEvent`]s from now on.
    OwnerSubscribed(mpsc::Sender<OwnerEvent>),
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

    pub fn send_event(&self, event: Event) {
        self.send_input(Input::Event(event));
    }
}
