//! Commit records: everything about a block except its externals.

use bytes::Bytes;
use rubicon_types::{ByteReader, Hash, ShardId, varint};

use crate::{Header, Position, Result, check_condition};

/// What executing one external did. Version 1 records no `sequence_count` or `fee`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ExternalResult {
    pub outcome: u8,
    pub lt: u64,
    pub sequence_count: u64,
    pub fee: u64,
}

/// A commit record whose position and body match its header.
#[derive(Clone, Debug)]
pub struct Record {
    /// The header. The caller checks that it is the expected one.
    pub header: Header,
    /// The position after the block.
    pub position: Position,
    /// The encoding.
    pub bytes: Bytes,
    pub(crate) external_results: Vec<ExternalResult>,
    /// Runs of equal outcomes, in execution order.
    pub(crate) internal_outcomes: Vec<(u8, u32)>,
    /// The encoded messages that depend on an account's state, by logical time.
    pub(crate) emitted: Bytes,
    pub(crate) bounces: Vec<(ShardId, u64)>,
    pub(crate) changes: Bytes,
}

impl Record {
    /// Decodes untrusted `bytes`.
    pub fn decode(bytes: Bytes) -> Result<Self> {
        let reader = &mut ByteReader::new(&bytes);
        let (header, position) = Header::read_prefix(reader, "record")?;
        let body_hash = Hash::of(reader.remaining());
        header.check_field("record_hash", header.record_hash, body_hash)?;
        let external_results = match header.is_version_1() {
            true => read_v1_results(reader, &header)?,
            false => read_result_runs(reader, header.external_count)?,
        };
        let (mut internal_outcomes, mut remaining_count) = (Vec::new(), header.internal_count);
        while remaining_count > 0 {
            let outcome = reader.read_u8()?;
            internal_outcomes.push((outcome, read_run_length(reader, &mut remaining_count)?));
        }
        let emitted_length = usize::try_from(varint::read(reader)?).unwrap_or(usize::MAX);
        let emitted = bytes.slice_ref(reader.read_bytes(emitted_length)?);
        let (mut bounces, mut lt) = (Vec::new(), 0);
        if !header.is_version_1() {
            for _ in 0..varint::read(reader)? {
                let source_shard = ShardId(reader.read_u8()?);
                lt = varint::read_delta(reader, lt)?;
                bounces.push((source_shard, lt));
            }
        }
        Ok(Self {
            changes: bytes.slice_ref(reader.remaining()),
            header,
            position,
            external_results,
            internal_outcomes,
            emitted,
            bounces,
            bytes,
        })
    }
}

fn read_v1_results(reader: &mut ByteReader<'_>, header: &Header) -> Result<Vec<ExternalResult>> {
    let (mut results, mut lt) = (Vec::new(), header.end_lt);
    for _ in 0..header.external_count {
        let outcome = reader.read_u8()?;
        lt = varint::read_delta(reader, lt)?;
        results.push(ExternalResult {
            outcome,
            lt,
            ..ExternalResult::default()
        });
    }
    Ok(results)
}

/// Each external takes at least one byte, so the input's length bounds the work.
fn read_result_runs(
    reader: &mut ByteReader<'_>,
    mut remaining_count: u32,
) -> Result<Vec<ExternalResult>> {
    let (mut results, mut lt) = (Vec::new(), 0u64);
    while remaining_count > 0 {
        let run_length = read_run_length(reader, &mut remaining_count)?;
        let outcome = reader.read_u8()?;
        let (lt_step, fee) = (varint::read(reader)?, varint::read(reader)?);
        for _ in 0..run_length {
            lt = lt.wrapping_add(lt_step);
            results.push(ExternalResult {
                outcome,
                lt,
                sequence_count: varint::read(reader)?,
                fee,
            });
        }
    }
    Ok(results)
}

/// Reads the length of a run, and subtracts it from `remaining_count`.
fn read_run_length(reader: &mut ByteReader<'_>, remaining_count: &mut u32) -> Result<u32> {
    let run_length = varint::read(reader)?;
    check_condition(run_length <= u64::from(*remaining_count), || {
        format!("a run of {run_length} outcomes exceeds the {remaining_count} that remain")
    })?;
    *remaining_count -= run_length as u32;
    Ok(run_length as u32)
}
