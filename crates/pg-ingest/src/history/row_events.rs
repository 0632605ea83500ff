//! The events of bursts, which have no summary, and the names of their tables.

use super::bursts::{BURST_SECONDS_MAX, Burst, CommitRun};
use super::catalogs::{HeadCatalogs, Snapshot};
use super::names::{TablePath, describe_row_changes, matches_filter};
use super::summary::{LargeChange, RowOperation};
use super::thresholds::iter_burst_changes;
use super::{BURSTS, decode_entries, get_second};
use crate::Result;
use crate::changes::{ChangeIndex, RowCounts};
use crate::commit_index::COMMIT_REORDERING_MAX;
use futures::future::try_join_all;
use std::collections::BTreeMap;
use std::time::Duration;
use types::changes::Commit;
use types::history::{Event, EventFilter, EventGroup, WriteCounts};
use types::{LogPoint, Lsn, RelationId};

pub(super) const LOOKUPS_IN_FLIGHT: usize = 256;
/// Bounds the search for the other commits of one burst's period.
const SEARCHED_WAL_BYTES_MAX: u64 = 4 << 20;

/// Returns the names of the database and the table, if `filter` selects the table. `lsns` are the
/// bounds of the record of a commit that wrote `file`.
async fn name_file(
    catalogs: &HeadCatalogs<'_>,
    filter: &EventFilter,
    (file, lsns): (RelationId, [Lsn; 2]),
) -> Result<Option<(String, TablePath)>> {
    let [before, after] = lsns.map(Snapshot::new);
    let path = catalogs.find_file_path([&before, &after], file).await?;
    let path = match path {
        Some(path) if matches_filter(&path, filter)? => path,
        _ => return Ok(None),
    };
    let database = catalogs.find_database_name(&before, file.database);
    Ok(Some((database.await?, path)))
}

pub(super) async fn name_files(
    catalogs: &HeadCatalogs<'_>,
    filter: &EventFilter,
    files: &[(RelationId, [Lsn; 2])],
) -> Result<Vec<Option<(String, TablePath)>>> {
    let mut names = Vec::new();
    for files in files.chunks(LOOKUPS_IN_FLIGHT) {
        let lookups = files.iter().map(|file| name_file(catalogs, filter, *file));
        names.extend(try_join_all(Vec::from_iter(lookups)).await?);
    }
    Ok(names)
}

/// Adds the commits up to `start` to the bursts that were growing where a branch started. The parent
/// stored their next extents after `start`, at most a second later.
async fn extend_bursts(
    index: ChangeIndex<'_>,
    start: LogPoint,
    bursts: &mut [Burst],
) -> Result<()> {
    let second = get_second(start.max_commit_time);
    let mut growing = Vec::from_iter(bursts.iter_mut());
    growing.retain(|it| it.run.last_lsn < start.lsn && get_second(it.run.max_time) + 1 >= second);
    // A burst that has reached its maximum duration is followed by the next one.
    growing.sort_by_key(|it| (it.target, std::cmp::Reverse(it.run.last_lsn)));
    growing.dedup_by_key(|it| it.target);
    let Some(time) = growing.iter().map(|it| it.run.max_time).min() else {
        return Ok(());
    };
    let times = time - Duration::from_secs(1)..=start.max_commit_time;
    for (commit, counts) in &index.count_retained_rows(start.lsn, times, None).await? {
        for change in iter_burst_changes(counts) {
            if let Ok(index) =
                growing.binary_search_by_key(&(change.relation, change.operation), |it| it.target)
                && growing[index].run.last_lsn < commit.after
            {
                growing[index].run.append_run(&CommitRun {
                    row_count: change.row_count,
                    ..CommitRun::new(second, commit.time, commit.after)
                });
            }
        }
    }
    Ok(())
}

/// Returns the bursts that overlap the period of `filter`, and the later ones that updates of
/// TOASTed values may extend into it, oldest first.
pub(super) async fn read_bursts(
    index: ChangeIndex<'_>,
    filter: &EventFilter,
) -> Result<Vec<Burst>> {
    let first = get_second(filter.since).saturating_sub(BURST_SECONDS_MAX);
    let until = filter.until + Duration::from_secs(BURST_SECONDS_MAX);
    let keys = BURSTS.list_keys(first, get_second(until + COMMIT_REORDERING_MAX));
    let values = index.reader.read_values(&keys, index.head_lsn).await?;
    let mut bursts: Vec<Burst> = decode_entries(&values.concat())?;
    bursts.retain(|it| it.run.min_time <= until);
    for start in index.log.list_branch_starts().into_iter().rev() {
        if start.max_commit_time >= filter.since {
            extend_bursts(index, start, &mut bursts).await?;
        }
    }
    bursts.retain(|it| it.run.max_time >= filter.since);
    bursts.sort_by_key(|burst| burst.run.min_time);
    Ok(bursts)
}

/// Returns the value of `is_whole_period` for the deletes `run` from `files`. It is false for a long run.
async fn is_whole_period(
    index: ChangeIndex<'_>,
    run: &CommitRun,
    files: &[RelationId],
) -> Result<bool> {
    if run.last_lsn.bytes_since(run.first_lsn) > SEARCHED_WAL_BYTES_MAX {
        return Ok(false);
    }
    let end = index.find_period_end(run.max_time).await?;
    let times = run.min_time..=run.max_time;
    let mut commits = index.count_retained_rows(end, times, None).await?;
    commits.retain(|(commit, _)| commit.database == files[0].database);
    let is_part = |(commit, counts): &(Commit, RowCounts)| {
        let is_delete =
            |(file, it): &(_, WriteCounts)| files.contains(file) && it.deleted_row_count > 0;
        !commit.has_catalog_changes
            && counts.iter().any(is_delete)
            && counts.iter().all(|(_, it)| it.inserted_row_count == 0)
    };
    let mut changed_files = commits.iter().flat_map(|(_, counts)| counts);
    Ok(commits.len() as u64 == run.commit_count
        && commits.iter().all(is_part)
        && changed_files.any(|(file, it)| !files.contains(file) || it.updated_row_count > 0))
}

/// Bursts in partitions of one table are one event if their periods overlap.
pub(super) async fn describe_bursts(
    catalogs: &HeadCatalogs<'_>,
    filter: &EventFilter,
    bursts: &[Burst],
) -> Result<Vec<Event>> {
    let files = Vec::from_iter(bursts.iter().map(|it| (it.target.0, [it.run.last_lsn; 2])));
    let mut tables = BTreeMap::<_, Vec<_>>::new();
    for (burst, name) in bursts
        .iter()
        .zip(name_files(catalogs, filter, &files).await?)
    {
        if let Some((database, path)) = name {
            let key = (database, path[path.len() - 1].clone(), burst.target.1);
            tables.entry(key).or_default().push((burst, path));
        }
    }
    let mut events = Vec::new();
    for ((database, _, operation), bursts) in tables {
        let mut bursts = bursts.into_iter().peekable();
        while let Some(first) = bursts.peek().map(|(burst, _)| burst.run) {
            let (mut run, mut changes) = (CommitRun::default(), Vec::new());
            while let Some((burst, path)) =
                bursts.next_if(|it| it.0.run.min_time <= run.max_time.max(first.max_time))
            {
                run.merge_run(&burst.run);
                let change = LargeChange {
                    relation: burst.target.0,
                    operation,
                    row_count: burst.run.row_count,
                };
                changes.push((change, path));
            }
            let files = Vec::from_iter(changes.iter().map(|(change, _)| change.relation));
            let is_whole_period = operation == RowOperation::Delete
                && is_whole_period(catalogs.index, &run, &files).await?;
            let template = Event {
                commit_time: first.min_time,
                lsn: first.first_lsn,
                database: database.clone(),
                group: Some(EventGroup::Burst {
                    commit_count: run.commit_count,
                    last_commit_time: run.max_time,
                    is_whole_period,
                }),
                ..Event::default()
            };
            let described = describe_row_changes(&template, changes);
            events.extend(described.into_iter().map(|it| it.event));
        }
    }
    Ok(events)
}
