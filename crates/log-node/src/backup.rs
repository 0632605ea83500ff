//! Tells backup nodes which logs they lack, and learns how far they have copied them.

use crate::shared::Shared;
use rpc::backup::{ExchangeBackedUp, PendingLog};
use std::sync::Arc;

pub async fn exchange_backed_up(
    shared: Arc<Shared>,
    request: ExchangeBackedUp,
) -> rpc::Result<Vec<PendingLog>> {
    let mut store = shared.store.lock();
    for (key, lsn) in request.positions {
        if let Some(log) = store.active.get_mut(&key) {
            log.backed_up_lsn = log.backed_up_lsn.max(lsn);
        }
    }
    let pending = store.active.iter().filter_map(|(&key, log)| {
        let progress = log.get_progress();
        let is_pending = progress.end > log.backed_up_lsn && !log.acceptor.get_state().is_deleted;
        is_pending.then_some(PendingLog {
            key,
            archived_lsn: progress.archived,
            end_lsn: progress.end,
        })
    });
    Ok(pending.collect())
}
