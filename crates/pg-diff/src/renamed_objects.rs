//! Gives `regclass` and similar values the names that their objects have in the new branch.

use crate::table::{ColumnPair, Table};
use crate::{Branches, Comparison};
use pg_session::Session;
use std::collections::{BTreeMap, HashMap};
use undo_facts::catalog::load_column_types;
use undo_plan::Result;
use undo_plan::sql::{format_literal, join_list};

/// Returns the names of those objects `oids` that exist. `name_expression` reads the column `id`.
async fn read_names(
    session: &Session,
    name_expression: &str,
    oids: &[u32],
) -> Result<BTreeMap<u32, String>> {
    let query = format!("SELECT {name_expression} FROM unnest($1::oid[]) id");
    let names: Vec<Option<String>> = session.query_values(&query, &[&oids]).await?;
    let pairs = oids.iter().zip(names);
    Ok(pairs
        .filter_map(|(oid, name)| Some((*oid, name?)))
        .collect())
}

/// Returns an expression for the text that `column` of the old row `t` has in the new branch, or `None` if no object was renamed.
pub(crate) async fn build_renamed_text(
    comparison: &Comparison<impl Branches>,
    table: &Table,
    pair: &ColumnPair,
) -> Result<Option<String>> {
    let column = &pair.old;
    if table.reference_types.is_empty() {
        return Ok(None);
    }
    let (old, source) = (&comparison.old, table.format_source());
    let value = format!("t.{}", column.quoted_name);
    let types = load_column_types(old, std::slice::from_ref(column)).await?;
    let numeric_text = types.format_column(column).ok().filter(|it| *it != value);
    let Some((numeric_text, ancestor)) = numeric_text.zip(comparison.get_ancestor_session().await?)
    else {
        return Ok(None);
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
    let (mut old_maps, mut new_maps) = (HashMap::new(), HashMap::new());
    for type_name in &table.reference_types {
        let name = format_name(type_name);
        let (mut names, inherited, mut new_names) = tokio::try_join!(
            read_names(old, &name, &oids),
            read_names(ancestor, &name, &oids),
            read_names(&comparison.new, &name, &oids)
        )?;
        new_names.retain(|oid, _| inherited.contains_key(oid));
        old_maps.insert(type_name.as_str(), format_map(&names));
        names.extend(new_names);
        new_maps.insert(type_name.as_str(), format_map(&names));
    }
    if old_maps == new_maps {
        return Ok(None);
    }
    let [old_text, new_text] = [old_maps, new_maps]
        .map(|maps| types.format_mapped_column(column, &|type_name| maps.get(type_name).cloned()));
    let (old_text, new_text) = (old_text?, new_text?);
    // The cast removes the quotes that the new branch's text lacks.
    let cast = if column.base_type.ends_with("[]") {
        "::text[]::text"
    } else {
        ""
    };
    Ok(Some(format!(
        "(CASE WHEN {old_text} = {new_text} COLLATE \"C\" THEN {value}::text ELSE ({new_text}){cast} END) COLLATE \"C\""
    )))
}

fn format_map(names: &BTreeMap<u32, String>) -> String {
    format!(
        "{}::jsonb",
        format_literal(&serde_json::json!(names).to_string())
    )
}
