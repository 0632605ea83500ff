//! Lists every commit that deleted or updated rows.

use super::catalog_rows::Catalog;
use super::catalogs::HeadCatalogs;
use super::get_second;
use super::list::truncate_page;
use super::names::{TablePath, describe_row_changes};
use super::row_events::{LOOKUPS_IN_FLIGHT, name_files};
use super::sessions::Sessions;
use super::summary::{CommitSummary, LargeChange, RowOperation};
use super::thresholds::iter_changes;
use crate::Result;
use crate::changes::CountedSlice;
use crate::commit_index::COMMIT_REORDERING_MAX;
use futures::future::try_join_all;
use std::collections::{BTreeMap, BTreeSet};
use types::history::{Event, EventFilter, EventPage};
use types::{Lsn, RelationId};

/// One request searches this much log, and then names where to continue.
const SEARCHED_WAL_BYTES_MAX: u64 = 2 << 30;

/// A file, and the next commit that renames any relation.
type NameKey = (RelationId, Option<Lsn>);

/// Describes slices of the change index, newest first.
struct SliceDescriber<'a> {
    catalogs: &'a HeadCatalogs<'a>,
    filter: &'a EventFilter,
    /// The summaries from this second on have been read.
    first_read_second: u64,
    rename_lsns: BTreeSet<Lsn>,
    /// The exact counts in those summaries, by commit.
    large_changes: BTreeMap<Lsn, Vec<LargeChange>>,
    names: BTreeMap<NameKey, Option<(String, TablePath)>>,
}

/// Returns whether a commit may have renamed, moved, attached or detached a relation.
async fn may_rename(catalogs: &HeadCatalogs<'_>, summary: &CommitSummary) -> Result<bool> {
    let mut names = BTreeMap::new();
    let versions = catalogs.read_versions(summary).await?;
    for (row, version) in summary.catalog_rows.iter().zip(versions) {
        let Some(version) = version else {
            return Ok(true);
        };
        let name = (
            // This encoding has a character for each byte, so different names stay different.
            version.decode_name(encoding_rs::WINDOWS_1252),
            version.get_namespace(),
            version.is_partition(),
        );
        if row.catalog == Catalog::Class
            && *names.entry(version.get_oid()).or_insert(name.clone()) != name
        {
            return Ok(true);
        }
    }
    Ok(summary.has_other_changes)
}

impl SliceDescriber<'_> {
    async fn read_summaries_from(&mut self, second: u64) -> Result<()> {
        if second >= self.first_read_second {
            return Ok(());
        }
        let (reader, lsn) = (self.catalogs.index.reader, self.catalogs.index.head_lsn);
        let last = std::mem::replace(&mut self.first_read_second, second) - 1;
        let seconds = reader.list_summary_seconds(second..=last, lsn).await?;
        for seconds in seconds.chunks(LOOKUPS_IN_FLIGHT) {
            let mut summaries = reader.read_summaries(seconds, lsn).await?;
            summaries.retain(|summary| summary.time >= self.filter.since);
            for summaries in summaries.chunks(LOOKUPS_IN_FLIGHT) {
                let checks =
                    Vec::from_iter(summaries.iter().map(|it| may_rename(self.catalogs, it)));
                for (summary, renames) in summaries.iter().zip(try_join_all(checks).await?) {
                    self.rename_lsns.extend(renames.then_some(summary.end_lsn));
                    if !summary.flags.has_merged_subtransactions {
                        self.large_changes
                            .insert(summary.end_lsn, summary.large_changes.clone());
                    }
                }
            }
        }
        Ok(())
    }

    async fn describe_slice(&mut self, slice: &CountedSlice) -> Result<Vec<Event>> {
        if let Some(time) = slice.commits.iter().map(|(commit, _)| commit.time).min() {
            self.read_summaries_from(get_second(time)).await?;
        }
        let (mut groups, mut lookups) = (Vec::new(), BTreeMap::new());
        for (commit, counts) in slice.commits.iter().rev() {
            let rename_lsn = self.rename_lsns.range(commit.after..).next().copied();
            for operation in RowOperation::ALL {
                let mut changes = self
                    .large_changes
                    .get(&commit.after)
                    .cloned()
                    .unwrap_or_default();
                changes.retain(|change| change.operation == operation);
                let is_expired = slice.expired_lsns.contains(&commit.after);
                let is_exact = !(is_expired && changes.is_empty());
                if !is_expired || changes.is_empty() {
                    changes = iter_changes(counts, operation).collect();
                }
                for key in changes.iter().map(|change| (change.relation, rename_lsn)) {
                    if !self.names.contains_key(&key) {
                        lookups
                            .entry(key)
                            .or_insert((key.0, [commit.before, commit.after]));
                    }
                }
                groups.push((commit, rename_lsn, changes, is_exact));
            }
        }
        let (keys, files): (Vec<NameKey>, Vec<_>) = lookups.into_iter().unzip();
        let names = name_files(self.catalogs, self.filter, &files).await?;
        self.names.extend(keys.into_iter().zip(names));
        let mut events = Vec::new();
        for (commit, rename_lsn, changes, is_exact) in groups {
            let mut template = Event {
                commit_time: commit.time,
                lsn: commit.after,
                ..Event::default()
            };
            let named = Vec::from_iter(changes.into_iter().filter_map(|change| {
                let (database, path) = self.names[&(change.relation, rename_lsn)].clone()?;
                template.database = database;
                Some((change, path))
            }));
            for mut described in describe_row_changes(&template, named) {
                described.event.row_count.take_if(|_| !is_exact);
                events.push(described.event);
            }
        }
        let mut sessions = Sessions::default();
        let lsns = events.iter().map(|event| event.lsn).collect();
        sessions.read_commits(self.catalogs.index, lsns).await?;
        events.retain_mut(|event| sessions.select_event(event, self.filter));
        Ok(events)
    }
}

pub(super) async fn list_commits(
    catalogs: &HeadCatalogs<'_>,
    filter: &EventFilter,
) -> Result<EventPage> {
    let index = catalogs.index;
    catalogs.lock_relations().add_gap(index.head_lsn);
    let end_lsn = index.find_period_end(filter.until).await?;
    let (mut lsn, mut page) = (end_lsn, EventPage::default());
    let mut describer = SliceDescriber {
        catalogs,
        filter,
        first_read_second: get_second(filter.until + COMMIT_REORDERING_MAX) + 1,
        rename_lsns: BTreeSet::new(),
        large_changes: BTreeMap::new(),
        names: BTreeMap::new(),
    };
    loop {
        let slice = index
            .count_rows(lsn, filter.since..=filter.until, None)
            .await?;
        page.events.extend(describer.describe_slice(&slice).await?);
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
