//! pgbench's load and scripts, on one database or several at once.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::{ValueEnum, value_parser};
use futures::future::{OptionFuture, try_join_all};
use jiff::Timestamp;
use tokio::process::Command;
use tokio_postgres::Client;

use super::consumer::{Consumer, enable_decoding};
use crate::report::Figures;
use crate::run_program;
use crate::systems::{Database, System};
use crate::usage::Usage;

const CLIENTS_PER_THREAD: u16 = 8;
const ZIPF_UPDATE_SCRIPT: &str = "\\set aid random_zipfian(1, 100000 * :scale, 1.2)
UPDATE pgbench_accounts SET abalance = abalance + 1 WHERE aid = :aid;\n";
const HOT_SELECT_SCRIPT: &str = "SELECT abalance FROM pgbench_accounts WHERE aid = 1;\n";

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Script {
    SimpleUpdate,
    TpcbLike,
    SelectOnly,
    /// One UPDATE of a row from a Zipf distribution with exponent 1.2
    ZipfUpdate,
    /// One SELECT of the row that zipf-update changes most often
    HotSelect,
}

impl Script {
    fn get_name(self) -> String {
        let value = self.to_possible_value().expect("no script is hidden");
        value.get_name().to_owned()
    }

    /// Returns `None` for a script that is built into pgbench.
    fn get_text(self) -> Option<&'static str> {
        match self {
            Self::SimpleUpdate | Self::TpcbLike | Self::SelectOnly => None,
            Self::ZipfUpdate => Some(ZIPF_UPDATE_SCRIPT),
            Self::HotSelect => Some(HOT_SELECT_SCRIPT),
        }
    }
}

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Options {
    /// The scripts to run
    #[arg(
        long = "script",
        value_delimiter = ',',
        default_value = "simple-update,tpcb-like"
    )]
    scripts: Vec<Script>,
    /// Each script runs once with each of these numbers of clients per database
    #[arg(long = "clients", value_name = "N", value_delimiter = ',', default_value = "1,32,128", value_parser = value_parser!(u16).range(1..))]
    client_counts: Vec<u16>,
    /// pgbench's scale factor; 1 is 100,000 rows
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = value_parser!(u32).range(1..))]
    scale: u32,
    /// Databases under load at once. Each has its own primary on a peer
    #[arg(long = "tenants", value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    tenant_count: u16,
    /// The length of each run, in whole seconds
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Also run this many reading clients on the first database during each run
    #[arg(long = "readers", value_name = "N", value_parser = value_parser!(u16).range(1..))]
    reader_count: Option<u16>,
    /// The script of --readers
    #[arg(long, default_value = "select-only", requires = "reader_count")]
    reader_script: Script,
    /// Also time CREATE INDEX, VACUUM and pg_restore
    #[arg(long)]
    maintenance: bool,
    /// Also report the CPU time of each process and the log rate, for each run
    #[arg(long)]
    usage: bool,
    /// Also stream the first database's changes to pg_recvlogical, and report its lag
    #[arg(long)]
    consumer: bool,
}

pub(crate) async fn run_scenario(system: &System, options: &Options) -> anyhow::Result<Figures> {
    ensure!(
        matches!(
            options.reader_script,
            Script::SelectOnly | Script::HotSelect
        ),
        "--reader-script must be select-only or hot-select"
    );
    let mut figures = Figures::default();
    let names: Vec<_> = (0..options.tenant_count)
        .map(|index| format!("tenant{index}"))
        .collect();
    let databases = try_join_all(names.iter().map(|name| system.create_database(name))).await?;
    if options.consumer {
        ensure!(
            !system.is_peer(),
            "--consumer cannot be combined with a peer"
        );
        enable_decoding(system, &names[0]).await?;
    }
    let started_at = Instant::now();
    try_join_all(databases.iter().map(async |database| {
        let mut command = build_client_command(system, "pgbench", database)?;
        run_program(command.args([
            "--initialize",
            "--quiet",
            &format!("--scale={}", options.scale),
        ]))
        .await
    }))
    .await?;
    figures.add_figure("initialize_s", started_at.elapsed().as_secs_f64());
    system.finish_loading().await?;
    let clients = try_join_all(
        databases
            .iter()
            .map(|database| crate::connect_client(&database.url)),
    )
    .await?;
    let run = Run {
        system,
        options,
        databases: &databases,
        clients: &clients,
    };
    for script in &options.scripts {
        for client_count in &options.client_counts {
            run.measure_script(*script, *client_count, &mut figures)
                .await?;
        }
    }
    if !system.is_peer() {
        let copy = system
            .restore_database(&databases[0], Timestamp::now())
            .await?;
        let totals = read_totals(&crate::connect_client(&copy.url).await?).await?;
        let expected = read_totals(&clients[0]).await?;
        ensure!(
            totals == expected,
            "the copy has {totals:?}, and its source {expected:?}"
        );
    }
    if options.maintenance {
        run.measure_maintenance(&mut figures).await?;
    }
    Ok(figures)
}

/// Passes the URL's parts in the environment, because other users can read a command line.
pub(super) fn build_client_command(
    system: &System,
    program: &str,
    database: &Database,
) -> anyhow::Result<Command> {
    let config: tokio_postgres::Config = database.url.parse()?;
    let mut command = Command::new(system.get_program(program));
    command
        .env("PGHOST", "127.0.0.1")
        .env(
            "PGPORT",
            config
                .get_ports()
                .first()
                .context("the URL has no port")?
                .to_string(),
        )
        .env("PGUSER", config.get_user().unwrap_or_default())
        .env(
            "PGPASSWORD",
            std::str::from_utf8(config.get_password().unwrap_or_default())?,
        )
        .env("PGDATABASE", config.get_dbname().unwrap_or_default())
        .env("PGOPTIONS", config.get_options().unwrap_or_default());
    Ok(command)
}

/// Returns the sum of the balances, and the sum and the number of the history's changes.
pub(super) async fn read_totals(client: &Client) -> anyhow::Result<[i64; 3]> {
    let sql =
        "SELECT (SELECT sum(abalance) FROM pgbench_accounts), coalesce(sum(delta), 0), count(*)
               FROM pgbench_history";
    let row = client.query_one(sql, &[]).await?;
    Ok([0, 1, 2].map(|index| row.get(index)))
}

struct Run<'a> {
    system: &'a System,
    options: &'a Options,
    databases: &'a [Database],
    clients: &'a [Client],
}

/// What one pgbench process reported.
struct Summary {
    transaction_count: i64,
    tps: f64,
}

impl Run<'_> {
    async fn measure_script(
        &self,
        script: Script,
        client_count: u16,
        figures: &mut Figures,
    ) -> anyhow::Result<()> {
        let name = format!("{}.c{client_count}", script.get_name());
        eprintln!("running {name}");
        let log_directory = tempfile::tempdir_in(self.system.get_directory())?;
        let totals_before = try_join_all(self.clients.iter().map(read_totals)).await?;
        let consumer = self
            .options
            .consumer
            .then(|| Consumer::start(self.system, &self.databases[0]));
        let consumer = OptionFuture::from(consumer).await.transpose()?;
        let usage_before = Usage::sample(self.system, self.clients).await?;
        let runs = self
            .databases
            .iter()
            .map(|database| self.run_pgbench(database, script, client_count, log_directory.path()));
        let (summaries, ()) =
            tokio::try_join!(try_join_all(runs), self.measure_readers(&name, figures))?;
        if let Some(consumer) = consumer {
            let lags = consumer.collect_lags(summaries[0].transaction_count as usize);
            figures.add_latencies(&format!("{name}.consumer_lag"), lags.await?);
        }
        let usage_after = Usage::sample_after_disconnect(self.system, self.clients).await?;
        for ((client, before), summary) in self.clients.iter().zip(totals_before).zip(&summaries) {
            check_totals(
                script,
                before,
                read_totals(client).await?,
                summary.transaction_count,
            )?;
        }
        figures.add_figure(
            format!("{name}.tps"),
            summaries.iter().map(|summary| summary.tps).sum(),
        );
        figures.add_latencies(
            &format!("{name}.latency"),
            read_latencies(log_directory.path())?,
        );
        if self.options.usage {
            let count: i64 = summaries
                .iter()
                .map(|summary| summary.transaction_count)
                .sum();
            usage_after.add_figures(&usage_before, count as f64, &format!("{name}."), figures);
        }
        Ok(())
    }

    async fn measure_readers(&self, name: &str, figures: &mut Figures) -> anyhow::Result<()> {
        let Some(reader_count) = self.options.reader_count else {
            return Ok(());
        };
        let log_directory = tempfile::tempdir_in(self.system.get_directory())?;
        let (database, path) = (&self.databases[0], log_directory.path());
        let run = self.run_pgbench(database, self.options.reader_script, reader_count, path);
        figures.add_figure(format!("{name}.readers.tps"), run.await?.tps);
        figures.add_latencies(&format!("{name}.readers.latency"), read_latencies(path)?);
        Ok(())
    }

    async fn run_pgbench(
        &self,
        database: &Database,
        script: Script,
        client_count: u16,
        log_directory: &Path,
    ) -> anyhow::Result<Summary> {
        let mut command = build_client_command(self.system, "pgbench", database)?;
        command.current_dir(log_directory);
        command.args(["--no-vacuum", "--protocol=prepared", "--log"]);
        command.arg(format!(
            "--sampling-rate={}",
            if client_count == 1 { 1.0 } else { 0.1 }
        ));
        command.arg(format!("--client={client_count}"));
        command.arg(format!(
            "--jobs={}",
            client_count.div_ceil(CLIENTS_PER_THREAD)
        ));
        command.arg(format!("--time={}", self.options.duration.as_secs().max(1)));
        let script_name = script.get_name();
        if let Some(text) = script.get_text() {
            let path = self
                .system
                .get_directory()
                .join(format!("{}-{script_name}.sql", database.source));
            std::fs::write(&path, text)?;
            command
                .arg(format!("--scale={}", self.options.scale))
                .arg("--file")
                .arg(path);
        } else {
            command.args(["--builtin", &script_name]);
        }
        let output = run_program(command.env("LC_ALL", "C")).await?;
        let find_value = |label: &str| {
            let line = output.lines().find_map(|line| line.strip_prefix(label));
            let value = line.and_then(|line| line.split(' ').next());
            value.with_context(|| format!("pgbench printed no {label:?}: {output}"))
        };
        Ok(Summary {
            transaction_count: find_value("number of transactions actually processed: ")?
                .parse()?,
            tps: find_value("tps = ")?.parse()?,
        })
    }

    async fn measure_maintenance(&self, figures: &mut Figures) -> anyhow::Result<()> {
        let (database, client) = (&self.databases[0], &self.clients[0]);
        let statements = [
            (
                "create_index_s",
                "CREATE INDEX ON pgbench_accounts (bid, abalance)",
            ),
            (
                "bulk_update_s",
                "UPDATE pgbench_accounts SET abalance = 1 WHERE aid % 10 = 0",
            ),
            ("vacuum_s", "VACUUM pgbench_accounts"),
        ];
        for (name, sql) in statements {
            let started_at = Instant::now();
            client.batch_execute(sql).await?;
            figures.add_figure(name, started_at.elapsed().as_secs_f64());
        }
        let expected = read_totals(client).await?;
        let dump_path = self.system.get_directory().join("dump");
        let mut dump = build_client_command(self.system, "pg_dump", database)?;
        run_program(
            dump.args(["--format=custom", "--compress=1", "--file"])
                .arg(&dump_path),
        )
        .await?;
        let mut restore = build_client_command(self.system, "pg_restore", database)?;
        let started_at = Instant::now();
        run_program(
            restore
                .args(["--clean", "--jobs=4", "--dbname="])
                .arg(&dump_path),
        )
        .await?;
        figures.add_figure("pg_restore_s", started_at.elapsed().as_secs_f64());
        let totals = read_totals(client).await?;
        ensure!(
            totals == expected,
            "pg_restore gave {totals:?}, expected {expected:?}"
        );
        Ok(())
    }
}

fn check_totals(
    script: Script,
    before: [i64; 3],
    after: [i64; 3],
    transaction_count: i64,
) -> anyhow::Result<()> {
    let changes = [0, 1, 2].map(|index| after[index] - before[index]);
    let expected = match script {
        Script::SimpleUpdate | Script::TpcbLike => [changes[1], changes[1], transaction_count],
        Script::SelectOnly | Script::HotSelect => [0, 0, 0],
        Script::ZipfUpdate => [transaction_count, 0, 0],
    };
    ensure!(
        changes == expected,
        "the totals changed by {changes:?}, expected {expected:?}"
    );
    Ok(())
}

/// The third field of each line of pgbench's log is a latency in microseconds.
fn read_latencies(log_directory: &Path) -> anyhow::Result<Vec<Duration>> {
    let mut latencies = Vec::new();
    for entry in std::fs::read_dir(log_directory)? {
        for line in std::fs::read_to_string(entry?.path())?.lines() {
            let field = line
                .split(' ')
                .nth(2)
                .context("a line of pgbench's log is too short")?;
            latencies.push(Duration::from_micros(field.parse()?));
        }
    }
    Ok(latencies)
}
