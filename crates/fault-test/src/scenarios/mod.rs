//! The faults. Each scenario begins and ends with a cluster that serves and has three log copies.

mod clock;
mod compute;
mod double_faults;
mod log_nodes;
mod moves;
mod operations;
mod overlap;
mod parking;
mod reboots;
mod reingest;
mod standbys;
mod storage;
mod streams;
mod upgrades;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::ValueEnum;
use local_cluster::{NodeState, NodeStatus, Role};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::check::Promise;
use crate::cluster::Cluster;
use crate::disasters::{Disaster, run_disaster};
use crate::record::{Event, Interval, get_time, report_progress};
use crate::workload::{Branch, Workload};
pub use clock::find_faketime_library;
use log_nodes::DiskFault;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Scenario {
    /// Kill, restart or suspend each branch's PostgreSQL
    KillCompute,
    /// Kill a compute host with its PostgreSQL processes
    LoseComputeHost,
    /// Pause a compute host until its successors commit, then resume it
    PauseWriter,
    /// Pause a writer whose log tail reached only one log node, and elect its successor without it
    DivergeLogTails,
    /// Let a superseded writer send its log tail to the one log node that missed the election
    SendLateLogTail,
    /// Step a compute host's clock forward, then back; needs libfaketime
    StepClock,
    /// The same for a log node, a page node and a controller in turn
    StepOtherClocks,
    /// Kill every node at once, and start them again
    KillAllNodes,
    /// Stop each node with SIGTERM and start it again, one at a time
    RestartEachNode,
    /// Pause or kill all log nodes but one
    LoseQuorum,
    /// Restart a log node with an empty disk
    EmptyLogDisk,
    /// The same, while another log node is cut off
    EmptyLogDiskInPartition,
    /// Restart a log node with an old copy of its disk
    OldLogDisk,
    /// The same, while another log node is cut off
    OldLogDiskInPartition,
    /// Roll a log disk back to before an election, and resume the superseded writer
    RollBackElection,
    /// The same after a takeover by a designated successor, which the catalog cannot record
    RollBackTakeover,
    /// Reboot all log nodes. Then stop one, and restart and reboot another meanwhile
    RebootLogNodes,
    /// Restart a log node with flipped bits on its disk
    CorruptLogDisk,
    /// The same, while another log node is cut off
    CorruptLogDiskInPartition,
    /// Destroy and replace all log nodes in turn, with branches under load and suspended
    ReplaceLogNodes,
    /// Move every log to three new log nodes while a writer is paused, then resume it
    DrainLogNodes,
    /// Lose a log node while another reboots and all computes die, then run `node remove`
    RemoveLogNode,
    /// Destroy a log node just after another has rebooted, then run `node remove`
    DestroyLogNodeAfterReboot,
    /// Erase a second log disk during the repair of the first, then restore and promote each stopped branch
    LoseLogDiskInRepair,
    /// Park and wake logs while nodes are killed and paused, then erase every log disk
    ParkLogs,
    /// Kill, lose, pause and move writers, and lose the quorum, while pg_recvlogical reads their changes
    StreamChanges,
    /// Drain and remove a compute host and a page node while controllers die, then rebalance
    RetireNodes,
    /// Overload a compute host, and let its computes move while a controller dies
    MoveByLoad,
    /// Run `compute move`, and kill its source, its target or a controller meanwhile
    MoveComputes,
    /// Overload a compute host until a running compute leaves it, then pause it
    ShedComputes,
    /// Kill both controllers during a promotion
    InterruptPromotion,
    /// Pause a controller in a promotion, a deletion and a rotation until the other has repeated it
    RepeatOperations,
    /// Pause two compute hosts, then two log nodes, during each of those operations
    ObstructFences,
    /// Let the controllers split and move shards by their reads, and lose a page node meanwhile
    SplitByLoad,
    /// Split a tenant's pages over two shards, and lose a page node meanwhile
    SplitShards,
    /// Run `reingest`, lose a page node or a controller meanwhile, and repeat it
    InterruptReingest,
    /// Pause a page node during compaction, then during cleanup, until its successor has moved on
    PausePageNode,
    /// Kill the page nodes, let their flushes take effect late, and restore around those flushes
    DelayFlushes,
    /// Give every active tenant a standby, then kill and pause each page node, also without the object store
    LosePageReplicas,
    /// Give every active tenant a standby, and briefly pause the page nodes in turn
    AlternatePageReplicas,
    /// Pause a controller during a catalog write, then during cleanup, until the other has moved on
    PauseController,
    /// Kill a controller, then a proxy
    LoseControllerAndProxy,
    /// Erase one log node and every page node and compute host while uploads fail
    LoseDisksWithoutArchive,
    /// Destroy all but the backup, then run `recover` and kill it at random moments
    LoseRegion,
    /// The same for the bucket alone, and perhaps one log node. No commit may be lost
    LoseBucket,
    /// Inject errors, lost responses, latency and an outage into the object store
    DisturbObjectStore,
    /// Kill, pause, start and resume random nodes, several at a time, for 20 seconds
    OverlapFaults,
    /// The same, and each killed log node is rebooted
    OverlapFaultsWithReboots,
    /// The same without reboots, while a destroyed log node is being replaced
    OverlapFaultsInRepair,
    /// Upgrade a branch under load to PostgreSQL 18, after attempts in which the controllers and its host die
    UpgradeBranch,
    /// `lose-region`, after a new backup bucket has met a split, a peer, a wrong clock and the loss of an object
    LoseRegionAfterBackupFaults,
    /// `lose-bucket` after the same faults, with log nodes that the backup does not know
    LoseBucketAfterBackupFaults,
}

impl Scenario {
    /// The mix of faults that restart computes.
    pub const RESTART_MIX: [Self; 8] = [
        Self::KillCompute,
        Self::LoseComputeHost,
        Self::KillCompute,
        Self::PauseWriter,
        Self::KillCompute,
        Self::DivergeLogTails,
        Self::SendLateLogTail,
        Self::KillCompute,
    ];

    fn get_name(self) -> String {
        let value = self.to_possible_value();
        value.map_or_else(String::new, |value| value.get_name().to_owned())
    }
}

pub struct Injector<'a> {
    cluster: &'a Cluster,
    workload: &'a Workload,
    rng: StdRng,
    /// Nodes that were destroyed for good.
    destroyed_names: HashSet<String>,
}

impl<'a> Injector<'a> {
    pub fn new(cluster: &'a Cluster, workload: &'a Workload, seed: u64) -> Self {
        Self {
            cluster,
            workload,
            rng: StdRng::seed_from_u64(seed),
            destroyed_names: HashSet::new(),
        }
    }

    /// Fails if the cluster does not recover.
    pub async fn run_scenario(&mut self, scenario: Scenario) -> anyhow::Result<()> {
        let (start, name) = (get_time(), scenario.get_name());
        report_progress(&name);
        let result = async {
            self.inject_faults(scenario).await?;
            self.workload.wait_for_commits().await?;
            self.check_for_exited_nodes().await
        };
        let result = result.await.context(name.clone());
        let interval = Interval::end_now(start);
        self.workload
            .context
            .recorder
            .record_event(Event::Scenario { name, interval });
        result
    }

    async fn inject_faults(&mut self, scenario: Scenario) -> anyhow::Result<()> {
        use Scenario::*;
        match scenario {
            KillCompute => self.kill_computes().await,
            LoseComputeHost => self.lose_compute_host().await,
            PauseWriter => self.pause_writer().await,
            DivergeLogTails => self.diverge_log_tails().await,
            SendLateLogTail => self.send_late_log_tail().await,
            StepClock => self.step_clock().await,
            StepOtherClocks => self.step_other_clocks().await,
            KillAllNodes => self.kill_all_nodes().await,
            RestartEachNode => self.restart_each_node().await,
            LoseQuorum => self.lose_quorum().await,
            EmptyLogDisk => self.damage_log_disk(DiskFault::Empty, false).await,
            EmptyLogDiskInPartition => self.damage_log_disk(DiskFault::Empty, true).await,
            OldLogDisk => self.damage_log_disk(DiskFault::Old, false).await,
            OldLogDiskInPartition => self.damage_log_disk(DiskFault::Old, true).await,
            RollBackElection => self.roll_back_election(false).await,
            RollBackTakeover => self.roll_back_election(true).await,
            RebootLogNodes => self.reboot_log_nodes().await,
            CorruptLogDisk => self.damage_log_disk(DiskFault::Corrupt, false).await,
            CorruptLogDiskInPartition => self.damage_log_disk(DiskFault::Corrupt, true).await,
            ReplaceLogNodes => self.replace_log_nodes().await,
            DrainLogNodes => self.drain_log_nodes().await,
            RemoveLogNode => self.remove_log_node().await,
            DestroyLogNodeAfterReboot => self.destroy_log_node_after_reboot().await,
            LoseLogDiskInRepair => self.lose_log_disk_in_repair().await,
            ParkLogs => self.park_logs().await,
            StreamChanges => self.stream_changes().await,
            MoveComputes => self.move_computes().await,
            ShedComputes => self.shed_computes().await,
            SplitByLoad => self.split_by_load().await,
            AlternatePageReplicas => self.alternate_page_replicas().await,
            RetireNodes => self.retire_nodes().await,
            MoveByLoad => self.move_by_load().await,
            InterruptPromotion => self.interrupt_promotion().await,
            RepeatOperations => self.repeat_operations().await,
            ObstructFences => self.obstruct_fences().await,
            SplitShards => self.split_shards().await,
            InterruptReingest => self.interrupt_reingest().await,
            PausePageNode => self.pause_page_node().await,
            DelayFlushes => self.delay_flushes().await,
            LosePageReplicas => self.lose_page_replicas().await,
            PauseController => self.pause_controller().await,
            LoseControllerAndProxy => self.lose_controller_and_proxy().await,
            LoseDisksWithoutArchive => self.lose_disks_without_archive().await,
            LoseRegion | LoseBucket | LoseRegionAfterBackupFaults | LoseBucketAfterBackupFaults => {
                let disaster = match scenario {
                    LoseRegion | LoseRegionAfterBackupFaults => Disaster::LostRegion,
                    _ => Disaster::LostBucket,
                };
                let has_backup_faults = !matches!(scenario, LoseRegion | LoseBucket);
                run_disaster(self.cluster, disaster, has_backup_faults, &mut self.rng).await
            }
            DisturbObjectStore => self.disturb_object_store().await,
            OverlapFaultsInRepair => self.replace_log_node_during_faults().await,
            UpgradeBranch => self.upgrade_branch().await,
            OverlapFaults => self.overlap_faults(false).await,
            OverlapFaultsWithReboots => self.overlap_faults(true).await,
        }
    }

    /// Nothing restarts a node that exits by itself, so that would need an operator.
    async fn check_for_exited_nodes(&self) -> anyhow::Result<()> {
        for node in self.cluster.list_nodes().await? {
            ensure!(
                node.state == NodeState::Up || self.destroyed_names.contains(&node.name),
                "{} exited by itself: see {}",
                node.name,
                node.log_file.display()
            );
        }
        Ok(())
    }

    /// A node survives the panic of some tasks, which clients cannot tell from an injected fault.
    pub async fn check_for_panics(&self) -> anyhow::Result<()> {
        for node in self.cluster.list_nodes().await? {
            let log = std::fs::read(&node.log_file)?;
            let log = String::from_utf8_lossy(&log);
            if let Some(line) = log.lines().find(|line| line.contains(" panicked at ")) {
                let recorder = &self.workload.context.recorder;
                recorder.record_failure(Promise::Recovery, format!("{}: {line}", node.name));
            }
        }
        Ok(())
    }

    async fn sleep_randomly(&mut self, milliseconds: std::ops::Range<u64>) {
        let duration = Duration::from_millis(self.rng.random_range(milliseconds));
        tokio::time::sleep(duration).await;
    }

    fn choose_branch(&mut self) -> anyhow::Result<Arc<Branch>> {
        let branch = self.workload.loaded_branches.choose(&mut self.rng);
        branch.cloned().context("no branch is under load")
    }

    /// Returns all running nodes of `role`, in random order.
    async fn shuffle_nodes<const N: usize>(
        &mut self,
        role: Role,
    ) -> anyhow::Result<[NodeStatus; N]> {
        let mut nodes = self.cluster.find_nodes(role).await?;
        nodes.shuffle(&mut self.rng);
        let nodes = nodes.try_into().ok();
        nodes.with_context(|| format!("expected {N} running nodes of role {}", role.get_name()))
    }

    async fn choose_node(&mut self, role: Role) -> anyhow::Result<NodeStatus> {
        let nodes = self.cluster.find_nodes(role).await?;
        let node = nodes.choose(&mut self.rng).cloned();
        node.with_context(|| format!("no {} is up", role.get_name()))
    }
}
