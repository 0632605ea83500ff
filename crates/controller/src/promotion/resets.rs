//! Finds the sequences that a replaced branch may have set back, and whose values no history has: unlogged
//! ones, and all if the branches diverged before the retention window. A promotion reports them.

use super::server::{CONCURRENT_SEQUENCES_MAX, Database, Server};
use super::{encoding::decode_name, history, merge, sequence::Sequence};
use crate::Controller;
use api::{ResetSequence, SequenceChange};
use catalog::TenantRecord;
use control_protocol::error::{Error, Result};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::{sync::Arc, time::Duration};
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
    let list = async { list_resets(controller, &tenant, [promoted, replaced], base?).await };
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

/// Returns the sequences of `database`, if it exists. Their states are present if `reads_states`.
async fn list_sequences(
    server: &Server,
    database: Option<&Database>,
    reads_states: bool,
) -> Result<Vec<Sequence>> {
    let Some(database) = database else {
        return Ok(Vec::new());
    };
    let (mut sequences, session) = run_step(server.list_sequences(database)).await?;
    if reads_states {
        for chunk in sequences.chunks_mut(CONCURRENT_SEQUENCES_MAX) {
            run_step(server.read_states(database, &session, chunk)).await?;
        }
    }
    Ok(sequences)
}

fn describe_reset(
    database: &Database,
    sequence: &Sequence,
    change: SequenceChange,
) -> ResetSequence {
    ResetSequence {
        database: decode_name(&database.name),
        sequence: decode_name(sequence.converted_name.as_ref().unwrap_or(&sequence.name)),
        change,
    }
}

/// `tenant` must be from after the merge, so that its horizon is not below the history that was read.
async fn list_resets(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    [promoted, replaced]: [BranchId; 2],
    base: Option<(Lsn, Server)>,
) -> Result<Vec<ResetSequence>> {
    let server = run_step(merge::open_server(controller, tenant, replaced)).await?;
    let (mut resets, mut inherited) = (Vec::new(), HashSet::new());
    // The OIDs of the database and of each sequence of the replaced branch that `resets` covers.
    let mut listed = HashSet::new();
    if let Some((lsn, base)) = base {
        let is_expired = lsn < history::find_retained_start(tenant, tenant.get_branch(replaced)?);
        for database in &base.databases {
            let current = server.databases.iter().find(|it| it.oid == database.oid);
            let later = list_sequences(&server, current, is_expired).await?;
            let by_oid: HashMap<_, _> = later.iter().map(|it| (it.oid, it)).collect();
            for sequence in list_sequences(&base, Some(database), is_expired).await? {
                inherited.insert((database.oid, sequence.oid));
                let later = by_oid.get(&sequence.oid);
                let has_history =
                    !(is_expired || sequence.is_unlogged || later.is_some_and(|it| it.is_unlogged));
                let change = match later {
                    _ if has_history => continue,
                    None => SequenceChange::Dropped,
                    Some(later) if sequence.is_reset_in(later) => SequenceChange::Restarted,
                    Some(_) => continue,
                };
                listed.insert((database.oid, sequence.oid));
                resets.push(describe_reset(database, &sequence, change));
            }
        }
    }
    // Each branch may have created a sequence of the same name after they diverged.
    let (mut target, mut present) = (None, HashSet::new());
    for database in &server.databases {
        let mut created = list_sequences(&server, Some(database), false).await?;
        present.extend(created.iter().map(|it| (database.oid, it.oid)));
        created.retain(|it| it.has_unknown_past() && !inherited.contains(&(database.oid, it.oid)));
        if created.is_empty() {
            continue;
        }
        let target = match &mut target {
            Some(target) => target,
            absent => {
                absent.insert(run_step(merge::open_server(controller, tenant, promoted)).await?)
            }
        };
        let is_match = |it: &&Database| it.name == database.name || it.oid == database.oid;
        for other in target.databases.iter().filter(is_match) {
            let others = list_sequences(target, Some(other), false).await?;
            let by_name = merge::NameIndex::new(&others);
            let shared = created.extract_if(.., |it| !by_name.find_matches(it).is_empty());
            for sequence in shared {
                listed.insert((database.oid, sequence.oid));
                resets.push(describe_reset(
                    database,
                    &sequence,
                    SequenceChange::Restarted,
                ));
            }
        }
    }
    // A sequence may have been unlogged only between the two ends.
    let Some(history) =
        history::History::read_unlogged_past(controller, tenant, [promoted, replaced]).await?
    else {
        return Ok(resets);
    };
    let target = run_step(merge::open_server(controller, tenant, promoted)).await?;
    for database in &target.databases {
        for (database_oid, has_same_name) in history.list_databases(&decode_name(&database.name)) {
            if !has_same_name && database_oid != database.oid {
                continue;
            }
            let mut past = history.list_sequences(database_oid, &[]);
            past.retain(|oid, it| it.was_unlogged && !listed.contains(&(database_oid, *oid)));
            if past.is_empty() {
                continue;
            }
            let by_name: BTreeMap<_, _> = past
                .iter()
                .flat_map(|(oid, it)| it.names.iter().map(move |name| (name, *oid)))
                .collect();
            for sequence in list_sequences(&target, Some(database), false).await? {
                let is_same = database_oid == database.oid
                    && past.contains_key(&sequence.oid)
                    && inherited.contains(&(database_oid, sequence.oid));
                let find_by_name = || {
                    merge::list_past_names(&sequence).find_map(|name| by_name.get(&name).copied())
                };
                let change = match is_same.then_some(sequence.oid).or_else(find_by_name) {
                    _ if sequence.is_cycling => continue,
                    None => continue,
                    Some(oid) if present.contains(&(database_oid, oid)) => {
                        SequenceChange::Restarted
                    }
                    Some(_) => SequenceChange::Dropped,
                };
                resets.push(describe_reset(database, &sequence, change));
            }
        }
    }
    let mut names = HashSet::new();
    resets.retain(|it| names.insert((it.database.clone(), it.sequence.clone())));
    Ok(resets)
}
