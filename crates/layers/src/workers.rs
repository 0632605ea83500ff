//! Threads for flush and compaction, which the kernel schedules behind those that serve reads.

use std::sync::Arc;

use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinHandle;

use crate::{Error, Result};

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

#[derive(Clone)]
pub(crate) struct Workers {
    thread_name: &'static str,
    permits: Arc<Semaphore>,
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
        Self {
            thread_name,
            permits: Arc::new(Semaphore::new(thread_count)),
            nice_increment,
            is_inline,
        }
    }

    /// Runs `task` to its end on a new thread. Tokio's blocking pool cannot be used, because an
    /// unprivileged thread cannot lower its nice value again. Tasks that `task` spawns, such as
    /// downloads that readers share, run on the caller's runtime at its priority.
    pub async fn run_task<T: Send + 'static>(
        self,
        task: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let permit = self.permits.acquire_owned().await;
        if self.is_inline {
            return task.await;
        }
        let (runtime, (sender, receiver)) = (Handle::current(), oneshot::channel());
        let run_thread = move || {
            // On Linux the nice value belongs to the thread. A failure costs only the priority.
            let _ = rustix::process::nice(self.nice_increment);
            let _ = sender.send(runtime.block_on(task));
            drop(permit);
        };
        let builder = std::thread::Builder::new().name(self.thread_name.into());
        builder.spawn(run_thread)?;
        let reason = || format!("a {} thread panicked", self.thread_name);
        receiver.await.map_err(|_| Error::Unavailable(reason()))?
    }
}
