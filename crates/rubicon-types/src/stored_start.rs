//! The encodings of an [`EpochStart`]. Its configuration's protocol version selects one.
//!
//! Up to version 4, a start had no field for its [`RecoveryTerms`]. Each value was an entry of
//! `dropped_blocks`: 15 zero bytes, a tag, and a big-endian `u128`. The id of such an epoch is the
//! hash of that form, so it is unpacked when it is read, and packed again when it is written.

use std::{io, num::NonZeroU64, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    EpochConfig, EpochStart, Hash, RecoveryTerms, ResendRule, StartReason, Upgrade, is_old_version,
};

const PREFIX: [u8; 15] = [0; 15];
const NONCE_TAG: u8 = 0;
const PAYMENTS_HASH_TAG: u8 = 1;
const ANCESTOR_TIME_TAG: u8 = 2;
const RESEND_RULE_TAG: u8 = 3;
const RESUMPTION_TAG: u8 = 4;
const REFUSED_EXPIRY_TAG: u8 = 5;
const SENDER_FILTER_TAG: u8 = 6;
const ID_FILTER_TAG: u8 = 7;

/// An [`EpochStart`] as it is stored. In an old version, the last two fields are empty and not encoded.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct StoredStart {
    previous_id: Hash,
    reason: StartReason,
    config: Arc<EpochConfig>,
    parent_height: u64,
    parent_hash: Hash,
    dropped_blocks: Vec<Hash>,
    #[serde(default, skip_serializing_if = "RecoveryTerms::is_empty")]
    recovery: RecoveryTerms,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    upgrade: Option<Upgrade>,
}

impl From<EpochStart> for StoredStart {
    fn from(mut start: EpochStart) -> Self {
        if is_old_version(start.config.protocol_version) {
            let terms = std::mem::take(&mut start.recovery);
            start.dropped_blocks.splice(..0, pack_terms(&terms));
        }
        Self {
            previous_id: start.previous_id,
            reason: start.reason,
            config: start.config,
            parent_height: start.parent_height,
            parent_hash: start.parent_hash,
            dropped_blocks: start.dropped_blocks,
            recovery: start.recovery,
            upgrade: start.upgrade,
        }
    }
}

impl TryFrom<StoredStart> for EpochStart {
    type Error = String;

    fn try_from(mut stored: StoredStart) -> Result<Self, String> {
        if is_old_version(stored.config.protocol_version) {
            let count = (stored.dropped_blocks.iter())
                .take_while(|entry| entry.0.starts_with(&PREFIX))
                .count();
            let entries = Vec::from_iter(stored.dropped_blocks.drain(..count));
            let terms = unpack_terms(&entries);
            // Otherwise the start would hold something that its id does not cover.
            if pack_terms(&terms) != entries || !stored.recovery.is_empty() {
                return Err(format!(
                    "the start of epoch {} has recovery terms that protocol version {} does not define",
                    stored.config.epoch, stored.config.protocol_version
                ));
            }
            stored.recovery = terms;
        }
        Ok(Self {
            previous_id: stored.previous_id,
            reason: stored.reason,
            config: stored.config,
            parent_height: stored.parent_height,
            parent_hash: stored.parent_hash,
            dropped_blocks: stored.dropped_blocks,
            recovery: stored.recovery,
            upgrade: stored.upgrade,
        })
    }
}

impl BorshSerialize for EpochStart {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let stored = StoredStart::from(self.clone());
        let parent = (stored.parent_height, stored.parent_hash);
        let fields = (stored.previous_id, stored.reason, &stored.config, parent);
        borsh::to_writer(&mut *writer, &(fields, &stored.dropped_blocks))?;
        match is_old_version(stored.config.protocol_version) {
            true => Ok(()),
            false => borsh::to_writer(writer, &(&stored.recovery, &stored.upgrade)),
        }
    }
}

impl BorshDeserialize for EpochStart {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (previous_id, reason, config): (_, _, Arc<EpochConfig>) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (parent_height, parent_hash, dropped_blocks) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (recovery, upgrade) = match is_old_version(config.protocol_version) {
            true => Default::default(),
            false => BorshDeserialize::deserialize_reader(reader)?,
        };
        let stored = StoredStart {
            previous_id,
            reason,
            config,
            parent_height,
            parent_hash,
            dropped_blocks,
            recovery,
            upgrade,
        };
        Self::try_from(stored).map_err(|reason| io::Error::new(io::ErrorKind::InvalidData, reason))
    }
}

/// The entries in ascending order.
fn pack_terms(terms: &RecoveryTerms) -> Vec<Hash> {
    let mut entries = Vec::new();
    let mut push_values = |tag, values: &mut dyn Iterator<Item = (u64, u64)>| {
        entries.extend(values.map(|(high, low)| {
            let mut entry = Hash::ZERO;
            entry.0[PREFIX.len()] = tag;
            entry.0[16..24].copy_from_slice(&high.to_be_bytes());
            entry.0[24..].copy_from_slice(&low.to_be_bytes());
            entry
        }));
    };
    let split_value = |value: u128| ((value >> 64) as u64, value as u64);
    let split_rule = |rule: &ResendRule| (rule.id, rule.predecessor_id.map_or(0, u64::from));
    push_values(NONCE_TAG, &mut terms.nonce.map(split_value).into_iter());
    push_values(
        PAYMENTS_HASH_TAG,
        &mut terms.payments_hash.map(split_value).into_iter(),
    );
    push_values(ANCESTOR_TIME_TAG, &mut terms.ancestor_times.iter().copied());
    push_values(
        RESEND_RULE_TAG,
        &mut terms.resend_rules.iter().map(split_rule),
    );
    push_values(RESUMPTION_TAG, &mut terms.resumptions.iter().copied());
    push_values(
        REFUSED_EXPIRY_TAG,
        &mut terms.refused_expiries.iter().copied(),
    );
    let filter = &terms.sender_filter;
    push_values(
        SENDER_FILTER_TAG,
        &mut (0..).zip(filter.senders.0.iter().copied()),
    );
    push_values(ID_FILTER_TAG, &mut (0..).zip(filter.ids.0.iter().copied()));
    entries
}

/// The inverse of [`pack_terms`]. It ignores an entry with an unknown tag.
fn unpack_terms(entries: &[Hash]) -> RecoveryTerms {
    let mut terms = RecoveryTerms::default();
    for Hash(entry) in entries {
        let value = u128::from_be_bytes(std::array::from_fn(|index| entry[16 + index]));
        let (high, low) = ((value >> 64) as u64, value as u64);
        match entry[PREFIX.len()] {
            NONCE_TAG => terms.nonce = Some(value),
            PAYMENTS_HASH_TAG => terms.payments_hash = Some(value),
            ANCESTOR_TIME_TAG => _ = terms.ancestor_times.insert((high, low)),
            RESEND_RULE_TAG => {
                let (id, predecessor_id) = (high, NonZeroU64::new(low));
                terms.resend_rules.insert(ResendRule { id, predecessor_id });
            }
            RESUMPTION_TAG => _ = terms.resumptions.insert((high, low)),
            REFUSED_EXPIRY_TAG => _ = terms.refused_expiries.insert((high, low)),
            SENDER_FILTER_TAG => terms.sender_filter.senders.0.push(low),
            ID_FILTER_TAG => terms.sender_filter.ids.0.push(low),
            _ => {}
        }
    }
    terms
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use serde_json::json;

    use super::*;
    use crate::{SignerKnowledge, decode, encode};

    /// The fields of a start as release 0.6.0 encoded them, with one entry per tag in `tags`.
    fn create_old_fields(tags: &[u8]) -> (Hash, StartReason, EpochConfig, u64, Hash, Vec<Hash>) {
        let config = EpochConfig {
            protocol_version: 4,
            ..EpochConfig::new(1)
        };
        let create_entry = |tag: &u8| {
            let high = u64::from(*tag < SENDER_FILTER_TAG);
            let text = format!("{:030}{tag:02x}{high:016x}{:016x}", 0, 10 + tag);
            text.parse::<Hash>().unwrap()
        };
        let entries = tags.iter().map(create_entry).chain([Hash([9; 32])]);
        (
            Hash([1; 32]),
            StartReason::Recovery,
            config,
            7,
            Hash([2; 32]),
            entries.collect(),
        )
    }

    #[test]
    fn old_start_is_unpacked_and_keeps_its_bytes() {
        let fields = create_old_fields(&[0, 1, 2, 3, 4, 5, 6, 7]);
        let start: EpochStart = decode(&encode(&fields)).unwrap();
        assert_eq!(start.dropped_blocks, [Hash([9; 32])]);
        let terms = &start.recovery;
        assert_eq!(terms.nonce, Some(1 << 64 | 10));
        assert_eq!(terms.payments_hash, Some(1 << 64 | 11));
        assert_eq!(terms.ancestor_times, BTreeSet::from([(1, 12)]));
        let (id, predecessor_id) = (1, NonZeroU64::new(13));
        assert!(
            terms
                .resend_rules
                .iter()
                .eq([&ResendRule { id, predecessor_id }])
        );
        assert_eq!(terms.resumptions, BTreeSet::from([(1, 14)]));
        assert_eq!(terms.refused_expiries, BTreeSet::from([(1, 15)]));
        assert_eq!(terms.sender_filter.senders.0, [16]);
        assert_eq!(terms.sender_filter.ids.0, [17]);
        assert_eq!(encode(&start), encode(&fields));
        let json = serde_json::to_value(&start).unwrap();
        assert_eq!(json["dropped_blocks"], json!(fields.5));
        assert_eq!(serde_json::from_value::<EpochStart>(json).unwrap(), start);
    }

    #[test]
    fn old_start_cannot_carry_terms_that_its_id_does_not_cover() {
        for tags in [&[8][..], &[1, 0], &[2, 2]] {
            assert!(decode::<EpochStart>(&encode(&create_old_fields(tags))).is_err());
        }
        let start: EpochStart = decode(&encode(&create_old_fields(&[]))).unwrap();
        let mut json = serde_json::to_value(&start).unwrap();
        json["recovery"] = json!({"ancestor_times": [[1, 2]]});
        assert!(serde_json::from_value::<EpochStart>(json).is_err());
    }

    #[test]
    fn current_start_encodes_every_term() {
        let fields = create_old_fields(&[0, 1, 2, 3, 4, 5, 6, 7]);
        let mut start: EpochStart = decode(&encode(&fields)).unwrap();
        start.config = Arc::new(EpochConfig::new(1));
        start.recovery.knowledge = Some(SignerKnowledge {
            known_until_ms: 3,
            proposed_at_ms: 4,
        });
        assert_eq!(decode::<EpochStart>(&encode(&start)).unwrap(), start);
        let json = serde_json::to_value(&start).unwrap();
        assert_eq!(json["dropped_blocks"], json!([Hash([9; 32])]));
        assert_eq!(serde_json::from_value::<EpochStart>(json).unwrap(), start);
    }
}
