//! Gives each batch of a job its verdict.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use rubicon_engine::{Application, HintedExternals};
use rubicon_types::MonotonicMs;

use super::schedule::OwnedBatch;
use crate::batch::Batch;

/// How long an owner's batches are verified apart after an invalid one.
pub(super) const ISOLATION_MS: u64 = 600_000;

/// The end of each isolated owner's isolation, by collator index. An honest owner sends no invalid
/// signature, and one that does would otherwise make each job that it shares run twice.
#[derive(Default)]
pub(super) struct IsolatedOwners(Mutex<BTreeMap<u16, MonotonicMs>>);

fn get_hinted_externals<A: Application>(batch: &Batch<A>) -> HintedExternals<'_, A> {
    (&batch.externals, &batch.delivery.hints)
}

/// Checks `batches` as one, and separately if that fails or their owner is isolated. Returns how
/// many further checks of externals that took.
pub(super) fn verify_batches<A: Application>(
    batches: &[OwnedBatch<A>],
    isolated_owners: &IsolatedOwners,
    now_ms: MonotonicMs,
) -> usize {
    let (isolated, shared): (Vec<_>, Vec<_>) = {
        let ends_ms = isolated_owners.0.lock();
        let is_isolated = |owner| ends_ms.get(owner).is_some_and(|end_ms| now_ms < *end_ms);
        batches.iter().partition(|(owner, _)| is_isolated(owner))
    };
    let set_verdict = |batch: &Batch<A>, is_valid| {
        (batch.has_valid_signatures.set(is_valid)).expect("this job has claimed the batch")
    };
    let lists = Vec::from_iter(shared.iter().map(|(_, batch)| get_hinted_externals(batch)));
    let is_merged = lists.len() > 1;
    let are_shared_valid = is_merged && A::verify_hinted_signatures(&lists);
    let mut repeated_count = 0;
    if is_merged && !are_shared_valid {
        repeated_count += lists
            .iter()
            .map(|(externals, _)| externals.len())
            .sum::<usize>();
    }
    let mut failed = Vec::new();
    let candidates = shared.into_iter().map(|entry| (entry, are_shared_valid));
    for ((owner, batch), is_valid) in
        candidates.chain(isolated.into_iter().map(|entry| (entry, false)))
    {
        if is_valid || A::verify_hinted_signatures(&[get_hinted_externals(batch)]) {
            set_verdict(batch, true);
        } else {
            let end_ms = now_ms + ISOLATION_MS;
            let previous_end_ms = isolated_owners.0.lock().insert(*owner, end_ms);
            if previous_end_ms.is_none_or(|end_ms| end_ms <= now_ms) {
                tracing::warn!(
                    collator = owner,
                    "verifying an owner's batches apart after an invalid signature"
                );
            }
            failed.push(batch);
        }
    }
    // The owner's check has the last word, so that a defect of the faster one cannot reject a valid
    // block. It is slow, so no other batch waits for it.
    for batch in failed {
        repeated_count += batch.externals.len();
        set_verdict(
            batch,
            A::verify_signatures_at_admission(batch.externals.iter()),
        );
    }
    repeated_count
}
