//! An undo takes no row, table or name for another, also in a part or a repetition of its commits.

use crate::scenario::{Action, Action::*, check_scenarios};

const TABLES: Action = Commit(
    "CREATE TABLE users (id int PRIMARY KEY, tag int); INSERT INTO users VALUES (1, 1), (2, 2)
     CREATE TABLE cards (id int REFERENCES users ON UPDATE CASCADE, tag int); INSERT INTO cards VALUES (1, 1)",
);
const ORIGINAL_USERS: Action = Expect("TABLE users", "1|1 2|2");
const TABLE_NAMES: &str =
    "SELECT schemaname || '.' || tablename FROM pg_tables WHERE schemaname IN ('public', 'eu')";

#[tokio::test]
async fn a_selection_classifies_rows_by_their_identity() {
    const REPLACE_USER: Action = TargetCommit(
        "DELETE FROM users WHERE id = 2; INSERT INTO users VALUES (2, 3); UPDATE users SET tag = 5 WHERE id = 1",
    );
    const EXCHANGE_KEYS: Action =
        TargetCommit("UPDATE users SET id = -id; UPDATE users SET id = 3 + id");
    const HAS_OWN_PARENT: Action = Expect("SELECT id FROM users NATURAL JOIN cards", "1");
    check_scenarios(&[
        ("halves", &[
            TABLES, REPLACE_USER, Commit("ALTER TABLE users ADD n int DEFAULT 7"), Conflict("0 --only delete"),
            Undo("0 --only update"), Expect("TABLE users", "1|1|7 2|3|7"), Undo("0 --only insert"), Expect("TABLE users", "1|1|7"),
            Undo("0 --only delete"), Undo("0 --only insert"), Undo("0"), Expect("TABLE users", "1|1|7 2|2|7"),
        ]),
        ("update-then-whole", &[TABLES, REPLACE_USER, Undo("0 --only update"), Undo("0"), ORIGINAL_USERS]),
        ("insert-then-whole", &[TABLES, REPLACE_USER, Undo("0 --only insert"), Undo("0"), Undo("0 --only delete"), ORIGINAL_USERS]),
        ("exchanged-keys", &[
            TABLES, EXCHANGE_KEYS, Conflict("0 --table users"), Undo("0 --table users --table cards"), ORIGINAL_USERS, HAS_OWN_PARENT,
        ]),
        ("inserted-child", &[
            TABLES, Commit("DELETE FROM cards"), TargetCommit("UPDATE users SET id = -id; UPDATE users SET id = 3 + id; INSERT INTO cards VALUES (2, 1)"),
            Conflict("0 --only update"),
        ]),
        ("converted-column", &[TABLES, TargetCommit("UPDATE users SET tag = 9; ALTER TABLE users ALTER tag TYPE bigint"), Conflict("0 --only update")]),
        ("dropped-partition", &[
            Commit("CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE one PARTITION OF t FOR VALUES IN (1)
                CREATE TABLE two PARTITION OF t DEFAULT; INSERT INTO t VALUES (1)"),
            TargetCommit("UPDATE t SET id = 2"), Commit("DROP TABLE two"), Conflict("0"),
            Refuse("0 --only delete", "irreversible", "rows that moved"), Refuse("0", "irreversible", "rows that moved"),
        ]),
    ]).await;
}

#[tokio::test]
async fn a_repetition_reverses_only_the_remaining_schema_changes() {
    const DROP_AND_CREATE: Action = TargetCommit("DROP TABLE cards; CREATE TABLE other ()");
    check_scenarios(&[
        ("dropped-again", &[
            TABLES, DROP_AND_CREATE, Undo("0"), Commit("DROP TABLE cards"), Undo("0 --table cards"), Undo("0"), Expect(TABLE_NAMES, "public.users"),
        ]),
        ("part-then-whole", &[
            TABLES, TargetCommit("DROP TABLE cards; CREATE TABLE other (); ALTER TABLE users DROP tag"), Undo("0 --table cards"), Undo("0"),
            Expect(TABLE_NAMES, "public.cards public.users"), ORIGINAL_USERS, Expect("TABLE cards", "1|1"),
        ]),
        ("shared-type", &[
            Commit("CREATE TYPE color AS ENUM ('red'); CREATE TABLE a AS SELECT 'red'::color; CREATE TABLE b AS TABLE a"),
            TargetCommit("DROP TABLE a, b; DROP TYPE color"), Undo("0 --table a"), Undo("0 --table b"), Expect("TABLE a UNION ALL TABLE b", "red red"),
        ]),
        ("dropped-column", &[TABLES, TargetCommit("DROP TABLE cards"), Undo("0"), Commit("ALTER TABLE cards DROP tag"), Undo("0"), Expect("TABLE cards", "1")]),
    ]).await;
}

#[tokio::test]
async fn a_restored_definition_keeps_later_names_and_objects() {
    const SCHEMA: Action = Commit("CREATE SCHEMA eu");
    const DEFAULT: Action =
        Commit("ALTER TABLE users ALTER tag SET DEFAULT 1; COMMENT ON TABLE users IS 'old'");
    check_scenarios(&[
        ("later-rename", &[
            TABLES, SCHEMA, TargetCommit("ALTER TABLE users SET SCHEMA eu"), Commit("ALTER TABLE eu.users RENAME TO people"),
            Undo("0"), Expect(TABLE_NAMES, "public.cards public.people"),
        ]),
        ("later-move", &[
            TABLES, SCHEMA, TargetCommit("ALTER TABLE users RENAME TO people"), Commit("ALTER TABLE people SET SCHEMA eu"),
            Undo("0"), Expect(TABLE_NAMES, "eu.users public.cards"),
        ]),
        ("parent-took-name", &[TABLES, TargetCommit("DROP TABLE cards"), Commit("ALTER TABLE users RENAME TO cards"), Refuse("0", "conflict", "name \"cards\"")]),
        ("replaced-parent", &[
            TABLES, TargetCommit("DROP TABLE users, cards; CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1)"),
            Refuse("0 --table cards", "conflict", "dropped table \"users\""),
        ]),
        ("restored-parent", &[
            TABLES, TargetCommit("DROP TABLE cards"), TargetCommit("DROP TABLE users"), Undo("1"), Undo("0"), Expect("SELECT id FROM users NATURAL JOIN cards", "1"),
        ]),
        ("replaced-column", &[
            TABLES, DEFAULT, TargetCommit("ALTER TABLE users ALTER tag DROP DEFAULT"), Commit("ALTER TABLE users DROP tag, ADD tag int"),
            Refuse("0", "conflict", "dropped column \"tag\""),
        ]),
        ("later-default", &[
            TABLES, DEFAULT, TargetCommit("ALTER TABLE users ALTER tag DROP DEFAULT"), Commit("ALTER TABLE users ALTER tag SET DEFAULT 2"),
            Refuse("0", "conflict", "has set the default"),
        ]),
        ("later-comment", &[
            TABLES, DEFAULT, TargetCommit("COMMENT ON TABLE users IS NULL"), Commit("COMMENT ON TABLE users IS 'new'"),
            Refuse("0", "conflict", "has set the comment"),
        ]),
    ]).await;
}
