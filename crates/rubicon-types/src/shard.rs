//! Shard identifiers and sets.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The maximum number of shards in a chain.
pub const MAX_SHARDS: u8 = 64;

/// A shard's index. A decoded value is untrusted: compare it with the chain's shard count.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct ShardId(pub u8);

impl ShardId {
    /// The index into per-shard tables.
    #[inline]
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A set of shards: a bitmap in Borsh, and a list of indexes in JSON and TOML.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(into = "Vec<ShardId>", try_from = "Vec<ShardId>")]
pub struct ShardSet(pub u64);

impl ShardSet {
    /// Every shard of a chain with `shard_count` shards.
    pub fn all(shard_count: u8) -> Self {
        (0..shard_count).map(ShardId).collect()
    }

    /// Whether `shard` is a member.
    #[inline]
    pub fn contains(self, shard: ShardId) -> bool {
        shard.0 < MAX_SHARDS && (self.0 >> shard.0) & 1 == 1
    }

    /// Adds `shard`, which must be below [`MAX_SHARDS`].
    pub fn insert(&mut self, shard: ShardId) {
        assert!(shard.0 < MAX_SHARDS, "shard {shard} is out of range");
        self.0 |= 1 << shard.0;
    }

    /// The number of members.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether the set has no members.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// The index of `shard` among the members in ascending order, if it is one.
    pub fn find_index(self, shard: ShardId) -> Option<usize> {
        self.contains(shard)
            .then(|| Self(self.0 & ((1 << shard.0) - 1)).len())
    }

    /// The members in ascending order.
    pub fn iter(self) -> impl Iterator<Item = ShardId> + Clone {
        (0..MAX_SHARDS)
            .map(ShardId)
            .filter(move |&shard| self.contains(shard))
    }
}

impl FromIterator<ShardId> for ShardSet {
    fn from_iter<I: IntoIterator<Item = ShardId>>(shards: I) -> Self {
        let mut set = Self::default();
        shards.into_iter().for_each(|shard| set.insert(shard));
        set
    }
}

impl From<ShardSet> for Vec<ShardId> {
    fn from(set: ShardSet) -> Self {
        set.iter().collect()
    }
}

impl TryFrom<Vec<ShardId>> for ShardSet {
    type Error = String;

    fn try_from(shards: Vec<ShardId>) -> Result<Self, String> {
        match shards.iter().find(|shard| shard.0 >= MAX_SHARDS) {
            Some(shard) => Err(format!("shard {shard} is not below {MAX_SHARDS}")),
            None => Ok(shards.into_iter().collect()),
        }
    }
}
