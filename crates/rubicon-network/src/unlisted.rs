//! One connection from a process that the topology does not list.
//!
//! A process that has missed several epochs may know no running member, while the current members
//! know it and dial it. It can ask such a dialer for data that proves itself. Anyone can be that
//! dialer, so it is known only as [`UNLISTED_NODE`], and can send nothing but responses.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rubicon_types::{NodeId, PublicKey};
use tokio::sync::oneshot;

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
