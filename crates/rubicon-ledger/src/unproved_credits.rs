//! Compares the inbound messages of a block of protocol version 1 or 2 with the blocks that emitted them.

use std::collections::BTreeMap;

use bytes::Bytes;
use rubicon_types::{
    Address, BlockTrace, DecodeError, Message, ShardId, Slice, TraceEvent, TracedSource,
};

/// The messages that a trace claims to have received from one block.
pub struct UnprovedCredits {
    credits: Vec<Credit>,
}

struct Credit {
    index_in_slice: usize,
    account: Address,
    emitted_lt: u64,
    payload: Bytes,
}

impl UnprovedCredits {
    /// Whether all of them are in `slice`, which must be their source block's verified slice for their shard.
    #[must_use]
    pub fn match_slice(&self, slice: &Slice) -> bool {
        self.credits.iter().all(|credit| {
            let expected = Message {
                destination: credit.account,
                lt: credit.emitted_lt,
                payload: &credit.payload,
            };
            credit.index_in_slice < slice.len()
                && slice.get_message(credit.index_in_slice) == expected
        })
    }
}

/// Groups the inbound messages of `trace` by source shard and height.
pub(crate) fn collect_credits(
    trace: &BlockTrace,
) -> Result<BTreeMap<(ShardId, u64), UnprovedCredits>, DecodeError> {
    let (mut sources, mut account) = (BTreeMap::new(), Address::default());
    for event in trace.events() {
        match event? {
            TraceEvent::Group => {}
            TraceEvent::Slot(address) => account = address,
            TraceEvent::Message(traced) => {
                let TracedSource::Internal {
                    key,
                    emitted_lt,
                    payload,
                } = traced.source
                else {
                    continue;
                };
                let source = sources
                    .entry((key.source_shard, key.source_height))
                    .or_insert(UnprovedCredits {
                        credits: Vec::new(),
                    });
                source.credits.push(Credit {
                    index_in_slice: key.index_in_slice as usize,
                    account,
                    emitted_lt,
                    payload: trace.bytes.slice_ref(payload),
                });
            }
        }
    }
    Ok(sources)
}
