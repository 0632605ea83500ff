//! Threads that each run a Tokio runtime of their own.
//!
//! The thread that the kernel wakes for a message also handles it. On a work-stealing runtime, one
//! thread polls for all and wakes others (journal/socket-passing.md).

use std::{io, num::NonZeroUsize, sync::Arc, thread};
use tokio::runtime::{Builder, Handle};

pub struct RuntimeThreads<T>(Vec<Arc<RuntimeThread<T>>>);

pub struct RuntimeThread<T> {
    pub runtime: Handle,
    pub state: T,
}

/// Returns one thread per `cores_per_thread` cores, rounded up.
pub fn get_thread_count(cores_per_thread: NonZeroUsize) -> NonZeroUsize {
    let core_count = thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
    core_count.div_ceil(cores_per_thread)
}

impl<T> RuntimeThreads<T> {
    /// Calls `create_state` within each runtime. The threads run until the process exits.
    pub fn start(
        name: &str,
        thread_count: NonZeroUsize,
        create_state: impl Fn() -> T,
    ) -> io::Result<Self> {
        let start_thread = |index| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let handle = runtime.handle().clone();
            tasks::spawn_critical_thread(format!("{name}-{index}"), move || {
                runtime.block_on(crate::release_freed_memory())
            })?;
            let _runtime_guard = handle.enter();
            Ok(Arc::new(RuntimeThread {
                runtime: handle.clone(),
                state: create_state(),
            }))
        };
        let threads = (0..thread_count.get()).map(start_thread);
        threads.collect::<io::Result<_>>().map(Self)
    }

    /// Returns the thread with the fewest users, each of which holds one reference.
    pub fn choose_thread(&self) -> Arc<RuntimeThread<T>> {
        let thread = self.0.iter().min_by_key(|thread| Arc::strong_count(thread));
        thread.expect("there must be a thread").clone()
    }
}
