//! Proofs of outcomes, settlement and absence, against blocks of the real engine.

use std::collections::BTreeSet;

use rand::{SeedableRng, rngs::StdRng};
use rubicon_ledger::*;
use rubicon_types::*;

use crate::harness::{Chain, EXECUTOR, create_transfers, get_address};

/// Searches the blocks of one shard, which start at height 1. Also returns the number of reads.
fn search_settlement(blocks: &[PaymentsBlock], credits: &CreditSet) -> (SearchStep, usize) {
    let mut search = SettlementSearch::new(credits.clone(), 1, blocks.len() as u64);
    let mut steps = (1..).map(|read_count| {
        let block = &blocks[search.next_height() as usize - 1];
        (
            search.add_block(&block.header, &block.position, &block.bounces),
            read_count,
        )
    });
    steps
        .find(|(step, _)| *step != SearchStep::Continue)
        .unwrap()
}

fn prove_settlement(blocks: &[PaymentsBlock], credits: &CreditSet) -> SettlementProof {
    match search_settlement(blocks, credits).0 {
        SearchStep::Found(proof) => proof,
        step => panic!("the search ended with {step:?}"),
    }
}

/// The credits of the payment at `index` of `block`, on a chain with one block per master block.
fn get_credits(block: &PaymentsBlock, index: usize) -> CreditSet {
    let Header { shard, height, .. } = block.header;
    let recipients = block.externals[index].recipients();
    CreditSet {
        source: SourceBlock {
            master_height: height,
            shard,
            height,
        },
        lts: block
            .get_outcome_leaf(index)
            .get_credit_lts(recipients.len()),
        recipients: recipients.map(|recipient| recipient.address).collect(),
    }
}

fn run_ticks(chain: &mut Chain, tick_count: usize) -> Vec<PaymentsBlock> {
    (0..tick_count).flat_map(|_| chain.run_tick()).collect()
}

#[test]
fn settlement_proofs_agree_with_the_bounces_of_random_traffic() {
    let limits = Limits {
        account_quota_work: 8,
        max_account_work: 16,
        max_open_ranges: 3,
        ..Limits::default()
    };
    let (mut chain, mut random) = (
        Chain::new(1, 8, EXECUTOR, &limits),
        StdRng::seed_from_u64(1),
    );
    let mut blocks = Vec::new();
    for tick in 0..20 {
        (0..20).for_each(|_| chain.submit_random(&mut random, 8));
        if tick == 10 {
            chain.submit(2, Action::Close);
        }
        blocks.extend(chain.run_tick());
    }
    blocks.extend(run_ticks(&mut chain, 200));
    let bounces = blocks.iter().flat_map(|block| block.bounces.as_slice());
    let bounced_lts: BTreeSet<_> = bounces.map(|bounce| bounce.lt).collect();
    let mut proof_lengths = BTreeSet::new();
    for block in &blocks {
        for index in (0..block.externals.len()).filter(|&index| {
            rubicon_ledger::list_credits(&block.externals[index], block.outcomes[index]).count() > 0
        }) {
            let credits = get_credits(block, index);
            let expected = Ok(bounced_lts.range(credits.lts.clone()).copied().collect());
            let proof = prove_settlement(&blocks, &credits);
            assert_eq!(proof.verify(&credits), expected);
            assert!(search_settlement(&blocks, &credits).1 <= 16 + proof.blocks.len());
            for removed_index in 0..proof.blocks.len() {
                let mut shortened = proof.clone();
                shortened.blocks.remove(removed_index);
                assert!(matches!(
                    shortened.verify(&credits),
                    Err(SettlementError::Invalid(_))
                ));
            }
            proof_lengths.insert(proof.blocks.len().min(3));
        }
    }
    assert_eq!(proof_lengths, [1, 2, 3].into());
}

#[test]
fn transfers_to_one_recipient_are_told_apart_when_it_closes_between_them() {
    let limits = Limits {
        max_account_work: 4,
        ..Limits::default()
    };
    let mut chain = Chain::new(1, 3, EXECUTOR, &limits);
    chain.are_externals_trailing = true;
    chain.submit(0, create_transfers([(1, 5), (2, 5), (1, 5), (1, 5)]));
    let mut blocks = chain.run_tick();
    chain.submit(1, Action::Close);
    blocks.extend(run_ticks(&mut chain, 6));
    let credits = get_credits(&blocks[0], 0);
    assert_eq!(
        search_settlement(&blocks[..3], &credits).0,
        SearchStep::Incomplete
    );
    let mut proof = prove_settlement(&blocks, &credits);
    assert_eq!(
        proof.verify(&credits),
        Ok(vec![credits.lts.start + 2, credits.lts.start + 3])
    );
    assert!(
        !blocks[6]
            .header
            .has_accepted(&get_address(1), &credits.source)
    );
    proof.blocks[1].bounces = BounceProof::default();
    assert!(proof.verify(&credits).is_err());
}

#[test]
fn bounce_of_a_forwarded_share_leaves_the_payment_settled() {
    let mut chain = Chain::new(1, 3, EXECUTOR, &Limits::default());
    chain.submit(0, create_transfers([(1, 100)]));
    chain.submit(
        1,
        Action::SetForwarding {
            target: get_address(2),
            share_basis_points: 10_000,
        },
    );
    chain.submit(2, Action::Close);
    let blocks = run_ticks(&mut chain, 4);
    let credits = get_credits(&blocks[0], 0);
    assert_eq!(blocks[2].header.bounce_count, 1);
    assert_eq!(
        prove_settlement(&blocks, &credits).verify(&credits),
        Ok(Vec::new())
    );
    assert_eq!(chain.get_account(1).unwrap().balance, 1_000_098);
}

#[test]
fn settlement_is_provable_at_once_behind_more_ranges_than_a_header_lists() {
    let limits = Limits {
        max_account_work: 4,
        ..Limits::default()
    };
    let mut chain = Chain::new(1, 3, EXECUTOR, &limits);
    (100..300).for_each(|recipient| chain.submit_transfers(0, recipient, 10));
    let mut blocks = chain.run_tick();
    chain.submit(0, create_transfers([(1, 5), (2, 5)]));
    chain.submit(2, Action::Close);
    blocks.extend(run_ticks(&mut chain, 2));
    assert_eq!(blocks[2].header.progress.open_range_count, 200);
    assert_eq!(
        search_settlement(&blocks, &get_credits(&blocks[0], 199)).0,
        SearchStep::Incomplete
    );
    let credits = get_credits(&blocks[1], 0);
    let mut proof = prove_settlement(&blocks, &credits);
    assert_eq!(proof.verify(&credits), Ok(vec![credits.lts.start + 1]));
    proof.blocks[1]
        .position
        .as_mut()
        .unwrap()
        .open_ranges
        .clear();
    assert!(proof.verify(&credits).is_err());
    assert!(proof.verify(&get_credits(&blocks[0], 199)).is_err());
}

#[test]
fn leaves_commit_to_the_sequence_numbers_and_fees_that_were_used() {
    let mut chain = Chain::new(1, 2, EXECUTOR, &Limits::default());
    chain.submit(1, create_transfers([(0, 1), (0, 1)]));
    let failing = chain.create_content(0, create_transfers([(1, u64::MAX)]));
    (0..2).for_each(|_| chain.submit_content(&failing));
    chain.submit(1, Action::Close);
    let block = chain.run_tick().remove(0);
    let leaves = [0, 1, 2, 3].map(|index| (index, block.get_outcome_leaf(index as usize)));
    assert_eq!(
        leaves.map(|(_, leaf)| (leaf.first_sequence..leaf.next_sequence, leaf.fee)),
        [(0..2, 4), (0..3, 2), (0..0, 0), (2..4, 2)]
    );
    assert!(verify_outcomes(&block.header, &leaves, &[]));
}

#[test]
fn absence_is_provable_exactly_until_the_account_is_created_in_a_final_block() {
    let mut chain = Chain::new(1, 10_000, EXECUTOR, &Limits::default());
    let is_absent = |chain: &Chain, account| {
        let (state, address) = (&chain.shards[0].state, get_address(account));
        state
            .prove_final_absence(&address)
            .is_some_and(|proof| proof.verify(state.final_header(), &address))
    };
    chain.submit(0, create_transfers([(10_000, 1)]));
    chain.run_tick();
    assert!((9_900..10_100).all(|account| is_absent(&chain, account) == (account >= 10_000)));
    let old_proof = chain.shards[0]
        .state
        .prove_final_absence(&get_address(10_000))
        .unwrap();

    let inputs = chain.take_inputs(0);
    let shard = &mut chain.shards[0];
    let abandoned = shard
        .engine
        .build_block(&mut shard.state, &inputs, &shard.queue, None)
        .unwrap();
    assert!(is_absent(&chain, 10_000));
    chain.shards[0].state.revert_tip();
    assert_eq!(chain.run_tick()[0].header, abandoned.header);
    assert!(!is_absent(&chain, 10_000) && is_absent(&chain, 10_001));
    assert!(!old_proof.verify(&abandoned.header, &get_address(10_000)));
}
