//! Runs one undo or comparison, apart from the controller that has authorized it.
//!
//! The controller starts computes and names page nodes for it. Rows and lists of changes never pass through there.

mod branch;
mod diff;
pub mod messages;
mod sessions;
mod snapshots;
mod undo;

pub use rpc::ingress::WORKER_COMMAND;
pub use undo_executor::applied_requests::is_request_applied;

use branch::Branch;
use messages::{Job, Task};
use outcomes::UndoEntry;
use pg_session::Output;
use pg_session::spool::DISK_RESERVE_BYTES;
use rpc::ingress::{read_value, write_value};
use std::os::fd::AsFd;
use std::sync::atomic::Ordering;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use undo_plan::Result;

/// PostgreSQL does most of a job's work.
pub const THREAD_COUNT: usize = 4;

/// Serves the job of the socket that is the standard input.
pub async fn run_process(disk_reserve_bytes: u64) -> anyhow::Result<()> {
    DISK_RESERVE_BYTES.store(disk_reserve_bytes, Ordering::Relaxed);
    let descriptor = std::io::stdin().as_fd().try_clone_to_owned()?;
    let mut socket = tokio::net::UnixStream::from_std(descriptor.into())?;
    let credentials = rpc::Credentials::from_keys(read_value(&mut socket).await?)?;
    Ok(serve_job(socket, rpc::Client::new(credentials)).await?)
}

/// Cancels the job once `stream` closes.
pub async fn serve_job(
    stream: impl AsyncRead + AsyncWrite,
    client: rpc::Client,
) -> rpc::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let job = read_value(&mut reader).await?;
    tokio::select! {
        result = run_job(job, client, &mut writer) => result,
        _ = reader.read_u8() => Ok(()),
    }
}

async fn run_job(
    job: Job,
    client: rpc::Client,
    writer: &mut (impl AsyncWrite + Unpin),
) -> rpc::Result<()> {
    let build_branch = |id| Branch {
        id,
        job_id: job.id,
        client: client.clone(),
        controller_address: job.controller_address.clone(),
        node_address: job.node_address.clone(),
    };
    match job.task {
        Task::Undo(task) => {
            let undo = undo::Undo {
                branch: build_branch(task.branch),
                task: *task,
            };
            let write_entries = async |mut output: Output| {
                let last_entry = match undo.reverse_commits(&mut output).await {
                    Ok(result) => UndoEntry::Result(result.into()),
                    Err(error) => UndoEntry::Error(error),
                };
                // The client may have disconnected.
                let _ = output.write_last_entry(&last_entry).await;
            };
            send_response(writer, write_entries).await
        }
        Task::Diff(task) => {
            match diff::prepare_comparison(task.branches.map(build_branch), *task).await {
                Ok(comparison) => {
                    send_response(writer, |output| comparison.write_differences(output)).await
                }
                Err(error) => write_value(writer, &Result::<()>::Err(error)).await,
            }
        }
    }
}

async fn send_response<F: Future<Output = ()>>(
    writer: &mut (impl AsyncWrite + Unpin),
    write_entries: impl FnOnce(Output) -> F,
) -> rpc::Result<()> {
    write_value(writer, &Result::Ok(())).await?;
    let (output, mut receiver) = Output::create_channel();
    let forward = async move {
        loop {
            let chunk: Option<bytes::Bytes> = receiver.recv().await;
            write_value(writer, &chunk).await?;
            if chunk.is_none() {
                return Ok(());
            }
        }
    };
    tokio::join!(Box::pin(write_entries(output)), forward).1
}
