//! The outputs of the machine. The driver starts them in order.

use bytes::Bytes;
use rubicon_master::OwnerEvent;
use rubicon_network::Channel;
use rubicon_runtime::Priority;
use rubicon_types::NodeId;

use super::event::Event;

/// Signing or verification that is too long for the machine's task. It has no side effects.
pub(crate) type Job = Box<dyn FnOnce() -> Event + Send>;

pub(crate) enum Action {
    /// Sends a copy directly to each recipient.
    Send(Channel, Vec<NodeId>, Bytes),
    /// Sends to the recipients through relays, if they are many.
    Multicast(Channel, Vec<NodeId>, Bytes),
    /// Runs the job on a compute thread, and passes its result to the machine.
    Compute(Priority, Job),
    NotifyOwner(OwnerEvent),
    /// Records that a step of the path to finality is done, for a block of each of these ticks.
    RecordStep(&'static str, Vec<u64>),
}
