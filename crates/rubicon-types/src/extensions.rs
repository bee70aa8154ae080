//! The state that only some accounts have, as tagged values.
//!
//! ```text
//! extensions = (tag:u8 id:u64 length:u16 value)*              strictly ascending by tag, then id
//! edits      = count:varint (tag:u8 id:varint edit){count}    in the same order
//! edit       = 0                                              removes the value
//!            | (length + 1):varint value
//! ```
//!
//! Only the application knows what a tag means. Storage, hashing and commit records treat values as bytes.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use smallvec::SmallVec;

use crate::{ByteReader, DecodeError, decode, varint};

/// A kind of value that an account can store. Its Borsh encoding must be below 64 KiB.
pub trait Extension: BorshSerialize + BorshDeserialize {
    /// Identifies the kind among the application's extensions.
    const TAG: u8;
}

/// Up to this length, the bytes share the allocation of their reference count, which has two cache lines.
type Buffer = SmallVec<[u8; 96]>;

/// The tag and the id of a value.
type Key = (u8, u64);

/// Fails unless an entry is one that the application can have stored.
type CheckEntry = fn(ExtensionEntry<'_>) -> Result<(), DecodeError>;

/// One encoded value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExtensionEntry<'a> {
    /// See [`Extension::TAG`].
    pub tag: u8,
    /// Distinguishes an account's values of one kind. 0 if it can have only one.
    pub id: u64,
    /// The encoding.
    pub value: &'a [u8],
}

impl<'a> ExtensionEntry<'a> {
    /// What an entry adds to the length of its value.
    pub const FRAMING_BYTES: usize = 11;

    /// Decodes the value, which must have the tag of `T`.
    pub fn decode_value<T: Extension>(self) -> Result<T, DecodeError> {
        if self.tag != T::TAG {
            return Err(self.describe_unknown_tag());
        }
        decode(self.value)
            .map_err(|error| DecodeError(format!("account extension {}: {error}", self.tag)))
    }

    /// Like [`decode_value`](Self::decode_value), for a kind of which an account has at most one value.
    pub fn decode_only_value<T: Extension>(self) -> Result<T, DecodeError> {
        match self.id {
            0 => self.decode_value(),
            id => Err(DecodeError(format!(
                "account extension {} has id {id}; expected 0",
                self.tag
            ))),
        }
    }

    /// The error for an entry whose tag the application does not have.
    pub fn describe_unknown_tag(self) -> DecodeError {
        DecodeError(format!("account extension tag {} is unknown", self.tag))
    }

    #[inline(always)]
    fn get_key(&self) -> Key {
        (self.tag, self.id)
    }

    fn read_from(reader: &mut ByteReader<'a>) -> Result<Self, DecodeError> {
        let (tag, id, length) = (reader.read_u8()?, reader.read_u64()?, reader.read_u16()?);
        let value = reader.read_bytes(length.into())?;
        Ok(Self { tag, id, value })
    }

    /// Splits the entry at the start of the validated `bytes` from the rest.
    #[inline]
    fn split_first(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (&[tag, id @ .., low, high], rest) =
            bytes.split_first_chunk::<{ ExtensionEntry::FRAMING_BYTES }>()?;
        let (value, rest) = rest.split_at(u16::from_le_bytes([low, high]).into());
        let id = u64::from_le_bytes(id);
        Some((Self { tag, id, value }, rest))
    }

    #[inline]
    fn decode_validated<T: Extension>(self) -> T {
        T::deserialize(&mut { self.value }).expect("the value was validated")
    }
}

/// An account's extensions, in their canonical encoding. The value is one pointer, which is null for
/// a plain account, and a clone shares the bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Extensions(Option<Arc<Buffer>>);

impl Extensions {
    /// Those of a plain account.
    pub const NONE: &'static Self = &Self(None);

    /// Whether the account is plain.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// The canonical encoding.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_deref().map_or(&[], Buffer::as_slice)
    }

    /// What a read of the extensions loads first, for prefetching.
    #[inline]
    pub fn get_allocation(&self) -> Option<&impl Sized> {
        self.0.as_deref()
    }

    /// Decodes the untrusted `bytes`, and applies `check_entry` to each entry.
    pub fn from_bytes(bytes: &[u8], check_entry: CheckEntry) -> Result<Self, DecodeError> {
        let (mut reader, mut previous_key) = (ByteReader::new(bytes), None);
        while !reader.remaining().is_empty() {
            let entry = ExtensionEntry::read_from(&mut reader)?;
            check_order(&mut previous_key, entry.get_key())?;
            check_entry(entry)?;
        }
        Ok(Self::from_validated(Buffer::from_slice(bytes)))
    }

    /// The only value of the kind `T`.
    #[inline]
    pub fn get<T: Extension>(&self) -> Option<T> {
        self.0.as_ref().and_then(|_| self.get_by_id(0))
    }

    /// The value of the kind `T` with `id`.
    #[inline(never)]
    pub fn get_by_id<T: Extension>(&self, id: u64) -> Option<T> {
        (self.list_entries())
            .find(|entry| entry.get_key() >= (T::TAG, id))
            .filter(|entry| entry.get_key() == (T::TAG, id))
            .map(ExtensionEntry::decode_validated)
    }

    /// The values of the kind `T`, by ascending id.
    pub fn list<T: Extension>(&self) -> impl Iterator<Item = (u64, T)> {
        (self.list_entries())
            .skip_while(|entry| entry.tag < T::TAG)
            .take_while(|entry| entry.tag == T::TAG)
            .map(|entry| (entry.id, entry.decode_validated()))
    }

    /// Replaces the only value of the kind `T`. `None` removes it.
    pub fn set<T: Extension>(&mut self, value: Option<T>) {
        self.set_by_id(0, value);
    }

    /// Replaces the value of the kind `T` with `id`. `None` removes it.
    pub fn set_by_id<T: Extension>(&mut self, id: u64, value: Option<T>) {
        let (old, mut start, mut end) = (self.as_bytes(), 0, 0);
        for entry in (self.list_entries()).take_while(|entry| entry.get_key() <= (T::TAG, id)) {
            end += ExtensionEntry::FRAMING_BYTES + entry.value.len();
            if entry.get_key() < (T::TAG, id) {
                start = end;
            }
        }
        let length = (value.as_ref())
            .map(|value| borsh::object_length(value).expect("counting cannot fail"));
        let entry_length = length.map_or(0, |length| ExtensionEntry::FRAMING_BYTES + length);
        let mut bytes = Buffer::with_capacity(start + entry_length + old.len() - end);
        append_bytes(&mut bytes, &old[..start]);
        if let Some((value, length)) = value.zip(length) {
            append_bytes(&mut bytes, &encode_framing((T::TAG, id), length));
            (value.serialize(&mut bytes)).expect("appending cannot fail");
        }
        append_bytes(&mut bytes, &old[end..]);
        *self = Self::from_validated(bytes);
    }

    /// Appends the edits that turn `old` into `self`. They repeat no unchanged value.
    pub fn write_edits(&self, old: &Self, output: &mut Vec<u8>) {
        let (count_offset, mut count) = (output.len(), 0);
        output.push(0);
        visit_by_key(
            old.list_values(),
            self.list_values(),
            |(tag, id), old, value| {
                if old != value {
                    count += 1;
                    output.push(tag);
                    varint::write(output, id);
                    varint::write(output, value.map_or(0, |value| value.len() as u64 + 1));
                    output.extend_from_slice(value.unwrap_or_default());
                }
            },
        );
        match count {
            ..0x80 => output[count_offset] = count as u8,
            _ => {
                let edits = output.split_off(count_offset);
                varint::write(output, count);
                output.extend_from_slice(&edits[1..]);
            }
        }
    }

    /// Reads what [`write_edits`](Self::write_edits) wrote for `self` as `old`, and returns the result.
    pub fn read_edits(
        &self,
        reader: &mut ByteReader<'_>,
        check_entry: CheckEntry,
    ) -> Result<Self, DecodeError> {
        let (mut edits, mut previous_key) = (SmallVec::<[_; 4]>::new(), None);
        for _ in 0..varint::read(reader)? {
            let ((tag, id), value) = read_edit(reader)?;
            check_order(&mut previous_key, (tag, id))?;
            value.map_or(Ok(()), |value| {
                check_entry(ExtensionEntry { tag, id, value })
            })?;
            edits.push(((tag, id), value));
        }
        let mut bytes = Buffer::new();
        visit_by_key(
            self.list_values(),
            edits.iter().copied(),
            |key, old, edit| {
                if let Some(value) = edit.unwrap_or(old) {
                    append_bytes(&mut bytes, &encode_framing(key, value.len()));
                    append_bytes(&mut bytes, value);
                }
            },
        );
        bytes.shrink_to_fit();
        Ok(Self::from_validated(bytes))
    }

    /// Passes over what [`write_edits`](Self::write_edits) wrote, without checking the values.
    pub fn skip_edits(reader: &mut ByteReader<'_>) -> Result<(), DecodeError> {
        (0..varint::read(reader)?).try_for_each(|_| read_edit(reader).map(drop))
    }

    fn from_validated(bytes: Buffer) -> Self {
        Self((!bytes.is_empty()).then(|| bytes.into()))
    }

    #[inline]
    fn list_entries(&self) -> impl Iterator<Item = ExtensionEntry<'_>> {
        let mut bytes = self.as_bytes();
        std::iter::from_fn(move || {
            let entry;
            (entry, bytes) = ExtensionEntry::split_first(bytes)?;
            Some(entry)
        })
    }

    #[inline(always)]
    fn list_values(&self) -> impl Iterator<Item = (Key, &[u8])> {
        self.list_entries()
            .map(|entry| (entry.get_key(), entry.value))
    }
}

#[inline(always)]
fn encode_framing((tag, id): Key, value_length: usize) -> [u8; ExtensionEntry::FRAMING_BYTES] {
    let length = u16::try_from(value_length).expect("an extension is below 64 KiB");
    let mut framing = [tag; ExtensionEntry::FRAMING_BYTES];
    framing[1..9].copy_from_slice(&id.to_le_bytes());
    framing[9..].copy_from_slice(&length.to_le_bytes());
    framing
}

#[inline(always)]
fn append_bytes(buffer: &mut Buffer, bytes: &[u8]) {
    if !bytes.is_empty() {
        buffer.extend_from_slice(bytes);
    }
}

/// Returns the key of one edit, and its value unless it is a removal.
#[inline(always)]
fn read_edit<'a>(reader: &mut ByteReader<'a>) -> Result<(Key, Option<&'a [u8]>), DecodeError> {
    let key = (reader.read_u8()?, varint::read(reader)?);
    let Some(length) = varint::read(reader)?.checked_sub(1) else {
        return Ok((key, None));
    };
    let length = u16::try_from(length).map_err(|_| {
        DecodeError(format!(
            "account extension {} has {length} bytes; the limit is {}",
            key.0,
            u16::MAX
        ))
    })?;
    Ok((key, Some(reader.read_bytes(length.into())?)))
}

fn check_order(previous_key: &mut Option<Key>, key: Key) -> Result<(), DecodeError> {
    match previous_key.replace(key) {
        Some(previous) if previous >= key => Err(DecodeError(format!(
            "account extension (tag, id) {key:?} follows {previous:?}; expected ascending order"
        ))),
        _ => Ok(()),
    }
}

/// Visits each key of the ascending lists `left` and `right`, with its value in each.
#[inline(always)]
fn visit_by_key<L, R>(
    left: impl Iterator<Item = (Key, L)>,
    mut right: impl Iterator<Item = (Key, R)>,
    mut visit: impl FnMut(Key, Option<L>, Option<R>),
) {
    let mut next = right.next();
    for (key, left_value) in left {
        let mut right_value = None;
        while let Some((right_key, value)) = next.take_if(|(right_key, _)| *right_key <= key) {
            match right_key == key {
                true => right_value = Some(value),
                false => visit(right_key, None, Some(value)),
            }
            next = right.next();
        }
        visit(key, Some(left_value), right_value);
    }
    (next.into_iter().chain(right)).for_each(|(key, value)| visit(key, None, Some(value)));
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    #[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
    struct Bytes<const TAG: u8>(Vec<u8>);

    impl<const TAG: u8> Extension for Bytes<TAG> {
        const TAG: u8 = TAG;
    }

    fn check_entry(entry: ExtensionEntry<'_>) -> Result<(), DecodeError> {
        match entry.tag {
            1 => entry.decode_only_value::<Bytes<1>>().map(drop),
            _ => entry.decode_value::<Bytes<2>>().map(drop),
        }
    }

    fn encode_entries(entries: &[(u8, u64, &[u8])]) -> Vec<u8> {
        let mut bytes = Buffer::new();
        for &(tag, id, value) in entries {
            bytes.extend(encode_framing((tag, id), value.len()));
            bytes.extend_from_slice(value);
        }
        bytes.into_vec()
    }

    proptest! {
        #[test]
        fn updates_match_a_map_and_their_edits_reproduce_them(
            updates in prop::collection::vec(
                (0..6u64, prop::option::of(prop::collection::vec(any::<u8>(), 0..200))),
                1..30,
            ),
        ) {
            let (mut extensions, mut expected) = (Extensions::default(), BTreeMap::new());
            let mut history = vec![extensions.clone()];
            // Index 0 selects the only value of tag 1.
            for (index, value) in updates {
                let id = index << 40;
                match index {
                    0 => extensions.set(value.clone().map(Bytes::<1>)),
                    _ => extensions.set_by_id(id, value.clone().map(Bytes::<2>)),
                }
                match value {
                    Some(value) => expected.insert(id, value),
                    None => expected.remove(&id),
                };
                let first = extensions.get::<Bytes<1>>().map(|value| (0, value.0));
                let others = extensions.list::<Bytes<2>>().map(|(id, value)| (id, value.0));
                prop_assert!(first.into_iter().chain(others).eq(expected.clone()));
                prop_assert_eq!(extensions.is_empty(), expected.is_empty());
                let decoded = Extensions::from_bytes(extensions.as_bytes(), check_entry);
                prop_assert_eq!(decoded.as_ref(), Ok(&extensions));
                for old in &history {
                    let mut edits = Vec::new();
                    extensions.write_edits(old, &mut edits);
                    let mut reader = ByteReader::new(&edits);
                    let result = old.read_edits(&mut reader, check_entry);
                    prop_assert_eq!(result.as_ref(), Ok(&extensions));
                    prop_assert!(reader.remaining().is_empty());
                    let mut reader = ByteReader::new(&edits);
                    prop_assert_eq!(Extensions::skip_edits(&mut reader), Ok(()));
                    prop_assert!(reader.remaining().is_empty());
                }
                history.push(extensions.clone());
            }
        }
    }

    #[test]
    fn edits_repeat_no_unchanged_value() {
        let mut old = Extensions::default();
        (1..=50).for_each(|id| old.set_by_id(id, Some(Bytes::<2>(vec![7; 100]))));
        let (mut new, mut edits) = (old.clone(), Vec::new());
        new.set_by_id::<Bytes<2>>(3, None);
        new.set(Some(Bytes::<1>(vec![9])));
        new.write_edits(&old, &mut edits);
        assert_eq!(edits, [2, 1, 0, 6, 1, 0, 0, 0, 9, 2, 3, 0]);
    }

    #[test]
    fn count_of_edits_may_take_two_bytes() {
        let mut extensions = Extensions::default();
        for count in 1..=130 {
            extensions.set_by_id(count, Some(Bytes::<2>(Vec::new())));
            let mut edits = vec![7];
            extensions.write_edits(Extensions::NONE, &mut edits);
            let reader = &mut ByteReader::new(&edits[1..]);
            assert_eq!(
                Extensions::NONE.read_edits(reader, check_entry).as_ref(),
                Ok(&extensions)
            );
        }
    }

    #[test]
    fn only_the_canonical_encoding_of_known_tags_is_accepted() {
        const EMPTY: &[u8] = &[0; 4];
        let valid = encode_entries(&[(1, 0, EMPTY), (2, 1, EMPTY), (2, 256, EMPTY)]);
        Extensions::from_bytes(&valid, check_entry).unwrap();
        for (bytes, expected) in [
            (encode_entries(&[(3, 0, EMPTY)]), "tag 3 is unknown"),
            (encode_entries(&[(1, 5, EMPTY)]), "has id 5"),
            (encode_entries(&[(2, 0, &[0; 5])]), "account extension 2:"),
            (encode_entries(&[(2, 0, EMPTY), (1, 0, EMPTY)]), "ascending"),
            (encode_entries(&[(2, 1, EMPTY), (2, 1, EMPTY)]), "ascending"),
            (valid[..valid.len() - 1].to_vec(), "bytes"),
        ] {
            let error = Extensions::from_bytes(&bytes, check_entry).unwrap_err();
            assert!(error.0.contains(expected), "{error}");
        }
        for (edits, expected) in [
            (&[1, 3, 0, 5, 0, 0, 0, 0][..], "tag 3 is unknown"),
            (&[2, 2, 1, 0, 2, 1, 0], "ascending"),
            (&[1, 2, 0, 0x81, 0x80, 4], "has 65536 bytes"),
        ] {
            let result = Extensions::NONE.read_edits(&mut ByteReader::new(edits), check_entry);
            let error = result.unwrap_err();
            assert!(error.0.contains(expected), "{error}");
        }
    }
}
