//! A stalled disk, name server or output neither blocks a process nor goes unreported.

use std::{
    fs,
    io::{self, PipeReader, PipeWriter, Read, Write},
    net::TcpStream,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    time::Duration,
};

use rubicon_deploy::{Deployment, PortReservations};
use rustix::{
    fs::{OFlags, fcntl_setfl},
    process::{Pid, Signal, kill_process},
};
use tempfile::TempDir;

use crate::common::{create_address, create_command, run_command, wait_until};

const VERIFIER: &str = "verifier-0-0";

/// A chain of one shard and one validator on one host, with the funded key `payer.key`.
struct Chain {
    directory: TempDir,
    deployment: Deployment,
    gateway_port: u16,
    _ports: PortReservations,
}

/// A child process that is killed when this is dropped.
struct Process(Child);

impl Chain {
    fn create(address: &str) -> Self {
        let (directory, (gateway_port, ports)) = (
            TempDir::new().unwrap(),
            PortReservations::reserve_range(30).unwrap(),
        );
        let path = directory.path();
        run_command(path, "keygen --output payer.key");
        let payer = run_command(path, "address payer.key");
        let balances = format!("{},1000000000", payer.trim_end());
        fs::write(path.join("balances.csv"), balances).unwrap();
        let hosts = format!(
            "host = [{{ name = 'a', address = '{address}', listen_ip = '127.0.0.1', first_port = {gateway_port} }}]"
        );
        fs::write(path.join("hosts.toml"), hosts).unwrap();
        run_command(
            path,
            "genesis --hosts hosts.toml --output chain --balances balances.csv --shards 1 --validators 1",
        );
        Self {
            deployment: Deployment::open(&path.join("chain")).unwrap(),
            directory,
            gateway_port,
            _ports: ports,
        }
    }

    fn get_node_path(&self, name: &str, file_name: &str) -> PathBuf {
        (self.deployment.directory.join("nodes").join(name)).join(file_name)
    }

    /// Starts every process, with its log in the file `log` unless `configure` changes that.
    /// The verifier is the last.
    fn start_nodes(&self, configure: impl Fn(&mut Command)) -> Vec<Process> {
        let mut names =
            Vec::from_iter(self.deployment.topology.nodes.iter().map(|node| &node.name));
        names.sort();
        let start_node = |name: &String| {
            let role = name.split('-').next().unwrap();
            let arguments = format!("{role} --config chain/nodes/{name}/config.toml");
            let mut command = create_command(self.directory.path(), &arguments);
            command.stderr(fs::File::create(self.get_node_path(name, "log")).unwrap());
            configure(&mut command);
            Process(command.spawn().unwrap())
        };
        names.into_iter().map(start_node).collect()
    }

    /// The response of the process `name` to `GET path`, or the empty string.
    fn fetch_admin_text(&self, name: &str, path: &str) -> String {
        let mut nodes = self.deployment.topology.nodes.iter();
        let address = &nodes.find(|node| node.name == name).unwrap().admin_address;
        let fetch = || {
            let port: u16 = address.rsplit(':').next().unwrap().parse().unwrap();
            let mut stream = TcpStream::connect(("127.0.0.1", port))?;
            stream.set_read_timeout(Some(Duration::from_secs(10)))?;
            stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
            io::read_to_string(stream)
        };
        fetch().unwrap_or_default()
    }

    fn wait_for_admin_text(&self, name: &str, path: &str, expected: &str) {
        wait_until(&format!("{path} of {name} contains {expected:?}"), || {
            self.fetch_admin_text(name, path).contains(expected)
        });
    }

    fn wait_for_log_text(&self, name: &str, expected: &str) {
        wait_until(&format!("the log of {name} contains {expected:?}"), || {
            (fs::read_to_string(self.get_node_path(name, "log")).unwrap()).contains(expected)
        });
    }

    fn wait_until_ready(&self) {
        for node in &self.deployment.topology.nodes {
            self.wait_for_admin_text(&node.name, "/ready", "200 OK");
        }
    }

    fn settle_payment(&self) {
        let (recipient, port) = (create_address(1), self.gateway_port);
        let arguments = format!(
            "pay --from payer.key --to {recipient} --amount 1 --api http://127.0.0.1:{port}"
        );
        run_command(self.directory.path(), &arguments);
    }

    fn compile_preload_library(&self) -> PathBuf {
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cli/stalls/preload.rs");
        let library = self.directory.path().join("preload.so");
        let mut command = Command::new("rustc");
        command.args(["--edition=2024", "--crate-type=cdylib", "-Dwarnings", "-o"]);
        assert!(
            command
                .args([&library, &source])
                .status()
                .unwrap()
                .success()
        );
        library
    }
}

impl Process {
    fn stop(&mut self) -> ExitStatus {
        kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        self.wait_for_exit()
    }

    fn wait_for_exit(&mut self) -> ExitStatus {
        wait_until("the process exits", || self.0.try_wait().unwrap().is_some());
        self.0.wait().unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A pipe on which every write blocks until the reader reads.
fn create_full_pipe() -> (PipeReader, PipeWriter) {
    let (reader, mut writer) = io::pipe().unwrap();
    fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
    while writer.write(b"\n").is_ok() {}
    fcntl_setfl(&writer, OFlags::empty()).unwrap();
    (reader, writer)
}

#[test]
fn validator_with_a_stalled_disk_is_not_ready_says_why_and_can_be_stopped() {
    let chain = Chain::create("127.0.0.1");
    let library = chain.compile_preload_library();
    let mut processes = chain.start_nodes(|command| {
        command.env("LD_PRELOAD", &library);
    });
    chain.wait_until_ready();
    let stall_path = chain.get_node_path(VERIFIER, "stall_syncs");
    fs::write(&stall_path, "").unwrap();
    chain.wait_for_admin_text(VERIFIER, "/ready", "the disk is stalled: sync in");
    chain.wait_for_admin_text(VERIFIER, "/metrics", "\nrubicon_ready 0");
    chain.wait_for_log_text(VERIFIER, "the disk is stalled");

    fs::remove_file(&stall_path).unwrap();
    chain.wait_until_ready();
    chain.settle_payment();

    fs::write(&stall_path, "").unwrap();
    chain.wait_for_admin_text(VERIFIER, "/ready", "the disk is stalled");
    assert!(!processes.last_mut().unwrap().stop().success());
    chain.wait_for_log_text(VERIFIER, "stopped without a last sync");
}

#[test]
fn chain_starts_and_warns_although_each_name_lookup_takes_5_s() {
    let chain = Chain::create("slow.test");
    let library = chain.compile_preload_library();
    let _processes = chain.start_nodes(|command| {
        command.env("LD_PRELOAD", &library);
    });
    chain.wait_until_ready();
    chain.settle_payment();
    for name in ["collator-0", "gateway-0"] {
        chain.wait_for_log_text(name, "a DNS lookup was slow or failed");
    }
}

#[test]
fn processes_whose_log_is_a_full_pipe_settle_payments_and_stop() {
    let chain = Chain::create("127.0.0.1");
    let (mut reader, writer) = create_full_pipe();
    let mut processes = chain.start_nodes(|command| {
        command.stderr(writer.try_clone().unwrap());
    });
    chain.wait_until_ready();
    chain.settle_payment();
    assert!(processes.last_mut().unwrap().stop().success());

    let mut log = Vec::new();
    while !String::from_utf8_lossy(&log).contains("started") {
        let mut buffer = [0; 4096];
        let byte_count = reader.read(&mut buffer).unwrap();
        log.extend(&buffer[..byte_count]);
    }
}

#[test]
fn process_whose_log_is_a_full_pipe_exits_after_an_error() {
    let chain = Chain::create("127.0.0.1");
    let verifier = chain
        .deployment
        .topology
        .nodes
        .iter()
        .find(|node| node.name == VERIFIER);
    let _occupied_port = std::net::TcpListener::bind(&verifier.unwrap().admin_address).unwrap();
    let (_reader, writer) = create_full_pipe();
    let arguments = format!("verifier --config chain/nodes/{VERIFIER}/config.toml");
    let mut command = create_command(chain.directory.path(), &arguments);
    let mut process = Process(command.stderr(writer).spawn().unwrap());
    assert_eq!(process.wait_for_exit().code(), Some(1));
}

#[test]
fn supervisor_whose_output_is_a_full_pipe_stops_its_processes() {
    let chain = Chain::create("127.0.0.1");
    let (_reader, writer) = create_full_pipe();
    let mut command = create_command(chain.directory.path(), "host chain --name a");
    let mut host = Process(
        command
            .stdout(writer)
            .stderr(Stdio::null())
            .spawn()
            .unwrap(),
    );
    chain.wait_until_ready();
    assert!(host.stop().success());
    assert_eq!(chain.fetch_admin_text(VERIFIER, "/health"), "");
}
