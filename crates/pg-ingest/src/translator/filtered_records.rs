//! Translates a batch from which a log node has removed the records of other shards.

use super::{Translator, describe_failure, include_block};
use crate::Error;
use anyhow::{Result, anyhow, ensure};
use layers::Batch;
use pg_filter::{Item, RecordBatch};
use pg_wal::layout;
use types::{Lsn, is_earlier_id};

impl Translator {
    pub fn translate_filtered(
        &mut self,
        records: &RecordBatch,
        batch: &mut Batch,
    ) -> crate::Result<()> {
        let boundary = self.cursor.point.lsn;
        self.translate_items(records, batch)
            .map_err(|error| Error::InvalidRecord {
                boundary,
                reason: format!(
                    "in the filtered batch that ends at {}: {error:#}",
                    records.end_lsn
                ),
            })?;
        self.cursor.point.lsn = records.end_lsn;
        self.cursor.point.last_record_lsn = records.last_record_lsn;
        self.finish_batch(batch);
        Ok(())
    }

    fn translate_items(&mut self, records: &RecordBatch, batch: &mut Batch) -> Result<()> {
        let (point, start_lsn, previous_lsn) = (
            self.cursor.point,
            records.start_lsn,
            records.previous_record_lsn,
        );
        ensure!(
            (start_lsn, previous_lsn) == (point.lsn, point.last_record_lsn),
            "it starts at {start_lsn} after the record at {previous_lsn}, expected {} after {}",
            point.lsn,
            point.last_record_lsn
        );
        records.visit_items(
            #[inline(always)]
            |item| {
                match item {
                    Item::Record(record) => self
                        .translate_record(record, batch)
                        .map_err(|error| anyhow!(describe_failure(record, error)))?,
                    Item::Header { end_lsn, xid } => self.translate_header(end_lsn, xid, batch),
                    Item::Change { xid, change } => {
                        if let (Some(change_index), Some(history)) =
                            (&mut self.change_index, &mut self.history)
                        {
                            change_index.add_change(xid, change);
                            history.add_row_change(xid, change, None);
                        }
                    }
                    Item::Extension { lsn, fork, block } => {
                        include_block(&mut self.directory, fork, block, lsn, batch);
                    }
                    Item::OmittedAborts { newest_xid } => {
                        for xid in self.databases.pending.iter().map(|pending| pending.xid) {
                            ensure!(
                                xid == 0 || !is_earlier_id(newest_xid, xid),
                                "it may omit the abort of transaction {xid}, which has deferred effects"
                            );
                        }
                    }
                }
                Ok(())
            },
        )
    }

    #[inline]
    fn translate_header(&mut self, end_lsn: Lsn, xid: u32, batch: &mut Batch) {
        if let Some(change_index) = &mut self.change_index {
            change_index.finish_segment_before(end_lsn, &self.cursor, batch);
            change_index.advance_to(end_lsn);
        }
        let start_lsn = layout::get_record_start(self.cursor.point.lsn);
        self.cursor.advance_past_record(start_lsn, end_lsn, xid);
        if let Some(record_index) = &mut self.record_index {
            record_index.add_record(&self.cursor, batch);
        }
    }
}
