//! Tells a restarted peer from two processes that use one key.

use std::collections::VecDeque;

const MAX_REMEMBERED_INCARNATIONS: usize = 8;
/// A late record of a run that has ended can cause one return per connection.
const MAX_RETURN_COUNT: u32 = 4;

/// The runs of one peer that have connected, newest first.
#[derive(Default)]
pub(crate) struct Incarnations {
    recent: VecDeque<u64>,
    /// How often a replaced run has returned since the last new run.
    return_count: u32,
}

impl Incarnations {
    /// Records a connection from `incarnation`. Returns whether runs keep replacing each other.
    pub(crate) fn detect_duplicate(&mut self, incarnation: u64) -> bool {
        match self.recent.iter().position(|known| *known == incarnation) {
            Some(0) => return false,
            Some(index) => {
                self.recent.remove(index);
                self.return_count = self.return_count.saturating_add(1);
            }
            None => self.return_count = 0,
        }
        self.recent.push_front(incarnation);
        self.recent.truncate(MAX_REMEMBERED_INCARNATIONS);
        self.return_count > MAX_RETURN_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_reports(sequence: &[u64]) -> usize {
        let mut incarnations = Incarnations::default();
        let reports = (sequence.iter()).filter(|&&entry| incarnations.detect_duplicate(entry));
        reports.count()
    }

    #[test]
    fn only_alternating_runs_are_reported() {
        assert_eq!(count_reports(&[1, 1, 2, 1, 2, 3, 2, 3, 4, 3, 4, 4]), 0);
        assert_eq!(count_reports(&[1, 2, 1, 2, 1, 2, 1, 2]), 2);
    }
}
