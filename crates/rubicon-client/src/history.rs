//! The calls that indexers answer, each sent to the indexers that have its shard.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use rubicon_api::response_budget::{charge_current_budget, get_current_budget};
use rubicon_ledger::MAX_FORWARD_HOPS;
use rubicon_types::{Address, ShardId, ShardSet};
use tokio::time::timeout;
use tonic::Code;

use crate::{
    Client, ClientError, Subscription,
    hedging::{call_any, call_for_best},
    parse_field,
    proto::{
        GetIndexerStatusRequest, GetStatementRequest, GetTraceRequest, IndexerStatus,
        PaymentLocator, PaymentTrace, PendingMessage, StatementPage, WatchAccountRequest,
        payment_locator::Hint,
    },
    server::{Backoff, SUBSCRIPTION_WINDOW_BYTES, Server},
    statement_text::describe_unindexed_period,
    subscription::Output,
};

/// An indexer that takes longer to describe itself is unreachable.
const INDEXER_STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// An indexer sends a heartbeat each second. A subscription reports lag after this much silence.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(5);

/// A set of shards, and the indexers that have exactly those.
type IndexerGroup = (ShardSet, Vec<Arc<Server>>);

impl Client {
    /// Each indexer with its shards. A gateway has every shard.
    fn iterate_indexers(
        &self,
    ) -> Result<impl Iterator<Item = (&Arc<Server>, ShardSet)>, ClientError> {
        let bitmaps = match self.is_direct() {
            true => self.chain_info().indexer_shards.as_slice(),
            false => &[],
        };
        let all = ShardSet::all(self.shard_count());
        let shards = bitmaps.iter().map(move |bitmap| ShardSet(bitmap & all.0));
        let servers = self.list_history_servers()?.iter();
        Ok(servers.zip(shards.chain(std::iter::repeat(all))))
    }

    /// The indexers that have `shard`. Fails with `UNIMPLEMENTED` if there is none.
    pub(crate) fn list_indexers(&self, shard: ShardId) -> Result<Vec<Arc<Server>>, ClientError> {
        let indexers = self.iterate_indexers()?;
        let servers: Vec<_> = indexers
            .filter(|(_, shards)| shards.contains(shard))
            .map(|(server, _)| server.clone())
            .collect();
        if servers.is_empty() {
            let message = format!("no indexer of this deployment has shard {shard}");
            return Err(ClientError::new(Code::Unimplemented, message));
        }
        Ok(servers)
    }

    /// The indexers, grouped by their shards. A search by payment id needs an answer from each group.
    pub(crate) fn list_indexer_groups(&self) -> Result<Vec<IndexerGroup>, ClientError> {
        let mut groups: Vec<IndexerGroup> = Vec::new();
        for (server, shards) in self.iterate_indexers()? {
            match groups.iter_mut().find(|group| group.0 == shards) {
                Some((_, servers)) => servers.push(server.clone()),
                None => groups.push((shards, vec![server.clone()])),
            }
        }
        Ok(groups)
    }

    fn create_history_request<T: Clone>(&self, message: &T) -> tonic::Request<T> {
        let epoch = self.verifier().finality().latest_restart_epoch();
        rubicon_api::create_history_request(message.clone(), epoch)
    }

    fn list_account_indexers(&self, address: &[u8]) -> Result<Vec<Arc<Server>>, ClientError> {
        self.list_indexers(Address(parse_field("address", address)?).shard(self.shard_count()))
    }

    /// Describes every indexer of the deployment.
    pub async fn get_indexer_statuses(&self) -> Result<Vec<IndexerStatus>, ClientError> {
        if !self.is_direct() {
            let response = call_any(self.list_history_servers()?, |mut stub| async move {
                stub.get_indexer_status(GetIndexerStatusRequest {}).await
            });
            return Ok(response.await?.indexers);
        }
        let mut calls = Vec::new();
        for (server, shards) in self.iterate_indexers().into_iter().flatten() {
            calls.push(ask_indexer_status(server, shards));
        }
        Ok(join_all(calls).await)
    }

    /// Follows a payment through every credit, forward and bounce, across indexers. Its `result`
    /// comes from [`get_status`](Self::get_status).
    pub async fn get_trace(&self, request: &GetTraceRequest) -> Result<PaymentTrace, ClientError> {
        let mut trace = self.fetch_trace(request).await?;
        let locator = PaymentLocator {
            id: request.id.clone(),
            hint: trace.result.map(|result| Hint::Shard(result.shard)),
        };
        trace.result = Some(self.get_status(&locator).await?);
        Ok(trace)
    }

    /// Like [`get_trace`](Self::get_trace), with the server's unverified `result`.
    pub(crate) async fn fetch_trace(
        &self,
        request: &GetTraceRequest,
    ) -> Result<PaymentTrace, ClientError> {
        let mut trace = self.find_trace(request).await?;
        if self.is_direct() {
            self.complete_trace(request, &mut trace).await?;
        }
        Ok(trace)
    }

    /// Returns the trace from an indexer that has the debit. It is `NOT_FOUND` only if every group says so.
    async fn find_trace(&self, request: &GetTraceRequest) -> Result<PaymentTrace, ClientError> {
        let groups = self.list_indexer_groups()?;
        let mut answers = FuturesUnordered::new();
        for (shards, servers) in &groups {
            answers.push(self.ask_trace(*shards, servers, request));
        }
        let mut errors = Vec::new();
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(trace) => return Ok(trace),
                Err(error) => errors.push(error),
            }
        }
        let error = errors
            .into_iter()
            .min_by_key(|error| error.code == Code::NotFound);
        Err(error.expect("there is at least one group"))
    }

    /// Follows each pending message on an indexer that has its shard.
    async fn complete_trace(
        &self,
        request: &GetTraceRequest,
        trace: &mut PaymentTrace,
    ) -> Result<(), ClientError> {
        let groups = self.list_indexer_groups()?;
        // A transfer causes a credit, its forwards and at most one bounce.
        for _ in 0..MAX_FORWARD_HOPS + 2 {
            let entry_count = trace.entries.len();
            for (shards, servers) in &groups {
                let is_in_group =
                    |message: &mut PendingMessage| self.is_addressed_to(message, *shards);
                let request = GetTraceRequest {
                    id: request.id.clone(),
                    pending: trace.pending.extract_if(.., is_in_group).collect(),
                };
                if !request.pending.is_empty() {
                    let part = self.ask_trace(*shards, servers, &request).await?;
                    trace.entries.extend(part.entries);
                    trace.pending.extend(part.pending);
                    trace.may_lack_related_entries |= part.may_lack_related_entries;
                    for entry in part.related_entries {
                        if !trace.related_entries.contains(&entry) {
                            trace.related_entries.push(entry);
                        }
                    }
                }
            }
            if trace.entries.len() == entry_count {
                break;
            }
        }
        trace
            .entries
            .sort_by_key(|entry| (entry.logical_time, entry.shard));
        // Only the indexer with the debit, which is the first entry, has every reference.
        if let Some((debit, others)) = trace.entries.split_first_mut() {
            for entry in others {
                entry.reference = debit.reference.clone();
            }
        }
        trace.is_complete = trace.pending.is_empty();
        Ok(())
    }

    /// Asks `servers`, which have `shards`, until one has every message to those shards, and every related entry.
    async fn ask_trace(
        &self,
        shards: ShardSet,
        servers: &[Arc<Server>],
        request: &GetTraceRequest,
    ) -> Result<PaymentTrace, ClientError> {
        call_for_best(
            servers,
            |mut stub| async move { stub.get_trace(self.create_history_request(request)).await },
            |trace| {
                let mut pending = trace.pending.iter();
                let is_incomplete = trace.may_lack_related_entries
                    || pending.any(|message| self.is_addressed_to(message, shards));
                is_incomplete.then_some(Reverse((trace.entries.len(), trace.related_entries.len())))
            },
        )
        .await
    }

    fn is_addressed_to(&self, message: &PendingMessage, shards: ShardSet) -> bool {
        parse_field("account", &message.account)
            .is_ok_and(|bytes| shards.contains(Address(bytes).shard(self.shard_count())))
    }

    /// Reads one page of an account's statement.
    pub async fn get_statement(
        &self,
        request: &GetStatementRequest,
    ) -> Result<StatementPage, ClientError> {
        let servers = self.list_account_indexers(&request.address)?;
        call_for_best(
            &servers,
            |mut stub| async move {
                stub.get_statement(self.create_history_request(request))
                    .await
            },
            |page| measure_page_deficit(page, request.to_time_ms),
        )
        .await
    }

    /// Streams an account's statement entries after `request.cursor`. A page without entries
    /// reports a change of `is_lagging` or `gaps`.
    pub fn watch_account(&self, mut request: WatchAccountRequest) -> Subscription<StatementPage> {
        let servers = self.list_account_indexers(&request.address);
        // A gateway watches the heartbeats itself.
        request.send_heartbeats = self.is_direct();
        let client = self.clone();
        Subscription::start(|output| async move {
            let (servers, mut backoff) = (servers?, Backoff::default());
            let mut watch = AccountWatch {
                client,
                request,
                output,
                last_page: None,
                has_alternative: servers.len() > 1,
            };
            for server in servers.iter().cycle() {
                let outcome = watch.forward_pages(server).await;
                let is_over_budget =
                    get_current_budget().is_some_and(|budget| budget.is_exceeded());
                match outcome {
                    Err(error) if is_over_budget || !error.is_retryable() => return Err(error),
                    _ => watch.report_lag().await,
                }
                backoff.wait().await;
            }
            Ok(())
        })
    }
}

async fn ask_indexer_status(server: &Server, shards: ShardSet) -> IndexerStatus {
    let mut stub = server.get_call_stub();
    let call = stub.get_indexer_status(GetIndexerStatusRequest {});
    let reported = match timeout(INDEXER_STATUS_TIMEOUT, call).await {
        Ok(Ok(response)) => response.into_inner().indexers.pop(),
        _ => None,
    };
    IndexerStatus {
        url: server.url.clone(),
        shards: shards.0,
        ..reported.unwrap_or_default()
    }
}

/// Orders incomplete pages: first by whether they reach `to_time_ms`, or else the present, then by their gaps.
fn measure_page_deficit(
    page: &StatementPage,
    to_time_ms: Option<u64>,
) -> Option<(bool, u64, Reverse<u64>)> {
    let is_behind = to_time_ms.map_or(page.is_lagging, |time_ms| {
        describe_unindexed_period(page.chain_time_ms, time_ms).is_some()
    });
    let missing_height_count = (page.gaps.iter())
        .map(|gap| {
            gap.last_master_height
                .saturating_add(1)
                .saturating_sub(gap.first_master_height)
        })
        .fold(0, u64::saturating_add);
    (is_behind || missing_height_count > 0).then_some((
        is_behind,
        missing_height_count,
        Reverse(page.height),
    ))
}

struct AccountWatch {
    client: Client,
    /// `cursor` follows the last delivered entry.
    request: WatchAccountRequest,
    output: Output<StatementPage>,
    /// The last received page, without its entries.
    last_page: Option<StatementPage>,
    /// Whether another indexer can replace one that lags.
    has_alternative: bool,
}

/// Why a `WatchAccount` call ended without an error.
enum CallEnd {
    ConsumerPaused,
    /// The server ended the stream, or lags and has an alternative.
    ServerExhausted,
}

impl AccountWatch {
    /// Reads from `server`, with no open call while the consumer is paused.
    async fn forward_pages(&mut self, server: &Server) -> Result<(), ClientError> {
        self.output.wait_for_capacity().await;
        while let CallEnd::ConsumerPaused = self.forward_call(server).await? {
            // This covers the unread page, which was charged on arrival only if it is large.
            charge_current_budget(SUBSCRIPTION_WINDOW_BYTES as usize)?;
            self.output.wait_for_capacity().await;
        }
        Ok(())
    }

    async fn forward_call(&mut self, server: &Server) -> Result<CallEnd, ClientError> {
        let silence_timeout = match self.request.send_heartbeats {
            true => HEARTBEAT_TIMEOUT,
            false => Duration::MAX,
        };
        let describe_silence = |_| ClientError::new(Code::Unavailable, "the indexer is silent");
        let mut stub = server.get_subscription_stub();
        let request = self.client.create_history_request(&self.request);
        let response = timeout(silence_timeout, stub.watch_account(request)).await;
        let mut pages = response.map_err(describe_silence)??.into_inner();
        while let Some(page) = timeout(silence_timeout, pages.message())
            .await
            .map_err(describe_silence)??
        {
            let is_exhausted = page.is_lagging && !page.has_more;
            self.forward_page(page).await;
            if is_exhausted && self.has_alternative {
                break;
            }
            if self.output.is_consumer_paused().await {
                return Ok(CallEnd::ConsumerPaused);
            }
        }
        Ok(CallEnd::ServerExhausted)
    }

    async fn forward_page(&mut self, mut page: StatementPage) {
        let entries = std::mem::take(&mut page.entries);
        let is_unchanged = (self.last_page.replace(page.clone()))
            .is_some_and(|last| (last.is_lagging, &last.gaps) == (page.is_lagging, &page.gaps));
        if !page.next_cursor.is_empty() {
            self.request.cursor = page.next_cursor.clone();
        }
        if !is_unchanged || !entries.is_empty() {
            self.output.send(StatementPage { entries, ..page }).await;
        }
    }

    async fn report_lag(&mut self) {
        let last_page = self.last_page.clone().unwrap_or_default();
        let page = StatementPage {
            next_cursor: self.request.cursor.clone(),
            opening_balance: last_page.closing_balance,
            is_lagging: true,
            ..last_page
        };
        self.forward_page(page).await;
    }
}
