//! Finds the dropped or restarted sequences of a replaced branch whose values no history has: unlogged
//! ones, and all if the branches diverged before the retention window. A promotion reports them.

use super::server::{CONCURRENT_SEQUENCES_MAX, Database, Server};
use super::{encoding::decode_name, history, merge, sequence::Sequence};
use crate::Controller;
use api::{ResetSequence, SequenceChange};
use catalog::TenantRecord;
use control_protocol::error::{Error, Result};
use std::{collections::HashMap, sync::Arc, time::Duration};
use types::{BranchId, Lsn};

/// Bounds each step, whose work does not grow with the number of sequences or databases.
const STEP_TIMEOUT: Duration = Duration::from_secs(20);

/// Completes the promotion, and returns the reset sequences, or `None` if they cannot be read.
/// Clients of the promoted branch do not wait for that list.
pub async fn complete_and_list_resets(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    promoted: BranchId,
    replaced: BranchId,
) -> Result<Option<Vec<ResetSequence>>> {
    let (tenant, base) = tokio::try_join!(
        super::complete_promotion(controller, tenant, promoted),
        async { Ok(run_step(open_base(controller, tenant, [promoted, replaced])).await) }
    )?;
    let list = async { list_resets(controller, &tenant, replaced, base?).await };
    Ok(Box::pin(list)
        .await
        .inspect_err(|error| tracing::warn!(%error, "cannot list a promotion's reset sequences"))
        .ok())
}

async fn run_step<T>(step: impl Future<Output = Result<T>>) -> Result<T> {
    let result = tokio::time::timeout(STEP_TIMEOUT, Box::pin(step)).await;
    result.map_err(Error::new_unavailable)?
}

/// Returns the position where the branches `ids` diverged, and a server there.
async fn open_base(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    ids: [BranchId; 2],
) -> Result<Option<(Lsn, Server)>> {
    let branches = [tenant.get_branch(ids[0])?, tenant.get_branch(ids[1])?];
    let Some((id, lsn)) = merge::find_divergence(tenant, branches) else {
        return Ok(None);
    };
    let setup = merge::build_setup();
    let service = controller.open_snapshot_database(tenant, id, lsn, &setup);
    Ok(Some((lsn, Server::open(service.await?).await?)))
}

async fn read_selected_sequences(
    server: &Server,
    database: &Database,
    is_selected: impl Fn(&Sequence) -> bool,
) -> Result<Vec<Sequence>> {
    let (mut sequences, session) = run_step(server.list_sequences(database)).await?;
    sequences.retain(is_selected);
    for chunk in sequences.chunks_mut(CONCURRENT_SEQUENCES_MAX) {
        run_step(server.read_states(database, &session, chunk)).await?;
    }
    Ok(sequences)
}

/// `tenant` must be from after the merge, so that its horizon is not below the history that was read.
async fn list_resets(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    replaced: BranchId,
    base: Option<(Lsn, Server)>,
) -> Result<Vec<ResetSequence>> {
    let Some((lsn, base)) = base else {
        return Ok(Vec::new());
    };
    let is_expired = lsn < history::find_retained_start(tenant, tenant.get_branch(replaced)?);
    let server = run_step(merge::open_server(controller, tenant, replaced)).await?;
    let mut resets = Vec::new();
    for database in &base.databases {
        let sequences =
            read_selected_sequences(&base, database, |it| is_expired || it.is_unlogged).await?;
        let mut by_oid = HashMap::new();
        if let Some(current) = server.databases.iter().find(|it| it.oid == database.oid) {
            let is_selected = |later: &Sequence| {
                sequences
                    .binary_search_by_key(&later.oid, |it| it.oid)
                    .is_ok()
            };
            let later = read_selected_sequences(&server, current, is_selected).await?;
            by_oid.extend(later.into_iter().map(|it| (it.oid, it)));
        }
        for sequence in sequences {
            let change = match by_oid.get(&sequence.oid) {
                None => SequenceChange::Dropped,
                Some(later) if sequence.is_reset_in(later) => SequenceChange::Restarted,
                Some(_) => continue,
            };
            resets.push(ResetSequence {
                database: decode_name(&database.name),
                sequence: decode_name(&sequence.converted_name.unwrap_or(sequence.name)),
                change,
            });
        }
    }
    Ok(resets)
}
