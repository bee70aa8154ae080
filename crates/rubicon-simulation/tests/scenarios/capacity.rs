//! Blocks stay within what the verifiers' cores can check and execute in a tick.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rubicon_client::proto::{PaymentStatus, Reason};
use rubicon_ledger::{Action, PaymentContent, Recipient};
use rubicon_replica::protocol::Request;
use rubicon_runtime::SimulatedCpu;
use rubicon_simulation::{ChainParameters, Cluster, Fault, run_scenario};
use rubicon_types::{Limits, NodeId, ShardId, TICK_MS};

use crate::{SOURCE, byzantine::decode_request};

const SHARD_COUNT: u8 = 8;
/// The work of a payment's signature, debit and credit.
const PAYMENT_WORK: u64 = 74;
/// A process does a two-hundredth of a real core's work, so that few payments overload it.
const WORK_PER_MS: u64 = 50;
const CAPACITY_PER_S: u64 = WORK_PER_MS * 1000 / PAYMENT_WORK;
const SUBMIT_INTERVAL_MS: u64 = 23;

/// The processes assume that they have `nominal_percent` of their real speed.
pub fn create_parameters(nominal_percent: u64) -> ChainParameters {
    ChainParameters {
        shard_count: SHARD_COUNT,
        limits: Limits {
            max_block_work: 50_000,
            max_external_work: 25_000,
            reserved_range_work: 12_500,
            ..Limits::default()
        },
        cpu: SimulatedCpu {
            core_count: 1,
            work_per_ms: WORK_PER_MS,
            nominal_work_per_ms: WORK_PER_MS * nominal_percent / 100,
        },
        ..ChainParameters::default()
    }
}

/// Payments from every shard at a fixed rate, whatever the answers.
#[derive(Clone, Copy, Default)]
pub struct Load {
    /// The rate to all shards but shard 0, in percent of the capacity.
    pub ordinary_percent: u64,
    /// The rate to shard 0. These payments share their sessions with the ordinary ones.
    pub flood_percent: u64,
    /// The share of the ordinary payments that go to shard 1 in addition.
    pub skew_percent: u64,
    /// The payments of this much earlier time are submitted at the start.
    pub backlog_ms: u64,
    pub duration_ms: u64,
}

/// The answers to the ordinary payments.
#[derive(Default)]
pub struct Answers {
    unanswered_count: u64,
    /// From submission to the final debit. The credit takes one more tick.
    pub latencies_ms: Vec<u64>,
    pub refusals: Vec<Reason>,
}

impl Answers {
    pub fn compute_p99_ms(&mut self) -> u64 {
        self.latencies_ms.sort_unstable();
        self.latencies_ms[self.latencies_ms.len() * 99 / 100]
    }
}

pub async fn run_load(cluster: &Cluster, load: Load) -> Answers {
    let answers = Arc::new(Mutex::new(Answers::default()));
    let shards = (cluster.chain.list_shards().into_iter())
        .map(|shard| submit_load(cluster, shard, load, &answers));
    futures::future::join_all(shards).await;
    let is_complete = || answers.lock().unanswered_count == 0;
    (cluster.wait_until("every payment is answered", 20_000, is_complete)).await;
    std::mem::take(&mut answers.lock())
}

async fn submit_load(cluster: &Cluster, shard: ShardId, load: Load, answers: &Arc<Mutex<Answers>>) {
    let admission = crate::admission::get_shard_admission(cluster, shard);
    let (mut sender, mut receiver) = admission.open_session(100).await.unwrap();
    // The submission time of each ordinary payment, by index.
    let submitted = Arc::new(Mutex::new(Vec::<Option<u64>>::new()));
    let (times_ms, collected, runtime) =
        (submitted.clone(), answers.clone(), cluster.runtime.clone());
    cluster.runtime.spawn("collect_results", async move {
        while let Ok(Some(batch)) = receiver.receive_results().await {
            let mut answers = collected.lock();
            answers.unanswered_count -= batch.results.len() as u64;
            for result in batch.results {
                match (times_ms.lock()[result.index as usize], result.status()) {
                    (Some(at_ms), PaymentStatus::Debited) => {
                        answers.latencies_ms.push(runtime.now_ms() - at_ms)
                    }
                    (Some(_), _) => answers.refusals.push(result.reason()),
                    (None, _) => {}
                }
            }
        }
    });
    let shard_count = u64::from(cluster.chain.parameters.shard_count);
    let total_percent = load.ordinary_percent + load.flood_percent;
    for elapsed_ms in (0..load.duration_ms).step_by(SUBMIT_INTERVAL_MS as usize) {
        let due_count = (load.backlog_ms + elapsed_ms) * CAPACITY_PER_S * total_percent
            / (100_000 * shard_count);
        let sequences = submitted.lock().len() as u64..due_count;
        let create_payment = |sequence| {
            let draw_below = |bound| cluster.runtime.random_u64() % bound;
            let is_ordinary = draw_below(total_percent) < load.ordinary_percent;
            submitted
                .lock()
                .push(is_ordinary.then(|| cluster.runtime.now_ms()));
            answers.lock().unanswered_count += 1;
            let destination =
                match is_ordinary && load.skew_percent > 0 && draw_below(100) < load.skew_percent {
                    true => 1,
                    false => u8::from(is_ordinary) * (1 + draw_below(shard_count - 1) as u8),
                };
            let address =
                (cluster.chain).get_address(ShardId(destination), 1 + draw_below(15) as usize);
            let key = &cluster.chain.accounts[shard.index()][1 + draw_below(15) as usize];
            let content = PaymentContent {
                sender: key.address(),
                sequence,
                allow_gaps: true,
                uses_key_sequence: false,
                nonce: None,
                max_fee: None,
                expires_at_ms: cluster.runtime.now_ms() + 60_000,
                reference: Vec::new(),
                action: Action::Transfers(vec![Recipient { address, amount: 1 }]),
            };
            cluster.sign_content(&content, key).as_bytes().clone()
        };
        sender
            .submit_payments(sequences.map(create_payment).collect())
            .await
            .unwrap();
        cluster.sleep_ms(SUBMIT_INTERVAL_MS).await;
    }
}

/// The longest interval between two blocks of a shard, and the payments per second, in the blocks of
/// the `duration_ms` after `start_ms`.
pub fn measure_blocks(cluster: &Cluster, start_ms: u64, duration_ms: u64) -> (u64, u64) {
    let (mut max_interval_ms, mut payment_count) = (0, 0);
    for shard in (0..SHARD_COUNT).map(ShardId) {
        let blocks = cluster.history.list_blocks(shard);
        for pair in blocks.windows(2) {
            let (parent, header) = (&pair[0].block.header, &pair[1].block.header);
            if (start_ms..start_ms + duration_ms).contains(&parent.chain_time_ms) {
                max_interval_ms = max_interval_ms.max(header.chain_time_ms - parent.chain_time_ms);
                payment_count += u64::from(header.external_count);
            }
        }
    }
    (max_interval_ms, payment_count * 1000 / duration_ms)
}

#[test]
fn step_from_idle_to_three_quarters_of_the_capacity_is_not_throttled() {
    run_scenario(1, create_parameters(100), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let load = Load {
            ordinary_percent: 75,
            duration_ms: 8 * TICK_MS,
            ..Load::default()
        };
        let mut answers = run_load(cluster, load).await;
        assert_eq!(answers.refusals, []);
        let p99_ms = answers.compute_p99_ms();
        assert!(p99_ms < 900, "p99 of the debits is {p99_ms} ms");
    });
}

/// If all shards flush at the same times, the p99 is 750 ms.
#[test]
fn load_near_the_capacity_leaves_little_work_for_after_the_tick() {
    for seed in 1..4 {
        run_scenario(seed, create_parameters(100), async |cluster| {
            cluster.wait_for_blocks(4, 10_000).await;
            let load = Load {
                ordinary_percent: 85,
                duration_ms: 16 * TICK_MS,
                ..Load::default()
            };
            let mut answers = run_load(cluster, load).await;
            assert_eq!(answers.refusals, []);
            let p99_ms = answers.compute_p99_ms();
            assert!(p99_ms < 700, "p99 of the debits is {p99_ms} ms");
        });
    }
}

/// Ordinary traffic gets 95% of the capacity, and the flood at least 0.8 of that.
#[test]
fn flood_into_one_shard_gets_the_capacity_that_other_payments_leave() {
    for seed in 1..4 {
        run_scenario(seed, create_parameters(100), async |cluster| {
            cluster.wait_for_blocks(4, 10_000).await;
            let start_ms = cluster.runtime.now_ms();
            let load = Load {
                ordinary_percent: 2,
                flood_percent: 200,
                duration_ms: 50 * TICK_MS,
                ..Load::default()
            };
            assert_eq!(run_load(cluster, load).await.refusals, []);
            let (_, rate) = measure_blocks(cluster, start_ms + 20 * TICK_MS, 30 * TICK_MS);
            assert!(rate * 100 >= CAPACITY_PER_S * 76, "{rate} payments/s");
        });
    }
}

#[test]
fn overload_keeps_the_cadence_and_the_throughput_whatever_the_nominal_speed() {
    for (nominal_percent, ordinary_percent) in [(100, 200), (50, 200), (400, 600)] {
        run_scenario(1, create_parameters(nominal_percent), async |cluster| {
            cluster.wait_for_blocks(4, 10_000).await;
            let (start_ms, duration_ms) = (cluster.runtime.now_ms(), 12 * TICK_MS);
            let load = Load {
                ordinary_percent,
                duration_ms: duration_ms * 110 / ordinary_percent,
                ..Load::default()
            };
            let answers = run_load(cluster, load).await;
            let (max_interval_ms, rate) = measure_blocks(cluster, start_ms, duration_ms);
            assert!(!answers.refusals.contains(&Reason::DestinationCongested));
            assert_eq!(max_interval_ms, TICK_MS);
            assert!(
                rate * 100 >= CAPACITY_PER_S * 85,
                "{rate} payments/s at {nominal_percent}% nominal speed"
            );
        });
    }
}

#[test]
fn flood_into_one_shard_is_shed_and_spares_other_payments() {
    run_scenario(1, create_parameters(100), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let (start_ms, duration_ms) = (cluster.runtime.now_ms(), 30 * TICK_MS);
        let mut answers = run_load(
            cluster,
            Load {
                ordinary_percent: 30,
                flood_percent: 150,
                duration_ms,
                ..Load::default()
            },
        )
        .await;
        assert_eq!(measure_blocks(cluster, start_ms, duration_ms).0, TICK_MS);
        assert_eq!(answers.refusals, []);
        let p99_ms = answers.compute_p99_ms();
        assert!(
            p99_ms + TICK_MS <= 2_000,
            "p99 of the debits is {p99_ms} ms"
        );
    });
}

/// Each owner could admit several blocks of this flood before its grant falls.
#[test]
fn heavy_flood_into_one_shard_spares_other_payments() {
    run_scenario(1, create_parameters(100), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let load = Load {
            ordinary_percent: 50,
            flood_percent: 1_000,
            duration_ms: 10 * TICK_MS,
            ..Load::default()
        };
        let p99_ms = run_load(cluster, load).await.compute_p99_ms();
        assert!(
            p99_ms + TICK_MS <= 2_000,
            "a flood into one shard delays unrelated debits to a p99 of {p99_ms} ms"
        );
    });
}

/// Other payments share the flood's connections and senders.
#[test]
fn long_flood_into_one_shard_gets_no_other_payment_refused() {
    run_scenario(1, create_parameters(100), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let load = Load {
            ordinary_percent: 80,
            flood_percent: 300,
            duration_ms: 55 * TICK_MS,
            ..Load::default()
        };
        let mut answers = run_load(cluster, load).await;
        assert_eq!(answers.refusals, []);
        let p99_ms = answers.compute_p99_ms();
        assert!(
            p99_ms + TICK_MS <= 2_000,
            "p99 of the debits is {p99_ms} ms"
        );
    });
}

#[test]
fn burst_of_costly_credits_spares_other_payments() {
    let mut parameters = create_parameters(100);
    (parameters.execution_rounds, parameters.limits) = (400, Limits::default());
    parameters.cpu.work_per_ms *= 10;
    parameters.cpu.nominal_work_per_ms *= 10;
    let measure_p99_ms = |burst_count| {
        let mut p99_ms = 0;
        run_scenario(1, parameters.clone(), async |cluster| {
            cluster.wait_for_blocks(4, 10_000).await;
            let load = Load {
                ordinary_percent: 10,
                duration_ms: 12 * TICK_MS,
                ..Load::default()
            };
            let submit_burst = async {
                cluster.sleep_ms(1_000).await;
                let recipients = [cluster.chain.get_address(SOURCE, 0); 250];
                for shard in cluster.chain.list_shards().repeat(burst_count) {
                    cluster.submit_payment(shard, &recipients, 1);
                }
            };
            let (mut answers, ()) = futures::join!(run_load(cluster, load), submit_burst);
            p99_ms = answers.compute_p99_ms();
        });
        p99_ms
    };
    assert!(measure_p99_ms(0) < 900);
    let p99_ms = measure_p99_ms(4);
    assert!(
        p99_ms < 900,
        "a burst of costly credits delays unrelated debits to a p99 of {p99_ms} ms"
    );
}

#[test]
fn backlog_after_a_stall_is_not_refused() {
    run_scenario(1, create_parameters(100), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let stall_network = async {
            cluster.sleep_ms(3 * TICK_MS).await;
            cluster.set_filter(|_| None);
            cluster.sleep_ms(4_000).await;
            cluster.clear_filter();
        };
        let load = Load {
            ordinary_percent: 40,
            duration_ms: 20 * TICK_MS,
            ..Load::default()
        };
        let (answers, ()) = futures::join!(run_load(cluster, load), stall_network);
        assert_eq!(answers.refusals, []);
    });
}

#[test]
fn skewed_backlog_after_a_power_loss_of_every_node_is_not_refused() {
    let parameters = ChainParameters {
        shard_count: 32,
        ..create_parameters(100)
    };
    run_scenario(4, parameters, async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let nodes = cluster.chain.list_nodes();
        cluster.inject_fault(&nodes, Fault::PowerLoss, 12_000).await;
        let is_ready = |id: &NodeId| cluster.get_node(*id).is_some_and(|node| node.is_ready());
        let deadline_ms = cluster.get_elapsed_ms() + 10_000;
        while !nodes.iter().all(is_ready) {
            assert!(cluster.get_elapsed_ms() < deadline_ms);
            cluster.sleep_ms(1).await;
        }
        // No grant covers this delay, so several blocks of debits become final together.
        let delay_votes = async {
            for delay in [700, 150].map(Duration::from_millis) {
                for node in cluster.chain.list_verifiers(ShardId(0)) {
                    cluster.get_disk(node).set_sync_delay(delay..=delay);
                }
                cluster.sleep_ms(3 * TICK_MS).await;
            }
        };
        let load = Load {
            ordinary_percent: 35,
            skew_percent: 5,
            backlog_ms: 13_000,
            duration_ms: 25 * TICK_MS,
            ..Load::default()
        };
        let (answers, ()) = futures::join!(run_load(cluster, load), delay_votes);
        assert_eq!(answers.refusals, []);
    });
}

/// The most final blocks that a shard of `node` lacks, and the most that it has not voted for.
fn measure_lags(cluster: &Cluster, node: NodeId) -> (u64, u64) {
    let mut lags = (0, 0);
    for replica in cluster.get_node(node).unwrap().replicas.handles() {
        let height = cluster.get_height(replica.shard());
        let status = replica.watch_status().borrow().clone();
        lags.0 = height.saturating_sub(status.final_height).max(lags.0);
        lags.1 = height.saturating_sub(status.voted_height).max(lags.1);
    }
    lags
}

#[test]
fn verifier_at_a_quarter_of_the_speed_follows_the_chain_and_votes_again() {
    let parameters = create_parameters(100);
    let cpu = parameters.cpu;
    run_scenario(1, parameters, async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let node = cluster.chain.list_verifiers(ShardId(0))[3];
        cluster.set_cpu(
            node,
            SimulatedCpu {
                work_per_ms: WORK_PER_MS / 4,
                ..cpu
            },
        );
        let load = Load {
            ordinary_percent: 70,
            duration_ms: 36 * TICK_MS,
            ..Load::default()
        };
        let watch_lags = async {
            for _ in 0..26 {
                cluster.sleep_ms(TICK_MS).await;
                let (lag, _) = measure_lags(cluster, node);
                assert!(lag <= 8, "the slow verifier lacks {lag} blocks");
            }
            cluster.set_cpu(node, cpu);
            let is_voting = || measure_lags(cluster, node).1 == 0;
            (cluster.wait_until("the verifier votes on every shard", 5_000, is_voting)).await;
        };
        let (answers, ()) = futures::join!(run_load(cluster, load), watch_lags);
        assert_eq!(answers.refusals, []);
        assert_eq!(cluster.get_event_count("installed a snapshot"), 0);
    });
}

#[test]
fn returning_verifier_takes_one_snapshot_and_two_slice_requests_per_shard() {
    run_scenario(1, create_parameters(100), async |cluster| {
        let node = cluster.chain.list_verifiers(ShardId(0))[3];
        cluster.start_fault(&[node], Fault::Kill, 75 * TICK_MS);
        cluster.sleep_ms(70 * TICK_MS).await;
        let mut request_count = 0;
        cluster.set_filter(move |delivery| {
            // A shard's first blocks read slices of the blocks that the snapshots replaced.
            if let Some(Request::Slices { .. }) = decode_request(&delivery) {
                request_count += u8::from(delivery.origin == node);
                assert!(request_count <= 2 * SHARD_COUNT);
            }
            Some(delivery.payload)
        });
        let load = Load {
            ordinary_percent: 60,
            duration_ms: 16 * TICK_MS,
            ..Load::default()
        };
        let watch_votes = async {
            cluster.sleep_ms(10 * TICK_MS).await;
            for _ in 0..5 {
                cluster.sleep_ms(TICK_MS).await;
                assert_eq!(measure_lags(cluster, node), (0, 0));
            }
        };
        let (answers, ()) = futures::join!(run_load(cluster, load), watch_votes);
        assert_eq!(answers.refusals, []);
        assert_eq!(
            cluster.get_event_count("installed a snapshot"),
            u64::from(SHARD_COUNT)
        );
        cluster.clear_filter();
    });
}
