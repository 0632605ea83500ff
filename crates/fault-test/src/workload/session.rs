//! One connection, and the SQL of the workload. Records every statement's result.

use std::sync::atomic::Ordering;
use std::sync::{Arc, LazyLock};

use anyhow::Context;
use rand::{random_bool, random_range};
use tokio_postgres::config::SslMode;
use tokio_postgres::error::SqlState;
use tokio_postgres::tls::MakeTlsConnect;
use tokio_postgres::{Client, Config, NoTls, SimpleQueryMessage, Socket};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_util::task::AbortOnDropHandle;

use super::ledger::{Ledger, LedgerQuery, UPDATED_ROW_COUNT};
use super::passwords::{Password, Validity};
use super::{Branch, LastCommit};
use crate::record::*;

pub const MIGRATION_VIEW_PREFIX: &str = "public.migration_";
const ACCOUNT_COUNT: u32 = 2000;
const REBUILT_ROW_COUNT: i64 = 1000;
/// A transaction deletes most rows of the one this many before it in its chain.
const DELETION_DISTANCE: u32 = 200;
/// The record of an error holds this many words of its statement.
const RECORDED_WORD_COUNT: usize = 8;

/// The lock timeout frees a backend whose client has abandoned it.
const SESSION_SETTINGS: &str = "SET lock_timeout = '2s'; SET enable_seqscan = off; SET jit = off";
const READ_HEADS: &str = "SELECT string_agg(transaction_id::text, ' ' ORDER BY chain) FROM heads";
const READ_IDENTITY: &str = "SELECT obj_description('heads'::regclass, 'pg_class')";
const READ_ALL_ROWS: &str = "
    SELECT (SELECT string_agg(transaction_id::text, ' ' ORDER BY chain) FROM heads),
        count(*),
        (SELECT count(*) FROM entries WHERE chain >= 0),
        coalesce(sum(hashtext(payload)), 0),
        (SELECT sum(balance * id) FROM accounts) + (SELECT sum(amount) FROM rebuilt)
    FROM entries";

type ConnectionTask = AbortOnDropHandle<Result<(), tokio_postgres::Error>>;

pub struct Session {
    branch: Arc<Branch>,
    /// The branch that the URL of `branch` reached, which a promotion changes.
    branch_id: String,
    /// Whether the administrator changes this tenant's branch names and password.
    records_lookups: bool,
    /// That of this session's ordinary reads.
    pub read_kind: ReadKind,
    connection_time: Time,
    client: Client,
    _connection: ConnectionTask,
}

impl Session {
    pub async fn connect(branch: Arc<Branch>) -> anyhow::Result<Self> {
        let password = branch.context.passwords.find_password(&branch);
        Self::open_session(branch, password, ReadKind::Ordinary).await
    }

    pub async fn connect_to_replica(branch: Arc<Branch>) -> anyhow::Result<Self> {
        let password = branch.context.passwords.find_password(&branch);
        Self::open_session(branch, password, ReadKind::Replica).await
    }

    /// `password` replaces the one in the URL.
    pub async fn connect_with_password(
        branch: Arc<Branch>,
        password: Option<Password>,
    ) -> anyhow::Result<Self> {
        // A password that must fail is tried on the replicas too.
        let is_replica = branch.context.settings.has_replica_reads && random_bool(0.5);
        let read_kind = if is_replica {
            ReadKind::Replica
        } else {
            ReadKind::Ordinary
        };
        Self::open_session(branch, password, read_kind).await
    }

    async fn open_session(
        branch: Arc<Branch>,
        password: Option<Password>,
        read_kind: ReadKind,
    ) -> anyhow::Result<Self> {
        let mut config: Config = branch.url.parse()?;
        if read_kind == ReadKind::Replica {
            config.user(format!("{}~replica", config.get_user().unwrap_or_default()));
        }
        if let Some(password) = &password {
            config.password(&password.bytes);
        }
        let start = get_time();
        let result = match config.get_ssl_mode() {
            SslMode::Require => open_connection(&config, load_tls_connector()?).await,
            _ => open_connection(&config, NoTls).await,
        };
        record_connection(&branch, password.as_ref(), start, result.as_ref().err());
        let (client, _connection) = result?;
        let mut session = Self {
            branch_id: branch.id.clone(),
            records_lookups: password.is_some(),
            read_kind,
            branch,
            connection_time: start,
            client,
            _connection,
        };
        session.execute_sql(SESSION_SETTINGS).await?;
        if session.records_lookups && session.branch.name == "main" {
            let result = session.client.query_one(READ_IDENTITY, &[]).await;
            let row =
                result.inspect_err(|error| session.record_statement_error(READ_IDENTITY, error))?;
            session.branch_id = row.try_get(0)?;
        }
        Ok(session)
    }

    /// Stores the branch's ID in its database, where clients find it after a promotion.
    pub async fn write_identity(&self) -> anyhow::Result<()> {
        let sql = format!("COMMENT ON TABLE heads IS '{}'", self.branch.id);
        self.execute_sql(&sql).await
    }

    /// Records which branch answered a request that was sent at `start`.
    fn record_route(&self, start: Time) {
        if self.records_lookups {
            let (recorder, key) = (&self.branch.context.recorder, self.branch.get_name_key());
            recorder.record_lookup(key, Some(&self.branch_id), start);
        }
    }

    fn record_statement_error(&self, sql: &str, error: &tokio_postgres::Error) {
        let words = Vec::from_iter(sql.split_whitespace().take(RECORDED_WORD_COUNT));
        let request = format!("{:?} request `{}`", self.read_kind, words.join(" "));
        record_error(&self.branch, &request, error);
    }

    pub async fn execute_sql(&self, sql: &str) -> anyhow::Result<()> {
        self.query_integers(sql).await.map(drop)
    }

    /// Returns the integers in all columns of all rows of all statements.
    pub async fn query_integers(&self, sql: &str) -> anyhow::Result<Vec<i64>> {
        let result = self.client.simple_query(sql).await;
        let mut integers = Vec::new();
        for message in result.inspect_err(|error| self.record_statement_error(sql, error))? {
            if let SimpleQueryMessage::Row(row) = message {
                let columns = (0..row.len()).filter_map(|index| row.get(index));
                for text in columns.flat_map(str::split_whitespace) {
                    integers.push(text.parse()?);
                }
            }
        }
        Ok(integers)
    }

    /// Returns whether the tables exist.
    pub async fn has_tables(&self) -> anyhow::Result<bool> {
        let sql = "SELECT count(to_regclass('heads'))";
        Ok(self.query_integers(sql).await? == [1])
    }

    pub async fn create_tables(&self) -> anyhow::Result<()> {
        let chain_count = self.branch.context.settings.chain_count;
        let ledger = self
            .branch
            .ledger
            .map(Ledger::format_creation)
            .unwrap_or_default();
        let has_replica_reads = self.branch.context.settings.has_replica_reads;
        let versions = has_replica_reads
            .then(super::long_snapshots::format_creation)
            .unwrap_or_default();
        let sql = format!(
            "CREATE TABLE heads (chain int PRIMARY KEY, sequence bigint NOT NULL DEFAULT 0,
                 transaction_id bigint NOT NULL DEFAULT 0, previous_id bigint NOT NULL DEFAULT 0);
             CREATE TABLE entries (chain int, sequence bigint, part int, payload text NOT NULL,
                 serial bigserial UNIQUE, PRIMARY KEY (chain, sequence, part));
             CREATE TABLE rebuilt AS SELECT 0::bigint AS amount;
             CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL DEFAULT 0);
             CREATE TABLE steps (name text PRIMARY KEY);
             INSERT INTO heads SELECT generate_series(0, {chain_count} - 1);
             INSERT INTO accounts SELECT generate_series(1, {ACCOUNT_COUNT});
             {versions} {ledger}"
        );
        self.execute_sql(&sql).await
    }

    /// Begins a transaction that extends chain `chain_index`, and executes all of it but COMMIT.
    /// With `updates_account`, it also locks rows that other transactions need.
    pub async fn begin_transaction(
        &self,
        chain_index: usize,
        updates_account: bool,
    ) -> anyhow::Result<Transaction> {
        let id = self.branch.context.next_id.fetch_add(1, Ordering::Relaxed);
        let mut sql = format_entry_statements(id, chain_index);
        let mut weighted_balance_sum = 0;
        let is_migration = updates_account && random_bool(0.01);
        if updates_account {
            // A few accounts are far busier than the rest. The shared lock creates multixacts.
            let account = f64::from(ACCOUNT_COUNT).powf(rand::random()) as i64;
            let amount = random_range(1..1000);
            weighted_balance_sum = account * amount;
            sql += &format!(
                "SELECT FROM accounts WHERE id = 1 FOR KEY SHARE;
                 UPDATE accounts SET balance = balance + {amount} WHERE id = {account};"
            );
            if is_migration {
                weighted_balance_sum += REBUILT_ROW_COUNT * amount;
                sql += &format_rebuild_statements(id, amount);
                self.branch
                    .context
                    .connection_times
                    .lock()
                    .insert(id, self.connection_time);
            }
        }
        let started_at = get_time();
        let values = self.query_integers(&sql).await?;
        let [
            previous_id,
            compute_id,
            inserted,
            added_hash,
            deleted,
            removed_hash,
        ] = values[..]
        else {
            let message = format!("{}: transaction {id} returned {values:?}", self.branch.id);
            let recorder = &self.branch.context.recorder;
            recorder.record_failure(crate::check::Promise::Atomicity, message.clone());
            anyhow::bail!(message);
        };
        Ok(Transaction {
            id,
            branch: self.branch_id.clone(),
            chain_index,
            is_migration,
            previous_id: previous_id.cast_unsigned(),
            compute_id,
            started_at,
            commit_sent_at: Time::MAX,
            delta: Digest {
                row_count: inserted - deleted,
                index_row_count: inserted - deleted,
                payload_hash_sum: added_hash - removed_hash,
                weighted_balance_sum,
            },
        })
    }

    pub async fn commit_transaction(&self, mut transaction: Transaction) -> anyhow::Result<()> {
        let recorder = &self.branch.context.recorder;
        let (id, compute_id, sent_at) = (transaction.id, transaction.compute_id, get_time());
        transaction.commit_sent_at = sent_at;
        recorder.record_event(Event::Transaction(transaction));
        self.execute_sql("COMMIT").await?;
        let time = get_time();
        recorder.record_event(Event::Acknowledgement { id, time });
        self.record_route(sent_at);
        let interval = Interval {
            start: sent_at,
            end: time,
        };
        self.branch.note_commit(LastCommit {
            compute_id,
            interval,
        });
        Ok(())
    }

    /// Commits a transaction, or occasionally first rolls one back.
    pub async fn extend_chain(&self, chain_index: usize) -> anyhow::Result<()> {
        if random_bool(0.03) {
            self.begin_transaction(chain_index, true).await?;
            self.execute_sql("ROLLBACK").await?;
        }
        let transaction = self.begin_transaction(chain_index, true).await?;
        self.commit_transaction(transaction).await
    }

    /// Commits a dense writer's transaction, or occasionally rolls it back.
    pub async fn advance_ledger(&self, chain_index: usize) -> anyhow::Result<()> {
        let id = self.branch.context.next_id.fetch_add(1, Ordering::Relaxed);
        let started_at = get_time();
        let values = self
            .query_integers(&Ledger::format_transaction(id, chain_index))
            .await?;
        let [previous_id, compute_id, row_count] =
            *values.first_chunk().context("too few columns")?;
        if row_count != UPDATED_ROW_COUNT {
            self.record_ledger_read(vec![row_count], vec![UPDATED_ROW_COUNT]);
        }
        if random_bool(0.03) {
            return self.execute_sql("ROLLBACK").await;
        }
        self.commit_transaction(Transaction {
            id,
            branch: self.branch_id.clone(),
            chain_index,
            previous_id: previous_id.cast_unsigned(),
            compute_id,
            started_at,
            commit_sent_at: Time::MAX,
            delta: Digest::default(),
            is_migration: false,
        })
        .await
    }

    pub async fn read_ledger(&self, query: LedgerQuery) -> anyhow::Result<()> {
        self.record_ledger_read(self.query_integers(&query.sql).await?, query.expected);
        Ok(())
    }

    fn record_ledger_read(&self, counts: Vec<i64>, expected: Vec<i64>) {
        self.branch
            .context
            .recorder
            .record_event(Event::LedgerRead {
                branch: self.branch_id.clone(),
                time: get_time(),
                counts,
                expected,
            });
    }

    pub(super) fn record_long_snapshot(&self, counts: Vec<i64>, expected: Vec<i64>) {
        self.branch
            .context
            .recorder
            .record_event(Event::LongSnapshot {
                branch: self.branch_id.clone(),
                time: get_time(),
                counts,
                expected,
            });
    }

    /// Commits a new version of one row, with the same content. A repetition reads no other page.
    pub async fn commit_on_cached_pages(&self) -> anyhow::Result<()> {
        let update = self.execute_sql("UPDATE heads SET sequence = sequence WHERE chain = 0");
        tokio::time::timeout(crate::wait::RECOVERY_TIMEOUT, update).await?
    }

    pub async fn read_heads(&self) -> anyhow::Result<()> {
        let start = get_time();
        let heads = self.query_integers(READ_HEADS).await?;
        self.record_read(self.read_kind, start, &heads, None);
        Ok(())
    }

    /// Returns whether the tables exist.
    pub async fn read_all_rows(&self, kind: ReadKind) -> anyhow::Result<bool> {
        let start = get_time();
        if kind == ReadKind::First && !self.has_tables().await? {
            self.record_read(kind, start, &[], None);
            return Ok(false);
        }
        let values = self.query_integers(READ_ALL_ROWS).await?;
        let (heads, sums) = values.split_last_chunk().context("too few columns")?;
        let [
            row_count,
            index_row_count,
            payload_hash_sum,
            weighted_balance_sum,
        ] = *sums;
        let digest = Digest {
            row_count,
            index_row_count,
            payload_hash_sum,
            weighted_balance_sum,
        };
        if let Some(ledger) = self.branch.ledger.filter(|_| kind == ReadKind::First) {
            self.read_ledger(ledger.build_sample_query()).await?;
        }
        self.record_read(kind, start, heads, Some(digest));
        Ok(true)
    }

    fn record_read(&self, kind: ReadKind, start: Time, heads: &[i64], digest: Option<Digest>) {
        self.record_route(start);
        self.branch.context.recorder.record_event(Event::Read(Read {
            branch: self.branch_id.clone(),
            kind,
            interval: Interval::end_now(start),
            heads: heads.iter().map(|head| head.cast_unsigned()).collect(),
            digest,
        }));
    }
}

async fn open_connection(
    config: &Config,
    tls: impl MakeTlsConnect<Socket, Stream: Send + 'static>,
) -> Result<(Client, ConnectionTask), tokio_postgres::Error> {
    let (client, connection) = config.connect(tls).await?;
    Ok((client, AbortOnDropHandle::new(tokio::spawn(connection))))
}

fn load_tls_connector() -> anyhow::Result<MakeRustlsConnect> {
    static CONNECTOR: LazyLock<Option<MakeRustlsConnect>> =
        LazyLock::new(|| Some(MakeRustlsConnect::with_native_certs().ok()?.0));
    CONNECTOR
        .clone()
        .context("found no trusted certificate authority: set SSL_CERT_FILE")
}

/// Payloads are hexadecimal digits, which compress 2:1. Some transactions are large, and some have
/// a value that PostgreSQL stores out of line.
fn format_entry_statements(id: TransactionId, chain_index: usize) -> String {
    let (row_count, hash_count) = match random_range(0..300) {
        0 => (500, 12),
        1..6 => (1, 600),
        _ => (random_range(1..4), random_range(1..12)),
    };
    let sequence = format!("(SELECT sequence FROM heads WHERE chain = {chain_index})");
    format!(
        "BEGIN;
         UPDATE heads SET previous_id = transaction_id, transaction_id = {id},
             sequence = sequence + 1 WHERE chain = {chain_index}
             RETURNING previous_id, (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint;
         SAVEPOINT discarded;
         INSERT INTO entries VALUES ({chain_index}, {sequence}, 0, 'rolled back');
         ROLLBACK TO discarded;
         WITH inserted AS (INSERT INTO entries SELECT {chain_index}, {sequence}, part,
                 (SELECT string_agg(md5(concat_ws(' ', {id}, part, number)), '')
                  FROM generate_series(1, {hash_count}) number)
             FROM generate_series(1, {row_count}) part RETURNING payload)
         SELECT count(*), sum(hashtext(payload)) FROM inserted;
         RELEASE discarded;
         WITH deleted AS (DELETE FROM entries
             WHERE chain = {chain_index} AND sequence = {sequence} - {DELETION_DISTANCE}
                 AND (part > 1 OR sequence % 8 > 0) RETURNING payload)
         SELECT count(*), coalesce(sum(hashtext(payload)), 0) FROM deleted;"
    )
}

/// Replaces the table `rebuilt` with one whose sum is larger by `REBUILT_ROW_COUNT * amount`, as a
/// migration would. The old table's files must outlive a transaction that does not commit.
fn format_rebuild_statements(id: TransactionId, amount: i64) -> String {
    format!(
        "LOCK rebuilt;
         CREATE TABLE replacement AS SELECT sum(amount)::bigint AS amount FROM rebuilt
             UNION ALL SELECT {amount} FROM generate_series(1, {REBUILT_ROW_COUNT});
         DROP TABLE rebuilt;
         CREATE VIEW {MIGRATION_VIEW_PREFIX}{id} AS SELECT;
         ALTER TABLE replacement RENAME TO rebuilt"
    )
}

/// With a `password`, an unknown branch or a rejected password is a lookup instead of an error.
fn record_connection(
    branch: &Branch,
    password: Option<&Password>,
    start: Time,
    error: Option<&tokio_postgres::Error>,
) {
    let recorder = &branch.context.recorder;
    match (password.map(|password| &password.validity), error) {
        (None | Some(Validity::Unknown), None) => {}
        (Some(Validity::UntilRotation(key)), None) => {
            recorder.record_lookup(key.clone(), Some(key.get_initial_value()), start);
        }
        (Some(Validity::Never), None) => {
            let message = format!(
                "{}/{} accepted the password of another branch",
                branch.tenant, branch.name
            );
            recorder.record_failure(crate::check::Promise::Passwords, message);
        }
        (Some(validity), Some(error)) if error.code() == Some(&SqlState::INVALID_PASSWORD) => {
            if let Validity::UntilRotation(key) = validity {
                recorder.record_lookup(key.clone(), None, start);
            }
        }
        (Some(_), Some(error)) if error.code() == Some(&SqlState::INVALID_CATALOG_NAME) => {
            recorder.record_lookup(branch.get_name_key(), None, start);
        }
        (_, Some(error)) => record_error(branch, "a login", error),
    }
}

fn record_error(branch: &Branch, request: &str, error: &tokio_postgres::Error) {
    // Maintenance statements time out on their locks by design.
    let error = error.as_db_error();
    if let Some(error) = error.filter(|error| *error.code() != SqlState::LOCK_NOT_AVAILABLE) {
        branch.context.recorder.record_event(Event::SqlError {
            branch: branch.id.clone(),
            time: get_time(),
            sqlstate: error.code().code().to_owned(),
            message: format!("{}, in {request}", error.message()),
        });
    }
}
