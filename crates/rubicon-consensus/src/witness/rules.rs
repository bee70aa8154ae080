//! Decides, without I/O, whether the witnesses' reports let a starting validator vote.

use rubicon_master::TIMING;

use crate::waiting::WaitReason;

/// How long a validator waits for silent witnesses, and for the data of a later block.
const WITNESS_TIMEOUT_MS: u64 = 2_000;
/// Applies instead if the head is recent, so that a stopped witness hardly delays a restart.
const RECENT_HEAD_TIMEOUT_MS: u64 = 500;

/// What a starting validator knows.
#[derive(Clone, Copy, Default)]
pub(super) struct Findings {
    /// The time since it first asked or was last confirmed, or since it has had a `later_height`.
    pub elapsed_ms: u64,
    /// The height of a witness's final block that it lacks.
    pub later_height: Option<u64>,
    pub has_silent_witness: bool,
    /// Whether the first request to a silent witness is still in progress.
    pub has_pending_request: bool,
    /// Whether the chain has an archive, and no archiver has reported from it.
    pub is_archive_missing: bool,
    /// Whether no witness that has the chain has reported.
    pub is_unwitnessed: bool,
    /// Whether its newest final block is from about the last minute.
    pub is_head_recent: bool,
    /// Whether so many peers vote that an honest one is among them.
    pub are_peers_voting: bool,
    pub is_start_confirmed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    Resume,
    /// Another decision follows within `dial_timeout_ms`.
    Pending,
    Wait(WaitReason),
}

impl Findings {
    pub fn decide_start(self) -> Decision {
        let (decision, timeout_ms) = match self.later_height {
            Some(height) => (
                Decision::Wait(WaitReason::LaterBlock { height }),
                WITNESS_TIMEOUT_MS,
            ),
            None if self.is_archive_missing && !self.is_head_recent && !self.is_start_confirmed => {
                (Decision::Wait(WaitReason::Archive), WITNESS_TIMEOUT_MS)
            }
            // This delays no payment, because no shard runs without a collator.
            None if self.is_unwitnessed && !self.are_peers_voting && !self.is_start_confirmed => {
                (Decision::Wait(WaitReason::Archive), TIMING.dial_timeout_ms)
            }
            None if !self.has_silent_witness => (Decision::Resume, 0),
            None if self.is_head_recent && self.are_peers_voting => (Decision::Resume, 0),
            None if self.has_pending_request => (Decision::Resume, TIMING.dial_timeout_ms),
            None if !self.is_head_recent => (Decision::Resume, WITNESS_TIMEOUT_MS),
            None => (Decision::Resume, RECENT_HEAD_TIMEOUT_MS),
        };
        match self.elapsed_ms < timeout_ms {
            true => Decision::Pending,
            false => decision,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_decision_comes_after_its_timeout() {
        let silent = Findings {
            has_silent_witness: true,
            ..Findings::default()
        };
        let unarchived = Findings {
            is_archive_missing: true,
            ..silent
        };
        let confirmed = Findings {
            is_start_confirmed: true,
            ..unarchived
        };
        let recent = Findings {
            is_head_recent: true,
            ..unarchived
        };
        let distant = Findings {
            has_pending_request: true,
            ..recent
        };
        let unwitnessed = Findings {
            is_unwitnessed: true,
            ..distant
        };
        let running = Findings {
            are_peers_voting: true,
            ..unwitnessed
        };
        let stale = Findings {
            later_height: Some(9),
            is_head_recent: true,
            ..confirmed
        };
        for (findings, timeout_ms, expected) in [
            (Findings::default(), 0, Decision::Resume),
            (silent, 2_000, Decision::Resume),
            (unarchived, 2_000, Decision::Wait(WaitReason::Archive)),
            (confirmed, 2_000, Decision::Resume),
            (recent, 500, Decision::Resume),
            (distant, 2_500, Decision::Resume),
            (unwitnessed, 2_500, Decision::Wait(WaitReason::Archive)),
            (running, 0, Decision::Resume),
            (
                stale,
                2_000,
                Decision::Wait(WaitReason::LaterBlock { height: 9 }),
            ),
        ] {
            let decide_at = |elapsed_ms| {
                Findings {
                    elapsed_ms,
                    ..findings
                }
                .decide_start()
            };
            assert_eq!([timeout_ms, u64::MAX].map(decide_at), [expected; 2]);
            assert!(timeout_ms == 0 || decide_at(timeout_ms - 1) == Decision::Pending);
        }
    }
}
