//! A web application behind an object-relational mapper: each request is many small statements.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::value_parser;
use futures::future::try_join_all;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio_postgres::{Client, types::Type};

use crate::report::Figures;
use crate::systems::{ClientNetwork, Database, System};

const USER_COUNT: i32 = 20_000;
const STATEMENTS_PER_REQUEST: usize = 20;
/// `BEGIN`, `UPDATE`, `INSERT` and `COMMIT`.
const STATEMENTS_PER_WRITE: usize = 4;
const WRITING_REQUEST_SHARE: f64 = 0.2;
const PROBE_INTERVAL: Duration = Duration::from_millis(1);
/// Exceeds the interval at which a compute host updates its counts of requests.
const METRICS_DELAY: Duration = Duration::from_millis(1200);

/// Each returns its parameter in its first column.
const READ_STATEMENTS: [&str; 4] = [
    "SELECT id, name, email, order_count FROM users WHERE id = $1 LIMIT 1",
    "SELECT user_id, id, street FROM addresses WHERE user_id = $1 ORDER BY id",
    "SELECT users.id, street FROM users JOIN addresses ON user_id = users.id WHERE users.id = $1",
    "SELECT user_id, count(*) FROM addresses WHERE user_id = $1 GROUP BY user_id",
];

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Options {
    /// Each run has one of these numbers of clients
    #[arg(long = "clients", value_name = "N", value_delimiter = ',', default_value = "1,16", value_parser = value_parser!(u16).range(1..))]
    client_counts: Vec<u16>,
    /// Each run has one of these mean times between a client's requests, such as 0s,1s,30s
    #[arg(long = "think-time", value_name = "DURATION", value_delimiter = ',', default_value = "0s", value_parser = humantime::parse_duration)]
    think_times: Vec<Duration>,
    /// Each run has one of these kinds of connection
    #[arg(
        long = "connections",
        value_name = "KIND",
        value_delimiter = ',',
        default_value = "pooled,per-request"
    )]
    connection_kinds: Vec<ConnectionKind>,
    /// The length of each run, which is at least two think times
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Also time SELECT 1, alone and beside a bulk load of the same database
    #[arg(long)]
    bulk_load: bool,
    /// Run the clients in another network namespace than the servers. Needs root
    #[arg(long, requires = "tls")]
    pub client_namespace: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum ConnectionKind {
    Pooled,
    PerRequest,
}

#[derive(Clone, Copy)]
struct Run {
    think_time: Duration,
    connection_kind: ConnectionKind,
    duration: Duration,
}

pub(crate) async fn run_scenario(system: &System, options: &Options) -> anyhow::Result<Figures> {
    let database = system.create_database("application").await?;
    let owner = crate::connect_client(&database.url).await?;
    let schema = format!(
        "CREATE TABLE users AS SELECT id, 'user' || id AS name, md5(id::text) AS email, 0 AS order_count
             FROM generate_series(1, {USER_COUNT}) id;
         CREATE TABLE addresses AS SELECT id, id % {USER_COUNT} + 1 AS user_id, md5(id::text) AS street
             FROM generate_series(1, 2 * {USER_COUNT}) id;
         CREATE TABLE orders (id bigserial PRIMARY KEY, user_id int NOT NULL);
         ALTER TABLE users ADD PRIMARY KEY (id);
         CREATE INDEX ON addresses (user_id)"
    );
    owner.batch_execute(&schema).await?;
    owner
        .batch_execute("VACUUM ANALYZE users, addresses")
        .await?;
    system.finish_loading().await?;
    let network = ClientNetwork::create(system, options.client_namespace).await?;
    let (mut figures, mut order_count) = (Figures::default(), 0);
    for &connection_kind in &options.connection_kinds {
        for &think_time in &options.think_times {
            for &client_count in &options.client_counts {
                let kind_name = ["pooled", "per-request"][connection_kind as usize];
                let think_name = humantime::format_duration(think_time);
                let name = format!("{kind_name}.think{think_name}.c{client_count}");
                eprintln!("running {name}");
                let duration = options.duration.max(2 * think_time);
                let run = Run {
                    think_time,
                    connection_kind,
                    duration,
                };
                let counts_before = read_request_counts(system).await?;
                let clients = (0..client_count).map(|_| {
                    network.spawn_task(run_client(network.clone(), database.clone(), run))
                });
                let (mut latencies, mut rate) = (Vec::new(), 0.0);
                for result in try_join_all(clients).await? {
                    let summary = result?;
                    rate += summary.latencies.len() as f64 / summary.elapsed.as_secs_f64();
                    order_count += summary.order_count;
                    latencies.extend(summary.latencies);
                }
                figures.add_figure(format!("{name}.requests_per_s"), rate);
                figures.add_latencies(&format!("{name}.latency"), latencies);
                if let Some((before, after)) = counts_before.zip(read_request_counts(system).await?)
                {
                    let share = (after[1] - before[1]) / (after[0] - before[0]);
                    figures.add_figure(format!("{name}.verified_percent"), 100.0 * share);
                }
            }
        }
    }
    let sql = "SELECT sum(order_count), (SELECT count(*) FROM orders) FROM users";
    let row = owner.query_one(sql, &[]).await?;
    let totals: [i64; 2] = [row.get(0), row.get(1)];
    ensure!(
        totals == [order_count; 2],
        "the database has {totals:?} orders, expected {order_count}"
    );
    if options.bulk_load {
        let probe = || {
            network.spawn_task(time_probes(
                network.clone(),
                database.clone(),
                options.duration,
            ))
        };
        figures.add_latencies("select_1.idle", probe().await??);
        let latencies = tokio::select! {
            result = probe() => result??,
            Err(error) = load_rows(&owner) => return Err(error),
        };
        figures.add_latencies("select_1.bulk_load", latencies);
    }
    Ok(figures)
}

/// Returns the number of messages from clients, and of those whose reply waited for the log quorum.
async fn read_request_counts(system: &System) -> anyhow::Result<Option<[f64; 2]>> {
    let Ok(bunting) = system.get_bunting() else {
        return Ok(None);
    };
    tokio::time::sleep(METRICS_DELAY).await;
    let mut counts = [0.0; 2];
    for node in bunting.get_cluster().get_nodes() {
        if node.role == local_cluster::Role::ComputeHost {
            counts[0] += bunting
                .read_metric(&node.name, "bunting_compute_requests_total")
                .await?;
            counts[1] += bunting
                .read_metric(&node.name, "bunting_compute_verified_requests_total")
                .await?;
        }
    }
    Ok(Some(counts))
}

#[derive(Default)]
struct Summary {
    /// With a connection for each request, they include the login.
    latencies: Vec<Duration>,
    order_count: i64,
    elapsed: Duration,
}

async fn run_client(
    network: ClientNetwork,
    database: Database,
    run: Run,
) -> anyhow::Result<Summary> {
    let (mut random, mut summary) = (SmallRng::from_os_rng(), Summary::default());
    let users = rand_distr::Zipf::new(USER_COUNT.into(), 0.8)?;
    // The first request loads the session's catalog caches, and is not timed.
    let pooled_client = network.connect_client(&database).await?;
    read_objects(&pooled_client, 1, STATEMENTS_PER_REQUEST).await?;
    let started_at = Instant::now();
    let mut think_time = run.think_time.mul_f64(random.random());
    while started_at.elapsed() + think_time < run.duration {
        if !think_time.is_zero() {
            tokio::time::sleep(think_time).await;
        }
        let user_id = random.sample::<f64, _>(users) as i32;
        let is_write = random.random_bool(WRITING_REQUEST_SHARE);
        let requested_at = Instant::now();
        let client = match run.connection_kind {
            ConnectionKind::Pooled => &pooled_client,
            ConnectionKind::PerRequest => &network.connect_client(&database).await?,
        };
        let read_count = STATEMENTS_PER_REQUEST - usize::from(is_write) * STATEMENTS_PER_WRITE;
        read_objects(client, user_id, read_count).await?;
        if is_write {
            place_order(client, user_id).await?;
            summary.order_count += 1;
        }
        summary.latencies.push(requested_at.elapsed());
        think_time = run.think_time.mul_f64(random.random_range(0.5..1.5));
    }
    summary.elapsed = started_at.elapsed().max(run.duration);
    Ok(summary)
}

/// Each statement is parsed, planned and executed in one round trip.
async fn read_objects(client: &Client, user_id: i32, statement_count: usize) -> anyhow::Result<()> {
    for (index, sql) in READ_STATEMENTS
        .iter()
        .cycle()
        .take(statement_count)
        .enumerate()
    {
        let id = (user_id + (index / READ_STATEMENTS.len()) as i32 * 997) % USER_COUNT + 1;
        let rows = client.query_typed(sql, &[(&id, Type::INT4)]).await?;
        let actual: i32 = rows
            .first()
            .with_context(|| format!("{sql} found no {id}"))?
            .get(0);
        ensure!(actual == id, "{sql} returned {actual}, expected {id}");
    }
    Ok(())
}

async fn place_order(client: &Client, user_id: i32) -> anyhow::Result<()> {
    client.batch_execute("BEGIN").await?;
    for sql in [
        "INSERT INTO orders (user_id) VALUES ($1) RETURNING id",
        "UPDATE users SET order_count = order_count + 1 WHERE id = $1",
    ] {
        client.query_typed(sql, &[(&user_id, Type::INT4)]).await?;
    }
    Ok(client.batch_execute("COMMIT").await?)
}

async fn time_probes(
    network: ClientNetwork,
    database: Database,
    duration: Duration,
) -> anyhow::Result<Vec<Duration>> {
    let client = network.connect_client(&database).await?;
    let (started_at, mut latencies) = (Instant::now(), Vec::new());
    while started_at.elapsed() < duration {
        tokio::time::sleep(PROBE_INTERVAL).await;
        let requested_at = Instant::now();
        client.batch_execute("SELECT 1").await?;
        latencies.push(requested_at.elapsed());
    }
    Ok(latencies)
}

async fn load_rows(client: &Client) -> anyhow::Result<std::convert::Infallible> {
    loop {
        let sql = "DROP TABLE IF EXISTS bulk;
            CREATE TABLE bulk AS SELECT id, repeat(md5(id::text), 2) FROM generate_series(1, 1000000) id";
        client.batch_execute(sql).await?;
    }
}
