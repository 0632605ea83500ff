//! Finds the tables that a request selects.

use crate::ledger::list_new_oids;
use crate::names::{find_masked_columns, list_table_names};
use crate::names::{report_ambiguous_table, resolve_name};
use crate::sessions::{SessionPool, Snapshots};
use outcomes::ErrorCode;
use pg_session::Session;
use std::collections::BTreeSet;
use std::collections::{BTreeMap, HashSet};
use types::RelationId;
use undo_plan::Result;
use undo_plan::options::Options;

/// The table named $1, its partitions and its inheritance children.
const LIST_DESCENDANTS: &str = "
WITH RECURSIVE tables (oid) AS (
  SELECT $1::text::regclass::oid UNION SELECT inhrelid FROM tables JOIN pg_inherits ON inhparent = oid)
TABLE tables";

/// The tables $1, their partitions and their inheritance children.
pub const LIST_PARTITIONS: &str = "
WITH RECURSIVE tables (oid) AS (SELECT unnest($1::oid[]) UNION SELECT inhrelid FROM tables JOIN pg_inherits ON inhparent = oid)
TABLE tables";

/// Returns the tables, with their partitions, that a delete from the tables `oids` can change.
pub(crate) async fn list_dependent_tables(session: &Session, oids: &[u32]) -> Result<Vec<u32>> {
    let query = "
WITH RECURSIVE actions (parent, child) AS (
  SELECT confrelid, unnest(conrelid || ARRAY(SELECT relid::oid FROM pg_partition_tree(conrelid)))
  FROM pg_constraint WHERE confdeltype IN ('c', 'n', 'd')
), tables (oid) AS (
  SELECT child FROM actions WHERE parent = ANY ($1) UNION SELECT child FROM tables JOIN actions ON parent = oid)
TABLE tables";
    session.query_values(query, &[&oids]).await
}

/// Returns files whose changes an undo with `options` does not need.
pub async fn list_unselected_files(
    now: &Session,
    options: &Options,
) -> Result<HashSet<RelationId>> {
    let mut oids: Vec<u32> = Vec::new();
    for name in &options.tables {
        match resolve_name(now, name).await {
            Ok(name) => oids.extend(now.query_values::<u32>(LIST_DESCENDANTS, &[&name]).await?),
            // A table that was renamed since could be any.
            Err(error) if error.code == ErrorCode::NotFound => return Ok(HashSet::new()),
            Err(error) => return Err(error),
        }
    }
    if options.includes_cascades {
        oids.extend(list_dependent_tables(now, &oids).await?);
    }
    let query = "
SELECT ARRAY[d.oid, relfilenode] FROM pg_class c, pg_database d
WHERE datname = current_database() AND relkind IN ('r', 't') AND c.oid >= 16384 AND relnamespace <> 'information_schema'::regnamespace
  AND coalesce(pg_partition_root(c.oid), c.oid) NOT IN (SELECT coalesce(pg_partition_root(oid), oid) FROM unnest($1::oid[]) oid)";
    let files: Vec<Vec<u32>> = now.query_values(query, &[&oids]).await?;
    Ok(HashSet::from_iter(files.iter().map(|file| RelationId {
        database: file[0],
        file_number: file[1],
    })))
}

/// Resolves each name to one qualified name, and returns the OIDs of the tables that have it in the first
/// pair of snapshots that knows it. A table in `public` takes precedence, whichever snapshot has it.
pub(crate) async fn select_tables<S: Snapshots>(
    pairs: [&[SessionPool<'_, S>; 2]; 2],
    names: &[String],
) -> Result<HashSet<u32>> {
    let is_public = |name: &String| name.starts_with("public.");
    let mut selection = HashSet::new();
    for name in names {
        let mut candidates = BTreeMap::new();
        for [earlier, later] in pairs {
            let (earlier, later) =
                tokio::try_join!(find_tables(earlier, name), find_tables(later, name))?;
            let mut found = BTreeMap::<String, Vec<u32>>::new();
            for (qualified_name, oids) in earlier.into_iter().chain(later) {
                found.entry(qualified_name).or_default().extend(oids);
            }
            found.append(&mut candidates);
            candidates = found;
            if candidates.keys().any(is_public) {
                candidates.retain(|name, _| is_public(name));
                break;
            }
        }
        if candidates.is_empty() {
            return Err(
                ErrorCode::NotFound.with_message(format!("the database has no table {name:?}"))
            );
        }
        if candidates.len() > 1 {
            return Err(report_ambiguous_table(name, candidates.keys()));
        }
        selection.extend(candidates.into_values().flatten());
    }
    Ok(selection)
}

/// Returns the qualified name of the table `name`, and the OIDs of that table and its descendants.
async fn find_tables(
    pool: &SessionPool<'_, impl Snapshots>,
    name: &str,
) -> Result<Option<(String, Vec<u32>)>> {
    let session = pool.acquire_session().await?;
    session.run_statements("SET search_path = public").await?;
    let resolved = resolve_name(&session, name).await;
    session
        .run_statements("SET search_path = pg_catalog")
        .await?;
    match resolved {
        Ok(name) => {
            let oids = session.query_values(LIST_DESCENDANTS, &[&name]).await?;
            Ok(Some((name, oids)))
        }
        Err(error) if error.code == ErrorCode::NotFound => Ok(None),
        Err(error) => Err(error),
    }
}

/// Returns the columns that `options` leave out of updates. `selected_oids` may be those of an earlier time.
/// `pools` are snapshots at the commits, whose names of tables count too.
pub(crate) async fn list_masked_columns<S: Snapshots>(
    now: &Session,
    pools: [&SessionPool<'_, S>; 3],
    options: &Options,
    selected_oids: Option<&HashSet<u32>>,
) -> Result<BTreeSet<(u32, i16)>> {
    let names = [&options.columns[..], &options.ignored_columns];
    if !options.has_column_filter() {
        return Ok(BTreeSet::new());
    }
    let new_oids = list_new_oids(now).await?;
    let get_new_oid = |oid: &u32| *new_oids.get(oid).unwrap_or(oid);
    let mut earlier_tables = Vec::new();
    if names.into_iter().flatten().any(|it| it.contains('.')) {
        for pool in pools {
            earlier_tables.extend(list_table_names(&*pool.acquire_session().await?).await?);
        }
        earlier_tables
            .iter_mut()
            .for_each(|it| it.oid = get_new_oid(&it.oid));
    }
    let oids = selected_oids.map(|oids| oids.iter().map(get_new_oid).collect());
    find_masked_columns(now, names, oids, earlier_tables).await
}
