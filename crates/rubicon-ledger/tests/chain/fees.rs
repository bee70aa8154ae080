//! A change of the fee neither overcharges a payment nor locks an account.

use rubicon_ledger::{Action, Outcome, PaymentContent, Payments};
use rubicon_types::{Limits, ReplacedFee};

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
fn nonce_changes_only_the_id() {
    let mut chain = Chain::new(1, 2, EXECUTOR, &Limits::default());
    let content = chain.create_content(0, create_transfers([(1, 5)]));
    let [first, second] = [1, u64::MAX].map(|nonce| PaymentContent {
        max_fee: Some(9),
        nonce: Some(nonce),
        ..content.clone()
    });
    assert_eq!(seal(&second).to_content(), second);
    assert_ne!(seal(&first).id(), seal(&second).id());

    chain.submit_content(&first);
    chain.drain();
    assert_eq!(chain.get_account(1).unwrap().balance, OPENING_BALANCE + 5);
}

#[test]
fn forwarding_account_keeps_the_current_fee() {
    let create_rule = |share_basis_points| Action::SetForwarding {
        target: get_address(1),
        share_basis_points,
    };
    let mut chain = Chain::new(1, 2, EXECUTOR, &Limits::default());
    chain.submit(0, create_transfers([(2, EXECUTOR.fee)]));
    chain.drain();
    chain.submit(2, create_rule(10_000));
    for (fee, amount, kept, forwarded) in [
        (2, 1, 1, 0),
        (2, 100, 2, 99),
        (2, 100, 2, 199),
        (50, 100, 50, 251),
    ] {
        chain.set_executor(Payments { fee, ..EXECUTOR });
        chain.submit(0, create_transfers([(2, amount)]));
        chain.drain();
        let balances = [2, 1].map(|index| chain.get_account(index).unwrap().balance);
        assert_eq!(balances, [kept, OPENING_BALANCE + forwarded]);
    }
    chain.submit(2, create_rule(0));
    chain.drain();
    assert_eq!(chain.get_account(2).unwrap().forwarding(), None);
}

#[test]
fn payment_without_max_fee_pays_at_most_ten_times_any_fee_at_which_it_can_have_been_sent() {
    const LIFETIME_MS: u64 = EXECUTOR.max_payment_lifetime_ms;
    const INCREASE_MS: u64 = 100;
    for (old_fees, fee, expires_at_ms, max_fee, expected) in [
        (&[1][..], 999_000, 5_000, None, Outcome::FeeTooHigh),
        (&[1], 999_000, 5_000, Some(999_000), Outcome::Executed),
        (&[1], 11, 5_000, None, Outcome::FeeTooHigh),
        (&[1], 10, 5_000, None, Outcome::Executed),
        (&[0], 10, 5_000, None, Outcome::Executed),
        // Small steps add up.
        (&[1, 5], 25, 5_000, None, Outcome::FeeTooHigh),
        (&[1, 999_000], 2, 5_000, None, Outcome::Executed),
        (
            &[1],
            11,
            INCREASE_MS + LIFETIME_MS - 1,
            None,
            Outcome::FeeTooHigh,
        ),
        (&[1], 11, INCREASE_MS + LIFETIME_MS, None, Outcome::Executed),
    ] {
        let replaced_fees = Vec::from_iter(old_fees.iter().map(|&fee| ReplacedFee {
            fee,
            replaced_at_ms: INCREASE_MS,
        }));
        let executor = Payments { fee, ..EXECUTOR }.with_replaced_fees(&replaced_fees);
        let mut chain = Chain::new(1, 2, executor, &Limits::default());
        let content = PaymentContent {
            max_fee,
            expires_at_ms,
            ..chain.create_content(0, create_transfers([(1, 1_000)]))
        };
        chain.submit_content(&content);
        assert_eq!(
            chain.run_tick()[0].outcomes,
            [u8::from(expected)],
            "{old_fees:?}, {fee}"
        );
        let debit = u64::from(expected == Outcome::Executed) * (1_000 + fee);
        assert_eq!(
            chain.get_account(0).unwrap().balance,
            OPENING_BALANCE - debit
        );
    }
}
