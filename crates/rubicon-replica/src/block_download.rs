//! Fetching a final block from peers, and checking it against the master chain.

use std::sync::Arc;

use rubicon_archive::ArchivedMasterBlock;
use rubicon_engine::Application;
use rubicon_fetch::{Demand, FetchError};
use rubicon_master::{CertifiedHeader, compute_quorum};
use rubicon_runtime::Priority;
use rubicon_shard::Finality;
use rubicon_types::{Hash, Header, NodeId};

use crate::{
    batch::Batch,
    batch_collection::CollectedBatch,
    block_cache::FinalBlock,
    blocks::{BlockStore, HISTORY_TIMEOUT, ReadError, create_finality},
    master_blocks::import_master_block,
    prepared_block::PreparedBlock,
    protocol::{ArchivedBlock, BlockResponse, Request},
    slices::is_read_from_archive,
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
        let error = match fetch.await {
            Ok((prepared, finality)) => return Ok(FinalBlock::new(&prepared, finality)),
            Err(error) => error,
        };
        // The proof of a settlement can reach back through two outcome windows.
        let is_recent = height + 2 * self.process.recent_block_count as u64 > self.final_height();
        if !(is_recent && self.reads_archive()) {
            return Err(error);
        }
        (self.fetch_archived_block(height).await).map_err(|archive_error| match archive_error {
            FetchError::Absent => error,
            FetchError::Failed => ReadError::Unavailable,
        })
    }

    /// Fetches the final block at `height` from an archiver, and logs its master block unless that is reduced.
    async fn fetch_archived_block(
        self: &Arc<Self>,
        height: u64,
    ) -> Result<Arc<FinalBlock<A>>, FetchError> {
        let (process, request) = (
            &self.process,
            Request::ArchivedBlock {
                shard: self.id,
                height,
            },
        );
        let fetch = |peer| process.peers.request_from(peer, &request, Demand::Stored);
        let verify = |archived: ArchivedBlock| async move {
            let (header, finality) =
                (self.verify_archived_header(archived.master_block, height)).await?;
            let shard = self.clone();
            let decode = move || {
                let externals =
                    A::decode_externals(&shard.process.chain_id, archived.externals.into());
                (shard
                    .engines
                    .record_engine
                    .decode_block(archived.record.into(), externals.ok()?))
                .ok()
            };
            let block = process.runtime.compute(Priority::Service, decode).await?;
            (block.header == header).then(|| {
                Arc::new(FinalBlock {
                    block: Arc::new(block),
                    finality,
                })
            })
        };
        let archivers = process.network.get_topology().list_archivers();
        let block =
            (process.peers).fetch_and_validate(archivers.clone(), Demand::Stored, fetch, verify);
        (block.await).map_err(|missing| missing.to_error(&archivers))
    }

    /// This shard's header at `height`, if the untrusted `master_block` is final and lists it.
    async fn verify_archived_header(
        &self,
        master_block: Arc<ArchivedMasterBlock>,
        height: u64,
    ) -> Option<(Header, Finality)> {
        let Some(full) = master_block.full.clone() else {
            let reduced = self.verify_reduced_master_block(master_block).await?;
            let header = (reduced.headers.iter())
                .find(|header| (header.shard, header.height) == (self.id, height))?;
            let finality = Finality {
                master_height: reduced.summary.height,
                ..Finality::default()
            };
            return Some((header.clone(), finality));
        };
        let (master, master_height) = (&self.process.master, full.block.height);
        if !master.is_stored(master_height) {
            master.import_block(full).await.then_some(())?;
        }
        let certified = self.find_final_header(master_height, height).await?;
        let finality = create_finality(master_height, &certified, 0);
        Some((certified.header, finality))
    }

    /// Returns master block `height` if the replicas may have pruned it, and the archive has it only
    /// reduced. The log cannot store that form.
    pub async fn fetch_reduced_master_block(
        &self,
        height: u64,
    ) -> Option<Arc<ArchivedMasterBlock>> {
        let process = &self.process;
        if process.master.is_stored(height) || !is_read_from_archive(self, height) {
            return None;
        }
        let request = Request::ReducedMasterBlock { height };
        let fetch = |peer| process.peers.request_from(peer, &request, Demand::Stored);
        let verify = |block| async move {
            (self.verify_reduced_master_block(block).await)
                .filter(|block| block.summary.height == height)
        };
        let archivers = process.network.get_topology().list_archivers();
        let block = (process.peers).fetch_and_validate(archivers, Demand::Stored, fetch, verify);
        block.await.ok()
    }

    async fn verify_reduced_master_block(
        &self,
        block: Arc<ArchivedMasterBlock>,
    ) -> Option<Arc<ArchivedMasterBlock>> {
        let verifier = self.process.master.finality().clone();
        let verify = move || block.verify_reduced(&verifier).then_some(block);
        self.process
            .runtime
            .compute(Priority::Service, verify)
            .await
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
            .request_from(
                peer,
                &Request::Block {
                    shard: self.id,
                    height,
                },
                Demand::Stored,
            )
            .await?;
        let (hash, finality) = match known {
            Some(known) => known,
            None => {
                // A block that has outlived its master block can no longer be verified.
                let retained_height = self.process.master.get_state().retain_from_master_height();
                let mut error = match response.master_height < retained_height {
                    true => FetchError::Absent,
                    false => FetchError::Failed,
                };
                // The validators may have pruned that master block.
                if error == FetchError::Absent
                    && !self.process.master.is_stored(response.master_height)
                {
                    let import = import_master_block(&self.process, peer, response.master_height);
                    error = import.await.err().unwrap_or(FetchError::Failed);
                }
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
                .collect_batches(batch_hashes, known_batches, peer, Demand::Stored)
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
        let fetch = |peer| self.fetch_block_from(peer, height, known, known_batches);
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
        let missing = match peers
            .fetch_and_validate(providers, Demand::Stored, fetch, decode)
            .await
        {
            Ok(block) => return Ok(block),
            Err(missing) => missing,
        };
        let is_verifier = |peer: &&NodeId| holders.verifiers.contains_key(peer);
        let verifier_count = missing.lacking.iter().filter(is_verifier).count();
        // Without an indexer, a client would take the outcome window's `pruned` as definite.
        let is_probably_pruned =
            verifier_count >= compute_quorum(holders.verifiers.len()) && !self.keeps_recent_data();
        Err(match missing.to_error(&holders.replicas) {
            FetchError::Absent => ReadError::Pruned,
            FetchError::Failed if is_probably_pruned => ReadError::ProbablyPruned,
            FetchError::Failed => ReadError::Unavailable,
        })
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
