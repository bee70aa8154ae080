//! Batches whose recipients travel as account indexes.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_client::proto::PaymentStatus;
use rubicon_network::{
    Channel,
    simulated::{Delivery, DeliveryKind},
};
use rubicon_replica::protocol::{BatchForm, decode_proposal_message};
use rubicon_simulation::{ChainParameters, Cluster, run_scenario};
use rubicon_types::{Address, NodeId, SecretKey, TICK_MS, decode, encode};

use crate::{DESTINATION, SOURCE, sync::wait_until_ready, wait_for_answer};

const RECIPIENT_COUNT: usize = 50;
/// A debit and its credit take a tick each, and a missed tick would exceed this.
const SETTLEMENT_TIMEOUT_MS: u64 = 2 * TICK_MS + 300;

/// The form and length of the last batch that each process has received.
type Receipts = Arc<Mutex<BTreeMap<NodeId, (BatchForm, usize)>>>;

fn create_parameters() -> ChainParameters {
    ChainParameters {
        accounts_per_shard: 4 * RECIPIENT_COUNT,
        ..ChainParameters::default()
    }
}

/// Makes the verifiers ask for addresses from now on, so that they receive batches as large as the stored ones.
pub(crate) fn refuse_indexed_batches(cluster: &Cluster) {
    for verifier in cluster.chain.list_verifiers(SOURCE) {
        let network = cluster.get_node(verifier).unwrap().network;
        let (runtime, collators) = (
            cluster.get_runtime(verifier).unwrap(),
            cluster.chain.list_collators(SOURCE),
        );
        runtime.clone().spawn("refuse_indexes", async move {
            loop {
                network.multicast(&collators, Channel::IndexFailure, Bytes::new());
                runtime.sleep(Duration::from_secs(5)).await;
            }
        });
    }
}

/// Records the batches, and passes each answer to an index query through `alter_answer`.
fn record_batches(
    cluster: &Cluster,
    alter_answer: impl Fn(&Delivery) -> Option<Bytes> + Send + 'static,
) -> Receipts {
    let receipts = Receipts::default();
    let recorded = receipts.clone();
    cluster.set_filter(move |delivery| {
        if delivery.channel == Channel::Batch {
            let (_, attachment) = decode_proposal_message(&delivery.payload).unwrap();
            let receipt = (attachment.form, attachment.batch.len());
            recorded.lock().insert(delivery.recipient, receipt);
        }
        match (delivery.channel, delivery.kind) {
            (Channel::AccountIndexes, DeliveryKind::Response) => alter_answer(&delivery),
            _ => Some(delivery.payload),
        }
    });
    receipts
}

/// The existing accounts of `group`, from both shards.
fn list_recipients(cluster: &Cluster, group: usize) -> Vec<Address> {
    let get_address = |index| (cluster.chain).get_address([SOURCE, DESTINATION][index % 2], index);
    let indexes = group * RECIPIENT_COUNT..(group + 1) * RECIPIENT_COUNT;
    indexes.map(get_address).collect()
}

/// Pays `recipients` early in a tick, and waits until that has settled.
async fn settle_payout(cluster: &Cluster, recipients: &[Address]) {
    let runtime = &cluster.runtime;
    (runtime.sleep_until_ms(runtime.now_ms().next_multiple_of(TICK_MS) + 100)).await;
    let payment = cluster.submit_payment(SOURCE, recipients, 10);
    wait_for_answer(
        cluster,
        payment,
        PaymentStatus::Settled,
        SETTLEMENT_TIMEOUT_MS,
    )
    .await;
}

fn list_verifier_forms(cluster: &Cluster, receipts: &Receipts) -> Vec<BatchForm> {
    let verifiers = cluster.chain.list_verifiers(SOURCE);
    Vec::from_iter(verifiers.iter().map(|node| receipts.lock()[node].0))
}

#[test]
fn verifiers_of_all_shards_get_indexes_for_existing_accounts_and_the_standby_gets_addresses() {
    run_scenario(1, create_parameters(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let receipts = record_batches(cluster, |answer| Some(answer.payload.clone()));
        let mut recipients = list_recipients(cluster, 0);
        recipients.push(SecretKey::from_seed(&[7; 32]).address());
        settle_payout(cluster, &recipients).await;

        assert_eq!(
            list_verifier_forms(cluster, &receipts),
            [BatchForm::Indexed; 4]
        );
        let (verifiers, mut receipts) = (
            cluster.chain.list_verifiers(SOURCE),
            receipts.lock().clone(),
        );
        let indexed_length = receipts[&verifiers[0]].1;
        receipts.retain(|node, _| !verifiers.contains(node));
        let [(BatchForm::Stored, stored_length)] = Vec::from_iter(receipts.into_values())[..]
        else {
            panic!("the standby did not get the stored form");
        };
        assert!(stored_length - indexed_length > 30 * RECIPIENT_COUNT);
    });
}

#[test]
fn verifiers_with_only_some_shards_get_addresses() {
    let parameters = ChainParameters {
        verifiers_per_validator: 2,
        ..create_parameters()
    };
    run_scenario(1, parameters, async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        cluster.set_filter(|delivery| {
            assert_ne!(delivery.channel, Channel::AccountIndexes);
            Some(delivery.payload)
        });
        settle_payout(cluster, &list_recipients(cluster, 0)).await;
        let receipts = record_batches(cluster, |_| None);
        settle_payout(cluster, &list_recipients(cluster, 0)).await;
        assert_eq!(
            list_verifier_forms(cluster, &receipts),
            [BatchForm::Stored; 4]
        );
    });
}

#[test]
fn without_answers_known_recipients_go_by_index_and_others_by_address() {
    run_scenario(1, create_parameters(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        settle_payout(cluster, &list_recipients(cluster, 0)).await;
        let receipts = record_batches(cluster, |_| None);
        for (group, expected) in [(1, BatchForm::Stored), (0, BatchForm::Indexed)] {
            settle_payout(cluster, &list_recipients(cluster, group)).await;
            assert_eq!(list_verifier_forms(cluster, &receipts), [expected; 4]);
        }
    });
}

#[test]
fn false_indexes_delay_no_block_and_their_provider_is_replaced() {
    for seed in 1..4 {
        run_scenario(seed, create_parameters(), async |cluster| {
            cluster.wait_for_blocks(2, 10_000).await;
            let liar = Mutex::new(None);
            let receipts = record_batches(cluster, move |answer| {
                let mut indexes: Vec<Option<u32>> = decode(&answer.payload).unwrap();
                if *liar.lock().get_or_insert(answer.origin) == answer.origin {
                    indexes.swap(0, 2);
                }
                Some(encode(&indexes).into())
            });
            let recipients = list_recipients(cluster, 0);
            for expected in [BatchForm::Indexed, BatchForm::Stored] {
                settle_payout(cluster, &recipients).await;
                assert_eq!(list_verifier_forms(cluster, &receipts), [expected; 4]);
            }
            cluster.sleep_ms(10_000).await;
            // The second payout would have the stored form if the first one had failed.
            for _ in 0..2 {
                settle_payout(cluster, &recipients).await;
                assert_eq!(
                    list_verifier_forms(cluster, &receipts),
                    [BatchForm::Indexed; 4]
                );
            }
            assert_eq!(cluster.get_event_count("refused a proposal"), 0);
        });
    }
}

#[test]
fn verifier_that_cannot_restore_a_batch_is_the_only_one_that_gets_addresses() {
    run_scenario(1, create_parameters(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let verifiers = cluster.chain.list_verifiers(SOURCE);
        let victim = verifiers[0];
        cluster.set_filter(move |delivery| {
            let mut payload = delivery.payload.to_vec();
            if (delivery.channel, delivery.recipient) == (Channel::Batch, victim) {
                payload.pop();
            }
            Some(payload.into())
        });
        let recipients = list_recipients(cluster, 0);
        settle_payout(cluster, &recipients).await;
        let receipts = record_batches(cluster, |answer| Some(answer.payload.clone()));
        settle_payout(cluster, &recipients).await;
        let mut expected = [BatchForm::Indexed; 4];
        expected[0] = BatchForm::Stored;
        assert_eq!(list_verifier_forms(cluster, &receipts), expected);
        wait_until_ready(cluster, victim, 1_000).await;
    });
}
