//! Tells the timestamps of segments that TCP accepted from those that it may have rejected.
//!
//! A socket filter sees a segment before TCP validates it. But TCP delivers only bytes that the filter
//! has counted, so if the two counts grow equally, TCP has accepted every segment in between.

/// The peer's clock, as of some input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TcpTimestamp {
    /// At least the timestamp of every segment that carried the input.
    pub ticks: u32,
    /// Whether `ticks` comes from a segment that TCP accepted, so that the peer's clock has reached it.
    pub is_accepted: bool,
}

/// What the socket filter has seen of the segments with a payload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct FilterState {
    /// The highest timestamp. It is `None` for good once one was missing, or lower than an earlier one.
    pub ticks: Option<u32>,
    /// Includes the segment of `ticks`.
    pub byte_count: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct SegmentAccount {
    /// The filter's count before the last read that emptied the socket, plus all bytes read since.
    expected_byte_count: u64,
}

impl SegmentAccount {
    /// Must follow every read of the socket, also one that would have blocked. `before` and `after`
    /// enclose the read, and `is_drained` says that it did not fill its buffer.
    pub fn record_read(
        &mut self,
        before: FilterState,
        byte_count: usize,
        is_drained: bool,
        after: FilterState,
    ) -> Option<TcpTimestamp> {
        self.expected_byte_count += byte_count as u64;
        let is_accepted = byte_count > 0 && after.byte_count == self.expected_byte_count;
        if is_drained {
            self.expected_byte_count = before.byte_count;
        }
        let ticks = after.ticks?;
        Some(TcpTimestamp { ticks, is_accepted })
    }
}
