//! The columns and rows that a request selects.

use crate::merge::Pair;
use crate::table::{Side, TablePair};
use crate::{Branches, Comparison};
use outcomes::Diff;
use pg_session::session::SESSION_SETTINGS;
use std::collections::{BTreeSet, HashMap};
use undo_executor::conditions::Condition;
use undo_facts::catalog::list_columns;
use undo_facts::names::find_masked_columns;
use undo_plan::Result;

#[derive(Default)]
pub(crate) struct Filters {
    /// Table OIDs and column numbers of the old branch.
    masked_columns: BTreeSet<(u32, i16)>,
    /// For the old and the new branch, by a table's name there: the condition on its row `t`.
    conditions: [HashMap<String, String>; 2],
}

impl Filters {
    /// `names` are those of the tables in the old and the new branch. Must precede the read-only snapshots.
    pub async fn prepare(
        comparison: &Comparison<impl Branches>,
        names: [&[String]; 2],
    ) -> Result<Self> {
        let (request, mut filters) = (&comparison.request, Self::default());
        if !has_filters(request) {
            return Ok(filters);
        }
        let query =
            "SELECT pg_catalog.to_regclass(name)::oid FROM pg_catalog.unnest($1::text[]) name";
        let oids = comparison.old.query_values(query, &[&names[0]]).await?;
        let column_names = [&request.columns[..], &request.ignore_columns];
        filters.masked_columns =
            find_masked_columns(&comparison.old, column_names, Some(oids), Vec::new()).await?;
        let Some(text) = &request.condition else {
            return Ok(filters);
        };
        for (side, session) in [&comparison.old, &comparison.new].into_iter().enumerate() {
            // The calls name their types under the search path of the snapshots.
            session
                .run_statements(&format!("BEGIN; {SESSION_SETTINGS}"))
                .await?;
            let oids: Vec<Option<u32>> = session.query_values(query, &[&names[side]]).await?;
            for (index, (name, oid)) in names[side].iter().zip(oids).enumerate() {
                let Some(oid) = oid else { continue };
                let columns = list_columns(session, oid).await?;
                let condition =
                    Condition::create(session, index, name, &Vec::from_iter(&columns), &[], text)
                        .await?;
                let call =
                    condition.format_call(columns.iter().map(|it| format!("t.{}", it.quoted_name)));
                filters.conditions[side].insert(name.clone(), call);
            }
            session.run_statements("COMMIT").await?;
        }
        Ok(filters)
    }

    /// `names` are those of `table` in the old and the new branch.
    pub fn apply_filters(&self, table: &mut TablePair, names: [&str; 2]) {
        for pair in &mut table.columns {
            pair.is_masked = self
                .masked_columns
                .contains(&(table.old.oid, pair.old.number));
        }
        for side in [Side::Old, Side::New].map(|it| it as usize) {
            if let Some(condition) = self.conditions[side].get(names[side]) {
                table.conditions[side].clone_from(condition);
            }
        }
    }
}

pub(crate) fn has_filters(request: &Diff) -> bool {
    !request.columns.is_empty() || !request.ignore_columns.is_empty() || request.condition.is_some()
}

/// Whether `request`, which has filters, counts the difference `pair`.
pub(crate) fn is_selected(request: &Diff, table: &TablePair, pair: &Pair) -> bool {
    let (_, _, old, new) = pair.get_parts();
    let rows = [old, new].map(|row| Some(table.parse_row(row?)));
    let is_different = match &rows {
        [Some(old), Some(new)] => {
            let mut values = table.columns.iter().zip(old.values.iter().zip(&new.values));
            values.any(|(column, (old, new))| !column.is_masked && old != new)
        }
        _ => request.columns.is_empty(),
    };
    is_different && rows.iter().flatten().any(|row| row.is_match)
}
