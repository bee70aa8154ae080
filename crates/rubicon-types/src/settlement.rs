//! Proves, from the headers of a recipient's shard, which of a payment's credits it took.
//!
//! The unit is all credits of one source block to one recipient. They have consecutive queue
//! keys, so the blocks that execute them are a range of heights.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Address, BlockFormat, Bounce, BounceList, BounceProof, Header, ProcessingPosition, QueueKey,
    ShardId,
};

/// The final block that emitted a credit.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct SourceBlock {
    /// The master block that made it final.
    pub master_height: u64,
    /// Its shard.
    pub shard: ShardId,
    /// Its height.
    pub height: u64,
}

impl SourceBlock {
    /// The queue key of the message at `index_in_slice` of one of the block's slices.
    #[inline]
    pub fn get_key(&self, index_in_slice: u32) -> QueueKey {
        QueueKey {
            master_height: self.master_height,
            source_shard: self.shard,
            source_height: self.height,
            index_in_slice,
        }
    }
}

/// The credits of one source block to some accounts of one shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CreditSet {
    /// The block that emitted them.
    pub source: SourceBlock,
    /// The accounts, at least one.
    pub recipients: Vec<Address>,
    /// The logical times of emission of the credits whose outcomes are needed.
    pub lts: Range<u64>,
}

/// How much of a [`CreditSet`] a shard has executed. It never decreases with the height.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    NotStarted,
    Partial,
    Complete,
}

impl Header {
    /// Whether this header, of the shard of `recipient`, shows that the account took every credit
    /// from `source`. False if the shard has bounced any credit of that master height or a later
    /// one; a [`SettlementProof`] then decides.
    #[inline]
    pub fn has_accepted(&self, recipient: &Address, source: &SourceBlock) -> bool {
        self.get_bounce_bound() < source.master_height
            && self
                .progress
                .is_executed(recipient, &source.get_key(u32::MAX))
    }
}

impl CreditSet {
    /// The stage after the block with `header` and `position`. Without `position` it can be
    /// `None`, if the header does not list every open range.
    fn get_stage(&self, header: &Header, position: Option<&ProcessingPosition>) -> Option<Stage> {
        if header.master_ref < self.source.master_height {
            return Some(Stage::NotStarted);
        }
        let progress = &header.progress;
        let (first_key, last_key) = (self.source.get_key(0), self.source.get_key(u32::MAX));
        let (read_to, ranges) = match position {
            Some(position) => (position.read_to, &position.open_ranges),
            None if progress.open_range_count as usize == progress.oldest_ranges.len() => {
                (progress.executed_to, &progress.oldest_ranges)
            }
            None => {
                let is_executed = |recipient| progress.is_executed(recipient, &last_key);
                return self
                    .recipients
                    .iter()
                    .all(is_executed)
                    .then_some(Stage::Complete);
            }
        };
        // An account has executed exactly its messages below its next key.
        let next_keys = self.recipients.iter().map(|recipient| {
            let index = ranges.binary_search_by(|range| range.account.cmp(recipient));
            index.map_or(read_to, |index| ranges[index].from)
        });
        Some(if next_keys.clone().max()? <= first_key {
            Stage::NotStarted
        } else if next_keys.min()? <= last_key {
            Stage::Partial
        } else {
            Stage::Complete
        })
    }

    fn get_bounce_range(&self) -> Range<Bounce> {
        Bounce::create_range(self.source.shard, self.lts.clone())
    }
}

/// One block of a [`SettlementProof`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SettlementBlock {
    /// The header.
    pub header: Header,
    /// In the first and the last block: the position, if the header lists too few open ranges.
    pub position: Option<ProcessingPosition>,
    /// In every block but the first: its bounces within [`CreditSet::lts`].
    pub bounces: BounceProof,
}

impl SettlementBlock {
    /// Whether no block up to this one bounced any of `credits`.
    fn can_start_proof(&self, credits: &CreditSet) -> bool {
        self.header.get_bounce_bound() < credits.source.master_height
            || self.verify_stage(credits) == Some(Stage::NotStarted)
    }

    fn verify_stage(&self, credits: &CreditSet) -> Option<Stage> {
        let position = self.position.as_ref();
        credits.get_stage(&self.header, position).filter(|_| {
            position.is_none_or(|position| position.hash() == self.header.position_hash)
        })
    }
}

/// A [`SettlementProof`] does not decide the credits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SettlementError {
    /// The proof is incomplete or altered.
    #[error("invalid settlement proof: {0}")]
    Invalid(&'static str),
    /// The credits were executed, but by a block that does not commit to its bounces.
    #[error("a block of protocol version 1 executed the credit, so its outcome has no proof")]
    Unprovable,
}

/// Consecutive blocks of the recipients' shard. Up to the first, none of the credits has bounced,
/// and after the last, all have been executed. Usually one block is both.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SettlementProof {
    /// In ascending height order.
    pub blocks: Vec<SettlementBlock>,
}

impl SettlementProof {
    /// Returns the logical times of the `credits` that bounced, ascending. The list may also name
    /// bounced credits to other accounts.
    ///
    /// The caller must check that the last header is final and of the recipients' shard.
    pub fn verify(&self, credits: &CreditSet) -> Result<Vec<u64>, SettlementError> {
        use SettlementError::{Invalid, Unprovable};
        let (first, later) = self
            .blocks
            .split_first()
            .ok_or(Invalid("it has no block"))?;
        let is_child = |(parent, block): (&SettlementBlock, &SettlementBlock)| {
            block.header.parent_hash == parent.header.hash()
        };
        if !self.blocks.iter().zip(later).all(is_child) {
            return Err(Invalid("its blocks are not consecutive"));
        }
        if later.last().unwrap_or(first).verify_stage(credits) != Some(Stage::Complete) {
            return Err(Invalid("its last block has not executed every credit"));
        }
        if !first.can_start_proof(credits) {
            return Err(Invalid(
                "a block before its second may have bounced a credit",
            ));
        }
        let mut bounced_lts = Vec::new();
        for block in later {
            if block.header.format == BlockFormat::V1 {
                // Otherwise a server could hide a bounce by starting at an earlier block.
                return Err(match block.verify_stage(credits) {
                    Some(Stage::Partial | Stage::Complete) => Unprovable,
                    _ => Invalid("a version 1 block after its first has executed no credit"),
                });
            }
            let bounces = block
                .bounces
                .verify(&block.header, credits.get_bounce_range());
            let bounces = bounces.ok_or(Invalid("its bounces do not match bounces_root"))?;
            bounced_lts.extend(bounces.iter().map(|bounce| bounce.lt));
        }
        bounced_lts.sort_unstable();
        Ok(bounced_lts)
    }
}

/// The state of a [`SettlementSearch`] after a block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SearchStep {
    /// It needs the block at [`SettlementSearch::next_height`].
    Continue,
    /// The proof.
    Found(SettlementProof),
    /// The newest block has not executed every credit.
    Incomplete,
    /// The proof needs a block below the lowest available height.
    Pruned,
}

/// Builds a [`SettlementProof`] from a shard's final blocks, without I/O.
///
/// Pass the block at [`next_height`](Self::next_height) to [`add_block`](Self::add_block) while
/// that returns [`SearchStep::Continue`]. It searches backwards from the newest block, so the
/// number of reads is logarithmic in the age of the credits.
#[derive(Clone, Debug)]
pub struct SettlementSearch {
    credits: CreditSet,
    lowest_height: u64,
    newest_height: u64,
    next_height: u64,
    /// No available block below this height is at [`Stage::Complete`].
    min_complete_height: u64,
    /// The lowest complete block found, then its ancestors.
    blocks: Vec<SettlementBlock>,
}

impl SettlementSearch {
    /// Starts a search in the blocks from `lowest_height` to `newest_height`. Height 0 is the genesis.
    pub fn new(credits: CreditSet, lowest_height: u64, newest_height: u64) -> Self {
        Self {
            credits,
            lowest_height,
            newest_height,
            next_height: newest_height,
            min_complete_height: lowest_height,
            blocks: Vec::new(),
        }
    }

    /// The height of the block to add next.
    pub fn next_height(&self) -> u64 {
        self.next_height
    }

    /// Takes the block at [`next_height`](Self::next_height).
    pub fn add_block(
        &mut self,
        header: &Header,
        position: &ProcessingPosition,
        bounces: &BounceList,
    ) -> SearchStep {
        let (credits, height) = (&self.credits, self.next_height);
        let stage = credits.get_stage(header, Some(position));
        let is_stage_needed = stage != Some(Stage::Partial) || header.format == BlockFormat::V1;
        let needs_position = is_stage_needed && credits.get_stage(header, None).is_none();
        let mut block = SettlementBlock {
            header: header.clone(),
            position: needs_position.then(|| position.clone()),
            bounces: BounceProof::default(),
        };
        if stage == Some(Stage::Complete) {
            self.blocks.clear();
        } else {
            self.min_complete_height = self.min_complete_height.max(height + 1);
            match self.blocks.last().map(|child| child.header.height) {
                None => return SearchStep::Incomplete,
                Some(child_height) if child_height > height + 1 => {
                    return self.select_height(child_height);
                }
                Some(_) => {}
            }
        }
        if block.can_start_proof(credits) {
            let blocks = std::iter::once(block)
                .chain(self.blocks.drain(..).rev())
                .collect();
            return SearchStep::Found(SettlementProof { blocks });
        }
        block.bounces = bounces.prove_range(credits.get_bounce_range());
        self.blocks.push(block);
        self.select_height(height)
    }

    /// Doubles the distance from the newest block, then bisects, then steps to the parent.
    fn select_height(&mut self, lowest_kept_height: u64) -> SearchStep {
        if lowest_kept_height <= self.lowest_height {
            return SearchStep::Pruned;
        }
        let parent_height = lowest_kept_height - 1;
        let doubled_height = parent_height.saturating_sub(self.newest_height - lowest_kept_height);
        let middle_height = self.min_complete_height.midpoint(parent_height);
        self.next_height = doubled_height.max(middle_height).min(parent_height);
        SearchStep::Continue
    }
}
