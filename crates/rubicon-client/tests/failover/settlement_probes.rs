//! Payments that wait for a shard whose header omits open ranges.

use futures::future::join_all;

use super::*;

#[tokio::test]
async fn waiting_payments_share_one_probe_per_block() {
    let (chain_info, collators) = start_collators();
    let publish_header = |height| {
        let mut state = mock::create_state(height, 0, 0);
        let header = &mut state.shards[0].header;
        (header.epoch, header.master_ref) = (1, height - 1);
        header.progress.open_range_count = 1;
        let block = mock::finalize_state(&state, &mock::get_validator_key());
        for collator in &collators {
            (collator.summary).send_replace(mock::create_summary(state.clone(), &block));
        }
    };
    let publish_headers = async {
        for height in (10..).step_by(10) {
            publish_header(height);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let client = Client::from_chain_info(chain_info).unwrap();
    let payments = Vec::from_iter((0..50).map(|sequence| create_transfers(sequence, 1)));
    let settlements = payments.iter().map(|payment| {
        let debited = PaymentResult {
            height: 2,
            master_height: 2,
            logical_time: 1 + payment.sequence(),
            ..create_result(PaymentStatus::Debited)
        };
        client.wait_for_settlement(payment, debited)
    });
    let refuse_probe = async |collator: &Collator| {
        let (request, responder) = collator.settlements.accept_call().await;
        let _ = responder.send(Err(Status::not_found("")));
        request.recipients
    };
    let refuse_at_standby = async {
        loop {
            refuse_probe(&collators[1]).await;
        }
    };
    // The recipient of a probe is derived from the header that caused it.
    let check_probes = async {
        let mut previous = refuse_probe(&collators[0]).await;
        for _ in 0..3 {
            let recipients = refuse_probe(&collators[0]).await;
            assert_ne!(recipients, previous, "one header caused two probes");
            previous = recipients;
        }
    };
    tokio::select! {
        results = join_all(settlements) => panic!("unexecuted credits gave {results:?}"),
        () = publish_headers => {}
        () = refuse_at_standby => {}
        () = check_probes => {}
    }
}
