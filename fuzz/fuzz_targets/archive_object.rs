//! Archive objects with master blocks, compressed or not.

#![no_main]

fn check_input(bytes: &[u8]) {
    for block in rubicon_archive::fuzzing::decode_master_object(bytes) {
        if let Some(proof) = block.prove_header(0) {
            assert!(proof.verify(&block.headers[0]));
        }
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| check_input(bytes));
