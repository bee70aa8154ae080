//! The placement of a new chain's processes, committees and standbys in sites.

use std::collections::{BTreeMap, BTreeSet};

use rubicon_deploy::{ChainSpec, Deployment, OutputOptions, create_deployment};
use rubicon_master::compute_quorum;
use rubicon_types::{NodeEntry, Role};
use tempfile::TempDir;

/// One host for each letter of `sites`, in the site of that name.
fn format_hosts(sites: &str) -> String {
    (sites.chars().enumerate())
        .map(|(index, site)| format!("[[host]]\nname = '{site}{index}'\nsite = '{site}'\n"))
        .collect()
}

fn generate(spec: &ChainSpec, hosts: &str) -> Result<Deployment, String> {
    let (hosts, directory) = (toml::from_str(hosts).unwrap(), TempDir::new().unwrap());
    create_deployment(spec, &hosts, &OutputOptions::default(), directory.path())
        .map_err(|error| format!("{error:#}"))
}

fn get_collator(deployment: &Deployment, index: u16) -> &NodeEntry {
    let topology = &deployment.topology;
    &topology.nodes[topology.find_collator(index).unwrap().index()]
}

/// The number of `validators` in each site.
fn count_by_site<'a>(deployment: &'a Deployment, validators: &[u16]) -> BTreeMap<&'a str, usize> {
    let (topology, mut counts) = (&deployment.topology, BTreeMap::new());
    for validator in validators {
        let node = topology.find_consensus_node(*validator).unwrap();
        *counts
            .entry(topology.nodes[node.index()].get_site_name())
            .or_default() += 1;
    }
    counts
}

#[test]
fn validators_spread_evenly_over_unequal_sites_and_each_stays_in_one() {
    let spec = ChainSpec {
        verifiers_per_validator: 2,
        ..ChainSpec::for_test_chain(1, 4, 8)
    };
    let deployment = generate(&spec, &format_hosts("aaaaaaaaaabbbbccccdddd")).unwrap();
    let counts = count_by_site(&deployment, &Vec::from_iter(0..8));
    assert_eq!(Vec::from_iter(counts.into_values()), [2; 4]);
    let mut validator_sites = BTreeSet::new();
    for entry in &deployment.topology.nodes {
        assert!(entry.peer_address.starts_with(entry.get_site_name()));
        if let Role::Verifier { validator, .. } = entry.role {
            validator_sites.insert((validator, &entry.site));
        }
    }
    assert_eq!(validator_sites.len(), 8);
}

#[test]
fn each_standby_is_in_another_site_than_its_owner() {
    for sites in ["aaaaaaaabb", "aabbccddee"] {
        let spec = ChainSpec::for_test_chain(1, 8, 4);
        let deployment = generate(&spec, &format_hosts(sites)).unwrap();
        for assignment in &deployment.genesis.config.shards {
            let [owner, standby] =
                [0, 1].map(|rank| get_collator(&deployment, assignment.collators[rank]));
            assert_ne!(owner.site, standby.site, "{sites}");
        }
    }
}

#[test]
fn each_committee_keeps_a_quorum_without_any_one_site() {
    for committee_size in [4, 7, 23] {
        let spec = ChainSpec {
            committee_size: Some(committee_size),
            ..ChainSpec::for_test_chain(1, 16, 40)
        };
        let deployment = generate(&spec, &format_hosts("abcde")).unwrap();
        for assignment in &deployment.genesis.config.shards {
            let (size, counts) = (
                assignment.committee.len(),
                count_by_site(&deployment, &assignment.committee),
            );
            assert_eq!(size, usize::from(committee_size));
            assert!(
                counts
                    .values()
                    .all(|count| size - count >= compute_quorum(size)),
                "{counts:?}"
            );
        }
    }
}

#[test]
fn sites_of_a_workload_label_the_processes_and_select_their_hosts() {
    let spec = ChainSpec {
        sites: ["c", "a", "b"].map(String::from).into(),
        ..ChainSpec::for_test_chain(1, 4, 4)
    };
    for (hosts, is_labelled) in [
        ("[[host]]\nname = 'x'", false),
        (&format_hosts("abc"), true),
    ] {
        let deployment = generate(&spec, hosts).unwrap();
        for entry in &deployment.topology.nodes {
            if let Role::Collator { index }
            | Role::Verifier {
                validator: index, ..
            } = entry.role
            {
                assert_eq!(entry.get_site_name(), spec.sites[usize::from(index) % 3]);
                assert_eq!(
                    entry.peer_address.starts_with(entry.get_site_name()),
                    is_labelled
                );
            }
        }
    }
}

#[test]
fn invalid_sites_are_named_in_the_error() {
    let spec = ChainSpec {
        sites: ["a", "b"].map(String::from).into(),
        ..ChainSpec::for_test_chain(1, 2, 2)
    };
    for (hosts, expected) in [
        (
            format_hosts("a") + "[[host]]\nname = 'x'",
            "host x has none",
        ),
        (
            "[[host]]\nname = 'x'\nsite = 'a b'".into(),
            "host x: site is \"a b\"",
        ),
        (format_hosts("a"), "accepts the role collator in site b"),
        (
            format_hosts("ab") + "nodes = ['collator-0']",
            "puts collator-0 in site a",
        ),
    ] {
        let error = generate(&spec, &hosts).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn consensus_process_on_a_one_core_host_gets_no_shards_if_its_validator_has_four_hosts() {
    for (process_count, core_count, expected) in [
        (4, 1, [0, 4, 4, 4].as_slice()),
        (3, 1, &[4; 3]),
        (4, 2, &[3; 4]),
    ] {
        let spec = ChainSpec {
            verifiers_per_validator: process_count,
            ..ChainSpec::for_test_chain(1, 12, 1)
        };
        let hosts =
            format_hosts("aaaa").replace("site =", &format!("cores = {core_count}\nsite ="));
        let nodes = generate(&spec, &hosts).unwrap().topology.nodes;
        let shard_counts = nodes.iter().filter_map(|entry| match entry.role {
            Role::Verifier { shards, .. } => Some(shards.iter().count()),
            _ => None,
        });
        assert_eq!(Vec::from_iter(shard_counts), expected);
    }
}
