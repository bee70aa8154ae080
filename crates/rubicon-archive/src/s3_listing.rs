//! Rejects a successful response to an S3 list request whose body is no listing.
//!
//! `object_store` ignores the root element, so it parses a proxy's HTML page as an empty directory.

use async_trait::async_trait;
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpService, ReqwestConnector,
    },
};
use quick_xml::events::Event;

use crate::s3_timeout::add_response_timeout;

const ROOT_ELEMENT: &str = "ListBucketResult";

#[derive(Debug)]
pub(crate) struct ListingCheckConnector;

impl HttpConnector for ListingCheckConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(ListingCheckService(add_response_timeout(
            client,
        ))))
    }
}

#[derive(Debug)]
struct ListingCheckService(HttpClient);

#[async_trait]
impl HttpService for ListingCheckService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let query = request.uri().query().unwrap_or_default();
        let is_list_request = query.split('&').any(|pair| pair.starts_with("list-type="));
        let response = self.0.execute(request).await?;
        if !is_list_request || !response.status().is_success() {
            return Ok(response);
        }
        let (parts, body) = response.into_parts();
        let bytes = body.bytes().await?;
        if !is_listing(&bytes) {
            let reason = format!(
                "the response has status {}, but its root element is not {ROOT_ELEMENT}",
                parts.status
            );
            return Err(HttpError::new_boxed(HttpErrorKind::Decode, reason.into()));
        }
        Ok(HttpResponse::from_parts(parts, bytes.into()))
    }
}

fn is_listing(body: &[u8]) -> bool {
    let mut reader = quick_xml::Reader::from_reader(body);
    loop {
        match reader.read_event() {
            Ok(Event::Start(root) | Event::Empty(root)) => {
                return root.local_name().into_inner() == ROOT_ELEMENT;
            }
            Ok(Event::Eof) | Err(_) => return false,
            Ok(_) => {}
        }
    }
}
