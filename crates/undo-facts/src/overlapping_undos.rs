//! Finds the rows that earlier undos of some of the named commits have restored.

use crate::catalog::list_columns;
use crate::ledger::list_earlier_undos;
use crate::lineage::CommitPages;
use crate::rewrites::find_relation;
use crate::sessions::{Snapshots, open_session};
use crate::steps::find_ledger_file;
use crate::versions::{CHUNK_ROW_COUNT_MAX, select_by_position};
use pg_session::Session;
use pg_session::spool::{Extent, Spool, spool_query};
use std::collections::BTreeSet;
use std::sync::Arc;
use types::changes::{ChangeQuery, Commit, CommitSelection, Position};
use undo_plan::Result;
use undo_plan::catalog::Column;
use undo_plan::ledger::{EarlierUndo, Ledger};
use undo_plan::positions::Cut;
use undo_plan::sql::join_list;

/// The commit of an undo that has restored rows of one table.
pub struct Restoration {
    pub commit: Commit,
    table_oid: u32,
    /// The versions that it updated to another row with their key.
    replaced_positions: BTreeSet<Position>,
}

/// Returns the undos of `Ledger::select_overlapping_undos`, or `None` if the log after `start` lacks the commit of one.
pub async fn list_restorations(
    snapshots: &dyn Snapshots,
    session: &Session,
    ledger: &Ledger,
    table_oid: u32,
    start: Cut,
) -> Result<Option<Vec<Restoration>>> {
    let query = ledger.select_overlapping_undos(table_oid);
    let xids: Vec<i64> = session.query_values(&query, &[]).await?;
    if xids.is_empty() {
        return Ok(Some(Vec::new()));
    }
    let mut undos = list_earlier_undos(session, table_oid).await?;
    undos.retain(|it| xids.contains(&it.xid.into()));
    let cuts = start..snapshots.resolve_head().await?;
    let mut pages = CommitPages::new(snapshots, cuts, [find_ledger_file(session).await?]);
    let mut restorations = Vec::new();
    while !undos.is_empty() {
        let Some(commits) = pages.read_page().await? else {
            return Ok(None);
        };
        for commit in commits {
            let own: Vec<EarlierUndo> = undos.extract_if(.., |it| it.is_commit(&commit)).collect();
            if !own.is_empty() {
                let lists = own.into_iter().flat_map(|it| it.replaced_positions);
                restorations.push(Restoration {
                    commit,
                    table_oid,
                    replaced_positions: lists.flatten().collect(),
                });
            }
        }
    }
    Ok(Some(restorations))
}

impl Restoration {
    /// Returns the values of the current columns `key` in each restored row, in the format of `COPY`. Returns `None`
    /// if one of those columns was added or converted since.
    pub async fn read_keys(
        &self,
        snapshots: &dyn Snapshots,
        key: &[&Column],
        spool: &Arc<Spool>,
    ) -> Result<Option<Vec<Extent>>> {
        let after = open_session(snapshots, self.commit.after).await?;
        let (table, columns) = tokio::try_join!(
            find_relation(&after, self.table_oid),
            list_columns(&after, self.table_oid)
        )?;
        let find_name = |current: &&Column| {
            let column = columns.iter().find(|it| it.number == current.number)?;
            // The text of a `regclass` or a similar value has a name that may have changed.
            let has_same_text = column.base_type == current.base_type
                && column.type_parts.is_subset(&current.type_parts)
                && !column.base_type.starts_with("reg");
            has_same_text.then_some(&column.quoted_name)
        };
        let names: Option<Vec<_>> = key.iter().map(find_name).collect();
        let Some((table, names)) = table.zip(names) else {
            return Ok(None);
        };
        let query = ChangeQuery {
            selection: CommitSelection::Commits(vec![self.commit.after]),
            relations: Some(vec![table.file]),
        };
        let mut positions = Vec::new();
        for commit in snapshots.resolve_changes(query).await?.commits {
            for row in commit.list_row_changes(|file| (file == table.file).then_some(0)) {
                let is_restored =
                    (row.old).is_none_or(|it| self.replaced_positions.contains(&it.1));
                positions.extend(row.new.filter(|_| is_restored).map(|it| it.1));
            }
        }
        let query = format!("SELECT {} FROM ONLY {} t", join_list(names), table.name);
        let mut extents = Vec::new();
        for chunk in positions.chunks(CHUNK_ROW_COUNT_MAX) {
            let query = select_by_position(&query, chunk.iter().copied());
            extents.extend(spool_query(&after, &query, spool).await?);
        }
        Ok(Some(extents))
    }
}
