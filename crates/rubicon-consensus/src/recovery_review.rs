//! Decides whether the chain has taken a recovery that a peer or the archive shows.
//!
//! A drill on a copy of the chain yields a start with valid approvals. So a process also compares the
//! start with its own newest block, and asks the validators. `journal/decisions/recovery/recovery-drills.md` has
//! the reasons.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use rubicon_master::{FinalityVerifier, TIMING};
use rubicon_network::{Channel, Network};
use rubicon_runtime::Runtime;
use rubicon_types::{
    ApprovedEpochStart, BlockCoverage, EpochStart, Hash, MemberStatus, MonotonicMs, Role,
    StartReason, compute_quorum, decode, encode,
};
use tokio::sync::Mutex;

use crate::message::{EpochPosition, EpochRequest};

/// How long a tally is reused. It bounds the requests that a peer with a drill's start can cause.
const TALLY_LIFETIME_MS: u64 = 500;
const LOG_INTERVAL_MS: u64 = 60_000;

/// Whether a process may take an epoch start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryVerdict {
    /// The chain has taken it, or it drops no block that its signers did not know.
    Accepted,
    /// This process or a validator has a final block that the signers did not know, or another start.
    Refused,
    /// Too few validators have answered.
    Undecided,
}

/// The validators' unverified answers about one recovery.
#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    validator_count: usize,
    /// Those that have taken the start.
    follower_count: usize,
    /// Those that have not, and whose blocks its signers knew.
    covered_count: usize,
    /// Those with any other block, or with another start of that epoch.
    objector_count: usize,
    /// The objectors whose head is later than the proposal.
    running_count: usize,
}

impl Tally {
    fn add_position(&mut self, start: &EpochStart, start_id: Hash, position: EpochPosition) {
        let coverage = start.classify_block(position.height, position.time_ms);
        match (position.epoch_id, coverage) {
            (Some(id), _) if id == start_id => self.follower_count += 1,
            (None, BlockCoverage::Known) => self.covered_count += 1,
            _ => {
                self.objector_count += 1;
                self.running_count += usize::from(coverage == BlockCoverage::AfterProposal);
            }
        }
    }

    /// Whether `count` validators include an honest one, and leave the others without a quorum.
    fn exceeds_faulty_count(&self, count: usize) -> bool {
        count
            > self
                .validator_count
                .saturating_sub(compute_quorum(self.validator_count))
    }

    /// `own` is the coverage of the local head. If the recovered chain `replaces_validators`, none of
    /// those that were asked may be running.
    fn decide_verdict(&self, own: BlockCoverage, replaces_validators: bool) -> RecoveryVerdict {
        let has_quorum =
            self.follower_count + self.covered_count >= compute_quorum(self.validator_count);
        match own {
            BlockCoverage::AfterProposal => RecoveryVerdict::Refused,
            _ if self.exceeds_faulty_count(self.follower_count) => RecoveryVerdict::Accepted,
            BlockCoverage::Unknown => RecoveryVerdict::Refused,
            _ if self.objector_count > 0 => RecoveryVerdict::Refused,
            _ if has_quorum || replaces_validators => RecoveryVerdict::Accepted,
            _ => RecoveryVerdict::Undecided,
        }
    }
}

/// Reviews the recoveries that one process meets. Cheap to clone.
#[derive(Clone)]
pub struct RecoveryReviewer {
    runtime: Runtime,
    network: Network,
    /// The start's id, the tally, and its expiry. It is locked while the validators are asked.
    last_tally: Arc<Mutex<Option<(Hash, Tally, MonotonicMs)>>>,
    next_log_ms: Arc<parking_lot::Mutex<MonotonicMs>>,
}

impl RecoveryReviewer {
    /// Creates the reviewer of the local process of `network`.
    pub fn new(runtime: Runtime, network: Network) -> Self {
        Self {
            runtime,
            network,
            last_tally: Arc::default(),
            next_log_ms: Arc::default(),
        }
    }

    /// Reviews the first of `starts` if it is a recovery that continues `verifier`, and accepts any
    /// other. `head` is the height and `time_ms` of the process's newest final block.
    pub async fn review_start(
        &self,
        verifier: &FinalityVerifier,
        starts: &[ApprovedEpochStart],
        (height, time_ms): (u64, u64),
    ) -> RecoveryVerdict {
        let Some(ApprovedEpochStart { start, .. }) = starts.first().filter(|approved| {
            approved.start.reason == StartReason::Recovery && verifier.is_signed_successor(approved)
        }) else {
            return RecoveryVerdict::Accepted;
        };
        let own = start.classify_block(height, time_ms);
        let validators = &verifier.latest_epoch().config.validators;
        // Any peer can append a start, so the first change of validators counts only with valid approvals.
        let replaces_validators = (starts.iter())
            .position(|approved| approved.start.config.validators != *validators)
            .is_some_and(|index| verifier.create_branch(&starts[..=index]).is_some());
        let tally = match own {
            BlockCoverage::AfterProposal => Tally::default(),
            _ => self.fetch_tally(start, (height, time_ms)).await,
        };
        let verdict = tally.decide_verdict(own, replaces_validators);
        if verdict == RecoveryVerdict::Refused {
            metrics::counter!("rubicon_refused_recoveries_total").increment(1);
            self.log_refusal(start, own, &tally);
        }
        verdict
    }

    /// Fails if the last recovery of `verifier` is one without which the validators have continued.
    pub async fn check_last_recovery(&self, verifier: &FinalityVerifier) -> Result<(), String> {
        let starts = (verifier.iter_starts_after(0)).map(|approved| &approved.start);
        let Some(start) = (starts.filter(|start| start.reason == StartReason::Recovery)).last()
        else {
            return Ok(());
        };
        let tally = self.fetch_tally(start, (0, 0)).await;
        match tally.exceeds_faulty_count(tally.running_count) {
            true => Err(format!(
                "the stored epoch {} with id {} is from a recovery that the chain has not taken, such as a \
                 drill: {} of {} validators have continued without it",
                start.config.epoch,
                start.hash(),
                tally.running_count,
                tally.validator_count
            )),
            false => Ok(()),
        }
    }

    fn log_refusal(&self, start: &EpochStart, own: BlockCoverage, tally: &Tally) {
        let mut next_log_ms = self.next_log_ms.lock();
        if self.runtime.monotonic_ms() >= *next_log_ms {
            *next_log_ms = self.runtime.monotonic_ms() + LOG_INTERVAL_MS;
            tracing::warn!(
                epoch = start.config.epoch,
                id = %start.hash(),
                own_head = ?own,
                tally.follower_count,
                tally.objector_count,
                "refused a recovery that drops final blocks which its signers did not know, as a drill's does"
            );
        }
    }

    /// If the local process is a validator, it counts with `head`.
    async fn fetch_tally(&self, start: &EpochStart, (height, time_ms): (u64, u64)) -> Tally {
        let (start_id, mut last_tally) = (start.hash(), self.last_tally.lock().await);
        if let Some((id, tally, expiry_ms)) = *last_tally
            && id == start_id
            && self.runtime.monotonic_ms() < expiry_ms
        {
            return tally;
        }
        let request = encode(&EpochRequest::Position {
            epoch: start.config.epoch,
        });
        let fetch_position = async |node| {
            if node == self.network.local_id() {
                return Some(EpochPosition {
                    epoch_id: None,
                    height,
                    time_ms,
                });
            }
            let payload = request.clone().into();
            let response = (self.network).request(
                node,
                Channel::Epoch,
                payload,
                Duration::from_millis(TIMING.dial_timeout_ms),
            );
            decode(&response.await.ok()?).ok()
        };
        let mut positions = FuturesUnordered::new();
        for (node, entry, status) in self.network.get_topology().iter_all() {
            if let Role::Verifier { runs_consensus, .. } = entry.role
                && runs_consensus
                && status == MemberStatus::Active
            {
                positions.push(fetch_position(node));
            }
        }
        let mut tally = Tally {
            validator_count: positions.len(),
            ..Tally::default()
        };
        while !tally.exceeds_faulty_count(tally.follower_count)
            && let Some(position) = positions.next().await
        {
            (position.into_iter())
                .for_each(|position| tally.add_position(start, start_id, position));
        }
        let expiry_ms = self.runtime.monotonic_ms() + TALLY_LIFETIME_MS;
        *last_tally = Some((start_id, tally, expiry_ms));
        tally
    }
}

#[cfg(test)]
mod tests {
    use BlockCoverage::{AfterProposal, Known, Unknown};
    use RecoveryVerdict::{Accepted, Refused, Undecided};

    use super::*;

    #[test]
    fn verdict_follows_the_local_head_and_the_validators() {
        // The counts are those of the followers, the covered validators and the objectors, of 4.
        for (own, counts, replaces_validators, expected) in [
            (AfterProposal, [4, 0, 0], true, Refused),
            (Unknown, [2, 0, 2], false, Accepted),
            (Unknown, [1, 3, 0], true, Refused),
            (Known, [1, 2, 1], true, Refused),
            (Known, [1, 2, 0], false, Accepted),
            (Known, [1, 1, 0], false, Undecided),
            (Known, [0, 0, 0], true, Accepted),
        ] {
            let [follower_count, covered_count, objector_count] = counts;
            let tally = Tally {
                validator_count: 4,
                follower_count,
                covered_count,
                objector_count,
                running_count: 0,
            };
            let verdict = tally.decide_verdict(own, replaces_validators);
            assert_eq!(verdict, expected, "{own:?} {counts:?}");
        }
    }
}
