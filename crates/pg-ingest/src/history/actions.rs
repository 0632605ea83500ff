//! Finds the actions that events are part of, from provenance alone.

use super::action_index::{ActionEntry, IndexedRun, RunId, group_entries, list_chains};
use super::{ACTIONS, RUN_CHANGES, RUN_ENDS, decode_entries, get_second, ignore_expired};
use crate::Result;
use crate::changes::{ChangeIndex, STATISTICS_FILE_NUMBERS};
use futures::future::try_join_all;
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use types::changes::Provenance;
use types::history::{
    Action, ActionCommit, AdjacentChange, Event, EventGroup, EventPage, LISTED_COMMIT_COUNT_MAX,
    Period,
};
use types::{Lsn, Timestamp};

/// Adjacent runs are searched among those that start at most this long before or after an event's run.
const SEARCHED_SECONDS: u64 = 6 * 3600;
const ADJACENT_CHANGE_COUNT_MAX: usize = 20;
const RUNS_IN_FLIGHT: usize = 64;
/// Bounds the search for other commits in the period of one action.
const SEARCHED_WAL_BYTES_MAX: u64 = 2 << 30;

fn get_run_id(provenance: &Provenance) -> RunId {
    (provenance.session.id, provenance.run.index)
}

async fn read_runs(
    index: ChangeIndex<'_>,
    commits: impl Iterator<Item = &Provenance>,
) -> Result<BTreeMap<RunId, IndexedRun>> {
    let span = ACTIONS.seconds_per_key;
    let span_indexes = BTreeSet::from_iter(commits.flat_map(|commit| {
        let first = get_second(Timestamp(commit.run.start_time));
        let last = get_second(commit.start_time).max(first);
        first.saturating_sub(SEARCHED_SECONDS) / span..=(last + SEARCHED_SECONDS) / span
    }));
    let mut keys = Vec::new();
    for series in [ACTIONS, RUN_ENDS] {
        for first in span_indexes.iter().map(|index| index * span) {
            keys.extend(series.list_keys(first, first + span - 1));
        }
    }
    let values = index.reader.read_values(&keys, index.head_lsn).await?;
    Ok(group_entries(decode_entries(&values.concat())?))
}

/// Adds to the runs of `chains` their entries with DDL or a bookkeeping write.
async fn read_changes(
    index: ChangeIndex<'_>,
    chains: &[Vec<RunId>],
    runs: &mut BTreeMap<RunId, IndexedRun>,
) -> Result<()> {
    let keys = BTreeSet::from_iter(chains.iter().flatten().flat_map(|id| {
        let first = get_second(runs[id].get_start_time());
        RUN_CHANGES.list_keys(first, get_second(runs[id].get_last().time).max(first))
    }));
    let keys = Vec::from_iter(keys);
    for value in index.reader.read_values(&keys, index.head_lsn).await? {
        for entry in decode_entries::<ActionEntry>(&value)? {
            if let Some(run) = runs.get_mut(&entry.get_run_id()) {
                run.insert_entry(entry);
            }
        }
    }
    Ok(())
}

/// Returns all commits of `run` in log order, or none if it is too long or a part of it is unknown.
async fn list_commits(index: ChangeIndex<'_>, run: &IndexedRun) -> Result<Vec<ActionCommit>> {
    if run.is_too_long() {
        return Ok(Vec::new());
    }
    let last = run.get_last();
    let last_lsn = index.find_commit_after(last.xid, last.lsn).await?;
    match last_lsn.or(last.previous_commit_lsn) {
        Some(lsn) => index.read_run(lsn).await,
        None => Ok(Vec::new()),
    }
}

/// Returns whether no other commit in the period of `commits` changed `database`. It is false for a long log.
async fn is_whole_period(
    index: ChangeIndex<'_>,
    database: u32,
    commits: &[ActionCommit],
) -> Result<bool> {
    let (first, last) = (&commits[0], &commits[commits.len() - 1]);
    if last.lsn.bytes_since(first.lsn) > SEARCHED_WAL_BYTES_MAX {
        return Ok(false);
    }
    let (period, mut has_other_commit) = (Period::span_commits(commits), false);
    let end = index.find_period_end(period.last_time).await?;
    let times = period.first_time..=period.last_time;
    let search = index.visit_retained_rows(end, times, None, |commit, counts| {
        let mut files = counts.iter().map(|(file, _)| file);
        has_other_commit = commit.database == database
            && commits
                .binary_search_by_key(&commit.after, |it| it.lsn)
                .is_err()
            && files.any(|file| !STATISTICS_FILE_NUMBERS.contains(&file.file_number));
        !has_other_commit
    });
    search.await?;
    Ok(!has_other_commit)
}

/// The runs that followed each other directly, if there are several.
struct Chain<'a> {
    start_time: Timestamp,
    last_id: RunId,
    /// The entries with DDL or a bookkeeping write, by time.
    changes: Vec<&'a ActionEntry>,
}

impl<'a> Chain<'a> {
    /// `ids` are sorted by their start.
    fn new(ids: &[RunId], runs: &'a BTreeMap<RunId, IndexedRun>) -> Self {
        let mut changes = Vec::from_iter(ids.iter().flat_map(|id| &runs[id].0));
        changes.retain(|entry| entry.is_change());
        changes.sort_by_key(|entry| entry.time);
        let last_id = ids.iter().max_by_key(|id| runs[id].get_last().lsn);
        Self {
            start_time: runs[&ids[0]].get_start_time(),
            last_id: *last_id.unwrap_or(&ids[0]),
            changes,
        }
    }

    /// Returns the changes of other runs that are nearest to the start of `run`, and their total number.
    fn list_adjacent_changes(&self, run: &IndexedRun) -> (Vec<AdjacentChange>, u64) {
        let own = run.get_last();
        let mut changes = self.changes.clone();
        changes.retain(|entry| (entry.session.id, entry.run) != (own.session.id, own.run));
        let first_index = (changes.partition_point(|entry| entry.time < run.get_start_time()))
            .saturating_sub(ADJACENT_CHANGE_COUNT_MAX / 2)
            .min(changes.len().saturating_sub(ADJACENT_CHANGE_COUNT_MAX));
        let nearest = changes[first_index..]
            .iter()
            .take(ADJACENT_CHANGE_COUNT_MAX);
        let described = nearest.map(|entry| AdjacentChange {
            time: entry.time,
            role: entry.session.role.clone(),
            application_name: entry.session.application_name.clone(),
            commands: entry.commands.clone(),
            has_bookkeeping_write: entry.has_bookkeeping_write,
        });
        (described.collect(), changes.len() as u64)
    }
}

/// Sets the action of each event of `page`. `commits` has the provenance of the events' commits.
pub(super) async fn add_actions(
    index: ChangeIndex<'_>,
    commits: &HashMap<Lsn, Provenance>,
    page: &mut EventPage,
) -> Result<()> {
    let get_id = |event: &Event| commits.get(&event.lsn).map(get_run_id);
    let listed = page.events.iter().filter_map(|it| commits.get(&it.lsn));
    let mut runs = read_runs(index, listed).await?;
    let mut listed_ids = BTreeSet::from_iter(page.events.iter().filter_map(get_id));
    listed_ids.retain(|id| runs.contains_key(id));
    let mut chain_ids = list_chains(&runs);
    chain_ids.retain(|ids| ids.len() > 1 && ids.iter().any(|id| listed_ids.contains(id)));
    read_changes(index, &chain_ids, &mut runs).await?;
    let (mut chains, mut chain_indexes) = (Vec::new(), HashMap::new());
    for ids in chain_ids {
        chain_indexes.extend(ids.iter().map(|id| (*id, chains.len())));
        chains.push(Chain::new(&ids, &runs));
    }
    listed_ids.extend(chains.iter().map(|chain| chain.last_id));
    let mut members = HashMap::new();
    for ids in Vec::from_iter(listed_ids).chunks(RUNS_IN_FLIGHT) {
        let read_members = async |id| ignore_expired(list_commits(index, &runs[id]).await);
        let lists = try_join_all(Vec::from_iter(ids.iter().map(read_members))).await?;
        members.extend(ids.iter().copied().zip(lists));
    }
    let mut action_indexes = HashMap::new();
    for event in &mut page.events {
        let Some((id, run)) = get_id(event).and_then(|id| Some((id, runs.get(&id)?))) else {
            continue;
        };
        // The index lacks the later commits of a run if an earlier release has ingested them.
        let commits = &members[&id];
        if commits.last().is_some_and(|last| last.lsn < event.lsn) {
            continue;
        }
        if let Entry::Vacant(entry) = action_indexes.entry(id) {
            let chain = chain_indexes.get(&id).map(|index| &chains[*index]);
            let mut action = build_action(run, chain, commits, &members, &runs);
            if action.commits.len() > LISTED_COMMIT_COUNT_MAX {
                let database = run.get_last().session.database_oid;
                action.is_whole_period = is_whole_period(index, database, &action.commits).await?;
            }
            entry.insert(page.actions.len());
            page.actions.push(action);
        }
        event.action_index = Some(action_indexes[&id]);
        if event.group.is_none()
            && !page.actions[action_indexes[&id]].is_session_shared
            && (2..=LISTED_COMMIT_COUNT_MAX).contains(&commits.len())
        {
            event.group = Some(EventGroup::Migration {
                first_commit_time: Period::span_commits(commits).first_time,
                commits: commits.iter().map(|commit| commit.lsn).collect(),
            });
        }
    }
    Ok(())
}

fn build_action(
    run: &IndexedRun,
    chain: Option<&Chain>,
    commits: &[ActionCommit],
    members: &HashMap<RunId, Vec<ActionCommit>>,
    runs: &BTreeMap<RunId, IndexedRun>,
) -> Action {
    let last = run.get_last();
    let mut action = Action {
        commits: commits.to_vec(),
        is_session_shared: last.session.is_reused || last.run.index > 0,
        ..Action::default()
    };
    if let Some(chain) = chain {
        (action.adjacent_changes, action.adjacent_change_count) = chain.list_adjacent_changes(run);
        let last_commit = members[&chain.last_id].last();
        let last_time = last_commit.map_or(runs[&chain.last_id].get_last().time, |it| it.time);
        action.chain_period = Some(Period {
            first_time: chain.start_time,
            last_time: commits.iter().fold(last_time, |time, it| time.max(it.time)),
        });
    }
    action
}
