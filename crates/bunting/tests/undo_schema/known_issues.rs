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

#[tokio::test]
#[should_panic(expected = r#"known issue: ["later-default"]"#)]
async fn a_later_default_gives_the_exact_result() {
    let mut failures = list_failures(
        &TestCluster::start().await,
        &[(
            "later-default",
            &[
                USERS,
                Mistake("DELETE FROM t WHERE id = 1"),
                Commit("ALTER TABLE t ADD days int\nALTER TABLE t ALTER days SET DEFAULT 7"),
                Undo("0"),
                Expect("SELECT DISTINCT days FROM t", "NULL"),
            ],
        )],
    )
    .await;
    failures.sort_unstable();
    assert!(failures.is_empty(), "known issue: {failures:?}");
}

#[tokio::test]
#[should_panic(expected = "known issue: a restored row gets another value in an added column")]
async fn a_restored_row_gets_the_value_of_a_column_that_was_added_in_a_rewrite() {
    let actions = &[
        USERS,
        Mistake("DELETE FROM t WHERE id = 1"),
        Commit("ALTER TABLE t ADD added timestamptz DEFAULT now(), ADD number serial"),
        Undo("0"),
        Expect("SELECT count(DISTINCT added) FROM t", "1"),
    ];
    let failures = list_failures(&TestCluster::start().await, &[("added", actions)]).await;
    assert!(
        failures.is_empty(),
        "known issue: a restored row gets another value in an added column"
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: a widened added column is a conflict")]
async fn a_row_is_restored_after_an_added_column_was_widened() {
    let actions = &[
        USERS,
        Mistake("DELETE FROM t WHERE id = 1"),
        Commit("ALTER TABLE t ADD days int DEFAULT 30\nALTER TABLE t ALTER days TYPE bigint"),
        Undo("0"),
        Expect("SELECT days FROM t WHERE id = 1", "30"),
    ];
    let failures = list_failures(&TestCluster::start().await, &[("widened", actions)]).await;
    assert!(
        failures.is_empty(),
        "known issue: a widened added column is a conflict"
    );
}
