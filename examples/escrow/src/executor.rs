//! The accounts, and the rules that change them.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_engine::{
    AccountParts, Cost, Executor, Extension, ExtensionEntry, Extensions, Outbox, PlainAccount,
    SizeBounds, SlotContext, derive_size_bounds,
};
use rubicon_types::{Address, CREDIT_WORK, DEBIT_WORK, DecodeError, Hash, decode, encode};

use crate::{Action, Content, SignedMessage};

/// The limit on an account's open escrows, which bounds its size.
pub const MAX_ESCROWS: usize = 64;
/// The work of a message relative to a payment's. A full account has 3 KB to copy and hash.
const WORK_FACTOR: u64 = 10;
/// The flags and two differences; then the count of edits, and one's tag, id, length and escrow.
const MAX_CHANGE_BYTES: u64 = 21 + 13 + size_of::<Escrow>() as u64;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Account {
    pub balance: u64,
    pub next_sequence: u64,
    /// One [`Escrow`] per id.
    pub extensions: Extensions,
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Escrow {
    pub payee: Address,
    pub amount: u64,
    pub deadline_ms: u64,
}

impl Extension for Escrow {
    const TAG: u8 = 1;
}

impl AccountParts for Account {
    fn from_parts(plain: PlainAccount, extensions: Extensions) -> Self {
        Self {
            balance: plain.balance,
            next_sequence: plain.next_sequence,
            extensions,
        }
    }

    fn as_parts(&self) -> (PlainAccount, &Extensions) {
        let plain = PlainAccount {
            balance: self.balance,
            next_sequence: self.next_sequence,
        };
        (plain, &self.extensions)
    }

    fn check_extension(entry: ExtensionEntry<'_>) -> Result<(), DecodeError> {
        entry.decode_value::<Escrow>().map(drop)
    }
}

/// The outcome codes.
#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(u8)]
pub enum Outcome {
    Executed,
    /// The message paid its fee and used its sequence number, but its action was not possible.
    Failed,
    /// The message was expired, out of order or unable to pay its fee, and changed nothing.
    Skipped,
}

pub struct EscrowExecutor {
    pub(crate) fee: u64,
}

impl Executor for EscrowExecutor {
    type External = SignedMessage;
    type Account = Account;

    fn get_sender(message: &SignedMessage) -> Address {
        message.content.sender
    }

    fn get_id(message: &SignedMessage) -> Hash {
        message.id
    }

    fn get_sequence(message: &SignedMessage) -> u64 {
        message.content.sequence
    }

    fn declare_external(&self, message: &SignedMessage) -> Cost {
        Cost {
            work: WORK_FACTOR * DEBIT_WORK,
            max_emitted: matches!(message.content.action, Action::Release { .. }).into(),
        }
    }

    fn declare_internal(&self, _payload: &[u8]) -> Cost {
        Cost {
            work: WORK_FACTOR * CREDIT_WORK,
            max_emitted: 0,
        }
    }

    fn get_size_bounds(&self) -> SizeBounds {
        let release = Cost {
            work: WORK_FACTOR * DEBIT_WORK,
            max_emitted: 1,
        };
        // A payload is one amount.
        derive_size_bounds(MAX_CHANGE_BYTES, 8, release, self.declare_internal(&[]))
    }

    fn execute_external(
        &self,
        slot: &mut SlotContext<'_, Account>,
        message: &SignedMessage,
        outbox: &mut Outbox,
    ) -> u8 {
        let (content, now_ms) = (&message.content, slot.chain_time_ms());
        // A Byzantine owner can include any signed message, so these checks cannot be left to admission.
        let Some(account) = slot.get_account().filter(|account| {
            now_ms <= content.expires_at_ms
                && content.sequence == account.next_sequence
                && account.balance >= self.fee
        }) else {
            return Outcome::Skipped as u8;
        };
        account.next_sequence += 1;
        account.balance -= self.fee;
        let result = apply_action(account, content, now_ms, outbox);
        slot.use_sequences(1);
        slot.collect_fee(self.fee);
        result.map_or(Outcome::Failed, |()| Outcome::Executed) as u8
    }

    /// The only internal message is a credit, whose payload is the amount.
    fn execute_internal(
        &self,
        slot: &mut SlotContext<'_, Account>,
        payload: &[u8],
        _outbox: &mut Outbox,
    ) -> u8 {
        let Ok(amount) = decode::<u64>(payload) else {
            return Outcome::Skipped as u8;
        };
        slot.get_or_create_account().balance += amount;
        Outcome::Executed as u8
    }
}

/// Returns `None`, without a change, if the action is not possible. No sum overflows as long as the
/// opening balances and escrows together fit in 64 bits.
fn apply_action(
    account: &mut Account,
    content: &Content,
    now_ms: u64,
    outbox: &mut Outbox,
) -> Option<()> {
    match content.action {
        Action::Open { .. } if account.extensions.list::<Escrow>().count() >= MAX_ESCROWS => {
            return None;
        }
        Action::Open {
            payee,
            amount,
            deadline_ms,
        } => {
            account.balance = account.balance.checked_sub(amount)?;
            let escrow = Escrow {
                payee,
                amount,
                deadline_ms,
            };
            account.extensions.set_by_id(content.sequence, Some(escrow));
        }
        Action::Release { escrow_id } => {
            // The destination and the amount come from the account, not from the message.
            let escrow: Escrow = account.extensions.get_by_id(escrow_id)?;
            account.extensions.set_by_id::<Escrow>(escrow_id, None);
            outbox.send(escrow.payee, &encode(&escrow.amount));
        }
        Action::Reclaim { escrow_id } => {
            let escrow = (account.extensions.get_by_id::<Escrow>(escrow_id))
                .filter(|escrow| escrow.deadline_ms < now_ms)?;
            account.extensions.set_by_id::<Escrow>(escrow_id, None);
            account.balance += escrow.amount;
        }
    }
    Some(())
}
