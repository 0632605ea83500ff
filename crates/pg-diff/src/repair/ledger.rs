//! The record of earlier undos, which `undo/setup.sql` creates.
//!
//! **Invariant:** an undo writes its entries in its own transaction, and reads the others' under a lock
//! that it holds until it commits. So no change is reversed twice, whatever was killed when.

use super::constraints::{CONFLICTS, SKIPPED, format_is_reversed};
use super::report::{format_kind, format_kind_literal};
use super::transaction::Transaction;
use crate::Result;
use crate::sql::{format_literal, join_list};
use api::RowChangeKind;
use std::ops::Range;
use types::Lsn;

pub(crate) const LEDGER: &str = "information_schema.bunting_undo";

#[derive(Default)]
pub(crate) struct Ledger {
    /// The log positions of the named commits.
    pub commits: Vec<Range<Lsn>>,
    /// The entries of the undos that are among the named commits.
    pub named_entry_ids: Vec<String>,
}

impl Ledger {
    fn format_commits(&self) -> String {
        let ranges = self
            .commits
            .iter()
            .map(|range| format!("[{},{})", range.start.0, range.end.0));
        format!("'{{{}}}'::nummultirange", join_list(ranges))
    }

    fn format_is_named(&self) -> String {
        let ids = join_list(self.named_entry_ids.iter().map(|id| format_literal(id)));
        // The entry of a recreated object has no commits, and outlasts the reversal of its undo.
        format!("(entry.id = ANY (ARRAY[{ids}]::uuid[]) AND NOT isempty(entry.commits))")
    }

    /// The condition that an undo of the same commits has reversed the change `s` of `staging`.
    pub(super) fn format_was_reversed(&self, staging: &str, table_oid: &str) -> String {
        let (commits, kind) = (self.format_commits(), format_kind());
        let is_entry = format!("entry.commits = {commits} AND entry.table_oid = {table_oid}");
        format!(
            "EXISTS (SELECT FROM {LEDGER} entry WHERE {is_entry}) AND s.id IN (SELECT change_id FROM (
  SELECT entry.id, s.id FROM {LEDGER} entry, {staging} s WHERE {is_entry} AND (entry.kind IS NULL OR entry.kind = {kind})
  EXCEPT SELECT entry.id, unnest(skipped_ids) FROM {LEDGER} entry WHERE {is_entry}) reversed (entry_id, change_id))"
        )
    }

    /// Writes an entry for `pg_class`, unless an undo of the same commits has made these schema changes.
    /// Returns whether it did.
    pub(super) async fn record_schema_changes(
        &self,
        transaction: &mut Transaction<'_>,
        descriptions: &[String],
    ) -> Result<bool> {
        let (commits, is_named) = (self.format_commits(), self.format_is_named());
        let digest = format!("md5({})", format_literal(&descriptions.join(";")));
        let fields = format!("{commits}, 'pg_class'::regclass::oid, {digest}");
        let query =
            format!("SELECT true FROM {LEDGER} WHERE (commits, table_oid, kind) = ({fields})");
        let is_new = transaction
            .session
            .query_values::<bool>(&query, &[])
            .await?
            .is_empty();
        if is_new {
            let statements = format!(
                "DELETE FROM {LEDGER} entry WHERE {is_named} AND table_oid = 'pg_class'::regclass AND NOT commits && {commits};
INSERT INTO {LEDGER} VALUES (gen_random_uuid(), {fields}, false, '{{}}')"
            );
            transaction.run_statement(statements).await?;
        }
        Ok(is_new)
    }

    /// Without a key, nothing else tells whether an undo of overlapping commits has restored a row.
    pub(super) fn check_overlap(&self, staging: &str, table_oid: &str) -> String {
        let (commits, is_named) = (self.format_commits(), self.format_is_named());
        format!(
            "INSERT INTO {CONFLICTS} SELECT id, 'an earlier undo of some of these commits may have restored the row'
FROM {staging} WHERE new_version IS NULL AND EXISTS (
  SELECT FROM {LEDGER} entry WHERE table_oid = {table_oid} AND has_restored_rows
    AND commits && {commits} AND commits <> {commits} AND NOT {is_named})"
        )
    }

    /// Deletes the entries of the reversed undos for tables in which those changed no remaining value,
    /// as when they only filled a column that is now dropped again.
    pub(super) fn delete_other_entries(&self, staged_table_oids: &str) -> String {
        let (commits, is_named) = (self.format_commits(), self.format_is_named());
        format!(
            "DELETE FROM {LEDGER} entry WHERE {is_named} AND NOT commits && {commits} AND NOT has_restored_rows \
             AND table_oid <> ALL ('pg_class'::regclass::oid || ARRAY[{staged_table_oids}]::oid[])"
        )
    }

    /// Also deletes the entries of the undos that are reversed, unless their commits are reversed too.
    pub(super) fn write_entry(
        &self,
        staging: &str,
        table_oid: &str,
        only: Option<RowChangeKind>,
    ) -> String {
        let (commits, is_named) = (self.format_commits(), self.format_is_named());
        let kind = only.map_or("NULL", format_kind_literal);
        let reversed = format!(
            "SELECT FROM {staging} s WHERE {}",
            format_is_reversed("s.id")
        );
        let has_effect = format!("EXISTS ({reversed})");
        format!(
            "DELETE FROM {LEDGER} entry WHERE {is_named} AND table_oid = {table_oid} AND NOT commits && {commits}
  AND ({has_effect} OR NOT has_restored_rows AND NOT EXISTS (SELECT FROM {staging}));
INSERT INTO {LEDGER} SELECT gen_random_uuid(), {commits}, {table_oid}, {kind},
  EXISTS ({reversed} AND new_version IS NULL),
  ARRAY(SELECT id FROM {SKIPPED} JOIN {staging} USING (id)) WHERE {has_effect}"
        )
    }
}
