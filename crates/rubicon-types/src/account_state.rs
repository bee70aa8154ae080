//! The encoding of an application's accounts.

use std::fmt::Debug;

use crate::{ByteReader, DecodeError};

/// The state of one account. A new account starts as the default value.
pub trait AccountState: Clone + Debug + Default + PartialEq + Send + Sync + 'static {
    /// Appends the canonical, self-delimiting encoding. Up to 31 bytes hash fastest.
    fn write_to(&self, output: &mut Vec<u8>);

    /// Reads what [`write_to`](Self::write_to) wrote.
    fn read_from(reader: &mut ByteReader<'_>) -> Result<Self, DecodeError>;

    /// Appends the change from `_old` to `self` for a commit record; by default, the whole state.
    fn write_change(&self, _old: &Self, output: &mut Vec<u8>) {
        self.write_to(output);
    }

    /// Reads what [`write_change`](Self::write_change) wrote, and returns the new state.
    fn read_change(_old: &Self, reader: &mut ByteReader<'_>) -> Result<Self, DecodeError> {
        Self::read_from(reader)
    }
}
