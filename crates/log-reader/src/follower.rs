//! The task behind a reader: selects the source of each chunk.
//!
//! One member serves a busy log. When it fails or is silent, all members are polled and the first
//! to return WAL becomes the preferred one. A silent log therefore has a poll at every member.

use crate::{Demand, Error, READ_WAIT_MAX, ReadCommitted, ReadOutcome};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use log_archive::{Archive, ReadBudget, ReadReservation};
use pg_filter::LogInput;
use std::{future::pending, pin::pin, time::Duration};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until, timeout},
};
use types::{BranchKey, LogConfiguration, Lsn, ShardId};

/// The interval between two polls of a busy log for which no caller waits.
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// With more shards the interval grows, so the log nodes get the same number of polls.
const SHARDS_PER_INTERVAL: u8 = 16;
/// Replaces `BATCH_INTERVAL` after a chunk below `BUSY_CHUNK_BYTES_MIN`. Thousands of slow logs would
/// otherwise cost a round trip for each commit (journal/fleet-scale.md).
const SLOW_BATCH_INTERVAL: Duration = Duration::from_millis(150);
const BUSY_CHUNK_BYTES_MIN: usize = 64 << 10;
/// How long the preferred member may be silent before the others are polled too.
const HEDGE_DELAY: Duration = Duration::from_millis(200);
/// Replaces `HEDGE_DELAY` while a caller waits, unless a large response is expected.
const REQUESTED_HEDGE_DELAY: Duration = Duration::from_millis(2);
const BACKLOG_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// How long a requested position may be unknown to all members before the archive is searched.
const REQUESTED_ARCHIVE_DELAY: Duration = Duration::from_millis(200);
const CALL_TIMEOUT: Duration = READ_WAIT_MAX.saturating_add(Duration::from_secs(5));
/// The usual size of a log node's response that does not reach the end of the log.
const BACKLOG_CHUNK_BYTES: u64 = 2 << 20;
/// A chunk's reservation also covers the two batches of versions that its consumer holds.
const RESERVED_BYTES_PER_WAL_BYTE: u64 = 3;
const MEMBER_RETRY_DELAY: Duration = Duration::from_millis(100);
const ARCHIVE_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct Follower {
    pub client: rpc::Client,
    pub archive: Archive,
    pub budget: ReadBudget,
    pub key: BranchKey,
    pub shard: Option<ShardId>,
    /// The end of the last chunk sent to `output`.
    pub lsn: Lsn,
    pub demand: watch::Receiver<Demand>,
    pub output: mpsc::Sender<Result<(Lsn, LogInput), Error>>,
    pub preferred_index: usize,
    /// Whether the preferred member reported WAL past `lsn`.
    pub has_backlog: bool,
}

enum PollOutcome {
    Wal {
        member_index: usize,
        inputs: Vec<LogInput>,
        has_more: bool,
    },
    /// The archive is known to continue the log.
    Archived,
    Reconfigured,
}

fn get_buffer(input: &mut LogInput) -> &mut bytes::Bytes {
    match input {
        LogInput::Wal(wal) => wal,
        LogInput::Records(batch) => &mut batch.entries,
    }
}

impl Follower {
    pub async fn follow_log(mut self) {
        loop {
            let demand = self.demand.borrow_and_update().clone();
            match demand.configuration {
                Some(configuration) => self.follow_members(&configuration).await,
                None => self.follow_archive(demand.requested_lsn).await,
            }
        }
    }

    async fn follow_archive(&mut self, requested_lsn: Lsn) {
        let start_lsn = self.lsn;
        let result = self.copy_archive().await;
        if self.lsn == start_lsn && self.lsn < requested_lsn {
            self.report_failure(result).await;
        }
        if self.lsn == start_lsn || self.lsn >= requested_lsn {
            let _ = timeout(ARCHIVE_RETRY_DELAY, self.demand.changed()).await;
        }
    }

    /// Returns when the configuration changes.
    async fn follow_members(&mut self, configuration: &LogConfiguration) {
        let addresses: Vec<&str> = configuration
            .iter_members()
            .map(|member| member.node.address.as_str())
            .collect();
        loop {
            let poll_time = Instant::now();
            let backlog_bytes = BACKLOG_CHUNK_BYTES * RESERVED_BYTES_PER_WAL_BYTE;
            let reservation = if self.has_backlog {
                Some(self.budget.reserve_bytes(backlog_bytes).await)
            } else {
                None
            };
            let is_newer = |demand: &Demand| demand.configuration.as_ref() != Some(configuration);
            let outcome = tokio::select! {
                biased;
                () = self.wait_for_demand(is_newer) => PollOutcome::Reconfigured,
                outcome = self.poll_members(&addresses) => outcome,
            };
            match outcome {
                PollOutcome::Wal {
                    member_index,
                    mut inputs,
                    has_more,
                } => {
                    let byte_count = inputs.iter_mut().map(|input| get_buffer(input).len()).sum();
                    let Some(reservation) =
                        reservation.or_else(|| self.try_reserve_chunk(byte_count))
                    else {
                        // Waiting with the chunk would hold it outside the budget, so it is read again.
                        (self.preferred_index, self.has_backlog) = (member_index, true);
                        continue;
                    };
                    self.preferred_index = member_index;
                    let had_backlog = std::mem::replace(&mut self.has_backlog, has_more);
                    let start_lsn = self.lsn;
                    for mut input in inputs {
                        let buffer = get_buffer(&mut input);
                        *buffer = reservation.attach_to(std::mem::take(buffer));
                        self.send_input(input, "log-node").await;
                    }
                    drop(reservation);
                    let interval = match self.lsn.bytes_since(start_lsn) as usize {
                        ..BUSY_CHUNK_BYTES_MIN if !had_backlog => SLOW_BATCH_INTERVAL,
                        _ => {
                            BATCH_INTERVAL
                                * self
                                    .shard
                                    .map_or(1, |it| it.count.div_ceil(SHARDS_PER_INTERVAL).into())
                        }
                    };
                    if !has_more {
                        self.wait_for_request(poll_time + interval).await;
                    }
                }
                PollOutcome::Archived => {
                    drop(reservation);
                    let start_lsn = self.lsn;
                    let result = self.copy_archive_through(&addresses).await;
                    if self.lsn == start_lsn {
                        self.report_failure(result).await;
                        sleep(MEMBER_RETRY_DELAY).await;
                    }
                    // The archive may have held the whole backlog, and a silent log needs no memory.
                    self.has_backlog = false;
                }
                PollOutcome::Reconfigured => return,
            }
        }
    }

    fn try_reserve_chunk(&self, byte_count: usize) -> Option<ReadReservation> {
        if byte_count < BUSY_CHUNK_BYTES_MIN {
            return Some(ReadReservation::default());
        }
        let byte_count = byte_count as u64 * RESERVED_BYTES_PER_WAL_BYTE;
        self.budget.reserve_bytes(byte_count).now_or_never()
    }

    async fn poll_members(&self, addresses: &[&str]) -> PollOutcome {
        let preferred_index = self.preferred_index % addresses.len().max(1);
        let preferred_failed = tokio_util::sync::CancellationToken::new();
        let mut polls: FuturesUnordered<_> = addresses
            .iter()
            .enumerate()
            .map(|(index, address)| {
                let preferred_failed = &preferred_failed;
                async move {
                    if index != preferred_index {
                        preferred_failed
                            .run_until_cancelled(self.wait_for_hedge())
                            .await;
                    }
                    let on_failure = || preferred_failed.cancel();
                    self.poll_member(index, address, on_failure).await
                }
            })
            .collect();
        let mut archive_search = pin!(self.wait_for_archived_request());
        let mut is_trimmed = false;
        // During an object store outage, a member that trims later can still serve the position.
        let mut trimmed_grace_period = pin!(sleep(Duration::MAX));
        loop {
            tokio::select! {
                outcome = polls.next() => match outcome {
                    Some(PollOutcome::Archived) if !is_trimmed => {
                        is_trimmed = true;
                        preferred_failed.cancel();
                        trimmed_grace_period.set(sleep(BACKLOG_HEDGE_DELAY));
                    }
                    Some(PollOutcome::Archived) => {}
                    Some(outcome) => return outcome,
                    None => return PollOutcome::Archived,
                },
                () = &mut trimmed_grace_period => return PollOutcome::Archived,
                () = &mut archive_search => return PollOutcome::Archived,
            }
        }
    }

    /// Polls one member until it returns WAL or reports that it has trimmed the position.
    async fn poll_member(
        &self,
        member_index: usize,
        address: &str,
        on_failure: impl Fn(),
    ) -> PollOutcome {
        let (key, start_lsn) = (self.key, self.lsn);
        let request = ReadCommitted {
            key,
            start_lsn,
            shard: self.shard,
        };
        loop {
            match self
                .client
                .call_with_timeout(address, &request, CALL_TIMEOUT)
                .await
            {
                Ok(ReadOutcome::Wal { wal, has_more }) if !wal.is_empty() => {
                    return PollOutcome::Wal {
                        member_index,
                        inputs: vec![LogInput::Wal(wal)],
                        has_more,
                    };
                }
                Ok(ReadOutcome::Records { batches, has_more }) => {
                    return PollOutcome::Wal {
                        member_index,
                        inputs: batches.into_iter().map(LogInput::Records).collect(),
                        has_more,
                    };
                }
                Ok(ReadOutcome::Trimmed) => return PollOutcome::Archived,
                Ok(ReadOutcome::Timeout | ReadOutcome::Wal { .. }) => {}
                Err(error) => {
                    tracing::debug!(%key, %start_lsn, %error, "log read failed");
                    on_failure();
                    sleep(MEMBER_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn wait_for_hedge(&self) {
        let deadline = Instant::now() + HEDGE_DELAY;
        if self.wait_for_request(deadline).await {
            if self.has_backlog {
                sleep(BACKLOG_HEDGE_DELAY).await
            } else {
                sleep(REQUESTED_HEDGE_DELAY).await
            }
        }
    }

    /// Returns once the archive holds a requested position that no member delivers, because the
    /// members are down or replaced, or restarted with an older commit position.
    async fn wait_for_archived_request(&self) {
        self.wait_for_demand(|demand| demand.requested_lsn > self.lsn)
            .await;
        sleep(REQUESTED_ARCHIVE_DELAY).await;
        while !matches!(
            pin!(self.archive.list_contiguous(self.lsn)).next().await,
            Some(Ok(_))
        ) {
            sleep(ARCHIVE_RETRY_DELAY).await;
        }
    }

    /// Returns whether a caller waits for WAL past `self.lsn` before `deadline`.
    async fn wait_for_request(&self, deadline: Instant) -> bool {
        if Instant::now() >= deadline {
            return false;
        }
        tokio::select! {
            biased;
            () = self.wait_for_demand(|demand| demand.requested_lsn > self.lsn) => true,
            () = sleep_until(deadline) => false,
        }
    }

    async fn wait_for_demand(&self, condition: impl FnMut(&Demand) -> bool) {
        let is_closed = self.demand.clone().wait_for(condition).await.is_err();
        if is_closed {
            pending().await
        }
    }

    /// Like [`Self::copy_archive`], but lets the members at `addresses` filter it if they can.
    async fn copy_archive_through(&mut self, addresses: &[&str]) -> Result<(), Error> {
        let start_lsn = self.lsn;
        if let Some(shard) = self.shard.filter(|_| !addresses.is_empty())
            && let Err(error) = self.copy_archived_records(shard, addresses).await
        {
            tracing::info!(key = %self.key, %error, "reading the archive without a filter");
        } else if self.lsn > start_lsn {
            return Ok(());
        }
        self.copy_archive().await
    }

    /// Forwards the archive up to its first gap.
    async fn copy_archive(&mut self) -> Result<(), Error> {
        let budget = Some(self.budget.clone());
        let mut chunks = pin!(self.archive.read_with_budget(self.lsn, budget));
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk?;
            assert_eq!(chunk.start_lsn, self.lsn, "chunks must be contiguous");
            self.send_input(LogInput::Wal(chunk.wal), "archive").await;
        }
        Ok(())
    }

    /// The consumer checks that a filtered batch starts at its position.
    pub async fn send_input(&mut self, mut input: LogInput, source: &'static str) {
        let start_lsn = self.lsn;
        self.lsn = match &input {
            LogInput::Wal(wal) => start_lsn + wal.len() as u64,
            LogInput::Records(batch) => batch.end_lsn,
        };
        metrics::counter!("bunting_log_reader_bytes_total", "source" => source)
            .increment(get_buffer(&mut input).len() as u64);
        // A closed channel means that this task is being aborted.
        let _ = self.output.send(Ok((start_lsn, input))).await;
    }

    /// Reports an archive read that made no progress although WAL past `self.lsn` exists.
    async fn report_failure(&self, result: Result<(), Error>) {
        let (key, lsn) = (self.key, self.lsn);
        let error = result.err().unwrap_or(Error::Missing { key, lsn });
        let _ = self.output.send(Err(error)).await;
    }
}
