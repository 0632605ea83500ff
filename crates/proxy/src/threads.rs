//! The threads that serve connections.
//!
//! Each has its own epoll set, so the thread that the kernel wakes for a message also relays it. On
//! a work-stealing runtime, one thread polls for all and wakes others (journal/socket-passing.md).

use std::{io, sync::Arc, thread};
use tokio::runtime::{Builder, Handle};

const CORES_PER_THREAD: usize = 2;

/// Each task holds one reference to its thread's handle.
pub struct ConnectionThreads(Vec<Arc<Handle>>);

impl ConnectionThreads {
    /// The threads run until the process exits.
    pub fn start() -> io::Result<Self> {
        let core_count = thread::available_parallelism()?.get();
        let start_thread = |index| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let handle = Arc::new(runtime.handle().clone());
            thread::Builder::new()
                .name(format!("connections-{index}"))
                .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
            Ok(handle)
        };
        let indexes = 0..core_count.div_ceil(CORES_PER_THREAD);
        indexes
            .map(start_thread)
            .collect::<io::Result<_>>()
            .map(Self)
    }

    /// Runs `task` on the thread with the fewest tasks.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        let handle = self.0.iter().min_by_key(|handle| Arc::strong_count(handle));
        let handle = handle.expect("there must be a connection thread");
        let reference = handle.clone();
        handle.spawn(async move {
            task.await;
            drop(reference);
        });
    }
}
