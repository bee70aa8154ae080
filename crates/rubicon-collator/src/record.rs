//! The commit record: everything about a block except its externals.
//!
//! ```text
//! record  = version:u8(1) borsh(header) borsh(position) body
//! body    = (outcome:u8 lt:delta){external_count}      in input order; the first lt is from end_lt
//!           (outcome:u8 run_length:varint)*            internal_count outcomes, in execution order
//!           emitted_length:varint message*             emitted by internal messages, by lt
//!           changes                                    see state/changes.rs
//! ```

use bytes::Bytes;
use rubicon_types::{ByteReader, DecodeError, Hash, Header, Message, ProcessingPosition, encode};

use crate::{
    BlockError, BlockPlan, error::check_field, execution::Effects, planner::Source, varint,
};

const VERSION: u8 = 1;

/// The results of a block's messages, from which its diff and trace follow.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Results {
    pub external_outcomes: Vec<u8>,
    pub external_lts: Vec<u64>,
    /// Runs of equal outcomes of the internal messages, in execution order.
    pub internal_outcomes: Vec<(u8, u32)>,
    /// The encoded messages that internal messages emitted, in logical-time order.
    pub emitted: Bytes,
}

impl Results {
    pub fn collect(plan: &BlockPlan, external_count: usize, effects: Effects) -> Self {
        let mut results = Self {
            external_outcomes: vec![0; external_count],
            external_lts: vec![0; external_count],
            internal_outcomes: Vec::new(),
            emitted: effects.emitted.into(),
        };
        for (step, &outcome) in plan.steps.iter().zip(&effects.outcomes) {
            match (step.source, results.internal_outcomes.last_mut()) {
                (Source::External(index), _) => {
                    results.external_outcomes[index as usize] = outcome;
                    results.external_lts[index as usize] = step.lt;
                }
                (_, Some((last, run_length))) if *last == outcome => *run_length += 1,
                _ => results.internal_outcomes.push((outcome, 1)),
            }
        }
        results
    }

    /// Encodes the body of the record of a block that ends at `end_lt`.
    pub fn encode_body(&self, end_lt: u64, changes: &[u8]) -> Vec<u8> {
        let mut body = Vec::with_capacity(
            4 * self.external_lts.len() + self.emitted.len() + changes.len() + 16,
        );
        let mut previous_lt = end_lt;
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
        body.extend_from_slice(changes);
        body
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
        Ok(results)
    }
}

pub(crate) fn encode_record(header: &Header, position: &ProcessingPosition, body: &[u8]) -> Bytes {
    [&encode(&(VERSION, header, position)), body]
        .concat()
        .into()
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
        let (header, position) = read_prefix(&mut reader, "record", VERSION)?;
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
    expected_version: u8,
) -> Result<(Header, ProcessingPosition), BlockError> {
    let version = reader.read_u8()?;
    if version != expected_version {
        return Err(DecodeError(format!(
            "{format_name} version is {version}; expected {expected_version}"
        ))
        .into());
    }
    let (header, position): (Header, ProcessingPosition) = reader.read_borsh()?;
    check_field(
        "position_hash",
        header.height,
        header.position_hash,
        position.hash(),
    )?;
    Ok((header, position))
}
