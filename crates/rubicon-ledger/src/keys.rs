//! The keys that control an account.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{Address, ByteReader, ControllerKeys, DecodeError, Hash, SecretKey};

use crate::{Account, PAYMENT_NAMESPACE, PaymentContent, SignedPayment, content::check_range};

/// The maximum number of an account's keys, and of a payment's signers.
pub const MAX_KEYS: usize = ControllerKeys::MAX_COUNT;

/// Any `threshold` of `keys` can sign for the account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeySet {
    /// From 1 to the number of keys.
    pub threshold: u8,
    /// 1 to [`MAX_KEYS`] public keys, strictly ascending.
    pub keys: Vec<Address>,
}

impl KeySet {
    /// Sorts `keys`. Encoding a payment checks the rest.
    pub fn new(threshold: u8, mut keys: Vec<Address>) -> Self {
        keys.sort_unstable();
        Self { threshold, keys }
    }

    /// Whether `signers`, which are distinct, are all keys of this set, and enough of them.
    pub fn accepts_signers(&self, signers: &[[u8; 32]]) -> bool {
        accepts_signers(self.threshold, &self.keys, signers)
    }

    pub(crate) fn write_to(&self, output: &mut Vec<u8>) {
        output.push(self.threshold);
        write_keys(&self.keys, output);
    }

    pub(crate) fn read_from(reader: &mut ByteReader<'_>) -> Result<Self, DecodeError> {
        let (threshold, keys) = (reader.read_u8()?, read_keys(reader, "key count")?);
        Ok(Self {
            threshold: check_range("threshold", threshold, 1, keys.len() as u8)?,
            keys: keys.iter().copied().map(Address).collect(),
        })
    }
}

/// Whether `signers`, which are distinct, are all among `keys`, and at least `threshold`.
pub(crate) fn accepts_signers(threshold: u8, keys: &[Address], signers: &[[u8; 32]]) -> bool {
    signers.len() >= usize::from(threshold)
        && (signers.iter()).all(|signer| keys.contains(&Address(*signer)))
}

/// Appends `count:u8 key:32{count}`. The count saturates, so that [`read_keys`] refuses a long list.
pub(crate) fn write_keys(keys: &[Address], output: &mut Vec<u8>) {
    output.push(u8::try_from(keys.len()).unwrap_or(u8::MAX));
    output.extend(keys.iter().flat_map(|key| key.0));
}

/// Reads what [`write_keys`] wrote. Errors call the count `count_name`.
pub(crate) fn read_keys<'a>(
    reader: &mut ByteReader<'a>,
    count_name: &str,
) -> Result<&'a [[u8; 32]], DecodeError> {
    let count = check_range(count_name, reader.read_u8()?.into(), 1, MAX_KEYS)?;
    let (keys, _) = reader.read_bytes(count * size_of::<Address>())?.as_chunks();
    match keys.is_sorted_by(|left, right| left < right) {
        true => Ok(keys),
        false => Err(DecodeError(
            "keys must be distinct, and in ascending order of their bytes".to_owned(),
        )),
    }
}

/// An account, and the secret keys that sign for it.
#[derive(Clone)]
pub struct AccountSigner {
    account: Address,
    keys: Vec<SecretKey>,
}

impl AccountSigner {
    /// Signs for `account` with every one of `keys`.
    pub fn new(account: Address, mut keys: Vec<SecretKey>) -> Self {
        keys.sort_by_cached_key(SecretKey::address);
        keys.dedup_by_key(|key| key.address());
        Self { account, keys }
    }

    /// The account.
    pub fn address(&self) -> Address {
        self.account
    }

    /// The signers that its payments name: none if the only key is the account's address.
    pub fn list_signers(&self) -> Vec<Address> {
        let signers = Vec::from_iter(self.keys.iter().map(SecretKey::address));
        if signers == [self.account] {
            Vec::new()
        } else {
            signers
        }
    }

    /// Whether its keys are authorized if the account has the state `account`.
    pub fn can_sign_for(&self, account: &Account) -> bool {
        let signers = Vec::from_iter(self.keys.iter().map(|key| key.address().0));
        match account.key_set() {
            None => signers == [self.account.0],
            Some(key_set) => key_set.accepts_signers(&signers),
        }
    }

    /// Signs `content` for the chain `chain_id`.
    pub fn sign_content(
        &self,
        chain_id: &Hash,
        content: &PaymentContent,
    ) -> Result<SignedPayment, DecodeError> {
        content.seal_with_signers(chain_id, &self.list_signers(), |&id| {
            (self.keys.iter()).map(move |key| key.sign(PAYMENT_NAMESPACE, &id.0))
        })
    }
}

/// The signer of an account that has not replaced its key.
impl From<&SecretKey> for AccountSigner {
    fn from(key: &SecretKey) -> Self {
        Self::new(key.address(), vec![key.clone()])
    }
}
