//! The conflicts and refusals that the documents state for the generated migrations, and what each presupposes.

use super::model::{CHILD_TABLE, PARENT_TABLE, PARTITIONED_TABLE};

/// The `sql` of an undo that changed a table. It may have done what any statement does.
pub const UNDO_SQL: &str = "undo";

const ANY: &[&str] = &[""];
const REWRITES: &[&str] = &[" TYPE ", "random()", "CLUSTER", "TRUNCATE"];
/// The order of their copies does not identify a row.
const UNORDERED_REWRITES: &[&str] = &["CLUSTER", "TRUNCATE"];
const CONVERSIONS: &[&str] = &[" TYPE "];
const DROPS: &[&str] = &["DROP "];
const TABLE_DROPS: &[&str] = &["DROP TABLE"];
const MIGRATIONS: &[&str] = &["ALTER ", "DROP ", "CREATE "];
const NEW_NAMES: &[&str] = &["RENAME", "SET SCHEMA", "CREATE ", " ADD "];
const KEY_UPDATES: &[&str] = &["SET id"];
const KEY_REMOVALS: &[&str] = &["SET id", "DELETE", "TRUNCATE"];
const WRITES: &[&str] = &["INSERT", "UPDATE", "DELETE", "TRUNCATE"];

pub struct Statement {
    pub table_id: String,
    pub sql: String,
    pub commit_index: usize,
}

/// The statements around one undo.
pub struct Circumstances<'a> {
    pub earlier: &'a [Statement],
    pub named: &'a [Statement],
    pub later: &'a [Statement],
    pub selects_table: bool,
    /// The period changed nothing, and no table has the selected name any more.
    pub selects_unknown_table: bool,
    pub selects_operation: bool,
    pub cascades: bool,
    pub merges_columns: bool,
}

impl Statement {
    fn has_keyword(&self, keywords: &[&str]) -> bool {
        self.sql == UNDO_SQL || keywords.iter().any(|it| self.sql.contains(it))
    }

    fn has_foreign_key(&self) -> bool {
        [PARENT_TABLE, CHILD_TABLE].contains(&&*self.table_id)
    }

    fn is_related(&self, other: &Self) -> bool {
        self.table_id == other.table_id || self.has_foreign_key() && other.has_foreign_key()
    }
}

impl Circumstances<'_> {
    fn has_named(&self, keywords: &[&str]) -> bool {
        self.named.iter().any(|it| it.has_keyword(keywords))
    }

    /// Whether a named statement with one of `keywords`, and one of `others` with one of `other_keywords`, affect one table.
    fn has_pair(&self, keywords: &[&str], others: &[Statement], other_keywords: &[&str]) -> bool {
        let mut named = self.named.iter().filter(|it| it.has_keyword(keywords));
        named.any(|it| {
            others
                .iter()
                .any(|other| other.is_related(it) && other.has_keyword(other_keywords))
        })
    }

    fn has_later(&self, keywords: &[&str], later_keywords: &[&str]) -> bool {
        self.has_pair(keywords, self.later, later_keywords)
    }

    /// Whether a later statement has added a column with a value to a table that a named one created, or dropped one of its columns.
    fn changes_values_of_created_table(&self) -> bool {
        const CHANGES: &[&str] = &[
            " ADD c int DEFAULT ",
            " DROP a",
            " DROP b",
            " DROP c",
            " DROP IF EXISTS ",
        ];
        let mut created = self
            .named
            .iter()
            .filter(|it| it.has_keyword(&["CREATE TABLE"]));
        created.any(|it| {
            self.later
                .iter()
                .any(|later| later.table_id == it.table_id && later.has_keyword(CHANGES))
        })
    }

    /// Whether one commit among `statements` rewrote a named table, and its statements on that table satisfy `is_match`.
    fn has_rewriting_commit(
        &self,
        statements: &[Statement],
        rewrites: &[&str],
        is_match: impl Fn(&str) -> bool,
    ) -> bool {
        statements
            .iter()
            .filter(|it| it.has_keyword(rewrites))
            .any(|rewrite| {
                let is_same_table = |it: &Statement| it.table_id == rewrite.table_id;
                let commit = statements
                    .iter()
                    .filter(|it| is_same_table(it) && it.commit_index == rewrite.commit_index);
                self.named.iter().any(is_same_table)
                    && is_match(&String::from_iter(commit.map(|it| &*it.sql)))
            })
    }

    fn has_rewrite_after_cluster(&self) -> bool {
        self.has_rewriting_commit(self.named, &["CLUSTER"], |sql| {
            let (_, later_sql) = sql.split_once("CLUSTER").unwrap_or_default();
            REWRITES.iter().any(|it| later_sql.contains(it))
        })
    }

    /// Whether a later undo has changed a table that a named statement affects, and that had lost a column.
    fn may_have_recreated_column(&self) -> bool {
        const COLUMN_DROPS: &[&str] = &[" DROP a", " DROP b", " DROP c", " DROP IF EXISTS "];
        let statements = self.earlier.iter().chain(self.named).chain(self.later);
        let mut drops = statements.filter(|it| it.sql != UNDO_SQL && it.has_keyword(COLUMN_DROPS));
        drops.any(|drop| {
            let mut undos = self.later.iter().filter(|it| it.sql == UNDO_SQL);
            undos.any(|it| it.table_id == drop.table_id && it.commit_index > drop.commit_index)
                && self.named.iter().any(|it| it.is_related(drop))
        })
    }

    /// Whether each cause that `message` gives for asking for `--set` is documented, and applies.
    pub fn needs_assignment(&self, message: &str) -> bool {
        const ADDITIONS: &[&str] = &[" ADD "];
        // A partial undo leaves named statements in effect, like later ones.
        let is_partial = self.selects_table || self.selects_operation;
        let has_remaining =
            |keywords| self.has_later(ANY, keywords) || is_partial && self.has_named(keywords);
        let has_any = |keywords| self.has_later(ANY, keywords) || self.has_named(keywords);
        let causes = [
            ("may have been a backfill", has_any(&["UPDATE"])),
            ("had no row", has_any(&["DELETE", "TRUNCATE"])),
            ("may have replaced the dropped", has_remaining(DROPS)),
            (
                "does not record the value",
                self.may_have_recreated_column(),
            ),
        ];
        let valid_causes = causes.iter().filter(|(_, applies)| *applies);
        let valid_count: usize = valid_causes
            .map(|(text, _)| message.matches(text).count())
            .sum();
        has_remaining(ADDITIONS) && valid_count == message.matches("--set '").count()
    }

    /// Returns the name of the documented cause of an error, or `None` if none applies.
    pub fn find_cause(&self, code: &str, message: &str) -> Option<&'static str> {
        let is_partial = self.selects_table || self.selects_operation;
        let splits_references = is_partial && self.named.iter().any(Statement::has_foreign_key);
        // With `--table`, the named statements on other tables stay like later ones.
        let remaining = self
            .later
            .iter()
            .chain(self.named.iter().filter(|_| self.selects_table));
        let has_taken_name =
            remaining.clone().any(|it| it.has_keyword(NEW_NAMES)) && self.has_named(MIGRATIONS);
        let has_lost_object =
            self.has_later(MIGRATIONS, DROPS) || splits_references && self.has_named(DROPS);
        let mut moves = self
            .named
            .iter()
            .filter(|it| it.table_id == PARTITIONED_TABLE && it.has_keyword(KEY_UPDATES));
        let has_moves = moves.next().is_some();
        let causes = [
            (
                "not_found: table of an empty period",
                "has no table",
                self.selects_unknown_table,
            ),
            (
                "conflict: later write",
                "conflicts with later commits",
                self.has_later(ANY, WRITES),
            ),
            (
                "conflict: later conversion or drop",
                "conflicts with later commits",
                self.has_later(ANY, CONVERSIONS) || self.has_later(ANY, TABLE_DROPS),
            ),
            (
                "conflict: unselected reference",
                "conflicts with later commits",
                splits_references,
            ),
            (
                "conflict: unselected key or type",
                "conflicts with later commits",
                self.selects_operation
                    && (self.has_named(KEY_REMOVALS) || self.has_named(CONVERSIONS)),
            ),
            (
                "conflict: later write of a new object",
                "a later commit has written",
                self.has_later(&["CREATE ", " ADD "], WRITES)
                    || self.changes_values_of_created_table(),
            ),
            (
                "conflict: later change of an object",
                "a later commit has altered",
                self.has_later(MIGRATIONS, MIGRATIONS),
            ),
            (
                "conflict: later drop",
                "a later commit has dropped",
                has_lost_object,
            ),
            ("conflict: later drop", "does not exist", has_lost_object),
            ("conflict: later drop", "needs the dropped", has_lost_object),
            (
                "conflict: later object on a new one",
                "would also drop",
                self.has_later(&["CREATE "], MIGRATIONS),
            ),
            ("conflict: taken name", "already exists", has_taken_name),
            ("conflict: taken name", "has given the name", has_taken_name),
            (
                "conflict: restored foreign key",
                "foreign key",
                self.has_later(TABLE_DROPS, WRITES)
                    || splits_references && self.has_named(TABLE_DROPS),
            ),
            (
                "irreversible: conversion",
                "cannot reverse: alter column",
                self.has_named(CONVERSIONS),
            ),
            (
                "irreversible: later conversion",
                "because the type of column",
                self.has_later(DROPS, CONVERSIONS),
            ),
            (
                "irreversible: replaced table",
                "another table has replaced it",
                self.has_later(DROPS, TABLE_DROPS),
            ),
            (
                "irreversible: later rewrite",
                "cannot be followed",
                self.has_later(DROPS, UNORDERED_REWRITES),
            ),
            (
                "irreversible: rows without a column",
                "an undo with --only has restored",
                self.has_later(DROPS, &[]),
            ),
            (
                "irreversible: rewrite with --only",
                "both rewrote the table",
                self.selects_operation
                    && (self.has_pair(WRITES, self.named, REWRITES)
                        || self.has_rewrite_after_cluster()),
            ),
            (
                "irreversible: rewrite with --merge-columns",
                "while later values of its rows are kept",
                self.merges_columns
                    && self.has_later(REWRITES, &["UPDATE"])
                    && self.has_rewriting_commit(self.named, REWRITES, |sql| {
                        WRITES.iter().any(|it| sql.contains(it))
                    }),
            ),
            (
                "irreversible: rewrite with --cascade",
                "the cascades to",
                self.cascades && self.has_named(REWRITES),
            ),
            (
                "irreversible: moves with --only",
                "rows moved",
                self.selects_operation && has_moves,
            ),
        ];
        let mut causes = causes.into_iter();
        let cause = causes.find(|(name, text, applies)| {
            *applies && name.starts_with(code) && message.contains(text)
        });
        cause.map(|(name, ..)| name)
    }
}
