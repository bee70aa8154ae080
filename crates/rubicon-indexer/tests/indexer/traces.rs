//! A trace lists a message as pending only if no indexed block can have executed it, and says when it may lack a refund.

use rubicon_client::{Code, get_unix_time_ms};
use rubicon_ledger::{Action, Recipient, SignedPayment};
use rubicon_types::Limits;
use tempfile::tempdir;

use crate::{
    chain::{MockChain, create_transfers},
    get_trace,
};

#[tokio::test]
async fn credit_behind_a_long_backlog_is_found() {
    // Each credit has its own slot.
    let limits = Limits {
        max_slot_work: 4,
        ..Limits::default()
    };
    let (mut chain, directory) = (
        MockChain::start_with_limits(limits).await,
        tempdir().unwrap(),
    );
    let payments = [(); 70].map(|()| chain.submit_payment(0, create_transfers(&[(1, 1); 255])));
    chain.run_ticks(4);
    let config = chain.cluster.create_config(directory.path());
    let (_running, client) = chain.cluster.connect_indexer(config).await;
    for index in [0, 35, 69] {
        let trace = get_trace(&client, payments[index].id()).await.unwrap();
        assert_eq!((trace.entries.len(), trace.is_complete), (256, true));
    }
}

#[tokio::test]
async fn credit_in_a_gap_is_not_reported_as_pending() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let payment = chain.submit_payment(0, create_transfers(&[(1, 1)]));
    chain.run_ticks(1);
    let config = chain.cluster.create_config(directory.path());
    chain.cluster.start_indexer(config).await.stop().await;
    chain.run_ticks(1);
    chain.cluster.prune_replica();
    chain.run_ticks(2);
    let config = chain.cluster.create_config(directory.path());
    let (_running, client) = chain.cluster.connect_indexer(config).await;
    let error = get_trace(&client, payment.id()).await.unwrap_err();
    assert_eq!(error.code, Code::OutOfRange);
}

fn submit_refund(chain: &mut MockChain, sender: u64, payment: &SignedPayment) {
    let action = Action::Refund {
        payment_id: *payment.id(),
        recipient: Recipient {
            address: payment.sender(),
            amount: 1,
        },
        grant_id: None,
    };
    chain.submit_payment(sender, action);
}

#[tokio::test]
async fn trace_reports_refunds_beyond_its_limit() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let payment = chain.submit_payment(0, create_transfers(&[(1, 2000), (2, 5)]));
    chain.run_ticks(2);
    for _ in 0..10 {
        (0..100).for_each(|_| submit_refund(&mut chain, 1, &payment));
        chain.run_ticks(1);
    }
    let config = chain.cluster.create_config(directory.path());
    let (running, client) = chain.cluster.connect_indexer(config).await;
    for expected in [false, true] {
        let trace = get_trace(&client, payment.id()).await.unwrap();
        assert_eq!(trace.related_entries.len(), 1000);
        assert_eq!(trace.may_lack_related_entries, expected);
        submit_refund(&mut chain, 2, &payment);
        chain.run_ticks(1);
        running.wait_for_height(chain.cluster.get_height()).await;
    }
}

#[tokio::test]
async fn trace_reports_that_a_gap_may_hold_a_refund() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let earlier = chain.submit_payment(0, create_transfers(&[(1, 1)]));
    chain.run_ticks(3);
    let config = chain.cluster.create_config(directory.path());
    chain.cluster.start_indexer(config).await.stop().await;
    submit_refund(&mut chain, 1, &earlier);
    chain.run_ticks(2);
    chain.cluster.prune_replica();
    chain.run_ticks(3);
    let later = chain.submit_payment(0, create_transfers(&[(1, 1)]));
    chain.run_ticks(2);
    let config = chain.cluster.create_config(directory.path());
    let (_running, client) = chain.cluster.connect_indexer(config).await;
    for (payment, expected) in [(later, false), (earlier, true)] {
        let trace = get_trace(&client, payment.id()).await.unwrap();
        assert!(trace.is_complete && trace.related_entries.is_empty());
        assert_eq!(trace.may_lack_related_entries, expected);
    }
}

#[tokio::test]
async fn lagging_indexer_reports_that_its_trace_may_lack_a_refund() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    chain.time_ms = get_unix_time_ms() - 40_000;
    let payment = chain.submit_payment(0, create_transfers(&[(1, 1)]));
    chain.run_ticks(2);
    let config = chain.cluster.create_config(directory.path());
    let (_running, client) = chain.cluster.connect_indexer(config).await;
    let trace = get_trace(&client, payment.id()).await.unwrap();
    assert!(trace.is_complete && trace.may_lack_related_entries);
}
