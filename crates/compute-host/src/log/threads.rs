//! Threads that run nothing but the commit path.

use log_client::LogClient;
use node::{RuntimeThread, RuntimeThreads};
use std::{io, num::NonZeroUsize};

/// Fewer threads put more computes' frames in one system call.
const CORES_PER_THREAD: NonZeroUsize = NonZeroUsize::new(8).unwrap();

/// Each thread's client has its own stream to each log node.
pub type LogThreads = RuntimeThreads<LogClient>;
pub type LogThread = RuntimeThread<LogClient>;

pub fn start_log_threads(
    rpc_client: &rpc::Client,
    thread_count: Option<NonZeroUsize>,
    latency_percent_max: u16,
) -> io::Result<LogThreads> {
    let thread_count = thread_count.unwrap_or(node::get_thread_count(CORES_PER_THREAD));
    RuntimeThreads::start("log", thread_count, || {
        LogClient::new(rpc_client.clone()).with_member_deferral(latency_percent_max)
    })
}
