//! Notices that the replicas follow a recovery that conflicts with a known epoch start, as after a
//! second recovery from one backup. None of their blocks verifies then.

use std::time::Duration;

use rubicon_engine::Application;
use rubicon_fetch::Demand;
use rubicon_master::{FinalityVerifier, StateProof};
use rubicon_types::{ApprovedEpochStart, NodeId, StartReason};

use super::History;
use crate::{
    ArchiveError, ArchiveReader, Result,
    protocol::{Answer, HistoryRequest},
};

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A chain whose newest block is older has stopped, so a replica that shows it may be outdated.
const MAX_STATE_AGE_MS: u64 = 60_000;

/// A running chain that a recovery has continued without one of the known epoch starts.
pub struct OtherRecovery {
    /// Knows the epochs of that chain.
    pub verifier: FinalityVerifier,
    /// The first known epoch that it lacks.
    pub first_epoch: u32,
}

impl<A: Application> History<A> {
    /// Asks the validators in turn while no new master state verifies. The result has a block that is
    /// recent, and later than the last valid state and `get_known_time_ms`.
    pub async fn wait_for_other_recovery(
        &self,
        get_known_time_ms: impl Fn() -> u64,
    ) -> OtherRecovery {
        let get_state_time_ms =
            || (self.get_state_proof()).map_or(0, |proof| proof.summary().time_ms);
        let mut probe_count = 0_usize;
        loop {
            let state_time_ms = get_state_time_ms();
            self.0.runtime.sleep(PROBE_INTERVAL).await;
            let voters = self.0.peers.list_master_replicas().voters;
            probe_count += 1;
            if state_time_ms == get_state_time_ms()
                && let Some(index) = probe_count.checked_rem(voters.len())
                && let Some((recovery, time_ms)) = self.fetch_other_recovery(voters[index]).await
                && time_ms > get_state_time_ms().max(get_known_time_ms())
                && time_ms.abs_diff(self.0.runtime.now_ms()) <= MAX_STATE_AGE_MS
            {
                return recovery;
            }
        }
    }

    /// Also returns the time of the newest final block of `peer`.
    async fn fetch_other_recovery(&self, peer: NodeId) -> Option<(OtherRecovery, u64)> {
        // A chain whose first epoch is its only known one has no conflicting start.
        self.verifier().iter_starts_after(0).next()?;
        let starts: Vec<ApprovedEpochStart> =
            (self.fetch_unverified(peer, HistoryRequest::EpochStarts)).await?;
        let index = (starts.iter())
            .position(|approved| self.verifier().has_other_start(&approved.start))?;
        (starts[index..].iter()).find(|approved| approved.start.reason == StartReason::Recovery)?;
        let verifier = FinalityVerifier::new(self.reader().genesis());
        verifier.add_epoch_starts(&starts).ok()?;
        let first_epoch = starts[index].start.config.epoch;
        // Retired keys may have signed the other starts.
        (!self.verifier().is_retired(first_epoch - 1)).then_some(())?;
        let proof: StateProof = (self.fetch_unverified(peer, HistoryRequest::MasterState)).await?;
        let state = proof.verify_state(&verifier).ok()?;
        let is_recovered = state.config.epoch >= verifier.latest_restart_epoch().number();
        let recovery = OtherRecovery {
            verifier,
            first_epoch,
        };
        is_recovered.then_some((recovery, state.time_ms))
    }

    async fn fetch_unverified<T: borsh::BorshDeserialize>(
        &self,
        peer: NodeId,
        request: HistoryRequest,
    ) -> Option<T> {
        match (self
            .0
            .peers
            .exchange_messages(peer, &request, Demand::Stored))
        .await?
        {
            (_, Answer::Found(value)) => Some(value),
            _ => None,
        }
    }

    /// Fails unless the archive's epoch starts are those of `recovery`.
    pub async fn check_archived_starts(
        &self,
        application: A,
        recovery: &OtherRecovery,
    ) -> Result<()> {
        let (archive, genesis) = (self.archive().clone(), self.reader().genesis().clone());
        let reader = ArchiveReader::new(application, archive, genesis).with_damage_policy(true);
        (recovery
            .verifier
            .add_epoch_starts(&reader.read_epoch_starts().await?))
        .map_err(|error| ArchiveError::Conflict(error.to_string()))
    }
}
