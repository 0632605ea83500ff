//! The reversal of DDL.
//!
//! **Invariant:** every catalog row that differs between the snapshots before and after a step is
//! reversed and verified in the undo's transaction, reported as left out, or refused by name.

pub mod adaptations;
mod adoptions;
pub mod attachments;
mod checks;
mod creation;
pub mod entries;
mod inheritance;
pub mod objects;
mod renames;
pub mod replaced_sequences;
mod sequences;

use crate::definitions::adaptations::{ParentChanges, list_name_holders};
use crate::definitions::adoptions::add_adopted_objects;
use crate::definitions::attachments::Parent;
use crate::definitions::creation::{list_dependencies, plan_creation};
use crate::definitions::entries::{list_changed_entries, list_entries, query_addresses};
use crate::definitions::inheritance::add_inheritance_fields;
use crate::definitions::objects::{Names, find_object, list_names, list_objects};
use crate::definitions::renames::{list_renamed_entries, select_temporary_names};
use crate::definitions::replaced_sequences::Replacement;
use crate::ledger::plan_object_entries;
use crate::sessions::{Snapshots, open_session};
use pg_session::Session;
use std::collections::{BTreeMap, HashMap, HashSet};
use types::Lsn;
use undo_plan::Result;
use undo_plan::changes::{Identity, TableHistory};
use undo_plan::definitions::changes::keep_replaced_schemas;
use undo_plan::definitions::changes::{
    Change, describe_changes, extract_changes, list_changes, list_irreversible, refuse_changes,
};
use undo_plan::definitions::creation::{Creation, Statement, StatementKind};
use undo_plan::definitions::deferred::DeferredChanges;
use undo_plan::definitions::entries::{Address, Entry};
use undo_plan::ledger::LEDGER;
use undo_plan::refusals::refuse_reversal;
use undo_plan::sql::{format_literal, join_list};

/// The tables that belong to the extensions among the addresses $1 to $3.
const LIST_EXTENSION_TABLES: &str = "
SELECT classid::int8 AS class, objid::int8 AS oid, 0 AS sub FROM pg_depend JOIN pg_class c ON (c.tableoid, c.oid) = (classid, objid)
WHERE deptype = 'e' AND (refclassid, refobjid, refobjsubid) IN (SELECT * FROM unnest($1::oid[], $2::oid[], $3::int[])) AND relkind = 'r'";

/// The invalid indexes among the addresses $1 to $3 that belong to no constraint. No statement creates one, but one drops it.
const LIST_INVALID_INDEXES: &str = "
SELECT class::int8, e.oid::int8, sub FROM unnest($1::oid[], $2::oid[], $3::int[]) e (class, oid, sub) JOIN pg_index ON indexrelid = e.oid
WHERE NOT indisvalid AND NOT EXISTS (SELECT FROM pg_constraint WHERE (conrelid, conindid) = (indrelid, indexrelid))";

/// The columns that store values of the row types of the tables $1, also inside another type.
const LIST_ROW_TYPE_COLUMNS: &str = "
WITH RECURSIVE types (oid) AS (
  SELECT reltype FROM pg_class WHERE oid = ANY ($1)
  UNION SELECT CASE classid WHEN refclassid THEN objid ELSE (SELECT reltype FROM pg_class c WHERE (c.tableoid, c.oid) = (classid, objid)) END
  FROM types JOIN pg_depend ON (refclassid, refobjid) = ('pg_type'::regclass, types.oid))
SELECT pg_describe_object(c.tableoid, c.oid, attnum) FROM types JOIN pg_attribute ON atttypid = types.oid JOIN pg_class c ON c.oid = attrelid
WHERE relkind IN ('r', 'm') AND NOT attisdropped";

/// The statements that surround the reversal of one step's rows.
#[derive(Default)]
pub struct SchemaReversal {
    /// Created empty before the rows. The row engine fills them.
    pub recreated_tables: Vec<RecreatedTable>,
    /// Added without a default before the rows. The row engine fills them.
    pub recreated_columns: Vec<RecreatedColumn>,
    /// The old addresses of the recreated objects.
    recreated_objects: Vec<Address>,
    /// The statement that writes their new OIDs to the ledger.
    pub oid_entries: Option<String>,
    /// The statement that writes the new numbers of `recreated_columns` to the ledger.
    pub column_entries: Option<String>,
    /// The OIDs of the tables that the step created, which are dropped before the rows, and of those that
    /// a recreated extension fills.
    pub dropped_tables: HashSet<u32>,
    pub descriptions: Vec<String>,
    /// The step's changes outside the selected tables, and its maintenance commands.
    pub left_out: Vec<String>,
    /// Identify `changes` among those of all steps.
    pub change_keys: Vec<String>,
    pub step_index: u64,
    pub changes: Vec<Change>,
    /// Recreates what the step dropped.
    pub creation: Creation,
    /// Would create what the step created, which is dropped in the opposite order.
    pub removal: Creation,
    /// The foreign keys that the step's new partitions have from their parents. `DETACH PARTITION` keeps them, so they
    /// are dropped after it. `creation` has those that a table had of its own before `ATTACH PARTITION` adopted them.
    pub inherited_keys: Vec<Address>,
    /// The partitions' columns that were `NOT NULL` before the step made their parents' so. Before PostgreSQL 18,
    /// a parent's `DROP NOT NULL` also applies to them.
    pub required_columns: Vec<Address>,
    /// Of the data in the tables and columns that the step created.
    pub digests: HashMap<Address, String>,
    /// The same after the later steps, if only those have changed the data.
    pub later_digests: HashMap<Address, String>,
    /// The names that `creation` uses, and the earlier names of what the step renamed.
    pub names: Names,
    /// The tables that get a child back.
    pub parents: Vec<Parent>,
    pub replaced_sequences: Vec<Replacement>,
}

pub struct RecreatedTable {
    /// Its OID before the step.
    pub oid: u32,
    /// With its schema, and quoted for SQL.
    pub name: String,
}

pub struct RecreatedColumn {
    pub table_oid: u32,
    /// Its `attnum` before the step.
    pub number: i16,
    /// Not quoted.
    pub name: String,
    pub is_required: bool,
}

/// Plans the reversal of the catalog changes between two snapshots: those of `table_oids` or all, except those of `excluded_oids`.
/// Both sessions must have the search path `pg_catalog`. Returns the reversal of the changes that have
/// `reversed_keys`, which an earlier undo has run, and that of the others.
pub(crate) async fn plan_reversal(
    [before, after]: [&Session; 2],
    (table_oids, excluded_oids): (Option<&HashSet<u32>>, &HashSet<u32>),
    (commits, step_index): (&[types::changes::Commit], u64),
    reversed_keys: &HashSet<String>,
    deferred: &mut DeferredChanges,
) -> Result<(Option<SchemaReversal>, SchemaReversal)> {
    let (mut old, mut new) = list_changed_entries(before, after, commits).await?;
    add_inheritance_fields([before, after], [&mut old, &mut new]).await?;
    deferred.move_drops(&mut new);
    let mut left_out = list_changes(old, new);
    let mut changes = match table_oids {
        Some(oids) => {
            let is_selected =
                |entry: &Entry| entry.table_oid.is_some_and(|oid| oids.contains(&oid));
            select_changes(before, &mut left_out, is_selected).await?
        }
        None => std::mem::take(&mut left_out),
    };
    keep_replaced_schemas(&mut changes, &mut left_out);
    let is_excluded = |change: &Change| {
        let entry = change.get_entry();
        let oid = entry.table_oid.or(entry.id.address.get_relation_oid());
        oid.is_some_and(|oid| excluded_oids.contains(&oid))
    };
    left_out
        .extend(changes.extract_if(.., |change| change.is_maintenance() || is_excluded(change)));
    add_adopted_objects([before, after], &mut changes, &left_out).await?;
    deferred.merge_into_creations(&mut changes);
    if step_index > 0 {
        deferred.defer_changes(&mut changes);
    }
    let format_key = |change: &Change| {
        let Address { class, oid, sub } = change.get_address();
        format!("{step_index}.{class}.{oid}.{sub}")
    };
    let reversed =
        Vec::from_iter(changes.extract_if(.., |it| reversed_keys.contains(&format_key(it))));
    let mut earlier = None;
    if !reversed.is_empty() {
        earlier = Some(plan_step_changes(before, after, reversed).await?);
    }
    let mut reversal = plan_step_changes(before, after, changes).await?;
    reversal.step_index = step_index;
    reversal.change_keys = reversal.changes.iter().map(format_key).collect();
    reversal.read_replaced_sequences(before, after).await?;
    reversal.left_out = describe_changes(&left_out, false);
    Ok((earlier, reversal))
}

/// Removes and returns the `changes` that `is_selected` accepts, with those that they need.
async fn select_changes(
    before: &Session,
    changes: &mut Vec<Change>,
    is_selected: impl Fn(&Entry) -> bool,
) -> Result<Vec<Change>> {
    let addresses = Vec::from_iter(changes.iter().map(Change::get_address));
    let dependencies = list_dependencies(before, &addresses).await?;
    Ok(extract_changes(changes, &dependencies, is_selected))
}

async fn plan_step_changes(
    before: &Session,
    after: &Session,
    changes: Vec<Change>,
) -> Result<SchemaReversal> {
    let mut reversal = plan_changes(before, after, changes).await?;
    let mut named = std::mem::take(&mut reversal.creation.referenced);
    named.extend(reversal.list_renamed());
    reversal.oid_entries = plan_object_entries(before, &reversal.recreated_objects).await?;
    reversal.inherited_keys = reversal.list_inherited_keys(after).await?;
    reversal.required_columns = reversal.list_required_columns(before).await?;
    reversal.column_entries = plan_column_entries(&reversal.recreated_columns);
    let table_oids = Vec::from_iter(reversal.recreated_columns.iter().map(|it| it.table_oid));
    if let Some(column) = before
        .query_values::<String>(LIST_ROW_TYPE_COLUMNS, &[&table_oids])
        .await?
        .pop()
    {
        return Err(refuse_reversal(format!(
            "the drop of a column that is also a field of the values in {column}"
        )));
    }
    let tables: Vec<Address> = query_addresses(
        before,
        LIST_EXTENSION_TABLES,
        &reversal.recreated_objects,
        &[],
    )
    .await?;
    reversal
        .dropped_tables
        .extend(tables.iter().map(|it| it.oid));
    reversal.names = list_names(before, &named).await?;
    Ok(reversal)
}

/// Plans the creation in `new` of tables and columns of `old`, with the related objects that `new` lacks.
/// A column is a table's OID and an `attnum`.
/// Two branches can give one OID to different objects, so only those of `ancestor` are matched by OID.
pub async fn plan_restoration(
    old: &Session,
    new: &Session,
    ancestor: impl Future<Output = Result<Option<&Session>>>,
    table_oids: &HashSet<u32>,
    columns: &[(u32, i16)],
    parent_changes: ParentChanges,
) -> Result<Vec<SchemaReversal>> {
    let (old_entries, mut new_entries) = tokio::try_join!(
        list_entries(old, "true", &[]),
        list_entries(new, "true", &[])
    )?;
    let holders = list_name_holders([old, new], table_oids, columns).await?;
    new_entries.retain(|_, entry| !holders.iter().any(|holder| holder.has_entry(entry)));
    let renamed = list_renamed_entries(&old_entries, &new_entries, ancestor, table_oids).await?;
    let get_name = |entry: &Entry| (entry.id.catalog.clone(), entry.description.clone());
    let present: HashSet<_> = new_entries.values().map(get_name).collect();
    let missing = old_entries
        .into_values()
        .filter(|entry| !present.contains(&get_name(entry)) && !renamed.contains(&entry.id));
    let mut missing = Vec::from_iter(missing.map(|mut entry| {
        // Unlike a snapshot, `old` has the values of an unlogged table's column.
        entry.fields.remove("table_persistence");
        Change::Drop(entry)
    }));
    let is_selected = |entry: &Entry| {
        let Address { oid, sub, .. } = entry.id.address;
        entry.table_oid.is_some_and(|oid| table_oids.contains(&oid))
            || columns.contains(&(oid, sub as i16))
    };
    let changes = select_changes(old, &mut missing, is_selected).await?;
    let mut reversal = plan_changes(old, new, changes).await?;
    // They call a function that only the set-up of an undo creates.
    reversal
        .creation
        .statements
        .retain(|it| it.kind != StatementKind::Inheritance);
    reversal.adapt_children(old, parent_changes).await?;
    let names = list_names(old, &reversal.creation.referenced).await?;
    reversal.names = select_temporary_names(names, &renamed, &new_entries);
    let mut following = SchemaReversal::default();
    reversal
        .rename_indexes([old, new], &holders, &mut following)
        .await?;
    // The objects have their current names again for a following reversal, and so for the rows.
    let following = (!reversal.names.is_empty()).then_some(following);
    Ok([reversal].into_iter().chain(following).collect())
}

async fn plan_changes(
    before: &Session,
    after: &Session,
    changes: Vec<Change>,
) -> Result<SchemaReversal> {
    let (mut dropped, mut created) = (Vec::new(), Vec::new());
    for change in &changes {
        let (address, catalog) = (change.get_address(), change.get_entry().id.catalog.clone());
        match change {
            _ if catalog == "pg_description" => dropped.push((address, catalog)),
            Change::Drop(_) => dropped.push((address, catalog)),
            Change::Create(_) => created.push((address, catalog)),
            Change::Alter { .. } => {
                let groups = change.list_restored_fields().into_iter();
                dropped.extend(groups.map(|fields| (address, fields[0].to_owned())));
            }
        }
    }
    let created_addresses: HashSet<_> = created
        .iter()
        .filter(|(_, catalog)| matches!(catalog.as_str(), "pg_class" | "pg_attribute"))
        .map(|(address, _)| *address)
        .collect();
    let created_indexes = created.iter().filter(|(_, catalog)| catalog == "pg_index");
    let created_indexes = Vec::from_iter(created_indexes.map(|(address, _)| *address));
    let (creation, mut removal) = tokio::try_join!(
        plan_creation(before, dropped),
        plan_creation(after, created)
    )?;
    for address in query_addresses(after, LIST_INVALID_INDEXES, &created_indexes, &[]).await? {
        let statement = Statement::new(address, StatementKind::Definition, String::new());
        removal.statements.push(statement);
    }
    let irreversible = list_irreversible(&changes, [&creation, &removal]);
    if !irreversible.is_empty() {
        return Err(refuse_changes(irreversible));
    }
    let mut reversal = SchemaReversal {
        descriptions: describe_changes(&changes, true),
        changes,
        creation,
        removal,
        ..SchemaReversal::default()
    };
    let is_outermost = |address: &&Address| {
        address.sub == 0 || !created_addresses.contains(&address.get_whole_object())
    };
    let mut outermost: Vec<_> = created_addresses
        .iter()
        .filter(is_outermost)
        .copied()
        .collect();
    let removed = Vec::from_iter(reversal.removal.statements.iter().map(|it| it.address));
    outermost
        .extend(query_addresses::<Address>(after, LIST_EXTENSION_TABLES, &removed, &[]).await?);
    for object in list_objects(after, &outermost).await? {
        if let Some(digest) = object.compute_digest(after).await? {
            let Address { oid, sub, .. } = object.address;
            reversal.digests.insert(object.address, digest);
            reversal.dropped_tables.extend((sub == 0).then_some(oid));
        }
    }
    reversal.add_recreated_objects(before).await?;
    Ok(reversal)
}

impl SchemaReversal {
    pub fn recreates_objects(&self) -> bool {
        self.oid_entries.is_some()
    }

    pub fn recreates_foreign_keys(&self) -> bool {
        self.changes.iter().any(|change| {
            matches!(change, Change::Drop(entry) if entry.fields.get("contype").is_some_and(|it| it == "f"))
        })
    }

    /// Iterates over the table's OID and the name of each stored generated column that it recreates.
    pub fn iter_generated_columns(&self) -> impl Iterator<Item = (u32, &str)> {
        self.changes.iter().filter_map(|change| match change {
            Change::Drop(Entry { id, fields, .. }) if fields.get("attgenerated")? == "s" => {
                Some((id.address.oid, fields.get("attname")?.as_str()?))
            }
            _ => None,
        })
    }

    /// Iterates over the table OID and `attnum` of each column that gets its earlier type.
    pub fn iter_converted_columns(&self) -> impl Iterator<Item = (u32, i16)> {
        let conversions = self.changes.iter().filter(|it| it.is_conversion());
        conversions
            .map(Change::get_address)
            .map(|it| (it.oid, it.sub as i16))
    }

    /// `histories` are those of the later steps.
    pub async fn read_later_digests(
        &mut self,
        snapshots: &dyn Snapshots,
        histories: &BTreeMap<Identity<u32>, TableHistory>,
    ) -> Result<()> {
        for (address, digest) in &self.digests {
            let Some(history) = histories.get(&Identity::Number(address.oid)) else {
                continue;
            };
            let mut digest = Some(digest.clone());
            for step in history.steps.iter().rev() {
                if digest.is_none()
                    || read_digest(snapshots, step.cuts.start.lsn, *address).await? != digest
                {
                    digest = None;
                    break;
                }
                digest = read_digest(snapshots, step.cuts.end.lsn, *address).await?;
            }
            self.later_digests.extend(digest.map(|it| (*address, it)));
        }
        Ok(())
    }

    pub fn list_dropped_oids(&self) -> Vec<u32> {
        let drops = self
            .changes
            .iter()
            .filter(|it| matches!(it, Change::Drop(_)));
        drops.map(|change| change.get_address().oid).collect()
    }

    fn list_renamed(&self) -> Vec<Address> {
        let renames = self.changes.iter().filter(|change| change.is_rename());
        renames.map(Change::get_address).collect()
    }

    async fn add_recreated_objects(&mut self, before: &Session) -> Result<()> {
        let (mut relation_oid, mut objects) = (None, Vec::new());
        // A relation's entry directly precedes those of its columns.
        for change in &self.changes {
            objects.extend(change.adds_labels().then(|| change.get_address()));
            let Change::Drop(Entry { id, fields, .. }) = change else {
                continue;
            };
            let Address { oid, sub, .. } = id.address;
            if matches!(
                &*id.catalog,
                "pg_class" | "pg_type" | "pg_proc" | "pg_namespace" | "pg_extension"
            ) {
                objects.push(id.address);
            }
            if id.catalog == "pg_class" {
                relation_oid = Some(oid);
                if fields["relkind"] == "r" {
                    let name = before
                        .query_values("SELECT $1::oid::regclass::text", &[&oid])
                        .await?
                        .remove(0);
                    self.recreated_tables.push(RecreatedTable { oid, name });
                }
            } else if id.catalog == "pg_attribute"
                && relation_oid != Some(oid)
                && fields["attgenerated"] == ""
            {
                let query =
                    "SELECT attnotnull FROM pg_attribute WHERE attrelid = $1 AND attnum = $2";
                self.recreated_columns.push(RecreatedColumn {
                    is_required: before.query_values(query, &[&oid, &(sub as i16)]).await?[0],
                    table_oid: oid,
                    number: sub as i16,
                    name: fields["attname"].as_str().unwrap_or_default().to_owned(),
                });
            }
        }
        self.recreated_objects = objects;
        Ok(())
    }
}

async fn read_digest(
    snapshots: &dyn Snapshots,
    lsn: Lsn,
    address: Address,
) -> Result<Option<String>> {
    let session = open_session(snapshots, lsn).await?;
    match find_object(&session, address).await? {
        Some(object) => object.compute_digest(&session).await,
        None => Ok(None),
    }
}

/// Returns the statement that records the new numbers of `columns`, which must have their old names.
fn plan_column_entries(columns: &[RecreatedColumn]) -> Option<String> {
    let rows = join_list(columns.iter().map(|column| {
        let name = format_literal(&column.name);
        format!("({}::oid, {}, {name})", column.table_oid, column.number)
    }));
    (!rows.is_empty()).then(|| format!(
        "INSERT INTO {LEDGER} (entry_type, table_oid, old_column_number, new_column_number) SELECT 'recreated column', attrelid, old_number, attnum
FROM (VALUES {rows}) columns (attrelid, old_number, attname) JOIN pg_attribute USING (attrelid, attname)"
    ))
}
