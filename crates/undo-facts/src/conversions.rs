//! Checks the columns that an undo gives their earlier type.
//!
//! The old values return under the new type, and the column is converted back by their text. That is exact if the
//! new type represents each of them, and the step's conversion was a cast.

use crate::catalog::{find_table, list_columns};
use crate::definitions::SchemaReversal;
use outcomes::ErrorCode;
use pg_session::Session;
use std::collections::{HashMap, HashSet};
use types::changes::Commit;
use undo_plan::Result;
use undo_plan::catalog::Column;
use undo_plan::column_history::has_only_casts;
use undo_plan::refusals::refuse_reversal;
use undo_plan::sql::format_survives_conversion;

/// Those of the steps that were read so far.
#[derive(Default)]
pub(crate) struct Conversions {
    /// By table OID and `attnum`: the definition after the step that was read last.
    new_columns: HashMap<(u32, i16), Column>,
    /// The tables whose values a later step than that has converted.
    later_oids: HashSet<u32>,
    rewritten_oids: HashSet<u32>,
}

async fn has_lost_values(
    before: &Session,
    table: &str,
    old: &Column,
    new: &Column,
) -> Result<bool> {
    // An enum's value is its label, and the step may have created that type.
    let new_type = if new.type_parts.is_empty() {
        &new.base_type
    } else {
        "text"
    };
    let is_kept = format_survives_conversion(&old.quoted_name, &old.type_name, new_type);
    let query = format!("SELECT EXISTS (SELECT FROM ONLY {table} WHERE NOT {is_kept})");
    match before.query_values(&query, &[]).await {
        Err(error) if matches!(error.code, ErrorCode::InvalidValue | ErrorCode::Conflict) => {
            Ok(true)
        }
        values => Ok(values?[0]),
    }
}

impl Conversions {
    pub fn start_step(&mut self) {
        self.new_columns.clear();
        self.later_oids.extend(self.rewritten_oids.drain());
    }

    /// Refuses a conversion that `reversal` would not reverse exactly. `commits` are those of its step.
    pub async fn add_reversal(
        &mut self,
        [before, after]: [&Session; 2],
        reversal: &SchemaReversal,
        commits: &[Commit],
    ) -> Result<()> {
        for key @ (oid, number) in Vec::from_iter(reversal.iter_converted_columns()) {
            let (old_table, new_table, old_columns, new_columns) = tokio::try_join!(
                find_table(before, oid),
                find_table(after, oid),
                list_columns(before, oid),
                list_columns(after, oid)
            )?;
            let [old, new] = [old_columns, new_columns]
                .map(|columns| columns.into_iter().find(|it| it.number == number));
            let Some(((old_table, new_table), (old, new))) =
                old_table.zip(new_table).zip(old.zip(new))
            else {
                continue;
            };
            // Only a rewrite changes stored values.
            if old_table.filenode != new_table.filenode {
                let subject = format!(
                    "the conversion of column {}.{} from {} to {}",
                    old_table.name, old.quoted_name, old.type_name, new.type_name
                );
                let has_time_zone = [&old, &new]
                    .iter()
                    .any(|it| it.base_type.contains("with time zone"));
                if !has_only_casts(commits, key, has_time_zone) {
                    return Err(refuse_reversal(format!(
                        "{subject}, because the log does not show a plain cast in UTC"
                    )));
                }
                if has_lost_values(before, &old_table.name, &old, &new).await? {
                    return Err(refuse_reversal(format!(
                        "{subject}, because the new type does not represent every old value"
                    )));
                }
                self.rewritten_oids.insert(oid);
            }
            self.new_columns.insert(key, new);
        }
        Ok(())
    }

    /// Describes the old values of the table's `columns` as values of the types that they are loaded as.
    pub fn adapt_columns(
        &self,
        (oid, name): (u32, &str),
        columns: &mut [undo_plan::changes::SourceColumn],
    ) -> Result<()> {
        if self.later_oids.contains(&oid) {
            return Err(refuse_reversal(format!(
                "the earlier changes of {name} together with the conversion of its column; undo that conversion first"
            )));
        }
        for column in columns.iter_mut().map(|it| &mut it.definition) {
            if let Some(new) = self.new_columns.get(&(oid, column.number)) {
                (column.type_oid, column.type_modifier) = (new.type_oid, new.type_modifier);
                column.type_parts.clone_from(&new.type_parts);
                column.version.clone_from(&new.version);
            }
        }
        Ok(())
    }
}
