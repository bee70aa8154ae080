//! Payments that are resent after a recovery has dropped their blocks.

use std::fs;

use rubicon_client::get_unix_time_ms;
use rubicon_deploy::RoleKind;
use rubicon_ledger::PaymentsApplication;
use rubicon_recovery::{Choice, Plan, SourceOptions, Sources, Survey};
use rubicon_runtime::RuntimeConfig;
use rubicon_types::Hash;

use super::{
    chain::{Account, Chain, OPENING_BALANCE, wait_until},
    find_source,
    known_issues::start_chain,
};
use crate::common::parse_json;

const LIFETIME_MS: u64 = 3_600_000;

pub fn sign_payment(
    chain: &Chain,
    name: &str,
    [from, to]: [Account; 2],
    amount: u64,
    sequence: u64,
) {
    let expires_at_ms = get_unix_time_ms() + LIFETIME_MS;
    let payment = chain.run_client(&format!(
        "sign --from accounts/{}.key --to {} --amount {amount} --sequence {sequence} --expires-at-ms {expires_at_ms}",
        from.index, to.address
    ));
    fs::write(chain.get_path(name), payment).unwrap();
}

/// Returns the status, or the reason of a refusal.
pub fn submit_payment(chain: &Chain, name: &str) -> String {
    let result = parse_json(&chain.run_client(&format!("submit {name} --timeout-s 120 --json")));
    let field = if result["status"] == "refused" {
        "reason"
    } else {
        "status"
    };
    result[field].as_str().unwrap().to_owned()
}

/// Forks the chain from its backup, stops it, and returns the fork's branch hash.
/// The directory `original` has the other branch.
fn fork_from_backup(chain: &Chain, payer: Account, payee: Account) -> Hash {
    let replicas = chain.list_all_replicas();
    chain.supervisor().stop_all().unwrap();
    let validator = chain.list_nodes(RoleKind::Verifier)[0];
    chain
        .supervisor()
        .copy_data(validator, &chain.get_path("original"))
        .unwrap();

    chain.restore_disks(&replicas);
    rubicon_deploy::confirm_start(chain.deployment(), &replicas).unwrap();
    let forked = [replicas, chain.list_nodes(RoleKind::Gateway)].concat();
    chain.start_nodes(&forked);
    wait_until("the fork runs", || {
        forked.iter().all(|&node| chain.is_ready(node))
    });
    chain.settle_payment(payee, payer, 1);
    chain.supervisor().stop_all().unwrap();
    let report = parse_json(&chain.run_command("recover inspect --disk original --json"));
    let branch = &find_source(&report, "verifier-0-0/data")["branches"][0];
    branch.as_str().unwrap().parse().unwrap()
}

/// Forks the chain from its backup, and recovers onto the fork.
pub fn drop_current_branch(chain: &Chain, payer: Account, payee: Account) {
    let branch = fork_from_backup(chain, payer, payee);
    chain.run_command(&format!(
        "recover resume --disk original --branch {branch} --drop-final-blocks"
    ));
    let lines = super::read_dropped_lines(chain, "recovery-2");
    assert!(lines.iter().all(|line| line["id"].is_string()));
    assert!(
        lines
            .iter()
            .any(|line| line["transfers"][0]["amount"] == "5000")
    );

    chain.start_all();
}

pub fn fetch_balance(chain: &Chain, account: Account) -> u64 {
    let state = parse_json(&chain.run_client(&format!("balance {} --json", account.address)));
    state["balance"].as_str().unwrap().parse::<u64>().unwrap()
}

#[test]
fn superseded_payment_stays_void_after_a_recovery() {
    let (chain, payer, payee) = start_chain(21);
    chain.back_up_disks(&chain.list_all_replicas());
    for (name, sequence) in [("superseded", 1), ("replacement", 2)] {
        sign_payment(&chain, name, [payer, payee], 5000, sequence);
    }
    let submit_payments = || ["superseded", "replacement"].map(|name| submit_payment(&chain, name));
    chain.settle_payment(payer, payer, 1);
    assert_eq!(submit_payments(), ["superseded", "settled"]);
    drop_current_branch(&chain, payer, payee);
    let statuses = submit_payments();
    let balance = fetch_balance(&chain, payee);
    drop(chain);
    assert!(
        balance <= OPENING_BALANCE + 5000,
        "a superseded payment and its replacement both executed: {statuses:?}"
    );
}

#[test]
fn resend_repeats_the_dropped_payments_up_to_the_first_failure() {
    let (chain, payer, payee) = start_chain(32);
    chain.back_up_disks(&chain.list_all_replicas());
    let amounts = [5000, 600, OPENING_BALANCE, 70];
    let names = ["first", "second", "failed", "replacement"];
    for ((name, amount), sequence) in names.into_iter().zip(amounts).zip(1..) {
        sign_payment(&chain, name, [payer, payee], amount, sequence);
    }
    let submit_payments = || names.map(|name| submit_payment(&chain, name));
    assert_eq!(
        submit_payments(),
        ["settled", "settled", "failed", "settled"]
    );
    drop_current_branch(&chain, payer, payee);
    chain.settle_payment(payee, payer, 500_000);
    assert_eq!(
        submit_payments(),
        ["settled", "settled", "dropped", "dropped"]
    );
    chain.settle_payment(payer, payee, 70);
}

#[test]
fn dropped_key_change_is_resent_with_its_own_counter() {
    let (chain, payer, payee) = start_chain(36);
    let change_keys = |name: &str, signer: Account, key: Account| {
        let change = chain.run_client(&format!(
            "set-keys --prepare --account {} --signer {} --key {}",
            payer.address, signer.address, key.address
        ));
        fs::write(chain.get_path(name), change).unwrap();
        let signed = chain.run_command(&format!(
            "cosign {name} --from accounts/{}.key",
            signer.index
        ));
        fs::write(chain.get_path(name), signed).unwrap();
        assert_eq!(submit_payment(&chain, name), "settled");
    };
    // In the restored state, `next_sequence` is 2 and `next_key_sequence` is 1.
    chain.settle_payment(payer, payee, 1);
    change_keys("first", payer, payee);
    chain.back_up_disks(&chain.list_all_replicas());
    change_keys("second", payee, payer);
    sign_payment(&chain, "payment", [payee, payer], 5000, 0);
    assert_eq!(submit_payment(&chain, "payment"), "settled");
    drop_current_branch(&chain, payer, payee);
    assert_eq!(submit_payment(&chain, "second"), "settled");
}

#[test]
fn proposer_with_a_fast_wall_clock_keeps_a_failed_payment_void() {
    let (chain, payer, payee) = start_chain(37);
    chain.back_up_disks(&chain.list_all_replicas());
    sign_payment(&chain, "failed", [payer, payee], OPENING_BALANCE, 1);
    assert_eq!(submit_payment(&chain, "failed"), "failed");
    let choice = Choice {
        branch: Some(fork_from_backup(&chain, payer, payee)),
        drops_final_blocks: true,
        reuses_nonce: false,
    };
    let options = SourceOptions {
        data_directories: vec![chain.get_path("original")],
        ..SourceOptions::default()
    };
    let (deployment, plan_directory) = (chain.deployment(), chain.get_path("plan"));
    let result = rubicon_runtime::run(RuntimeConfig::default(), async |runtime| {
        runtime.set_wall_clock_offset_ms(2 * LIFETIME_MS as i64);
        let sources = Sources::open(&PaymentsApplication, deployment, &options).await?;
        let survey = Survey::run(&sources).await?;
        (Plan::create(&runtime, deployment, &survey, choice, &plan_directory).await).map(drop)
    });
    result.unwrap().unwrap();
    chain.run_command("recover approve --plan plan --disk original --drop-final-blocks");
    chain.run_command("recover apply --plan plan");
    chain.start_all();
    chain.settle_payment(payee, payer, 500_000);
    assert_eq!(submit_payment(&chain, "failed"), "dropped");
}

#[test]
fn hold_and_grant_outlive_a_recovery_that_drops_their_payments() {
    let (chain, payer, payee) = start_chain(38);
    let [as_payer, as_payee] =
        [payer, payee].map(|account| format!("--from accounts/{}.key", account.index));
    let (account, to) = (payer.address, payee.address);
    let send = |arguments: &str| {
        let result = parse_json(&chain.run_client(&format!("{arguments} --timeout-s 120 --json")));
        assert_eq!(result["status"], "settled", "{arguments}");
        result["id"].as_str().unwrap().to_owned()
    };
    let hold = send(&format!(
        "authorize {as_payer} --to {to} --amount 700 --duration-s 3600"
    ));
    send(&format!(
        "grant {as_payer} --key {to} --limit 5001 --period-s 3600"
    ));
    chain.back_up_disks(&chain.list_all_replicas());
    let commands = [
        format!(
            "capture --account {account} --hold {hold} --amount 600 {as_payee} --idempotency-key order"
        ),
        format!(
            "pay --account {account} --to {to} --amount 5000 {as_payee} --idempotency-key bill"
        ),
    ];
    commands.iter().for_each(|command| drop(send(command)));
    drop_current_branch(&chain, payer, payee);
    let balance = fetch_balance(&chain, payee);
    assert!(balance <= OPENING_BALANCE);
    for command in commands.iter().chain(&commands) {
        send(command);
    }
    assert_eq!(fetch_balance(&chain, payee), balance + 5600);
}
