//! A promotion beside cleanup.

use std::time::Duration;

use test_cluster::{query_i64, query_rows, wait_until};

use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn promotion_succeeds_if_the_horizon_advances_during_its_preparation() {
    let cluster = configure_cleanup(Duration::from_secs(5)).start().await;
    let database = Database::create(&cluster, 10, 1).await;
    let client = database.branch.connect_client().await;
    query_rows(&client, "CREATE SEQUENCE ids").await;
    let copy = cluster.create_branch(&database.branch, "copy").await;
    query_rows(&client, "SELECT setval('ids', 100)").await;
    let expire_log = async || {
        let lsn = read_flushed_lsn(&client).await;
        wait_until("later log is archived", async || {
            query_rows(&client, "SELECT txid_current()").await;
            let ranges = database.list_log_ranges(&cluster).await;
            ranges.iter().any(|range| range.0 > lsn)
        })
        .await;
        database.wait_for_expiry(&cluster).await;
    };
    expire_log().await;
    // The set-up of the service role waits for this lock, after the request has read the horizon.
    let operator = cluster.connect_as_operator(&copy).await;
    query_rows(&operator, "BEGIN; LOCK pg_parameter_acl IN SHARE MODE").await;
    let advance_horizon = async {
        let count_waiters = "SELECT count(*) FROM pg_locks WHERE NOT granted";
        wait_until("the promotion waits", async || {
            query_i64(&operator, count_waiters).await > 0
        })
        .await;
        expire_log().await;
        query_rows(&operator, "COMMIT").await;
    };
    // Unlike the command, this request is not repeated.
    let request = cluster.build_api_request("POST", "/v1/tenants/ledger/branches/copy/promote");
    let (response, ()) = tokio::join!(request.json(&serde_json::json!({})).send(), advance_horizon);
    let response = response.unwrap();
    assert_eq!(response.status(), 200, "{:?}", response.text().await);
    let client = database.branch.wait_for_connection().await;
    assert_eq!(query_i64(&client, "SELECT nextval('ids')").await, 101);
}
