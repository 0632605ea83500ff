//! Finds the children that were written after the named commits, but have had their reference since before them.

use crate::tracing::Tracing;
use crate::transaction::Transaction;
use pg_session::Session;
use serde::Deserialize;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use types::RelationId;
use types::changes::Operation;
use undo_facts::catalog::list_columns;
use undo_facts::lineage::CommitPages;
use undo_facts::rewrites::{find_relation, list_rewrites};
use undo_facts::sessions::open_session;
use undo_plan::Result;
use undo_plan::catalog::ForeignKey;
use undo_plan::positions::{Cut, format_tid};
use undo_plan::rewrites::format_digest;
use undo_plan::sql::{format_literal, join_list};

/// A child that needs a further snapshot to check its earlier versions counts as a later child.
const SNAPSHOT_COUNT_MAX: usize = 16;
const HAS_TID: &str = "ctid = ANY ($1::text[]::tid[])";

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

/// Returns the `ctid`s of those `children` that have the same reference after each commit within `cuts`.
/// The caller checks their last versions. `files` are those at both ends of `cuts`.
async fn list_constant_references(
    tracing: &Tracing<'_>,
    key: &ForeignKey,
    table_oid: u32,
    cuts: Range<Cut>,
    files: [RelationId; 2],
    children: &[Siblings],
) -> Result<HashSet<String>> {
    let snapshots = tracing.snapshots;
    if files[0] != files[1] {
        for rewrite in list_rewrites(snapshots, table_oid, files[0], cuts.clone()).await? {
            let mut pages = CommitPages::new(snapshots, cuts.clone(), rewrite.new_file);
            while let Some(commits) = pages.read_page().await? {
                let mut changes = commits.iter().flat_map(|it| &it.changes);
                if changes.any(|it| matches!(it.operation, Operation::Update(_))) {
                    return Ok(HashSet::new());
                }
            }
        }
    }
    // By the current `ctid`: the first one, and the digest of the reference.
    let mut rows = HashMap::new();
    for Siblings { digest, versions } in children {
        rows.extend(versions.keys().map(|tid| (tid.clone(), (tid, digest))));
    }
    let mut pages = CommitPages::new(snapshots, cuts, Some(files[0]));
    let (mut written_tids, mut snapshot_count) = (HashSet::new(), 0);
    while let Some(commits) = pages.read_page().await? {
        for commit in commits {
            // By the `ctid` of a version that one of these commits wrote: that of its successor, and its row.
            let mut unchecked = HashMap::new();
            for change in commit.list_row_changes(|_| Some(0)) {
                let [old, new] = [change.old, change.new].map(|it| Some(format_tid(it?.1)));
                match old.and_then(|tid| rows.remove_entry(&tid)).zip(new) {
                    Some(((_, row), new)) if written_tids.insert(row.0) => {
                        rows.extend([(new, row)])
                    }
                    Some(((old, row), new)) => unchecked.extend([(old, (new, row))]),
                    None => {}
                }
            }
            if unchecked.is_empty() || snapshot_count == SNAPSHOT_COUNT_MAX {
                continue;
            }
            snapshot_count += 1;
            let session = open_session(snapshots, commit.before).await?;
            let tids = Vec::from_iter(unchecked.keys().cloned());
            let table = read_siblings(&session, key, table_oid, HAS_TID, &tids).await?;
            for Siblings { digest, versions } in table.into_iter().flat_map(|it| it.1) {
                let successors = versions.keys().filter_map(|tid| unchecked.remove(tid));
                rows.extend(successors.filter(|(_, row)| *row.1 == digest));
            }
        }
    }
    Ok(rows.into_values().map(|(tid, _)| tid.clone()).collect())
}

/// Returns an SQL array with the `ctid` and `xmin`, as one text, of each such child among the rows `tids`.
pub(crate) async fn format_older_children(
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
    let current = read_siblings(&now, key, table_oid, HAS_TID, tids).await?;
    let digests = Vec::from_iter(
        current
            .iter()
            .flat_map(|it| &it.1)
            .map(|it| it.digest.clone()),
    );
    let earlier = read_siblings(&before, key, table_oid, "digest = ANY ($1)", &digests).await?;
    let mut versions = Vec::new();
    if let Some(((old_file, mut earlier), (new_file, current))) = earlier.zip(current) {
        let files = [old_file, new_file];
        let constant_tids =
            list_constant_references(tracing, key, table_oid, start..head, files, &earlier).await?;
        earlier.retain_mut(|it| {
            it.versions.retain(|tid, _| constant_tids.contains(tid));
            !it.versions.is_empty()
        });
        let earlier = BTreeMap::from_iter(earlier.iter().map(|it| (&it.digest, it)));
        let groups = Vec::from_iter((0..).zip(&current).filter_map(|(id, new)| {
            let pair = [earlier.get(&new.digest)?, new];
            Some((
                id,
                pair.map(|it| Vec::from_iter(it.versions.keys().cloned())),
            ))
        }));
        let linked = tracing.list_linked_rows(transaction, table_oid, start..head, files, &groups);
        for (id, tid) in linked.await? {
            versions.push(format_literal(&format!(
                "{tid}{}",
                current[id as usize].versions[&tid]
            )));
        }
    }
    Ok(format!("ARRAY[{}]::text[]", join_list(versions)))
}
