//! Tells the rows that `ALTER TABLE` copied into a new file from those inserted after a `TRUNCATE`.
//!
//! The log has inserts for both. But the next two changes of `pg_class` after a copy exchange the files of the
//! table and of a transient relation, whose row the same commit inserts and deletes.

use std::collections::HashSet;
use types::RelationId;
use types::changes::{Change, Operation, RowChange};

/// Returns the files that `changes` insert into, but never as a copy. `class_file` is that of `pg_class`.
pub(super) fn list_loaded_files(changes: &[Change], class_file: RelationId) -> HashSet<RelationId> {
    let (mut class_rows, mut inserts) = (Vec::<RowChange>::new(), HashSet::new());
    for change in changes {
        if change.relation == class_file {
            class_rows.extend(change.iter_rows());
        } else if change.operation == Operation::Insert {
            inserts.insert((change.relation, class_rows.len()));
        }
    }
    let deletes = class_rows.iter().filter(|row| row.new.is_none());
    let deleted_versions: HashSet<_> = deletes.filter_map(|row| row.old).collect();
    let mut files: HashSet<_> = inserts.iter().map(|(file, _)| *file).collect();
    for (file, index) in inserts {
        if let [table, transient, ..] = class_rows[index..]
            && table.old.and(table.new).and(transient.old).is_some()
            && transient
                .new
                .is_some_and(|it| deleted_versions.contains(&it))
        {
            files.remove(&file);
        }
    }
    files
}

/// Whether `changes` delete a version of a `pg_class` row that they wrote. A rewrite does, and `TRUNCATE` does not.
pub(super) fn has_transient_relation(changes: &[Change], class_file: RelationId) -> bool {
    let class_changes = changes.iter().filter(|it| it.relation == class_file);
    let mut rows = class_changes.flat_map(|it| Vec::from_iter(it.iter_rows()));
    let written: HashSet<_> = rows.clone().filter_map(|row| row.new).collect();
    rows.any(|row| row.new.is_none() && row.old.is_some_and(|it| written.contains(&it)))
}
