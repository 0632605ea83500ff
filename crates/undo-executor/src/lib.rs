//! Reverses row changes in one transaction that fires no trigger.
//!
//! All work is done by set-based statements over temporary tables of the target database, so that
//! values are compared by the tables' own operators and no row stays in this process's memory.

pub mod applied_requests;
pub mod conditions;
mod conflicts;
mod converted_columns;
mod definitions;
mod evaluation;
mod expressions;
mod initial_values;
mod invalid_checks;
mod large_objects;
mod later_columns;
mod later_parents;
mod ledger;
mod older_children;
mod older_versions;
mod privileges;
mod recreated_columns;
mod recreated_objects;
mod repetitions;
mod replacement_halves;
mod replacements;
mod report;
mod roles;
mod row_filter;
mod selection;
mod sequences;
mod stage;
mod tracing;
mod transaction;
mod unchecked_children;

use crate::applied_requests::{read_applied_result, record_applied_result};
use crate::conflicts::request_tracing;
use crate::conflicts::{
    collect_skipped_changes, create_conflict_table, has_conflicts, plan_actions,
};
use crate::definitions::SchemaExecution;
use crate::definitions::attachments::check_attachments;
use crate::evaluation::{EVALUATION_SETTINGS, check_generated_values, check_recreated_columns};
use crate::invalid_checks::drop_violated_checks;
use crate::large_objects::{
    apply_object_actions, check_object_references, list_referenced_objects, list_referring_columns,
    stage_objects,
};
use crate::later_columns::LaterColumns;
use crate::later_parents::{check_parents, check_written_children};
use crate::ledger::{adopt_reapplied_versions, find_reversed_entries, record_schema_changes};
use crate::older_versions::read_xid_bound;
use crate::privileges::{plan_memberships, plan_row_security_bypass};
use crate::recreated_columns::match_columns;
use crate::recreated_objects::update_references;
use crate::repetitions::check_restored_keys;
use crate::replacement_halves::write_half_entry;
use crate::replacements::check_children;
use crate::replacements::check_lifetimes;
use crate::report::list_rows;
use crate::report::{count_conflicts, count_reversed, list_conflicts, reject_table};
use crate::roles::check_role_names;
use crate::sequences::{advance_restarted_sequences, advance_sequence, list_lagging_sequences};
use crate::stage::stage_changes;
use crate::tracing::{Tracing, check_refills};
use crate::transaction::Transaction;
use crate::unchecked_children::check_recreated_keys;
use outcomes::{ErrorCode, UndoMode, UndoResult};
use pg_session::session::{FORMAT_SETTINGS, SESSION_SETTINGS};
use pg_session::{Output, Session};
use undo_facts::Facts;
use undo_facts::catalog::{
    find_table, list_columns, list_foreign_keys, list_indexes, list_invalid_checks,
};
use undo_facts::definitions::SchemaReversal;
use undo_facts::ledger::{find_new_oid, has_reversed_table};
use undo_facts::sessions::Snapshots;
use undo_plan::Result;
use undo_plan::catalog::{ForeignKey, Index, Table};
use undo_plan::changes::{Batch, Identity, TableHistory};
use undo_plan::ledger::{LEDGER, PACK_ENTRIES, StagedSet};
use undo_plan::refusals::{refuse_request, refuse_reversal};
use undo_plan::sql::{format_literal, join_list};
use undo_plan::statements::apply::{REINSERTIONS, apply_actions, disable_replica_triggers};
use undo_plan::statements::constraints::{
    check_indexes, check_table, exclude_writers, report_conflicts,
};
use undo_plan::statements::counts::{add_counts, sum_counts};
use undo_plan::statements::direct_updates::mark_direct_updates;
use undo_plan::statements::foreign_keys::{check_foreign_key, check_recreated_key};
use undo_plan::statements::large_objects::check_objects;
use undo_plan::statements::stage::copy_added_values;
use undo_plan::target::{TableDefinition, Target};
use undo_plan::transaction_ids::{may_repeat_xids, select_expiry};

/// A superuser must run this in a database before `Executor::execute_transaction` or a script runs there.
pub fn build_setup(options: &undo_plan::options::Options) -> &'static str {
    // Controllers of format version 2 look for the ledger among the users' OIDs.
    if options.packs_ledger {
        include_str!("setup.sql")
    } else {
        concat!(
            include_str!("setup.sql"),
            include_str!("unpublished_ledger.sql")
        )
    }
}

pub const SCRIPT_HEADER: &str = "\
-- Reverses the named commits in one transaction that fires no trigger. It checks each row and each
-- constraint when it runs, as `bunting undo --apply` does.
";

/// A deadlock, or a unique value that no check has found, ends an attempt.
const ATTEMPT_COUNT_MAX: usize = 6;

/// Each statement must see the commits that an earlier one has waited for. A function in a constraint
/// may rely on the database's search path, and a parallel worker would not confine it.
const TRANSACTION_SETTINGS: &str = "\
SET LOCAL session_replication_role = replica;
SET LOCAL client_min_messages = warning;
SET LOCAL lock_timeout = '60s';
SET LOCAL work_mem = '64MB';
SET LOCAL max_parallel_workers = 0;
SET LOCAL random_page_cost = 1.1;
SET LOCAL default_statistics_target = 1;
SELECT FROM set_config('search_path', format('pg_catalog, %s, pg_temp', coalesce((
  SELECT max(substring(setting FROM '^search_path=(.+)')) FROM pg_db_role_setting, unnest(setconfig) setting
  WHERE setrole = 0 AND setdatabase = (SELECT oid FROM pg_database WHERE datname = current_database())), 'public')), true)";

/// A temporary table's page that leaves these buffers cannot be evicted from the compute's cache, only
/// spilled. They are allocated on use. A script's session may be unable to set this.
const SET_TEMP_BUFFERS: &str = "SET temp_buffers = '512MB'";

pub struct Executor<'a> {
    pub facts: &'a Facts,
    /// The result shows the values of some rows.
    pub lists_rows: bool,
}

impl Executor<'_> {
    /// `script_header` is the comment that a script starts with.
    pub async fn execute_transaction(
        &self,
        session: &Session,
        mode: UndoMode,
        script_header: &str,
        output: &mut Output,
    ) -> Result<UndoResult> {
        self.execute_with_log(None, session, mode, script_header, output)
            .await
    }

    /// Without `snapshots`, rows are identified by their keys alone.
    pub async fn execute_with_log(
        &self,
        snapshots: Option<&dyn Snapshots>,
        session: &Session,
        mode: UndoMode,
        script_header: &str,
        output: &mut Output,
    ) -> Result<UndoResult> {
        session.run_statements(SET_TEMP_BUFFERS).await?;
        let (mut attempt_count, mut traced_oids) = (1, Default::default());
        let (mut transaction, mut result) = loop {
            let mut transaction =
                Transaction::new(session, &self.facts.spool, mode == UndoMode::Sql);
            transaction.traced_oids = traced_oids;
            // A script cannot be repeated after an error.
            let is_optimistic = attempt_count == 1 && mode != UndoMode::Sql;
            let attempt = self.run_transaction(&mut transaction, snapshots, is_optimistic, output);
            let error = match attempt.await {
                Ok(result) => break (transaction, result),
                Err(error) => error,
            };
            let is_transient = matches!(error.code, ErrorCode::Conflict | ErrorCode::Unavailable);
            if !is_transient
                || transaction.is_refused
                || attempt_count == ATTEMPT_COUNT_MAX
                || session.run_statements("ROLLBACK").await.is_err()
            {
                return Err(error);
            }
            (attempt_count, traced_oids) = (attempt_count + 1, transaction.traced_oids);
        };
        result.is_applied = mode == UndoMode::Apply && result.error.is_none();
        if result.is_applied {
            record_applied_result(session, &self.facts.options, &result).await?;
        }
        if self.facts.options.packs_ledger {
            transaction.run_statement(PACK_ENTRIES).await?;
        }
        if mode == UndoMode::Sql {
            transaction.enclose_script(plan_memberships(session).await?);
        }
        match snapshots {
            _ if !result.is_applied => session.run_statements("ROLLBACK").await?,
            Some(snapshots) => snapshots.commit_transaction(session).await?,
            None => session.run_statements("COMMIT").await?,
        }
        if mode == UndoMode::Sql && result.error.is_none() {
            transaction.write_script(script_header, output).await?;
        }
        Ok(result)
    }

    /// Leaves the transaction open. If the result has an error, it must be rolled back.
    async fn run_transaction(
        &self,
        transaction: &mut Transaction<'_>,
        snapshots: Option<&dyn Snapshots>,
        is_optimistic: bool,
        output: &Output,
    ) -> Result<UndoResult> {
        let report_progress = |step, row_count| {
            if self.facts.reports_progress {
                output.report_progress(step, row_count);
            }
        };
        let mut result = self.facts.initial_result.clone();
        let begin = format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE;\nSET LOCAL ROLE NONE;\n{FORMAT_SETTINGS}{SESSION_SETTINGS}{TRANSACTION_SETTINGS};\n{EVALUATION_SETTINGS}"
        );
        transaction.begin_confined(&begin).await?;
        if self.facts.ledger.is_some() {
            transaction
                .run_statement(format!("LOCK {LEDGER} IN EXCLUSIVE MODE"))
                .await?;
            let applied = read_applied_result(transaction.session, &self.facts.options);
            if let Some(result) = applied.await? {
                return Ok(result);
            }
        }
        let mut reversals = &self.facts.schema_reversals[..];
        result.schema_changes = reversals
            .iter()
            .flat_map(|it| it.descriptions.clone())
            .collect();
        if let Some(ledger) = &self.facts.ledger
            && !record_schema_changes(ledger, transaction, reversals, &result.schema_changes)
                .await?
        {
            (reversals, result.schema_changes) = (&[], Vec::new());
        }
        let (session, changes_schema) = (transaction.session, !reversals.is_empty());
        if changes_schema || self.facts.large_objects.is_some() {
            check_role_names(transaction, &self.facts.role_names).await?;
        }
        let mut tracing = match snapshots {
            Some(snapshots) => Some(Tracing::read_log(self.facts, snapshots, session).await?),
            None => None,
        };
        let mut schema = SchemaExecution::run_before_rows(transaction, reversals).await?;
        if let Some(snapshots) = snapshots {
            for reversal in reversals {
                check_attachments(reversal, transaction, snapshots).await?;
            }
        }
        let mut later_columns = None;
        if let Some(snapshots) = snapshots {
            later_columns = Some(
                LaterColumns::parse_assignments(session, snapshots, &self.facts.options).await?,
            );
        }
        let next_xid = read_xid_bound(session).await?;
        let mut targets = self
            .lock_tables(transaction, later_columns.as_mut(), reversals, &mut result)
            .await?;
        for target in &mut targets {
            target.may_repeat_xids = may_repeat_xids(target, next_xid);
            target.is_traced |= target.may_repeat_xids;
            if target.may_repeat_xids && transaction.writes_script {
                return Err(refuse_request(format!(
                    "a script cannot tell which rows of {} were written again, because the commits are over 4 billion \
                     transactions old; pass --apply instead of --sql",
                    target.table.name
                )));
            }
        }
        let mut table_oids: Vec<u32> = targets.iter().map(|target| target.table.oid).collect();
        let mut keys = list_foreign_keys(session, &table_oids).await?;
        // A recreated partition is attached after the rows, some of which may refer to its own.
        for target in targets
            .iter()
            .filter(|target| changes_schema && !target.table.is_partition)
        {
            if let Some(history) = target.history.filter(|it| it.oid != target.table.oid) {
                for oids in keys.iter_mut().map(|key| &mut key.parent.table_oids) {
                    oids.extend((oids[0] == history.root_oid).then_some(target.table.oid));
                }
            }
        }
        // Any row may depend on a large object. The check of a recreated foreign key reads the plan.
        let plans_all_rows = self.facts.large_objects.is_some()
            || reversals.iter().any(SchemaReversal::recreates_foreign_keys);
        if !plans_all_rows {
            mark_direct_updates(&mut targets, &keys, transaction.writes_script);
        }
        let change_count = targets.iter().map(Target::count_changes).sum();
        report_progress("loading changes", change_count);
        let merges_columns = self.facts.options.merges_columns;
        stage_changes(transaction, &targets, tracing.as_mut(), self.facts).await?;
        let mut excluded_object_oids = Vec::new();
        if let Some(objects) = &self.facts.large_objects {
            stage_objects(objects, transaction).await?;
            excluded_object_oids =
                list_referenced_objects(session, &self.facts.excluded_oids).await?;
        }
        let sets = self.list_staged_sets(&targets, &excluded_object_oids);
        let is_refilled = |target: &Target| has_refills(reversals, target.history);
        for (index, set) in sets.iter().enumerate() {
            let target = targets.get(index);
            self.select_changes(
                transaction,
                set,
                target,
                target.is_some_and(is_refilled),
                &mut result,
            )
            .await?;
        }
        if let Some((columns, ledger)) = later_columns.as_mut().zip(self.facts.ledger.as_ref()) {
            for target in &targets {
                columns.check_target(transaction, target, ledger).await?;
            }
        }
        report_progress("locking and checking rows", change_count);
        table_oids.extend(
            keys.iter()
                .flat_map(|key| [key.child.table_oids[0], key.parent.table_oids[0]]),
        );
        if self.facts.large_objects.is_some() {
            table_oids.extend(
                list_referring_columns(session)
                    .await?
                    .iter()
                    .map(|it| it.table_oid),
            );
        }
        let bypass = plan_row_security_bypass(session, &table_oids).await?;
        transaction.add_to_script(bypass.begin);
        if let Some(tracing) = &mut tracing {
            for target in &targets {
                tracing
                    .locate_rows(transaction, target, merges_columns)
                    .await?;
            }
            transaction
                .run_statements(copy_added_values(&targets))
                .await?;
        }
        if let Some(ledger) = &self.facts.ledger {
            adopt_reapplied_versions(ledger, transaction, &targets).await?;
        }
        let is_optimistic = is_optimistic && result.conflict_count == 0;
        self.find_conflicts(
            transaction,
            tracing.as_ref(),
            &targets,
            &keys,
            is_optimistic,
        )
        .await?;
        if tracing.is_some() {
            request_tracing(transaction, &targets).await?;
        }
        for target in &targets {
            if is_refilled(target) {
                check_refills(transaction, target).await?;
            }
            if let Some(tracing) = &tracing {
                tracing
                    .check_unlinked_rows(transaction, target, self.facts.options.skips_conflicts)
                    .await?;
            }
            check_generated_values(transaction, target).await?;
        }
        if let Some(tracing) = tracing
            .as_ref()
            .filter(|_| self.facts.options.skips_conflicts)
        {
            tracing.check_moves(transaction, &targets).await?;
        }
        let mut listed_ids = Vec::new();
        let has_conflicts = count_conflicts(session, &mut result).await? > 0;
        for set in &sets {
            let counts = count_reversed(session, set.reported_name, &set.planned_changes).await?;
            add_counts(&mut result.tables, counts);
            if has_conflicts {
                list_conflicts(
                    session,
                    set.reported_name,
                    set.staging,
                    &set.key,
                    &mut result.conflicts,
                    &mut listed_ids,
                )
                .await?;
            }
        }
        if self.lists_rows {
            for (target, set) in targets.iter().zip(&sets) {
                list_rows(session, target, &set.key, &mut result.rows).await?;
            }
        }
        let conflict_count_max = if self.facts.options.skips_conflicts {
            self.facts.options.conflict_count_max.unwrap_or(u64::MAX)
        } else {
            0
        };
        if result.conflict_count > conflict_count_max {
            result.error = Some(ErrorCode::Conflict.with_message(format!(
                "nothing was changed, because of conflicts with later commits (rows: {}); \
                 --skip-conflicts reverses the other rows",
                result.conflict_count
            )));
            return Ok(result);
        }
        transaction.add_block_to_script(&report_conflicts(self.facts.options.skips_conflicts));
        report_progress("writing rows", result.tables.iter().map(sum_counts).sum());
        let lifted_checks = drop_violated_checks(transaction, &targets).await?;
        self.apply_actions(transaction, &targets, &sets).await?;
        for target in &targets {
            for column in &target.columns {
                advance_sequence(transaction, snapshots, target, column).await?;
            }
        }
        let restores_rows = result.tables.iter().any(|it| it.inserted + it.updated > 0);
        if let Some(snapshots) = snapshots.filter(|_| restores_rows) {
            let restarted = &self.facts.restarted_sequences;
            result.lagging_sequences =
                list_lagging_sequences(session, snapshots, &targets, restarted).await?;
        }
        transaction.add_to_script(bypass.end);
        transaction.run_statements(lifted_checks).await?;
        let mut values = "{}".to_owned();
        if let Some(mut columns) = later_columns {
            columns
                .fill_required_columns(transaction, reversals)
                .await?;
            values = columns
                .read_partition_values(transaction, &targets, reversals)
                .await?;
            result.columns = columns.into_report(changes_schema || !result.tables.is_empty())?;
        }
        result
            .columns
            .extend(schema.run_after_rows(transaction, &values).await?);
        if restores_rows {
            advance_restarted_sequences(transaction, &self.facts.restarted_sequences).await?;
        }
        if let Some((snapshots, ledger)) = snapshots.zip(self.facts.ledger.as_ref()) {
            for reversal in reversals {
                let lsn = ledger.commits[reversal.step_index as usize].start;
                check_recreated_columns(transaction, snapshots, reversal, lsn).await?;
            }
        }
        let restored_oids = Vec::from_iter(targets.iter().map(|target| target.table.oid));
        if let Some(tracing) = tracing.filter(|_| changes_schema) {
            let mut recreated_keys = list_foreign_keys(session, &restored_oids).await?;
            recreated_keys.retain(|key| !keys.iter().any(|it| it.covers_same_tables(key)));
            let sides = recreated_keys.iter().flat_map(|it| [&it.child, &it.parent]);
            let oids = Vec::from_iter(sides.map(|it| it.table_oids[0]));
            let bypass = plan_row_security_bypass(session, &oids).await?;
            transaction.add_to_script(bypass.begin);
            for key in &recreated_keys {
                if let Some((query, error)) = check_recreated_key(key, &targets) {
                    transaction.refuse_rows(&query, error).await?;
                }
                check_written_children(transaction, &tracing, key, &targets).await?;
            }
            transaction.add_to_script(bypass.end);
            if let Some(steps) = &self.facts.step_cuts {
                check_recreated_keys(
                    transaction,
                    &tracing,
                    &targets,
                    steps,
                    &schema.converted_oids,
                )
                .await?;
            }
        }
        schema.set_final_names(transaction).await?;
        if self.facts.ledger.is_some() {
            let has_new_oids = reversals.iter().any(SchemaReversal::recreates_objects);
            let table_oids = (!has_new_oids).then_some(restored_oids);
            update_references(transaction, table_oids).await?;
            let error = ErrorCode::Conflict.with_message(
                "nothing was changed, because too many transactions have run since the undo read the log; repeat the command",
            );
            transaction
                .refuse_rows(
                    &select_expiry(&targets, next_xid, self.facts.expiry_xid),
                    error,
                )
                .await?;
        }
        Ok(result)
    }

    /// The locks keep the definitions from changing until the transaction ends.
    async fn lock_tables(
        &self,
        transaction: &mut Transaction<'_>,
        mut later_columns: Option<&mut LaterColumns<'_>>,
        reversals: &[SchemaReversal],
        result: &mut UndoResult,
    ) -> Result<Vec<Target<'_>>> {
        let session = transaction.session;
        let (mut targets, mut rejected_moves) = (Vec::new(), Vec::new());
        for (identity, changes) in &self.facts.tables {
            let history = self.facts.histories.get(identity);
            let mut recreated = reversals.iter().flat_map(|it| &it.recreated_tables);
            let is_recreated =
                history.is_some_and(|history| recreated.any(|it| it.oid == history.oid));
            let is_refilled = has_refills(reversals, history);
            let mut identity = identity.clone();
            // Another table may have the name of one that an earlier undo has recreated.
            if let Some(history) = history
                && matches!(identity, Identity::Name(_))
                && !is_recreated
            {
                identity = Identity::Number(find_new_oid(session, "pg_class", history.oid).await?);
            }
            let mut rejection = "the table was dropped".to_owned();
            if let Some(table) = lock_table(transaction, &identity).await? {
                let mut target =
                    load_target(session, table, &changes.batches, history, targets.len()).await?;
                let mut reason = None;
                if let Some(columns) = &mut later_columns {
                    reason = columns
                        .adapt_target(transaction, &mut target, reversals)
                        .await?;
                }
                target.mask_columns(&self.facts.masked_columns);
                target.is_traced = target.needs_tracing(self.facts.options.merges_columns)
                    || transaction.traced_oids.contains(&target.table.oid);
                if let Some(ledger) = self
                    .facts
                    .ledger
                    .as_ref()
                    .filter(|_| target.find_key().is_none())
                {
                    let entries = find_reversed_entries(ledger, session, target.table.oid);
                    target.is_traced |=
                        (target.has_inserts() || target.has_updates()) && entries.await?.is_some();
                }
                let Some(reason) = reason else {
                    transaction.run_statements(exclude_writers(&target)).await?;
                    targets.push(target);
                    continue;
                };
                rejection = reason;
                // Skipping the rows would leave a recreated table or column empty.
                if is_recreated || is_refilled {
                    return Err(refuse_reversal(format!(
                        "the rows of {}, because {rejection}",
                        changes.last_name
                    )));
                }
            }
            if is_refilled {
                let name = &changes.last_name;
                let query = format!(
                    "SELECT WHERE to_regclass({}) IS NOT NULL",
                    format_literal(name)
                );
                let error = refuse_reversal(format!(
                    "the dropped columns of {name}, because another table has replaced it"
                ));
                transaction.refuse_rows(&query, error).await?;
            }
            if let (Some(ledger), Identity::Number(oid)) = (&self.facts.ledger, identity)
                && has_reversed_table(ledger, session, oid).await?
            {
                let counts = changes.batches.iter().map(|it| it.changes.count_rows());
                result.already_reversed_row_count += counts.sum::<u64>();
                continue;
            }
            if let Some(history) = history.filter(|it| it.steps.iter().any(|step| step.has_moves)) {
                rejected_moves.push((history.root_oid, &changes.last_name));
            }
            reject_table(
                &self.facts.spool,
                changes,
                history,
                self.facts.options.only,
                &rejection,
                result,
            )
            .await?;
        }
        // The other half of such a move would be reversed alone.
        for (root_oid, name) in rejected_moves {
            let mut histories = targets.iter().filter_map(|it| it.history);
            if (self.facts.options.is_partial() || self.facts.options.skips_conflicts)
                && histories.any(|it| it.root_oid == root_oid)
            {
                return Err(refuse_reversal(format!(
                    "the rows that moved to or from {name}, which was dropped or converted since"
                )));
            }
        }
        Ok(targets)
    }

    /// With `is_optimistic` and no other conflict, unique values are left to PostgreSQL's check of the
    /// writes, which reads the same pages.
    async fn find_conflicts(
        &self,
        transaction: &mut Transaction<'_>,
        tracing: Option<&Tracing<'_>>,
        targets: &[Target<'_>],
        keys: &[ForeignKey],
        is_optimistic: bool,
    ) -> Result<()> {
        create_conflict_table(transaction).await?;
        for target in targets {
            plan_actions(transaction, target, self.facts.options.merges_columns).await?;
        }
        let mut checks = Vec::new();
        for target in targets {
            checks.extend(check_table(target, self.facts.options.merges_columns));
            let ledger = self
                .facts
                .ledger
                .as_ref()
                .filter(|_| target.find_key().is_none());
            checks.extend(ledger.map(|ledger| {
                ledger.check_overlap(
                    &target.staging,
                    &target.format_oid(),
                    self.facts.options.is_partial(),
                )
            }));
        }
        for (key_index, key) in keys.iter().enumerate() {
            checks.extend(check_foreign_key(key, key_index, targets));
        }
        if self.facts.large_objects.is_some() {
            checks.extend(check_objects(targets));
        }
        transaction.run_statements(checks).await?;
        if self.facts.large_objects.is_some() {
            check_object_references(transaction, targets).await?;
        }
        if let Some((tracing, ledger)) = tracing.zip(self.facts.ledger.as_ref()) {
            for target in targets {
                check_restored_keys(transaction, tracing.snapshots, ledger, target).await?;
            }
            check_children(
                transaction,
                tracing,
                ledger,
                keys,
                targets,
                self.facts.options.is_partial()
                    || ledger.has_other_commits
                    || !self.facts.options.excluded_tables.is_empty(),
            )
            .await?;
            check_lifetimes(transaction, keys, targets).await?;
            check_parents(transaction, tracing, keys, targets).await?;
        }
        if !is_optimistic || has_conflicts(transaction.session).await? {
            for target in targets {
                let checks = check_indexes(target, Index::is_enforced);
                transaction.run_statements(checks).await?;
            }
        }
        collect_skipped_changes(transaction).await
    }

    async fn apply_actions(
        &self,
        transaction: &mut Transaction<'_>,
        targets: &[Target<'_>],
        sets: &[StagedSet<'_>],
    ) -> Result<()> {
        if self.facts.large_objects.is_some() {
            apply_object_actions(transaction).await?;
        }
        transaction
            .create_table(
                REINSERTIONS,
                "id int8, table_oid oid, tid tid, PRIMARY KEY (id, table_oid)",
            )
            .await?;
        let mut statements: Vec<String> = targets.iter().flat_map(apply_actions).collect();
        if let Some(ledger) = &self.facts.ledger {
            let table_oids = join_list(sets.iter().map(|set| &set.table_oid));
            statements.push(ledger.delete_other_entries(&table_oids));
            statements.push(ledger.record_reinserted_rows());
            statements.extend(ledger.record_filter_names());
            statements.extend(
                sets.iter()
                    .map(|set| ledger.write_entry(set, self.facts.options.merges_columns)),
            );
            for (target, set) in targets.iter().zip(sets) {
                if target.has_replacements() || target.table.is_partition && target.has_inserts() {
                    let root_oid = target.history.map(|it| it.root_oid);
                    let has_unpaired_moves = self
                        .facts
                        .unpaired_moves
                        .iter()
                        .any(|it| Some(it.0) == root_oid);
                    statements.push(ledger.record_replaced_rows(target, has_unpaired_moves));
                }
                if target.has_replacements() {
                    statements.extend(set.only.and_then(|it| write_half_entry(ledger, target, it)));
                }
            }
        }
        let result = transaction.run_statements(statements).await;
        result.map_err(|mut error| {
            if error.message.contains("replica identity") {
                error.message += "; nothing was changed. Set the table's REPLICA IDENTITY, also in its subscribers, \
                                  or leave it out with --exclude-table";
            }
            error
        })
    }
}

/// Whether `reversals` recreate a column that the changes of `history` fill.
fn has_refills(reversals: &[SchemaReversal], history: Option<&TableHistory>) -> bool {
    let mut columns = reversals.iter().flat_map(|it| &it.recreated_columns);
    history.is_some_and(|history| {
        history.is_refilled() && columns.any(|it| it.table_oid == history.oid)
    })
}

/// Returns `statements`, which write the tables `table_oids`, in a form that fires no trigger or rule.
pub(crate) async fn suppress_triggers(
    session: &Session,
    table_oids: &[u32],
    mut statements: Vec<String>,
) -> Result<Vec<String>> {
    for oid in table_oids {
        if let Some(table) = find_table(session, *oid).await? {
            statements = disable_replica_triggers(&table, statements);
        }
    }
    Ok(statements)
}

/// Returns `None` if the table no longer exists.
async fn lock_table(
    transaction: &mut Transaction<'_>,
    identity: &Identity<u32>,
) -> Result<Option<Table>> {
    let session = transaction.session;
    let oid = match identity {
        Identity::Number(oid) => *oid,
        Identity::Name(name) => {
            session
                .query_values("SELECT $1::text::regclass::oid", &[name])
                .await?[0]
        }
    };
    let mut locked_name = None;
    // The table may be renamed while this waits for the lock.
    loop {
        match find_table(session, oid).await? {
            Some(table) if locked_name.as_ref() != Some(&table.name) => {
                transaction
                    .run_statement(format!("LOCK ONLY {} IN ROW EXCLUSIVE MODE", table.name))
                    .await?;
                locked_name = Some(table.name);
            }
            table => return Ok(table),
        }
    }
}

/// `index` makes the names of its temporary tables unique.
async fn load_target<'a>(
    session: &Session,
    table: Table,
    batches: &'a [Batch],
    history: Option<&'a TableHistory>,
    index: usize,
) -> Result<Target<'a>> {
    let (columns, indexes, invalid_checks) = tokio::try_join!(
        list_columns(session, table.oid),
        list_indexes(session, table.oid),
        list_invalid_checks(session, table.oid)
    )?;
    let column_numbers = match_columns(session, &table, &columns, batches, history).await?;
    let definition = TableDefinition {
        table,
        columns,
        indexes,
        invalid_checks,
    };
    Ok(Target::new(
        definition,
        column_numbers,
        batches,
        history,
        index,
    ))
}
