//! Equal values and earlier undos do not make one row continue another.

use crate::exactness::{DROP_IBAN, KEYLESS, ORDERS, ORIGINAL_USERS, OWNERS, PARTITIONS, USERS};
use crate::scenario::{Action, Action::*, check_scenarios};
use crate::{run_target_commits, run_transactions, run_undo};
use test_cluster::{TestCluster, query_text};

const REPLACE_USER: &str = "DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 'new', 'N')";
/// Leaves the entries that the earlier release writes.
const REMOVE_LISTS: Action =
    TargetCommit("DELETE FROM information_schema.bunting_undo WHERE kind IS NOT NULL");

#[tokio::test]
async fn a_row_that_an_undo_restored_gets_no_dropped_value_of_another() {
    const DELETE: Action = TargetCommit("DELETE FROM t WHERE id = 1");
    const REFUSE: Action = Refuse("0", "irreversible", "cannot be followed");
    check_scenarios(&[
        (
            "later-replacement",
            &[
                USERS,
                DROP_IBAN,
                TargetCommit("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1)"),
                Undo("1"),
                REFUSE,
            ],
        ),
        (
            "exchanged-keys",
            &[
                USERS,
                Commit("UPDATE t SET name = ''"),
                DROP_IBAN,
                TargetCommit("UPDATE t SET id = -id; UPDATE t SET id = id + 4"),
                Undo("1"),
                REMOVE_LISTS,
                REFUSE,
            ],
        ),
        (
            "equal-successor",
            &[
                USERS,
                DROP_IBAN,
                TargetCommit("DELETE FROM t"),
                Commit("INSERT INTO t VALUES (1, 'ann')"),
                Undo("1 --skip-conflicts"),
                DELETE,
                Undo("2"),
                Undo("0"),
                Expect("TABLE t", "1|ann|NULL 2|bob|B 3|cy|C"),
            ],
        ),
        (
            "earlier-replacement",
            &[
                USERS,
                TargetCommit(REPLACE_USER),
                DROP_IBAN,
                Undo("0"),
                Refuse("1", "irreversible", "cannot be followed"),
            ],
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_restored_row_gets_no_later_value_of_the_row_that_replaced_it() {
    let actions = &[
        USERS,
        TargetCommit("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 'new', 'A')"),
        Commit("UPDATE t SET iban = 'N' WHERE id = 1"),
        Conflict("0 --merge-columns"),
    ];
    check_scenarios(&[("merged", actions)]).await;
}

#[tokio::test]
async fn a_merge_deletes_no_later_value_of_an_added_column() {
    let actions = &[
        USERS,
        TargetCommit("INSERT INTO t VALUES (4), (5), (6)"),
        Commit(
            "ALTER TABLE t ADD days int DEFAULT 4, ADD note text\nUPDATE t SET days = nullif(id, 6)",
        ),
        Commit("VACUUM FULL t"),
        Undo("0 --merge-columns --skip-conflicts"),
        Expect("SELECT id FROM t", "1 2 3 5"),
    ];
    const INSERT: Action = TargetCommit("INSERT INTO t VALUES (4), (5)");
    const LATER_DEFAULT: Action = Commit(
        "ALTER TABLE t ALTER days SET DEFAULT 7; UPDATE t SET days = CASE id WHEN 5 THEN 7 ELSE days END",
    );
    const MERGE: Action = Undo("0 --merge-columns --skip-conflicts");
    const KEEPS_WRITTEN_ROW: Action = Expect("SELECT id FROM t", "1 2 3 5");
    check_scenarios(&[
        ("added", actions),
        (
            "later-default",
            &[
                USERS,
                INSERT,
                Commit("ALTER TABLE t ADD days int"),
                LATER_DEFAULT,
                MERGE,
                KEEPS_WRITTEN_ROW,
            ],
        ),
        (
            "rewritten",
            &[
                USERS,
                INSERT,
                Commit("ALTER TABLE t ADD days int DEFAULT 4\nVACUUM FULL t"),
                LATER_DEFAULT,
                MERGE,
                KEEPS_WRITTEN_ROW,
            ],
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_child_passes_to_no_other_parent() {
    const DELETE_ORDERS: Action = TargetCommit("DELETE FROM orders");
    const DEFERRED_ORDERS: Action = Commit(
        "CREATE TABLE orders (id int, user_id int REFERENCES t INITIALLY DEFERRED); INSERT INTO orders VALUES (7, 1)",
    );
    const REPLACE: Action = TargetCommit(REPLACE_USER);
    check_scenarios(&[
        ("reassigned-child", &[USERS, DEFERRED_ORDERS, REPLACE, Commit("UPDATE orders SET user_id = 2\nUPDATE orders SET user_id = 1"), Conflict("0")]),
        ("updated-child", &[
            USERS, DEFERRED_ORDERS, REPLACE, Commit("UPDATE orders SET id = 8\nUPDATE orders SET id = 9"), Undo("0"), Expect(OWNERS, "9|ann"),
        ]),
        ("reversed-child", &[
            USERS, DEFERRED_ORDERS, Commit("ALTER TABLE orders ADD note text"), REPLACE, TargetCommit("UPDATE orders SET note = ''"),
            Undo("0..1"), Expect(OWNERS, "7|ann"),
        ]),
        ("skipped-predecessor", &[
            USERS, DEFERRED_ORDERS, TargetCommit("DELETE FROM t WHERE id = 2; UPDATE t SET id = 2 WHERE id = 1; UPDATE orders SET user_id = 2"),
            Commit("ALTER TABLE t ADD CHECK (name <> 'bob')"), Undo("0 --skip-conflicts"), Expect("TABLE orders", "7|1"),
        ]),
        ("other-columns", &[
            USERS, ORDERS, DELETE_ORDERS, Commit("DROP TABLE t CASCADE; CREATE TABLE t (id int PRIMARY KEY, login text); INSERT INTO t VALUES (1, 'new')
                ALTER TABLE orders ADD FOREIGN KEY (user_id) REFERENCES t"), Conflict("0"),
        ]),
        ("replaced-columns", &[
            USERS, ORDERS, DELETE_ORDERS, Commit("ALTER TABLE t DROP name, DROP iban, ADD name text, ADD iban text"), Commit(REPLACE_USER), Conflict("0"),
        ]),
        ("dropped-columns", &[USERS, ORDERS, DELETE_ORDERS, Commit(REPLACE_USER), Commit("ALTER TABLE t DROP name, DROP iban"), Conflict("0")]),
        ("exchanged-tables", &[
            USERS, ORDERS, Commit("CREATE TABLE people (LIKE t INCLUDING ALL)"), DELETE_ORDERS,
            Commit("INSERT INTO people VALUES (1, 'new'); DROP TABLE t CASCADE; ALTER TABLE orders ADD FOREIGN KEY (user_id) REFERENCES people"),
            Conflict("0"), Commit("UPDATE people SET name = 'ann', iban = 'A'"), Undo("0"), Expect("TABLE orders", "7|1"),
        ]),
        ("earlier-replacement", &[USERS, REPLACE, ORDERS, DELETE_ORDERS, Undo("0"), Conflict("1")]),
        ("reversed-undo", &[
            USERS, ORDERS, REPLACE, TargetCommit("INSERT INTO orders VALUES (8, 1)"), TargetCommit(""), Undo("0..1"), TargetCommit(""),
            Conflict("2..3 --table orders"), Undo("2..3"), Expect(OWNERS, "8|new"),
        ]),
        ("partly-reversed-period", &[
            USERS, ORDERS, TargetCommit("UPDATE t SET name = '' WHERE id = 3"), REPLACE, Undo("0"), Conflict("0..1 --table orders"),
        ]),
        ("partly-reversed-table", &[
            PARTITIONS, ORDERS, TargetCommit("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 9); UPDATE high SET n = 0"),
            Undo("0 --table high"), Conflict("0 --table orders"),
        ]),
    ]).await;
}

#[tokio::test]
async fn a_repetition_after_a_merge_and_its_reversal_detects_the_later_write() {
    const CLEAR_NAMES: Action = TargetCommit("UPDATE t SET name = ''");
    const WRITE_AGAIN: Action = Commit("UPDATE t SET iban = 'N' WHERE id = 1");
    check_scenarios(&[
        (
            "merged-undo",
            &[
                USERS,
                CLEAR_NAMES,
                WRITE_AGAIN,
                TargetCommit(""),
                Undo("0 --merge-columns"),
                Undo("1.."),
                Conflict("0"),
            ],
        ),
        (
            "merged-reversal",
            &[
                USERS,
                CLEAR_NAMES,
                TargetCommit(""),
                Undo("0"),
                TargetCommit(""),
                WRITE_AGAIN,
                Undo("1..2 --merge-columns"),
                Conflict("0"),
            ],
        ),
    ])
    .await;
}

#[tokio::test]
async fn the_reversal_of_an_undo_that_replaced_a_row_keeps_its_later_children() {
    const REPLACE: Action = TargetCommit(REPLACE_USER);
    const MARK: Action = TargetCommit("");
    const UNDO: Action = Undo("0");
    check_scenarios(&[
        (
            "reversed-replacement",
            &[USERS, REPLACE, MARK, UNDO, MARK, ORDERS, Conflict("1..2")],
        ),
        (
            "merged-undo",
            &[
                USERS,
                REPLACE,
                MARK,
                Undo("0 --merge-columns"),
                MARK,
                ORDERS,
                Conflict("1..2"),
            ],
        ),
        (
            "rewritten",
            &[
                USERS,
                REPLACE,
                MARK,
                UNDO,
                TargetCommit("VACUUM FULL t"),
                ORDERS,
                Conflict("1..2"),
            ],
        ),
        (
            "merged-reversal",
            &[
                USERS,
                TargetCommit("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 'new', 'A')"),
                MARK,
                UNDO,
                MARK,
                Commit("UPDATE t SET iban = 'N'"),
                Conflict("1..2 --merge-columns"),
            ],
        ),
        (
            "restored-child",
            &[
                USERS,
                REPLACE,
                MARK,
                UNDO,
                MARK,
                ORDERS,
                TargetCommit("DELETE FROM orders"),
                Undo("1..2"),
                Conflict("3"),
            ],
        ),
        (
            "skipped-reversal",
            &[
                USERS,
                TargetCommit("DELETE FROM t WHERE id < 3; INSERT INTO t VALUES (1, 'new', 'N')"),
                DROP_IBAN,
                MARK,
                UNDO,
                MARK,
                ORDERS,
                Undo("2..3 --skip-conflicts"),
                Refuse("1", "irreversible", "cannot be followed"),
            ],
        ),
        (
            "unlisted-reload",
            &[
                USERS,
                TargetCommit("TRUNCATE t; INSERT INTO t VALUES (1)"),
                MARK,
                UNDO,
                REMOVE_LISTS,
                ORDERS,
                Conflict("1..2"),
            ],
        ),
        (
            "unlisted-update",
            &[
                USERS,
                TargetCommit("UPDATE t SET name = ''\nVACUUM FULL t"),
                MARK,
                UNDO,
                REMOVE_LISTS,
                ORDERS,
                Undo("1..2"),
            ],
        ),
        (
            "no-child",
            &[
                USERS,
                REPLACE,
                MARK,
                UNDO,
                MARK,
                Undo("1..2"),
                Expect("SELECT name FROM t", "bob cy new"),
                UNDO,
                ORIGINAL_USERS,
            ],
        ),
    ])
    .await;
}

#[tokio::test]
async fn the_log_shows_which_rows_an_undo_of_the_earlier_release_has_replaced() {
    let mut cluster = TestCluster::builder().start_earlier_release().await;
    let main = cluster.create_tenant("shop").await;
    let tables = "CREATE TABLE t (id int PRIMARY KEY, name text); CREATE TABLE orders (user_id int REFERENCES t)
        INSERT INTO t VALUES (1, 'ann'), (2, 'bob')";
    run_transactions(&main, tables).await;
    let copy = cluster.create_branch(&main, "copy").await;
    let writes = "DELETE FROM t WHERE id = 1\nINSERT INTO t VALUES (1)\nUPDATE t SET name = 'new'";
    let mut cases = Vec::new();
    // Each undo but the first reverses the previous one.
    for (branch, undo_count, expected) in [(main, 1, "ann new"), (copy, 2, "new bob")] {
        let mut undo = run_target_commits(&branch, writes).await;
        for _ in 0..undo_count {
            let mut reversal = run_target_commits(&branch, "").await;
            run_undo(&cluster, &undo, &["--apply"]).await.unwrap();
            *reversal.last_mut().unwrap() = test_cluster::get_current_time().to_string();
            undo = reversal;
        }
        cases.push((branch, undo, expected));
    }
    cluster.upgrade_all_nodes().await;

    for (branch, undo, expected) in cases {
        run_transactions(&branch, "INSERT INTO orders VALUES (1), (2)").await;
        let result = run_undo(&cluster, &undo, &["--apply", "--skip-conflicts"]).await;
        assert_eq!(result.unwrap()["conflict_count"], 1, "{}", branch.name);
        let query = "SELECT string_agg(name, ' ' ORDER BY id) FROM t";
        assert_eq!(
            query_text(&branch.connect_client().await, query).await,
            expected
        );
    }
}

#[tokio::test]
async fn an_undo_can_be_repeated_after_its_reversal() {
    const WRITE: Action = TargetCommit(
        "DELETE FROM t WHERE id = 3; UPDATE t SET name = ''; INSERT INTO t VALUES (4), (4)",
    );
    const MARK: Action = TargetCommit("");
    check_scenarios(&[
        (
            "keyless-repetition",
            &[
                USERS,
                KEYLESS,
                WRITE,
                MARK,
                Undo("0"),
                Undo("1.."),
                Undo("0"),
                ORIGINAL_USERS,
            ],
        ),
        (
            "keyless-later-write",
            &[
                USERS,
                KEYLESS,
                WRITE,
                MARK,
                Undo("0"),
                Undo("1.."),
                Commit("UPDATE t SET id = 1 WHERE id = 1"),
                Conflict("0"),
            ],
        ),
        (
            "skipped-row",
            &[
                USERS,
                TargetCommit("UPDATE t SET name = ''"),
                Commit("UPDATE t SET iban = 'N' WHERE id = 1"),
                MARK,
                Undo("0 --skip-conflicts"),
                Commit("UPDATE t SET iban = 'O' WHERE id = 1"),
                Undo("1.."),
                Undo("0 --skip-conflicts"),
                Expect("TABLE t", "1||N 2|bob|B 3|cy|C"),
            ],
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_row_that_moved_to_another_partition_is_one_row() {
    const MOVE: Action = TargetCommit("UPDATE t SET id = 11 WHERE id = 1");
    const DROP: Action = TargetCommit("ALTER TABLE t DROP n");
    const MARK: Action = TargetCommit("");
    const UNDO: Action = Undo("0");
    check_scenarios(&[
        ("dropped-value", &[PARTITIONS, MOVE, DROP, UNDO, Conflict("1")]),
        ("unlisted-move", &[PARTITIONS, MOVE, DROP, UNDO, REMOVE_LISTS, Conflict("1")]),
        ("no-move", &[
            PARTITIONS, TargetCommit("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (11, 9)"), DROP, UNDO, Undo("1"),
            Expect("SELECT * FROM t WHERE id > 1", "13|3 2|2"),
        ]),
        ("reversed-move", &[
            PARTITIONS, MOVE, MARK, UNDO, MARK, Refuse("1..2 --only insert", "irreversible", "rows moved"),
            Undo("1..2 --skip-conflicts"), Expect("TABLE t", "11|1 13|3 2|2"),
        ]),
        ("skipped-half", &[PARTITIONS, MOVE, MARK, UNDO, MARK, Commit("UPDATE t SET n = 0"), Refuse("1..2", "irreversible", "rows moved")]),
        ("moved-copy", &[
            PARTITIONS, TargetCommit("ALTER TABLE t ADD spare float8 DEFAULT random(); ALTER TABLE t DROP spare"), MOVE,
            Commit("UPDATE t SET n = 0 WHERE id = 11"), Refuse("0..1", "irreversible", "rows moved"),
        ]),
        ("rewrite-before-undo", &[PARTITIONS, MOVE, TargetCommit("VACUUM FULL t"), UNDO, MARK, Refuse("1..2 --only delete", "irreversible", "rows moved")]),
        ("rewrite-in-mistake", &[
            PARTITIONS, MOVE, TargetCommit("VACUUM FULL t"), MARK, Undo("0..1"), MARK, Refuse("2..3 --only delete", "irreversible", "rows moved"),
        ]),
        ("exchanged-partitions", &[
            PARTITIONS, TargetCommit("UPDATE t SET id = 14 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 13; UPDATE t SET id = 13 WHERE id = 14\nVACUUM FULL t"),
            MARK, UNDO, MARK, Refuse("1..2 --table low", "irreversible", "rows moved"), Undo("1..2"), Expect("TABLE t", "13|1 1|3 2|2"),
        ]),
        ("moved-by-reversal", &[PARTITIONS, MOVE, MARK, UNDO, MARK, DROP, Undo("1..2"), Conflict("3")]),
        ("reversed-without-move", &[
            PARTITIONS, DROP, TargetCommit("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (15)"), MARK, Undo("1"), MARK, Undo("2..3"), Undo("3.."), UNDO,
            Expect("TABLE t", "13|3 1|1 2|2"),
        ]),
        ("moved-after-truncation", &[
            PARTITIONS, TargetCommit("TRUNCATE t\nINSERT INTO t VALUES (5)\nUPDATE t SET id = 15"), Undo("0 --only delete"), Expect("SELECT id FROM t", "1 13 15 2"),
        ]),
        ("kept-parent", &[
            PARTITIONS,
            Commit("CREATE TABLE kinds (id int PRIMARY KEY, name text); INSERT INTO kinds SELECT n FROM t
                ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES kinds INITIALLY DEFERRED"),
            MOVE, Commit("DELETE FROM kinds WHERE id = 1; INSERT INTO kinds VALUES (1, 'new')"), UNDO,
        ]),
    ]).await;
}

#[tokio::test]
async fn a_later_cluster_of_a_created_table_is_no_conflict() {
    let actions = &[
        TargetCommit("CREATE TABLE t (id int PRIMARY KEY)"),
        Commit("CLUSTER t USING t_pkey"),
        Undo("0"),
    ];
    check_scenarios(&[("clustered", actions)]).await;
}

#[tokio::test]
async fn a_write_between_named_commits_conflicts_with_each_earlier_change() {
    const CLEAR_NAME: Action = TargetCommit("UPDATE t SET name = '' WHERE id = 1");
    const SEPARATE: Action = Commit("INSERT INTO t VALUES (4)");
    const WRITE_NAME: Action = Commit("UPDATE t SET name = 'new' WHERE id = 1");
    const ADD_COUNT: Action = Commit("ALTER TABLE t ADD n int DEFAULT 0");
    const INCREMENT: Action = TargetCommit("UPDATE t SET n = n + 1 WHERE id = 1");
    const KEPT_NAME: Action = Expect("SELECT name FROM t WHERE id = 1", "new");
    check_scenarios(&[
        (
            "merged",
            &[
                USERS,
                ADD_COUNT,
                CLEAR_NAME,
                SEPARATE,
                INCREMENT,
                WRITE_NAME,
                INCREMENT,
                Undo("0,1,2 --merge-columns --skip-conflicts"),
                KEPT_NAME,
            ],
        ),
        (
            "refilled",
            &[
                USERS,
                ADD_COUNT,
                CLEAR_NAME,
                SEPARATE,
                TargetCommit("DELETE FROM t WHERE id = 2; ALTER TABLE t DROP iban"),
                WRITE_NAME,
                INCREMENT,
                Undo("0,1,2 --skip-conflicts"),
                KEPT_NAME,
            ],
        ),
        (
            "other-column",
            &[
                USERS,
                ADD_COUNT,
                INCREMENT,
                SEPARATE,
                INCREMENT,
                WRITE_NAME,
                INCREMENT,
                Undo("0,1,2 --merge-columns"),
                Expect("SELECT name, n FROM t WHERE id = 1", "new|0"),
            ],
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_row_that_an_undo_deleted_and_inserted_is_one_row() {
    const MARK: Action = TargetCommit("");
    const UNDO: Action = Undo("0");
    check_scenarios(&[
        (
            "dropped-values",
            &[
                USERS,
                Commit("UPDATE t SET name = ''"),
                DROP_IBAN,
                TargetCommit(
                    "UPDATE t SET id = -id; UPDATE t SET id = id + 4; DELETE FROM t WHERE id = 2",
                ),
                Undo("1"),
                UNDO,
                Expect("TABLE t", "1||A 2||B 3||C"),
            ],
        ),
        (
            "exchanged-values",
            &[
                USERS,
                Commit("ALTER TABLE t ADD UNIQUE (iban) DEFERRABLE"),
                TargetCommit("UPDATE t SET iban = translate(iban, 'AB', 'BA')"),
                MARK,
                UNDO,
                MARK,
                ORDERS,
                Undo("1..2"),
                Expect("TABLE t", "1|ann|B 2|bob|A 3|cy|C"),
            ],
        ),
        (
            "exchanged-keys",
            &[
                USERS,
                TargetCommit("UPDATE t SET id = -id; UPDATE t SET id = id + 4"),
                MARK,
                UNDO,
                MARK,
                ORDERS,
                Conflict("1..2"),
            ],
        ),
        (
            "skipped-half",
            &[
                USERS,
                Commit("ALTER TABLE t ALTER id ADD GENERATED ALWAYS AS IDENTITY (START 9)"),
                TargetCommit("UPDATE t SET id = DEFAULT WHERE id = 1"),
                MARK,
                UNDO,
                MARK,
                Commit("UPDATE t SET name = name"),
                Undo("1..2 --skip-conflicts"),
                ORIGINAL_USERS,
            ],
        ),
    ])
    .await;
}
