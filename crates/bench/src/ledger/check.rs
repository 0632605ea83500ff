//! Checks of a database against the record of its clients.

use std::collections::HashMap;
use std::pin::pin;

use anyhow::{Context, ensure};
use futures::TryStreamExt;
use jiff::Timestamp;
use tokio_postgres::{Client, Row};

use super::{INITIAL_WRITER, Ledger, Schema};

const RANDOM_SAMPLE_SIZE: usize = 20;
const COMMITS_PER_LOCK: usize = 1024;
const ACCOUNT_COLUMNS: &str = "a.id, a.writer, a.sequence, a.balance, a.payload";

/// How much of a copy is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Depth {
    /// By index: each writer's last event, the accounts of its transactions on either side of the
    /// cut, and some random accounts.
    Sample,
    /// Every row.
    Full,
}

impl Ledger {
    /// Reads, by index, a transaction acknowledged just before `time` and its account. This is the
    /// query whose result ends a timed restore.
    pub async fn check_first_query(&self, client: &Client, time: Timestamp) -> anyhow::Result<()> {
        let bounds = self.get_bounds(time);
        let writer = rand::random_range(0..bounds.len());
        let Some(sequence) = bounds[writer].start().checked_sub(1) else {
            return self.check_account(client, 0).await;
        };
        let sql = format!(
            "SELECT {ACCOUNT_COLUMNS}, e.amount FROM events e JOIN accounts a ON a.id = e.account
             WHERE e.writer = {writer} AND e.sequence = {sequence}"
        );
        let row = client
            .query_typed(&sql, &[])
            .await?
            .pop()
            .with_context(|| {
                format!(
                    "transaction {sequence} of writer {writer}, acknowledged by {time}, is missing"
                )
            })?;
        let account = self.commits[writer].lock()[sequence].account;
        let amount = self.generate_amount(writer as i32, sequence as i64);
        let found: (i32, i64) = (row.get("id"), row.get("amount"));
        ensure!(
            found == (account, amount),
            "found event {found:?}, expected ({account}, {amount})"
        );
        self.check_account_version(&row)
    }

    pub(crate) async fn check_account(&self, client: &Client, id: i32) -> anyhow::Result<()> {
        let sql = format!("SELECT {ACCOUNT_COLUMNS} FROM accounts a WHERE id = {id}");
        let row = client.query_typed(&sql, &[]).await?.pop();
        self.check_account_version(&row.with_context(|| format!("account {id} is missing"))?)
    }

    /// Checks that the database holds every transaction acknowledged by `time`, none whose COMMIT
    /// was sent after it, and none in part. Returns how many it holds of each writer.
    pub async fn check_copy(
        &self,
        client: &Client,
        time: Timestamp,
        depth: Depth,
    ) -> anyhow::Result<Vec<usize>> {
        let prefixes = self.read_prefixes(client).await?;
        for (writer, (length, bounds)) in prefixes.iter().zip(self.get_bounds(time)).enumerate() {
            ensure!(
                bounds.contains(length),
                "writer {writer} has {length} transactions; by {time}, {} were acknowledged and {} sent",
                bounds.start(),
                bounds.end(),
            );
        }
        let accounts = match depth {
            Depth::Sample => Some(self.choose_accounts(&prefixes)),
            Depth::Full => self.check_events(client, &prefixes).await.map(|()| None)?,
        };
        self.check_accounts(client, &prefixes, accounts).await?;
        Ok(prefixes)
    }

    /// A full check of the dense schema would take minutes, and empty the compute's cache.
    pub(crate) fn get_final_depth(&self) -> Depth {
        match self.schema {
            Schema::Simple => Depth::Full,
            Schema::Dense => Depth::Sample,
        }
    }

    /// Checks a database that has no running writer, and records the outcome of the
    /// transactions that got no answer, so that a new load can continue the history.
    pub async fn check_and_reconcile(&self, client: &Client) -> anyhow::Result<()> {
        self.reconcile_database(client, self.get_final_depth())
            .await
    }

    pub(crate) async fn reconcile_database(
        &self,
        client: &Client,
        depth: Depth,
    ) -> anyhow::Result<()> {
        let prefixes = self.check_copy(client, Timestamp::MAX, depth).await?;
        for (commits, length) in self.commits.iter().zip(prefixes) {
            let mut commits = commits.lock();
            commits.truncate(length);
            let now = Timestamp::now().as_microsecond();
            for commit in commits.iter_mut() {
                commit.acknowledged_at = commit.acknowledged_at.min(now);
            }
        }
        Ok(())
    }

    pub(super) async fn read_prefixes(&self, client: &Client) -> anyhow::Result<Vec<usize>> {
        let sql = "SELECT (SELECT coalesce(max(sequence) + 1, 0) FROM events WHERE writer = id)
                   FROM generate_series(0, $1::integer - 1) id ORDER BY id";
        let rows = client.query(sql, &[&(self.commits.len() as i32)]).await?;
        Ok(rows
            .iter()
            .map(|row| row.get::<_, i64>(0) as usize)
            .collect())
    }

    fn choose_accounts(&self, prefixes: &[usize]) -> Vec<i32> {
        let choose_account = |_| rand::random_range(0..self.account_count);
        let mut accounts: Vec<_> = (0..RANDOM_SAMPLE_SIZE).map(choose_account).collect();
        for (commits, length) in self.commits.iter().zip(prefixes) {
            let commits = commits.lock();
            let near_cut = commits[length.saturating_sub(1)..].iter().take(2);
            accounts.extend(near_cut.map(|commit| commit.account));
        }
        accounts
    }

    /// Calls `visit` with the writer, sequence and account of each transaction in `prefixes`.
    pub(super) fn visit_transactions(
        &self,
        prefixes: &[usize],
        mut visit: impl FnMut(i32, i64, i32),
    ) {
        for ((writer, commits), length) in (0..).zip(self.commits.iter()).zip(prefixes) {
            // Short copies, so that a running writer does not wait for the lock.
            let copy_chunk =
                |start| commits.lock()[start..(*length).min(start + COMMITS_PER_LOCK)].to_vec();
            let commits = (0..*length).step_by(COMMITS_PER_LOCK).flat_map(copy_chunk);
            for (sequence, commit) in (0..).zip(commits) {
                visit(writer, sequence, commit.account);
            }
        }
    }

    /// Compares each writer's row count and a sum over all columns, from a sequential scan.
    async fn check_events(&self, client: &Client, prefixes: &[usize]) -> anyhow::Result<()> {
        let mut expected = HashMap::<i32, (i64, i64)>::new();
        self.visit_transactions(prefixes, |writer, sequence, account| {
            let (row_count, sum) = expected.entry(writer).or_default();
            *row_count += 1;
            *sum += (sequence * 31 + i64::from(account)) ^ self.generate_amount(writer, sequence);
        });
        let sql = "SELECT writer, count(*), sum((sequence * 31 + account) # amount)::bigint
                   FROM events GROUP BY writer";
        let rows = client.query(sql, &[]).await?;
        let found = rows
            .iter()
            .map(|row| (row.get(0), (row.get(1), row.get(2))));
        let found: HashMap<i32, (i64, i64)> = found.collect();
        ensure!(
            found == expected,
            "events by writer are {found:?}, expected {expected:?}"
        );
        Ok(())
    }

    async fn check_accounts(
        &self,
        client: &Client,
        prefixes: &[usize],
        ids: Option<Vec<i32>>,
    ) -> anyhow::Result<()> {
        let mut balances: HashMap<i32, i64> = match &ids {
            Some(ids) => ids.iter().map(|id| (*id, 0)).collect(),
            None => (0..self.account_count).map(|id| (id, 0)).collect(),
        };
        self.visit_transactions(prefixes, |writer, sequence, account| {
            if let Some(balance) = balances.get_mut(&account) {
                *balance += self.generate_amount(writer, sequence);
            }
        });
        let filter = ids.as_ref().map_or("", |_| "WHERE id = ANY($1)");
        let sql = format!("SELECT {ACCOUNT_COLUMNS} FROM accounts a {filter}");
        let mut rows = pin!(client.query_raw(&sql, ids).await?);
        while let Some(row) = rows.try_next().await? {
            let (id, balance) = (row.get("id"), row.get("balance"));
            let expected = balances.remove(&id);
            ensure!(
                expected == Some(balance),
                "account {id} has {balance}, expected {expected:?}"
            );
            self.check_account_version(&row)?;
        }
        let missing = balances.keys().next();
        ensure!(
            missing.is_none(),
            "{} accounts are missing, such as {missing:?}",
            balances.len()
        );
        Ok(())
    }

    /// Checks that the row is what the transaction that it names wrote to this account.
    fn check_account_version(&self, row: &Row) -> anyhow::Result<()> {
        let (id, writer, sequence): (i32, i32, i64) = (row.get(0), row.get(1), row.get(2));
        let written_account = match writer {
            INITIAL_WRITER => Some(sequence as i32),
            _ => self
                .commits
                .get(writer as usize)
                .and_then(|commits| Some(commits.lock().get(sequence as usize)?.account)),
        };
        ensure!(
            written_account == Some(id)
                && row.get::<_, &[u8]>("payload") == self.generate_payload(writer, sequence),
            "account {id} is not what transaction {sequence} of writer {writer} wrote"
        );
        Ok(())
    }
}
