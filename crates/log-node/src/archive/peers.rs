//! How the members of a log tell each other its archived position, with or without a writer.

use crate::shared::Shared;
use futures::future::join_all;
use log_protocol::{Command, Request, get_uploader_rank};
use rpc::log::{ExchangeArchived, PeerLog};
use std::{sync::Arc, time::Duration};
use types::BranchKey;

const CALL_TIMEOUT: Duration = Duration::from_millis(500);

pub async fn exchange_archived(
    shared: Arc<Shared>,
    request: ExchangeArchived,
) -> rpc::Result<PeerLog> {
    Ok(shared.update_store(|store| {
        if let Some(log) = store.active.get_mut(&request.key) {
            log.reported_uploader_rank = request.uploader_rank.or(log.reported_uploader_rank);
        }
        store.advance_archived(request.key, request.archived);
        match store.get_state(request.key) {
            None => PeerLog::Absent,
            Some(state) if state.is_deleted => PeerLog::Deleted,
            Some(state) => PeerLog::Archived(state.get_archived()),
        }
    }))
}

/// Sends the archived position to the other members and adopts what they know.
pub async fn exchange_with_peers(shared: Arc<Shared>, key: BranchKey, has_uploaded: bool) {
    let Some(state) = shared
        .store
        .lock()
        .get_state(key)
        .map(|state| state.into_owned())
    else {
        return;
    };
    let request = ExchangeArchived {
        key,
        archived: state.get_archived(),
        uploader_rank: has_uploaded.then(|| get_uploader_rank(&state, shared.disk)),
    };
    let peers = state
        .spec
        .configuration
        .iter_members()
        .filter(|member| member.disk != shared.disk);
    let exchanges = peers.map(async |peer| {
        let address = &peer.node.address;
        match shared
            .client
            .call_with_timeout(address, &request, CALL_TIMEOUT)
            .await
        {
            Ok(PeerLog::Archived(archived)) => {
                shared.update_store(|store| store.advance_archived(key, archived));
            }
            // This node missed the deletion, and must not upload under a purged prefix.
            Ok(PeerLog::Deleted) => {
                let request = Request::new(&state.spec, shared.disk, Command::Delete);
                let _ =
                    shared.update_store(|store| store.handle_request(request, shared.get_now()));
            }
            Ok(PeerLog::Absent) => {}
            Err(error) => tracing::debug!(%key, %error, "cannot exchange the archived position"),
        }
    });
    join_all(exchanges).await;
}
