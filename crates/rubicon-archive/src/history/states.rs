//! Current master states from the replicas, for checkpoints.

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use rubicon_engine::Application;
use rubicon_fetch::Demand;
use rubicon_master::{MasterState, StateProof, compute_quorum};
use rubicon_types::NodeId;

use super::{History, RETRY_DELAY};
use crate::protocol::{Answer, HistoryRequest};

const MEMBERSHIP_INTERVAL: Duration = Duration::from_secs(1);
/// After this many consecutive failures to fetch a master state, the archive is asked for one.
const MAX_STATE_FAILURES: u64 = 3;
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(10);

impl<A: Application> History<A> {
    /// The verified height of one validator's latest master block, if it answers.
    pub async fn fetch_master_height(&self) -> Option<u64> {
        Some(self.fetch_master_state(0).await?.height)
    }

    /// The newest master state of the first quorum of validators to send one. At most the last few
    /// blocks are missing from it, because that quorum includes an honest voter for each.
    pub async fn fetch_quorum_state(&self) -> Option<Arc<MasterState>> {
        let voters = self.0.peers.list_master_replicas().voters;
        let quorum = compute_quorum(voters.len());
        let requests = voters
            .iter()
            .map(|&voter| self.request_master_state(voter, 0));
        let states = FuturesUnordered::from_iter(requests).filter_map(std::future::ready);
        let states: Vec<_> = states.take(quorum).collect().await;
        let is_complete = states.len() == quorum;
        (states.into_iter().max_by_key(|state| state.height)).filter(|_| is_complete)
    }

    /// The latest master state of one validator, if it sends a valid one from `min_height`.
    pub(crate) async fn fetch_master_state(&self, min_height: u64) -> Option<Arc<MasterState>> {
        let peer = *self.0.peers.list_master_replicas().nodes.first()?;
        self.request_master_state(peer, min_height).await
    }

    /// The proof of the last valid master state that a replica sent. [`Self::follow_members`] renews it each second.
    pub fn get_state_proof(&self) -> Option<StateProof> {
        self.0.state_proof.lock().clone()
    }

    async fn request_master_state(
        &self,
        peer: NodeId,
        min_height: u64,
    ) -> Option<Arc<MasterState>> {
        let peers = &self.0.peers;
        let state = match peers
            .send_request::<StateProof>(peer, &HistoryRequest::MasterState, Demand::Stored)
            .await
        {
            Some(Answer::Found(proof)) => (proof.clone())
                .verify_state(self.verifier())
                .ok()
                .filter(|state| state.height >= min_height)
                .inspect(|_| *self.0.state_proof.lock() = Some(proof)),
            _ => None,
        };
        match &state {
            Some(state) => self.update_membership(state),
            None => peers.fetcher.demote_peer(peer),
        }
        state
    }

    /// Keeps the network's peers those of the newest master state. If no known validator answers, it
    /// reads the archive's and asks any other replica, because all of them may have been replaced.
    pub async fn follow_members(&self) -> Infallible {
        let mut failure_count: u64 = 0;
        loop {
            failure_count = match self.fetch_master_state(0).await {
                Some(_) => 0,
                None => failure_count + 1,
            };
            if failure_count == MAX_STATE_FAILURES {
                failure_count = 0;
                let read = self.reader().read_checkpoint(u64::MAX);
                if let Some(Ok(Some((_, state)))) =
                    self.0.runtime.timeout(CHECKPOINT_TIMEOUT, read).await
                {
                    self.update_membership(&state);
                }
                if let Some(peer) = self.0.peers.select_any_replica() {
                    self.request_master_state(peer, 0).await;
                }
            }
            self.0.runtime.sleep(MEMBERSHIP_INTERVAL).await;
        }
    }

    pub(crate) fn update_membership(&self, state: &MasterState) {
        (self.0.peers.network).update_membership(self.reader().genesis(), &state.get_membership());
    }

    /// The state that [`load_revision_state`](Self::load_revision_state) has read, unless a later
    /// epoch start has dropped it.
    pub fn get_revision_state(&self) -> Option<Arc<MasterState>> {
        let state = self.0.revision_state.lock().clone()?;
        let is_kept = (self.verifier().iter_restart_epochs())
            .filter(|epoch| epoch.number() > state.config.epoch)
            .all(|epoch| epoch.parent_hash == state.block_hash);
        is_kept.then_some(state)
    }

    /// Reads a master state that lists every revision up to `min_height`, from a validator or the
    /// archive. It retries until it has one.
    pub async fn load_revision_state(&self, min_height: u64) -> Arc<MasterState> {
        let state = loop {
            if let Some(state) = self.fetch_master_state(min_height).await {
                break state;
            }
            match self.reader().read_checkpoint(u64::MAX).await {
                Ok(Some((_, state))) if state.height >= min_height => break state,
                Ok(_) => {}
                Err(error) => error.report_failure(),
            }
            self.0.runtime.sleep(RETRY_DELAY).await;
        };
        self.0.revision_state.lock().insert(state).clone()
    }
}
