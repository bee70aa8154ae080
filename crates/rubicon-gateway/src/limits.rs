//! Limits on request rate and on concurrent work.

use std::{net::IpAddr, sync::Arc, time::Duration};

use futures::{Stream, StreamExt, stream::BoxStream};
use governor::{DefaultKeyedRateLimiter, Quota, RateLimiter};
use rubicon_client::{ClientError, Code};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::GatewayConfig;

const CLEANUP_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) struct Limits {
    rate_limiter: DefaultKeyedRateLimiter<IpAddr>,
    max_requests_per_s: u32,
    requests: Pool,
    pub submit_streams: Pool,
    pub subscriptions: Pool,
    pub exports: Pool,
}

/// A fixed number of permits, named after its configuration key.
pub(crate) struct Pool {
    key: &'static str,
    size: u32,
    permits: Arc<Semaphore>,
}

pub(crate) struct Permit {
    _permit: OwnedSemaphorePermit,
}

impl Pool {
    fn new(key: &'static str, size: u32) -> Self {
        let permits = Arc::new(Semaphore::new(size as usize));
        Self { key, size, permits }
    }

    pub fn acquire_permit(&self) -> Result<Permit, ClientError> {
        let permit = self.permits.clone().try_acquire_owned();
        permit
            .map(|_permit| Permit { _permit })
            .map_err(|_| report_limit(self.key, self.size))
    }
}

impl Permit {
    /// Holds the permit until `stream` is dropped.
    pub fn attach<S: Stream + Send + 'static>(self, stream: S) -> BoxStream<'static, S::Item> {
        let hold_permit = move |_: &S::Item| {
            let _permit = &self;
        };
        stream.inspect(hold_permit).boxed()
    }
}

impl Limits {
    pub fn new(config: &GatewayConfig) -> Self {
        Self {
            rate_limiter: RateLimiter::keyed(Quota::per_second(config.max_requests_per_s)),
            max_requests_per_s: config.max_requests_per_s.get(),
            requests: Pool::new("max_concurrent_requests", config.max_concurrent_requests),
            submit_streams: Pool::new("max_submit_streams", config.max_submit_streams),
            subscriptions: Pool::new("max_subscriptions", config.max_subscriptions),
            exports: Pool::new("max_exports", config.max_exports),
        }
    }

    pub fn admit_request(&self, client: IpAddr) -> Result<Permit, ClientError> {
        match self.rate_limiter.check_key(&client) {
            Ok(()) => self.requests.acquire_permit(),
            Err(_) => Err(report_limit("max_requests_per_s", self.max_requests_per_s)),
        }
    }

    pub async fn forget_idle_clients(&self) {
        loop {
            tokio::time::sleep(CLEANUP_INTERVAL).await;
            self.rate_limiter.retain_recent();
        }
    }
}

fn report_limit(key: &'static str, value: u32) -> ClientError {
    metrics::counter!("rubicon_gateway_limited_requests_total", "limit" => key).increment(1);
    ClientError::new(
        Code::ResourceExhausted,
        format!("the gateway's limit {key} = {value} was reached"),
    )
}
