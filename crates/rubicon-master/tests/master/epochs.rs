//! Approvals, and what each epoch's keys can sign.

use std::sync::Arc;

use rubicon_master::{
    BlockSummary, Committees, FinalityError, FinalityVerifier, MasterBlock, MasterState, Readiness,
    VoteCollector, VoteSigner, derive_validator_keys,
};
use rubicon_types::{
    ApprovedEpochStart, Epoch, EpochConfig, EpochStart, Genesis, Hash, ShardId, StartReason,
    VoteScheme, encode,
};

use crate::fixture::{create_child, create_collator_key, create_genesis, create_validator_key};

const PARENT_HEIGHT: u64 = 10;
/// The index of the first key of the validators that replace those of the genesis.
const NEW_KEY_OFFSET: u16 = 100;

/// The summary of an empty block of protocol versions 2 to 4.
fn create_summary(epoch: u32, height: u64, time_ms: u64) -> BlockSummary {
    BlockSummary {
        epoch,
        height,
        time_ms,
        evidence_hash: Hash::of_value("rubicon/master-evidence", &[0_u32; 4]),
        ..MasterBlock::default().summarize()
    }
}

fn create_start(previous: &Epoch) -> EpochStart {
    EpochStart {
        previous_id: previous.id,
        reason: StartReason::Recovery,
        config: Arc::new(previous.config.create_successor()),
        parent_height: PARENT_HEIGHT,
        parent_hash: create_summary(1, PARENT_HEIGHT, 0).hash(),
        dropped_blocks: vec![create_summary(1, 5, 1).hash()],
        recovery: Default::default(),
        upgrade: None,
    }
}

fn approve_start(start: EpochStart, validators: &[u16]) -> ApprovedEpochStart {
    let approve = |&index: &u16| start.approve(index, &create_validator_key(index));
    let approvals = validators.iter().map(approve).collect();
    ApprovedEpochStart::new(start, approvals)
}

fn change_config(mut start: EpochStart, change: impl FnOnce(&mut EpochConfig)) -> EpochStart {
    change(Arc::make_mut(&mut start.config));
    start
}

#[test]
fn epoch_start_needs_a_quorum_that_approved_exactly_it() {
    let genesis = create_genesis(1, 4, VoteScheme::Ed25519);
    let start = create_start(&genesis.first_epoch());
    let valid = approve_start(start.clone(), &[0, 1, 3]);
    let replay = |start| ApprovedEpochStart {
        start,
        ..valid.clone()
    };
    let approve_change = |change: fn(&mut EpochConfig)| {
        approve_start(change_config(start.clone(), change), &[0, 1, 2])
    };
    let other_chain = Genesis {
        name: "other".into(),
        ..genesis.clone()
    };
    let cases = [
        (
            approve_start(start.clone(), &[0, 1]),
            "lacks valid approvals",
        ),
        (
            approve_start(start.clone(), &[0, 1, 1]),
            "lacks valid approvals",
        ),
        (
            approve_start(start.clone(), &[0, 1, 4]),
            "lacks valid approvals",
        ),
        (
            replay(EpochStart {
                parent_height: 9,
                ..start.clone()
            }),
            "lacks valid approvals",
        ),
        (
            replay(change_config(start.clone(), |config| config.fee = 2)),
            "lacks valid approvals",
        ),
        (
            approve_start(create_start(&other_chain.first_epoch()), &[0, 1, 2]),
            "previous_id is",
        ),
        (
            approve_change(|config| config.epoch = 3),
            "before it is unknown",
        ),
        (
            approve_change(|config| config.protocol_version = 1),
            "protocol_version 1",
        ),
        (
            approve_change(|config| config.limits.max_block_work *= 2),
            "a slice of",
        ),
        (
            approve_change(|config| config.validators[1] = config.validators[0].clone()),
            "an earlier validator",
        ),
    ];
    let verifier = FinalityVerifier::new(&genesis);
    for (approved, expected) in cases {
        let error = verifier.add_epoch_starts(&[approved]).unwrap_err();
        assert!(error.reason.contains(expected), "{error}");
    }
    verifier
        .clone()
        .add_epoch_starts(&[valid.clone(), valid.clone()])
        .unwrap();
    assert_eq!(verifier.list_epoch_starts(), std::slice::from_ref(&valid));
    for (approved, expected) in [
        (
            replay(create_start(verifier.latest_epoch())),
            "lacks valid approvals",
        ),
        (approve_change(|config| config.fee = 2), "conflicts with"),
    ] {
        let error = verifier.add_epoch_starts(&[approved]).unwrap_err();
        assert!(error.reason.contains(expected), "{error}");
    }
}

#[test]
fn retired_keys_finalize_nothing_past_the_end_of_their_epoch() {
    let genesis = create_genesis(1, 4, VoteScheme::Ed25519);
    let [old_keys, new_keys] = [0, NEW_KEY_OFFSET]
        .map(|offset| [0, 1, 2, 3].map(|index| create_validator_key(offset + index)));
    let start = change_config(create_start(&genesis.first_epoch()), |config| {
        config.validators = new_keys.iter().map(derive_validator_keys).collect();
    });
    let (outdated, current) = (
        FinalityVerifier::new(&genesis),
        FinalityVerifier::new(&genesis),
    );
    current
        .add_epoch_starts(&[approve_start(start, &[0, 1, 2])])
        .unwrap();
    let cases = [
        (create_summary(1, 5, 0), &outdated, &old_keys, true),
        (create_summary(1, 5, 1), &outdated, &old_keys, false),
        (
            create_summary(1, PARENT_HEIGHT, 0),
            &outdated,
            &old_keys,
            true,
        ),
        (
            create_summary(1, PARENT_HEIGHT, 1),
            &outdated,
            &old_keys,
            false,
        ),
        (
            create_summary(1, PARENT_HEIGHT + 1, 0),
            &outdated,
            &old_keys,
            false,
        ),
        (
            create_summary(2, PARENT_HEIGHT + 1, 0),
            &outdated,
            &old_keys,
            false,
        ),
        (
            create_summary(2, PARENT_HEIGHT + 1, 0),
            &current,
            &old_keys,
            false,
        ),
        (
            create_summary(2, PARENT_HEIGHT + 1, 0),
            &outdated,
            &new_keys,
            false,
        ),
        (
            create_summary(2, PARENT_HEIGHT + 1, 0),
            &current,
            &new_keys,
            true,
        ),
        (
            create_summary(2, PARENT_HEIGHT, 0),
            &current,
            &new_keys,
            false,
        ),
    ];
    for (index, (summary, signer, keys, is_final)) in cases.into_iter().enumerate() {
        let proof = signer.sign_proof(keys, 1, summary.hash());
        assert_eq!(
            current.verify_proof(&summary, &proof).is_ok(),
            is_final,
            "case {index}"
        );
        if summary.epoch == 2 {
            assert_eq!(
                outdated.verify_proof(&summary, &proof),
                Err(FinalityError::UnknownEpoch { epoch: 2 })
            );
        }
    }
}

#[test]
fn shard_votes_and_readiness_are_valid_only_in_their_epoch() {
    for scheme in [VoteScheme::Ed25519, VoteScheme::Bls] {
        let genesis = create_genesis(1, 1, scheme);
        let first = genesis.first_epoch();
        let second = create_start(&first).to_epoch();
        let committees = Committees::new(&second);
        let header = create_child(&genesis.get_header(ShardId(0)), 600, 0);
        let (shard, term, height) = (ShardId(0), 0, 0);
        let fault = rubicon_master::OwnerFault {
            shard,
            term,
            height,
        };
        for (epoch, is_valid) in [(&first, false), (&second, true)] {
            let mut collector = VoteCollector::for_owner_fault(&committees, &fault);
            let signer = VoteSigner::new(epoch, &create_validator_key(0));
            assert_eq!(
                collector.add(0, signer.sign_owner_fault(&fault)).is_some(),
                is_valid
            );
            let vote = signer.sign_tick_vote(0, [(shard, header.hash())].into());
            assert_eq!(committees.verify_tick_votes([&vote]), is_valid);
            let readiness =
                Readiness::sign(&epoch.id, &create_collator_key(1), 1, ShardId(0), 0, 0, 0);
            assert_eq!(committees.verify_readiness(&readiness).is_ok(), is_valid);
        }
    }
}

#[test]
fn first_block_of_an_epoch_puts_its_configuration_in_the_state() {
    let genesis = create_genesis(1, 1, VoteScheme::Ed25519);
    let (first, parent) = (genesis.first_epoch(), MasterState::genesis(&genesis));
    let start = change_config(create_start(&first), |config| config.fee = 7);
    let (block, state) = parent
        .build_block(&start.to_epoch().config, 1, Vec::new(), Vec::new())
        .unwrap();
    assert_eq!((block.epoch, state.get_revised_config().fee), (2, 7));
    assert_eq!(
        parent.apply(&start.to_epoch().config, &block).as_ref(),
        Ok(&state)
    );
    assert!(
        parent
            .apply(&create_start(&first).to_epoch().config, &block)
            .is_err()
    );
    assert!(
        state
            .build_block(&first.config, 2, Vec::new(), Vec::new())
            .is_err()
    );
}

#[test]
fn genesis_and_epoch_start_keep_their_digests() {
    let mut genesis = create_genesis(2, 4, VoteScheme::Ed25519);
    genesis.config.protocol_version = 2;
    genesis.config.limits.max_account_work = 660_000;
    genesis.config.limits.max_external_bytes = 24 << 20;
    let mut start = create_start(&genesis.first_epoch());
    Arc::make_mut(&mut start.config).protocol_version = 2;
    let approved = approve_start(start, &[0, 1, 2]);
    let digests = [
        genesis.compute_chain_id(),
        approved.start.hash(),
        Hash::of(&encode(&approved)),
    ];
    assert_eq!(
        format!("{digests:?}"),
        "[936fe15cbc3f, d12040e16a94, aeafb91f5f60]"
    );
}
