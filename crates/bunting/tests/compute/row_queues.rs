//! The delay of transactions behind a busy row changes no result, and blocks nobody for good.

use futures::future::join_all;
use test_cluster::{TestCluster, query_i64};

use crate::wait_for_lock_waiters;

const WRITER_COUNT: usize = 150;
const INCREMENT: &str = "UPDATE counters SET value = value + 1 WHERE id = 1";

#[tokio::test(flavor = "multi_thread")]
async fn long_queue_loses_no_update_and_keeps_lock_timeouts() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let (holder, observer) = (main.connect_client().await, main.connect_client().await);
    let sql = "CREATE TABLE counters AS SELECT id, 0::bigint value FROM generate_series(1, 2) id";
    holder.batch_execute(sql).await.unwrap();
    holder
        .batch_execute(&format!("BEGIN; {INCREMENT}"))
        .await
        .unwrap();
    let writers = join_all((0..WRITER_COUNT).map(|_| main.connect_client())).await;
    let write_rows = join_all(writers.iter().map(async |writer| {
        for _ in 0..5 {
            writer.batch_execute(INCREMENT).await.unwrap();
        }
    }));
    tokio::join!(write_rows, async {
        wait_for_lock_waiters(&observer, WRITER_COUNT as _).await;
        let sql = format!("SET lock_timeout = '300ms'; {INCREMENT}");
        let error = observer.batch_execute(&sql).await.unwrap_err();
        assert_eq!(error.code().unwrap().code(), "55P03");
        observer
            .batch_execute("UPDATE counters SET value = 1 WHERE id = 2")
            .await
            .unwrap();
        holder.batch_execute("COMMIT").await.unwrap();
    });
    let sum = query_i64(&observer, "SELECT sum(value)::bigint FROM counters").await;
    assert_eq!(sum as usize, 5 * WRITER_COUNT + 2);
}
