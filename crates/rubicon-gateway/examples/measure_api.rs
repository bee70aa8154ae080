//! Times a gateway of a test chain: reads, and payments forwarded over one gRPC stream.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use clap::Parser;
use rubicon_client::{
    Client, READ_TIMEOUT, StreamOptions, Submission, get_unix_time_ms,
    proto::{
        ExportBlocksRequest, GetAccountRequest, PaymentLocator, PaymentStatus,
        rubicon_client::RubiconClient,
    },
};
use rubicon_ledger::{Action, PaymentContent, Recipient, SignedPayment, TestAccounts};
use rubicon_types::{Address, BlockTrace, TraceEvent, TracedSource};

const SEND_INTERVAL: Duration = Duration::from_millis(5);
const READ_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value = rubicon_client::DEFAULT_API_URL)]
    api: String,
    /// The chain's seed, from its opening.json
    #[arg(long)]
    seed: u64,
    #[arg(long, default_value_t = 10_000)]
    accounts: u64,
    /// Payments per second over one gRPC stream; 0 only reads, during other traffic
    #[arg(long, default_value_t = 50_000)]
    rate: usize,
    #[arg(long, default_value_t = 10)]
    duration_s: u64,
    /// Read straight from the collators
    #[arg(long)]
    direct: bool,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let create_runtime = || {
        tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
    };
    let accounts = TestAccounts::new(arguments.seed);
    let addresses = accounts.derive_addresses(0..arguments.accounts);
    // Reads have their own thread and connection, so that sending does not delay them here.
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| create_runtime()?.block_on(time_reads(&arguments, &addresses)));
        create_runtime()?.block_on(async {
            let client = Client::connect(&arguments.api).await?;
            let count = arguments.rate * arguments.duration_s as usize;
            let payments = sign_payments(&client, &accounts, &addresses, count)?;
            send_payments(client, payments, arguments.rate).await
        })?;
        reader.join().expect("the reader panicked")
    })
}

/// Waits until shard 0 executes a payment, from this process or another.
async fn find_payment(client: &Client) -> Result<SignedPayment> {
    let mut blocks = client.export_blocks(ExportBlocksRequest {
        from_height: client.get_summary().await?.shards[0].height + 1,
        follow: true,
        ..ExportBlocksRequest::default()
    });
    loop {
        let block = tokio::time::timeout(READ_TIMEOUT, blocks.recv()).await??;
        let trace = BlockTrace::decode(block.context("the export ended")?.trace)?;
        for event in trace.events() {
            if let TraceEvent::Message(message) = event?
                && let TracedSource::External { bytes, .. } = message.source
            {
                return Ok(SignedPayment::decode(
                    client.chain_id(),
                    trace.bytes.slice_ref(bytes),
                )?);
            }
        }
    }
}

fn sign_payments(
    client: &Client,
    accounts: &TestAccounts,
    addresses: &[Address],
    count: usize,
) -> Result<Vec<SignedPayment>> {
    let (mut signer, now_ms) = (accounts.create_signer(rand::random()), get_unix_time_ms());
    let sign = |index: usize| {
        let sender_index = index % addresses.len();
        let content = PaymentContent {
            sender: addresses[sender_index],
            sequence: now_ms * 1000 + (index / addresses.len()) as u64,
            allow_gaps: true,
            uses_key_sequence: false,
            nonce: None,
            max_fee: None,
            expires_at_ms: now_ms + 600_000,
            reference: Vec::new(),
            action: Action::Transfers(vec![Recipient {
                address: addresses[rand::random_range(..addresses.len())],
                amount: 1,
            }]),
        };
        Ok(content.seal(client.chain_id(), |id| {
            signer.sign_payment(sender_index as u64, &content.sender, id)
        })?)
    };
    (0..count).map(sign).collect()
}

async fn send_payments(client: Client, payments: Vec<SignedPayment>, rate: usize) -> Result<()> {
    let (mut sender, mut receiver) = client.open_stream(StreamOptions::default());
    let (start, total_count) = (Instant::now(), payments.len());
    let batch_size = (rate as f64 * SEND_INTERVAL.as_secs_f64()).max(1.0) as usize;
    let sending = tokio::spawn(async move {
        let mut ticks = tokio::time::interval(SEND_INTERVAL);
        for (batch_index, batch) in (0..).zip(payments.chunks(batch_size)) {
            ticks.tick().await;
            sender
                .send(
                    batch
                        .iter()
                        .map(|payment| Submission::new(batch_index, payment))
                        .collect(),
                )
                .await?;
        }
        anyhow::Ok(())
    });
    let mut latencies = Vec::with_capacity(total_count);
    let mut counts = BTreeMap::new();
    while let Some(results) = receiver.recv().await {
        for result in &results {
            *counts
                .entry((result.status(), result.reason()))
                .or_insert(0) += 1;
        }
        let settled = results
            .iter()
            .filter(|result| result.status() == PaymentStatus::Settled);
        latencies.extend(settled.map(|result| {
            start
                .elapsed()
                .saturating_sub(SEND_INTERVAL * result.index as u32)
        }));
    }
    println!("results: {counts:?}");
    print_percentiles("settled", latencies);
    sending.await.context("the sender failed")?
}

async fn time_reads(arguments: &Arguments, addresses: &[Address]) -> Result<()> {
    let mut client = Client::connect(&arguments.api).await?;
    if arguments.direct {
        client = Client::connect_direct(&[&arguments.api], client.chain_id()).await?;
    }
    let payment = find_payment(&client).await?;
    let locators =
        [Some(&payment.sender()), None].map(|sender| PaymentLocator::from_id(payment.id(), sender));
    // The gateway refuses an empty address by itself, which shows the machine's scheduling delay.
    let mut control_stub = RubiconClient::connect(arguments.api.clone()).await?;
    let mut series =
        ["status with sender", "status by id", "balance", "control"].map(|name| (name, Vec::new()));
    let start = Instant::now();
    while start.elapsed().as_secs() < arguments.duration_s {
        for (index, (_, latencies)) in series.iter_mut().enumerate() {
            tokio::time::sleep(READ_INTERVAL).await;
            let address = &addresses[rand::random_range(..addresses.len())];
            let read_start = Instant::now();
            match locators.get(index) {
                Some(locator) => drop(client.get_status(locator).await?),
                None if index == 2 => drop(client.get_account(address).await?),
                None => drop(control_stub.get_account(GetAccountRequest::default()).await),
            }
            latencies.push(read_start.elapsed());
        }
    }
    series
        .into_iter()
        .for_each(|(name, latencies)| print_percentiles(name, latencies));
    Ok(())
}

fn print_percentiles(name: &str, mut latencies: Vec<Duration>) {
    latencies.sort_unstable();
    let [p50, p90, p99] = [50, 90, 99].map(|percent| {
        latencies
            .get(latencies.len() * percent / 100)
            .copied()
            .unwrap_or_default()
    });
    println!(
        "{name}: count {}, p50 {p50:.2?}, p90 {p90:.2?}, p99 {p99:.2?}",
        latencies.len()
    );
}
