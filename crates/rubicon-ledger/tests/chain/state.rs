//! The state tree, proofs, and reads of the final state under unfinalized blocks.

use rubicon_ledger::{Account, PaymentsState};
use rubicon_types::{Hash, Limits, ShardId, state_tree::encode_leaf};

use crate::harness::{Chain, EXECUTOR, create_transfers, get_address, write_snapshot};

/// The root as `docs/block-format.md` defines it, without SIMD or incremental updates.
fn compute_root(state: &PaymentsState) -> Hash {
    let snapshot = state.capture_snapshot();
    let mut level: Vec<u8> = snapshot
        .accounts()
        .flat_map(|(address, account)| encode_leaf(address, &account.to_bytes()))
        .collect();
    while level.len() > 32 {
        level.resize(level.len().next_multiple_of(128), 0);
        level = level
            .chunks(128)
            .flat_map(|children| Hash::of(children).0)
            .collect();
    }
    Hash(level.try_into().unwrap_or_default())
}

#[test]
fn roots_and_proofs_hold_for_every_tree_shape() {
    for account_count in (0..35).chain([512, 513, 1025, 20_000]) {
        let state = Chain::new(1, account_count, EXECUTOR, &Limits::default())
            .shards
            .remove(0)
            .state;
        let header = state.final_header();
        assert_eq!(header.state_root, compute_root(&state));
        assert_eq!(state.prove_account(&get_address(account_count)), None);
        for address in (0..account_count).rev().take(40).map(get_address) {
            let (proof, account) = (
                state.prove_account(&address).unwrap(),
                state.get_account(&address).unwrap(),
            );
            assert!(proof.verify(header, &address, &account.to_bytes()));
            assert!(!proof.verify(
                header,
                &address,
                &Account::new(account.balance + 1).to_bytes()
            ));
            assert!(!proof.verify(header, &get_address(account_count), &account.to_bytes()));
        }
    }
}

#[test]
fn unfinalized_blocks_are_invisible_in_the_final_state_and_revert_exactly() {
    let mut chain = Chain::new(
        1,
        7,
        EXECUTOR,
        &Limits {
            max_scanned_messages: 1,
            ..Limits::default()
        },
    );
    // Each of these segments creates 400 accounts, so that blocks add pages and tree levels.
    let mut blocks = Vec::new();
    for round in 0..3 {
        for half in [0, 200] {
            chain.submit(
                0,
                create_transfers((0..200).map(|index| (round * 400 + half + index, 1))),
            );
        }
        let inputs = rubicon_engine::BlockInputs {
            master_ref: 0,
            ..chain.take_inputs(0)
        };
        let shard = &mut chain.shards[0];
        blocks.push(
            shard
                .engine
                .build_block(&mut shard.state, &inputs, &shard.queue, None)
                .unwrap(),
        );
        chain.finalize_blocks(&blocks[round as usize..]);
    }
    let before = chain.shards[0].state.clone();
    let early_snapshot = before.capture_snapshot();
    for _ in 0..3 {
        chain.time_ms += 1;
        chain.submit_transfers(1, 2, 1);
        let inputs = chain.take_inputs(0);
        let shard = &mut chain.shards[0];
        shard
            .engine
            .build_block(&mut shard.state, &inputs, &shard.queue, None)
            .unwrap();
    }
    let state = &mut chain.shards[0].state;
    assert_eq!(state.tip_header().account_count, 1200);
    assert_eq!(write_snapshot(state), write_snapshot(&before));
    assert!(
        early_snapshot
            .accounts()
            .eq(state.capture_snapshot().accounts())
    );
    for address in (0..1200).map(get_address) {
        assert_eq!(
            state.get_final_account(&address),
            before.get_account(&address)
        );
        assert_eq!(
            state.prove_final_account(&address),
            before.prove_account(&address)
        );
        let account = state.get_account(&address).unwrap().to_bytes();
        assert!(state.prove_account(&address).unwrap().verify(
            state.tip_header(),
            &address,
            &account
        ));
    }
    (0..4).for_each(|_| state.revert_tip());
    for address in (0..1200).map(get_address) {
        assert_eq!(state.get_account(&address), before.get_account(&address));
        assert_eq!(
            state.prove_account(&address),
            before.prove_account(&address)
        );
    }
    chain.drain();
    assert_eq!(
        chain.shards[0].state.final_header().state_root,
        compute_root(&chain.shards[0].state)
    );
}

#[test]
fn duplicate_genesis_address_is_an_error() {
    let accounts = [0, 1, 0].map(|index| (get_address(index), Account::new(1)));
    assert!(PaymentsState::try_from_genesis_accounts(ShardId(0), accounts).is_err());
}
