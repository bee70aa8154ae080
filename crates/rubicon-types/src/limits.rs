//! Block limits.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::ConfigError;

/// The work of one transfer of a payment, including the hashing and storage of its credit.
pub const DEBIT_WORK: u64 = 20;
/// The work of one credit on a loaded account.
pub const CREDIT_WORK: u64 = 4;
/// The size of a payment with one transfer, one signature, `max_fee`, `nonce` and the longest reference.
const PLAIN_PAYMENT_BYTES: u64 = 237;

/// The reader counts an empty segment as one message, and must pass several per block to catch up.
const MIN_SCANNED_MESSAGES: u64 = 16;

/// Limits on one shard block.
///
/// A work unit is about 100 ns of one core, the time of one execution round. The planner checks a
/// limit before each step, so one step may exceed it, and no value can stop a shard's queue.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    /// The total work of a block. The inbound queue gets at most what the externals before it leave.
    #[serde(with = "crate::exact_u64")]
    pub max_block_work: u64,
    /// The total declared work of a block's externals.
    #[serde(with = "crate::exact_u64")]
    pub max_external_work: u64,
    /// The total encoded size of a block's externals.
    #[serde(with = "crate::exact_u64")]
    pub max_external_bytes: u64,
    /// Charged to the block, but not to the account, for each internal message. It covers
    /// loading, hashing and storing, and bounds the number of messages in a block.
    #[serde(with = "crate::exact_u64")]
    pub message_overhead_work: u64,
    /// The declared work that one account may take in queue order before it opens a range.
    #[serde(with = "crate::exact_u64")]
    pub account_quota_work: u64,
    /// The declared work of one account's internal messages. It bounds the longest slot.
    #[serde(with = "crate::exact_u64")]
    pub max_account_work: u64,
    /// The work that reading the queue leaves to the open ranges, if there are any.
    #[serde(with = "crate::exact_u64")]
    pub reserved_range_work: u64,
    /// The number of open ranges in the processing position.
    pub max_open_ranges: u32,
    /// The messages in the segments that the reader opens, and again in those that the ranges
    /// open. It bounds the part of the inbound queue that a block needs in memory.
    #[serde(with = "crate::exact_u64")]
    pub max_scanned_messages: u64,
    /// The number of slots in an execution group. The default gives one group per phase, which
    /// is the fastest shape (`journal/decisions/engine/planner.md`).
    pub max_group_slots: u32,
    /// The declared work of one slot. The rest of an account's messages go to later groups.
    #[serde(with = "crate::exact_u64")]
    pub max_slot_work: u64,
}

impl Limits {
    /// Fails unless a block can hold a payment with one transfer.
    pub fn check_payment_fits(&self, execution_rounds: u32) -> Result<(), ConfigError> {
        let work = DEBIT_WORK + u64::from(execution_rounds);
        for (name, value, minimum) in [
            (
                "max_external_bytes",
                self.max_external_bytes,
                PLAIN_PAYMENT_BYTES,
            ),
            (
                "max_block_work",
                self.max_block_work,
                work + self.get_min_inbound_work(),
            ),
            ("max_external_work", self.max_external_work, work),
        ] {
            if value < minimum {
                return Err(ConfigError(format!(
                    "{name} is {value}; one payment needs {minimum}"
                )));
            }
        }
        Ok(())
    }

    /// Fails if the limits can starve the inbound queue, or all of it but its open ranges. It applies
    /// only to new limits, because a running chain may have any.
    pub fn check_queue_progress(&self) -> Result<(), ConfigError> {
        let fail = |name: &str, value: u64, bound: String| {
            Err(ConfigError(format!(
                "{name} is {value}; expected {bound}, so that credits are not starved"
            )))
        };
        let describe_maximum = |work| {
            format!(
                "at most {work} with a max_block_work of {}",
                self.max_block_work
            )
        };
        let (max_external_work, max_reserved_work) = self.compute_share_bounds();
        if self.max_external_work > max_external_work {
            fail(
                "max_external_work",
                self.max_external_work,
                describe_maximum(max_external_work),
            )
        } else if self.reserved_range_work > max_reserved_work {
            fail(
                "reserved_range_work",
                self.reserved_range_work,
                describe_maximum(max_reserved_work),
            )
        } else if self.max_scanned_messages < MIN_SCANNED_MESSAGES {
            fail(
                "max_scanned_messages",
                self.max_scanned_messages,
                format!("at least {MIN_SCANNED_MESSAGES}"),
            )
        } else {
            Ok(())
        }
    }

    /// Lowers each share of `max_block_work` that is too large for it to its default fraction, unless
    /// `is_explicit` holds for the share's name.
    pub fn fit_work_shares(&mut self, is_explicit: impl Fn(&str) -> bool) {
        let (max_external_work, max_reserved_work) = self.compute_share_bounds();
        if self.max_external_work > max_external_work && !is_explicit("max_external_work") {
            self.max_external_work = self.max_block_work / 2;
        }
        if self.reserved_range_work > max_reserved_work && !is_explicit("reserved_range_work") {
            self.reserved_range_work = self.max_block_work / 4;
        }
    }

    /// The highest workable `max_external_work` and `reserved_range_work`.
    fn compute_share_bounds(&self) -> (u64, u64) {
        let work = self.max_block_work;
        (work - work.div_ceil(10), work / 2)
    }

    /// The lowest budget that an owner may give the inbound queue, so that it cannot stop the queue.
    pub fn get_min_inbound_work(&self) -> u64 {
        self.max_block_work / 200
    }

    /// `reserved_range_work`, scaled by the part of `max_block_work` that `inbound_work_budget` is.
    /// Unscaled, it would stop the reader at the first open range whenever the budget is smaller.
    pub fn get_reserved_range_work(&self, inbound_work_budget: u64) -> u64 {
        if inbound_work_budget >= self.max_block_work {
            return self.reserved_range_work;
        }
        let product = u128::from(self.reserved_range_work) * u128::from(inbound_work_budget);
        (product / u128::from(self.max_block_work)) as u64
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_block_work: 10_000_000,
            max_external_work: 5_000_000,
            max_external_bytes: 28 << 20,
            message_overhead_work: 25,
            account_quota_work: 20_000,
            max_account_work: 1_000_000,
            reserved_range_work: 2_500_000,
            max_open_ranges: 4096,
            max_scanned_messages: 750_000,
            max_group_slots: 1_000_000,
            max_slot_work: 10_000_000,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn smallest_block_holds_a_nonce() {
        let check_bytes = |max_external_bytes| {
            let limits = Limits {
                max_external_bytes,
                ..Limits::default()
            };
            limits.check_payment_fits(0)
        };
        assert!(check_bytes(237).is_ok() && check_bytes(236).is_err());
    }
}
