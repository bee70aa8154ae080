//! What the accounts of every application consist of, and their encoding.
//!
//! ```text
//! account = 0 balance:u64 next_sequence:u64
//!         | 16 balance:u64 next_sequence:u64 length:u32 extensions         length is above 0
//! change  = flags:u8 balance:delta [next_sequence:delta, if flags & 8] [edits, if flags & 32]
//! ```
//!
//! No account or change of protocol versions 1 to 4 starts with the byte that marks extensions or edits.

use std::fmt::Debug;

use crate::{ByteReader, DecodeError, ExtensionEntry, Extensions, varint};

const IS_SEQUENCE_CHANGED: u8 = 8;
const HAS_EXTENSIONS: u8 = 16;
const HAS_EDITS: u8 = 32;

/// The 16 bytes that every account has. It is also the account of an application without extensions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PlainAccount {
    /// The amount that pays fees.
    pub balance: u64,
    /// The lowest unused sequence number.
    pub next_sequence: u64,
}

impl PlainAccount {
    /// The length of [`to_bytes`](Self::to_bytes).
    pub const BYTES: usize = 16;

    /// Encodes the value as `balance:u64 next_sequence:u64`.
    #[inline]
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        (u128::from(self.next_sequence) << 64 | u128::from(self.balance)).to_le_bytes()
    }

    /// The inverse of [`to_bytes`](Self::to_bytes).
    #[inline]
    pub fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        let numbers = u128::from_le_bytes(bytes);
        Self {
            balance: numbers as u64,
            next_sequence: (numbers >> 64) as u64,
        }
    }

    /// The length of the encoding of an account whose extensions have `extension_bytes`.
    pub const fn count_encoded_bytes(extension_bytes: usize) -> usize {
        1 + size_of::<Self>() + size_of::<u32>() + extension_bytes
    }
}

/// An application's view of one account: a [`PlainAccount`] and its [`Extensions`], and nothing else.
///
/// The state may keep the two parts anywhere, and builds this value whenever a message or a reader needs
/// it. So an application can add an extension without a change of the state, and the reverse. A new
/// account starts as the default value, whose parts must be the default ones.
pub trait AccountParts: Clone + Debug + Default + PartialEq + Send + Sync + 'static {
    /// The inverse of [`as_parts`](Self::as_parts).
    fn from_parts(plain: PlainAccount, extensions: Extensions) -> Self;

    /// The whole state.
    fn as_parts(&self) -> (PlainAccount, &Extensions);

    /// Fails unless the untrusted `entry` has a tag of this application, and decodes as that kind.
    fn check_extension(entry: ExtensionEntry<'_>) -> Result<(), DecodeError> {
        Err(entry.describe_unknown_tag())
    }
}

/// The encodings of an account, which are the same in every application.
pub trait AccountState: AccountParts {
    /// Appends the canonical, self-delimiting encoding.
    #[inline]
    fn write_to(&self, output: &mut Vec<u8>) {
        let (plain, extensions) = self.as_parts();
        output.push(u8::from(!extensions.is_empty()) * HAS_EXTENSIONS);
        output.extend_from_slice(&plain.to_bytes());
        if !extensions.is_empty() {
            write_extensions(extensions, output);
        }
    }

    /// Reads what [`write_to`](Self::write_to) wrote.
    #[inline]
    fn read_from(reader: &mut ByteReader<'_>) -> Result<Self, DecodeError> {
        let flags = check_flags(reader.read_u8()?, HAS_EXTENSIONS)?;
        let plain = PlainAccount::from_bytes(*reader.read_array()?);
        let extensions = match flags {
            0 => Extensions::default(),
            _ => read_extensions::<Self>(reader)?,
        };
        Ok(Self::from_parts(plain, extensions))
    }

    /// Appends the change from `old` to `self`, for a commit record.
    #[inline(always)]
    fn write_change(&self, old: &Self, output: &mut Vec<u8>) {
        let ((plain, extensions), (old_plain, old_extensions)) = (self.as_parts(), old.as_parts());
        let is_sequence_changed = plain.next_sequence != old_plain.next_sequence;
        let has_edits = extensions != old_extensions;
        output.push(
            (u8::from(is_sequence_changed) * IS_SEQUENCE_CHANGED)
                | (u8::from(has_edits) * HAS_EDITS),
        );
        varint::write_delta(output, old_plain.balance, plain.balance);
        if is_sequence_changed {
            varint::write_delta(output, old_plain.next_sequence, plain.next_sequence);
        }
        if has_edits {
            extensions.write_edits(old_extensions, output);
        }
    }

    /// Reads what [`write_change`](Self::write_change) wrote, and returns the new state.
    #[inline]
    fn read_change(old: &Self, reader: &mut ByteReader<'_>) -> Result<Self, DecodeError> {
        let (mut plain, old_extensions) = old.as_parts();
        let flags = check_flags(reader.read_u8()?, IS_SEQUENCE_CHANGED | HAS_EDITS)?;
        plain.balance = varint::read_delta(reader, plain.balance)?;
        if flags & IS_SEQUENCE_CHANGED != 0 {
            plain.next_sequence = varint::read_delta(reader, plain.next_sequence)?;
        }
        let extensions = match flags & HAS_EDITS {
            0 => old_extensions.clone(),
            _ => old_extensions.read_edits(reader, Self::check_extension)?,
        };
        Ok(Self::from_parts(plain, extensions))
    }
}

impl<A: AccountParts> AccountState for A {}

impl AccountParts for PlainAccount {
    fn from_parts(plain: PlainAccount, _extensions: Extensions) -> Self {
        plain
    }

    fn as_parts(&self) -> (PlainAccount, &Extensions) {
        (*self, Extensions::NONE)
    }
}

/// Passes over what [`AccountState::write_change`] wrote, without building or checking an account.
#[inline]
pub fn skip_account_change(reader: &mut ByteReader<'_>) -> Result<(), DecodeError> {
    let flags = reader.read_u8()?;
    for _ in 0..1 + u8::from(flags & IS_SEQUENCE_CHANGED != 0) {
        varint::read_delta(reader, 0)?;
    }
    match flags & HAS_EDITS {
        0 => Ok(()),
        _ => Extensions::skip_edits(reader),
    }
}

/// The plain part and the extensions in `account_bytes`, if their framing is canonical.
pub(crate) fn split_encoding(account_bytes: &[u8]) -> Option<(&[u8; PlainAccount::BYTES], &[u8])> {
    let (&flags, rest) = account_bytes.split_first()?;
    let (plain, rest) = rest.split_first_chunk()?;
    match (flags, rest.split_first_chunk()) {
        (0, _) if rest.is_empty() => Some((plain, rest)),
        (HAS_EXTENSIONS, Some((length, extensions @ [_, ..]))) => {
            (u32::from_le_bytes(*length) as usize == extensions.len())
                .then_some((plain, extensions))
        }
        _ => None,
    }
}

#[inline]
fn check_flags(flags: u8, known_flags: u8) -> Result<u8, DecodeError> {
    match flags & !known_flags {
        0 => Ok(flags),
        _ => Err(DecodeError(format!(
            "account flags are {flags}; expected only bits of {known_flags}"
        ))),
    }
}

#[cold]
fn write_extensions(extensions: &Extensions, output: &mut Vec<u8>) {
    output.extend((extensions.as_bytes().len() as u32).to_le_bytes());
    output.extend_from_slice(extensions.as_bytes());
}

#[cold]
fn read_extensions<A: AccountState>(
    reader: &mut ByteReader<'_>,
) -> Result<Extensions, DecodeError> {
    match reader.read_u32()? {
        0 => Err(DecodeError(
            "an account with extensions has none".to_owned(),
        )),
        length => Extensions::from_bytes(reader.read_bytes(length as usize)?, A::check_extension),
    }
}
