//! Finds what a table that a script recreates must change to become the child of its former parent again.

use crate::conversion::check_conversions;
use crate::inherited_values::read_inherited_values;
use crate::table::{ColumnPair, Table, find_new_name, match_columns};
use crate::undo::definitions::ParentChanges;
use crate::{Branches, Comparison, Result, refuse_request};
use serde::Deserialize;

/// The ancestors of the tables $1, other than those tables.
const LIST_ANCESTORS: &str = "
WITH RECURSIVE ancestors (child, oid) AS (
  SELECT oid, oid FROM unnest($1::oid[]) oid UNION SELECT child, inhparent FROM ancestors JOIN pg_inherits ON inhrelid = oid)
SELECT oid::regclass::text AS name, array_agg(child::regclass::text ORDER BY child) AS child_names
FROM ancestors WHERE oid <> ALL ($1) GROUP BY oid ORDER BY oid";

#[derive(Deserialize)]
struct Ancestor {
    name: String,
    child_names: Vec<String>,
}

/// Returns the old table `name` and its columns, which have no new version if the new branch lacks it.
pub(crate) async fn load_columns(
    comparison: &Comparison<impl Branches>,
    name: &str,
    new_name: &str,
) -> Result<Option<(Table, Vec<ColumnPair>)>> {
    let (old, new) = tokio::try_join!(
        Table::load(&comparison.old, name),
        Table::load(&comparison.new, new_name)
    )?;
    let Some(old) = old else {
        return Ok(None);
    };
    let columns = match_columns(comparison, &old, new.as_ref()).await?;
    Ok(Some((old, columns)))
}

/// Refuses a parent's new type that would change a value of one of the tables `oids`.
pub(crate) async fn list_parent_changes(
    comparison: &Comparison<impl Branches>,
    oids: &[u32],
) -> Result<ParentChanges> {
    let (old, mut changes) = (&comparison.old, ParentChanges::default());
    let ancestors: Vec<Ancestor> = old.query_records(LIST_ANCESTORS, &[&oids]).await?;
    for Ancestor { name, child_names } in &ancestors {
        let new_name = find_new_name(comparison, name).await?;
        let Some((parent, pairs)) = load_columns(comparison, name, &new_name).await? else {
            continue;
        };
        let mut pairs = Vec::from_iter(pairs.into_iter().filter_map(|it| Some((it.old, it.new?))));
        pairs.retain(|(old, new)| (&old.name, &old.type_name) != (&new.name, &new.type_name));
        let renamed = pairs.iter().filter(|(old, new)| old.name != new.name);
        changes
            .renamed_columns
            .extend(renamed.map(|(old, _)| (parent.oid, old.number)));
        for name in child_names.iter().filter(|_| !pairs.is_empty()) {
            let Some((child, columns)) = load_columns(comparison, name, name).await? else {
                continue;
            };
            let mut conversions = Vec::new();
            for ColumnPair {
                old: column, new, ..
            } in columns
            {
                let Some((_, inherited)) = pairs.iter().find(|it| it.0.name == column.name) else {
                    continue;
                };
                let id = (child.oid, column.number);
                match new {
                    // A detached table keeps its types, because it may have newer values.
                    Some(new) if new.type_name != inherited.type_name => {
                        return Err(refuse_request(format!(
                            "a script cannot attach {name} to {}, because its column {} has type {} instead of {}; \
                             convert it with ALTER TABLE in branch {:?} first",
                            parent.name,
                            new.quoted_name,
                            new.type_name,
                            inherited.type_name,
                            comparison.new.branch
                        )));
                    }
                    Some(new) => changes
                        .renamed_columns
                        .extend((new.name == inherited.name).then_some(id)),
                    None if column.type_name != inherited.type_name
                        && column.generation_expression.is_none() =>
                    {
                        let command = format!(
                            "ALTER TABLE {name} ALTER {} TYPE {} {} USING NULL",
                            column.quoted_name, inherited.type_name, inherited.collation_clause
                        );
                        changes.type_commands.insert(id, command);
                        conversions.push(ColumnPair {
                            old: column,
                            new: Some(inherited.clone()),
                            renamed_text: None,
                        });
                    }
                    None => {}
                }
            }
            check_conversions(old, &comparison.new, &child, &conversions).await?;
        }
    }
    let parents = Vec::from_iter(ancestors.iter().map(|it| (&*it.name, &*it.child_names)));
    changes.added_values = read_inherited_values(comparison, &parents).await?;
    Ok(changes)
}
