//! The TCP transport. On the wire a record is `length: u32 || AES-256-GCM ciphertext || tag`,
//! with a counter per direction as the nonce.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::aead::{Aad, LessSafeKey, Nonce};
use bytes::{Buf, BufMut};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rubicon_runtime::name_cache::resolve_host;
use rubicon_runtime::{Runtime, socket};
use rubicon_types::Topology;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

use crate::endpoint::Endpoint;
use crate::gate::Gate;
use crate::handshake::{Authenticator, SessionKeys};
use crate::link::LinkHost;
use crate::multicast;
use crate::transport::{
    Dialer, MAX_RECORD_BYTES, PeerAddress, RECORD_TRAILER_BYTES, RecordReader, RecordStream,
    RecordWriter, create_invalid_data_error,
};
use crate::{Identity, Lane};

/// Above the longest supported round trip of 500 ms, and shorter than the kernel's first SYN
/// retransmission, so a healed partition is noticed sooner.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(700);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// From a record's length to its last byte.
const RECORD_TIMEOUT: Duration = Duration::from_secs(10);
/// Beyond this count, the client with the most inbound handshakes loses its oldest.
const MAX_PENDING_HANDSHAKES: usize = 512;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const LISTEN_BACKLOG: u32 = 2048;
const READ_BUFFER_BYTES: usize = 4 << 10;

pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    socket::bind_listener(address, LISTEN_BACKLOG)
}

pub(crate) fn start_endpoint(
    runtime: &Runtime,
    identity: Identity,
    topology: &Topology,
    listener: TcpListener,
) -> io::Result<Arc<Endpoint>> {
    let (local_id, public_key) = (identity.local_id, identity.secret_key.public_key());
    if topology.get_node(local_id).map(|entry| entry.public_key) != Some(public_key) {
        let message = format!("the secret key does not match node {local_id} of the topology");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    }
    let transport = Arc::new(TcpTransport {
        authenticator: Authenticator::new(&identity)?,
    });
    let endpoint = Endpoint::new(
        runtime,
        identity,
        topology.clone(),
        Gate::default(),
        transport.clone(),
        multicast::handle_frame,
        None,
    );
    runtime.spawn(
        "network_listener",
        run_listener(Arc::clone(&endpoint), transport, listener),
    );
    Ok(endpoint)
}

struct TcpTransport {
    authenticator: Authenticator,
}

impl Dialer for TcpTransport {
    fn dial<'a>(
        &'a self,
        peer: &'a PeerAddress,
        lane: Lane,
    ) -> BoxFuture<'a, io::Result<RecordStream>> {
        async move {
            let mut socket = connect_socket(&peer.host_and_port).await?;
            configure_socket(&socket)?;
            let keys = self
                .authenticator
                .authenticate_as_dialer(&mut socket, peer.id, peer.public_key, lane)
                .await?;
            Ok(create_stream(socket, keys))
        }
        .boxed()
    }
}

async fn connect_socket(host_and_port: &str) -> io::Result<TcpStream> {
    let (host, port) = (host_and_port.rsplit_once(':'))
        .and_then(|(host, port)| Some((host, port.parse().ok()?)))
        .ok_or_else(|| create_invalid_data_error(format!("{host_and_port:?} is not HOST:PORT")))?;
    connect_first_address(&resolve_host(host, port).await?).await
}

/// Starts an attempt when the previous one fails, and at the latest after an equal share of
/// [`CONNECT_TIMEOUT`], so that silent addresses cannot use up the dial's timeout.
async fn connect_first_address(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let attempt_interval = CONNECT_TIMEOUT / addresses.len().max(1) as u32;
    let (mut remaining, mut attempts) = (addresses.iter(), FuturesUnordered::new());
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    loop {
        attempts.extend(remaining.next().map(|address| async move {
            tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await?
        }));
        match tokio::time::timeout(attempt_interval, attempts.next()).await {
            Ok(Some(Ok(socket))) => return Ok(socket),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    // Keeps unsent data in the link's queue, where it can expire, rather than in the kernel.
    // Failure is tolerated because some sandboxed kernels lack the option.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(socket).set_tcp_notsent_lowat(4 * MAX_RECORD_BYTES as u32);
    // Links are idle for most of a tick. CUBIC then restarts from its initial window, which costs a
    // batch several round trips, while BBR keeps its estimate. A kernel without BBR keeps its default.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(socket).set_tcp_congestion(b"bbr");
    socket.set_nodelay(true)
}

/// The unfinished inbound handshakes of each client, oldest first. A client is an IPv4 address or
/// an IPv6 /64 prefix.
#[derive(Default)]
struct PendingHandshakes(BTreeMap<IpAddr, VecDeque<JoinHandle<()>>>);

impl PendingHandshakes {
    fn insert(&mut self, address: IpAddr, handshake: JoinHandle<()>) {
        let client = socket::get_client_prefix(address);
        self.0.entry(client).or_default().push_back(handshake);
        self.0.retain(|_, handshakes| {
            handshakes.retain(|handshake| !handshake.is_finished());
            !handshakes.is_empty()
        });
        if self.0.values().map(VecDeque::len).sum::<usize>() > MAX_PENDING_HANDSHAKES
            && let Some(largest) = self.0.values_mut().max_by_key(|queue| queue.len())
            && let Some(oldest) = largest.pop_front()
        {
            metrics::counter!("rubicon_network_failed_handshakes_total").increment(1);
            oldest.abort();
        }
    }
}

async fn run_listener(
    endpoint: Arc<Endpoint>,
    transport: Arc<TcpTransport>,
    listener: TcpListener,
) {
    let mut handshakes = PendingHandshakes::default();
    loop {
        let (socket, address) = match listener.accept().await {
            Ok(_) if endpoint.is_partitioned() => continue,
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let (endpoint, transport) = (Arc::clone(&endpoint), Arc::clone(&transport));
        let client = socket::get_client_prefix(address.ip());
        handshakes.insert(
            address.ip(),
            tokio::spawn(async move {
                if let Err(error) = accept_connection(&endpoint, &transport, socket, client).await {
                    metrics::counter!("rubicon_network_failed_handshakes_total").increment(1);
                    tracing::debug!(%address, %error, "inbound handshake failed");
                }
            }),
        );
    }
}

async fn accept_connection(
    endpoint: &Arc<Endpoint>,
    transport: &TcpTransport,
    mut socket: TcpStream,
    client: IpAddr,
) -> io::Result<()> {
    configure_socket(&socket)?;
    let handshake = transport
        .authenticator
        .authenticate_as_listener(&mut socket, |dialer| {
            endpoint.accepts_dialer(dialer, client)
        });
    let (dialer, keys) = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    endpoint.add_dialer(dialer, client, create_stream(socket, keys));
    Ok(())
}

fn create_stream(socket: TcpStream, keys: SessionKeys) -> RecordStream {
    tracing::debug!(keys.version, "handshake completed");
    let (read_half, write_half) = socket.into_split();
    RecordStream {
        reader: Box::new(EncryptedHalf {
            socket: BufReader::with_capacity(READ_BUFFER_BYTES, read_half),
            key: keys.receive_key,
            record_count: 0,
        }),
        writer: Box::new(EncryptedHalf {
            socket: write_half,
            key: keys.send_key,
            record_count: 0,
        }),
    }
}

struct EncryptedHalf<S> {
    socket: S,
    key: LessSafeKey,
    record_count: u128,
}

impl<S> EncryptedHalf<S> {
    fn take_nonce(&mut self) -> Nonce {
        self.record_count += 1;
        let counter = self.record_count.to_le_bytes();
        Nonce::assume_unique_for_key(*counter.first_chunk().expect("a nonce has 12 bytes"))
    }
}

impl RecordReader for EncryptedHalf<BufReader<OwnedReadHalf>> {
    fn read_record(&mut self) -> BoxFuture<'_, io::Result<Vec<u8>>> {
        async move {
            let length = self.socket.read_u32_le().await? as usize;
            if length > MAX_RECORD_BYTES + RECORD_TRAILER_BYTES {
                return Err(create_invalid_data_error(format!(
                    "record of {length} bytes exceeds the limit of {MAX_RECORD_BYTES} bytes"
                )));
            }
            let read = read_bytes(&mut self.socket, length);
            let mut record = tokio::time::timeout(RECORD_TIMEOUT, read).await??;
            let nonce = self.take_nonce();
            let plaintext = self.key.open_in_place(nonce, Aad::empty(), &mut record);
            let plaintext =
                plaintext.map_err(|_| create_invalid_data_error("record has an invalid tag"))?;
            let plaintext_length = plaintext.len();
            record.truncate(plaintext_length);
            Ok(record)
        }
        .boxed()
    }
}

/// Like `read_exact`, into a buffer that is not zeroed first.
async fn read_bytes(socket: &mut BufReader<OwnedReadHalf>, length: usize) -> io::Result<Vec<u8>> {
    let mut buffer = Vec::with_capacity(length).limit(length);
    while buffer.has_remaining_mut() {
        if socket.read_buf(&mut buffer).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(buffer.into_inner())
}

impl RecordWriter for EncryptedHalf<OwnedWriteHalf> {
    fn write_record(&mut self, mut record: Vec<u8>) -> BoxFuture<'_, io::Result<()>> {
        async move {
            let nonce = self.take_nonce();
            let result = self
                .key
                .seal_in_place_append_tag(nonce, Aad::empty(), &mut record);
            result.map_err(|_| io::Error::other("cannot encrypt a record"))?;
            let length = (record.len() as u32).to_le_bytes();
            self.socket
                .write_all_buf(&mut Buf::chain(&length[..], &record[..]))
                .await
        }
        .boxed()
    }

    fn has_cost_per_record(&self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn silent_addresses_do_not_hide_a_later_one() {
        // The kernel drops each SYN while the listener's queue is full.
        let silent_listener = socket::bind_listener(([127, 0, 0, 1], 0).into(), 0).unwrap();
        let silent_address = silent_listener.local_addr().unwrap();
        let _queued_socket = TcpStream::connect(silent_address).await.unwrap();
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let mut addresses = vec![silent_address; 100];
        addresses.push(listener.local_addr().unwrap());
        let attempt =
            tokio::time::timeout(Duration::from_secs(30), connect_first_address(&addresses));
        let socket = attempt.await.unwrap().unwrap();
        assert_eq!(socket.peer_addr().unwrap(), addresses[100]);
    }

    #[tokio::test]
    async fn flood_of_handshakes_displaces_only_those_of_its_own_client() {
        let mut handshakes = PendingHandshakes::default();
        let peer = IpAddr::from([127, 0, 0, 1]);
        handshakes.insert(peer, tokio::spawn(std::future::pending()));
        for suffix in 0..2 * MAX_PENDING_HANDSHAKES as u128 {
            let address = std::net::Ipv6Addr::from_bits(suffix).into();
            handshakes.insert(address, tokio::spawn(std::future::pending()));
        }
        let counts: Vec<_> = handshakes.0.values().map(VecDeque::len).collect();
        assert_eq!(counts, [1, MAX_PENDING_HANDSHAKES - 1]);
    }
}
