//! What a payment does. Each action has a module with its format and rules; `docs/internals/actions.md` tells
//! how to add one.

mod burn;
mod close;
mod controls;
mod grants;
mod holds;
mod mint;
mod refund;
mod set_forwarding;
mod set_keys;
mod transfers;

use rubicon_types::{Address, ByteReader, DecodeError, Hash, Issuer};

pub(crate) use self::transfers::RECIPIENT_BYTES;
pub use self::{
    grants::GrantTerms,
    holds::HoldTerms,
    transfers::{MAX_TRANSFERS, Recipient},
};
use crate::{
    Account, BalanceKind, Counter, Issuance, KeySet, Outcome, SignedPayment, content::check_range,
    posting::Movement,
};

/// What a payment does. It costs the chain's fee once per transfer, or once for another action,
/// unless the variant says otherwise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Debits the sender and emits one credit per recipient, in order.
    Transfers(Vec<Recipient>),
    /// Closes the sender for good: credits bounce. It can still pay out its balance.
    Close,
    /// Sends `floor(amount * share_basis_points / 10000)` of each later credit on to `target`.
    SetForwarding {
        /// The account that receives the share.
        target: Address,
        /// The share, at most 10,000. Zero removes the rule.
        share_basis_points: u16,
    },
    /// Emits a credit of new money. It is free for the issuer, and fails for any other sender.
    Mint(Recipient),
    /// Destroys this amount of the sender's balance. It is free for the issuer, and fails for any
    /// other sender.
    Burn(u64),
    /// Replaces the keys that control the sender. With `uses_key_sequence`, it also revokes every grant.
    SetKeys(KeySet),
    /// Creates a hold, whose id is that of this payment. It costs two fees.
    Authorize(HoldTerms),
    /// Pays up to the amount of a hold to its payee, and ends the hold. The capture keys sign it, and it is free.
    Capture {
        /// The hold.
        hold_id: Hash,
        /// The hold's payee, and the amount to take.
        recipient: Recipient,
    },
    /// Ends a hold. The capture keys sign it, and it is free.
    Void {
        /// The hold.
        hold_id: Hash,
    },
    /// A transfer that names the payment which it returns. The chain does not check that payment.
    Refund {
        /// The returned payment.
        payment_id: Hash,
        /// Usually the sender of that payment, and at most its amount.
        recipient: Recipient,
        /// The grant whose key signs, if the sender's own keys do not.
        grant_id: Option<Hash>,
    },
    /// Creates a grant, whose id is that of this payment, or replaces the terms of the key's active one.
    Grant(GrantTerms),
    /// Ends the active grant of a key.
    Revoke {
        /// The key.
        key: Address,
    },
    /// Transfers that the key of a grant signs.
    GrantedTransfers {
        /// The grant.
        grant_id: Hash,
        /// As in [`Transfers`](Self::Transfers).
        recipients: Vec<Recipient>,
    },
    /// Stops the sender's debits, and creates it if it does not exist. The controllers sign it, and it is free.
    Freeze,
    /// Ends a freeze. The controllers sign it, and it is free.
    Unfreeze,
    /// Transfers from a frozen sender, even what holds reserve. The controllers sign it, and it is free.
    Seize(Recipient),
}

/// The variant of an [`Action`]. The discriminant is its tag in a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "`Action` documents the variants")]
#[repr(u8)]
pub enum ActionKind {
    Transfers = 0,
    Close = 1,
    SetForwarding = 2,
    Mint = 3,
    Burn = 4,
    SetKeys = 5,
    Authorize = 6,
    Capture = 7,
    Void = 8,
    Refund = 9,
    Grant = 10,
    Revoke = 11,
    GrantedTransfers = 12,
    Freeze = 13,
    Unfreeze = 14,
    Seize = 15,
}

/// Evaluates `$body` with `$rules` naming the [`ActionRules`] of `$kind`.
macro_rules! with_rules {
    ($kind:expr, $rules:ident => $body:expr) => {
        with_rules!(@match $kind, $rules, $body,
            Transfers: transfers::Transfers<'a>,
            Close: close::Close,
            SetForwarding: set_forwarding::SetForwarding,
            Mint: mint::Mint<'a>,
            Burn: burn::Burn,
            SetKeys: set_keys::SetKeys,
            Authorize: holds::HoldTerms,
            Capture: holds::Capture<'a>,
            Void: holds::Void,
            Refund: refund::Refund<'a>,
            Grant: grants::GrantTerms,
            Revoke: grants::Revoke,
            GrantedTransfers: grants::GrantedTransfers<'a>,
            Freeze: controls::SetFrozen<true>,
            Unfreeze: controls::SetFrozen<false>,
            Seize: controls::Seize<'a>
        )
    };
    (@match $kind:expr, $rules:ident, $body:expr, $($variant:ident: $type:ty),*) => {
        match $kind {
            $(ActionKind::$variant => {
                type $rules<'a> = $type;
                $body
            })*
        }
    };
}

/// The format and the rules of one action. A value may borrow from the payment's encoding.
trait ActionRules<'a>: Sized {
    /// The action's name in statements and exports.
    const NAME: &'static str;

    /// Reads and validates the bytes after the tag.
    fn read_from(reader: &mut ByteReader<'a>) -> Result<Self, DecodeError>;

    /// Reads the start of `bytes`, which [`read_from`](Self::read_from) has accepted.
    #[inline(always)]
    fn from_validated(bytes: &'a [u8]) -> Self {
        Self::read_from(&mut ByteReader::new(bytes)).expect("the layout was validated")
    }

    fn into_action(self) -> Action;

    /// The encoded recipient of each credit that the action emits if it is executed.
    #[inline]
    fn get_credits(&self) -> &'a [[u8; RECIPIENT_BYTES]] {
        &[]
    }

    /// Visits the money that the action of `sender` moves if it is executed, without the fee.
    #[inline(always)]
    fn visit_movements(&self, sender: Address, mut visit: impl FnMut(Movement)) {
        for credit in self.get_credits() {
            visit(Movement::new_credit(
                sender,
                BalanceKind::Posted,
                Recipient::from_bytes(credit),
            ));
        }
    }

    /// What the action reserves in the sender's balance.
    #[inline]
    fn get_held_amount(&self) -> u64 {
        0
    }

    /// The addresses that the action gives money, or control of money.
    #[inline(always)]
    fn list_addresses(&self) -> impl Iterator<Item = Address> {
        (self.get_credits().iter()).map(|credit| Recipient::from_bytes(credit).address)
    }

    /// How many times the action costs the chain's fee.
    #[inline(always)]
    fn count_fees(&self) -> u64 {
        self.get_credits().len().max(1) as u64
    }

    /// The work beyond that of a payment with the same number of credits.
    #[inline]
    fn declare_extra_work(&self) -> u64 {
        0
    }

    /// The counter of an action that another party signs.
    #[inline]
    fn get_delegated_counter(&self) -> Option<Counter> {
        None
    }

    /// Changes the extensions of `account`, the sender; the executor applies the postings. If the action
    /// fails, it changes nothing and returns the outcome.
    fn apply_to(self, _account: &mut Account, _context: &ActionContext<'_>) -> Result<(), Outcome> {
        Ok(())
    }
}

/// What an action can read besides its account.
pub(crate) struct ActionContext<'a> {
    pub payment: &'a SignedPayment,
    /// The chain's issuer, if it is the sender.
    pub issuer: Option<Issuer>,
    pub chain_time_ms: u64,
    pub max_payment_lifetime_ms: u64,
    /// What the payment could still spend after its postings.
    pub remaining_funds: u64,
}

impl ActionContext<'_> {
    /// Sets the totals of `account`. Fails unless it is the issuer and the supply fits in 64 bits.
    fn store_issuance(&self, account: &mut Account, issuance: Issuance) -> Result<(), Outcome> {
        (self.issuer)
            .and_then(|issuer| issuance.compute_supply(issuer.genesis_supply))
            .map(|_| account.set_issuance(issuance))
            .ok_or(Outcome::InsufficientFunds)
    }
}

/// Reads `0x00 | 0x01 value:32`. Errors call the first byte `flag_name`.
fn read_optional(
    reader: &mut ByteReader<'_>,
    flag_name: &str,
) -> Result<Option<[u8; 32]>, DecodeError> {
    let is_present = check_range(flag_name, reader.read_u8()?, 0, 1)? == 1;
    is_present.then(|| reader.read_array().copied()).transpose()
}

fn write_optional(value: Option<[u8; 32]>, output: &mut Vec<u8>) {
    output.push(value.is_some().into());
    output.extend(value.iter().flatten());
}

impl ActionKind {
    /// Every kind, indexed by its tag.
    pub const ALL: [Self; 16] = [
        Self::Transfers,
        Self::Close,
        Self::SetForwarding,
        Self::Mint,
        Self::Burn,
        Self::SetKeys,
        Self::Authorize,
        Self::Capture,
        Self::Void,
        Self::Refund,
        Self::Grant,
        Self::Revoke,
        Self::GrantedTransfers,
        Self::Freeze,
        Self::Unfreeze,
        Self::Seize,
    ];

    /// The name in statements and exports.
    pub fn name(self) -> &'static str {
        with_rules!(self, Rules => Rules::NAME)
    }
}

impl Action {
    /// The variant.
    pub fn kind(&self) -> ActionKind {
        match self {
            Self::Transfers(_) => ActionKind::Transfers,
            Self::Close => ActionKind::Close,
            Self::SetForwarding { .. } => ActionKind::SetForwarding,
            Self::Mint(_) => ActionKind::Mint,
            Self::Burn(_) => ActionKind::Burn,
            Self::SetKeys(_) => ActionKind::SetKeys,
            Self::Authorize(_) => ActionKind::Authorize,
            Self::Capture { .. } => ActionKind::Capture,
            Self::Void { .. } => ActionKind::Void,
            Self::Refund { .. } => ActionKind::Refund,
            Self::Grant(_) => ActionKind::Grant,
            Self::Revoke { .. } => ActionKind::Revoke,
            Self::GrantedTransfers { .. } => ActionKind::GrantedTransfers,
            Self::Freeze => ActionKind::Freeze,
            Self::Unfreeze => ActionKind::Unfreeze,
            Self::Seize(_) => ActionKind::Seize,
        }
    }

    /// Appends the tag and the fields, which [`validate_action`] has yet to check.
    pub(crate) fn write_to(&self, output: &mut Vec<u8>) -> Result<(), DecodeError> {
        output.push(self.kind() as u8);
        match self {
            Self::Transfers(recipients) => transfers::write_transfers(recipients, output)?,
            Self::Close | Self::Freeze | Self::Unfreeze => {}
            Self::SetForwarding {
                target,
                share_basis_points,
            } => set_forwarding::write_rule(target, *share_basis_points, output),
            Self::Mint(recipient) | Self::Seize(recipient) => recipient.write_to(output),
            Self::Burn(amount) => output.extend(amount.to_le_bytes()),
            Self::SetKeys(key_set) => key_set.write_to(output),
            Self::Authorize(terms) => terms.write_to(output)?,
            Self::Capture { hold_id, recipient } => {
                output.extend(hold_id.0);
                recipient.write_to(output);
            }
            Self::Void { hold_id } => output.extend(hold_id.0),
            Self::Refund {
                payment_id,
                recipient,
                grant_id,
            } => {
                output.extend(payment_id.0);
                recipient.write_to(output);
                write_optional(grant_id.map(|id| id.0), output);
            }
            Self::Grant(terms) => terms.write_to(output)?,
            Self::Revoke { key } => output.extend(key.0),
            Self::GrantedTransfers {
                grant_id,
                recipients,
            } => {
                output.extend(grant_id.0);
                transfers::write_transfers(recipients, output)?;
            }
        }
        Ok(())
    }

    /// The counter of an action that another party signs. Such an action ignores `uses_key_sequence`.
    pub fn get_delegated_counter(&self) -> Option<Counter> {
        if let Self::Transfers(_) = self {
            return None;
        }
        self.read_encoded(|action| action.get_delegated_counter())?
    }

    /// How many times the action costs the chain's fee.
    pub fn count_fees(&self) -> u64 {
        if let Self::Transfers(recipients) = self {
            return recipients.len() as u64;
        }
        self.read_encoded(|action| action.count_fees()).unwrap_or(1)
    }

    /// The same transfers or refund under the grant `grant_id`. `None` for an action that no grant allows.
    pub fn into_granted(self, grant_id: Hash) -> Option<Self> {
        if let Self::Transfers(recipients) | Self::GrantedTransfers { recipients, .. } = self {
            Some(Self::GrantedTransfers {
                grant_id,
                recipients,
            })
        } else if let Self::Refund {
            payment_id,
            recipient,
            ..
        } = self
        {
            Some(Self::Refund {
                payment_id,
                recipient,
                grant_id: Some(grant_id),
            })
        } else {
            None
        }
    }

    /// The inverse of [`into_granted`](Self::into_granted). Any other action is returned unchanged.
    pub fn remove_grant(self) -> Self {
        if let Self::GrantedTransfers { recipients, .. } = self {
            Self::Transfers(recipients)
        } else if let Self::Refund {
            payment_id,
            recipient,
            ..
        } = self
        {
            Self::Refund {
                payment_id,
                recipient,
                grant_id: None,
            }
        } else {
            self
        }
    }

    /// Applies `check` to each address that would receive or control money.
    pub(crate) fn check_addresses<E>(
        &self,
        check: impl Fn(&Address) -> Result<(), E>,
    ) -> Result<(), E> {
        (self.read_encoded(|action| action.check_addresses(check))).unwrap_or(Ok(()))
    }

    /// Applies `read` to the encoding. `None` if a field is out of range, so that the action cannot be signed.
    fn read_encoded<T>(&self, read: impl FnOnce(EncodedAction<'_>) -> T) -> Option<T> {
        let mut bytes = Vec::new();
        self.write_to(&mut bytes).ok()?;
        validate_action(&mut ByteReader::new(&bytes)).ok()?;
        Some(read(EncodedAction(&bytes)))
    }
}

/// Reads an action's tag and fields, and returns its delegated counter.
#[inline(always)]
pub(crate) fn validate_action(reader: &mut ByteReader<'_>) -> Result<Option<Counter>, DecodeError> {
    let tag = reader.read_u8()?;
    if tag == ActionKind::Transfers as u8 {
        return transfers::Transfers::read_from(reader).map(|_| None);
    }
    call_cold(|| {
        let tag = check_range("action tag", tag.into(), 0, ActionKind::ALL.len() - 1)?;
        with_rules!(ActionKind::ALL[tag], Rules => {
            Rules::read_from(reader).map(|action| action.get_delegated_counter())
        })
    })
}

/// Bytes that start with a valid action. Its methods call those of the action's [`ActionRules`].
#[derive(Clone, Copy)]
pub(crate) struct EncodedAction<'a>(pub &'a [u8]);

/// Evaluates `$body` with `$action` bound to the [`ActionRules`] in the [`EncodedAction`] `$encoded`.
macro_rules! with_action {
    ($encoded:expr, $action:ident => $body:expr) => {
        if $encoded.0[0] == ActionKind::Transfers as u8 {
            let $action = transfers::Transfers::from_validated(&$encoded.0[1..]);
            $body
        } else {
            call_cold(move || with_rules!($encoded.kind(), Rules => {
                let $action = Rules::from_validated(&$encoded.0[1..]);
                $body
            }))
        }
    };
}

/// Keeps the other actions out of the code of a transfer, which is then small enough to inline.
/// A `#[cold]` function would be optimized for size, which slows card payments.
#[inline(always)]
fn call_cold<R>(function: impl FnOnce() -> R) -> R {
    #[inline(never)]
    fn call_outlined<R>(function: impl FnOnce() -> R) -> R {
        function()
    }
    std::hint::cold_path();
    call_outlined(function)
}

impl EncodedAction<'_> {
    #[inline]
    fn kind(self) -> ActionKind {
        ActionKind::ALL[usize::from(self.0[0])]
    }

    #[inline(always)]
    pub fn visit_movements(self, sender: Address, visit: impl FnMut(Movement)) {
        with_action!(self, action => action.visit_movements(sender, visit))
    }

    #[inline(always)]
    pub fn check_addresses<E>(self, check: impl Fn(&Address) -> Result<(), E>) -> Result<(), E> {
        with_action!(self, action => action.list_addresses().try_for_each(|address| check(&address)))
    }

    /// The number of credits, and the extra work.
    #[inline(always)]
    pub fn declare_cost(self) -> (usize, u64) {
        with_action!(self, action => (action.get_credits().len(), action.declare_extra_work()))
    }

    #[inline(always)]
    pub fn count_fees(self) -> u64 {
        with_action!(self, action => action.count_fees())
    }

    pub fn get_delegated_counter(self) -> Option<Counter> {
        with_action!(self, action => action.get_delegated_counter())
    }

    /// The counter of a payment that sets the flag for a named one.
    #[inline(always)]
    pub fn get_named_counter(self) -> Counter {
        call_cold(move || {
            with_rules!(self.kind(), Rules => Rules::from_validated(&self.0[1..]).get_delegated_counter())
                .unwrap_or(Counter::Keys)
        })
    }

    #[cfg_attr(not(feature = "executor"), expect(dead_code))]
    pub fn apply_to(
        self,
        account: &mut Account,
        context: &ActionContext<'_>,
    ) -> Result<(), Outcome> {
        with_action!(self, action => action.apply_to(account, context))
    }
}

impl SignedPayment {
    /// The variant of the action.
    #[inline]
    pub fn action_kind(&self) -> ActionKind {
        self.encoded_action().kind()
    }

    /// The action. Allocates for transfers; see [`recipients`](Self::recipients).
    pub fn action(&self) -> Action {
        let encoded = self.encoded_action();
        with_action!(encoded, action => action.into_action())
    }

    /// The recipient of each credit that the payment emits if it is executed, without allocating.
    #[inline(always)]
    pub fn recipients(&self) -> impl ExactSizeIterator<Item = Recipient> + Clone + '_ {
        let encoded = self.encoded_action();
        let credits = with_action!(encoded, action => action.get_credits());
        credits.iter().map(Recipient::from_bytes)
    }

    /// The action's encoding in three parts, of which the second has its addresses with amounts.
    #[cfg(feature = "executor")]
    pub(crate) fn split_action(&self) -> (&[u8], &[[u8; RECIPIENT_BYTES]], &[u8]) {
        let encoded = self.encoded_action();
        let signer_bytes = usize::from(self.has_signer_list()) * (1 + size_of_val(self.signers()));
        let bytes = &encoded.0[..encoded.0.len() - signer_bytes - size_of_val(self.signatures())];
        let credits = with_action!(encoded, action => action.get_credits());
        let (offset, count) = match credits {
            [] => (1, usize::from(encoded.kind() == ActionKind::Authorize)),
            _ => (
                credits.as_ptr().addr() - bytes.as_ptr().addr(),
                credits.len(),
            ),
        };
        let (transfers, suffix) = bytes[offset..].split_at(count * RECIPIENT_BYTES);
        (&bytes[..offset], transfers.as_chunks().0, suffix)
    }

    /// What the action reserves in the sender's balance, besides its [debits](Self::sum_debits).
    #[inline(always)]
    pub fn get_held_amount(&self) -> u64 {
        let encoded = self.encoded_action();
        with_action!(encoded, action => action.get_held_amount())
    }

    /// Whether the action is [`Action::Transfers`].
    #[inline]
    pub fn is_transfer(&self) -> bool {
        self.encoded_action().0[0] == ActionKind::Transfers as u8
    }

    /// Whether the action is [`Action::SetKeys`].
    #[inline]
    pub fn changes_keys(&self) -> bool {
        self.action_kind() == ActionKind::SetKeys
    }
}
