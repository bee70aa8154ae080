//! What a recovery drops, and how its epoch start lists that.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use anyhow::{Result, ensure};
use rubicon_master::{
    BlockSummary, FinalityProof, FinalityVerifier, MAX_ANCESTOR_TIMES, MAX_OUTAGES,
};
use rubicon_types::{EpochStart, Hash, Header, MAX_START_ENTRIES, ShardId};
use serde::Serialize;

use crate::resend_rules::MAX_REFUSED_RANGES;

/// The other entries are the ancestor times, the resumptions, the refused expiries, the nonce, the payments hash and the signers' knowledge.
const MAX_ABANDONED_BLOCKS: usize =
    MAX_START_ENTRIES - MAX_ANCESTOR_TIMES - MAX_OUTAGES - MAX_REFUSED_RANGES - 3;
pub(crate) const MISSING_SOURCE_HINT: &str = "send this machine's data directories to the proposer";

/// Whether the block was final, and an earlier recovery, such as a drill, has dropped it unknowingly.
pub(crate) fn is_unlisted_block(
    finality: &FinalityVerifier,
    summary: &BlockSummary,
    proof: &FinalityProof,
) -> bool {
    finality.is_unknowingly_abandoned(summary) && finality.verify_signatures(summary, proof).is_ok()
}

/// Whether a recovery must keep or list the block. If its source `has_unlisted_tip`, no earlier
/// recovery has decided on that branch.
pub(crate) fn is_at_stake(
    finality: &FinalityVerifier,
    summary: &BlockSummary,
    proof: &FinalityProof,
    has_unlisted_tip: bool,
) -> bool {
    (has_unlisted_tip
        || !finality.is_abandoned(summary)
        || finality.is_unknowingly_abandoned(summary))
        && finality.verify_signatures(summary, proof).is_ok()
}

/// The known final history that a recovery drops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Loss {
    /// The number of master blocks.
    pub master_block_count: usize,
    /// The number of payments in the shard blocks that they list.
    pub payment_count: u64,
    /// The number of those master blocks that no source holds in full. `payment_count` includes only their indexed payments.
    pub unreadable_block_count: usize,
    /// The highest known final block of which no source shows whether it is kept or dropped.
    pub uncompared_height: Option<u64>,
}

impl Loss {
    pub(crate) fn check_consent(self, drops_final_blocks: bool) -> Result<()> {
        ensure!(
            drops_final_blocks || self == Self::default(),
            "this recovery drops {self}; add the missing data, or accept the loss with --drop-final-blocks"
        );
        Ok(())
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            master_block_count,
            payment_count,
            unreadable_block_count,
            uncompared_height,
        } = self;
        match (master_block_count, unreadable_block_count) {
            (0, _) if uncompared_height.is_none() => formatter.write_str("no known final block"),
            (_, 0) => write!(
                formatter,
                "{master_block_count} final master blocks with {payment_count} payments"
            ),
            _ => write!(
                formatter,
                "{master_block_count} final master blocks with {payment_count} payments, and an unknown number of payments in {unreadable_block_count} of those blocks, which no source holds in full"
            ),
        }?;
        uncompared_height.map_or(Ok(()), |height| {
            write!(
                formatter,
                ", and possibly final master blocks up to height {height}, which cannot be compared because no source links them to the kept branch"
            )
        })
    }
}

/// A final master block that is not an ancestor of the chosen one.
pub(crate) struct DroppedBlock {
    pub height: u64,
    /// `None` if only a later block shows that it existed.
    pub hash: Option<Hash>,
    /// `None` if no source holds the block.
    pub headers: Option<Vec<Header>>,
    /// The headers that indexers hold, by shard and height, each with an index into `Sources::indexes`.
    pub indexed_headers: BTreeMap<(ShardId, u64), (Header, usize)>,
}

impl DroppedBlock {
    pub fn new(height: u64, hash: Option<Hash>) -> Self {
        Self {
            height,
            hash,
            headers: None,
            indexed_headers: BTreeMap::new(),
        }
    }

    /// The known headers of the shard blocks with payments.
    pub fn iter_headers(&self) -> impl Iterator<Item = &Header> {
        let indexed = self.indexed_headers.values().map(|(header, _)| header);
        (self.headers.iter().flatten())
            .chain(indexed.filter(|_| self.headers.is_none()))
            .filter(|header| header.external_count > 0)
    }

    fn is_known_empty(&self) -> bool {
        self.headers.is_some() && self.iter_headers().next().is_none()
    }
}

/// The final master blocks that continuing from one block drops.
pub(crate) struct DroppedHistory {
    pub parent_height: u64,
    /// By ascending height.
    pub blocks: Vec<DroppedBlock>,
    /// See [`Loss::uncompared_height`].
    pub uncompared_height: Option<u64>,
}

impl DroppedHistory {
    pub fn measure_loss(&self) -> Loss {
        let headers = self.blocks.iter().flat_map(DroppedBlock::iter_headers);
        let unreadable_blocks = self.blocks.iter().filter(|block| block.headers.is_none());
        Loss {
            master_block_count: self.blocks.len(),
            payment_count: headers.map(|header| u64::from(header.external_count)).sum(),
            unreadable_block_count: unreadable_blocks.count(),
            uncompared_height: self.uncompared_height,
        }
    }

    /// The hashes in the `dropped_blocks` of the epoch start. Heights from the parent's need no entry.
    pub fn list_abandoned_hashes(&self) -> Vec<Hash> {
        let mut blocks = Vec::from_iter(self.blocks.iter());
        blocks.retain(|block| block.height < self.parent_height);
        // If not all fit, those that receipts rely on come first.
        blocks.sort_by_key(|block| block.is_known_empty());
        let hashes = blocks.iter().filter_map(|block| block.hash);
        let mut hashes = Vec::from_iter(hashes.take(MAX_ABANDONED_BLOCKS));
        hashes.sort();
        hashes
    }

    /// Fails unless `start` lists exactly the abandoned blocks.
    pub fn check_start(&self, start: &EpochStart) -> Result<()> {
        let known = BTreeSet::from_iter(self.blocks.iter().filter_map(|block| block.hash));
        for hash in &start.dropped_blocks {
            ensure!(
                known.contains(hash),
                "the plan's dropped_blocks lists {hash}, which no source shows on an abandoned branch; add a data directory of each branch with --disk, or the archive"
            );
        }
        let listed = BTreeSet::from_iter(&start.dropped_blocks);
        for hash in self.list_abandoned_hashes() {
            ensure!(
                listed.contains(&hash),
                "the plan's dropped_blocks omits the abandoned master block {hash}; {MISSING_SOURCE_HINT}"
            );
        }
        Ok(())
    }
}
