//! Epoch configurations, revisions, and the rules that a block's plan depends on.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{Address, PublicKey};

use crate::payments::{CREDIT_WORK, DEBIT_WORK};

/// The limits on one shard block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are those of the specification")]
pub struct Limits {
    pub max_block_work: u64,
    pub max_external_work: u64,
    pub max_external_bytes: u64,
    pub message_overhead_work: u64,
    pub account_quota_work: u64,
    pub max_account_work: u64,
    pub reserved_range_work: u64,
    pub max_open_ranges: u32,
    pub max_scanned_messages: u64,
    pub max_group_slots: u32,
    pub max_slot_work: u64,
}

/// The issuer with the genesis supply, the fee account, and the currency's code and decimals.
type Money = (
    Option<(Address, u64)>,
    Option<Address>,
    Option<(String, u8)>,
);
/// For each shard, the indexes of its collators and of its committee.
pub(crate) type Assignments = Vec<(Vec<u16>, Vec<u16>)>;

/// An epoch's configuration. [`view::convert`](crate::view::convert) gives the live type.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are those of the specification")]
pub struct Config {
    pub epoch: u32,
    pub protocol_version: u32,
    pub fee: u64,
    pub max_payment_lifetime_ms: u64,
    pub free_account_count: u64,
    pub min_opening_amount: u64,
    pub execution_rounds: u32,
    pub limits: Limits,
    pub vote_scheme: u8,
    pub validators: Vec<(PublicKey, [u8; 96], [u8; 48])>,
    pub collators: Vec<PublicKey>,
    pub shards: Assignments,
    pub money: Money,
}

impl Config {
    /// The version whose rules apply. A test chain could rehearse an upgrade with two further numbers.
    pub(crate) fn get_rules_version(&self) -> u32 {
        match self.protocol_version {
            1_000_000 => 3,
            1_000_004 => 4,
            version => version,
        }
    }
}

/// The values that one master block has set.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are those of the specification")]
pub struct Revision {
    pub master_height: u64,
    pub fee: u64,
    pub limits: Limits,
    pub money: Money,
    /// `free_account_count` and `min_opening_amount`, from protocol version 3 on.
    pub opening_rule: Option<(u64, u64)>,
}

/// Set in the encoded `master_height` if `opening_rule` follows the other fields.
const HAS_OPENING_RULE: u64 = 1 << 63;

impl BorshSerialize for Revision {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let height = self.master_height | self.opening_rule.map_or(0, |_| HAS_OPENING_RULE);
        (height, self.fee, &self.limits, &self.money).serialize(writer)?;
        (self.opening_rule.iter()).try_for_each(|rule| rule.serialize(writer))
    }
}

impl BorshDeserialize for Revision {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (height, fee, limits, money): (u64, _, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            master_height: height & !HAS_OPENING_RULE,
            fee,
            limits,
            money,
            opening_rule: (height & HAS_OPENING_RULE != 0)
                .then(|| BorshDeserialize::deserialize_reader(reader))
                .transpose()?,
        })
    }
}

/// What the plan of a payments block depends on, besides its inputs.
#[derive(Clone, Debug)]
pub struct Rules {
    pub(crate) version: u32,
    pub(crate) execution_rounds: u32,
    pub(crate) limits: Limits,
}

impl Rules {
    /// The rules under `config`, which has the `limits` of the block's revision.
    pub fn new(config: &Config) -> Self {
        let mut rules = Self {
            version: config.get_rules_version(),
            execution_rounds: config.execution_rounds,
            limits: config.limits.clone(),
        };
        rules.fit_overhead_work();
        rules
    }

    /// The engine raised `message_overhead_work` if the limits allowed a block too large to send.
    fn fit_overhead_work(&mut self) {
        let (block_work, external_work) =
            (self.limits.max_block_work, self.limits.max_external_work);
        let fits = |external_work: u64| {
            let internal_work = block_work.saturating_sub(external_work);
            self.is_sendable(external_work.into(), internal_work.into())
        };
        if fits(0) && fits(external_work) {
            return;
        }
        while self.limits.message_overhead_work < u64::MAX
            && !self.is_sendable(0, 2 * u128::from(block_work))
        {
            let work = self.limits.message_overhead_work;
            self.limits.message_overhead_work = work.saturating_add(work / 8 + 1);
        }
    }

    /// Whether the largest slice and commit record of a block with this work fit in a network message.
    fn is_sendable(&self, external_work: u128, internal_work: u128) -> bool {
        const MESSAGE_BYTES: u128 = 115;
        const RANGE_BYTES: u128 = 61;
        let (limits, rounds) = (&self.limits, u64::from(self.execution_rounds));
        let key_sequence_bytes = if self.version >= 3 { 16 } else { 0 };
        let internal_bytes = match rounds {
            0 => 131,
            _ => 197 + key_sequence_bytes,
        };
        let credit_work = (limits.message_overhead_work).saturating_add(CREDIT_WORK + rounds);
        let internal_count = internal_work / u128::from(credit_work);
        let emission_count = external_work / u128::from(DEBIT_WORK) + internal_count;
        let record_bytes = external_work / u128::from(DEBIT_WORK + rounds)
            * (125 + key_sequence_bytes)
            + internal_count * internal_bytes
            + u128::from(limits.max_open_ranges) * RANGE_BYTES;
        emission_count * MESSAGE_BYTES <= 55 << 20 && record_bytes <= 63 << 20
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The expected values are those of release 0.6.0.
    #[test]
    fn overhead_work_rises_only_for_a_block_that_is_too_large() {
        for (version, execution_rounds, max_block_work, max_external_work, expected) in [
            (4, 0, 10_000_000, 5_000_000, 25),
            (2, 0, 20_000_000, 5_000_000, 83),
            (2, 1, 9_500_000, 5_000_000, 25),
            (3, 1, 9_500_000, 5_000_000, 64),
            (3, 0, 10_000_000, 9_500_000, 38),
        ] {
            let limits = Limits {
                max_block_work,
                max_external_work,
                max_external_bytes: 0,
                message_overhead_work: 25,
                account_quota_work: 0,
                max_account_work: 0,
                reserved_range_work: 0,
                max_open_ranges: 4096,
                max_scanned_messages: 0,
                max_group_slots: 0,
                max_slot_work: 0,
            };
            let mut rules = Rules {
                version,
                execution_rounds,
                limits,
            };
            rules.fit_overhead_work();
            assert_eq!(rules.limits.message_overhead_work, expected);
        }
    }
}
