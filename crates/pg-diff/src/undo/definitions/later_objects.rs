//! Keeps a restored definition from overwriting a later object, or from attaching to one by its name.

use super::changes::Change;
use super::entries::{Address, list_entries};
use super::objects::list_objects;
use super::{SchemaReversal, report_conflict};
use crate::executor::catalog::list_columns;
use crate::executor::recreated_columns::find_current_number;
use crate::executor::recreated_objects::find_new_oid;
use crate::executor::transaction::Transaction;
use crate::{Result, Session};
use std::collections::HashSet;

const PG_CLASS_OID: u32 = 1259;
const PG_CONSTRAINT_OID: u32 = 2606;

/// The table with the name $1 in the schema with the name $2.
const FIND_TABLE: &str = "
SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE (relname, nspname) = ($1, $2) AND relkind IN ('r', 'p')";

impl SchemaReversal {
    /// Gives the current OID to each `NOT VALID` check of the step that a later undo has dropped and added again.
    pub(crate) async fn follow_recreated_checks(&mut self, now: &Session) -> Result<()> {
        let is_dropped = |change: &&Change| matches!(change, Change::Drop(it) if it.id.catalog == "pg_constraint");
        let surviving = self.changes.iter().filter(|it| !is_dropped(it));
        let mut addresses = HashSet::<_>::from_iter(surviving.map(Change::get_address));
        addresses.retain(|it| it.class == PG_CONSTRAINT_OID);
        for old in addresses {
            let new = Address {
                oid: find_new_oid(now, old.oid).await?,
                ..old
            };
            if new == old {
                continue;
            }
            let entries = self.changes.iter_mut().flat_map(|change| match change {
                Change::Drop(entry) | Change::Create(entry) => vec![entry],
                Change::Alter { old, new, .. } => vec![old, new],
            });
            for entry in entries.filter(|it| it.id.address == old) {
                entry.id.address = new;
                // The expression was parsed again, and no command changes it.
                entry
                    .fields
                    .retain(|name, _| !matches!(&**name, "oid" | "conbin"));
            }
            let statements = self.removal.statements.iter_mut();
            statements
                .filter(|it| it.address == old)
                .for_each(|it| it.address = new);
            if let Some(name) = self.names.remove(&old) {
                self.names.insert(new, name);
            }
        }
        Ok(())
    }

    /// Fails if a later commit has set a default or a comment where the step dropped one. No command fails on that.
    /// The objects must have their `names`.
    pub(super) async fn check_later_properties(
        &self,
        transaction: &mut Transaction<'_>,
    ) -> Result<()> {
        let dropped = Vec::from_iter(self.changes.iter().filter_map(|change| match change {
            Change::Drop(entry)
                if matches!(&*entry.id.catalog, "pg_attrdef" | "pg_description") =>
            {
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
    pub(super) async fn check_required_tables(
        &self,
        transaction: &mut Transaction<'_>,
        reversals: &[Self],
    ) -> Result<()> {
        let session = transaction.session;
        let changes = reversals.iter().flat_map(|it| &it.changes);
        let mut known: HashSet<Address> = changes
            .filter(|it| matches!(it, Change::Drop(entry) if matches!(&*entry.id.catalog, "pg_class" | "pg_attribute")))
            .map(Change::get_address)
            .collect();
        let mut required = Vec::from_iter(self.names.keys().copied());
        required.retain(|it| it.class == PG_CLASS_OID && !known.contains(it));
        known.extend(
            list_objects(session, &required)
                .await?
                .iter()
                .map(|it| it.address),
        );
        for address in required.iter().filter(|it| !known.contains(it)) {
            let (Address { oid, sub, .. }, name) = (*address, &self.names[address]);
            let is_replaced = match name.get_schema_address().and_then(|it| self.names.get(&it)) {
                Some(schema) => {
                    let holders: Vec<u32> = session
                        .query_values(FIND_TABLE, &[&name.name, &schema.name])
                        .await?;
                    !holders.is_empty() && holders != [find_new_oid(session, oid).await?]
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
}
