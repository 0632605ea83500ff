//! Divides the memory budget between its uses. `journal/memory-budget.md` derives the shares.

use anyhow::ensure;
use bytesize::ByteSize;
use layers::StoreOptions;
use types::PAGE_BYTES;

const BUDGET_MIN: ByteSize = ByteSize::mib(512);
/// Each thread's partly used huge pages count in full, which needs the slack of a large budget.
const HUGE_PAGES_BUDGET_MIN: ByteSize = ByteSize::gib(2);
/// Code, thread stacks, templates and connections.
const FIXED_BYTES: u64 = 128 << 20;
/// A page in flight exists in its stored block, in the decoded block and in the response.
const BYTES_PER_PAGE_IN_FLIGHT: u64 = 3 * PAGE_BYTES as u64;
/// A thread that has read the disk cache retains about 700 kB of buffers and freed memory.
const BUDGET_BYTES_PER_BLOCKING_THREAD: u64 = 8 << 20;
/// Tokio's default.
const BLOCKING_THREAD_COUNT_MAX: u64 = 512;
/// Beyond this, a larger budget enlarges only the cache and the write buffer.
const SCALED_BYTES_MAX: u64 = 6 << 30;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct MemoryOptions {
    /// Limit on the resident memory of the process, from which all buffers and caches are sized [default: half of the machine's or the control group's memory]
    #[arg(long, env = "BUNTING_PAGE_MEMORY_BUDGET")]
    pub memory_budget: Option<ByteSize>,
    /// Makes the memory cache smaller than its share, so that tests reach eviction with little data.
    #[arg(long, env = "BUNTING_MEMORY_CACHE_SIZE", hide = true)]
    pub memory_cache_size: Option<ByteSize>,
    /// The same for the write buffer.
    #[arg(long, env = "BUNTING_WRITE_BUFFER_SIZE", hide = true)]
    pub write_buffer_size: Option<ByteSize>,
}

/// The limits that follow from one budget.
pub(crate) struct MemoryPlan {
    pub budget: ByteSize,
    pub store: StoreOptions,
    /// WAL that is fetched and not yet ingested.
    pub log_bytes: u64,
    /// Pages of `pg_xact`, for hint bits.
    pub status_cache_bytes: u64,
    pub pages_in_flight_max: u32,
    /// Pages that wait for a socket. They borrow from the other shares, since they rarely wait.
    pub response_bytes: u32,
    pub allows_huge_pages: bool,
}

/// The other half lets the kernel cache the disk cache's files, which are compressed.
fn compute_default_budget() -> anyhow::Result<ByteSize> {
    Ok(ByteSize(node::read_memory_limit()? / 2).max(BUDGET_MIN))
}

impl MemoryOptions {
    /// Returns the limit for the blocking pool of the runtime that serves requests. A limit on
    /// concurrent reads would not suffice: the pool also grows while its idle threads wait for a core.
    pub fn compute_blocking_thread_count(&self) -> anyhow::Result<usize> {
        let thread_count = self.resolve_budget()?.as_u64() / BUDGET_BYTES_PER_BLOCKING_THREAD;
        Ok(thread_count.min(BLOCKING_THREAD_COUNT_MAX) as usize)
    }

    fn resolve_budget(&self) -> anyhow::Result<ByteSize> {
        let budget = self.memory_budget.map_or_else(compute_default_budget, Ok)?;
        ensure!(
            budget >= BUDGET_MIN,
            "--memory-budget is {budget}, and a page node needs at least {BUDGET_MIN}"
        );
        Ok(budget)
    }

    /// Replaces the memory sizes in `store`.
    pub(crate) fn divide_budget(&self, mut store: StoreOptions) -> anyhow::Result<MemoryPlan> {
        let budget = self.resolve_budget()?;
        let divided_bytes = budget.as_u64() - FIXED_BYTES;
        let compute_share = |percent: u64| divided_bytes.min(SCALED_BYTES_MAX) / 100 * percent;
        let (compaction_bytes, download_bytes) = (compute_share(16), compute_share(6));
        let (log_bytes, read_bytes) = (compute_share(12), compute_share(8));
        let write_bytes = divided_bytes / 4;
        let buffer_bytes = write_bytes + compaction_bytes + download_bytes + log_bytes + read_bytes;
        let cache_size = ByteSize(divided_bytes / 100 * 92 - buffer_bytes);
        let write_size = ByteSize(write_bytes);
        store.write_buffer_size = write_size.min(self.write_buffer_size.unwrap_or(write_size));
        store.compaction_buffer_size = ByteSize(compaction_bytes);
        store.prefetch_buffer_size = ByteSize(download_bytes);
        store.memory_cache_size = cache_size.min(self.memory_cache_size.unwrap_or(cache_size));
        store.fit_units_to_buffers();
        Ok(MemoryPlan {
            budget,
            store,
            allows_huge_pages: budget >= HUGE_PAGES_BUDGET_MIN,
            log_bytes,
            status_cache_bytes: compute_share(2),
            response_bytes: read_bytes as u32,
            pages_in_flight_max: (read_bytes / BYTES_PER_PAGE_IN_FLIGHT) as u32,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn divide_budget(memory_budget: ByteSize) -> anyhow::Result<MemoryPlan> {
        let options = MemoryOptions {
            memory_budget: Some(memory_budget),
            memory_cache_size: None,
            write_buffer_size: None,
        };
        options.divide_budget(StoreOptions::default())
    }

    #[test]
    fn shares_fit_every_budget() {
        for budget in [512, 700, 3072, 8192, 1 << 20].map(ByteSize::mib) {
            let plan = divide_budget(budget).unwrap();
            let read_bytes = u64::from(plan.pages_in_flight_max) * BYTES_PER_PAGE_IN_FLIGHT;
            let total_size = plan.store.write_buffer_size
                + plan.store.compaction_buffer_size
                + plan.store.prefetch_buffer_size
                + plan.store.memory_cache_size
                + ByteSize(plan.log_bytes + plan.status_cache_bytes + read_bytes + FIXED_BYTES);
            assert!(total_size < budget, "{total_size} of {budget}");
            assert!(plan.store.memory_cache_size.as_u64() > budget.as_u64() / 6);
        }
    }

    #[test]
    fn budget_of_3_gib_keeps_full_memtables_and_objects() {
        let store = divide_budget(ByteSize::gib(3)).unwrap().store;
        assert_eq!(store.memtable_size, ByteSize::mib(64));
        assert_eq!(store.geometry.object_bytes, 16 << 20);
    }

    #[test]
    fn refuses_a_budget_below_the_minimum() {
        assert_eq!(
            divide_budget(ByteSize::mib(100)).err().unwrap().to_string(),
            "--memory-budget is 100.0 MiB, and a page node needs at least 512.0 MiB"
        );
    }
}
