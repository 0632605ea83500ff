//! Stages the changes of a table whose old and new values together may exceed the size of a row, or 1,600 columns.
//!
//! Its staging table has one composite column for the old values, and one for the new ones. Its plan table has one
//! for the resulting values.

use crate::sql::{continue_list, decode_field, join_list, join_with};
use crate::statements::actions::{CONFLICT, ID, KEEPS, TID};
use crate::target::{Target, TargetColumn};

/// If one version has at most this size, each value has its own column in the staging table.
pub(crate) const INLINE_BYTE_COUNT_MAX: usize = 3900;

/// The old or the new value of a column in the staging table. It is displayed as the target of an assignment.
pub struct StagedValue {
    /// The composite column that has the field `name`.
    record: Option<String>,
    pub name: String,
}

impl StagedValue {
    /// `side` is `old` or `new`.
    pub fn new(side: &str, column_number: i16, is_wide: bool) -> Self {
        let prefix = if is_wide { "value" } else { side };
        Self {
            record: is_wide.then(|| format!("{side}_values")),
            name: format!("{prefix}_{column_number}"),
        }
    }

    /// Returns the expression that reads it in the staged change `change`.
    pub fn format_value(&self, change: &str) -> String {
        match &self.record {
            Some(record) => format!("({change}.{record}).{}", self.name),
            None => format!("{change}.{}", self.name),
        }
    }
}

impl std::fmt::Display for StagedValue {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&join_with(".", self.record.iter().chain([&self.name])))
    }
}

/// Returns assignments to both versions of the staged change `s`. `format_value` returns `None` to keep a value.
/// An `UPDATE` can have only 1,664 assignments, so a composite column is assigned whole.
pub(crate) fn format_assignments(
    target: &Target,
    format_value: impl Fn(&TargetColumn, &StagedValue) -> Option<String>,
) -> Vec<String> {
    let mut assignments = Vec::new();
    for (index, side) in ["old", "new"].into_iter().enumerate() {
        let values = target.columns.iter().map(|column| {
            let staged = [&column.old, &column.new][index];
            (staged, format_value(column, staged))
        });
        if target.is_wide {
            let fields =
                values.map(|(staged, value)| value.unwrap_or_else(|| staged.format_value("s")));
            assignments.push(format!("\n  {side}_values = ROW({})", join_list(fields)));
        } else {
            assignments.extend(
                values.filter_map(|(staged, value)| Some(format!("\n  {staged} = {}", value?))),
            );
        }
    }
    assignments
}

/// Returns the query for the rows of `target.plan_table`. `actions` selects them with one column for each value.
pub fn pack_plan(target: &Target, actions: &str) -> String {
    let names = join_list(target.columns.iter().map(|it| &it.definition.quoted_name));
    format!(
        "SELECT {ID}, {CONFLICT}, {TID}, {KEEPS}, ROW({names})::{}_values AS packed FROM ({actions}) p",
        target.staging
    )
}

/// Returns a subquery that reverses `pack_plan`.
pub(crate) fn unpack_plan(target: &Target) -> String {
    let columns = target.columns.iter();
    let values = continue_list(
        columns.map(|it| format!("(packed).{} AS {}", it.old.name, it.definition.quoted_name)),
    );
    format!(
        "(SELECT ctid, {ID}, {CONFLICT}, {TID}, {KEEPS}{values} FROM {})",
        target.plan_table
    )
}

/// Returns the text of a composite value. `fields` are in the text format of `COPY`, or `None` for NULL.
pub fn format_record<'a>(fields: impl IntoIterator<Item = Option<&'a str>>) -> String {
    let quote_value =
        |value: String| format!("\"{}\"", value.replace('\\', r"\\").replace('"', "\"\""));
    let values = fields
        .into_iter()
        .map(|field| decode_field(field?).map(quote_value));
    format!(
        "({})",
        join_with(",", values.map(Option::unwrap_or_default))
    )
}
