//! The differences between two states of the catalogs, and the closed list of reversible ones.

use crate::definitions::creation::{Creation, StatementKind};
use crate::definitions::entries::{Address, Entries, Entry};
use crate::definitions::rebuilds::list_rebuilt_objects;
use crate::refusals::refuse_reversal;
use outcomes::OperationError;
use std::collections::{HashMap, HashSet};

pub const NAME_FIELDS: [&str; 9] = [
    "attname", "conname", "nspname", "polname", "proname", "relname", "stxname", "tgname",
    "typname",
];

pub const NAMESPACE_FIELDS: [&str; 4] = [
    "pronamespace",
    "relnamespace",
    "stxnamespace",
    "typnamespace",
];

pub const NOT_NULL_FIELD: &str = "attnotnull";
pub const CLUSTER_FIELD: &str = "indisclustered";

/// What `ALTER COLUMN ... TYPE` sets. The others follow from the first three.
const TYPE_FIELDS: [&str; 8] = [
    "atttypid",
    "atttypmod",
    "attcollation",
    "attlen",
    "attbyval",
    "attalign",
    "attstorage",
    "attcompression",
];
/// What `CREATE OR REPLACE` and `ALTER` of a routine set.
const ROUTINE_FIELDS: [&str; 14] = [
    "prosrc",
    "probin",
    "prosqlbody",
    "proconfig",
    "provolatile",
    "proisstrict",
    "prosecdef",
    "proleakproof",
    "procost",
    "prorows",
    "proparallel",
    "prolang",
    "proargdefaults",
    "pronargdefaults",
];
const SEQUENCE_FIELDS: [&str; 7] = [
    "seqtypid",
    "seqstart",
    "seqincrement",
    "seqmax",
    "seqmin",
    "seqcache",
    "seqcycle",
];
const LABELS_FIELD: &str = "labels";
/// A row of these catalogs comes and goes with its relation.
const RELATION_PART_CATALOGS: [&str; 4] = [
    "pg_index",
    "pg_partitioned_table",
    "pg_rewrite",
    "pg_sequence",
];

/// A row of these catalogs may come and go with the statement of its parent table's row.
const TABLE_PART_CATALOGS: [&str; 5] = [
    "pg_attrdef",
    "pg_attribute",
    "pg_constraint",
    "pg_index",
    "pg_trigger",
];

const REFUSALS_LISTED_MAX: usize = 20;

pub enum Change {
    Drop(Entry),
    Create(Entry),
    Alter {
        old: Entry,
        new: Entry,
        fields: Vec<String>,
    },
}

impl Change {
    /// Returns the earlier entry if there are two.
    pub fn get_entry(&self) -> &Entry {
        match self {
            Self::Drop(entry) | Self::Create(entry) | Self::Alter { old: entry, .. } => entry,
        }
    }

    pub fn get_address(&self) -> Address {
        self.get_entry().id.address
    }

    pub fn alters_field(&self, names: &[&str]) -> bool {
        matches!(self, Self::Alter { fields, .. } if fields.iter().any(|it| names.contains(&it.as_str())))
    }

    /// True for `REFRESH MATERIALIZED VIEW` and `CLUSTER`, which need no reversal.
    pub fn is_maintenance(&self) -> bool {
        matches!(self, Self::Alter { fields, .. } if fields == &["contents"] || fields == &[CLUSTER_FIELD])
    }

    pub fn is_rename(&self) -> bool {
        self.alters_field(&NAME_FIELDS) || self.alters_field(&NAMESPACE_FIELDS)
    }

    pub fn is_conversion(&self) -> bool {
        self.alters_field(&TYPE_FIELDS[..3])
    }

    pub fn adds_labels(&self) -> bool {
        let count_labels = |entry: &Entry| Some(entry.fields.get(LABELS_FIELD)?.as_array()?.len());
        matches!(self, Self::Alter { old, new, .. } if count_labels(old) != count_labels(new))
    }

    /// Returns the groups of its fields that one statement each sets back. `statements.sql` knows a group by its first field.
    pub fn list_restored_fields(&self) -> Vec<&'static [&'static str]> {
        let groups: [&[&str]; 4] = [
            &[NOT_NULL_FIELD],
            &ROUTINE_FIELDS,
            &SEQUENCE_FIELDS,
            &[LABELS_FIELD],
        ];
        let altered = groups
            .into_iter()
            .filter(|fields| self.alters_field(fields));
        altered
            .chain(self.is_conversion().then_some(&TYPE_FIELDS[..]))
            .collect()
    }

    /// Whether no statement sets one of its fields back.
    pub(crate) fn alters_irreversible_field(&self) -> bool {
        let restored = self.list_restored_fields().concat();
        let is_restored =
            |it: &String| is_name_field(it) || restored.contains(&&**it) || it == "comment";
        matches!(self, Self::Alter { fields, .. } if !fields.iter().all(is_restored))
    }

    /// Describes the change, or with `is_reversed` its reversal.
    fn describe_change(&self, is_reversed: bool) -> String {
        let entry = self.get_entry();
        let (object, catalog) = (&entry.description, entry.id.catalog.as_str());
        if let Self::Alter { new, fields, .. } = self {
            if !fields.iter().all(|it| is_name_field(it)) {
                return format!("alter {object} ({catalog}.{})", fields.join(", "));
            }
            let (from, to) = if is_reversed {
                (new, entry)
            } else {
                (entry, new)
            };
            return format!("rename {} to {}", from.description, to.description);
        }
        let is_creation = matches!(self, Self::Create(_)) != is_reversed;
        let verb = if is_creation { "create" } else { "drop" };
        match catalog {
            "pg_inherits" if is_creation => format!("attach {object} to its parent"),
            "pg_inherits" => format!("detach {object} from its parent"),
            "pg_description" | "pg_shdescription" => format!("{verb} comment on {object}"),
            "pg_auth_members" => format!("{verb} membership of {object}"),
            "pg_rewrite" => format!("{verb} rule {} on {object}", entry.fields["rulename"]),
            "pg_db_role_setting" | "pg_ts_config_map" => format!("alter {object} ({catalog})"),
            _ => format!("{verb} {object}"),
        }
    }
}

fn is_name_field(field: &str) -> bool {
    NAME_FIELDS.contains(&field) || NAMESPACE_FIELDS.contains(&field)
}

pub fn list_changes(before: Entries, mut after: Entries) -> Vec<Change> {
    let mut changes = Vec::new();
    for (id, old) in before {
        let Some(new) = after.remove(&id) else {
            changes.push(Change::Drop(old));
            continue;
        };
        let names = old.fields.keys();
        let fields: Vec<_> = names
            .filter(|name| old.fields[*name] != new.fields[*name])
            .cloned()
            .collect();
        if !fields.is_empty() {
            changes.push(Change::Alter { old, new, fields });
        }
    }
    changes.extend(after.into_values().map(Change::Create));
    let rebuilt = list_rebuilt_objects(&changes);
    changes.retain(|change| !rebuilt.contains(&change.get_address()));
    changes
}

/// Omits the parts of a table that is itself created or dropped.
pub fn describe_changes<'a>(
    changes: impl IntoIterator<Item = &'a Change>,
    is_reversed: bool,
) -> Vec<String> {
    let changes = Vec::from_iter(changes);
    let is_whole_relation = |change: &Change| {
        change.get_entry().id.catalog == "pg_class" && !matches!(change, Change::Alter { .. })
    };
    let relations: HashSet<u32> = changes
        .iter()
        .filter(|it| is_whole_relation(it))
        .map(|it| it.get_address().oid)
        .collect();
    let is_implied = |change: &Change| {
        let entry = change.get_entry();
        let is_table = is_whole_relation(change) && entry.table_oid == Some(entry.id.address.oid);
        !is_table && entry.table_oid.is_some_and(|oid| relations.contains(&oid))
    };
    let mut seen = HashSet::new();
    changes
        .into_iter()
        .filter(|change| !is_implied(change))
        .map(|change| change.describe_change(is_reversed))
        .filter(|description| seen.insert(description.clone()))
        .collect()
}

/// `creations` have the statements of the dropped and of the created entries. The verification in the
/// transaction refuses what passes here and yet is not reversed exactly.
pub fn list_irreversible<'a>(changes: &'a [Change], creations: [&Creation; 2]) -> Vec<&'a Change> {
    let statements = creations.into_iter().flat_map(|it| &it.statements);
    let defined: HashSet<(Address, &str)> = statements
        .filter(|it| {
            matches!(
                it.kind,
                StatementKind::Definition | StatementKind::Attachment
            )
        })
        .map(|it| (it.address, it.catalog.as_str()))
        .collect();
    let is_reversible = |change: &Change| {
        if matches!(change, Change::Alter { .. }) {
            return !change.alters_irreversible_field();
        }
        let entry = change.get_entry();
        let (address, catalog) = (entry.id.address, entry.id.catalog.as_str());
        let get_field = |name: &str| entry.fields.get(name).and_then(|value| value.as_str());
        // A snapshot lacks the values of an unlogged table's column.
        if matches!(change, Change::Drop(_)) && get_field("table_persistence") == Some("u") {
            return false;
        }
        let is_user_rule = get_field("rulename").is_some_and(|name| name != "_RETURN");
        defined.contains(&(address, catalog))
            || TABLE_PART_CATALOGS.contains(&catalog)
            || catalog == "pg_description"
            || matches!(get_field("relkind"), Some("i" | "I"))
            || RELATION_PART_CATALOGS.contains(&catalog)
                && defined.contains(&(address, "pg_class"))
                && !is_user_rule
    };
    changes
        .iter()
        .filter(|change| !is_reversible(change))
        .collect()
}

/// Removes and returns the changes that `is_selected` accepts. Adds the dropped schemas, types, sequences
/// and functions that they need, and the views, constraints and indexes that were dropped with them,
/// unless those need another dropped table.
pub fn extract_changes(
    changes: &mut Vec<Change>,
    dependencies: &HashMap<Address, Vec<Address>>,
    is_selected: impl Fn(&Entry) -> bool,
) -> Vec<Change> {
    let iter_required = |address: &Address| dependencies.get(address).into_iter().flatten();
    let entries = changes.iter().map(Change::get_entry);
    let mut selected: HashSet<_> = entries
        .filter(|it| is_selected(it))
        .map(|it| it.id.address)
        .collect();
    let dropped: HashMap<Address, &Entry> = changes
        .iter()
        .filter(
            |change| matches!(change, Change::Drop(entry) if entry.id.catalog != "pg_description"),
        )
        // An object's own entry precedes those of its parts.
        .rev()
        .map(|change| (change.get_address(), change.get_entry()))
        .collect();
    loop {
        let required: HashSet<_> = selected.iter().flat_map(iter_required).collect();
        let is_added = |address: &Address, entry: &Entry| {
            if entry.table_oid.is_none() {
                return required.contains(address);
            }
            let is_table = entry
                .fields
                .get("relkind")
                .is_some_and(|kind| kind == "r" || kind == "p");
            let mut table_parts = iter_required(address)
                .copied()
                .chain([address.get_whole_object()])
                .filter(|it| {
                    it.get_whole_object() != address.get_whole_object()
                        || address.sub > 0 && it != address
                })
                .filter(|it| {
                    dropped
                        .get(it)
                        .is_some_and(|entry| entry.table_oid.is_some())
                })
                .peekable();
            !is_table
                && table_parts.peek().is_some()
                && table_parts.all(|it| selected.contains(&it))
        };
        let added: Vec<_> = dropped
            .iter()
            .filter(|(address, entry)| !selected.contains(address) && is_added(address, entry))
            .map(|(address, _)| *address)
            .collect();
        if added.is_empty() {
            return changes
                .extract_if(.., |change| selected.contains(&change.get_address()))
                .collect();
        }
        selected.extend(added);
    }
}

pub fn refuse_changes(changes: Vec<&Change>) -> OperationError {
    let mut descriptions = describe_changes(changes, false);
    if descriptions.len() > REFUSALS_LISTED_MAX {
        let omitted_count = descriptions.split_off(REFUSALS_LISTED_MAX).len();
        descriptions.push(format!("and {omitted_count} more"));
    }
    refuse_reversal(descriptions.join("; "))
}

/// Leaves out the drop of each schema whose name one that the step created still has. That one stands in for it.
pub fn keep_replaced_schemas(selected: &mut Vec<Change>, left_out: &mut Vec<Change>) {
    let is_schema = |entry: &Entry| entry.id.catalog == "pg_namespace";
    let is_replaced = |old: &Entry| {
        let mut changes = left_out.iter();
        is_schema(old) && changes.any(|it| matches!(it, Change::Create(new) if is_schema(new) && new.description == old.description))
    };
    let dropped = selected
        .iter()
        .filter(|it| matches!(it, Change::Drop(old) if is_replaced(old)));
    let addresses = HashSet::<_>::from_iter(dropped.map(Change::get_address));
    left_out.extend(selected.extract_if(.., |it| addresses.contains(&it.get_address())));
}
