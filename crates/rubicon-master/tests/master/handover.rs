//! Preparing and activating an epoch on a running chain.

use std::sync::Arc;

use rubicon_master::{
    BlockSummary, EpochEnd, FinalMasterBlock, Finality, FinalityError, FinalityVerifier,
    ForkDetector, ForkEvidence, MasterBlock, MasterState, ProvenBlock, StateProof, SyncStatement,
    derive_validator_keys,
};
use rubicon_types::{
    ApprovedEpochStart, ConfigChange, EpochConfig, EpochStart, Hash, MemberProcess, MemberSet,
    PublicKey, SecretKey, ShardSet, SignedConfigChange, StartReason, TICK_MS, VoteScheme, decode,
    encode,
};

use crate::fixture::{Chain, create_collator_key, create_genesis, create_validator_key};

/// The index from which the keys of new members derive.
const NEW_KEY: u16 = 9;

type Edit = fn(&mut EpochConfig);

fn start_chain() -> Chain {
    let mut chain = Chain::from_genesis(create_genesis(2, 4, VoteScheme::Ed25519));
    chain.run_ticks(10, |_, _| true);
    chain
}

fn set_validator(config: &mut EpochConfig, index: usize, key_index: u16) {
    config.validators[index] = derive_validator_keys(&create_validator_key(key_index));
}

fn replace_validator(config: &mut EpochConfig) {
    set_validator(config, 3, NEW_KEY);
}

fn create_change(
    state: &MasterState,
    verifier: &FinalityVerifier,
    edit_config: Edit,
) -> ConfigChange {
    let mut change = ConfigChange::new(verifier.latest_epoch(), &state.revisions);
    change.next.epoch += 1;
    edit_config(&mut change.next);
    let (current, next) = (
        MemberSet::from(&change.previous),
        MemberSet::from(&change.next),
    );
    let create_process = |key: &PublicKey| MemberProcess {
        name: format!("{:?}", Hash(key.0)),
        member_key: *key,
        public_key: *key,
        peer_address: "host:1".into(),
        admin_address: "host:2".into(),
        api_url: next.collators.contains(key).then(|| "http://host:3".into()),
        site: None,
    };
    let keys = next.validators.iter().chain(&next.collators);
    change.processes = keys
        .filter(|key| !current.contains_key(key))
        .map(create_process)
        .collect();
    change
}

fn prepare_epoch(edit_config: Edit) -> Chain {
    let mut chain = start_chain();
    let change = create_change(
        &chain.state,
        &FinalityVerifier::new(&chain.genesis),
        edit_config,
    );
    chain.mempool.insert_config_change(Arc::new(change.into()));
    chain.run_ticks(1, |_, _| true);
    assert!(chain.state.handover.pending.is_some());
    chain
}

/// One statement of each member of the prepared epoch: the validators by index, then the collators.
fn sign_statements(state: &MasterState) -> Vec<SyncStatement> {
    let next = MemberSet::from(&**state.handover.pending.as_ref().unwrap());
    let keys = Vec::from_iter(
        (0..=NEW_KEY + 1)
            .flat_map(|index| [create_validator_key(index), create_collator_key(index)]),
    );
    let sign = |public_key: &PublicKey| {
        let key = keys
            .iter()
            .find(|key| key.public_key() == *public_key)
            .unwrap();
        let run_id = next.find_validator(public_key).map(u128::from);
        SyncStatement::sign(
            &Hash::ZERO,
            key,
            state,
            next.list_shards(public_key),
            run_id,
        )
    };
    next.validators
        .iter()
        .chain(&next.collators)
        .map(sign)
        .collect()
}

fn end_epoch(
    state: &MasterState,
    mut statements: Vec<SyncStatement>,
) -> Result<(MasterBlock, MasterState), String> {
    statements.sort_by_key(|statement| statement.member_key);
    let config = state.handover.pending.clone().unwrap();
    let content = MasterBlock {
        epoch_end: Some(Arc::new(EpochEnd { config, statements })),
        ..MasterBlock::default()
    };
    (state.complete_block(&state.config, 0, content)).map_err(|error| error.to_string())
}

/// The keys of validators 0 to 2 of the latest epoch, which are a quorum.
fn list_quorum_keys(verifier: &FinalityVerifier) -> Vec<SecretKey> {
    (verifier.latest_epoch().config.validators[..3].iter())
        .filter_map(|keys| {
            ((0..=NEW_KEY + 1).map(create_validator_key))
                .find(|key| key.public_key() == keys.signing_key)
        })
        .collect()
}

fn finalize_block(verifier: &FinalityVerifier, block: MasterBlock) -> FinalMasterBlock {
    let proof = verifier.sign_proof(&list_quorum_keys(verifier), 1, block.hash());
    FinalMasterBlock { block, proof }
}

/// Prepares and activates the epoch after that of `state`. `verifier` does not learn of it.
fn run_change(
    state: &MasterState,
    verifier: &FinalityVerifier,
    edit_config: Edit,
) -> (FinalMasterBlock, MasterState, ApprovedEpochStart) {
    let config_change = Some(Arc::new(create_change(state, verifier, edit_config).into()));
    let content = MasterBlock {
        config_change,
        ..MasterBlock::default()
    };
    let (_, state) = state.complete_block(&state.config, 0, content).unwrap();
    let (block, state) = end_epoch(&state, sign_statements(&state)).unwrap();
    let block = finalize_block(verifier, block);
    let start = block.to_epoch_start(verifier.latest_epoch()).unwrap();
    (block, state, start)
}

#[test]
fn unsafe_changes_are_refused_with_the_reason() {
    let cases: [(Edit, &str); 11] = [
        (
            |config| {
                replace_validator(config);
                set_validator(config, 0, NEW_KEY + 1);
            },
            "2 validators would join the validator set",
        ),
        (
            |config| config.shards[1].committee.truncate(2),
            "2 validators would leave the committee of shard 1",
        ),
        (
            |config| {
                replace_validator(config);
                config.validators[3].bls_proof = config.validators[0].bls_proof;
            },
            "validators[3].bls_proof does not prove possession",
        ),
        (
            |config| config.validators[1].bls_key = config.validators[0].bls_key,
            "must keep its bls_key",
        ),
        (
            |config| config.validators[1] = config.validators[0].clone(),
            "an earlier validator",
        ),
        (
            |config| config.collators[1] = config.collators[0],
            "key of another member",
        ),
        (
            |config| config.shards[0].collators = vec![1, 1],
            "a collator twice",
        ),
        (|config| config.shards.truncate(1), "shards has 1 entries"),
        (
            |config| config.protocol_version = 4,
            "only `rubicon upgrade`",
        ),
        (
            |config| config.protocol_version = 77,
            "this program supports",
        ),
        (|config| config.epoch = 5, "next.epoch is 5"),
    ];
    let chain = start_chain();
    let check_edit = |edit_config| {
        chain.state.check_change(&create_change(
            &chain.state,
            &FinalityVerifier::new(&chain.genesis),
            edit_config,
        ))
    };
    for (edit_config, expected) in cases {
        let error = check_edit(edit_config).unwrap_err();
        assert!(error.0.contains(expected), "{error}; expected {expected}");
    }
    check_edit(replace_validator).unwrap();
}

#[test]
fn approval_covers_the_processes_and_works_once() {
    let chain = start_chain();
    let (verifier, epoch) = (
        FinalityVerifier::new(&chain.genesis),
        chain.genesis.first_epoch(),
    );
    let mut signed =
        SignedConfigChange::from(create_change(&chain.state, &verifier, replace_validator));
    for key in (0..3).map(create_validator_key) {
        signed.sign_with_key(&key).unwrap();
    }
    assert_eq!(decode(&encode(&signed)).as_ref(), Ok(&signed));
    chain
        .state
        .verify_change(&chain.genesis, &epoch, &signed)
        .unwrap();

    let (_, state, start) = run_change(&chain.state, &verifier, replace_validator);
    let error = state
        .verify_change(&chain.genesis, &start.start.to_epoch(), &signed)
        .unwrap_err();
    assert!(error.0.contains("another chain or epoch"), "{error}");

    signed.change.processes[0].peer_address = "other:1".into();
    let error = chain
        .state
        .verify_change(&chain.genesis, &epoch, &signed)
        .unwrap_err();
    assert!(error.0.contains("not a signature"), "{error}");
}

#[test]
fn epoch_ends_only_with_recent_statements_of_newcomers_quorums_and_collators() {
    type EditStatements = fn(&mut Vec<SyncStatement>);
    let cases: [(EditStatements, &str); 9] = [
        (
            |statements| drop(statements.drain(3..4)),
            "validator 3 of the next epoch",
        ),
        (
            |statements| statements[3].shards = ShardSet(1),
            "validator 3 of the next epoch",
        ),
        (
            |statements| statements[3].run_id = None,
            "validator 3 of the next epoch",
        ),
        (|statements| drop(statements.drain(..2)), "no quorum"),
        (|statements| statements.truncate(5), "shard 1 lacks"),
        (|statements| statements[0].master_height -= 5, "stale"),
        (|statements| statements[0].master_height += 1, "stale"),
        (|statements| statements[0].revision += 1, "stale"),
        (
            |statements| statements.push(statements[0].clone()),
            "overlap",
        ),
    ];
    let state = prepare_epoch(replace_validator).state;
    let end_after_edit = |edit_statements: EditStatements| {
        let mut statements = sign_statements(&state);
        edit_statements(&mut statements);
        end_epoch(&state, statements)
    };
    for (edit_statements, expected) in cases {
        let error = end_after_edit(edit_statements).unwrap_err();
        assert!(error.contains(expected), "{error}; expected {expected}");
    }
    // Validator 0 and collator 2 are down, and the newcomer has two processes.
    end_after_edit(|statements| {
        statements.pop();
        statements[3].shards = ShardSet(1);
        statements[0] = SyncStatement {
            shards: ShardSet(2),
            run_id: None,
            ..statements[3].clone()
        };
    })
    .unwrap();
}

#[test]
fn statement_signature_covers_the_epoch_and_the_run() {
    let mut statements = sign_statements(&prepare_epoch(replace_validator).state);
    assert!(SyncStatement::verify_batch(&Hash::ZERO, &statements));
    assert!(!SyncStatement::verify_batch(&Hash([1; 32]), &statements));
    statements[1].run_id = Some(7);
    assert!(!SyncStatement::verify_batch(&Hash::ZERO, &statements));
}

#[test]
fn no_block_of_an_epoch_follows_its_end() {
    let parent = prepare_epoch(replace_validator).state;
    let (block, state) = end_epoch(&parent, sign_statements(&parent)).unwrap();
    assert_eq!(
        decode(&encode(&(&block, &state))),
        Ok((block, state.clone()))
    );
    assert_eq!(
        Some(&state.config.to_unrevised_config()),
        parent.handover.pending.as_deref()
    );
    assert_eq!(
        state.handover.previous,
        Some(((&*parent.config).into(), state.height))
    );
    assert!(
        state
            .build_block(&parent.config, 0, vec![], vec![])
            .is_err()
    );
    assert!(state.build_block(&state.config, 0, vec![], vec![]).is_ok());
}

#[test]
fn later_change_or_recovery_cancels_the_prepared_epoch() {
    let mut chain = prepare_epoch(replace_validator);
    let recovered_config = Arc::new(chain.state.config.create_successor());
    let (_, recovered) = chain
        .state
        .build_block(
            &Arc::new(recovered_config.as_ref().into()),
            0,
            vec![],
            vec![],
        )
        .unwrap();
    assert_eq!(recovered.handover.pending, None);

    let change = ConfigChange::new(&chain.genesis.first_epoch(), &chain.state.revisions);
    chain.mempool.insert_config_change(Arc::new(change.into()));
    chain.run_ticks(1, |_, _| true);
    assert_eq!(chain.state.handover.pending, None);
    assert_eq!(chain.state.handover.joined.iter().count(), 0);
}

#[test]
fn owner_keeps_its_term_unless_it_leaves() {
    let state = prepare_epoch(|config| {
        config.collators.swap(1, 2);
        config.collators[0] = create_collator_key(NEW_KEY).public_key();
    })
    .state;
    let (_, state) = end_epoch(&state, sign_statements(&state)).unwrap();
    let ownership = Vec::from_iter(state.shards.iter().map(|entry| (entry.owner, entry.term)));
    assert_eq!(ownership, [(0, 1), (2, 0)]);
}

#[test]
fn leader_ends_the_epoch_with_a_complete_tick_or_after_a_timeout() {
    for (is_one_shard_late, expected_tick_count) in [(false, 2), (true, 9)] {
        let mut chain = prepare_epoch(replace_validator);
        let start_ms = chain.now_ms;
        while chain.state.config.epoch == 1 && chain.now_ms < start_ms + 20 * TICK_MS {
            for statement in sign_statements(&chain.state) {
                chain.mempool.insert_sync_statement(statement);
            }
            let late_shard = is_one_shard_late.then_some((chain.now_ms / TICK_MS % 2) as u8);
            chain.run_ticks(1, |_, header| Some(header.shard.0) != late_shard);
        }
        assert_eq!((chain.now_ms - start_ms) / TICK_MS, expected_tick_count);
    }
}

#[test]
fn start_is_proved_by_the_finalization_of_the_last_block() {
    let chain = start_chain();
    let verifier = FinalityVerifier::new(&chain.genesis);
    let (block, state, start) = run_change(&chain.state, &verifier, replace_validator);
    assert_eq!(decode(&encode(&start)).as_ref(), Ok(&start));
    let edits: [fn(&mut ApprovedEpochStart); 5] = [
        |approved| {
            Arc::make_mut(&mut approved.start.config)
                .validators
                .swap(0, 1)
        },
        |approved| approved.start.parent_height += 1,
        |approved| approved.start.dropped_blocks.push(Hash::ZERO),
        |approved| approved.start.reason = StartReason::Recovery,
        |approved| *approved.finality.last_mut().unwrap() ^= 1,
    ];
    for edit_start in edits {
        let mut altered = start.clone();
        edit_start(&mut altered);
        assert!(verifier.add_epoch_starts(&[altered]).is_err());
    }

    let proof = StateProof::new(Arc::new(state), &block);
    assert_eq!(
        proof.clone().verify_state(&verifier),
        Err(FinalityError::UnknownEpoch { epoch: 2 })
    );
    verifier.add_epoch_starts(&[start]).unwrap();
    proof.verify_state(&verifier).unwrap();
}

#[test]
fn keys_of_an_ended_epoch_finalize_nothing_after_it() {
    let chain = start_chain();
    let [verifier, old_verifier] = [(); 2].map(|()| FinalityVerifier::new(&chain.genesis));
    let (last, state, start) = run_change(&chain.state, &verifier, replace_validator);
    verifier.add_epoch_starts(&[start]).unwrap();

    let extension = MasterBlock {
        height: state.height + 1,
        parent_hash: state.block_hash,
        ..last.block
    };
    let result = verifier.verify_block(&finalize_block(&old_verifier, extension.clone()));
    assert!(matches!(result, Err(FinalityError::Dropped { .. })));

    let forged = BlockSummary {
        epoch: 2,
        ..extension.summarize()
    };
    let child = BlockSummary {
        epoch: 1,
        height: forged.height + 1,
        parent_hash: forged.hash(),
        ..forged
    };
    let mut finality = Finality::decode(&old_verifier.sign_proof(
        &list_quorum_keys(&old_verifier),
        1,
        child.hash(),
    ))
    .unwrap();
    finality.descendants.push(child);
    let result = verifier.verify_proof(&forged, &finality.encode());
    assert!(matches!(result, Err(FinalityError::Unlinked { .. })));
}

#[test]
fn undone_reconfiguration_does_not_end_its_epoch_by_time() {
    let chain = start_chain();
    let [verifier, old_verifier] = [(); 2].map(|()| FinalityVerifier::new(&chain.genesis));
    let (last, _, start) = run_change(&chain.state, &verifier, |config| {
        config.shards[0].collators.reverse()
    });
    verifier.add_epoch_starts(&[start]).unwrap();
    assert_eq!(verifier.find_end_time_ms(1), Some(last.block.time_ms));

    let (state, time_ms) = (&chain.state, last.block.time_ms + 100_000);
    let (fork, _) = state
        .build_block(&state.config, time_ms, vec![], vec![])
        .unwrap();
    let start = EpochStart {
        previous_id: verifier.latest_epoch().id,
        reason: StartReason::Recovery,
        config: Arc::new(verifier.latest_epoch().config.create_successor()),
        parent_height: fork.height,
        parent_hash: fork.hash(),
        dropped_blocks: Vec::new(),
        recovery: Default::default(),
        upgrade: None,
    };
    let keys = (0..).zip(list_quorum_keys(&verifier));
    let approvals = keys
        .map(|(index, key)| start.approve(index, &key))
        .collect();
    (verifier.add_epoch_starts(&[ApprovedEpochStart::new(start, approvals)])).unwrap();
    assert_eq!(verifier.find_end_time_ms(1), None);
    assert_eq!(
        verifier.verify_block(&finalize_block(&old_verifier, fork)),
        Ok(())
    );
    assert!(verifier.verify_block(&last).is_err());
}

#[test]
fn start_that_excludes_a_known_final_block_is_a_fork() {
    let chain = start_chain();
    let (verifier, mut detector) = (
        FinalityVerifier::new(&chain.genesis),
        ForkDetector::default(),
    );
    let (last, _, start) = run_change(&chain.state, &verifier, replace_validator);
    let sibling = finalize_block(
        &verifier,
        MasterBlock {
            epoch_end: None,
            ..last.block.clone()
        },
    );
    detector
        .observe_block(&verifier, (&sibling).into())
        .unwrap();
    verifier.add_epoch_starts(&[start]).unwrap();
    let evidence = detector
        .observe_block(&verifier, (&last).into())
        .unwrap_err();
    assert!(evidence.verify(&verifier));
    assert!(detector.get_evidence(&verifier).is_some());
}

#[test]
fn retired_keys_cannot_halt_the_chain() {
    let chain = start_chain();
    let verifier = FinalityVerifier::new(&chain.genesis);
    let forged = finalize_block(
        &verifier,
        MasterBlock {
            time_ms: u64::MAX,
            ..chain.blocks[0].clone()
        },
    );
    let (last, state, start) = run_change(&chain.state, &verifier, replace_validator);
    verifier.add_epoch_starts(&[start]).unwrap();
    let evidence = ForkEvidence {
        known: ProvenBlock::from(&last),
        conflicting: ProvenBlock::from(&forged),
    };
    assert!(evidence.verify(&verifier));

    let (.., start) = run_change(&state, &verifier, |config| {
        set_validator(config, 2, NEW_KEY + 1);
    });
    verifier.add_epoch_starts(&[start]).unwrap();
    assert!(!evidence.verify(&verifier));
}

#[test]
fn block_that_a_known_start_excludes_is_a_fork_at_any_distance() {
    let chain = start_chain();
    for distance in [0, 1, 500] {
        let verifier = FinalityVerifier::new(&chain.genesis);
        let (last, _, start) = run_change(&chain.state, &verifier, replace_validator);
        let excluded = MasterBlock {
            height: last.block.height + distance,
            time_ms: last.block.time_ms + distance * TICK_MS,
            epoch_end: None,
            ..last.block
        };
        let excluded = ProvenBlock::from(&finalize_block(&verifier, excluded));
        verifier.add_epoch_starts(&[start]).unwrap();
        let result = ForkDetector::default().observe_block(&verifier, excluded);
        assert!(result.unwrap_err().verify(&verifier), "{distance}");
    }
}

#[test]
fn retired_keys_cannot_halt_the_chain_through_an_ancestor_of_an_earlier_epoch() {
    let chain = start_chain();
    let (verifier, mut state) = (FinalityVerifier::new(&chain.genesis), chain.state.clone());
    let known = ProvenBlock::from(&finalize_block(&verifier, chain.blocks[0].clone()));
    let forged = BlockSummary {
        state_hash: Hash::ZERO,
        ..known.summary
    };
    let child = BlockSummary {
        epoch: 3,
        height: forged.height + 1,
        parent_hash: forged.hash(),
        ..forged
    };
    let mut change_members = |edit_config: Edit| {
        let start;
        (_, state, start) = run_change(&state, &verifier, edit_config);
        verifier.add_epoch_starts(&[start]).unwrap();
    };
    change_members(replace_validator);
    change_members(|config| set_validator(config, 2, NEW_KEY + 1));
    let proof = verifier.sign_proof(&list_quorum_keys(&verifier), 1, child.hash());
    let mut finality = Finality::decode(&proof).unwrap();
    finality.descendants.push(child);
    // Epoch 5 has the validators of epoch 1, and only two of epoch 3.
    change_members(|config| set_validator(config, 3, 3));
    change_members(|config| set_validator(config, 2, 2));

    let conflicting = ProvenBlock::new(forged, finality.encode());
    assert!(conflicting.is_valid(&verifier) && conflicting.conflicts_with(&known));
    assert!(!ForkEvidence { known, conflicting }.verify(&verifier));
    let actual = [1, 2, 3, 4, 5].map(|epoch| verifier.is_retired(epoch));
    assert_eq!(actual, [true, true, true, false, false]);
}

#[test]
fn two_starts_of_one_epoch_are_a_fork_once_the_other_has_a_final_block() {
    let chain = start_chain();
    let run_branch = |edit_config: Edit| {
        let verifier = FinalityVerifier::new(&chain.genesis);
        let (last, state, start) = run_change(&chain.state, &verifier, edit_config);
        verifier.add_epoch_starts(&[start]).unwrap();
        let (block, state) = (state.build_block(&state.config, 0, vec![], vec![])).unwrap();
        let blocks = [last, finalize_block(&verifier, block)];
        (verifier, blocks.each_ref().map(ProvenBlock::from), state)
    };
    let (verifier, [_, known], state) = run_branch(replace_validator);
    let (other, [last, first], _) = run_branch(|config| set_validator(config, 0, NEW_KEY));
    let find_evidence = |block: &ProvenBlock, starts: &[ApprovedEpochStart]| {
        ForkEvidence::find_other_start(&verifier, known.clone(), block.clone(), starts)
    };
    let starts = other.list_epoch_starts();
    let evidence = find_evidence(&first, &starts).unwrap();
    assert!(evidence.verify(&verifier) && !evidence.verify(&other));
    assert_eq!(find_evidence(&known, &verifier.list_epoch_starts()), None);
    let mut forged_starts = starts.clone();
    forged_starts[0].start.parent_height += 1;
    for (block, starts) in [
        (&last, &starts),
        (&known, &starts),
        (&first, &forged_starts),
    ] {
        assert!(!find_evidence(block, starts).unwrap().verify(&verifier));
    }

    // A recovery keeps the blocks that ended an epoch, and resolves the fork.
    let mut start = EpochStart {
        previous_id: verifier.latest_epoch().id,
        reason: StartReason::Recovery,
        config: Arc::new(state.config.create_successor()),
        parent_height: state.height,
        parent_hash: state.block_hash,
        dropped_blocks: Vec::new(),
        recovery: Default::default(),
        upgrade: None,
    };
    start.recovery.resumptions = state.outages.iter_resumptions().collect();
    let (_, kept, _) = run_branch(replace_validator);
    let keys = list_quorum_keys(&verifier);
    let approvals = Vec::from_iter(
        (0..)
            .zip(&keys)
            .map(|(index, key)| start.approve(index, key)),
    );
    (verifier.add_epoch_starts(&[ApprovedEpochStart::new(start, approvals)])).unwrap();
    assert!(evidence.is_resolved(&verifier) && !evidence.verify(&verifier));
    assert!(kept.iter().all(|block| block.is_valid(&verifier)));
    assert!((chain.blocks.iter()).all(|block| !verifier.is_dropped(&block.summarize())));
}
