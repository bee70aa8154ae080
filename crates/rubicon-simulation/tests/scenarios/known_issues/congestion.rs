//! Hot accounts that affect others, and the order of one sender's payments.

use rubicon_client::proto::{PaymentStatus, SubmitRequest};
use rubicon_simulation::{ChainParameters, run_scenario};
use rubicon_types::{Progress, TICK_MS};

use super::poll_until;
use crate::{
    DESTINATION, SOURCE,
    admission::{Session, encode_payment, get_admission},
    get_header,
    hot_accounts::{
        check_rule_removal_lifts_the_throttle, create_slow_account_parameters, submit_hot_payments,
    },
};

/// known-19: a header lists only 128 congested accounts, so more of them throttle the whole shard.
#[test]
#[should_panic(expected = "a payment to an account without a backlog has not settled")]
fn unlisted_ranges_do_not_delay_other_accounts() {
    let parameters = ChainParameters {
        accounts_per_shard: 160,
        ..create_slow_account_parameters()
    };
    run_scenario(1, parameters, async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        submit_hot_payments(cluster);
        let has_unlisted_range = || {
            get_header(cluster, DESTINATION).progress.open_range_count as usize
                > Progress::MAX_LISTED
        };
        cluster
            .wait_until("over 128 ranges are open", 5_000, has_unlisted_range)
            .await;
        let payment =
            cluster.submit_payment(SOURCE, &[cluster.chain.get_address(DESTINATION, 0)], 1);
        let is_settled = || cluster.clients.get_answer(payment) == Some(PaymentStatus::Settled);
        assert!(
            poll_until(cluster, 10_000, is_settled).await,
            "a payment to an account without a backlog has not settled after 10 s"
        );
    });
}

/// engine-6: no header of protocol version 3 reports that a forwarding rule was removed.
#[test]
#[should_panic(expected = "an account without a forwarding rule is still throttled")]
fn removing_a_forwarding_rule_lifts_the_throttle_in_version_3() {
    check_rule_removal_lifts_the_throttle(ChainParameters {
        protocol_version: 3,
        ..create_slow_account_parameters()
    });
}

/// known-2: until the original arrives with its bound, a copy equals a deliberate skip.
#[test]
#[should_panic(expected = "a copy that arrived first superseded its predecessor")]
fn copy_that_arrives_before_its_original_keeps_the_order() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let payments = [0, 1].map(|sequence| encode_payment(cluster, 1, sequence, 1));
        let mut copy_session = Session::open(cluster, 101).await;
        copy_session.submit_payments([payments[1].clone()]).await;
        cluster.sleep_ms(3 * TICK_MS).await;
        let (mut sender, mut receiver) = get_admission(cluster).open_session(100).await.unwrap();
        let request = SubmitRequest {
            chain_id: cluster.chain.chain_id.0.to_vec().into(),
            payments: payments.to_vec(),
            min_next_sequences: vec![0, 1],
            ..SubmitRequest::default()
        };
        sender.submit_request(request).await.unwrap();
        let mut results = Vec::new();
        while results.len() < 2 {
            results.extend(receiver.receive_results().await.unwrap().unwrap().results);
        }
        assert!(
            (results.iter()).all(|result| result.status() != PaymentStatus::Superseded),
            "a copy that arrived first superseded its predecessor"
        );
    });
}
