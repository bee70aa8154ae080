//! Snapshots, slices and traces.

#![no_main]

use bytes::Bytes;
use rubicon_ledger::{PaymentsState, Transfer};
use rubicon_types::{BlockTrace, Slice};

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
    if let Ok(trace) = BlockTrace::decode(Bytes::copy_from_slice(bytes)) {
        let _ = trace.events().find(Result::is_err);
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| check_input(bytes));
