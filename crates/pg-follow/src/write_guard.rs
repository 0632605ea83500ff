//! Stops the source's writes, in sessions that are open too, and leaves its reads alone.
//!
//! Every table gets a trigger on statements, whose one function does nothing at first. Replacing that function
//! takes no lock on a table, and applies to all of them at once.

use crate::{
    Import,
    connection::{Connection, has_sqlstate},
    progress::LOCK_KEY,
    source::format_items,
    tables::Table,
};
use anyhow::{Result, ensure};
use std::time::{Duration, Instant};
use types::Lsn;

const LOCK_RETRY_TIMEOUT: Duration = Duration::from_secs(600);
/// The longest wait for the transactions that have written before the stop.
const WRITER_TIMEOUT: Duration = Duration::from_secs(3);

/// Runs `sql` in one transaction. A wait for a lock delays the source's other sessions, so it is short.
pub fn run_without_blocking(import: &Import, source: &Connection, sql: &str) -> Result<()> {
    let (sql, deadline) = (
        format!("SET LOCAL lock_timeout = 200; {sql}"),
        Instant::now() + LOCK_RETRY_TIMEOUT,
    );
    import.poll_until(|| match source.execute_sql(&sql) {
        Err(error) if has_sqlstate(&error, &["55P03", "40P01"]) && Instant::now() < deadline => {
            std::thread::sleep(Duration::from_secs(1));
            Ok(None)
        }
        result => result.map(|_| Some(())),
    })
}

/// Returns a statement that lets its transaction write after the stop. The import's own DDL needs that,
/// because it can fire an event trigger that writes to a table.
pub fn format_exemption(import: &Import) -> String {
    format!("SET LOCAL {}.is_exempt = on;", import.name)
}

fn define_function(import: &Import, source: &Connection, statement: &str) -> Result<()> {
    let (name, exemption) = (&import.name, format_exemption(import));
    source.execute_sql(&format!(
        "{exemption} CREATE SCHEMA IF NOT EXISTS {name};
         CREATE OR REPLACE FUNCTION {name}.check_write() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {statement}; END$$"
    ))?;
    Ok(())
}

pub fn create_function(import: &Import, source: &Connection) -> Result<()> {
    define_function(import, source, "RETURN NULL")
}

pub fn resume_writes(import: &Import, source: &Connection) -> Result<()> {
    if source.query_flag(&format!(
        "SELECT to_regnamespace('{}') IS NOT NULL",
        import.name
    ))? {
        create_function(import, source)?;
    }
    Ok(())
}

/// Makes `source` the only session that stops or resumes the writes, and resumes them. Fails if `target`
/// has lost the progress row's lock, since its next holder may have cut over.
pub fn acquire_guard(import: &Import, source: &Connection, target: &Connection) -> Result<()> {
    let key = format!("{LOCK_KEY}, hashtext('{}') & {}", import.name, i32::MAX);
    import.poll_until(|| {
        let is_locked = source.query_flag(&format!("SELECT pg_try_advisory_lock({key})"))?;
        // Unlike a query, this also succeeds in a failed transaction.
        target.execute_sql("ROLLBACK")?;
        if !is_locked {
            source.execute_sql(&format!(
                "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE (locktype, classid::int8, objid::int8) = ('advisory', {key})
                 AND database = (SELECT oid FROM pg_database WHERE datname = current_database())"
            ))?;
        }
        Ok(is_locked.then_some(()))
    })?;
    resume_writes(import, source)
}

fn list_guarded_tables(import: &Import, source: &Connection) -> Result<Vec<String>> {
    let name = &import.name;
    source.query_column(&format!(
        "SELECT tgrelid::regclass FROM pg_trigger WHERE tgname = '{name}'"
    ))
}

/// Locks one table at a time, so no transaction of the application is part of a deadlock.
pub fn create_triggers(import: &Import, source: &Connection, tables: &[Table]) -> Result<()> {
    let (name, guarded) = (&import.name, list_guarded_tables(import, source)?);
    for Table { name: table, .. } in tables.iter().filter(|it| !guarded.contains(&it.name)) {
        let creation = format!(
            "CREATE TRIGGER {name} BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON {table} EXECUTE FUNCTION {name}.check_write();
             ALTER TABLE ONLY {table} ENABLE ALWAYS TRIGGER {name}"
        );
        run_without_blocking(import, source, &creation)?;
    }
    Ok(())
}

pub fn remove_triggers(import: &Import, source: &Connection) -> Result<()> {
    let name = &import.name;
    for table in list_guarded_tables(import, source)? {
        run_without_blocking(import, source, &format!("DROP TRIGGER {name} ON {table}"))?;
    }
    let removal =
        format!("DROP FUNCTION IF EXISTS {name}.check_write; DROP SCHEMA IF EXISTS {name}");
    source.execute_sql(&removal).map(drop)
}

/// Returns once no transaction can commit a change of a table.
pub fn stop_writes(import: &Import, source: &Connection) -> Result<()> {
    let refusal = "RAISE read_only_sql_transaction USING MESSAGE = 'this database has moved, and accepts no writes', \
        HINT = 'Use the URL of its new branch. `bunting tenant import --abandon` allows writes here again.'";
    let statement = format!(
        "IF pg_catalog.current_setting('{}.is_exempt', true) = 'on' THEN RETURN NULL; END IF; {refusal}",
        import.name
    );
    define_function(import, source, &statement)?;
    // A transaction sees the new function from its next lock on. A prepared one has no process.
    let list_writers = format!(
        "SELECT DISTINCT virtualtransaction, pid FROM pg_locks JOIN pg_trigger ON (tgrelid, tgname) = (relation, '{}')
         WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database())
           AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'ShareUpdateExclusiveLock')",
        import.name
    );
    let (earlier, deadline) = (
        source.execute_sql(&list_writers)?,
        Instant::now() + WRITER_TIMEOUT,
    );
    import.poll_until(|| {
        let mut writers = source.execute_sql(&list_writers)?;
        writers.retain(|writer| writer[1].is_empty() || earlier.contains(writer));
        let pids = writers.iter().map(|writer| if writer[1].is_empty() { "prepared" } else { &writer[1] });
        ensure!(
            writers.is_empty() || Instant::now() < deadline,
            "transactions of the source that have written are still open after {WRITER_TIMEOUT:?} (processes {}); let them end",
            format_items(pids)
        );
        Ok(writers.is_empty().then_some(()))
    })
}

/// Returns a position after every earlier commit, which the stream reaches without any further write.
pub fn write_marker(import: &Import, source: &Connection) -> Result<Lsn> {
    let position = source.query_text(&format!(
        "{} SET LOCAL synchronous_commit = local; COMMENT ON SCHEMA {} IS 'Created by bunting tenant import --cut-over';
         SELECT pg_current_wal_insert_lsn()",
        format_exemption(import),
        import.name
    ))?;
    position.parse().map_err(anyhow::Error::msg)
}
