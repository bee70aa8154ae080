//! Hashers that take their input in pieces, and keep every SIMD lane busy.

use rubicon_types::{
    Hash,
    merkle::{Tree, hash_blocks},
};

/// Hashes many small writes. BLAKE3 uses all SIMD lanes only on aligned runs of 16 KiB or more.
#[derive(Default)]
pub(crate) struct StreamHasher {
    hasher: blake3::Hasher,
    buffer: Vec<u8>,
}

impl StreamHasher {
    const FLUSH_BYTES: usize = 32 << 10;

    /// Creates a hasher whose buffer need not grow for about `expected_bytes`.
    pub fn with_capacity(expected_bytes: usize) -> Self {
        Self {
            hasher: blake3::Hasher::new(),
            buffer: Vec::with_capacity(expected_bytes.min(Self::FLUSH_BYTES + 512)),
        }
    }

    /// Writes `byte` if `condition` holds, without a branch.
    #[inline(always)]
    pub fn write_if(&mut self, byte: u8, condition: bool) {
        let length = self.buffer.len() + usize::from(condition);
        self.buffer.push(byte);
        self.buffer.truncate(length);
    }

    #[inline(always)]
    pub fn write(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
        if self.buffer.len() >= Self::FLUSH_BYTES {
            self.flush();
        }
    }

    #[cold]
    fn flush(&mut self) {
        let length = self.buffer.len() - self.buffer.len() % Self::FLUSH_BYTES;
        self.hasher.update(&self.buffer[..length]);
        self.buffer.drain(..length);
    }

    pub fn finish(mut self) -> Hash {
        Hash(self.hasher.update(&self.buffer).finalize().into())
    }
}

/// Computes the root of a [`Tree`] as its leaves arrive.
#[derive(Default)]
pub(crate) struct ListRootHasher {
    /// By level from the leaves, the last nodes, whose parents have not been hashed.
    levels: Vec<Vec<Hash>>,
}

impl ListRootHasher {
    /// The nodes whose parents fill the SIMD lanes.
    const BATCH_LENGTH: usize = 32;

    pub fn add_leaves(&mut self, leaves: Vec<Hash>) {
        let (mut nodes, mut depth) = (leaves, 0);
        while !nodes.is_empty() {
            if depth == self.levels.len() {
                self.levels.push(Vec::new());
            }
            let level = &mut self.levels[depth];
            level.append(&mut nodes);
            let rest = level.split_off(level.len() - level.len() % Self::BATCH_LENGTH);
            (nodes, depth) = (hash_parents(std::mem::replace(level, rest)), depth + 1);
        }
    }

    pub fn finish(mut self) -> Hash {
        let mut top_level = self.levels.pop().unwrap_or_default();
        let add_level = |nodes: Vec<Hash>, level| hash_parents([level, nodes].concat());
        top_level.extend(self.levels.into_iter().fold(Vec::new(), add_level));
        Tree::new(top_level).root()
    }
}

fn hash_parents(nodes: Vec<Hash>) -> Vec<Hash> {
    let mut nodes = Vec::from_iter(nodes.into_iter().map(|node| node.0));
    nodes.resize(nodes.len().next_multiple_of(2), [0; 32]);
    hash_blocks::<64>(nodes.as_flattened().as_chunks().0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_root_equals_the_trees_for_any_piece_length() {
        let hashes = Vec::from_iter((0..2100u32).map(|index| Hash::of(&index.to_le_bytes())));
        for leaf_count in (0..140).chain([511, 512, 513, 1024, 2100]) {
            let leaves = &hashes[..leaf_count];
            for piece_length in [1, 7, 32, 100, 5000] {
                let mut hasher = ListRootHasher::default();
                (leaves.chunks(piece_length)).for_each(|piece| hasher.add_leaves(piece.to_vec()));
                assert_eq!(hasher.finish(), Tree::new(leaves.to_vec()).root());
            }
        }
    }
}
