//! Reads the next chunk from the log's members.
//!
//! One member serves the log, if possible that in the reader's zone. While it is silent the others
//! are only asked whether they have more, so the log crosses zones only if that member fails or lags.

use crate::{READ_WAIT_MAX, ReadCommitted, ReadOutcome, WaitForCommit, follower::Follower};
use crate::{ReadReservation, messages::decompress_from};
use futures::{StreamExt, stream::FuturesUnordered};
use pg_filter::LogInput;
use rpc::traffic::PeerZone;
use std::{pin::pin, sync::OnceLock, time::Duration};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;
use types::{BranchKey, Lsn};

/// How long the preferred member may be silent before the others are asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(200);
/// Replaces `HEDGE_DELAY` while a caller waits, unless a large response is expected.
const REQUESTED_HEDGE_DELAY: Duration = Duration::from_millis(2);
const BACKLOG_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// Bound the time that the preferred member gets once another is known to have more. A writer can
/// tell it of a commit 5 ms later than the others.
const GRACE_PERIOD_MIN: Duration = Duration::from_millis(6);
const GRACE_PERIOD_MAX: Duration = Duration::from_millis(30);
const SUBSTITUTION_DURATION_MIN: Duration = Duration::from_secs(1);
/// How long a requested position may be unknown to all members before the archive is searched.
const REQUESTED_ARCHIVE_DELAY: Duration = Duration::from_millis(200);
const CALL_TIMEOUT: Duration = READ_WAIT_MAX.saturating_add(Duration::from_secs(5));
pub(crate) const MEMBER_RETRY_DELAY: Duration = Duration::from_millis(100);
pub(crate) const ARCHIVE_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) enum PollOutcome {
    Wal {
        member_index: usize,
        inputs: Vec<LogInput>,
        has_more: bool,
        /// Present for a chunk that exceeds the usual size.
        reservation: Option<ReadReservation>,
    },
    /// The archive is known to continue the log.
    Archived,
    Reconfigured,
}

/// A member that answered before the nearest one, and replaces it.
pub(crate) struct Substitute {
    member_index: usize,
    /// Ends when the nearest member has caught up.
    recovery: AbortOnDropHandle<()>,
}

/// Returns once the node at `address` knows the log to be committed past `lsn`.
pub(crate) async fn wait_for_commit(client: rpc::Client, address: &str, key: BranchKey, lsn: Lsn) {
    let request = WaitForCommit { key, lsn };
    loop {
        match client
            .call_with_timeout(address, &request, CALL_TIMEOUT)
            .await
        {
            Ok(true) => return,
            Ok(false) => {}
            Err(_) => sleep(MEMBER_RETRY_DELAY).await,
        }
    }
}

impl Follower {
    /// Returns the index in `addresses` of the member to read from.
    pub fn choose_member(&self, addresses: &[&str]) -> usize {
        match &self.substitute {
            Some(substitute) if !substitute.recovery.is_finished() => substitute.member_index,
            _ => self.find_nearest_member(addresses),
        }
    }

    fn find_nearest_member(&self, addresses: &[&str]) -> usize {
        // The branch ID spreads the logs over equally near members.
        let indexes = (0..addresses.len()).map(|offset| {
            (self.key.branch.0 as usize % addresses.len() + offset) % addresses.len()
        });
        indexes
            .min_by_key(|index| self.client.get_peer_zone(addresses[*index]) != PeerZone::Same)
            .unwrap_or_default()
    }

    pub fn switch_member(&mut self, addresses: &[&str], member_index: usize) {
        let nearest_index = self.find_nearest_member(addresses);
        let (client, key, lsn) = (self.client.clone(), self.key, self.lsn);
        let address = addresses[nearest_index].to_owned();
        let recovery = async move {
            sleep(SUBSTITUTION_DURATION_MIN).await;
            wait_for_commit(client, &address, key, lsn).await;
        };
        self.substitute = (member_index != nearest_index).then(|| Substitute {
            member_index,
            recovery: AbortOnDropHandle::new(tokio::spawn(recovery)),
        });
    }

    /// Sets `hedge_time` when it first asks a second member for WAL.
    pub async fn poll_members(
        &self,
        addresses: &[&str],
        preferred_index: usize,
        hedge_time: &OnceLock<Instant>,
    ) -> PollOutcome {
        let preferred_failed = tokio_util::sync::CancellationToken::new();
        let mut polls: FuturesUnordered<_> = addresses
            .iter()
            .enumerate()
            .map(|(index, address)| {
                let preferred_failed = &preferred_failed;
                async move {
                    if index != preferred_index {
                        preferred_failed
                            .run_until_cancelled(self.wait_until_ahead(address))
                            .await;
                        hedge_time.get_or_init(Instant::now);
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
        loop {
            match self.read_member(member_index, address).await {
                Ok(Some(outcome)) => return outcome,
                Ok(None) => {}
                Err(error) => {
                    let (key, start_lsn) = (self.key, self.lsn);
                    if error.kind == rpc::ErrorKind::Corrupt {
                        tracing::error!(%key, %start_lsn, address, %error, "log read is invalid");
                    } else {
                        tracing::debug!(%key, %start_lsn, %error, "log read failed");
                    }
                    on_failure();
                    sleep(MEMBER_RETRY_DELAY).await;
                }
            }
        }
    }

    /// Returns `None` if the member has no new WAL.
    async fn read_member(
        &self,
        member_index: usize,
        address: &str,
    ) -> rpc::Result<Option<PollOutcome>> {
        let request = ReadCommitted {
            key: self.key,
            start_lsn: self.lsn,
            shard: self.shard,
        };
        let timeout = CALL_TIMEOUT + self.link.get_hedge_delay_min();
        let call = self.client.call_with_timeout(address, &request, timeout);
        let (reservation, inputs, has_more) = match call.await? {
            ReadOutcome::Frames { frames, has_more } => {
                let frames = frames.decode_frames(self.lsn)?;
                let lengths = frames
                    .iter()
                    .map(|it| it.get_end_lsn().bytes_since(it.start_lsn));
                let reservation = self.reserve_large_chunk(lengths.sum()).await;
                let wal = decompress_from(&frames, self.lsn)?;
                (reservation, vec![LogInput::Wal(wal)], has_more)
            }
            ReadOutcome::Records { batches, has_more } => {
                let lengths = batches.iter().map(|it| u64::from(it.uncompressed_length));
                let reservation = self.reserve_large_chunk(lengths.sum()).await;
                let inputs = batches.into_iter().map(LogInput::Records).collect();
                (reservation, inputs, has_more)
            }
            ReadOutcome::Trimmed => return Ok(Some(PollOutcome::Archived)),
            ReadOutcome::Timeout => return Ok(None),
        };
        Ok(Some(PollOutcome::Wal {
            member_index,
            inputs,
            has_more,
            reservation,
        }))
    }

    /// Returns once the member at `address` has WAL that the preferred one should have delivered.
    async fn wait_until_ahead(&self, address: &str) {
        self.wait_for_hedge().await;
        let asked_at = Instant::now();
        wait_for_commit(self.client.clone(), address, self.key, self.lsn).await;
        // A response with WAL takes longer than this one did.
        let grace_period = (2 * asked_at.elapsed()).clamp(GRACE_PERIOD_MIN, GRACE_PERIOD_MAX);
        sleep(grace_period.max(self.link.get_hedge_delay_min())).await;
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
        sleep(REQUESTED_ARCHIVE_DELAY + self.link.get_hedge_delay_min()).await;
        while !matches!(
            pin!(self.archive.list_contiguous(self.lsn)).next().await,
            Some(Ok(_))
        ) {
            sleep(ARCHIVE_RETRY_DELAY).await;
        }
    }
}
