//! Limits on request rate and on concurrent work.

use std::time::Duration;

use governor::{DefaultKeyedRateLimiter, Quota, RateLimiter};
use rubicon_client::proto::ExportBlocksRequest;
use rubicon_listener::{Caller, Limit, Permit, SMALL_REQUEST_BYTES};
use tonic::Status;

use crate::GatewayConfig;

const CLEANUP_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) struct Limits {
    rate_limiter: DefaultKeyedRateLimiter<u32>,
    max_requests_per_s: u32,
    /// `None` if the byte budget is always reached first.
    requests: Option<Limit>,
    exports: Limit,
    pub feeds: Limit,
    pub submit_streams: Limit,
    pub subscriptions: Limit,
}

impl Limits {
    pub fn new(config: &GatewayConfig) -> Self {
        let create_limit = |name, max_count: u32| Limit::new(name, max_count as usize);
        let max_request_count =
            (u64::from(config.max_buffered_mib) << 20) / SMALL_REQUEST_BYTES as u64;
        Self {
            rate_limiter: RateLimiter::keyed(Quota::per_second(config.max_requests_per_s)),
            max_requests_per_s: config.max_requests_per_s.get(),
            requests: (u64::from(config.max_concurrent_requests) < max_request_count)
                .then(|| create_limit("max_concurrent_requests", config.max_concurrent_requests)),
            exports: create_limit("max_exports", config.max_exports),
            feeds: create_limit("max_feeds", config.max_feeds),
            submit_streams: create_limit("max_submit_streams", config.max_submit_streams),
            subscriptions: create_limit("max_subscriptions", config.max_subscriptions),
        }
    }

    pub fn admit_request(&self) -> Result<Option<Permit>, Status> {
        match self.rate_limiter.check_key(&Caller::current().client_id()) {
            Ok(()) => self
                .requests
                .as_ref()
                .map(Limit::acquire_permit)
                .transpose(),
            Err(_) => Err(rubicon_listener::report_refusal(
                "max_requests_per_s",
                self.max_requests_per_s as usize,
            )),
        }
    }

    pub fn admit_export(&self, request: &ExportBlocksRequest) -> Result<Permit, Status> {
        match request.follow {
            true => self.exports.acquire_subscription(),
            false => self.exports.acquire_permit(),
        }
    }

    pub async fn forget_idle_clients(&self) {
        loop {
            tokio::time::sleep(CLEANUP_INTERVAL).await;
            self.rate_limiter.retain_recent();
        }
    }
}
