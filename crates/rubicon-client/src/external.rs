//! Submits the messages of an application other than payments.

use std::time::Duration;

use bytes::Bytes;
use rubicon_types::{Address, Hash, OutcomeLeaf, decode};
use tokio::time::sleep;

use crate::{
    ClaimedBlock, Client, ClientError, Code, ProofError, Verifier,
    evidence::Evidence,
    hedging::repeat_attempts,
    proto::{PaymentResult, PaymentStatus, SubmitRequest, SubmitResponse},
};

/// A signed message of any application.
#[derive(Clone, Debug)]
pub struct EncodedExternal {
    /// Its id, as the application's executor computes it.
    pub id: Hash,
    /// The account on which it runs.
    pub sender: Address,
    /// Its sequence number.
    pub sequence: u64,
    /// Its encoding.
    pub bytes: Bytes,
}

/// The execution in which an external used its sequence number. It never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProvedOutcome {
    /// The application's outcome code, and the fee.
    pub leaf: OutcomeLeaf,
    /// The final block that has `leaf`.
    pub block: ClaimedBlock,
}

impl Client {
    /// Submits `external` to its shard's owner, and resends it across failures and temporary
    /// refusals until its outcome is proved or [`READ_TIMEOUT`](crate::READ_TIMEOUT) has passed.
    ///
    /// # Errors
    ///
    /// `ALREADY_EXISTS` is proved: another external used the sequence number. No other error decides
    /// anything, and the same bytes may safely be submitted again.
    pub async fn submit_external(
        &self,
        external: &EncodedExternal,
    ) -> Result<ProvedOutcome, ClientError> {
        let servers = self.list_shard_servers(external.sender.shard(self.shard_count()));
        let proved = repeat_attempts(&servers, || self.prove_external(external)).await?;
        if proved.leaf.id != external.id {
            let message = format!(
                "sequence {} of {} was used by {}",
                external.sequence, external.sender, proved.leaf.id
            );
            return Err(ClientError::new(Code::AlreadyExists, message));
        }
        Ok(proved)
    }

    /// Submits `external` once, and returns the leaf that used its sequence number.
    async fn prove_external(
        &self,
        external: &EncodedExternal,
    ) -> Result<ProvedOutcome, ClientError> {
        // The code of a server's error is unproved.
        let response = (self.send_external(external).await)
            .map_err(|error| ClientError::new(Code::Unavailable, error.message))?;
        let find_leaf =
            |verifier: &Verifier| find_deciding_leaf(verifier, &response.evidence, external);
        if let Ok(Some(proved)) = self.verify_with(find_leaf).await {
            return Ok(proved);
        }
        self.verifier().check_fork()?;
        let result = response.results.into_iter().next().unwrap_or_default();
        sleep(Duration::from_millis(result.retry_after_ms.into())).await;
        Err(describe_unproved(&result))
    }

    async fn send_external(
        &self,
        external: &EncodedExternal,
    ) -> Result<SubmitResponse, ClientError> {
        let shard = external.sender.shard(self.shard_count());
        let request = SubmitRequest {
            chain_id: Bytes::copy_from_slice(&self.chain_id().0),
            shard: Some(shard.0.into()),
            payments: vec![external.bytes.clone()],
            include_evidence: true,
            ..SubmitRequest::default()
        };
        let route = self.resolve_route(shard).await;
        let mut stub = route.server.get_call_stub();
        let call = async {
            stub.submit(tokio_stream::once(request))
                .await?
                .into_inner()
                .message()
                .await
        };
        let response = tokio::select! {
            response = call => response?,
            () = self.wait_for_route_change(&route) => None,
        };
        response.ok_or_else(|| ClientError::new(Code::Unavailable, "the owner sent no result"))
    }
}

fn find_deciding_leaf(
    verifier: &Verifier,
    evidence: &[u8],
    external: &EncodedExternal,
) -> Result<Option<ProvedOutcome>, ProofError> {
    let has_used_sequence = |leaf: &OutcomeLeaf| {
        leaf.sender == external.sender
            && (leaf.first_sequence..leaf.next_sequence).contains(&external.sequence)
    };
    for outcomes in decode::<Evidence>(evidence)?.outcomes {
        let block = verifier.verify_leaves(&outcomes)?;
        let mut leaves = outcomes.leaves.into_iter().map(|(_, leaf)| leaf);
        if let Some(leaf) = leaves.find(has_used_sequence) {
            return Ok(Some(ProvedOutcome { leaf, block }));
        }
    }
    Ok(None)
}

fn describe_unproved(result: &PaymentResult) -> ClientError {
    let code = match result.status() {
        PaymentStatus::Refused if !result.is_retryable_refusal() => Code::InvalidArgument,
        PaymentStatus::Expired | PaymentStatus::Pruned => Code::OutOfRange,
        _ => Code::Unavailable,
    };
    let (status, reason) = (result.status().to_name(), result.reason().to_name());
    ClientError::new(
        code,
        format!("the owner reports the status {status}, with the reason {reason}"),
    )
}
