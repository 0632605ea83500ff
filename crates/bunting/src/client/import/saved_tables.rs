//! Saves the rows of tables that the source keeps truncating or rewriting in temporary files.
//!
//! `pg_dump` takes its snapshot before its locks, and that snapshot sees no row of a table that is rewritten
//! in between. No other session can hold the lock for it, because `pg_dump` would wait behind the rewrite.
//! So the session that exports the snapshot locks these tables first, reads them, and releases the locks.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use tempfile::TempDir;

use super::archive::Entry;
use super::generated_columns::LIST_CHECKSUMS;
use super::programs::{Session, format_array, run_copy_statement, run_psql, try_extra_connection};
use super::source::Source;

/// Has the settings of `pg_dump`. `LOCK` does not take the transaction's snapshot.
const LOCK_TABLES: &str = r"
\encoding SQL_ASCII
SET search_path = ''; SET DateStyle = ISO; SET IntervalStyle = postgres; SET extra_float_digits = 3;
SET synchronize_seqscans = off;
SELECT set_config(name, 'off', false) FROM pg_settings WHERE name = 'row_security';
SELECT 'BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY', 'SAVEPOINT before_locks',
  'LOCK ' || string_agg('ONLY ' || oid::regclass, ', ' ORDER BY oid) || ' IN ACCESS SHARE MODE'
FROM pg_class WHERE oid = ANY (:'table_ids') \gexec
";

const BEGIN_TRANSACTION: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;";

/// Defines the sequences that `TRUNCATE ... RESTART IDENTITY` sets back together with each table.
const SEQUENCES: &str = "WITH RECURSIVE ancestors (table_id, id) AS (
  SELECT oid, oid FROM pg_class WHERE oid = ANY (:'table_ids')
  UNION SELECT table_id, inhparent FROM ancestors JOIN pg_inherits ON inhrelid = id
), sequences AS (
  SELECT table_id, objid AS id FROM ancestors JOIN pg_depend ON refobjid = id JOIN pg_class c ON c.oid = objid
  WHERE classid = c.tableoid AND refclassid = c.tableoid AND relkind = 'S')";

const WRITE_SEQUENCE_VALUES: &str = r"
SELECT format('SELECT json_build_array(%s, last_value, is_called) FROM %s', id, id::regclass) FROM sequences \gexec";

const WRITE_DEFINITIONS: &str = "
SELECT convert_from(convert(convert_to(coalesce(json_object_agg(c.oid, json_build_object(
  'name', c.oid::regclass::text,
  'columns', ARRAY(
    SELECT attname FROM pg_attribute a WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
      AND coalesce(to_json(a) ->> 'attgenerated', '') = '' ORDER BY attnum),
  'sequence_names', (SELECT coalesce(json_object_agg(id, id::regclass::text), '{}') FROM sequences WHERE table_id = c.oid)
)), '{}')::text, getdatabaseencoding()), :'encoding', 'UTF8'), 'UTF8') FROM pg_class c WHERE c.oid = ANY (:'table_ids');";

/// A hash of an enum value can select another partition than in the source.
const FORMAT_COPY_ARGUMENTS: &str = "SET search_path = '';
SELECT format('%s %s FROM STDIN (ENCODING %L)', coalesce(pg_partition_root(:'name'), :'name'), (
  SELECT '(' || string_agg(quote_ident(name), ', ' ORDER BY number) || ')'
  FROM json_array_elements_text(:'columns') WITH ORDINALITY columns (name, number)), :'encoding')";

#[derive(Deserialize)]
struct Table {
    name: String,
    columns: Vec<String>,
    /// By OID.
    sequence_names: BTreeMap<u32, String>,
}

pub struct SavedTables {
    /// Has the rows of each table in a file that is named after its OID.
    directory: TempDir,
    tables: BTreeMap<u32, Table>,
}

impl SavedTables {
    pub fn new() -> std::io::Result<Self> {
        Ok(Self {
            directory: TempDir::new()?,
            tables: BTreeMap::new(),
        })
    }

    /// Saves `table_ids` as of a new snapshot, whose ID is the session's output. Returns `None` if the
    /// source accepts no second connection, which the dump needs.
    pub async fn export_snapshot(
        &mut self,
        source_url: &str,
        source: &Source,
        table_ids: &BTreeSet<u32>,
    ) -> anyhow::Result<Option<Session>> {
        let mut script = BEGIN_TRANSACTION.to_owned();
        if !table_ids.is_empty() {
            script = LOCK_TABLES.to_owned();
            for id in table_ids {
                script += &format!(
                    "\\o {id}\nSELECT format('COPY %s TO STDOUT (ENCODING %L)', oid::regclass, :'dump_encoding')
                     FROM pg_class WHERE oid = {id} \\gexec\n"
                );
            }
            if source.has_generated_columns {
                script += &format!("\\o checksums\n{LIST_CHECKSUMS}");
            }
            script += &format!(
                "\\o sequences\n{SEQUENCES}{WRITE_SEQUENCE_VALUES}
                 \\o tables\n\\encoding UTF8\n{SEQUENCES}{WRITE_DEFINITIONS}
                 ROLLBACK TO before_locks; RELEASE before_locks;"
            );
        }
        let script = format!(
            "\\cd :directory\n\\o /dev/null
             SELECT set_config(name, '0', false) FROM pg_settings
             WHERE name IN ('idle_in_transaction_session_timeout', 'transaction_timeout', 'statement_timeout', 'lock_timeout');
             {script}\n\\o\nSELECT pg_export_snapshot()"
        );
        let variables = [
            ("encoding", source.encoding.text_encoding.as_str()),
            ("dump_encoding", source.encoding.get_dump_encoding()),
            ("directory", &self.directory.path().to_string_lossy()),
            ("table_ids", &format_array(table_ids.iter().copied())),
            ("is_included", "true"),
        ];
        let session = Session::open(source_url, &script, &variables).await?;
        if try_extra_connection(run_psql(source_url, "SELECT", &[]))
            .await
            .is_none()
        {
            session.close_connection().await?;
            return Ok(None);
        }
        if !table_ids.is_empty() {
            self.tables = serde_json::from_slice(&self.read_file("tables")?)?;
        }
        Ok(Some(session))
    }

    pub fn contains_table(&self, id: u32) -> bool {
        self.tables.contains_key(&id)
    }

    /// Returns the output of `generated_columns.sql` for these tables.
    pub fn read_checksums(&self) -> std::io::Result<Vec<u8>> {
        if self.tables.is_empty() {
            return Ok(Vec::new());
        }
        self.read_file("checksums")
    }

    /// Restores those of the main archive's `entries` whose rows are saved, and removes them.
    pub async fn restore_rows(
        &self,
        source: &Source,
        target_url: &str,
        entries: &mut Vec<&Entry>,
    ) -> anyhow::Result<()> {
        let is_saved =
            |entry: &mut &Entry| entry.is_table_data() && self.contains_table(entry.object_id);
        for id in Vec::from_iter(
            entries
                .extract_if(.., is_saved)
                .map(|entry| entry.object_id),
        ) {
            let table = &self.tables[&id];
            let variables = [
                ("name", table.name.as_str()),
                ("columns", &serde_json::to_string(&table.columns)?),
                ("encoding", source.encoding.get_dump_encoding()),
            ];
            let arguments = run_psql(target_url, FORMAT_COPY_ARGUMENTS, &variables).await?;
            let file = std::fs::File::open(self.directory.path().join(id.to_string()))?;
            run_copy_statement(target_url, str::from_utf8(&arguments)?, file).await?;
        }
        Ok(())
    }

    /// Follows the main archive, which can have a sequence's value from after a later truncation.
    pub async fn restore_sequences(&self, target_url: &str) -> anyhow::Result<()> {
        let names =
            BTreeMap::from_iter(self.tables.values().flat_map(|table| &table.sequence_names));
        if names.is_empty() {
            return Ok(());
        }
        let mut values = Vec::new();
        for line in str::from_utf8(&self.read_file("sequences")?)?.lines() {
            let (id, last_value, is_called): (u32, i64, bool) = serde_json::from_str(line)?;
            values.extend(names.get(&id).map(|name| (name, last_value, is_called)));
        }
        let script = "SELECT setval(item ->> 0, (item ->> 1)::bigint, (item ->> 2)::boolean) FROM json_array_elements(:'values') item";
        run_psql(
            target_url,
            script,
            &[("values", &serde_json::to_string(&values)?)],
        )
        .await
        .map(drop)
    }

    fn read_file(&self, name: &str) -> std::io::Result<Vec<u8>> {
        std::fs::read(self.directory.path().join(name))
    }
}
