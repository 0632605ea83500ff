//! Tells the rows that `ALTER TABLE` copied into a new file from those inserted after a `TRUNCATE`.
//!
//! The log has inserts for both. But a rewrite first inserts the `pg_class` row of a transient relation. Directly
//! after the copies, two updates exchange the files of the table and of that relation, whose row is then deleted.

use std::collections::{HashMap, HashSet};
use types::RelationId;
use types::changes::{Change, Operation, RowChange, RowVersion};

/// The inserts of one commit.
pub(super) struct Inserts {
    /// The copies of each rewrite of one table, oldest first. `VACUUM FULL`, `CLUSTER` and `SET UNLOGGED` log none.
    pub rewrites: Vec<Vec<Change>>,
    /// For each of `rewrites`, the version of the table's `pg_class` row that its exchange of files removed.
    pub class_versions: Vec<RowVersion>,
    /// The files, of any table, with an insert that is no copy.
    pub loaded_files: HashSet<RelationId>,
}

/// `class_version` is the table's row of `pg_class` before `changes`.
pub(super) fn classify_inserts(changes: &[Change], class_version: RowVersion) -> Inserts {
    // `inserts` are grouped by the index of the change of `pg_class` that follows them.
    let (mut class_rows, mut inserts) = (Vec::<RowChange>::new(), HashMap::<_, Vec<_>>::new());
    for change in changes {
        if change.relation == class_version.0 {
            class_rows.extend(change.iter_rows());
        } else if change.operation == Operation::Insert {
            inserts.entry(class_rows.len()).or_default().push(*change);
        }
    }
    let successors: HashMap<_, _> = class_rows
        .iter()
        .filter_map(|row| Some((row.old?, row.new)))
        .collect();
    // By version: the index of the change that wrote it, and of the one that inserted its row.
    let (mut write_indexes, mut insert_indexes) = (HashMap::new(), HashMap::new());
    let mut copies = HashMap::new();
    for (index, row) in class_rows.iter().enumerate() {
        let Some(new) = row.new else { continue };
        write_indexes.insert(new, index);
        let insert_index = row
            .old
            .map_or(Some(index), |old| insert_indexes.get(&old).copied());
        insert_indexes.extend(insert_index.map(|it| (new, it)));
        if row.old.is_some()
            && successors.get(&new) == Some(&None)
            && let [.., table] = class_rows[..index]
            && let Some(version) = table.new.and(table.old)
            && write_indexes.get(&version).copied() < insert_index
        {
            copies.insert(version, inserts.remove(&(index - 1)).unwrap_or_default());
        }
    }
    let versions = std::iter::successors(Some(class_version), |it| *successors.get(it)?);
    let versions = versions.take(class_rows.len());
    let (class_versions, rewrites) = versions.filter_map(|it| copies.remove_entry(&it)).unzip();
    Inserts {
        rewrites,
        class_versions,
        loaded_files: inserts.values().flatten().map(|it| it.relation).collect(),
    }
}

/// Whether `changes` delete a version of a `pg_class` row that they wrote. A rewrite does, and `TRUNCATE` does not.
pub(super) fn has_transient_relation(changes: &[Change], class_file: RelationId) -> bool {
    let class_changes = changes.iter().filter(|it| it.relation == class_file);
    let mut rows = class_changes.flat_map(|it| Vec::from_iter(it.iter_rows()));
    let written: HashSet<_> = rows.clone().filter_map(|row| row.new).collect();
    rows.any(|row| row.new.is_none() && row.old.is_some_and(|it| written.contains(&it)))
}
