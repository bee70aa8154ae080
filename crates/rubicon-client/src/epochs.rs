//! Follows epoch changes, each signed by the validators of the epoch before.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use rubicon_types::{ApprovedEpochStart, BaseConfig, EpochConfig, EpochError, decode};
use tokio::time::timeout;

use crate::{
    Client, ClientError, Code,
    evidence::{ProofError, Verifier},
    hedging::{call_any, call_for_evidence},
    proto::GetEpochStartsRequest,
    routing::fetch_state_proof,
    server::{Server, Stub},
};

/// How many collators show their newest block before a recovery is accepted from one server.
const MAX_COMPARED_SOURCES: usize = 8;
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(1);

impl Client {
    /// The configuration with which the newest verified epoch started.
    #[deprecated(
        note = "its fee, limits and money may be stale; use `get_revised_config` or `get_base_config`"
    )]
    pub fn get_config(&self) -> Arc<EpochConfig> {
        Arc::new(self.get_base_config().to_unrevised_config())
    }

    /// The members and fixed rules of the newest epoch that this client has verified. For the fee and
    /// the limits, see [`fetch_config`](Self::fetch_config).
    pub fn get_base_config(&self) -> &Arc<BaseConfig> {
        &self.verifier().finality().latest_epoch().config
    }

    /// Learns of later epochs and their collators from the server at `url`, which need not be trusted.
    /// It is for a direct client whose known collators may all have been replaced.
    pub async fn discover_collators(&self, url: &str) -> Result<(), ClientError> {
        self.routing().adopt_later_epoch(&Server::new(url)?).await
    }

    /// Compares the known epochs with those of a server, adds its later ones, and returns the number of its last.
    /// It fails with
    /// `FAILED_PRECONDITION` if they conflict, as after a second recovery from one backup.
    pub async fn compare_epochs(&self) -> Result<u32, ClientError> {
        let servers = self.list_master_sources();
        let mut first_epoch = self.genesis().config.epoch + 1;
        loop {
            let request = GetEpochStartsRequest { first_epoch };
            let response = call_any(&servers, |mut stub| async move {
                stub.get_epoch_starts(request).await
            });
            let starts: Vec<ApprovedEpochStart> =
                decode(&response.await?.starts).map_err(ClientError::from_response)?;
            (add_server_starts(&starts, self.verifier(), &servers).await).map_err(|error| {
                let message =
                    format!("the server's chain is not the one that was verified earlier: {error}");
                ClientError::new(Code::FailedPrecondition, message)
            })?;
            match starts.last().map(|approved| approved.start.config.epoch) {
                Some(epoch) if epoch >= first_epoch => first_epoch = epoch + 1,
                _ => return Ok(first_epoch - 1),
            }
        }
    }

    /// Changes whenever this client learns of an epoch start that may have dropped final blocks.
    pub(crate) fn get_restart_epoch(&self) -> u32 {
        self.verifier().finality().latest_restart_epoch().number()
    }

    /// Runs `verify`. If it needs an unknown epoch, fetches that epoch's start and runs it again.
    pub(crate) async fn verify_with<T>(
        &self,
        verify: impl Fn(&Verifier) -> Result<T, ProofError>,
    ) -> Result<T, ClientError> {
        let epoch = match verify(self.verifier()) {
            Err(ProofError::UnknownEpoch(epoch)) => epoch,
            outcome => return Ok(outcome?),
        };
        call_for_evidence(&self.list_master_sources(), |stub| async move {
            fetch_epoch_starts(stub, self.verifier(), &self.list_master_sources()).await?;
            match self.get_base_config().epoch >= epoch {
                true => Ok(()),
                false => Err(ClientError::new(
                    Code::Unavailable,
                    format!("no server has the start of epoch {epoch}"),
                )),
            }
        })
        .await?;
        Ok(verify(self.verifier())?)
    }
}

/// Adds the epochs that the server behind `stub` knows, and `verifier` does not.
pub(crate) async fn fetch_epoch_starts(
    mut stub: Stub,
    verifier: &Verifier,
    sources: &[Arc<Server>],
) -> Result<(), ClientError> {
    let finality = verifier.finality();
    loop {
        let first_epoch = finality.latest_epoch().number() + 1;
        let response = stub
            .get_epoch_starts(GetEpochStartsRequest { first_epoch })
            .await?;
        let starts: Vec<_> =
            decode(&response.get_ref().starts).map_err(ClientError::from_response)?;
        (add_server_starts(&starts, verifier, sources).await)
            .map_err(ClientError::from_response)?;
        if finality.latest_epoch().number() < first_epoch {
            return Ok(());
        }
    }
}

/// Adds the `starts` of one server. A Byzantine collator may hold that of a recovery drill, so before
/// each new recovery, `verifier` gets the newest blocks of `sources`, which refute such a one.
async fn add_server_starts(
    starts: &[ApprovedEpochStart],
    verifier: &Verifier,
    sources: &[Arc<Server>],
) -> Result<(), EpochError> {
    for approved in starts {
        if sources.len() > 1
            && approved.start.recovery.knowledge.is_some()
            && verifier.finality().is_signed_successor(approved)
        {
            let observe_state = async |source: &Arc<Server>| {
                let proof = fetch_state_proof(source).await?;
                (proof.summary().epoch < approved.start.config.epoch)
                    .then(|| verifier.verify_state(proof))
            };
            let calls = sources.iter().take(MAX_COMPARED_SOURCES).map(observe_state);
            let _ = timeout(COMPARISON_TIMEOUT, join_all(calls)).await;
        }
        verifier.add_received_starts(std::slice::from_ref(approved))?;
    }
    Ok(())
}
