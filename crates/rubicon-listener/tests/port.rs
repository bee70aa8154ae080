//! A port with small limits, and clients that all have one address.

use std::{net::SocketAddr, time::Duration};

use axum::{
    Router,
    body::Body,
    http::Request,
    routing::{get, post},
};
use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{self, FuturesUnordered},
};
use rubicon_api::credential::{CREDENTIAL_HEADER, create_credential};
use rubicon_listener::{
    Acceptor, Caller, Limit, Peers, PortConfig, TrustedProxies, UnansweredPayments, bind_listener,
};
use rubicon_types::{Hash, SecretKey};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::mpsc,
    time::timeout,
};

const API_URL: &str = "http://collator-0:7700";
const TIMEOUT: Duration = Duration::from_secs(60);

fn start_port(config: PortConfig, router: Router) -> (Acceptor, SocketAddr) {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let (acceptor, address) = (
        Acceptor::new(config).unwrap(),
        listener.local_addr().unwrap(),
    );
    let (server, router) = (
        acceptor.clone(),
        ["/echo", "/rubicon.v1.Rubicon/{method}"]
            .into_iter()
            .fold(router, |router, path| {
                router.route(path, post(async |body: Bytes| body))
            }),
    );
    tokio::spawn(async move { server.serve_connections(listener, router).await });
    (acceptor, address)
}

fn create_small_config() -> PortConfig {
    PortConfig {
        max_connections: 16,
        max_buffered_mib: 16,
        ..PortConfig::default()
    }
}

async fn send_text(address: SocketAddr, text: &str) -> TcpStream {
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(text.as_bytes()).await.unwrap();
    stream
}

/// Returns `None` if the server closes the connection instead of responding.
async fn read_status(stream: &mut TcpStream) -> Option<u16> {
    let mut line = [0; 12];
    timeout(TIMEOUT, stream.read_exact(&mut line))
        .await
        .unwrap()
        .ok()?;
    str::from_utf8(&line[9..]).unwrap().parse().ok()
}

fn create_grpc_request(method: &str) -> Request<()> {
    let request = Request::post(format!("http://server/rubicon.v1.Rubicon/{method}"));
    request
        .header("content-type", "application/grpc")
        .body(())
        .unwrap()
}

async fn assert_ordinary_request_succeeds(address: SocketAddr) {
    let mut stream = send_text(
        address,
        "POST /echo HTTP/1.0\r\ncontent-length: 2\r\n\r\nok",
    )
    .await;
    assert_eq!(read_status(&mut stream).await, Some(200));
}

#[tokio::test]
async fn unfinished_messages_are_refused_above_the_byte_budget_and_the_rest_at_the_deadline() {
    let (_, address) = start_port(create_small_config(), Router::new());
    let mut unfinished_body =
        send_text(address, "POST /echo HTTP/1.0\r\ncontent-length: 2\r\n\r\no").await;
    let (mut sender, connection) = h2::client::handshake(send_text(address, "").await)
        .await
        .unwrap();
    tokio::spawn(connection);
    let (mut streams, responses) = (Vec::new(), FuturesUnordered::new());
    for _ in 0..50 {
        let request = create_grpc_request("Submit");
        sender = sender.ready().await.unwrap();
        let (response, mut stream) = sender.send_request(request, false).unwrap();
        // The header of a message of 1 MiB.
        stream
            .send_data(Bytes::from_static(&[0, 0, 16, 0, 0]), false)
            .unwrap();
        streams.push(stream);
        responses.push(response);
    }
    assert_ordinary_request_succeeds(address).await;
    let codes = responses.map(|response| {
        tonic::Status::from_header_map(response.unwrap().headers())
            .unwrap()
            .code()
    });
    // A connection has 6 MiB, and a message is charged twice its size.
    let mut expected = vec![tonic::Code::ResourceExhausted; 48];
    expected.extend([tonic::Code::DeadlineExceeded; 2]);
    assert_eq!(
        timeout(TIMEOUT, codes.collect::<Vec<_>>()).await.unwrap(),
        expected
    );
    assert_eq!(read_status(&mut unfinished_body).await, Some(408));
}

#[tokio::test]
async fn idle_connections_and_unfinished_bodies_yield_but_a_waiting_client_does_not() {
    let (started_sender, mut started) = mpsc::unbounded_channel();
    let wait_for_drain = async move || {
        started_sender.send(()).unwrap();
        Caller::current().wait_for_drain_deadline().await;
    };
    let (acceptor, address) = start_port(
        create_small_config(),
        Router::new().route("/wait", get(wait_for_drain)),
    );
    let mut waiting = send_text(address, "GET /wait HTTP/1.0\r\n\r\n").await;
    started.recv().await;
    let mut flood = Vec::new();
    for text in ["", "POST /echo HTTP/1.0\r\ncontent-length: 2\r\n\r\no"].repeat(50) {
        flood.push(send_text(address, text).await);
    }
    assert_ordinary_request_succeeds(address).await;
    let statuses: FuturesUnordered<_> = flood.iter_mut().map(read_status).collect();
    assert_eq!(statuses.take(86).collect::<Vec<_>>().await, [None; 86]);

    let send_late_request =
        async { read_status(&mut send_text(address, "GET /wait HTTP/1.0\r\n\r\n").await).await };
    let ((), late_status) = tokio::join!(biased; acceptor.drain_requests(), send_late_request);
    assert_eq!(
        (late_status, read_status(&mut waiting).await),
        (Some(503), Some(200))
    );
}

#[tokio::test]
async fn oversized_and_unlisted_requests_are_refused_before_their_contents_arrive() {
    let quote_request =
        async || tonic::Status::invalid_argument("é".repeat(1 << 19)).into_http::<Body>();
    let router = Router::new().route(
        "/rubicon.v1.Rubicon/SubmitConfigChange",
        post(quote_request),
    );
    let (_, address) = start_port(create_small_config(), router);
    let (sender, connection) = h2::client::handshake(send_text(address, "").await)
        .await
        .unwrap();
    tokio::spawn(connection);
    let truncated = format!("{}...", "é".repeat(512));
    for (method, expected) in [
        ("SubmitConfigChange", truncated.as_str()),
        (
            "GetTrace",
            "the GetTrace request has 1048576 bytes; the limit is 20480",
        ),
        (
            "GetMore",
            "no method has the path /rubicon.v1.Rubicon/GetMore",
        ),
    ] {
        let mut sender = sender.clone().ready().await.unwrap();
        let (response, mut stream) = sender
            .send_request(create_grpc_request(method), false)
            .unwrap();
        // The header of a message of 1 MiB.
        stream
            .send_data(Bytes::from_static(&[0, 0, 16, 0, 0]), false)
            .unwrap();
        let status = tonic::Status::from_header_map(response.await.unwrap().headers());
        assert_eq!(status.unwrap().message(), expected);
    }
}

#[tokio::test]
async fn unread_streams_of_small_chunks_count_against_the_byte_budget() {
    // Below the size of a large answer, and above what the sockets can buffer in all.
    const CHUNK_BYTES: usize = 120 << 10;
    const CHUNK_COUNT: usize = 512;
    const READER_COUNT: usize = 48;
    let stream_chunks = async || {
        let chunk = Ok::<_, std::convert::Infallible>(Bytes::from(vec![0; CHUNK_BYTES]));
        Body::from_stream(stream::repeat(chunk).take(CHUNK_COUNT))
    };
    let (_, address) = start_port(
        create_small_config(),
        Router::new().route("/chunks", get(stream_chunks)),
    );
    let mut readers = Vec::new();
    for index in 0..READER_COUNT {
        readers.push(send_text(address, "GET /chunks HTTP/1.0\r\n\r\n").await);
        read_status(&mut readers[index]).await;
    }
    let mut complete_count = 0;
    for mut reader in readers {
        let byte_count = tokio::io::copy(&mut reader, &mut tokio::io::sink()).await;
        complete_count +=
            usize::from(byte_count.is_ok_and(|count| count > (CHUNK_BYTES * CHUNK_COUNT) as u64));
    }
    // A client has 12 MiB, and each stream is charged three times a chunk or more.
    assert!(
        (1..=(12 << 20) / (3 * CHUNK_BYTES)).contains(&complete_count),
        "{complete_count}"
    );
    assert_ordinary_request_succeeds(address).await;
}

#[tokio::test]
async fn unread_large_response_counts_against_its_own_budget() {
    const RESPONSE_BYTES: usize = 64 << 20;
    let response = Bytes::from(vec![0; RESPONSE_BYTES]);
    let (_, address) = start_port(
        create_small_config(),
        Router::new().route("/large", get(response)),
    );
    let mut readers = Vec::new();
    for index in 0..12 {
        readers.push(send_text(address, "GET /large HTTP/1.0\r\n\r\n").await);
        // One such response takes the whole budget for large answers.
        let expected = if index == 0 { 200 } else { 429 };
        assert_eq!(read_status(&mut readers[index]).await, Some(expected));
    }
    assert_ordinary_request_succeeds(address).await;
    let byte_count = tokio::io::copy(&mut readers[0], &mut tokio::io::sink()).await;
    assert!(byte_count.unwrap() > RESPONSE_BYTES as u64);
    let mut next_reader = send_text(address, "GET /large HTTP/1.0\r\n\r\n").await;
    assert_eq!(read_status(&mut next_reader).await, Some(200));
}

#[tokio::test]
async fn only_a_topology_key_signed_for_this_server_gets_reserved_capacity() {
    let [indexer_key, other_key] = [1, 2].map(|seed| SecretKey::from_seed(&[seed; 32]));
    let topology = serde_json::json!({"format_version": 1, "nodes": [{
        "name": "indexer-0", "role": {"kind": "indexer"}, "public_key": indexer_key.public_key(),
        "peer_address": "", "admin_address": "",
    }]});
    let peers = Peers {
        chain_id: Hash::ZERO,
        api_url: API_URL.to_owned(),
        topology: serde_json::from_value(topology).unwrap(),
    };
    let exports = Limit::new("max_exports", 1);
    let export_blocks = async move || match exports.acquire_subscription() {
        Ok(permit) => Ok(Body::from_stream(
            permit.attach(stream::pending::<Result<Bytes, tonic::Status>>()),
        )),
        Err(_) => Err(axum::http::StatusCode::TOO_MANY_REQUESTS),
    };
    let config = PortConfig {
        peers: Some(peers),
        ..create_small_config()
    };
    let mut topology = config.peers.clone().unwrap().topology;
    let (acceptor, address) =
        start_port(config, Router::new().route("/export", get(export_blocks)));
    let send_request = async |credential: String| {
        let request = format!("GET /export HTTP/1.0\r\n{CREDENTIAL_HEADER}: {credential}\r\n\r\n");
        send_text(address, &request).await
    };
    let mut streams = Vec::new();
    for (credential, expected_status) in [
        ("none".to_owned(), 200),
        (create_credential(&Hash::ZERO, API_URL, &other_key), 429),
        (
            create_credential(&Hash::ZERO, "http://collator-1:7700", &indexer_key),
            429,
        ),
        (
            create_credential(&Hash([1; 32]), API_URL, &indexer_key),
            429,
        ),
        (create_credential(&Hash::ZERO, API_URL, &indexer_key), 200),
    ] {
        let mut stream = send_request(credential).await;
        assert_eq!(read_status(&mut stream).await, Some(expected_status));
        streams.push(stream);
    }

    topology.nodes[0].public_key = other_key.public_key();
    acceptor.set_topology(&topology);
    let mut removed_stream = streams.pop().unwrap();
    let _ = timeout(TIMEOUT, removed_stream.read_to_end(&mut Vec::new()))
        .await
        .unwrap();
    for (key, expected_status) in [(&indexer_key, 429), (&other_key, 200)] {
        let mut stream = send_request(create_credential(&Hash::ZERO, API_URL, key)).await;
        assert_eq!(read_status(&mut stream).await, Some(expected_status));
    }
}

#[tokio::test]
async fn stream_waits_at_the_byte_budget_until_results_free_enough() {
    let unanswered = UnansweredPayments::new().unwrap();
    unanswered.add_payments(10, 100 << 20).await.unwrap();
    let mut second = std::pin::pin!(unanswered.add_payments(10, 100 << 20));
    for (result_count, expected) in [(0, false), (5, false), (1, true)] {
        unanswered.remove_payments(result_count);
        assert_eq!(futures::poll!(&mut second).is_ready(), expected);
    }
}

fn create_proxied_request(path: &str, client: &str) -> Request<()> {
    let request = Request::get(format!("http://server{path}"));
    request.header("x-forwarded-for", client).body(()).unwrap()
}

async fn connect_http2(address: SocketAddr) -> h2::client::SendRequest<Bytes> {
    let (sender, connection) = (h2::client::handshake(send_text(address, "").await).await).unwrap();
    tokio::spawn(connection);
    sender.ready().await.unwrap()
}

#[tokio::test]
async fn eviction_on_a_trusted_proxys_connection_resets_one_stream() {
    for (trusted_proxies, expected_statuses) in [
        (TrustedProxies::from_localhost(), [200, 200, 429, 200]),
        (TrustedProxies::default(), [200, 200, 429, 429]),
    ] {
        let exports = Limit::new("max_exports", 2);
        let export_blocks = async move || match exports.acquire_subscription() {
            Ok(permit) => Ok(Body::from_stream(
                permit.attach(stream::pending::<Result<Bytes, tonic::Status>>()),
            )),
            Err(_) => Err(axum::http::StatusCode::TOO_MANY_REQUESTS),
        };
        let config = PortConfig {
            trusted_proxies,
            ..create_small_config()
        };
        let (_, address) = start_port(config, Router::new().route("/export", get(export_blocks)));
        let (mut sender, mut bodies) = (connect_http2(address).await, Vec::new());
        let clients = ["192.0.2.1", "192.0.2.1", "192.0.2.1", "192.0.2.2"];
        for (client, expected) in clients.into_iter().zip(expected_statuses) {
            let request = create_proxied_request("/export", client);
            let response = sender.send_request(request, true).unwrap().0.await.unwrap();
            assert_eq!(response.status(), expected);
            bodies.push(response.into_body());
        }
        if expected_statuses[3] == 200 {
            let error = timeout(TIMEOUT, bodies[0].data()).await.unwrap();
            assert!(error.unwrap().unwrap_err().is_reset());
            assert!(futures::poll!(std::pin::pin!(bodies[1].data())).is_pending());
        }
    }
}

#[tokio::test]
async fn shared_connection_survives_cancelled_requests_and_large_headers() {
    let (_, address) = start_port(create_small_config(), Router::new().route("/ok", get("ok")));
    let mut sender = connect_http2(address).await;
    let mut request = create_proxied_request("/ok", "192.0.2.1");
    let cookie = "a".repeat(8000).parse().unwrap();
    for name in ["a", "b", "c"] {
        (request.headers_mut()).insert(name, axum::http::HeaderValue::clone(&cookie));
    }
    let response = sender.send_request(request, true).unwrap().0.await.unwrap();
    assert_eq!(response.status(), 200);
    for _ in 0..100 {
        let request = create_proxied_request("/ok", "192.0.2.1");
        let (_response, mut stream) = sender.send_request(request, false).unwrap();
        stream.send_reset(h2::Reason::CANCEL);
        sender = sender.ready().await.unwrap();
    }
    let request = create_proxied_request("/ok", "192.0.2.2");
    let response = sender.send_request(request, true).unwrap().0.await.unwrap();
    assert_eq!(response.status(), 200);
}

#[tokio::test]
async fn idle_connection_outlasts_a_proxys_idle_timeout() {
    let (_, address) = start_port(create_small_config(), Router::new().route("/ok", get("")));
    let request = "GET /ok HTTP/1.1\r\nhost: server\r\n\r\n";
    let (unused, mut used) = (
        send_text(address, "").await,
        send_text(address, request).await,
    );
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(used.read_u8().await.unwrap());
    }
    tokio::time::pause();
    tokio::time::sleep(Duration::from_secs(600)).await;
    tokio::time::resume();
    for mut stream in [unused, used] {
        stream.write_all(request.as_bytes()).await.unwrap();
        assert_eq!(read_status(&mut stream).await, Some(200));
    }
}

#[tokio::test]
async fn small_requests_of_one_connection_wait_concurrently() {
    // More than can run in the connection's task.
    const REQUEST_COUNT: usize = 100;
    let barrier = std::sync::Arc::new(tokio::sync::Barrier::new(REQUEST_COUNT));
    let wait_for_all = async move || barrier.wait().await.is_leader().to_string();
    let config = PortConfig {
        small_paths: &["/wait"],
        ..create_small_config()
    };
    let (_, address) = start_port(config, Router::new().route("/wait", get(wait_for_all)));
    let mut sender = connect_http2(address).await;
    let responses = (0..REQUEST_COUNT).map(|_| {
        let request = create_proxied_request("/wait", "192.0.2.1");
        sender.send_request(request, true).unwrap().0
    });
    let responses = timeout(TIMEOUT, futures::future::try_join_all(responses)).await;
    for response in responses.unwrap().unwrap() {
        assert_eq!(response.status(), 200);
    }
}
