//! In a column that was added since, a restored row gets the value of the older rows that no statement wrote.

use crate::exactness::{KEYLESS, PARTITIONS, USERS};
use crate::scenario::{Action, Action::*, check_scenarios};

const DELETE: Action = TargetCommit("DELETE FROM t WHERE id = 1");
const DELETE_ALL: Action = TargetCommit("DELETE FROM t");
const KEEP_ONE_ROW: Action = TargetCommit("DELETE FROM t WHERE id < 3");
const ADD_COLUMN: Action =
    Commit("ALTER TABLE t ADD added int DEFAULT 30; ALTER TABLE t ALTER added SET DEFAULT 7");
const WIDEN: Action = Commit("ALTER TABLE t ALTER added TYPE bigint");
const UNDO: Action = Undo("0");
const QUERY: &str = "SELECT added FROM t WHERE id = 1";
const HAS_ONE_VALUE: Action = Expect("SELECT count(DISTINCT added), count(added) FROM t", "1|3");

#[tokio::test]
async fn a_restored_row_gets_no_default_that_was_set_later() {
    const LATER_DEFAULT: Action =
        Commit("ALTER TABLE t ADD added int\nALTER TABLE t ALTER added SET DEFAULT 7");
    check_scenarios(&[
        (
            "later-default",
            &[
                USERS,
                DELETE,
                LATER_DEFAULT,
                UNDO,
                Expect("SELECT DISTINCT added FROM t", "NULL"),
            ],
        ),
        (
            "vacuum",
            &[
                USERS,
                DELETE,
                LATER_DEFAULT,
                Commit("VACUUM FULL t"),
                WIDEN,
                UNDO,
                Expect(QUERY, "NULL"),
            ],
        ),
        (
            "truncated",
            &[
                USERS,
                TargetCommit("TRUNCATE t"),
                LATER_DEFAULT,
                UNDO,
                Expect(QUERY, "NULL"),
            ],
        ),
        (
            "required",
            &[
                USERS,
                DELETE,
                LATER_DEFAULT,
                Commit("UPDATE t SET added = 7; ALTER TABLE t ALTER added SET NOT NULL"),
                UNDO,
                Expect(QUERY, "7"),
            ],
        ),
        (
            "checked",
            &[
                USERS,
                DELETE,
                LATER_DEFAULT,
                Commit("UPDATE t SET added = 7; ALTER TABLE t ADD CHECK (added IS NOT NULL)"),
                UNDO,
                Expect(QUERY, "7"),
            ],
        ),
        (
            "recreated-partition",
            &[
                PARTITIONS,
                TargetCommit("DROP TABLE low"),
                LATER_DEFAULT,
                UNDO,
                Expect(QUERY, "NULL"),
            ],
        ),
        (
            "rewritten-sibling",
            &[
                PARTITIONS,
                TargetCommit("DROP TABLE low"),
                ADD_COLUMN,
                Commit("VACUUM FULL t"),
                UNDO,
                Expect(QUERY, "30"),
            ],
        ),
        (
            "recreated-table",
            &[
                USERS,
                DELETE,
                ADD_COLUMN,
                Commit("CREATE TABLE u AS SELECT"),
                TargetCommit("DELETE FROM u; DROP TABLE t"),
                Undo("0,1"),
                Expect(QUERY, "30"),
            ],
        ),
        (
            "recreated-column",
            &[
                USERS,
                DELETE,
                Commit("ALTER TABLE t ADD added int DEFAULT 30"),
                TargetCommit("ALTER TABLE t DROP added"),
                Undo("1"),
                UNDO,
                HAS_ONE_VALUE,
            ],
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_restored_row_gets_the_value_of_a_column_that_was_added_in_a_rewrite() {
    const ADD_TIME: Action =
        Commit("ALTER TABLE t ADD added timestamptz DEFAULT now(), ADD number serial");
    const ADD_TEXT: Action = Commit(
        "ALTER TABLE t ADD added text DEFAULT 'a (b)', ADD number serial\nALTER TABLE t ALTER added SET DEFAULT 'c'",
    );
    check_scenarios(&[
        ("stable", &[USERS, DELETE, ADD_TIME, UNDO, HAS_ONE_VALUE, Expect("SELECT number FROM t", "1 2 3")]),
        ("one-row", &[USERS, KEYLESS, KEEP_ONE_ROW, ADD_TIME, UNDO, HAS_ONE_VALUE, Expect("SELECT number FROM t", "1 2 3")]),
        ("parenthesis", &[USERS, DELETE, ADD_TEXT, UNDO, HAS_ONE_VALUE]),
        ("empty", &[USERS, DELETE_ALL, ADD_TEXT, UNDO, Expect(QUERY, "a (b)")]),
        ("later-default", &[
            USERS, DELETE, Commit("ALTER TABLE t ADD added float, ADD number serial; ALTER TABLE t ALTER added SET DEFAULT random()"), UNDO, Expect(QUERY, "NULL"),
        ]),
        ("replaced-default", &[
            USERS, DELETE,
            Commit("ALTER TABLE t ADD added int DEFAULT 30, ADD number serial; ALTER TABLE t ALTER added SET DEFAULT 7; UPDATE t SET name = '' WHERE id = 3"),
            UNDO, HAS_ONE_VALUE,
        ]),
        ("overwritten", &[
            USERS, DELETE,
            Commit("ALTER TABLE t ADD added int DEFAULT 30, ADD number serial; ALTER TABLE t ALTER added SET DEFAULT 7; UPDATE t SET added = 1"), Conflict("0"),
        ]),
        ("dropped-volatile-default", &[
            USERS, KEEP_ONE_ROW, Commit("ALTER TABLE t ADD added float DEFAULT random(); ALTER TABLE t ALTER added DROP DEFAULT"), Conflict("0"),
        ]),
        ("converted", &[USERS, DELETE, Commit("ALTER TABLE t ADD added bool DEFAULT false; ALTER TABLE t ALTER added TYPE bool USING id > 1"), Conflict("0")]),
        ("added-in-savepoint", &[
            USERS, DELETE, Commit("BEGIN; SAVEPOINT s; ALTER TABLE t ADD added int DEFAULT 0; RELEASE s; ALTER TABLE t ALTER added TYPE int USING id / 2; COMMIT"), Conflict("0"),
        ]),
        ("converted-after-savepoint", &[
            USERS, DELETE, Commit("BEGIN; SAVEPOINT s; ALTER TABLE t ADD added float DEFAULT random(); RELEASE s; ALTER TABLE t ALTER added TYPE int USING id / 2; COMMIT"), Conflict("0"),
        ]),
        ("widened", &[USERS, DELETE, Commit("ALTER TABLE t ADD added int DEFAULT 30; ALTER TABLE t ALTER added TYPE bigint; UPDATE t SET added = 1 WHERE id = 3"), UNDO, Expect(QUERY, "30")]),
        ("required", &[
            USERS, DELETE,
            Commit("ALTER TABLE t ADD added int DEFAULT 30; ALTER TABLE t ALTER added SET NOT NULL; ALTER TABLE t ALTER added DROP DEFAULT, ADD number serial"), UNDO, HAS_ONE_VALUE,
        ]),
        ("two-rewrites", &[
            USERS, DELETE,
            Commit("ALTER TABLE t ADD added int NOT NULL DEFAULT 30, ADD a serial; ALTER TABLE t ALTER added DROP DEFAULT; ALTER TABLE t ADD b serial"), UNDO, HAS_ONE_VALUE,
        ]),
        ("in-period", &[
            USERS, TargetCommit("DELETE FROM t\nALTER TABLE t ADD added int DEFAULT 30\nVACUUM FULL t\nALTER TABLE t ALTER added SET DEFAULT 7"),
            Undo("0 --only delete"), Expect(QUERY, "30"),
        ]),
    ]).await;
}

#[tokio::test]
async fn a_restored_row_gets_the_converted_value_of_an_added_column() {
    const BACKFILL: Action = Commit("UPDATE t SET added = 9");
    check_scenarios(&[
        ("widened", &[USERS, DELETE, ADD_COLUMN, Commit("INSERT INTO t VALUES (4)"), WIDEN, UNDO, Expect(QUERY, "30")]),
        ("empty", &[USERS, DELETE_ALL, ADD_COLUMN, WIDEN, Conflict("0")]),
        ("cast", &[USERS, DELETE, ADD_COLUMN, BACKFILL, Commit("ALTER TABLE t ALTER added TYPE numeric(4, 1)"), UNDO, Expect(QUERY, "30.0")]),
        ("cast-and-insert", &[USERS, DELETE, ADD_COLUMN, Commit("ALTER TABLE t ALTER added TYPE numeric(4, 1); INSERT INTO t VALUES (5)"), UNDO, Expect(QUERY, "30.0")]),
        ("only-inserts", &[USERS, DELETE_ALL, ADD_COLUMN, Commit("ALTER TABLE t ALTER added TYPE int USING added * 2; INSERT INTO t VALUES (5)"), Conflict("0")]),
        ("two-casts", &[USERS, KEYLESS, DELETE, ADD_COLUMN, Commit("ALTER TABLE t ADD b int DEFAULT 4\nALTER TABLE t ALTER added TYPE numeric(4, 1), ALTER b TYPE numeric(9, 2)"), UNDO, Expect("SELECT DISTINCT added, b FROM t", "30.0|4.00")]),
        ("no-equal-row", &[USERS, DELETE, ADD_COLUMN, BACKFILL, Commit("ALTER TABLE t ALTER added TYPE int USING added * 2"), Conflict("0")]),
        ("other-column", &[USERS, DELETE, ADD_COLUMN, Commit("ALTER TABLE t ALTER added TYPE int USING added * id"), Conflict("0")]),
        ("one-row", &[USERS, KEEP_ONE_ROW, ADD_COLUMN, Commit("ALTER TABLE t ALTER added TYPE int USING id"), Conflict("0")]),
        ("exchanged", &[
            USERS, KEYLESS, DELETE, ADD_COLUMN, Commit("INSERT INTO t VALUES (4), (5)\nALTER TABLE t ALTER added TYPE int USING 37 - added"), Conflict("0"),
        ]),
        ("enum", &[
            USERS, KEEP_ONE_ROW, Commit("ALTER TABLE t ADD added text DEFAULT 'a'; ALTER TABLE t ALTER added DROP DEFAULT"),
            Commit("CREATE TYPE size AS ENUM ('a'); ALTER TABLE t ALTER added TYPE size USING added::size"), UNDO, HAS_ONE_VALUE,
        ]),
        ("renamed-reference", &[
            USERS, DELETE, Commit("CREATE TABLE a (); ALTER TABLE t ADD added regclass DEFAULT 'a'\nVACUUM FULL t\nALTER TABLE a RENAME TO b; CREATE TABLE a ()"),
            UNDO, HAS_ONE_VALUE,
        ]),
    ]).await;
}

#[tokio::test]
async fn a_restored_row_gets_no_guess_where_no_copy_shows_its_value() {
    const EMPTY_PARTITION: Action = TargetCommit("DELETE FROM low");
    const SECOND_ROW: Action = Commit("INSERT INTO t VALUES (14)");
    const REQUIRE_VALUE: Action = Commit(
        "ALTER TABLE t ADD added int, ALTER added SET DEFAULT 7; UPDATE t SET added = 7; ALTER TABLE t ADD CHECK (added IS NOT NULL AND added > 0)",
    );
    check_scenarios(&[
        ("converted-sibling", &[PARTITIONS, SECOND_ROW, EMPTY_PARTITION, ADD_COLUMN, Commit("ALTER TABLE t ALTER added TYPE bigint USING added * 100"), Conflict("0")]),
        ("added-in-sibling", &[
            PARTITIONS, SECOND_ROW, EMPTY_PARTITION, Commit("ALTER TABLE t ADD added int DEFAULT 30, ADD number serial; ALTER TABLE t ALTER added DROP DEFAULT"), UNDO, Expect(QUERY, "30"),
        ]),
        ("other-default", &[USERS, DELETE_ALL, Commit("ALTER TABLE t ADD added int DEFAULT 30\nALTER TABLE t ALTER added TYPE bigint, ALTER added SET DEFAULT 7"), Conflict("0")]),
        ("same-default", &[USERS, DELETE_ALL, Commit("ALTER TABLE t ADD added int DEFAULT 30"), WIDEN, Conflict("0")]),
        ("converted-empty", &[USERS, DELETE_ALL, Commit("ALTER TABLE t ADD added int DEFAULT 30\nALTER TABLE t ALTER added TYPE bigint USING added * 100"), Conflict("0")]),
        ("replaced-in-empty", &[USERS, DELETE_ALL, Commit("ALTER TABLE t ADD added int DEFAULT 30, ADD number serial; ALTER TABLE t ALTER added SET DEFAULT 7"), Conflict("0")]),
        ("backfilled-null", &[USERS, DELETE, Commit("ALTER TABLE t ADD added int DEFAULT 30, ADD number serial; UPDATE t SET added = nullif(id, 2)"), UNDO, Expect(QUERY, "30")]),
        ("later-default", &[
            USERS, DELETE, Commit("ALTER TABLE t ADD added int; UPDATE t SET added = 9; ALTER TABLE t ALTER added SET DEFAULT 7, ADD number serial"), UNDO, Expect(QUERY, "NULL"),
        ]),
        ("compound-check", &[USERS, DELETE, REQUIRE_VALUE, UNDO, Expect(QUERY, "7")]),
        ("dropped-default", &[
            PARTITIONS, TargetCommit("DROP TABLE low"), Commit("ALTER TABLE t ADD added int DEFAULT 30 NOT NULL; ALTER TABLE t ALTER added DROP DEFAULT"), UNDO, Expect(QUERY, "30"),
        ]),
        ("detached", &[
            PARTITIONS, TargetCommit("ALTER TABLE t DETACH PARTITION low"), Commit("ALTER TABLE t ADD other int, ALTER other SET DEFAULT 7"), ADD_COLUMN, Commit("VACUUM FULL t"),
            UNDO, Expect("SELECT other, added FROM low WHERE id = 1", "NULL|30"),
        ]),
        ("detached-converted", &[
            PARTITIONS, TargetCommit("ALTER TABLE t DETACH PARTITION low"), ADD_COLUMN, Commit("ALTER TABLE t ALTER added TYPE bigint USING added * 100"), Refuse("0", "irreversible", "no row shows"),
        ]),
        ("checked-partition", &[PARTITIONS, TargetCommit("DROP TABLE low"), REQUIRE_VALUE, UNDO, Expect(QUERY, "7")]),
    ]).await;
}

#[tokio::test]
async fn a_restored_row_gets_the_initial_value_under_indirect_definitions() {
    const CHILD: Action = Commit("CREATE TABLE c () INHERITS (t); INSERT INTO c VALUES (7)");
    const FUNCTION: Action = Commit(
        "CREATE FUNCTION create_token(seed float DEFAULT random()) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN seed; END'",
    );
    const EMPTY_CHILD: Action = TargetCommit("DELETE FROM c");
    check_scenarios(&[
        ("savepoint", &[
            USERS, DELETE_ALL, Commit("BEGIN; SAVEPOINT s; ALTER TABLE t ADD added int DEFAULT 30; RELEASE s; ALTER TABLE t ADD number serial; COMMIT"), UNDO, Expect(QUERY, "30"),
        ]),
        ("default-argument", &[
            USERS, FUNCTION, DELETE, Commit("ALTER TABLE t ADD added text DEFAULT create_token()"), UNDO, Expect("SELECT count(added) FROM t", "3"),
        ]),
        ("default-argument-in-empty", &[
            USERS, FUNCTION, DELETE_ALL, Commit("ALTER TABLE t ADD added text DEFAULT create_token()"), UNDO, Expect("SELECT count(DISTINCT added) FROM t", "3"),
        ]),
        ("explicit-argument", &[
            USERS, FUNCTION, DELETE_ALL, Commit("ALTER TABLE t ADD added text DEFAULT create_token(1), ADD number serial\nALTER TABLE t ALTER added DROP DEFAULT"), UNDO, Expect(QUERY, "1"),
        ]),
        ("empty-parent", &[
            USERS, CHILD, Commit("CREATE TABLE d () INHERITS (t); INSERT INTO d VALUES (8)"), TargetCommit("DELETE FROM t WHERE id < 8"), ADD_COLUMN, WIDEN,
            UNDO, Expect("SELECT DISTINCT added FROM t", "30"),
        ]),
        ("negated-check", &[
            USERS, DELETE, Commit("ALTER TABLE t ADD added int, ADD other int, ADD CHECK (NOT (added IS NOT NULL AND other IS NOT NULL))\nALTER TABLE t ALTER added SET DEFAULT 7"),
            UNDO, Expect(QUERY, "NULL"),
        ]),
        ("literal-in-check", &[
            USERS, DELETE, Commit("ALTER TABLE t ADD added int, ALTER added SET DEFAULT 7; UPDATE t SET added = 7"),
            Commit("ALTER TABLE t ADD CHECK (name !~ '[(]CASE' AND added IS NOT NULL)"), UNDO, Expect(QUERY, "7"),
        ]),
        ("compared-check", &[
            USERS, DELETE, Commit("ALTER TABLE t ADD added int, ADD paid bool DEFAULT false, ADD CHECK (paid = (added IS NOT NULL))\nALTER TABLE t ALTER added SET DEFAULT 7"),
            UNDO, Expect(QUERY, "NULL"),
        ]),
        ("converted-parent", &[USERS, CHILD, EMPTY_CHILD, Commit("ALTER TABLE t ADD added int DEFAULT 30\nALTER TABLE t ALTER added TYPE bigint USING added * 100"), Conflict("0")]),
        ("child-column", &[
            USERS, CHILD, EMPTY_CHILD, Commit("ALTER TABLE c ADD added int DEFAULT 30; ALTER TABLE t ADD number serial"), UNDO, Expect("SELECT added FROM c", "30"),
        ]),
    ]).await;
}
