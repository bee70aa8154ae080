//! Charges a response to the byte budget until it has been written to the socket.

use std::{
    pin::Pin,
    task::{Context, Poll},
};

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};

use crate::{Caller, Permit, shares::Priority};

/// A stream has the source of a chunk and its successor in memory too.
const COPY_COUNT: usize = 3;
/// What a queued chunk occupies besides its data.
const CHUNK_OVERHEAD_BYTES: usize = 512;

struct ChargedBytes {
    bytes: Bytes,
    _permit: Permit,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub(crate) struct ResponseBody {
    pub inner: axum::body::Body,
    pub caller: Caller,
    /// The fixed charge of the request.
    pub _permit: Permit,
}

impl ResponseBody {
    fn charge_frame(&self, frame: Frame<Bytes>) -> Result<Frame<Bytes>, axum::Error> {
        let budget = &self.caller.connection.port.bytes;
        let data_bytes = frame.data_ref().map_or(0, Bytes::len);
        // A chunk of any size must fit, beside its predecessors that are being written.
        let byte_count = (COPY_COUNT * data_bytes + CHUNK_OVERHEAD_BYTES)
            .min(budget.capacity().per_connection / 4);
        let permit = budget.acquire_units(&self.caller, byte_count, Priority::Required);
        let _permit = permit.map_err(axum::Error::new)?;
        Ok(frame.map_data(|bytes| Bytes::from_owner(ChargedBytes { bytes, _permit })))
    }
}

impl Body for ResponseBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = std::task::ready!(Pin::new(&mut self.inner).poll_frame(context));
        Poll::Ready(frame.map(|frame| self.charge_frame(frame?)))
    }

    fn is_end_stream(&self) -> bool {
        self.inner.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.inner.size_hint()
    }
}
