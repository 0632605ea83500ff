//! Adds the changes of one step to the executor.

use crate::Facts;
use crate::catalog::{list_columns, list_invalid_checks, list_role_names};
use crate::conversions::Conversions;
use crate::definitions::{SchemaReversal, plan_reversal};
use crate::earlier_undos::classify_writes;
use crate::identities::{IdentityCheck, Object};
use crate::interleaving::trace_step;
use crate::large_objects::{CATALOGS, list_changed_objects, read_objects};
use crate::ledger::list_earlier_undos;
use crate::rewrites::find_relation;
use crate::sequences::list_restarted_sequences;
use crate::sessions::{SessionPool, Snapshots};
use crate::tables::list_dependent_tables;
use crate::trigger_writes::list_written_tables;
use crate::versions::{Source, VersionReader, select_by_position};
use outcomes::{ErrorCode, UndoTable};
use pg_session::{Output, Session};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;
use types::RelationId;
use types::changes::{Commit, Operation};
use types::history::WriteCounts;
use undo_plan::Result;
use undo_plan::cascades::CascadeSelection;
use undo_plan::catalog::Column;
use undo_plan::changes::{
    Batch, Changes, Identity, STEP_SHIFT, SourceColumn, StepHistory, TableChanges,
};
use undo_plan::definitions::deferred::DeferredChanges;
use undo_plan::interleaving::{Row, RunMerging};
use undo_plan::ledger::{LEDGER, UnmergedEntry};
use undo_plan::net::{NetChange, Replacements, list_net_changes};
use undo_plan::positions::{Cut, format_tid};
use undo_plan::refusals::{refuse_moves, refuse_reversal};
use undo_plan::statements::counts::add_counts;
use undo_plan::steps::OtherCommits;
use undo_plan::steps::{
    Step, has_unpaired_moves, list_sources_of_moved_copies, list_transient_files,
};

/// Each table has this many ranges of change IDs: one for a scan before the step, one for a scan after
/// it, and one for the logged changes of the partition tree that it is the first table of.
const ID_RANGE_COUNT: u64 = 3;
const ID_RANGE_SHIFT: u32 = 32;

/// The logged tables that users have created, the ledger, and the catalogs with the OIDs $1. No statement but
/// a grant on `ctid` updates that column's row, so it shows the table's creation.
const LIST_TABLES: &str = "
SELECT c.oid::int8 AS oid, relfilenode::int8 AS filenode, format('%s.%I', relnamespace::regnamespace, relname) AS name,
       root::oid::int8 AS root_oid, root::text AS root_name,
       (SELECT xmin::text::int8 FROM pg_attribute WHERE (attrelid, attnum) = (c.oid, -1)) AS creation_xid,
       (SELECT oid::int8 FROM pg_database WHERE datname = current_database()) AS database_oid
FROM pg_class c, coalesce(CASE WHEN relispartition THEN pg_partition_root(c.oid) END, c.oid::regclass) root
WHERE relkind = 'r' AND relpersistence = 'p' AND (c.oid >= 16384 OR c.oid = ANY ($1)
    OR relname = 'bunting_undo')";

#[derive(Deserialize)]
pub struct Table {
    pub oid: u32,
    pub filenode: u32,
    pub name: String,
    root_oid: u32,
    root_name: String,
    creation_xid: u32,
    database_oid: u32,
}

impl Table {
    fn get_file(&self) -> RelationId {
        RelationId {
            database: self.database_oid,
            file_number: self.filenode,
        }
    }

    fn describe_identity(&self) -> Object {
        Object {
            version: self.creation_xid.to_string(),
            description: self.name.clone(),
            is_large_object: false,
            file: RelationId {
                file_number: self.oid,
                ..self.get_file()
            },
        }
    }
}

/// Reads steps from the newest to the oldest.
pub struct StepReader<'a> {
    pub facts: Facts,
    pub output: &'a Output,
    /// The OIDs of the selected tables, or `None` for all.
    pub selection: Option<HashSet<u32>>,
    pub excluded_oids: HashSet<u32>,
    pub step_count: usize,
    conversions: Conversions,
    pub deferred_changes: DeferredChanges,
    /// By OID: the transaction that created the latest table with that OID.
    creation_xids: HashMap<u32, u32>,
    /// By OID: the name of a table whose OID a later table has got, after the OIDs wrapped around.
    reused_oids: HashMap<u32, String>,
    /// The tables whose rows or definitions the current step's reversal changes.
    changed_oids: HashSet<u32>,
    pub identities: IdentityCheck,
    /// By the OID of a table that is read in part: the IDs of the changes that are not read.
    pub left_out_ids: HashMap<u32, Vec<u64>>,
    pub unmerged_entries: Vec<UnmergedEntry>,
    /// By the OID of a table of which only the cascades are selected.
    pub cascades: HashMap<u32, CascadeSelection>,
    /// The names under which the steps read so far recreate a table or a column.
    pub recreated_tables: HashMap<u32, String>,
    pub recreated_columns: HashMap<(u32, i16), String>,
}

/// What the log says about one table in a step.
#[derive(Clone, Copy)]
enum TableInput<'a> {
    Changes {
        changes: &'a [NetChange],
        /// The step dropped a column that the undo recreates.
        is_refilled: bool,
    },
    Runs(&'a [Row]),
}

/// A table before and after a step. It exists in at least one of them.
struct TableVersions<'a, S> {
    pools: &'a [SessionPool<'a, S>; 2],
    cuts: Range<Cut>,
    first_xid: u64,
    tables: [Option<Table>; 2],
}

impl<S: Snapshots> TableVersions<'_, S> {
    fn get_first(&self) -> &Table {
        self.tables
            .iter()
            .flatten()
            .next()
            .expect("a table must exist in one snapshot")
    }

    /// True for a table that was created, dropped, truncated or rewritten.
    fn has_other_file(&self) -> bool {
        let [before, after] = self
            .tables
            .each_ref()
            .map(|table| Some(table.as_ref()?.filenode));
        before != after
    }

    fn list_files(&self) -> [Option<RelationId>; 2] {
        self.tables
            .each_ref()
            .map(|table| table.as_ref().map(Table::get_file))
    }

    async fn list_columns(&self, side: usize) -> Result<Vec<Column>> {
        match &self.tables[side] {
            Some(table) => {
                list_columns(&*self.pools[side].acquire_session().await?, table.oid).await
            }
            None => Ok(Vec::new()),
        }
    }

    async fn count_rows(&self, side: usize) -> Result<u64> {
        let Some(table) = &self.tables[side] else {
            return Ok(0);
        };
        let query = format!("SELECT count(*) FROM ONLY {}", table.name);
        let session = self.pools[side].acquire_session().await?;
        Ok(session.query_values::<i64>(&query, &[]).await?[0] as u64)
    }
}

pub(crate) async fn query_tables(session: &Session) -> Result<Vec<Table>> {
    let catalog_oids = CATALOGS.map(|(oid, _)| oid).to_vec();
    session.query_records(LIST_TABLES, &[&catalog_oids]).await
}

async fn list_tables(pool: &SessionPool<'_, impl Snapshots>) -> Result<Vec<Table>> {
    query_tables(&*pool.acquire_session().await?).await
}

/// Returns the replacements of the undos among the commits of `step`, and the partitioned tables in which they
/// moved rows. `pool` is at the end of `step`.
async fn classify_undos(
    pool: &SessionPool<'_, impl Snapshots>,
    step: &mut Step,
    [before_tables, after_tables]: [&[Table]; 2],
) -> Result<(Replacements, HashSet<u32>)> {
    let ledgers = before_tables
        .iter()
        .chain(after_tables)
        .filter(|it| it.name == LEDGER);
    let ledger_files = Vec::from_iter(ledgers.map(Table::get_file));
    let writes_file = |commit: &Commit, file| commit.changes.iter().any(|it| it.relation == file);
    let (mut replacements, mut root_oids) = (Replacements::new(), HashSet::new());
    let transient = list_transient_files(&step.commits);
    for commit in &mut step.commits {
        if !ledger_files.iter().any(|file| writes_file(commit, *file)) {
            continue;
        }
        let mut own_tables = Vec::new();
        if commit
            .changes
            .iter()
            .any(|it| transient.contains(&it.relation))
        {
            own_tables = list_tables(&SessionPool::new(pool.snapshots, commit.after)).await?;
        }
        let tables = before_tables.iter().chain(after_tables).chain(&own_tables);
        let tables = BTreeMap::from_iter(tables.map(|it| (it.get_file(), it)));
        for (file, table) in tables {
            if table.name != LEDGER && writes_file(commit, file) {
                let undos = list_earlier_undos(&*pool.acquire_session().await?, table.oid).await?;
                let writes =
                    classify_writes(pool.snapshots, table.oid, file, &undos, commit).await?;
                replacements.extend(
                    writes
                        .replaced
                        .iter()
                        .map(|it| (commit.before, (file, *it))),
                );
                root_oids.extend((!writes.moved.is_empty()).then_some(table.root_oid));
            }
        }
    }
    Ok((replacements, root_oids))
}

impl<'a> StepReader<'a> {
    pub fn new(facts: Facts, output: &'a Output, step_count: usize) -> Self {
        Self {
            facts,
            output,
            selection: None,
            excluded_oids: HashSet::new(),
            step_count,
            conversions: Conversions::default(),
            deferred_changes: DeferredChanges::default(),
            creation_xids: HashMap::new(),
            reused_oids: HashMap::new(),
            changed_oids: HashSet::new(),
            identities: IdentityCheck::default(),
            left_out_ids: HashMap::new(),
            unmerged_entries: Vec::new(),
            cascades: HashMap::new(),
            recreated_tables: HashMap::new(),
            recreated_columns: HashMap::new(),
        }
    }

    /// Tells the executor which changes of a partition it lacks, so that they do not count as reversed.
    pub fn record_left_out_changes(&mut self) -> Result<()> {
        for (identity, history) in &mut self.facts.histories {
            history.left_out_ids = self.left_out_ids.remove(&history.oid).unwrap_or_default();
            if let Some(selection) = self.cascades.remove(&history.oid) {
                history.cascade_conflict_ids = Some(selection.conflict_ids);
                continue;
            }
            // Another undo could join such a change with a move, under the ID of only one of them.
            let table = &self.facts.tables[identity];
            let is_in_other_step = |id: &u64| {
                table
                    .batches
                    .iter()
                    .any(|it| it.step_index != id >> STEP_SHIFT)
            };
            if history.left_out_ids.iter().any(is_in_other_step) {
                return Err(refuse_reversal(format!(
                    "the rows that moved to or from {} without its other changes; select it too",
                    table.last_name
                )));
            }
        }
        Ok(())
    }

    /// Takes the tables of the head, and then those of ever earlier snapshots.
    pub fn register_tables(&mut self, tables: &[Table]) {
        for table in tables.iter().filter(|it| it.name != LEDGER) {
            if *self
                .creation_xids
                .entry(table.oid)
                .or_insert(table.creation_xid)
                != table.creation_xid
            {
                self.reused_oids.insert(table.oid, table.name.clone());
            }
        }
    }

    fn refuse_reused_oid(&mut self, table_oid: u32) -> Result<()> {
        self.changed_oids.insert(table_oid);
        self.reused_oids.get(&table_oid).map_or(Ok(()), |name| {
            Err(refuse_reversal(format!(
                "the changes of {name}, because that table was dropped, and another has got its OID {table_oid}"
            )))
        })
    }

    fn is_selected(&self, table_oid: u32) -> bool {
        self.selection
            .as_ref()
            .is_none_or(|oids| oids.contains(&table_oid))
            && !self.excluded_oids.contains(&table_oid)
    }

    /// `pools` are at `step.before` and `step.after`.
    pub async fn read_step<S: Snapshots>(
        &mut self,
        pools: &[SessionPool<'_, S>; 2],
        mut step: Step,
        step_index: u64,
    ) -> Result<()> {
        let (before_tables, after_tables) =
            tokio::try_join!(list_tables(&pools[0]), list_tables(&pools[1]))?;
        self.register_tables(&after_tables);
        self.register_tables(&before_tables);
        let (replacements, moved_root_oids) =
            classify_undos(&pools[1], &mut step, [&before_tables, &after_tables]).await?;
        let cuts = step.get_cuts();
        let (start, end) = (cuts.start, cuts.end);
        self.facts.step_cuts.get_or_insert(cuts.clone()).start = start;
        let first_xid = step
            .commits
            .iter()
            .fold(u64::MAX, |xid, it| xid.min(it.full_xid));
        let acquire_sessions =
            || async { tokio::try_join!(pools[0].acquire_session(), pools[1].acquire_session()) };
        let (mut refilled_tables, mut dropped_tables) = (HashSet::new(), HashSet::<u32>::new());
        self.conversions.start_step();
        if step.has_catalog_changes {
            let (before, after) = acquire_sessions().await?;
            let no_tables = self.facts.options.is_partial().then(HashSet::new);
            let table_oids = no_tables.as_ref().or(self.selection.as_ref());
            let reversed_keys = &self.facts.ledger.get_or_insert_default().reversed_keys;
            let (earlier, mut reversal) = plan_reversal(
                [&before, &after],
                (table_oids, &self.excluded_oids),
                (&step.commits, step_index),
                reversed_keys,
                &mut self.deferred_changes,
            )
            .await?;
            for oid in reversal
                .changes
                .iter()
                .filter_map(|it| it.get_entry().table_oid)
            {
                self.refuse_reused_oid(oid)?;
            }
            self.conversions
                .add_reversal([&before, &after], &reversal, &step.commits)
                .await?;
            reversal.read_parents(&before, cuts.end).await?;
            if step.commits.len() > 1 {
                reversal
                    .read_last_values(&before, pools[0].snapshots, cuts.clone())
                    .await?;
            }
            self.facts
                .role_names
                .extend(list_role_names(&before, &reversal.list_dropped_oids()).await?);
            reversal
                .read_later_digests(pools[0].snapshots, &self.facts.histories)
                .await?;
            for reversal in earlier.iter().chain([&reversal]) {
                self.register_objects(reversal);
                dropped_tables.extend(&reversal.dropped_tables);
                let columns = reversal.recreated_columns.iter();
                refilled_tables.extend(columns.map(|column| column.table_oid));
            }
            self.add_schema_reversal(reversal);
        }
        let includes_cascades = self.facts.options.includes_cascades;
        let mut trigger_files = HashSet::new();
        if includes_cascades {
            let oids = Vec::from_iter(self.selection.iter().flatten().copied());
            for (pool, tables) in pools.iter().zip([&before_tables, &after_tables]) {
                let session = pool.acquire_session().await?;
                let dependent_oids = list_dependent_tables(&session, &oids).await?;
                let written =
                    list_written_tables(&session, [&oids, &dependent_oids], tables, &step).await?;
                trigger_files.extend(written.iter().map(|table| table.filenode));
                for oid in written.iter().map(|table| table.oid).chain(dependent_oids) {
                    // A later step may have read all changes of a selected table.
                    if !self.facts.tables.contains_key(&Identity::Number(oid)) {
                        self.cascades.entry(oid).or_default();
                    }
                }
            }
        }
        let (mut all_versions, mut roots) = (BTreeMap::new(), HashMap::new());
        let (mut selected_files, mut partly_selected_roots) = (HashSet::new(), HashSet::new());
        for (side, tables) in [before_tables, after_tables].into_iter().enumerate() {
            for table in tables {
                roots.insert(table.filenode, table.root_oid);
                selected_files.extend(self.is_selected(table.oid).then_some(table.filenode));
                if table.root_oid != table.oid
                    && (self.facts.options.is_partial() || !self.is_selected(table.oid))
                {
                    partly_selected_roots.insert(table.root_oid);
                }
                let versions = all_versions.entry(table.oid).or_insert(TableVersions {
                    pools,
                    cuts: cuts.clone(),
                    first_xid,
                    tables: [None, None],
                });
                versions.tables[side] = Some(table);
            }
        }
        let selected_roots: HashSet<u32> = selected_files.iter().map(|file| roots[file]).collect();
        partly_selected_roots.retain(|oid| selected_roots.contains(oid));
        for versions in all_versions.values() {
            let Table {
                root_oid,
                root_name,
                ..
            } = versions.get_first();
            if moved_root_oids.contains(root_oid) {
                if partly_selected_roots.contains(root_oid) {
                    return Err(refuse_moves(root_name));
                }
                self.facts.unpaired_moves.insert((*root_oid, step_index));
            }
        }
        let mut interleaving = None;
        if step.other_commits == OtherCommits::Interleaved {
            let changes = step.commits.iter().flat_map(|it| &it.changes);
            let files = HashSet::<_>::from_iter(changes.map(|it| it.relation));
            let files = files
                .into_iter()
                .filter(|it| selected_files.contains(&it.file_number));
            let (files, separates_inserts) =
                (files.collect(), self.facts.options.separates_inserts());
            interleaving = Some(
                trace_step(
                    pools[0].snapshots,
                    &step,
                    files,
                    step_index > 0,
                    separates_inserts,
                )
                .await?,
            );
        }
        // A table that the step dropped looks unchanged if another has got its OID, and so its file number.
        for file in step.commits.iter().flat_map(|it| &it.dropped_relations) {
            let versions = all_versions.get(&file.file_number);
            if versions.is_some_and(|it| it.list_files() == [Some(*file); 2])
                && self.is_selected(file.file_number)
            {
                self.refuse_reused_oid(file.file_number)?;
            }
        }
        let has_unpaired_moves = has_unpaired_moves(&step.commits);
        let move_sources = list_sources_of_moved_copies(&step.commits);
        let deleting_files = selected_files.clone();
        let has_cascades = move |commit: &Commit| {
            includes_cascades
                && commit.changes.iter().any(|it| {
                    it.operation == Operation::Delete
                        && deleting_files.contains(&it.relation.file_number)
                })
        };
        let list_changes = move || {
            list_net_changes(
                step.commits,
                |filenode| roots.get(&filenode).copied(),
                has_cascades,
                &trigger_files,
                &replacements,
            )
        };
        let files = tokio::task::spawn_blocking(list_changes).await;
        let mut files = files.map_err(|error| ErrorCode::Internal.with_message(error))?;
        let mut object_oids = BTreeSet::new();
        let mut tree_numbers = HashMap::new();
        for (table_number, (oid, versions)) in (1..).zip(&all_versions) {
            let table = versions.get_first();
            let tree_number = *tree_numbers.entry(table.root_oid).or_insert(table_number);
            let id_bases =
                [(table_number, 0), (table_number, 1), (tree_number, 2)].map(|(number, range)| {
                    step_index << STEP_SHIFT | (ID_RANGE_COUNT * number + range) << ID_RANGE_SHIFT
                });
            if let Some(counts) = step.omitted_files.get(&table.filenode) {
                self.leave_out_operations(table, counts)?;
                continue;
            }
            let mut changes = files.remove(&table.filenode).unwrap_or_default();
            if versions.has_other_file() && table.root_oid != table.oid {
                let new_changes = versions.tables[1]
                    .as_ref()
                    .and_then(|it| files.get(&it.filenode));
                let mut all_changes = changes.iter().chain(new_changes.into_iter().flatten());
                // `read_table` pairs only the moves to a new partition.
                let pairs_moves = versions.tables[0].is_none() && self.is_selected(*oid);
                let moves_copies = matches!(versions.list_files(), [Some(_), Some(file)] if move_sources.contains(&file));
                if has_unpaired_moves
                    || moves_copies
                    || !pairs_moves && all_changes.any(|it| it.other_filenode.is_some())
                {
                    if partly_selected_roots.contains(&table.root_oid) {
                        return Err(refuse_moves(&table.root_name));
                    }
                    self.facts
                        .unpaired_moves
                        .insert((table.root_oid, step_index));
                }
            }
            let is_refilled = refilled_tables.contains(oid);
            if let Some(interleaving) = interleaving.as_mut().filter(|_| self.is_selected(*oid)) {
                let rows = interleaving.take_rows(table.get_file());
                if rows.is_empty() {
                    continue;
                }
                if CATALOGS.iter().any(|catalog| catalog.0 == *oid) {
                    let subject = "large objects whose commits lie between many others; undo fewer commits at once";
                    return Err(refuse_reversal(subject.to_owned()));
                }
                self.read_table(versions, TableInput::Runs(&rows), step_index, id_bases)
                    .await?;
                continue;
            }
            if changes.is_empty() && !versions.has_other_file() && !is_refilled
                || dropped_tables.contains(oid)
            {
                continue;
            }
            if let Some((_, column)) = CATALOGS.iter().find(|catalog| catalog.0 == *oid) {
                if versions.has_other_file() {
                    let message = format!(
                        "the commits include a VACUUM FULL of {}; undo those before and after it separately",
                        table.name
                    );
                    return Err(ErrorCode::Irreversible.with_message(message));
                }
                let (before, after) = acquire_sessions().await?;
                object_oids.extend(
                    list_changed_objects([&before, &after], &table.name, column, &changes).await?,
                );
            } else if table.name == LEDGER {
                let query = select_by_position(
                    &format!("SELECT id::text FROM {LEDGER} t"),
                    changes.iter().filter_map(|it| it.new),
                );
                let ids: Vec<String> = pools[1]
                    .acquire_session()
                    .await?
                    .query_values(&query, &[])
                    .await?;
                self.facts
                    .ledger
                    .get_or_insert_default()
                    .named_entry_ids
                    .extend(ids);
            } else {
                let stays_dropped =
                    versions.tables[1].is_none() && !self.recreated_tables.contains_key(oid);
                let is_dependent = self.cascades.contains_key(oid);
                if is_dependent
                    && versions.has_other_file()
                    && versions.tables.iter().all(Option::is_some)
                {
                    return Err(refuse_reversal(format!(
                        "the cascades to {}, which the commits truncated or rewrote; undo those before \
                         and after that separately, or omit --cascade",
                        table.name
                    )));
                }
                let is_selected = self.is_selected(*oid) && !stays_dropped && !is_dependent;
                if !is_selected {
                    self.leave_out_changes(versions, &mut changes, &selected_files, id_bases[2])
                        .await?;
                }
                if is_selected || !changes.is_empty() {
                    self.read_table(
                        versions,
                        TableInput::Changes {
                            changes: &changes,
                            is_refilled,
                        },
                        step_index,
                        id_bases,
                    )
                    .await?;
                }
            }
        }
        let mut batches = self.facts.tables.values().flat_map(|it| &it.batches);
        if batches.any(|it| it.step_index == step_index && it.changes.delete_count > 0) {
            let (before, after) = acquire_sessions().await?;
            let restarted = list_restarted_sequences(
                pools[0].snapshots,
                [&before, &after],
                first_xid,
                start.lsn..end.lsn,
            )
            .await?;
            self.facts.restarted_sequences.extend(restarted);
        }
        if !object_oids.is_empty() {
            let (before, after) = acquire_sessions().await?;
            let oids = Vec::from_iter(object_oids.iter().copied());
            self.facts
                .role_names
                .extend(list_role_names(&before, &oids).await?);
            let objects = self.facts.large_objects.get_or_insert_default();
            read_objects(
                [&before, &after],
                step_index,
                &object_oids,
                &self.facts.spool,
                objects,
            )
            .await?;
        }
        let mut tables = [Vec::new(), Vec::new()];
        for oid in self.changed_oids.drain() {
            if let Some(versions) = all_versions.get(&oid) {
                let side = usize::from(versions.tables[0].is_none());
                tables[side].push(versions.get_first().describe_identity());
            }
        }
        for ((pool, cut), tables) in pools.iter().zip([start, end]).zip(tables) {
            self.identities.add_objects(pool, cut, tables).await?;
        }
        if !object_oids.is_empty() {
            let oids = Vec::from_iter(object_oids);
            self.identities
                .add_large_objects(&pools[1], end, &oids)
                .await?;
        }
        Ok(())
    }

    /// Records the tables and columns that `reversal` drops or recreates.
    fn register_objects(&mut self, reversal: &SchemaReversal) {
        for oid in &reversal.dropped_tables {
            self.facts.tables.remove(&Identity::Number(*oid));
            self.facts.histories.remove(&Identity::Number(*oid));
        }
        for table in &reversal.recreated_tables {
            self.recreated_tables.insert(table.oid, table.name.clone());
        }
        for column in &reversal.recreated_columns {
            self.recreated_columns
                .insert((column.table_oid, column.number), column.name.clone());
        }
    }

    fn add_schema_reversal(&mut self, reversal: SchemaReversal) {
        let result = &mut self.facts.initial_result;
        result
            .left_out_schema_changes
            .extend_from_slice(&reversal.left_out);
        if !reversal.descriptions.is_empty() {
            self.facts.schema_reversals.push(reversal);
        }
    }

    fn leave_out_operations(&mut self, table: &Table, counts: &WriteCounts) -> Result<()> {
        if self.is_selected(table.oid) {
            let message = format!(
                "another table now has the name of {}; select it by its current name",
                table.name
            );
            return Err(ErrorCode::InvalidValue.with_message(message));
        }
        let counts = UndoTable {
            table: table.root_name.clone(),
            inserted: counts.deleted_row_count,
            updated: counts.updated_row_count,
            deleted: counts.inserted_row_count,
        };
        add_counts(&mut self.facts.initial_result.left_out, counts);
        Ok(())
    }

    /// Counts the changes of a table that is not selected, and keeps only its cascades and the moves from
    /// or to a partition that is. A table with another file counts with the difference of its row counts.
    async fn leave_out_changes(
        &mut self,
        versions: &TableVersions<'_, impl Snapshots>,
        changes: &mut Vec<NetChange>,
        selected_files: &HashSet<u32>,
        id_base: u64,
    ) -> Result<()> {
        let mut counts = UndoTable {
            table: versions.get_first().root_name.clone(),
            ..UndoTable::default()
        };
        if versions.has_other_file() {
            let (before, after) = tokio::try_join!(versions.count_rows(0), versions.count_rows(1))?;
            (counts.inserted, counts.deleted) =
                (before.saturating_sub(after), after.saturating_sub(before));
            changes.clear();
        }
        let table = versions.get_first();
        let left_out_ids = self.left_out_ids.entry(table.oid).or_default();
        let mut cascades = self.cascades.get_mut(&table.oid);
        let is_dependent = cascades.is_some();
        changes.retain(|change| {
            if cascades
                .as_mut()
                .is_some_and(|it| it.select_change(change, id_base))
            {
                return true;
            }
            match (change.old, change.new, change.other_filenode) {
                (_, _, Some(filenode)) if !is_dependent && selected_files.contains(&filenode) => {
                    return true;
                }
                (None, _, Some(_)) => {}
                (None, _, None) => counts.deleted += 1,
                (Some(_), None, None) => counts.inserted += 1,
                (Some(_), _, _) => counts.updated += 1,
            }
            let may_be_read = is_dependent || table.root_oid != table.oid;
            left_out_ids.extend(may_be_read.then_some(id_base + change.id));
            false
        });
        add_counts(&mut self.facts.initial_result.left_out, counts);
        Ok(())
    }

    fn describe_columns(&mut self, table_oid: u32, columns: &[Column]) -> Vec<SourceColumn> {
        // Joining the changes of two steps needs whole rows, and so do an expression and a table without a key.
        let needs_all_values = self.step_count > 1
            || !self.facts.options.assignments.is_empty()
            || self.facts.options.condition.is_some()
            || !columns.iter().any(|column| column.is_in_primary_key);
        let describe_column = |column: &Column| {
            let key = (table_oid, column.number);
            if self.recreated_tables.contains_key(&table_oid) {
                self.recreated_columns
                    .entry(key)
                    .or_insert_with(|| column.name.clone());
            }
            let recreated_name = self.recreated_columns.get(&key).cloned();
            SourceColumn {
                identity: recreated_name.map_or(Identity::Number(column.number), Identity::Name),
                definition: column.clone(),
                is_complete: needs_all_values || column.is_in_primary_key,
            }
        };
        columns.iter().map(describe_column).collect()
    }

    async fn read_table(
        &mut self,
        versions: &TableVersions<'_, impl Snapshots>,
        input: TableInput<'_>,
        step_index: u64,
        id_bases: [u64; 3],
    ) -> Result<()> {
        let (net_changes, is_refilled) = match input {
            TableInput::Changes {
                changes,
                is_refilled,
            } => (changes, is_refilled),
            TableInput::Runs(_) => (&[][..], false),
        };
        let table = versions.get_first();
        self.refuse_reused_oid(table.oid)?;
        let (old_columns, new_columns) =
            tokio::try_join!(versions.list_columns(0), versions.list_columns(1))?;
        let first_columns = if versions.tables[0].is_some() {
            &old_columns
        } else {
            &new_columns
        };
        let mut columns = self.describe_columns(table.oid, first_columns);
        self.conversions
            .adapt_columns((table.oid, &table.name), &mut columns)?;
        let describe_source = |side: usize, present_columns| {
            let name = &versions.tables[side].as_ref().unwrap_or(table).name;
            Source::describe_table(&versions.pools[side], name, &columns, present_columns)
        };
        let reader = VersionReader {
            spool: &self.facts.spool,
            output: self.output,
            columns: &columns,
            old: describe_source(0, &old_columns).await?,
            new: describe_source(1, &new_columns).await?,
        };
        let (mut changes, mut interleaving) = (Changes::default(), None);
        if let TableInput::Runs(rows) = input {
            let is_compared = |it: &SourceColumn| {
                !self
                    .facts
                    .masked_columns
                    .contains(&(table.oid, it.definition.number))
            };
            let merging = self.facts.options.merges_columns.then(|| RunMerging {
                is_compared: columns.iter().map(is_compared).collect(),
                separates_inserts: self.facts.options.separates_inserts(),
                unmerged_entries: &self.unmerged_entries,
            });
            let details;
            (changes, details) = reader
                .read_runs(table.oid, rows, id_bases[0], merging)
                .await?;
            interleaving = Some(details);
        } else if versions.has_other_file() {
            let mut move_ids = HashMap::new();
            if versions.tables[0].is_none() {
                let before = versions.pools[0].acquire_session().await?;
                if find_relation(&before, table.oid).await?.is_some() {
                    let subject = format!(
                        "the rows of {}, which was unlogged before the commits",
                        table.name
                    );
                    return Err(refuse_reversal(subject));
                }
                let moves = net_changes.iter().filter(|it| it.other_filenode.is_some());
                move_ids.extend(
                    moves.filter_map(|it| Some((format_tid(it.new?).into(), id_bases[2] + it.id))),
                );
            }
            for side in [0, 1] {
                if versions.tables[side].is_some() {
                    changes.append_changes(
                        reader
                            .read_table(side == 0, id_bases[side], &move_ids)
                            .await?,
                    );
                }
            }
        } else {
            changes = reader.read_changes(net_changes, id_bases[2]).await?;
            if is_refilled {
                changes.append_changes(reader.read_dropped_values(net_changes, id_bases[0]).await?);
            }
        }
        // The old and the new versions are compared by their text, so `changes` may lack an update.
        let has_new_versions = changes.insert_count + changes.update_count > 0
            || net_changes.iter().any(|it| it.new.is_some());
        let has_moved_label = |old: &&Column| new_columns.iter().any(|it| old.has_moved_label(it));
        if has_new_versions && let Some(column) = old_columns.iter().find(has_moved_label) {
            return Err(refuse_reversal(format!(
                "the rows of {}, because the commits also gave a label of column {} to another value of its enum",
                table.name, column.quoted_name
            )));
        }
        if changes.count_rows() > 0 {
            let recreated_name = self.recreated_tables.get(&table.oid).cloned();
            let identity = recreated_name.map_or(Identity::Number(table.oid), Identity::Name);
            let history = self.facts.histories.entry(identity.clone()).or_default();
            (history.oid, history.root_oid) = (table.oid, table.root_oid);
            let before = versions.pools[0].acquire_session().await?;
            history.steps.push(StepHistory {
                invalid_checks: list_invalid_checks(&before, table.oid).await?,
                cuts: versions.cuts.clone(),
                first_xid: versions.first_xid,
                files: versions.list_files(),
                is_refilled,
                has_only_refills: is_refilled
                    && net_changes.is_empty()
                    && !versions.has_other_file(),
                interleaving,
                has_moves: net_changes.iter().any(|it| it.other_filenode.is_some()),
            });
            let entry = self.facts.tables.entry(identity).or_insert(TableChanges {
                last_name: table.name.clone(),
                batches: Vec::new(),
            });
            let new_filenode = versions.tables[1].as_ref().map(|table| table.filenode);
            entry.batches.push(Batch {
                step_index,
                columns,
                new_filenode,
                has_computed_columns: false,
                changes,
            });
        }
        Ok(())
    }
}
