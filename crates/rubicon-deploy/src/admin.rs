//! The bodies of the admin endpoints, and a client for them.

use std::time::Duration;

use anyhow::{Context, Result};
use rubicon_types::{Hash, ShardId, ShardSet};
use serde::{Deserialize, Deserializer, Serialize};

use crate::ProcessUsage;

/// The body of `GET /status`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    /// The process's name in the topology.
    pub name: String,
    /// The chain id.
    pub chain_id: Hash,
    /// Whether the process has caught up, and so `GET /ready` succeeds.
    pub is_ready: bool,
    /// Why the process is not ready.
    pub not_ready_reason: Option<String>,
    /// The last final master height.
    pub master_height: u64,
    /// The master leader's validator index, if known.
    pub master_leader: Option<u16>,
    /// Each shard's owner, as a collator index. Empty on a process without the master chain.
    pub shard_owners: Vec<u16>,
    /// The shards whose state the process holds.
    pub shards: Vec<ReplicaStatus>,
    /// This incarnation's CPU time and memory.
    pub usage: ProcessUsage,
    /// The size of the data directory.
    pub disk_bytes: u64,
}

/// One shard on one process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReplicaStatus {
    /// The shard.
    pub shard: ShardId,
    /// Whether the replica has caught up with the master chain.
    pub is_synced: bool,
    /// The ownership term, while this process owns the shard.
    pub owner_term: Option<u64>,
    /// The last final height that the replica has applied.
    pub final_height: u64,
}

/// The body of `POST /faults`. It replaces the previous settings; the default clears them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FaultSettings {
    /// Cuts the process off from its peers.
    pub partitioned: bool,
    /// Withholds inbound slices. The JSON is a list, or a single fault.
    #[serde(deserialize_with = "deserialize_slice_faults")]
    pub slices: Vec<SliceFault>,
    /// Makes a collator admit payments to congested destinations, as a Byzantine owner can.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub ignores_back_pressure: bool,
}

/// A fault in the delivery of slices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case")]
pub enum SliceFault {
    /// Slices are delivered.
    None,
    /// Deliveries are held until the fault ends, and then released newest first.
    Delay {
        /// The destinations.
        shards: ShardSet,
        /// The sources.
        from_shards: ShardSet,
    },
    /// Deliveries are discarded.
    Drop {
        /// The destinations.
        shards: ShardSet,
        /// The sources.
        from_shards: ShardSet,
    },
}

fn deserialize_slice_faults<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<SliceFault>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a slice fault or a list of them")]
    enum SliceFaults {
        Single(SliceFault),
        List(Vec<SliceFault>),
    }

    Ok(match SliceFaults::deserialize(deserializer)? {
        SliceFaults::Single(fault) => vec![fault],
        SliceFaults::List(faults) => faults,
    })
}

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
        let url = format!("http://{admin_address}/status");
        let request = || -> Result<_> {
            Ok(serde_json::from_slice(
                &self.0.get(&url).call()?.body_mut().read_to_vec()?,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_is_a_single_fault_or_a_list() {
        let fault = r#"{"action": "drop", "shards": [0], "from_shards": [1, 2]}"#;
        for (slices, expected_count) in [
            (fault.to_owned(), 1),
            (format!("[{fault}, {fault}]"), 2),
            ("[]".to_owned(), 0),
        ] {
            let body = format!(r#"{{"slices": {slices}}}"#);
            let settings: FaultSettings = serde_json::from_str(&body).unwrap();
            assert_eq!(settings.slices.len(), expected_count);
        }
    }
}
