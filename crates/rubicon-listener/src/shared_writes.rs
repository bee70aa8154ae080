//! Lets the JSON results of one HTTP/2 connection share a write (`journal/decisions/api/single-payments.md`).
//!
//! h2 copies a `DATA` frame into its fixed write buffer if it is below a threshold, and gives a larger one a
//! write of its own. It selects that threshold before its first write: 256 bytes if the stream has vectored
//! writes, and otherwise 1 KiB. A payment's result has over 256 bytes.

use std::{
    io::{IoSlice, Result},
    pin::Pin,
    task::{Context, Poll},
};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// A stream that reports vectored writes only after its first write, so that large frames still use them.
pub(crate) struct SharedWrites<S> {
    inner: S,
    has_written: bool,
}

impl<S> SharedWrites<S> {
    pub fn new(inner: S) -> Self {
        let has_written = false;
        Self { inner, has_written }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for SharedWrites<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<Result<()>> {
        Pin::new(&mut self.inner).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for SharedWrites<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<Result<usize>> {
        self.has_written = true;
        Pin::new(&mut self.inner).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<Result<usize>> {
        Pin::new(&mut self.inner).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.has_written && self.inner.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::{net::Ipv4Addr, sync::Arc, time::Duration};

    use axum::response::IntoResponse;
    use futures::FutureExt;
    use tokio::io::AsyncWriteExt;

    use super::*;
    use crate::{
        Handler, PortConfig, acceptor::Port, caller::Connection, connection::ConnectionService,
    };

    const BODY_BYTE: u8 = 0xee;

    /// Records how many bytes of response bodies each write has.
    struct WriteRecorder(std::sync::mpsc::Sender<usize>);

    impl AsyncWrite for WriteRecorder {
        fn poll_write(
            self: Pin<&mut Self>,
            context: &mut Context<'_>,
            bytes: &[u8],
        ) -> Poll<Result<usize>> {
            self.poll_write_vectored(context, &[IoSlice::new(bytes)])
        }

        fn poll_write_vectored(
            self: Pin<&mut Self>,
            _: &mut Context<'_>,
            slices: &[IoSlice<'_>],
        ) -> Poll<Result<usize>> {
            let bytes = Vec::from_iter(slices.iter().flat_map(|slice| slice.iter().copied()));
            // A compressed header can have a single such byte.
            let runs = bytes.split(|byte| *byte != BODY_BYTE).map(<[u8]>::len);
            self.0
                .send(runs.filter(|length| *length > 8).sum())
                .unwrap();
            Poll::Ready(Ok(bytes.len()))
        }

        fn is_write_vectored(&self) -> bool {
            true
        }

        fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<Result<()>> {
            Poll::Ready(Ok(()))
        }

        fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<Result<()>> {
            Poll::Ready(Ok(()))
        }
    }

    /// Answers three concurrent requests with `body_bytes` each. Returns the body bytes of each write.
    async fn record_writes(body_bytes: usize) -> Vec<usize> {
        const PREFACE_AND_SETTINGS: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
        let (mut client, reader) = tokio::io::duplex(1024);
        client.write_all(PREFACE_AND_SETTINGS).await.unwrap();
        for stream_id in [1, 3, 5] {
            let get_root_frame = [0, 0, 3, 1, 5, 0, 0, 0, stream_id, 0x82, 0x86, 0x84];
            client.write_all(&get_root_frame).await.unwrap();
        }
        let port = Port::new(PortConfig {
            small_paths: &["/"],
            ..PortConfig::default()
        });
        let handler: Handler = Arc::new(move |_| {
            std::future::ready(vec![BODY_BYTE; body_bytes].into_response()).boxed()
        });
        let service =
            ConnectionService::new(Connection::new(port, Ipv4Addr::LOCALHOST.into()), handler)
                .unwrap();
        let (sender, writes) = std::sync::mpsc::channel();
        let serve = service.serve_requests(tokio::io::join(reader, WriteRecorder(sender)));
        (tokio::time::timeout(Duration::from_secs(1), serve).await).unwrap_err();
        writes.try_iter().filter(|count| *count > 0).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn small_responses_share_a_write_and_large_ones_take_one_each() {
        assert_eq!(record_writes(400).await, [1200]);
        assert_eq!(record_writes(8000).await, [8000; 3]);
    }
}
