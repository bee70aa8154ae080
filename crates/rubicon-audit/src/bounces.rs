//! Tells `Settled` from `Bounced` answers.
//!
//! A bounce returns to the sender's shard with the payment's id, so that shard's audit sees it.
//! Only a bounce that is still in flight at the end needs the other shards' summaries.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::violation::{Violations, check};

/// Sets of payments, each named by the prefix of its id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BouncedPayments {
    /// This shard bounced one of their transfers.
    pub bounced: BTreeSet<u64>,
    /// One of their transfers returned to this shard.
    pub returned: BTreeSet<u64>,
    /// Their senders, in this shard, were told `Bounced`.
    pub reported: BTreeSet<u64>,
}

impl BouncedPayments {
    /// Checks that no returned payment was reported as settled, as `is_settled` tells.
    pub fn check_returned(&self, is_settled: impl Fn(u64) -> bool, violations: &mut Violations) {
        for &id_prefix in self.returned.difference(&self.reported) {
            check!(
                violations,
                Answer,
                !is_settled(id_prefix),
                "payment {id_prefix:016x} was reported as Settled, but a transfer bounced"
            );
        }
    }

    /// Checks that one of `all_shards` bounced a transfer of each reported payment.
    pub fn check_reported(&self, all_shards: &[&Self], violations: &mut Violations) {
        for id_prefix in self.reported.difference(&self.returned) {
            check!(
                violations,
                Answer,
                all_shards
                    .iter()
                    .any(|shard| shard.bounced.contains(id_prefix)),
                "payment {id_prefix:016x} was reported as Bounced, but no transfer bounced"
            );
        }
    }
}
