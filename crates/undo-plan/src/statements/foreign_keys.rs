//! Checks foreign keys, whose triggers do not fire, in the manner of `constraints.rs`.
//!
//! The locks are PostgreSQL's. A referenced row is locked `FOR KEY SHARE`. A row that loses its key
//! was locked `FOR UPDATE` by an earlier statement, so no uncommitted row refers to it.

use crate::catalog::{ForeignKey, ForeignKeyPart, ForeignKeySide, Operator};
use crate::changes::STEP_SHIFT;
use crate::refusals::report_conflict;
use crate::sql::{
    continue_list, format_is_identical, format_literal, join_conditions, join_list, join_with,
};
use crate::statements::actions::{CONFLICT, ID, KEEPS, TID};
use crate::statements::constraints::{CONFLICTS, format_is_reversed};
use crate::statements::stage::{MOVES, REPLACEMENTS, format_is_replacement};
use crate::target::Target;

pub const ORPHAN_REASON: &str = "'another row has the key of the row that it referred to'";

/// `(key_index, id, version)`: the `xmin` of the parent that each restored child has locked, except by a temporal key.
pub const LOCKED_PARENTS: &str = "pg_temp.undo_locked_parents";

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
        format!(
            "(SELECT t.tableoid AS table_oid, t.ctid AS tid, t.xmin AS version{keys} FROM {table} t)"
        )
    }

    /// Returns `None` if `select` does for each table.
    fn build_union(&self, select: impl Fn(&Target) -> Option<String>) -> Option<String> {
        let queries = self.targets.iter().filter_map(|target| select(target));
        let union = join_with("\n  UNION ALL ", queries);
        (!union.is_empty()).then(|| format!("({union})"))
    }

    /// Selects the planned rows that get a key which they do not have now.
    fn select_added(&self) -> Option<String> {
        self.build_union(|target| {
            let (keys, plan, table) = (self.format_keys("p"), &target.plan, &target.table.name);
            let is_same_key = self.format_is_same_key(target);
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
        let conflicts = self.select_old_keys(&format!("p.{CONFLICT} IS NOT NULL"))?;
        Some(format!("({added} UNION ALL {conflicts})"))
    }

    /// Selects the old keys of the changes `s` that removed one, if they and their plan `p` satisfy `condition`.
    fn select_old_keys(&self, condition: &str) -> Option<String> {
        self.build_union(|target| {
            let names = self.definition.columns.iter();
            let columns: Vec<_> = names
                .map(|name| target.find_column(name))
                .collect::<Option<_>>()?;
            // An update stages no value for a column that it leaves as it is.
            let keys = continue_list(columns.iter().enumerate().map(|(number, column)| {
                let (old, name) = (column.old.format_value("s"), &column.definition.quoted_name);
                format!("coalesce({old}, p.{name}) AS key_{number}")
            }));
            let is_same_key =
                join_conditions(columns.iter().map(|column| column.format_is_kept("s")));
            let (staging, plan, is_replacement) =
                (&target.staging, &target.plan, format_is_replacement(target));
            Some(format!(
                "SELECT s.id{keys} FROM {staging} s JOIN {plan} p ON p.{ID} = s.id \
                 WHERE {condition} AND (NOT ({is_same_key}) OR {is_replacement})"
            ))
        })
    }

    fn select_old_versions(&self) -> Option<String> {
        self.build_union(|it| {
            Some(format!(
                "SELECT id, old_version FROM {} WHERE old_version IS NOT NULL",
                it.staging
            ))
        })
    }

    /// Selects the current rows that are deleted or get another key.
    fn select_removed(&self) -> Option<String> {
        self.build_union(|target| {
            let (keys, plan, table) = (self.format_keys("t"), &target.plan, &target.table.name);
            let is_same_key = self.format_is_same_key(target);
            (target.has_inserts() || self.may_update_key(target)).then(|| format!(
                "SELECT p.{ID} AS id, t.* FROM {plan} p, LATERAL (SELECT t.tableoid AS table_oid, t.ctid AS tid{keys} \
                 FROM ONLY {table} t WHERE t.ctid = p.{TID} AND NOT (p.{KEEPS} AND {is_same_key}) OFFSET 0) t"
            ))
        })
    }

    /// Compares the planned row `p` with its current version `t`. A replacement removes a key and adds it.
    fn format_is_same_key(&self, target: &Target) -> String {
        let key = self
            .definition
            .columns
            .iter()
            .filter_map(|name| self.targets[0].find_column(name));
        let is_equal = join_conditions(key.map(|column| {
            let planned_value = format!("p.{}", column.definition.quoted_name);
            format_is_identical(&planned_value, &column.format_current_value())
        }));
        format!("{is_equal} AND NOT {}", format_is_replacement(target))
    }
}

fn format_match(
    key: &ForeignKey,
    left: &str,
    right: &str,
    get_operator: fn(&ForeignKeyPart) -> &Operator,
) -> String {
    join_conditions(key.parts.iter().enumerate().map(|(number, part)| {
        let [left, right] = [left, right].map(|row| format!("{row}.key_{number}"));
        get_operator(part).format_call(&left, &right, &part.collation_clause)
    }))
}

fn format_child_keys(key: &ForeignKey) -> String {
    join_list((0..key.parts.len()).map(|number| format!("child.key_{number}")))
}

fn format_child_reason(key: &ForeignKey) -> String {
    let (parent, name) = (&key.parent.name, &key.name);
    format_literal(&format!(
        "{parent} has no row that foreign key {name} refers to"
    ))
}

pub fn format_parent_reason(key: &ForeignKey) -> String {
    let (child, name) = (&key.child.name, &key.name);
    format_literal(&format!(
        "a row of {child} refers to the row by foreign key {name}"
    ))
}

fn check_match_full(key: &ForeignKey, added_children: &str) -> Option<String> {
    let (reason, keys, part_count) = (
        format_child_reason(key),
        format_child_keys(key),
        key.parts.len(),
    );
    key.is_match_full.then(|| format!(
        "INSERT INTO {CONFLICTS} SELECT id, {reason} FROM {added_children} child WHERE num_nulls({keys}) NOT IN (0, {part_count})"
    ))
}

/// Several parents together may cover a child's period. A child is covered if the parents that no
/// action removes and the added ones cover it, and that depends on each added one that overlaps it.
fn check_periods(key: &ForeignKey, child: &Side, parent: &Side) -> Vec<String> {
    let is_reference = |row| format_match(key, row, "child", |part| &part.child_operator);
    let (period, removed_parents) = (
        format!("key_{}", key.parts.len() - 1),
        parent.select_removed(),
    );
    let current_parents = parent.select_current();
    let mut kept_parents = format!("{current_parents} kept ON {}", is_reference("kept"));
    if let Some(removed) = &removed_parents {
        kept_parents += &format!(
            "\n  WHERE NOT EXISTS (SELECT FROM {removed} r WHERE (r.table_oid, r.tid) = (kept.table_oid, kept.tid))"
        );
    }
    let added_periods = parent.select_restored().map_or(String::new(), |added| {
        let is_match = is_reference("added");
        format!("\n  UNION ALL SELECT number, added.{period}, added.id FROM child JOIN {added} added ON {is_match}")
    });
    // `pairs` has an action `id` and a `child`. If that is not covered, `removal_id` must remove it.
    let check_coverage = |pairs: String, id: &str, removal_id: &str, reason: String| {
        let keys = format_child_keys(key);
        format!(
            "WITH child AS MATERIALIZED (
  SELECT row_number() OVER () AS number, {id} AS id, {removal_id} AS removal_id, {keys} FROM {pairs} WHERE num_nulls({keys}) < 1
), locked AS MATERIALIZED (SELECT number, kept.{period} FROM child JOIN {kept_parents} FOR KEY SHARE OF kept
), periods (number, period, added_id) AS (SELECT *, NULL::int8 FROM locked{added_periods}
), coverage AS (
  SELECT number, range_agg(period) AS periods, array_remove(array_agg(added_id), NULL) AS added_ids FROM periods GROUP BY number)
INSERT INTO {CONFLICTS} SELECT id, CASE WHEN required_id IS NULL THEN {reason} END, required_id
FROM child LEFT JOIN coverage USING (number),
  unnest(CASE WHEN child.{period} <@ periods THEN added_ids ELSE ARRAY[removal_id] END) required_id"
        )
    };
    let mut statements = Vec::new();
    if let Some(added) = child.select_added() {
        statements.push(check_coverage(
            format!("{added} child"),
            "child.id",
            "NULL::int8",
            format_child_reason(key),
        ));
        statements.extend(check_match_full(key, &added));
    }
    if let Some(removed) = removed_parents {
        let mut pairs = format!(
            "{removed} parent JOIN {} child ON {}",
            child.select_current(),
            is_reference("parent")
        );
        let mut removal_id = "NULL::int8";
        if let Some(removed) = child.select_removed() {
            pairs += &join_removed_children(&removed);
            removal_id = "removed.id";
        }
        statements.push(check_coverage(
            pairs,
            "parent.id",
            removal_id,
            format_parent_reason(key),
        ));
    }
    statements
}

fn join_removed_children(removed: &str) -> String {
    format!(
        "\nLEFT JOIN {removed} removed ON (removed.table_oid, removed.tid) = (child.table_oid, child.tid)"
    )
}

/// Selects each parent (`id`, `step_index`, `reason`) whose key another row gets by the action `successor_id`,
/// with the `version` of each current or restored child that has this key. `removal_id` is the action that
/// removes that reference, and `restoration_id` the one that adds it.
pub fn select_replaced_references(key: &ForeignKey, targets: &[Target]) -> Option<String> {
    let (child, parent) = (
        Side::new(&key.child, targets),
        Side::new(&key.parent, targets),
    );
    let successors = parent.select_added()?;
    let has_same_key = format_match(key, "added", "parent", |part| &part.parent_operator);
    // The periods of one key are not different parents.
    let is_other_row = format!(
        "r.id IS NOT NULL OR added.id <> parent.id AND NOT {}",
        key.has_period
    );
    let (parents, reason) = (parent.select_removed()?, format_parent_reason(key));
    let is_reference = format_match(key, "parent", "child", |part| &part.child_operator);
    let select_children = |children: &str, values: &str, join: &str| {
        format!(
            "SELECT parent.id, added.id AS successor_id, coalesce(r.step_index, parent.id >> {STEP_SHIFT}) AS step_index,
  {reason} AS reason, {values}
FROM {parents} parent LEFT JOIN {REPLACEMENTS} r ON r.id = parent.id
JOIN {successors} added ON {has_same_key} AND ({is_other_row})
JOIN {children} child ON {is_reference}{join}"
        )
    };
    let current = child.select_current();
    let mut queries = vec![match child.select_removed() {
        Some(removed) => select_children(
            &current,
            "child.version, removed.id AS removal_id, NULL::int8 AS restoration_id, child.table_oid, child.tid",
            &join_removed_children(&removed),
        ),
        None => select_children(
            &current,
            "child.version, NULL::int8 AS removal_id, NULL::int8 AS restoration_id, child.table_oid, child.tid",
            "",
        ),
    }];
    if let Some((added, versions)) = child.select_added().zip(child.select_old_versions()) {
        let join = format!("\nJOIN {versions} s ON s.id = child.id");
        queries.push(select_children(
            &added,
            "s.old_version, NULL, s.id, NULL, NULL",
            &join,
        ));
    }
    Some(join_with("\nUNION ALL ", queries))
}

/// As `select_replaced_references`, for each restored child (`id`) whose key only a restored parent has.
/// `step_index` is the step in which that parent lost the key.
pub fn select_restored_references(key: &ForeignKey, targets: &[Target]) -> Option<String> {
    let (child, parent) = (
        Side::new(&key.child, targets),
        Side::new(&key.parent, targets),
    );
    let (children, parents) = (child.select_added()?, parent.select_added()?);
    let steps = parent.build_union(|target| {
        let key_step = if target.batches.len() > 1 { "key_step" } else { "NULL" };
        Some(format!(
            "SELECT id, coalesce({key_step}, id >> {STEP_SHIFT}) AS step_index FROM {} WHERE old_version IS NOT NULL",
            target.staging
        ))
    })?;
    let (versions, current, reason) = (
        child.select_old_versions()?,
        parent.select_current(),
        format_child_reason(key),
    );
    let is_reference = format_match(key, "parent", "child", |part| &part.child_operator);
    Some(format!(
        "SELECT child.id, NULL::int8 AS successor_id, step_index, {reason} AS reason, s.old_version AS version,
  NULL::int8 AS removal_id, child.id AS restoration_id, NULL::oid AS table_oid, NULL::tid AS tid
FROM {children} child JOIN {versions} s ON s.id = child.id
JOIN {parents} parent ON {is_reference} JOIN {steps} steps ON steps.id = parent.id
WHERE NOT EXISTS (SELECT FROM {current} parent WHERE {is_reference})"
    ))
}

/// Records a conflict for each restored child whose restored parent may not have had the key when the child lost its
/// old version. `lifetimes` is a table of `id`, `start`, `first_write` and `last_write`, as in `Lifetime`.
pub fn check_restored_parents(
    key: &ForeignKey,
    targets: &[Target],
    lifetimes: &str,
) -> Option<String> {
    let children = Side::new(&key.child, targets).select_added()?;
    let parents = Side::new(&key.parent, targets).select_added()?;
    let is_reference = format_match(key, "parent", "child", |part| &part.child_operator);
    Some(format!(
        "INSERT INTO {CONFLICTS} SELECT child.id, {ORPHAN_REASON} FROM {children} child JOIN {lifetimes} c ON c.id = child.id
         JOIN {parents} parent ON {is_reference} JOIN {lifetimes} p ON p.id = parent.id
         WHERE p.start > c.first_write OR c.start > p.last_write"
    ))
}

/// Selects each restored child (`id`) whose parent is not restored, with `fields` of the row `t` that it
/// refers to. `is_written` is true once the planned actions have been carried out.
pub fn select_current_parents(
    key: &ForeignKey,
    targets: &[Target],
    fields: &str,
    is_written: bool,
) -> Option<String> {
    let (child, parent) = (
        Side::new(&key.child, targets),
        Side::new(&key.parent, targets),
    );
    let [children, restored] = if is_written {
        [&child, &parent].map(|side| side.select_old_keys(&format_is_reversed("s.id")))
    } else {
        [child.select_added(), parent.select_restored()]
    };
    let is_reference = format_match(key, "parent", "child", |part| &part.child_operator);
    let (children, keys, table) = (children?, parent.format_keys("t"), &key.parent.source);
    let mut query = format!(
        "SELECT child.id, parent.* FROM {children} child
JOIN (SELECT {fields}{keys} FROM {table} t) parent ON {is_reference}"
    );
    // A child that returns to another partition may keep the parent that it has.
    if let Some(removed) = child
        .select_removed()
        .filter(|_| !is_written && child.targets.len() > 1)
    {
        let has_parent = format_match(key, "parent", "moved", |part| &part.child_operator);
        query += &format!(
            "\n  AND NOT EXISTS (SELECT FROM {removed} moved JOIN {MOVES} USING (id) WHERE moved.id = child.id AND {has_parent})"
        );
    }
    if let Some(restored) = restored {
        query +=
            &format!("\nWHERE NOT EXISTS (SELECT FROM {restored} parent WHERE {is_reference})");
    }
    Some(query)
}

/// Selects the `version`, `table_oid` and `tid` that each row with a reference had before the undo. A restored
/// reference has its old version, its change as `restoration_id`, and no `tid`. The planned actions must have been carried out.
pub fn select_children(key: &ForeignKey, targets: &[Target]) -> String {
    let (child, is_reversed) = (Side::new(&key.child, targets), format_is_reversed("s.id"));
    let mut children = format!(
        "SELECT NULL::int8 AS restoration_id, * FROM {} kept WHERE NOT version = pg_current_xact_id()::xid",
        child.select_current()
    );
    for target in &child.targets {
        let Target { staging, plan, .. } = target;
        let columns = key
            .child
            .columns
            .iter()
            .filter_map(|it| target.find_column(it));
        let is_kept = join_conditions(columns.map(|it| it.format_is_kept("s")));
        let is_kept = format!("{is_kept} AND NOT {}", format_is_replacement(target));
        let traced_version = if target.is_traced {
            "s.traced_version"
        } else {
            "NULL"
        };
        children += &format!(
            "\nUNION ALL SELECT CASE WHEN {is_kept} THEN NULL ELSE s.id END, {}, CASE WHEN {is_kept} THEN coalesce(p.{TID}, s.new_tid) END,
  CASE WHEN {is_kept} THEN coalesce({traced_version}, s.new_version) ELSE s.old_version END{}
FROM {staging} s JOIN {plan} p ON p.{ID} = s.id WHERE p.{KEEPS} AND {is_reversed}",
            target.format_oid(),
            child.format_keys("p")
        );
    }
    let keys = format_child_keys(key);
    format!(
        "SELECT version, table_oid, tid, restoration_id FROM ({children}) child WHERE num_nulls({keys}) < 1"
    )
}

/// Returns a query for the restored children that refer to the key of a parent whose reversal was skipped, which another row
/// has now, and their error. `key` was created after the rows, so `check_foreign_key` has not recorded that dependency.
pub fn check_recreated_key(
    key: &ForeignKey,
    targets: &[Target],
) -> Option<(String, outcomes::OperationError)> {
    let is_reversed = format_is_reversed("s.id");
    let children = Side::new(&key.child, targets).select_old_keys(&is_reversed)?;
    let parents = Side::new(&key.parent, targets).select_old_keys(&format!("NOT {is_reversed}"))?;
    let is_reference = format_match(key, "parent", "child", |part| &part.child_operator);
    let query = format!("SELECT FROM {parents} parent JOIN {children} child ON {is_reference}");
    let error = report_conflict(format!(
        "by foreign key {}, a restored row of {} refers to a row of {} that is a conflict",
        key.name, key.child.name, key.parent.name
    ));
    Some((query, error))
}

/// Returns the statements that record the conflicts and dependencies of one foreign key.
pub fn check_foreign_key(key: &ForeignKey, key_index: usize, targets: &[Target]) -> Vec<String> {
    let (child, parent) = (
        Side::new(&key.child, targets),
        Side::new(&key.parent, targets),
    );
    if key.has_period {
        return check_periods(key, &child, &parent);
    }
    let is_reference = format_match(key, "parent", "child", |part| &part.child_operator);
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
        let (reason, current_parents) = (format_child_reason(key), parent.select_current());
        let keys = format_child_keys(key);
        let (added_id, join) = join_added_parents(
            parent.select_restored(),
            format_match(key, "added", "child", |part| &part.child_operator),
        );
        statements.push(format!(
            "WITH locked AS MATERIALIZED (
  SELECT child.id, parent.version FROM {added_children} child JOIN {current_parents} parent ON {is_reference} FOR KEY SHARE OF parent
), recorded AS (INSERT INTO {LOCKED_PARENTS} SELECT {key_index}, id, version::text::int8 FROM locked)
INSERT INTO {CONFLICTS} SELECT child.id, CASE WHEN {added_id} IS NULL THEN {reason} END, {added_id}
FROM {added_children} child{join}
LEFT JOIN locked ON locked.id = child.id
WHERE num_nulls({keys}) < 1
  AND ({added_id} IS NOT NULL OR locked.id IS NULL)"
        ));
        statements.extend(check_match_full(key, &added_children));
    }
    if let Some(removed_parents) = parent.select_removed() {
        let reason = format_parent_reason(key);
        let (added_id, join) = join_added_parents(
            parent.select_added(),
            format_match(key, "added", "parent", |part| &part.parent_operator),
        );
        let check_children = |children: &str, removed_id: &str, removed_join: &str| {
            format!(
                "INSERT INTO {CONFLICTS} SELECT id, CASE WHEN required_id IS NULL THEN {reason} END, required_id FROM (
SELECT parent.id, CASE WHEN {added_id} = parent.id THEN parent.id ELSE coalesce({removed_id}, {added_id}) END AS required_id
FROM {removed_parents} parent{join}
JOIN {children} child ON {is_reference}{removed_join}) referenced"
            )
        };
        statements.push(match child.select_removed() {
            Some(removed) => {
                let join = join_removed_children(&removed);
                check_children(&child.select_current(), "removed.id", &join)
            }
            None => check_children(&child.select_current(), "NULL", ""),
        });
        // A restored child depends on the row that gets the key, so it needs the removed one only if there is none.
        let lacks_successor = format!(" WHERE {added_id} IS NULL");
        statements.extend(
            child
                .select_added()
                .map(|added| check_children(&added, "NULL", &lacks_successor)),
        );
    }
    statements
}
