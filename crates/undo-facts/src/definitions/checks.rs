//! Follows the `NOT VALID` checks that later undos have recreated.

use crate::definitions::SchemaReversal;
use crate::ledger::find_new_oid;
use pg_session::Session;
use std::collections::HashSet;
use undo_plan::Result;
use undo_plan::definitions::changes::Change;
use undo_plan::definitions::entries::Address;

pub(crate) const PG_CONSTRAINT_OID: u32 = 2606;

impl SchemaReversal {
    /// Gives the current OID to each `NOT VALID` check of the step that a later undo has dropped and added again.
    pub async fn follow_recreated_checks(&mut self, now: &Session) -> Result<()> {
        let is_dropped = |change: &&Change| matches!(change, Change::Drop(it) if it.id.catalog == "pg_constraint");
        let surviving = self.changes.iter().filter(|it| !is_dropped(it));
        let mut addresses = HashSet::<_>::from_iter(surviving.map(Change::get_address));
        addresses.retain(|it| it.class == PG_CONSTRAINT_OID);
        for old in addresses {
            let new = Address {
                oid: find_new_oid(now, "pg_constraint", old.oid).await?,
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
}
