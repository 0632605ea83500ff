//! Lists a branch's events, newest first.

use super::catalogs::{HeadCatalogs, PageSource};
use super::describe::Describer;
use super::summary::CommitSummary;
use super::{SUMMARIES, SUMMARY_INDEX, decode_entries, get_second};
use crate::commit_index::COMMIT_REORDERING_MAX;
use crate::{BranchReader, Result};
use futures::future::try_join_all;
use rpc::history::{EventFilter, EventPage};
use std::ops::RangeInclusive;
use types::{Key, Lsn, Timestamp};

const SECONDS_PER_READ: usize = 512;
const COMMITS_IN_FLIGHT: usize = 1024;
/// Bounds the work of one request whose filter selects few events.
const COMMIT_COUNT_MAX: usize = 20_000;
/// Bound the summaries after the filter's period that are read to prove rows of the head unchanged.
const LATER_KEY_COUNT_MAX: usize = 8192;
const LATER_SECONDS_MAX: u64 = 366 * 86_400;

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
        let head_second = get_second(self.get_ingested_point().await?.max_commit_time);
        let index_end = head_second.clamp(last, last + LATER_SECONDS_MAX);
        let keys = self.list_summary_keys(first..=index_end, lsn).await?;
        let (later_keys, keys) =
            keys.split_at(keys.partition_point(|key| *key > SUMMARIES.build_key(last)));
        let catalogs = &HeadCatalogs::new(self, pages, lsn);
        if head_second <= index_end && later_keys.len() <= LATER_KEY_COUNT_MAX {
            self.read_summaries(later_keys, lsn, catalogs).await?;
        } else {
            catalogs.lock_relations().add_gap(lsn);
        }
        let group_length = match filter.table {
            Some(_) => COMMITS_IN_FLIGHT,
            None => COMMITS_IN_FLIGHT.min(filter.event_count_max.saturating_add(32)),
        };
        let mut page = EventPage::default();
        let (mut commit_count, mut oldest_time) = (0, Timestamp::MAX);
        for keys in keys.chunks(SECONDS_PER_READ) {
            let mut summaries = self.read_summaries(keys, lsn, catalogs).await?;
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

    /// Returns the keys of those of `seconds` that have summaries, newest first.
    async fn list_summary_keys(&self, seconds: RangeInclusive<u64>, lsn: Lsn) -> Result<Vec<Key>> {
        let index_keys = SUMMARY_INDEX.list_keys(*seconds.start(), *seconds.end());
        let mut entries: Vec<u64> =
            decode_entries(&self.read_values(&index_keys, lsn).await?.concat())?;
        entries.retain(|second| seconds.contains(second));
        entries.dedup();
        Ok(entries
            .iter()
            .rev()
            .map(|second| SUMMARIES.build_key(*second))
            .collect())
    }

    /// Also adds the summaries to `catalogs`.
    async fn read_summaries(
        &self,
        keys: &[Key],
        lsn: Lsn,
        catalogs: &HeadCatalogs<'_>,
    ) -> Result<Vec<CommitSummary>> {
        let summaries = decode_entries(&self.read_values(keys, lsn).await?.concat())?;
        let mut relations = catalogs.lock_relations();
        summaries
            .iter()
            .for_each(|summary| relations.add_summary(summary));
        Ok(summaries)
    }
}
