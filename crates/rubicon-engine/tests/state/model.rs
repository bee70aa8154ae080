//! Roots, reads and proofs, while blocks are built, reverted and finalized.

use std::collections::VecDeque;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rubicon_engine::{AccountDirectory, InboundQueue, QueueInputs};
use rubicon_types::{ShardId, absence::compute_key, encode};

use crate::fixture::*;

/// Checks reads and proofs of some accounts of `tip_accounts`, and of absent ones, in the final state.
fn check_final_reads(
    random: &mut StdRng,
    state: &State,
    accounts: &AccountList,
    tip_accounts: &AccountList,
) {
    let header = state.final_header();
    assert_eq!(header.state_root, compute_state_root(accounts));
    let mut addresses =
        Vec::from_iter(tip_accounts.sample(random, 20).map(|(address, _)| *address));
    addresses.extend(
        tip_accounts
            .iter()
            .rev()
            .take(3)
            .map(|(address, _)| *address),
    );
    addresses.extend((0..20).map(|_| draw_address(random)));
    for (address, account) in addresses.iter().zip(state.get_final_accounts(&addresses)) {
        let expected = accounts.iter().find(|(candidate, _)| candidate == address);
        assert_eq!(account.as_ref(), expected.map(|(_, account)| account));
        assert_eq!(account, state.get_final_account(address));
        match (
            account,
            state.prove_final_account(address),
            state.prove_final_absence(address),
        ) {
            (Some(account), Some(proof), None) => {
                assert!(proof.verify(header, address, &account.to_bytes()));
                assert!(!proof.verify(header, &draw_address(random), &account.to_bytes()));
            }
            (None, None, Some(proof)) => assert!(proof.verify(header, address)),
            results => panic!("the results for {address} disagree: {results:?}"),
        }
    }
}

#[test]
fn roots_and_proofs_hold_for_every_tree_shape() {
    let random = &mut StdRng::seed_from_u64(1);
    for account_count in (0..70).chain([128, 129, 4096, 4097, 16_384, 16_385, 65_537]) {
        let accounts = draw_accounts(random, account_count);
        let state = State::from_genesis_accounts(ShardId(0), accounts.clone());
        check_final_reads(random, &state, &accounts, &accounts);
    }
}

#[test]
fn state_and_held_snapshots_follow_random_builds_reverts_and_finalizations() {
    for (seed, account_count) in (0..).zip([0, 0, 60, 1000, 3900, 16_000]) {
        let (random, engine) = (&mut StdRng::seed_from_u64(seed), create_engine());
        // The accounts of the final state, and then after each unfinalized block.
        let mut lists = VecDeque::from([draw_accounts(random, account_count)]);
        let mut state = State::from_genesis_accounts(ShardId(0), lists[0].clone());
        let (mut follower, mut snapshots, mut directory) =
            (state.clone(), Vec::new(), AccountDirectory::default());
        for _ in 0..40 {
            let mut accounts = lists.back().unwrap().clone();
            (engine.start_block(
                &mut state,
                random.random_range(1..3) + follower.tip_header().chain_time_ms,
            ))
            .unwrap();
            for _ in 0..random.random_range(0..4) {
                let count = random.random_range(0..200);
                let externals = draw_externals(random, &mut accounts, count);
                engine.add_externals(&mut state, &externals, None).unwrap();
            }
            check_final_reads(random, &state, &lists[0], &accounts);
            if random.random_ratio(1, 5) {
                snapshots.push((state.capture_snapshot(), lists[0].clone()));
            }
            if random.random_ratio(4, 5) {
                let inputs = QueueInputs {
                    master_ref: 0,
                    work_budget: u64::MAX,
                };
                (engine.add_queue(&mut state, inputs, &InboundQueue::new(), None)).unwrap();
                let block = engine.finish_block(&mut state, None).unwrap();
                assert_eq!(block.header.state_root, compute_state_root(&accounts));
                engine.apply_record(&mut follower, &block.record).unwrap();
                lists.push_back(accounts);
            }
            match random.random_range(0..5) {
                0 if lists.len() > 1 => {
                    state.revert_tip();
                    follower.revert_tip();
                    lists.pop_back();
                }
                1..4 if lists.len() > 1 => {
                    state.finalize_oldest();
                    follower.finalize_oldest();
                    lists.pop_front();
                }
                _ => {}
            }
            check_final_reads(random, &follower, &lists[0], lists.back().unwrap());
            directory.add_accounts(&state);
            let (indexes, addresses): (Vec<u32>, Vec<_>) =
                (0..).zip(lists[0].iter().map(|entry| entry.0)).unzip();
            assert_eq!(directory.get_addresses(&indexes), Some(addresses));
            assert_eq!(directory.get_addresses(&[indexes.len() as u32]), None);
        }
        for (snapshot, accounts) in snapshots {
            let loaded = State::from_snapshot(&encode_snapshot(&snapshot)).unwrap();
            check_final_reads(random, &loaded, &accounts, lists.back().unwrap());
            assert!(snapshot.accounts().eq(accounts));
        }
    }
}

#[test]
fn large_shard_hashes_in_pieces_without_changing_its_roots_or_final_proofs() {
    let (random, engine) = (&mut StdRng::seed_from_u64(1), create_engine());
    let mut accounts = draw_accounts(random, 1000);
    let create_account = |_| (rubicon_types::Address(random.random()), Account::default());
    let more_accounts = (0..3_300_000).map(create_account);
    let mut state =
        State::from_genesis_accounts(ShardId(0), accounts.iter().cloned().chain(more_accounts));
    let mut follower = state.clone();
    for chain_time_ms in 1..=12 {
        engine.start_block(&mut state, chain_time_ms).unwrap();
        for _ in 0..3 {
            let externals = draw_externals(random, &mut accounts, 300);
            engine.add_externals(&mut state, &externals, None).unwrap();
            for (address, _) in accounts.sample(random, 20) {
                assert_eq!(
                    state.prove_final_account(address),
                    follower.prove_final_account(address)
                );
            }
        }
        if chain_time_ms % 3 != 0 {
            let inputs = QueueInputs {
                master_ref: 0,
                work_budget: u64::MAX,
            };
            (engine.add_queue(&mut state, inputs, &InboundQueue::new(), None)).unwrap();
            let block = engine.finish_block(&mut state, None).unwrap();
            engine.apply_record(&mut follower, &block.record).unwrap();
        }
        for state in [&mut state, &mut follower] {
            match chain_time_ms % 4 {
                0 => state.revert_tip(),
                1 => {}
                _ => state.finalize_oldest(),
            }
        }
    }
}

#[test]
fn proof_cannot_hide_or_add_extensions() {
    let random = &mut StdRng::seed_from_u64(1);
    let accounts = [1, 2].map(|value| (draw_address(random), Account::new(value)));
    let state = State::from_genesis_accounts(ShardId(0), accounts.clone());
    let [extended, plain] = accounts.each_ref().map(|(_, account)| account.to_bytes());
    let forgeries = [
        [&[0], &extended[1..17]].concat(),
        [&[16], &plain[1..], &extended[17..]].concat(),
    ];
    for ((address, _), forgery) in accounts.iter().zip(forgeries) {
        let mut proof = state.prove_final_account(address).unwrap();
        assert!(!proof.verify(state.final_header(), address, &forgery));
        proof.leaf.truncate(256);
        assert!(!proof.verify(state.final_header(), address, &forgery));
    }
}

#[test]
fn no_absence_proof_of_its_bucket_verifies_for_an_existing_account() {
    let random = &mut StdRng::seed_from_u64(1);
    let accounts = draw_accounts(random, 150);
    let state = State::from_genesis_accounts(ShardId(0), accounts.clone());
    let proofs =
        Vec::from_iter((0..300).filter_map(|_| state.prove_final_absence(&draw_address(random))));
    assert!(proofs.iter().any(|proof| proof.neighbors.len() == 2));
    for (address, _) in &accounts {
        for proof in &proofs {
            let range = rubicon_types::absence::find_key_range(&proof.bucket, compute_key(address));
            for position in range.start..=range.end {
                let mut forgery = proof.clone();
                forgery.position = position as u32;
                assert!(!forgery.verify(state.final_header(), address));
                forgery.neighbors.pop();
                assert!(!forgery.verify(state.final_header(), address));
            }
        }
    }
}

#[test]
fn absence_proofs_of_a_large_shard_are_small() {
    let random = &mut StdRng::seed_from_u64(1);
    let accounts =
        (0..300_000).map(|_| (rubicon_types::Address(random.random()), Account::default()));
    let state = State::from_genesis_accounts(ShardId(0), accounts);
    for _ in 0..100 {
        let byte_count = encode(&state.prove_final_absence(&draw_address(random)).unwrap()).len();
        assert!(byte_count < 2048, "the proof has {byte_count} bytes");
    }
}

#[test]
fn repeated_address_is_an_error() {
    let accounts = draw_accounts(&mut StdRng::seed_from_u64(1), 20_000);
    for index in [0, 19_999] {
        let repeated = accounts.iter().chain([&accounts[index]]).cloned();
        let store = std::sync::Arc::new(rubicon_engine::MemoryAddresses::default());
        let error = State::from_accounts(ShardId(0), repeated, store).unwrap_err();
        assert!(error.to_string().contains("occurs twice"), "{error}");
    }
}
