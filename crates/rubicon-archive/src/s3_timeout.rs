//! Fails an S3 request that gets no response, after a timeout that depends on its size, or whose response stalls.

use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use object_store::client::{
    HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};

const BASE_TIMEOUT: Duration = Duration::from_secs(10);
/// A link of 4 MiB/s, shared by an archiver's 16 concurrent writes.
const MIN_UPLOAD_BYTES_PER_S: u64 = 256 << 10;

pub(crate) fn add_response_timeout(client: HttpClient) -> HttpClient {
    HttpClient::new(TimeoutService(client))
}

#[derive(Debug)]
struct TimeoutService(HttpClient);

#[async_trait]
impl HttpService for TimeoutService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let upload_s = request.body().content_length() as u64 / MIN_UPLOAD_BYTES_PER_S;
        let timeout = BASE_TIMEOUT + Duration::from_secs(upload_s);
        let response = run_with_timeout(timeout, self.0.execute(request)).await??;
        // The client's own read timeout would also limit an upload, so the body is collected here.
        let (parts, body) = response.into_parts();
        let (mut chunks, mut bytes) = (body.bytes_stream(), Vec::new());
        while let Some(chunk) = run_with_timeout(BASE_TIMEOUT, chunks.next()).await? {
            bytes.extend_from_slice(&chunk?);
        }
        Ok(HttpResponse::from_parts(parts, bytes.into()))
    }
}

async fn run_with_timeout<T>(
    timeout: Duration,
    future: impl Future<Output = T>,
) -> Result<T, HttpError> {
    tokio::time::timeout(timeout, future).await.map_err(|_| {
        // `object_store` does not retry this kind, so the caller reports the failure at once.
        let reason = format!("no response within {timeout:?}");
        HttpError::new_boxed(HttpErrorKind::Unknown, reason.into())
    })
}
