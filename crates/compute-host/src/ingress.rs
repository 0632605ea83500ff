//! The host's side of `rpc::ingress`: admits a proxy's client to a compute.

use crate::{compute::ComputeGuard, host::Host, snapshot::instants, verifiers::VerifierSource};
use client_handoff::{
    Connection, SecretRecorder, TimestampSource, TlsConnection, connect_postmaster,
};
use rpc::{
    ErrorKind, IncomingStream, Stream,
    ingress::{self, Admission, CancelQuery, ConnectClient},
};
use std::{path::Path, sync::Arc};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_util::either::Either;

pub async fn serve_stream(host: Arc<Host>, incoming: IncomingStream) {
    if let Err(error) = admit_client(&host, incoming).await {
        tracing::debug!(error = format!("{error:#}"), "a client stream ended");
    }
}

async fn admit_client(host: &Arc<Host>, mut incoming: IncomingStream) -> anyhow::Result<()> {
    let (acceptor, secrets) = SecretRecorder::create_acceptor(incoming.get_tls_acceptor().config());
    *incoming.get_tls_acceptor() = acceptor;
    let mut stream = incoming.authenticate_peer().await?;
    let mut request: ConnectClient = ingress::read_value(&mut stream).await?;
    if let Some(login) = request.service {
        return crate::service_sessions::serve_session(host, stream, request.spec, login).await;
    }
    // A login would block. Until the admission, the proxy can still redirect the client.
    tokio::select! {
        biased;
        () = host.node.wait_for_unblocked_disk() => {}
        _ = stream.read_u8() => return Ok(()),
    }
    if let Some(grant) = request.instant {
        let guard = instants::admit_client(host, request.spec, grant).await;
        let socket_path = guard.as_ref().map(|guard| &*guard.socket_path);
        return hand_over_client(stream, secrets, socket_path, None).await;
    }
    if let Some(target) = request.replica {
        let socket_path =
            crate::replicas::admit_client(host, *target, request.client_address).await;
        return hand_over_client(stream, secrets, socket_path.as_deref(), None).await;
    }
    let pooled_branch = request.pooled_branch.take();
    let guard = acquire_guard(host, request).await;
    if let Ok(guard) = &guard {
        guard.record_client();
    }
    let guard = match (guard, pooled_branch) {
        (Ok(guard), Some(name)) => {
            return Box::pin(serve_pooled_client(host, stream, secrets, guard, name)).await;
        }
        (guard, _) => guard,
    };
    let socket_path = guard.as_ref().map(|guard| guard.get_socket_path());
    let session_socket_path = host.session_socket_path.as_deref();
    hand_over_client(stream, secrets, socket_path, session_socket_path).await
}

async fn serve_pooled_client(
    host: &Arc<Host>,
    mut stream: Stream,
    secrets: Arc<SecretRecorder>,
    guard: ComputeGuard,
    branch_name: String,
) -> anyhow::Result<()> {
    let admission = Admission {
        socket_path: None,
        session_socket_path: None,
        accepts_timestamps: false,
    };
    ingress::write_value(&mut stream, &rpc::Result::Ok(admission)).await?;
    let (relay, startup) = ingress::accept_relay(&mut stream).await?;
    let address = relay.client_address;
    match crate::pooling::serve_client(host, guard, branch_name, stream, address, &startup).await? {
        Some((guard, stream)) => {
            pass_relayed_client(stream, secrets, guard.get_socket_path(), relay, &startup).await
        }
        None => Ok(()),
    }
}

/// Sends the admission or the refusal, and passes a relayed client to the postmaster at `socket_path`.
async fn hand_over_client(
    mut stream: Stream,
    secrets: Arc<SecretRecorder>,
    socket_path: Result<&Path, &rpc::Error>,
    session_socket_path: Option<&Path>,
) -> anyhow::Result<()> {
    let is_local = ingress::is_peer_local(&stream)?;
    let admission = socket_path.map(|path| Admission {
        socket_path: is_local.then(|| path.to_owned()),
        session_socket_path: session_socket_path.map(Path::to_owned),
        accepts_timestamps: true,
    });
    ingress::write_value(&mut stream, &admission).await?;
    let Ok(socket_path) = socket_path else {
        return Ok(());
    };
    // A proxy that connects to the postmaster itself closes the stream instead.
    let Ok((relay, startup)) = ingress::accept_relay(&mut stream).await else {
        return Ok(());
    };
    pass_relayed_client(stream, secrets, socket_path, relay, &startup).await
}

async fn pass_relayed_client(
    stream: Stream,
    secrets: Arc<SecretRecorder>,
    socket_path: &Path,
    relay: ingress::RelaySession,
    startup: &[u8],
) -> anyhow::Result<()> {
    let connection = match stream {
        Either::Left(socket) => Connection::Cleartext(socket),
        Either::Right(tls) => match *tls {
            tokio_rustls::TlsStream::Server(stream) => {
                Connection::Tls(Box::new(TlsConnection { stream, secrets }))
            }
            tokio_rustls::TlsStream::Client(_) => {
                unreachable!("the host must have accepted the stream")
            }
        },
    };
    let timestamps = match relay.timestamps {
        Some(timestamps) => TimestampSource::Relay {
            is_client_remote: timestamps.is_client_remote,
        },
        None => TimestampSource::Missing,
    };
    let postmaster = connect_postmaster(socket_path).await?;
    let mut session = connection
        .pass_socket(startup, relay.client_address, timestamps, postmaster)
        .await?;
    session.wait_for_acknowledgement().await?;
    // The caller's guard must not outlive the handoff.
    tokio::spawn(crate::passed_sessions::keep_relayed_session(session));
    Ok(())
}

/// A refused client neither starts a compute nor keeps one running.
async fn acquire_guard(host: &Arc<Host>, request: ConnectClient) -> rpc::Result<ComputeGuard> {
    let (spec, client) = (request.spec, request.client_address);
    let key = spec.branch.log.key;
    match host.get_compute(key) {
        Some(compute)
            if compute.get_spec().branch.catalog_version >= spec.branch.catalog_version =>
        {
            compute.check_address(client)?;
        }
        None if !request.may_start => {}
        _ => VerifierSource::new(host.verifiers.read_verifier(key)).check_address(&spec, client)?,
    }
    let guard = if request.may_start {
        host.acquire_compute(spec).await?
    } else {
        let guard = host.find_compute(&spec).await?;
        guard.ok_or_else(|| ErrorKind::NotOpen.with_message("the compute does not run"))?
    };
    guard.get_compute().check_address(client)?;
    Ok(guard)
}

fn read_parent_pid(pid: u32) -> Option<u32> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let parent_pid = status.lines().find_map(|line| line.strip_prefix("PPid:"))?;
    parent_pid.trim().parse().ok()
}

pub async fn cancel_query(host: &Arc<Host>, request: CancelQuery) -> rpc::Result<()> {
    match crate::pooling::cancel_query(host, &request).await {
        Some(result) => result,
        None => cancel_backend_query(host, request).await,
    }
}

/// Returns once the postmaster has handled the packet, as libpq expects.
pub async fn cancel_backend_query(host: &Host, request: CancelQuery) -> rpc::Result<()> {
    let refuse_backend =
        || ErrorKind::NotFound.with_message(format!("no backend has ID {}", request.backend_pid));
    let postmaster_pid = read_parent_pid(request.backend_pid).ok_or_else(refuse_backend)?;
    let guard = host.find_by_postmaster(postmaster_pid);
    let socket_path = guard.as_ref().map(|it| it.get_socket_path().to_owned());
    let socket_path = socket_path
        .or_else(|| host.snapshots.instants.find_socket_path(postmaster_pid))
        .or_else(|| host.replicas.find_socket_path(postmaster_pid))
        .ok_or_else(refuse_backend)?;
    let forward = async {
        let mut postmaster = connect_postmaster(&socket_path).await?;
        postmaster.write_all(&request.packet).await?;
        postmaster.read(&mut [0]).await.map(drop)
    };
    let result = forward.await;
    result.map_err(|error| ErrorKind::Unavailable.with_message(error))
}
