//! Reads the archive back, and refills what is missing or damaged from the replicas and the other copies.
//!
//! Two scrubbers run, so that a long pass over old blocks cannot delay the check of those that the
//! replicas still hold. They check checksums and headers; readers verify the rest. If the archive has
//! another copy, a third one searches that for the blocks which are known to be missing. Snapshots have
//! a scrubber of their own, because they can be far larger than the blocks that the replicas hold.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, future::OptionFuture};
use futures::{StreamExt, stream};
use rubicon_engine::Application;
use rubicon_types::{Header, ShardId};

use super::{
    Archiver, POLL_INTERVAL,
    migration_gaps::MigrationGaps,
    other_copies::OtherCopies,
    scrub_pacing::{Pacer, Scope},
    status::{Status, push_range},
    writer::BlockWriter,
};
use crate::{
    ArchiveError, ArchiveReader, Result,
    error::ignore_invalid,
    history::{FAILURE_DELAY, Round},
    is_idle,
    master_blocks::{FullEntry, MASTER_STREAM, MasterObject},
    progress::ArchiveProgress,
    shard_blocks::{ShardObject, describe_block, format_block_stream},
    stream::Stream,
};

/// What checking one master block costs, in bytes read.
const MASTER_BLOCK_COST_BYTES: u64 = 4 << 10;
/// Fetched blocks are written once they reach this size, or span this many master blocks.
const MAX_REFILL_BYTES: usize = 32 << 20;
const MAX_REFILL_HEIGHTS: u64 = 128;
/// Hides the latency of an object store.
const MAX_CONCURRENT_READS: usize = 16;
/// Bounds the memory for objects from another copy.
const MAX_CONCURRENT_COPIES: usize = 8;
/// After this many consecutive failures of one operation, the archiver is not ready.
const MIN_REPORTED_FAILURES: u32 = 3;

/// Repeats passes over `scope` until the archiver stops.
pub(super) async fn scrub_archive<A: Application>(archiver: Archiver<A>, scope: Scope) {
    let mut failure_count = 0;
    while !archiver.status.borrow().should_stop {
        let progress = archiver.status.borrow().progress.clone();
        let result = match progress {
            Some(progress) => Pass::new(&archiver, scope, progress).run().await,
            None => Ok(POLL_INTERVAL),
        };
        record_result(&archiver, scope, &mut failure_count, &result);
        let pause = result.unwrap_or(FAILURE_DELAY);
        if scope == Scope::Missing {
            archiver.runtime.sleep(FAILURE_DELAY).await;
            let mut status = archiver.status.subscribe();
            let wait = async {
                let is_due =
                    |status: &Status| status.count_missing_heights() > status.count_lost_heights();
                status.wait_for(is_due).await.is_ok()
            };
            archiver.runtime.timeout(pause, wait).await;
        } else {
            archiver.runtime.sleep(pause).await;
        }
    }
}

/// Updates the consecutive `failure_count` of one operation, and reports a lasting failure in the status.
fn record_result<A, T>(
    archiver: &Archiver<A>,
    scope: Scope,
    failure_count: &mut u32,
    result: &Result<T>,
) {
    let status = &archiver.status;
    if let Err(error) = result {
        error.report_failure();
        *failure_count = failure_count.saturating_add(1);
        if *failure_count >= MIN_REPORTED_FAILURES {
            status.send_modify(|status| drop(status.scrub_failures.insert(scope, error.clone())));
        }
    } else if std::mem::take(failure_count) >= MIN_REPORTED_FAILURES {
        status.send_modify(|status| drop(status.scrub_failures.remove(&scope)));
    }
}

/// Fetched blocks that wait to be written.
#[derive(Default)]
struct Refill {
    master_entries: Vec<FullEntry>,
    shard_entries: BTreeMap<ShardId, Vec<(u64, Bytes)>>,
    byte_count: usize,
    /// The master height at which the first of them was missing.
    first_height: Option<u64>,
}

/// Why the archive has not returned a block.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Absence {
    Missing,
    Damaged,
}

struct Pass<'a, A> {
    archiver: &'a Archiver<A>,
    scope: Scope,
    /// What the archive must hold.
    progress: ArchiveProgress,
    /// It has no cached object from before this pass.
    reader: ArchiveReader<A>,
    refill: Refill,
    other_copies: OtherCopies<A>,
    /// The master heights of which a block exists nowhere.
    lost_heights: Vec<Range<u64>>,
    migration_gaps: MigrationGaps,
    /// The heights of each shard's blocks that were checked.
    shard_heights: BTreeMap<ShardId, RangeInclusive<u64>>,
    pacer: Pacer,
}

impl<'a, A: Application> Pass<'a, A> {
    fn new(archiver: &'a Archiver<A>, scope: Scope, progress: ArchiveProgress) -> Self {
        Self {
            archiver,
            scope,
            progress,
            reader: archiver.history.reader().clone_without_cache(),
            refill: Refill::default(),
            other_copies: OtherCopies::new(archiver.history.archive().clone()),
            lost_heights: Vec::new(),
            migration_gaps: MigrationGaps::default(),
            shard_heights: BTreeMap::new(),
            pacer: Pacer::new(scope, archiver.runtime.monotonic_us()),
        }
    }

    /// Returns the pause before the next pass.
    async fn run(mut self) -> Result<Duration> {
        let (history, status) = (&self.archiver.history, &self.archiver.status);
        let end_height = self.progress.master_height + 1;
        let find_held_height =
            async || (history.find_first_held_height().await).clamp(1, end_height);
        let heights = match self.scope {
            Scope::Held => find_held_height().await..end_height,
            Scope::Pruned => 1..find_held_height().await,
            Scope::Snapshots => {
                self.check_snapshots().await?;
                return Ok(self.scope.compute_pause(self.pacer.byte_count, 0));
            }
            Scope::Missing => {
                let span = status.borrow().get_lost_span();
                span.start.min(end_height)..span.end.min(end_height)
            }
        };
        if (self.scope != Scope::Held && !heights.is_empty())
            || (self.scope == Scope::Missing && self.lacks_opening_state().await?)
        {
            for source in history.list_other_copies() {
                self.other_copies.add_source(source).await;
            }
        }
        if self.scope == Scope::Missing {
            for shard in self.archiver.shards.iter() {
                (self
                    .other_copies
                    .copy_snapshots(&self.reader, shard, &heights))
                .await;
            }
        }
        if history.is_v1_height(heights.start) {
            self.migration_gaps = self.archiver.read_migration_gaps().await?;
        }
        let mut height = heights.start;
        while height < heights.end {
            if !self.is_current() {
                status.send_modify(|status| drop(status.damage.remove(&self.scope)));
                return Ok(POLL_INTERVAL);
            }
            height = self.check_master_block(height, heights.end).await;
            if self.scope == Scope::Missing {
                if self.other_copies.has_failed() {
                    self.write_refill().await?;
                    return Ok(FAILURE_DELAY);
                }
                if self.refill.first_height.is_none() && self.lost_heights.is_empty() {
                    status.send_modify(|status| {
                        status.set_lost_heights(&(heights.start..height), &[])
                    });
                }
            }
            let is_due = |first_height| height >= first_height + MAX_REFILL_HEIGHTS;
            if self.refill.byte_count >= MAX_REFILL_BYTES
                || self.refill.first_height.is_some_and(is_due)
            {
                self.write_refill().await?;
            }
        }
        self.write_refill().await?;
        if !heights.is_empty() && self.is_current() {
            (self.archiver.shrink_migration_gaps(&self.migration_gaps)).await?;
            self.repair_primary_objects(heights.start..=heights.end - 1)
                .await?;
        }
        if self.scope == Scope::Missing && self.other_copies.has_failed() && !heights.is_empty() {
            return Ok(FAILURE_DELAY);
        }
        status.send_modify(|status| status.set_lost_heights(&heights, &self.lost_heights));
        if self.scope == Scope::Missing {
            self.confirm_losses();
        }
        if self.scope == Scope::Held {
            self.reader
                .write_epoch_starts(self.progress.master_height)
                .await?;
        }
        Ok((self.scope).compute_pause(self.pacer.byte_count, heights.end - heights.start))
    }

    async fn lacks_opening_state(&self) -> Result<bool> {
        for shard in self.archiver.shards.iter() {
            if self.reader.list_snapshots(shard).await?.first() != Some(&0) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Records that no copy has the heights that this pass has not found.
    fn confirm_losses(&self) {
        let ranges = self.lost_heights.iter();
        let lost_count = ranges.map(|range| range.end - range.start).sum();
        self.archiver.status.send_modify(|status| {
            if std::mem::replace(&mut status.confirmed_lost_count, lost_count) < lost_count {
                tracing::error!(
                    master_heights = ?self.lost_heights,
                    "no copy of the archive and no replica has these blocks; restore them from a backup"
                );
            }
        });
    }

    /// Whether the writer still claims `progress`, and no restart epoch has started since.
    fn is_current(&self) -> bool {
        let epoch = self.reader.verifier().latest_restart_epoch().number();
        let status = self.archiver.status.borrow();
        epoch == self.progress.epoch && status.get_archived_height() >= self.progress.master_height
    }

    /// Repeats `read` while the storage is unavailable.
    async fn retry_read<T, F: Future<Output = Result<Option<T>>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T, Absence> {
        let mut failure_count = 0;
        loop {
            let result = read().await;
            let absence = match result {
                Err(ArchiveError::Invalid { .. }) => Absence::Damaged,
                _ => Absence::Missing,
            };
            let result = ignore_invalid(result);
            record_result(self.archiver, self.scope, &mut failure_count, &result);
            if let Ok(value) = result {
                return value.ok_or(absence);
            }
            self.archiver.runtime.sleep(FAILURE_DELAY).await;
        }
    }

    /// Checks master block `height` and its shard blocks, and returns the next height to check.
    async fn check_master_block(&mut self, height: u64, end_height: u64) -> u64 {
        let (history, reader) = (&self.archiver.history, &self.reader.clone());
        let read = || reader.find_unverified_block(height);
        let mut stored = self.retry_read(read).await;
        if stored.is_err() && self.other_copies.copy_master_block(height).await {
            stored = self.retry_read(read).await;
        }
        let mut headers = match stored {
            Ok((block, _)) => block.headers,
            Err(absence) => {
                let gap_end = (self.migration_gaps.find_common_end(height))
                    .filter(|_| absence == Absence::Missing);
                let ask = || history.ask_for_master_block(height);
                let name = format!("master block {height}");
                match self
                    .fetch_missing_block(height, name, gap_end.is_none(), ask)
                    .await
                {
                    Ok(block) => {
                        let full = block.full.clone();
                        self.refill.byte_count += borsh::object_length(&full).unwrap_or(0);
                        let entry = full.map(|block| FullEntry { block, state: None });
                        self.refill.master_entries.extend(entry);
                        block.headers.clone()
                    }
                    Err(held_height) => {
                        let boundary = gap_end.or(self.migration_gaps.find_next_start(height));
                        let end_height = (held_height.min(boundary.unwrap_or(u64::MAX)))
                            .clamp(height + 1, end_height);
                        let find_next = || reader.find_next_master_object(height, end_height);
                        let next_height = self.retry_read(find_next).await;
                        let next_height = (self.other_copies)
                            .find_next_master_object(height, next_height.unwrap_or(end_height))
                            .await;
                        if gap_end.is_none() {
                            self.record_loss(height..next_height);
                        }
                        return next_height;
                    }
                }
            }
        };
        if self.scope != Scope::Held && self.archiver.status.borrow().has_other_copy {
            self.copy_shard_blocks(&headers).await;
        }
        headers.retain(|header| self.archiver.shards.contains(header.shard) && !is_idle(header));
        let read_block = |header| self.retry_read(move || reader.read_encoded_block(header));
        let reads = stream::iter(Vec::from_iter(headers.iter().map(read_block)));
        let blocks: Vec<_> = reads.buffered(MAX_CONCURRENT_READS).collect().await;
        let byte_count: usize = blocks.iter().flatten().map(Bytes::len).sum();
        let mut incomplete_shards = Vec::new();
        for (header, block) in headers.iter().zip(blocks) {
            if !self.check_shard_block(height, header, block).await {
                incomplete_shards.push(header.shard);
            }
        }
        for shard in self.archiver.shards.iter() {
            if !incomplete_shards.contains(&shard) {
                self.migration_gaps.record_found_height(shard, height);
            }
        }
        self.pace_reads(MASTER_BLOCK_COST_BYTES + byte_count as u64)
            .await;
        height + 1
    }

    /// Takes the missing blocks among `headers` from the other copies.
    async fn copy_shard_blocks(&self, headers: &[Header]) {
        let copy_block = async |header: &Header| {
            if self.archiver.shards.contains(header.shard)
                && !matches!(self.reader.read_encoded_block(header).await, Ok(Some(_)))
                && !matches!(self.reader.read_trace_entry(header).await, Ok(Some(_)))
            {
                self.other_copies.copy_shard_block(header).await;
            }
        };
        let copies = Vec::from_iter(headers.iter().map(copy_block));
        (stream::iter(copies).buffer_unordered(MAX_CONCURRENT_COPIES))
            .count()
            .await;
    }

    /// Returns whether the archive or the refill has the block with `header`, or its imported trace.
    /// `block` is the result of reading it.
    async fn check_shard_block(
        &mut self,
        master_height: u64,
        header: &Header,
        block: Result<Bytes, Absence>,
    ) -> bool {
        (self.shard_heights.entry(header.shard))
            .and_modify(|heights| *heights = *heights.start()..=header.height)
            .or_insert(header.height..=header.height);
        let history = &self.archiver.history;
        let stored = match block {
            Err(_) => (self.retry_read(|| self.reader.read_trace_entry(header))).await,
            Ok(_) => block.clone(),
        };
        if let (Err(_), Ok(trace)) = (&block, &stored) {
            self.pace_reads(trace.len() as u64).await;
        }
        if stored.is_ok() && block != Err(Absence::Damaged) {
            return true;
        }
        let is_gap = block == Err(Absence::Missing)
            && stored == Err(Absence::Missing)
            && (self.migration_gaps).contains_shard_block(header.shard, master_height);
        let is_required = stored.is_err() && !is_gap;
        let ask = || history.ask_for_shard_block(header);
        let name = describe_block(header);
        match self
            .fetch_missing_block(master_height, name, is_required, ask)
            .await
        {
            Ok((bytes, _)) => {
                self.refill.byte_count += bytes.len();
                let entries = self.refill.shard_entries.entry(header.shard).or_default();
                entries.push((header.height, bytes));
                true
            }
            Err(_) => {
                if is_required {
                    self.record_loss(master_height..master_height + 1);
                }
                stored.is_ok()
            }
        }
    }

    /// Returns the block `name` from the replicas, or if it is lost, the next height that they have.
    /// Unless it `is_required`, the search neither fails readiness nor waits for a failing replica.
    async fn fetch_missing_block<T, F: Future<Output = Round<T>>>(
        &mut self,
        master_height: u64,
        name: String,
        is_required: bool,
        ask: impl Fn() -> F,
    ) -> Result<T, u64> {
        let archiver = self.archiver;
        // A replica's outage does not reopen an earlier verdict.
        let was_lost = !is_required || archiver.status.borrow().is_lost(master_height);
        if !was_lost {
            self.start_refill(master_height, &name);
        }
        loop {
            match ask().await {
                Round::Found(block) => {
                    self.start_refill(master_height, &name);
                    return Ok(block);
                }
                Round::Lost { next_height } => return Err(next_height),
                Round::Pruned { next_height } if was_lost => return Err(next_height),
                _ => archiver.runtime.sleep(FAILURE_DELAY).await,
            }
        }
    }

    /// Fails readiness and retracts the acknowledgement until the refill is written.
    fn start_refill(&mut self, master_height: u64, name: &str) {
        if self.refill.first_height.is_none() {
            self.refill.first_height = Some(master_height);
            tracing::error!(name, "an archived block is missing or damaged");
            metrics::counter!("rubicon_archiver_repairs_total").increment(1);
            (self.archiver.status)
                .send_modify(|status| drop(status.damage.insert(self.scope, name.to_owned())));
            self.archiver.send_acknowledgement();
        }
    }

    /// Counts `byte_count` bytes as read, and sleeps to keep the scope's rate.
    async fn pace_reads(&mut self, byte_count: u64) {
        metrics::counter!("rubicon_archiver_checked_bytes_total", "scope" => self.scope.get_label()).increment(byte_count);
        let runtime = &self.archiver.runtime;
        if let Some(delay) = self.pacer.record_read(runtime.monotonic_us(), byte_count) {
            runtime.sleep(delay).await;
        }
    }

    fn record_loss(&mut self, heights: Range<u64>) {
        let is_final = |status: &Status| !status.has_other_copy && !status.is_lost(heights.start);
        if is_final(&self.archiver.status.borrow()) {
            tracing::error!(
                master_heights = ?heights,
                "the archive lacks blocks that no replica has; restore them from a backup"
            );
        }
        push_range(&mut self.lost_heights, heights);
        let last = &self.lost_heights[self.lost_heights.len() - 1..];
        (self.archiver.status).send_modify(|status| status.set_lost_heights(&last[0], last));
    }

    async fn write_refill(&mut self) -> Result<()> {
        let refill = std::mem::take(&mut self.refill);
        if refill.byte_count > 0 && self.is_current() {
            let mut writer = BlockWriter::new(self.archiver, self.progress.epoch);
            writer.set_refill_heights(None);
            writer
                .write_blocks(&refill.shard_entries, &refill.master_entries)
                .await?;
        }
        (self.archiver.status).send_modify(|status| drop(status.damage.remove(&self.scope)));
        Ok(())
    }

    async fn repair_primary_objects(&self, master_heights: RangeInclusive<u64>) -> Result<()> {
        let open_stream =
            |name: &str| Stream::new(self.reader.archive(), self.progress.epoch, name);
        let stream = open_stream(MASTER_STREAM);
        let mut repair_count = stream
            .repair_primary_objects::<MasterObject>(master_heights)
            .await?;
        for (&shard, heights) in &self.shard_heights {
            let stream = open_stream(&format_block_stream(shard));
            repair_count += stream
                .repair_primary_objects::<ShardObject>(heights.clone())
                .await?;
        }
        metrics::counter!("rubicon_archiver_repairs_total").increment(repair_count);
        Ok(())
    }

    /// Restores each opening state, and asks the writer for a snapshot of each shard whose newest
    /// one is damaged or precedes a lost block.
    async fn check_snapshots(&mut self) -> Result<()> {
        let archiver = self.archiver;
        for (shard, shard_progress) in self.progress.shards.clone() {
            let ids = self.reader.list_snapshot_ids(shard).await?;
            let mut intact_heights = Vec::new();
            for (index, id) in ids.iter().enumerate() {
                let pace_reads = |byte_count| {
                    let delay =
                        (self.pacer).record_read(archiver.runtime.monotonic_us(), byte_count);
                    OptionFuture::from(delay.map(|delay| archiver.runtime.sleep(delay))).map(drop)
                };
                if (index == 0 || id.height == 0)
                    && (self.reader.archive().check_snapshot(*id, pace_reads)).await?
                {
                    intact_heights.push(id.master_height);
                }
            }
            if !intact_heights.contains(&0)
                && (archiver.write_opening_state(self.progress.epoch, shard)).await?
            {
                metrics::counter!("rubicon_archiver_repairs_total").increment(1);
                tracing::error!(shard = shard.0, "wrote a missing or damaged opening state");
                intact_heights.push(0);
            }
            let newest_height = ids.first().map_or(0, |id| id.master_height);
            let is_usable = intact_heights.contains(&newest_height)
                && !self.reader.is_old_height(newest_height)
                && newest_height >= archiver.status.borrow().get_lost_end_height();
            if !is_usable && shard_progress.replay_message_count.is_some() {
                tracing::warn!(shard = shard.0, "no archived snapshot is usable");
                archiver.status.send_modify(|status| {
                    status.due_snapshots.insert(shard);
                });
            }
        }
        Ok(())
    }
}
