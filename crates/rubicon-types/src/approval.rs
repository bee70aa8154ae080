//! Validators' offline signatures of an epoch start or a configuration change.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, SecretKey, Signature, ValidatorKeys};

/// The smallest number of votes that is more than two thirds of `member_count`.
pub const fn compute_quorum(member_count: usize) -> usize {
    member_count * 2 / 3 + 1
}

/// One validator's signature of an [`EpochStart`](crate::EpochStart) or a [`ConfigChange`](crate::ConfigChange).
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    /// The index into the validators of the approving epoch.
    pub validator: u16,
    /// The signature of the start's or the change's hash.
    pub signature: Signature,
}

/// What an [`Approval`] signs. Each kind of subject has its own namespace.
pub(crate) struct ApprovalSubject {
    pub namespace: &'static [u8],
    pub hash: Hash,
}

impl ApprovalSubject {
    pub fn sign_approval(&self, validator: u16, key: &SecretKey) -> Approval {
        Approval {
            validator,
            signature: key.sign(self.namespace, &self.hash.0),
        }
    }

    /// Checks that `approvals` are valid signatures of distinct `validators`, however few.
    pub fn verify_signatures(
        &self,
        validators: &[ValidatorKeys],
        approvals: &[Approval],
    ) -> Result<(), String> {
        if !approvals.is_sorted_by(|left, right| left.validator < right.validator) {
            return Err("approvals must be in strictly ascending validator order".into());
        }
        let is_invalid = |approval: &&Approval| {
            (validators.get(usize::from(approval.validator))).is_none_or(|keys| {
                !(keys.signing_key).verify(self.namespace, &self.hash.0, &approval.signature)
            })
        };
        match approvals.iter().find(is_invalid) {
            Some(Approval { validator, .. }) => Err(format!(
                "the approval of validator {validator} is not a signature of this change"
            )),
            None => Ok(()),
        }
    }

    /// Checks that `approvals` are valid signatures of a quorum of `validators`.
    pub fn verify_quorum(
        &self,
        validators: &[ValidatorKeys],
        approvals: &[Approval],
    ) -> Result<(), String> {
        let (approval_count, quorum) = (approvals.len(), compute_quorum(validators.len()));
        if approval_count < quorum {
            return Err(format!(
                "the change has {approval_count} approvals; it needs {quorum}"
            ));
        }
        self.verify_signatures(validators, approvals)
    }
}
