//! Compaction continues across crashes of its page node.

use test_cluster::query_i64;

use crate::*;

const ROW_COUNT: i64 = 100_000;

#[tokio::test(flavor = "multi_thread")]
async fn compaction_resumes_after_each_kill_of_the_page_node() {
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_MEMTABLE_SIZE", "12MiB")
        .with_environment("BUNTING_COMPACTION_CHECKPOINT_INTERVAL", "0s")
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    let read_metric = async |name: &str| {
        let metric = format!("bunting_page_compaction_{name}");
        cluster.read_metric("page-1", &metric).await
    };
    let kill_repeatedly = async {
        for _ in 0..3 {
            let has_checkpoint = async || read_metric("checkpoints_total").await > 0.0;
            wait_until("a job saves its progress", has_checkpoint).await;
            cluster.kill_node("page-1");
            cluster.start_node("page-1").await;
            // Any request opens the branch.
            cluster.run_command(&["history", "shop"]).await;
            let has_resumed = async || read_metric("resumptions_total").await > 0.0;
            wait_until("the job resumes", has_resumed).await;
        }
    };
    tokio::join!(create_table(&main, ROW_COUNT as u32), kill_repeatedly);
    wait_until("compaction ends", async || read_metric("jobs").await == 0.0).await;
    assert_eq!(read_metric("failures_total").await, 0.0);
    let copy = cluster.create_branch(&main, "copy").await;
    let sql = "SELECT count(*) FROM items WHERE payload = repeat(md5(id::text), 30)";
    assert_eq!(
        query_i64(&copy.connect_client().await, sql).await,
        ROW_COUNT
    );
    cluster.run_command(&["verify", "shop"]).await;
}
