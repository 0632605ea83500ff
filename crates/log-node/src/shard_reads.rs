//! Splits the log of a sharded tenant once, and keeps each result until the other shards ask for it.

use crate::shared::Shared;
use log_archive::{Archive, ArchivedObject, OBJECT_WAL_BYTES_TARGET};
use log_reader::ReadArchivedRecords;
use parking_lot::Mutex;
use pg_filter::{RecordBatch, split_wal};
use rpc::ErrorKind;
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use tokio::sync::{OnceCell, Semaphore, oneshot};
use types::{BranchKey, Lsn, ShardId};

/// The kernel gives a backlog's threads a ninth of the weight of a thread that serves commits.
const BACKLOG_NICE_INCREMENT: i32 = 10;

/// The log, the first position and the shard count.
type SplitKey = (BranchKey, Lsn, u8);
/// The batches of each shard.
type Split = Vec<Vec<RecordBatch>>;

/// Evicts in the order of insertion, because every reader moves forward.
pub struct SplitCache {
    capacity_bytes: usize,
    entries: Mutex<Entries>,
    object_permits: Arc<Semaphore>,
}

#[derive(Default)]
struct Entries {
    splits: HashMap<SplitKey, Arc<OnceCell<Split>>>,
    byte_counts: VecDeque<(SplitKey, usize)>,
    total_bytes: usize,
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
    pub async fn get_or_split(
        &self,
        key: BranchKey,
        start_lsn: Lsn,
        shard: ShardId,
        split: impl Future<Output = rpc::Result<Split>>,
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
            let split = split.await?;
            scopeguard::ScopeGuard::into_inner(remove_on_failure);
            self.record_size(split_key, &split);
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

    fn record_size(&self, split_key: SplitKey, split: &Split) {
        let wal_bytes = split[0]
            .iter()
            .map(|batch| batch.end_lsn.bytes_since(batch.start_lsn));
        metrics::counter!("bunting_log_node_split_bytes_total").increment(wal_bytes.sum());
        let byte_count = split.iter().map(|batches| count_bytes(batches)).sum();
        let mut entries = self.entries.lock();
        entries.byte_counts.push_back((split_key, byte_count));
        entries.total_bytes += byte_count;
        while entries.total_bytes > self.capacity_bytes
            && let Some((oldest_key, byte_count)) = entries.byte_counts.pop_front()
        {
            entries.splits.remove(&oldest_key);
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
    let split = async {
        let result = split_object(&shared, &request).await;
        result.map_err(|error| ErrorKind::Unavailable.with_message(format!("{error:#}")))
    };
    let batches = shared
        .splits
        .get_or_split(key, start_lsn, shard, split)
        .await?;
    rpc::reserve_response_memory(count_bytes(&batches) as u64).await;
    Ok(batches)
}

async fn split_object(shared: &Shared, request: &ReadArchivedRecords) -> anyhow::Result<Split> {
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
            for (batches, added) in split.iter_mut().zip(split_wal(lsn, wal, shard_count)?) {
                batches.extend(added);
            }
        }
        let has_batch = split.first().is_some_and(|batches| !batches.is_empty());
        anyhow::ensure!(has_batch, "{object:?} yields no batch at {start_lsn}");
        Ok(split)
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
