use std::time::Duration;

use bytesize::ByteSize;
use clap::{CommandFactory, FromArgMatches, Parser};

/// A branch's active and frozen memtables fit in the write buffer beside its staged runs.
const MEMTABLES_PER_BUFFER_MIN: u64 = 6;
const OBJECTS_PER_COMPACTION_BUFFER_MIN: u64 = 12;

/// The resources of one process's store.
#[derive(Clone, Debug, Parser)]
#[command(about = None, long_about = None)]
#[group(skip)]
pub struct StoreOptions {
    /// Memory for versions that are not uploaded yet, over all branches.
    #[arg(skip = ByteSize::gib(1))]
    pub write_buffer_size: ByteSize,
    /// Memory for the batches and the output objects of all compaction jobs.
    #[arg(skip = ByteSize::gib(1))]
    pub compaction_buffer_size: ByteSize,
    /// Memory for downloads for which no read waits.
    #[arg(skip = ByteSize::mib(128))]
    pub prefetch_buffer_size: ByteSize,
    /// Memory for decoded blocks and index nodes.
    #[arg(skip = ByteSize::gib(1))]
    pub memory_cache_size: ByteSize,
    /// Size at which one branch's memtable is flushed. A small memory budget lowers it
    #[arg(long, env = "BUNTING_MEMTABLE_SIZE", default_value = "64MiB")]
    pub memtable_size: ByteSize,
    /// Disk space for cached parts of layers [default: 80% of the space that other files leave]
    #[arg(long, env = "BUNTING_DISK_CACHE_SIZE")]
    pub disk_cache_size: Option<ByteSize>,
    /// Disk space for layers that await upload in an object-store outage [default: what the active
    /// tenants' current pages leave, from 10% to 80% of the disk]
    #[arg(long, env = "BUNTING_LAYER_SPILL_SIZE")]
    pub layer_spill_size: Option<ByteSize>,
    /// Time between the manifest update that drops a layer and the layer's deletion
    #[arg(
        long,
        env = "BUNTING_LAYER_DELETION_GRACE",
        default_value = "5s",
        value_parser = humantime::parse_duration
    )]
    pub layer_deletion_grace: Duration,
    /// Time after which a compaction job saves its progress, and lets waiting jobs run
    #[arg(
        long,
        env = "BUNTING_COMPACTION_CHECKPOINT_INTERVAL",
        default_value = "20s",
        value_parser = humantime::parse_duration
    )]
    pub compaction_checkpoint_interval: Duration,
    #[arg(skip)]
    pub geometry: Geometry,
    /// Runs flush and compaction on the caller's runtime, where they delay reads. Only a simulation
    /// sets it, because it cannot schedule other threads. See `journal/simulation.md`.
    #[arg(skip)]
    pub has_inline_workers: bool,
}

impl StoreOptions {
    /// Lowers the sizes of a memtable and of an object until several fit in their buffers.
    pub fn fit_units_to_buffers(&mut self) {
        let memtable_bytes = self.write_buffer_size.as_u64() / MEMTABLES_PER_BUFFER_MIN;
        self.memtable_size = self.memtable_size.min(ByteSize(memtable_bytes));
        let object_bytes = self.compaction_buffer_size.as_u64() / OBJECTS_PER_COMPACTION_BUFFER_MIN;
        let geometry = &mut self.geometry;
        geometry.object_bytes = 1 << object_bytes.clamp(1, geometry.object_bytes.into()).ilog2();
        geometry.batch_bytes = geometry
            .batch_bytes
            .min(u64::from(geometry.object_bytes) / 4);
    }
}

impl Default for StoreOptions {
    /// The defaults of the flags, whatever the environment says.
    fn default() -> Self {
        let command = Self::command().mut_args(|argument| argument.env(None));
        Self::from_arg_matches(&command.get_matches_from(["layers"]))
            .expect("every flag must have a default")
    }
}

/// Sizes that shape the stored data. Readers do not depend on them, so tests shrink them to reach
/// deep structures with little data. `journal/layer-layout.md` derives the defaults.
#[derive(Clone, Copy, Debug)]
pub struct Geometry {
    /// The size of every object of a run but the last. Must be a power of two, and at least 4 KiB.
    pub object_bytes: u32,
    /// The uncompressed size at which a block ends.
    pub block_bytes: usize,
    /// The most entries in an index node.
    pub node_entries_max: usize,
    /// The uncompressed input of one unit of flush or compaction work.
    pub batch_bytes: u64,
    /// An image replaces the delta that brings a chain to this count, or to `chain_bytes_max`. A
    /// value of more than two pages needs as many bytes of deltas too.
    pub chain_deltas_max: usize,
    pub chain_bytes_max: usize,
    /// The number of history runs of similar size that are merged into one.
    pub merge_fanout: usize,
    /// History runs below this uncompressed size count as equal, so tiny flushes add no tiers.
    pub tier_bytes_min: u64,
    /// A job with at most this much uncompressed input is short: it ends within seconds.
    pub short_job_bytes_max: u64,
    /// Flushes wait for short jobs while an epoch has this many history runs.
    pub history_runs_max: usize,
    /// The stored history below which an epoch is not sealed. At most one memtable.
    pub epoch_bytes_min: u64,
    /// Sealed epochs move from the manifest's root to a segment at this many runs.
    pub segment_run_count: usize,
}

impl Geometry {
    /// For tests: a few kilobytes fill several objects, index levels and epochs.
    pub const SMALL: Self = Self {
        object_bytes: 4096,
        block_bytes: 256,
        node_entries_max: 5,
        batch_bytes: 2048,
        chain_deltas_max: 16,
        chain_bytes_max: 4096,
        merge_fanout: 3,
        tier_bytes_min: 512,
        short_job_bytes_max: 1 << 20,
        history_runs_max: 12,
        epoch_bytes_min: 4096,
        segment_run_count: 10,
    };

    /// Returns the size of a typical image. `chain_bytes_max` is the size of eight.
    pub(crate) fn get_image_bytes(&self) -> u32 {
        (self.chain_bytes_max / 8) as u32
    }

    /// Returns the assumed stored size of an image that no run holds yet. Images compress 2:1.
    pub(crate) fn estimate_image_bytes(&self) -> u32 {
        self.get_image_bytes() / 2
    }
}

impl Default for Geometry {
    fn default() -> Self {
        Self {
            object_bytes: 16 << 20,
            block_bytes: 4 << 10,
            node_entries_max: 512,
            batch_bytes: 4 << 20,
            chain_deltas_max: 256,
            chain_bytes_max: 64 << 10,
            merge_fanout: 6,
            tier_bytes_min: 1 << 20,
            short_job_bytes_max: 1 << 30,
            history_runs_max: 60,
            epoch_bytes_min: 64 << 20,
            segment_run_count: 256,
        }
    }
}
