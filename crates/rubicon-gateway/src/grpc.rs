//! The gRPC service.

use axum::{Router, body::Body, http};
use futures::{TryStreamExt, stream};
use rubicon_api::{create_unary_response, read_unary_request};
use rubicon_client::{
    parse_field,
    proto::{
        self, ChainInfo, ExportBlocksRequest, ExportedBlock, GetAccountRequest, GetAccountResponse,
        GetChainInfoRequest, GetMasterBlockRequest, GetMasterBlockResponse, GetReceiptRequest,
        GetStatementRequest, GetStatusRequest, GetTraceRequest, MasterSummary, PaymentResult,
        PaymentTrace, Reason, Receipt, StatementPage, SubmitPaymentRequest, SubmitRequest,
        SubmitResponse, WaitLevel, WatchAccountRequest, WatchRoutingRequest,
        rubicon_server::{Rubicon, RubiconServer},
    },
};
use rubicon_ledger::SignedPayment;
use rubicon_listener::ReadAccess;
use rubicon_types::Address;
use tonic::{Request, Response, Status, Streaming, codegen::BoxStream, service::Routes};

use crate::Gateway;

pub(crate) const SUBMIT_PAYMENT_PATH: &str = "/rubicon.v1.Rubicon/SubmitPayment";
pub(crate) const GET_ACCOUNT_PATH: &str = "/rubicon.v1.Rubicon/GetAccount";

type Reply<T> = Result<Response<T>, Status>;

pub(crate) fn create_service(gateway: Gateway) -> RubiconServer<Gateway> {
    RubiconServer::new(gateway).max_decoding_message_size(proto::MAX_REQUEST_BYTES)
}

pub(crate) fn create_router(gateway: Gateway) -> Router {
    let configure_reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(proto::FILE_DESCRIPTOR_SET)
    };
    let expectation = "the descriptors were generated at build time";
    Routes::new(create_service(gateway))
        .add_service(configure_reflection().build_v1().expect(expectation))
        .add_service(configure_reflection().build_v1alpha().expect(expectation))
        .prepare()
        .into_axum_router()
}

/// Serves an uncompressed `SubmitPayment` call. The generated service would keep three futures and
/// the decoder's state allocated while the payment waits.
pub(crate) fn handle_submission(
    gateway: Gateway,
    body: Body,
) -> impl Future<Output = http::Response<Body>> {
    let request = Box::pin(read_unary_request(tonic::body::Body::new(body)));
    async move {
        let submission = match request.await {
            Ok(request) => parse_submission(&gateway, request),
            Err(status) => return status.into_http(),
        };
        let result = match &submission {
            Ok((payment, wait_level)) => gateway.submit_payment(payment, *wait_level).await,
            Err(reason) => PaymentResult::from_refusal(*reason),
        };
        create_unary_response(result).map(Body::new)
    }
}

fn parse_submission(
    gateway: &Gateway,
    request: SubmitPaymentRequest,
) -> Result<(SignedPayment, WaitLevel), Reason> {
    let (chain_id, wait_level) = (gateway.0.client.chain_id(), request.wait_level());
    if !request.chain_id.is_empty() && request.chain_id != chain_id.0[..] {
        return Err(Reason::WrongChain);
    }
    let payment =
        SignedPayment::decode(chain_id, request.payment).map_err(|_| Reason::Malformed)?;
    Ok((payment, wait_level))
}

#[tonic::async_trait]
impl Rubicon for Gateway {
    async fn submit(
        &self,
        request: Request<Streaming<SubmitRequest>>,
    ) -> Reply<BoxStream<SubmitResponse>> {
        let permit = self.0.limits.submit_streams.acquire_permit()?;
        let responses = self.open_submit_stream(request.into_inner())?;
        Ok(Response::new(permit.attach(responses)))
    }

    async fn submit_payment(&self, request: Request<SubmitPaymentRequest>) -> Reply<PaymentResult> {
        let result = match parse_submission(self, request.into_inner()) {
            Ok((payment, wait_level)) => Gateway::submit_payment(self, &payment, wait_level).await,
            Err(reason) => PaymentResult::from_refusal(reason),
        };
        Ok(Response::new(result))
    }

    async fn get_status(&self, request: Request<GetStatusRequest>) -> Reply<PaymentResult> {
        let request = request.into_inner();
        let locator = request.locator.unwrap_or_default();
        let (mut result, _) = self.read_status(&locator).await?;
        if !request.include_evidence {
            result.evidence.clear();
        }
        Ok(Response::new(result))
    }

    async fn get_account(&self, request: Request<GetAccountRequest>) -> Reply<GetAccountResponse> {
        let request = request.into_inner();
        let address = Address(parse_field("address", &request.address)?);
        ReadAccess::authorize_account(&address.0)?;
        let client = self.0.client.allow_stale(request.allow_stale);
        let mut account = client.get_account(&address).await?;
        if !request.include_proof {
            (account.proof, account.header) = Default::default();
        }
        Ok(Response::new(account))
    }

    async fn get_settlement(
        &self,
        request: Request<proto::GetSettlementRequest>,
    ) -> Reply<proto::GetSettlementResponse> {
        Ok(Response::new(
            self.0.client.get_settlement(request.get_ref()).await?,
        ))
    }

    async fn get_epoch_starts(
        &self,
        request: Request<proto::GetEpochStartsRequest>,
    ) -> Reply<proto::GetEpochStartsResponse> {
        let starts = self
            .0
            .client
            .verifier()
            .finality()
            .list_start_page(request.get_ref().first_epoch);
        Ok(Response::new(proto::GetEpochStartsResponse {
            starts: rubicon_types::encode(&starts).into(),
        }))
    }

    async fn get_stall_reasons(
        &self,
        _: Request<proto::GetStallReasonsRequest>,
    ) -> Reply<proto::GetStallReasonsResponse> {
        let reasons = self.0.client.fetch_stall_reasons().await;
        Ok(Response::new(proto::GetStallReasonsResponse { reasons }))
    }

    async fn submit_config_change(
        &self,
        request: Request<proto::SubmitConfigChangeRequest>,
    ) -> Reply<proto::SubmitConfigChangeResponse> {
        self.0
            .client
            .submit_config_change(request.get_ref())
            .await?;
        Ok(Response::new(proto::SubmitConfigChangeResponse {}))
    }

    async fn get_receipt(&self, request: Request<GetReceiptRequest>) -> Reply<Receipt> {
        let locator = request.into_inner().locator.unwrap_or_default();
        Ok(Response::new(self.read_receipt(&locator).await?))
    }

    async fn get_chain_info(&self, _: Request<GetChainInfoRequest>) -> Reply<ChainInfo> {
        Ok(Response::new(self.0.client.describe_chain()))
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
        let permit = match request.proof_only {
            // An SDK client waits for a settlement, so it takes precedence over mere watchers.
            true => self.0.limits.subscriptions.acquire_permit()?,
            false => self.0.limits.subscriptions.acquire_subscription()?,
        };
        let state = (self.0.client.watch_routing(), None);
        let summaries = stream::unfold(state, move |(mut receiver, previous)| async move {
            let get_version = |summary: &MasterSummary| match request.owner_changes_only {
                // A new epoch can renumber an owner that keeps its term.
                true => (
                    0,
                    Vec::from_iter(summary.shards.iter().map(|shard| (shard.owner, shard.term))),
                ),
                false => (summary.master_height, Vec::new()),
            };
            let summary = receiver
                .wait_for(|summary| summary.as_deref().map(get_version) != previous)
                .await
                .ok()?
                .clone()?;
            let version = Some(get_version(&summary));
            let mut summary = MasterSummary::clone(&summary);
            match request.proof_only {
                true => summary.shards.clear(),
                false => summary.proof.clear(),
            }
            Some((Ok(summary), (receiver, version)))
        });
        Ok(Response::new(permit.attach(summaries)))
    }

    async fn export_blocks(
        &self,
        request: Request<ExportBlocksRequest>,
    ) -> Reply<BoxStream<ExportedBlock>> {
        let blocks = self.open_export(request.into_inner())?;
        Ok(Response::new(Box::pin(blocks.err_into())))
    }

    async fn get_master_block(
        &self,
        request: Request<GetMasterBlockRequest>,
    ) -> Reply<GetMasterBlockResponse> {
        let block = self.0.client.get_master_block(request.get_ref().height);
        Ok(Response::new(block.await?))
    }

    async fn get_trace(&self, request: Request<GetTraceRequest>) -> Reply<PaymentTrace> {
        let access = ReadAccess::authenticate_caller()?;
        let trace = self.0.client.get_trace(request.get_ref()).await?;
        access.filter_trace(trace).map(Response::new)
    }

    async fn get_statement(&self, request: Request<GetStatementRequest>) -> Reply<StatementPage> {
        let request = request.get_ref();
        ReadAccess::authorize_account(&request.address)?;
        let page = (self
            .0
            .client
            .wait_for_statement(request, request.to_time_ms()))
        .await?;
        Ok(Response::new(page))
    }

    async fn get_indexer_status(
        &self,
        _: Request<proto::GetIndexerStatusRequest>,
    ) -> Reply<proto::GetIndexerStatusResponse> {
        let indexers = self.0.client.get_indexer_statuses().await?;
        Ok(Response::new(proto::GetIndexerStatusResponse { indexers }))
    }

    async fn watch_feed(
        &self,
        request: Request<Streaming<proto::WatchFeedRequest>>,
    ) -> Reply<BoxStream<proto::FeedPage>> {
        let access = ReadAccess::authenticate_caller()?;
        let request = crate::feed::read_request(request.into_inner()).await?;
        let pages = self.open_feed(request, access)?;
        Ok(Response::new(Box::pin(pages.err_into())))
    }

    async fn watch_account(
        &self,
        request: Request<WatchAccountRequest>,
    ) -> Reply<BoxStream<StatementPage>> {
        let access = ReadAccess::authorize_account(&request.get_ref().address)?;
        let permit = self.0.limits.subscriptions.acquire_subscription()?;
        let pages = self
            .0
            .client
            .watch_account(request.into_inner())
            .into_stream();
        Ok(Response::new(
            permit.attach(access.limit_stream(pages).err_into()),
        ))
    }
}
