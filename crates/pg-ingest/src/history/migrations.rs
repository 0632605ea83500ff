//! Groups the commits of one migration, by the rows that migration tools keep about their work.

use super::bookkeeping_tables::list_bookkeeping_tables;
use super::catalogs::HeadCatalogs;
use super::describe::Describer;
use super::get_second;
use super::summary::CommitSummary;
use crate::changes::ChangeIndex;
use crate::{Error, Result};
use futures::future::try_join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use types::history::{Event, EventGroup};
use types::{Lsn, RelationId, Timestamp};

/// The longest time from one commit of a migration to the next, unless the next changes much.
const GAP_MAX: Duration = Duration::from_secs(1);
/// A commit that builds a relation or changes many rows gets a further second for this much log.
const WAL_BYTES_PER_GAP_SECOND: u64 = 1 << 20;
/// How far from an event the other commits of its migration are searched.
const SEARCHED_SECONDS: u64 = 600;
const SEARCHES_IN_FLIGHT: usize = 8;
/// Emptying a bookkeeping table alters it, its TOAST table and their indexes.
const TRUNCATED_RELATION_COUNT_MAX: usize = 4;
/// A longer sequence is the load of a dump.
const COMMIT_COUNT_MAX: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Bookkeeping {
    Insert,
    /// An update, a delete or a truncation.
    Overwrite,
}

#[derive(Clone, Copy, Debug)]
struct Step {
    lsn: Lsn,
    time: Timestamp,
    /// It has an event.
    is_notable: bool,
    bookkeeping: Option<Bookkeeping>,
}

fn is_consecutive(left: &CommitSummary, right: &CommitSummary) -> bool {
    let is_slow = right.altered_relations.len() > 1 || !right.large_changes.is_empty();
    let wal_bytes = right.start_lsn.bytes_since(left.end_lsn) * u64::from(is_slow);
    right.time <= left.time + GAP_MAX + Duration::from_secs(wal_bytes / WAL_BYTES_PER_GAP_SECOND)
}

/// Returns whether the inserted row at `index`, which follows work, belongs to later work instead.
fn precedes_its_work(steps: &[Step], index: usize) -> bool {
    let later = &steps[index + 1..];
    let Some(next) = later.first().filter(|next| next.bookkeeping.is_none()) else {
        return false;
    };
    let time = steps[index].time;
    match later.iter().find_map(|step| step.bookkeeping) {
        Some(next_row) => next_row == Bookkeeping::Overwrite,
        None => next.time.duration_since(time) < time.duration_since(steps[index - 1].time),
    }
}

/// Divides consecutive commits into migrations. A tool inserts its row after the work, or writes it
/// before the work and overwrites it afterwards, or does everything in one transaction.
fn split_migrations(steps: &[Step]) -> Vec<&[Step]> {
    let is_row = |index: usize, kind: Option<Bookkeeping>| {
        let step = steps.get(index).filter(|step| !step.is_notable);
        step.is_some_and(|step| kind.is_none() || step.bookkeeping == kind)
    };
    let (mut migrations, mut index, mut previous_end) = (Vec::new(), 0, 0);
    let runs = steps.chunk_by(|left, right| left.bookkeeping.or(right.bookkeeping).is_none());
    for run in runs {
        let work = index..index + run.len();
        index = work.end;
        if run[0].bookkeeping.is_some() {
            continue;
        }
        let mut range = work.clone();
        if is_row(work.end, Some(Bookkeeping::Insert)) && !precedes_its_work(steps, work.end) {
            range.end += 1;
        } else {
            range.start -= usize::from(work.start > previous_end && is_row(work.start - 1, None));
            // The last of several overwrites starts the next migration, if work follows it.
            let starts_work = |index| {
                steps
                    .get(index)
                    .is_some_and(|it: &Step| it.bookkeeping.is_none())
            };
            while is_row(range.end, Some(Bookkeeping::Overwrite))
                && (range.end == work.end || !starts_work(range.end + 1))
            {
                range.end += 1;
            }
        }
        if range != work {
            previous_end = range.end;
            migrations.push(&steps[range]);
        }
    }
    migrations
}

/// The bookkeeping tables of one database.
struct Search<'a> {
    index: ChangeIndex<'a>,
    catalogs: &'a HeadCatalogs<'a>,
    /// The commits that are known to have events.
    events: BTreeMap<Lsn, Timestamp>,
    oids: Vec<u32>,
    files: Vec<RelationId>,
}

impl Search<'_> {
    /// A commit that the history does not show must not be reversed with a migration.
    async fn has_events(&self, summary: &CommitSummary) -> Result<bool> {
        if self.events.contains_key(&summary.end_lsn) {
            return Ok(true);
        }
        let describe = async {
            Describer::load(self.catalogs, summary)
                .await?
                .list_events()
                .await
        };
        match describe.await {
            Err(Error::Layers(layers::Error::BelowHorizon { .. })) => Ok(false),
            result => Ok(!result?.is_empty()),
        }
    }

    /// Returns the commits of `summaries` and the bookkeeping near them, in log order.
    async fn list_steps(&self, summaries: &[CommitSummary]) -> Result<Vec<Step>> {
        let mut steps = BTreeMap::new();
        let checks = Vec::from_iter(summaries.iter().map(|it| self.has_events(it)));
        let checked = summaries.iter().zip(try_join_all(checks).await?);
        for (summary, _) in checked.filter(|(_, has_events)| *has_events) {
            let altered = &summary.altered_relations;
            let is_truncation = altered.len() <= TRUNCATED_RELATION_COUNT_MAX
                && altered.iter().any(|oid| self.oids.contains(oid))
                && summary.has_only_relation_updates();
            let step = Step {
                lsn: summary.end_lsn,
                time: summary.time,
                is_notable: !is_truncation,
                bookkeeping: is_truncation.then_some(Bookkeeping::Overwrite),
            };
            steps.insert(step.lsn, step);
        }
        for near in summaries.chunk_by(|left, right| right.time <= left.time + 2 * GAP_MAX) {
            let times = near[0].time - GAP_MAX..=near[near.len() - 1].time + GAP_MAX;
            let end = self.index.estimate_lsn(*times.end()).await?;
            for (commit, counts) in self
                .index
                .count_retained_rows(end, times, Some(&self.files))
                .await?
            {
                let step = steps.entry(commit.after).or_insert(Step {
                    lsn: commit.after,
                    time: commit.time,
                    is_notable: false,
                    bookkeeping: None,
                });
                let mut counts = counts.iter().map(|(_, counts)| counts);
                let is_insert = counts.all(|it| it.updated_row_count + it.deleted_row_count == 0);
                let kind = if is_insert {
                    Bookkeeping::Insert
                } else {
                    Bookkeeping::Overwrite
                };
                step.bookkeeping.get_or_insert(kind);
            }
        }
        Ok(steps.into_values().collect())
    }

    /// Returns the group of each commit of the migrations that contain one of the events.
    async fn find_groups(&self) -> Result<BTreeMap<Lsn, EventGroup>> {
        let events = &self.events;
        let (reader, lsn) = (self.index.reader, self.index.head_lsn);
        let seconds = BTreeSet::from_iter(events.values().copied().map(get_second));
        let widen =
            |first: u64, last| first.saturating_sub(SEARCHED_SECONDS)..=last + SEARCHED_SECONDS;
        let (Some(&first), Some(&last)) = (seconds.first(), seconds.last()) else {
            return Ok(BTreeMap::new());
        };
        let mut near = reader.list_summary_seconds(widen(first, last), lsn).await?;
        near.retain(|&second| seconds.range(widen(second, second)).next().is_some());
        let mut summaries = reader.read_summaries(&near, lsn).await?;
        self.catalogs.lock_relations().add_summaries(&summaries);
        summaries.retain(|summary| summary.database == self.files[0].database);
        summaries.sort_by_key(|summary| summary.end_lsn);
        let mut sequences = Vec::from_iter(summaries.chunk_by(is_consecutive));
        sequences.retain(|sequence| {
            sequence.len() <= COMMIT_COUNT_MAX
                && sequence.iter().any(|it| events.contains_key(&it.end_lsn))
        });
        let mut groups = BTreeMap::new();
        for sequences in sequences.chunks(SEARCHES_IN_FLIGHT) {
            let searches = Vec::from_iter(sequences.iter().map(|it| self.list_steps(it)));
            for steps in try_join_all(searches).await? {
                for steps in split_migrations(&steps) {
                    let group = EventGroup::Migration {
                        first_commit_time: steps
                            .iter()
                            .fold(Timestamp::MAX, |time, it| time.min(it.time)),
                        commits: steps.iter().map(|step| step.lsn).collect(),
                    };
                    let listed = steps.iter().filter(|step| events.contains_key(&step.lsn));
                    groups.extend(listed.map(|step| (step.lsn, group.clone())));
                }
            }
        }
        Ok(groups)
    }
}

/// Sets the group of each of `events` that is part of a migration. `databases` has the database of
/// each event's commit.
pub(super) async fn group_migrations(
    index: ChangeIndex<'_>,
    catalogs: &HeadCatalogs<'_>,
    databases: &BTreeMap<Lsn, u32>,
    events: &mut [Event],
) -> Result<()> {
    let mut commits = BTreeMap::<u32, BTreeMap<Lsn, Timestamp>>::new();
    for event in events.iter() {
        let commits = commits.entry(databases[&event.lsn]).or_default();
        commits.insert(event.lsn, event.commit_time);
    }
    let mut groups = BTreeMap::new();
    for (database, commits) in commits {
        let tables = list_bookkeeping_tables(catalogs, database).await?;
        let get_file = |file_number| RelationId {
            database,
            file_number,
        };
        let search = Search {
            index,
            catalogs,
            events: commits,
            oids: tables.iter().map(|row| row.get_oid()).collect(),
            files: tables
                .iter()
                .map(|row| get_file(row.get_file_number()))
                .collect(),
        };
        if !tables.is_empty() {
            groups.append(&mut search.find_groups().await?);
        }
    }
    for event in events {
        event.group = groups.get(&event.lsn).cloned().or(event.group.take());
    }
    Ok(())
}
