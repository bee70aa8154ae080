//! The command line against real processes, sockets and disks.

use std::{
    io::{BufRead, BufReader},
    net::TcpStream,
    path::Path,
    process::{Child, Command, Stdio},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use rubicon_deploy::Deployment;
use rubicon_types::Address;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_rubicon");
const TIMEOUT: Duration = Duration::from_secs(120);
const SHARD_COUNT: u8 = 2;

struct Devnet {
    process: Child,
    lines: mpsc::Receiver<String>,
    deployment: Deployment,
}

impl Devnet {
    /// Starts or resumes the chain in `directory`, and waits until it is ready.
    fn start(directory: &Path, flags: &str) -> Self {
        let mut command = create_command(
            directory,
            &format!("devnet --data-dir chain --api-port 0 {flags}"),
        );
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let (sender, lines) = mpsc::channel();
        let stdout = BufReader::new(process.stdout.take().unwrap());
        thread::spawn(move || {
            stdout
                .lines()
                .map_while(Result::ok)
                .try_for_each(|line| sender.send(line))
        });
        lines
            .recv_timeout(TIMEOUT)
            .expect("the devnet prints a line once its files exist");
        let deployment = Deployment::open(&directory.join("chain")).unwrap();
        let devnet = Self {
            process,
            lines,
            deployment,
        };
        devnet.wait_for_line("ready");
        devnet
    }

    fn wait_for_line(&self, expected: &str) {
        while !self
            .lines
            .recv_timeout(TIMEOUT)
            .expect(expected)
            .contains(expected)
        {}
    }

    /// Runs a client command against this chain.
    fn run_client(&self, arguments: &str) -> String {
        let url = self.deployment.get_gateway_url().unwrap();
        run_command(
            self.deployment.directory.parent().unwrap(),
            &format!("{arguments} --api {url}"),
        )
    }

    fn get_balance(&self, address: &Address) -> Value {
        parse_json(&self.run_client(&format!("balance {address} --json")))["balance"].take()
    }

    fn pay_from_first_account(&self, recipient: &Address, amount: u64) -> Value {
        let payment = parse_json(&self.run_client(&format!(
            "pay --from chain/accounts/0.key --to {recipient} --amount {amount} --json"
        )));
        assert_eq!(payment["status"], "settled");
        payment
    }

    /// Signals the devnet, and returns whether it exited successfully once all of its ports are closed.
    fn stop(mut self, signal: Signal) -> bool {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
        let status = self.process.wait().unwrap();
        let deadline = Instant::now() + TIMEOUT;
        for node in &self.deployment.topology.nodes {
            while TcpStream::connect(&node.admin_address).is_ok() {
                assert!(
                    Instant::now() < deadline,
                    "{} outlived the devnet",
                    node.name
                );
                thread::sleep(Duration::from_millis(20));
            }
        }
        status.success()
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command
        .current_dir(directory)
        .args(arguments.split_whitespace());
    command
}

fn run_command(directory: &Path, arguments: &str) -> String {
    let output = create_command(directory, arguments).output().unwrap();
    assert!(
        output.status.success(),
        "rubicon {arguments}: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8(output.stdout).unwrap()
}

fn parse_json(text: &str) -> Value {
    serde_json::from_str(text).unwrap()
}

/// Creates accounts until one is outside the shard of `other`.
fn create_account_in_another_shard(directory: &Path, other: &Address) -> Address {
    let create_account = |index: u32| {
        let key = parse_json(&run_command(
            directory,
            &format!("keygen --output {index}.key --json"),
        ));
        key["address"].as_str().unwrap().parse::<Address>().unwrap()
    };
    (0..64)
        .map(create_account)
        .find(|address| address.shard(SHARD_COUNT) != other.shard(SHARD_COUNT))
        .unwrap()
}

#[test]
fn cross_shard_payment_survives_restarts_and_is_exported_and_replayed() {
    let temporary = TempDir::new().unwrap();
    let directory = temporary.path();
    let devnet = Devnet::start(directory, &format!("--shards {SHARD_COUNT} --demo"));
    devnet.wait_for_line("settled");
    let sender: Address = run_command(directory, "address chain/accounts/0.key")
        .trim()
        .parse()
        .unwrap();
    let recipient = create_account_in_another_shard(directory, &sender);
    assert_eq!(devnet.get_balance(&recipient), "0");
    let payment = devnet.pay_from_first_account(&recipient, 1234);
    assert_eq!(devnet.get_balance(&recipient), "1234");
    assert!(devnet.stop(Signal::TERM));

    let refused = create_command(directory, "devnet --data-dir chain --api-port 0 --shards 3")
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("holds a chain with 2 shards"));

    let devnet = Devnet::start(directory, "");
    assert_eq!(devnet.get_balance(&recipient), "1234");
    devnet.pay_from_first_account(&recipient, 6);
    for shard in [sender, recipient].map(|address| address.shard(SHARD_COUNT)) {
        let export = devnet.run_client(&format!("export --shard {shard} --from 1"));
        let block = export
            .lines()
            .find(|line| line.contains(payment["id"].as_str().unwrap()));
        let height = parse_json(block.expect("the export has the debit and the credit"))["header"]
            ["height"]
            .take();
        let report = run_command(
            directory,
            &format!("replay --data-dir chain --shard {shard} --height {height} --threads 2"),
        );
        assert!(report.contains("identical"), "{report}");
    }

    // Only Linux ends the children of a killed supervisor.
    let signal = if cfg!(target_os = "linux") {
        Signal::KILL
    } else {
        Signal::INT
    };
    devnet.stop(signal);
    let devnet = Devnet::start(directory, "");
    assert_eq!(devnet.get_balance(&recipient), "1240");
    assert!(devnet.stop(Signal::INT));
}
