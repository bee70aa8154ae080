//! The epochs that a client command keeps for its next run.

use std::{fs, process::Stdio, time::Instant};

use crate::common::{Devnet, TIMEOUT, create_command};
use tempfile::TempDir;

#[test]
fn following_command_saves_a_change_of_members_before_it_is_killed() {
    let temporary = TempDir::new().unwrap();
    let directory = temporary.path();
    let devnet = Devnet::start(directory, "--shards 1 --validators 1");
    // No epochs are kept for a loopback address, and the unspecified one reaches the same port.
    let url = (devnet.deployment.get_gateway_url().unwrap()).replace("127.0.0.1", "0.0.0.0");
    let arguments = format!("export --shard 0 --follow --state-dir state --api {url}");
    devnet.run_client("reconfigure --deployment chain --collators 0=1,0");
    let mut command = create_command(directory, &arguments);
    let mut export = command.stdout(Stdio::null()).spawn().unwrap();
    let has_checkpoint = || {
        let entries = fs::read_dir(directory.join("state/known_chains"))
            .into_iter()
            .flatten();
        (entries.flatten()).any(|entry| {
            entry
                .file_name()
                .to_string_lossy()
                .starts_with("checkpoint_")
        })
    };
    let deadline = Instant::now() + TIMEOUT;
    while !has_checkpoint() && Instant::now() < deadline {
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    let exit_status = export.try_wait().unwrap();
    export.kill().unwrap();
    export.wait().unwrap();
    assert_eq!(exit_status, None);
    assert!(has_checkpoint(), "the running command saved no epochs");
}
