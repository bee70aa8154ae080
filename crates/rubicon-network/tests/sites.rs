//! The bytes that relay trees send between sites, and from each recipient.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rubicon_network::simulated::{Fabric, LinkConditions};
use rubicon_network::{Channel, Lane, Network};
use rubicon_runtime::{Runtime, SimulatedContext, SimulatedProcess, simulate};
use rubicon_types::{NodeEntry, NodeId, PublicKey, Role, TICK_MS, Topology};

const OWNER_COUNT: usize = 30;
const BATCH_BYTES: usize = 20_000;
const WORLD_MS: [[u64; 5]; 5] = [
    [2, 65, 90, 150, 115],
    [65, 2, 145, 100, 175],
    [90, 145, 2, 225, 205],
    [150, 100, 225, 2, 260],
    [115, 175, 205, 260, 2],
];

/// Owners that each multicast a batch per tick to every verifier. Node N is in site N modulo `site_count`.
struct Chain {
    fabric: Fabric,
    runtime: Runtime,
    site_count: usize,
    owners: Vec<Network>,
    verifiers: Vec<(NodeId, SimulatedProcess)>,
    delivery_count: Arc<AtomicUsize>,
}

#[derive(Debug)]
struct Measurement {
    /// The copies of a batch that reach each site from other sites.
    crossing_counts: Vec<f64>,
    /// The bytes of the busiest verifier, as a multiple of the median of those that sent any.
    peak_ratio: f64,
    delivery_count: usize,
}

impl Chain {
    async fn start(context: &SimulatedContext, site_count: usize, verifier_count: usize) -> Self {
        let create_entry = |index: usize| NodeEntry {
            site: Some((index % site_count).to_string()),
            ..NodeEntry::new(
                String::new(),
                Role::Collator { index: 0 },
                PublicKey([0; 32]),
            )
        };
        let node_count = OWNER_COUNT + verifier_count;
        let fabric =
            Fabric::for_topology(&Topology::new((0..node_count).map(create_entry).collect()));
        fabric.set_site_round_trips_ms(WORLD_MS.map(Vec::from).into());
        let mut chain = Self {
            fabric,
            runtime: SimulatedProcess::start(context).runtime(),
            site_count,
            owners: Vec::new(),
            verifiers: Vec::new(),
            delivery_count: Arc::default(),
        };
        for id in (0..node_count as u16).map(NodeId) {
            let process = SimulatedProcess::start(context);
            chain.fabric.set_site(id, id.index() % site_count);
            let network = chain.fabric.start_node(&process.runtime(), id);
            if id.index() < OWNER_COUNT {
                chain.owners.push(network);
                continue;
            }
            let (mut inbox, count) = (
                network.register(Channel::Batch),
                chain.delivery_count.clone(),
            );
            process.runtime().spawn("verifier", async move {
                while inbox.recv().await.is_some() {
                    count.fetch_add(1, Ordering::Relaxed);
                }
            });
            chain.verifiers.push((id, process));
        }
        for owner in &chain.owners {
            (chain.verifiers.iter()).for_each(|(id, _)| owner.connect(*id, Lane::Bulk));
        }
        chain.runtime.sleep(Duration::from_secs(1)).await;
        chain.measure_ticks(4).await;
        chain
    }

    fn count_inbound_bytes(&self, site: usize) -> u64 {
        let sources = (0..self.site_count).filter(|source| *source != site);
        sources
            .map(|source| self.fabric.get_site_bytes(source, site))
            .sum()
    }

    async fn measure_ticks(&self, tick_count: usize) -> Measurement {
        let recipients = Vec::from_iter(self.verifiers.iter().map(|(id, _)| *id));
        let read_counters = || {
            let sent = recipients.iter().map(|id| self.fabric.get_sent_bytes(*id));
            let inbound = (0..self.site_count).map(|site| self.count_inbound_bytes(site));
            Vec::from_iter(inbound.chain(sent))
        };
        let before = read_counters();
        for _ in 0..tick_count {
            for owner in &self.owners {
                owner.multicast(&recipients, Channel::Batch, vec![0; BATCH_BYTES].into());
            }
            self.runtime.sleep(Duration::from_millis(TICK_MS)).await;
        }
        self.runtime.sleep(Duration::from_secs(3)).await;
        let mut inbound = Vec::from_iter(
            (read_counters().iter().zip(before)).map(|(after, before)| (after - before) as f64),
        );
        let mut sent = inbound.split_off(self.site_count);
        sent.retain(|bytes| *bytes > 0.0);
        sent.sort_by(f64::total_cmp);
        let remote_owner_count = (OWNER_COUNT - OWNER_COUNT / self.site_count).max(1);
        let batch_bytes = (tick_count * remote_owner_count * BATCH_BYTES) as f64;
        Measurement {
            crossing_counts: (inbound
                .iter()
                .map(|bytes| (10.0 * bytes / batch_bytes).round() / 10.0))
            .collect(),
            peak_ratio: sent[sent.len() - 1] / sent[sent.len() / 2],
            delivery_count: self.delivery_count.swap(0, Ordering::Relaxed),
        }
    }
}

const TICK_COUNT: usize = 16;

#[track_caller]
fn check_measurement(name: &str, measurement: &Measurement, live_count: usize) {
    println!("{name}: {measurement:.2?}");
    assert_eq!(
        measurement.delivery_count,
        TICK_COUNT * OWNER_COUNT * live_count
    );
    // Envelopes and acknowledgements add up to a tenth.
    assert!(
        measurement
            .crossing_counts
            .iter()
            .all(|count| *count <= 3.3)
    );
    assert!(measurement.peak_ratio <= 1.5);
}

#[test]
fn batch_crosses_to_each_site_at_most_three_times_and_relays_share_the_load() {
    for (site_count, verifier_count) in [(5, 150), (5, 40), (2, 150), (2, 10)] {
        simulate(1, |context| async move {
            let chain = Chain::start(&context, site_count, verifier_count).await;
            let name = format!("{verifier_count} verifiers in {site_count} sites");
            check_measurement(
                &name,
                &chain.measure_ticks(TICK_COUNT).await,
                verifier_count,
            );
        });
    }
}

#[test]
fn load_of_dead_and_slow_relays_spreads_over_their_groups() {
    simulate(2, |context| async move {
        let chain = Chain::start(&context, 1, 150).await;
        let conditions = LinkConditions {
            latency: Duration::from_millis(40),
            ..LinkConditions::default()
        };
        for (index, (id, process)) in chain.verifiers.iter().enumerate() {
            match index % 15 {
                0 => process.kill(),
                1 => (0..OWNER_COUNT as u16).for_each(|owner| {
                    chain
                        .fabric
                        .set_link_conditions(NodeId(owner), *id, conditions)
                }),
                _ => {}
            }
        }
        chain.measure_ticks(TICK_COUNT).await;
        check_measurement(
            "10 dead, 10 slow",
            &chain.measure_ticks(TICK_COUNT).await,
            140,
        );
    });
}

#[test]
fn lost_site_delays_no_other_and_gets_no_flood_when_it_returns() {
    simulate(3, |context| async move {
        let chain = Chain::start(&context, 5, 150).await;
        let set_paused = |is_paused| {
            (chain.verifiers.iter().filter(|(id, _)| id.index() % 5 == 0))
                .for_each(|(_, process)| process.set_paused(is_paused))
        };
        set_paused(true);
        let measurement = chain.measure_ticks(TICK_COUNT).await;
        println!("site fails: {measurement:.2?}");
        assert_eq!(measurement.delivery_count, TICK_COUNT * OWNER_COUNT * 120);
        // Each owner finds each of the 30 lost relays silent once.
        assert!(measurement.crossing_counts[0] <= 3.3 + 30.0 / TICK_COUNT as f64);
        check_measurement("site lost", &chain.measure_ticks(TICK_COUNT).await, 120);
        let resume = async {
            chain.runtime.sleep(Duration::from_secs(5)).await;
            set_paused(false);
        };
        let (measurement, ()) = futures::join!(chain.measure_ticks(TICK_COUNT), resume);
        println!("site returns: {measurement:.2?}");
        assert!(measurement.crossing_counts[0] <= 3.3);
        check_measurement("site back", &chain.measure_ticks(TICK_COUNT).await, 150);
    });
}
