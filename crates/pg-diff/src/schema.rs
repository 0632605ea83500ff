//! Lists the schema objects and large objects that differ.

use crate::merge::{KeyOrder, Merge, Row, format_text_order};
use crate::table::{Side, TablePair};
use outcomes::{DiffEntry, SchemaDifference};
use pg_session::{Output, Session};
use postgres_protocol::escape::escape_literal;
use std::collections::BTreeSet;
use types::names::TRUSTED_STATEMENT_PREFIX;
use undo_plan::Result;
use undo_plan::sql::{join_list, join_with};

const LIST_OBJECTS: &str = include_str!("schema.sql");

/// Reads an object in parts of 1 MiB, because it can exceed the size of a value.
const LIST_LARGE_OBJECTS: &str = "
SELECT '', lpad(oid::text, 10), 'large object', oid::text, (
  WITH RECURSIVE parts (byte_count, digest, is_last) AS (
    SELECT 0::int8, ''::bytea, false
    UNION ALL
    SELECT byte_count + length(part), sha256(digest || part), length(part) < 1048576
    FROM parts, lo_get(oid, byte_count, 1048576) part WHERE NOT is_last)
  SELECT format('%s bytes DIGEST %s', byte_count, left(encode(digest, 'hex'), 32)) FROM parts WHERE is_last
) || concat(' OWNER ' || lomowner::regrole, ' PRIVILEGES ' || (SELECT array_agg(item::text ORDER BY item::text) FROM unnest(lomacl) item)::text)
FROM pg_largeobject_metadata";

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
    write_differences(old, new, &query, output).await
}

/// Compares the large objects that a column of `tables` refers to in either branch, or all if there are no tables.
/// Returns how many differ.
pub(crate) async fn compare_large_objects(
    old: &Session,
    new: &Session,
    tables: &[TablePair],
    output: &mut Output,
) -> Result<u64> {
    let mut oids = BTreeSet::<u32>::new();
    for pair in tables {
        for (side, session, table) in [
            (Side::Old, old, Some(&pair.old).filter(|_| !pair.is_added)),
            (Side::New, new, pair.new.as_ref()),
        ] {
            let columns = pair.columns.iter().filter_map(|it| it.get_column(side));
            for (table, column) in columns.filter_map(|it| Some((table?, it))) {
                if column.base_type == "oid" {
                    let query = format!(
                        "SELECT DISTINCT {0}::oid FROM {1} WHERE {0} IS NOT NULL",
                        column.quoted_name,
                        table.format_source()
                    );
                    oids.extend(session.query_values::<u32>(&query, &[]).await?);
                }
            }
        }
    }
    let condition = match tables {
        [] => "true".to_owned(),
        _ if oids.is_empty() => return Ok(0),
        _ => format!("oid = ANY ('{{{}}}')", join_with(",", oids)),
    };
    let query = format!(
        "{TRUSTED_STATEMENT_PREFIX}{LIST_LARGE_OBJECTS} WHERE {condition} ORDER BY pg_largeobject_metadata.oid"
    );
    write_differences(old, new, &query, output).await
}

/// `query` returns two sort keys, and each object's type, name and definition, in the order of `KEY_ORDERS`.
async fn write_differences(
    old: &Session,
    new: &Session,
    query: &str,
    output: &mut Output,
) -> Result<u64> {
    let mut merge = Merge::open(
        [(old, Some(query)), (new, Some(query))],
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
