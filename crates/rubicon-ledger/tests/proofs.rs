//! Multiproofs, outcome leaves, bounce proofs and the stateless payment rules.

use curve25519_dalek::{constants::EIGHT_TORSION, edwards::CompressedEdwardsY};
use rubicon_ledger::*;
use rubicon_types::*;

const SENDER: Address = Address([1; 32]);
const EXPIRY_MS: u64 = 6_000;

fn create_payment(sequence: u64, allow_gaps: bool, action: Action) -> SignedPayment {
    let content = PaymentContent {
        sender: SENDER,
        sequence,
        allow_gaps,
        uses_key_sequence: false,
        nonce: None,
        max_fee: None,
        expires_at_ms: EXPIRY_MS,
        reference: Vec::new(),
        action,
    };
    content.seal(&Hash::ZERO, |_| Signature([0; 64])).unwrap()
}

fn create_leaf(payment: &SignedPayment, outcome: Outcome, sequence_count: u64) -> OutcomeLeaf {
    let charge = Charge {
        sequence_count,
        fee: 2,
    };
    OutcomeLeaf::new(
        *payment.id(),
        SENDER,
        payment.sequence(),
        40,
        outcome.into(),
        charge,
    )
}

/// Protocol version 1 commits only to the id and the outcome.
fn create_v1_leaf(payment: &SignedPayment) -> OutcomeLeaf {
    OutcomeLeaf {
        id: *payment.id(),
        outcome: Outcome::Executed.into(),
        ..OutcomeLeaf::default()
    }
}

/// Every value that decodes from the encoding of `value` with one bit flipped.
fn list_alterations<T: borsh::BorshSerialize + borsh::BorshDeserialize>(
    value: &T,
) -> impl Iterator<Item = T> {
    let bytes = encode(value);
    (0..bytes.len() * 8).filter_map(move |bit| {
        let mut altered = bytes.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        decode(&altered).ok()
    })
}

#[test]
fn multiproof_of_every_subset_gives_the_root_and_has_no_spare_node() {
    for leaf_count in 1..=9u32 {
        let tree = merkle::Tree::new(
            (0..leaf_count)
                .map(|index| Hash::of(&[index as u8]))
                .collect(),
        );
        for mask in 1..1u32 << leaf_count {
            let indexes: Vec<_> = (0..leaf_count)
                .filter(|index| mask >> index & 1 == 1)
                .collect();
            let hashes: Vec<_> = indexes
                .iter()
                .map(|&index| tree.leaves()[index as usize])
                .collect();
            let compute_root = |nodes: &[Hash]| {
                merkle::compute_multiproof_root(leaf_count, indexes.clone(), hashes.clone(), nodes)
            };
            let nodes = tree.prove_leaves(&indexes);
            assert_eq!(compute_root(&nodes), Some(tree.root()));
            assert_eq!(compute_root(&[&nodes[..], &[Hash::ZERO]].concat()), None);
            assert_eq!(nodes.get(1..).and_then(compute_root), None);
        }
    }
}

#[test]
fn outcome_proof_binds_every_bit_of_its_leaves() {
    let create = |sequence| {
        create_leaf(
            &create_payment(sequence, false, Action::Close),
            Outcome::Executed,
            1,
        )
    };
    let tree = build_outcome_tree((0..600).map(create));
    let header = Header {
        external_count: 600,
        outcomes_root: tree.root(),
        ..Header::default()
    };
    let indexes = [0, 256, 599];
    let leaves = indexes.map(|index| (index, create(index.into()))).to_vec();
    let nodes = tree.prove_leaves(&indexes);
    assert!(verify_outcomes(&header, &leaves, &nodes));
    assert!(!list_alterations(&leaves).any(|leaves| verify_outcomes(&header, &leaves, &nodes)));
    assert!(!verify_outcomes(&header, &[], &[tree.root()]));
    let repeated = [(0, create(0)), (0, create(1))];
    assert!(!verify_outcomes(
        &header,
        &repeated,
        &tree.prove_leaves(&[0, 1])
    ));
}

#[test]
fn only_the_leaf_that_used_the_sequence_number_decides_a_payment() {
    use Outcome::{Executed, InsufficientFunds, StaleSequence};
    let [earlier, payment, later] =
        [6, 7, 9].map(|sequence| create_payment(sequence, true, Action::Close));
    let skipping_leaf = create_leaf(&later, Executed, 3);
    let cases = [
        (
            create_leaf(&payment, Executed, 1),
            EXPIRY_MS,
            Some(Verdict::Executed),
        ),
        (create_v1_leaf(&payment), EXPIRY_MS, Some(Verdict::Executed)),
        (
            create_leaf(&payment, InsufficientFunds, 1),
            EXPIRY_MS,
            Some(Verdict::Failed),
        ),
        (create_leaf(&payment, StaleSequence, 0), EXPIRY_MS, None),
        (
            create_leaf(&payment, Outcome::Expired, 0),
            EXPIRY_MS + 1,
            None,
        ),
        (skipping_leaf, EXPIRY_MS, Some(Verdict::Superseded)),
        (skipping_leaf, EXPIRY_MS + 1, Some(Verdict::Expired)),
        (
            OutcomeLeaf {
                sender: Address([2; 32]),
                ..skipping_leaf
            },
            EXPIRY_MS,
            None,
        ),
        (create_leaf(&later, Executed, 2), EXPIRY_MS, None),
        (create_leaf(&earlier, Executed, 7), EXPIRY_MS, None),
        (create_v1_leaf(&later), EXPIRY_MS, None),
    ];
    for (leaf, chain_time_ms, expected) in cases {
        assert_eq!(
            decide_payment(&leaf, &payment, chain_time_ms),
            expected,
            "{leaf:?}"
        );
    }
    let states = [(EXPIRY_MS + 1, 7), (EXPIRY_MS + 1, 8), (EXPIRY_MS, 7)];
    assert_eq!(
        states.map(|(time_ms, next_sequence)| is_expired_unused(&payment, time_ms, next_sequence)),
        [true, false, false]
    );
}

#[test]
fn bounce_proof_is_either_invalid_or_complete_for_any_range() {
    let ranges: Vec<_> = (0..14)
        .flat_map(|start| (start..14).map(move |end| Bounce::create_range(ShardId(1), start..end)))
        .collect();
    for bounce_count in 0..=6u32 {
        let create_bounce = |index: u32| Bounce {
            source_shard: ShardId(1),
            lt: 2 * u64::from(index) + 1,
        };
        let list = BounceList::new((0..bounce_count).rev().map(create_bounce).collect());
        let header = Header {
            epoch: 1,
            bounce_count,
            bounces_root: list.root(),
            ..Header::default()
        };
        for range in &ranges {
            let expected: Vec<_> = list
                .as_slice()
                .iter()
                .copied()
                .filter(|bounce| range.contains(bounce))
                .collect();
            assert_eq!(
                list.prove_range(range.clone())
                    .verify(&header, range.clone()),
                Some(&expected[..])
            );
            let other_proofs = ranges.iter().map(|other| list.prove_range(other.clone()));
            for proof in other_proofs.chain([BounceProof::default()]) {
                assert!(
                    proof
                        .verify(&header, range.clone())
                        .is_none_or(|bounces| bounces == expected)
                );
            }
        }
        let range = Bounce::create_range(ShardId(1), 5..6);
        assert!(
            list_alterations(&list.prove_range(range.clone()))
                .all(|proof| proof.verify(&header, range.clone()).is_none())
        );
    }
}

#[test]
fn bounce_proof_stays_small_in_a_block_full_of_bounces() {
    let list = BounceList::new(
        (0..345_000)
            .map(|lt| Bounce {
                source_shard: ShardId(0),
                lt,
            })
            .collect(),
    );
    let proof = list.prove_range(Bounce::create_range(ShardId(0), 131_072..131_073));
    assert!(encode(&proof).len() < 1_300);
}

#[test]
fn exactly_the_encodings_of_small_order_are_refused() {
    let mut encodings = EIGHT_TORSION.map(|point| point.compress().0).to_vec();
    for (first_byte, other_byte) in (0..=255).flat_map(|byte| [(byte, 0), (byte, 0xff)]) {
        encodings.push(std::array::from_fn(|index| {
            if index == 0 { first_byte } else { other_byte }
        }));
    }
    let mut refused = std::collections::BTreeSet::new();
    for (mut bytes, sign_bit) in encodings
        .into_iter()
        .flat_map(|bytes| [(bytes, 0), (bytes, 0x80)])
    {
        bytes[31] ^= sign_bit;
        let (address, point) = (Address(bytes), CompressedEdwardsY(bytes).decompress());
        let expected = point
            .filter(|point| point.is_small_order())
            .map(|_| RuleError::UnsafeAddress(address));
        let transfers = Action::Transfers(
            [SENDER, address]
                .map(|address| Recipient { address, amount: 1 })
                .to_vec(),
        );
        let create_rule = |share_basis_points| Action::SetForwarding {
            target: address,
            share_basis_points,
        };
        let errors = [transfers, create_rule(1), create_rule(0)]
            .map(|action| create_payment(0, false, action).check_rules().err());
        assert_eq!(errors, [expected, expected, None]);
        refused.extend(expected.map(|_| address));
    }
    assert_eq!(refused.len(), 14);
}

#[test]
fn only_a_payment_with_gaps_has_a_sequence_limit() {
    let is_valid = |(sequence, allow_gaps)| {
        create_payment(sequence, allow_gaps, Action::Close)
            .check_rules()
            .is_ok()
    };
    let cases = [
        (1_799_424_661_800_123_457, true),
        ((1 << 63) - 1, true),
        (1 << 63, false),
        (1 << 63, true),
        (u64::MAX - 1, true),
    ];
    assert_eq!(cases.map(is_valid), [true, true, true, false, false]);
}

#[test]
fn credit_that_version_1_executed_is_never_proved_as_accepted() {
    let source = SourceBlock {
        master_height: 1,
        shard: ShardId(0),
        height: 1,
    };
    let mut blocks: Vec<SettlementBlock> = Vec::new();
    for (master_ref, format) in [
        (0, BlockFormat::V1),
        (1, BlockFormat::V1),
        (2, BlockFormat::V5),
    ] {
        let parent = blocks.last().map(|block| &block.header);
        let mut header = Header {
            format,
            master_ref,
            parent_hash: parent.map_or(Hash::ZERO, Header::hash),
            // A conversion block keeps the bound of its parent.
            last_bounce_master_height: parent.map_or(0, Header::get_bounce_bound),
            ..Header::default()
        };
        header.progress.executed_to = QueueKey::start_of(master_ref + 1);
        assert!(!header.has_accepted(&SENDER, &source));
        blocks.push(SettlementBlock {
            header,
            position: None,
            bounces: BounceProof::default(),
        });
    }
    let credits = CreditSet {
        source,
        recipients: vec![SENDER],
        lts: 2..3,
    };
    assert_eq!(
        SettlementProof { blocks }.verify(&credits),
        Err(SettlementError::Unprovable)
    );
}

/// known-13: a version 1 leaf does not list the sequence numbers that its payment skipped.
#[test]
#[should_panic(expected = "a payment that version 1 skipped has no verdict")]
fn payment_skipped_in_version_1_is_superseded() {
    let [skipped, later] = [7, 9].map(|sequence| create_payment(sequence, true, Action::Close));
    let decide = |leaf| decide_payment(&leaf, &skipped, EXPIRY_MS);
    let expected = Some(Verdict::Superseded);
    assert_eq!(decide(create_leaf(&later, Outcome::Executed, 3)), expected);
    assert_eq!(
        decide(create_v1_leaf(&later)),
        expected,
        "a payment that version 1 skipped has no verdict"
    );
}
