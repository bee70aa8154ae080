//! A Bloom filter of account indexes, which spares a read the search of most undo logs.

/// About 3% of the absent indexes then pass.
const BITS_PER_INDEX: usize = 32;

#[derive(Clone, Debug)]
pub(super) struct IndexFilter(Box<[u64]>);

impl IndexFilter {
    pub fn new(indexes: impl ExactSizeIterator<Item = u32>) -> Self {
        let word_count = (indexes.len() * BITS_PER_INDEX / 64).next_power_of_two();
        let mut filter = Self(vec![0; word_count].into());
        for index in indexes {
            let (word_index, mask) = filter.locate_bit(index);
            filter.0[word_index] |= mask;
        }
        filter
    }

    #[inline]
    pub fn may_contain(&self, index: u32) -> bool {
        let (word_index, mask) = self.locate_bit(index);
        self.0[word_index] & mask != 0
    }

    #[inline]
    fn locate_bit(&self, index: u32) -> (usize, u64) {
        (
            (index as usize / 64) & (self.0.len() - 1),
            1 << (index % 64),
        )
    }
}
