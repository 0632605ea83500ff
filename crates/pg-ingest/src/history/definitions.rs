//! Finds the catalog rows of a commit that its summary lacks, through the change index.

use super::catalog_rows::{Catalog, CatalogRow, FIRST_USER_OID};
use super::catalogs::{HeadCatalogs, PAGES_PER_SEARCH_MIN, Snapshot};
use super::summary::RowPosition;
use crate::{Error, Result};
use std::collections::{BTreeMap, BTreeSet};
use types::changes::{ChangeQuery, CommitSelection};
use types::{Lsn, RelationId};

/// A version that a commit added or removed.
struct ChangedVersion {
    catalog: Catalog,
    row: CatalogRow,
    is_update: bool,
}

/// A relation updates its row type only for a new name, schema or owner. Any other update changes its privileges.
fn has_type_grant(versions: &[ChangedVersion]) -> bool {
    let mut identities = BTreeMap::<u32, Vec<_>>::new();
    for ChangedVersion { row, .. } in versions
        .iter()
        .filter(|it| it.is_update && it.catalog == Catalog::Type)
    {
        identities
            .entry(row.get_oid())
            .or_default()
            .push(row.get_type_identity());
    }
    let mut updates = identities.values().flat_map(|it| it.chunks_exact(2));
    updates.any(|pair| pair[0] == pair[1])
}

impl HeadCatalogs<'_> {
    /// The commit record extends from `before` to `end_lsn`. Returns `None` if its transaction
    /// started before the horizon.
    async fn read_changed_versions(
        &self,
        before: &Snapshot,
        end_lsn: Lsn,
        database: u32,
        catalogs: &[Catalog],
    ) -> Result<Option<Vec<ChangedVersion>>> {
        let mut files = Vec::new();
        for &catalog in catalogs {
            let file = self.find_file(before, (database, catalog)).await?;
            files.extend(file.map(|file| (catalog, file)));
        }
        let query = ChangeQuery {
            selection: CommitSelection::Commits(vec![end_lsn]),
            relations: Some(files.iter().map(|(_, file)| *file).collect()),
        };
        let permit = self.scan_permits.acquire_many(PAGES_PER_SEARCH_MIN).await;
        let index = self.index;
        let commits = match index
            .reader
            .resolve_changes(&query, index.head_lsn, index.log)
            .await
        {
            Err(Error::TransactionExpired(_)) => return Ok(None),
            result => result?.commits,
        };
        drop(permit);
        let mut versions = Vec::new();
        for (catalog, file) in files {
            let (mut positions, mut updates) = (Vec::new(), Vec::new());
            for change in commits.iter().flat_map(|commit| &commit.changes) {
                for row in change.iter_rows().filter(|_| change.relation == file) {
                    positions.extend(row.old.into_iter().chain(row.new).map(RowPosition::from));
                    updates.resize(positions.len(), row.old.is_some() && row.new.is_some());
                }
            }
            let rows = self.read_positions(&positions, before.lsn).await?;
            for (row, is_update) in rows.into_iter().zip(updates) {
                versions.extend(row.map(|row| ChangedVersion {
                    catalog,
                    row,
                    is_update,
                }));
            }
        }
        Ok(Some(versions))
    }

    /// Returns the relations whose constraints, triggers, policies or rules the commit changed, or
    /// `None` if that is no longer known.
    pub async fn list_redefined_relations(
        &self,
        before: &Snapshot,
        end_lsn: Lsn,
        database: u32,
    ) -> Result<Option<BTreeSet<u32>>> {
        let versions = self.read_changed_versions(before, end_lsn, database, &Catalog::DEFINITIONS);
        let get_relation = |version: ChangedVersion| {
            let (oid, is_derived) = version.row.get_defined_relation(version.catalog)?;
            (version.is_update || !is_derived).then_some(oid)
        };
        Ok(versions
            .await?
            .map(|it| it.into_iter().filter_map(get_relation).collect()))
    }

    /// Returns whether the commit changed a permanent schema, a domain's constraint or a type that no
    /// relation implies, or whether that is no longer known.
    pub async fn has_type_changes(
        &self,
        before: &Snapshot,
        end_lsn: Lsn,
        database: u32,
    ) -> Result<bool> {
        let catalogs = [Catalog::Namespace, Catalog::Type, Catalog::Constraint];
        let versions = self.read_changed_versions(before, end_lsn, database, &catalogs);
        let is_type_change = |ChangedVersion { catalog, row, .. }: &ChangedVersion| match catalog {
            // Only temporary schemas can be created with this prefix.
            Catalog::Namespace => {
                row.get_oid() < FIRST_USER_OID || !row.get_name().starts_with("pg_")
            }
            Catalog::Type => !row.is_implicit_type(),
            _ => matches!(row.get_defined_relation(*catalog), Some((0, _))),
        };
        let versions = versions.await?;
        Ok(versions.is_none_or(|versions| {
            versions.iter().any(is_type_change) || has_type_grant(&versions)
        }))
    }

    /// Returns the row of `pg_class` for a file that the commit both created and dropped.
    pub async fn find_transient_relation(
        &self,
        before: &Snapshot,
        end_lsn: Lsn,
        file: RelationId,
    ) -> Result<Option<CatalogRow>> {
        let versions =
            self.read_changed_versions(before, end_lsn, file.database, &[Catalog::Class]);
        let mut rows = versions.await?.into_iter().flatten().map(|it| it.row);
        Ok(rows.find(|row| {
            row.get_file_number() == file.file_number && row.get_rewritten_relation().is_none()
        }))
    }
}
