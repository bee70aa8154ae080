//! The trace of an exported block, which a client checks against its header.

#![no_main]

use bytes::Bytes;
use rubicon_fuzz::{CHAIN_ID, GENESIS};
use rubicon_ledger::verify_trace;
use rubicon_types::BlockTrace;

fn check_input(bytes: &[u8]) {
    let bytes = Bytes::copy_from_slice(bytes);
    let Ok(BlockTrace { header, .. }) = BlockTrace::decode(bytes.clone()) else {
        return;
    };
    let shard_count = GENESIS.config.shards.len() as u8;
    if let Ok(verified) = verify_trace(bytes, &header, &CHAIN_ID, shard_count) {
        assert_eq!(verified.payments.len(), header.external_count as usize);
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| check_input(bytes));
