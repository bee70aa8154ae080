//! The files of a host that joins a running chain.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use rubicon_master::derive_validator_keys;
use rubicon_node::FIRST_START_FILE;
use rubicon_types::{Hash, MemberProcess, PublicKey, SecretKey, ValidatorKeys};
use serde::{Deserialize, Serialize};

use crate::{
    Deployment, Host, NodeConfig, RoleKind,
    deployment::{CONFIG_FILE, HostFile},
    files,
    generate::{create_host_config, size_resident_memory, size_thread_pools},
    keys::store_key,
    ports::SequentialPorts,
};

/// What a new host is to run.
#[derive(Clone, Debug)]
pub struct JoinSpec {
    /// The host's name, addresses and size.
    pub host: Host,
    /// The verifier processes of the host's one validator; 0 for no validator.
    pub verifier_count: u8,
    /// The number of collators.
    pub collator_count: u8,
    /// Where the processes learn that they are admitted. Empty means the deployment's gateways and collators.
    pub api_urls: Vec<String>,
}

/// The public keys and addresses of a new host, which a change of the members takes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JoinRequest {
    /// [`JoinRequest::FORMAT_VERSION`].
    pub format_version: u32,
    /// The chain that the host is set up for.
    pub chain_id: Hash,
    /// Its validator, if it has one.
    pub validators: Vec<ValidatorKeys>,
    /// Its collators.
    pub collators: Vec<PublicKey>,
    /// The processes of both.
    pub processes: Vec<MemberProcess>,
}

impl JoinRequest {
    /// The version of the file format.
    pub const FORMAT_VERSION: u32 = 1;
}

struct NewProcess {
    description: MemberProcess,
    config: NodeConfig,
    key: SecretKey,
    member_key: SecretKey,
}

impl Deployment {
    /// Creates the keys and configurations of a new host. Returns the path of its [`JoinRequest`].
    pub fn add_joining_host(&self, spec: &JoinSpec) -> Result<PathBuf> {
        spec.host.check_fields()?;
        ensure!(
            spec.host.site.is_some() || self.topology.iter().all(|(_, entry)| entry.site.is_none()),
            "the chain has the sites {:?}; give the new host's with --site",
            self.topology.get_site_names()
        );
        let host_path = self.get_host_path(&spec.host.name);
        ensure!(
            !host_path.exists(),
            "{} exists; a new host needs a new name",
            host_path.display()
        );
        let processes = self.plan_processes(spec)?;
        ensure!(
            !processes.is_empty(),
            "a new host needs a verifier or a collator"
        );
        let mut request = JoinRequest {
            format_version: JoinRequest::FORMAT_VERSION,
            chain_id: self.genesis.compute_chain_id(),
            validators: Vec::new(),
            collators: Vec::new(),
            processes: Vec::new(),
        };
        for NewProcess {
            description,
            config,
            key,
            member_key,
        } in processes
        {
            let directory = self.get_named_directory(&config.name);
            store_key(&directory.join(&config.key_file), &key)?;
            if let Some(file) = &config.validator_key_file {
                store_key(&directory.join(file), &member_key)?;
            } else if config.role == RoleKind::Collator {
                request.collators.push(key.public_key());
            } else {
                // The key has never voted, so an empty data directory has lost nothing.
                files::write_atomically(
                    &directory.join(FIRST_START_FILE),
                    rubicon_node::write_first_start_expiry,
                )?;
                request.validators.push(derive_validator_keys(&key));
            }
            files::write_toml(&directory.join(CONFIG_FILE), &config)?;
            request.processes.push(description);
        }
        let request_path = host_path.with_extension("json");
        files::create_directory(files::get_parent(&host_path))?;
        files::write_json(&request_path, &request)?;
        let nodes = request
            .processes
            .into_iter()
            .map(|process| process.name)
            .collect();
        files::write_toml(&host_path, &HostFile { nodes })?;
        Ok(request_path)
    }

    fn plan_processes(&self, spec: &JoinSpec) -> Result<Vec<NewProcess>> {
        let (host, validator_key) = (&spec.host, SecretKey::generate());
        let mut port_allocator = SequentialPorts::new(host.first_port);
        let mut processes = Vec::new();
        for (role, count) in [
            (RoleKind::Verifier, spec.verifier_count),
            (RoleKind::Collator, spec.collator_count),
        ] {
            for index in 0..count {
                let ports = port_allocator
                    .allocate(role)
                    .context("the host's ports exceed 65535")?;
                let mut config =
                    create_host_config(host, ports, format!("{}-{role}-{index}", host.name), role);
                self.complete_config(&mut config, spec, count);
                let member_key = match role {
                    RoleKind::Verifier => validator_key.clone(),
                    _ => SecretKey::generate(),
                };
                let mut key = member_key.clone();
                if role == RoleKind::Verifier && index > 0 {
                    (key, config.validator_key_file) =
                        (SecretKey::generate(), Some("validator_key".into()));
                }
                let description = MemberProcess {
                    name: config.name.clone(),
                    member_key: member_key.public_key(),
                    public_key: key.public_key(),
                    peer_address: host.format_address(ports.peer),
                    admin_address: host.format_address(ports.admin),
                    api_url: ports.format_api_url(host),
                    site: host.site.clone(),
                };
                description.validate()?;
                processes.push(NewProcess {
                    description,
                    config,
                    key,
                    member_key,
                });
            }
        }
        Ok(processes)
    }

    /// `sibling_count` counts the host's processes with the role of `config`.
    fn complete_config(&self, config: &mut NodeConfig, spec: &JoinSpec, sibling_count: u8) {
        // A snapshot from a peer is far newer than the opening state.
        config.genesis_state_directory = None;
        config.join_api_urls = match spec.api_urls.is_empty() {
            // The topology lists the gateways after the collators.
            true => self
                .list_api_urls()
                .into_iter()
                .rev()
                .map(String::from)
                .collect(),
            false => spec.api_urls.clone(),
        };
        if let Some(core_count) = spec.host.cores.map(usize::from) {
            let is_alone = spec.verifier_count.saturating_add(spec.collator_count) == 1;
            size_thread_pools(config, core_count, sibling_count.into());
            config.min_resident_mib = size_resident_memory(
                &self.genesis,
                config.role,
                core_count,
                sibling_count.into(),
                is_alone,
            );
        }
    }
}
