//! Members join and committees are redrawn on a chain with sites.

use super::*;

#[test]
fn changes_of_members_keep_to_the_sites_and_name_the_critical_ones() {
    let temporary_directory = TempDir::new().unwrap();
    let directory = temporary_directory.path();
    let spec = ChainSpec {
        committee_size: Some(4),
        sites: ["a", "b", "c", "d"].map(String::from).into(),
        ..ChainSpec::for_test_chain(1, 2, 5)
    };
    LocalCluster::create(&spec, &directory.join("chain"), create_local_options()).unwrap();
    let devnet = Devnet::start(directory, "");
    // Site a has two of the five validators.
    let list_critical_sites = || {
        let sites = get_status(&devnet)["critical_sites"].take();
        Vec::from_iter(
            sites
                .as_array()
                .unwrap()
                .iter()
                .map(|site| site["site"].clone()),
        )
    };
    assert_eq!(list_critical_sites(), ["a"]);
    assert!(
        devnet
            .run_client("status")
            .contains("the loss of site a would stop the chain")
    );

    let seed = format!(
        "reconfigure seed --key chain/nodes/verifier-0-0/key --epoch-id {}",
        get_status(&devnet)["epoch_id"].as_str().unwrap()
    );
    fs::write(directory.join("share"), run_command(directory, &seed)).unwrap();
    let redraw = "reconfigure --deployment chain --redraw-committees --seed-share share";
    devnet.run_failing_client(redraw, r#"expected "a,b,c,d,a""#);
    let share = run_command(directory, &format!("{seed} --sites a,b,c,d,a"));
    fs::write(directory.join("share"), share).unwrap();
    devnet.run_client(redraw);
    assert_eq!(
        get_status(&devnet)["critical_sites"][0]["stopped_shards"],
        parse_json("[]")
    );

    let output = create_command(directory, "join chain --name lost --collators 1").output();
    assert!(String::from_utf8_lossy(&output.unwrap().stderr).contains("--site"));
    let _standby = NewHost::create(directory, "chain --name standby", "--collators 1 --site a");
    devnet.run_failing_client(
        "reconfigure --deployment chain --add chain/hosts/standby.json --remove-collator 1",
        "would both be in site a",
    );

    let mut host = NewHost::create(directory, "chain --name fifth", "--verifiers 1 --site e");
    host.start_processes(directory);
    let output = devnet.run_client(
        "reconfigure --deployment chain --add chain/hosts/fifth.json --remove-validator 4",
    );
    assert!(
        output.contains("survives the loss of any one site"),
        "{output}"
    );
    assert_eq!(list_critical_sites(), [""; 0]);
    let members = devnet.run_client("reconfigure members");
    assert!(
        members
            .lines()
            .any(|line| line.contains("fifth") && line.ends_with(" e")),
        "{members}"
    );
}
