//! Reviews a lane's doubtful results in a task of its own, so that they delay no other result.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use tokio::{
    sync::{OwnedSemaphorePermit, mpsc},
    time::Instant,
};
use tokio_stream::wrappers::UnboundedReceiverStream;

use crate::{
    Client,
    proto::{PaymentLocator, PaymentResult, payment_locator::Hint},
    stream::ResultBatch,
};

/// While an indexer lags, only this many of a lane's results poll it.
const MAX_CONCURRENT_REVIEWS: usize = 64;
/// A result that has queued for longer is not reviewed. Under overload, every review would otherwise
/// start just before its timeout.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(5);
const MAX_RESULTS_PER_BATCH: usize = 1024;

/// A result that waits for [`Client::review_result`].
pub(crate) struct Review {
    pub payment: Bytes,
    pub reported: PaymentResult,
    pub reported_at: Instant,
    /// The stream's capacity that the payment holds, which bounds the queue.
    pub permit: Option<OwnedSemaphorePermit>,
}

/// Starts the task, which ends once the returned queue is closed and drained, or `results` is closed.
pub(crate) fn start_reviewer(
    client: Client,
    results: mpsc::UnboundedSender<ResultBatch>,
) -> mpsc::UnboundedSender<Review> {
    let (sender, reviews) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let review_all = UnboundedReceiverStream::new(reviews)
            .map(|review| run_review(&client, review))
            .buffer_unordered(MAX_CONCURRENT_REVIEWS)
            .ready_chunks(MAX_RESULTS_PER_BATCH)
            .for_each(|reviewed| {
                let (batch, permits): (_, Vec<_>) = reviewed.into_iter().unzip();
                let permit = permits.into_iter().flatten().reduce(|mut merged, permit| {
                    merged.merge(permit);
                    merged
                });
                let _ = results.send((batch, permit));
                std::future::ready(())
            });
        tokio::select! {
            () = review_all => {}
            () = results.closed() => {}
        }
    });
    sender
}

async fn run_review(
    client: &Client,
    review: Review,
) -> (PaymentResult, Option<OwnedSemaphorePermit>) {
    let locator = PaymentLocator {
        id: Bytes::new(),
        hint: Some(Hint::Payment(review.payment)),
    };
    let result = match review.reported_at.elapsed() > MAX_QUEUE_TIME {
        true => review.reported.withhold_unpaid(),
        false => {
            client
                .review_result(&locator, review.reported, review.reported_at)
                .await
        }
    };
    (result, review.permit)
}
