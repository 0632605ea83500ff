//! Nodes whose wall clock steps, by means of libfaketime.

use std::path::{Path, PathBuf};

use anyhow::Context;
use futures::future::try_join_all;
use local_cluster::{NodeStatus, Role};
use rand::seq::IndexedRandom;

use super::Injector;
use crate::cluster::{kill_nodes, start_node};
use crate::record::{get_time, report_progress};

const LIBRARY_VARIABLE: &str = "BUNTING_FAKETIME_LIBRARY";
/// Every step is larger than the clock skew that the promises assume.
const STEP_SECONDS: [i64; 5] = [1, 3, 30, 3600, 30 * 86_400];
/// Longer than the test's retention, and short enough for the object store to accept requests.
const OTHER_STEP_SECONDS: i64 = 25;

pub fn find_faketime_library() -> anyhow::Result<PathBuf> {
    let multiarch_directory = format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH);
    let directories = [&multiarch_directory, "/usr/lib", "/usr/local/lib"];
    let paths = directories.map(|name| Path::new(name).join("faketime/libfaketime.so.1"));
    let configured_path = std::env::var_os(LIBRARY_VARIABLE).map(PathBuf::from);
    let path = configured_path
        .into_iter()
        .chain(paths)
        .find(|path| path.exists());
    path.with_context(|| {
        format!(
            "stepping a clock needs libfaketime: install it, or set {LIBRARY_VARIABLE} to its path"
        )
    })
}

/// Replaces the file atomically, because every clock call reads it.
fn set_clock_offset(path: &Path, offset_seconds: i64) -> anyhow::Result<()> {
    report_progress(&format!("  clock offset {offset_seconds:+} s"));
    let temporary_path = path.with_extension("new");
    std::fs::write(&temporary_path, format!("{offset_seconds:+}\n"))?;
    Ok(std::fs::rename(temporary_path, path)?)
}

impl Injector<'_> {
    /// Restarts `node` on a clock whose offset is in the returned file, and is zero at first.
    async fn restart_with_adjustable_clock(&self, node: &NodeStatus) -> anyhow::Result<PathBuf> {
        let offset_path = self.cluster.get_scratch_path("clock-offset");
        set_clock_offset(&offset_path, 0)?;
        // Under root, PostgreSQL runs as another user, who may not reach the original.
        let library_path = self.cluster.get_scratch_path("libfaketime.so");
        if !library_path.exists() {
            std::fs::copy(find_faketime_library()?, &library_path)?;
        }
        let service = self.cluster.service.with_variables(&[
            ("LD_PRELOAD", &library_path.to_string_lossy()),
            ("FAKETIME_TIMESTAMP_FILE", &offset_path.to_string_lossy()),
            ("FAKETIME_NO_CACHE", "1"),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
            ("NO_FAKE_STAT", "1"),
            (
                "BUNTING_POSTGRES_VARIABLES",
                "LD_PRELOAD,FAKETIME_TIMESTAMP_FILE,FAKETIME_NO_CACHE,\
                 FAKETIME_DONT_FAKE_MONOTONIC,NO_FAKE_STAT",
            ),
        ]);
        kill_nodes(&[node])?;
        start_node(&service, node).await?;
        Ok(offset_path)
    }

    async fn restart_with_real_clock(&self, name: &str) -> anyhow::Result<()> {
        let node = self.cluster.find_node(name).await?;
        kill_nodes(&[&node])?;
        self.cluster.start_node(&node).await
    }

    pub(super) async fn step_other_clocks(&mut self) -> anyhow::Result<()> {
        for role in [Role::LogNode, Role::PageNode, Role::Controller] {
            // Commands go to the first controller.
            let nodes = self.cluster.find_nodes(role).await?;
            let node = nodes.first().context("no node is up")?;
            let offset_path = self.restart_with_adjustable_clock(node).await?;
            for offset_seconds in [OTHER_STEP_SECONDS, -OTHER_STEP_SECONDS] {
                set_clock_offset(&offset_path, offset_seconds)?;
                self.sleep_randomly(3000..5000).await;
                self.workload.wait_for_commits().await?;
                // A wrong clock must not make a future instant look restorable.
                let future_time = get_time() + 10_000_000;
                self.choose_branch()?.check_restore(future_time).await?;
            }
            self.restart_with_real_clock(&node.name).await?;
        }
        Ok(())
    }

    pub(super) async fn step_clock(&mut self) -> anyhow::Result<()> {
        let host = self.choose_node(Role::ComputeHost).await?;
        let offset_path = self.restart_with_adjustable_clock(&host).await?;
        for direction in [1, -1] {
            self.move_computes_to_host(&host.name).await?;
            let step_seconds = STEP_SECONDS.choose(&mut self.rng).context("no steps")?;
            let step_time = get_time();
            set_clock_offset(&offset_path, direction * step_seconds)?;
            self.sleep_randomly(2000..4000).await;
            // Another host must take over while this one's clock is wrong.
            self.workload.wait_for_commits().await?;
            let later_time = get_time();
            set_clock_offset(&offset_path, 0)?;
            // A commit stamped in the past would be in the first copy, and one stamped in the
            // future would cut the second one short.
            for time in [step_time, later_time] {
                let branches = self.workload.loaded_branches.iter();
                try_join_all(branches.map(|branch| branch.check_restore(time))).await?;
            }
        }
        self.move_computes_to_host(&host.name).await?;
        self.restart_with_real_clock(&host.name).await
    }

    async fn move_computes_to_host(&mut self, name: &str) -> anyhow::Result<()> {
        let hosts = self.cluster.find_nodes(Role::ComputeHost).await?;
        let other_hosts: Vec<_> = hosts.iter().filter(|host| host.name != name).collect();
        kill_nodes(&other_hosts)?;
        self.workload.wait_for_commits().await?;
        for host in other_hosts {
            self.cluster.start_node(host).await?;
        }
        Ok(())
    }
}
