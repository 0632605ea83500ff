//! The log nodes supply and keep the log that the backup lacks.

use test_cluster::{TestCluster, wait_until};
use types::Lsn;

use crate::backup::{check_roots, connect_backup, wait_for_backup};
use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn backup_reads_the_log_nodes_in_an_outage_and_holds_parking() {
    let cluster = TestCluster::builder()
        .with_arguments(["--backup"])
        .with_environment("BUNTING_ARCHIVE_INTERVAL", "300ms")
        .with_environment("BUNTING_PARK_AFTER", "300ms")
        .with_environment("BUNTING_BACKUP_LOG_DELAY", "1s")
        .start()
        .await;
    let (backup, database) = (
        connect_backup(&cluster),
        Database::create(&cluster, 2000, 4).await,
    );
    wait_for_backup(&cluster).await;

    cluster.inject_faults(&["--outage", "--prefix=log/"]).await;
    database.write_log(0.2 * MEGABYTE).await;
    let flushed_lsn = read_flushed_lsn(&database.branch.connect_client().await).await;
    wait_for_backup(&cluster).await;
    assert!(check_roots(&backup).await.1 >= Lsn(flushed_lsn));
    cluster.clear_faults().await;

    cluster.stop_node("backup-1").await;
    database.write_log(0.2 * MEGABYTE).await;
    cluster.suspend_compute(&database.branch).await;
    let is_parked = async || cluster.show_branch(&database.branch).await["is_parked"] == true;
    wait_until("parking is refused", async || {
        (cluster.read_log("controller-1")).contains("the backup lacks log")
    })
    .await;
    assert!(!is_parked().await);
    cluster.start_node("backup-1").await;
    wait_until("the log is parked", is_parked).await;
    check_roots(&backup).await;
}
