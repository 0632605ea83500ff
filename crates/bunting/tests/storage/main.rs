//! A compute's storage: PostgreSQL's own suites, eviction, and the state that WAL omits.

mod barrier_worker;
mod builds;
mod cancellations;
mod channels;
mod conversion;
mod cursors;
mod database_copies;
mod earlier_hosts;
mod eviction;
mod failures;
mod hint_bits;
mod hooks;
mod host_resources;
mod huge_pages;
mod invalidations;
mod pins;
mod regression_upgrade;
mod saved_state;
mod sequences;
mod shutdown_writes;
mod spill;
mod suites;
mod unlogged;
mod working_set;
mod wraparound;

use test_cluster::{Branch, Builder, Client, TestCluster, query_text};

/// A text of 960 bytes that depends on `id` and compresses about 2:1.
const PAYLOAD_FUNCTION: &str = "
    CREATE FUNCTION make_payload(id bigint) RETURNS text IMMUTABLE PARALLEL SAFE LANGUAGE sql AS
    $$ SELECT string_agg(encode(sha256(int8send(id * 16 + part)), 'hex'), '' ORDER BY part)
       FROM generate_series(1, 15) part $$";
const PAYLOAD_ROWS_PER_MEBIBYTE: u64 = 1024;

/// `BUNTING_TEST_DISK_BUDGET_MIB` scales the tests whose data is a multiple of the budget.
fn get_budget_mebibytes() -> u64 {
    let text = std::env::var("BUNTING_TEST_DISK_BUDGET_MIB");
    text.map_or(8, |text| text.parse().unwrap())
}

/// Configures computes whose buffers and disk budget are far smaller than their data.
fn configure_small_computes() -> Builder {
    let budget = get_budget_mebibytes();
    TestCluster::builder()
        .with_environment("BUNTING_DISK_BUDGET", format!("{budget}MiB"))
        .with_environment("BUNTING_SHARED_BUFFERS", format!("{}MiB", budget / 2))
}

/// Configures computes that keep no page longer than they must.
fn configure_continuous_eviction(shared_buffers: &str) -> Builder {
    TestCluster::builder()
        .with_environment("BUNTING_SHARED_BUFFERS", shared_buffers)
        .with_environment("BUNTING_CONTINUOUS_EVICTION", "true")
}

async fn execute_sql(client: &Client, sql: &str) {
    let result = client.batch_execute(sql).await;
    result.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
}

/// Creates a tenant that has `make_payload`, and connects to it.
async fn create_tenant(cluster: &TestCluster) -> (Branch, Client) {
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    execute_sql(&client, PAYLOAD_FUNCTION).await;
    (main, client)
}

async fn connect_to_database(branch: &Branch, database: &str) -> Client {
    test_cluster::connect_client(&branch.url.replace("/app", &format!("/{database}"))).await
}

/// Creates `table` with `row_count` rows. `kind` is empty, `UNLOGGED` or `TEMPORARY`.
async fn load_table(client: &Client, kind: &str, table: &str, row_count: u64) {
    let sql = format!(
        "CREATE {kind} TABLE {table} (id bigint NOT NULL, payload text NOT NULL);
         INSERT INTO {table} SELECT id, make_payload(id) FROM generate_series(1, {row_count}) id;
         ALTER TABLE {table} ADD PRIMARY KEY (id)"
    );
    execute_sql(client, &sql).await;
}

/// Checks that `table` has exactly the rows that `load_table` gave it, also through its index.
async fn check_table(client: &Client, table: &str, row_count: u64) {
    let sql = format!(
        "SELECT (count(*), count(*) FILTER (WHERE payload = make_payload(id)))::text FROM {table}"
    );
    let expected = format!("({row_count},{row_count})");
    assert_eq!(query_text(client, &sql).await, expected, "{table}");
    let sql = format!(
        "SET enable_seqscan = off;
         SELECT count(DISTINCT id) FROM {table} WHERE id BETWEEN 1 AND {row_count};
         RESET enable_seqscan"
    );
    assert_eq!(query_text(client, &sql).await, row_count.to_string());
}

async fn read_compute_metric(cluster: &TestCluster, name: &str) -> f64 {
    let metric = format!("bunting_compute_{name}");
    cluster.read_metric("compute-1", &metric).await
}

/// Kills the compute, and connects to its successor.
async fn crash_compute(cluster: &TestCluster, branch: &Branch) -> Client {
    let arguments = ["compute", "restart", &branch.tenant, &branch.name, "--kill"];
    cluster.run_command(&arguments).await;
    branch.wait_for_connection().await
}

/// Returns paths to the cache files of the postmaster `pid`, which have no names of their own.
fn list_cache_files(pid: u64) -> Vec<std::path::PathBuf> {
    let descriptors = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap();
    let paths = descriptors.map(|entry| entry.unwrap().path());
    let is_cache_file = |path: &std::path::PathBuf| {
        !path.is_dir()
            && std::fs::read_link(path)
                .is_ok_and(|target| target.to_string_lossy().contains("/cache/"))
    };
    let paths: Vec<_> = paths.filter(is_cache_file).collect();
    assert!(!paths.is_empty(), "a compute has cache files");
    paths
}
