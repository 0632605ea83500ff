//! Whether a commit that rewrote a table has also written one of its rows. No I/O.
//!
//! `ALTER TABLE` logs its copies as inserts, before any other write of the new file. If provenance shows an ordered copy,
//! the n-th of those in the order of positions is that of the n-th live row.

use std::collections::BTreeSet;
use types::RelationId;
use types::changes::{Change, Commit, Operation, Position, RowVersion};
use types::provenance::FileContents;

/// A file that a commit has given the table.
#[derive(Clone, Copy)]
pub struct NewFile {
    pub file: RelationId,
    pub contents: FileContents,
}

/// Returns the files that replaced `old_file`, of which the last is `new_file`. If provenance does not link the two,
/// each file that `commit` created and dropped may be one.
pub fn list_new_files(commit: &Commit, old_file: RelationId, new_file: RelationId) -> Vec<NewFile> {
    let (mut files, mut file) = (Vec::new(), old_file);
    for statement in commit
        .provenance
        .iter()
        .flat_map(|it| &it.effects.statements)
    {
        for replaced in &statement.replaced_files {
            if replaced.old_file_number == file.file_number {
                file.file_number = replaced.new_file_number;
                let contents = replaced.contents;
                files.push(NewFile { file, contents });
            }
        }
    }
    if file == new_file {
        return files;
    }
    let created = commit.created_relations.iter().copied();
    let transient = created.filter(|it| commit.dropped_relations.contains(it));
    let contents = FileContents::Other;
    Vec::from_iter(
        transient
            .chain([new_file])
            .map(|file| NewFile { file, contents }),
    )
}

/// What a commit did to one new file.
#[derive(Default)]
struct FileWrites {
    /// The inserts that may be copies.
    copies: BTreeSet<Position>,
    /// The other versions that it added.
    written: BTreeSet<Position>,
    /// The versions that remain.
    live: BTreeSet<Position>,
}

impl FileWrites {
    fn new(changes: &[Change], file: RelationId) -> Self {
        let (mut writes, mut removed) = (Self::default(), BTreeSet::new());
        for change in changes.iter().filter(|it| it.relation == file) {
            for row in change.iter_rows() {
                let is_copy = change.operation == Operation::Insert && removed.is_empty();
                let added = if is_copy {
                    &mut writes.copies
                } else {
                    &mut writes.written
                };
                added.extend(row.new.map(|it| it.1));
                removed.extend(row.old.map(|it| it.1));
            }
        }
        writes.live = &(&writes.copies | &writes.written) - &removed;
        writes
    }
}

/// Returns false only if `changes` show that the version at `position` in the last of `files` is a mere copy of `old`.
pub fn may_have_written(
    changes: &[Change],
    old: RowVersion,
    files: &[NewFile],
    position: Position,
) -> bool {
    if (changes.iter().flat_map(|it| it.iter_rows())).any(|row| row.old == Some(old)) {
        return true;
    }
    // The index of the row's copy among those of the following file, if that is known.
    let mut copy_index = None;
    for (file_index, NewFile { file, contents }) in files.iter().enumerate().rev() {
        let writes = FileWrites::new(changes, *file);
        let position = match copy_index {
            _ if file_index + 1 == files.len() => Some(position),
            // `CLUSTER` logs no inserts for its copies.
            Some(index) if *contents == FileContents::OrderedCopy => {
                match writes.live.iter().nth(index) {
                    Some(position) => Some(*position),
                    None => return true,
                }
            }
            _ => None,
        };
        let is_written = position.map_or(!writes.written.is_empty(), |it| {
            writes.written.contains(&it)
        });
        if is_written || *contents == FileContents::Empty {
            return true;
        }
        copy_index = position
            .filter(|_| *contents == FileContents::OrderedCopy)
            .map(|it| writes.copies.range(..it).count());
    }
    false
}
