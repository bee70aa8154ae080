//! Expected failures for the README's known issues.

use rubicon_ledger::{Outcome, PaymentContent, Verdict, decide_payment};
use rubicon_types::{Hash, Limits, Signature, v1};

use crate::harness::{Chain, EXECUTOR, create_transfers, get_address, seal};

/// known-13: a version 1 leaf does not list the sequence numbers that its payment skipped.
#[test]
#[should_panic(expected = "a payment that version 1 skipped has no verdict")]
fn payment_skipped_in_version_1_is_superseded() {
    let decide_skipped_payment = |epoch| {
        let mut chain = Chain::new(1, 2, EXECUTOR, &Limits::default());
        chain.set_epoch(epoch);
        let skipped = seal(&chain.create_content(0, create_transfers([(1, 5)])));
        chain.submit(0, create_transfers([(1, 6)]));
        let block = chain.run_tick().remove(0);
        assert_eq!(block.outcomes[0], u8::from(Outcome::Executed));
        decide_payment(
            &block.get_outcome_leaf(0),
            &skipped,
            block.header.chain_time_ms,
        )
    };
    let expected = Some(Verdict::Superseded);
    assert_eq!(decide_skipped_payment(1), expected);
    assert_eq!(
        decide_skipped_payment(v1::EPOCH),
        expected,
        "a payment that version 1 skipped has no verdict"
    );
}

/// known-13: only protocol version 4 lets such an account pay with its key sequence.
#[test]
#[should_panic(expected = "an account with next_sequence 2^64 - 1 cannot pay")]
fn account_at_the_last_sequence_can_pay_in_version_3() {
    let mut chain = Chain::new(1, 2, EXECUTOR, &Limits::default());
    chain.set_epoch(v1::EPOCH);
    let content = PaymentContent {
        sequence: u64::MAX - 1,
        ..chain.create_content(0, create_transfers([(1, 5)]))
    };
    chain.submit_content(&content);
    assert_eq!(chain.run_tick()[0].outcomes[0], u8::from(Outcome::Executed));
    chain.set_epoch(2);
    for (sequence, uses_key_sequence) in [(u64::MAX, false), (0, true)] {
        let content = PaymentContent {
            sequence,
            uses_key_sequence,
            allow_gaps: false,
            ..content.clone()
        };
        let payment = content.seal(&Hash::ZERO, |_| Signature([0; 64])).ok();
        (chain.shards[0].pool).extend(payment.filter(|payment| payment.is_supported_in(3)));
    }
    assert!(
        (chain.run_tick()[0].outcomes).contains(&u8::from(Outcome::Executed)),
        "an account with next_sequence 2^64 - 1 cannot pay"
    );
}

/// engine-4: a header reserves 64 edges for the senders that their own bounces congest.
#[test]
#[should_panic(expected = "bounces throttle only 64 of 100 congested senders")]
fn bounces_throttle_over_64_congested_senders() {
    let edge_count = crate::planner::count_bounce_edges(100);
    assert!(
        edge_count == 100,
        "bounces throttle only {edge_count} of 100 congested senders"
    );
}

/// suspected-8: only protocol version 4 bounces such a credit.
#[test]
#[should_panic(expected = "money is stranded at an address that is no public key")]
fn credit_to_an_address_that_is_no_public_key_bounces_in_version_3() {
    let is_no_key = |index: &_| rubicon_ledger::check_public_key(&get_address(*index)).is_err();
    let recipient = (1000..).find(is_no_key).unwrap();
    let mut chain = Chain::new(1, 1, EXECUTOR, &Limits::default());
    chain.set_epoch(2);
    chain.submit(0, create_transfers([(recipient, 5)]));
    chain.drain();
    assert!(
        chain.get_account(recipient).is_none(),
        "money is stranded at an address that is no public key"
    );
}
