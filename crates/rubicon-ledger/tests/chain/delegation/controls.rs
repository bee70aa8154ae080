//! Freezes and seizures.

use super::*;

#[test]
fn frozen_account_takes_credits_and_bounces_and_loses_nothing() {
    let mut chain = create_chain();
    let (target, share_basis_points) = (get_address(OTHER), 10_000);
    chain.create_record(Action::SetForwarding {
        target,
        share_basis_points,
    });
    let holds = [100, 200].map(|amount| chain.create_record(create_authorization(amount, 600)));
    let grants = [50, 51].map(|key| chain.create_record(Action::Grant(create_terms(key, 100))));
    chain.submit(3, Action::Close);
    chain.create_record(create_transfers([(3, 7)]));
    let balance = chain.get_payer().balance;
    chain.expect_outcomes([
        (CONTROLLER, Action::Freeze, Executed),
        (PAYER, Action::Unfreeze, Unauthorized),
        (PAYER, create_transfers([(OTHER, 1)]), Frozen),
        (PAYER, create_transfers([(OTHER, u64::MAX)]), Frozen),
        (PAYER, create_authorization(1, 1), Frozen),
        (PAYER, Action::SetKeys(KeySet::new(1, vec![target])), Frozen),
        (PAYEE, create_capture(holds[0], PAYEE, 1), Frozen),
        (50, create_debit(grants[0], OTHER, 1), Frozen),
        (PAYEE, Action::Void { hold_id: holds[1] }, Executed),
        (PAYER, create_revocation(51), Executed),
        (PAYER, create_revocation(51), Frozen),
    ]);
    chain.submit(PAYEE, create_transfers([(PAYER, 1000)]));
    chain.drain();
    assert_eq!(chain.get_payer().balance, balance + 7 + 1000);
    chain.expect_outcomes([
        (CONTROLLER, Action::Unfreeze, Executed),
        (PAYEE, create_capture(holds[0], PAYEE, 100), Executed),
        (50, create_debit(grants[0], OTHER, 1), Executed),
    ]);
    let balance = chain.get_payer().balance;
    chain.submit(PAYEE, create_transfers([(PAYER, 1000)]));
    chain.drain();
    assert_eq!(chain.get_payer().balance, balance);
}

#[test]
fn seizure_needs_a_freeze_and_outranks_holds_which_credits_then_refill() {
    let mut chain = create_chain();
    let (target, share_basis_points) = (get_address(OTHER), 10_000);
    chain.create_record(Action::SetForwarding {
        target,
        share_basis_points,
    });
    let holds = [400, 500].map(|amount| chain.create_record(create_authorization(amount, 600)));
    let balance = chain.get_payer().balance;
    let seize = |amount| Action::Seize(to_recipient(OTHER, amount));
    chain.expect_outcomes([
        (CONTROLLER, seize(1), NotFrozen),
        (CONTROLLER, Action::Freeze, Executed),
        (OTHER, seize(1), Unauthorized),
        (CONTROLLER, seize(balance + 1), InsufficientFunds),
        (CONTROLLER, seize(balance), Executed),
        (CONTROLLER, Action::Unfreeze, Executed),
        (PAYEE, create_capture(holds[0], PAYEE, 1), InsufficientFunds),
    ]);
    chain.submit(PAYEE, create_transfers([(PAYER, 1000)]));
    chain.drain();
    assert_eq!(chain.get_payer().balance, 500 + FEE);
}

#[test]
fn only_a_freeze_that_executes_creates_its_account() {
    let mut chain = create_chain();
    let freeze = chain.sign_action(9, CONTROLLER, Action::Freeze);
    let with_gap = PaymentContent {
        sequence: 1,
        ..freeze.to_content()
    };
    for payment in [
        chain.sign_action(9, OTHER, Action::Freeze),
        chain.sign_action(9, CONTROLLER, Action::Unfreeze),
        seal_by(&with_gap, &[get_address(CONTROLLER)]),
    ] {
        assert_eq!(chain.run_payment(&payment), UnknownSender);
        assert_eq!(chain.get_account(9), None);
    }
    assert_eq!(
        [(); 2].map(|()| chain.run_payment(&freeze)),
        [Executed, StaleSequence]
    );
    assert_eq!(
        chain.get_account(9).unwrap().freeze().unwrap().id,
        *freeze.id()
    );
    chain.set_executor(EXECUTOR);
    chain.expect_outcomes([(CONTROLLER, Action::Freeze, Unauthorized)]);
}
