//! Charges a response to the byte budget until it has been written to the socket.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use rubicon_api::response_budget::{self, ResponseBudget};
use tonic::Status;

use crate::{
    Caller, Permit,
    large_answer::{COPY_COUNT, LargeAnswer, MIN_LARGE_BYTES},
    shares::Priority,
};

/// What a queued chunk occupies besides its data.
const CHUNK_OVERHEAD_BYTES: usize = 512;
/// The size up to which the request's fixed charge covers a response's first chunk.
const INCLUDED_BYTES: usize = 1 << 10;

/// Charges `data_bytes` of an unsent response to `large_answer` if they are large, and otherwise to `caller`.
pub(crate) fn charge_response(
    caller: &Caller,
    large_answer: Option<&dyn ResponseBudget>,
    mut data_bytes: usize,
) -> Result<Permit, Status> {
    let budget = &caller.connection.port.bytes;
    if let Some(answer) = large_answer
        && data_bytes >= MIN_LARGE_BYTES
    {
        answer.charge_message(data_bytes)?;
        data_bytes = 0;
    }
    // A chunk of any size must fit, beside its predecessors that are being written.
    let byte_count =
        (COPY_COUNT * data_bytes + CHUNK_OVERHEAD_BYTES).min(budget.capacity().per_connection / 4);
    budget.acquire_units(caller, byte_count, Priority::Required)
}

struct ChargedBytes {
    bytes: Bytes,
    _permit: Arc<Permit>,
    /// The last chunk outlives its body.
    _large_answer: Option<Arc<LargeAnswer>>,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub(crate) struct ResponseBody {
    pub inner: axum::body::Body,
    pub caller: Caller,
    pub large_answer: Option<Arc<LargeAnswer>>,
    /// The fixed charge of the request.
    pub permit: Arc<Permit>,
    pub has_sent_chunk: bool,
}

impl ResponseBody {
    fn charge_frame(&mut self, frame: Frame<Bytes>) -> Result<Frame<Bytes>, axum::Error> {
        let Some(data_bytes) = frame.data_ref().map(Bytes::len) else {
            return Ok(frame);
        };
        let is_first = !std::mem::replace(&mut self.has_sent_chunk, true);
        let large_answer = self.large_answer.as_deref().map(|answer| answer as _);
        let _permit = match is_first && data_bytes <= INCLUDED_BYTES {
            true => self.permit.clone(),
            false => (charge_response(&self.caller, large_answer, data_bytes).map(Arc::new))
                .map_err(axum::Error::new)?,
        };
        Ok(frame.map_data(|bytes| {
            Bytes::from_owner(ChargedBytes {
                bytes,
                _permit,
                _large_answer: self.large_answer.clone(),
            })
        }))
    }
}

impl Body for ResponseBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let budget = self.large_answer.clone().map(|answer| answer as _);
        let poll_inner = || Pin::new(&mut self.inner).poll_frame(context);
        let frame = std::task::ready!(response_budget::call_with_budget(budget, poll_inner));
        Poll::Ready(frame.map(|frame| self.charge_frame(frame?)))
    }

    fn is_end_stream(&self) -> bool {
        self.inner.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.inner.size_hint()
    }
}
