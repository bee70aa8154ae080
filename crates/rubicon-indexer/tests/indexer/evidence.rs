//! Results and traces of payments that the collators have pruned.

use rubicon_client::{
    Code,
    proto::{EntryKind, PaymentLocator, PaymentStatus},
};
use rubicon_ledger::Action;
use rubicon_types::ShardSet;
use tempfile::tempdir;

use crate::{
    chain::{FUNDED_COUNT, MockChain, SHARD_COUNT, create_transfers, get_address},
    get_status, get_trace, wait_for_balances,
};

#[tokio::test]
async fn payment_is_traced_through_a_backlog_a_forward_and_a_bounce() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let payment = chain.submit_traffic();
    chain.run_ticks(2);
    let (running, client) = chain
        .cluster
        .connect_indexer(chain.cluster.create_config(directory.path()))
        .await;
    assert_eq!(get_status(&client, &payment).await, PaymentStatus::Debited);
    let partial = get_trace(&client, payment.id()).await.unwrap();
    assert_eq!((partial.is_complete, partial.entries.len()), (false, 3));

    chain.run_ticks(3);
    running.wait_for_height(6).await;
    let trace = get_trace(&client, payment.id()).await.unwrap();
    assert!(
        trace.is_complete
            && trace
                .entries
                .iter()
                .all(|entry| entry.reference == payment.reference())
    );
    let mut entries = Vec::from_iter(trace.entries.iter().map(|entry| {
        (
            entry.height,
            entry.kind(),
            entry.amount,
            entry.emitted_amount,
            entry.outcome.as_str(),
        )
    }));
    entries.sort_unstable();
    let expected = [
        (2, EntryKind::Debit, 116, 0, "executed"),
        (3, EntryKind::Credit, 9, 0, "credited"),
        (3, EntryKind::Credit, 100, 50, "forwarded"),
        (4, EntryKind::Credit, 7, 0, "credited"),
        (4, EntryKind::Forward, 50, 50, "bounced"),
        (5, EntryKind::Bounce, 50, 0, "credited"),
    ];
    assert_eq!(entries, expected);

    // An id that shares its indexed prefix with a stored payment is another payment.
    let mut other_id = *payment.id();
    other_id.0[31] ^= 1;
    assert_eq!(
        get_trace(&client, &other_id).await.unwrap_err().code,
        Code::NotFound
    );
}

#[tokio::test]
async fn settled_and_bounced_transfers_are_proved_across_backlogs_and_idle_blocks() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    chain.run_ticks(4);
    let settled = chain.submit_traffic();
    chain.run_ticks(9);
    let bounced = chain.submit_payment(0, create_transfers(&[(5, 1), (2, 10), (6, 1), (2, 20)]));
    chain.run_ticks(9);
    // Account 5 closes after the first 500 of 765 credits.
    let split = [(); 3].map(|()| chain.submit_payment(4, create_transfers(&[(5, 1); 255])));
    chain.run_ticks(1);
    chain.submit_payment(5, Action::Close);
    chain.run_ticks(9);
    let (_running, client) = chain
        .cluster
        .connect_indexer(chain.cluster.create_config(directory.path()))
        .await;
    for (payment, expected_status, expected_transfers) in [
        (&settled, PaymentStatus::Settled, vec![]),
        (&bounced, PaymentStatus::Bounced, vec![1, 3]),
        (&split[0], PaymentStatus::Settled, vec![]),
        (&split[1], PaymentStatus::Bounced, Vec::from_iter(245..255)),
        (&split[2], PaymentStatus::Bounced, Vec::from_iter(0..255)),
    ] {
        let result = client
            .get_status(&PaymentLocator::from_id(payment.id(), None))
            .await
            .unwrap();
        assert_eq!(
            (result.status(), result.bounced_transfers),
            (expected_status, expected_transfers)
        );
        let receipt = client.prove_payment(payment.id(), None).await.unwrap();
        client.verifier().verify_proof(&receipt).unwrap();
    }
}

#[tokio::test]
async fn every_payment_of_a_block_with_several_pages_is_proved() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let mut payments = Vec::new();
    // Each payment is included twice: one full page, one leaf pair more, and five uneven pages.
    for payment_count in [16, 17, 67] {
        payments.extend(
            (0..payment_count).map(|_| chain.submit_payment(0, create_transfers(&[(1, 1)]))),
        );
        chain.run_ticks(2);
    }
    let (_running, client) = chain
        .cluster
        .connect_indexer(chain.cluster.create_config(directory.path()))
        .await;
    for payment in &payments {
        assert_eq!(get_status(&client, payment).await, PaymentStatus::Settled);
    }
}

#[tokio::test]
async fn failed_superseded_and_expired_are_proved_and_never_change() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let skipped = chain.sign_payment(0, create_transfers(&[(1, 1)]));
    let failed = chain.submit_payment(0, create_transfers(&[(1, u64::MAX)]));
    let unsent = chain.sign_payment(0, create_transfers(&[(1, 1)]));
    chain.run_ticks(3);
    let (running, client) = chain
        .cluster
        .connect_indexer(chain.cluster.create_config(directory.path()))
        .await;
    assert!(!get_status(&client, &unsent).await.is_final());
    // The sender gets only credits for many blocks, and then only debits.
    for (sender, recipient) in [(1, 0), (0, 1)] {
        for _ in 0..60 {
            chain.submit_payment(sender, create_transfers(&[(recipient, 1)]));
            chain.run_ticks(1);
        }
        running.wait_for_height(chain.cluster.get_height()).await;
        assert_eq!(get_status(&client, &failed).await, PaymentStatus::Failed);
        assert_eq!(
            get_status(&client, &skipped).await,
            PaymentStatus::Superseded
        );
    }
    assert_eq!(get_status(&client, &unsent).await, PaymentStatus::Expired);
}

#[tokio::test]
async fn key_changes_and_payments_are_decided_by_their_own_counters() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let skipped = chain.sign_payment(0, create_transfers(&[(1, 1)]));
    let changes = [0, 1, 2].map(|sequence| chain.submit_key_change(0, sequence));
    chain.submit_payment(0, create_transfers(&[(1, 1)]));
    let [rival, unsent] = [1, 3].map(|sequence| chain.sign_key_change(0, sequence));
    chain.run_ticks(6);
    let config = chain.cluster.create_config(directory.path());
    let (_running, client) = chain.cluster.connect_indexer(config).await;
    for (payment, expected) in [
        (&changes[1], PaymentStatus::Settled),
        (&skipped, PaymentStatus::Superseded),
        (&rival, PaymentStatus::Superseded),
        (&unsent, PaymentStatus::Unknown),
    ] {
        assert_eq!(get_status(&client, payment).await, expected);
    }
}

#[tokio::test]
async fn indexers_with_one_shard_each_answer_like_one_with_both() {
    let (mut chain, directories) = (
        MockChain::start().await,
        [(); 3].map(|()| tempdir().unwrap()),
    );
    let list_accounts = |shard| {
        Vec::from_iter(
            (0..FUNDED_COUNT).filter(|&index| get_address(index).shard(SHARD_COUNT).0 == shard),
        )
    };
    let (first, second) = (list_accounts(0), list_accounts(1));
    let (payer, forwarder, closed) = (first[0], second[0], first[1]);
    chain.submit_payment(
        forwarder,
        Action::SetForwarding {
            target: get_address(closed),
            share_basis_points: 2500,
        },
    );
    chain.submit_payment(closed, Action::Close);
    let payment = chain.submit_payment(payer, create_transfers(&[(forwarder, 1000)]));
    chain.run_ticks(5);
    let cluster = &chain.cluster;
    let (_whole, expected_client) = cluster
        .connect_indexer(cluster.create_config(directories[2].path()))
        .await;
    let (mut parts, mut endpoints) = (Vec::new(), Vec::new());
    for (shard, directory) in (0..SHARD_COUNT).zip(&directories) {
        let mut config = cluster.create_config(directory.path());
        config.shards = ShardSet(1 << shard);
        let mut part = cluster.start_indexer(config).await;
        endpoints.push(part.serve_api().await);
        parts.push(part);
    }
    let client = cluster.create_client(&endpoints);

    let trace = get_trace(&client, payment.id()).await.unwrap();
    let shards = Vec::from_iter(trace.entries.iter().map(|entry| entry.shard));
    assert_eq!((shards, trace.is_complete), (vec![0, 1, 0, 1], true));
    assert_eq!(
        trace.entries,
        get_trace(&expected_client, payment.id())
            .await
            .unwrap()
            .entries
    );
    assert_eq!(trace.result.unwrap().status(), PaymentStatus::Settled);
    for account in [payer, forwarder, closed] {
        let expected = wait_for_balances(&expected_client, account).await;
        assert_eq!(wait_for_balances(&client, account).await, expected);
    }
}
