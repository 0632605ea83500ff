//! Checks the tables that get a partition or an inheritance child back.
//!
//! PostgreSQL matches the child's columns by name. So each name must still mean the same column of the
//! parent, and that column's values must not have been converted without the child's.

use crate::older_versions::find_recurring_versions;
use crate::recreated_columns::find_current_number;
use crate::transaction::Transaction;
use pg_session::Session;
use undo_facts::catalog::list_columns;
use undo_facts::definitions::SchemaReversal;
use undo_facts::definitions::attachments::Parent;
use undo_facts::rewrites::{find_relation, list_rewrites, list_rewritten_columns};
use undo_facts::sessions::{Snapshots, open_session};
use undo_facts::tables::LIST_PARTITIONS;
use undo_plan::Result;
use undo_plan::refusals::{refuse_reversal, report_conflict};

/// Returns one of the columns `numbers` that a later `ALTER TYPE` may have converted. That rewrites each
/// table below the parent, so one table that exists throughout decides it.
async fn find_converted_column(
    parent: &Parent,
    now: &Session,
    snapshots: &dyn Snapshots,
    numbers: &[i16],
) -> Result<Option<String>> {
    let after = open_session(snapshots, parent.step_end.lsn).await?;
    let mut columns = list_columns(&after, parent.oid).await?;
    columns.retain(|it| numbers.contains(&it.number));
    let query =
        format!("SELECT oid FROM pg_class WHERE relkind = 'r' AND oid IN ({LIST_PARTITIONS})");
    let old_oids: Vec<u32> = after.query_values(&query, &[&vec![parent.oid]]).await?;
    let query = format!("{query} AND oid = ANY ($2) ORDER BY oid DESC LIMIT 1");
    let oid = now
        .query_values(&query, &[&vec![parent.oid], &old_oids])
        .await?
        .pop()
        .unwrap_or(0);
    let (old, new) = tokio::try_join!(find_relation(&after, oid), find_relation(now, oid))?;
    if let Some((old, new)) = old.zip(new) {
        let cuts = parent.step_end..snapshots.resolve_head().await?;
        let (mut file, mut converted) = (Some(old.file), Vec::new());
        if old.file != new.file {
            for rewrite in list_rewrites(snapshots, oid, old.file, cuts).await? {
                converted.extend(list_rewritten_columns(&rewrite, snapshots).await?);
                file = rewrite.new_file;
            }
        }
        if file == Some(new.file) {
            let mut own_columns = list_columns(&after, oid).await?;
            own_columns.retain(|it| converted.contains(&it.number));
            columns.retain(|column| own_columns.iter().any(|it| it.name == column.name));
        }
    }
    Ok(columns.pop().map(|it| it.quoted_name))
}

async fn find_changed_column(
    parent: &Parent,
    now: &Session,
    snapshots: &dyn Snapshots,
) -> Result<Option<String>> {
    let (columns, mut altered) = (list_columns(now, parent.oid).await?, Vec::new());
    let versions = Vec::from_iter(parent.columns.iter().map(|it| &it.version));
    let recurring_versions =
        find_recurring_versions(now, snapshots, &versions, parent.step_end).await?;
    for old in &parent.columns {
        match columns.iter().find(|it| it.name == old.name) {
            Some(new) if new.number == old.number => {
                let may_be_altered =
                    new.version != old.version || recurring_versions.contains(&old.version);
                altered.extend(may_be_altered.then_some(old.number))
            }
            Some(new)
                if find_current_number(now, parent.oid, old.number, &columns).await?
                    != Some(new.number) =>
            {
                return Ok(Some(old.quoted_name.clone()));
            }
            _ => {}
        }
    }
    if altered.is_empty() {
        return Ok(None);
    }
    find_converted_column(parent, now, snapshots, &altered).await
}

/// `ATTACH PARTITION` attaches or builds an index for each of the parent's, and no command detaches one. An index that
/// has become valid since needs that of every partition, like one that was added since.
async fn check_incomplete_indexes(parent: &Parent, now: &Session, name: &str) -> Result<()> {
    let query = "SELECT indexrelid::regclass::text FROM pg_index \
                 WHERE indrelid = $1 AND indexrelid = ANY ($2) AND NOT indisvalid ORDER BY 1";
    let indexes: Vec<String> = now
        .query_values(query, &[&parent.oid, &parent.incomplete_index_oids])
        .await?;
    if indexes.is_empty() {
        return Ok(());
    }
    let indexes = indexes.join(", ");
    Err(refuse_reversal(format!(
        "the drop or detachment of a partition of {name} that had no index attached to {indexes}, because it would get one. \
         Drop {indexes}, which is not valid yet, and create it again after the undo"
    )))
}

pub(crate) async fn check_attachments(
    reversal: &SchemaReversal,
    transaction: &mut Transaction<'_>,
    snapshots: &dyn Snapshots,
) -> Result<()> {
    let session = transaction.session;
    for parent in &reversal.parents {
        let query = "SELECT oid::regclass::text FROM pg_class WHERE oid = $1";
        let Some(name) = session
            .query_values::<String>(query, &[&parent.oid])
            .await?
            .pop()
        else {
            continue;
        };
        session
            .run_statements(&format!("LOCK ONLY {name} IN ACCESS SHARE MODE"))
            .await?;
        check_incomplete_indexes(parent, session, &name).await?;
        if let Some(column) = find_changed_column(parent, session, snapshots).await? {
            transaction.is_refused = true;
            return Err(report_conflict(format!(
                "a later commit has replaced or altered column {column} of {name}"
            )));
        }
    }
    Ok(())
}
