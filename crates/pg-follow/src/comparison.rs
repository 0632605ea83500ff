//! Compares every row of both sides at one position of the stream, while the source's writes go on.

use crate::{
    Import, Target,
    applier::Applier,
    connection::{Connection, quote_literal},
    source::{format_items, parse_slot_start},
    tables::Table,
};
use anyhow::{Context, Result, ensure};
use std::collections::HashMap;

const BEGIN_SNAPSHOT: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

/// The stream lacks their values, so the target computes them.
const LIST_GENERATED_COLUMNS: &str = "SELECT coalesce(json_object_agg(attrelid, names), '{}') FROM (
  SELECT attrelid, array_agg(format('\"%s\"', replace(attname, '\"', '\"\"')) ORDER BY attnum) AS names
  FROM pg_attribute WHERE attgenerated = 's' AND NOT attisdropped GROUP BY 1) tables";

/// Returns an aggregate over the relation `t`. It does not depend on the order of the rows, or on the server's encoding.
pub fn format_digest(columns: &[String]) -> String {
    let values = Vec::from_iter(columns.iter().map(|name| format!("t.{name}"))).join(", ");
    format!("sum(('x' || left(md5(convert_to(ROW({values})::text, 'UTF8')), 16))::bit(64)::int8)")
}

/// Its result is the row count, the digest of the streamed columns, and one that also covers `generated_columns`.
fn format_digest_query(table: &Table, generated_columns: Option<&Vec<String>>) -> String {
    let columns = Vec::from_iter(table.columns.iter().map(|column| column.quote_name()));
    let full_digest = match generated_columns {
        Some(names) => format_digest(&[&columns[..], names].concat()),
        None => "NULL".to_owned(),
    };
    let (digest, name) = (format_digest(&columns), &table.name);
    format!("SELECT count(*), {digest}, {full_digest} FROM ONLY {name} t")
}

fn read_digests(connection: Connection, queries: &[String]) -> Result<Vec<Vec<String>>> {
    let results = queries.iter().map(|query| connection.execute_sql(query));
    Ok(results.collect::<Result<Vec<_>>>()?.concat())
}

pub struct Comparison {
    pub row_count: u64,
    /// The tables that differ only in their generated columns.
    pub recomputed_tables: Vec<String>,
}

/// Fails if a streamed column differs.
pub fn compare_tables(
    import: &Import,
    target: &Target,
    applier: &mut Applier,
) -> Result<Comparison> {
    let (source, copy) = (import.source.connect()?, target.endpoint.connect()?);
    // Only a new slot gives a snapshot that is exactly a prefix of the stream.
    let exporter = import.source.connect_for_replication()?;
    let slot = exporter.execute_sql(&format!(
        "CREATE_REPLICATION_SLOT {}_{:08x} TEMPORARY LOGICAL pgoutput EXPORT_SNAPSHOT",
        import.name,
        rand::random::<u32>()
    ))?;
    let snapshot = slot.first().and_then(|row| row.get(2));
    let snapshot = quote_literal(snapshot.context("the source has exported no snapshot")?);
    source.execute_sql(&format!(
        "{BEGIN_SNAPSHOT}; SET TRANSACTION SNAPSHOT {snapshot}"
    ))?;
    drop(exporter);
    applier.apply_until(parse_slot_start(&slot)?)?;
    copy.execute_sql(&format!("{BEGIN_SNAPSHOT}; SELECT"))?;
    let tables = Vec::from_iter(applier.progress.plan.iter_followed_tables().cloned());
    let generated_columns: HashMap<u32, Vec<String>> = source.query_json(LIST_GENERATED_COLUMNS)?;
    let format_query = |table: &Table| format_digest_query(table, generated_columns.get(&table.id));
    let queries = Vec::from_iter(tables.iter().map(format_query));
    applier.apply_during(move || {
        let (expected, actual) = std::thread::scope(|scope| {
            let expected = scope.spawn(|| read_digests(source, &queries));
            let actual = read_digests(copy, &queries);
            (expected.join().expect("reading digests does not panic"), actual)
        });
        let (expected, actual) = (expected?, actual?);
        let digests = tables.iter().zip(expected.iter().zip(&actual));
        let differences = digests.clone().filter(|(_, (expected, actual))| expected[..2] != actual[..2]);
        let differences = differences.map(|(table, (expected, actual))| {
            format!("{} ({} rows in the source, {} here)", table.name, expected[0], actual[0])
        });
        let differences = Vec::from_iter(differences);
        ensure!(
            differences.is_empty(),
            "the rows of these tables differ: {}. If the source has truncated one meanwhile, repeat the cut-over. \
             Otherwise run the import with --abandon, and begin again",
            format_items(differences)
        );
        let recomputed = digests.filter(|(_, (expected, actual))| expected != actual);
        Ok(Comparison {
            row_count: expected.iter().filter_map(|row| row[0].parse::<u64>().ok()).sum(),
            recomputed_tables: recomputed.map(|(table, _)| table.name.clone()).collect(),
        })
    })
}
