//! Externals that wait for capacity: fair between clients, connections and senders, in order within a session.
//!
//! A session also waits while its next external is a copy of one that is queued elsewhere. A resend
//! on a short queue would otherwise overtake, and so supersede, the original's predecessors.

mod schedule;
mod selection;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, VecDeque, hash_map::Entry},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use derive_where::derive_where;
use foldhash::HashMap;
use rubicon_types::{MonotonicMs, TICK_MS};

use self::schedule::{Schedule, Turn, TurnMeter, get_client};
pub(super) use self::selection::Selection;
use super::candidate::{Batching, Candidate, Chunk, ConnectionId, SessionId, SubmissionId};
use crate::window::Size;

/// How long a burst may wait, such as the replay after a failover or a stall.
const BURST_TIMEOUT_MS: u64 = 7_000;
/// How long the externals of a connection may wait once it has exceeded [`BURST_TIMEOUT_MS`].
const OVERLOAD_TIMEOUT_MS: u64 = 1_000;
/// After an outage of several shards, all clients' backlogs arrive together and share the cores. For
/// this long, and then while it shrinks, only memory limits the queue.
const OUTAGE_BACKLOG_TIMEOUT_MS: u64 = 30_000;
/// A queue that is longer than this many ticks of its best drain would exceed [`BURST_TIMEOUT_MS`].
const MAX_BURST_TICKS: usize = 12;
/// The externals that an overloading connection may always queue.
const MIN_OVERLOAD_EXTERNALS: usize = 1024;
/// A connection counts as overloading until nothing has been shed from it for this long.
const OVERLOAD_MEMORY_MS: u64 = 3_000;
/// The encoded size of the externals that all of a chain's shards queue together, and the least for one.
const TOTAL_QUEUED_BYTES: usize = 192 << 20;
const MIN_QUEUED_BYTES: usize = 32 << 20;
/// The number of signatures over which a connection's bad share is averaged.
const BAD_SHARE_SAMPLES: f32 = 4096.0;

/// What one batch may take from the queue.
#[derive(Clone, Copy, Debug)]
pub(super) struct Allowance {
    /// The last external may exceed this.
    pub paced_space: Size,
    /// No external may exceed this, except the first one of an empty block.
    pub max_space: Size,
    pub is_block_empty: bool,
}

impl<X> Chunk<X> {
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

/// Set while a connection's queue is full. Its sessions then refuse externals without decoding them.
pub type FullFlag = Arc<AtomicBool>;

#[derive_where(Default)]
struct Connection<X> {
    /// The sessions with queued externals, in turn order. No chunk is empty.
    sessions: VecDeque<(SessionId, VecDeque<Chunk<X>>)>,
    byte_count: usize,
    bad_share: f32,
    overloading_until_ms: MonotonicMs,
    last_arrival_ms: MonotonicMs,
    external_count: usize,
    is_full: FullFlag,
    /// The externals taken in this tick, and the slowly decaying maximum over earlier ticks.
    taken_count: usize,
    peak_taken_count: usize,
    /// The consecutive ticks in which externals were taken and the queue was never empty.
    saturated_ticks: usize,
    /// Whether it is in the schedule. It stays there until its turn, even if its externals are shed.
    is_scheduled: bool,
}

impl<X> Connection<X> {
    fn update_full_flag(&mut self, now_ms: MonotonicMs, backlog_until_ms: MonotonicMs) {
        let limit = self.peak_taken_count.max(MIN_OVERLOAD_EXTERNALS);
        let is_overloading = now_ms < self.overloading_until_ms;
        let is_full = match is_overloading {
            true => self.external_count > limit,
            false if now_ms < backlog_until_ms => false,
            false => self.saturated_ticks > 2 && self.external_count > MAX_BURST_TICKS * limit,
        };
        if is_full {
            self.overloading_until_ms = now_ms + OVERLOAD_MEMORY_MS;
        }
        self.is_full.store(is_full, Ordering::Relaxed);
    }

    /// Moves externals of each session to `batch` while the turn lasts.
    fn take_externals(
        &mut self,
        mut meter: TurnMeter<'_>,
        batch: &mut Batch<X>,
        totals: &mut Totals,
    ) {
        let batching = Batching::from_bad_share(self.bad_share);
        for _ in 0..self.sessions.len() {
            let chunks = &mut self.sessions[0].1;
            let previous_count = batch.candidates.len();
            while let Some(chunk) = chunks.front_mut() {
                let sender = chunk.candidates[0].summary.sender;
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
                    totals.remove_chunk(&chunk, candidate.arrived_ms);
                }
                totals.size -= candidate.size;
                meter.charge_external(sender, batch.push_candidate(candidate, batching));
                self.external_count -= 1;
                self.taken_count += 1;
            }
            match chunks.is_empty() {
                true => drop(self.sessions.pop_front()),
                false => self.sessions.rotate_left(1),
            }
        }
    }
}

/// The arrival index of each id's first queued submission, by the id's prefix. A collision only delays.
#[derive(Default)]
struct FirstCopies(HashMap<u64, u64>);

impl FirstCopies {
    fn get_key<X>(candidate: &Candidate<X>) -> u64 {
        u64::from_le_bytes(
            *candidate
                .summary
                .id
                .0
                .first_chunk()
                .expect("an id has 32 bytes"),
        )
    }

    fn insert_candidate<X>(&mut self, candidate: &Candidate<X>) {
        self.0
            .entry(Self::get_key(candidate))
            .or_insert(candidate.arrival_index);
    }

    /// Forgets `candidate`, unless an earlier copy is queued: then returns false.
    fn remove_candidate<X>(&mut self, candidate: &Candidate<X>) -> bool {
        match self.0.entry(Self::get_key(candidate)) {
            Entry::Occupied(first) if *first.get() == candidate.arrival_index => {
                first.remove();
                true
            }
            Entry::Occupied(first) => *first.get() > candidate.arrival_index,
            Entry::Vacant(_) => true,
        }
    }
}

/// Sums and indexes over all connections.
#[derive(Default)]
struct Totals {
    first_copies: FirstCopies,
    arrival_count: u64,
    size: Size,
    byte_count: usize,
    /// The number of chunks by arrival time.
    arrivals: BTreeMap<MonotonicMs, usize>,
}

impl Totals {
    /// Subtracts `chunk` with the candidates that are left in it.
    fn remove_chunk<X>(&mut self, chunk: &Chunk<X>, arrived_ms: MonotonicMs) {
        self.byte_count -= chunk.byte_count;
        self.size -= chunk
            .candidates
            .iter()
            .map(|candidate| candidate.size)
            .sum();
        if let Some(count @ 2..) = self.arrivals.remove(&arrived_ms) {
            self.arrivals.insert(arrived_ms, count - 1);
        }
    }
}

/// The externals taken for one check.
struct Batch<X> {
    candidates: Vec<Candidate<X>>,
    cost: u64,
    remaining: Allowance,
}

impl<X> Batch<X> {
    fn has_work_left(&self) -> bool {
        !self.remaining.paced_space.is_exhausted()
    }

    fn has_space_for(&self, candidate: &Candidate<X>) -> bool {
        self.remaining.is_block_empty || candidate.size.fits_in(self.remaining.max_space)
    }

    /// Returns the candidate's cost.
    fn push_candidate(&mut self, mut candidate: Candidate<X>, batching: Batching) -> u64 {
        candidate.batching = batching;
        let cost = batching.get_cost() + u64::from(candidate.emitted_count.saturating_sub(1));
        self.cost += cost;
        self.remaining = Allowance {
            paced_space: self.remaining.paced_space - candidate.size,
            max_space: self.remaining.max_space - candidate.size,
            is_block_empty: false,
        };
        self.candidates.push(candidate);
        cost
    }
}

#[derive_where(Default)]
pub(super) struct Queue<X> {
    connections: BTreeMap<ConnectionId, Connection<X>>,
    schedule: Schedule,
    totals: Totals,
    max_bytes: usize,
    /// The end of [`OUTAGE_BACKLOG_TIMEOUT_MS`], or of its last extension.
    backlog_until_ms: MonotonicMs,
    /// The queue's length [`BURST_TIMEOUT_MS`] before that.
    backlog_count: u64,
}

impl<X> Queue<X> {
    pub fn new(shard_count: u8) -> Self {
        Self {
            max_bytes: (TOTAL_QUEUED_BYTES / usize::from(shard_count)).max(MIN_QUEUED_BYTES),
            ..Self::default()
        }
    }

    /// Lets the backlog of an outage that ends at `now_ms` wait longer than a burst.
    pub fn expect_backlog(&mut self, now_ms: MonotonicMs) {
        self.backlog_until_ms = now_ms + OUTAGE_BACKLOG_TIMEOUT_MS;
    }

    pub fn clear(&mut self) {
        *self = Self {
            max_bytes: self.max_bytes,
            backlog_until_ms: self.backlog_until_ms,
            ..Self::default()
        };
    }

    pub fn size(&self) -> Size {
        self.totals.size
    }

    /// The number of connections that wait for a turn.
    pub fn count_waiting_connections(&self) -> u64 {
        self.schedule.count_turns() as u64
    }

    /// Sizes the turns for blocks that hold `block_count` externals. Call it before [`Self::take_batch`].
    pub fn set_block_count(&mut self, block_count: u64) {
        self.schedule.set_block_count(block_count);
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

    /// The arrival time of the oldest external.
    pub fn get_oldest_arrival_ms(&self) -> Option<MonotonicMs> {
        self.totals.arrivals.keys().next().copied()
    }

    /// Queues `chunk`, which arrived on connection `id`. A candidate that names another connection is
    /// queued for that one. Returns the externals that did not fit, or were shed to make room.
    pub fn push_chunk(
        &mut self,
        id: ConnectionId,
        mut chunk: Chunk<X>,
        now_ms: MonotonicMs,
    ) -> Vec<SubmissionId> {
        let mut shed = Vec::new();
        while let Some(run) = chunk.split_first_run() {
            match run.candidates[0].connection {
                0 => self.push_run(id, run, now_ms),
                id if self.get_full_flag(id).load(Ordering::Relaxed) => {
                    shed.extend(run.candidates.iter().map(|candidate| candidate.submission));
                }
                id => self.push_run(id, run, now_ms),
            }
        }
        while self.totals.byte_count > self.max_bytes
            && let Some(largest) = self.find_largest_connection()
        {
            let mut is_first = true;
            self.shed_chunks(largest, now_ms, &mut shed, |_| {
                std::mem::take(&mut is_first)
            });
        }
        shed
    }

    fn push_run(&mut self, id: ConnectionId, mut chunk: Chunk<X>, now_ms: MonotonicMs) {
        let session = chunk.candidates[0].submission.session;
        for candidate in &mut chunk.candidates {
            (candidate.connection, candidate.arrived_ms) = (id, now_ms);
            candidate.arrival_index = self.totals.arrival_count;
            self.totals.arrival_count += 1;
            self.totals.first_copies.insert_candidate(candidate);
            self.totals.size += candidate.size;
        }
        self.totals.byte_count += chunk.byte_count;
        *self.totals.arrivals.entry(now_ms).or_default() += 1;
        let connection = self.connections.entry(id).or_default();
        if !std::mem::replace(&mut connection.is_scheduled, true) {
            self.schedule.push_turn(Turn::new(id));
        }
        connection.last_arrival_ms = now_ms;
        connection.byte_count += chunk.byte_count;
        connection.external_count += chunk.candidates.len();
        connection.update_full_flag(now_ms, self.backlog_until_ms);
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

    /// Extends the wait of an outage's backlog while it shrinks, which it does not under an overload.
    fn extend_backlog_timeout(&mut self, now_ms: MonotonicMs) {
        let count = self.totals.size.count;
        if now_ms + BURST_TIMEOUT_MS <= self.backlog_until_ms {
            self.backlog_count = count;
        } else if now_ms + TICK_MS >= self.backlog_until_ms
            && count < std::mem::take(&mut self.backlog_count)
        {
            (self.backlog_until_ms, self.backlog_count) = (now_ms + BURST_TIMEOUT_MS, count);
        }
    }

    /// Removes and returns the externals that have waited too long.
    pub fn shed_overdue(&mut self, now_ms: MonotonicMs) -> Vec<SubmissionId> {
        self.extend_backlog_timeout(now_ms);
        let mut shed = Vec::new();
        let queued = self
            .connections
            .iter()
            .filter(|(_, connection)| connection.external_count > 0);
        for id in Vec::from_iter(queued.map(|(id, _)| *id)) {
            let timeout_ms = match now_ms < self.connections[&id].overloading_until_ms {
                true => OVERLOAD_TIMEOUT_MS,
                false if now_ms < self.backlog_until_ms => continue,
                false => BURST_TIMEOUT_MS,
            };
            self.shed_chunks(id, now_ms, &mut shed, |first| {
                first.arrived_ms + timeout_ms < now_ms
            });
        }
        self.connections.retain(|_, connection| {
            Arc::strong_count(&connection.is_full) > 1
                || connection.is_scheduled
                || now_ms < connection.last_arrival_ms + BURST_TIMEOUT_MS
        });
        shed
    }

    /// Removes each session's oldest chunks while `is_shed` holds for their first external.
    fn shed_chunks(
        &mut self,
        id: ConnectionId,
        now_ms: MonotonicMs,
        shed: &mut Vec<SubmissionId>,
        mut is_shed: impl FnMut(&Candidate<X>) -> bool,
    ) {
        let connection = self
            .connections
            .get_mut(&id)
            .expect("a connection in turn exists");
        connection.sessions.retain_mut(|(_, chunks)| {
            while let Some(chunk) = chunks.pop_front_if(|chunk| is_shed(&chunk.candidates[0])) {
                connection.overloading_until_ms = now_ms + OVERLOAD_MEMORY_MS;
                connection.byte_count -= chunk.byte_count;
                self.totals
                    .remove_chunk(&chunk, chunk.candidates[0].arrived_ms);
                connection.external_count -= chunk.candidates.len();
                for candidate in chunk.candidates {
                    self.totals.first_copies.remove_candidate(&candidate);
                    shed.push(candidate.submission);
                }
            }
            !chunks.is_empty()
        });
        connection.update_full_flag(now_ms, self.backlog_until_ms);
    }

    /// Takes externals in turns, within `allowance`, until their cost reaches `max_cost`.
    pub fn take_batch(
        &mut self,
        max_cost: u64,
        mut selection: Selection,
        allowance: Allowance,
        now_ms: MonotonicMs,
    ) -> Vec<Candidate<X>> {
        let max_count = (max_cost.min(self.totals.size.count)).min(allowance.paced_space.count);
        let mut batch = Batch {
            candidates: Vec::with_capacity(max_count as usize),
            cost: 0,
            remaining: allowance,
        };
        // A connection that can give nothing now is tried again after the others have given something,
        // which may include the original that its next external waits for.
        let (mut skipped_turns, mut retried_at_count) = (Vec::new(), 0);
        let mut excluded_turns = Vec::new();
        while batch.cost < max_cost && batch.has_work_left() {
            let is_excluded = |id| {
                let connection = &self.connections[&id];
                let next =
                    (connection.sessions.front()).map(|(_, chunks)| &chunks[0].candidates[0]);
                selection.excludes_queue(
                    connection.external_count as u64,
                    next.map(|next| next.arrived_ms),
                )
            };
            if let Some(turn) = self.schedule.skip_turn(is_excluded) {
                excluded_turns.push(turn);
                continue;
            }
            let previous_count = batch.candidates.len();
            let turn = self.schedule.run_turn(|id, meter| {
                let connection = self
                    .connections
                    .get_mut(&id)
                    .expect("a scheduled connection exists");
                connection.take_externals(meter, &mut batch, &mut self.totals);
                if connection.sessions.is_empty() {
                    (connection.is_scheduled, connection.saturated_ticks) = (false, 0);
                }
                connection.update_full_flag(now_ms, self.backlog_until_ms);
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
        (excluded_turns.into_iter().chain(skipped_turns))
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
