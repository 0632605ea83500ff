//! A log node: the production acceptors, on a simulated journal with group commit.

mod archive;
mod journal;
mod reclaim;

pub use archive::archive_log;

use super::{
    removals::apply_missed_fences,
    scheduler::Task,
    world::{LOG_NODE_COUNT, World},
};
use crate::{Violation, replica::Replica};
use archive::Archiver;
use futures::channel::oneshot;
use journal::{Entry, JournalFile, LogIndex};
use log_protocol::{
    Acceptor, Confirmation, Context, LogPosition, Progress, Record, Reply, Request, Threshold,
};
use std::{
    collections::{BTreeMap, BTreeSet, btree_map},
    rc::Rc,
    time::Duration,
};
use types::{BranchId, DiskId, Frame, Incarnation, Lsn};

pub type ReplyHandler = Box<dyn FnOnce(&Rc<World>, Reply)>;

/// A log in memory, which is ahead of the disk.
struct OpenLog {
    acceptor: Acceptor,
    early_grants: log_protocol::EarlyGrants,
    replica: Replica,
    index: LogIndex,
    requested_lsn: Lsn,
    archiver: Option<Archiver>,
    /// Dropping a sender wakes its waiter.
    waiters: Vec<(Threshold, oneshot::Sender<()>)>,
}

impl OpenLog {
    fn new(acceptor: Acceptor, replica: Replica, index: LogIndex) -> Self {
        Self {
            acceptor,
            early_grants: log_protocol::EarlyGrants::default(),
            replica,
            index,
            requested_lsn: Lsn::ZERO,
            archiver: None,
            waiters: Vec::new(),
        }
    }

    fn get_progress(&self) -> Progress {
        Progress::new(self.acceptor.get_state(), self.requested_lsn)
    }
}

/// What a crash destroys.
#[derive(Default)]
struct Memory {
    logs: BTreeMap<BranchId, OpenLog>,
    unsynced_entries: Vec<(BranchId, Entry)>,
    /// The position of the first unsynced entry.
    durable_position: u64,
    held_replies: Vec<(ReplyHandler, Reply)>,
    /// Dropped by the next synchronization.
    flushes: Vec<oneshot::Sender<()>>,
    is_syncing: bool,
    _reclaimer: Option<Task>,
}

impl Memory {
    fn append_entry(&mut self, branch: BranchId, entry: Entry) {
        let position = self.durable_position + self.unsynced_entries.len() as u64;
        let log = self.logs.get_mut(&branch).expect("the log must exist");
        log.index.apply_entry(position, &entry);
        self.unsynced_entries.push((branch, entry));
    }
}

pub struct LogNode {
    pub disk: DiskId,
    pub is_disk_full: bool,
    pub durable: BTreeMap<BranchId, Replica>,
    journal: JournalFile,
    /// The journal of the disk that `replace_disk` has taken away.
    pub lost_journal: Option<JournalFile>,
    pub was_rolled_back: bool,
    /// No fault's end starts the node while this is set.
    pub is_switched_off: bool,
    pub was_removed: bool,
    /// Incremented by a crash, which also closes the node's connections.
    pub incarnation: u64,
    /// The value of `incarnation` at the disk's first start.
    first_incarnation: u64,
    /// The value of `incarnation` at the last start that found no `restart_record`.
    resumed_incarnation: u64,
    /// The confirmations as of the last replies. Survives a crash, but no reboot or rollback.
    restart_record: Option<BTreeMap<BranchId, Confirmation>>,
    started_at: Duration,
    memory: Option<Memory>,
}

impl LogNode {
    pub fn new(host: usize) -> Self {
        Self {
            disk: DiskId(host as u64),
            is_disk_full: false,
            durable: BTreeMap::new(),
            journal: JournalFile::default(),
            lost_journal: None,
            was_rolled_back: false,
            is_switched_off: false,
            was_removed: false,
            incarnation: 0,
            first_incarnation: 0,
            resumed_incarnation: 0,
            restart_record: None,
            started_at: Duration::ZERO,
            memory: None,
        }
    }

    pub fn get_host(disk: DiskId) -> usize {
        disk.0 as usize % LOG_NODE_COUNT
    }

    pub fn is_running(&self) -> bool {
        self.memory.is_some()
    }

    pub fn replace_disk(&mut self) {
        assert!(!self.is_running(), "the node must be down");
        self.disk.0 += LOG_NODE_COUNT as u64;
        self.durable.clear();
        self.lost_journal = Some(std::mem::take(&mut self.journal));
        self.first_incarnation = self.incarnation;
        self.restart_record = None;
    }

    /// Reverses `replace_disk`, which loses the new disk.
    pub fn remount_disk(&mut self) {
        self.disk.0 -= LOG_NODE_COUNT as u64;
        self.journal = self.lost_journal.clone().expect("a disk must be lost");
        self.first_incarnation = u64::MAX;
        self.roll_back_disk(0);
    }

    /// Removes up to `record_count` of the latest durable records.
    pub fn roll_back_disk(&mut self, record_count: usize) {
        assert!(!self.is_running(), "the node must be down");
        self.journal.roll_back(record_count);
        self.durable.clear();
        for (branch, record) in self.journal.iter_records() {
            self.durable.entry(branch).or_default().apply_record(record);
        }
        self.was_rolled_back = true;
        self.restart_record = None;
    }

    /// Unique among all nodes, except for the first.
    pub fn get_incarnation(&self) -> Incarnation {
        if self.resumed_incarnation == self.first_incarnation {
            Incarnation::FIRST
        } else {
            Incarnation(self.resumed_incarnation << 32 | self.disk.0)
        }
    }

    pub fn is_confirmed(&self, branch: BranchId) -> bool {
        let log = self
            .memory
            .as_ref()
            .and_then(|memory| memory.logs.get(&branch));
        log.is_some_and(|log| log.acceptor.get_confirmation().is_confirmed())
    }

    /// Returns whether the node is running, and its disk holds all that its memory does.
    pub fn is_synced(&self) -> bool {
        self.memory
            .as_ref()
            .is_some_and(|memory| memory.unsynced_entries.is_empty())
    }

    fn get_log(&mut self, branch: BranchId) -> Option<&mut OpenLog> {
        self.memory.as_mut()?.logs.get_mut(&branch)
    }

    pub fn get_replica(&self, branch: BranchId) -> Option<&Replica> {
        Some(&self.memory.as_ref()?.logs.get(&branch)?.replica)
    }

    /// Returns the committed frames from `start_lsn`, which readers and the archive may use.
    pub fn read_committed(&self, branch: BranchId, start_lsn: Lsn) -> Vec<Frame> {
        let replica = self.get_replica(branch);
        let Some((replica, state)) = replica.and_then(|it| Some((it, it.state.as_ref()?))) else {
            return Vec::new();
        };
        let mut frames = replica.read_frames(start_lsn, usize::MAX);
        frames.retain(|frame| frame.start_lsn < state.commit.lsn);
        frames
    }

    pub fn get_archived(&self, branch: BranchId) -> Option<LogPosition> {
        Some(self.get_replica(branch)?.state.as_ref()?.get_archived())
    }
}

pub fn start_node(world: &Rc<World>, host: usize) {
    let mut node = world.log_nodes[host].borrow_mut();
    if node.is_running() || node.is_switched_off {
        return;
    }
    let started_at = world.read_clocks(host).monotonic;
    node.started_at = started_at;
    let has_rebooted = world.draw_number(0..2) == 0;
    if has_rebooted || node.restart_record.is_none() {
        node.resumed_incarnation = node.incarnation;
        node.restart_record = None;
    } else {
        world.record_event("resumed incarnation", host);
    }
    let confirmations = node.restart_record.get_or_insert_default().clone();
    let initial_confirmation = Confirmation::new(node.get_incarnation());
    let mut indexes = node.journal.build_indexes();
    let logs = node.durable.iter().filter_map(|(branch, replica)| {
        let confirmation = *confirmations.get(branch).unwrap_or(&initial_confirmation);
        let acceptor = Acceptor::recover(replica.state.clone()?, confirmation, started_at);
        let index = indexes.remove(branch).unwrap_or_default();
        Some((*branch, OpenLog::new(acceptor, replica.clone(), index)))
    });
    let reclaimer = reclaim::reclaim_segments(world.clone(), host);
    node.memory = Some(Memory {
        logs: logs.collect(),
        durable_position: node.journal.get_end_position(),
        _reclaimer: Some(world.scheduler.spawn_task(reclaimer)),
        ..Memory::default()
    });
    let (branches, was_removed) = (
        Vec::from_iter(node.durable.keys().copied()),
        node.was_removed,
    );
    drop(node);
    for branch in branches {
        publish_progress(world, host, branch);
    }
    if was_removed {
        apply_missed_fences(world, host);
    }
}

/// The write in progress is torn: any prefix of the unsynced entries survives.
pub fn crash_node(world: &World, host: usize) {
    let Some(mut memory) = world.log_nodes[host].borrow_mut().memory.take() else {
        return;
    };
    world.log_nodes[host].borrow_mut().incarnation += 1;
    let surviving_count = world.draw_index(0..memory.unsynced_entries.len() + 1);
    if surviving_count < memory.unsynced_entries.len() {
        world.record_event("torn write", host);
    }
    memory.unsynced_entries.truncate(surviving_count);
    persist_entries(world, host, memory.unsynced_entries);
}

pub fn handle_request(world: &Rc<World>, host: usize, request: Request, handler: ReplyHandler) {
    let mut node = world.log_nodes[host].borrow_mut();
    let context = Context {
        disk: node.disk,
        incarnation: node.get_incarnation(),
        started_at: node.started_at,
        now: world.read_clocks(host),
        has_space: !node.is_disk_full,
    };
    let Some(memory) = &mut node.memory else {
        return;
    };
    let branch = request.key.branch;
    if let Some(log) = memory.logs.get_mut(&branch)
        && let Some(reply) = log
            .early_grants
            .grant_lease(&mut log.acceptor, &request, &context)
    {
        drop(node);
        return handler(world, reply);
    }
    let handler = Box::new(move |world: &Rc<World>, reply| {
        if let Some(log) = world.log_nodes[host].borrow_mut().get_log(branch) {
            log.early_grants.record_durable_reply(&reply);
        }
        handler(world, reply);
    });
    let log = match memory.logs.entry(branch) {
        btree_map::Entry::Occupied(log) => Ok(log.into_mut()),
        btree_map::Entry::Vacant(vacant) => Acceptor::create(&request, &context).map(|acceptor| {
            vacant.insert(OpenLog::new(
                acceptor,
                Replica::default(),
                LogIndex::default(),
            ))
        }),
    };
    let (records, reply) = match log {
        Ok(log) => {
            let previous_end = log.acceptor.get_state().end;
            let was_confirmed = log.acceptor.get_confirmation().is_confirmed();
            let outcome = log.acceptor.handle_request(request, &context);
            if log.acceptor.get_confirmation().is_confirmed() && !was_confirmed {
                world.record_event("confirmation", (host, branch));
            }
            if log.acceptor.get_state().end.lsn < previous_end.lsn {
                world.record_event("truncation", (host, branch));
            }
            (outcome.records, outcome.reply)
        }
        Err(reply) => (Vec::new(), reply),
    };
    memory.held_replies.push((handler, reply));
    drop(node);
    append_records(world, host, branch, records);
}

fn append_records(world: &Rc<World>, host: usize, branch: BranchId, records: Vec<Record>) {
    let mut node = world.log_nodes[host].borrow_mut();
    let memory = node.memory.as_mut().expect("the node is running");
    for record in records {
        let log = memory
            .logs
            .get_mut(&branch)
            .expect("the log produced the record");
        log.replica.apply_record(&record);
        // Readers and the archive use the commit position at once.
        if let Some(oracle) = world.oracles.borrow_mut().get_mut(&branch) {
            world.check_result(oracle.log.record_commit(log.acceptor.get_state().commit));
        }
        // The journal may drop a commit hint.
        if !matches!(record, Record::Commit(_)) || world.draw_number(0..2) == 0 {
            memory.append_entry(branch, Entry::Record(record));
        }
    }
    drop(node);
    publish_progress(world, host, branch);
    schedule_sync(world, host);
}

/// Wakes the log's waiters, and starts its archiver if it needs one.
fn publish_progress(world: &Rc<World>, host: usize, branch: BranchId) {
    let mut node = world.log_nodes[host].borrow_mut();
    let Some(log) = node.get_log(branch) else {
        return;
    };
    let progress = log.get_progress();
    let is_complete = progress.archived == progress.end;
    if !is_complete && log.archiver.is_none() {
        log.archiver = Some(Archiver::start(world, host, branch));
    }
    log.waiters.retain(|(threshold, sender)| {
        !is_complete && !threshold.is_reached(&progress) && !sender.is_canceled()
    });
}

fn schedule_sync(world: &Rc<World>, host: usize) {
    let mut node = world.log_nodes[host].borrow_mut();
    let incarnation = node.incarnation;
    let memory = node.memory.as_mut().expect("the node is running");
    if !std::mem::replace(&mut memory.is_syncing, true) {
        let time = world.get_time() + world.draw_latency(3);
        world.schedule_on_host(host, time, move |world| {
            sync_journal(world, host, incarnation)
        });
    }
}

fn sync_journal(world: &Rc<World>, host: usize, incarnation: u64) {
    let mut node = world.log_nodes[host].borrow_mut();
    if node.incarnation != incarnation {
        return;
    }
    let memory = node.memory.as_mut().expect("the node is running");
    memory.is_syncing = false;
    let entries = std::mem::take(&mut memory.unsynced_entries);
    memory.durable_position += entries.len() as u64;
    memory.flushes.clear();
    let replies = std::mem::take(&mut memory.held_replies);
    let logs = memory.logs.iter();
    let confirmations = logs.map(|(branch, log)| (*branch, log.acceptor.get_confirmation()));
    node.restart_record = Some(confirmations.collect());
    drop(node);
    persist_entries(world, host, entries);
    for (handler, reply) in replies {
        handler(world, reply);
    }
}

fn persist_entries(world: &World, host: usize, entries: Vec<(BranchId, Entry)>) {
    let mut node = world.log_nodes[host].borrow_mut();
    let mut changed_branches = BTreeSet::new();
    for (branch, entry) in entries {
        if let Entry::Record(record) = &entry {
            node.durable.entry(branch).or_default().apply_record(record);
            changed_branches.extend(matches!(record, Record::State(_)).then_some(branch));
        }
        node.journal.append_entry(branch, entry);
    }
    drop(node);
    for branch in changed_branches {
        world.check_result(check_disks(world, host, branch));
    }
}

fn check_disks(world: &World, host: usize, branch: BranchId) -> Result<(), Violation> {
    let nodes: Vec<_> = world.log_nodes.iter().map(|node| node.borrow()).collect();
    let mut oracles = world.oracles.borrow_mut();
    let oracle = oracles
        .get_mut(&branch)
        .expect("a session registered the branch");
    oracle.log.check_replica(&nodes[host].durable[&branch])?;
    let empty = Replica::default();
    oracle.log.check_durability(&oracle.configuration, |disk| {
        let node = &nodes[LogNode::get_host(disk)];
        let is_trusted = !node.was_rolled_back || (node.is_confirmed(branch) && node.is_synced());
        (node.disk == disk && is_trusted).then(|| node.durable.get(&branch).unwrap_or(&empty))
    })
}
