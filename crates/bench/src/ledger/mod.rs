//! The main job's workload, and an independent record of what its clients sent and were told.
//!
//! A transaction adds an amount to one account, chosen from a Zipf distribution, replaces that
//! account's payload, and inserts an event. That is about 2.7 kB of log. Each writer commits one
//! transaction after another, so a copy must hold a prefix of each writer's transactions, and those
//! prefixes determine every row.

mod check;
mod dense;
mod dense_loader;
mod dense_queries;
mod dense_rows;
mod load;
mod permutation;

use std::pin::pin;
use std::sync::Arc;

use futures::future::try_join_all;
use jiff::Timestamp;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::types::Type;

pub use check::Depth;
pub(crate) use dense::{DOCUMENT_BYTES, Field, SELECTED_ROW_COUNT};
pub(crate) use dense_loader::DenseLoader;
pub(crate) use dense_queries::{Execution, Plan, Query};
pub(crate) use dense_rows::{BIGINT_TYPE_OID, Table, Value};
pub(crate) use load::is_session_failure;
pub use load::{Load, LoadOptions};
pub(crate) use permutation::Permutation;

const PAYLOAD_BYTES: usize = 2208;
/// The writer of an account's first version, whose sequence is the account's ID.
pub(crate) const INITIAL_WRITER: i32 = -1;
const LOADER_COUNT: usize = 4;

/// A fill factor of 65 leaves room for one more version on each page.
const SCHEMA: &str = "
    CREATE TABLE accounts (
        id integer NOT NULL, writer integer NOT NULL, sequence bigint NOT NULL,
        balance bigint NOT NULL, payload bytea NOT NULL
    ) WITH (fillfactor = 65);
    ALTER TABLE accounts ALTER payload SET STORAGE PLAIN;
    CREATE TABLE events (
        writer integer, account integer NOT NULL, sequence bigint, amount bigint NOT NULL,
        PRIMARY KEY (writer, sequence)
    )";

/// One transaction, as its client saw it.
#[derive(Clone, Copy, Debug)]
pub struct Commit {
    account: i32,
    /// How far the writer was behind its schedule when it sent the transaction.
    pub delay_microseconds: u32,
    /// When COMMIT was sent, in microseconds since the Unix epoch.
    pub sent_at: i64,
    /// When the acknowledgement arrived, or `i64::MAX` while the outcome is unknown.
    pub acknowledged_at: i64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Schema {
    /// The two tables of `SCHEMA`.
    Simple,
    /// The tables of `dense_schema.sql`, over which `accounts` and `events` are views.
    Dense,
}

/// The history of one branch. Clones share it.
#[derive(Clone)]
pub struct Ledger {
    schema: Schema,
    seed: u64,
    account_count: i32,
    /// The writers of a load. Earlier runs may have left the commits of more.
    writer_count: usize,
    /// How far the clock that stamps commits may differ from this machine's, in microseconds.
    clock_tolerance: i64,
    /// Indexed by writer, then by sequence.
    commits: Arc<[Mutex<Vec<Commit>>]>,
}

impl Ledger {
    /// Creates and fills the tables. An account takes 4 kB.
    pub async fn create(
        url: &str,
        account_count: i32,
        writer_count: usize,
    ) -> anyhow::Result<Self> {
        let ledger = Self {
            schema: Schema::Simple,
            seed: rand::random(),
            account_count,
            writer_count,
            clock_tolerance: 0,
            commits: (0..writer_count).map(|_| Mutex::default()).collect(),
        };
        let client = crate::connect_client(url).await?;
        client.batch_execute(SCHEMA).await?;
        let loaders = (0..LOADER_COUNT)
            .map(|index| tokio::spawn(ledger.clone().copy_accounts(url.to_owned(), index)));
        for result in try_join_all(loaders).await? {
            result?;
        }
        client
            .batch_execute("ALTER TABLE accounts ADD PRIMARY KEY (id)")
            .await?;
        client.batch_execute("VACUUM ANALYZE accounts").await?;
        Ok(ledger)
    }

    async fn copy_accounts(self, url: String, loader_index: usize) -> anyhow::Result<()> {
        let client = crate::connect_client(&url).await?;
        let sink = client.copy_in("COPY accounts FROM STDIN BINARY").await?;
        let types = [Type::INT4, Type::INT4, Type::INT8, Type::INT8, Type::BYTEA];
        let mut rows = pin!(BinaryCopyInWriter::new(sink, &types));
        for id in (0..self.account_count)
            .skip(loader_index)
            .step_by(LOADER_COUNT)
        {
            let sequence = i64::from(id);
            let payload = self.generate_payload(INITIAL_WRITER, sequence);
            rows.as_mut()
                .write(&[&id, &INITIAL_WRITER, &sequence, &0i64, &payload])
                .await?;
        }
        rows.finish().await?;
        Ok(())
    }

    /// For a database on another machine. A copy may then hold or lack the transactions that were
    /// sent or acknowledged within `tolerance` of its instant.
    pub(crate) fn with_clock_tolerance(self, tolerance: std::time::Duration) -> Self {
        Self {
            clock_tolerance: tolerance.as_micros() as i64,
            ..self
        }
    }

    /// Returns the latest instant that no node's clock takes for the future.
    pub(crate) fn get_latest_past_instant(&self) -> Timestamp {
        Timestamp::now() - jiff::SignedDuration::from_micros(self.clock_tolerance)
    }

    /// Returns a copy of the history that holds each writer's first `prefixes[writer]`
    /// transactions and then diverges, as a branch does.
    pub fn fork_prefixes(&self, prefixes: &[usize]) -> Self {
        let commits = self.commits.iter().zip(prefixes);
        let commits = commits.map(|(commits, length)| commits.lock()[..*length].to_vec().into());
        Self {
            commits: commits.collect(),
            ..*self
        }
    }

    /// Returns the transactions that were acknowledged in `start..end`.
    pub fn find_commits(&self, start: Timestamp, end: Timestamp) -> Vec<Commit> {
        let mut found = Vec::new();
        for commits in self.commits.iter() {
            let commits = commits.lock();
            let find_index = |time: Timestamp| {
                commits.partition_point(|commit| commit.acknowledged_at < time.as_microsecond())
            };
            found.extend(&commits[find_index(start)..find_index(end)]);
        }
        found
    }

    /// Returns when the earliest transaction whose outcome is unknown was sent.
    pub(crate) fn find_first_unanswered(&self) -> Option<Timestamp> {
        let last_commits = self
            .commits
            .iter()
            .filter_map(|commits| commits.lock().last().copied());
        let unanswered = last_commits.filter(|commit| commit.acknowledged_at == i64::MAX);
        Timestamp::from_microsecond(unanswered.map(|commit| commit.sent_at).min()?).ok()
    }

    pub fn count_acknowledged(&self) -> usize {
        self.get_bounds(Timestamp::MAX)
            .iter()
            .map(|bounds| bounds.start())
            .sum()
    }

    /// For each writer: from the number of transactions acknowledged by `time` to the number sent.
    fn get_bounds(&self, time: Timestamp) -> Vec<std::ops::RangeInclusive<usize>> {
        let time = time.as_microsecond();
        let get_writer_bounds = |commits: &Mutex<Vec<Commit>>| {
            let commits = commits.lock();
            commits.partition_point(|commit| commit.acknowledged_at <= time - self.clock_tolerance)
                ..=commits.partition_point(|commit| commit.sent_at <= time + self.clock_tolerance)
        };
        self.commits.iter().map(get_writer_bounds).collect()
    }

    fn create_generator(&self, writer: i32, sequence: i64) -> SmallRng {
        SmallRng::seed_from_u64(self.seed ^ (writer as u64) << 40 ^ sequence as u64)
    }

    fn generate_amount(&self, writer: i32, sequence: i64) -> i64 {
        self.create_generator(writer, sequence)
            .random_range(1..1_000_000)
    }

    fn generate_payload(&self, writer: i32, sequence: i64) -> Vec<u8> {
        let length = match self.schema {
            Schema::Simple => PAYLOAD_BYTES,
            Schema::Dense => dense::PAYLOAD_BYTES,
        };
        self.generate_bytes(writer, sequence, length)
    }

    /// New for each transaction, and compresses about 2:1: of each 64 bytes, 30 are random.
    pub(crate) fn generate_bytes(&self, writer: i32, sequence: i64, length: usize) -> Vec<u8> {
        const FIELD: &[u8; 64] =
            br#"______________________________","status":"settled","reference":""#;
        let mut generator = self.create_generator(writer, sequence);
        let mut payload = FIELD.repeat(length.div_ceil(FIELD.len()));
        for field in payload.chunks_mut(FIELD.len()) {
            generator.fill_bytes(&mut field[..30]);
        }
        payload.truncate(length);
        payload
    }
}

/// Returns a uniformly random microsecond in `start..=end`.
pub fn choose_instant(start: Timestamp, end: Timestamp) -> Timestamp {
    let microsecond = rand::random_range(start.as_microsecond()..=end.as_microsecond());
    Timestamp::from_microsecond(microsecond).expect("the instant lies between two valid ones")
}
