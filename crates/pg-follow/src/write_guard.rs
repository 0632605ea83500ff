//! Stops the source's writes, in sessions that are open too, and leaves its reads alone.
//!
//! Every table gets a trigger on statements, and a constraint for the loaders that disable triggers. Their
//! functions do nothing at first. Replacing those takes no lock on a table, and applies to all of them at once.

use crate::{
    Import,
    connection::{Connection, has_sqlstate},
    progress::LOCK_KEY,
    sequences::{has_stopped_sequences, resume_sequences},
    source::format_items,
    source_sessions::{
        DATABASE_ID, has_set_read_only_default, reset_read_only_default, wait_for_lock_holders,
    },
    superuser_guard::{create_superuser_guard, remove_superuser_guard},
    tables::Table,
};
use anyhow::{Context, Result, ensure};
use std::{
    collections::HashSet,
    time::{Duration, Instant},
};
use types::Lsn;

const LOCK_RETRY_TIMEOUT: Duration = Duration::from_secs(600);
/// The longest wait for another transaction while writes are stopped.
pub const LOCK_TIMEOUT: Duration = Duration::from_secs(3);
/// The longest wait for another process to resume the writes.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(8);
const RESUMPTION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The errors of a stopped table and of a stopped sequence.
pub const REFUSAL_SQLSTATES: [&str; 2] = ["25006", "2200H"];

/// For a lock that delays the source's queries while it is awaited.
const LIMIT_LOCK_WAIT: &str = "SET LOCAL lock_timeout = 200";
/// For `SHARE UPDATE EXCLUSIVE`, which delays no query. PostgreSQL cancels an autovacuum only for a session
/// that has waited for `deadlock_timeout`.
pub const OUTLAST_AUTOVACUUM: &str =
    "SELECT set_config('lock_timeout', (setting::int + 2000)::text, true)
  FROM pg_settings WHERE name = 'deadlock_timeout'";

/// Runs `sql` in one transaction, and repeats it while `subject` is locked.
pub fn run_without_blocking(
    import: &Import,
    source: &Connection,
    subject: &str,
    sql: &str,
) -> Result<()> {
    let (sql, deadline) = (
        format!("{LIMIT_LOCK_WAIT}; {sql}"),
        Instant::now() + LOCK_RETRY_TIMEOUT,
    );
    let mut is_reported = false;
    import.poll_until(|| match source.execute_sql(&sql) {
        Err(error) if has_sqlstate(&error, &["55P03", "40P01"]) && Instant::now() < deadline => {
            if !std::mem::replace(&mut is_reported, true) {
                (import.report_progress)(&format!(
                    "Waiting for the source's transactions that use {subject}"
                ));
            }
            std::thread::sleep(Duration::from_secs(1));
            Ok(None)
        }
        result => result
            .map(|_| Some(()))
            .with_context(|| format!("cannot change {subject}")),
    })
}

/// Runs `sql`, which locks `table`, after cancelling that table's autovacuum.
fn change_table(import: &Import, source: &Connection, table: &str, sql: &str) -> Result<()> {
    // The reset of an unknown option takes SHARE UPDATE EXCLUSIVE. LOCK TABLE would need a privilege that an owner can lack.
    let lock = format!("ALTER TABLE ONLY {table} RESET ({})", import.name);
    let sql = format!("{OUTLAST_AUTOVACUUM}; {lock}; {LIMIT_LOCK_WAIT}; {sql}");
    run_without_blocking(import, source, table, &sql)
}

/// Returns a statement that lets its transaction write after the stop. The import's own DDL needs that,
/// because it can fire an event trigger that writes to a table.
pub fn format_exemption(import: &Import) -> String {
    format!("SET LOCAL {}.is_exempt = on;", import.name)
}

/// `check` is empty, or statements that end with a semicolon.
fn define_functions(import: &Import, source: &Connection, check: &str) -> Result<()> {
    let (name, exemption) = (&import.name, format_exemption(import));
    // Each writer needs EXECUTE for the constraint, and the role of a backup reads every sequence.
    source.execute_sql(&format!(
        "{exemption} CREATE SCHEMA IF NOT EXISTS {name}; CREATE SEQUENCE IF NOT EXISTS {name}.marker;
         CREATE OR REPLACE FUNCTION {name}.check_write() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {check} RETURN NULL; END$$;
         CREATE OR REPLACE FUNCTION {name}.check_row() RETURNS bool LANGUAGE plpgsql AS $$BEGIN {check} RETURN true; END$$;
         GRANT USAGE ON SCHEMA {name} TO PUBLIC; GRANT SELECT ON {name}.marker TO PUBLIC;
         GRANT EXECUTE ON FUNCTION {name}.check_row TO PUBLIC"
    ))?;
    Ok(())
}

pub fn create_functions(import: &Import, source: &Connection) -> Result<()> {
    define_functions(import, source, "")
}

/// Fails if another role has run a cut-over, whose changes the role of `source` cannot reverse.
fn check_guard_owner(import: &Import, source: &Connection) -> Result<()> {
    let owners = source.query_column(&format!(
        "SELECT DISTINCT proowner::regrole FROM pg_proc WHERE pronamespace = to_regnamespace('{}') AND NOT pg_has_role(proowner, 'USAGE')",
        import.name
    ))?;
    ensure!(
        owners.is_empty(),
        "the role {} has run --cut-over, after which the source may refuse writes; repeat the command with that role in --from",
        format_items(owners)
    );
    Ok(())
}

pub fn resume_writes(import: &Import, source: &Connection) -> Result<()> {
    if source.query_flag(&format!(
        "SELECT to_regnamespace('{}') IS NOT NULL",
        import.name
    ))? {
        check_guard_owner(import, source)?;
        resume_sequences(import, source)?;
        create_functions(import, source)?;
        remove_superuser_guard(import, source)?;
        reset_read_only_default(import, source)?;
    }
    Ok(())
}

/// Returns once the process that has taken over has resumed the writes. A cancellation does not end this wait.
pub fn wait_for_resumption(import: &Import) -> Result<()> {
    let source = &import.source.connect()?;
    let deadline = Instant::now() + RESUMPTION_TIMEOUT;
    let is_stopped = format!(
        "SELECT EXISTS (SELECT FROM pg_proc WHERE pronamespace = to_regnamespace('{}') AND prosrc ~ 'RAISE')",
        import.name
    );
    while source.query_flag(&is_stopped)?
        || has_stopped_sequences(import, source)?
        || has_set_read_only_default(import, source)?
    {
        ensure!(
            Instant::now() < deadline,
            "no process has resumed the writes within {RESUMPTION_TIMEOUT:?}"
        );
        std::thread::sleep(RESUMPTION_POLL_INTERVAL);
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
                 AND database = {DATABASE_ID}"
            ))?;
        }
        Ok(is_locked.then_some(()))
    })?;
    resume_writes(import, source)
}

/// Returns the tables that lack a guard, or whose trigger the application has disabled or enabled since.
fn list_unguarded_tables<'a>(
    import: &Import,
    source: &Connection,
    tables: &'a [Table],
) -> Result<Vec<&'a Table>> {
    let name = &import.name;
    let guarded: HashSet<u32> = source.query_json(&format!(
        "SELECT to_json(ARRAY(SELECT tgrelid::int8 FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid
         WHERE (tgname, tgenabled) = ('{name}', 'A')
           AND (relkind = 'p' OR EXISTS (SELECT FROM pg_constraint WHERE (conrelid, conname) = (tgrelid, '{name}')))))"
    ))?;
    Ok(tables
        .iter()
        .filter(|it| !guarded.contains(&it.id))
        .collect())
}

fn format_guard_removal(import: &Import, table: &str) -> String {
    let name = &import.name;
    format!(
        "DROP TRIGGER IF EXISTS {name} ON {table}; ALTER TABLE ONLY {table} DROP CONSTRAINT IF EXISTS {name}"
    )
}

/// Locks one table at a time, so no transaction of the application is part of a deadlock.
pub fn create_guards(import: &Import, source: &Connection, tables: &[Table]) -> Result<()> {
    let name = &import.name;
    for Table {
        name: table,
        is_partitioned,
        ..
    } in list_unguarded_tables(import, source, tables)?
    {
        let mut creation = format!(
            "{}; CREATE TRIGGER {name} BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON {table} EXECUTE FUNCTION {name}.check_write();
             ALTER TABLE ONLY {table} ENABLE ALWAYS TRIGGER {name}",
            format_guard_removal(import, table)
        );
        if !is_partitioned {
            creation +=
                &format!(", ADD CONSTRAINT {name} CHECK ({name}.check_row()) NO INHERIT NOT VALID");
        }
        change_table(import, source, table, &creation)?;
    }
    Ok(())
}

pub fn check_guards(import: &Import, source: &Connection, tables: &[Table]) -> Result<()> {
    let unguarded = list_unguarded_tables(import, source, tables)?;
    ensure!(
        unguarded.is_empty(),
        "a job has changed the triggers or constraints of {} during the cut-over; repeat --cut-over once it has ended",
        format_items(unguarded.iter().map(|table| &table.name))
    );
    Ok(())
}

pub fn remove_guards(import: &Import, source: &Connection) -> Result<()> {
    let name = &import.name;
    // CREATE TABLE ... LIKE can copy a constraint.
    for table in source.query_column(&format!(
        "SELECT tgrelid::regclass FROM pg_trigger WHERE tgname = '{name}'
         UNION SELECT conrelid::regclass FROM pg_constraint WHERE conname = '{name}'"
    ))? {
        change_table(
            import,
            source,
            &table,
            &format_guard_removal(import, &table),
        )?;
    }
    // The copy of a dropped sequence may remain.
    let mut removal = source.query_column(&format!(
        "SELECT format('DROP SEQUENCE %s;', oid::regclass) FROM pg_class WHERE relnamespace = to_regnamespace('{name}') AND relkind = 'S'"
    ))?.concat();
    removal += &format!(
        "DROP FUNCTION IF EXISTS {name}.check_write, {name}.check_row; DROP SCHEMA IF EXISTS {name}"
    );
    source.execute_sql(&removal).map(drop)
}

/// Returns once no transaction can commit a change of a table.
pub fn stop_writes(import: &Import, source: &Connection) -> Result<()> {
    let refusal = "RAISE read_only_sql_transaction USING MESSAGE = 'this database has moved, and accepts no writes', \
        HINT = 'Use the URL of its new branch. `bunting tenant import --abandon` allows writes here again.'";
    let statement = format!(
        "IF pg_catalog.current_setting('{}.is_exempt', true) IS DISTINCT FROM 'on' THEN {refusal}; END IF;",
        import.name
    );
    define_functions(import, source, &statement)?;
    create_superuser_guard(import, source, &format_exemption(import), refusal)?;
    // A transaction sees the new function from its next lock on.
    // The dump of the schema would wait for the refresh of a materialized view.
    let is_writer = format!(
        "database = {DATABASE_ID} AND (mode NOT IN ('AccessShareLock', 'RowShareLock', 'ShareUpdateExclusiveLock')
             AND relation IN (SELECT tgrelid FROM pg_trigger WHERE tgname = '{}')
           OR mode = 'AccessExclusiveLock' AND relation IN (SELECT oid FROM pg_class WHERE relkind = 'm'))",
        import.name
    );
    let subject = "transactions of the source that have written";
    wait_for_lock_holders(import, source, &is_writer, LOCK_TIMEOUT, subject)
}

/// Returns a position after every earlier commit, which the stream reaches without any further write.
pub fn write_marker(import: &Import, source: &Connection) -> Result<Lsn> {
    // `setval` gives its transaction an ID, and so a commit record. It fires no event trigger.
    // The value stays, because it records the read-only default.
    let position = source.query_text(&format!(
        "SET LOCAL synchronous_commit = local; SELECT setval('{0}.marker', last_value) FROM {0}.marker; SELECT pg_current_wal_insert_lsn()",
        import.name
    ))?;
    position.parse().map_err(anyhow::Error::msg)
}
