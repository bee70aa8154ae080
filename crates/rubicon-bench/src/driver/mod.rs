//! Runs a workload against a cluster: set-up, load, drain, and the end of the audit.

mod auditor;
mod block_queue;
mod chain;
mod monitor;
mod profiler;
mod submitter;
mod wallets;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rayon::prelude::*;
use rubicon_client::proto::{PaymentStatus, WaitLevel};
use rubicon_client::{Client, get_unix_time_ms};
use rubicon_ledger::SignedPayment;
use rubicon_types::{EpochConfig, ShardId, ShardSet};
use tokio::task::JoinSet;

use crate::cluster::Cluster;
use crate::faults::Injector;
use crate::load::{Population, ShardGenerator};
use crate::report::{BlockSample, LoadStatistics, PARTIAL_FORMAT_VERSION, PartialReport};
use crate::timeline::{RunClock, Timeline};
use crate::{Part, RunOptions, Workload};
use auditor::OnlineAudit;
use chain::FinalityTimes;
use monitor::Monitor;
use submitter::{LoadContext, Submitter};
use wallets::Wallets;
pub use wallets::{WalletOptions, WalletProtocol};

/// The time for the submitters to connect before the first phase starts.
const CONNECT_DELAY_MS: u64 = 200;
const MAX_CONCURRENT_RULES: usize = 2048;
const MAX_ERROR_COUNT: usize = 20;

/// The reasons why a run is incomplete. The run continues, so that its report shows the rest.
#[derive(Clone, Default)]
struct ErrorLog(Arc<Mutex<Vec<String>>>);

impl ErrorLog {
    fn record<T>(&self, outcome: Result<T>) -> Option<T> {
        let mut errors = self.0.lock();
        if let (Err(error), true) = (&outcome, errors.len() < MAX_ERROR_COUNT) {
            eprintln!("error: {error:#}");
            errors.push(format!("{error:#}"));
        }
        outcome.ok()
    }

    fn spawn_task(
        &self,
        tasks: &mut JoinSet<()>,
        task: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        let errors = self.clone();
        tasks.spawn(async move {
            errors.record(task.await);
        });
    }
}

/// Waits for `tasks`. Aborts them and returns false if `get_progress` does not change for `timeout`.
async fn join_while_progressing(
    tasks: &mut JoinSet<()>,
    timeout: Duration,
    get_progress: impl Fn() -> u64,
) -> bool {
    let (mut progress, mut deadline) = (get_progress(), Instant::now() + timeout);
    while !tasks.is_empty() && Instant::now() < deadline {
        let _ = tokio::time::timeout(Duration::from_secs(1), tasks.join_next()).await;
        if progress != get_progress() {
            (progress, deadline) = (get_progress(), Instant::now() + timeout);
        }
    }
    let is_complete = tasks.is_empty();
    tasks.shutdown().await;
    is_complete
}

/// Runs `workload`, or one part of it. Needs a multi-threaded Tokio runtime. Dropping the future
/// stops a local cluster and removes its temporary data.
///
/// # Errors
///
/// Fails if the load cannot start. Later problems are listed in the report instead.
pub async fn run_workload(workload: Workload, options: &RunOptions) -> Result<PartialReport> {
    let setup_start = Instant::now();
    let run = Run::set_up(workload, options).await?;
    let mut background = JoinSet::new();
    let finality_times = FinalityTimes::default();
    background.spawn(finality_times.clone().record(run.cluster.client.clone()));
    let (audit, submitters, injector) = run.prepare_load().await?;

    let setup_s = setup_start.elapsed().as_secs_f64();
    let load = Arc::new(run.create_load_context()?);
    eprintln!(
        "set-up took {setup_s:.1} s; the load starts at Unix time {} ms",
        load.clock.start_unix_ms
    );
    let usage = Arc::default();
    let (cluster, errors) = (run.cluster.clone(), run.errors.clone());
    background.spawn(
        Monitor {
            cluster,
            part: run.part,
            load: load.clone(),
            usage: Arc::clone(&usage),
            errors,
        }
        .run(),
    );
    let profiles = Arc::default();
    background.spawn(profiler::collect_profiles(
        run.cluster.clone(),
        run.part,
        load.clone(),
        Arc::clone(&profiles),
    ));
    run.send_load(&load, submitters, &injector).await;
    run.errors.record(load.clock.check_wall_clock());

    let (audit, samples) = audit
        .finish(run.find_last_master_height().await, run.timeout)
        .await?;
    background.shutdown().await;
    let start_unix_ms = load.clock.start_unix_ms;
    Ok(PartialReport {
        format_version: PARTIAL_FORMAT_VERSION,
        genesis: run.cluster.client.genesis().as_ref().clone(),
        start_unix_ms,
        setup_s,
        shards: run.shards,
        load: std::mem::take(&mut load.statistics.lock()),
        blocks: complete_samples(samples, &finality_times, start_unix_ms),
        usage: std::mem::take(&mut usage.lock()),
        profiles: std::mem::take(&mut profiles.lock()),
        fault_start_times_unix_ms: injector.list_start_times_unix_ms(),
        audit,
        errors: std::mem::take(&mut run.errors.0.lock()),
        workload: run.workload,
    })
}

struct Run<'a> {
    workload: Workload,
    options: &'a RunOptions,
    timeout: Duration,
    part: Part,
    shards: ShardSet,
    cluster: Arc<Cluster>,
    errors: ErrorLog,
}

impl<'a> Run<'a> {
    async fn set_up(mut workload: Workload, options: &'a RunOptions) -> Result<Self> {
        let timeout = Duration::from_secs(options.timeout_s);
        let cluster = match options.api.is_empty() {
            true => Cluster::start_local(&workload, options).await?,
            false => {
                // With a start time, the servers may be starting at the same time as this process.
                let delay_ms = options
                    .start_at_ms
                    .unwrap_or(0)
                    .saturating_sub(get_unix_time_ms());
                Cluster::connect(&options.api, Duration::from_millis(delay_ms)).await?
            }
        };
        workload.adapt_to_chain(
            &cluster.client.fetch_config().await?,
            cluster.opening_accounts.test_account_count,
        )?;
        let part = options.part.unwrap_or(Part::WHOLE);
        let shards = part.list_shards(workload.shards);
        ensure!(
            !shards.is_empty(),
            "--part selects none of the chain's {} shards",
            workload.shards
        );
        Ok(Self {
            workload,
            options,
            timeout,
            part,
            shards,
            cluster: Arc::new(cluster),
            errors: ErrorLog::default(),
        })
    }

    /// Derives the accounts, lets the audit catch up with a live chain, and connects the submitters.
    async fn prepare_load(&self) -> Result<(OnlineAudit, Vec<Submitter>, Arc<Injector>)> {
        let injects_faults = self.part.contains(0) && !self.options.external_faults;
        let faults = if injects_faults {
            self.workload.faults.clone()
        } else {
            Vec::new()
        };
        let injector = Injector::new(self.cluster.clone(), faults, &self.workload)?;
        tokio::task::block_in_place(|| injector.start_send_delays())?;
        let client = &self.cluster.client;
        let config = client.fetch_config().await?;
        let (population, mut generators) =
            tokio::task::block_in_place(|| self.create_generators(&config))?;
        let (audit, answer_senders) =
            tokio::task::block_in_place(|| OnlineAudit::start(self, &population))?;
        let summary = chain::wait_until_live(client, self.timeout)
            .await
            .context("the chain is not live")?;
        audit.catch_up(&summary, self.timeout).await?;
        self.set_forwarding_rules(&mut generators).await?;
        let submit_clients = self.connect_submit_clients().await?;
        let gateway_urls = match self.options.gateway.as_slice() {
            [] => &client.chain_info().gateway_urls,
            urls => urls,
        };
        let (wallet_options, errors) = (&self.options.wallet_options, self.errors.clone());
        let wallets =
            Wallets::connect(wallet_options, gateway_urls, *client.chain_id(), errors).await?;
        let submitters = (generators.into_iter().zip(answer_senders))
            .zip(submit_clients.iter().cycle())
            .map(|((generator, answers), client)| {
                Submitter::connect(
                    client,
                    wallets.as_ref(),
                    &self.workload.classes,
                    generator,
                    answers,
                    self.shards.len(),
                )
            });
        Ok((
            audit,
            submitters.collect::<Result<_>>()?,
            Arc::new(injector),
        ))
    }

    /// Returns a client for each `--gateway`, or else the one that reaches the collators directly.
    async fn connect_submit_clients(&self) -> Result<Vec<Client>> {
        let direct_client = &self.cluster.client;
        if self.options.gateway.is_empty() {
            return Ok(vec![direct_client.clone()]);
        }
        let connections = self.options.gateway.iter().map(async |url| {
            let client = (Client::connect(url).await)
                .with_context(|| format!("cannot connect to --gateway {url}"))?;
            ensure!(
                client.chain_id() == direct_client.chain_id(),
                "--gateway {url} serves another chain than --api"
            );
            Ok(client)
        });
        futures::future::try_join_all(connections).await
    }

    /// Returns once a final block has set each forwarding rule of this part's shards.
    async fn set_forwarding_rules(&self, generators: &mut [ShardGenerator]) -> Result<()> {
        let mut payments = Vec::new();
        for generator in generators {
            payments
                .extend(generator.create_forwarding_payments(&self.workload, get_unix_time_ms())?);
        }
        let set_rule = async |payment: SignedPayment| {
            let result = (self.cluster.client)
                .submit_until_final(&payment, WaitLevel::Settled, self.timeout)
                .await;
            ensure!(
                result.status() == PaymentStatus::Settled,
                "cannot set the forwarding rule of {}: the status is {:?} ({:?})",
                payment.sender(),
                result.status(),
                result.reason()
            );
            Ok(())
        };
        (futures::stream::iter(payments).map(Ok))
            .try_for_each_concurrent(MAX_CONCURRENT_RULES, set_rule)
            .await
    }

    fn create_generators(
        &self,
        config: &EpochConfig,
    ) -> Result<(Arc<Population>, Vec<ShardGenerator>)> {
        let population = Arc::new(Population::load(
            &self.workload,
            self.cluster.opening_accounts.seed,
            self.shards,
        )?);
        let chain_id = *self.cluster.client.chain_id();
        let shards: Vec<ShardId> = self.shards.iter().collect();
        let generators = (shards.into_par_iter()).map(|shard| {
            ShardGenerator::new(&self.workload, population.clone(), chain_id, config, shard)
        });
        let generators = generators.collect::<Result<_>>()?;
        Ok((population, generators))
    }

    fn create_load_context(&self) -> Result<LoadContext> {
        let now_ms = get_unix_time_ms();
        let start_unix_ms = self
            .options
            .start_at_ms
            .unwrap_or(now_ms + CONNECT_DELAY_MS);
        ensure!(
            start_unix_ms >= now_ms,
            "set-up ended {} ms after --start-at-ms",
            now_ms - start_unix_ms
        );
        let timeline = Timeline::new(&self.workload);
        Ok(LoadContext {
            clock: RunClock::new(start_unix_ms),
            statistics: Mutex::new(LoadStatistics::new(&timeline, self.workload.classes.len())),
            timeline,
            batch_interval_us: match self.options.wallet_options.wallets {
                // The resolution of the timer, since wallets do not send together.
                Some(_) => 1000,
                None => self.options.batch_interval_ms * 1000,
            },
            max_clock_skew_ms: if self.cluster.get_local().is_some() {
                0
            } else {
                self.options.max_clock_skew_ms
            },
        })
    }

    /// Runs the phases and faults, and waits for the answers.
    async fn send_load(
        &self,
        load: &Arc<LoadContext>,
        submitters: Vec<Submitter>,
        injector: &Arc<Injector>,
    ) {
        let (mut submitter_tasks, mut fault_tasks) = (JoinSet::new(), JoinSet::new());
        for submitter in submitters {
            self.errors
                .spawn_task(&mut submitter_tasks, submitter.run(load.clone()));
        }
        for index in 0..injector.count_faults() {
            self.errors.spawn_task(
                &mut fault_tasks,
                injector.clone().run_fault(index, load.clock),
            );
        }
        fault_tasks.join_all().await;
        load.clock.sleep_until(load.timeline.get_duration_s()).await;
        let count_answers = || load.statistics.lock().answered_count;
        if !join_while_progressing(&mut submitter_tasks, self.timeout, count_answers).await {
            let unanswered_count = load.statistics.lock().count_unanswered();
            let error = anyhow::anyhow!(
                "{unanswered_count} submissions have no answer, and none arrived for {:?}",
                self.timeout
            );
            self.errors.record::<()>(Err(error));
        }
    }

    /// Returns a master height that covers every answer, on this machine and on the others.
    async fn find_last_master_height(&self) -> u64 {
        let client = &self.cluster.client;
        // An answer does not wait for the messages that its credits forward.
        if self.part != Part::WHOLE || !self.workload.forwarding_rules.is_empty() {
            self.errors
                .record(chain::wait_until_idle(client, self.timeout).await);
        } else if !self.workload.faults.is_empty() {
            // A fault may outlast every answer, and its resume time needs the blocks after it.
            self.errors
                .record(chain::wait_until_live(client, self.timeout).await);
        }
        let summary = self
            .errors
            .record(client.get_summary().await.map_err(Into::into));
        summary.map_or(0, |summary| summary.master_height)
    }
}

/// Adds the finality times, and makes all times relative to the start. Drops blocks from before set-up.
fn complete_samples(
    samples: Vec<BlockSample>,
    finality_times: &FinalityTimes,
    start_unix_ms: u64,
) -> Vec<BlockSample> {
    let shift = |time_ms: i64| time_ms - start_unix_ms as i64;
    let complete_sample = |sample: BlockSample| {
        Some(BlockSample {
            final_ms: shift(finality_times.find_time_ms(sample.master_height)? as i64),
            tick_ms: shift(sample.tick_ms),
            certified_ms: shift(sample.certified_ms),
            newest_scheduled_ms: sample.newest_scheduled_ms.map(shift),
            ..sample
        })
    };
    samples.into_iter().filter_map(complete_sample).collect()
}
