//! The client that damages a table on a branch under load, and reverses that with `bunting undo`.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{ATTEMPT_TIMEOUT, Branch};
use crate::record::*;
use crate::wait::{RECOVERY_TIMEOUT, retry_until_success};

const ROW_COUNT: i64 = 1000;
/// The amount in the row that is inserted after the mistake.
const LATER_AMOUNT: i64 = 1_000_000_000;
const STEP_INTERVAL: Duration = Duration::from_secs(2);
/// Each changes the sum of `amount`.
const MISTAKES: [&str; 4] = [
    "DELETE FROM $table WHERE id % 3 = 0",
    "UPDATE $table SET amount = amount + 7 WHERE id % 2 = 0",
    "INSERT INTO $table SELECT -id, id FROM generate_series(1, 300) id",
    "TRUNCATE $table",
];

pub(super) async fn run_undos(branches: Vec<Arc<Branch>>, stop: CancellationToken) {
    for branch in branches.iter().cycle() {
        if stop.is_cancelled() {
            return;
        }
        let result = undo_mistake(branch).await;
        branch.context.recorder.record_recovery_failure(result);
        stop.run_until_cancelled(sleep(STEP_INTERVAL)).await;
    }
}

async fn undo_mistake(branch: &Arc<Branch>) -> anyhow::Result<()> {
    let (context, _guard) = (&branch.context, branch.undo_lock.lock().await);
    let table = context.generate_name("mistake").replace('-', "_");
    // Without a key, no constraint stops an undo that restores a row twice.
    let key = if rand::random() { "PRIMARY KEY" } else { "" };
    let creation = format!(
        "CREATE TABLE {table} (id int {key}, amount bigint);
         INSERT INTO {table} SELECT id, id FROM generate_series(1, {ROW_COUNT}) id"
    );
    let since = commit_once(branch, &creation).await?;
    let mistake = MISTAKES.choose(&mut rand::rng()).context("no statement")?;
    let statement = mistake.replace("$table", &table);
    let until = commit_once(branch, &statement).await?;
    let insertion = format!("INSERT INTO {table} VALUES (0, {LATER_AMOUNT})");
    commit_once(branch, &insertion).await?;

    let sum_query = format!("SELECT coalesce(sum(amount), 0) FROM {table}");
    let read_sum = async || {
        let values = query_with_retries(branch, &sum_query).await?;
        values.first().copied().context("the query returned no sum")
    };
    let period = Interval {
        start: since,
        end: until,
    };
    // The repetition must change nothing.
    for _ in 0..rand::random_range(1..=2) {
        let (sum_before, start) = (read_sum().await?, get_time());
        let outcome = request_undo(branch, &table, period).await?;
        context.recorder.record_event(Event::Undo(Undo {
            branch: branch.id.clone(),
            statement: statement.clone(),
            period,
            interval: Interval::end_now(start),
            outcome,
            sum_before,
            sum_after: read_sum().await?,
            sum_without_statement: ROW_COUNT * (ROW_COUNT + 1) / 2 + LATER_AMOUNT,
        }));
    }
    commit_once(branch, &format!("DROP TABLE {table}")).await?;
    Ok(())
}

/// Repeats the command after each failure that the documents call safe to repeat.
async fn request_undo(
    branch: &Branch,
    table: &str,
    period: Interval,
) -> anyhow::Result<UndoOutcome> {
    let options = [
        format!("--since={}", format_time(period.start)),
        format!("--until={}", format_time(period.end)),
        format!("--table={table}"),
    ];
    let mut arguments = vec!["undo", &branch.tenant, "--apply"];
    arguments.extend(options.iter().map(String::as_str));
    retry_until_success("an undo", 2 * RECOVERY_TIMEOUT, || async {
        match branch.context.service.run_command(&arguments).await {
            Ok(_) => Ok(UndoOutcome::Applied),
            Err(error) if error.has_code("time_out_of_range") => Ok(UndoOutcome::OutOfRange),
            Err(error) if error.has_code("unavailable") || error.exit_code.is_none() => {
                Err(error.into())
            }
            Err(error) => Ok(UndoOutcome::Failed {
                message: error.to_string(),
            }),
        }
    })
    .await
}

/// Commits `sql` exactly once. Returns an instant between that commit and the caller's next.
async fn commit_once(branch: &Arc<Branch>, sql: &str) -> anyhow::Result<Time> {
    let step = branch.context.generate_name("step");
    let sql = format!(
        "DO $$ BEGIN
             INSERT INTO steps VALUES ('{step}') ON CONFLICT DO NOTHING;
             IF FOUND THEN {sql}; END IF;
         END $$"
    );
    query_with_retries(branch, &sql).await?;
    let tolerance = Duration::from_micros(branch.context.settings.clock_tolerance.unsigned_abs());
    sleep(tolerance).await;
    let time = get_time();
    sleep(tolerance).await;
    Ok(time)
}

async fn query_with_retries(branch: &Arc<Branch>, sql: &str) -> anyhow::Result<Vec<i64>> {
    retry_until_success(sql, 2 * RECOVERY_TIMEOUT, || async {
        let session = branch.connect_with_retries().await?;
        timeout(ATTEMPT_TIMEOUT, session.query_integers(sql)).await?
    })
    .await
}
