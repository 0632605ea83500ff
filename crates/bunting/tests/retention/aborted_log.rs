//! Log that follows a branch's last commit.

use std::time::{Duration, Instant};

use test_cluster::wait_until;

use crate::support::*;

const WINDOW: Duration = Duration::from_secs(5);

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: log after the last commit is not deleted")]
async fn log_of_a_rolled_back_load_expires_without_a_later_commit() {
    let builder =
        configure_cleanup(WINDOW).with_environment("BUNTING_POSTGRES_SETTINGS", "autovacuum=off");
    let cluster = builder.start().await;
    let database = Database::create(&cluster, 10, 1).await;
    let client = database.branch.wait_for_connection().await;
    let load = "BEGIN; CREATE TABLE staging AS SELECT md5(id::text) FROM generate_series(1, 300000) id; ROLLBACK";
    let load_lsn = read_flushed_lsn(&client).await + (1 << 20);
    client.batch_execute(load).await.unwrap();
    cluster.suspend_compute(&database.branch).await;
    wait_until("the load is archived", async || {
        let ranges = database.list_log_ranges(&cluster).await;
        ranges.iter().any(|&(start, _)| start > load_lsn)
    })
    .await;
    let deadline = Instant::now() + 5 * WINDOW;
    while database.list_log_ranges(&cluster).await[0].0 <= load_lsn {
        assert!(
            Instant::now() < deadline,
            "known issue: log after the last commit is not deleted"
        );
        tokio::time::sleep(WINDOW / 10).await;
    }
}
