//! Admits a controller's service session to a branch's compute or to a snapshot compute.

use crate::{
    compute::ComputeGuard,
    host::Host,
    postgres::{self, SOCKET_FILE_NAME},
    snapshot::Snapshot,
};
use futures::future::OptionFuture;
use rpc::{
    Stream,
    ingress::{self, Admission, ServiceLogin},
};
use std::{path::PathBuf, sync::Arc};
use tokio::{io::AsyncWriteExt, net::UnixStream};
use tokio_util::either::Either;
use types::{ComputeSpec, names::SERVICE_ROLE};

const RELAY_BUFFER_BYTES: usize = 256 << 10;

/// Keeps a server running.
type ServerGuard = Either<ComputeGuard, Arc<Snapshot>>;

/// Relays instead of passing the socket: the shim admits the service role only on the operator
/// socket, and the stream's end must release the server.
pub async fn serve_session(
    host: &Arc<Host>,
    mut stream: Stream,
    spec: ComputeSpec,
    login: ServiceLogin,
) -> anyhow::Result<()> {
    let controller_address = login.controller_address.clone();
    if login.starts_worker {
        return crate::workers::serve_worker(host, stream, &spec, controller_address).await;
    }
    let server = prepare_server(host, spec, login).await;
    let admission = server.as_ref().map(|_| Admission {
        socket_path: None,
        session_socket_path: None,
        accepts_timestamps: false,
    });
    ingress::write_value(&mut stream, &admission).await?;
    let (_guard, socket_directory) = server?;
    let (_, startup) = ingress::accept_relay(&mut stream).await?;
    let mut backend = UnixStream::connect(socket_directory.join(SOCKET_FILE_NAME)).await?;
    backend.write_all(&startup).await?;
    let size = RELAY_BUFFER_BYTES;
    // A paused controller closes no stream, so its transaction would keep its locks.
    let silence = controller_address
        .as_deref()
        .map(|address| node::wait_for_silence(&host.node.client, address));
    tokio::select! {
        result = tokio::io::copy_bidirectional_with_sizes(&mut stream, &mut backend, size, size) => {
            result?;
        }
        Some(()) = OptionFuture::from(silence) => {}
    }
    Ok(())
}

/// Returns the directory of the server's operator socket, which is valid while the guard lives.
async fn prepare_server(
    host: &Arc<Host>,
    spec: ComputeSpec,
    login: ServiceLogin,
) -> rpc::Result<(ServerGuard, PathBuf)> {
    let (socket_directory, guard) = if let Some(snapshot_spec) = login.snapshot {
        let snapshot = host.snapshots.get_or_insert(snapshot_spec.id);
        let socket_directory = snapshot.start_server(host, &spec, snapshot_spec).await?;
        (socket_directory, Either::Right(snapshot))
    } else {
        let guard = host.acquire_compute(spec).await?;
        (guard.get_operator_socket_directory(), Either::Left(guard))
    };
    if let Some(mut setup) = login.setup {
        // This covers the password verifiers, which tenant-defined code cannot keep on a snapshot.
        if login.snapshot.is_some() {
            setup.statements += &format!("; GRANT pg_read_all_data TO {SERVICE_ROLE}");
        }
        postgres::set_up_service_role(&socket_directory, &setup).await?;
    }
    Ok((guard, socket_directory))
}
