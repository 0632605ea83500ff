//! Reads the tables that get a partition or an inheritance child back, or lose one.

use crate::catalog::list_columns;
use crate::definitions::SchemaReversal;
use pg_session::Session;
use undo_plan::Result;
use undo_plan::catalog::Column;
use undo_plan::definitions::changes::Change;
use undo_plan::definitions::entries::Address;
use undo_plan::positions::Cut;

/// The foreign keys that the partitions $1 have from their parents.
const LIST_INHERITED_KEYS: &str = "
SELECT k.tableoid::int8 AS class, k.oid::int8, 0 AS sub FROM pg_constraint k JOIN pg_constraint parent ON parent.oid = k.conparentid
WHERE k.contype = 'f' AND k.conrelid = ANY ($1) AND parent.conrelid <> k.conrelid ORDER BY k.oid";

/// The indexes of the partitioned table $1 that lack a valid index of one of its partitions $2. Only an invalid one can.
const LIST_INCOMPLETE_INDEXES: &str = "
SELECT indexrelid FROM pg_index parent JOIN pg_class c ON c.oid = indexrelid
WHERE indrelid = $1 AND relkind = 'I' AND NOT indisvalid AND NOT $2::oid[] <@ ARRAY(
  SELECT child.indrelid FROM pg_inherits JOIN pg_index child ON child.indexrelid = inhrelid
  WHERE inhparent = parent.indexrelid AND child.indisvalid)";

pub struct Parent {
    pub oid: u32,
    /// Before the step.
    pub columns: Vec<Column>,
    /// Those of its children that the step has detached or dropped.
    child_oids: Vec<u32>,
    /// Those of its indexes that did not cover one of `child_oids` before the step.
    pub incomplete_index_oids: Vec<u32>,
    pub step_end: Cut,
}

impl SchemaReversal {
    /// Returns the tables that become partitions or inheritance children again.
    pub fn list_child_oids(&self) -> Vec<u32> {
        let detached = self
            .changes
            .iter()
            .filter(|it| matches!(it, Change::Drop(entry) if entry.id.catalog == "pg_inherits"));
        detached.map(|it| it.get_address().oid).collect()
    }

    pub(crate) async fn list_inherited_keys(&self, after: &Session) -> Result<Vec<Address>> {
        let attached = (self.changes.iter())
            .filter(|it| matches!(it, Change::Create(entry) if entry.id.catalog == "pg_inherits"));
        let oids = Vec::from_iter(attached.map(|it| it.get_address().oid));
        if oids.is_empty() {
            return Ok(Vec::new());
        }
        after.query_records(LIST_INHERITED_KEYS, &[&oids]).await
    }

    pub async fn read_parents(&mut self, before: &Session, step_end: Cut) -> Result<()> {
        let child_oids = self.list_child_oids();
        let query = "SELECT DISTINCT oid FROM pg_inherits JOIN pg_class ON oid = inhparent \
                     WHERE inhrelid = ANY ($1) AND relkind IN ('r', 'p')";
        for oid in before.query_values(query, &[&child_oids]).await? {
            let columns = list_columns(before, oid).await?;
            let query =
                "SELECT inhrelid FROM pg_inherits WHERE inhrelid = ANY ($1) AND inhparent = $2";
            let child_oids: Vec<u32> = before.query_values(query, &[&child_oids, &oid]).await?;
            self.parents.push(Parent {
                oid,
                columns,
                incomplete_index_oids: before
                    .query_values(LIST_INCOMPLETE_INDEXES, &[&oid, &child_oids])
                    .await?,
                child_oids,
                step_end,
            });
        }
        Ok(())
    }

    /// Iterates over the old OID of each child that returns, that of its parent, and the end of the step.
    pub fn iter_detached_children(&self) -> impl Iterator<Item = (u32, u32, Cut)> {
        self.parents.iter().flat_map(|parent| {
            parent
                .child_oids
                .iter()
                .map(|oid| (*oid, parent.oid, parent.step_end))
        })
    }
}
