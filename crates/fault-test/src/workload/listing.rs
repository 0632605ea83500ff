//! The client of `bunting history`.

use anyhow::Context;
use serde_json::Value;

use super::Branch;
use super::session::MIGRATION_VIEW_PREFIX;
use crate::check::Promise;
use crate::record::*;

/// Records and returns the migrations in the history of `branch`. A fault may leave none.
pub(super) async fn list_migrations(branch: &Branch) -> anyhow::Result<Vec<ListedMigration>> {
    let arguments = [
        "history",
        &branch.tenant,
        "--branch",
        &branch.name,
        "--limit=10000",
    ];
    let start = get_time();
    let history = match branch.context.service.run_command(&arguments).await {
        Err(error) if error.has_code("unavailable") => return Ok(Vec::new()),
        result => result?,
    };
    let events = history["events"].as_array().context("no events")?;
    let mut migrations = Vec::new();
    for event in events {
        let commits = list_covered_commits(&history, event);
        let times = commits
            .iter()
            .filter_map(|it| parse_time(&it["commit_time"]));
        let expected_time = times.min().context("an event has no commit_time")? - 1;
        if parse_time(&event["restore_at"]) != Some(expected_time) {
            let message = format!(
                "history of {}: restore_at is not {} in {event}",
                branch.id,
                format_time(expected_time)
            );
            branch
                .context
                .recorder
                .record_failure(Promise::History, message);
        }
        migrations.extend(parse_migration(branch, event, commits));
    }
    let since = parse_time(&history["next_until"]).or(parse_time(&history["since"]));
    let listing = HistoryListing {
        branch: branch.id.clone(),
        interval: Interval::end_now(start),
        since: since.context("the history has no since")?,
        migrations: migrations.clone(),
    };
    branch
        .context
        .recorder
        .record_event(Event::HistoryListing(listing));
    Ok(migrations)
}

/// Returns the commits that the `restore_at` of `event` must directly precede, oldest first. The
/// `commit_time` of a burst is that of its first commit.
fn list_covered_commits<'a>(history: &'a Value, event: &'a Value) -> &'a [Value] {
    let number = event["action"].as_u64().unwrap_or(0) as usize;
    let action = &history["actions"][number.wrapping_sub(1)];
    let covers_action = event["group"] != "burst" && action["is_session_shared"] == false;
    match action["commits"].as_array() {
        Some(commits) if covers_action && !commits.is_empty() => commits,
        _ => std::slice::from_ref(event),
    }
}

fn parse_migration(branch: &Branch, event: &Value, commits: &[Value]) -> Option<ListedMigration> {
    let id = event["table"]
        .as_str()?
        .strip_prefix(MIGRATION_VIEW_PREFIX)?;
    let id = id.parse().ok()?;
    let connection_time = branch.context.connection_times.lock().get(&id).copied();
    Some(ListedMigration {
        id,
        restore_time: parse_time(&event["commit_time"])? - 1,
        action_restore_time: parse_time(&event["restore_at"])?,
        // A migration that its own action lacks counts as not listed.
        earlier_commit_count: commits.iter().position(|it| it["lsn"] == event["lsn"])?,
        connection_time: connection_time.unwrap_or_default(),
    })
}
