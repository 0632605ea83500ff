//! Tenants of several major versions in one cluster, whose hosts have different installations.

use serde_json::json;
use test_cluster::{
    Branch,
    MajorVersion::{V15, V18},
    TestCluster, format_pg_configs, get_current_time, query_i64, try_connect, wait_until,
};

const READ_VERSION: &str = "SELECT current_setting('server_version_num')::int / 10000";

async fn restart_host(cluster: &TestCluster, name: &str, versions: &[test_cluster::MajorVersion]) {
    cluster.kill_node(name);
    let environment = [("BUNTING_PG_CONFIG", &*format_pg_configs(versions))];
    cluster
        .start_node_with_environment(name, &environment)
        .await;
    wait_until("the controller knows the host's versions", async || {
        let list = cluster.run_command(&["node", "list"]).await;
        list["nodes"].as_array().unwrap().iter().any(|node| {
            node["name"] == name
                && node["state"] == "up"
                && node["postgres_versions"] == json!(versions)
        })
    })
    .await;
}

async fn check_compute(cluster: &TestCluster, branch: &Branch, expected_host: &str) {
    let client = branch.wait_for_connection().await;
    assert_eq!(query_i64(&client, READ_VERSION).await, 18);
    assert_eq!(query_i64(&client, "SELECT count(*) FROM items").await, 100);
    let arguments = ["branch", "show", &branch.tenant, &branch.name];
    let details = cluster.run_command(&arguments).await;
    assert_eq!(details["compute"]["host"], expected_host);
    assert_eq!(details["compute"]["successor_host"], json!(null));
    assert_eq!(details["postgres_major_version"], 18);
}

#[tokio::test]
async fn computes_run_only_on_hosts_that_have_their_version() {
    let cluster = TestCluster::builder()
        .with_postgres_versions(&[V15])
        .with_arguments(["--compute-hosts=3"])
        .with_environment("BUNTING_SUCCESSOR_CPU_MILLICORES", 0)
        .start()
        .await;
    let expect_refusal = async |arguments: &str, expected: &str| {
        let failure = cluster
            .expect_failure(&Vec::from_iter(arguments.split(' ')))
            .await;
        assert!(failure.get_message().contains(expected), "{failure:?}");
        assert_eq!(failure.exit_code, Some(2), "{failure:?}");
    };
    let old = cluster.create_tenant("old").await;
    expect_refusal(
        "tenant create new --postgres-version=18",
        "no compute host has PostgreSQL 18; the cluster has 15",
    )
    .await;
    expect_refusal("tenant create new --postgres-version=16", "15 or 18").await;

    restart_host(&cluster, "compute-2", &[V15, V18]).await;
    let new = cluster.create_tenant("new").await;
    let arguments = ["tenant", "create", "chosen", "--postgres-version=15"];
    for branch in [old, cluster.run_command(&arguments).await.into()] {
        assert_eq!(
            query_i64(&branch.connect_client().await, READ_VERSION).await,
            15
        );
    }
    let client = new.connect_client().await;
    let sql =
        "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items SELECT generate_series(1, 100)";
    client.batch_execute(sql).await.unwrap();
    for index in 0..4 {
        let branch = cluster.create_branch(&new, &format!("copy-{index}")).await;
        check_compute(&cluster, &branch, "compute-2").await;
    }
    let since = format!("--since={}", get_current_time());
    client.batch_execute("DELETE FROM items").await.unwrap();
    cluster
        .run_command(&["undo", "new", &since, "--until=now", "--apply"])
        .await;
    check_compute(&cluster, &new, "compute-2").await;
    for (tenant, expected) in [("old", "15."), ("new", "18.")] {
        let mut psql = cluster.build_command();
        psql.env("BUNTING_PG_CONFIG", format_pg_configs(&[V15, V18]));
        let output = psql
            .args(["psql", tenant, "-Xc", r"\echo :VERSION_NAME"])
            .output()
            .await
            .unwrap();
        assert!(output.stdout.starts_with(expected.as_bytes()), "{output:?}");
    }
    expect_refusal(
        "compute move new main --to=compute-1",
        "lacks PostgreSQL 18",
    )
    .await;
    expect_refusal(
        "compute move new main",
        "no other compute host with PostgreSQL 18",
    )
    .await;
    expect_refusal("node drain compute-2", "no compute host with PostgreSQL 18").await;

    restart_host(&cluster, "compute-2", &[V15]).await;
    let error = format!("{:?}", try_connect(&new.url).await.unwrap_err());
    assert!(error.contains("lacks PostgreSQL 18"), "{error}");
    restart_host(&cluster, "compute-3", &[V18]).await;
    check_compute(&cluster, &new, "compute-3").await;
}
