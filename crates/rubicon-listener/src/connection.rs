//! Serves one TCP connection: the handshake, HTTP settings, authentication and each request's charges.

use std::{
    convert::Infallible,
    error::Error,
    io,
    pin::pin,
    sync::{Arc, OnceLock},
    task::Poll,
    time::Duration,
};

use axum::{
    Json,
    body::{Body, HttpBody},
    http::{HeaderMap, HeaderValue, Request, StatusCode, header},
    response::{IntoResponse, Response},
};
use constant_time_eq::constant_time_eq;
use futures::{StreamExt, stream::FuturesUnordered};
use hyper::{body::Incoming, service::service_fn};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::conn::auto,
};
use parking_lot::Mutex;
use rubicon_api::{
    MethodLimits,
    credential::CREDENTIAL_HEADER,
    response_budget::{self, CLIENT_HEADER, ResponseBudget},
};
use rubicon_types::{NodeId, PublicKey};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    time::timeout,
};
use tokio_rustls::TlsAcceptor;
use tonic::{Code, Status};

use crate::{
    Caller, Handler, Permit,
    caller::Connection,
    large_answer::LargeAnswer,
    read_access::Authorization,
    request_body::{BodyOutcome, Framing, RequestBody},
    response_body::ResponseBody,
    shared_writes::SharedWrites,
    shares::Priority,
    streams::StreamExecutor,
};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long an HTTP/1 connection may wait for a request's head. A proxy must be the side that closes
/// an idle connection, or a request that crosses the close fails. Proxies keep one for up to 600 s.
const IDLE_TIMEOUT: Duration = Duration::from_secs(650);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(20);
const MAX_STREAMS_PER_CONNECTION: u32 = 4096;
pub(crate) const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// Far above the stream window, so that one client's unread streams cannot stall a proxy's other clients.
const PROXY_WINDOW_BYTES: u32 = 1 << 30;
/// The largest HTTP/2 frame and request head. The connection limit bounds these buffers.
const MAX_READ_BUFFER_BYTES: u32 = 32 << 10;
/// The charge for a request's task, headers and initial buffers.
const REQUEST_BYTES: usize = 24 << 10;
/// The charge for a request to one of [`PortConfig::small_paths`](crate::PortConfig::small_paths).
pub const SMALL_REQUEST_BYTES: usize = 8 << 10;
/// A status message travels in a header. One above the client's limit would end the whole connection.
const MAX_STATUS_MESSAGE_BYTES: usize = 1024;
const RETRY_AFTER_S: u32 = 1;

pub(crate) struct ConnectionService {
    connection: Arc<Connection>,
    handler: Handler,
    /// The connection's part of the connection limit.
    permit: Mutex<Permit>,
    /// The first credential on this connection and its signer, so that it costs one signature check.
    credential: OnceLock<(HeaderValue, Option<PublicKey>)>,
    /// That signer, once the connection has used its reserved capacity.
    member_key: OnceLock<PublicKey>,
    /// The last one on this connection, so that a repeated token costs one signature check.
    authorization: Mutex<Option<Arc<Authorization>>>,
}

impl ConnectionService {
    /// Takes a part of the connection limit for `connection`, which may evict another.
    pub fn new(connection: Arc<Connection>, handler: Handler) -> Result<Arc<Self>, Status> {
        let caller = Caller::new(connection);
        Ok(Arc::new(Self {
            permit: acquire_connection_permit(&caller)?.into(),
            connection: caller.connection,
            handler,
            credential: OnceLock::new(),
            member_key: OnceLock::new(),
            authorization: Mutex::default(),
        }))
    }

    /// Returns when the connection ends or is evicted.
    pub async fn serve_stream(
        self: Arc<Self>,
        stream: TcpStream,
        tls: Option<TlsAcceptor>,
    ) -> io::Result<()> {
        stream.set_nodelay(true)?;
        // It ends the HTTP/1 subscriptions of a peer that lost power. Some sandboxed kernels lack the option.
        let keepalive = TcpKeepalive::new()
            .with_time(KEEP_ALIVE_INTERVAL)
            .with_interval(KEEP_ALIVE_INTERVAL);
        let _ = SockRef::from(&stream).set_tcp_keepalive(&keepalive);
        let serve = async {
            match tls {
                Some(acceptor) => {
                    let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
                    Box::pin(self.serve_requests(stream)).await
                }
                None => {
                    timeout(IDLE_TIMEOUT, stream.readable()).await??;
                    Box::pin(self.serve_requests(stream)).await
                }
            }
        };
        let result = self.connection.closed.run_until_cancelled(serve).await;
        result.unwrap_or_else(|| Err(io::Error::other("evicted at a limit")))
    }

    pub async fn serve_requests(
        self: &Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    ) -> io::Result<()> {
        // `journal/decisions/api/proxies.md` lists the libraries' other defaults, and why they stay.
        let is_proxy = self.connection.is_proxy;
        let executor = StreamExecutor::new(is_proxy);
        let mut builder = auto::Builder::new(executor.clone());
        builder
            .http1()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(MAX_READ_BUFFER_BYTES as usize)
            // Queued chunks keep their charge, and copies of them would not.
            .writev(true);
        builder
            .http2()
            .timer(TokioTimer::new())
            .keep_alive_interval(KEEP_ALIVE_INTERVAL)
            .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            // By default, 20 cancelled requests in one read end the connection.
            .max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize)
            .max_header_list_size(MAX_READ_BUFFER_BYTES)
            .max_frame_size(MAX_READ_BUFFER_BYTES);
        if is_proxy {
            builder
                .http2()
                .initial_connection_window_size(PROXY_WINDOW_BYTES)
                // By default, the 1,025th stream error in a connection's lifetime ends it.
                .max_local_error_reset_streams(None);
        }
        let service = service_fn(|request: Request<Incoming>| {
            let is_small = self
                .connection
                .port
                .small_paths
                .contains(&request.uri().path());
            executor.set_next_small(is_small);
            self.clone().handle_request(request, is_small)
        });
        let stream = TokioIo::new(SharedWrites::new(stream));
        let mut connection = pin!(builder.serve_connection(stream, service));
        // Polling these takes locks that all connections share, so it happens only when one wakes.
        let mut ends = FuturesUnordered::from_iter([async {
            tokio::select! {
                () = self.wait_for_removal() => Err("its key has left the topology"),
                () = self.connection.port.drained.cancelled() => Ok(()),
            }
        }]);
        let mut serve = pin!(std::future::poll_fn(|context| {
            if let Poll::Ready(Some(end)) = ends.poll_next_unpin(context) {
                end?;
                connection.as_mut().graceful_shutdown();
            }
            connection.as_mut().poll(context)
        }));
        let result: Result<(), Box<dyn Error + Send + Sync>> =
            executor.run_connection(serve.as_mut()).await;
        result.map_err(io::Error::other)
    }

    /// Completes when the process whose capacity this connection uses has left the topology.
    async fn wait_for_removal(&self) {
        let mut node_ids = self.connection.port.node_ids.subscribe();
        let removal = node_ids.wait_for(|ids| {
            self.member_key
                .get()
                .is_some_and(|key| !ids.contains_key(key))
        });
        drop(removal.await);
    }

    async fn handle_request(
        self: Arc<Self>,
        request: Request<Incoming>,
        is_small: bool,
    ) -> Result<Response, Infallible> {
        let is_grpc = is_grpc_request(request.headers());
        let create_refusal = move |refusal: Status| match is_grpc {
            true => refusal.into_http(),
            false => create_http_refusal(&refusal),
        };
        let response = match self.start_request(request, is_grpc, is_small) {
            Ok((handler, charges)) => {
                let response = handler.await;
                (charges.charge_response(response)).unwrap_or_else(create_refusal)
            }
            Err(refusal) => create_refusal(refusal),
        };
        Ok(match is_grpc {
            true => truncate_status_message(response),
            false => response,
        })
    }

    /// It is synchronous, so that its variables take no memory while the request waits.
    fn start_request(
        &self,
        request: Request<Incoming>,
        is_grpc: bool,
        is_small: bool,
    ) -> Result<(impl Future<Output = Response> + use<>, RequestCharges), Status> {
        if self.connection.port.is_draining() {
            return Err(Status::unavailable("the server is stopping"));
        }
        let framing = match is_grpc {
            true => Framing::Grpc(MethodLimits::find(request.uri().path())?),
            false => Framing::Http,
        };
        self.connection.record_activity();
        let caller = self.authenticate_request(request.headers());
        let head_bytes: usize = (request.headers().iter())
            .map(|(name, value)| name.as_str().len() + value.len())
            .sum();
        let fixed_bytes = if is_small {
            SMALL_REQUEST_BYTES
        } else {
            REQUEST_BYTES
        };
        let permit = caller.reserve_bytes(fixed_bytes.max(2 * head_bytes))?;
        let outcome = Arc::new(BodyOutcome::default());
        let (head, body) = request.into_parts();
        let body = RequestBody::new(body, framing, caller.clone(), Arc::downgrade(&outcome))?;
        let request = Request::from_parts(head, Body::new(body));
        let handler = caller.clone().run_handler(|| (self.handler)(request));
        // The results of payments are bounded, and must not compete with exports.
        let large_answer = (!framing.is_stream()).then(|| LargeAnswer::new(&caller));
        let budget = large_answer.clone().map(|answer| answer as _);
        let charges = RequestCharges {
            caller,
            permit,
            outcome,
            large_answer,
        };
        Ok((response_budget::run_with_budget(budget, handler), charges))
    }

    fn read_authorization(&self, headers: &HeaderMap) -> Option<Arc<Authorization>> {
        self.connection.port.get_private_peers()?;
        let (header, mut last) = (
            headers.get(header::AUTHORIZATION)?,
            self.authorization.lock(),
        );
        // Clients of a proxy share its connection, so the comparison must not leak the last one's token.
        last.take_if(|last| !constant_time_eq(last.header.as_bytes(), header.as_bytes()));
        Some(
            last.get_or_insert_with(|| Authorization::new(header).into())
                .clone(),
        )
    }

    fn authenticate_request(&self, headers: &HeaderMap) -> Caller {
        let authorization = self.read_authorization(headers);
        let create_caller = |peer: Option<(NodeId, bool)>| Caller {
            connection: self.connection.clone(),
            node: peer.map(|(id, _)| id),
            authorization: authorization.clone(),
            forwarded_client: (peer.filter(|(_, is_gateway)| *is_gateway))
                .and_then(|_| headers.get(CLIENT_HEADER)?.to_str().ok()?.parse().ok()),
        };
        let port = &self.connection.port;
        if self.connection.is_proxy
            && let Some(address) = port.trusted_proxies.find_client(headers)
        {
            // A credential would give its reserve to a connection that other clients share.
            return Caller {
                connection: self.connection.create_forwarded(address),
                ..create_caller(None)
            };
        }
        let Some(credential) = headers.get(CREDENTIAL_HEADER) else {
            return create_caller(None);
        };
        let (verified, key) = (self.credential).get_or_init(|| {
            (
                credential.clone(),
                port.verify_credential(credential.as_bytes()),
            )
        });
        let Some(key) = key.filter(|_| verified == credential) else {
            return create_caller(None);
        };
        // The borrow delays a change of the topology until `member_key` is set.
        let node_ids = port.node_ids.borrow();
        let caller = create_caller(node_ids.get(&key).copied());
        if caller.is_topology_process()
            && self.member_key.set(key).is_ok()
            && let Ok(permit) = acquire_connection_permit(&caller)
        {
            *self.permit.lock() = permit;
        }
        caller
    }
}

/// What a request holds until its handler returns.
struct RequestCharges {
    caller: Caller,
    permit: Permit,
    outcome: Arc<BodyOutcome>,
    large_answer: Option<Arc<LargeAnswer>>,
}

impl RequestCharges {
    /// Moves the charges to `response`, unless the request's body or the response exceeds a limit.
    fn charge_response(self, response: Response) -> Result<Response, Status> {
        if let Some(answer) = &self.large_answer {
            // A refusal can still be the response, instead of cutting it off.
            answer.charge_message(response.size_hint().lower() as usize)?;
        }
        if let Some(refusal) = self.outcome.refusal.get() {
            return Err(refusal.clone());
        }
        Ok(response.map(|inner| {
            Body::new(ResponseBody {
                inner,
                caller: self.caller,
                large_answer: self.large_answer,
                permit: Arc::new(self.permit),
                has_sent_chunk: false,
            })
        }))
    }
}

fn acquire_connection_permit(caller: &Caller) -> Result<Permit, Status> {
    (caller.connection.port.connections).acquire_units(caller, 1, Priority::Required)
}

/// Whether `headers` are those of a gRPC request.
pub fn is_grpc_request(headers: &HeaderMap) -> bool {
    (headers.get(header::CONTENT_TYPE))
        .is_some_and(|value| value.as_bytes().starts_with(b"application/grpc"))
}

/// An error may quote its request, so its length is the client's choice.
fn truncate_status_message(response: Response) -> Response {
    match Status::from_header_map(response.headers()) {
        Some(status) if status.message().len() > MAX_STATUS_MESSAGE_BYTES => {
            let message = status.message();
            let end = message.floor_char_boundary(MAX_STATUS_MESSAGE_BYTES);
            Status::new(status.code(), format!("{}...", &message[..end])).into_http()
        }
        _ => response,
    }
}

fn create_http_refusal(refusal: &Status) -> Response {
    let (status, name) = match refusal.code() {
        Code::ResourceExhausted => (StatusCode::TOO_MANY_REQUESTS, "limit_reached"),
        Code::DeadlineExceeded => (StatusCode::REQUEST_TIMEOUT, "limit_reached"),
        _ => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
    };
    let body = serde_json::json!({
        "error": name,
        "message": refusal.message(),
        "retry_after_ms": RETRY_AFTER_S * 1000,
    });
    (status, [(header::RETRY_AFTER, RETRY_AFTER_S)], Json(body)).into_response()
}
