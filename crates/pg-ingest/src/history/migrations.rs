//! Groups the commits of one migration, by the rows that migration tools keep about their work.

use super::batches::{Backfill, list_backfills};
use super::bookkeeping_tables::{RowOrder, get_row_order, list_bookkeeping_tables};
use super::catalogs::HeadCatalogs;
use super::describe::Describer;
use super::migration_gaps::{GAP_MAX, is_consecutive, mark_gaps};
use super::migration_steps::{
    Bookkeeping, Step, contains_migration_start, iter_chains, join_chains, split_migrations,
};
use super::summary::CommitSummary;
use super::{get_second, ignore_expired};
use crate::Result;
use crate::changes::{ChangeIndex, RowCounts};
use futures::future::try_join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use types::history::{Event, EventGroup};
use types::{Lsn, RelationId, Timestamp};

/// How far from an event the other commits of its migration are searched.
const SEARCHED_SECONDS: u64 = 600;
/// How far before its work a [`Bookkeeping::Start`] is searched.
const WORK_DURATION_MAX: Duration = Duration::from_secs(3600);
const SEARCHES_IN_FLIGHT: usize = 8;
/// Emptying a bookkeeping table alters it, its TOAST table and their indexes.
const TRUNCATED_RELATION_COUNT_MAX: usize = 4;
/// A longer sequence is the load of a dump.
const COMMIT_COUNT_MAX: usize = 1000;

/// Adds those of `batches` that `summaries` lack, and sorts them in log order.
fn merge_summaries(summaries: &mut Vec<CommitSummary>, batches: &[CommitSummary]) {
    summaries.extend_from_slice(batches);
    summaries.sort_by_key(|summary| summary.end_lsn);
    summaries.dedup_by_key(|summary| summary.end_lsn);
}

/// The bookkeeping tables of one database.
struct Search<'a> {
    index: ChangeIndex<'a>,
    catalogs: &'a HeadCatalogs<'a>,
    /// The commits of the listed events.
    events: BTreeMap<Lsn, Step>,
    oids: Vec<u32>,
    files: Vec<RelationId>,
    /// One for each of `files`.
    row_orders: Vec<RowOrder>,
}

fn add_event(step: &mut Step, event: &Event) {
    (step.lsn, step.time, step.is_notable) = (event.lsn, event.commit_time, true);
    step.changes_schema |= !matches!(&*event.kind, "delete" | "update");
    step.changes_column |= event.kind.ends_with("_column");
    step.tables.extend(event.table.clone());
    if matches!(&*event.kind, "create_table" | "truncate") {
        step.empty_tables.extend(event.table.clone());
    }
    if let Some(EventGroup::Migration { commits, .. }) = &event.group {
        step.statement_lsns.clone_from(commits);
    }
}

impl Search<'_> {
    /// Returns `None` for a commit without events, which must not be reversed with a migration.
    async fn describe_step(&self, summary: &CommitSummary) -> Result<Option<Step>> {
        let mut step = self.events.get(&summary.end_lsn).cloned();
        if step.is_none() {
            let describe = async {
                Describer::load(self.catalogs, summary)
                    .await?
                    .list_events()
                    .await
            };
            for described in ignore_expired(describe.await)? {
                add_event(step.get_or_insert_default(), &described.event);
            }
        }
        let altered = &summary.altered_relations;
        if let Some(step) = &mut step
            && altered.len() <= TRUNCATED_RELATION_COUNT_MAX
            && altered.iter().any(|oid| self.oids.contains(oid))
            && summary.has_only_relation_updates()
        {
            (step.is_notable, step.bookkeeping) = (false, Some(Bookkeeping::Truncation));
        }
        Ok(step)
    }

    /// `counts` are of bookkeeping tables. `is_row_first` is true if bookkeeping precedes all work.
    fn classify_write(&self, counts: &RowCounts, is_row_first: bool) -> Bookkeeping {
        let mut files = self.files.iter();
        let index = files.position(|file| *file == counts[0].0);
        match index.map(|index| self.row_orders[index]) {
            Some(RowOrder::AfterWork) => Bookkeeping::End,
            _ if counts.iter().any(|it| it.1.updated_row_count > 0) => Bookkeeping::Update,
            _ if counts.iter().any(|it| it.1.deleted_row_count > 0) => Bookkeeping::End,
            Some(RowOrder::BeforeWork) => Bookkeeping::Start,
            Some(RowOrder::Configurable) if is_row_first => Bookkeeping::Start,
            _ => Bookkeeping::Insert,
        }
    }

    /// Returns the commits of `summaries` and the bookkeeping near them, in log order.
    async fn list_steps(&self, summaries: &[CommitSummary]) -> Result<Vec<Step>> {
        let described = Vec::from_iter(summaries.iter().map(|it| self.describe_step(it)));
        let described = try_join_all(described).await?.into_iter().flatten();
        let mut steps = BTreeMap::from_iter(described.map(|step| (step.lsn, step)));
        for near in summaries.chunk_by(|left, right| right.time <= left.time + 2 * GAP_MAX) {
            let times = near[0].time - GAP_MAX..=near[near.len() - 1].time + GAP_MAX;
            let end = self.index.estimate_lsn(*times.end()).await?;
            for (commit, counts) in self
                .index
                .count_retained_rows(end, times, Some(&self.files))
                .await?
            {
                let first = steps.range(..commit.after).next();
                let kind = self.classify_write(&counts, first.is_none_or(|it| !it.1.is_notable));
                let step = steps.entry(commit.after).or_default();
                (step.lsn, step.time) = (commit.after, commit.time);
                step.bookkeeping.get_or_insert(kind);
            }
        }
        let (mut last_steps, mut start_time) = (Vec::new(), Timestamp::ZERO);
        for (step, next) in steps.values().zip(steps.values().skip(1)) {
            if step.bookkeeping == Some(Bookkeeping::Start) {
                start_time = step.time;
            } else if (step.bookkeeping, next.bookkeeping) == (None, Some(Bookkeeping::Update))
                && step.time > start_time + GAP_MAX
                && self.row_orders.contains(&RowOrder::BeforeWork)
            {
                last_steps.push(step.clone());
            }
        }
        for step in last_steps {
            if let Some(start) = self.find_start(&step).await? {
                steps.entry(start.lsn).or_insert(start);
            }
        }
        mark_gaps(self.index, summaries, steps.into_values().collect()).await
    }

    /// Returns the last bookkeeping before `step`, if that is a [`Bookkeeping::Start`].
    async fn find_start(&self, step: &Step) -> Result<Option<Step>> {
        let (times, mut last_row) = (step.time - WORK_DURATION_MAX..=step.time, None);
        let files = Some(&self.files[..]);
        let search = self
            .index
            .visit_retained_rows(step.lsn, times, files, |commit, counts| {
                last_row = Some(Step {
                    lsn: commit.after,
                    time: commit.time,
                    bookkeeping: Some(self.classify_write(&counts, false)),
                    ..Step::default()
                });
                false
            });
        search.await?;
        Ok(last_row.filter(|row| row.bookkeeping == Some(Bookkeeping::Start)))
    }

    /// Like [`Self::list_steps`] for a `sequence` in `summaries`, with the other sequences that a
    /// [`Bookkeeping::Start`] or a concurrent index statement reaches.
    async fn list_connected_steps(
        &self,
        summaries: &[CommitSummary],
        sequence: &[CommitSummary],
    ) -> Result<Vec<Step>> {
        let find_index = |lsn| summaries.partition_point(|it| it.end_lsn < lsn);
        let is_boundary = |index: &usize| {
            !(1..summaries.len()).contains(index)
                || !is_consecutive(&summaries[index - 1], &summaries[*index])
        };
        let first = find_index(sequence[0].end_lsn);
        let mut range = first..first + sequence.len();
        loop {
            let steps = self.list_steps(&summaries[range.clone()]).await?;
            let (mut start, mut end) = (range.start, range.end);
            for step in &steps {
                let start_lsn = (step.bookkeeping == Some(Bookkeeping::Start)).then_some(&step.lsn);
                for &lsn in step.statement_lsns.iter().chain(start_lsn) {
                    (start, end) = (start.min(find_index(lsn)), end.max(find_index(lsn + 1)));
                }
            }
            let connected = (0..=start).rfind(is_boundary).unwrap_or(0)
                ..(end..).find(is_boundary).unwrap_or(end);
            if connected == range || connected.len() > COMMIT_COUNT_MAX {
                return Ok(steps);
            }
            range = connected;
        }
    }

    /// Returns the batches of `backfill` if bookkeeping follows them, and if they follow the start of
    /// that migration or are its only work. Others may be those of a job that the migration ended.
    async fn list_batches(
        &self,
        summaries: &[CommitSummary],
        backfill: &Backfill<'_>,
    ) -> Result<Vec<CommitSummary>> {
        let batches = ignore_expired(backfill.list_batches(self.index, COMMIT_COUNT_MAX).await)?;
        let find_index =
            |batch: &CommitSummary| summaries.binary_search_by_key(&batch.end_lsn, |it| it.end_lsn);
        if batches.iter().all(|batch| find_index(batch).is_ok()) {
            return Ok(Vec::new());
        }
        let (first, last) = (&batches[0], &batches[batches.len() - 1]);
        let first_index = summaries.partition_point(|it| it.end_lsn < first.end_lsn);
        let near = &summaries[first_index.saturating_sub(COMMIT_COUNT_MAX)..];
        let mut near = Vec::from_iter(near.iter().take(2 * COMMIT_COUNT_MAX).cloned());
        merge_summaries(&mut near, &batches);
        let sequence = near
            .chunk_by(is_consecutive)
            .rfind(|it| it[0].end_lsn <= first.end_lsn)
            .unwrap_or_default();
        if !(batches.len()..=COMMIT_COUNT_MAX).contains(&sequence.len()) {
            return Ok(Vec::new());
        }
        let steps = self.list_steps(sequence).await?;
        let migration = iter_chains(&steps)
            .flat_map(split_migrations)
            .find(|steps| steps.iter().any(|it| it.lsn == first.end_lsn))
            .unwrap_or_default();
        let earlier = &migration[..migration.partition_point(|it| it.lsn < first.end_lsn)];
        let mut later = migration.iter().skip_while(|it| it.lsn <= last.end_lsn);
        let mut work = migration.iter().filter(|it| it.bookkeeping.is_none());
        // A last batch that has a summary may be a migration's larger change of the job's table.
        let is_only_work = find_index(last).is_err()
            && work.all(|step| batches.iter().any(|it| it.end_lsn == step.lsn));
        let is_migration = later.any(|it| it.bookkeeping.is_some())
            && (is_only_work || contains_migration_start(earlier));
        Ok(if is_migration { batches } else { Vec::new() })
    }

    /// Returns the group of each commit of the migrations that contain one of the events.
    async fn find_groups(&self) -> Result<BTreeMap<Lsn, EventGroup>> {
        let events = &self.events;
        let (reader, lsn) = (self.index.reader, self.index.head_lsn);
        let seconds = BTreeSet::from_iter(events.values().map(|it| get_second(it.time)));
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
        let mut batches = Vec::new();
        for backfills in list_backfills(&summaries).chunks(SEARCHES_IN_FLIGHT) {
            let searches =
                Vec::from_iter(backfills.iter().map(|it| self.list_batches(&summaries, it)));
            batches.extend(try_join_all(searches).await?.concat());
        }
        merge_summaries(&mut summaries, &batches);
        let mut sequences = Vec::from_iter(summaries.chunk_by(is_consecutive));
        sequences.retain(|sequence| {
            sequence.len() <= COMMIT_COUNT_MAX
                && sequence.iter().any(|it| events.contains_key(&it.end_lsn))
        });
        let mut groups = BTreeMap::new();
        for sequences in sequences.chunks(SEARCHES_IN_FLIGHT) {
            let searches = Vec::from_iter(
                sequences
                    .iter()
                    .map(|it| self.list_connected_steps(&summaries, it)),
            );
            for steps in try_join_all(searches).await? {
                for steps in join_chains(&steps)
                    .iter()
                    .flat_map(|it| split_migrations(it))
                {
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
    let mut commits = BTreeMap::<u32, BTreeMap<Lsn, Step>>::new();
    for event in events.iter() {
        let commits = commits.entry(databases[&event.lsn]).or_default();
        add_event(commits.entry(event.lsn).or_default(), event);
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
            row_orders: Vec::from_iter(tables.iter().map(|row| get_row_order(&row.get_name()))),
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
