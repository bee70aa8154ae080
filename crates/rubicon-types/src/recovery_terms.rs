//! What the start of a recovery says besides its parent: how to tell the dropped blocks, and which
//! dropped externals may run again.

use std::{collections::BTreeSet, num::NonZeroU64};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Address, EpochStart, Hash};

/// The part of an [`EpochStart`] that only a recovery fills. Release 0.5.0 left it empty.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(default, deny_unknown_fields)]
pub struct RecoveryTerms {
    /// Makes the id unique, so that two recoveries from one backup start different epochs.
    #[serde(with = "borsh_hex")]
    pub nonce: Option<u128>,
    /// Makes the approvals sign the plan's list of dropped payments.
    #[serde(with = "borsh_hex")]
    pub payments_hash: Option<u128>,
    /// Tells the blocks that the recovery knowingly drops from those of a chain that went on.
    /// Protocol versions up to 4 lack it.
    pub knowledge: Option<SignerKnowledge>,
    /// The height and `time_ms` of some master blocks of the kept chain. Time rises strictly with
    /// height, so the start drops each block that is out of order with them.
    pub ancestor_times: BTreeSet<(u64, u64)>,
    /// The height and `time_ms` of the first block after each of the kept chain's last outages. From
    /// protocol version 4 a block names its last one, so the start drops each block that names another.
    pub resumptions: BTreeSet<(u64, u64)>,
    /// The rules that shard owners apply to dropped externals.
    #[serde(with = "borsh_hex")]
    pub resend_rules: BTreeSet<ResendRule>,
    /// The first and last `expires_at_ms` of each range in which shard owners refuse the externals that
    /// match `sender_filter`. They cover the dropped externals whose rules do not fit.
    pub refused_expiries: BTreeSet<(u64, u64)>,
    /// The senders and ids to which `refused_expiries` apply.
    #[serde(with = "borsh_hex")]
    pub sender_filter: SenderFilter,
}

impl RecoveryTerms {
    /// Whether no field is set.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// The ranges of `refused_expiries`, ascending.
    pub fn iter_refused_expiries(&self) -> impl Iterator<Item = std::ops::RangeInclusive<u64>> {
        (self.refused_expiries.iter()).map(|&(first, last)| first..=last)
    }

    /// The number of values, with one per word of a filter.
    pub(crate) fn count_entries(&self) -> usize {
        let options = [
            self.nonce.is_some(),
            self.payments_hash.is_some(),
            self.knowledge.is_some(),
        ];
        let SenderFilter { senders, ids } = &self.sender_filter;
        options.into_iter().filter(|is_set| *is_set).count()
            + (self.ancestor_times.len() + self.resumptions.len())
            + (self.resend_rules.len() + self.refused_expiries.len())
            + (senders.0.len() + ids.0.len())
    }
}

/// JSON has no exact large integers, so such a value is its Borsh encoding in hexadecimal.
mod borsh_hex {
    use borsh::{BorshDeserialize, BorshSerialize};
    use serde::{Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(
        value: &impl BorshSerialize,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        hex::serialize(crate::encode(value), serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: BorshDeserialize>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        let bytes: Vec<u8> = hex::deserialize(deserializer)?;
        crate::decode(&bytes).map_err(D::Error::custom)
    }
}

/// How far the signers of a recovery knew the chain.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct SignerKnowledge {
    /// The `time_ms` of the newest final master block in the proposer's sources.
    pub known_until_ms: u64,
    /// The proposer's wall clock, and at least `known_until_ms`. The chain had stopped by then.
    pub proposed_at_ms: u64,
}

/// What the signers of a recovery knew of a final master block that is not of the recovered chain's later epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum BlockCoverage {
    /// Their sources reached it, so they kept it or knowingly dropped it.
    Known,
    /// It is later than their sources, so the recovery drops it without listing its payments.
    Unknown,
    /// It is also later than the proposal, so the chain has continued without the recovery.
    AfterProposal,
}

/// Restricts the resend of an external that a recovery has dropped. Ids are [shortened](Self::shorten_id).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ResendRule {
    /// The dropped external.
    pub id: u64,
    /// It may run only after this external has run again, or never if this is `None`.
    pub predecessor_id: Option<NonZeroU64>,
}

impl ResendRule {
    /// The first 8 bytes of `id`, big-endian.
    pub fn shorten_id(id: &Hash) -> u64 {
        u64::from_be_bytes(std::array::from_fn(|index| id.0[index]))
    }
}

/// A Bloom filter of senders, and one of the ids of their externals.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SenderFilter {
    pub(crate) senders: BloomFilter,
    pub(crate) ids: BloomFilter,
}

/// Without any word, it contains every key.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BloomFilter(pub(crate) Vec<u64>);

impl SenderFilter {
    /// A filter of `word_count` 64-bit words that contains `senders`, and every id.
    pub fn new(word_count: usize, senders: impl IntoIterator<Item = Address>) -> Self {
        Self {
            senders: BloomFilter::new(word_count, senders.into_iter().map(|sender| sender.0)),
            ids: BloomFilter::default(),
        }
    }

    /// Replaces the filter of ids with one of `word_count` words that contains `ids`.
    pub fn set_ids(&mut self, word_count: usize, ids: impl IntoIterator<Item = Hash>) {
        self.ids = BloomFilter::new(word_count, ids.into_iter().map(|id| id.0));
    }

    /// True of every added sender, and of some others.
    pub fn contains_sender(&self, sender: &Address) -> bool {
        self.senders.contains_key(&sender.0)
    }

    /// True of every added id with an added sender, and of some other externals.
    pub fn contains_external(&self, sender: &Address, id: &Hash) -> bool {
        self.contains_sender(sender) && self.ids.contains_key(&id.0)
    }
}

impl BloomFilter {
    fn new(word_count: usize, keys: impl Iterator<Item = [u8; 32]>) -> Self {
        let mut filter = Self(vec![0; word_count]);
        for key in keys {
            if let Some((index, mask)) = filter.locate_bits(&key) {
                filter.0[index] |= mask;
            }
        }
        filter
    }

    fn contains_key(&self, key: &[u8; 32]) -> bool {
        (self.locate_bits(key)).is_none_or(|(index, mask)| self.0[index] & mask == mask)
    }

    fn locate_bits(&self, key: &[u8; 32]) -> Option<(usize, u64)> {
        let hash = Hash::of(key);
        let index = ResendRule::shorten_id(&hash).checked_rem(self.0.len() as u64)?;
        let mask = (hash.0[8..12].iter()).fold(0, |mask, byte| mask | 1 << (byte % 64));
        Some((index as usize, mask))
    }
}

impl EpochStart {
    /// Classifies the final master block with `height` and `time_ms`. Without
    /// [knowledge](RecoveryTerms::knowledge), the signers count as having known only the kept heights.
    pub fn classify_block(&self, height: u64, time_ms: u64) -> BlockCoverage {
        match self.recovery.knowledge {
            Some(knowledge) if time_ms > knowledge.proposed_at_ms => BlockCoverage::AfterProposal,
            Some(knowledge) if time_ms > knowledge.known_until_ms => BlockCoverage::Unknown,
            None if height > self.parent_height => BlockCoverage::Unknown,
            _ => BlockCoverage::Known,
        }
    }

    /// Whether this is a recovery that was proposed before `time_ms`. A final block with that time,
    /// outside the recovered chain, shows that the chain has continued without it.
    pub fn is_proposed_before(&self, time_ms: u64) -> bool {
        (self.recovery.knowledge).is_some_and(|knowledge| knowledge.proposed_at_ms < time_ms)
    }
}
