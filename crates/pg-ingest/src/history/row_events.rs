//! The events of bursts, which have no summary, and the names of their tables.

use super::bursts::{BURST_SECONDS_MAX, Burst, CommitRun};
use super::catalogs::{HeadCatalogs, Snapshot};
use super::names::{TablePath, describe_row_changes, matches_filter};
use super::summary::LargeChange;
use super::thresholds::iter_burst_changes;
use super::{BURSTS, decode_entries, get_second};
use crate::Result;
use crate::changes::ChangeIndex;
use crate::commit_index::COMMIT_REORDERING_MAX;
use futures::future::try_join_all;
use std::collections::BTreeMap;
use std::time::Duration;
use types::history::{Event, EventFilter, EventGroup};
use types::{LogPoint, Lsn, RelationId};

pub(super) const LOOKUPS_IN_FLIGHT: usize = 256;

/// Returns the names of the database and the table, if `filter` selects the table. `lsns` are the
/// bounds of the record of a commit that wrote `file`.
async fn name_file(
    catalogs: &HeadCatalogs<'_>,
    filter: &EventFilter,
    (file, lsns): (RelationId, [Lsn; 2]),
) -> Result<Option<(String, TablePath)>> {
    let [before, after] = lsns.map(Snapshot::new);
    let path = catalogs.find_file_path([&before, &after], file).await?;
    let Some(path) = path.filter(|path| matches_filter(path, filter)) else {
        return Ok(None);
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

/// Returns the bursts that overlap the period of `filter`, oldest first.
pub(super) async fn read_bursts(
    index: ChangeIndex<'_>,
    filter: &EventFilter,
) -> Result<Vec<Burst>> {
    let first = get_second(filter.since).saturating_sub(BURST_SECONDS_MAX);
    let keys = BURSTS.list_keys(first, get_second(filter.until + COMMIT_REORDERING_MAX));
    let values = index.reader.read_values(&keys, index.head_lsn).await?;
    let mut bursts: Vec<Burst> = decode_entries(&values.concat())?;
    bursts.retain(|it| it.run.min_time <= filter.until);
    for start in index.log.list_branch_starts().into_iter().rev() {
        if start.max_commit_time >= filter.since {
            extend_bursts(index, start, &mut bursts).await?;
        }
    }
    bursts.retain(|it| it.run.max_time >= filter.since);
    bursts.sort_by_key(|burst| burst.run.min_time);
    Ok(bursts)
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
            let (mut last_commit_time, mut commit_count) = (first.max_time, 0);
            let mut changes = Vec::new();
            while let Some((burst, path)) =
                bursts.next_if(|it| it.0.run.min_time <= last_commit_time)
            {
                last_commit_time = last_commit_time.max(burst.run.max_time);
                commit_count += burst.run.commit_count;
                let change = LargeChange {
                    relation: burst.target.0,
                    operation,
                    row_count: burst.run.row_count,
                };
                changes.push((change, path));
            }
            let template = Event {
                commit_time: first.min_time,
                lsn: first.first_lsn,
                database: database.clone(),
                group: Some(EventGroup::Burst {
                    commit_count,
                    last_commit_time,
                }),
                ..Event::default()
            };
            let described = describe_row_changes(&template, changes);
            events.extend(described.into_iter().map(|it| it.event));
        }
    }
    Ok(events)
}
