//! Draws a chain, its traffic and a schedule of overlapping faults from a seed.
//!
//! Each seed enables a random subset of the fault kinds, so that some seeds concentrate on a few.

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rubicon_network::{Channel, simulated::LinkConditions};
use rubicon_replica::{DEFAULT_INBOUND_CACHE_BYTES, SliceFault};
use rubicon_runtime::SimulatedCpu;
use rubicon_types::{Limits, MAX_UNFINALIZED_BLOCKS, NodeId, Role, VoteScheme};
use tokio::sync::oneshot;

use crate::message_faults::{DeliveryFilter, MessageFaults};
use crate::random_archive::RandomArchive;
use crate::{
    ChainParameters, Cluster, Fault, Flood, MemberChange, Misbehavior, Report, Traffic,
    run_scenario,
};

const FAULT_KIND_COUNT: u64 = 14;

/// Runs the random scenario of `seed`.
///
/// # Panics
///
/// Panics if a node panics or a check fails.
pub fn run_seed(seed: u64) -> Report {
    run_scenario(seed, draw_parameters(seed), async |cluster| {
        tracing::debug!(parameters = ?cluster.chain.parameters, "chain");
        let max_skew_ms = cluster.choose_item(&[0, 20, 200]);
        for id in cluster.chain.list_nodes() {
            cluster.step_clock(id, draw_signed(cluster, max_skew_ms));
        }
        let faulty_validators = draw_faulty_validators(cluster);
        draw_message_faults(cluster, &faulty_validators).install(cluster);
        let ((), (), (), archive) = futures::join!(
            inject_random_faults(cluster, &faulty_validators),
            change_config_randomly(cluster),
            change_members_randomly(cluster, &faulty_validators),
            RandomArchive::run_with_faults(cluster)
        );
        cluster.clear_filter();
        if cluster.draw_percent(50) {
            check_progress_without(cluster, &faulty_validators).await;
        } else {
            check_progress_under_misbehavior(cluster, &faulty_validators).await;
        }
        if let Some(archive) = archive {
            archive.assert_complete(cluster).await;
        }
    })
}

/// Recovery must not depend on the faulty validators or on any one collator.
async fn check_progress_without(cluster: &Cluster, faulty_validators: &[u16]) {
    // The known issue checks-2: the waits for silent peers add up, and can exceed the 5 s of P4.
    const TIMEOUT_MS: u64 = 10_000 + 2_000 + 3_000;
    let shard = cluster.choose_item(&cluster.chain.list_shards());
    let collator = cluster.choose_item(&cluster.chain.list_collators(shard));
    let mut nodes = cluster.chain.list_nodes();
    nodes.retain(|id| {
        cluster
            .chain
            .get_validator(*id)
            .map_or(*id == collator, |validator| {
                faulty_validators.contains(&validator)
            })
    });
    let fault = draw_fault(cluster, cluster.draw_number(0..=3), &nodes);
    cluster.start_fault(&nodes, fault, TIMEOUT_MS);
    cluster
        .wait_for_blocks(MAX_UNFINALIZED_BLOCKS as u64 + 1, TIMEOUT_MS)
        .await;
}

/// The faulty validators and one collator must not stop the master chain or another collator's shard.
async fn check_progress_under_misbehavior(cluster: &Cluster, faulty_validators: &[u16]) {
    const DURATION_MS: u64 = 8_000;
    /// The bound of P4.
    const MAX_GAP_MS: u64 = 5_000;
    cluster.wait_for_resumption().await;
    cluster.wait_for_activation(60_000).await;
    let nodes = cluster.chain.list_nodes();
    let is_ready = |id: &NodeId| cluster.get_node(*id).is_some_and(|node| node.is_ready());
    cluster
        .wait_until("every node is ready", 30_000, || nodes.iter().all(is_ready))
        .await;
    let collator = cluster.get_owner(cluster.choose_item(&cluster.chain.list_shards()));
    let is_byzantine = |id| {
        cluster
            .chain
            .get_validator(id)
            .map_or(id == collator, |validator| {
                faulty_validators.contains(&validator)
            })
    };
    let draw_routes = |id| draw_subset(cluster, Channel::ALL.iter().map(|channel| (id, *channel)));
    let misbehavior = Misbehavior {
        floods: (cluster.chain.get_current_topology().iter())
            .filter(|(id, _)| is_byzantine(*id))
            .map(|(id, entry)| (id, cluster.choose_item(&Flood::list_for_role(entry.role))))
            .collect(),
        withheld_routes: draw_subset(cluster, nodes.clone())
            .into_iter()
            .flat_map(draw_routes)
            .collect(),
        equivocation_targets: draw_subset(cluster, nodes),
        replay_percent: cluster.choose_item(&[0, 0, 5, 40]),
    };
    let gap_ms = cluster
        .run_misbehavior(misbehavior.clone(), DURATION_MS)
        .await;
    assert!(
        gap_ms <= MAX_GAP_MS,
        "no block for {gap_ms} ms under {misbehavior:?}"
    );
    let floods = (misbehavior.floods.keys()).map(|id| cluster.wait_for_flood_end(*id));
    futures::join!(
        cluster.wait_for_resumption(),
        futures::future::join_all(floods)
    );
}

fn draw_parameters(seed: u64) -> ChainParameters {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let shard_count = rng.random_range(1..=4);
    let validator_count = match rng.random_range(0..100) {
        0..3 => 1,
        3..6 => 2,
        6..70 => 4,
        70..80 => 5,
        80..98 => 7,
        // Enough recipients for the relay tree.
        _ => 14,
    };
    let tiny_limits = Limits {
        max_open_ranges: rng.random_range(1..=4),
        ..ChainParameters::create_tiny_limits()
    };
    let small_budget = ChainParameters::SMALL_DISK_BUDGET_BYTES;
    let budgets = [
        vec![1 << 30],
        vec![small_budget],
        vec![small_budget, 4 * small_budget, 1 << 30],
    ];
    let mut parameters = ChainParameters {
        cpu: SimulatedCpu::default(),
        history_roles: Vec::new(),
        has_separate_archives: false,
        has_controllers: seed.is_multiple_of(3),
        site_round_trips_ms: Vec::new(),
        consecutive_site_leader_count: None,
        shard_count,
        validator_count,
        committee_size: if rng.random_bool(0.3) {
            validator_count.min(4)
        } else {
            validator_count
        },
        verifiers_per_validator: if shard_count > 1 && validator_count < 7 && rng.random_bool(0.3) {
            2
        } else {
            1
        },
        accounts_per_shard: rng.random_range(4..=24),
        vote_scheme: if validator_count <= 4 && rng.random_bool(0.02) {
            VoteScheme::Bls
        } else {
            VoteScheme::Ed25519
        },
        execution_rounds: 0,
        limits: if rng.random_bool(0.7) {
            tiny_limits
        } else {
            Limits::default()
        },
        inbound_caches_bytes: (0..3)
            .map(|_| [1_000, 10_000, DEFAULT_INBOUND_CACHE_BYTES][rng.random_range(0..3)])
            .collect(),
        // Without it, pruning starts within a seed's short run.
        recent_block_count: (seed / 10 % 2) as usize * rubicon_replica::RECENT_BLOCK_COUNT,
        disk_budgets_bytes: budgets.choose(&mut rng).cloned().unwrap_or_default(),
    };
    // The tiny limits are sized for plain messages.
    if parameters.limits == Limits::default() && rng.random_bool(0.7) {
        parameters.execution_rounds = 25;
    }
    if rng.random_bool(0.6) {
        parameters.history_roles = vec![Role::Archiver { shards: None }; rng.random_range(1..=2)];
    }
    if matches!(seed % 5, 2 | 4) {
        let layouts = [
            ChainParameters::create_continent_sites(),
            ChainParameters::create_world_sites(),
        ];
        parameters.site_round_trips_ms = layouts.choose(&mut rng).cloned().unwrap_or_default();
        let site_count = rng.random_range(2..=parameters.site_round_trips_ms.len());
        parameters.site_round_trips_ms.truncate(site_count);
        (parameters.site_round_trips_ms.iter_mut()).for_each(|row| row.truncate(site_count));
    }
    parameters
}

/// In half of the seeds, changes the fee and limits, with crashes just before or after each change
/// becomes final.
async fn change_config_randomly(cluster: &Cluster) {
    for _ in 0..cluster.choose_item(&[0, 0, 1, 3]) {
        cluster.sleep_ms(cluster.draw_number(0..=8_000)).await;
        let signed = cluster.sign_config_change(|config| {
            config.fee = cluster.draw_number(0..=5);
            config.money.fee_account = Some(cluster.choose_account().address());
            let is_tiny = config.execution_rounds == 0 && cluster.draw_percent(70);
            config.limits = Limits {
                max_open_ranges: cluster.draw_number(1..=4) as u32,
                max_group_slots: config.limits.max_group_slots,
                max_slot_work: config.limits.max_slot_work,
                ..match is_tiny {
                    true => ChainParameters::create_tiny_limits(),
                    false => Limits::default(),
                }
            };
        });
        let crash_nodes = async {
            cluster.sleep_ms(cluster.draw_number(0..=2_000)).await;
            let crash = cluster.choose_item(&[Fault::Kill, Fault::PowerLoss]);
            let (nodes, duration_ms) = (draw_targets(cluster), cluster.draw_number(1..=1_000));
            cluster.inject_fault(&nodes, crash, duration_ms).await;
        };
        futures::join!(cluster.commit_config_change(&signed, 5_000), crash_nodes);
    }
}

/// In two thirds of the seeds, starts new epochs. Most get a fault within 40 ms of the proposal
/// that ends the epoch before them.
async fn change_members_randomly(cluster: &Cluster, faulty_validators: &[u16]) {
    const ACTIVATION_TIMEOUT_MS: u64 = 12_000;
    for _ in 0..cluster.choose_item(&[0, 0, 1, 2, 3, 5]) {
        cluster.sleep_ms(cluster.draw_number(0..=5_000)).await;
        let signed = cluster.sign_member_changes(&draw_member_changes(cluster));
        if !cluster.commit_config_change(&signed, 5_000).await {
            continue;
        }
        let deadline_ms = cluster.get_elapsed_ms() + ACTIVATION_TIMEOUT_MS;
        while !cluster
            .history
            .has_proposed_end(signed.change.previous.epoch)
            && cluster.get_elapsed_ms() < deadline_ms
        {
            cluster.sleep_ms(2).await;
        }
        if cluster.draw_percent(75) {
            cluster.sleep_ms(cluster.draw_number(0..=40)).await;
            let mut nodes = draw_targets(cluster);
            let fault = draw_fault(
                cluster,
                cluster.choose_item(&[0, 0, 1, 1, 1, 2, 3, 5, 7]),
                &nodes,
            );
            if fault.loses_synced_data() {
                nodes.retain(|id| may_be_faulty(cluster, *id, faulty_validators));
            }
            cluster
                .inject_fault(
                    &nodes,
                    fault,
                    cluster.draw_number(1..=cluster.choose_item(&[100, 3_000])),
                )
                .await;
        }
    }
}

/// No committee falls below its initial size, so the faulty validators stay within the fault model.
fn draw_member_changes(cluster: &Cluster) -> Vec<MemberChange> {
    let config = cluster.get_master_state().config.clone();
    let validator_count = config.validators.len() as u16;
    let validator = cluster.draw_number(0..=u64::from(validator_count) - 1) as u16;
    let mut changes = Vec::from_iter(match cluster.draw_number(0..=9) {
        0 => None,
        1 => Some(MemberChange::AddValidator),
        2 | 3 if validator_count > cluster.chain.parameters.committee_size => {
            Some(MemberChange::RemoveValidator(validator))
        }
        4 => Some(MemberChange::RotateCommittees),
        _ => Some(MemberChange::ReplaceValidator(validator)),
    });
    let collators = (0..config.collators.len() as u16).filter(|_| cluster.draw_percent(25));
    changes.extend(collators.map(MemberChange::ReplaceCollator));
    for (change, percent) in [
        (MemberChange::RotateCollators, 15),
        (MemberChange::KeepMembers, 10),
        (MemberChange::SwitchVoteScheme, 2),
    ] {
        changes.extend(cluster.draw_percent(percent).then_some(change));
    }
    changes
}

fn draw_signed(cluster: &Cluster, max_magnitude: u64) -> i64 {
    cluster.draw_number(0..=2 * max_magnitude) as i64 - max_magnitude as i64
}

fn draw_subset<T>(cluster: &Cluster, items: impl IntoIterator<Item = T>) -> Vec<T> {
    items
        .into_iter()
        .filter(|_| cluster.draw_percent(50))
        .collect()
}

fn draw_traffic(cluster: &Cluster) -> Traffic {
    Traffic {
        payments_per_s: cluster.draw_number(2..=50),
        max_transfer_count: cluster.draw_number(1..=4),
        hot_accounts: (0..cluster.draw_number(0..=5))
            .map(|_| cluster.choose_account().address())
            .collect(),
        hot_percent: cluster.draw_number(30..=90),
        irregular_percent: cluster.choose_item(&[0, 10, 30]),
    }
}

/// The fault model: fewer than a third of any committee are Byzantine or lose synced data.
fn draw_faulty_validators(cluster: &Cluster) -> Vec<u16> {
    let parameters = &cluster.chain.parameters;
    let mut validators: Vec<u16> = (0..parameters.validator_count).collect();
    validators.sort_by_cached_key(|_| cluster.runtime.random_u64());
    validators.truncate(usize::from(parameters.committee_size - 1) / 3);
    validators
}

/// Whether node `id` is a collator or belongs to one of `faulty_validators`.
fn may_be_faulty(cluster: &Cluster, id: NodeId, faulty_validators: &[u16]) -> bool {
    cluster
        .chain
        .get_validator(id)
        .is_none_or(|validator| faulty_validators.contains(&validator))
}

fn draw_message_faults(cluster: &Cluster, faulty_validators: &[u16]) -> MessageFaults {
    let mut byzantine_nodes = cluster.chain.list_nodes();
    byzantine_nodes
        .retain(|id| may_be_faulty(cluster, *id, faulty_validators) && cluster.draw_percent(70));
    MessageFaults {
        loss_percent: cluster.choose_item(&[0, 0, 0, 0, 2, 15]),
        byzantine_nodes,
        corruption_percent: cluster.choose_item(&[0, 0, 0, 0, 5, 40]),
    }
}

async fn inject_random_faults(cluster: &Cluster, faulty_validators: &[u16]) {
    let mut kinds = draw_subset(cluster, 0..FAULT_KIND_COUNT);
    kinds.push(cluster.draw_number(0..=FAULT_KIND_COUNT - 1));
    let (end_ms, max_gap_ms) = (
        cluster.draw_number(10_000..=40_000),
        cluster.choose_item(&[1_000, 3_000, 8_000]),
    );
    let repeat_percent = cluster.choose_item(&[0, 30, 60]);
    let mut schedules = Vec::new();
    cluster.set_traffic(draw_traffic(cluster));
    if cluster.chain.parameters.has_controllers {
        cluster.add_delegated_traffic();
    }
    while cluster.get_elapsed_ms() < end_ms {
        cluster.sleep_ms(cluster.draw_number(0..=max_gap_ms)).await;
        if cluster.draw_percent(15) {
            cluster.set_traffic(draw_traffic(cluster));
        }
        let mut nodes = draw_targets(cluster);
        let fault = draw_fault(cluster, cluster.choose_item(&kinds), &nodes);
        if fault.loses_synced_data() {
            nodes.retain(|id| may_be_faulty(cluster, *id, faulty_validators));
        }
        // The longest outages leave a replica so far behind that it needs a snapshot.
        let is_long = nodes.len() == 1 && cluster.draw_percent(4);
        let max_duration_ms = if is_long {
            60_000
        } else {
            cluster.choose_item(&[300, 3_000, 8_000])
        };
        let mut faults = vec![(fault, cluster.draw_number(1..=max_duration_ms))];
        while cluster.draw_percent(repeat_percent) {
            let crash = cluster.choose_item(&[Fault::Kill, Fault::PowerLoss]);
            faults.push((crash, cluster.draw_number(1..=300)));
        }
        schedules.push(start_schedule(cluster, nodes, faults));
    }
    futures::future::join_all(schedules).await;
}

/// Injects `faults` one after another, so that the later ones interrupt the recovery from the
/// earlier ones. The returned receiver completes after the last.
fn start_schedule(
    cluster: &Cluster,
    nodes: Vec<NodeId>,
    faults: Vec<(Fault, u64)>,
) -> oneshot::Receiver<()> {
    let (sender, receiver) = oneshot::channel();
    let task_cluster = cluster.clone();
    cluster.runtime.spawn("fault_schedule", async move {
        for (index, (fault, duration_ms)) in faults.into_iter().enumerate() {
            if index > 0 {
                let max_delay_ms = task_cluster.choose_item(&[30, 300, 3_000]);
                task_cluster
                    .sleep_ms(task_cluster.draw_number(0..=max_delay_ms))
                    .await;
            }
            task_cluster.inject_fault(&nodes, fault, duration_ms).await;
        }
        drop(sender);
    });
    receiver
}

fn draw_targets(cluster: &Cluster) -> Vec<NodeId> {
    let (nodes, shard) = (
        cluster.chain.list_nodes(),
        cluster.choose_item(&cluster.chain.list_shards()),
    );
    if cluster.chain.parameters.site_round_trips_ms.len() > 1 && cluster.draw_percent(25) {
        let site = cluster.chain.get_site(cluster.choose_item(&nodes));
        return cluster.chain.list_site_nodes(site);
    }
    match cluster.draw_number(0..=11) {
        0 => nodes,
        1..=2 => draw_subset(cluster, nodes),
        3 => cluster.chain.list_collators(shard),
        4..=5 => vec![cluster.get_owner(shard)],
        6..=7 => cluster.find_leader().into_iter().collect(),
        _ => vec![cluster.choose_item(&nodes)],
    }
}

fn draw_fault(cluster: &Cluster, kind: u64, targets: &[NodeId]) -> Fault {
    let draw_duration = |max_ms| Duration::from_millis(cluster.draw_number(1..=max_ms));
    let (nodes, shards) = (cluster.chain.list_nodes(), cluster.chain.list_shards());
    let draw_shards = || {
        draw_subset(cluster, shards.iter().copied())
            .into_iter()
            .chain([cluster.choose_item(&shards)])
            .collect()
    };
    match kind {
        0 => Fault::Kill,
        1 => Fault::PowerLoss,
        2 => Fault::Pause,
        3 => {
            let is_partial = cluster.draw_percent(30);
            let is_cut =
                |id: &NodeId| !targets.contains(id) && (!is_partial || cluster.draw_percent(50));
            let (blocks_outbound, blocks_inbound) =
                cluster.choose_item(&[(true, true), (true, true), (true, false), (false, true)]);
            Fault::Partition {
                peers: nodes.into_iter().filter(is_cut).collect(),
                blocks_outbound,
                blocks_inbound,
            }
        }
        4 => Fault::SlowNetwork(LinkConditions {
            latency: draw_duration(300),
            jitter: draw_duration(200),
            loss_percent: cluster.draw_number(0..=20) as u8,
        }),
        5 => Fault::WipeDisk,
        6 if cluster.draw_percent(30) => Fault::RollBackDevice {
            age_ms: cluster.draw_number(1..=10_000),
        },
        6 => Fault::RollBackDisk {
            age_ms: cluster.draw_number(1..=10_000),
        },
        7 => Fault::DamageDisk {
            bit_count: cluster.choose_item(&[1, 3, 30]),
        },
        8 => Fault::FailDisk {
            operation_count: cluster.draw_number(0..=20),
            is_during_recovery: cluster.draw_percent(50),
        },
        9 => Fault::FullDisk,
        10 => Fault::SlowDisk(draw_duration(1_500)),
        11 => Fault::SlowCpu(draw_duration(400)),
        12 => Fault::ClockStep(draw_signed(cluster, 4_000)),
        _ => Fault::Slices(SliceFault {
            destinations: draw_shards(),
            sources: draw_shards(),
            discards: cluster.draw_percent(50),
        }),
    }
}
