//! Mistakes without conflicts, in schemas that make a naive repair wrong.

use super::{Case, TargetCommit, check_cases};
use crate::run_sql;
use test_cluster::TestCluster;

#[tokio::test]
async fn fires_no_trigger_and_needs_no_order_of_rows() {
    check_cases(&[
        Case {
            name: "triggers",
            setup: "CREATE TABLE accounts (id serial PRIMARY KEY, balance int NOT NULL DEFAULT 0);
                CREATE TABLE payments (id serial PRIMARY KEY, account_id int REFERENCES accounts ON DELETE CASCADE, amount int);
                CREATE TABLE outbox (message text);
                CREATE FUNCTION add_payment() RETURNS trigger LANGUAGE plpgsql AS
                  'BEGIN UPDATE accounts SET balance = balance + NEW.amount; RETURN NULL; END';
                CREATE FUNCTION queue_email() RETURNS trigger LANGUAGE plpgsql AS
                  'BEGIN INSERT INTO outbox VALUES (TG_OP); RETURN NULL; END';
                CREATE TRIGGER add_payment AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION add_payment();
                CREATE TRIGGER queue_email AFTER INSERT OR DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION queue_email();
                INSERT INTO accounts DEFAULT VALUES; INSERT INTO payments (account_id, amount) VALUES (1, 100), (1, 200);
                CREATE RULE discard AS ON INSERT TO payments DO INSTEAD NOTHING;
                ALTER TABLE accounts ENABLE ALWAYS TRIGGER queue_email; ALTER TABLE payments ENABLE REPLICA RULE discard",
            mistake: "DELETE FROM accounts",
            query: "TABLE accounts; TABLE payments; TABLE outbox; SELECT tgname, tgenabled FROM pg_trigger;
                SELECT ev_enabled FROM pg_rewrite WHERE rulename = 'discard'",
            expected_result: "accounts+1~0-0 outbox+0~0-1 payments+2~0-0",
            ..Case::default()
        },
        Case {
            name: "cycle",
            setup: "CREATE TABLE teams (id int PRIMARY KEY, leader int NOT NULL);
                CREATE TABLE users (id int PRIMARY KEY, team int NOT NULL, manager int REFERENCES users);
                INSERT INTO teams VALUES (1, 1); INSERT INTO users SELECT id, 1, id % 1000 + 1 FROM generate_series(1, 1000) id;
                ALTER TABLE teams ADD FOREIGN KEY (leader) REFERENCES users DEFERRABLE INITIALLY DEFERRED;
                ALTER TABLE users ADD FOREIGN KEY (team) REFERENCES teams ON DELETE CASCADE",
            mistake: "DELETE FROM teams; INSERT INTO teams VALUES (2, 0); INSERT INTO users VALUES (0, 2, 0)",
            query: "TABLE teams; TABLE users",
            expected_result: "teams+1~0-1 users+1000~0-1",
            ..Case::default()
        },
        Case {
            name: "unique-values",
            setup: "CREATE EXTENSION citext; CREATE TABLE t (name citext PRIMARY KEY, rank int UNIQUE, id int GENERATED ALWAYS AS IDENTITY);
                CREATE TABLE child (name citext REFERENCES t ON UPDATE CASCADE);
                INSERT INTO t VALUES ('a', 1), ('b', 2), ('c', 3), ('d', 4), ('e', 5), ('f', 6), ('g', 7), ('h', 8);
                INSERT INTO child SELECT name FROM t WHERE name <> 'e'",
            mistake: "UPDATE t SET rank = -rank WHERE rank <= 3; UPDATE t SET rank = 3 + rank WHERE name <= 'b';
                UPDATE t SET rank = 3 WHERE name = 'd'; DELETE FROM t WHERE name = 'e'; COMMIT;
                UPDATE t SET name = 'F', rank = 5 WHERE name = 'f'; UPDATE t SET id = DEFAULT WHERE name = 'g';
                UPDATE t SET name = 'z' WHERE name = 'h'",
            query: "TABLE t; TABLE child",
            expected_result: "child+0~2-0 t+1~7-0",
            ..Case::default()
        },
        Case {
            name: "partitions",
            setup: "CREATE TABLE t (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
                CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10);
                CREATE TABLE high (note text UNIQUE, id int NOT NULL); ALTER TABLE t ATTACH PARTITION high DEFAULT;
                CREATE TABLE child (id int REFERENCES t ON DELETE CASCADE ON UPDATE CASCADE) PARTITION BY HASH (id);
                CREATE TABLE child_0 PARTITION OF child (PRIMARY KEY (id)) FOR VALUES WITH (MODULUS 1, REMAINDER 0);
                INSERT INTO t VALUES (1, 'a'), (2, 'b'), (11, 'c'); INSERT INTO child SELECT id FROM t",
            mistake: "DELETE FROM t WHERE id = 11; UPDATE t SET id = 12 WHERE id = 1",
            query: "SELECT tableoid, * FROM t; TABLE child",
            expected_result: "child+1~1-0 t+1~1-0",
            ..Case::default()
        },
    ])
    .await;
}

#[tokio::test]
async fn restores_the_rows_of_any_table() {
    check_cases(&[
        Case {
            name: "no-key",
            setup: "CREATE TABLE t (n int, document json); CREATE TABLE no_columns (); INSERT INTO no_columns DEFAULT VALUES;
                INSERT INTO t VALUES (1, '{}'), (1, '{}'), (1, '{}'), (2, NULL), (3, '[]')",
            mistake: "DELETE FROM t WHERE ctid < '(0,3)'; UPDATE t SET n = 3, document = '[]' WHERE n = 2;
                INSERT INTO t VALUES (1, '{}'); DELETE FROM no_columns",
            later: "INSERT INTO t VALUES (3, '[]');; VACUUM FULL t",
            query: "SELECT t FROM t; SELECT count(*) FROM no_columns",
            expected: Some("(1,{}) (1,{}) (1,{}) (2,) (3,[]) (3,[]) 1"),
            expected_result: "no_columns+1~0-0 t+1~1-0",
            ..Case::default()
        },
        Case {
            name: "truncate",
            setup: "CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, note text);
                CREATE TABLE child (id int REFERENCES t); INSERT INTO t (note) VALUES ('a'), ('b'), ('c'); INSERT INTO child VALUES (3), (3)",
            mistake: "TRUNCATE t RESTART IDENTITY CASCADE; INSERT INTO t (note) VALUES ('a'), ('x')",
            query: "TABLE t; TABLE child; SELECT last_value >= 3 FROM t_id_seq",
            expected_result: "child+2~0-0 t+1~1-0",
            ..Case::default()
        },
        Case {
            name: "values",
            setup: r#"CREATE TYPE pair AS (a int, b text); CREATE DOMAIN code AS char(4) NOT NULL CHECK (VALUE <> '');
                CREATE TYPE size AS ENUM ('s', 'm'); CREATE FUNCTION get_limit() RETURNS int RETURN 9;
                CREATE FUNCTION is_small(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN $1 < get_limit(); END';
                CREATE TABLE "x""; --
\q" ("k'ey" varchar(99), size size, t text, data bytea, ratio float8, at timestamptz, span interval, tags text[], p pair,
                  s code, price money, flags bit(3), exact numeric, id int CHECK (is_small(id)), doubled int GENERATED ALWAYS AS (id * 2) STORED,
                  PRIMARY KEY ("k'ey", size));
                CREATE VIEW v AS TABLE "x""; --
\q";
                INSERT INTO v SELECT value, size, repeat(value, 9999), convert_to(value, 'UTF8'), 0.1::float8 + 0.2, now(), '-1 day +2 hours',
                  ARRAY[value, NULL], ROW(NULL, NULL)::pair, 'a', 1234.5, B'101', 1.0, 1
                FROM unnest(ARRAY['', 'NULL', $$'); --$$, '\', '\N', E'a\n\\.\n\\q\r\n\t\b', ':name', '😀']) value, unnest('{s,m}'::size[]) size;
                ALTER DATABASE app SET DateStyle = 'SQL, DMY'; ALTER DATABASE app SET standard_conforming_strings = off;
                ALTER DATABASE app SET extra_float_digits = -3; ALTER DATABASE app SET default_transaction_isolation = serializable"#,
            mistake: "DELETE FROM v WHERE size = 's'; UPDATE v SET ratio = 0.3, p = NULL, s = 'b', exact = 1.00, id = 2",
            query: "SET extra_float_digits = 3; SELECT md5(v::text) FROM v",
            expected_result: "\"x\"\"; --\n\\q\"+8~8-0",
            ..Case::default()
        },
        Case {
            name: "roles",
            setup: "CREATE TABLE hidden (id int PRIMARY KEY); INSERT INTO hidden VALUES (1), (2);
                ALTER TABLE hidden ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
                CREATE POLICY visible ON hidden USING (current_setting('app.key', true) = 'x');
                CREATE ROLE migrator ROLE owner; CREATE ROLE reader ROLE owner; CREATE SCHEMA private AUTHORIZATION migrator;
                CREATE TABLE private.items AS SELECT 1 AS id; ALTER TABLE private.items OWNER TO migrator",
            mistake: "SET app.key = 'x'; DELETE FROM hidden; DELETE FROM private.items",
            later: "REVOKE migrator FROM owner; ALTER DATABASE app SET role = reader",
            query: "BEGIN; SET ROLE NONE; SET app.key = 'x'; TABLE hidden; SELECT pg_has_role('migrator', 'USAGE');
                SELECT row_security_active('hidden'); GRANT migrator TO owner; TABLE private.items; ROLLBACK",
            expected: Some("1 1 2 f t"),
            expected_result: "items+1~0-0 hidden+2~0-0",
            ..Case::default()
        },
        Case {
            name: "large-objects",
            setup: "CREATE EXTENSION lo; CREATE TABLE files (id int PRIMARY KEY, body lo); CREATE ROLE web;
                CREATE TRIGGER unlink BEFORE UPDATE OR DELETE ON files FOR EACH ROW EXECUTE FUNCTION lo_manage(body);
                INSERT INTO files SELECT id, lo_from_bytea(id, repeat(id::text, 3000)::bytea) FROM generate_series(101, 103) id;
                GRANT SELECT ON LARGE OBJECT 101 TO web",
            mistake: "DELETE FROM files WHERE id = 101; UPDATE files SET body = lo_from_bytea(0, 'x') WHERE id = 102; SELECT lo_put(103, 9999, 'x')",
            query: "SELECT id, md5(lo_get(body)) FROM files; TABLE pg_largeobject_metadata",
            expected_result: "pg_largeobject+2~1-1 files+1~1-0",
            ..Case::default()
        },
        Case {
            name: "object-references",
            setup: "CREATE TABLE a (); CREATE TABLE t AS SELECT 'a'::regclass AS relation, '{a}'::regtype[] AS types",
            mistake: "DELETE FROM t",
            later: "ALTER TABLE a RENAME TO b; CREATE TABLE a ()",
            query: "TABLE t",
            expected: Some("b|{b}"),
            expected_result: "t+1~0-0",
            ..Case::default()
        },
        Case {
            name: "nested-references",
            setup: r#"CREATE TABLE a (); CREATE DOMAIN relation AS regclass; CREATE TYPE link AS (target relation, note text, types regtype[]);
                CREATE TABLE t (link link, d link[]);
                INSERT INTO t SELECT link, array_fill(link, '{2,1}', '{0,5}') FROM (SELECT ('a', '"%s\,', '{a,NULL}')::link) links (link);
                INSERT INTO t VALUES (NULL, '{}'), ('(,,)', '{NULL}'), ('(-,"",{})', NULL); CREATE TABLE original AS TABLE t"#,
            mistake: "DELETE FROM t",
            later: "ALTER TABLE a RENAME TO b; CREATE TABLE a ()",
            query: "SELECT count(*) FROM t JOIN original ON t::text = original::text",
            expected: Some("4"),
            expected_result: "t+4~0-0",
            ..Case::default()
        },
        Case {
            name: "recreated-references",
            setup: "CREATE TABLE a (); CREATE TABLE c (); CREATE TABLE t (id int PRIMARY KEY, relation regclass, types regtype[]);
                INSERT INTO t VALUES (1, 'a', '{a}'), (2, 'c', '{a,c}')",
            mistake: "ALTER TABLE t DROP relation, DROP types; DROP TABLE c",
            later: "ALTER TABLE a RENAME TO b; CREATE TABLE a ()",
            query: "TABLE t",
            expected: Some("1|b|{b} 2|c|{b,c}"),
            expected_result: "t+0~2-0",
            ..Case::default()
        },
        Case {
            name: "surviving-references",
            setup: "CREATE SCHEMA s; CREATE TABLE s.c (); CREATE VIEW s.v AS SELECT 1 AS one; CREATE FUNCTION s.f(s.c) RETURNS int RETURN 1;
                CREATE TYPE link AS (namespace regnamespace, routine regprocedure);
                CREATE TABLE t (relation regclass PRIMARY KEY, types regtype[], link link); CREATE TABLE child (relation regclass REFERENCES t);
                INSERT INTO t VALUES ('s.c', '{s.c[],int}', '(s,\"s.f(s.c)\")'), ('s.v', '{s.c}', NULL), ('t', NULL, NULL);
                INSERT INTO child VALUES ('s.c')",
            mistake: "DELETE FROM t WHERE relation = 's.v'::regclass; DROP SCHEMA s CASCADE",
            query: "SELECT * FROM t ORDER BY relation::text; TABLE child",
            expected_result: "t+1~0-0",
            ..Case::default()
        },
        Case {
            name: "recreated-serial",
            setup: "CREATE TABLE t (id int PRIMARY KEY, number serial); INSERT INTO t VALUES (1);
                ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY visible ON t USING (true)",
            mistake: "ALTER TABLE t DROP number",
            later: "INSERT INTO t VALUES (2)",
            query: "SELECT id, number > 1, row_security_active('t') FROM t",
            expected: Some("1|f|t 2|t|t"),
            expected_result: "t+0~1-0",
            ..Case::default()
        },
        Case {
            name: "released-key",
            setup: "CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1, 'a')",
            mistake: "DELETE FROM t",
            later: "INSERT INTO t VALUES (1, 'b');; DELETE FROM t",
            query: "TABLE t",
            expected_result: "t+1~0-0",
            ..Case::default()
        },
        Case {
            name: "later-rewrite",
            setup: "CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1, 'a'), (2, 'b')",
            mistake: "DELETE FROM t WHERE id = 1",
            later: "ALTER TABLE t ADD number serial",
            query: "SELECT id, note, number > 1 FROM t",
            expected: Some("1|a|t 2|b|f"),
            expected_result: "t+1~0-0",
            ..Case::default()
        },
        Case {
            name: "later-migration",
            setup: "CREATE TABLE t (id int PRIMARY KEY, name varchar(5), obsolete int); INSERT INTO t VALUES (1, 'a', 0), (2, 'b', 0)",
            mistake: "DELETE FROM t WHERE id = 1; UPDATE t SET name = 'x'",
            later: "ALTER TABLE t RENAME name TO full_name; ALTER TABLE t RENAME TO users;
                ALTER TABLE users DROP obsolete, ADD name text NOT NULL DEFAULT 'old', ALTER full_name TYPE text;
                ALTER TABLE users ALTER name SET DEFAULT 'new'",
            arguments: &["--table", "users", "--set=name='old'"],
            query: "TABLE users",
            expected: Some("1|a|old 2|b|old"),
            expected_result: "users+1~1-0",
        },
    ])
    .await;
}

#[tokio::test]
async fn refuses_a_range_of_references_and_adds_no_history_event() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let setup = "CREATE TYPE span AS RANGE (subtype = regclass); CREATE TABLE t AS SELECT '[pg_class,)'::span AS relations";
    run_sql(&main, setup).await;
    let mistake = TargetCommit::commit(&main, "TRUNCATE t").await;
    let list_events = async || cluster.run_command(&["history", "shop"]).await["events"].take();
    let events = list_events().await;
    assert!(events[0].is_object(), "{events}");
    // The first set-up creates its function, and the second replaces it.
    for _ in 0..2 {
        let failure = cluster
            .expect_failure(&mistake.list_arguments(&["--apply"]))
            .await;
        assert_eq!(failure.get_code(), "irreversible");
        assert!(
            failure.get_message().contains("column relations"),
            "{failure:?}"
        );
    }
    assert_eq!(list_events().await, events);
}
