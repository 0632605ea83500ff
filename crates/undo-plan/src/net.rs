//! The net effect of consecutive commits, as pairs of row versions.

use std::collections::{BTreeMap, HashMap, HashSet};
use types::Lsn;
use types::changes::{Commit, Position, RowChange, RowVersion};

/// The inserts of `Replacements` have IDs from here, so every other change has the same ID as without them.
const FIRST_SUCCESSOR_ID: u64 = 1 << 31;

/// The `before` of an earlier undo's commit, and a version that it updated to another row.
pub type Replacements = HashSet<(Lsn, RowVersion)>;

/// `old` is visible before the first commit, and `new` after the last.
#[derive(Clone, Copy)]
pub struct NetChange {
    /// Depends only on what the commits did to its partition tree. Both halves of a move to another partition have the same.
    pub id: u64,
    pub old: Option<Position>,
    pub new: Option<Position>,
    /// The other partition's file, if the row moved.
    pub other_filenode: Option<u32>,
    pub cascade: Option<Cascade>,
}

/// The net effect on a row that a commit with cascades has written.
#[derive(Clone, Copy, PartialEq)]
pub enum Cascade {
    Delete,
    /// Or the insert of a trigger.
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
/// An insert is a cascade only in `trigger_files`. The updates `replacements` count as a delete and an insert.
pub fn list_net_changes(
    commits: Vec<Commit>,
    find_root: impl Fn(u32) -> Option<u32>,
    has_cascades: impl Fn(&Commit) -> bool,
    trigger_files: &HashSet<u32>,
    replacements: &Replacements,
) -> BTreeMap<u32, Vec<NetChange>> {
    let (mut rows, mut row_indexes) = (Vec::<RowChange>::new(), HashMap::new());
    let mut commits = commits.into_iter().peekable();
    let mut successor_indexes = HashSet::new();
    let mut row_writers = Vec::<Writers>::new();
    while let Some(commit) = commits.next() {
        let has_cascades = has_cascades(&commit);
        for row in commit.list_row_changes(|file| find_root(file.file_number)) {
            let earlier_index = row.old.and_then(|old| row_indexes.remove(&old));
            let mut index = earlier_index.unwrap_or_else(|| {
                rows.push(row);
                row_writers.push(Writers::default());
                rows.len() - 1
            });
            if rows[index].old.is_some()
                && row
                    .old
                    .is_some_and(|old| replacements.contains(&(commit.before, old)))
            {
                rows[index].new = None;
                index = rows.len();
                rows.push(RowChange { old: None, ..row });
                row_writers.push(Writers::default());
                successor_indexes.insert(index);
            }
            rows[index].new = row.new;
            let writers = &mut row_writers[index];
            let is_trigger_write = row
                .new
                .is_some_and(|(file, _)| trigger_files.contains(&file.file_number));
            writers.is_last_cascade = has_cascades && (row.old.is_some() || is_trigger_write);
            writers.has_cascade |= writers.is_last_cascade;
            writers.has_other_commit |= !writers.is_last_cascade;
            if let (Some(new), Some(_)) = (row.new, commits.peek()) {
                row_indexes.insert(new, index);
            }
        }
    }
    let mut files = BTreeMap::<u32, Vec<NetChange>>::new();
    let mut row_counts = HashMap::new();
    for (index, (row, writers)) in rows.into_iter().zip(row_writers).enumerate() {
        let [(old_filenode, old), (new_filenode, new)] = [row.old, row.new].map(|version| {
            version
                .map(|(file, position)| (file.file_number, position))
                .unzip()
        });
        let first_id = if successor_indexes.contains(&index) {
            FIRST_SUCCESSOR_ID
        } else {
            0
        };
        let root = old_filenode.or(new_filenode).and_then(&find_root);
        let row_count = row_counts.entry((root, first_id)).or_insert(first_id);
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
