//! Reads what some commits changed, and writes nothing.
//!
//! The log says which row versions the commits removed and added. PostgreSQL reads them by `ctid` in
//! the snapshots before and after the commits, and `undo-executor` exchanges them in the current database.

pub mod catalog;
pub mod change_writer;
pub mod column_history;
pub mod definitions;
mod earlier_undos;
pub mod large_objects;
pub mod ledger;
pub mod lineage;
pub mod names;
mod refill;
mod restored_rows;
pub mod rewrites;
pub mod sequences;
pub mod sessions;
mod step;
pub mod tables;
mod trigger_writes;
mod versions;

use crate::catalog::RoleName;
use crate::definitions::SchemaReversal;
use crate::large_objects::LargeObjects;
use crate::ledger::list_reversed_keys;
use crate::sessions::{SessionPool, Snapshots};
use crate::step::StepReader;
use crate::tables::select_tables;
use outcomes::UndoResult;
use pg_session::spool::Spool;
use pg_session::{Output, Session};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;
use types::Lsn;
use undo_plan::Result;
use undo_plan::catalog::Sequence;
use undo_plan::changes::{Identity, TableChanges, TableHistory};
use undo_plan::ledger::Ledger;
use undo_plan::options::Options;
use undo_plan::positions::Cut;
use undo_plan::steps::Step;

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
            restarted_sequences: Vec::new(),
            ledger: None,
            step_cuts: None,
            reports_progress: false,
            initial_result: UndoResult::default(),
        })
    }
}

/// `steps` are in log order. A table that they do not know by its name is looked up at `head`.
pub async fn read_facts(
    snapshots: &impl Snapshots,
    now: &Session,
    steps: Vec<Step>,
    head: Lsn,
    options: Options,
    output: &mut Output,
) -> Result<Facts> {
    let mut reader = StepReader {
        facts: Facts::new(options)?,
        output,
        selection: None,
        left_out_ids: HashMap::new(),
        cascades: HashMap::new(),
        step_count: steps.len(),
        recreated_tables: HashMap::new(),
        recreated_columns: HashMap::new(),
    };
    reader.facts.reports_progress = true;
    let ledger = reader.facts.ledger.get_or_insert_default();
    ledger.commits = steps.iter().map(|step| step.before..step.after).collect();
    ledger.reversed_keys = list_reversed_keys(ledger, now).await?;
    let first_lsn = steps.first().map_or(head, |step| step.before);
    for (step_index, step) in steps.into_iter().enumerate().rev() {
        let pools = [step.before, step.after].map(|lsn| SessionPool::new(snapshots, lsn));
        let names = &reader.facts.options.tables;
        if reader.selection.is_none() && !names.is_empty() {
            let other_pools = [first_lsn, head].map(|lsn| SessionPool::new(snapshots, lsn));
            reader.selection = Some(select_tables([&pools, &other_pools], names).await?);
        }
        reader.read_step(&pools, step, step_index as u64).await?;
    }
    reader.record_left_out_changes()?;
    for reversal in &mut reader.facts.schema_reversals {
        reversal.follow_recreated_checks(now).await?;
    }
    let ledger = reader.facts.ledger.get_or_insert_default();
    ledger.selected_oids = reader.selection;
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
    /// From `sequences::list_restarted`.
    pub restarted_sequences: Vec<Sequence>,
    pub ledger: Option<Ledger>,
    /// For an undo, from the start of the first step to the end of the last.
    pub step_cuts: Option<Range<Cut>>,
    pub reports_progress: bool,
    /// The parts of the result that are known before the transaction.
    pub initial_result: UndoResult,
}
