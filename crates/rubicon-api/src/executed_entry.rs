//! Describes an executed message as a statement entry. Statements and the feed share these rules.

#![deny(
    clippy::wildcard_enum_match_arm,
    clippy::match_wildcard_for_single_variants
)]

use bytes::Bytes;
use rubicon_ledger::{
    Action, ActionKind, BalanceKind, Counter, GrantTerms, Outcome, SignedPayment, Transfer,
    TransferKind,
};
use rubicon_types::{Address, BlockFormat, Charge, Hash, Header, TracedMessage};

use crate::proto::{EntryKind, EntryTransfer, LedgerEntry, Reason};

/// What `message`, which is `payment`, took from its sender. Protocol version 1 recorded none of
/// that, and charged the fee of the genesis only for an executed payment.
pub fn get_charge(
    genesis_fee: u64,
    header: &Header,
    message: &TracedMessage<'_>,
    payment: &SignedPayment,
) -> Charge {
    if header.format != BlockFormat::V1 || message.outcome != u8::from(Outcome::Executed) {
        return message.charge;
    }
    Charge {
        fee: genesis_fee.saturating_mul(payment.recipients().len().max(1) as u64),
        ..message.charge
    }
}

/// Each amount that the action of `payment` asks to move, with its recipient if it leaves the sender.
pub fn list_requested_amounts(payment: &SignedPayment) -> Vec<(Option<Address>, u64)> {
    let postings = payment.to_request().list_postings().into_iter();
    let amounts = postings.filter_map(|posting| {
        let recipient = (posting.kind == BalanceKind::InFlight).then_some(posting.account);
        Some((recipient, posting.delta.try_into().ok()?))
    });
    amounts.collect()
}

impl From<&Transfer> for EntryKind {
    fn from(transfer: &Transfer) -> Self {
        match (transfer.kind, transfer.hops) {
            (TransferKind::Bounce, _) => Self::Bounce,
            (TransferKind::Credit, 0) => Self::Credit,
            (TransferKind::Credit, _) => Self::Forward,
        }
    }
}

/// An executed credit, forward or bounce.
pub struct ExecutedTransfer {
    /// An [`EntryKind`].
    pub kind: i32,
    /// The payment that caused it.
    pub payment_id: Hash,
    /// The account that emitted it.
    pub sender: Address,
    /// The amount that arrived.
    pub amount: u64,
    /// The amount of the forward or bounce that it caused.
    pub emitted_amount: u64,
    /// Its outcome.
    pub outcome: Outcome,
    /// The logical time of its execution.
    pub lt: u64,
    /// Whether it ran on its shard's fee pool.
    pub is_on_fee_pool: bool,
}

impl From<ExecutedTransfer> for LedgerEntry {
    /// The entry has no id, account, block or reference.
    fn from(mut transfer: ExecutedTransfer) -> Self {
        // A fee pool keeps nothing, and the amount of its entry includes the fees that it pays out.
        if transfer.is_on_fee_pool {
            transfer.amount = transfer.amount.max(transfer.emitted_amount);
            transfer.emitted_amount = transfer.amount;
        }
        Self {
            kind: transfer.kind,
            payment_id: Bytes::copy_from_slice(&transfer.payment_id.0),
            counterparty: Bytes::copy_from_slice(&transfer.sender.0),
            amount: transfer.amount,
            emitted_amount: transfer.emitted_amount,
            outcome: format_outcome(transfer.outcome),
            logical_time: transfer.lt,
            ..Self::default()
        }
    }
}

impl LedgerEntry {
    /// The entry of `payment`, which ran at the logical time `lt`, without its id, account and block.
    /// A failed payment shows the amount that it asked for.
    pub fn from_payment(payment: &SignedPayment, outcome: Outcome, fee: u64, lt: u64) -> Self {
        let (mut transfers, mut total_amount) = (Vec::new(), 0u64);
        for (recipient, amount) in list_requested_amounts(payment) {
            total_amount = total_amount.saturating_add(amount);
            transfers.extend(recipient.map(|recipient| EntryTransfer {
                recipient: Bytes::copy_from_slice(&recipient.0),
                amount,
            }));
        }
        let kind = match payment.action_kind() {
            ActionKind::Mint => EntryKind::Mint,
            ActionKind::Burn => EntryKind::Burn,
            ActionKind::Transfers
            | ActionKind::Close
            | ActionKind::SetForwarding
            | ActionKind::SetKeys
            | ActionKind::Authorize
            | ActionKind::Capture
            | ActionKind::Void
            | ActionKind::Refund
            | ActionKind::Grant
            | ActionKind::Revoke
            | ActionKind::GrantedTransfers
            | ActionKind::Freeze
            | ActionKind::Unfreeze
            | ActionKind::Seize => EntryKind::Debit,
        };
        let is_single = transfers.len() == 1;
        let only_transfer = transfers.pop_if(|_| is_single);
        let mut entry = Self {
            kind: kind.into(),
            payment_id: Bytes::copy_from_slice(&payment.id().0),
            counterparty: only_transfer.unwrap_or_default().recipient,
            action: payment.action_kind().name().to_owned(),
            transfers,
            amount: total_amount,
            fee,
            reference: Bytes::copy_from_slice(payment.reference()),
            outcome: format_outcome(outcome),
            logical_time: lt,
            ..Self::default()
        };
        if !payment.is_transfer() {
            entry.add_related_ids(payment);
        }
        entry
    }

    /// Names the hold, the grant and the refunded payment of `payment`.
    fn add_related_ids(&mut self, payment: &SignedPayment) {
        let to_bytes = |bytes: [u8; 32]| Bytes::copy_from_slice(&bytes);
        match payment.counter() {
            Counter::Hold(id) => self.hold_id = to_bytes(id.0),
            Counter::Grant(id) => self.grant_id = to_bytes(id.0),
            Counter::Payments | Counter::Keys | Counter::Control => {}
        }
        let action = payment.action();
        if let Action::Authorize(terms) = action {
            (self.hold_id, self.counterparty) = (self.payment_id.clone(), to_bytes(terms.payee.0));
            (self.held_amount, self.hold_duration_s) = (terms.amount, terms.duration_s);
        } else if let Action::Refund { payment_id, .. } = action {
            self.refunded_payment_id = to_bytes(payment_id.0);
        } else if let Action::Grant(GrantTerms { key, .. }) | Action::Revoke { key } = action {
            self.counterparty = to_bytes(key.0);
        }
    }
}

impl Reason {
    /// The reason of a payment that failed with the code `outcome`.
    pub fn from_failure(outcome: u8) -> Self {
        let reasons = [
            (Outcome::HoldExpired, Self::HoldExpired),
            (Outcome::LimitExceeded, Self::LimitExceeded),
            (Outcome::TooManyHolds, Self::TooManyHolds),
            (Outcome::TooManyGrants, Self::TooManyGrants),
            (Outcome::NoActiveGrant, Self::NoActiveGrant),
            (Outcome::NotFrozen, Self::NotFrozen),
        ];
        (reasons
            .into_iter()
            .find(|(failure, _)| u8::from(*failure) == outcome))
        .map_or(Self::InsufficientFunds, |(_, reason)| reason)
    }
}

fn format_outcome(outcome: Outcome) -> String {
    match serde_json::to_value(outcome) {
        Ok(serde_json::Value::String(name)) => name,
        _ => String::new(),
    }
}
