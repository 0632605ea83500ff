//! Threads for flush and compaction, which the kernel schedules behind those that serve reads.

use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};
use types::TenantId;

use crate::{Error, Result};

/// Paced tasks get one in this many cores, and at least `PACED_CORE_COUNT_MIN`.
const PACED_CORES_DIVISOR: u32 = 10;
const PACED_CORE_COUNT_MIN: u32 = 2;
/// The threads of which a tenant uses at most one, so that its slow tasks leave one to the others.
const RESERVED_THREAD_COUNT: usize = 2;

/// Tokio's blocking pool or, with inline workers, the caller's runtime.
#[derive(Clone, Copy)]
pub(crate) struct BlockingPool {
    pub is_inline: bool,
}

impl BlockingPool {
    pub fn spawn_task<T: Send + 'static>(
        self,
        task: impl FnOnce() -> T + Send + 'static,
    ) -> JoinHandle<T> {
        if self.is_inline {
            tokio::spawn(async move { task() })
        } else {
            tokio::task::spawn_blocking(task)
        }
    }
}

/// Spaces the starts of tasks by their CPU time. A limit on threads would also count their downloads.
struct Pacer {
    core_count: u32,
    mean_cpu_time: Duration,
    next_start: Instant,
}

impl Pacer {
    fn new(available_core_count: u32) -> Self {
        Self {
            core_count: (available_core_count / PACED_CORES_DIVISOR).max(PACED_CORE_COUNT_MIN),
            mean_cpu_time: Duration::ZERO,
            next_start: Instant::now(),
        }
    }

    fn reserve_start(&mut self, now: Instant) -> Instant {
        let start = self.next_start.max(now);
        self.next_start = start + self.mean_cpu_time / self.core_count;
        start
    }

    fn record_task(&mut self, cpu_time: Duration) {
        self.mean_cpu_time = (3 * self.mean_cpu_time + cpu_time) / 4;
    }
}

struct ThreadPermits {
    shared: Arc<Semaphore>,
    reserved: Arc<Semaphore>,
    /// Each has one permit, which its tenant holds while it uses or awaits a reserved thread.
    tenants: Mutex<HashMap<TenantId, Weak<Semaphore>>>,
}

impl ThreadPermits {
    /// One tenant can use `thread_count` threads.
    fn new(thread_count: usize) -> Self {
        Self {
            shared: Arc::new(Semaphore::new(thread_count - 1)),
            reserved: Arc::new(Semaphore::new(RESERVED_THREAD_COUNT)),
            tenants: Mutex::default(),
        }
    }

    fn get_tenant_semaphore(&self, tenant: TenantId) -> Arc<Semaphore> {
        let mut tenants = self.tenants.lock();
        tenants.retain(|_, semaphore| semaphore.strong_count() > 0);
        let existing = tenants.get(&tenant).and_then(Weak::upgrade);
        let semaphore = existing.unwrap_or_else(|| Arc::new(Semaphore::new(1)));
        tenants.insert(tenant, Arc::downgrade(&semaphore));
        semaphore
    }

    async fn acquire_thread(&self, tenant: TenantId) -> [Option<OwnedSemaphorePermit>; 2] {
        let acquire_reserved = async {
            let own = self.get_tenant_semaphore(tenant).acquire_owned().await;
            [own.ok(), self.reserved.clone().acquire_owned().await.ok()]
        };
        tokio::select! {
            biased;
            permit = self.shared.clone().acquire_owned() => [permit.ok(), None],
            permits = acquire_reserved => permits,
        }
    }
}

#[derive(Clone)]
pub(crate) struct Workers {
    pacer: Arc<Mutex<Pacer>>,
    is_paced: bool,
    thread_name: &'static str,
    permits: Arc<ThreadPermits>,
    nice_increment: i32,
    is_inline: bool,
}

impl Workers {
    pub fn new(
        thread_name: &'static str,
        thread_count: usize,
        nice_increment: i32,
        is_inline: bool,
    ) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            pacer: Arc::new(Mutex::new(Pacer::new(core_count as u32))),
            is_paced: false,
            thread_name,
            permits: Arc::new(ThreadPermits::new(thread_count)),
            nice_increment,
            is_inline,
        }
    }

    /// With `is_paced`, the result's tasks share a small part of the cores with other paced ones.
    pub fn with_pacing(&self, is_paced: bool) -> Self {
        Self {
            is_paced: is_paced && !self.is_inline,
            ..self.clone()
        }
    }

    /// Runs `task` to its end on a new thread. Tokio's blocking pool cannot be used, because an
    /// unprivileged thread cannot lower its nice value again. Tasks that `task` spawns, such as
    /// downloads that readers share, run on the caller's runtime at its priority.
    pub async fn run_task<T: Send + 'static>(
        self,
        tenant: TenantId,
        task: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        if self.is_paced {
            let start = self.pacer.lock().reserve_start(Instant::now());
            sleep_until(start).await;
        }
        let permit = self.permits.acquire_thread(tenant).await;
        if self.is_inline {
            return task.await;
        }
        let (runtime, (sender, receiver)) = (Handle::current(), oneshot::channel());
        let run_thread = move || {
            // On Linux the nice value belongs to the thread. A failure costs only the priority.
            let _ = rustix::process::nice(self.nice_increment);
            let _ = sender.send(runtime.block_on(task));
            drop(permit);
            let cpu_time = clock_gettime(ClockId::ThreadCPUTime).try_into();
            self.pacer.lock().record_task(cpu_time.unwrap_or_default());
        };
        let builder = std::thread::Builder::new().name(self.thread_name.into());
        builder.spawn(run_thread)?;
        let reason = || format!("a {} thread panicked", self.thread_name);
        receiver.await.map_err(|_| Error::Unavailable(reason()))?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paced_starts_keep_a_tenth_of_the_cores_busy_and_save_no_credit() {
        let mut pacer = Pacer::new(40);
        (0..100).for_each(|_| pacer.record_task(Duration::from_micros(20_100)));
        for now in [1, 60].map(|seconds| Instant::now() + Duration::from_secs(seconds)) {
            let delays = [0; 3].map(|_| (pacer.reserve_start(now) - now).as_millis());
            assert_eq!(delays, [0, 5, 10]);
        }
    }
}
