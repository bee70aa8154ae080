//! Moves ready externals into the owner's blocks, and back from abandoned ones.

use std::collections::BTreeMap;

use foldhash::HashSet;
use rubicon_engine::{ExternalSummary, OutcomeClass};

use super::{EXPRESS_DIVISOR, Mempool, ReadyExternal};
use crate::{
    context::Now,
    mempool::Rejection,
    window::{BindingLimit, Size},
};

impl<X> Mempool<X> {
    /// Rejects the ready externals that a change of the limits or the fee excludes from the next block,
    /// and those of their successors that may not skip them.
    pub fn reject_outdated_externals(
        &mut self,
        now: Now,
        summarize_external: impl Fn(&X) -> ExternalSummary,
        find_fee_rejection: impl Fn(&X) -> Option<Rejection>,
    ) {
        let find_rejection = |mempool: &Self, entry: &ReadyExternal<X>| {
            (!mempool.fits_in_block(entry.size))
                .then_some(Rejection::TooLarge)
                .or_else(|| find_fee_rejection(&entry.external))
        };
        if (self.ready.iter()).all(|entry| find_rejection(self, entry).is_none()) {
            return;
        }
        self.collect_released(now);
        // Of each sender with a rejected external, the sequence number after those that stay.
        let (mut next_sequences, mut rejected) = (BTreeMap::new(), Vec::new());
        for entry in std::mem::take(&mut self.ready) {
            let summary = summarize_external(&entry.external);
            let is_after_gap = (next_sequences.get(&summary.sender))
                .is_some_and(|&next| !self.senders.may_run_at(&summary, next));
            match find_rejection(self, &entry).or(is_after_gap.then_some(Rejection::SequenceGap)) {
                Some(rejection) => {
                    self.ready_size -= entry.size;
                    (next_sequences.entry(summary.sender)).or_insert(summary.sequence);
                    rejected.push((summary, rejection));
                }
                None => {
                    (next_sequences.entry(summary.sender))
                        .and_modify(|next| *next = summary.sequence.saturating_add(1).max(*next));
                    self.ready.push_back(entry);
                }
            }
        }
        // A removal releases held successors, so they must see the gap first.
        for (sender, next_sequence) in next_sequences {
            self.senders.lower_next_sequence(&sender, next_sequence);
        }
        for (summary, rejection) in rejected {
            if let Some((submissions, _)) = self.remove_external(&summary, OutcomeClass::Skipped) {
                let rejections = submissions.map(|submission| (submission, rejection));
                self.senders.totals.rejected.extend(rejections);
            }
        }
    }

    /// Whether the owner should flush now, without waiting for its schedule.
    pub fn has_full_batch(&self) -> bool {
        (self.full_batch - self.ready_size).is_exhausted()
    }

    /// Limits the declared work of all externals of the unfinished block, in addition to the window.
    pub fn limit_block_work(&mut self, declared_work: u64) {
        self.block_work_limit = declared_work;
    }

    /// The declared work that the unfinished block's externals are expected to reach: an eighth above the
    /// previous block's, or that of all which have arrived if it is higher.
    pub fn predict_block_work(&self) -> u64 {
        let arrived_size =
            self.block_size + self.ready_size + self.checking_size + self.queue.size();
        (arrived_size.declared_work).max(self.previous_block_work + self.previous_block_work / 8)
    }

    /// Removes the next externals for the block at `chain_time_ms`, within the window and `max_size`.
    /// The last external of a block may exceed the window, but no protocol limit.
    pub fn take_batch(&mut self, chain_time_ms: u64, max_size: Size) -> Option<(Vec<X>, Size)> {
        let space = self.get_block_limit() - self.block_size;
        let max_size = Size {
            total_work: u64::MAX,
            ..space.min(max_size)
        };
        let (mut externals, mut size) = (Vec::new(), Size::default());
        let max_work = (self.get_block_limit().total_work)
            .saturating_add(self.get_uncounted_work())
            .saturating_sub(self.block_size.total_work);
        while let Some(next) = (self.ready).pop_front_if(|next| {
            next.released_at_ms <= chain_time_ms
                && (size + next.size).fits_in(max_size)
                && (size.total_work < space.total_work || (size + next.size).total_work <= max_work)
        }) {
            size += next.size;
            externals.push(next.external);
        }
        if size.count == 0 {
            (externals, size) = self.take_express_externals(chain_time_ms, max_size);
        }
        self.ready_size -= size;
        (self.block_size, self.block_time_ms) = (self.block_size + size, chain_time_ms);
        (size.count > 0).then_some((externals, size))
    }

    /// Removes the express externals that wait only behind other senders. They may exceed the window by
    /// two express batches.
    fn take_express_externals(&mut self, chain_time_ms: u64, max_size: Size) -> (Vec<X>, Size) {
        let (mut externals, mut size) = (Vec::new(), Size::default());
        let last_index = (self.ready.iter().rposition(|entry| entry.is_express))
            .filter(|_| self.ready[0].sender_key.is_some());
        let Some(last_index) = last_index else {
            return (externals, size);
        };
        let window_work = self.get_block_limit().total_work;
        let max_size = Size {
            total_work: (window_work.saturating_add(window_work / EXPRESS_DIVISOR * 2))
                .saturating_sub(self.block_size.total_work),
            ..max_size
        };
        let (mut waiting_senders, mut waiting) = (HashSet::default(), Vec::new());
        for entry in self.ready.drain(..=last_index) {
            if entry.is_express
                && entry.released_at_ms <= chain_time_ms
                && (size + entry.size).fits_in(max_size)
                && !waiting_senders.contains(&entry.sender_key)
            {
                size += entry.size;
                externals.push(entry.external);
            } else {
                waiting_senders.insert(entry.sender_key);
                waiting.push(entry);
            }
        }
        (waiting.into_iter().rev()).for_each(|entry| self.ready.push_front(entry));
        (externals, size)
    }

    /// Ends the block at `chain_time_ms`, and returns what kept further externals out of it.
    pub fn finish_block(&mut self, chain_time_ms: u64) -> BindingLimit {
        let size = std::mem::take(&mut self.block_size);
        let space = self.get_block_limit() - size;
        self.largest_work =
            (self.ready.iter().map(|entry| entry.size.total_work)).fold(0, u64::max);
        (self.block_work_limit, self.previous_block_work) = (u64::MAX, size.declared_work);
        let mut limit = std::mem::replace(&mut self.binding_limit, BindingLimit::None);
        if let Some(next) = (self.ready.front()).filter(|next| next.released_at_ms <= chain_time_ms)
        {
            limit = self.window.find_binding_limit(space, next.size);
        }
        self.window.finish_block(chain_time_ms, size, limit);
        limit
    }

    /// Puts `externals`, which are those of abandoned blocks and of the unfinished one, before all others.
    pub fn restore_externals(&mut self, externals: impl DoubleEndedIterator<Item = (X, Size)>) {
        self.block_size = Size::default();
        for (external, size) in externals.rev() {
            self.ready_size += size;
            self.ready.push_front(ReadyExternal {
                external,
                size,
                sender_key: None,
                is_express: false,
                released_at_ms: 0,
            });
        }
    }
}
