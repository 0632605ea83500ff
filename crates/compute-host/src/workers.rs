//! Runs an undo or a comparison as a child process, under the limits of its tenant's computes.
//!
//! **Invariant:** the process is killed when it is paused, when its stream closes, or when its controller or this host fails.

use crate::{host::Host, postgres::Command, server::limit_resources};
use futures::future::OptionFuture;
use rpc::{
    ErrorKind, Stream,
    ingress::{self, Admission, WORKER_COMMAND},
};
use std::os::fd::OwnedFd;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::UnixStream,
};
use types::ComputeSpec;

const RELAY_BUFFER_BYTES: usize = 64 << 10;
/// Names this program also after an upgrade has replaced its file.
const OWN_PROGRAM: &str = "/proc/self/exe";

pub async fn serve_worker(
    host: &Host,
    mut stream: Stream,
    spec: &ComputeSpec,
    controller_address: Option<String>,
) -> anyhow::Result<()> {
    let (mut socket, worker_socket) = UnixStream::pair()?;
    let mut command = Command::new(OWN_PROGRAM.into(), None);
    command.add_arguments([
        WORKER_COMMAND,
        &host.storage.get_disk_reserve_bytes().to_string(),
    ]);
    command.set_variable("TMPDIR", std::env::temp_dir());
    command.set_input(OwnedFd::from(worker_socket.into_std()?).into());
    let _control_groups = limit_resources(host.options.get_limits(&spec.settings), &mut command);
    let launched = host.launcher.launch_process(command).await;
    let launched = launched.map_err(|error| ErrorKind::Unavailable.with_message(error));
    let admission = launched.as_ref().map(|_| Admission {
        socket_path: None,
        session_socket_path: None,
        accepts_timestamps: false,
    });
    ingress::write_value(&mut stream, &admission).await?;
    let (process, output) = launched?;
    let pid = process.get_id();
    tracing::info!(pid, branch = %spec.branch.log.key, "started an undo worker");
    // When the machine's memory runs out, the kernel kills this process before a compute.
    crate::memory_scores::set_memory_score(pid, true);
    tokio::spawn(async move {
        let mut lines = BufReader::new(output).lines();
        while let Ok(Some(line)) = lines.next_line().await {
            tracing::warn!(pid, "undo worker: {line}");
        }
    });
    ingress::allow_backpressure(&stream)?;
    ingress::write_value(&mut socket, &host.node.credentials.export_keys()).await?;
    let size = RELAY_BUFFER_BYTES;
    let silence = controller_address
        .as_deref()
        .map(|address| node::wait_for_silence(&host.node.client, address));
    tokio::select! {
        result = tokio::io::copy_bidirectional_with_sizes(&mut stream, &mut socket, size, size) => {
            result?;
        }
        Some(()) = OptionFuture::from(silence) => {}
        () = process.wait_for_pause() => tracing::warn!(pid, "killing a paused undo worker, which may hold locks"),
    }
    Ok(())
}
