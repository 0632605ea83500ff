//! The search for the end of a contiguous sequence of objects.
//!
//! It must see every key, and a busy week has 1,500 pages of them. A listing can start at any LSN,
//! so the search lists adjacent LSN ranges concurrently, and splits each by the density of its keys.

use crate::{Archive, Result, listing::KEYS_PER_PAGE};
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use std::{ops::Range, pin::pin};
use types::Lsn;

/// Limits the parts of one range, and the factor by which the searched distance grows in one round.
const FAN_OUT: u64 = 24;

impl Archive {
    /// Returns the end of the contiguous range that starts at `lsn`, or `lsn` if there is none.
    pub async fn find_contiguous_end(&self, lsn: Lsn) -> Result<Lsn> {
        self.find_contiguous_end_with_progress(lsn, |_| {}).await
    }

    /// Like [`Self::find_contiguous_end`], and reports each LSN that the range is known to reach.
    pub async fn find_contiguous_end_with_progress(
        &self,
        start_lsn: Lsn,
        report_progress: impl Fn(Lsn) + Sync,
    ) -> Result<Lsn> {
        let (mut lsn, mut may_continue) = self.follow_page(start_lsn..Lsn::MAX).await?;
        report_progress(lsn);
        let page_span = lsn.bytes_since(start_lsn);
        while may_continue {
            let length = lsn.bytes_since(start_lsn).saturating_mul(FAN_OUT);
            let limit = Lsn(lsn.0.saturating_add(length));
            lsn = self
                .follow_parts(lsn..limit, page_span, &report_progress)
                .await?;
            may_continue = limit <= lsn && lsn < Lsn::MAX;
        }
        Ok(lsn)
    }

    /// Follows one page of objects from `range.start`. Returns their end, and whether that is only
    /// the end of the page, and neither a gap nor `range.end`.
    async fn follow_page(&self, range: Range<Lsn>) -> Result<(Lsn, bool)> {
        let (mut objects, mut lsn) = (pin!(self.list_contiguous(range.start)), range.start);
        for _ in 0..KEYS_PER_PAGE {
            match objects.try_next().await? {
                Some(object) if object.end_lsn < range.end => lsn = object.end_lsn,
                object => return Ok((object.map_or(lsn, |object| object.end_lsn), false)),
            }
        }
        Ok((lsn, true))
    }

    /// Returns the first gap in `range`, or else an archived LSN at or above `range.end`.
    /// `page_span` estimates the bytes of log that one page of keys covers.
    fn follow_parts<'a>(
        &'a self,
        range: Range<Lsn>,
        page_span: u64,
        report_progress: &'a (dyn Fn(Lsn) + Sync),
    ) -> BoxFuture<'a, Result<Lsn>> {
        let part_length = page_span.max(range.end.bytes_since(range.start).div_ceil(FAN_OUT));
        let follow_part = move |start: u64| async move {
            let limit = Lsn(start.saturating_add(part_length)).min(range.end);
            let (mut lsn, may_continue) = self.follow_page(Lsn(start)..limit).await?;
            if may_continue {
                lsn = self
                    .follow_parts(lsn..limit, lsn.0 - start, &|_| {})
                    .await?;
            }
            Result::Ok((lsn, limit))
        };
        async move {
            let starts = (range.start.0..range.end.0).step_by(part_length as usize);
            let mut parts = stream::iter(starts)
                .map(follow_part)
                .buffered(FAN_OUT as usize);
            let mut end_lsn = range.start;
            while let Some((lsn, limit)) = parts.try_next().await? {
                end_lsn = end_lsn.max(lsn);
                report_progress(end_lsn);
                if lsn < limit {
                    break;
                }
            }
            Ok(end_lsn)
        }
        .boxed()
    }
}
