//! Fetching a final block from peers, and checking it against the master chain.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use rubicon_engine::Application;
use rubicon_master::{CertifiedHeader, compute_quorum};
use rubicon_runtime::Priority;
use rubicon_shard::Finality;
use rubicon_types::{Hash, NodeId};

use crate::{
    batch::Batch,
    batch_collection::CollectedBatch,
    block_cache::FinalBlock,
    blocks::{BLOCK_HEDGE_DELAY, BlockStore, HISTORY_TIMEOUT, ReadError, create_finality},
    peers::FetchError,
    prepared_block::PreparedBlock,
    protocol::{BlockResponse, Request},
};

/// What a peer sent as the final block `hash`.
struct FetchedBlock<A: Application> {
    peer: NodeId,
    hash: Hash,
    finality: Finality,
    record: Vec<u8>,
    batches: Vec<CollectedBatch<A>>,
}

impl<A: Application> BlockStore<A> {
    /// Returns the final block at `height`, which must not be above the shard's final height.
    pub async fn read_final_block(
        self: &Arc<Self>,
        height: u64,
    ) -> Result<Arc<FinalBlock<A>>, ReadError> {
        if let Some(block) = self.read_local_block(Priority::Service, height).await {
            return Ok(block);
        }
        let fetch = self.fetch_block(Priority::Service, usize::MAX, height, None, &[]);
        let (prepared, finality) = fetch.await?;
        Ok(FinalBlock::new(&prepared, finality))
    }

    async fn fetch_block_from(
        &self,
        peer: NodeId,
        height: u64,
        known: Option<(Hash, Finality)>,
        known_batches: &[Arc<Batch<A>>],
    ) -> Result<FetchedBlock<A>, FetchError> {
        let response: BlockResponse = self
            .process
            .peers
            .try_request_from(
                peer,
                &Request::Block {
                    shard: self.id,
                    height,
                },
            )
            .await?;
        let (hash, finality) = match known {
            Some(known) => known,
            None => {
                // A block that has outlived its master block can no longer be verified.
                let retained_height = self.process.master.get_state().retain_from_master_height();
                let error = match response.master_height < retained_height {
                    true => FetchError::Absent,
                    false => FetchError::Failed,
                };
                let certified = self
                    .find_final_header(response.master_height, height)
                    .await
                    .ok_or(error)?;
                (
                    certified.header.hash(),
                    create_finality(response.master_height, &certified, 0),
                )
            }
        };
        let batch_hashes = &response.body.batch_hashes;
        Ok(FetchedBlock {
            batches: self
                .collect_batches(batch_hashes, known_batches, peer)
                .await?,
            record: response.body.record,
            peer,
            hash,
            finality,
        })
    }

    /// Fetches the final block at `height` from one of the first `peer_count` providers, and checks it
    /// against the master chain. `known` spares the look-up of the master block.
    pub async fn fetch_block(
        self: &Arc<Self>,
        priority: Priority,
        peer_count: usize,
        height: u64,
        known: Option<(Hash, Finality)>,
        known_batches: &[Arc<Batch<A>>],
    ) -> Result<(PreparedBlock<A>, Finality), ReadError> {
        let (peers, holders) = (&self.process.peers, self.get_holders());
        let lacking_count = AtomicUsize::new(0);
        let fetch = async |peer| {
            let fetched = self
                .fetch_block_from(peer, height, known, known_batches)
                .await;
            if holders.verifiers.contains_key(&peer) && matches!(fetched, Err(FetchError::Absent)) {
                lacking_count.fetch_add(1, Ordering::Relaxed);
            }
            fetched.ok()
        };
        let decode = |block: FetchedBlock<A>| async move {
            let batches = self.decode_batches(priority, block.batches).await?;
            let prepared = self.decode_block(
                priority,
                block.hash,
                block.record,
                batches,
                Some(block.peer),
            );
            Some((prepared.await?, block.finality))
        };
        let mut providers = peers.rank_providers(&holders.block_providers);
        providers.truncate(peer_count);
        let block = peers
            .fetch_and_decode(providers, BLOCK_HEDGE_DELAY, &fetch, decode)
            .await;
        // An indexer makes a permanent gap of a pruned block, so an outage must not look like one.
        block.ok_or(
            match lacking_count.into_inner() >= compute_quorum(holders.verifiers.len()) {
                true => ReadError::Pruned,
                false => ReadError::Unavailable,
            },
        )
    }

    /// This shard's header at `height`, if master block `master_height` lists it.
    pub async fn find_final_header(
        &self,
        master_height: u64,
        height: u64,
    ) -> Option<CertifiedHeader> {
        let master_block = self
            .process
            .master
            .fetch_block(master_height, HISTORY_TIMEOUT)
            .await?;
        let is_match = |certified: &&CertifiedHeader| {
            certified.header.shard == self.id && certified.header.height == height
        };
        master_block.block.headers.iter().find(is_match).cloned()
    }
}
