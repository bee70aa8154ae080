//! Expected failures for the README's known issues.

use std::{process::Command, thread, time::Duration};

use rubicon_types::Role;
use rustix::process::Signal;

use crate::{Fixture, common::Devnet};

/// operator2-3: the scrubber starts above the blocks of protocol version 1.
#[test]
#[should_panic(expected = "the archiver neither repairs nor reports lost history of version 1")]
fn archiver_notices_lost_history_of_version_1() {
    let fixture = Fixture::unpack("0.3.0");
    let devnet = Devnet::start(fixture.directory(), "");
    fixture.check_accounts();
    let run_script = |script| {
        let mut command = Command::new("sh");
        command
            .args(["-c", script])
            .current_dir(fixture.directory());
        command.output().unwrap().status.success()
    };
    let has_history = || run_script("ls chain/archive/*/epoch-0/shard-0/traces/*/*");
    crate::wait_until("the old blocks are archived", has_history);
    assert!(devnet.stop(Signal::TERM));
    assert!(run_script("rm -r chain/archive/*/epoch-0/shard-0"));

    let devnet = Devnet::start(fixture.directory(), "");
    let mut nodes = devnet.deployment.topology.nodes.iter();
    let archiver = nodes
        .find(|node| matches!(node.role, Role::Archiver { .. }))
        .unwrap();
    let is_reported = || {
        let response = ureq::get(format!("http://{}/metrics", archiver.admin_address)).call();
        let text = response.unwrap().body_mut().read_to_string().unwrap();
        (text.lines()).any(|line| {
            line.starts_with("rubicon_archiver_incomplete_heights") && !line.ends_with(" 0")
        })
    };
    let is_noticed = (0..150).any(|_| {
        thread::sleep(Duration::from_millis(100));
        has_history() || is_reported()
    });
    drop(devnet);
    assert!(
        is_noticed,
        "the archiver neither repairs nor reports lost history of version 1"
    );
}
