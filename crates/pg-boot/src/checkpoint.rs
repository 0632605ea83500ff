//! The shutdown checkpoint that is appended to the log before each start.

use crate::ControlFile;
use bytes::Bytes;
use pg_wal::{CheckPoint, Encoder, NewRecord, layout, xlog_info};
use types::boot::BootState;
use types::{Lsn, Timestamp};

pub struct BootCheckpoint {
    /// The end of the log before the checkpoint.
    pub start_lsn: Lsn,
    /// The log from `start_lsn` to the checkpoint's end, page headers included.
    pub wal: Bytes,
    pub control_file: ControlFile,
}

/// Returns whether the log's last record could be the checkpoint of a clean stop or of a start.
pub fn ends_with_checkpoint(state: &BootState) -> anyhow::Result<bool> {
    Ok(CheckPoint::decode(&state.checkpoint)?.redo_lsn == state.last_record_lsn)
}

impl BootCheckpoint {
    /// `state` must be the boot state at `end_lsn`.
    pub fn build(state: &BootState, end_lsn: Lsn, now: Timestamp) -> anyhow::Result<Self> {
        let mut control_file = ControlFile::decode(&state.control_file)?;
        let previous = CheckPoint::decode(&state.checkpoint)?;
        let checkpoint = CheckPoint {
            redo_lsn: layout::get_record_start(end_lsn),
            timeline: layout::TIMELINE,
            previous_timeline: layout::TIMELINE,
            full_page_writes: false,
            time_seconds: now.0 / 1_000_000,
            // PostgreSQL ignores this in a shutdown checkpoint, and writes zero in its own. So it
            // distinguishes the checkpoint of a start from that of a clean stop.
            oldest_active_xid: previous.next_full_xid as u32,
            ..previous
        };
        control_file.set_shutdown_checkpoint(&checkpoint);
        let mut encoder = Encoder {
            version: control_file.get_version(),
            system_identifier: control_file.get_system_identifier(),
            boundary: end_lsn,
            last_record_lsn: state.last_record_lsn,
        };
        let record = NewRecord {
            resource_manager: pg_wal::ResourceManager::Xlog,
            info: xlog_info::CHECKPOINT_SHUTDOWN,
            main_data: &checkpoint.encode(),
            ..NewRecord::default()
        };
        let mut wal = Vec::new();
        encoder.append_record(&record, &mut wal);
        Ok(Self {
            start_lsn: end_lsn,
            wal: wal.into(),
            control_file,
        })
    }

    /// Returns the only parts of the WAL segments that PostgreSQL reads at start, by position: the
    /// checkpoint, and the headers of its page and its segment. No part crosses a segment boundary.
    pub fn list_wal_parts(&self) -> Vec<(Lsn, Bytes)> {
        let header_positions = [
            layout::get_segment_start(self.start_lsn),
            layout::get_page_start(self.start_lsn),
        ];
        let version = self.control_file.get_version();
        let mut parts = Vec::new();
        for position in header_positions {
            let mut header = Vec::new();
            let system_identifier = self.control_file.get_system_identifier();
            layout::encode_page_header(version, position, 0, system_identifier, &mut header);
            parts.push((position, header.into()));
        }
        let (mut position, mut wal) = (self.start_lsn, self.wal.clone());
        while !wal.is_empty() {
            let remainder = layout::SEGMENT_BYTES - position.0 % layout::SEGMENT_BYTES;
            parts.push((position, wal.split_to(wal.len().min(remainder as usize))));
            position = position + remainder;
        }
        parts
    }
}
