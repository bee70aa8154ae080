//! The defaults of `rubicon genesis`, and `rubicon add-archiver`.

use std::{fs, path::Path};

use crate::common::{create_command, run_command};
use rubicon_deploy::{Deployment, NodeSetup, RoleKind};
use tempfile::TempDir;

fn create_directory(hosts: &str) -> TempDir {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("hosts.toml"), hosts).unwrap();
    directory
}

fn create_chain(directory: &Path, name: &str, flags: &str) -> Deployment {
    run_command(
        directory,
        &format!("genesis --hosts hosts.toml --output {name} {flags}"),
    );
    Deployment::open(&directory.join(name)).unwrap()
}

#[test]
fn committees_are_random_unless_the_chain_has_a_seed() {
    for (flags, is_repeatable) in [("", false), ("--seed 7", true), ("--test-chain", true)] {
        let directory = create_directory("host = [{ name = 'a' }]");
        let flags = format!("--shards 8 --validators 10 --committee-size 5 {flags}");
        let [first, second] = ["first", "second"].map(|name| {
            create_chain(directory.path(), name, &flags)
                .genesis
                .config
                .shards
        });
        assert_eq!(first == second, is_repeatable, "{flags}");
    }
}

/// For each archiver, its copy, its host among `hosts`, and the last component of its directory.
fn describe_archivers(deployment: &Deployment, hosts: &str) -> Vec<String> {
    let describe = |node: rubicon_types::NodeId| {
        let has_node = |host: &&str| deployment.list_host_nodes(host).unwrap().contains(&node);
        let setup = NodeSetup::load(&deployment.get_config_path(node), RoleKind::Archiver).unwrap();
        let directory = match setup.config.archive.unwrap() {
            rubicon_archive::ArchiveConfig::Directory(path) => {
                path.file_name().unwrap().display().to_string()
            }
            _ => "s3".into(),
        };
        let copy = deployment.topology.nodes[node.index()].archive_copy;
        format!(
            "{copy} {} {directory}",
            hosts.split(' ').find(has_node).unwrap()
        )
    };
    Vec::from_iter(
        deployment
            .topology
            .list_archivers()
            .into_iter()
            .map(describe),
    )
}

#[test]
fn several_hosts_keep_two_copies_of_the_archive_unless_they_name_an_object_store() {
    let hosts = "host = [{ name = 'a', nodes = ['indexer-0'] }, { name = 'b' }, { name = 'c' }]\n";
    let sites = "host = [{ name = 'a', site = 'x', nodes = ['indexer-0'] }, { name = 'b', site = 'x' }, { name = 'c', site = 'y' }]";
    let listed = "host = [{ name = 'a' }, { name = 'b', nodes = ['archiver-0'] }, { name = 'c', nodes = ['archiver-1'] }]";
    let s3 = "[archive.s3]\nendpoint = 'http://127.0.0.1:9'\nregion = 'r'\nbucket = 'b'\ncredentials_file = '/s3.toml'";
    let split = "--archivers 2 --archiver-shard-groups 2";
    for (host_list, flags, expected) in [
        ("host = [{ name = 'a' }]".into(), "", &["0 a archive"][..]),
        (hosts.into(), "", &["0 a archive", "1 b archive-1"]),
        (hosts.into(), "--archivers 0", &[]),
        (
            hosts.into(),
            split,
            &[
                "0 a archive",
                "0 a archive",
                "1 b archive-1",
                "1 b archive-1",
            ],
        ),
        (sites.into(), "", &["0 a archive", "1 c archive-1"]),
        (
            listed.into(),
            "--archivers 2",
            &["0 b archive", "1 c archive-1"],
        ),
        (
            format!("{hosts}[archive]\ndirectory = '/history'"),
            "",
            &["0 a history", "1 b history"],
        ),
        (format!("{hosts}{s3}"), "", &["0 c s3"]),
    ] {
        let directory = create_directory(&host_list);
        let flags = format!("--shards 2 --validators 2 {flags}");
        let deployment = create_chain(directory.path(), "chain", &flags);
        assert_eq!(
            describe_archivers(&deployment, "a b c"),
            expected,
            "{host_list} {flags}"
        );
    }
}

#[test]
fn second_copy_is_added_only_on_another_host() {
    let directory = create_directory("host = [{ name = 'a' }, { name = 'b' }]");
    let flags = "--shards 1 --validators 2 --archivers 0";
    let path = create_chain(directory.path(), "chain", flags).directory;
    for (host, expected) in [
        ("a", ""),
        ("a", "on another host"),
        ("b", ""),
        ("b", "two copies"),
    ] {
        let arguments = format!("add-archiver chain --name {host}");
        let output = create_command(directory.path(), &arguments)
            .output()
            .unwrap();
        assert_eq!(output.status.success(), expected.is_empty());
        assert!(String::from_utf8(output.stderr).unwrap().contains(expected));
    }
    let deployment = Deployment::open(&path).unwrap();
    assert_eq!(
        describe_archivers(&deployment, "a b"),
        ["0 a archive", "1 b archive-1"]
    );
}

#[test]
fn archivers_of_one_copy_on_several_hosts_need_a_shared_archive() {
    let directory = create_directory(
        "host = [{ name = 'a' }, { name = 'b', nodes = ['archiver-0'] }, { name = 'c', nodes = ['archiver-1'] }]",
    );
    let arguments = "genesis --hosts hosts.toml --output chain --shards 2 --validators 1 --archivers 2 --archiver-shard-groups 2";
    let output = create_command(directory.path(), arguments)
        .output()
        .unwrap();
    assert!(
        String::from_utf8(output.stderr)
            .unwrap()
            .contains("need a shared archive")
    );
}

#[test]
fn added_archiver_takes_the_next_ports_and_keeps_every_node_id() {
    let directory = create_directory("host = [{ name = 'a' }]");
    let before = create_chain(
        directory.path(),
        "chain",
        "--shards 1 --validators 1 --archivers 0",
    );
    run_command(directory.path(), "add-archiver chain --name a");
    let after = Deployment::open(&before.directory).unwrap();
    assert_eq!(
        after.topology.nodes.split_last().unwrap().1,
        before.topology.nodes
    );
    let archiver = *after.list_host_nodes("a").unwrap().last().unwrap();
    let setup = NodeSetup::load(&after.get_config_path(archiver), RoleKind::Archiver).unwrap();
    assert_eq!(setup.peer_listen_address.to_string(), "0.0.0.0:7714");
    assert!(
        !create_command(directory.path(), "add-archiver chain --name a")
            .output()
            .unwrap()
            .status
            .success()
    );
}
