//! Ends an import: moves the writes to the target, or leaves them with the source.
//!
//! **Invariant:** the two sides never both admit writes. The source's resume only while the progress row is
//! known not to be complete.

use crate::{
    Import, Target,
    applier::Applier,
    comparison::compare_tables,
    connection::{Connection, is_transient, quote_literal},
    progress::{Claim, Phase, Progress, format_database_change},
    source::{check_unstreamed_changes, remove_slot, remove_source_objects},
    write_guard,
};
use anyhow::{Context, Result, ensure};
use serde::Serialize;
use std::time::{Duration, Instant};

/// Writes stop only after the target has reached a new marker within this time.
const CATCH_UP_DURATION_MAX: Duration = Duration::from_millis(700);
/// After this many slower rounds, the lag will not shrink any further.
const CATCH_UP_ROUNDS_MAX: u32 = 30;
const ATTEMPT_COUNT_MAX: u32 = 3;
/// Each needs a lock.
const SEQUENCES_PER_STATEMENT: usize = 500;

const LIST_SEQUENCES: &str = "SELECT oid::regclass FROM pg_class c WHERE relkind = 'S' AND relpersistence <> 't'
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (c.tableoid, c.oid, 'e'))";

/// In the target, the import has created each view after those that it reads.
const LIST_MATERIALIZED_VIEWS: &str =
    "SELECT oid::regclass, relispopulated FROM pg_class WHERE relkind = 'm' ORDER BY oid";

/// They would stay read-only.
const END_OTHER_SESSIONS: &str = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity
  WHERE datname = current_database() AND pid <> pg_backend_pid() AND backend_type = 'client backend' AND pg_has_role(usesysid, 'USAGE')";

#[derive(Default, Serialize)]
pub struct CutOver {
    /// Both are `None` if an earlier attempt has switched.
    pub compared_row_count: Option<u64>,
    pub write_stop_seconds: Option<f64>,
}

pub fn cut_over(import: &Import, target: &Target) -> Result<CutOver> {
    let mut attempt_count = 0;
    let (progress, outcome) = loop {
        let progress = Progress::acquire(import, target, Claim::Final)?;
        let progress = progress.context("another process has completed the cut-over")?;
        if progress.phase == Phase::Complete {
            break (progress, CutOver::default());
        }
        let prepared = Applier::start(import, progress).and_then(|mut applier| {
            let column_versions = read_column_versions(import, &applier.source)?;
            let row_count = prepare_switch(import, target, &mut applier)?;
            Ok((applier, column_versions, row_count))
        });
        attempt_count += 1;
        let (mut applier, column_versions, row_count) = match prepared {
            // The replaced follower may have taken the slot before it noticed.
            Err(error) if is_transient(&error) && attempt_count < ATTEMPT_COUNT_MAX => continue,
            result => result.context("nothing was switched")?,
        };
        let outcome = CutOver {
            compared_row_count: Some(row_count),
            write_stop_seconds: Some(
                switch_writes(import, &mut applier, &column_versions)?.as_secs_f64(),
            ),
        };
        break (applier.progress, outcome);
    };
    let cleanup = || -> Result<()> {
        progress.target.execute_sql(END_OTHER_SESSIONS)?;
        remove_slot(import, &import.source.connect()?)?;
        progress
            .target
            .execute_sql("DROP SCHEMA bunting_import CASCADE")
            .map(drop)
    };
    cleanup().context("the tenant has all rows and admits writes, but the source's slot may remain; repeat --cut-over")?;
    Ok(outcome)
}

/// Does everything whose duration depends on the size of the data. Returns the number of compared rows.
fn prepare_switch(import: &Import, target: &Target, applier: &mut Applier) -> Result<u64> {
    write_guard::create_function(import, &applier.source)?;
    check_unstreamed_changes(import, &applier.source, &applier.progress.plan)?;
    catch_up(import, applier)?;
    (import.report_progress)("Comparing both sides");
    let row_count = compare_tables(import, target, applier)?;
    let connection = target.endpoint.connect()?;
    let source_views = applier.source.execute_sql(LIST_MATERIALIZED_VIEWS)?;
    applier.apply_during(move || {
        let mut views = connection.execute_sql(LIST_MATERIALIZED_VIEWS)?;
        // The source may have populated a view since the copy.
        views.retain(|view| {
            let mut versions = source_views.iter().chain([view]);
            versions.any(|it| it[0] == view[0] && it[1] == "t")
        });
        // Their queries need the database's settings.
        connection.execute_sql(
            "RESET ALL; SET default_transaction_read_only = off; SET statement_timeout = 0",
        )?;
        let refresh = |view| {
            connection
                .execute_sql(&format!("REFRESH MATERIALIZED VIEW {view}"))
                .map(drop)
        };
        views.iter().map(|view| &view[0]).try_for_each(refresh)
    })?;
    write_guard::create_triggers(import, &applier.source, &applier.progress.plan.tables)?;
    for _ in 0..CATCH_UP_ROUNDS_MAX {
        if catch_up(import, applier)? <= CATCH_UP_DURATION_MAX {
            break;
        }
    }
    Ok(row_count)
}

/// Returns a digest that each `ALTER COLUMN` of a published table changes. With `TYPE ... USING`, such a
/// statement rewrites values that the stream lacks, and can leave the definition as it was.
fn read_column_versions(import: &Import, source: &Connection) -> Result<String> {
    source.query_text(&format!(
        "SELECT md5(string_agg(a.xmin::text, ' ' ORDER BY attrelid, attnum)) FROM pg_attribute a
         JOIN pg_publication_rel ON prrelid = attrelid JOIN pg_publication p ON p.oid = prpubid WHERE pubname = '{}'",
        import.name
    ))
}

/// Applies every commit so far, and returns how long that took.
fn catch_up(import: &Import, applier: &mut Applier) -> Result<Duration> {
    let start_time = Instant::now();
    applier.apply_until(write_guard::write_marker(import, &applier.source)?)?;
    Ok(start_time.elapsed())
}

/// Returns how long neither side admitted writes. `column_versions` precedes the comparison.
fn switch_writes(
    import: &Import,
    applier: &mut Applier,
    column_versions: &str,
) -> Result<Duration> {
    (import.report_progress)("Stopping the source's writes");
    let start_time = Instant::now();
    let mut drain = || -> Result<()> {
        write_guard::stop_writes(import, &applier.source)?;
        catch_up(import, applier)?;
        let (source, Progress { target, plan, .. }) = (&applier.source, &applier.progress);
        check_unstreamed_changes(import, source, plan)?;
        ensure!(
            read_column_versions(import, source)? == column_versions,
            "a column of the source was altered during the cut-over, which can change its values; repeat --cut-over to compare them"
        );
        copy_sequences(source, target)?;
        let reset = format_database_change("RESET default_transaction_read_only");
        target.execute_sql(&format!(
            "BEGIN; {}{reset}",
            plan.format_force_statements("")
        ))?;
        import.check_cancellation()
    };
    if let Err(error) = drain() {
        // A process that takes over ends this session of the source before it stops the writes.
        let resumption = write_guard::resume_writes(import, &applier.source).or_else(|_| {
            write_guard::acquire_guard(import, &import.source.connect()?, &applier.progress.target)
        });
        return Err(error.context(match resumption {
            Ok(()) => "nothing was switched, and the source admits writes again",
            Err(_) => "nothing was switched, but the source may refuse writes; repeat --cut-over, or use --abandon",
        }));
    }
    let lsn = applier.progress.applied_lsn;
    let commit = applier.progress.commit_row(Phase::Complete, lsn);
    commit
        .context("the source refuses writes, and the tenant may admit them; repeat --cut-over")?;
    Ok(start_time.elapsed())
}

fn copy_sequences(source: &Connection, target: &Connection) -> Result<()> {
    for names in source
        .query_column(LIST_SEQUENCES)?
        .chunks(SEQUENCES_PER_STATEMENT)
    {
        let reads = names.iter().map(|name| {
            format!(
                "(SELECT json_build_array({}::text, last_value, is_called) FROM {name})",
                quote_literal(name)
            )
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

/// Removes everything from the source. `target` is given if it has a progress row; it stays read-only.
pub fn abandon_import(import: &Import, target: Option<&Target>) -> Result<()> {
    if let Some(target) = target
        && let Some(mut progress) =
            Progress::acquire(import, target, Claim::Final).or_else(ignore_copy)?
    {
        ensure!(
            progress.phase != Phase::Complete,
            "the tenant already admits writes; run --cut-over to finish, and then --abandon if the source must admit them too"
        );
        progress.target.execute_sql("BEGIN")?;
        progress.commit_row(Phase::Abandoned, progress.applied_lsn)?;
    }
    remove_source_objects(import)
}

/// A branch that has replaced the followed one cannot use the slot, which has its name.
fn ignore_copy(error: anyhow::Error) -> Result<Option<Progress>> {
    if error.is::<crate::progress::OtherBranch>() {
        Ok(None)
    } else {
        Err(error)
    }
}
