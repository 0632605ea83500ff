//! Lists a branch's events, newest first.

use super::catalogs::{HeadCatalogs, PageSource};
use super::describe::Describer;
use super::summary::CommitSummary;
use super::{SUMMARIES, SUMMARY_INDEX, decode_entries, get_second};
use crate::{BranchReader, Result};
use futures::future::try_join_all;
use rpc::history::{EventFilter, EventPage};
use std::time::Duration;
use types::{Key, Lsn, Timestamp};

/// How far the running maximum of the commit times can be ahead of one commit's own time.
const COMMIT_REORDERING_MAX: Duration = Duration::from_secs(60);
const SECONDS_PER_READ: usize = 512;
const COMMITS_IN_FLIGHT: usize = 1024;
/// Bounds the work of one request whose filter selects few events.
const COMMIT_COUNT_MAX: usize = 20_000;

impl BranchReader {
    /// Lists the lineage's events up to the ingested position `lsn`. Only shard 0 can answer.
    pub async fn list_events(
        &self,
        filter: &EventFilter,
        lsn: Lsn,
        pages: &dyn PageSource,
    ) -> Result<EventPage> {
        let (first, last) = (
            get_second(filter.since),
            get_second(filter.until + COMMIT_REORDERING_MAX),
        );
        let mut seconds: Vec<u64> = Vec::new();
        for value in self
            .read_values(&SUMMARY_INDEX.list_keys(first, last), lsn)
            .await?
        {
            seconds.extend(decode_entries::<u64>(&value)?);
        }
        seconds.retain(|second| (first..=last).contains(second));
        seconds.dedup();
        let keys: Vec<Key> = seconds
            .iter()
            .rev()
            .map(|second| SUMMARIES.build_key(*second))
            .collect();

        let catalogs = &HeadCatalogs::new(self, pages, lsn);
        let group_length = match filter.table {
            Some(_) => COMMITS_IN_FLIGHT,
            None => COMMITS_IN_FLIGHT.min(filter.event_count_max.saturating_add(32)),
        };
        let mut page = EventPage::default();
        let (mut commit_count, mut oldest_time) = (0, Timestamp::MAX);
        for keys in keys.chunks(SECONDS_PER_READ) {
            let mut summaries: Vec<CommitSummary> = Vec::new();
            for value in self.read_values(keys, lsn).await? {
                summaries.extend(decode_entries::<CommitSummary>(&value)?);
            }
            summaries.retain(|summary| (filter.since..=filter.until).contains(&summary.time));
            summaries.sort_by_key(|summary| std::cmp::Reverse((summary.time, summary.end_lsn)));
            for summaries in summaries.chunks(group_length) {
                let loads: Vec<_> = summaries
                    .iter()
                    .map(|summary| Describer::load(catalogs, summary))
                    .collect();
                let lists: Vec<_> = try_join_all(loads)
                    .await?
                    .into_iter()
                    .map(Describer::list_events)
                    .collect();
                for (summary, mut events) in summaries.iter().zip(try_join_all(lists).await?) {
                    if let Some(table) = &filter.table {
                        events.retain(|event| event.concerns_table(table));
                    }
                    let is_full = page.events.len() >= filter.event_count_max && !events.is_empty();
                    if (is_full || commit_count >= COMMIT_COUNT_MAX) && summary.time < oldest_time {
                        page.next_until = Some(summary.time);
                        return Ok(page);
                    }
                    page.events
                        .extend(events.into_iter().map(|described| described.event));
                    (commit_count, oldest_time) = (commit_count + 1, summary.time);
                }
            }
        }
        Ok(page)
    }
}
