//! Log that follows a branch's last commit.

use std::time::Duration;

use test_cluster::{get_current_time, wait_for_value, wait_until};

use crate::support::*;

const WINDOW: Duration = Duration::from_secs(5);

/// The load is rolled back and its compute suspended, or else the compute's host dies during it.
async fn check_expiry(is_rolled_back: bool) {
    let builder =
        configure_cleanup(WINDOW).with_environment("BUNTING_POSTGRES_SETTINGS", "autovacuum=off");
    let cluster = builder.start().await;
    let database = Database::create(&cluster, 10, 1).await;
    let client = database.branch.wait_for_connection().await;
    let load =
        "BEGIN; CREATE TABLE staging AS SELECT md5(id::text) FROM generate_series(1, 300000) id";
    let load_lsn = read_flushed_lsn(&client).await + (12 << 20);
    client.batch_execute(load).await.unwrap();
    if is_rolled_back {
        client.batch_execute("ROLLBACK").await.unwrap();
        cluster.suspend_compute(&database.branch).await;
    } else {
        wait_until("the load is archived", async || {
            let ranges = database.list_log_ranges(&cluster).await;
            ranges.iter().any(|&(start, _)| start > load_lsn)
        })
        .await;
        cluster.restart_node("compute-1").await;
    }
    let check_restore = async || {
        let time = get_current_time();
        let copy = cluster.restore_branch(&database.branch, "now").await;
        database.check_copy(&copy, time).await;
    };
    // This also archives the whole log.
    check_restore().await;
    wait_for_value("the load's log is deleted", LONG_TIMEOUT, async || {
        let ranges = database.list_log_ranges(&cluster).await;
        ranges
            .iter()
            .all(|&(start, _)| start > load_lsn)
            .then_some(())
    })
    .await;
    database.branch.wait_for_connection().await;
    wipe_caches(&cluster).await;
    check_restore().await;
    database.check_head().await;
    cluster.run_command(&["verify", "ledger"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn log_of_a_rolled_back_load_expires_without_a_later_commit() {
    check_expiry(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn log_of_a_crashed_load_expires_without_a_later_commit() {
    check_expiry(false).await;
}
