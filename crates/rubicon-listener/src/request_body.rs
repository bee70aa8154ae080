//! Charges a request's body to the byte budget, and gives it a deadline.

use std::{
    pin::Pin,
    sync::{OnceLock, Weak},
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming};
use rubicon_api::{MessageParser, MethodLimits};
use tokio::time::{Sleep, sleep};
use tonic::Status;

use crate::{Caller, Permit, WorkGuard, connection::STREAM_WINDOW_BYTES};

/// How long a body, or one message of a stream, may take, plus its size at [`MIN_BYTES_PER_S`].
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_BYTES_PER_S: usize = 256 << 10;
/// An HTTP body's buffer grows by doubling, and keeps its size until the request ends.
const BUFFER_GROWTH_FACTOR: usize = 2;
/// What an HTTP body's chunk occupies at least, since it keeps the buffer that it was read into.
const MIN_CHUNK_BYTES: usize = 8 << 10;
/// How much of an HTTP body's declared length is charged before it arrives. Handlers refuse more.
const MAX_DECLARED_BYTES: u64 = 128 << 10;
/// The part of a body's buffer that the request's fixed charge covers, so that a small body takes no lock.
const INCLUDED_BYTES: usize = 2 << 10;

/// How a request's body is divided into messages.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Framing {
    Http,
    Grpc(&'static MethodLimits),
}

impl Framing {
    /// Whether the client sends many messages, and may pause between them.
    pub fn is_stream(self) -> bool {
        matches!(self, Self::Grpc(method) if method.has_request_stream)
    }
}

/// What a body reports to its request until the response starts.
#[derive(Default)]
pub(crate) struct BodyOutcome {
    /// Set once the body is complete.
    work: OnceLock<WorkGuard>,
    pub refusal: OnceLock<Status>,
    /// The charge of a body that was dropped.
    permit: OnceLock<Permit>,
}

pub(crate) struct RequestBody {
    inner: Incoming,
    framing: Framing,
    caller: Caller,
    outcome: Weak<BodyOutcome>,
    parser: MessageParser,
    received_bytes: usize,
    /// What the reader of this body has allocated for it.
    buffer_bytes: usize,
    permit: Permit,
    deadline: Option<(Duration, Pin<Box<Sleep>>)>,
}

impl RequestBody {
    pub fn new(
        inner: Incoming,
        framing: Framing,
        caller: Caller,
        outcome: Weak<BodyOutcome>,
    ) -> Result<Self, Status> {
        // Charging each chunk would take the budget's lock, and evict a connection, for each.
        let declared_bytes = match framing {
            Framing::Http => inner.size_hint().lower().min(MAX_DECLARED_BYTES) as usize,
            Framing::Grpc(_) => 0,
        };
        let body = Self {
            inner,
            framing,
            permit: caller.reserve_bytes(
                (BUFFER_GROWTH_FACTOR * declared_bytes).saturating_sub(INCLUDED_BYTES),
            )?,
            caller,
            outcome,
            parser: MessageParser::default(),
            received_bytes: 0,
            buffer_bytes: 0,
            deadline: None,
        };
        if body.inner.is_end_stream() {
            body.report_completion();
        }
        Ok(body)
    }

    fn report_completion(&self) {
        if let Some(outcome) = self.outcome.upgrade() {
            outcome.work.get_or_init(|| self.caller.begin_work());
        }
    }

    /// A gRPC message is charged in full at its header, so it is refused before it is read.
    fn charge_data(&mut self, data: &[u8]) -> Result<(), Status> {
        self.received_bytes += data.len();
        let mut window_bytes = 0;
        match self.framing {
            Framing::Http => {
                // The last chunk is parsed at once.
                let min_bytes = if self.inner.is_end_stream() {
                    0
                } else {
                    MIN_CHUNK_BYTES
                };
                self.buffer_bytes += BUFFER_GROWTH_FACTOR * data.len().max(min_bytes);
                let charged_bytes = self.buffer_bytes.saturating_sub(INCLUDED_BYTES);
                return self
                    .permit
                    .resize(charged_bytes.max(self.permit.unit_count()));
            }
            Framing::Grpc(method) => {
                let has_completed = self.parser.parse_bytes(data);
                method.check_request_size(self.parser.max_message_bytes)?;
                self.buffer_bytes = method.memory_factor * self.parser.max_message_bytes;
                if method.has_request_stream {
                    self.deadline.take_if(|_| has_completed);
                    // The handler may stop reading now, and the client then fills the HTTP/2 window.
                    window_bytes = self.received_bytes.min(STREAM_WINDOW_BYTES as usize);
                }
            }
        }
        (self.permit).resize((self.buffer_bytes + window_bytes).saturating_sub(INCLUDED_BYTES))
    }

    /// Completes if the client has not sent what it owes in time.
    fn poll_deadline(&mut self, context: &mut Context<'_>) -> Poll<Status> {
        if self.framing.is_stream() && self.parser.is_at_boundary() {
            self.permit.shrink_to(self.buffer_bytes);
            return Poll::Pending;
        }
        let (timeout, timer) = self.deadline.get_or_insert_with(|| {
            let transfer_s = self.parser.remaining_bytes / MIN_BYTES_PER_S;
            let timeout = RECEIVE_TIMEOUT + Duration::from_secs(transfer_s as u64);
            (timeout, Box::pin(sleep(timeout)))
        });
        ready!(timer.as_mut().poll(context));
        Poll::Ready(Status::deadline_exceeded(format!(
            "the request was not received completely within {timeout:?}"
        )))
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let refusal = match Pin::new(&mut self.inner).poll_frame(context) {
            Poll::Pending => ready!(self.poll_deadline(context)),
            Poll::Ready(Some(Ok(frame))) => {
                match frame
                    .data_ref()
                    .map_or(Ok(()), |data| self.charge_data(data))
                {
                    Ok(()) => return Poll::Ready(Some(Ok(frame))),
                    Err(refusal) => refusal,
                }
            }
            Poll::Ready(Some(Err(error))) => {
                return Poll::Ready(Some(Err(Status::from_error(error.into()))));
            }
            Poll::Ready(None) => {
                self.report_completion();
                return Poll::Ready(None);
            }
        };
        if let Some(outcome) = self.outcome.upgrade() {
            outcome.refusal.get_or_init(|| refusal.clone());
        }
        Poll::Ready(Some(Err(refusal)))
    }
}

impl Drop for RequestBody {
    /// A handler that is still running keeps the decoded message.
    fn drop(&mut self) {
        if self.framing == Framing::Http {
            let decoded_bytes = BUFFER_GROWTH_FACTOR * self.received_bytes;
            (self.permit).shrink_to(decoded_bytes.saturating_sub(INCLUDED_BYTES));
        }
        if self.permit.unit_count() == 0 {
            return;
        }
        if let (Some(outcome), Ok(empty)) = (self.outcome.upgrade(), self.caller.reserve_bytes(0)) {
            (outcome.permit).get_or_init(|| std::mem::replace(&mut self.permit, empty));
        }
    }
}
