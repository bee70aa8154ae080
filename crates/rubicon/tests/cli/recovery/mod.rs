//! The runbook `docs/operations/recovery.md`, on real processes. The gateway, the indexer and the archiver
//! keep running through each recovery.

pub mod chain;
mod delegation;
mod drills;
mod epochs;
mod known_issues;
mod loss;
mod replaced_collators;
mod resends;
mod saved_recoveries;
mod sources;
mod undone_epochs;

use std::{fs, time::Duration};

use crate::common::parse_json;
use chain::{Chain, wait_until};
use rubicon_client::Verifier;
use rubicon_deploy::{ChainSpec, RoleKind};
use rubicon_types::ShardId;
use serde_json::Value;

fn find_source<'a>(report: &'a Value, name: &str) -> &'a Value {
    let mut sources = report["sources"].as_array().unwrap().iter();
    sources
        .find(|source| source["name"].as_str().unwrap().ends_with(name))
        .unwrap()
}

fn read_dropped_lines(chain: &Chain, plan: &str) -> Vec<Value> {
    let lines = fs::read_to_string(chain.get_path(plan).join("dropped_payments.jsonl")).unwrap();
    lines.lines().map(parse_json).collect()
}

/// Fails on a line that is not a payment.
fn list_dropped_amounts(chain: &Chain, plan: &str) -> Vec<u64> {
    (read_dropped_lines(chain, plan).iter())
        .map(|line| {
            line["transfers"][0]["amount"]
                .as_str()
                .expect("a payment")
                .parse()
                .unwrap()
        })
        .collect()
}

#[test]
fn operators_with_one_key_each_recover_from_a_restored_quorum() {
    let chain = Chain::start(ChainSpec::for_test_chain(1, 2, 4));
    let [payer, payee] = [0, 1].map(|shard| chain.find_account(ShardId(shard)));
    let validators = chain.list_nodes(RoleKind::Verifier);
    chain.back_up_disks(&validators[..2]);
    let old_receipt = chain.fetch_receipt(&chain.settle_payment(payer, payee, 100));
    chain.kill_replicas();
    chain.restore_disks(&validators[..2]);
    chain.wipe_disks(&validators[2..3]);
    chain.wipe_disks(&chain.list_nodes(RoleKind::Collator));
    // The only intact disk is on another machine, whose operator takes no part.
    let (intact, remote) = (
        chain.deployment().get_node_directory(validators[3]),
        chain.get_path("remote"),
    );
    fs::rename(&intact, &remote).unwrap();
    let approve = |plan: &str, index: usize| {
        let key = chain
            .deployment()
            .get_node_directory(validators[index])
            .join("key");
        format!(
            "recover approve --no-archive --no-indexer --plan {plan} --key {}",
            key.display()
        )
    };

    chain.run_command("recover propose --no-archive --no-indexer --plan outdated");
    chain.assert_refusal(
        &(approve("outdated", 0) + " --disk remote/data"),
        "final master blocks with 1 payments",
    );
    chain.run_command("recover propose --no-archive --plan plan --disk remote/data");
    chain.run_command(&approve("plan", 0));
    chain.run_command(&approve("plan", 1));
    chain.assert_refusal(
        &approve("outdated", 0),
        "has approved another start of epoch 2",
    );
    chain.assert_refusal(
        "recover apply --plan plan",
        "has 2 valid approvals; it needs 3",
    );
    chain.assert_refusal(
        "verifier --config nodes/verifier-0-0/config.toml",
        "has approved a recovery",
    );
    chain.run_command(&approve("plan", 2));
    assert_eq!(
        chain
            .run_command("recover apply --plan plan")
            .matches("replaced")
            .count(),
        5
    );
    assert!(
        !chain
            .run_command("recover apply --plan plan")
            .contains("replaced")
    );

    fs::rename(remote, intact).unwrap();
    chain.start_all();
    chain.assert_refusal("recover resume", "must be stopped");
    // The validator that learned the epoch from its peers is now needed for a quorum.
    chain.kill_nodes(&validators[..1]);
    let new_receipt = chain.fetch_receipt(&chain.settle_payment(payer, payee, 20));
    chain.assert_credits(payee, &[100, 20]);
    chain.verify_receipt(&old_receipt);
    chain.verify_receipt(&new_receipt);
}

#[test]
fn forked_chain_continues_on_the_archived_branch() {
    recover_from_fork(true);
}

#[test]
fn forked_chain_continues_on_the_branch_that_the_archive_lacks() {
    recover_from_fork(false);
}

fn recover_from_fork(keeps_original: bool) {
    let chain = Chain::start(ChainSpec::for_test_chain(2, 2, 4));
    let [payer, payee] = [0, 1].map(|shard| chain.find_account(ShardId(shard)));
    let validators = chain.list_nodes(RoleKind::Verifier);
    let restored = [&validators[..3], &chain.list_nodes(RoleKind::Collator)].concat();
    chain.back_up_disks(&restored);
    // The original branch is the longer one, so that its end alone does not exclude the other's blocks.
    let amounts = [1, 2, 3, 4];
    let ids = amounts.map(|amount| chain.settle_payment(payer, payee, amount));
    let original_receipt = chain.fetch_receipt(&ids[0]);
    chain.supervisor().stop_all().unwrap();

    // The operators wrongly confirm the restored disks, and sequence number 0 settles again.
    chain.restore_disks(&restored);
    rubicon_deploy::confirm_start(chain.deployment(), &restored).unwrap();
    let forked = [restored, chain.list_nodes(RoleKind::Gateway)].concat();
    chain.start_nodes(&forked);
    wait_until("the fork runs", || {
        forked.iter().all(|&node| chain.is_ready(node))
    });
    let forked_receipt = chain.fetch_receipt(&chain.settle_payment(payer, payee, 500));
    chain.supervisor().start_all().unwrap();
    let intact_name = format!(
        "{}/data",
        chain.deployment().topology.nodes[validators[3].index()].name
    );
    wait_until("the intact validator halts", || {
        find_source(&chain.inspect_sources(), &intact_name)["has_fork_evidence"] == true
    });

    chain.kill_replicas();
    let report = chain.inspect_sources();
    assert_eq!(report["is_forked"], true);
    let original = (&*intact_name, &amounts[..], &original_receipt);
    let fork = ("verifier-0-0/data", &[500][..], &forked_receipt);
    let ((holder, kept_amounts, _), (_, dropped_amounts, dropped_receipt)) = if keeps_original {
        (original, fork)
    } else {
        (fork, original)
    };
    let branch = find_source(&report, holder)["branches"][0]
        .as_str()
        .unwrap();
    chain.assert_refusal("recover resume --drop-final-blocks", "the chain has forked");
    chain.assert_refusal(
        &format!("recover resume --branch {branch}"),
        &format!("with {} payments", dropped_amounts.len()),
    );
    loss::check_edited_lists(&chain, branch);
    chain.run_command(&format!(
        "recover resume --branch {branch} --drop-final-blocks"
    ));
    assert_eq!(list_dropped_amounts(&chain, "recovery-2"), dropped_amounts);

    chain.start_all();
    let new_receipt = chain.fetch_receipt(&chain.settle_payment(payer, payee, 60));
    chain.assert_credits(payee, &[kept_amounts, &[60]].concat());
    let verifier = Verifier::new(chain.deployment().genesis.clone().into());
    let verify = |receipt| verifier.verify_proof(&serde_json::from_str(receipt).unwrap());
    verify(&new_receipt).unwrap();
    let error = verify(dropped_receipt).unwrap_err().to_string();
    assert!(error.contains("was dropped"), "{error}");
}

#[test]
fn shard_without_replicas_is_revived_from_the_archive() {
    let chain = Chain::start(ChainSpec {
        committee_size: Some(1),
        ..ChainSpec::for_test_chain(3, 4, 4)
    });
    let [lost, surviving] = [0, 1].map(|shard| chain.list_replicas(ShardId(shard)));
    let [payer, payee] = [0, 1].map(|shard| chain.find_account(ShardId(shard)));
    let wait_for_archive = |id: &str| {
        let height = Some(chain.fetch_status(id)["master_height"].as_u64().unwrap());
        wait_until("the archive has the debit", || {
            find_source(&chain.inspect_sources(), "archive")["tip"]["height"].as_u64() >= height
        });
    };
    let directory = chain.deployment().directory.display();
    let change_fee =
        |fee: u64| chain.run_client(&format!("reconfigure --deployment {directory} --fee {fee}"));
    change_fee(3);
    chain.settle_payment(payer, payee, 1);
    // Without its committee, the payee's shard leaves the next credit in flight.
    let mut committee = chain.list_nodes(RoleKind::Verifier);
    committee.retain(|node| surviving.contains(node));
    chain.kill_nodes(&committee);
    let debit = chain.send_payment(payer, payee, 20, Duration::from_secs(5));
    let id = debit["id"].as_str().unwrap();
    wait_until("the debit is final", || {
        chain.fetch_status(id)["status"] == "debited"
    });
    wait_for_archive(id);
    // Collators prefetch slices, so the payee's lose their disks too. Only the archive has the credit.
    let collators = chain.list_nodes(RoleKind::Collator);

    chain.kill_replicas();
    chain.wipe_disks(&[&lost[..], &collators].concat());

    chain.assert_refusal("recover resume --no-archive", "with 2 payments");
    chain.run_command("recover resume");
    chain.start_all();
    wait_for_archive(&chain.settle_payment(payer, payee, 300));
    chain.assert_credits(payee, &[1, 20, 300]);

    // The shard is lost again with a payment that the archive lacks, so every shard goes back.
    chain.kill_nodes(&chain.list_nodes(RoleKind::Archiver));
    fs::write(
        chain.get_path("rows.csv"),
        format!("to,amount (smallest units)\n{},4000", payee.address),
    )
    .unwrap();
    let pay_batch = format!(
        "pay --from accounts/{}.key --batch rows.csv --json",
        payer.index
    );
    assert_eq!(
        parse_json(&chain.run_client(&pay_batch))["settled_count"],
        1
    );
    change_fee(4);
    chain.assert_credits(payee, &[1, 20, 300, 4_000]);
    let archiver = &crate::common::parse_json(&chain.run_client("status --json"))["archivers"][0];
    assert_eq!(archiver["state"], "unreachable");
    let url = chain.deployment().get_gateway_url().unwrap();
    let fetch_statement = |resource: &str, cursor: &Value| {
        let cursor = cursor.as_str().unwrap_or_default();
        let request = ureq::get(format!(
            "{url}/v1/accounts/{}/{resource}?cursor={cursor}",
            payee.address
        ));
        let response = request.config().http_status_as_error(false).build().call();
        let text = response.unwrap().body_mut().read_to_string().unwrap();
        crate::common::parse_json(text.rsplit("data:").next().unwrap())
    };
    let dropped_page = fetch_statement("statement", &Value::Null);
    chain.kill_replicas();
    chain.wipe_disks(&lost);
    chain.assert_refusal("recover resume", "with 1 payments");
    chain.run_command("recover resume --drop-final-blocks");
    chain.start_all();
    let id = chain.settle_payment(payer, payee, 50_000);
    chain.assert_credits(payee, &[1, 20, 300, 50_000]);
    for resource in ["statement", "events"] {
        let error = fetch_statement(resource, &dropped_page["next_cursor"]);
        assert_eq!(error["error"], "history_dropped");
        let entries = dropped_page["entries"].as_array().unwrap().iter();
        let is_kept = |entry: &Value| entry["height"].as_u64() <= error["resume_height"].as_u64();
        let page = fetch_statement("statement", &error["resume_cursor"]);
        let entries =
            (entries.filter(|entry| is_kept(entry))).chain(page["entries"].as_array().unwrap());
        assert_eq!(
            Vec::from_iter(entries.map(|entry| entry["amount"].as_str().unwrap())),
            ["1", "20", "300", "50000"]
        );
    }
    let [dropped_id, reused_id] = [dropped_page, fetch_statement("statement", &Value::Null)]
        .map(|page| page["entries"][3]["id"].as_str().unwrap().to_owned());
    assert_ne!(
        dropped_id[18..26],
        reused_id[18..26],
        "an id names its epoch"
    );
    // The journal says `settled`, but the recovery has undone that payment.
    let preview = parse_json(&chain.run_client(&format!("{pay_batch} --dry-run")));
    assert_eq!(preview["earlier_runs"]["settled_count"], 0);
    for _ in 0..2 {
        assert_eq!(
            parse_json(&chain.run_client(&pay_batch))["settled_count"],
            1
        );
        chain.assert_credits(payee, &[1, 20, 300, 50_000, 4_000]);
    }
    // The first revision has survived two recoveries, and the second was dropped with its block.
    assert_eq!(
        chain.send_payment(payer, payee, 1, crate::common::TIMEOUT)["fee"],
        "3"
    );
    chain.verify_receipt(&chain.fetch_receipt(&id));
    wait_for_archive(&id);
}

#[test]
fn intact_collators_keep_every_payment_after_the_validators_are_restored() {
    let chain = Chain::start(ChainSpec::for_test_chain(4, 2, 4));
    let [payer, payee] = [0, 1].map(|shard| chain.find_account(ShardId(shard)));
    let validators = chain.list_nodes(RoleKind::Verifier);
    chain.back_up_disks(&validators);
    let id = chain.settle_payment(payer, payee, 100);
    chain.supervisor().stop_all().unwrap();
    chain.restore_disks(&validators);
    check_archive_refusals(&chain);

    let output = chain.run_command("recover propose --plan edited");
    assert!(output.contains("UNKNOWN: no source covers"), "{output}");
    let path = chain.get_path("edited/plan.json");
    let mut plan = parse_json(&fs::read_to_string(&path).unwrap());
    plan["start"]["dropped_blocks"] = vec![plan["start"]["parent_hash"].clone()].into();
    fs::write(path, plan.to_string()).unwrap();
    chain.assert_refusal(
        "recover approve --plan edited --drop-final-blocks",
        "which no source shows on an abandoned branch",
    );

    chain.run_command("recover resume --no-archive --no-indexer");
    chain.start_all();
    assert_eq!(
        parse_json(&chain.fetch_receipt(&id))["claim"]["status"],
        "settled"
    );
    chain.settle_payment(payer, payee, 20);
    chain.assert_credits(payee, &[100, 20]);
}

/// Removes or damages each part of the archive in turn, and puts it back.
fn check_archive_refusals(chain: &Chain) {
    let (archive, moved) = (chain.get_path("archive"), chain.get_path("moved"));
    let objects = archive.join(chain.deployment().genesis.compute_chain_id().to_string());
    for (path, expected) in [
        (&archive, "is not a directory"),
        (&objects, "no marker has shard 0"),
        (
            &objects.join("epoch-1"),
            "which a progress marker names, is missing",
        ),
    ] {
        fs::rename(path, &moved).unwrap();
        chain.assert_refusal("recover resume", expected);
        fs::rename(&moved, path).unwrap();
    }
    for directory in ["progress", "epoch-1/master/000000000"] {
        let entries = fs::read_dir(objects.join(directory)).unwrap();
        let path = entries.map(|entry| entry.unwrap().path()).max().unwrap();
        let intact = fs::read(&path).unwrap();
        fs::write(&path, &intact[..intact.len() - 1]).unwrap();
        chain.assert_refusal("recover resume", "the archive is empty or damaged");
        chain.run_command("recover inspect --skip-damaged-objects");
        fs::write(&path, intact).unwrap();
    }
}
