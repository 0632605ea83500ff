//! Lists the schema objects that differ.

use crate::merge::{KeyOrder, Merge, Row, format_text_order};
use crate::sql::join_list;
use crate::table::TablePair;
use crate::{Output, Result, Session};
use api::{DiffEntry, SchemaDifference};
use postgres_protocol::escape::escape_literal;

const LIST_OBJECTS: &str = include_str!("schema.sql");
const KEY_ORDERS: [KeyOrder; 4] = [KeyOrder::Text; 4];

/// Compares the objects of `tables`, or all objects if there are none. Returns how many differ.
pub(crate) async fn compare_schemas(
    old: &Session,
    new: &Session,
    tables: &[TablePair],
    output: &mut Output,
) -> Result<u64> {
    let names: Vec<String> = tables
        .iter()
        .flat_map(|pair| std::iter::once(&pair.old).chain(&pair.new))
        .flat_map(|table| table.partition_names.iter().chain([&table.name]))
        .map(|name| escape_literal(name))
        .collect();
    let condition = if names.is_empty() {
        "true".to_owned()
    } else {
        format!("parent IN ({})", names.join(", "))
    };
    let sort_keys =
        join_list(["parent", "rank::text", "object_type", "name"].map(format_text_order));
    let query = format!(
        "SELECT parent COLLATE \"C\", rank::text COLLATE \"C\", object_type COLLATE \"C\", name COLLATE \"C\", definition
         FROM ({LIST_OBJECTS}) objects (parent, rank, object_type, name, definition)
         WHERE {condition} ORDER BY {sort_keys}"
    );
    let mut merge = Merge::open(
        [(old, Some(&query)), (new, Some(&query))],
        &KEY_ORDERS,
        usize::MAX,
        "the schema",
    )
    .await?;
    let mut difference_count = 0;
    while let Some(pair) = merge.read_pair().await? {
        let get_field = |row: &Row, index: usize| {
            row.list_values()
                .get(index)
                .copied()
                .flatten()
                .unwrap_or_default()
                .to_owned()
        };
        let (change, row, old, new) = pair.get_parts();
        let difference = SchemaDifference {
            change,
            object_type: get_field(row, 2),
            name: get_field(row, 3),
            old: old.map(|row| get_field(row, 4)),
            new: new.map(|row| get_field(row, 4)),
        };
        output.send_entry(&DiffEntry::Schema(difference)).await?;
        difference_count += 1;
    }
    output.flush_buffer().await?;
    Ok(difference_count)
}
