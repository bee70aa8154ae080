//! The records and syncs that are waiting for the writer. This module does no I/O.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use rubicon_types::Hash;
use tokio::sync::oneshot;

use crate::{
    Location, RecordKey, Result, StoreError,
    record::{SYNC_MARKER_KIND, SegmentId},
    recovery::Segment,
};

/// The offset of a record that a stopped queue has discarded.
pub(crate) const DISCARDED_OFFSET: u32 = u32::MAX;

/// A record that has a location and has not been written yet.
#[derive(Clone)]
pub(crate) struct PendingRecord {
    pub key: RecordKey,
    pub location: Location,
    pub payload: Bytes,
}

/// One round of work for the writer.
pub(crate) struct Batch {
    pub records: Vec<PendingRecord>,
    /// The number of appends that are written once `records` are.
    pub append_count: u64,
    pub needs_sync: bool,
}

/// Assigns locations to records, and tracks which of them are written and durable.
pub(crate) struct WriteQueue {
    /// Every segment with its length, including the pending records.
    pub segments: BTreeMap<u64, Segment>,
    pub pending_bytes: u64,
    /// The reason that the queue accepts no more records.
    stop_reason: Option<StoreError>,
    records: VecDeque<PendingRecord>,
    append_count: u64,
    durable_count: u64,
    /// Each waiter with the `append_count` that must become durable, in ascending order.
    sync_waiters: VecDeque<(u64, oneshot::Sender<Result<()>>)>,
    segment_bytes: u64,
    chain_id: Hash,
}

impl WriteQueue {
    pub fn new(segments: BTreeMap<u64, Segment>, segment_bytes: u64, chain_id: Hash) -> Self {
        Self {
            segments,
            pending_bytes: 0,
            stop_reason: None,
            records: VecDeque::new(),
            append_count: 0,
            durable_count: 0,
            sync_waiters: VecDeque::new(),
            segment_bytes,
            chain_id,
        }
    }

    pub fn get_first_segment(&self) -> u64 {
        self.segments
            .first_key_value()
            .map_or(0, |(&number, _)| number)
    }

    pub fn get_current_segment(&self) -> u64 {
        self.segments
            .last_key_value()
            .map_or(0, |(&number, _)| number)
    }

    pub fn check_writable(&self) -> Result<()> {
        self.stop_reason.clone().map_or(Ok(()), Err)
    }

    /// Starts a new segment if the current one is full. Returns whether it did.
    pub fn rotate_if_full(&mut self, create_salt: impl FnOnce() -> u64) -> bool {
        match self.segments.last_key_value() {
            Some((&number, segment))
                if segment.length_bytes >= self.segment_bytes && self.stop_reason.is_none() =>
            {
                let id = SegmentId {
                    number: number + 1,
                    salt: create_salt(),
                };
                self.segments.insert(
                    id.number,
                    Segment {
                        id,
                        length_bytes: 0,
                    },
                );
                true
            }
            _ => false,
        }
    }

    /// Queues a caller's record in the current segment. A stopped queue discards it.
    pub fn push_record(&mut self, key: RecordKey, payload: Bytes) -> Location {
        self.append_count += 1;
        self.enqueue(key, payload)
    }

    /// Queues the statement that the first `synced_bytes` of `segment` are durable.
    pub fn push_sync_marker(&mut self, segment: u64, synced_bytes: u64) {
        if segment == self.get_current_segment() {
            let key = RecordKey::new_internal(SYNC_MARKER_KIND, synced_bytes, self.chain_id);
            self.enqueue(key, Bytes::new());
        }
    }

    fn enqueue(&mut self, key: RecordKey, payload: Bytes) -> Location {
        let length_bytes = payload.len() as u32;
        let mut location = Location {
            segment: self.get_current_segment(),
            offset: DISCARDED_OFFSET,
            length_bytes,
        };
        if self.stop_reason.is_none()
            && let Some(segment) = self.segments.get_mut(&location.segment)
        {
            location.offset = segment.length_bytes as u32;
            segment.length_bytes += location.get_encoded_length() as u64;
            self.pending_bytes += location.get_encoded_length() as u64;
            self.records.push_back(PendingRecord {
                key,
                location,
                payload,
            });
        }
        location
    }

    /// Returns the payload at `location` if it has not been written yet.
    pub fn find_pending_payload(&self, location: Location) -> Option<Bytes> {
        let index = self
            .records
            .binary_search_by_key(&location, |record| record.location)
            .ok()?;
        Some(self.records[index].payload.clone())
    }

    /// Answers `waiter` once all earlier appends are durable. Returns whether that needs a sync.
    pub fn push_sync_waiter(&mut self, waiter: oneshot::Sender<Result<()>>) -> bool {
        if self.stop_reason.is_some() || self.durable_count == self.append_count {
            let _ = waiter.send(self.check_writable());
            return false;
        }
        self.sync_waiters.push_back((self.append_count, waiter));
        true
    }

    /// Returns the outstanding work. The records stay readable until [`Self::complete_write`].
    pub fn peek_batch(&self) -> Option<Batch> {
        let needs_sync = !self.sync_waiters.is_empty();
        (needs_sync || !self.records.is_empty()).then(|| Batch {
            records: self.records.iter().cloned().collect(),
            append_count: self.append_count,
            needs_sync,
        })
    }

    pub fn complete_write(&mut self, batch: &Batch) {
        for record in self.records.drain(..batch.records.len()) {
            self.pending_bytes -= record.location.get_encoded_length() as u64;
        }
    }

    pub fn complete_sync(&mut self, batch: &Batch) {
        self.durable_count = batch.append_count;
        let is_durable = |(count, _): &mut (u64, _)| *count <= batch.append_count;
        while let Some((_, waiter)) = self.sync_waiters.pop_front_if(is_durable) {
            let _ = waiter.send(Ok(()));
        }
    }

    /// Refuses later records and syncs with `reason`. Queued work is still done.
    pub fn stop(&mut self, reason: StoreError) {
        self.stop_reason.get_or_insert(reason);
    }

    /// Stops the queue, and fails the syncs that are waiting.
    pub fn fail(&mut self, error: &StoreError) {
        self.stop(error.clone());
        for (_, waiter) in self.sync_waiters.drain(..) {
            let _ = waiter.send(Err(error.clone()));
        }
    }
}
