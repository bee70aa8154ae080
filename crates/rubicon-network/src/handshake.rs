//! Mutual authentication with commonware's signed key exchange (SAKE).
//!
//! The dialer first sends a [`Hello`] in clear. The exchange's transcript covers it and the chain
//! id, and yields one AES-256-GCM key per direction.

use std::io;
use std::ops::Range;

use aws_lc_rs::aead::{AES_256_GCM, LessSafeKey, UnboundKey};
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Copying, DecodeExt, Encode, FixedSize};
use commonware_cryptography::handshake::sake;
use commonware_cryptography::transcript::Transcript;
use commonware_cryptography_curve25519::signing::{SigningKey, VerifyingKey};
use rand::Rng;
use rubicon_types::{Hash, NodeId, PublicKey};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::transport::create_invalid_data_error;
use crate::{Identity, Lane};

/// Covers the handshake, record and frame formats, and every channel's messages.
const PROTOCOL_VERSION: u16 = 2;
const HELLO_BYTES: usize = 5;
/// The final confirmation proves freshness, so connecting does not depend on clocks.
const ACCEPTED_TIMESTAMPS: Range<u64> = 0..1;
const DIALER_KEY_LABEL: &[u8] = b"dialer_key";
const LISTENER_KEY_LABEL: &[u8] = b"listener_key";

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Hello {
    version: u16,
    pub(crate) dialer: NodeId,
    pub(crate) lane: Lane,
}

pub(crate) struct SessionKeys {
    pub(crate) send_key: LessSafeKey,
    pub(crate) receive_key: LessSafeKey,
}

pub(crate) struct Authenticator {
    chain_id: Hash,
    local_id: NodeId,
    signing_key: SigningKey,
    public_keys: Vec<PublicKey>,
}

impl Authenticator {
    pub(crate) fn new(identity: &Identity, public_keys: Vec<PublicKey>) -> io::Result<Self> {
        let (local_id, public_key) = (identity.local_id, identity.secret_key.public_key());
        if public_keys.get(local_id.index()) != Some(&public_key) {
            let message = format!("the secret key does not match node {local_id} of the topology");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        Ok(Self {
            chain_id: identity.chain_id,
            local_id,
            signing_key: decode_value(&identity.secret_key.to_seed())?,
            public_keys,
        })
    }

    pub(crate) async fn authenticate_as_dialer(
        &self,
        socket: &mut TcpStream,
        peer: NodeId,
        lane: Lane,
    ) -> io::Result<SessionKeys> {
        let hello = Hello {
            version: PROTOCOL_VERSION,
            dialer: self.local_id,
            lane,
        };
        let (state, syn) = sake::dial_start(rand::rng(), self.create_context(hello, peer)?);
        socket
            .write_all(&[&rubicon_types::encode(&hello)[..], &syn.encode()].concat())
            .await?;
        let syn_ack = read_value(socket).await?;
        let (ack, transcript) =
            sake::dial_end(state, syn_ack).map_err(create_invalid_data_error)?;
        socket.write_all(&ack.encode()).await?;
        Ok(SessionKeys {
            send_key: derive_key(&transcript, DIALER_KEY_LABEL),
            receive_key: derive_key(&transcript, LISTENER_KEY_LABEL),
        })
    }

    pub(crate) async fn authenticate_as_listener(
        &self,
        socket: &mut TcpStream,
    ) -> io::Result<(Hello, SessionKeys)> {
        let mut hello_bytes = [0; HELLO_BYTES];
        socket.read_exact(&mut hello_bytes).await?;
        let hello = Hello::try_from_slice(&hello_bytes)?;
        if hello.version != PROTOCOL_VERSION {
            return Err(create_invalid_data_error(format!(
                "protocol version is {}, expected {PROTOCOL_VERSION}",
                hello.version
            )));
        }
        let context = self.create_context(hello, hello.dialer)?;
        let syn = read_value(socket).await?;
        let (state, syn_ack) =
            sake::listen_start(rand::rng(), context, syn).map_err(create_invalid_data_error)?;
        socket.write_all(&syn_ack.encode()).await?;
        let ack = read_value(socket).await?;
        let transcript = sake::listen_end(state, ack).map_err(create_invalid_data_error)?;
        let keys = SessionKeys {
            send_key: derive_key(&transcript, LISTENER_KEY_LABEL),
            receive_key: derive_key(&transcript, DIALER_KEY_LABEL),
        };
        Ok((hello, keys))
    }

    fn create_context(
        &self,
        hello: Hello,
        peer: NodeId,
    ) -> io::Result<sake::Context<SigningKey, VerifyingKey>> {
        let Some(public_key) = self.public_keys.get(peer.index()) else {
            return Err(create_invalid_data_error(format!(
                "node {peer} is not in the topology"
            )));
        };
        Ok(sake::Context::new(
            &rubicon_types::encode(&("rubicon/handshake", self.chain_id, hello)),
            ACCEPTED_TIMESTAMPS.start,
            ACCEPTED_TIMESTAMPS,
            self.signing_key.clone(),
            decode_value(&public_key.0)?,
            sake::Version::V1,
        ))
    }
}

fn derive_key(transcript: &Transcript, label: &'static [u8]) -> LessSafeKey {
    let mut key = [0; 32];
    transcript.noise(label).fill_bytes(&mut key);
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key).expect("an AES-256 key has 32 bytes"))
}

async fn read_value<T: DecodeExt<()> + FixedSize>(socket: &mut TcpStream) -> io::Result<T> {
    let mut bytes = vec![0; T::SIZE];
    socket.read_exact(&mut bytes).await?;
    decode_value(&bytes)
}

fn decode_value<T: DecodeExt<()>>(bytes: &[u8]) -> io::Result<T> {
    T::decode(Copying(bytes)).map_err(create_invalid_data_error)
}
