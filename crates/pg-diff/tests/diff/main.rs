//! Comparisons of two databases of a stock server: `old`, and a damaged copy `new`.

mod conversions;
mod exactness;
mod generated;

use outcomes::{Change, DiffEntry, ErrorCode, OperationError};
use pg_diff::{Branches, Comparison};
use pg_session::{Output, Session};
use std::ops::Range;
use std::sync::Arc;
use stock_postgres::StockPostgres;
use tokio::net::UnixStream;
use types::RelationId;

#[derive(Clone)]
struct Databases(Arc<StockPostgres>);

impl Branches for Databases {
    async fn list_diverged_blocks(&self, _: RelationId) -> pg_session::Result<Vec<Range<u32>>> {
        Ok(std::iter::once(0..u32::MAX).collect())
    }

    async fn open_ancestor_session(&self) -> pg_session::Result<Option<Session>> {
        Ok(Some(self.open_session("old").await))
    }

    async fn open_scratch_session(&self) -> pg_session::Result<Session> {
        let server = self.0.clone();
        let copy = move || {
            server.run_sql("DROP DATABASE IF EXISTS scratch; CREATE DATABASE scratch TEMPLATE new")
        };
        tokio::task::spawn_blocking(copy).await.unwrap();
        Ok(self.open_session("scratch").await)
    }
}

/// With `writes_sql`, requests a script with `overwrite`.
fn build_request(tables: &[&str], writes_sql: bool) -> outcomes::Diff {
    outcomes::Diff {
        tables: tables.iter().map(|table| table.to_string()).collect(),
        sql: writes_sql,
        overwrite: writes_sql,
        ..outcomes::Diff::default()
    }
}

async fn run_request(
    branches: impl Branches + 'static,
    [old, new]: [Session; 2],
    request: outcomes::Diff,
) -> Result<Vec<DiffEntry>, OperationError> {
    let comparison = Comparison::prepare(branches, old, new, request).await?;
    let (output, mut receiver) = Output::create_channel();
    tokio::spawn(comparison.write_differences(output));
    let mut entries = Vec::new();
    while let Some(chunk) = receiver.recv().await {
        entries.extend(
            serde_json::Deserializer::from_slice(&chunk)
                .into_iter::<DiffEntry>()
                .map(Result::unwrap),
        );
    }
    match entries.last() {
        Some(DiffEntry::Error(error)) => Err(error.clone()),
        _ => Ok(entries),
    }
}

fn join_script(entries: &[DiffEntry]) -> String {
    let parts = entries.iter().filter_map(|entry| match entry {
        DiffEntry::Sql(text) => Some(text.as_str()),
        _ => None,
    });
    parts.collect()
}

async fn open_stream(
    server: &StockPostgres,
    database: &str,
) -> (tokio_postgres::Config, UnixStream) {
    let mut config = tokio_postgres::Config::new();
    config.user("postgres").dbname(database);
    let stream = UnixStream::connect(server.get_socket_directory().join(".s.PGSQL.5432"));
    (config, stream.await.unwrap())
}

async fn open_session(server: &StockPostgres, database: &str) -> Session {
    let (config, stream) = open_stream(server, database).await;
    Session::connect(database, &config, stream).await.unwrap()
}

impl Databases {
    fn create(setup: &str, damage: &str) -> Self {
        Self::create_with_encoding("UTF8", setup, damage)
    }

    fn create_with_encoding(encoding: &str, setup: &str, damage: &str) -> Self {
        let server = StockPostgres::initialize("");
        server.start();
        server.run_sql(&format!(
            "CREATE ROLE owner LOGIN; GRANT SET ON PARAMETER session_replication_role TO owner;
             CREATE DATABASE old OWNER owner ENCODING '{encoding}' TEMPLATE template0;\n\\c old owner\n{setup};\n\\c postgres postgres\n\
             CREATE DATABASE new TEMPLATE old OWNER owner;\n\\c new owner\n{damage};"
        ));
        Self(Arc::new(server))
    }

    async fn open_session(&self, database: &str) -> Session {
        open_session(&self.0, database).await
    }

    async fn compare_tables(
        &self,
        tables: &[&str],
        writes_sql: bool,
    ) -> Result<Vec<DiffEntry>, OperationError> {
        self.run_request(build_request(tables, writes_sql)).await
    }

    async fn compare_replaced_tables(
        &self,
        tables: &[&str],
    ) -> Result<Vec<DiffEntry>, OperationError> {
        let request = outcomes::Diff {
            without_conversion: true,
            ..build_request(tables, true)
        };
        self.run_request(request).await
    }

    async fn run_request(&self, request: outcomes::Diff) -> Result<Vec<DiffEntry>, OperationError> {
        let sessions = [
            self.open_session("old").await,
            self.open_session("new").await,
        ];
        run_request(self.clone(), sessions, request).await
    }

    async fn build_script(&self, tables: &[&str]) -> String {
        join_script(&self.compare_tables(tables, true).await.unwrap())
    }

    async fn build_skipping_script(&self, tables: &[&str]) -> String {
        let request = outcomes::Diff {
            skip_conflicts: true,
            ..build_request(tables, true)
        };
        join_script(&self.run_request(request).await.unwrap())
    }

    fn run_sql(&self, database: &str, sql: &str) -> String {
        self.0.run_sql(&format!("\\c {database} owner\n{sql}"))
    }

    /// Checks with PostgreSQL's own output that each query has the same rows in both databases.
    fn assert_same_results(&self, queries: &[&str]) {
        for query in queries {
            let sql = format!(
                "RESET ALL; SET DateStyle = ISO; SET TimeZone = UTC; SET extra_float_digits = 3; SELECT t::text FROM ({query}) t ORDER BY 1"
            );
            let expected = self.run_sql("old", &sql);
            assert!(
                !expected.is_empty() && self.run_sql("new", &sql) == expected,
                "{query}"
            );
        }
    }
}

#[tokio::test]
async fn lists_rows_by_primary_key() {
    let databases = Databases::create(
        "CREATE TABLE t (note text, id int, region text, total numeric, PRIMARY KEY (id, region));
         INSERT INTO t SELECT 'n', id, region, 1 FROM generate_series(-20, 200) id, unnest('{a,B,ä,\"a b\"}'::text[]) region",
        "DELETE FROM t WHERE id = -10 AND region = 'B'; UPDATE t SET note = NULL WHERE id = 100 AND region = 'ä';
         INSERT INTO t VALUES ('', 9, 'new', NULL)",
    );
    let entries = databases.compare_tables(&["T"], false).await.unwrap();
    let expected = serde_json::json!([
        {"row": {"change": "missing", "table": "public.t", "key": {"id": "-10", "region": "B"}, "old": {"note": "n", "total": "1"}, "new": null}},
        {"row": {"change": "added", "table": "public.t", "key": {"id": "9", "region": "new"}, "old": null, "new": {"note": "", "total": null}}},
        {"row": {"change": "changed", "table": "public.t", "key": {"id": "100", "region": "ä"}, "old": {"note": "n"}, "new": {"note": null}}},
        {"summary": {"schema_difference_count": 0, "tables": [
            {"table": "public.t", "missing_row_count": 1, "changed_row_count": 1, "added_row_count": 1, "equal_row_count": 882}]}},
    ]);
    assert_eq!(serde_json::json!(entries), expected);
}

#[tokio::test]
async fn finds_changed_values_whose_standard_hashes_are_equal() {
    let databases = Databases::create(
        "CREATE TABLE t (id int PRIMARY KEY, total bigint, at timestamp, tags int[], price numeric);
         INSERT INTO t SELECT generate_series(1, 5), 0, '2000-01-01', '{1,2}', 1",
        "UPDATE t SET total = 4294967297 WHERE id = 1; UPDATE t SET at = at + '4294967297 us' WHERE id = 2;
         UPDATE t SET tags = '{{1},{2}}' WHERE id = 3; UPDATE t SET price = 1.0 WHERE id = 4",
    );
    let entries = databases.compare_tables(&["t"], false).await.unwrap();
    let rows = entries.iter().filter(|it| matches!(it, DiffEntry::Row(_)));
    assert_eq!(rows.count(), 4);
}

#[tokio::test]
async fn lists_schema_differences() {
    let databases = Databases::create(
        "CREATE TYPE size AS ENUM ('s'); CREATE DOMAIN positive AS int CHECK (VALUE > 0);
         CREATE TABLE t (id serial PRIMARY KEY, a int, b text CHECK (b <> '')); CREATE INDEX by_a ON t (a);
         CREATE TABLE parts (id int) PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF parts DEFAULT;
         CREATE VIEW v AS SELECT id FROM t; CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
         CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f(); CREATE POLICY p ON t USING (true);
         CREATE EXTENSION citext",
        "ALTER TYPE size ADD VALUE 'm'; ALTER TABLE t DROP a, ALTER b TYPE varchar(5), ADD c date;
         CREATE OR REPLACE VIEW v AS SELECT id FROM t WHERE id > 0; ALTER TABLE t DISABLE TRIGGER g; DROP POLICY p ON t;
         GRANT SELECT ON t TO PUBLIC; DROP EXTENSION citext; GRANT UPDATE (b) ON t TO PUBLIC;
         REVOKE ALL ON FUNCTION f FROM PUBLIC; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC",
    );
    let differences: Vec<_> = databases
        .compare_tables(&[], false)
        .await
        .unwrap()
        .into_iter()
        .filter_map(|entry| {
            if let DiffEntry::Schema(it) = entry {
                Some((it.change, format!("{} {}", it.object_type, it.name)))
            } else {
                None
            }
        })
        .collect();
    let expected = [
        (Change::Missing, "extension citext"),
        (
            Change::Added,
            "privileges for role owner on tables by default",
        ),
        (Change::Added, "privileges public.f()"),
        (Change::Changed, "type public.size"),
        (Change::Missing, "column public.t.a"),
        (Change::Changed, "column public.t.b"),
        (Change::Added, "column public.t.c"),
        (Change::Changed, "constraint t_b_check on public.t"),
        (Change::Missing, "index public.by_a"),
        (Change::Changed, "trigger g on public.t"),
        (Change::Missing, "policy p on public.t"),
        (Change::Added, "privileges public.t"),
        (Change::Added, "privileges public.t.b"),
        (Change::Changed, "view public.v"),
    ];
    assert_eq!(
        differences,
        expected.map(|(change, name)| (change, name.to_owned()))
    );
}

#[tokio::test]
async fn explicit_default_privileges_are_no_difference() {
    let objects = "TABLE t, SEQUENCE s, SCHEMA n, FUNCTION f, TYPE e".split(", ");
    let grants = objects.map(|it| format!("GRANT ALL ON {it} TO CURRENT_USER;"));
    let databases = Databases::create(
        "CREATE TABLE t (); CREATE SEQUENCE s; CREATE SCHEMA n; CREATE FUNCTION f() RETURNS int RETURN 1; CREATE TYPE e AS ENUM ()",
        &String::from_iter(grants),
    );
    let entries = databases.compare_tables(&[], false).await.unwrap();
    assert!(!entries.iter().any(|it| matches!(it, DiffEntry::Schema(_))));
}

#[tokio::test]
async fn keeps_names_and_values_as_text_in_a_script() {
    let table = "\"x\"\"; DROP TABLE y; --\n\\q\"";
    let databases = Databases::create(
        &format!(
            r#"CREATE TABLE {table} (
                 "k'ey" text PRIMARY KEY, id int GENERATED ALWAYS AS IDENTITY, "select" text, data bytea, ratio float8,
                 at timestamptz, span interval, tags text[], document json, flag bool, code char(4), price money,
                 doubled int GENERATED ALWAYS AS (id * 2) STORED);
               INSERT INTO {table} ("k'ey", "select", data, ratio, at, span, tags, document, flag, code, price)
               SELECT value || n, value, convert_to(value, 'UTF8'), 0.1::float8 + 0.2, '2027-02-03 04:05:06.789+01',
                      '-1 day +2 hours', ARRAY[value, NULL], to_json(value), true, 'a', 1234.5
               FROM unnest(ARRAY['', 'NULL', $$'); DROP TABLE y; --$$, '\', '\N', E'a\n\\.\n\\q\r\n\t', ':name', '😀']) value,
                    generate_series(1, 2) n"#
        ),
        &format!(
            r#"DELETE FROM {table} WHERE "k'ey" LIKE '%1';
               UPDATE {table} SET "select" = '\''', data = NULL, ratio = 0.3, at = now(), document = '[]', flag = false, code = 'b';
               ALTER DATABASE new SET DateStyle = 'SQL, DMY'; ALTER DATABASE new SET standard_conforming_strings = off;
               ALTER DATABASE new SET extra_float_digits = -3; ALTER DATABASE new SET TimeZone = 'Asia/Tokyo'"#
        ),
    );
    databases.run_sql("new", &databases.build_script(&[table]).await);
    databases.assert_same_results(&[&format!("TABLE {table}")]);
}

#[tokio::test]
async fn puts_back_dropped_objects_and_rows_with_foreign_keys() {
    let databases = Databases::create(
        "CREATE TABLE staff (id int PRIMARY KEY, manager int REFERENCES staff, name text);
         INSERT INTO staff SELECT id, nullif(id + 1, 20001), 'name ' || id FROM generate_series(1, 20000) id;
         CREATE TABLE tasks (id uuid PRIMARY KEY, assignee int REFERENCES staff ON DELETE CASCADE, note text) PARTITION BY HASH (id);
         CREATE TABLE tasks_0 PARTITION OF tasks FOR VALUES WITH (MODULUS 1, REMAINDER 0);
         INSERT INTO tasks SELECT gen_random_uuid(), id * 40, 'note ' || id FROM generate_series(1, 500) id;
         CREATE INDEX ON staff (manager); CREATE INDEX ON tasks (assignee);
         CREATE SCHEMA archive; CREATE TABLE archive.notes (body text NOT NULL, day date PRIMARY KEY);
         INSERT INTO archive.notes VALUES ('a', '2027-01-02')",
        "DELETE FROM staff WHERE id <= 15000; UPDATE staff SET name = '' WHERE id > 19990;
         ALTER TABLE tasks DROP note; DROP SCHEMA archive CASCADE",
    );
    let script = databases
        .build_skipping_script(&["tasks", "notes", "staff"])
        .await;
    databases.run_sql(
        "new",
        "UPDATE staff SET name = 'newer' WHERE id = 20000; INSERT INTO staff VALUES (20001)",
    );
    databases.run_sql("new", &script);
    databases.assert_same_results(&[
        "SELECT * FROM staff WHERE id < 20000",
        "TABLE tasks",
        "TABLE archive.notes",
    ]);
    assert_eq!(
        databases.run_sql(
            "new",
            "SELECT id, name FROM staff WHERE id >= 20000 ORDER BY id"
        ),
        "20000|newer\n20001|"
    );
}

#[tokio::test]
async fn refuses_what_it_cannot_compare_exactly() {
    let databases = Databases::create(
        "CREATE TABLE heap (a int); CREATE TABLE repeated (id int PRIMARY KEY); CREATE TABLE rekeyed (id int PRIMARY KEY);
         CREATE TABLE wide (id int PRIMARY KEY, body text);
         CREATE SCHEMA a; CREATE SCHEMA b; CREATE TABLE a.twin (); CREATE TABLE b.twin ()",
        "ALTER TABLE repeated DROP CONSTRAINT repeated_pkey; INSERT INTO repeated VALUES (1), (1); ALTER TABLE rekeyed DROP id;
         INSERT INTO wide VALUES (1, repeat('x', 70000000))",
    );
    for (table, code, expected) in [
        ("no such table", ErrorCode::NotFound, "has no table"),
        ("twin", ErrorCode::InvalidValue, "ambiguous"),
        ("heap", ErrorCode::InvalidValue, "no primary key"),
        (
            "rekeyed",
            ErrorCode::InvalidValue,
            "lacks the primary key column id",
        ),
        ("repeated", ErrorCode::InvalidValue, "not unique"),
        ("pg_authid", ErrorCode::Forbidden, "system catalog"),
        ("wide", ErrorCode::LimitExceeded, "longer than 64 MiB"),
    ] {
        let error = databases.compare_tables(&[table], false).await.unwrap_err();
        assert!(
            error.code == code && error.message.contains(expected),
            "{table}: {error:?}"
        );
    }
}

#[tokio::test]
async fn restores_exact_values_despite_triggers_and_rules() {
    let databases = Databases::create(
            "CREATE TABLE users (id int PRIMARY KEY, password text, order_count int) PARTITION BY RANGE (id);
             CREATE TABLE all_users PARTITION OF users DEFAULT;
             CREATE TABLE orders (id int PRIMARY KEY, user_id int REFERENCES users DEFERRABLE);
             INSERT INTO users VALUES (1, 'a', 2), (2, 'b', 0); INSERT INTO orders VALUES (1, 1), (2, 1);
             CREATE RULE discard AS ON INSERT TO orders DO INSTEAD NOTHING;
             CREATE FUNCTION hash_password() RETURNS trigger LANGUAGE plpgsql AS
               'BEGIN NEW.password = md5(NEW.password); RETURN NEW; END';
             CREATE TRIGGER hash BEFORE INSERT ON users FOR EACH ROW EXECUTE FUNCTION hash_password();
             ALTER TABLE all_users ENABLE ALWAYS TRIGGER hash;
             CREATE FUNCTION count_orders() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
               UPDATE users SET order_count = order_count + 1 WHERE id = NEW.user_id;
               UPDATE users SET order_count = order_count - 1 WHERE id = OLD.user_id; RETURN NULL; END';
             CREATE TRIGGER count AFTER INSERT OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION count_orders()",
            "DELETE FROM orders; DELETE FROM users WHERE id = 2",
        );
    databases.run_sql("new", &databases.build_script(&["users", "orders"]).await);
    databases.assert_same_results(&[
        "TABLE users",
        "TABLE orders",
        "SELECT tgrelid, tgname, tgenabled FROM pg_trigger",
        "SELECT ev_enabled FROM pg_rewrite WHERE rulename = 'discard'",
    ]);
}

#[tokio::test]
async fn advances_only_restarted_sequences() {
    let databases = Databases::create(
        "CREATE TABLE t (id serial PRIMARY KEY, descending int GENERATED ALWAYS AS IDENTITY (INCREMENT -1), ahead serial);
         INSERT INTO t SELECT FROM generate_series(1, 3); INSERT INTO t VALUES (1000000)",
        "TRUNCATE t RESTART IDENTITY; SELECT setval('t_ahead_seq', 50)",
    );
    databases.run_sql("new", &databases.build_script(&["t"]).await);
    assert_eq!(
        databases.run_sql("new", "INSERT INTO t DEFAULT VALUES RETURNING *"),
        "4|-5|51"
    );
}

#[tokio::test]
async fn restores_inheritance_children_and_partitions() {
    let databases = Databases::create(
        r#"CREATE TABLE parent (id int PRIMARY KEY, note text COLLATE "POSIX");
           CREATE TABLE child (extra int, doubled int GENERATED ALWAYS AS (id * 2) STORED) INHERITS (parent); CREATE TABLE grandchild () INHERITS (child);
           INSERT INTO parent VALUES (1, 'a'); INSERT INTO child VALUES (1, 'b', 2); INSERT INTO grandchild VALUES (2, 'c', 3);
           CREATE TABLE events (id int PRIMARY KEY CHECK (id > 0)) PARTITION BY RANGE (id);
           CREATE TABLE events_0 PARTITION OF events FOR VALUES FROM (0) TO (10); INSERT INTO events VALUES (1)"#,
        "DROP TABLE grandchild, events_0; DELETE FROM parent; ALTER TABLE parent DROP note",
    );
    databases.run_sql(
        "new",
        &databases.build_script(&["parent", "events_0"]).await,
    );
    databases.assert_same_results(&[
        "SELECT tableoid::regclass, *, pg_collation_for(note) FROM parent",
        "SELECT extra, doubled FROM child",
        "TABLE events",
    ]);
}

#[tokio::test]
async fn refuses_a_script_that_would_skip_a_row() {
    let databases = Databases::create(
        "CREATE TABLE t (id int PRIMARY KEY, total int); INSERT INTO t VALUES (1, 5), (2, -5)",
        "DELETE FROM t",
    );
    let script = databases.build_script(&["t"]).await;
    databases.run_sql("new", "ALTER TABLE t ADD CHECK (total > 0)");
    databases.run_sql("new", &format!("\\set ON_ERROR_STOP off\n{script}"));
    assert_eq!(databases.run_sql("new", "TABLE t"), "");
    let error = databases.compare_tables(&["t"], true).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Conflict);
    for expected in [r#"public.t {"id":"2"}"#, "--skip-conflicts"] {
        assert!(error.message.contains(expected), "{error:?}");
    }
    databases.run_sql("new", &databases.build_skipping_script(&["t"]).await);
    assert_eq!(databases.run_sql("new", "TABLE t"), "1|5");
}

#[tokio::test]
async fn lists_large_objects_that_differ() {
    let databases = Databases::create(
        "CREATE TABLE t (id int PRIMARY KEY, body oid); CREATE TABLE other (id int PRIMARY KEY);
         INSERT INTO t SELECT id, lo_from_bytea(id, repeat('a', 2 << 20)::bytea) FROM generate_series(99998, 100001) id;
         SELECT lo_create(70000), lo_create(70001)",
        "SELECT lo_put(99999, (2 << 20) - 1, 'b'), lo_unlink(100000), lo_put(100001, 0, 'a'), lo_put(70000, 0, 'a'), lo_create(200000);
         GRANT SELECT ON LARGE OBJECT 70001 TO PUBLIC",
    );
    for (tables, expected) in [
        (&["t"][..], "Changed 99999, Missing 100000"),
        (&["other"], ""),
        (
            &[],
            "Changed 70000, Changed 70001, Changed 99999, Missing 100000, Added 200000",
        ),
    ] {
        let entries = databases.compare_tables(tables, false).await.unwrap();
        let differences = Vec::from_iter(entries.iter().filter_map(|entry| match entry {
            DiffEntry::Schema(it) => Some(format!("{:?} {}", it.change, it.name)),
            _ => None,
        }));
        assert_eq!(differences.join(", "), expected);
    }
}

#[tokio::test]
async fn locks_tables_against_a_rewrite_after_the_snapshot() {
    let databases = Databases::create("CREATE TABLE t (id int PRIMARY KEY)", "");
    let (old, new) = (
        databases.open_session("old").await,
        databases.open_session("new").await,
    );
    let request = outcomes::Diff {
        tables: vec!["t".to_owned()],
        ..outcomes::Diff::default()
    };
    let _comparison = Comparison::prepare(databases.clone(), old, new, request)
        .await
        .unwrap();
    let count_locks =
        "SELECT count(*) FROM pg_locks WHERE relation = 't'::regclass AND mode = 'AccessShareLock'";
    assert_eq!(databases.run_sql("new", count_locks), "2");
}

#[tokio::test]
async fn matches_renamed_objects_and_equal_keys() {
    let databases = Databases::create(
        "CREATE EXTENSION citext; CREATE TABLE t (email citext, version numeric, name text, PRIMARY KEY (email, version));
         INSERT INTO t VALUES ('a', 1, 'x'), ('b', 2, 'y'); CREATE VIEW v AS TABLE t",
        "ALTER TABLE t RENAME name TO full_name; ALTER TABLE t RENAME email TO address; ALTER TABLE t ADD name text;
         DELETE FROM t WHERE version = 2; UPDATE t SET address = 'A', version = 1.0; ALTER TABLE t RENAME TO users",
    );
    // The missing row needs a value for the added column.
    databases.run_sql(
        "old",
        "ALTER TABLE t RENAME name TO full_name; ALTER TABLE t ADD name text",
    );
    databases.run_sql("new", &databases.build_script(&["t"]).await);
    databases.assert_same_results(&["TABLE v"]);
    assert_eq!(
        databases.run_sql("new", "SELECT count(name), to_regclass('t') FROM users"),
        "0|"
    );
}
