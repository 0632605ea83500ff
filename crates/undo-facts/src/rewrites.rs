//! The commits that replaced a relation's file, and what became of its rows in each.
//!
//! **Invariant:** provenance tells a copy from a truncation. Values identify a copy only if the log shows that the
//! commit updated, deleted and converted none of them.

use crate::catalog::list_columns;
use crate::lineage::{CommitPages, PositionMap, write_successor};
use crate::sessions::{Snapshots, open_session};
use crate::versions::split_line;
use futures::TryStreamExt;
use outcomes::ErrorCode;
use pg_session::Session;
use pg_session::spool::{LineWriter, Spool};
use serde::Deserialize;
use std::ops::Range;
use std::sync::Arc;
use types::RelationId;
use types::changes::{Change, ChangeQuery, CommitSelection, Operation, Position};
use types::provenance::{ColumnOperation, FileContents, ReplacedFile};
use undo_plan::Result;
use undo_plan::catalog::Column;
use undo_plan::copy_order::LoggedRewrite;
use undo_plan::positions::{Absence, Cut, format_tid};
use undo_plan::rewrites::{
    Rewrite, format_digest, has_only_truncations, list_copied_columns, list_statements,
};

pub(crate) const SELECT_POSITION: &str = "translate(ctid::text, '()', '{}')::int8[] AS position";

/// Returns the positions of the rows of `table`, in ascending order.
async fn read_positions(session: &Session, table: &str) -> Result<Vec<Position>> {
    let parse_line = |line: &[u8]| {
        let (block, item) = str::from_utf8(line)
            .ok()?
            .trim_matches(['(', ')', '\n'])
            .split_once(',')?;
        let (block, item) = (block.parse().ok()?, item.parse().ok()?);
        Some(Position { block, item })
    };
    let query = format!("SELECT ctid FROM ONLY {table}");
    let (mut lines, mut positions) = (session.copy_lines(&query).await?, Vec::new());
    while let Some(line) = session.check_result(lines.try_next().await).await? {
        let error = || ErrorCode::Internal.with_message("expected a ctid");
        positions.push(parse_line(&line).ok_or_else(error)?);
    }
    positions.sort_unstable();
    Ok(positions)
}

async fn match_by_order(rewrite: LoggedRewrite, spool: &Arc<Spool>) -> Result<PositionMap> {
    let result = tokio::task::spawn_blocking(|| (rewrite.follow_rows(), rewrite.positions)).await;
    let (Some(rows), positions) =
        result.map_err(|error| ErrorCode::Internal.with_message(error))?
    else {
        return Ok(PositionMap::AllRows(Absence::Untraceable));
    };
    let mut writer = LineWriter::new(spool);
    for row in rows {
        if let Some(index) = row.origin {
            let [old, new] = [positions[index as usize], row.position].map(format_tid);
            write_successor(
                &mut writer,
                [old.as_bytes(), new.as_bytes()],
                row.is_written,
            )
            .await?;
        }
    }
    Ok(PositionMap::Rows(writer.into_extents().await?))
}

#[derive(Deserialize)]
pub struct Relation {
    pub name: String,
    pub file: RelationId,
    is_logged: bool,
}

pub async fn find_relation(session: &Session, oid: u32) -> Result<Option<Relation>> {
    let query = "
SELECT c.oid::regclass AS name, ARRAY[d.oid, pg_relation_filenode(c.oid)]::int8[] AS file, relpersistence = 'p' AS is_logged
FROM pg_class c, pg_database d WHERE c.oid = $1 AND datname = current_database()";
    Ok(session.query_records(query, &[&oid]).await?.pop())
}

/// `file` is that of the relation at `cuts.start`.
pub async fn list_rewrites(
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

/// Returns the commit's changes of `files`, or of all files.
async fn read_rewrite_changes(
    rewrite: &Rewrite,
    snapshots: &dyn Snapshots,
    files: Option<Vec<RelationId>>,
) -> Result<Vec<Change>> {
    let query = ChangeQuery {
        selection: CommitSelection::Commits(vec![rewrite.commit.after]),
        relations: files,
    };
    let commit = snapshots.resolve_changes(query).await?.commits.pop();
    Ok(commit.unwrap_or_default().changes)
}

/// Returns the `attnum` of each column to which the commit may have applied `ALTER TYPE`. Without provenance, that
/// is every column whose row of `pg_attribute` it wrote.
pub async fn list_rewritten_columns(
    rewrite: &Rewrite,
    snapshots: &dyn Snapshots,
) -> Result<Vec<i16>> {
    if let Some(statements) = list_statements(&rewrite.commit) {
        let changes = statements.iter().flat_map(|it| &it.columns);
        let conversions = changes.filter(|it| {
            it.table_oid == rewrite.relation_oid
                && matches!(it.operation, ColumnOperation::Convert { .. })
        });
        return Ok(conversions.map(|it| it.number).collect());
    }
    let read_columns =
        async |lsn| list_columns(&open_session(snapshots, lsn).await?, rewrite.relation_oid).await;
    let (mut old, new) = tokio::try_join!(
        read_columns(rewrite.commit.before),
        read_columns(rewrite.commit.after)
    )?;
    let xids = Vec::from_iter(rewrite.commit.iter_xids().map(|it| it.to_string()));
    old.retain(|old| {
        let may_differ = |version: &String| *version != old.version || xids.contains(version);
        new.iter()
            .any(|it| it.number == old.number && may_differ(&it.version))
    });
    Ok(old.iter().map(|it| it.number).collect())
}

/// False if each row that moved out of a replaced file went to a file that the commit truncated or dropped too.
async fn may_keep_moved_rows(rewrite: &Rewrite, snapshots: &dyn Snapshots) -> Result<bool> {
    let changes = read_rewrite_changes(rewrite, snapshots, None).await?;
    let is_dropped = |change: &Change| rewrite.commit.dropped_relations.contains(&change.relation);
    Ok(!has_only_truncations(&rewrite.commit)
        || changes.array_windows().any(|[change, next]| {
            change.operation == Operation::MoveOut && is_dropped(change) && !is_dropped(next)
        }))
}

/// Links each row with its copy. `detects_reinsertion` is that of `RowTracer`.
pub(crate) async fn match_rows(
    rewrite: &Rewrite,
    snapshots: &dyn Snapshots,
    spool: &Arc<Spool>,
    detects_reinsertion: bool,
) -> Result<PositionMap> {
    const UNTRACEABLE: PositionMap = PositionMap::AllRows(Absence::Untraceable);
    let (before, after) = tokio::try_join!(
        open_session(snapshots, rewrite.commit.before),
        open_session(snapshots, rewrite.commit.after)
    )?;
    let oid = rewrite.relation_oid;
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
    let replacements = rewrite.list_replacements();
    let mut files = vec![old.file];
    match &replacements {
        Some(replacements) => files.extend(replacements.iter().map(|(_, it)| RelationId {
            file_number: it.new_file_number,
            ..old.file
        })),
        None => files.push(new.file),
    }
    files.dedup();
    let query = format!("SELECT count(*) FROM ONLY {}", new.name);
    let (changes, row_counts) = tokio::try_join!(
        read_rewrite_changes(rewrite, snapshots, Some(files.clone())),
        after.query_values::<i64>(&query, &[])
    )?;
    let (row_count, tables) = (row_counts[0], [(&before, &*old.name), (&after, &*new.name)]);
    // No row of the old file has a copy that remains.
    if row_count == 0 || replacements.is_some() && rewrite.may_truncate() {
        let mut may_remain = changes.iter().any(|it| it.operation == Operation::MoveOut)
            && may_keep_moved_rows(rewrite, snapshots).await?;
        if detects_reinsertion && row_count > 0 {
            let names = list_copied_columns(&old_columns, &new_columns, &[]);
            may_remain |= match_by_values(tables, names, spool).await?.1 == row_count;
        }
        let deleted = PositionMap::AllRows(Absence::Deleted);
        return Ok(if may_remain { UNTRACEABLE } else { deleted });
    }
    let Some(replacements) = replacements else {
        return Ok(UNTRACEABLE);
    };
    // `VACUUM FULL` and `CLUSTER` log no inserts for their copies.
    let is_logged = |(command, file): &(&str, &ReplacedFile)| {
        *command == "ALTER TABLE" && file.contents == FileContents::OrderedCopy
    };
    let converted = list_rewritten_columns(rewrite, snapshots).await?;
    let [old_key, new_key] = [&old_columns, &new_columns].map(|columns| {
        let key = columns.iter().filter(|it| it.is_in_primary_key);
        Vec::from_iter(key.map(|it| it.number))
    });
    let is_key_kept = !old_key.is_empty()
        && old_key == new_key
        && !old_key.iter().any(|it| converted.contains(it));
    // Rows that were equal in the remaining columns are then equal in all.
    let has_column = |columns: &[Column], number| columns.iter().any(|it| it.number == number);
    let are_equal_rows_interchangeable = replacements
        .iter()
        .all(|(command, _)| *command != "ALTER TABLE")
        && (changes.is_empty()
            || new_columns
                .iter()
                .all(|it| has_column(&old_columns, it.number)));
    // Unlike the order, the values need no memory for each row.
    if changes.iter().all(|it| it.operation == Operation::Insert)
        && (is_key_kept || are_equal_rows_interchangeable)
    {
        let names = list_copied_columns(&old_columns, &new_columns, &converted);
        return Ok(match_by_values(tables, names, spool).await?.0);
    }
    if !replacements.iter().all(is_logged) {
        return Ok(UNTRACEABLE);
    }
    let rewrite = LoggedRewrite {
        changes,
        files,
        positions: read_positions(&before, &old.name).await?,
        row_count: row_count as usize,
    };
    match_by_order(rewrite, spool).await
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
