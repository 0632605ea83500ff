//! Each scenario of `bunting bench` runs at a small size, and so does the demonstration.

use std::{process::Stdio, time::Duration};

use serde_json::Value;
use test_cluster::{Branch, TestCluster, connect_client, get_binary_path, query_i64, wait_until};
use tokio::io::AsyncWriteExt;

const SMALL_LEDGER: &str = "--accounts=2000 --clients=8 --rate=500 --duration=2s";

async fn run_bench(arguments: &str) -> Value {
    let cluster = TestCluster::builder().prepare();
    let directory = cluster.get_scratch_directory();
    let directory_option = format!("--directory={}", directory.display());
    let arguments = ["bench"].into_iter().chain(arguments.split(' '));
    let report = cluster
        .run_command(&arguments.chain([&*directory_option]).collect::<Vec<_>>())
        .await;
    assert_eq!(
        directory.read_dir().unwrap().count(),
        0,
        "the benchmark left files"
    );
    report
}

fn assert_positive(figures: &Value, names: &[&str]) {
    for name in names {
        assert!(
            figures[name].as_f64().is_some_and(|value| value > 0.0),
            "{name} in {figures}"
        );
    }
}

#[tokio::test]
async fn main_job_reports_bunting_and_the_peer() {
    let report = run_bench(&format!("{SMALL_LEDGER} --restores=2 --burst=2 --peer")).await;
    let names = [
        "tps",
        "commit_p50_ms",
        "commit_p99_ms",
        "restore_p50_ms",
        "restore_p99_ms",
    ];
    assert_positive(&report["bunting"], &names);
    assert_positive(&report["standbys"], &names);
    assert_eq!(report["bunting"]["restore_count"], 4.0);
}

#[tokio::test]
async fn application_scenario_reports_the_share_of_verified_requests() {
    let options = "--clients=2 --duration=300ms --tls --read-verification=quorum";
    let report = run_bench(&format!("application {options}")).await;
    let names = [
        "pooled.think0s.c2.verified_percent",
        "per-request.think0s.c2.requests_per_s",
    ];
    assert_positive(&report["bunting"], &names);
}

#[tokio::test]
async fn dense_scenario_checks_every_plan() {
    let options = "--size=10MB --clients=8 --rate=200 --duration=2s --warm-up=2s --restores=1";
    let report = run_bench(&format!(
        "dense {options} --open-duration=100ms --peer --read-disk"
    ))
    .await;
    let names = [
        "tps",
        "restore_p99_ms",
        "index_forward.source_ms",
        "nested_loop.warm_ms",
        "child_join.warm_ms",
        "toast.cold_pages",
        "first_scan.cold_ms",
        "promotion.mean_percent",
        "recent_promotion.mean_percent",
        "undo.scattered_ms",
        "undo.bulk_update_rows_per_second",
        "diff.full_ms",
        "row_history.busy_20_versions",
    ];
    assert_positive(&report["bunting"], &names);
    assert_positive(&report["standbys"], &["tps"]);
}

#[tokio::test]
async fn week_scenario_restores_and_verifies_a_generated_history() {
    let options = "--size=10MB --clients=4 --rate=200 --duration=1s --restores=1 --verify";
    let counts = "--days=1 --layers-per-day=288 --archive-objects-per-layer=3";
    let report = run_bench(&format!("week {options} {counts}")).await;
    let names = ["old_restore_without_quorum_p50_ms", "verify_requests"];
    assert_positive(&report["bunting"], &names);
    assert!(report["bunting"]["manifests_objects"].as_f64() > Some(1.0));
}

/// Returns the number of findings. A damaged index is an error.
const CHECK_RELATIONS: &str = "
    WITH relations AS (SELECT oid, relkind FROM pg_class WHERE oid >= 16384)
    SELECT (SELECT count(*) - count(bt_index_parent_check(oid, true, true)) FROM relations WHERE relkind = 'i')
        + (SELECT count(*) FROM relations, LATERAL (
            SELECT FROM verify_heapam(oid, check_toast => true)
            UNION ALL SELECT FROM pg_check_visible(oid)
            UNION ALL SELECT FROM pg_check_frozen(oid)) findings WHERE relkind IN ('r', 't'))
        + (SELECT count(*) FROM payments WHERE NOT EXISTS (
            SELECT FROM invoices JOIN customers ON customers.id = customer_id
            WHERE invoices.id = invoice_id AND number = invoice_number))";

#[tokio::test]
async fn generated_tenant_is_valid_and_is_measured_as_a_remote_one() {
    let cluster = TestCluster::start().await;
    let local_cluster = cluster.open_local_cluster();
    let store = local_cluster.get_object_store_options();
    let run_remotely = async |arguments: &str| {
        let mut command = cluster.build_command();
        command
            .env("BUNTING_API_URL", local_cluster.get_api_urls().join(","))
            .env("BUNTING_API_TOKEN", local_cluster.get_api_token())
            .env("BUNTING_CLUSTER_SECRET", local_cluster.get_cluster_secret())
            .env("BUNTING_S3_ENDPOINT", store.endpoints.join(","))
            .env("BUNTING_S3_ACCESS_KEY_ID", &store.access_key_id)
            .env("BUNTING_S3_SECRET_ACCESS_KEY", &store.secret_access_key)
            .env_remove("BUNTING_DATA_DIR");
        let output = command
            .args(["--json", "bench"])
            .args(arguments.split(' '))
            .output()
            .await
            .unwrap();
        if output.status.success() {
            Ok(serde_json::from_slice::<Value>(&output.stdout).unwrap()["bunting"].take())
        } else {
            Err(String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
        }
    };
    // The payments' primary key has three levels, and the invoices have two stripes.
    run_remotely("generate prepare --size=50MB --shards=4")
        .await
        .unwrap();
    let shards =
        [0, 1, 2].map(async |index| run_remotely(&format!("generate shard {index}")).await);
    futures::future::try_join_all(shards).await.unwrap();
    let error = run_remotely("generate finish").await.unwrap_err();
    assert!(
        error.contains("the shards [3] are not generated"),
        "{error}"
    );
    for step in ["shard 3", "shard 3", "finish"] {
        run_remotely(&format!("generate {step}")).await.unwrap();
    }
    let options = "--size=50MB --clients=8 --rate=500 --duration=1s --warm-up=1s --restores=1";
    let arguments = format!("dense --running {options} --phase=commits,warm-reads,undo");
    let figures = run_remotely(&arguments).await.unwrap();
    assert_positive(
        &figures,
        &[
            "tps",
            "restore_p99_ms",
            "toast.warm_ms",
            "undo.scattered_ms",
        ],
    );
    assert!(figures["database_mb"].as_f64().unwrap() > 50.0);

    let main = Branch::from(
        cluster
            .run_command(&["branch", "show", "dense", "main"])
            .await,
    );
    let operator = cluster.connect_as_operator(&main).await;
    for sql in [
        "CREATE EXTENSION amcheck; CREATE EXTENSION pg_visibility",
        "VACUUM (DISABLE_PAGE_SKIPPING, INDEX_CLEANUP on)",
    ] {
        operator.batch_execute(sql).await.unwrap();
        assert_eq!(query_i64(&operator, CHECK_RELATIONS).await, 0);
    }
    cluster.run_command(&["verify", "dense"]).await;
}

#[tokio::test]
async fn cold_scenario_reports_restores_and_reads() {
    let report = run_bench(&format!("cold {SMALL_LEDGER} --restores=2")).await;
    let names = [
        "cold_restore_p99_ms",
        "cold_scan_mb_per_s",
        "point_read_p50_ms",
    ];
    assert_positive(&report["bunting"], &names);
}

#[tokio::test]
async fn cold_scenario_checks_generated_shapes() {
    let shape = "--relations=200 --sparse-size=2GB --transaction-ids=50000000";
    let options = "--restores=1 --only-restores --api";
    let report = run_bench(&format!("cold {SMALL_LEDGER} {shape} {options}")).await;
    assert_positive(
        &report["bunting"],
        &["warm_restore_p50_ms", "cold_restore_p50_ms"],
    );
}

#[tokio::test]
async fn migrations_scenario_checks_every_phase() {
    let report = run_bench("migrations --rows=5000 --duration=200ms").await;
    let names = [
        "shared_rewrite.alter.tps_percent",
        "cascade.statement.seconds",
        "idle_transaction.400.tps_percent",
        "outage.commit_max_ms",
    ];
    assert_positive(&report["bunting"], &names);
}

#[tokio::test]
async fn wake_scenario_reports_wakes() {
    let report = run_bench(&format!("wake {SMALL_LEDGER} --wakes=3")).await;
    assert_positive(&report["bunting"], &["wake_p50_ms"]);
}

#[tokio::test]
async fn pgbench_scenario_reports_each_script() {
    let options = "--scale=1 --duration=1s --clients=1 --tenants=2 --maintenance --peer=stock";
    let report = run_bench(&format!("pgbench --script=tpcb-like,zipf-update {options}")).await;
    let names = [
        "initialize_s",
        "tpcb-like.c1.tps",
        "zipf-update.c1.latency_p99_ms",
        "pg_restore_s",
    ];
    assert_positive(&report["bunting"], &names);
    assert_positive(&report["stock"], &names);
}

#[test]
fn demo_recovers_the_deleted_rows() {
    let ports = local_cluster::PortBlock::reserve().unwrap();
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/demo");
    let mut command = std::process::Command::new(script);
    let output = command
        .arg(get_binary_path())
        .arg(ports.base_port.to_string())
        .output()
        .unwrap();
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success(), "{stdout}{stderr}");
    assert!(stdout.contains("All 100000 orders are back"), "{stdout}");
}

#[tokio::test]
async fn failover_scenario_reports_recovery_times() {
    let faults = "--fault=log-paused,postgres-killed,page-killed";
    let report = run_bench(&format!("failover {SMALL_LEDGER} {faults}")).await;
    let names = [
        "log-paused.during_gap_ms",
        "postgres-killed.next_commit_ms",
        "postgres-killed.lost_seconds",
        "page-killed.cache_miss_ms",
        "page-killed.p999_ms",
    ];
    assert_positive(&report["bunting"], &names);
}

#[tokio::test]
async fn fleet_scenario_reports_creation_idle_cost_and_restarts() {
    let sizes = "--tenants=10 --branches=25 --tenant-branches=60 --samples=2";
    let report = run_bench(&format!("fleet {sizes} --settle-time=1s --duration=1s")).await;
    let names = [
        "create_tenant_p99_ms",
        "stored_kb_per_tenant",
        "fleet.wake_p50_ms",
        "restart_ms.log-1",
        "last_branches_p50_ms",
    ];
    assert_positive(&report["bunting"], &names);
    assert_eq!(report["bunting"]["created_tenants"], 10.0);
}

#[tokio::test]
async fn neighbours_scenario_reports_the_quiet_tenants() {
    for layout in ["all --log-rate=10MB", "log-nodes", "page-node"] {
        let arguments = format!("neighbours --accounts=2000 --duration=500ms --share {layout}");
        assert_positive(
            &run_bench(&arguments).await["bunting"],
            &[
                "alone.commit_p99_ms",
                "scan.read_p99_ms",
                "flood.commit_p99_ms",
            ],
        );
    }
}

#[tokio::test]
async fn traffic_scenario_checks_tenants_through_restarts_and_restores() {
    let cluster = TestCluster::start().await;
    let options = "--tenants=4 --branches=4 --active=4 --rate=300 --duration=4s --parts=2";
    let report = cluster
        .run_command(
            &format!("bench traffic {options}")
                .split(' ')
                .collect::<Vec<_>>(),
        )
        .await;
    let names = [
        "tps",
        "part_2.tps",
        "interruption_count",
        "restore_p99_ms",
        "wake_p99_ms",
    ];
    assert_positive(&report["bunting"], &names);
}

#[tokio::test]
async fn shards_scenario_reports_each_shard_count() {
    let report = run_bench("shards --shards=1,2 --rows=20000").await;
    assert_positive(
        &report["bunting"],
        &["shards_1.mb_per_s", "shards_2.scan_mb_per_s"],
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn failover_scenario_measures_the_windows_of_an_external_fault() {
    let cluster = TestCluster::start().await;
    let nodes = cluster.open_local_cluster();
    let rate_file = cluster.get_scratch_directory().join("rates.csv");
    let arguments = "bench failover --running --external-faults --size=10MB --clients=4 \
        --rate=200 --restore-interval=500ms --json --rate-file";
    let mut bench = cluster
        .build_command()
        .env("BUNTING_API_URL", nodes.get_api_urls().join(","))
        .env("BUNTING_API_TOKEN", nodes.get_api_token())
        .args(arguments.split(' '))
        .arg(&rate_file)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut input = bench.stdin.take().unwrap();
    wait_until("a window has been reported", async || {
        input.write_all(b"before\r\n\n").await.unwrap();
        tokio::time::sleep(Duration::from_millis(200)).await;
        std::fs::read_to_string(&rate_file).is_ok_and(|rates| rates.contains("\"before\","))
    })
    .await;
    input.write_all(b"restart\n").await.unwrap();
    cluster
        .run_command(&["compute", "restart", "dense", "main", "--kill"])
        .await;
    let branch = cluster
        .run_command(&["branch", "show", "dense", "main"])
        .await;
    let client = connect_client(branch["url"].as_str().unwrap()).await;
    let sequence = query_i64(&client, "SELECT coalesce(max(sequence), 0) FROM events").await;
    let sql = format!("SELECT count(*) FROM events WHERE sequence = {sequence} + 100");
    wait_until("every writer has committed 100 more times", async || {
        query_i64(&client, &sql).await == 4
    })
    .await;
    drop(input);
    let output = bench.wait_with_output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_positive(
        &report["bunting"],
        &["restart.stall_lost_seconds", "restart.restore_p99_ms"],
    );
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/plot-failover");
    let plot = std::process::Command::new(script)
        .args([rate_file.as_os_str(), "restart".as_ref()])
        .output()
        .unwrap();
    assert!(
        String::from_utf8_lossy(&plot.stdout).contains("<polyline"),
        "{plot:?}"
    );
}
