//! An account is its plain part and its extensions.

use std::collections::BTreeMap;

use rand::{SeedableRng, rngs::StdRng};
use rubicon_engine::{Executor, QueueInputs};
use rubicon_ledger::{
    Account, Action, Closed, Digest, ForwardingRule, Issuance, KeyCounter, KeySet, MAX_KEYS,
    PaymentsState, Recipient, check_public_key, find_public_key,
};
use rubicon_types::{
    AccountParts, AccountState, Address, ByteReader, Extensions, Hash, Limits, PlainAccount,
    ShardId,
};

use crate::harness::{Chain, EXECUTOR, get_address};

#[test]
fn columns_and_a_side_table_of_bytes_restore_the_state() {
    let (mut chain, mut random) = (
        Chain::new(1, 200, EXECUTOR, &Limits::default()),
        StdRng::seed_from_u64(1),
    );
    (0..500).for_each(|_| chain.submit_random(&mut random, 200));
    chain.drain();
    let state = &chain.shards[0].state;
    let (mut addresses, mut column, mut side_table) = (Vec::new(), Vec::new(), BTreeMap::new());
    for (index, (address, account)) in state.capture_snapshot().accounts().enumerate() {
        let (plain, extensions) = account.as_parts();
        addresses.push(address);
        column.push(plain);
        side_table
            .extend((!extensions.is_empty()).then(|| (index, extensions.as_bytes().to_vec())));
    }
    assert!(
        (10..100).contains(&side_table.len()),
        "{}",
        side_table.len()
    );
    assert_eq!(size_of::<PlainAccount>(), 16);

    let compute_root = |side_table: &BTreeMap<usize, Vec<u8>>| {
        let accounts = column.iter().enumerate().map(|(index, plain)| {
            let bytes = side_table.get(&index).map_or(&[][..], Vec::as_slice);
            let extensions = Extensions::from_bytes(bytes, Account::check_extension).unwrap();
            (addresses[index], Account::from_parts(*plain, extensions))
        });
        PaymentsState::from_genesis_accounts(ShardId(0), accounts)
            .final_header()
            .state_root
    };
    assert_eq!(compute_root(&side_table), state.final_header().state_root);
    side_table.pop_first();
    assert_ne!(compute_root(&side_table), state.final_header().state_root);
}

fn encode_entry(tag: u8, value: &[u8]) -> Vec<u8> {
    [
        &[tag][..],
        &[0; 8],
        &(value.len() as u16).to_le_bytes(),
        value,
    ]
    .concat()
}

fn encode_account(entries: &[u8]) -> Vec<u8> {
    let numbers = [9, 8].map(u64::to_le_bytes).concat();
    [
        &[16][..],
        &numbers,
        &(entries.len() as u32).to_le_bytes(),
        entries,
    ]
    .concat()
}

#[test]
fn account_with_every_rule_and_its_change_keep_their_encodings() {
    let keys = Vec::from_iter((0..MAX_KEYS as u8).map(|byte| Address([byte; 32])));
    let key_bytes = Vec::from_iter(keys.iter().flat_map(|key| key.0));
    let mut extensions = Extensions::default();
    extensions.set(Some(KeyCounter {
        next_sequence: 5,
        payment_sequence: 6,
    }));
    extensions.set(Some(KeySet::new(2, keys)));
    extensions.set(Some(Issuance {
        minted: 7,
        burned: 4,
    }));
    extensions.set(Some(Digest(Hash([2; 32]))));
    extensions.set(Some(ForwardingRule {
        target: Address([1; 32]),
        share_basis_points: 0x103,
    }));
    extensions.set(Some(Closed));
    let old = Account::from_parts(
        PlainAccount {
            balance: 9,
            next_sequence: 8,
        },
        extensions.clone(),
    );
    let entries = [
        encode_entry(1, &[]),
        encode_entry(2, &[&[1; 32][..], &[3, 1]].concat()),
        encode_entry(3, &[2; 32]),
        encode_entry(4, &[7, 4].map(u128::to_le_bytes).concat()),
        encode_entry(5, &[&[2, 8, 0, 0, 0][..], &key_bytes].concat()),
        encode_entry(6, &[5, 6].map(u64::to_le_bytes).concat()),
    ];
    let bytes = encode_account(&entries.concat());
    assert_eq!((old.to_bytes(), bytes.len()), (bytes.clone(), 462));
    assert_eq!(Account::from_bytes(&bytes).as_ref(), Ok(&old));

    extensions.set::<ForwardingRule>(None);
    extensions.set(Some(Digest(Hash([3; 32]))));
    let new = Account::from_parts(
        PlainAccount {
            balance: 7,
            next_sequence: 9,
        },
        extensions,
    );
    let mut change = Vec::new();
    new.write_change(&old, &mut change);
    assert_eq!(
        change,
        [&[40, 3, 2, 2, 2, 0, 0, 3, 0, 33][..], &[3; 32]].concat()
    );
    assert_eq!(
        Account::read_change(&old, &mut ByteReader::new(&change)),
        Ok(new)
    );
}

#[test]
fn unknown_tags_and_second_encodings_of_an_account_are_refused() {
    for (bytes, expected) in [
        (
            encode_account(&encode_entry(200, &[])),
            "tag 200 is unknown",
        ),
        (
            encode_account(&encode_entry(1, &[0])),
            "account extension 1:",
        ),
        (encode_account(&[]), "has none"),
        ([&[1][..], &[0; 16]].concat(), "account flags are 1"),
    ] {
        let error = Account::from_bytes(&bytes).unwrap_err();
        assert!(error.0.contains(expected), "{error}");
    }
}

#[test]
fn each_credit_to_a_missing_account_counts_opening_work() {
    let mut chain = Chain::new(1, 2, EXECUTOR, &Limits::default());
    let mut candidates = (0..).map(|byte| Address([byte; 32]));
    let unusable = candidates
        .find(|address| check_public_key(address).is_err())
        .unwrap();
    let (existing, new) = (get_address(1), find_public_key(Address([9; 32])));
    // The second credit finds the new account, but the unusable address is tested twice.
    let addresses = [existing, new, new, unusable, unusable];
    chain.submit(
        0,
        Action::Transfers(
            addresses
                .map(|address| Recipient { address, amount: 1 })
                .into(),
        ),
    );
    chain.run_tick();
    let inputs = QueueInputs {
        master_ref: chain.master_height,
        work_budget: u64::MAX,
    };
    let shard = &mut chain.shards[0];
    shard
        .engine
        .start_block(&mut shard.state, chain.time_ms)
        .unwrap();
    shard
        .engine
        .add_queue(&mut shard.state, inputs, &shard.queue, None)
        .unwrap();
    let opening_work = shard.state.get_build_status().unwrap().opening_work;
    assert!(opening_work > 0);
    assert_eq!(opening_work, 3 * EXECUTOR.declare_opening_work());
}
