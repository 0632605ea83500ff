//! Finds the clean stops of an earlier release whose saved state is still valid.
//!
//! That holds until a commit follows, because such a release commits before it serves a client.

use super::ConversionSource;
use log_reader::{LogReader, ReadBudget};
use page_reader::PageReader;
use pg_boot::ends_with_checkpoint;
use pg_wal::{CheckPoint, Decoder, layout::get_boundary_before};
use rpc::ErrorKind;
use std::time::Duration;
use types::{LogSpec, Lsn, boot::BootState};

/// After more failed starts in a row, the last clean stop counts as a crash.
const FAILED_START_COUNT_MAX: usize = 5000;
const LOG_READ_TIMEOUT: Duration = Duration::from_secs(5);
const LOG_READ_BUDGET_BYTES: u64 = 64 << 20;

struct Record {
    lsn: Lsn,
    is_checkpoint: bool,
    /// Read only for a record that would otherwise count as a stop. Earlier releases wrote no mark.
    is_marked_as_start: bool,
}

impl Record {
    /// Describes the last record of `state`.
    fn from_state(state: &BootState) -> anyhow::Result<Self> {
        Ok(Self {
            lsn: state.last_record_lsn,
            is_checkpoint: ends_with_checkpoint(state)?,
            is_marked_as_start: false,
        })
    }
}

/// Lists the checkpoints that may be of a clean stop, and that only the records of failed starts
/// follow, newest first. A start logs a checkpoint, and PostgreSQL then logs its parameters.
pub async fn list_stop_lsns(
    source: &ConversionSource,
    pages: &PageReader,
    log: &LogSpec,
    end_state: &BootState,
) -> anyhow::Result<Vec<Lsn>> {
    let get_next_xid = |state: &BootState| {
        CheckPoint::decode(&state.checkpoint).map(|checkpoint| checkpoint.next_full_xid)
    };
    let mut records = vec![Record::from_state(end_state)?];
    while records.len() < 2 * FAILED_START_COUNT_MAX {
        let record = &records[records.len() - 1];
        let previous_end = get_boundary_before(record.lsn);
        if previous_end <= log.start.lsn {
            break;
        }
        let previous = match pages.get_boot_state(previous_end).await {
            Err(error) if error.kind == ErrorKind::BelowHorizon => break,
            result => result?,
        };
        let previous_record = Record::from_state(&previous)?;
        if !(record.is_checkpoint || previous_record.is_checkpoint)
            || get_next_xid(&previous)? != get_next_xid(end_state)?
        {
            break;
        }
        records.push(previous_record);
    }
    let candidates = select_stop_lsns(&records);
    for record in &mut records {
        record.is_marked_as_start =
            candidates.contains(&record.lsn) && is_marked_as_start(source, log, record.lsn).await;
    }
    Ok(select_stop_lsns(&records))
}

async fn is_marked_as_start(source: &ConversionSource, log: &LogSpec, lsn: Lsn) -> bool {
    let checkpoint = read_checkpoint(source, log, lsn).await;
    checkpoint.is_some_and(|checkpoint| checkpoint.oldest_active_xid != 0)
}

/// Reads the record at `lsn` from the log, because a boot state has only a checkpoint's counters.
/// Returns `None` if that fails, as it does for log below the horizon.
async fn read_checkpoint(source: &ConversionSource, log: &LogSpec, lsn: Lsn) -> Option<CheckPoint> {
    let mut reader = LogReader::open(
        source.client.clone(),
        source.store.objects.clone(),
        ReadBudget::new(LOG_READ_BUDGET_BYTES),
        log.key,
        Some(log.configuration.clone()),
        get_boundary_before(lsn),
        None,
    );
    reader.get_control().request_lsn(lsn + 1);
    let chunk = tokio::time::timeout(LOG_READ_TIMEOUT, reader.read_chunk())
        .await
        .ok()?
        .ok()?;
    let mut decoder = Decoder::new(chunk.start_lsn, &chunk.wal);
    CheckPoint::decode(decoder.decode_next().ok()??.main_data).ok()
}

/// A stop's checkpoint follows other log, and only the checkpoint of a start can follow it.
fn select_stop_lsns(records: &[Record]) -> Vec<Lsn> {
    let runs = records.chunk_by(|left, right| left.is_checkpoint == right.is_checkpoint);
    runs.enumerate()
        .filter(|(index, run)| *index == 0 || run.len() > 1)
        .filter_map(|(_, run)| run.last())
        .filter(|record| record.is_checkpoint && !record.is_marked_as_start)
        .map(|record| record.lsn)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checkpoint_of_a_start_is_not_a_stop() {
        // Newest first: `c` is a checkpoint, `s` one marked as a start, and `-` another record.
        for (kinds, expected) in [
            ("-", &[][..]),
            ("c-", &[0]),
            ("-c-", &[]),
            ("ss-", &[]),
            ("-sc-", &[2]),
            ("ccc-", &[2]),
            ("-c-cc-", &[4]),
            ("c-cc-", &[0, 3]),
        ] {
            let records = Vec::from_iter(kinds.chars().zip(0..).map(|(kind, index)| Record {
                lsn: Lsn(index),
                is_checkpoint: kind != '-',
                is_marked_as_start: kind == 's',
            }));
            let actual = select_stop_lsns(&records);
            assert!(
                actual.iter().map(|lsn| &lsn.0).eq(expected),
                "{kinds}: {actual:?}"
            );
        }
    }
}
