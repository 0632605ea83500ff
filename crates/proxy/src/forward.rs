//! The two data paths between an admitted client and its compute.
//!
//! Once either has begun, the proxy must not send the client a message of its own.

use crate::{
    busy_poll::BusyPoller,
    relay::{Endpoint, relay_session},
    route::Route,
    routing::{Admitted, Router},
    session_copies::send_copy,
};
use bytes::Bytes;
use client_handoff::{Connection, TimestampReader, TimestampSource, connect_postmaster};
use rpc::{
    ingress::{self, RelaySession, RelayedTimestamps},
    traffic::{TrafficCounters, TrafficKind},
};
use std::{
    io,
    net::SocketAddr,
    os::fd::{AsFd, OwnedFd},
    sync::Once,
};
use tokio::io::AsyncWriteExt;

/// An admitted client's way to its compute, which does not suspend while `admitted` lives.
pub struct Session {
    pub startup: Bytes,
    pub client_address: SocketAddr,
    pub route: Route,
    pub admitted: Admitted,
}

impl Session {
    pub async fn forward_client(
        self,
        client: Connection,
        router: &Router,
        always_relay: bool,
        poller: &BusyPoller,
    ) -> io::Result<()> {
        let mut wait_for_paused_host =
            Box::pin(router.wait_for_long_pause(&self.route, &self.admitted.spec));
        // The path is out of reach if the compute host runs as another user or in another container.
        if !always_relay
            && client.is_passable()
            && let Some(path) = &self.admitted.admission.socket_path
            && let Ok(postmaster) = tokio::select! {
                biased;
                result = connect_postmaster(path) => result,
                () = &mut wait_for_paused_host => return Ok(()),
            }
        {
            metrics::counter!("bunting_proxy_passed_sessions_total").increment(1);
            let timestamps =
                attach_filter(&client).map_or_else(Default::default, TimestampSource::Filter);
            let mut session = client
                .pass_socket(&self.startup, self.client_address, timestamps, postmaster)
                .await?;
            let wait_for_exit = async {
                session.wait_for_acknowledgement().await?;
                drop(self.admitted.host);
                if let Some(path) = &self.admitted.admission.session_socket_path
                    && let Err(error) =
                        Box::pin(send_copy(&session, path, &self.route, &self.admitted.spec)).await
                {
                    tracing::debug!(%error, "cannot leave a copy of the session with its host");
                }
                session.wait_for_exit().await;
                // A paused host would keep its copy open.
                match self.admitted.admission.session_socket_path {
                    Some(_) => session.end_output(),
                    None => Ok(()),
                }
            };
            return tokio::select! {
                result = wait_for_exit => result,
                () = wait_for_paused_host => session.disconnect_client(),
            };
        }
        drop(wait_for_paused_host);
        metrics::counter!("bunting_proxy_relayed_sessions_total").increment(1);
        let (route, spec) = (self.route.clone(), self.admitted.spec.clone());
        let traffic = TrafficCounters::new(router.get_peer_zone(&spec.host.address));
        tokio::select! {
            result = self.relay_client(client, poller, traffic) => result,
            () = router.wait_until_abandoned(&route, &spec) => Ok(()),
        }
    }

    async fn relay_client(
        mut self,
        client: Connection,
        poller: &BusyPoller,
        traffic: TrafficCounters,
    ) -> io::Result<()> {
        let (host, client_address) = (&mut self.admitted.host, self.client_address);
        let timestamps = Some(&client)
            .filter(|_| self.admitted.admission.accepts_timestamps)
            .and_then(|client| TimestampReader::open(attach_filter(client)?).ok());
        let socket = client.get_socket().as_fd();
        let session = RelaySession {
            client_address,
            timestamps: timestamps.is_some().then(|| RelayedTimestamps {
                is_client_remote: client_handoff::is_peer_remote(socket, client_address.ip()),
            }),
        };
        ingress::start_relay(host, &session)
            .await
            .map_err(io::Error::other)?;
        host.write_all(&self.startup).await?;
        host.flush().await?;
        // A backend writes to its socket directly, so the proxy counts both directions.
        let record_bytes = |byte_count| traffic.record_bytes(TrafficKind::Clients, byte_count);
        relay_session(
            Endpoint::from(client).with_timestamps(timestamps),
            self.admitted.host.into(),
            poller,
            record_bytes,
        )
        .await
    }
}

/// Without the filter, each of the session's reads waits for a term verification.
fn attach_filter(client: &Connection) -> Option<OwnedFd> {
    static WARNING: Once = Once::new();
    let result = client_handoff::attach_timestamp_filter(client.get_socket().as_fd());
    let report_failure = |error: &io::Error| {
        metrics::counter!("bunting_proxy_unfiltered_sessions_total").increment(1);
        WARNING.call_once(|| {
            tracing::warn!(%error, "cannot read TCP timestamps, so each read waits for the log quorum; the proxy needs CAP_BPF and Linux 5.12");
        });
    };
    result.inspect_err(report_failure).ok()
}
