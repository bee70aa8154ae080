//! Assigns the processes of a new chain to sites.

use rubicon_types::Role;

use crate::{ChainSpec, Host, HostList, RoleKind, generate::format_verifier_name};

/// Returns each validator's site. Unless `spec` or a host's `nodes` decides it, that is the site
/// with the fewest validators among those that still have a host for another, or else among all.
pub(crate) fn choose_validator_sites<'a>(
    spec: &'a ChainSpec,
    hosts: &'a HostList,
) -> Vec<Option<&'a str>> {
    let find_listed_site = |validator: u16| {
        (0..spec.verifiers_per_validator.into()).find_map(|process_index| {
            let name = format_verifier_name(validator, process_index);
            let mut labelled_hosts = hosts.hosts.iter().filter(|host| host.site.is_some());
            (labelled_hosts.find(|host| host.nodes.contains(&name))?.site).as_deref()
        })
    };
    let mut sites: Vec<_> = (0..spec.validator_count)
        .map(|index| (spec.get_site(index.into())).or_else(|| find_listed_site(index)))
        .collect();
    let host_sites: Vec<&str> = (hosts.hosts.iter())
        .filter(|host| host.accepts_role(RoleKind::Verifier))
        .filter_map(|host: &Host| host.site.as_deref())
        .collect();
    let mut candidates: Vec<(&str, usize)> = Vec::new();
    for site in host_sites {
        match candidates.iter_mut().find(|(name, _)| *name == site) {
            Some((_, host_count)) => *host_count += 1,
            None => candidates.push((site, 1)),
        }
    }
    for validator in 0..sites.len() {
        if sites[validator].is_none() {
            let get_load = |(name, host_count): &&(&str, usize)| {
                let count = sites.iter().filter(|site| **site == Some(name)).count();
                (count >= *host_count, count)
            };
            sites[validator] = candidates
                .iter()
                .min_by_key(get_load)
                .map(|(name, _)| *name);
        }
    }
    sites
}

/// Returns the site in which each of `nodes` must run, or `None` if any host will do.
pub(crate) fn list_required_sites<'a>(
    spec: &'a ChainSpec,
    nodes: &[(String, Role)],
    validator_sites: &[Option<&'a str>],
) -> Vec<Option<&'a str>> {
    let is_same_kind = |left: &(String, Role), right: &(String, Role)| {
        RoleKind::from(left.1) == RoleKind::from(right.1)
    };
    (nodes.chunk_by(is_same_kind))
        .flat_map(|nodes| nodes.iter().enumerate())
        .map(|(index, (_, role))| match role {
            Role::Verifier { validator, .. } => validator_sites[usize::from(*validator)],
            _ => spec.get_site(index),
        })
        .collect()
}
