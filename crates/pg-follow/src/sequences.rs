//! Stops the source's sequences, whose `nextval` fires no trigger, and gives the target their states.
//!
//! Each state is saved in a sequence of the import's schema. A table would be part of the source's
//! publications `FOR ALL TABLES`, and stop their subscribers.

use crate::{
    Import, NAME_PREFIX,
    connection::{Connection, quote_literal},
    superuser_guard::{format_application_triggers, suppress_event_triggers},
    write_guard::{LOCK_TIMEOUT, format_exemption, run_without_blocking},
};
use anyhow::{Context, Result};

/// Each needs a lock.
const SEQUENCES_PER_STATEMENT: usize = 500;

/// Those of the application. An import saves the state of each.
const USER_SEQUENCES: &str = "pg_class c WHERE relkind = 'S' AND relpersistence <> 't'
  AND relnamespace::regnamespace::text !~ '^bunting_import_[0-9a-f]{16}$'
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (c.tableoid, c.oid, 'e'))";

/// `schema` is a regular expression.
fn format_saved_query(schema: &str) -> String {
    include_str!("saved_sequences.sql").replace("{schema}", schema)
}

/// Returns the sequences that the role of `source` could not stop.
pub fn list_foreign_sequences(source: &Connection) -> Result<Vec<String>> {
    source.query_column(&format!(
        "SELECT oid::regclass FROM {USER_SEQUENCES} AND NOT pg_has_role(relowner, 'USAGE')"
    ))
}

/// Returns once no session can draw a value beyond the saved state of a sequence.
pub fn stop_sequences(import: &Import, source: &Connection) -> Result<()> {
    let name = &import.name;
    let unstopped =
        format!("SELECT oid FROM {USER_SEQUENCES} AND to_regclass('{name}.saved_' || oid) IS NULL");
    let script = include_str!("stop_sequences.sql")
        .replace("{schema}", name)
        .replace("{unstopped}", &unstopped)
        .replace("{event_triggers}", &format_application_triggers())
        .replace("{batch_size}", &SEQUENCES_PER_STATEMENT.to_string());
    let script = suppress_event_triggers(source, &script)?;
    let (exemption, timeout) = (format_exemption(import), LOCK_TIMEOUT.as_millis());
    while source.query_flag(&format!("SELECT EXISTS ({unstopped})"))? {
        import.check_cancellation()?;
        let stop = format!("{exemption} SET LOCAL lock_timeout = {timeout}; {script}");
        source
            .execute_sql(&stop)
            .context("cannot stop the sequences, which an open transaction may have used")?;
    }
    Ok(())
}

pub fn has_stopped_sequences(import: &Import, source: &Connection) -> Result<bool> {
    let saved = format_saved_query(&import.name);
    source.query_flag(&format!("SELECT EXISTS ({saved})"))
}

pub fn resume_sequences(import: &Import, source: &Connection) -> Result<()> {
    let saved = format_saved_query(&import.name);
    let script = include_str!("resume_sequences.sql")
        .replace("{saved}", &saved)
        .replace("{batch_size}", &SEQUENCES_PER_STATEMENT.to_string());
    while has_stopped_sequences(import, source)? {
        let script = suppress_event_triggers(source, &script)?;
        let resumption = format!("{} {script}", format_exemption(import));
        run_without_blocking(import, source, "the sequences", &resumption)?;
    }
    Ok(())
}

/// Must follow [`stop_sequences`].
pub fn copy_sequences(import: &Import, source: &Connection, target: &Connection) -> Result<()> {
    let sequences = source.execute_sql(&format_saved_query(&import.name))?;
    for sequences in sequences.chunks(SEQUENCES_PER_STATEMENT) {
        let reads = sequences.iter().map(|row| {
            let (name, saved) = (quote_literal(&row[0]), &row[1]);
            format!("(SELECT json_build_array({name}::text, last_value, is_called) FROM {saved})")
        });
        let values = source.query_text(&format!(
            "SELECT to_json(ARRAY[{}])",
            Vec::from_iter(reads).join(", ")
        ))?;
        // The result is NULL for a sequence that the import has omitted.
        target.execute_sql(&format!(
            "SELECT setval(to_regclass(item ->> 0), (item ->> 1)::int8, (item ->> 2)::bool) FROM json_array_elements({}) item",
            quote_literal(&values)
        ))?;
    }
    Ok(())
}

/// Returns a script of `psql` for a source that any import may have stopped. For each sequence, it prints a
/// JSON array with the SQL that lets a copy of that source continue it.
pub fn format_sequence_resumption_script() -> String {
    let saved = format_saved_query(&format!("{NAME_PREFIX}[0-9a-f]{{16}}"));
    format!(
        r"SET search_path = '';
        SELECT format('SELECT json_build_array(format(%L, %L, %L, %L, last_value, is_called)) FROM %s',
          'ALTER SEQUENCE IF EXISTS %s %s; SELECT setval(to_regclass(%L), %s, %L);', original, options, original, saved)
        FROM ({saved}) sequences \gexec"
    )
}
