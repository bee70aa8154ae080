//! The check of exported traces, on the blocks of a real chain.

use rubicon_client::{Client, proto::ExportBlocksRequest};
use rubicon_ledger::verify_trace;
use rubicon_types::BlockTrace;

/// Exports every block, and requires that a change of any byte is detected.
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
            for offset in 0..trace.bytes.len() {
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
