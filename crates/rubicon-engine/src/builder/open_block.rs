//! The results and partial hashes of a block that is being built.

use rubicon_types::{Bounce, BounceList, Charge, Hash, Header, ProcessingPosition};

use crate::{
    Block, BuildStatus, Engine, Executor, ExternalBatch, ExternalList, SlotPool,
    block::ExternalsRecorder,
    execution::{EdgeCounts, Effects, Execution},
    executor::BlockContext,
    hashing::StreamHasher,
    planner::{PlannedSlice, QueuePlan, Schedule},
    record::{Results, encode_record},
    state::{LoadedAccounts, NO_INDEX, OpenAccounts},
    workers::Workers,
};

/// Slots run in parallel if their work beyond the per-message overhead reaches this value (2 ms).
const MIN_PARALLEL_WORK: u64 = 20_000;
/// Hashing and sorting run beside the state update from this many externals plus their emissions
/// (`journal/decisions/engine/block-build.md`).
const MIN_PARALLEL_ITEMS: usize = 24_000;

pub(crate) struct OpenBlock<E: Executor> {
    /// Until the block is finished, `end_lt` is the next logical time, and `account_count` and
    /// `total_fees` are the parent's.
    pub header: Header,
    pub status: BuildStatus,
    position: ProcessingPosition,
    externals: ExternalList<E::External>,
    /// The externals plus the most messages that they can emit.
    item_count: usize,
    results: Results,
    /// Become those of `results`.
    emitted: Vec<u8>,
    bounces: Vec<Bounce>,
    edge_counts: EdgeCounts,
    recorder: ExternalsRecorder,
    /// Set with the queue.
    groups_hasher: StreamHasher,
}

impl<E: Executor> OpenBlock<E> {
    /// Reserves space for a block like `parent`, whose slices had `slice_sizes`, so that later pieces move no earlier one.
    pub fn new(
        header: Header,
        status: BuildStatus,
        shard_count: u8,
        parent: &Header,
        slice_sizes: &[usize],
    ) -> Self {
        let expected_count = parent.external_count as usize;
        let capacity = expected_count + expected_count / 8;
        Self {
            header,
            status,
            position: ProcessingPosition::default(),
            externals: ExternalList::default(),
            item_count: 0,
            results: Results {
                external_outcomes: Vec::with_capacity(capacity),
                external_lts: Vec::with_capacity(capacity),
                charges: Vec::with_capacity(capacity),
                ..Results::default()
            },
            emitted: Vec::new(),
            bounces: Vec::new(),
            edge_counts: EdgeCounts::default(),
            recorder: ExternalsRecorder::new(shard_count, expected_count, slice_sizes),
            groups_hasher: StreamHasher::default(),
        }
    }

    /// Runs the unpacked `schedule` of `batch`, and stores and hashes its results.
    pub fn add_batch(
        &mut self,
        engine: &Engine<E>,
        mut accounts: OpenAccounts<'_, E::Account>,
        mut schedule: Schedule,
        batch: &ExternalBatch<E::External>,
        pool: Option<&SlotPool>,
    ) {
        if batch.is_empty() {
            return;
        }
        let mut known_indexes = vec![NO_INDEX; schedule.accounts.len()];
        for (step, &index) in schedule.steps.iter().zip(batch.get_sender_indexes()) {
            known_indexes[step.account as usize] = index;
        }
        let workers = choose_workers(engine, &schedule, pool);
        if workers.thread_count() > 1 {
            schedule = schedule.pack_externals(&engine.limits);
        }
        let mut loaded = accounts.load_accounts(&schedule.accounts, known_indexes);
        let effects = self.run_schedule(engine, (&schedule, batch, &[]), &mut loaded, workers);

        let (results, first_index) = (&mut self.results, self.externals.len());
        let (external_count, mut item_count) = (first_index + batch.len(), batch.len());
        results.external_outcomes.resize(external_count, 0);
        results.external_lts.resize(external_count, 0);
        results.charges.resize(external_count, Charge::default());
        for ((step, &outcome), &charge) in
            (schedule.steps.iter().zip(&effects.outcomes)).zip(&effects.charges)
        {
            let index = first_index + step.index as usize;
            results.external_outcomes[index] = outcome;
            results.external_lts[index] = step.lt;
            results.charges[index] = charge;
            item_count += usize::from(step.max_emitted);
        }
        self.item_count += item_count;
        Workers::new(pool, item_count >= MIN_PARALLEL_ITEMS).join(
            || accounts.store_accounts(&schedule.accounts, loaded, &effects.created_accounts),
            || (self.recorder).add_externals(&engine.executor, batch, &self.results, first_index),
        );
        self.externals.push_batch(batch.clone());
    }

    /// Runs `plan`, stores its results, and keeps what the header says about the queue.
    pub fn add_queue(
        &mut self,
        engine: &Engine<E>,
        mut accounts: OpenAccounts<'_, E::Account>,
        plan: QueuePlan,
        pool: Option<&SlotPool>,
    ) {
        let schedule = &plan.schedule;
        self.groups_hasher = StreamHasher::with_capacity(32 * schedule.steps.len());
        schedule.hash_groups(&mut self.groups_hasher);
        if !schedule.steps.is_empty() {
            let (slices, workers) = (
                schedule.list_slices(),
                choose_workers(engine, schedule, pool),
            );
            let unknown_indexes = vec![NO_INDEX; schedule.accounts.len()];
            let mut loaded = accounts.load_accounts(&schedule.accounts, unknown_indexes);
            let effects = self.run_schedule(engine, (schedule, &[], &slices), &mut loaded, workers);
            accounts.store_accounts(&schedule.accounts, loaded, &effects.created_accounts);
            self.record_internal_outcomes(schedule, &slices, &effects.outcomes);
        }
        self.header.internal_count = plan.internal_count;
        self.header.position_hash = plan.position.hash();
        (self.header.progress, self.position) = (plan.progress, plan.position);
    }

    /// Runs `schedule`, whose steps name `externals` or else `slices`, and records the effects that both kinds have.
    fn run_schedule(
        &mut self,
        engine: &Engine<E>,
        (schedule, externals, slices): (&Schedule, &[E::External], &[PlannedSlice<'_>]),
        loaded: &mut LoadedAccounts<E::Account>,
        workers: Workers<'_>,
    ) -> Effects {
        let header = &mut self.header;
        let has_checked_addresses = externals.is_empty() && {
            let accounts = schedule.accounts.iter().zip(&loaded.accounts);
            let missing = accounts.filter(|(_, account)| account.is_none());
            (engine.executor)
                .check_new_addresses(&Vec::from_iter(missing.map(|(address, _)| address)))
        };
        let execution = Execution {
            executor: &engine.executor,
            schedule,
            externals,
            slices,
            block: BlockContext {
                epoch: header.epoch,
                chain_time_ms: header.chain_time_ms,
                parent_account_count: header.account_count,
                parent_total_fees: header.total_fees,
                shard: header.shard,
                has_checked_addresses,
            },
        };
        let effects = execution.run(&mut loaded.accounts, workers);
        header.end_lt = schedule.end_lt;
        header.fees = header.fees.saturating_add(effects.fees);
        self.emitted.extend_from_slice(&effects.emitted);
        self.edge_counts.add_counts(&effects.edge_counts);
        self.status.opening_work +=
            effects.missing_account_count * engine.executor.declare_opening_work();
        effects
    }

    /// Keeps the `outcomes` of the queue's `schedule`, and its bounces.
    fn record_internal_outcomes(
        &mut self,
        schedule: &Schedule,
        slices: &[PlannedSlice<'_>],
        outcomes: &[u8],
    ) {
        let mut steps = &schedule.steps[..];
        for run in outcomes.chunk_by(|left, right| left == right) {
            (self.results.internal_outcomes).push((run[0], run.len() as u32));
            let run_steps = steps
                .split_off(..run.len())
                .expect("each step has an outcome");
            for step in run_steps.iter().take_while(|_| E::is_bounce(run[0])) {
                let slice = &slices[step.slice as usize];
                let (key, last_height) = (
                    slice.get_key(step),
                    &mut self.header.last_bounce_master_height,
                );
                self.bounces.push(Bounce {
                    source_shard: key.source_shard,
                    lt: slice.get_message(step).lt,
                });
                *last_height = key.master_height.max(*last_height);
            }
        }
    }

    /// Computes what needs every message: the slices, the tops of the trees, and the record.
    pub fn finish(
        self,
        accounts: OpenAccounts<'_, E::Account>,
        pool: Option<&SlotPool>,
    ) -> Block<E> {
        let (mut header, mut results) = (self.header, self.results);
        (results.emitted, results.bounces) = (self.emitted.into(), BounceList::new(self.bounces));
        let workers = Workers::new(pool, self.item_count >= MIN_PARALLEL_ITEMS);
        let (diff, update) = workers.join(
            || self.recorder.diff.finish(&results.emitted, workers),
            || accounts.finish(),
        );
        header.total_fees = header.total_fees.wrapping_add(header.fees);
        header.external_count = self.status.external_count;
        header.externals_hash = self.recorder.witness_hasher.finish();
        header.outcomes_root = self.recorder.outcomes_hasher.finish();
        header.groups_hash = Schedule::finish_groups_hash(self.groups_hasher, header.end_lt);
        self.edge_counts.write_summary(&mut header.progress);
        header.bounce_count = results.bounces.as_slice().len() as u32;
        header.bounces_root = results.bounces.root();
        (header.state_root, header.account_count) = (update.state_root, update.account_count);
        (header.diff_root, header.destinations) = (diff.root(), diff.destinations());
        let body = results.encode_body(&update.changes);
        header.record_hash = Hash::of(&body);
        Block {
            record: encode_record(&header, &self.position, &body),
            header,
            position: self.position,
            externals: self.externals,
            outcomes: results.external_outcomes,
            bounces: results.bounces,
            external_lts: results.external_lts,
            charges: results.charges,
            diff,
        }
    }
}

/// The threads that run the slots of `schedule`.
fn choose_workers<'a>(
    engine: &Engine<impl Executor>,
    schedule: &Schedule,
    pool: Option<&'a SlotPool>,
) -> Workers<'a> {
    let overhead_work = engine.limits.message_overhead_work;
    Workers::new(
        pool,
        pool.is_some() && schedule.sum_work_beyond(overhead_work) >= MIN_PARALLEL_WORK,
    )
}
