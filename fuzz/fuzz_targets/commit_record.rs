//! A block as a peer or a log supplies it: `length:u32 payments record`.

#![no_main]

use rubicon_fuzz::{CHAIN_ID, GENESIS};
use rubicon_ledger::{Payments, PaymentsEngine, PaymentsState, decode_payments};
use rubicon_types::{ByteReader, Hash, Header, ShardId};

static SNAPSHOT: std::sync::LazyLock<Vec<u8>> =
    std::sync::LazyLock::new(|| rubicon_fuzz::read_corpus_file("snapshot"));

fn check_input(bytes: &[u8]) {
    let mut reader = ByteReader::new(bytes);
    let (Ok(payments), Ok((mut header, position))) = (
        reader.read_borsh::<Vec<u8>>(),
        Header::read_prefix(&mut reader, "record"),
    ) else {
        return;
    };
    let mut state = PaymentsState::from_snapshot(&SNAPSHOT).unwrap();
    // A faulty peer can compute these hashes too.
    header.record_hash = Hash::of(reader.remaining());
    header.parent_hash = state.final_header().hash();
    let record = [&header.encode_prefix(&position), reader.remaining()]
        .concat()
        .into();
    let engine = PaymentsEngine::new(Payments::new(&GENESIS.config), ShardId(0), &GENESIS.config);
    if engine.apply_record(&mut state, &record).is_err() {
        let mut snapshot = Vec::new();
        state.capture_snapshot().write_to(&mut snapshot).unwrap();
        assert!(snapshot == *SNAPSHOT, "a refused record changed the state");
    }
    if let Ok(payments) = decode_payments(&CHAIN_ID, payments.into()) {
        let _ = engine.decode_block(record, payments);
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| check_input(bytes));
