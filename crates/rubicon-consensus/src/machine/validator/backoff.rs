//! Suspends optimistic proposals after one has timed out.
//!
//! Owners alone cannot cause that, but validators that confirm a block and do not notarize it can. They then fail
//! one view per suspension, and otherwise only bring back the wait for the tick votes.

const MIN_VIEW_COUNT: u64 = 8;
const MAX_VIEW_COUNT: u64 = 512;

#[derive(Default)]
pub(super) struct OptimisticBackoff {
    /// The first view after the last suspension, and that suspension's length.
    end_view: u64,
    view_count: u64,
}

impl OptimisticBackoff {
    /// Doubles the suspension, unless the last one ended long before `view`.
    pub fn record_failure(&mut self, view: u64) {
        self.view_count = match view < self.end_view + MAX_VIEW_COUNT {
            true => (2 * self.view_count).clamp(MIN_VIEW_COUNT, MAX_VIEW_COUNT),
            false => MIN_VIEW_COUNT,
        };
        self.end_view = view + 1 + self.view_count;
    }

    pub fn is_suspended(&self, view: u64) -> bool {
        view < self.end_view
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_failures_double_the_suspension_until_a_long_time_without_one() {
        let (mut backoff, mut view) = (OptimisticBackoff::default(), 1);
        let view_counts = [0, 0, 0, 0, 0, 0, 0, 511, 512].map(|delay| {
            backoff.record_failure(view + delay);
            let first_view = view + delay + 1;
            view = (first_view..)
                .find(|&view| !backoff.is_suspended(view))
                .unwrap();
            view - first_view
        });
        assert_eq!(view_counts, [8, 16, 32, 64, 128, 256, 512, 512, 8]);
    }
}
