//! Compares every row of both sides at one position of the stream, while the source's writes go on.

use crate::{
    Import, Target,
    applier::Applier,
    connection::{Connection, quote_literal},
    source::{format_items, parse_slot_start},
    tables::Table,
};
use anyhow::{Context, Result, ensure};

const BEGIN_SNAPSHOT: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

/// The sum does not depend on the order of the rows, or on the server's encoding.
fn format_digest_query(table: &Table) -> String {
    let columns = Vec::from_iter(table.columns.iter().map(|column| column.quote_name()));
    format!(
        "SELECT count(*), sum(('x' || left(md5(convert_to(ROW({})::text, 'UTF8')), 16))::bit(64)::int8) FROM ONLY {}",
        columns.join(", "),
        table.name
    )
}

/// Returns each table's row count and digest.
fn read_digests(connection: Connection, tables: &[Table]) -> Result<Vec<Vec<String>>> {
    let results = tables
        .iter()
        .map(|table| connection.execute_sql(&format_digest_query(table)));
    Ok(results.collect::<Result<Vec<_>>>()?.concat())
}

/// Returns the number of compared rows.
pub fn compare_tables(import: &Import, target: &Target, applier: &mut Applier) -> Result<u64> {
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
    applier.apply_during(move || {
        let (expected, actual) = std::thread::scope(|scope| {
            let expected = scope.spawn(|| read_digests(source, &tables));
            let actual = read_digests(copy, &tables);
            (expected.join().expect("reading digests does not panic"), actual)
        });
        let (expected, actual) = (expected?, actual?);
        let digests = tables.iter().zip(expected.iter().zip(&actual));
        let differences = digests.filter(|(_, (expected, actual))| expected != actual);
        let differences = differences.map(|(table, (expected, actual))| {
            format!("{} ({} rows in the source, {} here)", table.name, expected[0], actual[0])
        });
        ensure!(
            expected == actual,
            "the rows of these tables differ: {}. If the source has truncated one meanwhile, repeat the cut-over. \
             Otherwise run the import with --abandon, and begin again",
            format_items(differences)
        );
        Ok(expected.iter().filter_map(|row| row[0].parse::<u64>().ok()).sum())
    })
}
