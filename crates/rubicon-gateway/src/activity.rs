//! Recent rates and latencies of the chain, for the live page and for readiness.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rubicon_client::{Client, proto::MasterSummary};
use rubicon_types::TICK_MS;
use serde::Serialize;
use utoipa::ToSchema;

const SAMPLE_INTERVAL_MS: u64 = 2 * TICK_MS;
/// Five minutes.
const MAX_SAMPLES: usize = 250;
/// A gateway that sees no new block for this long is not ready.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// The blocks whose chain time is in one interval of 1.2 s.
#[derive(Clone, Debug, Default, PartialEq, Serialize, ToSchema)]
pub(crate) struct Sample {
    /// The start of the interval, in Unix milliseconds.
    time_ms: u64,
    /// Payments executed per second.
    payments_per_s: f64,
    /// Payments and internal messages executed per second.
    messages_per_s: f64,
    /// The mean time from a block's tick until this gateway knew that it was final.
    mean_finality_ms: f64,
    /// The maximum of that time.
    max_finality_ms: u64,
    /// The number of blocks seen.
    block_count: u32,
}

/// When this gateway last saw a height rise, on the monotonic clock.
#[derive(Default)]
struct ProgressTimes {
    master: Option<Instant>,
    any_shard: Option<Instant>,
}

pub(crate) struct Activity {
    progress_times: Mutex<ProgressTimes>,
    client: Client,
    samples: Mutex<VecDeque<Sample>>,
}

impl Activity {
    pub fn new(client: &Client) -> Self {
        Self {
            client: client.clone(),
            samples: Mutex::default(),
            progress_times: Mutex::default(),
        }
    }

    /// The samples in time order, without the oldest and the newest, which may lack blocks.
    pub fn list_samples(&self) -> Vec<Sample> {
        let mut samples = self.samples.lock().clone();
        samples.pop_front();
        samples.pop_back();
        samples.into()
    }

    /// Fails if the master chain or every shard has stalled. One stalled shard must not make a load
    /// balancer remove all gateways.
    pub fn check_progress(&self) -> Result<(), String> {
        let times = self.progress_times.lock();
        for (time, block) in [
            (times.master, "master block"),
            (times.any_shard, "block of any shard"),
        ] {
            if time.is_none_or(|time| time.elapsed() > STALL_TIMEOUT) {
                return Err(format!(
                    "no new final {block} was seen within {STALL_TIMEOUT:?}"
                ));
            }
        }
        Ok(())
    }

    fn record_progress(&self, previous: &MasterSummary, current: &MasterSummary) {
        let mut times = self.progress_times.lock();
        times.master = Some(Instant::now());
        let mut shards = previous.shards.iter().zip(&current.shards);
        if shards.any(|(before, after)| after.height > before.height) {
            times.any_shard = times.master;
        }
    }

    pub async fn record_samples(&self) {
        let mut receiver = self.client.watch_routing();
        let mut previous = receiver.borrow_and_update().clone();
        while receiver.changed().await.is_ok() {
            let current = receiver.borrow_and_update().clone();
            if let (Some(previous), Some(current)) = (&previous, &current) {
                self.record_progress(previous, current);
                add_blocks(
                    &mut self.samples.lock(),
                    previous,
                    current,
                    self.client.get_time_ms(),
                );
            }
            previous = current;
        }
    }
}

/// A summary shows only each shard's newest block; one skipped block is counted as equal to it.
/// More, as after a pause of this process, belong to earlier intervals.
fn add_blocks(
    samples: &mut VecDeque<Sample>,
    previous: &MasterSummary,
    current: &MasterSummary,
    now_ms: u64,
) {
    for (before, shard) in previous.shards.iter().zip(&current.shards) {
        if shard.height <= before.height {
            continue;
        }
        let time_ms = shard.chain_time_ms - shard.chain_time_ms % SAMPLE_INTERVAL_MS;
        let index = samples.partition_point(|sample| sample.time_ms < time_ms);
        if samples
            .get(index)
            .is_none_or(|sample| sample.time_ms != time_ms)
        {
            samples.insert(
                index,
                Sample {
                    time_ms,
                    ..Sample::default()
                },
            );
        }
        let sample = &mut samples[index];
        let weight = (shard.height - before.height)
            .min(1 + (shard.chain_time_ms - time_ms) / TICK_MS) as f64
            * 1000.0
            / SAMPLE_INTERVAL_MS as f64;
        let payment_count = f64::from(shard.external_count);
        sample.payments_per_s += weight * payment_count;
        sample.messages_per_s += weight * (payment_count + f64::from(shard.internal_count));
        let finality_ms = now_ms.saturating_sub(shard.chain_time_ms);
        sample.block_count += 1;
        sample.mean_finality_ms +=
            (finality_ms as f64 - sample.mean_finality_ms) / f64::from(sample.block_count);
        sample.max_finality_ms = sample.max_finality_ms.max(finality_ms);
    }
    samples.drain(..samples.len().saturating_sub(MAX_SAMPLES));
}
