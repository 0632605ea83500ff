use serde_json::{Value, json};
use undo_plan::definitions::changes::{
    Change, keep_replaced_schemas, list_changes, list_irreversible,
};
use undo_plan::definitions::creation::Creation;
use undo_plan::definitions::entries::{Entries, Entry};

fn build_entry(catalog: &str, oid: u32, fields: Value) -> Entry {
    let entry = json!({
        "oid": oid, "class": 1, "sub": 0, "catalog": catalog, "key": "", "table_oid": null,
        "fields": fields, "description": "object", "definition": "",
    });
    serde_json::from_value(entry).unwrap()
}

#[test]
fn only_listed_fields_are_reversible() {
    for (catalog, fields, is_reversible) in [
        ("pg_attribute", &["attname", "attnotnull"][..], true),
        ("pg_attribute", &["atttypid", "attstorage"], true),
        ("pg_attribute", &["attstorage"], false),
        ("pg_attribute", &["atttypmod", "attacl"], false),
        ("pg_proc", &["prosrc", "provolatile"], true),
        ("pg_proc", &["prosrc", "proowner"], false),
        ("pg_type", &["labels"], true),
        ("pg_type", &["attributes"], false),
    ] {
        let [before, after] = [1, 2].map(|value| {
            let entry = build_entry(
                catalog,
                7,
                fields.iter().map(|name| (*name, value)).collect(),
            );
            Entries::from([(entry.id.clone(), entry)])
        });
        let changes = list_changes(before, after);
        let irreversible = list_irreversible(&changes, [&Creation::default(); 2]);
        assert_eq!(
            (changes.len(), irreversible.is_empty()),
            (1, is_reversible),
            "{fields:?}"
        );
    }
}

#[test]
fn a_created_schema_stands_in_only_for_a_dropped_schema() {
    let [old, new, table] = [("pg_namespace", 1), ("pg_namespace", 2), ("pg_class", 3)]
        .map(|(catalog, oid)| build_entry(catalog, oid, json!({})));
    let (mut selected, mut left_out) = (
        vec![Change::Drop(old), Change::Drop(table)],
        vec![Change::Create(new)],
    );
    keep_replaced_schemas(&mut selected, &mut left_out);
    assert_eq!(
        Vec::from_iter(selected.iter().map(|it| it.get_address().oid)),
        [3]
    );
}
