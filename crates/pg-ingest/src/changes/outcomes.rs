//! Finds the commits of the transactions that a page's tuples name.

use super::{ChangeIndex, Part};
use crate::slru::{self, TransactionStatus};
use crate::{Error, Result, key};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use page_trace::heap::Writer;
use page_trace::status_search::{Status, StatusSearch, Step};
use page_trace::{Outcome, TracedCommit};
use rustc_hash::FxHashMap;
use std::ops::Range;
use types::changes::Commit;
use types::{Lsn, Slru, is_earlier_id};

const READS_IN_FLIGHT: usize = 32;
/// Less log cannot hold a wraparound of transaction IDs.
const WRAPAROUND_BYTES_MIN: u64 = 32 << 30;

async fn run_concurrently<T>(reads: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    stream::iter(reads)
        .buffered(READS_IN_FLIGHT)
        .try_collect()
        .await
}

impl ChangeIndex<'_> {
    pub async fn find_outcomes(self, writers: &[Writer], lsns: Range<Lsn>) -> Result<Vec<Outcome>> {
        let xids = writers.iter().map(|writer| self.find_updater(*writer));
        let xids = run_concurrently(xids.collect()).await?;
        let start_search = |writer: &Writer| StatusSearch::new(lsns.clone(), writer.lsn);
        let mut searches = Vec::from_iter(writers.iter().map(start_search));
        while self.advance_searches(&xids, &mut searches).await? {}

        let mut outcomes = vec![Outcome::NotCommitted; writers.len()];
        let mut groups = FxHashMap::<_, Vec<usize>>::default();
        for (index, search) in searches.iter().enumerate() {
            match search.choose_step() {
                Step::FindCommit(range) => groups.entry(range).or_default().push(index),
                Step::CommittedEarlier => outcomes[index] = Outcome::CommittedEarlier,
                Step::NotCommitted | Step::ReadStatus(_) => {}
            }
        }
        let reads = groups.iter().map(|(range, indexes)| {
            let mut xids = Vec::from_iter(indexes.iter().filter_map(|index| xids[*index]));
            xids.sort_unstable();
            let is_selected = move |commit: &Commit| {
                iter_xids(commit).any(|xid| xids.binary_search(&xid).is_ok())
            };
            self.find_described_commits(range.clone(), is_selected)
        });
        for (indexes, commits) in groups
            .values()
            .zip(run_concurrently(reads.collect()).await?)
        {
            let pairs = commits
                .iter()
                .flat_map(|it| iter_xids(it).map(move |xid| (xid, it)));
            let commits = FxHashMap::from_iter(pairs);
            for &index in indexes {
                if let Some(commit) = xids[index].and_then(|xid| commits.get(&xid))
                    && !self.has_wrapped_around(writers[index].lsn, commit).await?
                {
                    outcomes[index] = Outcome::Committed(describe_commit(commit));
                }
            }
        }
        Ok(outcomes)
    }

    /// Returns the commit that ends at the end of `lsns`.
    pub async fn read_commit(self, lsns: Range<Lsn>) -> Result<TracedCommit> {
        let commits = self.find_described_commits(lsns.clone(), |_| true).await?;
        let reason = || format!("no commit ends at {}", lsns.end);
        let commit = commits.first().map(describe_commit);
        commit.ok_or_else(|| Error::for_value("change index", reason()))
    }

    /// Reads one status for each unfinished search, and returns whether there was one.
    async fn advance_searches(
        self,
        xids: &[Option<u32>],
        searches: &mut [StatusSearch],
    ) -> Result<bool> {
        let slru = Slru::TransactionStatus;
        let mut groups = FxHashMap::<(u32, Lsn), Vec<(usize, u32)>>::default();
        for (index, (xid, search)) in xids.iter().zip(&*searches).enumerate() {
            if let (Some(xid), Step::ReadStatus(lsn)) = (*xid, search.choose_step()) {
                let group = groups.entry((slru.locate_entry(xid).0, lsn)).or_default();
                group.push((index, xid));
            }
        }
        let reads = groups
            .iter()
            .map(|(&(page_number, lsn), group)| async move {
                let page = self.read_slru_page(slru, page_number, lsn).await?;
                let mut oldest_xid = None;
                if page.is_empty() {
                    oldest_xid = Some(self.reader.read_cursor(lsn).await?.counters.oldest_xid);
                }
                let read_status =
                    |xid| match TransactionStatus::read_entry(&page, slru.locate_entry(xid).1) {
                        Some(TransactionStatus::Committed) => Status::Committed,
                        Some(TransactionStatus::Aborted) => Status::Aborted,
                        None if oldest_xid.is_some_and(|it| is_earlier_id(xid, it)) => {
                            Status::Truncated
                        }
                        None => Status::Running,
                    };
                Ok(Vec::from_iter(
                    group
                        .iter()
                        .map(|&(index, xid)| (index, lsn, read_status(xid))),
                ))
            });
        for (index, lsn, status) in run_concurrently(reads.collect()).await?.concat() {
            searches[index].record_status(lsn, status);
        }
        Ok(!groups.is_empty())
    }

    async fn read_slru_page(self, slru: Slru, page_number: u32, lsn: Lsn) -> Result<Bytes> {
        let key = key::build_slru_key(slru, page_number);
        self.reader.read_value(key, lsn).await
    }

    /// Returns the transaction of `writer`, which in a multixact is the member that is no mere locker.
    async fn find_updater(self, writer: Writer) -> Result<Option<u32>> {
        if !writer.is_multixact {
            return Ok(Some(writer.id));
        }
        let mut offsets = [writer.id, slru::get_next_multixact(writer.id)];
        for entry in &mut offsets {
            let (page_number, index) = Slru::MultixactOffsets.locate_entry(*entry);
            let page = self.read_slru_page(Slru::MultixactOffsets, page_number, writer.lsn);
            let offset = page_trace::page::read_u32(&page.await?, index as usize * 4);
            let reason = || format!("multixact {entry} has no offset at {}", writer.lsn);
            *entry = (offset.filter(|offset| *offset != 0))
                .ok_or_else(|| Error::for_value("multixact", reason()))?;
        }
        let mut pages = FxHashMap::default();
        for member_index in 0..offsets[1].wrapping_sub(offsets[0]) {
            let offset = offsets[0].wrapping_add(member_index);
            let (page_number, index) = Slru::MultixactMembers.locate_entry(offset);
            if !pages.contains_key(&page_number) {
                let page = self.read_slru_page(Slru::MultixactMembers, page_number, writer.lsn);
                pages = FxHashMap::from_iter([(page_number, page.await?)]);
            }
            if let Some(xid) = slru::read_updating_member(&pages[&page_number], index) {
                return Ok(Some(xid));
            }
        }
        Ok(None)
    }

    /// Returns the selected commits that end above the start of `lsns`, and at or below its end.
    async fn find_described_commits(
        self,
        lsns: Range<Lsn>,
        is_selected: impl Fn(&Commit) -> bool,
    ) -> Result<Vec<Commit>> {
        let (mut scanner, mut lsn) = (self.open_scanner(Part::Commits), lsns.end);
        let mut commits = Vec::new();
        while lsn > lsns.start
            && let Some(segment) = scanner.read_segment(lsn).await?
        {
            segment.visit_commits(|commit, _| {
                if commit.after > lsns.start && commit.after <= lsn && is_selected(&commit) {
                    commits.push(commit);
                }
                Ok(())
            })?;
            lsn = segment.header.start_lsn;
        }
        self.add_provenance(commits.iter_mut().collect()).await?;
        Ok(commits)
    }

    /// A transaction that a crash has ended gets no status, until a later one has its ID.
    async fn has_wrapped_around(self, write_lsn: Lsn, commit: &Commit) -> Result<bool> {
        if commit.after.0 < write_lsn.0 + WRAPAROUND_BYTES_MIN {
            return Ok(false);
        }
        let counters = self.reader.read_cursor(write_lsn).await?.counters;
        Ok(commit.full_xid >= counters.next_full_xid + (1 << 30))
    }
}

fn iter_xids(commit: &Commit) -> impl Iterator<Item = u32> {
    std::iter::once(commit.full_xid as u32).chain(commit.subtransactions.iter().copied())
}

fn describe_commit(commit: &Commit) -> TracedCommit {
    let session = commit.provenance.as_ref().map(|it| &it.session);
    TracedCommit {
        before: commit.before,
        after: commit.after,
        time: commit.time,
        role: session.map(|it| it.role.clone()),
        application_name: session.map(|it| it.application_name.clone()),
    }
}
