//! Expected failures for `docs/known-issues.md`.

use rubicon_ledger::{Action, Outcome};
use rubicon_types::decode;

use crate::{
    mock::{evidence::prove_outcome_at, get_master_time_ms, sign_action},
    retired_keys::create_informed_verifier,
};

/// known-12: nothing links a block of an ended epoch to that epoch's last block.
#[test]
#[should_panic(expected = "a block forged with retired keys decides a payment")]
fn history_forged_with_retired_keys_is_refused() {
    let verifier = create_informed_verifier();
    let payment = sign_action(0, Action::Close, get_master_time_ms(60_000));
    // The retired key signs this block after the checkpoint, so it is no ancestor of epoch 2.
    let forged = prove_outcome_at(&payment, Outcome::Executed, get_master_time_ms(0));
    let verified = verifier.verify_evidence(&decode(&forged.evidence).unwrap());
    assert!(
        !verified.is_ok_and(|verified| verified.decide_payment(&payment).is_some()),
        "a block forged with retired keys decides a payment"
    );
}
