//! Turns stored tuples into text. One snapshot with the tuples' definition prints all of them, whether or
//! not it still has them.

use crate::index::IndexSearch;
use crate::key::{Comparator, SortColumn};
use crate::table::Relation;
use crate::{Pages, Result, Services, Table, Value, report_damage};
use futures::{StreamExt, TryStreamExt, stream};
use outcomes::ErrorCode;
use page_trace::datum::{Layout, Storage, ToastPointer};
use page_trace::{heap, page};
use pg_session::Session;
use serde::Deserialize;
use std::collections::{BTreeMap, HashMap, HashSet};
use tokio_postgres::types::ToSql;
use types::Lsn;

/// As text, a row can be twice as long, and a session's messages have at most 64 MiB.
const ROW_BYTES_MAX: usize = 30 << 20;
const TOAST_READS_IN_FLIGHT: usize = 16;
/// `chunk_id`, `chunk_seq` and `chunk_data`.
const CHUNK_LAYOUTS: [Layout; 3] = [Layout::INTEGER, Layout::INTEGER, Layout::BYTES];

fn iter_storages<'a>(
    heap: &'a Relation,
    values: &'a [Option<&'a [u8]>],
) -> impl Iterator<Item = Storage<'a>> {
    // The TOAST values of a dropped column may be gone.
    let columns = heap
        .columns
        .iter()
        .zip(values)
        .filter(|(it, _)| !it.is_dropped);
    columns.filter_map(|(column, datum)| column.layout.read_storage((*datum)?))
}

/// Returns the length of the values of `tuple`, uncompressed. Fails if they are too long to print.
pub fn measure_tuple(heap: &Relation, tuple: &[u8]) -> Result<usize> {
    let values = heap.read_values(tuple, &heap.list_layouts(heap.columns.len()))?;
    let lengths = iter_storages(heap, &values).map(|storage| match storage {
        Storage::Plain(bytes) => bytes.len(),
        Storage::Compressed { raw_bytes } | Storage::External(ToastPointer { raw_bytes, .. }) => {
            raw_bytes
        }
    });
    match lengths.sum() {
        byte_count @ ..=ROW_BYTES_MAX => Ok(byte_count),
        _ => Err(ErrorCode::LimitExceeded.with_message(format!(
            "a row of {} has more than {} MiB; read it with `bunting psql --at`",
            heap.name,
            ROW_BYTES_MAX >> 20
        ))),
    }
}

/// Returns the columns of `table` for each of `tuples`, which are committed tuples of its partition `heap`,
/// each with a position at which it is visible.
pub async fn format_tuples(
    pages: &Pages<'_, impl Services>,
    session: &Session,
    (table, heap): (&Table, &Relation),
    tuples: &[(&[u8], Lsn)],
) -> Result<Vec<Vec<Value>>> {
    let root = table.get_root();
    let names = Vec::from_iter(root.iter_live_columns().map(|it| it.quoted_name.clone()));
    let rows = evaluate_tuples(pages, session, (table, heap), tuples, &names).await?;
    let name_values = |texts: Vec<Option<String>>| {
        let values = root
            .iter_live_columns()
            .zip(texts)
            .map(|(column, text)| Value {
                column_number: column.number,
                column_name: column.name.clone(),
                text,
            });
        values.collect()
    };
    Ok(rows.into_iter().map(name_values).collect())
}

/// Returns the output text of each of `expressions`, which read the row `t`, for each of `tuples`.
pub(crate) async fn evaluate_tuples(
    pages: &Pages<'_, impl Services>,
    session: &Session,
    (table, heap): (&Table, &Relation),
    tuples: &[(&[u8], Lsn)],
    expressions: &[String],
) -> Result<Vec<Vec<Option<String>>>> {
    #[derive(Deserialize)]
    struct Row {
        texts: Vec<Option<String>>,
    }
    let layouts = heap.list_layouts(heap.columns.len());
    let (mut rows, mut pointers) = (Vec::new(), HashSet::new());
    // Once the OIDs have wrapped around, another value may have the pointer of a deleted one.
    for (tuple, lsn) in tuples {
        let values = heap.read_values(tuple, &layouts)?;
        for storage in iter_storages(heap, &values) {
            if let Storage::External(pointer) = storage {
                pointers.insert((pointer, *lsn));
            }
        }
        rows.push((values, *lsn));
    }
    let reads = Vec::from_iter(
        pointers
            .into_iter()
            .map(|(it, lsn)| read_external_datum(pages, heap, it, lsn)),
    );
    let reads = stream::iter(reads).buffer_unordered(TOAST_READS_IN_FLIGHT);
    let external_datums: HashMap<_, _> = reads.try_collect().await?;

    let root = table.get_root();
    let (mut arrays, mut sources, mut values) = (Vec::new(), Vec::new(), Vec::new());
    for column in root.iter_live_columns() {
        let index = heap.find_column_index(&column.name)?;
        let datums = rows
            .iter()
            .map(|(row, lsn)| match column.layout.read_storage(row[index]?) {
                Some(Storage::External(pointer)) => Some(&external_datums[&(pointer, *lsn)][..]),
                _ => row[index],
            });
        arrays.push(
            column
                .layout
                .encode_array(column.type_oid, &Vec::from_iter(datums)),
        );
        let name = &column.quoted_name;
        sources.push(format!(
            "{} AS {name}",
            column.format_unpacking(arrays.len())
        ));
        let value = heap.columns[index].expression.as_ref().unwrap_or(name);
        values.push(format!("{value} AS {name}"));
    }
    // `IS NULL` is also true of a composite value whose fields are NULL.
    let texts = expressions
        .iter()
        .map(|it| format!("CASE num_nulls({it}) WHEN 0 THEN format('%s', {it}) COLLATE \"C\" END"));
    let query = format!(
        "SELECT ARRAY[{}]::text[] AS texts FROM (SELECT {} FROM (SELECT {}) t) t",
        Vec::from_iter(texts).join(", "),
        values.join(", "),
        sources.join(", ")
    );
    let parameters = Vec::from_iter(arrays.iter().map(|it| it as &(dyn ToSql + Sync)));
    let rows: Vec<Row> = session.query_records(&query, &parameters).await?;
    if rows.len() != tuples.len() {
        return Err(report_damage("the text of rows"));
    }
    Ok(rows.into_iter().map(|row| row.texts).collect())
}

async fn read_external_datum(
    pages: &Pages<'_, impl Services>,
    heap: &Relation,
    pointer: ToastPointer,
    lsn: Lsn,
) -> Result<((ToastPointer, Lsn), Vec<u8>)> {
    let report = || {
        report_damage(format_args!(
            "TOAST value {} of {} at {lsn}",
            pointer.value_id, heap.name
        ))
    };
    let toast = heap.toast.as_ref().ok_or_else(report)?;
    let search = IndexSearch {
        file: heap.locate_file(toast.index_file_number),
        columns: vec![SortColumn {
            layout: Layout::INTEGER,
            comparator: Comparator::Oid(pointer.value_id),
            is_descending: false,
            has_nulls_first: false,
        }],
    };
    let positions = search
        .find_entries(pages, lsn..lsn, 0)
        .await?
        .ok_or_else(report)?
        .positions;
    let mut blocks = Vec::from_iter(positions.iter().map(|it| it.block));
    blocks.dedup();
    let chunk_pages = pages
        .read_pages(heap.locate_file(toast.file_number), &blocks, lsn)
        .await?;
    // An entry of an earlier value with this ID names a dead line pointer.
    let chunks = positions.iter().filter_map(|position| {
        let tuple = page::find_tuple(chunk_pages.get(&position.block)?, position.item)?;
        let [Some(id), Some(number), Some(datum)] = heap::read_values(tuple, &CHUNK_LAYOUTS)?[..]
        else {
            return None;
        };
        match Layout::BYTES.read_storage(datum)? {
            Storage::Plain(bytes) if *id == pointer.value_id.to_le_bytes() => {
                Some((page::read_u32(number, 0)?, bytes))
            }
            _ => None,
        }
    });
    let content = Vec::from_iter(BTreeMap::from_iter(chunks).into_values()).concat();
    Ok((
        (pointer, lsn),
        pointer.build_datum(&content).ok_or_else(report)?,
    ))
}
