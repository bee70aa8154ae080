//! Plans a final block again, loading the slices that it read.

use std::{sync::Arc, time::Duration};

use rubicon_engine::{
    Application, Block, BlockError, Engine, InboundQueue, InboundSlice, MissingInput, PlanError,
    Segment,
};
use rubicon_fetch::FetchError;
use rubicon_runtime::Priority;
use rubicon_types::{Header, ProcessingPosition};

use crate::{
    block_cache::FinalBlock,
    blocks::{HISTORY_TIMEOUT, ReadError},
    inbound::Inbound,
    master_blocks::restore_master_block,
    segments::{Selection, list_uncounted, merge_segment},
    slices,
};

/// How long an old segment may take before asking whether it still exists. Longer than a tick.
const PRUNING_CHECK_DELAY: Duration = Duration::from_millis(800);

/// A function of the parent's header and position, a block and its inbound queue.
type Replan<E, T> =
    fn(&Engine<E>, &Header, &ProcessingPosition, &Block<E>, &InboundQueue) -> Result<T, BlockError>;

/// Calls `replan` with the final block at `height`, its parent and the segments that its plan reads.
pub(crate) async fn replan_block<A: Application, T: Send + 'static>(
    inbound: &Inbound<A>,
    height: u64,
    priority: Priority,
    replan: Replan<A::Executor, T>,
) -> Result<(Arc<FinalBlock<A>>, T), ReadError> {
    let shard = &inbound.loader.shard;
    let parent = Arc::new(match height.checked_sub(1).ok_or(ReadError::Pruned)? {
        0 => (
            shard.process.genesis.get_header(shard.id),
            ProcessingPosition::default(),
        ),
        parent_height => {
            let parent = shard.read_final_block(parent_height).await?;
            (parent.block.header.clone(), parent.block.position.clone())
        }
    });
    let final_block = shard.read_final_block(height).await?;
    let runtime = &shard.process.runtime;
    let engine = (shard
        .engines
        .get_epoch_engine(final_block.block.header.epoch, parent.0.master_ref))
    .ok_or(ReadError::Unavailable)?;
    let mut queue = inbound.get_queue_with_history();
    loop {
        let arguments = (
            engine.clone(),
            parent.clone(),
            final_block.clone(),
            queue.clone(),
        );
        let job = move || {
            let (engine, parent, final_block, queue) = arguments;
            replan(&engine, &parent.0, &parent.1, &final_block.block, &queue)
        };
        let error = match runtime.compute(priority, job).await {
            Ok(value) => return Ok((final_block, value)),
            Err(error) => error,
        };
        let BlockError::Plan(PlanError::Missing(input)) = error else {
            return Err(ReadError::Inconsistent(error.to_string()));
        };
        let master_height = input.get_master_height();
        let known = queue.get(master_height).cloned().unwrap_or_default();
        let selection = select_slices(input, &known, parent.0.master_ref);
        let mut segment = load_old_segment(inbound, master_height, &selection).await?;
        if let MissingInput::SliceLength(_) = input {
            segment
                .slices
                .iter_mut()
                .for_each(InboundSlice::drop_messages);
        }
        merge_segment(&mut segment, &known);
        queue.insert(master_height, Arc::new(segment));
    }
}

/// What to load for `input`. A segment that the parent block's queue already had is a backlog, of
/// which one block reads little.
fn select_slices(input: MissingInput, known: &Segment, parent_master_ref: u64) -> Selection {
    match input {
        MissingInput::Segment(height) if height > parent_master_ref => Selection::All,
        MissingInput::Segment(_) => Selection::NONE,
        MissingInput::SliceLength(_) => Selection::limit(known, list_uncounted(known)),
        MissingInput::Slice(key) => {
            let absent = known
                .iterate_from(key)
                .filter(|(_, inbound, _)| inbound.get_slice().is_none());
            Selection::limit(known, absent.map(|(index, ..)| index))
        }
    }
}

/// Loads a segment that a final block has read. Its sources may have pruned it, although the block remains.
async fn load_old_segment<A: Application>(
    inbound: &Inbound<A>,
    master_height: u64,
    selection: &Selection,
) -> Result<Segment, ReadError> {
    let shard = &inbound.loader.shard;
    let runtime = &shard.process.runtime;
    let get_complete_height = || inbound.get_view().complete_master_height;
    let is_archived = slices::is_read_from_archive(shard, master_height);
    if is_archived {
        tokio::select! {
            biased;
            Some(_) = restore_master_block(&shard.process, std::iter::once(master_height)) => {}
            // An idle block emits no message.
            Some(_) = shard.fetch_reduced_master_block(master_height) => return Ok(Segment::default()),
            else => {}
        }
    }
    let is_pruned = async {
        let complete_height = get_complete_height();
        runtime.sleep(PRUNING_CHECK_DELAY).await;
        // While new segments do not arrive either, the cause may be an outage.
        !is_archived
            && get_complete_height() > complete_height
            && master_height
                < shard.read_master_entry(|entry| entry.header.retain_from_master_height)
            && slices::check_segment(&inbound.loader, master_height).await
                == Err(FetchError::Absent)
    };
    // No new block waits for this load, so it reports no slice as missing.
    let load = slices::load_segment(&inbound.loader, master_height, selection, drop);
    tokio::select! {
        biased;
        Some(segment) = runtime.timeout(HISTORY_TIMEOUT, load) => Ok(segment),
        true = is_pruned => Err(ReadError::Pruned),
        else => Err(ReadError::Unavailable),
    }
}
