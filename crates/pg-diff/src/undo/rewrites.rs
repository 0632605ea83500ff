//! The commits that replaced a relation's file. The log does not say what became of its rows, so
//! this compares the snapshots directly before and after such a commit.

use super::Snapshots;
use super::copy_order::{match_by_order, read_digests_by_position};
use super::lineage::{Absence, CommitPages, Cut, PositionMap, write_successor};
use super::reloads::{has_transient_relation, list_loaded_files};
use super::sessions::open_session;
use super::versions::split_line;
use crate::repair::catalog::{Column, list_columns};
use crate::spool::{LineWriter, Spool};
use crate::sql::join_list;
use crate::{Result, Session};
use futures::TryStreamExt;
use serde::Deserialize;
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use types::RelationId;
use types::changes::{ChangeQuery, ChangeSet, Commit, CommitSelection, Position};

const PG_CLASS_OID: u32 = 1259;
pub(super) const SELECT_POSITION: &str = "translate(ctid::text, '()', '{}')::int8[] AS position";

pub(crate) struct Rewrite {
    relation_oid: u32,
    /// Without its changes.
    pub commit: Commit,
    old_file: RelationId,
    /// `None` if the commit dropped the relation.
    pub new_file: Option<RelationId>,
}

#[derive(Deserialize)]
pub(crate) struct Relation {
    pub name: String,
    pub file: RelationId,
    is_logged: bool,
    /// Changes with its access method and with each of its columns, also one that is dropped again.
    storage_version: String,
}

pub(crate) async fn find_relation(session: &Session, oid: u32) -> Result<Option<Relation>> {
    let query = "
SELECT c.oid::regclass AS name, ARRAY[d.oid, pg_relation_filenode(c.oid)]::int8[] AS file, relpersistence = 'p' AS is_logged,
  concat(relam, ARRAY(SELECT a.xmin FROM pg_attribute a WHERE attrelid = c.oid ORDER BY attnum)) AS storage_version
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
        const PG_ATTRIBUTE_OID: u32 = 1249;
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

    /// Returns those of `files` that the commit filled with other rows than copies.
    async fn list_loaded_files(
        &self,
        snapshots: &dyn Snapshots,
        after: &Session,
        mut files: Vec<RelationId>,
    ) -> Result<HashSet<RelationId>> {
        let Some(catalog) = find_relation(after, PG_CLASS_OID)
            .await?
            .filter(|_| !files.is_empty())
        else {
            return Ok(HashSet::from_iter(files));
        };
        files.push(catalog.file);
        let commits = self.resolve_commit(snapshots, files).await?.commits;
        Ok(commits
            .iter()
            .flat_map(|it| list_loaded_files(&it.changes, catalog.file))
            .collect())
    }

    /// Links each row with its copy. `detects_reinsertion` is that of `RowTracer`.
    pub(super) async fn match_rows(
        &self,
        snapshots: &dyn Snapshots,
        spool: &Arc<Spool>,
        detects_reinsertion: bool,
    ) -> Result<PositionMap> {
        let (before, after) = tokio::try_join!(
            open_session(snapshots, self.commit.before),
            open_session(snapshots, self.commit.after)
        )?;
        let oid = self.relation_oid;
        let (old, new, old_columns, new_columns, changes) = tokio::try_join!(
            find_relation(&before, oid),
            find_relation(&after, oid),
            list_columns(&before, oid),
            list_columns(&after, oid),
            self.resolve_commit(snapshots, None)
        )?;
        let Some((old, new)) = old.zip(new) else {
            return Ok(PositionMap::AllRows(Absence::Deleted));
        };
        if !old.is_logged || !new.is_logged {
            return Ok(PositionMap::AllRows(Absence::Untraceable));
        }
        let (mut has_other_writes, mut inserted_row_count) = (false, 0);
        let (mut filled_files, mut has_transient_writes) = (Vec::new(), false);
        for (file, counts) in changes.counts {
            let is_transient = self.commit.created_relations.contains(&file)
                && self.commit.dropped_relations.contains(&file);
            if counts.inserted_row_count > 0 && (is_transient || file == new.file) {
                filled_files.push(file);
            }
            if counts.updated_row_count + counts.deleted_row_count > 0 {
                has_other_writes |= file == self.old_file || file == new.file;
                has_transient_writes |= is_transient;
            }
            if file == new.file {
                inserted_row_count =
                    counts.inserted_row_count as i64 - counts.deleted_row_count as i64;
            }
        }
        let is_altered = old.storage_version != new.storage_version;
        let query = format!("SELECT count(*) FROM ONLY {}", new.name);
        let row_count: i64 = after.query_values(&query, &[]).await?[0];
        // `ALTER TABLE` logs its copies as inserts. `VACUUM FULL` and `CLUSTER` do not, and keep `xmin`.
        let mut loaded_files = self
            .list_loaded_files(snapshots, &after, filled_files)
            .await?;
        let has_logged_copies = !loaded_files.remove(&new.file) && is_altered;
        let is_truncated =
            row_count < inserted_row_count || !has_logged_copies && row_count == inserted_row_count;
        if row_count == 0 || is_truncated && !detects_reinsertion {
            return Ok(PositionMap::AllRows(Absence::Deleted));
        }
        // The copies may be those of rows that were inserted after a truncation, or written between two rewrites.
        if !is_truncated
            && (has_transient_writes
                || !loaded_files.is_empty()
                || has_other_writes && !has_logged_copies)
        {
            return Ok(PositionMap::AllRows(Absence::Untraceable));
        }
        if !is_truncated && has_other_writes {
            let numbers = Vec::from_iter(old_columns.iter().map(|it| it.number));
            let [old_names, new_names] = list_copied_columns(&old_columns, &new_columns, &numbers);
            let queries = [(old_names, &old.name), (new_names, &new.name)].map(|(names, table)| {
                format!("SELECT ctid, {} FROM ONLY {table}", format_digest(&names))
            });
            let files = [self.old_file, new.file];
            let (old_digests, new_digests, mut changes) = tokio::try_join!(
                read_digests_by_position(&before, &queries[0]),
                read_digests_by_position(&after, &queries[1]),
                self.resolve_commit(snapshots, files)
            )?;
            let commit = changes.commits.pop().unwrap_or_default();
            return match_by_order(&commit, files, [old_digests, new_digests], spool).await;
        }
        let mut converted = Vec::new();
        if is_altered && !is_truncated {
            converted = self.list_converted_columns(snapshots).await?;
        }
        let [old_names, new_names] = list_copied_columns(&old_columns, &new_columns, &converted);
        // A conversion can give one row the key of another. But `ALTER TABLE` keeps the order of the rows.
        let has_converted_key = old_columns.iter().any(|it| {
            it.is_in_primary_key
                && converted.contains(&it.number)
                && old_names.contains(&it.quoted_name)
        });
        let row_number = if has_converted_key {
            "row_number() OVER (ORDER BY ctid)"
        } else {
            "0"
        };
        let parse_row_number = |field: &[u8]| str::from_utf8(field).ok()?.parse::<i64>().ok();
        let (mut shifts, mut copy_count) = (HashSet::new(), 0);
        // Rows that agree in all these values are interchangeable.
        let select_digests = |relation: &Relation, names: &[String]| {
            format!(
                "SELECT ctid, {} COLLATE \"C\", {row_number} FROM ONLY {} ORDER BY 2, xmin::text::int8, 1",
                format_digest(names),
                relation.name
            )
        };
        let queries = [
            select_digests(&old, &old_names),
            select_digests(&new, &new_names),
        ];
        let (mut old_lines, mut new_lines) = tokio::try_join!(
            before.copy_lines(&queries[0]),
            after.copy_lines(&queries[1])
        )?;
        let mut writer = LineWriter::new(spool);
        let mut new_line = after.check_result(new_lines.try_next().await).await?;
        while let Some(line) = before.check_result(old_lines.try_next().await).await? {
            let (fields, mut new_tid) = (split_line(&line), None);
            while let Some(copy) = new_line.as_deref().map(split_line)
                && copy[1] <= fields[1]
                && new_tid.is_none()
            {
                if copy[1] == fields[1] {
                    (new_tid, copy_count) = (Some(copy[0].to_vec()), copy_count + 1);
                    let numbers = parse_row_number(copy[2]).zip(parse_row_number(fields[2]));
                    let shift = numbers.map(|(new, old)| (new - old).rem_euclid(row_count));
                    shifts.extend(shift.filter(|_| shifts.len() < 2));
                }
                new_line = after.check_result(new_lines.try_next().await).await?;
            }
            let new_tid = new_tid.unwrap_or_else(|| Absence::Untraceable.format_tid().into());
            write_successor(&mut writer, [fields[0], &new_tid], false).await?;
        }
        if is_truncated && copy_count < row_count {
            return Ok(PositionMap::AllRows(Absence::Deleted));
        }
        // A synchronized scan starts at a multiple of 16 blocks, which shifts all rows equally.
        let query = format!(
            "SELECT EXISTS (SELECT FROM ONLY {} WHERE ctid > '(16,0)')",
            old.name
        );
        let keeps_order = shifts.iter().all(|shift| *shift == 0)
            || shifts.len() == 1 && before.query_values(&query, &[]).await?[0];
        if is_truncated || !keeps_order {
            return Ok(PositionMap::AllRows(Absence::Untraceable));
        }
        Ok(PositionMap::Rows(writer.into_extents().await?))
    }
}

pub(crate) fn format_digest(column_names: &[String]) -> String {
    format!("md5(ROW({})::text)", join_list(column_names))
}

/// Returns the names, before and after a rewrite, of the columns in which a row must equal its copy.
/// The `converted` ones are exempt only if the primary key identifies a row without them.
pub(crate) fn list_copied_columns(
    old: &[Column],
    new: &[Column],
    converted: &[i16],
) -> [Vec<String>; 2] {
    let find_copy = |column: &Column| new.iter().find(|it| it.number == column.number);
    let mut key = old.iter().filter(|it| it.is_in_primary_key).peekable();
    let has_key = key.peek().is_some() && key.all(|column| find_copy(column).is_some());
    let copied = old.iter().filter(|column| {
        column.is_in_primary_key
            || column.generation_expression.is_none()
                && !(has_key && converted.contains(&column.number))
    });
    let (old_names, new_names) = copied
        .filter_map(|it| Some((it.quoted_name.clone(), find_copy(it)?.quoted_name.clone())))
        .unzip();
    [old_names, new_names]
}
