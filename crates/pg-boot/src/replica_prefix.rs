//! The private log from which a read replica starts. It replaces the end of the real log, and describes the
//! transactions that run there. After a shutdown checkpoint, PostgreSQL would take them for aborted.

use crate::{BootCheckpoint, ControlFile};
use anyhow::{Context, ensure};
use pg_wal::{CheckPoint, Encoder, NewRecord, RECORD_HEADER_BYTES, ResourceManager, layout};
use types::boot::{BootState, RunningState};
use types::{FIRST_NORMAL_XID, Lsn, Timestamp};

/// The header of main data that has at most 255 bytes, and that of longer main data.
const DATA_HEADER_BYTES: [usize; 2] = [2, 5];

fn encode_words(parts: &[&[u32]]) -> Vec<u8> {
    Vec::from_iter(parts.concat().into_iter().flat_map(u32::to_le_bytes))
}

/// Returns the bytes of the log between two positions that are not page headers.
fn count_record_bytes(start: Lsn, end: Lsn) -> usize {
    let page_starts = (start.0.next_multiple_of(layout::WAL_PAGE_BYTES)..end.0)
        .step_by(layout::WAL_PAGE_BYTES as usize);
    let header_lengths = page_starts.map(|lsn| layout::get_page_header_length(Lsn(lsn)));
    end.bytes_since(start) as usize - header_lengths.sum::<usize>()
}

/// Returns the boundary from which records of `byte_count` bytes end at `boundary`.
fn find_earlier_boundary(mut boundary: Lsn, mut byte_count: usize) -> Option<Lsn> {
    while byte_count > 0 {
        let page_start = layout::get_page_start(Lsn(boundary.0.checked_sub(1)?));
        let available = count_record_bytes(page_start, boundary);
        if byte_count < available {
            return Some(Lsn(boundary.0 - byte_count as u64));
        }
        (boundary, byte_count) = (page_start, byte_count - available);
    }
    Some(boundary)
}

impl BootCheckpoint {
    /// `state` and `running` must be those at `end_lsn`, at which the result's log ends. Its last record
    /// starts where the real one does, so the real log continues it unchanged.
    pub fn build_for_replica(
        state: &BootState,
        running: &RunningState,
        end_lsn: Lsn,
    ) -> anyhow::Result<Self> {
        let mut control_file = ControlFile::decode(&state.control_file)?;
        let previous = CheckPoint::decode(&state.checkpoint)?;
        let next_xid = previous.next_full_xid as u32;
        let oldest_xid = running.xids.first().copied().unwrap_or(next_xid);
        let latest_xid = Some(next_xid.wrapping_sub(1)).filter(|xid| *xid >= FIRST_NORMAL_XID);
        let (xid_count, lock_count) = (running.xids.len() as u32, running.locks.len() as u32);
        let header = [
            xid_count,
            0,
            0,
            next_xid,
            oldest_xid,
            latest_xid.unwrap_or(u32::MAX),
        ];
        let (xlog, standby) = (ResourceManager::Xlog, ResourceManager::Standby);
        let mut records = vec![
            (
                xlog,
                pg_abi::XLOG_CHECKPOINT_ONLINE,
                previous.encode().to_vec(),
            ),
            (
                standby,
                pg_abi::XLOG_RUNNING_XACTS,
                encode_words(&[&header, &running.xids]),
            ),
        ];
        for (top_xid, xids) in &running.assignments {
            let data = encode_words(&[&[*top_xid, xids.len() as u32], xids]);
            records.push((
                ResourceManager::Transaction,
                pg_abi::XLOG_XACT_ASSIGNMENT,
                data,
            ));
        }
        let locks = encode_words(&[&[lock_count], running.locks.as_flattened()]);
        records.push((standby, pg_abi::XLOG_STANDBY_LOCK, locks));

        let lengths = records.iter().map(|(_, _, data)| {
            let header_length = DATA_HEADER_BYTES[usize::from(data.len() > 255)];
            (RECORD_HEADER_BYTES + header_length + data.len()).next_multiple_of(8)
        });
        let last_boundary = layout::get_boundary_before(state.last_record_lsn);
        let start_lsn = find_earlier_boundary(last_boundary, lengths.sum())
            .context("the running transactions need more log than precedes them")?;
        let checkpoint = CheckPoint {
            redo_lsn: layout::get_record_start(start_lsn),
            timeline: layout::TIMELINE,
            previous_timeline: layout::TIMELINE,
            full_page_writes: false,
            time_seconds: Timestamp::now().0 / 1_000_000,
            oldest_active_xid: oldest_xid,
            ..previous
        };
        records[0].2 = checkpoint.encode().to_vec();
        let body_length = count_record_bytes(last_boundary, end_lsn) - RECORD_HEADER_BYTES;
        let header_length = DATA_HEADER_BYTES[usize::from(body_length > 256)];
        let padding = vec![0; body_length.saturating_sub(header_length)];
        records.push((xlog, pg_abi::XLOG_NOOP, padding));

        let mut encoder = Encoder {
            version: control_file.get_version(),
            system_identifier: control_file.get_system_identifier(),
            boundary: start_lsn,
            last_record_lsn: Lsn::ZERO,
        };
        let mut wal = Vec::new();
        for (resource_manager, info, main_data) in &records {
            let record = NewRecord {
                resource_manager: *resource_manager,
                info: *info as u8,
                main_data,
                ..NewRecord::default()
            };
            encoder.append_record(&record, &mut wal);
        }
        ensure!(
            (encoder.last_record_lsn, encoder.boundary) == (state.last_record_lsn, end_lsn),
            "the prefix ends at {}, expected {end_lsn}",
            encoder.boundary
        );
        control_file.set_recovery_range(&checkpoint, end_lsn);
        Ok(Self {
            start_lsn,
            wal: wal.into(),
            control_file,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_backward_what_the_layout_counts_forward() {
        let segment_end = 3 * layout::SEGMENT_BYTES;
        for start in (segment_end - 17_000..segment_end + 9000)
            .step_by(8)
            .map(Lsn)
        {
            if (1..=layout::get_page_header_length(start) as u64).contains(&(start.0 % 8192)) {
                continue;
            }
            for byte_count in [24, 8168, 20_000] {
                let end = layout::get_record_end(layout::get_record_start(start), byte_count);
                assert_eq!(count_record_bytes(start, end), byte_count as usize);
                assert_eq!(find_earlier_boundary(end, byte_count as usize), Some(start));
            }
        }
    }
}
