//! Detecting final blocks that are not on one chain.

use std::sync::Arc;

use proptest::prelude::*;
use rubicon_master::{
    FinalityVerifier, ForkDetector, ForkEvidence, MAX_OUTAGES, MasterState, ProvenBlock,
};
use rubicon_types::{ApprovedEpochStart, BaseConfig, EpochStart, Hash, StartReason, VoteScheme};

use crate::fixture::{START_MS, create_genesis, create_validator_key};

pub fn create_verifier() -> FinalityVerifier {
    FinalityVerifier::new(&create_genesis(1, 1, VoteScheme::Ed25519))
}

/// Extends `prefix` by one block for each gap.
pub fn extend_chain(prefix: &[ProvenBlock], gaps_ms: &[u64]) -> Vec<ProvenBlock> {
    let genesis = create_genesis(1, 1, VoteScheme::Ed25519);
    let (verifier, keys) = (FinalityVerifier::new(&genesis), [create_validator_key(0)]);
    let mut state = (prefix.last().and_then(|block| block.state.clone()))
        .unwrap_or_else(|| Arc::new(MasterState::genesis(&genesis)));
    let mut blocks = prefix.to_vec();
    for gap_ms in gaps_ms {
        let time_ms = state.time_ms.max(START_MS) + gap_ms;
        let (block, next) = (state.build_block(&state.config, time_ms, vec![], vec![])).unwrap();
        state = Arc::new(next);
        blocks.push(ProvenBlock {
            summary: block.summarize(),
            finality: verifier.sign_proof(&keys, block.height, block.hash()),
            state: Some(Arc::clone(&state)),
        });
    }
    blocks
}

/// A chain of 40 blocks, and a branch of 100 that resumes from its tenth after `gap_ms`.
pub fn create_fork(gap_ms: u64) -> [Vec<ProvenBlock>; 2] {
    let original = extend_chain(&[], &[600; 40]);
    let branch = extend_chain(&original[..10], &[&[gap_ms][..], &[600; 89]].concat());
    [original, branch]
}

/// Starts an epoch after `parent` that lists no dropped block.
pub fn recover_chain(verifier: &FinalityVerifier, parent: &ProvenBlock) {
    start_recovery(verifier, parent, |_| ());
}

/// Starts an epoch after the last of `kept`, with the times that `rubicon recover` selects from them.
/// In protocol version 3 a start has nothing else.
pub fn recover_with_times(verifier: &FinalityVerifier, kept: &[ProvenBlock]) {
    let ancestors = Vec::from_iter(kept.iter().rev().map(|block| block.summary.clone()));
    let parent = kept.last().unwrap();
    let outages = &parent.state.as_ref().unwrap().outages;
    start_recovery(verifier, parent, |start| {
        start.recovery.ancestor_times = outages.select_ancestor_times(&ancestors)
    });
}

/// Starts an epoch after `parent`, with the resumptions that protocol version 4 adds.
pub fn recover_with_resumptions(verifier: &FinalityVerifier, parent: &ProvenBlock) {
    let outages = &parent.state.as_ref().unwrap().outages;
    start_recovery(verifier, parent, |start| {
        start.recovery.resumptions = outages.iter_resumptions().collect()
    });
}

#[test]
fn unlisted_abandoned_block_fails_verification() {
    let [original, branch] = create_fork(45_000);
    let resumed = extend_chain(&original, &[200_000, 600]);
    let [_, concurrent] = create_fork(3_000);
    for (kept, abandoned) in [
        (&branch, &original),
        (&original, &branch),
        (&resumed, &branch),
        (&concurrent, &original),
        (&original, &concurrent),
    ] {
        let verifier = create_verifier();
        recover_with_times(&verifier, kept);
        let is_final = |block: &ProvenBlock| block.is_valid(&verifier);
        assert!(kept.iter().all(is_final));
        assert!(
            !abandoned[10..].iter().any(is_final),
            "an abandoned block verifies as final"
        );
    }

    // The outages suffice, however far the fork is below the known ancestors.
    let verifier = create_verifier();
    recover_with_times(&verifier, &branch[99..]);
    assert!(!original[10..].iter().any(|block| block.is_valid(&verifier)));
}

#[test]
fn fork_during_an_outage_below_the_known_ancestors_fails_verification() {
    let ([original, abandoned], verifier) = (create_fork(45_000), create_verifier());
    let kept = extend_chain(&original, &[200_000, 600]);
    recover_with_resumptions(&verifier, &kept[41]);
    assert!(kept.iter().all(|block| block.is_valid(&verifier)));
    assert!(
        !abandoned[30].is_valid(&verifier),
        "an abandoned block verifies as final"
    );
}

#[test]
fn concurrent_fork_between_the_listed_times_fails_verification() {
    let ([abandoned, kept], verifier) = (create_fork(3_000), create_verifier());
    recover_with_resumptions(&verifier, &kept[99]);
    let [kept_result, abandoned_result] = [&kept[30], &abandoned[30]]
        .map(|block| verifier.verify_proof(&block.summary, &block.finality));
    assert_eq!(kept_result, Ok(()));
    assert!(
        abandoned_result.is_err(),
        "an abandoned block verifies as final"
    );
}

fn start_recovery(
    verifier: &FinalityVerifier,
    parent: &ProvenBlock,
    edit_start: impl FnOnce(&mut EpochStart),
) {
    let mut start = EpochStart {
        previous_id: verifier.latest_epoch().id,
        reason: StartReason::Recovery,
        config: Arc::new(verifier.latest_epoch().config.create_successor()),
        parent_height: parent.summary.height,
        parent_hash: parent.summary.hash(),
        dropped_blocks: Vec::new(),
        recovery: Default::default(),
        upgrade: None,
    };
    edit_start(&mut start);
    let approvals = vec![start.approve(0, &create_validator_key(0))];
    (verifier.add_epoch_starts(&[ApprovedEpochStart::new(start, approvals)])).unwrap();
}

fn remove_state(block: &ProvenBlock) -> ProvenBlock {
    ProvenBlock {
        state: None,
        ..block.clone()
    }
}

fn detect_fork(blocks: impl IntoIterator<Item = ProvenBlock>) -> Option<Arc<ForkEvidence>> {
    let (verifier, mut detector) = (create_verifier(), ForkDetector::default());
    let result =
        (blocks.into_iter()).try_for_each(|block| detector.observe_block(&verifier, block));
    result
        .err()
        .inspect(|evidence| assert!(evidence.verify(&verifier)))
}

#[test]
fn any_two_states_show_a_branch_that_resumed_after_an_outage() {
    // The shorter gap is that of a copy that runs beside its original.
    for gap_ms in [3_000, 45_000] {
        let [original, branch] = create_fork(gap_ms);
        for (first, second) in [(10, 10), (10, 99), (39, 10), (39, 20), (39, 40), (39, 99)] {
            let [first, second] = [original[first].clone(), branch[second].clone()];
            assert!(detect_fork([first.clone(), second.clone()]).is_some());
            assert!(detect_fork([second, first]).is_some());
        }
        assert_eq!(detect_fork([original[9].clone(), branch[99].clone()]), None);
    }
}

/// recovery-13: both runs of one plan have the same epoch start, and neither has a gap of 3 s.
#[test]
fn any_two_states_show_two_runs_of_one_recovery() {
    let backup = extend_chain(&[], &[600; 10]);
    let parent = backup[9].state.as_ref().unwrap();
    let mut config = BaseConfig::clone(&parent.config);
    config.epoch += 1;
    let config = Arc::new(config);
    let [first_run, second_run] = [700, 2_000].map(|gap_ms| {
        let time_ms = parent.time_ms + gap_ms;
        let (_, mut state) = (parent.build_block(&config, time_ms, vec![], vec![])).unwrap();
        for _ in 0..20 {
            let time_ms = state.time_ms + 600;
            (_, state) = (state.build_block(&config, time_ms, vec![], vec![])).unwrap();
        }
        state
    });
    let divergence = (first_run.outages).find_divergence(&second_run.outages, first_run.height);
    assert_eq!(divergence, Some(parent.height + 1));
    let outage_count = |state: &MasterState| state.outages.iter_resumptions().count();
    assert_eq!(outage_count(&first_run), outage_count(parent) + 1);
}

#[test]
fn blocks_without_states_conflict_by_hash_parent_or_time() {
    for (gap_ms, first, second) in [
        (601, 20, 20),
        (601, 20, 21),
        (601, 21, 20),
        (45_000, 39, 12),
    ] {
        let [original, branch] = create_fork(gap_ms);
        assert!(detect_fork([&original[first], &branch[second]].map(remove_state)).is_some());
    }
    let [original, branch] = create_fork(45_000);
    assert!(detect_fork([remove_state(&original[39]), branch[99].clone()]).is_some());
}

#[test]
fn fork_refuses_every_block_until_a_recovery_drops_one_branch() {
    let [original, branch] = create_fork(45_000);
    let (verifier, mut detector) = (create_verifier(), ForkDetector::default());
    let mut accepts =
        |block: &ProvenBlock| detector.observe_block(&verifier, block.clone()).is_ok();
    let blocks = [&original[39], &branch[99], &original[39]];
    assert_eq!(blocks.map(&mut accepts), [true, false, false]);
    recover_chain(&verifier, &original[39]);
    assert_eq!(blocks.map(&mut accepts), [true; 3]);
}

#[test]
fn unlisted_abandoned_block_is_refused_without_a_halt() {
    let [abandoned, kept] = create_fork(45_000);
    let verifier = create_verifier();
    recover_chain(&verifier, &kept[99]);
    for (blocks, expected) in [
        ([&kept[99], &abandoned[30], &kept[99]], [true, false, true]),
        (
            [&abandoned[30], &kept[99], &abandoned[31]],
            [true, true, false],
        ),
    ] {
        let mut detector = ForkDetector::default();
        let actual = blocks.map(|block| detector.observe_block(&verifier, block.clone()).is_ok());
        assert_eq!((actual, detector.get_evidence(&verifier)), (expected, None));
    }
    let [known, conflicting] = [&kept[30], &abandoned[30]].map(Clone::clone);
    assert!(!ForkEvidence { known, conflicting }.verify(&verifier));
}

#[test]
fn only_valid_evidence_is_adopted() {
    let [original, branch] = create_fork(45_000);
    let unsigned = ProvenBlock {
        finality: original[20].finality.clone(),
        ..branch[20].clone()
    };
    let foreign_state = ProvenBlock {
        state: branch[20].state.clone(),
        ..original[20].clone()
    };
    for (conflicting, expected) in [
        (original[20].clone(), false),
        (unsigned, false),
        (foreign_state, false),
        (branch[20].clone(), true),
    ] {
        let known = original[39].clone();
        let evidence = ForkEvidence::decode(&ForkEvidence { known, conflicting }.encode()).unwrap();
        let result = ForkDetector::default().observe_evidence(&create_verifier(), evidence);
        assert_eq!(result.is_err(), expected);
    }
}

#[test]
fn evidence_keeps_its_layout() {
    let block = [&[0; 152][..], &[1, 0, 0, 0, 7], &[0]].concat();
    let bytes = [&[1][..], &block, &block].concat();
    let evidence = ForkEvidence::decode(&bytes).unwrap();
    assert_eq!(evidence.conflicting.finality.0, [7]);
    assert_eq!(evidence.conflicting.summary.state_hash, Hash::ZERO);
    assert_eq!(evidence.encode(), bytes);
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 24,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn blocks_of_one_chain_never_conflict(
        gaps_ms in prop::collection::vec(1..8_000u64, 3 * MAX_OUTAGES),
        samples in prop::collection::vec((0..3 * MAX_OUTAGES, any::<bool>()), 2..200),
    ) {
        let chain = extend_chain(&[], &gaps_ms);
        let blocks = samples.into_iter().map(|(index, has_state)| match has_state {
            true => chain[index].clone(),
            false => remove_state(&chain[index]),
        });
        prop_assert_eq!(detect_fork(blocks), None);
    }
}

#[test]
fn other_start_proves_no_fork_if_it_is_the_recovery_of_a_drill() {
    let [live, copy] = create_fork(45_000);
    let known = &live[39];
    for (proposed_at_ms, expected) in [(known.summary.time_ms, true), (0, false)] {
        let [verifier, drill] = [(); 2].map(|()| create_verifier());
        let previous = verifier.latest_epoch();
        let start = EpochStart {
            previous_id: previous.id,
            reason: StartReason::Migration,
            config: Arc::new(previous.config.create_successor()),
            parent_height: known.summary.height,
            parent_hash: known.summary.hash(),
            dropped_blocks: Vec::new(),
            recovery: Default::default(),
            upgrade: None,
        };
        let approvals = vec![start.approve(0, &create_validator_key(0))];
        (verifier.add_epoch_starts(&[ApprovedEpochStart::new(start, approvals)])).unwrap();
        start_recovery(&drill, &copy[9], |start| {
            start.recovery.knowledge = Some(rubicon_types::SignerKnowledge {
                known_until_ms: 0,
                proposed_at_ms,
            });
        });
        let mut summary = copy[10].summary.clone();
        summary.epoch = drill.latest_epoch().number();
        let proof = drill.sign_proof(&[create_validator_key(0)], 1, summary.hash());
        let (other, starts) = (ProvenBlock::new(summary, proof), drill.list_epoch_starts());
        let evidence = ForkEvidence::find_other_start(&verifier, known.clone(), other, &starts);
        assert_eq!(evidence.unwrap().verify(&verifier), expected);
    }
}
