//! A devnet, and commands that run against it.

pub mod parquet_rows;

use std::{
    io::{BufRead, BufReader},
    net::TcpStream,
    path::Path,
    process::{Child, Command, Stdio},
    sync::{Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};

use rubicon_deploy::Deployment;
use rubicon_types::{Address, Hash};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_rubicon");
pub const TIMEOUT: Duration = Duration::from_secs(120);

pub struct Devnet {
    process: Child,
    lines: Mutex<mpsc::Receiver<String>>,
    pub deployment: Deployment,
}

impl Devnet {
    /// Starts or resumes the chain in `directory`, and waits until it is ready.
    pub fn start(directory: &Path, flags: &str) -> Self {
        let arguments = format!("devnet --data-dir chain --api-port 0 {flags}");
        let devnet = Self::spawn(directory, create_command(directory, &arguments));
        devnet.wait_for_line("ready");
        devnet
    }

    /// Runs `command`, which starts the processes of the chain in `directory`.
    pub fn spawn(directory: &Path, mut command: Command) -> Self {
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
        Self {
            process,
            lines: lines.into(),
            deployment,
        }
    }

    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.process)
    }

    pub fn wait_for_line(&self, expected: &str) {
        let lines = self.lines.lock().unwrap();
        while !lines
            .recv_timeout(TIMEOUT)
            .expect(expected)
            .contains(expected)
        {}
    }

    /// Runs a client command against this chain.
    pub fn run_client(&self, arguments: &str) -> String {
        let url = self.deployment.get_gateway_url().unwrap();
        run_command(
            self.deployment.directory.parent().unwrap(),
            &format!("{arguments} --api {url}"),
        )
    }

    /// Runs a client command that must fail with `expected_error`, and returns its standard output.
    pub fn run_failing_client(&self, arguments: &str, expected_error: &str) -> String {
        let url = self.deployment.get_gateway_url().unwrap();
        let directory = self.deployment.directory.parent().unwrap();
        let output = create_command(directory, &format!("{arguments} --api {url}"))
            .output()
            .unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && message.contains(expected_error),
            "rubicon {arguments}: {message}"
        );
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn get_balance(&self, address: &Address) -> Value {
        parse_json(&self.run_client(&format!("balance {address} --json")))["balance"].take()
    }

    pub fn pay_from_first_account(&self, recipient: &Address, amount: u64) -> Value {
        let payment = parse_json(&self.run_client(&format!(
            "pay --from chain/accounts/0.key --to {recipient} --amount {amount} --json"
        )));
        assert_eq!(payment["status"], "settled");
        payment
    }

    /// Signals the devnet, and returns whether it exited successfully once all of its ports are closed.
    pub fn stop(mut self, signal: Signal) -> bool {
        kill_process(self.pid(), signal).unwrap();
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

pub fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command
        .current_dir(directory)
        .env("RUBICON_STATE_DIR", directory.join("client-state"))
        .args(arguments.split_whitespace());
    command
}

pub fn create_local_options() -> rubicon_deploy::LocalOptions {
    let mut options = rubicon_deploy::LocalOptions::default();
    options.supervisor.executable = Some(EXECUTABLE.into());
    options
}

pub fn run_command(directory: &Path, arguments: &str) -> String {
    let output = create_command(directory, arguments).output().unwrap();
    assert!(
        output.status.success(),
        "rubicon {arguments}: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8(output.stdout).unwrap()
}

/// Runs a command with `RUBICON_CHAIN_ID` set to another chain, which it must refuse, and then to `chain_id`.
pub fn run_pinned_command(directory: &Path, arguments: &str, chain_id: Hash) -> String {
    let [refused, accepted] = [Hash::ZERO, chain_id].map(|id| {
        let mut command = create_command(directory, arguments);
        (command.env("RUBICON_CHAIN_ID", id.to_string()).output()).unwrap()
    });
    let message = String::from_utf8_lossy(&refused.stderr);
    assert!(
        message.contains(&format!("chain_id is {chain_id}")),
        "{message}"
    );
    assert!(!refused.status.success() && refused.stdout.is_empty());
    assert!(accepted.status.success(), "{accepted:?}");
    String::from_utf8(accepted.stdout).unwrap()
}

/// The address of one of a devnet's funded accounts.
pub fn read_address(directory: &Path, account_index: u64) -> String {
    let arguments = format!("address chain/accounts/{account_index}.key");
    run_command(directory, &arguments).trim_end().to_owned()
}

pub fn create_address(index: u64) -> Address {
    rubicon_ledger::find_public_key(Address(Hash::of(&index.to_le_bytes()).0))
}

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        thread::sleep(Duration::from_millis(10));
    }
}

pub fn parse_json(text: &str) -> Value {
    serde_json::from_str(text).unwrap()
}
