//! What a collator knows of other shards' account indexes, whom it asks, and who can resolve them.

use std::collections::BTreeMap;

use rubicon_types::{Address, MonotonicMs, NodeId, RecentCache};

/// Each generation then fills a table of 9.7 MB.
type IndexCache = RecentCache<Address, u32, 229_376, foldhash::fast::RandomState>;

/// How long a verifier gets addresses after it could not restore a batch.
const FALLBACK_MS: u64 = 10_000;
/// After this many failed queries in a row, none is sent for [`QUERY_PAUSE_MS`].
const MAX_FAILURE_COUNT: usize = 8;
const QUERY_PAUSE_MS: u64 = 5_000;

#[derive(Default)]
pub(super) struct RemoteDirectory {
    pub indexes: IndexCache,
    /// When the fallback of each verifier ends.
    fallbacks: BTreeMap<NodeId, MonotonicMs>,
    /// Selects the provider. It moves on after each failure.
    provider_turn: usize,
    failure_count: usize,
    paused_until_ms: MonotonicMs,
}

impl RemoteDirectory {
    /// The one of `providers` to ask now, if any.
    pub fn choose_provider(&self, now_ms: MonotonicMs, providers: &[NodeId]) -> Option<NodeId> {
        let index = self.provider_turn.checked_rem(providers.len())?;
        (now_ms >= self.paused_until_ms).then_some(providers[index])
    }

    pub fn record_query(&mut self, now_ms: MonotonicMs, is_answered: bool) {
        self.provider_turn += usize::from(!is_answered);
        self.failure_count = if is_answered {
            0
        } else {
            self.failure_count + 1
        };
        if self.failure_count == MAX_FAILURE_COUNT {
            (self.failure_count, self.paused_until_ms) = (0, now_ms + QUERY_PAUSE_MS);
        }
    }

    pub fn needs_addresses(&self, now_ms: MonotonicMs, verifier: NodeId) -> bool {
        (self.fallbacks.get(&verifier)).is_some_and(|end_ms| now_ms < *end_ms)
    }

    /// Records that `verifier` could not restore a batch. Once over a third of `verifier_count` have
    /// said so, the cause may be a false answer, so the cache and its provider are replaced.
    pub fn record_failure(&mut self, now_ms: MonotonicMs, verifier: NodeId, verifier_count: usize) {
        self.fallbacks.retain(|_, end_ms| now_ms < *end_ms);
        let is_new = (self.fallbacks.insert(verifier, now_ms + FALLBACK_MS)).is_none();
        if is_new && self.fallbacks.len() > verifier_count / 3 {
            self.indexes = IndexCache::default();
            self.provider_turn += usize::from(self.fallbacks.len() == verifier_count / 3 + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: MonotonicMs = MonotonicMs::ZERO;
    const PROVIDERS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

    #[test]
    fn only_over_a_third_of_the_verifiers_replace_the_cache_and_its_provider() {
        let mut directory = RemoteDirectory::default();
        directory.indexes.insert(Address::default(), 1);
        for (verifier, is_replaced) in [(1, false), (1, false), (2, false), (3, true), (4, true)] {
            directory.record_failure(START_MS, NodeId(verifier), 7);
            assert_eq!(
                directory.indexes.get(&Address::default()).is_none(),
                is_replaced
            );
            let expected = PROVIDERS[usize::from(is_replaced)];
            assert_eq!(
                directory.choose_provider(START_MS, &PROVIDERS),
                Some(expected)
            );
        }
        assert!(directory.needs_addresses(START_MS + (FALLBACK_MS - 1), NodeId(1)));
        assert!(!directory.needs_addresses(START_MS + FALLBACK_MS, NodeId(1)));
        assert!(!directory.needs_addresses(START_MS, NodeId(5)));
    }

    #[test]
    fn failed_queries_change_the_provider_and_then_pause() {
        let mut directory = RemoteDirectory::default();
        for provider in PROVIDERS.iter().cycle().take(MAX_FAILURE_COUNT) {
            assert_eq!(
                directory.choose_provider(START_MS, &PROVIDERS),
                Some(*provider)
            );
            directory.record_query(START_MS, false);
        }
        assert_eq!(directory.choose_provider(START_MS, &PROVIDERS), None);
        assert!((directory.choose_provider(START_MS + QUERY_PAUSE_MS, &PROVIDERS)).is_some());
    }
}
