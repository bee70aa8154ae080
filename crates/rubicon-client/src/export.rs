//! Exports a shard's final blocks without gaps or repeats, from whichever server has them.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use rubicon_api::response_budget::{charge_current_budget, get_current_budget};
use rubicon_ledger::{verify_external_groups, verify_trace};
use rubicon_master::MasterState;
use rubicon_types::{Hash, Header, ShardId, TICK_MS, decode, encode};
use tokio::time::{Instant, timeout};
use tonic::Code;

use crate::{
    Client, ClientError, READ_TIMEOUT, Subscription,
    evidence::{HeaderEvidence, SliceEvidence},
    get_unix_time_ms,
    legacy::OldTrace,
    proto::{ExportBlocksRequest, ExportedBlock, FinalHeader, MAX_RESPONSE_BYTES},
    routing::wait_for_value,
    server::{Backoff, STREAM_WINDOW_BYTES, Server},
    statement_text::format_time,
    subscription::Output,
};

/// How long a final block may take to arrive before another collator is asked. It doubles after
/// each stall and shrinks again with each block, so that large blocks cannot cause a livelock.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(24);
/// How long every server may fail before an export with `follow` does.
const FOLLOW_TIMEOUT: Duration = Duration::from_secs(60);
/// How far a collator that never stalls, but is slower than the chain, may fall behind in all.
const MAX_ACCUMULATED_DELAY: Duration = Duration::from_secs(5);
/// After this many blocks from a shard's owner, the follower tries a standby again.
const MAX_BLOCKS_FROM_OWNER: u64 = 100;
/// How long a [`FallbackServer`] is asked first.
const FALLBACK_DURATION: Duration = Duration::from_secs(60);
/// An older master state does not show where a shard ends.
const MAX_STATE_AGE: Duration = Duration::from_secs(5);
/// The source blocks that one export reads at the same time.
const MAX_CONCURRENT_SOURCES: usize = 4;
/// The limit on the size of a block's `source_slices`.
const MAX_SOURCE_SLICE_BYTES: usize = 16 << 20;

/// What an export checks. Each includes those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Verification {
    ParentHash,
    Block,
    /// Before protocol version 3, only their source blocks prove a block's credits.
    Credits,
}

/// The server that last exported blocks of a shard after its first standby had failed to.
///
/// A feed makes one export per block. Otherwise each would wait again for a silent standby, or until both
/// collators have searched their peers for a pruned block, and the feed would be slower than the chain.
#[derive(Debug, Default)]
pub(crate) struct FallbackServer(Mutex<Option<(Arc<Server>, Instant)>>);

impl FallbackServer {
    fn lock_entry(&self) -> MutexGuard<'_, Option<(Arc<Server>, Instant)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn get_server(&self) -> Option<Arc<Server>> {
        let (server, start_time) = self.lock_entry().clone()?;
        (start_time.elapsed() < FALLBACK_DURATION).then_some(server)
    }
}

impl Client {
    /// Streams a shard's final blocks in height order, from a standby where possible. Each header
    /// is proved final, and each trace is checked against it by [`verify_trace`].
    ///
    /// It fails with `OUT_OF_RANGE` if the next block is pruned and no indexer serves it, or if a
    /// recovery has dropped a delivered block. It fails with `UNAVAILABLE` once every server has
    /// failed for [`READ_TIMEOUT`], or for 60 s with `request.follow`.
    pub fn export_blocks(&self, request: ExportBlocksRequest) -> Subscription<ExportedBlock> {
        self.export_blocks_with_window(request, STREAM_WINDOW_BYTES)
    }

    /// Like [`export_blocks`](Self::export_blocks), but the server may send only `window_bytes` ahead.
    pub fn export_blocks_with_window(
        &self,
        request: ExportBlocksRequest,
        window_bytes: u32,
    ) -> Subscription<ExportedBlock> {
        self.start_export(request, window_bytes, Verification::Credits, None)
    }

    /// Like [`export_blocks`](Self::export_blocks), but checks only that each header names the
    /// previous one. It is for an audit that replays every block, or another application's chain.
    pub fn export_unverified_blocks(
        &self,
        request: ExportBlocksRequest,
    ) -> Subscription<ExportedBlock> {
        self.start_export(request, STREAM_WINDOW_BYTES, Verification::ParentHash, None)
    }

    /// The last height of an export without `follow`: `to_height`, or the shard's newest if that is lower.
    ///
    /// Unless `to_height` is known to be final, it needs a master state that is at most 5 s old, and
    /// fails with `UNAVAILABLE` if none arrives within [`READ_TIMEOUT`]. Only a state that arrives during
    /// the call lowers `to_height`.
    pub async fn resolve_export_end(
        &self,
        shard: ShardId,
        to_height: Option<u64>,
    ) -> Result<u64, ClientError> {
        let mut states = self.watch_states();
        let known_state = self.get_state().await?;
        // The caller may know a block that became final after `known_state`.
        let min_master_height = known_state.height + u64::from(to_height.is_some());
        let to_height = to_height.unwrap_or(u64::MAX);
        let get_height = |state: &MasterState| state.shards[shard.index()].header.height;
        let is_sufficient = |state: &MasterState| {
            let age = Duration::from_millis(get_unix_time_ms().abs_diff(state.time_ms));
            // A chain that is seen to advance is current even if the wall clock is wrong.
            let sample = self.routing().get_time_sample();
            let is_current = age <= MAX_STATE_AGE
                || sample.is_some_and(|sample| sample.get_age() <= MAX_STATE_AGE);
            get_height(state) >= to_height || (is_current && state.height >= min_master_height)
        };
        match timeout(READ_TIMEOUT, states.wait_for_state(is_sufficient)).await {
            Ok(state) => Ok(get_height(&state).min(to_height)),
            Err(_) => {
                let height = get_height(&known_state);
                let message = format!(
                    "shard {shard} may have blocks above height {height}: the newest known master \
                     block has the time {}. The chain has stopped, or the servers are cut off from it. \
                     To export the known blocks, pass --to {height}, or set that height in the API",
                    format_time(known_state.time_ms)
                );
                Err(ClientError::new(Code::Unavailable, message))
            }
        }
    }

    fn start_export(
        &self,
        request: ExportBlocksRequest,
        window_bytes: u32,
        verification: Verification,
        source_server: Option<Arc<Server>>,
    ) -> Subscription<ExportedBlock> {
        let client = self.clone();
        Subscription::start(|output| async move {
            let follower = BlockFollower {
                shard: client.parse_shard(request.shard)?,
                client,
                request,
                verification,
                source_server,
                output,
                window_bytes,
                previous_hash: None,
                fatal_error: None,
                stall_timeout: MIN_STALL_TIMEOUT,
            };
            follower.run().await
        })
    }
}

struct BlockFollower {
    client: Client,
    shard: ShardId,
    /// `from_height` is the next block to deliver.
    request: ExportBlocksRequest,
    verification: Verification,
    /// Set for the source block of another export's credits. That export's server is asked first, because
    /// the collators have usually pruned such a block, and look for it elsewhere before they say so.
    source_server: Option<Arc<Server>>,
    output: Output<ExportedBlock>,
    window_bytes: u32,
    /// The hash of the last delivered header.
    previous_hash: Option<Hash>,
    /// Ends the export, since another server would not help.
    fatal_error: Option<ClientError>,
    stall_timeout: Duration,
}

impl BlockFollower {
    async fn run(mut self) -> Result<(), ClientError> {
        self.request.from_height = self.request.from_height.max(1);
        let (mut failure_timeout, mut fallback_server) = (FOLLOW_TIMEOUT, None);
        if !self.request.follow {
            let end = self
                .client
                .resolve_export_end(self.shard, self.request.to_height);
            self.request.to_height = Some(end.await?);
            // A collator or indexer may not have that height yet. A gateway has reported it, and
            // would retry for `FOLLOW_TIMEOUT` with `follow`.
            (self.request.follow, failure_timeout) = (self.client.is_direct(), READ_TIMEOUT);
            fallback_server = self.client.get_fallback_server(self.shard).get_server();
        }
        if let Some(server) = self.source_server.clone().or(fallback_server)
            && !self.is_complete()
        {
            let _ = self.read_from_server(&server, MAX_BLOCKS_FROM_OWNER).await;
        }
        let (mut backoff, mut failure_duration) = (Backoff::default(), Duration::ZERO);
        while !self.is_complete() {
            self.output.wait_for_capacity().await;
            let (start_height, start_time) = (self.request.from_height, Instant::now());
            let outcome = self.read_from_any_server().await;
            if self.request.from_height > start_height {
                (backoff, failure_duration) = (Backoff::default(), Duration::ZERO);
            } else if let Err(error) = outcome {
                backoff.wait().await;
                // The cap leaves out a long wait for a stopped chain.
                failure_duration += start_time.elapsed().min(MAX_STALL_TIMEOUT);
                if !error.is_retryable() || failure_duration > failure_timeout {
                    return Err(error);
                }
            }
        }
        self.fatal_error.map_or(Ok(()), Err)
    }

    fn is_complete(&self) -> bool {
        self.fatal_error.is_some()
            || (self.request.to_height).is_some_and(|height| self.request.from_height > height)
    }

    /// Tries the standbys, then the owner, then the indexers. The error lists every server's, and
    /// is retryable if any of them is.
    async fn read_from_any_server(&mut self) -> Result<(), ClientError> {
        let mut servers = self.client.list_shard_servers(self.shard);
        servers.reverse();
        let owner_index = servers.len() - 1;
        if self.client.is_direct() {
            servers.extend(self.client.list_indexers(self.shard).unwrap_or_default());
        }
        let (mut errors, start_height) = (Vec::new(), self.request.from_height);
        for (index, server) in servers.iter().enumerate() {
            if index > owner_index && self.request.from_height > start_height {
                return Ok(());
            }
            let max_block_count = match index == owner_index && index > 0 {
                true => MAX_BLOCKS_FROM_OWNER,
                false => u64::MAX,
            };
            let Err(error) = self.read_from_server(server, max_block_count).await else {
                *self.client.get_fallback_server(self.shard).lock_entry() =
                    (index > 0).then(|| (server.clone(), Instant::now()));
                return Ok(());
            };
            tracing::debug!(shard = %self.shard, url = server.url, %error, "export stream failed");
            errors.push(error);
            // A gateway passes a refusal on to its client: its own at once, and a collator's once no
            // other collator serves the export. Retrying would only add load.
            let has_no_collator = index == owner_index && self.request.from_height == start_height;
            if get_current_budget().is_some_and(|budget| budget.is_exceeded() || has_no_collator)
                && let Some(index) =
                    (errors.iter()).rposition(|error| error.code == Code::ResourceExhausted)
            {
                self.fatal_error = Some(errors.swap_remove(index));
                return Ok(());
            }
        }
        let reasons = std::iter::zip(&servers, &errors)
            .map(|(server, error)| format!("{}: {error}", server.url));
        let message = format!(
            "cannot export block {} of shard {} ({})",
            self.request.from_height,
            self.shard,
            Vec::from_iter(reasons).join("; ")
        );
        let error = errors.iter().min_by_key(|error| !error.is_retryable());
        Err(ClientError::new(
            error.expect("a shard has a server").code,
            message,
        ))
    }

    async fn read_from_server(
        &mut self,
        server: &Arc<Server>,
        max_block_count: u64,
    ) -> Result<(), ClientError> {
        let mut stub = match self.request.to_height == Some(self.request.from_height) {
            // A connection per block would use up the local ports.
            true => server.get_stream_stub(),
            false => server.open_stub_with_window(self.window_bytes),
        };
        let request = ExportBlocksRequest {
            include_proof: self.request.include_proof || self.verification >= Verification::Block,
            include_source_slices: self.verification == Verification::Credits,
            ..self.request
        };
        let call = async {
            let response = stub.export_blocks(request).await;
            response.map(tonic::Response::into_inner)
        };
        let mut blocks = std::pin::pin!(stream::once(call).try_flatten());
        let describe = |problem: &str| ClientError::new(Code::Unavailable, problem);
        let mut accumulated_delay = Duration::ZERO;
        for _ in 0..max_block_count {
            if self.is_complete() {
                break;
            }
            if accumulated_delay > MAX_ACCUMULATED_DELAY {
                return Err(describe("the blocks arrive slower than the chain grows"));
            }
            if self.output.is_consumer_paused().await {
                break;
            }
            let height = self.request.from_height;
            let wait_start = self.is_known_final(height).then(Instant::now);
            let block = tokio::select! {
                biased;
                block = blocks.try_next() => block?.filter(|block| block.height == height),
                () = self.wait_for_stall(height) => {
                    self.stall_timeout = (self.stall_timeout * 2).min(MAX_STALL_TIMEOUT);
                    return Err(describe("the block is final but did not arrive"));
                }
            };
            let block = block.ok_or_else(|| describe("the block is missing from the stream"))?;
            self.stall_timeout = (self.stall_timeout * 7 / 8).max(MIN_STALL_TIMEOUT);
            let delay = wait_start.map_or(Duration::ZERO, |start| start.elapsed());
            accumulated_delay =
                (accumulated_delay + delay).saturating_sub(Duration::from_millis(TICK_MS));
            self.deliver_block(server, block).await?;
        }
        Ok(())
    }

    /// Checks `block` and passes it on. It fails if the server is at fault, and sets `fatal_error`
    /// if no server could help.
    async fn deliver_block(
        &mut self,
        server: &Arc<Server>,
        mut block: ExportedBlock,
    ) -> Result<(), ClientError> {
        let header: Header = decode(&block.header).map_err(ClientError::from_response)?;
        if (header.shard, header.height) != (self.shard, block.height) {
            return Err(ClientError::from_response(format!(
                "the header is that of block {} of shard {}",
                header.height, header.shard
            )));
        }
        block.shard = self.request.shard;
        if self.verification >= Verification::Block {
            self.verify_block(server, &mut block).await?;
        }
        let previous_hash = self.previous_hash.replace(header.hash());
        if previous_hash.is_some_and(|hash| hash != header.parent_hash) {
            let message = format!(
                "block {} of shard {}, in epoch {}, is not the child of the last exported block: \
                 a recovery has dropped exported blocks. Export again from a height that it kept",
                header.height, header.shard, header.epoch
            );
            self.fatal_error = Some(ClientError::new(Code::OutOfRange, message));
            return Ok(());
        }
        if !self.request.include_proof {
            block.master_proof.clear();
        }
        self.output.send(block).await;
        self.request.from_height += 1;
        Ok(())
    }

    /// Sets `master_height` and `source_slices` of `block` to verified values.
    async fn verify_block(
        &self,
        server: &Arc<Server>,
        block: &mut ExportedBlock,
    ) -> Result<(), ClientError> {
        let evidence = decode_header_evidence(block)?;
        let client = &self.client;
        let proved = (client.verify_with(|verifier| verifier.verify_header(&evidence))).await?;
        block.master_height = proved.master_height;
        let mut sent_slices = BTreeMap::new();
        for bytes in std::mem::take(&mut block.source_slices) {
            let source: SliceEvidence = decode(&bytes).map_err(ClientError::from_response)?;
            let header = &source.block.header;
            sent_slices.insert((header.shard, header.height), source);
        }
        if self.request.headers_only && block.trace.is_empty() {
            return Ok(());
        }
        let old_trace = (self.verify_trace(block.trace.clone(), evidence.header)).await?;
        let Some(trace) = old_trace.filter(|_| self.verification >= Verification::Credits) else {
            return Ok(());
        };
        let mut slices = stream::iter(trace.list_sources())
            .map(|source| self.verify_credits(server, source, &trace, sent_slices.remove(&source)))
            .buffered(MAX_CONCURRENT_SOURCES);
        let mut byte_count = block.trace.len();
        let max_bytes = (byte_count + MAX_SOURCE_SLICE_BYTES).min(MAX_RESPONSE_BYTES / 2);
        while let Some(slice) = slices.try_next().await? {
            let bytes = self.request.include_source_slices.then(|| encode(&slice));
            if let Some(bytes) = bytes.filter(|bytes| byte_count + bytes.len() <= max_bytes) {
                byte_count += bytes.len();
                charge_current_budget(byte_count)?;
                block.source_slices.push(bytes.into());
            }
        }
        Ok(())
    }

    /// Checks `trace` against the final `header`, and returns it if it has an old format.
    async fn verify_trace(
        &self,
        trace: Bytes,
        header: Header,
    ) -> Result<Option<OldTrace>, ClientError> {
        let verifier = self.client.verifier().clone();
        let verify = move || {
            if header.format.is_old() {
                return OldTrace::verify(&verifier, &header, trace).map(Some);
            }
            let genesis = &verifier.genesis;
            let verified = verify_trace(trace, &header, &verifier.chain_id, genesis.shard_count())?;
            verify_external_groups(&verified.trace, &verified.payments, &genesis.config)
                .map(|()| None)
        };
        (tokio::task::spawn_blocking(verify).await)
            .map_err(ClientError::from_response)?
            .map_err(ClientError::from_response)
    }

    /// Returns the evidence that the block at `height` of `shard` emitted its credits in `trace`. Without a
    /// `sent_slice`, it reads that block.
    async fn verify_credits(
        &self,
        server: &Arc<Server>,
        (shard, height): (ShardId, u64),
        trace: &OldTrace,
        sent_slice: Option<SliceEvidence>,
    ) -> Result<SliceEvidence, ClientError> {
        let evidence = match sent_slice {
            None => self.fetch_source_slice(server, shard, height).await?,
            sent_slice => sent_slice,
        };
        if let Some(evidence) = evidence {
            (self
                .client
                .verify_with(|verifier| verifier.verify_header(&evidence.block)))
            .await?;
            if trace.matches_source((shard, height), &evidence) {
                return Ok(evidence);
            }
        }
        Err(ClientError::from_response(format!(
            "a credit differs from what block {height} of shard {shard} emitted"
        )))
    }

    /// Returns `None` if the block at `height` of `shard` emitted nothing to this export's shard.
    async fn fetch_source_slice(
        &self,
        server: &Arc<Server>,
        shard: ShardId,
        height: u64,
    ) -> Result<Option<SliceEvidence>, ClientError> {
        let request = ExportBlocksRequest {
            shard: shard.0.into(),
            from_height: height,
            to_height: Some(height),
            include_proof: true,
            ..ExportBlocksRequest::default()
        };
        let mut blocks = (self.client).start_export(
            request,
            self.window_bytes,
            Verification::Block,
            Some(server.clone()),
        );
        let source = blocks.recv().await.map_err(|error| {
            ClientError::new(
                error.code,
                format!("its credits need their source block: {}", error.message),
            )
        })?;
        let Some(source) = source else {
            return Ok(None);
        };
        let block = decode_header_evidence(&source)?;
        let trace = self
            .verify_trace(source.trace, block.header.clone())
            .await?;
        Ok(trace.and_then(|trace| trace.prove_slice(block, self.shard)))
    }

    /// Always false behind a gateway, which fails over by itself.
    fn is_known_final(&self, height: u64) -> bool {
        self.client.is_direct()
            && (self.client.watch_routing().borrow().as_ref())
                .is_some_and(|summary| summary.shards[self.shard.index()].height >= height)
    }

    /// Completes once the block at `height` has been final for the stall timeout.
    async fn wait_for_stall(&self, height: u64) {
        if !self.client.is_direct() {
            // The gateway fails over by itself.
            return std::future::pending().await;
        }
        wait_for_value(&mut self.client.watch_routing(), |summary| {
            summary.shards[self.shard.index()].height >= height
        })
        .await;
        tokio::time::sleep(self.stall_timeout).await;
    }
}

pub(crate) fn decode_header_evidence(block: &ExportedBlock) -> Result<HeaderEvidence, ClientError> {
    let message = FinalHeader {
        header: block.header.clone(),
        master_height: block.master_height,
        master_proof: block.master_proof.clone(),
    };
    HeaderEvidence::try_from(&message).map_err(ClientError::from_response)
}
