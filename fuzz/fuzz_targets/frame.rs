//! The frames of a peer connection, in one record and split over two.

#![no_main]

use rubicon_network::fuzzing::decode_frames;

fn check_input(bytes: &[u8]) {
    let expected = decode_frames([bytes].into_iter());
    let actual = decode_frames(bytes.chunks(bytes.len() / 2 + 1));
    // A split inside a frame's header is an error.
    assert!(expected.starts_with(&actual));
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| check_input(bytes));
