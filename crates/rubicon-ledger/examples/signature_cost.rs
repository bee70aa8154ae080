//! Prints the microseconds per signature of each batch verifier on this processor, by batch size.

use std::time::Instant;

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing;
use rubicon_crypto::BatchItem;
use rubicon_ledger::PAYMENT_NAMESPACE;
use rubicon_types::derive_account_key;

const MESSAGE: &[u8] = &[7; 32];

/// The fastest of several passes, which is the least disturbed one.
fn measure_cost_us(items: &[BatchItem<'_>], verify: impl Fn(&[BatchItem<'_>]) -> bool) -> f64 {
    let measure_pass = |_| {
        let start = Instant::now();
        assert!(verify(items));
        start.elapsed().as_secs_f64() * 1e6 / items.len() as f64
    };
    (0..20).map(measure_pass).fold(f64::MAX, f64::min)
}

fn verify_with_commonware(items: &[BatchItem<'_>]) -> bool {
    let decode_item = |item: &BatchItem<'_>| {
        let key = signing::VerifyingKey::decode(Copying(&item.public_key[..]));
        let signature = signing::Signature::decode(Copying(&item.signature[..]));
        (key.unwrap(), signature.unwrap())
    };
    signing::VerifyingKey::verify_batch(
        &mut rand::rng(),
        &items.iter().map(decode_item).collect::<Vec<_>>(),
        |_, (public_key, signature)| BatchEntry {
            namespace: PAYMENT_NAMESPACE,
            message: MESSAGE,
            public_key,
            signature,
        },
        &commonware_parallel::Sequential,
    )
}

fn verify_with_zebra(prefix: &[u8], items: &[BatchItem<'_>]) -> bool {
    let (mut verifier, framed) = (
        ed25519_zebra::batch::Verifier::new(),
        [prefix, MESSAGE].concat(),
    );
    for item in items {
        let key = ed25519_zebra::VerificationKeyBytes::from(item.public_key);
        verifier.queue((
            key,
            ed25519_zebra::Signature::from_bytes(&item.signature),
            &framed,
        ));
    }
    verifier.verify(rand::rng()).is_ok()
}

fn main() {
    let prefix = [&[PAYMENT_NAMESPACE.len() as u8], PAYMENT_NAMESPACE].concat();
    let create_item = |index| {
        let key = derive_account_key(1, index);
        BatchItem {
            public_key: key.public_key().0,
            signature: key.sign(PAYMENT_NAMESPACE, MESSAGE).0,
            message: MESSAGE,
        }
    };
    let items: Vec<_> = (0..1024).map(create_item).collect();
    for length in [2, 8, 32, 128, 350, 1024] {
        let items = &items[..length];
        print!(
            "{length}: commonware {:.1}, zebra {:.1}",
            measure_cost_us(items, verify_with_commonware),
            measure_cost_us(items, |items| verify_with_zebra(&prefix, items)),
        );
        let verify_with_avx2 =
            |items: &[BatchItem<'_>]| rubicon_crypto::verify_batch(&prefix, items) == Some(true);
        if verify_with_avx2(items) {
            print!(", AVX2 {:.1}", measure_cost_us(items, verify_with_avx2));
        }
        println!();
    }
}
