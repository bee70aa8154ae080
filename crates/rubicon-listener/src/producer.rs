//! Produces the messages of a response stream in a task that the client cannot suspend.
//!
//! A gRPC encoder polls its stream for a further message before it yields a chunk. While the client's
//! window is full, the stream is then not polled again. A future in it would keep its lock, its
//! permit or its position in a fair queue, and its timeouts would not fire.

use futures::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use rubicon_api::response_budget::{get_current_budget, run_with_budget};
use tokio::task::JoinSet;
use tonic::Status;

use crate::{Caller, response_body::charge_response};

/// Wraps a response stream of the [current caller](Caller::current). A poll starts a task for the next
/// message, which is charged to the caller until it is taken. An error ends the stream, and dropping
/// the stream cancels the task.
pub fn produce_in_task<T, E>(
    messages: impl Stream<Item = Result<T, E>> + Send + 'static,
) -> BoxStream<'static, Result<T, E>>
where
    T: prost::Message + 'static,
    E: From<Status> + Send + 'static,
{
    let (caller, budget) = (Caller::current(), get_current_budget());
    stream::try_unfold(messages.boxed(), move |mut messages| {
        let (caller, budget) = (caller.clone(), budget.clone());
        let mut producer = JoinSet::new();
        producer.spawn(run_with_budget(budget.clone(), async move {
            let Some(message) = messages.try_next().await? else {
                return Ok::<_, E>(None);
            };
            let permit = charge_response(&caller, budget.as_deref(), message.encoded_len())?;
            Ok(Some((message, messages, permit)))
        }));
        async move {
            let outcome = producer.join_next().await.expect("the set has one task");
            let produced = outcome.map_err(|error| Status::internal(error.to_string()))??;
            Ok(produced.map(|(message, messages, _permit)| (message, messages)))
        }
    })
    .boxed()
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use tokio::{sync::Mutex, time::timeout};

    use super::*;
    use crate::Limit;

    const TIMEOUT: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn unread_stream_releases_a_shared_lock_and_produces_one_message() {
        let counter = Arc::new(Mutex::new(0_u32));
        let guard = counter.lock().await;
        let messages = stream::repeat(counter.clone()).then(async |counter| {
            let mut message_count = counter.lock().await;
            *message_count += 1;
            Ok::<_, Status>(*message_count)
        });
        let permit = Limit::new("streams", 1).acquire_permit().unwrap();
        let mut messages = permit.attach(messages);
        assert!(timeout(TIMEOUT, messages.next()).await.is_err());
        drop(guard);
        for _ in 0..2 {
            assert_eq!(*timeout(TIMEOUT, counter.lock()).await.unwrap(), 1);
        }
        assert_eq!(messages.try_next().await.unwrap(), Some(1));
    }

    #[tokio::test(start_paused = true)]
    async fn unread_message_is_charged_to_its_caller() {
        let caller = Caller::current();
        let max_bytes = caller.connection.port.bytes.capacity().per_connection;
        let handler = async { produce_in_task(stream::iter([Ok::<_, Status>(vec![0_u8; 100])])) };
        let mut messages = caller.clone().run_handler(|| handler).await;
        assert!(futures::poll!(messages.next()).is_pending());
        tokio::time::sleep(TIMEOUT).await;
        assert!(caller.reserve_bytes(max_bytes - 100).is_err());
        drop(messages);
        assert!(caller.reserve_bytes(max_bytes).is_ok());
    }
}
