//! Reads row versions whose positions are known from their pages, so that they need no snapshot each.

use crate::values::{evaluate_tuples, measure_tuple};
use crate::{Pages, Result, Services, Table, report_damage};
use futures::{StreamExt, TryStreamExt, stream};
use page_trace::page;
use pg_session::Session;
use std::collections::BTreeMap;
use types::Lsn;
use types::changes::Position;

const READS_IN_FLIGHT: usize = 32;
const BLOCKS_PER_READ: usize = 256;
const BATCH_BYTES: usize = 8 << 20;

/// Returns the `xmin` of each of `versions`, and the texts of `expressions` for it as the row `t`. Each is a position in
/// the table `table_oid` and an LSN at which it is visible. `session` must have the table's definition of that time.
pub async fn read_versions(
    pages: &Pages<'_, impl Services>,
    session: &Session,
    table_oid: u32,
    versions: &[(Position, Lsn)],
    expressions: &[String],
) -> Result<Vec<(u32, Vec<Option<String>>)>> {
    let table = Table::find_by_oid(session, table_oid).await?;
    let table = table.ok_or_else(|| report_damage(format_args!("table {table_oid}")))?;
    let heap = table.get_root();
    let mut indexes = BTreeMap::<Lsn, BTreeMap<u32, Vec<usize>>>::new();
    for (index, (position, lsn)) in versions.iter().enumerate() {
        indexes
            .entry(*lsn)
            .or_default()
            .entry(position.block)
            .or_default()
            .push(index);
    }
    let read_tuples = async |(lsn, blocks): (Lsn, Vec<u32>)| {
        let block_pages = pages
            .read_pages(heap.locate_file(heap.file_number), &blocks, lsn)
            .await?;
        let copy_tuple = |index: &usize| {
            let Position { block, item } = versions[*index].0;
            let tuple = block_pages
                .get(&block)
                .and_then(|it| page::find_tuple(it, item));
            let tuple = tuple.ok_or_else(|| {
                report_damage(format_args!(
                    "row ({block},{item}) of {} at {lsn}",
                    heap.name
                ))
            })?;
            Ok((*index, tuple.to_vec()))
        };
        blocks
            .iter()
            .flat_map(|block| &indexes[&lsn][block])
            .map(copy_tuple)
            .collect::<Result<Vec<_>>>()
    };
    let mut reads = Vec::new();
    for (lsn, blocks) in &indexes {
        let blocks = Vec::from_iter(blocks.keys().copied());
        reads.extend(
            blocks
                .chunks(BLOCKS_PER_READ)
                .map(|it| read_tuples((*lsn, it.to_vec()))),
        );
    }
    let mut tuples = stream::iter(reads)
        .buffer_unordered(READS_IN_FLIGHT)
        .try_concat()
        .await?;
    tuples.sort_unstable_by_key(|(index, _)| *index);

    let (mut rows, mut batch, mut byte_count) = (Vec::new(), Vec::new(), 0);
    for (index, tuple) in &tuples {
        batch.push((&tuple[..], versions[*index].1));
        byte_count += measure_tuple(heap, tuple)?;
        if byte_count >= BATCH_BYTES || index + 1 == tuples.len() {
            let texts =
                evaluate_tuples(pages, session, (&table, heap), &batch, expressions).await?;
            // A tuple's header starts with its `xmin`.
            let xids = batch
                .drain(..)
                .flat_map(|(tuple, _)| page::read_u32(tuple, 0));
            rows.extend(xids.zip(texts));
            byte_count = 0;
        }
    }
    Ok(rows)
}
