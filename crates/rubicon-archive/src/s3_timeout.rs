//! Fails an S3 request that gets no response, after a timeout that depends on its size.

use std::time::Duration;

use async_trait::async_trait;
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
        let response = tokio::time::timeout(timeout, self.0.execute(request)).await;
        response.unwrap_or_else(|_| {
            // `object_store` does not retry this kind, so the caller reports the failure at once.
            let reason = format!("no response within {timeout:?}");
            Err(HttpError::new_boxed(HttpErrorKind::Unknown, reason.into()))
        })
    }
}
