//! Runs generated transactions on the branch under test, and records their commits.

use std::cell::RefCell;

use rand::{Rng, seq::IndexedRandom};
use test_cluster::{Branch, Client, get_current_time, query_rows};
use tokio_postgres::error::SqlState;

use super::record::{Record, Snapshot};
use super::schema::MARKER_TABLE;
use super::statements::StatementGenerator;

const INITIAL_INSERTS_PER_TABLE: usize = 25;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Writer {
    TargetCommit,
    Other,
}

pub struct Workload<'a> {
    generator: StatementGenerator<'a>,
    /// One for each `Writer`.
    sessions: [Client; 2],
    transcript: &'a RefCell<String>,
    pub record: Record,
    /// Tables are also rewritten between the commits of the mistake, and by `ALTER TABLE`.
    pub has_rewrites: bool,
}

impl<'a> Workload<'a> {
    pub async fn create_tables(
        branch: &Branch,
        generator: StatementGenerator<'a>,
        transcript: &'a RefCell<String>,
    ) -> Self {
        let schema = generator.schema;
        let mut workload = Self {
            generator,
            sessions: [branch.connect_client().await, branch.connect_client().await],
            transcript,
            record: Record::default(),
            has_rewrites: false,
        };
        let mut sql = schema.definitions.clone() + &schema.format_add_constraints();
        for _ in 0..INITIAL_INSERTS_PER_TABLE * schema.generated_table_count {
            let table = workload.generator.choose_table();
            sql += &format!(
                "\nDO $do$ BEGIN SET CONSTRAINTS ALL IMMEDIATE; {}; \
                 EXCEPTION WHEN integrity_constraint_violation THEN END $do$;",
                workload.generator.generate_insert(table)
            );
        }
        workload.run_sql(Writer::Other, &sql).await;
        workload.record.current = workload.read_snapshot(Writer::Other).await;
        workload
    }

    async fn read_snapshot(&self, writer: Writer) -> Snapshot {
        Snapshot::read_tables(&self.sessions[writer as usize], self.generator.schema).await
    }

    async fn run_sql(&self, writer: Writer, sql: &str) {
        *self.transcript.borrow_mut() += &format!("/* {writer:?} */ {sql};\n");
        query_rows(&self.sessions[writer as usize], sql).await;
    }

    /// Omits a statement that violates a constraint or needs a lock of the other writer.
    async fn run_statement(&mut self, writer: Writer, statement: &str) {
        let session = &self.sessions[writer as usize];
        let trial = format!("SAVEPOINT trial; SET LOCAL lock_timeout = 50; {statement}");
        let result = session.batch_execute(&trial).await;
        query_rows(session, "ROLLBACK TO trial; RELEASE trial").await;
        if let Err(error) = result {
            let code = error.code().map_or("", |state| state.code());
            // 0A000: a row cannot move out of a partition to which a foreign key refers.
            let is_expected = code.starts_with("23") || ["55P03", "0A000"].contains(&code);
            assert!(is_expected, "{statement}: {error:?}");
            return;
        }
        let sql = match self.generator.random.random_range(0..10) {
            0 => format!("SAVEPOINT step; {statement}; ROLLBACK TO step; RELEASE step"),
            1 => format!("SAVEPOINT step; {statement}"),
            2 | 3 => format!("SAVEPOINT step; {statement}; RELEASE step"),
            _ => statement.to_owned(),
        };
        *self.transcript.borrow_mut() += &format!("/* {writer:?} */ {sql};\n");
        let sql = format!("SET LOCAL lock_timeout = 1000; {sql}");
        if let Err(error) = session.batch_execute(&sql).await {
            // An inserted row has another tag than in the trial, so its trigger locks another counter.
            let is_locked = error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE);
            // A key from a sequence differs too, and a move to another partition checks the row's references.
            let is_violation = error.code() == Some(&SqlState::FOREIGN_KEY_VIOLATION)
                && (sql.contains("= DEFAULT") || sql.contains("nextval"));
            assert!(is_locked || is_violation, "{sql}: {error:?}");
            self.run_sql(writer, "ROLLBACK").await;
            self.begin_transaction(writer).await;
        }
    }

    async fn begin_transaction(&self, writer: Writer) {
        self.run_sql(writer, "BEGIN; SET CONSTRAINTS ALL IMMEDIATE")
            .await;
    }

    async fn run_statements(&mut self, writer: Writer) {
        for _ in 0..self.generator.random.random_range(1..=5) {
            let statement = self.generator.generate_statement();
            self.run_statement(writer, &statement).await;
        }
    }

    async fn commit_transaction(&mut self, writer: Writer) {
        self.run_sql(writer, "COMMIT").await;
        let snapshot = self.read_snapshot(writer).await;
        self.record.add_commit(
            self.generator.schema,
            snapshot,
            writer == Writer::TargetCommit,
        );
    }

    async fn commit_other_transactions(&mut self, count_max: usize) {
        for _ in 0..self.generator.random.random_range(0..=count_max) {
            self.begin_transaction(Writer::Other).await;
            self.run_statements(Writer::Other).await;
            self.commit_transaction(Writer::Other).await;
        }
    }

    async fn rewrite_table(&mut self) {
        if !self.has_rewrites {
            return;
        }
        let name = &self.generator.choose_table().name;
        let sql = match self.generator.random.random_range(0..3) {
            0 => return,
            1 => format!("VACUUM FULL {name}"),
            _ => format!(
                "ALTER TABLE {name} ADD extra float8 DEFAULT random(); ALTER TABLE {name} DROP extra"
            ),
        };
        self.run_sql(Writer::Other, &sql).await;
        // The rows may have a new `xmin`, but were not written.
        self.record.current = self.read_snapshot(Writer::Other).await;
    }

    /// Commits the mistake and the other transactions. Returns the number of the mistake's commits,
    /// and the arguments that name their period, which has other commits only if `is_interleaved`.
    pub async fn commit_history(&mut self, is_interleaved: bool) -> (usize, Vec<String>) {
        let commit_count = self.generator.random.random_range(1..=3);
        let mut period = Vec::new();
        for index in 0..commit_count {
            self.begin_transaction(Writer::TargetCommit).await;
            self.run_statements(Writer::TargetCommit).await;
            if index == 0 || is_interleaved {
                self.commit_other_transactions(2).await;
            }
            if self.generator.random.random_bool(0.05) {
                let sql = format!("TRUNCATE {} CASCADE", self.generator.choose_table().name);
                self.run_statement(Writer::TargetCommit, &sql).await;
            }
            self.run_statements(Writer::TargetCommit).await;
            let sql = format!("DELETE FROM {MARKER_TABLE} WHERE tag = {}", index + 1);
            self.run_sql(Writer::TargetCommit, &sql).await;
            if index == 0 {
                period.push(format!("--since={}", get_current_time()));
            }
            self.commit_transaction(Writer::TargetCommit).await;
            self.rewrite_table().await;
        }
        period.push(format!("--until={}", get_current_time()));
        for _ in 0..2 {
            self.commit_other_transactions(2).await;
            self.rewrite_table().await;
            if self.generator.random.random_bool(0.2) {
                let option = ["", "FREEZE", "FULL"]
                    .choose(&mut self.generator.random)
                    .unwrap();
                let sql = format!("VACUUM {option} {}", self.generator.choose_table().name);
                self.run_sql(Writer::Other, &sql).await;
            }
        }
        (commit_count, period)
    }

    /// Records the writes of a transaction that stays open until `commit_concurrent_transaction`.
    pub async fn begin_concurrent_transaction(&mut self) {
        self.begin_transaction(Writer::Other).await;
        for _ in 0..6 {
            let statement = self.generator.generate_concurrent_statement();
            self.run_statement(Writer::Other, &statement).await;
        }
        let snapshot = self.read_snapshot(Writer::Other).await;
        self.record.committed_rows = Some(self.record.current.rows.clone());
        self.record
            .add_commit(self.generator.schema, snapshot, false);
    }

    pub async fn is_blocking_session(&self) -> bool {
        is_blocking_session(&self.sessions[Writer::Other as usize]).await
    }

    pub async fn commit_concurrent_transaction(&self) {
        self.run_sql(Writer::Other, "COMMIT /* during the undo */")
            .await;
    }
}

/// Whether another session waits for a lock of `client`.
pub async fn is_blocking_session(client: &Client) -> bool {
    let sql = "SELECT FROM pg_locks
        WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))";
    !query_rows(client, sql).await.is_empty()
}
