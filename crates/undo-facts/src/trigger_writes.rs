//! Finds the tables that the triggers of some deletes wrote.
//!
//! Provenance names the files that a commit's triggers wrote, but not which statement fired them. So
//! those writes count only if no other change of the commit can have fired a trigger.

use crate::large_objects::CATALOGS;
use crate::step::Table;
use pg_session::Session;
use serde::Deserialize;
use std::collections::{BTreeMap, HashMap};
use types::changes::{Change, Commit, Operation};
use types::provenance::OtherWrites;
use undo_plan::Result;
use undo_plan::refusals::refuse_reversal;
use undo_plan::steps::Step;

/// The bits of `tgtype`.
const ON_INSERT: i32 = 4;
const ON_DELETE: i32 = 8;
const ON_UPDATE: i32 = 16;

/// Lists the triggers, rules and actions of foreign keys that can write. A statement-level trigger is listed for each
/// partition and child too, because it has no copy there.
const LIST_TRIGGERS: &str = "
WITH RECURSIVE targets (trigger_oid, table_oid) AS (
  SELECT oid, tgrelid FROM pg_trigger
  UNION SELECT trigger_oid, inhrelid FROM targets JOIN pg_inherits ON inhparent = table_oid
    JOIN pg_trigger t ON t.oid = trigger_oid WHERE tgtype & 1 = 0)
SELECT table_oid::int8, tgtype::int AS events, tgisinternal AS is_foreign_key, false AS is_rule,
  pg_describe_object(t.tableoid, oid, 0) AS name
FROM targets JOIN pg_trigger t ON oid = trigger_oid WHERE NOT tgisinternal OR tgfoid::regproc::text ~ 'RI_FKey_(cascade|set)'
UNION ALL
SELECT ev_class::int8, CASE ev_type WHEN '2' THEN 16 WHEN '3' THEN 4 ELSE 8 END, false, true,
  pg_describe_object(tableoid, oid, 0)
FROM pg_rewrite WHERE ev_type <> '1'";

#[derive(Deserialize)]
struct Trigger {
    table_oid: u32,
    events: i32,
    is_foreign_key: bool,
    is_rule: bool,
    name: String,
}

fn get_event(change: &Change) -> i32 {
    match change.operation {
        Operation::Insert | Operation::CancelInsert => ON_INSERT,
        Operation::Delete => ON_DELETE,
        Operation::Update(_) | Operation::MoveOut => ON_UPDATE,
    }
}

/// Returns whether a trigger made `change`, or `None` if the log does not tell.
fn is_trigger_write(commit: &Commit, change: &Change) -> Option<bool> {
    let mut writes = commit.trigger_writes.as_ref()?.iter();
    let Some(write) = writes.find(|it| it.file_number == change.relation.file_number) else {
        return Some(false);
    };
    match write.other_writes {
        OtherWrites::None => Some(true),
        OtherWrites::Deletes if change.operation != Operation::Delete => Some(true),
        OtherWrites::Deletes | OtherWrites::Any => None,
    }
}

/// Returns the tables that triggers of the deletes from `selected_oids` wrote, beyond the updates and
/// deletes in `dependent_oids`. Each change of such a table by a deleting commit is a cascade.
pub(crate) async fn list_written_tables<'a>(
    session: &Session,
    [selected_oids, dependent_oids]: [&[u32]; 2],
    tables: &'a [Table],
    step: &Step,
) -> Result<Vec<&'a Table>> {
    let triggers: Vec<Trigger> = session.query_records(LIST_TRIGGERS, &[]).await?;
    let get_cascade_events =
        |oid| match (dependent_oids.contains(&oid), selected_oids.contains(&oid)) {
            (true, _) => ON_DELETE | ON_UPDATE,
            (false, true) => ON_DELETE,
            (false, false) => 0,
        };
    let sources = triggers.iter().filter(|it| !it.is_foreign_key);
    let sources = sources.filter(|it| it.events & get_cascade_events(it.table_oid) != 0);
    // The writes of a rule are not recorded as those of a trigger.
    let Some(source) = sources.max_by_key(|it| it.is_rule) else {
        return Ok(Vec::new());
    };
    let refuse_table = |table: &Table| {
        Err(refuse_reversal(format!(
            "the cascades, because a deleting commit also changed {}, and the log does not tell which of its \
             changes came through {}; omit --cascade and undo the other tables separately, or select whole commits",
            table.name, source.name
        )))
    };
    let mut tables: HashMap<_, _> = tables.iter().map(|it| (it.filenode, it)).collect();
    tables.retain(|_, table| CATALOGS.iter().all(|it| it.0 != table.oid));
    let (mut written, mut directly_written) = (BTreeMap::new(), BTreeMap::new());
    for commit in &step.commits {
        let changes = commit.changes.iter();
        let changes = changes.filter_map(|it| Some((it, *tables.get(&it.relation.file_number)?)));
        let is_selected = |(change, table): (&Change, &Table)| {
            change.operation == Operation::Delete && selected_oids.contains(&table.oid)
        };
        if !changes.clone().any(is_selected) {
            continue;
        }
        let (mut has_trigger_write, mut other_source) = (false, None);
        for (change, table) in changes {
            let event = get_event(change);
            if event & get_cascade_events(table.oid) != 0 {
                continue;
            }
            match is_trigger_write(commit, change).filter(|_| !source.is_rule) {
                None => return refuse_table(table),
                Some(true) => {
                    has_trigger_write = true;
                    written.insert(table.oid, table);
                }
                Some(false) => {
                    let is_fired =
                        |it: &Trigger| it.table_oid == table.oid && it.events & event != 0;
                    other_source = other_source.or(triggers.iter().any(is_fired).then_some(table));
                    directly_written.insert(table.oid, table);
                }
            }
        }
        // The commit's changes of a file that is only counted are unknown.
        let mut files = commit
            .trigger_writes
            .iter()
            .flatten()
            .map(|it| it.file_number);
        let omitted = files.find(|file| step.omitted_files.contains_key(file));
        let omitted = omitted.and_then(|file| tables.get(&file).copied());
        if let Some(table) = other_source.filter(|_| has_trigger_write).or(omitted) {
            return refuse_table(table);
        }
    }
    match directly_written
        .values()
        .find(|it| written.contains_key(&it.oid))
    {
        Some(table) => refuse_table(table),
        None => Ok(written.into_values().collect()),
    }
}
