//! Why a validator waits for an operator, and what a follower has heard of that.

use std::{collections::BTreeMap, fmt};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::MonotonicMs;

/// How long a follower repeats a validator's reason without hearing it again.
const REPORT_LIFETIME_MS: u64 = 10_000;

/// A state that a validator may not be able to leave by itself. Its text says what to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum WaitReason {
    /// A witness has shown the final block at `height`, and no reachable validator has its data.
    LaterBlock { height: u64 },
    /// The archive, or any witness at all, has not shown that there is no later block.
    Archive,
    /// Too few logs are complete to show how far the chain had come.
    IncompleteQuorum,
    /// The chain needs a vote that may contradict a lost one.
    LostVote,
    /// The chain clock is not set.
    Clock,
    /// The latest known epoch has an old protocol version.
    Upgrade,
}

impl fmt::Display for WaitReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::LaterBlock { height } => {
                return write!(
                    formatter,
                    "a witness holds final master block {height}, which the reachable validators \
                     lack; start the intact validators, or run `rubicon recover`"
                );
            }
            Self::Archive => {
                "waiting for an archiver with the chain's archive to show that no later block is \
                 final (any collator or indexer suffices after a stop of under a minute, or on a chain \
                 without an archiver); start it, or run `rubicon confirm-start` if no newer data has \
                 ever existed"
            }
            Self::IncompleteQuorum => {
                "too many validators have empty, restored or damaged data directories; start the \
                 intact validators, or run `rubicon recover`, or `rubicon confirm-start` if no \
                 newer data has ever existed"
            }
            Self::LostVote => {
                "the chain is stalled in a view in which this validator may have lost a vote; \
                 start the other validators, or run `rubicon recover`"
            }
            Self::Clock => {
                "waiting for the time from a quorum of validators whose clocks agree; check \
                 their clocks, and after a stop of over an hour run `rubicon confirm-clock`"
            }
            Self::Upgrade => {
                "the chain has the protocol version of an earlier release; stop every process, and \
                 run `rubicon upgrade`"
            }
        })
    }
}

/// The reasons that one process knows.
#[derive(Default)]
pub(crate) struct WaitReasons {
    own: Option<WaitReason>,
    /// What each validator last claimed, and when, on the monotonic clock.
    reported: BTreeMap<u16, (WaitReason, MonotonicMs)>,
}

impl WaitReasons {
    /// Why this validator does not rejoin consensus.
    pub fn get_own_reason(&self) -> Option<WaitReason> {
        self.own
    }

    pub fn set_own_reason(&mut self, reason: Option<WaitReason>) {
        metrics::gauge!("rubicon_master_awaiting_confirmation").set(u8::from(reason.is_some()));
        if std::mem::replace(&mut self.own, reason) != reason
            && let Some(cause) = reason
        {
            tracing::warn!(%cause, "validator cannot rejoin");
        }
    }

    /// Clears the own reason if the witnesses caused it.
    pub fn clear_witness_reason(&mut self) {
        if let Some(WaitReason::LaterBlock { .. } | WaitReason::Archive) = self.own {
            self.set_own_reason(None);
        }
    }

    pub fn record_report(
        &mut self,
        validator: u16,
        reason: Option<WaitReason>,
        now_ms: MonotonicMs,
    ) {
        match reason {
            Some(reason) => self.reported.insert(validator, (reason, now_ms)),
            None => self.reported.remove(&validator),
        };
    }

    /// One sentence for each reason that validators have recently reported.
    pub fn describe_reports(&self, now_ms: MonotonicMs) -> Vec<String> {
        let mut validators: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (&validator, &(reason, reported_at_ms)) in &self.reported {
            if now_ms < reported_at_ms + REPORT_LIFETIME_MS {
                validators.entry(reason).or_default().push(validator);
            }
        }
        let describe = |(reason, indexes)| format!("validators {indexes:?}: {reason}");
        validators.into_iter().map(describe).collect()
    }
}
