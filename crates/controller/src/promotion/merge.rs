//! Advances the sequences of a promoted branch past those of the branch that it has replaced.
//!
//! Two sequences match if they have the same name, belong to the same column, or were one sequence
//! where the branches diverged. Both branches assign the same OIDs after that point, so an equal OID
//! alone proves nothing. Databases match in the same way.

use super::{
    sequence::{Sequence, State},
    server::{self, Server},
};
use crate::Controller;
use catalog::{Authority, BranchRecord, BranchState, TenantRecord};
use control_protocol::{error::Result, logs};
use rpc::ingress::ServiceSetup;
use std::{collections::HashMap, sync::Arc};
use types::{BranchId, Lsn};

/// Belongs to the superuser, so a tenant can neither drop nor close it.
const MAINTENANCE_DATABASE: &str = "postgres";

pub(super) fn build_setup() -> ServiceSetup {
    ServiceSetup {
        database: MAINTENANCE_DATABASE.to_owned(),
        statements: String::new(),
    }
}

/// Returns the last position that two lineages share, unless that is the template's end.
pub(super) fn find_divergence(
    tenant: &TenantRecord,
    branches: [&BranchRecord; 2],
) -> Option<(BranchId, Lsn)> {
    let [left, right] = branches.map(|branch| {
        let mut end = Lsn::MAX;
        let lineage = tenant.iter_lineage(branch);
        lineage.map(move |each| (each.id, std::mem::replace(&mut end, each.start.lsn)))
    });
    let left_ends: HashMap<_, _> = left.collect();
    right
        .into_iter()
        .find_map(|(id, end)| Some((id, end.min(*left_ends.get(&id)?))))
}

/// The state where the branches diverged. Most promotions never need it, so it is read on demand.
struct Base<'a> {
    controller: &'a Controller,
    tenant: &'a Arc<TenantRecord>,
    position: Option<(BranchId, Lsn)>,
    server: Option<Server>,
    /// By the OIDs of the database and of the sequence.
    states: HashMap<u32, HashMap<u32, State>>,
}

impl Base<'_> {
    /// Returns `None` if the database did not exist.
    async fn read_states(&mut self, database_oid: u32) -> Result<Option<&HashMap<u32, State>>> {
        if let Some((id, lsn)) = self.position.take() {
            let setup = build_setup();
            let service = self
                .controller
                .open_snapshot_database(self.tenant, id, lsn, &setup);
            self.server = Some(Server::open(service.await?).await?);
        }
        if !self.states.contains_key(&database_oid)
            && let Some(server) = &self.server
            && let Some(database) = server.databases.iter().find(|it| it.oid == database_oid)
        {
            let (sequences, _) = server.read_sequences(database).await?;
            let states = sequences.iter().map(|it| (it.oid, it.state));
            self.states.insert(database_oid, states.collect());
        }
        Ok(self.states.get(&database_oid))
    }
}

/// Only a branch's own compute has its unlogged sequences, and the exact values of the others.
pub(super) async fn open_server(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    id: BranchId,
) -> Result<Server> {
    let (branch, setup) = (tenant.get_branch(id)?, build_setup());
    let lsn = if logs::is_quorum_destroyed(controller, branch) {
        logs::get_archived_position(controller, tenant, branch)
            .await?
            .lsn
    } else if branch.state != BranchState::Live {
        logs::resolve_head(controller, tenant, branch)
            .await?
            .position
            .lsn
    } else {
        return Server::open(
            controller
                .open_live_database(tenant, id, Authority::Tenant, &setup)
                .await?,
        )
        .await;
    };
    Server::open(
        controller
            .open_snapshot_database(tenant, id, lsn, &setup)
            .await?,
    )
    .await
}

pub(super) async fn merge_sequences(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    promoted: BranchId,
    replaced: BranchId,
) -> Result<()> {
    let (target, source) = tokio::try_join!(
        open_server(controller, tenant, promoted),
        open_server(controller, tenant, replaced)
    )?;
    let branches = [tenant.get_branch(promoted)?, tenant.get_branch(replaced)?];
    let mut base = Base {
        controller,
        tenant,
        position: find_divergence(tenant, branches),
        server: None,
        states: HashMap::new(),
    };
    for database in &target.databases {
        for other in &source.databases {
            let shared_oid = Some(database.oid).filter(|oid| *oid == other.oid);
            let is_match = database.name == other.name
                || (shared_oid.is_some() && base.read_states(other.oid).await?.is_some());
            if !is_match {
                continue;
            }
            let (others, _) = source.read_sequences(other).await?;
            if !others.is_empty() {
                let (sequences, session) = target.read_sequences(database).await?;
                let changes = plan_changes(sequences, &others, &mut base, shared_oid).await?;
                server::write_states(&session, &changes).await?;
            }
        }
    }
    Ok(())
}

/// `database_oid` is present if the two databases have the same OID.
async fn plan_changes(
    sequences: Vec<Sequence>,
    others: &[Sequence],
    base: &mut Base<'_>,
    database_oid: Option<u32>,
) -> Result<Vec<(Sequence, State)>> {
    let by_oid: HashMap<_, _> = others.iter().map(|other| (other.oid, other)).collect();
    // A sequence's name has two parts and a column's three, so they cannot collide.
    let mut by_name = HashMap::<&String, Vec<State>>::new();
    for other in others {
        for name in other.column.iter().chain([&other.name]) {
            by_name.entry(name).or_default().push(other.state);
        }
    }
    let mut changes = Vec::new();
    for sequence in sequences {
        let (mut advanced, mut base_state) = (sequence.clone(), None);
        if let (Some(database_oid), Some(other)) = (database_oid, by_oid.get(&sequence.oid))
            && other.state != sequence.state
            && (other.name != sequence.name || sequence.is_cycling)
            && let Some(states) = base.read_states(database_oid).await?
            && let Some(state) = states.get(&sequence.oid)
        {
            base_state = Some(*state);
            advanced.state = advanced.choose_state(other.state, base_state);
        }
        for name in sequence.column.iter().chain([&sequence.name]) {
            for state in by_name.get(name).into_iter().flatten() {
                advanced.state = advanced.choose_state(*state, base_state);
            }
        }
        if advanced.state != sequence.state {
            changes.push((sequence, advanced.state));
        }
    }
    Ok(changes)
}
