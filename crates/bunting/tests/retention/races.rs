//! Branches that are created at the edge of the window while cleanup runs and is killed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use bench::ledger::{Load, choose_instant};
use futures::{StreamExt, stream};
use jiff::Timestamp;
use rand::seq::IndexedRandom;
use test_cluster::{
    Branch, CommandFailure, TestCluster, get_current_time, query_text, wait_for_value,
};
use tokio::time::sleep;

use crate::support::*;

const LOG_RATE: f64 = 0.15 * MEGABYTE;
const DELETED_SHARE: f64 = 0.4;
/// A restore waits at least this long for its log before it is refused. No pause of the short run is as long.
const ARCHIVE_WAIT_MIN: Duration = Duration::from_secs(5);

/// A branch that is written to, and that others are created from.
struct Source {
    database: Database,
    /// Unused positions in its own log, oldest first, each with the time just before it was read.
    positions: Mutex<VecDeque<(Timestamp, String)>>,
}

/// What a branch must hold, if it exists.
#[derive(Clone, Copy)]
struct Expectation {
    source_index: usize,
    /// It holds every commit acknowledged by this time.
    time: Timestamp,
    /// It was created at an LSN, so it may hold later commits too.
    is_at_lsn: bool,
}

struct Race {
    cluster: TestCluster,
    retention: Duration,
    sources: Vec<Source>,
    /// By branch name. It includes the requests whose outcome is unknown.
    expectations: Mutex<BTreeMap<String, Expectation>>,
    created: Mutex<Vec<Branch>>,
    outcome_counts: Mutex<BTreeMap<String, usize>>,
}

/// Returns a chain of three branches, each with a running load.
async fn create_sources(cluster: &TestCluster) -> (Vec<Source>, Vec<Load>) {
    let mut database = Database::create(cluster, 200, 2).await;
    let (mut sources, mut loads) = (Vec::new(), Vec::new());
    loop {
        loads.push(database.start_load(LOG_RATE).await);
        sources.push(Source {
            database: database.clone(),
            positions: Mutex::default(),
        });
        if sources.len() == 3 {
            return (sources, loads);
        }
        database.wait_for_log(LOG_RATE).await;
        let time = get_current_time();
        let child = cluster.restore_branch(&database.branch, time).await;
        let ledger = database
            .ledger
            .fork_prefixes(&database.check_copy(&child, time).await);
        database = Database::new(cluster, child, ledger).await;
    }
}

impl Race {
    fn count_outcome(&self, outcome: String) {
        *self
            .outcome_counts
            .lock()
            .unwrap()
            .entry(outcome)
            .or_default() += 1;
    }

    /// Never returns.
    async fn record_positions(&self, source: &Source) {
        let client = source.database.branch.connect_client().await;
        loop {
            let time = get_current_time();
            let lsn = query_text(&client, "SELECT pg_current_wal_flush_lsn()").await;
            source.positions.lock().unwrap().push_back((time, lsn));
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// Never returns. A paused controller acts on a record and a window that are out of date.
    async fn inject_faults(&self) {
        let names = ["page-1", "page-2", "controller-1", "controller-2"];
        loop {
            sleep_randomly(self.retention / 12).await;
            let name = *names.choose(&mut rand::rng()).unwrap();
            if rand::random_bool(0.7) {
                self.cluster.restart_node(name).await;
                self.count_outcome("kills".into());
            } else {
                self.cluster.pause_node(name);
                sleep_randomly(self.retention / 6).await;
                self.cluster.resume_node(name);
                self.count_outcome("pauses".into());
            }
        }
    }

    /// Returns the kind of request, what it must yield, and its arguments.
    fn choose_request(&self, name: &str) -> (&'static str, Expectation, String) {
        let source_index = rand::random_range(0..self.sources.len());
        let (source, now) = (&self.sources[source_index], get_current_time());
        let (edge, from) = (now - self.retention, &source.database.branch.name);
        let expect = |time, is_at_lsn| Expectation {
            source_index,
            time,
            is_at_lsn,
        };
        let (kind, time) = match rand::random_range(0..3) {
            0 => ("window", choose_instant(edge, now)),
            1 => {
                let spread = Duration::from_millis(100);
                ("edge", choose_instant(edge - spread / 4, edge + spread))
            }
            // Cleanup trails the window by a tenth, so only a request by LSN meets it head-on.
            _ => {
                let time = choose_instant(edge - self.retention / 3, edge - self.retention / 10);
                let mut positions = source.positions.lock().unwrap();
                let index = positions.partition_point(|position| position.0 < time);
                if let Some((time, lsn)) = positions.remove(index) {
                    let arguments =
                        format!("branch create ledger {name} --from {from} --lsn {lsn}");
                    return ("horizon", expect(time, true), arguments);
                }
                ("window", now)
            }
        };
        let arguments = format!("restore ledger --name {name} --from {from} --at {time}");
        (kind, expect(time, false), arguments)
    }

    /// Returns whether the request was confirmed.
    async fn request_branch(&self, name: String) -> bool {
        let (kind, expectation, arguments) = self.choose_request(&name);
        self.expectations.lock().unwrap().insert(name, expectation);
        let requested_at = Instant::now();
        match self
            .cluster
            .try_run(&Vec::from_iter(arguments.split(' ')))
            .await
        {
            Ok(json) => {
                let branch = Branch::from(json);
                self.count_outcome(format!("{kind}: created"));
                self.created.lock().unwrap().push(branch);
                true
            }
            Err(failure) => {
                let is_refusal = failure.get_code() == "time_out_of_range";
                assert!(
                    is_refusal || is_transient(&failure),
                    "{arguments}: {failure:?}"
                );
                let is_expired = expectation.time < get_current_time() - self.retention;
                // A controller that is paused while it waits for an upload gives up on it.
                let is_unarchived = failure.get_message().contains("last archived point")
                    && requested_at.elapsed() >= ARCHIVE_WAIT_MIN;
                assert!(
                    is_expired || is_unarchived || !is_refusal,
                    "{arguments}: {failure:?}"
                );
                self.count_outcome(format!("{kind}: {}", failure.get_code()));
                false
            }
        }
    }

    async fn run_with_retries(&self, arguments: &[&str]) {
        wait_for_value(
            &format!("{arguments:?} succeeds"),
            LONG_TIMEOUT,
            async || {
                match self.cluster.try_run(arguments).await {
                    // A deletion whose response was lost has taken effect.
                    Err(failure) if failure.get_code() != "not_found" => {
                        assert!(is_transient(&failure), "{arguments:?}: {failure:?}");
                        None
                    }
                    _ => Some(()),
                }
            },
        )
        .await;
    }

    async fn check_branch(&self, branch: &Branch) {
        let expectation = self
            .expectations
            .lock()
            .unwrap()
            .remove(&branch.name)
            .unwrap();
        let last_commit = branch.json["last_inherited_commit"].as_str();
        let last_commit = last_commit.filter(|_| expectation.is_at_lsn);
        let time = last_commit.map_or(expectation.time, |text| {
            expectation.time.max(text.parse().unwrap())
        });
        self.sources[expectation.source_index]
            .database
            .check_copy(branch, time)
            .await;
    }

    /// Each branch is read once, as late as possible: before its deletion, or at the end.
    async fn delete_random_branch(&self) {
        let branch = {
            let mut created = self.created.lock().unwrap();
            let index = rand::random_range(0..created.len());
            created.swap_remove(index)
        };
        self.check_branch(&branch).await;
        self.run_with_retries(&["branch", "delete", "ledger", &branch.name])
            .await;
        self.count_outcome("deleted".into());
    }

    async fn create_branches(&self, branch_count: usize, concurrency: usize) {
        let create_branch = async |index| {
            if index == branch_count / 2 {
                self.run_with_retries(&["tenant", "split", "ledger", "--shards=2"])
                    .await;
            }
            for attempt in 0.. {
                if self.request_branch(format!("copy-{index}-{attempt}")).await {
                    break;
                }
            }
            if index >= concurrency * 2 && rand::random_bool(DELETED_SHARE) {
                self.delete_random_branch().await;
            }
        };
        stream::iter(0..branch_count)
            .for_each_concurrent(concurrency, create_branch)
            .await;
    }
}

fn is_transient(failure: &CommandFailure) -> bool {
    failure.get_code() == "unavailable"
}

#[tokio::test(flavor = "multi_thread")]
async fn branches_at_the_edge_of_the_window_stay_exact_while_cleanup_runs_and_is_killed() {
    let (retention, branch_count, concurrency) = select_size((6, 80, 4), (60, 5000, 12));
    let retention = Duration::from_secs(retention);
    let cluster = configure_cleanup(retention)
        .with_arguments(["--page-nodes=2", "--controllers=2"])
        .with_environment("BUNTING_IDLE_TIMEOUT", "2s")
        .with_environment("BUNTING_LOG_DISK_BUDGET", select_size("32MiB", "256MiB"))
        .start()
        .await;
    let (sources, loads) = create_sources(&cluster).await;
    let race = Race {
        cluster,
        retention,
        sources,
        expectations: Mutex::default(),
        created: Mutex::default(),
        outcome_counts: Mutex::default(),
    };
    let cluster = &race.cluster;
    let create_branches = async {
        sleep(retention * 4 / 3).await;
        cluster
            .inject_faults(&["--lost-response-rate=0.02", "--delayed-write-rate=0.02"])
            .await;
        race.create_branches(branch_count, concurrency).await;
    };
    let recorders = race
        .sources
        .iter()
        .map(|source| race.record_positions(source));
    tokio::select! {
        () = create_branches => {}
        () = race.inject_faults() => unreachable!(),
        _ = futures::future::join_all(recorders) => unreachable!(),
    }
    for node in cluster.open_local_cluster().get_status() {
        if node.state == test_cluster::NodeState::Paused {
            cluster.resume_node(&node.name);
        }
    }
    cluster.clear_faults().await;
    cluster.start_all_nodes().await;
    for load in loads {
        load.stop_writers().await.unwrap();
    }
    println!("{:#?}", race.outcome_counts.lock().unwrap());

    // Every branch point is now below its parent's horizon, and every parent is deleted.
    let expiries = race.sources.iter().map(async |source| {
        source.database.wait_for_expiry(cluster).await;
        race.run_with_retries(&["branch", "delete", "ledger", &source.database.branch.name])
            .await;
    });
    futures::future::join_all(expiries).await;
    sleep(retention * 3 / 2).await;
    wipe_caches(cluster).await;
    let mut listing = cluster.run_command(&["branch", "list", "ledger"]).await;
    let listed = listing["branches"]
        .as_array_mut()
        .unwrap()
        .drain(..)
        .map(Branch::from);
    let listed: BTreeMap<_, _> = listed.map(|branch| (branch.name.clone(), branch)).collect();
    for branch in race.created.lock().unwrap().iter() {
        assert!(listed.contains_key(&branch.name), "{} is gone", branch.name);
    }
    let checks = stream::iter(listed.values());
    checks
        .for_each_concurrent(concurrency, |branch| race.check_branch(branch))
        .await;
    println!("{} branches are exact at the end", listed.len());
    cluster.run_command(&["verify", "ledger"]).await;
    delete_tenant(cluster, &race.sources[0].database).await;
}
