//! The clients' signed messages: the Borsh encoding of a [`Content`] and a signature.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rubicon_types::{
    Address, ByteReader, DecodeError, Hash, PublicKey, SecretKey, Signature, encode,
};

const NAMESPACE: &str = "escrow-v1";

/// What a message does. An escrow's id is the sequence number of the message that opened it.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Action {
    /// Locks `amount` of the sender's balance for `payee`.
    Open {
        payee: Address,
        amount: u64,
        deadline_ms: u64,
    },
    /// Pays an escrow to its payee.
    Release { escrow_id: u64 },
    /// Returns an escrow to the sender, after its deadline.
    Reclaim { escrow_id: u64 },
}

/// The signed fields of a message.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Content {
    pub sender: Address,
    pub sequence: u64,
    pub expires_at_ms: u64,
    pub action: Action,
}

impl Content {
    pub fn sign(self, chain_id: &Hash, key: &SecretKey) -> SignedMessage {
        let id = self.compute_id(chain_id);
        let signature = key.sign(NAMESPACE.as_bytes(), &id.0);
        SignedMessage {
            bytes: encode(&(&self, signature)).into(),
            content: self,
            id,
            signature,
        }
    }

    /// The id covers `chain_id`, so that a message is valid on only one chain.
    fn compute_id(&self, chain_id: &Hash) -> Hash {
        Hash::of_value(NAMESPACE, &(chain_id, self))
    }
}

/// A well-formed message. Its signature is not necessarily valid.
#[derive(Clone, Debug)]
pub struct SignedMessage {
    pub(crate) content: Content,
    pub(crate) id: Hash,
    pub(crate) bytes: Bytes,
    signature: Signature,
}

impl SignedMessage {
    pub(crate) fn decode_prefix(chain_id: &Hash, bytes: &mut Bytes) -> Result<Self, DecodeError> {
        let mut reader = ByteReader::new(bytes);
        let (content, signature): (Content, Signature) = reader.read_borsh()?;
        if content.sequence == u64::MAX {
            return Err(DecodeError("sequence is u64::MAX; expected less".into()));
        }
        let length = bytes.len() - reader.remaining().len();
        Ok(Self {
            id: content.compute_id(chain_id),
            bytes: bytes.split_to(length),
            content,
            signature,
        })
    }

    pub(crate) fn verify_signature(&self) -> bool {
        PublicKey(self.content.sender.0).verify(NAMESPACE.as_bytes(), &self.id.0, &self.signature)
    }
}

impl AsRef<[u8]> for SignedMessage {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
