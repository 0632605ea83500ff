//! An undo that succeeds is exact. Where its result cannot be known, it is refused.

use crate::scenario::{Action, Action::*, check_scenarios};

pub const USERS: Action = Commit(
    "CREATE TABLE t (id int PRIMARY KEY, name text, iban text); INSERT INTO t VALUES (1, 'ann', 'A'), (2, 'bob', 'B'), (3, 'cy', 'C')",
);
pub const KEYLESS: Action = Commit("ALTER TABLE t DROP CONSTRAINT t_pkey");
pub const PARTITIONS: Action = Commit(
    "CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10)
     CREATE TABLE high PARTITION OF t FOR VALUES FROM (10) TO (20); INSERT INTO t VALUES (1, 1), (2, 2), (13, 3)",
);
pub const ORDERS: Action = Commit(
    "CREATE TABLE orders (id int PRIMARY KEY, user_id int REFERENCES t ON DELETE CASCADE); INSERT INTO orders VALUES (7, 1)",
);
pub const OWNERS: &str = "SELECT o.id, name FROM orders o JOIN t ON t.id = user_id";
pub const DROP_IBAN: Action = TargetCommit("ALTER TABLE t DROP iban");
const REUSE_KEYS: &str =
    "UPDATE t SET id = 4 WHERE id = 1; DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (2, 'new')";
pub const ORIGINAL_USERS: Action = Expect("TABLE t", "1|ann|A 2|bob|B 3|cy|C");
const FOLLOWED_USERS: Action = Expect("SELECT id, name, iban FROM t", "2|new|NULL 3|cy|C 4|ann|A");

#[tokio::test]
async fn a_repetition_without_until_keeps_later_commits() {
    check_scenarios(&[
        (
            "same-request",
            &[
                USERS,
                TargetCommit("DELETE FROM t"),
                Undo("0.. --table t"),
                Commit("INSERT INTO t VALUES (4)"),
                Undo("0.. --table t"),
                Expect("SELECT id FROM t", "1 2 3 4"),
                Refuse("0..", "conflict", "pass --until"),
                Refuse("0..", "conflict", "pass --until"),
            ],
        ),
        (
            "failed-attempt",
            &[
                USERS,
                TargetCommit("DELETE FROM t WHERE id = 1\nALTER TABLE t ADD CHECK (id > 1)"),
                Conflict("0.. --only delete"),
                Commit("ALTER TABLE t DROP CONSTRAINT t_id_check\nDELETE FROM t"),
                Undo("0.. --only delete"),
                Expect("SELECT id FROM t", "1"),
            ],
        ),
        (
            "empty-period",
            &[
                USERS,
                TargetCommit(""),
                Undo("0.."),
                Commit("DELETE FROM t"),
                Undo("0.."),
                Expect("TABLE t", ""),
            ],
        ),
        (
            "updated-since",
            &[
                USERS,
                KEYLESS,
                TargetCommit("DELETE FROM t"),
                Undo("0.. --only delete"),
                TargetCommit("UPDATE t SET name = '' WHERE id = 1"),
                Undo("0.. --only delete"),
                Undo("0..1 --only delete --skip-conflicts"),
                Expect("SELECT id FROM t", "1 2 3"),
            ],
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_selection_reverses_no_other_change() {
    check_scenarios(&[
        ("other-schema", &[
            USERS, Commit("CREATE SCHEMA eu; CREATE TABLE eu.t (id int)"), TargetCommit("DROP TABLE t\nINSERT INTO eu.t VALUES (1)"),
            Undo("0 --table t"), ORIGINAL_USERS, Expect("TABLE eu.t", "1"),
        ]),
        ("new-partition", &[
            PARTITIONS, TargetCommit("INSERT INTO t VALUES (9)\nCREATE TABLE rest PARTITION OF t DEFAULT\nUPDATE t SET id = 21 WHERE id = 1"),
            Undo("0 --only insert"), Expect("SELECT id FROM t", "13 2 21"), Undo("0 --only update"), Expect("SELECT id FROM t", "1 13 2"),
        ]),
        ("rewritten-partition", &[
            PARTITIONS, TargetCommit("UPDATE t SET id = 11 WHERE id = 1\nVACUUM FULL high"),
            Refuse("0 --only delete", "irreversible", "rows moved"), Refuse("0 --table low", "irreversible", "rows moved"),
            Undo("0"), Expect("SELECT id FROM t", "1 13 2"),
        ]),
        ("skipped-move", &[
            PARTITIONS, TargetCommit("UPDATE t SET id = 11 WHERE id = 1\nVACUUM FULL t"), Commit("UPDATE t SET n = 0"),
            Refuse("0", "irreversible", "rows moved"),
        ]),
        ("rewritten-table", &[
            USERS, KEYLESS, TargetCommit("INSERT INTO t VALUES (9); UPDATE t SET id = 4 WHERE id = 1\nVACUUM FULL t"),
            Undo("0 --only insert"), Expect("SELECT id FROM t", "2 3 4"), Undo("0"), ORIGINAL_USERS,
        ]),
        ("volatile-column", &[
            USERS, TargetCommit("UPDATE t SET name = '' WHERE id = 1\nALTER TABLE t ADD token uuid DEFAULT gen_random_uuid()"),
            Commit("CREATE TABLE links AS SELECT token FROM t"), Undo("0 --only update"),
            Expect("SELECT name FROM t JOIN links USING (token)", "ann bob cy"),
        ]),
        ("set-logged", &[
            USERS, Commit("ALTER TABLE t SET UNLOGGED"), TargetCommit("ALTER TABLE t SET LOGGED"),
            Refuse("0 --only insert", "irreversible", "was unlogged"),
        ]),
    ]).await;
}

#[tokio::test]
async fn a_column_that_was_added_since_keeps_its_values() {
    check_scenarios(&[
        (
            "replaced-rows",
            &[
                USERS,
                TargetCommit("DELETE FROM t; INSERT INTO t VALUES (1), (2)"),
                Commit(
                    "ALTER TABLE t ADD days int DEFAULT 30; UPDATE t SET days = NULL WHERE id = 1",
                ),
                Undo("0 --merge-columns"),
                Expect("SELECT name, days FROM t", "ann|NULL bob|30 cy|30"),
            ],
        ),
        (
            "moved-row",
            &[
                PARTITIONS,
                TargetCommit("UPDATE t SET id = 11 WHERE id = 1"),
                Commit("ALTER TABLE t ADD days int, ALTER days SET DEFAULT 30"),
                Undo("0"),
                Expect("SELECT days FROM t WHERE id = 1", "NULL"),
            ],
        ),
        (
            "copied-rows",
            &[
                USERS,
                TargetCommit("UPDATE t SET name = ''"),
                Commit("UPDATE t SET name = '' WHERE id = 1\nALTER TABLE t ADD number serial"),
                Undo("0 --skip-conflicts"),
                Expect("SELECT number, name FROM t", "1|bob 2|cy 3|"),
            ],
        ),
        (
            "later-child",
            &[
                USERS,
                TargetCommit("ALTER TABLE t ADD note text"),
                Commit(
                    "CREATE TABLE child () INHERITS (t); INSERT INTO child VALUES (5, '', '', 'x')",
                ),
                Refuse("0", "conflict", "also drop column note"),
            ],
        ),
    ])
    .await;
}

#[tokio::test]
async fn dropped_values_return_to_their_own_rows() {
    check_scenarios(&[
        ("earlier-step", &[
            USERS, TargetCommit("UPDATE t SET name = '' WHERE id = 3; ALTER TABLE t DROP iban"), Commit(REUSE_KEYS), TargetCommit("DELETE FROM t WHERE id = 4; UPDATE t SET name = ''"), Undo("0,1"), FOLLOWED_USERS,
        ]),
        ("concurrent", &[USERS, DROP_IBAN, UndoDuring("0", REUSE_KEYS), FOLLOWED_USERS]),
        ("script", &[USERS, DROP_IBAN, RefuseScript("0 --skip-conflicts", REUSE_KEYS, "rows were written")]),
        ("rewrites", &[
            USERS, DROP_IBAN, Commit("VACUUM FULL t"), Commit(REUSE_KEYS),
            Commit("ALTER TABLE t ADD number serial\nALTER TABLE t ALTER id TYPE int8"), Undo("0"), FOLLOWED_USERS,
        ]),
        ("truncation", &[USERS, DROP_IBAN, Commit("TRUNCATE t; INSERT INTO t VALUES (1, 'ann'), (2, 'new')"), Undo("0"), Expect("TABLE t", "1|ann|NULL 2|new|NULL")]),
        ("converted-key", &[
            USERS, DROP_IBAN, Commit("ALTER TABLE t ALTER id TYPE int USING id + 1; GRANT SELECT ON t TO PUBLIC"),
            Refuse("0", "irreversible", "cannot be followed"),
        ]),
        ("key-column", &[
            USERS, TargetCommit("ALTER TABLE t DROP id"), Commit("CREATE INDEX names ON t (name DESC); CLUSTER t USING names"),
            Undo("0"), Expect("SELECT id, name FROM t", "1|ann 2|bob 3|cy"),
        ]),
        ("replaced-key", &[
            USERS, TargetCommit("UPDATE t SET iban = ''"),
            Commit("DELETE FROM t WHERE id = 1; ALTER TABLE t DROP id, ADD PRIMARY KEY (name)\nVACUUM FULL t"),
            Undo("0 --skip-conflicts"), Expect("TABLE t", "bob|B cy|C"),
        ]),
        ("domains", &[
            Commit("CREATE DOMAIN rate AS int DEFAULT 19; CREATE DOMAIN code AS text NOT NULL DEFAULT 'x'
                CREATE TABLE t (id int, rate rate, code code); INSERT INTO t VALUES (1, 7, 'a'), (2, NULL, 'b')"),
            TargetCommit("ALTER TABLE t DROP rate, DROP code"), Commit("INSERT INTO t VALUES (3)"),
            Undo("0"), Expect("TABLE t", "1|7|a 2|NULL|b 3|NULL|x"),
        ]),
    ]).await;
}

#[tokio::test]
async fn several_undos_add_up() {
    // Earlier versions wrote no entries for columns, and no marker in the entry for `pg_class`.
    const USE_EARLIER_FORMAT: Action = Commit(
        "WITH entries AS (DELETE FROM information_schema.bunting_undo RETURNING *) INSERT INTO information_schema.bunting_undo \
         SELECT id, commits, table_oid, kind, has_restored_rows, '{}' FROM entries WHERE NOT isempty(commits)",
    );
    check_scenarios(&[
        ("earlier-format", &[USERS, KEYLESS, TargetCommit("DELETE FROM t WHERE id = 1"), TargetCommit("DELETE FROM t WHERE id = 2; ALTER TABLE t DROP iban"), Undo("1"), USE_EARLIER_FORMAT,
            Undo("1"), Refuse("0", "irreversible", "earlier Bunting version"), Expect("TABLE t", "2|bob|B 3|cy|C")]),
        ("reversed-undo", &[
            USERS, TargetCommit("UPDATE t SET name = ''; INSERT INTO t VALUES (4)"), TargetCommit(""), Undo("0.."), Undo("1.."),
            Commit("UPDATE t SET name = '' WHERE id = 3"), Undo("0.. --skip-conflicts"), Expect("TABLE t", "1|ann|A 2|bob|B 3||C"),
        ]),
        ("moved-row", &[PARTITIONS, TargetCommit("UPDATE t SET id = 11 WHERE id = 1"), Undo("0 --only update"), Expect("TABLE t", "13|3 1|1 2|2")]),
        ("recreated-column", &[USERS, TargetCommit("DELETE FROM t WHERE id = 1"), DROP_IBAN, Undo("1"), Undo("0"), ORIGINAL_USERS]),
        ("large-objects", &[
            Commit("CREATE TABLE a AS SELECT lo_create(101) AS body; CREATE TABLE b AS SELECT lo_create(102) AS body"),
            TargetCommit("DELETE FROM a RETURNING lo_unlink(body); DELETE FROM b RETURNING lo_unlink(body)"),
            Undo("0 --table a"), Undo("0"), Undo("0"), Expect("SELECT oid FROM pg_largeobject_metadata", "101 102"),
        ]),
        ("updates-first", &[
            USERS, TargetCommit("UPDATE t SET name = '' WHERE id = 1; ALTER TABLE t DROP iban"), Undo("0 --only update"), Undo("0"), Undo("0"), ORIGINAL_USERS,
        ]),
        ("deletes-first", &[
            USERS, TargetCommit("DELETE FROM t WHERE id = 1; ALTER TABLE t DROP iban"), TargetCommit(""), Undo("0 --only delete"),
            Refuse("0", "irreversible", "reverse that undo"), Undo("1.."), Undo("0"), ORIGINAL_USERS,
        ]),
        ("one-partition", &[
            PARTITIONS, TargetCommit("UPDATE t SET id = 10 + id % 10, n = 0"), Undo("0 --table low"), Undo("0"), Expect("TABLE t", "13|3 1|1 2|2"),
        ]),
        ("renamed-table", &[
            USERS, TargetCommit("DROP TABLE t"), Undo("0"), Commit("ALTER TABLE t RENAME TO done; CREATE TABLE t (LIKE done)"), Undo("0"), Expect("TABLE t", ""),
        ]),
        ("recreated-twice", &[
            USERS, KEYLESS, TargetCommit("DROP TABLE t"), Undo("0"), TargetCommit("DROP TABLE t"), Undo("1"), Undo("0"), ORIGINAL_USERS,
        ]),
    ]).await;
}

#[tokio::test]
async fn a_row_is_followed_through_its_restoration() {
    check_scenarios(&[
        (
            "restored-row",
            &[
                USERS,
                DROP_IBAN,
                TargetCommit("DELETE FROM t WHERE id = 1"),
                Undo("1"),
                Undo("0"),
                ORIGINAL_USERS,
            ],
        ),
        (
            "restored-table",
            &[
                USERS,
                KEYLESS,
                DROP_IBAN,
                TargetCommit("TRUNCATE t"),
                Undo("1"),
                Commit(REUSE_KEYS),
                Undo("0"),
                FOLLOWED_USERS,
            ],
        ),
        (
            "restored-update",
            &[
                USERS,
                TargetCommit("UPDATE t SET name = ''"),
                TargetCommit("DELETE FROM t"),
                Undo("1"),
                Undo("0 --merge-columns"),
                ORIGINAL_USERS,
            ],
        ),
        (
            "skipped-row",
            &[
                USERS,
                DROP_IBAN,
                TargetCommit("DELETE FROM t"),
                Commit("INSERT INTO t VALUES (2, 'new')"),
                Undo("1 --skip-conflicts"),
                Undo("0"),
                Expect("TABLE t", "1|ann|A 2|new|NULL 3|cy|C"),
            ],
        ),
        (
            "replaced-row",
            &[
                USERS,
                DROP_IBAN,
                TargetCommit(REUSE_KEYS),
                Undo("1"),
                Refuse("0", "irreversible", "cannot be followed"),
            ],
        ),
        (
            "recreated-table",
            &[
                USERS,
                DROP_IBAN,
                TargetCommit("DROP TABLE t"),
                Undo("1"),
                Refuse("0", "irreversible", "has replaced it"),
            ],
        ),
        (
            "three-undos",
            &[
                USERS,
                DROP_IBAN,
                TargetCommit("DELETE FROM t WHERE id = 1"),
                TargetCommit(""),
                Undo("1"),
                TargetCommit(""),
                Undo("2.."),
                Undo("3.."),
                Undo("0"),
                ORIGINAL_USERS,
            ],
        ),
    ])
    .await;
}

#[tokio::test]
async fn rows_return_to_their_own_database_and_unit() {
    const PRICES: Action = Commit(
        "CREATE TABLE t (id int, a int); ALTER TABLE t ADD b int DEFAULT 5; INSERT INTO t VALUES (1, 5), (2, 5)",
    );
    const DELETE: Action = TargetCommit("DELETE FROM t WHERE id = 1");
    check_scenarios(&[
        (
            "later-grant",
            &[
                PRICES,
                DELETE,
                Commit("ALTER TABLE t ALTER a TYPE int USING a * 100\nGRANT SELECT ON t TO PUBLIC"),
                Undo("0 --skip-conflicts"),
                Expect("TABLE t", "2|500|5"),
            ],
        ),
        (
            "missing-value",
            &[
                PRICES,
                DELETE,
                Commit("ALTER TABLE t ALTER b TYPE int USING b * 100"),
                Undo("0 --skip-conflicts"),
                Expect("TABLE t", "2|5|500"),
            ],
        ),
        (
            "no-conversion",
            &[
                PRICES,
                DELETE,
                Commit("VACUUM FULL t"),
                Undo("0"),
                Expect("TABLE t", "1|5|5 2|5|5"),
            ],
        ),
        (
            "same-commit",
            &[
                PRICES,
                TargetCommit(
                    "DELETE FROM t WHERE id = 1; ALTER TABLE t ALTER a TYPE numeric USING a * 100",
                ),
                Undo("0 --only delete --skip-conflicts"),
                Expect("TABLE t", "2|500|5"),
            ],
        ),
        (
            "exchanged-databases",
            &[
                Commit("CREATE DATABASE a\nCREATE DATABASE b"),
                UseDatabase("a"),
                USERS,
                DELETE,
                TargetCommit("DELETE FROM t"),
                UseDatabase("app"),
                Commit("ALTER DATABASE a RENAME TO c"),
                Undo("1 --database c"),
                Commit("ALTER DATABASE b RENAME TO a; ALTER DATABASE c RENAME TO b"),
                Undo("0 --database b"),
                UseDatabase("b"),
                ORIGINAL_USERS,
            ],
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_row_that_reuses_a_key_is_another_row() {
    const REPLACE: Action =
        TargetCommit("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 'new')");
    const DEFERRED_ORDERS: Action = Commit(
        "CREATE TABLE orders (id int, user_id int REFERENCES t INITIALLY DEFERRED); INSERT INTO orders VALUES (7, 1), (8, 2)",
    );
    const LATER_ORDER: Action = Commit("INSERT INTO orders VALUES (8, 1)");
    check_scenarios(&[
        ("merged-columns", &[
            USERS, TargetCommit("UPDATE t SET name = 'new'"), UndoDuring("0 --merge-columns --skip-conflicts",
            "UPDATE t SET iban = 'D' WHERE id = 1; DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (2, 'new')"),
            Expect("TABLE t", "1|ann|D 2|new|NULL 3|cy|C"),
        ]),
        ("later-child", &[USERS, ORDERS, REPLACE, LATER_ORDER, Undo("0 --skip-conflicts"), Expect(OWNERS, "8|new")]),
        ("older-child", &[USERS, DEFERRED_ORDERS, REPLACE, Commit("UPDATE orders SET id = id + 1"), Undo("0"), Expect(OWNERS, "8|ann 9|bob")]),
        ("redirected-child", &[USERS, DEFERRED_ORDERS, REPLACE, Commit("UPDATE orders SET user_id = 1"), Conflict("0")]),
        ("inserted-child", &[
            USERS, DEFERRED_ORDERS, REPLACE, TargetCommit("INSERT INTO orders VALUES (9, 1)"), Commit("UPDATE orders SET id = id + 1"), Conflict("0..1 --table t"),
        ]),
        ("restored-child", &[
            USERS, ORDERS, REPLACE, LATER_ORDER, TargetCommit("DELETE FROM orders"), Undo("0,1 --skip-conflicts"), Expect(OWNERS, "8|new"),
        ]),
        ("removed-parent", &[USERS, ORDERS, REPLACE, LATER_ORDER, TargetCommit("DELETE FROM t"), Undo("0,1 --skip-conflicts"), Expect(OWNERS, "7|ann")]),
        ("updated-parent", &[
            USERS, ORDERS, TargetCommit("UPDATE t SET name = ''"), LATER_ORDER, TargetCommit("DELETE FROM t"), Undo("0,1"), Expect(OWNERS, "7|ann 8|ann"),
        ]),
        ("returned-key", &[
            USERS, ORDERS, TargetCommit("UPDATE t SET id = 4 WHERE id = 2; INSERT INTO t VALUES (2, 'new')"),
            Commit("INSERT INTO orders VALUES (8, 2)"), Undo("0 --skip-conflicts"), Expect(OWNERS, "7|ann 8|new"),
        ]),
        ("skipped-child", &[
            USERS, ORDERS, REPLACE, TargetCommit("INSERT INTO orders VALUES (8, 1)"),
            Commit("CREATE TABLE items (id int REFERENCES orders); INSERT INTO items VALUES (8)"), Undo("0..1 --skip-conflicts"), Expect(OWNERS, "8|new"),
        ]),
        ("reloaded-child", &[
            USERS, ORDERS, TargetCommit("TRUNCATE t, orders; INSERT INTO t VALUES (1, 'new'); INSERT INTO orders VALUES (7, 1)"),
            Undo("0"), Expect(OWNERS, "7|ann"),
        ]),
        ("dropped-foreign-key", &[
            USERS, ORDERS, TargetCommit("ALTER TABLE orders DROP CONSTRAINT orders_user_id_fkey; TRUNCATE t, orders"),
            Commit("INSERT INTO t VALUES (1, 'new')"), Refuse("0", "conflict", "orders_user_id_fkey"),
        ]),
    ]).await;
}

#[tokio::test]
async fn a_restored_child_does_not_refer_to_a_later_row_with_the_key_of_its_parent() {
    const MORE_ORDERS: Action = Commit("INSERT INTO orders VALUES (8, 2), (9, 3)");
    const DELETE_ORDERS: Action = TargetCommit("DELETE FROM orders");
    const UPDATE_USERS: Action = Commit("UPDATE t SET name = upper(name)");
    check_scenarios(&[
        ("reused-keys", &[
            USERS, ORDERS, MORE_ORDERS, DELETE_ORDERS, Commit(REUSE_KEYS), UPDATE_USERS, Undo("0 --skip-conflicts"), Expect(OWNERS, "9|CY"),
            Commit("UPDATE t SET id = 1 WHERE id = 4; DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (2, 'bob', 'B')"),
            Undo("0"), Expect(OWNERS, "7|ANN 8|bob 9|CY"),
        ]),
        ("exchanged-keys", &[
            USERS, ORDERS, MORE_ORDERS, TargetCommit("UPDATE orders SET user_id = NULL"),
            UndoDuring("0 --skip-conflicts", "LOCK orders; UPDATE t SET id = id + 10 WHERE id < 3; UPDATE t SET id = 13 - id WHERE id > 3"),
            Expect(OWNERS, "9|cy"),
        ]),
        ("rewritten-parent", &[
            USERS, ORDERS, DELETE_ORDERS, UPDATE_USERS, Commit("ALTER TABLE t ALTER id TYPE int8\nALTER TABLE t RENAME id TO n; ALTER TABLE t RENAME TO u"),
            Undo("0"), Expect("TABLE orders", "7|1"),
        ]),
        ("restored-parent", &[
            USERS, ORDERS, MORE_ORDERS, TargetCommit("DELETE FROM t"), Commit("INSERT INTO t VALUES (2, 'new')"), Undo("0 --table t --skip-conflicts"),
            UPDATE_USERS, Undo("0 --table orders --skip-conflicts"), Expect(OWNERS, "7|ANN 9|CY"),
        ]),
        ("released-value", &[
            USERS, ORDERS, Commit("INSERT INTO orders VALUES (8, 2)"), DELETE_ORDERS,
            Commit("CREATE UNIQUE INDEX ON orders ((id / 10)); DELETE FROM t WHERE id = 2"), Undo("0 --skip-conflicts"), Expect(OWNERS, "7|ann"),
        ]),
        ("partitioned-parent", &[
            PARTITIONS, ORDERS, Commit("INSERT INTO orders VALUES (8, 2), (9, 13)"), DELETE_ORDERS,
            Commit("DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (2); UPDATE t SET n = 0"), Undo("0 --skip-conflicts"), Expect("TABLE orders", "7|1 9|13"),
        ]),
    ]).await;
}

#[tokio::test]
async fn values_survive_their_text_or_are_refused() {
    check_scenarios(&[
        ("xml", &[
            Commit(r#"CREATE TABLE t AS SELECT xml '<?xml version="1.0"?><a/>' AS document"#), TargetCommit("DELETE FROM t"), Undo("0"),
            Expect("SELECT document::text FROM t", r#"<?xml version="1.0"?><a/>"#),
        ]),
        ("tsquery", &[
            USERS, Commit("ALTER TABLE t ADD query tsquery DEFAULT 'a'::tsquery && ('b'::tsquery && 'c'); UPDATE t SET query = plainto_tsquery('the a1 b1') WHERE id = 1"),
            TargetCommit("UPDATE t SET name = ''; DELETE FROM t WHERE id = 1"), Undo("0"), Expect("SELECT name FROM t", "ann bob cy"),
            TargetCommit("DELETE FROM t"), Refuse("1", "irreversible", "column query"),
        ]),
        ("euc-jp", &[
            Commit("CREATE DATABASE a ENCODING EUC_JP LOCALE 'C' TEMPLATE template0"), UseDatabase("a"), USERS,
            TargetCommit("DELETE FROM t"), Undo("0 --database a"), ORIGINAL_USERS,
            Commit(r"UPDATE t SET name = convert_from('\x8ff3fd', 'EUC_JP')"), TargetCommit("DELETE FROM t"),
            Refuse("1 --database a", "irreversible", "column name"),
        ]),
        ("sql-ascii", &[
            Commit("CREATE DATABASE a ENCODING SQL_ASCII LOCALE 'C' TEMPLATE template0"), UseDatabase("a"), USERS,
            Commit(r"UPDATE t SET name = convert_from('\xe9', 'SQL_ASCII')"), TargetCommit("DELETE FROM t"),
            Refuse("0 --database a", "irreversible", "no text in UTF-8"),
        ]),
        ("row-type", &[
            USERS, Commit("CREATE TABLE versions AS SELECT ARRAY[t] AS rows FROM t"), DROP_IBAN, Refuse("0", "irreversible", "column rows"),
        ]),
        ("exchanged-labels", &[
            Commit("CREATE TYPE size AS ENUM ('a', 'b'); CREATE TABLE t AS SELECT size 'a'"), TargetCommit("DROP TABLE t"),
            Commit("ALTER TYPE size RENAME VALUE 'a' TO 'c'; ALTER TYPE size RENAME VALUE 'b' TO 'a'"), Refuse("0", "irreversible", "column size"),
        ]),
    ]).await;
}

#[tokio::test]
async fn definitions_return_whole_or_are_refused() {
    const INDEX: Action = Commit(
        "CREATE INDEX names ON t (lower(name)); COMMENT ON INDEX names IS 'x'; ALTER INDEX names ALTER 1 SET STATISTICS 5",
    );
    check_scenarios(&[
        ("renamed-grantee", &[
            USERS, Commit("CREATE ROLE staff; GRANT SELECT ON t TO staff"), TargetCommit("DROP TABLE t"),
            Commit("ALTER ROLE staff RENAME TO payroll; CREATE ROLE staff"), Refuse("0", "conflict", "another role"),
        ]),
        ("identity-kind", &[
            Commit("CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY)"), TargetCommit("ALTER TABLE t ALTER id SET GENERATED BY DEFAULT"),
            Refuse("0", "irreversible", "attidentity"),
        ]),
        ("index-options", &[
            USERS, INDEX, TargetCommit("DROP INDEX names; CREATE INDEX names ON t (lower(name))"), Undo("0"),
            Expect("SELECT obj_description(attrelid), attstattarget FROM pg_attribute WHERE attrelid = 'names'::regclass", "x|5"),
        ]),
        ("always-trigger", &[
            USERS, Commit("ALTER TABLE t ALTER iban SET NOT NULL, ALTER iban SET DEFAULT 'none'
                CREATE FUNCTION clear_name() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.name = NULL; RETURN NEW; END'
                CREATE TRIGGER clear BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION clear_name(); ALTER TABLE t ENABLE ALWAYS TRIGGER clear"),
            DROP_IBAN, Commit("INSERT INTO t VALUES (4, 'new')"), Undo("0"), Expect("SELECT * FROM t WHERE id = 4", "4|new|none"),
        ]),
        ("inherited-columns", &[
            USERS, Commit("ALTER TABLE t ADD CHECK (id > 0); CREATE TABLE child (name text) INHERITS (t); INSERT INTO child VALUES (5, 'e', 'E')"),
            TargetCommit("DROP TABLE child"), Undo("0"),
            Commit("ALTER TABLE t DROP name, DROP iban, DROP CONSTRAINT t_id_check; UPDATE child SET id = 0"), Expect("TABLE child", "0|e"),
        ]),
    ]).await;
}

#[tokio::test]
async fn later_definitions_are_no_conflict() {
    check_scenarios(&[
        ("unqualified-function", &[
            USERS, Commit("CREATE FUNCTION get_minimum() RETURNS int RETURN 0
                CREATE FUNCTION is_valid(int) RETURNS bool LANGUAGE sql AS 'SELECT $1 > get_minimum()'; ALTER TABLE t ADD CHECK (is_valid(id))"),
            TargetCommit("DROP TABLE t"), Undo("0"), ORIGINAL_USERS,
        ]),
        ("orphan", &[
            USERS, Commit("CREATE TABLE posts AS SELECT 9 AS id; ALTER TABLE posts ADD FOREIGN KEY (id) REFERENCES t NOT VALID"),
            TargetCommit("DROP TABLE posts"), Undo("0"), Expect("TABLE posts", "9"),
        ]),
        ("referenced-partition", &[
            PARTITIONS, ORDERS, TargetCommit("DELETE FROM orders; ALTER TABLE t DETACH PARTITION low; DROP TABLE low"), Undo("0"), Expect("TABLE orders", "7|1"),
        ]),
        ("extended-parent", &[
            PARTITIONS, TargetCommit("DROP TABLE low"), Commit("ALTER TABLE t ADD days int NOT NULL DEFAULT 30 CHECK (days > 0)\nALTER TABLE t ALTER days SET DEFAULT 7"),
            Undo("0"), Commit("INSERT INTO low VALUES (3)"), Expect("SELECT id, days FROM low", "1|30 2|30 3|7"),
        ]),
        ("later-partition", &[
            PARTITIONS, Commit("ALTER TABLE t ALTER n SET NOT NULL, ALTER n SET DEFAULT 5"), TargetCommit("ALTER TABLE t DROP n"),
            Commit("CREATE TABLE rest PARTITION OF t DEFAULT; INSERT INTO t VALUES (21)"), Undo("0"), Expect("SELECT n FROM t", "1 2 3 5"),
        ]),
        ("identity-column", &[
            USERS, Commit("ALTER TABLE t ADD number int GENERATED ALWAYS AS IDENTITY UNIQUE"), TargetCommit("ALTER TABLE t DROP number"),
            Commit("INSERT INTO t VALUES (4), (5)"), Undo("0"), Expect("SELECT id, least(number, 4) FROM t", "1|1 2|2 3|3 4|4 5|4"),
        ]),
        ("backfill", &[
            USERS, TargetCommit("ALTER TABLE t ADD login text; CREATE TABLE logins (name text); UPDATE t SET iban = '' WHERE id = 1"),
            Commit("CREATE TABLE other ()"), TargetCommit("UPDATE t SET login = name, name = NULL; INSERT INTO logins VALUES ('a')"),
            Undo("0,1"), ORIGINAL_USERS,
        ]),
        ("write-before-backfill", &[
            USERS, TargetCommit("ALTER TABLE t ADD login text; UPDATE t SET iban = '' WHERE id = 1"),
            Commit("UPDATE t SET login = 'own' WHERE id = 2"), TargetCommit("UPDATE t SET login = name WHERE id = 3"),
            Refuse("0,1", "conflict", "written column login"),
        ]),
    ]).await;
}

#[tokio::test]
async fn a_sequence_repeats_no_value() {
    const FILL: &str = "INSERT INTO t SELECT FROM generate_series(1, 200)";
    const SERIAL: Action = Commit("CREATE TABLE t (id serial PRIMARY KEY)");
    const IS_ADVANCED: Action = Expect("SELECT nextval('t_id_seq') BETWEEN 201 AND 300", "t");
    check_scenarios(&[
        (
            "used-in-period",
            &[
                SERIAL,
                TargetCommit("INSERT INTO t DEFAULT VALUES"),
                TargetCommit(FILL),
                TargetCommit("DROP TABLE t"),
                Undo("0..2"),
                IS_ADVANCED,
            ],
        ),
        (
            "setval",
            &[
                SERIAL,
                Commit(FILL),
                TargetCommit("DELETE FROM t; SELECT setval('t_id_seq', 1, false)"),
                Undo("0"),
                IS_ADVANCED,
            ],
        ),
        (
            "earlier-restart",
            &[
                SERIAL,
                Commit(FILL),
                Commit("ALTER SEQUENCE t_id_seq RESTART; SELECT nextval('t_id_seq')"),
                TargetCommit("DELETE FROM t"),
                Undo("0"),
                IS_ADVANCED,
            ],
        ),
        (
            "distant-restart",
            &[
                SERIAL,
                Commit("SELECT setval('t_id_seq', 5000); INSERT INTO t DEFAULT VALUES"),
                Commit("ALTER SEQUENCE t_id_seq RESTART; SELECT nextval('t_id_seq')"),
                TargetCommit("DELETE FROM t"),
                Undo("0"),
                Expect("SELECT nextval('t_id_seq')", "5002"),
            ],
        ),
        (
            "distant-value",
            &[
                SERIAL,
                Commit(FILL),
                Commit("INSERT INTO t VALUES (1000000)"),
                TargetCommit("DELETE FROM t"),
                Undo("0"),
                IS_ADVANCED,
            ],
        ),
    ])
    .await;
}

#[tokio::test]
async fn cascades_are_reversed_without_the_other_commits_of_the_period() {
    const CASCADE: Action = Undo("0 --table t --only delete --cascade");
    const POSTS: Action = Commit(
        "CREATE TABLE posts (id int PRIMARY KEY, author int REFERENCES t ON DELETE SET NULL, n int); INSERT INTO posts VALUES (1, 1, 0), (2, 2, 0), (3, 3, 0)",
    );
    check_scenarios(&[
        ("two-levels", &[
            USERS, ORDERS, POSTS,
            Commit("CREATE TABLE items (id int REFERENCES orders ON DELETE CASCADE); INSERT INTO orders VALUES (8, 3); INSERT INTO items VALUES (7), (8)"),
            TargetCommit("DELETE FROM t WHERE id = 1\nDELETE FROM orders; UPDATE posts SET n = 1 WHERE id = 3; INSERT INTO t VALUES (4)\nDELETE FROM t WHERE id = 2"),
            CASCADE, CASCADE, Expect("SELECT id FROM t", "1 2 3 4"), Expect("TABLE orders; TABLE items", "7 7|1"), Expect("TABLE posts", "1|1|0 2|2|0 3|3|1"),
            Undo("0"), ORIGINAL_USERS, Expect("TABLE items", "7 8"), Expect("TABLE posts", "1|1|0 2|2|0 3|3|0"),
        ]),
        ("written-in-period", &[
            USERS, POSTS, TargetCommit("DELETE FROM t WHERE id = 1\nUPDATE posts SET n = 1 WHERE id < 3; INSERT INTO posts VALUES (4, 3, 0)\nDELETE FROM t"),
            Undo("0 --table t --only delete --cascade --skip-conflicts"), ORIGINAL_USERS, Expect("TABLE posts", "1|NULL|1 2|NULL|1 3|3|0 4|NULL|0"),
        ]),
        ("several-steps", &[
            USERS, POSTS, Commit("CREATE TABLE items (id int REFERENCES t ON DELETE CASCADE, n int); INSERT INTO items VALUES (1, 0)"),
            TargetCommit("UPDATE items SET n = 1; UPDATE posts SET n = 1"), Commit("INSERT INTO t VALUES (4)"), TargetCommit("DELETE FROM t WHERE id = 1"),
            Undo("0,1 --table t --only delete --cascade"), Expect("TABLE posts", "1|1|1 2|2|1 3|3|1"), Undo("0,1 --table items"), Expect("TABLE items", "1|0"),
        ]),
        ("own-table", &[
            PARTITIONS, Commit("UPDATE t SET n = 1; ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES t ON DELETE SET NULL"),
            TargetCommit("DELETE FROM t WHERE id = 1\nINSERT INTO t VALUES (4)"), CASCADE, Expect("TABLE t", "13|1 1|1 2|1 4|NULL"),
        ]),
        ("rewritten-child", &[
            USERS, ORDERS, TargetCommit("DELETE FROM t\nVACUUM FULL orders"),
            Refuse("0 --table t --only delete --cascade", "irreversible", "the cascades to public.orders"), Refuse("0 --cascade", "invalid_value", "needs --table"),
        ]),
    ]).await;
}

#[tokio::test]
async fn only_a_copy_continues_a_row_in_a_new_file() {
    const INSERT: Action = TargetCommit("INSERT INTO t VALUES (4)");
    const SKIP: Action = Undo("0 --skip-conflicts");
    const IS_KEPT: Action = Expect("SELECT id, price FROM t", "4|30");
    const REFUSE: Action = Refuse("0", "irreversible", "cannot be followed");
    check_scenarios(&[
        ("reload", &[USERS, INSERT, Commit("ALTER TABLE t ADD price int; TRUNCATE t; INSERT INTO t (id, price) VALUES (4, 30)"), SKIP, IS_KEPT]),
        ("rewrite-first", &[USERS, INSERT, Commit("ALTER TABLE t ADD price serial; TRUNCATE t; INSERT INTO t (id, price) VALUES (4, 30)"), SKIP, IS_KEPT]),
        ("reload-first", &[USERS, INSERT, Commit("TRUNCATE t; INSERT INTO t VALUES (4); ALTER TABLE t ADD price int DEFAULT 30 + 0 * random()"), SKIP, IS_KEPT]),
        ("reused-key", &[
            USERS, DROP_IBAN, Commit("ALTER TABLE t ALTER name SET NOT NULL; TRUNCATE t; INSERT INTO t VALUES (1, 'new')"), Undo("0"), Expect("TABLE t", "1|new|NULL"),
        ]),
        ("reinsertion", &[USERS, DROP_IBAN, Commit("CREATE TEMP TABLE kept AS TABLE t; TRUNCATE t; INSERT INTO t TABLE kept"), REFUSE]),
        ("permuted-keys", &[USERS, TargetCommit("ALTER TABLE t DROP name, DROP iban"), Commit("ALTER TABLE t ALTER id TYPE int8 USING id % 3 + 1"), REFUSE]),
        ("two-rewrites", &[
            USERS, Commit("INSERT INTO t SELECT n, repeat(md5(n::text), n % 50), n FROM generate_series(4, 3000) n
                UPDATE t SET name = (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 500) n) WHERE id % 1000 = 0"), DROP_IBAN,
            Commit("BEGIN; ALTER TABLE t ALTER id TYPE int8; SAVEPOINT s; ALTER TABLE t ADD number serial; INSERT INTO t VALUES (0); COMMIT"),
            Undo("0"), Expect("SELECT count(*) FROM t WHERE iban = id::text", "2997"),
        ]),
        ("renamed-column", &[
            USERS, TargetCommit("DELETE FROM t WHERE id = 1"), Commit("BEGIN; SAVEPOINT s; ALTER TABLE t RENAME name TO title; RELEASE s; ALTER TABLE t ADD number serial; COMMIT"),
            Undo("0"), Expect("SELECT title FROM t", "ann bob cy"),
        ]),
    ]).await;
}

#[tokio::test]
async fn a_restored_child_table_has_the_columns_of_its_parent() {
    const DROP_LOW: Action = TargetCommit("DROP TABLE low");
    const REFUSE: Action = Refuse("0", "conflict", "replaced or altered column n");
    check_scenarios(&[
        ("reused-name", &[PARTITIONS, DROP_LOW, Commit("ALTER TABLE t RENAME n TO amount; ALTER TABLE t ADD n int"), REFUSE]),
        ("converted", &[PARTITIONS, TargetCommit("ALTER TABLE t DETACH PARTITION high"), Commit("ALTER TABLE t ALTER n TYPE int USING n * 100"), REFUSE]),
        ("not-converted", &[PARTITIONS, DROP_LOW, Commit("ALTER TABLE t ALTER n SET DEFAULT 5\nVACUUM FULL t"), Undo("0"), Expect("TABLE low", "1|1 2|2")]),
        ("truncated", &[PARTITIONS, DROP_LOW, Commit("ALTER TABLE t ALTER n SET DEFAULT 5; TRUNCATE high"), Undo("0"), Expect("TABLE t", "1|1 2|2")]),
        ("truncated-converted", &[PARTITIONS, DROP_LOW, Commit("TRUNCATE high; ALTER TABLE t ALTER n TYPE int USING n * 100; TRUNCATE high"), REFUSE]),
        ("not-null", &[PARTITIONS, DROP_LOW, Commit("ALTER TABLE t ALTER n SET NOT NULL"), Undo("0"), Expect("TABLE t", "13|3 1|1 2|2")]),
        ("recreated", &[PARTITIONS, DROP_LOW, TargetCommit("ALTER TABLE t DROP n"), Undo("1"), Undo("0"), Expect("TABLE t", "13|3 1|1 2|2")]),
        ("domain", &[
            Commit("CREATE DOMAIN label AS text; CREATE TABLE t AS SELECT 1 AS id, label 'a'; CREATE TABLE child (label label) INHERITS (t)"),
            TargetCommit("ALTER TABLE t DROP label"), Undo("0"), Expect("TABLE t", "1|a"),
        ]),
        ("other-owner", &[
            USERS, Commit("CREATE ROLE other; GRANT other TO owner; GRANT CREATE ON SCHEMA public TO other
                CREATE TABLE child (name text) INHERITS (t); ALTER TABLE child OWNER TO other"),
            TargetCommit("DROP TABLE child"), Commit("REVOKE other FROM owner"), Undo("0"),
            Commit("LOCK t; SELECT information_schema.bunting_mark_inherited('child', '{name}', '{}')"),
            Expect("SELECT attname FROM pg_attribute WHERE attrelid = 'child'::regclass AND attnum > 0 AND attislocal", "name"),
        ]),
    ]).await;
}

#[tokio::test]
async fn a_row_that_a_rewriting_commit_wrote_is_not_identified_by_its_values() {
    const REFUSE: Action = Refuse("0", "irreversible", "cannot be followed");
    check_scenarios(&[
        ("other-values", &[USERS, DROP_IBAN, Commit("DELETE FROM t; INSERT INTO t SELECT generate_series(1, 3); ALTER TABLE t ALTER name TYPE char(9)"), REFUSE]),
        ("equal-values", &[USERS, DROP_IBAN, Commit("DELETE FROM t WHERE id = 3; INSERT INTO t VALUES (3, 'cy'); ALTER TABLE t ADD number serial"), REFUSE]),
        ("after-rewrite", &[USERS, DROP_IBAN, Commit("ALTER TABLE t ADD number serial; DELETE FROM t WHERE id = 3; INSERT INTO t VALUES (3, 'cy')"), REFUSE]),
        ("between-rewrites", &[
            USERS, DROP_IBAN, Commit("ALTER TABLE t ADD a serial; DELETE FROM t WHERE id = 3; INSERT INTO t VALUES (3, 'cy'); ALTER TABLE t ADD b serial"), REFUSE,
        ]),
        ("clustered", &[USERS, DROP_IBAN, Commit("DELETE FROM t WHERE id = 3; INSERT INTO t VALUES (3, 'cy'); CLUSTER t USING t_pkey"), REFUSE]),
        ("exchanged-keys", &[USERS, DROP_IBAN, Commit("UPDATE t SET id = -id; UPDATE t SET id = id + 4; ALTER TABLE t ALTER name TYPE char(9)"), REFUSE]),
        ("updated", &[
            USERS, DROP_IBAN, Commit("INSERT INTO t VALUES (4); UPDATE t SET name = 'a' WHERE id = 1; ALTER TABLE t ALTER id TYPE int8; UPDATE t SET name = upper(name)"),
            Undo("0"), Expect("TABLE t", "1|A|A 2|BOB|B 3|CY|C 4|NULL|NULL"),
        ]),
        ("merged", &[
            USERS, TargetCommit("UPDATE t SET name = ''"), Commit("ALTER TABLE t ADD number serial; UPDATE t SET iban = id"),
            Undo("0 --merge-columns"), Expect("SELECT name, iban FROM t", "ann|1 bob|2 cy|3"),
        ]),
    ]).await;
}

#[tokio::test]
async fn a_parent_is_never_identified_by_its_key_alone() {
    const REPLACE_USER: &str = "DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 'new')";
    const DELETE_ORDERS: Action = TargetCommit("DELETE FROM orders");
    const UPDATE_USERS: Action = Commit("UPDATE t SET name = upper(name)");
    const CASCADE: Action = Undo("0 --table t --only delete --cascade --skip-conflicts");
    const DROP_REFERENCE: Action = TargetCommit("ALTER TABLE orders DROP user_id");
    check_scenarios(&[
        ("cascade", &[
            USERS, ORDERS, TargetCommit("DELETE FROM t WHERE id = 2\nDELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 'ann', 'A'); INSERT INTO orders VALUES (8, 1)"),
            CASCADE, CASCADE, ORIGINAL_USERS, Expect(OWNERS, "8|ann"),
        ]),
        ("replaced-in-step", &[
            USERS, ORDERS, TargetCommit(REPLACE_USER), Conflict("0 --table orders"), Conflict("0 --only delete"),
            Undo("0 --table t"), UPDATE_USERS, Undo("0"), Expect(OWNERS, "7|ANN"),
        ]),
        ("reinserted-in-step", &[USERS, ORDERS, TargetCommit("DELETE FROM t; INSERT INTO t VALUES (1, 'ann', 'A')"), UPDATE_USERS, Undo("0"), Expect(OWNERS, "7|ANN")]),
        ("dropped-table", &[USERS, ORDERS, TargetCommit("DROP TABLE orders"), Commit(REPLACE_USER), Conflict("0")]),
        ("dropped-column", &[USERS, ORDERS, DROP_REFERENCE, RefuseScript("0", REPLACE_USER, "key of its parent"), Refuse("0", "conflict", "key of its parent")]),
        ("updated-parent", &[USERS, ORDERS, DROP_REFERENCE, UPDATE_USERS, Undo("0"), Expect(OWNERS, "7|ANN")]),
        ("script", &[USERS, ORDERS, DELETE_ORDERS, RefuseScript("0", REPLACE_USER, "another row has the key")]),
        ("script-updated-parent", &[USERS, ORDERS, DELETE_ORDERS, RefuseScript("0", "UPDATE t SET name = ''", "another row has the key")]),
        ("recreated-parent", &[
            USERS, ORDERS, Commit("INSERT INTO orders VALUES (8, 2)"), DELETE_ORDERS, Commit("DROP TABLE t CASCADE"), USERS, Commit(REPLACE_USER),
            Commit("ALTER TABLE orders ADD FOREIGN KEY (user_id) REFERENCES t"), Undo("0 --skip-conflicts"), Expect(OWNERS, "8|bob"),
        ]),
        ("regclass", &[
            Commit("CREATE TABLE t (id regclass PRIMARY KEY, name text); CREATE TABLE orders (id int, user_id regclass REFERENCES t); CREATE TABLE a ()
                INSERT INTO t VALUES ('a', 'ann'), (1, 'bob'); INSERT INTO orders VALUES (7, 'a'), (8, 1)"),
            DELETE_ORDERS, Commit(REPLACE_USER), UPDATE_USERS, Commit("ALTER TABLE a RENAME TO b"), Undo("0 --skip-conflicts"), Expect(OWNERS, "7|ANN"),
        ]),
    ]).await;
}

#[tokio::test]
async fn rows_with_more_than_800_columns_return_whole() {
    const WIDEN: Action = Commit(
        r#"DO $$ BEGIN EXECUTE (SELECT 'ALTER TABLE t ' || string_agg(format('ADD c%s int DEFAULT %s', n, n), ', ') FROM generate_series(1, 820) n); END $$
           ALTER TABLE t ADD body oid; UPDATE t SET name = (ARRAY[E' "a\\,(\t\n)', '', NULL])[id], body = lo_create(0); CREATE TABLE original AS SELECT to_jsonb(t) FROM t"#,
    );
    const IS_ORIGINAL: Action = Expect(
        "SELECT count(*), count(o) FROM t LEFT JOIN original o ON o.to_jsonb = to_jsonb(t)",
        "3|3",
    );
    const REPLACE: Action = TargetCommit(
        "DELETE FROM t WHERE id < 3 RETURNING lo_unlink(body); INSERT INTO t VALUES (2); UPDATE t SET c820 = 0",
    );
    check_scenarios(&[
        (
            "two-steps",
            &[
                USERS,
                WIDEN,
                ORDERS,
                REPLACE,
                Commit("CREATE TABLE other ()"),
                TargetCommit("UPDATE t SET c1 = 0"),
                Undo("0,1 --merge-columns"),
                IS_ORIGINAL,
            ],
        ),
        (
            "keyless",
            &[USERS, KEYLESS, WIDEN, REPLACE, Undo("0"), IS_ORIGINAL],
        ),
        (
            "conflict",
            &[
                USERS,
                WIDEN,
                REPLACE,
                Commit("UPDATE t SET c1 = 0"),
                Conflict("0"),
            ],
        ),
        (
            "dropped-column",
            &[
                USERS,
                WIDEN,
                DROP_IBAN,
                Commit("UPDATE t SET c1 = 1"),
                Undo("0"),
                IS_ORIGINAL,
            ],
        ),
    ])
    .await;
}
