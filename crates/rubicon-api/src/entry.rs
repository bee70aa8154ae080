//! The effect of a statement entry on a balance.

use crate::proto::{EntryKind, LedgerEntry};

impl LedgerEntry {
    /// The change of the account's balance.
    pub fn compute_change(&self) -> i128 {
        let (amount, fee) = (i128::from(self.amount), i128::from(self.fee));
        match self.kind() {
            EntryKind::Debit | EntryKind::Burn if self.outcome == "executed" => -amount - fee,
            EntryKind::Debit | EntryKind::Burn | EntryKind::Mint => -fee,
            _ => amount - i128::from(self.emitted_amount),
        }
    }
}
