//! Reads the block formats of protocol version 1, whose headers have epoch 0.
//!
//! A header has no bounce fields. An outcome leaf is `BLAKE3(id:32 outcome:u8 zeros:31)`. Records
//! and traces have format version 1, and hold no [`Charge`](crate::Charge) or bounce.

use crate::{Hash, OutcomeLeaf, merkle};

/// The only epoch of protocol version 1.
pub const EPOCH: u32 = 0;

/// The leaf of an external, with zeros for the fields to which version 1 does not commit.
pub fn create_outcome_leaf(id: Hash, outcome: u8) -> OutcomeLeaf {
    OutcomeLeaf {
        id,
        outcome,
        ..OutcomeLeaf::default()
    }
}

pub(crate) fn encode_outcome_leaf(leaf: OutcomeLeaf) -> [u8; 64] {
    let mut block = merkle::join_pair(&leaf.id, &Hash::ZERO);
    block[32] = leaf.outcome;
    block
}
