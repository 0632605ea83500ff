//! Applies the stream in batches of whole transactions, each of which is one transaction of the target.

use crate::{
    Import, Target,
    changes::TableChanges,
    connection::{Connection, is_transient},
    messages::Message,
    progress::{Claim, Phase, Progress},
    source::claim_slot,
    statements::apply_changes,
    stream::Stream,
    tables::Table,
};
use anyhow::{Context, Result, bail, ensure};
use std::{
    collections::{BTreeSet, HashMap},
    time::{Duration, Instant},
};
use types::{Lsn, Timestamp};

/// A batch ends with the first transaction past either limit. A longer one is applied in parts of this size.
const BATCH_BYTES: usize = 16 << 20;
const BATCH_DURATION: Duration = Duration::from_millis(100);
/// Without changes, the position is stored this often.
const IDLE_COMMIT_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A cut-over ends the follower's session of the target, also the first one.
const START_ATTEMPT_COUNT_MAX: u64 = 3;

/// Rows that a batch changes were read recently, and are cached.
const APPLIER_SETTINGS: &str =
    "SET session_replication_role = replica; SET random_page_cost = 1.1; SET work_mem = '64MB'";

struct FollowedTable {
    table: Table,
    changes: TableChanges,
    /// Whether the stream's last description of it agrees with `table`.
    is_unchanged: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Transaction {
    Applied,
    /// The target already has its changes.
    Skipped,
}

pub struct Applier<'a> {
    import: &'a Import,
    pub source: Connection,
    pub progress: Progress,
    stream: Stream,
    tables: HashMap<u32, FollowedTable>,
    /// The source's transaction that the stream is in.
    transaction: Option<Transaction>,
    /// Every transaction that commits before this has been read.
    received_lsn: Lsn,
    changed_ids: BTreeSet<u32>,
    batch_bytes: usize,
    has_target_transaction: bool,
    last_commit_at: Instant,
    last_report_at: Instant,
    /// Since the last report.
    transaction_count: u64,
    source_commit_time: Timestamp,
}

impl<'a> Applier<'a> {
    pub fn start(import: &'a Import, progress: Progress) -> Result<Self> {
        ensure!(
            progress.phase == Phase::Following,
            "this import was abandoned; delete the tenant or drop the database, and begin again"
        );
        let (source, lsn) = (import.source.connect()?, progress.applied_lsn);
        claim_slot(import, &source, &progress.plan, lsn)?;
        // A cut-over may have been killed while it had stopped them.
        crate::write_guard::acquire_guard(import, &source, &progress.target)?;
        progress.target.execute_sql(APPLIER_SETTINGS)?;
        progress.target.use_database_settings()?;
        let tables = progress.plan.iter_followed_tables().map(|table| {
            let key_indexes = table.iter_key().map(|(index, _)| index).collect();
            let followed = FollowedTable {
                table: table.clone(),
                changes: TableChanges::new(table.columns.len(), key_indexes),
                is_unchanged: false,
            };
            (table.id, followed)
        });
        Ok(Self {
            import,
            source,
            tables: tables.collect(),
            progress,
            stream: Stream::open(import, lsn)?,
            transaction: None,
            received_lsn: lsn,
            changed_ids: BTreeSet::new(),
            batch_bytes: 0,
            has_target_transaction: false,
            last_commit_at: Instant::now(),
            last_report_at: Instant::now(),
            transaction_count: 0,
            source_commit_time: Timestamp::now(),
        })
    }

    /// Returns once the target has exactly the transactions that commit before `lsn`.
    pub fn apply_until(&mut self, lsn: Lsn) -> Result<()> {
        while self.progress.applied_lsn < lsn {
            self.apply_batch(lsn)?;
        }
        Ok(())
    }

    /// Keeps applying while `task` runs on another thread.
    pub fn apply_during<T: Send + 'static>(
        &mut self,
        task: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let thread = std::thread::spawn(task);
        while !thread.is_finished() {
            self.apply_batch(Lsn::MAX)?;
        }
        thread
            .join()
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    fn apply_batch(&mut self, limit: Lsn) -> Result<()> {
        let deadline = Instant::now() + BATCH_DURATION;
        while self.transaction.is_some()
            || (self.received_lsn < limit
                && self.batch_bytes < BATCH_BYTES
                && Instant::now() < deadline)
        {
            self.import.check_cancellation()?;
            if self.batch_bytes >= BATCH_BYTES {
                self.write_changes()?;
            }
            self.read_message(limit)?;
        }
        self.write_changes()?;
        let is_due = self.last_commit_at.elapsed() >= IDLE_COMMIT_INTERVAL;
        let has_advanced = self.received_lsn > self.progress.applied_lsn;
        if self.has_target_transaction || has_advanced && (is_due || self.received_lsn >= limit) {
            self.begin_target_transaction()?;
            self.progress
                .commit_row(Phase::Following, self.received_lsn)?;
            self.stream.confirm_position(self.received_lsn);
            (self.has_target_transaction, self.last_commit_at) = (false, Instant::now());
        } else if is_due {
            // Detects the loss of the session, and so of the lock.
            self.progress.target.execute_sql("SELECT")?;
            self.last_commit_at = Instant::now();
        }
        self.report_lag()
    }

    fn read_message(&mut self, limit: Lsn) -> Result<()> {
        let Some(bytes) = self.stream.read_message()? else {
            return Ok(());
        };
        match (Message::decode(bytes.clone())?, self.transaction) {
            (Message::Keepalive { lsn }, None) => {
                self.received_lsn = self.received_lsn.max(lsn.min(limit));
            }
            (Message::Begin { commit_lsn, .. }, None) if commit_lsn >= limit => {
                self.received_lsn = limit;
                self.stream.pending.push_front(bytes);
            }
            (Message::Begin { commit_lsn, xid }, None) => {
                let is_copied = self
                    .progress
                    .plan
                    .snapshot
                    .contains_transaction(xid, commit_lsn);
                self.transaction = Some(if is_copied || commit_lsn < self.received_lsn {
                    Transaction::Skipped
                } else {
                    Transaction::Applied
                });
            }
            (Message::Commit { end_lsn, time }, Some(_)) => {
                self.received_lsn = self.received_lsn.max(end_lsn);
                (self.transaction, self.source_commit_time) = (None, time);
                self.transaction_count += 1;
            }
            (Message::Relation { id, columns }, _) => {
                if let Some(followed) = self.tables.get_mut(&id) {
                    followed.is_unchanged = followed.table.matches_relation(&columns);
                }
            }
            (
                Message::Change {
                    relation_id,
                    change,
                },
                Some(Transaction::Applied),
            ) => {
                self.batch_bytes += bytes.len();
                self.change_table(relation_id, |changes| changes.add_change(change))?;
            }
            (Message::Truncate { relation_ids }, Some(Transaction::Applied)) => {
                for id in relation_ids {
                    self.change_table(id, |changes| {
                        changes.truncate_table();
                        Ok(())
                    })?;
                }
            }
            (Message::Change { .. } | Message::Truncate { .. }, Some(Transaction::Skipped))
            | (Message::Keepalive { .. } | Message::Ignored, _) => {}
            (Message::Begin { .. }, Some(_)) | (_, None) => {
                bail!("the source's stream is out of order")
            }
        }
        Ok(())
    }

    fn change_table(
        &mut self,
        id: u32,
        change: impl FnOnce(&mut TableChanges) -> Result<()>,
    ) -> Result<()> {
        let Some(followed) = self.tables.get_mut(&id) else {
            return Ok(());
        };
        let name = &followed.table.name;
        ensure!(
            followed.is_unchanged,
            "the columns or the replica identity of {name} have changed in the source; run the import with --abandon, and begin again"
        );
        self.changed_ids.insert(id);
        change(&mut followed.changes).with_context(|| format!("cannot follow {name}"))
    }

    fn begin_target_transaction(&mut self) -> Result<()> {
        if !std::mem::replace(&mut self.has_target_transaction, true) {
            self.progress.target.execute_sql("BEGIN")?;
        }
        Ok(())
    }

    fn write_changes(&mut self) -> Result<()> {
        for id in std::mem::take(&mut self.changed_ids) {
            self.begin_target_transaction()?;
            let followed = self
                .tables
                .get_mut(&id)
                .expect("only followed tables change");
            apply_changes(
                &self.progress.target,
                &followed.table,
                &mut followed.changes,
            )?;
        }
        self.batch_bytes = 0;
        Ok(())
    }

    fn report_lag(&mut self) -> Result<()> {
        let duration = self.last_report_at.elapsed();
        if duration < REPORT_INTERVAL {
            return Ok(());
        }
        let (lsn, time) = (self.received_lsn, self.source_commit_time);
        let (byte_count, seconds): (f64, f64) = self.source.query_json(&format!(
            "SELECT json_build_array(greatest(pg_current_wal_lsn() - '{lsn}', 0), extract(epoch FROM clock_timestamp() - '{time}'))"
        ))?;
        // An idle source has no later commit to measure the delay by.
        let delay = if self.transaction_count > 0 && byte_count > 0.0 {
            format!(" and {:.1} s", seconds.max(0.0))
        } else {
            String::new()
        };
        let rate = std::mem::take(&mut self.transaction_count) as f64 / duration.as_secs_f64();
        (self.import.report_progress)(&format!(
            "Following at {lsn}: {rate:.0} transactions/s, lag {:.1} MB{delay}",
            byte_count / 1e6
        ));
        self.last_report_at = Instant::now();
        Ok(())
    }
}

/// Applies the source's commits through lost connections, and returns once another process has cut over.
pub fn follow_source(import: &Import, target: &Target) -> Result<()> {
    let (mut claim, mut last_message) = (Claim::NewFollower, String::new());
    let (mut has_started, mut attempt_count) = (false, 0);
    loop {
        attempt_count += 1;
        let mut attempt = || -> Result<()> {
            let progress = Progress::acquire(import, target, claim)?;
            let Some(progress) = progress.filter(|it| it.phase != Phase::Complete) else {
                return Ok(());
            };
            let previous_pid = progress.target.query_json("SELECT pg_backend_pid()")?;
            (has_started, claim) = (true, Claim::Reconnection { previous_pid });
            let mut applier = Applier::start(import, progress)?;
            last_message.clear();
            (import.report_progress)(&format!(
                "Following the source from {}. Repeat the command with --cut-over to switch, or with --abandon",
                applier.received_lsn
            ));
            applier.apply_until(Lsn::MAX)
        };
        match attempt() {
            Err(error)
                if is_transient(&error)
                    && (has_started || attempt_count < START_ATTEMPT_COUNT_MAX) =>
            {
                let message = format!("Reconnecting: {error:#}");
                if message != last_message {
                    (import.report_progress)(&message);
                }
                last_message = message;
            }
            result => return result,
        }
        import.check_cancellation()?;
        std::thread::sleep(RETRY_DELAY);
    }
}
