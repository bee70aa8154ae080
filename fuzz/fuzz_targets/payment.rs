//! Payments and batches, in plain, compact and JSON form.

#![no_main]

use bytes::Bytes;
use rubicon_client::json::PaymentJson;
use rubicon_engine::Application;
use rubicon_fuzz::CHAIN_ID;
use rubicon_ledger::{PaymentsApplication, decode_payments, encode_payments, verify_payments};
use rubicon_types::Address;

const MAX_BYTES: usize = 1 << 16;

/// Expands `batch` on a shard where every index names the same account.
fn expand_batch(batch: &Bytes) -> Option<Bytes> {
    let sender_count = PaymentsApplication::list_batch_accounts(batch).ok()?.len();
    PaymentsApplication::expand_batch(batch, &vec![Address::default(); sender_count], MAX_BYTES)
        .ok()
}

fn check_input(bytes: &[u8]) {
    if let Ok(json) = serde_json::from_slice::<PaymentJson>(bytes) {
        let _ = json.to_payment();
    }
    let Some(expanded) = expand_batch(&Bytes::copy_from_slice(bytes)) else {
        return;
    };
    assert!(expanded.len() <= MAX_BYTES.max(bytes.len()));
    let Ok(payments) = decode_payments(&CHAIN_ID, expanded.clone()) else {
        return;
    };
    assert!(encode_payments(&payments) == expanded);
    let indexes: Vec<_> = (payments.iter())
        .map(|payment| (payment.sender() == Address::default()).then_some(0))
        .collect();
    assert!(
        expand_batch(&PaymentsApplication::compress_batch(&payments, &indexes)) == Some(expanded)
    );
    let _ = verify_payments(payments.first());
    for payment in payments {
        let restored = PaymentJson::new(&CHAIN_ID, &payment).to_payment().unwrap();
        assert_eq!(restored.as_bytes(), payment.as_bytes());
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| check_input(bytes));
