//! A member whose `members.json` is of a later epoch than its log.

use super::*;

#[test]
fn removed_validator_with_an_empty_disk_learns_that_it_has_left() {
    let temporary_directory = TempDir::new().unwrap();
    let directory = temporary_directory.path();
    let devnet = Devnet::start(directory, "--shards 1 --validators 3");
    copy_public_files(directory);
    let mut host = NewHost::create(directory, "new --name new", "--verifiers 1");
    host.start_processes(directory);
    let is_member = |name| {
        let topology = Deployment::open(&directory.join(name)).unwrap().topology;
        topology.find_named_node("new-verifier-0").is_some()
    };
    devnet
        .run_client("reconfigure --deployment chain --add new/hosts/new.json --sync-timeout-s 60");
    wait_until("the host has saved the members of epoch 2", || {
        let topology = Deployment::open(&directory.join("new")).unwrap().topology;
        (topology.get_membership()).is_some_and(|membership| membership.epoch == 2)
    });
    host.kill_processes();
    devnet.run_client("reconfigure --deployment chain --remove-validator 3");
    wait_until("the host may no longer connect", || !is_member("chain"));
    wait_until("the data is erased", || {
        fs::remove_dir_all(directory.join("new/nodes/new-verifier-0/data")).is_ok()
    });
    // An empty log would begin with the epochs of this file.
    let _ = fs::remove_file(directory.join("new/checkpoint.json"));
    assert!(is_member("new"));
    host.start_processes(directory);
    let output = host.wait_for_exit();
    assert!(
        output.contains("new-verifier-0 has left the chain"),
        "{output}"
    );
}
