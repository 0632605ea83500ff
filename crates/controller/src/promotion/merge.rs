//! Advances the sequences of a promoted branch past those of the branch that it has replaced.
//!
//! Two sequences match if they have the same name, belong to the same column, or were one sequence
//! where the branches diverged. Both branches assign the same OIDs after that point, so an equal OID
//! alone proves nothing. Databases match in the same way.

use super::{
    encoding::decode_name,
    history::{History, PastSequence},
    past_names::PastName,
    sequence::{Sequence, State},
    server::{self, Server},
};
use crate::Controller;
use catalog::{Authority, BranchRecord, BranchState, TenantRecord};
use control_protocol::{
    error::{Error, Result},
    logs,
};
use rpc::ingress::ServiceSetup;
use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};
use types::{BranchId, Lsn};

/// Belongs to the superuser, so a tenant can neither drop nor close it.
pub(super) const MAINTENANCE_DATABASE: &str = "postgres";

pub fn build_setup() -> ServiceSetup {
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

    /// Returns `None` if the sequence `oid` did not exist.
    async fn find_state(&mut self, database_oid: Option<u32>, oid: u32) -> Result<Option<State>> {
        let Some(database_oid) = database_oid else {
            return Ok(None);
        };
        let states = self.read_states(database_oid).await?;
        Ok(states.and_then(|states| states.get(&oid).copied()))
    }
}

pub(super) async fn find_head(
    controller: &Controller,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<Lsn> {
    if logs::is_quorum_destroyed(controller, branch) {
        return Ok(logs::get_archived_position(controller, tenant, branch)
            .await?
            .lsn);
    }
    let head = logs::resolve_head(controller, tenant, branch).await?;
    Ok(head.position.lsn)
}

/// Only a branch's own compute has its unlogged sequences, and the exact values of the others.
pub(super) async fn open_server(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    id: BranchId,
) -> Result<Server> {
    let (branch, setup) = (tenant.get_branch(id)?, build_setup());
    if branch.state == BranchState::Live && !logs::is_quorum_destroyed(controller, branch) {
        let service = controller.open_live_database(tenant, id, Authority::Tenant, &setup);
        return Server::open(service.await?).await;
    }
    let lsn = find_head(controller, tenant, branch).await?;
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
    history: &mut History,
) -> Result<()> {
    let (target, source, ()) = tokio::try_join!(
        open_server(controller, tenant, promoted),
        open_server(controller, tenant, replaced),
        history.read_to_head(controller, tenant, [promoted, replaced])
    )?;
    merge_servers(
        controller,
        tenant,
        [promoted, replaced],
        [&target, &source],
        history,
    )
    .await
}

/// Refuses if `target` has a sequence, because a lost log can have issued any of its values.
pub(super) async fn check_lost_log(
    controller: &Controller,
    replaced: &BranchRecord,
    target: &Server,
) -> Result<()> {
    if !logs::is_quorum_destroyed(controller, replaced) {
        return Ok(());
    }
    for database in &target.databases {
        let (sequences, _) = target.list_sequences(database).await?;
        if let Some(sequence) = sequences.first() {
            return Err(Error::new_invalid_value(format!(
                "branch {:?} has lost the end of its log, so its last values of sequence {} in database {} are unknown; \
                 first set each sequence of the copy past the values in use",
                replaced.name,
                decode_name(&sequence.name),
                decode_name(&database.name)
            )));
        }
    }
    Ok(())
}

/// While the servers have clients, this only performs the reads.
pub(super) async fn merge_servers(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    [promoted, replaced]: [BranchId; 2],
    [target, source]: [&Server; 2],
    history: &History,
) -> Result<()> {
    let branches = [tenant.get_branch(promoted)?, tenant.get_branch(replaced)?];
    let mut base = Base {
        controller,
        tenant,
        position: find_divergence(tenant, branches),
        server: None,
        states: HashMap::new(),
    };
    for database in &target.databases {
        let mut candidates = history.list_databases(&decode_name(&database.name));
        for other in &source.databases {
            *candidates.entry(other.oid).or_default() |= other.name == database.name;
        }
        for (oid, has_same_name) in candidates {
            let shared_oid = Some(oid).filter(|oid| *oid == database.oid);
            let is_match =
                has_same_name || (shared_oid.is_some() && base.read_states(oid).await?.is_some());
            if !is_match {
                continue;
            }
            let mut others = Vec::new();
            if let Some(other) = source.databases.iter().find(|it| it.oid == oid) {
                (others, _) = source.read_sequences(other).await?;
            }
            let past = history.list_sequences(oid, &others);
            if others.is_empty() && past.is_empty() {
                continue;
            }
            let (sequences, session) = target.read_sequences(database).await?;
            let mut advanced = sequences.clone();
            skip_current_values(&mut advanced, &others, &mut base, shared_oid).await?;
            skip_past_values(&mut advanced, &others, &past, &mut base, shared_oid).await?;
            let states = advanced.into_iter().map(|sequence| sequence.state);
            let mut changes = Vec::from_iter(sequences.into_iter().zip(states));
            changes.retain(|(sequence, state)| sequence.state != *state);
            if !target.has_clients {
                server::write_states(&session, &changes).await?;
            }
        }
    }
    Ok(())
}

/// A sequence's name has two parts and a column's three, so they cannot collide.
pub(super) struct NameIndex<'a>(HashMap<&'a [String], Vec<&'a Sequence>>);

impl<'a> NameIndex<'a> {
    pub fn new(sequences: &'a [Sequence]) -> Self {
        let mut index = Self(HashMap::new());
        for sequence in sequences {
            for name in &sequence.aliases {
                index.0.entry(name).or_default().push(sequence);
            }
        }
        index
    }

    /// Returns the sequences with the name or the column of `sequence`.
    pub fn find_matches(&self, sequence: &Sequence) -> Vec<&'a Sequence> {
        let names = sequence.aliases.iter();
        names
            .filter_map(|name| self.0.get(name.as_slice()))
            .flatten()
            .copied()
            .collect()
    }
}

/// `database_oid` is present if the two databases have the same OID.
async fn skip_current_values(
    sequences: &mut [Sequence],
    others: &[Sequence],
    base: &mut Base<'_>,
    database_oid: Option<u32>,
) -> Result<()> {
    let by_oid: HashMap<_, _> = others.iter().map(|other| (other.oid, other)).collect();
    let by_name = NameIndex::new(others);
    for sequence in sequences {
        let mut base_state = None;
        if let Some(other) = by_oid.get(&sequence.oid)
            && other.state != sequence.state
            && (other.name != sequence.name || sequence.is_cycling)
            && let Some(state) = base.find_state(database_oid, sequence.oid).await?
        {
            base_state = Some(state);
            sequence.state = sequence.choose_state(other.state, base_state);
        }
        for other in by_name.find_matches(sequence) {
            sequence.state = sequence.choose_state(other.state, base_state);
        }
    }
    Ok(())
}

/// Returns the names by which a past sequence matches `sequence`.
pub(super) fn list_past_names(sequence: &Sequence) -> impl Iterator<Item = PastName> {
    sequence.aliases.iter().flat_map(|parts| {
        [None, Some(decode_name(&parts[0]))].map(|schema| PastName {
            schema,
            relation: decode_name(&parts[1]),
            column: parts.get(2).map(|it| decode_name(it)),
        })
    })
}

/// Also matches by past names and columns.
async fn skip_past_values(
    sequences: &mut [Sequence],
    others: &[Sequence],
    past: &HashMap<u32, PastSequence>,
    base: &mut Base<'_>,
    database_oid: Option<u32>,
) -> Result<()> {
    let (by_name, mut by_past_name) = (NameIndex::new(others), BTreeMap::<_, Vec<_>>::new());
    for other in past.values() {
        for name in &other.names {
            by_past_name.entry(name).or_default().push(other);
        }
    }
    for sequence in sequences {
        let current = by_name.find_matches(sequence).into_iter();
        let mut matches = Vec::from_iter(current.filter_map(|other| past.get(&other.oid)));
        for name in list_past_names(sequence) {
            matches.extend(by_past_name.get(&name).into_iter().flatten());
        }
        for other in matches {
            sequence.state = sequence.skip_extrema(other.extrema);
        }
        if let Some(other) = past.get(&sequence.oid)
            && sequence.skip_extrema(other.extrema) != sequence.state
            && base.find_state(database_oid, sequence.oid).await?.is_some()
        {
            sequence.state = sequence.skip_extrema(other.extrema);
        }
    }
    Ok(())
}
