//! Prints the microseconds per signature of each batch verifier on this processor, by batch size,
//! and per payment id. Each figure is the best and the median of passes that alternate the variants.
//! With `RUBICON_KERNEL=avx2`, they are those of a processor without AVX-512.
//!
//! The key cache has its largest size and is full. No pass reuses a key, so a `warm` key's entry is
//! not in the processor's caches, and a `cold` key costs what uniform access to a billion keys does.

use std::{hint::black_box, time::Instant};

use rubicon_crypto::{BatchItem, Kernel, MAX_CACHED_KEY_COUNT, cache_keys, reserve_key_cache};
use rubicon_types::{Hash, SignatureCheck, derive_account_key, verify_signatures_with_library};

const NAMESPACE: &[u8] = b"rubicon-payment-v1";
const PREFIX: &[u8] = b"\x12rubicon-payment-v1";
const MESSAGE: &[u8] = &[7; 32];
const PASS_COUNT: usize = 15;
const LENGTHS: [usize; 6] = [100, 1024, 2048, 4096, 8192, 16384];
/// One in this many signatures is invalid in the variant `find_forgeries`.
const FORGERY_INTERVAL: usize = 50;

/// Returns the microseconds that `run` takes. It must return `true`.
fn measure_us(run: impl FnOnce() -> bool) -> f64 {
    let start = Instant::now();
    assert!(run());
    start.elapsed().as_secs_f64() * 1e6
}

/// `run_pass` returns the microseconds of each variant.
fn print_costs<const N: usize>(
    item_count: usize,
    names: [&str; N],
    mut run_pass: impl FnMut() -> [f64; N],
) {
    let passes = [(); PASS_COUNT].map(|()| run_pass());
    print!("{item_count}:");
    for (index, name) in names.iter().enumerate() {
        let mut samples_us = passes.map(|pass| pass[index] / item_count as f64);
        samples_us.sort_by(f64::total_cmp);
        let (best_us, median_us) = (samples_us[0], samples_us[PASS_COUNT / 2]);
        print!(" {name} {best_us:.3}/{median_us:.3}");
    }
    println!();
}

fn create_item(index: u64) -> BatchItem<'static> {
    let key = derive_account_key(1, index);
    BatchItem {
        public_key: key.public_key().0,
        signature: key.sign(NAMESPACE, MESSAGE).0,
        message: MESSAGE,
    }
}

fn main() {
    let kernel = Kernel::get_default().expect("the processor has AVX2");
    reserve_key_cache(MAX_CACHED_KEY_COUNT);
    for _ in 0..2 * MAX_CACHED_KEY_COUNT / 4096 {
        cache_keys(&[(); 4096].map(|()| rand::random()));
    }
    let mut new_items = (0..).map(create_item);
    let names = [
        "library",
        "compute_hints",
        "cold",
        "warm",
        "warm_without_hints",
        "find_forgeries",
    ];
    for length in LENGTHS {
        print_costs(length, names, || {
            let warm = Vec::from_iter(new_items.by_ref().take(2 * length));
            cache_keys(&Vec::from_iter(warm.iter().map(|item| item.public_key)));
            let (warm, unhinted) = warm.split_at(length);
            let cold = Vec::from_iter(new_items.by_ref().take(length));
            let mut forged = cold.clone();
            (forged.iter_mut().step_by(FORGERY_INTERVAL)).for_each(|item| item.message = b"");
            let [cold_hints, warm_hints] = [&cold, warm].map(|items| kernel.compute_hints(items));
            let checks = cold.iter().map(SignatureCheck::from);
            [
                measure_us(|| verify_signatures_with_library(NAMESPACE, checks)),
                measure_us(|| kernel.compute_hints(&cold) == cold_hints),
                measure_us(|| kernel.verify_batch(PREFIX, &cold, &cold_hints)),
                measure_us(|| kernel.verify_batch(PREFIX, warm, &warm_hints)),
                measure_us(|| kernel.verify_batch(PREFIX, unhinted, &[])),
                measure_us(|| {
                    kernel.find_forgeries(PREFIX, &forged).len()
                        == length.div_ceil(FORGERY_INTERVAL)
                }),
            ]
        });
    }
    let inputs = vec![&[1; 125][..]; 1024];
    print_costs(inputs.len(), ["ids_singly", "ids_together"], || {
        [
            measure_us(|| (inputs.iter()).all(|input| Hash::of(black_box(input)) != Hash::ZERO)),
            measure_us(|| Hash::of_many(&[], &inputs)[0] != Hash::ZERO),
        ]
    });
}
