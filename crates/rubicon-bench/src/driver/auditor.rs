//! Feeds each shard's export stream and client answers to the audit, and samples its blocks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;
use rubicon_audit::{Audit, AuditConfig, ClientAnswer, Entry, ShardSummary};
use rubicon_client::Client;
use rubicon_client::proto::{ExportedBlock, MasterSummary};
use rubicon_ledger::{Outcome, SignedPayment};
use rubicon_types::{
    Address, BlockTrace, ShardId, ShardSet, TraceEvent, TracedSource, is_old_version,
};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use super::block_queue::BlockQueue;
use super::{ErrorLog, Run, join_while_progressing};
use crate::load::Population;
use crate::report::BlockSample;

/// The audit may fall behind under overload; the generator and the servers may not.
const AUDIT_NICENESS: i32 = 19;
const MAX_AUDIT_THREADS: usize = 16;
/// Batches of answers that may wait for a shard's auditor.
const MAX_QUEUED_ANSWER_BATCHES: usize = 1 << 16;
const OPENING_CHUNK_LENGTH: usize = 1 << 16;
/// Accounts per shard whose balances, as the API reports them after the drain, are audited too.
const PROBED_ACCOUNT_COUNT: usize = 8;
/// How much later than twice its lifetime, the oldest duplicate, an answer is still checked.
const ANSWER_RETENTION_MARGIN_MS: u64 = 30_000;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

type AnswerSender = mpsc::Sender<Vec<ClientAnswer>>;

/// The master height up to which all shards are audited. It follows the blocks until it is closed.
#[derive(Clone, Copy, Default)]
struct Cut {
    master_height: u64,
    is_closed: bool,
}

#[derive(Default)]
struct Progress {
    cut: Cut,
    /// Samples with Unix times, and without `final_ms`.
    samples: Vec<BlockSample>,
    /// For each shard, the height of the last audited block.
    heights: Vec<u64>,
}

struct AuditState {
    audit: Audit,
    progress: Mutex<Progress>,
}

/// The audit of one part's shards, which runs beside the load.
pub(super) struct OnlineAudit {
    shared: Arc<AuditState>,
    shards: ShardSet,
    tasks: JoinSet<()>,
    errors: ErrorLog,
}

impl OnlineAudit {
    /// Enters the opening balances and follows the chain from height 1. Blocks. Also returns where
    /// to send the answers of each of the run's shards.
    pub fn start(run: &Run<'_>, population: &Population) -> Result<(Self, Vec<AnswerSender>)> {
        let progress = Progress {
            heights: vec![0; run.workload.shards.into()],
            ..Progress::default()
        };
        let shared = Arc::new(AuditState {
            audit: create_audit(run, population)?,
            progress: Mutex::new(progress),
        });
        let pool = Arc::new(create_audit_pool()?);
        let (mut tasks, mut answer_senders) = (JoinSet::new(), Vec::new());
        for shard in run.shards.iter() {
            let (answer_sender, answers) = mpsc::channel(MAX_QUEUED_ANSWER_BATCHES);
            let auditor = ShardAuditor {
                shard,
                client: run.cluster.client.clone(),
                shared: shared.clone(),
                pool: pool.clone(),
                answers,
                probed_accounts: population
                    .list_accounts(shard)
                    .map(|account| account.address)
                    .take(PROBED_ACCOUNT_COUNT)
                    .collect(),
            };
            run.errors.spawn_task(&mut tasks, auditor.run());
            answer_senders.push(answer_sender);
        }
        Ok((
            Self {
                shared,
                shards: run.shards,
                tasks,
                errors: run.errors.clone(),
            },
            answer_senders,
        ))
    }

    /// Waits until the blocks in `summary` are audited, so that old ones do not slow the run.
    pub async fn catch_up(&self, summary: &MasterSummary, timeout: Duration) -> Result<()> {
        for shard in self.shards.iter() {
            let get_height = || self.shared.progress.lock().heights[shard.index()];
            let (mut height, mut deadline) = (get_height(), Instant::now() + timeout);
            while height < summary.shards[shard.index()].height {
                ensure!(
                    self.errors.0.lock().is_empty(),
                    "the audit cannot follow the chain"
                );
                ensure!(
                    Instant::now() < deadline,
                    "shard {shard} exported no block for {timeout:?}"
                );
                tokio::time::sleep(POLL_INTERVAL).await;
                if get_height() > height {
                    (height, deadline) = (get_height(), Instant::now() + timeout);
                }
            }
        }
        Ok(())
    }

    /// Audits every shard up to one common master height after `last_master_height`.
    pub async fn finish(
        mut self,
        last_master_height: u64,
        timeout: Duration,
    ) -> Result<(Vec<ShardSummary>, Vec<BlockSample>)> {
        {
            let cut = &mut self.shared.progress.lock().cut;
            *cut = Cut {
                master_height: cut.master_height.max(last_master_height + 1),
                is_closed: true,
            };
        }
        let count_blocks = || self.shared.progress.lock().samples.len() as u64;
        if !join_while_progressing(&mut self.tasks, timeout, count_blocks).await {
            let error = anyhow!("the audit is unfinished: no block was exported for {timeout:?}");
            self.errors.record::<()>(Err(error));
        }
        // A job of an aborted task may still be running.
        while Arc::strong_count(&self.shared) > 1 {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let shared = Arc::into_inner(self.shared).context("the audit is still in use")?;
        let summaries = tokio::task::block_in_place(|| shared.audit.finish())?;
        Ok((summaries, shared.progress.into_inner().samples))
    }
}

fn create_audit(run: &Run<'_>, population: &Population) -> Result<Audit> {
    let first_version = run.cluster.client.genesis().config.protocol_version;
    ensure!(
        !is_old_version(first_version),
        "the chain began in protocol version {first_version}, whose blocks this release cannot audit; run the benchmark on a new chain"
    );
    let late_ttl_s = (run.workload.classes.iter()).map(|class| match class.ttl_s {
        ttl_s if ttl_s < 0.0 => -3.0 * ttl_s,
        ttl_s if class.duplicates > 0.0 => ttl_s,
        _ => 0.0,
    });
    let config = AuditConfig {
        signature_check_interval: run.options.audit_signature_interval,
        answer_retention_ms: (late_ttl_s.fold(0.0, f64::max) * 1e3) as u64
            + ANSWER_RETENTION_MARGIN_MS,
        ..AuditConfig::default()
    };
    let mut audit = Audit::new(run.cluster.client.genesis(), run.shards, config);
    if let Some(directory) = &run.options.record {
        audit = audit.with_record(directory)?;
    }
    let (opening_accounts, shard_count) = (&run.cluster.opening_accounts, run.workload.shards);
    let shards: Vec<ShardId> = run.shards.iter().collect();
    shards.into_par_iter().try_for_each(|shard| {
        let (table, indexes) = (&population.table, population.iter_indexes(shard));
        let balances = opening_accounts.iter_balances(shard, shard_count, table, indexes);
        let mut balances = balances.peekable();
        while balances.peek().is_some() {
            audit.add_entry(
                shard,
                Entry::OpeningBalances(balances.by_ref().take(OPENING_CHUNK_LENGTH).collect()),
            )?;
        }
        anyhow::Ok(())
    })?;
    Ok(audit)
}

/// Creates the low-priority threads on which the audit runs.
fn create_audit_pool() -> Result<rayon::ThreadPool> {
    let builder = rayon::ThreadPoolBuilder::new()
        .num_threads(
            std::thread::available_parallelism()?
                .get()
                .min(MAX_AUDIT_THREADS),
        )
        .thread_name(|_| "audit".into())
        .start_handler(|_| {
            // Only Linux applies the niceness to the calling thread alone. It is an optimization.
            if cfg!(target_os = "linux") {
                let _ = rustix::process::nice(AUDIT_NICENESS);
            }
        });
    Ok(builder.build()?)
}

struct ShardAuditor {
    shard: ShardId,
    client: Client,
    shared: Arc<AuditState>,
    pool: Arc<rayon::ThreadPool>,
    answers: mpsc::Receiver<Vec<ClientAnswer>>,
    probed_accounts: Vec<Address>,
}

impl ShardAuditor {
    /// Runs until the shard's first block after the closed cut.
    async fn run(mut self) -> Result<()> {
        let mut blocks = BlockQueue::start(self.client.clone(), self.shard);
        let mut revision_count = 0;
        loop {
            let block = blocks.receive_block().await?;
            let cut = self.shared.extend_cut(block.master_height);
            let mut entries = Vec::new();
            while let Ok(answers) = self.answers.try_recv() {
                entries.push(Entry::Answers(answers));
            }
            if block.master_height > cut.master_height {
                return self.add_entries(entries, None).await;
            }
            let state = self.client.wait_for_master_state(block.master_height).await;
            if state.revisions.count() > revision_count {
                revision_count = state.revisions.count();
                entries.push(Entry::Revisions(state.revisions.clone()));
            }
            entries.push(Entry::Block {
                master_height: block.master_height,
                trace: block.trace.clone(),
            });
            if cut.is_closed && block.master_height == cut.master_height {
                entries.push(Entry::Balances(self.probe_balances(block.height).await));
            }
            self.add_entries(entries, Some(block)).await?;
        }
    }

    /// Reads the probed accounts, and keeps the answers that are about the block at `height`.
    async fn probe_balances(&self, height: u64) -> Vec<(Address, u64)> {
        let reads = self.probed_accounts.iter().map(|address| async move {
            let account = self.client.get_account(address).await.ok()?;
            (account.height == height).then_some((*address, account.balance))
        });
        futures::future::join_all(reads)
            .await
            .into_iter()
            .flatten()
            .collect()
    }

    async fn add_entries(&self, entries: Vec<Entry>, block: Option<ExportedBlock>) -> Result<()> {
        let (shard, shared) = (self.shard, self.shared.clone());
        let (sender, receiver) = oneshot::channel();
        self.pool.spawn_fifo(move || {
            let _ = sender.send(shared.audit_entries(shard, entries, block));
        });
        receiver.await?
    }
}

impl AuditState {
    /// Extends an open cut to `master_height`, and returns the cut.
    fn extend_cut(&self, master_height: u64) -> Cut {
        let cut = &mut self.progress.lock().cut;
        if !cut.is_closed {
            cut.master_height = cut.master_height.max(master_height);
        }
        *cut
    }

    fn audit_entries(
        &self,
        shard: ShardId,
        entries: Vec<Entry>,
        block: Option<ExportedBlock>,
    ) -> Result<()> {
        for entry in entries {
            self.audit.add_entry(shard, entry)?;
        }
        if let Some(block) = block {
            let sample = sample_block(&block).with_context(|| {
                format!("cannot decode block {} of shard {shard}", block.height)
            })?;
            let mut progress = self.progress.lock();
            progress.samples.push(sample);
            progress.heights[shard.index()] = block.height;
        }
        Ok(())
    }
}

fn sample_block(block: &ExportedBlock) -> Result<BlockSample> {
    let trace = BlockTrace::decode(block.trace.clone())?;
    let mut newest_sequence = None;
    for event in trace.events() {
        if let TraceEvent::Message(message) = event?
            && let TracedSource::External { bytes, .. } = message.source
            && Outcome::try_from(message.outcome)?.consumes_sequence()
        {
            newest_sequence = newest_sequence.max(SignedPayment::peek_sequence(bytes));
        }
    }
    let header = &trace.header;
    Ok(BlockSample {
        shard: header.shard.0,
        master_height: block.master_height,
        tick_ms: header.chain_time_ms as i64,
        certified_ms: block.certified_at_ms as i64,
        final_ms: 0,
        newest_scheduled_ms: newest_sequence.map(|sequence| (sequence / 1000) as i64),
        read_master_height: trace.position.read_to.master_height,
        destinations: header.destinations.0,
        external_count: header.external_count,
        internal_count: header.internal_count,
        open_range_count: header.progress.open_range_count,
        backlog_count: header.progress.backlog_count,
        signer_count: block.signer_count,
    })
}
