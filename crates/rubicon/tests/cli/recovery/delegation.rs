//! Freezes, seizures, holds and grants on both sides of the blocks that a recovery drops.

use std::fs;

use super::{
    chain::{Account, Chain},
    known_issues::start_chain,
    resends::{drop_current_branch, fetch_balance, submit_payment},
};
use crate::common::parse_json;

/// Signs `command` with the key of `signer`, saves it as `name`, settles it, and returns its id.
fn settle_action(chain: &Chain, name: &str, command: &str, signer: Account) -> String {
    let unsigned = chain.run_client(&format!("{command} --prepare --signer {}", signer.address));
    fs::write(chain.get_path(name), unsigned).unwrap();
    let signed = chain.run_command(&format!(
        "cosign {name} --from accounts/{}.key",
        signer.index
    ));
    fs::write(chain.get_path(name), signed).unwrap();
    let result = parse_json(&chain.run_client(&format!("submit {name} --json")));
    assert_eq!(result["status"], "settled", "{command}");
    result["id"].as_str().unwrap().to_owned()
}

fn is_frozen(chain: &Chain, account: Account) -> bool {
    let state = parse_json(&chain.run_client(&format!("balance {} --json", account.address)));
    state["is_frozen"] == true
}

#[test]
fn kept_freeze_stays_and_dropped_orders_run_once_when_resent() {
    let (chain, suspect, controller) = start_chain(38);
    let (account, court) = (suspect.address, controller.address);
    chain.run_client(&format!(
        "reconfigure --deployment . --controller {court} --controller-threshold 1"
    ));
    let give_order = |name, command: String| settle_action(&chain, name, &command, controller);
    give_order("kept", format!("freeze --account {account}"));
    chain.back_up_disks(&chain.list_all_replicas());
    chain.settle_payment(controller, suspect, 5000);
    give_order(
        "seizure",
        format!("seize --account {account} --to {court} --amount 400"),
    );
    give_order("unfreeze", format!("unfreeze --account {account}"));
    give_order("dropped", format!("freeze --account {court}"));
    drop_current_branch(&chain, suspect, controller);

    assert_eq!(
        [suspect, controller].map(|account| is_frozen(&chain, account)),
        [true, false]
    );
    let url = chain.deployment().get_gateway_url().unwrap();
    let pay = format!(
        "pay --from accounts/{}.key --to {court} --amount 1",
        suspect.index
    );
    chain.assert_refusal(&format!("{pay} --api {url}"), "is frozen");
    let balance = fetch_balance(&chain, suspect);
    for name in ["dropped", "seizure", "seizure", "unfreeze", "kept"] {
        assert_eq!(submit_payment(&chain, name), "settled", "{name}");
    }
    assert_eq!(fetch_balance(&chain, suspect), balance - 400);
    assert_eq!(
        [suspect, controller].map(|account| is_frozen(&chain, account)),
        [false, true]
    );
}

#[test]
fn kept_hold_and_grant_pay_once_and_a_dropped_hold_pays_nothing() {
    let (chain, payer, payee) = start_chain(39);
    let (account, address) = (payer.address, payee.address);
    let authorize =
        format!("authorize --account {account} --to {address} --amount 500 --duration-s 3600");
    let capture = |name, hold: &str| {
        let command = format!("capture --account {account} --hold {hold} --amount 300");
        settle_action(&chain, name, &command, payee);
    };
    let kept_hold = settle_action(&chain, "authorization", &authorize, payer);
    let grant = format!("grant --account {account} --key {address} --limit 9000 --period-s 3600");
    settle_action(&chain, "grant", &grant, payer);
    chain.back_up_disks(&chain.list_all_replicas());
    capture("capture", &kept_hold);
    let debit = format!("pay --account {account} --to {address} --amount 5000");
    settle_action(&chain, "debit", &debit, payee);
    capture("orphan", &settle_action(&chain, "lost", &authorize, payer));
    drop_current_branch(&chain, payer, payee);

    let balance = fetch_balance(&chain, payee);
    let names = ["capture", "debit", "capture", "debit", "orphan"];
    assert_eq!(
        names.map(|name| submit_payment(&chain, name)),
        ["settled", "settled", "settled", "settled", "not_permitted"]
    );
    assert_eq!(fetch_balance(&chain, payee), balance + 5300);
}
