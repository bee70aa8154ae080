//! The task that owns a shard's admission state and orders the events that change it.

use std::sync::Arc;

use futures::future::OptionFuture;
use rubicon_ledger::PaymentsApplication;
use rubicon_master::MasterState;
use rubicon_replica::{FinalBlock, ReadError, ShardStatus};
use tokio::sync::{mpsc, oneshot, watch};

use crate::{
    answers::Answers,
    capacity::Phase,
    check::Refusal,
    follower::{
        BlockRead, list_leaves, list_outcomes, read_block, summarize_block, summarize_status,
    },
    handle::{Lookup, PaymentQuery, Shared},
    intake::Intake,
    queue::{Chunk, FullFlag},
    session::{AdmissionError, ConnectionId, Outbox, SessionId, Ticket},
    window::{BlockSummary, OutcomeWindow, Resolution},
};

/// The hash buckets of all shards' windows together, and the least for one shard.
const TOTAL_WINDOW_BUCKETS: usize = 8 << 20;
const MIN_WINDOW_BUCKETS: usize = 256 << 10;
/// Further behind the replica than this, the window restarts at the newest block.
const MAX_LAG_BLOCKS: u64 = 64;
/// The outcomes that are handled before other tasks get the thread.
const OUTCOMES_PER_STEP: usize = 8192;

pub(crate) enum Command {
    Open {
        connection: ConnectionId,
        outbox: Arc<Outbox>,
        reply: oneshot::Sender<Result<(SessionId, FullFlag), AdmissionError>>,
    },
    Submit {
        session: SessionId,
        chunk: Chunk,
        refused: Vec<(Ticket, Refusal)>,
    },
    LookUp {
        query: PaymentQuery,
        state_block: BlockSummary,
        next_sequence: Option<u64>,
        reply: oneshot::Sender<Result<Lookup, AdmissionError>>,
    },
}

pub(crate) struct Actor {
    shared: Arc<Shared>,
    status_updates: watch::Receiver<ShardStatus>,
    status: ShardStatus,
    master_updates: watch::Receiver<Arc<MasterState>>,
    window: OutcomeWindow,
    /// The read of the block above the window. `None` until the replica has synced.
    next_block: Option<BlockRead>,
    backfill_block: Option<BlockRead>,
    answers: Answers,
    /// Present while this collator owns the shard.
    intake: Option<Intake>,
    /// The next point of the flush schedule, while this collator owns the shard.
    next_phase: Option<(u64, Phase)>,
}

impl Actor {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            status_updates: shared.shard.watch_status(),
            status: ShardStatus::default(),
            master_updates: shared.master.watch_state(),
            window: OutcomeWindow::new(0, 1, BlockSummary::default()),
            next_block: None,
            backfill_block: None,
            answers: Answers::new(shared.shard.shard()),
            intake: None,
            next_phase: None,
            shared,
        }
    }

    pub async fn run(mut self, mut mailbox: mpsc::Receiver<Command>) {
        let mut timer = None;
        self.apply_status();
        loop {
            if timer.is_none() {
                timer = self
                    .next_phase
                    .map(|(at_ms, _)| self.shared.runtime.sleep_until_ms(at_ms));
            }
            let checked = OptionFuture::from(self.intake.as_mut().map(Intake::receive_checked));
            tokio::select! {
                biased;
                Ok(()) = self.master_updates.changed() => self.apply_master_state(),
                Ok(()) = self.status_updates.changed() => self.apply_status(),
                Some(()) = OptionFuture::from(timer.as_mut()) => {
                    timer = None;
                    self.start_phase();
                }
                Some(block) = OptionFuture::from(self.next_block.as_mut()) => self.apply_next_block(block).await,
                Some(Some(batch)) = checked => {
                    if let Some(intake) = &mut self.intake {
                        intake.commit_batch(batch, &self.window, &mut self.answers);
                    }
                }
                Some(block) = OptionFuture::from(self.backfill_block.as_mut()) => self.apply_backfill_block(block),
                Some(command) = mailbox.recv() => self.handle_command(command),
                else => return,
            }
            if let Some(intake) = &mut self.intake {
                intake.dispatch_checks(&self.status);
            }
            self.answers.sessions.publish_results();
        }
    }

    fn handle_command(&mut self, command: Command) {
        match command {
            Command::Open {
                connection,
                outbox,
                reply,
            } => {
                let _ = reply.send(match &mut self.intake {
                    Some(intake) => Ok((
                        self.answers.sessions.add_session(connection, outbox),
                        intake.queue.get_full_flag(connection),
                    )),
                    None => Err(AdmissionError::NotOwner(self.shared.shard.shard())),
                });
            }
            Command::Submit {
                session,
                chunk,
                refused,
            } => {
                if let Some(intake) = &mut self.intake
                    && let Some(connection) = self.answers.sessions.get_connection(session)
                {
                    intake.queue_chunk(connection, chunk, &mut self.answers);
                    refused
                        .into_iter()
                        .for_each(|(ticket, refusal)| self.answers.refuse_payment(ticket, refusal));
                }
            }
            Command::LookUp {
                query,
                state_block,
                next_sequence,
                reply,
            } => {
                let _ = reply.send(self.look_up_payment(&query, &state_block, next_sequence));
            }
        }
    }

    fn look_up_payment(
        &self,
        query: &PaymentQuery,
        state_block: &BlockSummary,
        next_sequence: Option<u64>,
    ) -> Result<Lookup, AdmissionError> {
        if !self.status.is_synced {
            return Err(AdmissionError::NotSynced(self.shared.shard.shard()));
        }
        let is_pending = self
            .intake
            .as_ref()
            .is_some_and(|intake| intake.pool.contains_payment(query.id()));
        let is_loading = self.backfill_block.is_some()
            || self.window.last_block().height < self.status.final_height;
        let resolution = match query {
            PaymentQuery::Payment(payment) => {
                self.window
                    .resolve_payment(payment, state_block, next_sequence)
            }
            PaymentQuery::Id(id) => match self.window.find_execution(id) {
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
        if let Some(intake) = &mut self.intake {
            intake.apply_master_state(&state);
        }
    }

    fn apply_status(&mut self) {
        self.status = self.status_updates.borrow_and_update().clone();
        let is_lagging =
            self.status.final_height > self.window.last_block().height + MAX_LAG_BLOCKS;
        if self.status.is_synced && (self.next_block.is_none() || is_lagging) {
            self.restart_window();
        }
        let term = self.status.owner_term.filter(|_| self.next_block.is_some());
        if term != self.intake.as_ref().map(|intake| intake.term) {
            self.end_term();
            if let Some(term) = term {
                let mut intake = Intake::new(self.shared.clone(), term);
                intake.apply_master_state(&self.master_updates.borrow());
                self.next_phase = Some(intake.schedule.find_next(self.shared.runtime.now_ms()));
                self.intake = Some(intake);
            }
        }
    }

    /// Closes every session, so that no later payment can overtake one that the replica dropped.
    fn end_term(&mut self) {
        self.intake = None;
        self.next_phase = None;
        self.answers
            .sessions
            .close_all(AdmissionError::NotOwner(self.shared.shard.shard()));
    }

    /// Starts an empty window at the replica's final block. Pooled payments may be in the skipped
    /// blocks, so their clients have to resend.
    fn restart_window(&mut self) {
        let Shared {
            runtime,
            shard,
            genesis,
            ..
        } = &*self.shared;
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
            height.map(|height| read_block(&self.shared.runtime, &self.shared.shard, height));
    }

    fn apply_backfill_block(
        &mut self,
        block: Result<Arc<FinalBlock<PaymentsApplication>>, ReadError>,
    ) {
        match block {
            Ok(block) => self
                .window
                .insert_block(summarize_block(&block), list_leaves(&block)),
            // Stopping here would answer the block's payments as pruned.
            Err(ReadError::Unavailable) => {}
            Err(error) => {
                let height = self.window.get_backfill_height();
                tracing::info!(shard = %self.shared.shard.shard(), height, %error, "the outcome window starts above an unreadable block");
                self.window.stop_backfill();
            }
        }
        self.continue_backfill();
    }

    async fn apply_next_block(
        &mut self,
        block: Result<Arc<FinalBlock<PaymentsApplication>>, ReadError>,
    ) {
        let height = self.window.last_block().height + 1;
        let block = match block {
            Ok(block) => block,
            Err(error) => {
                tracing::warn!(shard = %self.shared.shard.shard(), height, %error, "restarting the outcome window above an unreadable block");
                self.next_block = None;
                return self.apply_status();
            }
        };
        self.next_block = Some(read_block(
            &self.shared.runtime,
            &self.shared.shard,
            height + 1,
        ));
        self.window
            .insert_block(summarize_block(&block), list_leaves(&block));
        let Some(intake) = &mut self.intake else {
            return;
        };
        for (index, (payment, outcome)) in list_outcomes(&block).enumerate() {
            intake.apply_outcome(index, payment, outcome, &self.window, &mut self.answers);
            if (index + 1).is_multiple_of(OUTCOMES_PER_STEP) {
                tokio::task::yield_now().await;
            }
        }
        intake.dispatch_rechecks();
    }

    fn start_phase(&mut self) {
        let (Some(intake), Some((scheduled_ms, phase))) = (&mut self.intake, self.next_phase)
        else {
            return;
        };
        self.answers.sessions.remove_closed();
        intake.start_phase(scheduled_ms, phase, &self.status, &mut self.answers);
        // A late timer skips flushes, but not the end of the interval.
        let now_ms = self.shared.runtime.now_ms();
        let after_ms = match phase {
            Phase::Tick => now_ms,
            _ => now_ms.min(scheduled_ms.next_multiple_of(rubicon_types::TICK_MS) - 1),
        };
        self.next_phase = Some(intake.schedule.find_next(after_ms));
        if phase == Phase::Tick {
            self.report_metrics();
        }
    }

    fn report_metrics(&mut self) {
        let labels = [("shard", self.shared.shard.shard().to_string())];
        metrics::gauge!("rubicon_admission_sessions", &labels)
            .set(self.answers.sessions.session_count() as f64);
        metrics::gauge!("rubicon_admission_window_payments", &labels)
            .set(self.window.payment_count() as f64);
        self.answers.report_metrics();
    }
}
