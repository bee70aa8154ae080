//! The gRPC service.

use std::time::Duration;

use axum::Router;
use futures::{TryStreamExt, stream};
use rubicon_client::{
    PaymentSender, ResultReceiver, StreamOptions, Submission, parse_field,
    proto::{
        self, ChainInfo, ExportBlocksRequest, ExportedBlock, GetAccountRequest, GetAccountResponse,
        GetChainInfoRequest, GetMasterBlockRequest, GetMasterBlockResponse, GetReceiptRequest,
        GetStatementRequest, GetStatusRequest, GetTraceRequest, MasterSummary, PaymentResult,
        PaymentTrace, Reason, Receipt, StatementPage, SubmitPaymentRequest, SubmitRequest,
        SubmitResponse, WatchAccountRequest, WatchRoutingRequest,
        rubicon_server::{Rubicon, RubiconServer},
    },
};
use rubicon_types::{Address, Hash, SignedPayment};
use tokio::sync::mpsc;
use tonic::{Request, Response, Status, Streaming, codegen::BoxStream, service::Routes};

use crate::Gateway;

type Reply<T> = Result<Response<T>, Status>;

/// Bounds the memory that one request's results and bookkeeping can take.
const MAX_PAYMENTS_PER_REQUEST: usize = 65_536;

pub(crate) fn create_router(gateway: Gateway) -> Router {
    let configure_reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(proto::FILE_DESCRIPTOR_SET)
    };
    let expectation = "the descriptors were generated at build time";
    Routes::new(RubiconServer::new(gateway).max_decoding_message_size(proto::MAX_REQUEST_BYTES))
        .add_service(configure_reflection().build_v1().expect(expectation))
        .add_service(configure_reflection().build_v1alpha().expect(expectation))
        .prepare()
        .into_axum_router()
}

#[tonic::async_trait]
impl Rubicon for Gateway {
    async fn submit(
        &self,
        request: Request<Streaming<SubmitRequest>>,
    ) -> Reply<BoxStream<SubmitResponse>> {
        let permit = self.0.limits.submit_streams.acquire_permit()?;
        let (sender, results) = self.0.client.open_stream(StreamOptions {
            max_unanswered_bytes: self.0.config.max_unanswered_bytes.get(),
            min_request_interval: Duration::from_millis(self.0.config.forward_interval_ms.into()),
            confirms_unpaid: true,
        });
        let (local_sender, mut local_responses) = mpsc::channel(1);
        let chain_id = *self.0.client.chain_id();
        let requests = request.into_inner();
        tokio::spawn(async move {
            let outcome = tokio::select! {
                outcome = forward_requests(chain_id, requests, sender, &local_sender) => outcome,
                () = local_sender.closed() => Ok(()),
            };
            if let Err(status) = outcome {
                let _ = local_sender.send(Err(status)).await;
            }
        });
        let responses = stream::select(
            stream::poll_fn(move |context| local_responses.poll_recv(context)),
            stream::unfold(results, receive_results),
        );
        Ok(Response::new(permit.attach(responses)))
    }

    async fn submit_payment(&self, request: Request<SubmitPaymentRequest>) -> Reply<PaymentResult> {
        let request = request.into_inner();
        let (chain_id, wait_level) = (self.0.client.chain_id(), request.wait_level());
        if !request.chain_id.is_empty() && request.chain_id != chain_id.0[..] {
            return Ok(Response::new(PaymentResult::from_refusal(
                Reason::WrongChain,
            )));
        }
        let result = match SignedPayment::decode(chain_id, request.payment) {
            Ok(payment) => Gateway::submit_payment(self, &payment, wait_level).await?,
            Err(_) => PaymentResult::from_refusal(Reason::Malformed),
        };
        Ok(Response::new(result))
    }

    async fn get_status(&self, request: Request<GetStatusRequest>) -> Reply<PaymentResult> {
        let request = request.into_inner();
        let locator = request.locator.unwrap_or_default();
        Ok(Response::new(match request.from_indexer {
            true => self.0.client.get_indexed_status(&locator).await?,
            false => self.0.client.get_status(&locator).await?,
        }))
    }

    async fn get_account(&self, request: Request<GetAccountRequest>) -> Reply<GetAccountResponse> {
        let request = request.into_inner();
        let address = Address(parse_field("address", &request.address)?);
        let account = self.0.client.get_account(&address, request.include_proof);
        Ok(Response::new(account.await?))
    }

    async fn get_receipt(&self, request: Request<GetReceiptRequest>) -> Reply<Receipt> {
        let locator = request.into_inner().locator.unwrap_or_default();
        Ok(Response::new(self.0.client.get_receipt(&locator).await?))
    }

    async fn get_chain_info(&self, _: Request<GetChainInfoRequest>) -> Reply<ChainInfo> {
        Ok(Response::new(self.0.client.chain_info().clone()))
    }

    async fn watch_routing(
        &self,
        request: Request<WatchRoutingRequest>,
    ) -> Reply<BoxStream<MasterSummary>> {
        let request = request.into_inner();
        if request.include_headers {
            return Err(Status::unimplemented(
                "a gateway does not serve include_headers; use ExportBlocks with headers_only",
            ));
        }
        if request.proof_only {
            return Err(Status::unimplemented(
                "a gateway does not serve proof_only; ask a collator",
            ));
        }
        let permit = self.0.limits.subscriptions.acquire_subscription()?;
        let state = (self.0.client.watch_routing(), None);
        let summaries = stream::unfold(state, move |(mut receiver, previous)| async move {
            let get_version = |summary: &MasterSummary| match request.owner_changes_only {
                true => summary
                    .shards
                    .iter()
                    .fold(0, |sum, shard| shard.term.wrapping_add(sum)),
                false => summary.master_height,
            };
            let summary = receiver
                .wait_for(|summary| summary.as_deref().map(get_version) != previous)
                .await
                .ok()?
                .clone()?;
            let version = Some(get_version(&summary));
            Some((Ok(MasterSummary::clone(&summary)), (receiver, version)))
        });
        Ok(Response::new(permit.attach(summaries)))
    }

    async fn export_blocks(
        &self,
        request: Request<ExportBlocksRequest>,
    ) -> Reply<BoxStream<ExportedBlock>> {
        let permit = self.0.limits.admit_export(request.get_ref())?;
        let blocks = self
            .0
            .client
            .export_blocks(request.into_inner())
            .into_stream();
        Ok(Response::new(permit.attach(blocks.err_into())))
    }

    async fn get_master_block(
        &self,
        request: Request<GetMasterBlockRequest>,
    ) -> Reply<GetMasterBlockResponse> {
        let block = self.0.client.get_master_block(request.get_ref().height);
        Ok(Response::new(block.await?))
    }

    async fn get_trace(&self, request: Request<GetTraceRequest>) -> Reply<PaymentTrace> {
        Ok(Response::new(
            self.0.client.get_trace(request.get_ref()).await?,
        ))
    }

    async fn get_statement(&self, request: Request<GetStatementRequest>) -> Reply<StatementPage> {
        Ok(Response::new(
            self.0.client.get_statement(request.get_ref()).await?,
        ))
    }

    async fn get_indexer_status(
        &self,
        _: Request<proto::GetIndexerStatusRequest>,
    ) -> Reply<proto::GetIndexerStatusResponse> {
        let indexers = self.0.client.get_indexer_statuses().await?;
        Ok(Response::new(proto::GetIndexerStatusResponse { indexers }))
    }

    async fn watch_account(
        &self,
        request: Request<WatchAccountRequest>,
    ) -> Reply<BoxStream<StatementPage>> {
        let permit = self.0.limits.subscriptions.acquire_subscription()?;
        let pages = self
            .0
            .client
            .watch_account(request.into_inner())
            .into_stream();
        Ok(Response::new(permit.attach(pages.err_into())))
    }
}

async fn receive_results(
    mut receiver: ResultReceiver,
) -> Option<(Result<SubmitResponse, Status>, ResultReceiver)> {
    let results = receiver.recv().await?;
    Some((
        Ok(SubmitResponse {
            results,
            ..SubmitResponse::default()
        }),
        receiver,
    ))
}

/// Tags each payment with its stream index and forwards it. Only `WRONG_CHAIN` is answered here.
async fn forward_requests(
    chain_id: Hash,
    mut requests: Streaming<SubmitRequest>,
    mut sender: PaymentSender,
    local_responses: &mpsc::Sender<Result<SubmitResponse, Status>>,
) -> Result<(), Status> {
    let forwarded_payments = metrics::counter!("rubicon_gateway_payments_total");
    let (mut next_index, mut is_same_chain) = (0, None);
    while let Some(request) = requests.message().await? {
        if !request.chain_id.is_empty() {
            is_same_chain = Some(request.chain_id == chain_id.0[..]);
        }
        let (wait_level, payment_count) = (request.wait_level(), request.payments.len());
        if payment_count > MAX_PAYMENTS_PER_REQUEST {
            return Err(Status::invalid_argument(format!(
                "payments has {payment_count} entries; the limit is {MAX_PAYMENTS_PER_REQUEST}"
            )));
        }
        let indexes = next_index..next_index + payment_count as u64;
        next_index = indexes.end;
        match is_same_chain {
            None => {
                return Err(Status::invalid_argument(
                    "the first request has no chain_id",
                ));
            }
            Some(false) => {
                let results = indexes.map(|index| PaymentResult {
                    index,
                    ..PaymentResult::from_refusal(Reason::WrongChain)
                });
                let results = results.collect();
                let _ = local_responses
                    .send(Ok(SubmitResponse {
                        results,
                        ..SubmitResponse::default()
                    }))
                    .await;
            }
            Some(true) => {
                let submissions = indexes
                    .zip(request.payments)
                    .map(|(tag, payment)| Submission {
                        tag,
                        payment,
                        wait_level,
                    });
                sender.send(submissions.collect()).await?;
                forwarded_payments.increment(payment_count as u64);
            }
        }
    }
    Ok(())
}
