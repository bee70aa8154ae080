//! Batches that name their senders by account index.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use rubicon_client::proto::PaymentStatus;
use rubicon_ledger::{Action, PaymentsApplication, Recipient};
use rubicon_network::Channel;
use rubicon_replica::StoredChain;
use rubicon_replica::protocol::{BatchAttachment, decode_proposal_message, encode_batch_header};
use rubicon_simulation::{ChainParameters, Cluster, run_scenario};
use rubicon_store::Store;
use rubicon_types::{NodeId, SecretKey};

use crate::sync::wait_until_ready;
use crate::{DESTINATION, SOURCE, wait_for_answer};

pub(crate) async fn open_stored_chain(
    cluster: &Cluster,
    id: NodeId,
) -> StoredChain<PaymentsApplication> {
    let disk = Arc::new(cluster.get_disk(id));
    let (store, records) = Store::open_read_only(disk, cluster.chain.chain_id).unwrap();
    let genesis = cluster.chain.genesis.clone();
    let epochs = rubicon_consensus::read_epoch_starts(&store, &records, &genesis).await;
    let snapshots = cluster.chain.opening_snapshots.clone();
    StoredChain {
        revisions: cluster.get_master_state().revisions.clone(),
        application: PaymentsApplication,
        genesis,
        finality: epochs.finality,
        master_blocks: rubicon_consensus::read_stored_blocks(&store, &records).await,
        stores: vec![(store, records)],
        load_genesis_state: rubicon_archive::create_opening_loader(snapshots),
    }
}

#[test]
fn index_of_a_new_account_resolves_in_catch_up_and_offline_replay() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let verifier = cluster.chain.list_verifiers(SOURCE)[3];
        cluster.kill_node(verifier);
        let key = ((0..=u8::MAX).map(|seed| SecretKey::from_seed(&[seed; 32])))
            .find(|key| key.address().shard(cluster.chain.genesis.shard_count()) == SOURCE)
            .unwrap();
        let address = key.address();
        let funding = cluster.submit_payment(SOURCE, &[address], 1_000);
        wait_for_answer(cluster, funding, PaymentStatus::Settled, 10_000).await;
        cluster.wait_for_blocks(5, 10_000).await;

        cluster.set_filter(move |delivery| {
            let has_address = delivery.payload.windows(32).any(|part| part == address.0);
            assert!(delivery.channel != Channel::Batch || !has_address);
            Some(delivery.payload)
        });
        let first_height = cluster.get_height(SOURCE);
        let action = Action::Transfers(vec![Recipient {
            address: cluster.chain.get_address(SOURCE, 1),
            amount: 5,
        }]);
        let payment = cluster.submit_content(&cluster.create_content(&key, action), &key);
        wait_for_answer(cluster, payment, PaymentStatus::Settled, 10_000).await;
        let last_height = cluster.get_height(SOURCE) + 1;
        cluster.start_node(verifier);
        wait_until_ready(cluster, verifier, 10_000).await;
        cluster.wait_for_blocks(4, 10_000).await;

        let chain = open_stored_chain(cluster, verifier).await;
        let mut message_count = 0;
        for height in first_height..=last_height {
            let header = chain
                .replay_block(SOURCE, height, None)
                .await
                .unwrap()
                .header;
            message_count += header.external_count + header.internal_count;
        }
        assert_eq!(message_count, 2);
    });
}

#[test]
fn batches_that_a_relay_alters_are_fetched_again() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let recipient = cluster.chain.get_address(DESTINATION, 1);
        cluster.set_filter(move |delivery| {
            let mut payload = delivery.payload.to_vec();
            if delivery.channel == Channel::Batch
                && let Some(offset) = payload.windows(32).position(|part| part == recipient.0)
            {
                payload[offset] ^= 1;
            }
            Some(payload.into())
        });
        let payment = cluster.submit_payment(SOURCE, &[recipient], 1);
        wait_for_answer(cluster, payment, PaymentStatus::Settled, 3_000).await;
        assert_eq!(cluster.get_event_count("refused a proposal"), 0);
    });
}

#[test]
fn batches_carry_hints_and_false_ones_delay_no_payment() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let hint_bytes = Arc::new(AtomicUsize::new(0));
        let max_hint_bytes = hint_bytes.clone();
        cluster.set_filter(move |delivery| {
            if delivery.channel != Channel::Batch {
                return Some(delivery.payload);
            }
            let (proposal, BatchAttachment { hints, form, batch }) =
                decode_proposal_message(&delivery.payload).unwrap();
            max_hint_bytes.fetch_max(hints.len(), Ordering::Relaxed);
            let header = encode_batch_header(&proposal, &vec![7; hints.len()], form);
            Some([&header[..], &batch].concat().into())
        });
        let recipient = cluster.chain.get_address(DESTINATION, 1);
        let payments = [(); 100].map(|()| cluster.submit_payment(SOURCE, &[recipient], 1));
        wait_for_answer(cluster, payments[99], PaymentStatus::Settled, 3_000).await;
        assert_eq!(hint_bytes.load(Ordering::Relaxed), 100 * 8);
        assert_eq!(cluster.get_event_count("refused a proposal"), 0);
    });
}
