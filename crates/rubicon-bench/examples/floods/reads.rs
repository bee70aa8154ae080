//! The floods of reads: a history that makes answers large, and each method's costliest request.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::join_all, stream};
use rubicon_api::MethodLimits;
use rubicon_client::{
    Client, StreamOptions, Submission,
    proto::{self, PaymentLocator, PaymentResult, rubicon_client::RubiconClient},
};
use rubicon_deploy::RoleKind;
use rubicon_ledger::SignedPayment;
use rubicon_types::{Address, Hash};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::sleep,
};
use tonic::transport::Endpoint;
use tonic_reflection::pb::v1::{
    ServerReflectionRequest, server_reflection_client::ServerReflectionClient,
    server_reflection_request::MessageRequest,
};

use crate::{
    chain::{Chain, HISTORY_ACCOUNT_COUNT},
    flood::Flood,
};

const PAYOUT_COUNT: u64 = 4000;
/// The further payouts of one sender, which fill a statement page.
const STATEMENT_PAYOUT_COUNT: u64 = 1000;
const TRANSFERS_PER_PAYOUT: u64 = 255;
const RECIPIENT_COUNT: u64 = 200_000;
const SLOW_BYTES_PER_S: f64 = 1e6;

/// The payouts, with their results.
pub struct History(Vec<(SignedPayment, PaymentResult)>);

/// An address in shard 0 and in bucket 0 of the absence proofs.
fn create_recipient(index: u64) -> Address {
    let mut address = Hash::of_value("flood", &index).0;
    address[..10].fill(0);
    rubicon_ledger::find_public_key(Address(address))
}

/// Fills several blocks with payouts, which also fill one bucket and one statement.
pub async fn create_history(chain: &Chain) -> Result<()> {
    let client = Client::connect_direct(&[chain.get_url(RoleKind::Gateway)], &chain.id).await?;
    let (mut sender, mut receiver) = client.open_stream(StreamOptions::default());
    let sign_payout = |sequence| {
        let indexes = sequence * TRANSFERS_PER_PAYOUT..(sequence + 1) * TRANSFERS_PER_PAYOUT;
        let sender_offset = match sequence < PAYOUT_COUNT {
            true => sequence as usize % HISTORY_ACCOUNT_COUNT,
            false => 0,
        };
        chain.sign_payment(
            chain.account_count() - 1 - sender_offset,
            sequence,
            indexes.map(|index| create_recipient(index % RECIPIENT_COUNT)),
        )
    };
    let payments: Vec<_> = (0..PAYOUT_COUNT + STATEMENT_PAYOUT_COUNT)
        .map(sign_payout)
        .collect();
    let submissions = (0..)
        .zip(&payments)
        .map(|(tag, payment)| Submission::new(tag, payment));
    sender.send(submissions.collect()).await?;
    let mut history = Vec::new();
    while history.len() < payments.len() {
        let results = receiver.recv().await.context("the stream ended")?;
        history.extend(
            (results.into_iter()).map(|result| (payments[result.index as usize].clone(), result)),
        );
    }
    history.retain(|(_, result)| {
        result.index < PAYOUT_COUNT && result.status() == proto::PaymentStatus::Settled
    });
    ensure!(
        history.len() >= 1000,
        "only {} payouts settled",
        history.len()
    );
    chain.history.get_or_init(|| History(history));
    Ok(())
}

/// Sends the requests of `flood` once to the first process of `role`, and describes the answers.
pub async fn send_requests(flood: Flood, chain: &Chain, role: RoleKind) -> Result<Vec<String>> {
    let History(history) = chain.history.get().context("there is no history")?;
    let (payment, result) = &history[rand::random_range(..history.len())];
    let channel = Endpoint::new(chain.get_url(role).to_owned())?
        .connect()
        .await?;
    let stub =
        RubiconClient::new(channel.clone()).max_decoding_message_size(proto::MAX_RESPONSE_BYTES);
    macro_rules! call {
        ($method:ident, $request:expr) => {
            call!(stub.clone(), $method, $request)
        };
        ($stub:expr, $method:ident, $request:expr) => {{
            let (mut stub, request) = ($stub, $request);
            async move {
                let code = stub
                    .$method(request)
                    .await
                    .err()
                    .map(|status| status.code());
                format!(
                    "{} {:?}",
                    stringify!($method),
                    code.unwrap_or(rubicon_client::Code::Ok)
                )
            }
            .boxed()
        }};
    }
    let to_bytes = |address: Address| Bytes::copy_from_slice(&address.0);
    let (sender, absent) = (
        chain.get_address(chain.account_count() - 1),
        create_recipient(RECIPIENT_COUNT),
    );
    let locator = Some(PaymentLocator::from_payment(payment));
    // An empty list entry has 2 bytes.
    let count_entries = |name| MethodLimits::find(name).map(|method| method.max_request_bytes / 2);
    let (mut calls, path) = match flood {
        Flood::LargeExports => {
            let request = proto::ExportBlocksRequest {
                from_height: result.height,
                ..Default::default()
            };
            let mut stub = stub.clone();
            let export = async move {
                let mut blocks = stub.export_blocks(request).await?.into_inner();
                sleep(Duration::from_secs(5)).await;
                blocks.message().await.map(drop)
            };
            let export = export.map(|outcome| {
                format!(
                    "export_blocks {:?}",
                    outcome.map_err(|status| status.code())
                )
            });
            (
                vec![export.boxed()],
                format!("/v1/shards/0/blocks?from={}", result.height),
            )
        }
        Flood::LongProofs => {
            let request = proto::GetAccountRequest {
                address: to_bytes(absent),
                include_proof: true,
                ..Default::default()
            };
            (
                vec![call!(get_account, request)],
                format!("/v1/accounts/{absent}/proof"),
            )
        }
        Flood::LongStatements => {
            let request = proto::GetStatementRequest {
                address: to_bytes(sender),
                limit: 1000,
                ..Default::default()
            };
            let watch = proto::WatchAccountRequest {
                address: to_bytes(sender),
                ..Default::default()
            };
            (
                vec![call!(get_statement, request), call!(watch_account, watch)],
                format!("/v1/accounts/{sender}/statement?limit=1000"),
            )
        }
        _ => {
            let settlement = proto::GetSettlementRequest {
                source_height: result.height,
                source_master_height: result.master_height,
                recipients: (0..4096).map(create_recipient).map(to_bytes).collect(),
                end_lt: u64::MAX,
                ..Default::default()
            };
            let symbol = MessageRequest::FileContainingSymbol("rubicon.v1.Rubicon".into());
            let reflection = ServerReflectionRequest {
                message_request: Some(symbol),
                ..Default::default()
            };
            let calls = vec![
                call!(
                    ServerReflectionClient::new(channel),
                    server_reflection_info,
                    stream::repeat(reflection).take(1000)
                ),
                call!(get_stall_reasons, proto::GetStallReasonsRequest {}),
                call!(
                    get_status,
                    proto::GetStatusRequest {
                        locator: locator.clone(),
                        include_evidence: true,
                        ..Default::default()
                    }
                ),
                call!(
                    submit_payment,
                    proto::SubmitPaymentRequest {
                        payment: payment.as_bytes().clone(),
                        ..Default::default()
                    }
                ),
                call!(get_receipt, proto::GetReceiptRequest { locator }),
                call!(get_settlement, settlement),
                call!(
                    get_settlement,
                    proto::GetSettlementRequest {
                        recipients: vec![Bytes::new(); count_entries("GetSettlement")?],
                        ..Default::default()
                    }
                ),
                call!(
                    get_trace,
                    proto::GetTraceRequest {
                        pending: vec![Default::default(); count_entries("GetTrace")?],
                        ..Default::default()
                    }
                ),
                call!(
                    submit_config_change,
                    proto::SubmitConfigChangeRequest {
                        change: vec![1; count_entries("SubmitConfigChange")?].into()
                    }
                ),
                call!(
                    get_master_block,
                    proto::GetMasterBlockRequest {
                        height: Some(result.master_height)
                    }
                ),
                call!(get_chain_info, proto::GetChainInfoRequest {}),
                call!(get_epoch_starts, proto::GetEpochStartsRequest::default()),
                call!(get_indexer_status, proto::GetIndexerStatusRequest {}),
                call!(watch_routing, proto::WatchRoutingRequest::default()),
            ];
            (calls, format!("/v1/payments/{}/trace", payment.id()))
        }
    };
    if role == RoleKind::Gateway {
        let status = read_slowly(chain, path).map(|status| format!("HTTP {:?}", status.ok()));
        calls.push(status.boxed());
    }
    Ok(join_all(calls).await)
}

/// Reads the response to a request for `path` at [`SLOW_BYTES_PER_S`], and returns its status.
async fn read_slowly(chain: &Chain, path: String) -> Result<u16> {
    let mut stream = TcpStream::connect(chain.get_socket_address(RoleKind::Gateway)).await?;
    stream
        .write_all(
            format!("GET {path} HTTP/1.1\r\nhost: gateway\r\nconnection: close\r\n\r\n").as_bytes(),
        )
        .await?;
    let (mut status_line, mut buffer) = ([0; 12], vec![0; 64 << 10]);
    stream.read_exact(&mut status_line).await?;
    while let byte_count @ 1.. = stream.read(&mut buffer).await? {
        sleep(Duration::from_secs_f64(
            byte_count as f64 / SLOW_BYTES_PER_S,
        ))
        .await;
    }
    Ok(str::from_utf8(&status_line[9..])?.parse()?)
}
