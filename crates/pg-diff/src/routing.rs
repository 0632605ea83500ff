//! Finds the partition of the new branch that accepts an old row. The new branch evaluates its partition
//! constraints itself, because they can refer to its own OIDs, types, functions and columns.

use crate::table::{Leaf, Table};
use pg_session::Session;
use undo_facts::catalog::list_columns;
use undo_plan::Result;
use undo_plan::changes::{Identity, SourceColumn};
use undo_plan::sql::{decode_field, format_literal, join_list};

pub(crate) struct Router<'a> {
    session: &'a Session,
    query: String,
    /// The indexes of the values that `query` needs.
    value_indexes: Vec<usize>,
}

impl<'a> Router<'a> {
    /// `table` is a partitioned table of `session`, and `sources` are the columns of the old rows.
    pub async fn prepare(
        session: &'a Session,
        table: &Table,
        sources: &[SourceColumn],
    ) -> Result<Self> {
        let (mut values, mut value_indexes) = (Vec::new(), Vec::new());
        for column in list_columns(session, table.oid).await? {
            let may_use_column =
                |leaf: &Leaf| leaf.partition_constraint.contains(&column.quoted_name);
            if !table.leaves.iter().any(may_use_column) {
                continue;
            }
            let (identity, mut value) = (Identity::Name(column.name), column.initial_value);
            if let Some(index) = sources.iter().position(|it| it.identity == identity) {
                value = format!("fields ->> {}", value_indexes.len());
                value_indexes.push(index);
            }
            values.push(format!(
                "({value})::{}{} AS {}",
                column.base_type, column.collation_clause, column.quoted_name
            ));
        }
        let format_case = |leaf: &Leaf| {
            format!(
                " WHEN {} THEN {}",
                leaf.partition_constraint,
                format_literal(&leaf.name)
            )
        };
        let cases: String = table.leaves.iter().map(format_case).collect();
        let query = format!(
            "SELECT (SELECT CASE WHEN false THEN ''{cases} END FROM (SELECT {}) old_row)
             FROM json_array_elements($1::text::json) WITH ORDINALITY old_rows (fields, number) ORDER BY number",
            join_list(values)
        );
        Ok(Self {
            session,
            query,
            value_indexes,
        })
    }

    /// Returns the name of each row's partition, if it has one. Values are in the text format of `COPY`.
    pub async fn find_leaves(&self, rows: &[&[&str]]) -> Result<Vec<Option<String>>> {
        let select_values = |row: &&[&str]| {
            Vec::from_iter(
                self.value_indexes
                    .iter()
                    .map(|index| decode_field(row[*index])),
            )
        };
        let rows = serde_json::Value::from_iter(rows.iter().map(select_values)).to_string();
        self.session.query_values(&self.query, &[&rows]).await
    }
}
