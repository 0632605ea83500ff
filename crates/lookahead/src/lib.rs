//! Predicts the pages that a running query will read, from the pages that have already arrived.
//!
//! A [`Stream`] holds [`Task`]s in the order of the query's reads. Each task names a page, and is
//! replaced by the tasks that follow from that page's content: a B-tree page by its children or rows,
//! and a row by the [`Lookup`]s of its TOAST values, join partners or foreign keys.
//!
//! **Invariant:** a prediction changes only timing. This crate reads copies of pages, calls nothing
//! in PostgreSQL and never waits. A copy may be stale or torn, so no content may cause a panic or
//! an unbounded loop.

mod btree;
pub mod compare;
mod free_space;
mod heap;
mod stream;
mod task;
mod tuple;
mod visibility;

pub use btree::{Condition, IndexScan, KeyColumn, Lookup, Operand, Output, read_root_block};
pub use free_space::list_following_free_blocks;
pub use heap::Table;
pub use stream::Stream;
pub use task::Task;
pub use tuple::{Column, Field, Tid, read_variable_field};
pub use visibility::VisibilityMap;

use std::ops::RangeInclusive;
use types::{Fork, PAGE_BYTES, RelationId};

pub type Page = [u8; PAGE_BYTES];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct File {
    pub relation: RelationId,
    pub fork: Fork,
    pub is_temporary: bool,
}

impl File {
    pub fn locate_page(self, block: u32) -> PageId {
        PageId { file: self, block }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PageId {
    pub block: u32,
    pub file: File,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Cached,
    /// Requested.
    Pending,
    /// Not requested, because the cache has no free slot.
    Deferred,
    /// Past the end of its file, or its fetch has failed.
    Unavailable,
}

/// A compute's caches. No method waits for a fetch.
pub trait Pages {
    /// The smallest and the largest number of pages in a stream's window.
    fn get_window_limits(&self) -> RangeInclusive<usize>;

    /// Starts to fetch `page` unless it is cached or requested.
    fn request_page(&mut self, page: PageId) -> Presence;

    /// Like [`Self::request_page`], and copies a cached page to `content`.
    fn copy_page(&mut self, page: PageId, content: &mut Page) -> Presence;
}

#[cfg(test)]
mod tests;
