//! Gives the target's sequences the values that they had at the snapshot.

use serde::{Deserialize, Serialize};

use super::programs::{query_lines, run_psql};
use super::snapshot::Relation;

/// Each has its own transaction, because the tenant's lock table may not hold a lock for all.
/// An omitted sequence does not exist.
const SET_VALUES: &str = r"
SET search_path = '';
SELECT format('SELECT setval(%L, %L, %L)', id, item -> 1 ->> 'last_value', item -> 1 ->> 'is_called')
FROM json_array_elements(:'sequences') item, to_regclass(format('%I.%I', item -> 0 ->> 'schema_name', item -> 0 ->> 'name')) id
WHERE id IS NOT NULL \gexec";

/// Reads each column that owns a sequence or has one as its default. Without an index, that is a scan.
const LIST_LAGGING_SEQUENCES: &str = r"
SET search_path = '';
SELECT DISTINCT format('SELECT %1$L FROM %1$s s WHERE ((SELECT %2$s(%3$I) FROM %4$s) - s.last_value::numeric) * %5$s >= s.is_called::int',
  seqrelid::regclass, CASE WHEN seqincrement > 0 THEN 'max' ELSE 'min' END, attname, attrelid::regclass, sign(seqincrement))
FROM (
  SELECT refobjid, adrelid, adnum FROM pg_attrdef d JOIN pg_depend ON (classid, objid, refclassid) = (d.tableoid, d.oid, 'pg_class'::regclass)
  WHERE pg_get_expr(adbin, adrelid) ^@ 'nextval('
  UNION SELECT objid, refobjid, refobjsubid FROM pg_depend WHERE classid = 'pg_class'::regclass AND refclassid = classid AND deptype IN ('a', 'i')
) uses (seqrelid, attrelid, attnum) JOIN pg_sequence USING (seqrelid) JOIN pg_attribute USING (attrelid, attnum)
JOIN pg_class c ON c.oid = attrelid AND relkind IN ('r', 'p')
WHERE atttypid IN ('int2'::regtype, 'int4'::regtype, 'int8'::regtype, 'numeric'::regtype)
  AND has_table_privilege(attrelid, 'SELECT') AND has_table_privilege(seqrelid, 'SELECT') ORDER BY 1 \gexec";

#[derive(Deserialize, Serialize)]
pub struct SequenceValue {
    pub id: u32,
    /// The file that the value was read from.
    pub file_number: u32,
    last_value: i64,
    is_called: bool,
}

pub async fn set_values(
    target_url: &str,
    sequences: &[(&Relation, &SequenceValue)],
) -> anyhow::Result<()> {
    let sequences = serde_json::to_string(sequences)?;
    run_psql(target_url, SET_VALUES, &[("sequences", &sequences)])
        .await
        .map(drop)
}

/// The copy of a source that another import has cut over must not keep that source's stopped sequences.
pub async fn resume_stopped_sequences(source_url: &str, target_url: &str) -> anyhow::Result<()> {
    let script = pg_follow::format_sequence_resumption_script();
    let statements = run_psql(source_url, &script, &[]).await?;
    // As a variable, the source's text cannot hold a command of psql.
    let statements = String::from_utf8(statements)?;
    let statements = serde_json::to_string(&Vec::from_iter(statements.lines()))?;
    let script = r"SET search_path = ''; SELECT item::json ->> 0 FROM json_array_elements_text(:'statements') item \gexec";
    run_psql(target_url, script, &[("statements", &statements)])
        .await
        .map(drop)
}

/// Returns the sequences that have not passed every key of their columns. A `setval` of a transaction
/// that is open at the snapshot leaves one so, as it does in the source if that transaction fails.
pub async fn list_lagging_sequences(target_url: &str) -> anyhow::Result<Vec<String>> {
    let mut names = query_lines(target_url, LIST_LAGGING_SEQUENCES, &[]).await?;
    names.dedup();
    Ok(names)
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};
    use stock_postgres::StockPostgres;

    use super::*;

    #[tokio::test]
    async fn sets_more_sequences_than_the_lock_table_holds() {
        const SEQUENCE_COUNT: usize = 4000;
        let server = StockPostgres::initialize(
            "max_connections = 5\nmax_locks_per_transaction = 10\nfsync = off",
        );
        server.start();
        server.run_sql(&format!(
            r"SELECT 'CREATE SEQUENCE ids_' || n FROM generate_series(1, {SEQUENCE_COUNT}) n \gexec"
        ));
        let relations = Vec::<Relation>::from_iter((1..=SEQUENCE_COUNT).map(|number| {
            let name = format!("ids_{number}");
            from_value(json!({"schema_name": "public", "name": name, "columns": [], "is_configuration": false})).unwrap()
        }));
        let value = SequenceValue {
            id: 0,
            file_number: 0,
            last_value: 7,
            is_called: true,
        };
        let host = server.get_socket_directory().display().to_string();
        let url = format!("postgresql:///postgres?user=postgres&host={host}");
        let sequences = Vec::from_iter(relations.iter().map(|it| (it, &value)));
        set_values(&url, &sequences).await.unwrap();
        let values = server.run_sql(
            r"SELECT 'SELECT nextval(' || oid || ')' FROM pg_class WHERE relkind = 'S' \gexec",
        );
        assert_eq!(values, ["8"; SEQUENCE_COUNT].join("\n"));
    }
}
