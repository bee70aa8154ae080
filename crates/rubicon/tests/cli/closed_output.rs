//! Commands whose reader has closed the pipe, as `head` does.

use std::{fs, io, path::Path};

use crate::common::create_command;
use tempfile::TempDir;

fn run_with_closed_output(directory: &Path, arguments: &str) -> Option<i32> {
    let (reader, writer) = io::pipe().unwrap();
    drop(reader);
    let mut command = create_command(directory, arguments);
    command.stdout(writer.try_clone().unwrap()).stderr(writer);
    command.status().unwrap().code()
}

#[test]
fn closed_output_does_not_change_the_exit_status() {
    let temporary = TempDir::new().unwrap();
    let directory = temporary.path();
    let hosts = "[[host]]\nname = 'alpha'\naddress = '127.0.0.1'";
    fs::write(directory.join("hosts.toml"), hosts).unwrap();
    for (arguments, expected) in [
        (
            "genesis --hosts hosts.toml --output chain --shards 2 --validators 4",
            0,
        ),
        ("node-key --output node.key", 0),
        ("keygen --output account.key --json", 0),
        ("address account.key", 0),
        ("address missing.key", 1),
    ] {
        let status = run_with_closed_output(directory, arguments);
        assert_eq!(status, Some(expected), "rubicon {arguments}");
    }
    assert!(directory.join("chain/genesis.json").exists());
}

#[test]
fn key_commands_report_a_full_disk() {
    let directory = TempDir::new().unwrap();
    for arguments in ["node-key --output node.key", "address node.key"] {
        let mut command = create_command(directory.path(), arguments);
        let output = command
            .stdout(fs::File::create("/dev/full").unwrap())
            .output()
            .unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            message.starts_with("error: No space left"),
            "rubicon {arguments}: {message}"
        );
    }
}

#[test]
fn key_that_could_not_be_written_does_not_block_a_retry() {
    let directory = TempDir::new().unwrap();
    let script = r#"trap '' XFSZ; ulimit -f 0; exec "$0" keygen --output account.key"#;
    let output = (std::process::Command::new("sh").args(["-c", script, crate::common::EXECUTABLE]))
        .current_dir(&directory)
        .output();
    assert!(String::from_utf8_lossy(&output.unwrap().stderr).contains("File too large"));
    crate::common::run_command(directory.path(), "keygen --output account.key");
}
