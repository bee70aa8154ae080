//! Reviews a lane's doubtful results in a task of its own, so that they delay no other result.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use rubicon_types::TICK_MS;
use tokio::{
    sync::{OwnedSemaphorePermit, mpsc},
    time::{Instant, sleep},
};
use tokio_stream::wrappers::UnboundedReceiverStream;

use crate::{
    Client, Submission,
    proto::{
        PaymentLocator, PaymentResult, PaymentStatus, Reason, WaitLevel, payment_locator::Hint,
    },
    stream::ResultBatch,
};

/// While an indexer lags, only this many of a lane's results poll it.
const MAX_CONCURRENT_REVIEWS: usize = 64;
/// A result that has queued for longer is not reviewed. Under overload, every review would otherwise
/// start just before its timeout.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(5);
/// How many ticks a reviewed `DEBITED` result waits for the settlement that its submission asked for.
const MAX_SETTLEMENT_TICKS: usize = 4;
const RETRY_AFTER_MS: u32 = 1000;
const MAX_RESULTS_PER_BATCH: usize = 1024;

/// A result that waits for [`Client::review_result`].
pub(crate) struct Review {
    pub submission: Submission,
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
    let Review {
        submission,
        reported,
        reported_at,
        permit,
    } = review;
    let locator = PaymentLocator {
        id: Bytes::new(),
        hint: Some(Hint::Payment(submission.payment)),
    };
    let mut result = match reported_at.elapsed() > MAX_QUEUE_TIME {
        true => reported.withhold_unpaid(),
        false => client.review_result(&locator, reported, reported_at).await,
    };
    if result.status() == PaymentStatus::Debited && submission.wait_level == WaitLevel::Settled {
        result = wait_for_settlement(client, &locator)
            .await
            .unwrap_or(result);
    }
    if result.status() == PaymentStatus::Unknown {
        // A stream's clients expect a refusal whenever they have to resend.
        result.set_status(PaymentStatus::Refused);
        result.set_reason(Reason::Unavailable);
        result.retry_after_ms = RETRY_AFTER_MS;
    }
    (result.index, result.id) = (submission.tag, Bytes::new());
    (result, permit)
}

async fn wait_for_settlement(client: &Client, locator: &PaymentLocator) -> Option<PaymentResult> {
    for _ in 0..MAX_SETTLEMENT_TICKS {
        sleep(Duration::from_millis(TICK_MS)).await;
        let result = match client.ask_indexer(locator).await {
            None => client.ask_collators(locator).await,
            indexed => indexed,
        };
        if result
            .as_ref()
            .is_some_and(|result| result.status() == PaymentStatus::Settled)
        {
            return result;
        }
    }
    None
}
