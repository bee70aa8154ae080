//! Fetches master and shard blocks from the collators, and verifies them.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use rubicon_client::{
    Client, ClientError, Code, Subscription,
    proto::{ExportBlocksRequest, ExportedBlock},
};
use rubicon_master::{CertifiedHeader, FinalMasterBlock, FinalityVerifier};
use rubicon_types::{Header, decode};
use tokio::{sync::Semaphore, task::spawn_blocking, time::Instant};

use crate::ingest::{BlockRows, IngestContext};

/// Shard blocks verified at the same time.
const MAX_CONCURRENT_BLOCKS: usize = 4;
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The longest wait for a block from one chosen collator.
const FALLBACK_TIMEOUT: Duration = Duration::from_secs(10);
/// How long every answer must be "pruned" before a gap starts. A gap is permanent, and a collator
/// that has just lost its disk can give that answer for a block that its peers still have.
const PRUNED_CONFIRMATION_TIME: Duration = Duration::from_millis(800);

/// Every server has pruned a block that is needed.
pub(crate) struct Pruned(pub ClientError);

/// Counts the failures of one fetch, and decides when the data is lost.
struct Attempts {
    count: usize,
    /// When the current run of "pruned" answers began.
    first_pruned_time: Option<Instant>,
    is_in_gap: bool,
}

impl Attempts {
    /// Inside a gap, one answer of "pruned" is enough.
    fn new(is_in_gap: bool) -> Self {
        Self {
            count: 0,
            first_pruned_time: None,
            is_in_gap,
        }
    }

    async fn wait_for_retry(&mut self, error: ClientError) -> Result<(), Pruned> {
        self.count += 1;
        self.first_pruned_time = (error.code == Code::OutOfRange)
            .then(|| self.first_pruned_time.unwrap_or_else(Instant::now));
        if (self.first_pruned_time)
            .is_some_and(|time| self.is_in_gap || time.elapsed() >= PRUNED_CONFIRMATION_TIME)
        {
            return Err(Pruned(error));
        }
        tracing::warn!(%error, "cannot fetch a final block; retrying");
        tokio::time::sleep(RETRY_DELAY).await;
        Ok(())
    }
}

fn describe_invalid_data(what: String, reason: impl std::fmt::Display) -> ClientError {
    metrics::counter!("rubicon_indexer_invalid_blocks_total").increment(1);
    ClientError::new(Code::DataLoss, format!("{what} is invalid: {reason}"))
}

/// Every fetch retries until it succeeds or the block is pruned.
pub(crate) struct Fetcher {
    pub client: Client,
    finality: FinalityVerifier,
    permits: Semaphore,
}

impl Fetcher {
    pub fn new(client: Client) -> Self {
        Self {
            finality: FinalityVerifier::new(client.genesis()),
            permits: Semaphore::new(MAX_CONCURRENT_BLOCKS),
            client,
        }
    }

    /// Waits until a collator reports `minimum_height` as final, and returns its master height.
    pub async fn wait_for_master_height(&self, minimum_height: u64) -> u64 {
        let mut routing = self.client.watch_routing();
        loop {
            let height = routing
                .borrow_and_update()
                .as_ref()
                .map_or(0, |summary| summary.master_height);
            if height >= minimum_height {
                return height;
            }
            if routing.changed().await.is_err() {
                std::future::pending::<()>().await;
            }
        }
    }

    /// Connects to one collator, to get past another that serves invalid data.
    async fn connect_collator(&self, index: usize) -> Result<Client, ClientError> {
        let urls = &self.client.chain_info().collator_urls;
        Client::connect(&urls[index % urls.len()]).await
    }

    pub async fn fetch_master_block(
        &self,
        height: u64,
        follows_gap: bool,
    ) -> Result<(FinalMasterBlock, Bytes), Pruned> {
        self.wait_for_master_height(height).await;
        let mut attempts = Attempts::new(follows_gap);
        loop {
            let mut result = self.read_master_block(&self.client, height).await;
            if result
                .as_ref()
                .is_err_and(|error| error.code == Code::DataLoss)
                && let Ok(collator) = self.connect_collator(attempts.count).await
            {
                result = self.read_master_block(&collator, height).await.or(result);
            }
            match result {
                Ok(block) => return Ok(block),
                Err(error) => attempts.wait_for_retry(error).await?,
            }
        }
    }

    async fn read_master_block(
        &self,
        client: &Client,
        height: u64,
    ) -> Result<(FinalMasterBlock, Bytes), ClientError> {
        let bytes = client.get_master_block(Some(height)).await?.block;
        let describe =
            |reason: String| describe_invalid_data(format!("master block {height}"), reason);
        let master: FinalMasterBlock =
            decode(&bytes).map_err(|error| describe(error.to_string()))?;
        if master.block.height != height {
            return Err(describe(format!("its height is {}", master.block.height)));
        }
        self.finality
            .verify_block(&master)
            .map_err(|error| describe(error.to_string()))?;
        Ok((master, bytes))
    }

    pub async fn read_shard_blocks(
        &self,
        stream: &mut Option<Subscription<ExportedBlock>>,
        headers: &[CertifiedHeader],
        context: &Arc<IngestContext>,
        follows_gap: bool,
    ) -> Result<Vec<BlockRows>, Pruned> {
        let mut blocks = Vec::new();
        for CertifiedHeader { header, .. } in headers {
            let mut attempts = Attempts::new(follows_gap);
            blocks.push(loop {
                let open_stream = stream.get_or_insert_with(|| open_export(&self.client, header));
                let mut result = self.read_shard_block(open_stream, header, context).await;
                if result
                    .as_ref()
                    .is_err_and(|error| error.code == Code::DataLoss)
                {
                    *stream = None;
                    result = self
                        .read_from_collator(attempts.count, header, context)
                        .await
                        .map_or(result, Ok);
                }
                match result {
                    Ok(rows) => break rows,
                    Err(error) => {
                        *stream = None;
                        attempts.wait_for_retry(error).await?;
                    }
                }
            });
        }
        Ok(blocks)
    }

    /// Reads one block from the shard's collator that `attempt_count` selects.
    async fn read_from_collator(
        &self,
        attempt_count: usize,
        header: &Header,
        context: &Arc<IngestContext>,
    ) -> Option<BlockRows> {
        let collators = &self.client.get_config().shards[header.shard.index()].collators;
        let read = async {
            let collator = self
                .connect_collator(collators[attempt_count % collators.len()].into())
                .await?;
            self.read_shard_block(&mut open_export(&collator, header), header, context)
                .await
        };
        tokio::time::timeout(FALLBACK_TIMEOUT, read)
            .await
            .ok()?
            .ok()
    }

    async fn read_shard_block(
        &self,
        stream: &mut Subscription<ExportedBlock>,
        header: &Header,
        context: &Arc<IngestContext>,
    ) -> Result<BlockRows, ClientError> {
        let what = format!("block {} of shard {}", header.height, header.shard);
        let exported = stream
            .recv()
            .await?
            .ok_or_else(|| ClientError::new(Code::Unavailable, format!("{what} did not arrive")))?;
        let _permit = self.permits.acquire().await;
        let (header, context) = (header.clone(), Arc::clone(context));
        let rows = spawn_blocking(move || context.create_rows(&header, exported.trace)).await;
        rows.map_err(|error| ClientError::new(Code::Cancelled, error.to_string()))?
            .map_err(|error| describe_invalid_data(what, error))
    }
}

fn open_export(client: &Client, first: &Header) -> Subscription<ExportedBlock> {
    client.export_blocks(ExportBlocksRequest {
        shard: first.shard.0.into(),
        from_height: first.height,
        follow: true,
        ..ExportBlocksRequest::default()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn two_slow_pruned_answers_start_a_gap_unless_another_error_separates_them() {
        let mut attempts = Attempts::new(false);
        for (code, expected_pruned) in [
            (Code::OutOfRange, false),
            (Code::Unavailable, false),
            (Code::OutOfRange, false),
            (Code::OutOfRange, true),
        ] {
            tokio::time::sleep(PRUNED_CONFIRMATION_TIME).await;
            let result = attempts.wait_for_retry(ClientError::new(code, "")).await;
            assert_eq!(result.is_err(), expected_pruned);
        }
    }
}
