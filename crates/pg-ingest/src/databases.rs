//! The databases, their relation maps, and the effects that wait for their transaction's end.
//!
//! PostgreSQL writes a relation map, marks a dropped database invalid and removes its files before
//! the commit record, and cannot undo any of them. A log that ends in between would yield a damaged
//! copy, so each of these effects is held back here:
//!
//! - It takes place at the transaction's commit *or abort* record, because the running server
//!   keeps it in both cases and its later records depend on it.
//! - It is discarded at a shutdown checkpoint, the first record of every new writer.
//!
//! VACUUM ignores an invalid database when it truncates `pg_xact` and `pg_multixact`. So while a mark
//! is held back, ingest skips those truncations, and the oldest IDs do not advance.
//!
//! All of this is one small value that is rewritten on each of these rare changes.

use crate::{Error, Result};
use bytes::BufMut;
use pg_abi::{MajorVersion, with_version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use types::RelationId;

/// Stands for the shared catalogs.
pub(crate) const GLOBAL_DATABASE: u32 = 0;
const PG_DATABASE_OID: u32 = pg_abi::DatabaseRelationId;

const MAP_FILE_MAGIC: u32 = pg_abi::RELMAPPER_FILEMAGIC;

fn get_map_checksum_offset(version: MajorVersion) -> usize {
    with_version!(version, abi => abi::RELATION_MAP_CHECKSUM_OFFSET)
}

/// The contents of `pg_filenode.map`: pairs of a catalog's OID and its file number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RelationMap(Vec<(u32, u32)>);

impl RelationMap {
    pub fn parse_file(version: MajorVersion, file: &[u8]) -> anyhow::Result<Self> {
        pg_boot::parse_relation_map(version, file).map(Self)
    }

    pub fn encode_file(&self, version: MajorVersion) -> Vec<u8> {
        let file_bytes = with_version!(version, abi => abi::RELATION_MAP_BYTES);
        let mut file = Vec::with_capacity(file_bytes);
        file.put_u32_le(MAP_FILE_MAGIC);
        file.put_u32_le(self.0.len() as u32);
        for (oid, file_number) in &self.0 {
            file.put_u32_le(*oid);
            file.put_u32_le(*file_number);
        }
        file.resize(get_map_checksum_offset(version), 0);
        file.put_u32_le(crc_fast::crc32_iscsi(&file));
        file.resize(file_bytes, 0);
        file
    }

    pub fn find_file_number(&self, oid: u32) -> Option<u32> {
        let mapping = self.0.iter().find(|mapping| mapping.0 == oid);
        mapping.map(|mapping| mapping.1)
    }

    pub fn merge_changes(&mut self, changes: &Self) {
        for change in &changes.0 {
            match self.0.iter_mut().find(|mapping| mapping.0 == change.0) {
                Some(mapping) => *mapping = *change,
                None => self.0.push(*change),
            }
        }
    }
}

/// The in-place update with which DROP DATABASE marks a row of `pg_database` invalid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct InvalidMark {
    pub relation: RelationId,
    pub block_number: u32,
    pub item_number: u16,
    pub tuple_data: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Effect {
    /// The database's files exist already. They are removed unless the transaction commits.
    CreateDatabase(u32),
    DropDatabase(u32),
    MarkInvalid(InvalidMark),
    /// Only the mappings that this transaction changed.
    RemapRelations {
        database: u32,
        changes: RelationMap,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PendingEffect {
    /// Zero for an invalid mark whose transaction has no ID yet.
    pub xid: u32,
    pub effect: Effect,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Databases {
    pub maps: BTreeMap<u32, RelationMap>,
    pub pending: Vec<PendingEffect>,
}

impl Databases {
    pub fn decode(value: &[u8]) -> Result<Self> {
        postcard::from_bytes(value).map_err(|error| Error::for_value("database list", error))
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("the database list must serialize")
    }

    pub fn is_pg_database(&self, relation: RelationId) -> bool {
        let global_map = self.maps.get(&GLOBAL_DATABASE);
        relation.database == GLOBAL_DATABASE
            && global_map.and_then(|map| map.find_file_number(PG_DATABASE_OID))
                == Some(relation.file_number)
    }

    /// Iterates over the databases whose creation has committed.
    pub fn iter_committed(&self) -> impl Iterator<Item = (u32, &RelationMap)> {
        let maps = self.maps.iter().map(|(database, map)| (*database, map));
        maps.filter(|(database, _)| {
            let creation = Effect::CreateDatabase(*database);
            !self
                .pending
                .iter()
                .any(|pending| pending.effect == creation)
        })
    }

    /// Whether a database is invalid for the running server, but valid in a copy at this position.
    pub fn has_pending_invalid_mark(&self) -> bool {
        let is_mark = |pending: &PendingEffect| matches!(pending.effect, Effect::MarkInvalid(_));
        self.pending.iter().any(is_mark)
    }

    pub fn defer_effect(&mut self, xid: u32, effect: Effect) {
        self.pending.push(PendingEffect { xid, effect });
    }

    /// A logged map also contains the changes of other open transactions, so only its difference
    /// from the previously logged map belongs to `xid`. A new database's first map applies at once.
    pub fn update_map(&mut self, xid: u32, database: u32, mut changes: RelationMap) {
        let Some(mut logged_map) = self.maps.get(&database).cloned() else {
            self.maps.insert(database, changes);
            return;
        };
        for pending in &self.pending {
            if let Effect::RemapRelations {
                database: other,
                changes,
            } = &pending.effect
                && *other == database
            {
                logged_map.merge_changes(changes);
            }
        }
        changes.0.retain(|mapping| !logged_map.0.contains(mapping));
        self.defer_effect(xid, Effect::RemapRelations { database, changes });
    }

    /// DROP DATABASE can set its mark before it has a transaction ID. It then deletes the same row,
    /// which reveals the ID. Returns whether a mark was waiting for that.
    pub fn assign_mark(&mut self, xid: u32, row: (RelationId, u32, u16)) -> bool {
        let mut is_assigned = false;
        for pending in &mut self.pending {
            if let (0, Effect::MarkInvalid(mark)) = (pending.xid, &pending.effect)
                && (mark.relation, mark.block_number, mark.item_number) == row
            {
                (pending.xid, is_assigned) = (xid, true);
            }
        }
        is_assigned
    }

    /// Removes the pending effects of the transactions that `is_ended` selects, in log order.
    pub fn take_effects(&mut self, is_ended: impl Fn(u32) -> bool) -> Vec<Effect> {
        let ended = self.pending.extract_if(.., |pending| is_ended(pending.xid));
        ended.map(|pending| pending.effect).collect()
    }
}
