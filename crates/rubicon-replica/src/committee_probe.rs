//! Finds out whether a quorum of a shard's committee is running.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use rubicon_fetch::REQUEST_TIMEOUT;
use rubicon_network::Channel;
use rubicon_types::{NodeId, ShardId, compute_quorum, encode};

use crate::{process::Process, protocol::Request};

/// Twice the longest supported round trip.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Returns `true` once a quorum of the validators of `verifiers` has answered an empty request, and
/// otherwise `false` after [`REQUEST_TIMEOUT`].
pub(crate) async fn probe_committee(
    process: &Process,
    shard: ShardId,
    verifiers: &BTreeMap<NodeId, u16>,
) -> bool {
    let hashes = Vec::new();
    let request = Bytes::from(encode(&Request::Batches { shard, hashes }));
    let probe_verifier = async |verifier, validator| {
        let send_request = || {
            (process.network).request(
                verifier,
                Channel::ShardData,
                request.clone(),
                RESPONSE_TIMEOUT,
            )
        };
        while send_request().await.is_err() {
            process.runtime.sleep(RETRY_INTERVAL).await;
        }
        validator
    };
    let mut probes = FuturesUnordered::new();
    for (&verifier, &validator) in verifiers {
        probes.push(probe_verifier(verifier, validator));
    }
    let quorum = compute_quorum(BTreeSet::from_iter(verifiers.values()).len());
    let wait_for_quorum = async {
        let mut validators = BTreeSet::new();
        while validators.len() < quorum
            && let Some(validator) = probes.next().await
        {
            validators.insert(validator);
        }
    };
    (process
        .runtime
        .timeout(REQUEST_TIMEOUT, wait_for_quorum)
        .await)
        .is_some()
}
