//! What the readers need to know of an application.

use bytes::Bytes;
use rubicon_types::{Address, ByteReader, Hash};

use crate::Result;

/// A client's message, with the values to which a header commits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct External {
    /// The encoding.
    pub bytes: Bytes,
    /// The part of `bytes` that `id` does not cover, such as the signatures.
    pub witness: Bytes,
    /// The id.
    pub id: Hash,
    /// The owner of the counter to which `sequence` belongs; usually the sender.
    pub sequence_owner: Address,
    /// The sequence number.
    pub sequence: u64,
}

/// An application's formats as of protocol versions 1 to 4. No method may panic on any input.
pub trait Application {
    /// An account's state. A new account starts as the default value.
    type Account: Default;

    /// Reads an account of a snapshot.
    fn read_account(&self, reader: &mut ByteReader<'_>) -> Result<Self::Account>;

    /// Appends the encoding to which the state root commits.
    fn write_account(&self, account: &Self::Account, output: &mut Vec<u8>);

    /// Reads a change of a commit record, and applies it to `account`.
    fn apply_change(&self, account: &mut Self::Account, reader: &mut ByteReader<'_>) -> Result<()>;

    /// Restores the concatenated externals of a logged batch, which may name accounts by their index.
    fn expand_batch(
        &self,
        batch: &Bytes,
        get_address: &dyn Fn(u32) -> Option<Address>,
    ) -> Result<Bytes>;

    /// Decodes a concatenation of externals of the chain `chain_id`.
    fn decode_externals(&self, chain_id: &Hash, bytes: &Bytes) -> Result<Vec<External>>;

    /// Calls `emit` with the destination and payload of each message that `external` emits with the
    /// outcome code `outcome`, in order. A payload has at most 255 bytes.
    fn emit_messages(&self, external: &External, outcome: u8, emit: &mut dyn FnMut(Address, &[u8]));
}
