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

impl IsolatedOwners {
    fn contains_owner(&self, owner: u16, now_ms: MonotonicMs) -> bool {
        (self.0.lock().get(&owner)).is_some_and(|end_ms| now_ms < *end_ms)
    }

    fn insert_owner(&self, owner: u16, now_ms: MonotonicMs) {
        let previous_end_ms = self.0.lock().insert(owner, now_ms + ISOLATION_MS);
        if previous_end_ms.is_none_or(|end_ms| end_ms <= now_ms) {
            tracing::warn!(
                collator = owner,
                "verifying an owner's batches apart after an invalid signature"
            );
        }
    }
}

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
    let (isolated, shared): (Vec<_>, Vec<_>) =
        (batches.iter()).partition(|(owner, _)| isolated_owners.contains_owner(*owner, now_ms));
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
            failed.push((*owner, batch));
        }
    }
    // The owner's check has the last word, so that a defect of the faster one cannot reject an honest
    // owner's block. It is five times as slow, so no other batch waits for it, and a forger gets only one.
    for (owner, batch) in failed {
        let was_isolated = isolated_owners.contains_owner(owner, now_ms);
        repeated_count += usize::from(!was_isolated) * batch.externals.len();
        let is_valid = !was_isolated && A::verify_signatures_at_admission(batch.externals.iter());
        if !is_valid {
            isolated_owners.insert_owner(owner, now_ms);
        }
        set_verdict(batch, is_valid);
    }
    repeated_count
}
