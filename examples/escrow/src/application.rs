//! Connects the messages and the executor to a node.

use bytes::Bytes;
use rubicon_engine::{Application, Debit, ExtensionEntry, OutcomeClass, PlainAccount};
use rubicon_recovery::Recoverable;
use rubicon_types::{DecodeError, EpochConfig, Hash};

use crate::{Action, Escrow, EscrowExecutor, MAX_ESCROWS, Outcome, SignedMessage};

#[derive(Clone, Copy, Debug)]
pub struct EscrowApplication;

impl Recoverable for EscrowApplication {}

impl Application for EscrowApplication {
    type Executor = EscrowExecutor;

    const MAX_ACCOUNT_BYTES: u64 = PlainAccount::count_encoded_bytes(
        MAX_ESCROWS * (ExtensionEntry::FRAMING_BYTES + size_of::<Escrow>()),
    ) as u64;

    fn create_executor(&self, config: &EpochConfig) -> EscrowExecutor {
        EscrowExecutor { fee: config.fee }
    }

    fn decode_prefix(chain_id: &Hash, bytes: &mut Bytes) -> Result<SignedMessage, DecodeError> {
        SignedMessage::decode_prefix(chain_id, bytes)
    }

    fn verify_signatures<'a>(mut messages: impl Iterator<Item = &'a SignedMessage>) -> bool {
        messages.all(SignedMessage::verify_signature)
    }

    fn get_expiry_ms(message: &SignedMessage) -> u64 {
        message.content.expires_at_ms
    }

    fn compute_debit(executor: &EscrowExecutor, message: &SignedMessage) -> Debit {
        let amount = match message.content.action {
            Action::Open { amount, .. } => amount,
            Action::Release { .. } | Action::Reclaim { .. } => 0,
        };
        Debit {
            fee: executor.fee,
            total: executor.fee.saturating_add(amount),
        }
    }

    fn classify_outcome(outcome: u8) -> OutcomeClass {
        match outcome {
            _ if outcome == Outcome::Executed as u8 => OutcomeClass::Succeeded,
            _ if outcome == Outcome::Failed as u8 => OutcomeClass::Failed,
            _ => OutcomeClass::Skipped,
        }
    }
}
