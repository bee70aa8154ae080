//! The path from a verifier's stored block to finality at the collators, in simulated hops.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rubicon_consensus::{Submitter, Voter};
use rubicon_master::{CertifiedHeader, OwnerEvent, VoteSigner};
use rubicon_network::{Channel, simulated::LinkConditions};
use rubicon_runtime::{SimulatedContext, simulate};
use rubicon_types::{Header, NodeId, ShardSet, TICK_MS};

use crate::cluster::{Cluster, create_header, derive_key};

const HOP_MS: u64 = 30;
/// Vote, proposal, notarize vote, notarization, finalize vote and finalization. The rest allows
/// for the simulator's scheduling, and is less than a hop.
const MAX_FINALITY_MS: u64 = 7 * HOP_MS - 1;
const SHARD_COUNT: usize = 8;
const TICK_COUNT: usize = 33;

/// Stands in for the replicas of a cluster.
struct Shards {
    cluster: Cluster,
    voters: Vec<Voter>,
    submitters: Vec<Submitter>,
    events: Arc<Mutex<Vec<OwnerEvent>>>,
}

impl Shards {
    async fn start(context: SimulatedContext, validator_count: usize) -> Self {
        let mut cluster = Cluster::with_idle_shards(context, validator_count, SHARD_COUNT);
        set_latency(&cluster, HOP_MS);
        cluster.start_all().await;
        cluster.wait_for_progress(10_000).await;
        let start_voter = |node| {
            let signer = VoteSigner::new(&cluster.genesis.first_epoch(), &derive_key(node));
            cluster.get_chain(node).start_voter(signer)
        };
        let events = Arc::<Mutex<Vec<_>>>::default();
        let start_submitter = |index| {
            let chain = cluster.get_chain(cluster.get_collator(index));
            let ((submitter, mut receiver), events) = (chain.start_submitter(), events.clone());
            cluster.runtime.spawn("events", async move {
                while let Some(event) = receiver.recv().await {
                    events.lock().push(event);
                }
            });
            submitter
        };
        let shards = Self {
            voters: (0..validator_count).map(start_voter).collect(),
            submitters: (0..2).map(start_submitter).collect(),
            events,
            cluster,
        };
        for _ in 0..3 {
            shards.run_tick(|_, _| true).await;
        }
        shards
    }

    /// Stores a block of each shard at the next tick. `deliver` gets a validator index and may edit
    /// its header; false withholds the block.
    async fn store_blocks(&self, deliver: impl Fn(usize, &mut Header) -> bool) -> u64 {
        let cluster = &self.cluster;
        let tick_ms = cluster.runtime.now_ms().next_multiple_of(TICK_MS);
        cluster.runtime.sleep_until_ms(tick_ms).await;
        for shard in 0..SHARD_COUNT {
            let owner = cluster.get_collator(shard % 2);
            let state = cluster.get_chain(owner).get_state();
            let header = create_header(&state, 1, shard, tick_ms, &cluster.observations);
            for (validator, voter) in self.voters.iter().enumerate() {
                let mut header = header.clone();
                if deliver(validator, &mut header) {
                    voter.report_stored_block(&header);
                }
            }
            self.submitters[shard % 2].submit_header(header);
        }
        tick_ms
    }

    /// Returns the shards whose block is final at its owner within `timeout_ms`, with the delay.
    async fn wait_for_blocks(
        &self,
        tick_ms: u64,
        timeout_ms: u64,
    ) -> BTreeMap<usize, (u64, CertifiedHeader)> {
        let (cluster, mut blocks) = (&self.cluster, BTreeMap::new());
        while blocks.len() < SHARD_COUNT && cluster.runtime.now_ms() < tick_ms + timeout_ms {
            cluster.sleep_ms(1).await;
            for shard in 0..SHARD_COUNT {
                let chain = cluster.get_chain(cluster.get_collator(shard % 2));
                let entry = &chain.get_state().shards[shard];
                if entry.header.chain_time_ms == tick_ms && !blocks.contains_key(&shard) {
                    let master = chain.get_block(entry.finalized_at).unwrap();
                    let certified = master.block.get_shard_headers(entry.header.shard)[0].clone();
                    blocks.insert(shard, (cluster.runtime.now_ms() - tick_ms, certified));
                }
            }
        }
        blocks
    }

    async fn run_tick(
        &self,
        deliver: impl Fn(usize, &mut Header) -> bool,
    ) -> BTreeMap<usize, (u64, CertifiedHeader)> {
        let tick_ms = self.store_blocks(deliver).await;
        self.wait_for_blocks(tick_ms, TICK_MS - 10).await
    }

    /// Checks that tick votes make every block of one tick final within `max_delay_ms`.
    async fn check_tick(&self, max_delay_ms: u64) {
        let blocks = self.run_tick(|_, _| true).await;
        assert_eq!(blocks.len(), SHARD_COUNT);
        for (delay_ms, _) in blocks.values() {
            assert!(*delay_ms <= max_delay_ms, "delay_ms is {delay_ms}");
        }
    }

    fn drop_messages(&self, is_dropped: impl Fn(Channel, usize) -> bool + Send + 'static) {
        self.cluster.observations.lock().filter = Some(Box::new(move |delivery| {
            let is_dropped = is_dropped(delivery.channel, delivery.recipient.index());
            (!is_dropped).then(|| delivery.payload.clone())
        }));
    }
}

fn set_latency(cluster: &Cluster, latency_ms: u64) {
    cluster.fabric.set_conditions(LinkConditions {
        latency: Duration::from_millis(latency_ms),
        jitter: Duration::ZERO,
        loss_percent: 0,
    });
}

#[test]
fn stored_block_is_final_at_its_owner_in_six_hops_across_leader_changes() {
    simulate(1, |context| async move {
        let shards = Shards::start(context, 16).await;
        let leader = shards.cluster.get_leader();
        shards.cluster.sleep_ms(10).await;
        shards.events.lock().clear();
        for _ in 0..TICK_COUNT {
            shards.check_tick(MAX_FINALITY_MS).await;
        }
        assert_ne!(shards.cluster.get_leader(), leader);
        shards.cluster.sleep_ms(10).await;
        let (finalized, supported): (Vec<OwnerEvent>, Vec<_>) =
            (shards.events.lock().iter().cloned())
                .partition(|event| matches!(event, OwnerEvent::Finalized { .. }));
        assert_eq!(finalized.len(), SHARD_COUNT * TICK_COUNT);
        assert_eq!(supported, []);
    });
}

#[test]
fn large_proposal_takes_one_hop_although_a_third_of_the_relays_are_silent() {
    simulate(1, |context| async move {
        let shards = Shards::start(context, 31).await;
        let cluster = &shards.cluster;
        cluster.observations.lock().listed_range_count = 300;
        let mut leaders = Vec::new();
        for _ in 0..31 {
            shards.check_tick(MAX_FINALITY_MS).await;
            cluster.sleep_ms(HOP_MS).await;
            leaders.push(NodeId(cluster.get_leader() as u16));
        }
        // The rotation repeats, so none of these leads one of the next views.
        cluster.fabric.partition(&leaders[10..20]);
        for _ in 0..4 {
            shards.check_tick(MAX_FINALITY_MS).await;
        }
    });
}

#[test]
fn owners_that_serve_half_or_split_the_lists_delay_no_other_shard_by_a_hop() {
    simulate(1, |context| async move {
        let shards = Shards::start(context, 16).await;
        for tick in 0..6 {
            let deliver = |validator: usize, header: &mut Header| {
                if header.shard.0 == 0 {
                    header.fees += validator as u64;
                }
                header.shard.0 != 1 || (validator + tick).is_multiple_of(2)
            };
            let blocks = shards.run_tick(deliver).await;
            assert!(blocks.keys().copied().eq(2..SHARD_COUNT));
            // The leader awaits a shard for two ticks after its last block.
            let max_delay_ms = MAX_FINALITY_MS + if tick < 2 { 20 } else { 0 };
            for (delay_ms, _) in blocks.values() {
                assert!(
                    *delay_ms <= max_delay_ms,
                    "delay_ms is {delay_ms} in tick {tick}"
                );
            }
        }
    });
}

#[test]
fn collator_needs_only_one_of_the_leader_and_its_provider() {
    simulate(1, |context| async move {
        let shards = Shards::start(context, 4).await;
        shards.drop_messages(|channel, _| channel == Channel::FinalBlock);
        shards.check_tick(MAX_FINALITY_MS).await;
        shards.drop_messages(|channel, _| channel == Channel::Leader);
        shards.check_tick(MAX_FINALITY_MS + HOP_MS).await;
    });
}

#[test]
fn leader_that_ignores_tick_votes_is_replaced() {
    simulate(1, |context| async move {
        let shards = Shards::start(context, 4).await;
        let leader = shards.cluster.get_leader();
        shards.drop_messages(move |channel, recipient| {
            recipient == leader && channel == Channel::Tick
        });
        let tick_ms = shards.store_blocks(|_, _| true).await;
        assert_eq!(
            shards.wait_for_blocks(tick_ms, 4_000).await.len(),
            SHARD_COUNT
        );
        shards.cluster.sleep_ms(2 * HOP_MS).await;
        assert_ne!(shards.cluster.get_leader(), leader);
    });
}

#[test]
fn owners_learn_their_quorums_within_the_tick_while_the_leader_is_silent() {
    simulate(1, |context| async move {
        let shards = Shards::start(context, 4).await;
        let cluster = &shards.cluster;
        cluster
            .fabric
            .partition(&[NodeId(cluster.get_leader() as u16)]);
        let tick_ms = shards.store_blocks(|_, _| true).await;
        shards.events.lock().clear();
        cluster.sleep_ms(TICK_MS - 100).await;
        let select_shard = |event: &OwnerEvent| match event {
            OwnerEvent::Supported(report) => report.certified_at_ms.map(|_| report.shard),
            OwnerEvent::Finalized { shard, .. } => Some(*shard),
        };
        let supported_shards =
            ShardSet::from_iter(shards.events.lock().iter().filter_map(select_shard));
        assert_eq!(supported_shards.len(), SHARD_COUNT);
        let blocks = shards.wait_for_blocks(tick_ms, 2_500).await;
        assert_eq!(blocks.len(), SHARD_COUNT);
        assert!(
            (blocks.values()).all(|(_, block)| block.certified_at_ms.abs_diff(tick_ms) < HOP_MS)
        );
    });
}

#[test]
fn no_view_is_nullified_at_a_round_trip_of_180_ms() {
    simulate(1, |context| async move {
        let shards = Shards::start(context, 7).await;
        set_latency(&shards.cluster, 90);
        shards.cluster.observations.lock().votes.clear();
        for _ in 0..TICK_COUNT {
            shards.check_tick(6 * 90 + HOP_MS).await;
        }
        assert_eq!(shards.cluster.count_nullify_votes(), 0);
    });
}

#[test]
fn leader_with_a_slow_link_delays_one_block() {
    simulate(1, |context| async move {
        let shards = Shards::start(context, 4).await;
        let cluster = &shards.cluster;
        for _ in 0..TICK_COUNT {
            shards.check_tick(MAX_FINALITY_MS).await;
        }
        let leader = NodeId(cluster.get_leader() as u16);
        for peer in (0..cluster.node_count() as u16).map(NodeId) {
            let conditions = LinkConditions {
                latency: Duration::from_millis(4 * HOP_MS),
                jitter: Duration::ZERO,
                loss_percent: 0,
            };
            (cluster.fabric).set_link_conditions(leader, peer, conditions);
        }
        for _ in 0..2 {
            shards.run_tick(|_, _| true).await;
        }
        shards.check_tick(MAX_FINALITY_MS).await;
    });
}
