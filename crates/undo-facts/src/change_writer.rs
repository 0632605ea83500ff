//! Appends row changes to a spool, in the format of `undo_plan::changes`.

use pg_session::spool::{LineWriter, Spool};
use std::sync::Arc;
use undo_plan::Result;
use undo_plan::catalog::Column;
use undo_plan::changes::{Changes, HEADER_FIELD_COUNT, STEP_SHIFT, SourceColumn};
use undo_plan::references::LOSSY_VALUE_PREFIX;
use undo_plan::refusals::refuse_reversal;
use undo_plan::sql::NULL_FIELD;

pub struct ChangeWriter<'a> {
    columns: &'a [SourceColumn],
    lines: LineWriter<'a>,
    changes: Changes,
}

impl<'a> ChangeWriter<'a> {
    pub fn new(spool: &'a Arc<Spool>, columns: &'a [SourceColumn]) -> Self {
        Self {
            columns,
            lines: LineWriter::new(spool),
            changes: Changes {
                is_updated: vec![false; columns.len()],
                ..Changes::default()
            },
        }
    }

    /// `old` and `new` are the fields of a version. An update that changes no value is omitted, unless
    /// it may continue a change of an earlier step.
    pub async fn write_change(
        &mut self,
        id: u64,
        old: Option<&[&[u8]]>,
        new: Option<&[&[u8]]>,
    ) -> Result<()> {
        let is_kept = |column_index: usize| {
            let index = HEADER_FIELD_COUNT + column_index;
            old.zip(new)
                .is_some_and(|(old, new)| old[index] == new[index])
        };
        match (old, new) {
            (None, _) => self.changes.insert_count += 1,
            (_, None) => self.changes.delete_count += 1,
            _ if id >> STEP_SHIFT == 0 && (0..self.columns.len()).all(is_kept) => return Ok(()),
            _ => {
                self.changes.update_count += 1;
                for (index, is_updated) in self.changes.is_updated.iter_mut().enumerate() {
                    *is_updated = *is_updated || !is_kept(index);
                }
            }
        }
        self.lines.write_field(id.to_string().as_bytes());
        for version in [old, new] {
            for index in 0..HEADER_FIELD_COUNT {
                let field = version.map_or(NULL_FIELD, |fields| fields[index]);
                self.lines.write_field(field);
            }
        }
        for version in [old, new] {
            for (index, column) in self.columns.iter().enumerate() {
                let fields = version.filter(|_| column.is_complete || !is_kept(index));
                let field = fields.map_or(NULL_FIELD, |fields| fields[HEADER_FIELD_COUNT + index]);
                if field.starts_with(LOSSY_VALUE_PREFIX.as_bytes()) {
                    let Column {
                        quoted_name,
                        type_name,
                        ..
                    } = &column.definition;
                    return Err(refuse_reversal(format!(
                        "a value of column {quoted_name} (type {type_name}), which its text in UTF-8 does not represent exactly"
                    )));
                }
                self.lines.write_field(field);
            }
        }
        self.lines.end_line().await
    }

    pub async fn into_changes(self) -> Result<Changes> {
        Ok(Changes {
            extents: self.lines.into_extents().await?,
            ..self.changes
        })
    }
}
