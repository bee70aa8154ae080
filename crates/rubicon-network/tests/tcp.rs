//! The TCP transport on loopback.

use std::time::Duration;

use bytes::Bytes;
use rubicon_network::{Channel, Identity, MAX_MESSAGE_BYTES, Network, RequestError};
use rubicon_runtime::Runtime;
use rubicon_types::{Hash, NodeEntry, NodeId, Role, SecretKey, Topology};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const BULK: Channel = Channel::Batch;
const SERVER: NodeId = NodeId(1);
const TIMEOUT: Duration = Duration::from_secs(20);

fn create_identity(index: u8) -> Identity {
    Identity {
        chain_id: Hash::of(b"chain"),
        local_id: NodeId(index.into()),
        secret_key: SecretKey::from_seed(&[index; 32]),
    }
}

/// Starts node 1, which responds with 64 copies of each request. Returns the topology and node 0's listener.
async fn start_server(runtime: &Runtime) -> (Topology, TcpListener) {
    let client_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let server_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let nodes = (0..)
        .zip([&client_listener, &server_listener])
        .map(|(index, listener)| NodeEntry {
            name: format!("collator-{index}"),
            role: Role::Collator {
                index: index.into(),
            },
            public_key: create_identity(index).secret_key.public_key(),
            peer_address: listener.local_addr().unwrap().to_string(),
            admin_address: String::new(),
            api_url: None,
        });
    let topology = Topology {
        format_version: Topology::FORMAT_VERSION,
        nodes: nodes.collect(),
    };
    let server = Network::from_listener(runtime, create_identity(1), &topology, server_listener);
    let mut requests = server.unwrap().serve(BULK);
    runtime.spawn("echo", async move {
        while let Some((origin, payload, responder)) = requests.recv().await {
            assert_eq!(origin, NodeId(0));
            responder.respond(payload.repeat(64).into());
        }
    });
    (topology, client_listener)
}

#[tokio::test]
async fn empty_and_largest_payloads_round_trip() {
    let runtime = Runtime::for_tokio(1);
    let (topology, listener) = start_server(&runtime).await;
    let client = Network::from_listener(&runtime, create_identity(0), &topology, listener).unwrap();
    for length in [0, 1, MAX_MESSAGE_BYTES / 64] {
        let payload: Bytes = (0..length).map(|index| (index % 251) as u8).collect();
        let response = client.request(SERVER, BULK, payload.clone(), TIMEOUT).await;
        assert!(response == Ok(payload.repeat(64).into()), "length {length}");
    }
}

#[tokio::test]
async fn wrong_chain_or_key_cannot_connect() {
    let runtime = Runtime::for_tokio(1);
    let other_key = SecretKey::from_seed(&[9; 32]);
    for case in ["chain", "dialer key", "listener key"] {
        let (mut topology, listener) = start_server(&runtime).await;
        let mut identity = create_identity(0);
        match case {
            "chain" => identity.chain_id = Hash::of(b"other chain"),
            "listener key" => topology.nodes[1].public_key = other_key.public_key(),
            _ => {
                topology.nodes[0].public_key = other_key.public_key();
                identity.secret_key = other_key.clone();
            }
        }
        let client = Network::from_listener(&runtime, identity, &topology, listener).unwrap();
        let response = client.request(SERVER, BULK, Bytes::new(), TIMEOUT).await;
        assert_eq!(response, Err(RequestError::Unreachable), "wrong {case}");
    }
}

#[tokio::test]
async fn malformed_handshakes_are_closed_and_do_not_block_peers() {
    let runtime = Runtime::for_tokio(1);
    let (topology, listener) = start_server(&runtime).await;
    let address = &topology.nodes[1].peer_address;
    let _idle_socket = TcpStream::connect(address).await.unwrap();
    for hello in [
        b"GET /",
        b"\x01\0\0\0\0",
        b"\x02\0\xff\xff\0",
        b"\x02\0\0\0\x07",
        b"\x02\0\0\0\0",
    ] {
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket
            .write_all(&[&hello[..], &[7; 200]].concat())
            .await
            .unwrap();
        assert!(socket.read_u8().await.is_err());
    }
    let client = Network::from_listener(&runtime, create_identity(0), &topology, listener).unwrap();
    assert!(
        client
            .request(SERVER, BULK, Bytes::new(), TIMEOUT)
            .await
            .is_ok()
    );
}
