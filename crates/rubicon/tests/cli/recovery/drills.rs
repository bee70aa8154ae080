//! A recovery drill on a copy of the chain, whose data then reaches the live chain.

use std::{fs, process::Command};

use rubicon_deploy::{ChainSpec, RoleKind};
use rubicon_types::{NodeId, ShardId};

use super::{
    chain::{Account, Chain, wait_until},
    list_dropped_amounts,
};

struct Drill {
    live: Chain,
    /// It is stopped, after a recovery and a payment of 20.
    copy: Chain,
    payer: Account,
    payee: Account,
}

impl Drill {
    /// The live chain settles 1 before the copy and 5,000 after it. It stays stopped during the
    /// drill, unless it `keeps_running`.
    fn run(seed: u64, keeps_running: bool) -> Self {
        // Equal seeds give equal chain ids and keys.
        let [live, copy] =
            [seed; 2].map(|seed| Chain::start(ChainSpec::for_test_chain(seed, 2, 4)));
        let [payer, payee] = [0, 1].map(|shard| live.find_account(ShardId(shard)));
        // It writes the account keys.
        copy.find_account(ShardId(0));
        live.settle_payment(payer, payee, 1);
        for chain in [&live, &copy] {
            chain.supervisor().stop_all().unwrap();
        }
        copy_data(&live, &copy, &live.list_all_replicas());
        copy_data(&live, &copy, &live.list_nodes(RoleKind::Indexer));
        copy_archive(&live, &copy);
        live.start_all();
        live.settle_payment(payer, payee, 5000);
        if !keeps_running {
            live.supervisor().stop_all().unwrap();
        }
        copy.run_command("recover resume");
        copy.start_all();
        copy.settle_payment(payer, payee, 20);
        copy.supervisor().stop_all().unwrap();
        Self {
            live,
            copy,
            payer,
            payee,
        }
    }

    /// Stops `nodes` of the live chain, and gives them their data directories from the drill.
    fn install_data(&self, nodes: &[NodeId]) {
        self.live.kill_nodes(nodes);
        copy_data(&self.copy, &self.live, nodes);
    }

    /// Starts the live chain's stopped processes, and checks that only `drill_nodes` follow the drill.
    fn assert_chain_continues(&self, drill_nodes: &[NodeId], expected_credits: &[u64]) {
        let (live, supervisor) = (&self.live, self.live.supervisor());
        supervisor.start_all().unwrap();
        for node in supervisor.list_nodes() {
            match drill_nodes.contains(&node) {
                true => wait_until("the drill's process names the cause", || {
                    read_readiness(live, node).contains("a recovery that the chain has not taken")
                }),
                false => wait_until("the live process is ready", || live.is_ready(node)),
            }
        }
        live.settle_payment(self.payer, self.payee, *expected_credits.last().unwrap());
        live.assert_credits(self.payee, expected_credits);
        for node in live.list_all_replicas() {
            let entries = fs::read_dir(supervisor.get_data_directory(node).unwrap()).unwrap();
            let is_retired = (entries.map(|entry| entry.unwrap().file_name()))
                .any(|name| name.to_string_lossy().starts_with("retired-"));
            assert!(!is_retired || drill_nodes.contains(&node), "{node}");
        }
    }
}

fn copy_data(source: &Chain, destination: &Chain, nodes: &[NodeId]) {
    for &node in nodes {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("data");
        source.supervisor().copy_data(node, &path).unwrap();
        destination.supervisor().restore_data(node, &path).unwrap();
    }
}

fn copy_archive(source: &Chain, destination: &Chain) {
    let paths = [source, destination].map(|chain| chain.get_path("archive"));
    fs::remove_dir_all(&paths[1]).unwrap();
    let status = Command::new("cp").arg("-a").args(&paths).status();
    assert!(status.unwrap().success());
}

fn read_readiness(chain: &Chain, node: NodeId) -> String {
    let address = &chain.deployment().topology.nodes[node.index()].admin_address;
    let request = ureq::get(format!("http://{address}/ready")).config();
    let response = request.http_status_as_error(false).build().call();
    (response.and_then(|mut response| response.body_mut().read_to_string())).unwrap_or_default()
}

#[test]
fn running_chain_ignores_the_replicas_and_the_archive_of_a_drill() {
    let drill = Drill::run(51, true);
    let live = &drill.live;
    let [collators, verifiers, archivers, indexers, gateways] = [
        RoleKind::Collator,
        RoleKind::Verifier,
        RoleKind::Archiver,
        RoleKind::Indexer,
        RoleKind::Gateway,
    ]
    .map(|role| live.list_nodes(role));
    drill.install_data(&collators[1..]);
    live.kill_nodes(&archivers);
    copy_archive(&drill.copy, live);
    let mut drill_nodes = vec![collators[1], archivers[0]];
    drill.assert_chain_continues(&drill_nodes, &[1, 5000, 300]);

    // These know no block that refutes the drill.
    live.wipe_disks(&[verifiers[0], indexers[0]]);
    live.kill_nodes(&gateways);
    drill.assert_chain_continues(&drill_nodes, &[1, 5000, 300, 301]);

    drill.install_data(&verifiers[3..]);
    drill_nodes.push(verifiers[3]);
    live.wipe_disks(&collators[1..]);
    drill_nodes.remove(0);
    drill.assert_chain_continues(&drill_nodes, &[1, 5000, 300, 301, 302]);
}

#[test]
fn chain_that_was_stopped_during_a_drill_resumes_without_it() {
    let drill = Drill::run(52, false);
    let collator = drill.live.list_nodes(RoleKind::Collator)[1];
    drill.install_data(&[collator]);
    drill.assert_chain_continues(&[collator], &[1, 5000, 300]);
}

#[test]
fn plan_of_a_drill_is_not_applied_to_the_live_chain() {
    let Drill { live, copy, .. } = &Drill::run(53, true);
    live.supervisor().stop_all().unwrap();
    let plan = copy.get_path("recovery-2");
    for step in ["approve --drop-final-blocks", "apply"] {
        live.assert_refusal(
            &format!("recover {step} --plan {}", plan.display()),
            "is later than the plan",
        );
    }
    live.start_all();
}

#[test]
fn recovery_lists_the_payments_in_retired_data_that_a_drill_did_not_know() {
    let drill = Drill::run(54, false);
    let live = &drill.live;
    // Nothing tells this from a real recovery that lacked the newest data.
    let plan = drill.copy.get_path("recovery-2");
    live.run_command(&format!("recover apply --plan {}", plan.display()));
    live.assert_refusal("recover resume --no-indexer --no-archive", "has forked");
    let report = live.inspect_sources();
    let branch = &report["branches"][0];
    assert_eq!(branch["loss"]["payment_count"], 1, "{report}");
    let resume = format!(
        "recover resume --no-indexer --no-archive --branch {}",
        branch["tip"]["hash"].as_str().unwrap()
    );
    live.assert_refusal(&resume, "--drop-final-blocks");
    live.run_command(&(resume + " --drop-final-blocks"));
    assert_eq!(list_dropped_amounts(live, "recovery-3"), [5000]);
    // The loss has been accepted, so no later recovery reports it.
    assert_eq!(live.inspect_sources()["is_forked"], false);
}
