//! Narrows a comparison to the rows that may differ, so that only those are sorted and transferred.
//!
//! Between related branches, these are the rows of the blocks that either has changed. Otherwise each
//! server scans its table once and sums the hashes of the rows by a hash of their key, and the rows
//! of the buckets with different sums are candidates.

use crate::table::{ColumnPair, Leaf, Side, Table, TablePair};
use crate::{Branches, Comparison};
use futures::{StreamExt, TryStreamExt};
use pg_session::Session;
use serde::Deserialize;
use std::collections::HashSet;
use std::ops::Range;
use undo_plan::Result;
use undo_plan::sql::{join_list, join_with};

/// A smaller table is scanned, which also counts its equal rows.
const BLOCK_LIST_TABLE_BLOCKS_MIN: u64 = 4096;
/// A scattered block costs about as much as this many blocks of a scan.
const SCATTERED_BLOCK_COST: u64 = 4;
const CONCURRENT_LIST_COUNT: usize = 16;
const BUCKET_COUNT: usize = 1 << 16;

pub(crate) struct Candidates {
    /// For the old and the new branch: what follows `FROM`, with the alias `t`.
    pub sources: [String; 2],
    /// The number of the other rows, which are equal, if it is known.
    pub other_row_count: Option<u64>,
}

pub(crate) async fn find_candidates(
    comparison: &Comparison<impl Branches>,
    table: &TablePair,
) -> Result<Candidates> {
    let Some(new) = table.new.as_ref().filter(|_| !table.is_added) else {
        // Only the branch that has the table is read.
        let sources = [(); 2].map(|()| format!("{} t", table.old.format_source()));
        return Ok(Candidates {
            sources,
            other_row_count: Some(0),
        });
    };
    match select_changed_blocks(&comparison.branches, table, new).await? {
        Some(sources) => Ok(Candidates {
            sources,
            other_row_count: None,
        }),
        None => select_unequal_buckets(comparison, table, new).await,
    }
}

/// Whether equal stored values have equal texts.
fn has_same_decoding(table: &TablePair, new: &Table) -> bool {
    let has_same_type = |ColumnPair { old, new, .. }: &ColumnPair| {
        new.as_ref().is_some_and(|new| {
            (old.type_oid, &old.base_type, &old.type_parts)
                == (new.type_oid, &new.base_type, &new.type_parts)
        })
    };
    !table.old.has_catalog_dependent_text
        && !new.has_catalog_dependent_text
        && table.columns.iter().all(has_same_type)
}

/// Whether a block that neither branch has logged a change of has the same stored values in both leaves.
/// A partition numbers its columns by itself, and has its own values for those that a row lacks.
fn shares_blocks(table: &TablePair, old: &Leaf, new: &Leaf) -> bool {
    let has_same_layout = |pair: &ColumnPair| {
        let new_layout = pair
            .new
            .as_ref()
            .and_then(|column| new.column_layouts.get(&column.name));
        new_layout.is_some() && new_layout == old.column_layouts.get(&pair.old.name)
    };
    (old.oid, old.file) == (new.oid, new.file)
        && old.is_logged
        && new.is_logged
        && table.columns.iter().all(has_same_layout)
}

/// Returns `None` if a scan is needed or cheaper.
async fn select_changed_blocks(
    branches: &impl Branches,
    table: &TablePair,
    new: &Table,
) -> Result<Option<[String; 2]>> {
    let count_blocks = |table: &Table| {
        table
            .leaves
            .iter()
            .map(|leaf| u64::from(leaf.block_count))
            .sum::<u64>()
    };
    let table_block_count = count_blocks(&table.old).min(count_blocks(new));
    if table_block_count < BLOCK_LIST_TABLE_BLOCKS_MIN || !has_same_decoding(table, new) {
        return Ok(None);
    }
    let is_shared = |old: &&Leaf| new.leaves.iter().any(|new| shares_blocks(table, old, new));
    let shared_files: Vec<_> = table
        .old
        .leaves
        .iter()
        .filter(is_shared)
        .map(|leaf| leaf.file)
        .collect();
    let requests: Vec<_> = shared_files
        .iter()
        .map(|file| branches.list_diverged_blocks(*file))
        .collect();
    let lists: Vec<Vec<Range<u32>>> = futures::stream::iter(requests)
        .buffered(CONCURRENT_LIST_COUNT)
        .try_collect()
        .await?;
    let mut block_count = 0;
    let sources = [&table.old, new].map(|side_table| { let columns = join_list(side_table.column_names.iter().map(|name| format!("t.{name}")));
        let queries = side_table.leaves.iter().map(|leaf| {
            let whole_file = 0..leaf.block_count;
            let index = shared_files.iter().position(|file| *file == leaf.file);
            let ranges = index.map_or(std::slice::from_ref(&whole_file), |index| &lists[index]);
            block_count += ranges.iter().map(|range| u64::from(range.end.min(leaf.block_count).saturating_sub(range.start))).sum::<u64>();
            let format_tids = |get_block: fn(&Range<u32>) -> u32| join_with(",", ranges.iter().map(|range| format!("\"({},0)\"", get_block(range))));
            let (starts, ends) = (format_tids(|range| range.start), format_tids(|range| range.end));
            format!(
                "SELECT t.* FROM unnest('{{{starts}}}'::tid[], '{{{ends}}}'::tid[]) r (first_tid, end_tid), LATERAL (
                   SELECT t.tableoid, t.ctid, t.xmin, {columns} FROM ONLY {} t WHERE t.ctid >= r.first_tid AND t.ctid < r.end_tid OFFSET 0) t",
                leaf.name
            )
        });
        format!("({}) t", join_with(" UNION ALL ", queries))
    });
    Ok((block_count * SCATTERED_BLOCK_COST < 2 * table_block_count).then_some(sources))
}

#[derive(PartialEq, Eq, Hash, Deserialize)]
struct Bucket {
    index: usize,
    row_count: u64,
    hash_sum: String,
}

/// The planner expects one bucket per key, and would sort the whole table on disk.
async fn list_buckets(session: &Session, query: &str) -> Result<Vec<Bucket>> {
    let settings = "SET LOCAL enable_sort = off; SET LOCAL parallel_tuple_cost = 0; SET LOCAL work_mem = '64MB'";
    session.run_statements(settings).await?;
    let buckets = session.query_records(query, &[]).await?;
    session.run_statements("SET LOCAL enable_sort = on").await?;
    Ok(buckets)
}

async fn select_unequal_buckets(
    comparison: &Comparison<impl Branches>,
    table: &TablePair,
    new: &Table,
) -> Result<Candidates> {
    // With a random seed, no pair of values collides in every comparison.
    let seed: i64 = rand::random();
    let [old_side, new_side] = [(Side::Old, &table.old), (Side::New, new)].map(|(side, side_table)| {
        let format_hash = |texts: Vec<String>| {
            let columns = table.columns.iter().zip(texts);
            let inputs = columns.map(|(pair, text)| pair.format_hash_input(side).unwrap_or(text));
            format!("hash_record_extended(ROW({}), {seed})", join_list(inputs))
        };
        let index = format!("({} & {})", format_hash(table.list_key_texts(side)), BUCKET_COUNT - 1);
        let row_hash = format_hash(table.columns.iter().map(|pair| pair.format_text(side)).collect());
        let source = format!("{} t", side_table.format_source());
        // A record's hash is linear in those of its fields. Without a second hash, two rows could
        // exchange values and keep their sum.
        let query = format!(
            "SELECT {index} AS index, count(*) AS row_count, sum(hashtextextended({row_hash}::text, {seed}))::text AS hash_sum \
             FROM {source} GROUP BY 1"
        );
        (query, source, index)
    });
    let (old_buckets, new_buckets) = tokio::try_join!(
        list_buckets(&comparison.old, &old_side.0),
        list_buckets(&comparison.new, &new_side.0)
    )?;
    let [old_buckets, new_buckets] = [old_buckets, new_buckets].map(HashSet::<Bucket>::from_iter);
    let mut bitmap = vec![0u8; BUCKET_COUNT / 8];
    for bucket in old_buckets.symmetric_difference(&new_buckets) {
        bitmap[bucket.index / 8] |= 1 << (bucket.index % 8);
    }
    let has_difference = old_buckets != new_buckets;
    let bitmap: String = bitmap.iter().map(|byte| format!("{byte:02x}")).collect();
    Ok(Candidates {
        sources: [old_side, new_side].map(|(_, source, index)| {
            format!(
                "{source} WHERE {has_difference} AND get_bit('\\x{bitmap}'::bytea, {index}) = 1"
            )
        }),
        other_row_count: Some(
            old_buckets
                .intersection(&new_buckets)
                .map(|bucket| bucket.row_count)
                .sum(),
        ),
    })
}
