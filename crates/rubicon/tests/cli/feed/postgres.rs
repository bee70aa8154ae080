//! A PostgreSQL server that a test owns.

use std::{
    fs,
    net::TcpListener,
    os::unix::{fs::chown, process::CommandExt},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use rustix::process::{Pid, Signal, geteuid, kill_process};
use serde_json::Value;
use tempfile::{TempDir, tempdir};

use crate::common::{parse_json, wait_until};

/// PostgreSQL refuses to run as root.
const NOBODY_ID: u32 = 65534;

/// Debian keeps the server's programs off the `PATH`.
fn find_programs() -> PathBuf {
    let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten();
    let search_path = std::env::var_os("PATH").unwrap_or_default();
    (std::env::split_paths(&search_path))
        .chain(versions.flatten().map(|entry| entry.path().join("bin")))
        .find(|directory| {
            ["initdb", "postgres", "psql"].map(|name| directory.join(name).exists()) == [true; 3]
        })
        .expect("PostgreSQL is installed; see .ci/install-packages")
}

pub struct Postgres {
    directory: TempDir,
    port: u16,
    process: Option<Child>,
}

fn create_command(directory: &Path, program: &str) -> Command {
    let mut command = Command::new(find_programs().join(program));
    if geteuid().is_root() {
        command.uid(NOBODY_ID).gid(NOBODY_ID);
    }
    command.current_dir(directory);
    command
}

impl Postgres {
    pub fn create() -> Self {
        let directory = tempdir().unwrap();
        if geteuid().is_root() {
            chown(directory.path(), Some(NOBODY_ID), Some(NOBODY_ID)).unwrap();
        }
        fs::write(directory.path().join("password"), "pass word\n").unwrap();
        let arguments = "-D data -U rubicon -E UTF8 --no-locale --no-sync --pwfile password \
                         --auth-host scram-sha-256 --auth-local trust";
        let mut command = create_command(directory.path(), "initdb");
        let output = command.args(arguments.split_whitespace()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr();
        let mut postgres = Self {
            directory,
            port: address.unwrap().port(),
            process: None,
        };
        postgres.start();
        postgres
    }

    pub fn start(&mut self) {
        let mut command = create_command(self.directory.path(), "postgres");
        command.args([
            "-D",
            "data",
            "-h",
            "127.0.0.1",
            "-p",
            &self.port.to_string(),
            "-k",
        ]);
        let command = command.arg(self.directory.path()).stderr(Stdio::null());
        self.process = Some(command.spawn().unwrap());
        wait_until("PostgreSQL answers", || {
            self.run_query("SELECT 1").is_some()
        });
    }

    /// Ends every process of the server without a checkpoint, as a crash does.
    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = kill_process(Pid::from_child(&process), Signal::QUIT);
            let _ = process.wait();
        }
    }

    /// The `postgres` field of a receiver.
    pub fn describe_sink(&self) -> String {
        let password_path = self.directory.path().join("password");
        format!(
            "postgres = {{ url = 'postgresql://rubicon@127.0.0.1:{}/postgres', password_file = '{}' }}",
            self.port,
            password_path.display()
        )
    }

    /// Returns `None` if the query fails.
    pub fn run_query(&self, query: &str) -> Option<String> {
        let mut command = create_command(self.directory.path(), "psql");
        command.args(["-XAt", "-U", "rubicon", "-d", "postgres", "-c", query]);
        command.args(["-p", &self.port.to_string(), "-h"]);
        let output = command.arg(self.directory.path()).output().unwrap();
        (output.status.success()).then(|| String::from_utf8(output.stdout).unwrap())
    }

    /// The rows of `table`, as entries in JSON.
    pub fn read_entries(&self, table: &str) -> Vec<Value> {
        let amounts = ["amount", "fee", "emitted_amount", "change", "held_amount"];
        let amounts = amounts
            .map(|name| format!("'{name}', {name}::text"))
            .join(", ");
        let query = format!(
            "SELECT jsonb_strip_nulls(to_jsonb(r) - 'position' || jsonb_build_object({amounts})) \
             FROM {table} r ORDER BY position"
        );
        let rows = self.run_query(&query).unwrap_or_default();
        rows.lines().map(parse_json).collect()
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.kill();
    }
}
