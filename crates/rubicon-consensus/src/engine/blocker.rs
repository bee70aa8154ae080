//! Mutes the validators that the engine finds faulty.
//!
//! The engine verifies certificates inline, and reads them before votes. It stays live only if it
//! receives nothing further from the sender of an invalid one. The mute is temporary, because a
//! validator that contradicted itself after losing its disk may be honest again.

use std::{collections::BTreeSet, sync::Arc};

use commonware_actor::Feedback;
use commonware_p2p::{BlockedSubscription, Blocker};
use commonware_utils::{NZUsize, channel::ring, ordered::Set};
use parking_lot::Mutex;
use rubicon_network::{Channel, MUTE_DURATION_MS};

use super::scheme::{Identity, decode_identity, encode_identity};
use crate::node::Node;

#[derive(Clone)]
pub(super) struct MutingBlocker {
    node: Arc<Node>,
    state: Arc<Mutex<BlockerState>>,
}

#[derive(Default)]
struct BlockerState {
    validators: BTreeSet<u16>,
    subscribers: Vec<ring::Sender<Set<Identity>>>,
}

impl BlockerState {
    fn publish_validators(&self) {
        for subscriber in &self.subscribers {
            subscriber.send_lossy(Set::from_iter_dedup(
                self.validators.iter().copied().map(encode_identity),
            ));
        }
    }
}

impl MutingBlocker {
    pub fn new(node: &Arc<Node>) -> Self {
        Self {
            node: Arc::clone(node),
            state: Arc::default(),
        }
    }

    pub fn is_blocked(&self, validator: u16) -> bool {
        self.state.lock().validators.contains(&validator)
    }
}

impl Blocker for MutingBlocker {
    type PublicKey = Identity;

    fn block(&mut self, identity: Identity) -> Feedback {
        let (node, validator) = (&self.node, decode_identity(&identity));
        let (origin, mut state) = (node.members.get_node(validator), self.state.lock());
        if origin == node.network.local_id() || !state.validators.insert(validator) {
            return Feedback::Ok;
        }
        state.publish_validators();
        for channel in [Channel::Consensus, Channel::Resolver] {
            (node.network).mute(origin, channel, "invalid or conflicting consensus message");
        }
        let blocker = self.clone();
        node.runtime.spawn("master_unblock", async move {
            blocker.node.sleep_ms(MUTE_DURATION_MS).await;
            let mut state = blocker.state.lock();
            state.validators.remove(&validator);
            state.publish_validators();
        });
        Feedback::Ok
    }

    fn blocked(&mut self) -> BlockedSubscription<Identity> {
        let (sender, receiver) = ring::channel(NZUsize!(1));
        let mut state = self.state.lock();
        state.subscribers.push(sender);
        state.publish_validators();
        receiver
    }
}
