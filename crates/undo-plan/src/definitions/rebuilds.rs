//! Finds the objects that were replaced by equal ones, and need no reversal.

use crate::definitions::changes::Change;
use crate::definitions::entries::{Address, Entry};
use std::collections::{HashMap, HashSet};

/// The fields of `pg_index` that refer to columns and to other objects.
const REFERENCE_FIELDS: [&str; 4] = ["indrelid", "indkey", "indclass", "indcollation"];

/// Returns both addresses of each index that was replaced by an equal one, as in `REINDEX CONCURRENTLY`, and of each such
/// not-null constraint of a converted column. PostgreSQL 18 replaces that, and cannot drop the one of an identity.
pub(crate) fn list_rebuilt_objects(changes: &[Change]) -> HashSet<Address> {
    let conversions = changes.iter().filter(|it| it.is_conversion());
    let converted_columns: HashSet<_> = conversions
        .map(Change::get_address)
        .map(|it| (it.oid, i64::from(it.sub)))
        .collect();
    let find_converted_column = |entry: &Entry| {
        entry.fields.get("contype").filter(|it| *it == "n")?;
        let column = (entry.table_oid?, entry.fields["conkey"][0].as_i64()?);
        converted_columns.contains(&column).then_some(column)
    };
    // The options and the comment of an index are other entries with its address.
    let mut definitions: HashMap<Address, Vec<&str>> = HashMap::new();
    for entry in changes.iter().map(Change::get_entry) {
        definitions
            .entry(entry.id.address)
            .or_default()
            .push(&entry.definition);
    }
    let mut groups: HashMap<_, Vec<&Entry>> = HashMap::new();
    for entry in iter_replaced_entries(changes) {
        let column = find_converted_column(entry);
        if column.is_some() || entry.id.catalog == "pg_index" {
            groups
                .entry((column, &definitions[&entry.id.address]))
                .or_default()
                .push(entry);
        }
    }
    // After `pg_upgrade` a child's not-null constraint has a name of its own, and a conversion gives it that of its
    // parent's. No command renames an inherited constraint, so the parent's must be recreated with it.
    let unpaired = groups.values().filter(|group| group.len() == 1).flatten();
    let unpaired_names: HashSet<_> = unpaired.filter_map(|it| it.fields.get("conname")).collect();
    let altered_tables: HashSet<_> = changes
        .iter()
        .map(Change::get_entry)
        .filter(|entry| matches!(entry.id.catalog.as_str(), "pg_attribute" | "pg_constraint"))
        .map(|entry| entry.table_oid)
        .collect();
    let owners = IndexOwners::new(changes);
    let is_rebuilt = |group: &Vec<&Entry>| match group[..] {
        [old, _] if old.id.catalog == "pg_constraint" => {
            !unpaired_names.contains(&old.fields["conname"])
        }
        // An index that was dropped with its column or constraint must be recreated with it.
        [old, new] => {
            !altered_tables.contains(&old.table_oid)
                || has_same_columns([old, new], &converted_columns) && owners.has_kept_owner(old)
        }
        _ => false,
    };
    let rebuilt = groups.into_values().filter(is_rebuilt).flatten();
    rebuilt.map(|it| it.id.address).collect()
}

/// Iterates over the entries that were dropped or created.
fn iter_replaced_entries(changes: &[Change]) -> impl Iterator<Item = &Entry> {
    let replaced = changes
        .iter()
        .filter(|it| !matches!(it, Change::Alter { .. }));
    replaced.map(Change::get_entry)
}

/// Whether two entries of `pg_index` have no expression and the same columns, none of which was converted.
fn has_same_columns([old, new]: [&Entry; 2], converted_columns: &HashSet<(u32, i64)>) -> bool {
    let numbers = old.fields["indkey"].as_array().zip(old.table_oid);
    let is_unconverted = numbers.is_some_and(|(numbers, oid)| {
        let mut numbers = numbers.iter().map(serde_json::Value::as_i64);
        numbers.all(|it| it.is_some_and(|it| it > 0 && !converted_columns.contains(&(oid, it))))
    });
    is_unconverted
        && old.fields["indpred"].is_null()
        && REFERENCE_FIELDS
            .iter()
            .all(|it| old.fields[*it] == new.fields[*it])
}

/// The dropped and created objects that an index can belong to.
struct IndexOwners<'a> {
    has_partitioned_index: bool,
    /// The table and the name of each constraint. Its index has that name too.
    constraints: HashSet<(Option<u32>, &'a serde_json::Value)>,
    index_names: HashMap<Address, &'a serde_json::Value>,
}

impl<'a> IndexOwners<'a> {
    fn new(changes: &'a [Change]) -> Self {
        let iter_fields = |name| {
            iter_replaced_entries(changes).filter_map(move |it| Some((it, it.fields.get(name)?)))
        };
        Self {
            has_partitioned_index: iter_fields("relkind").any(|(_, kind)| kind == "I"),
            constraints: iter_fields("conname")
                .map(|(it, name)| (it.table_oid, name))
                .collect(),
            index_names: iter_fields("relname")
                .map(|(it, name)| (it.id.address, name))
                .collect(),
        }
    }

    fn has_kept_owner(&self, index: &Entry) -> bool {
        let name = self.index_names.get(&index.id.address);
        !self.has_partitioned_index
            && name.is_some_and(|name| !self.constraints.contains(&(index.table_oid, *name)))
    }
}
