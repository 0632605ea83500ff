//! Writes the tenant's log, has the generator spread it over the past, and knows every instant's rows.
//!
//! The log is the dense schema's load, ticks, the dense workload, more ticks, and the dense workload
//! again. A tick is a small transaction, which stands for the log of one run. Each hour creates a table.

use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use futures::future::try_join_all;
use local_cluster::{Role, Signal};
use tokio_postgres::Client;
use types::{BranchKey, Lsn, Timestamp};

use super::{HOUR, Options};
use crate::generator::history::{Source, rewrite_history};
use crate::generator::timeline::{Commit, Layout, Period};
use crate::ledger::{Depth, Ledger};
use crate::report::Figures;
use crate::scenarios::cold::CACHING_ROLES;
use crate::systems::{Database, System};

const TICK_WRITER_COUNT: usize = 16;
/// A tick also logs its provenance and its commit.
const OTHER_RECORDS_PER_TICK: u32 = 2;

pub(super) struct Past {
    pub source: Database,
    pub key: BranchKey,
    pub ledger: Ledger,
    /// When the first dense workload seems to have run.
    pub old_workload: Range<Timestamp>,
    /// When the two dense workloads have run.
    workloads: [Range<Timestamp>; 2],
    /// In the order of the log.
    commits: Vec<Commit>,
    ticks: TickWriters,
}

struct TickWriters {
    url: String,
    rows_per_tick: u32,
    /// The transactions that were acknowledged as ticks.
    tick_xids: HashSet<u32>,
    /// The transaction that created each hour's table.
    table_xids: Vec<u32>,
}

pub(super) fn convert_time(time: Timestamp) -> jiff::Timestamp {
    jiff::Timestamp::from_microsecond(time.0).expect("the time must be within years of the present")
}

async fn read_insert_lsn(client: &Client) -> anyhow::Result<Lsn> {
    let sql = "SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint";
    Ok(Lsn(
        client.query_one(sql, &[]).await?.get::<_, i64>(0) as u64
    ))
}

impl TickWriters {
    async fn commit_hours(
        &mut self,
        hour_count: usize,
        ticks_per_hour: usize,
    ) -> anyhow::Result<()> {
        let sql = format!(
            "WITH rows AS (INSERT INTO ticks SELECT txid_current() FROM generate_series(1, {}))
             SELECT txid_current()",
            self.rows_per_tick
        );
        let connect = async |_| {
            let client = crate::connect_client(&self.url).await?;
            anyhow::Ok((client.prepare(&sql).await?, client))
        };
        let writers = try_join_all((0..TICK_WRITER_COUNT).map(connect)).await?;
        for _ in 0..hour_count {
            let commit_ticks = async |index: usize| {
                let ((statement, client), mut xids) = (&writers[index], Vec::new());
                for _ in (index..ticks_per_hour).step_by(TICK_WRITER_COUNT) {
                    xids.push(client.query_one(statement, &[]).await?.get::<_, i64>(0) as u32);
                }
                anyhow::Ok(xids)
            };
            let xids = try_join_all((0..TICK_WRITER_COUNT).map(commit_ticks)).await?;
            self.tick_xids.extend(xids.into_iter().flatten());
            // A session of its own makes it an action of its own.
            let (client, hour) = (
                crate::connect_client(&self.url).await?,
                self.table_xids.len(),
            );
            client
                .batch_execute(&format!("BEGIN; CREATE TABLE hour_{hour} ()"))
                .await?;
            let xid: i64 = client.query_one("SELECT txid_current()", &[]).await?.get(0);
            client.batch_execute("COMMIT").await?;
            self.table_xids.push(xid as u32);
        }
        Ok(())
    }
}

impl Past {
    /// Returns with a suspended compute, and empty page nodes and compute hosts.
    pub async fn create(
        system: &System,
        options: &Options,
        figures: &mut Figures,
    ) -> anyhow::Result<Self> {
        let bunting = system.get_bunting()?;
        let (source, ledger) = options.ledger.create_ledger(system).await?;
        let client = crate::connect_client(&source.url).await?;
        let sql = "CREATE TABLE ticks (xid bigint NOT NULL) WITH (autovacuum_enabled = off)";
        client.batch_execute(sql).await?;
        let mut ticks = TickWriters {
            url: source.url.clone(),
            rows_per_tick: options.archive_objects_per_layer - OTHER_RECORDS_PER_TICK,
            tick_xids: HashSet::new(),
            table_xids: Vec::new(),
        };
        // The first hour has left the retention window.
        let hour_count = options.get_hour_count();
        let hour_counts = [1 + hour_count / 7, hour_count - hour_count / 7];
        let ticks_per_hour = options.layers_per_day.div_ceil(24);
        let load_shift = HOUR * (hour_count as u32 + 1);
        let mut tick_start = Timestamp::now() - load_shift;
        let mut periods = vec![Period {
            end_lsn: read_insert_lsn(&client).await?,
            layout: Layout::Shifted(load_shift),
        }];
        let shifts = [HOUR * hour_counts[1] as u32, Duration::ZERO];
        let mut workloads = shifts.map(|_| Timestamp::ZERO..Timestamp::ZERO);
        for ((hour_count, shift), workload) in
            hour_counts.into_iter().zip(shifts).zip(&mut workloads)
        {
            eprintln!("committing the ticks of {hour_count} hours, and then the dense workload");
            ticks.commit_hours(hour_count, ticks_per_hour).await?;
            let (end_lsn, start) = (read_insert_lsn(&client).await?, Timestamp::now());
            let (times, run_count) = (tick_start..start - shift, hour_count * ticks_per_hour);
            let layout = Layout::Stretched { times, run_count };
            periods.push(Period { end_lsn, layout });
            let load = ledger
                .start_load(&source.url, options.ledger.get_load_options())
                .await?;
            tokio::time::sleep(options.ledger.duration).await;
            load.stop_writers().await?;
            let (end_lsn, layout) = (read_insert_lsn(&client).await?, Layout::Shifted(shift));
            periods.push(Period { end_lsn, layout });
            *workload = start..Timestamp::now();
            tick_start = workload.end - shift;
        }

        let compute = bunting.get_spec(&source).await?;
        let (spec, start) = (&compute.branch, compute.branch.log.start);
        let sql = "SELECT system_identifier FROM pg_control_system()";
        let encoder = pg_wal::Encoder {
            version: compute.postgres_version,
            system_identifier: client.query_one(sql, &[]).await?.get::<_, i64>(0) as u64,
            boundary: start.lsn,
            last_record_lsn: start.last_record_lsn,
        };
        drop(client);
        bunting.suspend_compute(&source).await?;
        let requested_at = jiff::Timestamp::now();
        let details = super::show_branch(bunting, &source).await?;
        ensure!(
            details.latest_restorable.parse::<jiff::Timestamp>()? >= requested_at,
            "the log is archived only through {}",
            details.latest_restorable
        );
        bunting.wipe_nodes(&CACHING_ROLES, Signal::TERM).await?;
        bunting
            .stop_nodes(&[Role::Controller], Signal::TERM)
            .await?;
        eprintln!("rewriting the archive and the layers");
        let admin = bunting.get_cluster().connect_object_store_admin()?;
        let no_latency = local_s3::FaultRule {
            latency_ms: Some(0),
            ..Default::default()
        };
        admin.inject_faults(&no_latency).await?;
        let (objects, tenant_name) = (bunting.connect_object_store()?, &source.source);
        let branch = Source {
            tenant_name,
            spec,
            encoder,
        };
        let commits = rewrite_history(&objects, branch, &periods, figures).await?;
        // The local store indexes a large directory at its first listing.
        for prefix in ["log", "layers"] {
            objects
                .list_page(&format!("{prefix}/{}", spec.log.key), None, 1)
                .await?;
        }
        admin.clear_faults().await?;
        bunting.start_nodes(&[Role::Controller]).await?;
        bunting.start_nodes(&CACHING_ROLES).await?;
        Ok(Self {
            source,
            key: spec.log.key,
            ledger,
            old_workload: workloads[0].start - shifts[0]..workloads[0].end - shifts[0],
            workloads,
            commits,
            ticks,
        })
    }

    /// Returns the instant of the ledger's record that has the same dense rows as `time`.
    pub fn get_ledger_time(&self, time: Timestamp) -> jiff::Timestamp {
        let [old, recent] = &self.workloads;
        let shifted = old.start + time.duration_since(self.old_workload.start);
        convert_time(if time < recent.start {
            shifted.min(old.end)
        } else {
            time
        })
    }

    fn iter_commits(&self, time: Timestamp) -> impl Iterator<Item = &Commit> {
        self.commits.iter().take_while(move |it| it.time <= time)
    }

    /// Returns the name and the commit time of each hour's table up to `time`, newest first.
    pub fn list_tables(&self, time: Timestamp) -> Vec<(String, Timestamp)> {
        let xids = &self.ticks.table_xids;
        let describe = |commit: &Commit| {
            let hour = xids.binary_search(&commit.xid).ok()?;
            Some((format!("public.hour_{hour}"), commit.time))
        };
        let tables = Vec::from_iter(self.iter_commits(time).filter_map(describe));
        tables.into_iter().rev().collect()
    }

    /// Checks every tick, the number of tables, and a sample of the dense rows.
    pub async fn check_copy(&self, client: &Client, time: Timestamp) -> anyhow::Result<()> {
        let xids = self.iter_commits(time).map(|commit| commit.xid);
        let xids = xids.filter(|xid| self.ticks.tick_xids.contains(xid));
        let row_count = i64::from(self.ticks.rows_per_tick);
        let add_tick = |(count, sum), xid| (count + row_count, sum + row_count * i64::from(xid));
        let expected = (
            xids.fold((0, 0), add_tick),
            self.list_tables(time).len() as i64,
        );
        let sql = "SELECT count(*), coalesce(sum(xid), 0)::bigint,
                       (SELECT count(*) FROM pg_class WHERE relname ~ '^hour_[0-9]+$') FROM ticks";
        let row = client.query_one(sql, &[]).await?;
        let found = ((row.get(0), row.get(1)), row.get(2));
        ensure!(
            found == expected,
            "the ticks and tables at {time} are {found:?}, expected {expected:?}"
        );
        let check = self
            .ledger
            .check_copy(client, self.get_ledger_time(time), Depth::Sample);
        check.await.map(drop)
    }
}
