//! What a client sends to an API port: gRPC framing, requests, credentials and addresses.

#![no_main]

use prost::Message;
use rubicon_api::{
    MessageParser,
    credential::verify_credential,
    proto::{GetSettlementRequest, PaymentLocator},
};
use rubicon_fuzz::CHAIN_ID;
use rubicon_types::Address;

fn parse_chunks(bytes: &[u8], chunk_bytes: usize) -> (bool, usize, usize) {
    let mut parser = MessageParser::default();
    for chunk in bytes.chunks(chunk_bytes) {
        parser.parse_bytes(chunk);
    }
    (
        parser.is_at_boundary(),
        parser.remaining_bytes,
        parser.max_message_bytes,
    )
}

fn check_input(bytes: &[u8]) {
    assert_eq!(parse_chunks(bytes, 3), parse_chunks(bytes, usize::MAX));
    if let Ok(locator) = PaymentLocator::decode(bytes) {
        let _ = locator.parse(&CHAIN_ID);
    }
    if let Ok(request) = GetSettlementRequest::decode(bytes) {
        let _ = request.parse(4);
    }
    let _ = verify_credential(&CHAIN_ID, "http://localhost", bytes);
    if let Ok(text) = str::from_utf8(bytes)
        && let Ok(address) = text.parse::<Address>()
    {
        assert_eq!(address.to_string().parse::<Address>().ok(), Some(address));
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| check_input(bytes));
