//! The objects that have other names in the two branches of a comparison.

use crate::definitions::entries::{HAS_OID, list_entries};
use crate::definitions::objects::{Name, Names};
use pg_session::Session;
use std::collections::{BTreeSet, HashMap, HashSet};
use undo_plan::Result;
use undo_plan::definitions::entries::{Address, Entries, Entry, EntryId};

/// As in the comparison, a column is matched by its identity first, and any other object by its name.
/// `recreated_oids` are the tables that the script creates.
pub(crate) async fn list_renamed_entries(
    old: &Entries,
    new: &Entries,
    ancestor: impl Future<Output = Result<Option<&Session>>>,
    recreated_oids: &HashSet<u32>,
) -> Result<BTreeSet<EntryId>> {
    let mut ids = list_candidates(old, new, recreated_oids);
    if ids.is_empty() {
        return Ok(ids);
    }
    let Some(ancestor) = ancestor.await? else {
        return Ok(BTreeSet::new());
    };
    let oids = Vec::from_iter(ids.iter().map(|id| id.address.oid));
    let shared = list_entries(ancestor, HAS_OID, &[&oids]).await?;
    ids.retain(|id| shared.contains_key(id));
    Ok(ids)
}

fn list_candidates(
    old: &Entries,
    new: &Entries,
    recreated_oids: &HashSet<u32>,
) -> BTreeSet<EntryId> {
    let holders: HashMap<_, _> = new
        .values()
        .map(|it| ((&it.id.catalog, &it.description), it.id.address))
        .collect();
    let is_replaced = |entry: &&Entry| {
        let holder = holders.get(&(&entry.id.catalog, &entry.description));
        entry.id.address.sub == 0 && holder.is_some_and(|address| *address != entry.id.address)
    };
    let mut excluded =
        HashSet::<_>::from_iter(recreated_oids.iter().copied().map(Address::from_relation));
    // A detached table is only attached again.
    for table in old.values().filter(|it| it.id.catalog == "pg_class") {
        if new
            .get(&table.id)
            .is_some_and(|now| now.description == table.description)
        {
            excluded.remove(&table.id.address);
        }
    }
    excluded.extend(
        old.values()
            .filter(is_replaced)
            .map(|entry| entry.id.address),
    );
    let is_renamed = |entry: &&Entry| {
        let table = entry.table_oid.map(Address::from_relation);
        let mut addresses = table
            .into_iter()
            .chain([entry.id.address.get_whole_object()]);
        new.get(&entry.id)
            .is_some_and(|now| now.description != entry.description)
            && !addresses.any(|address| excluded.contains(&address))
    };
    let candidates = Vec::from_iter(old.values().filter(is_renamed));
    // A table returns under its old name, so its renamed schema is created again with what the table needs.
    let has_recreated_table = |schema: &&Entry| {
        schema.id.catalog == "pg_namespace"
            && old.values().any(|table| {
                (table.id.address.get_relation_oid())
                    .is_some_and(|oid| recreated_oids.contains(&oid))
                    && table.fields.get("relnamespace") == schema.fields.get("oid")
            })
    };
    if candidates.iter().any(has_recreated_table) {
        return BTreeSet::new();
    }
    candidates.iter().map(|entry| entry.id.clone()).collect()
}

/// Keeps the old `names` of the `renamed` objects. A column that has taken one of them gets another.
pub(crate) fn select_temporary_names(
    mut names: Names,
    renamed: &BTreeSet<EntryId>,
    new: &Entries,
) -> Names {
    let addresses: HashSet<Address> = renamed.iter().map(|id| id.address).collect();
    names.retain(|address, _| addresses.contains(address));
    let columns = names.iter().filter(|(address, _)| address.sub > 0);
    let column_names: HashSet<_> = columns
        .map(|(address, it)| (address.oid, it.name.clone()))
        .collect();
    for Entry { id, fields, .. } in new.values() {
        if let Some(name) = fields.get("attname").and_then(|name| name.as_str())
            && column_names.contains(&(id.address.oid, name.to_owned()))
        {
            names.entry(id.address).or_insert(Name {
                name: format!("bunting_diff_{}", id.address.sub),
                namespace: None,
            });
        }
    }
    names
}
