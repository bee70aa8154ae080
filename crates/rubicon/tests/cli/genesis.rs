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

#[test]
fn archivers_on_several_hosts_need_a_shared_archive() {
    let directory = create_directory(
        "host = [{ name = 'a' }, { name = 'b', nodes = ['archiver-0'] }, { name = 'c', nodes = ['archiver-1'] }]",
    );
    let arguments =
        "genesis --hosts hosts.toml --output chain --shards 1 --validators 1 --archivers 2";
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
