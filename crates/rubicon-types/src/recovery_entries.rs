//! The entries of [`EpochStart::dropped_blocks`] that name no block.
//!
//! Each is 15 zero bytes, a tag and a big-endian `u128`. Release 0.5.0 takes it for the hash of a
//! block, and finding such a block takes 2^120 attempts.

use std::{num::NonZeroU64, ops::RangeInclusive};

use crate::{Address, EpochStart, Hash};

const PREFIX: [u8; 15] = [0; 15];
const NONCE_TAG: u8 = 0;
const PAYMENTS_HASH_TAG: u8 = 1;
const ANCESTOR_TIME_TAG: u8 = 2;
const RESEND_RULE_TAG: u8 = 3;
const RESUMPTION_TAG: u8 = 4;
const REFUSED_EXPIRY_TAG: u8 = 5;
const SENDER_FILTER_TAG: u8 = 6;
const ID_FILTER_TAG: u8 = 7;
const KNOWLEDGE_TAG: u8 = 8;

/// How far the signers of a recovery knew the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SenderFilter {
    senders: BloomFilter,
    ids: BloomFilter,
}

/// Without any word, it contains every key.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct BloomFilter(Vec<u64>);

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
    /// The nonce, unless the start has none.
    pub fn get_nonce(&self) -> Option<u128> {
        self.iter_values(NONCE_TAG).next()
    }

    /// Makes the id unique, so that two recoveries from one backup start different epochs.
    pub fn set_nonce(&mut self, nonce: u128) {
        self.set_values(NONCE_TAG, [nonce]);
    }

    /// How far the signers knew the chain. A recovery of release 0.6.0 or earlier does not say.
    pub fn get_knowledge(&self) -> Option<SignerKnowledge> {
        let (known_until_ms, proposed_at_ms) = split_value(self.iter_values(KNOWLEDGE_TAG).next()?);
        Some(SignerKnowledge {
            known_until_ms,
            proposed_at_ms,
        })
    }

    /// Lets a process tell the blocks that this recovery knowingly drops from those of a chain that went on.
    pub fn set_knowledge(&mut self, knowledge: SignerKnowledge) {
        let halves = (knowledge.known_until_ms, knowledge.proposed_at_ms);
        self.set_values(KNOWLEDGE_TAG, [join_halves(halves)]);
    }

    /// Classifies the final master block with `height` and `time_ms`. Without
    /// [knowledge](Self::get_knowledge), the signers count as having known only the kept heights.
    pub fn classify_block(&self, height: u64, time_ms: u64) -> BlockCoverage {
        match self.get_knowledge() {
            Some(knowledge) if time_ms > knowledge.proposed_at_ms => BlockCoverage::AfterProposal,
            Some(knowledge) if time_ms > knowledge.known_until_ms => BlockCoverage::Unknown,
            None if height > self.parent_height => BlockCoverage::Unknown,
            _ => BlockCoverage::Known,
        }
    }

    /// Whether this is a recovery that was proposed before `time_ms`. A final block with that time,
    /// outside the recovered chain, shows that the chain has continued without it.
    pub fn is_proposed_before(&self, time_ms: u64) -> bool {
        (self.get_knowledge()).is_some_and(|knowledge| knowledge.proposed_at_ms < time_ms)
    }

    /// The hash of the plan's list of dropped payments, unless the start has none.
    pub fn get_payments_hash(&self) -> Option<u128> {
        self.iter_values(PAYMENTS_HASH_TAG).next()
    }

    /// Makes the approvals sign the plan's list of dropped payments.
    pub fn set_payments_hash(&mut self, hash: u128) {
        self.set_values(PAYMENTS_HASH_TAG, [hash]);
    }

    /// The height and `time_ms` of some master blocks of the kept chain, ascending.
    pub fn iter_ancestor_times(&self) -> impl Iterator<Item = (u64, u64)> {
        self.iter_values(ANCESTOR_TIME_TAG).map(split_value)
    }

    /// Time rises strictly with height, so the start drops each block that is out of order with `times`.
    pub fn set_ancestor_times(&mut self, times: impl IntoIterator<Item = (u64, u64)>) {
        self.set_values(ANCESTOR_TIME_TAG, times.into_iter().map(join_halves));
    }

    /// The height and `time_ms` of the first block after each of the kept chain's last outages, ascending.
    pub fn iter_resumptions(&self) -> impl Iterator<Item = (u64, u64)> {
        self.iter_values(RESUMPTION_TAG).map(split_value)
    }

    /// From protocol version 4 a block names its last resumption, so the start drops each block that
    /// names another than `resumptions` have at its height. They must be consecutive, and end with the parent's.
    pub fn set_resumptions(&mut self, resumptions: impl IntoIterator<Item = (u64, u64)>) {
        self.set_values(RESUMPTION_TAG, resumptions.into_iter().map(join_halves));
    }

    /// The rules that shard owners apply to dropped externals.
    pub fn iter_resend_rules(&self) -> impl Iterator<Item = ResendRule> {
        (self.iter_values(RESEND_RULE_TAG).map(split_value)).map(|(id, predecessor_id)| {
            ResendRule {
                id,
                predecessor_id: NonZeroU64::new(predecessor_id),
            }
        })
    }

    /// Replaces the rules.
    pub fn set_resend_rules(&mut self, rules: impl IntoIterator<Item = ResendRule>) {
        let pairs =
            (rules.into_iter()).map(|rule| (rule.id, rule.predecessor_id.map_or(0, u64::from)));
        self.set_values(RESEND_RULE_TAG, pairs.map(join_halves));
    }

    /// The ranges of `expires_at_ms` in which shard owners refuse the externals of the [filtered senders](Self::get_sender_filter).
    pub fn iter_refused_expiries(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        (self.iter_values(REFUSED_EXPIRY_TAG).map(split_value)).map(|(first, last)| first..=last)
    }

    /// Covers the dropped externals whose [`ResendRule`]s do not fit.
    pub fn set_refused_expiries(&mut self, ranges: impl IntoIterator<Item = RangeInclusive<u64>>) {
        let pairs = ranges.into_iter().map(RangeInclusive::into_inner);
        self.set_values(REFUSED_EXPIRY_TAG, pairs.map(join_halves));
    }

    /// The senders and ids to which the refused expiries apply.
    pub fn get_sender_filter(&self) -> SenderFilter {
        let [senders, ids] = [SENDER_FILTER_TAG, ID_FILTER_TAG].map(|tag| {
            BloomFilter(
                self.iter_values(tag)
                    .map(|value| split_value(value).1)
                    .collect(),
            )
        });
        SenderFilter { senders, ids }
    }

    /// Replaces the filter. Each word takes one entry.
    pub fn set_sender_filter(&mut self, filter: SenderFilter) {
        for (tag, words) in [
            (SENDER_FILTER_TAG, filter.senders),
            (ID_FILTER_TAG, filter.ids),
        ] {
            self.set_values(tag, (0..).zip(words.0).map(join_halves));
        }
    }

    /// The entries of `dropped_blocks` that name blocks.
    pub fn get_abandoned_blocks(&self) -> &[Hash] {
        let index = (self.dropped_blocks).partition_point(|entry| entry.0.starts_with(&PREFIX));
        &self.dropped_blocks[index..]
    }

    fn iter_values(&self, tag: u8) -> impl Iterator<Item = u128> {
        let first_entry = encode_entry(tag, 0);
        let index = (self.dropped_blocks).partition_point(|entry| *entry < first_entry);
        (self.dropped_blocks[index..].iter().map_while(decode_entry))
            .map_while(move |(entry_tag, value)| (entry_tag == tag).then_some(value))
    }

    fn set_values(&mut self, tag: u8, values: impl IntoIterator<Item = u128>) {
        let entries = &mut self.dropped_blocks;
        entries.retain(|entry| decode_entry(entry).is_none_or(|(entry_tag, _)| entry_tag != tag));
        entries.extend(values.into_iter().map(|value| encode_entry(tag, value)));
        entries.sort();
        entries.dedup();
    }
}

fn join_halves((high, low): (u64, u64)) -> u128 {
    u128::from(high) << 64 | u128::from(low)
}

fn split_value(value: u128) -> (u64, u64) {
    ((value >> 64) as u64, value as u64)
}

fn encode_entry(tag: u8, value: u128) -> Hash {
    let mut entry = Hash::ZERO;
    entry.0[PREFIX.len()] = tag;
    entry.0[PREFIX.len() + 1..].copy_from_slice(&value.to_be_bytes());
    entry
}

fn decode_entry(entry: &Hash) -> Option<(u8, u128)> {
    let (tag, value) = entry.0.strip_prefix(&PREFIX)?.split_first()?;
    Some((*tag, u128::from_be_bytes(value.try_into().ok()?)))
}
