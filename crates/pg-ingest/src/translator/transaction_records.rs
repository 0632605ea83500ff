//! Records about transactions: their ends, their status, multixacts, and checkpoints.

use super::Translator;
use crate::records::{
    MultixactCreation, MultixactTruncation, TransactionEnd, check_consumed, read_slru_page_number,
};
use crate::slru::TransactionStatus;
use anyhow::{Result, bail};
use layers::Batch;
use pg_wal::{CheckPoint, FieldReader, Record, xlog_info};
use types::Slru;

const STATUS_ZERO_PAGE: u8 = pg_abi::CLOG_ZEROPAGE as u8;
const STATUS_TRUNCATE: u8 = pg_abi::CLOG_TRUNCATE as u8;
const MULTIXACT_ZERO_OFFSET_PAGE: u8 = pg_abi::XLOG_MULTIXACT_ZERO_OFF_PAGE as u8;
const MULTIXACT_ZERO_MEMBER_PAGE: u8 = pg_abi::XLOG_MULTIXACT_ZERO_MEM_PAGE as u8;
const MULTIXACT_CREATE: u8 = pg_abi::XLOG_MULTIXACT_CREATE_ID as u8;
const MULTIXACT_TRUNCATE: u8 = pg_abi::XLOG_MULTIXACT_TRUNCATE_ID as u8;

impl Translator {
    /// While an invalid mark is pending, the result has the current oldest IDs: see `crate::databases`.
    fn decode_checkpoint(&self, record: &Record) -> Result<CheckPoint> {
        let mut checkpoint = CheckPoint::decode(record.main_data)?;
        if self.databases.has_pending_invalid_mark() {
            let counters = &self.cursor.counters;
            checkpoint.oldest_xid = counters.oldest_xid;
            checkpoint.oldest_xid_database = counters.oldest_xid_database;
            checkpoint.oldest_multixact = counters.oldest_multixact;
            checkpoint.oldest_multixact_database = counters.oldest_multixact_database;
        }
        Ok(checkpoint)
    }

    pub(super) fn translate_checkpoint(
        &mut self,
        record: &Record,
        batch: &mut Batch,
    ) -> Result<()> {
        match record.info {
            xlog_info::NEXT_OID => {
                self.cursor.counters.next_oid = FieldReader::new(record.main_data).read_u32()?
            }
            xlog_info::NOOP => self.translate_upgrade(record, batch)?,
            xlog_info::CHECKPOINT_ONLINE => {
                let checkpoint = self.decode_checkpoint(record)?;
                self.cursor.counters.apply_online_checkpoint(&checkpoint);
            }
            xlog_info::CHECKPOINT_SHUTDOWN => {
                let checkpoint = self.decode_checkpoint(record)?;
                self.cursor.counters.apply_shutdown_checkpoint(&checkpoint);
                self.discard_effects(batch);
                if let Some(history) = &mut self.history {
                    history.discard_open_transactions();
                }
            }
            _ => {}
        }
        Ok(())
    }

    #[inline]
    pub(super) fn translate_transaction(
        &mut self,
        record: &Record,
        batch: &mut Batch,
    ) -> Result<()> {
        let Some(end) = TransactionEnd::parse(self.version, record)? else {
            if let Some(history) = &mut self.history {
                history.add_assignment_record(record);
            }
            return Ok(());
        };
        for xid in end.iter_xids() {
            self.cursor.counters.advance_past_xid(xid);
        }
        self.write_slru(batch, |writer| {
            writer.set_status(end.iter_xids(), end.status)
        });
        if let Some(history) = &mut self.history {
            history.end_transaction(&end, self.cursor.point, &self.directory, batch);
        }
        for relation in end.iter_dropped_relations() {
            self.directory
                .remove_relation(relation?, record.end_lsn, batch);
        }
        if !self.databases.pending.is_empty() {
            self.apply_effects(&end, batch)?;
        }
        if end.status == TransactionStatus::Committed {
            let point = &mut self.cursor.point;
            point.max_commit_time = point.max_commit_time.max(end.time);
            self.cursor.last_commit = *point;
        }
        Ok(())
    }

    pub(super) fn translate_status_record(
        &mut self,
        record: &Record,
        batch: &mut Batch,
    ) -> Result<()> {
        let slru = Slru::TransactionStatus;
        let mut fields = FieldReader::new(record.main_data);
        let page_number = read_slru_page_number(self.version, &mut fields)?;
        match record.info {
            STATUS_ZERO_PAGE => {
                self.write_slru(batch, |writer| writer.zero_page(slru, page_number))
            }
            STATUS_TRUNCATE if self.databases.has_pending_invalid_mark() => return Ok(()),
            STATUS_TRUNCATE => {
                let counters = &mut self.cursor.counters;
                let old_oldest = counters.oldest_xid;
                counters.advance_oldest_xid(fields.read_u32()?, fields.read_u32()?);
                let new_oldest = counters.oldest_xid;
                self.write_slru(batch, |writer| {
                    writer.delete_segments(slru, old_oldest, new_oldest)
                });
            }
            _ => bail!("the record type is unknown"),
        }
        check_consumed(fields)
    }

    pub(super) fn translate_multixact(&mut self, record: &Record, batch: &mut Batch) -> Result<()> {
        let mut fields = FieldReader::new(record.main_data);
        let counters = &mut self.cursor.counters;
        match record.info {
            MULTIXACT_ZERO_OFFSET_PAGE | MULTIXACT_ZERO_MEMBER_PAGE => {
                let slru = match record.info {
                    MULTIXACT_ZERO_OFFSET_PAGE => Slru::MultixactOffsets,
                    _ => Slru::MultixactMembers,
                };
                let page_number = read_slru_page_number(self.version, &mut fields)?;
                self.write_slru(batch, |writer| writer.zero_page(slru, page_number));
            }
            MULTIXACT_CREATE => {
                let creation = MultixactCreation::parse(&mut fields)?;
                counters.advance_multixact(
                    creation.multixact.wrapping_add(1),
                    creation.get_end_offset(),
                );
                for (xid, _) in creation.iter_members() {
                    counters.advance_past_xid(xid);
                }
                self.write_slru(batch, |writer| writer.create_multixact(&creation));
            }
            MULTIXACT_TRUNCATE if self.databases.has_pending_invalid_mark() => return Ok(()),
            MULTIXACT_TRUNCATE => {
                let truncation = MultixactTruncation::parse(&mut fields)?;
                counters.advance_oldest_multixact(
                    truncation.multixacts.end,
                    truncation.oldest_database,
                );
                counters.oldest_member_offset = truncation.member_offsets.end;
                self.write_slru(batch, |writer| writer.truncate_multixacts(&truncation));
            }
            _ => bail!("the record type is unknown"),
        }
        check_consumed(fields)
    }
}
