//! Random faults that overlap. No disk is lost, so any number of nodes may fail at once.

use std::time::{Duration, Instant};

use local_cluster::{NodeState, NodeStatus, Role};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Injector;
use crate::cluster::{Paused, kill_nodes, pause_node};
use crate::disk::imitate_reboot;

const DURATION: Duration = Duration::from_secs(20);
const FAULT_COUNT_MAX: usize = 4;

enum ActiveFault {
    Killed(NodeStatus),
    Paused(Paused),
}

impl Injector<'_> {
    pub(super) async fn overlap_faults(&mut self, has_reboots: bool) -> anyhow::Result<()> {
        self.inject_random_faults(DURATION, has_reboots).await?;
        if has_reboots {
            self.wait_for_three_log_copies().await
        } else {
            Ok(())
        }
    }

    pub(super) async fn inject_random_faults(
        &mut self,
        duration: Duration,
        has_reboots: bool,
    ) -> anyhow::Result<()> {
        let arguments = [
            "--error-rate=0.03",
            "--lost-response-rate=0.03",
            "--delayed-write-rate=0.03",
        ];
        self.cluster.change_store_faults(&arguments).await?;
        let deadline = Instant::now() + duration;
        let mut faults = Vec::new();
        while Instant::now() < deadline {
            let index = self.rng.random_range(0..FAULT_COUNT_MAX);
            if index < faults.len() {
                self.remove_fault(faults.swap_remove(index)).await?;
            } else {
                faults.extend(self.add_fault(has_reboots).await?);
            }
            self.sleep_randomly(0..1000).await;
        }
        for fault in faults {
            self.remove_fault(fault).await?;
        }
        self.cluster.change_store_faults(&["--clear"]).await
    }

    async fn add_fault(&mut self, has_reboots: bool) -> anyhow::Result<Option<ActiveFault>> {
        let mut nodes = self.cluster.list_nodes().await?;
        // `node start` waits for the object store, so that stays up.
        nodes.retain(|node| node.state == NodeState::Up && node.role != Role::ObjectStore);
        let get_weight = |node: &NodeStatus| match node.role {
            Role::LogNode | Role::ComputeHost => 3,
            Role::PageNode => 2,
            _ => 1,
        };
        let Ok(node) = nodes.choose_weighted(&mut self.rng, get_weight) else {
            return Ok(None);
        };
        if self.rng.random() {
            return Ok(Some(ActiveFault::Paused(pause_node(node)?)));
        }
        kill_nodes(&[node])?;
        if has_reboots && node.role == Role::LogNode {
            imitate_reboot(&node.data_dir)?;
        }
        Ok(Some(ActiveFault::Killed(node.clone())))
    }

    async fn remove_fault(&self, fault: ActiveFault) -> anyhow::Result<()> {
        match fault {
            ActiveFault::Killed(node) => self.cluster.start_node(&node).await?,
            ActiveFault::Paused(paused) => drop(paused),
        }
        Ok(())
    }
}
