//! The writers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Context;
use futures::future::{join_all, try_join_all};
use jiff::Timestamp;
use rand_distr::{Distribution, Zipf};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_postgres::error::SqlState;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Statement};

use super::{Commit, Ledger, Schema, dense};
use crate::hosts::select_host;

const WRITERS_PER_THREAD: usize = 24;
const RECONNECT_DELAY: Duration = Duration::from_millis(10);
/// A prime above every account count. Multiplying by it spreads the busy accounts over the table.
const RANK_MULTIPLIER: u64 = 2_654_435_761;

const UPDATE: &str = "UPDATE accounts
    SET writer = $1, sequence = $2, balance = balance + $4, payload = $5 WHERE id = $3";
const INSERT: &str =
    "INSERT INTO events (writer, sequence, account, amount) VALUES ($1, $2, $3, $4)";

#[derive(Clone, Copy, Debug)]
pub struct LoadOptions {
    pub zipf_exponent: f64,
    /// Transactions per second over all writers; `None` is as fast as possible.
    pub rate: Option<f64>,
    /// Sends BEGIN, each statement and COMMIT separately, instead of one statement for everything.
    pub is_interactive: bool,
}

/// Running writers. A writer stops at its first error.
pub struct Load {
    is_stopping: Arc<AtomicBool>,
    results: Vec<oneshot::Receiver<anyhow::Result<()>>>,
}

impl Ledger {
    /// Returns once every writer is connected. The writers have their own threads, so that other
    /// work in this process does not show as commit latency.
    pub async fn start_load(&self, url: &str, options: LoadOptions) -> anyhow::Result<Load> {
        self.start_batched_load(url, options, 1).await
    }

    /// Like [`Self::start_load`], but `batch_size` of the ledger's transactions share one COMMIT,
    /// so a high log rate needs few writers. `options.rate` counts the ledger's transactions.
    pub async fn start_batched_load(
        &self,
        url: &str,
        options: LoadOptions,
        batch_size: usize,
    ) -> anyhow::Result<Load> {
        self.spawn_writers(url, options, batch_size, None).await
    }

    /// Like [`Self::start_load`], but a writer whose session ends, or is silent for
    /// `client_timeout`, repeats its transaction on a new connection.
    pub async fn start_reconnecting_load(
        &self,
        url: &str,
        options: LoadOptions,
        client_timeout: Duration,
    ) -> anyhow::Result<Load> {
        anyhow::ensure!(
            !options.is_interactive,
            "only a single statement can be repeated"
        );
        self.spawn_writers(url, options, 1, Some(client_timeout))
            .await
    }

    async fn spawn_writers(
        &self,
        url: &str,
        options: LoadOptions,
        batch_size: usize,
        client_timeout: Option<Duration>,
    ) -> anyhow::Result<Load> {
        let mut load = Load {
            is_stopping: Arc::default(),
            results: Vec::new(),
        };
        let writers: Vec<i32> = (0..self.writer_count.try_into()?).collect();
        let mut connections = Vec::new();
        for writers in writers.chunks(WRITERS_PER_THREAD).map(<[i32]>::to_vec) {
            let (connected_sender, connected) = oneshot::channel();
            let (result_sender, result) = oneshot::channel();
            let (ledger, url, is_stopping) =
                (self.clone(), url.to_owned(), load.is_stopping.clone());
            let run_writers = async move {
                let connect =
                    |writer| Writer::connect(&ledger, &url, writer as usize, writer, options);
                let writers = try_join_all(writers.into_iter().map(connect)).await?;
                let _ = connected_sender.send(());
                let tasks = writers.into_iter().map(|writer| {
                    tokio::spawn(writer.run_transfers(
                        batch_size,
                        client_timeout,
                        is_stopping.clone(),
                    ))
                });
                join_all(tasks)
                    .await
                    .into_iter()
                    .try_for_each(|result| result?)
            };
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()?;
            std::thread::spawn(move || result_sender.send(runtime.block_on(run_writers)));
            connections.push(connected);
            load.results.push(result);
        }
        match try_join_all(connections).await {
            Ok(_) => Ok(load),
            Err(error) => load.stop_writers().await.and(Err(error.into())),
        }
    }

    /// Runs the writers on the caller's runtime, until `is_stopping` is set or one of them fails.
    pub(crate) async fn run_writers(
        &self,
        url: &str,
        options: LoadOptions,
        is_stopping: &Arc<AtomicBool>,
    ) -> anyhow::Result<()> {
        // A task for each, because one core does not carry a busy tenant's writers.
        let mut writers = tokio::task::JoinSet::new();
        for writer in 0..self.writer_count.try_into()? {
            let (ledger, url, is_stopping) = (self.clone(), url.to_owned(), is_stopping.clone());
            writers.spawn(async move {
                let writer = Writer::connect(&ledger, &url, 0, writer, options).await?;
                writer.run_transfers(1, None, is_stopping).await
            });
        }
        while let Some(result) = writers.join_next().await {
            if let Err(error) = result? {
                // No writer may record a commit after the return.
                writers.shutdown().await;
                return Err(error);
            }
        }
        Ok(())
    }
}

impl Load {
    /// Returns whether a reconnecting writer has failed, which stops the others.
    pub(crate) fn has_failed(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    /// Waits for the transactions in progress. Returns the first error of any writer.
    pub async fn stop_writers(mut self) -> anyhow::Result<()> {
        self.is_stopping.store(true, Ordering::Relaxed);
        let results = join_all(std::mem::take(&mut self.results)).await;
        results.into_iter().try_for_each(|result| result?)
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }
}

/// The SQLSTATE classes are connection exception, insufficient resources and operator intervention.
pub(crate) fn is_session_failure(code: &SqlState) -> bool {
    matches!(&code.code()[..2], "08" | "53" | "57")
}

struct Writer {
    ledger: Ledger,
    url: String,
    /// Selects one of the hosts of `url`. Each failure increments it.
    host_index: usize,
    id: i32,
    options: LoadOptions,
    client: Client,
    /// The update and the insert, or one statement that does both.
    statements: Vec<Statement>,
}

impl Writer {
    async fn connect(
        ledger: &Ledger,
        url: &str,
        host_index: usize,
        id: i32,
        options: LoadOptions,
    ) -> anyhow::Result<Self> {
        let client = crate::connect_client(&select_host(url, host_index)).await?;
        let texts = match ledger.schema {
            Schema::Dense => vec![dense::TRANSACTION.to_owned()],
            Schema::Simple if options.is_interactive => vec![UPDATE.to_owned(), INSERT.to_owned()],
            Schema::Simple => vec![format!("WITH updated AS ({UPDATE}) {INSERT}")],
        };
        let statements = try_join_all(texts.iter().map(|text| client.prepare(text))).await?;
        Ok(Self {
            ledger: ledger.clone(),
            url: url.to_owned(),
            host_index,
            id,
            options,
            client,
            statements,
        })
    }

    async fn run_transfers(
        mut self,
        batch_size: usize,
        client_timeout: Option<Duration>,
        is_stopping: Arc<AtomicBool>,
    ) -> anyhow::Result<()> {
        let account_count = self.ledger.account_count;
        let ranks = Zipf::new(f64::from(account_count), self.options.zipf_exponent)?;
        let writer_count = self.ledger.writer_count as f64;
        let interval = self
            .options
            .rate
            .map(|rate| Duration::from_secs_f64(writer_count * batch_size as f64 / rate));
        let mut due_at = Instant::now() + interval.unwrap_or_default().mul_f64(rand::random());
        while !is_stopping.load(Ordering::Relaxed) {
            // A transaction that is late because of the previous one counts its wait as latency.
            let mut delay = Duration::ZERO;
            if let Some(interval) = interval {
                delay = due_at.elapsed();
                if delay.is_zero() {
                    sleep_until(due_at).await;
                }
                due_at += interval;
            }
            let choose_account = |_| {
                let rank = ranks.sample(&mut rand::rng()) as u64;
                (rank * RANK_MULTIPLIER % account_count as u64) as i32
            };
            let mut accounts: Vec<i32> = (0..batch_size).map(choose_account).collect();
            // Writers lock accounts in the same order, so they never deadlock.
            accounts.sort_unstable();
            let result = match client_timeout {
                Some(limit) => {
                    self.commit_with_reconnection(accounts[0], delay, limit, &is_stopping)
                        .await
                }
                None => self.commit_transactions(&accounts, delay).await,
            };
            result.with_context(|| format!("writer {} cannot commit", self.id))?;
        }
        Ok(())
    }

    async fn commit_with_reconnection(
        &mut self,
        account: i32,
        delay: Duration,
        client_timeout: Duration,
        is_stopping: &AtomicBool,
    ) -> anyhow::Result<()> {
        let sequence = self.ledger.commits[self.id as usize].lock().len();
        let mut result = timeout(client_timeout, self.commit_transactions(&[account], delay)).await;
        loop {
            let error = match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Ok(()) => break,
                Err(error) => error,
            };
            match error.downcast_ref().and_then(tokio_postgres::Error::code) {
                // The inserted row's key is the transaction's, so an earlier attempt has committed.
                Some(&SqlState::UNIQUE_VIOLATION) => break,
                Some(code) if !is_session_failure(code) => {
                    is_stopping.store(true, Ordering::Relaxed);
                    return Err(error);
                }
                _ if is_stopping.load(Ordering::Relaxed) => return Err(error),
                _ => sleep(RECONNECT_DELAY).await,
            }
            self.host_index += 1;
            let repeat = async {
                *self = Self::connect(
                    &self.ledger,
                    &self.url,
                    self.host_index,
                    self.id,
                    self.options,
                )
                .await?;
                self.change_account(sequence as i64, account).await
            };
            result = timeout(client_timeout, repeat).await;
        }
        let commit = &mut self.ledger.commits[self.id as usize].lock()[sequence];
        commit.acknowledged_at = commit
            .acknowledged_at
            .min(Timestamp::now().as_microsecond());
        Ok(())
    }

    async fn commit_transactions(&self, accounts: &[i32], delay: Duration) -> anyhow::Result<()> {
        let commits = &self.ledger.commits[self.id as usize];
        let first_index = commits.lock().len();
        let record_commits = || {
            let sent_at = Timestamp::now().as_microsecond();
            commits
                .lock()
                .extend(accounts.iter().map(|&account| Commit {
                    account,
                    delay_microseconds: delay.as_micros().try_into().unwrap_or(u32::MAX),
                    sent_at,
                    acknowledged_at: i64::MAX,
                }))
        };
        let changes = (first_index as i64..).zip(accounts);
        let changes = changes.map(|(sequence, &account)| self.change_account(sequence, account));
        if self.options.is_interactive || accounts.len() > 1 {
            self.client.batch_execute("BEGIN").await?;
            // The statements are pipelined, in order.
            try_join_all(changes).await?;
            record_commits();
            self.client.batch_execute("COMMIT").await?;
        } else {
            record_commits();
            try_join_all(changes).await?;
        }
        let acknowledged_at = Timestamp::now().as_microsecond();
        for commit in &mut commits.lock()[first_index..] {
            commit.acknowledged_at = acknowledged_at;
        }
        Ok(())
    }

    async fn change_account(&self, sequence: i64, account: i32) -> anyhow::Result<()> {
        let amount = self.ledger.generate_amount(self.id, sequence);
        let payload = self.ledger.generate_payload(self.id, sequence);
        let mut values: Vec<&(dyn ToSql + Sync)> =
            vec![&self.id, &sequence, &account, &amount, &payload];
        let dense_values = (self.ledger.schema == Schema::Dense).then(|| {
            (
                self.ledger
                    .generate_id(dense::Field::InvoiceId, account.into()),
                self.ledger.generate_payment_id(self.id, sequence),
                self.ledger.generate_profile(self.id, sequence),
            )
        });
        if let Some((invoice_id, payment_id, profile)) = &dense_values {
            values.extend_from_slice(&[invoice_id, payment_id, profile]);
        }
        for statement in &self.statements {
            let values = &values[..statement.params().len()];
            self.client.execute(statement, values).await?;
        }
        Ok(())
    }
}
