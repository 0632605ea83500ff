//! Finds the sequences that a step put in the place of others.

use crate::definitions::SchemaReversal;
use pg_session::Session;
use serde::Deserialize;
use std::collections::{BTreeMap, HashMap, HashSet};
use undo_plan::Result;
use undo_plan::definitions::changes::Change;

/// Each sequence, once for its name and once for each column that it serves.
const LIST_USES: &str = "
SELECT seqrelid::int8 AS oid, seqrelid::regclass AS name, table_oid::int8, coalesce(table_oid || ' ' || number, seqrelid::regclass::text) AS purpose
FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid AND relpersistence <> 't', LATERAL (
  SELECT NULL::oid, NULL::int
  UNION SELECT refobjid, refobjsubid FROM pg_depend WHERE (classid, objid) = (c.tableoid, c.oid) AND refobjsubid > 0
  UNION SELECT adrelid, adnum FROM pg_depend JOIN pg_attrdef d ON (d.tableoid, d.oid) = (classid, objid)
  WHERE (refclassid, refobjid) = (c.tableoid, c.oid)) uses (table_oid, number)";

#[derive(Deserialize)]
struct SequenceUse {
    oid: u32,
    name: String,
    table_oid: Option<u32>,
    /// Identifies the column, or is the name.
    purpose: String,
}

pub struct Replacement {
    pub old_oid: u32,
    /// Before the step.
    pub old_name: String,
    pub new_oid: u32,
    /// The undo drops the new sequence.
    pub is_created: bool,
    pub table_oids: Vec<u32>,
}

impl SchemaReversal {
    pub async fn read_replaced_sequences(
        &mut self,
        before: &Session,
        after: &Session,
    ) -> Result<()> {
        let mut changes = Vec::from_iter(&self.changes);
        changes.retain(|it| matches!(&*it.get_entry().id.catalog, "pg_attrdef" | "pg_sequence"));
        if changes.is_empty() {
            return Ok(());
        }
        let table_oids: HashSet<_> = changes
            .iter()
            .filter_map(|it| it.get_entry().table_oid)
            .collect();
        changes.retain(|it| matches!(it, Change::Create(_)));
        let created_oids: HashSet<_> = changes.iter().map(|it| it.get_address().oid).collect();
        let (old_uses, new_uses): (Vec<SequenceUse>, Vec<SequenceUse>) = tokio::try_join!(
            before.query_records(LIST_USES, &[]),
            after.query_records(LIST_USES, &[])
        )?;
        let mut predecessors = HashMap::<_, Vec<_>>::new();
        for old in &old_uses {
            predecessors.entry(&old.purpose).or_default().push(old);
        }
        let mut replacements = BTreeMap::new();
        for new in &new_uses {
            let is_created = created_oids.contains(&new.oid);
            let is_reversed = new
                .table_oid
                .map_or(is_created, |oid| table_oids.contains(&oid));
            let old_uses = predecessors
                .get(&new.purpose)
                .filter(|uses| is_reversed && uses.iter().all(|old| old.oid != new.oid));
            for old in old_uses.into_iter().flatten() {
                let replacement = replacements
                    .entry((old.oid, new.oid))
                    .or_insert(Replacement {
                        old_oid: old.oid,
                        old_name: old.name.clone(),
                        new_oid: new.oid,
                        is_created,
                        table_oids: Vec::new(),
                    });
                replacement.table_oids.extend(new.table_oid);
            }
        }
        self.replaced_sequences = replacements.into_values().collect();
        Ok(())
    }
}
