//! A change of the fee neither overcharges a payment nor locks an account.

use rubicon_engine::BuildError;
use rubicon_ledger::{Action, KeySet, Outcome, PaymentContent, Payments};
use rubicon_types::Limits;

use crate::harness::{Chain, EXECUTOR, OPENING_BALANCE, create_transfers, get_address, seal};

#[test]
fn payment_above_its_max_fee_changes_nothing_until_the_fee_falls() {
    let mut chain = Chain::new(1, 2, EXECUTOR, &Limits::default());
    let content = PaymentContent {
        max_fee: Some(6),
        ..chain.create_content(0, create_transfers([(1, 10), (1, 20)]))
    };
    for (fee, outcome, debit, next_sequence) in [
        (u64::MAX, Outcome::FeeTooHigh, 0, 0),
        (4, Outcome::FeeTooHigh, 0, 0),
        (3, Outcome::Executed, 36, 2),
        (4, Outcome::StaleSequence, 36, 2),
    ] {
        chain.set_executor(Payments { fee, ..EXECUTOR });
        chain.submit_content(&content);
        assert_eq!(chain.run_tick()[0].outcomes, [u8::from(outcome)]);
        let account = chain.get_account(0).unwrap();
        assert_eq!(account.balance, OPENING_BALANCE - debit);
        assert_eq!(account.next_sequence, next_sequence);
    }
}

#[test]
fn version_2_block_cannot_contain_the_fields_of_version_3() {
    let mut chain = Chain::new(1, 2, EXECUTOR, &Limits::default());
    chain.set_epoch(1);
    for (max_fee, uses_key_sequence) in [(Some(9), false), (None, true)] {
        let action = Action::SetKeys(KeySet::new(1, vec![get_address(1)]));
        let content = PaymentContent {
            max_fee,
            uses_key_sequence,
            allow_gaps: false,
            ..chain.create_content(0, action)
        };
        chain.submit_content(&content);
        let (inputs, shard) = (chain.take_inputs(0), &mut chain.shards[0]);
        let result = (shard.engine).build_block(&mut shard.state, &inputs, &shard.queue, None);
        assert_eq!(
            result.err(),
            Some(BuildError::UnsupportedExternal(*seal(&content).id()))
        );
    }
}

#[test]
fn nonce_changes_only_the_id_and_needs_version_4() {
    let mut chain = Chain::new(1, 2, EXECUTOR, &Limits::default());
    chain.set_epoch(2);
    let content = chain.create_content(0, create_transfers([(1, 5)]));
    let [first, second] = [1, u64::MAX].map(|nonce| PaymentContent {
        max_fee: Some(9),
        nonce: Some(nonce),
        ..content.clone()
    });
    assert_eq!(seal(&second).to_content(), second);
    assert_ne!(seal(&first).id(), seal(&second).id());

    chain.submit_content(&first);
    let (inputs, shard) = (chain.take_inputs(0), &mut chain.shards[0]);
    let result = (shard.engine).build_block(&mut shard.state, &inputs, &shard.queue, None);
    assert_eq!(
        result.err(),
        Some(BuildError::UnsupportedExternal(*seal(&first).id()))
    );

    chain.set_epoch(3);
    chain.submit_content(&first);
    chain.drain();
    assert_eq!(chain.get_account(1).unwrap().balance, OPENING_BALANCE + 5);
}

#[test]
fn forwarding_account_keeps_the_current_fee_from_version_3() {
    let create_rule = |share_basis_points| Action::SetForwarding {
        target: get_address(1),
        share_basis_points,
    };
    let mut chain = Chain::new(1, 2, EXECUTOR, &Limits::default());
    chain.submit(0, create_transfers([(2, EXECUTOR.fee)]));
    chain.drain();
    chain.submit(2, create_rule(10_000));
    for (protocol_version, fee, amount, kept, forwarded) in [
        (2, 2, 100, 0, 100),
        (3, 2, 1, 1, 100),
        (3, 2, 100, 2, 199),
        (3, 2, 100, 2, 299),
        (3, 50, 100, 50, 351),
    ] {
        chain.set_executor(Payments {
            protocol_version,
            fee,
            ..EXECUTOR
        });
        chain.submit(0, create_transfers([(2, amount)]));
        chain.drain();
        let balances = [2, 1].map(|index| chain.get_account(index).unwrap().balance);
        assert_eq!(balances, [kept, OPENING_BALANCE + forwarded]);
    }
    chain.submit(2, create_rule(0));
    chain.drain();
    assert_eq!(chain.get_account(2).unwrap().forwarding(), None);
}
