//! A shard's state with its unfinalized blocks, and the jobs that change it.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_engine::{Application, BlockError, BuildError, ExternalOf, QueueInputs, ShardState};
use rubicon_shard::{
    BuildJob, BuildStep, FinalTip, Finality, record_block_phase,
    window::{InboundUsage, Size},
};
use rubicon_types::Header;
use tokio::sync::{RwLock, watch};

use crate::{
    batch::Batch,
    block_cache::FinalBlock,
    blocks::BlockStore,
    captures::Capture,
    inbound::Inbound,
    job_queue::{JobClass, Stage},
    prepared_block::PreparedBlock,
    retention_rules::estimate_block_cost,
    state_files::{SaveProgress, StateFiles},
};

/// A shard's state and the unfinalized blocks on top of it.
pub struct Chain<A: Application> {
    pub(crate) state: ShardState<A::Executor>,
    /// The master block that made the state's final block final.
    pub(crate) final_master_height: u64,
    /// Whether `final_master_height` is only a lower bound, because a catch-up by records ended early.
    is_master_height_stale: bool,
    /// The blocks of the state's unfinalized stack, oldest first.
    pending: VecDeque<PreparedBlock<A>>,
    /// The batches that the state's open block has executed.
    open_batches: Vec<Arc<Batch<A>>>,
    /// The time that the open block's jobs have taken.
    build_time_us: u64,
}

impl<A: Application> Chain<A> {
    pub(crate) fn new(state: ShardState<A::Executor>, final_master_height: u64) -> Self {
        Self {
            state,
            final_master_height,
            is_master_height_stale: false,
            pending: VecDeque::new(),
            open_batches: Vec::new(),
            build_time_us: 0,
        }
    }

    /// Captures the final state, unless its master block is unknown.
    pub(crate) fn capture_state(&self) -> Option<Capture<A::Executor>> {
        (!self.is_master_height_stale).then(|| Capture::new(&self.state, self.final_master_height))
    }

    /// Undoes the open block, and unfinalized blocks until `depth` remain.
    fn truncate(&mut self, depth: usize) {
        self.state.abort_block();
        (self.open_batches, self.build_time_us) = (Vec::new(), 0);
        while self.pending.len() > depth {
            self.pending.pop_back();
            self.state.revert_tip();
        }
    }
}

/// A [`Chain`] that the driver changes, one job at a time, and that other tasks read.
pub(crate) struct SharedChain<A: Application> {
    pub blocks: Arc<BlockStore<A>>,
    pub inbound: Arc<Inbound<A>>,
    /// `None` until a snapshot is loaded, and while a large state is being replaced.
    pub lock: Arc<RwLock<Option<Chain<A>>>>,
    /// Set once recovery has finished reading the log.
    pub is_recovered: watch::Sender<bool>,
    pub files: StateFiles,
    pub save_progress: Mutex<SaveProgress>,
    /// What the newest block's inbound messages took, until the window has read it.
    pub inbound_usage: Mutex<Option<InboundUsage>>,
}

impl<A: Application> SharedChain<A> {
    pub fn new(inbound: Arc<Inbound<A>>) -> Self {
        let blocks = inbound.loader.shard.clone();
        Self {
            files: StateFiles::new(blocks.process.store.clone(), blocks.id),
            blocks,
            inbound,
            lock: Arc::default(),
            is_recovered: watch::Sender::new(false),
            save_progress: Mutex::default(),
            inbound_usage: Mutex::default(),
        }
    }

    pub async fn wait_until_recovered(&self) {
        let mut is_recovered = self.is_recovered.subscribe();
        let _ = is_recovered.wait_for(|is_recovered| *is_recovered).await;
    }

    /// Runs `update` on a compute thread with the chain locked.
    async fn update_chain<R: Send + 'static>(
        self: &Arc<Self>,
        update: impl FnOnce(&Self, &mut Option<Chain<A>>) -> R + Send + 'static,
    ) -> R {
        let (shared, mut guard) = (self.clone(), self.lock.clone().write_owned().await);
        let (runtime, priority) = (&self.blocks.process.runtime, self.blocks.get_priority());
        runtime
            .compute(priority, move || update(&shared, &mut guard))
            .await
    }

    /// Like [`Self::update_chain`], if a state is loaded.
    pub async fn update_state<R: Send + 'static>(
        self: &Arc<Self>,
        update: impl FnOnce(&mut ShardState<A::Executor>) -> R + Send + 'static,
    ) -> Option<R> {
        (self.update_chain(|_, chain| Some(update(&mut chain.as_mut()?.state)))).await
    }

    /// See [`Chain::capture_state`].
    pub async fn capture_state(&self) -> Option<Capture<A::Executor>> {
        self.lock.read().await.as_ref()?.capture_state()
    }

    /// Executes `job`. If it finishes the block, appends that to the log and returns its header.
    pub async fn run_build(
        self: &Arc<Self>,
        job: BuildJob<Batch<A>>,
    ) -> Result<Option<Arc<Header>>, BuildError> {
        let (shared, mut guard) = (self.clone(), self.lock.clone().write_owned().await);
        let class = JobClass::for_block(
            self.blocks.get_priority(),
            job.chain_time_ms,
            Stage::Execute,
        );
        let build = move || {
            let mut work = 0;
            (
                shared.execute_job(get_loaded(&mut guard), job, &mut work),
                work,
            )
        };
        self.blocks.process.capacity.compute(class, build).await
    }

    fn execute_job(
        &self,
        chain: &mut Chain<A>,
        job: BuildJob<Batch<A>>,
        work: &mut u64,
    ) -> Result<Option<Arc<Header>>, BuildError> {
        let process = &self.blocks.process;
        let (pool, started_at_us) = (process.slot_pool.as_deref(), process.runtime.monotonic_us());
        if let Some(start) = job.start {
            chain.truncate(start.depth);
        }
        let parent_master_ref = chain.state.tip_header().master_ref;
        let engine = (self.blocks.engines.get_engine(parent_master_ref)).ok_or(
            BuildError::CallOrder("the master chain is below the parent's master_ref"),
        )?;
        if let Some(start) = job.start {
            engine.start_block(&mut chain.state, start.chain_time_ms)?;
        }
        let initial_work = get_executed_work(chain);
        for step in job.steps {
            match step {
                BuildStep::Externals(batch) => {
                    engine.add_batch(&mut chain.state, &batch.externals, pool)?;
                    chain.open_batches.push(batch);
                }
                BuildStep::Queue(announcement, queue) => {
                    let final_height = process.master.get_state().height;
                    assert!(
                        announcement.master_ref <= final_height,
                        "a build reads master height {}, above the final height {final_height}",
                        announcement.master_ref
                    );
                    let inputs = QueueInputs {
                        master_ref: announcement.master_ref,
                        work_budget: announcement.work_budget,
                    };
                    engine.add_queue(&mut chain.state, inputs, &queue, pool)?;
                    self.record_inbound_usage(chain, inputs.work_budget);
                }
            }
            *work = get_executed_work(chain) - initial_work;
        }
        let block = (job.is_last).then(|| engine.finish_block(&mut chain.state, pool));
        chain.build_time_us += process.runtime.monotonic_us() - started_at_us;
        let Some(block) = block.transpose()? else {
            return Ok(None);
        };
        metrics::histogram!("rubicon_block_build_seconds").record(chain.build_time_us as f64 / 1e6);
        let header = Arc::new(block.header.clone());
        let prepared = PreparedBlock::new(block, std::mem::take(&mut chain.open_batches));
        self.blocks.log.store_block(&prepared);
        (self.blocks.cache).replace_built_block(prepared.block.clone());
        chain.pending.push_back(prepared);
        Ok(Some(header))
    }

    fn record_inbound_usage(&self, chain: &Chain<A>, work_budget: u64) {
        let status = chain.state.get_build_status().expect("a block is open");
        let work = status.inbound_work + status.opening_work;
        (self.blocks.process.capacity).record_inbound_work(self.blocks.id, work);
        *self.inbound_usage.lock() = Some(InboundUsage {
            chain_time_ms: status.chain_time_ms,
            work,
            opening_work: status.opening_work,
            is_saturated: status.inbound_work >= work_budget,
            is_congested: status.is_congested,
        });
    }

    /// Returns a function that measures externals under the latest revision.
    pub fn create_external_meter(&self) -> impl Fn(&ExternalOf<A>) -> Size + use<A> {
        let engine = self.blocks.engines.get_latest_engine();
        move |external| Size::measure_external::<A>(engine.executor(), engine.limits(), external)
    }

    /// Makes the oldest unfinalized block final. That executes nothing, so it needs no compute thread.
    pub async fn finalize_block(&self, finality: Finality) -> FinalTip {
        let mut guard = self.lock.write().await;
        let chain = get_loaded(&mut guard);
        let prepared = chain.pending.pop_front().expect("the block was built here");
        self.commit_block(chain, &prepared, finality)
    }

    /// Undoes the unfinalized blocks, and applies the commit record of the final block's child.
    pub async fn apply_block(
        self: &Arc<Self>,
        prepared: PreparedBlock<A>,
        finality: Finality,
    ) -> FinalTip {
        self.update_chain(move |shared, chain| {
            let chain = get_loaded(chain);
            chain.truncate(0);
            if let Err(error) = (shared.blocks.engines.record_engine).apply_block(&mut chain.state, &prepared.block) {
                let header = &prepared.block.header;
                tracing::warn!(shard = header.shard.0, height = header.height, %error, "refused a block record");
                return shared.publish_final_state(chain);
            }
            shared.commit_block(chain, &prepared, finality)
        })
        .await
    }

    /// Undoes the unfinalized blocks, and applies the `records` of final ones whose batches are not
    /// stored. Master block `master_height` lists the last. It stops at a record that does not apply.
    pub async fn apply_final_records(
        self: &Arc<Self>,
        records: Vec<Bytes>,
        master_height: u64,
    ) -> FinalTip {
        self.update_chain(move |shared, chain| {
            let (chain, shard) = (get_loaded(chain), &shared.blocks);
            chain.truncate(0);
            let result = records.iter().try_for_each(|record| {
                (shard.engines.record_engine).apply_record(&mut chain.state, record)?;
                chain.state.finalize_oldest();
                chain.is_master_height_stale = true;
                Ok::<_, BlockError>(())
            });
            match result {
                Ok(()) => {
                    (chain.final_master_height, chain.is_master_height_stale) =
                        (master_height, false)
                }
                Err(error) => tracing::warn!(shard = shard.id.0, %error, "refused a block record"),
            }
            let tip = shared.publish_final_state(chain);
            (shard.status).send_modify(|status| status.installed_height = tip.height);
            tip
        })
        .await
    }

    /// Frees the state but for its address index, with which the stored batches are decoded. The
    /// caller must install another before the next job.
    pub async fn release_chain(self: &Arc<Self>) {
        self.update_chain(|_, chain| get_loaded(&mut chain.take()).truncate(0))
            .await
    }

    /// Replaces the whole chain by a verified snapshot.
    pub async fn install_chain(self: &Arc<Self>, new_chain: Chain<A>) -> FinalTip {
        self.update_chain(move |shared, chain| {
            let height = new_chain.state.final_header().height;
            let tip = shared.publish_final_state(chain.insert(new_chain));
            (shared.blocks.status).send_modify(|status| status.installed_height = height);
            tip
        })
        .await
    }

    fn commit_block(
        &self,
        chain: &mut Chain<A>,
        prepared: &PreparedBlock<A>,
        finality: Finality,
    ) -> FinalTip {
        chain.state.finalize_oldest();
        (chain.final_master_height, chain.is_master_height_stale) = (finality.master_height, false);
        self.save_progress.lock().log_cost += estimate_block_cost(&prepared.block.header);
        self.blocks.log.store_final_block(prepared, &finality);
        self.blocks
            .cache
            .insert_recent_block(FinalBlock::new(prepared, finality));
        if finality.finalized_at_ms > 0 {
            record_block_phase(
                "final",
                prepared.block.header.chain_time_ms,
                finality.finalized_at_ms,
            );
        }
        self.publish_final_state(chain)
    }

    fn publish_final_state(&self, chain: &Chain<A>) -> FinalTip {
        let header = chain.state.final_header();
        self.blocks.codec.add_accounts(&chain.state);
        (self.blocks.process.address_table)
            .replace_view(self.blocks.id, self.blocks.codec.map_addresses());
        self.inbound
            .set_position(header, chain.state.final_position());
        self.blocks.status.send_modify(|status| {
            status.has_state = true;
            status.final_height = header.height;
            status.final_master_height = chain.final_master_height;
            status.final_chain_time_ms = header.chain_time_ms;
        });
        self.blocks.height_advanced.notify_waiters();
        FinalTip {
            height: header.height,
            hash: header.hash(),
            master_height: chain.final_master_height,
            has_stored_child: self.blocks.log.has_block_at(header.height + 1),
        }
    }
}

/// The work of the open block so far.
fn get_executed_work<A: Application>(chain: &Chain<A>) -> u64 {
    (chain.state.get_build_status()).map_or(0, |status| {
        status.external_work + status.inbound_work + status.opening_work
    })
}

fn get_loaded<A: Application>(chain: &mut Option<Chain<A>>) -> &mut Chain<A> {
    chain
        .as_mut()
        .expect("blocks follow the loading of a state")
}
