//! Payments that wait for capacity: fair between clients, connections and senders, in order within a session.
//!
//! A session also waits while its next payment is a copy of one that is queued elsewhere. A resend
//! on a short queue would otherwise overtake, and so supersede, the original's predecessors.

mod schedule;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, VecDeque, hash_map::Entry},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use foldhash::HashMap;

use self::schedule::{Schedule, Turn, TurnMeter, get_client};
use crate::{
    capacity::{Allowance, Size},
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
/// The number of signatures over which a connection's bad share is averaged.
const BAD_SHARE_SAMPLES: f32 = 4096.0;

/// Consecutive payments of one session.
#[derive(Default)]
pub(crate) struct Chunk {
    pub candidates: VecDeque<Candidate>,
    /// The size of the buffer that the candidates share.
    pub byte_count: usize,
}

impl Chunk {
    /// Removes the first candidates that have the same connection, with their part of `byte_count`.
    fn split_first_run(&mut self) -> Option<Self> {
        let connection = self.candidates.front()?.connection;
        let mut connections = self.candidates.iter().map(|candidate| candidate.connection);
        let Some(length) = connections.position(|next| next != connection) else {
            return Some(std::mem::take(self));
        };
        let byte_count = self.byte_count * length / self.candidates.len();
        self.byte_count -= byte_count;
        Some(Self {
            candidates: self.candidates.drain(..length).collect(),
            byte_count,
        })
    }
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
    /// Whether it is in the schedule. It stays there until its turn, even if its payments are shed.
    is_scheduled: bool,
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

    /// Moves payments of each session to `batch` while the turn lasts.
    fn take_payments(&mut self, mut meter: TurnMeter<'_>, batch: &mut Batch, totals: &mut Totals) {
        let batching = Batching::select(self.bad_share);
        for _ in 0..self.sessions.len() {
            let chunks = &mut self.sessions[0].1;
            let previous_count = batch.candidates.len();
            while let Some(chunk) = chunks.front_mut() {
                let sender = chunk.candidates[0].payment.sender();
                if !batch.has_work_left() || !meter.includes_sender(&sender) {
                    if batch.candidates.len() == previous_count {
                        return;
                    }
                    break;
                }
                let Some(candidate) = chunk.candidates.pop_front_if(|first| {
                    batch.has_space_for(first) && totals.first_copies.remove_candidate(first)
                }) else {
                    break;
                };
                if let Some(chunk) = chunks.pop_front_if(|chunk| chunk.candidates.is_empty()) {
                    self.byte_count -= chunk.byte_count;
                    totals.remove_chunk(&chunk, candidate.arrived_us);
                }
                meter.charge_payment(sender, batch.push_candidate(candidate, batching) as u64);
                totals.payment_count -= 1;
                self.payment_count -= 1;
                self.taken_count += 1;
            }
            match chunks.is_empty() {
                true => drop(self.sessions.pop_front()),
                false => self.sessions.rotate_left(1),
            }
        }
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

/// Sums and indexes over all connections.
#[derive(Default)]
struct Totals {
    first_copies: FirstCopies,
    payment_count: usize,
    byte_count: usize,
    /// The number of chunks by arrival time.
    arrivals: BTreeMap<u64, usize>,
}

impl Totals {
    /// Subtracts `chunk` with the candidates that are left in it.
    fn remove_chunk(&mut self, chunk: &Chunk, arrived_us: u64) {
        self.byte_count -= chunk.byte_count;
        self.payment_count -= chunk.candidates.len();
        if let Some(count @ 2..) = self.arrivals.remove(&arrived_us) {
            self.arrivals.insert(arrived_us, count - 1);
        }
    }
}

/// The payments taken for one check.
struct Batch {
    candidates: Vec<Candidate>,
    cost: usize,
    remaining: Allowance,
}

impl Batch {
    fn has_work_left(&self) -> bool {
        self.remaining.work > 0
    }

    fn has_space_for(&self, candidate: &Candidate) -> bool {
        self.remaining.is_block_empty || Size::of(candidate).fits_in(self.remaining.space)
    }

    /// Returns the candidate's cost.
    fn push_candidate(&mut self, mut candidate: Candidate, batching: Batching) -> usize {
        candidate.signature = SignatureState::Unchecked(batching);
        let cost = batching.get_cost() + candidate.payment.recipients().len().saturating_sub(1);
        self.cost += cost;
        self.remaining = Allowance {
            work: self.remaining.work.saturating_sub(candidate.work),
            space: self.remaining.space.saturating_sub(Size::of(&candidate)),
            is_block_empty: false,
        };
        self.candidates.push(candidate);
        cost
    }
}

#[derive(Default)]
pub(crate) struct FairQueue {
    connections: BTreeMap<ConnectionId, Connection>,
    schedule: Schedule,
    totals: Totals,
    max_bytes: usize,
}

impl FairQueue {
    pub fn new(shard_count: u8, block_payment_count: u64) -> Self {
        Self {
            schedule: Schedule::new(block_payment_count),
            max_bytes: (TOTAL_QUEUED_BYTES / usize::from(shard_count)).max(MIN_QUEUED_BYTES),
            ..Self::default()
        }
    }

    pub fn payment_count(&self) -> usize {
        self.totals.payment_count
    }

    pub fn get_full_flag(&mut self, id: ConnectionId) -> FullFlag {
        self.connections.entry(id).or_default().is_full.clone()
    }

    /// Updates each connection's drain rate.
    pub fn start_tick(&mut self) {
        self.schedule.remove_idle_entries();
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
        self.totals.arrivals.keys().next().copied()
    }

    /// Queues `chunk`, which arrived on connection `id`. A candidate that names another connection is
    /// queued for that one. Returns the payments that did not fit, or were shed to make room.
    pub fn push_chunk(&mut self, id: ConnectionId, mut chunk: Chunk, now_us: u64) -> Vec<Ticket> {
        let mut shed = Vec::new();
        while let Some(run) = chunk.split_first_run() {
            match run.candidates[0].connection {
                0 => self.push_run(id, run, now_us),
                id if self.get_full_flag(id).load(Ordering::Relaxed) => {
                    shed.extend(run.candidates.iter().map(|candidate| candidate.ticket));
                }
                id => self.push_run(id, run, now_us),
            }
        }
        while self.totals.byte_count > self.max_bytes
            && let Some(largest) = self.find_largest_connection()
        {
            let mut is_first = true;
            self.shed_chunks(largest, now_us, &mut shed, |_| {
                std::mem::take(&mut is_first)
            });
        }
        shed
    }

    fn push_run(&mut self, id: ConnectionId, mut chunk: Chunk, now_us: u64) {
        let session = chunk.candidates[0].ticket.session;
        for candidate in &mut chunk.candidates {
            (candidate.connection, candidate.arrived_us) = (id, now_us);
            self.totals.first_copies.insert_candidate(candidate);
        }
        self.totals.byte_count += chunk.byte_count;
        self.totals.payment_count += chunk.candidates.len();
        *self.totals.arrivals.entry(now_us).or_default() += 1;
        let connection = self.connections.entry(id).or_default();
        if !std::mem::replace(&mut connection.is_scheduled, true) {
            self.schedule.push_turn(Turn::new(id));
        }
        connection.last_arrival_us = now_us;
        connection.byte_count += chunk.byte_count;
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
    }

    /// The connection with the most queued bytes, of the client with the most.
    fn find_largest_connection(&self) -> Option<ConnectionId> {
        let sizes: Vec<_> = (self.connections.iter())
            .map(|(id, connection)| (connection.byte_count, *id))
            .collect();
        let clients = sizes.chunk_by(|left, right| get_client(left.1) == get_client(right.1));
        let largest = clients.max_by_key(|sizes| sizes.iter().map(|size| size.0).sum::<usize>())?;
        largest.iter().max().map(|(_, id)| *id)
    }

    /// Removes and returns the payments that have waited too long.
    pub fn shed_overdue(&mut self, now_us: u64) -> Vec<Ticket> {
        let mut shed = Vec::new();
        let queued = self
            .connections
            .iter()
            .filter(|(_, connection)| connection.payment_count > 0);
        for id in Vec::from_iter(queued.map(|(id, _)| *id)) {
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
                || connection.is_scheduled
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
                self.totals
                    .remove_chunk(&chunk, chunk.candidates[0].arrived_us);
                connection.payment_count -= chunk.candidates.len();
                for candidate in chunk.candidates {
                    self.totals.first_copies.remove_candidate(&candidate);
                    shed.push(candidate.ticket);
                }
            }
            !chunks.is_empty()
        });
        connection.update_full_flag(now_us);
    }

    /// Takes payments in turns, within `allowance`, until their cost reaches `max_cost`.
    pub fn take_batch(
        &mut self,
        max_cost: usize,
        allowance: Allowance,
        now_us: u64,
    ) -> Vec<Candidate> {
        self.take_turns(max_cost, usize::MAX, allowance, now_us)
    }

    /// Takes up to `allowance` from the connections that queue at most `max_count` payments.
    pub fn take_short_queues(
        &mut self,
        max_count: usize,
        allowance: Allowance,
        now_us: u64,
    ) -> Vec<Candidate> {
        self.take_turns(usize::MAX, max_count, allowance, now_us)
    }

    fn take_turns(
        &mut self,
        max_cost: usize,
        max_queued_count: usize,
        allowance: Allowance,
        now_us: u64,
    ) -> Vec<Candidate> {
        let mut batch = Batch {
            candidates: Vec::new(),
            cost: 0,
            remaining: allowance,
        };
        // A connection that can give nothing now is tried again after the others have given something,
        // which may include the original that its next payment waits for.
        let (mut skipped_turns, mut retried_at_count) = (Vec::new(), 0);
        while batch.cost < max_cost && batch.has_work_left() {
            let previous_count = batch.candidates.len();
            let turn = self.schedule.run_turn(|id, meter| {
                let connection = self
                    .connections
                    .get_mut(&id)
                    .expect("a scheduled connection exists");
                if connection.payment_count <= max_queued_count {
                    connection.take_payments(meter, &mut batch, &mut self.totals);
                }
                if connection.sessions.is_empty() {
                    (connection.is_scheduled, connection.saturated_ticks) = (false, 0);
                }
                connection.update_full_flag(now_us);
            });
            match turn {
                Some(turn) if !self.connections[&turn.connection].is_scheduled => {}
                Some(turn) if turn.is_exhausted || batch.candidates.len() > previous_count => {
                    self.schedule.push_turn(turn)
                }
                Some(turn) => skipped_turns.push(turn),
                None if retried_at_count == previous_count => break,
                None => {
                    retried_at_count = previous_count;
                    skipped_turns
                        .drain(..)
                        .for_each(|turn| self.schedule.push_turn(turn));
                }
            }
        }
        skipped_turns
            .into_iter()
            .for_each(|turn| self.schedule.push_turn(turn));
        batch.candidates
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
