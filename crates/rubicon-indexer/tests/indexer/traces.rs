//! A trace lists a message as pending only if no indexed block can have executed it.

use rubicon_client::Code;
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
