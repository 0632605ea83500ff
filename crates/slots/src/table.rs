//! The records that the shim logs, and the table that they add up to (`docs/formats/slots.md`).

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use types::{BranchId, LostSlots, Lsn};

/// The same in all major versions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    pub database: u32,
    pub plugin: String,
    pub catalog_xmin: u32,
    /// The record at which decoding starts, or zero if the slot is invalid.
    pub restart_lsn: Lsn,
    pub confirmed_lsn: Lsn,
    pub is_two_phase: bool,
    pub two_phase_lsn: Lsn,
    /// The decoder's snapshot at `restart_lsn`, or nothing if it builds one from the log.
    pub snapshot: Vec<u8>,
}

impl Slot {
    pub fn is_valid(&self) -> bool {
        self.restart_lsn != Lsn::ZERO
    }

    pub fn invalidate(&mut self) {
        self.restart_lsn = Lsn::ZERO;
        self.snapshot.clear();
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotChange {
    pub name: String,
    /// `None` drops the slot.
    pub slot: Option<Slot>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotRecord {
    pub branch: BranchId,
    /// No slot of the server restarts below this, not even a temporary or unfinished one.
    pub retained_lsn: Lsn,
    pub changes: Vec<SlotChange>,
}

/// Part of a file of `pg_logical/mappings`, which tells where a rewrite has moved a catalog's rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MappingPart {
    pub database: u32,
    pub relation: u32,
    pub rewrite_lsn: Lsn,
    pub mapped_xid: u32,
    pub rewrite_xid: u32,
    pub offset: u64,
    pub bytes: Vec<u8>,
}

impl MappingPart {
    pub fn format_path(&self) -> String {
        let (high, low) = (self.rewrite_lsn.0 >> 32, self.rewrite_lsn.0 as u32);
        format!(
            "pg_logical/mappings/map-{:x}-{:x}-{high:X}_{low:X}-{:x}-{:x}",
            self.database, self.relation, self.mapped_xid, self.rewrite_xid
        )
    }
}

/// New variants are only appended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Slots(SlotRecord),
    Mapping(MappingPart),
    /// What a start has changed.
    Table(SlotTable),
}

impl Change {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a change must serialize")
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotTable {
    /// The branch that logged `slots`. A copy inherits the table, but not the right to use it.
    pub branch: Option<BranchId>,
    /// The latest [`LostSlots`] that is applied.
    pub event_id: u64,
    pub slots: BTreeMap<String, Slot>,
    pub mappings: Vec<MappingPart>,
}

impl SlotTable {
    /// No bytes are the empty table.
    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        if bytes.is_empty() {
            return Ok(Self::default());
        }
        postcard::from_bytes(bytes)
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a table must serialize")
    }

    /// `change` is an encoded [`Change`].
    pub fn apply_change(&mut self, change: &[u8]) -> postcard::Result<()> {
        match postcard::from_bytes(change)? {
            Change::Slots(record) => self.apply_record(record),
            Change::Mapping(part) => self.mappings.push(part),
            Change::Table(table) => *self = table,
        }
        Ok(())
    }

    fn apply_record(&mut self, record: SlotRecord) {
        if self.branch.replace(record.branch) != Some(record.branch) {
            self.slots.clear();
        }
        for SlotChange { name, slot } in record.changes {
            match slot {
                Some(slot) => self.slots.insert(name, slot),
                None => self.slots.remove(&name),
            };
        }
        // In the server's memory, another slot may be ahead of its latest record.
        let valid_slots = self.slots.values().filter(|slot| slot.is_valid());
        let retained_lsn =
            valid_slots.fold(record.retained_lsn, |lsn, slot| lsn.min(slot.restart_lsn));
        self.mappings
            .retain(|part| part.rewrite_lsn >= retained_lsn);
    }

    /// Turns the table at the end of the log into that with which a writer of `branch` starts.
    pub fn select_branch(&mut self, branch: BranchId, lost: &LostSlots) {
        if let Some((previous_branch, previous_lost)) = lost.continued.as_deref()
            && self.event_id != lost.event_id
        {
            self.select_branch(*previous_branch, previous_lost);
        }
        let is_inherited = self.branch.replace(branch) != Some(branch);
        let is_new_event = std::mem::replace(&mut self.event_id, lost.event_id) != lost.event_id;
        if is_new_event && lost.event_id != 0 && lost.slots.is_none() {
            self.mappings.clear();
            return self.slots.values_mut().for_each(Slot::invalidate);
        }
        if is_inherited {
            self.slots.clear();
            self.mappings.clear();
        }
        for (name, database, plugin) in lost.slots.iter().flatten().filter(|_| is_new_event) {
            if self.slots.len() < crate::SLOT_COUNT_MAX || self.slots.contains_key(name) {
                let slot = Slot {
                    database: *database,
                    plugin: plugin.clone(),
                    ..Slot::default()
                };
                self.slots.insert(name.clone(), slot);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn log_slot(table: &mut SlotTable, branch: u64, name: &str, restart_lsn: Option<u64>) {
        let slot = restart_lsn.map(|lsn| Slot {
            restart_lsn: Lsn(lsn),
            ..Slot::default()
        });
        let name = name.to_owned();
        let record = SlotRecord {
            branch: BranchId(branch),
            retained_lsn: Lsn(restart_lsn.unwrap_or(1000)),
            changes: vec![SlotChange { name, slot }],
        };
        table.apply_change(&Change::Slots(record).encode()).unwrap();
    }

    #[test]
    fn mappings_stay_until_every_logged_slot_has_passed_them() {
        let mut table = SlotTable::default();
        let part = [1, 5, 0xeb, 9, 50, 7, 8, 0, 1, 42];
        table.apply_change(&part).unwrap();
        let path = table.mappings[0].format_path();
        assert_eq!(path, "pg_logical/mappings/map-5-4eb-0_32-7-8");
        log_slot(&mut table, 1, "slow", Some(40));
        log_slot(&mut table, 1, "fast", Some(60));
        assert_eq!(table.mappings.len(), 1);
        log_slot(&mut table, 1, "slow", None);
        assert_eq!(table.mappings, []);
    }

    #[test]
    fn a_copy_has_no_slots_and_a_replacement_has_invalid_ones() {
        // Branch 1 has slot "a" in database 5, with plugin "p", which restarts at 40.
        let stored = [1, 1, 0, 1, 1, b'a', 5, 1, b'p', 7, 40, 48, 0, 0, 1, 9, 0];
        let mut table = SlotTable::decode(&stored).unwrap();
        assert_eq!(table.encode(), stored);
        let list_slot = |name: &str| Some(vec![(name.to_owned(), 5, "p".to_owned())]);
        for (branch, event_id, slots, expected) in [
            (1, 0, None, [Some(true), None]),
            (2, 0, None, [None, None]),
            (2, 3, None, [Some(false), None]),
            (2, 3, list_slot("b"), [None, Some(false)]),
            (1, 3, list_slot("b"), [Some(true), Some(false)]),
            (1, 3, list_slot("a"), [Some(false), None]),
        ] {
            let (mut table, lost) = (table.clone(), LostSlots::new(event_id, slots));
            table.select_branch(BranchId(branch), &lost);
            let states = ["a", "b"].map(|name| table.slots.get(name).map(Slot::is_valid));
            assert_eq!(states, expected);
            log_slot(&mut table, branch, "a", Some(70));
            table.select_branch(BranchId(branch), &lost);
            assert!(table.slots["a"].is_valid());
        }
        log_slot(&mut table, 2, "b", Some(70));
        assert_eq!(Vec::from_iter(table.slots.keys()), ["b"]);
    }
}
