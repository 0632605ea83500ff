//! Threads that run nothing but the commit path.

use log_client::LogClient;
use std::{io, num::NonZeroUsize, sync::Arc, thread};
use tokio::runtime::{Builder, Handle};

/// Fewer threads put more computes' frames in one system call.
const CORES_PER_THREAD: usize = 8;

pub struct LogThreads(Vec<Arc<LogThread>>);

pub struct LogThread {
    pub runtime: Handle,
    /// Has its own stream to each log node.
    pub client: LogClient,
}

impl LogThreads {
    /// The threads run until the process exits.
    pub fn start(rpc_client: &rpc::Client, thread_count: Option<NonZeroUsize>) -> io::Result<Self> {
        let default_count = thread::available_parallelism()?
            .get()
            .div_ceil(CORES_PER_THREAD);
        let start_thread = |index| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let handle = runtime.handle().clone();
            let run = move || runtime.block_on(std::future::pending::<()>());
            thread::Builder::new()
                .name(format!("log-{index}"))
                .spawn(run)?;
            let _runtime_guard = handle.enter();
            Ok(Arc::new(LogThread {
                client: LogClient::new(rpc_client.clone()),
                runtime: handle.clone(),
            }))
        };
        let indexes = 0..thread_count.map_or(default_count, NonZeroUsize::get);
        indexes
            .map(start_thread)
            .collect::<io::Result<_>>()
            .map(Self)
    }

    /// Returns the thread with the fewest computes, each of which holds one reference.
    pub fn choose_thread(&self) -> Arc<LogThread> {
        let thread = self.0.iter().min_by_key(|thread| Arc::strong_count(thread));
        thread.expect("there must be a log thread").clone()
    }
}
