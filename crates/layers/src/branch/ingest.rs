//! Appends, backpressure, and images of the keys that change often within one memtable.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use types::Lsn;

use super::{Branch, BranchCore, FrozenMemtable};
use crate::chain::{LsnRange, Position};
use crate::compaction::{SMALL_VALUE_BYTES_MAX, is_base_read_amortized};
use crate::memtable::{DeferredCopy, Memtable};
use crate::run::Access;
use crate::{Batch, Checkpoint, Error, Result};

pub(crate) const FROZEN_MEMTABLES_MAX: usize = 3;
const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// An append that has polled this often stops relying on the flushes of other tenants.
const STALLED_POLL_COUNT: u64 = 10;
/// Bounds how long a view keeps flushed memtables alive while the object store does not answer.
const IMAGE_TIMEOUT: Duration = Duration::from_secs(1);
const BATCH_BYTES_MAX: usize = 1 << 30;

impl Branch {
    /// Adds `batch` atomically, and advances the ingested LSN to `end_lsn`. Waits for memory.
    ///
    /// Every LSN in `batch` must be above the ingested LSN and at most `end_lsn`. `state` is
    /// returned with `end_lsn` when ingest resumes there. It is stored with each run, so keep it small.
    pub async fn append_batch(&self, batch: &Batch, end_lsn: Lsn, state: Bytes) -> Result<()> {
        let core = &self.core;
        core.load_manifest_once().await?;
        core.wait_for_memory().await?;
        let append_guard = core.append_lock.lock();
        let floor = core.validate_batch(batch, end_lsn)?;
        let memtable = (!batch.is_empty()).then(|| core.get_active_memtable());
        if let Some(memtable) = &memtable {
            memtable.insert_batch(batch);
            if let Some(mapping) = batch.copy.clone() {
                let copy = DeferredCopy {
                    branch: Arc::downgrade(core),
                    mapping,
                    source_lsn: floor,
                    lsn: end_lsn,
                };
                assert!(
                    memtable.copy.set(copy).is_ok(),
                    "a memtable with a copy must be frozen"
                );
            }
        }
        core.update_state(|branch| {
            if end_lsn > floor {
                let state = Some(state);
                branch.ingested = Checkpoint {
                    lsn: end_lsn,
                    state,
                };
            }
        });
        if let Some(table) = core.values.get() {
            table.apply_batch(batch, end_lsn);
        }
        if batch.copy.is_some() {
            core.freeze_memtable_locked();
        }
        drop(append_guard);
        metrics::counter!("bunting_page_layer_log_bytes_total")
            .increment(end_lsn.bytes_since(floor));
        match memtable {
            Some(memtable) if core.is_full(&memtable) => {
                let key_count = memtable.get_key_count();
                core.state.lock().expected_key_count = key_count;
                core.freeze_memtable()
            }
            Some(memtable) if memtable.has_image_requests() => core.start_imaging(),
            _ => {}
        }
        Ok(())
    }
}

impl BranchCore {
    pub fn get_active_bytes(&self) -> u64 {
        let active = self.state.lock().active.clone();
        active.map_or(0, |memtable| memtable.get_byte_count())
    }

    /// Returns the size of the active and the frozen memtables.
    pub fn get_memtable_bytes(&self) -> u64 {
        let frozen = self.state.lock().frozen.clone();
        let memtables = frozen.iter().filter_map(|frozen| frozen.memtable.as_ref());
        self.get_active_bytes() + memtables.map(|it| it.get_byte_count()).sum::<u64>()
    }

    /// Starts a flush of everything up to the ingested LSN.
    pub fn freeze_memtable(self: &Arc<Self>) {
        let _append_guard = self.append_lock.lock();
        self.freeze_memtable_locked();
    }

    fn freeze_memtable_locked(self: &Arc<Self>) {
        self.update_state(|state| {
            if state.active_floor < state.ingested.lsn {
                state.frozen.push_back(FrozenMemtable {
                    memtable: state.active.take(),
                    floor: std::mem::replace(&mut state.active_floor, state.ingested.lsn),
                    end: state.ingested.clone(),
                });
                self.start_encoding(state);
            }
        });
    }

    fn is_full(&self, memtable: &Memtable) -> bool {
        memtable.get_byte_count() >= self.store.options.memtable_size.as_u64()
    }

    fn get_active_memtable(&self) -> Arc<Memtable> {
        let state = &mut *self.state.lock();
        let create_memtable = || {
            let reservation = self.store.memtable_usage.create_reservation();
            let key_count = std::mem::take(&mut state.expected_key_count);
            Arc::new(Memtable::new(reservation, &self.store.options, key_count))
        };
        state.active.get_or_insert_with(create_memtable).clone()
    }

    /// Returns the ingested LSN.
    fn validate_batch(&self, batch: &Batch, end_lsn: Lsn) -> Result<Lsn> {
        self.check_open()?;
        let (branch, ingested_lsn) = (self.key, self.state.lock().ingested.lsn);
        let lsns = LsnRange::new(ingested_lsn, end_lsn);
        let byte_count = batch.get_byte_count();
        let reason = if end_lsn < ingested_lsn {
            format!("end_lsn {end_lsn} is below the ingested LSN {ingested_lsn}")
        } else if let Some(lsn) = batch.iter_lsns().find(|&lsn| !lsns.contains_lsn(lsn)) {
            format!("LSN {lsn} is outside ({ingested_lsn}, {end_lsn}]")
        } else if batch.copy.is_some() && end_lsn == ingested_lsn {
            format!("a copy needs an end_lsn above {ingested_lsn}")
        } else if byte_count > BATCH_BYTES_MAX {
            format!("the batch has {byte_count} bytes, and the limit is {BATCH_BYTES_MAX}")
        } else {
            return Ok(ingested_lsn);
        };
        Err(Error::Invalid(format!(
            "cannot append to branch {branch}: {reason}"
        )))
    }

    async fn wait_for_memory(&self) -> Result<()> {
        self.wait_until(|state| state.frozen.len() < FROZEN_MEMTABLES_MAX)
            .await?;
        for poll_index in 1u64.. {
            let is_stalled = poll_index.is_multiple_of(STALLED_POLL_COUNT);
            if !self
                .store
                .relieve_memory_pressure(self.key.tenant, is_stalled)
            {
                break;
            }
            self.check_open()?;
            metrics::counter!("bunting_page_memtable_stalls_total").increment(1);
            tokio::time::sleep(MEMORY_POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn start_imaging(self: &Arc<Self>) {
        if !std::mem::replace(&mut self.state.lock().is_imaging, true) {
            self.spawn_task(self.clone().write_requested_images());
        }
    }

    /// Bounds the chains of the active memtable. Whatever this skips, the flush does.
    async fn write_requested_images(self: Arc<Self>) {
        while let Some((floor, requests)) = self.take_image_requests() {
            // No reference is held during a read, which can outlast the memtable's flush.
            let get_memtable = || {
                let state = self.state.lock();
                state.active.clone().filter(|_| state.active_floor == floor)
            };
            for (key, lsn) in requests {
                tokio::task::coop::consume_budget().await;
                match get_memtable().map(|memtable| memtable.is_large_key(key)) {
                    None => break,
                    Some(true) => continue,
                    Some(false) => {}
                }
                let read = self.read_small_value((key, lsn));
                match (
                    tokio::time::timeout(IMAGE_TIMEOUT, read).await,
                    get_memtable(),
                ) {
                    (Ok(Ok(Some(value))), Some(memtable)) => {
                        memtable.insert_image((key, lsn), &value)
                    }
                    (Ok(Ok(None)), Some(memtable)) => memtable.add_large_key(key),
                    _ => {}
                }
            }
        }
    }

    /// Returns `None` for a value that is large, or whose versions are: this runs on the runtime.
    async fn read_small_value(self: &Arc<Self>, (key, lsn): Position) -> Result<Option<Bytes>> {
        let view = self.build_internal_view(lsn).await?;
        if !is_base_read_amortized(view.measure_unbounded_values(&[key]).await?[0], 0) {
            return Ok(None);
        }
        let value = view
            .read_values(&[key], Access::Background)
            .await?
            .remove(0)?;
        Ok(value.filter(|value| value.len() <= SMALL_VALUE_BYTES_MAX))
    }

    /// Returns the floor of the active memtable and its requests, or else ends the imaging task.
    /// Under the append lock, every request is at or below the ingested LSN.
    fn take_image_requests(&self) -> Option<(Lsn, Vec<Position>)> {
        let _append_guard = self.append_lock.lock();
        let mut state = self.state.lock();
        let requests = state
            .active
            .as_ref()
            .map(|memtable| memtable.take_image_requests());
        let requests = requests.filter(|requests| !requests.is_empty());
        state.is_imaging = requests.is_some();
        requests.map(|requests| (state.active_floor, requests))
    }
}
