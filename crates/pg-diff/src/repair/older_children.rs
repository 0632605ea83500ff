//! Finds the children that were written after the named commits, but already had their reference before them.

use super::catalog::{ForeignKey, list_columns};
use super::tracing::Tracing;
use super::transaction::Transaction;
use crate::sql::{format_literal, join_list};
use crate::undo::Cut;
use crate::undo::rewrites::{find_relation, format_digest};
use crate::undo::sessions::open_session;
use crate::{Result, Session};
use serde::Deserialize;
use std::collections::BTreeMap;
use types::RelationId;

/// The rows of one table that have the same values in a foreign key's columns.
#[derive(Deserialize)]
struct Siblings {
    digest: String,
    /// The `xmin` of each, by `ctid`.
    versions: BTreeMap<String, String>,
}

/// Returns the table's file and its rows that satisfy `condition`, in which `$1` is `values`.
async fn read_siblings(
    session: &Session,
    key: &ForeignKey,
    table_oid: u32,
    condition: &str,
    values: &[String],
) -> Result<Option<(RelationId, Vec<Siblings>)>> {
    let mut columns = list_columns(session, key.child.table_oids[0]).await?;
    columns.retain(|it| key.child.column_numbers.contains(&it.number));
    let own_columns = list_columns(session, table_oid).await?;
    columns.retain(|column| own_columns.iter().any(|it| it.name == column.name));
    let table = find_relation(session, table_oid).await?;
    let Some(table) = table.filter(|_| columns.len() == key.parts.len()) else {
        return Ok(None);
    };
    let digest = format_digest(&Vec::from_iter(
        columns.into_iter().map(|it| it.quoted_name),
    ));
    let query = format!(
        "SELECT digest, json_object_agg(ctid, xmin::text) AS versions
FROM (SELECT ctid, xmin, {digest} COLLATE \"C\" AS digest FROM ONLY {}) t WHERE {condition} GROUP BY 1",
        table.name
    );
    Ok(Some((
        table.file,
        session.query_records(&query, &[&values]).await?,
    )))
}

/// Returns an SQL array with the `ctid` and `xmin`, as one text, of each such child among the rows `tids`.
pub(super) async fn format_older_children(
    transaction: &mut Transaction<'_>,
    tracing: &Tracing<'_>,
    key: &ForeignKey,
    table_oid: u32,
    tids: &[String],
    start: Cut,
) -> Result<String> {
    let head = tracing.snapshots.resolve_head().await?;
    let (before, now) = tokio::try_join!(
        open_session(tracing.snapshots, start.lsn),
        open_session(tracing.snapshots, head.lsn)
    )?;
    let current =
        read_siblings(&now, key, table_oid, "ctid = ANY ($1::text[]::tid[])", tids).await?;
    let digests = Vec::from_iter(
        current
            .iter()
            .flat_map(|it| &it.1)
            .map(|it| it.digest.clone()),
    );
    let earlier = read_siblings(&before, key, table_oid, "digest = ANY ($1)", &digests).await?;
    let mut versions = Vec::new();
    if let Some(((old_file, earlier), (new_file, current))) = earlier.zip(current) {
        let earlier = BTreeMap::from_iter(earlier.iter().map(|it| (&it.digest, it)));
        let groups = Vec::from_iter((0..).zip(&current).filter_map(|(id, new)| {
            let pair = [earlier.get(&new.digest)?, new];
            Some((
                id,
                pair.map(|it| Vec::from_iter(it.versions.keys().cloned())),
            ))
        }));
        let linked = tracing.list_linked_rows(
            transaction,
            table_oid,
            start..head,
            [old_file, new_file],
            &groups,
        );
        for (id, tid) in linked.await? {
            versions.push(format_literal(&format!(
                "{tid}{}",
                current[id as usize].versions[&tid]
            )));
        }
    }
    Ok(format!("ARRAY[{}]::text[]", join_list(versions)))
}
