//! The provenance records in a branch's archived log.

use crate::stock_log::StockLog;
use std::collections::{HashMap, HashSet};
use test_cluster::{Branch, TestCluster, query_i64, query_rows, query_text};
use tokio_postgres::Client;
use types::provenance::{
    ColumnOperation, Conversion, FileContents, FirstValue, FullRecord, OtherWrites, Record,
    Statement,
};

struct LoggedCommit {
    lsn: u64,
    record_lsn: u64,
    record_bytes: u64,
    record: Record,
}

struct Fixture {
    cluster: TestCluster,
    branch: Branch,
    client: Client,
}

impl Fixture {
    async fn start() -> Self {
        let cluster = TestCluster::start().await;
        let branch = cluster.create_tenant("shop").await;
        let client = connect_client(&branch).await;
        Self {
            cluster,
            branch,
            client,
        }
    }

    async fn run_statements(&self, statements: &[&str]) {
        for sql in statements {
            query_rows(&self.client, sql).await;
        }
    }

    /// Returns the commits of the test's sessions, and the main data of all provenance records.
    async fn read_log(&self) -> (Vec<LoggedCommit>, Vec<u8>) {
        let log = StockLog::download(&self.cluster, &self.branch).await;
        let mut decoder = pg_wal::Decoder::new(log.start_lsn, &log.wal);
        let (mut commits, mut bytes) = (Vec::new(), Vec::new());
        let (mut pending, mut selected_lsns) = (HashMap::new(), HashSet::new());
        while let Some(record) = decoder.decode_next().unwrap() {
            if record.is_provenance() {
                bytes.extend_from_slice(record.main_data);
                let decoded = Record::decode(record.main_data, record.end_lsn.0).unwrap();
                let is_selected = match &decoded {
                    Record::Full(it) => it.session.application_name.starts_with("test"),
                    Record::Short(it) => selected_lsns.contains(&it.full_record_lsn),
                };
                selected_lsns.extend(is_selected.then_some(record.end_lsn.0));
                let commit = LoggedCommit {
                    lsn: 0,
                    record_lsn: record.end_lsn.0,
                    record_bytes: record.end_lsn.bytes_since(record.start_lsn),
                    record: decoded,
                };
                pending.insert(record.xid, is_selected.then_some(commit));
            } else if record.get_commit_time().is_some() {
                let commit = pending
                    .remove(&record.xid)
                    .expect("a commit has provenance");
                commits.extend(commit.map(|commit| LoggedCommit {
                    lsn: record.end_lsn.0,
                    ..commit
                }));
            }
        }
        (commits, bytes)
    }

    async fn list_full_records(&self) -> Vec<FullRecord> {
        let commits = self.read_log().await.0.into_iter();
        Vec::from_iter(commits.filter_map(|commit| match commit.record {
            Record::Full(record) => Some(*record),
            Record::Short(_) => None,
        }))
    }

    async fn list_statements(&self) -> Vec<Statement> {
        let records = self.list_full_records().await.into_iter();
        records.flat_map(|it| it.effects.statements).collect()
    }
}

async fn connect_client(branch: &Branch) -> Client {
    let client = branch.connect_client().await;
    query_rows(&client, "SET application_name = test").await;
    client
}

fn format_effects(statement: &Statement) -> String {
    let columns = statement.columns.iter().map(|change| {
        let operation = match &change.operation {
            ColumnOperation::Add { first_value, .. } => match first_value {
                FirstValue::Constant(text) => format!("add {text}"),
                other => format!("add {other:?}"),
            },
            ColumnOperation::Convert {
                new_type,
                conversion: Conversion::Casts(types),
            } => {
                let oids = Vec::from_iter(types.iter().map(|it| it.oid));
                format!("cast {oids:?} to {}", new_type.oid)
            }
            ColumnOperation::Convert { .. } => "expression".into(),
            ColumnOperation::Drop => "drop".into(),
        };
        format!("{} {operation}", change.number)
    });
    let files = statement.replaced_files.iter();
    let files = files.map(|file| format!("{:?}", file.contents));
    Vec::from_iter(columns.chain(files)).join(", ")
}

#[tokio::test]
async fn records_what_each_statement_did_to_each_column() {
    let steps = [
        (
            "CREATE TABLE t (a int, b int); INSERT INTO t VALUES (1, 2)",
            "",
        ),
        ("ALTER TABLE t ADD c text", "3 add Null"),
        (
            "SET DateStyle = German; ALTER TABLE t ADD d date DEFAULT '2020-03-04', ALTER d SET DEFAULT now()",
            "4 add 2020-03-04",
        ),
        (
            "ALTER TABLE t ADD e int DEFAULT -1, ADD f int, ALTER a TYPE bigint",
            "5 add -1, 6 add Null, 1 cast [] to 20, OrderedCopy",
        ),
        ("ALTER TABLE t ADD g serial", "7 add Computed, OrderedCopy"),
        (
            "ALTER TABLE t ADD h float DEFAULT random(), ALTER h SET DEFAULT NULL",
            "8 add Computed, OrderedCopy",
        ),
        (
            "ALTER TABLE t ALTER b TYPE bigint USING (t.b::text)::bigint",
            "2 cast [25, 20] to 20, OrderedCopy",
        ),
        (
            "ALTER TABLE t ALTER b TYPE bigint USING a",
            "2 expression, OrderedCopy",
        ),
        ("ALTER TABLE t ALTER c TYPE varchar", "3 cast [] to 1043"),
        ("ALTER TABLE t DROP c, ALTER a SET NOT NULL", "3 drop"),
        (
            "DO $$ BEGIN
               BEGIN ALTER TABLE t DROP a; ALTER TABLE t ALTER b TYPE int USING 1 / (b - b);
               EXCEPTION WHEN division_by_zero THEN END;
               ALTER TABLE t DROP d;
             END $$",
            "4 drop",
        ),
        ("CREATE TABLE child () INHERITS (t)", ""),
        (
            "ALTER TABLE t ALTER e TYPE bigint USING e + 1",
            "5 expression, 3 expression, OrderedCopy, OrderedCopy",
        ),
        ("VACUUM FULL pg_class, child", "OrderedCopy"),
        ("CREATE INDEX i ON child (a)", ""),
        ("CLUSTER child USING i", "Other"),
        (
            "CREATE TEMP TABLE s (a int); ALTER TABLE s ADD b int; TRUNCATE s, child",
            "Empty",
        ),
    ];
    let fixture = Fixture::start().await;
    fixture.run_statements(&steps.map(|step| step.0)).await;
    let statements = fixture.list_statements().await;
    assert_eq!(
        Vec::from_iter(statements.iter().map(format_effects)),
        steps.map(|step| step.1)
    );
    let file = statements[statements.len() - 1].replaced_files[0];
    let sql = "SELECT (oid, relfilenode) FROM pg_class WHERE relname = 'child'";
    assert_eq!(
        query_text(&fixture.client, sql).await,
        format!("({},{})", file.table_oid, file.new_file_number)
    );
    assert!(
        statements[3]
            .settings
            .contains(&("DateStyle".into(), "German, DMY".into()))
    );
    assert_eq!(
        query_text(&fixture.client, "SHOW synchronize_seqscans").await,
        "on"
    );
}

#[tokio::test]
async fn a_rewrite_copies_rows_in_order_after_a_partial_scan() {
    let fixture = Fixture::start().await;
    // Only a table of more than a quarter of the shared buffers has synchronized scans.
    let sql = "SELECT setting::int8 / 4 + 1000 FROM pg_settings WHERE name = 'shared_buffers'";
    let row_count = query_i64(&fixture.client, sql).await;
    fixture
        .run_statements(&[
            "CREATE TABLE t (id int, body char(900)) WITH (fillfactor = 10)",
            &format!("INSERT INTO t SELECT generate_series(1, {row_count}), ''"),
            "SET max_parallel_workers_per_gather = 0; SELECT FROM t WHERE id = 900 LIMIT 1",
        ])
        .await;
    assert!(query_i64(&fixture.client, "SELECT id FROM t LIMIT 1").await > 1);
    fixture
        .run_statements(&["ALTER TABLE t ALTER id TYPE bigint"])
        .await;
    let sql = "SELECT id FROM t WHERE ctid = '(0,1)'";
    assert_eq!(query_i64(&fixture.client, sql).await, 1);
    let statement = fixture.list_statements().await.pop().unwrap();
    assert_eq!(
        statement.replaced_files[0].contents,
        FileContents::OrderedCopy
    );
}

#[tokio::test]
async fn records_no_password_comment_or_row_value() {
    let fixture = Fixture::start().await;
    fixture
        .run_statements(&[
            "-- CREATE ROLE old PASSWORD 'secret'
             CREATE TABLE t (a text); CREATE ROLE r PASSWORD 'secret'; INSERT INTO t VALUES ('secret')",
            "DO $$ BEGIN ALTER ROLE r PASSWORD 'secret'; ALTER TABLE t ADD b int; END $$",
            "ALTER TABLE t ALTER a TYPE text USING md5(a || 'secret')",
            "CREATE VIEW v AS SELECT 'secret'; CREATE TABLE u AS SELECT 'secret' a",
        ])
        .await;
    let statements = fixture.list_statements().await;
    assert_eq!(
        Vec::from_iter(
            statements
                .iter()
                .map(|it| it.text.as_ref().unwrap_or(&it.command))
        ),
        [
            "CREATE TABLE t (a text)",
            "CREATE ROLE",
            "ALTER ROLE",
            "ALTER TABLE t ADD b int",
            "ALTER TABLE t ALTER a TYPE text USING md5(a || '?')",
            "CREATE VIEW",
            "CREATE TABLE AS",
        ]
    );
    let bytes = fixture.read_log().await.1;
    assert!(!String::from_utf8_lossy(&bytes).contains("secret"));
}

#[tokio::test]
async fn links_the_commits_of_a_run_with_40_bytes_each() {
    let fixture = Fixture::start().await;
    let setup = fixture.branch.connect_client().await;
    query_rows(
        &setup,
        "CREATE TABLE t (id int); CREATE ROLE r; GRANT r TO owner",
    )
    .await;
    let insert = "INSERT INTO t VALUES (1)";
    let sql = "SET ROLE r; SELECT pg_current_xact_id(), pg_sleep(0.2)";
    fixture.run_statements(&[sql, "RESET ROLE", insert]).await;
    let rollback = format!("BEGIN; {insert}; ROLLBACK");
    fixture
        .run_statements(&["SELECT pg_sleep(2.1)", "TABLE t", &rollback, insert])
        .await;
    tokio::time::sleep(std::time::Duration::from_millis(2100)).await;
    fixture
        .run_statements(&[insert, "SET application_name = test_2", insert])
        .await;
    fixture.cluster.suspend_compute(&fixture.branch).await;
    query_rows(&connect_client(&fixture.branch).await, insert).await;

    let commits = fixture.read_log().await.0;
    assert_eq!(commits.len(), 6);
    for (previous, commit) in commits.iter().zip(&commits[1..3]) {
        let Record::Short(record) = commit.record else {
            panic!("expected a short record, got {:?}", commit.record);
        };
        assert_eq!(
            (record.full_record_lsn, record.previous_commit_lsn),
            (commits[0].record_lsn, Some(previous.lsn))
        );
    }
    // A record that crosses a page boundary also spans that page's header.
    assert_eq!(commits[1].record_bytes.min(commits[2].record_bytes), 40);
    let records = fixture.list_full_records().await;
    let describe_run = |it: &FullRecord| {
        let is_first_session = it.session.id == records[0].session.id;
        (
            is_first_session,
            it.run.index,
            it.session.is_reused,
            it.previous_commit_lsn,
        )
    };
    assert_eq!(
        Vec::from_iter(records.iter().map(describe_run)),
        [
            (true, 0, false, None),
            (true, 1, false, None),
            (true, 2, true, None),
            (false, 0, false, None)
        ]
    );
    assert_eq!(records[0].session.role, "owner");
    assert!(records[0].duration_milliseconds >= 200);
}

#[tokio::test]
async fn records_the_tables_that_triggers_wrote() {
    let fixture = Fixture::start().await;
    fixture
        .run_statements(&[
            "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES t ON DELETE CASCADE);
             CREATE TABLE archive (id int);
             CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql
               AS 'BEGIN INSERT INTO archive VALUES (OLD.id); RETURN OLD; END';
             CREATE TRIGGER f BEFORE DELETE ON t FOR EACH ROW EXECUTE FUNCTION f();
             INSERT INTO t VALUES (1), (2)",
            "DELETE FROM t WHERE id = 1",
            "DELETE FROM t; DELETE FROM child; INSERT INTO archive VALUES (0)",
        ])
        .await;
    let mut files = Vec::new();
    for name in ["child", "archive"] {
        let sql = format!("SELECT pg_relation_filenode('{name}')");
        files.push(query_i64(&fixture.client, &sql).await as u32);
    }
    let records = fixture.list_full_records().await;
    let list_writes = |record: &FullRecord| {
        let writes = record.effects.trigger_writes.iter();
        Vec::from_iter(writes.map(|it| (it.file_number, it.other_writes)))
    };
    assert_eq!(
        Vec::from_iter(records.iter().map(list_writes)),
        [
            vec![],
            vec![(files[0], OtherWrites::None), (files[1], OtherWrites::None)],
            vec![
                (files[0], OtherWrites::Deletes),
                (files[1], OtherWrites::Any)
            ]
        ]
    );
}
