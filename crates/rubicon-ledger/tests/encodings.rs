//! Golden bytes of the signed and hashed types, and decoders on damaged input.

use bytes::Bytes;
use proptest::{prelude::*, test_runner::RngSeed};
use rubicon_ledger::*;
use rubicon_types::*;

const CHAIN_ID: Hash = Hash([7; 32]);

fn create_content(recipient_count: usize) -> PaymentContent {
    PaymentContent {
        sender: SecretKey::from_seed(&[1; 32]).address(),
        sequence: 5,
        allow_gaps: true,
        uses_key_sequence: false,
        nonce: None,
        max_fee: None,
        expires_at_ms: 1_800_000_000_000,
        reference: b"invoice".to_vec(),
        action: Action::Transfers(vec![
            Recipient {
                address: Address([2; 32]),
                amount: 300
            };
            recipient_count
        ]),
    }
}

fn sign_content(content: &PaymentContent) -> Result<SignedPayment, DecodeError> {
    content.sign(&CHAIN_ID, &SecretKey::from_seed(&[1; 32]))
}

fn create_slice(destinations: &[u8]) -> Slice {
    let mut builder = SliceBuilder::default();
    for (lt, &byte) in (0..).zip(destinations) {
        builder.push(Message {
            destination: Address([byte; 32]),
            lt,
            payload: b"payload",
        });
    }
    builder.finish()
}

fn create_trace(format: BlockFormat) -> Bytes {
    let mut writer = TraceWriter::new(
        &Header {
            format,
            epoch: u32::from(format != BlockFormat::V1),
            ..Header::default()
        },
        &ProcessingPosition::default(),
    );
    writer.start_group();
    writer.start_slot(&Address([1; 32]));
    writer.write_message(
        TracedSource::External {
            input_index: 0,
            bytes: b"external",
        },
        4,
        0,
        Charge {
            sequence_count: 3,
            fee: 2,
        },
        create_slice(&[3]).iter(),
    );
    writer.write_message(
        TracedSource::Internal {
            key: QueueKey::start_of(2),
            emitted_lt: 1,
            payload: b"internal",
        },
        9,
        7,
        Charge::default(),
        [],
    );
    writer.finish()
}

#[test]
fn encodings_match_their_golden_hashes() {
    let transfer = Transfer {
        kind: TransferKind::Bounce,
        hops: 2,
        payment_id: CHAIN_ID,
        sender: Address([3; 32]),
        amount: 9,
    };
    let hashes = [
        Hash::of(sign_content(&create_content(2)).unwrap().as_bytes()),
        Hash::of(&transfer.encode()),
        QueueDiff::new([
            (ShardId(1), create_slice(&[1, 1, 2])),
            (ShardId(9), create_slice(&[4])),
        ])
        .root(),
        Header {
            format: BlockFormat::V1,
            ..Header::genesis(ShardId(3), Hash([1; 32]), 8)
        }
        .hash(),
        Hash::of(&create_trace(BlockFormat::V1)),
        Hash::of(&create_trace(BlockFormat::V2)),
    ];
    assert_eq!(
        format!("{hashes:?}"),
        "[96f3a582e293, 66c4d8e07706, b67a7e7b8402, ec3dec46854e, 45f24d3a21d9, b58e8de0c3ba]"
    );
}

#[test]
fn payment_round_trips_and_is_bound_to_its_chain() {
    for action in [
        create_content(3).action,
        Action::Close,
        Action::SetForwarding {
            target: Address([4; 32]),
            share_basis_points: 250,
        },
    ] {
        let content = PaymentContent {
            action,
            ..create_content(1)
        };
        let bytes = sign_content(&content).unwrap().as_bytes().clone();
        let decoded = SignedPayment::decode(&CHAIN_ID, bytes.clone()).unwrap();
        assert_eq!(decoded.to_content(), content);
        assert!(verify_payments([&decoded]));
        assert!(!verify_payments([&SignedPayment::decode(
            &Hash::ZERO,
            bytes
        )
        .unwrap()]));
    }
}

#[test]
fn payments_decode_together_as_they_do_alone() {
    let payments: Vec<_> = (0..100)
        .map(|index| sign_content(&create_content(1 + index * index % 97 / 3)).unwrap())
        .chain((1..20).map(|count| sign_content(&create_content(count)).unwrap()))
        .collect();
    assert_eq!(
        decode_payments(&CHAIN_ID, encode_payments(&payments)).unwrap(),
        payments
    );

    let mut encodings: Vec<_> = payments
        .iter()
        .map(|payment| payment.as_bytes().clone())
        .collect();
    encodings[101].truncate(3);
    encodings[102].truncate(100);
    encodings[103] = encode_payments(&payments[100..102]);
    let expected: Vec<_> = (encodings.iter())
        .map(|bytes| SignedPayment::decode(&CHAIN_ID, bytes.clone()))
        .collect();
    assert_eq!(expected.iter().flatten().count(), payments.len() - 3);
    assert_eq!(SignedPayment::decode_many(&CHAIN_ID, encodings), expected);
}

#[test]
fn payment_limits_are_exact() {
    let largest = PaymentContent {
        max_fee: Some(1),
        nonce: Some(2),
        reference: vec![0; MAX_REFERENCE_BYTES],
        action: (create_content(MAX_TRANSFERS).action.into_granted(CHAIN_ID)).unwrap(),
        ..create_content(MAX_TRANSFERS)
    };
    let keys = (0..MAX_KEYS as u64).map(|index| rubicon_types::derive_account_key(0, index));
    let signer = AccountSigner::new(largest.sender, keys.collect());
    assert_eq!(
        signer
            .sign_content(&CHAIN_ID, &largest)
            .unwrap()
            .as_bytes()
            .len(),
        MAX_PAYMENT_BYTES
    );
    let get_error = |content| sign_content(&content).unwrap_err().0;
    assert_eq!(
        get_error(create_content(256)),
        "transfer count is 256; the limit is 255"
    );
    assert_eq!(
        get_error(create_content(0)),
        "transfer count is 0; expected 1 to 255"
    );
    assert_eq!(
        get_error(PaymentContent {
            reference: vec![0; 65],
            ..largest
        }),
        "reference length is 65; the limit is 64"
    );
}

#[test]
fn every_single_character_typo_in_an_address_is_refused() {
    let text = Address([5; 32]).to_string();
    assert_eq!(text.parse(), Ok(Address([5; 32])));
    assert_eq!(text.to_uppercase().parse(), Ok(Address([5; 32])));
    for index in 0..text.len() {
        let mut typo = text.clone();
        typo.replace_range(
            index..=index,
            if &text[index..=index] == "q" {
                "p"
            } else {
                "q"
            },
        );
        assert!(typo.parse::<Address>().is_err(), "{typo}");
    }
}

#[test]
fn slice_proof_holds_only_for_its_own_bytes_and_destination() {
    let diff = QueueDiff::new((0..5).map(|index| (ShardId(index * 3), create_slice(&[index]))));
    let header = Header {
        diff_root: diff.root(),
        destinations: diff.destinations(),
        ..Header::default()
    };
    for (destination, slice) in diff.iter() {
        let proof = diff.prove_slice(destination).unwrap();
        assert!(!proof.verify(&header, destination, create_slice(&[99]).as_bytes()));
        for claimed in ShardSet::all(MAX_SHARDS).iter() {
            assert_eq!(
                proof.verify(&header, claimed, slice.as_bytes()),
                claimed == destination
            );
        }
    }
}

#[test]
fn slice_decoder_checks_order_and_finds_runs() {
    let slice = Slice::decode(create_slice(&[1, 2, 2, 4]).as_bytes().clone()).unwrap();
    assert_eq!(
        [2, 3].map(|byte| slice.find_run(&Address([byte; 32]))),
        [1..3, 3..3]
    );
    assert!(Slice::decode(create_slice(&[2, 1]).as_bytes().clone()).is_err());
}

#[test]
fn batched_hashing_equals_plain_blake3() {
    fn check_length<const N: usize>() {
        let create_block =
            |seed: usize| std::array::from_fn(|index| (seed + index * 7 + index / 64) as u8);
        let blocks: Vec<[u8; N]> = (0..150).map(create_block).collect();
        let expected: Vec<_> = blocks.iter().map(|block| Hash::of(block)).collect();
        // The count selects the SIMD width.
        for count in (0..=33).chain([64, 65, 150]) {
            assert_eq!(
                merkle::hash_blocks(&blocks[..count]),
                expected[..count],
                "{count} x {N}"
            );
        }
    }
    check_length::<64>();
    check_length::<128>();
    check_length::<256>();
    check_length::<512>();
    check_length::<1024>();
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn decoders_accept_only_canonical_mutations(index: prop::sample::Index, byte: u8, cut_length in 0..4usize) {
        let mutate = |bytes: &[u8]| {
            let mut bytes = bytes[..bytes.len() - cut_length / 3].to_vec();
            *index.get_mut(&mut bytes) = byte;
            Bytes::from(bytes)
        };
        let bytes = mutate(sign_content(&create_content(2)).unwrap().as_bytes());
        if let Ok(payment) = SignedPayment::decode(&CHAIN_ID, bytes.clone()) {
            let sealed = payment.to_content().seal(&CHAIN_ID, |_| payment.signature()).unwrap();
            prop_assert_eq!(sealed.as_bytes(), &bytes);
        }
        let bytes = mutate(create_slice(&[1, 2, 2]).as_bytes());
        if let Ok(slice) = Slice::decode(bytes.clone()) {
            let mut encoded = Vec::new();
            slice.iter().for_each(|message| message.write_to(&mut encoded));
            prop_assert_eq!(encoded, bytes);
        }
        if let Ok(trace) = BlockTrace::decode(mutate(&create_trace(BlockFormat::V5))) {
            prop_assert!(trace.events().skip_while(Result::is_ok).count() <= 1);
        }
    }
}
