//! Compact batches and slices expand to their exact bytes, within a limit, whatever the input.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rubicon_engine::{AccountDirectory, Application};
use rubicon_ledger::{
    Action, PaymentContent, PaymentsApplication, PaymentsBlock, RandomActions, SignedPayment,
    encode_payments,
};
use rubicon_types::{Hash, Limits, MAX_UNFINALIZED_BLOCKS, Signature, Slice};

use crate::{
    delegation::{CONTROLLER, create_executor},
    formats::list_mutations,
    harness::{Chain, EXECUTOR, create_transfers, get_address, seal},
};

const MAX_BYTES: usize = 1 << 20;

fn create_directory(chain: &Chain) -> AccountDirectory {
    let mut directory = AccountDirectory::default();
    directory.add_accounts(&chain.shards[0].state);
    directory
}

fn compress_batch(directory: &AccountDirectory, payments: &[SignedPayment]) -> Bytes {
    let senders: Vec<_> = payments.iter().map(SignedPayment::sender).collect();
    PaymentsApplication::compress_batch(payments, &directory.find_indexes(&senders))
}

fn expand_batch(directory: &AccountDirectory, batch: &Bytes, max_bytes: usize) -> Option<Bytes> {
    let indexes = PaymentsApplication::list_batch_accounts(batch).ok()?;
    PaymentsApplication::expand_batch(batch, &directory.get_addresses(&indexes)?, max_bytes).ok()
}

fn compress_slice(block: &PaymentsBlock, slice: &Slice) -> Bytes {
    PaymentsApplication::compress_slice(block, slice).unwrap()
}

fn expand_slice(bytes: &Bytes, max_bytes: usize) -> Option<Bytes> {
    PaymentsApplication::expand_slice(&Hash::ZERO, bytes, max_bytes).ok()
}

/// A value of any length, or one near the maximum.
fn draw_u64(random: &mut StdRng) -> u64 {
    let value = random.random::<u64>() >> random.random_range(0..64);
    (if random.random_bool(0.2) {
        !value
    } else {
        value
    })
    .clamp(1, u64::MAX - 1)
}

/// A block with a plain payment, a repeated recipient, a reference, a payout and a closure.
fn create_fixture() -> (AccountDirectory, PaymentsBlock) {
    let mut chain = Chain::new(1, 6, EXECUTOR, &Limits::default());
    chain.submit(0, create_transfers([(1, 10)]));
    let content = chain.create_content(2, create_transfers([(1, 300)]));
    chain.submit_content(&PaymentContent {
        reference: b"invoice".to_vec(),
        ..content
    });
    chain.submit(3, create_transfers([(4, 1), (1, 2), (4, 3)]));
    chain.submit(5, Action::Close);
    let block = chain.run_tick().remove(0);
    (create_directory(&chain), block)
}

#[test]
fn batches_of_arbitrary_payments_expand_to_the_same_bytes() {
    let mut random = StdRng::seed_from_u64(1);
    let directory = &create_directory(&Chain::new(1, 200, EXECUTOR, &Limits::default()));
    for payment_count in (0..600).step_by(20) {
        let draw_payment = |_| {
            let transfer_count = [0, 1, 1, 1, 1, 2, 3, 255][random.random_range(0..8)];
            let draw_transfer = |_| (random.random_range(0..400), draw_u64(&mut random));
            let action = match transfer_count {
                0 => Action::Close,
                count => create_transfers((0..count).map(draw_transfer)),
            };
            seal(&PaymentContent {
                sender: get_address(random.random_range(0..220)),
                sequence: draw_u64(&mut random),
                allow_gaps: random.random(),
                uses_key_sequence: false,
                nonce: random.random_ratio(1, 4).then(|| random.random()),
                max_fee: [None, Some(0), Some(2), Some(draw_u64(&mut random))]
                    [random.random_range(0..4)],
                expires_at_ms: draw_u64(&mut random),
                reference: vec![random.random(); random.random_range(0..3) * 16],
                action,
            })
        };
        let payments: Vec<_> = (0..payment_count).map(draw_payment).collect();
        let expanded = expand_batch(directory, &compress_batch(directory, &payments), usize::MAX);
        assert_eq!(expanded, Some(encode_payments(&payments)));
    }
}

#[test]
fn transfer_with_the_key_sequence_expands_to_the_same_bytes() {
    let mut chain = Chain::new(1, 2, EXECUTOR, &Limits::default());
    let directory = &create_directory(&chain);
    let payment = seal(&PaymentContent {
        allow_gaps: false,
        uses_key_sequence: true,
        ..chain.create_content(0, create_transfers([(1, 5)]))
    });
    let expected = Some(payment.as_bytes().clone());
    let batch = compress_batch(directory, &[payment]);
    assert_eq!(expand_batch(directory, &batch, usize::MAX), expected);
}

#[test]
fn delegated_payments_expand_to_the_same_bytes_from_half_the_size() {
    let (mut random, mut chain) = (
        StdRng::seed_from_u64(1),
        Chain::new(1, 4, create_executor(), &Limits::default()),
    );
    let (parties, mut payments) = ([0, 1, 2, 3].map(get_address), Vec::new());
    for _ in 0..100 {
        let actions = RandomActions {
            parties: &parties,
            controller: get_address(CONTROLLER),
            max_amount: 1000,
            time_ms: chain.time_ms,
        };
        for (index, address) in (0..).zip(parties) {
            let account = chain.get_account(index).unwrap();
            let (mut content, signer) =
                actions.draw_payment(address, &account, |bound| random.random_range(0..bound));
            (content.reference, content.nonce) = (Vec::new(), None);
            let mut signers = vec![signer];
            signers.extend(random.random_ratio(1, 20).then(|| get_address(10)));
            signers.sort_unstable();
            let signatures = Vec::from_iter(signers.iter().map(|key| Signature([key.0[31]; 64])));
            let payment = content.seal_with_signers(&Hash::ZERO, &signers, |_| signatures);
            chain.shards[0].pool.push(payment.unwrap());
        }
        payments.extend(chain.run_tick().remove(0).externals.to_vec());
    }
    let kinds = BTreeSet::from_iter(payments.iter().map(|payment| payment.action_kind() as u8));
    assert!(kinds.len() > 10, "{kinds:?}");
    let (directory, plain) = (create_directory(&chain), encode_payments(&payments));
    let batch = compress_batch(&directory, &payments);
    assert!(
        batch.len() < plain.len() / 2,
        "{} of {} bytes",
        batch.len(),
        plain.len()
    );
    assert_eq!(expand_batch(&directory, &batch, usize::MAX), Some(plain));
}

#[test]
fn nonce_adds_only_its_own_bytes_to_a_compact_batch() {
    let mut chain = Chain::new(1, 2, EXECUTOR, &Limits::default());
    let directory = &create_directory(&chain);
    let content = chain.create_content(0, create_transfers([(1, 5)]));
    let [plain, with_nonce] = [None, Some(u64::MAX)].map(|nonce| {
        let payment = seal(&PaymentContent {
            nonce,
            ..content.clone()
        });
        compress_batch(directory, &[payment])
    });
    assert_eq!(with_nonce.len(), plain.len() + 8);
}

#[test]
fn slices_expand_to_the_same_bytes() {
    let mut random = StdRng::seed_from_u64(1);
    let mut chain = Chain::new(3, 40, EXECUTOR, &Limits::default());
    let mut bounce_count = 0;
    for _ in 0..12 {
        (0..100).for_each(|_| chain.submit_random(&mut random, 40));
        for max_fee in [2, 2, 0, u64::MAX] {
            let content = chain.create_content(30, create_transfers([(31, 1)]));
            chain.submit_content(&PaymentContent {
                max_fee: Some(max_fee),
                nonce: (max_fee == 2).then(|| random.random()),
                ..content
            });
        }
        for block in chain.run_tick() {
            for (_, slice) in block.diff.iter() {
                let expanded = expand_slice(&compress_slice(&block, slice), MAX_BYTES);
                assert_eq!(expanded.as_ref(), Some(slice.as_bytes()));
                bounce_count += slice
                    .iter()
                    .filter(|message| message.payload[0] == 1)
                    .count();
            }
        }
    }
    assert!(bounce_count > 0);
}

/// Packs digits into bytes, lowest bit first. Spaces only separate the fields.
fn pack_bits(digits: &str) -> Vec<u8> {
    let bits = Vec::from_iter(digits.chars().filter_map(|digit| digit.to_digit(2)));
    let pack_byte = |bits: &[u32]| {
        bits.iter()
            .rev()
            .fold(0, |byte, bit| byte << 1 | *bit as u8)
    };
    bits.chunks(8).map(pack_byte).collect()
}

#[test]
fn batch_matches_its_golden_bytes() {
    let (_, block) = create_fixture();
    let (signature, closure) = ([0; 64], block.externals[3].as_bytes());
    // The senders 0, 2 and 3.
    let senders = pack_bits("1 0010 0011");
    let rows = pack_bits(concat!(
        // Flags 1, sequence 1, expiry 10,600, a new recipient, amount 10.
        "1 10000000  01  0000000000000001 00001011010010  0  00001 010",
        // Flags 5, sequence 2, the same expiry, a reference of 7 bytes, recipient 0, amount 300.
        "1 10100000  001 0  1 000  0001 11  1 1  000000001 00110100",
        // Flags 9, sequence 3, the same expiry, 3 transfers: (new, 1), (0, 2) and (1, 3).
        "1 10010000  001 1  1 000  001 1  0 1 100  1 1 1 01  1 01 1 11",
        // A plain row of 116 bytes.
        "1 00000001  00000001 001011",
    ));
    let expected: [&[u8]; 10] = [
        &[0x84, 2, 3, senders.len() as u8, rows.len() as u8],
        &senders,
        &rows,
        &signature,
        b"invoice",
        &signature,
        &signature,
        closure,
        &get_address(1).0,
        &get_address(4).0,
    ];
    let batch =
        PaymentsApplication::compress_batch(&block.externals, &[Some(0), Some(2), Some(3), None]);
    assert_eq!(batch, expected.concat());
    assert_eq!(PaymentsApplication::count_batch_addresses(&batch), 2);
}

#[test]
fn repeated_max_fee_takes_no_bytes_in_a_batch() {
    let (directory, block) = create_fixture();
    let measure_batch = |max_fee, payment_count| {
        let payment = seal(&PaymentContent {
            max_fee,
            ..block.externals[0].to_content()
        });
        compress_batch(&directory, &vec![payment; payment_count]).len()
    };
    // The fee takes 6 bits, and the change of the second row's flags takes 8.
    for payment_count in [2, 100] {
        let extra_bytes =
            measure_batch(Some(4), payment_count) - measure_batch(None, payment_count);
        assert!(
            (1..=2).contains(&extra_bytes),
            "extra_bytes is {extra_bytes}"
        );
    }
}

#[test]
fn payment_takes_under_seven_bytes_besides_its_signature_and_recipient() {
    let mut random = StdRng::seed_from_u64(1);
    let (mut sequence, template) = (1 << 50, create_fixture().1.externals[0].to_content());
    let draw_payment = |recipient| {
        sequence += random.random_range(1..100);
        let payment = seal(&PaymentContent {
            sequence,
            expires_at_ms: sequence / 1000,
            action: create_transfers([(recipient, random.random_range(1..1_000_000))]),
            ..template.clone()
        });
        (payment, Some(random.random_range(0..78_125)))
    };
    let (payments, sender_indexes): (Vec<_>, Vec<_>) = (0..1000).map(draw_payment).unzip();
    let byte_count = PaymentsApplication::compress_batch(&payments, &sender_indexes).len();
    assert!(
        byte_count < 1000 * (64 + 32 + 7),
        "byte_count is {byte_count}"
    );
}

#[test]
fn batch_without_indexes_has_the_version_1_form() {
    let (directory, block) = create_fixture();
    let batch = encode_payments(&block.externals);
    assert_eq!(
        compress_batch(&AccountDirectory::default(), &block.externals),
        batch
    );
    assert_eq!(expand_batch(&directory, &batch, MAX_BYTES), Some(batch));
}

#[test]
fn slice_holds_each_destination_once_and_only_the_ids_of_payouts() {
    let (_, block) = create_fixture();
    let bytes = compress_slice(&block, block.diff.iter().next().unwrap().1);
    let count_copies = |value: [u8; 32]| bytes.windows(32).filter(|part| *part == value).count();
    let id_counts = [0, 1, 2].map(|index| count_copies(block.externals[index].id().0));
    assert_eq!(id_counts, [0, 0, 1]);
    assert_eq!(count_copies(get_address(1).0), 1);
}

#[test]
fn index_resolves_once_final_and_is_used_once_every_voter_knows_it() {
    let mut chain = Chain::new(1, 2, EXECUTOR, &Limits::default());
    chain.submit(0, create_transfers([(2, 10)]));
    chain.run_tick();
    let inputs = chain.take_inputs(0);
    let shard = &mut chain.shards[0];
    (shard
        .engine
        .build_block(&mut shard.state, &inputs, &shard.queue, None))
    .unwrap();
    assert!(shard.state.get_account(&get_address(2)).is_some());
    let (mut directory, addresses) = (create_directory(&chain), [1, 2].map(get_address));
    assert_eq!(directory.get_addresses(&[1, 2]), None);

    chain.shards[0].state.finalize_oldest();
    for _ in 0..=MAX_UNFINALIZED_BLOCKS {
        assert_eq!(directory.find_indexes(&addresses), [Some(1), None]);
        directory.add_accounts(&chain.shards[0].state);
        assert_eq!(directory.get_addresses(&[1, 2]).unwrap(), addresses);
    }
    assert_eq!(directory.find_indexes(&addresses), [Some(1), Some(2)]);
}

#[test]
fn expansion_of_damaged_input_stays_within_its_limit() {
    let (directory, block) = create_fixture();
    let slice = block.diff.iter().next().unwrap().1;
    let check_limit = |bytes: Bytes, expand: &dyn Fn(&Bytes, usize) -> Option<Bytes>| {
        let length = expand(&bytes, MAX_BYTES).unwrap().len();
        assert_eq!(expand(&bytes, length - 1), None);
        for mutated in list_mutations(&bytes) {
            assert!(expand(&mutated.into(), length).is_none_or(|bytes| bytes.len() <= length));
        }
    };
    check_limit(compress_slice(&block, slice), &expand_slice);
    check_limit(
        compress_batch(&directory, &block.externals),
        &|batch, limit| expand_batch(&directory, batch, limit),
    );
}
