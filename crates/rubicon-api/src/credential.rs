//! How a process of the topology identifies itself to API servers, which reserve capacity for it.
//!
//! The credential is the process's public key and its signature over the chain id and the server's
//! URL, so one server cannot present it to another. It contains no time, so it survives clock steps.

use std::{str::FromStr, sync::OnceLock};

use rubicon_types::{Hash, PublicKey, SecretKey, Signature, decode, encode};
use tonic::{Request, Status, metadata::AsciiMetadataValue, service::Interceptor};

use crate::{ClientError, Code};

/// The request header that carries a credential.
pub const CREDENTIAL_HEADER: &str = "rubicon-credential";
const NAMESPACE: &[u8] = b"rubicon/api-credential";

static PROCESS_KEY: OnceLock<(Hash, SecretKey)> = OnceLock::new();

/// Makes every SDK client that this process creates afterwards send a credential of
/// `key`. Only the first call has an effect.
pub fn set_process_key(chain_id: Hash, key: SecretKey) {
    PROCESS_KEY.get_or_init(|| (chain_id, key));
}

/// Returns the credential of `key` for the server whose topology entry has `api_url`.
pub fn create_credential(chain_id: &Hash, api_url: &str, key: &SecretKey) -> String {
    let signature = key.sign(NAMESPACE, &encode(&(chain_id, api_url)));
    hex::encode(encode(&(key.public_key(), signature)))
}

/// Returns the key that signed `credential` for the server at `api_url`, if it is valid.
pub fn verify_credential(chain_id: &Hash, api_url: &str, credential: &[u8]) -> Option<PublicKey> {
    let (key, signature): (PublicKey, Signature) = decode(&hex::decode(credential).ok()?).ok()?;
    key.verify(NAMESPACE, &encode(&(chain_id, api_url)), &signature)
        .then_some(key)
}

/// The `authorization` header of a read token. `Debug` does not show it.
#[derive(Clone, Debug)]
pub struct BearerToken(AsciiMetadataValue);

impl FromStr for BearerToken {
    type Err = ClientError;

    fn from_str(token: &str) -> Result<Self, ClientError> {
        let mut value: AsciiMetadataValue =
            (format!("Bearer {}", token.trim()).parse()).map_err(|_| {
                ClientError::new(
                    Code::InvalidArgument,
                    "the read token has a control character",
                )
            })?;
        value.set_sensitive(true);
        Ok(Self(value))
    }
}

/// Adds this process's credential and a read token, where they exist, to each request to one server.
#[derive(Clone, Debug)]
pub struct CredentialInterceptor {
    credential: Option<AsciiMetadataValue>,
    token: Option<BearerToken>,
}

impl CredentialInterceptor {
    /// Creates the interceptor of one server.
    pub fn new(api_url: &str, token: Option<BearerToken>) -> Self {
        let credential = PROCESS_KEY.get().map(|(chain_id, key)| {
            let credential = create_credential(chain_id, api_url, key);
            credential.parse().expect("hexadecimal digits are ASCII")
        });
        Self { credential, token }
    }
}

impl Interceptor for CredentialInterceptor {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        if let Some(credential) = self.credential.clone() {
            request.metadata_mut().insert(CREDENTIAL_HEADER, credential);
        }
        if let Some(BearerToken(value)) = self.token.clone() {
            request.metadata_mut().insert("authorization", value);
        }
        Ok(request)
    }
}
