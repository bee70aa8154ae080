//! Runs the streams of one HTTP/2 connection.
//!
//! A small request runs in the connection's own task, so that the results of one tick share a write
//! and no second task is woken (`journal/decisions/api/single-payments.md`). Any other gets a task.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, Wake, Waker},
};

use futures::{
    FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered, task::AtomicWaker,
};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// Further requests get tasks, so that one busy connection can use several cores.
const MAX_INLINE_STREAMS: usize = 32;
/// How often one poll alternates between the connection and its streams before it yields.
const MAX_ROUNDS: usize = 4;

tokio::task_local! {
    /// Cancelling it resets the HTTP/2 stream that is being polled.
    static STREAM_CLOSED: CancellationToken;
}

/// Returns the token that resets the current stream of a proxy's HTTP/2 connection. That connection
/// carries the streams of many clients, so each must be evicted alone.
pub(crate) fn get_stream_token() -> Option<CancellationToken> {
    STREAM_CLOSED.try_with(Clone::clone).ok()
}

#[derive(Default)]
struct SharedState {
    is_next_small: AtomicBool,
    is_full: AtomicBool,
    accepted: Mutex<Vec<BoxFuture<'static, ()>>>,
    is_connection_woken: AtomicBool,
    task: AtomicWaker,
}

impl Wake for SharedState {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.is_connection_woken.store(true, Ordering::SeqCst);
        self.task.wake();
    }
}

/// The executor of one connection. Clones share it.
#[derive(Clone)]
pub(crate) struct StreamExecutor {
    is_proxy: bool,
    state: Arc<SharedState>,
}

impl StreamExecutor {
    pub fn new(is_proxy: bool) -> Self {
        let state = Arc::default();
        Self { is_proxy, state }
    }

    /// Describes the request that the service has just received. hyper executes its stream next.
    pub fn set_next_small(&self, is_small: bool) {
        self.state.is_next_small.store(is_small, Ordering::Relaxed);
    }

    /// Runs `connection`, whose executor this is, together with its inline streams.
    pub async fn run_connection<F: Future>(&self, mut connection: Pin<&mut F>) -> F::Output {
        let state = &*self.state;
        let (waker, mut streams) = (Waker::from(self.state.clone()), FuturesUnordered::new());
        waker.wake_by_ref();
        std::future::poll_fn(|context| {
            // What a stream writes during this poll must not schedule the task again.
            state.task.take();
            for _ in 0..MAX_ROUNDS {
                while let Poll::Ready(Some(())) = streams.poll_next_unpin(context) {}
                if !state.is_connection_woken.swap(false, Ordering::SeqCst) {
                    state.task.register(context.waker());
                    match state.is_connection_woken.load(Ordering::SeqCst) {
                        true => break,
                        false => return Poll::Pending,
                    }
                }
                (state.is_full).store(streams.len() >= MAX_INLINE_STREAMS, Ordering::Relaxed);
                if let Poll::Ready(output) =
                    connection.as_mut().poll(&mut Context::from_waker(&waker))
                {
                    return Poll::Ready(output);
                }
                streams.extend(state.accepted.lock().drain(..));
            }
            context.waker().wake_by_ref();
            Poll::Pending
        })
        .await
    }

    fn start_stream(&self, stream: BoxFuture<'static, ()>) {
        let mut accepted = self.state.accepted.lock();
        match self.state.is_next_small.swap(false, Ordering::Relaxed)
            && !self.state.is_full.load(Ordering::Relaxed)
            && accepted.len() < MAX_INLINE_STREAMS
        {
            true => accepted.push(stream),
            false => drop(tokio::spawn(stream)),
        }
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for StreamExecutor {
    fn execute(&self, stream: F) {
        let stream = stream.boxed();
        if !self.is_proxy {
            return self.start_stream(stream);
        }
        let closed = CancellationToken::new();
        let stream = closed.clone().run_until_cancelled_owned(stream).map(drop);
        self.start_stream(STREAM_CLOSED.scope(closed, stream).boxed());
    }
}
