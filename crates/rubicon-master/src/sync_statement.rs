//! A member's signed statement that it is ready for the next epoch.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{
    Hash, PublicKey, SecretKey, ShardSet, Signature, SignatureCheck, encode, verify_signatures,
};

use crate::MasterState;

const NAMESPACE: &[u8] = b"rubicon/sync-statement";

/// A random number that identifies one run of a validator's consensus process.
pub type RunId = u128;

/// States that one process follows the master chain, holds its shards of the prepared epoch, and
/// supports that epoch's protocol version.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SyncStatement {
    /// The signing key of the process's validator or collator.
    pub member_key: PublicKey,
    /// The revision that prepared the epoch.
    pub revision: u32,
    /// The process's final master height.
    pub master_height: u64,
    /// The shards whose states and outgoing slices the process holds.
    pub shards: ShardSet,
    /// Present if the process runs master consensus.
    pub run_id: Option<RunId>,
    /// Covers the current epoch's id and the fields above.
    pub signature: Signature,
}

impl SyncStatement {
    /// Signs a statement about the epoch that `state` has prepared.
    pub fn sign(
        epoch_id: &Hash,
        key: &SecretKey,
        state: &MasterState,
        shards: ShardSet,
        run_id: Option<RunId>,
    ) -> Self {
        let mut statement = Self {
            member_key: key.public_key(),
            revision: state.revisions.count(),
            master_height: state.height,
            shards,
            run_id,
            signature: Signature([0; 64]),
        };
        statement.signature = key.sign(NAMESPACE, &statement.encode_message(epoch_id));
        statement
    }

    /// Whether each of `statements` was signed with its `member_key`, in the epoch `epoch_id`.
    #[must_use]
    pub fn verify_batch(epoch_id: &Hash, statements: &[Self]) -> bool {
        let messages = Vec::from_iter(
            statements
                .iter()
                .map(|entry| entry.encode_message(epoch_id)),
        );
        let checks = statements
            .iter()
            .zip(&messages)
            .map(|(statement, message)| SignatureCheck {
                public_key: statement.member_key,
                message,
                signature: statement.signature,
            });
        verify_signatures(NAMESPACE, checks)
    }

    /// Whether the two are from one member, and both claim a shard or its consensus process.
    pub(crate) fn overlaps(&self, other: &Self) -> bool {
        self.member_key == other.member_key
            && (self.shards.0 & other.shards.0 != 0 || self.run_id.and(other.run_id).is_some())
    }

    fn encode_message(&self, epoch_id: &Hash) -> Vec<u8> {
        encode(&(
            epoch_id,
            self.member_key,
            self.revision,
            self.master_height,
            self.shards,
            self.run_id,
        ))
    }
}
