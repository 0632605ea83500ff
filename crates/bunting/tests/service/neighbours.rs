//! A compute yields to tenants that share only its log nodes or its page node.

use test_cluster::{TestCluster, query_i64, wait_until};

use crate::fleet::create_tenant;

#[tokio::test(flavor = "multi_thread")]
async fn a_compute_is_paced_only_while_another_tenant_uses_its_storage_nodes() {
    let builder = TestCluster::builder().with_arguments(["--compute-hosts", "2"]);
    let cluster = builder.start().await;
    let (noisy, quiet) = tokio::join!(create_tenant(&cluster, 1), create_tenant(&cluster, 2));
    for (tenant, host) in [("tenant-1", "compute-1"), ("tenant-2", "compute-2")] {
        cluster
            .run_command(&["compute", "move", tenant, "main", "--to", host])
            .await;
    }
    let read_count = async |resource| {
        let metric = format!("bunting_compute_paced_samples_total{{resource=\"{resource}\"}}");
        cluster.read_metric("compute-1", &metric).await
    };
    let is_paced = async |resource| {
        let earlier_count = read_count(resource).await;
        // Covers two of the host's samples.
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        read_count(resource).await > earlier_count
    };
    let get_pacing = async || tokio::join!(is_paced("log"), is_paced("readahead"));
    let client = noisy.connect_client().await;
    wait_until("nothing is paced", async || {
        client
            .batch_execute("UPDATE numbers SET number = 1")
            .await
            .unwrap();
        get_pacing().await == (false, false)
    })
    .await;
    wait_until("the log and the readahead are paced", async || {
        // A start writes a checkpoint, and reads pages.
        cluster.suspend_compute(&quiet).await;
        assert_eq!(
            query_i64(&quiet.connect_client().await, "TABLE numbers").await,
            2
        );
        get_pacing().await == (true, true)
    })
    .await;
    let sql = "INSERT INTO numbers SELECT generate_series(2, 200000)";
    client.batch_execute(sql).await.unwrap();
    let copy = cluster.create_branch(&noisy, "copy").await;
    let sum = query_i64(
        &copy.connect_client().await,
        "SELECT sum(number) FROM numbers",
    )
    .await;
    assert_eq!(sum, 200_000 * 200_001 / 2);
}
