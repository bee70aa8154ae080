//! The credits that a block returned, with proofs of presence and absence.
//!
//! [`Header::bounces_root`] is the Merkle root of `BLAKE3(source_shard:u8 lt:u64 zeros:55)` for
//! each bounce, in ascending order.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, Header, ShardId, merkle};

/// Names a credit that its recipient did not take. Logical times are unique within a shard.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Bounce {
    /// The shard that emitted the credit.
    pub source_shard: ShardId,
    /// The logical time of its emission.
    pub lt: u64,
}

impl Bounce {
    /// The range of the credits that `source_shard` emitted at the logical times `lts`.
    pub fn create_range(source_shard: ShardId, lts: Range<u64>) -> Range<Self> {
        let create = |lt| Self { source_shard, lt };
        create(lts.start)..create(lts.end)
    }

    fn encode(&self) -> [u8; 64] {
        let mut block = [0; 64];
        block[0] = self.source_shard.0;
        block[1..9].copy_from_slice(&self.lt.to_le_bytes());
        block
    }
}

fn hash_bounces(bounces: &[Bounce]) -> Vec<Hash> {
    merkle::hash_encodings(bounces.iter(), |bounce, block| *block = bounce.encode())
}

/// The indexes of the sorted `bounces` that are in `range`.
fn find_indexes(bounces: &[Bounce], range: &Range<Bounce>) -> Range<usize> {
    let start = bounces.partition_point(|bounce| *bounce < range.start);
    start..start + bounces[start..].partition_point(|bounce| *bounce < range.end)
}

/// All bounces of one block.
#[derive(Clone, Debug, Default)]
pub struct BounceList {
    bounces: Vec<Bounce>,
    tree: merkle::Tree,
}

impl BounceList {
    /// Sorts and hashes `bounces`.
    pub fn new(mut bounces: Vec<Bounce>) -> Self {
        bounces.sort_unstable();
        Self {
            tree: merkle::Tree::new(hash_bounces(&bounces)),
            bounces,
        }
    }

    /// The bounces in ascending order.
    pub fn as_slice(&self) -> &[Bounce] {
        &self.bounces
    }

    /// The value of [`Header::bounces_root`].
    pub fn root(&self) -> Hash {
        self.tree.root()
    }

    /// Proves which credits in `range` the block bounced.
    pub fn prove_range(&self, range: Range<Bounce>) -> BounceProof {
        let inner = find_indexes(&self.bounces, &range);
        let indexes = inner.start.saturating_sub(1)..self.bounces.len().min(inner.end + 1);
        let leaf_indexes: Vec<u32> = indexes.clone().map(|index| index as u32).collect();
        BounceProof {
            first_index: indexes.start as u32,
            bounces: self.bounces[indexes].to_vec(),
            nodes: self.tree.prove_leaves(&leaf_indexes),
        }
    }
}

/// A block's bounces in a range, with the neighbor on each side, which shows that none is omitted.
/// The default value is the proof for a block without bounces.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BounceProof {
    first_index: u32,
    bounces: Vec<Bounce>,
    nodes: Vec<Hash>,
}

impl BounceProof {
    /// Returns all bounces in `range` of the block with `header`, or `None` if the proof is invalid.
    pub fn verify(&self, header: &Header, range: Range<Bounce>) -> Option<&[Bounce]> {
        if header.bounce_count == 0 {
            return (*self == Self::default()).then_some(&[]);
        }
        let end_index = self
            .first_index
            .checked_add(u32::try_from(self.bounces.len()).ok()?)?;
        let root = merkle::compute_multiproof_root(
            header.bounce_count,
            (self.first_index..end_index).collect(),
            hash_bounces(&self.bounces),
            &self.nodes,
        )?;
        let is_valid = root == header.bounces_root
            && (self.first_index == 0 || *self.bounces.first()? < range.start)
            && (end_index == header.bounce_count || *self.bounces.last()? >= range.end);
        is_valid.then(|| &self.bounces[find_indexes(&self.bounces, &range)])
    }
}
