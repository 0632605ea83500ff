//! Starts on a postmaster that the host launched before it knew the branch.

use crate::configure_tenant;

use std::time::Duration;
use test_cluster::{
    Branch, ProcessId, Signal, TestCluster, query_text, wait_for_value, wait_until,
};

/// Returns the process of the only spare, once that has created its last socket.
async fn wait_for_spare(cluster: &TestCluster) -> u64 {
    let directory = cluster.get_node("compute-1").data_dir.join("computes");
    let find_spare = async || {
        let mut entries = directory.read_dir().unwrap().flatten();
        let spare = entries.find(|it| it.file_name().to_string_lossy().starts_with(".spare"))?;
        let lock_file = std::fs::read_to_string(spare.path().join("postmaster.pid")).ok()?;
        let pid = lock_file.lines().next()?.parse().ok()?;
        let paused_count = cluster.read_metric("compute-1", "bunting_compute_spares");
        (paused_count.await > 0.0).then_some(pid)
    };
    wait_for_value(
        "a spare postmaster pauses",
        Duration::from_secs(30),
        find_spare,
    )
    .await
}

async fn read_identity(branch: &Branch) -> String {
    let sql =
        "SELECT concat_ws(' ', current_setting('cluster_name'), current_setting('max_connections'),
        (SELECT string_agg(name, ',') FROM items))";
    query_text(&branch.connect_client().await, sql).await
}

#[tokio::test(flavor = "multi_thread")]
async fn spare_serves_any_tenant_with_its_settings_and_is_skipped_once_dead() {
    let cluster = TestCluster::start().await;
    let mut branches = Vec::new();
    for name in ["shop", "blog"] {
        let branch = cluster.create_tenant(name).await;
        let sql = format!("CREATE TABLE items AS SELECT '{name}' AS name");
        let client = branch.connect_client().await;
        client.batch_execute(&sql).await.unwrap();
        branches.push(branch);
    }
    let (shop, blog) = (&branches[0], &branches[1]);
    cluster.suspend_compute(shop).await;

    let spare_pid = wait_for_spare(&cluster).await;
    let time = query_text(&blog.connect_client().await, "SELECT now()").await;
    assert_eq!(read_identity(shop).await, "shop 264 shop");
    assert_eq!(cluster.get_postmaster_pid(shop).await, spare_pid);
    let sql = format!("SELECT pg_postmaster_start_time() > '{time}'");
    assert_eq!(query_text(&shop.connect_client().await, &sql).await, "t");

    cluster.suspend_compute(shop).await;
    let spare = ProcessId::find(wait_for_spare(&cluster).await as i32).unwrap();
    spare.send_signal(Signal::KILL).unwrap();
    wait_until("the spare exits", async || !spare.is_alive()).await;
    assert_eq!(read_identity(shop).await, "shop 264 shop");

    let spare_pid = wait_for_spare(&cluster).await;
    configure_tenant(&cluster, blog, &["--max-connections", "20"]).await;
    assert_eq!(read_identity(blog).await, "blog 28 blog");
    assert_ne!(cluster.get_postmaster_pid(blog).await, spare_pid);
    assert!(!cluster.read_log("compute-1").contains("start failed"));
}
