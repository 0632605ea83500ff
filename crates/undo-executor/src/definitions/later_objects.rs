//! Keeps a restored definition from overwriting a later object, or from attaching to one by its name.

use crate::recreated_columns::find_current_number;
use crate::transaction::Transaction;
use std::collections::HashSet;
use undo_facts::catalog::list_columns;
use undo_facts::definitions::SchemaReversal;
use undo_facts::definitions::entries::list_entries;
use undo_facts::definitions::objects::list_objects;
use undo_facts::ledger::find_new_oid;
use undo_plan::Result;
use undo_plan::definitions::changes::Change;
use undo_plan::definitions::entries::{Address, PG_CLASS_OID};
use undo_plan::refusals::report_conflict;

/// The table with the name $1 in the schema with the name $2.
const FIND_TABLE: &str = "
SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE (relname, nspname) = ($1, $2) AND relkind IN ('r', 'p')";

/// Fails if a later commit has set a default or a comment where the step dropped one. No command fails on that.
/// The objects must have their `names`.
pub(crate) async fn check_later_properties(
    reversal: &SchemaReversal,
    transaction: &mut Transaction<'_>,
) -> Result<()> {
    let dropped = Vec::from_iter(reversal.changes.iter().filter_map(|change| match change {
        Change::Drop(entry) if matches!(&*entry.id.catalog, "pg_attrdef" | "pg_description") => {
            Some(entry)
        }
        _ => None,
    }));
    if dropped.is_empty() {
        return Ok(());
    }
    let oids = Vec::from_iter(
        dropped
            .iter()
            .map(|it| it.table_oid.unwrap_or(it.id.address.oid)),
    );
    let condition =
        "catalog IN ('pg_attrdef', 'pg_description') AND coalesce(table_oid, oid) = ANY ($1)";
    for later in list_entries(transaction.session, condition, &[&oids])
        .await?
        .values()
    {
        if dropped.iter().any(|old| {
            let is_same_default = old.table_oid.is_some()
                && (old.table_oid, &old.description) == (later.table_oid, &later.description);
            (old.id == later.id || is_same_default) && old.definition != later.definition
        }) {
            transaction.is_refused = true;
            let kind = if later.table_oid.is_some() {
                "the"
            } else {
                "the comment on"
            };
            return Err(report_conflict(format!(
                "a later commit has set {kind} {}",
                later.description
            )));
        }
    }
    Ok(())
}

/// Fails if the statements name a table or column that was dropped, and another one has that name now.
/// One that `reversals` or an earlier undo recreated is the same. The objects must have their `names`.
pub(crate) async fn check_required_tables(
    reversal: &SchemaReversal,
    transaction: &mut Transaction<'_>,
    reversals: &[SchemaReversal],
) -> Result<()> {
    let session = transaction.session;
    let changes = reversals.iter().flat_map(|it| &it.changes);
    let mut known: HashSet<Address> = changes
            .filter(|it| matches!(it, Change::Drop(entry) if matches!(&*entry.id.catalog, "pg_class" | "pg_attribute")))
            .map(Change::get_address)
            .collect();
    let mut required = Vec::from_iter(reversal.names.keys().copied());
    required.retain(|it| it.class == PG_CLASS_OID && !known.contains(it));
    known.extend(
        list_objects(session, &required)
            .await?
            .iter()
            .map(|it| it.address),
    );
    for address in required.iter().filter(|it| !known.contains(it)) {
        let (Address { oid, sub, .. }, name) = (*address, &reversal.names[address]);
        let is_replaced = match name
            .get_schema_address()
            .and_then(|it| reversal.names.get(&it))
        {
            Some(schema) => {
                let holders: Vec<u32> = session
                    .query_values(FIND_TABLE, &[&name.name, &schema.name])
                    .await?;
                !holders.is_empty() && holders != [find_new_oid(session, "pg_class", oid).await?]
            }
            None => {
                let columns = list_columns(session, oid).await?;
                match columns.iter().find(|it| it.name == name.name) {
                    Some(holder) => {
                        find_current_number(session, oid, sub as i16, &columns).await?
                            != Some(holder.number)
                    }
                    None => false,
                }
            }
        };
        if is_replaced {
            transaction.is_refused = true;
            let kind = if sub == 0 { "table" } else { "column" };
            return Err(report_conflict(format!(
                "a restored definition needs the dropped {kind} {:?}, and another {kind} has that name",
                name.name
            )));
        }
    }
    Ok(())
}
