//! Reads single commits without their changes, and follows the links between the commits of a run.

use super::provenance::RecordFinder;
use super::scanner::Scanner;
use super::{ChangeIndex, Part, WAL_BYTES_PER_KEY};
use crate::{Error, Result, TransactionStatus, key};
use provenance::{ACTION_COMMIT_COUNT_MAX, Record};
use types::changes::{Commit, Provenance};
use types::history::ActionCommit;
use types::{Lsn, Slru};

/// Decodes each segment once.
struct CommitFinder<'a> {
    scanner: Scanner<'a>,
    /// Those of the last segment, in log order.
    commits: Vec<Commit>,
}

impl<'a> CommitFinder<'a> {
    fn new(index: ChangeIndex<'a>) -> Self {
        Self {
            scanner: index.open_scanner(Part::Commits),
            commits: Vec::new(),
        }
    }

    /// Replaces `commits` by those of a segment up to `lsn`, and returns that segment's start.
    async fn read_segment(&mut self, lsn: Lsn) -> Result<Option<Lsn>> {
        self.commits.clear();
        let Some(segment) = self.scanner.read_segment(lsn).await? else {
            return Ok(None);
        };
        segment.visit_commits(|commit, _| {
            self.commits.extend((commit.after <= lsn).then_some(commit));
            Ok(())
        })?;
        Ok(Some(segment.header.start_lsn))
    }

    /// Returns the commit that ends at `lsn`, which must decrease between calls.
    async fn find_commit(&mut self, lsn: Lsn) -> Result<Option<Commit>> {
        while self.commits.pop_if(|commit| commit.after > lsn).is_some() {}
        if self.commits.is_empty() {
            self.read_segment(lsn).await?;
        }
        Ok(self.commits.pop_if(|commit| commit.after == lsn))
    }
}

impl ChangeIndex<'_> {
    /// Omits those of the commits that end at `lsns` that have no provenance, or have expired.
    /// `lsns` must ascend.
    pub async fn read_provenance(self, lsns: &[Lsn]) -> Result<Vec<(Lsn, Provenance)>> {
        let (mut finder, mut commits) = (CommitFinder::new(self), Vec::new());
        for &lsn in lsns.iter().rev() {
            match finder.find_commit(lsn).await {
                Err(Error::Layers(layers::Error::BelowHorizon { .. })) => break,
                result => commits.extend(result?),
            }
        }
        self.add_provenance(commits.iter_mut().collect()).await?;
        let commits = commits.into_iter();
        Ok(Vec::from_iter(
            commits.filter_map(|it| Some((it.after, *it.provenance?))),
        ))
    }

    /// Returns the end of the commit record of `xid`, whose provenance record ends at `lsn`, or `None`
    /// if it has not committed.
    pub async fn find_commit_after(self, xid: u32, lsn: Lsn) -> Result<Option<Lsn>> {
        let (mut start_lsn, mut window_bytes) = (lsn, WAL_BYTES_PER_KEY / 16);
        while start_lsn < self.head_lsn {
            let end = self
                .reader
                .read_cursor((start_lsn + window_bytes).min(self.head_lsn))
                .await?;
            let end_lsn = end.point.lsn;
            let (mut finder, mut next) = (CommitFinder::new(self), Some(end_lsn));
            while let Some(lsn) = next.filter(|lsn| *lsn > start_lsn) {
                next = finder.read_segment(lsn).await?;
                if let Some(commit) = finder.commits.iter().find(|it| it.full_xid as u32 == xid) {
                    return Ok(Some(commit.after));
                }
            }
            // The status at the head can be that of a later transaction with this ID.
            if end.counters.shutdown_lsn >= lsn || self.has_aborted(xid, end_lsn).await? {
                break;
            }
            (start_lsn, window_bytes) = (end_lsn, window_bytes.saturating_mul(2));
        }
        Ok(None)
    }

    async fn has_aborted(self, xid: u32, lsn: Lsn) -> Result<bool> {
        let (page_number, index) = Slru::TransactionStatus.locate_entry(xid);
        let key = key::build_slru_key(Slru::TransactionStatus, page_number);
        let page = self.reader.read_value(key, lsn).await?;
        Ok(TransactionStatus::read_entry(&page, index) == Some(TransactionStatus::Aborted))
    }

    /// Returns the commits of a run up to the one that ends at `last_lsn`, in log order. Returns none
    /// if one has no provenance, or if they are too many for an action.
    pub async fn read_run(self, last_lsn: Lsn) -> Result<Vec<ActionCommit>> {
        let (mut commits, mut records) = (CommitFinder::new(self), RecordFinder::new(self));
        let (mut members, mut next) = (Vec::new(), Some(last_lsn));
        while let Some(lsn) = next {
            let is_allowed = members.len() < ACTION_COMMIT_COUNT_MAX as usize;
            let Some(commit) = commits.find_commit(lsn).await?.filter(|_| is_allowed) else {
                return Ok(Vec::new());
            };
            let (previous_lsn, effects) = match records.find_record(&commit).await? {
                Some(Record::Short(record)) => (record.previous_commit_lsn, Default::default()),
                Some(Record::Full(record)) => (record.previous_commit_lsn, record.effects),
                None => return Ok(Vec::new()),
            };
            members.push(ActionCommit {
                lsn,
                time: commit.time,
                commands: effects.list_commands(),
                has_ddl: effects.has_ddl,
                has_bookkeeping_write: effects.has_bookkeeping_write,
            });
            next = previous_lsn.map(Lsn);
            tokio::task::coop::consume_budget().await;
        }
        members.reverse();
        Ok(members)
    }
}
