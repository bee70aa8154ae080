//! Derives the order of a final payments block's messages, which no record stores.

mod buffers;
mod queue;

use std::collections::BTreeMap;

use rubicon_types::{DecodeError, ShardId};

pub(crate) use self::buffers::{Buffers, Schedule, Source, Step};
use crate::{Block, Header, Position, Rules, Slice, payments::Payment};

/// One source block's messages to a shard.
#[derive(Clone, Debug)]
pub struct InboundSlice {
    /// The shard of the source block.
    pub source_shard: ShardId,
    /// The height of the source block.
    pub source_height: u64,
    /// `None` if the source block is lost.
    pub slice: Option<Slice>,
}

/// By master height, the slices that a master block appends to a shard's queue, in the order of its headers.
pub type InboundQueue = BTreeMap<u64, Vec<InboundSlice>>;

/// A block's plan cannot be derived.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    /// The queue lacks the segment of this master height, or one of its slices.
    #[error("the slices of master height {0} are missing")]
    MissingSegment(u64),
    /// The inputs or the rules are not those of the block.
    #[error(transparent)]
    Mismatch(#[from] DecodeError),
}

/// The externals before the queue, the queue's messages, and the externals after it.
pub(crate) fn plan_block<'a>(
    rules: &Rules,
    (parent, parent_position): (&Header, &Position),
    block: &Block,
    queue: &'a InboundQueue,
) -> Result<[Schedule<'a>; 3], PlanError> {
    let (header, limits) = (&block.record.header, &rules.limits);
    header.check_field("parent_hash", header.parent_hash, parent.hash())?;
    let payments = block
        .externals
        .iter()
        .map(|external| Payment::decode(&external.bytes));
    let payments: Vec<_> = payments.collect::<Result<_, _>>()?;
    let leading_count = header.leading_external_count as usize;
    // Version 1 runs every external in the queue's phase, and has no budget.
    let (trailing_start, work_budget) = match header.is_version_1() {
        true => (payments.len(), u64::MAX),
        false => (
            leading_count.min(payments.len()),
            header.inbound_work_budget,
        ),
    };
    let open_phase = |start: usize, end: usize| {
        Buffers::from_externals(rules, (0..).zip(&payments).take(end).skip(start))
    };
    let external_work: u64 = (payments[..trailing_start].iter())
        .map(|payment| payment.declare_work(rules.execution_rounds))
        .sum();
    let reserved_work = match work_budget < limits.max_block_work {
        true => {
            let product = u128::from(limits.reserved_range_work) * u128::from(work_budget);
            (product / u128::from(limits.max_block_work)) as u64
        }
        false => limits.reserved_range_work,
    };
    let leading =
        open_phase(0, leading_count).pack_externals(limits, parent.end_lt.saturating_add(1));
    let inputs = queue::Inputs {
        rules,
        queue,
        position: parent_position,
        master_ref: header.master_ref,
        queue_work: work_budget.min(limits.max_block_work.saturating_sub(external_work)),
        reserved_work,
    };
    let buffers = open_phase(leading_count, trailing_start);
    let (inbound, position) = queue::plan_queue(inputs, buffers, leading.end_lt)?;
    header.check_field("position_hash", header.position_hash, position.hash())?;
    let trailing =
        open_phase(trailing_start, payments.len()).pack_externals(limits, inbound.end_lt);
    Ok([leading, inbound, trailing])
}
