//! Prints the microseconds per signature of each batch verifier on this processor, by batch size,
//! and per payment id. Each figure is the best and the median of passes that alternate the rivals.
//! With `RUBICON_KERNEL=avx2`, the library and the ids are those of a processor without AVX-512.
//! With the argument `--cache-keys`, the kernels have a cache with every public key.

use std::{hint::black_box, time::Instant};

use rubicon_crypto::{BatchItem, Kernel};
use rubicon_types::{Hash, SignatureCheck, derive_account_key, verify_signatures_with_library};

const NAMESPACE: &[u8] = b"rubicon-payment-v1";
const PREFIX: &[u8] = b"\x12rubicon-payment-v1";
const MESSAGE: &[u8] = &[7; 32];
const PASS_COUNT: usize = 21;

type Rival<'a> = (&'static str, Box<dyn Fn() -> bool + 'a>);

fn print_costs(item_count: usize, rivals: &[Rival<'_>]) {
    let mut samples_us = vec![Vec::new(); rivals.len()];
    for _ in 0..PASS_COUNT {
        for ((_, run), samples_us) in rivals.iter().zip(&mut samples_us) {
            let start = Instant::now();
            assert!(run());
            samples_us.push(start.elapsed().as_secs_f64() * 1e6 / item_count as f64);
        }
    }
    print!("{item_count}:");
    for ((name, _), mut samples_us) in rivals.iter().zip(samples_us) {
        samples_us.sort_by(f64::total_cmp);
        print!(
            " {name} {:.3}/{:.3}",
            samples_us[0],
            samples_us[PASS_COUNT / 2]
        );
    }
    println!();
}

fn main() {
    if std::env::args().any(|argument| argument == "--cache-keys") {
        rubicon_crypto::reserve_key_cache(1 << 20);
    }
    let create_check = |index| {
        let key = derive_account_key(1, index);
        SignatureCheck {
            public_key: key.public_key(),
            message: MESSAGE,
            signature: key.sign(NAMESPACE, MESSAGE),
        }
    };
    let checks: Vec<_> = (0..5000).map(create_check).collect();
    let items: Vec<_> = checks.iter().map(BatchItem::from).collect();
    for length in [1, 2, 4, 8, 16, 32, 100, 350, 1024, 5000] {
        let (checks, items) = (&checks[..length], &items[..length]);
        let mut rivals: Vec<Rival<'_>> = vec![(
            "library",
            Box::new(|| verify_signatures_with_library(NAMESPACE, checks.iter().copied())),
        )];
        for kernel in Kernel::list_supported() {
            rivals.push((
                kernel.name(),
                Box::new(move || kernel.verify_batch(PREFIX, items)),
            ));
        }
        print_costs(length, &rivals);
    }
    let inputs = vec![&[1; 125][..]; 1024];
    let hash_singly = || {
        inputs
            .iter()
            .all(|input| Hash::of(black_box(input)) != Hash::ZERO)
    };
    let hash_together = || Hash::of_many(&[], &inputs)[0] != Hash::ZERO;
    print_costs(
        inputs.len(),
        &[
            ("ids singly", Box::new(hash_singly)),
            ("together", Box::new(hash_together)),
        ],
    );
}
