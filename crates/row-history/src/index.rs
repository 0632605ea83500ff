//! Finds every entry that a B-tree has had for a key within a range of the log.
//!
//! A key's range only ever moves to a page's right sibling, by a split or a deletion. So the search descends
//! at the range's start, and then follows the right links that each leaf has had.

use crate::key::{SortColumn, compare_rows};
use crate::{Pages, Result, Services, report_damage};
use outcomes::{ErrorCode, OperationError};
use page_trace::btree::{IndexTuple, Link, META_BLOCK, TreePage, read_root};
use std::cmp::Ordering;
use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use types::{Lsn, RelationId, changes::Position};

/// The root of an index that was built empty.
const FIRST_BLOCK: u32 = 1;
const LEAF_COUNT_MAX: usize = 8192;

pub struct IndexSearch<'a> {
    pub file: RelationId,
    /// The first columns of the index.
    pub columns: Vec<SortColumn<'a>>,
}

#[derive(Default)]
pub struct IndexEntries {
    pub positions: BTreeSet<Position>,
    /// How often the key's range moved to another leaf.
    pub move_count: usize,
    /// How many of those moves were splits of the index's last leaf.
    pub append_count: usize,
    pub page_version_count: usize,
}

impl IndexSearch<'_> {
    fn report_damage(&self) -> OperationError {
        report_damage(format_args!("the index in file {}", self.file.file_number))
    }

    async fn compare_tuples(&self, tuples: &[IndexTuple<'_>]) -> Result<Vec<Ordering>> {
        let layouts = Vec::from_iter(self.columns.iter().map(|it| it.layout));
        let rows: Option<Vec<_>> = tuples.iter().map(|it| it.read_values(&layouts)).collect();
        compare_rows(&self.columns, &rows.ok_or_else(|| self.report_damage())?).await
    }

    /// Returns the right sibling if it can have the key, and whether the page itself can.
    async fn follow_link(&self, link: &Link) -> Result<(Option<u32>, bool)> {
        Ok(match link {
            Link::Rightmost => (None, true),
            Link::Dead { next_block } => (Some(*next_block), false),
            Link::Bounded {
                high_key,
                next_block,
            } => {
                let order = self.compare_tuples(&[IndexTuple(high_key)]).await?[0];
                (order.is_le().then_some(*next_block), order.is_ge())
            }
        })
    }

    /// Returns a leaf that is not to the right of the key's first entry, or `None` without a root.
    async fn find_leaf(&self, pages: &Pages<'_, impl Services>, lsn: Lsn) -> Result<Option<u32>> {
        let meta_page = pages.read_page(self.file, META_BLOCK, lsn).await?;
        let (mut block, mut level) = read_root(&meta_page).ok_or_else(|| self.report_damage())?;
        for _ in 0..LEAF_COUNT_MAX {
            if level == 0 {
                return Ok((block != META_BLOCK).then_some(block));
            }
            let page = pages.read_page(self.file, block, lsn).await?;
            let page = TreePage::parse(&page).ok_or_else(|| self.report_damage())?;
            if let (Some(next_block), false) = self.follow_link(&page.link).await? {
                block = next_block;
                continue;
            }
            // The first pivot has no key.
            let pivots = Vec::from_iter(page.iter_tuples());
            let orders = self
                .compare_tuples(pivots.get(1..).unwrap_or_default())
                .await?;
            let pivot = pivots.get(orders.partition_point(|order| order.is_lt()));
            block =
                (pivot.and_then(|it| it.get_child_block())).ok_or_else(|| self.report_damage())?;
            level -= 1;
        }
        Err(self.report_damage())
    }

    /// Returns `None` once the key's range has moved more than `move_count_max` times.
    pub async fn find_entries(
        &self,
        pages: &Pages<'_, impl Services>,
        lsns: Range<Lsn>,
        move_count_max: usize,
    ) -> Result<Option<IndexEntries>> {
        let mut found = IndexEntries::default();
        let first_block = match self.find_leaf(pages, lsns.start).await? {
            Some(block) => block,
            None if self.find_leaf(pages, lsns.end).await?.is_none() => return Ok(Some(found)),
            None => FIRST_BLOCK,
        };
        // A block can be deleted and reused, so a trace covers it only until its deletion.
        let mut traced = HashMap::<u32, Vec<Range<Lsn>>>::new();
        let (mut queue, mut entries) = (vec![(first_block, lsns.start)], Vec::new());
        while let Some((block, start_lsn)) = queue.pop() {
            let ranges = traced.entry(block).or_default();
            if ranges.iter().any(|range| range.contains(&start_lsn)) {
                continue;
            }
            found.move_count += usize::from(start_lsn > lsns.start);
            if found.move_count > move_count_max {
                return Ok(None);
            }
            let trace = pages
                .trace_leaf(self.file, block, start_lsn..lsns.end)
                .await?;
            ranges.push(
                match trace.links.last().ok_or_else(|| self.report_damage())? {
                    (lsn, Link::Dead { .. }) => start_lsn..*lsn + 1,
                    _ => start_lsn..Lsn::MAX,
                },
            );
            if traced.len() > LEAF_COUNT_MAX {
                return Err(ErrorCode::LimitExceeded.with_message(format!(
                    "the key has entries in more than {LEAF_COUNT_MAX} index pages; add the other columns of a unique index"
                )));
            }
            let is_last_leaf_split = matches!(trace.links[..], [(_, Link::Rightmost), _, ..]);
            let mut has_had_key = false;
            for (lsn, link) in &trace.links {
                let (next_block, may_have_key) = self.follow_link(link).await?;
                queue.extend(next_block.map(|block| (block, *lsn)));
                if !may_have_key {
                    found.append_count += usize::from(is_last_leaf_split);
                    break;
                }
                has_had_key = true;
            }
            found.page_version_count += trace.page_version_count;
            entries.extend(trace.entries.into_iter().filter(|_| has_had_key));
        }
        let tuples = Vec::from_iter(entries.iter().map(|it| IndexTuple(it)));
        for (tuple, order) in tuples.iter().zip(self.compare_tuples(&tuples).await?) {
            if order.is_eq() {
                let positions = tuple.list_heap_positions();
                found
                    .positions
                    .extend(positions.ok_or_else(|| self.report_damage())?);
            }
        }
        Ok(Some(found))
    }
}
