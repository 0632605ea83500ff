//! Reads what some commits changed, and writes nothing.
//!
//! The log says which row versions the commits removed and added. PostgreSQL reads them by `ctid` in
//! the snapshots before and after the commits, and `undo-executor` exchanges them in the current database.

pub mod catalog;
pub mod change_writer;
pub mod column_history;
mod conversions;
pub mod definitions;
mod earlier_undos;
mod identities;
mod interleaving;
pub mod large_objects;
pub mod ledger;
pub mod lineage;
pub mod names;
pub mod overlapping_undos;
pub mod recurring_xids;
mod refill;
mod restored_rows;
pub mod rewrites;
pub mod sequences;
pub mod sessions;
mod step;
pub mod steps;
pub mod tables;
mod trigger_writes;
mod versions;

use crate::catalog::RoleName;
use crate::definitions::SchemaReversal;
use crate::identities::IdentityCheck;
use crate::large_objects::LargeObjects;
use crate::ledger::{list_reversed_keys, list_unmerged_entries};
use crate::sessions::{SessionPool, Snapshots};
use crate::step::{StepReader, query_tables};
use crate::tables::{list_masked_columns, select_tables};
use outcomes::UndoResult;
use pg_session::spool::Spool;
use pg_session::{Output, Session};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;
use std::sync::Arc;
use types::Lsn;
use undo_plan::Result;
use undo_plan::catalog::Sequence;
use undo_plan::changes::{Identity, TableChanges, TableHistory};
use undo_plan::ledger::{Ledger, select_joining_undo};
use undo_plan::options::Options;
use undo_plan::positions::Cut;
use undo_plan::refusals::refuse_reversal;
use undo_plan::steps::Step;

/// `steps` are in log order. A table that they do not know by its name is looked up at `head`.
pub async fn read_facts(
    snapshots: &impl Snapshots,
    now: &Session,
    steps: Vec<Step>,
    head: Lsn,
    options: Options,
    output: &mut Output,
) -> Result<Facts> {
    let mut reader = StepReader::new(Facts::new(options)?, output, steps.len());
    let pools = steps
        .last()
        .map_or([head; 2], |step| [step.before, step.after]);
    let pools = pools.map(|lsn| SessionPool::new(snapshots, lsn));
    let other_pools = [steps.first().map_or(head, |step| step.before), head]
        .map(|lsn| SessionPool::new(snapshots, lsn));
    let options = &reader.facts.options;
    if !options.tables.is_empty() {
        reader.selection = Some(select_tables([&pools, &other_pools], &options.tables).await?);
    }
    reader.excluded_oids = select_tables([&pools, &other_pools], &options.excluded_tables).await?;
    reader.facts.masked_columns = list_masked_columns(
        now,
        [&other_pools[0], &pools[0], &pools[1]],
        options,
        reader.selection.as_ref(),
    )
    .await?;
    drop(other_pools);
    if options.separates_inserts()
        && let Some(query) = select_joining_undo(&steps, &reader.facts.masked_columns)
    {
        if !options.excludes_earlier_workers {
            return Err(refuse_reversal(
                "these commits with --column before the cluster has format version 4, because they inserted and updated a row, \
                 and release 0.2.0 would not recognize a repetition. Upgrade the nodes that `bunting node list` names, \
                 or undo the updates with --commit"
                    .to_owned(),
            ));
        }
        if now.query_values::<bool>(&query, &[]).await?[0] {
            return Err(refuse_reversal(
                "these commits again, because an earlier release has applied this --column undo, and its record omits the rows \
                 that they inserted and updated. Undo the remaining updates with --commit"
                    .to_owned(),
            ));
        }
    }
    let mut ledger = Ledger::new(&steps, &reader.facts.masked_columns);
    if options.has_column_filter() {
        let query = ledger.set_filter_names(&steps, options);
        if let Some(ids) = now.query_values::<Vec<i64>>(&query, &[]).await?.pop() {
            ledger.subset_id = ids.first().map(|id| id.cast_unsigned());
        }
    }
    ledger.reversed_keys = list_reversed_keys(&ledger, now).await?;
    if options.merges_columns {
        reader.unmerged_entries = list_unmerged_entries(&ledger, now).await?;
    }
    (reader.facts.ledger, reader.facts.reports_progress) = (Some(ledger), true);
    let (tables, identities) = tokio::try_join!(query_tables(now), IdentityCheck::start(now))?;
    reader.register_tables(&tables);
    reader.identities = identities;
    let mut last_pools = Some(pools);
    for (step_index, step) in steps.into_iter().enumerate().rev() {
        let create_pools = || [step.before, step.after].map(|lsn| SessionPool::new(snapshots, lsn));
        let pools = last_pools.take().unwrap_or_else(create_pools);
        reader.read_step(&pools, step, step_index as u64).await?;
    }
    reader.deferred_changes.refuse_remaining()?;
    reader.identities.scan_commits(snapshots).await?;
    reader.facts.expiry_xid = reader.identities.expiry_xid;
    reader.record_left_out_changes()?;
    for reversal in &mut reader.facts.schema_reversals {
        reversal.follow_recreated_checks(now).await?;
    }
    let ledger = reader.facts.ledger.get_or_insert_default();
    ledger.selected_oids = reader.selection;
    reader.facts.excluded_oids = reader.excluded_oids;
    Ok(reader.facts)
}

/// What an undo or a comparison has read, and its transaction reverses.
pub struct Facts {
    pub spool: Arc<Spool>,
    pub options: Options,
    /// Newest step first.
    pub schema_reversals: Vec<SchemaReversal>,
    pub tables: BTreeMap<Identity<u32>, TableChanges>,
    /// For an undo, one for each of `tables`.
    pub histories: BTreeMap<Identity<u32>, TableHistory>,
    /// The roles that the statements of `schema_reversals` and `large_objects` name.
    pub role_names: BTreeSet<RoleName>,
    /// The OID of a partitioned table, and a step in which the halves of its moves may have different IDs.
    pub unpaired_moves: BTreeSet<(u32, u64)>,
    pub large_objects: Option<LargeObjects>,
    /// From this full transaction ID on, an `xmin` no longer identifies each of `large_objects`.
    pub expiry_xid: Option<u64>,
    /// From `list_restarted_sequences`.
    pub restarted_sequences: Vec<Sequence>,
    pub ledger: Option<Ledger>,
    /// For an undo, from the start of the first step to the end of the last.
    pub step_cuts: Option<Range<Cut>>,
    /// The current table OID and `attnum` of each column that keeps its value in an updated row.
    pub masked_columns: BTreeSet<(u32, i16)>,
    /// The tables of `--exclude-table`.
    pub excluded_oids: HashSet<u32>,
    pub reports_progress: bool,
    /// The parts of the result that are known before the transaction.
    pub initial_result: UndoResult,
}

impl Facts {
    pub fn new(options: Options) -> Result<Self> {
        Ok(Self {
            spool: Spool::create()?,
            options,
            schema_reversals: Vec::new(),
            tables: BTreeMap::new(),
            histories: BTreeMap::new(),
            role_names: BTreeSet::new(),
            unpaired_moves: BTreeSet::new(),
            large_objects: None,
            expiry_xid: None,
            restarted_sequences: Vec::new(),
            ledger: None,
            step_cuts: None,
            masked_columns: BTreeSet::new(),
            excluded_oids: HashSet::new(),
            reports_progress: false,
            initial_result: UndoResult::default(),
        })
    }
}
