//! Runs `rubicon bench` on real processes.

use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

const WORKLOAD: &str = r#"
name = "test"
seed = 11
shards = 2
accounts = 2_000
validators = 4

[[class]]
name = "retail"
sender = { dist = "zipf", exponent = 0.6, set = "payers" }
receiver = { dist = "uniform" }
recipients = [1, 3]
ttl_s = 120
bad_signatures = 0.02
insufficient_funds = 0.05

[[class]]
name = "late"
sender = { dist = "uniform" }
receiver = { dist = "fresh" }
ttl_s = -5
bad_signatures = 0.2
duplicates = 0.2

[[phase]]
name = "steady"
duration_s = 6
rate = 200
weights = { retail = 9, late = 1 }

[[fault]]
at_s = 1.5
duration_s = 1
role = "collator"
action = "kill"
shard = 1
"#;

fn run_rubicon(directory: &Path, arguments: &[&str]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_rubicon"));
    command
        .current_dir(directory)
        .env("TMPDIR", directory.join("tmp"));
    command.args(arguments).output().unwrap()
}

fn create_directory(workload: &str) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    std::fs::create_dir(directory.path().join("tmp")).unwrap();
    std::fs::write(directory.path().join("workload.toml"), workload).unwrap();
    directory
}

/// Runs `workload`, which must succeed, and returns its report.
fn run_workload(workload: &str) -> Value {
    let directory = create_directory(workload);
    let arguments = ["bench", "workload.toml", "--report", "report.json"];
    let output = run_rubicon(directory.path(), &arguments);
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&std::fs::read(directory.path().join("report.json")).unwrap()).unwrap()
}

/// Runs 2 idle seconds and 4 s of load on two shards, with the top-level `fields`.
fn run_small_workload(fields: &str) -> Value {
    run_workload(&format!(
        r#"name = "test"
        seed = 13
        shards = 2
        accounts = 500
        validators = 1
        class = [{{ name = "retail", sender = {{ dist = "uniform" }}, receiver = {{ dist = "uniform" }}, ttl_s = 120 }}]
        phase = [
            {{ name = "idle", duration_s = 2, rate = 0, weights = {{}} }},
            {{ name = "steady", duration_s = 4, rate = 100, weights = {{ retail = 1 }} }},
        ]
        {fields}"#
    ))
}

#[test]
fn independent_wallets_settle_every_payment_in_each_protocol() {
    let directory = create_directory(
        r#"name = "test"
        seed = 13
        shards = 2
        accounts = 2000
        validators = 1
        class = [{ name = "retail", sender = { dist = "round_robin" }, receiver = { dist = "uniform" }, ttl_s = 120, bad_signatures = 0.1 }]
        phase = [{ name = "steady", duration_s = 2, rate = 200, weights = { retail = 1 } }]"#,
    );
    for protocol in ["http1", "http2", "grpc"] {
        let arguments = format!(
            "bench workload.toml --report report.json --wallets {protocol} --wallet-connections 200 --wallet-reads"
        );
        let output = run_rubicon(directory.path(), &Vec::from_iter(arguments.split(' ')));
        assert!(output.status.success(), "{output:?}");
        let report = std::fs::read(directory.path().join("report.json")).unwrap();
        let report: Value = serde_json::from_slice(&report).unwrap();
        let class = &report["phases"][0]["classes"]["retail"];
        assert!(class["good"].as_u64() > Some(200), "{class}");
        assert_eq!(class["settled"], class["good"], "{protocol}");
        assert_eq!(report["roles"]["gateway"]["processes"], 1);
    }
}

#[test]
fn run_with_a_killed_collator_answers_every_payment_and_audits_clean() {
    let directory = create_directory(WORKLOAD);
    let directory = directory.path();
    let arguments = [
        "bench",
        "workload.toml",
        "--report",
        "report.json",
        "--html",
        "report.html",
        "--record",
        "record",
    ];
    let output = run_rubicon(directory, &arguments);
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(
        output.status.success(),
        "{stdout}{}",
        String::from_utf8_lossy(&output.stderr)
    );
    assert!(stdout.lines().last().unwrap().contains("settled/s, p99"));
    assert_eq!(std::fs::read_dir(directory.join("tmp")).unwrap().count(), 0);

    let report: Value =
        serde_json::from_slice(&std::fs::read(directory.join("report.json")).unwrap()).unwrap();
    let classes = &report["phases"][0]["classes"];
    let get_count = |class: &str, field: &str| classes[class][field].as_u64().unwrap();
    assert!(get_count("retail", "settled") > 0);
    assert_eq!(
        get_count("retail", "settled") + get_count("retail", "refused"),
        get_count("retail", "good")
    );
    assert_eq!(
        get_count("late", "expired") + get_count("late", "refused"),
        get_count("late", "good")
    );
    assert!(classes["late"]["latency_ms"]["p50"].is_null());
    assert!(classes["retail"]["other_answers"]["bad_signature: bad_signature"].is_u64());
    assert!(report["faults"][0]["resume_after_start_ms"].is_u64());
    assert_eq!(report["audit"]["violations"], serde_json::json!([]));
    assert!(report["audit"]["messages"].as_u64().unwrap() >= 2 * get_count("retail", "settled"));
    assert!(
        std::fs::read_to_string(directory.join("report.html"))
            .unwrap()
            .contains("<svg")
    );
    assert!(
        run_rubicon(directory, &["audit", "record"])
            .status
            .success()
    );
}

#[test]
fn forwarded_credits_are_executed_and_audited_before_the_run_ends() {
    let workload = r#"
        name = "test"
        seed = 12
        shards = 2
        accounts = 2_000
        validators = 1
        class = [{ name = "hot", sender = { dist = "uniform" }, receiver = { dist = "hot", n = 3, set = "a" } }]
        phase = [{ name = "steady", duration_s = 1, rate = 200, weights = { hot = 1 } }]
        forwarding = [
            { accounts = { dist = "hot", n = 3, set = "a" }, target = { dist = "hot", n = 1, set = "b" }, share_basis_points = 10_000 },
            { accounts = { dist = "hot", n = 1, set = "b" }, target = { dist = "fresh" }, share_basis_points = 10_000 },
        ]"#;
    let report = run_workload(workload);
    let settled_count = report["phases"][0]["total"]["settled"].as_u64().unwrap();
    assert!(settled_count > 0);
    // Four rules; then a debit, a credit and two forwards per payment.
    assert_eq!(report["audit"]["messages"], 4 + 4 * settled_count);
    assert_eq!(report["audit"]["messages_in_flight"], 0);
}

#[test]
fn overlapping_diff_faults_on_one_collator_both_withhold_their_slices() {
    let report = run_small_workload(
        r#"fault = [
            { at_s = 0, duration_s = 8, role = "collator", action = "delay_diffs", shard = 0, from_shard = 1 },
            { at_s = 0, duration_s = 8, role = "collator", action = "drop_diffs", shard = 1, from_shard = 0 },
        ]"#,
    );
    for fault in report["faults"].as_array().unwrap() {
        let resume_ms = fault["resume_after_start_ms"].as_f64().unwrap();
        assert!(resume_ms >= 8_000.0, "{fault}");
    }
    assert!(report["phases"][1]["total"]["settled"].as_u64().unwrap() > 0);
}

#[test]
fn fault_that_outlasts_every_answer_has_a_resume_time() {
    let report = run_small_workload(
        r#"verifiers_per_validator = 3
        fault = [
            { at_s = 8, duration_s = 3, role = "validator", action = "pause" },
            { at_s = 9, duration_s = 1, role = "master_leader", action = "pause" },
            { at_s = 9, duration_s = 2, role = "collator", action = "kill", shard = "all" },
        ]"#,
    );
    for fault in report["faults"].as_array().unwrap() {
        assert!(fault["resume_after_start_ms"].is_u64(), "{fault}");
    }
}

#[test]
fn round_trips_between_sites_still_apply_after_a_site_has_restarted() {
    // Both collators are in other sites than the third validator, and each quorum needs it.
    let directory = create_directory(
        r#"name = "test"
        seed = 13
        shards = 2
        accounts = 500
        validators = 3
        sites = ["a", "b", "c"]
        site_round_trips_ms = [[0, 0, 200], [0, 0, 200], [200, 200, 0]]
        class = [{ name = "retail", sender = { dist = "uniform" }, receiver = { dist = "uniform" }, ttl_s = 120 }]
        phase = [{ name = "steady", duration_s = 6, rate = 20, weights = { retail = 1 } }]
        fault = [{ at_s = 1, duration_s = 2, role = "site", site = "c", action = "kill" }]"#,
    );
    let arguments = "bench workload.toml --report report.json --html report.html --data-dir data";
    let output = run_rubicon(directory.path(), &Vec::from_iter(arguments.split(' ')));
    assert!(output.status.success(), "{output:?}");
    let read_file = |name| std::fs::read_to_string(directory.path().join(name)).unwrap();
    let report: Value = serde_json::from_str(&read_file("report.json")).unwrap();
    assert!(report["faults"][0]["resume_after_start_ms"].as_u64() >= Some(2_000));
    // The block travels to site c, and its vote back.
    let delay_ms = &report["phases"][0]["tick_to_final_ms"]["p50"];
    assert!(delay_ms.as_u64() >= Some(200), "{delay_ms}");
    let time = &report["phases"][0]["time"];
    let get_half_ms = |step: &str| time["roles"]["verifier"]["steps_ms"][step]["half"].as_u64();
    assert!(get_half_ms("block_voted").is_some(), "{time}");
    assert!(
        get_half_ms("final") >= get_half_ms("block_voted").max(Some(200)),
        "{time}"
    );
    assert!(time["site_bytes"]["a"]["c"].as_u64() > Some(0), "{time}");
    assert!(
        time["roles"]["verifier"]["max"]["sync_ms"].as_f64() > Some(0.0),
        "{time}"
    );
    assert!(String::from_utf8_lossy(&output.stdout).contains("  a to c  "));
    assert!(read_file("report.html").contains("<tr><td>a to c<td"));
    let log = read_file("data/nodes/verifier-2-0/log");
    assert_eq!(
        log.matches(r#"{"a": 100000, "b": 100000, "c": 0}"#).count(),
        2,
        "{log}"
    );
}

#[test]
fn invalid_workload_fails_with_the_field_and_value() {
    let directory = create_directory(&WORKLOAD.replace("shard = 1", "shard = 2"));
    let output = run_rubicon(directory.path(), &["bench", "workload.toml"]);
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("shard is 2, expected 0 to 1"));
}

#[test]
fn card_purchases_are_authorized_and_captured() {
    let report = run_workload(
        r#"name = "test"
        seed = 13
        shards = 2
        accounts = 2000
        validators = 1
        class = [{ name = "card", sender = { dist = "uniform" }, receiver = { dist = "hot", n = 1, set = "shop" }, ttl_s = 120, capture_delay_s = 10, insufficient_funds = 0.1 }]
        phase = [
            { name = "purchases", duration_s = 2, rate = 200, weights = { card = 1 } },
            { name = "captures", duration_s = 14, rate = 50, weights = { card = 1 } },
        ]"#,
    );
    let authorizations = &report["phases"][0]["classes"]["card"];
    let captures = &report["phases"][1]["classes"]["card_capture"];
    for step in [authorizations, captures] {
        assert_eq!(step["settled"], step["good"], "{step}");
    }
    let counts = [authorizations, captures].map(|step| step["good"].as_u64().unwrap());
    assert!(300 < counts[0] && counts[0] < counts[1], "{counts:?}");
}
