//! Recoveries of a chain that an earlier release created.

use std::fs;

use rustix::process::Signal;

use super::Fixture;
use crate::common::{Devnet, create_command, run_command};

#[test]
fn recovery_of_an_unconverted_chain_names_the_upgrade() {
    let fixture = Fixture::unpack("0.4.0");
    let arguments = "recover inspect --deployment chain";
    let output = (create_command(fixture.directory(), arguments).output()).unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && error.contains("`rubicon upgrade`"),
        "{error}"
    );
}

/// The fixture's last block has debits, and two validators have lost its finalization as in a power
/// loss. The recoveries begin at the upgrade's last block, and then at one that consensus has built.
#[test]
fn upgraded_chain_recovers_with_a_block_that_every_disk_held_only_as_notarized() {
    let fixture = Fixture::unpack("0.4.0");
    let directory = fixture.directory().join("chain");
    for name in ["verifier-0-0", "collator-0", "collator-1"] {
        fs::remove_dir_all(directory.join(format!("nodes/{name}/data"))).unwrap();
    }
    let deployment = rubicon_deploy::Deployment::open(&directory).unwrap();
    rubicon_deploy::confirm_local_start(&deployment).unwrap();
    run_command(&directory, "upgrade");
    for expected_balance in ["1006007", "1006014"] {
        run_command(&directory, "recover resume");
        let devnet = Devnet::start(fixture.directory(), "");
        fixture.check_resends();
        fixture.check_new_payment(expected_balance);
        assert!(devnet.stop(Signal::TERM));
    }
    fixture.check_parquet_export();
}

/// Release 0.6.0 made the plan from its fixture, with `recover propose` and `recover approve`.
/// Two validators have lost their disks, and the logs of the others precede the recovery.
#[test]
fn approved_recovery_plan_of_0_6_0_is_applied_and_upgraded() {
    let fixture = Fixture::unpack("0.6.0");
    let directory = fixture.directory().join("chain");
    let script = format!(
        "tar -xf {}/recovery-plan-0.6.0.tar.xz; rm -r nodes/*collator*/data nodes/verifier-[12]-0/data",
        super::FIXTURE_DIRECTORY
    );
    let mut command = std::process::Command::new("sh");
    let status = command
        .args(["-ec", &script])
        .current_dir(&directory)
        .status();
    assert!(status.unwrap().success());
    let output = run_command(&directory, "recover apply --plan recovery_plan");
    assert!(output.contains("run `rubicon upgrade`"), "{output}");
    run_command(&directory, "upgrade");
    let _devnet = Devnet::start(fixture.directory(), "");
    fixture.check_accounts();
    fixture.check_new_payment("1006007");
}
