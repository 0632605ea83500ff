//! Finds the rows of staged changes by their lineage, where a key and an `xmin` do not identify them.
//!
//! The staging table of a traced target also has these columns:
//!
//! | Column | Meaning |
//! |---|---|
//! | `traced_tid` | The row's `ctid` or `Absence` after the commits that were passed, or NULL if they left it alone |
//! | `is_written` | One of those commits wrote the row. False if they only copied it in a rewrite |
//! | `successor_id` | The change that a later step made to the row. The row is not followed past it |
//! | `traced_version` | The `xmin` of the row's current version, if that has the key of the new version |

use crate::transaction::Transaction;
use futures::{StreamExt, TryStreamExt};
use pg_session::Session;
use pg_session::spool::{LineWriter, Spool};
use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use types::RelationId;
use undo_facts::Facts;
use undo_facts::catalog::find_table;
use undo_facts::ledger::list_earlier_undos;
use undo_facts::lineage::{PositionMap, RowTracer};
use undo_facts::sessions::{CONCURRENT_RELATION_COUNT, Snapshots};
use undo_plan::Result;
use undo_plan::changes::{Identity, REFILL_BIT, STEP_SHIFT, StepHistory, TableHistory};
use undo_plan::ledger::{EarlierUndo, Ledger};
use undo_plan::positions::{Absence, Cut};
use undo_plan::refusals::{refuse_moves, refuse_reversal};
use undo_plan::sql::join_list;
use undo_plan::statements::actions::{CONFLICT, ID, select_locked_row};
use undo_plan::statements::constraints::{SKIPPED, format_is_reversed};
use undo_plan::statements::stage::REPLACEMENTS;
use undo_plan::statements::tracing::delete_vanished_inserts;
use undo_plan::statements::tracing::{
    IS_FOLLOWED, TRACED_COLUMNS, format_is_traced_row, format_is_untraceable, replace_versions,
    select_untraceable,
};
use undo_plan::target::Target;

const POSITIONS: &str = "pg_temp.undo_positions";
const CANDIDATES: &str = "pg_temp.undo_candidates";

pub(crate) struct Tracing<'a> {
    pub snapshots: &'a dyn Snapshots,
    spool: &'a Arc<Spool>,
    selects_kind: bool,
    pub ledger: Option<&'a Ledger>,
    /// By table OID. Each has started after the table's last step.
    tracers: HashMap<u32, RowTracer<'a>>,
    /// By table OID and step index: the maps of a step that replaced the table's file.
    step_maps: HashMap<(u32, u64), Vec<PositionMap>>,
    refilled_oids: BTreeSet<u32>,
    /// By the old OID of a recreated table: its entries, which the transaction may delete before its last check.
    saved_undos: HashMap<u32, Vec<EarlierUndo>>,
    /// The OID of a table, and a step that truncated and filled it.
    truncations: BTreeSet<(u32, u64)>,
    /// The tables with a staged delete and a staged insert that may be one row, which a step's rewrite copied.
    unlinked_oids: BTreeSet<u32>,
    unpaired_moves: &'a BTreeSet<(u32, u64)>,
}

impl<'a> Tracing<'a> {
    /// Reads most of the log that the executor needs, before that locks any table.
    pub async fn read_log(
        facts: &'a Facts,
        snapshots: &'a dyn Snapshots,
        session: &Session,
    ) -> Result<Self> {
        let mut tracing = Self {
            snapshots,
            spool: &facts.spool,
            selects_kind: facts.options.is_partial(),
            ledger: facts.ledger.as_ref(),
            tracers: HashMap::new(),
            step_maps: HashMap::new(),
            refilled_oids: facts
                .histories
                .values()
                .filter(|it| it.is_refilled())
                .map(|it| it.oid)
                .collect(),
            saved_undos: HashMap::new(),
            truncations: BTreeSet::new(),
            unlinked_oids: BTreeSet::new(),
            unpaired_moves: &facts.unpaired_moves,
        };
        let (mut steps, mut step_reads, mut head_reads) = (Vec::new(), Vec::new(), Vec::new());
        for (identity, history) in &facts.histories {
            if matches!(identity, Identity::Name(_)) {
                let undos = list_earlier_undos(session, history.oid).await?;
                tracing.saved_undos.insert(history.oid, undos);
            }
        }
        for (identity, history) in &facts.histories {
            for (batch, step) in facts.tables[identity].batches.iter().zip(&history.steps) {
                if step.may_copy_rows(batch) {
                    steps.push((history.oid, batch.step_index));
                    step_reads.push(tracing.read_step_maps(session, history.oid, step));
                }
            }
            if history.is_refilled() || facts.options.merges_columns {
                head_reads.push(tracing.advance_to_head(session, history, None));
            }
        }
        let (maps, tracers) = (
            collect_reads(step_reads).await?,
            collect_reads(head_reads).await?,
        );
        tracing.step_maps.extend(steps.into_iter().zip(maps));
        tracing
            .tracers
            .extend(tracers.into_iter().map(|it| (it.table_oid, it)));
        Ok(tracing)
    }

    async fn start_tracer(
        &self,
        session: &Session,
        table_oid: u32,
        cut: Cut,
        file: Option<RelationId>,
        is_step: bool,
    ) -> Result<RowTracer<'a>> {
        let mut earlier_undos = match self.saved_undos.get(&table_oid) {
            Some(undos) => undos.clone(),
            None => list_earlier_undos(session, table_oid).await?,
        };
        for undo in earlier_undos.iter_mut().filter(|_| !is_step) {
            if self
                .ledger
                .is_some_and(|it| it.restores_replaced_rows(undo))
            {
                undo.replaced_positions = Some(HashSet::new());
            }
        }
        Ok(RowTracer {
            snapshots: self.snapshots,
            spool: self.spool,
            table_oid,
            cut,
            file,
            earlier_undos,
            detects_reinsertion: !is_step && self.refilled_oids.contains(&table_oid),
            follows_restorations: !is_step,
            deleted_rows: Default::default(),
            maps: Vec::new(),
        })
    }

    async fn read_step_maps(
        &self,
        session: &Session,
        table_oid: u32,
        step: &StepHistory,
    ) -> Result<Vec<PositionMap>> {
        let mut tracer = self
            .start_tracer(session, table_oid, step.cuts.start, step.files[0], true)
            .await?;
        let filenode = step.files[1].map_or(0, |file| file.file_number);
        tracer.advance_to(step.cuts.end, filenode).await?;
        Ok(tracer.maps)
    }

    async fn advance_to_head(
        &self,
        session: &Session,
        history: &TableHistory,
        tracer: Option<RowTracer<'a>>,
    ) -> Result<RowTracer<'a>> {
        let (oid, step) = (history.oid, &history.steps[0]);
        let mut tracer = match tracer {
            Some(tracer) => tracer,
            None => {
                self.start_tracer(session, oid, step.cuts.end, step.files[1], false)
                    .await?
            }
        };
        let head = self.snapshots.resolve_head().await?;
        if let Some(table) = find_table(session, oid).await? {
            tracer.advance_to(head, table.filenode).await?;
        }
        Ok(tracer)
    }

    /// `files` and each of `groups` have a value for both ends of `cuts`. Returns, with the ID of its group, each
    /// later `ctid` whose row had one of the group's earlier `ctid`s. Adds nothing to a script.
    pub async fn list_linked_rows(
        &self,
        transaction: &mut Transaction<'_>,
        table_oid: u32,
        cuts: Range<Cut>,
        files: [RelationId; 2],
        groups: &[(i64, [Vec<String>; 2])],
    ) -> Result<Vec<(i64, String)>> {
        #[derive(serde::Deserialize)]
        struct LinkedRow {
            id: i64,
            tid: String,
        }
        let script_length = transaction.get_script_length();
        let (session, filenode) = (transaction.session, files[1].file_number);
        let mut tracer = self
            .start_tracer(session, table_oid, cuts.start, Some(files[0]), false)
            .await?;
        tracer.advance_to(cuts.end, filenode).await?;
        tracer.finish_maps(filenode).await?;
        let mut writer = LineWriter::new(self.spool);
        for (id, [old_tids, expected_tids]) in groups {
            let pairs = old_tids.iter().cycle().zip(expected_tids.iter().cycle());
            for (old_tid, expected_tid) in pairs.take(old_tids.len().max(expected_tids.len())) {
                for field in [&id.to_string(), old_tid, expected_tid] {
                    writer.write_field(field.as_bytes());
                }
                writer.end_line().await?;
            }
        }
        let columns =
            format!("id int8, old_tid tid, expected_tid tid, new_tid tid, {TRACED_COLUMNS}");
        transaction.create_table(CANDIDATES, &columns).await?;
        let target = format!("{CANDIDATES} (id, old_tid, expected_tid)");
        transaction
            .load_rows(target, &writer.into_extents().await?)
            .await?;
        apply_maps(transaction, CANDIDATES, &tracer.maps, "true").await?;
        let query = format!(
            "SELECT id, coalesce(traced_tid, old_tid) AS tid FROM {CANDIDATES} INTERSECT SELECT id, expected_tid FROM {CANDIDATES}"
        );
        let rows: Vec<LinkedRow> = session.query_records(&query, &[]).await?;
        transaction
            .run_statement(format!("DROP TABLE {CANDIDATES}"))
            .await?;
        transaction.truncate_script(script_length);
        Ok(rows.into_iter().map(|it| (it.id, it.tid)).collect())
    }

    /// Makes one update of each row that a step's rewrite copied, and sets `successor_id`.
    pub async fn link_steps(
        &mut self,
        transaction: &mut Transaction<'_>,
        target: &Target<'_>,
    ) -> Result<()> {
        let Some(history) = target.get_traced_history() else {
            return Ok(());
        };
        let (staging, session) = (&target.staging, transaction.session);
        let mut previous = None;
        for (batch, step) in target.batches.iter().zip(&history.steps).rev() {
            let index = batch.step_index;
            if let Some((cut, file)) = previous.replace((step.cuts.end, step.files[1])) {
                let mut tracer = self
                    .start_tracer(session, history.oid, cut, file, false)
                    .await?;
                let filenode = step.files[0].map_or(0, |file| file.file_number);
                tracer.advance_to(step.cuts.start, filenode).await?;
                let is_earlier = format!("s.id >> {STEP_SHIFT} < {index} AND {IS_FOLLOWED}");
                let preceded = step
                    .interleaving
                    .iter()
                    .map(|it| PositionMap::Rows(it.preceded.clone()));
                tracer.maps.extend(preceded);
                apply_maps(transaction, staging, &tracer.maps, &is_earlier).await?;
                // The next tracer gives its placeholders to other rows.
                let untraceable = Absence::Untraceable.format_tid();
                let link = format!(
                    "UPDATE {staging} s SET traced_tid = '{untraceable}' WHERE {};
UPDATE {staging} s SET successor_id = l.id FROM {staging} l
WHERE {is_earlier} AND l.id >> {STEP_SHIFT} = {index} AND l.old_tid = coalesce(s.traced_tid, s.new_tid)", format_is_untraceable()
                );
                transaction.run_statement(link).await?;
                if step.interleaving.is_some() {
                    let maps = self.read_step_maps(session, history.oid, step).await?;
                    apply_maps(transaction, staging, &maps, &is_earlier).await?;
                }
            }
            if let Some(details) = step
                .interleaving
                .as_ref()
                .filter(|it| !it.overwritten.is_empty())
            {
                let is_own = format!("s.id >> {STEP_SHIFT} = {index} AND {IS_FOLLOWED}");
                let map = PositionMap::Rows(details.overwritten.clone());
                apply_maps(transaction, staging, &[map], &is_own).await?;
            }
            if step.may_copy_rows(batch) {
                let maps = match self.step_maps.remove(&(history.oid, index)) {
                    Some(maps) => maps,
                    None => self.read_step_maps(session, history.oid, step).await?,
                };
                if maps
                    .iter()
                    .any(|map| matches!(map, PositionMap::AllRows(Absence::Deleted)))
                {
                    self.truncations.insert((history.oid, index));
                }
                self.pair_copies(transaction, target, index, &maps).await?;
            }
        }
        Ok(())
    }

    /// `maps` are those of the step, which counts as a delete and an insert of every row.
    async fn pair_copies(
        &mut self,
        transaction: &mut Transaction<'_>,
        target: &Target<'_>,
        step_index: u64,
        maps: &[PositionMap],
    ) -> Result<()> {
        let staging = &target.staging;
        let is_delete = format!("s.id >> {STEP_SHIFT} = {step_index} AND s.new_version IS NULL");
        apply_maps(transaction, staging, maps, &is_delete).await?;
        if self.selects_kind {
            let error = refuse_reversal(format!(
                "one kind of change in {}, because a commit both rewrote the table and changed its rows; omit --only",
                target.table.name
            ));
            let query = select_untraceable(staging, &is_delete);
            transaction.refuse_rows(&query, error).await?;
        }
        let assignments = target.format_new_version("i");
        let statements = format!(
            "WITH copies AS (DELETE FROM {staging} i USING {staging} s
  WHERE {is_delete} AND i.id >> {STEP_SHIFT} = {step_index} AND i.new_tid = s.traced_tid RETURNING i.*, s.ctid AS delete_tid)
UPDATE {staging} d SET {assignments}
FROM copies i WHERE d.ctid = delete_tid"
        );
        transaction.run_statement(statements).await?;
        let query = format!(
            "SELECT EXISTS ({}) AND EXISTS (SELECT FROM {staging} WHERE id >> {STEP_SHIFT} = {step_index} AND old_version IS NULL)",
            select_untraceable(staging, &is_delete)
        );
        if transaction.session.query_values(&query, &[]).await?[0] {
            self.unlinked_oids.insert(target.table.oid);
        }
        let update = format!("UPDATE {staging} s SET traced_tid = NULL WHERE {is_delete}");
        transaction.run_statement(update).await
    }

    /// A delete and an insert that may be one row are exact only if both are reversed, and the row keeps no
    /// value from after the step. Fails otherwise.
    pub async fn check_unlinked_rows(
        &self,
        transaction: &mut Transaction<'_>,
        target: &Target<'_>,
        skips_conflicts: bool,
    ) -> Result<()> {
        if !self.unlinked_oids.contains(&target.table.oid) {
            return Ok(());
        }
        // A default that calls a function may have given each row another value.
        let has_added_values = target
            .columns
            .iter()
            .any(|it| !it.is_in_every_batch && it.definition.initial_value.contains('('));
        let query = format!(
            "SELECT FROM {} s WHERE (num_nulls(old_version, new_version) = 1 OR id IN (SELECT id FROM {REPLACEMENTS}))
  AND CASE WHEN {} THEN is_written AND new_version IS NOT NULL OR {has_added_values} ELSE {skips_conflicts} END",
            target.staging,
            format_is_reversed("s.id")
        );
        let error = refuse_reversal(format!(
            "the changes of {} while later values of its rows are kept, because a commit both rewrote the table and \
             changed its rows",
            target.table.name
        ));
        transaction.refuse_rows(&query, error).await
    }

    /// Fails if a skipped change may be one half of a move, whose other half would duplicate or lose the row.
    pub async fn check_moves(
        &self,
        transaction: &mut Transaction<'_>,
        targets: &[Target<'_>],
    ) -> Result<()> {
        for &(root_oid, step_index) in self.unpaired_moves {
            let partitions = Vec::from_iter(targets.iter().filter(|it| {
                it.history
                    .is_some_and(|history| history.root_oid == root_oid)
            }));
            let may_have_moved_rows = partitions.iter().any(|target| {
                !self.truncations.contains(&(target.table.oid, step_index))
                    && target
                        .batches
                        .iter()
                        .any(|it| it.step_index == step_index && it.changes.insert_count > 0)
            });
            if !may_have_moved_rows {
                continue;
            }
            for Target { staging, table, .. } in partitions {
                let query = format!(
                    "SELECT FROM {staging} JOIN {SKIPPED} USING (id) \
                     WHERE num_nulls(old_version, new_version) = 1 OR id IN (SELECT id FROM {REPLACEMENTS})"
                );
                transaction
                    .refuse_rows(&query, refuse_moves(&table.root_name))
                    .await?;
            }
        }
        Ok(())
    }

    /// Follows the selected changes to the current versions of their rows. A script gets the result as
    /// constants, so for it a row that is written later is no longer identified.
    pub async fn locate_rows(
        &mut self,
        transaction: &mut Transaction<'_>,
        target: &Target<'_>,
        merges_columns: bool,
    ) -> Result<()> {
        let Some(history) = target.get_traced_history() else {
            return Ok(());
        };
        let (staging, table) = (&target.staging, &target.table.name);
        let versions = format!("{staging}_versions");
        let columns = target.list_identifying_columns();
        let definitions = columns.iter().map(|it| {
            format!(
                "{} {}{}",
                it.new.name, it.definition.base_type, it.definition.collation_clause
            )
        });
        // The values are one composite column, because they may be as wide as a row.
        let key_type = format!("{versions}_key");
        transaction
            .create_table(&key_type, &join_list(definitions))
            .await?;
        let definitions = format!("id int8, tid tid, is_written bool, version xid, key {key_type}");
        transaction.create_table(&versions, &definitions).await?;
        let script_length = transaction.get_script_length();
        if merges_columns || target.may_repeat_xids {
            // The log that is read afterwards then has the last write of each of these rows.
            let lock = format!(
                "SELECT count(*) FROM {staging} s, LATERAL ({}) t",
                select_locked_row(target)
            );
            transaction.run_statement(lock).await?;
        }
        let tracer = self.tracers.remove(&history.oid);
        let mut tracer = self
            .advance_to_head(transaction.session, history, tracer)
            .await?;
        tracer.finish_maps(target.table.filenode).await?;
        apply_maps(transaction, staging, &tracer.maps, IS_FOLLOWED).await?;
        let values = join_list(columns.iter().map(|it| it.format_current_value()));
        let insert = format!(
            "INSERT INTO {versions} SELECT s.id, s.traced_tid, s.is_written, t.xmin, ROW({values})::{key_type} FROM {staging} s
LEFT JOIN LATERAL (SELECT t.xmin, t.* FROM ONLY {table} t WHERE {} OFFSET 0) t ON true
WHERE {IS_FOLLOWED} AND s.traced_tid IS NOT NULL",
            format_is_traced_row()
        );
        transaction.run_statement(insert).await?;
        transaction
            .replace_with_rows(script_length, &versions)
            .await?;
        transaction
            .run_statement(replace_versions(target, &versions))
            .await?;
        // Such an insert may be one half of an update.
        let has_unpaired_halves = self.unlinked_oids.contains(&target.table.oid)
            || self
                .unpaired_moves
                .iter()
                .any(|(oid, _)| *oid == history.root_oid);
        let statement = delete_vanished_inserts(target).filter(|_| !has_unpaired_halves);
        transaction.run_statements(Vec::from_iter(statement)).await
    }
}

async fn collect_reads<T>(reads: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    let results = futures::stream::iter(reads).buffered(CONCURRENT_RELATION_COUNT);
    results.try_collect().await
}

/// Sets `traced_tid` of the changes `s` that satisfy `condition`.
async fn apply_maps(
    transaction: &mut Transaction<'_>,
    staging: &str,
    maps: &[PositionMap],
    condition: &str,
) -> Result<()> {
    let tid = "coalesce(s.traced_tid, s.new_tid, s.old_tid)";
    for map in maps {
        let statement = match map {
            PositionMap::AllRows(absence) => format!(
                "UPDATE {staging} s SET traced_tid = '{}', is_written = true WHERE {condition} AND {tid} < '{}'",
                absence.format_tid(),
                Absence::Untraceable.format_tid()
            ),
            PositionMap::Rows(extents) => {
                let columns = "tid tid, next_tid tid, is_written bool";
                transaction.create_table(POSITIONS, columns).await?;
                transaction.load_rows(POSITIONS.to_owned(), extents).await?;
                format!(
                    "ANALYZE {POSITIONS};
UPDATE {staging} s SET traced_tid = p.next_tid, is_written = p.is_written OR s.is_written IS TRUE
FROM {POSITIONS} p WHERE {condition} AND p.tid = {tid};
DROP TABLE {POSITIONS}"
                )
            }
        };
        transaction.run_statement(statement).await?;
    }
    Ok(())
}

/// Fails unless each planned refill has found its row, or that row is known to have moved.
pub(crate) async fn check_refills(
    transaction: &mut Transaction<'_>,
    target: &Target<'_>,
) -> Result<()> {
    let (staging, plan, moved) = (&target.staging, &target.plan, Absence::Moved.format_tid());
    let table = &target.table.name;
    let error = refuse_reversal(format!(
        "the dropped columns of {table}, because some rows cannot be followed through a later rewrite of the \
         table or a later undo; `bunting diff --sql` fills missing columns by key"
    ));
    let query = select_untraceable(staging, &format!("s.id & {REFILL_BIT} <> 0"));
    transaction.refuse_rows(&query, error).await?;
    let query = format!(
        "SELECT FROM {plan} p JOIN {staging} s ON s.id = p.{ID}
WHERE p.{CONFLICT} IS NOT NULL AND s.id & {REFILL_BIT} <> 0 AND s.new_tid <> '{moved}'"
    );
    let error = refuse_reversal(format!(
        "the dropped columns of {table}, because rows were written after the log was read; \
         only --apply follows the writes up to its own transaction"
    ));
    transaction.refuse_rows(&query, error).await
}
