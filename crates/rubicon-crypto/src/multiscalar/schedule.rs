//! Sorts terms into buckets, and buckets by their length, so that each lane sums one bucket in registers.

use super::windows::{Digit, Multipliers, Window};

/// Longer buckets are not ordered by their length.
const MAX_SORTED_LENGTH: usize = 255;

/// Twice the index of a term, plus one if it is subtracted.
pub(super) type Entry = u32;

/// The additions of some windows, whose buckets are numbered consecutively. Each *group* has one bucket per
/// lane, and as many *rows* as its longest bucket has terms, but at least one.
#[derive(Default)]
pub(super) struct Schedule {
    /// For each group, the bucket of each lane.
    pub bucket_indexes: Vec<u32>,
    pub row_counts: Vec<u32>,
    /// For each row, the entry of each lane. A shorter bucket ends with the term after the last one.
    pub entries: Vec<Entry>,
    digits: Vec<Digit>,
    /// For each bucket: at first its length, and then the index of its next entry.
    cursors: Vec<u32>,
}

impl Schedule {
    #[inline(always)]
    pub fn sort_terms(&mut self, multipliers: &Multipliers, windows: &[Window], lane_count: usize) {
        self.digits.clear();
        self.cursors.clear();
        let mut ranges = Vec::with_capacity(windows.len());
        for &window in windows {
            let (first_digit, first_bucket) = (self.digits.len(), self.cursors.len());
            multipliers.append_digits(window, &mut self.digits);
            (self.cursors).resize(first_bucket + window.count_buckets(), 0);
            let lengths = &mut self.cursors[first_bucket..];
            for &digit in &self.digits[first_digit..] {
                if let Some(length) = find_cursor(lengths, digit) {
                    *length += 1;
                }
            }
            ranges.push((first_digit..self.digits.len(), first_bucket));
        }
        let entry_count = self.assign_lanes(lane_count);
        let padding = Entry::try_from(2 * multipliers.count_terms()).expect("under 2^31 terms");
        self.entries.clear();
        self.entries.resize(entry_count, padding);
        let entries = &mut self.entries[..];
        for (digit_range, first_bucket) in ranges {
            let cursors = &mut self.cursors[first_bucket..];
            for (term_index, &digit) in self.digits[digit_range].iter().enumerate() {
                if let Some(cursor) = find_cursor(cursors, digit) {
                    entries[*cursor as usize] = 2 * term_index as Entry + Entry::from(digit & 1);
                    *cursor += lane_count as u32;
                }
            }
        }
    }

    /// Forms the groups, and replaces each bucket's length by its first entry's index. Returns the entry count.
    #[inline(always)]
    fn assign_lanes(&mut self, lane_count: usize) -> usize {
        let get_class = |length: u32| MAX_SORTED_LENGTH.min(length as usize);
        let mut positions = [0; MAX_SORTED_LENGTH + 1];
        (self.cursors.iter()).for_each(|&length| positions[get_class(length)] += 1);
        let mut bucket_count = 0;
        for position in &mut positions {
            bucket_count += std::mem::replace(position, bucket_count);
        }
        self.bucket_indexes.resize(bucket_count, 0);
        for (bucket_index, &length) in (0..).zip(&self.cursors) {
            let position = &mut positions[get_class(length)];
            self.bucket_indexes[*position] = bucket_index;
            *position += 1;
        }
        self.row_counts.clear();
        let mut entry_count = 0;
        for group in self.bucket_indexes.chunks_exact(lane_count) {
            let mut row_count = 1;
            for (entry_index, &bucket_index) in (entry_count as u32..).zip(group) {
                let cursor = &mut self.cursors[bucket_index as usize];
                row_count = row_count.max(std::mem::replace(cursor, entry_index));
            }
            self.row_counts.push(row_count);
            entry_count += row_count as usize * lane_count;
        }
        assert!(u32::try_from(entry_count).is_ok(), "{entry_count} entries");
        entry_count
    }
}

/// The bucket of magnitude `i + 1` has `cursors[i]`. A zero digit has none.
#[inline(always)]
fn find_cursor(cursors: &mut [u32], digit: Digit) -> Option<&mut u32> {
    cursors.get_mut(usize::from(digit >> 1).wrapping_sub(1))
}
