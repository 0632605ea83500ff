//! Stages the changes of a table whose old and new values together exceed PostgreSQL's 1,600 columns.
//!
//! Its staging table has one composite column for the old values, and one for the new ones.

use super::input::HEADER_FIELD_COUNT;
use super::target::Target;
use super::transaction::Transaction;
use crate::Result;
use crate::spool::{Extent, LineWriter};
use crate::sql::{decode_field, encode_field, join_with};

/// Up to this many columns, each value has its own column in the staging table.
pub(super) const COLUMN_COUNT_MAX: usize = 795;

/// The old or the new value of a column in the staging table. It is displayed as the target of an assignment.
pub(super) struct StagedValue {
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

/// Returns the lines of a batch of `target`, with one composite value for each of the two versions.
pub(super) async fn pack_changes(
    transaction: &Transaction<'_>,
    target: &Target<'_>,
    batch_index: usize,
) -> Result<Vec<Extent>> {
    let batch = &target.batches[batch_index];
    let columns = target.columns.iter();
    let indexes = Vec::from_iter(columns.map(|it| target.find_source(batch_index, &it.definition)));
    let quote_value =
        |value: String| format!("\"{}\"", value.replace('\\', r"\\").replace('"', "\"\""));
    let mut writer = LineWriter::new(transaction.spool);
    for extent in &batch.changes.extents {
        let lines = transaction.spool.read_extent(extent).await?;
        for line in String::from_utf8_lossy(&lines).lines() {
            let fields = Vec::from_iter(line.split('\t'));
            let (header, values) = fields.split_at(1 + 2 * HEADER_FIELD_COUNT);
            for field in header {
                writer.write_field(field.as_bytes());
            }
            let (old, new) = values.split_at(batch.columns.len());
            for version in [old, new] {
                let values = indexes.iter().map(|index| decode_field(version[(*index)?]));
                let record = join_with(
                    ",",
                    values.map(|it| it.map(quote_value).unwrap_or_default()),
                );
                writer.write_field(&encode_field(Some(&format!("({record})"))));
            }
            writer.end_line().await?;
        }
    }
    writer.into_extents().await
}
