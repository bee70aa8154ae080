//! One connection from a process that the topology does not list.
//!
//! A process that has missed several epochs may know no running member, while the current members
//! know it and dial it. It can ask such a dialer for data that proves itself. Anyone can be that
//! dialer, so it is known only as [`UNLISTED_NODE`], and can send nothing but awaited responses.
//! Clients take turns, so a client that dials more often does not get the slot more often.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rubicon_types::{MonotonicUs, NodeId, PublicKey};
use tokio::sync::oneshot;

use crate::Lane;
use crate::connection::Direction;
use crate::frame::{Frame, FrameKind};
use crate::link::{LinkHost, Peer};
use crate::transport::{PeerAddress, RecordStream};

/// How long after an admission other clients can compete for the next one. It exceeds the time for
/// which a silent dialer keeps the slot.
const CANDIDACY_DURATION_US: u64 = 10_000_000;
/// Below the 3.5 s after which a dialer closes a connection without replies.
const CANDIDATE_LIFETIME_US: u64 = 2_000_000;
const MAX_REMEMBERED_CLIENTS: usize = 1_024;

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

/// The connection of a dialer that has proved its key.
pub(crate) struct UnlistedDialer {
    /// See [`get_client_prefix`](rubicon_runtime::socket::get_client_prefix).
    pub(crate) client: IpAddr,
    pub(crate) public_key: PublicKey,
    pub(crate) stream: RecordStream,
    pub(crate) connected_at_us: MonotonicUs,
}

#[derive(Default)]
pub(crate) struct UnlistedSlot(Mutex<SlotState>);

#[derive(Default)]
struct SlotState {
    acceptor: Option<oneshot::Sender<UnlistedDialer>>,
    peer: Weak<Peer>,
    /// The clients that have had the slot, the most recent first.
    admitted_clients: VecDeque<IpAddr>,
    /// The dialer that gets the slot next. Its connection is not read until then.
    candidate: Option<UnlistedDialer>,
    accepts_candidates_until_us: MonotonicUs,
}

impl SlotState {
    /// How many other clients have had the slot since `client`.
    fn get_priority(&self, client: IpAddr) -> usize {
        (self.admitted_clients.iter())
            .position(|admitted| *admitted == client)
            .unwrap_or(usize::MAX)
    }

    fn accepts_client(&mut self, client: IpAddr, now_us: MonotonicUs) -> bool {
        self.acceptor.take_if(|acceptor| acceptor.is_closed());
        self.drop_expired_candidate(now_us);
        let priority = self.get_priority(client);
        let is_preferred = match &self.candidate {
            None => priority > 0,
            // The same client renews its connection before that expires.
            Some(other) if other.client == client => {
                now_us > other.connected_at_us + CANDIDATE_LIFETIME_US / 2
            }
            Some(other) => priority > self.get_priority(other.client),
        };
        self.acceptor.is_some() || (now_us < self.accepts_candidates_until_us && is_preferred)
    }

    fn drop_expired_candidate(&mut self, now_us: MonotonicUs) {
        (self.candidate).take_if(|dialer| now_us > dialer.connected_at_us + CANDIDATE_LIFETIME_US);
    }
}

impl UnlistedSlot {
    /// Yields the candidate, or else the next dialer.
    pub(crate) fn open(&self, now_us: MonotonicUs) -> oneshot::Receiver<UnlistedDialer> {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.0.lock();
        state.drop_expired_candidate(now_us);
        match state.candidate.take() {
            Some(dialer) => drop(sender.send(dialer)),
            None => state.acceptor = Some(sender),
        }
        receiver
    }

    pub(crate) fn accepts_client(&self, client: IpAddr, now_us: MonotonicUs) -> bool {
        self.0.lock().accepts_client(client, now_us)
    }

    /// Passes `dialer` to the receiver of [`Self::open`], or makes it the candidate, or drops it.
    pub(crate) fn offer_dialer(&self, dialer: UnlistedDialer) {
        let mut state = self.0.lock();
        if state.accepts_client(dialer.client, dialer.connected_at_us) {
            match state.acceptor.take() {
                Some(acceptor) => drop(acceptor.send(dialer)),
                None => state.candidate = Some(dialer),
            }
        }
    }

    /// Closes the candidate's connection, so that it can dial again as a listed peer.
    pub(crate) fn drop_candidate(&self) {
        self.0.lock().candidate = None;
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

    /// Fills the slot with `dialer`, and starts its connection.
    pub(crate) fn admit_dialer(
        &self,
        endpoint: &Arc<impl LinkHost>,
        dialer: UnlistedDialer,
    ) -> UnlistedPeer {
        // Without an address, the peer is never reached by a dial.
        let peer = Peer::new(PeerAddress {
            id: UNLISTED_NODE,
            public_key: dialer.public_key,
            host_and_port: String::new(),
        });
        let mut state = self.0.lock();
        state.peer = Arc::downgrade(&peer);
        (state.admitted_clients).retain(|client| *client != dialer.client);
        state.admitted_clients.truncate(MAX_REMEMBERED_CLIENTS - 1);
        state.admitted_clients.push_front(dialer.client);
        state.accepts_candidates_until_us =
            endpoint.runtime().monotonic_us() + CANDIDACY_DURATION_US;
        drop(state);
        (peer.get_link(Lane::Control)).add_connection(endpoint, Direction::Accepted, dialer.stream);
        UnlistedPeer(peer)
    }
}

#[cfg(test)]
mod tests {
    use rubicon_runtime::{SimulatedProcess, simulate};

    use super::*;
    use crate::{Channel, simulated::Fabric};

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
