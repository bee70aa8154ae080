//! Downloads a shard's current state from the replicas.

use std::{collections::BTreeSet, time::Duration};

use borsh::BorshDeserialize;
use futures::StreamExt;
use rubicon_engine::Application;
use rubicon_fetch::{
    Demand, FetchError, Fetcher,
    snapshot::{OfferVerdict, SnapshotDownload, SnapshotRequest, SnapshotSource},
};
use rubicon_network::Channel;
use rubicon_types::{Header, NodeId, decode, encode};

use super::History;
use crate::{
    Result,
    protocol::{Answer, HistoryRequest, HistoryResponse},
    snapshot_objects::SnapshotId,
};

/// How long a snapshot's master block may take, since a Byzantine replica can name a future one.
const FINALITY_TIMEOUT: Duration = Duration::from_secs(5);
/// Each further manifest comes from another replica.
const MAX_MANIFEST_COUNT: usize = 4;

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
    /// Copies a snapshot at or after the block with the final `header` to the archive's directory of
    /// `epoch`. Returns `None` if no replica serves one.
    pub(crate) async fn archive_snapshot(
        &self,
        epoch: u32,
        header: &Header,
    ) -> Result<Option<SnapshotId>> {
        let source = ReplicaStates {
            history: self,
            oldest: header,
        };
        let mut next_download = SnapshotDownload::open(&source, header.account_count).await;
        // A provider may drop its capture while the stored chunks are checked, so that is done once.
        let (mut intact_names, mut manifest_count) = (BTreeSet::new(), 0);
        while let Some(download) = next_download {
            let id = SnapshotId {
                epoch,
                shard: header.shard,
                height: download.manifest.header().height,
                master_height: download.master_height,
            };
            let read_chunks = |ids| {
                (download.stream_chunks(ids)).scan((), |(), chunk| {
                    std::future::ready(chunk.map(|(_, bytes)| bytes.into()))
                })
            };
            let write = (self.archive()).write_snapshot(
                id,
                &download.manifest,
                &mut intact_names,
                read_chunks,
            );
            let is_written = write.await?;
            manifest_count += 1;
            if is_written || manifest_count == MAX_MANIFEST_COUNT {
                download.finish();
                return Ok(is_written.then_some(id));
            }
            next_download = download.reopen().await;
        }
        Ok(None)
    }
}
