//! Payments that wait for capacity: fair between connections, in order within a session.
//!
//! A session also waits while its next payment is a copy of one that is queued elsewhere. A resend
//! on a short queue would otherwise overtake, and so supersede, the original's predecessors.

use std::{
    collections::{BTreeMap, VecDeque, hash_map::Entry},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use foldhash::HashMap;

use crate::{
    check::{Batching, Candidate, SignatureState},
    session::{ConnectionId, SessionId, Ticket},
};

/// How long a burst may wait, such as the replay after a failover or a stall.
const BURST_TIMEOUT_US: u64 = 7_000_000;
/// How long the payments of a connection may wait once it has exceeded [`BURST_TIMEOUT_US`].
const OVERLOAD_TIMEOUT_US: u64 = 1_000_000;
/// A queue that is longer than this many ticks of its best drain would exceed [`BURST_TIMEOUT_US`].
const MAX_BURST_TICKS: usize = 12;
/// The payments that an overloading connection may always queue.
const MIN_OVERLOAD_PAYMENTS: usize = 1024;
/// A connection counts as overloading until nothing has been shed from it for this long.
const OVERLOAD_MEMORY_US: u64 = 3_000_000;
/// The encoded size of the payments that all of a chain's shards queue together, and the least for one.
const TOTAL_QUEUED_BYTES: usize = 192 << 20;
const MIN_QUEUED_BYTES: usize = 32 << 20;
/// The cost that a connection may use in one turn, in single-transfer payments of a shared batch.
const TURN_COST: usize = 256;
/// The encoded size that counts as one more payment.
const BYTES_PER_COST: usize = 256;
/// The number of signatures over which a connection's bad share is averaged.
const BAD_SHARE_SAMPLES: f32 = 4096.0;

/// Consecutive payments of one session.
#[derive(Default)]
pub(crate) struct Chunk {
    pub candidates: VecDeque<Candidate>,
    /// The size of the buffer that the candidates share.
    pub byte_count: usize,
}

/// Set while a connection's queue is full. Its sessions then refuse payments without decoding them.
pub(crate) type FullFlag = Arc<AtomicBool>;

#[derive(Default)]
struct Connection {
    /// The sessions with queued payments, in turn order. No chunk is empty.
    sessions: VecDeque<(SessionId, VecDeque<Chunk>)>,
    byte_count: usize,
    bad_share: f32,
    overloading_until_us: u64,
    last_arrival_us: u64,
    payment_count: usize,
    is_full: FullFlag,
    /// The payments taken in this tick, and the slowly decaying maximum over earlier ticks.
    taken_count: usize,
    peak_taken_count: usize,
    /// The consecutive ticks in which payments were taken and the queue was never empty.
    saturated_ticks: usize,
}

impl Connection {
    fn update_full_flag(&mut self, now_us: u64) {
        let limit = self.peak_taken_count.max(MIN_OVERLOAD_PAYMENTS);
        let is_overloading = now_us < self.overloading_until_us;
        let is_full = match is_overloading {
            true => self.payment_count > limit,
            false => self.saturated_ticks > 2 && self.payment_count > MAX_BURST_TICKS * limit,
        };
        if is_full {
            self.overloading_until_us = now_us + OVERLOAD_MEMORY_US;
        }
        self.is_full.store(is_full, Ordering::Relaxed);
    }
}

/// The arrival time of each id's first queued submission, by the id's prefix. A collision only delays.
#[derive(Default)]
struct FirstCopies(HashMap<u64, u64>);

impl FirstCopies {
    fn get_key(candidate: &Candidate) -> u64 {
        u64::from_le_bytes(
            *candidate
                .payment
                .id()
                .0
                .first_chunk()
                .expect("an id has 32 bytes"),
        )
    }

    fn insert_candidate(&mut self, candidate: &Candidate) {
        self.0
            .entry(Self::get_key(candidate))
            .or_insert(candidate.arrived_us);
    }

    /// Forgets `candidate`, unless an earlier copy is queued: then returns false.
    fn remove_candidate(&mut self, candidate: &Candidate) -> bool {
        match self.0.entry(Self::get_key(candidate)) {
            Entry::Occupied(first) if *first.get() == candidate.arrived_us => {
                first.remove();
                true
            }
            Entry::Occupied(first) => *first.get() > candidate.arrived_us,
            Entry::Vacant(_) => true,
        }
    }
}

/// The payments taken for one check.
struct Batch {
    candidates: Vec<Candidate>,
    cost: usize,
    remaining_work: u64,
}

impl Batch {
    fn new(capacity: usize, max_work: u64) -> Self {
        Self {
            candidates: Vec::with_capacity(capacity),
            cost: 0,
            remaining_work: max_work,
        }
    }

    fn has_work_left(&self) -> bool {
        self.remaining_work > 0
    }

    fn push_candidate(&mut self, mut candidate: Candidate, batching: Batching) {
        candidate.signature = SignatureState::Unchecked(batching);
        self.cost += batching.get_cost() + candidate.payment.as_bytes().len() / BYTES_PER_COST;
        self.remaining_work = self.remaining_work.saturating_sub(candidate.work);
        self.candidates.push(candidate);
    }
}

#[derive(Default)]
pub(crate) struct FairQueue {
    connections: BTreeMap<ConnectionId, Connection>,
    /// The connections with queued payments, in turn order.
    turns: VecDeque<ConnectionId>,
    first_copies: FirstCopies,
    payment_count: usize,
    byte_count: usize,
    max_bytes: usize,
}

impl FairQueue {
    pub fn new(shard_count: u8) -> Self {
        Self {
            max_bytes: (TOTAL_QUEUED_BYTES / usize::from(shard_count)).max(MIN_QUEUED_BYTES),
            ..Self::default()
        }
    }

    pub fn payment_count(&self) -> usize {
        self.payment_count
    }

    pub fn get_full_flag(&mut self, id: ConnectionId) -> FullFlag {
        self.connections.entry(id).or_default().is_full.clone()
    }

    /// Updates each connection's drain rate.
    pub fn start_tick(&mut self) {
        for connection in self.connections.values_mut() {
            let taken_count = std::mem::take(&mut connection.taken_count);
            let is_saturated = taken_count > 0 && !connection.sessions.is_empty();
            connection.saturated_ticks = if is_saturated {
                connection.saturated_ticks + 1
            } else {
                0
            };
            if taken_count > 0 {
                connection.peak_taken_count =
                    taken_count.max(connection.peak_taken_count * 15 / 16);
            }
        }
    }

    /// The arrival time of the oldest payment.
    pub fn get_oldest_arrival_us(&self) -> Option<u64> {
        let sessions = self
            .turns
            .iter()
            .flat_map(|id| &self.connections[id].sessions);
        sessions
            .map(|(_, chunks)| chunks[0].candidates[0].arrived_us)
            .min()
    }

    /// Queues `chunk`. Returns the payments that were shed from the largest connection to make room.
    pub fn push_chunk(&mut self, id: ConnectionId, mut chunk: Chunk, now_us: u64) -> Vec<Ticket> {
        let Some(session) = chunk
            .candidates
            .front()
            .map(|candidate| candidate.ticket.session)
        else {
            return Vec::new();
        };
        for candidate in &mut chunk.candidates {
            candidate.arrived_us = now_us;
            self.first_copies.insert_candidate(candidate);
        }
        let connection = self.connections.entry(id).or_default();
        if connection.sessions.is_empty() {
            self.turns.push_back(id);
        }
        connection.last_arrival_us = now_us;
        connection.byte_count += chunk.byte_count;
        self.byte_count += chunk.byte_count;
        self.payment_count += chunk.candidates.len();
        connection.payment_count += chunk.candidates.len();
        connection.update_full_flag(now_us);
        match connection
            .sessions
            .iter_mut()
            .find(|(queued, _)| *queued == session)
        {
            Some((_, chunks)) => chunks.push_back(chunk),
            None => connection
                .sessions
                .push_back((session, VecDeque::from([chunk]))),
        }
        let mut shed = Vec::new();
        while self.byte_count > self.max_bytes
            && let Some(&largest) = self
                .turns
                .iter()
                .max_by_key(|id| self.connections[id].byte_count)
        {
            let mut is_first = true;
            self.shed_chunks(largest, now_us, &mut shed, |_| {
                std::mem::take(&mut is_first)
            });
        }
        shed
    }

    /// Removes and returns the payments that have waited too long.
    pub fn shed_overdue(&mut self, now_us: u64) -> Vec<Ticket> {
        let mut shed = Vec::new();
        for id in self.turns.clone() {
            let timeout_us = match now_us < self.connections[&id].overloading_until_us {
                true => OVERLOAD_TIMEOUT_US,
                false => BURST_TIMEOUT_US,
            };
            self.shed_chunks(id, now_us, &mut shed, |first| {
                first.arrived_us + timeout_us < now_us
            });
        }
        self.connections.retain(|_, connection| {
            Arc::strong_count(&connection.is_full) > 1
                || !connection.sessions.is_empty()
                || now_us < connection.last_arrival_us + BURST_TIMEOUT_US
        });
        shed
    }

    /// Removes each session's oldest chunks while `is_shed` holds for their first payment.
    fn shed_chunks(
        &mut self,
        id: ConnectionId,
        now_us: u64,
        shed: &mut Vec<Ticket>,
        mut is_shed: impl FnMut(&Candidate) -> bool,
    ) {
        let connection = self
            .connections
            .get_mut(&id)
            .expect("a connection in turn exists");
        connection.sessions.retain_mut(|(_, chunks)| {
            while let Some(chunk) = chunks.pop_front_if(|chunk| is_shed(&chunk.candidates[0])) {
                connection.overloading_until_us = now_us + OVERLOAD_MEMORY_US;
                connection.byte_count -= chunk.byte_count;
                self.byte_count -= chunk.byte_count;
                self.payment_count -= chunk.candidates.len();
                connection.payment_count -= chunk.candidates.len();
                for candidate in chunk.candidates {
                    self.first_copies.remove_candidate(&candidate);
                    shed.push(candidate.ticket);
                }
            }
            !chunks.is_empty()
        });
        connection.update_full_flag(now_us);
        if connection.sessions.is_empty() {
            self.turns.retain(|queued| *queued != id);
        }
    }

    /// Takes payments round-robin until their cost reaches `max_cost` or their work `max_work`.
    pub fn take_batch(&mut self, max_cost: usize, max_work: u64, now_us: u64) -> Vec<Candidate> {
        let mut batch = Batch::new(self.payment_count.min(max_cost), max_work);
        // The oldest payment never waits for a copy, so every round makes progress.
        while batch.cost < max_cost
            && batch.has_work_left()
            && let Some(id) = self.turns.pop_front()
        {
            self.take_turn(id, TURN_COST, &mut batch, now_us);
        }
        batch.candidates
    }

    /// Takes up to `max_work` from the connections that queue at most `max_count` payments.
    pub fn take_short_queues(
        &mut self,
        max_count: usize,
        max_work: u64,
        now_us: u64,
    ) -> Vec<Candidate> {
        let mut batch = Batch::new(0, max_work);
        for _ in 0..self.turns.len() {
            let id = self.turns.pop_front().expect("each turn is visited once");
            match self.connections[&id].payment_count <= max_count {
                true => self.take_turn(id, max_count, &mut batch, now_us),
                false => self.turns.push_back(id),
            }
        }
        batch.candidates
    }

    /// Takes about `max_cost` from the sessions of connection `id`, and queues its next turn.
    fn take_turn(&mut self, id: ConnectionId, max_cost: usize, batch: &mut Batch, now_us: u64) {
        let connection = self
            .connections
            .get_mut(&id)
            .expect("a connection in turn exists");
        let batching = Batching::select(connection.bad_share);
        let end_cost = batch.cost + max_cost;
        for _ in 0..connection.sessions.len() {
            if batch.cost >= end_cost || !batch.has_work_left() {
                break;
            }
            let (session, mut chunks) =
                (connection.sessions.pop_front()).expect("each session is visited once");
            while batch.cost < end_cost
                && batch.has_work_left()
                && let Some(chunk) = chunks.front_mut()
                && self.first_copies.remove_candidate(&chunk.candidates[0])
            {
                batch.push_candidate(
                    chunk.candidates.pop_front().expect("no chunk is empty"),
                    batching,
                );
                self.payment_count -= 1;
                connection.payment_count -= 1;
                connection.taken_count += 1;
                if let Some(chunk) = chunks.pop_front_if(|chunk| chunk.candidates.is_empty()) {
                    connection.byte_count -= chunk.byte_count;
                    self.byte_count -= chunk.byte_count;
                }
            }
            if !chunks.is_empty() {
                connection.sessions.push_back((session, chunks));
            }
        }
        match connection.sessions.is_empty() {
            true => connection.saturated_ticks = 0,
            false => self.turns.push_back(id),
        }
        connection.update_full_flag(now_us);
    }

    /// Charges bad signatures to the connection that sent them.
    pub fn record_signatures(&mut self, id: ConnectionId, checked_count: usize, bad_count: usize) {
        if let Some(connection) = self.connections.get_mut(&id) {
            let retained = (1.0 - checked_count as f32 / BAD_SHARE_SAMPLES).max(0.0);
            connection.bad_share =
                connection.bad_share * retained + bad_count as f32 / BAD_SHARE_SAMPLES;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::test_payments::{create_candidate, create_payment};

    fn create_chunk(session: SessionId, indexes: Range<u64>, byte_count: usize) -> Chunk {
        let payment = create_payment(session, 0);
        let candidates = indexes
            .map(|index| create_candidate(payment.clone(), session, index))
            .collect();
        Chunk {
            candidates,
            byte_count,
        }
    }

    fn list_indexes(candidates: &[Candidate], session: SessionId) -> Vec<u64> {
        list_ticket_indexes(candidates.iter().map(|candidate| candidate.ticket), session)
    }

    fn list_ticket_indexes(
        tickets: impl IntoIterator<Item = Ticket>,
        session: SessionId,
    ) -> Vec<u64> {
        let tickets = tickets
            .into_iter()
            .filter(|ticket| ticket.session == session);
        tickets.map(|ticket| ticket.index).collect()
    }

    #[test]
    fn many_sessions_on_one_connection_get_one_share() {
        let mut queue = FairQueue::new(1);
        for session in 1..=20 {
            queue.push_chunk(1, create_chunk(session, 0..1000, 1), 0);
        }
        queue.push_chunk(2, create_chunk(0, 0..300, 1), 0);
        queue.push_chunk(2, create_chunk(0, 300..1000, 1), 0);
        assert_eq!(
            list_indexes(&queue.take_batch(1024, u64::MAX, 0), 0),
            Vec::from_iter(0..512)
        );
    }

    #[test]
    fn only_short_queues_use_the_reserve() {
        let mut queue = FairQueue::new(1);
        queue.push_chunk(1, create_chunk(1, 0..1000, 1), 0);
        queue.push_chunk(2, create_chunk(2, 0..300, 1), 0);
        queue.push_chunk(2, create_chunk(3, 0..100, 1), 0);
        let batch = queue.take_short_queues(500, u64::MAX, 0);
        let counts = [1, 2, 3].map(|session| list_indexes(&batch, session).len());
        assert_eq!((counts, queue.payment_count()), ([0, 300, 100], 1000));
        assert!(queue.take_short_queues(1000, 0, 0).is_empty());
    }

    #[test]
    fn resend_waits_for_the_queued_original() {
        let mut queue = FairQueue::new(1);
        for (session, sequences) in [(1, 0..600), (2, 599..601)] {
            let candidates = sequences
                .map(|sequence| create_candidate(create_payment(1, sequence), session, sequence));
            queue.push_chunk(
                session,
                Chunk {
                    candidates: candidates.collect(),
                    byte_count: 1,
                },
                session,
            );
        }
        let batch = queue.take_batch(1024, u64::MAX, 0);
        assert!(
            batch.len() == 602 && batch.is_sorted_by_key(|candidate| candidate.payment.sequence())
        );
        assert!(queue.first_copies.0.is_empty());
    }

    #[test]
    fn forging_connection_pays_for_its_single_checks() {
        let mut queue = FairQueue::new(1);
        queue.push_chunk(1, create_chunk(1, 0..2000, 1), 0);
        queue.push_chunk(2, create_chunk(2, 0..2000, 1), 0);
        queue.record_signatures(1, 500, 500);
        let batch = queue.take_batch(1024, u64::MAX, 0);
        assert_eq!(
            (list_indexes(&batch, 1).len(), list_indexes(&batch, 2).len()),
            (128, 512)
        );
    }

    #[test]
    fn burst_waits_and_sustained_overload_is_shed() {
        let mut queue = FairQueue::new(1);
        for second in 0..8 {
            queue.push_chunk(
                1,
                create_chunk(1, second..second + 1, 1),
                second * 1_000_000,
            );
            assert!(queue.shed_overdue(second * 1_000_000).is_empty());
        }
        queue.push_chunk(2, create_chunk(2, 0..1, 1), 5_000_000);
        assert_eq!(list_ticket_indexes(queue.shed_overdue(7_100_000), 1), [0]);
        assert_eq!(
            list_ticket_indexes(queue.shed_overdue(7_200_000), 1),
            [1, 2, 3, 4, 5, 6]
        );
        assert_eq!(queue.take_batch(10, 10, 7_200_000).len(), 2);
        queue.push_chunk(1, create_chunk(1, 8..9, 1), 11_000_000);
        assert!(queue.shed_overdue(16_000_000).is_empty());
    }

    #[test]
    fn queue_that_cannot_drain_in_time_is_flagged_until_the_load_falls() {
        let mut queue = FairQueue::new(1);
        let is_full = queue.get_full_flag(1);
        let mut run_tick = |tick: u64, offered_count| {
            let was_full = is_full.load(Ordering::Relaxed);
            if !was_full {
                queue.push_chunk(1, create_chunk(1, 0..offered_count, 1), tick * 600_000);
            }
            queue.take_batch(2048, u64::MAX, tick * 600_000);
            queue.shed_overdue(tick * 600_000);
            queue.start_tick();
            was_full
        };
        assert_eq!((0..10).find(|tick| run_tick(*tick, 10_240)), Some(4));
        assert!(
            (5..20)
                .map(|tick| run_tick(tick, 1_000))
                .skip(2)
                .all(|was_full| !was_full)
        );
    }

    #[test]
    fn flood_is_bounded_at_the_cost_of_the_largest_connection() {
        let mut queue = FairQueue::new(1);
        queue.push_chunk(2, create_chunk(2, 0..1, 1 << 20), 0);
        let mut shed = Vec::new();
        for index in 0..4_000 {
            shed.extend(queue.push_chunk(1, create_chunk(1, index..index + 1, 1 << 20), 0));
            assert!(queue.byte_count <= TOTAL_QUEUED_BYTES);
        }
        assert!(shed.iter().all(|ticket| ticket.session != 2));
        assert_eq!(shed.len() + queue.payment_count(), 4_001);
    }
}
