//! The TCP transport on loopback.

use std::time::Duration;

use bytes::Bytes;
use rubicon_network::{Channel, Identity, MAX_MESSAGE_BYTES, Network, RequestError, UNLISTED_NODE};
use rubicon_runtime::Runtime;
use rubicon_types::{
    EpochConfig, Genesis, Hash, MemberProcess, Membership, NodeEntry, NodeId, Role, SecretKey,
    Topology,
};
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

/// Returns two collators and their listeners.
async fn create_topology() -> (Topology, [TcpListener; 2]) {
    let client_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let server_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let nodes = (0..)
        .zip([&client_listener, &server_listener])
        .map(|(index, listener)| NodeEntry {
            archive_copy: 0,
            name: format!("collator-{index}"),
            role: Role::Collator {
                index: index.into(),
            },
            public_key: create_identity(index).secret_key.public_key(),
            peer_address: listener.local_addr().unwrap().to_string(),
            admin_address: String::new(),
            api_url: None,
            site: None,
        });
    (
        Topology::new(nodes.collect()),
        [client_listener, server_listener],
    )
}

/// Starts node 1, which responds with 64 copies of each request. Returns the topology and node 0's listener.
async fn start_server(runtime: &Runtime) -> (Topology, TcpListener) {
    let (topology, [client_listener, server_listener]) = create_topology().await;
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

async fn assert_unlisted_peer_only_responds(server: &Network, unlisted: &Network) {
    const CHANNEL: Channel = Channel::Epoch;
    let (mut inbox, mut server_requests) = (server.register(CHANNEL), server.serve(CHANNEL));
    let mut requests = unlisted.serve(CHANNEL);
    let send_frames = async {
        unlisted.send(server.local_id(), CHANNEL, "message".into());
        (unlisted.request(server.local_id(), CHANNEL, "request".into(), TIMEOUT)).await
    };
    let query_peer = async {
        let _peer = server.accept_unlisted_peer(TIMEOUT).await.unwrap();
        let response = server.request(UNLISTED_NODE, CHANNEL, "query".into(), TIMEOUT);
        let (_, payload, responder) = requests.recv().await.unwrap();
        responder.respond(payload);
        response.await
    };
    assert_eq!(
        tokio::join!(query_peer, send_frames),
        (Ok("query".into()), Err(RequestError::Unreachable))
    );
    assert!(inbox.try_recv().is_none() && server_requests.try_recv().is_none());
}

/// Node 0 serves. Node 1 is replaced by a process with a new key and address.
#[tokio::test]
async fn access_follows_the_membership_without_a_restart() {
    const CHANNELS: [Channel; 2] = [Channel::ShardData, Channel::Batch];
    let runtime = Runtime::for_tokio(1);
    let (topology, [server_listener, leaver_listener]) = create_topology().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let identity = Identity {
        local_id: NodeId::FIRST_JOINED,
        ..create_identity(2)
    };
    let key = identity.secret_key.public_key();
    let process = MemberProcess {
        name: "newcomer".into(),
        member_key: key,
        public_key: key,
        peer_address: listener.local_addr().unwrap().to_string(),
        admin_address: "127.0.0.1:0".into(),
        api_url: Some("http://127.0.0.1:0".into()),
        site: None,
    };
    let config = EpochConfig {
        collators: topology.iter().map(|(_, entry)| entry.public_key).collect(),
        ..EpochConfig::new(1)
    };
    let (mut membership, mut next) = (Membership::new(&config), config.clone());
    next.collators[1] = key;
    (membership
        .joined
        .admit_processes(&Default::default(), &config, &next, &[process]))
    .unwrap();
    membership.next = Some((&next).into());
    let genesis = Genesis {
        name: String::new(),
        is_test_chain: true,
        config,
        shards: Vec::new(),
    };
    let start_network = |identity, topology: &Topology, listener| {
        Network::from_listener(&runtime, identity, topology, listener).unwrap()
    };
    let server = start_network(create_identity(0), &topology, server_listener);
    let leaver = start_network(create_identity(1), &topology, leaver_listener);
    let newcomer = start_network(
        identity,
        &topology.apply_membership(&genesis, &membership),
        listener,
    );
    for mut requests in CHANNELS.map(|channel| server.serve(channel)) {
        runtime.spawn("echo", async move {
            while let Some((_, payload, responder)) = requests.recv().await {
                responder.respond(payload);
            }
        });
    }
    let list_errors = async |client: &Network| {
        let send_request = |channel| client.request(NodeId(0), channel, Bytes::new(), TIMEOUT);
        [
            send_request(CHANNELS[0]).await.err(),
            send_request(CHANNELS[1]).await.err(),
        ]
    };
    let (active, read_only) = ([None; 2], [None, Some(RequestError::Refused)]);
    let disconnected = [Some(RequestError::Unreachable); 2];
    assert_eq!(list_errors(&newcomer).await, disconnected);
    assert_unlisted_peer_only_responds(&server, &newcomer).await;

    let activated = Membership {
        master_height: 1,
        current: (&next).into(),
        next: None,
        previous: Some(membership.current.clone()),
        ..membership.clone()
    };
    let retired = Membership {
        master_height: 2,
        previous: None,
        ..activated.clone()
    };
    for (membership, expected) in [
        (&membership, [active, read_only]),
        (&activated, [read_only, active]),
        (&retired, [disconnected, active]),
        (&membership, [disconnected, active]),
    ] {
        server.update_membership(&genesis, membership);
        assert_eq!(
            [list_errors(&leaver).await, list_errors(&newcomer).await],
            expected
        );
    }
}
