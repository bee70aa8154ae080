//! Where an archive is stored.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use object_store::{
    ClientOptions, CredentialProvider, ObjectStore, RetryConfig,
    aws::{AmazonS3Builder, AwsCredential},
    client::{DnsFuture, DnsResolver},
    local::LocalFileSystem,
};
use parking_lot::Mutex;
use rubicon_runtime::name_cache::resolve_host;
use serde::{Deserialize, Serialize};

use crate::{ArchiveError, Result, s3_listing::ListingCheckConnector};

/// Callers retry without limit and report each failure, so the client gives up early.
const MAX_RETRY_COUNT: usize = 2;
/// Includes the response's body. Allows for a snapshot of 1 GiB at 4 MiB/s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(256);

/// The client's own lookups count toward its connect timeout, which one silent name server uses up.
#[derive(Debug)]
struct CachingResolver;

impl DnsResolver for CachingResolver {
    fn resolve(&self, host: &str) -> DnsFuture {
        let host = host.to_owned();
        Box::pin(async move {
            let addresses = resolve_host(&host, 0).await?;
            Ok(addresses.iter().map(|address| address.ip()).collect())
        })
    }
}

/// The `[archive]` table of a configuration file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum ArchiveConfig {
    /// A directory, which is created if it is missing.
    Directory(PathBuf),
    /// An S3-compatible bucket.
    S3(S3Config),
}

/// An existing bucket. No setting comes from `AWS_*` variables or an instance metadata service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct S3Config {
    /// The server's URL, without the bucket.
    pub endpoint: String,
    /// The region that requests are signed for.
    pub region: String,
    /// The bucket's name.
    pub bucket: String,
    /// A TOML file with `access_key_id`, `secret_access_key` and optionally `session_token`.
    pub credentials_file: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Credentials {
    access_key_id: String,
    secret_access_key: String,
    session_token: Option<String>,
}

impl ArchiveConfig {
    /// The directory or the credentials file.
    pub fn get_path_mut(&mut self) -> &mut PathBuf {
        match self {
            Self::Directory(directory) => directory,
            Self::S3(config) => &mut config.credentials_file,
        }
    }

    pub(crate) fn create_store(&self) -> Result<Arc<dyn ObjectStore>> {
        match self {
            Self::Directory(directory) => {
                fs::create_dir_all(directory)
                    .map_err(|error| describe_io_error(directory, &error))?;
                Ok(Arc::new(
                    LocalFileSystem::new_with_prefix(directory)?.with_fsync(true),
                ))
            }
            Self::S3(config) => config.create_store(),
        }
    }
}

impl S3Config {
    fn create_store(&self) -> Result<Arc<dyn ObjectStore>> {
        let endpoint = &self.endpoint;
        let is_plain_http = endpoint.starts_with("http://");
        if !is_plain_http && !endpoint.starts_with("https://") {
            let name = format!("endpoint {endpoint:?}");
            return Err(ArchiveError::new_invalid(
                name,
                "expected an http or https URL",
            ));
        }
        let options = ClientOptions::new()
            .with_allow_http(is_plain_http)
            .with_dns_resolver(Arc::new(CachingResolver))
            .with_timeout(REQUEST_TIMEOUT);
        // Without a provider, the builder would fall back to the instance metadata service.
        let provider = CredentialFile {
            last_credential: Mutex::new(Arc::new(self.read_credential()?)),
            config: self.clone(),
        };
        let builder = AmazonS3Builder::new()
            .with_credentials(Arc::new(provider))
            .with_endpoint(endpoint)
            .with_http_connector(ListingCheckConnector)
            .with_region(&self.region)
            .with_bucket_name(&self.bucket)
            .with_client_options(options)
            .with_retry(RetryConfig {
                max_retries: MAX_RETRY_COUNT,
                ..RetryConfig::default()
            });
        Ok(Arc::new(builder.build()?))
    }

    fn read_credential(&self) -> Result<AwsCredential> {
        let path = &self.credentials_file;
        let text = fs::read_to_string(path).map_err(|error| describe_io_error(path, &error))?;
        // The parser's own message would quote the secret.
        let credentials: Credentials = toml::from_str(&text).map_err(|_| {
            ArchiveError::new_invalid(
                path.display(),
                "expected the TOML strings access_key_id and secret_access_key, and optionally session_token",
            )
        })?;
        Ok(AwsCredential {
            key_id: credentials.access_key_id,
            secret_key: credentials.secret_access_key,
            token: credentials.session_token,
        })
    }
}

/// Reads the file for each request, because a session token expires.
#[derive(Debug)]
struct CredentialFile {
    config: S3Config,
    /// Used while the file is unreadable, as during its replacement.
    last_credential: Mutex<Arc<AwsCredential>>,
}

#[async_trait]
impl CredentialProvider for CredentialFile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        match self.config.read_credential() {
            Ok(credential) => *self.last_credential.lock() = Arc::new(credential),
            Err(error) => error.report_failure(),
        }
        Ok(Arc::clone(&self.last_credential.lock()))
    }
}

fn describe_io_error(path: &Path, error: &std::io::Error) -> ArchiveError {
    ArchiveError::Unavailable(format!("{}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credentials_may_have_a_session_token() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(
            &file,
            "access_key_id = 'a'\nsecret_access_key = 'b'\nsession_token = 'c'",
        )
        .unwrap();
        let config = S3Config {
            endpoint: String::new(),
            region: String::new(),
            bucket: String::new(),
            credentials_file: file.path().into(),
        };
        assert_eq!(config.read_credential().unwrap().token.unwrap(), "c");
    }
}
