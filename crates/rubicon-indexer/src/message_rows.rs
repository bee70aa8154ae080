//! Flattens a block's trace into one row per executed message or transfer.

#![deny(
    clippy::wildcard_enum_match_arm,
    clippy::match_wildcard_for_single_variants
)]

use rubicon_api::executed_entry::{get_charge, list_requested_amounts};
use rubicon_ledger::{Outcome, SignedPayment, Transfer, TransferKind};
use rubicon_types::{
    Address, BlockTrace, Genesis, Hash, Header, Message, TraceEvent, TracedSource,
};

use crate::{IndexerError, error::Result, inbound::Inbound, source::LoadedBlock};

/// The rows of one block, in execution order.
pub struct BlockMessages {
    /// The block's header.
    pub header: Header,
    /// The rows.
    pub rows: Vec<MessageRow>,
    /// False if an internal message was omitted because its source block is lost.
    pub(crate) is_complete: bool,
}

/// One transfer of a payment, a payment without transfers, or an internal message.
pub struct MessageRow {
    /// The payment that caused the message.
    pub payment_id: Hash,
    /// The name of the payment's action, or `credit`, `forward` or `bounce`.
    pub kind: &'static str,
    /// The message's outcome.
    pub outcome: Outcome,
    /// The account that sent the message.
    pub sender: Address,
    /// The account that `amount` is addressed to.
    pub recipient: Option<Address>,
    /// The requested amount, whatever the outcome.
    pub amount: u64,
    /// The payment's whole fee in its first row, and 0 in every other row.
    pub fee: u64,
    /// The payment's reference. Empty for a forward or bounce.
    pub reference: Vec<u8>,
}

pub(crate) fn list_messages(
    genesis: &Genesis,
    block: &LoadedBlock,
    trace: &BlockTrace,
    inbound: &Inbound,
) -> Result<BlockMessages> {
    let (mut rows, mut is_complete, mut account) = (Vec::new(), true, Address::default());
    for event in trace.events() {
        let message = match event.map_err(IndexerError::new_invalid_block)? {
            TraceEvent::Group => continue,
            TraceEvent::Slot(slot_account) => {
                account = slot_account;
                continue;
            }
            TraceEvent::Message(message) => message,
        };
        let outcome =
            Outcome::try_from(message.outcome).map_err(IndexerError::new_invalid_block)?;
        match message.source {
            TracedSource::External { input_index, .. } => {
                let payment = &block.payments()[input_index as usize];
                let charge = get_charge(genesis.config.fee, &trace.header, &message, payment);
                rows.extend(list_payment_rows(payment, outcome, charge.fee));
            }
            TracedSource::Internal {
                key,
                emitted_lt,
                payload,
            } => {
                let expected = Message {
                    destination: account,
                    lt: emitted_lt,
                    payload,
                };
                if inbound.get_message(key) != Some(expected) {
                    is_complete = false;
                    continue;
                }
                let transfer =
                    Transfer::decode(payload).map_err(IndexerError::new_invalid_block)?;
                let reference = inbound.get_reference(key, &transfer.payment_id);
                rows.push(create_transfer_row(&transfer, account, outcome, reference));
            }
        }
    }
    Ok(BlockMessages {
        header: trace.header.clone(),
        rows,
        is_complete,
    })
}

fn list_payment_rows(
    payment: &SignedPayment,
    outcome: Outcome,
    mut fee: u64,
) -> impl Iterator<Item = MessageRow> {
    let (kind, mut amounts) = (
        payment.action_kind().name(),
        list_requested_amounts(payment),
    );
    if amounts.is_empty() {
        amounts.push((None, 0));
    }
    amounts
        .into_iter()
        .map(move |(recipient, amount)| MessageRow {
            payment_id: *payment.id(),
            kind,
            outcome,
            sender: payment.sender(),
            recipient,
            amount,
            fee: std::mem::take(&mut fee),
            reference: payment.reference().to_vec(),
        })
}

fn create_transfer_row(
    transfer: &Transfer,
    recipient: Address,
    outcome: Outcome,
    reference: &[u8],
) -> MessageRow {
    let (kind, reference) = match (transfer.kind, transfer.hops) {
        (TransferKind::Credit, 0) => ("credit", reference.to_vec()),
        (TransferKind::Credit, _) => ("forward", Vec::new()),
        (TransferKind::Bounce, _) => ("bounce", Vec::new()),
    };
    MessageRow {
        payment_id: transfer.payment_id,
        kind,
        outcome,
        sender: transfer.sender,
        recipient: Some(recipient),
        amount: transfer.amount,
        fee: 0,
        reference,
    }
}
