//! Tests of the generic code. They cover both kernels on every processor.

mod agreement;
mod bounds;
mod emulated;
mod point_sums;
mod products;
mod sums;
mod untrusted_roots;

use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    Kernel,
    field::{FloatField, IfmaField},
};
use emulated::Emulated;

fn list_emulated_kernels() -> [Kernel; 2] {
    [
        Kernel::new::<IfmaField<Emulated<8>>>("avx512"),
        Kernel::new::<FloatField<Emulated<4>>>("avx2"),
    ]
}

/// Returns both kernels, each emulated if the processor lacks its instructions.
fn list_kernels() -> [Kernel; 2] {
    list_emulated_kernels().map(|emulated| {
        let mut supported = Kernel::list_supported().into_iter();
        supported
            .find(|kernel| kernel.name == emulated.name)
            .unwrap_or(emulated)
    })
}

#[test]
fn hashes_equal_the_library_at_every_length() {
    let mut rng = StdRng::seed_from_u64(1);
    let bytes: Vec<u8> = (0..2200).map(|_| rng.random()).collect();
    let mut length_lists = vec![(0..1100).collect::<Vec<_>>()];
    for (count, max_length) in (0..40).flat_map(|count| [(count, 200), (count, 1100)]) {
        length_lists.push(
            (0..count)
                .map(|_| rng.random_range(0..max_length))
                .collect(),
        );
    }
    for (lengths, prefix) in length_lists
        .iter()
        .flat_map(|list| [(list, &[][..]), (list, &[7; 32])])
    {
        let messages: Vec<_> = (lengths.iter().enumerate())
            .map(|(offset, length)| &bytes[offset..][..*length])
            .collect();
        let expected: Vec<[u8; 32]> = (messages.iter())
            .map(|message| blake3::hash(&[prefix, message].concat()).into())
            .collect();
        for kernel in list_kernels() {
            assert!(
                kernel.hash_messages(prefix, &messages) == expected,
                "{} at {lengths:?}",
                kernel.name()
            );
        }
    }
}
