//! The service's log records: a format version byte, then a Borsh value.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rubicon_store::{Location, RecordKey, Store};
use rubicon_types::{DecodeError, Hash, decode, encode};

use crate::message::Checkpoint;

const FORMAT_VERSION: u8 = 1;
const CHECKPOINT_FORMAT_VERSION: u8 = 2;
/// The shard number in the keys of the master chain's records.
pub(crate) const MASTER_SHARD: u8 = 255;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum RecordKind {
    /// A `FinalMasterBlock`, keyed by its height.
    FinalBlock = 0,
    /// A `Checkpoint`, keyed by its height.
    Checkpoint = 1,
    /// A notarized `MasterBlock`, keyed by its height.
    Proposal = 2,
    /// A `QuorumCertificate` that let the validator enter a view, keyed by its own view.
    Certificate = 3,
    /// The `VoteSubject` of the validator's own nullify or finalize vote, keyed by its view.
    Vote = 4,
    /// The validator's `VotingStatus`. The last one in the log applies.
    VotingStatus = 5,
    /// Every known `ApprovedEpochStart`, keyed by the epoch in which the other records are valid.
    EpochStarts = 12,
    /// The `ForkEvidence` with which the process has halted.
    ForkEvidence = 13,
    /// The `ClockRecord` of the process. The last one in the log applies.
    Clock = 15,
}

impl RecordKind {
    pub fn create_key(self, height: u64) -> RecordKey {
        RecordKey {
            kind: self as u8,
            shard: MASTER_SHARD,
            height,
            hash: Hash::ZERO,
        }
    }

    /// The height and location of each record of this kind, in append order.
    pub fn select_records(
        self,
        records: &[(RecordKey, Location)],
    ) -> impl Iterator<Item = (u64, Location)> {
        let records = records
            .iter()
            .filter(move |(key, _)| key.kind == self as u8);
        records.map(|(key, location)| (key.height, *location))
    }
}

pub(crate) fn encode_record(value: &impl BorshSerialize) -> Bytes {
    encode(&(FORMAT_VERSION, value)).into()
}

/// The inverse of [`encode_record`].
pub(crate) fn decode_record<T: BorshDeserialize>(payload: &[u8]) -> Option<T> {
    decode(payload.strip_prefix(&[FORMAT_VERSION])?).ok()
}

/// Returns `None`, and logs why, if the record is damaged, pruned or of another format version.
pub(crate) async fn read_record<T: BorshDeserialize>(
    store: &Store,
    location: Location,
) -> Option<T> {
    read_versioned(store, location, |version, content| match version {
        FORMAT_VERSION => Some(decode(content)),
        _ => None,
    })
    .await
}

pub(crate) fn encode_checkpoint(checkpoint: &Checkpoint) -> Bytes {
    encode(&(CHECKPOINT_FORMAT_VERSION, checkpoint)).into()
}

/// Like [`read_record`], for a record of [`RecordKind::Checkpoint`].
pub(crate) async fn read_checkpoint(store: &Store, location: Location) -> Option<Checkpoint> {
    read_versioned(store, location, |version, content| match version {
        CHECKPOINT_FORMAT_VERSION => Some(decode(content)),
        _ => None,
    })
    .await
}

/// `decode_version` returns `None` for a format version that it does not know.
pub(crate) async fn read_versioned<T>(
    store: &Store,
    location: Location,
    decode_version: impl FnOnce(u8, &[u8]) -> Option<Result<T, DecodeError>>,
) -> Option<T> {
    let error = match store.read(location).await {
        Ok(payload) => match (payload.split_first())
            .and_then(|(&version, content)| decode_version(version, content))
        {
            Some(Ok(value)) => return Some(value),
            Some(Err(error)) => error.to_string(),
            None => format!("format version {:?} is unknown", payload.first()),
        },
        Err(error) => error.to_string(),
    };
    tracing::warn!(?location, error, "master chain record is unreadable");
    None
}

#[cfg(test)]
mod tests {
    use rubicon_master::{Proposal, QuorumCertificate, VoteSubject};
    use rubicon_types::Signature;

    use super::*;

    #[test]
    fn records_match_golden_bytes() {
        let nullify = encode_record(&VoteSubject::Nullify(0x0102));
        assert_eq!(nullify[..], [1, 1, 2, 1, 0, 0, 0, 0, 0, 0]);

        let certificate = QuorumCertificate {
            subject: VoteSubject::Finalize(Proposal {
                view: 9,
                parent_view: 8,
                block_hash: Hash([7; 32]),
            }),
            signatures: vec![(3, Signature([5; 64]))],
        };
        let expected = [
            &[1, 2, 9, 0, 0, 0, 0, 0, 0, 0, 8, 0, 0, 0, 0, 0, 0, 0][..],
            &[7; 32],
            &[1, 0, 0, 0, 3, 0],
            &[5; 64],
        ];
        assert_eq!(encode_record(&certificate), expected.concat());
    }
}
