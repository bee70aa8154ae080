//! Proofs of a validator's ancestors, kept for days after the blocks themselves are pruned.
//!
//! A process that returns after a long absence compares its head with the validators' block at the
//! same height. The summaries are in files outside the log, so pruning never copies them.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use rubicon_master::{BlockSummary, Finality, FinalityProof, ProvenBlock, TIMING};
use rubicon_network::Channel;
use rubicon_runtime::Priority;
use rubicon_store::Store;
use rubicon_types::{decode, encode};

use crate::{
    chain::Chain, committed::CommittedChain, message::ProviderRequest, record::MASTER_SHARD,
};

const FORMAT_VERSION: u8 = 1;
/// The heights in one file. A validator keeps more recent blocks than this.
const FILE_HEIGHT_COUNT: u64 = 256;
/// About 40 MB, and 43 hours at one block per tick.
const MAX_FILE_COUNT: usize = 1024;
const MAX_CONCURRENT_REQUESTS: usize = 32;

/// Summaries in ascending order. Each has a proof, unless a later entry's proof extends to it.
type Entries = Vec<(BlockSummary, Option<FinalityProof>)>;

/// Starts writing a file whenever the head has completed one.
pub(crate) fn start_recording(chain: &Arc<CommittedChain>, store: Store) {
    let (runtime, chain) = (&chain.runtime, Arc::clone(chain));
    runtime.spawn("master_ancestry", async move {
        // The store reports its own failure.
        while write_next_file(&chain, &store).await.is_ok() {}
    });
}

async fn write_next_file(chain: &CommittedChain, store: &Store) -> rubicon_store::Result<()> {
    let heights = store.list_snapshots(MASTER_SHARD);
    // A restore in place leaves files above the head, which are then replaced.
    let stored_height = heights
        .iter()
        .rfind(|&&height| height <= chain.get_height());
    let next_height = stored_height.unwrap_or(&0) + FILE_HEIGHT_COUNT;
    let head_height = chain.wait_for_height(next_height).await.state.height;
    let last_height = head_height - head_height % FILE_HEIGHT_COUNT;
    let mut entries = Entries::new();
    for height in last_height + 1 - FILE_HEIGHT_COUNT..=last_height {
        if let Some(block) = chain.read_block(height).await {
            push_entry(&mut entries, ProvenBlock::from(&*block));
        }
    }
    let bytes = encode(&(FORMAT_VERSION, entries));
    (store.write_snapshot(MASTER_SHARD, last_height, move |file| {
        file.write_all(&bytes)
    }))
    .await?;
    for &height in heights.iter().rev().skip(MAX_FILE_COUNT - 1) {
        store.delete_snapshot(MASTER_SHARD, height).await?;
    }
    Ok(())
}

fn push_entry(entries: &mut Entries, block: ProvenBlock) {
    if let Some((parent, proof)) = entries.last_mut()
        && parent.hash() == block.summary.parent_hash
        && Finality::decode(&block.finality).is_ok()
    {
        *proof = None;
    }
    entries.push((block.summary, Some(block.finality)));
}

fn prove_entry(entries: Entries, height: u64) -> Option<ProvenBlock> {
    let mut entries = entries
        .into_iter()
        .skip_while(|(summary, _)| summary.height != height);
    let (summary, proof) = entries.next()?;
    let proof = proof.or_else(|| {
        let mut descendants = Vec::new();
        let proof = entries.find_map(|(descendant, proof)| {
            descendants.push(descendant);
            proof
        })?;
        let mut finality = Finality::decode(&proof).ok()?;
        finality.descendants.splice(..0, descendants);
        Some(finality.encode())
    })?;
    Some(ProvenBlock::new(summary, proof))
}

/// This process's final block at `height`, if it still has the block or its summary.
pub(crate) async fn read_ancestor(chain: &CommittedChain, height: u64) -> Option<ProvenBlock> {
    if let Some(block) = chain.read_block(height).await {
        return Some(ProvenBlock::from(&*block));
    }
    let last_height = height.checked_next_multiple_of(FILE_HEIGHT_COUNT)?;
    let bytes = chain
        .store
        .as_ref()?
        .read_snapshot(MASTER_SHARD, last_height)
        .await;
    prove_from_file(&bytes.ok()?, height)
}

/// The block at `height` in the file with the content `bytes`.
pub(crate) fn prove_from_file(bytes: &[u8], height: u64) -> Option<ProvenBlock> {
    prove_entry(decode_entries(bytes)?, height)
}

fn decode_entries(bytes: &[u8]) -> Option<Entries> {
    match decode(bytes).ok()? {
        (FORMAT_VERSION, entries) => Some(entries),
        _ => None,
    }
}

/// Reads the summaries in the intact ancestry files of `store`, without verifying them.
pub async fn read_stored_summaries(store: &Store) -> Vec<BlockSummary> {
    let mut summaries = Vec::new();
    for height in store.list_snapshots(MASTER_SHARD) {
        let bytes = store.read_snapshot(MASTER_SHARD, height).await;
        let entries = bytes.ok().and_then(|bytes| decode_entries(&bytes));
        summaries.extend(entries.into_iter().flatten().map(|(summary, _)| summary));
    }
    summaries
}

/// Asks the validators, from `provider` on, until one proves its block at `height`. Only those
/// that have reached `min_head_height` respond.
pub(crate) async fn fetch_ancestor(
    chain: &Chain,
    provider: u16,
    height: u64,
    min_head_height: u64,
) -> Option<ProvenBlock> {
    let node = &chain.node;
    let fetch = |validator| async move {
        let request = ProviderRequest::Ancestor {
            height,
            min_head_height,
        };
        let block: ProvenBlock = node
            .request::<Option<_>>(
                validator,
                Channel::Provider,
                request,
                Duration::from_millis(TIMING.min_response_timeout_ms),
            )
            .await??;
        let verifier = node.members.finality.clone();
        let verify =
            move || (block.summary.height == height && block.is_valid(&verifier)).then_some(block);
        node.runtime.compute(Priority::Consensus, verify).await
    };
    let mut ancestor = fetch(provider).await;
    let others = (0..node.members.validator_nodes.len() as u16)
        .filter(move |&other| other != provider && node.is_reachable(other));
    let mut responses =
        stream::iter(Vec::from_iter(others.map(fetch))).buffer_unordered(MAX_CONCURRENT_REQUESTS);
    while ancestor.is_none() {
        ancestor = responses.next().await?;
    }
    ancestor
}

#[cfg(test)]
mod tests {
    use rubicon_master::{MasterBlock, QuorumCertificate, VoteSubject};

    use super::*;

    #[test]
    fn each_entry_is_linked_to_the_proof_that_ends_its_run() {
        let (mut entries, mut block) = (Entries::new(), MasterBlock::default());
        for height in 1..=6 {
            (block.parent_hash, block.height) = (block.hash(), height);
            let finalization = QuorumCertificate {
                subject: VoteSubject::Nullify(height),
                signatures: Vec::new(),
            };
            let finality = Finality {
                descendants: Vec::new(),
                finalization,
            };
            if height != 4 {
                push_entry(
                    &mut entries,
                    ProvenBlock::new(block.summarize(), finality.encode()),
                );
            }
        }
        let describe_proof = |height| {
            let finality =
                Finality::decode(&prove_entry(entries.clone(), height)?.finality).ok()?;
            Some((
                finality.descendants.len(),
                finality.finalization.subject.view(),
            ))
        };
        let expected = [Some((2, 3)), Some((0, 3)), None, Some((1, 6)), None];
        assert_eq!([1, 3, 4, 5, 7].map(describe_proof), expected);
    }

    #[test]
    fn file_keeps_its_layout() {
        let bytes = [&[1, 1, 0, 0, 0][..], &[0; 152], &[1, 1, 0, 0, 0, 7]].concat();
        let (version, entries): (u8, Entries) = decode(&bytes).unwrap();
        assert_eq!(version, FORMAT_VERSION);
        assert_eq!(prove_entry(entries, 0).unwrap().finality.0, [7]);
    }
}
