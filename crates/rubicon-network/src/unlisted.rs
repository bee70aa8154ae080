//! One connection from a process that the topology does not list.
//!
//! A process that has missed several epochs may know no running member, while the current members
//! know it and dial it. It can ask such a dialer for data that proves itself. Anyone can be that
//! dialer, so it is known only as [`UNLISTED_NODE`], and can send nothing but awaited responses.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rubicon_types::{NodeId, PublicKey};
use tokio::sync::oneshot;

use crate::frame::{Frame, FrameKind};
use crate::link::Peer;
use crate::transport::PeerAddress;

/// The recipient of requests to the [`UnlistedPeer`], whichever id that has claimed.
pub const UNLISTED_NODE: NodeId = NodeId(NodeId::FIRST_JOINED.0 - 2);

/// Keeps the connection of an unlisted dialer open until it is dropped.
#[must_use]
pub struct UnlistedPeer(Arc<Peer>);

impl Drop for UnlistedPeer {
    fn drop(&mut self) {
        self.0.close_links();
    }
}

#[derive(Default)]
pub(crate) struct UnlistedSlot(Mutex<SlotState>);

#[derive(Default)]
struct SlotState {
    acceptor: Option<oneshot::Sender<UnlistedPeer>>,
    peer: Weak<Peer>,
}

impl UnlistedSlot {
    /// Admits one dialer, unless the returned receiver is dropped first.
    pub(crate) fn open(&self) -> oneshot::Receiver<UnlistedPeer> {
        let (sender, receiver) = oneshot::channel();
        self.0.lock().acceptor = Some(sender);
        receiver
    }

    pub(crate) fn is_open(&self) -> bool {
        (self.0.lock().acceptor.as_ref()).is_some_and(|acceptor| !acceptor.is_closed())
    }

    pub(crate) fn get_peer(&self) -> Option<Arc<Peer>> {
        self.0.lock().peer.upgrade()
    }

    pub(crate) fn is_awaited_response(&self, frame: &Frame) -> bool {
        let lane = frame.channel.get_lane();
        matches!(frame.kind, FrameKind::Response | FrameKind::Refusal)
            && (self.get_peer())
                .is_some_and(|peer| peer.get_link(lane).has_request(frame.request_id))
    }

    /// If the slot is open, fills it with a new peer, which `add_connection` connects.
    pub(crate) fn admit_dialer(&self, public_key: PublicKey, add_connection: impl FnOnce(&Peer)) {
        let mut state = self.0.lock();
        let Some(acceptor) = state.acceptor.take() else {
            return;
        };
        // Without an address, the peer is never reached by a dial.
        let peer = Peer::new(PeerAddress {
            id: UNLISTED_NODE,
            public_key,
            host_and_port: String::new(),
        });
        add_connection(&peer);
        state.peer = Arc::downgrade(&peer);
        let _ = acceptor.send(UnlistedPeer(peer));
    }
}

#[cfg(test)]
mod tests {
    use rubicon_runtime::{SimulatedProcess, simulate};

    use super::*;
    use crate::{Channel, link::LinkHost, simulated::Fabric};

    #[test]
    fn unsolicited_response_is_rejected_so_that_its_sender_is_slowed_down() {
        simulate(1, |context| async move {
            let runtime = SimulatedProcess::start(&context).runtime();
            let endpoint = Fabric::new(2).start_node(&runtime, NodeId(0)).endpoint;
            let results = [NodeId(1), UNLISTED_NODE].map(|sender| {
                let frame = Frame::new(FrameKind::Response, Channel::Epoch, "late".into());
                endpoint.handle_frame(sender, frame).is_ok()
            });
            assert_eq!(results, [true, false]);
        });
    }
}
