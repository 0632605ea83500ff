//! Prefetch by what the running plan will read.
//!
//! Nothing happens until a query waits for a page. The plan's active scans then become
//! [`lookahead::Stream`]s, which hold no pointer into PostgreSQL and advance inside the query's reads.
//!
//! **Invariant:** a hint changes only timing. No code here evaluates an expression, runs a plan node
//! ahead of its parent, or locks a tenant's relation, row or predicate.
//!
//! PostgreSQL is never called while [`State`] is borrowed, except for conditional locks of the buffer
//! table. Descriptions of a plan are built across calls that allocate or read catalogs, so a
//! cancellation in such a call leaks the unfinished description.

mod foreign_keys;
mod hooks;
mod index_scans;
mod known_keys;
mod lookups;
mod pages;
mod parameters;
mod plan;
mod random_keys;
mod relations;
mod sources;
mod state;
mod stored_rows;

pub use hooks::{get_running_query, install_hooks, track_query};
// For the self-test.
pub use {
    pages::CachedPages,
    plan::{Plan, get_row_value, run_node},
    relations::convert_tid,
    sources::{is_active, predict_reads},
    stored_rows::visit_stored_rows,
};

use crate::files::get_backend;
use block_cache::{BlockKey, FetchCause, FileHandle, FileName};
use lookahead::{File, PageId};
use state::{has_state, update_state};
use std::{
    ops::Range,
    time::{Duration, Instant},
};
use types::{FileId, Fork};

/// While a read waits, pages for later reads arrive. They are examined at this interval, which grows
/// with the length of the wait.
const REFILL_INTERVAL_MIN: Duration = Duration::from_millis(1);
const REFILL_INTERVAL_DIVISOR: u32 = 8;

/// PostgreSQL's read of one block.
pub struct Read {
    /// `None` if the read is of no use for prefetch.
    page: Option<PageId>,
    is_hinted: bool,
    /// The page was absent, and was requested before `Backend::read_block`.
    was_absent: bool,
    wait_start: Option<Instant>,
}

impl Read {
    pub fn begin(name: FileName, block: u32) -> Self {
        // SAFETY: reads a variable of this process.
        let is_critical =
            unsafe { crate::abi::CritSectionCount > crate::abi::READ_CRITICAL_SECTION_COUNT };
        let page = match name.file {
            FileId::Relation(relation, fork @ Fork::Main) if !is_critical => {
                let is_temporary = name.transient_id.is_some();
                let file = File {
                    relation,
                    fork,
                    is_temporary,
                };
                Some(file.locate_page(name.get_first_block() + block))
            }
            _ => None,
        };
        let is_requested = |page| update_state(|state| state.has_requested(page));
        Self {
            page,
            is_hinted: has_state() && page.is_some_and(is_requested),
            was_absent: false,
            wait_start: None,
        }
    }

    /// If the read's block `key` is absent, requests it together with the pages that the statement is
    /// known to read later.
    pub fn request_known_pages(&mut self, key: BlockKey) {
        // A miss on block 0 fetches the following blocks too.
        if let Some(page) = self.page
            && page.file.relation.file_number >= crate::abi::FirstNormalObjectId
            && page.block > 0
            && !self.is_hinted
            && get_backend().is_block_absent(key)
            && get_backend().cache.admit_prefetch(FetchCause::KnownKey)
        {
            self.was_absent = known_keys::request_known_pages(page, key);
        }
    }

    pub fn is_hinted(&self) -> bool {
        self.is_hinted
    }

    /// The `on_wait` argument of `Backend::read_block`.
    pub fn handle_wait(&mut self, is_absent: bool) -> Option<Duration> {
        // SAFETY: the call has no preconditions. The state is reset when a transaction ends.
        let page = self
            .page
            .filter(|_| unsafe { crate::abi::IsTransactionState() })?;
        if self.wait_start.is_some() {
            update_state(|state| state.refill_waiting_streams());
        } else {
            update_state(|state| state.flush_advice());
            if is_absent || self.was_absent {
                update_state(|state| state.record_absence(page));
            }
            if !self.is_hinted && update_state(|state| state.count_unpredicted_wait()) {
                hooks::handle_miss(page);
            }
        }
        let elapsed = self.wait_start.get_or_insert_with(Instant::now).elapsed();
        update_state(|state| state.has_waiting_stream())
            .then(|| REFILL_INTERVAL_MIN.max(elapsed / REFILL_INTERVAL_DIVISOR))
    }

    pub fn finish(self) {
        let Some(page) = self.page else { return };
        if has_state() {
            update_state(|state| state.record_read(page));
        }
        if is_forced() && !self.is_hinted {
            hooks::handle_miss(page);
        }
    }
}

/// Handles `POSIX_FADV_WILLNEED`.
pub fn add_advice(file: FileHandle, blocks: Range<u32>) {
    update_state(|state| state.add_advice(file, blocks));
}

fn is_forced() -> bool {
    get_backend().cache.is_prefetch_forced()
}
