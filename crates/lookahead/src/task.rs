//! One expected read, and the reads that follow from it.

use crate::{Page, PageId, Pages, Table, Tid, btree::Search};
use std::rc::Rc;

pub struct Task {
    pub(crate) page: PageId,
    pub(crate) action: Action,
}

pub(crate) enum Action {
    /// Nothing follows from the page's content.
    Read,
    /// The page was requested, and the query has not read it yet.
    AwaitUse,
    Row {
        table: Rc<Table>,
        item: u16,
    },
    /// The page's rows from `first_item` on, and then the following pages below `end_block`.
    Scan {
        table: Rc<Table>,
        first_item: u16,
        end_block: u32,
        creator: Option<u32>,
    },
    Search {
        search: Rc<Search>,
        parent_level: u32,
    },
}

pub(crate) fn push_row(tasks: &mut Vec<Task>, table: &Rc<Table>, Tid { block, item }: Tid) {
    let page = table.file.locate_page(block);
    if !table.lookups.is_empty() {
        let table = table.clone();
        let action = Action::Row { table, item };
        tasks.push(Task { page, action });
    } else if tasks.last().is_none_or(|last| last.page != page) {
        tasks.push(Task::read_page(page));
    }
}

impl Task {
    pub fn read_page(page: PageId) -> Self {
        let action = Action::Read;
        Self { page, action }
    }

    pub fn read_rows(table: &Rc<Table>, tids: impl Iterator<Item = Tid>) -> Vec<Self> {
        let mut tasks = Vec::new();
        tids.for_each(|tid| push_row(&mut tasks, table, tid));
        tasks
    }

    /// Reads the rows from `start` to `end_block`, or those that the transaction `creator` inserted.
    pub fn scan_table(table: Rc<Table>, start: Tid, end_block: u32, creator: Option<u32>) -> Self {
        Self {
            page: table.file.locate_page(start.block),
            action: Action::Scan {
                table,
                first_item: start.item,
                end_block,
                creator,
            },
        }
    }

    /// Limits a scan to its first page, and returns the task for the other pages.
    pub(crate) fn split_off_remainder(&mut self) -> Option<Self> {
        let Action::Scan {
            table,
            end_block,
            creator,
            ..
        } = &mut self.action
        else {
            return None;
        };
        let (block, end_block) = (self.page.block.checked_add(1)?, std::mem::take(end_block));
        let start = Tid { block, item: 1 };
        (block < end_block).then(|| Self::scan_table(table.clone(), start, end_block, *creator))
    }

    pub(crate) fn needs_content(&self, follows_rows: bool) -> bool {
        match &self.action {
            Action::Read | Action::AwaitUse => false,
            Action::Row { table, .. } | Action::Scan { table, .. } => {
                follows_rows && !table.lookups.is_empty()
            }
            Action::Search { .. } => true,
        }
    }

    /// Adds the tasks that follow from the `content` of the task's page.
    pub(crate) fn expand_page(
        &self,
        content: &Page,
        pages: &mut impl Pages,
        tasks: &mut Vec<Self>,
    ) {
        match &self.action {
            Action::Read | Action::AwaitUse => None,
            Action::Row { table, item } => table.expand_row(content, *item, tasks),
            Action::Scan {
                table,
                first_item,
                creator,
                ..
            } => table.expand_page(content, *first_item, *creator, tasks),
            Action::Search {
                search,
                parent_level,
            } => search.expand_page((self.page.block, content), *parent_level, pages, tasks),
        };
    }
}
