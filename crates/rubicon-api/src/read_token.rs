//! Read tokens: an operator's signed permission to read some accounts. `docs/operations/privacy.md` describes them.
//!
//! ```text
//! token  = "rbt_" hex(claims key:32 signature:64)
//! claims = chain_id:32 expires_at_ms:u64 scope
//! scope  = 0 | 1 count:u32 address:32{count} | 2 hash:32
//! ```

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{Address, Hash, PublicKey, SecretKey, Signature, decode, encode};

use crate::{ClientError, Code};

const PREFIX: &str = "rbt_";
const NAMESPACE: &[u8] = b"rubicon/read-token";
/// Keeps a token below the header limits of proxies.
pub const MAX_TOKEN_ACCOUNTS: usize = 64;

/// What a token may read.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReadScope {
    /// Every account, and whole blocks.
    All,
    /// These accounts.
    Accounts(Vec<Address>),
    /// Only the feed of exactly the accounts with this [hash](Self::for_feed).
    Feed(Hash),
}

impl ReadScope {
    /// The scope of the feed of `addresses`, which are distinct and ascending.
    pub fn for_feed(addresses: &[Address]) -> Self {
        Self::Feed(Hash::of_value("rubicon/feed-accounts", &addresses))
    }

    /// Whether it covers every read of `address`.
    pub fn contains(&self, address: &Address) -> bool {
        match self {
            Self::All => true,
            Self::Accounts(addresses) => addresses.contains(address),
            Self::Feed(_) => false,
        }
    }
}

/// The signed content of a token.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadToken {
    /// The only chain on which it is valid.
    pub chain_id: Hash,
    /// The Unix time from which it is invalid, by each server's clock.
    pub expires_at_ms: u64,
    /// What it may read.
    pub scope: ReadScope,
}

impl ReadToken {
    /// Returns the token's text. It fails if the scope lists more than [`MAX_TOKEN_ACCOUNTS`] accounts.
    pub fn sign(&self, key: &SecretKey) -> Result<String, ClientError> {
        if let ReadScope::Accounts(addresses) = &self.scope
            && addresses.len() > MAX_TOKEN_ACCOUNTS
        {
            let count = addresses.len();
            let message =
                format!("the token has {count} accounts; the limit is {MAX_TOKEN_ACCOUNTS}");
            return Err(ClientError::new(Code::InvalidArgument, message));
        }
        let signature = key.sign(NAMESPACE, &encode(self));
        let digits = hex::encode(encode(&(self, key.public_key(), signature)));
        Ok(format!("{PREFIX}{digits}"))
    }

    /// Returns the content of `text`, if one of `keys` has signed it for `chain_id`. It may have expired.
    pub fn verify(text: &str, chain_id: &Hash, keys: &[Address]) -> Result<Self, String> {
        let decode_digits = |digits| decode(&hex::decode(digits).ok()?).ok();
        let (token, key, signature): (Self, PublicKey, Signature) =
            (text.strip_prefix(PREFIX).and_then(decode_digits))
                .ok_or("the read token is malformed")?;
        if token.chain_id != *chain_id {
            let found = token.chain_id;
            return Err(format!(
                "the read token's chain_id is {found}; expected {chain_id}"
            ));
        }
        let signer = Address(key.0);
        if !keys.contains(&signer) {
            return Err(format!(
                "the read token's key {signer} is not in read_token_keys"
            ));
        }
        match key.verify(NAMESPACE, &encode(&token), &signature) {
            true => Ok(token),
            false => Err("the read token's signature is invalid".to_owned()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_verifies_only_unchanged_on_its_chain_and_with_its_key() {
        let [key, other_key] = [1, 2].map(|seed| SecretKey::from_seed(&[seed; 32]));
        let (chain_id, keys) = (Hash([3; 32]), [key.address()]);
        let token = ReadToken {
            chain_id,
            expires_at_ms: 5,
            scope: ReadScope::Accounts(vec![Address([4; 32])]),
        };
        let text = token.sign(&key).unwrap();
        assert_eq!(
            ReadToken::verify(&text, &chain_id, &keys),
            Ok(token.clone())
        );
        assert!(ReadToken::verify(&text, &Hash::ZERO, &keys).is_err());
        assert!(ReadToken::verify(&token.sign(&other_key).unwrap(), &chain_id, &keys).is_err());
        for offset in 0..text.len() {
            let mut altered = text.clone();
            let digit = if &text[offset..=offset] == "0" {
                "1"
            } else {
                "0"
            };
            altered.replace_range(offset..=offset, digit);
            assert!(
                ReadToken::verify(&altered, &chain_id, &keys).is_err(),
                "{offset}"
            );
        }
    }
}
