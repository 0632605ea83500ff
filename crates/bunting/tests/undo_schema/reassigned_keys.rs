//! A recreated foreign key attaches each child to the row that it referred to.

use crate::exactness::{ORIGINAL_USERS, OWNERS, PARTITIONS, USERS};
use crate::scenario::{Action, Action::*, check_known_issues, check_scenarios};

const ORDERS: Action = Commit(
    "CREATE TABLE orders (id int PRIMARY KEY, user_id int REFERENCES t ON UPDATE CASCADE ON DELETE CASCADE, note text); \
     INSERT INTO orders VALUES (7, 1)",
);
const ADD_ORDER: Action = Commit("INSERT INTO orders VALUES (8, 2)");
const ADD_MANY_USERS: Action = Commit("INSERT INTO t SELECT generate_series(10, 110000, 10)");
const DROP_KEY: Action = TargetCommit("ALTER TABLE orders DROP CONSTRAINT orders_user_id_fkey");
const DROP_USERS: Action = TargetCommit("DROP TABLE t CASCADE");
const EXCHANGE_UNUSED_KEYS: Action =
    TargetCommit("UPDATE t SET id = -id WHERE id > 1; UPDATE t SET id = id + 5 WHERE id < 0");

#[tokio::test]
async fn a_recreated_foreign_key_gives_no_child_to_another_row() {
    const EXCHANGE_KEYS: Action = TargetCommit("UPDATE t SET id = -id; UPDATE t SET id = id + 4");
    const EXCHANGE_AND_DROP: Action =
        TargetCommit("UPDATE t SET id = -id; UPDATE t SET id = id + 4; DROP TABLE t CASCADE");
    const REPLACE_TABLE: Action =
        TargetCommit("DROP TABLE t CASCADE; CREATE TABLE t AS SELECT 2 AS id");
    const MESSAGE: &str = "may refer to another row";
    const REFUSE: Action = Refuse("0..1 --table t", "conflict", MESSAGE);
    const OWN_PARENT: Action = Expect(OWNERS, "7|ann");
    check_scenarios(&[
        ("earlier-commit", &[USERS, ORDERS, EXCHANGE_KEYS, DROP_USERS, REFUSE, Undo("0..1 --table t --table orders"), OWN_PARENT]),
        ("same-commit", &[USERS, ORDERS, EXCHANGE_AND_DROP, TargetCommit(""), REFUSE, Undo("0"), OWN_PARENT]),
        ("skipped-child", &[USERS, ORDERS, EXCHANGE_AND_DROP, Commit("UPDATE orders SET note = ''"), Refuse("0", "conflict", MESSAGE)]),
        ("dropped-column", &[USERS, ORDERS, EXCHANGE_KEYS, TargetCommit("ALTER TABLE t DROP id CASCADE"), REFUSE]),
        ("dropped-key", &[USERS, ORDERS, EXCHANGE_KEYS, TargetCommit("ALTER TABLE t DROP CONSTRAINT t_pkey CASCADE"), REFUSE]),
        ("reload", &[
            USERS, ORDERS, TargetCommit("TRUNCATE t CASCADE; INSERT INTO t VALUES (1); INSERT INTO orders VALUES (8, 1); DROP TABLE t CASCADE"),
            TargetCommit(""), REFUSE,
        ]),
        ("partition", &[
            PARTITIONS, ORDERS, TargetCommit("DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (2); INSERT INTO orders VALUES (8, 2)"), DROP_USERS, REFUSE,
        ]),
        ("child-between", &[USERS, ORDERS, EXCHANGE_UNUSED_KEYS, ADD_ORDER, TargetCommit("DELETE FROM t WHERE id = 1; DROP TABLE t CASCADE"), Refuse("0,1", "conflict", MESSAGE)]),
        ("dropped-child", &[
            USERS, ORDERS, EXCHANGE_UNUSED_KEYS, ADD_ORDER, TargetCommit("DELETE FROM t WHERE id = 1; DROP TABLE t, orders"), Refuse("0,1", "conflict", MESSAGE),
        ]),
        ("deleted-holder", &[
            USERS, ORDERS, EXCHANGE_KEYS, TargetCommit("ALTER TABLE orders DROP CONSTRAINT orders_user_id_fkey\nDELETE FROM t\nDROP TABLE t"), REFUSE,
        ]),
        ("successor", &[USERS, ORDERS, REPLACE_TABLE, ADD_ORDER, TargetCommit(""), REFUSE]),
        ("dropped-successor", &[USERS, ORDERS, REPLACE_TABLE, ADD_ORDER, DROP_USERS, REFUSE]),
        ("replaced-by-undo", &[
            USERS, ORDERS, TargetCommit("DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (2)"), TargetCommit(""), Undo("0"), ADD_ORDER, DROP_USERS,
            Refuse("1..2 --table t", "conflict", MESSAGE),
        ]),
        ("many-parents", &[USERS, ORDERS, ADD_MANY_USERS, EXCHANGE_KEYS, DROP_USERS, REFUSE]),
        ("script", &[USERS, ORDERS, EXCHANGE_UNUSED_KEYS, DROP_USERS, RefuseScript("0..1", "INSERT INTO orders VALUES (8, 2)", MESSAGE)]),
    ]).await;
}

#[tokio::test]
async fn other_writes_before_the_drop_of_a_parent_are_no_conflict() {
    const UNDO: Action = Undo("0..1 --table t");
    const OWN_PARENTS: Action = Expect(OWNERS, "7|ann 8|bob");
    check_scenarios(&[
        ("busy", &[
            USERS, ORDERS, TargetCommit("UPDATE t SET name = ''; INSERT INTO t VALUES (4); INSERT INTO orders VALUES (8, 2)\nVACUUM FULL t"),
            DROP_USERS, UNDO, OWN_PARENTS, ORIGINAL_USERS,
        ]),
        ("unused-keys", &[USERS, ORDERS, EXCHANGE_UNUSED_KEYS, DROP_USERS, UNDO, ADD_ORDER, OWN_PARENTS]),
        ("emptied", &[USERS, ORDERS, TargetCommit("DELETE FROM t WHERE id > 1; INSERT INTO t VALUES (4)"), DROP_USERS, ADD_ORDER, UNDO, OWN_PARENTS]),
        ("same-commit", &[
            USERS, ORDERS, ADD_ORDER, TargetCommit("UPDATE t SET name = ''; UPDATE orders SET note = ''; DROP TABLE t CASCADE"), TargetCommit(""), UNDO, OWN_PARENTS,
        ]),
        ("successor", &[
            USERS, ORDERS, TargetCommit("UPDATE orders SET note = ''; DROP TABLE t CASCADE; CREATE TABLE t AS SELECT 1 AS id"), TargetCommit(""),
            ADD_ORDER, UNDO, OWN_PARENTS,
        ]),
        ("converted", &[
            USERS, ORDERS, TargetCommit("ALTER TABLE t ALTER id TYPE bigint; INSERT INTO t VALUES (1e10)"), DROP_USERS, ADD_ORDER, UNDO, OWN_PARENTS,
        ]),
        ("null-key", &[
            USERS, Commit("ALTER TABLE t ADD code int UNIQUE; CREATE TABLE cards (code int REFERENCES t (code))"),
            TargetCommit("UPDATE t SET name = ''"), DROP_USERS, UNDO,
        ]),
        ("copied", &[
            USERS, ORDERS, TargetCommit("CREATE TABLE copy AS TABLE t"), TargetCommit("DROP TABLE t CASCADE; ALTER TABLE copy RENAME TO t"), ADD_ORDER, UNDO, OWN_PARENTS,
        ]),
        ("many-parents", &[USERS, ORDERS, ADD_MANY_USERS, TargetCommit("UPDATE t SET name = ''"), DROP_USERS, ADD_ORDER, UNDO, OWN_PARENTS]),
        ("both-dropped", &[USERS, ORDERS, ADD_ORDER, EXCHANGE_UNUSED_KEYS, TargetCommit("DROP TABLE t, orders"), Undo("0..1"), OWN_PARENTS]),
    ]).await;
}

#[tokio::test]
async fn the_children_of_a_copied_table_keep_their_parents() {
    const COPY: &str = "CREATE TABLE copy (LIKE t INCLUDING ALL); INSERT INTO copy TABLE t";
    const RENUMBER: &str = "CREATE TABLE copy AS SELECT id % 3 + 1 AS id, name FROM t; ALTER TABLE copy ADD PRIMARY KEY (id)";
    const MOVE_KEY: Action = TargetCommit(
        "ALTER TABLE orders DROP CONSTRAINT orders_user_id_fkey, ADD FOREIGN KEY (user_id) REFERENCES copy",
    );
    const RENAME: Action =
        TargetCommit("ALTER TABLE t RENAME TO previous; ALTER TABLE copy RENAME TO t");
    const MESSAGE: &str = "may refer to another row";
    const OWN_PARENTS: Action = Expect(OWNERS, "7|ann 8|bob");
    check_scenarios(&[
        ("narrower-successor", &[
            USERS, ORDERS, TargetCommit("CREATE TABLE copy AS SELECT id, name FROM t; DROP TABLE t CASCADE; ALTER TABLE copy RENAME TO t"), ADD_ORDER, Undo("0"), OWN_PARENTS,
        ]),
        ("renamed-parent", &[
            USERS, ORDERS, TargetCommit(RENUMBER), MOVE_KEY, TargetCommit("UPDATE orders SET user_id = 2"), RENAME,
            RefuseScript("0..3", "INSERT INTO orders VALUES (8, 2)", MESSAGE), Refuse("0..3", "conflict", MESSAGE),
            Commit("DELETE FROM orders WHERE id = 8"), Undo("0..3"), Expect(OWNERS, "7|ann"),
        ]),
        ("earlier-copy", &[
            USERS, ORDERS, Commit(RENUMBER), MOVE_KEY, TargetCommit("DROP TABLE t"), ADD_ORDER, Refuse("0..1", "conflict", MESSAGE),
        ]),
        ("equal-remainders-without-key", &[
            USERS, ORDERS, Commit("UPDATE t SET name = ''"), Commit(RENUMBER), DROP_KEY, RENAME, ADD_ORDER, Refuse("0..1", "conflict", MESSAGE),
        ]),
        ("two-steps", &[
            USERS, ORDERS, Commit(RENUMBER), TargetCommit("ALTER TABLE orders DROP CONSTRAINT orders_user_id_fkey; UPDATE orders SET user_id = 2"),
            Commit("INSERT INTO t VALUES (4)"), TargetCommit("UPDATE t SET iban = NULL; ALTER TABLE t RENAME TO previous; ALTER TABLE copy RENAME TO t"),
            ADD_ORDER, Refuse("0,1", "conflict", MESSAGE),
        ]),
        ("replaced-copy", &[
            USERS, ORDERS, Commit(COPY), MOVE_KEY, Commit("DELETE FROM copy WHERE id = 2; INSERT INTO copy VALUES (2)"), ADD_ORDER, Refuse("0", "conflict", MESSAGE),
        ]),
        ("updated-copy", &[
            USERS, ORDERS, Commit(COPY), MOVE_KEY, RENAME, Commit("UPDATE t SET name = ''; INSERT INTO t VALUES (4, 'di'); INSERT INTO previous VALUES (4, 'di')"),
            ADD_ORDER, Commit("INSERT INTO orders VALUES (9, 4)"), Undo("0..1"), Expect(OWNERS, "7|ann 8|bob 9|di"),
        ]),
        ("converted-copy", &[
            USERS, ORDERS, TargetCommit(COPY), TargetCommit("ALTER TABLE copy ALTER id TYPE bigint, ALTER iban TYPE char(9)"), MOVE_KEY, RENAME,
            TargetCommit("UPDATE t SET name = ''"), ADD_ORDER, Undo("0..4"), OWN_PARENTS,
        ]),
        ("renamed-columns", &[
            USERS, ORDERS, Commit(COPY), Commit("ALTER TABLE copy RENAME name TO login; ALTER TABLE copy RENAME iban TO account"), MOVE_KEY, ADD_ORDER, Undo("0"), OWN_PARENTS,
        ]),
        ("linked-successor", &[
            USERS, ORDERS, Commit("CREATE TABLE copy (id int PRIMARY KEY REFERENCES t); INSERT INTO copy VALUES (1), (2)"), MOVE_KEY, ADD_ORDER, Undo("0"), OWN_PARENTS,
        ]),
    ]).await;
}

#[tokio::test]
#[should_panic(expected = r#"known issue: ["separate-undos", "transient-holder"]"#)]
async fn a_child_that_was_added_without_a_foreign_key_gets_no_other_parent() {
    check_known_issues(
        r#""is_applied": Bool(true)"#,
        &[
            (
                "transient-holder",
                &[
                    USERS,
                    ORDERS,
                    DROP_KEY,
                    TargetCommit("DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (2, 'new')"),
                    ADD_ORDER,
                    TargetCommit("UPDATE t SET id = 4 WHERE id = 2\nDROP TABLE t"),
                    Conflict("0..2 --table t"),
                ],
            ),
            (
                "separate-undos",
                &[
                    USERS,
                    ORDERS,
                    DROP_KEY,
                    EXCHANGE_UNUSED_KEYS,
                    ADD_ORDER,
                    Undo("1"),
                    Conflict("0"),
                ],
            ),
        ],
    )
    .await;
}
