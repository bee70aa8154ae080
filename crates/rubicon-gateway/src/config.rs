//! The gateway's settings.

use std::{num::NonZeroU32, path::PathBuf};

use rubicon_listener::{Peers, TlsConfig, TrustedProxies};
use serde::{Deserialize, Serialize};

/// TLS and limits. Every key is optional.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewayConfig {
    /// Open connections. A further one replaces the longest idle one.
    pub max_connections: u32,
    /// The memory of all requests, unanswered payments, exported blocks and unsent responses.
    pub max_buffered_mib: u32,
    /// Requests per second from one IP address, with a burst of one second. A stream is one request.
    pub max_requests_per_s: NonZeroU32,
    /// Requests that are waiting for their response.
    pub max_concurrent_requests: u32,
    /// Open `Submit` streams.
    pub max_submit_streams: u32,
    /// The unanswered payments of one `Submit` stream. The gateway then stops reading it.
    pub max_unanswered_bytes: NonZeroU32,
    /// Open account and routing subscriptions.
    pub max_subscriptions: u32,
    /// Open block exports.
    pub max_exports: u32,
    /// Open feeds.
    pub max_feeds: u32,
    /// How long a single submission waits before it returns the payment's current status.
    pub submit_timeout_ms: u64,
    /// How long a busy `Submit` stream collects payments for one shard before forwarding them.
    pub forward_interval_ms: u16,
    /// The origins of the web pages that may call the HTTP API, or `"*"` for all.
    pub allowed_origins: Vec<String>,
    /// The proxies whose `X-Forwarded-For` header names a request's client.
    pub trusted_proxies: TrustedProxies,
    /// Serve HTTPS instead of HTTP.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tls: Option<TlsConfig>,
    /// The processes that get reserved capacity.
    #[serde(skip)]
    pub peers: Option<Peers>,
    /// Where the evidence of a fork is kept for the next run.
    #[serde(skip)]
    pub fork_file: Option<PathBuf>,
}

impl Default for GatewayConfig {
    fn default() -> Self {
        Self {
            max_connections: 20_000,
            max_buffered_mib: 768,
            max_requests_per_s: const { NonZeroU32::new(50_000).unwrap() },
            max_concurrent_requests: 100_000,
            max_submit_streams: 128,
            max_unanswered_bytes: const { NonZeroU32::new(64 << 20).unwrap() },
            max_subscriptions: 1024,
            max_exports: 256,
            max_feeds: 32,
            submit_timeout_ms: 20_000,
            forward_interval_ms: 20,
            allowed_origins: Vec::new(),
            trusted_proxies: TrustedProxies::from_localhost(),
            tls: None,
            peers: None,
            fork_file: None,
        }
    }
}
