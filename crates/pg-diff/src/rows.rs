//! Lists the rows of a table that differ.

use crate::merge::{Merge, Pair, Row};
use crate::table::TablePair;
use crate::{Output, Result, Session};
use api::{ColumnValues, DiffEntry, RowDifference, TableSummary};

/// The differences of one table, counted as they are read.
pub(crate) struct Differences<'a> {
    merge: Merge<'a>,
    summary: TableSummary,
}

impl<'a> Differences<'a> {
    pub async fn open(old: &'a Session, new: &'a Session, table: &'a TablePair) -> Result<Self> {
        let summary = TableSummary {
            table: table.name.clone(),
            ..TableSummary::default()
        };
        Ok(Self {
            merge: table.open_merge(old, new).await?,
            summary,
        })
    }

    pub async fn read_pair(&mut self) -> Result<Option<Pair>> {
        let pair = self.merge.read_pair().await?;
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
            equal_row_count: self.merge.equal_row_count,
            ..self.summary
        }
    }
}

pub(crate) async fn list_differences(
    old: &Session,
    new: &Session,
    table: &TablePair,
    output: &mut Output,
) -> Result<TableSummary> {
    let mut differences = Differences::open(old, new, table).await?;
    while let Some(pair) = differences.read_pair().await? {
        output
            .send_entry(&DiffEntry::Row(describe_pair(table, &pair)))
            .await?;
    }
    Ok(differences.into_summary())
}

fn describe_pair(table: &TablePair, pair: &Pair) -> RowDifference {
    let (change, row, old, new) = pair.get_parts();
    let (old, new) = (old.map(Row::list_values), new.map(Row::list_values));
    let select_values =
        |values: &[Option<&str>], is_selected: &dyn Fn(usize) -> bool| -> ColumnValues {
            let columns = table.columns.iter().zip(values).enumerate();
            (columns.filter(|(index, _)| is_selected(*index)))
                .map(|(_, (column, value))| (column.name.clone(), value.map(str::to_owned)))
                .collect()
        };
    let is_key = |index| index < table.key_orders.len();
    let is_listed = |index| match (&old, &new) {
        (Some(old), Some(new)) => old.get(index) != new.get(index),
        _ => !is_key(index),
    };
    RowDifference {
        change,
        table: table.name.clone(),
        key: select_values(&row.list_values(), &is_key),
        old: old.as_ref().map(|values| select_values(values, &is_listed)),
        new: new.as_ref().map(|values| select_values(values, &is_listed)),
    }
}
