//! One connection of wallets to a gateway, which is reopened after a failure.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::{HeaderMap, Request, Response, Uri, header::HOST, uri::Authority};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::{TcpSocket, lookup_host};
use tokio::sync::Mutex;

use super::{RECONNECT_DELAY, WalletProtocol};

/// Linux routes all of 127.0.0.0/8 to loopback.
const FIRST_SOURCE_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);

enum Sender {
    Http1(http1::SendRequest<Full<Bytes>>),
    Http2(http2::SendRequest<Full<Bytes>>),
}

pub(super) struct WalletConnection {
    target: Target,
    sender: Mutex<Sender>,
}

struct Target {
    authority: Authority,
    address: SocketAddr,
    index: u32,
    protocol: WalletProtocol,
}

impl WalletConnection {
    /// Opens the connection with `index` to the gateway at `url`.
    pub async fn open(url: &str, index: u32, protocol: WalletProtocol) -> Result<Self> {
        let uri: Uri = url.parse()?;
        ensure!(uri.scheme_str() == Some("http"), "expected an http:// URL");
        let authority = uri.authority().context("the URL has no host")?.clone();
        let host_port = format!(
            "{}:{}",
            authority.host(),
            authority.port_u16().unwrap_or(80)
        );
        let address = (lookup_host(host_port).await?.next()).context("the host has no address")?;
        let target = Target {
            authority,
            address,
            index,
            protocol,
        };
        let sender = target.connect().await?.into();
        Ok(Self { target, sender })
    }

    /// Returns the response, with any trailers among its headers. It resends after a lost connection.
    pub async fn send_until_answered(&self, request: &Request<Bytes>) -> Response<Bytes> {
        loop {
            match self.send_request(request.clone().map(Full::new)).await {
                Ok(response) => return response,
                Err(_) => tokio::time::sleep(RECONNECT_DELAY).await,
            }
        }
    }

    async fn send_request(&self, mut request: Request<Full<Bytes>>) -> Result<Response<Bytes>> {
        let mut sender = self.sender.lock().await;
        let is_ready = match &mut *sender {
            Sender::Http1(sender) => sender.ready().await.is_ok(),
            Sender::Http2(sender) => sender.ready().await.is_ok(),
        };
        if !is_ready {
            *sender = Box::pin(self.target.connect()).await?;
        }
        let authority = &self.target.authority;
        let response = match &mut *sender {
            Sender::Http1(sender) => {
                (request.headers_mut()).insert(HOST, authority.as_str().parse()?);
                futures::future::Either::Left(sender.send_request(request))
            }
            Sender::Http2(sender) => {
                let builder = http::uri::Builder::from(request.uri().clone()).scheme("http");
                *request.uri_mut() = builder.authority(authority.clone()).build()?;
                futures::future::Either::Right(sender.send_request(request))
            }
        };
        drop(sender);
        let (mut head, body) = response.await?.into_parts();
        let body = body.collect().await?;
        (head.headers).extend(body.trailers().cloned().unwrap_or_else(HeaderMap::new));
        Ok(Response::from_parts(head, body.to_bytes()))
    }
}

impl Target {
    async fn connect(&self) -> Result<Sender> {
        let socket = match self.address {
            SocketAddr::V4(_) => TcpSocket::new_v4()?,
            SocketAddr::V6(_) => TcpSocket::new_v6()?,
        };
        if cfg!(target_os = "linux") && self.address.is_ipv4() && self.address.ip().is_loopback() {
            let source = Ipv4Addr::from_bits(FIRST_SOURCE_ADDRESS.to_bits() + self.index);
            socket.bind((source, 0).into())?;
        }
        let stream = socket.connect(self.address).await?;
        stream.set_nodelay(true)?;
        let stream = TokioIo::new(stream);
        if self.protocol == WalletProtocol::Http1 {
            let (sender, connection) = http1::handshake(stream).await?;
            tokio::spawn(connection);
            return Ok(Sender::Http1(sender));
        }
        let (sender, connection) = http2::handshake(TokioExecutor::new(), stream).await?;
        tokio::spawn(connection);
        Ok(Sender::Http2(sender))
    }
}
