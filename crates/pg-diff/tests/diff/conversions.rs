//! A script is refused after a change that would have given its rows other values, until both databases have had it.
//! A second thread closes the sessions of a refused comparison, whose locks `run_sql` waits for.

use crate::{Databases, join_script};

const COLUMNS: &str = "id int PRIMARY KEY, total int, note varchar(9), state state, place place";
const TYPES: &str = "CREATE TYPE state AS ENUM ('a', 'b'); CREATE TYPE place AS (x int, y int)";
const ROWS: &str = "INSERT INTO t VALUES (1, -12, NULL, 'a', '(1,2)'), (2, 12, 'n', 'b', '(3,4)')";

/// Each change, and the cause that its refusal names.
const CHANGES: [(&str, &str); 14] = [
    (
        "ALTER TABLE t ALTER total TYPE bigint",
        "column total is integer",
    ),
    (
        "ALTER TABLE t ALTER total TYPE bigint USING abs(total)",
        "column total is integer",
    ),
    (
        "ALTER TABLE t ALTER total TYPE int USING abs(total)",
        "may have converted",
    ),
    (
        "ALTER TABLE t ALTER note TYPE text",
        "column note is character varying(9)",
    ),
    (
        "ALTER TABLE t ALTER note TYPE varchar(9) USING coalesce(note, '')",
        "may have converted",
    ),
    (
        "ALTER TABLE t ALTER total TYPE bigint USING total * 100; ALTER TABLE t ALTER total TYPE int",
        "may have converted",
    ),
    (
        "ALTER TABLE t ADD days int DEFAULT 30; ALTER TABLE t ALTER days SET DEFAULT 7; VACUUM FULL t",
        "these columns: days",
    ),
    (
        "ALTER TABLE t ADD days int; UPDATE t SET days = id; ALTER TABLE t ALTER days SET NOT NULL",
        "these columns: days",
    ),
    (
        "ALTER TABLE t ADD currency text; UPDATE t SET currency = 'USD'; ALTER TABLE t ADD CHECK (total IS NULL OR currency IS NOT NULL)",
        "these columns: currency",
    ),
    (
        "ALTER TABLE t ADD currency text DEFAULT ''; UPDATE t SET currency = 'USD'; ALTER TABLE t ADD CHECK (currency <> '')",
        "these columns: currency",
    ),
    (
        "ALTER TYPE state RENAME VALUE 'a' TO 'z'",
        "type public.state with the label 'a'",
    ),
    (
        "ALTER TYPE state RENAME VALUE 'a' TO 'z'; ALTER TYPE state RENAME VALUE 'b' TO 'a'; ALTER TYPE state RENAME VALUE 'z' TO 'b'",
        "may have converted",
    ),
    (
        "ALTER TYPE place DROP ATTRIBUTE x, ADD ATTRIBUTE z int",
        "attributes (x integer, y integer)",
    ),
    (
        "ALTER TABLE t ALTER id TYPE int USING id + 10",
        "may have converted",
    ),
];

/// Without `overwrite`, which would give every row its old values.
async fn build_script(
    databases: &Databases,
    without_conversion: bool,
) -> pg_session::Result<String> {
    let request = outcomes::Diff {
        tables: vec!["t".to_owned()],
        sql: true,
        without_conversion,
        ..outcomes::Diff::default()
    };
    Ok(join_script(&databases.run_request(request).await?))
}

/// `layout` ends the `CREATE TABLE` of `t`, and `mistake` removes its first row.
async fn assert_refused_until_both_have_change(
    layout: &str,
    mistake: &str,
    changes: &[(&str, &str)],
) {
    for (change, cause) in changes {
        let databases = Databases::create(
            &format!("{TYPES}; CREATE TABLE t ({COLUMNS}) {layout}"),
            &format!("{mistake}; {change}"),
        );
        let error = build_script(&databases, false).await.expect_err(change);
        for expected in [cause, "--without-conversion"] {
            assert!(error.message.contains(expected), "{change}: {error:?}");
        }
        if !cause.starts_with("may have") {
            build_script(&databases, true).await.expect_err(change);
        }
        databases.run_sql("old", change);
        databases.run_sql("new", &build_script(&databases, true).await.expect(change));
        databases.assert_same_results(&["TABLE t"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_deleted_row_until_both_databases_have_the_change() {
    assert_refused_until_both_have_change(
        &format!("; {ROWS}"),
        "DELETE FROM t WHERE id = 1",
        &CHANGES,
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_dropped_inheritance_child_until_both_databases_have_the_change() {
    let layout = format!(
        "; CREATE TABLE child () INHERITS (t); {}",
        ROWS.replace("INTO t", "INTO child")
    );
    assert_refused_until_both_have_change(&layout, "DROP TABLE child", &CHANGES).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_dropped_partition_until_both_databases_have_the_change() {
    let layout = format!(
        "PARTITION BY LIST (id); CREATE TABLE child PARTITION OF t FOR VALUES IN (1); CREATE TABLE rest PARTITION OF t FOR VALUES IN (2); {ROWS}"
    );
    // The last change alters the partition key.
    assert_refused_until_both_have_change(&layout, "DROP TABLE child", &CHANGES[..13]).await;
    assert_refused_until_both_have_change(&layout, "DROP TABLE child, rest", &CHANGES[2..3]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_detached_partition_until_it_has_the_type_of_its_parent() {
    let change = "ALTER TABLE t ALTER note TYPE text";
    let databases = Databases::create(
        &format!(
            "{TYPES}; CREATE TABLE t ({COLUMNS}) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF t DEFAULT; {ROWS}"
        ),
        &format!("DELETE FROM t; ALTER TABLE t DETACH PARTITION part; {change}"),
    );
    for (table, database, change) in [
        ("public.t,", "old", change),
        (
            "public.part,",
            "new",
            "ALTER TABLE part ALTER note TYPE text",
        ),
    ] {
        let error = build_script(&databases, true).await.unwrap_err();
        assert!(error.message.contains(table), "{error:?}");
        databases.run_sql(database, change);
    }
    databases.run_sql("new", &build_script(&databases, true).await.unwrap());
    databases.assert_same_results(&["TABLE t"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_table_or_partition_that_a_converted_copy_has_replaced() {
    let copy = "CREATE TABLE copy (LIKE t INCLUDING ALL);
        INSERT INTO copy SELECT id, total * 100, note, state, place FROM t";
    for (layout, swap, name) in [
        (
            "",
            "DROP TABLE t; ALTER TABLE copy RENAME TO t",
            "public.t of",
        ),
        (
            "PARTITION BY LIST (id); CREATE TABLE part PARTITION OF t DEFAULT",
            "DROP TABLE part; ALTER TABLE copy RENAME TO part; ALTER TABLE t ATTACH PARTITION part DEFAULT",
            "public.part of",
        ),
    ] {
        let databases = Databases::create(
            &format!("{TYPES}; CREATE TABLE t ({COLUMNS}) {layout}; {ROWS}"),
            &format!("DELETE FROM t WHERE id = 1; {copy}; {swap}"),
        );
        let error = build_script(&databases, false).await.expect_err(swap);
        for expected in [name, "--without-conversion"] {
            assert!(error.message.contains(expected), "{error:?}");
        }
        databases.run_sql("old", &format!("{copy}; {swap}"));
        databases.run_sql("new", &build_script(&databases, true).await.expect(swap));
        databases.assert_same_results(&["TABLE t"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn accepts_changes_that_convert_no_value() {
    for change in [
        "TRUNCATE t",
        "DELETE FROM t; VACUUM FULL t",
        "DELETE FROM t; ALTER TABLE t ALTER total SET NOT NULL; ALTER TABLE t RENAME note TO remark",
        "DELETE FROM t; ALTER TYPE state ADD VALUE 'c' BEFORE 'b'",
        "DELETE FROM t; ALTER TABLE t ADD doubled int GENERATED ALWAYS AS (id * 2) STORED",
        "ALTER TABLE t DROP total, ADD days int DEFAULT random()",
    ] {
        let databases = Databases::create(
            &format!("{TYPES}; CREATE TABLE t ({COLUMNS}); {ROWS}"),
            change,
        );
        databases.run_sql("new", &build_script(&databases, false).await.expect(change));
        databases.assert_same_results(&["SELECT id, total, state, place FROM t"]);
    }
}
