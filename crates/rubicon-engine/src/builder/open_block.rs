//! The results and partial hashes of a block that is being built.

use rubicon_types::{
    Bounce, BounceList, Charge, Hash, Header, ProcessingPosition, hash_outcome_leaves,
};

use crate::{
    Block, BuildStatus, Engine, Executor, SlotPool,
    block::{OutcomeLeaves, hash_externals},
    diff::DiffBuilder,
    execution::{EdgeCounts, Effects, Execution},
    executor::BlockContext,
    hashing::{ListRootHasher, StreamHasher},
    planner::{QueuePlan, Schedule, Source},
    record::{Results, encode_record},
    state::OpenAccounts,
    workers::Workers,
};

/// Slots run in parallel if their work beyond the per-message overhead reaches this value (2 ms).
const MIN_PARALLEL_WORK: u64 = 20_000;
/// Hashing and sorting run beside the state update from this many externals plus their emissions
/// (`journal/block-build.md`).
const MIN_PARALLEL_ITEMS: usize = 24_000;

pub(crate) struct OpenBlock<E: Executor> {
    /// Until the block is finished, `end_lt` is the next logical time, and `account_count` and
    /// `total_fees` are the parent's.
    pub header: Header,
    pub status: BuildStatus,
    position: ProcessingPosition,
    externals: Vec<E::External>,
    /// The externals plus the most messages that they can emit.
    item_count: usize,
    results: Results,
    /// Become those of `results`.
    emitted: Vec<u8>,
    bounces: Vec<Bounce>,
    edge_counts: EdgeCounts,
    diff: DiffBuilder,
    externals_hasher: StreamHasher,
    groups_hasher: StreamHasher,
    outcomes_hasher: ListRootHasher,
}

impl<E: Executor> OpenBlock<E> {
    /// Reserves space for about `expected_count` externals, so that later pieces move no earlier one.
    pub fn new(
        header: Header,
        status: BuildStatus,
        shard_count: u8,
        expected_count: usize,
    ) -> Self {
        let capacity = expected_count + expected_count / 8;
        Self {
            header,
            status,
            position: ProcessingPosition::default(),
            externals: Vec::with_capacity(capacity),
            item_count: 0,
            results: Results {
                external_lts: Vec::with_capacity(capacity),
                charges: Vec::with_capacity(capacity),
                ..Results::default()
            },
            emitted: Vec::new(),
            bounces: Vec::new(),
            edge_counts: EdgeCounts::default(),
            diff: DiffBuilder::new(shard_count, expected_count),
            externals_hasher: StreamHasher::default(),
            groups_hasher: StreamHasher::default(),
            outcomes_hasher: ListRootHasher::default(),
        }
    }

    /// Runs `schedule`, whose steps index `externals`, and stores and hashes its results.
    pub fn add_piece(
        &mut self,
        engine: &Engine<E>,
        mut accounts: OpenAccounts<'_, E::Account>,
        schedule: &Schedule,
        externals: &[E::External],
        pool: Option<&SlotPool>,
    ) {
        if schedule.steps.is_empty() {
            return;
        }
        let execution = Execution {
            executor: &engine.executor,
            schedule,
            externals,
            block: BlockContext {
                epoch: self.header.epoch,
                chain_time_ms: self.header.chain_time_ms,
                parent_account_count: self.header.account_count,
                parent_total_fees: self.header.total_fees,
                shard: self.header.shard,
            },
        };
        let is_costly =
            schedule.sum_work_beyond(engine.limits.message_overhead_work) >= MIN_PARALLEL_WORK;
        let mut loaded = accounts.load_accounts(&schedule.accounts);
        let effects = execution.run(&mut loaded.accounts, Workers::new(pool, is_costly));
        self.record_effects(schedule, &effects);
        self.status.opening_work +=
            effects.missing_account_count * engine.executor.declare_opening_work();

        let item_count = externals.len() + schedule.external_emission_count;
        self.item_count += item_count;
        Workers::new(pool, item_count >= MIN_PARALLEL_ITEMS).join(
            || accounts.store_accounts(&schedule.accounts, loaded, &effects.created_accounts),
            || self.record_externals(&engine.executor, externals),
        );
    }

    /// Keeps what the header says about the queue.
    pub fn record_queue_plan(&mut self, plan: QueuePlan) {
        (plan.schedule).hash_groups(&mut self.groups_hasher);
        self.header.internal_count = plan.internal_count;
        self.header.position_hash = plan.position.hash();
        (self.header.progress, self.position) = (plan.progress, plan.position);
    }

    /// Appends the `effects` of `schedule` to the results, in the record's order.
    fn record_effects(&mut self, schedule: &Schedule, effects: &Effects) {
        let (header, results) = (&mut self.header, &mut self.results);
        let first_index = self.externals.len();
        let external_count = first_index + effects.charges.len();
        results.external_outcomes.resize(external_count, 0);
        results.external_lts.resize(external_count, 0);
        results.charges.resize(external_count, Charge::default());
        let mut charges = effects.charges.iter();
        for (step, &outcome) in schedule.steps.iter().zip(&effects.outcomes) {
            match step.source {
                Source::External(index) => {
                    let index = first_index + index as usize;
                    results.external_outcomes[index] = outcome;
                    results.external_lts[index] = step.lt;
                    results.charges[index] = *charges.next().expect("each external has a charge");
                }
                Source::Internal {
                    segment,
                    slice,
                    index,
                } => {
                    match results.internal_outcomes.last_mut() {
                        Some((last, run_length)) if *last == outcome => *run_length += 1,
                        _ => results.internal_outcomes.push((outcome, 1)),
                    }
                    if E::is_bounce(outcome) {
                        let key = schedule.get_key(segment, slice, index);
                        self.bounces.push(Bounce {
                            source_shard: key.source_shard,
                            lt: schedule.get_message(segment, slice, index).lt,
                        });
                        header.last_bounce_master_height =
                            key.master_height.max(header.last_bounce_master_height);
                    }
                }
            }
        }
        header.end_lt = schedule.end_lt;
        header.fees = header.fees.saturating_add(effects.fees);
        self.emitted.extend_from_slice(&effects.emitted);
        self.edge_counts.add_counts(&effects.edge_counts);
    }

    /// Appends and hashes `externals`, whose results are the last ones recorded.
    fn record_externals(&mut self, executor: &E, externals: &[E::External]) {
        let first_index = self.externals.len();
        let leaves = OutcomeLeaves::<E> {
            externals,
            outcomes: &self.results.external_outcomes[first_index..],
            lts: &self.results.external_lts[first_index..],
            charges: &self.results.charges[first_index..],
        };
        self.outcomes_hasher
            .add_leaves(hash_outcome_leaves(leaves.iter()));
        self.diff
            .add_externals(executor, externals, leaves.outcomes, leaves.lts);
        hash_externals::<E>(&mut self.externals_hasher, externals);
        self.externals.extend_from_slice(externals);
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
            || self.diff.finish(&results.emitted, workers),
            || accounts.finish(),
        );
        header.total_fees = header.total_fees.wrapping_add(header.fees);
        header.external_count = self.status.external_count;
        header.externals_hash = self.externals_hasher.finish();
        header.outcomes_root = self.outcomes_hasher.finish();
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
