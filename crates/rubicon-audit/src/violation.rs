//! The findings of an audit.

use std::{collections::BTreeMap, fmt};

use rubicon_types::ShardId;
use serde::{Deserialize, Serialize};

/// Further violations of the same kind in the same shard are only counted.
const MAX_LISTED_PER_KIND: u64 = 5;

/// The rule that a record breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// An entry cannot be decoded, or does not belong to its shard.
    Malformed,
    /// The record lacks data that a check needs.
    Incomplete,
    /// A header does not extend its parent.
    HeaderChain,
    /// A header's count, hash or root differs from the replay.
    Commitment,
    /// A block exceeds a genesis limit.
    Limit,
    /// An account's messages ran out of order.
    Order,
    /// A message was skipped, repeated, altered or never emitted.
    ExactlyOnce,
    /// A message was read before its source block was final.
    Finality,
    /// An account has two slots in a group, or a message is in another account's slot.
    Slot,
    /// Logical times overlap, decrease or leave the block's interval.
    LogicalTime,
    /// The processing position or its published summary is wrong.
    Position,
    /// An expired payment ran, or a live one was reported as expired.
    Expiry,
    /// A payment's outcome contradicts the sequence rules.
    Sequence,
    /// A block holds a payment with an invalid signature.
    Signature,
    /// A message's outcome or emitted messages differ from the replay.
    Execution,
    /// An opening or reported balance, or the last state root, is wrong.
    Balance,
    /// Balances, amounts in flight and fees do not add up to the genesis supply.
    Conservation,
    /// A client received a final answer that is false, premature or changed.
    Answer,
}

/// One broken rule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// The rule.
    pub kind: ViolationKind,
    /// The shard, unless the rule is about the whole chain.
    pub shard: Option<ShardId>,
    /// The shard's height when the violation was found.
    pub height: u64,
    /// The actual and expected values.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}", self.kind)?;
        if let Some(shard) = self.shard {
            write!(formatter, " in shard {shard} at height {}", self.height)?;
        }
        write!(formatter, ": {}", self.detail)
    }
}

/// A bounded list of one shard's violations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Violations {
    pub shard: Option<ShardId>,
    pub height: u64,
    pub listed: Vec<Violation>,
    counts: BTreeMap<ViolationKind, u64>,
}

impl Violations {
    pub fn new(shard: ShardId) -> Self {
        Self {
            shard: Some(shard),
            ..Self::default()
        }
    }

    #[cold]
    pub fn add(&mut self, kind: ViolationKind, detail: fmt::Arguments<'_>) {
        let count = self.counts.entry(kind).or_default();
        *count += 1;
        if *count <= MAX_LISTED_PER_KIND {
            let (shard, height, detail) = (self.shard, self.height, detail.to_string());
            self.listed.push(Violation {
                kind,
                shard,
                height,
                detail,
            });
        }
    }

    pub fn check_equal<T: PartialEq + fmt::Debug>(
        &mut self,
        kind: ViolationKind,
        name: &str,
        actual: T,
        expected: T,
    ) {
        if actual != expected {
            self.add(
                kind,
                format_args!("{name} is {actual:?}; expected {expected:?}"),
            );
        }
    }

    pub fn count_all(&self) -> u64 {
        self.counts.values().sum()
    }
}

/// Adds a violation of `$kind`, with a formatted detail, unless `$condition` holds.
macro_rules! check {
    ($violations:expr, $kind:ident, $condition:expr, $($detail:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            $violations.add($crate::ViolationKind::$kind, format_args!($($detail)+));
        }
    };
}
pub(crate) use check;
