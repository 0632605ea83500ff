//! Keeps a recreated foreign key from attaching a later child to another row than the one it referred to.
//!
//! Without its foreign key, nothing records which row a child meant. So a reference that is newer than the first
//! step is accepted only if no key can have passed to another row: no parent was updated or deleted, and no other
//! table stood in for the parents' table.

use crate::older_versions::remove_committed_children;
use crate::privileges::plan_row_security_bypass;
use crate::replacements::remove_older_children;
use crate::tracing::Tracing;
use crate::transaction::Transaction;
use pg_session::Session;
use serde::Deserialize;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;
use types::changes::{Commit, Operation};
use types::provenance::{ColumnOperation, Conversion, FileContents};
use types::{Lsn, RelationId};
use undo_facts::catalog::list_foreign_keys;
use undo_facts::ledger::list_new_oids;
use undo_facts::lineage::CommitPages;
use undo_facts::sessions::{Snapshots, open_session};
use undo_plan::Result;
use undo_plan::catalog::ForeignKey;
use undo_plan::positions::Cut;
use undo_plan::refusals::report_conflict;
use undo_plan::rewrites::list_statements;
use undo_plan::statements::foreign_keys::{format_parent_reason, select_children};
use undo_plan::target::Target;

const REFERENCES: &str = "pg_temp.undo_unchecked_references";
/// Each commit that may have named a table needs a snapshot compute. After more, every name counts as reused.
const SNAPSHOT_COUNT_MAX: usize = 64;
const WRITTEN_PARENTS: &str = "rows of that table were updated or deleted";
const REPLACED_TABLE: &str = "another table may have stood in for that table";

/// The foreign keys that this transaction has created or extended to a partition, with their tables.
/// The keys $1 existed before the first step, so it has only renamed or moved those that still have no parent.
const LIST_RECREATED_KEYS: &str = "
WITH RECURSIVE keys AS (SELECT oid, conparentid FROM pg_constraint
  WHERE contype = 'f' AND xmin = pg_current_xact_id()::xid AND (conparentid <> 0 OR oid <> ALL ($1))
  UNION SELECT c.oid, c.conparentid FROM keys JOIN pg_constraint c ON c.oid = keys.conparentid)
SELECT conrelid::int8 AS table_oid, quote_ident(conname) AS name FROM keys JOIN pg_constraint c USING (oid) WHERE c.conparentid = 0";

const LIST_TABLES: &str = "
SELECT c.oid::int8, relnamespace::regnamespace || '.' || quote_ident(relname) AS name, root::oid::int8 AS root_oid,
  CASE relkind WHEN 'r' THEN ARRAY[d.oid, relfilenode]::int8[] END AS file
FROM pg_class c, pg_database d, coalesce(CASE WHEN relispartition THEN pg_partition_root(c.oid) END, c.oid::regclass) root
WHERE datname = current_database() AND relkind IN ('r', 'p') AND relpersistence <> 't' AND c.oid >= 16384";

const LIST_REFERENCES: &str = "
SELECT oid::int8, conrelid::int8 AS child_oid, conkey AS child_numbers, confrelid::int8 AS parent_oid, confkey AS parent_numbers
FROM pg_constraint c WHERE contype = 'f' AND conparentid = 0 AND to_json(c) ->> 'conenforced' IS DISTINCT FROM 'false'";

#[derive(Deserialize)]
struct Table {
    oid: u32,
    name: String,
    root_oid: u32,
    /// `None` for a partitioned table.
    file: Option<RelationId>,
}

#[derive(Deserialize)]
struct Reference {
    oid: u32,
    child_oid: u32,
    child_numbers: Vec<i16>,
    parent_oid: u32,
    parent_numbers: Vec<i16>,
}

impl Reference {
    fn has_same_child(&self, other: &Self) -> bool {
        (self.child_oid, &self.child_numbers) == (other.child_oid, &other.child_numbers)
    }

    fn has_same_columns(&self, other: &Self) -> bool {
        self.has_same_child(other)
            && (self.parent_oid, &self.parent_numbers) == (other.parent_oid, &other.parent_numbers)
    }
}

/// The tables and foreign keys of one snapshot.
struct Schema {
    tables: Vec<Table>,
    references: Vec<Reference>,
}

impl Schema {
    async fn read_snapshot(snapshots: &dyn Snapshots, lsn: Lsn) -> Result<Self> {
        let session = open_session(snapshots, lsn).await?;
        let (tables, references) = tokio::try_join!(
            session.query_records(LIST_TABLES, &[]),
            session.query_records(LIST_REFERENCES, &[])
        )?;
        Ok(Self { tables, references })
    }
}

/// A recreated foreign key, as it was before the first step.
struct RecreatedKey<'a> {
    key: ForeignKey,
    /// The referenced table and its partitions.
    parents: Vec<&'a Table>,
    /// The foreign keys between its two tables.
    references: Vec<&'a Reference>,
    /// From here on, an equal foreign key has checked the children.
    end_lsn: Lsn,
    /// Why a key may have passed to another row.
    cause: Option<&'static str>,
}

impl RecreatedKey<'_> {
    /// Whether `later` has given a name of `parents`, a share of their keys or the children's columns to another table.
    fn has_stand_in(&self, start: &Schema, later: &Schema) -> bool {
        let is_stand_in = |table: &Table| {
            let mut parents = self.parents.iter();
            parents.any(|it| it.name == table.name && it.oid != table.oid)
                || self.parents.iter().any(|it| it.oid == table.root_oid)
                    && self.parents.iter().all(|it| it.oid != table.oid)
        };
        let is_moved = |new: &Reference| {
            self.references.iter().any(|it| it.has_same_child(new))
                && !start.references.iter().any(|it| it.has_same_columns(new))
        };
        later.tables.iter().any(is_stand_in) || later.references.iter().any(is_moved)
    }

    /// Whether each of `references` has an equal foreign key that has existed from `end` to `head`.
    fn is_enforced_since(&self, end: &Schema, head: &Schema) -> bool {
        let is_kept = |new: &&Reference| head.references.iter().any(|it| it.oid == new.oid);
        !self.references.is_empty()
            && self.references.iter().all(|old| {
                let mut equal = end.references.iter().filter(|it| it.has_same_columns(old));
                equal.any(|it| is_kept(&it))
            })
    }
}

/// Returns the files in which `commit` may have taken a key from a row. A truncation or a rewrite creates a file.
/// `is_searched` tells whether the later writes of a copy are known.
fn list_written_files(
    commit: &Commit,
    is_searched: impl Fn(RelationId) -> bool,
) -> HashSet<RelationId> {
    let changes = commit.changes.iter();
    let writes =
        changes.filter(|it| !matches!(it.operation, Operation::Insert | Operation::CancelInsert));
    let keeps_keys = |file: &RelationId| {
        let statements = list_statements(commit).unwrap_or_default();
        let mut columns = statements.iter().flat_map(|it| &it.columns);
        let mut copies = statements.iter().flat_map(|it| &it.replaced_files);
        copies.any(|it| {
            it.old_file_number == file.file_number
                && it.contents == FileContents::OrderedCopy
                && is_searched(RelationId {
                    file_number: it.new_file_number,
                    ..*file
                })
        }) && !columns.any(|it| {
            matches!(
                it.operation,
                ColumnOperation::Convert {
                    conversion: Conversion::Expression,
                    ..
                }
            )
        })
    };
    let dropped = commit.dropped_relations.iter().copied();
    let replaced = dropped.filter(|file| !commit.created_relations.is_empty() && !keeps_keys(file));
    writes.map(|it| it.relation).chain(replaced).collect()
}

/// Whether `commit` may have created, renamed or attached a table, or added a foreign key.
fn may_name_table(commit: &Commit) -> bool {
    let is_unrelated = |command: &str| {
        command.starts_with("DROP ")
            || ["CREATE INDEX", "TRUNCATE TABLE", "VACUUM"].contains(&command)
    };
    commit.has_catalog_changes
        && list_statements(commit)
            .is_none_or(|statements| statements.iter().any(|it| !is_unrelated(&it.command)))
}

async fn list_recreated_keys<'a>(
    session: &Session,
    start: &'a Schema,
) -> Result<Vec<RecreatedKey<'a>>> {
    #[derive(Deserialize, PartialEq, Eq, Hash)]
    struct KeyName {
        table_oid: u32,
        name: String,
    }
    let old_oids = Vec::from_iter(start.references.iter().map(|it| it.oid));
    let names: Vec<KeyName> = session
        .query_records(LIST_RECREATED_KEYS, &[&old_oids])
        .await?;
    let table_oids = Vec::from_iter(names.iter().map(|it| it.table_oid));
    let (names, mut keys) = (HashSet::<_>::from_iter(names), Vec::new());
    let new_oids = list_new_oids(session).await?;
    let is_among =
        |old_oid: u32, oids: &[u32]| oids.contains(new_oids.get(&old_oid).unwrap_or(&old_oid));
    for key in list_foreign_keys(session, &table_oids).await? {
        let (table_oid, name) = (key.child.table_oids[0], key.name.clone());
        if !names.contains(&KeyName { table_oid, name }) {
            continue;
        }
        let (child_oids, parent_oids) = (&key.child.table_oids, &key.parent.table_oids);
        let tables = start.tables.iter();
        let parents = Vec::from_iter(tables.filter(|it| is_among(it.oid, parent_oids)));
        let references = start.references.iter().filter(|it| {
            is_among(it.child_oid, child_oids) && is_among(it.parent_oid, parent_oids)
        });
        keys.push(RecreatedKey {
            // The table is newer than the first step, so its files are unknown.
            cause: parents.is_empty().then_some(REPLACED_TABLE),
            parents,
            references: references.collect(),
            end_lsn: Lsn::MAX,
            key,
        });
    }
    Ok(keys)
}

/// Sets the `cause` of `keys` from the log between `steps.start`, where the schema is `start`, and the head.
async fn find_causes(
    snapshots: &dyn Snapshots,
    keys: &mut [RecreatedKey<'_>],
    steps: &Range<Cut>,
    start: &Schema,
) -> Result<()> {
    let head = snapshots.resolve_head().await?;
    let (end_schema, head_schema) = tokio::try_join!(
        Schema::read_snapshot(snapshots, steps.end.lsn),
        Schema::read_snapshot(snapshots, head.lsn)
    )?;
    let mut key_indexes = HashMap::<_, Vec<_>>::new();
    for (index, key) in keys.iter_mut().enumerate() {
        if key.is_enforced_since(&end_schema, &head_schema) {
            key.end_lsn = steps.end.lsn;
        }
        let later = end_schema
            .tables
            .iter()
            .filter(|table| key.parents.iter().any(|it| it.oid == table.oid));
        for file in HashSet::<_>::from_iter(
            key.parents
                .iter()
                .copied()
                .chain(later)
                .filter_map(|it| it.file),
        ) {
            key_indexes.entry(file).or_default().push(index);
        }
    }
    let files = key_indexes.keys().copied();
    let mut pages = CommitPages::new(snapshots, steps.start..head, files);
    let mut naming_lsns = BTreeSet::new();
    while keys.iter().any(|it| it.cause.is_none())
        && let Some(commits) = pages.read_page().await?
    {
        for commit in commits {
            let files = list_written_files(&commit, |file| key_indexes.contains_key(&file));
            for index in files.iter().filter_map(|it| key_indexes.get(it)).flatten() {
                if commit.after <= keys[*index].end_lsn {
                    keys[*index].cause = Some(WRITTEN_PARENTS);
                }
            }
            naming_lsns.extend(may_name_table(&commit).then_some(commit.after));
        }
    }
    let mut mark_keys = |lsn: Lsn, schema: Option<&Schema>| {
        let mut has_open_keys = false;
        for key in keys
            .iter_mut()
            .filter(|it| it.cause.is_none() && lsn <= it.end_lsn)
        {
            let has_stand_in = schema.is_none_or(|it| key.has_stand_in(start, it));
            key.cause = has_stand_in.then_some(REPLACED_TABLE);
            has_open_keys |= !has_stand_in;
        }
        has_open_keys
    };
    mark_keys(head.lsn, Some(&head_schema));
    let mut has_open_keys = mark_keys(steps.end.lsn, Some(&end_schema));
    naming_lsns.remove(&steps.end.lsn);
    for (index, lsn) in naming_lsns.into_iter().enumerate() {
        if !has_open_keys {
            break;
        }
        has_open_keys = if index < SNAPSHOT_COUNT_MAX {
            mark_keys(lsn, Some(&Schema::read_snapshot(snapshots, lsn).await?))
        } else {
            mark_keys(lsn, None)
        };
    }
    Ok(())
}

/// Fails if a child of `key` has got its reference after `start`.
async fn refuse_later_children(
    transaction: &mut Transaction<'_>,
    tracing: &Tracing<'_>,
    targets: &[Target<'_>],
    (key, cause): (&ForeignKey, &str),
    start: Cut,
) -> Result<()> {
    let oids = [key.child.table_oids[0], key.parent.table_oids[0]];
    let bypass = plan_row_security_bypass(transaction.session, &oids).await?;
    transaction.add_to_script(bypass.begin);
    let query = format!(
        "SELECT *, {} AS reason, NULL::int8 AS removal_id FROM ({}) children",
        format_parent_reason(key),
        select_children(key, targets)
    );
    transaction.create_table_as(REFERENCES, &query).await?;
    let rows = format!("FROM {REFERENCES} WHERE true");
    remove_committed_children(transaction, tracing, targets, &rows, start).await?;
    remove_older_children(transaction, tracing, REFERENCES, key, start).await?;
    let (name, child, parent) = (&key.name, &key.child.name, &key.parent.name);
    let error = report_conflict(format!(
        "by foreign key {name}, a row of {child} may refer to another row of {parent} than it did: its reference is \
         newer than the start of the commits, and {cause} since. Reverse those references too, or set them to NULL \
         and write them again after the undo"
    ));
    transaction
        .refuse_rows(&format!("TABLE {REFERENCES}"), error)
        .await?;
    transaction
        .run_statement(format!("DROP TABLE {REFERENCES}"))
        .await?;
    transaction.add_to_script(bypass.end);
    Ok(())
}

/// Checks each foreign key that the transaction has recreated. `steps` reaches from the first step to the last.
/// The transaction has rewritten the tables `rewritten_oids`.
pub(crate) async fn check_recreated_keys(
    transaction: &mut Transaction<'_>,
    tracing: &Tracing<'_>,
    targets: &[Target<'_>],
    steps: &Range<Cut>,
    rewritten_oids: &[u32],
) -> Result<()> {
    let (session, snapshots) = (transaction.session, tracing.snapshots);
    let query = format!("SELECT EXISTS ({LIST_RECREATED_KEYS})");
    if !session
        .query_values::<bool>(&query, &[&Vec::<u32>::new()])
        .await?[0]
    {
        return Ok(());
    }
    let start = Schema::read_snapshot(snapshots, steps.start.lsn).await?;
    let mut keys = list_recreated_keys(session, &start).await?;
    find_causes(snapshots, &mut keys, steps, &start).await?;
    for RecreatedKey {
        key,
        cause,
        end_lsn,
        ..
    } in &keys
    {
        if let Some(cause) = cause {
            // This transaction's rewrite has given every child its own `xmin`.
            if *end_lsn == Lsn::MAX
                && key
                    .child
                    .table_oids
                    .iter()
                    .any(|oid| rewritten_oids.contains(oid))
            {
                transaction.is_refused = true;
                return Err(report_conflict(format!(
                    "foreign key {} returns together with a conversion of {}, and {cause} since, so a row may refer to another row than it did",
                    key.name, key.child.name
                )));
            }
            refuse_later_children(transaction, tracing, targets, (key, cause), steps.start).await?;
        }
    }
    Ok(())
}
