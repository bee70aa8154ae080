//! A client of the admin endpoints.

use std::time::Duration;

use anyhow::{Context, Result};
use rubicon_node::{FaultSettings, NodeStatus, Profile};
use serde::de::DeserializeOwned;

/// A blocking client. Each `admin_address` is a `host:port` from the topology.
#[derive(Clone, Debug)]
pub struct AdminClient(ureq::Agent);

impl AdminClient {
    /// Creates a client whose requests fail after `timeout`.
    pub fn new(timeout: Duration) -> Self {
        let config = ureq::Agent::config_builder()
            .timeout_global(Some(timeout))
            .proxy(None)
            .max_idle_connections(0);
        Self(config.build().into())
    }

    /// Calls `GET /status`.
    pub fn get_status(&self, admin_address: &str) -> Result<NodeStatus> {
        self.get_json(&format!("http://{admin_address}/status"))
    }

    /// Calls `GET /profile`, for the ticks from `from_ms` on.
    pub fn get_profile(&self, admin_address: &str, from_ms: u64) -> Result<Profile> {
        self.get_json(&format!("http://{admin_address}/profile?from_ms={from_ms}"))
    }

    fn get_json<T: DeserializeOwned>(&self, url: &str) -> Result<T> {
        let request = || -> Result<_> {
            Ok(serde_json::from_slice(
                &self.0.get(url).call()?.body_mut().read_to_vec()?,
            )?)
        };
        request().with_context(|| format!("GET {url} failed"))
    }

    /// Whether `GET /ready` succeeds.
    pub fn is_ready(&self, admin_address: &str) -> bool {
        self.0
            .get(format!("http://{admin_address}/ready"))
            .call()
            .is_ok()
    }

    /// Calls `POST /faults`.
    pub fn set_faults(&self, admin_address: &str, settings: &FaultSettings) -> Result<()> {
        let url = format!("http://{admin_address}/faults");
        let request = self.0.post(&url).content_type("application/json");
        request
            .send(serde_json::to_vec(settings)?)
            .with_context(|| format!("POST {url} failed"))?;
        Ok(())
    }
}
