//! The API's certificate.

use std::{path::PathBuf, sync::Arc};

use serde::{Deserialize, Serialize};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};

/// A TLS file is unreadable or invalid.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct TlsError(String);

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
    pub(crate) fn load(&self) -> Result<TlsAcceptor, TlsError> {
        let describe = |key: &str, path: &PathBuf, error: &dyn std::fmt::Display| {
            TlsError(format!("tls.{key} {}: {error}", path.display()))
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
