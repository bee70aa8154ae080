//! The captures that follow a class's authorizations.

use std::collections::VecDeque;

use rubicon_ledger::{Action, HoldTerms, MAX_HOLD_DURATION_S, Recipient};
use rubicon_types::{Address, Hash};

use super::population::Account;
use crate::workload::{Class, Workload};

/// An authorization whose capture is not yet sent.
pub(super) struct Purchase {
    pub capture_time_us: u64,
    pub payer: Address,
    pub merchant: Account,
    pub hold_id: Hash,
    pub amount: u64,
}

impl Purchase {
    pub fn to_capture(&self) -> Action {
        let (address, amount) = (self.merchant.address, self.amount);
        Action::Capture {
            hold_id: self.hold_id,
            recipient: Recipient { address, amount },
        }
    }
}

/// One class's open purchases in one shard. It holds those of `capture_delay_s`.
pub(super) struct CaptureQueue {
    /// The index of the class under which the captures are reported.
    pub class_index: u16,
    pub delay_us: u64,
    hold_duration_s: u32,
    /// By `capture_time_us`.
    pub purchases: VecDeque<Purchase>,
}

impl CaptureQueue {
    /// `None` for a class of plain payments.
    pub fn new(workload: &Workload, class: &Class) -> Option<Self> {
        let (delay_s, name) = (class.capture_delay_s?, class.get_capture_class_name());
        let class_index = (workload.classes.iter()).position(|other| other.name == name)?;
        Some(Self {
            class_index: class_index as u16,
            delay_us: (delay_s * 1e6) as u64,
            hold_duration_s: ((delay_s + class.ttl_s).ceil() as u32).clamp(1, MAX_HOLD_DURATION_S),
            purchases: VecDeque::new(),
        })
    }

    /// Reserves a quarter more than the purchase, as for a tip.
    pub fn create_authorization(&self, recipient: Recipient) -> Action {
        Action::Authorize(HoldTerms {
            payee: recipient.address,
            amount: recipient.amount.saturating_add(recipient.amount / 4),
            duration_s: self.hold_duration_s,
            capture_keys: None,
        })
    }
}
