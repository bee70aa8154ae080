//! The API's certificate.

use std::{path::PathBuf, sync::Arc};

use parking_lot::Mutex;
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

/// The certificate that a port presents to new connections.
pub struct Certificate {
    config: TlsConfig,
    loaded: Mutex<LoadedCertificate>,
}

struct LoadedCertificate {
    acceptor: TlsAcceptor,
    expires_at_s: i64,
}

impl Certificate {
    pub(crate) fn load(config: TlsConfig) -> Result<Arc<Self>, TlsError> {
        let loaded = config.read_files()?.into();
        Ok(Arc::new(Self { config, loaded }))
    }

    /// Reads the files again. After an error, the previous certificate stays in use.
    pub fn reload_files(&self) -> Result<(), TlsError> {
        *self.loaded.lock() = self.config.read_files()?;
        Ok(())
    }

    /// The leaf certificate's expiry, in Unix seconds.
    pub fn expires_at_s(&self) -> i64 {
        self.loaded.lock().expires_at_s
    }

    pub(crate) fn get_acceptor(&self) -> TlsAcceptor {
        self.loaded.lock().acceptor.clone()
    }
}

impl TlsConfig {
    fn read_files(&self) -> Result<LoadedCertificate, TlsError> {
        let describe = |key: &str, path: &PathBuf, error: &dyn std::fmt::Display| {
            TlsError(format!("tls.{key} {}: {error}", path.display()))
        };
        let certificates: Vec<_> = CertificateDer::pem_file_iter(&self.certificate_file)
            .and_then(Iterator::collect)
            .map_err(|error| describe("certificate_file", &self.certificate_file, &error))?;
        let leaf = certificates.first().map_or(&[][..], |leaf| leaf);
        let expires_at_s = x509_parser::parse_x509_certificate(leaf)
            .map(|(_, leaf)| leaf.validity().not_after.timestamp())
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
        Ok(LoadedCertificate {
            acceptor: Arc::new(config).into(),
            expires_at_s,
        })
    }
}
