//! Reads the tables that get a partition or an inheritance child back.

use crate::catalog::list_columns;
use crate::definitions::SchemaReversal;
use pg_session::Session;
use undo_plan::Result;
use undo_plan::catalog::Column;
use undo_plan::definitions::changes::Change;
use undo_plan::positions::Cut;

pub struct Parent {
    pub oid: u32,
    /// Before the step.
    pub columns: Vec<Column>,
    /// Those of its children that the step has detached or dropped.
    child_oids: Vec<u32>,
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

    pub async fn read_parents(&mut self, before: &Session, step_end: Cut) -> Result<()> {
        let child_oids = self.list_child_oids();
        let query = "SELECT DISTINCT oid FROM pg_inherits JOIN pg_class ON oid = inhparent \
                     WHERE inhrelid = ANY ($1) AND relkind IN ('r', 'p')";
        for oid in before.query_values(query, &[&child_oids]).await? {
            let columns = list_columns(before, oid).await?;
            let query =
                "SELECT inhrelid FROM pg_inherits WHERE inhrelid = ANY ($1) AND inhparent = $2";
            self.parents.push(Parent {
                oid,
                columns,
                child_oids: before.query_values(query, &[&child_oids, &oid]).await?,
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
