//! Reads and changes the configuration of a running chain.

use std::sync::Arc;

use rubicon_master::{FinalMasterBlock, MasterState};
use rubicon_types::{ConfigChange, EpochConfig, SignedConfigChange, decode, encode};

use crate::{
    Client, ClientError, Code, hedging::call_for_best, proto::SubmitConfigChangeRequest,
    server::Stub,
};

impl Client {
    /// The configuration in force, as of the newest master state that this client has verified.
    pub fn get_revised_config(&self) -> EpochConfig {
        match self.get_cached_state() {
            Some(state) => state
                .revisions
                .revise_config(self.get_base_config(), u64::MAX),
            None => self.get_base_config().to_unrevised_config(),
        }
    }

    /// Like [`get_revised_config`](Self::get_revised_config), after reading a master state.
    pub async fn fetch_config(&self) -> Result<EpochConfig, ClientError> {
        self.get_summary().await.map(|_| self.get_revised_config())
    }

    /// Waits without limit for a verified master state at `min_height` or above.
    pub async fn wait_for_master_state(&self, min_height: u64) -> Arc<MasterState> {
        self.wait_for_state_condition(|state| state.height >= min_height)
            .await
    }

    /// Waits without limit until the newest verified master state satisfies `condition`.
    pub async fn wait_for_state_condition(
        &self,
        condition: impl Fn(&MasterState) -> bool,
    ) -> Arc<MasterState> {
        self.watch_states().wait_for_state(condition).await
    }

    /// Returns the chain's next change, with no difference yet.
    pub async fn create_config_change(&self) -> Result<ConfigChange, ClientError> {
        let state = self.get_state().await?;
        let epoch = self.verifier().finality().latest_epoch();
        Ok(ConfigChange::new(epoch, &state.revisions))
    }

    /// Sends a change to the validators once. Success does not mean that it will be included.
    pub async fn submit_config_change(
        &self,
        request: &SubmitConfigChangeRequest,
    ) -> Result<(), ClientError> {
        let submit =
            |mut stub: Stub| async move { stub.submit_config_change(request.clone()).await };
        // A collator that is partitioned or Byzantine also answers with success, so every one is asked.
        call_for_best(&self.list_master_sources(), submit, |_| Some(()))
            .await
            .map(drop)
    }

    /// Submits `signed` until a final master block includes it, and returns that block's height.
    ///
    /// It waits without limit, so call it under a timeout.
    pub async fn commit_config_change(
        &self,
        signed: &SignedConfigChange,
    ) -> Result<u64, ClientError> {
        let mut states = self.watch_states();
        let (change, state) = (&signed.change, self.get_state().await?);
        state
            .verify_change(
                self.genesis(),
                self.verifier().finality().latest_epoch(),
                signed,
            )
            .map_err(|error| ClientError::new(Code::InvalidArgument, error.0))?;
        let request = SubmitConfigChangeRequest {
            change: encode(signed).into(),
        };
        loop {
            // A server that is behind, or that already has the revision, refuses a valid change.
            if let Err(error) = self.submit_config_change(&request).await {
                tracing::debug!(%error, "configuration change not submitted");
            }
            let state = states.receive_state().await;
            let Some(revision) = state.revisions.get_revision(change.revision) else {
                if state.config.epoch > change.previous.epoch {
                    let message = format!(
                        "epoch {} started before the change became final, so it never will",
                        state.config.epoch
                    );
                    return Err(ClientError::new(Code::InvalidArgument, message));
                }
                continue;
            };
            // A revision has neither the members nor the protocol version, so only the block identifies the change.
            let Ok(response) = self.get_master_block(Some(revision.master_height)).await else {
                continue;
            };
            let included: FinalMasterBlock =
                decode(&response.block).map_err(ClientError::from_response)?;
            if (included.block.config_change.as_ref()).is_none_or(|other| other.change != *change) {
                let message = format!("another change became revision {}", change.revision);
                return Err(ClientError::new(Code::InvalidArgument, message));
            }
            return Ok(revision.master_height);
        }
    }

    /// Waits without limit until every shard has a final block under the revision at `master_height`,
    /// or a later one. An owner admits payments by the old limits until it starts that block.
    pub async fn wait_for_revision(&self, master_height: u64) {
        let has_parents = |state: &MasterState| {
            (state.shards.iter()).all(|entry| entry.header.master_ref >= master_height)
        };
        let mut states = self.watch_states();
        let parents = states.wait_for_state(has_parents).await;
        let has_blocks = |state: &MasterState| {
            std::iter::zip(&state.shards, &parents.shards)
                .all(|(entry, parent)| entry.header.height > parent.header.height)
        };
        states.wait_for_state(has_blocks).await;
    }
}
