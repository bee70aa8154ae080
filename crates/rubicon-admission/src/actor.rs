//! The task that owns a shard's admission state and orders the events that change it.

use std::sync::Arc;

use futures::future::OptionFuture;
use rubicon_engine::{Application, ExternalOf, ExternalSummary};
use rubicon_master::MasterState;
use rubicon_replica::{FinalBlock, ReadError, ShardStatus};
use rubicon_shard::mempool::{Chunk, ConnectionId, FullFlag, SessionId, SubmissionId};
use rubicon_types::{Hash, TICK_MS};
use tokio::sync::{mpsc, oneshot, watch};

use crate::{
    context::AdmissionContext,
    dispatcher::ResultDispatcher,
    error::AdmissionError,
    follower::{BlockRead, list_leaves, read_block, summarize_block, summarize_status},
    outcome_window::{BlockSummary, OutcomeWindow, Resolution},
    pipeline::AdmissionPipeline,
    refusal::Refusal,
    session::ResultQueue,
};

/// The hash buckets of all shards' windows together, and the least for one shard.
const TOTAL_WINDOW_BUCKETS: usize = 8 << 20;
const MIN_WINDOW_BUCKETS: usize = 256 << 10;
/// Further behind the replica than this, the window restarts at the newest block.
const MAX_LAG_BLOCKS: u64 = 64;
/// The outcomes that are handled before other tasks get the thread.
const OUTCOMES_PER_STEP: usize = 8192;

/// What a status query is about.
pub(crate) enum LookupKey {
    Id(Hash),
    /// An external, with its sender's `next_sequence` after `state_block`.
    External {
        summary: ExternalSummary,
        state_block: BlockSummary,
        next_sequence: Option<u64>,
    },
}

/// The reply to a status query.
pub(crate) struct Lookup {
    pub resolution: Resolution,
    pub is_pending: bool,
    pub last_block: BlockSummary,
}

pub(crate) enum Command<X> {
    Open {
        connection: ConnectionId,
        result_queue: Arc<ResultQueue>,
        reply: oneshot::Sender<Result<(SessionId, FullFlag), AdmissionError>>,
    },
    Submit {
        session: SessionId,
        chunk: Chunk<X>,
        /// Whether the candidates of `chunk` are in `refused` too, and only state their bounds.
        is_chunk_refused: bool,
        refused: Vec<(SubmissionId, Refusal)>,
    },
    LookUp {
        key: LookupKey,
        reply: oneshot::Sender<Result<Lookup, AdmissionError>>,
    },
}

pub(crate) struct Actor<A: Application> {
    context: Arc<AdmissionContext<A>>,
    status_updates: watch::Receiver<ShardStatus>,
    status: ShardStatus,
    master_updates: watch::Receiver<Arc<MasterState>>,
    window: OutcomeWindow,
    /// The read of the block above the window. `None` until the replica has synced.
    next_block: Option<BlockRead<A>>,
    backfill_block: Option<BlockRead<A>>,
    dispatcher: ResultDispatcher,
    /// Present while this collator owns the shard.
    pipeline: Option<AdmissionPipeline<A>>,
}

impl<A: Application> Actor<A> {
    pub fn new(context: Arc<AdmissionContext<A>>) -> Self {
        Self {
            status_updates: context.shard.watch_status(),
            status: ShardStatus::default(),
            master_updates: context.master.watch_state(),
            window: OutcomeWindow::new(0, 1, BlockSummary::default()),
            next_block: None,
            backfill_block: None,
            dispatcher: ResultDispatcher::new(context.shard.shard()),
            pipeline: None,

            context,
        }
    }

    pub async fn run(mut self, mut mailbox: mpsc::Receiver<Command<ExternalOf<A>>>) {
        let (mut timer, mut armed_timeout_ms) = (None, None);
        self.apply_status();
        loop {
            let timeout_ms = (self.pipeline.as_mut())
                .map(|pipeline| pipeline.poll_mempool(&mut self.dispatcher));
            self.dispatcher.sessions.publish_results();
            if std::mem::replace(&mut armed_timeout_ms, timeout_ms) != timeout_ms {
                timer = timeout_ms.map(|at_ms| self.context.runtime.sleep_until_ms(at_ms));
            }
            let checked = OptionFuture::from(
                self.pipeline
                    .as_mut()
                    .map(AdmissionPipeline::receive_checked),
            );
            tokio::select! {
                biased;
                Ok(()) = self.master_updates.changed() => self.apply_master_state(),
                Ok(()) = self.status_updates.changed() => self.apply_status(),
                Some(()) = OptionFuture::from(timer.as_mut()) => self.handle_timeout(armed_timeout_ms.take()),
                Some(block) = OptionFuture::from(self.next_block.as_mut()) => self.apply_next_block(block).await,
                Some(Some(batch)) = checked => {
                    if let Some(pipeline) = &mut self.pipeline {
                        pipeline.commit_batch(batch, &self.window, &mut self.dispatcher);
                    }
                }
                Some(block) = OptionFuture::from(self.backfill_block.as_mut()) => self.apply_backfill_block(block),
                Some(command) = mailbox.recv() => self.handle_command(command),
                else => return,
            }
        }
    }

    fn handle_command(&mut self, command: Command<ExternalOf<A>>) {
        match command {
            Command::Open {
                connection,
                result_queue,
                reply,
            } => {
                let _ = reply.send(match &mut self.pipeline {
                    Some(pipeline) => Ok((
                        self.dispatcher
                            .sessions
                            .add_session(connection, result_queue),
                        pipeline.mempool.lock().0.get_full_flag(connection),
                    )),
                    None => Err(AdmissionError::NotOwner(self.context.shard.shard())),
                });
            }
            Command::Submit {
                session,
                chunk,
                is_chunk_refused,
                refused,
            } => {
                if let Some(pipeline) = &mut self.pipeline
                    && let Some(connection) = self.dispatcher.sessions.get_connection(session)
                {
                    let (mut mempool, now) = pipeline.mempool.lock();
                    let is_open =
                        |session| self.dispatcher.sessions.get_connection(session).is_some();
                    mempool.record_bounds(now, &chunk, is_open);
                    if !is_chunk_refused {
                        mempool.push_chunk(now, connection, chunk);
                    }
                    drop(mempool);
                    refused.into_iter().for_each(|(submission, refusal)| {
                        self.dispatcher.refuse_submission(submission, refusal)
                    });
                }
            }
            Command::LookUp { key, reply } => {
                let _ = reply.send(self.look_up_payment(&key));
            }
        }
    }

    fn look_up_payment(&self, key: &LookupKey) -> Result<Lookup, AdmissionError> {
        if !self.status.is_synced {
            return Err(AdmissionError::NotSynced(self.context.shard.shard()));
        }
        let (LookupKey::Id(id)
        | LookupKey::External {
            summary: ExternalSummary { id, .. },
            ..
        }) = key;
        let is_pending = self
            .pipeline
            .as_ref()
            .is_some_and(|pipeline| pipeline.mempool.lock().0.contains_external(id));
        let is_loading = self.backfill_block.is_some()
            || self.window.last_block().height < self.status.final_height;
        let resolution = match key {
            LookupKey::External {
                summary,
                state_block,
                next_sequence,
            } => self
                .window
                .resolve_external(summary, state_block, *next_sequence),
            LookupKey::Id(id) => match self.window.find_execution(id) {
                Some(execution) => Resolution::Executed(execution),
                None if is_loading && !is_pending => Resolution::Undecided,
                None => Resolution::Open {
                    next_sequence: None,
                },
            },
        };
        Ok(Lookup {
            resolution,
            is_pending,
            last_block: self.window.last_block(),
        })
    }

    fn apply_master_state(&mut self) {
        let state = self.master_updates.borrow_and_update().clone();
        if let Some(pipeline) = &mut self.pipeline {
            pipeline.filter.apply_master_state(&state);
        }
    }

    fn apply_status(&mut self) {
        self.status = self.status_updates.borrow_and_update().clone();
        let window_height = self.window.last_block().height;
        // The blocks that a snapshot has skipped would each need a fetch, while new results wait.
        let is_lagging = self.status.final_height > window_height + MAX_LAG_BLOCKS
            || self.status.installed_height > window_height;
        if self.status.is_synced && (self.next_block.is_none() || is_lagging) {
            self.restart_window();
        }
        let mempool = self
            .context
            .shard
            .get_mempool()
            .filter(|_| self.next_block.is_some());
        if mempool.as_ref().map(Arc::as_ptr)
            != self
                .pipeline
                .as_ref()
                .map(|pipeline| Arc::as_ptr(&pipeline.mempool))
        {
            self.end_term();
            self.pipeline =
                mempool.map(|mempool| AdmissionPipeline::new(self.context.clone(), mempool));
            self.apply_master_state();
        }
        if let Some(pipeline) = &mut self.pipeline {
            pipeline.filter.is_storage_full = self.status.is_storage_full;
        }
    }

    /// Closes every session, so that no later payment can overtake one that the replica dropped.
    fn end_term(&mut self) {
        if let Some(pipeline) = self.pipeline.take() {
            let (mut mempool, now) = pipeline.mempool.lock();
            mempool.forget_submissions(now);
        }

        self.dispatcher
            .sessions
            .close_all(AdmissionError::NotOwner(self.context.shard.shard()));
    }

    /// Starts an empty window at the replica's final block. Pooled payments may be in the skipped
    /// blocks, so their clients have to resend.
    fn restart_window(&mut self) {
        let AdmissionContext {
            runtime,
            shard,
            genesis,
            ..
        } = &*self.context;
        let bucket_count = (TOTAL_WINDOW_BUCKETS / genesis.shards.len()).max(MIN_WINDOW_BUCKETS);
        self.window = OutcomeWindow::new(
            runtime.random_u64(),
            bucket_count,
            summarize_status(&self.status),
        );
        self.next_block = Some(read_block(runtime, shard, self.status.final_height + 1));
        self.continue_backfill();
        self.end_term();
    }

    fn continue_backfill(&mut self) {
        let height = self.window.get_backfill_height();
        self.backfill_block =
            height.map(|height| read_block(&self.context.runtime, &self.context.shard, height));
    }

    fn apply_backfill_block(&mut self, block: Result<Arc<FinalBlock<A>>, ReadError>) {
        match block {
            Ok(block) => self
                .window
                .insert_block::<A>(summarize_block(&block), list_leaves(&block)),
            // Stopping here would answer the block's payments as pruned.
            Err(ReadError::Unavailable) => {}
            Err(error) => {
                let height = self.window.get_backfill_height();
                tracing::info!(shard = %self.context.shard.shard(), height, %error, "the outcome window starts above an unreadable block");
                self.window.stop_backfill();
            }
        }
        self.continue_backfill();
    }

    async fn apply_next_block(&mut self, block: Result<Arc<FinalBlock<A>>, ReadError>) {
        let height = self.window.last_block().height + 1;
        let block = match block {
            Ok(block) => block,
            Err(error) => {
                tracing::warn!(shard = %self.context.shard.shard(), height, %error, "restarting the outcome window above an unreadable block");
                self.next_block = None;
                return self.apply_status();
            }
        };
        self.next_block = Some(read_block(
            &self.context.runtime,
            &self.context.shard,
            height + 1,
        ));
        self.window
            .insert_block::<A>(summarize_block(&block), list_leaves(&block));
        let Some(pipeline) = &mut self.pipeline else {
            return;
        };
        let outcomes = std::iter::zip(&block.block.externals, &block.block.outcomes).enumerate();
        for start in (0..outcomes.len()).step_by(OUTCOMES_PER_STEP) {
            let step = outcomes.clone().skip(start).take(OUTCOMES_PER_STEP);
            for external in pipeline.apply_outcomes(step, &self.window, &mut self.dispatcher) {
                pipeline.update_balance(external).await;
            }
            if start + OUTCOMES_PER_STEP < outcomes.len() {
                tokio::task::yield_now().await;
            }
        }
        pipeline.finish_block();
    }

    fn handle_timeout(&mut self, timeout_ms: Option<u64>) {
        self.dispatcher.sessions.remove_closed();
        self.pipeline
            .iter_mut()
            .for_each(AdmissionPipeline::dispatch_rechecks);
        if timeout_ms.is_some_and(|at_ms| at_ms.is_multiple_of(TICK_MS)) {
            self.report_metrics();
        }
    }

    fn report_metrics(&mut self) {
        self.pipeline
            .iter()
            .for_each(AdmissionPipeline::report_metrics);
        let labels = [("shard", self.context.shard.shard().to_string())];
        metrics::gauge!("rubicon_admission_sessions", &labels)
            .set(self.dispatcher.sessions.session_count() as f64);
        metrics::gauge!("rubicon_admission_window_payments", &labels)
            .set(self.window.payment_count() as f64);
        self.dispatcher.report_metrics();
    }
}
