//! A standby's signed offer to take over a shard.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{Epoch, Hash, SecretKey, ShardId, Signature, encode};

use crate::Certificate;

const READINESS_NAMESPACE: &[u8] = b"rubicon/readiness";

/// What a failover vote signs: the verifier has found the owner of `shard` in `term` silent or
/// stale, while the shard's final block had `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OwnerFault {
    /// The shard.
    pub shard: ShardId,
    /// The owner's term.
    pub term: u64,
    /// The shard's final height.
    pub height: u64,
}

impl OwnerFault {
    /// What a vote signs.
    pub fn hash(&self) -> Hash {
        Hash::of_value("rubicon/owner-fault", self)
    }
}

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
    /// Covers the chain id and the fields above.
    pub signature: Signature,
    /// A quorum's votes for [`get_owner_fault`](Self::get_owner_fault). Every effect but a
    /// failback needs them.
    pub certificate: Option<Certificate>,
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
            certificate: None,
        };
        readiness.signature = key.sign(READINESS_NAMESPACE, &readiness.encode_message(epoch_id));
        readiness
    }

    /// The subject of `certificate`.
    pub fn get_owner_fault(&self) -> OwnerFault {
        OwnerFault {
            shard: self.shard,
            term: self.term,
            height: self.height,
        }
    }

    /// Whether the collator that the statement names has signed it in `epoch`.
    pub fn is_signed_in(&self, epoch: &Epoch) -> bool {
        let message = self.encode_message(&epoch.id);
        (epoch.config.collators.get(usize::from(self.collator)))
            .is_some_and(|key| key.verify(READINESS_NAMESPACE, &message, &self.signature))
    }

    fn encode_message(&self, epoch_id: &Hash) -> Vec<u8> {
        let heights = (self.height, self.complete_master_height);
        encode(&(epoch_id, self.collator, self.shard, self.term, heights))
    }
}
