//! Checks, generated columns and routines treat restored rows as they did before.

use crate::scenario::{Action, Action::*, check_scenarios};

const DELETE_ALL: Action = TargetCommit("DELETE FROM t");

#[tokio::test]
async fn expressions_are_evaluated_with_the_settings_of_the_tenant() {
    const DAYS: Action = Commit(
        "CREATE FUNCTION get_day(timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END'
         CREATE TABLE t (at timestamptz CHECK (at > '2000-01-01 00:00+00'), day date GENERATED ALWAYS AS (get_day(at)) STORED)
         INSERT INTO t VALUES ('2020-01-01 20:00+00')",
    );
    const IS_LOCAL_DAY: Action = Expect("SELECT day FROM t", "2020-01-02");
    const DATABASE_ZONE: Action = Commit("ALTER DATABASE app SET timezone = 'Asia/Tokyo'");
    check_scenarios(&[
        ("converted-timestamp", &[
            DATABASE_ZONE, Commit("CREATE TABLE t (id int PRIMARY KEY, at timestamp); INSERT INTO t SELECT generate_series(1, 3), '2026-01-01 20:00'"),
            TargetCommit("DELETE FROM t WHERE id = 1; UPDATE t SET at = now() WHERE id = 2"),
            Commit("SET timezone = 'UTC'; ALTER TABLE t ALTER at TYPE timestamptz; ALTER TABLE t ADD CHECK (current_setting('TimeZone') <> 'UTC') NOT VALID"),
            Undo("0"), Expect("SELECT count(*) FROM t WHERE at = '2026-01-01 20:00Z'", "3"),
        ]),
        ("database-zone", &[DATABASE_ZONE, DAYS, DELETE_ALL, Undo("0"), IS_LOCAL_DAY, TargetCommit("UPDATE t SET at = now()"), Undo("1"), IS_LOCAL_DAY]),
        ("dropped-table", &[DATABASE_ZONE, DAYS, TargetCommit("DROP TABLE t"), Undo("0"), IS_LOCAL_DAY, TargetCommit("ALTER TABLE t DROP day"), Undo("1"), IS_LOCAL_DAY]),
        ("role-zone", &[
            Commit("ALTER DATABASE app SET timezone = 'America/Lima'; ALTER ROLE owner SET timezone = 'Asia/Tokyo'"), DAYS,
            Commit("ALTER TABLE t ADD CHECK (at::date = '2020-01-02')"), DELETE_ALL, Undo("0"), IS_LOCAL_DAY,
        ]),
        ("text-search", &[
            Commit("ALTER DATABASE app SET default_text_search_config = german"),
            Commit("CREATE FUNCTION get_words(text) RETURNS tsvector IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN to_tsvector($1); END'
                CREATE TABLE t (body text, words tsvector GENERATED ALWAYS AS (get_words(body)) STORED); INSERT INTO t VALUES ('die Katzen')"),
            DELETE_ALL, Undo("0"), Expect("SELECT words FROM t", "'katz':2"),
        ]),
        ("dropped-configuration", &[
            DAYS, Commit("CREATE TEXT SEARCH CONFIGURATION own (COPY = german); ALTER DATABASE app SET default_text_search_config = own"),
            DELETE_ALL, Commit("DROP TEXT SEARCH CONFIGURATION own"), Undo("0"), Expect("SELECT day FROM t", "2020-01-01"),
        ]),
        ("session-zone", &[
            DAYS, Commit("SET timezone = 'Asia/Tokyo'; UPDATE t SET at = at"), TargetCommit("UPDATE t SET at = now()"), DELETE_ALL,
            Refuse("0..1", "irreversible", "generated column day"),
        ]),
    ]).await;
}

#[tokio::test]
async fn rows_return_that_are_older_than_a_check() {
    const ROWS: Action = Commit(
        "CREATE TABLE t (id int PRIMARY KEY, n int, note text); INSERT INTO t VALUES (1, -1, 'a'), (2, 2, 'b')",
    );
    const CHECK: Action = Commit(
        "ALTER TABLE t ADD CONSTRAINT positive CHECK (n > 0) NOT VALID; COMMENT ON CONSTRAINT positive ON t IS 'kept'",
    );
    const ORIGINAL_ROWS: Action = Expect("TABLE t", "1|-1|a 2|2|b");
    const CHECKS: &str = "SELECT conrelid::regclass, convalidated, obj_description(oid) FROM pg_constraint WHERE conname = 'positive'";
    check_scenarios(&[
        ("deleted", &[ROWS, CHECK, DELETE_ALL, Undo("0"), ORIGINAL_ROWS, Expect(CHECKS, "t|f|kept")]),
        ("updated", &[ROWS, CHECK, TargetCommit("UPDATE t SET n = 5"), Undo("0"), ORIGINAL_ROWS]),
        ("dropped-column", &[ROWS, CHECK, TargetCommit("ALTER TABLE t DROP note"), Undo("0"), ORIGINAL_ROWS]),
        ("later-check", &[ROWS, DELETE_ALL, CHECK, Conflict("0")]),
        ("partitions", &[
            Commit("CREATE TABLE t (id int, n int) PARTITION BY LIST (id); CREATE TABLE a PARTITION OF t FOR VALUES IN (1)
                CREATE TABLE b PARTITION OF t FOR VALUES IN (2); INSERT INTO t VALUES (1, -1), (2, -2)"),
            CHECK, Commit("CREATE TABLE c PARTITION OF t DEFAULT; ALTER TABLE c VALIDATE CONSTRAINT positive"), DELETE_ALL, Undo("0"),
            Expect("TABLE t", "1|-1 2|-2"), Expect(CHECKS, "a|f|NULL b|f|NULL c|t|NULL t|f|kept"),
        ]),
    ]).await;
}

#[tokio::test]
async fn a_domain_column_returns_with_the_routines_that_read_it() {
    check_scenarios(&[
        ("domain-routine", &[
            Commit("CREATE DOMAIN code AS text NOT NULL DEFAULT 'x'; CREATE TABLE t (id int, code code); INSERT INTO t VALUES (1, 'a')
                CREATE FUNCTION get_code() RETURNS text BEGIN ATOMIC SELECT code::text FROM t; END; CREATE FUNCTION get_upper() RETURNS text RETURN upper(get_code())"),
            TargetCommit("ALTER TABLE t DROP code CASCADE"), Undo("0"), Expect("SELECT get_upper()", "A"),
        ]),
    ]).await;
}

#[tokio::test]
async fn only_an_old_version_is_exempt_from_its_own_check() {
    const TABLE: Action = Commit(
        "CREATE TABLE t (id int PRIMARY KEY, spent int, credit numeric); INSERT INTO t VALUES (1, 5, 9), (2, 5, 0), (3, 5, 0)
         ALTER TABLE t ADD CONSTRAINT covered CHECK (spent <= credit) NOT VALID",
    );
    check_scenarios(&[
        ("moved-casts", &[
            Commit("CREATE TABLE t AS SELECT unnest('{a,b}'::varchar(9)[]) AS state; ALTER TABLE t ADD CHECK (state IN ('c', 'd')) NOT VALID"),
            TargetCommit("DELETE FROM t WHERE state = 'a'"), TargetCommit("DELETE FROM t"), Undo("1"), Undo("0"), Expect("TABLE t", "a b"),
        ]),
        ("merged", &[TABLE, TargetCommit("UPDATE t SET spent = 0"), Commit("UPDATE t SET credit = 2 WHERE id = 1"),
            Undo("0 --merge-columns --skip-conflicts"), Expect("TABLE t", "1|0|2 2|5|0 3|5|0")]),
        ("same-name", &[
            TABLE, TargetCommit("DELETE FROM t WHERE id = 1"),
            Commit("ALTER TABLE t DROP CONSTRAINT covered, ADD CONSTRAINT covered CHECK (spent < 2) NOT VALID"), Conflict("0"),
        ]),
        ("added-again", &[
            TABLE, TargetCommit("DELETE FROM t WHERE id = 2"), TargetCommit("DELETE FROM t WHERE id = 3"), Undo("1"),
            Commit("ALTER TABLE t RENAME spent TO amount"), Undo("0"), Expect("SELECT id FROM t", "1 2 3"),
        ]),
    ]).await;
}

#[tokio::test]
async fn a_recreated_generated_column_has_its_old_values() {
    const TABLE: Action = Commit(
        "CREATE FUNCTION get_date(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date'
         CREATE TABLE t (time timestamptz, day date GENERATED ALWAYS AS (get_date(time)) STORED)
         SET TimeZone = 'Asia/Tokyo'; INSERT INTO t VALUES ('2026-01-02 01:00')",
    );
    const REFUSE: Action = Refuse("0", "irreversible", "generated column day");
    const SET_ZONE: Action = Commit("ALTER ROLE owner SET TimeZone = 'Asia/Tokyo'");
    const DROP_DAY: Action = TargetCommit("ALTER TABLE t DROP day");
    check_scenarios(&[
        ("other-zone", &[
            TABLE, DROP_DAY, Commit("ALTER TABLE t RENAME time TO sold_at; INSERT INTO t VALUES ('2026-01-05 01:00')"), REFUSE, SET_ZONE,
            Undo("0"), Expect("SELECT day FROM t", "2026-01-02 2026-01-05"),
        ]),
        ("replaced-function", &[
            TABLE, SET_ZONE, DROP_DAY,
            Commit("CREATE OR REPLACE FUNCTION get_date(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date + 1'"), REFUSE,
        ]),
    ]).await;
}

#[tokio::test]
async fn a_check_that_an_undo_has_added_again_is_the_same_check() {
    const TABLE: Action = Commit(
        "CREATE TABLE t AS SELECT unnest('{a,b}'::varchar(9)[]) AS state; CREATE TABLE child () INHERITS (t)",
    );
    const ADD_CHECK: Action = TargetCommit(
        "ALTER TABLE t ADD CONSTRAINT known CHECK (state IN ('c', 'd')) NOT VALID; COMMENT ON CONSTRAINT known ON t IS 'old'",
    );
    const DELETE: Action = TargetCommit("DELETE FROM t");
    const QUERY: &str = "SELECT conname, obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conrelid = 't'::regclass";
    check_scenarios(&[
        ("added", &[TABLE, ADD_CHECK, DELETE, Undo("1"), DELETE, Undo("2"), Undo("0"), Undo("0"), Expect(QUERY, "")]),
        ("renamed", &[
            TABLE, ADD_CHECK, TargetCommit("ALTER TABLE t RENAME CONSTRAINT known TO listed; COMMENT ON CONSTRAINT listed ON t IS 'new'"),
            DELETE, Undo("2"), Undo("1"), Expect(QUERY, "known|old"),
        ]),
        ("reversed-undo", &[TABLE, ADD_CHECK, DELETE, TargetCommit(""), Undo("1"), Undo("2.."), Expect("TABLE t", ""), Expect(QUERY, "known|old")]),
        ("replaced", &[
            TABLE, ADD_CHECK, DELETE, Undo("1"), Commit("ALTER TABLE t DROP CONSTRAINT known, ADD CONSTRAINT known CHECK (state IN ('c', 'd')) NOT VALID"), Conflict("0"),
        ]),
    ]).await;
}

#[tokio::test]
async fn an_expression_whose_text_parses_to_another_tree_is_recreated() {
    const TABLE: Action = Commit(
        "CREATE TABLE t (id int, state varchar(9) CHECK (state IN ('a', 'b'' AND c) AND (')), CHECK (id BETWEEN 1 AND 5 AND id <> 3)) PARTITION BY LIST (id)
         CREATE TABLE part PARTITION OF t DEFAULT; INSERT INTO t VALUES (1, 'a')
         CREATE INDEX ON t (id) WHERE id NOT BETWEEN 1 AND 2 OR state NOT IN ('a', 'b')",
    );
    const DEPENDENTS: Action = Commit(
        "CREATE VIEW v AS SELECT bool_or(state IN ('a', 'b')) FILTER (WHERE id > 0 AND id < 9) AND true AS a FROM t WHERE EXISTS (SELECT 'x' FROM t a JOIN t b ON true WHERE a.id BETWEEN 1 AND 2 AND true) AND true
         CREATE FUNCTION is_known(state varchar) RETURNS bool RETURN state IN ('a', 'b')
         CREATE FUNCTION is_true() RETURNS bool LANGUAGE sql AS 'SELECT (true AND true) AND true'",
    );
    const HAS_ROW: Action = Expect("TABLE t", "1|a");
    check_scenarios(&[
        (
            "table",
            &[
                TABLE,
                DEPENDENTS,
                TargetCommit("DROP TABLE t CASCADE; DROP FUNCTION is_known, is_true"),
                Undo("0"),
                HAS_ROW,
                Expect("TABLE v", "t"),
            ],
        ),
        (
            "partition",
            &[
                TABLE,
                TargetCommit("DROP TABLE part"),
                Undo("0"),
                HAS_ROW,
                Expect(
                    "SELECT count(*) FROM pg_indexes WHERE tablename = 'part'",
                    "1",
                ),
            ],
        ),
    ])
    .await;
}
