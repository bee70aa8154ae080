//! The gateway: the client API for all shards, as gRPC and HTTP/JSON on one port.
//!
//! It stores only the evidence of a fork. Every call is forwarded through a direct
//! [`Client`], which follows owner changes and proves every final result.

mod activity;
mod config;
mod export;
mod feed;
mod fork_file;
mod grpc;
mod http;
mod limits;
mod payment_access;
mod router;
mod submit_stream;
mod unexecuted;

use std::{io, path::PathBuf, pin::pin, sync::Arc, time::Duration};

use futures::FutureExt;
use rubicon_client::{
    Client, ClientError, Resends, SubmitOptions,
    proto::{ChainInfo, PaymentLocator, PaymentResult, WaitLevel},
};
use rubicon_ledger::SignedPayment;
use rubicon_listener::{Acceptor, Caller, PortConfig, ReadAccess, TlsError};
use tokio::net::TcpListener;

use crate::{
    activity::Activity, fork_file::ForkFile, limits::Limits, unexecuted::UnexecutedStripes,
};
pub use config::GatewayConfig;
pub use rubicon_listener::{TlsConfig, TrustedProxies};

const STATUS_AFTER_TIMEOUT: Duration = Duration::from_secs(1);

/// A gateway cannot start.
#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    /// The genesis or an API URL is invalid.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// A TLS file is unreadable or invalid.
    #[error(transparent)]
    Tls(#[from] TlsError),
    /// The stored evidence of a fork is unreadable or invalid.
    #[error("cannot read the evidence of a fork in {}: {}; delete it once the chain is recovered", .0.display(), .1)]
    ForkFile(PathBuf, io::Error),
}

/// A gateway. Clones share it.
#[derive(Clone)]
pub struct Gateway(Arc<GatewayState>);

struct GatewayState {
    client: Client,
    config: GatewayConfig,
    acceptor: Acceptor,
    limits: Limits,
    activity: Activity,
    fork_file: ForkFile,
    payment_count: metrics::Counter,
    unexecuted: UnexecutedStripes,
}

impl Gateway {
    /// Creates a gateway for the deployment that `chain_info` describes.
    pub fn new(chain_info: ChainInfo, config: GatewayConfig) -> Result<Self, GatewayError> {
        let client = Client::from_chain_info(chain_info)?;
        let fork_file = ForkFile::open(config.fork_file.clone(), client.verifier())?;
        Ok(Self(Arc::new(GatewayState {
            acceptor: Acceptor::new(PortConfig {
                max_connections: config.max_connections,
                max_buffered_mib: config.max_buffered_mib,
                tls: config.tls.clone(),
                peers: config.peers.clone(),
                trusted_proxies: config.trusted_proxies.clone(),
                small_paths: &[http::SUBMIT_PATH, grpc::SUBMIT_PAYMENT_PATH],
                ..PortConfig::default()
            })?,
            limits: Limits::new(&config),
            fork_file,
            payment_count: metrics::counter!("rubicon_gateway_payments_total"),
            activity: Activity::new(&client),
            unexecuted: UnexecutedStripes::default(),
            client,
            config,
        })))
    }

    /// Serves the API on `listener` until the future is dropped. Needs a Tokio runtime.
    pub async fn serve(&self, listener: TcpListener) {
        let handler = router::create_handler(self.clone());
        tokio::join!(
            self.0.acceptor.serve_with_handler(listener, handler),
            self.0.activity.record_samples(),
            self.0.limits.forget_idle_clients(),
            self.0.fork_file.run_updates(),
        );
    }

    /// The client through which the gateway reaches the chain.
    pub fn client(&self) -> &Client {
        &self.0.client
    }

    /// The API port, for draining it and reloading its certificate.
    pub fn acceptor(&self) -> &Acceptor {
        &self.0.acceptor
    }

    /// Fails, with the reason, unless the gateway sees the master chain and a shard advance, without a fork.
    pub fn check_readiness(&self) -> Result<(), String> {
        let fork = self.0.client.verifier().check_fork();
        metrics::gauge!("rubicon_master_fork_detected").set(u8::from(fork.is_err()));
        fork.map_err(|fork| match self.0.fork_file.update_file() {
            Ok(()) => fork.to_string(),
            Err(error) => {
                format!("{fork}; do not restart, since the evidence is not saved: {error}")
            }
        })?;
        self.0.activity.check_progress()
    }

    /// Submits one payment. After the timeout, returns its current status instead of a result.
    async fn submit_payment(
        &self,
        payment: &SignedPayment,
        wait_level: WaitLevel,
    ) -> PaymentResult {
        let (client, caller) = (&self.0.client, Caller::current());
        self.0.payment_count.increment(1);
        let options = SubmitOptions {
            wait_level,
            resends: Resends::WhileExpiring,
            client: caller.id(),
        };
        let timeout = Duration::from_millis(self.0.config.submit_timeout_ms);
        let deadline =
            pin!(tokio::time::timeout(timeout, caller.wait_for_drain_deadline()).map(drop));
        self.0
            .unexecuted
            .lock_stripe(payment.id())
            .add_payment(payment);
        if let Some(result) = client.submit_until(payment, options, deadline).await {
            self.0
                .unexecuted
                .lock_stripe(payment.id())
                .record_result(payment.id(), &result);
            return result;
        }
        // Boxed, so that each waiting request stays small.
        Box::pin(self.fetch_late_status(payment)).await
    }

    async fn fetch_late_status(&self, payment: &SignedPayment) -> PaymentResult {
        let (client, locator) = (&self.0.client, PaymentLocator::from_payment(payment));
        let status = client.get_status(&locator);
        let status = tokio::time::timeout(STATUS_AFTER_TIMEOUT, status).await;
        // No owner has checked the signatures, so `payment` may be forged to learn another's id.
        let is_readable = |result: &PaymentResult| {
            result.superseding_id.is_empty()
                || ReadAccess::authorize_account(&payment.sender().0).is_ok()
        };
        let result = status.ok().and_then(Result::ok).filter(is_readable);
        client.complete_result(payment, result.unwrap_or_default())
    }
}
