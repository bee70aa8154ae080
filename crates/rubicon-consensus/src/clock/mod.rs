//! Sets the process's chain clock from the validators', and keeps it near theirs.
//!
//! Until it is set, the clock counts from the last final block's time, so setting it never moves
//! it far backward, and the process neither proposes nor votes for a block.
//! `journal/decisions/consensus/chain-clock.md` describes the rules.

mod record;
mod rules;
mod running;

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rubicon_master::{TIMING, compute_quorum};
use rubicon_network::{Channel, Requests};
use rubicon_runtime::Runtime;
use rubicon_store::{Location, RecordKey, Store};
use rubicon_types::{NodeId, Role, StartReason, decode, encode};

use crate::{chain::Chain, committed::CommittedChain, machine::Event, refresh::has_recent_head};
pub use record::ClockRecord;
use rules::{LocalTimes, RunningClocks, Sample, TOLERANCE_US};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const START_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// How long a follower waits for one validator before it asks all of them.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a starting process waits after a query in which the validators disagreed.
const DISAGREEMENT_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// How long a query waits for the remaining validators once its responses suffice.
const GRACE_PERIOD: Duration = Duration::from_millis(100);

/// A process's chain clock if `is_set`, and otherwise the time that a validator proposes to start at.
#[derive(BorshSerialize, BorshDeserialize)]
struct Reading {
    is_set: bool,
    time_us: u64,
}

struct Clock {
    chain: Arc<Chain>,
    runtime: Runtime,
    store: Option<Store>,
    boot_id: Option<u128>,
    previous_record: Option<ClockRecord>,
    /// `None` until a validator that has rebooted knows which processes kept running.
    running_clocks: Mutex<Option<RunningClocks>>,
}

/// Rewinds the chain clock to the head's time, at the start of a run. Returns the previous run's
/// record.
pub(crate) async fn rewind_clock(
    chain: &CommittedChain,
    records: &[(RecordKey, Location)],
) -> Option<ClockRecord> {
    let runtime = &chain.runtime;
    runtime.adjust_clock(subtract_us(get_head_time_us(chain), runtime.now_us()));
    ClockRecord::read_last(chain.store.as_ref()?, records).await
}

/// Starts the tasks that set, adjust and serve the chain clock in the epoch of `chain`.
pub(crate) fn start_clock(chain: &Arc<Chain>, previous_record: Option<ClockRecord>) {
    let runtime = &chain.node.runtime;
    let clock = Arc::new(Clock {
        chain: Arc::clone(chain),
        runtime: runtime.clone(),
        store: chain.store.clone(),
        boot_id: runtime.read_boot_id(),
        previous_record,
        running_clocks: Mutex::new(None),
    });
    if clock.is_validator() && clock.read_previous_clock_us().is_none() && chain.get_height() > 0 {
        runtime.spawn("clock_poll", Arc::clone(&clock).poll_running_clocks());
    } else {
        *clock.running_clocks.lock() = Some(RunningClocks::default());
    }
    let requests = chain.node.network.serve(Channel::Clock);
    runtime.spawn("clock_serve", Arc::clone(&clock).serve_requests(requests));
    runtime.spawn("clock", async move {
        if !clock.chain.is_clock_set() {
            clock.set_from_validators().await;
        }
        clock.track_validators().await;
    });
}

fn subtract_us(left_us: u64, right_us: u64) -> i64 {
    let convert = |time_us| i64::try_from(time_us).unwrap_or(i64::MAX);
    convert(left_us) - convert(right_us)
}

fn get_head_time_us(chain: &CommittedChain) -> u64 {
    chain.get_head().state.time_ms.saturating_mul(1000)
}

impl Clock {
    fn is_validator(&self) -> bool {
        self.chain.node.members.local_validator.is_some()
    }

    fn count_validators(&self) -> usize {
        self.chain.node.members.validator_nodes.len()
    }

    fn read_local_times(&self) -> LocalTimes {
        // The daemon may step the wall clock at any time, so its status is read first.
        let is_unsynchronized =
            self.had_time_daemon() && !self.runtime.is_wall_clock_synchronized();
        let (runtime, now_us) = (&self.runtime, self.runtime.now_us());
        let head_time_us = get_head_time_us(&self.chain);
        let wall_clock_us = subtract_us(runtime.read_wall_clock_us(), now_us);
        let lead_us = self.previous_record.map(|record| record.lead_us);
        let running = self.running_clocks.lock().clone().unwrap_or_default();
        // The record may be from a backup, and a recovery's plan judges expiry by the wall clock.
        let min_previous_us = if self.is_recovering() {
            wall_clock_us
        } else {
            i64::MIN
        };
        LocalTimes {
            wall_clock_us,
            previous_clock_us: (self.read_previous_clock_us())
                .or_else(|| running.select_clock_us(wall_clock_us, lead_us))
                .map(|offset_us| offset_us.max(min_previous_us)),
            collator_clock_us: running.collator_us,
            last_block_us: (head_time_us > 0).then(|| subtract_us(head_time_us, now_us)),
            is_confirmed: self.is_confirmed(),
            // Another validator's or a collator's agreement is no proof, because it may be Byzantine.
            awaits_synchronization: is_unsynchronized
                && (self.read_previous_clock_us().or(running.verifier_us)).is_none(),
        }
    }

    fn is_confirmed(&self) -> bool {
        self.store.as_ref().is_some_and(Store::is_clock_confirmed)
    }

    /// The kernel's status is the same before a daemon's first answer and without a daemon. Only
    /// earlier runs tell the two apart. A confirmation makes the process forget them.
    fn had_time_daemon(&self) -> bool {
        (self.previous_record).is_some_and(|record| record.has_time_daemon) && !self.is_confirmed()
    }

    /// Whether the head precedes the first block of a recovery's epoch.
    fn is_recovering(&self) -> bool {
        let head_epoch = self.chain.get_head().state.config.epoch;
        (self
            .chain
            .node
            .members
            .finality
            .iter_starts_after(head_epoch))
        .any(|approved| approved.start.reason == StartReason::Recovery)
    }

    /// The offset of the previous run's chain clock, if that run was in this boot.
    fn read_previous_clock_us(&self) -> Option<i64> {
        let record =
            (self.previous_record).filter(|record| Some(record.boot_id) == self.boot_id)?;
        Some(record.boot_time_us.saturating_sub(self.get_boot_time_us()))
    }

    fn get_boot_time_us(&self) -> i64 {
        subtract_us(self.runtime.now_us(), self.runtime.read_boot_clock_us())
    }

    async fn serve_requests(self: Arc<Self>, mut requests: Requests) {
        while let Some((_, _, responder)) = requests.recv().await {
            let (is_set, now_us) = (self.chain.is_clock_set(), self.runtime.now_us());
            let offset_us = match is_set {
                true => Some(0),
                false if !self.is_validator() || self.running_clocks.lock().is_none() => None,
                false => self.read_local_times().propose_offset_us(),
            };
            let reading = offset_us.map(|offset_us| Reading {
                is_set,
                time_us: now_us.saturating_add_signed(offset_us),
            });
            responder.respond(encode(&reading).into());
        }
    }

    async fn request_sample(&self, validator: u16) -> Option<Sample> {
        (self.request_process_sample(self.chain.node.members.get_node(validator))).await
    }

    async fn request_process_sample(&self, peer: NodeId) -> Option<Sample> {
        let (network, sent_at_us) = (&self.chain.node.network, self.runtime.now_us());
        let response = network.request(
            peer,
            Channel::Clock,
            Bytes::new(),
            Duration::from_millis(TIMING.query_timeout_ms),
        );
        let reading = decode::<Option<Reading>>(&response.await.ok()?).ok()??;
        let now_us = self.runtime.now_us();
        Some(Sample {
            is_set: reading.is_set,
            offset_us: subtract_us(reading.time_us, now_us),
            round_trip_us: subtract_us(now_us, sent_at_us).max(0),
        })
    }

    /// Calls `request` for every validator, until all have ended, or a quorum has responded and
    /// `choose` has a result.
    async fn collect_samples<F: Future<Output = Option<Sample>>>(
        &self,
        request: impl Fn(u16) -> F,
        choose: impl Fn(&[Sample]) -> Option<i64>,
    ) -> Vec<Sample> {
        let validators = 0..self.count_validators() as u16;
        let mut requests: FuturesUnordered<_> = validators.map(request).collect();
        let mut samples = Vec::new();
        while (samples.len() < compute_quorum(self.count_validators())
            || choose(&samples).is_none())
            && let Some(sample) = requests.next().await
        {
            samples.extend(sample);
        }
        let collect_remaining = async {
            while let Some(sample) = requests.next().await {
                samples.extend(sample);
            }
        };
        self.runtime.timeout(GRACE_PERIOD, collect_remaining).await;
        samples
    }

    /// Like [`Self::request_sample`], but retries until `query_timeout_ms` has elapsed.
    async fn poll_sample(&self, validator: u16) -> Option<Sample> {
        let retry = async {
            loop {
                match self.request_sample(validator).await {
                    Some(sample) => return sample,
                    None => self.runtime.sleep(START_RETRY_INTERVAL).await,
                }
            }
        };
        self.runtime
            .timeout(Duration::from_millis(TIMING.query_timeout_ms), retry)
            .await
    }

    /// Waits for any validator whose clock is set, and returns the local estimate if they agree.
    /// It saves a follower a connection to every validator.
    async fn confirm_estimate(&self) -> Option<i64> {
        loop {
            self.update_gauges();
            let request = self.request_sample(self.chain.node.select_peer());
            let sample = self.runtime.timeout(CONFIRMATION_TIMEOUT, request).await?;
            if let Some(sample) = sample.filter(|sample| sample.is_set) {
                let estimate_us = self.read_local_times().estimate_offset_us();
                return sample.confirms_offset(estimate_us).then_some(estimate_us);
            }
            self.runtime.sleep(START_RETRY_INTERVAL).await;
        }
    }

    /// Asks every validator, until their responses decide the offset at which to start.
    async fn query_validators(&self) -> i64 {
        let choose = |samples: &[Sample]| {
            let times = self.read_local_times();
            // The first start is confirmed by the genesis, for which nobody has checked a clock.
            let is_confirmed = times.is_confirmed && times.last_block_us.is_some();
            let estimate_us = times.estimate_offset_us();
            rules::choose_start_us(samples, self.count_validators(), estimate_us, is_confirmed)
        };
        loop {
            self.update_gauges();
            let request = |validator| self.poll_sample(validator);
            let samples = self.collect_samples(request, choose).await;
            if let Some(offset_us) = choose(&samples) {
                return offset_us;
            }
            let times = self.read_local_times();
            let estimate_us = times.estimate_offset_us();
            if self.is_validator() && times.awaits_synchronization {
                tracing::warn!(
                    "this host's clock has not been synchronized since its reboot; start its time \
                     daemon, or run `rubicon confirm-clock` if the clock is right"
                );
            } else if let Some(lead_us) = times.compute_collator_lead_us(estimate_us)
                && !times.is_confirmed
            {
                tracing::warn!(
                    collator_lead_s = lead_us / 1_000_000,
                    "the collators' chain clocks are ahead of this host's wall clock; \
                     correct it, or run `rubicon confirm-clock` if it is right"
                );
            } else if self.is_validator() && times.propose_offset_us().is_none() {
                tracing::warn!(
                    gap_s =
                        estimate_us.saturating_sub(times.last_block_us.unwrap_or(0)) / 1_000_000,
                    "the time since the last final block is not within 0 to 3600 s; \
                     correct this host's clock, or run `rubicon confirm-clock` if it is right"
                );
            }
            if samples.len() >= compute_quorum(self.count_validators()) {
                let offsets_ms: Vec<_> = (samples.iter())
                    .map(|sample| sample.offset_us.saturating_sub(times.wall_clock_us) / 1000)
                    .collect();
                tracing::warn!(
                    ?offsets_ms,
                    "no quorum of validators agrees on the time; correct their wall clocks, \
                     or run `rubicon confirm-clock` if those are right"
                );
                self.runtime.sleep(DISAGREEMENT_RETRY_INTERVAL).await;
            }
        }
    }

    async fn set_from_validators(&self) {
        let offset_us = if !self.is_validator()
            && let Some(estimate_us) = self.confirm_estimate().await
        {
            estimate_us
        } else {
            self.query_validators().await
        };
        self.runtime.adjust_clock(self.limit_step_us(offset_us));
        self.chain.mark_clock_set();
        self.chain.node.mailbox.deliver_event(Event::ClockSet).await;
        let wall_clock_offset_ms = self.read_local_times().wall_clock_us / 1000;
        tracing::info!(wall_clock_offset_ms, "chain clock set");
    }

    /// Compares the clock with one validator's each interval, and with all if that one disagrees.
    async fn track_validators(&self) {
        let (mut peer, mut stored) = (self.chain.node.select_peer(), None);
        loop {
            self.update_gauges();
            self.store_record(&mut stored);
            self.runtime.sleep(CHECK_INTERVAL).await;
            // The sides of a partition would otherwise follow their wall clocks apart.
            if has_recent_head(&self.chain) {
                let slew_us = rules::compute_slew_us(self.read_local_times().wall_clock_us);
                self.runtime.adjust_clock(slew_us);
            }
            match self.request_sample(peer).await {
                Some(sample) if sample.confirms_offset(0) && has_recent_head(&self.chain) => {
                    peer = self.select_next_peer(peer);
                    continue;
                }
                // Without blocks the leader stays the same, and its clock may be equally wrong.
                Some(sample) if sample.confirms_offset(0) => {}
                Some(sample) if sample.is_set => self.step_to_quorum().await,
                _ => {}
            }
            peer = self.chain.node.select_peer();
        }
    }

    /// Prefers the leader, which rotates, so that two wrong clocks cannot keep confirming each other.
    /// A validator's other processes spare the leader, and prefer its consensus process.
    fn select_next_peer(&self, fallback_peer: u16) -> u16 {
        let node = &self.chain.node;
        let peer = match node.members.get_role(node.members.local_id) {
            Some(Role::Verifier {
                validator,
                runs_consensus: false,
                ..
            }) => validator,
            _ => self.chain.get_leader(),
        };
        let is_usable =
            node.members.get_node(peer) != node.network.local_id() && node.is_reachable(peer);
        if is_usable { peer } else { fallback_peer }
    }

    async fn step_to_quorum(&self) {
        let choose = |samples: &[Sample]| {
            let wall_clock_us = self.read_local_times().wall_clock_us;
            rules::choose_step_us(samples, self.count_validators(), wall_clock_us)
        };
        let request = |validator| self.request_sample(validator);
        let samples = self.collect_samples(request, choose).await;
        if let Some(step_us) = choose(&samples).filter(|&step_us| step_us != 0) {
            let step_us = self.limit_step_us(step_us);
            tracing::warn!(
                step_ms = step_us / 1000,
                "chain clock stepped to the validators'"
            );
            self.runtime.adjust_clock(step_us);
        }
    }

    /// Keeps the clock from going back to before the last final block, by more than the tolerance.
    fn limit_step_us(&self, step_us: i64) -> i64 {
        let last_block_us = subtract_us(get_head_time_us(&self.chain), self.runtime.now_us());
        step_us.max(last_block_us - TOLERANCE_US)
    }

    /// Appends a record to each new log segment, so that pruning leaves one, and whenever the
    /// clock has moved. `stored` is the last one, with its segment.
    fn store_record(&self, stored: &mut Option<(u64, ClockRecord)>) {
        let (Some(store), Some(boot_id)) = (&self.store, self.boot_id) else {
            return;
        };
        let record = ClockRecord {
            boot_id,
            boot_time_us: self.get_boot_time_us(),
            lead_us: -self.read_local_times().wall_clock_us,
            has_time_daemon: self.runtime.is_wall_clock_synchronized()
                || self.had_time_daemon()
                || stored.is_some_and(|(_, record)| record.has_time_daemon),
        };
        if stored.is_none_or(|(segment, stored)| {
            segment != store.current_segment() || !stored.is_near(&record)
        }) {
            *stored = Some((record.append_to(store).1.segment, record));
        }
    }

    fn update_gauges(&self) {
        let offset_us = self.read_local_times().wall_clock_us;
        metrics::gauge!("rubicon_clock_offset_seconds").set(offset_us as f64 / 1e6);
        metrics::gauge!("rubicon_clock_is_set").set(u8::from(self.chain.is_clock_set()));
    }
}
