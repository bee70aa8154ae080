//! The outcomes of recent final blocks, and the one function that decides a payment's result.

use std::{
    collections::{BTreeMap, VecDeque},
    hash::BuildHasher,
};

use foldhash::{HashMap, HashMapExt, quality::FixedState};
use rubicon_engine::{Application, ExternalOf, ExternalSummary, OutcomeClass};
use rubicon_replica::OUTCOME_WINDOW_MS;
use rubicon_types::{Address, Hash, OutcomeLeaf, TICK_MS};

use crate::fifo_multimap::FifoMultimap;

/// The window is counted in blocks, so that an outage cannot age it before clients have resent.
pub(crate) const WINDOW_BLOCKS: u64 = OUTCOME_WINDOW_MS / TICK_MS;
/// Above this count the window is shorter than [`OUTCOME_WINDOW_MS`]. A payment takes 16 to 44 bytes,
/// and 16 more if its fee differs from the previous one's.
const MAX_PAYMENTS: u64 = 24 << 20;

/// A final block of this shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct BlockSummary {
    pub height: u64,
    pub master_height: u64,
    pub chain_time_ms: u64,
}

/// Where a payment consumed its sequence number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Execution {
    pub block: BlockSummary,
    /// The index among the block's externals.
    pub index: usize,
    pub has_failed: bool,
    pub fee: u64,
}

/// What final blocks say about a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Resolution {
    /// Not executed, and still possible. `next_sequence` is `None` for an unknown sender.
    Open {
        next_sequence: Option<u64>,
    },
    Executed(Execution),
    /// Final chain time has passed the expiry, and the sequence number is unused.
    Expired,
    /// Another payment used the sequence number in `block`, before or after this one expired.
    Displaced {
        block: BlockSummary,
        is_expired: bool,
    },
    /// The sequence number was consumed before the window.
    Pruned,
    /// The window is still loading the blocks that decide it.
    Undecided,
}

/// The sequence numbers that one sender took or skipped in one block.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct SequenceRange {
    first: u64,
    last: u64,
}

/// One block's entries in the two tables.
struct Segment {
    height: u64,
    id_end: u64,
    sender_end: u64,
    /// Each external's index at which the fee changes, with the new fee. It starts at 0.
    fee_runs: Vec<(usize, u64)>,
}

impl Segment {
    fn get_fee(&self, index: usize) -> u64 {
        let end = self.fee_runs.partition_point(|&(start, _)| start <= index);
        self.fee_runs[..end].last().map_or(0, |&(_, fee)| fee)
    }
}

/// Outcomes of a contiguous range of heights, which grows at either end.
///
/// Ids and senders are stored as 64-bit fingerprints under a secret seed, so a client cannot
/// construct a collision.
pub(crate) struct OutcomeWindow {
    hasher: FixedState,
    blocks: BTreeMap<u64, BlockSummary>,
    /// In insertion order, which differs from height order after a backfill.
    segments: VecDeque<Segment>,
    /// Twice the external's index, plus one if it failed.
    ids: FifoMultimap<u32>,
    senders: FifoMultimap<SequenceRange>,
    /// The window covers the heights above this one.
    floor_height: u64,
    last_block: BlockSummary,
    is_backfilling: bool,
}

impl OutcomeWindow {
    /// An empty window at the final block `last_block`, which is itself still to be backfilled.
    pub fn new(seed: u64, bucket_count: usize, last_block: BlockSummary) -> Self {
        Self {
            hasher: FixedState::with_seed(seed),
            blocks: BTreeMap::new(),
            segments: VecDeque::new(),
            ids: FifoMultimap::new(bucket_count),
            senders: FifoMultimap::new(bucket_count),
            floor_height: last_block.height,
            last_block,
            is_backfilling: last_block.height > 0,
        }
    }

    pub fn last_block(&self) -> BlockSummary {
        self.last_block
    }

    pub fn payment_count(&self) -> u64 {
        self.ids.len()
    }

    /// The height to add below the window, while it is too short.
    pub fn get_backfill_height(&self) -> Option<u64> {
        self.is_backfilling.then_some(self.floor_height)
    }

    pub fn stop_backfill(&mut self) {
        self.is_backfilling = false;
    }

    /// Adds the block above the last one, or the one at [`Self::get_backfill_height`].
    pub fn insert_block<'a, A: Application>(
        &mut self,
        block: BlockSummary,
        externals: impl ExactSizeIterator<Item = (&'a ExternalOf<A>, OutcomeLeaf)>,
    ) {
        if block.height == self.last_block.height + 1 {
            self.last_block = block;
        } else if Some(block.height) == self.get_backfill_height() {
            self.floor_height -= 1;
            self.is_backfilling = self.floor_height > 0;
        } else {
            return;
        }
        let mut sequences = HashMap::with_capacity(externals.len());
        let mut fee_runs = Vec::new();
        let mut ids = Vec::with_capacity(externals.len());
        for (index, (external, leaf)) in externals.enumerate() {
            let (summary, class) = (
                ExternalSummary::new::<A>(external),
                A::classify_outcome(leaf.outcome),
            );
            if class != OutcomeClass::Skipped {
                if fee_runs.last().map_or(0, |&(_, fee)| fee) != leaf.fee {
                    fee_runs.push((index, leaf.fee));
                }
                let value = (index as u32) << 1 | u32::from(class == OutcomeClass::Failed);
                ids.push((self.hasher.hash_one(summary.id.0), value));
                let sequence = summary.sequence;
                let sender = self.hasher.hash_one(summary.sender.0);
                // An application need not use sequence numbers.
                let first = sequence + 1 - leaf.to_charge().sequence_count.max(1);
                sequences.entry(sender).or_insert((first, sequence)).1 = sequence;
            }
        }
        // In a loop this short, the cache misses overlap.
        for (id, value) in ids {
            self.ids.insert(id, value);
        }
        // No lookup depends on the order of one block's senders.
        for (sender, (first, last)) in sequences {
            self.senders.insert(sender, SequenceRange { first, last });
        }
        self.blocks.insert(block.height, block);
        self.segments.push_back(Segment {
            height: block.height,
            id_end: self.ids.next_position(),
            sender_end: self.senders.next_position(),
            fee_runs,
        });
        self.evict_old_blocks();
    }

    fn evict_old_blocks(&mut self) {
        while let Some((&height, _)) = self.blocks.first_key_value()
            && (height + WINDOW_BLOCKS < self.last_block.height || self.ids.len() > MAX_PAYMENTS)
        {
            self.blocks.remove(&height);
            self.floor_height = height;
            self.is_backfilling = false;
            while let Some(segment) = self
                .segments
                .pop_front_if(|segment| segment.height <= height)
            {
                self.ids.evict_to(segment.id_end);
                self.senders.evict_to(segment.sender_end);
            }
        }
    }

    pub fn find_execution(&self, id: &Hash) -> Option<Execution> {
        let (position, value) = self
            .ids
            .find_entries(self.hasher.hash_one(id.0), 0)
            .next()?;
        let segment = self
            .segments
            .partition_point(|segment| segment.id_end <= position);
        Some(Execution {
            block: *self.blocks.get(&self.segments[segment].height)?,
            index: (value >> 1) as usize,
            has_failed: value & 1 == 1,
            fee: self.segments[segment].get_fee((value >> 1) as usize),
        })
    }

    /// The fee of the executed external at `index` of the block that was inserted last.
    pub fn get_last_fee(&self, index: usize) -> u64 {
        (self.segments.back()).map_or(0, |segment| segment.get_fee(index))
    }

    /// The heights above `height` at which `sender` consumed sequence numbers, in no particular order.
    fn list_ranges_above(
        &self,
        sender: Address,
        height: u64,
    ) -> impl Iterator<Item = (u64, SequenceRange)> {
        // A bucket of a full window has dozens of entries, each a cache miss.
        let older_segments = self
            .segments
            .iter()
            .take_while(|segment| segment.height <= height);
        let min_position = older_segments
            .last()
            .map_or(0, |segment| segment.sender_end);
        let entries = self
            .senders
            .find_entries(self.hasher.hash_one(sender.0), min_position);
        entries
            .map(|(position, range)| {
                let segment = self
                    .segments
                    .partition_point(|segment| segment.sender_end <= position);
                (self.segments[segment].height, range)
            })
            .filter(move |(range_height, _)| *range_height > height)
    }

    /// Decides the external with `summary`, given its sender's `next_sequence` in the final state after `state_block`.
    ///
    /// A payment that can never run is expired or superseded by whichever happened first on the
    /// chain, so the answer does not depend on when it is asked.
    pub fn resolve_external(
        &self,
        summary: &ExternalSummary,
        state_block: &BlockSummary,
        mut next_sequence: Option<u64>,
    ) -> Resolution {
        if state_block.height < self.floor_height {
            return Resolution::Undecided;
        }
        if state_block.height < self.last_block.height {
            let ranges = self.list_ranges_above(summary.sender, state_block.height);
            next_sequence = next_sequence.max(ranges.map(|(_, range)| range.last + 1).max());
        }
        if next_sequence.is_none_or(|next| summary.sequence >= next) {
            let chain_time_ms = state_block.chain_time_ms.max(self.last_block.chain_time_ms);
            return match summary.expires_at_ms < chain_time_ms {
                true => Resolution::Expired,
                false => Resolution::Open { next_sequence },
            };
        }
        if let Some(execution) = self.find_execution(&summary.id) {
            return Resolution::Executed(execution);
        }
        match self.find_consuming_block(summary) {
            Some(&block) => Resolution::Displaced {
                block,
                is_expired: summary.expires_at_ms < block.chain_time_ms,
            },
            None if self.is_backfilling || state_block.height > self.last_block.height => {
                Resolution::Undecided
            }
            None => Resolution::Pruned,
        }
    }

    /// The block that took or skipped the payment's sequence number, if it is in the window.
    fn find_consuming_block(&self, summary: &ExternalSummary) -> Option<&BlockSummary> {
        let mut ranges = self.list_ranges_above(summary.sender, self.floor_height);
        let (height, _) =
            ranges.find(|(_, range)| (range.first..=range.last).contains(&summary.sequence))?;
        self.blocks.get(&height)
    }
}

#[cfg(test)]
mod tests {
    use rubicon_ledger::{Outcome, PaymentsApplication, SignedPayment};

    use super::*;
    use crate::test_payments::{create_payment, sign_content, summarize_block, summarize_payment};

    /// Each payment that uses its sequence number skips those after its sender's previous one.
    fn insert(window: &mut OutcomeWindow, height: u64, payments: &[(&SignedPayment, Outcome)]) {
        let create_leaf = |payment: &SignedPayment, outcome: Outcome| {
            let ranges = window.list_ranges_above(payment.sender(), window.floor_height);
            let lowest_sequence = if window.floor_height == 0 {
                0
            } else {
                payment.sequence()
            };
            OutcomeLeaf {
                first_sequence: ranges
                    .map(|(_, range)| range.last + 1)
                    .max()
                    .unwrap_or(lowest_sequence),
                next_sequence: payment.sequence() + 1,
                outcome: outcome.into(),
                ..OutcomeLeaf::default()
            }
        };
        let leaves: Vec<_> = payments
            .iter()
            .map(|&(payment, outcome)| (payment, create_leaf(payment, outcome)))
            .collect();
        let leaves = (leaves.into_iter().enumerate()).map(|(index, (payment, leaf))| {
            (
                payment,
                OutcomeLeaf {
                    fee: 10 + index as u64,
                    ..leaf
                },
            )
        });
        window.insert_block::<PaymentsApplication>(summarize_block(height), leaves);
    }

    fn create_expiring(sequence: u64, expires_at_ms: u64) -> SignedPayment {
        let mut content = create_payment(1, sequence).to_content();
        content.expires_at_ms = expires_at_ms;
        sign_content(1, &content)
    }

    #[test]
    fn failed_payment_keeps_its_result() {
        let mut window = OutcomeWindow::new(7, 16, summarize_block(0));
        let (first, second) = (create_payment(1, 0), create_payment(1, 1));
        insert(
            &mut window,
            1,
            &[
                (&first, Outcome::Executed),
                (&second, Outcome::InsufficientFunds),
            ],
        );
        insert(&mut window, 2, &[(&second, Outcome::StaleSequence)]);
        let expected = Execution {
            block: summarize_block(1),
            index: 1,
            has_failed: true,
            fee: 11,
        };
        assert_eq!(
            window.resolve_external(&summarize_payment(&second), &summarize_block(2), Some(2)),
            Resolution::Executed(expected)
        );
    }

    #[test]
    fn earlier_of_expiry_and_supersession_decides() {
        let mut window = OutcomeWindow::new(7, 16, summarize_block(0));
        let (expired, superseded) = (create_expiring(0, 1_199), create_expiring(1, 1_200));
        insert(&mut window, 1, &[]);
        insert(
            &mut window,
            2,
            &[(&create_payment(1, 5), Outcome::Executed)],
        );
        for height in 3..6 {
            insert(
                &mut window,
                height,
                &[(&create_payment(1, 5 + height), Outcome::Executed)],
            );
            let resolve = |payment| {
                window.resolve_external(
                    &summarize_payment(payment),
                    &summarize_block(height),
                    Some(6 + height),
                )
            };
            assert_eq!(
                resolve(&expired),
                Resolution::Displaced {
                    block: summarize_block(2),
                    is_expired: true
                }
            );
            assert_eq!(
                resolve(&superseded),
                Resolution::Displaced {
                    block: summarize_block(2),
                    is_expired: false
                }
            );
        }
    }

    #[test]
    fn evicted_payment_is_pruned_not_superseded() {
        let mut window = OutcomeWindow::new(7, 16, summarize_block(0));
        let old = create_payment(1, 0);
        insert(&mut window, 1, &[(&old, Outcome::Executed)]);
        for height in 2..=200 {
            insert(
                &mut window,
                height,
                &[(&create_payment(1, 2 * height), Outcome::Executed)],
            );
        }
        let resolve = |payment| {
            window.resolve_external(
                &summarize_payment(&payment),
                &summarize_block(200),
                Some(401),
            )
        };
        assert_eq!(resolve(old), Resolution::Pruned);
        assert_eq!(resolve(create_payment(1, 98)), Resolution::Pruned);
        assert_eq!(
            resolve(create_payment(1, 99)),
            Resolution::Displaced {
                block: summarize_block(50),
                is_expired: false
            }
        );
        assert_eq!(window.payment_count(), 151);
    }

    #[test]
    fn outage_does_not_evict_the_payments_before_it() {
        let mut window = OutcomeWindow::new(7, 16, summarize_block(0));
        let payment = create_payment(1, 0);
        insert(&mut window, 1, &[(&payment, Outcome::Executed)]);
        let resumed = BlockSummary {
            chain_time_ms: 10 * OUTCOME_WINDOW_MS,
            ..summarize_block(2)
        };
        window.insert_block::<PaymentsApplication>(resumed, std::iter::empty());
        let expected = Execution {
            block: summarize_block(1),
            index: 0,
            has_failed: false,
            fee: 10,
        };
        assert_eq!(
            window.resolve_external(&summarize_payment(&payment), &resumed, Some(1)),
            Resolution::Executed(expected)
        );
    }

    #[test]
    fn backfill_decides_resends_after_a_restart() {
        let mut window = OutcomeWindow::new(7, 16, summarize_block(10));
        let payment = create_payment(1, 3);
        let resolve = |window: &OutcomeWindow| {
            window.resolve_external(&summarize_payment(&payment), &summarize_block(11), Some(5))
        };
        insert(
            &mut window,
            11,
            &[(&create_payment(1, 4), Outcome::Executed)],
        );
        insert(&mut window, 10, &[]);
        assert_eq!(resolve(&window), Resolution::Undecided);
        insert(&mut window, 9, &[(&payment, Outcome::Executed)]);
        assert!(
            matches!(resolve(&window), Resolution::Executed(execution) if execution.block.height == 9)
        );
        assert_eq!(window.get_backfill_height(), Some(8));
    }

    #[test]
    fn state_and_window_may_differ_in_height() {
        let mut window = OutcomeWindow::new(7, 16, summarize_block(0));
        let payment = create_expiring(0, 700);
        assert_eq!(
            window.resolve_external(&summarize_payment(&payment), &summarize_block(2), Some(1)),
            Resolution::Undecided
        );
        insert(&mut window, 1, &[(&payment, Outcome::Executed)]);
        insert(&mut window, 2, &[]);
        let resolution =
            window.resolve_external(&summarize_payment(&payment), &summarize_block(0), Some(0));
        assert!(
            matches!(resolution, Resolution::Executed(_)),
            "{resolution:?}"
        );
    }
}
