//! What a client of one session sees under forgeries, resends, stalls and floods.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_admission::{Admission, PaymentQuery, SessionSender};
use rubicon_client::proto::{PaymentResult, PaymentStatus, Reason, SubmitRequest};
use rubicon_ledger::{
    AccountSigner, Action, PaymentContent, PaymentsApplication, Recipient, SignedPayment,
};
use rubicon_master::Congestion;
use rubicon_simulation::{ChainParameters, Cluster, run_scenario};
use rubicon_types::{Address, Limits, ShardId, TICK_MS};

use crate::{DESTINATION, SOURCE, get_header, wait_for_answer};

/// The single-transfer payments that one block of [`create_small_parameters`] holds.
const BLOCK_PAYMENTS: u64 = 100;

fn create_small_parameters() -> ChainParameters {
    let limits = Limits {
        max_external_work: 20 * BLOCK_PAYMENTS,
        ..Limits::default()
    };
    ChainParameters {
        limits,
        ..ChainParameters::default()
    }
}

pub fn get_admission(cluster: &Cluster) -> Admission<PaymentsApplication> {
    get_shard_admission(cluster, SOURCE)
}

pub fn get_shard_admission(cluster: &Cluster, shard: ShardId) -> Admission<PaymentsApplication> {
    let node = cluster.get_node(cluster.get_owner(shard)).unwrap();
    node.admissions.find_admission(shard).unwrap()
}

pub fn create_content(
    cluster: &Cluster,
    sender: usize,
    sequence: u64,
    amount: u64,
) -> PaymentContent {
    let address = cluster.chain.get_address(DESTINATION, 1);
    PaymentContent {
        sender: cluster.chain.get_address(SOURCE, sender),
        sequence,
        allow_gaps: true,
        uses_key_sequence: false,
        nonce: None,
        max_fee: None,
        expires_at_ms: cluster.runtime.now_ms() + 60_000,
        reference: Vec::new(),
        action: Action::Transfers(vec![Recipient { address, amount }]),
    }
}

pub fn sign_content(cluster: &Cluster, signer: usize, content: &PaymentContent) -> SignedPayment {
    cluster.sign_content(content, &cluster.chain.accounts[SOURCE.index()][signer])
}

pub fn encode_payment(cluster: &Cluster, sender: usize, sequence: u64, amount: u64) -> Bytes {
    let content = create_content(cluster, sender, sequence, amount);
    sign_content(cluster, sender, &content).as_bytes().clone()
}

pub async fn read_balance(cluster: &Cluster, sender: usize) -> u64 {
    let state = get_admission(cluster).shard().lock_state().await.unwrap();
    state
        .get_final_account(&cluster.chain.get_address(SOURCE, sender))
        .unwrap()
        .balance
}

/// A session with the owner of [`SOURCE`], and its results by index.
pub struct Session {
    sender: SessionSender<PaymentsApplication>,
    submitted_count: usize,
    results: Arc<Mutex<BTreeMap<u64, PaymentResult>>>,
}

impl Session {
    pub async fn open(cluster: &Cluster, connection: u64) -> Self {
        let (sender, mut receiver) = get_admission(cluster)
            .open_session(connection)
            .await
            .unwrap();
        let results = Arc::new(Mutex::new(BTreeMap::new()));
        let collected = results.clone();
        cluster.runtime.spawn("collect_results", async move {
            while let Ok(Some(batch)) = receiver.receive_results().await {
                for result in batch.results {
                    assert_eq!(collected.lock().insert(result.index, result), None);
                }
            }
        });
        Self {
            sender,
            submitted_count: 0,
            results,
        }
    }

    pub async fn submit_payments(&mut self, payments: impl IntoIterator<Item = Bytes>) {
        let payments = Vec::from_iter(payments);
        self.submitted_count += payments.len();
        self.sender.submit_payments(payments).await.unwrap();
    }

    /// Submits `count` valid payments, which take their senders in rotation.
    async fn submit_load(&mut self, cluster: &Cluster, count: u64) {
        let first = self.submitted_count as u64;
        let create = |sequence: u64| {
            let sender = 1 + sequence as usize % 8;
            sign_content(
                cluster,
                sender,
                &create_content(cluster, sender, sequence, 1),
            )
            .as_bytes()
            .clone()
        };
        self.submit_payments((first..first + count).map(create))
            .await;
    }

    pub async fn wait_for_results(&self, cluster: &Cluster) -> Vec<PaymentResult> {
        let is_complete = || self.results.lock().len() == self.submitted_count;
        cluster
            .wait_until("every submission has a result", 20_000, is_complete)
            .await;
        self.results.lock().values().cloned().collect()
    }
}

pub fn list_statuses(results: &[PaymentResult]) -> Vec<(PaymentStatus, Reason)> {
    results
        .iter()
        .map(|result| (result.status(), result.reason()))
        .collect()
}

/// The answer to one payment of `amount` from `sender`, whose sequence number is the time.
pub async fn submit_and_wait(
    cluster: &Cluster,
    sender: usize,
    amount: u64,
) -> (PaymentStatus, Reason) {
    let mut session = Session::open(cluster, 100).await;
    session
        .submit_payments([encode_payment(
            cluster,
            sender,
            cluster.runtime.now_ms(),
            amount,
        )])
        .await;
    list_statuses(&session.wait_for_results(cluster).await)[0]
}

#[test]
fn forged_copy_neither_displaces_nor_answers_for_the_genuine_payment() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let content = create_content(cluster, 1, 0, 5);
        let [genuine, forged] =
            [1, 2].map(|signer| sign_content(cluster, signer, &content).as_bytes().clone());
        let mut session = Session::open(cluster, 100).await;
        session
            .submit_payments([&forged, &genuine, &forged, &genuine].map(Bytes::clone))
            .await;
        session.wait_for_results(cluster).await;
        session.submit_payments([forged, genuine]).await;
        let results = session.wait_for_results(cluster).await;
        let expected = [
            (PaymentStatus::Refused, Reason::BadSignature),
            (PaymentStatus::Debited, Reason::None),
        ];
        assert_eq!(list_statuses(&results), expected.repeat(3));
        assert!(results[1].height == results[3].height && results[1].height == results[5].height);
    });
}

#[test]
fn unauthorized_signer_gets_no_temporary_refusal() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let mut session = Session::open(cluster, 100).await;
        let content = PaymentContent {
            expires_at_ms: cluster.runtime.now_ms() - 1,
            ..create_content(cluster, 1, 0, 5)
        };
        let chain_id = cluster.chain.genesis.compute_chain_id();
        let payments = [1, 2].map(|index| {
            let key = cluster.chain.accounts[SOURCE.index()][index].clone();
            let signer = AccountSigner::new(content.sender, vec![key]);
            let payment = signer.sign_content(&chain_id, &content).unwrap();
            payment.as_bytes().clone()
        });
        session.submit_payments(payments).await;
        assert_eq!(
            list_statuses(&session.wait_for_results(cluster).await),
            [Reason::Expiring, Reason::BadSignature].map(|reason| (PaymentStatus::Refused, reason))
        );
    });
}

#[test]
fn unusable_payments_get_typed_answers() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let now_ms = cluster.runtime.now_ms();
        let create = |sender, edit: &dyn Fn(&mut PaymentContent)| {
            let mut content = create_content(cluster, sender, 1, 1);
            edit(&mut content);
            sign_content(cluster, sender, &content).as_bytes().clone()
        };
        let refuse = |reason| (PaymentStatus::Refused, reason);
        let (payments, expected): (Vec<_>, Vec<_>) = [
            (Bytes::new(), refuse(Reason::Malformed)),
            (
                create(1, &|content| {
                    content.sender = cluster.chain.get_address(DESTINATION, 1)
                }),
                refuse(Reason::WrongShard),
            ),
            (
                create(1, &|content| content.sender.0[31] ^= 1),
                refuse(Reason::UnknownSender),
            ),
            (
                create(1, &|content| content.expires_at_ms = u64::MAX),
                refuse(Reason::LifetimeTooLong),
            ),
            (
                create(1, &|content| content.expires_at_ms = now_ms - 1),
                refuse(Reason::Expiring),
            ),
            (
                create(1, &|content| {
                    content.expires_at_ms = now_ms.next_multiple_of(TICK_MS) - 1
                }),
                (PaymentStatus::Expired, Reason::None),
            ),
            (
                create(1, &|content| content.expires_at_ms = 0),
                (PaymentStatus::Expired, Reason::None),
            ),
            (
                create(2, &|content| content.allow_gaps = false),
                refuse(Reason::SequenceGap),
            ),
            (
                create(2, &|content| content.sequence = u64::MAX - 1),
                refuse(Reason::SequenceTooHigh),
            ),
            (
                create(2, &|content| {
                    content.action = Action::Transfers(vec![Recipient {
                        address: Address([0; 32]),
                        amount: 1,
                    }])
                }),
                refuse(Reason::UnsafeAddress),
            ),
            (create(3, &|_| {}), (PaymentStatus::Debited, Reason::None)),
            (
                create(3, &|content| content.reference = vec![1]),
                refuse(Reason::SequencePending),
            ),
        ]
        .into_iter()
        .unzip();
        let mut session = Session::open(cluster, 100).await;
        session.submit_payments(payments.clone()).await;
        assert_eq!(
            list_statuses(&session.wait_for_results(cluster).await),
            expected
        );
        session.submit_payments(payments.last().cloned()).await;
        let results = session.wait_for_results(cluster).await;
        assert_eq!(results[payments.len()].status(), PaymentStatus::Superseded);
    });
}

#[test]
fn failed_payment_does_not_run_after_its_sender_is_funded() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let whole_balance = sign_content(cluster, 1, &create_content(cluster, 1, 0, 1_000_000_001));
        let mut session = Session::open(cluster, 100).await;
        session
            .submit_payments([whole_balance.as_bytes().clone()])
            .await;
        session.wait_for_results(cluster).await;
        let funding = cluster.submit_payment(SOURCE, &[whole_balance.sender()], 1_000);
        wait_for_answer(cluster, funding, PaymentStatus::Settled, 5_000).await;
        session
            .submit_payments([whole_balance.as_bytes().clone()])
            .await;
        let results = session.wait_for_results(cluster).await;
        assert_eq!(
            list_statuses(&results),
            [(PaymentStatus::Failed, Reason::InsufficientFunds); 2]
        );
        assert_eq!(results[0].height, results[1].height);
    });
}

#[test]
fn flood_at_twenty_times_capacity_is_answered_and_spares_other_connections() {
    run_scenario(1, create_small_parameters(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let before = get_header(cluster, SOURCE);
        let mut flood = Session::open(cluster, 100).await;
        let mut probes = Vec::new();
        for _ in 0..20 {
            flood.submit_load(cluster, 20 * BLOCK_PAYMENTS).await;
            probes.push(cluster.submit_payment(
                SOURCE,
                &[cluster.chain.get_address(DESTINATION, 2)],
                1,
            ));
            cluster.sleep_ms(TICK_MS).await;
            if let Some(probe) = probes.iter().nth_back(4) {
                assert_eq!(
                    cluster.clients.get_answer(*probe),
                    Some(PaymentStatus::Settled)
                );
            }
        }
        let after = get_header(cluster, SOURCE);
        assert_eq!(
            after.chain_time_ms - before.chain_time_ms,
            (after.height - before.height) * TICK_MS
        );
        let unanswered_count = flood.submitted_count - flood.results.lock().len();
        assert!(
            unanswered_count < 50 * BLOCK_PAYMENTS as usize,
            "{unanswered_count} payments are queued"
        );
        let results = flood.wait_for_results(cluster).await;
        let (debited, refused): (Vec<_>, Vec<_>) = results
            .iter()
            .partition(|result| result.status() == PaymentStatus::Debited);
        assert!(
            debited.len() as u64 >= 18 * BLOCK_PAYMENTS,
            "{} payments debited",
            debited.len()
        );
        assert!(
            refused
                .iter()
                .all(|result| result.reason() == Reason::Overloaded && result.retry_after_ms > 0)
        );
    });
}

#[test]
fn sender_gets_only_the_block_space_that_its_balance_pays_for() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let (balance, fee) = (
            read_balance(cluster, 1).await,
            cluster.chain.genesis.config.fee,
        );
        // The first payment leaves two fees, and the others cannot be afforded.
        let create = |sequence| encode_payment(cluster, 1, sequence, balance - 3 * fee);
        let mut session = Session::open(cluster, 100).await;
        session.submit_payments((0..50).map(create)).await;
        session.wait_for_results(cluster).await;
        session.submit_payments((50..100).map(create)).await;
        let mut expected = vec![(PaymentStatus::Debited, Reason::None)];
        expected.resize(3, (PaymentStatus::Failed, Reason::InsufficientFunds));
        expected.resize(100, (PaymentStatus::Refused, Reason::InsufficientFunds));
        assert_eq!(
            list_statuses(&session.wait_for_results(cluster).await),
            expected
        );
        let blocks = cluster.history.list_blocks(SOURCE);
        let external_counts = (blocks.iter()).map(|block| block.block.header.external_count);
        assert_eq!(
            (external_counts.sum::<u32>(), read_balance(cluster, 1).await),
            (3, 0)
        );
    });
}

#[test]
fn payment_enters_the_next_block_beside_a_flood_from_its_own_address() {
    let byte_limits = Limits {
        max_external_bytes: 157 * BLOCK_PAYMENTS,
        ..Limits::default()
    };
    for (limits, connection_count) in [(create_small_parameters().limits, 100), (byte_limits, 1)] {
        let parameters = ChainParameters {
            limits,
            ..ChainParameters::default()
        };
        run_scenario(1, parameters, async move |cluster| {
            cluster.wait_for_blocks(4, 10_000).await;
            let mut floods = Vec::new();
            for connection in 1..=connection_count {
                floods.push(Session::open(cluster, connection).await);
            }
            let mut ordinary = Session::open(cluster, 1000).await;
            let create = |sender, sequence| encode_payment(cluster, sender, sequence, 1);
            let mut expected_times_ms = Vec::new();
            for tick in 0..6 {
                let tick_ms = cluster.runtime.now_ms().next_multiple_of(TICK_MS);
                cluster.runtime.sleep_until_ms(tick_ms + 10).await;
                for sequence in (tick * 4 * BLOCK_PAYMENTS..).take(4 * BLOCK_PAYMENTS as usize) {
                    let flood = &mut floods[(sequence % connection_count) as usize];
                    flood
                        .submit_payments([create(1 + sequence as usize % 4, sequence / 4)])
                        .await;
                }
                cluster.sleep_ms(100 * tick + 1).await;
                ordinary.submit_payments([create(9, tick)]).await;
                expected_times_ms.push(tick_ms + TICK_MS);
            }
            let results = ordinary.wait_for_results(cluster).await;
            let blocks = cluster.history.list_blocks(SOURCE);
            for (result, expected_time_ms) in results.iter().zip(expected_times_ms) {
                let mut headers = blocks.iter().map(|block| &block.block.header);
                let header = headers
                    .find(|header| header.height == result.height)
                    .unwrap();
                assert_eq!(
                    (result.status(), header.chain_time_ms),
                    (PaymentStatus::Debited, expected_time_ms)
                );
                // The flood also gets the space that was kept for late arrivals.
                assert_eq!(u64::from(header.external_count), BLOCK_PAYMENTS);
            }
        });
    }
}

#[test]
fn queued_payments_that_cannot_reach_a_block_take_no_capacity() {
    run_scenario(1, create_small_parameters(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let mut session = Session::open(cluster, 100).await;
        let expires_at_ms = cluster.runtime.now_ms().next_multiple_of(TICK_MS) + 3 * TICK_MS - 1;
        let create = |sequence: u64| {
            let mut content = create_content(cluster, 1, sequence, 1);
            content.expires_at_ms = expires_at_ms;
            sign_content(cluster, 1, &content).as_bytes().clone()
        };
        (session.submit_payments((0..8 * BLOCK_PAYMENTS).map(create))).await;
        let results = session.wait_for_results(cluster).await;
        let (debited, refused): (Vec<_>, Vec<_>) =
            (results.iter()).partition(|result| result.status() == PaymentStatus::Debited);
        assert!(!debited.is_empty() && !refused.is_empty());
        let blocks = cluster.history.list_blocks(SOURCE);
        let external_counts = (blocks.iter()).map(|block| block.block.header.external_count);
        assert_eq!(external_counts.sum::<u32>() as usize, debited.len());
    });
}

#[test]
fn five_second_stall_with_a_status_flood_refuses_nothing() {
    run_scenario(1, create_small_parameters(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let mut session = Session::open(cluster, 100).await;
        cluster.set_filter(|_| None);
        let payment = sign_content(cluster, 9, &create_content(cluster, 9, 0, 1));
        session.submit_payments([payment.as_bytes().clone()]).await;
        let (admission, query) = (get_admission(cluster), PaymentQuery::Payment(payment));
        for _ in 0..8 {
            session.submit_load(cluster, BLOCK_PAYMENTS / 2).await;
            cluster.sleep_ms(TICK_MS).await;
            for _ in 0..2_000 {
                assert_eq!(
                    admission.get_status(&query).await.unwrap().status(),
                    PaymentStatus::Pending
                );
            }
        }
        cluster.clear_filter();
        let results = session.wait_for_results(cluster).await;
        assert!(
            results
                .iter()
                .all(|result| result.status() == PaymentStatus::Debited)
        );
    });
}

#[test]
fn credit_that_funds_an_unaffordable_payment_gives_its_successors_no_free_block_space() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let (balance, fee) = (
            read_balance(cluster, 1).await,
            cluster.chain.genesis.config.fee,
        );
        let credit = cluster.submit_payment(
            DESTINATION,
            &[cluster.chain.get_address(SOURCE, 1)],
            3 * fee,
        );
        let is_debited = || get_header(cluster, DESTINATION).external_count == 1;
        cluster
            .wait_until("the credit is debited", 5_000, is_debited)
            .await;
        // By then the open block has run the credit, and the final balance does not include it.
        cluster.sleep_ms(TICK_MS / 2).await;
        let mut session = Session::open(cluster, 100).await;
        session
            .submit_payments([encode_payment(cluster, 1, 0, balance)])
            .await;
        session
            .submit_payments((1..50).map(|sequence| encode_payment(cluster, 1, sequence, fee)))
            .await;
        let mut expected = vec![(PaymentStatus::Debited, Reason::None); 2];
        expected.resize(50, (PaymentStatus::Refused, Reason::InsufficientFunds));
        assert_eq!(
            list_statuses(&session.wait_for_results(cluster).await),
            expected
        );
        wait_for_answer(cluster, credit, PaymentStatus::Settled, 5_000).await;
    });
}

#[test]
fn unaffordable_payment_is_refused_while_its_recipient_is_congested() {
    run_scenario(1, crate::create_tiny_parameters(), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let unaffordable_amount = 2 * read_balance(cluster, 1).await;
        assert_eq!(
            submit_and_wait(cluster, 1, unaffordable_amount).await,
            (PaymentStatus::Failed, Reason::InsufficientFunds)
        );
        cluster.submit_payment(SOURCE, &[cluster.chain.get_address(DESTINATION, 1); 40], 1);
        let is_congested = || {
            !get_header(cluster, DESTINATION)
                .progress
                .congested_accounts
                .is_empty()
        };
        cluster
            .wait_until("the recipient is congested", 5_000, is_congested)
            .await;
        assert_eq!(
            futures::join!(submit_and_wait(cluster, 1, unaffordable_amount), async {
                cluster.sleep_ms(TICK_MS / 2).await;
                submit_and_wait(cluster, 2, 1).await
            }),
            (
                (PaymentStatus::Refused, Reason::DestinationCongested),
                (PaymentStatus::Debited, Reason::None)
            )
        );
    });
}

#[test]
fn shards_that_resume_together_do_not_refuse_each_other_as_stalled() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        cluster
            .chain
            .list_nodes()
            .into_iter()
            .for_each(|node| cluster.crash_node(node));
        cluster
            .chain
            .list_verifiers(SOURCE)
            .into_iter()
            .for_each(|node| {
                rubicon_store::confirm_start(&cluster.get_disk(node)).unwrap();
                cluster.start_node(node);
            });
        cluster.sleep_ms(10_000).await;
        cluster
            .chain
            .list_collators(SOURCE)
            .into_iter()
            .for_each(|node| cluster.start_node(node));
        let has_owner = || {
            (cluster.get_replica(cluster.get_owner(SOURCE), SOURCE))
                .is_some_and(|replica| replica.get_mempool().is_some())
        };
        cluster
            .wait_until("the source has an owner", 10_000, has_owner)
            .await;
        assert!(!Congestion::new(&cluster.get_master_state()).is_empty());
        assert_eq!(
            submit_and_wait(cluster, 1, 1).await,
            (PaymentStatus::Debited, Reason::None)
        );
    });
}

#[test]
fn payments_that_wait_for_one_flush_on_many_connections_keep_their_order() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        cluster
            .sleep_ms(TICK_MS - cluster.runtime.now_ms() % TICK_MS + 50)
            .await;
        let mut sessions = Vec::new();
        // The queue serves connections in the order of their ids.
        for (sequence, connection) in (0..).zip([102, 103, 101, 100]) {
            let mut session = Session::open(cluster, connection).await;
            session
                .submit_payments([encode_payment(cluster, 1, sequence, 1)])
                .await;
            sessions.push(session);
        }
        for session in sessions {
            assert_eq!(
                session.wait_for_results(cluster).await[0].status(),
                PaymentStatus::Debited
            );
        }
    });
}

#[test]
fn copy_on_a_second_connection_does_not_overtake_its_predecessor() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let payments = [0, 1].map(|sequence| encode_payment(cluster, 1, sequence, 1));
        let (mut sender, mut receiver) = get_admission(cluster).open_session(100).await.unwrap();
        let mut submit_on_stream = async |sequence: u64| {
            let request = SubmitRequest {
                chain_id: cluster.chain.chain_id.0.to_vec().into(),
                payments: vec![payments[sequence as usize].clone()],
                min_next_sequences: vec![sequence],
                ..SubmitRequest::default()
            };
            sender.submit_request(request).await.unwrap();
            receiver
                .receive_results()
                .await
                .unwrap()
                .unwrap()
                .results
                .remove(0)
        };
        // As after a refusal under load, the stream has yet to resend payment 0.
        assert_eq!(submit_on_stream(1).await.reason(), Reason::SequenceGap);
        let mut second_session = Session::open(cluster, 101).await;
        second_session.submit_payments([payments[1].clone()]).await;
        cluster.sleep_ms(3 * TICK_MS).await;
        assert_ne!(
            submit_on_stream(0).await.status(),
            PaymentStatus::Superseded,
            "a copy on a second connection superseded its predecessor"
        );
    });
}
