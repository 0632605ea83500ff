//! Finds the values of a recreated child's rows in the columns that its parent has gained or converted.
//!
//! The catalog keeps neither a `USING` expression nor an earlier default. The only evidence is a table of the
//! same hierarchy that was not rewritten: its values were not converted, and it still has its `attmissingval`.

use crate::executor::catalog::{Column, list_columns};
use crate::table::{Table, find_new_name, match_columns};
use crate::{Branches, Comparison, Result, Session, refuse_request};
use serde::Deserialize;
use std::collections::{BTreeMap, HashSet};

const LIST_HIERARCHY: &str = "
WITH RECURSIVE tree (oid) AS (SELECT $1::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = oid)
SELECT oid::int8, relfilenode::int8 AS filenode, relnatts AS column_count FROM tree JOIN pg_class USING (oid)";

/// The value of column $3 in rows that are older than it, for the tables $1, which had $2 columns. $4: it was added since.
const LIST_INITIAL_VALUES: &str = "
SELECT DISTINCT quote_nullable(CASE WHEN $4 THEN (attmissingval::text::text[])[1] END)
FROM unnest($1::oid[], $2::int2[]) tables (oid, column_count) JOIN pg_attribute ON attrelid = oid
WHERE attname = $3 AND (attnum > column_count) = $4";

#[derive(Deserialize)]
struct TableFile {
    oid: u32,
    filenode: u32,
    column_count: i16,
}

async fn list_hierarchy(session: &Session, root: &Table) -> Result<Vec<TableFile>> {
    session.query_records(LIST_HIERARCHY, &[&root.oid]).await
}

/// Returns the literals of the added columns, by old table OID and column name. `parents` has each parent's name
/// and those of its recreated descendants. Refuses a descendant that has rows and a column with an unknown value.
pub(crate) async fn read_inherited_values(
    comparison: &Comparison<impl Branches>,
    parents: &[(&str, &[String])],
) -> Result<BTreeMap<u32, BTreeMap<String, String>>> {
    let Comparison { old, new, .. } = comparison;
    let mut values = BTreeMap::<u32, BTreeMap<String, String>>::new();
    let (mut known_columns, mut unknown_columns) = (HashSet::new(), Vec::new());
    for &(name, child_names) in parents {
        let new_name = find_new_name(comparison, name).await?;
        let (Some(parent), Some(new_parent)) =
            tokio::try_join!(Table::load(old, name), Table::load(new, &new_name))?
        else {
            continue;
        };
        let pairs = match_columns(comparison, &parent, Some(&new_parent)).await?;
        let find_old_type = |column: &Column| {
            let pair = pairs.iter().find(|it| {
                it.new
                    .as_ref()
                    .is_some_and(|new| new.number == column.number)
            });
            pair.map(|it| &it.old.type_name)
        };
        let mut columns = list_columns(new, new_parent.oid).await?;
        columns.retain(|it| {
            it.generation_expression.is_none() && find_old_type(it) != Some(&it.type_name)
        });
        if columns.is_empty() {
            continue;
        }
        let tables = list_hierarchy(old, &parent).await?;
        let mut unchanged_tables = Vec::from_iter(tables.iter().filter(|it| it.filenode != 0));
        // Rewrites in both branches can yield the same filenode, which their ancestor then lacks.
        let ancestor = comparison.get_ancestor_session().await?;
        for (session, root) in [(new, &new_parent), (ancestor.unwrap_or(old), &parent)] {
            let files = list_hierarchy(session, root).await?;
            let files: HashSet<_> = files.iter().map(|it| (it.oid, it.filenode)).collect();
            unchanged_tables.retain(|it| files.contains(&(it.oid, it.filenode)));
        }
        let (oids, column_counts): (Vec<u32>, Vec<i16>) = unchanged_tables
            .iter()
            .map(|it| (it.oid, it.column_count))
            .unzip();
        for column in columns {
            let is_added = find_old_type(&column).is_none();
            let literals: Vec<String> = new
                .query_values(
                    LIST_INITIAL_VALUES,
                    &[&oids, &column_counts, &column.name, &is_added],
                )
                .await?;
            // An UPDATE has filled a column that was added as NULL and is now required.
            if literals.len() != 1 || is_added && column.is_required && literals == ["NULL"] {
                unknown_columns.push((name, child_names, column, is_added));
                continue;
            }
            for table in &tables {
                known_columns.insert((table.oid, column.name.clone()));
                if is_added {
                    values
                        .entry(table.oid)
                        .or_default()
                        .insert(column.name.clone(), literals[0].clone());
                }
            }
        }
    }
    for (parent_name, child_names, column, is_added) in unknown_columns {
        for name in child_names {
            let child = Table::load(old, name).await?;
            if let Some(child) =
                child.filter(|it| !known_columns.contains(&(it.oid, column.name.clone())))
            {
                check_unknown_column(comparison, parent_name, &child, &column, is_added).await?;
            }
        }
    }
    Ok(values)
}

/// Refuses `child` if one of its rows needs a value for the parent's `column`.
async fn check_unknown_column(
    comparison: &Comparison<impl Branches>,
    parent_name: &str,
    child: &Table,
    column: &Column,
    is_added: bool,
) -> Result<()> {
    let Comparison { old, new, .. } = comparison;
    // A detached table keeps its types, and the columns that it already has.
    let query = "SELECT EXISTS (SELECT FROM pg_attribute WHERE attrelid = to_regclass($1) AND (attname = $2 OR NOT $3))";
    let is_kept: bool = new
        .query_values(query, &[&child.name, &column.name, &is_added])
        .await?[0];
    let query = format!("SELECT EXISTS (SELECT FROM {})", child.format_source());
    if is_kept || !old.query_values::<bool>(&query, &[]).await?[0] {
        return Ok(());
    }
    let (change, expression) = if is_added {
        ("added", "the value that existing rows got")
    } else {
        ("changed the type of", "the USING expression")
    };
    Err(refuse_request(format!(
        "a script cannot restore the rows of {}, because branch {:?} has {change} column {parent_name}.{}, \
         and {expression} is unknown; run the same ALTER TABLE in branch {:?} first",
        child.name, new.branch, column.quoted_name, old.branch
    )))
}
