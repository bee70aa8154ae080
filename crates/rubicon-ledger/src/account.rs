//! A payments account: its plain part, and typed access to its extensions.

use rubicon_types::{
    AccountParts, AccountState, ByteReader, DecodeError, ExtensionEntry, Extensions, Hash,
    PlainAccount,
};

use crate::{
    ForwardingRule, Issuance, KeySet,
    extension::{Closed, Digest, check_extension},
};

/// The state of a payments account.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Account {
    /// The account's money, including what [holds](Self::compute_available) reserve.
    pub balance: u64,
    /// The lowest sequence number that a payment of this account may have.
    pub next_sequence: u64,
    pub(crate) extensions: Extensions,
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
        self.extensions.get::<Closed>().is_some()
    }

    /// The forwarding rule, if there is one.
    #[inline]
    pub fn forwarding(&self) -> Option<ForwardingRule> {
        self.extensions.get()
    }

    /// The result of the last message's execution rounds; zeros on a chain without them.
    pub fn digest(&self) -> Hash {
        (self.extensions.get::<Digest>()).map_or(Hash::ZERO, |digest| digest.0)
    }

    /// What the account has minted and burned.
    pub fn issuance(&self) -> Issuance {
        self.extensions.get().unwrap_or_default()
    }

    /// Stores `issuance`, unless it is zeros.
    pub(crate) fn set_issuance(&mut self, issuance: Issuance) {
        (self.extensions).set((issuance != Issuance::default()).then_some(issuance));
    }

    /// The keys that control the account. Until it sets them, its address is its only key.
    #[inline]
    pub fn key_set(&self) -> Option<KeySet> {
        self.extensions.get()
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
}

impl AccountParts for Account {
    #[inline]
    fn from_parts(plain: PlainAccount, extensions: Extensions) -> Self {
        Self {
            balance: plain.balance,
            next_sequence: plain.next_sequence,
            extensions,
        }
    }

    #[inline]
    fn as_parts(&self) -> (PlainAccount, &Extensions) {
        let plain = PlainAccount {
            balance: self.balance,
            next_sequence: self.next_sequence,
        };
        (plain, &self.extensions)
    }

    fn check_extension(entry: ExtensionEntry<'_>) -> Result<(), DecodeError> {
        check_extension(entry)
    }
}
