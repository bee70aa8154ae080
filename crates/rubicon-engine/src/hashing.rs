//! Hashers that take their input in pieces, and keep every SIMD lane busy.

use rubicon_types::{Hash, batch_hash::hash_blocks_into, merkle::Tree};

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
    levels: Vec<Vec<[u8; 32]>>,
}

/// The nodes whose parents fill the SIMD lanes.
const BATCH_LENGTH: usize = 32;

impl ListRootHasher {
    pub fn add_leaves(&mut self, leaves: Vec<Hash>) {
        let (mut nodes, mut depth) = (Vec::from_iter(leaves.into_iter().map(|leaf| leaf.0)), 0);
        while !nodes.is_empty() {
            if depth == self.levels.len() {
                self.levels.push(Vec::with_capacity(BATCH_LENGTH));
            }
            let level = &mut self.levels[depth];
            nodes.splice(..0, level.drain(..));
            level.extend(nodes.drain(nodes.len() - nodes.len() % BATCH_LENGTH..));
            hash_parents(&mut nodes);
            depth += 1;
        }
    }

    pub fn finish(self) -> Hash {
        let mut nodes = Vec::new();
        for level in self.levels {
            hash_parents(&mut nodes);
            nodes.splice(..0, level);
        }
        Tree::new(nodes.into_iter().map(Hash).collect()).root()
    }
}

/// Replaces `nodes` by their parents.
fn hash_parents(nodes: &mut Vec<[u8; 32]>) {
    nodes.resize(nodes.len().next_multiple_of(2), [0; 32]);
    let mut parents = [[0; 32]; BATCH_LENGTH / 2];
    for start in (0..nodes.len()).step_by(BATCH_LENGTH) {
        let pairs = nodes[start..].as_flattened().as_chunks::<64>().0;
        let count = pairs.len().min(parents.len());
        let inputs: [_; BATCH_LENGTH / 2] =
            std::array::from_fn(|index| &pairs[index.min(count - 1)]);
        hash_blocks_into(&inputs[..count], &mut parents);
        nodes[start / 2..][..count].copy_from_slice(&parents[..count]);
    }
    nodes.truncate(nodes.len() / 2);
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
