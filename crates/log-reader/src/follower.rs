//! The task behind a reader: selects the source of each chunk, and the time to read it.

use crate::batching::{BURST_BYTES, NextRead, schedule_read};
use crate::link::LinkEstimate;
use crate::members::{
    ARCHIVE_RETRY_DELAY, MEMBER_RETRY_DELAY, PollOutcome, Substitute, wait_for_commit,
};
use crate::{Demand, Error};
use futures::{FutureExt, Stream, StreamExt};
use log_archive::{Archive, ReadBudget, ReadReservation, WalChunk};
use pg_filter::LogInput;
use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering},
};
use std::{future::pending, pin::pin, time::Duration};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until, timeout},
};
use types::{BranchKey, LogConfiguration, Lsn, ShardId, Timestamp};

/// A smaller chunk needs no reservation, and no split of its own.
pub const BUSY_CHUNK_BYTES_MIN: usize = 64 << 10;
/// The usual size of a log node's response that does not reach the end of the log.
const BACKLOG_CHUNK_BYTES: u64 = 2 << 20;
/// Only a record of several megabytes makes a response larger.
const USUAL_CHUNK_BYTES_MAX: u64 = 4 * BACKLOG_CHUNK_BYTES;
/// A chunk's reservation also covers the two batches of versions that its consumer holds.
const RESERVED_BYTES_PER_WAL_BYTE: u64 = 3;
/// After this time without a chunk, the archive is read as on a slow link.
const ARCHIVE_STALL_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Follower {
    pub client: rpc::Client,
    pub archive: Archive,
    pub budget: ReadBudget,
    pub key: BranchKey,
    pub shard: Option<ShardId>,
    /// See [`crate::ShardFilter`].
    pub splitter_addresses: Vec<String>,
    /// The end of the last chunk sent to `output`.
    pub lsn: Lsn,
    pub demand: watch::Receiver<Demand>,
    pub output: mpsc::Sender<Result<(Lsn, LogInput), Error>>,
    pub substitute: Option<Substitute>,
    /// Whether the preferred member reported WAL past `lsn`.
    pub has_backlog: bool,
    /// Also set while the archive is read, and while a chunk waits for the consumer.
    pub is_behind: Arc<AtomicBool>,
    pub link: LinkEstimate,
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
                Some(configuration) if configuration.is_parked() => {
                    self.follow_parked_log(&configuration, demand.requested_lsn)
                        .await;
                }
                Some(configuration) => self.follow_members(&configuration).await,
                None => self.follow_archive(demand.requested_lsn).await,
            }
        }
    }

    /// A parked log does not grow, so the archive is read only for a caller.
    async fn follow_parked_log(&mut self, configuration: &LogConfiguration, requested_lsn: Lsn) {
        if self.lsn < requested_lsn {
            return self.follow_archive(requested_lsn).await;
        }
        self.wait_for_demand(|demand| {
            demand.requested_lsn > self.lsn || demand.configuration.as_ref() != Some(configuration)
        })
        .await;
    }

    async fn follow_archive(&mut self, requested_lsn: Lsn) {
        let (start_lsn, addresses) = (self.lsn, self.splitter_addresses.clone());
        let addresses = Vec::from_iter(addresses.iter().map(String::as_str));
        let result = self.copy_archive_through(&addresses).await;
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
        self.substitute = None;
        let mut previous_chunk_time = Instant::now();
        // One call serves many intervals of a slow log.
        let mut burst_wait = None;
        loop {
            let (poll_time, preferred_index) = (Instant::now(), self.choose_member(&addresses));
            let backlog_bytes = BACKLOG_CHUNK_BYTES * RESERVED_BYTES_PER_WAL_BYTE;
            let reservation = if self.has_backlog {
                Some(self.budget.reserve_bytes(backlog_bytes).await)
            } else {
                None
            };
            let is_newer = |demand: &Demand| demand.configuration.as_ref() != Some(configuration);
            let (read_time, hedge_time) = (Instant::now(), OnceLock::new());
            let outcome = tokio::select! {
                biased;
                () = self.wait_for_demand(is_newer) => PollOutcome::Reconfigured,
                outcome = self.poll_members(&addresses, preferred_index, &hedge_time) => outcome,
            };
            match outcome {
                PollOutcome::Wal {
                    member_index,
                    mut inputs,
                    has_more,
                    reservation: large_reservation,
                } => {
                    if member_index != preferred_index {
                        self.switch_member(&addresses, member_index);
                        burst_wait = None;
                    }
                    let chunk_time = Instant::now();
                    let byte_count = inputs.iter_mut().map(|input| get_buffer(input).len()).sum();
                    let hedged_duration = hedge_time.get().map(Instant::elapsed);
                    self.link
                        .record_chunk(byte_count, read_time.elapsed(), hedged_duration);
                    self.is_behind.store(true, Ordering::Relaxed);
                    let Some(reservation) = large_reservation
                        .or(reservation)
                        .or_else(|| self.try_reserve_chunk(byte_count))
                    else {
                        // Waiting with the chunk would hold it outside the budget, so it is read again.
                        self.has_backlog = true;
                        continue;
                    };
                    let had_backlog = std::mem::replace(&mut self.has_backlog, has_more);
                    let start_lsn = self.lsn;
                    for mut input in inputs {
                        let buffer = get_buffer(&mut input);
                        *buffer = reservation.attach_to(std::mem::take(buffer));
                        self.send_input(input, "log-node").await;
                    }
                    drop(reservation);
                    self.is_behind.store(has_more, Ordering::Relaxed);
                    let duration =
                        chunk_time - std::mem::replace(&mut previous_chunk_time, chunk_time);
                    // The remainder of a backlog says nothing about the log's rate.
                    let wal_bytes = if had_backlog {
                        BURST_BYTES
                    } else {
                        self.lsn.bytes_since(start_lsn)
                    };
                    let shard_count = self.shard.map_or(1, |shard| shard.count);
                    let poll_start = (poll_time, Timestamp::now() - poll_time.elapsed());
                    match schedule_read(poll_start, wal_bytes, duration, shard_count) {
                        _ if has_more => {}
                        NextRead::At(time) => {
                            self.wait_for_request(time).await;
                        }
                        NextRead::AtBurstOr(time) => {
                            let wait = burst_wait.get_or_insert_with(|| {
                                let (client, address) =
                                    (self.client.clone(), addresses[member_index]);
                                wait_for_commit(client, address, self.key, self.lsn + BURST_BYTES)
                                    .boxed()
                            });
                            tokio::select! {
                                biased;
                                _ = self.wait_for_request(time) => {}
                                () = wait => burst_wait = None,
                            }
                        }
                    }
                }
                PollOutcome::Archived => {
                    drop(reservation);
                    let start_lsn = self.lsn;
                    self.is_behind.store(true, Ordering::Relaxed);
                    let result = self.copy_archive_through(&addresses).await;
                    self.is_behind.store(false, Ordering::Relaxed);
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

    /// The caller holds the chunk in its compressed form until this returns.
    pub async fn reserve_large_chunk(&self, byte_count: u64) -> Option<ReadReservation> {
        if byte_count <= USUAL_CHUNK_BYTES_MAX {
            return None;
        }
        let byte_count = byte_count * RESERVED_BYTES_PER_WAL_BYTE;
        Some(self.budget.reserve_bytes(byte_count).await)
    }

    fn try_reserve_chunk(&self, byte_count: usize) -> Option<ReadReservation> {
        if byte_count < BUSY_CHUNK_BYTES_MIN {
            return Some(ReadReservation::default());
        }
        let byte_count = byte_count as u64 * RESERVED_BYTES_PER_WAL_BYTE;
        self.budget.reserve_bytes(byte_count).now_or_never()
    }

    /// Returns whether a caller waits for WAL past `self.lsn` before `deadline`.
    pub async fn wait_for_request(&self, deadline: Instant) -> bool {
        if Instant::now() >= deadline {
            return false;
        }
        tokio::select! {
            biased;
            () = self.wait_for_demand(|demand| demand.requested_lsn > self.lsn) => true,
            () = sleep_until(deadline) => false,
        }
    }

    pub async fn wait_for_demand(&self, condition: impl FnMut(&Demand) -> bool) {
        let is_closed = self.demand.clone().wait_for(condition).await.is_err();
        if is_closed {
            pending().await
        }
    }

    /// Like [`Self::copy_archive`], but lets the log nodes at `addresses` filter it if they can.
    async fn copy_archive_through(&mut self, addresses: &[&str]) -> Result<(), Error> {
        let start_lsn = self.lsn;
        if let Some(shard) = self
            .shard
            .filter(|_| !addresses.is_empty() && !self.link.is_slow())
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
        if !self.link.is_slow() {
            let chunks = self
                .archive
                .read_with_budget(self.lsn, Some(self.budget.clone()));
            if self.send_chunks(chunks, ARCHIVE_STALL_TIMEOUT).await? {
                return Ok(());
            }
            self.link.record_stall(ARCHIVE_STALL_TIMEOUT);
        }
        let chunks = self
            .archive
            .read_on_slow_link(self.lsn, self.budget.clone());
        self.send_chunks(chunks, Duration::MAX).await.map(drop)
    }

    /// Returns false if a chunk takes longer than `chunk_timeout`.
    async fn send_chunks(
        &mut self,
        chunks: impl Stream<Item = Result<WalChunk, Error>>,
        chunk_timeout: Duration,
    ) -> Result<bool, Error> {
        let mut chunks = pin!(chunks);
        while let Ok(next) = timeout(chunk_timeout, chunks.next()).await {
            let Some(chunk) = next.transpose()? else {
                return Ok(true);
            };
            assert_eq!(chunk.start_lsn, self.lsn, "chunks must be contiguous");
            self.send_input(LogInput::Wal(chunk.wal), "archive").await;
        }
        Ok(false)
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
