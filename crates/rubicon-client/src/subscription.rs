//! Subscriptions that resume after failures without gaps or repeats.

use std::time::Duration;

use futures::Stream;
use rubicon_api::response_budget::{get_current_budget, run_with_budget};
use tokio::{sync::mpsc, time::timeout};
use tokio_stream::wrappers::ReceiverStream;

use crate::ClientError;

/// How long a consumer may leave an item unread before it counts as paused.
const CONSUMER_TIMEOUT: Duration = Duration::from_secs(2);

/// The items of a subscription. It ends after an error, and stops when dropped.
#[derive(Debug)]
pub struct Subscription<T>(mpsc::Receiver<Result<T, ClientError>>);

impl<T: Send + 'static> Subscription<T> {
    pub(crate) fn start<F: Future<Output = Result<(), ClientError>> + Send + 'static>(
        produce: impl FnOnce(Output<T>) -> F,
    ) -> Self {
        let (sender, receiver) = mpsc::channel(1);
        let producer = run_with_budget(get_current_budget(), produce(Output(sender.clone())));
        tokio::spawn(async move {
            tokio::select! {
                () = sender.closed() => {}
                outcome = producer => if let Err(error) = outcome {
                    let _ = sender.send(Err(error)).await;
                },
            }
        });
        Self(receiver)
    }

    /// Waits for the next item; `None` at the end. Cancel-safe.
    pub async fn recv(&mut self) -> Result<Option<T>, ClientError> {
        self.0.recv().await.transpose()
    }

    /// Converts the subscription to a [`Stream`].
    pub fn into_stream(self) -> impl Stream<Item = Result<T, ClientError>> + Send + Unpin {
        ReceiverStream::new(self.0)
    }
}

pub(crate) struct Output<T>(mpsc::Sender<Result<T, ClientError>>);

impl<T> Output<T> {
    /// Waits until the consumer has taken the previous item.
    pub async fn wait_for_capacity(&self) {
        drop(self.0.reserve().await);
    }

    /// Waits for capacity, and returns true if there is none within [`CONSUMER_TIMEOUT`]. The producer
    /// must then end its call, which occupies buffers and permits that a gateway's clients share.
    pub async fn is_consumer_paused(&self) -> bool {
        (timeout(CONSUMER_TIMEOUT, self.wait_for_capacity()).await).is_err()
    }

    pub async fn send(&self, item: T) {
        // A dropped subscription cancels the producer.
        let _ = self.0.send(Ok(item)).await;
    }
}
