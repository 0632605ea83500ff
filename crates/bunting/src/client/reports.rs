//! `bunting compute logs`, `bunting tenant usage` and `bunting tenant audit`.

use super::Service;
use crate::output::{Output, escape_controls, format_fields, format_table};
use bytesize::ByteSize;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Has the form of `log_line_prefix = '%m %e [%p] user=%u,db=%d,app=%a '`, which pgBadger reads.
fn format_log_line(line: &api::LogLine) -> String {
    let escape = |text: &str| escape_controls(&text.replace('\t', "    ")).to_string();
    match line.text.strip_prefix('\t') {
        Some(continuation) => format!("\t{}\n", escape(continuation)),
        None => {
            let time = line.time.replace('T', " ").replace('Z', " UTC");
            format!("{time} {}\n", escape(&line.text))
        }
    }
}

pub async fn print_statistics(
    service: &Service,
    path: &[&str],
    output: Output,
) -> anyhow::Result<()> {
    let result: api::BranchStatistics = service
        .call_without_body(api_client::Method::GET, path)
        .await?;
    output.print_result(&result, || {
        let size = (
            "Size",
            result
                .logical_bytes
                .map(|bytes| ByteSize(bytes).to_string()),
        );
        let Some(compute) = &result.compute else {
            return format_fields([size, ("Compute", Some("suspended".into()))]);
        };
        let fields = format_fields([
            size,
            ("Connections", Some(compute.connection_count.to_string())),
            (
                "Commits a second",
                Some(format!("{:.0}", compute.commits_per_second)),
            ),
            (
                "Commit latency",
                compute.commit_latency_ms.map(|it| format!("{it:.2} ms")),
            ),
            (
                "Cache misses a second",
                Some(format!("{:.0}", compute.cache_misses_per_second)),
            ),
        ]);
        let queries = compute.running_queries.iter().cloned().map(|it| {
            let seconds = format!("{:.1}", it.transaction_seconds);
            [
                it.pid.to_string(),
                it.role,
                it.database,
                it.application_name,
                seconds,
                it.state,
                it.query,
            ]
        });
        let statements = compute.statements.iter().cloned().map(|it| {
            [
                format!("{:.0}", it.total_ms),
                it.call_count.to_string(),
                it.role,
                it.database,
                it.query,
            ]
        });
        let queries = format_table(
            [
                "PID",
                "ROLE",
                "DATABASE",
                "APPLICATION",
                "SECONDS",
                "STATE",
                "QUERY",
            ],
            queries,
        );
        let statements = format_table(
            ["TOTAL MS", "CALLS", "ROLE", "DATABASE", "STATEMENT"],
            statements,
        );
        [fields, queries, statements].join("\n")
    })
}

pub async fn print_server_log(
    service: &Service,
    path: &[&str],
    mut query: api::TailQuery,
    follow: bool,
    output: Output,
) -> anyhow::Result<()> {
    if follow && let Some(since) = &mut query.since {
        // A relative time would advance with each poll.
        *since = api::time::parse_time(since, types::Timestamp::now())?.to_string();
    }
    loop {
        let log: api::ServerLog = service.query_resource(path, &query).await?;
        if !follow || !log.lines.is_empty() {
            output.print_result(&log, || log.lines.iter().map(format_log_line).collect())?;
        }
        if !follow {
            return Ok(());
        }
        query.since = log
            .lines
            .last()
            .map(|line| line.time.clone())
            .or(query.since);
        query.tail = Some(api::LOG_LINE_COUNT_MAX);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub async fn print_usage(
    service: &Service,
    name: &str,
    query: api::UsageQuery,
    output: Output,
) -> anyhow::Result<()> {
    let usage: api::TenantUsage = service
        .query_resource(&["tenants", name, "usage"], &query)
        .await?;
    let format_size = |bytes: Option<u64>| {
        bytes.map_or("unavailable".to_owned(), |bytes| {
            ByteSize(bytes).to_string()
        })
    };
    let rows = usage
        .branches
        .iter()
        .map(|size| [size.branch.clone(), format_size(size.logical_bytes)]);
    output.print_result(&usage, || {
        let fields = format_fields([
            ("Since", Some(usage.since.clone())),
            ("Until", usage.until.clone()),
            (
                "Compute time",
                Some(format!("{:.0} s", usage.compute_seconds)),
            ),
            ("Log written", Some(ByteSize(usage.log_bytes).to_string())),
            ("Stored now", Some(ByteSize(usage.stored_bytes).to_string())),
            ("Size now", Some(format_size(usage.logical_bytes))),
        ]);
        format!("{fields}\n{}", format_table(["BRANCH", "SIZE"], rows))
    })
}

pub async fn print_audit_log(
    service: &Service,
    name: &str,
    query: api::TailQuery,
    output: Output,
) -> anyhow::Result<()> {
    let log: api::AuditLog = service
        .query_resource(&["tenants", name, "audit"], &query)
        .await?;
    let rows = log.records.iter().cloned().map(|record| {
        let status = record
            .status
            .map_or("unknown".to_owned(), |status| status.to_string());
        [
            record.time,
            record.token_id,
            status,
            record.request,
            record.body,
        ]
    });
    output.print_result(&log, || {
        format_table(["TIME", "TOKEN", "STATUS", "REQUEST", "BODY"], rows)
    })
}
