//! Decides whether a dump's snapshot sees the rows of every table, and what the next attempt must save.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;

use super::archive::Archive;
use super::saved_tables::SavedTables;
use super::source::ObjectVersions;

const ATTEMPT_COUNT_MAX: u32 = 20;

/// Fails if a table differs between `initial`, from before the snapshot, and `current`, from after the
/// dump's locks. The dump reads by name, and its snapshot sees no row in a newer file.
/// A restart gives a sequence a new file, whose value the dump reads regardless of its snapshot.
pub fn check_table_versions(
    archive: &Archive,
    [initial, current]: [&ObjectVersions; 2],
    saved_tables: &SavedTables,
) -> anyhow::Result<()> {
    for entry in archive.entries.iter().filter(|entry| entry.is_table_data()) {
        let id = &entry.object_id;
        let has_same_file = initial.file_numbers.get(id) == current.file_numbers.get(id);
        ensure!(
            initial.definition_hashes.contains_key(id)
                && initial.definition_hashes.get(id) == current.definition_hashes.get(id)
                && (has_same_file || saved_tables.contains_table(*id)),
            "{} was created, altered or rewritten in the source",
            entry.format_name()
        );
    }
    for entry in archive.entries.iter().filter(|entry| entry.is_sequence()) {
        let id = &entry.object_id;
        let file_numbers = initial
            .file_numbers
            .get(id)
            .zip(current.file_numbers.get(id));
        ensure!(
            file_numbers.is_none_or(|(old, new)| old == new) || saved_tables.contains_sequence(*id),
            "{} was restarted or altered in the source",
            entry.format_name()
        );
    }
    check_unlocked_objects([initial, current], None)
}

/// Fails if a definition has changed that the dump has from its snapshot, but by whose current version it reads values.
/// `locked` is from between `initial` and `current`, when the dump had its locks.
pub fn check_unlocked_objects(
    [initial, current]: [&ObjectVersions; 2],
    locked: Option<&ObjectVersions>,
) -> anyhow::Result<()> {
    for (id, hash) in &initial.unlocked_hashes {
        let is_unchanged = match current.unlocked_hashes.get(id) {
            Some(current_hash) => current_hash == hash,
            // The DROP has waited for the end of the dump.
            None if locked.is_some_and(|it| it.column_sequence_ids.contains(id)) => true,
            // Another sequence must not have taken the name of a dropped one.
            None => {
                !initial.file_numbers.contains_key(id)
                    || current.unlocked_hashes.values().all(|it| it != hash)
            }
        };
        ensure!(
            is_unchanged,
            "the enum label, composite type or sequence with OID {id} was altered in the source"
        );
    }
    Ok(())
}

/// Returns whether a table of `initial` has been dropped, renamed or altered, which can make `pg_dump` fail.
pub fn has_altered_table([initial, current]: [&ObjectVersions; 2]) -> bool {
    let mut hashes = initial.definition_hashes.iter();
    hashes.any(|(id, hash)| current.definition_hashes.get(id) != Some(hash))
}

/// Returns whether a read lock caused a deadlock. The error's detail names the lock mode in every language.
pub fn is_deadlock(error: &anyhow::Error) -> bool {
    error.to_string().contains("AccessShareLock")
}

#[derive(Default)]
pub struct Attempts {
    failure_count: u32,
    /// From after the first failure, because a single rewrite of a large table needs no temporary file.
    first_file_numbers: Option<BTreeMap<u32, u32>>,
    /// The tables that have got a new file since then, or that `record_contended_tables` has added.
    pub rewritten_table_ids: BTreeSet<u32>,
    /// Every dumped sequence, once any relation has got a new file. No catalog lists all that a table uses.
    pub sequence_ids: BTreeSet<u32>,
}

impl Attempts {
    pub fn has_relations_to_save(&self) -> bool {
        !self.rewritten_table_ids.is_empty() || !self.sequence_ids.is_empty()
    }

    /// Fails with `cause` if no attempt remains.
    pub fn count_failure(&mut self, cause: anyhow::Error) -> anyhow::Result<()> {
        self.failure_count += 1;
        if self.failure_count == ATTEMPT_COUNT_MAX {
            return Err(cause.context(format!(
                "the source's tables changed while the import started, in each of {ATTEMPT_COUNT_MAX} attempts"
            )));
        }
        Ok(())
    }

    /// Makes the next attempt save the tables `ids`, unless this is the first failure.
    pub fn record_contended_tables(&mut self, archive: &Archive, ids: &[u32]) {
        if self.failure_count > 0 {
            self.rewritten_table_ids
                .extend(archive.iter_table_ids().filter(|id| ids.contains(id)));
        }
    }

    /// Counts the failure, and selects the relations that the next attempt saves.
    pub fn record_failure(
        &mut self,
        cause: anyhow::Error,
        archive: &Archive,
        current: &ObjectVersions,
    ) -> anyhow::Result<()> {
        self.count_failure(cause)?;
        let current = &current.file_numbers;
        let first = self
            .first_file_numbers
            .get_or_insert_with(|| current.clone());
        let has_new_file = |id: &u32| first.get(id) != current.get(id);
        self.rewritten_table_ids
            .extend(archive.iter_table_ids().filter(has_new_file));
        if !self.rewritten_table_ids.is_empty()
            || archive.iter_sequence_ids().any(|id| has_new_file(&id))
        {
            self.sequence_ids.extend(archive.iter_sequence_ids());
        }
        Ok(())
    }
}
