//! A short run of each scenario of `bunting fault-test`. `make fault-test` is the full run.

use std::process::{Command, Stdio};

use serde_json::Value;

/// Returns the report of a run that violated no promise.
fn run_fault_test(arguments: &[&str]) -> Value {
    run_dense_fault_test(0, arguments)
}

fn run_dense_fault_test(row_count: u32, arguments: &[&str]) -> Value {
    // The output of a failed test must end with the cause, which a backtrace would follow.
    std::panic::set_hook(Box::new(|panic| eprintln!("{panic}")));
    let output = Command::new(test_cluster::get_binary_path())
        .args(["--json", "fault-test", "--tenants=2", "--rate=200"])
        .arg(format!(
            "--postgres-version={}",
            test_cluster::get_test_version()
        ))
        .arg(format!("--dense-rows={row_count}"))
        .args(arguments)
        .stderr(Stdio::inherit())
        .output()
        .unwrap();
    let report: Value = serde_json::from_slice(&output.stdout)
        .unwrap_or_else(|error| panic!("no report after {}: {error}", output.status));
    if !output.status.success() {
        let message = report["error"]["message"].as_str().unwrap_or_default();
        eprintln!("{message}");
        panic!("{}\n{}", output.status, summarize_violations(message));
    }
    for name in ["acknowledged_commit", "full_read", "restore", "refusal"] {
        assert_ne!(get_count(&report, name), 0, "no {name} in {report}");
    }
    report
}

/// Returns each violated promise in `message` with its earliest example.
fn summarize_violations(message: &str) -> String {
    let pairs = message.lines().zip(message.lines().skip(1));
    let violations = pairs.filter(|(line, _)| line.starts_with("VIOLATED"));
    Vec::from_iter(violations.map(|(promise, example)| format!("{promise}:{example}"))).join("\n")
}

fn get_count(report: &Value, name: &str) -> u64 {
    report[format!("{name}_count")].as_u64().unwrap()
}

#[test]
fn promises_hold_while_computes_fail() {
    let report = run_fault_test(&[
        "kill-compute",
        "lose-compute-host",
        "pause-writer",
        "diverge-log-tails",
        "send-late-log-tail",
        "step-clock",
        "step-other-clocks",
        "--restarts=10",
        "--replica-reads",
    ]);
    assert!(get_count(&report, "compute_restart") >= 10, "{report}");
    assert_ne!(get_count(&report, "stale_writer_probe"), 0, "{report}");
    assert_ne!(get_count(&report, "replica_read"), 0, "{report}");
    assert_ne!(get_count(&report, "long_snapshot"), 0, "{report}");
}

#[test]
fn promises_hold_while_log_disks_fail() {
    run_fault_test(&[
        "empty-log-disk-in-partition",
        "old-log-disk-in-partition",
        "corrupt-log-disk-in-partition",
        "roll-back-election",
        "roll-back-takeover",
        "reboot-log-nodes",
        "replace-log-nodes",
    ]);
}

#[test]
fn promises_hold_while_logs_are_repaired() {
    run_fault_test(&[
        "empty-log-disk",
        "old-log-disk",
        "corrupt-log-disk",
        "drain-log-nodes",
        "destroy-log-node-after-reboot",
        "lose-log-disk-in-repair",
    ]);
}

#[test]
fn change_streams_have_no_gap_while_computes_fail() {
    let report = run_fault_test(&["stream-changes"]);
    assert_ne!(get_count(&report, "streamed_commit"), 0, "{report}");
}

#[test]
fn promises_hold_while_computes_move_and_shards_split() {
    run_fault_test(&[
        "move-computes",
        "shed-computes",
        "split-by-load",
        "split-shards",
        "interrupt-reingest",
        "park-logs",
    ]);
}

#[test]
fn promises_hold_while_nodes_restart_and_the_object_store_fails() {
    run_fault_test(&[
        "restart-each-node",
        "disturb-object-store",
        "overlap-faults-with-reboots",
        "overlap-faults-in-repair",
    ]);
}

#[test]
fn branches_are_exact_prefixes_after_a_recovery_from_the_backup() {
    run_fault_test(&["lose-region", "lose-bucket"]);
}

#[test]
fn branches_are_exact_prefixes_after_faults_of_the_backup_and_a_recovery() {
    run_fault_test(&[
        "lose-region-after-backup-faults",
        "lose-bucket-after-backup-faults",
    ]);
}

#[test]
fn promises_hold_across_an_interrupted_upgrade() {
    if test_cluster::get_test_version() == test_cluster::MajorVersion::V15 {
        run_fault_test(&["upgrade-branch"]);
    }
}

#[test]
fn each_scenario_is_an_argument_of_a_test() {
    let mut command = Command::new(test_cluster::get_binary_path());
    let help = command.args(["fault-test", "--help"]).output().unwrap();
    let help = String::from_utf8(help.stdout).unwrap();
    let items = help
        .lines()
        .filter_map(|line| line.trim().strip_prefix("- ")?.split_once(':'));
    let literals: Vec<_> = items.map(|(name, _)| format!("{name:?}")).collect();
    assert!(literals.len() >= 44, "{help}");
    for literal in literals {
        assert!(
            include_str!("main.rs").contains(&literal),
            "no test runs {literal}"
        );
    }
}

#[test]
fn promises_hold_while_many_nodes_fail() {
    let report = run_fault_test(&[
        "lose-quorum",
        "kill-all-nodes",
        "lose-disks-without-archive",
        "lose-controller-and-proxy",
        "overlap-faults",
    ]);
    assert_eq!(get_count(&report, "quorum_outage"), 1);
}

#[test]
fn promises_hold_while_cleanup_is_paused() {
    run_fault_test(&["pause-page-node", "pause-controller", "--retention=10s"]);
}

#[test]
fn promises_hold_while_work_moves_between_nodes() {
    run_fault_test(&[
        "remove-log-node",
        "lose-page-replicas",
        "retire-nodes",
        "move-by-load",
        "delay-flushes",
    ]);
}

#[test]
fn promises_hold_while_operations_are_interrupted() {
    let report = run_fault_test(&[
        "interrupt-promotion",
        "repeat-operations",
        "obstruct-fences",
    ]);
    for kind in ["promotion", "undeletion", "rotation"] {
        assert!(report["operation_counts"][kind].is_u64(), "{report}");
    }
}

#[test]
fn dense_rows_are_exact_on_both_replicas_of_a_shard() {
    let report = run_dense_fault_test(200_000, &["alternate-page-replicas", "--retention=10s"]);
    for name in ["dense_read", "undo"] {
        assert_ne!(get_count(&report, name), 0, "no {name} in {report}");
    }
    assert!(
        report["operation_counts"]["tenant_undeletion"].is_u64(),
        "{report}"
    );
}

#[test]
fn a_violation_in_a_record_fails_the_command() {
    let mut record = tempfile::NamedTempFile::new().unwrap();
    let event = r#"{"event":"sql_error","branch":"a/b","time":0,"sqlstate":"XX001","message":"m"}"#;
    std::io::Write::write_all(&mut record, event.as_bytes()).unwrap();
    let mut command = Command::new(test_cluster::get_binary_path());
    command.args(["fault-test", "--check"]).arg(record.path());
    let output = command.output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("VIOLATED: Atomicity"));
}
