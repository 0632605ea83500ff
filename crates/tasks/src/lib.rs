//! What a panic in a background task does.
//!
//! Tokio ends only the task that panics, which leaves a node that answers pings and does no work.
//! So a task that nobody joins, and whose work others depend on, uses one of these:
//!
//! | The task | Function | After a panic |
//! |---|---|---|
//! | Runs as long as the process | [`spawn_critical_loop`], [`spawn_critical_thread`] | The process exits, as it does after a return |
//! | May finish or be cancelled | [`spawn_critical_task`] | The process exits |
//! | Serves one request or tenant, and its caller cleans up | [`catch_panic`] | The caller gets an error |

mod alignment;
mod keyed_semaphore;

pub use alignment::{DEADLINE_ALIGNMENT, align_deadline, sleep_aligned};
pub use keyed_semaphore::{KeyedPermit, KeyedSemaphore};

use futures::FutureExt;
use std::{any::Any, fmt::Display, io, panic::AssertUnwindSafe, thread};
use tokio::task::JoinHandle;

/// `EX_SOFTWARE` of `sysexits.h`.
pub const CRITICAL_FAILURE_EXIT_CODE: i32 = 70;

#[derive(Debug, thiserror::Error)]
#[error("{task_name} panicked")]
pub struct Panic {
    task_name: &'static str,
}

impl Panic {
    /// The payload can hold a tenant's data, so it stays out of the error. The panic hook has
    /// already printed it.
    fn record(task_name: &'static str, _payload: Box<dyn Any + Send>) -> Self {
        tracing::error!(task_name, "a task panicked");
        Self { task_name }
    }
}

/// Turns a panic of `task` into an error.
pub fn catch_panic<F: Future>(
    task_name: &'static str,
    task: F,
) -> impl Future<Output = Result<F::Output, Panic>> {
    AssertUnwindSafe(task)
        .catch_unwind()
        .map(move |result| result.map_err(|payload| Panic::record(task_name, payload)))
}

/// Spawns `task` on the current runtime. The process exits if it panics.
pub fn spawn_critical_task<T: Send + 'static>(
    task_name: &'static str,
    task: impl Future<Output = T> + Send + 'static,
) -> JoinHandle<T> {
    let task = catch_panic(task_name, task);
    tokio::spawn(task.map(|result| result.unwrap_or_else(|panic| exit_process(panic))))
}

/// Spawns `task` on the current runtime. The process exits if it panics or returns.
pub fn spawn_critical_loop(task_name: &'static str, task: impl Future + Send + 'static) {
    spawn_critical_task::<()>(task_name, task.map(move |_| exit_after_return(task_name)));
}

/// Runs `task` on a new thread. The process exits if it panics or returns.
pub fn spawn_critical_thread(
    thread_name: String,
    task: impl FnOnce() + Send + 'static,
) -> io::Result<()> {
    let builder = thread::Builder::new().name(thread_name.clone());
    let run_task = move || match std::panic::catch_unwind(AssertUnwindSafe(task)) {
        Ok(()) => exit_after_return(&thread_name),
        Err(_) => exit_process(format_args!("thread {thread_name} panicked")),
    };
    builder.spawn::<_, ()>(run_task).map(drop)
}

fn exit_after_return(task_name: &str) -> ! {
    exit_process(format_args!("{task_name} returned unexpectedly"))
}

/// Skips the orderly shutdown, which could wait for the failed task. Every role survives a crash.
fn exit_process(reason: impl Display) -> ! {
    tracing::error!("exiting, because {reason}");
    std::process::exit(CRITICAL_FAILURE_EXIT_CODE)
}
