//! Proofs and reads of the final state under unfinalized blocks.

use rubicon_ledger::PaymentsState;
use rubicon_types::{Hash, Limits, ShardId};

use crate::harness::{Chain, EXECUTOR, create_transfers, get_address, write_snapshot};

/// The root of a state that is built at once from the final accounts of `state`.
fn compute_root(state: &PaymentsState) -> Hash {
    let snapshot = state.capture_snapshot();
    let rebuilt = PaymentsState::from_genesis_accounts(ShardId(0), snapshot.accounts());
    rebuilt.final_header().state_root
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
