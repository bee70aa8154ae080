//! Where a feed resumes, and which of its entries a recovery has dropped.
//!
//! A recovery does not say where an abandoned branch left the chain. So a cursor lists *anchors*:
//! master blocks that the feed has read, at distances that grow with their age. The newest anchor
//! that is still on the chain bounds the entries to retract.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rubicon_types::{Hash, Header, ShardId, decode, encode};

use crate::{ClientError, Code, evidence::HeaderEvidence};

const FORMAT_VERSION: u8 = 1;
/// They usually reach back over a million master blocks, and have 1,200 bytes.
const MAX_ANCHORS: usize = 48;

type HashPrefix = [u8; 8];

fn truncate_hash(hash: &Hash) -> HashPrefix {
    *hash.0.first_chunk().expect("a hash has 32 bytes")
}

/// A message's index in the order of a feed.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(super) struct Position {
    pub master_height: u64,
    pub shard: ShardId,
    pub height: u64,
    pub ordinal: u32,
}

impl Position {
    pub fn new(block: &HeaderEvidence, ordinal: u32) -> Self {
        Self {
            master_height: block.master_height(),
            shard: block.header.shard,
            height: block.header.height,
            ordinal,
        }
    }

    /// The position after every message of `block`.
    pub fn after_block(block: &HeaderEvidence) -> Self {
        Self::new(block, u32::MAX)
    }
}

/// A master block, and a shard block by which it can be fetched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Anchor {
    pub master_height: u64,
    master_hash: HashPrefix,
    pub shard: ShardId,
    pub height: u64,
}

impl Anchor {
    pub fn new(block: &HeaderEvidence) -> Self {
        let Header { shard, height, .. } = block.header;
        Self {
            master_height: block.master_height(),
            master_hash: truncate_hash(&block.inclusion.summary.hash()),
            shard,
            height,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Cursor {
    format_version: u8,
    chain_id: HashPrefix,
    /// The feed has no entry with a lower chain time.
    pub from_time_ms: u64,
    /// The first message that is not delivered.
    pub next: Position,
    /// No delivered entry has a higher master height.
    pub last_entry_master_height: u64,
    /// The epoch and time of the newest anchor.
    pub epoch: u32,
    pub time_ms: u64,
    /// Oldest first.
    pub anchors: Vec<Anchor>,
}

impl Cursor {
    pub fn new(chain_id: &Hash, from_time_ms: u64) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            chain_id: truncate_hash(chain_id),
            from_time_ms,
            ..Self::default()
        }
    }

    pub fn decode(chain_id: &Hash, bytes: &[u8]) -> Result<Self, ClientError> {
        let cursor = decode::<Self>(bytes).ok().filter(|cursor| {
            cursor.format_version == FORMAT_VERSION && cursor.anchors.len() <= MAX_ANCHORS
        });
        let message = match cursor {
            Some(cursor) if cursor.chain_id == truncate_hash(chain_id) => return Ok(cursor),
            Some(_) => format!("cursor is of another chain than chain_id {chain_id}"),
            None => format!("cursor, of {} bytes, is no feed cursor", bytes.len()),
        };
        Err(ClientError::new(Code::InvalidArgument, message))
    }

    pub fn encode(&self) -> Bytes {
        encode(self).into()
    }

    /// Whether `block` may have messages to deliver. If so, each later block of its shard may too.
    pub fn precedes_end_of(&self, block: &HeaderEvidence) -> bool {
        block.header.chain_time_ms >= self.from_time_ms && self.next < Position::after_block(block)
    }

    /// Records that the feed has read the master block of `block`.
    pub fn add_anchor(&mut self, block: &HeaderEvidence) {
        let summary = &block.inclusion.summary;
        if (self.anchors.last()).is_none_or(|last| last.master_height < summary.height) {
            (self.epoch, self.time_ms) = (summary.epoch, summary.time_ms);
            push_anchor(&mut self.anchors, Anchor::new(block));
        }
    }

    /// Moves back to the end of the newest anchor, after the later ones have been removed. Returns
    /// that anchor's master height if an entry above it was delivered.
    pub fn rewind_to_anchor(&mut self) -> Option<u64> {
        let master_height = self.anchors.last().map_or(0, |last| last.master_height);
        self.next = self.next.min(Position {
            master_height: master_height.saturating_add(1),
            ..Position::default()
        });
        let has_dropped_entries = self.last_entry_master_height > master_height;
        self.last_entry_master_height = self.last_entry_master_height.min(master_height);
        has_dropped_entries.then_some(master_height)
    }
}

/// Keeps the distance between two neighbors below half of the newer one's age, where it can.
fn push_anchor(anchors: &mut Vec<Anchor>, newest: Anchor) {
    anchors.push(newest);
    for index in (1..anchors.len() - 1).rev() {
        let [older, newer] = [index - 1, index + 1].map(|index| anchors[index].master_height);
        if newer.saturating_sub(older) <= newest.master_height.saturating_sub(newer) / 2 {
            anchors.remove(index);
        }
    }
    anchors.drain(..anchors.len().saturating_sub(MAX_ANCHORS));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn anchors_bound_a_retraction_by_one_and_a_half_times_the_dropped_blocks() {
        const NEWEST_HEIGHT: u64 = 1_000_000;
        let mut anchors = Vec::new();
        for master_height in 1..=NEWEST_HEIGHT {
            let anchor = Anchor {
                master_height,
                master_hash: [0; 8],
                shard: ShardId(0),
                height: master_height,
            };
            push_anchor(&mut anchors, anchor);
        }
        assert!(anchors.len() <= MAX_ANCHORS);
        for dropped_count in 1..=100_000 {
            let kept = (anchors.iter())
                .rfind(|anchor| anchor.master_height <= NEWEST_HEIGHT - dropped_count);
            assert!(NEWEST_HEIGHT - kept.unwrap().master_height <= dropped_count * 3 / 2);
        }
    }

    #[test]
    fn cursor_of_another_chain_or_of_a_statement_is_refused() {
        let bytes = Cursor::new(&Hash::ZERO, 7).encode();
        assert_eq!(Cursor::decode(&Hash::ZERO, &bytes).unwrap().from_time_ms, 7);
        let describe_error = |chain_id, bytes| Cursor::decode(chain_id, bytes).unwrap_err().message;
        assert!(describe_error(&Hash([1; 32]), &bytes).contains("another chain"));
        assert!(describe_error(&Hash::ZERO, &[1; 28]).contains("no feed cursor"));
    }
}
