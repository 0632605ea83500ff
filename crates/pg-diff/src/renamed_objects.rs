//! Gives `regclass` and similar values the names that their objects have in the new branch.

use crate::repair::catalog::Column;
use crate::sql::join_list;
use crate::table::Table;
use crate::undo::references::ColumnTypes;
use crate::{Branches, Comparison, Result, Session};
use std::collections::HashMap;

/// Returns the names of those objects `oids` that exist. `name_expression` reads the column `id`.
async fn read_names(
    session: &Session,
    name_expression: &str,
    oids: &[u32],
) -> Result<HashMap<u32, String>> {
    let query = format!("SELECT {name_expression} FROM unnest($1::oid[]) id");
    let names: Vec<Option<String>> = session.query_values(&query, &[&oids]).await?;
    let pairs = oids.iter().zip(names);
    Ok(pairs
        .filter_map(|(oid, name)| Some((*oid, name?)))
        .collect())
}

/// Returns the text in the new branch for the old values of `column`, or nothing if no object was renamed.
pub(crate) async fn map_renamed_values(
    comparison: &Comparison<impl Branches>,
    table: &Table,
    column: &Column,
) -> Result<HashMap<String, String>> {
    if table.reference_types.is_empty() {
        return Ok(HashMap::new());
    }
    let (old, source) = (&comparison.old, table.format_source());
    let value = format!("t.{}", column.quoted_name);
    let types = ColumnTypes::load_types(old, std::slice::from_ref(column)).await?;
    let numeric_text = types
        .format_column(column, None)
        .ok()
        .filter(|it| *it != value);
    let Some((numeric_text, ancestor)) = numeric_text.zip(comparison.get_ancestor_session().await?)
    else {
        return Ok(HashMap::new());
    };
    let format_name = |type_name| format!("nullif(id::{type_name}::text, id::text)");
    let name = format!(
        "coalesce({})",
        join_list(table.reference_types.iter().map(format_name))
    );
    // A number in another field of a composite only adds an unused entry.
    let query = format!(
        "SELECT id FROM (
           SELECT DISTINCT least(digits[1]::numeric, 4294967295)::int8::oid AS id
           FROM (SELECT regexp_matches({numeric_text} COLLATE \"C\", '[0-9]{{1,11}}', 'g') AS digits FROM {source} t) matches
         ) numbers WHERE {name} IS NOT NULL"
    );
    let oids: Vec<u32> = old.query_values(&query, &[]).await?;
    let (mut names, inherited, mut renamed) = tokio::try_join!(
        read_names(old, &name, &oids),
        read_names(ancestor, &name, &oids),
        read_names(&comparison.new, &name, &oids)
    )?;
    renamed.retain(|oid, name| inherited.contains_key(oid) && names.get(oid) != Some(name));
    if renamed.is_empty() {
        return Ok(HashMap::new());
    }
    names.extend(renamed);
    let query = format!(
        "SELECT DISTINCT ARRAY[{value}::text, {}] COLLATE \"C\" FROM {source} t WHERE num_nulls({value}) = 0",
        types.format_column(column, Some("$1::text::jsonb"))?
    );
    let names = serde_json::json!(names).to_string();
    let pairs: Vec<Vec<String>> = old.query_values(&query, &[&names]).await?;
    Ok(pairs
        .into_iter()
        .map(|pair| (pair[0].clone(), pair[1].clone()))
        .collect())
}
