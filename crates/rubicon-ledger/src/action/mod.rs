//! What a payment does. Each action has a module with its format and rules; `docs/actions.md` tells
//! how to add one.

mod burn;
mod close;
mod mint;
mod set_forwarding;
mod set_keys;
mod transfers;

use rubicon_types::{Address, ByteReader, DecodeError, Issuer};

pub(crate) use self::transfers::RECIPIENT_BYTES;
pub use self::transfers::{MAX_TRANSFERS, Recipient};
use crate::{
    Account, Counter, Issuance, KeySet, SignedPayment, content::check_range, posting::Movement,
};

/// What a payment does. It costs the chain's fee once per transfer, or once for the other actions.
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
    /// Replaces the keys that control the sender.
    SetKeys(KeySet),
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
            SetKeys: set_keys::SetKeys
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
    fn visit_movements(&self, sender: Address, visit: impl FnMut(Movement));

    /// The addresses that the action gives money, or control of money.
    fn list_addresses(&self) -> impl Iterator<Item = Address>;

    /// The work beyond that of a payment with the same number of credits.
    #[inline]
    fn declare_extra_work(&self) -> u64 {
        0
    }

    /// The counter of a payment that sets `uses_key_sequence`. That counter decides whether the action may use it.
    fn get_named_counter(&self) -> Counter {
        Counter::Keys
    }

    /// Changes the extensions of `account`, the sender; the executor applies the postings. Returns
    /// false, and changes nothing, if the action fails.
    fn apply_to(self, account: &mut Account, context: &ActionContext) -> bool;
}

/// What an action can read besides its account.
pub(crate) struct ActionContext {
    /// The chain's issuer, if it is the sender.
    pub issuer: Option<Issuer>,
}

impl ActionContext {
    /// Sets the totals of `account`. Returns false, and changes nothing, unless it is the issuer and
    /// the supply fits in 64 bits.
    fn store_issuance(&self, account: &mut Account, issuance: Issuance) -> bool {
        let supply =
            (self.issuer).and_then(|issuer| issuance.compute_supply(issuer.genesis_supply));
        if supply.is_some() {
            account.set_issuance(issuance);
        }
        supply.is_some()
    }
}

impl ActionKind {
    /// Every kind, indexed by its tag.
    pub const ALL: [Self; 6] = [
        Self::Transfers,
        Self::Close,
        Self::SetForwarding,
        Self::Mint,
        Self::Burn,
        Self::SetKeys,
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
        }
    }

    /// Appends the tag and the fields, which [`validate_action`] has yet to check.
    pub(crate) fn write_to(&self, output: &mut Vec<u8>) -> Result<(), DecodeError> {
        output.push(self.kind() as u8);
        match self {
            Self::Transfers(recipients) => transfers::write_transfers(recipients, output)?,
            Self::Close => {}
            Self::SetForwarding {
                target,
                share_basis_points,
            } => set_forwarding::write_rule(target, *share_basis_points, output),
            Self::Mint(recipient) => recipient.write_to(output),
            Self::Burn(amount) => output.extend(amount.to_le_bytes()),
            Self::SetKeys(key_set) => key_set.write_to(output),
        }
        Ok(())
    }

    /// Applies `check` to each address that would receive or control money. An action with a field
    /// out of range has none, because it cannot be signed.
    pub(crate) fn check_addresses<E>(
        &self,
        check: impl Fn(&Address) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut bytes = Vec::new();
        let result = (self.write_to(&mut bytes))
            .and_then(|()| validate_action(&mut ByteReader::new(&bytes)));
        result.map_or(Ok(()), |()| EncodedAction(&bytes).check_addresses(check))
    }
}

/// Reads an action's tag and fields.
#[inline]
pub(crate) fn validate_action(reader: &mut ByteReader<'_>) -> Result<(), DecodeError> {
    let max_tag = ActionKind::ALL.len() - 1;
    let tag = check_range("action tag", reader.read_u8()?.into(), 0, max_tag)?;
    with_rules!(ActionKind::ALL[tag], Rules => Rules::read_from(reader).map(drop))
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
#[cold]
#[inline(never)]
fn call_cold<R>(function: impl FnOnce() -> R) -> R {
    function()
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

    #[cold]
    pub fn get_named_counter(self) -> Counter {
        with_action!(self, action => action.get_named_counter())
    }

    #[cfg_attr(not(feature = "executor"), expect(dead_code))]
    pub fn apply_to(self, account: &mut Account, context: &ActionContext) -> bool {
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
