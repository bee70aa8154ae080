//! What a header commits to for each external.
//!
//! ```text
//! leaf = BLAKE3(id:32 sender:32 first_sequence:u64 next_sequence:u64 fee:u64 lt:u64 outcome:u8 zeros:31)
//! ```

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Address, Hash, Header, merkle};

/// What an external took from its sender's account, apart from the amounts that it sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Charge {
    /// The sequence numbers used: the external's own and those that it skipped, or 0.
    pub sequence_count: u64,
    /// The fee collected.
    pub fee: u64,
}

/// One external's entry under [`Header::outcomes_root`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutcomeLeaf {
    /// The external's id.
    pub id: Hash,
    /// The owner of its sequence numbers: the account on which it ran, unless that has several counters.
    pub sender: Address,
    /// The first sequence number that it took or skipped; 0 if it used none.
    pub first_sequence: u64,
    /// Its own sequence number plus one; 0 if it used none.
    pub next_sequence: u64,
    /// The fee collected.
    pub fee: u64,
    /// The logical time of its execution. Its transfer `i` is emitted at `lt + 1 + i`.
    pub lt: u64,
    /// The outcome code; the application defines it.
    pub outcome: u8,
}

impl OutcomeLeaf {
    /// The leaf of the external with `id`, `sender` and `sequence`.
    #[inline]
    pub fn new(
        id: Hash,
        sender: Address,
        sequence: u64,
        lt: u64,
        outcome: u8,
        charge: Charge,
    ) -> Self {
        let next_sequence = match charge.sequence_count {
            0 => 0,
            _ => sequence.saturating_add(1),
        };
        Self {
            id,
            sender,
            first_sequence: next_sequence.saturating_sub(charge.sequence_count),
            next_sequence,
            fee: charge.fee,
            lt,
            outcome,
        }
    }

    /// The charge from which [`new`](Self::new) creates this leaf.
    #[inline]
    pub fn to_charge(&self) -> Charge {
        Charge {
            sequence_count: self.next_sequence.saturating_sub(self.first_sequence),
            fee: self.fee,
        }
    }

    /// The logical times of the credits of an executed payment with `transfer_count` transfers.
    pub fn get_credit_lts(&self, transfer_count: usize) -> Range<u64> {
        let first_lt = self.lt.saturating_add(1);
        first_lt..first_lt.saturating_add(transfer_count as u64)
    }

    /// Leaves the padding of `block` as it is.
    #[inline(always)]
    fn encode(self, block: &mut [u8; 128]) {
        block[..32].copy_from_slice(&self.id.0);
        block[32..64].copy_from_slice(&self.sender.0);
        let integers = [self.first_sequence, self.next_sequence, self.fee, self.lt];
        block[64..96].copy_from_slice(integers.map(u64::to_le_bytes).as_flattened());
        block[96] = self.outcome;
    }
}

/// The hashes of `leaves`.
pub fn hash_outcome_leaves(leaves: impl Iterator<Item = OutcomeLeaf>) -> Vec<Hash> {
    merkle::hash_encodings(leaves, OutcomeLeaf::encode)
}

/// Builds the tree of [`Header::outcomes_root`] from `leaves`, in input order.
pub fn build_outcome_tree(leaves: impl IntoIterator<Item = OutcomeLeaf>) -> merkle::Tree {
    merkle::Tree::new(hash_outcome_leaves(leaves.into_iter()))
}

/// Whether the multiproof `nodes` shows that the block with `header` has each of `leaves` at its
/// input index. The indexes must be strictly ascending, and there must be at least one. Always
/// false for a header of an old format.
#[must_use]
pub fn verify_outcomes(header: &Header, leaves: &[(u32, OutcomeLeaf)], nodes: &[Hash]) -> bool {
    let indexes = leaves.iter().map(|(index, _)| *index).collect();
    let hashes = hash_outcome_leaves(leaves.iter().map(|(_, leaf)| *leaf));
    !header.format.is_old()
        && merkle::compute_multiproof_root(header.external_count, indexes, hashes, nodes)
            == Some(header.outcomes_root)
}
