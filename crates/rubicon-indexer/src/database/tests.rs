use std::{fs::File, os::unix::fs::FileExt, path::Path};

use rubicon_ledger::Outcome;
use rubicon_master::derive_validator_keys;
use rubicon_types::{
    Address, Charge, EpochConfig, Genesis, Hash, SecretKey, ShardId, SourceBlock, encode,
};
use rustix::io::Errno;

use super::{stored_tip::FORMAT_VERSION, *};
use crate::{
    gaps::Gap,
    keys::{
        AccountIndex, BALANCE_TAG, BlockPart, Location, TIP_KEY, encode_account_prefix,
        encode_block_prefix, encode_content_key, encode_payment_key,
    },
    pages,
    rows::{
        BlockEntry, Emission, MessageBody, Origin, PaymentDetails, SlotRow, StoredMessage,
        StoredPayment, StoredTransfer,
    },
    tip::{Anchor, ShardTip},
};

const SHARD: ShardId = ShardId(3);

/// Blocks up to height 4 have expired.
fn create_tip() -> Tip {
    let shard = ShardTip {
        height: 9,
        chain_time_ms: 8,
        head: None,
        stored_run: 2..3,
        expired_height: 4,
        incomplete_height: 5,
        gaps: vec![Gap::new(1..=6, 0..=3)],
        anchor: Some(Anchor {
            height: 7,
            chain_time_ms: 6,
        }),
    };
    Tip {
        chain_id: Hash([1; 32]),
        shard_count: 4,
        salt: Hash([2; 32]),
        retention_ms: 10,
        master_block: None,
        first_master_height: 7,
        shards: [(SHARD, shard)].into(),
        lost_blocks: Vec::new(),
    }
}

fn open_database(directory: &Path) -> Result<Database> {
    let genesis = Genesis {
        name: String::new(),
        is_test_chain: true,
        config: EpochConfig {
            validators: vec![derive_validator_keys(&SecretKey::from_seed(&[1; 32]))],
            ..EpochConfig::new(0)
        },
        shards: Vec::new(),
    };
    Database::open(directory, create_tip(), FinalityVerifier::new(&genesis))
}

const ACCOUNT: Address = Address([7; 32]);
const BLOCK: SourceBlock = SourceBlock {
    master_height: 9,
    shard: SHARD,
    height: 5,
};
const SLOT: SlotRow = SlotRow {
    message_count: 1,
    change: 2,
};

/// One index row of each kind, for the block at `height`. The last is a balance row.
fn create_index_rows(height: u64) -> Vec<Row> {
    let (location, mut slot) = (Location::new(height, 6), Vec::new());
    SLOT.append_to(&mut slot);
    let (salt, codec) = (Hash([2; 32]), LocationCodec::Relative { first_height: 1 });
    let create_prefix = |index| encode_account_prefix(&salt, index, SHARD, &ACCOUNT);
    let create_key = |index| codec.encode_key(&create_prefix(index), location);
    let entry = BlockEntry {
        master_height: 9,
        chain_time_ms: 600,
    };
    let rows = [
        (
            codec.encode_key(&encode_block_prefix(SHARD), location),
            encode(&entry),
        ),
        (
            encode_payment_key(&salt, &Hash([height as u8; 32])).into(),
            codec.encode_key(&[SHARD.0], location).to_vec(),
        ),
        (create_key(AccountIndex::CreditSlots), slot.clone()),
        (
            create_key(AccountIndex::Counter(rubicon_ledger::Counter::Payments)),
            slot,
        ),
        (create_key(AccountIndex::Reference(b"r")), Vec::new()),
        (
            LocationCodec::Fixed.encode_key(&create_prefix(AccountIndex::Balances), location),
            encode(&5u64),
        ),
    ];
    rows.map(|(key, value)| (key, value.into())).into()
}

fn create_transfer() -> StoredTransfer {
    StoredTransfer {
        emission: Emission {
            master_height: 1,
            shard: SHARD,
            lt: 2,
        },
        lt: 4,
        outcome: Outcome::Forwarded,
        kind: 2,
        amount: 5,
        emitted: Some((Address([6; 32]), 7)),
        origin: Origin::Inline(PaymentDetails {
            reference: vec![8],
            payment_id: Hash([9; 32]),
            sender: Address([10; 32]),
        }),
    }
}

fn create_messages() -> Vec<StoredMessage> {
    let bodies = [
        MessageBody::Payment { input_index: 1 },
        MessageBody::Transfer(create_transfer()),
        MessageBody::Unverified,
    ];
    Vec::from(bodies.map(|body| StoredMessage {
        prior_change: 11,
        body,
    }))
}

fn create_payment(bytes: Vec<u8>) -> StoredPayment<'static> {
    StoredPayment {
        lt: 1,
        outcome: Outcome::InsufficientFunds,
        charge: Charge {
            sequence_count: 2,
            fee: 3,
        },
        bytes: bytes.into(),
    }
}

#[test]
fn keys_and_rows_match_their_golden_bytes() {
    let mut messages = create_messages();
    messages.push(StoredMessage {
        prior_change: 0,
        body: MessageBody::Transfer(StoredTransfer {
            outcome: Outcome::Credited,
            emitted: None,
            lt: 6,
            origin: Origin::Linked {
                height: 8,
                input_index: 300,
            },
            ..create_transfer()
        }),
    });
    let payments = [vec![7, 7], vec![1; 160], vec![1; 160]].map(create_payment);
    let mut encodings = vec![
        encode(&(FORMAT_VERSION, create_tip())),
        encode_content_key(BLOCK, BlockPart::Payments, 4),
        pages::encode_messages(&messages),
        pages::encode_payments(&payments),
    ];
    encodings.extend(
        create_index_rows(5)
            .iter()
            .map(|(key, value)| [&key[..], value].concat()),
    );
    let found = String::from_iter(encodings.iter().map(|bytes| hex::encode(bytes) + "\n"));
    assert!(
        found == include_str!("golden_compact.txt"),
        "found:\n{found}"
    );
}

#[test]
fn relative_locations_keep_their_order() {
    let codec = LocationCodec::Relative { first_height: 70 };
    let values = [0, 1, (1 << 14) - 1, 1 << 14, (1 << 22) - 1, 1 << 22];
    let heights = values.into_iter().chain([(1 << 40) - 71]);
    let locations =
        heights.flat_map(|offset| values.map(|ordinal| Location::new(70 + offset, ordinal as u32)));
    let keys = Vec::from_iter(locations.map(|location| {
        let key = codec.encode_key(&[1; 12], location);
        assert_eq!(codec.decode_location(&key[12..]), Some(location));
        key
    }));
    assert!(keys.is_sorted_by(|left, right| left < right));
}

#[test]
fn golden_rows_of_release_0_6_0_are_read_in_place() {
    let directory = tempfile::tempdir().unwrap();
    let lines = include_str!("golden_v2.txt").lines();
    let golden = Vec::from_iter(lines.map(|line| hex::decode(line).unwrap()));
    let split_row = |index: usize, key_length| -> Row {
        let (key, value) = golden[index].split_at(key_length);
        (key.into(), value.into())
    };
    let mut rows = vec![split_row(4, 10), split_row(5, 17), split_row(6, 20)];
    let block_key =
        LocationCodec::Fixed.encode_key(&encode_block_prefix(SHARD), Location::new(5, 0));
    rows.push((block_key, rows[0].1.clone()));
    rows.push((TIP_KEY.into(), golden[0][..].into()));
    let create_page = |part, length: u32, items: &[u8]| -> Row {
        let value = [&length.to_le_bytes(), items].concat();
        (encode_content_key(BLOCK, part, 0).into(), value.into())
    };
    let trees = open_database(directory.path()).unwrap().get_head_trees();
    trees.index.insert_rows(rows);
    trees.content.insert_rows(vec![
        create_page(BlockPart::Messages, 3, &golden[2]),
        create_page(BlockPart::Payments, 1, &golden[3]),
    ]);
    (trees.list_trees().iter()).for_each(|tree| tree.rows.flush_active_memtable(0).unwrap());
    drop(trees);
    // A checkpoint must not relabel the rows.
    for _ in 0..2 {
        let database = open_database(directory.path()).unwrap();
        let (tip, location) = (database.get_tip(), Location::new(5, 6));
        let mut reader = Reader::new(&database, &tip, database.get_partitions());
        for (ordinal, expected) in (0..).zip(create_messages()) {
            let (block, message) = (reader.read_message(SHARD, Location::new(5, ordinal))).unwrap();
            assert_eq!((block.id, message), (BLOCK, expected));
        }
        let payments = reader.read_payment_page(BLOCK, 0).unwrap();
        assert_eq!(payments[..], [create_payment(vec![7, 7])]);
        let found = database.get_head().find_payment(&tip.salt, &Hash([5; 32]));
        assert_eq!(found.unwrap(), Some((SHARD, location)));
        let prefix = encode_account_prefix(&tip.salt, AccountIndex::CreditSlots, SHARD, &ACCOUNT);
        let slots =
            database
                .get_head()
                .list_rows(&prefix, location..location.next(), Order::OldestFirst);
        assert_eq!(Vec::from_iter(slots.flatten()), [(location, SLOT)]);
        database.seal_checkpoint().flush_trees().unwrap();
    }
}

fn list_balance_rows(database: &Database) -> Vec<Row> {
    let rows = database
        .get_balance_tree()
        .rows
        .prefix([BALANCE_TAG], LATEST, None);
    Vec::from_iter(rows.map(|row| lsm_tree::Guard::into_inner(row).unwrap()))
}

#[test]
fn compaction_deletes_exactly_the_balance_rows_of_expired_blocks() {
    let directory = tempfile::tempdir().unwrap();
    let database = open_database(directory.path()).unwrap();
    let rows = [4, 5].map(|height| create_index_rows(height).pop().unwrap());
    database.insert_balance_rows(rows.to_vec());
    database.seal_checkpoint().flush_trees().unwrap();
    (database
        .get_balance_tree()
        .rows
        .major_compact(u64::MAX, LATEST))
    .unwrap();
    assert_eq!(list_balance_rows(&database), rows[1..]);
}

#[test]
fn anchors_and_balance_rows_of_release_0_6_0_move_to_the_balance_tree() {
    let directory = tempfile::tempdir().unwrap();
    let trees = open_database(directory.path()).unwrap().get_head_trees();
    let tip_row = (
        TIP_KEY.into(),
        encode(&(FORMAT_VERSION, create_tip())).into(),
    );
    (trees.index).insert_rows([create_index_rows(8), vec![tip_row]].concat());
    trees.index.rows.flush_active_memtable(0).unwrap();
    drop(trees);
    std::fs::remove_dir_all(directory.path().join("balances.0")).unwrap();
    for _ in 0..2 {
        let database = open_database(directory.path()).unwrap();
        assert_eq!(database.get_tip().shards[&SHARD].anchor.unwrap().height, 7);
        assert_eq!(list_balance_rows(&database), create_index_rows(8)[5..]);
        database.seal_checkpoint().flush_trees().unwrap();
    }
}

#[test]
fn flipped_bit_in_any_byte_of_a_manifest_is_damage() {
    let directory = tempfile::tempdir().unwrap();
    let database = open_database(directory.path()).unwrap();
    database.insert_index_rows(create_index_rows(5));
    database.insert_content_rows(create_index_rows(5));
    database.seal_checkpoint().flush_trees().unwrap();
    drop(database);
    for name in ["index/v1", "content/v1"] {
        let path = directory.path().join(name);
        let file = File::options().write(true).open(&path).unwrap();
        for (offset, byte) in (0..).zip(std::fs::read(&path).unwrap()) {
            file.write_all_at(&[byte ^ 1], offset).unwrap();
            let error = open_database(directory.path()).err();
            assert!(
                matches!(error, Some(IndexerError::Damaged(_))),
                "{name} at offset {offset}: {error:?}"
            );
            file.write_all_at(&[byte], offset).unwrap();
        }
    }
    open_database(directory.path()).unwrap();
}

#[test]
fn unreadable_file_is_damage_but_a_failed_write_or_a_full_disk_is_not() {
    let create_error = |errno: Errno| lsm_tree::Error::Io(errno.into());
    assert!(matches!(
        create_error(Errno::IO).into(),
        IndexerError::Damaged(_)
    ));
    for error in [
        IndexerError::from_flush_error(create_error(Errno::IO)),
        create_error(Errno::NOSPC).into(),
        create_error(Errno::MFILE).into(),
    ] {
        assert!(matches!(error, IndexerError::Io(_)), "{error}");
    }
}
