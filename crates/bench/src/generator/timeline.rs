//! Moves the commits of a log into the past, and chooses where its archive objects, runs and epochs
//! end. Every record keeps its LSN. No I/O.

use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use pg_wal::{Decoder, Encoder, NewRecord, Record};
use types::{Lsn, Timestamp};

/// The most history runs in an epoch of a 2 TB database, by the model of the compaction planner.
pub(crate) const RUNS_PER_EPOCH: usize = 32;
const LARGE_OBJECT_WAL_BYTES: u64 = 8 << 20;

/// A part of the log, which starts at the end of the previous one.
pub(crate) struct Period {
    /// The last period ends with the log instead.
    pub end_lsn: Lsn,
    pub layout: Layout,
}

pub(crate) enum Layout {
    /// One epoch, whose commits are all earlier by this much.
    Shifted(Duration),
    /// The commits are spaced evenly over `times`, and each record is an archive object.
    Stretched {
        times: Range<Timestamp>,
        run_count: usize,
    },
}

#[derive(Clone, Copy)]
pub(crate) struct Commit {
    pub time: Timestamp,
    pub xid: u32,
    pub end_lsn: Lsn,
}

pub(super) struct Epoch {
    pub run_ends: Vec<Lsn>,
    /// Of the summaries at the epoch's start, those that the summary at its end does not absorb.
    pub kept_summary_count: usize,
}

/// A branch's whole log.
pub(super) struct Timeline {
    start_lsn: Lsn,
    wal: Vec<u8>,
    pub commits: Vec<Commit>,
    /// The end of each archive object, and the latest commit time up to there.
    pub object_ends: Vec<(Lsn, Timestamp)>,
    pub epochs: Vec<Epoch>,
}

/// Returns `count` evenly spaced elements, or all if there are fewer. The last is always included.
fn select_evenly(boundaries: &[Lsn], count: usize) -> Vec<Lsn> {
    let count = count.max(1).min(boundaries.len());
    let select = |number| boundaries[number * boundaries.len() / count - 1];
    (1..=count).map(select).collect()
}

/// Counts in base `radix` with the three summaries above the oldest, so each is rewritten `radix` times.
fn count_kept_summaries(epoch_number: usize, radix: usize) -> usize {
    let units = [radix * radix, radix].into_iter();
    let mut remainder = epoch_number;
    let is_kept = |unit: &usize| {
        let has_summary = remainder > *unit;
        remainder %= unit;
        has_summary && remainder > 0
    };
    let kept_count = units.filter(is_kept).count();
    1 + kept_count
}

impl Timeline {
    /// `encoder` is at the start of `wal`.
    pub fn new(encoder: Encoder, wal: Vec<u8>, periods: &[Period]) -> anyhow::Result<Self> {
        let mut timeline = Self {
            start_lsn: encoder.boundary,
            wal,
            commits: Vec::new(),
            object_ends: Vec::new(),
            epochs: Vec::new(),
        };
        let mut start_lsn = encoder.boundary;
        for (index, period) in periods.iter().enumerate() {
            let is_last = index + 1 == periods.len();
            let end_lsn = if is_last { Lsn::MAX } else { period.end_lsn };
            let first_commit = timeline.commits.len();
            let boundaries = timeline.move_commits(encoder, start_lsn..end_lsn, &period.layout)?;
            timeline.add_objects(&boundaries, first_commit, &period.layout);
            timeline.add_epochs(&boundaries, &period.layout);
            start_lsn = boundaries.last().copied().unwrap_or(start_lsn);
        }
        Ok(timeline)
    }

    pub fn get_wal(&self, lsns: Range<Lsn>) -> &[u8] {
        &self.wal[self.get_offsets(lsns)]
    }

    fn get_offsets(&self, lsns: Range<Lsn>) -> Range<usize> {
        let get_offset = |lsn: Lsn| (lsn.bytes_since(self.start_lsn) as usize).min(self.wal.len());
        get_offset(lsns.start)..get_offset(lsns.end)
    }

    /// Returns the end of each record that is wholly in `lsns`.
    fn move_commits(
        &mut self,
        encoder: Encoder,
        lsns: Range<Lsn>,
        layout: &Layout,
    ) -> anyhow::Result<Vec<Lsn>> {
        let (mut boundaries, mut commit_ranges) = (Vec::new(), Vec::new());
        let mut decoder = Decoder::new(lsns.start, self.get_wal(lsns.clone()));
        let mut boundary = lsns.start;
        while let Some(is_commit) = decoder.visit_next(|it| it.get_commit_time().is_some())? {
            let start = std::mem::replace(&mut boundary, decoder.get_boundary());
            commit_ranges.extend(is_commit.then_some(start..boundary));
            boundaries.push(boundary);
        }
        let step_count = commit_ranges.len() as u32 + 1;
        for (number, range) in (1..).zip(commit_ranges) {
            let choose_time = |time: Timestamp| match layout {
                Layout::Shifted(shift) => time - *shift,
                Layout::Stretched { times, .. } => {
                    times.start + times.end.duration_since(times.start) / step_count * number
                }
            };
            self.move_commit(encoder, range, choose_time)?;
        }
        Ok(boundaries)
    }

    fn move_commit(
        &mut self,
        mut encoder: Encoder,
        lsns: Range<Lsn>,
        choose_time: impl Fn(Timestamp) -> Timestamp,
    ) -> anyhow::Result<()> {
        let mut bytes = Vec::new();
        let encode_commit = |record: &Record| {
            let time = choose_time(record.get_commit_time()?);
            let main_data = [&time.to_postgres().to_le_bytes(), &record.main_data[8..]].concat();
            (encoder.boundary, encoder.last_record_lsn) = (lsns.start, record.previous_lsn);
            let moved = NewRecord {
                resource_manager: record.resource_manager,
                info: record.info,
                xid: record.xid,
                blocks: &[],
                main_data: &main_data,
            };
            encoder.append_record(&moved, &mut bytes);
            let (xid, end_lsn) = (record.xid, record.end_lsn);
            Some(Commit { time, xid, end_lsn })
        };
        let commit =
            Decoder::new(lsns.start, self.get_wal(lsns.clone())).visit_next(encode_commit)?;
        ensure!(
            encoder.boundary == lsns.end,
            "the commit record at {} has changed its length",
            lsns.start
        );
        self.commits.extend(commit.flatten());
        let offsets = self.get_offsets(lsns);
        self.wal[offsets].copy_from_slice(&bytes);
        Ok(())
    }

    fn add_objects(&mut self, boundaries: &[Lsn], first_commit: usize, layout: &Layout) {
        let wal_bytes_min = match layout {
            Layout::Shifted(_) => LARGE_OBJECT_WAL_BYTES,
            Layout::Stretched { .. } => 0,
        };
        let last_object = self.object_ends.last().copied();
        let (mut start_lsn, mut max_time) =
            last_object.unwrap_or((self.start_lsn, Timestamp::ZERO));
        let mut commits = self.commits[first_commit..].iter().peekable();
        for boundary in boundaries {
            if let Some(commit) = commits.next_if(|commit| commit.end_lsn == *boundary) {
                max_time = max_time.max(commit.time);
            }
            if *boundary >= start_lsn + wal_bytes_min || Some(boundary) == boundaries.last() {
                self.object_ends.push((*boundary, max_time));
                start_lsn = *boundary;
            }
        }
    }

    fn add_epochs(&mut self, boundaries: &[Lsn], layout: &Layout) {
        let Layout::Stretched { run_count, .. } = layout else {
            return self.epochs.push(Epoch {
                run_ends: select_evenly(boundaries, RUNS_PER_EPOCH),
                kept_summary_count: 0,
            });
        };
        // Each epoch also adds a summary.
        let history_run_count = run_count * RUNS_PER_EPOCH / (RUNS_PER_EPOCH + 1);
        let run_ends = select_evenly(boundaries, history_run_count);
        let epochs = run_ends.chunks(RUNS_PER_EPOCH);
        let radix = (epochs.len() as f64).cbrt().ceil().max(2.0) as usize;
        self.epochs
            .extend((1..).zip(epochs).map(|(number, run_ends)| Epoch {
                run_ends: run_ends.to_vec(),
                kept_summary_count: count_kept_summaries(number, radix),
            }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn epoch_has_at_most_four_summaries_and_keeps_only_existing_ones() {
        let (mut summary_count, mut summary_count_max) = (1, 1);
        for epoch_number in 1..=125 {
            let kept_count = count_kept_summaries(epoch_number, 5);
            assert!((1..=summary_count).contains(&kept_count), "{epoch_number}");
            summary_count = kept_count + 1;
            summary_count_max = summary_count_max.max(summary_count);
        }
        assert_eq!((summary_count_max, summary_count), (4, 2));
    }
}
