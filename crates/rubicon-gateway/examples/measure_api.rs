//! Times a gateway of a test chain: reads, and payments forwarded over one gRPC stream.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rubicon_client::{
    Client, StreamOptions, Submission, get_unix_time_ms,
    proto::{PaymentLocator, PaymentStatus},
};
use rubicon_types::{Action, Address, PaymentContent, Recipient, SignedPayment, TestAccounts};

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
    /// Payments per second over one gRPC stream; 0 measures only reads
    #[arg(long, default_value_t = 50_000)]
    rate: usize,
    #[arg(long, default_value_t = 10)]
    duration_s: u64,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let client = Client::connect(&arguments.api).await?;
    let accounts = TestAccounts::new(arguments.seed);
    let addresses = accounts.derive_addresses(0..arguments.accounts);
    let duration = Duration::from_secs(arguments.duration_s);
    let mut payments = sign_payments(
        &client,
        &accounts,
        &addresses,
        1 + arguments.rate * arguments.duration_s as usize,
    )?;
    let first_payment = payments.remove(0);
    let result = client
        .submit_payment(&first_payment, Default::default())
        .await?;
    ensure!(
        result.status() == PaymentStatus::Settled,
        "the first payment got {result:?}"
    );

    let reader = Client::connect(&arguments.api).await?;
    let locator = PaymentLocator::from_id(first_payment.id(), Some(&first_payment.sender()));
    let id_locator = PaymentLocator::from_id(first_payment.id(), None);
    let sending = tokio::spawn(send_payments(client, payments, arguments.rate));
    tokio::try_join!(
        time_reads("balance", duration, async || {
            Ok(reader
                .get_account(&addresses[rand::random_range(..addresses.len())], false)
                .await
                .map(drop)?)
        }),
        time_reads("status with sender", duration, async || Ok(reader
            .get_status(&locator)
            .await
            .map(drop)?)),
        time_reads("status by id", duration, async || Ok(reader
            .get_status(&id_locator)
            .await
            .map(drop)?)),
    )?;
    sending.await?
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
    while let Some(results) = receiver.recv().await {
        let settled = results
            .iter()
            .filter(|result| result.status() == PaymentStatus::Settled);
        latencies.extend(settled.map(|result| {
            start
                .elapsed()
                .saturating_sub(SEND_INTERVAL * result.index as u32)
        }));
    }
    print_percentiles(&format!("settled (of {total_count})"), latencies);
    sending.await.context("the sender failed")?
}

async fn time_reads(
    name: &str,
    duration: Duration,
    read: impl AsyncFn() -> Result<()>,
) -> Result<()> {
    let (start, mut latencies) = (Instant::now(), Vec::new());
    while start.elapsed() < duration {
        tokio::time::sleep(READ_INTERVAL).await;
        let read_start = Instant::now();
        read().await?;
        latencies.push(read_start.elapsed());
    }
    print_percentiles(name, latencies);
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
