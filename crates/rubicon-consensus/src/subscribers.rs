//! The followers to which a provider pushes each final block.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_master::{FinalMasterBlock, TIMING};
use rubicon_network::{Channel, Network};
use rubicon_runtime::Runtime;
use rubicon_types::{MonotonicMs, NodeId, encode};

/// When each subscription ends. The topology bounds the size.
#[derive(Default)]
pub(crate) struct Subscribers(Mutex<BTreeMap<NodeId, MonotonicMs>>);

impl Subscribers {
    pub fn renew_subscription(&self, runtime: &Runtime, subscriber: NodeId) {
        let expiry_ms = runtime.monotonic_ms() + TIMING.subscription_duration_ms;
        self.0.lock().insert(subscriber, expiry_ms);
    }

    pub fn push_block(&self, runtime: &Runtime, network: &Network, block: &FinalMasterBlock) {
        let (mut expiries_ms, now_ms) = (self.0.lock(), runtime.monotonic_ms());
        expiries_ms.retain(|_, expiry_ms| *expiry_ms > now_ms);
        if expiries_ms.is_empty() {
            return;
        }
        let payload = Bytes::from(encode(block));
        for &subscriber in expiries_ms.keys() {
            network.send(subscriber, Channel::FinalBlock, payload.clone());
        }
    }
}
