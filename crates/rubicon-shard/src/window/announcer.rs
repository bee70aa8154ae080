//! Decides when a verifier sends its grant.
//!
//! A verifier that votes sends it at most once per tick. While its shards exceed its capacity, it
//! also sends each change at once, so that the change applies to the blocks that are being filled.

use rubicon_types::MonotonicMs;

use super::grant::Grant;

/// An unchanged grant is repeated after this long, so that it does not expire at the collators.
const REFRESH_INTERVAL_MS: u64 = 2_000;

/// A process's grant, and the last one that it sent. The caller must send every grant that is returned.
pub struct GrantAnnouncer {
    grant: Grant,
    is_overloaded: bool,
    last_message: Option<(Grant, MonotonicMs)>,
    /// Whether the process has voted since the last refresh.
    has_voted: bool,
}

impl Default for GrantAnnouncer {
    fn default() -> Self {
        Self {
            grant: Grant::MAX,
            is_overloaded: false,
            last_message: None,
            has_voted: false,
        }
    }
}

impl GrantAnnouncer {
    /// The current grant, sent or not.
    pub fn get_grant(&self) -> Grant {
        self.grant
    }

    /// Records that this process has voted. The grant of one that does not vote must not count.
    pub fn record_vote(&mut self) {
        self.has_voted = true;
    }

    /// Replaces the grant. Returns it if it must be sent before the next refresh.
    pub fn update_grant(
        &mut self,
        now_ms: MonotonicMs,
        grant: Grant,
        is_overloaded: bool,
    ) -> Option<Grant> {
        self.grant = grant;
        let was_overloaded = std::mem::replace(&mut self.is_overloaded, is_overloaded);
        let has_changed = (self.last_message).is_none_or(|(sent, _)| !grant.is_close_to(sent));
        (was_overloaded != is_overloaded || (is_overloaded && has_changed))
            .then(|| self.record_message(now_ms))
    }

    /// Call this once per tick. Returns the grant if it must be sent.
    pub fn refresh_grant(&mut self, now_ms: MonotonicMs) -> Option<Grant> {
        let is_current = self.last_message.is_some_and(|(sent, sent_at_ms)| {
            self.grant.is_close_to(sent) && now_ms < sent_at_ms + REFRESH_INTERVAL_MS
        });
        (std::mem::take(&mut self.has_voted) && !is_current).then(|| self.record_message(now_ms))
    }

    fn record_message(&mut self, now_ms: MonotonicMs) -> Grant {
        self.last_message = Some((self.grant, now_ms));
        self.grant
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: MonotonicMs = MonotonicMs::ZERO;

    fn create_grant(work: u32) -> Grant {
        Grant {
            external_work: work,
            inbound_work: work,
        }
    }

    #[test]
    fn each_refresh_needs_a_new_vote() {
        let mut announcer = GrantAnnouncer::default();
        assert_eq!(announcer.refresh_grant(START), None);
        announcer.record_vote();
        assert_eq!(announcer.refresh_grant(START), Some(Grant::MAX));
        assert_eq!(announcer.refresh_grant(START + REFRESH_INTERVAL_MS), None);
    }

    #[test]
    fn unchanged_grant_is_repeated_after_the_refresh_interval() {
        let mut announcer = GrantAnnouncer::default();
        let results = [0, REFRESH_INTERVAL_MS - 1, REFRESH_INTERVAL_MS].map(|elapsed_ms| {
            announcer.record_vote();
            announcer.refresh_grant(START + elapsed_ms).is_some()
        });
        assert_eq!(results, [true, false, true]);
    }

    #[test]
    fn change_without_overload_waits_for_the_refresh() {
        let mut announcer = GrantAnnouncer::default();
        for grant in [1_000_000, 500_000].map(create_grant) {
            assert_eq!(announcer.update_grant(START, grant, false), None);
            announcer.record_vote();
            assert_eq!(announcer.refresh_grant(START), Some(grant));
        }
    }

    #[test]
    fn overload_sends_its_start_its_end_and_each_large_change() {
        let mut announcer = GrantAnnouncer::default();
        let updates = [
            (1_000_000, true),
            (1_000_001, true),
            (500_000, true),
            (500_000, false),
            (500_000, false),
        ];
        let results = updates.map(|(work, is_overloaded)| {
            announcer
                .update_grant(START, create_grant(work), is_overloaded)
                .is_some()
        });
        assert_eq!(results, [true, false, true, true, false]);
    }
}
