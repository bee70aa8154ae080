//! Charges the messages that a server builds or receives for a request to that request's client.
//!
//! A port sets the budget of each request as a task-local value. So the SDK, which knows nothing of
//! ports, refuses a collator's response at its header if the gateway's client has no room for it.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use http_body::Frame;
use tonic::{
    Status,
    body::Body,
    codegen::{BoxFuture, Service, http},
    transport::{Channel, Error},
};

use crate::{MessageParser, proxy_errors::convert_http_error};

/// The request header in which a gateway names the client for which it calls, as a decimal number.
pub const CLIENT_HEADER: &str = "rubicon-client";

/// The memory that the answer to one request may use.
pub trait ResponseBudget: Send + Sync {
    /// Identifies the client that sent the request.
    fn client_id(&self) -> u32;

    /// Makes room for a message of `byte_count` bytes, until the request ends.
    fn charge_message(&self, byte_count: usize) -> Result<(), Status>;

    /// Whether a charge has failed. That distinguishes this budget's refusal from a server's.
    fn is_exceeded(&self) -> bool;
}

/// `None` sets no limit.
pub type SharedBudget = Option<Arc<dyn ResponseBudget>>;

tokio::task_local! {
    static CURRENT: SharedBudget;
}

/// The budget of the request for which this task works. A spawned task does not inherit it.
pub fn get_current_budget() -> SharedBudget {
    CURRENT.try_with(Clone::clone).ok().flatten()
}

/// Runs `future` with `budget` as the current one.
pub fn run_with_budget<F: Future>(
    budget: SharedBudget,
    future: F,
) -> impl Future<Output = F::Output> {
    CURRENT.scope(budget, future)
}

/// Calls `function` with `budget` as the current one.
pub fn call_with_budget<T>(budget: SharedBudget, function: impl FnOnce() -> T) -> T {
    CURRENT.sync_scope(budget, function)
}

/// Charges a message of `byte_count` bytes to the current budget, if there is one.
pub fn charge_current_budget(byte_count: usize) -> Result<(), Status> {
    get_current_budget().map_or(Ok(()), |budget| budget.charge_message(byte_count))
}

/// A channel that charges each response to the budget that was current when its call started, and
/// names that budget's client in the request.
#[derive(Clone, Debug)]
pub struct MeteredChannel(pub Channel);

impl Service<http::Request<Body>> for MeteredChannel {
    type Response = http::Response<Body>;
    type Error = Error;
    type Future = BoxFuture<Self::Response, Error>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Error>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, mut request: http::Request<Body>) -> Self::Future {
        let Some(budget) = get_current_budget() else {
            let response = self.0.call(request);
            return Box::pin(async { response.await.map(convert_http_error) });
        };
        (request.headers_mut()).insert(CLIENT_HEADER, budget.client_id().into());
        let response = self.0.call(request);
        let parser = MessageParser::default();
        let meter_body = |inner| {
            Body::new(MeteredBody {
                inner,
                parser,
                budget,
            })
        };
        Box::pin(async { Ok(convert_http_error(response.await?).map(meter_body)) })
    }
}

struct MeteredBody {
    inner: Body,
    parser: MessageParser,
    budget: Arc<dyn ResponseBudget>,
}

impl http_body::Body for MeteredBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let frame = ready!(Pin::new(&mut self.inner).poll_frame(context)?);
        if let Some(data) = frame.as_ref().and_then(Frame::data_ref) {
            let charged_bytes = self.parser.max_message_bytes;
            self.parser.parse_bytes(data);
            if self.parser.max_message_bytes > charged_bytes {
                self.budget.charge_message(self.parser.max_message_bytes)?;
            }
        }
        Poll::Ready(frame.map(Ok))
    }
}
