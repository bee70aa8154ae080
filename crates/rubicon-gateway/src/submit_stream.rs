//! A client's `Submit` stream, forwarded on an SDK stream of its own.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::{Stream, TryStreamExt, stream};
use rubicon_client::{
    PaymentSender, StreamOptions, Submission,
    proto::{PaymentResult, Reason, SubmitRequest, SubmitResponse},
};
use rubicon_listener::{Caller, ReadAccess, UnansweredPayments};
use rubicon_types::Hash;
use tokio::sync::mpsc;
use tonic::{Status, Streaming};

use crate::Gateway;

/// What an unanswered payment occupies besides its encoding.
const PAYMENT_OVERHEAD_BYTES: usize = 256;

/// Reads a stream's requests, and tags each payment with its index.
struct Forwarder {
    chain_id: Hash,
    client_id: u64,
    sender: PaymentSender,
    /// Takes `WRONG_CHAIN` refusals and the stream's error.
    local_responses: mpsc::Sender<Result<SubmitResponse, Status>>,
    unanswered: UnansweredPayments,
    includes_evidence: Arc<AtomicBool>,
}

impl Gateway {
    pub(crate) fn open_submit_stream(
        &self,
        requests: Streaming<SubmitRequest>,
    ) -> Result<impl Stream<Item = Result<SubmitResponse, Status>> + use<>, Status> {
        let (mut sender, receiver) = self.0.client.open_stream(StreamOptions {
            max_unanswered_bytes: self.0.config.max_unanswered_bytes.get(),
            min_request_interval: Duration::from_millis(self.0.config.forward_interval_ms.into()),
            resends_under_load: false,
        });
        let (local_sender, mut local_responses) = mpsc::channel(1);
        let (unanswered, includes_evidence) =
            (UnansweredPayments::new()?, Arc::<AtomicBool>::default());
        let (caller, is_requested) = (Caller::current(), includes_evidence.clone());
        sender.charge_evidence(
            move |byte_count| match is_requested.load(Ordering::Relaxed) {
                true => Some(Box::new(caller.reserve_optional_bytes(byte_count)?)),
                false => None,
            },
        );
        let forwarder = Forwarder {
            chain_id: *self.0.client.chain_id(),
            client_id: Caller::current().id(),
            sender,
            local_responses: local_sender.clone(),
            unanswered: unanswered.clone(),
            includes_evidence,
        };
        tokio::spawn(async move {
            let outcome = tokio::select! {
                outcome = forwarder.forward_requests(requests) => outcome,
                () = local_sender.closed() => Ok(()),
            };
            if let Err(status) = outcome {
                let _ = local_sender.send(Err(status)).await;
            }
        });
        let responses = stream::select(
            stream::poll_fn(move |context| local_responses.poll_recv(context)),
            stream::unfold(receiver, async |mut receiver| {
                Some((Ok(receiver.recv_with_evidence().await?), receiver))
            }),
        );
        let filter_evidence = ReadAccess::create_evidence_filter();
        Ok(responses.map_ok(move |mut response| {
            unanswered.remove_payments(response.results.len());
            response.evidence = filter_evidence(response.evidence);
            response
        }))
    }
}

impl Forwarder {
    async fn forward_requests(
        mut self,
        mut requests: Streaming<SubmitRequest>,
    ) -> Result<(), Status> {
        let (mut next_index, mut is_same_chain) = (0, None);
        while let Some(request) = requests.message().await? {
            if !request.chain_id.is_empty() {
                is_same_chain = Some(request.chain_id == self.chain_id.0[..]);
            }
            self.includes_evidence
                .fetch_or(request.include_evidence, Ordering::Relaxed);
            let byte_counts = request
                .payments
                .iter()
                .map(|payment| payment.len() + PAYMENT_OVERHEAD_BYTES);
            self.unanswered
                .add_payments(request.payments.len(), byte_counts.sum())
                .await?;
            let first_index = next_index;
            next_index += request.payments.len() as u64;
            match is_same_chain {
                None => {
                    return Err(Status::invalid_argument(
                        "the first request has no chain_id",
                    ));
                }
                Some(false) => self.refuse_payments(first_index..next_index).await,
                Some(true) => self.forward_payments(first_index, request).await?,
            }
        }
        Ok(())
    }

    async fn refuse_payments(&self, indexes: std::ops::Range<u64>) {
        let results = indexes.map(|index| PaymentResult {
            index,
            ..PaymentResult::from_refusal(Reason::WrongChain)
        });
        let response = SubmitResponse {
            results: results.collect(),
            ..SubmitResponse::default()
        };
        let _ = self.local_responses.send(Ok(response)).await;
    }

    async fn forward_payments(
        &mut self,
        first_index: u64,
        request: SubmitRequest,
    ) -> Result<(), Status> {
        let (wait_level, payment_count) = (request.wait_level(), request.payments.len() as u64);
        let mut min_next_sequences = request.min_next_sequences.into_iter();
        let submissions = (first_index..)
            .zip(request.payments)
            .map(|(tag, payment)| Submission {
                tag,
                payment,
                wait_level,
                min_next_sequence: min_next_sequences.next().unwrap_or(0),
                client: self.client_id,
            });
        self.sender.send(submissions.collect()).await?;
        metrics::counter!("rubicon_gateway_payments_total").increment(payment_count);
        Ok(())
    }
}
