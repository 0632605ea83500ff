//! Lists a branch's events, newest first.

use super::catalogs::{HeadCatalogs, PageSource};
use super::describe::describe_commit;
use super::summary::CommitSummary;
use super::{SUMMARIES, SUMMARY_INDEX, decode_entries, get_second};
use crate::{BranchReader, Result};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use rpc::history::{EventFilter, EventPage};
use std::time::Duration;
use types::{Key, Lsn, Timestamp};

/// How far the running maximum of the commit times can be ahead of one commit's own time.
const COMMIT_REORDERING_MAX: Duration = Duration::from_secs(60);
const SECONDS_PER_READ: usize = 512;
const COMMITS_IN_FLIGHT: usize = 256;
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
        let mut page = EventPage::default();
        let (mut commit_count, mut oldest_time) = (0, Timestamp::MAX);
        for keys in keys.chunks(SECONDS_PER_READ) {
            let mut summaries: Vec<CommitSummary> = Vec::new();
            for value in self.read_values(keys, lsn).await? {
                summaries.extend(decode_entries::<CommitSummary>(&value)?);
            }
            summaries.retain(|summary| (filter.since..=filter.until).contains(&summary.time));
            summaries.sort_by_key(|summary| std::cmp::Reverse((summary.time, summary.end_lsn)));
            let descriptions: Vec<_> = (summaries.iter())
                .map(|summary| {
                    describe_commit(catalogs, summary)
                        .map(|events| Result::Ok((summary.time, events?)))
                })
                .collect();
            let mut descriptions = stream::iter(descriptions)
                .buffered(COMMITS_IN_FLIGHT.min(filter.event_count_max.max(64)));
            while let Some((time, events)) = descriptions.try_next().await? {
                let selected: Vec<_> = (events.into_iter())
                    .filter(|event| {
                        filter
                            .table
                            .as_ref()
                            .is_none_or(|table| event.concerns_table(table))
                    })
                    .map(|described| described.event)
                    .collect();
                let is_full = page.events.len() >= filter.event_count_max && !selected.is_empty();
                if (is_full || commit_count >= COMMIT_COUNT_MAX) && time < oldest_time {
                    page.next_until = Some(time);
                    return Ok(page);
                }
                page.events.extend(selected);
                (commit_count, oldest_time) = (commit_count + 1, time);
            }
        }
        Ok(page)
    }
}
