//! Finds the value that a table's rows got when a column was added. A rewrite removes it from the catalog.

use super::catalog::{Column, list_columns};
use super::target::Target;
use crate::undo::Snapshots;
use crate::undo::rewrites::{find_relation, list_rewrites};
use crate::undo::sessions::open_session;
use crate::{Result, Session};

/// Returns the literal of the value that all rows have in `column`. One row's value may be that of a volatile default.
async fn find_common_value(
    session: &Session,
    table_oid: u32,
    column: &Column,
) -> Result<Option<String>> {
    let Some(table) = find_relation(session, table_oid).await? else {
        return Ok(None);
    };
    let query = format!(
        "SELECT min(value) FROM (SELECT quote_literal({}) COLLATE \"C\" FROM ONLY {}) t (value)
HAVING min(value) = max(value) AND count(value) = count(*) AND count(*) > 1",
        column.quoted_name, table.name
    );
    Ok(session.query_values(&query, &[]).await?.pop())
}

/// Sets the `initial_value` of each column that is newer than a deleted row of `target` and older than a rewrite.
pub(super) async fn read_initial_values(
    snapshots: &dyn Snapshots,
    target: &mut Target<'_>,
) -> Result<()> {
    let oid = target.table.oid;
    let history = target
        .history
        .filter(|it| it.oid == oid && target.has_deletes());
    let Some(step) = history.and_then(|it| it.steps.last()) else {
        return Ok(());
    };
    let added = target.columns.iter_mut().filter(|it| !it.is_in_every_batch);
    let mut added = Vec::from_iter(added.map(|it| (&mut it.definition, None)));
    added.retain(|(it, _)| !it.has_missing_value && it.generation_expression.is_none());
    let file = step.files[1].filter(|it| it.file_number != target.table.filenode);
    let Some(file) = file.filter(|_| !added.is_empty()) else {
        return Ok(());
    };
    let cuts = step.cuts.end..snapshots.resolve_head().await?;
    for rewrite in list_rewrites(snapshots, oid, file, cuts).await? {
        let (before, after) = tokio::try_join!(
            open_session(snapshots, rewrite.commit.before),
            open_session(snapshots, rewrite.commit.after)
        )?;
        let (old_columns, new_columns, converted) = tokio::try_join!(
            list_columns(&before, oid),
            list_columns(&after, oid),
            rewrite.list_converted_columns(snapshots)
        )?;
        for (column, value) in &mut added {
            let versions = [&old_columns, &new_columns];
            match versions.map(|columns| columns.iter().find(|it| it.number == column.number)) {
                [_, Some(new)] if new.has_missing_value => {}
                [Some(old), _] if !converted.contains(&old.number) => {
                    let missing_value = old.has_missing_value.then(|| old.initial_value.clone());
                    *value = missing_value.or(value.take());
                }
                [old, Some(new)]
                    if old.is_none_or(|it| it.has_missing_value) || value.is_some() =>
                {
                    *value = find_common_value(&after, oid, new).await?;
                }
                _ => {}
            }
        }
    }
    for (column, value) in added {
        if let Some(value) = value {
            column.initial_value = value;
        }
    }
    Ok(())
}
