//! The gateway's settings.

use std::{num::NonZeroU32, path::PathBuf, sync::Arc};

use serde::{Deserialize, Serialize};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};

use crate::GatewayError;

/// TLS and limits. Every key is optional.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewayConfig {
    /// Open connections. Further ones wait in the listen queue.
    pub max_connections: u32,
    /// Requests per second from one IP address, with a burst of one second. A stream is one request.
    pub max_requests_per_s: NonZeroU32,
    /// Requests that are waiting for their response.
    pub max_concurrent_requests: u32,
    /// Open `Submit` streams.
    pub max_submit_streams: u32,
    /// The unanswered payments of one `Submit` stream. The gateway then stops reading it.
    pub max_unanswered_bytes: NonZeroU32,
    /// Open account and routing subscriptions.
    pub max_subscriptions: u32,
    /// Open block exports, each of which buffers a few blocks.
    pub max_exports: u32,
    /// How long a single submission waits before it returns the payment's current status.
    pub submit_timeout_ms: u64,
    /// Serve HTTPS instead of HTTP.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tls: Option<TlsConfig>,
}

impl Default for GatewayConfig {
    fn default() -> Self {
        Self {
            max_connections: 10_000,
            max_requests_per_s: const { NonZeroU32::new(50_000).unwrap() },
            max_concurrent_requests: 50_000,
            max_submit_streams: 128,
            max_unanswered_bytes: const { NonZeroU32::new(64 << 20).unwrap() },
            max_subscriptions: 1024,
            max_exports: 256,
            submit_timeout_ms: 20_000,
            tls: None,
        }
    }
}

/// The PEM files of the API's certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// The certificate chain, leaf first.
    pub certificate_file: PathBuf,
    /// The private key.
    pub key_file: PathBuf,
}

impl TlsConfig {
    pub(crate) fn load(&self) -> Result<TlsAcceptor, GatewayError> {
        let describe = |key: &str, path: &PathBuf, error: &dyn std::fmt::Display| {
            GatewayError::Tls(format!("tls.{key} {}: {error}", path.display()))
        };
        let certificates = CertificateDer::pem_file_iter(&self.certificate_file)
            .and_then(Iterator::collect)
            .map_err(|error| describe("certificate_file", &self.certificate_file, &error))?;
        let key = PrivateKeyDer::from_pem_file(&self.key_file)
            .map_err(|error| describe("key_file", &self.key_file, &error))?;
        let mut config =
            ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
                .with_safe_default_protocol_versions()
                .and_then(|builder| {
                    builder
                        .with_no_client_auth()
                        .with_single_cert(certificates, key)
                })
                .map_err(|error| describe("certificate_file", &self.certificate_file, &error))?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(TlsAcceptor::from(Arc::new(config)))
    }
}
