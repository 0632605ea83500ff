//! The replication slots that a writer starts with.

use crate::{BootCheckpoint, DataDirectory};
use anyhow::Context;
use bytes::BufMut;
use pg_abi::{MajorVersion, with_version};
use pg_wal::{Encoder, NewRecord, ResourceManager};
use slots::{Change, Slot, SlotTable};
use std::{mem::offset_of, os::unix::fs::FileExt};
use types::{ComputeSpec, FIRST_NORMAL_XID, Lsn, Timestamp, boot::BootState};

const SLOT_FILE_MAGIC: u32 = 0x0105_1CA1;

#[derive(Default)]
pub struct BootSlots {
    table: SlotTable,
    last_commit_lsn: Lsn,
    /// The log between the previous writer's end and the boot checkpoint, in the same frame.
    pub wal: Vec<u8>,
}

impl BootSlots {
    /// A slot that has passed every commit restarts at `checkpoint`, where no transaction
    /// runs. It then needs none of the earlier log, which the horizon of an idle branch may have passed.
    /// Its confirmed position stays, because a consumer takes a later one for another client's.
    pub fn build(
        state: &BootState,
        spec: &ComputeSpec,
        checkpoint: &mut BootCheckpoint,
    ) -> anyhow::Result<Self> {
        let mut table = SlotTable::decode(&state.slots).context("the slot table is invalid")?;
        let previous_event_id = table.event_id;
        table.select_branch(spec.branch.log.key.branch, &spec.lost_slots);
        let last_commit_lsn = state.last_commit_lsn;
        let is_current = |slot: &&mut Slot| {
            slot.is_valid() && slot.confirmed_lsn.max(slot.restart_lsn) >= last_commit_lsn
        };
        let is_new_event = table.event_id != previous_event_id && table.event_id != 0;
        let current_slots = Vec::from_iter(table.slots.values_mut().filter(is_current));
        if current_slots.is_empty() && !is_new_event {
            return Ok(Self {
                table,
                last_commit_lsn,
                wal: Vec::new(),
            });
        }
        let (control_file, start_lsn) = (&checkpoint.control_file, checkpoint.start_lsn);
        let mut wal = Vec::new();
        let mut encoder = Encoder {
            version: control_file.get_version(),
            system_identifier: control_file.get_system_identifier(),
            boundary: start_lsn,
            last_record_lsn: state.last_record_lsn,
        };
        let next_xid = control_file.get_checkpoint().next_full_xid as u32;
        append_running_transactions(next_xid, &mut encoder, &mut wal);
        for slot in current_slots {
            slot.restart_lsn = encoder.last_record_lsn;
            slot.snapshot.clear();
        }
        let change = Change::Table(table.clone()).encode();
        let record = NewRecord {
            resource_manager: ResourceManager::Xlog,
            info: pg_wal::xlog_info::NOOP,
            main_data: &[&[pg_wal::SLOT_RECORD_MARKER], &change[..]].concat(),
            ..NewRecord::default()
        };
        encoder.append_record(&record, &mut wal);
        let state = BootState {
            last_record_lsn: encoder.last_record_lsn,
            ..state.clone()
        };
        *checkpoint = BootCheckpoint::build(&state, encoder.boundary, Timestamp::now())?;
        Ok(Self {
            table,
            last_commit_lsn,
            wal,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.table.slots.is_empty()
    }

    pub fn write_files(
        &self,
        directory: &DataDirectory,
        version: MajorVersion,
    ) -> anyhow::Result<()> {
        let last_commit = self.last_commit_lsn.0.to_string();
        directory.write_file(slots::LAST_COMMIT_FILE, last_commit.as_bytes())?;
        for (name, slot) in &self.table.slots {
            directory.create_directory(&format!("pg_replslot/{name}"))?;
            let state = encode_slot_file(version, name, slot);
            directory.write_file(&format!("pg_replslot/{name}/state"), &state)?;
            if !slot.snapshot.is_empty() {
                let path = slots::format_snapshot_path(slot.restart_lsn);
                directory.write_file(&path, &slot.snapshot)?;
            }
        }
        for part in &self.table.mappings {
            directory.modify_file(&part.format_path(), |file| {
                file.write_all_at(&part.bytes, part.offset)
            })?;
        }
        Ok(())
    }
}

/// Appends the record that no transaction runs. A decoder that starts there needs no snapshot file.
fn append_running_transactions(next_xid: u32, encoder: &mut Encoder, wal: &mut Vec<u8>) {
    let latest_xid = Some(next_xid.wrapping_sub(1)).filter(|xid| *xid >= FIRST_NORMAL_XID);
    // Two counts and the overflow flag come first.
    let fields = [0, 0, 0, next_xid, next_xid, latest_xid.unwrap_or(u32::MAX)];
    let record = NewRecord {
        resource_manager: ResourceManager::Standby,
        info: pg_abi::XLOG_RUNNING_XACTS as u8,
        main_data: &fields.map(u32::to_le_bytes).concat(),
        ..NewRecord::default()
    };
    encoder.append_record(&record, wal);
}

fn encode_slot_file(version: MajorVersion, name: &str, slot: &Slot) -> Vec<u8> {
    let mut data = with_version!(version, abi => {
        type Data = abi::ReplicationSlotPersistentData;
        let fields: [(usize, &[u8]); 8] = [
            (offset_of!(Data, name), name.as_bytes()),
            (offset_of!(Data, database), &slot.database.to_le_bytes()),
            (offset_of!(Data, catalog_xmin), &slot.catalog_xmin.to_le_bytes()),
            (offset_of!(Data, restart_lsn), &slot.restart_lsn.0.to_le_bytes()),
            (offset_of!(Data, confirmed_flush), &slot.confirmed_lsn.0.to_le_bytes()),
            (offset_of!(Data, two_phase_at), &slot.two_phase_lsn.0.to_le_bytes()),
            (offset_of!(Data, two_phase), &[slot.is_two_phase.into()]),
            (offset_of!(Data, plugin), slot.plugin.as_bytes()),
        ];
        let mut data = vec![0; size_of::<Data>()];
        for (offset, bytes) in fields {
            data[offset..][..bytes.len()].copy_from_slice(bytes);
        }
        data
    });
    // In 15 the field is any nonzero position, and in 18 the cause `RS_INVAL_WAL_REMOVED`.
    let (file_version, invalidation_offset) = match version {
        MajorVersion::V15 => (
            2,
            offset_of!(pg_abi::v15::ReplicationSlotPersistentData, invalidated_at),
        ),
        MajorVersion::V18 => (
            5,
            offset_of!(pg_abi::v18::ReplicationSlotPersistentData, invalidated),
        ),
    };
    data[invalidation_offset] = u8::from(!slot.is_valid());
    let mut content = Vec::new();
    content.put_u32_le(file_version);
    content.put_u32_le(data.len() as u32);
    content.extend(data);
    let header = [SLOT_FILE_MAGIC, crc_fast::crc32_iscsi(&content)];
    [header.map(u32::to_le_bytes).concat(), content].concat()
}
