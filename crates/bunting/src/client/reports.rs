//! `bunting compute logs`, `bunting tenant usage` and `bunting tenant audit`.

use super::Service;
use crate::output::{Output, escape_controls, format_fields, format_table};
use bytesize::ByteSize;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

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
        let format_line = |line: &api::LogLine| {
            format!(
                "{} {}\n",
                line.time,
                escape_controls(&line.text.replace('\t', "    "))
            )
        };
        if !follow || !log.lines.is_empty() {
            output.print_result(&log, || log.lines.iter().map(format_line).collect())?;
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
