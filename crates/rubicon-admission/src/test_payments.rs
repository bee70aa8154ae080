//! Payments and blocks for unit tests.

use rubicon_engine::ExternalSummary;
use rubicon_ledger::{Action, PaymentContent, PaymentsApplication, Recipient, SignedPayment};
use rubicon_types::{Address, Hash, TICK_MS, derive_account_key};

use crate::outcome_window::BlockSummary;

pub(crate) fn sign_content(signer: u64, content: &PaymentContent) -> SignedPayment {
    content
        .sign(&Hash::ZERO, &derive_account_key(0, signer))
        .unwrap()
}

/// A payment that allows gaps and does not expire.
pub(crate) fn create_payment(sender: u64, sequence: u64) -> SignedPayment {
    let content = PaymentContent {
        sender: derive_account_key(0, sender).address(),
        sequence,
        allow_gaps: true,
        uses_key_sequence: false,
        nonce: None,
        max_fee: None,
        expires_at_ms: u64::MAX,
        reference: Vec::new(),
        action: Action::Transfers(vec![Recipient {
            address: Address::default(),
            amount: 1,
        }]),
    };
    sign_content(sender, &content)
}

pub(crate) fn summarize_payment(payment: &SignedPayment) -> ExternalSummary {
    ExternalSummary::new::<PaymentsApplication>(payment)
}

pub(crate) fn summarize_block(height: u64) -> BlockSummary {
    BlockSummary {
        height,
        master_height: height,
        chain_time_ms: height * TICK_MS,
    }
}
