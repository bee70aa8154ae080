use rubicon_master::TIMING;
use rubicon_types::{Address, Hash, Header, OpenRange, QueueKey, TICK_MS};

use crate::fixture::{CERTIFICATION_MS, Chain, create_child};

fn create_next_header(chain: &Chain, shard: usize) -> Header {
    create_child(
        &chain.state.shards[shard].header,
        chain.now_ms / TICK_MS * TICK_MS,
        chain.state.height,
    )
}

/// Runs one tick in which shard `n`'s votes arrive at `arrivals_ms[n]`, which is ascending.
/// Returns each master block's offset from the tick and its header count.
fn run_tick(chain: &mut Chain, arrivals_ms: &[u64]) -> Vec<(u64, usize)> {
    let tick_ms = chain.now_ms;
    chain.blocks.clear();
    for (shard, arrival_ms) in arrivals_ms.iter().enumerate() {
        chain.run_until(tick_ms + arrival_ms);
        chain.submit_header(create_next_header(chain, shard));
    }
    chain.run_until(tick_ms + TICK_MS);
    chain
        .blocks
        .iter()
        .map(|block| (block.time_ms - tick_ms, block.headers.len()))
        .collect()
}

#[test]
fn leader_proposes_once_when_the_last_shard_is_in() {
    assert_eq!(run_tick(&mut Chain::start(3), &[20, 40, 70]), [(70, 3)]);
}

#[test]
fn stragglers_get_follow_up_blocks_at_a_bounded_rate() {
    let arrivals_ms = [[20; 16].as_slice(), &[160, 170, 200, 240, 260]].concat();
    let blocks = run_tick(&mut Chain::start(21), &arrivals_ms);
    assert_eq!(blocks, [(40, 16), (160, 1), (240, 3), (260, 1)]);
}

#[test]
fn deadline_follows_a_cluster_whose_shards_are_all_late() {
    let mut chain = Chain::start(4);
    assert_eq!(run_tick(&mut chain, &[160, 170, 180, 190]), [(190, 4)]);
    assert_eq!(run_tick(&mut chain, &[200, 210, 240, 290]), [(290, 4)]);
    assert_eq!(
        run_tick(&mut chain, &[200, 210, 220, 400]),
        [(260, 3), (400, 1)]
    );
}

/// Blocks that name the proposal's own height as their `master_ref` arrive only after it.
#[test]
fn leader_waits_at_most_until_650_ms_after_the_tick() {
    let mut chain = Chain::start(4);
    for arrival_ms in [160, 300, 440, 580] {
        assert_eq!(run_tick(&mut chain, &[arrival_ms; 4]), [(arrival_ms, 4)]);
    }
    let tick_ms = chain.now_ms;
    assert_eq!(run_tick(&mut chain, &[]), []);
    chain.run_until(tick_ms + TICK_MS + 100);
    assert_eq!(chain.state.time_ms - tick_ms, 650);
}

#[test]
fn block_for_a_straggler_of_the_previous_tick_does_not_split_the_next() {
    let mut chain = Chain::start(4);
    let straggler = create_next_header(&chain, 3);
    assert_eq!(run_tick(&mut chain, &[20, 20, 20]), [(40, 3)]);
    let tick_ms = chain.now_ms;
    chain.submit_header(straggler);
    let (block, state) = (chain.mempool).build_block(
        &chain.genesis.first_epoch().config,
        &chain.state,
        tick_ms + 10,
    );
    assert_eq!(block.headers.len(), 1);
    chain.state = state;
    assert_eq!(run_tick(&mut chain, &[100, 110, 120, 130]), [(130, 4)]);
}

#[test]
fn leader_does_not_wait_for_backlogged_shards_once_three_quarters_are_in() {
    let cases = [
        (4, vec![(60, 4)]),
        (3, vec![(40, 3), (60, 1)]),
        (1, vec![(40, 3), (60, 1)]),
    ];
    for (first_backlogged_shard, expected) in cases {
        let mut chain = Chain::start(4);
        chain.run_ticks(1, |_, header| {
            header.progress.backlog_count = u64::from(header.shard.0 >= first_backlogged_shard);
            true
        });
        assert_eq!(run_tick(&mut chain, &[20, 30, 40, 60]), expected);
    }
}

#[test]
fn tick_without_votes_has_an_empty_block() {
    let mut chain = Chain::start(2);
    let expected_ms = CERTIFICATION_MS + TIMING.proposal_deadline_ms;
    assert_eq!(run_tick(&mut chain, &[]), [(expected_ms, 0)]);
}

#[test]
fn leader_does_not_wait_for_a_stopped_shard() {
    let mut chain = Chain::start(2);
    chain.run_ticks(3, |_, header| header.shard.0 == 0);
    assert_eq!(
        run_tick(&mut chain, &[CERTIFICATION_MS]),
        [(CERTIFICATION_MS, 1)]
    );
}

#[test]
fn leader_awaits_a_shard_that_has_missed_a_tick_only_if_its_owner_has_sent_a_header() {
    for (has_header, expected_ms) in [(false, 20), (true, 200)] {
        let mut chain = Chain::start(8);
        for entry in &mut chain.state.shards[5..] {
            entry.header.chain_time_ms -= TICK_MS;
        }
        for shard in (5..8).filter(|_| has_header) {
            let header = create_next_header(&chain, shard);
            (chain.mempool).insert_header(&chain.state.config, shard as u16, header, chain.now_ms);
        }
        let tick_ms = chain.now_ms;
        run_tick(&mut chain, &[20; 5]);
        chain.run_until(tick_ms + TICK_MS + 60);
        assert_eq!(chain.blocks[0].time_ms - tick_ms, expected_ms);
    }
}

#[test]
fn blocks_beyond_the_size_limit_wait_for_the_next_master_block() {
    let mut chain = Chain::start(64);
    let range = OpenRange {
        account: Address::default(),
        from: QueueKey::default(),
        pending_count: 1,
    };
    for shard in 0..64 {
        let mut header = chain.state.shards[shard].header.clone();
        for _ in 0..4 {
            header = create_child(&header, header.chain_time_ms + TICK_MS, header.master_ref);
            header.progress.oldest_ranges = vec![range; 400];
            chain.submit_header(header.clone());
        }
    }
    chain.blocks.clear();
    chain.run_until(chain.now_ms + 100);
    let header_counts = chain.blocks.iter().map(|block| block.headers.len());
    assert_eq!(Vec::from_iter(header_counts), [128, 128]);
}

#[test]
fn longest_fork_wins_and_the_other_is_pruned() {
    let mut chain = Chain::start(1);
    let winner = create_next_header(&chain, 0);
    let winner_child = create_child(&winner, winner.chain_time_ms + TICK_MS, winner.master_ref);
    let loser = Header {
        fees: 1,
        ..winner.clone()
    };
    for header in [&winner_child, &loser, &winner] {
        chain.submit_header(header.clone());
    }
    chain.run_until(chain.now_ms + 10);
    assert_eq!(chain.state.shards[0].header, winner_child);
    assert!(!chain.mempool.has_header(0, &(loser.shard, loser.hash())));
}

#[test]
fn block_waits_for_its_master_ref() {
    let mut chain = Chain::start(1);
    chain.blocks.clear();
    chain.submit_header(Header {
        master_ref: chain.state.height + 1,
        ..create_next_header(&chain, 0)
    });
    chain.run_until(chain.now_ms + TICK_MS);
    assert_eq!(
        chain
            .blocks
            .iter()
            .map(|block| block.headers.len())
            .collect::<Vec<_>>(),
        [0, 1]
    );
}

/// A leader that waited for the child would wait for its own block.
#[test]
fn child_that_names_the_proposals_height_does_not_hold_up_its_parent() {
    let mut chain = Chain::start(1);
    let (parent, tick_ms) = (create_next_header(&chain, 0), chain.now_ms);
    chain.blocks.clear();
    chain.now_ms += TICK_MS;
    chain.submit_header(create_child(
        &parent,
        tick_ms + TICK_MS,
        parent.master_ref + 1,
    ));
    chain.submit_header(parent);
    chain.run_until(chain.now_ms + 100);
    let header_counts = chain.blocks.iter().map(|block| block.headers.len());
    assert_eq!(Vec::from_iter(header_counts), [1, 1]);
}

#[test]
fn pending_headers_are_bounded() {
    let mut chain = Chain::start(1);
    let next = create_next_header(&chain, 0);
    let create_header = |height| Header {
        height,
        ..next.clone()
    };
    let headers = Vec::from_iter((next.height..next.height + 1000).rev().map(create_header));
    headers
        .iter()
        .for_each(|header| chain.submit_header(header.clone()));
    let is_held = |header: &&Header| chain.mempool.has_header(0, &(header.shard, header.hash()));
    assert_eq!(headers.iter().filter(is_held).count(), 4);
    assert!(is_held(&&next));
}

#[test]
fn children_of_an_abandoned_block_do_not_displace_the_next_block() {
    for is_parent_final in [false, true] {
        let mut chain = Chain::start(1);
        let winner = create_next_header(&chain, 0);
        let expected = create_child(&winner, winner.chain_time_ms + TICK_MS, winner.master_ref);
        // An owner can choose inputs that give a low hash.
        let orphans = (1..)
            .map(|fees| Header {
                fees,
                parent_hash: Hash::of(b"abandoned"),
                ..expected.clone()
            })
            .filter(|orphan| orphan.hash() < expected.hash());
        chain.submit_header(winner);
        if is_parent_final {
            chain.run_until(chain.now_ms + TICK_MS);
        }
        (orphans.take(32)).for_each(|orphan| chain.submit_header(orphan));
        chain.run_until(chain.now_ms + TICK_MS);
        chain.submit_header(expected.clone());
        chain.run_until(chain.now_ms + TICK_MS);
        assert_eq!(chain.state.shards[0].header, expected);
    }
}
