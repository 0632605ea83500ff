//! What clients sent and got back, and when. The checker's only input.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::check::Promise;

/// Microseconds since the Unix epoch, on the clients' clock.
pub type Time = i64;

/// Unique in a record. [`NO_TRANSACTION`] is the head of a chain that is still empty.
pub type TransactionId = u64;
pub const NO_TRANSACTION: TransactionId = 0;

/// Each writer extends one chain of transactions. The dense writers' chains follow this many others.
pub const ORDINARY_CHAIN_COUNT: usize = 6;
/// The chain of single commits, which scenarios and the copier send.
pub const SINGLE_COMMIT_CHAIN_INDEX: usize = ORDINARY_CHAIN_COUNT - 1;
/// The scenario of `--observe`, whose faults can last any time.
pub const EXTERNAL_SCENARIO: &str = "external faults";

pub fn get_time() -> Time {
    jiff::Timestamp::now().as_microsecond()
}

pub fn convert_to_microseconds(duration: Duration) -> Time {
    duration.as_micros().try_into().unwrap_or(Time::MAX)
}

pub fn format_time(time: Time) -> String {
    jiff::Timestamp::from_microsecond(time).map_or(time.to_string(), |time| format!("{time:.6}"))
}

pub fn parse_time(json: &serde_json::Value) -> Option<Time> {
    let time: jiff::Timestamp = json.as_str()?.parse().ok()?;
    Some(time.as_microsecond())
}

/// A branch's ID is `TENANT/BRANCH`, with the name under which it was created.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    Settings(Settings),
    Tenant(Tenant),
    /// Recorded before COMMIT is sent. A transaction without this event must never be visible.
    Transaction(Transaction),
    Acknowledgement {
        id: TransactionId,
        time: Time,
    },
    Read(Read),
    CopyRequest(CopyRequest),
    Opening(Opening),
    Operation(Operation),
    Lookup(Lookup),
    HistoryListing(HistoryListing),
    Undo(Undo),
    StreamedCommit(StreamedCommit),
    /// Follows the commits of one slot, which existed at the interval's start. Its consumer has read
    /// past the interval's end.
    Stream {
        branch: String,
        interval: Interval,
    },
    /// A statement's counts of the dense tenant's rows. A writer records only unexpected ones.
    LedgerRead {
        branch: String,
        time: Time,
        counts: Vec<i64>,
        expected: Vec<i64>,
    },
    /// A replica's snapshot has counted rows some time after its start.
    LongSnapshot {
        branch: String,
        time: Time,
        counts: Vec<i64>,
        expected: Vec<i64>,
    },
    /// From the first injected fault of a scenario until the cluster has recovered.
    Scenario {
        name: String,
        interval: Interval,
    },
    /// Fewer than two log nodes were reachable throughout `interval`.
    QuorumOutage {
        interval: Interval,
    },
    /// Requests were sent on connections to a compute after its successor's first commit.
    StaleWriterProbe {
        branch: String,
        time: Time,
    },
    SqlError {
        branch: String,
        time: Time,
        sqlstate: String,
        message: String,
    },
    /// A violation that a client or a scenario detected by itself.
    Failure {
        promise: Promise,
        time: Time,
        message: String,
    },
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Settings {
    pub retention: Time,
    /// The largest difference between the clients' clock and the nodes' clocks.
    pub clock_tolerance: Time,
    /// The number of chains in each branch.
    #[serde(default = "get_ordinary_chain_count")]
    pub chain_count: usize,
    /// Whether each branch under load also has readers on its replicas.
    #[serde(default)]
    pub has_replica_reads: bool,
}

/// A record of 0.1.0 has no other chains.
fn get_ordinary_chain_count() -> usize {
    ORDINARY_CHAIN_COUNT
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Interval {
    pub start: Time,
    pub end: Time,
}

impl Interval {
    pub fn end_now(start: Time) -> Self {
        let end = get_time();
        Self { start, end }
    }

    pub fn get_duration(self) -> Time {
        self.end - self.start
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tenant {
    pub branch: String,
    /// From the first request for the tenant until its tables were committed.
    pub interval: Interval,
}

/// Sums over the tables. Each is linear, so a database's digest is the sum of its transactions'.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub row_count: i64,
    /// The same rows, counted through the index and the visibility map.
    pub index_row_count: i64,
    pub payload_hash_sum: i64,
    pub weighted_balance_sum: i64,
}

impl std::ops::Add for Digest {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            row_count: self.row_count + other.row_count,
            index_row_count: self.index_row_count + other.index_row_count,
            payload_hash_sum: self.payload_hash_sum + other.payload_hash_sum,
            weighted_balance_sum: self.weighted_balance_sum + other.weighted_balance_sum,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transaction {
    pub id: TransactionId,
    pub branch: String,
    pub chain_index: usize,
    /// The chain's head as this transaction read it.
    pub previous_id: TransactionId,
    /// The postmaster's start time, which tells computes apart.
    pub compute_id: i64,
    pub started_at: Time,
    pub commit_sent_at: Time,
    pub delta: Digest,
    /// It creates a view that is named after its ID, which `bunting history` must list.
    pub is_migration: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadKind {
    /// Of a copy, before any write to it.
    First,
    Ordinary,
    /// On a read replica.
    Replica,
    /// After the last write to the branch and the last copy of it.
    Last,
}

/// One snapshot of a branch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub branch: String,
    pub kind: ReadKind,
    pub interval: Interval,
    /// The last transaction of each chain. Empty if the tables do not exist.
    pub heads: Vec<TransactionId>,
    /// Absent if only the heads were read.
    pub digest: Option<Digest>,
}

/// A request for a branch or a restore.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyRequest {
    pub source: String,
    pub branch: String,
    /// Absent for `branch create`.
    pub restore_time: Option<Time>,
    /// `restore_time` is the `nearest_reachable` of the preceding refusal.
    pub is_nearest_reachable: bool,
    pub interval: Interval,
    pub outcome: CopyOutcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CopyOutcome {
    Created,
    Refused {
        nearest_reachable: Option<Time>,
    },
    Failed {
        message: String,
        /// Absent if the command printed no error object.
        code: Option<String>,
    },
}

/// The two waits of a client that opens a copy. The client may be idle between them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Opening {
    pub branch: String,
    /// From the first request, also a failed or refused one, until the copy existed.
    pub creation: Interval,
    /// From the first connection attempt until all rows were read.
    pub first_read: Interval,
}

/// A part of a URL whose meaning an [`Operation`] can change.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Key {
    /// `TENANT/NAME`. Its value is the ID of the branch that has this name, if any.
    BranchName(String),
    /// `TENANT/INDEX`. It has a value while the passwords of that rotation are accepted.
    Password(String),
}

impl Key {
    pub fn get_initial_value(&self) -> &str {
        let (Self::BranchName(text) | Self::Password(text)) = self;
        text
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperationKind {
    Promotion,
    /// It took effect without a successful response, and ended when both branches had new writers.
    InterruptedPromotion,
    /// The branch had expired.
    RefusedPromotion,
    Deletion,
    /// Its interval is the earliest instant at which the branch may expire.
    Expiry,
    Undeletion,
    RefusedUndeletion,
    Rotation,
    TenantDeletion,
    TenantUndeletion,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    pub kind: OperationKind,
    /// From the first attempt to the last response. Without a response, it ends at `Time::MAX`.
    pub interval: Interval,
    pub changes: Vec<(Key, Option<String>)>,
}

/// The value of `key` that a connection, a read or a commit showed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lookup {
    pub key: Key,
    pub value: Option<String>,
    pub interval: Interval,
}

/// A response of `bunting history`, which is complete after `since`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HistoryListing {
    pub branch: String,
    pub interval: Interval,
    pub since: Time,
    pub migrations: Vec<ListedMigration>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListedMigration {
    pub id: TransactionId,
    /// The instant before the event's commit.
    pub restore_time: Time,
    /// The event's `restore_at`, which precedes its whole action.
    #[serde(default)]
    pub action_restore_time: Time,
    /// How many commits of its action lie between `action_restore_time` and the migration.
    #[serde(default)]
    pub earlier_commit_count: usize,
    /// When the client began to connect the session that ran it.
    #[serde(default)]
    pub connection_time: Time,
}

impl ListedMigration {
    /// Returns each instant that precedes the migration, and how many earlier commits of its session a copy then lacks.
    pub fn list_restore_times(&self) -> Vec<(Time, usize)> {
        let mut times = vec![
            (self.action_restore_time, self.earlier_commit_count),
            (self.restore_time, 0),
        ];
        times.dedup_by_key(|(time, _)| *time);
        times
    }
}

/// The attempts of `bunting undo --apply` to reverse `statement`, and sums over its table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Undo {
    pub branch: String,
    pub statement: String,
    /// `--since` and `--until`.
    pub period: Interval,
    pub interval: Interval,
    pub outcome: UndoOutcome,
    pub sum_before: i64,
    pub sum_after: i64,
    pub sum_without_statement: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UndoOutcome {
    Applied,
    OutOfRange,
    Failed { message: String },
}

/// A logical replication consumer has received the whole transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamedCommit {
    pub branch: String,
    pub id: TransactionId,
    pub time: Time,
}

/// Records its operation when it is dropped. An operation that fails or is aborted may still have
/// taken effect, so the checker must know of it.
pub struct PendingOperation<'a> {
    recorder: &'a Recorder,
    pub operation: Operation,
}

impl PendingOperation<'_> {
    pub fn record_completion(mut self) {
        self.operation.interval.end = get_time();
    }
}

impl Drop for PendingOperation<'_> {
    fn drop(&mut self) {
        let event = Event::Operation(self.operation.clone());
        self.recorder.record_event(event);
    }
}

/// Appends events to a file of JSON lines.
pub struct Recorder {
    /// Holds the first write error, which [`Recorder::flush_events`] reports.
    writer: Mutex<std::io::Result<BufWriter<File>>>,
}

impl Recorder {
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot create {path:?}"))?;
        let writer = Mutex::new(Ok(BufWriter::new(file)));
        Ok(Self { writer })
    }

    pub fn record_event(&self, event: Event) {
        let mut line = serde_json::to_vec(&event).expect("events have no map keys to reject");
        line.push(b'\n');
        let mut writer = self.writer.lock();
        if let Ok(Err(error)) = writer.as_mut().map(|writer| writer.write_all(&line)) {
            *writer = Err(error);
        }
    }

    pub fn record_failure(&self, promise: Promise, message: String) {
        report_progress(&format!("FAILURE: {message}"));
        self.record_event(Event::Failure {
            promise,
            time: get_time(),
            message,
        });
    }

    pub fn record_recovery_failure(&self, result: anyhow::Result<()>) {
        if let Err(error) = result {
            self.record_failure(Promise::Recovery, format!("{error:#}"));
        }
    }

    pub fn begin_operation(
        &self,
        kind: OperationKind,
        start: Time,
        changes: Vec<(Key, Option<String>)>,
    ) -> PendingOperation<'_> {
        let end = Time::MAX;
        PendingOperation {
            recorder: self,
            operation: Operation {
                kind,
                interval: Interval { start, end },
                changes,
            },
        }
    }

    pub fn record_operation(
        &self,
        kind: OperationKind,
        interval: Interval,
        changes: Vec<(Key, Option<String>)>,
    ) {
        self.record_event(Event::Operation(Operation {
            kind,
            interval,
            changes,
        }));
    }

    pub fn record_lookup(&self, key: Key, value: Option<&str>, start: Time) {
        self.record_event(Event::Lookup(Lookup {
            key,
            value: value.map(str::to_owned),
            interval: Interval::end_now(start),
        }));
    }

    pub fn flush_events(&self) -> anyhow::Result<()> {
        match &mut *self.writer.lock() {
            Ok(writer) => writer.flush().context("cannot write the record"),
            Err(error) => anyhow::bail!("cannot write the record: {error}"),
        }
    }
}

pub fn read_record(path: &Path) -> anyhow::Result<Vec<Event>> {
    let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
    let mut events = Vec::new();
    for (index, line) in BufReader::new(file).lines().enumerate() {
        let line = line?;
        if !line.trim().is_empty() {
            let event = serde_json::from_str(&line);
            events.push(event.with_context(|| format!("line {} of {path:?}", index + 1))?);
        }
    }
    Ok(events)
}

/// Prints one line on stderr, with the time in the form that the nodes' logs use.
pub fn report_progress(message: &str) {
    eprintln!("{} {message}", format_time(get_time()));
}
