//! Reads what the commits since a cut did to a table's columns.

use crate::lineage::CommitPages;
use crate::rewrites::list_rewrites;
use crate::sessions::Snapshots;
use types::RelationId;
use types::changes::Operation;
use undo_plan::Result;
use undo_plan::column_history::TableLog;
use undo_plan::positions::Cut;
use undo_plan::rewrites::list_statements;

/// Reads from `start`, where the table has `file`, to the head, where it has `filenode`.
pub async fn read_table_log(
    snapshots: &dyn Snapshots,
    oid: u32,
    (start, file): (Cut, RelationId),
    filenode: u32,
) -> Result<TableLog> {
    let cuts = start..snapshots.resolve_head().await?;
    let (mut pages, mut commits) = (CommitPages::new(snapshots, cuts.clone(), None), Vec::new());
    while let Some(page) = pages.read_page().await? {
        commits.extend(page);
    }
    let mut rewrites = Vec::new();
    if file.file_number != filenode {
        rewrites = list_rewrites(snapshots, oid, file, cuts.clone()).await?;
    }
    let last_file = rewrites.last().map_or(Some(file), |it| it.new_file);
    Ok(TableLog {
        oid,
        cuts,
        commits,
        file,
        rewrites,
        is_complete: last_file.is_none_or(|it| it.file_number == filenode),
    })
}

/// Whether a commit after `start` has updated a row of the table, moved one, or both deleted and inserted some.
pub async fn has_later_updates(
    log: &TableLog,
    snapshots: &dyn Snapshots,
    start: Cut,
) -> Result<bool> {
    let files = log.rewrites.iter().filter_map(|it| it.new_file);
    let mut files = Vec::from_iter(files.chain([log.file]));
    let statements = log.commits.iter().flat_map(list_statements).flatten();
    let replaced = statements.flat_map(|it| &it.replaced_files);
    files.extend(
        replaced
            .filter(|it| it.table_oid == log.oid)
            .map(|it| RelationId {
                file_number: it.new_file_number,
                ..log.file
            }),
    );
    let mut pages = CommitPages::new(snapshots, start..log.cuts.end, files);
    let mut has_removals = false;
    while let Some(commits) = pages.read_page().await? {
        for commit in commits {
            let mut truncations = log.rewrites.iter().filter(|it| it.may_truncate());
            has_removals |= truncations.any(|it| it.commit.after == commit.after);
            let operations = || commit.changes.iter().map(|it| it.operation);
            has_removals |= operations().any(|it| it == Operation::Delete);
            if operations().any(|it| match it {
                Operation::Update(_) | Operation::MoveOut => true,
                Operation::Insert => has_removals,
                Operation::Delete | Operation::CancelInsert => false,
            }) {
                return Ok(true);
            }
        }
    }
    Ok(!log.is_complete)
}
