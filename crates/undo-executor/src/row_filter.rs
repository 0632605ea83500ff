//! Finds the staged changes for which the condition of `--where` is true.

use crate::conditions::Condition;
use crate::transaction::Transaction;
use pg_session::Session;
use undo_facts::Facts;
use undo_facts::catalog::{find_table, list_columns};
use undo_plan::Result;
use undo_plan::sql::join_list;
use undo_plan::statements::wide_tables::StagedValue;
use undo_plan::target::{Target, TargetColumn};

/// The IDs of the changes that satisfy the condition.
pub(crate) const MATCHES: &str = "pg_temp.undo_matches";

/// Returns the temporary table of the IDs of the other changes.
pub(crate) fn format_unmatched_table(target: &Target) -> String {
    format!("{}_unmatched", target.staging)
}

/// A column that is newer than a change has a staged value only in a deleted row, which gets its first value.
fn is_readable(target: &Target, column: &TargetColumn) -> bool {
    column.is_in_every_batch
        || !(target.has_inserts()
            || target.has_updates()
            || column.definition.generation_expression.is_some())
}

pub(crate) struct RowFilter {
    /// One for each target.
    conditions: Vec<Condition>,
}

impl RowFilter {
    /// Returns `None` if the request has no condition.
    pub async fn create(
        transaction: &mut Transaction<'_>,
        facts: &Facts,
        targets: &[Target<'_>],
    ) -> Result<Option<Self>> {
        let (Some(text), session) = (&facts.options.condition, transaction.session) else {
            return Ok(None);
        };
        transaction.create_table(MATCHES, "id int8").await?;
        let mut conditions = Vec::new();
        for (index, target) in targets.iter().enumerate() {
            let (readable, added): (Vec<_>, Vec<_>) = target
                .columns
                .iter()
                .partition(|it| is_readable(target, it));
            let columns = Vec::from_iter(readable.iter().map(|it| &it.definition));
            let added_names = Vec::from_iter(added.iter().map(|it| &*it.definition.name));
            let table = &target.table.root_name;
            let condition = Condition::create(session, index, table, &columns, &added_names, text);
            conditions.push(condition.await.map_err(|mut error| {
                if !added.is_empty() {
                    let names = join_list(added.iter().map(|it| &it.definition.quoted_name));
                    error.message += &format!(". It cannot read the columns that the rows did not have before the commits: {names}");
                }
                error
            })?);
        }
        // A wrong condition is an error even if its table has no change.
        let selected_oids = facts
            .ledger
            .iter()
            .flat_map(|it| &it.selected_oids)
            .flatten();
        if targets.is_empty()
            && let Some(oid) = selected_oids.max()
            && let Some(table) = find_table(session, *oid).await?
        {
            let columns = list_columns(session, *oid).await?;
            let columns = Vec::from_iter(&columns);
            conditions
                .push(Condition::create(session, 0, &table.root_name, &columns, &[], text).await?);
        }
        Ok(Some(Self { conditions }))
    }

    /// Tests one `version` of each change of the target with `index`.
    async fn add_matches(
        &self,
        session: &Session,
        (index, target): (usize, &Target<'_>),
        version: &str,
        get_value: fn(&TargetColumn) -> &StagedValue,
    ) -> Result<()> {
        let (condition, columns) = (&self.conditions[index], target.columns.iter());
        let values = columns
            .filter(|it| is_readable(target, it))
            .map(|it| get_value(it).format_value("s"));
        let insert = format!(
            "INSERT INTO {MATCHES} SELECT id FROM {} s WHERE CASE WHEN {version} IS NOT NULL THEN {} END",
            target.staging,
            condition.format_call(values)
        );
        let result = session.run_statements(&insert).await;
        result.map_err(|error| condition.explain_error(error))
    }

    /// Must precede the masking of columns, which replaces old values. A joined change has the ID of its first part.
    pub async fn test_old_versions(
        &self,
        session: &Session,
        index: usize,
        target: &Target<'_>,
    ) -> Result<()> {
        self.add_matches(session, (index, target), "old_version", |it| &it.old)
            .await
    }

    /// Must follow the joining of the changes. Either half of a move selects both.
    pub async fn test_new_versions(
        self,
        transaction: &mut Transaction<'_>,
        targets: &[Target<'_>],
    ) -> Result<()> {
        let session = transaction.session;
        for target in targets.iter().enumerate() {
            self.add_matches(session, target, "new_version", |it| &it.new)
                .await?;
        }
        transaction
            .replace_with_rows(transaction.get_script_length(), MATCHES)
            .await?;
        for target in targets {
            let query = format!("SELECT id FROM {} EXCEPT TABLE {MATCHES}", target.staging);
            transaction
                .create_table_as(&format_unmatched_table(target), &query)
                .await?;
        }
        Ok(())
    }
}
