//! Ends an import: moves the writes to the target, or leaves them with the source.
//!
//! **Invariant:** the two sides never both admit writes. The source's resume only while the progress row is
//! known not to be complete.

use crate::{
    Import, Target,
    applier::Applier,
    comparison::compare_tables,
    connection::{Connection, DISABLE_TIMEOUTS, is_transient},
    deadline::run_with_timeout,
    progress::{Claim, Phase, Progress, format_database_change},
    sequences::{copy_sequences, stop_sequences},
    source::{
        check_import_name, check_table_names, check_unstreamed_changes, format_items, remove_slot,
        remove_source_objects,
    },
    source_sessions::{list_unstoppable_sessions, set_read_only_default, terminate_sessions},
    views::refresh_views,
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
/// A write stop fails after this time, plus a multiple of the time that a dump of the schema has taken.
const WRITE_STOP_TIMEOUT: Duration = Duration::from_secs(20);
const WRITE_STOP_DUMP_COUNT: u32 = 5;

/// They would stay read-only, also in a pool. The owner role can grant itself the right to end those of any role.
const END_OTHER_SESSIONS: &str = "BEGIN;
  DO $$BEGIN EXECUTE concat('GRANT pg_signal_backend TO CURRENT_USER',
    CASE WHEN current_setting('server_version_num')::int >= 160000 THEN ' WITH INHERIT true' END); END$$;
  SELECT pg_terminate_backend(pid) FROM pg_stat_activity JOIN pg_roles ON oid = usesysid
  WHERE datname = current_database() AND pid <> pg_backend_pid() AND NOT rolsuper AND rolname !~ '^pg_';
  ROLLBACK";

#[derive(Default, Serialize)]
pub struct CutOver {
    /// Both are `None` if an earlier attempt has switched.
    pub compared_row_count: Option<u64>,
    pub write_stop_seconds: Option<f64>,
}

/// What precedes the write stop has found.
struct SwitchPlan {
    compared_row_count: u64,
    /// From before the comparison.
    column_versions: String,
    timeout: Duration,
    accepts_differences: bool,
}

/// With `accepts_differences`, it lists other values of generated columns and changes of what is copied once.
pub fn cut_over(import: &Import, target: &Target, accepts_differences: bool) -> Result<CutOver> {
    let mut attempt_count = 0;
    let (progress, outcome) = loop {
        let progress = Progress::acquire(import, target, Claim::Final)?;
        let progress = progress.context("another process has completed the cut-over")?;
        if progress.phase == Phase::Complete {
            break (progress, CutOver::default());
        }
        let prepared = Applier::start(import, progress).and_then(|mut applier| {
            let plan = prepare_switch(import, target, &mut applier, accepts_differences)?;
            Ok((applier, plan))
        });
        attempt_count += 1;
        let (mut applier, plan) = match prepared {
            // The replaced follower may have taken the slot before it noticed.
            Err(error) if is_transient(&error) && attempt_count < ATTEMPT_COUNT_MAX => continue,
            result => result.context("nothing was switched")?,
        };
        let outcome = CutOver {
            compared_row_count: Some(plan.compared_row_count),
            write_stop_seconds: Some(switch_writes(import, &mut applier, &plan)?.as_secs_f64()),
        };
        break (applier.progress, outcome);
    };
    let cleanup = || -> Result<()> {
        progress.target.execute_sql(DISABLE_TIMEOUTS)?;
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

/// Does everything whose duration depends on the size of the data.
fn prepare_switch(
    import: &Import,
    target: &Target,
    applier: &mut Applier,
    accepts_differences: bool,
) -> Result<SwitchPlan> {
    let column_versions = read_column_versions(import, &applier.source)?;
    write_guard::create_functions(import, &applier.source)?;
    let start_time = Instant::now();
    check_unstreamed_changes(import, &applier.source, &applier.progress.plan)?;
    let timeout = WRITE_STOP_TIMEOUT + WRITE_STOP_DUMP_COUNT * start_time.elapsed();
    check_copied_state(import, applier, accepts_differences)?;
    catch_up(import, applier)?;
    (import.report_progress)("Comparing both sides");
    let comparison = compare_tables(import, target, applier)?;
    check_difference(
        import,
        "the tenant computes other values than the source stores for generated columns of these tables",
        &comparison.recomputed_tables,
        "If the source's values are outdated, recompute them there with an UPDATE",
        accepts_differences,
    )?;
    refresh_views(import, target, applier)?;
    check_sessions(import, &applier.source, accepts_differences)?;
    write_guard::create_guards(import, &applier.source, &applier.progress.plan.tables)?;
    // The comparison can take hours, and the same check inside the stop follows the end of the sessions.
    check_unstreamed_changes(import, &applier.source, &applier.progress.plan)?;
    for _ in 0..CATCH_UP_ROUNDS_MAX {
        if catch_up(import, applier)? <= CATCH_UP_DURATION_MAX {
            break;
        }
    }
    Ok(SwitchPlan {
        compared_row_count: comparison.row_count,
        column_versions,
        timeout,
        accepts_differences,
    })
}

/// Fails if there are `items`, or with `is_accepted` lists them.
fn check_difference(
    import: &Import,
    subject: &str,
    items: &[String],
    remedy: &str,
    is_accepted: bool,
) -> Result<()> {
    if !items.is_empty() {
        let message = format!("{subject}: {}", format_items(items));
        ensure!(
            is_accepted,
            "{message}. {remedy}. --cut-over --skip-unsupported accepts this difference"
        );
        (import.report_progress)(&format!("note: {message}"));
    }
    Ok(())
}

fn check_sessions(import: &Import, source: &Connection, is_accepted: bool) -> Result<()> {
    check_difference(
        import,
        "the role in --from cannot make these sessions of the source read-only, so they could run DDL or write large objects after the cut-over",
        &list_unstoppable_sessions(source)?,
        "Close the open ones, or grant it pg_signal_backend. For new ones it must own the database, which must not set default_transaction_read_only = off",
        is_accepted,
    )
}

fn check_copied_state(import: &Import, applier: &Applier, is_accepted: bool) -> Result<()> {
    let Some(state) = &applier.progress.plan.copied_state else {
        return Ok(());
    };
    check_difference(
        import,
        "these have changed in the source since the initial copy, and no stream has them",
        &Vec::from_iter(state.list_changes(&applier.source)?),
        "Reverse the changes, or make them in the tenant too",
        is_accepted,
    )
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

/// Returns once only a session that asks for `READ WRITE`, or that `is_accepted` covers, can write.
fn stop_sessions(import: &Import, source: &Connection, is_accepted: bool) -> Result<()> {
    // Only the second check is complete, but after its failure a session can stay read-only.
    if !is_accepted {
        check_sessions(import, source, false)?;
    }
    set_read_only_default(import, source)?;
    if !is_accepted {
        check_sessions(import, source, false)?;
    }
    terminate_sessions(import, source)
}

/// Leaves open the target's transaction that makes it admit writes.
fn begin_target_opening(progress: &Progress) -> Result<()> {
    let opening = format!(
        "BEGIN; SET LOCAL lock_timeout = {}; {}{}",
        write_guard::LOCK_TIMEOUT.as_millis(),
        progress.plan.format_force_statements(""),
        format_database_change("RESET default_transaction_read_only")
    );
    progress.target.execute_sql(&opening).context(
        "cannot force row security again, as when a transaction of the tenant reads such a table",
    )?;
    Ok(())
}

/// Stops the source, and leaves open the target's transaction that makes it admit writes.
fn drain_source(import: &Import, applier: &mut Applier, switch: &SwitchPlan) -> Result<()> {
    // A server does not notice the loss of its client while it waits for a lock.
    let limit = format!("SET statement_timeout = {}", switch.timeout.as_millis());
    applier.source.execute_sql(&limit)?;
    applier.progress.target.execute_sql(&limit)?;
    write_guard::stop_writes(import, &applier.source)?;
    // A long transaction of either side fails the attempt before any session ends.
    begin_target_opening(&applier.progress)?;
    applier.progress.target.execute_sql("ROLLBACK")?;
    // Each later check also covers what those sessions have committed last.
    stop_sessions(import, &applier.source, switch.accepts_differences)?;
    // A stopped sequence has another definition.
    check_unstreamed_changes(import, &applier.source, &applier.progress.plan)?;
    if !switch.accepts_differences {
        check_copied_state(import, applier, false)?;
    }
    stop_sequences(import, &applier.source)?;
    catch_up(import, applier)?;
    let (source, Progress { target, plan, .. }) = (&applier.source, &applier.progress);
    check_table_names(source, plan)?;
    write_guard::check_guards(import, source, &plan.tables)?;
    ensure!(
        read_column_versions(import, source)? == switch.column_versions,
        "a column of the source was altered during the cut-over, which can change its values; repeat --cut-over to compare them"
    );
    copy_sequences(import, source, target)?;
    begin_target_opening(&applier.progress)
}

/// Returns how long neither side admitted writes.
fn switch_writes(import: &Import, applier: &mut Applier, plan: &SwitchPlan) -> Result<Duration> {
    (import.report_progress)("Stopping the source's writes");
    let start_time = Instant::now();
    let socket = applier.progress.target.raw.duplicate_socket()?;
    let drain = || drain_source(import, applier, plan);
    if let Err(error) = run_with_timeout(import, socket, plan.timeout, drain) {
        // A process that takes over ends this session of the source before it stops the writes.
        let resumption = write_guard::resume_writes(import, &applier.source).or_else(|_| {
            write_guard::acquire_guard(import, &import.source.connect()?, &applier.progress.target)
        });
        let resumption = resumption.or_else(|_| write_guard::wait_for_resumption(import));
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

/// Removes everything from the source. `target` is given if it has a progress row; it stays read-only.
pub fn abandon_import(import: &Import, target: Option<&Target>) -> Result<()> {
    if target.is_none() {
        check_import_name(import)?;
    }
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
