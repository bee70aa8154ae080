//! Generated deployments: determinism, placement, keys and configuration errors.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use rubicon_deploy::{
    ChainSpec, CommitteeRisk, Deployment, HostList, JoinRequest, JoinSpec, KeySource, LocalCluster,
    LocalOptions, NodeSetup, OutputOptions, RoleKind, create_deployment, create_node_key, files,
};
use rubicon_ledger::{PaymentsState, TestAccounts};
use rubicon_types::{
    Membership, NodeId, Role, ShardId, SizeBounds, VoteScheme, derive_account_key,
};
use tempfile::TempDir;

fn create_hosts(count: usize) -> HostList {
    let tables: String = (0..count)
        .map(|index| format!("[[host]]\nname = 'host{index}'\n"))
        .collect();
    toml::from_str(&tables).unwrap()
}

fn generate(
    spec: &ChainSpec,
    hosts: &HostList,
    options: &OutputOptions,
) -> Result<(TempDir, Deployment), String> {
    let directory = TempDir::new().unwrap();
    let deployment = create_deployment(spec, hosts, options, directory.path());
    Ok((directory, deployment.map_err(|error| format!("{error:#}"))?))
}

fn generate_all(spec: &ChainSpec, host_count: usize) -> (TempDir, Deployment) {
    generate(spec, &create_hosts(host_count), &OutputOptions::default()).unwrap()
}

fn read_tree(root: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let (mut files, mut pending) = (BTreeMap::new(), vec![root.to_owned()]);
    while let Some(path) = pending.pop() {
        match fs::read_dir(&path) {
            Ok(entries) => pending.extend(entries.map(|entry| entry.unwrap().path())),
            Err(_) => drop(files.insert(
                path.strip_prefix(root).unwrap().to_owned(),
                fs::read(&path).unwrap(),
            )),
        }
    }
    files
}

fn load_setup(deployment: &Deployment, node: NodeId) -> Result<NodeSetup, String> {
    let role = deployment.topology.nodes[node.index()].role;
    NodeSetup::load(&deployment.get_config_path(node), role.into())
        .map_err(|error| format!("{error:#}"))
}

fn get_host(deployment: &Deployment, collator: u16) -> &str {
    let node = deployment.topology.find_collator(collator).unwrap();
    deployment.topology.nodes[node.index()]
        .peer_address
        .split(':')
        .next()
        .unwrap()
}

#[test]
fn snapshots_hold_the_funded_accounts_and_match_the_genesis() {
    let listed = derive_account_key(1, 0).address();
    let spec = ChainSpec {
        test_account_count: 70_000,
        test_account_balance: Some(5),
        busy_test_accounts: [3, 40_000].into(),
        opening_balances: vec![(listed, 9)],
        verifiers_per_validator: 2,
        ..ChainSpec::for_test_chain(7, 3, 4)
    };
    let (_directory, deployment) = generate_all(&spec, 2);
    let setups: Vec<_> = deployment
        .topology
        .iter()
        .map(|(node, _)| load_setup(&deployment, node).unwrap())
        .collect();
    let read_state = |shard| {
        let (load, header) = (
            setups[0].config.create_genesis_loader(),
            setups[0].genesis.get_header(shard),
        );
        let state: PaymentsState = rubicon_archive::load_opening_state(&*load, &header).unwrap();
        state
    };
    for (address, balance) in [
        (listed, 9),
        (TestAccounts::new(7).derive_address(69_999), 5),
        (TestAccounts::new(7).derive_address(40_000), 5 + (1 << 60)),
    ] {
        let state = read_state(address.shard(3));
        assert_eq!(
            state.final_header(),
            &deployment.genesis.get_header(address.shard(3))
        );
        assert_eq!(state.get_account(&address).unwrap().balance, balance);
    }
    assert_eq!(
        deployment
            .genesis
            .shards
            .iter()
            .map(|shard| shard.supply)
            .sum::<u64>(),
        350_009 + (1 << 61)
    );
}

#[test]
fn each_host_generates_its_part_of_the_same_files() {
    let spec = ChainSpec {
        test_account_count: 500,
        committee_size: Some(1),
        ..ChainSpec::for_test_chain(3, 8, 8)
    };
    let (whole_directory, _) = generate_all(&spec, 8);
    let whole = read_tree(whole_directory.path());
    let options = OutputOptions {
        skips_states: true,
        ..OutputOptions::default()
    };
    let (first_directory, _) = generate(&spec, &create_hosts(8), &options).unwrap();
    assert!(!first_directory.path().join("genesis_state").exists());
    let genesis_path = first_directory.path().join("genesis.json");
    for expected_genesis_file in [None, Some(genesis_path.clone())] {
        let options = OutputOptions {
            only_host: Some("host5".into()),
            expected_genesis_file,
            ..OutputOptions::default()
        };
        let part = read_tree(
            generate(&spec, &create_hosts(8), &options)
                .unwrap()
                .0
                .path(),
        );
        assert!(part.iter().all(|(path, bytes)| whole[path] == *bytes));
        assert!(
            (2..=3).contains(
                &part
                    .keys()
                    .filter(|path| path.starts_with("genesis_state"))
                    .count()
            )
        );
        assert!(
            part.contains_key(Path::new("nodes/collator-5/key"))
                && !part.contains_key(Path::new("nodes/collator-4/key"))
        );
    }
    let options = OutputOptions {
        expected_genesis_file: Some(genesis_path),
        ..OutputOptions::default()
    };
    let error = generate(
        &ChainSpec {
            test_account_count: 501,
            ..spec
        },
        &create_hosts(8),
        &options,
    )
    .unwrap_err();
    assert!(error.contains("expected genesis"), "{error}");
}

#[test]
fn owner_and_standby_never_share_a_host() {
    for (shard_count, host_count) in [(1, 2), (2, 2), (3, 2), (7, 3), (16, 2), (16, 5), (4, 9)] {
        let (_directory, deployment) =
            generate_all(&ChainSpec::for_test_chain(1, shard_count, 1), host_count);
        for shard in &deployment.genesis.config.shards {
            assert_ne!(
                get_host(&deployment, shard.collators[0]),
                get_host(&deployment, shard.collators[1])
            );
        }
        let is_balanced = (0..shard_count.into()).all(|index| {
            deployment
                .genesis
                .first_epoch()
                .config
                .list_collator_shards(index)
                .len()
                <= 2
        });
        assert_eq!(
            is_balanced,
            (shard_count, host_count) != (3, 2),
            "{shard_count} shards on {host_count} hosts"
        );
    }
}

#[test]
fn consensus_processes_are_spread_over_the_hosts() {
    let spec = ChainSpec {
        verifiers_per_validator: 4,
        ..ChainSpec::for_test_chain(1, 4, 4)
    };
    let (_directory, deployment) = generate_all(&spec, 4);
    for index in 0..4 {
        let nodes = deployment.list_host_nodes(&format!("host{index}")).unwrap();
        assert!(nodes.contains(&deployment.topology.find_consensus_node(index).unwrap()));
    }
}

#[test]
fn placement_follows_names_roles_and_cores() {
    let hosts = toml::from_str(
        "host = [{ name = 'a', nodes = ['collator-2', 'gateway-0'], address = '::1', first_port = 9000 },
                 { name = 'b', roles = ['collator'], cores = 1 }, { name = 'c', roles = ['collator'], cores = 4 },
                 { name = 'd', roles = ['verifier', 'indexer'] }]",
    );
    let (_directory, deployment) = generate(
        &ChainSpec::for_test_chain(1, 6, 2),
        &hosts.unwrap(),
        &OutputOptions::default(),
    )
    .unwrap();
    assert_eq!(
        ["a", "b", "c", "d"].map(|host| deployment.list_host_nodes(host).unwrap().len()),
        [3, 1, 4, 4]
    );
    assert_eq!(deployment.get_gateway_url(), Some("http://[::1]:9000"));
    assert!(
        load_setup(&deployment, NodeId(0))
            .unwrap()
            .admin_listen_address
            .ip()
            .is_loopback()
    );
}

#[test]
fn committees_are_balanced_and_a_heavy_shard_gets_its_own_process() {
    let spec = ChainSpec {
        committee_size: Some(7),
        verifiers_per_validator: 2,
        shard_weights: [vec![100], vec![1; 15]].concat(),
        ..ChainSpec::for_test_chain(1, 16, 20)
    };
    let (_directory, deployment) = generate_all(&spec, 1);
    for validator in 0..20 {
        let shard_count = deployment
            .genesis
            .config
            .shards
            .iter()
            .filter(|shard| shard.committee.contains(&validator))
            .count();
        assert!((5..=6).contains(&shard_count));
    }
    for (node, _) in deployment.topology.list_verifiers(ShardId(0)) {
        let role = deployment.topology.nodes[node.index()].role;
        assert!(
            matches!(role, Role::Verifier { shards, runs_consensus: false, .. } if shards.len() == 1)
        );
    }
}

#[test]
fn validators_get_hosts_of_their_own_with_shards_in_proportion_to_cores() {
    let spec = ChainSpec {
        verifiers_per_validator: 2,
        ..ChainSpec::for_test_chain(1, 6, 4)
    };
    let mut hosts = create_hosts(8);
    for (index, host) in hosts.hosts.iter_mut().enumerate() {
        host.cores = std::num::NonZeroUsize::new(1 + index / 4);
    }
    let (_directory, deployment) = generate(&spec, &hosts, &OutputOptions::default()).unwrap();
    for host in &hosts.hosts {
        let nodes = deployment.list_host_nodes(&host.name).unwrap();
        let count_shards = |node: &NodeId| match deployment.topology.nodes[node.index()].role {
            Role::Verifier { shards, .. } => Some(shards.len()),
            _ => None,
        };
        let shard_counts: Vec<_> = nodes.iter().filter_map(count_shards).collect();
        assert_eq!(
            shard_counts,
            [2 * host.cores.unwrap().get()],
            "{}",
            host.name
        );
    }
}

#[test]
fn committee_risk_is_the_hypergeometric_tail() {
    let spec = ChainSpec {
        committee_size: Some(4),
        ..ChainSpec::for_test_chain(1, 2, 10)
    };
    let risk = CommitteeRisk::compute(&spec, 3);
    assert!((risk.capture_probability - 2.0 * 7.0 / 210.0).abs() < 1e-12);
    assert!((risk.halt_probability - 2.0 * 70.0 / 210.0).abs() < 1e-12);
    let whole_set = CommitteeRisk::compute(&ChainSpec::for_test_chain(1, 64, 150), 49);
    assert_eq!(
        (whole_set.capture_probability, whole_set.halt_probability),
        (0.0, 0.0)
    );
}

#[test]
fn operators_keep_their_secrets() {
    let keys = TempDir::new().unwrap();
    for name in [
        "collator-0",
        "collator-1",
        "verifier-0-0",
        "gateway-0",
        "indexer-0",
    ] {
        let public_keys = create_node_key(&keys.path().join(name)).unwrap();
        fs::write(
            keys.path().join(format!("{name}.json")),
            serde_json::to_vec(&public_keys).unwrap(),
        )
        .unwrap();
    }
    let spec = ChainSpec {
        keys: KeySource::PublicKeyDirectory(keys.path().into()),
        ..ChainSpec::for_test_chain(0, 1, 1)
    };
    let (_directory, deployment) = generate_all(&spec, 2);
    assert!(!deployment.genesis.is_test_chain);
    let key_path = deployment.get_node_directory(NodeId(0)).join("key");
    assert!(!key_path.exists());
    fs::copy(keys.path().join("collator-1"), &key_path).unwrap();
    assert!(
        load_setup(&deployment, NodeId(0))
            .unwrap_err()
            .contains("has the public key")
    );
    fs::copy(keys.path().join("collator-0"), &key_path).unwrap();
    load_setup(&deployment, NodeId(0)).unwrap();
    fs::set_permissions(&key_path, fs::Permissions::from_mode(0o644)).unwrap();
    assert!(
        load_setup(&deployment, NodeId(0))
            .unwrap_err()
            .contains("chmod 600")
    );
}

#[test]
fn configuration_errors_name_the_file_and_the_key() {
    let (_directory, deployment) = generate_all(
        &ChainSpec {
            keys: KeySource::Random,
            ..ChainSpec::for_test_chain(0, 1, 1)
        },
        1,
    );
    let path = deployment.get_config_path(NodeId(0));
    let valid = fs::read_to_string(&path).unwrap();
    assert!(NodeSetup::load(&path, RoleKind::Verifier).is_err());
    for (text, key) in [
        (format!("{valid}threads = 1"), "threads"),
        (
            format!("{valid}compute_thread_count = 0"),
            "compute_thread_count",
        ),
        (
            valid.replace("hooks = false", "hooks = true"),
            "enable_fault_hooks",
        ),
        (valid.replace("collator-0", "collator-9"), "name"),
        (
            valid.replace("genesis.json", "missing.json"),
            "genesis_file",
        ),
    ] {
        fs::write(&path, text).unwrap();
        let error = load_setup(&deployment, NodeId(0)).unwrap_err();
        assert!(
            error.contains("config.toml") && error.contains(key),
            "{error}"
        );
    }
}

#[test]
fn topology_with_two_voters_for_one_validator_is_refused() {
    let (directory, mut deployment) = generate_all(&ChainSpec::for_test_chain(0, 2, 2), 1);
    deployment.topology.nodes[3].role = deployment.topology.nodes[2].role;
    fs::write(
        directory.path().join("topology.json"),
        serde_json::to_vec(&deployment.topology).unwrap(),
    )
    .unwrap();
    assert!(
        format!("{:#}", Deployment::open(directory.path()).unwrap_err()).contains("runs_consensus")
    );
}

#[test]
fn invalid_parameters_are_refused() {
    let valid = ChainSpec::for_test_chain(0, 2, 4);
    let [first, second] = [0, 1].map(|index| derive_account_key(0, index).address());
    for (spec, expected) in [
        (
            ChainSpec {
                shard_count: 65,
                ..valid.clone()
            },
            "shards is 65",
        ),
        (
            ChainSpec {
                validator_count: 0,
                ..valid.clone()
            },
            "validators is 0",
        ),
        (
            ChainSpec {
                committee_size: Some(5),
                ..valid.clone()
            },
            "committee_size is 5",
        ),
        (
            ChainSpec {
                vote_scheme: Some(VoteScheme::Ed25519),
                ..ChainSpec::for_test_chain(0, 64, 800)
            },
            "bytes of failover votes",
        ),
        (
            ChainSpec {
                opening_balances: vec![(first, 1), (first, 2)],
                ..valid.clone()
            },
            "two opening balances",
        ),
        (
            ChainSpec {
                opening_balances: vec![(first, u64::MAX), (second, 1)],
                ..valid.clone()
            },
            "total supply",
        ),
        (
            ChainSpec {
                keys: KeySource::Random,
                test_account_count: 1,
                ..valid.clone()
            },
            "only a test chain",
        ),
    ] {
        let error = generate(&spec, &create_hosts(1), &OutputOptions::default()).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
    let (directory, _) = generate_all(&valid, 1);
    assert!(
        create_deployment(
            &valid,
            &create_hosts(1),
            &OutputOptions::default(),
            directory.path()
        )
        .is_err()
    );
}

#[test]
fn unusable_host_addresses_are_refused() {
    for (fields, expected) in [
        ("address = 'a'", "hosts a and b both use a:"),
        (
            "address = 'a', first_port = 7702",
            "hosts a and b both use a:",
        ),
        ("address = '10.0.0.1:7700'", "without a scheme or port"),
        ("address = 'http://b'", "without a scheme or port"),
        ("address = 'b '", "expected a DNS name"),
        ("first_port = 0", "first_port is 0"),
    ] {
        let hosts = toml::from_str(&format!(
            "host = [{{ name = 'a' }}, {{ name = 'b', {fields} }}]"
        ));
        let spec = ChainSpec::for_test_chain(0, 2, 4);
        let error = generate(&spec, &hosts.unwrap(), &OutputOptions::default()).unwrap_err();
        assert!(error.contains(expected), "{fields}: {error}");
    }
}

#[test]
fn documented_host_list_gives_each_host_one_validator_and_four_collators() {
    let (_, example) = include_str!("../../../docs/operations/deployment.md")
        .split_once("```toml")
        .unwrap();
    let hosts: HostList = toml::from_str(example.split_once("```").unwrap().0).unwrap();
    let spec = ChainSpec::for_test_chain(0, 16, 4);
    let (_directory, deployment) = generate(&spec, &hosts, &OutputOptions::default()).unwrap();
    for host in &hosts.hosts {
        let nodes = deployment.list_host_nodes(&host.name).unwrap();
        let count_nodes = |role| {
            let entries = nodes
                .iter()
                .map(|node| &deployment.topology.nodes[node.index()]);
            entries
                .filter(|entry| RoleKind::from(entry.role) == role)
                .count()
        };
        assert_eq!(
            [RoleKind::Verifier, RoleKind::Collator].map(count_nodes),
            [1, 4]
        );
    }
}

#[test]
fn archiver_is_added_to_a_host_that_joined_later() {
    let spec = ChainSpec {
        archiver_count: 0,
        ..ChainSpec::for_test_chain(1, 1, 1)
    };
    let (directory, deployment) = generate_all(&spec, 1);
    let request_path = deployment.add_joining_host(&JoinSpec {
        host: toml::from_str("name = 'new'\naddress = '10.0.0.9'\nfirst_port = 7000").unwrap(),
        verifier_count: 0,
        collator_count: 1,
        api_urls: Vec::new(),
    });
    let request: JoinRequest = files::read_json(&request_path.unwrap()).unwrap();
    let (current, mut next) = (
        &deployment.genesis.config,
        deployment.genesis.config.create_successor(),
    );
    next.collators[0] = request.collators[0];
    let mut membership = Membership::new(&next);
    (membership.joined)
        .admit_processes(&Default::default(), current, &next, &request.processes)
        .unwrap();
    deployment.write_membership(&membership).unwrap();

    let open_deployment = || Deployment::open(directory.path()).unwrap();
    let entry = open_deployment().add_archiver("new").unwrap();
    assert!(entry.peer_address.starts_with("10.0.0.9:"));
    let process = &request.processes[0];
    assert!(entry.peer_address > *(&process.peer_address).max(&process.admin_address));
    assert_eq!(open_deployment().list_host_nodes("new").unwrap().len(), 2);
}

#[test]
fn limits_that_the_engine_would_lower_are_refused() {
    let mut spec = ChainSpec {
        opening_balances: [(derive_account_key(1, 0).address(), 1)].into(),
        ..ChainSpec::for_test_chain(1, 1, 1)
    };
    let [old_bounds, bounds] = [
        SizeBounds::get_baseline(0),
        rubicon_ledger::compute_size_bounds(0),
    ];
    while old_bounds.check_limits(&spec.limits).is_ok() {
        spec.limits.max_open_ranges += 1;
    }
    spec.limits.max_open_ranges -= 1;
    assert_ne!(bounds.fit_limits(&spec.limits), spec.limits);
    let directory = tempfile::tempdir().unwrap();
    assert!(
        LocalCluster::create(&spec, directory.path(), LocalOptions::default()).is_err(),
        "a new chain accepts limits that its engine lowers"
    );
}
