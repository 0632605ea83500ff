//! The events of deletes and updates that have no summary: bursts, and every single commit.

use super::bursts::{BURST_SECONDS_MAX, Burst};
use super::catalogs::{HeadCatalogs, Snapshot};
use super::list::truncate_page;
use super::names::{TablePath, describe_row_changes, matches_filter};
use super::summary::{LargeChange, RowOperation};
use super::thresholds::iter_changes;
use super::{BURSTS, decode_entries, get_second};
use crate::Result;
use crate::changes::ChangeIndex;
use crate::commit_index::COMMIT_REORDERING_MAX;
use futures::future::try_join_all;
use std::collections::{BTreeMap, BTreeSet};
use types::history::{Event, EventFilter, EventGroup, EventPage};
use types::{Lsn, RelationId};

const LOOKUPS_IN_FLIGHT: usize = 256;
/// One request for every commit searches this much log, and then names where to continue.
const SEARCHED_WAL_BYTES_MAX: u64 = 2 << 30;

/// Returns the names of the database and the table, if `filter` selects the table.
async fn name_file(
    catalogs: &HeadCatalogs<'_>,
    filter: &EventFilter,
    (file, lsn): (RelationId, Lsn),
) -> Result<Option<(String, TablePath)>> {
    let snapshot = Snapshot::new(lsn);
    let path = catalogs.find_file_path(&snapshot, file).await?;
    let Some(path) = path.filter(|path| matches_filter(path, filter)) else {
        return Ok(None);
    };
    let database = catalogs.find_database_name(&snapshot, file.database);
    Ok(Some((database.await?, path)))
}

async fn name_files(
    catalogs: &HeadCatalogs<'_>,
    filter: &EventFilter,
    files: &[(RelationId, Lsn)],
) -> Result<Vec<Option<(String, TablePath)>>> {
    let mut names = Vec::new();
    for files in files.chunks(LOOKUPS_IN_FLIGHT) {
        let lookups = files.iter().map(|file| name_file(catalogs, filter, *file));
        names.extend(try_join_all(Vec::from_iter(lookups)).await?);
    }
    Ok(names)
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
    bursts.retain(|it| it.run.max_time >= filter.since && it.run.min_time <= filter.until);
    bursts.sort_by_key(|burst| burst.run.min_time);
    Ok(bursts)
}

/// Bursts in partitions of one table are one event if their periods overlap.
pub(super) async fn describe_bursts(
    catalogs: &HeadCatalogs<'_>,
    filter: &EventFilter,
    bursts: &[Burst],
) -> Result<Vec<Event>> {
    let files = Vec::from_iter(bursts.iter().map(|it| (it.target.0, it.run.last_lsn)));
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

/// Lists every commit that deleted or updated rows. A table has the name that it had at the newest
/// of them.
pub(super) async fn list_commits(
    index: ChangeIndex<'_>,
    catalogs: &HeadCatalogs<'_>,
    filter: &EventFilter,
) -> Result<EventPage> {
    catalogs.lock_relations().add_gap(index.head_lsn);
    let end_lsn = index.find_period_end(filter.until).await?;
    let (mut lsn, mut page, mut names) = (end_lsn, EventPage::default(), BTreeMap::new());
    loop {
        let slice = index
            .count_rows(lsn, filter.since..=filter.until, None)
            .await?;
        let (mut changes, mut new_files, mut lookups) = (Vec::new(), BTreeSet::new(), Vec::new());
        for (commit, counts) in slice.commits.iter().rev() {
            for change in RowOperation::ALL
                .into_iter()
                .flat_map(|it| iter_changes(counts, it))
            {
                if !names.contains_key(&change.relation) && new_files.insert(change.relation) {
                    // The commit may have created the file, or dropped it.
                    let is_created = commit.created_relations.contains(&change.relation);
                    lookups.push((
                        change.relation,
                        if is_created {
                            commit.after
                        } else {
                            commit.before
                        },
                    ));
                }
                changes.push((commit, change));
            }
        }
        let new_names = name_files(catalogs, filter, &lookups).await?;
        names.extend(lookups.iter().map(|(file, _)| *file).zip(new_names));
        for changes in changes.chunk_by(|left, right| left.0.after == right.0.after) {
            let mut template = Event {
                commit_time: changes[0].0.time,
                lsn: changes[0].0.after,
                ..Event::default()
            };
            let named = Vec::from_iter(changes.iter().filter_map(|(_, change)| {
                let (database, path) = names[&change.relation].clone()?;
                template.database = database;
                Some((*change, path))
            }));
            let described = describe_row_changes(&template, named);
            page.events.extend(described.into_iter().map(|it| it.event));
        }
        let Some((earlier_lsn, earlier_time)) = slice.earlier else {
            break;
        };
        lsn = earlier_lsn;
        let complete = page
            .events
            .iter()
            .filter(|it| it.commit_time > earlier_time);
        let is_finished = complete.count() > filter.event_count_max
            || end_lsn.bytes_since(lsn) >= SEARCHED_WAL_BYTES_MAX;
        if is_finished && earlier_time < filter.until {
            page.events.retain(|event| event.commit_time > earlier_time);
            page.next_until = Some(earlier_time);
            break;
        }
    }
    truncate_page(&mut page, filter.event_count_max);
    Ok(page)
}
