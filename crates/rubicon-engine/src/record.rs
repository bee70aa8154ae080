//! The commit record: everything about a block except its externals.
//!
//! ```text
//! record  = format:u8(5) borsh(header) borsh(position) body
//! body    = run*                                       external_count externals, in input order
//!           (outcome:u8 run_length:varint)*            internal_count outcomes, in execution order
//!           emitted_length:varint message*             those that depend on an account, by lt
//!           bounce_count:varint (source_shard:u8 lt:delta)*         ascending
//!           changes                                    see state/changes.rs
//! run     = length:varint outcome:u8 lt_step:varint fee:varint sequence_count:varint{length}
//! ```
//!
//! `lt_step` is each external's distance from the previous one, or from 0.

use bytes::Bytes;
use rubicon_types::{
    Bounce, BounceList, ByteReader, Charge, DecodeError, Hash, Header, Message, ProcessingPosition,
};

use crate::{BlockError, error::check_field, varint};

/// The results of a block's messages, from which its diff and trace follow.
#[derive(Clone, Debug, Default)]
pub(crate) struct Results {
    pub external_outcomes: Vec<u8>,
    pub external_lts: Vec<u64>,
    pub charges: Vec<Charge>,
    /// Runs of equal outcomes of the internal messages, in execution order.
    pub internal_outcomes: Vec<(u8, u32)>,
    /// The encoded messages that internal messages emitted, in logical-time order.
    pub emitted: Bytes,
    pub bounces: BounceList,
}

impl Results {
    /// Encodes the body of the record.
    pub fn encode_body(&self, changes: &[u8]) -> Vec<u8> {
        let mut body = Vec::with_capacity(
            8 * self.external_lts.len() + self.emitted.len() + changes.len() + 16,
        );
        self.write_externals(&mut body);
        for &(outcome, run_length) in &self.internal_outcomes {
            body.push(outcome);
            varint::write(&mut body, run_length.into());
        }
        varint::write(&mut body, self.emitted.len() as u64);
        body.extend_from_slice(&self.emitted);
        self.write_bounces(&mut body);
        body.extend_from_slice(changes);
        body
    }

    fn write_externals(&self, body: &mut Vec<u8>) {
        let lts = &self.external_lts;
        let get_shared_fields = |index: usize| {
            let previous_lt = index.checked_sub(1).map_or(0, |previous| lts[previous]);
            let lt_step = lts[index].wrapping_sub(previous_lt);
            (
                self.external_outcomes[index],
                lt_step,
                self.charges[index].fee,
            )
        };
        let mut start = 0;
        while start < lts.len() {
            let fields @ (outcome, lt_step, fee) = get_shared_fields(start);
            let end = (start + 1..lts.len())
                .find(|&index| get_shared_fields(index) != fields)
                .unwrap_or(lts.len());
            varint::write(body, (end - start) as u64);
            body.push(outcome);
            varint::write(body, lt_step);
            varint::write(body, fee);
            for charge in &self.charges[start..end] {
                varint::write(body, charge.sequence_count);
            }
            start = end;
        }
    }

    /// Each external takes at least one byte, so the input's length bounds the work.
    fn read_externals(
        &mut self,
        reader: &mut ByteReader<'_>,
        external_count: u32,
    ) -> Result<(), DecodeError> {
        let (mut remaining_count, mut lt) = (external_count, 0u64);
        while remaining_count > 0 {
            let run_length = read_run_length(reader, &mut remaining_count)?;
            let outcome = reader.read_u8()?;
            let (lt_step, fee) = (varint::read(reader)?, varint::read(reader)?);
            for _ in 0..run_length {
                let sequence_count = varint::read(reader)?;
                lt = lt.wrapping_add(lt_step);
                self.external_outcomes.push(outcome);
                self.external_lts.push(lt);
                self.charges.push(Charge {
                    sequence_count,
                    fee,
                });
            }
        }
        Ok(())
    }

    fn write_bounces(&self, body: &mut Vec<u8>) {
        varint::write(body, self.bounces.as_slice().len() as u64);
        let mut previous_lt = 0;
        for bounce in self.bounces.as_slice() {
            body.push(bounce.source_shard.0);
            varint::write_delta(body, previous_lt, bounce.lt);
            previous_lt = bounce.lt;
        }
    }

    fn read_bounces(&mut self, reader: &mut ByteReader<'_>) -> Result<(), DecodeError> {
        let (mut bounces, mut lt) = (Vec::new(), 0);
        for _ in 0..varint::read(reader)? {
            let source_shard = reader.read_borsh()?;
            lt = varint::read_delta(reader, lt)?;
            bounces.push(Bounce { source_shard, lt });
        }
        self.bounces = BounceList::new(bounces);
        Ok(())
    }

    fn read_from(
        reader: &mut ByteReader<'_>,
        record: &Bytes,
        header: &Header,
    ) -> Result<Self, DecodeError> {
        let mut results = Self::default();
        results.read_externals(reader, header.external_count)?;
        let mut remaining_count = header.internal_count;
        while remaining_count > 0 {
            let outcome = reader.read_u8()?;
            let run_length = read_run_length(reader, &mut remaining_count)?;
            results.internal_outcomes.push((outcome, run_length));
        }
        let emitted_length = usize::try_from(varint::read(reader)?).unwrap_or(usize::MAX);
        results.emitted = record.slice_ref(reader.read_bytes(emitted_length)?);
        let mut framing = ByteReader::new(&results.emitted);
        while !framing.remaining().is_empty() {
            Message::read_from(&mut framing)?;
        }
        results.read_bounces(reader)?;
        Ok(results)
    }
}

/// Reads the length of a run, and subtracts it from `remaining_count`.
fn read_run_length(
    reader: &mut ByteReader<'_>,
    remaining_count: &mut u32,
) -> Result<u32, DecodeError> {
    let run_length = varint::read(reader)?;
    if run_length > u64::from(*remaining_count) {
        return Err(DecodeError(format!(
            "a run of {run_length} outcomes exceeds the {remaining_count} that remain"
        )));
    }
    *remaining_count -= run_length as u32;
    Ok(run_length as u32)
}

pub(crate) fn encode_record(header: &Header, position: &ProcessingPosition, body: &[u8]) -> Bytes {
    [&header.encode_prefix(position), body].concat().into()
}

/// A decoded record whose position and body match its header.
pub(crate) struct Record {
    pub header: Header,
    pub position: ProcessingPosition,
    pub results: Results,
    pub changes: Bytes,
}

impl Record {
    pub fn decode(record: &Bytes) -> Result<Self, BlockError> {
        let mut reader = ByteReader::new(record);
        let (header, position) = read_prefix(&mut reader, "record")?;
        check_field(
            "record_hash",
            header.height,
            header.record_hash,
            Hash::of(reader.remaining()),
        )?;
        let results = Results::read_from(&mut reader, record, &header)?;
        Ok(Self {
            header,
            position,
            results,
            changes: record.slice_ref(reader.remaining()),
        })
    }
}

/// Returns the header of an untrusted commit record, if the rest of the record matches it.
pub fn decode_record_header(record: &Bytes) -> Result<Header, BlockError> {
    Ok(Record::decode(record)?.header)
}

/// Reads the format, header and position with which records and snapshots start.
pub(crate) fn read_prefix(
    reader: &mut ByteReader<'_>,
    format_name: &str,
) -> Result<(Header, ProcessingPosition), BlockError> {
    let (header, position) = Header::read_prefix(reader, format_name)?;
    if header.format.is_old() {
        let format = u8::from(header.format);
        let reason = format!("{format_name} has format {format}, which only earlier releases run");
        return Err(DecodeError(reason).into());
    }
    check_field(
        "position_hash",
        header.height,
        header.position_hash,
        position.hash(),
    )?;
    Ok((header, position))
}
