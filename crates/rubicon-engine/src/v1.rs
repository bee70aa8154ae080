//! Builds blocks of protocol version 1, for replay.

pub(crate) use rubicon_types::v1::EPOCH;
use rubicon_types::{BounceList, Charge, Header, decode, encode};

use crate::record::Results;

/// Resets what version 1 does not store, so that a built block equals the decoded one.
pub(crate) fn clear_added_fields(header: &mut Header, results: &mut Results) {
    *header = decode(&encode(header)).expect("a header decodes from its own encoding");
    results.charges.fill(Charge::default());
    results.bounces = BounceList::default();
}
