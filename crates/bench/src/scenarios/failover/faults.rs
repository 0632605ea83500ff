//! Injects each fault, measures the recovery, and brings the failed node back.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use jiff::Timestamp;
use local_cluster::{ProcessId, Signal, find_descendants, kill_processes};
use serde_json::Value;
use tokio::time::{sleep, timeout};

use super::{Fault, Options, Results, summary::summarize_commits};
use crate::ledger::Ledger;
use crate::systems::{Bunting, Database};

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
const RECONNECT_DELAY: Duration = Duration::from_millis(2);
const REPAIR_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A returned node needs this long to answer every controller's ping.
const RETURN_DELAY: Duration = Duration::from_millis(500);
/// Each table is read once, so that the read misses the compute's cache.
const COLD_TABLE_COUNT: usize = 8;
/// The rate is steady once a period of this length reaches `STEADY_RATE_RATIO` of the earlier rate.
const STEADY_PERIOD: Duration = Duration::from_secs(1);
const STEADY_RATE_RATIO: f64 = 0.95;
/// Lets the requests that precede an object-store outage finish.
const STORE_OUTAGE_LEAD_TIME: Duration = Duration::from_millis(500);

pub(super) struct Trial<'a> {
    bunting: &'a Bunting,
    pub database: Database,
    pub ledger: Ledger,
    duration: Duration,
    offered_rate: f64,
    /// The rate that was reached before the current fault, up to `offered_rate`.
    steady_rate: f64,
    has_store_outage: bool,
    cold_table_index: usize,
}

/// A node that is killed or paused.
struct Outage {
    name: String,
    paused_processes: Vec<ProcessId>,
    started_at: Instant,
}

fn to_milliseconds(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1e3
}

fn get_name(value: &Value) -> anyhow::Result<String> {
    let name = value.as_str().context("the branch has no such node")?;
    Ok(name.to_owned())
}

impl<'a> Trial<'a> {
    pub async fn prepare(
        bunting: &'a Bunting,
        database: Database,
        ledger: Ledger,
        options: &Options,
    ) -> anyhow::Result<Self> {
        let offered_rate = options.get_rate()?;
        let client = crate::connect_client(&database.url).await?;
        client
            .batch_execute("CREATE TABLE probes (id integer)")
            .await?;
        for index in 0..COLD_TABLE_COUNT {
            let sql = format!(
                "CREATE TABLE cold_{index} WITH (autovacuum_enabled = false) AS SELECT {index} id"
            );
            client.batch_execute(&sql).await?;
        }
        let (tenant, branch) = (&database.source, &database.name);
        bunting
            .run_command(&["compute", "restart", tenant, branch, "--kill"])
            .await?;
        let client = crate::connect_client(&database.url).await?;
        ledger.check_and_reconcile(&client).await?;
        Ok(Self {
            bunting,
            database,
            ledger,
            duration: options.ledger.duration,
            offered_rate,
            steady_rate: offered_rate,
            has_store_outage: options.has_store_outage,
            cold_table_index: 0,
        })
    }

    /// The figures without a phase cover the fault, the node's return and the recovery from both.
    pub async fn measure_fault(&mut self, fault: Fault) -> anyhow::Result<Results> {
        let time_limit = RECOVERY_TIMEOUT + self.duration * 4;
        let measurement = async {
            let start = Timestamp::now();
            sleep(self.duration).await;
            let mut results = self.summarize_commits("before_", start)?;
            self.steady_rate = self.get_recent_rate(self.duration).min(self.offered_rate);
            let details = self.show_branch().await?;
            let start = Timestamp::now();
            let (bunting, duration, has_store_outage) =
                (self.bunting, self.duration, self.has_store_outage);
            if has_store_outage {
                bunting
                    .run_command(&["object-store", "fault", "--outage"])
                    .await?;
                sleep(STORE_OUTAGE_LEAD_TIME).await;
            }
            let end_store_outage = async {
                if has_store_outage {
                    sleep(duration).await;
                    bunting
                        .run_command(&["object-store", "fault", "--clear"])
                        .await?;
                    bunting.inject_faults().await?;
                }
                Ok(())
            };
            results
                .extend(tokio::try_join!(self.inject_fault(fault, &details), end_store_outage)?.0);
            self.wait_for_steady_rate().await;
            results.extend(self.summarize_commits("", start)?);
            Ok(results)
        };
        let result = timeout(time_limit, measurement).await;
        result.with_context(|| format!("no recovery within {time_limit:?}"))?
    }

    fn get_recent_rate(&self, period: Duration) -> f64 {
        let end = Timestamp::now();
        self.ledger.find_commits(end - period, end).len() as f64 / period.as_secs_f64()
    }

    async fn wait_for_steady_rate(&self) {
        while self.get_recent_rate(STEADY_PERIOD) < self.steady_rate * STEADY_RATE_RATIO {
            sleep(REPAIR_POLL_INTERVAL).await;
        }
    }

    async fn inject_fault(&mut self, fault: Fault, details: &Value) -> anyhow::Result<Results> {
        use Fault::*;
        let signal = match fault {
            LogPaused | HostPaused | PagePaused | ControllerPaused => Signal::STOP,
            _ => Signal::KILL,
        };
        let log_node = get_name(&details["log_nodes"][0])?;
        match fault {
            LogKilled | LogPaused => self.measure_log_outage(log_node, signal).await,
            LogWiped | LogLost => self.measure_log_repair(log_node, fault == LogWiped).await,
            PostgresKilled => self.measure_postgres_loss(&details["compute"]).await,
            HostKilled | HostPaused => {
                let host = get_name(&details["compute"]["host"])?;
                self.measure_host_outage(host, signal).await
            }
            PageKilled | PagePaused => {
                let node = get_name(&details["page_nodes"][0])?;
                self.measure_page_outage(node, signal).await
            }
            ControllerKilled | ControllerPaused => self.measure_controller_outage(signal).await,
            ProxyKilled => self.measure_proxy_loss().await,
            HostDrained => {
                self.measure_drain(&get_name(&details["compute"]["host"])?)
                    .await
            }
            PageDrained => {
                self.measure_drain(&get_name(&details["page_nodes"][0])?)
                    .await
            }
        }
    }

    async fn show_branch(&self) -> anyhow::Result<Value> {
        let (tenant, branch) = (&self.database.source, &self.database.name);
        self.bunting
            .run_command(&["branch", "show", tenant, branch])
            .await
    }

    fn start_outage(&self, name: String, signal: Signal) -> anyhow::Result<Outage> {
        let process = self.bunting.get_cluster().find_process(&name);
        let process = process.with_context(|| format!("{name} is not running"))?;
        let mut processes = [vec![process], find_descendants(&[process])].concat();
        let started_at = Instant::now();
        if signal == Signal::KILL {
            kill_processes(&std::mem::take(&mut processes))?;
        }
        processes
            .iter()
            .try_for_each(|process| process.send_signal(signal))?;
        Ok(Outage {
            name,
            paused_processes: processes,
            started_at,
        })
    }

    async fn end_outage(&self, outage: Outage) -> anyhow::Result<()> {
        sleep(self.duration.saturating_sub(outage.started_at.elapsed())).await;
        self.wait_for_steady_rate().await;
        if outage.paused_processes.is_empty() {
            self.bunting
                .run_command(&["node", "start", &outage.name])
                .await?;
        }
        for process in outage.paused_processes {
            process.send_signal(Signal::CONT)?;
        }
        sleep(RETURN_DELAY).await;
        Ok(())
    }

    fn summarize_commits(&self, prefix: &str, start: Timestamp) -> anyhow::Result<Results> {
        let end = Timestamp::now();
        let commits = self.ledger.find_commits(start, end);
        ensure!(!commits.is_empty(), "no commit between {start} and {end}");
        let results = summarize_commits(&self.ledger, start..end, self.offered_rate);
        let add_prefix = |(name, value)| (format!("{prefix}{name}"), value);
        Ok(results.into_iter().map(add_prefix).collect())
    }

    async fn measure_log_outage(&self, name: String, signal: Signal) -> anyhow::Result<Results> {
        let start = Timestamp::now();
        let outage = self.start_outage(name, signal)?;
        sleep(self.duration).await;
        let mut results = self.summarize_commits("during_", start)?;
        let start = Timestamp::now();
        self.end_outage(outage).await?;
        sleep(self.duration / 2).await;
        results.extend(self.summarize_commits("return_", start)?);
        Ok(results)
    }

    /// A wiped node returns at once. A lost one stays down, so the time includes the repair delay.
    async fn measure_log_repair(&self, name: String, is_wiped: bool) -> anyhow::Result<Results> {
        let start = Timestamp::now();
        let outage = self.start_outage(name, Signal::KILL)?;
        if is_wiped {
            let cluster = self.bunting.get_cluster();
            let node = cluster.get_node_status(cluster.get_node(&outage.name)?);
            // Deleting it would load the disk, which the other log nodes share.
            let suffix = format!("wiped-{}", start.as_microsecond());
            std::fs::rename(&node.data_dir, node.data_dir.with_extension(suffix))?;
            self.bunting
                .run_command(&["node", "start", &outage.name])
                .await?;
        }
        while self.show_branch().await?["available_log_node_count"] != 3 {
            sleep(REPAIR_POLL_INTERVAL).await;
        }
        let repair_time = to_milliseconds(outage.started_at.elapsed());
        let mut results = self.summarize_commits("during_", start)?;
        results.push(("three_copies_ms".into(), repair_time));
        if !is_wiped {
            self.end_outage(outage).await?;
        }
        Ok(results)
    }

    /// Returns the time from `started_at` to the first commit on a new connection.
    async fn measure_next_commit(&self, url: &str, started_at: Instant) -> Results {
        let commit = async || {
            let client = crate::connect_client(url).await?;
            anyhow::Ok(
                client
                    .batch_execute("INSERT INTO probes VALUES (1)")
                    .await?,
            )
        };
        while commit().await.is_err() {
            sleep(RECONNECT_DELAY).await;
        }
        vec![(
            "next_commit_ms".into(),
            to_milliseconds(started_at.elapsed()),
        )]
    }

    async fn measure_postgres_loss(&self, compute: &Value) -> anyhow::Result<Results> {
        let pid = compute["pid"].as_i64().and_then(|pid| pid.try_into().ok());
        let postmaster = pid
            .and_then(ProcessId::find)
            .context("the compute is not running")?;
        let started_at = Instant::now();
        postmaster.send_signal(Signal::KILL)?;
        Ok(self
            .measure_next_commit(&self.database.url, started_at)
            .await)
    }

    async fn measure_host_outage(&self, name: String, signal: Signal) -> anyhow::Result<Results> {
        let outage = self.start_outage(name, signal)?;
        let results = self
            .measure_next_commit(&self.database.url, outage.started_at)
            .await;
        self.end_outage(outage).await?;
        Ok(results)
    }

    async fn measure_page_outage(
        &mut self,
        name: String,
        signal: Signal,
    ) -> anyhow::Result<Results> {
        let index = self.cold_table_index;
        ensure!(
            index < COLD_TABLE_COUNT,
            "at most {COLD_TABLE_COUNT} page faults fit in one run"
        );
        self.cold_table_index += 1;
        let client = crate::connect_client(&self.database.url).await?;
        let outage = self.start_outage(name, signal)?;
        let sql = format!("SELECT id FROM cold_{index}");
        let id: i32 = client.query_one(&sql, &[]).await?.get(0);
        let read_time = to_milliseconds(outage.started_at.elapsed());
        ensure!(id == index as i32, "{sql} returned {id}");
        self.end_outage(outage).await?;
        Ok(vec![("cache_miss_ms".into(), read_time)])
    }

    async fn measure_drain(&self, name: &str) -> anyhow::Result<Results> {
        let started_at = Instant::now();
        self.bunting
            .run_command(&["node", "drain", name, "--wait"])
            .await?;
        let drain_time = to_milliseconds(started_at.elapsed());
        sleep(self.duration).await;
        self.bunting.run_command(&["node", "undrain", name]).await?;
        Ok(vec![("drain_ms".into(), drain_time)])
    }

    /// Times an API request and a wake, which are the two kinds of request that need a controller.
    /// Each controller fails in turn, because clients prefer one of them.
    async fn measure_controller_outage(&self, signal: Signal) -> anyhow::Result<Results> {
        let idle = self
            .bunting
            .create_tenant(&format!("idle{}", rand::random::<u32>()))
            .await?;
        let (mut request_time, mut wake_time) = (Duration::ZERO, Duration::ZERO);
        for name in ["controller-1", "controller-2"] {
            crate::connect_client(&idle.url).await?;
            self.bunting.suspend_compute(&idle).await?;
            let outage = self.start_outage(name.to_owned(), signal)?;
            let request = async {
                self.bunting
                    .run_command(&["branch", "list", &idle.source])
                    .await?;
                anyhow::Ok(outage.started_at.elapsed())
            };
            let wake = async {
                crate::connect_client(&idle.url).await?;
                anyhow::Ok(outage.started_at.elapsed())
            };
            let times = tokio::try_join!(request, wake)?;
            (request_time, wake_time) = (request_time.max(times.0), wake_time.max(times.1));
            self.end_outage(outage).await?;
        }
        Ok(vec![
            ("api_request_ms".into(), to_milliseconds(request_time)),
            ("wake_ms".into(), to_milliseconds(wake_time)),
        ])
    }

    /// The client has a URL with both proxies, the failed one first.
    async fn measure_proxy_loss(&self) -> anyhow::Result<Results> {
        let (cluster, url) = (self.bunting.get_cluster(), &self.database.url);
        let mut proxies = Vec::new();
        for name in ["proxy-1", "proxy-2"] {
            proxies.push(cluster.get_node_status(cluster.get_node(name)?));
        }
        proxies.sort_by_key(|proxy| !url.contains(&proxy.address));
        let (first, second) = (&proxies[0].address, &proxies[1].address);
        let url = url.replace(first, &format!("{first},{second}"));
        let outage = self.start_outage(proxies[0].name.clone(), Signal::KILL)?;
        let results = self.measure_next_commit(&url, outage.started_at).await;
        self.end_outage(outage).await?;
        Ok(results)
    }
}
