//! Finds commits in the change index, and all the changes of their transactions.

use super::Part;
use super::collector::Collector;
use super::scanner::{LogSource, Scanner};
use crate::commit_index::COMMIT_REORDERING_MAX;
use crate::{BranchReader, Error, Result};
use rpc::changes::{ChangeQuery, ChangeSet, CommitSelection};
use rustc_hash::FxHashMap;
use std::ops::RangeInclusive;
use std::time::Duration;
use types::{Lsn, Timestamp};

/// The change index of a lineage, up to an ingested position.
#[derive(Clone, Copy)]
pub(crate) struct ChangeIndex<'a> {
    pub reader: &'a BranchReader,
    pub log: &'a dyn LogSource,
    pub head_lsn: Lsn,
}

impl BranchReader {
    /// Searches the lineage up to the ingested position `lsn`. Only shard 0 can answer.
    pub async fn resolve_changes(
        &self,
        query: &ChangeQuery,
        lsn: Lsn,
        log: &dyn LogSource,
    ) -> Result<ChangeSet> {
        let index = ChangeIndex {
            reader: self,
            log,
            head_lsn: lsn,
        };
        let mut collector = Collector::new(query.relations.as_deref());
        match query.selection {
            CommitSelection::Commits(ref lsns) => index.find_commits(lsns, &mut collector).await?,
            CommitSelection::Period { since, until } => {
                let times = since + Duration::from_micros(1)..=until;
                index.find_period(times, &mut collector).await?;
            }
        }
        index.add_earlier_changes(&mut collector).await?;
        Ok(collector.build_change_set())
    }
}

impl<'a> ChangeIndex<'a> {
    fn open_scanner(self, part: Part) -> Scanner<'a> {
        Scanner::new(self.reader, self.log, self.head_lsn, part)
    }

    async fn find_commits(self, lsns: &[Lsn], collector: &mut Collector) -> Result<()> {
        let mut lsns = lsns.to_vec();
        lsns.sort_unstable();
        lsns.dedup();
        let mut scanner = self.open_scanner(Part::Commits);
        while let Some(&lsn) = lsns.last() {
            if lsn <= self.head_lsn
                && let Some(segment) = scanner.read_segment(lsn).await?
            {
                segment.visit_commits(|commit, effects| {
                    let Ok(index) = lsns.binary_search(&commit.after) else {
                        return Ok(());
                    };
                    lsns.remove(index);
                    collector.add_commit(&segment.header, commit, effects)
                })?;
            }
            if lsns.last() == Some(&lsn) {
                return Err(Error::InvalidRequest(format!(
                    "no commit of this branch ends at LSN {lsn}; expected an LSN that `bunting history` lists"
                )));
            }
        }
        Ok(())
    }

    async fn find_period(
        self,
        times: RangeInclusive<Timestamp>,
        collector: &mut Collector,
    ) -> Result<()> {
        let mut lsn = self.find_period_end(*times.end()).await?;
        let mut scanner = self.open_scanner(Part::Commits);
        while let Some(segment) = scanner.read_segment(lsn).await? {
            segment.visit_commits(|commit, effects| {
                if commit.after <= lsn && times.contains(&commit.time) {
                    collector.add_commit(&segment.header, commit, effects)?;
                }
                Ok(())
            })?;
            if segment.header.max_commit_time < *times.start() {
                break;
            }
            lsn = segment.header.start_lsn;
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    /// Returns a position after which every commit is stamped later than `until`.
    async fn find_period_end(self, until: Timestamp) -> Result<Lsn> {
        let time = until + COMMIT_REORDERING_MAX;
        let starts = self.log.list_branch_starts().into_iter();
        let later_starts = starts.filter(|start| start.max_commit_time > time);
        let bound = self.reader.read_commit_index(time, self.head_lsn).await?;
        let mut lsn = later_starts.map(|start| start.lsn).fold(bound, Lsn::min);
        // Only the headers are needed, so this reads the smaller part.
        let mut scanner = self.open_scanner(Part::OpenTransactions);
        while let Some(segment) = scanner.read_segment(lsn).await? {
            let header = segment.header;
            if header.get_time(header.min_time_offset) <= until {
                break;
            }
            lsn = header.start_lsn;
        }
        Ok(lsn)
    }

    /// Completes the commits whose transactions may have started before their commit's segment.
    pub(super) async fn add_earlier_changes(self, collector: &mut Collector) -> Result<()> {
        let mut waiting = std::mem::take(&mut collector.incomplete_commits);
        waiting.sort_unstable_by_key(|commit| commit.segment_lsn);
        let mut scanner = self.open_scanner(Part::OpenTransactions);
        while let Some(mut lsn) = waiting.last().map(|commit| commit.segment_lsn) {
            let (mut commit_indexes, mut oldest_xid) = (FxHashMap::default(), u64::MAX);
            loop {
                while let Some(commit) = waiting.pop_if(|commit| commit.segment_lsn == lsn) {
                    for full_xid in commit.full_xids {
                        commit_indexes.insert(full_xid, commit.index);
                        oldest_xid = oldest_xid.min(full_xid);
                    }
                }
                let floor = waiting.last().map_or(Lsn::ZERO, |next| next.segment_lsn);
                let segment = match scanner.read_exact_segment(floor..lsn).await {
                    Err(Error::Layers(layers::Error::BelowHorizon { .. })) => {
                        return Err(Error::TransactionExpired(oldest_xid));
                    }
                    result => result?,
                };
                let Some(segment) = segment else { break };
                segment.visit_open_transactions(|effects| {
                    match commit_indexes.get(&effects.full_xid) {
                        Some(&index) => collector.add_effects(index, effects),
                        None => Ok(()),
                    }
                })?;
                if segment.header.next_full_xid <= oldest_xid {
                    break;
                }
                lsn = segment.header.start_lsn;
                tokio::task::coop::consume_budget().await;
            }
        }
        Ok(())
    }
}
