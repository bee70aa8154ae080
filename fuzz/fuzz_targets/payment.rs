//! Payments and batches, in binary and JSON form.

#![no_main]

use bytes::Bytes;
use rubicon_client::json::PaymentJson;
use rubicon_fuzz::CHAIN_ID;
use rubicon_ledger::{decode_payments, encode_payments, verify_payments};

fn check_input(bytes: &[u8]) {
    if let Ok(json) = serde_json::from_slice::<PaymentJson>(bytes) {
        let _ = json.to_payment();
    }
    let Ok(payments) = decode_payments(&CHAIN_ID, Bytes::copy_from_slice(bytes)) else {
        return;
    };
    assert!(encode_payments(&payments) == bytes);
    let _ = verify_payments(payments.first());
    for payment in payments {
        let restored = PaymentJson::new(&CHAIN_ID, &payment).to_payment().unwrap();
        assert_eq!(restored.as_bytes(), payment.as_bytes());
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| check_input(bytes));
