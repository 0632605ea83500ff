//! Records about whole databases and relation maps. `crate::databases` explains the deferral.

use super::{Translator, owns_block};
use crate::databases::{Effect, InvalidMark, RelationMap};
use crate::records::{TransactionEnd, check_consumed, check_tablespace, read_database};
use crate::slru::TransactionStatus;
use crate::{heap, key};
use anyhow::{Context, Result, bail, ensure};
use layers::{Batch, VersionKind};
use pg_abi::{MajorVersion, with_version};
use pg_wal::{BlockReference, FieldReader, GLOBAL_TABLESPACE, Record, ResourceManager};
use std::mem::offset_of;
use types::{FileId, Fork, Lsn, PAGE_BYTES, RelationId, STRIPE_BLOCK_COUNT};

const CREATE_BY_FILE_COPY: u8 = pg_abi::XLOG_DBASE_CREATE_FILE_COPY as u8;
const CREATE_BY_WAL: u8 = pg_abi::XLOG_DBASE_CREATE_WAL_LOG as u8;
const DROP: u8 = pg_abi::XLOG_DBASE_DROP as u8;

/// The value of `datconnlimit` that marks a row of `pg_database` invalid.
const INVALID_CONNECTION_LIMIT: i32 = pg_abi::DATCONNLIMIT_INVALID_DB;

#[inline]
pub(super) fn is_file_copy(record: &Record) -> bool {
    record.resource_manager == ResourceManager::Database && record.info == CREATE_BY_FILE_COPY
}

impl Translator {
    pub(super) fn translate_database(&mut self, record: &Record, batch: &mut Batch) -> Result<()> {
        ensure!(record.xid != 0, "the record has no transaction ID");
        let mut fields = FieldReader::new(record.main_data);
        match record.info {
            CREATE_BY_WAL | CREATE_BY_FILE_COPY => {
                let database = read_database(&mut fields)?;
                self.remove_database(database, batch);
                self.databases
                    .defer_effect(record.xid, Effect::CreateDatabase(database));
                if record.info == CREATE_BY_FILE_COPY {
                    let source = read_database(&mut fields)?;
                    self.copy_database(source, database, batch)?;
                }
            }
            DROP => {
                let database = fields.read_u32()?;
                for _ in 0..fields.read_u32()? {
                    check_tablespace(fields.read_u32()?, database)?;
                }
                self.databases
                    .defer_effect(record.xid, Effect::DropDatabase(database));
            }
            _ => bail!("the record type is unknown"),
        }
        check_consumed(fields)?;
        self.store_databases(batch);
        Ok(())
    }

    /// A block has the same shard in both databases, so each shard copies its own blocks.
    fn copy_database(
        &mut self,
        source: u32,
        target_database: u32,
        batch: &mut Batch,
    ) -> Result<()> {
        let map = self
            .databases
            .maps
            .get(&source)
            .cloned()
            .with_context(|| format!("source database {source} does not exist"))?;
        self.databases.maps.insert(target_database, map);
        let mut targets = Vec::new();
        for ((relation, fork), block_count) in self.directory.list_forks(source) {
            let target = RelationId {
                database: target_database,
                ..relation
            };
            let lsn = self.cursor.point.lsn;
            self.directory
                .set_block_count((target, fork), block_count, lsn, batch);
            for start in (0..block_count).step_by(STRIPE_BLOCK_COUNT as usize) {
                if owns_block(self.shard, (target, fork), start) {
                    let blocks = start..block_count.min(start.saturating_add(STRIPE_BLOCK_COUNT));
                    targets.push(key::build_page_range(
                        FileId::Relation(target, fork),
                        blocks,
                    ));
                }
            }
        }
        let offset = key::compute_database_offset(source, target_database);
        batch.copy_keys(targets.into_iter(), offset);
        Ok(())
    }

    fn remove_database(&mut self, database: u32, batch: &mut Batch) {
        self.databases.maps.remove(&database);
        self.directory
            .remove_database(database, self.cursor.point.lsn, batch);
    }

    pub(super) fn translate_relation_map(
        &mut self,
        record: &Record,
        batch: &mut Batch,
    ) -> Result<()> {
        ensure!(record.info == 0, "the record type is unknown");
        ensure!(record.xid != 0, "the record has no transaction ID");
        let mut fields = FieldReader::new(record.main_data);
        let database = read_database(&mut fields)?;
        let file_length = fields.read_u32()? as usize;
        let map = RelationMap::parse_file(self.version, fields.read_bytes(file_length)?)?;
        self.databases.update_map(record.xid, database, map);
        self.store_databases(batch);
        check_consumed(fields)
    }

    /// Returns whether `record` is DROP DATABASE's invalid mark, which is then deferred.
    #[inline]
    pub(super) fn intercept_invalid_mark(
        &mut self,
        record: &Record,
        batch: &mut Batch,
    ) -> Result<bool> {
        let (ResourceManager::Heap, Some(block)) = (record.resource_manager, record.blocks.first())
        else {
            return Ok(false);
        };
        if block.tablespace != GLOBAL_TABLESPACE || !self.databases.is_pg_database(block.relation) {
            return Ok(false);
        }
        let mut fields = FieldReader::new(record.main_data);
        match record.info & heap::OPERATION_MASK {
            heap::IN_PLACE_UPDATE => {
                if let Some(mark) = parse_invalid_mark(self.version, block, fields.read_u16()?)? {
                    self.databases
                        .defer_effect(record.xid, Effect::MarkInvalid(mark));
                    self.store_databases(batch);
                    return Ok(true);
                }
            }
            heap::DELETE => {
                fields.skip_bytes(4)?;
                let row = (block.relation, block.block_number, fields.read_u16()?);
                if self.databases.assign_mark(record.xid, row) {
                    self.store_databases(batch);
                }
            }
            _ => {}
        }
        Ok(false)
    }

    pub(super) fn apply_effects(&mut self, end: &TransactionEnd, batch: &mut Batch) -> Result<()> {
        let is_ended = |xid| xid != 0 && end.iter_xids().any(|ended_xid| ended_xid == xid);
        let effects = self.databases.take_effects(is_ended);
        for effect in &effects {
            match effect {
                Effect::CreateDatabase(_) if end.status == TransactionStatus::Committed => {}
                Effect::CreateDatabase(database) | Effect::DropDatabase(database) => {
                    self.remove_database(*database, batch);
                }
                Effect::MarkInvalid(mark) => self.apply_invalid_mark(mark, batch)?,
                Effect::RemapRelations { database, changes } => {
                    if let Some(map) = self.databases.maps.get_mut(database) {
                        map.merge_changes(changes);
                    }
                }
            }
        }
        if !effects.is_empty() {
            self.store_databases(batch);
        }
        Ok(())
    }

    /// No transaction survives a shutdown checkpoint.
    pub(super) fn discard_effects(&mut self, batch: &mut Batch) {
        let effects = self.databases.take_effects(|_| true);
        for effect in &effects {
            if let Effect::CreateDatabase(database) = effect {
                self.remove_database(*database, batch);
            }
        }
        if !effects.is_empty() {
            self.store_databases(batch);
        }
    }

    /// Replays the in-place update at the current position. The row is still at its item number,
    /// because a row that an open transaction deleted cannot be pruned.
    fn apply_invalid_mark(&mut self, mark: &InvalidMark, batch: &mut Batch) -> Result<()> {
        let block = BlockReference {
            id: 0,
            tablespace: GLOBAL_TABLESPACE,
            relation: mark.relation,
            fork: Fork::Main,
            block_number: mark.block_number,
            will_initialize: false,
            image: None,
            data: &mark.tuple_data,
        };
        let point = self.cursor.point;
        let record = Record {
            start_lsn: point.last_record_lsn,
            end_lsn: point.lsn,
            previous_lsn: Lsn::ZERO,
            xid: 0,
            top_level_xid: None,
            resource_manager: ResourceManager::Heap,
            info: heap::IN_PLACE_UPDATE,
            blocks: [block].into_iter().collect(),
            main_data: &mark.item_number.to_le_bytes(),
        };
        self.translate_pages(&record, batch)
    }

    pub(super) fn store_databases(&mut self, batch: &mut Batch) {
        if let Some(history) = &mut self.history {
            history.apply_relation_maps(&self.databases, self.cursor.point);
        }
        let (lsn, value) = (self.cursor.point.lsn, self.databases.encode());
        batch.push_version(key::DATABASES, lsn, VersionKind::Image, &value);
    }
}

/// Returns `None` for any other in-place update of `pg_database`.
fn parse_invalid_mark(
    version: MajorVersion,
    block: &BlockReference,
    item_number: u16,
) -> Result<Option<InvalidMark>> {
    let mut page = [0; PAGE_BYTES];
    let tuple_data = match block.image {
        Some(image) if block.data.is_empty() => {
            image.copy_to_page(&mut page);
            heap::find_tuple(&page, item_number)
                .and_then(heap::get_tuple_data)
                .with_context(|| format!("the page image has no item {item_number}"))?
        }
        _ => block.data,
    };
    let offset = with_version!(version, abi => offset_of!(abi::FormData_pg_database, datconnlimit));
    let is_mark =
        tuple_data.get(offset..offset + 4) == Some(&INVALID_CONNECTION_LIMIT.to_le_bytes());
    Ok(is_mark.then(|| InvalidMark {
        relation: block.relation,
        block_number: block.block_number,
        item_number,
        tuple_data: tuple_data.to_vec(),
    }))
}
