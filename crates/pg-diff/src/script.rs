//! Turns the differences of tables into a repair of the new branch.
//!
//! Two snapshots cannot tell a mistake from an intended write. So the repair inserts the missing rows
//! and fills the missing columns, keeps the added rows, and changes other values only on request.

use crate::merge::Pair;
use crate::repair::Repair;
use crate::repair::input::{Batch, ChangeWriter, Identity, REFILL_BIT, SourceColumn, TableChanges};
use crate::rows::Differences;
use crate::sql::encode_field;
use crate::table::{ParsedRow, TablePair};
use crate::undo::{Options, definitions};
use crate::{Branches, Comparison, Result};
use api::{Diff, TableSummary};
use std::collections::{BTreeMap, HashSet};

pub(crate) fn format_header(request: &Diff) -> String {
    let Diff {
        old_branch,
        new_branch,
        ..
    } = request;
    let changed_rows = if request.overwrite {
        "Changed values are overwritten, unless they have changed again."
    } else {
        "Changed rows are kept too, because --overwrite was not given."
    };
    format!(
        "-- Puts the rows of branch {old_branch:?} back into branch {new_branch:?}. Review it, then run it on {new_branch:?}.\n\
         -- Rows that only {new_branch:?} has are kept. {changed_rows}\n\
         -- No trigger fires. A row that would violate a constraint is skipped with a warning.\n"
    )
}

pub(crate) async fn build_repair(
    comparison: &Comparison<impl Branches>,
) -> Result<(Repair, Vec<TableSummary>)> {
    let mut repair = Repair::new(Options {
        merges_columns: true,
        skips_conflicts: true,
        ..Options::default()
    })?;
    let (mut summaries, mut next_id) = (Vec::new(), 0);
    let (mut missing_tables, mut missing_columns) = (HashSet::new(), Vec::new());
    for table in &comparison.tables {
        summaries.push(add_differences(comparison, table, &mut repair, &mut next_id).await?);
        let oids = || {
            table
                .old
                .leaves
                .iter()
                .map(|leaf| leaf.oid)
                .chain([table.old.oid])
        };
        let Some(new) = &table.new else {
            missing_tables.extend(oids());
            continue;
        };
        for leaf in &table.old.leaves {
            let has_rows = repair
                .tables
                .contains_key(&Identity::Name(leaf.name.clone()));
            if has_rows && new.leaves.iter().all(|new| new.name != leaf.name) {
                missing_tables.insert(leaf.oid);
            }
        }
        for pair in table.columns.iter().filter(|pair| pair.new.is_none()) {
            for oid in oids() {
                let query = "SELECT attnum FROM pg_attribute WHERE attrelid = $1 AND attname = $2";
                let numbers: Vec<i16> = comparison
                    .old
                    .query_values(query, &[&oid, &pair.old.name])
                    .await?;
                missing_columns.extend(numbers.into_iter().map(|number| (oid, number)));
            }
        }
    }
    if !missing_tables.is_empty() || !missing_columns.is_empty() {
        let Comparison { old, new, .. } = comparison;
        repair.schema_reversals.push(
            definitions::plan_restoration(old, new, &missing_tables, &missing_columns).await?,
        );
    }
    Ok((repair, summaries))
}

async fn add_differences(
    comparison: &Comparison<impl Branches>,
    table: &TablePair,
    repair: &mut Repair,
    next_id: &mut u64,
) -> Result<TableSummary> {
    let overwrites = comparison.request.overwrite;
    let columns = Vec::from_iter(table.columns.iter().map(|pair| SourceColumn {
        identity: Identity::Name(pair.new.as_ref().unwrap_or(&pair.old).name.clone()),
        definition: pair.old.clone(),
        is_complete: true,
    }));
    let mut differences = Differences::open(comparison, table).await?;
    let (mut writers, mut left_row_count) = (BTreeMap::new(), 0);
    while let Some(pair) = differences.read_pair().await? {
        let (mut old, new) = match &pair {
            Pair::Missing(old) => (table.parse_row(old), None),
            Pair::Changed { old, new } => (table.parse_row(old), Some(table.parse_row(new))),
            Pair::Added(_) => continue,
        };
        let mut id = *next_id;
        *next_id += 1;
        if let Some(new) = new.as_ref().filter(|_| !overwrites) {
            let mut is_left = false;
            for (index, pair) in table.columns.iter().enumerate() {
                if pair.new.is_some() && old.values[index] != new.values[index] {
                    (old.values[index], is_left) = (new.values[index], true);
                }
            }
            left_row_count += u64::from(is_left);
            id |= REFILL_BIT;
        }
        let leaf = new.as_ref().unwrap_or(&old).leaf.to_owned();
        let writer = writers
            .entry(leaf)
            .or_insert_with(|| ChangeWriter::new(&repair.spool, &columns));
        let versions = [Some(old), new].map(|row| row.map(encode_version));
        let [old, new] = versions
            .each_ref()
            .map(|fields| Some(Vec::from_iter(fields.as_ref()?.iter().map(Vec::as_slice))));
        writer
            .write_change(id, old.as_deref(), new.as_deref())
            .await?;
    }
    for (name, writer) in writers {
        let mut new_leaves = table.new.iter().flat_map(|new| &new.leaves);
        let batch = Batch {
            step_index: 0,
            columns: columns.clone(),
            new_filenode: new_leaves
                .find(|leaf| leaf.name == name)
                .map(|leaf| leaf.file.file_number),
            changes: writer.into_changes().await?,
        };
        if batch.changes.count_rows() > 0 {
            // A partition may be compared both by itself and with its partitioned table.
            repair.tables.insert(
                Identity::Name(name.clone()),
                TableChanges {
                    last_name: name,
                    batches: vec![batch],
                },
            );
        }
    }
    Ok(TableSummary {
        left_row_count: (!overwrites).then_some(left_row_count),
        ..differences.into_summary()
    })
}

fn encode_version(row: ParsedRow) -> Vec<Vec<u8>> {
    row.header
        .into_iter()
        .chain(row.values)
        .map(encode_field)
        .collect()
}
