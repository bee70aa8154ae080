//! Snapshots, blocks, traces, batches and master blocks of protocol versions 1 to 4.

#![no_main]

use bytes::Bytes;
use rubicon_fuzz::V1_GENESIS;
use rubicon_legacy::{
    Application, Block, master, payments::Payments, read_final_state, read_snapshot_header,
    verify_trace, view::to_rules,
};
use rubicon_types::{Address, Hash};

fn check_input(bytes: &[u8]) {
    let (bytes, shard_count) = (Bytes::copy_from_slice(bytes), V1_GENESIS.shard_count());
    let _ = read_final_state(&Payments, &bytes, []);
    let _ = Payments.expand_batch(&bytes, &|_| Some(Address::default()));
    let _ = master::decode_archive_object(&bytes);
    if let Ok(block) = Block::decode(&Payments, &Hash::ZERO, shard_count, &bytes) {
        assert!(block.encode() == bytes, "encoding is not canonical");
    }
    // A trace starts as a snapshot does.
    if let Ok(header) = read_snapshot_header(&bytes) {
        let rules = to_rules(&V1_GENESIS.config).unwrap();
        let _ = verify_trace(&rules, &Hash::ZERO, shard_count, &header, bytes);
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| check_input(bytes));
