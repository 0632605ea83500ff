//! Reads one part of the change index backwards, and computes missing segments from the log.

use super::format::Segment;
use super::{Part, SegmentWriter, WAL_BYTES_PER_KEY, get_key_index};
use crate::{BranchReader, Error, Result};
use bytes::Bytes;
use futures::future::BoxFuture;
use std::ops::Range;
use types::{LogPoint, Lsn};

/// Consecutive reads double in length up to these sizes.
const KEYS_PER_READ: Range<u64> = 2..1024;
const COMPUTED_WAL_BYTES_MAX: u64 = 32 << 20;

/// The committed log of a branch and its ancestors.
pub trait LogSource: Sync {
    /// Returns where each branch of the lineage starts, newest first.
    fn list_branch_starts(&self) -> Vec<LogPoint>;

    /// `range` lies between two record boundaries of one branch's own log.
    fn read_log(&self, range: Range<Lsn>) -> BoxFuture<'_, Result<Bytes>>;
}

pub(super) struct Scanner<'a> {
    reader: &'a BranchReader,
    log: &'a dyn LogSource,
    branch_starts: Vec<LogPoint>,
    head_lsn: Lsn,
    part: Part,
    /// The segments of the keys from `first_key_index` on, in the order in which they were stored.
    segments: Vec<Segment>,
    first_key_index: u64,
    keys_per_read: u64,
    computed_wal_bytes: u64,
}

impl<'a> Scanner<'a> {
    pub fn new(
        reader: &'a BranchReader,
        log: &'a dyn LogSource,
        head_lsn: Lsn,
        part: Part,
    ) -> Self {
        Self {
            reader,
            log,
            branch_starts: log.list_branch_starts(),
            head_lsn,
            part,
            segments: Vec::new(),
            first_key_index: u64::MAX,
            keys_per_read: 0,
            computed_wal_bytes: WAL_BYTES_PER_KEY,
        }
    }

    /// Returns the start of the branch whose own log holds the byte before `lsn`.
    fn find_branch_start(&self, lsn: Lsn) -> Option<Lsn> {
        let mut starts = self.branch_starts.iter().map(|start| start.lsn);
        starts.find(|start| *start < lsn)
    }

    /// Returns a segment that starts before `lsn` and reaches it, or `None` at the start of the
    /// lineage. Its records past `lsn` can belong to another branch. `lsn` must not increase
    /// between calls.
    pub async fn read_segment(&mut self, lsn: Lsn) -> Result<Option<Segment>> {
        self.find_segment(Lsn::ZERO..lsn, false).await
    }

    /// Like [`Self::read_segment`], but returns `None` if the key of `lsn` has no earlier segment.
    pub async fn read_stored_segment(&mut self, lsn: Lsn) -> Result<Option<Segment>> {
        self.load_keys(get_key_index(lsn)).await?;
        let earlier = self.segments.iter().rfind(|it| it.header.start_lsn < lsn);
        if earlier.is_none_or(|it| get_key_index(it.header.get_end_lsn()) < get_key_index(lsn)) {
            return Ok(None);
        }
        self.read_segment(lsn).await
    }

    /// Like [`Self::read_segment`], for a segment that starts in `range` and ends at its end.
    pub async fn read_exact_segment(&mut self, range: Range<Lsn>) -> Result<Option<Segment>> {
        self.find_segment(range, true).await
    }

    async fn find_segment(&mut self, range: Range<Lsn>, is_exact: bool) -> Result<Option<Segment>> {
        let Some(branch_start) = self.find_branch_start(range.end) else {
            return Ok(None);
        };
        let (mut floor, end_lsn) = (range.start.max(branch_start), range.end);
        self.load_keys(get_key_index(end_lsn)).await?;
        let is_later = |segment: &mut Segment| segment.header.start_lsn >= end_lsn;
        while self.segments.pop_if(is_later).is_some() {}
        if let Some(header) = self.segments.last().map(|segment| segment.header) {
            if header.get_end_lsn() < end_lsn {
                floor = floor.max(header.start_lsn);
            } else if header.start_lsn >= floor {
                if !is_exact || header.get_end_lsn() == end_lsn {
                    return Ok(self.segments.last().cloned());
                }
                floor = header.start_lsn;
            }
        }
        self.compute_segment(floor..end_lsn).await.map(Some)
    }

    async fn load_keys(&mut self, last_index: u64) -> Result<()> {
        if last_index >= self.first_key_index {
            return Ok(());
        }
        let is_sequential = self.first_key_index - last_index <= self.keys_per_read;
        let key_count = if is_sequential {
            2 * self.keys_per_read
        } else {
            0
        };
        self.keys_per_read = key_count.clamp(KEYS_PER_READ.start, KEYS_PER_READ.end);
        self.first_key_index = last_index.saturating_sub(self.keys_per_read - 1);
        let indexes = self.first_key_index..=last_index;
        let keys = Vec::from_iter(indexes.map(|index| self.part.build_key(index)));
        self.segments.clear();
        for value in self.reader.read_values(&keys, self.head_lsn).await? {
            Segment::decode_all(&value, &mut self.segments)?;
        }
        Ok(())
    }

    /// Version 1 of the key space stored no segments, and two ingests divide the log differently.
    async fn compute_segment(&mut self, range: Range<Lsn>) -> Result<Segment> {
        let lsn = Lsn(range.end.0.saturating_sub(self.computed_wal_bytes)).max(range.start);
        self.computed_wal_bytes = COMPUTED_WAL_BYTES_MAX.min(2 * self.computed_wal_bytes);
        let start = match self.reader.read_cursor(lsn).await {
            Err(Error::Layers(layers::Error::BelowHorizon { horizon, .. }))
                if horizon < range.end =>
            {
                self.reader.read_cursor(horizon).await?
            }
            result => result?,
        };
        let wal = self.log.read_log(start.point.lsn..range.end).await?;
        let (version, part) = (self.reader.template.version, self.part);
        let encode = move || {
            let mut writer = SegmentWriter::new(version, &start);
            let mut decoder = pg_wal::Decoder::new(start.point.lsn, &wal);
            while let Some(result) = decoder.visit_next(|record| writer.add_record(record))? {
                result?;
            }
            let mut value = Vec::new();
            writer.encode_part(part, &mut value);
            anyhow::Ok(Bytes::from(value))
        };
        let encoded = tokio::task::spawn_blocking(encode).await;
        let value = encoded.map_err(layers::Error::from)?;
        let value = value.map_err(|error| Error::for_value("log", error))?;
        let mut segments = Vec::new();
        Segment::decode_all(&value, &mut segments)?;
        Ok(segments.swap_remove(0))
    }
}
