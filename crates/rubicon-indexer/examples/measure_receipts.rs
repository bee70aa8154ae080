//! Measures the rate of verified receipts for random old payments of a running chain.
//!
//! Usage: `measure_receipts API_URL FIRST_HEIGHT LAST_HEIGHT`. It samples the payments of those
//! blocks in every shard. They must be older than the collators' outcome window, or else the
//! collators answer in place of the indexer.

use std::time::Instant;

use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::SliceRandom;
use rubicon_client::{Client, proto::ExportBlocksRequest};
use rubicon_ledger::{Outcome, SignedPayment};
use rubicon_types::{Address, BlockTrace, Hash, TraceEvent, TracedSource};

const MAX_RECEIPT_COUNT: usize = 30_000;
const CONCURRENT_REQUEST_COUNT: usize = 32;

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [url, first_height, last_height] = &arguments[..] else {
        anyhow::bail!("usage: measure_receipts API_URL FIRST_HEIGHT LAST_HEIGHT");
    };
    let chain_id = *Client::connect(url).await?.chain_id();
    let client = Client::connect_direct(&[url], &chain_id).await?;
    let mut payments = list_payments(&client, first_height.parse()?, last_height.parse()?).await?;
    println!("sampling from {} payments", payments.len());
    payments.shuffle(&mut rand::rng());
    payments.truncate(MAX_RECEIPT_COUNT);
    let (receipt_count, start) = (payments.len(), Instant::now());
    let requests = stream::iter(payments).map(|(id, sender)| {
        let client = client.clone();
        tokio::spawn(async move { client.prove_payment(&id, Some(&sender)).await })
    });
    let mut receipts = requests.buffer_unordered(CONCURRENT_REQUEST_COUNT);
    while let Some(receipt) = receipts.try_next().await? {
        receipt?;
    }
    println!(
        "{:.0} receipts/s",
        receipt_count as f64 / start.elapsed().as_secs_f64()
    );
    Ok(())
}

/// The id and sender of each payment that the blocks from `from_height` to `to_height` executed.
async fn list_payments(
    client: &Client,
    from_height: u64,
    to_height: u64,
) -> anyhow::Result<Vec<(Hash, Address)>> {
    let mut payments = Vec::new();
    for shard in 0..client.shard_count().into() {
        let request = ExportBlocksRequest {
            shard,
            from_height,
            to_height: Some(to_height),
            ..Default::default()
        };
        let mut blocks = client.export_blocks(request);
        while let Some(block) = blocks.recv().await? {
            let trace = BlockTrace::decode(block.trace)?;
            for event in trace.events() {
                if let TraceEvent::Message(message) = event?
                    && let TracedSource::External { bytes, .. } = message.source
                    && message.outcome == u8::from(Outcome::Executed)
                {
                    let payment =
                        SignedPayment::decode(client.chain_id(), trace.bytes.slice_ref(bytes))?;
                    payments.push((*payment.id(), payment.sender()));
                }
            }
        }
    }
    Ok(payments)
}
