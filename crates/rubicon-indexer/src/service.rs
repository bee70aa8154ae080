//! The gRPC calls.

use std::{sync::Arc, time::Duration};

use futures::stream;
use rubicon_api::{
    ClientError, READ_TIMEOUT, parse_field,
    proto::{self, IndexerState, PaymentStatus, payment_locator::Hint, rubicon_server::Rubicon},
};
use rubicon_ledger::SignedPayment;
use rubicon_listener::{Limit, ReadAccess};
use rubicon_types::{Address, Hash, ShardId, encode};
use tokio::{
    sync::{Mutex, Semaphore},
    time::{Instant, timeout},
};
use tonic::{Code, Request, Response, Status, codegen::BoxStream};

use crate::{
    Indexer, IndexerError,
    error::Result,
    evidence::StatusQuery,
    export::{Export, read_master_bytes},
    reader::Reader,
    repair::count_cores,
    statement::MAX_PAGE_LENGTH,
    tip::Tip,
};

/// Reads that use a thread at the same time, so that readers cannot starve the follower.
const MAX_RUNNING_READS: usize = 8;
/// Exports that load a block at the same time. Each loads the source blocks of every shard.
const MIN_RUNNING_EXPORTS: usize = 2;
/// The other cores are left to the follower and the reads.
const CORES_PER_RUNNING_EXPORT: usize = 3;
const MAX_CALLS: usize = 1024;
const MAX_SUBSCRIPTIONS: usize = 4096;
const MAX_EXPORTS: usize = 128;
/// The longest time between two reads of a subscription.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the rate at which clients can make the indexer ask the archivers.
const ARCHIVER_STATUS_LIFETIME: Duration = Duration::from_millis(100);

type Reply<T> = Result<Response<T>, Status>;

pub(crate) struct Limits {
    running_reads: Arc<Semaphore>,
    running_exports: Semaphore,
    calls: Limit,
    subscriptions: Limit,
    exports: Limit,
    /// The last answers of the archivers, and when they arrived.
    archivers: Mutex<Option<(Instant, Vec<proto::ArchiverStatus>)>>,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            running_reads: Arc::new(Semaphore::new(MAX_RUNNING_READS)),
            running_exports: Semaphore::new(
                MIN_RUNNING_EXPORTS.max(count_cores() / CORES_PER_RUNNING_EXPORT),
            ),
            calls: Limit::new("reads", MAX_CALLS),
            subscriptions: Limit::new("subscriptions", MAX_SUBSCRIPTIONS),
            exports: Limit::new("exports", MAX_EXPORTS),
            archivers: Mutex::default(),
        }
    }
}

impl Indexer {
    /// Calls `read` with a reader and the current time, on a thread that may block.
    async fn run_read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&mut Reader<'_>, u64) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let permit = self.0.limits.running_reads.clone().acquire_owned().await;
        self.0.forks.check_chain()?;
        let now_ms = self.get_time_ms();
        let job = move |reader: &mut Reader<'_>| {
            let _permit = permit;
            if reader.database.is_dropped() {
                let message = "a recovery has dropped indexed blocks; the index is being rebuilt";
                return Err(IndexerError::new_request(Code::Unavailable, message));
            }
            read(reader, now_ms)
        };
        self.get_database().run_job(job).await
    }

    fn check_restart_epoch<T>(&self, request: &Request<T>) -> Result<(), Status> {
        rubicon_api::check_restart_epoch(request, self.0.history.verifier().iter_restart_epochs())
    }

    async fn read_page(&self, request: proto::GetStatementRequest) -> Result<proto::StatementPage> {
        let cursor_time_ms = self.wait_for_cursor(&request).await?;
        self.run_read(move |reader, now_ms| reader.read_statement(&request, now_ms, cursor_time_ms))
            .await
    }

    async fn read_trace(&self, request: proto::GetTraceRequest) -> Reply<proto::PaymentTrace> {
        let proto::GetTraceRequest { id, pending } = request;
        let id = Hash(parse_field("id", &id)?);
        if !pending.is_empty() {
            return self
                .answer_call(|reader, now_ms| {
                    Ok(mark_lag(
                        reader.trace_messages(pending)?,
                        reader.tip,
                        now_ms,
                    ))
                })
                .await;
        }
        self.answer_call(move |reader, now_ms| match reader.trace_payment(id)? {
            Some(trace) => Ok(mark_lag(trace, reader.tip, now_ms)),
            None if reader.has_gaps(None)? => {
                reader.tip.check_lag(now_ms)?;
                let message =
                    format!("payment {id} is not indexed, and part of the history is unavailable");
                Err(IndexerError::new_request(Code::OutOfRange, message))
            }
            None => Err(describe_absence(
                reader.tip,
                now_ms,
                &format!("payment {id}"),
            )),
        })
        .await
    }

    async fn describe_archivers(&self) -> Vec<proto::ArchiverStatus> {
        let mut cache = self.0.limits.archivers.lock().await;
        if let Some((received_at, statuses)) = &*cache
            && received_at.elapsed() < ARCHIVER_STATUS_LIFETIME
        {
            return statuses.clone();
        }
        let reports = self.0.history.fetch_archiver_reports().await.into_iter();
        let statuses = reports.map(|(name, report)| {
            let state = match &report {
                None => proto::ArchiverState::Unreachable,
                Some(report) if !report.is_ready => proto::ArchiverState::Failing,
                Some(_) => proto::ArchiverState::Ok,
            };
            let report = report.unwrap_or_default();
            proto::ArchiverStatus {
                name,
                state: state.into(),
                master_height: report.master_height,
                incomplete_height_count: report.incomplete_height_count,
            }
        });
        cache.insert((Instant::now(), statuses.collect())).1.clone()
    }

    async fn answer_call<T: Send + 'static>(
        &self,
        read: impl FnOnce(&mut Reader<'_>, u64) -> Result<T> + Send + 'static,
    ) -> Reply<T> {
        let _permit = self.0.limits.calls.acquire_permit()?;
        Ok(Response::new(self.run_read(read).await?))
    }
}

fn parse_status_query(tip: &Tip, request: proto::GetStatusRequest) -> Result<StatusQuery> {
    let locator = request.locator.unwrap_or_default();
    let (id, payment) = locator.parse(&tip.chain_id)?;
    let get_shard = |sender: Address| sender.shard(tip.shard_count);
    let shard = match &locator.hint {
        Some(Hint::Shard(index)) => Some(tip.parse_shard(*index)?),
        Some(Hint::Sender(bytes)) => Some(get_shard(Address(parse_field("sender", bytes)?))),
        _ => payment.as_ref().map(SignedPayment::sender).map(get_shard),
    };
    Ok(StatusQuery {
        id,
        payment,
        shard,
        include_evidence: request.include_evidence,
    })
}

/// A block above a lagging `tip` may have a related entry of `trace`.
fn mark_lag(mut trace: proto::PaymentTrace, tip: &Tip, now_ms: u64) -> proto::PaymentTrace {
    trace.may_lack_related_entries |= tip.check_lag(now_ms).is_err();
    trace
}

/// The error for something that no indexed block executed. It is `NOT_FOUND` only near the chain's end.
fn describe_absence(tip: &Tip, now_ms: u64, what: &str) -> IndexerError {
    let message = format!(
        "no block up to master height {} executed {what}",
        tip.get_master_height()
    );
    tip.check_lag(now_ms)
        .err()
        .unwrap_or_else(|| IndexerError::new_request(Code::NotFound, message))
}

/// The state of a `WatchAccount` stream.
struct AccountWatch {
    indexer: Indexer,
    shard: ShardId,
    request: proto::GetStatementRequest,
    sends_heartbeats: bool,
    /// The shard height of the last page, once there was nothing more.
    exhausted_height: Option<u64>,
    /// The lag and gaps of the last page.
    reported: Option<(bool, Vec<proto::HistoryGap>)>,
}

impl AccountWatch {
    /// Returns the first page at once, and later ones when they have entries, other gaps or another lag.
    async fn read_next_page(mut self) -> Result<Option<(proto::StatementPage, Self)>, Status> {
        loop {
            if let Some(height) = self.exhausted_height {
                let mut tips = self.indexer.get_database().tip.subscribe();
                let next_block = tips.wait_for(|tip| tip.shards[&self.shard].height > height);
                let _ = timeout(HEARTBEAT_INTERVAL, next_block).await;
            }
            let page = self.indexer.read_page(self.request.clone()).await?;
            self.request.cursor = page.next_cursor.clone();
            self.exhausted_height = (!page.has_more).then_some(page.height);
            let previous = self.reported.replace((page.is_lagging, page.gaps.clone()));
            if self.sends_heartbeats || !page.entries.is_empty() || previous != self.reported {
                return Ok(Some((page, self)));
            }
        }
    }
}

#[tonic::async_trait]
impl Rubicon for Indexer {
    async fn get_status(
        &self,
        request: Request<proto::GetStatusRequest>,
    ) -> Reply<proto::PaymentResult> {
        let (access, mut request) = (ReadAccess::authenticate_caller()?, request.into_inner());
        let is_evidence_requested = request.include_evidence;
        request.include_evidence |= !access.allows_all();
        self.answer_call(move |reader, now_ms| {
            let mut result = reader.get_status(&parse_status_query(reader.tip, request)?)?;
            (access.check_evidence(&result.evidence)).map_err(ClientError::from)?;
            if !is_evidence_requested {
                result.evidence.clear();
            }
            // Without a deciding block, a block above the tip may be that block.
            if matches!(
                result.status(),
                PaymentStatus::Unknown | PaymentStatus::Pruned
            ) && result.height == 0
            {
                reader.tip.check_lag(now_ms)?;
            }
            Ok(result)
        })
        .await
    }

    async fn get_settlement(
        &self,
        request: Request<proto::GetSettlementRequest>,
    ) -> Reply<proto::GetSettlementResponse> {
        self.answer_call(move |reader, now_ms| {
            let (shard, credits) = request
                .get_ref()
                .parse(reader.tip.shard_count)
                .map_err(ClientError::from)?;
            match reader.prove_settlement(shard, credits, now_ms)? {
                Some(evidence) => Ok(proto::GetSettlementResponse {
                    evidence: encode(&evidence).into(),
                }),
                None => Err(describe_absence(reader.tip, now_ms, "all of the credits")),
            }
        })
        .await
    }

    async fn get_trace(
        &self,
        request: Request<proto::GetTraceRequest>,
    ) -> Reply<proto::PaymentTrace> {
        self.check_restart_epoch(&request)?;
        let access = ReadAccess::authenticate_caller()?;
        let trace = self.read_trace(request.into_inner()).await?.into_inner();
        access.filter_trace(trace).map(Response::new)
    }

    async fn get_statement(
        &self,
        request: Request<proto::GetStatementRequest>,
    ) -> Reply<proto::StatementPage> {
        self.check_restart_epoch(&request)?;
        ReadAccess::authorize_account(&request.get_ref().address)?;
        let _permit = self.0.limits.calls.acquire_permit()?;
        Ok(Response::new(self.read_page(request.into_inner()).await?))
    }

    async fn watch_account(
        &self,
        request: Request<proto::WatchAccountRequest>,
    ) -> Reply<BoxStream<proto::StatementPage>> {
        self.check_restart_epoch(&request)?;
        let access = ReadAccess::authorize_account(&request.get_ref().address)?;
        let proto::WatchAccountRequest {
            address,
            cursor,
            send_heartbeats,
        } = request.into_inner();
        let shard_count = self.get_database().get_tip().shard_count;
        let watch = AccountWatch {
            indexer: self.clone(),
            shard: Address(parse_field("address", &address)?).shard(shard_count),
            request: proto::GetStatementRequest {
                address,
                cursor,
                limit: MAX_PAGE_LENGTH,
                ..Default::default()
            },
            sends_heartbeats: send_heartbeats,
            exhausted_height: None,
            reported: None,
        };
        let permit = self.0.limits.subscriptions.acquire_subscription()?;
        let pages = stream::try_unfold(watch, AccountWatch::read_next_page);
        Ok(Response::new(permit.attach(access.limit_stream(pages))))
    }

    async fn get_indexer_status(
        &self,
        _: Request<proto::GetIndexerStatusRequest>,
    ) -> Reply<proto::GetIndexerStatusResponse> {
        let _permit = self.0.limits.calls.acquire_permit()?;
        let archivers = self.describe_archivers().await;
        let (tip, now_ms) = (self.get_database().get_tip(), self.get_time_ms());
        let state = match (self.0.forks.check_chain(), tip.check_lag(now_ms)) {
            (Err(_), _) => IndexerState::Halted,
            (_, Err(_)) => IndexerState::Lagging,
            _ => IndexerState::Ok,
        };
        let indexers = vec![proto::IndexerStatus {
            url: String::new(),
            archivers,
            shards: tip.list_shards().0,
            state: state.into(),
            master_height: tip.get_master_height(),
            lag_ms: tip.compute_lag_ms(now_ms).unwrap_or(0),
        }];
        Ok(Response::new(proto::GetIndexerStatusResponse { indexers }))
    }

    async fn get_epoch_starts(
        &self,
        request: Request<proto::GetEpochStartsRequest>,
    ) -> Reply<proto::GetEpochStartsResponse> {
        let starts = (self.0.history.verifier()).list_start_page(request.get_ref().first_epoch);
        Ok(Response::new(proto::GetEpochStartsResponse {
            starts: encode(&starts).into(),
        }))
    }

    async fn watch_routing(
        &self,
        request: Request<proto::WatchRoutingRequest>,
    ) -> Reply<BoxStream<proto::MasterSummary>> {
        if !request.get_ref().proof_only {
            return Err(Status::unimplemented(
                "an indexer serves WatchRouting only with proof_only",
            ));
        }
        let permit = self.0.limits.calls.acquire_permit()?;
        self.0.forks.check_chain()?;
        let summary = (self.0.history.get_state_proof())
            .map(|proof| proto::MasterSummary::from_proof(proof.summary().height, Some(&proof)))
            .ok_or_else(|| Status::unavailable("the indexer has no master state yet"));
        Ok(Response::new(permit.attach(stream::iter([summary]))))
    }

    async fn get_master_block(
        &self,
        request: Request<proto::GetMasterBlockRequest>,
    ) -> Reply<proto::GetMasterBlockResponse> {
        let _permit = self.0.limits.exports.acquire_permit()?;
        self.0.forks.check_chain()?;
        let height = request.get_ref().height.unwrap_or(self.get_master_height());
        let block = read_master_bytes(&self.0.history, height).await?;
        Ok(Response::new(proto::GetMasterBlockResponse {
            height,
            block,
        }))
    }

    async fn export_blocks(
        &self,
        request: Request<proto::ExportBlocksRequest>,
    ) -> Reply<BoxStream<proto::ExportedBlock>> {
        let access = ReadAccess::authorize_export(request.get_ref().headers_only)?;
        let (request, tip) = (request.into_inner(), self.get_database().get_tip());
        let shard = tip.parse_shard(request.shard)?;
        let end_height = if request.follow {
            u64::MAX
        } else {
            tip.get_shard(shard)?.height
        };
        let to_height = request.to_height.unwrap_or(u64::MAX);
        if end_height < to_height {
            tip.check_lag(self.get_time_ms())?;
        }
        let heights = request.from_height.max(1)..=end_height.min(to_height);
        let export = Export::new(
            self.0.export_source.clone(),
            shard,
            heights,
            request.headers_only,
        );
        let permit = self.0.limits.exports.acquire_subscription()?;
        let state = (self.clone(), export);
        let blocks = stream::try_unfold(state, move |(indexer, mut export)| async move {
            let running = indexer.0.limits.running_exports.acquire().await;
            indexer.0.forks.check_chain()?;
            let block = timeout(READ_TIMEOUT, export.read_next_block(request.include_proof)).await;
            let block =
                block.map_err(|_| Status::unavailable("the archive did not answer in time"))??;
            drop(running);
            Ok(block.map(|block| (block, (indexer, export))))
        });
        Ok(Response::new(permit.attach(access.limit_stream(blocks))))
    }
}
