//! Times concurrent payments of one account through one SDK client.
//!
//! `cargo run --release -p rubicon-bench --example concurrent_payments -- DEVNET/accounts/0.key`

use std::{path::PathBuf, time::Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use futures::future::try_join_all;
use rubicon_client::{Client, DEFAULT_API_URL, proto::PaymentStatus, read_key_file};
use rubicon_types::{Address, Hash};

#[derive(Parser)]
struct Arguments {
    /// The key of a funded account.
    key_file: PathBuf,
    /// The gateway.
    #[arg(long, default_value = DEFAULT_API_URL)]
    api: String,
    #[arg(long, default_value_t = 1000)]
    payment_count: usize,
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let client = Client::connect(&arguments.api).await?;
    let key = read_key_file(&arguments.key_file)?;
    let (recipient, start) = (
        rubicon_ledger::find_public_key(Address(Hash::of(b"recipient").0)),
        Instant::now(),
    );
    let payments = (0..arguments.payment_count).map(|_| client.pay(&key, recipient, 3));
    for sent in try_join_all(payments).await? {
        let status = sent.result.status();
        ensure!(
            status == PaymentStatus::Settled,
            "a payment's status is {status:?}"
        );
    }
    println!(
        "{} payments settled in {:.2?}",
        arguments.payment_count,
        start.elapsed()
    );
    Ok(())
}
