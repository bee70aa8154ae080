//! What an indexer answers from the index that it finds at its start.

use std::time::Duration;

use lsm_tree::AbstractTree;
use rubicon_api::{Code, proto::rubicon_server::Rubicon};
use rubicon_client::get_unix_time_ms;
use rubicon_indexer::Indexer;
use rubicon_types::{Address, TICK_MS};
use tempfile::tempdir;
use tonic::Request;

use crate::{
    chain::{MockChain, create_transfers},
    create_statement_request,
};

#[tokio::test]
async fn split_index_of_an_earlier_release_is_kept_and_refuses_only_searches() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    chain.submit_payment(0, create_transfers(&[(1, 10)]));
    chain.run_ticks(3);
    let request = create_statement_request(1);
    let shard_count = chain
        .cluster
        .create_history()
        .reader()
        .genesis()
        .shard_count();
    let shard = Address(request.address[..].try_into().unwrap()).shard(shard_count);
    let create_config = || {
        let mut config = chain.cluster.create_config(directory.path());
        config.shards = [shard].into_iter().collect();
        config
    };
    chain
        .cluster
        .start_indexer(create_config())
        .await
        .stop()
        .await;
    // Release 0.5.0 wrote no row with the key 254.
    let path = directory.path().join("index/0/index");
    let tree = lsm_tree::Config::new(path, Default::default(), Default::default())
        .open()
        .unwrap();
    tree.remove([254], tree.get_highest_persisted_seqno().unwrap() + 1);
    tree.flush_active_memtable(0).unwrap();
    drop(tree);

    let indexer = Indexer::open(create_config(), chain.cluster.create_history()).unwrap();
    let page = indexer.get_statement(Request::new(request.clone())).await;
    assert_eq!(page.unwrap().into_inner().entries.len(), 1);
    let mut search = Request::new(request);
    search.get_mut().reference = "order".into();
    let error = indexer.get_statement(search).await.unwrap_err();
    assert!(error.message().contains("needs a rebuild"), "{error}");
}

#[tokio::test]
async fn cursor_above_the_checkpoint_is_not_dropped_by_a_slow_clock() {
    // The chain is ahead of the indexers' clocks.
    let mut chain = MockChain::start().await;
    let directories = [tempdir().unwrap(), tempdir().unwrap()];
    chain.run_ticks(2);
    let config = chain.cluster.create_config(directories[0].path());
    chain.cluster.start_indexer(config).await.stop().await;
    chain.submit_payment(0, create_transfers(&[(1, 10)]));
    chain.run_ticks(3);
    let config = chain.cluster.create_config(directories[1].path());
    let (_running, client) = chain.cluster.connect_indexer(config).await;
    let mut request = create_statement_request(1);
    request.cursor = client.get_statement(&request).await.unwrap().next_cursor;

    let config = chain.cluster.create_config(directories[0].path());
    let indexer = Indexer::open(config, chain.cluster.create_history()).unwrap();
    let error = indexer
        .get_statement(Request::new(request))
        .await
        .unwrap_err();
    assert_eq!(error.code(), Code::Unavailable, "{error}");
}

#[tokio::test]
async fn indexer_is_ready_while_chain_time_is_behind_the_wall_clock() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    chain.time_ms = get_unix_time_ms() - 40_000;
    let config = chain.cluster.create_config(directory.path());
    let runtime = config.runtime.clone();
    let running = chain.cluster.start_indexer(config).await;
    let run_ticks = async {
        for height in 1..=5 {
            tokio::time::sleep(Duration::from_millis(TICK_MS)).await;
            chain.run_ticks(1);
            running.wait_for_height(height).await;
        }
    };
    tokio::select! {
        () = run_ticks => {}
        never = running.indexer.correct_clock(&runtime) => match never {},
    }
    let reason = running.indexer.check_readiness().err();
    assert!(
        reason.iter().all(|reason| reason.contains("ms old")),
        "{reason:?}"
    );
    assert_eq!(reason, None, "a current indexer is unready");
}
