//! Sorts and searches many integers at once.

/// Sorts `items` by their upper 32 bits, which must be below `key_limit`. The sort is stable if the
/// lower bits are ascending.
pub(crate) fn sort_by_upper_half(items: &mut Vec<u64>, key_limit: usize) {
    const MAX_DIGIT_BITS: u32 = 12;
    if items.len() < 1 << (MAX_DIGIT_BITS - 2) {
        return items.sort_unstable();
    }
    let key_bits = key_limit.next_power_of_two().ilog2().max(1);
    let digit_bits = key_bits.div_ceil(key_bits.div_ceil(MAX_DIGIT_BITS));
    let (mut sorted, mut offsets) = (vec![0; items.len()], vec![0u32; 1 << digit_bits]);
    for shift in (32..32 + key_bits).step_by(digit_bits as usize) {
        let get_digit = |item: u64| (item >> shift) as usize & ((1 << digit_bits) - 1);
        offsets.fill(0);
        items.iter().for_each(|&item| offsets[get_digit(item)] += 1);
        (offsets.iter_mut()).fold(0, |start, offset| start + std::mem::replace(offset, start));
        for &item in items.iter() {
            let offset = &mut offsets[get_digit(item)];
            sorted[*offset as usize] = item;
            *offset += 1;
        }
        std::mem::swap(items, &mut sorted);
    }
}

/// For each of `keys`, the number of the ascending `values` that are below it. All binary searches advance
/// together, so that their cache misses overlap.
pub(crate) fn find_partition_points(values: &[u64], keys: &[u64]) -> Vec<usize> {
    let (mut starts, mut length) = (vec![0; keys.len()], values.len());
    while length > 0 {
        let step = length.div_ceil(2);
        for (start, &key) in starts.iter_mut().zip(keys) {
            *start += std::hint::select_unpredictable(values[*start + step - 1] < key, step, 0);
        }
        length -= step;
    }
    starts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partition_points_equal_those_of_single_searches() {
        let keys = Vec::from_iter(0..80);
        for length in 0..50 {
            let values = Vec::from_iter((0..length).map(|index| 1 + index / 2 * 3));
            let find_point = |&key: &u64| values.partition_point(|&value| value < key);
            let expected = Vec::from_iter(keys.iter().map(find_point));
            assert_eq!(
                find_partition_points(&values, &keys),
                expected,
                "length {length}"
            );
        }
    }

    #[test]
    fn order_equals_that_of_a_comparison_sort() {
        for key_limit in [1, 2, 100, 4096, 4097, 78_000, 1 << 24, u32::MAX.into()] {
            let create_item = |index: u64| (index * 0x9e37_79b9 % key_limit) << 32 | index;
            let mut items = Vec::from_iter((0..5000).map(create_item));
            let mut expected = items.clone();
            expected.sort_unstable();
            sort_by_upper_half(&mut items, key_limit as usize);
            assert_eq!(items, expected, "key_limit {key_limit}");
        }
    }
}
