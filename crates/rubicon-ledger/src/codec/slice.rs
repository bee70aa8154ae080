//! Slices as they are sent to the destination's replicas.
//!
//! ```text
//! slice  = row*
//! row    = flags:u8 [destination:32, if flags & 8] lt:delta amount:varint origin
//! origin = sender:32 fields                              if flags & 16
//!        | dictionary_index:varint                       if flags & 48 == 32
//!        | kind:u8 hops:u8 payment_id:32 sender:32       otherwise; it joins the dictionary
//! ```
//!
//! The first form is the credit of a payment with one transfer. With its fields, the row holds the
//! payment's whole content, from which the receiver computes the id.

use std::collections::hash_map::Entry;

use bytes::Bytes;
use foldhash::HashMap;
use rubicon_types::{Address, ByteReader, DecodeError, Hash, Message, Slice, varint};

use super::{
    check_expanded_size,
    fields::{FieldCodec, has_compact_fields},
    read_entry,
};
use crate::{PaymentsBlock, Recipient, SignedPayment, Transfer, TransferKind};

const HAS_DESTINATION: u8 = 8;
const HAS_FIELDS: u8 = 16;
const IS_ORIGIN_REPEATED: u8 = 32;
/// A [`Transfer`] without its amount.
const ORIGIN_BYTES: usize = Transfer::ENCODED_BYTES - size_of::<u64>();
/// The distance from a message's `payment_id` to its end.
const ID_TO_END_BYTES: usize = Transfer::ENCODED_BYTES - 2;

/// See [`Application::compress_slice`](rubicon_engine::Application::compress_slice).
pub(crate) fn compress_slice(block: &PaymentsBlock, slice: &Slice) -> Option<Bytes> {
    let mut output = Vec::with_capacity(slice.as_bytes().len() * 2 / 3);
    let (mut fields, mut dictionary) = (FieldCodec::default(), HashMap::default());
    let (mut destination, mut lt) = (Address::default(), 0);
    for (message, payment) in slice.iter().zip(block.list_emitters(slice)) {
        let transfer = Transfer::decode(message.payload).ok()?;
        let (flags_offset, mut flags) = (output.len(), 0);
        output.push(0);
        if message.destination != destination {
            flags |= HAS_DESTINATION;
            output.extend_from_slice(&message.destination.0);
        }
        varint::write_delta(&mut output, lt, message.lt);
        varint::write(&mut output, transfer.amount);
        (destination, lt) = (message.destination, message.lt);

        if let Some(payment) =
            payment.filter(|payment| is_sole_credit(payment, destination, &transfer))
        {
            output.extend_from_slice(&transfer.sender.0);
            flags |= HAS_FIELDS | fields.compress_fields(payment, &mut output);
        } else {
            let (origin, next_index) = (&message.payload[..ORIGIN_BYTES], dictionary.len() as u64);
            match dictionary.entry(origin) {
                Entry::Occupied(entry) => {
                    flags |= IS_ORIGIN_REPEATED;
                    varint::write(&mut output, *entry.get());
                }
                Entry::Vacant(entry) => {
                    entry.insert(next_index);
                    output.extend_from_slice(origin);
                }
            }
        }
        output[flags_offset] = flags;
    }
    Some(output.into())
}

/// Whether `transfer` to `destination` is the only credit of `payment`.
fn is_sole_credit(payment: &SignedPayment, destination: Address, transfer: &Transfer) -> bool {
    let recipient = Recipient {
        address: destination,
        amount: transfer.amount,
    };
    has_compact_fields(payment)
        && payment.recipients().eq([recipient])
        && *transfer == create_credit(*payment.id(), payment.sender(), transfer.amount)
}

fn create_credit(payment_id: Hash, sender: Address, amount: u64) -> Transfer {
    Transfer {
        kind: TransferKind::Credit,
        hops: 0,
        payment_id,
        sender,
        amount,
    }
}

/// See [`Application::expand_slice`](rubicon_engine::Application::expand_slice).
pub(crate) fn expand_slice(
    chain_id: &Hash,
    bytes: &[u8],
    max_bytes: usize,
) -> Result<Bytes, DecodeError> {
    let reader = &mut ByteReader::new(bytes);
    let mut output = Vec::with_capacity(max_bytes.min(bytes.len() * 3));
    let mut pending_ids = PendingIds::default();
    pending_ids.contents.reserve(output.capacity());
    (pending_ids.entries).reserve(output.capacity() / (Message::FRAMING_BYTES + ID_TO_END_BYTES));
    let (mut fields, mut dictionary) = (FieldCodec::default(), Vec::new());
    let (mut destination, mut lt) = (Address::default(), 0);
    while !reader.remaining().is_empty() {
        let flags = reader.read_u8()?;
        if flags & HAS_DESTINATION != 0 {
            destination = Address(*reader.read_array()?);
        }
        lt = varint::read_delta(reader, lt)?;
        let mut credit = create_credit(Hash::ZERO, Address::default(), varint::read(reader)?);
        let payload = if flags & HAS_FIELDS != 0 {
            credit.sender = Address(*reader.read_array()?);
            let content = &mut pending_ids.contents;
            fields.expand_fields(reader, flags, &credit.sender, content)?;
            content.push(1);
            content.extend_from_slice(&destination.0);
            content.extend_from_slice(&credit.amount.to_le_bytes());
            credit.encode()
        } else {
            let mut payload = credit.encode();
            payload[..ORIGIN_BYTES].copy_from_slice(read_origin(reader, flags, &mut dictionary)?);
            payload
        };
        let message = Message {
            destination,
            lt,
            payload: &payload,
        };
        message.write_to(&mut output);
        check_expanded_size(&output, max_bytes)?;
        if flags & HAS_FIELDS != 0 {
            pending_ids.finish_content(output.len() - ID_TO_END_BYTES);
        }
    }
    pending_ids.write_ids(chain_id, &mut output);
    // The inbound cache counts a slice by its length.
    Ok(output.into_boxed_slice().into())
}

fn read_origin<'a>(
    reader: &mut ByteReader<'a>,
    flags: u8,
    dictionary: &mut Vec<&'a [u8]>,
) -> Result<&'a [u8], DecodeError> {
    if flags & IS_ORIGIN_REPEATED != 0 {
        return read_entry(reader, dictionary);
    }
    (reader.read_bytes(ORIGIN_BYTES)).inspect(|origin| dictionary.push(origin))
}

/// The payment ids that a slice still lacks. They are computed many at once.
#[derive(Default)]
struct PendingIds {
    /// The concatenated contents of the payments.
    contents: Vec<u8>,
    /// Each content's range, and the offset of its id in the slice.
    entries: Vec<(std::ops::Range<usize>, usize)>,
}

impl PendingIds {
    fn finish_content(&mut self, id_offset: usize) {
        let start = self.entries.last().map_or(0, |(range, _)| range.end);
        self.entries.push((start..self.contents.len(), id_offset));
    }

    fn write_ids(&self, chain_id: &Hash, slice: &mut [u8]) {
        let contents = (self.entries.iter()).map(|(range, _)| &self.contents[range.clone()]);
        let ids = Hash::of_many(&chain_id.0, &Vec::from_iter(contents));
        for (id, (_, id_offset)) in ids.iter().zip(&self.entries) {
            slice[*id_offset..][..size_of::<Hash>()].copy_from_slice(&id.0);
        }
    }
}
