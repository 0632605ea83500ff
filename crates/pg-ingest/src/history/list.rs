//! Lists a branch's events, newest first.

use super::actions::add_actions;
use super::all_commits::list_commits;
use super::catalogs::{HeadCatalogs, PageSource};
use super::describe::Describer;
use super::names::matches_filter;
use super::row_events::{describe_bursts, read_bursts};
use super::sessions::Sessions;
use super::summary::CommitSummary;
use super::toast_bursts::add_toast_updates;
use super::{SUMMARIES, SUMMARY_INDEX, decode_entries, get_second};
use crate::changes::ChangeIndex;
use crate::commit_index::COMMIT_REORDERING_MAX;
use crate::{BranchReader, LogSource, Result};
use futures::future::try_join_all;
use std::cmp::Reverse;
use std::ops::RangeInclusive;
use types::history::{EventFilter, EventPage};
use types::{Lsn, Timestamp};

const SECONDS_PER_READ: usize = 512;
const COMMITS_IN_FLIGHT: usize = 1024;
/// A commit that is being described holds its catalog rows and their pages, about 500 bytes a row.
const CATALOG_ROWS_IN_FLIGHT: usize = 32 * COMMITS_IN_FLIGHT;
/// Bounds the work of one request whose filter selects few events.
const COMMIT_COUNT_MAX: usize = 20_000;
/// Bound the summaries after the filter's period that are read to prove rows of the head unchanged.
const LATER_KEY_COUNT_MAX: usize = 8192;
const LATER_SECONDS_MAX: u64 = 366 * 86_400;

/// Sorts `page`, and ends it at the first change of the commit time after `event_count_max` events.
pub(super) fn truncate_page(page: &mut EventPage, event_count_max: usize) {
    let events = &mut page.events;
    events.sort_by_key(|event| Reverse((event.commit_time, event.lsn)));
    let mut indexes = event_count_max.max(1)..events.len();
    if let Some(index) = indexes.find(|&it| events[it].commit_time < events[it - 1].commit_time) {
        page.next_until = Some(events[index].commit_time);
        events.truncate(index);
    }
}

/// Returns how many commits are described together, given the catalog rows of each. It is at least one.
fn count_commits_in_flight(row_counts: impl Iterator<Item = usize>) -> usize {
    let mut total_count = 0;
    let fitting = row_counts.take_while(|row_count| {
        total_count += row_count;
        total_count <= CATALOG_ROWS_IN_FLIGHT
    });
    fitting.count().max(1)
}

impl BranchReader {
    /// Lists the lineage's events up to the ingested position `lsn`. Only shard 0 can answer.
    pub async fn list_events(
        &self,
        filter: &EventFilter,
        lsn: Lsn,
        pages: &dyn PageSource,
        log: &dyn LogSource,
    ) -> Result<EventPage> {
        if filter.until < filter.since {
            return Ok(EventPage::default());
        }
        let index = ChangeIndex::new(self, log, lsn);
        let catalogs = &HeadCatalogs::new(index, pages);
        if filter.lists_all_commits {
            return list_commits(catalogs, filter).await;
        }
        let mut sessions = Sessions::default();
        let (mut page, mut bursts) = tokio::try_join!(
            self.describe_summaries(filter, lsn, catalogs, &mut sessions),
            read_bursts(index, filter)
        )?;
        bursts.retain(|burst| Some(burst.run.max_time + COMMIT_REORDERING_MAX) > page.next_until);
        add_toast_updates(catalogs, &mut bursts).await?;
        bursts.retain(|it| {
            Some(it.run.min_time) > page.next_until && it.run.min_time <= filter.until
        });
        let mut burst_events = describe_bursts(catalogs, filter, &bursts).await?;
        let lsns = burst_events.iter().map(|event| event.lsn).collect();
        sessions.read_commits(index, lsns).await?;
        burst_events.retain_mut(|event| sessions.select_event(event, filter));
        page.events.extend(burst_events);
        truncate_page(&mut page, filter.event_count_max);
        add_actions(index, &sessions.0, &mut page).await?;
        Ok(page)
    }

    async fn describe_summaries(
        &self,
        filter: &EventFilter,
        lsn: Lsn,
        catalogs: &HeadCatalogs<'_>,
        sessions: &mut Sessions,
    ) -> Result<EventPage> {
        let (first, last) = (
            get_second(filter.since),
            get_second(filter.until + COMMIT_REORDERING_MAX),
        );
        let head_second = get_second(self.get_ingested_point().await?.max_commit_time);
        let index_end = head_second.clamp(last, last + LATER_SECONDS_MAX);
        let seconds = self.list_summary_seconds(first..=index_end, lsn).await?;
        let (later_seconds, seconds) =
            seconds.split_at(seconds.partition_point(|second| *second > last));
        if head_second <= index_end && later_seconds.len() <= LATER_KEY_COUNT_MAX {
            let summaries = self.read_summaries(later_seconds, lsn).await?;
            catalogs.lock_relations().add_summaries(&summaries);
        } else {
            catalogs.lock_relations().add_gap(lsn);
        }
        // A summary takes about 30 downloads. One event past the limit shows that the page is full.
        let mut group_length = match [
            &filter.table,
            &filter.search,
            &filter.role,
            &filter.application_name,
        ] {
            [None, None, None, None] => {
                COMMITS_IN_FLIGHT.min(filter.event_count_max.saturating_add(4))
            }
            _ => COMMITS_IN_FLIGHT,
        };
        let mut page = EventPage::default();
        let (mut oldest_time, mut commit_count) = (Timestamp::MAX, 0);
        for seconds in seconds.chunks(SECONDS_PER_READ) {
            let mut summaries = self.read_summaries(seconds, lsn).await?;
            catalogs.lock_relations().add_summaries(&summaries);
            summaries.retain(|summary| (filter.since..=filter.until).contains(&summary.time));
            summaries.sort_by_key(|summary| Reverse((summary.time, summary.end_lsn)));
            let mut unread = &summaries[..];
            while !unread.is_empty() {
                let row_counts = unread.iter().map(|summary| summary.catalog_rows.len());
                let length = count_commits_in_flight(row_counts.take(group_length));
                let summaries;
                (summaries, unread) = unread.split_at(length);
                group_length = COMMITS_IN_FLIGHT.min(4 * group_length);
                let loads: Vec<_> = summaries
                    .iter()
                    .map(|summary| Describer::load(catalogs, summary))
                    .collect();
                let lists: Vec<_> = try_join_all(loads)
                    .await?
                    .into_iter()
                    .map(Describer::list_events)
                    .collect();
                let lsns = summaries.iter().map(|summary| summary.end_lsn).collect();
                let (lists, ()) = tokio::try_join!(
                    try_join_all(lists),
                    sessions.read_commits(catalogs.index, lsns)
                )?;
                for (summary, candidates) in summaries.iter().zip(lists) {
                    let mut events = Vec::new();
                    for mut described in candidates {
                        if matches_filter(&described.tables, filter)?
                            && sessions.select_event(&mut described.event, filter)
                        {
                            events.push(described);
                        }
                    }
                    let is_full = page.events.len() >= filter.event_count_max && !events.is_empty();
                    if (is_full || commit_count >= COMMIT_COUNT_MAX) && summary.time < oldest_time {
                        page.next_until = Some(summary.time);
                        return Ok(page);
                    }
                    page.events
                        .extend(events.into_iter().map(|described| described.event));
                    commit_count += 1;
                    oldest_time = summary.time;
                }
            }
        }
        Ok(page)
    }

    /// Returns those of `seconds` that have summaries, newest first.
    pub(super) async fn list_summary_seconds(
        &self,
        seconds: RangeInclusive<u64>,
        lsn: Lsn,
    ) -> Result<Vec<u64>> {
        let index_keys = SUMMARY_INDEX.list_keys(*seconds.start(), *seconds.end());
        let mut entries: Vec<u64> =
            decode_entries(&self.read_values(&index_keys, lsn).await?.concat())?;
        entries.retain(|second| seconds.contains(second));
        entries.dedup();
        entries.reverse();
        Ok(entries)
    }

    pub(super) async fn read_summaries(
        &self,
        seconds: &[u64],
        lsn: Lsn,
    ) -> Result<Vec<CommitSummary>> {
        let keys = Vec::from_iter(seconds.iter().map(|second| SUMMARIES.build_key(*second)));
        CommitSummary::decode_all(&self.read_values(&keys, lsn).await?.concat())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commits_in_flight_are_limited_by_their_catalog_rows() {
        for (row_count, expected_count) in [(0, 80), (30, 80), (6000, 5), (40_000, 1)] {
            let row_counts = std::iter::repeat_n(row_count, 80);
            assert_eq!(count_commits_in_flight(row_counts), expected_count);
        }
    }
}
