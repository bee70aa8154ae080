//! Order, results and overload at a shard's owner.

use rubicon_client::proto::{PaymentStatus, SubmitRequest};
use rubicon_simulation::{ChainParameters, run_scenario};
use rubicon_types::TICK_MS;

use crate::admission::{Session, encode_payment, get_admission};

/// known-2: a bound is not signed, so an owner that has seen nothing of a stream cannot apply it.
#[test]
#[should_panic(expected = "a copy that reached the owner first superseded its predecessor")]
fn copy_before_any_payment_of_its_stream_keeps_the_order() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let payments = [0, 1].map(|sequence| encode_payment(cluster, 1, sequence, 1));
        let mut copy_session = Session::open(cluster, 101).await;
        copy_session.submit_payments([payments[1].clone()]).await;
        cluster.sleep_ms(3 * TICK_MS).await;
        let (mut sender, mut receiver) = get_admission(cluster).open_session(100).await.unwrap();
        let request = SubmitRequest {
            payments: payments.to_vec(),
            min_next_sequences: vec![0, 1],
            ..SubmitRequest::default()
        };
        sender.submit_request(request).await.unwrap();
        let results = receiver.receive_results().await.unwrap().unwrap().results;
        assert!(
            (results.iter()).all(|result| result.status() != PaymentStatus::Superseded),
            "a copy that reached the owner first superseded its predecessor"
        );
    });
}
