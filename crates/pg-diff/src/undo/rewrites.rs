//! The commits that replaced a relation's file. The log does not say what became of its rows, so
//! this compares the snapshots directly before and after such a commit.
//!
//! **Invariant:** values identify a copy only if the log shows that the commit updated, deleted and converted none of them.

use super::Snapshots;
use super::copy_order::{LoggedRewrite, read_rows};
use super::lineage::{Absence, CommitPages, Cut, PositionMap, write_successor};
use super::reloads::{Inserts, classify_inserts, has_transient_relation};
use super::sessions::open_session;
use super::versions::split_line;
use crate::executor::catalog::{Column, list_columns};
use crate::spool::{LineWriter, Spool};
use crate::sql::join_list;
use crate::{Result, Session};
use futures::TryStreamExt;
use serde::Deserialize;
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;
use types::RelationId;
use types::changes::{
    Change, ChangeQuery, ChangeSet, Commit, CommitSelection, Operation, Position,
};

const PG_ATTRIBUTE_OID: u32 = 1249;
const PG_CLASS_OID: u32 = 1259;
const PG_ATTRDEF_OID: u32 = 2604;
pub(super) const SELECT_POSITION: &str = "translate(ctid::text, '()', '{}')::int8[] AS position";

pub(crate) struct Rewrite {
    relation_oid: u32,
    /// Without its changes.
    pub commit: Commit,
    old_file: RelationId,
    /// `None` if the commit dropped the relation.
    pub new_file: Option<RelationId>,
}

/// What a commit did to the `pg_attribute` row of a column that it added.
pub(super) struct ColumnUpdates {
    pub count: usize,
    /// It has dropped or replaced no default.
    pub has_first_default: bool,
    /// It may have rewritten the column with `ALTER TYPE ... USING`.
    pub may_convert: bool,
}

#[derive(Deserialize)]
pub(crate) struct Relation {
    pub name: String,
    pub file: RelationId,
    is_logged: bool,
}

pub(crate) async fn find_relation(session: &Session, oid: u32) -> Result<Option<Relation>> {
    let query = "
SELECT c.oid::regclass AS name, ARRAY[d.oid, pg_relation_filenode(c.oid)]::int8[] AS file, relpersistence = 'p' AS is_logged
FROM pg_class c, pg_database d WHERE c.oid = $1 AND datname = current_database()";
    Ok(session.query_records(query, &[&oid]).await?.pop())
}

/// `file` is that of the relation at `cuts.start`.
pub(crate) async fn list_rewrites(
    snapshots: &dyn Snapshots,
    relation_oid: u32,
    mut file: RelationId,
    cuts: Range<Cut>,
) -> Result<Vec<Rewrite>> {
    let (mut pages, mut rewrites) = (CommitPages::new(snapshots, cuts, None), Vec::new());
    while let Some(commits) = pages.read_page().await? {
        for commit in commits {
            if !commit.dropped_relations.contains(&file) {
                continue;
            }
            let session = open_session(snapshots, commit.after).await?;
            let relation = find_relation(&session, relation_oid).await?;
            let new_file = relation.map(|relation| relation.file);
            rewrites.push(Rewrite {
                relation_oid,
                commit,
                old_file: file,
                new_file,
            });
            match new_file {
                Some(new_file) => file = new_file,
                None => return Ok(rewrites),
            }
        }
    }
    Ok(rewrites)
}

impl Rewrite {
    /// Returns the commit with the changes of `files`, and the counts of all files.
    async fn resolve_commit(
        &self,
        snapshots: &dyn Snapshots,
        files: impl IntoIterator<Item = RelationId>,
    ) -> Result<ChangeSet> {
        let query = ChangeQuery {
            selection: CommitSelection::Commits(vec![self.commit.after]),
            relations: Some(Vec::from_iter(files)),
        };
        snapshots.resolve_changes(query).await
    }

    /// Returns the `attnum` of each column to which the commit may have applied `ALTER TYPE ... USING`.
    /// That can leave the definition equal, but always updates the column's row of `pg_attribute`.
    /// Every rewrite also updates that row once if the column has a missing value, and so does a rename.
    pub async fn list_converted_columns(&self, snapshots: &dyn Snapshots) -> Result<Vec<i16>> {
        #[derive(Deserialize)]
        struct Attribute {
            number: i16,
            position: Position,
            has_missing_value: bool,
            name: String,
        }
        let session = open_session(snapshots, self.commit.before).await?;
        let query = format!(
            "SELECT attnum AS number, attname AS name, {SELECT_POSITION}, atthasmissing AS has_missing_value \
             FROM pg_attribute WHERE attrelid = $1 AND attnum > 0"
        );
        let mut attributes: Vec<Attribute> =
            session.query_records(&query, &[&self.relation_oid]).await?;
        let catalog = find_relation(&session, PG_ATTRIBUTE_OID).await?;
        let class_file = find_relation(&session, PG_CLASS_OID)
            .await?
            .map(|it| it.file);
        let files = catalog.map(|it| it.file).into_iter().chain(class_file);
        let commits = self.resolve_commit(snapshots, files).await?.commits;
        if class_file.is_some_and(|file| {
            !commits
                .iter()
                .any(|it| has_transient_relation(&it.changes, file))
        }) {
            return Ok(Vec::new());
        }
        let successors: HashMap<Position, Position> = commits
            .iter()
            .flat_map(|commit| &commit.changes)
            .filter(|change| Some(change.relation) != class_file)
            .flat_map(|change| change.iter_rows())
            .filter_map(|row| Some((row.old?.1, row.new?.1)))
            .collect();
        let after = open_session(snapshots, self.commit.after).await?;
        let columns = list_columns(&after, self.relation_oid).await?;
        attributes.retain(|attribute| {
            let is_renamed = columns
                .iter()
                .any(|it| it.number == attribute.number && it.name != attribute.name);
            let other_update_count =
                usize::from(attribute.has_missing_value) + usize::from(is_renamed);
            let mut versions =
                std::iter::successors(Some(&attribute.position), |it| successors.get(it));
            versions.nth(other_update_count + 1).is_some()
        });
        Ok(attributes.iter().map(|it| it.number).collect())
    }

    /// Returns the commit's changes of every file that the relation may have had, and their inserts.
    async fn read_changes(
        &self,
        snapshots: &dyn Snapshots,
        before: &Session,
    ) -> Result<(Vec<Change>, Inserts)> {
        #[derive(Deserialize)]
        struct ClassRow {
            file: RelationId,
            position: Position,
        }
        let query = format!(
            "SELECT {SELECT_POSITION}, ARRAY[(SELECT oid FROM pg_database WHERE datname = current_database()),
  pg_relation_filenode(tableoid)]::int8[] AS file FROM pg_class WHERE oid = $1"
        );
        let mut rows = before.query_records(&query, &[&self.relation_oid]).await?;
        let ClassRow { file, position } = rows.remove(0);
        let mut files = self.commit.created_relations.clone();
        files.retain(|file| self.commit.dropped_relations.contains(file));
        files.extend([file, self.old_file].into_iter().chain(self.new_file));
        let commit = self.resolve_commit(snapshots, files).await?.commits.pop();
        let mut changes = commit.unwrap_or_default().changes;
        let inserts = classify_inserts(&changes, (file, position));
        changes.retain(|change| change.relation != file);
        Ok((changes, inserts))
    }

    /// The commit has added the column `number`.
    pub(super) async fn read_column_updates(
        &self,
        snapshots: &dyn Snapshots,
        [before, after]: [&Session; 2],
        number: i16,
    ) -> Result<ColumnUpdates> {
        #[derive(Deserialize)]
        struct Attribute {
            position: Position,
        }
        let query = format!(
            "SELECT {SELECT_POSITION} FROM pg_attribute WHERE attrelid = $1 AND attnum = $2"
        );
        let rows: Vec<Attribute> = after
            .query_records(&query, &[&self.relation_oid, &number])
            .await?;
        let mut files = Vec::new();
        for oid in [PG_ATTRIBUTE_OID, PG_ATTRDEF_OID, PG_CLASS_OID] {
            files.extend(find_relation(after, oid).await?.map(|it| it.file));
        }
        let mut version = (files[0], rows[0].position);
        let commit = self
            .resolve_commit(snapshots, files.clone())
            .await?
            .commits
            .pop();
        let changes = commit.unwrap_or_default().changes;
        let rows = Vec::from_iter(changes.iter().flat_map(|it| it.iter_rows()));
        // `rows` is in log order only within each subtransaction.
        let mut writes: BTreeMap<_, _> = rows
            .iter()
            .enumerate()
            .filter_map(|(index, row)| Some((row.new?, (index, row.old?))))
            .collect();
        let (mut count, mut has_first_default) = (0, true);
        // Newest first. An update that sets or removes a default follows a change of `pg_attrdef`.
        let mut other_indexes = Vec::new();
        while let Some((index, old)) = writes.remove(&version) {
            if let [.., previous] = &rows[..index]
                && previous
                    .old
                    .or(previous.new)
                    .is_some_and(|(file, _)| file == files[1])
            {
                has_first_default &= previous.new.is_some();
            } else {
                other_indexes.push(index);
            }
            (version, count) = (old, count + 1);
        }
        // Two updates store and clear a missing value, so a third or a single one has changed the definition.
        let mut may_convert = false;
        if let [index] | [.., index, _, _] = other_indexes[..] {
            let versions = self.read_changes(snapshots, before).await?.1.class_versions;
            may_convert = rows[index..]
                .iter()
                .any(|row| row.old.is_some_and(|it| versions.contains(&it)));
        }
        Ok(ColumnUpdates {
            count,
            has_first_default,
            may_convert,
        })
    }

    /// Returns the same commit's rewrite of the largest other table that inherits this one's columns or is its parent, and its OID.
    pub(super) async fn find_sibling(
        &self,
        [before, after]: [&Session; 2],
    ) -> Result<Option<(u32, Self)>> {
        let query = "
WITH RECURSIVE ancestors (relid) AS (
  SELECT $1::oid UNION SELECT inhparent FROM ancestors JOIN pg_inherits ON inhrelid = relid
  WHERE NOT EXISTS (SELECT attname FROM pg_attribute WHERE attrelid = $1 AND NOT attisdropped
    EXCEPT SELECT attname FROM pg_attribute WHERE attrelid = inhparent)
), descendants AS (TABLE ancestors UNION SELECT inhrelid FROM descendants JOIN pg_inherits ON inhparent = relid)
SELECT relid FROM (TABLE descendants
  UNION SELECT inhparent FROM pg_inherits WHERE inhrelid = $1) tables, pg_relation_size(relid) size
WHERE relid <> $1 AND size > 0 ORDER BY size DESC, 1";
        for relation_oid in after.query_values(query, &[&self.relation_oid]).await? {
            let (old, new) = tokio::try_join!(
                find_relation(before, relation_oid),
                find_relation(after, relation_oid)
            )?;
            if let Some((old, new)) = old.zip(new).filter(|(old, new)| old.file != new.file) {
                let rewrite = Self {
                    relation_oid,
                    commit: self.commit.clone(),
                    old_file: old.file,
                    new_file: Some(new.file),
                };
                return Ok(Some((relation_oid, rewrite)));
            }
        }
        Ok(None)
    }

    /// False if each row that moved out of a replaced file went to a file that the commit truncated or dropped too.
    async fn may_keep_moved_rows(
        &self,
        snapshots: &dyn Snapshots,
        before: &Session,
    ) -> Result<bool> {
        let query = ChangeQuery {
            selection: CommitSelection::Commits(vec![self.commit.after]),
            relations: None,
        };
        let commit = snapshots.resolve_changes(query).await?.commits.pop();
        let changes = commit.unwrap_or_default().changes;
        let is_dropped = |change: &Change| self.commit.dropped_relations.contains(&change.relation);
        let catalog = find_relation(before, PG_CLASS_OID).await?;
        Ok(
            catalog.is_none_or(|it| has_transient_relation(&changes, it.file))
                || changes.array_windows().any(|[change, next]| {
                    change.operation == Operation::MoveOut
                        && is_dropped(change)
                        && !is_dropped(next)
                }),
        )
    }

    /// Links each row with its copy. `detects_reinsertion` is that of `RowTracer`.
    pub(super) async fn match_rows(
        &self,
        snapshots: &dyn Snapshots,
        spool: &Arc<Spool>,
        detects_reinsertion: bool,
    ) -> Result<PositionMap> {
        const UNTRACEABLE: PositionMap = PositionMap::AllRows(Absence::Untraceable);
        let (before, after) = tokio::try_join!(
            open_session(snapshots, self.commit.before),
            open_session(snapshots, self.commit.after)
        )?;
        let oid = self.relation_oid;
        let (old, new, old_columns, new_columns) = tokio::try_join!(
            find_relation(&before, oid),
            find_relation(&after, oid),
            list_columns(&before, oid),
            list_columns(&after, oid)
        )?;
        let Some((old, new)) = old.zip(new) else {
            return Ok(PositionMap::AllRows(Absence::Deleted));
        };
        if !old.is_logged || !new.is_logged {
            return Ok(UNTRACEABLE);
        }
        let query = format!("SELECT count(*) FROM ONLY {}", new.name);
        let ((changes, inserts), row_counts) = tokio::try_join!(
            self.read_changes(snapshots, &before),
            after.query_values::<i64>(&query, &[])
        )?;
        let (row_count, mut earlier_copies) = (row_counts[0], inserts.rewrites);
        let mut copies = earlier_copies.pop().unwrap_or_default();
        copies.retain(|it| it.relation == new.file);
        let new_changes = changes.iter().filter(|it| it.relation == new.file);
        let logged_row_count: i64 = new_changes
            .flat_map(|it| it.iter_rows())
            .map(|row| i64::from(row.new.is_some()) - i64::from(row.old.is_some()))
            .sum();
        let tables = [(&before, &*old.name), (&after, &*new.name)];
        // No row of the old file has a copy that remains.
        if row_count == 0
            || row_count < logged_row_count
            || copies.is_empty() && row_count == logged_row_count
        {
            let mut may_remain = changes.iter().any(|it| it.operation == Operation::MoveOut)
                && self.may_keep_moved_rows(snapshots, &before).await?;
            if detects_reinsertion && row_count > 0 {
                let names = list_copied_columns(&old_columns, &new_columns, &[]);
                may_remain |= match_by_values(tables, names, spool).await?.1 == row_count;
            }
            let deleted = PositionMap::AllRows(Absence::Deleted);
            return Ok(if may_remain { UNTRACEABLE } else { deleted });
        }
        // The last rewrite may have read other rows than those of the old file.
        let is_intermediate = |file: RelationId| file != old.file && file != new.file;
        let is_write = |change: &Change| change.operation != Operation::Insert;
        if earlier_copies.iter().any(Vec::is_empty)
            || inserts.loaded_files.iter().any(|it| is_intermediate(*it))
            || changes
                .iter()
                .any(|it| is_write(it) && is_intermediate(it.relation))
        {
            return Ok(UNTRACEABLE);
        }
        let has_logged_copies = !copies.is_empty() || !earlier_copies.is_empty();
        let mut converted = Vec::new();
        if has_logged_copies {
            converted = self.list_converted_columns(snapshots).await?;
        }
        let names = list_copied_columns(&old_columns, &new_columns, &converted);
        let [old_key, new_key] = [&old_columns, &new_columns].map(|columns| {
            let key = columns.iter().filter(|it| it.is_in_primary_key);
            Vec::from_iter(key.map(|it| it.number))
        });
        let has_column = |columns: &[Column], number| columns.iter().any(|it| it.number == number);
        let has_key = !old_key.is_empty() && old_key.iter().all(|it| has_column(&new_columns, *it));
        let has_inserts = !inserts.loaded_files.is_empty();
        let is_key_unique = has_key
            && !old_key.iter().any(|it| converted.contains(it))
            && (!has_inserts || old_key == new_key);
        // Rows that were equal in the remaining columns are then equal in all.
        let are_equal_rows_interchangeable = !has_logged_copies
            && (!has_inserts
                || new_columns
                    .iter()
                    .all(|it| has_column(&old_columns, it.number)));
        if !changes.iter().any(is_write) && (is_key_unique || are_equal_rows_interchangeable) {
            return Ok(match_by_values(tables, names, spool).await?.0);
        }
        if copies.is_empty() {
            return Ok(UNTRACEABLE);
        }
        let mut exempt = Vec::from_iter(old_columns.iter().map(|it| it.number));
        exempt.retain(|it| has_key && !old_key.contains(it));
        let key_names = list_copied_columns(&old_columns, &new_columns, &exempt);
        let query = "SELECT pg_relation_size($1::oid) / current_setting('block_size')::int";
        let block_count: i64 = before.query_values(query, &[&oid]).await?[0];
        let rows = tokio::try_join!(
            read_rows(&before, &old.name, [&key_names[0], &names[0]]),
            read_rows(&after, &new.name, [&key_names[1], &names[1]])
        )?;
        let block_counts = earlier_copies.iter().flatten().map(|it| it.first.block + 1);
        let rewrite = LoggedRewrite {
            changes,
            copies,
            files: [old.file, new.file],
            rows: rows.into(),
            scanned_block_count: block_counts.fold(block_count as u32, u32::max),
        };
        rewrite.match_by_order(spool).await
    }
}

/// Links the rows of two `tables` that are equal in the columns `names`, and also returns their number.
async fn match_by_values(
    tables: [(&Session, &str); 2],
    names: [Vec<String>; 2],
    spool: &Arc<Spool>,
) -> Result<(PositionMap, i64)> {
    // `VACUUM FULL` and `CLUSTER` keep `xmin`.
    let queries = [0, 1].map(|side| {
        format!(
            "SELECT ctid, {} COLLATE \"C\" FROM ONLY {} ORDER BY 2, xmin::text::int8, 1",
            format_digest(&names[side]),
            tables[side].1
        )
    });
    let [(before, _), (after, _)] = tables;
    let (mut old_lines, mut new_lines) = tokio::try_join!(
        before.copy_lines(&queries[0]),
        after.copy_lines(&queries[1])
    )?;
    let (mut writer, mut copy_count) = (LineWriter::new(spool), 0);
    let mut new_line = after.check_result(new_lines.try_next().await).await?;
    while let Some(line) = before.check_result(old_lines.try_next().await).await? {
        let (fields, mut new_tid) = (split_line(&line), None);
        while let Some(copy) = new_line.as_deref().map(split_line)
            && copy[1] <= fields[1]
            && new_tid.is_none()
        {
            if copy[1] == fields[1] {
                (new_tid, copy_count) = (Some(copy[0].to_vec()), copy_count + 1);
            }
            new_line = after.check_result(new_lines.try_next().await).await?;
        }
        let new_tid = new_tid.unwrap_or_else(|| Absence::Untraceable.format_tid().into());
        write_successor(&mut writer, [fields[0], &new_tid], false).await?;
    }
    Ok((PositionMap::Rows(writer.into_extents().await?), copy_count))
}

pub(crate) fn format_digest(column_names: &[String]) -> String {
    format!("md5(ROW({})::text)", join_list(column_names))
}

/// Returns the names, before and after a rewrite, of the columns in which a row must equal its copy.
pub(crate) fn list_copied_columns(
    old: &[Column],
    new: &[Column],
    exempt_numbers: &[i16],
) -> [Vec<String>; 2] {
    let find_copy = |column: &Column| new.iter().find(|it| it.number == column.number);
    let copied = old.iter().filter(|column| {
        (column.is_in_primary_key || column.generation_expression.is_none())
            && !exempt_numbers.contains(&column.number)
    });
    let (old_names, new_names) = copied
        .filter_map(|it| Some((it.quoted_name.clone(), find_copy(it)?.quoted_name.clone())))
        .unzip();
    [old_names, new_names]
}
