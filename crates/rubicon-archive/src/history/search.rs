//! Asks the replicas and the archive for one block, and decides when it is lost.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering},
    time::Duration,
};

use borsh::BorshDeserialize;
use futures::FutureExt;
use rubicon_engine::Application;
use rubicon_fetch::{Demand, FetchError};
use rubicon_types::{Genesis, Header, NodeId};

use super::{ARCHIVE_TIMEOUT, FAILURE_DELAY, History, RETRY_DELAY, peers::ReplicaSet};
use crate::{
    Result,
    legacy::IMPORT_EPOCH,
    protocol::{Answer, HistoryRequest, MASTER_WAIT},
};

/// The bounds on the estimate of what one message adds to an encoded block. A payout has about 10 KB.
const MIN_MESSAGE_BYTES: u64 = 100;
const MAX_MESSAGE_BYTES: u64 = 12_800;
/// The longest wait for a share of the download window.
const WINDOW_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a failing replica keeps data that all others lack from counting as lost.
const LOSS_TIMEOUT: Duration = Duration::from_secs(600);
/// The same for protocol version 1, which pruned without an archive, if skipping the block loses no
/// history: the archive has its trace, or the reader is an indexer, which fills its gaps later.
const V1_LOSS_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) fn create_size_estimates(genesis: &Genesis) -> Vec<AtomicU64> {
    Vec::from_iter((genesis.shards.iter()).map(|_| AtomicU64::new(MIN_MESSAGE_BYTES)))
}

/// One search of the replicas and the archive.
pub(super) struct Search<'a> {
    request: HistoryRequest,
    is_archived: &'a AtomicBool,
    is_v1: bool,
    /// That of the requested shard block.
    header: Option<&'a Header>,
}

/// The result of asking every replica once.
pub(crate) enum Round<T> {
    Found(T),
    /// No replica has the data.
    Lost {
        next_height: u64,
    },
    /// Some replicas lack the data, and the others failed or are behind.
    Pruned {
        next_height: u64,
    },
    /// The replicas that answered have not reached the data.
    Pending,
    /// No replica gave a valid answer.
    Failed,
}

impl<A: Application> History<A> {
    pub(super) fn create_master_search(&self, height: u64) -> Search<'_> {
        Search {
            request: HistoryRequest::MasterBlocks { height },
            is_archived: &self.0.is_master_archived,
            is_v1: self.is_v1_height(height),
            header: None,
        }
    }

    pub(super) fn create_shard_search<'a>(&'a self, header: &'a Header) -> Search<'a> {
        Search {
            request: HistoryRequest::Block {
                shard: header.shard,
                height: header.height,
                hash: header.hash(),
            },
            is_archived: &self.0.is_shard_archived[header.shard.index()],
            is_v1: header.epoch == IMPORT_EPOCH,
            header: Some(header),
        }
    }

    /// Returns the requested data, or if it is lost, the lowest height above it that a replica has.
    pub(super) async fn search_sources<R: BorshDeserialize, T, V, F>(
        &self,
        search: Search<'_>,
        list_replicas: impl Fn() -> ReplicaSet,
        verify: impl Fn(R) -> V,
        read_archive: impl Fn() -> F,
    ) -> Result<T, u64>
    where
        V: Future<Output = Result<T>>,
        F: Future<Output = Result<Option<T>>>,
    {
        let runtime = &self.0.runtime;
        let mut should_read_archive = search.is_archived.load(Ordering::Relaxed);
        let (value, is_archived) = loop {
            if should_read_archive
                && let Some(Ok(Some(value))) =
                    runtime.timeout(ARCHIVE_TIMEOUT, read_archive()).await
            {
                break (value, true);
            }
            match self.ask_replicas(&search, &list_replicas(), &verify).await {
                Round::Found(value) => break (value, false),
                Round::Lost { next_height } => {
                    break (
                        self.retry_archive(&read_archive).await.ok_or(next_height)?,
                        true,
                    );
                }
                Round::Pruned { .. } => match read_archive().await {
                    Ok(Some(value)) => break (value, true),
                    Ok(None) => self.0.peers.probe_replicas().await,
                    Err(error) => {
                        error.report_failure();
                        runtime.sleep(FAILURE_DELAY).await;
                    }
                },
                Round::Pending => should_read_archive = false,
                Round::Failed => should_read_archive = true,
            }
            runtime.sleep(RETRY_DELAY).await;
        };
        search.is_archived.store(is_archived, Ordering::Relaxed);
        Ok(value)
    }

    /// Asks each of `replicas` once, until one sends data that `verify` accepts.
    pub(super) async fn ask_replicas<R: BorshDeserialize, T, V: Future<Output = Result<T>>>(
        &self,
        search: &Search<'_>,
        replicas: &ReplicaSet,
        verify: impl Fn(R) -> V,
    ) -> Round<T> {
        let peers = &self.0.peers;
        let reservation = match search.header {
            Some(header) => {
                let message_count =
                    u64::from(header.external_count) + u64::from(header.internal_count);
                let byte_count = message_count
                    * self.0.message_bytes[header.shard.index()].load(Ordering::Relaxed);
                Some(
                    (peers
                        .fetcher
                        .reserve_bytes_within(byte_count, WINDOW_TIMEOUT))
                    .await,
                )
            }
            None => None,
        };
        let demand = (reservation.as_ref()).map_or(Demand::Upcoming(MASTER_WAIT), Demand::Bulk);
        let (lowest_height, is_pending) = (&AtomicU64::new(u64::MAX), &AtomicBool::new(false));
        let request = |peer| async move {
            match peers.send_request(peer, &search.request, demand).await {
                Some(Answer::Found(response)) => return Ok((peer, response)),
                Some(Answer::Absent { next_height }) => {
                    peers.record_success(peer);
                    lowest_height.fetch_min(next_height, Ordering::Relaxed);
                    return Err(FetchError::Absent);
                }
                Some(Answer::Pending) => is_pending.store(true, Ordering::Relaxed),
                Some(Answer::Oversized) | None => {}
            }
            peers.record_failure(peer);
            Err(FetchError::Failed)
        };
        let validate = |(peer, response): (NodeId, R)| {
            verify(response).map(move |result| {
                let result = result
                    .inspect(|_| peers.record_success(peer))
                    .inspect_err(|error| {
                        metrics::counter!("rubicon_history_invalid_responses_total").increment(1);
                        tracing::warn!(peer = peer.0, %error, "refused a replica's response");
                        peers.record_failure(peer);
                    });
                result.ok()
            })
        };
        let providers = replicas.nodes.clone();
        let result = (peers.fetcher).fetch_exhaustively(providers, demand, request, validate);
        let result = result.await;
        if let Some(header) = search.header {
            let estimate = &self.0.message_bytes[header.shard.index()];
            let bytes = match (&result, estimate.load(Ordering::Relaxed)) {
                (Err(missing), bytes) if missing.lacking.is_empty() => 2 * bytes,
                (_, bytes) => bytes / 2,
            };
            estimate.store(
                bytes.clamp(MIN_MESSAGE_BYTES, MAX_MESSAGE_BYTES),
                Ordering::Relaxed,
            );
        }
        let lacking = match result {
            Ok(value) => return Round::Found(value),
            Err(missing) => missing.lacking,
        };
        drop(reservation);
        let next_height = lowest_height.load(Ordering::Relaxed);
        let mut is_lost = peers.is_lost(replicas, &lacking, LOSS_TIMEOUT);
        if !is_lost && search.is_v1 && peers.is_lost(replicas, &lacking, V1_LOSS_TIMEOUT) {
            is_lost = !self.0.is_archiver;
            if !is_lost && let Some(header) = search.header {
                is_lost = matches!(self.reader().read_trace_entry(header).await, Ok(Some(_)));
            }
        }
        match () {
            () if is_lost => Round::Lost { next_height },
            () if !lacking.is_empty() => Round::Pruned { next_height },
            () if is_pending.load(Ordering::Relaxed) => Round::Pending,
            () => Round::Failed,
        }
    }
}
