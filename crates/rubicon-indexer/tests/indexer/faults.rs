//! A lagging or paused indexer, a fork, and a recovery that drops final blocks.

use std::sync::Arc;

use rubicon_client::{
    Client, ClientError, Code,
    proto::{
        GetStatusRequest, IndexerState, PaymentLocator, WatchAccountRequest,
        rubicon_server::Rubicon,
    },
};
use rubicon_indexer::Indexer;
use rubicon_master::{EpochEnd, FinalMasterBlock, FinalityVerifier};
use rubicon_types::{ApprovedEpochStart, EpochStart, Hash, ShardSet, StartReason};
use tempfile::tempdir;
use tokio::net::TcpListener;
use tonic::Request;

use crate::{
    chain::{MockChain, SHARD_COUNT, VALIDATOR_KEY_INDEX, create_transfers, get_key},
    cluster::wait_until,
    create_statement_request, read_entries,
};

fn create_watch_request() -> WatchAccountRequest {
    WatchAccountRequest {
        address: create_statement_request(1).address,
        ..Default::default()
    }
}

#[tokio::test]
async fn lag_shows_in_readiness_status_and_subscriptions_until_it_ends() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let current_time_ms = std::mem::take(&mut chain.time_ms);
    chain.run_ticks(1);
    let (running, client) = chain
        .cluster
        .connect_indexer(chain.cluster.create_config(directory.path()))
        .await;
    let locator = Some(PaymentLocator::from_payment(
        &chain.sign_payment(0, create_transfers(&[(1, 1)])),
    ));
    let mut pages = client.watch_account(create_watch_request());
    for (is_lagging, expected_state) in [(true, IndexerState::Lagging), (false, IndexerState::Ok)] {
        assert_eq!(pages.recv().await.unwrap().unwrap().is_lagging, is_lagging);
        assert_eq!(running.indexer.check_readiness().is_err(), is_lagging);
        assert_eq!(
            client.get_indexer_statuses().await.unwrap()[0].state(),
            expected_state
        );
        // A payment that a lagging indexer does not have may have settled.
        let status = running.indexer.get_status(Request::new(GetStatusRequest {
            locator: locator.clone(),
            ..Default::default()
        }));
        assert_eq!(
            status.await.err().map(|error| error.code()),
            is_lagging.then_some(Code::Unavailable)
        );
        chain.time_ms = chain.time_ms.max(current_time_ms);
        chain.run_ticks(1);
    }
}

#[tokio::test]
async fn paused_indexer_shows_in_status_and_subscriptions() {
    // Like the socket of a paused process, it completes handshakes and answers nothing.
    let (chain, listener) = (
        MockChain::start().await,
        TcpListener::bind("127.0.0.1:0").await.unwrap(),
    );
    let url = format!("http://{}", listener.local_addr().unwrap());
    let client = chain
        .cluster
        .create_client(&[(url, ShardSet::all(SHARD_COUNT))]);
    let mut pages = client.watch_account(create_watch_request());
    assert_eq!(
        client.get_indexer_statuses().await.unwrap()[0].state(),
        IndexerState::Unreachable
    );
    assert!(pages.recv().await.unwrap().unwrap().is_lagging);
}

#[tokio::test]
async fn fork_halts_the_indexer_across_restarts_until_a_recovery_drops_its_branch() {
    let (mut chain, mut fork, directory) = (
        MockChain::start().await,
        MockChain::start().await,
        tempdir().unwrap(),
    );
    for (branch, amount, tick_count) in [(&mut chain, 10, 3), (&mut fork, 20, 4)] {
        branch.submit_payment(0, create_transfers(&[(1, amount)]));
        branch.run_ticks(tick_count);
    }
    let running = chain
        .cluster
        .start_indexer(chain.cluster.create_config(directory.path()))
        .await;
    let page = running
        .indexer
        .get_statement(Request::new(create_statement_request(1)));
    let cursor = page.await.unwrap().into_inner().next_cursor;
    running.stop().await;
    let last_block = fork
        .cluster
        .replica
        .lock()
        .unwrap()
        .master_blocks
        .pop()
        .unwrap();
    let running = fork
        .cluster
        .start_indexer(fork.cluster.create_config(directory.path()))
        .await;
    fork.cluster
        .replica
        .lock()
        .unwrap()
        .master_blocks
        .push(last_block);
    assert!(
        wait_until(async || running.indexer.check_readiness().err())
            .await
            .contains("halted")
    );
    assert_eq!(running.indexer.get_master_height(), 3);
    running.stop().await;

    // It stays halted even if it now sees only its own branch.
    let (running, client) = chain
        .cluster
        .connect_indexer(chain.cluster.create_config(directory.path()))
        .await;
    assert_eq!(
        client.get_indexer_statuses().await.unwrap()[0].state(),
        IndexerState::Halted
    );
    let page = running
        .indexer
        .get_statement(Request::new(create_statement_request(1)))
        .await;
    assert_eq!(page.unwrap_err().code(), Code::Unavailable);

    let dropped_hash = chain.cluster.replica.lock().unwrap().master_blocks[2]
        .block
        .hash();
    recover_onto(&chain, &fork, vec![dropped_hash]);
    running.wait_for_height(4).await;
    let entries = read_entries(&client, create_statement_request(1)).await;
    assert_eq!(
        Vec::from_iter(entries.iter().map(|entry| entry.amount)),
        [20]
    );
    // Both branches have an entry with this epoch, height and ordinal.
    let error = read_amounts(&client, &cursor).await.unwrap_err();
    let point = error.resume_point.unwrap();
    assert_eq!((point.height, point.cursor), (0, Vec::new()));

    // The resolved evidence does not prevent a start.
    let copy = tempdir().unwrap();
    let [source, target] = [&directory, &copy].map(|parent| parent.path().join("fork_evidence"));
    std::fs::copy(source, target).unwrap();
    running.stop().await;
    let history = chain.cluster.create_history();
    let starts = chain.cluster.replica.lock().unwrap().epoch_starts.clone();
    history.verifier().add_epoch_starts(&starts).unwrap();
    let indexer = Indexer::open(chain.cluster.create_config(copy.path()), history).unwrap();
    let shutdown = wait_until(async || (indexer.get_master_height() == 4).then_some(()));
    indexer.follow_chain(shutdown).await.unwrap();
}

#[tokio::test]
async fn reconfiguration_that_excludes_the_stored_tip_halts_a_starting_indexer() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    chain.run_ticks(6);
    let cluster = &chain.cluster;
    let create_config = || cluster.create_config(directory.path());
    cluster.start_indexer(create_config()).await.stop().await;

    // The other branch ends the epoch at height 3.
    let verifier = FinalityVerifier::new(&cluster.genesis);
    let mut block = (cluster.replica.lock().unwrap().master_blocks[2].block).clone();
    block.epoch_end = Some(Arc::new(EpochEnd {
        config: verifier.latest_epoch().config.create_successor().into(),
        statements: Vec::new(),
    }));
    let proof = verifier.sign_proof(&[get_key(VALIDATOR_KEY_INDEX)], 3, block.hash());
    let start = FinalMasterBlock { block, proof }.to_epoch_start(verifier.latest_epoch());

    // The second run has only the stored evidence.
    for known_starts in [start.as_slice(), &[]] {
        let history = cluster.create_history();
        history.verifier().add_epoch_starts(known_starts).unwrap();
        let indexer = Indexer::open(create_config(), history).unwrap();
        let is_halted = || (indexer.check_readiness()).is_err_and(|error| error.contains("halted"));
        let shutdown =
            wait_until(async || (is_halted() || indexer.get_master_height() < 6).then_some(()));
        indexer.follow_chain(shutdown).await.unwrap();
        assert_eq!((is_halted(), indexer.get_master_height()), (true, 6));
    }
}

/// Gives the replica of `chain` the blocks of `kept`, and starts epoch 2 after the last of them.
pub fn recover_onto(chain: &MockChain, kept: &MockChain, dropped_blocks: Vec<Hash>) {
    let mut recovered = std::mem::take(&mut *kept.cluster.replica.lock().unwrap());
    let (previous, parent) = (
        chain.cluster.genesis.first_epoch(),
        &recovered.master_blocks.last().unwrap().block,
    );
    let start = EpochStart {
        previous_id: previous.id,
        reason: StartReason::Recovery,
        config: previous.config.create_successor().into(),
        parent_height: parent.height,
        parent_hash: parent.hash(),
        dropped_blocks,
        recovery: Default::default(),
        upgrade: None,
    };
    let approvals = vec![start.approve(0, &get_key(VALIDATOR_KEY_INDEX))];
    recovered
        .epoch_starts
        .push(ApprovedEpochStart::new(start, approvals));
    *chain.cluster.replica.lock().unwrap() = recovered;
}

/// The amounts of the entries of account 1 after `cursor`.
pub async fn read_amounts(client: &Client, cursor: &[u8]) -> Result<Vec<u64>, ClientError> {
    let mut request = create_statement_request(1);
    request.cursor = cursor.to_vec().into();
    let entries = client.get_statement(&request).await?.entries;
    Ok(entries.iter().map(|entry| entry.amount).collect())
}

#[tokio::test]
async fn recovery_fails_cursors_into_dropped_blocks_and_saves_their_payments() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let config = chain.cluster.create_config(directory.path());
    let (_running, client) = chain.cluster.connect_indexer(config).await;
    let mut pages = client.watch_account(create_watch_request());
    let (mut cursors, mut ids) = (Vec::new(), Vec::new());
    for amount in [100, 201] {
        ids.push(
            *chain
                .submit_payment(0, create_transfers(&[(1, amount)]))
                .id(),
        );
        chain.run_ticks(3);
        while cursors.len() < ids.len() {
            let page = pages.recv().await.unwrap().unwrap();
            cursors.extend(page.entries.first().map(|_| page.next_cursor));
        }
    }
    chain
        .cluster
        .replica
        .lock()
        .unwrap()
        .master_blocks
        .truncate(3);
    recover_onto(&chain, &chain, Vec::new());

    let error = loop {
        match pages.recv().await {
            Ok(page) => assert_eq!(page.unwrap().entries, []),
            Err(error) => break error,
        }
    };
    let point = error.resume_point.unwrap();
    assert_eq!((error.code, point.height), (Code::OutOfRange, 0));
    // The start lists no dropped block, but the cursor can still be of a branch that it did not see.
    wait_until(async || (read_amounts(&client, &point.cursor).await.ok()? == [100]).then_some(()))
        .await;
    assert!(read_amounts(&client, &cursors[0]).await.unwrap().is_empty());
    // The first 8 bytes of a cursor are the cursor of version 0.4.0, which names no branch.
    for cursor in [&cursors[0][..8], &cursors[1], &cursors[1][..8]] {
        let error = read_amounts(&client, cursor).await.unwrap_err();
        assert_eq!(error.resume_point.unwrap(), point);
    }
    assert_eq!(read_amounts(&client, &[]).await.unwrap(), [100]);

    let text = std::fs::read_to_string(directory.path().join("dropped/epoch-2.jsonl")).unwrap();
    let line: serde_json::Value = serde_json::from_str(&text).unwrap();
    assert_eq!(line["id"], ids[1].to_string());
    assert_eq!(line["transfers"][0]["amount"], "201");
}

#[tokio::test]
async fn client_without_a_reachable_collator_gets_the_master_state_from_an_indexer() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    chain.run_ticks(2);
    let config = chain.cluster.create_config(directory.path());
    let (_running, client) = chain.cluster.connect_indexer(config).await;
    let silent_collator = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut chain_info = client.chain_info().clone();
    chain_info.collator_urls = vec![format!("http://{}", silent_collator.local_addr().unwrap())];
    let client = Client::from_chain_info(chain_info).unwrap();
    assert_eq!(client.get_state().await.unwrap().height, 2);
}

#[tokio::test]
async fn clock_that_was_wrong_at_the_start_is_corrected() {
    const HOUR_US: i64 = 3_600_000_000;
    for error_us in [-HOUR_US, HOUR_US] {
        let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
        chain.time_ms = rubicon_client::get_unix_time_ms();
        let config = chain.cluster.create_config(directory.path());
        let runtime = config.runtime.clone();
        runtime.adjust_clock(error_us);
        let running = chain.cluster.start_indexer(config).await;
        let chain = std::cell::RefCell::new(chain);
        let wait_for_correction = wait_until(async || {
            tokio::time::sleep(std::time::Duration::from_millis(rubicon_types::TICK_MS)).await;
            chain.borrow_mut().run_ticks(1);
            (runtime.now_ms().abs_diff(chain.borrow().time_ms) < 60_000).then_some(())
        });
        tokio::select! {
            () = wait_for_correction => {}
            never = running.indexer.correct_clock(&runtime) => match never {},
        }
    }
}

#[tokio::test]
async fn unlisted_abandoned_blocks_are_saved_and_replaced() {
    // With 7 blocks, the block after the indexed tip is the recovery's parent.
    for kept_count in [6, 7, 9] {
        let (mut chain, mut kept) = (MockChain::start().await, MockChain::start().await);
        for (branch, amounts) in [(&mut chain, [10, 11]), (&mut kept, [20, 21])] {
            for amount in amounts {
                branch.submit_payment(0, create_transfers(&[(1, amount)]));
                branch.run_ticks(3);
            }
        }
        kept.run_ticks(kept_count - 6);
        let directory = tempdir().unwrap();
        let create_config = || chain.cluster.create_config(directory.path());
        chain
            .cluster
            .start_indexer(create_config())
            .await
            .stop()
            .await;
        recover_onto(&chain, &kept, Vec::new());
        let (_running, client) = chain.cluster.connect_indexer(create_config()).await;
        wait_until(async || (read_amounts(&client, &[]).await.ok()? == [20, 21]).then_some(()))
            .await;
        let text = std::fs::read_to_string(directory.path().join("dropped/epoch-2.jsonl")).unwrap();
        let parse_amount = |line| {
            serde_json::from_str::<serde_json::Value>(line).unwrap()["transfers"][0]["amount"]
                .take()
        };
        assert_eq!(Vec::from_iter(text.lines().map(parse_amount)), ["10", "11"]);
    }
}
