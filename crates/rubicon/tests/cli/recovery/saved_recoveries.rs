//! Readers that have verified a recovery, and then meet a chain without it.

use std::{fs, process::Command};

use rubicon_deploy::RoleKind;

use super::{
    chain::{Chain, wait_until},
    known_issues::start_chain,
};
use crate::common::create_command;

#[test]
fn readers_name_the_conflict_after_a_second_recovery_from_one_backup() {
    let (chain, payer, payee) = start_chain(41);
    let gateway = chain.list_nodes(RoleKind::Gateway)[0];
    let others = Vec::from_iter(
        (chain.supervisor().list_nodes().into_iter()).filter(|node| *node != gateway),
    );
    let backup = tempfile::tempdir().unwrap();
    let run_script = |script| {
        chain.kill_nodes(&others);
        let mut command = Command::new("sh");
        command
            .args(["-c", script])
            .env("BACKUP", backup.path())
            .env("CHAIN", chain.get_path(""));
        assert!(command.status().unwrap().success());
    };
    // No epochs are kept for a loopback address, and the unspecified one reaches the same port.
    let url = (chain.deployment().get_gateway_url().unwrap()).replace("127.0.0.1", "0.0.0.0");
    let state = tempfile::tempdir().unwrap();
    let balance = format!(
        "balance {} --state-dir {} --api {url}",
        payee.address,
        state.path().display()
    );
    run_script(r#"cp -a "$CHAIN"/* "$BACKUP""#);
    chain.run_command("recover resume");
    chain.start_nodes(&others);
    chain.settle_payment(payer, payee, 5000);
    chain.run_command(&balance);
    let epochs_path = chain.get_path("nodes/gateway-0/known_epochs.json");
    wait_until("the gateway saves the recovery", || epochs_path.exists());
    let epochs = fs::read(&epochs_path).unwrap();

    run_script(r#"rm -r "${CHAIN:?}"/* && cp -a "$BACKUP"/* "$CHAIN""#);
    chain.run_command("recover resume");
    chain.start_nodes(&others);
    let address = &chain.deployment().topology.nodes[gateway.index()].admin_address;
    let names_conflict = || {
        let request = ureq::get(format!("http://{address}/ready"))
            .config()
            .http_status_as_error(false)
            .build();
        let text = request
            .call()
            .and_then(|mut response| response.body_mut().read_to_string());
        text.is_ok_and(|text| text.contains("recovered it from an older backup"))
    };
    wait_until("the gateway names the conflict", names_conflict);
    chain.kill_nodes(&[gateway]);
    fs::write(&epochs_path, epochs).unwrap();
    chain.supervisor().start_node(gateway).unwrap();
    wait_until("the restarted gateway names the conflict", names_conflict);
    chain.kill_nodes(&[gateway]);
    fs::remove_file(&epochs_path).unwrap();
    chain.start_all();
    chain.assert_refusal(&balance, "recovered it from an older backup, delete");
    fs::remove_dir_all(state.path().join("known_chains")).unwrap();
    chain.run_command(&balance);
}

#[test]
fn command_names_its_checkpoint_after_a_recovery_drill() {
    // Equal seeds give equal chain ids.
    let [(original, _, payee), (drill, ..)] = [42; 2].map(start_chain);
    drill.supervisor().stop_all().unwrap();
    drill.run_command("recover resume");
    drill.start_all();
    let state = tempfile::tempdir().unwrap();
    let read_balance = |chain: &Chain| {
        let url = (chain.deployment().get_gateway_url().unwrap()).replace("127.0.0.1", "0.0.0.0");
        let arguments = format!(
            "balance {} --state-dir {} --api {url}",
            payee.address,
            state.path().display()
        );
        let output = create_command(state.path(), &arguments).output().unwrap();
        String::from_utf8(output.stderr).unwrap()
    };
    let message = read_balance(&drill);
    assert!(!message.contains("drill"), "{message}");
    let message = read_balance(&original);
    assert!(message.contains("as after a drill, delete "), "{message}");
}
