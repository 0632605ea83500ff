//! The window of requested pages, which follows the query's reads.

use crate::{PageId, Pages, Presence, Task, task::Action};
use std::collections::{HashSet, VecDeque};
use types::PAGE_BYTES;

const WINDOW_MIN: usize = 16;
/// A used page adds this to the window, and an unused one subtracts one.
const WINDOW_INCREMENT: usize = 2;
/// Both apply to a query that is expected to read all of the stream, until it skips a page or finds
/// one evicted. Each growth takes a chain of dependent round trips, of up to 100 ms each.
const FAST_START_WINDOW: usize = 256;
const FAST_START_INCREMENT: usize = 8;
/// The window is refilled once this share of it is used, so that requests travel in batches.
const REFILL_DIVISOR: usize = 8;
/// The query may reorder its reads within this share of the window.
const REORDER_DIVISOR: usize = 4;
/// Limits the effect of one read that is far out of order.
const SKIPPED_TASKS_PER_READ_MAX: usize = 8;
/// Each call examines at most this many tasks for each page of the window.
const STEPS_PER_WINDOW_PAGE: usize = 32;
/// Bounds the memory of a stream.
const TASK_COUNT_MAX: usize = 1 << 18;
/// A scan's filter is not evaluated. Once the unused pages exceed the used ones by this number, it
/// rejects most rows, and their lookups are no longer predicted.
const EXCESS_UNUSED_COUNT_MAX: usize = 32;
/// This many unused pages of conditional scans count as one. They are no evidence of a filter, and a
/// wait for one page takes longer than the prefetch of this many.
const CONDITIONAL_UNUSED_DIVISOR: usize = 8;

pub struct Stream {
    /// In the order of the expected reads. The first `window` tasks have requested their pages.
    tasks: VecDeque<Task>,
    /// The pages that were not cached when a task needed them, and that the query has not read yet.
    requested: HashSet<PageId>,
    window: usize,
    window_increment: usize,
    used_count: usize,
    unused_count: usize,
    conditional_unused_count: usize,
    used_count_at_refill: usize,
    is_waiting: bool,
    has_reported_success: bool,
}

impl Default for Stream {
    fn default() -> Self {
        Self {
            tasks: VecDeque::new(),
            requested: HashSet::new(),
            window: WINDOW_MIN,
            window_increment: WINDOW_INCREMENT,
            used_count: 0,
            unused_count: 0,
            conditional_unused_count: 0,
            used_count_at_refill: 0,
            is_waiting: false,
            has_reported_success: false,
        }
    }
}

impl Stream {
    /// Returns a stream for a query that has no reason to stop before its end.
    pub fn with_fast_start() -> Self {
        Self {
            window: FAST_START_WINDOW,
            window_increment: FAST_START_INCREMENT,
            ..Self::default()
        }
    }

    /// Replaces the expected reads, and keeps the window.
    pub fn restart(&mut self, tasks: Vec<Task>, pages: &mut impl Pages) {
        self.tasks = tasks.into();
        (
            self.used_count,
            self.unused_count,
            self.has_reported_success,
        ) = (0, 0, false);
        self.refill_window(pages);
        let expected = self
            .tasks
            .iter()
            .take(self.window * STEPS_PER_WINDOW_PAGE)
            .map(|task| task.page);
        let retained: HashSet<_> = expected
            .filter(|page| self.requested.contains(page))
            .collect();
        self.shrink_window(self.requested.len() - retained.len());
        self.requested = retained;
    }

    pub fn has_requested(&self, page: PageId) -> bool {
        self.requested.contains(&page)
    }

    /// Whether the arrival of a page would let [`Self::refill_window`] request more.
    pub fn is_waiting(&self) -> bool {
        self.is_waiting
    }

    /// Whether the query has read most of the pages requested since the last restart. Returns true at
    /// most once for each restart.
    pub fn take_success(&mut self) -> bool {
        self.used_count > self.requested.len() + self.unused_count
            && !std::mem::replace(&mut self.has_reported_success, true)
    }

    pub fn count_requests(&self) -> usize {
        self.requested.len()
    }

    /// Records that a requested page was not in the cache when the query read it.
    pub fn record_eviction(&mut self) {
        self.window_increment = WINDOW_INCREMENT;
        self.shrink_window(WINDOW_INCREMENT + self.window / 64);
    }

    fn shrink_window(&mut self, page_count: usize) {
        self.window = self.window.saturating_sub(page_count).max(WINDOW_MIN);
    }

    fn record_unused_page(&mut self, task: &Task) {
        if task.is_conditional() {
            self.conditional_unused_count += 1;
            if !self
                .conditional_unused_count
                .is_multiple_of(CONDITIONAL_UNUSED_DIVISOR)
            {
                return;
            }
        }
        self.unused_count += 1;
        self.window_increment = WINDOW_INCREMENT;
        self.shrink_window(1);
    }

    /// Records that the query has read `page`, and moves the window.
    pub fn record_read(&mut self, page: PageId, pages: &mut impl Pages) {
        if !self.requested.remove(&page) {
            return;
        }
        self.used_count += 1;
        let index = self
            .tasks
            .iter()
            .position(|task| task.page == page)
            .unwrap_or(0);
        let needs_expansion = self
            .tasks
            .get(index)
            .is_some_and(|task| task.needs_content(true));
        let mut remaining_count = index + 1;
        if !needs_expansion {
            self.tasks.remove(index);
        }
        for _ in (self.window / REORDER_DIVISOR..index).take(SKIPPED_TASKS_PER_READ_MAX) {
            remaining_count -= 1;
            if let Some(task) = self.tasks.pop_front()
                && self.requested.remove(&task.page)
            {
                self.record_unused_page(&task);
            }
        }
        self.window = (self.window + self.window_increment).min(*pages.get_window_limits().end());
        if (self.used_count - self.used_count_at_refill) * REFILL_DIVISOR
            >= self.window.min(self.requested.len())
        {
            self.refill_window(pages);
        } else if needs_expansion {
            // The query is about to read what this page refers to.
            self.is_waiting |= self.advance_tasks(remaining_count + WINDOW_MIN, pages);
        }
    }

    /// Expands the tasks whose pages have arrived, and requests pages until the window is full.
    pub fn refill_window(&mut self, pages: &mut impl Pages) {
        let limits = pages.get_window_limits();
        self.window = self.window.clamp(*limits.start(), *limits.end());
        self.used_count_at_refill = self.used_count;
        self.is_waiting = self.advance_tasks(self.window, pages);
    }

    /// Continues until the first `task_count` tasks have requested pages. Returns whether one of them
    /// waits for its page's content.
    fn advance_tasks(&mut self, task_count: usize, pages: &mut impl Pages) -> bool {
        let follows_rows = self.unused_count <= self.used_count + EXCESS_UNUSED_COUNT_MAX;
        let (mut retained, mut successors) = (Vec::<Task>::new(), Vec::new());
        let (mut content, mut copied_page) = ([0; PAGE_BYTES], None);
        let (mut is_waiting, mut duplicate_count) = (false, 0);
        for _ in 0..task_count * STEPS_PER_WINDOW_PAGE {
            let Some(mut task) = self
                .tasks
                .pop_front_if(|_| retained.len() - duplicate_count < task_count)
            else {
                break;
            };
            let page = task.page;
            let needs_content =
                task.needs_content(follows_rows) && self.tasks.len() < TASK_COUNT_MAX;
            // Rows that wait for one page count once, so a join's outer pages are requested far ahead.
            if needs_content
                && retained
                    .last()
                    .is_some_and(|last| last.page == page && last.needs_content(true))
            {
                retained.push(task);
                duplicate_count += 1;
                continue;
            }
            let presence =
                if matches!(task.action, Action::AwaitUse { .. }) || copied_page == Some(page) {
                    Presence::Cached
                } else if needs_content {
                    let presence = pages.copy_page(page, &mut content);
                    copied_page = (presence == Presence::Cached).then_some(page);
                    presence
                } else {
                    pages.request_page(page)
                };
            if presence == Presence::Deferred {
                is_waiting = true;
                retained.push(task);
                break;
            }
            if presence == Presence::Unavailable {
                self.requested.remove(&page);
                continue;
            }
            if let Some(remainder) = task.split_off_remainder() {
                self.tasks.push_front(remainder);
            }
            if presence == Presence::Pending {
                self.requested.insert(page);
            }
            if needs_content && presence == Presence::Pending {
                is_waiting = true;
                retained.push(task);
                continue;
            }
            if needs_content {
                task.expand_page(&content, pages, &mut successors);
                successors
                    .drain(..)
                    .rev()
                    .for_each(|task| self.tasks.push_front(task));
            }
            if retained.last().is_none_or(|last| last.page != page) && self.has_requested(page) {
                let is_conditional = task.is_conditional();
                let action = Action::AwaitUse { is_conditional };
                retained.push(Task { page, action });
            }
        }
        retained
            .into_iter()
            .rev()
            .for_each(|task| self.tasks.push_front(task));
        is_waiting
    }
}
