//! The supervisor and local clusters, with a shell script in place of the node.
#![cfg(target_os = "linux")]

use std::{
    collections::BTreeSet,
    fs,
    net::TcpListener,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use rubicon_deploy::{
    ChainSpec, LocalCluster, LocalOptions, NodeSetup, RoleKind, SupervisorEvent, SupervisorOptions,
};
use rubicon_types::NodeId;
use tempfile::TempDir;

const NODE: NodeId = NodeId(0);

fn create_options() -> LocalOptions {
    let executable = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/mock_node.sh");
    let supervisor = SupervisorOptions {
        executable: Some(executable),
        ..SupervisorOptions::default()
    };
    LocalOptions {
        supervisor,
        ..LocalOptions::default()
    }
}

/// Creates a cluster in which `NODE` runs `script`.
fn create_cluster(script: &str) -> (TempDir, LocalCluster) {
    let directory = TempDir::new().unwrap();
    let cluster = LocalCluster::create(
        &ChainSpec::for_test_chain(1, 1, 1),
        directory.path(),
        create_options(),
    )
    .unwrap();
    fs::write(
        cluster
            .supervisor
            .deployment()
            .get_node_directory(NODE)
            .join("script"),
        script,
    )
    .unwrap();
    (directory, cluster)
}

fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "the condition did not hold within 30 s"
        );
        thread::sleep(Duration::from_millis(5));
    }
}

fn read_process_status(pid: u32) -> String {
    fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default()
}

#[test]
fn process_is_paused_resumed_killed_and_keeps_its_cpu_time() {
    let (_directory, cluster) = create_cluster("while [ $SECONDS -lt 60 ]; do :; done");
    let supervisor = &cluster.supervisor;
    // The process must outlive the thread that asked for its start.
    thread::scope(|scope| {
        scope
            .spawn(|| supervisor.start_node(NODE).unwrap())
            .join()
            .unwrap()
    });
    let pid = supervisor.get_pid(NODE).unwrap();
    wait_until(|| supervisor.get_usage(NODE).cpu_s >= 0.05);
    supervisor.pause_node(NODE).unwrap();
    wait_until(|| read_process_status(pid).contains("(stopped)"));
    supervisor.resume_node(NODE).unwrap();
    wait_until(|| !read_process_status(pid).contains("(stopped)"));
    supervisor.kill_nodes(&[NODE]).unwrap();
    supervisor
        .check_processes()
        .expect("a requested kill is not a failure");
    let usage = supervisor.get_usage(NODE);
    assert!(supervisor.get_pid(NODE).is_none() && usage.cpu_s >= 0.05 && usage.peak_rss_bytes > 0);
    supervisor.start_node(NODE).unwrap();
    let restarted_pid = supervisor.get_pid(NODE).unwrap();
    assert!(supervisor.get_usage(NODE).cpu_s >= usage.cpu_s);
    drop(cluster);
    assert_eq!(read_process_status(restarted_pid), "");
}

#[test]
fn failure_is_reported_with_the_log_and_restarted_with_back_off() {
    let (_directory, cluster) = create_cluster("echo disk is full; exit 3");
    let supervisor = &cluster.supervisor;
    supervisor.start_node(NODE).unwrap();
    let error = supervisor
        .wait_until_ready(Duration::from_secs(30))
        .unwrap_err()
        .to_string();
    assert!(
        error.contains("collator-0")
            && error.contains("status: 3")
            && error.contains("disk is full"),
        "{error}"
    );
    supervisor.start_node(NODE).unwrap();
    let (should_stop, mut delays_ms) = (AtomicBool::new(false), Vec::new());
    let record_event = |event| {
        let SupervisorEvent::Failed(failure) = event else {
            panic!("no process is ready")
        };
        delays_ms.push(failure.restart_delay.as_millis());
        should_stop.store(delays_ms.len() == 3, Ordering::Relaxed);
        Ok(())
    };
    supervisor.supervise(&should_stop, record_event).unwrap();
    assert_eq!(delays_ms, [100, 200, 400]);
}

#[test]
fn stop_ends_paused_processes_too() {
    let (_directory, cluster) = create_cluster("exec sleep 60");
    cluster.supervisor.start_node(NODE).unwrap();
    cluster.supervisor.pause_node(NODE).unwrap();
    cluster.supervisor.stop_all().unwrap();
    assert_eq!(cluster.supervisor.get_pid(NODE), None);
}

#[test]
fn data_is_copied_restored_and_wiped_without_touching_the_key() {
    let (directory, cluster) = create_cluster("exec sleep 60");
    let (supervisor, copy) = (&cluster.supervisor, directory.path().join("copy"));
    let data = supervisor.get_data_directory(NODE).unwrap();
    fs::create_dir_all(data.join("log")).unwrap();
    fs::write(data.join("log/0"), "old").unwrap();
    supervisor.start_node(NODE).unwrap();
    supervisor.copy_data(NODE, &copy).unwrap();
    fs::write(data.join("log/1"), "new").unwrap();
    assert!(
        supervisor.wipe_data(NODE).is_err(),
        "the process is running"
    );
    supervisor.kill_nodes(&[NODE]).unwrap();
    supervisor.restore_data(NODE, &copy).unwrap();
    assert!(data.join("log/0").exists() && !data.join("log/1").exists());
    supervisor.wipe_data(NODE).unwrap();
    assert!(!data.exists());
    supervisor.copy_data(NODE, &copy).unwrap();
    assert_eq!(fs::read_dir(&copy).unwrap().count(), 0);
    NodeSetup::load(
        &supervisor.deployment().get_config_path(NODE),
        RoleKind::Collator,
    )
    .unwrap();
}

#[test]
fn clusters_get_distinct_ports_and_resume_on_free_ones() {
    let list_addresses = |cluster: &LocalCluster| -> BTreeSet<String> {
        let nodes = &cluster.supervisor.deployment().topology.nodes;
        nodes
            .iter()
            .flat_map(|node| [node.peer_address.clone(), node.admin_address.clone()])
            .collect()
    };
    let ((directory, first), (_other_directory, second)) = (create_cluster(""), create_cluster(""));
    let old_addresses = list_addresses(&first);
    let process_count = first.supervisor.list_nodes().len();
    assert_eq!(old_addresses.len(), 2 * process_count);
    assert!(old_addresses.is_disjoint(&list_addresses(&second)));
    assert!(
        LocalCluster::resume(directory.path(), create_options()).is_err(),
        "the directory is locked"
    );
    let listeners: Vec<_> = old_addresses
        .iter()
        .map(|address| TcpListener::bind(address).unwrap())
        .collect();
    drop(first);

    // A child that another test has forked holds the directory lock until it executes its program.
    let mut resumed = None;
    wait_until(|| {
        resumed = LocalCluster::resume(directory.path(), create_options()).ok();
        resumed.is_some()
    });
    let resumed = resumed.unwrap();
    assert!(old_addresses.is_disjoint(&list_addresses(&resumed)));
    let setup = NodeSetup::load(
        &resumed.supervisor.deployment().get_config_path(NODE),
        RoleKind::Collator,
    )
    .unwrap();
    assert_eq!(
        setup.peer_listen_address.to_string(),
        setup.entry().peer_address
    );

    let options = LocalOptions {
        api_port: Some(listeners[0].local_addr().unwrap().port()),
        ..create_options()
    };
    let error = LocalCluster::create(
        &ChainSpec::for_test_chain(1, 1, 1),
        &directory.path().join("other"),
        options,
    );
    assert!(error.err().unwrap().to_string().contains("API port"));
}
