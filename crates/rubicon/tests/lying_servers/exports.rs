//! The check of exported traces, on the blocks of a real chain.

use rubicon_client::{Client, proto::ExportBlocksRequest};
use rubicon_ledger::verify_trace;
use rubicon_types::{BlockTrace, TraceEvent, TracedSource};

/// Whether the header commits to each byte of `trace`: all but the content of inbound messages.
fn mark_committed_bytes(trace: &BlockTrace) -> Vec<bool> {
    let mut is_committed = vec![true; trace.bytes.len()];
    for event in trace.events() {
        if let TraceEvent::Message(message) = event.unwrap()
            && let TracedSource::Internal { payload, .. } = message.source
        {
            let offset = payload.as_ptr().addr() - trace.bytes.as_ptr().addr();
            // `emitted_lt` precedes the payload's length byte.
            is_committed[offset - 9..offset - 1].fill(false);
            is_committed[offset..][..payload.len()].fill(false);
        }
    }
    is_committed
}

/// Exports every block, and requires that a change of any committed byte is detected.
pub async fn check_altered_traces(client: &Client) {
    let (mut external_count, mut bounce_count) = (0, 0);
    for shard in 0..client.shard_count().into() {
        let mut blocks = client.export_blocks(ExportBlocksRequest {
            shard,
            ..ExportBlocksRequest::default()
        });
        while let Some(block) = blocks.recv().await.unwrap() {
            let trace = BlockTrace::decode(block.trace).unwrap();
            let header = &trace.header;
            external_count += header.external_count;
            bounce_count += header.bounce_count;
            let is_committed = mark_committed_bytes(&trace);
            for offset in (0..trace.bytes.len()).filter(|&offset| is_committed[offset]) {
                let mut bytes = trace.bytes.to_vec();
                bytes[offset] ^= 1 << (offset % 8);
                let outcome = verify_trace(
                    bytes.into(),
                    header,
                    client.chain_id(),
                    client.shard_count(),
                );
                assert!(outcome.is_err(), "byte {offset} of {header:?}");
            }
        }
    }
    assert!(
        external_count >= 40 && bounce_count == 12,
        "{external_count} {bounce_count}"
    );
}
