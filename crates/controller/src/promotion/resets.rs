//! Finds the dropped or restarted sequences of a replaced branch whose values no history has: unlogged
//! ones, and all if the branches diverged before the retention window. A promotion reports them.

use super::{history, merge, sequence::Sequence, server::Server};
use crate::Controller;
use api::{ResetSequence, SequenceChange};
use catalog::TenantRecord;
use control_protocol::error::{Error, Result};
use std::{collections::HashMap, sync::Arc, time::Duration};
use types::BranchId;

const READ_TIMEOUT: Duration = Duration::from_secs(20);

/// A database where the branches diverged.
struct BaseDatabase {
    oid: u32,
    name: String,
    sequences: Vec<Sequence>,
}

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
        async { Ok(try_read(read_base(controller, tenant, promoted, replaced)).await) }
    )?;
    let Some(base) = base else {
        return Ok(None);
    };
    Ok(try_read(list_resets(controller, &tenant, replaced, base)).await)
}

async fn try_read<T>(read: impl Future<Output = Result<T>>) -> Option<T> {
    let result = tokio::time::timeout(READ_TIMEOUT, Box::pin(read)).await;
    result
        .unwrap_or_else(|error| Err(Error::new_unavailable(error)))
        .inspect_err(|error| tracing::warn!(%error, "cannot list a promotion's reset sequences"))
        .ok()
}

async fn read_base(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    promoted: BranchId,
    replaced: BranchId,
) -> Result<Vec<BaseDatabase>> {
    let branches = [tenant.get_branch(promoted)?, tenant.get_branch(replaced)?];
    let (setup, mut base) = (merge::build_setup(), Vec::new());
    if let Some((id, lsn)) = merge::find_divergence(tenant, branches) {
        let service = controller.open_snapshot_database(tenant, id, lsn, &setup);
        let server = Server::open(service.await?).await?;
        let is_expired = lsn < history::find_retained_start(tenant, branches[1]);
        for database in &server.databases {
            let (mut sequences, _) = server.read_sequences(database).await?;
            sequences.retain(|sequence| is_expired || sequence.is_unlogged);
            base.push(BaseDatabase {
                oid: database.oid,
                name: database.name.clone(),
                sequences,
            });
        }
    }
    Ok(base)
}

async fn list_resets(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    replaced: BranchId,
    base: Vec<BaseDatabase>,
) -> Result<Vec<ResetSequence>> {
    let server = merge::open_server(controller, tenant, replaced).await?;
    let mut resets = Vec::new();
    for database in base {
        let mut by_oid = HashMap::new();
        if let Some(current) = server.databases.iter().find(|it| it.oid == database.oid) {
            let (sequences, _) = server.read_sequences(current).await?;
            by_oid.extend(sequences.into_iter().map(|it| (it.oid, it)));
        }
        for sequence in database.sequences {
            let change = match by_oid.get(&sequence.oid) {
                None => SequenceChange::Dropped,
                Some(later) if sequence.is_reset_in(later) => SequenceChange::Restarted,
                Some(_) => continue,
            };
            resets.push(ResetSequence {
                database: database.name.clone(),
                sequence: sequence.name,
                change,
            });
        }
    }
    Ok(resets)
}
