//! Reads the large objects that a script's values refer to, and that the new branch lacks.

use crate::recurring_xids::Wraparound;
use crate::table::Side;
use crate::{Branches, Comparison};
use pg_session::Session;
use pg_session::spool::{Spool, spool_query};
use serde::Deserialize;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use types::changes::{Commit, RowVersion};
use types::names::TRUSTED_STATEMENT_PREFIX;
use undo_facts::large_objects::LargeObjects;
use undo_plan::Result;
use undo_plan::sql::join_with;
use undo_plan::statements::large_objects::SELECT_STATEMENT;

const CHUNK_BYTES: usize = 64 << 10;

#[derive(Deserialize)]
struct Property {
    oid: u32,
    value: String,
}

/// Returns `expression` for each of the objects `oids` that exists.
async fn read_properties(
    session: &Session,
    expression: &str,
    oids: &[u32],
) -> Result<HashMap<u32, String>> {
    let query = format!(
        "{TRUSTED_STATEMENT_PREFIX}SELECT oid::int8, {expression}::text AS value FROM pg_largeobject_metadata WHERE oid = ANY ($1)"
    );
    let properties: Vec<Property> = session.query_records(&query, &[&oids]).await?;
    Ok(properties
        .into_iter()
        .map(|it| (it.oid, it.value))
        .collect())
}

/// The row of a large object in `pg_largeobject_metadata`, where the branches diverged or after a rewrite.
#[derive(Clone, Deserialize)]
struct InheritedRow {
    oid: u32,
    xmin: String,
    version: RowVersion,
}

async fn read_inherited_rows(session: &Session, oids: &[u32]) -> Result<Vec<InheritedRow>> {
    let query = "
SELECT m.oid::int8, m.xmin::text,
  json_build_array(ARRAY[d.oid, pg_relation_filenode(m.tableoid)]::int8[], translate(m.ctid::text, '()', '[]')::json) AS version
FROM pg_largeobject_metadata m, pg_database d WHERE m.oid = ANY ($1) AND datname = current_database()";
    session.query_records(query, &[&oids]).await
}

/// Leaves in `rows` those for which the value in `xmins` can only belong to one transaction of `side`.
async fn remove_ambiguous_rows(
    comparison: &Comparison<impl Branches>,
    side: Side,
    rows: &mut Vec<InheritedRow>,
    xmins: &HashMap<u32, String>,
) -> Result<()> {
    let Some(file) = rows.first().map(|row| row.version.0) else {
        return Ok(());
    };
    let versions = Vec::from_iter(rows.iter().map(|row| &row.xmin));
    let wraparound = Wraparound::load(comparison, side, &versions).await?;
    let mut recurring = wraparound.recurring_versions;
    if !recurring.is_empty()
        && let Some(commits) = comparison
            .branches
            .list_diverged_commits(side, file)
            .await?
        && commits
            .iter()
            .all(|it| !it.dropped_relations.contains(&file))
    {
        let writers = commits.iter().filter(|it| !it.changes.is_empty());
        let xids = writers.flat_map(Commit::iter_xids);
        let xids = HashSet::<_>::from_iter(xids.map(|xid| xid.to_string()));
        recurring.retain(|xmin| xids.contains(xmin));
    }
    rows.retain(|row| {
        if xmins.get(&row.oid) == Some(&row.xmin) {
            !recurring.contains(&row.xmin)
        } else {
            !wraparound.has_repeated_xids
        }
    });
    Ok(())
}

/// Returns the objects whose current row in `side`, which has the value in `xmins`, continues one of `rows`.
/// A grant or a new owner updates the row, whereas `lo_unlink` deletes it. `VACUUM FULL` moves it to another file.
async fn list_originals(
    branches: &impl Branches,
    side: Side,
    mut rows: Vec<InheritedRow>,
    xmins: &HashMap<u32, String>,
) -> Result<HashSet<u32>> {
    let (mut originals, mut rewrite_lsn) = (HashSet::new(), None);
    loop {
        let Some(file) = rows.first().map(|row| row.version.0) else {
            return Ok(originals);
        };
        let commits = branches.list_diverged_commits(side, file).await?;
        let commits = commits.unwrap_or_default();
        // The transaction of a `CLUSTER` may have replaced an object before `rows` were read.
        if commits
            .iter()
            .any(|it| Some(it.after) == rewrite_lsn && !it.changes.is_empty())
        {
            return Ok(originals);
        }
        let unchanged = rows.extract_if(.., |row| xmins.get(&row.oid) == Some(&row.xmin));
        originals.extend(unchanged.map(|row| row.oid));
        let rewrite = commits
            .iter()
            .find(|it| it.dropped_relations.contains(&file));
        rewrite_lsn = rewrite.map(|commit| commit.after);
        let mut oids: HashMap<_, _> = rows.iter().map(|row| (row.version, row.oid)).collect();
        for commit in &commits {
            let xids = commit
                .subtransactions
                .iter()
                .copied()
                .chain([commit.full_xid as u32]);
            let xids: HashSet<String> = xids.map(|xid| xid.to_string()).collect();
            for row in commit.list_row_changes(|file| Some(file.file_number)) {
                if let Some(oid) = row.old.and_then(|old| oids.remove(&old))
                    && let Some(new) = row.new
                {
                    if xmins.get(&oid).is_some_and(|xmin| xids.contains(xmin)) {
                        originals.insert(oid);
                    } else if rewrite_lsn.is_none_or(|lsn| commit.after <= lsn) {
                        oids.insert(new, oid);
                    }
                }
            }
        }
        let Some(lsn) = rewrite_lsn.filter(|_| !oids.is_empty()) else {
            return Ok(originals);
        };
        let Some(session) = branches.open_past_session(side, lsn).await? else {
            return Ok(originals);
        };
        session.begin_snapshot(&[]).await?;
        rows = read_inherited_rows(&session, &Vec::from_iter(oids.into_values())).await?;
    }
}

/// Returns those of `oids` that exist in the old branch, and are absent or another object in the new one.
///
/// Both branches assign the same OIDs and transaction IDs after they diverge, so only an object of their
/// ancestor can have other contents and still be the same.
async fn list_missing_objects(
    comparison: &Comparison<impl Branches>,
    mut oids: Vec<u32>,
) -> Result<Vec<u32>> {
    let Comparison {
        old, new, branches, ..
    } = comparison;
    let old_xmins = read_properties(old, "xmin", &oids).await?;
    oids.retain(|oid| old_xmins.contains_key(oid));
    let new_xmins = read_properties(new, "xmin", &oids).await?;
    if new_xmins.is_empty() {
        return Ok(oids);
    }
    // The objects that both branches have, and that are not known to be the same yet.
    let mut unproven = Vec::from_iter(oids.extract_if(.., |oid| new_xmins.contains_key(oid)));
    let mut rows = match comparison.get_ancestor_session().await? {
        Some(ancestor) => read_inherited_rows(ancestor, &unproven).await?,
        None => Vec::new(),
    };
    remove_ambiguous_rows(comparison, Side::Old, &mut rows, &old_xmins).await?;
    remove_ambiguous_rows(comparison, Side::New, &mut rows, &new_xmins).await?;
    let is_unchanged = |row: &&InheritedRow| {
        [&old_xmins, &new_xmins]
            .iter()
            .all(|it| it.get(&row.oid) == Some(&row.xmin))
    };
    let unchanged: HashSet<u32> = rows
        .iter()
        .filter(is_unchanged)
        .map(|row| row.oid)
        .collect();
    unproven.retain(|oid| !unchanged.contains(oid));
    let read_digests = |session| read_properties(session, "sha256(lo_get(oid))", &unproven);
    let (old_digests, new_digests) = tokio::try_join!(read_digests(old), read_digests(new))?;
    let has_other_contents = |oid: &u32| old_digests.get(oid) != new_digests.get(oid);
    unproven.retain(has_other_contents);
    rows.retain(|row| has_other_contents(&row.oid));
    let old_originals = list_originals(branches, Side::Old, rows.clone(), &old_xmins).await?;
    let new_originals = list_originals(branches, Side::New, rows, &new_xmins).await?;
    unproven.retain(|oid| !(old_originals.contains(oid) && new_originals.contains(oid)));
    oids.extend(unproven);
    Ok(oids)
}

/// The executor reports a conflict for a missing object whose OID another one has.
pub(crate) async fn read_missing_objects(
    comparison: &Comparison<impl Branches>,
    oids: Vec<u32>,
    spool: &Arc<Spool>,
) -> Result<Option<LargeObjects>> {
    let (old, oids) = (
        &comparison.old,
        list_missing_objects(comparison, oids).await?,
    );
    if oids.is_empty() {
        return Ok(None);
    }
    let source = format!("unnest('{{{}}}'::oid[]) object_oid", join_with(",", oids));
    let states = format!(
        "SELECT 0, is_after, object_oid, CASE WHEN NOT is_after THEN 'present' END, {SELECT_STATEMENT}
         FROM {source}, unnest(ARRAY[false, true]) is_after"
    );
    let contents = format!(
        "{TRUSTED_STATEMENT_PREFIX}SELECT 0, object_oid, start, lo_get(object_oid, start, {CHUNK_BYTES})
         FROM {source}, generate_series(0, length(lo_get(object_oid)) - 1, {CHUNK_BYTES}) start"
    );
    Ok(Some(LargeObjects {
        states: spool_query(old, &states, spool).await?,
        contents: spool_query(old, &contents, spool).await?,
    }))
}
