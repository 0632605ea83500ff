//! Decides what the restored rows get in the columns that were added or converted since, and reports the dropped ones.
//!
//! **Invariant:** a value that the log does not prove comes from `--set`, or the undo is refused. The result names
//! each column in which a restored row gets or loses a value.

use crate::converted_columns::{Conversion, list_converted_columns};
use crate::expressions::{ComputedColumn, Expression, compute_columns};
use crate::initial_values::{AddedColumns, InitialValue};
use crate::privileges::plan_row_security_bypass;
use crate::transaction::Transaction;
use outcomes::{OperationError, RowChangeKind, UndoColumn, UndoColumnAction};
use pg_session::Session;
use std::collections::{BTreeMap, BTreeSet};
use undo_facts::catalog::find_table;
use undo_facts::catalog::list_columns;
use undo_facts::definitions::SchemaReversal;
use undo_facts::ledger::has_reversed_table;
use undo_facts::sessions::Snapshots;
use undo_plan::Result;
use undo_plan::catalog::Column;
use undo_plan::changes::STEP_SHIFT;
use undo_plan::ledger::Ledger;
use undo_plan::options::Options;
use undo_plan::positions::Cut;
use undo_plan::refusals::{refuse_request, refuse_reversal};
use undo_plan::sql::{format_nullable, join_list, join_with};
use undo_plan::statements::apply::disable_replica_triggers;
use undo_plan::statements::stage::{MOVES, REPLACEMENTS};
use undo_plan::target::Target;

/// The schema and the name of the tables $1 and of their ancestors.
const LIST_TABLE_NAMES: &str = "
WITH RECURSIVE tables (oid) AS (SELECT unnest($1::oid[]) UNION SELECT inhparent FROM tables JOIN pg_inherits ON inhrelid = oid)
SELECT ARRAY[nspname, relname]::text[] FROM tables JOIN pg_class USING (oid) JOIN pg_namespace n ON n.oid = relnamespace";

/// One `--set`.
struct Assignment<'a> {
    name: &'a str,
    /// The schema and the table, as far as `name` has them.
    qualifiers: Vec<String>,
    column_name: String,
    expression: &'a str,
    is_used: bool,
}

/// What happens to one column of a target, if the undo restores rows of one step.
struct Outcome {
    column: UndoColumn,
    step_index: u64,
    /// It also holds if the undo restores no deleted row.
    affects_updates: bool,
    /// Why the undo cannot choose the value. Continues "column C".
    refusal: Option<String>,
}

pub(crate) struct LaterColumns<'a> {
    snapshots: &'a dyn Snapshots,
    options: &'a Options,
    assignments: Vec<Assignment<'a>>,
    /// By table OID.
    outcomes: BTreeMap<u32, Vec<Outcome>>,
    /// By table OID: the columns of its first step.
    old_names: BTreeMap<u32, String>,
    reported: BTreeSet<UndoColumn>,
}

fn is_default(expression: &str) -> bool {
    expression.trim().eq_ignore_ascii_case("DEFAULT")
}

fn describe_column(
    table: &str,
    column: &Column,
    action: UndoColumnAction,
    value: Option<&str>,
) -> UndoColumn {
    UndoColumn {
        table: table.to_owned(),
        column: column.quoted_name.clone(),
        action,
        value: value.map(str::to_owned),
    }
}

/// `causes` has a quoted column name and its `Outcome::refusal`. `operands` tells what an expression can read.
fn refuse_columns(table: &str, causes: &BTreeMap<&str, &str>, operands: &str) -> OperationError {
    let flags = causes
        .keys()
        .map(|name| format!("--set '{}=SQL'", name.replace('\'', r"'\''")));
    refuse_reversal(format!(
        "the rows of {table}, because {}.\nState their values with {}, where SQL is DEFAULT or {operands}.",
        join_with(
            "; ",
            causes
                .iter()
                .map(|(name, cause)| format!("column {name} {cause}"))
        ),
        join_with(" ", flags)
    ))
}

impl<'a> LaterColumns<'a> {
    pub async fn parse_assignments(
        session: &Session,
        snapshots: &'a dyn Snapshots,
        options: &'a Options,
    ) -> Result<Self> {
        let mut assignments = Vec::new();
        for (name, expression) in &options.assignments {
            let mut qualifiers: Vec<String> = session
                .query_values("SELECT unnest(parse_ident($1))", &[name])
                .await?;
            assignments.push(Assignment {
                name,
                column_name: qualifiers.pop().unwrap_or_default(),
                qualifiers,
                expression,
                is_used: false,
            });
        }
        // The most specific one applies.
        assignments.sort_by_key(|it| std::cmp::Reverse(it.qualifiers.len()));
        Ok(Self {
            snapshots,
            options,
            assignments,
            outcomes: BTreeMap::new(),
            old_names: BTreeMap::new(),
            reported: BTreeSet::new(),
        })
    }

    async fn list_table_names(
        &self,
        session: &Session,
        table_oids: &[u32],
    ) -> Result<Vec<Vec<String>>> {
        if self.assignments.is_empty() {
            return Ok(Vec::new());
        }
        session.query_values(LIST_TABLE_NAMES, &[&table_oids]).await
    }

    /// A name without a table applies only to a column that `is_later`: added or converted since.
    fn find_expression(
        &mut self,
        table_names: &[Vec<String>],
        column: &Column,
        is_later: bool,
    ) -> Option<&'a str> {
        let assignment = self.assignments.iter_mut().find(|it| {
            it.column_name == column.name
                && column.generation_expression.is_none()
                && (is_later || !it.qualifiers.is_empty())
                && table_names
                    .iter()
                    .any(|names| names.ends_with(&it.qualifiers))
        })?;
        assignment.is_used = true;
        Some(assignment.expression)
    }

    /// Gives the batches of `target` the values of its later columns. Returns the reason of a conflict for all its changes.
    pub async fn adapt_target(
        &mut self,
        transaction: &Transaction<'_>,
        target: &mut Target<'_>,
        reversals: &[SchemaReversal],
    ) -> Result<Option<String>> {
        let Some(history) = target.history else {
            return Ok(None);
        };
        let session = transaction.session;
        let names = self
            .list_table_names(session, &[target.table.oid, history.root_oid])
            .await?;
        let columns = Vec::from_iter(target.columns.iter().map(|it| it.definition.clone()));
        let sources = target.batches.last().into_iter().flat_map(|it| &it.columns);
        self.old_names.insert(
            target.table.oid,
            join_list(sources.map(|it| &it.definition.quoted_name)),
        );
        let (mut outcomes, mut defaults) = (Vec::new(), BTreeSet::new());
        for index in 0..target.batches.len() {
            let mut converted = list_converted_columns(
                session,
                self.snapshots,
                target,
                index,
                self.options.is_partial(),
            )
            .await?;
            let (batch, mut computed) = (&target.batches[index], Vec::new());
            for column in &columns {
                let (source_index, conversion) = (
                    target.find_source(index, column),
                    converted.remove(&column.number),
                );
                let assigned = self.find_expression(
                    &names,
                    column,
                    source_index.is_none() || conversion.is_some(),
                );
                // `fill_required_columns` applies that assignment, to other rows.
                let mut recreated = reversals.iter().flat_map(|it| &it.recreated_columns);
                let is_required = recreated.any(|it| {
                    it.is_required && (it.table_oid, &it.name) == (history.oid, &column.name)
                });
                let assigned = assigned.filter(|_| !is_required);
                let name = &column.quoted_name;
                let (expression, action) = match (assigned, conversion) {
                    (_, Some(Conversion::WithinStep)) => {
                        return Ok(Some(format!("the type of column {name} has changed")));
                    }
                    (Some(text), _) if is_default(text) && source_index.is_none() => {
                        defaults.insert(column.number);
                        continue;
                    }
                    (Some(text), _) => (Expression::from_assignment(text), UndoColumnAction::Set),
                    (None, Some(Conversion::Cast(cast))) => (cast, UndoColumnAction::Cast),
                    (None, Some(Conversion::Unknown)) => {
                        return Ok(Some(format!(
                            "the type of column {name} has changed, and the log proves no plain cast; state its values with --set"
                        )));
                    }
                    (None, None) => continue,
                };
                outcomes.push(Outcome {
                    column: describe_column(&target.table.root_name, column, action, assigned),
                    step_index: batch.step_index,
                    affects_updates: batch.changes.update_count > 0,
                    refusal: None,
                });
                computed.push(ComputedColumn {
                    column,
                    source_index,
                    expression,
                });
            }
            if !computed.is_empty() {
                let batch = compute_columns(transaction, batch, &computed).await?;
                let added = computed.iter().filter(|it| it.source_index.is_none());
                target.replace_batch(index, batch, added.map(|it| it.column.number));
            }
        }
        outcomes.extend(self.read_added_values(session, target, &defaults).await?);
        self.outcomes.insert(target.table.oid, outcomes);
        Ok(None)
    }

    /// Sets the `initial_value` of each column that a batch still lacks. `defaults` are those with `--set COLUMN=DEFAULT`.
    async fn read_added_values(
        &self,
        session: &Session,
        target: &mut Target<'_>,
        defaults: &BTreeSet<i16>,
    ) -> Result<Vec<Outcome>> {
        let (mut outcomes, table) = (Vec::new(), target.table.root_name.clone());
        let Some(step) = target.history.and_then(|it| it.steps.last()) else {
            return Ok(outcomes);
        };
        let start = if step.files[0].is_some() {
            step.cuts.start
        } else {
            step.cuts.end
        };
        let added_columns = AddedColumns {
            session,
            snapshots: self.snapshots,
            start,
        };
        let mut values = BTreeMap::new();
        let needs_values =
            target.has_deletes() || self.options.merges_columns && target.has_inserts();
        for column in target.columns.iter().filter(|it| !it.is_in_every_batch) {
            let column = &column.definition;
            if column.generation_expression.is_none() && !defaults.contains(&column.number) {
                let mut value = None;
                if needs_values {
                    value = Some(
                        added_columns
                            .read_value(target.table.oid, &column.name, target.has_deletes())
                            .await?,
                    );
                }
                values.insert(column.number, value);
            }
        }
        for (index, batch) in target.batches.iter().enumerate() {
            let changes = &batch.changes;
            let has_updates = self
                .options
                .only
                .is_none_or(|it| it == RowChangeKind::Update);
            // An update in a step that rewrote the table is still a delete and an insert here.
            let may_update = |index: usize| {
                has_updates
                    && (changes.is_updated.get(index) == Some(&true)
                        || changes.delete_count.min(changes.insert_count) > 0)
            };
            let numbers = target.column_numbers[index]
                .iter()
                .zip(&batch.columns)
                .enumerate();
            let dropped = Vec::from_iter(numbers.filter(|(index, (number, source))| {
                number.is_none()
                    && source.definition.generation_expression.is_none()
                    && (changes.delete_count > 0 || may_update(*index))
            }));
            let mut add_outcome = |column, affects_updates, refusal| {
                outcomes.push(Outcome {
                    column,
                    step_index: batch.step_index,
                    affects_updates,
                    refusal,
                });
            };
            for (index, (_, source)) in &dropped {
                add_outcome(
                    describe_column(
                        &table,
                        &source.definition,
                        UndoColumnAction::Discarded,
                        None,
                    ),
                    may_update(*index),
                    None,
                );
            }
            let columns = target.columns.iter().map(|it| &it.definition);
            for column in columns.filter(|it| target.find_source(index, it).is_none()) {
                let describe_value =
                    |action, value: &str| describe_column(&table, column, action, Some(value));
                let defaulted = |value| describe_value(UndoColumnAction::Defaulted, value);
                match values.get(&column.number) {
                    None if defaults.contains(&column.number) => add_outcome(
                        describe_value(UndoColumnAction::Set, "DEFAULT"),
                        false,
                        None,
                    ),
                    None => {}
                    Some(_) if !dropped.is_empty() => {
                        let names = join_list(
                            dropped
                                .iter()
                                .map(|(_, (_, source))| &source.definition.quoted_name),
                        );
                        let cause =
                            format!("was added since, and may have replaced the dropped {names}");
                        add_outcome(
                            defaulted(""),
                            dropped.iter().any(|it| may_update(it.0)),
                            Some(cause),
                        );
                    }
                    Some(None) => {}
                    Some(Some(InitialValue::Constant(literal))) => {
                        add_outcome(defaulted(literal), false, None)
                    }
                    Some(Some(InitialValue::Default)) => {
                        add_outcome(defaulted(&column.default_value), false, None)
                    }
                    Some(Some(InitialValue::Unknown(cause))) => add_outcome(
                        defaulted(""),
                        false,
                        Some(format!("was added since, and {cause}")),
                    ),
                }
            }
        }
        for column in target.columns.iter_mut().map(|it| &mut it.definition) {
            column.initial_value = match values.remove(&column.number) {
                Some(Some(InitialValue::Constant(literal))) => literal,
                Some(Some(InitialValue::Unknown(_))) => format_nullable(&None),
                Some(Some(InitialValue::Default)) => column.default_value.clone(),
                None if defaults.contains(&column.number) => column.default_value.clone(),
                _ => continue,
            };
        }
        Ok(outcomes)
    }

    /// Refuses the selected changes of `target` if one needs an unknown value.
    pub async fn check_target(
        &mut self,
        transaction: &mut Transaction<'_>,
        target: &Target<'_>,
        ledger: &Ledger,
    ) -> Result<()> {
        let outcomes = self.outcomes.remove(&target.table.oid).unwrap_or_default();
        let (mut causes, mut restores_rows) = (BTreeMap::new(), BTreeMap::new());
        for step_index in BTreeSet::from_iter(outcomes.iter().map(|it| it.step_index)) {
            let query = format!(
                "SELECT EXISTS (SELECT FROM {} s WHERE id >> {STEP_SHIFT} = {step_index} AND (id IN (SELECT id FROM {REPLACEMENTS})
  OR new_version IS NULL AND NOT EXISTS (SELECT FROM {MOVES} m WHERE m.id = s.id)))",
                target.staging
            );
            restores_rows.insert(
                step_index,
                transaction
                    .session
                    .query_values::<bool>(&query, &[])
                    .await?[0],
            );
        }
        let is_reversed = !outcomes.is_empty()
            && has_reversed_table(ledger, transaction.session, target.table.oid).await?;
        for outcome in &outcomes {
            if restores_rows[&outcome.step_index] || outcome.affects_updates && !is_reversed {
                causes.extend(
                    outcome
                        .refusal
                        .as_deref()
                        .map(|it| (&*outcome.column.column, it)),
                );
                self.reported.insert(outcome.column.clone());
            }
        }
        if causes.is_empty() {
            return Ok(());
        }
        let names = &self.old_names[&target.table.oid];
        transaction.is_refused = true;
        Err(refuse_columns(
            &target.table.root_name,
            &causes,
            &format!("an expression of a row's old columns ({names})"),
        ))
    }

    /// Gives the value of `--set` to the rows that were inserted while a recreated `NOT NULL` column was missing.
    pub async fn fill_required_columns(
        &mut self,
        transaction: &mut Transaction<'_>,
        reversals: &[SchemaReversal],
    ) -> Result<()> {
        let (session, has_assignments) = (transaction.session, !self.assignments.is_empty());
        let recreated = reversals.iter().flat_map(|it| &it.recreated_columns);
        for recreated in recreated.filter(|it| it.is_required && has_assignments) {
            let oid = recreated.table_oid;
            let (table, columns) =
                tokio::try_join!(find_table(session, oid), list_columns(session, oid))?;
            let Some((table, column)) =
                table.zip(columns.iter().find(|it| it.name == recreated.name))
            else {
                continue;
            };
            let names = self.list_table_names(session, &[oid]).await?;
            let Some(text) = self
                .find_expression(&names, column, true)
                .filter(|it| !is_default(it))
            else {
                continue;
            };
            let value = Expression::from_assignment(text)
                .evaluate_constant(session, column)
                .await?;
            let update = format!(
                "UPDATE ONLY {} SET {1} = {2} WHERE num_nulls({1}) = 1",
                table.name,
                column.quoted_name,
                format_nullable(&value)
            );
            let bypass = plan_row_security_bypass(session, &[oid]).await?;
            transaction.add_to_script(bypass.begin);
            transaction
                .run_statements(disable_replica_triggers(&table, vec![update]))
                .await?;
            transaction.add_to_script(bypass.end);
            self.reported.insert(describe_column(
                &table.root_name,
                column,
                UndoColumnAction::Defaulted,
                Some(text),
            ));
        }
        Ok(())
    }

    /// Returns parameter $2 of `alignment.sql`: the value of each column that a returning partition with rows lacks.
    pub async fn read_partition_values(
        &mut self,
        transaction: &mut Transaction<'_>,
        targets: &[Target<'_>],
        reversals: &[SchemaReversal],
    ) -> Result<String> {
        let session = transaction.session;
        let mut values = BTreeMap::<u32, BTreeMap<String, String>>::new();
        // The current OID of each table with rows, that of the table which it gets its columns from, and the cut since which it lacks them.
        let mut partitions: Vec<(u32, u32, Cut)> = Vec::new();
        for target in targets.iter().filter(|it| !it.table.is_partition) {
            let history = target
                .history
                .filter(|it| it.oid != target.table.oid && it.oid != it.root_oid);
            partitions
                .extend(history.map(|it| (target.table.oid, it.root_oid, it.steps[0].cuts.start)));
        }
        partitions.extend(
            reversals
                .iter()
                .flat_map(SchemaReversal::iter_detached_children),
        );
        for (oid, parent_oid, start) in partitions {
            let query = "SELECT oid::regclass::text FROM pg_class WHERE oid = $1 AND (SELECT relkind = 'p' FROM pg_class WHERE oid = $2)";
            let Some(table) = session
                .query_values::<String>(query, &[&oid, &parent_oid])
                .await?
                .pop()
            else {
                continue;
            };
            let (own, mut columns) = tokio::try_join!(
                list_columns(session, oid),
                list_columns(session, parent_oid)
            )?;
            columns.retain(|column| {
                column.generation_expression.is_none()
                    && own.iter().all(|it| it.name != column.name)
            });
            let query = format!("SELECT EXISTS (SELECT FROM {table})");
            if columns.is_empty() || !session.query_values::<bool>(&query, &[]).await?[0] {
                continue;
            }
            let names = self.list_table_names(session, &[oid, parent_oid]).await?;
            let added_columns = AddedColumns {
                session,
                snapshots: self.snapshots,
                start,
            };
            let query = "SELECT relid::oid FROM pg_partition_tree($1::oid) WHERE NOT isleaf";
            let parent_oids: Vec<u32> = session.query_values(query, &[&parent_oid]).await?;
            let mut causes = BTreeMap::new();
            for column in &columns {
                let assigned = self.find_expression(&names, column, true);
                let value = match assigned {
                    Some(text) if is_default(text) => InitialValue::Default,
                    Some(text) => InitialValue::Constant(format_nullable(
                        &Expression::from_assignment(text)
                            .evaluate_constant(session, column)
                            .await?,
                    )),
                    None => {
                        added_columns
                            .read_value(parent_oid, &column.name, true)
                            .await?
                    }
                };
                let value = match value {
                    InitialValue::Constant(literal) => literal,
                    InitialValue::Default => column.default_value.clone(),
                    InitialValue::Unknown(cause) => {
                        causes.insert(
                            &*column.quoted_name,
                            format!("was added since, and {cause}"),
                        );
                        continue;
                    }
                };
                let action =
                    assigned.map_or(UndoColumnAction::Defaulted, |_| UndoColumnAction::Set);
                self.reported.insert(describe_column(
                    &table,
                    column,
                    action,
                    assigned.or(Some(&value)),
                ));
                // A partitioned table between the two passes its value on to its partitions.
                for parent_oid in &parent_oids {
                    values
                        .entry(*parent_oid)
                        .or_default()
                        .insert(column.name.clone(), value.clone());
                }
                values
                    .entry(oid)
                    .or_default()
                    .insert(column.name.clone(), value);
            }
            if !causes.is_empty() {
                transaction.is_refused = true;
                let causes = causes
                    .iter()
                    .map(|(name, cause)| (*name, &**cause))
                    .collect();
                return Err(refuse_columns(
                    &table,
                    &causes,
                    "one value for all rows of this partition",
                ));
            }
        }
        Ok(serde_json::json!(values).to_string())
    }

    /// Returns the columns for the result. With `has_effect`, an assignment that no column has used is an error.
    pub fn into_report(self, has_effect: bool) -> Result<Vec<UndoColumn>> {
        match self.assignments.iter().find(|it| has_effect && !it.is_used) {
            Some(Assignment { name, .. }) => Err(refuse_request(format!(
                "nothing was changed, because --set {name} names no column that was added to or converted in a table \
                 of this undo; write any other column as TABLE.COLUMN"
            ))),
            None => Ok(Vec::from_iter(self.reported)),
        }
    }
}
