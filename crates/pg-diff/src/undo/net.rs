//! The net effect of consecutive commits, as pairs of row versions.

use std::collections::{BTreeMap, HashMap};
use types::changes::{Commit, Position, RowChange};

/// `old` is visible before the first commit, and `new` after the last.
#[derive(Clone, Copy)]
pub(super) struct NetChange {
    /// Depends only on what the commits did to its partition tree. Both halves of a move to another partition have the same.
    pub id: u64,
    pub old: Option<Position>,
    pub new: Option<Position>,
    /// The other partition's file, if the row moved.
    pub other_filenode: Option<u32>,
    pub cascade: Option<Cascade>,
}

/// The net effect on a row that a commit with cascades has updated or deleted.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Cascade {
    Delete,
    Update,
    /// Another commit has written the row too.
    ConflictingUpdate,
}

/// The commits that wrote a row.
#[derive(Clone, Copy, Default)]
struct Writers {
    has_cascade: bool,
    has_other_commit: bool,
    is_last_cascade: bool,
}

impl Writers {
    fn classify_change(self, row: &RowChange) -> Option<Cascade> {
        if row.new.is_none() {
            self.is_last_cascade.then_some(Cascade::Delete)
        } else if self.has_other_commit {
            self.has_cascade.then_some(Cascade::ConflictingUpdate)
        } else {
            Some(Cascade::Update)
        }
    }
}

/// Returns the changes of each file that `find_root` knows the partition root of, in block order.
pub(super) fn list_net_changes(
    commits: Vec<Commit>,
    find_root: impl Fn(u32) -> Option<u32>,
    has_cascades: impl Fn(&Commit) -> bool,
) -> BTreeMap<u32, Vec<NetChange>> {
    let (mut rows, mut row_indexes) = (Vec::<RowChange>::new(), HashMap::new());
    let mut commits = commits.into_iter().peekable();
    let mut row_writers = Vec::<Writers>::new();
    while let Some(commit) = commits.next() {
        let has_cascades = has_cascades(&commit);
        for row in commit.list_row_changes(|file| find_root(file.file_number)) {
            let earlier_index = row.old.and_then(|old| row_indexes.remove(&old));
            let index = earlier_index.unwrap_or_else(|| {
                rows.push(row);
                row_writers.push(Writers::default());
                rows.len() - 1
            });
            rows[index].new = row.new;
            let writers = &mut row_writers[index];
            writers.is_last_cascade = has_cascades && row.old.is_some();
            writers.has_cascade |= writers.is_last_cascade;
            writers.has_other_commit |= !writers.is_last_cascade;
            if let (Some(new), Some(_)) = (row.new, commits.peek()) {
                row_indexes.insert(new, index);
            }
        }
    }
    let mut files = BTreeMap::<u32, Vec<NetChange>>::new();
    let mut row_counts = HashMap::new();
    for (row, writers) in rows.into_iter().zip(row_writers) {
        let [(old_filenode, old), (new_filenode, new)] = [row.old, row.new].map(|version| {
            version
                .map(|(file, position)| (file.file_number, position))
                .unzip()
        });
        let row_count = row_counts
            .entry(old_filenode.or(new_filenode).and_then(&find_root))
            .or_insert(0);
        let id = std::mem::replace(row_count, *row_count + 1);
        let mut add_change = |filenode, old, new, other_filenode| {
            files.entry(filenode).or_default().push(NetChange {
                id,
                old,
                new,
                other_filenode,
                cascade: writers.classify_change(&row),
            });
        };
        match (old_filenode, new_filenode) {
            (Some(source), Some(destination)) if source != destination => {
                add_change(source, old, None, new_filenode);
                add_change(destination, None, new, old_filenode);
            }
            (Some(filenode), _) | (None, Some(filenode)) => add_change(filenode, old, new, None),
            (None, None) => {}
        }
    }
    for changes in files.values_mut() {
        changes.sort_by_key(|change| (change.old, change.new));
    }
    files
}
