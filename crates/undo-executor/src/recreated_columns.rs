//! Matches the columns of old row versions with those that undos have recreated under a new `attnum`.
//!
//! The ledger has an entry for each such column.

use crate::transaction::Transaction;
use pg_session::Session;
use serde::Deserialize;
use undo_plan::Result;
use undo_plan::catalog::{Column, Table};
use undo_plan::changes::{Batch, Identity, REFILL_BIT, SourceColumn, TableHistory};
use undo_plan::ledger::ENTRIES;
use undo_plan::refusals::{refuse_request, refuse_reversal};
use undo_plan::sql::{continue_list, join_conditions};
use undo_plan::target::Target;

/// What the ledger says about the columns of one table.
#[derive(Default, Deserialize)]
struct Recreations {
    /// Pairs of an old and a greater new number, in ascending order.
    numbers: Vec<[i16; 2]>,
    /// An undo of later schema changes wrote no such entries.
    is_incomplete: bool,
}

impl Recreations {
    fn find_column(&self, number: i16, columns: &[Column]) -> Option<i16> {
        let mut numbers = vec![number];
        for [old, new] in &self.numbers {
            numbers.extend(numbers.contains(old).then_some(new));
        }
        let mut current = columns.iter().map(|column| column.number);
        current.find(|number| numbers.contains(number))
    }
}

fn select_numbers() -> String {
    format!(
        "SELECT ARRAY(SELECT ARRAY[old_column_number, new_column_number] FROM {ENTRIES} entry
WHERE entry_type = 'recreated column' AND table_oid = $1 ORDER BY 1) AS numbers"
    )
}

/// Returns the numbers that undos have given to recreated columns of the table.
pub(crate) async fn list_new_numbers(session: &Session, table_oid: u32) -> Result<Vec<i16>> {
    let query = format!(
        "SELECT new_column_number FROM {ENTRIES} entry WHERE entry_type = 'recreated column' AND table_oid = $1"
    );
    session.query_values(&query, &[&table_oid]).await
}

/// Returns the number among the table's current `columns` of the column that had `number`.
pub(crate) async fn find_current_number(
    session: &Session,
    table_oid: u32,
    number: i16,
    columns: &[Column],
) -> Result<Option<i16>> {
    let query = select_numbers() + ", false AS is_incomplete";
    let recreations: Vec<Recreations> = session.query_records(&query, &[&table_oid]).await?;
    Ok(recreations[0].find_column(number, columns))
}

/// Returns `Target::column_numbers`. `columns` are those of `table`.
pub(crate) async fn match_columns(
    session: &Session,
    table: &Table,
    columns: &[Column],
    batches: &[Batch],
    history: Option<&TableHistory>,
) -> Result<Vec<Vec<Option<i16>>>> {
    let mut recreations = Recreations::default();
    let is_undo = history.is_some();
    let history = history.filter(|history| history.oid == table.oid);
    if let Some(step) = history.map(|history| &history.steps[0]) {
        let query = format!(
            "{},
  EXISTS (SELECT FROM {ENTRIES} entry WHERE entry_type = 'schema digest without columns'
          AND upper(commits) > {} AND NOT commits @> {}::numeric) AS is_incomplete",
            select_numbers(),
            step.cuts.end.lsn.0,
            step.cuts.start.lsn.0
        );
        recreations = session
            .query_records(&query, &[&table.oid])
            .await?
            .remove(0);
    }
    let match_column = |batch: &Batch, source: &SourceColumn| {
        let (old, table) = (&source.definition, &table.name);
        if let Some(number) = history.and_then(|_| recreations.find_column(old.number, columns)) {
            return Ok(Some(number));
        }
        if let Identity::Name(name) = &source.identity {
            return match columns.iter().find(|column| column.name == *name) {
                Some(column) => Ok(Some(column.number)),
                // An earlier undo recreated the column, and a later commit dropped it.
                None if is_undo => Ok(None),
                None => Err(refuse_request(format!("{table} has no column {name:?}"))),
            };
        }
        let may_be_recreation = |column: &Column| {
            let mut sources = batch.columns.iter();
            sources.all(|it| it.definition.number < column.number)
                && (column.name == old.name || column.type_oid == old.type_oid)
        };
        if recreations.is_incomplete && columns.iter().any(may_be_recreation) {
            return Err(refuse_reversal(format!(
                "the rows of {table}, because an undo of an earlier Bunting version may have recreated its column {}",
                old.quoted_name
            )));
        }
        Ok(None)
    };
    let match_batch = |batch: &Batch| {
        let sources = batch.columns.iter();
        sources.map(|source| match_column(batch, source)).collect()
    };
    batches.iter().map(match_batch).collect()
}

/// An undo with `--only` reverses a change without the columns that the same commits dropped. This makes
/// a refill of each change `s` that satisfies `was_reversed` and has a value for one of them.
pub(crate) async fn convert_to_refills(
    transaction: &mut Transaction<'_>,
    target: &Target<'_>,
    was_reversed: &str,
) -> Result<()> {
    let (recreated, others): (Vec<_>, Vec<_>) = target.columns.iter().partition(|column| {
        target.batches.iter().enumerate().any(|(index, batch)| {
            let position = target.find_source(index, &column.definition);
            position.is_some_and(|it| matches!(batch.columns[it].identity, Identity::Name(_)))
        })
    });
    let is_empty = join_conditions(recreated.iter().map(|it| it.format_is_kept("s")));
    let staging = &target.staging;
    let lacks_values = format!("{was_reversed} AND s.old_version IS NOT NULL AND NOT ({is_empty})");
    let query = format!("SELECT FROM {staging} s WHERE {lacks_values} AND s.new_version IS NULL");
    transaction
        .refuse_rows(&query, refuse_partial_rows(target))
        .await?;
    let assignments = continue_list(
        others
            .iter()
            .map(|it| format!("{} = {}", it.old, it.new.format_value("s"))),
    );
    let update =
        format!("UPDATE {staging} s SET id = id | {REFILL_BIT}{assignments}\nWHERE {lacks_values}");
    transaction.run_statement(update).await
}

pub(crate) fn refuse_partial_rows(target: &Target) -> outcomes::OperationError {
    refuse_reversal(format!(
        "the dropped columns of {}, because an undo with --only has restored rows without them; \
         reverse that undo first",
        target.table.name
    ))
}
