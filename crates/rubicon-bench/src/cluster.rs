//! The chain under test: started here, or already running.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rubicon_client::Client;
use rubicon_deploy::{
    AdminClient, ChainSpec, LocalCluster, LocalOptions, NodeConfig, OpeningAccounts, ProcessUsage,
    Supervisor, SupervisorOptions, measure_directory_bytes,
};
use rubicon_types::{NodeId, Topology};

use crate::run_directory::RunDirectory;
use crate::{RunOptions, Workload};

/// Below the usage sampler's period, so that a silent node does not delay the next sample.
const ADMIN_TIMEOUT: Duration = Duration::from_millis(800);

/// A test chain, and the means to observe and disturb its processes.
pub(crate) struct Cluster {
    pub client: Client,
    pub topology: Topology,
    pub opening_accounts: OpeningAccounts,
    pub admin_client: AdminClient,
    /// The processes end before their directory is removed.
    local: Option<(LocalCluster, RunDirectory)>,
}

impl Workload {
    /// Describes the chain that this workload runs on, with one gateway, indexer and archiver.
    pub fn to_chain_spec(&self) -> Result<ChainSpec> {
        Ok(ChainSpec {
            busy_test_accounts: crate::load::list_busy_senders(self)?,
            name: self.name.clone(),
            committee_size: self.committee_size,
            verifiers_per_validator: self.verifiers_per_validator.into(),
            execution_rounds: self.execution_rounds,
            sites: self.sites.clone(),
            test_account_count: self.accounts.into(),
            ..ChainSpec::for_test_chain(self.seed, self.shards, self.validators)
        })
    }
}

impl Cluster {
    /// Generates the workload's chain, starts its processes and waits until they are ready.
    pub async fn start_local(workload: &Workload, options: &RunOptions) -> Result<Self> {
        let spec = ChainSpec {
            gateway_count: options.wallet_options.wallets.is_some().into(),
            indexer_count: options.indexer.into(),
            archiver_count: options.archiver.into(),
            ..workload.to_chain_spec()?
        };
        let opening_accounts = OpeningAccounts::from(&spec);
        let (options, has_faults) = (
            options.clone(),
            !workload.faults.is_empty() || workload.has_round_trips(),
        );
        let local =
            tokio::task::spawn_blocking(move || start_processes(&spec, &options, has_faults))
                .await??;
        let topology = local.0.supervisor.deployment().topology.clone();
        let urls: Vec<&String> = (topology
            .nodes
            .iter()
            .filter_map(|node| node.api_url.as_ref()))
        .take(1)
        .collect();
        let chain_id = local.0.supervisor.deployment().genesis.compute_chain_id();
        let client = Client::connect_direct(&urls, &chain_id).await?;
        Ok(Self {
            client,
            topology,
            opening_accounts,
            admin_client: AdminClient::new(ADMIN_TIMEOUT),
            local: Some(local),
        })
    }

    /// Connects to a running test chain, retrying until `timeout` while it starts.
    /// The chain is that of the first of `urls`, and not of whichever answers first.
    pub async fn connect(urls: &[String], timeout: Duration) -> Result<Self> {
        let first_url = urls.first().context("--api is missing")?;
        let connect = async || {
            let chain_id = *Client::connect(first_url).await?.chain_id();
            Client::connect_direct(urls, &chain_id).await
        };
        let deadline = tokio::time::Instant::now() + timeout;
        let client = loop {
            match connect().await {
                Err(error) if error.is_retryable() && tokio::time::Instant::now() < deadline => {
                    tokio::time::sleep(Duration::from_millis(250)).await;
                }
                outcome => break outcome?,
            }
        };
        let info = client.chain_info();
        ensure!(
            client.genesis().is_test_chain && !info.test_accounts_json.is_empty(),
            "chain {:?} is not a test chain, so its accounts' keys are unknown",
            client.genesis().name
        );
        Ok(Self {
            topology: serde_json::from_str(&info.test_topology_json)
                .context("invalid test_topology_json")?,
            opening_accounts: serde_json::from_str(&info.test_accounts_json)
                .context("invalid test_accounts_json")?,
            admin_client: AdminClient::new(ADMIN_TIMEOUT),
            client,
            local: None,
        })
    }

    /// Returns the supervisor and directory of a cluster that this process started.
    pub fn get_local(&self) -> Option<(&Supervisor, &RunDirectory)> {
        (self.local.as_ref()).map(|(cluster, directory)| (&cluster.supervisor, directory))
    }

    pub fn get_admin_address(&self, node: NodeId) -> &str {
        &self.topology.nodes[node.index()].admin_address
    }

    /// Reads the CPU time, memory and disk bytes of `node`. Blocks.
    pub fn read_usage(&self, node: NodeId) -> Result<(ProcessUsage, u64)> {
        match self.get_local() {
            Some((supervisor, _)) => {
                let config = NodeConfig::load(&supervisor.deployment().get_config_path(node))?;
                Ok((
                    supervisor.get_usage(node),
                    measure_directory_bytes(config.get_storage_directory()),
                ))
            }
            None => {
                let status = self.admin_client.get_status(self.get_admin_address(node))?;
                Ok((status.usage, status.disk_bytes))
            }
        }
    }
}

fn start_processes(
    spec: &ChainSpec,
    options: &RunOptions,
    enable_fault_hooks: bool,
) -> Result<(LocalCluster, RunDirectory)> {
    let directory = match &options.data_dir {
        Some(path) => RunDirectory::open(path)?,
        None => RunDirectory::create_temporary()?,
    };
    let pinned_cpus = options
        .server_cores
        .map_or(Ok(Vec::new()), |count| choose_cpus(count.get()))?;
    let local_options = LocalOptions {
        enable_fault_hooks,
        disk_budget_mib: options.disk_budget_mib,
        supervisor: SupervisorOptions {
            pinned_cpus,
            ..SupervisorOptions::default()
        },
        ..LocalOptions::default()
    };
    let cluster = LocalCluster::create(spec, &directory.path, local_options)?;
    cluster.supervisor.start_all()?;
    cluster
        .supervisor
        .wait_until_ready(Duration::from_secs(options.timeout_s))?;
    Ok((cluster, directory))
}

/// Chooses the first `count` of the CPUs that this process may use.
#[cfg(target_os = "linux")]
fn choose_cpus(count: usize) -> Result<Vec<usize>> {
    use rustix::thread::{CpuSet, sched_getaffinity};

    let allowed = sched_getaffinity(None)?;
    let cpus: Vec<usize> = (0..CpuSet::MAX_CPU)
        .filter(|cpu| allowed.is_set(*cpu))
        .take(count)
        .collect();
    ensure!(
        cpus.len() == count,
        "--server-cores is {count}, but only {} are available",
        cpus.len()
    );
    Ok(cpus)
}

#[cfg(not(target_os = "linux"))]
fn choose_cpus(_: usize) -> Result<Vec<usize>> {
    anyhow::bail!("--server-cores requires Linux")
}
