//! The effect of a statement entry on a balance, and the extent of a statement page.

#![deny(
    clippy::wildcard_enum_match_arm,
    clippy::match_wildcard_for_single_variants
)]

use crate::proto::{EntryKind, LedgerEntry, StatementPage};

impl LedgerEntry {
    /// The change of the account's balance.
    pub fn compute_change(&self) -> i128 {
        let (amount, fee) = (i128::from(self.amount), i128::from(self.fee));
        match self.kind() {
            EntryKind::Debit | EntryKind::Burn if self.outcome == "executed" => -amount - fee,
            EntryKind::Debit | EntryKind::Burn | EntryKind::Mint => -fee,
            EntryKind::Credit | EntryKind::Forward | EntryKind::Bounce | EntryKind::Unspecified => {
                amount - i128::from(self.emitted_amount)
            }
        }
    }
}

impl StatementPage {
    /// Whether the indexer has every block of the period before `end_time_ms`, if there is one.
    pub fn covers_period(&self, end_time_ms: Option<u64>) -> Option<bool> {
        Some(self.chain_time_ms.saturating_add(1) >= end_time_ms? && self.gaps.is_empty())
    }
}
