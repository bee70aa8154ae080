//! Connections to one API server.

use std::{sync::OnceLock, time::Duration};

use hyper_util::client::legacy::connect::{HttpConnector, dns::Name};
use rubicon_runtime::name_cache::resolve_host;
use tonic::{
    Code, Status,
    service::interceptor::InterceptedService,
    transport::{ClientTlsConfig, Endpoint},
};

use crate::{
    ClientError,
    proto::{MAX_RESPONSE_BYTES, rubicon_client::RubiconClient},
};
use rubicon_api::{
    credential::{BearerToken, CredentialInterceptor},
    response_budget::MeteredChannel,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Neither [`CONNECT_TIMEOUT`] nor the HTTP/2 keepalive covers the TLS handshake.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(2);
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(8);
pub(crate) const STREAM_WINDOW_BYTES: u32 = 8 << 20;
/// A connection has at most 4,096 calls, whose windows must fit into its own.
pub(crate) const SUBSCRIPTION_WINDOW_BYTES: u32 = CONNECTION_WINDOW_BYTES / 4096;
/// Far above the stream window, so that an unread stream cannot stall its neighbours.
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;
const MAX_FRAME_BYTES: u32 = 1 << 20;

pub(crate) type Stub = RubiconClient<InterceptedService<MeteredChannel, CredentialInterceptor>>;

/// An API server. Connections are opened on first use and reopened after a failure.
#[derive(Debug)]
pub(crate) struct Server {
    pub url: String,
    endpoint: Endpoint,
    credential: CredentialInterceptor,
    call_stub: OnceLock<Stub>,
    stream_stub: OnceLock<Stub>,
    subscription_stub: OnceLock<Stub>,
}

impl Server {
    /// A server for calls that need no read token.
    pub fn new(url: &str) -> Result<Self, ClientError> {
        Self::with_token(url, None)
    }

    pub fn with_token(url: &str, token: Option<BearerToken>) -> Result<Self, ClientError> {
        let describe = |reason: &dyn std::fmt::Display| {
            ClientError::new(
                Code::InvalidArgument,
                format!("invalid API URL {url:?}: {reason}"),
            )
        };
        let endpoint = Endpoint::from_shared(url.to_owned()).map_err(|error| describe(&error))?;
        // The connector would silently use the scheme's default port instead.
        let uri = endpoint.uri();
        if uri.port().is_none()
            && uri
                .authority()
                .zip(uri.host())
                .is_some_and(|(authority, host)| !authority.as_str().ends_with(host))
        {
            return Err(describe(&"expected a port from 0 to 65535"));
        }
        // Calls would go to the host's root, where another chain may be served.
        if uri.scheme().is_some() && (uri.path() != "/" || uri.query().is_some()) {
            return Err(describe(
                &"expected no path or query; give each chain its own host or port",
            ));
        }
        let endpoint = match uri.scheme_str() {
            Some("http") => endpoint,
            Some("https") => endpoint
                .tls_config(
                    ClientTlsConfig::new()
                        .with_native_roots()
                        .timeout(HANDSHAKE_TIMEOUT),
                )
                .map_err(|error| describe(&error))?,
            _ => return Err(describe(&"expected the scheme http:// or https://")),
        };
        Ok(Self {
            url: url.to_owned(),
            endpoint: endpoint
                .http2_keep_alive_interval(KEEP_ALIVE_INTERVAL)
                .keep_alive_timeout(KEEP_ALIVE_TIMEOUT)
                .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
                .max_frame_size(MAX_FRAME_BYTES),
            credential: CredentialInterceptor::new(url, token),
            call_stub: OnceLock::new(),
            stream_stub: OnceLock::new(),
            subscription_stub: OnceLock::new(),
        })
    }

    /// The shared connection for small calls, which must not queue behind bulk data.
    pub fn get_call_stub(&self) -> Stub {
        self.call_stub.get_or_init(|| self.open_stub()).clone()
    }

    /// The shared connection for single payments, whose calls stay open, and for single blocks.
    pub fn get_stream_stub(&self) -> Stub {
        self.stream_stub.get_or_init(|| self.open_stub()).clone()
    }

    /// The shared connection for account subscriptions.
    pub fn get_subscription_stub(&self) -> Stub {
        let open_stub = || self.open_stub_with_window(SUBSCRIPTION_WINDOW_BYTES);
        self.subscription_stub.get_or_init(open_stub).clone()
    }

    /// A new connection.
    pub fn open_stub(&self) -> Stub {
        self.open_stub_with_window(STREAM_WINDOW_BYTES)
    }

    /// A new connection, on which each call buffers at most `window_bytes` of unread responses.
    pub fn open_stub_with_window(&self, window_bytes: u32) -> Stub {
        let endpoint = (self.endpoint.clone()).initial_stream_window_size(window_bytes);
        let resolve_name =
            |name: Name| async move { resolve_host(name.as_str(), 0).await.map(Vec::into_iter) };
        let mut connector = HttpConnector::new_with_resolver(tower::service_fn(resolve_name));
        // The endpoint adds TLS.
        connector.enforce_http(false);
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        RubiconClient::with_interceptor(
            MeteredChannel(endpoint.connect_with_connector_lazy(connector)),
            self.credential.clone(),
        )
        .max_decoding_message_size(MAX_RESPONSE_BYTES)
    }
}

/// The HTTP/2 error that caused `status`, if the local transport made it.
pub(crate) fn find_http2_error(status: &Status) -> Option<&h2::Error> {
    std::iter::successors(std::error::Error::source(status), |error| error.source())
        .find_map(|error| error.downcast_ref())
}

/// Whether the server's bytes were no HTTP/2, as those of an HTTP/1 proxy are.
pub(crate) fn is_protocol_error(status: &Status) -> bool {
    find_http2_error(status).is_some_and(|error| error.is_go_away() && error.is_library())
}

/// Exponential delays between attempts, short enough to notice a restarted server at once.
#[derive(Debug, Default)]
pub(crate) struct Backoff {
    failure_count: u32,
}

impl Backoff {
    const MAX_DELAY_MS: u64 = 100;

    pub async fn wait(&mut self) {
        let delay_ms = (1 << self.failure_count.min(7)).min(Self::MAX_DELAY_MS);
        self.failure_count = self.failure_count.saturating_add(1);
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn shared_connection_is_reopened_after_an_unanswered_tls_handshake() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server = Server::new(&format!("https://{}", listener.local_addr().unwrap())).unwrap();
        tokio::spawn(async move {
            for _ in 0..2 {
                let request = crate::proto::GetChainInfoRequest {};
                let _ = server.get_call_stub().get_chain_info(request).await;
            }
        });
        let _silent_connection = listener.accept().await.unwrap();
        let second_connection = tokio::time::timeout(Duration::from_secs(30), listener.accept());
        second_connection.await.unwrap().unwrap();
    }

    #[test]
    fn invalid_urls_are_refused_before_connecting() {
        for url in [
            "127.0.0.1:7700",
            "http://127.0.0.1:7700x",
            "http://[::1]:99999",
            "http://127.0.0.1:7700/sandbox",
            "http://127.0.0.1:7700/?chain=sandbox",
            "",
        ] {
            assert_eq!(
                Server::new(url).unwrap_err().code,
                Code::InvalidArgument,
                "{url}"
            );
        }
        for url in ["http://127.0.0.1:7700/", "http://[::1]", "http://gateway"] {
            assert!(Server::new(url).is_ok(), "{url}");
        }
    }
}
