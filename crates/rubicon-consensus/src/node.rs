//! What every task of one epoch needs: the runtime, the network and the validator set.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_master::ProvenBlock;
use rubicon_network::{Channel, Network};
use rubicon_runtime::Runtime;
use rubicon_types::{MonotonicMs, decode, encode};

use crate::{
    machine::{Event, Now},
    mailbox::Mailbox,
    members::Members,
    message::PeerRequest,
};

/// What the simulation charges for one Ed25519 signature in a batch.
const SIGNATURE_COST_US: u64 = 22;

pub(crate) struct Node {
    /// Its tasks end with the epoch.
    pub runtime: Runtime,
    pub network: Network,
    pub members: Arc<Members>,
    pub mailbox: Mailbox,
}

impl Node {
    /// A monotonic clock for timeouts.
    pub fn monotonic_ms(&self) -> MonotonicMs {
        self.runtime.monotonic_ms()
    }

    pub fn read_clocks(&self) -> Now {
        Now {
            chain_ms: self.runtime.now_ms(),
            monotonic_ms: self.monotonic_ms(),
        }
    }

    pub fn charge_signature_checks(&self, signature_count: usize) {
        (self.runtime).charge_cpu_time(signature_count as u64 * SIGNATURE_COST_US);
    }

    pub async fn sleep_ms(&self, duration_ms: u64) {
        self.runtime.sleep(Duration::from_millis(duration_ms)).await;
    }

    pub fn is_reachable(&self, validator: u16) -> bool {
        self.network.is_reachable(self.members.get_node(validator))
    }

    /// Selects a random validator, preferring a reachable one other than the local process.
    pub fn select_peer(&self) -> u16 {
        (self.members).select_peer(self.runtime.random_u64(), |peer| self.is_reachable(peer))
    }

    /// Returns `None` if the request fails or the response is malformed.
    pub async fn request<T: BorshDeserialize>(
        &self,
        validator: u16,
        channel: Channel,
        request: impl BorshSerialize,
        timeout: Duration,
    ) -> Option<T> {
        let (node, payload) = (self.members.get_node(validator), encode(&request).into());
        let response = self.network.request(node, channel, payload, timeout).await;
        decode(&response.ok()?).ok()
    }

    /// Returns `None` if the request fails, or the validator `peer` runs another epoch.
    pub async fn request_peer<T: BorshDeserialize>(
        &self,
        peer: u16,
        request: PeerRequest,
        timeout: Duration,
    ) -> Option<T> {
        let request = (self.members.epoch.number(), request);
        self.request(peer, Channel::ValidatorRequest, request, timeout)
            .await
    }

    /// Returns whether the verified `block` is on this chain. If it proves a fork, the process halts.
    pub async fn observe_block(&self, block: ProvenBlock) -> bool {
        (self
            .mailbox
            .request_verdict(|call| Event::BlockProved(call, Box::new(block))))
        .await
    }

    /// Advances the head toward that of `provider`. Returns whether, within `timeout`, that provider
    /// has shown that it is synced and not behind, and proved the height that it claimed.
    pub async fn request_update(&self, provider: u16, timeout: Duration) -> bool {
        let verdict =
            (self.mailbox).request_verdict(move |call| Event::UpdateRequested(call, provider));
        self.runtime.timeout(timeout, verdict).await == Some(true)
    }
}
