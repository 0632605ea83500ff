//! `bunting history`.

use super::Service;
use super::row_history::{RowOptions, list_versions};
use crate::output::{Output, escape_controls, format_table};

/// A longer undo is printed once, with its action.
const INLINE_COMMIT_COUNT_MAX: usize = 8;

#[derive(clap::Args)]
pub struct HistoryOptions {
    tenant: String,
    #[arg(long, default_value = api::DEFAULT_BRANCH)]
    branch: String,
    /// A time such as "2 hours ago" [default: the start of the retention window]
    #[arg(long, value_name = "TIME")]
    since: Option<String>,
    /// [default: now]
    #[arg(long, value_name = "TIME")]
    until: Option<String>,
    /// Only the events of this table and its partitions, named with or without its schema
    #[arg(long)]
    table: Option<String>,
    /// Only the events of tables whose name contains this text
    #[arg(long, value_name = "TEXT")]
    search: Option<String>,
    /// Only the events of sessions that logged in as this role
    #[arg(long)]
    role: Option<String>,
    /// Only the events that were committed under exactly this application_name
    #[arg(long, value_name = "NAME")]
    application: Option<String>,
    /// List every commit that deleted or updated rows, however few, and no other event
    #[arg(long)]
    all_commits: bool,
    /// The number of events or versions, newest first [default: 100]
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    #[command(flatten)]
    row: RowOptions,
}

pub async fn list_history(
    service: &Service,
    options: HistoryOptions,
    output: Output,
) -> anyhow::Result<()> {
    let HistoryOptions {
        tenant,
        branch,
        since,
        until,
        table,
        search,
        role,
        application,
        all_commits,
        limit,
        row,
    } = options;
    if !row.key.is_empty() {
        let request = api::GetRowHistory {
            table: table.unwrap_or_default(),
            since,
            until,
            limit,
            ..api::GetRowHistory::default()
        };
        let path = ["tenants", &tenant, "branches", &branch, "row-history"];
        return list_versions(service, &path, request, row, output).await;
    }
    let path = ["tenants", &tenant, "branches", &branch, "history"];
    let history = service
        .query_resource(
            &path,
            &api::ListHistory {
                since,
                until,
                table,
                search,
                role,
                application,
                all_commits: all_commits.then_some(true),
                limit,
            },
        )
        .await?;
    output.print_result(&history, || format_history(&history))
}

fn format_history(history: &api::History) -> String {
    let rows = history.events.iter().map(|event| {
        let estimate_mark = if event.is_estimate { "~" } else { "" };
        let action = history
            .actions
            .get(event.action.unwrap_or(0).wrapping_sub(1));
        let action = action.filter(|action| needs_details(action));
        let group = match (event.group, action) {
            (Some(api::HistoryGroup::Burst), _) => {
                Some(format!("(burst of {} commits)", event.commit_count))
            }
            (_, Some(action)) => Some(format!("(action {})", action.number)),
            (Some(api::HistoryGroup::Migration), None) => {
                Some(format!("(migration of {} commits)", event.commit_count))
            }
            (None, None) => None,
        };
        let undo = match (&event.undo, action) {
            (Some(undo), _) if undo.commits.len() <= INLINE_COMMIT_COUNT_MAX => {
                format_undo_options(undo)
            }
            (None, Some(action)) if action.undo_choices.is_some() => {
                format!("choose in action {}", action.number)
            }
            (_, Some(action)) if action.commits.len() > INLINE_COMMIT_COUNT_MAX => {
                format!("see action {}", action.number)
            }
            (undo, _) => undo.as_ref().map(format_undo_options).unwrap_or_default(),
        };
        let object: Vec<&str> = [&event.table, &event.detail, &group]
            .into_iter()
            .flatten()
            .map(String::as_str)
            .collect();
        [
            event.commit_time.clone(),
            event.kind.replace('_', " "),
            escape_controls(&event.database),
            escape_controls(&object.join(" ")),
            event
                .row_count
                .map(|count| format!("{estimate_mark}{count}"))
                .unwrap_or_default(),
            format_session(event.role.as_deref(), event.application_name.as_deref()),
            event.restore_at.clone(),
            undo,
        ]
    });
    let mut text = if history.events.is_empty() && history.next_until.is_none() {
        format!("No events since {}", history.since)
    } else {
        format_table(
            [
                "COMMITTED",
                "EVENT",
                "DATABASE",
                "OBJECT",
                "ROWS",
                "SESSION",
                "RESTORE AT",
                "UNDO WITH",
            ],
            rows,
        )
    };
    for action in history
        .actions
        .iter()
        .filter(|action| needs_details(action))
    {
        text += &format!("\n{}", format_action(action));
    }
    if let Some(time) = &history.next_until {
        text += &format!("For older events, add --until {time}");
    }
    text
}

/// An action of one commit without adjacent changes adds nothing to its events.
fn needs_details(action: &api::HistoryAction) -> bool {
    action.commits.len() != 1 || action.adjacent_change_count > 0
}

pub fn format_session(role: Option<&str>, application_name: Option<&str>) -> String {
    let names = [role, application_name].into_iter().flatten();
    escape_controls(&Vec::from_iter(names.filter(|name| !name.is_empty())).join("/"))
}

fn format_changes(commands: &[String], has_bookkeeping_write: bool) -> String {
    let mut changes = Vec::from_iter(commands.iter().map(String::as_str));
    changes.extend(has_bookkeeping_write.then_some("bookkeeping"));
    if changes.is_empty() {
        changes.push("rows");
    }
    changes.join(", ")
}

fn format_undo_choices(choices: &api::UndoChoices) -> String {
    let [all_commits, schema_commits] =
        [&choices.all_commits, &choices.schema_commits].map(|undo| {
            let options = undo.as_ref().map(format_undo_options);
            options.unwrap_or("none, because the commits are too many to name".into())
        });
    format!(
        "  Behind a transaction pooler or in an application's session, the commits without DDL or bookkeeping may be other clients' work. Choose the undo:\n  \
         If all commits are the migration's, as on a connection of its own: {all_commits}\n  \
         Only the commits with DDL or bookkeeping: {schema_commits}\n"
    )
}

fn format_action(action: &api::HistoryAction) -> String {
    let session = format_session(action.role.as_deref(), action.application_name.as_deref());
    let mut text = format!("Action {} of {session}:\n", action.number);
    for commit in &action.commits {
        let changes = format_changes(&commit.commands, commit.has_bookkeeping_write);
        text += &format!("  {}  {}  {changes}\n", commit.commit_time, commit.lsn);
    }
    text += &match (&action.restore_at, &action.undo) {
        (Some(time), Some(undo)) => {
            format!("  Restore at: {time}\n  Undo with: {}\n", format_undo_options(undo))
        }
        (Some(time), None) if let Some(choices) = &action.undo_choices => {
            format!("  Restore at: {time}\n{}", format_undo_choices(choices))
        }
        (Some(time), None) if action.is_session_shared => format!(
            "  Restore at: {time}\n  The session has served other work too, so other clients may have made some of these commits. \
             Each event covers only its own commit. To reverse more, name those that you know with --commit.\n"
        ),
        (Some(time), None) => format!(
            "  Restore at: {time}\n  No undo covers exactly these commits: they are too many to name, and others lie between them.\n"
        ),
        (None, _) => "  Its commits are too many to list, or some are no longer retained. Each event covers only its own commit.\n".into(),
    };
    if action.adjacent_change_count > 0 {
        text += "  Several sessions may have taken part. Adjacent schema changes:\n";
        for change in &action.adjacent_changes {
            let session = format_session(Some(&change.role), Some(&change.application_name));
            let changes = format_changes(&change.commands, change.has_bookkeeping_write);
            text += &format!("    {}  {session}  {changes}\n", change.time);
        }
        if let count @ 1.. = action.adjacent_change_count - action.adjacent_changes.len() as u64 {
            text += &format!("    and {count} more\n");
        }
    }
    if let Some(period) = &action.period {
        let options = format_undo_options(period);
        text += &format!("  The whole period, with every session's commits: {options}\n");
    }
    text
}

/// Returns the options of `bunting undo`, quoted for a shell.
fn format_undo_options(undo: &api::UndoSelection) -> String {
    let only = undo.only.map(|kind| format!("{kind:?}").to_lowercase());
    let options: [(&str, Vec<&String>); 7] = [
        (
            "branch",
            Vec::from_iter(Some(&undo.branch).filter(|it| *it != api::DEFAULT_BRANCH)),
        ),
        (
            "database",
            Vec::from_iter(Some(&undo.database).filter(|it| *it != types::names::DEFAULT_DATABASE)),
        ),
        ("commit", Vec::from_iter(&undo.commits)),
        ("since", Vec::from_iter(&undo.since)),
        ("until", Vec::from_iter(&undo.until)),
        ("table", Vec::from_iter(&undo.tables)),
        ("only", Vec::from_iter(&only)),
    ];
    let mut words = Vec::new();
    for (name, values) in options.iter().filter(|(_, values)| !values.is_empty()) {
        words.push(format!("--{name}").into());
        // Quoting fails only for a NUL byte, which no name contains.
        words.extend(values.iter().flat_map(|value| shlex::try_quote(value)));
    }
    words.extend(undo.cascade.then(|| "--cascade".into()));
    escape_controls(&words.join(" "))
}
