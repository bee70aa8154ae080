//! Keeps one sender or one client from filling a stream that all single submissions share.

use std::{collections::HashMap, hash::Hash};

use rubicon_types::Address;

/// One unanswered payment.
#[derive(Clone, Copy)]
pub(crate) struct Claim {
    /// Identifies an IP address.
    pub client: u32,
    pub sender: Address,
    pub byte_count: usize,
}

/// The unanswered bytes of one stream. Anyone may use its first half. Its third quarter is for senders
/// with little pending, and its last for clients with little pending.
pub(crate) struct StreamShares {
    max_bytes: usize,
    byte_count: usize,
    client_bytes: HashMap<u32, usize>,
    /// Signatures are not yet checked, so a sender is counted for each client apart.
    sender_bytes: HashMap<(u32, Address), usize>,
}

impl StreamShares {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            max_bytes,
            byte_count: 0,
            client_bytes: HashMap::new(),
            sender_bytes: HashMap::new(),
        }
    }

    /// Adds `claim`, unless it exceeds its share. Returns whether it was added.
    pub fn add_claim(&mut self, claim: &Claim) -> bool {
        let sender_key = (claim.client, claim.sender);
        let is_large = |held_bytes: Option<&usize>| {
            held_bytes.is_some_and(|bytes| *bytes > self.max_bytes / 256)
        };
        let quarter_count = if is_large(self.sender_bytes.get(&sender_key)) {
            2
        } else if is_large(self.client_bytes.get(&claim.client)) {
            3
        } else {
            4
        };
        if self.byte_count + claim.byte_count > self.max_bytes / 4 * quarter_count {
            return false;
        }
        self.byte_count += claim.byte_count;
        *self.client_bytes.entry(claim.client).or_default() += claim.byte_count;
        *self.sender_bytes.entry(sender_key).or_default() += claim.byte_count;
        true
    }

    pub fn remove_claim(&mut self, claim: &Claim) {
        self.byte_count -= claim.byte_count;
        subtract_bytes(&mut self.client_bytes, claim.client, claim.byte_count);
        subtract_bytes(
            &mut self.sender_bytes,
            (claim.client, claim.sender),
            claim.byte_count,
        );
    }
}

fn subtract_bytes<K: Eq + Hash>(held_bytes: &mut HashMap<K, usize>, key: K, byte_count: usize) {
    if let Some(remaining @ 1..) = held_bytes.remove(&key).map(|bytes| bytes - byte_count) {
        held_bytes.insert(key, remaining);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sender_fills_half_and_client_three_quarters() {
        let (mut shares, mut added) = (StreamShares::new(400), Vec::new());
        let added_counts = [(1, 1), (1, 100), (100, 1)].map(|(client_count, sender_count)| {
            let claims = (0..100).map(|index: u8| Claim {
                client: (index % client_count).into(),
                sender: Address([index % sender_count; 32]),
                byte_count: 10,
            });
            added.extend(claims.filter(|claim| shares.add_claim(claim)));
            added.len()
        });
        assert_eq!(added_counts, [20, 30, 40]);
        added.iter().for_each(|claim| shares.remove_claim(claim));
        assert!(
            shares.byte_count == 0
                && shares.client_bytes.is_empty()
                && shares.sender_bytes.is_empty()
        );
    }
}
