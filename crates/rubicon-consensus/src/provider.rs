//! A validator's service to followers and lagging peers: subscriptions and final blocks.

use std::sync::Arc;

use futures::{StreamExt, stream};
use rubicon_master::FinalMasterBlock;
use rubicon_network::{Channel, Requests, Responder};
use rubicon_types::{Hash, NodeId, decode, encode};

use crate::{
    ancestry::read_ancestor,
    committed::CommittedChain,
    message::{ProviderRequest, Update},
};

/// An update ends before the block that would exceed this size, unless that is its first.
const MAX_UPDATE_BYTES: usize = 2 << 20;
const MAX_CONCURRENT_REQUESTS: usize = 32;

struct Provider {
    chain: Arc<CommittedChain>,
}

pub(crate) fn start_providing(chain: &Arc<CommittedChain>) {
    let provider = Provider {
        chain: Arc::clone(chain),
    };
    let requests = chain.network.serve(Channel::Provider);
    chain
        .runtime
        .spawn("master_serve", provider.serve_requests(requests));
}

impl Provider {
    async fn serve_requests(self, mut requests: Requests) {
        let requests = stream::unfold(&mut requests, |requests| async {
            Some((requests.recv().await?, requests))
        });
        requests
            .for_each_concurrent(MAX_CONCURRENT_REQUESTS, |(origin, payload, responder)| {
                self.handle_request(origin, decode(&payload).ok(), responder)
            })
            .await;
    }

    async fn handle_request(
        &self,
        origin: NodeId,
        request: Option<ProviderRequest>,
        responder: Responder,
    ) {
        if let Some(evidence) = self.chain.get_fork_evidence() {
            return (self.chain.network).send(origin, Channel::Fork, evidence.encode().into());
        }
        let response = match request {
            Some(ProviderRequest::Update {
                height,
                block_hash,
                is_subscribing,
            }) => {
                if is_subscribing {
                    self.chain
                        .subscribers
                        .renew_subscription(&self.chain.runtime, origin);
                }
                encode(&self.create_update(height, block_hash).await)
            }
            Some(ProviderRequest::Block { height }) => encode(&self.chain.read_block(height).await),
            Some(ProviderRequest::Ancestor {
                height,
                min_head_height,
            }) => {
                let ancestor = read_ancestor(&self.chain, height).await;
                encode(&ancestor.filter(|_| self.chain.get_height() >= min_head_height))
            }
            None => return,
        };
        responder.respond(response.into());
    }

    async fn create_update(&self, requester_height: u64, requester_hash: Hash) -> Update {
        let is_synced = self.chain.is_synced();
        let head = self.chain.get_head();
        let height = head.state.height;
        // No state from before an upgrade leads to its blocks.
        let precedes_upgrade = (self.chain.epochs.entered.find_upgrade_epoch())
            .is_some_and(|epoch| requester_height <= epoch.parent_height);
        let blocks: Option<Vec<_>> =
            if precedes_upgrade || height.saturating_sub(requester_height) > Update::MAX_BLOCKS {
                None
            } else {
                (requester_height..height)
                    .map(|parent_height| self.chain.get_cached_block(parent_height + 1))
                    .collect()
            };
        let has_blocks = blocks.as_ref().is_some_and(|blocks| !blocks.is_empty());
        let common_block = match has_blocks || requester_hash == head.state.block_hash {
            true => None,
            false => self.chain.read_block(requester_height.min(height)).await,
        };
        Update {
            common_block,
            is_synced,
            wait_reason: self.chain.get_wait_reason(),
            height,
            checkpoint: head.create_checkpoint().filter(|_| blocks.is_none()),
            blocks: truncate_blocks(blocks.unwrap_or_default()),
        }
    }
}

/// Keeps an update within the limit of a message. The requester asks again for the rest.
fn truncate_blocks(mut blocks: Vec<Arc<FinalMasterBlock>>) -> Vec<Arc<FinalMasterBlock>> {
    let mut total_bytes = 0;
    let is_within_limit = |block: &&Arc<FinalMasterBlock>| {
        total_bytes += borsh::object_length(block).expect("a block can be encoded");
        total_bytes <= MAX_UPDATE_BYTES
    };
    let block_count = blocks.iter().take_while(is_within_limit).count();
    blocks.truncate(block_count.max(1));
    blocks
}
