//! Turns the summary of a commit into events with names.

use super::catalog_rows::{Catalog, CatalogRow, FIRST_USER_OID, TYPES_PER_RELATION};
use super::catalogs::{HeadCatalogs, RowKey, Snapshot};
use super::names::{DescribedEvent, describe_row_changes, quote_identifier};
use super::summary::{ALL_RELATIONS, CommitSummary, LargeChange, RowOperation};
use super::thresholds::{LARGE_ROW_COUNT_MIN, iter_changes};
use crate::Result;
use encoding_rs::{Encoding, UTF_8};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use types::Lsn;
use types::history::Event;

/// The versions of one catalog row before and after the transaction.
#[derive(Default)]
struct RowChange {
    old: Option<Arc<CatalogRow>>,
    new: Option<Arc<CatalogRow>>,
}

pub(super) struct Describer<'a> {
    catalogs: &'a HeadCatalogs<'a>,
    summary: &'a CommitSummary,
    before: Snapshot,
    after: Snapshot,
    database: String,
    encoding: &'static Encoding,
    /// By catalog, OID and column number.
    changes: BTreeMap<(Catalog, u32, i16), RowChange>,
    creates_or_drops_table: bool,
    has_other_changes: bool,
}

/// An event whose table is not named yet.
struct Finding {
    kind: String,
    relation: Option<Arc<CatalogRow>>,
    detail: Option<String>,
    row_count: Option<u64>,
}

impl Finding {
    fn new(
        kind: impl Into<String>,
        relation: Option<Arc<CatalogRow>>,
        detail: Option<String>,
    ) -> Self {
        Self {
            kind: kind.into(),
            relation,
            detail,
            row_count: None,
        }
    }
}

impl<'a> Describer<'a> {
    /// Reads the catalog rows that the commit changed. That also tells `catalogs` where older
    /// commits will find the relations that this one changed or dropped.
    pub async fn load(catalogs: &'a HeadCatalogs<'a>, summary: &'a CommitSummary) -> Result<Self> {
        let before = Snapshot::new(summary.start_lsn);
        let (versions, database, encoding) = tokio::try_join!(
            catalogs.read_versions(summary),
            catalogs.find_database_name(&before, summary.database),
            catalogs.find_encoding(&before, summary.database),
        )?;
        let mut changes = BTreeMap::<_, RowChange>::new();
        // Half of an update would read as a drop, so one missing version discards them all.
        let versions: Option<Vec<_>> = versions.into_iter().collect();
        let has_other_changes = summary.has_other_changes || versions.is_none();
        let versions = versions.into_iter().flatten().map(Arc::new);
        let mut rows: Vec<_> = summary.catalog_rows.iter().zip(versions).collect();
        rows.sort_by_key(|(stored, _)| (stored.file_end_lsn.unwrap_or(Lsn::MAX), stored.is_added));
        for (stored, version) in rows {
            // The databases of the template have OIDs from `initdb`'s range.
            let is_database =
                matches!(stored.catalog, Catalog::Database | Catalog::DatabaseSetting);
            if version.get_oid() < if is_database { 1 } else { FIRST_USER_OID } {
                continue;
            }
            let column_number = match stored.catalog {
                Catalog::Attribute => version.get_column_number(),
                _ => 0,
            };
            let change = changes
                .entry((stored.catalog, version.get_oid(), column_number))
                .or_default();
            match stored.is_added {
                true => change.new = Some(version),
                // The transaction itself added this version, to an earlier file of the catalog.
                false if change.new.is_some() => change.new = None,
                false => {
                    if stored.catalog == Catalog::Class {
                        catalogs.add_removed_relation(stored.position, &version, summary);
                    }
                    change.old = Some(version);
                }
            }
        }
        if !has_other_changes {
            let keys = changes
                .keys()
                .filter(|(catalog, ..)| *catalog == Catalog::Class);
            catalogs
                .lock_relations()
                .set_exact_changes(summary, keys.map(|(_, oid, _)| *oid));
        }
        let creates_or_drops_table = changes.iter().any(|((catalog, ..), change)| {
            let sole_version = change.old.as_ref().xor(change.new.as_ref());
            *catalog == Catalog::Class
                && sole_version.is_some_and(|row| row.get_relation_type() == Some("table"))
        });
        Ok(Self {
            catalogs,
            summary,
            before,
            after: Snapshot::new(summary.end_lsn),
            database,
            encoding,
            changes,
            creates_or_drops_table,
            has_other_changes,
        })
    }

    pub async fn list_events(self) -> Result<Vec<DescribedEvent>> {
        let mut events = Vec::new();
        for finding in self.list_findings().await? {
            events.push(self.build_event(finding).await?);
        }
        let mut changes = Vec::new();
        let exact_changes = self.count_large_changes().await?;
        for &change in exact_changes
            .as_ref()
            .unwrap_or(&self.summary.large_changes)
        {
            let path = self
                .catalogs
                .find_file_path([&self.before, &self.after], change.relation);
            changes.extend(path.await?.map(|path| (change, path)));
        }
        // Ingest cannot tell the rows of a TOAST table from others.
        for changes in changes.chunk_by(|left, right| left.0.operation == right.0.operation) {
            if changes.iter().map(|it| it.0.row_count).sum::<u64>() >= LARGE_ROW_COUNT_MIN {
                for mut described in describe_row_changes(&self.build_template(), changes.to_vec())
                {
                    described
                        .event
                        .row_count
                        .take_if(|_| exact_changes.is_none());
                    events.push(described);
                }
            }
        }
        Ok(events)
    }

    /// Returns the summary's large changes with exact counts, or `None` if those are no longer known.
    async fn count_large_changes(&self) -> Result<Option<Vec<LargeChange>>> {
        let &CommitSummary {
            time,
            end_lsn,
            ref large_changes,
            ..
        } = self.summary;
        if !self.summary.flags.has_merged_subtransactions {
            return Ok(Some(large_changes.clone()));
        }
        let files = Vec::from_iter(large_changes.iter().map(|change| change.relation));
        let slice = self
            .catalogs
            .index
            .count_rows(end_lsn, time..=time, Some(&files))
            .await?;
        let commit = slice.commits.iter().find(|it| it.0.after == end_lsn);
        let counts = commit.map_or(&[][..], |(_, counts)| counts);
        let changes = RowOperation::ALL
            .into_iter()
            .filter(|operation| large_changes.iter().any(|it| it.operation == *operation))
            .flat_map(|operation| iter_changes(counts, operation));
        Ok((!slice.expired_lsns.contains(&end_lsn)).then(|| changes.collect()))
    }

    fn build_template(&self) -> Event {
        Event {
            commit_time: self.summary.time,
            lsn: self.summary.end_lsn,
            database: self.database.clone(),
            ..Event::default()
        }
    }

    async fn list_findings(&self) -> Result<Vec<Finding>> {
        let mut findings = Vec::new();
        for (&(catalog, oid, column_number), change) in &self.changes {
            findings.extend(match catalog {
                Catalog::Class => self.describe_relation(oid, change).await?,
                Catalog::Attribute if column_number > 0 => {
                    self.describe_column(oid, change).await?
                }
                Catalog::Procedure if !self.is_service_function(change).await? => {
                    describe_object("function", change, self.encoding)
                }
                Catalog::Database => describe_object("database", change, UTF_8),
                Catalog::DatabaseSetting => self.describe_setting(oid).await?,
                _ => None,
            });
        }
        let described: BTreeSet<u32> = findings
            .iter()
            .filter_map(|finding| Some(finding.relation.as_ref()?.get_oid()))
            .collect();
        findings.extend(self.describe_alterations(&described).await?);
        if self.has_other_changes || self.has_type_changes().await? {
            findings.push(Finding::new("alter_schema", None, None));
        }
        Ok(findings)
    }

    /// Returns whether a schema or a type changed beside the summary's rows. The change index is searched
    /// only if the row types of the created and dropped relations do not explain the invalidations.
    async fn has_type_changes(&self) -> Result<bool> {
        let (summary, mut row_type_count) = (self.summary, 0);
        for (&(catalog, oid, _), change) in &self.changes {
            if matches!(catalog, Catalog::Class | Catalog::Attribute)
                && let Some(relation) = self.find_relation(oid).await?
                && relation.is_composite_type()
            {
                return Ok(true);
            }
            // A grant on a renamed row type adds no invalidation to those of the rename.
            let sole_version = change.old.as_ref().xor(change.new.as_ref());
            if catalog == Catalog::Class && sole_version.is_some_and(|row| row.has_row_type()) {
                row_type_count += TYPES_PER_RELATION;
            }
        }
        if !summary.flags.invalidates_schema
            && summary.flags.invalidated_type_count <= row_type_count
        {
            return Ok(false);
        }
        self.catalogs
            .has_type_changes(&self.before, summary.end_lsn, summary.database)
            .await
    }

    /// Returns a finding for each changed table or view that is not in `described`.
    async fn describe_alterations(&self, described: &BTreeSet<u32>) -> Result<Vec<Finding>> {
        let (summary, mut findings) = (self.summary, BTreeMap::new());
        for &oid in &summary.altered_relations {
            if oid != ALL_RELATIONS
                && !described.contains(&oid)
                && let Some(relation) = self.find_relation(oid).await?
                && let Some(object_type @ ("table" | "view")) = relation.get_relation_type()
            {
                findings.insert(
                    oid,
                    Finding::new(format!("alter_{object_type}"), Some(relation), None),
                );
            }
        }
        // Creating or dropping a table also invalidates its parent and the tables that it refers to.
        if (self.creates_or_drops_table || summary.flags.has_analysis)
            && !findings.keys().all(|oid| self.has_changed_settings(*oid))
            && let Some(redefined) = self
                .catalogs
                .list_redefined_relations(&self.before, summary.end_lsn, summary.database)
                .await?
        {
            findings.retain(|oid, _| redefined.contains(oid) || self.has_changed_settings(*oid));
        }
        Ok(findings.into_values().collect())
    }

    /// Returns whether the summary's own rows show that a relation or one of its columns changed.
    fn has_changed_settings(&self, oid: u32) -> bool {
        if let Some(RowChange {
            old: Some(old),
            new: Some(new),
        }) = self.changes.get(&(Catalog::Class, oid, 0))
            && old.get_relation_settings() != new.get_relation_settings()
        {
            return true;
        }
        let columns = (Catalog::Attribute, oid, 1)..=(Catalog::Attribute, oid, i16::MAX);
        self.changes.range(columns).next().is_some()
    }

    /// Each undo creates or replaces such a function, and a condition is a temporary one.
    async fn is_service_function(&self, change: &RowChange) -> Result<bool> {
        let row = change.new.as_ref().or(change.old.as_ref());
        let Some(row) = row.filter(|row| row.get_name().starts_with("bunting_")) else {
            return Ok(false);
        };
        let name = self
            .catalogs
            .find_name(&self.after, self.summary.database, row);
        let name = name.await?;
        Ok(name.is_internal() || name.is_temporary())
    }

    fn is_created_or_dropped(&self, oid: u32) -> bool {
        let change = self.changes.get(&(Catalog::Class, oid, 0));
        change.is_some_and(|change| change.old.is_none() || change.new.is_none())
    }

    /// Returns `None` for a temporary relation, and for the transient copy of a rewrite.
    async fn find_relation(&self, oid: u32) -> Result<Option<Arc<CatalogRow>>> {
        let row = match self.changes.get(&(Catalog::Class, oid, 0)) {
            Some(change) => change.new.clone().or_else(|| change.old.clone()),
            None => {
                self.catalogs
                    .find_row(
                        &self.before,
                        (self.summary.database, Catalog::Class),
                        RowKey::Oid(oid),
                    )
                    .await?
            }
        };
        Ok(row.filter(|row| !row.is_temporary() && row.get_rewritten_relation().is_none()))
    }

    /// Omits the settings that go away with their database.
    async fn describe_setting(&self, database: u32) -> Result<Option<Finding>> {
        if self.changes.contains_key(&(Catalog::Database, database, 0)) {
            return Ok(None);
        }
        let name = self.catalogs.find_database_name(&self.before, database);
        let name = quote_identifier(&name.await?);
        Ok(Some(Finding::new("alter_database", None, Some(name))))
    }

    async fn describe_relation(&self, oid: u32, change: &RowChange) -> Result<Option<Finding>> {
        let Some(relation) = self.find_relation(oid).await? else {
            return Ok(None);
        };
        let Some(object_type) = relation.get_relation_type() else {
            return Ok(None);
        };
        let has_rows = object_type == "table";
        let (kind, detail) = match (&change.old, &change.new) {
            (None, _) => (format!("create_{object_type}"), None),
            (_, None) => (format!("drop_{object_type}"), None),
            (Some(old), Some(new))
                if (old.decode_name(self.encoding), old.get_namespace())
                    != (new.decode_name(self.encoding), new.get_namespace()) =>
            {
                let name = self
                    .catalogs
                    .find_name(&self.before, self.summary.database, old)
                    .await?;
                (
                    format!("rename_{object_type}"),
                    Some(format!("from {name}")),
                )
            }
            (Some(old), Some(new))
                if has_rows && old.get_file_number() != new.get_file_number() =>
            {
                // The conversion of an unlogged table copies its pages without a transient relation.
                if self.summary.rewritten_relations.contains(&oid)
                    || old.is_unlogged() != new.is_unlogged()
                {
                    ("rewrite_table".into(), None)
                } else {
                    ("truncate".into(), None)
                }
            }
            _ => return Ok(None),
        };
        if object_type == "index" {
            return self
                .describe_index(kind, &relation, change.old.is_some())
                .await;
        }
        // A serial column brings its sequence with it.
        if object_type == "sequence" && self.creates_or_drops_table {
            return Ok(None);
        }
        let row_count = change
            .old
            .as_ref()
            .filter(|_| has_rows)
            .and_then(|old| old.get_estimated_row_count());
        Ok(Some(Finding {
            kind,
            relation: Some(relation),
            detail,
            row_count,
        }))
    }

    /// Omits an index that comes or goes with its table, and one of a TOAST table.
    async fn describe_index(
        &self,
        kind: String,
        index: &CatalogRow,
        existed_before: bool,
    ) -> Result<Option<Finding>> {
        let snapshot = if existed_before {
            &self.before
        } else {
            &self.after
        };
        let id = (self.summary.database, Catalog::Index);
        let definition = self
            .catalogs
            .find_latest_row(snapshot, id, index.get_oid())
            .await?;
        let Some(table_oid) = definition.map(|row| row.get_parent_oid()) else {
            return Ok(None);
        };
        if self.is_created_or_dropped(table_oid)
            || self.summary.rewritten_relations.contains(&table_oid)
        {
            return Ok(None);
        }
        let table = self
            .find_relation(table_oid)
            .await?
            .filter(|table| table.get_relation_type().is_some());
        Ok(table.map(|table| {
            Finding::new(
                kind,
                Some(table),
                Some(quote_identifier(&index.decode_name(self.encoding))),
            )
        }))
    }

    async fn describe_column(&self, oid: u32, change: &RowChange) -> Result<Option<Finding>> {
        let get_name = |row: &CatalogRow| quote_identifier(&row.decode_name(self.encoding));
        let (kind, detail) = match (&change.old, &change.new) {
            _ if self.is_created_or_dropped(oid) => return Ok(None),
            (None, Some(new)) if !new.is_dropped_column() => ("add_column", get_name(new)),
            (Some(old), Some(new)) if !old.is_dropped_column() => match new.is_dropped_column() {
                true => ("drop_column", get_name(old)),
                false if get_name(old) != get_name(new) => (
                    "rename_column",
                    format!("{} to {}", get_name(old), get_name(new)),
                ),
                false if old.get_column_definition() != new.get_column_definition() => {
                    ("alter_column", get_name(new))
                }
                false => return Ok(None),
            },
            _ => return Ok(None),
        };
        let relation = self.find_relation(oid).await?;
        let table =
            relation.filter(|row| matches!(row.get_relation_type(), Some("table" | "view")));
        Ok(table.map(|table| Finding::new(kind, Some(table), Some(detail))))
    }

    async fn build_event(&self, finding: Finding) -> Result<DescribedEvent> {
        let mut tables = Vec::new();
        if let Some(relation) = &finding.relation {
            let versions = match self.changes.get(&(Catalog::Class, relation.get_oid(), 0)) {
                Some(change) => [change.new.as_ref(), change.old.as_ref()],
                None => [None, Some(relation)],
            };
            for (snapshot, row) in [&self.after, &self.before].into_iter().zip(versions) {
                if let Some(row) = row {
                    let path = self
                        .catalogs
                        .find_path(snapshot, self.summary.database, row);
                    tables.extend(path.await?);
                }
            }
        }
        let event = Event {
            kind: finding.kind,
            table: tables.first().map(ToString::to_string),
            detail: finding.detail,
            row_count: finding.row_count,
            ..self.build_template()
        };
        Ok(DescribedEvent { event, tables })
    }
}

fn describe_object(
    object_type: &str,
    change: &RowChange,
    encoding: &'static Encoding,
) -> Option<Finding> {
    let (action, row) = match (&change.old, &change.new) {
        (None, new) => ("create", new.as_ref()?),
        (Some(old), None) => ("drop", old),
        (Some(_), Some(new)) => ("alter", new),
    };
    Some(Finding::new(
        format!("{action}_{object_type}"),
        None,
        Some(quote_identifier(&row.decode_name(encoding))),
    ))
}
