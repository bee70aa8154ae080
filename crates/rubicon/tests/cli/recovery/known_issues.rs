//! Expected failures for `docs/known-issues.md`. Each test drops its chain before the last
//! assertion, because a panic would keep the chain's directory.

use std::time::Duration;

use rubicon_deploy::ChainSpec;
use rubicon_types::ShardId;

use super::{
    chain::{Account, Chain},
    replaced_collators::restart_outdated_gateway,
    resends::{drop_current_branch, sign_payment, submit_payment},
};
use crate::common::create_command;

/// Returns a chain with one settled payment of 1, and its payer and payee.
pub fn start_chain(seed: u64) -> (Chain, Account, Account) {
    let chain = Chain::start(ChainSpec::for_test_chain(seed, 2, 1));
    let [payer, payee] = [0, 1].map(|shard| chain.find_account(ShardId(shard)));
    chain.settle_payment(payer, payee, 1);
    (chain, payer, payee)
}

pub fn is_successful(chain: &Chain, arguments: &str) -> bool {
    create_command(&chain.get_path(""), arguments)
        .status()
        .unwrap()
        .success()
}

/// upgrade-6: no server that such a gateway knows is still running.
#[test]
#[should_panic(expected = "a gateway that missed the replacement of every collator is unready")]
fn gateway_without_an_indexer_finds_replaced_collators() {
    let is_ready = restart_outdated_gateway(1, false, Duration::from_secs(10));
    assert!(
        is_ready,
        "a gateway that missed the replacement of every collator is unready after 10 s"
    );
}

/// suspected-5: no block holds a superseded payment, so it looks like one that is signed after the recovery.
#[test]
#[should_panic(expected = "a superseded payment executed after a recovery")]
fn superseded_payment_does_not_run_in_place_of_a_dropped_one() {
    let (chain, payer, payee) = start_chain(34);
    chain.back_up_disks(&chain.list_all_replicas());
    sign_payment(&chain, "superseded", [payer, payee], 70, 1);
    chain.settle_payment(payer, payee, 5000);
    assert_eq!(submit_payment(&chain, "superseded"), "superseded");
    drop_current_branch(&chain, payer, payee);
    let status = submit_payment(&chain, "superseded");
    drop(chain);
    assert!(
        status != "settled",
        "a superseded payment executed after a recovery"
    );
}
