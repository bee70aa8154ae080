//! Sends one shard's submissions on schedule, and records their answers.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;
use rubicon_audit::{AnswerStatus, ClientAnswer};
use rubicon_client::proto::{PaymentResult, PaymentStatus};
use rubicon_client::{Client, PaymentSender, StreamOptions};
use rubicon_types::ShardId;
use slab::Slab;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::wallets::{WalletSender, Wallets};
use crate::load::{ShardGenerator, Submission, SubmissionKind};
use crate::report::LoadStatistics;
use crate::timeline::{RunClock, Timeline, get_unix_us};
use crate::workload::Class;

/// The most submissions or results handled at once, which bounds how long a lock is held.
const MAX_BATCH_LENGTH: usize = 512;
/// How long before its send time a batch is signed.
const SIGNING_LEAD_US: u64 = 50_000;
const MAX_SIGNED_BATCH_COUNT: usize = 64;
/// The SDK's limit on unanswered payments, over all shards of one generator. At the limit, sending
/// waits, which shows as generator lag and counts as latency.
const MAX_UNANSWERED_BYTES: u32 = 3 << 30;

/// What the submitters of all shards share.
pub(super) struct LoadContext {
    pub clock: RunClock,
    pub timeline: Timeline,
    pub statistics: Mutex<LoadStatistics>,
    /// Submissions wait for the next multiple of this, so that one request carries several.
    pub batch_interval_us: u64,
    /// How far the servers' clocks may be ahead of this machine's.
    pub max_clock_skew_ms: u64,
}

type ResultBatches = BoxStream<'static, Vec<PaymentResult>>;

/// The submissions without an answer, by their SDK tag.
type Unanswered = Arc<Mutex<Slab<Submission>>>;

/// One shard's connections: those that classes name, then the one for duplicates.
struct Connections {
    shard: ShardId,
    /// Each class's index in `senders`.
    class_connections: Vec<usize>,
    senders: Vec<PaymentSender>,
    /// Takes every payment instead of `senders`.
    wallets: Option<WalletSender>,
    unanswered: Unanswered,
}

/// One shard's generator and its connections.
pub(super) struct Submitter {
    generator: ShardGenerator,
    connections: Connections,
    receivers: Vec<ResultBatches>,
    /// Takes the final answers to the audit.
    answers: mpsc::Sender<Vec<ClientAnswer>>,
}

impl Submitter {
    /// Starts connecting. `local_shard_count` is the number of submitters in this process.
    pub fn connect(
        client: &Client,
        wallets: Option<&Arc<Wallets>>,
        classes: &[Class],
        generator: ShardGenerator,
        answers: mpsc::Sender<Vec<ClientAnswer>>,
        local_shard_count: usize,
    ) -> Result<Self> {
        let shard = generator.shard;
        let options = StreamOptions {
            max_unanswered_bytes: MAX_UNANSWERED_BYTES / local_shard_count as u32,
            resends_under_load: false,
            ..StreamOptions::default()
        };
        let class_connections: Vec<usize> = (classes.iter())
            .map(|class| class.connection.into())
            .collect();
        let duplicate_connection = class_connections.iter().max().map_or(0, |last| last + 1);
        let (mut senders, receivers): (Vec<_>, Vec<_>) = (0..=duplicate_connection)
            .map(|_| client.open_stream(options))
            .unzip();
        let (wallets, wallet_results) = wallets.map(Wallets::open_sender).unzip();
        for &connection in class_connections.iter().filter(|_| wallets.is_none()) {
            senders[connection].connect_shard(shard)?;
        }
        let stream_results = receivers.into_iter().map(|receiver| {
            stream::unfold(receiver, async |mut receiver| {
                Some((receiver.recv().await?, receiver))
            })
            .boxed()
        });
        let receivers = stream_results.chain(wallet_results).collect();
        Ok(Self {
            generator,
            connections: Connections {
                shard,
                class_connections,
                senders,
                wallets,
                unanswered: Unanswered::default(),
            },
            receivers,
            answers,
        })
    }

    /// Sends the whole load and waits for every answer.
    pub async fn run(mut self, context: Arc<LoadContext>) -> Result<()> {
        let mut tasks = JoinSet::new();
        for receiver in self.receivers {
            tasks.spawn(receive_answers(
                receiver,
                self.connections.unanswered.clone(),
                context.clone(),
                self.answers.clone(),
            ));
        }
        context.clock.sleep_until(0.0).await;
        let (batch_sender, mut batches) = mpsc::channel(MAX_SIGNED_BATCH_COUNT);
        tasks.spawn(sign_batches(self.generator, context.clone(), batch_sender));
        while let Some((send_time_us, batch)) = batches.recv().await {
            wait_until(&context.clock, send_time_us).await;
            self.connections.send_batch(batch, &context).await?;
        }
        drop(self.connections);
        tasks.join_all().await.into_iter().collect()
    }
}

impl Connections {
    async fn send_batch(&mut self, due: Vec<Submission>, context: &LoadContext) -> Result<()> {
        {
            let mut statistics = context.statistics.lock();
            let sent_us = context.clock.get_elapsed_us();
            for submission in &due {
                statistics.record_submission(
                    &context.timeline,
                    self.shard,
                    submission.tag,
                    sent_us,
                );
            }
        }
        if let Some(wallets) = &self.wallets {
            for submission in due {
                let payment = submission.payment.clone();
                let tag = self.unanswered.lock().insert(submission);
                wallets.send_payment(tag as u64, payment).await?;
            }
            return Ok(());
        }
        let mut batches = vec![Vec::new(); self.senders.len()];
        {
            let mut unanswered = self.unanswered.lock();
            for submission in due {
                let entry = unanswered.vacant_entry();
                let connection = match submission.tag.kind {
                    SubmissionKind::Duplicate => self.senders.len() - 1,
                    _ => self.class_connections[usize::from(submission.tag.class_index)],
                };
                batches[connection].push(rubicon_client::Submission::new(
                    entry.key() as u64,
                    &submission.payment,
                ));
                entry.insert(submission);
            }
        }
        for (sender, batch) in self.senders.iter_mut().zip(batches) {
            sender.send_to_shard(self.shard, batch).await?;
        }
        Ok(())
    }
}

/// Passes each batch to `batches` with its send time. It is a task of its own, because one thread
/// cannot both sign and send the load of a busy shard (`journal/decisions/testing/load-generator.md`).
async fn sign_batches(
    mut generator: ShardGenerator,
    context: Arc<LoadContext>,
    batches: mpsc::Sender<(u64, Vec<Submission>)>,
) -> Result<()> {
    while let Some(time_us) = generator.peek_time_us() {
        let send_time_us = time_us.next_multiple_of(context.batch_interval_us);
        wait_until(&context.clock, send_time_us.saturating_sub(SIGNING_LEAD_US)).await;
        let batch =
            std::iter::from_fn(|| generator.take_due(context.clock.start_unix_ms, send_time_us))
                .take(MAX_BATCH_LENGTH)
                .collect();
        batches.send((send_time_us, batch)).await?;
    }
    Ok(())
}

/// Sleeps until `time_us` after the first phase's start, or yields once if that has passed.
async fn wait_until(clock: &RunClock, time_us: u64) {
    match time_us > clock.get_elapsed_us() {
        true => clock.sleep_until(time_us as f64 / 1e6).await,
        false => tokio::task::yield_now().await,
    }
}

async fn receive_answers(
    mut receiver: ResultBatches,
    unanswered: Unanswered,
    context: Arc<LoadContext>,
    answers: mpsc::Sender<Vec<ClientAnswer>>,
) -> Result<()> {
    while let Some(results) = receiver.next().await {
        let received_us = context.clock.get_elapsed_us();
        // The audit compares this with chain times, so it must follow any step of the wall clock.
        let received_at_ms = get_unix_us().div_ceil(1000) + context.max_clock_skew_ms;
        let mut final_answers = Vec::with_capacity(results.len());
        for chunk in results.chunks(MAX_BATCH_LENGTH) {
            record_results(
                chunk,
                (received_us, received_at_ms),
                &unanswered,
                &context,
                &mut final_answers,
            )?;
            tokio::task::yield_now().await;
        }
        if !final_answers.is_empty() {
            // The audit stops receiving only after an error, which it reports.
            let _ = answers.send(final_answers).await;
        }
    }
    Ok(())
}

fn record_results(
    results: &[PaymentResult],
    (received_us, received_at_ms): (u64, u64),
    unanswered: &Unanswered,
    context: &LoadContext,
    final_answers: &mut Vec<ClientAnswer>,
) -> Result<()> {
    let submissions: Option<Vec<Submission>> = {
        let mut unanswered = unanswered.lock();
        results
            .iter()
            .map(|result| unanswered.try_remove(result.index as usize))
            .collect()
    };
    let submissions = submissions.context("the SDK returned a second result for one submission")?;
    for (result, Submission { tag, payment }) in results.iter().zip(&submissions) {
        let statuses = [
            get_final_status(result.status()),
            (tag.kind == SubmissionKind::BadSignature).then_some(AnswerStatus::Forged),
        ];
        let statuses = statuses.into_iter().flatten();
        final_answers
            .extend(statuses.map(|status| ClientAnswer::new(payment, status, received_at_ms)));
    }
    let mut statistics = context.statistics.lock();
    for (result, submission) in results.iter().zip(&submissions) {
        statistics.record_answer(
            &context.timeline,
            submission.tag,
            result.status(),
            result.reason(),
            received_us,
        );
    }
    Ok(())
}

fn get_final_status(status: PaymentStatus) -> Option<AnswerStatus> {
    match status {
        PaymentStatus::Settled => Some(AnswerStatus::Settled),
        PaymentStatus::Bounced => Some(AnswerStatus::Bounced),
        PaymentStatus::Failed => Some(AnswerStatus::Failed),
        PaymentStatus::Expired => Some(AnswerStatus::Expired),
        PaymentStatus::Superseded => Some(AnswerStatus::Superseded),
        _ => None,
    }
}
