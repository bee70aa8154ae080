//! Mutual authentication with commonware's signed key exchange (SAKE).
//!
//! The dialer first sends a [`Hello`] in clear, and the listener answers with the version to use.
//! The exchange's transcript covers the hello and the chain id. With the version, it yields one
//! AES-256-GCM key per direction, so two sides that disagree on the version cannot communicate.

use std::io;
use std::ops::{Range, RangeInclusive};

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

use crate::transport::{DialerClaim, create_invalid_data_error};
use crate::{Identity, Lane};

/// A version covers the record and frame formats, and every channel's messages.
const SUPPORTED_VERSIONS: RangeInclusive<u16> = 5..=5;
const HELLO_BYTES: usize = 37;
/// The final confirmation proves freshness, so connecting does not depend on clocks.
const ACCEPTED_TIMESTAMPS: Range<u64> = 0..1;
const DIALER_KEY_LABEL: &[u8] = b"dialer_key";
const LISTENER_KEY_LABEL: &[u8] = b"listener_key";

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Hello {
    /// The dialer's highest version.
    max_version: u16,
    dialer: DialerClaim,
}

pub(crate) struct SessionKeys {
    /// The highest version that both sides support.
    pub(crate) version: u16,
    pub(crate) send_key: LessSafeKey,
    pub(crate) receive_key: LessSafeKey,
}

pub(crate) struct Authenticator {
    chain_id: Hash,
    local_id: NodeId,
    public_key: PublicKey,
    signing_key: SigningKey,
    versions: RangeInclusive<u16>,
}

impl Authenticator {
    pub(crate) fn new(identity: &Identity) -> io::Result<Self> {
        Ok(Self {
            chain_id: identity.chain_id,
            local_id: identity.local_id,
            public_key: identity.secret_key.public_key(),
            signing_key: decode_value(&identity.secret_key.to_seed())?,
            versions: SUPPORTED_VERSIONS,
        })
    }

    pub(crate) async fn authenticate_as_dialer(
        &self,
        socket: &mut TcpStream,
        peer: NodeId,
        peer_key: PublicKey,
        lane: Lane,
    ) -> io::Result<SessionKeys> {
        let hello = Hello {
            max_version: *self.versions.end(),
            dialer: DialerClaim {
                id: self.local_id,
                lane,
                public_key: self.public_key,
            },
        };
        let (state, syn) = sake::dial_start(rand::rng(), self.create_context(hello, peer_key)?);
        socket
            .write_all(&[&rubicon_types::encode(&hello)[..], &syn.encode()].concat())
            .await?;
        let version = socket.read_u16_le().await?;
        self.check_version(peer, version)?;
        let syn_ack = read_value(socket).await?;
        let (ack, transcript) =
            sake::dial_end(state, syn_ack).map_err(create_invalid_data_error)?;
        socket.write_all(&ack.encode()).await?;
        Ok(SessionKeys {
            version,
            send_key: derive_key(&transcript, DIALER_KEY_LABEL, version),
            receive_key: derive_key(&transcript, LISTENER_KEY_LABEL, version),
        })
    }

    /// Refuses a dialer before any costly work, unless its claim `is_accepted`.
    pub(crate) async fn authenticate_as_listener(
        &self,
        socket: &mut TcpStream,
        is_accepted: impl FnOnce(&DialerClaim) -> bool,
    ) -> io::Result<(DialerClaim, SessionKeys)> {
        let mut hello_bytes = [0; HELLO_BYTES];
        socket.read_exact(&mut hello_bytes).await?;
        let hello = Hello::try_from_slice(&hello_bytes)?;
        let version = hello.max_version.min(*self.versions.end());
        self.check_version(hello.dialer.id, version)?;
        if !is_accepted(&hello.dialer) {
            return Err(create_invalid_data_error(format!(
                "node {} is unknown, is retired or has another key",
                hello.dialer.id
            )));
        }
        let context = self.create_context(hello, hello.dialer.public_key)?;
        let syn = read_value(socket).await?;
        let (state, syn_ack) =
            sake::listen_start(rand::rng(), context, syn).map_err(create_invalid_data_error)?;
        socket
            .write_all(&[&version.to_le_bytes()[..], &syn_ack.encode()].concat())
            .await?;
        let ack = read_value(socket).await?;
        let transcript = sake::listen_end(state, ack).map_err(create_invalid_data_error)?;
        let keys = SessionKeys {
            version,
            send_key: derive_key(&transcript, LISTENER_KEY_LABEL, version),
            receive_key: derive_key(&transcript, DIALER_KEY_LABEL, version),
        };
        Ok((hello.dialer, keys))
    }

    /// `version` is the lower of the two sides' highest versions.
    fn check_version(&self, peer: NodeId, version: u16) -> io::Result<()> {
        if self.versions.contains(&version) {
            return Ok(());
        }
        Err(create_invalid_data_error(format!(
            "node {peer} offers network protocol version {version}; this process supports {:?}",
            self.versions
        )))
    }

    fn create_context(
        &self,
        hello: Hello,
        peer_key: PublicKey,
    ) -> io::Result<sake::Context<SigningKey, VerifyingKey>> {
        Ok(sake::Context::new(
            &rubicon_types::encode(&("rubicon/handshake", self.chain_id, hello)),
            ACCEPTED_TIMESTAMPS.start,
            ACCEPTED_TIMESTAMPS,
            self.signing_key.clone(),
            decode_value(&peer_key.0)?,
            sake::Version::V1,
        ))
    }
}

fn derive_key(transcript: &Transcript, label: &'static [u8], version: u16) -> LessSafeKey {
    let mut key = [0; 32];
    transcript.noise(label).fill_bytes(&mut key);
    let key = Hash::of_value("rubicon/session-key", &(key, version)).0;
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

#[cfg(test)]
mod tests {
    use rubicon_types::SecretKey;
    use tokio::net::TcpListener;

    use super::*;

    fn create_key(index: u8) -> SecretKey {
        SecretKey::from_seed(&[index; 32])
    }

    fn create_authenticator(index: u8, versions: RangeInclusive<u16>) -> Authenticator {
        let identity = Identity {
            chain_id: Hash::ZERO,
            local_id: NodeId(index.into()),
            secret_key: create_key(index),
        };
        Authenticator {
            versions,
            ..Authenticator::new(&identity).unwrap()
        }
    }

    /// Returns the version that the dialer and the listener each accept.
    async fn negotiate_version(
        dialer: RangeInclusive<u16>,
        listener: RangeInclusive<u16>,
    ) -> [Option<u16>; 2] {
        let (dialer, listener) = (
            create_authenticator(0, dialer),
            create_authenticator(1, listener),
        );
        let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let dial = async {
            let mut socket = TcpStream::connect(port.local_addr()?).await?;
            dialer
                .authenticate_as_dialer(
                    &mut socket,
                    NodeId(1),
                    create_key(1).public_key(),
                    Lane::Control,
                )
                .await
        };
        let accept = async {
            let (mut socket, _) = port.accept().await?;
            io::Result::Ok(
                listener
                    .authenticate_as_listener(&mut socket, |_| true)
                    .await?
                    .1,
            )
        };
        <[_; 2]>::from(tokio::join!(dial, accept)).map(|keys| Some(keys.ok()?.version))
    }

    #[tokio::test]
    async fn peers_use_their_highest_common_version() {
        for (first, second, expected) in [
            (2..=2, 2..=3, Some(2)),
            (2..=3, 2..=3, Some(3)),
            (2..=3, 3..=3, Some(3)),
            (2..=2, 3..=3, None),
            (2..=2, SUPPORTED_VERSIONS, None),
        ] {
            assert_eq!(
                negotiate_version(first.clone(), second.clone()).await,
                [expected; 2]
            );
            assert_eq!(negotiate_version(second, first).await, [expected; 2]);
        }
    }
}
