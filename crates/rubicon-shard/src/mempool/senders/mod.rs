//! The accepted externals that are not yet in a final block, in each sender's order.
//!
//! An accepted external is *released* for the next block at once, unless it is *held*:
//!
//! - briefly while its sequence number leaves a gap, because a copy that is resent on a faster
//!   connection would otherwise supersede its own predecessors;
//! - while its sender has used up its work for the tick;
//! - until an [unsecured](Coverage::Unsecured) predecessor, or one that changes the keys, is final;
//! - while it is *deferred*: the block whose space it reserved has passed, and it needs new space.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque, hash_map::Entry};

use derive_where::derive_where;
use foldhash::HashMap;
use rubicon_engine::{Debit, ExternalSummary, OutcomeClass};
use rubicon_types::{Address, Hash, MonotonicMs};

use super::{
    bounds::SequenceBounds,
    candidate::{Candidate, Rejection, Released, SubmissionId, get_sender_key},
    funds::{Coverage, Funding, Funds, Reservation},
    shared_funds::SharedFunds,
};
use crate::window::Size;

/// How many ticks of one sender's work may be held. The lowest sequence numbers have priority, because
/// the others may wait for them.
const MAX_HELD_TICKS: u64 = 12;
/// Above this encoded size of held externals, throttled senders are refused; above twice it, all are.
const MAX_THROTTLED_BYTES: u64 = 64 << 20;
/// The number of resent copies that may wait for accepted externals.
const MAX_COPIES: usize = 1 << 20;

/// An accepted external.
struct Pending {
    submission: SubmissionId,
    copies: Vec<SubmissionId>,
    reservation: Reservation,
    changes_keys: bool,
    /// Whether it has a reservation in [`SharedFunds`] too.
    has_shared_funds: bool,
    min_next_sequence: u64,
}

struct Held<X> {
    candidate: Candidate<X>,
    debit: Debit,
    is_unsecured: bool,
    /// The tick in which it has reserved block space.
    reserved_tick: Option<u64>,
}

/// What a sender's held externals wait for, besides a gap.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Wait {
    NextTick,
    BlockSpace,
    PredecessorOutcome,
}

#[derive_where(Default)]
struct Sender<X> {
    /// The sequence number after the released externals.
    next_sequence: u64,
    /// Released and held externals.
    pending_count: u32,
    funds: Funds,
    /// In sequence order.
    held: VecDeque<Held<X>>,
    held_work: u64,
    /// The work released during `tick`.
    tick_work: u64,
    tick: u64,
    wait: Option<Wait>,
}

/// The state that is not kept per sender.
#[derive_where(Default)]
pub(super) struct Totals<X> {
    pending: HashMap<Hash, Pending>,
    shared_funds: SharedFunds,
    pub bounds: SequenceBounds,
    copy_count: usize,
    held_bytes: u64,
    tick: u64,
    /// The block space that held externals have reserved in this tick.
    pub reserved_size: Size,
    /// The deferred externals that were released in this tick.
    pub deferred_size: Size,
    /// Output: the released externals, in order.
    pub released: Vec<Released<X>>,
    /// Output: the dropped submissions.
    pub rejected: Vec<(SubmissionId, Rejection)>,
}

#[derive_where(Default)]
pub(super) struct Senders<X> {
    pub totals: Totals<X>,
    pub max_sender_work: u64,
    senders: HashMap<Address, Sender<X>>,
    /// The senders of externals that were held for a gap, by arrival time.
    gaps: BTreeMap<MonotonicMs, Vec<Address>>,
    /// Externals that arrived before this time no longer wait for a gap to be filled.
    barrier_ms: MonotonicMs,
    /// The senders and sequence numbers of replayed externals that have yet to be added or refused.
    expected: BTreeSet<(Address, u64)>,
    /// The senders with [`Wait::NextTick`], and those with [`Wait::BlockSpace`].
    throttled: Vec<Address>,
    deferred: VecDeque<Address>,
}

impl<X> Senders<X> {
    /// Releases about `max_sender_work` per sender and tick, and at least one external.
    pub fn new(max_sender_work: u64) -> Self {
        Self {
            max_sender_work,
            ..Self::default()
        }
    }

    pub fn clear(&mut self) {
        let bounds = std::mem::take(&mut self.totals.bounds);
        *self = Self::new(self.max_sender_work);
        self.totals.bounds = bounds;
    }

    pub fn pending_count(&self) -> usize {
        self.totals.pending.len()
    }

    pub fn contains_external(&self, id: &Hash) -> bool {
        self.totals.pending.contains_key(id)
    }

    pub fn has_deferred(&self) -> bool {
        !self.deferred.is_empty()
    }

    /// What `sender` can pay of one more external.
    pub fn get_coverage(&self, sender: &Address, funding: &Funding) -> Coverage {
        let funds = self.senders.get(sender).map(|sender| sender.funds);
        (funds.unwrap_or_default().get_coverage(funding))
            .max(self.totals.shared_funds.get_coverage(funding))
    }

    /// Accepts an external with a valid signature that final blocks leave open, or a copy of one.
    pub fn add_external(
        &mut self,
        candidate: Candidate<X>,
        final_next_sequence: u64,
        funding: &Funding,
    ) -> Result<(), Rejection> {
        let ExternalSummary {
            id,
            sender: address,
            sequence,
            ..
        } = candidate.summary;
        let totals = &mut self.totals;
        totals.bounds.record_sender(&candidate);
        let vacant = match totals.pending.entry(id) {
            Entry::Vacant(vacant) if totals.held_bytes < 2 * MAX_THROTTLED_BYTES => vacant,
            Entry::Occupied(pending) if totals.copy_count < MAX_COPIES => {
                totals.copy_count += 1;
                pending.into_mut().copies.push(candidate.submission);
                return Ok(());
            }
            _ => return Err(Rejection::Overloaded),
        };
        if totals.shared_funds.get_coverage(funding) == Coverage::None {
            return Err(Rejection::Unfunded);
        }
        let sender = self.senders.entry(address).or_default();
        sender.next_sequence = sender.next_sequence.max(final_next_sequence);
        let max_held_work = MAX_HELD_TICKS.saturating_mul(self.max_sender_work);
        let is_at_quota = sender.held_work >= max_held_work;
        let is_successor = |held: &Held<X>| held.candidate.summary.sequence > sequence;
        let is_full = (is_at_quota && !sender.held.back().is_some_and(is_successor))
            || (sender.wait.is_some() && totals.held_bytes >= MAX_THROTTLED_BYTES);
        let held_index = match sender.find_free_index(sequence, funding, is_full) {
            Ok(index) => index,
            Err(rejection) => {
                self.release_held(address, false);
                return Err(rejection);
            }
        };
        let reservation = sender.funds.reserve_debit(funding);
        let is_unsecured = reservation.coverage == Coverage::Unsecured;
        totals.shared_funds.reserve_debit(id, funding);
        vacant.insert(Pending {
            has_shared_funds: funding.shared.is_some(),
            submission: candidate.submission,
            copies: Vec::new(),
            changes_keys: candidate.changes_keys,
            min_next_sequence: candidate.min_next_sequence,
            reservation,
        });
        sender.pending_count += 1;
        let has_gap = sequence > sender.next_sequence;
        let skips_gap = candidate.is_gap_wait_over
            && totals.bounds.get_wait_start_ms(&candidate) == candidate.arrived_ms
            && totals
                .bounds
                .may_skip_from(&candidate, sender.next_sequence)
            && self.expected.is_empty();
        if (!has_gap || skips_gap)
            && sender.held.is_empty()
            && sender.wait.is_none()
            && sender.has_budget(totals.tick, self.max_sender_work)
        {
            totals
                .released
                .push(sender.release_external(candidate, is_unsecured));
            return Ok(());
        }
        let arrived_ms = candidate.arrived_ms;
        let reserved_tick = (sender.wait != Some(Wait::NextTick)).then_some(totals.tick);
        sender.insert_held(
            held_index,
            Held {
                candidate,
                debit: funding.debit,
                is_unsecured,
                reserved_tick,
            },
            totals,
        );
        match has_gap {
            true => self.gaps.entry(arrived_ms).or_default().push(address),
            false => self.release_held(address, false),
        }
        if is_at_quota && let Some(sender) = self.senders.get_mut(&address) {
            sender.evict_held(max_held_work, &mut self.totals);
        }
        Ok(())
    }

    /// Whether a released external may run when its sender's next sequence number is `next_sequence`.
    /// One whose submission was forgotten may skip no number.
    pub fn may_run_at(&self, summary: &ExternalSummary, next_sequence: u64) -> bool {
        let allows_gap = |pending: &Pending| {
            let shared_bound = self.totals.bounds.get_highest_bound(&summary.id);
            summary.allows_gaps && pending.min_next_sequence.max(shared_bound) <= next_sequence
        };
        summary.sequence <= next_sequence
            || self.totals.pending.get(&summary.id).is_some_and(allows_gap)
    }

    /// Records that the released externals of `address` from `next_sequence` on will enter no block.
    pub fn lower_next_sequence(&mut self, address: &Address, next_sequence: u64) {
        if let Some(sender) = self.senders.get_mut(address) {
            sender.next_sequence = sender.next_sequence.min(next_sequence);
        }
    }

    /// Keeps every gap open until the next [`Self::release_gaps`].
    pub fn hold_gaps(&mut self) {
        self.barrier_ms = MonotonicMs::ZERO;
    }

    /// Stops waiting for the predecessors of externals that arrived before `barrier_ms`.
    pub fn release_gaps(&mut self, barrier_ms: MonotonicMs) {
        self.barrier_ms = self.barrier_ms.max(barrier_ms);
        while let Some(entry) = self.gaps.first_entry()
            && *entry.key() < self.barrier_ms
        {
            for address in entry.remove() {
                self.release_held(address, false);
            }
        }
    }

    /// Releases deferred externals, one per sender in rotation, until they have used `space`.
    pub fn release_deferred(&mut self, space: Size) {
        let limit = self.totals.deferred_size + space;
        while !(limit - self.totals.deferred_size).is_exhausted()
            && let Some(address) = self.deferred.pop_front()
        {
            self.end_wait(address, Wait::BlockSpace);
        }
    }

    /// Holds the successors of an external until [`Self::forget_expected`], however long it is queued.
    pub fn expect_external(&mut self, summary: &ExternalSummary) {
        self.expected.insert((summary.sender, summary.sequence));
    }

    /// Stops waiting for one external, which has been added or answered.
    pub fn forget_expected(&mut self, summary: &ExternalSummary) {
        if self.expected.remove(&(summary.sender, summary.sequence)) {
            self.release_held(summary.sender, false);
        }
    }

    /// Stops waiting for any external, because some were shed and will never come.
    pub fn forget_all_expected(&mut self) {
        for (sender, _) in std::mem::take(&mut self.expected) {
            self.release_held(sender, false);
        }
    }

    /// Rejects every external of `address` that is still held.
    pub fn reject_all_held(&mut self, address: Address) {
        if let Some(sender) = self.senders.get_mut(&address) {
            sender.reject_all_held(&mut self.totals);
            self.release_held(address, false);
        }
    }

    /// Renews every sender's work budget, and ends every reservation of block space.
    pub fn start_tick(&mut self) {
        self.totals.tick += 1;
        (self.totals.reserved_size, self.totals.deferred_size) = Default::default();
        for address in std::mem::take(&mut self.throttled) {
            self.end_wait(address, Wait::NextTick);
        }
    }

    fn end_wait(&mut self, address: Address, wait: Wait) {
        if let Some(sender) = self.senders.get_mut(&address)
            && sender.wait.take_if(|current| *current == wait).is_some()
        {
            self.release_held(address, wait == Wait::BlockSpace);
        }
    }

    /// Releases what need not wait, including one deferred external if `has_space`. Forgets a sender
    /// that has no externals.
    fn release_held(&mut self, address: Address, mut has_space: bool) {
        let Entry::Occupied(mut entry) = self.senders.entry(address) else {
            return;
        };
        let (sender, totals) = (entry.get_mut(), &mut self.totals);
        while sender.wait.is_none()
            && let Some(Held {
                candidate,
                reserved_tick,
                ..
            }) = sender.held.front()
        {
            if candidate.summary.sequence > sender.next_sequence {
                let gap = (address, sender.next_sequence)..(address, candidate.summary.sequence);
                let may_skip = totals.bounds.may_skip_from(candidate, sender.next_sequence);
                let wait_start_ms = match may_skip {
                    true => totals.bounds.get_wait_start_ms(candidate),
                    false => candidate.arrived_ms,
                };
                if wait_start_ms >= self.barrier_ms {
                    let waiting = self.gaps.entry(wait_start_ms).or_default();
                    if waiting.last() != Some(&address) {
                        waiting.push(address);
                    }
                    break;
                }
                if self.expected.range(gap).next().is_some() {
                    break;
                }
                if !may_skip {
                    sender.reject_held(0, Rejection::SequenceGap, totals);
                    continue;
                }
            }
            let is_deferred = *reserved_tick != Some(totals.tick);
            if !sender.has_budget(totals.tick, self.max_sender_work) {
                sender.wait = Some(Wait::NextTick);
                self.throttled.push(address);
            } else if is_deferred && !std::mem::take(&mut has_space) {
                sender.wait = Some(Wait::BlockSpace);
                self.deferred.push_back(address);
            } else {
                let held = sender.remove_held(0, totals);
                if is_deferred {
                    totals.deferred_size += held.candidate.size;
                }
                totals
                    .released
                    .push(sender.release_external(held.candidate, held.is_unsecured));
            }
        }
        if sender.pending_count == 0 {
            entry.remove();
        }
    }

    /// Reads the entries of `summaries` in a short loop, so that their cache misses overlap.
    pub fn prefetch_externals(&self, summaries: &[ExternalSummary]) {
        for summary in summaries {
            let pending = self.totals.pending.get(&summary.id);
            std::hint::black_box(
                pending.map(|pending| (pending.changes_keys, pending.copies.len())),
            );
        }
        for summary in summaries {
            let sender = self.senders.get(&summary.sender);
            std::hint::black_box(sender.map(|sender| (sender.pending_count, sender.held.len())));
        }
    }

    /// Removes an external that a final block gave `outcome`. Returns who waits for it, and whether
    /// its successors are held until [`Self::update_balance`].
    pub fn remove_external(
        &mut self,
        summary: &ExternalSummary,
        outcome: OutcomeClass,
    ) -> Option<(impl Iterator<Item = SubmissionId> + use<X>, bool)> {
        if outcome != OutcomeClass::Skipped {
            self.totals.bounds.remove_bound(&summary.id);
        }
        let pending = self.totals.pending.remove(&summary.id)?;
        let Entry::Occupied(mut entry) = self.senders.entry(summary.sender) else {
            unreachable!("a pending external has a sender");
        };
        let sender = entry.get_mut();
        let mut was_blocking =
            pending.changes_keys || pending.reservation.coverage == Coverage::Unsecured;
        sender.funds.settle_reservation(pending.reservation);
        if pending.has_shared_funds {
            self.totals.shared_funds.end_reservation(&summary.id, true);
        }
        // A block from before a restart can contain an external that is held now.
        if let Ok(index) = sender.find_held(summary.sequence)
            && sender.held[index].candidate.summary.id == summary.id
        {
            sender.remove_held(index, &mut self.totals);
            was_blocking = false;
        }
        sender.next_sequence = match outcome {
            // The number is free again, and a strict sender needs it for its replacement.
            OutcomeClass::Skipped if !summary.allows_gaps => {
                sender.next_sequence.min(summary.sequence)
            }
            OutcomeClass::Skipped => sender.next_sequence,
            _ => sender.next_sequence.max(summary.sequence.saturating_add(1)),
        };
        if pending.changes_keys && outcome == OutcomeClass::Succeeded {
            sender.reject_all_held(&mut self.totals);
        }
        let submissions = sender.forget_pending(pending, &mut self.totals);
        let needs_balance =
            was_blocking && outcome == OutcomeClass::Succeeded && sender.pending_count > 0;
        if was_blocking && !needs_balance {
            sender.wait = None;
        }
        if sender.pending_count == 0 {
            entry.remove();
        } else if !sender.held.is_empty() {
            self.release_held(summary.sender, false);
        }
        Some((submissions, needs_balance))
    }

    /// Reserves the held externals of `address` anew, from its `balance` after an unsecured external succeeded.
    pub fn update_balance(&mut self, address: Address, balance: u64) {
        let Some(sender) = self.senders.get_mut(&address) else {
            return;
        };
        for held in &sender.held {
            (sender.funds)
                .cancel_reservation(self.totals.pending[&held.candidate.summary.id].reservation);
        }
        let mut index = 0;
        while let Some(held) = sender.held.get_mut(index) {
            let reservation = sender.funds.reserve_debit(&Funding {
                debit: held.debit,
                balance,
                is_current: true,
                shared: None,
            });
            held.is_unsecured = reservation.coverage == Coverage::Unsecured;
            (self.totals.pending.entry(held.candidate.summary.id))
                .and_modify(|pending| pending.reservation = reservation);
            match reservation.coverage {
                Coverage::None => sender.reject_held(index, Rejection::Unfunded, &mut self.totals),
                _ => index += 1,
            }
        }
        self.end_wait(address, Wait::PredecessorOutcome);
    }
}

impl<X> Sender<X> {
    fn find_held(&self, sequence: u64) -> Result<usize, usize> {
        (self.held).binary_search_by_key(&sequence, |held| held.candidate.summary.sequence)
    }

    /// The index in `held` of a new external with `sequence`, if the sender may have it.
    fn find_free_index(
        &self,
        sequence: u64,
        funding: &Funding,
        is_full: bool,
    ) -> Result<usize, Rejection> {
        match self.find_held(sequence) {
            _ if self.funds.get_coverage(funding) == Coverage::None => Err(Rejection::Unfunded),
            Err(_) if sequence >= self.next_sequence && is_full => Err(Rejection::Overloaded),
            Err(index) if sequence >= self.next_sequence => Ok(index),
            _ => Err(Rejection::SequencePending),
        }
    }

    fn insert_held(&mut self, index: usize, held: Held<X>, totals: &mut Totals<X>) {
        self.held_work += held.candidate.get_slot_work();
        totals.held_bytes += held.candidate.size.bytes;
        if held.reserved_tick.is_some() {
            totals.reserved_size += held.candidate.size;
        }
        if self.held.is_empty() {
            self.held.reserve_exact(1);
        }
        self.held.insert(index, held);
    }

    fn remove_held(&mut self, index: usize, totals: &mut Totals<X>) -> Held<X> {
        let held = (self.held.remove(index)).expect("the index names a held external");
        self.held_work -= held.candidate.get_slot_work();
        totals.held_bytes -= held.candidate.size.bytes;
        if held.reserved_tick == Some(totals.tick) {
            totals.reserved_size -= held.candidate.size;
        }
        if self.held.is_empty() {
            self.held = VecDeque::new();
        }
        held
    }

    fn reject_held(&mut self, index: usize, rejection: Rejection, totals: &mut Totals<X>) {
        let id = self.remove_held(index, totals).candidate.summary.id;
        let pending = (totals.pending.remove(&id)).expect("a held external is pending");
        self.funds.cancel_reservation(pending.reservation);
        totals.shared_funds.end_reservation(&id, false);
        let submissions = self.forget_pending(pending, totals);
        (totals.rejected).extend(submissions.map(|submission| (submission, rejection)));
    }

    /// Rejects the last held externals while the others alone have `max_work`. The first one stays.
    fn evict_held(&mut self, max_work: u64, totals: &mut Totals<X>) {
        while let Some(index @ 1..) = self.held.len().checked_sub(1)
            && self.held_work - self.held[index].candidate.get_slot_work() >= max_work
        {
            self.reject_held(index, Rejection::Overloaded, totals);
        }
    }

    fn reject_all_held(&mut self, totals: &mut Totals<X>) {
        while !self.held.is_empty() {
            self.reject_held(0, Rejection::SequencePending, totals);
        }
    }

    /// Returns who waits for `pending`.
    fn forget_pending(
        &mut self,
        pending: Pending,
        totals: &mut Totals<X>,
    ) -> impl Iterator<Item = SubmissionId> + use<X> {
        self.pending_count -= 1;
        totals.copy_count -= pending.copies.len();
        std::iter::once(pending.submission).chain(pending.copies)
    }

    fn has_budget(&mut self, tick: u64, max_work: u64) -> bool {
        if self.tick != tick {
            (self.tick, self.tick_work) = (tick, 0);
        }
        self.tick_work < max_work
    }

    fn release_external(&mut self, candidate: Candidate<X>, is_unsecured: bool) -> Released<X> {
        self.next_sequence = self
            .next_sequence
            .max(candidate.summary.sequence.saturating_add(1));
        self.tick_work += candidate.get_slot_work();
        self.wait = (is_unsecured || candidate.changes_keys).then_some(Wait::PredecessorOutcome);
        Released {
            external: candidate.external,
            size: candidate.size,
            sender_key: get_sender_key(&candidate.summary.sender),
            is_express: candidate.is_express,
        }
    }
}
