//! Builds blocks of protocol version 1, for replay.

pub(crate) use rubicon_types::v1::EPOCH;
use rubicon_types::{BounceList, ByteReader, Charge, DecodeError, Header, decode, encode, varint};

use crate::record::Results;

/// Resets what version 1 does not store, so that a built block equals the decoded one.
pub(crate) fn clear_added_fields(header: &mut Header, results: &mut Results) {
    *header = decode(&encode(header)).expect("a header decodes from its own encoding");
    results.charges.fill(Charge::default());
    results.bounces = BounceList::default();
}

/// Appends `(outcome:u8 lt:delta){external_count}`. The first delta is from `end_lt`.
pub(crate) fn write_externals(results: &Results, header: &Header, body: &mut Vec<u8>) {
    let mut previous_lt = header.end_lt;
    for (&outcome, &lt) in results.external_outcomes.iter().zip(&results.external_lts) {
        body.push(outcome);
        varint::write_delta(body, previous_lt, lt);
        previous_lt = lt;
    }
}

/// Reads what [`write_externals`] wrote.
pub(crate) fn read_externals(
    results: &mut Results,
    header: &Header,
    reader: &mut ByteReader<'_>,
) -> Result<(), DecodeError> {
    let mut lt = header.end_lt;
    for _ in 0..header.external_count {
        results.external_outcomes.push(reader.read_u8()?);
        lt = varint::read_delta(reader, lt)?;
        results.external_lts.push(lt);
        results.charges.push(Charge::default());
    }
    Ok(())
}
