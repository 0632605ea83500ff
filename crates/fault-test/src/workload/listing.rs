//! The client of `bunting history`.

use anyhow::Context;
use serde_json::Value;

use super::Branch;
use super::session::MIGRATION_VIEW_PREFIX;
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
    for event in events.iter().filter(|event| event["group"] != "burst") {
        let number = event["action"].as_u64().unwrap_or(0) as usize;
        let commits = history["actions"][number.wrapping_sub(1)]["commits"].as_array();
        let members = commits.into_iter().flatten().chain([event]);
        let first_time = members
            .filter_map(|it| parse_time(&it["commit_time"]))
            .min();
        anyhow::ensure!(
            parse_time(&event["restore_at"]) == first_time.map(|time| time - 1),
            "restore_at does not directly precede the first commit of the action of {event}"
        );
    }
    let migrations: Vec<_> = events
        .iter()
        .filter_map(|event| parse_migration(branch, event))
        .collect();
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

fn parse_migration(branch: &Branch, event: &Value) -> Option<ListedMigration> {
    let id = event["table"]
        .as_str()?
        .strip_prefix(MIGRATION_VIEW_PREFIX)?;
    let id = id.parse().ok()?;
    let connection_time = branch.context.connection_times.lock().get(&id).copied();
    Some(ListedMigration {
        id,
        restore_time: parse_time(&event["commit_time"])? - 1,
        action_restore_time: parse_time(&event["restore_at"])?,
        connection_time: connection_time.unwrap_or_default(),
    })
}
