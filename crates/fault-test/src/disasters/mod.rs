//! The loss of the region or of the bucket, and `bunting recover`.
//!
//! A recovery may lose commits, which the other scenarios' checker never accepts. So a disaster has
//! its own cluster, clients and checks.

mod backup_faults;
mod check;
mod clients;

use std::time::Duration;

use anyhow::Context;
use futures::future::{BoxFuture, FutureExt, select_all};
use local_cluster::{NodeStatus, Role};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde_json::Value;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, kill_nodes};
use crate::disk::erase_directory;
use crate::record::{get_time, parse_time, report_progress};
use clients::{Clients, STEADY_TENANTS};

/// Short enough for cleanup and purges to run before the disaster.
const RETENTION: Duration = Duration::from_secs(6);
const LOAD_MILLISECONDS: std::ops::Range<u64> = 9_000..16_000;
const SETTINGS: [(&str, &str); 4] = [
    ("BUNTING_ARCHIVE_INTERVAL", "2s"),
    ("BUNTING_BACKUP_LAYER_INTERVAL", "2s"),
    ("BUNTING_PARK_AFTER", "200ms"),
    ("BUNTING_MEMTABLE_SIZE", "512KiB"),
];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Disaster {
    LostRegion,
    LostBucket,
}

pub async fn run_disaster(
    sibling: &Cluster,
    disaster: Disaster,
    has_backup_faults: bool,
    rng: &mut StdRng,
) -> anyhow::Result<()> {
    let cluster = sibling
        .start_with_arguments(RETENTION, &SETTINGS, &["--backup"])
        .await?;
    let result = recover_from_disaster(&cluster, disaster, has_backup_faults, rng).await;
    if result.is_err() {
        cluster.get_directory().keep_files()?;
    }
    result
}

async fn recover_from_disaster(
    cluster: &Cluster,
    disaster: Disaster,
    has_backup_faults: bool,
    rng: &mut StdRng,
) -> anyhow::Result<()> {
    let service = &cluster.service;
    let clients = Clients {
        service: service.clone(),
        histories: Default::default(),
    };
    let mut tasks: Vec<BoxFuture<anyhow::Result<()>>> = vec![
        clients.promote_copies().boxed(),
        clients.cycle_branches().boxed(),
        clients.cycle_tenants().boxed(),
    ];
    tasks.extend(STEADY_TENANTS.map(|tenant| clients.write_steadily(tenant).boxed()));
    let mut load = select_all(tasks);
    if has_backup_faults {
        tokio::select! {
            (result, ..) = &mut load => result.context("a client has failed in a fault of the backup")?,
            result = backup_faults::disturb_backup(cluster, rng) => result?,
        }
    }
    let load_duration = Duration::from_millis(rng.random_range(LOAD_MILLISECONDS));
    let split_lead = Duration::from_millis(rng.random_range(0..4000));
    let split_and_wait = async {
        sleep(load_duration - split_lead).await;
        let arguments = ["tenant", "split", STEADY_TENANTS[1], "--shards=4"];
        let (split, deadline) = (service.run_command(&arguments), sleep(split_lead));
        tokio::select! {
            Err(error) = split => Err(error),
            () = deadline => Ok(()),
        }
    };
    tokio::select! {
        (result, ..) = &mut load => result.context("a client has failed without a fault")?,
        result = split_and_wait => result?,
    }

    if has_backup_faults && disaster == Disaster::LostBucket {
        tokio::select! {
            (result, ..) = &mut load => result.context("a client has failed beside new log nodes")?,
            result = backup_faults::add_unknown_log_nodes(cluster) => result?,
        }
    }

    let disaster_time = get_time();
    let recovery = async {
        match disaster {
            Disaster::LostRegion => destroy_region(cluster).await?,
            Disaster::LostBucket => destroy_bucket(cluster, rng).await?,
        }
        recover_with_kills(cluster, rng).await
    };
    // The clients go on for as long as anything answers them.
    let report = tokio::select! {
        report = recovery => report?,
        never = async {
            futures::future::join_all(load.into_inner()).await;
            std::future::pending::<std::convert::Infallible>().await
        } => match never {},
    };
    let backup_time = parse_time(&report["backup_time"]).context("no backup_time")?;
    let lag = (disaster_time - backup_time) as f64 / 1e6;
    report_progress(&format!("  the backup was {lag:.1} s behind: {report}"));

    service.run_command(&["up", "--detach"]).await?;
    service.run_command(&["retention", "set", "1h"]).await?;
    let backup_time = (disaster == Disaster::LostRegion).then_some(backup_time);
    check::check_branches(&clients, backup_time).await
}

fn is_in_primary_region(node: &NodeStatus) -> bool {
    !node.name.starts_with("backup-")
}

fn destroy_nodes(nodes: &[&NodeStatus]) -> anyhow::Result<()> {
    kill_nodes(nodes)?;
    (nodes.iter()).try_for_each(|node| erase_directory(&node.data_dir))
}

/// The backup node keeps running.
async fn destroy_region(cluster: &Cluster) -> anyhow::Result<()> {
    let nodes = cluster.list_nodes().await?;
    destroy_nodes(&Vec::from_iter(
        nodes.iter().filter(|node| is_in_primary_region(node)),
    ))
}

/// The backup is cut off first, so that the log nodes alone have the last commits and catalog changes.
async fn destroy_bucket(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let get_delay = |rng: &mut StdRng| Duration::from_millis(rng.random_range(0..4000));
    if rng.random_bool(0.7) {
        kill_nodes(&[&cluster.find_node("backup-1").await?])?;
        sleep(get_delay(rng)).await;
    }
    let store = cluster.find_node("object-store").await?;
    destroy_nodes(&[&store])?;
    if rng.random() {
        cluster.start_node(&store).await?;
    }
    sleep(get_delay(rng)).await;
    if rng.random() {
        let log_nodes = cluster.find_nodes(Role::LogNode).await?;
        destroy_nodes(&[log_nodes.choose(rng).context("no log node is up")?])?;
    }
    let controllers = cluster.find_nodes(Role::Controller).await?;
    kill_nodes(&Vec::from_iter(&controllers))
}

/// Kills the command ever later, until one run ends by itself.
async fn recover_with_kills(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<Value> {
    let mut duration = Duration::from_millis(rng.random_range(50..100));
    loop {
        let command = cluster.service.run_command(&["recover", "--confirm"]);
        match timeout(duration, command).await {
            Ok(report) => return Ok(report?),
            Err(_) => report_progress(&format!("  kill `recover` after {duration:?}")),
        }
        duration = duration.mul_f64(rng.random_range(1.2..1.8));
    }
}
