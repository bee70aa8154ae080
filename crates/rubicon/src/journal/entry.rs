//! The lines of a journal file.

use std::path::Path;

use rubicon_client::json::PaymentJson;
use rubicon_types::{Address, Hash};
use serde::{Deserialize, Serialize};

use crate::json_log::JsonLog;

/// Version 1 lacks `notes_hash` and `started_at_ms`. Version 2 lacks epochs, maximum fees, and the
/// signers of each signing.
pub const FORMAT_VERSION: u32 = 3;
/// The version of a batch's journal from its first signing with a nonce. Release 0.5.0 would ignore
/// that field, and pay the rows under ids that the journal lacks.
pub const NONCE_FORMAT_VERSION: u32 = 4;

/// The batch that a journal belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchIdentity {
    /// `None` only in a dry run that cannot connect.
    pub chain_id: Option<Hash>,
    pub sender: Address,
    /// Before format version 3: the hash of the signers, if the payments name any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signers_hash: Option<Hash>,
    pub rows_hash: Hash,
    pub row_count: usize,
    pub notes_hash: Option<Hash>,
}

impl BatchIdentity {
    /// The identity in the journal at `path`, if that is a batch's and readable.
    pub fn read_from_journal(path: &Path) -> Option<Self> {
        match JsonLog::<Entry>::read_entries(path).ok()?.first()? {
            Entry::Batch { identity, .. } => Some(*identity),
            _ => None,
        }
    }

    /// Says how the batch `recorded` differs from this one, if it does.
    pub(super) fn find_difference(&self, recorded: &Self) -> Option<&'static str> {
        let differ = |left: Option<Hash>, right: Option<Hash>| {
            left.zip(right).is_some_and(|(left, right)| left != right)
        };
        Some(match recorded {
            _ if differ(recorded.chain_id, self.chain_id) => "on another chain",
            _ if recorded.sender != self.sender => "from another account",
            _ if recorded.rows_hash != self.rows_hash => "with other rows",
            _ if differ(recorded.notes_hash, self.notes_hash) => {
                "with other text in its titles or extra columns"
            }
            _ => return None,
        })
    }
}

/// The fields that the payments of one signing share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub expires_at_ms: u64,
    pub max_fee: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nonce: Option<u64>,
    /// Empty if the sender's address is the only key.
    pub signers: Vec<Address>,
}

/// An epoch that a recovery started. Two recoveries from one backup have the same number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryEpoch {
    pub epoch: u32,
    /// `None` in an entry of release 0.5.0.
    pub epoch_id: Option<Hash>,
}

/// A payment that was signed under an idempotency key.
#[derive(Clone, Serialize, Deserialize)]
pub struct StoredPayment {
    pub format_version: u32,
    pub idempotency_key: String,
    pub payment: PaymentJson,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// Starts a batch's journal. It is repeated when the format version rises, so that an older
    /// release refuses the file.
    Batch {
        format_version: u32,
        identity: BatchIdentity,
        started_at_ms: Option<u64>,
        /// The signers of the `Signed` entries.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        original_signers: Vec<Address>,
    },
    /// Before format version 3: the rows were signed with consecutive sequence numbers.
    Signed {
        first_sequence: u64,
        expires_at_ms: u64,
        row_indexes: Vec<usize>,
    },
    /// Each row, by its index, got a payment with the sequence number beside it.
    Signing {
        terms: Terms,
        rows: Vec<(usize, u64)>,
    },
    /// The rows' payments of one signing, or else their newest, have this final status.
    Finished {
        status: String,
        signing_index: Option<usize>,
        row_indexes: Vec<usize>,
    },
    /// A recovery started this epoch, and may have dropped the block of any earlier result.
    Recovered(RecoveryEpoch),
    /// A signing of the only row.
    #[serde(untagged)]
    Payment(Box<StoredPayment>),
}
