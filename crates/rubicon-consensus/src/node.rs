//! What every task of the service needs: the runtime, the network and the validator set.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_master::{FinalityVerifier, MasterBlock};
use rubicon_network::{Channel, Network};
use rubicon_runtime::Runtime;
use rubicon_types::{decode, encode};
use tokio::sync::{oneshot, watch};

use crate::{mailbox::Mailbox, members::Members};

/// How long a response with blocks is still used. See [`Node::run_fetch`].
pub(crate) const FETCH_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct Node {
    pub runtime: Runtime,
    pub network: Network,
    pub members: Arc<Members>,
    pub mailbox: Mailbox,
    /// Also holds the epochs after that of `members`, whose blocks this process does not accept.
    pub known_epochs: FinalityVerifier,
    /// Set once the start of a later epoch is durable.
    pub has_epoch_ended: watch::Sender<bool>,
    /// Why this program cannot run the next epoch, once a quorum has approved such a one.
    pub upgrade_reason: watch::Sender<Option<String>>,
}

impl Node {
    pub fn new(runtime: Runtime, network: Network, members: Members, mailbox: Mailbox) -> Self {
        let known_epochs = FinalityVerifier::new(&members.genesis);
        known_epochs
            .add_epoch_starts(&members.finality.list_epoch_starts())
            .expect("finality has verified these starts");
        network.set_epoch(members.epoch.number());
        Self {
            runtime,
            network,
            members: Arc::new(members),
            mailbox,
            known_epochs,
            has_epoch_ended: watch::Sender::new(false),
            upgrade_reason: watch::Sender::new(None),
        }
    }

    /// A monotonic clock for timeouts.
    pub fn monotonic_ms(&self) -> u64 {
        self.runtime.monotonic_us() / 1000
    }

    pub async fn sleep_ms(&self, duration_ms: u64) {
        self.runtime.sleep(Duration::from_millis(duration_ms)).await;
    }

    /// Records that `step` of the path from the tick at `tick_ms` to finality is done.
    pub fn record_step(&self, step: &'static str, tick_ms: u64) {
        metrics::histogram!("rubicon_tick_step_seconds", "step" => step)
            .record(self.runtime.now_ms().saturating_sub(tick_ms) as f64 / 1e3);
    }

    /// Records `step` once for each header of `block`, so that a block for stragglers weighs less.
    pub fn record_block_step(&self, step: &'static str, block: &MasterBlock) {
        for entry in &block.headers {
            self.record_step(step, entry.header.chain_time_ms);
        }
    }

    pub fn is_reachable(&self, validator: u16) -> bool {
        self.network.is_reachable(self.members.get_node(validator))
    }

    /// Selects a random validator, preferring a reachable one other than the local process.
    pub fn select_peer(&self) -> u16 {
        self.select_substitute(None)
    }

    /// Like [`Self::select_peer`], but also avoids `failed_peer`, which may still count as reachable.
    pub fn select_substitute(&self, failed_peer: Option<u16>) -> u16 {
        let is_usable = |peer| Some(peer) != failed_peer && self.is_reachable(peer);
        self.members
            .select_peer(self.runtime.random_u64(), is_usable)
    }

    pub fn send(&self, validator: u16, channel: Channel, message: &impl BorshSerialize) {
        self.network.send(
            self.members.get_node(validator),
            channel,
            encode(message).into(),
        );
    }

    pub fn send_to_each(
        &self,
        validators: &[u16],
        channel: Channel,
        message: &impl BorshSerialize,
    ) {
        for &validator in validators {
            self.send(validator, channel, message);
        }
    }

    /// Sends `message` to every validator, the local one included.
    pub fn broadcast(&self, channel: Channel, message: &impl BorshSerialize) {
        self.network.multicast(
            &self.members.validator_nodes,
            channel,
            encode(message).into(),
        );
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

    /// Runs `fetch` as a task, and waits up to `retry_delay` for its result. The caller can then
    /// try another peer, while a response that is large or on a slow link still takes effect.
    pub async fn run_fetch<T: Send + 'static>(
        &self,
        retry_delay: Duration,
        fetch: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        (self.runtime).spawn(
            "master_fetch",
            async move { drop(sender.send(fetch.await)) },
        );
        self.runtime.timeout(retry_delay, receiver).await?.ok()
    }
}
