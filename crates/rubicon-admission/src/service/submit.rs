//! Submit and SubmitPayment over sessions.

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use rubicon_api::proto::{self, Reason};
use rubicon_engine::{Application, Executor};
use rubicon_listener::{Caller, ReadAccess, UnansweredPayments, produce_in_task};
use rubicon_types::encode;
use tokio::sync::oneshot;
use tonic::{Request, Status, Streaming, codegen::BoxStream};

use super::CollatorService;
use crate::{Admission, AdmissionError, ResultBatch, SessionSender, refusal::Refusal};

impl<A: Application> CollatorService<A> {
    pub(super) async fn open_submit_stream(
        &self,
        request: Request<Streaming<proto::SubmitRequest>>,
    ) -> Result<BoxStream<proto::SubmitResponse>, Status> {
        let unanswered = UnansweredPayments::new()?;
        let is_forwarded = Caller::current().is_topology_process();
        let connection = Caller::current().id();
        let mut requests = request.into_inner();
        let Some(first) = requests.message().await? else {
            return Ok(stream::empty().boxed());
        };
        let admission = self.find_shard(self.select_shard(&first)?)?;
        let (sender, receiver) = admission.open_session(connection).await?;
        let prover = first.include_evidence.then(|| admission.clone());

        // Requests are read by their own task, so that sending results never delays them.
        let (mut failure_sender, failure) = oneshot::channel();
        let chain_id = self.chain_info.chain_id.clone();
        let state = (receiver, failure, unanswered.clone());
        tokio::spawn(async move {
            let mut sender = sender;
            tokio::select! {
                result = forward_requests(first, requests, &mut sender, chain_id, unanswered, is_forwarded) => {
                    if let Err(status) = result {
                        let _ = failure_sender.send(status);
                    }
                }
                () = failure_sender.closed() => {}
            }
        });
        let responses = stream::try_unfold(state, |mut state| async move {
            let results = tokio::select! {
                biased;
                Ok(status) = &mut state.1, if !state.1.is_terminated() => return Err(status),
                results = state.0.receive_results() => results?,
            };
            Ok(results.map(|batch| {
                state.2.remove_payments(batch.results.len());
                (batch, state)
            }))
        });
        let filter_evidence = ReadAccess::create_evidence_filter();
        Ok(produce_in_task(responses.and_then(move |batch| {
            create_response(batch, prover.clone(), filter_evidence.clone()).map(Ok)
        })))
    }

    fn select_shard(&self, first: &proto::SubmitRequest) -> Result<u32, Status> {
        let decode = |bytes: &Bytes| A::decode_external(&self.chain_id, bytes.clone()).ok();
        first
            .shard
            .or_else(|| {
                first
                    .payments
                    .iter()
                    .find_map(decode)
                    .map(|payment| self.get_shard_number(&A::Executor::get_sender(&payment)))
            })
            .ok_or_else(|| {
                Status::invalid_argument(
                    "the first request names no shard and has no well-formed payment",
                )
            })
    }

    pub(super) async fn submit_one_payment(
        &self,
        request: Request<proto::SubmitPaymentRequest>,
    ) -> Result<proto::PaymentResult, Status> {
        let connection = Caller::current().id();
        let request = request.into_inner();
        if !request.chain_id.is_empty() && request.chain_id != self.chain_info.chain_id {
            return Ok(proto::PaymentResult::from_refusal(Reason::WrongChain));
        }
        let Ok(payment) = A::decode_external(&self.chain_id, request.payment.clone()) else {
            return Ok(proto::PaymentResult::from_refusal(Reason::Malformed));
        };
        let admission =
            self.find_shard(self.get_shard_number(&A::Executor::get_sender(&payment)))?;
        let (mut sender, mut receiver) = admission.open_session(connection).await?;
        sender.submit_payments(vec![request.payment]).await?;
        let result = receiver
            .receive_results()
            .await?
            .and_then(|mut batch| batch.results.pop());
        let result = result.ok_or(AdmissionError::Closed)?;
        Ok(proto::PaymentResult {
            id: Bytes::copy_from_slice(&A::Executor::get_id(&payment).0),
            ..result
        })
    }
}

/// The response with the results of `batch`, and their evidence if there is a `prover`.
async fn create_response<A: Application>(
    batch: ResultBatch,
    prover: Option<Admission<A>>,
    filter_evidence: impl Fn(Bytes) -> Bytes,
) -> proto::SubmitResponse {
    let evidence = match prover {
        Some(prover) => encode(&prover.prove_results(batch.evidence_request).await).into(),
        None => Bytes::new(),
    };
    proto::SubmitResponse {
        results: batch.results,
        evidence: filter_evidence(evidence),
    }
}

/// Submits `request` and those after it. The receiver reports why a session ended, so that is no error here.
async fn forward_requests<A: Application>(
    mut request: proto::SubmitRequest,
    mut requests: Streaming<proto::SubmitRequest>,
    sender: &mut SessionSender<A>,
    chain_id: Bytes,
    unanswered: UnansweredPayments,
    is_forwarded: bool,
) -> Result<(), Status> {
    let mut is_this_chain = false;
    loop {
        if !request.chain_id.is_empty() {
            is_this_chain = request.chain_id == chain_id;
        }
        // The queue and the pool bound the memory of admitted payments.
        unanswered.add_payments(request.payments.len(), 0).await?;
        let refusal = (!is_this_chain).then_some(Refusal::new(Reason::WrongChain, 0));
        if !is_forwarded {
            request.clients.clear();
        }
        if sender.submit_or_refuse(request, refusal).await.is_err() {
            return Ok(());
        }
        match requests.message().await? {
            Some(next) => request = next,
            None => return Ok(()),
        }
    }
}
