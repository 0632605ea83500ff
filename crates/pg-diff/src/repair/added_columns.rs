//! Finds the value that a table's rows got when a column was added. A rewrite removes it from the catalog.

use super::catalog::{Column, list_columns};
use super::target::Target;
use crate::undo::Snapshots;
use crate::undo::rewrites::{find_relation, list_rewrites};
use crate::undo::sessions::open_session;
use crate::{Result, Session};

/// Whether the table has rows, none of which has the constant default of `column`.
async fn lacks_default_value(session: &Session, table_oid: u32, column: &Column) -> Result<bool> {
    let Some(table) = find_relation(session, table_oid).await? else {
        return Ok(false);
    };
    let query = format!(
        "SELECT bool_and(quote_nullable({}) <> quote_nullable(({})::{})) IS TRUE FROM ONLY {}",
        column.quoted_name, column.initial_value, column.base_type, table.name
    );
    Ok(session.query_values(&query, &[]).await?[0])
}

/// Sets the `initial_value` of each column that is newer than a deleted row of `target` and older than a rewrite.
/// Returns a column whose value is unknown, because it was converted or its type gives the text another meaning.
pub(super) async fn read_initial_values(
    snapshots: &dyn Snapshots,
    target: &mut Target<'_>,
) -> Result<Option<Column>> {
    let oid = target.table.oid;
    let history = target
        .history
        .filter(|it| it.oid == oid && target.has_deletes());
    let Some(step) = history.and_then(|it| it.steps.last()) else {
        return Ok(None);
    };
    let added = target.columns.iter_mut().filter(|it| !it.is_in_every_batch);
    let mut added = Vec::from_iter(added.map(|it| (&mut it.definition, None)));
    added.retain(|(it, _)| !it.has_missing_value && it.generation_expression.is_none());
    let file = step.files[1].filter(|it| it.file_number != target.table.filenode);
    let Some(file) = file.filter(|_| !added.is_empty()) else {
        return Ok(None);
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
                [Some(old), _] => {
                    if old.has_missing_value {
                        *value = Some(old.clone());
                    }
                    if value.is_some() && converted.contains(&old.number) {
                        return Ok(Some(column.clone()));
                    }
                }
                [None, Some(new)] if !new.initial_value.contains('(') => {
                    if !rewrite.has_updates(snapshots).await?
                        && lacks_default_value(&after, oid, new).await?
                    {
                        return Ok(Some(column.clone()));
                    }
                    *value = Some(new.clone()).filter(|it| it.initial_value != "NULL");
                }
                _ => {}
            }
        }
    }
    for (column, value) in added {
        if let Some(old) = value {
            // The text of a `regclass` or similar value is a name, which may have passed to another object.
            if old.type_oid != column.type_oid
                || !old.type_parts.is_subset(&column.type_parts)
                || old.base_type.starts_with("reg")
                    && !column.initial_value.starts_with(&old.initial_value)
            {
                return Ok(Some(column.clone()));
            }
            column.initial_value = old.initial_value;
        }
    }
    Ok(None)
}
