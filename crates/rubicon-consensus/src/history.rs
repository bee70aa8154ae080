//! Final blocks below the head: fetching them on demand, and filling gaps in a validator's log.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rubicon_master::{FinalMasterBlock, TIMING};
use rubicon_network::Channel;
use rubicon_runtime::Priority;
use rubicon_store::{Location, RecordKey, Store};
use tokio::sync::oneshot;

use crate::{
    chain::Chain,
    machine::verify_block,
    message::ProviderRequest,
    record::{RecordKind, read_record},
};

const DOWNLOAD_RETRY_DELAY: Duration = Duration::from_millis(400);
const RETRY_DELAY_STEP: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);
const BACKFILL_INTERVAL: Duration = Duration::from_secs(2);

/// Reads every intact final master block in a log, by height. For offline tools.
pub async fn read_stored_blocks(
    store: &Store,
    records: &[(RecordKey, Location)],
) -> BTreeMap<u64, Arc<FinalMasterBlock>> {
    let mut blocks = BTreeMap::new();
    for (height, location) in RecordKind::FinalBlock.select_records(records) {
        if let Some(block) = read_record(store, location).await {
            blocks.insert(height, block);
        }
    }
    blocks
}

/// How far a log has come. For offline tools.
#[derive(Clone, Copy, Debug, Default)]
pub struct StoredHeights {
    /// The height of the highest final master block.
    pub final_height: u64,
    /// The height of the highest master block that is final or notarized.
    pub notarized_height: u64,
}

impl StoredHeights {
    /// Reads the heights from the keys of `records`.
    pub fn new(records: &[(RecordKey, Location)]) -> Self {
        let find_height = |kind: RecordKind| {
            let heights = kind.select_records(records).map(|(height, _)| height);
            heights.max().unwrap_or(0)
        };
        let final_height =
            find_height(RecordKind::FinalBlock).max(find_height(RecordKind::Checkpoint));
        Self {
            final_height,
            notarized_height: final_height.max(find_height(RecordKind::Proposal)),
        }
    }
}

/// Waits for the block, and downloads it if necessary. Returns `None` for height 0.
pub(crate) async fn fetch_block(chain: Arc<Chain>, height: u64) -> Option<Arc<FinalMasterBlock>> {
    if height == 0 {
        return None;
    }
    chain.wait_for_height(height).await;
    let mut delay = Duration::ZERO;
    loop {
        if let Some(block) = chain.read_block(height).await {
            return Some(block);
        }
        if let Some(block) = download_block(&chain, height, Priority::Consensus).await {
            return Some(block);
        }
        delay = (delay + RETRY_DELAY_STEP).min(MAX_RETRY_DELAY);
        chain.runtime.sleep(delay).await;
    }
}

/// Requests the block from one random validator, then verifies and stores it. A response after
/// [`DOWNLOAD_RETRY_DELAY`] is still stored, while the caller tries another peer.
async fn download_block(
    chain: &Arc<Chain>,
    height: u64,
    priority: Priority,
) -> Option<Arc<FinalMasterBlock>> {
    let fetch = request_block(Arc::clone(chain), height, priority);
    let (runtime, (sender, receiver)) = (&chain.node.runtime, oneshot::channel());
    runtime.spawn("master_fetch", async { drop(sender.send(fetch.await)) });
    runtime
        .timeout(DOWNLOAD_RETRY_DELAY, receiver)
        .await?
        .ok()?
}

async fn request_block(
    chain: Arc<Chain>,
    height: u64,
    priority: Priority,
) -> Option<Arc<FinalMasterBlock>> {
    let node = &chain.node;
    let (peer, request) = (node.select_peer(), ProviderRequest::Block { height });
    let block: Option<Arc<FinalMasterBlock>> = node
        .request(
            peer,
            Channel::Provider,
            request,
            Duration::from_millis(TIMING.block_response_timeout_ms),
        )
        .await?;
    let block = block.filter(|block| block.block.height == height)?;
    import_block(chain, block, priority).await
}

/// Verifies the untrusted `block`, whose height must not be above the head's, and stores it.
pub(crate) async fn import_block(
    chain: Arc<Chain>,
    block: Arc<FinalMasterBlock>,
    priority: Priority,
) -> Option<Arc<FinalMasterBlock>> {
    let node = &chain.node;
    let verifier = node.members.finality.clone();
    let verified = node
        .runtime
        .compute(priority, move || verify_block(&verifier, block))
        .await?;
    node.observe_block(verified.proven).await.then(|| {
        chain.insert_old_block(Arc::clone(&verified.block));
        verified.block
    })
}

/// Starts downloading the retained blocks that the log lacks, newest first, so that the validator
/// can serve recent ones. Readiness does not wait for this.
pub(crate) fn start_backfill(chain: &Arc<Chain>) {
    let runtime = &chain.node.runtime;
    let chain = Arc::clone(chain);
    runtime.spawn("master_backfill", async move {
        loop {
            chain.node.runtime.sleep(BACKFILL_INTERVAL).await;
            for height in (chain.find_retained_height()..=chain.get_height()).rev() {
                // Each download can raise the retained height.
                if !chain.is_stored(height)
                    && (height < chain.find_retained_height()
                        || download_block(&chain, height, Priority::Background)
                            .await
                            .is_none())
                {
                    break;
                }
            }
        }
    });
}
