//! Which commits, tables and kinds of change an undo covers.

use super::{Case, TargetCommit, check_cases, check_undo, read_state};
use crate::{list_fields, run_sql};
use test_cluster::{TestCluster, get_current_time};

#[tokio::test]
async fn reports_what_a_selection_leaves_out() {
    let case = Case {
        name: "only-deletes",
        setup: "CREATE TABLE t (id int PRIMARY KEY, body oid); CREATE TABLE other AS VALUES ('a');
            INSERT INTO t VALUES (1, lo_create(101)), (2, 0)",
        mistake:
            "DELETE FROM t WHERE id = 1; SELECT lo_unlink(101), lo_create(102); UPDATE t SET id = 3;
            INSERT INTO t VALUES (4, 0); DELETE FROM other",
        arguments: &["--only", "delete"],
        query: "SELECT id FROM t; TABLE other; SELECT oid FROM pg_largeobject_metadata",
        expected: Some("1 101 102 3 4 a"),
        expected_result: "pg_largeobject+1~0-0 other+1~0-0 t+1~0-0 left_out:pg_largeobject+0~0-1 left_out:t+0~1-1",
        ..Case::default()
    };
    let table_case = Case {
        name: "one-table",
        arguments: &["--table", "T"],
        expected: Some("1 101 102 2"),
        expected_result: "pg_largeobject+1~0-0 t+1~1-1 left_out:pg_largeobject+0~0-1 left_out:other+1~0-0",
        ..case
    };
    check_cases(&[case, table_case]).await;
}

#[tokio::test]
async fn keeps_the_commits_between_the_named_ones() {
    let cluster = TestCluster::start().await;
    for (name, arguments, expected, expected_result) in [
        (
            "strict",
            &[][..],
            "1|0|0 2|1|7 3|1|7 4|0|7 5|0|0",
            "t+1~3-0 conflict_count=2",
        ),
        (
            "merged",
            &["--merge-columns"],
            "1|0|0 2|0|7 3|0|7 4|0|7 5|0|0",
            "t+1~3-0",
        ),
    ] {
        let main = cluster.create_tenant(name).await;
        for transaction in [
            "CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t SELECT generate_series(1, 5), 0, 0",
            "UPDATE t SET a = 1 WHERE id <= 3; DELETE FROM t WHERE id = 5; INSERT INTO t VALUES (6, 0, 0)",
            "UPDATE t SET b = 7 WHERE id IN (2, 3, 4)",
            "UPDATE t SET a = id WHERE id <= 2; DELETE FROM t WHERE id IN (3, 6); INSERT INTO t VALUES (5, 5, 5)",
        ] {
            run_sql(&main, transaction).await;
        }
        let history = cluster
            .run_command(&["history", name, "--table", "t", "--all-commits"])
            .await;
        let mut lsns = list_fields(&history["events"], "lsn");
        lsns.dedup();
        let mistake = TargetCommit(
            ["undo", name, "--commit", &lsns[0], "--commit", &lsns[2]]
                .map(str::to_owned)
                .into(),
        );
        let case = Case {
            name,
            arguments,
            query: "TABLE t",
            expected_result,
            ..Case::default()
        };
        check_undo(&cluster, &main, &mistake, &case, expected).await;
    }
}

#[tokio::test]
async fn restores_a_row_without_a_key_once() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_sql(
        &main,
        "CREATE TABLE t (n int UNIQUE, note text); INSERT INTO t VALUES (1, 'a'), (NULL, 'b')",
    )
    .await;
    let read_notes = || read_state(&main, "SELECT note FROM t");
    let mistake = TargetCommit::commit(&main, "DELETE FROM t").await;
    let insertion = TargetCommit::commit(&main, "INSERT INTO t VALUES (1, 'c')").await;
    let skip = &["--skip-conflicts"];
    assert_eq!(
        mistake.apply_undo(&cluster, skip).await,
        "t+1~0-0 conflict_count=1"
    );

    // A period that overlaps the reversed commit.
    let both = TargetCommit([&mistake.0[..3], &insertion.0[3..]].concat());
    assert_eq!(
        both.apply_undo(&cluster, skip).await,
        "t+0~0-1 conflict_count=2"
    );
    let start = TargetCommit::commit(&main, "").await;
    assert_eq!(
        mistake.apply_undo(&cluster, &[]).await,
        "t+1~0-0 already_reversed_row_count=1"
    );
    assert_eq!(
        mistake.apply_undo(&cluster, &[]).await,
        "already_reversed_row_count=2"
    );
    assert_eq!(read_notes().await, "a b");

    // The undo of an undo.
    let extend_to_now = |start: &TargetCommit| {
        TargetCommit([&start.0[..3], &[format!("--until={}", get_current_time())]].concat())
    };
    let undos = extend_to_now(&start);
    assert_eq!(undos.apply_undo(&cluster, &[]).await, "t+0~0-1");
    assert_eq!(
        undos.apply_undo(&cluster, &[]).await,
        "already_reversed_row_count=1"
    );
    assert_eq!(read_notes().await, "b");
    assert_eq!(
        mistake.apply_undo(&cluster, &[]).await,
        "t+1~0-0 already_reversed_row_count=1"
    );
    assert_eq!(read_notes().await, "a b");

    // The undo of an undo drops a restored column again, so its values count as not restored.
    run_sql(
        &main,
        "ALTER TABLE t ADD id serial PRIMARY KEY,
            ADD size int GENERATED ALWAYS AS (length(note)) STORED",
    )
    .await;
    let mistake = TargetCommit::commit(&main, "ALTER TABLE t DROP note CASCADE").await;
    let start = TargetCommit::commit(&main, "").await;
    mistake.apply_undo(&cluster, &[]).await;
    extend_to_now(&start).apply_undo(&cluster, &[]).await;
    mistake.apply_undo(&cluster, &[]).await;
    assert_eq!(read_notes().await, "a b");
}

#[tokio::test]
async fn only_counts_the_changes_of_a_busy_table_that_is_not_selected() {
    check_cases(&[Case {
        name: "busy",
        setup: "CREATE TABLE t AS SELECT generate_series(1, 5) AS id; CREATE TABLE busy (id int)",
        mistake: "DO $$BEGIN FOR n IN 1..1000 LOOP INSERT INTO busy VALUES (n); DELETE FROM t WHERE id * 300 = n; COMMIT; END LOOP; END$$",
        arguments: &["--table", "t"],
        query: "TABLE t",
        expected_result: "t+3~0-0 left_out:busy+0~0-1000",
        ..Case::default()
    }]).await;
}
