//! Shard blocks, as the archive stores them: `record_length:u32 record external*`.

use bytes::Bytes;
use rubicon_types::{ByteReader, Hash, ShardId, merkle};

use crate::{
    Application, External, Header, Message, Record, Result, Slice,
    proof::{OutcomeLeaf, hash_bounces, hash_leaves},
    record::ExternalResult,
    slice::build_slices,
};

/// The outcome of a message that exceeded its declared cost. It emits nothing.
const DECLARATION_EXCEEDED: u8 = 254;

/// A block whose every part matches its header.
#[derive(Clone, Debug)]
pub struct Block {
    /// The commit record, with the header and the position.
    pub record: Record,
    /// In input order.
    pub externals: Vec<External>,
    /// The non-empty outgoing slices, in shard order.
    pub slices: Vec<(ShardId, Slice)>,
}

impl Block {
    /// Decodes an untrusted block of the archive. The caller checks that its header is the expected one.
    pub fn decode(
        application: &impl Application,
        chain_id: &Hash,
        shard_count: u8,
        bytes: &Bytes,
    ) -> Result<Self> {
        let mut reader = ByteReader::new(bytes);
        let record_length = reader.read_u32()?;
        let record = Record::decode(bytes.slice_ref(reader.read_bytes(record_length as usize)?))?;
        let externals =
            application.decode_externals(chain_id, &bytes.slice_ref(reader.remaining()))?;
        Self::assemble(application, shard_count, record, externals)
    }

    pub(crate) fn assemble(
        application: &impl Application,
        shard_count: u8,
        record: Record,
        externals: Vec<External>,
    ) -> Result<Self> {
        let header = &record.header;
        check_externals(header, &externals, &record.external_results)?;
        check_bounces(header, record.bounces.clone())?;
        let mut derived = Vec::new();
        for (external, result) in externals.iter().zip(&record.external_results) {
            write_emissions(application, external, result, &mut derived);
        }
        let mut messages = Message::decode_all(&derived)?;
        messages.extend(Message::decode_all(&record.emitted)?);
        Ok(Self {
            slices: build_slices(header, messages, shard_count)?,
            record,
            externals,
        })
    }

    /// The inverse of [`Self::decode`].
    pub fn encode(&self) -> Bytes {
        let mut bytes = rubicon_types::encode(&self.record.bytes[..]);
        (self.externals.iter()).for_each(|external| bytes.extend_from_slice(&external.bytes));
        bytes.into()
    }

    /// The slice for `destination`, unless it is empty.
    pub fn get_slice(&self, destination: ShardId) -> Option<&Slice> {
        let index = self.record.header.destinations.find_index(destination)?;
        Some(&self.slices[index].1)
    }
}

/// Appends the messages that follow from `external` and its `result`.
pub(crate) fn write_emissions(
    application: &impl Application,
    external: &External,
    result: &ExternalResult,
    output: &mut Vec<u8>,
) {
    if result.outcome == DECLARATION_EXCEEDED {
        return;
    }
    let mut lt = result.lt;
    application.emit_messages(external, result.outcome, &mut |destination, payload| {
        lt = lt.saturating_add(1);
        let message = Message {
            destination,
            lt,
            payload,
        };
        message.write_to(output);
    });
}

/// Checks `external_count`, `externals_hash` and `outcomes_root`. Both lists are in input order.
pub(crate) fn check_externals(
    header: &Header,
    externals: &[External],
    results: &[ExternalResult],
) -> Result<()> {
    let count = header.external_count as usize;
    header.check_field("external_count", count, externals.len())?;
    let hashed = Vec::from_iter(
        externals
            .iter()
            .map(|external| match header.is_version_1() {
                true => &external.bytes[..],
                false => &external.witness[..],
            }),
    );
    let externals_hash = Hash::of(&hashed.concat());
    header.check_field("externals_hash", header.externals_hash, externals_hash)?;
    let mut leaves = Vec::with_capacity(count);
    for (external, result) in externals.iter().zip(results) {
        let next_sequence = match result.sequence_count {
            0 => 0,
            _ => external.sequence.saturating_add(1),
        };
        leaves.push(OutcomeLeaf {
            id: external.id,
            sender: external.sequence_owner,
            first_sequence: next_sequence.saturating_sub(result.sequence_count),
            next_sequence,
            fee: result.fee,
            lt: result.lt,
            outcome: result.outcome,
        });
    }
    let outcomes_root = merkle::Tree::new(hash_leaves(header, &leaves)).root();
    header.check_field("outcomes_root", header.outcomes_root, outcomes_root)
}

/// Checks `bounces_root` against the source shard and logical time of each bounced credit.
pub(crate) fn check_bounces(header: &Header, mut bounces: Vec<(ShardId, u64)>) -> Result<()> {
    bounces.sort_unstable();
    let bounces_root = merkle::Tree::new(hash_bounces(&bounces)).root();
    header.check_field("bounces_root", header.bounces_root, bounces_root)
}
