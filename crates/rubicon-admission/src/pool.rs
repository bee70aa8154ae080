//! The payments accepted in this term that are not yet in a final block.
//!
//! A payment is *held* instead of released to the replica while its sender has used up its work
//! for the tick, or briefly while its sequence number leaves a gap. Otherwise a copy that is
//! resent on a faster connection would supersede its own predecessors.

use std::collections::{BTreeMap, BTreeSet, VecDeque, hash_map::Entry};

use foldhash::HashMap;
use rubicon_api::proto::Reason;
use rubicon_ledger::{Outcome, SignedPayment};
use rubicon_types::{Address, Hash, TICK_MS};

use crate::{
    check::{Candidate, Refusal},
    funds::{Coverage, Funding, Funds},
    session::Ticket,
};

/// How many ticks of one sender's work may be held.
const MAX_HELD_TICKS: u64 = 12;
/// Above this encoded size of held payments, throttled senders are refused; above twice it, all are.
const MAX_THROTTLED_BYTES: usize = 64 << 20;
/// The number of resent copies that may wait for pooled payments.
const MAX_COPIES: usize = 1 << 20;

/// The submissions that wait for one payment.
pub(crate) struct Tickets {
    first: Ticket,
    copies: Vec<Ticket>,
    /// The payment's part of its sender's [`Funds`].
    reserved_amount: u64,
}

impl Tickets {
    pub fn iter(&self) -> impl Iterator<Item = Ticket> {
        std::iter::once(self.first).chain(self.copies.iter().copied())
    }
}

#[derive(Default)]
struct Sender {
    /// The sequence number after the released payments.
    next_sequence: u64,
    /// Released and held payments.
    pending_count: u32,
    funds: Funds,
    /// In sequence order.
    held: VecDeque<Candidate>,
    held_work: u64,
    /// The work released during `tick`.
    tick_work: u64,
    tick: u64,
    is_throttled: bool,
}

pub(crate) struct Pool {
    max_sender_work: u64,
    tickets: HashMap<Hash, Tickets>,
    senders: HashMap<Address, Sender>,
    copy_count: usize,
    held_bytes: usize,
    /// The senders of payments that were held for a gap, by arrival time.
    gaps: BTreeMap<u64, Vec<Address>>,
    /// Payments that arrived before this time no longer wait for a gap to be filled.
    barrier_us: u64,
    /// The senders and sequence numbers of replayed payments that have yet to be added or refused.
    expected: BTreeSet<(Address, u64)>,
    throttled: Vec<Address>,
    tick: u64,
    /// Output: payments for the replica, in order.
    pub released: Vec<SignedPayment>,
    /// Output: submissions that were refused.
    pub refused: Vec<(Ticket, Refusal)>,
}

impl Pool {
    /// A pool that releases about `max_sender_work` per sender and tick, and at least one payment.
    pub fn new(max_sender_work: u64) -> Self {
        Self {
            max_sender_work,
            tickets: HashMap::default(),
            senders: HashMap::default(),
            copy_count: 0,
            held_bytes: 0,
            gaps: BTreeMap::new(),
            barrier_us: 0,
            expected: BTreeSet::new(),
            throttled: Vec::new(),
            tick: 0,
            released: Vec::new(),
            refused: Vec::new(),
        }
    }

    pub fn payment_count(&self) -> usize {
        self.tickets.len()
    }

    pub fn contains_payment(&self, id: &Hash) -> bool {
        self.tickets.contains_key(id)
    }

    /// What `sender` can pay of one more payment.
    pub fn get_coverage(&self, sender: &Address, funding: &Funding) -> Coverage {
        let funds = self.senders.get(sender).map(|sender| sender.funds);
        funds.unwrap_or_default().get_coverage(funding)
    }

    /// Accepts or refuses a payment with a valid signature that final blocks leave open. Returns
    /// whether it was accepted as a new payment.
    pub fn add_payment(
        &mut self,
        candidate: Candidate,
        final_next_sequence: u64,
        funding: &Funding,
    ) -> bool {
        let (address, sequence) = (candidate.payment.sender(), candidate.payment.sequence());
        let mut refuse = |reason| {
            self.refused
                .push((candidate.ticket, Refusal::new(reason, TICK_MS)));
            false
        };
        let vacant = match self.tickets.entry(*candidate.payment.id()) {
            Entry::Vacant(vacant) => vacant,
            Entry::Occupied(_) if self.copy_count >= MAX_COPIES => {
                return refuse(Reason::Overloaded);
            }
            Entry::Occupied(tickets) => {
                self.copy_count += 1;
                tickets.into_mut().copies.push(candidate.ticket);
                return false;
            }
        };
        if self.held_bytes >= 2 * MAX_THROTTLED_BYTES {
            return refuse(Reason::Overloaded);
        }
        let sender = self.senders.entry(address).or_default();
        sender.next_sequence = sender.next_sequence.max(final_next_sequence);
        let Err(held_index) = sender.find_held(sequence) else {
            return refuse(Reason::SequencePending);
        };
        if sequence < sender.next_sequence {
            return refuse(Reason::SequencePending);
        }
        if sender.held_work >= MAX_HELD_TICKS * self.max_sender_work
            || (sender.is_throttled && self.held_bytes >= MAX_THROTTLED_BYTES)
        {
            return refuse(Reason::Overloaded);
        }
        vacant.insert(Tickets {
            first: candidate.ticket,
            copies: Vec::new(),
            reserved_amount: sender.funds.reserve_payment(funding),
        });
        sender.pending_count += 1;
        let has_gap = sequence > sender.next_sequence;
        if !has_gap && sender.held.is_empty() && sender.has_budget(self.tick, self.max_sender_work)
        {
            self.released.push(sender.release_payment(candidate));
            return true;
        }
        let arrived_us = candidate.arrived_us;
        sender.held_work += candidate.work;
        self.held_bytes += candidate.payment.as_bytes().len();
        if sender.held.is_empty() {
            sender.held.reserve_exact(1);
        }
        sender.held.insert(held_index, candidate);
        match has_gap {
            true => self.gaps.entry(arrived_us).or_default().push(address),
            false => self.release_held(address),
        }
        true
    }

    /// Stops waiting for the predecessors of payments that arrived before `barrier_us`.
    pub fn release_gaps(&mut self, barrier_us: u64) {
        self.barrier_us = self.barrier_us.max(barrier_us);
        while let Some(entry) = self.gaps.first_entry()
            && *entry.key() < self.barrier_us
        {
            entry
                .remove()
                .into_iter()
                .for_each(|address| self.release_held(address));
        }
    }

    /// Holds the successors of `payment` until [`Self::forget_expected`], however long it is queued.
    pub fn expect_payment(&mut self, payment: &SignedPayment) {
        self.expected.insert((payment.sender(), payment.sequence()));
    }

    /// Stops waiting for one payment, which has been added or answered.
    pub fn forget_expected(&mut self, sender: Address, sequence: u64) {
        if self.expected.remove(&(sender, sequence)) {
            self.release_held(sender);
        }
    }

    /// Stops waiting for any payment, because some were shed and will never come.
    pub fn forget_all_expected(&mut self) {
        for (sender, _) in std::mem::take(&mut self.expected) {
            self.release_held(sender);
        }
    }

    /// Renews every sender's work budget.
    pub fn start_tick(&mut self) {
        self.tick += 1;
        for address in std::mem::take(&mut self.throttled) {
            if let Some(sender) = self.senders.get_mut(&address) {
                sender.is_throttled = false;
                self.release_held(address);
            }
        }
    }

    fn release_held(&mut self, address: Address) {
        let Entry::Occupied(mut entry) = self.senders.entry(address) else {
            return;
        };
        let sender = entry.get_mut();
        while !sender.is_throttled
            && let Some(first) = sender.held.front()
        {
            let has_gap = first.payment.sequence() > sender.next_sequence;
            let gap = (address, sender.next_sequence)..(address, first.payment.sequence());
            if has_gap
                && (first.arrived_us >= self.barrier_us
                    || self.expected.range(gap).next().is_some())
            {
                break;
            }
            if !sender.has_budget(self.tick, self.max_sender_work) {
                sender.is_throttled = true;
                self.throttled.push(address);
                break;
            }
            let candidate = sender.remove_held(0);
            self.held_bytes -= candidate.payment.as_bytes().len();
            if !has_gap
                || (candidate.payment.allow_gaps()
                    && sender.next_sequence >= candidate.min_next_sequence)
            {
                self.released.push(sender.release_payment(candidate));
            } else if let Some(tickets) = self.tickets.remove(candidate.payment.id()) {
                sender.pending_count -= 1;
                sender.funds.cancel_payment(tickets.reserved_amount);
                self.copy_count -= tickets.copies.len();
                let refusal = Refusal::new(Reason::SequenceGap, TICK_MS);
                self.refused
                    .extend(tickets.iter().map(|ticket| (ticket, refusal)));
            }
        }
        if sender.pending_count == 0 {
            entry.remove();
        }
    }

    /// Removes a payment that a final block gave `outcome`, and returns who waits for it.
    pub fn remove_payment(&mut self, payment: &SignedPayment, outcome: Outcome) -> Option<Tickets> {
        let tickets = self.tickets.remove(payment.id())?;
        self.copy_count -= tickets.copies.len();
        let Entry::Occupied(mut entry) = self.senders.entry(payment.sender()) else {
            return Some(tickets);
        };
        let sender = entry.get_mut();
        sender.pending_count -= 1;
        sender.funds.release_payment(tickets.reserved_amount);
        // A block from before a restart can contain a payment that is held now.
        let sequence = payment.sequence();
        if let Ok(index) = sender.find_held(sequence)
            && sender.held[index].payment.id() == payment.id()
        {
            let held = sender.remove_held(index);
            self.held_bytes -= held.payment.as_bytes().len();
        }
        match outcome {
            Outcome::Executed | Outcome::InsufficientFunds => {
                sender.next_sequence = sender.next_sequence.max(sequence + 1)
            }
            // The number is free again, and a strict sender needs it for its replacement.
            _ if !payment.allow_gaps() => sender.next_sequence = sender.next_sequence.min(sequence),
            _ => {}
        }
        if sender.pending_count == 0 {
            entry.remove();
        }
        Some(tickets)
    }
}

impl Sender {
    fn find_held(&self, sequence: u64) -> Result<usize, usize> {
        self.held
            .binary_search_by_key(&sequence, |held| held.payment.sequence())
    }

    fn remove_held(&mut self, index: usize) -> Candidate {
        let candidate = self
            .held
            .remove(index)
            .expect("the index names a held payment");
        self.held_work -= candidate.work;
        if self.held.is_empty() {
            self.held = VecDeque::new();
        }
        candidate
    }

    fn has_budget(&mut self, tick: u64, max_work: u64) -> bool {
        if self.tick != tick {
            (self.tick, self.tick_work) = (tick, 0);
        }
        self.tick_work < max_work
    }

    fn release_payment(&mut self, candidate: Candidate) -> SignedPayment {
        self.next_sequence = self.next_sequence.max(candidate.payment.sequence() + 1);
        self.tick_work += candidate.work;
        candidate.payment
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_payments::{create_candidate, create_payment, sign_content};

    fn add(pool: &mut Pool, payment: SignedPayment) -> bool {
        let index = payment.sequence();
        let funding = Funding::new(&payment, Some(1), 1000, true);
        pool.add_payment(create_candidate(payment, 0, index), 0, &funding)
    }

    fn take_sequences(pool: &mut Pool) -> Vec<u64> {
        pool.released
            .drain(..)
            .map(|payment| payment.sequence())
            .collect()
    }

    fn take_refusals(pool: &mut Pool) -> Vec<(u64, Reason)> {
        pool.refused
            .drain(..)
            .map(|(ticket, refusal)| (ticket.index, refusal.reason))
            .collect()
    }

    fn create_strict(sequence: u64, expires_at_ms: u64) -> SignedPayment {
        let mut content = create_payment(1, sequence).to_content();
        (content.allow_gaps, content.expires_at_ms) = (false, expires_at_ms);
        sign_content(1, &content)
    }

    #[test]
    fn early_copy_does_not_supersede_its_predecessors() {
        let mut pool = Pool::new(100);
        let accepted = [2, 0, 1, 2].map(|sequence| add(&mut pool, create_payment(1, sequence)));
        assert_eq!(accepted, [true, true, true, false]);
        assert_eq!(take_sequences(&mut pool), [0, 1, 2]);
        let tickets = pool
            .remove_payment(&create_payment(1, 2), Outcome::Executed)
            .unwrap();
        assert_eq!((tickets.iter().count(), pool.copy_count), (2, 0));
    }

    #[test]
    fn unfilled_gap_is_skipped_or_refused_at_the_barrier() {
        let mut pool = Pool::new(100);
        add(&mut pool, create_payment(1, 3));
        add(&mut pool, create_strict(5, 0));
        assert!(pool.released.is_empty());
        pool.release_gaps(1);
        add(&mut pool, create_payment(1, 2));
        assert_eq!(take_sequences(&mut pool), [3]);
        assert_eq!(
            take_refusals(&mut pool),
            [(5, Reason::SequenceGap), (2, Reason::SequencePending)]
        );
        pool.remove_payment(&create_payment(1, 3), Outcome::Executed);
        assert!(pool.senders.is_empty() && pool.tickets.is_empty() && pool.held_bytes == 0);
    }

    #[test]
    fn payment_with_gaps_skips_no_number_below_its_minimum() {
        let mut pool = Pool::new(100);
        let add_successor = |pool: &mut Pool| {
            let payment = create_payment(1, 9);
            let funding = Funding::new(&payment, Some(1), 1000, true);
            let candidate = Candidate {
                min_next_sequence: 5,
                ..create_candidate(payment, 0, 9)
            };
            pool.add_payment(candidate, 0, &funding);
            pool.release_gaps(1);
        };
        add_successor(&mut pool);
        assert_eq!(take_refusals(&mut pool), [(9, Reason::SequenceGap)]);
        add(&mut pool, create_payment(1, 4));
        add_successor(&mut pool);
        assert_eq!(take_sequences(&mut pool), [4, 9]);
    }

    #[test]
    fn gap_stays_open_past_the_barrier_while_a_predecessor_is_expected() {
        let mut pool = Pool::new(100);
        let payments = [2, 4, 6, 8].map(|sequence| create_payment(1, sequence));
        let sender = payments[0].sender();
        payments
            .iter()
            .for_each(|payment| pool.expect_payment(payment));
        add(&mut pool, payments[1].clone());
        add(&mut pool, payments[3].clone());
        pool.release_gaps(1);
        assert!(pool.released.is_empty());

        add(&mut pool, payments[0].clone());
        for sequence in [2, 4, 8] {
            pool.forget_expected(sender, sequence);
        }
        assert_eq!(take_sequences(&mut pool), [2, 4]);
        pool.forget_all_expected();
        assert_eq!(take_sequences(&mut pool), [8]);
        assert!(pool.refused.is_empty());
    }

    #[test]
    fn busy_sender_is_delayed_in_order_without_delaying_others() {
        let mut pool = Pool::new(2);
        for sequence in 0..27 {
            add(&mut pool, create_payment(1, sequence));
        }
        assert_eq!(take_refusals(&mut pool), [(26, Reason::Overloaded)]);
        add(&mut pool, create_payment(2, 0));
        assert_eq!(take_sequences(&mut pool), [0, 1, 0]);
        for tick in 1..13 {
            pool.start_tick();
            assert_eq!(take_sequences(&mut pool), [2 * tick, 2 * tick + 1]);
        }
        assert!(pool.held_bytes == 0);
    }

    #[test]
    fn expired_sequence_number_can_be_replaced() {
        let mut pool = Pool::new(100);
        add(&mut pool, create_strict(0, 1));
        add(&mut pool, create_strict(1, 1));
        pool.remove_payment(&create_strict(0, 1), Outcome::Expired);
        assert!(add(&mut pool, create_strict(0, 2)));
        assert_eq!(take_sequences(&mut pool), [0, 1, 0]);
    }
}
