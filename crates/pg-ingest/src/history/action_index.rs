//! The stored commits of actions, and which runs followed each other directly. No I/O.
//!
//! A commit has an entry if it or an earlier commit of its run has DDL or a bookkeeping write. The
//! entry is stored at the provenance record, so its transaction may still have failed.

use super::{ACTIONS, RUN_CHANGES, RUN_ENDS, encode_entry, get_second, take_entry};
use crate::Result;
use layers::{Batch, VersionKind};
use pg_wal::Record;
use provenance::{FullRecord, IDLE_TIME_MAX, Run, Session};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use types::names::{ADMIN_ROLE, SERVICE_ROLE};
use types::{ClusterFormat, FormatVersion, Lsn, Timestamp};

/// A session's ID, and the index of one of its runs.
pub(super) type RunId = (u64, u64);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ActionEntry {
    pub session: Session,
    pub run: Run,
    pub commit_index: u64,
    pub previous_commit_lsn: Option<Lsn>,
    pub xid: u32,
    /// The end of the provenance record.
    pub lsn: Lsn,
    pub start_time: Timestamp,
    /// Just before the commit's own time.
    pub time: Timestamp,
    pub commands: Vec<String>,
    pub has_bookkeeping_write: bool,
}

impl ActionEntry {
    pub fn get_run_id(&self) -> RunId {
        (self.session.id, self.run.index)
    }

    pub fn is_change(&self) -> bool {
        !self.commands.is_empty() || self.has_bookkeeping_write
    }
}

/// Stores the entry of the provenance record `record`, if it needs one. A record that cannot be
/// decoded changes no page, so it is skipped.
#[inline]
pub(crate) fn push_action_entry(record: &Record, format: &ClusterFormat, batch: &mut Batch) {
    if FullRecord::matches_form(record.main_data)
        && let Ok(provenance::Record::Full(full)) =
            provenance::Record::decode(record.main_data, record.end_lsn.0)
        && full.is_in_action
        && ![ADMIN_ROLE, SERVICE_ROLE].contains(&&*full.session.role)
    {
        let entry = ActionEntry {
            run: full.run,
            commit_index: full.commit_index,
            previous_commit_lsn: full.previous_commit_lsn.map(Lsn),
            xid: record.xid,
            lsn: record.end_lsn,
            start_time: Timestamp(full.start_time),
            time: Timestamp(full.get_time()),
            commands: full.effects.list_commands(),
            has_bookkeeping_write: full.effects.has_bookkeeping_write,
            session: full.session,
        };
        let mut push_entry = |key| {
            batch.push_with(key, entry.lsn, VersionKind::Delta, |output| {
                encode_entry(&entry, output)
            })
        };
        let start_second = get_second(Timestamp(entry.run.start_time));
        if !format.supports(FormatVersion::V4) {
            return push_entry(ACTIONS.build_key(start_second));
        }
        push_entry(RUN_ENDS.build_key(start_second));
        if entry.is_change() {
            push_entry(RUN_CHANGES.build_key(get_second(entry.time).max(start_second)));
        }
    }
}

/// Keeps the last entry of each run in `value`, and with `keeps_changes` also its changes. No
/// release reads the others.
pub(super) fn merge_entries(mut value: &[u8], keeps_changes: bool) -> Result<Vec<u8>> {
    let mut entries = Vec::new();
    while !value.is_empty() {
        let start = value;
        let entry: ActionEntry = take_entry(&mut value)?;
        let bytes = &start[..start.len() - value.len()];
        entries.push((entry.get_run_id(), entry.is_change(), bytes));
    }
    let (mut run_ids, mut kept) = (FxHashSet::default(), Vec::new());
    for (run_id, is_change, bytes) in entries.into_iter().rev() {
        if run_ids.insert(run_id) || keeps_changes && is_change {
            kept.push(bytes);
        }
    }
    kept.reverse();
    Ok(kept.concat())
}

/// The entries of one run, in log order. There is at least one.
pub(super) struct IndexedRun(pub Vec<ActionEntry>);

impl IndexedRun {
    pub fn get_last(&self) -> &ActionEntry {
        &self.0[self.0.len() - 1]
    }

    pub fn insert_entry(&mut self, entry: ActionEntry) {
        if let Err(index) = self.0.binary_search_by_key(&entry.lsn, |it| it.lsn) {
            self.0.insert(index, entry);
        }
    }

    pub fn is_too_long(&self) -> bool {
        self.get_last().commit_index >= provenance::ACTION_COMMIT_COUNT_MAX
    }

    pub fn get_start_time(&self) -> Timestamp {
        Timestamp(self.get_last().run.start_time)
    }
}

pub(super) fn group_entries(mut entries: Vec<ActionEntry>) -> BTreeMap<RunId, IndexedRun> {
    entries.sort_by_key(|entry| entry.lsn);
    let mut runs = BTreeMap::<_, Vec<_>>::new();
    for entry in entries {
        runs.entry(entry.get_run_id()).or_default().push(entry);
    }
    let runs = runs.into_iter();
    runs.map(|(id, run)| (id, IndexedRun(run))).collect()
}

/// Divides `runs` into chains. In a chain, each run of one database starts at most [`IDLE_TIME_MAX`]
/// after an earlier one has ended. A run that is too long for an action is in none.
pub(super) fn list_chains(runs: &BTreeMap<RunId, IndexedRun>) -> Vec<Vec<RunId>> {
    let mut sorted = Vec::from_iter(runs.iter().filter(|(_, run)| !run.is_too_long()));
    sorted.sort_by_key(|(_, run)| (run.get_last().session.database_oid, run.get_start_time()));
    let (mut chains, mut chain_end) = (Vec::<Vec<RunId>>::new(), None);
    for (&id, run) in sorted {
        let database = run.get_last().session.database_oid;
        match chains.last_mut() {
            Some(chain) if Some((database, run.get_start_time())) <= chain_end => chain.push(id),
            _ => chains.push(vec![id]),
        }
        chain_end = chain_end.max(Some((database, run.get_last().time + IDLE_TIME_MAX)));
    }
    chains
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chains_the_runs_of_one_database_that_overlap_or_follow_within_the_idle_time() {
        // The session, its database, the seconds at which its run starts and ends, and its commit count.
        let runs = [
            (1, 5, 10, 60, 2),
            (2, 5, 20, 21, 1),
            (3, 5, 62, 63, 1),
            (4, 5, 66, 67, 1),
            (5, 6, 11, 12, 1),
            (6, 5, 0, 100, 50_000),
        ];
        let entries = runs.map(|(id, database_oid, start, end, count)| ActionEntry {
            session: Session {
                id,
                database_oid,
                ..Session::default()
            },
            run: Run {
                index: 0,
                start_time: start * 1_000_000,
            },
            commit_index: count - 1,
            time: Timestamp(end * 1_000_000),
            ..ActionEntry::default()
        });
        assert_eq!(
            list_chains(&group_entries(entries.into())),
            [vec![(1, 0), (2, 0), (3, 0)], vec![(4, 0)], vec![(5, 0)]]
        );
    }
}
