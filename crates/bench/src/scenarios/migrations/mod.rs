//! Large and long transactions, and tables that no page node has. Each phase has its own tenant.

mod commits;

use std::time::{Duration, Instant};

use anyhow::ensure;
use api_client::Method;
use clap::{ValueEnum, value_parser};
use jiff::Timestamp;
use local_s3::FaultRule;
use tokio_postgres::Client;

use crate::connect_client;
use crate::report::Figures;
use crate::systems::{Database, System};
use commits::CommitLoad;

const ROW_BYTES: u64 = 200;
const CHILDREN_PER_PARENT: i32 = 50;
const DISK_BUDGET_BYTES_MIN: u64 = 16 << 20;

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Options {
    /// What to measure [default: everything]. A peer runs only rewrite and idle-transaction
    #[arg(long = "phase", value_delimiter = ',')]
    phases: Vec<Phase>,
    /// Rows of 200 bytes in each table, and five times as many in a rewritten one. A small cache
    /// holds a third of these rows
    #[arg(long = "rows", value_name = "N", default_value_t = 1_000_000, value_parser = value_parser!(i32).range(1000..=400_000_000))]
    row_count: i32,
    /// Connections that commit
    #[arg(long = "clients", value_name = "N", default_value_t = 8, value_parser = value_parser!(u16).range(1..))]
    client_count: u16,
    /// How long a baseline, an idle transaction and an outage last
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Phase {
    /// Commits while ALTER TABLE and VACUUM FULL rewrite another table
    Rewrite,
    /// The same beside another tenant, and so under the shared log rate
    SharedRewrite,
    /// The same with a small cache
    UncachedRewrite,
    /// A cascading DELETE of a tenth of the rows with a small cache, at once and in batches
    Cascade,
    /// Commits with a small cache, beside an idle transaction with 1, 40 and 400 subtransactions
    IdleTransaction,
    /// Commits with a small cache in an outage of the object store, beside an idle temporary table
    Outage,
}

/// `kind` is empty or `TEMPORARY`. The notes compress about 2:1.
async fn load_table(
    client: &Client,
    kind: &str,
    table: &str,
    row_count: i32,
) -> anyhow::Result<()> {
    let sql = format!(
        "CREATE {kind} TABLE {table} AS
         SELECT id, abs(hashint4(id) % ({row_count} / {CHILDREN_PER_PARENT})) AS parent_id,
                encode(sha512(int4send(id)), 'hex') || md5(id::text) AS note
         FROM (SELECT generate_series(1, {row_count}) AS id) series"
    );
    Ok(client.batch_execute(&sql).await?)
}

async fn check_value(client: &Client, sql: &str, expected: i64) -> anyhow::Result<()> {
    let actual: i64 = client.query_one(sql, &[]).await?.get(0);
    ensure!(
        actual == expected,
        "{sql} returned {actual} instead of {expected}"
    );
    Ok(())
}

pub(crate) async fn run_scenario(system: &System, options: &Options) -> anyhow::Result<Figures> {
    let mut figures = Figures::default();
    for &phase in Phase::value_variants() {
        let is_selected = options.phases.is_empty() || options.phases.contains(&phase);
        if !is_selected
            || (system.is_peer() && !matches!(phase, Phase::Rewrite | Phase::IdleTransaction))
        {
            continue;
        }
        let value = phase.to_possible_value().expect("no phase is hidden");
        eprintln!("phase {}", value.get_name());
        let database = system.create_database(value.get_name()).await?;
        let name = value.get_name().replace('-', "_");
        let trial = Trial {
            system,
            options,
            database,
            name,
        };
        trial.run_phase(phase, &mut figures).await?;
    }
    Ok(figures)
}

struct Trial<'a> {
    system: &'a System,
    options: &'a Options,
    database: Database,
    /// The prefix of the figures.
    name: String,
}

impl Trial<'_> {
    async fn run_phase(&self, phase: Phase, figures: &mut Figures) -> anyhow::Result<()> {
        let Ok(bunting) = self.system.get_bunting() else {
            return match phase {
                Phase::IdleTransaction => self.measure_idle_transactions(figures).await,
                _ => self.measure_rewrites(figures).await,
            };
        };
        if !matches!(phase, Phase::Rewrite | Phase::SharedRewrite) {
            self.shrink_cache().await?;
        }
        let count_requests = async || {
            let statistics = bunting.get_object_store_statistics().await?;
            anyhow::Ok(statistics.count_requests(None, Some("compute")))
        };
        let previous_count = count_requests().await?;
        match phase {
            Phase::Rewrite | Phase::UncachedRewrite => self.measure_rewrites(figures).await?,
            Phase::SharedRewrite => {
                let neighbour = self.system.create_database("neighbour").await?;
                let _client = connect_client(&neighbour.url).await?;
                self.measure_rewrites(figures).await?;
            }
            Phase::Cascade => self.measure_cascade(figures).await?,
            Phase::IdleTransaction => self.measure_idle_transactions(figures).await?,
            Phase::Outage => self.measure_outage(figures).await?,
        }
        let request_count = count_requests().await? - previous_count;
        figures.add_figure(
            format!("{}.compute_store_requests", self.name),
            request_count as f64,
        );
        bunting.suspend_compute(&self.database).await
    }

    async fn shrink_cache(&self) -> anyhow::Result<()> {
        let cache_bytes =
            (self.options.row_count as u64 * ROW_BYTES / 3).max(DISK_BUDGET_BYTES_MIN);
        let settings = serde_json::json!({"disk_budget_bytes": cache_bytes, "shared_buffers_bytes": cache_bytes / 4});
        let path = ["tenants", &self.database.source, "settings"];
        self.system
            .call_api(Method::PATCH, &path, &settings)
            .await?;
        self.system
            .get_bunting()?
            .suspend_compute(&self.database)
            .await
    }

    async fn create_load(&self) -> anyhow::Result<(CommitLoad, Client)> {
        let (url, options) = (&self.database.url, self.options);
        let load = CommitLoad::create(url, options.row_count, options.client_count).await?;
        Ok((load, connect_client(url).await?))
    }

    async fn measure_rewrites(&self, figures: &mut Figures) -> anyhow::Result<()> {
        let (mut load, client) = self.create_load().await?;
        let row_count = 5 * self.options.row_count;
        load_table(&client, "", "items", row_count).await?;
        let checksum = "SELECT sum(hashtext(note) # id::integer) FROM items";
        let expected = client.query_one(checksum, &[]).await?.get(0);
        self.system.finish_loading().await?;
        for (label, sql) in [
            ("alter", "ALTER TABLE items ALTER id TYPE bigint"),
            ("vacuum_full", "VACUUM FULL items"),
        ] {
            let rewrite = async { Ok(client.batch_execute(sql).await?) };
            let name = format!("{}.{label}", self.name);
            load.compare_commits(&name, self.options.duration, rewrite, figures)
                .await?;
        }
        let started_at = Instant::now();
        client
            .batch_execute("ALTER TABLE items ALTER id TYPE integer")
            .await?;
        self.add_seconds("alter_alone", started_at, figures);
        check_value(&client, checksum, expected).await
    }

    fn add_seconds(&self, label: &str, started_at: Instant, figures: &mut Figures) {
        figures.add_figure(
            format!("{}.{label}.seconds", self.name),
            started_at.elapsed().as_secs_f64(),
        );
    }

    async fn measure_cascade(&self, figures: &mut Figures) -> anyhow::Result<()> {
        let client = connect_client(&self.database.url).await?;
        load_table(&client, "", "children", self.options.row_count).await?;
        let sql =
            "CREATE TABLE parents AS SELECT DISTINCT parent_id AS id FROM children ORDER BY 1;
            ALTER TABLE parents ADD PRIMARY KEY (id);
            CREATE INDEX ON children (parent_id);
            ALTER TABLE children ADD FOREIGN KEY (parent_id) REFERENCES parents ON DELETE CASCADE";
        client.batch_execute(sql).await?;
        client
            .batch_execute("VACUUM ANALYZE parents, children")
            .await?;
        let batch_count = self.options.row_count / CHILDREN_PER_PARENT / 100 + 1;
        let sql = format!("SELECT sum(id) FROM children WHERE parent_id >= 10 * {batch_count}");
        let expected = client.query_one(&sql, &[]).await?.get(0);
        self.system.finish_loading().await?;
        let batches = format!(
            "DO $$ BEGIN FOR batch IN 1..{batch_count} LOOP
                 DELETE FROM parents WHERE id BETWEEN 10 * batch - 10 AND 10 * batch - 1; COMMIT;
             END LOOP; END $$"
        );
        let statement = format!("DELETE FROM parents WHERE id < 10 * {batch_count}");
        for (label, sql) in [("batches", batches), ("statement", statement)] {
            let copy = self
                .system
                .restore_database(&self.database, Timestamp::now())
                .await?;
            let client = connect_client(&copy.url).await?;
            let started_at = Instant::now();
            client.batch_execute(&sql).await?;
            self.add_seconds(label, started_at, figures);
            check_value(&client, "SELECT sum(id) FROM children", expected).await?;
            self.system.delete_copy(copy).await?;
        }
        Ok(())
    }

    async fn measure_idle_transactions(&self, figures: &mut Figures) -> anyhow::Result<()> {
        let (mut load, client) = self.create_load().await?;
        client
            .batch_execute("CREATE TABLE imports (id integer)")
            .await?;
        self.system.finish_loading().await?;
        for subtransaction_count in [1, 40, 400] {
            let sql = format!(
                "BEGIN; DO $$ BEGIN FOR id IN 1..{subtransaction_count} LOOP
                     BEGIN INSERT INTO imports VALUES (id); EXCEPTION WHEN unique_violation THEN END;
                 END LOOP; END $$"
            );
            let transaction = async {
                client.batch_execute(&sql).await?;
                tokio::time::sleep(self.options.duration).await;
                check_value(
                    &client,
                    "SELECT count(*) FROM imports",
                    subtransaction_count,
                )
                .await?;
                Ok(client.batch_execute("ROLLBACK").await?)
            };
            let name = format!("{}.{subtransaction_count}", self.name);
            load.compare_commits(&name, self.options.duration, transaction, figures)
                .await?;
        }
        Ok(())
    }

    async fn measure_outage(&self, figures: &mut Figures) -> anyhow::Result<()> {
        let (mut load, client) = self.create_load().await?;
        self.system.finish_loading().await?;
        let store = self
            .system
            .get_bunting()?
            .get_cluster()
            .connect_object_store_admin()?;
        let outage = async {
            store
                .inject_faults(&FaultRule {
                    outage: true,
                    ..FaultRule::default()
                })
                .await?;
            let end_outage = async {
                tokio::time::sleep(self.options.duration).await;
                store.clear_faults().await
            };
            let load = load_table(&client, "TEMPORARY", "report", self.options.row_count / 8);
            tokio::try_join!(load, end_outage).map(drop)
        };
        load.compare_commits(&self.name, self.options.duration, outage, figures)
            .await?;
        let sql = "SELECT count(DISTINCT note) FROM report";
        check_value(&client, sql, (self.options.row_count / 8).into()).await
    }
}
