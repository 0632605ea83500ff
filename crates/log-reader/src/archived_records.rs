//! Reads one shard's share of the archive. The members take turns splitting its objects, and every
//! shard asks the same member for an object, so each is downloaded and parsed once.

use crate::ReadArchivedRecords;
use crate::follower::Follower;
use futures::{StreamExt, TryStreamExt, stream::FuturesUnordered};
use log_archive::{ArchivedObject, OBJECT_WAL_BYTES_TARGET};
use pg_filter::LogInput;
use rpc::ErrorKind;
use std::time::Duration;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use types::ShardId;

const OBJECTS_IN_FLIGHT_MAX: usize = 12;
/// After this time the next member is asked too.
const HEDGE_DELAY: Duration = Duration::from_secs(2);
/// For reserving memory.
const ASSUMED_COMPRESSION_RATIO: u64 = 2;

/// After this time the reader downloads the archive itself. Each shard would, so more shards wait longer.
fn get_object_timeout(shard_count: u8) -> Duration {
    HEDGE_DELAY * (1 + shard_count.ilog2() / 2)
}

/// Returns the first success. Starts the next of `calls` after each failure, and after `HEDGE_DELAY`.
async fn run_hedged_calls<T>(
    mut calls: impl ExactSizeIterator<Item = impl Future<Output = rpc::Result<T>>>,
    total_timeout: Duration,
) -> rpc::Result<T> {
    let mut running = FuturesUnordered::new();
    let race = async {
        loop {
            running.extend(calls.next());
            tokio::select! {
                biased;
                Some(result) = running.next() => {
                    if result.is_ok() || running.is_empty() && calls.len() == 0 {
                        return result;
                    }
                }
                () = sleep(HEDGE_DELAY) => {}
            }
        }
    };
    timeout(total_timeout, race).await.map_err(|_| {
        let message = format!("no log node has split the object within {total_timeout:?}");
        ErrorKind::Unavailable.with_message(message)
    })?
}

impl Follower {
    /// Forwards the records of `shard` up to the archive's first gap. `addresses` must not be empty.
    pub async fn copy_archived_records(
        &mut self,
        shard: ShardId,
        addresses: &[&str],
    ) -> rpc::Result<()> {
        let window_bytes = OBJECTS_IN_FLIGHT_MAX as u64 * OBJECT_WAL_BYTES_TARGET;
        let reserved_bytes = window_bytes / ASSUMED_COMPRESSION_RATIO / u64::from(shard.count);
        let _reservation = self.budget.reserve_bytes(reserved_bytes).await;
        let (client, key, mut next_lsn) = (self.client.clone(), self.key, self.lsn);
        let start_request = move |object: ArchivedObject| {
            let request = ReadArchivedRecords {
                key,
                shard,
                start_lsn: std::mem::replace(&mut next_lsn, object.end_lsn),
                object_start_lsn: object.start_lsn,
                object_end_lsn: object.end_lsn,
            };
            let member_index = (object.end_lsn.0 / OBJECT_WAL_BYTES_TARGET) as usize;
            let mut addresses = Vec::from_iter(addresses.iter().map(|it| it.to_string()));
            let first_index = member_index % addresses.len();
            addresses.rotate_left(first_index);
            let (client, object_timeout) = (client.clone(), get_object_timeout(shard.count));
            let call = async move {
                let calls = (addresses.iter())
                    .map(|address| client.call_with_timeout(address, &request, object_timeout));
                run_hedged_calls(calls, object_timeout).await
            };
            let task = AbortOnDropHandle::new(tokio::spawn(call));
            async move {
                task.await
                    .map_err(|error| ErrorKind::Unavailable.with_message(error))?
            }
        };
        let mut responses = self
            .archive
            .list_contiguous(self.lsn)
            .map_err(|error| ErrorKind::Unavailable.with_message(error))
            .map_ok(start_request)
            .try_buffered(OBJECTS_IN_FLIGHT_MAX)
            .boxed();
        while let Some(batches) = responses.try_next().await? {
            // The previous response came from a cached split, which need not end with its object.
            if batches
                .first()
                .is_none_or(|batch| batch.start_lsn != self.lsn)
            {
                break;
            }
            for batch in batches {
                self.send_input(LogInput::Records(batch), "archive").await;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::Instant;

    #[tokio::test(start_paused = true)]
    async fn a_failed_or_silent_member_is_replaced_and_a_slow_one_is_awaited() {
        // Each member's latency in milliseconds, and whether it succeeds.
        let (refused, healthy, slow, silent) =
            ((0, false), (10, true), (5000, true), (60_000, true));
        for (shard_count, members, expected) in [
            (64, [healthy, healthy, healthy], (Some(0), 10)),
            (64, [refused, refused, healthy], (Some(2), 10)),
            (64, [silent, healthy, healthy], (Some(1), 2010)),
            (64, [slow, slow, refused], (Some(0), 5000)),
            (64, [refused, refused, refused], (None, 0)),
            (64, [silent, silent, silent], (None, 8000)),
            (2, [slow, slow, slow], (None, 2000)),
        ] {
            let call_member = async |index: usize| {
                let (milliseconds, is_successful) = members[index];
                sleep(Duration::from_millis(milliseconds)).await;
                (is_successful.then_some(index))
                    .ok_or(ErrorKind::Unavailable.with_message("refused"))
            };
            let (calls, start) = ((0..3).map(call_member), Instant::now());
            let result = run_hedged_calls(calls, get_object_timeout(shard_count)).await;
            let actual = (result.ok(), start.elapsed().as_millis());
            assert_eq!(actual, expected, "{shard_count} {members:?}");
        }
    }
}
