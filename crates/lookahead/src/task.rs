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
    /// The same, for a leaf of a conditional scan.
    ConditionalRead,
    /// The page was requested, and the query has not read it yet.
    AwaitUse {
        is_conditional: bool,
    },
    Row {
        table: Rc<Table>,
        item: u16,
    },
    /// The page's rows from `first_item` on, and then the following pages below `end_block`.
    Scan {
        table: Rc<Table>,
        first_item: u16,
        end_block: u32,
    },
    Insertions {
        table: Rc<Table>,
        first_item: u16,
        creator: u32,
        end_block: u32,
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

    /// Reads the rows from `start` to `end_block`.
    pub fn scan_table(table: Rc<Table>, start: Tid, end_block: u32) -> Self {
        Self {
            page: table.file.locate_page(start.block),
            action: Action::Scan {
                table,
                first_item: start.item,
                end_block,
            },
        }
    }

    /// Reads the rows that the transaction `creator` inserted from `start` to `end_block`, until a page
    /// has none.
    pub fn scan_insertions(table: Rc<Table>, start: Tid, end_block: u32, creator: u32) -> Self {
        Self {
            page: table.file.locate_page(start.block),
            action: Action::Insertions {
                table,
                first_item: start.item,
                creator,
                end_block,
            },
        }
    }

    /// Limits a scan to its first page, and returns the task for the other pages.
    pub(crate) fn split_off_remainder(&mut self) -> Option<Self> {
        let start = self.locate_next_page()?;
        let Action::Scan {
            table, end_block, ..
        } = &mut self.action
        else {
            return None;
        };
        let end_block = std::mem::take(end_block);
        (start.block < end_block).then(|| Self::scan_table(table.clone(), start, end_block))
    }

    fn locate_next_page(&self) -> Option<Tid> {
        let block = self.page.block.checked_add(1)?;
        Some(Tid { block, item: 1 })
    }

    pub(crate) fn is_conditional(&self) -> bool {
        match self.action {
            Action::ConditionalRead => true,
            Action::AwaitUse { is_conditional } => is_conditional,
            _ => false,
        }
    }

    pub(crate) fn needs_content(&self, follows_rows: bool) -> bool {
        match &self.action {
            Action::Read | Action::ConditionalRead | Action::AwaitUse { .. } => false,
            Action::Row { table, .. } | Action::Scan { table, .. } => {
                follows_rows && !table.lookups.is_empty()
            }
            Action::Insertions { .. } | Action::Search { .. } => true,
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
            Action::Read | Action::ConditionalRead | Action::AwaitUse { .. } => None,
            Action::Row { table, item } => table.expand_row(content, *item, tasks),
            Action::Scan {
                table, first_item, ..
            } => table
                .expand_page(content, *first_item, None, tasks)
                .map(drop),
            Action::Insertions {
                table,
                first_item,
                creator,
                end_block,
            } => {
                let has_rows =
                    table.expand_page(content, *first_item, Some(*creator), tasks) == Some(true);
                let start = self
                    .locate_next_page()
                    .filter(|start| has_rows && start.block < *end_block);
                start.map(|start| {
                    tasks.push(Self::scan_insertions(
                        table.clone(),
                        start,
                        *end_block,
                        *creator,
                    ))
                })
            }
            Action::Search {
                search,
                parent_level,
            } => search.expand_page((self.page.block, content), *parent_level, pages, tasks),
        };
    }
}
