//! Checks a range of the archive for gaps and damaged objects.

use crate::{Archive, ArchivedObject, Error, OBJECT_WAL_BYTES_MAX, Result};
use futures::{TryStreamExt, future::ready};
use std::{ops::Range, pin::pin};
use tokio::sync::Semaphore;
use types::Lsn;

pub(crate) const PARALLEL_READS_MAX: usize = 8;

/// Bounds the objects that all verifications of this process hold in memory.
pub(crate) static READ_PERMITS: Semaphore = Semaphore::const_new(PARALLEL_READS_MAX);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VerifyReport {
    /// The intact objects that overlap the range.
    pub object_count: u64,
    /// The WAL in those objects, before compression.
    pub byte_count: u64,
    /// Each entry names a gap or a damaged object.
    pub problems: Vec<String>,
    /// The log that each entry of `problems` concerns.
    pub problem_ranges: Vec<Range<Lsn>>,
}

impl VerifyReport {
    /// Omits the problems that end at or below `horizon`, which cleanup may have caused.
    pub fn list_problems_above(&self, horizon: Lsn) -> Vec<String> {
        let problems = self.problems.iter().zip(&self.problem_ranges);
        let retained = problems.filter(|(_, range)| range.end > horizon);
        retained.map(|(problem, _)| problem.clone()).collect()
    }

    fn add_problem(&mut self, range: Range<Lsn>, problem: String) {
        self.problems.push(problem);
        self.problem_ranges.push(range);
    }
}

impl Archive {
    /// Returns the highest end of an object, also past gaps, or `lsn` if that is higher.
    pub async fn find_last_end(&self, lsn: Lsn) -> Result<Lsn> {
        self.find_last_end_below(lsn, Lsn::MAX).await
    }

    /// Like [`Self::find_last_end`], of the objects that end below `limit`.
    pub async fn find_last_end_below(&self, lsn: Lsn, limit: Lsn) -> Result<Lsn> {
        let ends = self.list_objects(lsn).map_ok(|object| object.end_lsn);
        let ends = ends.try_take_while(|end_lsn| ready(Ok(*end_lsn < limit)));
        ends.try_fold(lsn, |_, end_lsn| ready(Ok(end_lsn))).await
    }

    /// Returns the start of the first object that begins above `lsn`.
    pub async fn find_next_start(&self, lsn: Lsn) -> Result<Option<Lsn>> {
        let starts = self.list_objects(lsn).map_ok(|object| object.start_lsn);
        pin!(starts.try_filter(|start_lsn| ready(*start_lsn > lsn)))
            .try_next()
            .await
    }

    /// Returns the end of the objects after `lsn` that hold about `byte_count` of WAL, or of the first
    /// `object_count_max`. Returns `None` if fewer follow.
    pub async fn find_step_end(
        &self,
        lsn: Lsn,
        byte_count: u64,
        object_count_max: usize,
    ) -> Result<Option<Lsn>> {
        let (mut objects, mut object_count) = (pin!(self.list_objects(lsn)), 0);
        while let Some(object) = objects.try_next().await? {
            object_count += 1;
            if object.end_lsn.bytes_since(lsn) >= byte_count || object_count == object_count_max {
                return Ok(Some(object.end_lsn));
            }
        }
        Ok(None)
    }

    /// Reads and checks every object that overlaps `range`. `Err` means that the store failed.
    pub async fn verify_range(&self, range: Range<Lsn>) -> Result<VerifyReport> {
        let is_within_range =
            |object: &ArchivedObject| object.end_lsn.bytes_since(range.end) <= OBJECT_WAL_BYTES_MAX;
        let read_object = |object| async move {
            let _permit = READ_PERMITS.acquire().await;
            let result = self.read_object(object).await.map(drop);
            Ok((object, result))
        };
        let mut results = pin!(
            self.list_objects(range.start)
                .try_take_while(|object| ready(Ok(is_within_range(object))))
                .try_filter(|object| ready(object.start_lsn.max(range.start) < range.end))
                .map_ok(read_object)
                .try_buffered(PARALLEL_READS_MAX)
        );
        let mut report = VerifyReport::default();
        let mut coverage = Coverage::new(range.start);
        while let Some((object, result)) = results.try_next().await? {
            match result {
                Ok(()) => {
                    report.object_count += 1;
                    report.byte_count += object.get_wal_length();
                    coverage.add_object(object);
                }
                Err(error @ Error::Store(_)) => return Err(error),
                Err(error @ Error::Corrupt { .. }) => {
                    report.add_problem(object.start_lsn..object.end_lsn, error.to_string())
                }
                Err(Error::Missing { .. }) => {}
            }
        }
        for gap in coverage.into_gaps(range.end) {
            let (key, start, end) = (self.key, gap.start, gap.end);
            let problem =
                format!("the log archive of branch {key} has a gap from {start} to {end}");
            report.add_problem(gap, problem);
        }
        Ok(report)
    }
}

/// The gaps between objects that arrive ordered by end LSN.
struct Coverage {
    end_lsn: Lsn,
    gaps: Vec<Range<Lsn>>,
}

impl Coverage {
    fn new(start_lsn: Lsn) -> Self {
        Self {
            end_lsn: start_lsn,
            gaps: Vec::new(),
        }
    }

    fn add_object(&mut self, object: ArchivedObject) {
        self.gaps.push(self.end_lsn..object.end_lsn);
        self.end_lsn = object.end_lsn;
        // The object covers everything from its start to the end of the last gap.
        self.gaps.retain_mut(|gap| {
            gap.end = gap.end.min(object.start_lsn);
            gap.start < gap.end
        });
    }

    fn into_gaps(mut self, end_lsn: Lsn) -> impl Iterator<Item = Range<Lsn>> {
        self.gaps.push(self.end_lsn..end_lsn);
        self.gaps.into_iter().filter(|gap| gap.start < gap.end)
    }
}
