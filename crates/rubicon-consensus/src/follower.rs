//! Following the chain through a provider: a validator that pushes its final blocks.

use std::{sync::Arc, time::Duration};

use rubicon_master::{FinalMasterBlock, ProvenBlock};
use rubicon_network::{Channel, Inbox};
use rubicon_runtime::Priority;
use rubicon_types::{Hash, Role, TICK_MS, Topology, decode};

use crate::{
    ancestry::fetch_ancestor,
    chain::Chain,
    leader_feed::receive_leader_messages,
    message::{Checkpoint, ProviderRequest, Update},
    node::FETCH_TIMEOUT,
    provider::SUBSCRIPTION_DURATION_MS,
};

const RENEWAL_INTERVAL_MS: u64 = SUBSCRIPTION_DURATION_MS / 3;
/// Without a new block for this long, the follower also subscribes to another provider.
const PROVIDER_TIMEOUT_MS: u64 = TICK_MS + 100;
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_millis(300);
/// Allows for a slow link or a loaded provider when the response may hold a checkpoint.
const SYNC_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) fn start_following(chain: &Arc<Chain>, topology: &Topology) {
    let node = &chain.node;
    let local_id = node.network.local_id();
    let provider = match topology.nodes[local_id.index()].role {
        Role::Verifier { validator, .. } => validator,
        _ => {
            let [low, high, ..] = Hash::of_value("rubicon/master-provider", &local_id).0;
            u16::from_le_bytes([low, high]) % node.members.validator_nodes.len() as u16
        }
    };
    let inbox = node.network.register(Channel::FinalBlock);
    let runtime = &node.runtime;
    runtime.spawn("master_receive", receive_blocks(Arc::clone(chain), inbox));
    if node.members.collator_nodes.contains(&local_id) {
        let inbox = node.network.register(Channel::Leader);
        runtime.spawn(
            "master_leader_feed",
            receive_leader_messages(Arc::clone(chain), inbox),
        );
    }
    runtime.spawn(
        "master_subscribe",
        maintain_subscription(Arc::clone(chain), provider),
    );
}

async fn receive_blocks(chain: Arc<Chain>, mut inbox: Inbox) {
    while let Some((origin, payload)) = inbox.recv().await {
        let Some(provider) = chain.node.members.find_validator(origin) else {
            continue;
        };
        let Ok(block) = decode::<Arc<FinalMasterBlock>>(&payload) else {
            continue;
        };
        let is_ahead = block.block.height > chain.get_height() + 1;
        let is_accepted = match is_ahead {
            true => accept_block(&chain, &block, Priority::Consensus).await,
            false => append_block(&chain, block).await,
        };
        if !is_accepted && !chain.is_halted() {
            (chain.node.network).mute(origin, Channel::FinalBlock, "invalid final block");
        } else if is_accepted && is_ahead {
            request_update(&chain, provider, false, RETRY_DELAY).await;
        }
    }
}

/// Keeps a subscription to `preferred_provider`, or to a substitute while that one fails.
async fn maintain_subscription(chain: Arc<Chain>, preferred_provider: u16) {
    let node = &chain.node;
    let (mut provider, mut last_asked) = (preferred_provider, preferred_provider);
    let (mut height, mut progress_at_ms) = (0, node.monotonic_ms());
    let (mut renew_at_ms, mut switch_at_ms) = (0, 0);
    while !chain.is_halted() {
        let now_ms = node.monotonic_ms();
        if chain.get_height() > height {
            (height, progress_at_ms) = (chain.get_height(), now_ms);
        }
        let is_silent = now_ms >= (progress_at_ms + PROVIDER_TIMEOUT_MS).max(switch_at_ms);
        let mut needs_substitute = is_silent || !node.is_reachable(provider);
        if !needs_substitute && now_ms >= renew_at_ms {
            renew_at_ms = now_ms + RENEWAL_INTERVAL_MS;
            needs_substitute = !subscribe(&chain, provider).await;
            if !needs_substitute
                && provider != preferred_provider
                && node.is_reachable(preferred_provider)
                && subscribe(&chain, preferred_provider).await
            {
                provider = preferred_provider;
            }
            last_asked = provider;
        }
        if needs_substitute {
            // After another validator has failed, `provider` is a candidate again.
            let candidate = node.select_substitute(Some(last_asked));
            last_asked = candidate;
            if subscribe(&chain, candidate).await {
                tracing::debug!(provider, candidate, "master provider replaced");
                provider = candidate;
                switch_at_ms = node.monotonic_ms() + PROVIDER_TIMEOUT_MS / 2;
            } else {
                renew_at_ms = 0;
            }
        }
        node.runtime.sleep(CHECK_INTERVAL).await;
    }
}

/// Returns whether `provider` accepted the subscription and is up to date.
async fn subscribe(chain: &Arc<Chain>, provider: u16) -> bool {
    let retry_delay = if chain.is_synced() {
        RETRY_DELAY
    } else {
        SYNC_RETRY_DELAY
    };
    let is_current = request_update(chain, provider, true, retry_delay).await;
    if is_current {
        chain.mark_synced();
    }
    is_current
}

/// Advances `chain` toward the head of `provider`. Returns whether, within `retry_delay`, that
/// provider has shown that it is synced and not behind, and proved the height that it claimed.
pub(crate) async fn request_update(
    chain: &Arc<Chain>,
    provider: u16,
    is_subscribing: bool,
    retry_delay: Duration,
) -> bool {
    let fetch = fetch_update(Arc::clone(chain), provider, is_subscribing);
    chain.node.run_fetch(retry_delay, fetch).await == Some(true)
}

async fn fetch_update(chain: Arc<Chain>, provider: u16, is_subscribing: bool) -> bool {
    let (node, state) = (&chain.node, chain.get_head().state);
    let height = state.height;
    let request = ProviderRequest::Update {
        height,
        block_hash: state.block_hash,
        is_subscribing,
    };
    let response = node.request::<Update>(provider, Channel::Provider, request, FETCH_TIMEOUT);
    let Some(update) = response.await else {
        return false;
    };
    (chain.wait_reasons.lock()).record_report(provider, update.wait_reason, node.monotonic_ms());
    let common_height = (update.common_block.as_ref()).map(|block| block.block.height);
    for block in update.common_block.into_iter().chain(update.blocks) {
        if !append_block(&chain, block).await {
            return false;
        }
    }
    if let Some(checkpoint) = update.checkpoint
        && checkpoint.state.is_result_of(&checkpoint.block.block)
        && checkpoint.state.has_epoch_config(&node.members.finality)
        && accept_block(&chain, &checkpoint.block, Priority::Consensus).await
    {
        skip_ahead(&chain, provider, checkpoint, common_height == Some(height)).await;
    }
    update.is_synced && (height..=chain.get_height()).contains(&update.height)
}

/// Commits a verified `checkpoint` if it descends from the head. The provider's copy of the head
/// shows that if `has_common_head`, and otherwise a validator's summary of it. Only if none has one
/// do the outages that the two states list decide.
async fn skip_ahead(chain: &Chain, provider: u16, checkpoint: Checkpoint, has_common_head: bool) {
    let height = chain.get_height();
    if height == 0 || has_common_head {
        return chain.commit(checkpoint);
    }
    if let Some(ancestor) = fetch_ancestor(chain, provider, height, checkpoint.state.height).await {
        if chain.observe_block(ancestor) {
            chain.commit(checkpoint);
        }
        return;
    }
    if checkpoint.state.outages.covers_height(height) {
        return chain.commit(checkpoint);
    }
    tracing::error!(
        height,
        "the chain is too far ahead to show that it extends this height; empty the data directory to join it"
    );
}

/// Verifies a block up to the child of the head, and commits that child. Returns whether the chain
/// contains the block.
pub(crate) async fn append_block(chain: &Chain, block: Arc<FinalMasterBlock>) -> bool {
    let (node, parent) = (&chain.node, chain.get_head().state);
    let known = chain.get_cached_block(block.block.height);
    if known.is_some_and(|known| known.block == block.block) {
        return true;
    }
    if !accept_block(chain, &block, Priority::Consensus).await {
        return false;
    }
    if block.block.height <= parent.height {
        return true;
    }
    let state = node
        .members
        .apply_block(&parent, &block.block)
        .map(Arc::new);
    state
        .map(|state| chain.commit(Checkpoint { block, state }))
        .inspect_err(|error| tracing::warn!(%error, "final master block does not extend the head"))
        .is_ok()
}

/// Whether a peer's `block` has a valid proof and conflicts with no known block.
pub(crate) async fn accept_block(
    chain: &Chain,
    block: &Arc<FinalMasterBlock>,
    priority: Priority,
) -> bool {
    let node = &chain.node;
    let (verifier, height, block) = (
        node.members.finality.clone(),
        block.block.height,
        Arc::clone(block),
    );
    let verify = move || {
        let block = ProvenBlock::from(&*block);
        (verifier.verify_proof(&block.summary, &block.finality)).map(|()| block)
    };
    let result = node.runtime.compute(priority, verify).await;
    result
        .inspect_err(|error| tracing::warn!(height, %error, "master block refused"))
        .is_ok_and(|block| chain.observe_block(block))
}
