//! Later commits that a reversal would overwrite or contradict.

use super::{Case, check_cases};

#[tokio::test]
async fn keeps_rows_that_were_written_again() {
    let orders = Case {
        name: "written-again",
        setup: "CREATE TABLE t (id int PRIMARY KEY, status text, total int); INSERT INTO t SELECT generate_series(1, 5), 'open', 0",
        mistake: "UPDATE t SET status = 'paid'; INSERT INTO t VALUES (6, 'new', NULL)",
        later: "UPDATE t SET status = 'paid' WHERE id = 1; UPDATE t SET total = 9 WHERE id IN (2, 6);
            UPDATE t SET status = 'sent' WHERE id = 3; DELETE FROM t WHERE id = 4; SELECT FROM t FOR UPDATE;; VACUUM FULL t",
        query: "TABLE t",
        expected: Some("1|paid|0 2|paid|9 3|sent|0 5|open|0 6|new|9"),
        expected_result: "t+0~1-0 conflict_count=5",
        ..Case::default()
    };
    check_cases(&[
        Case {
            name: "merge-generated-column",
            setup: "CREATE TABLE t (
                id int PRIMARY KEY, a int, b int, total int GENERATED ALWAYS AS (a + b) STORED);
                INSERT INTO t VALUES (1, 1, 1)",
            mistake: "UPDATE t SET a = 5",
            later: "UPDATE t SET b = 8",
            arguments: &["--merge-columns"],
            query: "TABLE t",
            expected: Some("1|1|8|9"),
            expected_result: "t+0~1-0",
        },
        orders,
        Case {
            name: "independent-updates",
            mistake: "UPDATE t SET status = 'paid'",
            later: "UPDATE t SET status = 'paid' WHERE id = 1; DELETE FROM t WHERE id = 2;
                ALTER TABLE t ADD CHECK (id <> 3 OR status = 'paid');; VACUUM FULL t",
            expected: Some("1|paid|0 3|paid|0 4|open|0 5|open|0"),
            expected_result: "t+0~2-0 conflict_count=3",
            ..orders
        },
        Case {
            name: "merged",
            arguments: &["--merge-columns"],
            expected: Some("1|open|0 2|open|9 3|sent|0 5|open|0 6|new|9"),
            expected_result: "t+0~3-0 conflict_count=3",
            ..orders
        },
        Case {
            name: "changed-identity",
            setup: "CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
                CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10); CREATE TABLE high PARTITION OF t DEFAULT;
                INSERT INTO t VALUES (1, 0), (2, 0); CREATE TABLE heap AS VALUES ('a'), ('b')",
            mistake: "UPDATE t SET id = id * 5; UPDATE heap SET column1 = column1 || 'x'",
            later: "UPDATE t SET n = 1; UPDATE heap SET column1 = 'c' WHERE column1 = 'bx'",
            query: "TABLE t; TABLE heap",
            expected: Some("10|1 5|1 a c"),
            expected_result: "heap+0~1-0 conflict_count=3",
            ..Case::default()
        },
        Case {
            name: "renamed-label",
            setup: "CREATE TYPE size AS ENUM ('a', 'b'); CREATE TABLE t (sizes size[]); INSERT INTO t VALUES ('{a}')",
            mistake: "DELETE FROM t",
            later: "ALTER TYPE size RENAME VALUE 'a' TO 'c'; ALTER TYPE size RENAME VALUE 'b' TO 'a'",
            query: "SELECT count(*) FROM t",
            expected: Some("0"),
            expected_result: "conflict_count=1",
            ..Case::default()
        },
        Case {
            name: "dropped-column",
            setup: "CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c');
                CREATE TABLE heap AS TABLE t",
            mistake: "ALTER TABLE t DROP note; ALTER TABLE heap DROP note",
            later: "UPDATE t SET id = 4 WHERE id = 1; DELETE FROM t WHERE id = 2;; INSERT INTO t VALUES (1), (2);
                UPDATE heap SET id = 5 WHERE id = 1; DELETE FROM heap WHERE id = 2; ALTER TABLE heap RENAME id TO n",
            query: "TABLE t; TABLE heap",
            expected: Some("1|NULL 2|NULL 3|c 3|c 4|a 5|a"),
            expected_result: "heap+0~2-0 t+0~2-0",
            ..Case::default()
        },
        Case {
            name: "dropped-column-and-move",
            setup: "CREATE TABLE t (id int PRIMARY KEY, note text) PARTITION BY LIST (id); CREATE TABLE low PARTITION OF t FOR VALUES IN (1, 2);
                CREATE TABLE high PARTITION OF t DEFAULT; INSERT INTO t VALUES (1, 'a'), (2, 'b')",
            mistake: "ALTER TABLE t DROP note",
            later: "UPDATE t SET id = 3 WHERE id = 1",
            query: "TABLE t",
            expected: Some("2|b 3|NULL"),
            expected_result: "t+0~1-0 conflict_count=1",
            ..Case::default()
        },
        Case {
            name: "changed-definition",
            setup: "CREATE TABLE t AS SELECT generate_series(100, 200, 100) AS cents; CREATE TABLE dropped AS SELECT 1",
            mistake: "DELETE FROM t WHERE cents = 100; DELETE FROM dropped",
            later: "ALTER TABLE t ALTER cents TYPE numeric USING cents / 100; DROP TABLE dropped",
            query: "TABLE t",
            expected: Some("2"),
            expected_result: "conflict_count=2",
            ..Case::default()
        },
    ])
    .await;
}

#[tokio::test]
async fn violates_no_constraint() {
    check_cases(&[
        Case {
            name: "registered-again",
            setup: "CREATE TABLE users (id serial PRIMARY KEY, email text); CREATE UNIQUE INDEX ON users (lower(email)) WHERE id > 0;
                CREATE TABLE posts (id int PRIMARY KEY REFERENCES users ON DELETE CASCADE);
                CREATE TABLE likes (id int REFERENCES posts ON DELETE CASCADE);
                INSERT INTO users (email) SELECT 'u' || generate_series(1, 100);
                INSERT INTO posts SELECT id FROM users; INSERT INTO likes TABLE posts",
            mistake: "DELETE FROM users",
            later: "INSERT INTO users VALUES (DEFAULT, 'U7'), (0, 'u8')",
            query: "SELECT count(*) FROM users; SELECT count(*) FROM likes; SELECT id FROM users WHERE email ILIKE 'u7'",
            expected: Some("101 101 99"),
            expected_result: "likes+99~0-0 posts+99~0-0 users+99~0-0 conflict_count=1 dependent_row_count=2",
            ..Case::default()
        },
        Case {
            name: "foreign-keys",
            setup: "CREATE TABLE parent (id int8 PRIMARY KEY); INSERT INTO parent VALUES (1), (2);
                CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE); INSERT INTO child VALUES (1)",
            mistake: "DELETE FROM child; UPDATE parent SET id = 5 WHERE id = 2; INSERT INTO parent VALUES (3), (4); INSERT INTO child VALUES (4)",
            later: "DELETE FROM parent WHERE id = 1; INSERT INTO child VALUES (3), (5)",
            query: "TABLE parent; TABLE child",
            expected: Some("3 3 5 5"),
            expected_result: "child+0~0-1 parent+0~0-1 conflict_count=3",
            ..Case::default()
        },
        Case {
            name: "reused-key",
            setup: "CREATE TABLE users (name text PRIMARY KEY); INSERT INTO users VALUES ('a'), ('b'), ('c');
                CREATE TABLE cards (name text REFERENCES users ON DELETE CASCADE ON UPDATE CASCADE); INSERT INTO cards TABLE users",
            mistake: "DELETE FROM users WHERE name <> 'b'; UPDATE users SET name = 'x'",
            later: "UPDATE users SET name = name; INSERT INTO users VALUES ('a'), ('b')",
            query: "TABLE cards",
            expected: Some("c x"),
            expected_result: "cards+1~0-0 users+1~0-0 conflict_count=2 dependent_row_count=2",
            ..Case::default()
        },
        Case {
            name: "indexes",
            setup: "CREATE TABLE t (id int PRIMARY KEY, seat int UNIQUE DEFERRABLE, period int4range, code int UNIQUE NULLS NOT DISTINCT,
                  n int, EXCLUDE USING gist (period WITH &&) DEFERRABLE);
                INSERT INTO t VALUES (1, 1, '[1,2)', 1, 1), (2, 2, '[2,4)', 2, 2), (3, 3, NULL, NULL, 3), (4, 4, NULL, 4, 4), (5, 5, NULL, 5, 4)",
            mistake: "DELETE FROM t",
            later: "CREATE UNIQUE INDEX ON t (n); INSERT INTO t VALUES (9, 1, '[3,9)', NULL, 9)",
            query: "SELECT id FROM t",
            expected: Some("5 9"),
            expected_result: "t+1~0-0 conflict_count=4",
            ..Case::default()
        },
        Case {
            name: "row-conditions",
            setup: "CREATE DOMAIN amount AS int; CREATE TABLE t (a int, b int, c amount);
                INSERT INTO t VALUES (NULL, 1, 1), (1, 0, 1), (1, 1, 0), (1, 1, 1)",
            mistake: "DELETE FROM t",
            later: "ALTER TABLE t ALTER a SET NOT NULL, ADD CHECK (b > 0); ALTER DOMAIN amount ADD CHECK (VALUE > 0)",
            query: "TABLE t",
            expected: Some("1|1|1"),
            expected_result: "t+1~0-0 conflict_count=3",
            ..Case::default()
        },
    ])
    .await;
}
