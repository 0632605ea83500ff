//! After an undo, no sequence issues a key that a row has.

use crate::scenario::{Action, Action::*, check_scenarios};

const FILL: Action = Commit("INSERT INTO t SELECT FROM generate_series(1, 200)");
const SERIAL: Action = Commit("CREATE TABLE t (id serial PRIMARY KEY)");
const DELETE_ALL: Action = TargetCommit("DELETE FROM t");
const HAS_400_ROWS: Action = Expect("SELECT count(*) FROM t", "400");
const HAS_600_ROWS: Action = Expect("SELECT count(*) FROM t", "600");

#[tokio::test]
async fn a_sequence_continues_after_the_one_that_replaced_it() {
    const REDIRECT: &str =
        "CREATE SEQUENCE other START 201; ALTER TABLE t ALTER id SET DEFAULT nextval('other')";
    const UNATTACHED: Action = Commit("CREATE SEQUENCE ids; CREATE TABLE t (id int PRIMARY KEY)");
    const FILL_BY_CALLS: Action =
        Commit("INSERT INTO t SELECT nextval('ids') FROM generate_series(1, 200)");
    check_scenarios(&[
        ("unattached-savepoint", &[
            UNATTACHED, FILL_BY_CALLS, TargetCommit("BEGIN; SAVEPOINT s; SELECT setval('ids', 1); RELEASE s; DELETE FROM t; COMMIT"), Undo("0"), FILL_BY_CALLS, HAS_400_ROWS,
        ]),
        ("unattached-dropped", &[
            UNATTACHED, FILL_BY_CALLS, TargetCommit("DELETE FROM t; SELECT setval('ids', 1); DROP SEQUENCE ids"), Undo("0"), FILL_BY_CALLS, HAS_400_ROWS,
        ]),
        ("redirected", &[SERIAL, FILL, TargetCommit(REDIRECT), FILL, Undo("0"), FILL, HAS_600_ROWS]),
        ("recreated", &[
            SERIAL, FILL, TargetCommit("DROP SEQUENCE t_id_seq CASCADE; CREATE SEQUENCE t_id_seq START 201 OWNED BY t.id; ALTER TABLE t ALTER id SET DEFAULT nextval('t_id_seq')"),
            FILL, Undo("0"), FILL, HAS_600_ROWS,
        ]),
        ("identity", &[
            SERIAL, FILL, TargetCommit("DROP SEQUENCE t_id_seq CASCADE; ALTER TABLE t ALTER id ADD GENERATED ALWAYS AS IDENTITY (START 201)"),
            FILL, Undo("0"), FILL, HAS_600_ROWS,
        ]),
        ("same-name", &[UNATTACHED, FILL_BY_CALLS, TargetCommit("DROP SEQUENCE ids; CREATE SEQUENCE ids START 201"), FILL_BY_CALLS, Undo("0"), FILL_BY_CALLS, HAS_600_ROWS]),
        ("redirected-since", &[
            SERIAL, FILL, DELETE_ALL, Commit("CREATE SEQUENCE other; ALTER TABLE t ALTER id SET DEFAULT nextval('other')"), Undo("0"), FILL, HAS_400_ROWS,
        ]),
        ("unattached-setval", &[UNATTACHED, FILL_BY_CALLS, TargetCommit("SELECT setval('ids', 1); DELETE FROM t"), Undo("0"), FILL_BY_CALLS, HAS_400_ROWS]),
        ("unattached-earlier-setval", &[
            UNATTACHED, FILL_BY_CALLS, Commit("SELECT setval('ids', 1)"), DELETE_ALL, Undo("0"), Expect("SELECT nextval('ids')", "2"),
        ]),
        ("unattached", &[UNATTACHED, FILL_BY_CALLS, TargetCommit("TRUNCATE t; ALTER SEQUENCE ids RESTART"), Undo("0"), FILL_BY_CALLS, HAS_400_ROWS]),
    ]).await;
}

#[tokio::test]
async fn a_sequence_is_advanced_only_if_it_was_set_back() {
    const TEXT_KEY: Action = Commit(
        "CREATE SEQUENCE ids; CREATE TABLE t (id text PRIMARY KEY DEFAULT 'n' || nextval('ids')); ALTER SEQUENCE ids OWNED BY t.id",
    );
    check_scenarios(&[
        ("text-key-altered", &[
            TEXT_KEY, FILL, TargetCommit("DELETE FROM t; SELECT setval('ids', 1)"), Commit("ALTER SEQUENCE ids CACHE 2"), Undo("0"), FILL, HAS_400_ROWS,
        ]),
        ("earlier-setval", &[
            SERIAL, Commit("SELECT setval('t_id_seq', 5000); INSERT INTO t DEFAULT VALUES\nSELECT setval('t_id_seq', 1)"),
            DELETE_ALL, Undo("0"), Expect("SELECT nextval('t_id_seq')", "5002"),
        ]),
        ("explicit-value", &[SERIAL, Commit("INSERT INTO t VALUES (DEFAULT), (500)"), DELETE_ALL, Undo("0"), Expect("SELECT nextval('t_id_seq') < 500", "t")]),
        ("text-key", &[TEXT_KEY, FILL, TargetCommit("TRUNCATE t RESTART IDENTITY"), Undo("0"), FILL, HAS_400_ROWS]),
        ("text-key-setval", &[TEXT_KEY, FILL, DELETE_ALL, Commit("SELECT setval('ids', 1)"), Undo("0"), FILL, HAS_400_ROWS]),
        ("text-key-reset", &[
            TEXT_KEY, Commit("SELECT setval('ids', 9000)\nSELECT setval('ids', 1, false)"), FILL, DELETE_ALL, Undo("0"), Expect("SELECT nextval('ids')", "201"),
        ]),
        ("altered", &[
            SERIAL, Commit("INSERT INTO t VALUES (DEFAULT), (9000), (9001)\nALTER SEQUENCE t_id_seq AS bigint"),
            TargetCommit("DELETE FROM t WHERE id = 9000"), Undo("0"), Expect("SELECT nextval('t_id_seq')", "2"),
        ]),
        ("text-key-kept", &[TEXT_KEY, FILL, DELETE_ALL, Undo("0"), Expect("SELECT nextval('ids')", "201")]),
        ("computed-key", &[
            Commit("CREATE SEQUENCE ids; CREATE TABLE t (id int PRIMARY KEY DEFAULT nextval('ids') * 5000)"), FILL,
            TargetCommit("DELETE FROM t; SELECT setval('ids', 1)"), Undo("0"), Expect("SELECT nextval('ids') BETWEEN 201 AND 300", "t"),
        ]),
    ]).await;
}

#[tokio::test]
async fn the_sequence_of_a_computed_key_passes_the_restored_rows_after_an_earlier_reset() {
    const TABLE: Action = Commit(
        "CREATE SEQUENCE ids; CREATE TABLE t (id text PRIMARY KEY DEFAULT 'n' || nextval('ids'))",
    );
    const SET_BACK: Action = Commit("SELECT setval('ids', 1)");
    const IS_ADVANCED: Action = Expect("SELECT nextval('ids')", "201");
    const IS_KEPT: Action = Expect("SELECT nextval('ids')", "2");
    check_scenarios(&[
        ("setval", &[TABLE, FILL, SET_BACK, DELETE_ALL, Undo("0"), IS_ADVANCED]),
        ("restart", &[TABLE, FILL, Commit("ALTER SEQUENCE ids RESTART"), DELETE_ALL, Undo("0"), IS_ADVANCED]),
        ("digest", &[TABLE, Commit("ALTER TABLE t ALTER id SET DEFAULT md5(nextval('ids')::text)"), FILL, SET_BACK, DELETE_ALL, Undo("0"), IS_ADVANCED]),
        ("distant", &[TABLE, Commit("SELECT setval('ids', 5000000)"), FILL, SET_BACK, DELETE_ALL, Undo("0"), Expect("SELECT nextval('ids')", "5000201")]),
        ("descending", &[
            Commit("CREATE SEQUENCE ids INCREMENT -2; CREATE TABLE t (id int DEFAULT nextval('ids') * 7)"), FILL, Commit("SELECT setval('ids', -1)"),
            DELETE_ALL, Undo("0"), Expect("SELECT nextval('ids')", "-401"),
        ]),
        ("padded", &[
            TABLE, Commit("ALTER SEQUENCE ids AS int; ALTER TABLE t ALTER id SET DEFAULT lpad(nextval('ids')::text, 3, '0')"), FILL, DELETE_ALL, Undo("0"), IS_ADVANCED,
        ]),
        ("other-prefix", &[TABLE, FILL, Commit("ALTER TABLE t ALTER id SET DEFAULT 'm' || nextval('ids')"), SET_BACK, DELETE_ALL, Undo("0"), IS_KEPT]),
        ("failing-default", &[
            TABLE, FILL, Commit("ALTER TABLE t ALTER id SET DEFAULT current_setting('app.prefix') || nextval('ids')"), SET_BACK, DELETE_ALL, Undo("0"), IS_KEPT,
        ]),
    ]).await;
}
