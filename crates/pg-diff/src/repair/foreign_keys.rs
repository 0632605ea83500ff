//! Checks foreign keys, whose triggers do not fire, in the manner of `constraints.rs`.
//!
//! The locks are PostgreSQL's. A referenced row is locked `FOR KEY SHARE`. A row that loses its key
//! was locked `FOR UPDATE` by an earlier statement, so no uncommitted row refers to it.

use super::catalog::{ForeignKey, ForeignKeyPart, ForeignKeySide, Operator};
use super::constraints::CONFLICTS;
use super::plan::{CONFLICT, ID, KEEPS, TID};
use super::target::Target;
use crate::sql::{
    continue_list, format_is_identical, format_literal, join_conditions, join_list, join_with,
};

/// One side of a foreign key. Its queries name the key's columns `key_0`, `key_1` and so on.
struct Side<'a> {
    definition: &'a ForeignKeySide,
    /// The tables of this side that have changes.
    targets: Vec<&'a Target<'a>>,
}

impl<'a> Side<'a> {
    fn new(definition: &'a ForeignKeySide, targets: &'a [Target<'a>]) -> Self {
        let is_member = |target: &&Target| definition.table_oids.contains(&target.table.oid);
        Self {
            definition,
            targets: targets.iter().filter(is_member).collect(),
        }
    }

    fn may_update_key(&self, target: &Target) -> bool {
        self.definition
            .columns
            .iter()
            .any(|column| target.may_update(column))
    }

    fn format_keys(&self, row: &str) -> String {
        let columns = self.definition.columns.iter().enumerate();
        continue_list(columns.map(|(number, column)| format!("{row}.{column} AS key_{number}")))
    }

    fn select_current(&self) -> String {
        let (keys, table) = (self.format_keys("t"), &self.definition.source);
        format!("(SELECT t.tableoid AS table_oid, t.ctid AS tid{keys} FROM {table} t)")
    }

    /// Returns `None` if `select` does for each table.
    fn unite_queries(&self, select: impl Fn(&Target) -> Option<String>) -> Option<String> {
        let queries = self.targets.iter().filter_map(|target| select(target));
        let union = join_with("\n  UNION ALL ", queries);
        (!union.is_empty()).then(|| format!("({union})"))
    }

    /// Selects the planned rows that get a key which they do not have now.
    fn select_added(&self) -> Option<String> {
        self.unite_queries(|target| {
            let (keys, plan, table) = (self.format_keys("p"), &target.plan, &target.table.name);
            let is_same_key = self.format_is_same_key();
            (target.has_deletes() || self.may_update_key(target)).then(|| {
                format!(
                    "SELECT p.{ID} AS id{keys} FROM {plan} p WHERE p.{KEEPS} AND (p.{TID} IS NULL \
                 OR NOT (SELECT {is_same_key} FROM ONLY {table} t WHERE t.ctid = p.{TID}))"
                )
            })
        })
    }

    /// As `select_added`, with the rows that would get a key if they were no conflict. A restored child
    /// depends on such a row even if another row has that key now: it does not belong to that one.
    fn select_restored(&self) -> Option<String> {
        let added = self.select_added()?;
        let conflicts = self.unite_queries(|target| {
            let columns = self
                .definition
                .columns
                .iter()
                .filter_map(|name| target.find_column(name));
            let keys = continue_list(columns.clone().map(|column| format!("s.{}", column.old)));
            let is_same_key = join_conditions(columns.map(|column| column.format_is_kept("s")));
            let (staging, plan) = (&target.staging, &target.plan);
            Some(format!(
                "SELECT s.id{keys} FROM {staging} s JOIN {plan} p ON p.{ID} = s.id \
                 WHERE p.{CONFLICT} IS NOT NULL AND NOT ({is_same_key})"
            ))
        })?;
        Some(format!("({added} UNION ALL {conflicts})"))
    }

    /// Selects the current rows that are deleted or get another key.
    fn select_removed(&self) -> Option<String> {
        self.unite_queries(|target| {
            let (keys, plan, table) = (self.format_keys("t"), &target.plan, &target.table.name);
            let is_same_key = self.format_is_same_key();
            (target.has_inserts() || self.may_update_key(target)).then(|| format!(
                "SELECT p.{ID} AS id, t.* FROM {plan} p, LATERAL (SELECT t.tableoid AS table_oid, t.ctid AS tid{keys} \
                 FROM ONLY {table} t WHERE t.ctid = p.{TID} AND NOT (p.{KEEPS} AND {is_same_key}) OFFSET 0) t"
            ))
        })
    }

    /// Compares the planned row `p` with its current version `t`.
    fn format_is_same_key(&self) -> String {
        let key = self
            .definition
            .columns
            .iter()
            .filter_map(|name| self.targets[0].find_column(name));
        join_conditions(key.map(|column| {
            let planned_value = format!("p.{}", column.definition.quoted_name);
            format_is_identical(&planned_value, &column.format_current_value())
        }))
    }
}

/// Returns the statements that record the conflicts and dependencies of one foreign key.
pub(super) fn check_foreign_key(key: &ForeignKey, targets: &[Target]) -> Vec<String> {
    let (child, parent) = (
        Side::new(&key.child, targets),
        Side::new(&key.parent, targets),
    );
    let format_match = |left: &str, right: &str, get_operator: fn(&ForeignKeyPart) -> &Operator| {
        join_conditions(key.parts.iter().enumerate().map(|(number, part)| {
            let (left, right) = (
                format!("{left}.key_{number}"),
                format!("{right}.key_{number}"),
            );
            get_operator(part).format_call(&left, &right, &part.collation_clause)
        }))
    };
    let is_reference = format_match("parent", "child", |part| &part.child_operator);
    // Returns the ID of the action that adds a matching parent, and the join that finds it.
    let join_added_parents = |added: Option<String>, is_match: String| match added {
        Some(added) => (
            "added.id",
            format!("\nLEFT JOIN {added} added ON {is_match}"),
        ),
        None => ("NULL::int8", String::new()),
    };
    let mut statements = Vec::new();
    if let Some(added_children) = child.select_added() {
        let reason = format!(
            "{} has no row that foreign key {} refers to",
            key.parent.name, key.name
        );
        let (reason, current_parents) = (format_literal(&reason), parent.select_current());
        let keys = join_list((0..key.parts.len()).map(|number| format!("child.key_{number}")));
        let (added_id, join) = join_added_parents(
            parent.select_restored(),
            format_match("added", "child", |part| &part.child_operator),
        );
        statements.push(format!(
            "WITH locked AS MATERIALIZED (
  SELECT child.id FROM {added_children} child JOIN {current_parents} parent ON {is_reference} FOR KEY SHARE OF parent)
INSERT INTO {CONFLICTS} SELECT child.id, CASE WHEN {added_id} IS NULL THEN {reason} END, {added_id}
FROM {added_children} child{join}
LEFT JOIN locked ON locked.id = child.id
WHERE num_nulls({keys}) < 1
  AND ({added_id} IS NOT NULL OR locked.id IS NULL)"
        ));
        if key.is_match_full {
            let part_count = key.parts.len();
            statements.push(format!(
                "INSERT INTO {CONFLICTS} SELECT id, {reason} FROM {added_children} child WHERE num_nulls({keys}) NOT IN (0, {part_count})"
            ));
        }
    }
    if let Some(removed_parents) = parent.select_removed() {
        let reason = format!(
            "a row of {} refers to the row by foreign key {}",
            key.child.name, key.name
        );
        let reason = format_literal(&reason);
        let (added_id, join) = join_added_parents(
            parent.select_added(),
            format_match("added", "parent", |part| &part.parent_operator),
        );
        let check_children = |children: &str, removed_id: &str, removed_join: &str| {
            format!(
                "INSERT INTO {CONFLICTS} SELECT id, CASE WHEN required_id IS NULL THEN {reason} END, required_id FROM (
SELECT parent.id, coalesce({added_id}, {removed_id}) AS required_id
FROM {removed_parents} parent{join}
JOIN {children} child ON {is_reference}{removed_join}) referenced"
            )
        };
        statements.push(match child.select_removed() {
            Some(removed) => {
                let join = format!("\nLEFT JOIN {removed} removed ON (removed.table_oid, removed.tid) = (child.table_oid, child.tid)");
                check_children(&child.select_current(), "removed.id", &join)
            }
            None => check_children(&child.select_current(), "NULL", ""),
        });
        statements.extend(
            child
                .select_added()
                .map(|added| check_children(&added, "NULL", "")),
        );
    }
    statements
}
