//! A client that knows epoch 2, against what the replaced validator of epoch 1 signs.

use rubicon_client::{
    Checkpoint, ProofError, StateProof, Verifier,
    evidence::{Evidence, SettlementEvidence},
};
use rubicon_ledger::Action;
use rubicon_master::{EpochEnd, FinalMasterBlock, MasterBlock};
use rubicon_types::{
    CreditSet, EpochConfig, Hash, SecretKey, SettlementProof, ShardId, SourceBlock, decode,
};

use super::*;
use crate::mock::{
    create_genesis, create_state, create_summary,
    evidence::{prove_account_at, prove_outcome_at},
    finalize_state, get_master_time_ms, get_validator_key, sign_action,
};

/// The last master height of epoch 1. The mock's evidence is below it.
const END_HEIGHT: u64 = LATER_MASTER_HEIGHT;

fn create_key(seed: u8) -> SecretKey {
    SecretKey::from_seed(&[seed; 32])
}

fn create_verifier() -> Verifier {
    Verifier::new(create_genesis().into())
}

/// The checkpoint of an epoch 2 whose only validator has the key of `seed`.
fn create_checkpoint(seed: u8) -> Checkpoint {
    let (verifier, mut config) = (
        create_verifier(),
        create_genesis().config.create_successor(),
    );
    config.validators[0].signing_key = create_key(seed).public_key();
    let block = MasterBlock {
        epoch: 1,
        height: END_HEIGHT,
        time_ms: get_master_time_ms(END_HEIGHT),
        epoch_end: Some(Arc::new(EpochEnd {
            config: config.into(),
            statements: Vec::new(),
        })),
        ..MasterBlock::default()
    };
    let proof = (verifier.finality()).sign_proof(&[get_validator_key()], 1, block.hash());
    (verifier
        .finality()
        .add_epoch_end(&FinalMasterBlock { block, proof }))
    .unwrap();
    serde_json::from_value(serde_json::to_value(verifier.create_checkpoint()).unwrap()).unwrap()
}

pub fn create_informed_verifier() -> Verifier {
    let verifier = create_verifier();
    verifier.trust_checkpoint(&create_checkpoint(8)).unwrap();
    verifier
}

#[test]
fn other_successor_of_the_ended_epoch_is_refused() {
    let (verifier, forged) = (create_informed_verifier(), create_checkpoint(9));
    assert_eq!(create_verifier().trust_checkpoint(&forged), Ok(()));
    let error = verifier.trust_checkpoint(&forged).unwrap_err();
    assert!(error.to_string().contains("conflicts"), "{error}");
    assert_eq!(verifier.create_checkpoint(), create_checkpoint(8));
}

#[test]
fn checkpoint_with_an_altered_field_is_refused() {
    let edits: [fn(&mut Checkpoint); 6] = [
        |checkpoint| checkpoint.format_version = 2,
        |checkpoint| checkpoint.chain_id = Hash::ZERO,
        |checkpoint| checkpoint.epoch = 1,
        |checkpoint| checkpoint.epoch_starts.clear(),
        |checkpoint| checkpoint.epoch_starts = create_checkpoint(9).epoch_starts,
        |checkpoint| (checkpoint.epoch, checkpoint.epoch_id) = (1, checkpoint.chain_id),
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut checkpoint = create_checkpoint(8);
        edit(&mut checkpoint);
        assert!(
            create_verifier().trust_checkpoint(&checkpoint).is_err(),
            "edit {index}"
        );
    }
}

#[test]
fn state_beyond_the_end_in_height_time_or_epoch_is_refused() {
    let verify_state = |height, time_ms, epoch| {
        let verifier = create_informed_verifier();
        let mut state = create_state(height, 0, 0);
        state.time_ms = time_ms;
        state.config = verifier.finality().get_epoch(epoch).unwrap().config.clone();
        let mut block = finalize_state(&state, &get_validator_key()).block;
        block.epoch = 1;
        state.block_hash = block.hash();
        let proof =
            (create_verifier().finality()).sign_proof(&[get_validator_key()], 1, block.hash());
        let proof = StateProof::new(state.into(), &FinalMasterBlock { block, proof });
        verifier.verify_state(proof).is_ok()
    };
    let end_time_ms = get_master_time_ms(END_HEIGHT);
    assert!(verify_state(1, end_time_ms, 1));
    assert!(!verify_state(END_HEIGHT + 1, end_time_ms, 1));
    assert!(!verify_state(1, end_time_ms + 1, 1));
    assert!(!verify_state(1, end_time_ms, 2));
}

#[test]
fn result_is_accepted_only_for_a_payment_that_was_valid_before_the_end() {
    let is_decided = |expires_at_ms, chain_time_ms| {
        let payment = sign_action(0, Action::Close, expires_at_ms);
        let result = prove_outcome_at(&payment, Outcome::Executed, chain_time_ms);
        (create_informed_verifier().verify_evidence(&decode(&result.evidence).unwrap()))
            .is_ok_and(|verified| verified.decide_payment(&payment).is_some())
    };
    let end_time_ms = get_master_time_ms(END_HEIGHT);
    let max_expiry_ms = end_time_ms + EpochConfig::DEFAULT_MAX_PAYMENT_LIFETIME_MS;
    assert!(is_decided(max_expiry_ms, end_time_ms));
    assert!(!is_decided(max_expiry_ms + 1, end_time_ms));
    assert!(!is_decided(max_expiry_ms, end_time_ms + 60_001));
}

#[test]
fn backdated_leaf_does_not_supersede_a_later_payment() {
    let result = prove_outcome(&create_payment(0), Outcome::Executed);
    let payment = sign_action(0, Action::Close, get_master_time_ms(END_HEIGHT));
    let statuses = [create_verifier(), create_informed_verifier()].map(|verifier| {
        let verified = verifier
            .verify_evidence(&decode(&result.evidence).unwrap())
            .unwrap();
        verified
            .decide_payment(&payment)
            .map(|result| result.status())
    });
    assert_eq!(statuses, [Some(PaymentStatus::Superseded), None]);
}

#[test]
fn backdated_block_does_not_decide_the_credits_of_a_later_debit() {
    let result = prove_outcome(&create_payment(0), Outcome::Executed);
    let evidence = SettlementEvidence {
        block: decode::<Evidence>(&result.evidence)
            .unwrap()
            .outcomes
            .remove(0)
            .block,
        proof: SettlementProof { blocks: Vec::new() },
    };
    let credits = CreditSet {
        source: SourceBlock {
            master_height: END_HEIGHT + 1,
            shard: ShardId(0),
            height: 1,
        },
        recipients: vec![Address::default()],
        lts: 1..2,
    };
    let error = create_informed_verifier()
        .verify_settlement(ShardId(0), &credits, &evidence)
        .unwrap_err();
    assert!(error.to_string().contains("above the debit's"), "{error}");
}

#[test]
fn signers_of_an_old_block_are_reported_as_retired() -> Result<(), ProofError> {
    let result = prove_outcome(&create_payment(0), Outcome::Executed);
    let evidence: Evidence = decode(&result.evidence)?;
    for (verifier, expected) in [
        (create_verifier(), false),
        (create_informed_verifier(), true),
    ] {
        let block = verifier.verify_leaves(&evidence.outcomes[0])?;
        assert_eq!(verifier.has_retired_signers(&block), expected);
    }
    Ok(())
}

#[tokio::test]
async fn backdated_balance_is_refused_even_if_stale_states_are_allowed() {
    let (chain_info, [owner, standby]) = start_collators();
    let client = Client::from_chain_info(chain_info).unwrap();
    let client = (client.trust_checkpoint(&create_checkpoint(8)).unwrap()).allow_stale(true);
    let (finality, mut state) = (
        client.verifier().finality(),
        create_state(END_HEIGHT + 2, 0, 0),
    );
    state.config = finality.latest_epoch().config.clone();
    let mut block = finalize_state(&state, &create_key(8));
    block.proof = finality.sign_proof(&[create_key(8)], 1, block.block.hash());
    owner.summary.send_replace(create_summary(state, &block));
    let address = Address::default();
    let forged = prove_account_at(&address, 5, 2 * END_HEIGHT, get_master_time_ms(END_HEIGHT));
    let (result, (), ()) = tokio::join!(
        client.get_account(&address),
        answer_call(&owner.accounts, forged.clone()),
        answer_call(&standby.accounts, forged),
    );
    let error = result.unwrap_err();
    assert!(error.message.contains("from before epoch 2"), "{error}");
}
