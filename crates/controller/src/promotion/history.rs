//! The values that a replaced branch issued before it dropped, restarted or set back a sequence.
//!
//! The page nodes replay them from the versions of the catalogs and of each sequence's page. A promotion
//! reads most of the log before it fences the branch, so clients wait only for the rest.

use super::past_names::{self, PastName, PastNames};
use super::sequence::Sequence;
use crate::Controller;
pub use crate::changes::find_retained_start;
use api::ErrorCode;
use catalog::TenantRecord;
use control_protocol::{Storage, calls::call_while_up, error::Result};
use futures::future::try_join_all;
use rpc::lineage::{GetSequenceExtrema, ListPastSequences};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use types::sequences::{SequenceCatalog, SequenceExtrema};
use types::{BranchId, FileId, Fork, Lsn, RelationId, ShardId};

#[derive(Default)]
pub struct History {
    /// The replaced branch, and the position up to which its lineage has been read.
    end: Option<(BranchId, Lsn)>,
    catalog: SequenceCatalog,
    names: PastNames,
    extrema: HashMap<RelationId, SequenceExtrema>,
    needs_only_unlogged: bool,
}

pub struct PastSequence {
    pub names: BTreeSet<PastName>,
    pub was_unlogged: bool,
    /// Of the issued values that its current state, if it has one, does not imply.
    pub extrema: SequenceExtrema,
}

impl History {
    /// Returns `None` unless the replaced branch has had an unlogged sequence since it diverged.
    pub async fn read_unlogged_past(
        controller: &Controller,
        tenant: &Arc<TenantRecord>,
        ids: [BranchId; 2],
    ) -> Result<Option<Self>> {
        let mut history = Self {
            needs_only_unlogged: true,
            ..Self::default()
        };
        history.read_to_head(controller, tenant, ids).await?;
        Ok((!history.catalog.unlogged_sequences.is_empty()).then_some(history))
    }

    /// Adds the log of the replaced branch from where it diverged up to its head. `ids` are the promoted
    /// branch and the replaced one.
    pub async fn read_to_head(
        &mut self,
        controller: &Controller,
        tenant: &Arc<TenantRecord>,
        ids: [BranchId; 2],
    ) -> Result<()> {
        let mut tenant = tenant.clone();
        loop {
            let error = match self.read_retained_log(controller, &tenant, ids).await {
                Err(error) if error.0.code == ErrorCode::TimeOutOfRange => error,
                result => return result,
            };
            // Cleanup may have advanced the horizon since `tenant` was read.
            let start = find_retained_start(&tenant, tenant.get_branch(ids[1])?);
            tenant = controller.get_current_tenant(&tenant.name).await?;
            if find_retained_start(&tenant, tenant.get_branch(ids[1])?) == start {
                return Err(error);
            }
        }
    }

    /// Can be repeated after an error.
    async fn read_retained_log(
        &mut self,
        controller: &Controller,
        tenant: &TenantRecord,
        [promoted, replaced]: [BranchId; 2],
    ) -> Result<()> {
        let branch = tenant.get_branch(replaced)?;
        if self.end.is_some_and(|(id, _)| id != replaced) {
            *self = Self::default();
        }
        let divergence =
            super::merge::find_divergence(tenant, [tenant.get_branch(promoted)?, branch]);
        let start = self.end.or(divergence).map_or(Lsn::ZERO, |(_, lsn)| lsn);
        let mut after = start.max(find_retained_start(tenant, branch));
        // Each side of an upgrade has its own layout of the catalogs.
        if let Some((upgrade, source)) = tenant.find_upgrade_source(branch) {
            self.read_range(controller, tenant, source, after..upgrade.start_lsn)
                .await?;
            after = after.max(upgrade.end_lsn);
        }
        let head_lsn = super::merge::find_head(controller, tenant, branch).await?;
        if self
            .read_range(controller, tenant, branch, after..head_lsn)
            .await?
        {
            self.end = Some((replaced, head_lsn));
        }
        Ok(())
    }

    /// Returns false if it has skipped any part of `lsns` in the lineage of `branch`.
    async fn read_range(
        &mut self,
        controller: &Controller,
        tenant: &TenantRecord,
        branch: &catalog::BranchRecord,
        lsns: std::ops::Range<Lsn>,
    ) -> Result<bool> {
        let (after, through_lsn) = (lsns.start, lsns.end);
        if through_lsn <= after {
            return Ok(false);
        }
        let count = tenant.page_shards.len() as u8;
        let build_range = |index| ListPastSequences {
            spec: tenant.build_branch_spec(branch),
            shard: ShardId { index, count },
            after,
            through_lsn,
        };
        let list = |index| call_shard(controller, tenant, index, build_range(index));
        for catalog in try_join_all((0..count).map(list)).await? {
            self.catalog.databases.extend(catalog.databases);
            self.catalog.sequences.extend(catalog.sequences);
            self.catalog.catalog_files.extend(catalog.catalog_files);
            self.catalog
                .unlogged_sequences
                .extend(catalog.unlogged_sequences);
        }
        if self.needs_only_unlogged && self.catalog.unlogged_sequences.is_empty() {
            return Ok(false);
        }
        for catalog in past_names::CATALOGS {
            let list = |index| {
                let request = self
                    .names
                    .build_request(catalog, &self.catalog, build_range(index));
                call_shard(controller, tenant, index, request)
            };
            let versions = match try_join_all((0..count).map(list)).await {
                // A page node of the previous release lacks this method.
                Err(error) if error.kind == rpc::ErrorKind::InvalidRequest => break,
                versions => versions?,
            };
            for version in versions.into_iter().flatten() {
                self.names.add_version(catalog, version);
            }
        }
        let mut shard_files = vec![Vec::new(); count.into()];
        for file in BTreeSet::from_iter(self.catalog.sequences.iter().map(|it| it.file)) {
            let shard = ShardId::for_block(FileId::Relation(file, Fork::Main), 0, count);
            shard_files[usize::from(shard.index)].push(file);
        }
        let read = |index| {
            let (range, files) = (build_range(index), shard_files[usize::from(index)].clone());
            call_shard(
                controller,
                tenant,
                index,
                GetSequenceExtrema { range, files },
            )
        };
        let extrema = try_join_all((0..count).map(read)).await?;
        for (file, later) in shard_files.concat().into_iter().zip(extrema.concat()) {
            self.extrema.entry(file).or_default().add_extrema(later);
        }
        Ok(true)
    }

    fn was_unlogged(&self, database: u32, sequence_oid: u32) -> bool {
        self.catalog
            .unlogged_sequences
            .contains(&(database, sequence_oid))
    }

    /// Returns the OID of each database, and whether it has ever had `name`.
    pub fn list_databases(&self, name: &str) -> BTreeMap<u32, bool> {
        let mut databases = BTreeMap::new();
        for (oid, past_name) in &self.catalog.databases {
            *databases.entry(*oid).or_default() |= past_name == name;
        }
        databases
    }

    /// Returns the sequences of `database` by OID. `current` are those that it still has.
    pub fn list_sequences(
        &self,
        database: u32,
        current: &[Sequence],
    ) -> HashMap<u32, PastSequence> {
        let current_files = BTreeSet::from_iter(current.iter().map(|it| it.file_number));
        let mut sequences = HashMap::new();
        for version in self
            .catalog
            .sequences
            .iter()
            .filter(|it| it.file.database == database)
        {
            let mut extrema = self.extrema.get(&version.file).copied().unwrap_or_default();
            if !current_files.contains(&version.file.file_number) {
                extrema.add_state(None);
            }
            let sequence = sequences
                .entry(version.oid)
                .or_insert_with(|| PastSequence {
                    names: BTreeSet::new(),
                    was_unlogged: self.was_unlogged(database, version.oid),
                    extrema,
                });
            sequence.names.extend(self.names.list_names(version));
            sequence.extrema.add_extrema(extrema);
        }
        sequences
    }
}

async fn call_shard<R: rpc::Request>(
    controller: &Controller,
    tenant: &TenantRecord,
    index: u8,
    request: R,
) -> rpc::Result<R::Response> {
    let node = &tenant.page_shards[usize::from(index)].node;
    call_while_up(controller, node, &request, super::ATTEMPT_TIMEOUT).await
}
