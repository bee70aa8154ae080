//! The commit record: everything about a block except its externals.
//!
//! ```text
//! record  = version:u8(2) borsh(header) borsh(position) body
//! body    = (outcome:u8 lt:delta){external_count}      in input order; the first lt is from end_lt
//!           (outcome:u8 run_length:varint)*            internal_count outcomes, in execution order
//!           emitted_length:varint message*             emitted by internal messages, by lt
//!           (sequence_count:varint fee:varint){external_count}      absent in version 1
//!           bounce_count:varint (source_shard:u8 lt:delta)*         absent in version 1; ascending
//!           changes                                    see state/changes.rs
//! ```

use bytes::Bytes;
use rubicon_types::{
    Bounce, BounceList, ByteReader, Charge, DecodeError, Hash, Header, Message, ProcessingPosition,
};

use crate::{BlockError, error::check_field, v1, varint};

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
    /// Encodes the body of the record of the block with `header`.
    pub fn encode_body(&self, header: &Header, changes: &[u8]) -> Vec<u8> {
        let mut body = Vec::with_capacity(
            6 * self.external_lts.len() + self.emitted.len() + changes.len() + 16,
        );
        let mut previous_lt = header.end_lt;
        for (&outcome, &lt) in self.external_outcomes.iter().zip(&self.external_lts) {
            body.push(outcome);
            varint::write_delta(&mut body, previous_lt, lt);
            previous_lt = lt;
        }
        for &(outcome, run_length) in &self.internal_outcomes {
            body.push(outcome);
            varint::write(&mut body, run_length.into());
        }
        varint::write(&mut body, self.emitted.len() as u64);
        body.extend_from_slice(&self.emitted);
        if header.epoch != v1::EPOCH {
            self.write_charges_and_bounces(&mut body);
        }
        body.extend_from_slice(changes);
        body
    }

    fn write_charges_and_bounces(&self, body: &mut Vec<u8>) {
        for charge in &self.charges {
            varint::write(body, charge.sequence_count);
            varint::write(body, charge.fee);
        }
        varint::write(body, self.bounces.as_slice().len() as u64);
        let mut previous_lt = 0;
        for bounce in self.bounces.as_slice() {
            body.push(bounce.source_shard.0);
            varint::write_delta(body, previous_lt, bounce.lt);
            previous_lt = bounce.lt;
        }
    }

    fn read_charges_and_bounces(&mut self, reader: &mut ByteReader<'_>) -> Result<(), DecodeError> {
        for charge in &mut self.charges {
            (charge.sequence_count, charge.fee) = (varint::read(reader)?, varint::read(reader)?);
        }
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
        let mut lt = header.end_lt;
        for _ in 0..header.external_count {
            results.external_outcomes.push(reader.read_u8()?);
            lt = varint::read_delta(reader, lt)?;
            results.external_lts.push(lt);
        }
        let mut remaining_count = u64::from(header.internal_count);
        while remaining_count > 0 {
            let (outcome, run_length) = (reader.read_u8()?, varint::read(reader)?);
            remaining_count = remaining_count.checked_sub(run_length).ok_or_else(|| {
                DecodeError(format!(
                    "a run of {run_length} outcomes exceeds internal_count {}",
                    header.internal_count
                ))
            })?;
            results.internal_outcomes.push((outcome, run_length as u32));
        }
        let emitted_length = usize::try_from(varint::read(reader)?).unwrap_or(usize::MAX);
        results.emitted = record.slice_ref(reader.read_bytes(emitted_length)?);
        let mut framing = ByteReader::new(&results.emitted);
        while !framing.remaining().is_empty() {
            Message::read_from(&mut framing)?;
        }
        results.charges = vec![Charge::default(); results.external_lts.len()];
        if header.epoch != v1::EPOCH {
            results.read_charges_and_bounces(reader)?;
        }
        Ok(results)
    }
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

/// Reads the version, header and position with which records and snapshots start.
pub(crate) fn read_prefix(
    reader: &mut ByteReader<'_>,
    format_name: &str,
) -> Result<(Header, ProcessingPosition), BlockError> {
    let (header, position) = Header::read_prefix(reader, format_name)?;
    check_field(
        "position_hash",
        header.height,
        header.position_hash,
        position.hash(),
    )?;
    Ok((header, position))
}
