//! Reads the values of dropped columns, as an update of each row.

use crate::change_writer::ChangeWriter;
use crate::sessions::Snapshots;
use crate::versions::{VersionReader, split_line};
use std::collections::HashSet;
use undo_plan::Result;
use undo_plan::changes::{Changes, HEADER_FIELD_COUNT, REFILL_BIT};
use undo_plan::net::NetChange;
use undo_plan::positions::format_tid;
use undo_plan::sql::NULL_FIELD;

impl<S: Snapshots> VersionReader<'_, S> {
    /// Covers the rows that `step_changes` leave alone. `executor/tracing.rs` finds their current versions.
    pub async fn read_dropped_values(
        &self,
        step_changes: &[NetChange],
        id_base: u64,
    ) -> Result<Changes> {
        let changed_tids: HashSet<Vec<u8>> = step_changes
            .iter()
            .filter_map(|change| Some(format_tid(change.old?).into()))
            .collect();
        let mut writer = ChangeWriter::new(self.spool, self.columns);
        let is_spooled =
            |index: usize| self.columns[index].is_complete || self.new.columns[index].is_none();
        let mut stream = self.old.scan_table(self.spool, is_spooled).await?;
        let mut row_count = 0;
        while let Some(line) = stream.read_line().await? {
            let filled = split_line(&line);
            if !changed_tids.contains(filled[0]) {
                let mut empty = filled.clone();
                for (field, name) in empty[HEADER_FIELD_COUNT..]
                    .iter_mut()
                    .zip(&self.new.columns)
                {
                    if name.is_none() {
                        *field = NULL_FIELD;
                    }
                }
                // An ID is the row's number in the scan, which does not depend on later commits.
                let id = REFILL_BIT | (id_base + row_count);
                writer.write_change(id, Some(&filled), Some(&empty)).await?;
            }
            self.report_progress(row_count, row_count + 1);
            row_count += 1;
        }
        writer.into_changes().await
    }
}
