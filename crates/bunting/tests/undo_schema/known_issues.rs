//! Expected failures. The README describes each.

use crate::exactness::USERS;
use crate::scenario::{Action::*, list_failures};
use crate::{run_mistake, run_transactions, run_undo};
use test_cluster::{TestCluster, query_i64, query_rows, wait_until};

#[tokio::test]
#[should_panic(expected = "known issue: an undo locks all large objects")]
async fn the_undo_of_a_large_object_does_not_wait_for_a_reader_of_another() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_transactions(
        &main,
        "SELECT lo_from_bytea(101, 'a'), lo_from_bytea(102, 'b')",
    )
    .await;
    let undo = run_mistake(&main, "SELECT lo_put(101, 0, 'c')").await;
    let reader = main.connect_client().await;
    query_rows(&reader, "BEGIN; SELECT lo_get(102)").await;
    let query =
        "SELECT count(*) FROM pg_locks WHERE relation = 'pg_largeobject'::regclass AND NOT granted";
    let wait = wait_until("the undo ends or waits", async || {
        query_i64(&reader, query).await > 0
    });
    let result = tokio::select! {
        result = run_undo(&cluster, &undo, &["--apply"]) => Some(result.unwrap()),
        () = wait => None,
    };
    assert!(
        result.is_some(),
        "known issue: an undo locks all large objects"
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: an earlier setval repeats a computed key")]
async fn the_sequence_of_a_computed_key_passes_the_restored_rows_after_an_earlier_setval() {
    let actions = &[
        Commit("CREATE SEQUENCE ids; CREATE TABLE t (id text DEFAULT 'n' || nextval('ids'))"),
        Commit("INSERT INTO t SELECT FROM generate_series(1, 9)\nSELECT setval('ids', 1)"),
        Mistake("DELETE FROM t"),
        Undo("0"),
        Expect("SELECT nextval('ids') > 9", "t"),
    ];
    let failures = list_failures(&TestCluster::start().await, &[("setval", actions)]).await;
    assert!(
        failures.is_empty(),
        "known issue: an earlier setval repeats a computed key"
    );
}
