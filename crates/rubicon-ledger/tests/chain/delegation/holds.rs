//! Authorizations, captures, voids and expiry.

use super::*;

#[test]
fn only_the_payee_captures_a_hold_once_and_up_to_its_amount() {
    let mut chain = create_chain();
    let hold_id = chain.create_record(create_authorization(500, 60));
    assert_eq!(chain.get_payer().balance, OPENING_BALANCE - 2 * FEE);
    assert_eq!(chain.compute_available(), OPENING_BALANCE - 2 * FEE - 500);
    // The authorization has prepaid the capture, whatever the fee becomes.
    chain.set_executor(Payments {
        fee: 1_000_000,
        ..create_executor()
    });
    chain.expect_outcomes([
        (PAYER, Action::Void { hold_id }, Unauthorized),
        (OTHER, create_capture(hold_id, PAYEE, 1), Unauthorized),
        (PAYEE, create_capture(hold_id, OTHER, 1), Unauthorized),
        (PAYEE, create_capture(hold_id, PAYEE, 501), Unauthorized),
        (PAYEE, create_capture(hold_id, PAYEE, 300), Executed),
        (PAYEE, create_capture(hold_id, PAYEE, 200), Unauthorized),
    ]);
    let mut plain = Account::new(OPENING_BALANCE - 2 * FEE - 300);
    plain.next_sequence = 1;
    assert_eq!(chain.get_payer(), plain);
    assert_eq!(
        chain.get_account(PAYEE).unwrap().balance,
        OPENING_BALANCE + 300
    );
}

#[test]
fn held_money_pays_neither_transfers_nor_holds_nor_fees() {
    let mut chain = create_chain();
    let held_amount = OPENING_BALANCE - 4 * FEE - 1;
    let hold_id = chain.create_record(create_authorization(held_amount, 60));
    chain.expect_outcomes([
        (PAYER, create_authorization(2, 60), InsufficientFunds),
        (PAYER, create_transfers([(OTHER, 1)]), InsufficientFunds),
        (
            PAYER,
            Action::SetKeys(KeySet::new(1, vec![get_address(PAYER)])),
            Executed,
        ),
    ]);
    assert_eq!(chain.get_payer().balance, held_amount);
    chain.expect_outcomes([(PAYEE, create_capture(hold_id, PAYEE, held_amount), Executed)]);
}

#[test]
fn chain_time_of_one_block_decides_between_capture_and_expiry() {
    for (delay_ms, expected, expected_change) in [(3000, Executed, 500), (3001, HoldExpired, 0)] {
        let mut chain = create_chain();
        let start_ms = chain.time_ms;
        let hold_id = chain.create_record(create_authorization(500, 3));
        chain.time_ms = start_ms + delay_ms;
        assert_eq!(
            chain.compute_available(),
            OPENING_BALANCE - 2 * FEE - expected_change
        );
        chain.expect_outcomes([(PAYEE, create_capture(hold_id, PAYEE, 500), expected)]);
        assert_eq!(
            chain.get_payer().balance,
            OPENING_BALANCE - 2 * FEE - expected_change
        );
        assert_eq!(chain.get_payer().find_hold(&hold_id), None);
    }
}

#[test]
fn capture_keys_replace_the_address_of_the_payee() {
    let mut chain = create_chain();
    let key_set = KeySet::new(2, vec![get_address(50), get_address(51)]);
    let hold_id = chain.create_record(Action::Authorize(HoldTerms {
        payee: get_address(PAYEE),
        amount: 5,
        duration_s: 60,
        capture_keys: Some(key_set.clone()),
    }));
    let void = Action::Void { hold_id };
    chain.expect_outcomes([
        (PAYEE, void.clone(), Unauthorized),
        (50, void.clone(), Unauthorized),
    ]);
    let content = chain.sign_action(PAYER, 50, void).to_content();
    assert_eq!(
        chain.run_payment(&seal_by(&content, &key_set.keys)),
        Executed
    );
    assert_eq!(chain.get_payer().to_bytes().len(), 17);
}
