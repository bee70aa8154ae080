//! The host list, and the placement of processes on it.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, Ipv4Addr, SocketAddr},
    num::{NonZeroU64, NonZeroUsize},
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use rubicon_archive::ArchiveConfig;
use rubicon_types::{Role, check_site_name};
use serde::Deserialize;

use crate::{ChainSpec, RoleKind, archivers::ArchiveLayout, files};

/// With fewer hosts, a validator would lose over a quarter of its capacity.
const MIN_HOSTS_FOR_DEDICATED_CONSENSUS: usize = 4;

/// The machines of a deployment: a TOML file of `[[host]]` tables.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostList {
    /// The hosts.
    #[serde(rename = "host")]
    pub hosts: Vec<Host>,
    /// An archive that every host can open. By default, two hosts each have a copy in a directory.
    pub archive: Option<ArchiveConfig>,
}

/// One machine.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Host {
    /// The label that `rubicon host` takes.
    pub name: String,
    /// The DNS name or IP address that others dial. Defaults to `name`.
    pub address: Option<String>,
    /// The failure domain, such as a data centre. Either every host of a list has one, or none.
    pub site: Option<String>,
    /// Where the peer and API ports listen. Defaults to `address` if it is an IP address, else to `0.0.0.0`.
    pub listen_ip: Option<IpAddr>,
    /// Where the admin ports listen. Defaults to loopback.
    pub admin_listen_ip: Option<IpAddr>,
    /// The gateway's API port; the other ports follow it. Defaults to 7700.
    pub first_port: Option<u16>,
    /// Weights the automatic placement and sizes the thread pools.
    pub cores: Option<NonZeroUsize>,
    /// Processes placed here by name.
    pub nodes: Vec<String>,
    /// The roles that automatic placement may put here. Defaults to all, or to none if `nodes` is set.
    pub roles: Option<Vec<RoleKind>>,
    /// The log budget of each process here.
    pub disk_budget_mib: Option<NonZeroU64>,
}

impl Host {
    pub(crate) fn check_fields(&self) -> Result<()> {
        let is_valid_name = |text: &str| {
            let is_allowed =
                |character: char| character.is_ascii_alphanumeric() || "-_.".contains(character);
            !text.is_empty() && text.chars().all(is_allowed)
        };
        let (name, address) = (&self.name, self.get_address());
        ensure!(
            is_valid_name(name),
            "host name {name:?} must consist of letters, digits, '-', '_' and '.'"
        );
        // An IPv6 address may be in brackets.
        let is_ip_address = address.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
        ensure!(
            is_ip_address || is_valid_name(address),
            "host {name}: address is {address:?}; expected a DNS name or an IP address, without a scheme or port"
        );
        if let Some(site) = &self.site {
            check_site_name(site).with_context(|| format!("host {name}"))?;
        }
        ensure!(
            self.first_port != Some(0),
            "host {name}: first_port is 0; expected 1 to 65535"
        );
        Ok(())
    }

    pub(crate) fn get_listen_ip(&self) -> IpAddr {
        let literal = self.get_address().parse().ok();
        self.listen_ip
            .or(literal)
            .unwrap_or(Ipv4Addr::UNSPECIFIED.into())
    }

    pub(crate) fn get_admin_listen_ip(&self) -> IpAddr {
        self.admin_listen_ip.unwrap_or(Ipv4Addr::LOCALHOST.into())
    }

    /// The `host:port` that others dial.
    pub(crate) fn format_address(&self, port: u16) -> String {
        match self.get_address().parse() {
            Ok(ip) => SocketAddr::new(ip, port).to_string(),
            Err(_) => format!("{}:{port}", self.get_address()),
        }
    }

    fn get_core_count(&self) -> usize {
        self.cores.map_or(1, usize::from)
    }

    pub(crate) fn get_address(&self) -> &str {
        self.address.as_ref().unwrap_or(&self.name)
    }

    /// Whether a process that must run in `required_site` may run here.
    fn is_in_site(&self, required_site: Option<&str>) -> bool {
        (self.site.as_deref().zip(required_site)).is_none_or(|(site, required)| site == required)
    }

    pub(crate) fn accepts_role(&self, role: RoleKind) -> bool {
        self.roles
            .as_ref()
            .map_or(self.nodes.is_empty(), |roles| roles.contains(&role))
    }
}

impl HostList {
    /// Reads the file at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        files::read_toml(path)
    }

    /// Returns the host index of each of `nodes`. Unlisted processes go to the eligible host with
    /// the fewest processes of their role per core, then the fewest of their role in its site, and
    /// then the fewest of any role per core. `required_sites` has an entry for each of `nodes`.
    pub(crate) fn place_nodes(
        &self,
        spec: &ChainSpec,
        nodes: &[(String, Role)],
        required_sites: &[Option<&str>],
    ) -> Result<Vec<usize>> {
        self.check_hosts()?;
        let mut placement = vec![None; nodes.len()];
        let mut role_counts = vec![[0u64; 5]; self.hosts.len()];
        for (host_index, host) in self.hosts.iter().enumerate() {
            for name in &host.nodes {
                let index = nodes.iter().position(|(node_name, _)| node_name == name);
                let index = index.with_context(|| {
                    format!("host {}: the chain has no process {name:?}", host.name)
                })?;
                ensure!(
                    placement[index].replace(host_index).is_none(),
                    "process {name} is listed twice"
                );
                ensure!(
                    spec.sites.is_empty() || host.is_in_site(required_sites[index]),
                    "host {} is in site {}, but the workload puts {name} in site {}",
                    host.name,
                    host.site.as_deref().unwrap_or_default(),
                    required_sites[index].unwrap_or_default()
                );
                role_counts[host_index][RoleKind::from(nodes[index].1) as usize] += 1;
            }
        }
        let layout = ArchiveLayout::new(spec, self);
        let (archivers, mut unlisted): (Vec<_>, Vec<_>) = (0..nodes.len())
            .filter(|&index| placement[index].is_none())
            .partition(|&index| {
                RoleKind::from(nodes[index].1) == RoleKind::Archiver
                    && (layout.copy_count > 1 || !self.can_spread_archivers())
            });
        // Consensus processes go first; interleaved with other verifiers, they could all share a host.
        unlisted.sort_by_key(|&index| {
            matches!(
                nodes[index].1,
                Role::Verifier {
                    runs_consensus: false,
                    ..
                }
            )
        });
        let reservations = self.reserve_hosts(spec, nodes, &placement, required_sites);
        for node_index in unlisted {
            let (name, role) = (&nodes[node_index].0, RoleKind::from(nodes[node_index].1));
            let mut site_counts = BTreeMap::new();
            for (host, counts) in self.hosts.iter().zip(&role_counts) {
                *site_counts.entry(&host.site).or_insert(0) += counts[role as usize];
            }
            let get_load = |&index: &usize| {
                let core_count = self.hosts[index].get_core_count() as u64;
                let counts = role_counts[index];
                let [role_load, total_load] = [counts[role as usize], counts.iter().sum()]
                    .map(|count| (count << 20) / core_count);
                (role_load, site_counts[&self.hosts[index].site], total_load)
            };
            let eligible =
                (0..self.hosts.len()).filter(|&index| match (&reservations, nodes[node_index].1) {
                    (Some(reservations), Role::Verifier { validator, .. }) => {
                        reservations[usize::from(validator)].contains(&index)
                    }
                    _ => {
                        let host = &self.hosts[index];
                        host.accepts_role(role) && host.is_in_site(required_sites[node_index])
                    }
                });
            let host_index = eligible.min_by_key(get_load).with_context(|| {
                let site = required_sites[node_index].map(|site| format!(" in site {site}"));
                let site = site.unwrap_or_default();
                format!("no host lists {name} or accepts the role {role}{site}")
            })?;
            role_counts[host_index][role as usize] += 1;
            placement[node_index] = Some(host_index);
        }
        for node_index in archivers {
            let copy = layout.find_copy(node_index, nodes.len()).unwrap_or(0);
            placement[node_index] = Some(layout.choose_host(self, copy, nodes, &placement));
        }
        layout.check_placement(self, &placement)?;
        Ok(placement.into_iter().flatten().collect())
    }

    /// Gives each validator hosts of its own, with cores in proportion to its load. Returns `None`
    /// if there are too few hosts for that.
    fn reserve_hosts(
        &self,
        spec: &ChainSpec,
        nodes: &[(String, Role)],
        placement: &[Option<usize>],
        required_sites: &[Option<&str>],
    ) -> Option<Vec<BTreeSet<usize>>> {
        let mut reservations = vec![BTreeSet::new(); spec.validator_count.into()];
        let (mut loads, mut unlisted_counts) =
            (vec![0.0; reservations.len()], vec![0; reservations.len()]);
        let mut validator_sites = vec![None; reservations.len()];
        for (((_, role), host_index), site) in nodes.iter().zip(placement).zip(required_sites) {
            if let Role::Verifier {
                validator, shards, ..
            } = *role
            {
                let validator = usize::from(validator);
                validator_sites[validator] = *site;
                reservations[validator].extend(*host_index);
                loads[validator] += spec.sum_shard_weights(shards);
                unlisted_counts[validator] += usize::from(host_index.is_none());
            }
        }
        let mut free_hosts: Vec<_> = (0..self.hosts.len())
            .filter(|index| self.hosts[*index].accepts_role(RoleKind::Verifier))
            .filter(|index| !reservations.iter().any(|hosts| hosts.contains(index)))
            .collect();
        free_hosts.sort_by_key(|&index| Reverse(self.hosts[index].get_core_count()));
        for host_index in free_hosts {
            let compute_supply = |validator: &usize| {
                let cores = reservations[*validator]
                    .iter()
                    .map(|&index| self.hosts[index].get_core_count());
                cores.sum::<usize>() as f64 / loads[*validator].max(f64::EPSILON)
            };
            let validators = (0..loads.len()).filter(|&validator| {
                unlisted_counts[validator] > 0
                    && self.hosts[host_index].is_in_site(validator_sites[validator])
            });
            if let Some(validator) = validators
                .min_by(|left, right| compute_supply(left).total_cmp(&compute_supply(right)))
            {
                reservations[validator].insert(host_index);
                unlisted_counts[validator] -= 1;
            }
        }
        (!reservations.iter().any(BTreeSet::is_empty)).then_some(reservations)
    }

    /// The cores that each verifier has for shards, in the order of `nodes`: its share of its host's.
    /// A consensus process keeps a one-core host to itself if its validator has enough other hosts,
    /// since every tick's votes would otherwise wait behind its builds.
    pub(crate) fn list_verifier_cores(
        &self,
        spec: &ChainSpec,
        nodes: &[(String, Role)],
        placement: &[usize],
    ) -> Vec<f64> {
        let host_indexes = (nodes.iter().zip(placement)).filter_map(|((_, role), index)| {
            matches!(role, Role::Verifier { .. }).then_some(*index)
        });
        let compute_share = |index: usize| {
            let sibling_count = host_indexes.clone().filter(|other| *other == index).count();
            self.hosts[index].get_core_count() as f64 / sibling_count as f64
        };
        let process_count = usize::from(spec.verifiers_per_validator);
        let mut cores = Vec::new();
        for indexes in Vec::from_iter(host_indexes.clone()).chunks(process_count) {
            let is_dedicated = self.hosts[indexes[0]].cores == Some(NonZeroUsize::MIN)
                && BTreeSet::from_iter(indexes).len() >= MIN_HOSTS_FOR_DEDICATED_CONSENSUS;
            cores.push(if is_dedicated {
                0.0
            } else {
                compute_share(indexes[0])
            });
            cores.extend(indexes[1..].iter().copied().map(compute_share));
        }
        cores
    }

    fn can_spread_archivers(&self) -> bool {
        self.archive.is_some()
            && self
                .hosts
                .iter()
                .any(|host| host.accepts_role(RoleKind::Archiver))
    }

    fn check_hosts(&self) -> Result<()> {
        let mut names = BTreeSet::new();
        for host in &self.hosts {
            host.check_fields()?;
            ensure!(
                names.insert(&host.name),
                "two hosts are named {}",
                host.name
            );
        }
        let find_host = |has_site| {
            self.hosts
                .iter()
                .find(|host| host.site.is_some() == has_site)
        };
        if let (Some(labelled), Some(unlabelled)) = (find_host(true), find_host(false)) {
            bail!(
                "host {} has a site, but host {} has none; give a site to every host or to none",
                labelled.name,
                unlabelled.name
            );
        }
        if let Some(ArchiveConfig::Directory(path)) = &self.archive {
            ensure!(
                path.is_absolute() || path.starts_with(".."),
                "archive.directory is {path:?}, which is relative to each config.toml, so every process would have an archive of its own; expected an absolute path"
            );
        }
        Ok(())
    }
}

/// Chooses each collator's standby, given each one's failure domain: its site or its host. The two
/// share one only if all collators do. Each collator is standby once, unless one domain has over half.
pub(crate) fn choose_standbys(domains: &[impl Ord + Copy]) -> Vec<u16> {
    let count = domains.len();
    let mut order: Vec<usize> = (0..count).collect();
    order.sort_by_key(|&collator| domains[collator]);
    let groups = order.chunk_by(|&left, &right| domains[left] == domains[right]);
    let largest_group = groups.map(<[_]>::len).max().unwrap_or(0);
    let has_one_domain = largest_group == count;
    let (mut standbys, mut standby_counts) = (vec![0; count], vec![0; count]);
    for (rank, &owner) in order.iter().enumerate() {
        // Rotating by the largest group's size leaves every group, if none has over half.
        let first = rank + if has_one_domain { 1 } else { largest_group };
        let standby = (first..first + count)
            .map(|rank| order[rank % count])
            .filter(|&candidate| candidate != owner)
            .filter(|&candidate| has_one_domain || domains[candidate] != domains[owner])
            .min_by_key(|&candidate| standby_counts[candidate])
            .expect("a chain has at least two collators");
        standby_counts[standby] += 1;
        standbys[owner] = standby as u16;
    }
    standbys
}
