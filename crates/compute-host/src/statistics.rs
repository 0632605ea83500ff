//! Samples what a compute is doing. The superuser runs these queries only in its own database, where
//! no tenant can define a function.

use crate::{host::Host, postgres::connect_to_fallback_database};
use outcomes::{ComputeStatistics, RunningQuery, StatementCost};
use rpc::{ErrorKind, statistics::GetComputeStatistics};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio_postgres::{Client, Error, Row};

const SAMPLE_DURATION: Duration = Duration::from_secs(1);
const GET_CONNECTION_LIMIT: &str = "SELECT current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int";
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);

const LIST_SESSIONS: &str = "
SELECT pid, usename, datname, application_name,
    extract(epoch FROM clock_timestamp() - xact_start)::float8,
    concat_ws(': ', state, wait_event), query
FROM pg_stat_activity WHERE xact_start IS NOT NULL AND backend_type = 'client backend'
    AND usename NOT IN (current_user, 'pg_bunting_service')
ORDER BY xact_start LIMIT 20";
const HAS_STATEMENTS: &str =
    "SELECT FROM pg_db_role_setting WHERE 'compute_query_id=on' = ANY (setconfig)";
const LIST_STATEMENTS: &str = "
SELECT rolname, datname, calls, total_exec_time, coalesce(query, '')
FROM public.pg_stat_statements JOIN pg_roles ON pg_roles.oid = userid
    JOIN pg_database ON pg_database.oid = dbid
WHERE NOT rolsuper AND rolname <> 'pg_bunting_service' ORDER BY total_exec_time DESC LIMIT 20";

/// A text from a database that is not in UTF-8 may be empty.
fn get_text(row: &Row, index: usize) -> String {
    row.try_get::<_, &str>(index)
        .unwrap_or_default()
        .chars()
        .take(2000)
        .collect()
}

async fn list_queries(client: &Client) -> Result<Vec<RunningQuery>, Error> {
    let rows = client.query_typed(LIST_SESSIONS, &[]).await?;
    let convert_row = |row: &Row| RunningQuery {
        pid: row.get(0),
        role: get_text(row, 1),
        database: get_text(row, 2),
        application_name: get_text(row, 3),
        transaction_seconds: row.get(4),
        state: get_text(row, 5),
        query: get_text(row, 6),
    };
    Ok(rows.iter().map(convert_row).collect())
}

/// The extension's statistics cover all databases. The end of the session rolls its creation back.
async fn list_statements(client: Client) -> Result<Vec<StatementCost>, Error> {
    if client.query_typed(HAS_STATEMENTS, &[]).await?.is_empty() {
        return Ok(Vec::new());
    }
    let creation = "BEGIN; CREATE EXTENSION pg_stat_statements SCHEMA public";
    client.batch_execute(creation).await?;
    let rows = client.query_typed(LIST_STATEMENTS, &[]).await?;
    let convert_row = |row: &Row| StatementCost {
        role: get_text(row, 0),
        database: get_text(row, 1),
        call_count: row.get(2),
        total_ms: row.get(3),
        query: get_text(row, 4),
    };
    Ok(rows.iter().map(convert_row).collect())
}

pub async fn measure_compute(
    host: Arc<Host>,
    request: GetComputeStatistics,
) -> rpc::Result<Option<ComputeStatistics>> {
    let compute = host.get_compute(request.key);
    let Some(guard) = compute.and_then(|compute| compute.try_acquire_guard()) else {
        return Ok(None);
    };
    let read_counters = || {
        let [commit_count, wait_nanoseconds] = guard.get_channel().count_commit_waits();
        let miss_count = guard
            .get_storage()
            .map_or(0, |storage| storage.count_misses());
        [commit_count, wait_nanoseconds, miss_count]
    };
    let (start_time, before) = (Instant::now(), read_counters());
    tokio::time::sleep(SAMPLE_DURATION).await;
    let (seconds, after) = (start_time.elapsed().as_secs_f64(), read_counters());
    let [commit_count, wait_nanoseconds, miss_count] =
        std::array::from_fn(|index| after[index].saturating_sub(before[index]) as f64);
    let connection_count = guard.get_channel().get_activity().client_count;
    let run_queries = async {
        let directory = guard.get_operator_socket_directory();
        let client = connect_to_fallback_database(&directory).await?;
        let queries = list_queries(&client).await?;
        let limit: i32 = client.query_typed(GET_CONNECTION_LIMIT, &[]).await?[0].get(0);
        // A tenant can turn the identifiers on where the host has no such extension.
        let statements = list_statements(client).await.unwrap_or_else(|error| {
            tracing::info!(?error, "cannot read the statement statistics");
            Vec::new()
        });
        anyhow::Ok((queries, statements, limit))
    };
    let result = tokio::time::timeout(QUERY_TIMEOUT, run_queries).await;
    let (running_queries, statements, connection_limit) = result
        .unwrap_or_else(|error| Err(error.into()))
        .map_err(|error| ErrorKind::Unavailable.with_message(error))?;
    Ok(Some(ComputeStatistics {
        connection_count,
        connection_count_max: connection_limit.try_into().ok(),
        commits_per_second: commit_count / seconds,
        commit_latency_ms: (commit_count > 0.0).then(|| wait_nanoseconds / commit_count / 1e6),
        cache_misses_per_second: miss_count / seconds,
        running_queries,
        statements,
    }))
}
