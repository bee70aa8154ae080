//! The ordinary client. Each payment opens a new connection, so it must pass every limit again.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use rubicon_client::{Client, StreamOptions, Submission, json::PaymentJson, proto::PaymentStatus};
use rubicon_deploy::RoleKind;
use rubicon_ledger::SignedPayment;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    task::JoinSet,
    time::{interval, timeout},
};

use crate::chain::{Chain, FLOOD_ACCOUNT_COUNT};

/// It does not divide a tick, so the payments fall on every part of one.
pub const PAYMENTS_PER_S: u64 = 31;
const ROUTES: [&str; 3] = ["HTTP", "gateway stream", "direct stream"];
const SETTLE_TIMEOUT: Duration = Duration::from_secs(10);

/// Pays in turn over HTTP, a gateway stream and a direct stream, and describes the latencies. A
/// payment that does not settle counts as infinite.
pub async fn measure_latency(chain: &Arc<Chain>, payment_count: usize) -> Result<String> {
    let url = chain.get_url(RoleKind::Gateway);
    let clients = [
        None,
        Some(Client::connect(url).await?),
        Some(Client::connect_direct(&[url], &chain.id).await?),
    ];
    let mut schedule = interval(Duration::from_secs(1) / PAYMENTS_PER_S as u32);
    let mut payments = JoinSet::new();
    for (index, client) in (0..payment_count).zip(clients.into_iter().cycle()) {
        let (start, chain) = (schedule.tick().await, chain.clone());
        payments.spawn(async move {
            let account_index = FLOOD_ACCOUNT_COUNT + index;
            let payment =
                chain.sign_payment(account_index, 0, [chain.get_address(FLOOD_ACCOUNT_COUNT)]);
            let outcome = match client {
                Some(client) => timeout(SETTLE_TIMEOUT, pay_over_stream(&client, &payment)).await,
                None => timeout(SETTLE_TIMEOUT, pay_over_http(&chain, &payment)).await,
            };
            (outcome.unwrap_or_else(|elapsed| Err(elapsed.into())))
                .map(|()| start.elapsed().as_secs_f64() * 1e3)
                .map_err(|error| format!("{}: {error}", ROUTES[index % ROUTES.len()]))
        });
    }
    let mut failure_counts = BTreeMap::<_, usize>::new();
    let count_failure = |result: Result<f64, String>| {
        result.unwrap_or_else(|failure| {
            *failure_counts.entry(failure).or_default() += 1;
            f64::INFINITY
        })
    };
    let mut latencies_ms = Vec::from_iter(payments.join_all().await.into_iter().map(count_failure));
    latencies_ms.sort_by(f64::total_cmp);
    Ok(format!(
        "{} of {payment_count} settled, p50 {:.0} ms, p99 {:.0} ms, failures {failure_counts:?}",
        latencies_ms.partition_point(|latency_ms| latency_ms.is_finite()),
        latencies_ms[payment_count / 2],
        latencies_ms[payment_count * 99 / 100],
    ))
}

async fn pay_over_stream(client: &Client, payment: &SignedPayment) -> Result<()> {
    let (mut sender, mut receiver) = client.open_stream(StreamOptions::default());
    sender.send(vec![Submission::new(0, payment)]).await?;
    let results = receiver.recv().await.unwrap_or_default();
    let result = results.first().context("the stream ended")?;
    let (status, reason) = (result.status(), result.reason());
    ensure!(status == PaymentStatus::Settled, "{status:?} {reason:?}");
    Ok(())
}

/// Fails unless `payment` has settled.
pub async fn pay_over_http(chain: &Chain, payment: &SignedPayment) -> Result<()> {
    let body = serde_json::to_string(&PaymentJson::new(&chain.id, payment))?;
    let request = format!(
        "POST /v1/payments HTTP/1.0\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    let mut stream = TcpStream::connect(chain.get_socket_address(RoleKind::Gateway)).await?;
    stream.write_all(request.as_bytes()).await?;
    let mut response = String::new();
    stream.read_to_string(&mut response).await?;
    let status_line = response.lines().next().unwrap_or("no response");
    ensure!(status_line.starts_with("HTTP/1.0 200"), "{status_line}");
    Ok(())
}
