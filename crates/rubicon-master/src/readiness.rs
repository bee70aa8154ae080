//! A standby's signed offer to take over a shard.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{Hash, PublicKey, SecretKey, ShardId, Signature, encode};

const READINESS_NAMESPACE: &[u8] = b"rubicon/readiness";

/// States that a collator has caught up with a shard that it does not own.
///
/// A standby sends one per tick while [`MasterState::evaluate_readiness`](crate::MasterState::evaluate_readiness)
/// finds that it has an effect.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Readiness {
    /// The signer's collator index.
    pub collator: u16,
    /// The shard.
    pub shard: ShardId,
    /// The current owner's term. The statement is void in any other.
    pub term: u64,
    /// The last final shard height that the signer has applied.
    pub height: u64,
    /// The signer holds the shard's inbound slices up to this master height.
    pub complete_master_height: u64,
    /// Covers the chain id and the other fields.
    pub signature: Signature,
}

impl Readiness {
    /// Signs a statement with `key`, the secret of collator index `collator`.
    pub fn sign(
        epoch_id: &Hash,
        key: &SecretKey,
        collator: u16,
        shard: ShardId,
        term: u64,
        height: u64,
        complete_master_height: u64,
    ) -> Self {
        let mut readiness = Self {
            collator,
            shard,
            term,
            height,
            complete_master_height,
            signature: Signature([0; 64]),
        };
        readiness.signature = key.sign(READINESS_NAMESPACE, &readiness.encode_message(epoch_id));
        readiness
    }

    pub(crate) fn verify(&self, epoch_id: &Hash, key: &PublicKey) -> bool {
        key.verify(
            READINESS_NAMESPACE,
            &self.encode_message(epoch_id),
            &self.signature,
        )
    }

    fn encode_message(&self, epoch_id: &Hash) -> Vec<u8> {
        let heights = (self.height, self.complete_master_height);
        encode(&(epoch_id, self.collator, self.shard, self.term, heights))
    }
}
