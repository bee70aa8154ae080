//! An account's state and its encodings.
//!
//! ```text
//! account   = flags:u8 balance:u64 next_sequence:u64 extension [key_set, if flags & 64]
//! extension = [target:32 share_basis_points:u16]     if flags & 2
//!             [digest:32]                            if flags & 4
//!             [minted:u128 burned:u128]              if flags & 32
//!             [next_key_sequence:u64 payment_sequence:u64]  if flags & 128
//! key_set   = threshold:u8 count:u8 key:32{count}
//! change    = flags:u8 balance:delta [next_sequence:delta] [extension] [key_set]
//! ```
//!
//! Bit 0 of `flags` is set for a closed account. In a change, bit 3 says that `next_sequence` is
//! present, and bit 4 that bits 0-2, 5 and 7 and the extension are; otherwise they stay as they were.
//! Bit 6 then says that the key set is present, so a new digest does not repeat it.

use std::sync::Arc;

use rubicon_types::{AccountState, Address, ByteReader, DecodeError, Hash, varint};

use crate::{KeySet, SignedPayment};

const CLOSED: u8 = 1;
const HAS_FORWARDING: u8 = 2;
const HAS_DIGEST: u8 = 4;
const SEQUENCE_CHANGED: u8 = 8;
const EXTENSION_CHANGED: u8 = 16;
const HAS_ISSUANCE: u8 = 32;
const HAS_KEYS: u8 = 64;
const HAS_KEY_CHANGES: u8 = 128;

/// Sends a share of each credit on to another account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ForwardingRule {
    /// The account that receives the share.
    pub target: Address,
    /// The share, from 1 to 10,000.
    pub share_basis_points: u16,
}

/// The money that an account has put into circulation and taken out of it. Only the issuer and the
/// [fee pools](crate::get_fee_pool) have any: a pool mints the fees that it pays out, and burns those
/// that bounce.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Issuance {
    /// The sum of all mints.
    pub minted: u128,
    /// The sum of all burns.
    pub burned: u128,
}

impl Issuance {
    /// The supply of a chain whose issuer has these totals, or `None` if it exceeds 64 bits.
    pub fn compute_supply(&self, genesis_supply: u64) -> Option<u64> {
        let created = self.minted.checked_add(genesis_supply.into())?;
        created.checked_sub(self.burned)?.try_into().ok()
    }
}

/// The state of a payments account.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Account {
    /// The spendable amount.
    pub balance: u64,
    /// The lowest sequence number that a payment of this account may have.
    pub next_sequence: u64,
    /// `None` whenever it would be the default, so that equal states compare equal.
    extension: Option<Box<Extension>>,
}

/// The fields that most accounts do not use.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Extension {
    pub is_closed: bool,
    pub forwarding: Option<ForwardingRule>,
    pub digest: Hash,
    pub issuance: Issuance,
    pub key_changes: KeyChanges,
    pub key_set: Option<Arc<KeySet>>,
}

/// What an account's last payment with `uses_key_sequence` left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct KeyChanges {
    pub next_key_sequence: u64,
    /// The account's `next_sequence` at that time, or 0 if it was no key change.
    pub payment_sequence: u64,
}

impl Account {
    /// An open account with `balance` that has sent nothing.
    pub fn new(balance: u64) -> Self {
        Self {
            balance,
            ..Self::default()
        }
    }

    /// Whether credits bounce.
    #[inline]
    pub fn is_closed(&self) -> bool {
        self.extension
            .as_ref()
            .is_some_and(|extension| extension.is_closed)
    }

    /// The forwarding rule, if there is one.
    #[inline]
    pub fn forwarding(&self) -> Option<ForwardingRule> {
        self.extension.as_ref()?.forwarding
    }

    /// The result of the last message's execution rounds; zeros on a chain without them.
    pub fn digest(&self) -> Hash {
        self.extension
            .as_ref()
            .map_or(Hash::ZERO, |extension| extension.digest)
    }

    /// What the account has minted and burned.
    pub fn issuance(&self) -> Issuance {
        (self.extension.as_ref()).map_or_else(Issuance::default, |extension| extension.issuance)
    }

    /// The keys that control the account. Until it sets them, its address is its only key.
    #[inline]
    pub fn key_set(&self) -> Option<&KeySet> {
        self.extension.as_ref()?.key_set.as_deref()
    }

    /// The sequence number of the account's next payment with `uses_key_sequence`.
    pub fn next_key_sequence(&self) -> u64 {
        self.get_key_changes().next_key_sequence
    }

    /// Whether no ordinary sequence number is left, which a jump in protocol version 1 could cause.
    /// Only such an account may use its key sequence for other actions than a key change.
    #[inline]
    pub fn has_exhausted_sequences(&self) -> bool {
        self.next_sequence == u64::MAX
    }

    /// The lowest unused number of the counter to which the sequence number of `payment` belongs.
    #[inline]
    pub fn get_next_sequence(&self, payment: &SignedPayment) -> u64 {
        match payment.uses_key_sequence() {
            true => self.next_key_sequence(),
            false => self.next_sequence,
        }
    }

    /// Whether `payment` executes even if the balance is below its fee. A leaked key could otherwise
    /// prevent its replacement by emptying the account. Each such key change follows another payment,
    /// so an empty account cannot send them without limit.
    #[inline]
    pub fn can_underpay_fee(&self, payment: &SignedPayment) -> bool {
        payment.uses_key_sequence()
            && payment.changes_keys()
            && self.next_sequence > self.get_key_changes().payment_sequence
    }

    fn get_key_changes(&self) -> KeyChanges {
        (self.extension.as_ref())
            .map_or_else(KeyChanges::default, |extension| extension.key_changes)
    }

    /// Whether the signers of `payment` may act for this account, which is its sender, with the
    /// counter that it names.
    #[inline]
    pub fn authorizes_payment(&self, payment: &SignedPayment) -> bool {
        // A leaked key could otherwise delay its replacement with payments.
        if payment.uses_key_sequence() && !payment.changes_keys() && !self.has_exhausted_sequences()
        {
            return false;
        }
        match self.key_set() {
            None => !payment.has_signer_list() || payment.signers() == [payment.sender().0],
            Some(key_set) => key_set.accepts_signers(payment.signers()),
        }
    }

    /// The encoding to which an [`AccountProof`](rubicon_types::state_tree::AccountProof) refers.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.write_to(&mut bytes);
        bytes
    }

    /// Decodes what [`to_bytes`](Self::to_bytes) returned.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = ByteReader::new(bytes);
        let account = Self::read_from(&mut reader)?;
        reader.expect_end()?;
        Ok(account)
    }

    pub(crate) fn update_extension(&mut self, update: impl FnOnce(&mut Extension)) {
        let extension = self.extension.get_or_insert_default();
        update(extension);
        if **extension == Extension::default() {
            self.extension = None;
        }
    }

    #[inline]
    fn get_flags(&self) -> u8 {
        self.extension
            .as_ref()
            .map_or(0, |extension| extension.get_flags())
    }

    #[inline]
    fn write_extension(&self, flags: u8, output: &mut Vec<u8>) {
        if let Some(extension) = &self.extension {
            extension.write_to(flags, output);
        }
    }
}

impl Extension {
    #[inline(never)]
    fn write_to(&self, flags: u8, output: &mut Vec<u8>) {
        if let Some(rule) = self.forwarding {
            output.extend_from_slice(&rule.target.0);
            output.extend_from_slice(&rule.share_basis_points.to_le_bytes());
        }
        if self.digest != Hash::ZERO {
            output.extend_from_slice(&self.digest.0);
        }
        if flags & HAS_ISSUANCE != 0 {
            output.extend(self.issuance.minted.to_le_bytes());
            output.extend(self.issuance.burned.to_le_bytes());
        }
        if flags & HAS_KEY_CHANGES != 0 {
            output.extend(self.key_changes.next_key_sequence.to_le_bytes());
            output.extend(self.key_changes.payment_sequence.to_le_bytes());
        }
        if let Some(key_set) = self.key_set.as_ref().filter(|_| flags & HAS_KEYS != 0) {
            key_set.write_to(output);
        }
    }

    fn get_flags(&self) -> u8 {
        (u8::from(self.is_closed) * CLOSED)
            | (u8::from(self.forwarding.is_some()) * HAS_FORWARDING)
            | (u8::from(self.digest != Hash::ZERO) * HAS_DIGEST)
            | (u8::from(self.issuance != Issuance::default()) * HAS_ISSUANCE)
            | (u8::from(self.key_set.is_some()) * HAS_KEYS)
            | (u8::from(self.key_changes != KeyChanges::default()) * HAS_KEY_CHANGES)
    }

    #[inline]
    fn read_from(reader: &mut ByteReader<'_>, flags: u8) -> Result<Option<Box<Self>>, DecodeError> {
        if flags == 0 {
            return Ok(None);
        }
        let mut extension = Self {
            is_closed: flags & CLOSED != 0,
            ..Self::default()
        };
        if flags & HAS_FORWARDING != 0 {
            let (target, share_basis_points) = (Address(*reader.read_array()?), reader.read_u16()?);
            extension.forwarding = Some(ForwardingRule {
                target,
                share_basis_points,
            });
        }
        if flags & HAS_DIGEST != 0 {
            extension.digest = Hash(*reader.read_array()?);
        }
        if flags & HAS_ISSUANCE != 0 {
            let (minted, burned) = reader.read_borsh()?;
            extension.issuance = Issuance { minted, burned };
        }
        if flags & HAS_KEY_CHANGES != 0 {
            extension.key_changes = KeyChanges {
                next_key_sequence: reader.read_u64()?,
                payment_sequence: reader.read_u64()?,
            };
        }
        if flags & HAS_KEYS != 0 {
            extension.key_set = Some(KeySet::read_from(reader)?.into());
        }
        if extension.get_flags() != flags {
            return Err(DecodeError(format!(
                "account flags {flags} do not match the fields"
            )));
        }
        Ok(Some(Box::new(extension)))
    }
}

impl AccountState for Account {
    #[inline]
    fn write_to(&self, output: &mut Vec<u8>) {
        let flags = self.get_flags();
        output.push(flags);
        let numbers = [self.balance, self.next_sequence].map(u64::to_le_bytes);
        output.extend_from_slice(numbers.as_flattened());
        self.write_extension(flags, output);
    }

    #[inline]
    fn read_from(reader: &mut ByteReader<'_>) -> Result<Self, DecodeError> {
        let (flags, balance, next_sequence) =
            (reader.read_u8()?, reader.read_u64()?, reader.read_u64()?);
        Ok(Self {
            balance,
            next_sequence,
            extension: Extension::read_from(reader, flags)?,
        })
    }

    #[inline]
    fn write_change(&self, old: &Self, output: &mut Vec<u8>) {
        let is_sequence_changed = self.next_sequence != old.next_sequence;
        let is_extension_changed = self.extension != old.extension;
        let extension_flags = if is_extension_changed {
            let omitted_flags = u8::from(self.key_set() == old.key_set()) * HAS_KEYS;
            EXTENSION_CHANGED | (self.get_flags() & !omitted_flags)
        } else {
            0
        };
        output.push(extension_flags | (u8::from(is_sequence_changed) * SEQUENCE_CHANGED));
        varint::write_delta(output, old.balance, self.balance);
        if is_sequence_changed {
            varint::write_delta(output, old.next_sequence, self.next_sequence);
        }
        if is_extension_changed {
            self.write_extension(extension_flags, output);
        }
    }

    #[inline]
    fn read_change(old: &Self, reader: &mut ByteReader<'_>) -> Result<Self, DecodeError> {
        let flags = reader.read_u8()?;
        let balance = varint::read_delta(reader, old.balance)?;
        let next_sequence = match flags & SEQUENCE_CHANGED {
            0 => old.next_sequence,
            _ => varint::read_delta(reader, old.next_sequence)?,
        };
        let extension = match flags & EXTENSION_CHANGED {
            0 => old.extension.clone(),
            _ => Extension::read_from(reader, flags & !(SEQUENCE_CHANGED | EXTENSION_CHANGED))?,
        };
        let mut account = Self {
            balance,
            next_sequence,
            extension,
        };
        if flags & (EXTENSION_CHANGED | HAS_KEYS) == EXTENSION_CHANGED
            && let Some(old) = &old.extension
        {
            account.update_extension(|extension| extension.key_set = old.key_set.clone());
        }
        Ok(account)
    }
}
