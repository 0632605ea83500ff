//! Makes a sequence that returns to a column or a name continue after the one that the step put there.

use super::SchemaReversal;
use super::changes::Change;
use crate::executor::transaction::Transaction;
use crate::sql::format_literal;
use crate::{Result, Session};
use serde::Deserialize;
use std::collections::{BTreeMap, HashMap, HashSet};
use types::names::TRUSTED_STATEMENT_PREFIX;

/// `(old_oid, value)`: the last values of the replacing sequences.
const ISSUED_VALUES: &str = "pg_temp.undo_issued_values";

/// Each sequence, once for its name and once for each column that it serves.
const LIST_USES: &str = "
SELECT seqrelid::int8 AS oid, seqrelid::regclass AS name, table_oid::int8, coalesce(table_oid || ' ' || number, seqrelid::regclass::text) AS purpose
FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid AND relpersistence <> 't', LATERAL (
  SELECT NULL::oid, NULL::int
  UNION SELECT refobjid, refobjsubid FROM pg_depend WHERE (classid, objid) = (c.tableoid, c.oid) AND refobjsubid > 0
  UNION SELECT adrelid, adnum FROM pg_depend JOIN pg_attrdef d ON (d.tableoid, d.oid) = (classid, objid)
  WHERE (refclassid, refobjid) = (c.tableoid, c.oid)) uses (table_oid, number)";

/// The statements that end the use of the sequence $1 by the tables $2, or with $3 by anyone, and store its value for $4.
/// A change to the same owner only takes the lock.
const FORMAT_READ: &str = "
SELECT concat((SELECT 'LOCK ' || string_agg(oid::regclass::text, ', ') || '; ' FROM pg_class WHERE oid = ANY ($2) AND relkind IN ('r', 'p')),
  CASE WHEN $3 THEN format('ALTER SEQUENCE %s OWNER TO %s; ', oid::regclass, relowner::regrole) END,
  format('INSERT INTO %s SELECT %s, last_value FROM %s WHERE is_called', $5::text, $4::oid, oid::regclass))
FROM pg_class WHERE oid = $1";

#[derive(Deserialize)]
struct SequenceUse {
    oid: u32,
    name: String,
    table_oid: Option<u32>,
    /// Identifies the column, or is the name.
    purpose: String,
}

pub(super) struct Replacement {
    old_oid: u32,
    /// Before the step.
    old_name: String,
    new_oid: u32,
    /// The undo drops the new sequence.
    is_created: bool,
    table_oids: Vec<u32>,
}

impl SchemaReversal {
    pub(super) async fn read_replaced_sequences(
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

    /// Must precede the drop of the replacing sequences.
    pub(super) async fn read_issued_values(&self, transaction: &mut Transaction<'_>) -> Result<()> {
        for it in &self.replaced_sequences {
            let statements: Vec<String> = transaction
                .session
                .query_values(
                    FORMAT_READ,
                    &[
                        &it.new_oid,
                        &it.table_oids,
                        &it.is_created,
                        &it.old_oid,
                        &ISSUED_VALUES,
                    ],
                )
                .await?;
            let statement = format!(
                "CREATE TEMP TABLE IF NOT EXISTS {ISSUED_VALUES} (old_oid oid, value int8) ON COMMIT DROP; {}",
                statements.concat()
            );
            transaction.run_statement(statement).await?;
        }
        Ok(())
    }

    /// The objects must have their `names`.
    pub(super) async fn advance_replaced_sequences(
        &self,
        transaction: &mut Transaction<'_>,
    ) -> Result<()> {
        for Replacement {
            old_oid, old_name, ..
        } in &self.replaced_sequences
        {
            let query = "SELECT seqrelid FROM pg_sequence WHERE seqrelid = to_regclass($1)";
            if transaction
                .session
                .query_values::<u32>(query, &[old_name])
                .await?
                .is_empty()
            {
                continue;
            }
            let literal = format_literal(old_name);
            let statement = format!(
                "{TRUSTED_STATEMENT_PREFIX}SELECT setval({literal}, (
  SELECT value FROM {ISSUED_VALUES}, {old_name}, pg_sequence
  WHERE old_oid = {old_oid} AND seqrelid = {literal}::regclass AND value BETWEEN seqmin AND seqmax
    AND sign(seqincrement::numeric) * (value::numeric - last_value) >= is_called::int
  ORDER BY sign(seqincrement::numeric) * value DESC LIMIT 1))"
            );
            transaction.run_statement(statement).await?;
        }
        Ok(())
    }
}
