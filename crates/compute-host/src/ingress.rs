//! The host's side of `rpc::ingress`: admits a proxy's client to a compute.

use crate::{compute::ComputeGuard, host::Host};
use client_handoff::{Connection, SecretRecorder, TlsConnection, connect_postmaster};
use rpc::{
    ErrorKind, IncomingStream, Stream,
    ingress::{self, Admission, CancelQuery, ConnectClient},
};
use std::{io, sync::Arc};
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
    let request: ConnectClient = ingress::read_value(&mut stream).await?;
    if let Some(login) = request.service {
        return crate::service_sessions::serve_session(host, stream, request.spec, login).await;
    }
    // A login would block. Until the admission, the proxy can still redirect the client.
    tokio::select! {
        biased;
        () = host.node.wait_for_unblocked_disk() => {}
        _ = stream.read_u8() => return Ok(()),
    }
    let guard = acquire_guard(host, request).await;
    let is_local = is_peer_local(&stream)?;
    let admission = guard.as_ref().map(|guard| Admission {
        socket_path: is_local.then(|| guard.get_socket_path().to_owned()),
        session_socket_path: host.session_socket_path.clone(),
    });
    ingress::write_value(&mut stream, &admission).await?;
    let Ok(guard) = guard else { return Ok(()) };
    guard.record_client();
    // A proxy that connects to the postmaster itself closes the stream instead.
    let Ok((client_address, startup)) = ingress::accept_relay(&mut stream).await else {
        return Ok(());
    };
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
    let postmaster = connect_postmaster(guard.get_socket_path()).await?;
    let mut session = connection
        .pass_socket(&startup, client_address, postmaster)
        .await?;
    Ok(session.wait_for_acknowledgement().await?)
}

async fn acquire_guard(host: &Arc<Host>, request: ConnectClient) -> rpc::Result<ComputeGuard> {
    if request.may_start {
        return host.acquire_compute(request.spec).await;
    }
    let guard = host.find_compute(&request.spec).await?;
    guard.ok_or_else(|| ErrorKind::NotOpen.with_message("the compute does not run"))
}

fn is_peer_local(stream: &Stream) -> io::Result<bool> {
    let socket = ingress::get_socket(stream);
    let peer_address = socket.peer_addr()?.ip().to_canonical();
    Ok(peer_address.is_loopback() || peer_address == socket.local_addr()?.ip().to_canonical())
}

/// Returns once the postmaster has handled the packet, as libpq expects.
pub async fn cancel_query(host: &Host, request: CancelQuery) -> rpc::Result<()> {
    let guard = host.find_by_backend(request.backend_pid).ok_or_else(|| {
        ErrorKind::NotFound.with_message(format!("no backend has ID {}", request.backend_pid))
    })?;
    let forward = async {
        let mut postmaster = connect_postmaster(guard.get_socket_path()).await?;
        postmaster.write_all(&request.packet).await?;
        postmaster.read(&mut [0]).await.map(drop)
    };
    let result = forward.await;
    result.map_err(|error| ErrorKind::Unavailable.with_message(error))
}
