//! Keeps a restored child from referring to a row that has taken its parent's key.
//!
//! The row that has the key is the parent if the log links it with the row that had the key before the
//! step. It also is if all their values are equal, so a user can insert a missing parent again.
//! Under a temporal foreign key, the periods of one key are one parent, which lasts while any of them does.

use crate::older_versions::{list_older_xids, read_xid_bound};
use crate::tracing::Tracing;
use crate::transaction::Transaction;
use pg_session::Session;
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use types::RelationId;
use undo_facts::catalog::{list_columns, load_column_types};
use undo_facts::ledger::list_reversed_tables;
use undo_facts::lineage::CommitPages;
use undo_facts::rewrites::find_relation;
use undo_facts::sessions::open_session;
use undo_plan::Result;
use undo_plan::catalog::{Column, ForeignKey};
use undo_plan::changes::STEP_SHIFT;
use undo_plan::positions::Cut;
use undo_plan::refusals::report_conflict;
use undo_plan::rewrites::format_digest;
use undo_plan::sql::{continue_list, format_literal, join_conditions, join_list};
use undo_plan::statements::constraints::CONFLICTS;
use undo_plan::statements::foreign_keys::{LOCKED_PARENTS, ORPHAN_REASON, select_current_parents};
use undo_plan::target::{Target, list_step_cuts};
use undo_plan::transaction_ids::XIDS_PER_EPOCH;

/// `(id, step_index, versions, key, child_ids)`: the rows that restored children refer to.
const PARENTS: &str = "pg_temp.undo_parents";
/// The digests of those rows at the time at which a script is printed.
const DIGESTS: &str = "pg_temp.undo_parent_digests";
const ORPHANS: &str = "pg_temp.undo_orphans";
const KEYS_PER_QUERY: usize = 10_000;
/// Up to this many children are looked up by ID, which the compute cannot prefetch. More need the join of all.
const LISTED_CHILD_COUNT_MAX: usize = 500;

/// The table with the OID $1, or else the one with the qualified name $2.
const FIND_TABLE: &str = "
SELECT oid::int8, concat(CASE relkind WHEN 'r' THEN 'ONLY ' END, oid::regclass) AS source FROM pg_class
WHERE oid IN ($1, to_regclass($2)) AND relkind IN ('r', 'p') ORDER BY oid = $1";

/// What the columns $2 of the table $1 refer to.
const LIST_REFERENCED_KEYS: &str = "
SELECT confrelid::int8 AS table_oid, confkey AS column_numbers FROM pg_constraint
WHERE contype = 'f' AND conparentid = 0 AND conrelid = $1 AND conkey = $2";

#[derive(Deserialize, PartialEq)]
struct ReferencedKey {
    table_oid: u32,
    column_numbers: Vec<i16>,
}

async fn list_referenced_keys(session: &Session, key: &ForeignKey) -> Result<Vec<ReferencedKey>> {
    let (oid, numbers) = (&key.child.table_oids[0], &key.child.column_numbers);
    session
        .query_records(LIST_REFERENCED_KEYS, &[oid, numbers])
        .await
}

#[derive(Deserialize)]
struct TableSource {
    oid: u32,
    /// What follows `FROM`.
    source: String,
}

#[derive(Deserialize)]
struct Parent {
    id: i64,
    key: Vec<String>,
    table_oid: u32,
    versions: Vec<u32>,
    child_ids: Vec<u64>,
}

/// The row that has the key of the parent `id` in one snapshot.
#[derive(Deserialize)]
struct ParentVersion {
    id: i64,
    table_oid: u32,
    file: RelationId,
    tid: String,
    digest: String,
}

/// The referenced table in one snapshot.
struct ParentTable<'a> {
    session: Session,
    cut: Cut,
    key: &'a ForeignKey,
    table: TableSource,
    columns: Vec<Column>,
    key_columns: Vec<Column>,
}

/// Returns the referenced columns without a period. Each is found by its `attnum` in `numbers`,
/// or else by its name if `matches_names`.
fn find_key_columns(
    key: &ForeignKey,
    columns: &[Column],
    numbers: &[i16],
    matches_names: bool,
) -> Option<Vec<Column>> {
    let parts = key.parent.columns.iter().enumerate();
    let find_column = |(index, name): (usize, &String)| {
        let by_number = columns
            .iter()
            .find(|it| numbers.get(index) == Some(&it.number));
        let by_name = columns
            .iter()
            .find(|it| matches_names && it.quoted_name == *name);
        by_number.or(by_name).cloned()
    };
    let part_count = key.parts.len() - usize::from(key.has_period);
    parts.take(part_count).map(find_column).collect()
}

/// Returns an array of the texts of `columns` in the row `t`.
async fn format_key_texts(session: &Session, columns: &[Column]) -> Result<String> {
    let types = load_column_types(session, columns).await?;
    let mut values = Vec::new();
    for column in columns {
        let value = types.format_column(column)?;
        values.push(format!("pg_catalog.concat({value}) COLLATE \"C\""));
    }
    Ok(format!("ARRAY[{}]", join_list(values)))
}

impl<'a> ParentTable<'a> {
    /// With `accepts_predecessor`, a table or column that does not exist at `cut` is represented by the one
    /// with its name, and a foreign key by the one that it has replaced. That only selects the rows to compare,
    /// and identifies none. `current_keys` are the result of `list_referenced_keys` in the undo's transaction.
    async fn open_snapshot(
        tracing: &Tracing<'_>,
        cut: Cut,
        key: &'a ForeignKey,
        current_keys: &[ReferencedKey],
        accepts_predecessor: bool,
    ) -> Result<Option<Self>> {
        let session = open_session(tracing.snapshots, cut.lsn).await?;
        let mut referenced = ReferencedKey {
            table_oid: key.parent.table_oids[0],
            column_numbers: key.parent.column_numbers.clone(),
        };
        let earlier_keys = list_referenced_keys(&session, key).await?;
        if accepts_predecessor && !earlier_keys.contains(&referenced) {
            let replaced = earlier_keys
                .into_iter()
                .find(|it| !current_keys.contains(it));
            referenced = replaced.unwrap_or(referenced);
        }
        Self::find_table(session, cut, key, referenced, accepts_predecessor).await
    }

    async fn find_table(
        session: Session,
        cut: Cut,
        key: &'a ForeignKey,
        mut referenced: ReferencedKey,
        accepts_predecessor: bool,
    ) -> Result<Option<Self>> {
        let (oid, name) = (
            referenced.table_oid,
            accepts_predecessor.then_some(&key.parent.name),
        );
        let mut tables: Vec<TableSource> =
            session.query_records(FIND_TABLE, &[&oid, &name]).await?;
        let Some(table) = tables.pop() else {
            return Ok(None);
        };
        let columns = list_columns(&session, table.oid).await?;
        referenced.column_numbers.retain(|_| table.oid == oid);
        let key_columns = find_key_columns(
            key,
            &columns,
            &referenced.column_numbers,
            accepts_predecessor,
        );
        Ok(key_columns.map(|key_columns| Self {
            session,
            cut,
            key,
            table,
            columns,
            key_columns,
        }))
    }

    /// Returns the versions by the ID of their parent and the OID of their partition. A digest covers the columns `names`.
    async fn read_versions(
        &self,
        parents: &[Parent],
        names: &[String],
    ) -> Result<HashMap<i64, HashMap<u32, Vec<ParentVersion>>>> {
        let parts = || self.key_columns.iter().zip(&self.key.parts).enumerate();
        let has_key = join_conditions(parts().map(|(number, (column, part))| {
            let (left, right) = (
                format!("t.{}::{}", column.quoted_name, column.base_type),
                format!("keys.key_{number}"),
            );
            if column.base_type == "text" {
                return format!("({left} OPERATOR(pg_catalog.=) {right})");
            }
            part.parent_operator.format_uncast_call(&left, &right)
        }));
        let key_names = continue_list(parts().map(|(number, _)| format!("key_{number}")));
        let digest = format_digest(&Vec::from_iter(
            names.iter().map(|name| format!("t.{name}")),
        ));
        let mut versions = HashMap::<_, HashMap<_, Vec<_>>>::new();
        for chunk in parents.chunks(KEYS_PER_QUERY) {
            let rows = join_list(chunk.iter().map(|parent| {
                let parts = parent.key.iter().zip(&self.key_columns);
                let values =
                    parts.map(|(value, it)| format!("{}::{}", format_literal(value), it.base_type));
                format!("({}{})", parent.id, continue_list(values))
            }));
            let query = format!(
                "SELECT keys.id, t.tableoid::int8 AS table_oid, t.ctid AS tid, {digest} AS digest, ARRAY[
  (SELECT oid FROM pg_database WHERE datname = current_database()), pg_relation_filenode(t.tableoid)]::int8[] AS file
FROM (VALUES {rows}) keys (id{key_names}) JOIN {} t ON {has_key}",
                self.table.source
            );
            for version in self
                .session
                .query_records::<ParentVersion>(&query, &[])
                .await?
            {
                let partitions = versions.entry(version.id).or_default();
                partitions
                    .entry(version.table_oid)
                    .or_default()
                    .push(version);
            }
        }
        Ok(versions)
    }

    /// Returns the names, here and in `later`, of the columns that both have. If `later` has lost one, two rows
    /// may have differed only in that, so no comparison is possible.
    fn list_common_columns(&self, later: &Self) -> Option<[Vec<String>; 2]> {
        let [old, new] = [self, later].map(|table| {
            let columns = table.columns.iter();
            Vec::from_iter(columns.filter(|it| it.generation_expression.is_none()))
        });
        let is_same_table = self.table.oid == later.table.oid;
        let pairs = old.iter().filter_map(|column| {
            let by_number = new
                .iter()
                .find(|it| is_same_table && it.number == column.number);
            let successor = by_number.or_else(|| new.iter().find(|it| it.name == column.name))?;
            Some((column.quoted_name.clone(), successor.quoted_name.clone()))
        });
        let (old_names, new_names): (Vec<_>, Vec<_>) = pairs.unzip();
        (old_names.len() == old.len()).then_some([old_names, new_names])
    }
}

/// The check of one foreign key.
struct ParentCheck<'a, 'b> {
    transaction: &'a mut Transaction<'b>,
    tracing: &'a Tracing<'a>,
    key: &'a ForeignKey,
    targets: &'a [Target<'a>],
}

impl ParentCheck<'_, '_> {
    /// Returns, by the ID of each of `parents` whose key `earlier` has, whether `later` has it in the same row.
    async fn compare_parents(
        &mut self,
        [earlier, later]: [Option<&ParentTable<'_>>; 2],
        parents: &[Parent],
    ) -> Result<HashMap<i64, bool>> {
        let Some((earlier, later)) = earlier.zip(later) else {
            return Ok(HashMap::new());
        };
        // A cascade is only reversed with its delete, which a row with equal values does not replace.
        let is_cascade = self.targets.iter().any(|it| {
            it.get_cascade_conflict_ids().is_some()
                && self.key.child.table_oids.contains(&it.table.oid)
        });
        let names = earlier.list_common_columns(later).filter(|_| !is_cascade);
        let accepts_equal_values = names.is_some();
        let [old_names, new_names] = names.unwrap_or_default();
        let (old_versions, mut new_versions) = tokio::try_join!(
            earlier.read_versions(parents, &old_names),
            later.read_versions(parents, &new_names)
        )?;
        let (mut is_same, mut candidates) = (HashMap::new(), HashMap::<_, Vec<_>>::new());
        for (id, old) in old_versions {
            let new = new_versions.remove(&id).unwrap_or_default();
            let digests: HashSet<_> = old.values().flatten().map(|it| &it.digest).collect();
            let is_equal = accepts_equal_values
                && new
                    .values()
                    .flatten()
                    .any(|it| digests.contains(&it.digest));
            is_same.insert(id, is_equal);
            for (oid, old) in old.iter().filter(|_| !is_equal) {
                let Some(new) = new.get(oid) else { continue };
                let tids = [old, new]
                    .map(|versions| Vec::from_iter(versions.iter().map(|it| it.tid.clone())));
                candidates
                    .entry((*oid, [old[0].file, new[0].file]))
                    .or_default()
                    .push((id, tids));
            }
        }
        for ((oid, files), rows) in candidates {
            let cuts = earlier.cut..later.cut;
            let linked = self
                .tracing
                .list_linked_rows(self.transaction, oid, cuts, files, &rows);
            is_same.extend(linked.await?.into_iter().map(|(id, _)| (id, true)));
        }
        Ok(is_same)
    }

    /// Returns the IDs of those `parents` that are not the row which had their key before `step`.
    async fn list_later_parents(
        &mut self,
        step: &Range<Cut>,
        head: Cut,
        mut parents: Vec<Parent>,
    ) -> Result<Vec<i64>> {
        let (session, tracing, key) = (self.transaction.session, self.tracing, self.key);
        let keys = list_referenced_keys(session, key).await?;
        let (before, head) = tokio::try_join!(
            ParentTable::open_snapshot(tracing, step.start, key, &keys, true),
            ParentTable::open_snapshot(tracing, head, key, &keys, false)
        )?;
        let since_start = self
            .compare_parents([before.as_ref(), head.as_ref()], &parents)
            .await?;
        parents.retain(|it| since_start.get(&it.id) != Some(&true));
        let mut later_ids = self
            .extract_newer_children(step, head.as_ref(), &keys, &mut parents)
            .await?;
        if parents.is_empty() {
            return Ok(later_ids);
        }
        // The row that had the key after the step continues the parent if the step inserted it with equal
        // values, or if an undo has given it the parent's values, which it does by an update.
        let after = ParentTable::open_snapshot(tracing, step.end, key, &keys, true).await?;
        let since_end = self
            .compare_parents([after.as_ref(), head.as_ref()], &parents)
            .await?;
        let within_step = self
            .compare_parents([before.as_ref(), after.as_ref()], &parents)
            .await?;
        let reversed_oids = list_reversed_tables(session, step.start.lsn..step.end.lsn).await?;
        parents.retain(|Parent { id, table_oid, .. }| match since_end.get(id) {
            Some(true) => within_step.get(id) == Some(&false) && !reversed_oids.contains(table_oid),
            Some(false) => true,
            None => since_start.contains_key(id),
        });
        later_ids.extend(parents.iter().map(|it| it.id));
        Ok(later_ids)
    }

    /// Returns the earliest cut at which a child of `parent` had its reference, unless one is older than its step.
    fn find_reference_cut(&self, parent: &Parent) -> Option<Cut> {
        let find_cut = |id: &u64| {
            let mut steps = self.targets.iter().flat_map(Target::iter_interleaved_steps);
            let lifetime = steps.find_map(|(_, it)| it.lifetimes.get(id))?;
            lifetime.start.map(|_| lifetime.first_write)
        };
        let cuts: Option<Vec<Cut>> = parent.child_ids.iter().map(find_cut).collect();
        cuts?.into_iter().min_by_key(|cut| cut.lsn)
    }

    /// Removes those `parents` whose children all are newer than the start of `step`. Returns the IDs of the ones that
    /// are not the row which had their key when the first child lost its old version.
    async fn extract_newer_children(
        &mut self,
        step: &Range<Cut>,
        head: Option<&ParentTable<'_>>,
        keys: &[ReferencedKey],
        parents: &mut Vec<Parent>,
    ) -> Result<Vec<i64>> {
        let mut newer = Vec::new();
        for parent in std::mem::take(parents) {
            match self.find_reference_cut(&parent) {
                Some(cut) => newer.push((cut, parent)),
                None => parents.push(parent),
            }
        }
        if newer.is_empty() {
            return Ok(Vec::new());
        }
        let (session, snapshots) = (self.transaction.session, self.tracing.snapshots);
        let mut files = Vec::new();
        for oid in BTreeSet::from_iter(newer.iter().map(|(_, it)| it.table_oid)) {
            files.extend(find_relation(session, oid).await?.map(|it| it.file));
        }
        let xids = HashSet::<_>::from_iter(newer.iter().flat_map(|(_, it)| &it.versions).copied());
        let (mut pages, mut commit_lsns) = (
            CommitPages::new(snapshots, step.clone(), files),
            HashMap::new(),
        );
        let bound = read_xid_bound(session).await?;
        while let Some(commits) = pages.read_page().await? {
            for commit in commits
                .into_iter()
                .filter(|it| it.full_xid + XIDS_PER_EPOCH >= bound)
            {
                let own_xids = commit
                    .subtransactions
                    .into_iter()
                    .chain([commit.full_xid as u32]);
                commit_lsns.extend(
                    own_xids
                        .filter(|it| xids.contains(it))
                        .map(|xid| (xid, commit.after)),
                );
            }
        }
        // A version that is older than the child's change needs no snapshot.
        let mut groups = BTreeMap::<_, (Cut, Vec<_>)>::new();
        for (cut, parent) in newer {
            let is_older = |xid| commit_lsns.get(xid).is_some_and(|lsn| *lsn <= cut.lsn);
            if !parent.versions.iter().all(is_older) {
                groups
                    .entry(cut.lsn)
                    .or_insert((cut, Vec::new()))
                    .1
                    .push(parent);
            }
        }
        let mut later_ids = Vec::new();
        for (cut, group) in groups.into_values() {
            let earlier =
                ParentTable::open_snapshot(self.tracing, cut, self.key, keys, true).await?;
            let is_same = self
                .compare_parents([earlier.as_ref(), head], &group)
                .await?;
            later_ids.extend(
                group
                    .iter()
                    .map(|it| it.id)
                    .filter(|id| is_same.get(id) != Some(&true)),
            );
        }
        Ok(later_ids)
    }

    /// Returns a condition on `id` that leaves out the children whose locked parent is older than their step.
    async fn select_unproven_children(&self, key_index: usize) -> Result<String> {
        let (session, mut ids) = (self.transaction.session, Vec::<i64>::new());
        for (step_index, step) in list_step_cuts(self.targets) {
            let rows = format!(
                "FROM {LOCKED_PARENTS} WHERE key_index = {key_index} AND id >> {STEP_SHIFT} = {step_index}"
            );
            let Some(earlier_xids) =
                list_older_xids(session, self.tracing.snapshots, &rows, step.start.lsn).await?
            else {
                continue;
            };
            let query = format!(
                "SELECT id {rows} AND version NOT IN (SELECT unnest($1::int8[])) LIMIT {LISTED_CHILD_COUNT_MAX}"
            );
            ids.extend(
                session
                    .query_values::<i64>(&query, &[&earlier_xids])
                    .await?,
            );
            if ids.len() >= LISTED_CHILD_COUNT_MAX {
                return Ok("true".to_owned());
            }
        }
        Ok(format!("id = ANY ('{{{}}}')", join_list(ids)))
    }

    /// Returns a query for the IDs of the children that would refer to another row, or `None` if no child is
    /// restored. A script gets them as constants, and adds those whose parent has changed after it was printed.
    /// `key_index` is that of `LOCKED_PARENTS`, or `None` once the rows are written.
    async fn select_orphans(
        &mut self,
        head: Cut,
        key_index: Option<usize>,
    ) -> Result<Option<String>> {
        let (session, key, targets) = (self.transaction.session, self.key, self.targets);
        let select_parents =
            |fields: &str| select_current_parents(key, targets, fields, key_index.is_none());
        let Some(digests) = select_parents("pg_catalog.md5(ROW(t.*)::text) AS digest") else {
            return Ok(None);
        };
        let columns = list_columns(session, key.parent.table_oids[0]).await?;
        let columns =
            find_key_columns(key, &columns, &key.parent.column_numbers, false).unwrap_or_default();
        let fields = format!(
            "t.xmin::text::int8 AS version, t.tableoid::int8 AS table_oid, {} AS key",
            format_key_texts(session, &columns).await?
        );
        let condition = match key_index.filter(|_| !key.has_period) {
            Some(index) => self.select_unproven_children(index).await?,
            None => "true".to_owned(),
        };
        let query = format!(
            "SELECT row_number() OVER () AS id, id >> {STEP_SHIFT} AS step_index, array_agg(DISTINCT version) AS versions, key,
  min(table_oid) AS table_oid, array_agg(id) AS child_ids FROM ({}) children WHERE {condition} GROUP BY 2, 4",
            select_parents(&fields).unwrap_or_default()
        );
        let suffix = self.transaction.get_script_length();
        let orphans = format!("{ORPHANS}_{suffix}");
        self.transaction.create_table(&orphans, "id int8").await?;
        let script_length = self.transaction.get_script_length();
        self.transaction.create_table_as(PARENTS, &query).await?;
        let mut later_ids = Vec::new();
        for (step_index, step) in list_step_cuts(targets) {
            let rows =
                format!("FROM {PARENTS}, unnest(versions) version WHERE step_index = {step_index}");
            let Some(earlier_xids) =
                list_older_xids(session, self.tracing.snapshots, &rows, step.start.lsn).await?
            else {
                continue;
            };
            let query = format!(
                "SELECT DISTINCT id, key, table_oid, versions, child_ids {rows} AND version <> ALL ($1)"
            );
            let parents: Vec<Parent> = session.query_records(&query, &[&earlier_xids]).await?;
            if !parents.is_empty() {
                later_ids.extend(self.list_later_parents(step, head, parents).await?);
            }
        }
        let statements = format!(
            "INSERT INTO {orphans} SELECT unnest(child_ids) FROM {PARENTS} WHERE id = ANY ('{{{}}}'); DROP TABLE {PARENTS}",
            join_list(later_ids)
        );
        let transaction = &mut *self.transaction;
        transaction.run_statement(statements).await?;
        transaction
            .replace_with_rows(script_length, &orphans)
            .await?;
        if transaction.writes_script {
            let printed = format!("{DIGESTS}_{suffix}");
            transaction.create_table(&printed, "digest uuid").await?;
            let script_length = transaction.get_script_length();
            let insert = format!(
                "INSERT INTO {printed} SELECT DISTINCT digest::uuid FROM ({digests}) parents"
            );
            transaction.run_statement(insert).await?;
            transaction
                .replace_with_rows(script_length, &printed)
                .await?;
            let insert = format!(
                "INSERT INTO {orphans} SELECT id FROM ({digests}) parent
WHERE NOT EXISTS (SELECT FROM {printed} printed WHERE printed.digest = parent.digest::uuid)"
            );
            transaction.run_statement(insert).await?;
        }
        Ok(Some(format!("TABLE {orphans}")))
    }
}

/// Records a conflict for each child that would refer to another row. The parents must be locked.
pub(crate) async fn check_parents(
    transaction: &mut Transaction<'_>,
    tracing: &Tracing<'_>,
    keys: &[ForeignKey],
    targets: &[Target<'_>],
) -> Result<()> {
    if keys.is_empty() {
        return Ok(());
    }
    let head = tracing.snapshots.resolve_head().await?;
    for (key_index, key) in keys.iter().enumerate() {
        let mut check = ParentCheck {
            transaction,
            tracing,
            key,
            targets,
        };
        if let Some(orphans) = check.select_orphans(head, Some(key_index)).await? {
            let insert = format!(
                "INSERT INTO {CONFLICTS} SELECT id, {ORPHAN_REASON} FROM ({orphans}) orphans"
            );
            transaction.run_statement(insert).await?;
        }
    }
    Ok(())
}

/// As `check_parents`, for a `key` that was created after the rows. No row can be skipped by then.
pub(crate) async fn check_written_children(
    transaction: &mut Transaction<'_>,
    tracing: &Tracing<'_>,
    key: &ForeignKey,
    targets: &[Target<'_>],
) -> Result<()> {
    let head = tracing.snapshots.resolve_head().await?;
    let mut check = ParentCheck {
        transaction,
        tracing,
        key,
        targets,
    };
    let Some(orphans) = check.select_orphans(head, None).await? else {
        return Ok(());
    };
    let error = report_conflict(format!(
        "by foreign key {}, a restored row of {} would refer to another row of {} that has the key of its parent",
        key.name, key.child.name, key.parent.name
    ));
    transaction.refuse_rows(&orphans, error).await
}
