//! Snapshots, plain and compact slices, and traces.

#![no_main]

use bytes::Bytes;
use rubicon_engine::Application;
use rubicon_ledger::{PaymentsApplication, PaymentsState, Transfer};
use rubicon_types::{BlockTrace, Hash, Slice};

fn check_input(bytes: &[u8]) {
    if let Ok(state) = PaymentsState::from_snapshot(bytes) {
        let mut snapshot = Vec::new();
        state.capture_snapshot().write_to(&mut snapshot).unwrap();
        let restored = PaymentsState::from_snapshot(&snapshot).unwrap();
        assert_eq!(restored.final_header(), state.final_header());
    }
    if let Ok(slice) = Slice::decode(Bytes::copy_from_slice(bytes)) {
        for (index, message) in slice.iter().enumerate() {
            assert!(slice.find_run(&message.destination).contains(&index));
            let _ = Transfer::decode(message.payload);
        }
    }
    let compact = Bytes::copy_from_slice(bytes);
    if let Ok(expanded) = PaymentsApplication::expand_slice(&Hash::ZERO, &compact, 1 << 16) {
        assert!(expanded.len() <= 1 << 16);
        let _ = Slice::decode(expanded);
    }
    if let Ok(trace) = BlockTrace::decode(Bytes::copy_from_slice(bytes)) {
        let _ = trace.events().find(Result::is_err);
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| check_input(bytes));
