//! Where an account stores a new hold or grant. A record's *slot* is the id of its extensions.
//!
//! An expired or revoked record stays until its slot is reused, because its counter proves the expiry
//! of the payments that waited under it.

/// The slots beyond an account's limit of active records.
pub(crate) const SPARE_SLOT_COUNT: usize = 16;

/// The slot for a new record, or `None` if `max_active_count` are active at `chain_time_ms`. `records`
/// has the slot and `expires_at_ms` of each stored record, by ascending slot.
///
/// The record that ended first is replaced if no slot is free, or once two payment lifetimes have passed:
/// one for its payments to expire, and one for their clients to get the proof.
pub(crate) fn select_slot(
    records: impl Iterator<Item = (u64, u64)>,
    max_active_count: usize,
    chain_time_ms: u64,
    max_payment_lifetime_ms: u64,
) -> Option<u64> {
    let (mut active_count, mut free_slot, mut first_ended) = (0, 0, None);
    for (slot, expires_at_ms) in records {
        free_slot += u64::from(slot == free_slot);
        if chain_time_ms <= expires_at_ms {
            active_count += 1;
        } else if first_ended.is_none_or(|(_, first_ms)| expires_at_ms < first_ms) {
            first_ended = Some((slot, expires_at_ms));
        }
    }
    let is_full = free_slot >= (max_active_count + SPARE_SLOT_COUNT) as u64;
    let replaced = first_ended.filter(|(_, expires_at_ms)| {
        is_full || chain_time_ms - expires_at_ms > max_payment_lifetime_ms.saturating_mul(2)
    });
    (active_count < max_active_count).then(|| replaced.map_or(free_slot, |(slot, _)| slot))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ended_record_keeps_its_slot_for_two_lifetimes_unless_none_is_free() {
        let select = |records: &[(u64, u64)]| select_slot(records.iter().copied(), 2, 100, 10);
        assert_eq!(select(&[]), Some(0));
        assert_eq!(select(&[(0, 80), (2, 100)]), Some(1));
        assert_eq!(select(&[(0, 79), (1, 78), (2, 78)]), Some(1));
        assert_eq!(select(&[(0, 0), (1, 100), (2, 101)]), None);
        let full = Vec::from_iter((0..18).map(|slot| (slot, 99 - u64::from(slot == 7))));
        assert_eq!((select(&full[..17]), select(&full)), (Some(17), Some(7)));
    }
}
