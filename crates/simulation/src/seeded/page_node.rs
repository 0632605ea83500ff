//! Page nodes on the production layer store: ingest, flush, compaction, cleanup and takeover.
//!
//! Each WAL record is a delta of one key, and a key's value is a hash of all its deltas, so a
//! missing, repeated or reordered record changes every later value.

use super::{
    compute::RECORD_BYTES,
    control::Controller,
    world::{LOG_NODE_COUNT, World},
};
use crate::{Violation, require};
use bytes::Bytes;
use bytesize::ByteSize;
use catalog::{BranchRecord, TenantRecord};
use control_protocol::assignments::fail_over;
use futures::TryStreamExt;
use layers::{
    Batch, Branch, BranchOptions, Delta, Geometry, Materializer, Store, StoreOptions, VersionKind,
};
use log_archive::Archive;
use std::{
    ops::RangeInclusive,
    rc::Rc,
    sync::{Arc, LazyLock},
    time::Duration,
};
use types::{Key, Lsn, ShardId};

pub(super) const KEYS: [Key; 4] = [Key(0), Key(1), Key(2), Key(3)];

/// Small enough that a few hundred records reach merges, sealed epochs and segments.
static STORE_OPTIONS: LazyLock<StoreOptions> = LazyLock::new(|| StoreOptions {
    memory_cache_size: ByteSize::mib(1),
    disk_cache_size: Some(ByteSize::b(0)),
    layer_deletion_grace: Duration::from_millis(10),
    has_inline_workers: true,
    geometry: Geometry {
        block_bytes: 256,
        chain_deltas_max: 8,
        merge_fanout: 2,
        tier_bytes_min: 256,
        epoch_bytes_min: 1024,
        segment_run_count: 4,
        ..Geometry::default()
    },
    ..StoreOptions::default()
});

fn fold_record(value: Option<&[u8]>, record: &[u8]) -> Bytes {
    let parse = |bytes: &[u8]| u64::from_le_bytes(bytes.try_into().expect("8 bytes"));
    let hash = value.map_or(0, parse).wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ parse(record);
    Bytes::copy_from_slice(&hash.to_le_bytes())
}

fn get_key_index(record: &[u8]) -> usize {
    usize::from(record[0]) % KEYS.len()
}

struct HashMaterializer;

impl Materializer for HashMaterializer {
    fn materialize(
        &self,
        _: Key,
        base: Option<&[u8]>,
        deltas: &[Delta<'_>],
    ) -> anyhow::Result<Bytes> {
        let first = fold_record(base, deltas[0].value);
        Ok(deltas[1..]
            .iter()
            .fold(first, |value, delta| fold_record(Some(&value), delta.value)))
    }

    fn read_template(&self, _: Key) -> Option<Bytes> {
        None
    }

    fn overlaps_template(&self, _: RangeInclusive<Key>) -> bool {
        false
    }
}

/// Replaces the page node again and again until the faults end. The old one either crashes, at any
/// point of an operation, or keeps working beside its successor.
pub async fn run_page_nodes(world: &Rc<World>) {
    let mut nodes = Vec::new();
    while world.is_fault_phase() {
        let node = PageNode::start(world).await;
        nodes.push(world.scheduler.spawn_task(node.run_ingest()));
        world.scheduler.sleep(world.draw_duration(0..5000)).await;
        nodes.retain(|_| world.draw_fault(0.5));
    }
}

pub struct PageNode {
    pub(super) world: Rc<World>,
    store: Store,
    generation: u32,
    is_standby: bool,
    pub(super) controller: Controller,
}

impl PageNode {
    /// Takes the shard over.
    pub async fn start(world: &Rc<World>) -> Self {
        let controller = Controller::new(world);
        let record = controller.get_record().await;
        let previous = record.page_shards[0].clone();
        controller.set_suspected_node(Some(&previous.node));
        let record = fail_over(&controller, record, None).await;
        controller.set_suspected_node(None);
        let shard = &record.expect("a failover is never refused").page_shards[0];
        world.check_result(super::standby::check_takeover(world, &previous, shard));
        world.record_event("page node start", shard.assignment_generation);
        Self::new(world, controller, shard.assignment_generation, false)
    }

    pub(super) fn new(
        world: &Rc<World>,
        controller: Controller,
        generation: u32,
        is_standby: bool,
    ) -> Self {
        let mut options = STORE_OPTIONS.clone();
        if is_standby {
            // A standby stages a run only when its memtable is full.
            options.memtable_size = ByteSize(world.draw_choice(&[1, 2048, 1 << 20]));
        }
        let store = controller.store.enter_runtime(|| {
            Store::new(
                controller.store.objects.clone(),
                &std::env::temp_dir(),
                options,
            )
        });
        Self {
            world: world.clone(),
            store: store.expect("the temporary directory must be writable"),
            generation,
            is_standby,
            controller,
        }
    }

    async fn run_ingest(self) {
        let world = self.world.clone();
        loop {
            world.scheduler.sleep(world.draw_duration(0..200)).await;
            let record = self.controller.get_record().await;
            let branch = world.draw_choice(&record.iter_branches().collect::<Vec<_>>());
            world.check_result(self.run_step(&record, branch).await);
        }
    }

    /// An error is allowed here, because a successor may have fenced this node; a wrong value is not.
    async fn run_step(
        &self,
        record: &Arc<TenantRecord>,
        branch: &BranchRecord,
    ) -> Result<(), Violation> {
        let world = self.world.clone();
        let Ok(layers) = self.ingest_lineage(record, branch).await else {
            return Ok(());
        };
        let ingested_lsn = layers.get_ingested_lsn();
        let distance = world.draw_choice(&[0, 1, 4, 16, 64]) * RECORD_BYTES as u64;
        let lsn = Lsn(ingested_lsn.0.saturating_sub(distance)).max(branch.start.lsn);
        let result = self
            .controller
            .store
            .run_operation(layers.read_values(&KEYS, lsn))
            .await;
        world.record_event("page read", (branch.id, lsn, result.is_ok()));
        if let Ok(values) = result {
            self.check_values(record, branch, lsn, &values)?;
        }
        let flush = async {
            layers
                .flush_memtables()
                .await
                .and(layers.wait_for_compaction().await)
        };
        if world.draw_number(0..3) == 0 {
            let cleanup = self.controller.remove_expired_history(record.clone());
            self.controller.attempt_operation(cleanup).await;
        } else {
            let _ = self.controller.store.run_operation(flush).await;
        }
        Ok(())
    }

    /// Opens `branch` and its ancestors, and ingests what is committed in each.
    pub(super) async fn ingest_lineage(
        &self,
        record: &TenantRecord,
        branch: &BranchRecord,
    ) -> anyhow::Result<Branch> {
        let mut parent: Option<Branch> = None;
        for branch in record
            .iter_lineage(branch)
            .collect::<Vec<_>>()
            .into_iter()
            .rev()
        {
            let open_branch = || {
                let options = BranchOptions {
                    key: record.get_key(branch),
                    shard: ShardId::UNSHARDED,
                    start_lsn: branch.start.lsn,
                    parent,
                    assignment_generation: self.generation,
                    is_standby: self.is_standby,
                    materializer: Arc::new(HashMaterializer),
                };
                self.controller
                    .store
                    .enter_runtime(|| self.store.open_branch(options))
            };
            let branches = &self.controller.page_branches;
            let layers = branches
                .borrow_mut()
                .entry(branch.id)
                .or_insert_with(open_branch)
                .clone();
            self.controller
                .store
                .run_operation(self.ingest_branch(record, branch, &layers))
                .await?;
            parent = Some(layers);
        }
        Ok(parent.expect("a lineage is never empty"))
    }

    /// Reads the archive, and then a log node.
    async fn ingest_branch(
        &self,
        record: &TenantRecord,
        branch: &BranchRecord,
        layers: &Branch,
    ) -> anyhow::Result<()> {
        layers.get_checkpoint().await?;
        let mut lsn = layers.get_ingested_lsn();
        let archive = Archive::new(
            self.controller.store.objects.clone(),
            record.get_key(branch),
        );
        let chunks: Vec<_> = archive.read_from(lsn).try_collect().await?;
        let archived_lsn = chunks.last().map_or(lsn, |chunk| chunk.get_end_lsn());
        let node = &self.world.log_nodes[self.world.draw_index(0..LOG_NODE_COUNT)];
        let frames = node.borrow().read_committed(branch.id, archived_lsn);
        let unarchived_wal = types::decompress_frames(&frames).expect("frames must be intact");
        let payloads = chunks
            .iter()
            .map(|chunk| &chunk.wal)
            .chain([&unarchived_wal]);
        let mut batch = Batch::default();
        for wal_record in payloads.flat_map(|payload| payload.chunks(RECORD_BYTES)) {
            lsn = lsn + RECORD_BYTES as u64;
            batch.push_version(
                KEYS[get_key_index(wal_record)],
                lsn,
                VersionKind::Delta,
                wal_record,
            );
        }
        if !batch.is_empty() {
            layers.append_batch(&batch, lsn, Bytes::new()).await?;
        }
        Ok(())
    }

    pub(super) fn check_values(
        &self,
        record: &TenantRecord,
        branch: &BranchRecord,
        lsn: Lsn,
        values: &[Option<Bytes>],
    ) -> Result<(), Violation> {
        let (mut wal, mut end_lsn) = (Vec::new(), lsn);
        for ancestor in record.iter_lineage(branch) {
            let lsns = ancestor.start.lsn..std::mem::replace(&mut end_lsn, ancestor.start.lsn);
            let spec = record.build_log_spec(ancestor);
            wal.splice(
                ..0,
                self.world
                    .update_oracle(&spec, |oracle| oracle.log.read_committed(lsns)),
            );
        }
        let mut expected = vec![None::<Bytes>; KEYS.len()];
        for wal_record in wal.chunks(RECORD_BYTES) {
            let value = &mut expected[get_key_index(wal_record)];
            *value = Some(fold_record(value.as_deref(), wal_record));
        }

        require!(
            values == expected,
            "branch {} has wrong values at {lsn}",
            branch.id
        );
        Ok(())
    }

    /// Reads each branch at its start, which its parent must have kept, its horizon and its end.
    pub async fn check_all_branches(self) -> Result<(), Violation> {
        let record = self.controller.get_record().await;
        for branch in record.iter_branches() {
            let layers = self
                .ingest_lineage(&record, branch)
                .await
                .map_err(|error| error.to_string())?;
            for lsn in [
                branch.start.lsn,
                branch.horizon.cut.lsn,
                layers.get_ingested_lsn(),
            ] {
                let values = self
                    .controller
                    .store
                    .run_operation(layers.read_values(&KEYS, lsn))
                    .await;
                let values =
                    values.map_err(|error| format!("branch {} at {lsn}: {error}", branch.id))?;
                self.check_values(&record, branch, lsn, &values)?;
            }
        }
        Ok(())
    }
}
