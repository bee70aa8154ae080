//! Downloads a shard's current state from the replicas.

use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures::StreamExt;
use rubicon_engine::Application;
use rubicon_fetch::{
    Demand, FetchError, Fetcher,
    snapshot::{OfferVerdict, SnapshotDownload, SnapshotRequest, SnapshotSource},
};
use rubicon_network::Channel;
use rubicon_types::{Header, NodeId, decode, encode};

use super::History;
use crate::protocol::{Answer, HistoryRequest, HistoryResponse};

/// How long a snapshot's master block may take, since a Byzantine replica can name a future one.
const FINALITY_TIMEOUT: Duration = Duration::from_secs(5);
/// Each further manifest comes from another replica.
const MAX_MANIFEST_COUNT: usize = 4;

/// A verified snapshot of a final state.
pub(crate) struct FetchedSnapshot {
    pub height: u64,
    pub master_height: u64,
    pub bytes: Bytes,
}

/// The replicas' states at or after the block with the final header `oldest`.
pub(crate) struct ReplicaStates<'a, A> {
    pub history: &'a History<A>,
    pub oldest: &'a Header,
}

impl<A: Application> SnapshotSource for ReplicaStates<'_, A> {
    type Application = A;

    fn get_fetcher(&self) -> &Fetcher {
        &self.history.0.peers.fetcher
    }

    fn list_providers(&self) -> Vec<NodeId> {
        (self.history.0.peers.list_shard_replicas(self.oldest.shard)).nodes
    }

    async fn send_request<T: BorshDeserialize + Send>(
        &self,
        peer: NodeId,
        request: SnapshotRequest,
        demand: Demand<'_>,
    ) -> Result<T, FetchError> {
        let shard = self.oldest.shard;
        let payload = encode(&HistoryRequest::Snapshot { shard, request }).into();
        let response = (self.get_fetcher()).send_request(peer, Channel::History, payload, demand);
        match (response.await).map(|bytes| decode::<HistoryResponse<T>>(&bytes)) {
            Ok(Ok((_, Answer::Found(value)))) => Ok(value),
            Ok(Ok((_, Answer::Absent { .. }))) => Err(FetchError::Absent),
            _ => Err(FetchError::Failed),
        }
    }

    async fn review_offer(&self, header: &Header, master_height: u64) -> OfferVerdict {
        if header.shard != self.oldest.shard || header.height < self.oldest.height {
            return OfferVerdict::Useless;
        }
        let wait = self.history.wait_for_master_block(master_height);
        match self.history.0.runtime.timeout(FINALITY_TIMEOUT, wait).await {
            Some(Some(block)) if block.headers.contains(header) => OfferVerdict::Current,
            _ => OfferVerdict::NotFinal,
        }
    }
}

impl<A: Application> History<A> {
    /// A snapshot at or after the block with the final `header`.
    pub(crate) async fn fetch_snapshot(&self, header: &Header) -> Option<FetchedSnapshot> {
        let source = ReplicaStates {
            history: self,
            oldest: header,
        };
        let mut download = SnapshotDownload::open(&source, header.account_count).await?;
        for _ in 0..MAX_MANIFEST_COUNT {
            if let Some(bytes) = collect_chunks(&download).await {
                let (height, master_height) =
                    (download.manifest.header().height, download.master_height);
                download.finish();
                return Some(FetchedSnapshot {
                    height,
                    master_height,
                    bytes,
                });
            }
            download = download.reopen().await?;
        }
        None
    }
}

/// Returns the encoding of [`rubicon_engine::StateSnapshot::write_to`].
async fn collect_chunks(download: &SnapshotDownload<'_, impl SnapshotSource>) -> Option<Bytes> {
    let mut bytes = download.manifest.encode();
    let mut chunks = download.stream_chunks(download.manifest.list_chunks().collect());
    while let Some(chunk) = chunks.next().await {
        let (_, chunk) = chunk?;
        bytes.extend((chunk.len() as u64).to_le_bytes());
        bytes.extend(chunk);
    }
    Some(bytes.into())
}
