//! Expected failures for the README's known issues. Each test drops its chain before the last
//! assertion, because a panic would keep the chain's directory.

use std::fs;

use rubicon_client::get_unix_time_ms;
use rubicon_deploy::{ChainSpec, RoleKind};
use rubicon_types::ShardId;

use crate::{
    chain::{Account, Chain, OPENING_BALANCE, wait_until},
    common::{create_command, parse_json},
    find_source,
};

/// Returns a chain with one settled payment of 1, and its payer and payee.
pub fn start_chain(seed: u64) -> (Chain, Account, Account) {
    let chain = Chain::start(ChainSpec::for_test_chain(seed, 2, 1));
    let [payer, payee] = [0, 1].map(|shard| chain.find_account(ShardId(shard)));
    chain.settle_payment(payer, payee, 1);
    (chain, payer, payee)
}

fn is_successful(chain: &Chain, arguments: &str) -> bool {
    create_command(&chain.get_path(""), arguments)
        .status()
        .unwrap()
        .success()
}

fn fetch_balance(chain: &Chain, account: Account) -> u64 {
    let state = parse_json(&chain.run_client(&format!("balance {} --json", account.address)));
    state["balance"].as_str().unwrap().parse::<u64>().unwrap()
}

/// suspected-5: an epoch start does not carry the results of the payments that it drops.
#[test]
#[should_panic(expected = "a superseded payment and its replacement both executed")]
fn superseded_payment_stays_void_after_a_recovery() {
    let (chain, payer, payee) = start_chain(21);
    let replicas = [RoleKind::Collator, RoleKind::Verifier]
        .map(|role| chain.list_nodes(role))
        .concat();
    chain.back_up_disks(&replicas);
    let expires_at_ms = get_unix_time_ms() + 3_600_000;
    for (name, sequence) in [("superseded", 1), ("replacement", 2)] {
        let payment = chain.run_client(&format!(
            "sign --from accounts/{}.key --to {} --amount 5000 --sequence {sequence} --expires-at-ms {expires_at_ms}",
            payer.index, payee.address
        ));
        fs::write(chain.get_path(name), payment).unwrap();
    }
    let submit_payments = || {
        ["superseded", "replacement"]
            .map(|name| parse_json(&chain.run_client(&format!("submit {name} --timeout-s 120 --json")))["status"].take())
    };
    chain.settle_payment(payer, payer, 1);
    assert_eq!(submit_payments(), ["superseded", "settled"]);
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
    let branch = find_source(&report, "verifier-0-0/data")["branches"][0]
        .as_str()
        .unwrap();
    chain.run_command(&format!(
        "recover resume --disk original --branch {branch} --drop-final-blocks"
    ));
    assert!(crate::list_dropped_amounts(&chain, "recovery-2").contains(&5000));

    chain.start_all();
    let statuses = submit_payments();
    let balance = fetch_balance(&chain, payee);
    drop(chain);
    assert!(
        balance <= OPENING_BALANCE + 5000,
        "a superseded payment and its replacement both executed: {statuses:?}"
    );
}

/// known-11: an approval does not sign `dropped_payments.jsonl`.
#[test]
#[should_panic(
    expected = "a plan whose dropped_payments.jsonl changed after its approval is applied"
)]
fn list_of_dropped_payments_cannot_change_after_the_approval() {
    let (chain, payer, payee) = start_chain(23);
    chain.supervisor().stop_all().unwrap();
    chain.run_command("recover propose --plan plan");
    chain.run_command("recover approve --plan plan");
    let false_line = serde_json::json!({
        "sender": payer.address.to_string(),
        "transfers": [{"to": payee.address.to_string(), "amount": "77"}],
    });
    fs::write(
        chain.get_path("plan/dropped_payments.jsonl"),
        format!("{false_line}\n"),
    )
    .unwrap();
    let is_accepted = is_successful(&chain, "recover apply --plan plan");
    drop(chain);
    assert!(
        !is_accepted,
        "a plan whose dropped_payments.jsonl changed after its approval is applied"
    );
}
