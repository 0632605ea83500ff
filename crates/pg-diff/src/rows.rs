//! Lists the rows of a table that differ.

use crate::candidates::find_candidates;
use crate::filters::{has_filters, is_selected};
use crate::merge::{Merge, Pair};
use crate::table::{Side, TablePair};
use crate::{Branches, Comparison};
use outcomes::Diff;
use outcomes::{ColumnValues, DiffEntry, RowDifference, TableSummary};
use pg_session::Output;
use undo_plan::Result;

/// The differences of one table, counted as they are read.
pub(crate) struct Differences<'a> {
    merge: Merge<'a>,
    request: &'a Diff,
    table: &'a TablePair,
    summary: TableSummary,
}

impl<'a> Differences<'a> {
    pub async fn open(
        comparison: &'a Comparison<impl Branches>,
        table: &'a TablePair,
    ) -> Result<Self> {
        let Comparison { old, new, .. } = comparison;
        let candidates = find_candidates(comparison, table).await?;
        let [old_source, new_source] = &candidates.sources;
        let old_query = (!table.is_added).then(|| table.select_sorted_rows(Side::Old, old_source));
        let new_query = table
            .new
            .as_ref()
            .map(|_| table.select_sorted_rows(Side::New, new_source));
        let queries = [(old, old_query.as_deref()), (new, new_query.as_deref())];
        let field_count = table.key_orders.len() + table.columns.len();
        Ok(Self {
            merge: Merge::open(queries, &table.key_orders, field_count, &table.old.name).await?,
            request: &comparison.request,
            table,
            summary: TableSummary {
                table: table.old.name.clone(),
                equal_row_count: candidates
                    .other_row_count
                    .filter(|_| !has_filters(&comparison.request)),
                ..TableSummary::default()
            },
        })
    }

    pub async fn read_pair(&mut self) -> Result<Option<Pair>> {
        let mut pair = self.merge.read_pair().await?;
        while has_filters(self.request)
            && pair
                .as_ref()
                .is_some_and(|it| !is_selected(self.request, self.table, it))
        {
            pair = self.merge.read_pair().await?;
        }
        match pair {
            Some(Pair::Missing(_)) => self.summary.missing_row_count += 1,
            Some(Pair::Changed { .. }) => self.summary.changed_row_count += 1,
            Some(Pair::Added(_)) => self.summary.added_row_count += 1,
            None => {}
        }
        Ok(pair)
    }

    pub fn into_summary(self) -> TableSummary {
        TableSummary {
            equal_row_count: self
                .summary
                .equal_row_count
                .map(|count| count + self.merge.equal_row_count),
            ..self.summary
        }
    }
}

pub(crate) async fn list_differences(
    comparison: &Comparison<impl Branches>,
    table: &TablePair,
    output: &mut Output,
) -> Result<TableSummary> {
    let mut differences = Differences::open(comparison, table).await?;
    while let Some(pair) = differences.read_pair().await? {
        output
            .send_entry(&DiffEntry::Row(describe_pair(table, &pair)))
            .await?;
    }
    Ok(differences.into_summary())
}

fn describe_pair(table: &TablePair, pair: &Pair) -> RowDifference {
    let (change, row, old, new) = pair.get_parts();
    let [old, new] = [old, new].map(|row| Some(table.parse_row(row?).values));
    let select_values =
        |values: &[Option<&str>], is_selected: &dyn Fn(usize) -> bool| -> ColumnValues {
            let columns = table.columns.iter().zip(values).enumerate();
            columns
                .filter(|(index, _)| is_selected(*index))
                .map(|(_, (column, value))| (column.old.name.clone(), value.map(str::to_owned)))
                .collect()
        };
    let is_key = |index| index < table.key_orders.len();
    let is_listed = |index: usize| match (&old, &new) {
        (Some(old), Some(new)) => {
            old.get(index) != new.get(index) && !table.columns[index].is_masked
        }
        _ => !is_key(index),
    };
    RowDifference {
        change,
        table: table.old.name.clone(),
        key: select_values(&table.parse_row(row).values, &is_key),
        old: old.as_ref().map(|values| select_values(values, &is_listed)),
        new: new.as_ref().map(|values| select_values(values, &is_listed)),
    }
}
