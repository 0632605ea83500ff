//! Splits the log of a sharded tenant once, and keeps each result until the other shards ask for it.

use crate::shared::Shared;
use log_archive::{Archive, ArchivedObject, OBJECT_WAL_BYTES_TARGET};
use log_reader::{BUSY_CHUNK_BYTES_MIN, ReadArchivedRecords, get_poll_interval_min};
use parking_lot::Mutex;
use pg_filter::{KnownForkSizes, RecordBatch, continue_split};
use rpc::ErrorKind;
use std::collections::{HashMap, VecDeque};
use std::{ops::Range, sync::Arc, time::Duration};
use tokio::sync::{OnceCell, Semaphore, oneshot};
use tokio::time::Instant;
use types::{BranchKey, Lsn, ShardId};

/// The kernel gives a backlog's threads a ninth of the weight of a thread that serves commits.
const BACKLOG_NICE_INCREMENT: i32 = 10;

/// The log, the first position and the shard count.
type SplitKey = (BranchKey, Lsn, u8);
/// The batches of each shard.
type Split = Vec<Vec<RecordBatch>>;
pub type SplitOutput = (Split, KnownForkSizes);

/// Evicts in the order of insertion, because every reader moves forward.
pub struct SplitCache {
    capacity_bytes: usize,
    entries: Mutex<Entries>,
    object_permits: Arc<Semaphore>,
}

#[derive(Default)]
struct Entries {
    splits: HashMap<SplitKey, Arc<OnceCell<Split>>>,
    /// By the end of each split that no other continues.
    ends: HashMap<SplitKey, SplitEnd>,
    /// Each split's key, end and size.
    byte_counts: VecDeque<(SplitKey, Lsn, usize)>,
    total_bytes: usize,
}

struct SplitEnd {
    started_at: Instant,
    sizes: KnownForkSizes,
}

/// Returns whether a response that ends with a split of this `age` should also get the `later_bytes`
/// of WAL. Otherwise a shard that polls just before the others stays a whole interval behind them.
/// Every shard receives every split, so neither a recent nor a small remainder is worth one.
fn is_split_outdated(age: Duration, later_bytes: u64, shard_count: u8) -> bool {
    age >= get_poll_interval_min(shard_count) / 2 && later_bytes >= BUSY_CHUNK_BYTES_MIN as u64
}

impl SplitCache {
    /// Half of `memory_bytes` is for results, and half for archived objects that are being split.
    pub fn new(memory_bytes: u64) -> Self {
        let object_count = (memory_bytes / 2 / OBJECT_WAL_BYTES_TARGET).max(1);
        Self {
            capacity_bytes: memory_bytes as usize / 2,
            entries: Mutex::default(),
            object_permits: Arc::new(Semaphore::new(object_count as usize)),
        }
    }

    /// Returns batches of `shard` from `start_lsn` on. The first request determines where they end.
    pub async fn get_or_split<F: Future<Output = rpc::Result<SplitOutput>>>(
        &self,
        key: BranchKey,
        start_lsn: Lsn,
        shard: ShardId,
        split: impl FnOnce(KnownForkSizes) -> F,
    ) -> rpc::Result<Vec<RecordBatch>> {
        let split_key = (key, start_lsn, shard.count);
        let cell = self
            .entries
            .lock()
            .splits
            .entry(split_key)
            .or_default()
            .clone();
        let initialize = async {
            let remove_on_failure = scopeguard::guard((), |()| {
                self.entries.lock().splits.remove(&split_key);
            });
            let (previous, started_at) = (self.take_end(split_key), Instant::now());
            let (split, sizes) = split(previous).await?;
            scopeguard::ScopeGuard::into_inner(remove_on_failure);
            self.record_split(split_key, &split, SplitEnd { started_at, sizes });
            rpc::Result::Ok(split)
        };
        let batches = cell
            .get_or_try_init(|| initialize)
            .await?
            .get(usize::from(shard.index));
        batches.cloned().ok_or_else(|| {
            ErrorKind::InvalidRequest.with_message(format!("shard {shard} is invalid"))
        })
    }

    /// Appends the cached batches that follow `batches`, until they reach `limit`. Returns their end.
    pub fn append_cached(
        &self,
        key: BranchKey,
        shard: ShardId,
        limit: Lsn,
        batches: &mut Vec<RecordBatch>,
    ) -> Lsn {
        let entries = self.entries.lock();
        loop {
            let end_lsn = batches.last().expect("a split has a batch").end_lsn;
            let cell = entries.splits.get(&(key, end_lsn, shard.count));
            match cell.and_then(|cell| cell.get()) {
                Some(split) if end_lsn < limit => {
                    batches.extend_from_slice(&split[usize::from(shard.index)])
                }
                _ => return end_lsn,
            }
        }
    }

    /// Returns whether a response that ends at `start` should continue up to `end`. A split that
    /// has begun at `start` is always awaited.
    pub fn should_continue(
        &self,
        key: BranchKey,
        Range { start, end }: Range<Lsn>,
        shard_count: u8,
    ) -> bool {
        let (entries, split_key) = (self.entries.lock(), (key, start, shard_count));
        let is_outdated = |previous: &SplitEnd| {
            let age = previous.started_at.elapsed();
            is_split_outdated(age, end.bytes_since(start), shard_count)
        };
        start < end
            && (entries.splits.contains_key(&split_key)
                || entries.ends.get(&split_key).is_some_and(is_outdated))
    }

    fn take_end(&self, split_key: SplitKey) -> KnownForkSizes {
        let end = self.entries.lock().ends.remove(&split_key);
        end.map(|end| end.sizes).unwrap_or_default()
    }

    fn record_split(&self, split_key: SplitKey, split: &Split, end: SplitEnd) {
        let wal_bytes = split[0]
            .iter()
            .map(|batch| batch.end_lsn.bytes_since(batch.start_lsn));
        metrics::counter!("bunting_log_node_split_bytes_total").increment(wal_bytes.sum());
        let byte_count = split.iter().map(|batches| count_bytes(batches)).sum();
        let mut entries = self.entries.lock();
        let (key, _, shard_count) = split_key;
        let end_lsn = split[0].last().expect("a split has a batch").end_lsn;
        entries.ends.insert((key, end_lsn, shard_count), end);
        entries
            .byte_counts
            .push_back((split_key, end_lsn, byte_count));
        entries.total_bytes += byte_count;
        while entries.total_bytes > self.capacity_bytes
            && let Some((oldest_key, end_lsn, byte_count)) = entries.byte_counts.pop_front()
        {
            entries.splits.remove(&oldest_key);
            entries.ends.remove(&(oldest_key.0, end_lsn, oldest_key.2));
            entries.total_bytes -= byte_count;
        }
    }
}

/// A vector allocates at least four elements.
fn count_bytes(batches: &[RecordBatch]) -> usize {
    4 * size_of_val(batches)
        + batches
            .iter()
            .map(|batch| batch.entries.len())
            .sum::<usize>()
}

pub async fn read_archived_records(
    shared: Arc<Shared>,
    request: ReadArchivedRecords,
) -> rpc::Result<Vec<RecordBatch>> {
    let ReadArchivedRecords {
        key,
        shard,
        start_lsn,
        ..
    } = request;
    let split = |sizes| async {
        let result = split_object(&shared, &request, sizes).await;
        result.map_err(|error| ErrorKind::Unavailable.with_message(format!("{error:#}")))
    };
    let batches = shared
        .splits
        .get_or_split(key, start_lsn, shard, split)
        .await?;
    rpc::reserve_response_memory(count_bytes(&batches) as u64).await;
    Ok(batches)
}

async fn split_object(
    shared: &Shared,
    request: &ReadArchivedRecords,
    mut sizes: KnownForkSizes,
) -> anyhow::Result<SplitOutput> {
    let permit = shared.splits.object_permits.clone().acquire_owned().await?;
    let object = ArchivedObject {
        start_lsn: request.object_start_lsn,
        end_lsn: request.object_end_lsn,
    };
    let chunks = Archive::new(shared.objects.clone(), request.key)
        .read_object(object)
        .await?;
    let (start_lsn, shard_count) = (request.start_lsn, request.shard.count);
    let split_chunks = move || {
        let mut split = vec![Vec::new(); shard_count.into()];
        for chunk in chunks
            .into_iter()
            .filter(|chunk| chunk.get_end_lsn() > start_lsn)
        {
            let lsn = start_lsn.max(chunk.start_lsn);
            let wal = &chunk.wal[lsn.bytes_since(chunk.start_lsn) as usize..];
            let chunk_split;
            (chunk_split, sizes) = continue_split(lsn, wal, shard_count, sizes)?;
            for (batches, added) in split.iter_mut().zip(chunk_split) {
                batches.extend(added);
            }
        }
        let has_batch = split.first().is_some_and(|batches| !batches.is_empty());
        anyhow::ensure!(has_batch, "{object:?} yields no batch at {start_lsn}");
        Ok((split, sizes))
    };
    let (sender, receiver) = oneshot::channel();
    // Not Tokio's blocking pool, because an unprivileged thread cannot lower its nice value again.
    std::thread::Builder::new()
        .name("split".into())
        .spawn(move || {
            let _ = rustix::process::nice(BACKLOG_NICE_INCREMENT);
            let _ = sender.send(split_chunks());
            drop(permit);
        })?;
    receiver.await?
}

#[cfg(test)]
mod tests {
    use super::*;
    use types::{BranchId, TenantId};

    #[tokio::test(start_paused = true)]
    async fn response_continues_only_after_an_old_split_of_a_busy_log() {
        let key = BranchKey {
            tenant: TenantId(1),
            branch: BranchId(1),
        };
        let (cache, start_lsn) = (SplitCache::new(1 << 20), Lsn(1 << 24));
        let mut encoder = pg_wal::Encoder {
            version: pg_wal::MajorVersion::ALL[0],
            system_identifier: 1,
            boundary: start_lsn,
            last_record_lsn: Lsn::ZERO,
        };
        let mut wal = Vec::new();
        encoder.append_record(&pg_wal::NewRecord::default(), &mut wal);
        let split = async |sizes| Ok(continue_split(start_lsn, &wal, 64, sizes).unwrap());
        let shard = ShardId {
            index: 5,
            count: 64,
        };
        let batches = cache.get_or_split(key, start_lsn, shard, split).await;
        let end_lsn = batches.unwrap()[0].end_lsn;
        let should_continue =
            |lsn, byte_count| cache.should_continue(key, lsn..lsn + byte_count, 64);
        assert!(should_continue(start_lsn, 8) && !should_continue(start_lsn, 0));
        assert!(!should_continue(end_lsn, 1 << 20));
        tokio::time::advance(get_poll_interval_min(64)).await;
        assert!(should_continue(end_lsn, 1 << 20) && !should_continue(end_lsn, 1 << 10));
    }
}
