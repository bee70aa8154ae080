//! Limits, revocations and changes of keys.

use super::*;

#[test]
fn grantee_takes_at_most_the_limit_per_period_with_the_fees_of_failures() {
    let mut chain = create_chain();
    let start_ms = chain.time_ms;
    let payee = Some(get_address(PAYEE));
    let id = chain.create_record(Action::Grant(GrantTerms {
        payee,
        ..create_terms(50, 100)
    }));
    chain.expect_outcomes([
        (51, create_debit(id, PAYEE, 1), Unauthorized),
        (50, create_debit(id, OTHER, 1), Unauthorized),
        (50, create_transfers([(PAYEE, 1)]), Unauthorized),
        (50, Action::Close, Unauthorized),
        (50, Action::Grant(create_terms(50, 101)), Unauthorized),
        (50, create_debit(id, PAYEE, 99), LimitExceeded),
        (50, create_debit(id, PAYEE, 95), Executed),
        (50, create_debit(id, PAYEE, 1), LimitExceeded),
    ]);
    chain.time_ms = start_ms + 59_999;
    chain.expect_outcomes([(50, create_debit(id, PAYEE, 1), LimitExceeded)]);
    assert_eq!(chain.get_payer().balance, OPENING_BALANCE - FEE - 100);
    chain.expect_outcomes([(50, create_debit(id, PAYEE, 98), Executed)]);
    // New terms keep the id, the counter and the spending.
    chain.create_record(Action::Grant(create_terms(50, 110)));
    chain.expect_outcomes([(50, create_debit(id, OTHER, 8), Executed)]);
    let grant = chain.get_payer().find_grant(&id, chain.time_ms).unwrap();
    assert_eq!(
        (grant.compute_allowance(), grant.usage.next_sequence),
        (0, 6)
    );
    assert_eq!(chain.get_payer().next_sequence, 2);
}

#[test]
fn revocation_needs_no_money_and_granting_again_replays_nothing() {
    let mut chain = create_chain();
    let id = chain.create_record(Action::Grant(create_terms(50, u64::MAX)));
    let drain = chain.sign_action(
        PAYER,
        50,
        create_debit(id, OTHER, OPENING_BALANCE - 2 * FEE),
    );
    assert_eq!(chain.run_payment(&drain), Executed);
    let waiting = chain.sign_action(PAYER, 50, create_debit(id, OTHER, 1));
    chain.expect_outcomes([
        (PAYER, create_revocation(50), Executed),
        (PAYER, create_revocation(50), InsufficientFunds),
    ]);
    chain.submit(OTHER, create_transfers([(PAYER, OPENING_BALANCE)]));
    chain.drain();
    chain.expect_outcomes([(PAYER, create_revocation(50), NoActiveGrant)]);
    chain.create_record(Action::Grant(create_terms(50, u64::MAX)));
    assert_eq!(
        [&drain, &waiting].map(|payment| chain.run_payment(payment)),
        [Unauthorized; 2]
    );
    // The ended counter still proves that the waiting payment never ran.
    assert_eq!(
        chain.get_payer().get_next_sequence(&waiting),
        waiting.sequence()
    );
}

#[test]
fn replacing_a_leaked_key_ends_the_grants_and_an_ordinary_change_does_not() {
    for (uses_key_sequence, expected) in [(true, Unauthorized), (false, Executed)] {
        let mut chain = create_chain();
        let id = chain.create_record(Action::Grant(create_terms(50, 100)));
        let action = Action::SetKeys(KeySet::new(1, vec![get_address(51)]));
        let content = PaymentContent {
            uses_key_sequence,
            sequence: u64::from(!uses_key_sequence),
            ..chain.sign_action(PAYER, PAYER, action).to_content()
        };
        assert_eq!(
            chain.run_payment(&seal_by(&content, &[content.sender])),
            Executed
        );
        chain.expect_outcomes([(50, create_debit(id, OTHER, 1), expected)]);
    }
}
