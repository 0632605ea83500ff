//! Finds commits in the change index, and all the changes of their transactions.

use super::Part;
use super::collector::{Collector, RowCounts, check_limits};
use super::scanner::{LogSource, Scanner};
use crate::commit_index::COMMIT_REORDERING_MAX;
use crate::{BranchReader, Error, Result};
use rustc_hash::{FxHashMap, FxHashSet};
use std::ops::RangeInclusive;
use std::time::Duration;
use types::changes::{ChangeQuery, ChangeSet, Commit, CommitSelection, SessionFilter};
use types::{Lsn, RelationId, Timestamp};

const SLICE_WAL_BYTES: u64 = 16 << 20;

pub(crate) struct CountedSlice {
    /// In log order. Each has counts, unless it has expired and all files are counted.
    pub commits: Vec<(Commit, RowCounts)>,
    /// The commits whose counts lack the rows from before the horizon.
    pub expired_lsns: FxHashSet<Lsn>,
    /// If earlier commits may be selected too, where they end and their latest stamp.
    pub earlier: Option<(Lsn, Timestamp)>,
}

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
        let index = ChangeIndex::new(self, log, lsn);
        let mut collector = Collector::new(query.relations.as_deref());
        match query.selection {
            CommitSelection::Commits(ref lsns) => index.find_commits(lsns, &mut collector).await?,
            CommitSelection::Period { since, until }
            | CommitSelection::Sessions { since, until, .. }
                if until <= since => {}
            CommitSelection::Sessions {
                since,
                until,
                ref filter,
            } => {
                let times = since + Duration::from_micros(1)..=until;
                return index
                    .find_session_commits(times, query.relations.as_deref(), filter)
                    .await;
            }
            CommitSelection::Period { since, until } => {
                let times = since + Duration::from_micros(1)..=until;
                let mut next = Some(index.find_period_end(until).await?);
                while let Some(lsn) = next {
                    let earlier = index.find_slice(lsn, times.clone(), &mut collector).await?;
                    index.add_earlier_changes(&mut collector).await?;
                    collector.remove_empty_commits();
                    next = earlier.map(|(lsn, _)| lsn);
                }
            }
        }
        index.add_earlier_changes(&mut collector).await?;
        let mut changes = collector.build_change_set();
        let described = changes
            .commits
            .iter_mut()
            .filter(|it| it.has_catalog_changes);
        index.add_provenance(described.collect()).await?;
        index.add_trigger_writes(&mut changes.commits).await?;
        Ok(changes)
    }
}

impl<'a> ChangeIndex<'a> {
    pub fn new(reader: &'a BranchReader, log: &'a dyn LogSource, head_lsn: Lsn) -> Self {
        Self {
            reader,
            log,
            head_lsn,
        }
    }

    /// Counts the rows per file of the last commits up to `lsn` that are stamped within `times`.
    /// With `relations` it counts only those files. Rows from before the horizon are not counted.
    pub async fn count_rows(
        self,
        lsn: Lsn,
        times: RangeInclusive<Timestamp>,
        relations: Option<&[RelationId]>,
    ) -> Result<CountedSlice> {
        let mut collector = Collector::new(relations);
        collector.keeps_changes = false;
        let earlier = self.find_slice(lsn, times, &mut collector).await?;
        match self.add_earlier_changes(&mut collector).await {
            Err(Error::TransactionExpired(_)) => {}
            result => result?,
        }
        let expired_lsns = collector.expired_lsns.clone();
        let commits = collector.list_counted_commits();
        Ok(CountedSlice {
            commits,
            expired_lsns,
            earlier,
        })
    }

    /// Like [`Self::count_rows`], for all slices above the horizon. The commits are in log order.
    pub async fn count_retained_rows(
        self,
        lsn: Lsn,
        times: RangeInclusive<Timestamp>,
        relations: Option<&[RelationId]>,
    ) -> Result<Vec<(Commit, RowCounts)>> {
        let mut commits = Vec::new();
        let add_commit = |commit, counts| {
            commits.push((commit, counts));
            true
        };
        self.visit_retained_rows(lsn, times, relations, add_commit)
            .await?;
        commits.reverse();
        Ok(commits)
    }

    /// Passes the commits of [`Self::count_retained_rows`] to `visit`, newest first, until it returns false.
    pub async fn visit_retained_rows(
        self,
        lsn: Lsn,
        times: RangeInclusive<Timestamp>,
        relations: Option<&[RelationId]>,
        mut visit: impl FnMut(Commit, RowCounts) -> bool,
    ) -> Result<()> {
        let mut next = Some(lsn);
        while let Some(lsn) = next {
            let slice = match self.count_rows(lsn, times.clone(), relations).await {
                Err(Error::Layers(layers::Error::BelowHorizon { .. })) => break,
                result => result?,
            };
            let mut commits = slice.commits.into_iter().rev();
            if !commits.all(|(commit, counts)| visit(commit, counts)) {
                break;
            }
            next = slice.earlier.map(|(lsn, _)| lsn);
        }
        Ok(())
    }

    pub(super) fn open_scanner(self, part: Part) -> Scanner<'a> {
        Scanner::new(self.reader, self.log, self.head_lsn, part)
    }

    /// Holds the other sessions' commits of only one slice at a time.
    async fn find_session_commits(
        self,
        times: RangeInclusive<Timestamp>,
        relations: Option<&[RelationId]>,
        filter: &SessionFilter,
    ) -> Result<ChangeSet> {
        let (mut selected, mut change_count) = (ChangeSet::default(), 0);
        let mut next = Some(self.find_period_end(*times.end()).await?);
        while let Some(lsn) = next {
            let mut collector = Collector::new(relations);
            let earlier = self.find_slice(lsn, times.clone(), &mut collector).await?;
            self.add_earlier_changes(&mut collector).await?;
            let mut commits = collector.build_change_set().commits;
            self.add_provenance(commits.iter_mut().collect()).await?;
            commits.retain(|commit| match &commit.provenance {
                Some(provenance) => filter.matches_session(&provenance.session),
                None => !commit.changes.is_empty(),
            });
            for mut commit in commits.into_iter().rev() {
                change_count += commit.changes.len();
                commit.trigger_writes = commit
                    .provenance
                    .as_ref()
                    .map(|it| it.effects.trigger_writes.clone());
                selected.commits.push(commit);
            }
            check_limits(selected.commits.len(), change_count)?;
            next = earlier.map(|(lsn, _)| lsn);
        }
        selected.commits.reverse();
        Ok(selected)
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

    /// Searches about [`SLICE_WAL_BYTES`] before `lsn`, and returns [`CountedSlice::earlier`].
    async fn find_slice(
        self,
        mut lsn: Lsn,
        times: RangeInclusive<Timestamp>,
        collector: &mut Collector,
    ) -> Result<Option<(Lsn, Timestamp)>> {
        let start_lsn = Lsn(lsn.0.saturating_sub(SLICE_WAL_BYTES));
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
            if lsn <= start_lsn {
                return Ok(Some((lsn, segment.header.max_commit_time)));
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(None)
    }

    /// Returns a record boundary soon after the first commit that is stamped after `time`.
    pub async fn estimate_lsn(self, time: Timestamp) -> Result<Lsn> {
        let bound = self.reader.read_commit_index(time, self.head_lsn).await?;
        let starts = self.log.list_branch_starts().into_iter();
        let later_starts = starts.filter(|start| start.max_commit_time > time);
        Ok(later_starts.map(|start| start.lsn).fold(bound, Lsn::min))
    }

    /// Returns a position after which every commit is stamped later than `until`.
    pub async fn find_period_end(self, until: Timestamp) -> Result<Lsn> {
        let mut lsn = self.estimate_lsn(until + COMMIT_REORDERING_MAX).await?;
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
            let mut next_full_xid = u64::MAX;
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
                        let started = commit_indexes.into_iter().filter(|it| it.0 < next_full_xid);
                        collector.mark_expired(started.map(|(_, index)| index));
                        collector.mark_expired(waiting.iter().map(|commit| commit.index));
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
                next_full_xid = segment.header.next_full_xid;
                if next_full_xid <= oldest_xid {
                    break;
                }
                lsn = segment.header.start_lsn;
                tokio::task::coop::consume_budget().await;
            }
        }
        Ok(())
    }
}
