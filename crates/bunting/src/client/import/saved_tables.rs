//! Saves the rows of tables that the source keeps truncating or rewriting in temporary files.
//!
//! `pg_dump` takes its snapshot before its locks, and that snapshot sees no row of a table that is rewritten
//! in between. No other session can hold the lock for it, because `pg_dump` would wait behind the rewrite.
//! So the session that exports the snapshot locks these tables first, reads them, and releases the locks.

use std::collections::BTreeMap;

use serde::Deserialize;
use tempfile::TempDir;

use super::archive::Entry;
use super::attempts::Attempts;
use super::generated_columns::LIST_CHECKSUMS;
use super::programs::{
    Session, find_server_error, format_array, run_copy_statement, run_psql, try_extra_connection,
};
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

/// Omits a sequence that has been restarted since the snapshot, and so has another file.
const WRITE_SEQUENCE_VALUES: &str = r"
SELECT format('SELECT json_build_array(%1$s, last_value, is_called) FROM %2$s WHERE pg_relation_filenode(%1$s) = %3$s', oid, oid::regclass, relfilenode)
FROM pg_class WHERE oid = ANY (:'sequence_ids') \gexec
";

const WRITE_DEFINITIONS: &str = "
SELECT convert_from(convert(convert_to(coalesce(json_object_agg(c.oid, json_build_object(
  'name', c.oid::regclass::text,
  'columns', ARRAY(
    SELECT attname FROM pg_attribute a WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
      AND coalesce(to_json(a) ->> 'attgenerated', '') = '' ORDER BY attnum)
)), '{}')::text, getdatabaseencoding()), :'encoding', 'UTF8'), 'UTF8')
FROM pg_class c WHERE c.oid = ANY (:'relation_ids');";

/// A hash of an enum value can select another partition than in the source.
const FORMAT_COPY_ARGUMENTS: &str = "SET search_path = '';
SELECT format('%s %s FROM STDIN (ENCODING %L)', coalesce(pg_partition_root(:'name'), :'name'), (
  SELECT '(' || string_agg(quote_ident(name), ', ' ORDER BY number) || ')'
  FROM json_array_elements_text(:'columns') WITH ORDINALITY columns (name, number)), :'encoding')";

#[derive(Deserialize)]
struct Relation {
    name: String,
    columns: Vec<String>,
}

pub struct SavedTables {
    /// Has the rows of each table in a file that is named after its OID.
    directory: TempDir,
    tables: BTreeMap<u32, Relation>,
    sequences: BTreeMap<u32, Relation>,
    /// `last_value` and `is_called` by OID.
    sequence_values: BTreeMap<u32, (i64, bool)>,
}

impl SavedTables {
    pub fn new() -> std::io::Result<Self> {
        Ok(Self {
            directory: TempDir::new()?,
            tables: BTreeMap::new(),
            sequences: BTreeMap::new(),
            sequence_values: BTreeMap::new(),
        })
    }

    /// Saves the relations of `attempts` as of a new snapshot, whose ID is the session's output. Returns `None` if the
    /// source accepts no second connection, which the dump needs.
    pub async fn export_snapshot(
        &mut self,
        source_url: &str,
        source: &Source,
        attempts: &Attempts,
    ) -> anyhow::Result<Option<Session>> {
        let table_ids = &attempts.rewritten_table_ids;
        let mut script = BEGIN_TRANSACTION.to_owned();
        if attempts.has_relations_to_save() {
            script = format!("{LOCK_TABLES}\\o sequence_values{WRITE_SEQUENCE_VALUES}");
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
                "\\encoding UTF8\n\\o tables\n\\set relation_ids :table_ids{WRITE_DEFINITIONS}
                 \\o sequences\n\\set relation_ids :sequence_ids{WRITE_DEFINITIONS}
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
            (
                "sequence_ids",
                &format_array(attempts.sequence_ids.iter().copied()),
            ),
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
        if attempts.has_relations_to_save() {
            self.tables = serde_json::from_slice(&self.read_file("tables")?)?;
            self.sequences = serde_json::from_slice(&self.read_file("sequences")?)?;
            for line in str::from_utf8(&self.read_file("sequence_values")?)?.lines() {
                let (id, last_value, is_called) = serde_json::from_str(line)?;
                self.sequence_values.insert(id, (last_value, is_called));
            }
        }
        Ok(Some(session))
    }

    pub fn contains_table(&self, id: u32) -> bool {
        self.tables.contains_key(&id)
    }

    pub fn contains_sequence(&self, id: u32) -> bool {
        self.sequence_values.contains_key(&id)
    }

    /// Returns the output of `generated_columns.sql` for these tables.
    pub fn read_checksums(&self) -> std::io::Result<Vec<u8>> {
        if self.tables.is_empty() {
            return Ok(Vec::new());
        }
        self.read_file("checksums")
    }

    /// Restores those of the main archive's `entries` whose rows are saved, and removes them. Returns the OIDs
    /// of the tables whose rows the server rejected, because a constraint can read a table that is still empty.
    pub async fn try_restore_rows(
        &self,
        source: &Source,
        target_url: &str,
        entries: &mut Vec<&Entry>,
    ) -> anyhow::Result<Vec<u32>> {
        let is_saved =
            |entry: &mut &Entry| entry.is_table_data() && self.contains_table(entry.object_id);
        let mut rejected_ids = Vec::new();
        for id in Vec::from_iter(
            entries
                .extract_if(.., is_saved)
                .map(|entry| entry.object_id),
        ) {
            match self.restore_table(source, target_url, id).await {
                Err(error) if find_server_error(&error.to_string()).is_some() => {
                    rejected_ids.push(id)
                }
                result => result?,
            }
        }
        Ok(rejected_ids)
    }

    pub async fn restore_table(
        &self,
        source: &Source,
        target_url: &str,
        id: u32,
    ) -> anyhow::Result<()> {
        let table = &self.tables[&id];
        let variables = [
            ("name", table.name.as_str()),
            ("columns", &serde_json::to_string(&table.columns)?),
            ("encoding", source.encoding.get_dump_encoding()),
        ];
        let arguments = run_psql(target_url, FORMAT_COPY_ARGUMENTS, &variables).await?;
        let file = std::fs::File::open(self.directory.path().join(id.to_string()))?;
        run_copy_statement(target_url, str::from_utf8(&arguments)?, file).await
    }

    /// Sets the sequences among `entries`. Follows the main archive, which can have a value from after a later restart.
    pub async fn restore_sequences(
        &self,
        target_url: &str,
        entries: &[&Entry],
    ) -> anyhow::Result<()> {
        let sequences = entries.iter().filter(|entry| entry.is_sequence());
        let values = Vec::from_iter(sequences.filter_map(|entry| {
            let (last_value, is_called) = self.sequence_values.get(&entry.object_id)?;
            Some((
                &self.sequences[&entry.object_id].name,
                last_value,
                is_called,
            ))
        }));
        if values.is_empty() {
            return Ok(());
        }
        // A single statement would keep a lock on every sequence.
        let script = r"SELECT format('SELECT setval(%L, %L, %L)', item ->> 0, item ->> 1, item ->> 2) FROM json_array_elements(:'values') item \gexec";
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
