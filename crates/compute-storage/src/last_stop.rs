//! Finds the saved state of the last clean stop of a branch that has unlogged relations.
//!
//! That state is valid until a commit follows it, because a start commits before it serves a client.

use crate::{
    HostState,
    overlay::{format_key, format_prefix},
    page_client::PageClient,
    saved_state::SavedState,
    saved_store::format_state_key,
};
use anyhow::bail;
use futures::future::join_all;
use log_reader::{LogReader, ReadBudget};
use pg_boot::ends_with_checkpoint;
use pg_wal::{CheckPoint, Decoder, layout::get_boundary_before};
use rpc::{ErrorKind, compute::HasUnsavedState, controller::IsNodeDown};
use std::time::{Duration, Instant};
use types::{BranchKey, LogSpec, Lsn, boot::BootState};

/// After more failed starts in a row, the last clean stop counts as a crash.
const FAILED_START_COUNT_MAX: usize = 5000;
/// How long a start waits for a host that is down to upload the next object of the state.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);
const UPLOAD_POLL_INTERVAL: Duration = Duration::from_millis(500);
const DIAGNOSIS_TIMEOUT: Duration = Duration::from_secs(2);
const LOG_READ_TIMEOUT: Duration = Duration::from_secs(5);
const LOG_READ_BUDGET_BYTES: u64 = 64 << 20;
const LOSS_METRIC: &str = "bunting_compute_saved_state_losses_total";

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

/// Returns the key of the empty object that proves that the state at `stop_lsn` was uploaded.
pub fn format_marker_key(branch: BranchKey, stop_lsn: Lsn) -> String {
    format_key(branch, stop_lsn, "uploaded")
}

/// Lists the checkpoints that may be of a clean stop, and that only the records of failed starts
/// follow, newest first. A start logs a checkpoint, and PostgreSQL then logs its parameters.
pub async fn list_stop_lsns(
    host: &HostState,
    pages: &PageClient,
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
            candidates.contains(&record.lsn) && is_marked_as_start(host, log, record.lsn).await;
    }
    Ok(select_stop_lsns(&records))
}

pub async fn is_marked_as_start(host: &HostState, log: &LogSpec, lsn: Lsn) -> bool {
    let checkpoint = read_checkpoint(host, log, lsn).await;
    checkpoint.is_some_and(|checkpoint| checkpoint.oldest_active_xid != 0)
}

/// Reads the record at `lsn` from the log, because a boot state has only a checkpoint's counters.
/// Returns `None` if that fails, as it does for log below the horizon.
async fn read_checkpoint(host: &HostState, log: &LogSpec, lsn: Lsn) -> Option<CheckPoint> {
    let mut reader = LogReader::open(
        host.client.clone(),
        host.objects.clone(),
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

/// Returns the newest state of the stops at `stop_lsns`, or `None` if their host has failed before
/// it uploaded one.
pub async fn load_last_state(
    host: &HostState,
    log: &LogSpec,
    stop_lsns: &[Lsn],
) -> anyhow::Result<Option<SavedState>> {
    let (store, objects, branch) = (&host.saved_store, &host.objects, log.key);
    let (mut deadline, mut object_count) = (Instant::now() + UPLOAD_TIMEOUT, 0);
    // The marker is read before the state, so an upload in between is not taken for a loss.
    let mut uploaded_lsn = None;
    loop {
        // Precedes the reads, so that a pause of this host cannot outdate their results.
        let poll_time = Instant::now();
        for &lsn in stop_lsns {
            if let Some(state) = store.load_state(branch, lsn, true).await? {
                return Ok(Some(state));
            }
        }
        if let Some(lsn) = uploaded_lsn {
            metrics::counter!(LOSS_METRIC).increment(1);
            bail!(
                "object {} was uploaded, and is missing; restore it, or promote a new copy of the \
                 branch to continue with empty unlogged tables",
                format_state_key(branch, lsn)
            );
        }
        for &lsn in stop_lsns {
            let marker = objects.get_object(&format_marker_key(branch, lsn)).await?;
            uploaded_lsn = uploaded_lsn.or(marker.map(|_| lsn));
        }
        let listing = objects.list_objects(&format_prefix(branch)).await?;
        if listing.len() > object_count || is_upload_pending(host, branch).await? {
            (deadline, object_count) = (Instant::now() + UPLOAD_TIMEOUT, listing.len());
        }
        if uploaded_lsn.is_none() && poll_time >= deadline {
            metrics::counter!(LOSS_METRIC).increment(1);
            tracing::warn!(%branch, "no saved state was uploaded within {UPLOAD_TIMEOUT:?}, so the unlogged tables are empty");
            return Ok(None);
        }
        tokio::time::sleep(UPLOAD_POLL_INTERVAL).await;
    }
}

/// Returns whether a host reports that it still saves or uploads a state of `key`. One that a
/// controller counts as down is ignored, because it may never finish. Fails if the only
/// report is of a damaged replica.
async fn is_upload_pending(host: &HostState, key: BranchKey) -> anyhow::Result<bool> {
    let peers = host.nodes.get_recent_nodes(node::Role::ComputeHost).await;
    let request = HasUnsavedState { key };
    let calls = peers.iter().map(|peer| {
        host.client
            .call_with_timeout(&peer.node.address, &request, UPLOAD_POLL_INTERVAL)
    });
    let responses = join_all(calls).await;
    for (peer, response) in peers.into_iter().zip(&responses) {
        if *response == Ok(true) {
            let request = IsNodeDown { node: peer.node };
            let call = host.nodes.call_controller(&request);
            if tokio::time::timeout(DIAGNOSIS_TIMEOUT, call).await != Ok(Ok(true)) {
                return Ok(true);
            }
        }
    }
    let mut errors = responses.into_iter().filter_map(Result::err);
    match errors.find(|error| error.kind == ErrorKind::Corrupt) {
        Some(error) => bail!("{error}"),
        None => Ok(false),
    }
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
