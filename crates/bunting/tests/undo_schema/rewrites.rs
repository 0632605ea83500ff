//! A row continues in a new file only where the log and the snapshots allow no other row to be its copy.

use crate::exactness::{DROP_IBAN, KEYLESS, ORIGINAL_USERS, PARTITIONS, USERS};
use crate::scenario::{Action, Action::*, check_scenarios, list_failures};
use test_cluster::TestCluster;

const REFUSE: Action = Refuse("0", "irreversible", "cannot be followed");

#[tokio::test]
async fn a_later_rewrite_gives_no_row_the_values_of_another() {
    const DROP_N: Action = TargetCommit("ALTER TABLE t DROP n");
    check_scenarios(&[
        ("moved-before", &[PARTITIONS, DROP_N, Commit("UPDATE t SET id = 11 WHERE id = 1; INSERT INTO t VALUES (1); ALTER TABLE t ADD a serial"), REFUSE]),
        ("moved-after", &[PARTITIONS, DROP_N, Commit("ALTER TABLE t ADD a serial; UPDATE t SET id = 11 WHERE id = 1; INSERT INTO t VALUES (5)"), REFUSE]),
        ("moved-and-truncated", &[PARTITIONS, DROP_N, Commit("UPDATE t SET id = 11 WHERE id = 1; TRUNCATE low"), REFUSE]),
        ("all-truncated", &[
            PARTITIONS, DROP_N, Commit("UPDATE t SET id = 11 WHERE id = 1; TRUNCATE t; INSERT INTO t VALUES (5)"), Undo("0"), Expect("TABLE t", "5|NULL"),
        ]),
        ("savepoint", &[
            USERS, DROP_IBAN,
            Commit("BEGIN; SAVEPOINT s; ALTER TABLE t ADD a serial; RELEASE s; DELETE FROM t; INSERT INTO t SELECT generate_series(1, 3); COMMIT"), REFUSE,
        ]),
        ("clustered-first", &[
            USERS, DROP_IBAN, Commit("UPDATE t SET id = -id; UPDATE t SET id = id + 4; CLUSTER t USING t_pkey; ALTER TABLE t ADD a serial"), REFUSE,
        ]),
        ("repeated-positions", &[
            USERS, DROP_IBAN,
            Commit("ALTER TABLE t ADD a serial; DELETE FROM t; TRUNCATE t; INSERT INTO t SELECT generate_series(1, 3); UPDATE t SET name = 'new'"), REFUSE,
        ]),
        ("reloaded-between", &[
            USERS, DROP_IBAN,
            Commit("ALTER TABLE t ADD a serial; TRUNCATE t; INSERT INTO t SELECT generate_series(1, 3); ALTER TABLE t ALTER name TYPE char(9)"), REFUSE,
        ]),
        ("dropped-staging-table", &[
            USERS, Commit("CREATE TABLE staging AS SELECT 4"), TargetCommit("INSERT INTO t VALUES (4)"),
            Commit("TRUNCATE t; INSERT INTO t TABLE staging; ALTER TABLE t ADD a int; TRUNCATE staging; DROP TABLE staging"), Conflict("0"),
        ]),
        ("unlogged-between", &[
            USERS, DROP_IBAN, Commit("ALTER TABLE t SET UNLOGGED; UPDATE t SET name = '' WHERE id = 1; ALTER TABLE t SET LOGGED"), REFUSE,
        ]),
        ("keyless-conversion", &[
            USERS, KEYLESS, Commit("UPDATE t SET name = ''"), DROP_IBAN, Commit("ALTER TABLE t ALTER id TYPE int USING 4 - id"), REFUSE,
        ]),
        ("equal-remainders", &[
            USERS, KEYLESS, Commit("DELETE FROM t WHERE id = 1\nVACUUM t\nINSERT INTO t VALUES (1, 'ann', 'A')"), DROP_IBAN,
            Commit("ALTER TABLE t ADD login text; ALTER TABLE t ALTER login TYPE text USING name; ALTER TABLE t DROP id, DROP name"),
            Undo("0"), Expect("TABLE t", "ann|A bob|B cy|C"),
        ]),
    ]).await;
}

#[tokio::test]
async fn a_row_that_a_named_rewrite_changed_is_reversed_whole_or_refused() {
    const CHANGE_KEY: Action =
        TargetCommit("UPDATE t SET id = 4 WHERE id = 1; CLUSTER t USING t_pkey");
    const REFUSE: Action = Refuse("0", "irreversible", "both rewrote the table");
    check_scenarios(&[
        (
            "whole",
            &[
                USERS,
                CHANGE_KEY,
                Commit("UPDATE t SET iban = 'B' WHERE id = 2"),
                Undo("0 --skip-conflicts"),
                ORIGINAL_USERS,
            ],
        ),
        (
            "skipped",
            &[
                USERS,
                CHANGE_KEY,
                Commit("UPDATE t SET iban = '' WHERE id = 4"),
                Conflict("0"),
                REFUSE,
            ],
        ),
        (
            "added-column",
            &[
                USERS,
                CHANGE_KEY,
                Commit("ALTER TABLE t ADD token uuid DEFAULT gen_random_uuid()"),
                REFUSE,
            ],
        ),
        (
            "merged",
            &[
                USERS,
                Commit("UPDATE t SET iban = NULL"),
                TargetCommit(
                    "UPDATE t SET id = -id; UPDATE t SET id = id + 4; CLUSTER t USING t_pkey",
                ),
                Commit("UPDATE t SET iban = name"),
                Refuse(
                    "0 --merge-columns",
                    "irreversible",
                    "both rewrote the table",
                ),
            ],
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_synchronized_scan_is_followed_only_if_its_start_is_known() {
    // Each block has one row, and the next scan starts at the row with `id` 16.
    const TABLE: Action = Commit(
        "CREATE TABLE t (id int PRIMARY KEY DEFERRABLE, tag int, iban int, padding char(900) DEFAULT '') WITH (fillfactor = 10)
         INSERT INTO t SELECT n, n, n FROM generate_series(0, 599) n",
    );
    const START_SCAN: Action = Commit("SELECT tag FROM t LIMIT 20");
    const IS_ROTATED: Action = Expect("SELECT tag FROM t ORDER BY ctid LIMIT 1", "16");
    const IS_RESTORED: Action = Expect("SELECT count(*) FROM t WHERE iban = tag", "600");
    let cluster = TestCluster::builder().with_environment("BUNTING_SHARED_BUFFERS", "16MiB");
    let failures = list_failures(
        &cluster.start().await,
        &[
            (
                "converted",
                &[
                    TABLE,
                    DROP_IBAN,
                    START_SCAN,
                    Commit("ALTER TABLE t ALTER id TYPE int8"),
                    IS_ROTATED,
                    Undo("0"),
                    IS_RESTORED,
                ],
            ),
            (
                "updated",
                &[
                    TABLE,
                    DROP_IBAN,
                    START_SCAN,
                    Commit("ALTER TABLE t ADD a serial; UPDATE t SET padding = 'x' WHERE id > 99"),
                    IS_ROTATED,
                    Undo("0"),
                    IS_RESTORED,
                ],
            ),
            (
                "rotated-keys",
                &[
                    TABLE,
                    DROP_IBAN,
                    START_SCAN,
                    Commit("ALTER TABLE t ADD a serial; UPDATE t SET id = a - 1"),
                    Expect("SELECT tag FROM t WHERE id = 0", "16"),
                    REFUSE,
                ],
            ),
        ],
    )
    .await;
    assert!(failures.is_empty(), "failed scenarios: {failures:?}");
}

#[tokio::test]
async fn a_restored_row_gets_the_value_of_an_added_column_after_a_rewrite() {
    const DELETE: Action = TargetCommit("DELETE FROM t WHERE id = 1");
    const ADD_COLUMN: Action =
        Commit("ALTER TABLE t ADD days int DEFAULT 30; ALTER TABLE t ALTER days SET DEFAULT 7");
    const QUERY: &str = "SELECT days FROM t WHERE id = 1";
    check_scenarios(&[
        ("retyped", &[
            USERS, DELETE, Commit("ALTER ROLE owner SET TimeZone = 'Asia/Tokyo'"),
            Commit("ALTER TABLE t ADD time timestamp DEFAULT '2026-01-01'\nVACUUM FULL t\nSET TimeZone = 'UTC'; ALTER TABLE t ALTER time TYPE timestamptz"),
            Undo("0"), Expect("SELECT count(*) FROM t WHERE time = '2026-01-01Z'", "3"),
        ]),
        ("backfill", &[USERS, DELETE, Commit("ALTER TABLE t ADD days int DEFAULT 30, ADD a serial; UPDATE t SET days = 1"), Undo("0"), Expect(QUERY, "30")]),
        ("reused-label", &[
            USERS, DELETE, Commit("CREATE TYPE size AS ENUM ('a'); ALTER TABLE t ADD size size DEFAULT 'a'\nVACUUM FULL t"),
            Commit("ALTER TYPE size RENAME VALUE 'a' TO 'b'; ALTER TYPE size ADD VALUE 'a'"), Undo("0"), Expect("SELECT size FROM t", "b b b"),
        ]),
        ("vacuum", &[USERS, DELETE, ADD_COLUMN, Commit("UPDATE t SET days = 1\nVACUUM FULL t\nVACUUM FULL t"), Undo("0"), Expect(QUERY, "30")]),
        ("conversion", &[USERS, DELETE, ADD_COLUMN, Commit("ALTER TABLE t ALTER days TYPE int USING days * 2"), Conflict("0")]),
        ("same-commit", &[
            USERS, DELETE, Commit("ALTER TABLE t ADD days int DEFAULT 30, ADD a serial; ALTER TABLE t ALTER days DROP DEFAULT"), Undo("0"), Expect(QUERY, "30"),
        ]),
    ]).await;
}
