//! Reads a shard's final blocks for the outcome window: new ones in order, old ones on request.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use rubicon_engine::{Application, ExternalOf};
use rubicon_replica::{FinalBlock, ReadError, ShardHandle, ShardStatus};
use rubicon_runtime::Runtime;
use rubicon_types::OutcomeLeaf;
use tokio::sync::oneshot;

use crate::outcome_window::BlockSummary;

const RETRY_DELAY: Duration = Duration::from_millis(200);
const ATTEMPT_COUNT: usize = 3;

pub(crate) type BlockRead<A> = BoxFuture<'static, Result<Arc<FinalBlock<A>>, ReadError>>;

/// Runs `future` in its own task, so that no lock that it takes waits for the actor to poll it.
pub(crate) fn spawn_with_result<T: Send + 'static>(
    runtime: &Runtime,
    name: &'static str,
    future: impl Future<Output = T> + Send + 'static,
) -> BoxFuture<'static, T> {
    let (sender, receiver) = oneshot::channel();
    runtime.spawn(name, future.map(|output| drop(sender.send(output))));
    async {
        match receiver.await {
            Ok(output) => output,
            // The process is ending.
            Err(_) => std::future::pending().await,
        }
    }
    .boxed()
}

/// Reads the block at `height` once it is final, with a few retries.
pub(crate) fn read_block<A: Application>(
    runtime: &Runtime,
    shard: &ShardHandle<A>,
    height: u64,
) -> BlockRead<A> {
    let (timer, shard) = (runtime.clone(), shard.clone());
    spawn_with_result(runtime, "admission_read", async move {
        for _ in 1..ATTEMPT_COUNT {
            match shard.read_final_block(height).await {
                Ok(block) => return Ok(block),
                Err(_) => timer.sleep(RETRY_DELAY).await,
            }
        }
        shard.read_final_block(height).await
    })
}

pub(crate) fn summarize_block<A: Application>(source: &FinalBlock<A>) -> BlockSummary {
    let header = &source.block.header;
    BlockSummary {
        height: header.height,
        master_height: source.finality.master_height,
        chain_time_ms: header.chain_time_ms,
    }
}

pub(crate) fn summarize_status(status: &ShardStatus) -> BlockSummary {
    BlockSummary {
        height: status.final_height,
        master_height: status.final_master_height,
        chain_time_ms: status.final_chain_time_ms,
    }
}

pub(crate) fn list_leaves<A: Application>(
    source: &FinalBlock<A>,
) -> impl ExactSizeIterator<Item = (&ExternalOf<A>, OutcomeLeaf)> {
    (source.block.externals.iter()).zip(source.block.list_outcome_leaves())
}
