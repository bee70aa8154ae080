//! Cheaper ways to the verdicts of [`verify_signatures`](crate::verify_signatures), for large batches.

use rubicon_crypto::{BatchItem, HINT_GROUP_LENGTH, Hint, Kernel};

use crate::{
    SignatureCheck,
    keys::{MIN_BATCH_LENGTH, frame_message},
    verify_signatures_with_library,
};

fn collect_items<'a>(checks: impl IntoIterator<Item = SignatureCheck<'a>>) -> Vec<BatchItem<'a>> {
    Vec::from_iter(checks.into_iter().map(|check| BatchItem::from(&check)))
}

/// Returns 8 bytes per signature that spare [`verify_hinted_signatures`] a quarter of its time, or
/// none on a processor without a kernel.
pub fn compute_signature_hints<'a>(
    checks: impl IntoIterator<Item = SignatureCheck<'a>>,
) -> Vec<u8> {
    let compute_hints = |kernel: &Kernel| kernel.compute_hints(&collect_items(checks));
    (Kernel::get_default().map_or_else(Vec::new, compute_hints)).into_flattened()
}

/// Whether every signature of `lists` is valid. Each list has its untrusted hints, which only affect the time.
///
/// Unlike [`verify_signatures`](crate::verify_signatures), it does not recheck a rejection with the
/// library, which is five times as slow. The caller should first narrow down what was rejected.
#[must_use]
pub fn verify_hinted_signatures<'a, L: Iterator<Item = SignatureCheck<'a>>>(
    namespace: &[u8],
    expected_count: usize,
    lists: impl Iterator<Item = (L, &'a [u8])>,
) -> bool {
    let mut items = Vec::with_capacity(expected_count);
    let mut hints: Vec<Hint> = Vec::with_capacity(expected_count / HINT_GROUP_LENGTH);
    let mut unhinted_items = Vec::new();
    for (checks, hint_bytes) in lists {
        let start = items.len();
        checks.for_each(|check| items.push(BatchItem::from(&check)));
        let group_count = (items.len() - start) / HINT_GROUP_LENGTH;
        hints.extend(hint_bytes.as_chunks().0.iter().take(group_count));
        unhinted_items.extend(items.drain(hints.len() * HINT_GROUP_LENGTH..));
    }
    items.append(&mut unhinted_items);
    match Kernel::get_default().filter(|_| items.len() >= MIN_BATCH_LENGTH) {
        Some(kernel) => kernel.verify_batch(&frame_message(namespace, &[]), &items, &hints),
        None => verify_signatures_with_library(namespace, items.iter().map(SignatureCheck::from)),
    }
}

/// Returns the indexes of the signatures that are probably invalid, ascending. It gives no verdict:
/// verify those alone, and the others as a batch.
pub fn find_forged_signatures<'a>(
    namespace: &[u8],
    checks: impl IntoIterator<Item = SignatureCheck<'a>>,
) -> Vec<usize> {
    /// Below this length, single checks are cheaper than the kernel's fixed cost.
    const MIN_LENGTH: usize = 16;
    let items = collect_items(checks);
    match Kernel::get_default().filter(|_| items.len() >= MIN_LENGTH) {
        Some(kernel) => kernel.find_forgeries(&frame_message(namespace, &[]), &items),
        None => (0..items.len()).collect(),
    }
}
