use proptest::prelude::*;
use rubicon_master::{MAX_HEADERS_PER_SHARD, MasterBlock, MasterState};
use rubicon_types::{Hash, Header, ShardId, decode, encode};

use crate::fixture::{Chain, attach_placeholder, create_child};

fn create_descendants(chain: &Chain, shard: usize, count: usize) -> Vec<Header> {
    let extend = |parent: &Header| {
        Some(create_child(
            parent,
            parent.chain_time_ms + 600,
            chain.state.height,
        ))
    };
    std::iter::successors(Some(chain.state.shards[shard].header.clone()), extend)
        .skip(1)
        .take(count)
        .collect()
}

fn build_block(chain: &Chain, headers: Vec<Header>) -> Result<(MasterBlock, MasterState), String> {
    let headers = headers.into_iter().map(attach_placeholder).collect();
    let result = chain.state.build_block(
        &chain.genesis.first_epoch().config,
        chain.now_ms,
        headers,
        Vec::new(),
    );
    result.map_err(|error| error.to_string())
}

#[test]
fn one_block_finalizes_several_heights_of_a_shard() {
    let chain = Chain::start(2);
    let headers = create_descendants(&chain, 1, MAX_HEADERS_PER_SHARD + 1);
    assert!(
        build_block(&chain, headers.clone())
            .unwrap_err()
            .contains("limit")
    );
    let (block, state) = build_block(&chain, headers[..3].to_vec()).unwrap();
    assert_eq!(
        (&state.shards[1].header, state.shards[1].finalized_at),
        (&headers[2], block.height)
    );
    assert_eq!(state.shards[0].header, chain.state.shards[0].header);
    assert!(state.is_result_of(&block) && !chain.state.is_result_of(&block));
}

#[test]
fn header_must_extend_the_final_tip() {
    let chain = Chain::start(2);
    let tip = &chain.state.shards[0].header;
    let valid = create_descendants(&chain, 0, 1).remove(0);
    let other_shard = create_descendants(&chain, 1, 1).remove(0);
    let cases = [
        (
            vec![Header {
                height: tip.height + 2,
                ..valid.clone()
            }],
            "do not follow",
        ),
        (
            vec![Header {
                parent_hash: Hash::ZERO,
                ..valid.clone()
            }],
            "do not follow",
        ),
        (
            vec![Header {
                epoch: 2,
                ..valid.clone()
            }],
            "has epoch 2; expected 1",
        ),
        (
            vec![Header {
                chain_time_ms: tip.chain_time_ms,
                ..valid.clone()
            }],
            "chain_time_ms",
        ),
        (
            vec![Header {
                master_ref: tip.master_ref - 1,
                ..valid.clone()
            }],
            "master_ref",
        ),
        (
            vec![Header {
                master_ref: chain.state.height + 1,
                ..valid.clone()
            }],
            "master_ref",
        ),
        (
            vec![Header {
                shard: ShardId(2),
                ..valid.clone()
            }],
            "shard count",
        ),
        (vec![valid.clone(), valid.clone()], "do not follow"),
        (vec![other_shard, valid], "order"),
    ];
    for (headers, expected) in cases {
        let error = build_block(&chain, headers).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn header_proof_verifies_only_its_header() {
    for header_count in [1, 2, 5] {
        let chain = Chain::start(1);
        let headers = create_descendants(&chain, 0, header_count);
        let (block, _) = build_block(&chain, headers.clone()).unwrap();
        assert_eq!(block.prove_header(header_count), None);
        for index in 0..header_count {
            let proof = block.prove_header(index).unwrap();
            assert_eq!(proof.summary.hash(), block.hash());
            for (other_index, header) in headers.iter().enumerate() {
                assert_eq!(proof.verify(header), other_index == index);
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// Every byte is committed, and no decodable block makes the transition panic.
    #[test]
    fn altered_block_has_another_hash_and_cannot_alter_the_shards(offset: prop::sample::Index, mask in 1..=u8::MAX) {
        static CHAIN: std::sync::LazyLock<Chain> = std::sync::LazyLock::new(|| Chain::start(2));
        let headers = create_descendants(&CHAIN, 0, 2).into_iter().map(attach_placeholder).collect();
        let (block, state) = CHAIN.state.build_block(&CHAIN.genesis.first_epoch().config, CHAIN.now_ms, headers, vec![CHAIN.sign_readiness(1)]).unwrap();
        let mut bytes = encode(&block);
        *offset.get_mut(&mut bytes) ^= mask;
        if let Ok(altered) = decode::<MasterBlock>(&bytes) {
            prop_assert_ne!(altered.hash(), block.hash());
            if let Ok(altered_state) = CHAIN.state.apply(&CHAIN.genesis.first_epoch().config, &altered) {
                prop_assert_eq!(altered_state.shards, state.shards);
            }
        }
    }
}
